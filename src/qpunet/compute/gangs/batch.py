"""One batch across its attempts: what is done, and whether to go on after a failure."""

import asyncio
import secrets
import time
from collections import Counter
from collections.abc import Hashable

from qpunet.compute.gangs.batch_program import BatchFailedError, BatchProgram
from qpunet.compute.gangs.slices import subtract_range
from qpunet.compute.nodes.messages import ROLES, Crash, DecoderResult, ShotRange, TaskHeader
from qpunet.spec.batches import COST_NAMES, BatchResult, LinkStatistics, QpuRecord, Tally
from qpunet.support.errors import UnavailableError
from qpunet.support.processes import failure_causes

LOST_FRAME_REASON = "its nodes waited for a frame that never arrived"

_ATTEMPT_BITS = 16
_MAX_FAULTS = 3
_MAX_KILLS = 40
_MAX_SHARED_ATTEMPTS = 2
_FIRST_RETRY_DELAY_S = 0.1
_MAX_RETRY_DELAY_S = 1.0


def get_batch_token(attempt_id: int) -> int:
    return attempt_id >> _ATTEMPT_BITS


class Batch:
    """The state that outlives an attempt.

    Every attempt samples the whole batch, and so produces the same records. It decodes only
    `untallied_shots`, so a failure loses little decoding.

    Attributes:
        token: the high bits of the batch's attempt IDs. It is random, so that IDs of different
            coordinators differ.
        timeout_count: attempts that have timed out since the last progress.
        move_count: attempts that were given up because another program blocked a node.
        has_memory: done once its QPUs may run. Its links may run before that.
    """

    def __init__(
        self, program: BatchProgram, index: int, shot_count: int, user: str, priority_ns: int
    ) -> None:
        self.program = program
        self.shot_count = shot_count
        self.token = secrets.randbits(64 - _ATTEMPT_BITS) or 1
        self.untallied_shots = [ShotRange(0, shot_count)]
        self.costs = Counter(dict.fromkeys(COST_NAMES, 0))
        self.timeout_count = 0
        self.move_count = 0
        self.has_memory: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._index = index
        self._user = user
        self._start_ns = time.time_ns()
        self._priority_end_ns = time.monotonic_ns() + priority_ns
        self._attempt_count = 0
        self._observed_cpu_ns = 0
        self._tally = Tally()
        self._qpu_records: dict[int, QpuRecord] = {}
        self._faults: dict[int, str] = {}
        self._kills: dict[int, Crash] = {}
        self._lost_frame_count = 0
        self._fruitless_attempt_count = 0

    @property
    def decoded_shot_count(self) -> int:
        return self._tally.shot_count

    @property
    def cpu_ns(self) -> int:
        return max(self._sum_reported_cpu_ns(), self._observed_cpu_ns)

    @property
    def sharing_key(self) -> Hashable:
        """Equal for the batches whose current attempts can share a timeline.

        After an error a batch runs alone, so that further ones count only against their cause.
        """
        digest = self.program.timeline_digest
        if not digest or self._faults or self._attempt_count > _MAX_SHARED_ATTEMPTS:
            return self.token
        return digest, self._index, self.shot_count, self._user

    def create_header(self) -> TaskHeader:
        """Return the header of a new attempt."""
        self._attempt_count += 1
        self._fruitless_attempt_count += 1
        attempt_id = self.token << _ATTEMPT_BITS | self._attempt_count % (1 << _ATTEMPT_BITS)
        program = self.program
        return TaskHeader(
            attempt_id,
            self._user,
            program.key,
            str(program.directory),
            program.stream_key,
            self._index,
            self.shot_count,
            self._start_ns,
            max(self._priority_end_ns - time.monotonic_ns(), 0),
        )

    def record_long_steps(self, cpu_ns: int) -> None:
        """Count the CPU time of steps that still run, until their nodes report it."""
        self._observed_cpu_ns = max(self._observed_cpu_ns, self._sum_reported_cpu_ns() + cpu_ns)

    def add_tally(self, result: DecoderResult) -> None:
        self.untallied_shots = subtract_range(self.untallied_shots, result.shots)
        self._tally = self._tally.merge(result.tally)
        self._kills.clear()
        self._fruitless_attempt_count = self.timeout_count = 0

    def add_qpu_records(self, records: dict[int, QpuRecord]) -> None:
        for qpu, record in records.items():
            if self._qpu_records.setdefault(qpu, record) != record:
                raise UnavailableError(
                    f"two attempts of batch {self._index} gave different records for QPU {qpu}"
                )

    def add_fault(self, attempt_id: int, description: str) -> None:
        """Count an attempt that failed by the batch's own doing."""
        self._faults[attempt_id] = description

    def add_lost_frame(self) -> None:
        """Count an attempt whose nodes on one machine could not reach each other."""
        self._lost_frame_count += 1

    def add_crash(self, crash: Crash) -> None:
        """Count a node's death. A signal from outside counts only until the batch progresses."""
        if failure_causes.is_external_kill(crash.exit.exit_code):
            self._kills[crash.attempt_id] = crash
        else:
            self.add_fault(crash.attempt_id, crash.description)

    def check_failures(self) -> None:
        """Raise if further attempts on this machine are pointless.

        Raises:
            BatchFailedError: the batch keeps failing, or is always killed at one size.
            UnavailableError: something else keeps killing its nodes, or they lose frames.
        """

        def describe(count: int, cause: str) -> str:
            return f"batch {self._index} failed in {count} attempts, last because {cause}"

        if (count := len(self._faults)) >= _MAX_FAULTS:
            raise BatchFailedError(describe(count, next(reversed(self._faults.values()))))
        if self._lost_frame_count >= _MAX_FAULTS:
            raise UnavailableError(describe(self._lost_frame_count, LOST_FRAME_REASON))
        if len(kills := list(self._kills.values())) >= _MAX_KILLS:
            message = describe(len(kills), kills[-1].description)
            later_exits = [crash.exit for crash in kills[len(kills) // 2 :]]  # Of fresh nodes.
            if size := failure_causes.find_memory_shortage(later_exits):
                shortage = failure_causes.describe_memory_shortage(size)
                raise BatchFailedError(f"{message}; {shortage}", size)
            raise UnavailableError(message)

    def get_retry_delay(self) -> float:
        """Return the seconds before the next attempt, during which crash reports arrive."""
        if self._fruitless_attempt_count <= 1:
            return 0.0
        doubling_count = min(self._fruitless_attempt_count - 2, 10)
        return min(_FIRST_RETRY_DELAY_S * (1 << doubling_count), _MAX_RETRY_DELAY_S)

    def build_result(self, link_statistics: LinkStatistics) -> BatchResult:
        records = [self._qpu_records[qpu] for qpu in range(self.program.qpu_count)]
        costs = {**self.costs, "attempt_count": self._attempt_count}
        return BatchResult(self.shot_count, records, link_statistics, self._tally, costs)

    def _sum_reported_cpu_ns(self) -> int:
        return sum(self.costs[f"{role}_cpu_ns"] for role in ROLES)


class BatchRun:
    """A caller's handle on a batch that a `NodePool` runs.

    Attributes:
        task: cancelling it cancels this batch on its nodes, and no other batch.
    """

    def __init__(self, batch: Batch, task: asyncio.Task[BatchResult]) -> None:
        self.task = task
        self._batch = batch

    @property
    def cpu_ns(self) -> int:
        """The CPU time of all attempts so far. It never falls, and stays valid after the end."""
        return self._batch.cpu_ns

    @property
    def decoded_shot_count(self) -> int:
        return self._batch.decoded_shot_count
