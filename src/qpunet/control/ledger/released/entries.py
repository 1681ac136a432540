"""The entries of formats 1 to 8. A class's name is its tag in the stored records."""

from qpunet.control.ledger import entries
from qpunet.control.ledger.entries import RequestEntry
from qpunet.control.ledger.model import ConfigurationKey
from qpunet.control.ledger.released.model import Attestation, BatchResult, Plan
from qpunet.spec.counters import PackedCounters


class CommitPlan(entries.CommitPlan, frozen=True):
    """Has a plan with its origin."""

    plan: Plan


class CommitBatch(entries._Entry, frozen=True):
    """Commits one batch. `attestation` is set for a worker's result, and for a host's audit."""

    key: ConfigurationKey
    batch_index: int
    program_digest: str
    result: BatchResult
    counters: PackedCounters | None = None
    discard_count: int | None = None
    attestation: Attestation | None = None


class CommitEstimateRun(entries.CommitEstimateRun, frozen=True):
    """`attestation` is as in `CommitBatch`."""

    attestation: Attestation | None = None


class CommitResults(entries._Entry, frozen=True):
    """Of `worker_results`, a batch that differs from the recorded one fails nothing."""

    host_results: list[CommitBatch | CommitEstimateRun]
    worker_results: list[CommitBatch | CommitEstimateRun]
    is_shared: bool = True


class RecomputeConfiguration(RequestEntry, frozen=True):
    """Computes a running configuration or estimate again, because its plan cannot be continued.

    Attributes:
        needs_host_plan: the plan is a worker's, and a host cannot use it.
        refuted_worker_id: that worker, if the host has computed other values than the plan's.
    """

    key: ConfigurationKey
    reason: str
    needs_host_plan: bool = False
    refuted_worker_id: str | None = None


class RefuteBatch(RequestEntry, frozen=True):
    """Recomputes each configuration that shares a batch of `key`, unless it has `shot_digest`.

    Attributes:
        recorded_digest: of the batch when its replay began. If the batch has another one by now,
            `shot_digest` may be that of a former plan, and refutes no recorded batch's worker.
        refuted_worker_id: a worker whose repetition of the batch was dropped, and is wrong.
    """

    key: ConfigurationKey
    batch_index: int
    shot_digest: str
    recorded_digest: str | None = None
    refuted_worker_id: str | None = None


ReleasedEntry = (
    CommitPlan
    | CommitBatch
    | CommitEstimateRun
    | CommitResults
    | RecomputeConfiguration
    | RefuteBatch
    | entries.SubmitSweep
    | entries.CancelSweep
    | entries.DiscardPlan
    | entries.ReuseConfiguration
    | entries.ReuseBatches
    | entries.EndConfiguration
    | entries.RequestEstimates
    | entries.PublishEstimate
    | entries.EndEstimate
    | entries.AddUser
    | entries.RevokeUser
    | entries.AddWorkerCredential
    | entries.RevokeWorkerCredential
    | entries.SetMembers
    | entries.RegisterCertificate
    | entries.SetEngineVersion
    | entries.LabelEpoch
)
