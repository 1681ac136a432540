"""The leader's forecasts. It keeps each sweep's remaining cost, and runs the model of the queue."""

import asyncio
import bisect
import contextlib
import itertools
import logging
import math
import sys
import time
from collections.abc import Callable
from typing import NamedTuple

import cachetools
import msgspec
import numpy as np
from msgspec.structs import replace

from qpunet.control.forecasts.circuit_profiles import CircuitProfile, build_file_profile
from qpunet.control.forecasts.costs import (
    Cost,
    CostInputs,
    CostModel,
    read_cost_inputs,
    select_sample,
    sum_costs,
)
from qpunet.control.forecasts.queue_model import COMMIT_LATENCY_S, UserBacklog, predict_times
from qpunet.control.ledger.model import ConfigurationKey, EstimateStatus
from qpunet.control.ledger.sweep_catalog import SweepFilter
from qpunet.control.replication.host import LedgerHost
from qpunet.control.scheduler.lease_table import PRIORITY_SECONDS, SMALL_SWEEP_SECONDS
from qpunet.control.scheduler.scheduler import Scheduler
from qpunet.control.scheduler.traits import get_decoder_name
from qpunet.control.scheduler.user_queue import (
    MAX_SIZE_RATIO,
    SweepQueue,
    get_order_key,
)
from qpunet.control.scheduler.work import UNMEASURED_SHOT_SECONDS, Work
from qpunet.spec.estimates import MAX_RUN_COUNT, MIN_RUN_COUNT
from qpunet.support.errors import QpunetError, UnavailableError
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
_AUDIT_CORE_COUNT = 2
"""The cores that the audit of one batch typically uses."""

_MIN_MEASURED_NS = 50_000_000
"""The cost of less than a batch is mostly overhead, unless it is this high."""

_HISTORY_SWEEP_COUNT, _HISTORY_SAMPLE_SIZE = 32, 8
_INPUT_CACHE_SIZE = 8192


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
    """A sweep that `owner` could submit. `sample` is `select_sample` of its configurations."""

    owner: str
    priority: int
    configuration_count: int
    shot_count: int
    search_fraction: float
    sample: list[CostInputs]


GET_FORECASTS = Method("get_forecasts", list[str], dict[str, Forecast])
FORECAST_DRY_RUN = Method("forecast_dry_run", DryRun, tuple[float, Forecast | None])
"""Returns the CPU time too. There is no forecast while no machine computes."""


class _SweepCost(NamedTuple):
    """`cost` remained when the sweep's leases had used `used_seconds`.

    They have used none since `progressed_at`, which is infinite outside the foreground.
    """

    cost: Cost
    used_seconds: float
    progressed_at: float

    def deduct_usage(self, used_seconds: float) -> Cost:
        seconds = min(used_seconds - self.used_seconds, _MAX_USED_FRACTION * self.cost.cpu_seconds)
        return self.cost._replace(cpu_seconds=self.cost.cpu_seconds - seconds)

    def get_stalled_seconds(self, used_seconds: float, now: float) -> float:
        return max(now - self.progressed_at, 0.0) if used_seconds == self.used_seconds else 0.0


def _get_efficiency(scheduler: Scheduler) -> float:
    """Return the part of a core that a serial step gets. Audits and other processes lower it."""
    core_count = scheduler.capacity.effective_core_count
    return core_count / max(scheduler.core_count, core_count)


def _is_urgent(sweep: SweepQueue, cost: Cost, first_sweep: SweepQueue) -> bool:
    """Return whether a new sweep ends before it loses its priority."""
    is_main = sweep is first_sweep or sweep.size_seconds < MAX_SIZE_RATIO * first_sweep.size_seconds
    later_seconds = cost.cpu_seconds - cost.first_result_seconds
    return sweep.priority_budget.get_free_fraction(sweep.cpu_seconds) >= 0 and (
        cost.cpu_seconds < PRIORITY_SECONDS
        or later_seconds < (SMALL_SWEEP_SECONDS if is_main else _ROUNDING_SECONDS)
    )


def _predict_final_run_count(estimate: EstimateStatus) -> float:
    """A target grows by the ratio of the intervals' widths, but the need by its square."""
    run_count, target_count = max(estimate.run_count, MIN_RUN_COUNT), estimate.target_run_count
    if not estimate.is_active or target_count <= run_count:
        return run_count
    return min(target_count**2 / run_count, MAX_RUN_COUNT)


