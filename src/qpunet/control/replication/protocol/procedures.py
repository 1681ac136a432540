"""Runs the protocol's multi-step procedures deterministically, without an event loop.

A procedure is a coroutine whose suspended frame is its state. It can wait only for an operation, a
signal or a deadline, and advances only inside `ProcedureRunner.advance_procedures`.
"""

import heapq
import itertools
import logging
import math
import types
from collections import deque
from collections.abc import Callable, Coroutine, Generator, Sequence
from typing import Any, Generic

from qpunet.control.replication.protocol.instructions import (
    Call,
    Instruction,
    Notification,
    Operation,
    ReportDefect,
    Result,
    SetTimer,
)
from qpunet.support.errors import UnavailableError
from qpunet.support.network.members import Member
from qpunet.support.network.methods import Method, Request

_logger = logging.getLogger(__name__)


@types.coroutine
def _suspend_procedure() -> Generator[None, None, None]:
    yield


class Signal:
    """A condition variable of procedures."""

    def __init__(self) -> None:
        self.waiters: dict[Procedure[Any], None] = {}

    def notify(self) -> None:
        """Make every waiter evaluate its predicate again."""
        for procedure in self.waiters:
            procedure.wake()


class Procedure(Generic[Result]):
    """A running coroutine. Every wait checks its condition again, so a spurious wake is harmless.

    Attributes:
        deadline: of the current wait.
        result: the return value or the exception, once `is_done`.
    """

    result: Result | Exception

    def __init__(
        self, coroutine: Coroutine[None, None, Result], group: "ProcedureGroup", key: object
    ) -> None:
        self.deadline = math.inf
        self.is_done = False
        self.finished = Signal()
        self._coroutine = coroutine
        self._group = group
        self._key = key
        self._is_queued = False

    def wake(self) -> None:
        """Queue the next step."""
        if not self._is_queued:
            self._is_queued = True
            self._group.runner.ready_queue.append(self)

    def run_step(self) -> None:
        """Run the coroutine until it waits or ends."""
        self._is_queued = False
        if self.is_done:
            return
        try:
            self._coroutine.send(None)
        except StopIteration as stop:
            self._set_result(stop.value)
        except UnavailableError as error:
            _logger.info("%s stopped: %s", getattr(self._coroutine, "__qualname__", ""), error)
            self._set_result(error)
        except Exception as error:
            self._group.runner.emit(ReportDefect(error))
            self._set_result(error)

    def cancel(self) -> None:
        """End the procedure at its current wait. Its open operations still take effect."""
        self._coroutine.close()
        self._set_result(UnavailableError("the procedure was cancelled"))

    def _set_result(self, result: Result | Exception) -> None:
        self.is_done, self.result = True, result
        del self._group.procedures[self._key]
        self.finished.notify()


class ProcedureGroup:
    """Procedures that are cancelled together."""

    def __init__(self, runner: "ProcedureRunner") -> None:
        self.runner = runner
        self.procedures: dict[object, Procedure[Any]] = {}

    def start(
        self, coroutine: Coroutine[None, None, Result], key: str | None = None
    ) -> Procedure[Result]:
        """Run `coroutine` after the procedures that are already queued."""
        procedure = self.procedures[key or coroutine] = Procedure(coroutine, self, key or coroutine)
        procedure.wake()
        return procedure

    def start_once(
        self, key: str, create_coroutine: Callable[[], Coroutine[None, None, Result]]
    ) -> Procedure[Result]:
        """Return the running procedure named `key`, and start it if there is none."""
        return self.procedures.get(key) or self.start(create_coroutine(), key)

    def cancel(self) -> None:
        """Cancel every procedure. The caller must not be one of them."""
        for procedure in list(self.procedures.values()):
            procedure.cancel()


def _unwrap_result(result: Result | Exception) -> Result:
    if isinstance(result, Exception):
        raise result
    return result


