"""Simulated time, processes and network. All randomness comes from one seeded generator."""

import heapq
import itertools
import random
import re
import types
from collections.abc import Callable, Coroutine, Generator
from typing import Any

from qpunet.support.errors import UnavailableError

Callback = Callable[[Any], object]

_STRING_SET_ITEMS = re.compile(r"(?<=\{)'[^']*'(, '[^']*')+(?=\})")


class ViolationError(Exception):
    """A broken promise. The message starts with the rule's name."""


def _sort_set_items(text: str) -> str:
    """A set of strings prints in hash order, which differs between processes."""
    return _STRING_SET_ITEMS.sub(lambda items: ", ".join(sorted(items[0].split(", "))), text)


@types.coroutine
def sleep(duration_s: float) -> Generator[float, None, None]:
    """Wait for `duration_s` of simulated time, in a task of `Process.start_task`."""
    yield duration_s


class World:
    """The queue of callbacks in time order, and the state of the network.

    Attributes:
        blocked_routes: (source, target) names between which every message is lost.
        delay_probability: of a message or a disk write that takes up to seconds.
        trace: receives a line for each fault, event and instruction.
    """

    def __init__(self, seed: int, trace: Callable[[str], object] | None = None) -> None:
        self.generator = random.Random(seed)
        self.now = 0.0
        self.trace = trace
        self.blocked_routes: set[tuple[str, str]] = set()
        self.loss_probability = self.delay_probability = 0.0
        self._queue: list[tuple[float, int, Process, Callback, object]] = []
        self._sequence_numbers = itertools.count()

    def write_trace(self, *values: object) -> None:
        """Send `values` to `trace`, if there is one."""
        if self.trace:
            self.trace(_sort_set_items(" ".join([f"{self.now:.5f}", *map(str, values)])))

    def call_later(
        self, delay_s: float, process: "Process", callback: Callback, argument: object = None
    ) -> None:
        """Call `callback(argument)` after `delay_s`, once `process` runs, unless it has ended."""
        entry = self.now + delay_s, next(self._sequence_numbers), process, callback, argument
        heapq.heappush(self._queue, entry)

    def run_step(self) -> None:
        """Advance the time to the next callback, and call it."""
        self.now, _, process, callback, argument = heapq.heappop(self._queue)
        if process.is_paused:
            process.backlog.append((callback, argument))
        elif process.is_alive:
            callback(argument)

    def draw_latency(self) -> float:
        """Return the duration in seconds of a message or a disk write."""
        draw = self.generator.random
        return 3 * draw() ** 3 if draw() < self.delay_probability else 0.0002 + 0.004 * draw()

    def can_deliver(self, source: str, target: str) -> bool:
        """Draw whether one message from host `source` reaches host `target`."""
        return source == target or (
            (source, target) not in self.blocked_routes
            and self.generator.random() >= self.loss_probability
        )


class Process:
    """Owns callbacks and tasks, which pause and end with it."""

    def __init__(self, world: World) -> None:
        self.world = world
        self.is_alive = True
        self.is_paused = False
        self.backlog: list[tuple[Callback, object]] = []
        self._tasks: dict[Coroutine[Any, Any, object], Callback | None] = {}

    def start_task(
        self, coroutine: Coroutine[Any, Any, object], handle_result: Callback | None = None
    ) -> None:
        """Run `coroutine`, and pass its return value or `UnavailableError` to `handle_result`."""
        self._tasks[coroutine] = handle_result
        self._advance_task(coroutine)

    def _advance_task(self, coroutine: Coroutine[Any, Any, object]) -> None:
        try:
            self.world.call_later(coroutine.send(None), self, self._advance_task, coroutine)
        except (StopIteration, UnavailableError) as end:
            if handle_result := self._tasks.pop(coroutine):
                result = end.value if isinstance(end, StopIteration) else end
                self.world.call_later(0, self, handle_result, result)

    def resume(self) -> None:
        """End a pause. The callbacks that became due run in a random order."""
        self.is_paused = False
        while self.backlog:
            self.world.call_later(0.001 * self.world.generator.random(), self, *self.backlog.pop())

    def kill(self) -> None:
        """End the process at once."""
        self.is_alive = self.is_paused = False
