"""The entries of the ledger. Applying any entry a second time counts nothing twice."""

import hashlib
from collections.abc import Iterable
from typing import ClassVar, Literal

import msgspec

from qpunet.control.ledger.model import ConfigurationKey, ConfigurationSpec, Plan, UnauditedResults
from qpunet.control.ledger.worker_credentials import WorkerCredential
from qpunet.spec.batch_sums import BatchSums
from qpunet.spec.estimates import RunResult
from qpunet.spec.states import SupersessionCause
from qpunet.support.network.members import Member

_TYPICAL_PLAN_BYTES = 128 << 10
_TYPICAL_BATCH_BYTES = 8 << 10


class _Entry(msgspec.Struct, frozen=True, tag=True):
    is_bulk: ClassVar[bool] = False
    """Whether entries of this kind come by the hundred from all hosts, and may wait for a group."""

    @property
    def copied_bytes(self) -> int:
        """About how much stored data this entry reads. It counts towards a record's size."""
        return 0

    @property
    def blob_digests(self) -> set[str]:
        """The blobs that a host must hold before it acknowledges this entry."""
        return set()


class CallerEntry(_Entry, frozen=True, kw_only=True):
    """An entry that a user may have asked for.

    Attributes:
        caller_token_hash: the entry is rejected if this token is revoked when it is applied.
    """

    caller_token_hash: str | msgspec.UnsetType = msgspec.UNSET


class RequestEntry(CallerEntry, frozen=True, kw_only=True):
    """An entry whose delayed copy could undo a later change.

    Attributes:
        request_id: only the first entry with this ID is applied, whatever its outcome.
    """

    request_id: str | None = None


class SubmitSweep(CallerEntry, frozen=True):
    """Adds a sweep. Reusing `idempotency_key` for different contents is rejected.

    Attributes:
        shared_values: by digest, the texts that `configurations` refer to. See `shared_values`.
        max_queued_count: the sweep is rejected if its owner would have more queued configurations.
        requested_precisions: by configuration index, estimates as after a `RequestEstimates`.
        priority: the initial one. It is no part of the contents, since `SetPriority` changes it.
        source_id: the sweep of which this is a rerun. It is no part of the contents either.
    """

    owner: str
    idempotency_key: str
    name: str
    configurations: list[ConfigurationSpec]
    swept_keys: tuple[str, ...] = ()
    submitted_at: float = 0.0
    shared_values: dict[str, str] | msgspec.UnsetType = msgspec.UNSET
    max_queued_count: int | msgspec.UnsetType = msgspec.UNSET
    requested_precisions: dict[int, float] | msgspec.UnsetType = msgspec.UNSET
    priority: int | msgspec.UnsetType = msgspec.UNSET
    tags: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    source_id: str | msgspec.UnsetType = msgspec.UNSET

    @property
    def sweep_id(self) -> str:
        """The sweep's ID, a function of `owner` and `idempotency_key`."""
        identity = msgspec.json.encode([self.owner, self.idempotency_key])
        return hashlib.sha256(identity).hexdigest()[:16]

    @property
    def fingerprint(self) -> str:
        """The digest of what was submitted."""
        contents = SubmitSweep(
            self.owner, self.idempotency_key, self.name, self.configurations, self.swept_keys
        )
        contents = msgspec.structs.replace(contents, tags=self.tags or msgspec.UNSET)
        return hashlib.sha256(msgspec.json.encode(contents)).hexdigest()

    @property
    def blob_digests(self) -> set[str]:
        pairs = ((spec.circuit_digest, spec.plan_file_digest) for spec in self.configurations)
        return {digest for pair in pairs for digest in pair if digest}


class CancelSweep(RequestEntry, frozen=True):
    """Cancels a sweep's queued and running configurations. Committed batches stay.

    Attributes:
        revision: of the sweep at the request. If it has ended since, later estimates are kept.
    """

    sweep_id: str
    reason: str | None = None
    revision: int | None = None


class SetPriority(RequestEntry, frozen=True):
    """Changes the priority of a sweep and its successors."""

    sweep_id: str
    priority: int


class DeleteSweep(RequestEntry, frozen=True):
    """Deletes an ended sweep for good. See `qpunet.control.ledger.deletion`.

    Attributes:
        owner: the entry is rejected for any other user's sweep. None is for administrators.
    """

    sweep_id: str
    owner: str | None = None


class PurgeSweeps(_Entry, frozen=True):
    """Removes a bounded number of the rows of deleted sweeps. The leader appends it.

    Attributes:
        max_shared_count: of the shared batches that it deletes. Up to format 9 there is no limit,
            and a step never ends within a configuration.
    """

    max_shared_count: int | None = None


class CommitPlan(_Entry, frozen=True):
    """Fixes a configuration's plan. The first one wins: read it back before running a batch.

    The configuration then reuses the leading batches that the ledger has for the plan.

    Attributes:
        is_self_audited: no other machine could repeat it, so its worker's own machine did.
        credential_hash: that of its worker's file. The entry is rejected if that is revoked.
    """

    is_bulk = True
    key: ConfigurationKey
    plan: Plan
    is_self_audited: bool = False
    credential_hash: str | None = None

    @property
    def blob_digests(self) -> set[str]:
        return {digest} if (digest := self.plan.model_blob_digest) else set()


