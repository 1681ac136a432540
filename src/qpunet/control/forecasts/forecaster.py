"""The leader's forecasts. It keeps each sweep's remaining cost, and runs the model of the queue."""

import asyncio
import bisect
import itertools
import logging
import math
import sys
import time
from collections.abc import Callable
from typing import NamedTuple

import msgspec
import numpy as np

from qpunet.control.forecasts.costs import (
    Cost,
    CostInputs,
    select_sample,
    sum_costs,
)
from qpunet.control.forecasts.queue_model import COMMIT_LATENCY_S, UserBacklog, predict_times
from qpunet.control.forecasts.work_costs import WorkCosts
from qpunet.control.ledger.model import ConfigurationKey
from qpunet.control.ledger.sweep_catalog import SweepFilter
from qpunet.control.replication.host import LedgerHost
from qpunet.control.scheduler.lease_table import PRIORITY_SECONDS, SMALL_SWEEP_SECONDS
from qpunet.control.scheduler.scheduler import Scheduler
from qpunet.control.scheduler.serial_families import MIN_SERIAL_SECONDS
from qpunet.control.scheduler.user_queue import (
    SweepQueue,
    get_order_key,
)
from qpunet.support.errors import UnavailableError
from qpunet.support.network.methods import Method

_logger = logging.getLogger(__name__)

_DUTY_CYCLE = 0.02
"""The part of a core that the updates of the costs use, and as much for the model of the queue."""

_UPDATE_INTERVAL_S, _SLICE_S = 0.5, 0.005
_MAX_REQUEST_S = 0.05
"""After this long, a request assumes the mean cost for a sweep that has none yet."""

_NEW_SWEEP_DUTY_CYCLE = 0.1
_UPDATE_COUNT = 200
"""Of the new sweeps in one update, and of those that wait."""

_MAX_USED_FRACTION = 0.8
"""Of its predicted cost, unfinished work has used at most this."""

_ROUNDING_SECONDS = 0.01

_HISTORY_SWEEP_COUNT, _HISTORY_SAMPLE_SIZE = 32, 8


