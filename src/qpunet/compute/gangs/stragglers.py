"""Tells paused and slow nodes from the nodes that wait for them. No I/O, and no clock.

A node is judged only by its own behaviour. It is *stalled* if it neither answers a probe nor uses
any CPU time. It is *slow* if it loses much of its time while it has work, and several times more
than is typical for its role. Time in the kernel's run queue has a higher threshold than time spent
stopped or throttled, because an overloaded machine delays healthy nodes unevenly.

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
_GRACE_TICKS = 5
"""How long a slow node may go on with the tasks that it has. Short ones end sooner than a retry."""

_WINDOW_NS = 1_200_000_000
_MIN_STOPPED_FRACTION, _MIN_STOP_SLOWDOWN = 0.4, 4.0
_MIN_LOST_FRACTION, _MIN_SLOWDOWN = 0.7, 8.0
_MAX_RECOVERED_SLOWDOWN = 3.0
_MIN_RETEST_TICKS, _MAX_RETEST_TICKS = 10, 150

NodeState = Literal["running", "slow", "stalled"]


class ProcessSample(NamedTuple):
    """What the kernel says about a process on this machine."""

    cpu_ns: int
    is_runnable: bool
    is_stopped: bool


class NodeUsage(NamedTuple):
    """A node's clocks in ns, or their differences over a window.

    Attributes:
        busy: wall time with work. It includes `cpu` and `queued`; the rest was spent stopped.
        queued: time in the run queue.
    """

    elapsed: int
    busy: int
    cpu: int
    queued: int

    @property
    def slowdown(self) -> float:
        return max(self.busy / max(self.cpu, 1), 1.0)

    @property
    def stop_slowdown(self) -> float:
        return max(self.busy / max(self.cpu + self.queued, 1), 1.0)


def _append_to_window(samples: deque[NodeUsage], sample: NodeUsage) -> NodeUsage | None:
    """Return the differences over the latest window, once `samples` span one."""
    samples.append(sample)
    while len(samples) > 2 and sample.elapsed - samples[1].elapsed >= _WINDOW_NS:
        samples.popleft()
    usage = NodeUsage(*(new - old for new, old in zip(sample, samples[0], strict=True)))
    return usage if usage.elapsed >= _WINDOW_NS else None


class NodeHealth:
    """The state machine of one node.

    Attributes:
        reason: the evidence for the latest state other than `running`.
        usage: the latest whole window, if any.
        unanswered_ticks: ticks since the unanswered probe, or None if there is none.
        unanswered_cpu_ns: the CPU time that a local node has used since the first of those ticks.
    """

    def __init__(self) -> None:
        self.state: NodeState = "running"
        self.reason = ""
        self.usage: NodeUsage | None = None
        self.unanswered_ticks: int | None = None
        self.unanswered_cpu_ns = 0
        self._reported_samples: deque[NodeUsage] = deque()
        self._observed_samples: deque[NodeUsage] = deque()  # Of the current unanswered probe.
        self._unresponsive_ticks = 0
        self._ticks_until_eviction: int | None = None
        self._retest_interval = _MIN_RETEST_TICKS
        self._ticks_until_retest = 0
        self._spin_start_ns: int | None = None
        self._spin_slowdown: float | None = None

    @property
    def has_unanswered_probe(self) -> bool:
        return self.unanswered_ticks is not None

    @property
    def may_be_stalled(self) -> bool:
        """Whether the node is unresponsive, but not yet for long enough to be `stalled`."""
        return self.state != "stalled" and self._unresponsive_ticks > 0

    def get_unanswered_ns(self) -> float:
        return (self.unanswered_ticks or 0) * TICK_S * 1e9

    def start_probe(self, now_ns: int, is_awaited: bool) -> int | None:
        """Return the `spin_ns` of the probe to send on this tick, or None for no probe."""
        if self.state == "slow":
            self._ticks_until_retest -= 1
            if self._ticks_until_retest <= 0:
                self.unanswered_ticks, self._spin_start_ns = 0, now_ns
                return SPIN_NS
        if not is_awaited:
            return None
        self.unanswered_ticks = 0
        return 0

    def record_status(self, sample: NodeUsage) -> None:
        """Take the answer to a probe. `sample.elapsed` is the coordinator's clock."""
        self.unanswered_ticks = None
        self._unresponsive_ticks = self.unanswered_cpu_ns = 0
        self._observed_samples.clear()
        if self._spin_start_ns is not None:
            self._spin_slowdown = (sample.elapsed - self._spin_start_ns) / SPIN_NS
            self._spin_start_ns = None
        if self.state == "stalled":
            self._set_state("running" if self._spin_slowdown is None else "slow")
        self.usage = _append_to_window(self._reported_samples, sample) or self.usage

    def record_unanswered_probe(self, now_ns: int, process: ProcessSample | None) -> None:
        """Count a tick without an answer. `process` is None for a node on another machine."""
        self.unanswered_ticks = (self.unanswered_ticks or 0) + 1
        self._unresponsive_ticks += 1
        if process is not None:
            self._observe_process(now_ns, process)
        if self._unresponsive_ticks >= (_STALL_TICKS if process else _REMOTE_STALL_TICKS):
            self._set_state("stalled")
            self.reason = f"it has not answered for {self.get_unanswered_ns() / 1e9:.1f} s"
            self._ticks_until_eviction = 1

    def compare_with_peers(self, typical_slowdown: float, typical_stop_slowdown: float) -> None:
        """Apply the test for a slow node, or for its recovery."""
        if self.state == "running" and (usage := self.usage) is not None:
            lost_ns = usage.busy - usage.cpu
            is_starved = (
                lost_ns > _MIN_LOST_FRACTION * usage.elapsed
                and usage.slowdown > _MIN_SLOWDOWN * typical_slowdown
            )
            is_throttled = (
                lost_ns - usage.queued > _MIN_STOPPED_FRACTION * usage.elapsed
                and usage.stop_slowdown > _MIN_STOP_SLOWDOWN * typical_stop_slowdown
            )
            if is_starved or is_throttled:
                self.state = "slow"
                self.reason = (
                    f"in {usage.elapsed / 1e9:.1f} s it had work for {usage.busy / 1e9:.2f} s, ran "
                    f"for {usage.cpu / 1e9:.2f} s and awaited a core for {usage.queued / 1e9:.2f} s"
                )
                self._ticks_until_eviction = _GRACE_TICKS
                self._ticks_until_retest = self._retest_interval
        elif self.state == "slow" and self._spin_slowdown is not None:
            if self._spin_slowdown < _MAX_RECOVERED_SLOWDOWN * typical_slowdown:
                self._set_state("running")
                # A node that is slow again later waits longer for its tests.
                self._retest_interval = min(2 * self._retest_interval, _MAX_RETEST_TICKS)
            self._ticks_until_retest, self._spin_slowdown = self._retest_interval, None

    def check_eviction(self) -> bool:
        """Return whether this is the tick on which the node's attempts must start again."""
        if self._ticks_until_eviction is None:
            return False
        self._ticks_until_eviction -= 1
        return self._ticks_until_eviction == 0

    def _set_state(self, state: NodeState) -> None:
        self.state = state
        self.usage = self._ticks_until_eviction = None
        self._reported_samples.clear()

    def _observe_process(self, now_ns: int, process: ProcessSample) -> None:
        """Measure from outside while the node is in one long step, or paused."""
        samples = self._observed_samples
        last = samples[-1] if samples else NodeUsage(now_ns, 0, process.cpu_ns, 0)
        elapsed_ns, cpu_ns = now_ns - last.elapsed, process.cpu_ns - last.cpu
        self.unanswered_cpu_ns += cpu_ns
        if cpu_ns or process.is_runnable:
            self._unresponsive_ticks = 0
        busy_ns = elapsed_ns if process.is_runnable or process.is_stopped else cpu_ns
        queued_ns = 0 if process.is_stopped else max(busy_ns - cpu_ns, 0)
        sample = NodeUsage(now_ns, last.busy + busy_ns, process.cpu_ns, last.queued + queued_ns)
        usage = _append_to_window(samples, sample)
        if usage is not None and usage.cpu + usage.queued > 0:
            self.usage = usage


def find_slow_nodes(
    nodes: Sequence[NodeHealth], overload: float = 1.0, *, has_idle_peers: bool = False
) -> None:
    """Update the state of `nodes`, which have one role and are on one machine.

    The reference is the lower median, so at most half of the nodes are slow at once.

    Args:
        overload: runnable threads per core. It shows a rise in load before the peers' windows do.
        has_idle_peers: whether further nodes could take over the work of a slow one.
    """
    live_nodes = [node for node in nodes if node.state != "stalled"]
    usages = [node.usage for node in live_nodes if node.usage is not None]
    if len(usages) < min(len(live_nodes) + has_idle_peers, 2) or not usages:
        usages.append(NodeUsage(1, 1, 1, 0))
    typical_slowdown = max(statistics.median_low(usage.slowdown for usage in usages), overload)
    typical_stop_slowdown = statistics.median_low(usage.stop_slowdown for usage in usages)
    for node in nodes:
        node.compare_with_peers(typical_slowdown, typical_stop_slowdown)
