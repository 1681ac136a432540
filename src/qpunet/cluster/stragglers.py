"""Tells paused and slow nodes from the nodes that wait for them. No I/O, and no clock.

A node is judged only by its own behaviour. It is *stalled* if it neither answers a probe nor uses
any CPU time. It is *slow* if it spends most of its time with work but without a CPU, and several
times more so than the other nodes of its role: an overloaded machine delays them all alike.

Timeouts count ticks of the coordinator's monitor, so a paused coordinator blames nobody.
"""

import statistics
from collections import deque
from collections.abc import Sequence
from typing import Literal, NamedTuple

TICK_S = 0.2
SPIN_NS = 200_000_000
"""The CPU time of the test that a slow node must pass to get work again."""

_STALL_TICKS = 7
_REMOTE_STALL_TICKS = 12
_WINDOW_NS = 1_400_000_000
_MIN_LOST_FRACTION = 0.4
_MIN_RELATIVE_SLOWDOWN = 4.0
_MAX_RECOVERED_SLOWDOWN = 2.0
_MIN_RETEST_TICKS = 10
_MAX_RETEST_TICKS = 150

NodeState = Literal["running", "slow", "stalled"]


class ProcessSample(NamedTuple):
    """What the kernel says about a process on this machine."""

    cpu_ns: int
    is_runnable: bool
    is_stopped: bool


class _Sample(NamedTuple):
    time_ns: int
    busy_ns: int
    cpu_ns: int


class NodeHealth:
    """The state machine of one node.

    Attributes:
        slowdown: busy time divided by CPU time over the latest window.
        silent_ticks: ticks since the unanswered probe, or None if there is none.
    """

    def __init__(self) -> None:
        self.state: NodeState = "running"
        self.slowdown = 1.0
        self.silent_ticks: int | None = None
        self._lost_fraction = 0.0
        self._samples: deque[_Sample] = deque()
        self._silent_cpu_ns = -1
        self._motionless_ticks = 0
        self._retest_interval = _MIN_RETEST_TICKS
        self._ticks_until_retest = 0
        self._spin_start_ns = 0
        self._spin_slowdown: float | None = None

    @property
    def is_silent(self) -> bool:
        return self.silent_ticks is not None

    def get_silence_ns(self) -> float:
        return (self.silent_ticks or 0) * TICK_S * 1e9

    def start_probe(self, now_ns: int, has_tasks: bool) -> int | None:
        """Return the `spin_ns` of the probe to send on this tick, or None for no probe."""
        if self.state == "slow":
            self._ticks_until_retest -= 1
            if self._ticks_until_retest <= 0:
                self.silent_ticks, self._spin_start_ns = 0, now_ns
                return SPIN_NS
        if not has_tasks:
            return None
        self.silent_ticks = 0
        return 0

    def record_status(self, now_ns: int, busy_ns: int, cpu_ns: int) -> None:
        self.silent_ticks = None
        self._motionless_ticks = 0
        if self._spin_start_ns:
            self._spin_slowdown = (now_ns - self._spin_start_ns) / SPIN_NS
            self._spin_start_ns = 0
        if self.state == "stalled":
            self._set_state("running" if self._spin_slowdown is None else "slow")
        self._add_sample(_Sample(now_ns, busy_ns, cpu_ns))

    def record_silence(self, now_ns: int, process: ProcessSample | None) -> None:
        """Count a tick without an answer. `process` is None for a node on another machine."""
        self.silent_ticks = (self.silent_ticks or 0) + 1
        self._motionless_ticks += 1
        if process is not None:
            has_run = process.cpu_ns != self._silent_cpu_ns and self.silent_ticks > 1
            self._silent_cpu_ns = process.cpu_ns
            if has_run or process.is_runnable:
                self._motionless_ticks = 0
            if process.is_runnable or process.is_stopped:
                self._add_busy_tick(now_ns, process.cpu_ns)
        if self._motionless_ticks >= (_STALL_TICKS if process else _REMOTE_STALL_TICKS):
            self._set_state("stalled")

    def compare_with_peers(self, peer_slowdown: float) -> None:
        """Apply the test for a slow node, given the typical slowdown of its role."""
        if self.state == "running":
            is_far_behind = self.slowdown > _MIN_RELATIVE_SLOWDOWN * peer_slowdown
            if is_far_behind and self._lost_fraction > _MIN_LOST_FRACTION:
                self._set_state("slow")
                self._postpone_retest()
        elif self._spin_slowdown is not None:
            if self._spin_slowdown < _MAX_RECOVERED_SLOWDOWN * peer_slowdown:
                self._set_state("running")
                # A node that is slow again soon waits longer for its next test.
                self._retest_interval = min(2 * self._retest_interval, _MAX_RETEST_TICKS)
            self._postpone_retest()

    def _postpone_retest(self) -> None:
        self._ticks_until_retest = self._retest_interval
        self._spin_slowdown = None

    def _set_state(self, state: NodeState) -> None:
        self.state = state
        self.slowdown, self._lost_fraction = 1.0, 0.0
        self._samples.clear()

    def _add_busy_tick(self, now_ns: int, cpu_ns: int) -> None:
        """Continue the samples from outside while the node is in one long step."""
        busy_ns = self._samples[-1].busy_ns + int(TICK_S * 1e9) if self._samples else None
        if busy_ns is not None:
            self._add_sample(_Sample(now_ns, busy_ns, cpu_ns))

    def _add_sample(self, sample: _Sample) -> None:
        samples = self._samples
        samples.append(sample)
        while len(samples) > 2 and sample.time_ns - samples[1].time_ns >= _WINDOW_NS:
            samples.popleft()
        elapsed_ns, busy_ns, cpu_ns = (
            new - old for new, old in zip(sample, samples[0], strict=True)
        )
        if cpu_ns > 0:
            self.slowdown = max(busy_ns / cpu_ns, 1.0)
        is_full_window = elapsed_ns >= _WINDOW_NS
        self._lost_fraction = (busy_ns - cpu_ns) / elapsed_ns if is_full_window else 0.0


def find_slow_nodes(nodes: Sequence[NodeHealth]) -> None:
    """Update the state of `nodes`, which are those of one role on one machine.

    The reference is the lower median, so at most half of the running nodes become slow at once.
    """
    slowdowns = [node.slowdown for node in nodes if node.state == "running" and node.slowdown > 1]
    if len(slowdowns) < 2:
        running_count = sum(node.state == "running" for node in nodes)
        slowdowns = [1.0] if running_count != 1 else slowdowns or [1.0]
    peer_slowdown = statistics.median_low(slowdowns)
    for node in nodes:
        node.compare_with_peers(peer_slowdown)
