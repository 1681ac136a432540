"""The leader's view of held results, grouped into the windows that one audit decides."""

from __future__ import annotations

import math
import random
from collections import OrderedDict
from dataclasses import dataclass, field
from itertools import islice
from typing import NamedTuple

from qpunet.control.scheduler.machines import ActiveLease, Executor, Machine, MachineTable
from qpunet.control.scheduler.outliers import ResultHistory
from qpunet.control.scheduler.protocol import (
    PLAN_INDEX,
    Capability,
    Fingerprint,
    HoldId,
    ResultCounts,
    ResultsHeld,
    is_host_id,
)
from qpunet.control.scheduler.sweep_audits import SweepAudits
from qpunet.control.scheduler.user_queue import SweepQueue
from qpunet.control.scheduler.work import Work, add_count
from qpunet.control.scheduler.work_queue import WorkQueue
from qpunet.spec.plans import ConfigurationKey

MAX_WINDOW_SIZE = 64
_MAX_OPEN_S, _IDLE_TIMEOUT_S = 300.0, 30.0
_PROGRESS_INTERVAL_S, _MIN_PROGRESS_SIZE = 1.0, 8
"""After this long without any, a sweep closes its oldest window of this size, to show progress.

Before its first result, any size will do.
"""

_MAX_PROGRESS_CORES = 0.2
"""The interval grows so that the audits of such windows take at most this for all sweeps."""

_MAX_HELD_S, _MIN_SPLIT_SIZE = 70.0, 16
"""While open windows hold more than this much of the cluster's work, those of this size close."""

_SCAN_INTERVAL_S, _SCAN_SIZE = 0.25, 512


