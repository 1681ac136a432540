"""A configuration's key and its committed plan, which the ledger stores and leases name."""

from typing import Annotated, Literal, NamedTuple

import msgspec

Phase = Literal["sample", "estimate"]


class ConfigurationKey(NamedTuple):
    """Identifies one configuration of one sweep."""

    sweep_id: str
    configuration_index: int


class Plan(msgspec.Struct, frozen=True):
    """A configuration's committed plan.

    Attributes:
        qpu_count: number of QPU records in every batch.
        decoder_digest: that of the decoder model.
        input_digest: equal for configurations that compile to this plan; None disables its reuse.
        reuse_key: equal for plans whose batches have equal results; None disables their reuse.
        timeline_digest: equal for plans whose batches can run together on one timeline.
        decoder_version: of an optional decoder's package. Only machines that have it run batches.
        detail_digests: only in the ledger's rows. See `qpunet.control.ledger.plan_details`.
        is_model_portable: every machine builds the same decoder model, so none is stored.
    """

    serialized_plan: bytes = msgspec.field(name="recipe")  # The key in stored ledgers.
    summary_json: str
    program_digest: str
    engine_version: int
    stream_key: int
    batch_size: int
    qpu_count: int
    decoder_digest: str | None = None
    input_digest: str | None = None
    reuse_key: str | None = None
    timeline_digest: str | None = None
    decoder_version: str | None = None
    detail_digests: dict[str, str] = {}
    is_model_portable: bool = False

    @property
    def model_blob_digest(self) -> str | None:
        """The blob with the decoder model, which is kept until the configuration ends."""
        return None if self.is_model_portable else self.decoder_digest


class PlanCosts(msgspec.Struct):
    """The part of `Plan.summary_json` that predicts CPU time."""

    cpu_s_per_shot: dict[str, Annotated[float, msgspec.Meta(ge=0, le=1e9)] | None] = {}


def get_shot_costs(plan: Plan) -> dict[str, float | None]:
    """Return the predicted CPU seconds of a shot for `sampling` and `decoding`, where known."""
    return msgspec.json.decode(plan.summary_json, type=PlanCosts).cpu_s_per_shot
