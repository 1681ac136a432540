"""The rows, and the fields of rows, that only formats 5 to 8 have."""

import msgspec

from qpunet.control.ledger import model
from qpunet.control.ledger.model import ConfigurationKey
from qpunet.spec import batches
from qpunet.spec.counters import PackedCounters


class Plan(model.Plan, frozen=True):
    """A plan with its origin.

    Attributes:
        is_from_worker: no host has compiled it.
        planner_id: the ID of the worker that compiled it.
        needs_audit: even reused batches open its audit. It is False before format 8.
    """

    is_from_worker: bool = False
    planner_id: str | None = None
    needs_audit: bool = False


class Attestation(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Who computed a batch or a run, and what an audit compares.

    Attributes:
        worker_id: None for a host.
        digest: of all values that every machine must reproduce exactly. Empty if there are none.
        errors, discards, observable_errors: the counts, if they are compared with a tolerance and
            not in `digest`.
        is_audit: whether the result was leased as an audit.
        has_worker_plan: whether a worker compiled its plan. It is False in format 5.
        can_confirm: whether an equal result passes its audit. It is True in format 5.
        is_unverified: its worker was not verified in its sweep. It is False before format 7.
        is_attributed: a new batch gets a row in `batch_workers`. It is False before format 8.
    """

    worker_id: str | None
    digest: str
    errors: int = 0
    is_audit: bool = False
    discards: int = 0
    observable_errors: tuple[int, ...] = ()
    has_worker_plan: bool = False
    can_confirm: bool = True
    is_unverified: bool = False
    is_attributed: bool = False


class Audit(msgspec.Struct, frozen=True, array_like=True):
    """A worker's batch or run `index` that awaits a repetition. See `audits`.

    Attributes:
        challenges: other workers' repetitions, which differ from `recorded` and from each other.
        run_indices: all runs of the worker that await this audit.
        revision: the ledger index at which the batch was first committed.
        next_audit: another audit of the same worker, which is due when this one has passed.
        max_prefix_length: no longer prefix counts before it has passed, so it is due at once.
    """

    index: int
    recorded: Attestation
    challenges: tuple[Attestation, ...] = ()
    run_indices: tuple[int, ...] = ()
    revision: int = 0
    next_audit: "Audit | None" = None
    max_prefix_length: int | None = None


class PeerAudit(msgspec.Struct, frozen=True, array_like=True):
    """An audit that a worker has passed without a host: of a batch of `key`, or of a run."""

    key: ConfigurationKey
    runs_key: str | None = None


class Replacement(msgspec.Struct, frozen=True):
    """A running recomputation of a configuration. See `replacements`.

    Attributes:
        key: of the hidden configuration. Its index is negative, and equal to the original's
            modulo the sweep's `configuration_count`.
        is_refuted: the original's counts are wrong, so even a cancellation does not keep them.
        needs_host_plan: a worker's plan was unusable.
        keeps_counts: the original gets only the replacement's estimate.
    """

    key: ConfigurationKey
    reason: str
    is_refuted: bool = False
    needs_host_plan: bool = False
    keeps_counts: bool = False


class BatchResult(batches.BatchResult, frozen=True):
    """In a shared batch, `reused_digest` is the `shot_digest` of the original."""

    reused_digest: str | None = None

    @property
    def shot_digest(self) -> str:
        return self.reused_digest or super().shot_digest


class SharedBatch(msgspec.Struct, frozen=True, array_like=True):
    """A batch that other configurations may reuse.

    Attributes:
        counters: the lists of the link statistics and the tally of `result`.
        origin: the configuration that committed a worker's batch, and its audit.
    """

    result: BatchResult
    counters: PackedCounters | None
    origin: tuple[ConfigurationKey, Audit] | None = None
