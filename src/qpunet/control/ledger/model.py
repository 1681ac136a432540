"""The rows of the ledger's state. All are immutable."""

import hashlib
from bisect import bisect_left
from collections.abc import Mapping
from typing import Literal, NamedTuple

import msgspec

from qpunet.spec.batch_sums import Totals as Totals
from qpunet.spec.plans import ConfigurationKey as ConfigurationKey
from qpunet.spec.plans import Phase as Phase
from qpunet.spec.plans import Plan as Plan
from qpunet.spec.states import ACTIVE_STATES, DisputeCause, SupersessionCause, get_sweep_state
from qpunet.support.errors import InvalidInputError

ConfigurationState = Literal[
    "queued", "running", "completed", "refused", "failed", "cancelled", "superseded"
]
DIGEST_PAGE_SIZE = 256
"""Batch digests are stored in rows of this many, so that a commit rewrites a bounded amount."""

SKIPPED = "skipped"
"""The state of a conditional estimate that was not needed. Results show no estimate."""


class Position(msgspec.Struct, frozen=True, order=True, array_like=True):
    """A record's position in the ledger. Clients see `LedgerState.client_position`."""

    epoch: int = 0
    index: int = 0

    def __str__(self) -> str:
        return f"{self.epoch}.{self.index}"

    @classmethod
    def parse(cls, token: str) -> "Position":
        """Return the position that `token` names."""
        try:
            epoch, index = token.split(".")
            return cls(int(epoch), int(index))
        except ValueError:
            raise InvalidInputError(f"ledger position {token!r} is not EPOCH.INDEX") from None


class Certificate(msgspec.Struct, frozen=True):
    """A host's certificate. It is revoked for good once the host is removed."""

    host_name: str
    is_revoked: bool = False


class User(msgspec.Struct, frozen=True):
    """An account. `token_hash` is `hash_token` of its token. See also `SetTokensDisabled`."""

    name: str
    token_hash: str
    is_administrator: bool = False
    is_revoked: bool = False
    is_disabled: bool = False


def hash_token(token: str) -> str:
    """Return the stored form of `token`. Tokens are random, so the hash needs no salt."""
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


class ConfigurationSpec(msgspec.Struct, frozen=True, gc=False):
    """A submitted configuration: its JSON text, and the values that the state machine uses.

    Attributes:
        circuit_digest: the blob with the circuit's text, or None for a generated circuit.
        estimate_precision: of the requested estimate. Unset values keep a sweep's fingerprint.
        plan_file_digest: the blob with the plan file's text.
    """

    configuration_json: str
    shots: int
    max_errors: int | None = None
    circuit_digest: str | None = None
    estimate_precision: float | msgspec.UnsetType = msgspec.UNSET
    plan_file_digest: str | msgspec.UnsetType = msgspec.UNSET


class StoredSweep(msgspec.Struct, frozen=True):
    """A submitted sweep.

    Attributes:
        submitted_at: Unix time, for display only.
        fingerprint: digest of the submission, to recognize a retry.
        submission_index: ledger index of the submission.
        revision: ledger index of the last change to any of its configurations.
        state_counts: number of configurations in each state; zero counts are absent.
        skipped_shots: the requested shots that ended configurations have not committed.
        estimate_request_index: ledger index of the last `RequestEstimates` that had an effect.
        resumption_index: that of the last one that made the ended sweep active again.
        disputed_count: the number of configurations that have a `dispute`.
        successor_ids: the sweeps that run its superseded work again, oldest first.
        predecessor_id: the sweep of which this one is a successor.
        priority: of its owner's sweeps, the highest runs first, and the oldest among equals.
        source_id: the sweep of which this one is a rerun, to recognize a retry after its deletion.
    """

    sweep_id: str
    name: str
    owner: str
    swept_keys: tuple[str, ...]
    submitted_at: float
    fingerprint: str
    configuration_count: int
    requested_shots: int
    submission_index: int
    revision: int
    state_counts: dict[ConfigurationState, int]
    committed_shots: int = 0
    reused_shots: int = 0
    skipped_shots: int = 0
    active_estimate_count: int = 0
    estimate_request_index: int = 0
    resumption_index: int = 0
    disputed_count: int = 0
    successor_ids: tuple[str, ...] = ()
    predecessor_id: str | None = None
    priority: int = 0
    tags: tuple[str, ...] = ()
    source_id: str | msgspec.UnsetType = msgspec.UNSET

    @property
    def is_sampling(self) -> bool:
        """Whether any configuration is queued or running."""
        return not self.state_counts.keys().isdisjoint(ACTIVE_STATES)

    @property
    def is_active(self) -> bool:
        """Whether any configuration or estimate is queued or running."""
        return self.is_sampling or self.active_estimate_count > 0

    @property
    def state(self) -> str:
        """The state that every reply shows."""
        is_estimating = self.active_estimate_count > 0
        return get_sweep_state(self.state_counts, has_active_estimate=is_estimating)


class Purge(msgspec.Struct, frozen=True):
    """A deleted sweep that still has rows.

    Attributes:
        next_index: the configurations below this index have been removed.
        blob_digests: the circuits and plan files of those, which the last step releases.
    """

    owner: str
    configuration_count: int
    next_index: int = 0
    blob_digests: list[str] = []