class ProcedureRunner:
    """Collects the procedures' instructions, and resumes the procedures in FIFO order.

    Attributes:
        now: the monotonic time in seconds that came with the current events.
    """

    _current: Procedure[Any]

    def __init__(self, now: float) -> None:
        self.now = now
        self.ready_queue = deque[Procedure[Any]]()
        self._instructions: list[Instruction] = []
        self._open_operations: dict[Operation[Any], tuple[Procedure[Any], dict[Any, Any]]] = {}
        self._deadlines: list[tuple[float, int, Procedure[Any]]] = []
        self._sequence_numbers = itertools.count()
        self._timer_deadline = math.inf

    def finish_operation(self, operation: Operation[Any], result: object) -> None:
        """Give `result` to the procedure that waits for `operation`."""
        procedure, results = self._open_operations.pop(operation)
        results[operation] = result
        procedure.wake()

    def clear_timer(self) -> None:
        """Note that the driver's timer has expired."""
        self._timer_deadline = math.inf

    def advance_procedures(self, now: float) -> list[Instruction]:
        """Run until every procedure waits, and return the instructions."""
        self.now = now
        deadlines, ready_queue = self._deadlines, self.ready_queue
        while deadlines and deadlines[0][0] <= now:
            deadline, _, procedure = heapq.heappop(deadlines)
            if procedure.deadline == deadline:
                procedure.wake()
        while ready_queue:
            self._current = ready_queue.popleft()
            self._current.run_step()
        while deadlines and deadlines[0][2].deadline != deadlines[0][0]:
            heapq.heappop(deadlines)
        instructions, self._instructions = self._instructions, []
        if deadlines and deadlines[0][0] < self._timer_deadline:
            self._timer_deadline = deadlines[0][0]
            instructions.append(SetTimer(self._timer_deadline))
        return instructions

    def emit(self, notification: Notification) -> None:
        """Add `notification` to the output."""
        self._instructions.append(notification)

    async def execute_all(
        self, operations: Sequence[Operation[Result]]
    ) -> list[Result | Exception]:
        """Run `operations` concurrently, and return each one's result or exception."""
        results: dict[Operation[Result], Result | Exception] = {}
        for operation in operations:
            self._open_operations[operation] = self._current, results
        self._instructions += operations
        while len(results) < len(operations):
            await _suspend_procedure()
        return [results[operation] for operation in operations]

    async def execute(self, operation: Operation[Result]) -> Result:
        """Return the result of `operation`, or raise its exception."""
        return _unwrap_result((await self.execute_all((operation,)))[0])

    async def call(
        self, peer: Member, method: Method[Request, Result], request: Request, timeout_s: float
    ) -> Result:
        """Call `method` on `peer` once. Every failure raises `UnavailableError`."""
        return await self.execute(Call(peer, method, request, timeout_s))

    async def call_all(
        self,
        peers: list[Member],
        method: Method[Request, Result],
        request: Request,
        timeout_s: float,
    ) -> dict[str, Result]:
        """Call `method` on all `peers` at once, and return the responses of those that answer."""
        results = await self.execute_all([Call(peer, method, request, timeout_s) for peer in peers])
        return {
            peer.name: result
            for peer, result in zip(peers, results, strict=True)
            if not isinstance(result, Exception)
        }

    def _set_deadline(self, timeout_s: float) -> float:
        deadline = self._current.deadline = self.now + timeout_s
        if deadline < math.inf:
            heapq.heappush(self._deadlines, (deadline, next(self._sequence_numbers), self._current))
        return deadline

    async def sleep(self, duration_s: float) -> None:
        """Wait for `duration_s`, or not at all unless it is positive."""
        if duration_s > 0:
            deadline = self._set_deadline(duration_s)
            while self.now < deadline:
                await _suspend_procedure()

    async def wait_until(
        self, signal: Signal, predicate: Callable[[], object], timeout_s: float = math.inf
    ) -> bool:
        """Wait until `predicate` holds after a `signal`, and return False after `timeout_s`."""
        if predicate():
            return True
        procedure, deadline = self._current, self._set_deadline(timeout_s)
        signal.waiters[procedure] = None
        try:
            while self.now < deadline:
                await _suspend_procedure()
                if predicate():
                    return True
            return False
        finally:
            del signal.waiters[procedure]
            procedure.deadline = math.inf

    async def wait_for_result(self, procedure: Procedure[Result]) -> Result:
        """Return or raise as `procedure` does."""
        await self.wait_until(procedure.finished, lambda: procedure.is_done)
        return _unwrap_result(procedure.result)
