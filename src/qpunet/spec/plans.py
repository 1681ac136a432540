"""A configuration's key and its committed plan, which the ledger stores and leases name."""

from typing import Literal, NamedTuple

import msgspec

Phase = Literal["sample", "estimate"]


class ConfigurationKey(NamedTuple):
    """Identifies one configuration of one sweep."""

    sweep_id: str
    configuration_index: int

    @property
    def is_replacement(self) -> bool:
        """Whether this is the hidden key under which a configuration is computed again."""
        return self.configuration_index < 0


class Plan(msgspec.Struct, frozen=True):
    """A configuration's committed plan.

    Attributes:
        qpu_count: number of QPU records in every batch.
        decoder_digest: the blob with the decoder model, kept until the configuration ends.
        input_digest: equal for configurations that compile to this plan; None disables its reuse.
        reuse_key: equal for plans whose batches have equal results; None disables their reuse.
        timeline_digest: equal for plans whose batches can run together on one timeline.
        is_from_worker: no host has compiled it, so it is discarded if it turns out to be unusable.
        decoder_version: of an optional decoder's package. Only machines that have it run batches.
        planner_id: the ID of the worker that compiled it.
        needs_audit: even reused batches open its audit. It is False before ledger format 8.
        has_own_cut: no unaudited search result or plan of a worker was an input of `planner_id`.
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
    is_from_worker: bool = False
    decoder_version: str | None = None
    planner_id: str | None = None
    needs_audit: bool = False
    has_own_cut: bool = False