class DiscardPlan(RequestEntry, frozen=True):
    """Stops offering a plan to other configurations, and deletes it if it has no shot."""

    key: ConfigurationKey


class SupersedePlan(_Entry, frozen=True):
    """Ends the sampling or the estimate of `key`, whose plan cannot be continued.

    A successor sweep runs it again. A configuration without shots is only planned again.

    Attributes:
        cause: `DECODER_CHANGED` covers all of the sweep's plans with the same `decoder_version`.
        discard_count: that of the configuration, which identifies the plan.
    """

    key: ConfigurationKey
    cause: SupersessionCause
    discard_count: int


class DisputeBatch(_Entry, frozen=True):
    """Disputes each configuration that holds a batch of `key`, unless it has `shot_digest`."""

    key: ConfigurationKey
    batch_index: int
    shot_digest: str


class SuspectWorker(_Entry, frozen=True):
    """Has all of a worker's `UnauditedResults` repeated, since another of its results was wrong."""

    worker_id: str


class EndRepetition(_Entry, frozen=True):
    """Disputes what holds those of a suspect worker's `UnauditedResults` that are not confirmed.

    Attributes:
        number: their sequence number.
        wrong_indices: those that differ, or None if no other machine could repeat any.
    """

    is_bulk = True
    worker_id: str
    number: int
    wrong_indices: tuple[int, ...] | None


class ReuseConfiguration(_Entry, frozen=True):
    """Completes a configuration with the plan of `source` and reused batches, or does nothing."""

    is_bulk = True
    key: ConfigurationKey
    source: ConfigurationKey

    @property
    def copied_bytes(self) -> int:
        return _TYPICAL_PLAN_BYTES


class ReuseBatches(_Entry, frozen=True):
    """Commits those of `batch_indices` that the ledger has from an identical configuration."""

    is_bulk = True
    key: ConfigurationKey
    batch_indices: tuple[int, ...]

    @property
    def copied_bytes(self) -> int:
        return _TYPICAL_BATCH_BYTES * len(self.batch_indices)


class CommitBatches(_Entry, frozen=True, gc=False):
    """Commits whole batches of one configuration, all or none. See `batch_groups`.

    It is rejected if the ledger has any of them already.

    Attributes:
        program_digest: names the programs that ran them.
        discard_count: that of the configuration when they were leased, which identifies the plan.
        is_self_audited, credential_hash: as in `CommitPlan`.
        is_shared: other configurations may reuse them. A short batch is shared in any case.
        unaudited: those that awaited an audit, and that no other machine has computed.
        is_contested: a host has computed them, a worker differs, and no third machine can decide.
        is_reproducible: a repetition must have the same errors, and not only the same shots.
    """

    is_bulk = True
    key: ConfigurationKey
    program_digest: str
    sums: BatchSums
    discard_count: int | None = None
    is_self_audited: bool = False
    is_shared: bool = True
    unaudited: UnauditedResults | None = None
    credential_hash: str | None = None
    is_contested: bool = False
    is_reproducible: bool = False


class EndConfiguration(_Entry, frozen=True):
    """Refuses or fails a configuration that has not ended yet. One with shots always fails."""

    key: ConfigurationKey
    state: Literal["refused", "failed"]
    reason: str


class RequestEstimates(RequestEntry, frozen=True):
    """Adds conditional estimates to some of a sweep's configurations, or resumes theirs.

    Attributes:
        revision: of the sweep at the request, so that a delayed retry undoes no cancellation.
    """

    sweep_id: str
    configuration_indices: list[int]
    precision: float
    revision: int

    @property
    def copied_bytes(self) -> int:
        return _TYPICAL_BATCH_BYTES * len(self.configuration_indices)


class CommitEstimateRun(_Entry, frozen=True):
    """Commits one run of an estimate. It shows in no result until a `PublishEstimate` covers it.

    Attributes:
        discard_count, is_self_audited, unaudited, credential_hash, is_contested: as in
            `CommitBatches`.
        is_reproducible: if false, it contradicts no earlier result of the run.
    """

    is_bulk = True
    key: ConfigurationKey
    runs_key: str
    run_index: int
    result: RunResult
    discard_count: int | None = None
    is_self_audited: bool = False
    unaudited: UnauditedResults | None = None
    credential_hash: str | None = None
    is_contested: bool = False
    is_reproducible: bool = True


ResultEntry = CommitBatches | CommitEstimateRun


class CommitResults(_Entry, frozen=True):
    """Commits the confirmed results that one host has collected, each by itself."""

    is_bulk = True
    results: list[ResultEntry]


class PublishEstimate(_Entry, frozen=True):
    """Records the leader's judgement of the first `run_count` runs. A final `state` ends them.

    The judgement is an entry so that replaying the log needs no floating-point arithmetic.
    """

    is_bulk = True
    key: ConfigurationKey
    precision: float
    runs_key: str
    state: str
    reason: str | None
    run_count: int
    target_run_count: int
    document_json: str


