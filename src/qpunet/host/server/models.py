"""The bodies of the HTTP API, apart from submissions and results."""

from typing import Annotated

from pydantic import BaseModel, Field, StrictBool

from qpunet.control.ledger.model import ConfigurationState
from qpunet.control.replication.protocol.readiness import ReadinessCause
from qpunet.host.worker_endpoint import WorkerStatus
from qpunet.spec.submission import Priority
from qpunet.spec.validation import FrozenModel, Label

USER_NAME_PATTERN = r"^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$"
Token = Annotated[str, Field(pattern=r"^[A-Za-z0-9_-]{32,128}$")]


class ErrorReply(BaseModel):
    """The body of every error."""

    detail: str


class SubmitReply(BaseModel):
    """Acknowledges that a sweep is durable."""

    sweep_id: str


class RerunOptions(FrozenModel):
    """The optional body of a rerun. `idempotency_key` is as in a submission."""

    idempotency_key: Label | None = None


class PriorityRequest(FrozenModel):
    """Of a user's sweeps, the one with the highest `priority` runs first."""

    priority: Priority


class ExpectedTimes(BaseModel):
    """When a sweep gets its user's share, and when it and its estimates end.

    Each is given in seconds from now, and as a Unix time. They assume that nobody submits more.
    They are null once the sweep has ended, while no machine computes, and during an election.
    """

    seconds_until_start: float | None
    remaining_seconds: float | None
    expected_start_at: float | None
    expected_finish_at: float | None


class DryRunReply(ExpectedTimes):
    """What a submission would take. `cpu_seconds` covers compilations, shots and estimates."""

    configuration_count: int
    requested_shots: int
    cpu_seconds: float


class SweepSummary(ExpectedTimes):
    """A sweep's state, which is `running` until its estimates have ended too.

    `submitted_at` is Unix time. `shots_per_second` covers about the last minute.
    `successor_ids` are the sweeps that run its superseded work again, and name it in their
    `predecessor_id`. `disputed_count` counts its disputed configurations.
    """

    sweep_id: str
    name: str
    user: str
    submitted_at: float
    priority: int
    tags: list[str]
    state: ConfigurationState
    configuration_count: int
    state_counts: dict[ConfigurationState, int]
    requested_shots: int
    committed_shots: int
    reused_shots: int
    remaining_shots: int
    shots_per_second: float | None
    active_estimate_count: int
    disputed_count: int
    predecessor_id: str | None
    successor_ids: list[str]


class EstimateReply(SweepSummary):
    """A sweep's state, with the configurations that a request for estimates has selected."""

    estimate_indices: list[int]


class SweepList(BaseModel):
    """Sweeps, newest first."""

    sweeps: list[SweepSummary]


class EstimateProgress(BaseModel):
    """An estimate's state. `target_run_count` is the current forecast of its runs."""

    state: str
    run_count: int
    target_run_count: int
    disputed: bool


class ConfigurationReference(BaseModel):
    """A configuration of another sweep."""

    sweep_id: str
    index: int


class ConfigurationProgress(BaseModel):
    """A configuration's state. `errors` covers exactly `committed_shots`.

    `held_shots` are computed and await an audit. No other figure covers them, and they may fall.
    """

    index: int
    state: ConfigurationState
    reason: str | None
    queue_position: int | None
    disputed: bool
    unconfirmed: bool
    successor: ConfigurationReference | None
    requested_shots: int
    committed_shots: int
    reused_shots: int
    held_shots: int
    errors: int
    estimate: EstimateProgress | None


class SweepProgress(SweepSummary):
    """A sweep's state with that of its configurations. `revision` changes with any of them.

    `uncommitted_shots` estimates the decoded shots of unfinished batches. It is part of no result
    and of no revision, and it falls when a batch commits or its host fails. `held_shots` sums those
    of the configurations, and is part of no revision either.
    """

    revision: str
    held_shots: int
    uncommitted_shots: int
    configurations: list[ConfigurationProgress]


class SweepResults(BaseModel):
    """The results document. The manual's page on results lists a configuration's fields."""

    version: int
    sweep_id: str
    name: str
    state: ConfigurationState
    predecessor_id: str | None
    successor_ids: list[str]
    swept_keys: list[str]
    configurations: list[dict[str, object]]


class BatchSummary(BaseModel):
    """A committed batch."""

    batch: int
    shot_count: int
    digest: str


class BatchList(BaseModel):
    """A configuration's committed batches. `batch_size` is 0 until it has a plan."""

    batch_size: int
    batches: list[BatchSummary]


class ProcessSummary(BaseModel):
    """An agent, an etcd member or a node."""

    id: str
    role: str
    host: str
    pid: int
    state: str


class ProcessEventSummary(BaseModel):
    """A process `died` or `restarted`. `time` is Unix time."""

    time: float
    process: str
    pid: int
    kind: str


class HostSummary(BaseModel):
    """A member of the cluster. An unreachable one has no `endpoint` or `machine`."""

    host: str
    state: str
    is_leader: bool
    reason: str | None = None
    endpoint: str | None = None
    machine: str | None = None
    worker_count: int = 0


class WorkerGroup(BaseModel):
    """Workers with equal cores and optional decoders, and up to twice `memory_limit_bytes`."""

    worker_count: int
    busy_count: int
    cores: int
    memory_limit_bytes: int
    decoders: list[str]


class DeleteReply(BaseModel):
    """`freed_bytes` is about what each host frees, apart from files. It is 0 for a repetition."""

    sweep_id: str
    freed_bytes: int


class WorkerFileUse(BaseModel):
    """A valid worker file, and its connected workers, which exit at the Unix time `expires_at`."""

    id: str
    expires_at: float
    worker_count: int


class UserShare(BaseModel):
    """A user's load. `cpu_seconds` counts from the last change of leader.

    `recent_cpu_seconds` decays with a time constant of one minute. `stored_bytes` is what the
    user's sweeps and their files take on each host.
    """

    user: str
    cpu_seconds: float
    recent_cpu_seconds: float
    running_batches: int
    queued_configurations: int
    stored_sweep_count: int
    stored_bytes: int


class ClusterStatus(BaseModel):
    """The cluster as the answering host sees it. `reason` says why that host is not ready."""

    is_ready: bool
    reason: str | None
    hosts: list[HostSummary]
    processes: list[ProcessSummary]
    workers: list[WorkerStatus]
    worker_groups: list[WorkerGroup]
    worker_files: list[WorkerFileUse]
    users: list[UserShare]
    events: list[ProcessEventSummary]


class HealthReply(BaseModel):
    """One host's readiness. `machine` identifies the data directory that it runs from."""

    is_ready: bool
    cause: ReadinessCause | None
    reason: str | None
    host: str
    machine: str


class Account(FrozenModel):
    """A user."""

    name: Annotated[str, Field(pattern=USER_NAME_PATTERN)]
    is_administrator: StrictBool = False


class NewAccount(Account):
    """A user to add. A client that chooses the random `token` itself can retry safely."""

    token: Token | None = None


class ListedAccount(Account):
    """A user. After a restore, `is_disabled` is true until an administrator enables the token."""

    is_disabled: bool


class AccountList(BaseModel):
    """The users whose token is not revoked."""

    users: list[ListedAccount]