class BatchFormat(NamedTuple):
    """The values of a `Plan` that every commit of a batch needs."""

    program_digest: str
    reuse_key: str | None


class ConfigurationStatus(msgspec.Struct, frozen=True, gc=False):
    """A configuration's progress. It is `queued` until its plan commits, then `running`.

    Attributes:
        revision: ledger index of the last change.
        batch_size: the plan's value, or 0 before there is a plan.
        prefix_length: every batch below this index is committed.
        later_batches: the other recorded batches, ascending. With `max_errors` they are held:
            they count in no figure until the prefix reaches them.
        outcome_digest: set once the configuration has ended.
        reused_shots: the part of `committed_shots` that other configurations ran.
        discard_count: how many of its plans have been discarded.
        dispute: why the counts may be wrong. It is never cleared.
        supersession: why its sampling or its estimate has ended as `superseded`.
        successor: the configuration that then runs it again.
        is_self_audited: it has a result that only its worker's own machine has repeated.
    """

    key: ConfigurationKey
    requested_shots: int
    max_errors: int | None
    revision: int
    state: ConfigurationState = "queued"
    reason: str | None = None
    batch_size: int = 0
    committed_shots: int = 0
    prefix_length: int = 0
    later_batches: tuple[int, ...] = ()
    outcome_digest: str | None = None
    reused_shots: int = 0
    discard_count: int = 0
    dispute: DisputeCause | None = None
    supersession: SupersessionCause | None = None
    successor: ConfigurationKey | None = None
    is_self_audited: bool = False

    @property
    def is_active(self) -> bool:
        """Whether the configuration is queued or running."""
        return self.state in ACTIVE_STATES

    @property
    def batch_count(self) -> int:
        """The number of batches that cover `requested_shots`, or 0 before there is a plan."""
        return -(-self.requested_shots // self.batch_size) if self.batch_size else 0

    @property
    def may_have_copies(self) -> bool:
        """Whether some of its batches, counted or held, may be another configuration's."""
        return bool(self.reused_shots or (self.is_active and self.later_batches))

    def get_shot_count(self, batch_index: int) -> int:
        """Return the number of shots in batch `batch_index`."""
        return min(self.batch_size, self.requested_shots - batch_index * self.batch_size)

    def is_complete(self, error_count: int) -> bool:
        """Return whether the prefix, which has `error_count` errors, is the final one."""
        has_max_errors = self.max_errors is not None and error_count >= self.max_errors
        return self.prefix_length > 0 and (self.prefix_length == self.batch_count or has_max_errors)

    def list_digest_pages(self) -> list[int]:
        """Return the indices of the pages that may hold this configuration's digests."""
        page_indices = {index // DIGEST_PAGE_SIZE for index in self.later_batches}
        page_indices.update(range(-(-self.prefix_length // DIGEST_PAGE_SIZE)))
        return sorted(page_indices)

    def has_batch(self, batch_index: int) -> bool:
        """Return whether batch `batch_index` is committed or held."""
        offset = bisect_left(self.later_batches, batch_index)
        return (
            batch_index < self.prefix_length
            or batch_index in self.later_batches[offset : offset + 1]
        )


class EstimateStatus(msgspec.Struct, frozen=True, gc=False):
    """The progress of a configuration's estimate. Its runs start when the sampling has ended.

    Attributes:
        state: as in `qpunet.spec.estimates`, or `SKIPPED`.
        is_conditional: whether it is skipped if the sampled interval already has `precision`.
        decoder_digest: the blob that it keeps referenced after the sampling has ended.
        runs_key: names its runs, which identical configurations share. Empty until they start.
        run_count: the length of the prefix of runs that `document_json` describes.
        target_run_count: the runs below this index are worth running.
        dispute: why the figures may be wrong. It is never cleared.
    """

    precision: float
    state: str = "queued"
    reason: str | None = None
    is_conditional: bool = False
    decoder_digest: str | None = None
    runs_key: str = ""
    run_count: int = 0
    target_run_count: int = 0
    document_json: str = "{}"
    dispute: DisputeCause | None = None

    @property
    def is_active(self) -> bool:
        """Whether the estimate is queued or running."""
        return self.state in ACTIVE_STATES


class UnauditedResults(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Batches of `key`, or with `runs_key` its runs, that only the worker's machine has computed.

    Attributes:
        discard_count: that of the configuration, which identifies the plan.
        fingerprints: by index, what an audit compares.
        reuse_key: that of the plan, set by the commit. Copies outlive a discarded plan.
    """

    worker_id: str
    key: ConfigurationKey
    discard_count: int
    fingerprints: Mapping[int, tuple[str, str]]
    runs_key: str | None = None
    reuse_key: str | None = None

    @property
    def phase(self) -> Phase:
        return "estimate" if self.runs_key else "sample"


class ReuseSources(msgspec.Struct, frozen=True):
    """The ended configurations of one reuse key.

    Attributes:
        prefixes: by n, a configuration whose full-size batches are exactly the first n.
        is_disputed: two runs of a batch have differed, so nothing is reused.
        sole_key: the only configuration that has had the reuse key, which has nothing to reuse.
        is_self_audited: whether any of its configurations is.
    """

    prefixes: dict[int, ConfigurationKey] = {}
    is_disputed: bool = False
    sole_key: ConfigurationKey | None = None
    is_self_audited: bool = False