def sample_indices(seed: int, indices: list[int]) -> list[int]:
    """Return one of a window's earlier `indices` at random, or for a small window often none."""
    generator = random.Random(f"{seed} {indices}")
    return [generator.choice(indices)] * (generator.randrange(MAX_WINDOW_SIZE // 2) < len(indices))


class Vote(NamedTuple):
    """What one host or worker computed for a window's current indices."""

    fingerprints: tuple[Fingerprint, ...]
    is_from_host: bool


@dataclass(eq=False, slots=True)
class Window:
    """Results of one process for one configuration, or its plan, which `host` holds.

    The *worker* of a window may be a host's own executor. Without a `host`, they are committed
    results of a suspect worker.

    Attributes:
        started_at: when its first result was held, or once it is closed, when its round began.
        updated_at: when its last result was held.
        held_seconds: the estimated CPU time of its results.
        is_urgent: its sweep awaits a first result.
        fingerprints: by index. A plan's may still be missing.
        worker_seconds: the longest elapsed time of one of its leases, times the worker's cores.
        rounds: once it is closed, the indices that remain to be audited. One vote covers one item.
        votes: the auditors' results for the first of `rounds`, by `Executor.identity`.
        audit_leases: the running leases for the first of `rounds`.
        partial_votes: the results of each auditor that has yet to end another of those leases.
        sampled_index: the one in `rounds` that is chosen at random.
        latest_index: the one in the first of `rounds` that is there only as the latest result.
        dependent: the auditor's own window, which its audit confirms too. See `window_pairs`.
        deferred_index: its `latest_index`, while it is the `dependent` of another window.
        is_host_check: a host audits it only because all workers may have one fault.
        next_review_time: when the speed of its running audit is next compared with other auditors.
        is_self_audited: a process of the worker's own machine has confirmed a round.
        audited_indices: those that another machine has confirmed.
        search_digests: by `Executor.identity`, of the searches for a plan.
        deadline: until when it waits for a further machine, if no connected one can decide it.
        wrong_indices: of committed results, once they are decided. See `EndRepetition`.
    """

    host: str | None
    worker_id: str
    work: Work
    started_at: float
    plan_lease: ActiveLease | None = None
    is_urgent: bool = False
    holds: list[ResultsHeld] = field(default_factory=list)
    fingerprints: dict[int, Fingerprint] = field(default_factory=dict)
    updated_at: float = -math.inf
    held_seconds: float = 0.0
    worker_seconds: float = 0.0
    rounds: list[tuple[int, ...]] = field(default_factory=list)
    votes: dict[str, Vote] = field(default_factory=dict)
    audit_leases: dict[ActiveLease, None] = field(default_factory=dict)
    partial_votes: dict[Executor, dict[int, Fingerprint]] = field(default_factory=dict)
    sampled_index: int | None = None
    latest_index: int | None = None
    dependent: Window | None = None
    deferred_index: int | None = None
    is_host_check: bool = False
    next_review_time: float = -math.inf
    is_self_audited: bool = False
    audited_indices: tuple[int, ...] = ()
    search_digests: dict[str, str] = field(default_factory=dict)
    deadline: float = math.inf
    wrong_indices: tuple[int, ...] | None = None

    @property
    def capability(self) -> Capability:
        return "plan" if self.plan_lease else self.work.phase, self.work.traits.decoder

    @property
    def is_from_host(self) -> bool:
        return is_host_id(self.worker_id)

    @property
    def is_unanimous(self) -> bool:
        """Whether there are votes, and all are for the worker's own results."""
        results = {vote.fingerprints for vote in self.votes.values()}
        return bool(results and self.fingerprints) and results == {self.get_claim()}

    def list_unsampled_indices(self) -> tuple[int, ...]:
        """Return the first of `rounds` without `sampled_index`. Siblings have the same ones."""
        return tuple(x for x in self.rounds[0] if x != self.sampled_index) or self.rounds[0]

    def get_counts(self) -> dict[int, ResultCounts]:
        """Return those of all of its holds, by index."""
        return {index: x for event in self.holds for index, x in event.counts.items()}

    def get_claim(self) -> tuple[Fingerprint, ...]:
        """Return the worker's own results for the first of `rounds`."""
        return tuple(self.fingerprints[index] for index in self.rounds[0])


def _find_progress_window(audits: SweepAudits, now: float, max_cores: float) -> Window | None:
    min_size, elapsed_s = _MIN_PROGRESS_SIZE if audits.has_result else 1, now - audits.closed_at
    for window in audits.open_windows if elapsed_s >= _PROGRESS_INTERVAL_S else ():
        if len(window.fingerprints) >= min_size:
            return window if window.work.batch_seconds <= max_cores * elapsed_s else None
    return None


def _get_split_size(window: Window) -> int:
    """Return the smaller of its size and of what its worker could still add to it."""
    work = window.work
    return min(len(window.fingerprints), work.count_pending_batches() // max(len(work.machines), 1))


def _is_abandoned(window: Window, machine: Machine, now: float) -> bool:
    """Return whether `machine` has dropped the configuration, or its sweep yields to others."""
    work = window.work
    return now > window.updated_at + _IDLE_TIMEOUT_S and not (
        work in machine.held and work.sweep in work.sweep.user.list_foreground()
    )


def _blocks_other_work(window: Window) -> bool:
    """Return whether an equal configuration has no batch left to start, and needs one of these."""
    others = (x for x in window.work.group.works if x.batch_limit < window.work.batch_limit)
    return any(
        x.find_pending_batch() is None and min(window.fingerprints) < x.batch_limit for x in others
    )


class _Hold(NamedTuple):
    host: str
    event: ResultsHeld
    work: Work
    window: Window | None


class WindowTable:
    """Withholds held batches from other leases, until their host has committed or dropped them.

    Args:
        seed: of the choice of the audited batches.

    Attributes:
        closed: the windows whose audits are due.
        closed_by_worker: the same, by worker ID.
        changed: those of them that may need another lease or a decision now.
        held_shots: by configuration, in windows.
        histories: of the results that this leader has released. The owner removes a work's.
    """

    def __init__(self, queue: WorkQueue, machines: MachineTable, seed: int) -> None:
        self.closed: OrderedDict[Window, None] = OrderedDict()
        self.closed_by_worker: dict[str, dict[Window, None]] = {}
        self.changed: dict[Window, None] = {}
        self.held_shots: dict[ConfigurationKey, int] = {}
        self.histories: dict[Work, ResultHistory] = {}
        self._queue = queue
        self._machines = machines
        self._seed = seed
        self._holds: dict[HoldId, _Hold] = {}
        self._open: OrderedDict[tuple[str | None, str, Work], Window] = OrderedDict()
        self._open_sweeps: dict[SweepQueue, None] = {}
        self._open_seconds = 0.0
        """The sum of `held_seconds` over the open windows."""
        self._changed_works: dict[Work, None] = {}
        self._next_scan_time = -math.inf
        self._suspects: set[tuple[str, str | None]] = set()
        """The ID of each worker that an audit has contradicted, with that optional decoder."""

    def open_plan_window(self, lease: ActiveLease, now: float) -> Window:
        """Return the window of a worker's plan lease, whose audit is due at once."""
        work, executor = lease.works[0], lease.executor
        if (window := lease.windows.get(work.key)) is None:
            window = Window(
                executor.host, executor.identity, work, now, lease, lease.assignment.is_urgent
            )
            lease.windows[work.key] = window
            work.add_window(window)
            self._queue_window(window, [(PLAN_INDEX,)])
        return window

    def open_committed_window(
        self, worker_id: str, work: Work, fingerprints: dict[int, Fingerprint], now: float
    ) -> Window:
        """Return a window of committed results, all of which one lease repeats."""
        window = Window(None, worker_id, work, now, fingerprints=fingerprints)
        window.worker_seconds = work.batch_seconds * len(fingerprints)
        work.add_window(window)
        self._queue_window(window, [tuple(sorted(fingerprints))])
        return window

    def add_hold(self, host: str, event: ResultsHeld, work: Work, now: float) -> Window | None:
        """Add batches or runs to their worker's open window, unless they are being committed."""
        window = None
        if not event.is_released:
            window_key = host, event.worker_id, work
            window = self._open.get(window_key)
            if window and len(window.fingerprints) + len(event.fingerprints) > MAX_WINDOW_SIZE:
                self.close_window(window, now)
            if window and window.fingerprints.keys() & event.fingerprints.keys():
                self.close_window(window, now)  # One audit cannot cover two results of an index.
            if (window := self._open.get(window_key)) is None:
                window = self._open[window_key] = Window(host, event.worker_id, work, now)
                work.add_window(window)
                work.sweep.audits.open_windows[window] = None
                self._open_sweeps[work.sweep] = None
            window.holds.append(event)
            window.fingerprints |= event.fingerprints
            window.started_at = min(window.started_at, now - event.age_s)
            window.updated_at = max(window.updated_at, now - event.age_s)
            self._update_held_seconds(window)
            self._changed_works[work] = None
            if (machine := self.find_machine(event.worker_id)) and not machine.has_window:
                machine.has_window = True
                if machine.is_returning or work.sweep.audits.is_resumed:  # That ends an outage.
                    self.close_window(window, now)
            self._count_shots(work, event, 1)
        self._holds[event.hold_id] = _Hold(host, event, work, window)
        work.claim_batches(tuple(event.fingerprints))
        work.held_counts = work.held_counts or {}
        add_count(work.held_counts, event.worker_id, len(event.fingerprints))
        return window

    def close_due_windows(self, now: float) -> None:
        """Close the windows that are due, that hold too much work, or that show progress."""
        works, self._changed_works = self._changed_works, {}
        windows = [window for work in works for window in work.windows]
        sweeps = dict.fromkeys(work.sweep for work in works if not work.sweep.audits.has_result)
        scanned_windows = []
        if now >= self._next_scan_time:
            sweeps, self._next_scan_time = dict(self._open_sweeps), now + _SCAN_INTERVAL_S
            for window_key in list(islice(self._open, _SCAN_SIZE)):
                self._open.move_to_end(window_key)
                scanned_windows.append(self._open[window_key])
        for window in windows + scanned_windows:
            if window not in self.closed and self._is_due(window, now):
                for sibling in self._list_open_siblings(window):
                    if self._is_due(sibling, now):
                        self.close_window(sibling, now)
        self._limit_held_seconds(scanned_windows, now)
        max_cores = _MAX_PROGRESS_CORES / max(len(self._open_sweeps), 1)
        for sweep in sweeps:
            if progress_window := _find_progress_window(sweep.audits, now, max_cores):
                self.close_window(progress_window, now)

    def _list_open_siblings(self, window: Window) -> list[Window]:
        """Return its worker's windows of its family. Those that close together share an audit."""
        window_keys = ((window.host, window.worker_id, x) for x in window.work.family.works)
        return [self._open[x] for x in window_keys if x in self._open]

    def _limit_held_seconds(self, windows: list[Window], now: float) -> None:
        """An audit commits the most work early if its window is far from both start and end."""
        max_seconds = _MAX_HELD_S * self._machines.core_count
        if self._open_seconds <= max_seconds:
            return
        for window in sorted(windows, key=_get_split_size, reverse=True):
            if self._open_seconds <= max_seconds or 2 * _get_split_size(window) < _MIN_SPLIT_SIZE:
                return
            if window not in self.closed and len(window.fingerprints) >= _MIN_SPLIT_SIZE:
                for sibling in self._list_open_siblings(window):
                    if 2 * len(sibling.fingerprints) >= _MIN_SPLIT_SIZE:
                        self.close_window(sibling, now)

    def _update_held_seconds(self, window: Window) -> None:
        work = window.work
        member_count = sum(x.timeline == work.timeline for x in work.family.works)
        shared_seconds = work.link_seconds * (1 - 1 / member_count) if work.timeline else 0.0
        seconds = len(window.fingerprints) * (work.batch_seconds - shared_seconds)
        self._open_seconds += seconds - window.held_seconds
        window.held_seconds = seconds

    def audit_all_results(self, worker_id: str, decoder: str | None) -> None:
        """Stop sampling the worker's results: those with the optional `decoder`, or all of them."""
        if (worker_id, decoder) not in self._suspects:
            self._suspects.add((worker_id, decoder))
            for window in self.closed_by_worker.get(worker_id, ()):
                if (
                    window.holds
                    and not window.plan_lease
                    and decoder in (None, window.work.traits.decoder)
                ):
                    window.rounds[1:] = self._choose_rounds(window)

    def find_machine(self, worker_id: str) -> Machine | None:
        """Return the machine of a window's worker, if that is connected."""
        executor = self._machines.find_executor(worker_id)
        return executor.machine if executor else None

    def record_release(self, window: Window) -> None:
        """Add the results of `window` to those among which later ones may be outliers."""
        history = self.histories.get(window.work) or ResultHistory()
        self.histories[window.work] = history.add_counts(window.get_counts())

    def remove_window(self, window: Window) -> None:
        """Forget a decided window. Its batches stay withheld until `remove_hold`."""
        work = window.work
        del work.windows[window]
        self.changed.pop(window, None)
        if window in self.closed:
            del self.closed[window]
            del self.closed_by_worker[window.worker_id][window]
            if not self.closed_by_worker[window.worker_id]:
                del self.closed_by_worker[window.worker_id]
        else:
            self._remove_open_window(window)
        if window.plan_lease:
            window.plan_lease.windows.clear()
            return
        for event in window.holds:
            self._holds[event.hold_id] = self._holds[event.hold_id]._replace(window=None)
            self._count_shots(work, event, -1)

    def find_window(self, hold_id: HoldId) -> Window | None:
        """Return the undecided window that has the batches or runs `hold_id`."""
        hold = self._holds.get(hold_id)
        return hold.window if hold else None

    def list_windows(self) -> list[Window]:
        """Return every undecided window."""
        return [*self._open.values(), *self.closed]

    def remove_hold(self, hold_id: HoldId) -> None:
        """Forget a hold without a window. What is not committed becomes pending again."""
        if hold := self._holds.pop(hold_id, None):
            work, indices = hold.work, tuple(sorted(hold.event.fingerprints))
            add_count(work.held_counts, hold.event.worker_id, -len(indices))
            for pending_work in work.release_batches(indices):
                self._machines.wake_holders(pending_work)
            self._queue.record_loss(work, indices)
            if machine := self.find_machine(hold.event.worker_id):
                self._machines.changed[machine] = None

    def remove_host(self, host: str) -> None:
        """Forget the holds of `host`, none of which has a window."""
        for hold_id in [x for x, hold in self._holds.items() if hold.host == host]:
            self.remove_hold(hold_id)

    def _count_shots(self, work: Work, event: ResultsHeld, sign: int) -> None:
        if work.phase == "sample":
            shot_count = sum(map(work.get_shot_count, event.fingerprints))
            add_count(self.held_shots, work.key, sign * shot_count)

    def _is_due(self, window: Window, now: float) -> bool:
        work, machine = window.work, self.find_machine(window.worker_id)
        is_full = len(window.fingerprints) >= MAX_WINDOW_SIZE
        if is_full or machine is None or now > window.started_at + _MAX_OPEN_S:
            return True
        if _blocks_other_work(window):
            return True
        is_complete = work.find_pending_batch() is None or _is_abandoned(window, machine, now)
        return is_complete and not any(
            x.is_claiming and x.running_count and work in x.works for x in machine.list_leases()
        )

    def _remove_open_window(self, window: Window) -> None:
        sweep = window.work.sweep
        del self._open[window.host, window.worker_id, window.work]
        del sweep.audits.open_windows[window]
        self._open_seconds -= window.held_seconds
        if not sweep.audits.open_windows:
            del self._open_sweeps[sweep]

    def close_window(self, window: Window, now: float) -> None:
        """Make the audit of `window` due, if it is still open."""
        if window not in self.closed:
            self._remove_open_window(window)
            audits = window.work.sweep.audits
            window.started_at = audits.closed_at = now
            window.is_urgent = not audits.has_result
            self._queue_window(window, self._choose_rounds(window))

    def _queue_window(self, window: Window, rounds: list[tuple[int, ...]]) -> None:
        window.rounds, self.closed[window], self.changed[window] = rounds, None, None
        self.closed_by_worker.setdefault(window.worker_id, {})[window] = None

    def _choose_rounds(self, window: Window) -> list[tuple[int, ...]]:
        """The latest batch shows any fault that lasts, and a random one samples the others.

        A short last batch may have too few shots to show a fault, so it stands only for itself.
        The random one looks for a fault of the machine, so one for a whole family is enough.
        Outliers are repeated too. That bounds how far the other results can move a rate.
        """
        work, holds = window.work, sorted(window.holds, key=lambda event: event.reported_at)
        indices = (index for event in holds for index in event.fingerprints)
        full = [index for index in indices if work.get_shot_count(index) == work.batch_size]
        short = window.fingerprints.keys() - full
        is_suspect = any(
            (window.worker_id, x) in self._suspects for x in (None, work.traits.decoder)
        )
        window.latest_index = None
        if full and not (is_suspect or any(event.audits_all for event in holds)):
            latest_index, earlier, full = full[-1], sorted(full[:-1]), []
            closed = self.closed_by_worker.get(window.worker_id, ())
            if earlier and all(other.sampled_index is None for other in closed):
                full = sample_indices(self._seed, earlier)
                window.sampled_index = full[0] if full else None
            full += [index for event in window.holds for index in event.conflicting_indices]
            full += (self.histories.get(work) or ResultHistory()).list_outliers(window.get_counts())
            window.latest_index = latest_index if earlier and latest_index not in full else None
            full.append(latest_index)
        return [tuple(sorted(indices)) for indices in (set(full) - short, short) if indices]