class Forecast(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The seconds until a sweep has its user's share, and until it and its estimates end.

    `preceding_count` is the number of unplanned configurations in its user's earlier sweeps.
    """

    start_seconds: float
    finish_seconds: float
    preceding_count: int

    def advance(self, seconds: float) -> "Forecast":
        """Return the forecast `seconds` later. A sweep that is overdue needs as long again."""
        start_seconds = max(self.start_seconds - seconds, min(self.start_seconds, COMMIT_LATENCY_S))
        finish_seconds = max(abs(self.finish_seconds - seconds), COMMIT_LATENCY_S)
        return Forecast(start_seconds, finish_seconds, self.preceding_count)


class DryRun(msgspec.Struct, frozen=True):
    """A sweep that `owner` could submit.

    Attributes:
        sample: `select_sample` of its configurations.
        member_count: the mean size of its families.
    """

    owner: str
    priority: int
    configuration_count: int
    shot_count: int
    search_fraction: float
    sample: list[CostInputs]
    member_count: float = 1.0


GET_FORECASTS = Method("get_forecasts", list[str], dict[str, Forecast])
FORECAST_DRY_RUN = Method("forecast_dry_run", DryRun, tuple[float, Forecast | None])
"""Returns the CPU time too. There is no forecast while no machine computes."""


class _SweepCost(NamedTuple):
    """`cost` remained when the sweep's leases had used `used_seconds`.

    Attributes:
        progressed_at: they have used none since. It is infinite outside the foreground.
        reserved_core_count: the result of `_count_reserved_cores`.
    """

    cost: Cost
    used_seconds: float
    progressed_at: float
    reserved_core_count: float

    def deduct_usage(self, used_seconds: float) -> Cost:
        seconds = min(used_seconds - self.used_seconds, _MAX_USED_FRACTION * self.cost.cpu_seconds)
        return self.cost._replace(cpu_seconds=self.cost.cpu_seconds - seconds)

    def get_stalled_seconds(self, used_seconds: float, now: float) -> float:
        return max(now - self.progressed_at, 0.0) if used_seconds == self.used_seconds else 0.0


def _count_reserved_cores(sweep: SweepQueue) -> float:
    """Return the cores that will finish `sweep` whatever its user's share, or 0 if it needs turns.

    That holds once all batches are leased, or belong to the serial families that machines run now.
    The slowest of those sets the pace.
    """
    if sweep.waiting:
        return 0
    shot_counts = {
        x: x.pending_fraction * max(x.shot_count, 1) for x in sweep.active if x.has_pending_work()
    }
    if not (total_count := sum(shot_counts.values())):
        return sum(x.core_count for x in {x for family in sweep.active for x in family.machines})
    if sweep not in sweep.user.list_foreground():  # Its machines turn to an earlier sweep.
        return 0
    return total_count * min(
        sum(x.core_count for x in family.machines if x.serial_family is family) / shot_count
        for family, shot_count in shot_counts.items()
        if shot_count
    )


def _get_efficiency(scheduler: Scheduler) -> float:
    """Return the part of a core that a serial step gets. Audits and other processes lower it."""
    core_count = scheduler.capacity.effective_core_count
    return core_count / max(scheduler.core_count, core_count)


def _is_urgent(sweep: SweepQueue, cost: Cost, first_sweep: SweepQueue) -> bool:
    """Return whether a new sweep ends before it loses its priority."""
    is_main = sweep is first_sweep or sweep.is_far_smaller(first_sweep)
    later_seconds = cost.cpu_seconds - cost.first_result_seconds
    return sweep.priority_budget.get_free_fraction(sweep.cpu_seconds) >= 0 and (
        cost.cpu_seconds < PRIORITY_SECONDS
        or later_seconds < (SMALL_SWEEP_SECONDS if is_main else _ROUNDING_SECONDS)
    )


class Forecaster:
    """Serves forecasts while `host` leads.

    Args:
        get_scheduler: returns the leader's scheduler, or raises `UnavailableError`.
    """

    def __init__(self, host: LedgerHost, get_scheduler: Callable[[], Scheduler]) -> None:
        self._host, self._get_scheduler = host, get_scheduler
        self._works = WorkCosts(host)
        self._costs: dict[SweepQueue, _SweepCost] = {}
        self._forecasts: dict[str, Forecast] = {}
        self._predicted_at, self._prediction_s = -math.inf, 0.0
        self._has_history = False
        self._slice_started_at = 0.0
        self._lock = asyncio.Lock()
        host.register(GET_FORECASTS, self._get_forecasts)
        host.register(FORECAST_DRY_RUN, self._forecast_dry_run)

    async def serve(self) -> None:
        """Update the costs until cancelled."""
        while True:
            await asyncio.sleep(_UPDATE_INTERVAL_S)
            try:
                await self.update_costs()
            except UnavailableError:
                self._costs.clear()
            except Exception:  # Forecasts are not worth a host.
                _logger.exception("cannot update the forecasts")

    async def _pause(self, duty_cycle: float) -> None:
        """End a time slice that is used up."""
        if (used_s := time.thread_time() - self._slice_started_at) > _SLICE_S:
            await asyncio.sleep(min(used_s, 4 * _SLICE_S) * (1 / duty_cycle - 1))
            self._slice_started_at = time.thread_time()

    async def update_costs(self) -> None:
        """Learn from new measurements. Update all foreground sweeps, and some of the others."""
        scheduler = self._get_scheduler()
        queue, self._slice_started_at = scheduler.queue, time.thread_time()
        await self._learn_history()
        measurements = list(queue.measurements)
        queue.measurements.clear()
        for work, has_search, seconds in measurements:
            if inputs := await self._works.get_inputs(work.key):
                if seconds:
                    self._works.model.record_compilation(work.key, inputs, has_search, seconds)
                self._works.learn_work(work, inputs)
            await self._pause(_DUTY_CYCLE)
        await self._fit_regressions(_DUTY_CYCLE)
        for sweep in [s for s in self._costs if queue.sweeps.get(s.sweep_id) is not s]:
            del self._costs[sweep]
        new_sweeps = (s for s in queue.sweeps.values() if s not in self._costs)
        sweeps = [
            *itertools.islice(new_sweeps, _UPDATE_COUNT),
            *(sweep for user in queue.users.values() for sweep in user.list_foreground()),
            *itertools.islice(self._costs, _UPDATE_COUNT),
        ]
        for sweep in dict.fromkeys(sweeps):
            await self._update_cost(scheduler, sweep, _DUTY_CYCLE)

    async def _learn_history(self) -> None:
        """A new leader begins with the measurements that the ledger has."""
        if self._has_history:
            return
        self._has_history, sweeps = True, self._host.state.sweeps
        sweep_ids = sweeps.catalog.find_ids(SweepFilter(), 0, _HISTORY_SWEEP_COUNT)
        for sweep in filter(None, map(sweeps.get, reversed(sweep_ids))):
            for index in select_sample(range(sweep.configuration_count), _HISTORY_SAMPLE_SIZE):
                if inputs := await self._works.get_inputs(
                    key := ConfigurationKey(sweep.sweep_id, index)
                ):
                    self._works.learn_totals(key, inputs)
                await self._pause(1)
        await self._fit_regressions(1)

    async def _fit_regressions(self, duty_cycle: float) -> None:
        for regression in self._works.model.regressions:
            regression.fit()
            await self._pause(duty_cycle)

    async def _update_cost(
        self, scheduler: Scheduler, sweep: SweepQueue, duty_cycle: float
    ) -> None:
        """Extrapolate from one sample of the planned configurations, and one of the others."""
        if (stored := self._host.state.sweeps.active.get(sweep.sweep_id)) is None:
            return
        used_seconds, indices = sweep.cpu_seconds, range(stored.configuration_count)
        is_audited = scheduler.has_auditor
        keys = (ConfigurationKey(sweep.sweep_id, index) for index in indices)
        works = list(filter(None, map(scheduler.queue.works.get, keys)))
        unplanned = [work for work in works if not work.batch_size]
        searches = {w.traits.search_key for w in unplanned if scheduler.searches.needs_search(w)}
        search_fraction, parts = len(searches) / max(len(unplanned), 1), []
        unplanned_count = max(len(unplanned), stored.state_counts.get("queued", 0))
        planned = [work for work in works if work.batch_size]
        for stratum, count in ((planned, len(planned)), (unplanned, unplanned_count)):
            costs = []
            for work in select_sample(stratum):
                if inputs := await self._works.get_inputs(work.key):
                    costs.append(
                        self._works.predict_cost(work, inputs, search_fraction, is_audited)
                    )
                await self._pause(duty_cycle)
            parts.append(sum_costs(costs, count))
        progressed_at, known = time.monotonic(), self._costs.pop(sweep, None)
        if sweep not in sweep.user.list_foreground():
            progressed_at = math.inf
        elif known and known.used_seconds == used_seconds:
            progressed_at = min(progressed_at, known.progressed_at)
        cost, core_count = sum_costs(parts, len(parts)), _count_reserved_cores(sweep)
        core_count *= not stored.active_estimate_count
        self._costs[sweep] = _SweepCost(cost, used_seconds, progressed_at, core_count)

    def _get_cost(self, sweep: SweepQueue, mean_cost: Cost, efficiency: float) -> Cost:
        """A small sweep that has had no CPU time for a while waits as long again."""
        if (known := self._costs.get(sweep)) is None:
            return sum_costs([mean_cost], sweep.work_count)
        cost = known.deduct_usage(sweep.cpu_seconds)
        stalled_s = known.get_stalled_seconds(sweep.cpu_seconds, time.monotonic())
        stalled_s *= cost.cpu_seconds < MIN_SERIAL_SECONDS  # A larger one may await its turn.
        return cost._replace(latency_seconds=max(cost.latency_seconds / efficiency, stalled_s))

    def _get_max_finish_seconds(self, sweep: SweepQueue, cost: Cost, efficiency: float) -> float:
        if (known := self._costs.get(sweep)) and known.reserved_core_count:
            seconds = cost.cpu_seconds / known.reserved_core_count / efficiency
            return seconds + cost.latency_seconds + COMMIT_LATENCY_S
        return math.inf

    def _compute_mean_cost(self) -> Cost:
        """Return that of a configuration, for the sweeps that have no cost yet."""
        latest = itertools.islice(reversed(self._costs.items()), _UPDATE_COUNT)
        costs = [Cost(x.cost.cpu_seconds / max(sweep.work_count, 1)) for sweep, x in latest]
        return sum_costs(costs, 1)

    async def _predict_queue(
        self, scheduler: Scheduler, dry_run: DryRun | None = None
    ) -> dict[str, Forecast]:
        """Return the forecasts by sweep ID, which is empty for `dry_run`."""
        queue, core_count = scheduler.queue, scheduler.capacity.effective_core_count
        users = {name: (user, queue.get_virtual_time(user)) for name, user in queue.users.items()}
        if dry_run and dry_run.owner not in users:
            users[dry_run.owner] = queue.preview_user(dry_run.owner)
        if not core_count:
            return {}
        mean_cost, efficiency = self._compute_mean_cost(), _get_efficiency(scheduler)
        ids, preceding_counts, max_finishes, backlogs = [], list[int](), list[float](), []
        for user, virtual_time in users.values():
            sweeps = user.list_first(user.sweep_count)
            costs = [self._get_cost(sweep, mean_cost, efficiency) for sweep in sweeps]
            new_sweeps = set(user.priority_sweeps)
            if dry_run and dry_run.owner == user.name:
                sweep = SweepQueue("", user, sys.maxsize, dry_run.priority)
                sweep.shot_count = dry_run.shot_count
                index = bisect.bisect(sweeps, get_order_key(sweep), key=get_order_key)
                sweeps.insert(index, sweep)
                cost = self._predict_dry_run_cost(dry_run, scheduler.has_auditor)
                costs.insert(
                    index, cost._replace(latency_seconds=cost.latency_seconds / efficiency)
                )
                new_sweeps.add(sweep)
            if sweeps:
                ids += [sweep.sweep_id for sweep in sweeps]
                preceding_counts += itertools.accumulate(
                    (s.unplanned_count for s in sweeps[:-1]), initial=0
                )
                max_finishes += (
                    self._get_max_finish_seconds(s, x, efficiency)
                    for s, x in zip(sweeps, costs, strict=True)
                )
                rows = (
                    (
                        s.priority,
                        s.estimate_size_seconds(sweeps[0]),
                        s in new_sweeps and _is_urgent(s, x, sweeps[0]),
                        *x[:2],
                    )
                    for s, x in zip(sweeps, costs, strict=True)
                )
                backlogs.append(UserBacklog(virtual_time, *map(np.array, zip(*rows, strict=True))))
            await self._pause(1)
        if not backlogs:
            return {}
        starts, finishes = predict_times(backlogs, core_count)
        starts[np.isfinite(max_finishes)], finishes = 0, np.minimum(finishes, max_finishes)
        return dict(
            zip(
                ids,
                map(Forecast, starts.tolist(), finishes.tolist(), preceding_counts),
                strict=True,
            )
        )

    async def _add_missing_costs(self, scheduler: Scheduler, first: list[SweepQueue]) -> None:
        """Compute the costs that no update has yet, of `first` and then of the other sweeps."""
        await self._learn_history()
        deadline = time.monotonic() + _MAX_REQUEST_S
        for sweep in [*first, *scheduler.queue.sweeps.values()]:
            if sweep not in self._costs:
                if time.monotonic() > deadline:
                    return
                await self._update_cost(scheduler, sweep, 1)

    async def _get_forecasts(self, sweep_ids: list[str]) -> dict[str, Forecast]:
        scheduler = self._get_scheduler()
        async with self._lock:
            self._slice_started_at = time.thread_time()
            sweeps = list(filter(None, map(scheduler.queue.sweeps.get, sweep_ids)))
            if not all(sweep in self._costs for sweep in sweeps):
                await self._add_missing_costs(scheduler, sweeps)
            has_all = all(sweep.sweep_id in self._forecasts for sweep in sweeps)
            max_age_s = self._prediction_s / (_DUTY_CYCLE if has_all else _NEW_SWEEP_DUTY_CYCLE)
            if (now := time.monotonic()) > self._predicted_at + max_age_s:
                cpu_time = time.thread_time()
                self._forecasts = await self._predict_queue(scheduler)
                self._predicted_at, self._prediction_s = now, time.thread_time() - cpu_time
        age_s = time.monotonic() - self._predicted_at
        forecasts = ((i, self._forecasts.get(i)) for i in sweep_ids)
        return {i: forecast.advance(age_s) for i, forecast in forecasts if forecast}

    def _predict_dry_run_cost(self, dry_run: DryRun, is_audited: bool) -> Cost:
        model, costs = self._works.model, []
        for inputs in dry_run.sample:
            cost = model.predict_unplanned_cost(
                inputs, dry_run.search_fraction, dry_run.member_count, is_audited
            )
            if inputs.estimate_precision:
                seconds = model.predict_estimate_seconds(inputs, inputs.estimate_precision)
                cost = cost._replace(cpu_seconds=cost.cpu_seconds + seconds)
            costs.append(cost)
        return sum_costs(costs, dry_run.configuration_count)

    async def _forecast_dry_run(self, dry_run: DryRun) -> tuple[float, Forecast | None]:
        async with self._lock:
            scheduler, self._slice_started_at = self._get_scheduler(), time.thread_time()
            await self._add_missing_costs(scheduler, [])
            forecasts = await self._predict_queue(scheduler, dry_run)
        cost = self._predict_dry_run_cost(dry_run, scheduler.has_auditor)
        return cost.cpu_seconds, forecasts.get("")
