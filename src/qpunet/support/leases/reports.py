"""The messages from an executor to its host. Each states one change, and none is acknowledged."""

from typing import Annotated, Literal

import msgspec

from qpunet.spec.batch_sums import PackedResult
from qpunet.spec.batches import BatchResult
from qpunet.spec.estimates import RunResult
from qpunet.spec.plans import ConfigurationKey, Phase, Plan
from qpunet.support.errors import RefusalError

MAX_REPORT_BYTES = 48_000_000
"""In Base64, this much still fits an entry of the ledger, whose limit is that of a message."""

_COUNTER_BYTES = 8

_Count = Annotated[int, msgspec.Meta(ge=0, le=1 << 60)]
_PositiveCount = Annotated[int, msgspec.Meta(ge=1, le=1 << 16)]
_Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e9)]


def require_result_size(counter_count: int) -> None:
    """Raise `RefusalError` if a batch with this many counters could not be committed."""
    if counter_count > (max_count := MAX_REPORT_BYTES // _COUNTER_BYTES):
        raise RefusalError(
            f"a batch would have {counter_count:,} counts, and the limit is {max_count:,}; there "
            "is one for each observable, or without observables for each measurement result"
        )


class ExecutorInfo(msgspec.Struct, frozen=True):
    """What an executor states when it opens a session.

    Attributes:
        name: for display. Two sessions may have the same one.
        machine: executors with equal values share cores, nodes and cached programs. A worker's
            is its ID, `HOSTNAME:` and a suffix that only its own sessions have.
        core_count: of the whole machine, as far as its executors may use it.
        compile_slot_count: how many compilations this executor runs at once.
        memory_bytes: the most that one compilation or batch may use.
        decoders: the installed ones among the values of `decoder` that need another package.
        is_computing: if false, the host only audits, and checks what workers have failed.
        decoder_versions: of the package of each of `decoders`.
        nondeterministic_decoders: the plug-ins among `decoders` that declare that their
            predictions may differ between runs.
    """

    name: str
    machine: str
    core_count: _PositiveCount
    compile_slot_count: _PositiveCount
    memory_bytes: _Count
    decoders: frozenset[str] = frozenset()
    is_computing: bool = True
    decoder_versions: dict[str, str] = {}
    nondeterministic_decoders: frozenset[str] = frozenset()


class _Report(msgspec.Struct, frozen=True, tag=True, array_like=True):
    pass


class Availability(_Report, frozen=True):
    """Which new leases the executor accepts. A session starts with neither kind.

    Attributes:
        program_limit: about how many configurations' programs its disk space can hold open.
    """

    accepts_compilations: bool
    accepts_runs: bool
    program_limit: _PositiveCount = 1 << 16


class Prepared(_Report, frozen=True):
    """The programs of `key` are open. It is sent again in a new session, and after a change.

    Attributes:
        target_count: how many of their batches or runs in flight fill this executor.
        memory_bytes: what one of those holds.
        is_for_audit: only audits have used them, so other machines have their remaining work.
    """

    key: ConfigurationKey
    phase: Phase
    target_count: _PositiveCount
    memory_bytes: _Count = 0
    is_for_audit: bool = False


class Released(_Report, frozen=True):
    """The executor has closed the programs of `key` by its own decision."""

    key: ConfigurationKey


class Progress(_Report, frozen=True, gc=False):
    """Sent about once a second for each member of a running lease, and before `LeaseEnded`.

    Attributes:
        cpu_seconds: the member's total in this lease so far, with its part of any shared work.
        decoded_shots: in its unfinished batch.
    """

    lease_id: int
    key: ConfigurationKey
    cpu_seconds: _Seconds
    decoded_shots: _Count = 0


class SearchFinished(_Report, frozen=True):
    """The search of a `PlanLease` has ended. Other configurations wait for `content`."""

    lease_id: int
    content: bytes


class PlanFound(_Report, frozen=True):
    """The result of a `PlanLease`, after `LeaseChannel.store_file` of the decoder model.

    The host sets the reuse keys of `plan`, and a `PrepareLease` follows if batches remain.
    """

    lease_id: int
    plan: Plan


class BatchFinished(_Report, frozen=True):
    """One batch of one member of a `RunLease`."""

    lease_id: int
    key: ConfigurationKey
    index: int
    result: BatchResult

    def pack(self) -> "BatchPacked":
        """Return the form that a host works with."""
        result = PackedResult.from_result(self.result)
        return BatchPacked(self.lease_id, self.key, self.index, result)


class BatchPacked(_Report, frozen=True, gc=False):
    """What a worker sends for a `BatchFinished`. Packing takes longer than all of a host's work."""

    lease_id: int
    key: ConfigurationKey
    index: int
    result: PackedResult


class RunFinished(_Report, frozen=True):
    """One estimate run of a `RunLease`."""

    lease_id: int
    key: ConfigurationKey
    index: int
    result: RunResult


class MemberFailed(_Report, frozen=True):
    """The work for `key` in a lease has stopped. The leader decides whether the configuration ends.

    Attributes:
        cause: `refused` or `failed` if any machine may give the same outcome, `unsupported` if
            this machine lacks memory or a decoder, and `transient` for any other local fault.
        required_memory_bytes: a lower bound, if memory was the cause.
        has_other_model: the executor builds another decoder model than the plan's.
    """

    lease_id: int
    key: ConfigurationKey
    cause: Literal["refused", "failed", "unsupported", "transient"]
    reason: str
    required_memory_bytes: _Count = 0
    has_other_model: bool = False


class LeaseEnded(_Report, frozen=True):
    """The last report of every lease, however it ends. Work without a result is leased again."""

    lease_id: int


Report = (
    Availability
    | Prepared
    | Released
    | Progress
    | SearchFinished
    | PlanFound
    | BatchFinished
    | BatchPacked
    | RunFinished
    | MemberFailed
    | LeaseEnded
)