class EndEstimate(RequestEntry, frozen=True):
    """Refuses or fails an estimate that has not ended yet."""

    key: ConfigurationKey
    state: Literal["refused", "failed"]
    reason: str


class AddUser(RequestEntry, frozen=True):
    """Adds an account. It is rejected if `name` already has another unrevoked token."""

    name: str
    token_hash: str
    is_administrator: bool = False


class RevokeUser(RequestEntry, frozen=True):
    """Revokes the token of `name`.

    With `token_hash` it revokes only that token, so that a delayed retry cannot hit a newer one.
    With `keeps_administrator`, which records before format 4 lack, the last administrator stays.
    """

    name: str
    token_hash: str | None = None
    keeps_administrator: bool = False


class AddWorkerCredential(RequestEntry, frozen=True):
    """Adds the credential of a worker file. A delayed copy cannot undo its revocation."""

    credential: WorkerCredential


class RevokeWorkerCredential(RequestEntry, frozen=True):
    """Revokes the credential of a worker file for good."""

    token_hash: str


class RenewWorkerCredential(RequestEntry, frozen=True):
    """Sets the Unix time at which a worker file expires. A revoked one stays revoked."""

    token_hash: str
    expires_at: float


class SetTokensDisabled(RequestEntry, frozen=True):
    """Disables or enables the tokens of users and worker files. A revoked one stays revoked.

    A restore disables all of them, since its backup lacks the revocations that followed it.
    """

    token_hashes: list[str]
    is_disabled: bool


class SetMembers(RequestEntry, frozen=True):
    """Replaces the membership. Only the leader writes it, and changes one host at a time."""

    members: dict[str, Member]


class RegisterCertificate(_Entry, frozen=True):
    """Names a host's certificate by its hexadecimal `serial`, so that its removal revokes it."""

    host_name: str
    serial: str


class SetEngineVersion(_Entry, frozen=True):
    """Settles the unfinished work that another engine planned. Every term starts with it.

    It acts like a `SupersedePlan` for all such work, with one successor for each sweep.
    """

    version: int


class LabelEpoch(_Entry, frozen=True):
    """Gives its epoch the number that clients see, unless it has one. Every term starts with it.

    Two histories with a common past, such as two restores of one backup, may count the same epochs.

    Attributes:
        increment: random, from 1 to `MAX_LABEL_INCREMENT`, and added to the previous number.
    """

    increment: int

    def compute_label(self, epoch: int, earlier_labels: Iterable[int]) -> int:
        """Labels rise along one history, from above every epoch that clients saw without one."""
        return max([epoch, *earlier_labels]) + self.increment


class EntryPart(_Entry, frozen=True):
    """A piece of a large entry. The last one applies it. See `qpunet.control.ledger.entry_parts`.

    Attributes:
        digest: of the concatenated `data` of all parts, which is the entry's compressed JSON.
        sweep_id: set if the entry is a `SubmitSweep`.
        entry_bytes, entry_blobs: in the last part, the size and the `blob_digests` of the entry.
    """

    digest: str
    part_index: int
    data: bytes
    sweep_id: str | None = None
    entry_bytes: int = 0
    entry_blobs: list[str] = []

    @property
    def copied_bytes(self) -> int:
        return self.entry_bytes

    @property
    def blob_digests(self) -> set[str]:
        return set(self.entry_blobs)


MAX_LABEL_INCREMENT = 1 << 32
"""A label stays exact as a JavaScript number for about four million epochs."""

Entry = (
    SubmitSweep
    | CancelSweep
    | SetPriority
    | DeleteSweep
    | PurgeSweeps
    | CommitPlan
    | DiscardPlan
    | SupersedePlan
    | DisputeBatch
    | SuspectWorker
    | EndRepetition
    | CommitBatches
    | ReuseConfiguration
    | ReuseBatches
    | EndConfiguration
    | RequestEstimates
    | CommitEstimateRun
    | CommitResults
    | PublishEstimate
    | EndEstimate
    | AddUser
    | RevokeUser
    | AddWorkerCredential
    | RevokeWorkerCredential
    | RenewWorkerCredential
    | SetTokensDisabled
    | SetMembers
    | RegisterCertificate
    | SetEngineVersion
    | LabelEpoch
    | EntryPart
)


class Outcome(msgspec.Struct, frozen=True):
    """What applying an entry did. An entry that was retried may be its own `duplicate`."""

    status: Literal["applied", "duplicate", "rejected"]
    reason: str | None = None


APPLIED = Outcome("applied")
DUPLICATE = Outcome("duplicate")
UNKNOWN_CALLER = "the token is unknown or revoked"
"""A reason for which a `CallerEntry` is rejected."""
DELETED_SWEEP = "the sweep has been deleted"
"""A reason for which a `SubmitSweep` or a `RequestEntry` is rejected."""
NOT_OWNER = "the sweep belongs to another user"
"""A reason for which `DeleteSweep` is rejected."""
UNKNOWN_USER = "the user does not exist"
"""A reason for which `RevokeUser` is rejected."""