class Forecaster:
    """Serves forecasts while `host` leads.

    Args:
        get_scheduler: returns the leader's scheduler, or raises `UnavailableError`.
    """

    def __init__(self, host: LedgerHost, get_scheduler: Callable[[], Scheduler]) -> None:
        self._host, self._get_scheduler = host, get_scheduler
        self._model = CostModel()
        self._inputs = cachetools.LRUCache[ConfigurationKey, CostInputs](_INPUT_CACHE_SIZE)
        self._file_profiles = cachetools.LRUCache[str, CircuitProfile](_INPUT_CACHE_SIZE)
        self._file_decoders = cachetools.LRUCache[str, str](_INPUT_CACHE_SIZE)
        """By sweep ID, what `auto` has last selected for one of its stored circuits."""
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
            if inputs := await self._get_inputs(work.key):
                if seconds:
                    self._model.record_compilation(work.key, inputs, has_search, seconds)
                self._learn_shots(work.key, inputs)
                self._learn_estimate(work, inputs)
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
                if inputs := await self._get_inputs(key := ConfigurationKey(sweep.sweep_id, index)):
                    self._learn_shots(key, inputs)
                await self._pause(1)
        await self._fit_regressions(1)

    async def _fit_regressions(self, duty_cycle: float) -> None:
        for regression in self._model.regressions:
            regression.fit()
            await self._pause(duty_cycle)

    async def _get_inputs(self, key: ConfigurationKey) -> CostInputs | None:
        """Return None for a configuration that is deleted, or too malformed to run."""
        state = self._host.state
        with contextlib.suppress(QpunetError, ArithmeticError, KeyError, TypeError, ValueError):
            if (inputs := self._inputs.get(key)) is None:
                spec = state.get_spec(key)
                if (digest := spec.circuit_digest or "") and digest not in self._file_profiles:
                    text = await self._host.get_blob(digest)
                    self._file_profiles[digest] = await asyncio.to_thread(build_file_profile, text)
                inputs = read_cost_inputs(state, key, spec, self._file_profiles.get(digest))
            self._inputs[key] = self._resolve_decoder(key, inputs)
        return self._inputs.get(key)

    def _resolve_decoder(self, key: ConfigurationKey, inputs: CostInputs) -> CostInputs:
        """Apply the choice of `auto` from the plan. Until then, a file is like its sweep's last."""
        if inputs.requested_decoder != "auto":
            return inputs
        state, is_file = self._host.state, inputs.circuit.code == "file"
        decoder = self._file_decoders.get(key.sweep_id) if is_file else None
        if state.get_existing_status(key).batch_size and (plan := state.get_stored_plan(key)):
            decoder = get_decoder_name(plan.summary_json) or inputs.decoder
            inputs = replace(inputs, requested_decoder=decoder)
            if is_file:
                self._file_decoders[key.sweep_id] = decoder
        if decoder in (None, inputs.circuit.auto_decoder):
            return inputs
        return replace(inputs, circuit=inputs.circuit._replace(auto_decoder=decoder))

    def _learn_shots(self, key: ConfigurationKey, inputs: CostInputs) -> tuple[int, int, float]:
        """Return the errors, the shots, and the CPU time of a shot or 0, that the ledger has."""
        status = self._host.state.get_status(key)
        if status is None or not status.committed_shots:
            return 0, 0, 0.0
        totals, shot_seconds = self._host.state.get_packed_totals(key), 0.0
        self._model.record_errors(key, inputs, totals.tally.errors, status.committed_shots)
        cpu_ns = sum(cost for name, cost in totals.costs.items() if name.endswith("_cpu_ns"))
        if cpu_ns and (sampled_count := status.committed_shots - status.reused_shots):
            shot_seconds = cpu_ns / 1e9 / sampled_count
            if sampled_count >= status.batch_size or cpu_ns > _MIN_MEASURED_NS:
                self._model.record_shots(key, inputs, shot_seconds)
        return totals.tally.errors, status.committed_shots, shot_seconds

    def _learn_estimate(self, work: Work, inputs: CostInputs) -> None:
        if work.phase == "estimate" and work.is_measured:
            estimate = self._host.state.get_estimate(work.key)
            if estimate and estimate.state in ("queued", "running", "completed"):
                seconds = work.batch_seconds * _predict_final_run_count(estimate)
                self._model.record_estimate(work.key, inputs, estimate.precision, seconds)

    def _predict_sampling_cost(self, work: Work, inputs: CostInputs, is_audited: bool) -> Cost:
        """A held batch costs nothing more, and a running one is half done."""
        model, batch_size = self._model, work.get_shot_count(0)
        errors, shots, shot_seconds = self._learn_shots(work.key, inputs)
        if not shot_seconds and work.is_measured:  # Its first results may be held for minutes.
            member_count = sum(x.timeline == work.timeline for x in work.family.works)
            shot_seconds = work.batch_seconds - work.link_seconds * (1 - 1 / max(member_count, 1))
            model.record_shots(work.key, inputs, shot_seconds := shot_seconds / batch_size)
        shot_seconds = shot_seconds or max(
            model.predict_shot_seconds(inputs), work.batch_seconds / batch_size
        )
        uncommitted_count = model.predict_shot_count(inputs, errors, shots) - shots
        started_count = (len(work.group.lease_counts) + sum(work.held_counts.values())) / 2
        batch_s = min(uncommitted_count, batch_size) * shot_seconds
        seconds = max((uncommitted_count - started_count * batch_size) * shot_seconds, batch_s / 2)
        return Cost(seconds, is_audited * batch_s / _AUDIT_CORE_COUNT, batch_s)

    def _predict_cost(
        self, work: Work, inputs: CostInputs, search_fraction: float, is_audited: bool
    ) -> Cost:
        model, estimate = self._model, self._host.state.active_estimates.get(work.key)
        cost = Cost()
        if work.phase == "sample" and work.batch_size:
            cost = self._predict_sampling_cost(work, inputs, is_audited)
        elif work.phase == "sample":
            leases = (x for machine in work.machines for x in machine.compilations)
            used_s = max((x.cpu_seconds for x in leases if x.works[0] is work), default=0.0)
            cost = model.predict_unplanned_cost(inputs, search_fraction, is_audited, used_s)
        if not estimate:
            return cost
        seconds, (errors, shots, _) = cost.cpu_seconds, self._learn_shots(work.key, inputs)
        if work.phase == "estimate" and work.is_measured:
            self._learn_estimate(work, inputs)
            run_count = _predict_final_run_count(estimate) - work.group.committed_count
            return Cost(max(run_count, 1) * work.batch_seconds, work.batch_seconds)
        if not estimate.is_conditional or model.is_estimate_needed(
            inputs, estimate.precision, errors, shots
        ):
            seconds += model.predict_estimate_seconds(inputs, estimate.precision)
        if work.phase == "estimate":  # The scheduler notices first runs that take long.
            seconds = max(seconds, MIN_RUN_COUNT * work.batch_seconds)
        return cost._replace(cpu_seconds=seconds)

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
                if inputs := await self._get_inputs(work.key):
                    costs.append(self._predict_cost(work, inputs, search_fraction, is_audited))
                await self._pause(duty_cycle)
            parts.append(sum_costs(costs, count))
        progressed_at, known = time.monotonic(), self._costs.pop(sweep, None)
        if sweep not in sweep.user.list_foreground():
            progressed_at = math.inf
        elif known and known.used_seconds == used_seconds:
            progressed_at = min(progressed_at, known.progressed_at)
        self._costs[sweep] = _SweepCost(sum_costs(parts, len(parts)), used_seconds, progressed_at)

    def _get_cost(self, sweep: SweepQueue, mean_cost: Cost, efficiency: float) -> Cost:
        """A sweep that has had no CPU time for a while, for any reason, waits as long again."""
        if (known := self._costs.get(sweep)) is None:
            return sum_costs([mean_cost], sweep.work_count)
        cost = known.deduct_usage(sweep.cpu_seconds)
        stalled_s = known.get_stalled_seconds(sweep.cpu_seconds, time.monotonic())
        return cost._replace(latency_seconds=max(cost.latency_seconds / efficiency, stalled_s))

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
        ids, preceding_counts, backlogs = [], list[int](), []
        for user, virtual_time in users.values():
            sweeps = user.list_first(user.sweep_count)
            costs = [self._get_cost(sweep, mean_cost, efficiency) for sweep in sweeps]
            new_sweeps = set(user.priority_sweeps)
            if dry_run and dry_run.owner == user.name:
                sweep = SweepQueue("", user, sys.maxsize, dry_run.priority)
                sweep.size_seconds = dry_run.shot_count * UNMEASURED_SHOT_SECONDS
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
                rows = (
                    (
                        s.priority,
                        s.size_seconds,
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
        costs = []
        for inputs in dry_run.sample:
            cost = self._model.predict_unplanned_cost(inputs, dry_run.search_fraction, is_audited)
            if inputs.estimate_precision:
                seconds = self._model.predict_estimate_seconds(inputs, inputs.estimate_precision)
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
