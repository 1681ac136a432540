"""The recent speed and the time left of running sweeps, as this host sees them. For display only.

A shot's cost differs by orders of magnitude within a sweep, so the time left is the remaining CPU
time over the recent use of CPU time.
"""

import math
import random
import time
from collections import deque
from collections.abc import MutableMapping
from typing import NamedTuple

import cachetools
import msgspec
import numpy as np
from numpy.typing import NDArray

from qpunet.control.ledger.model import ConfigurationKey, ConfigurationStatus, StoredSweep
from qpunet.control.ledger.state import LedgerState
from qpunet.control.replication.host import LedgerHost
from qpunet.spec.plans import get_shot_costs

_WINDOW_S = 60.0
_SAMPLE_COUNT = 6
_MIN_DURATION_S = 1.0
_MAX_SWEEP_COUNT = 1024
_IDLE_TIMEOUT_S = 3600.0
_SIZE_SAMPLE_COUNT = 64


class _Work(NamedTuple):
    """One running configuration. `cpu_s` and `shot_count` leave out reused shots."""

    size: int
    predicted_shot_s: float
    cpu_s: float = 0.0
    shot_count: int = 0
    remaining_shots: float = 0.0

    @property
    def remaining_terms(self) -> NDArray[np.float64]:
        """The seconds left by its measured cost, those by its prediction, and 1 if unknown."""
        if math.isnan(self.remaining_shots):
            return np.array([0.0, 0.0, 1.0])
        if self.shot_count:
            return np.array([self.remaining_shots * self.cpu_s / self.shot_count, 0.0, 0.0])
        return np.array([0.0, self.remaining_shots * self.predicted_shot_s, 0.0])


def _read_circuit_size(state: LedgerState, key: ConfigurationKey) -> int:
    """Return what a shot's cost is about proportional to, as far as it is known without a plan."""
    circuit = msgspec.json.decode(state.get_spec(key).configuration_json).get("circuit", {})
    distance: int = circuit.get("distance") or 1
    return distance**2 * int(circuit.get("rounds", distance))


def _predict_remaining_shots(status: ConfigurationStatus, error_count: int) -> float:
    """Return NaN while no error is known and `max_errors` may still end the sampling early."""
    shots: float = status.requested_shots
    if status.max_errors and error_count:
        shots = min(shots, status.committed_shots * status.max_errors / error_count)
    elif status.max_errors and status.max_errors * max(status.committed_shots, 1) < shots:
        return math.nan
    return shots - status.committed_shots


class SweepForecast:
    """Follows the commits of one sweep."""

    def __init__(self, state: LedgerState, sweep: StoredSweep) -> None:
        self._running: dict[ConfigurationKey, _Work] = {}
        self._remaining_sums = np.zeros(3)
        """Of the `remaining_terms` of `_running`."""
        self._cpu_s = self._predicted_s = 0.0
        self._committed_at = -math.inf
        self._planned_shot_s, self._planned_size = 0.0, 0
        self._samples = deque[tuple[float, int, float]](maxlen=_SAMPLE_COUNT)
        count = sweep.configuration_count
        indices = random.Random(0).sample(range(count), min(count, _SIZE_SAMPLE_COUNT))
        self._unplanned = {
            status.key: (_read_circuit_size(state, status.key), _predict_remaining_shots(status, 0))
            for index in indices
            if (status := state.get_status(ConfigurationKey(sweep.sweep_id, index)))
            and status.is_active
        }

    def record_change(self, state: LedgerState, key: ConfigurationKey, now: float) -> None:
        """Take in the current state of the configuration `key`."""
        status = state.get_status(key)
        if status is None or status.state == "queued":
            return
        self._unplanned.pop(key, None)
        totals = state.get_packed_totals(key)
        cpu_s = sum(cost for name, cost in totals.costs.items() if name.endswith("_cpu_ns")) / 1e9
        shot_count = status.committed_shots - status.reused_shots
        if work := self._running.pop(key, None):
            self._remaining_sums -= work.remaining_terms
            if shot_count > work.shot_count:
                self._committed_at = now
            self._cpu_s += cpu_s - work.cpu_s
            self._predicted_s += (shot_count - work.shot_count) * work.predicted_shot_s
        elif status.is_active and (plan := state.get_stored_plan(key)):
            costs = get_shot_costs(plan)
            work = _Work(_read_circuit_size(state, key), sum(filter(None, costs.values())))
            self._planned_shot_s += work.predicted_shot_s
            self._planned_size += work.size
        if work and status.is_active:
            shots = _predict_remaining_shots(status, totals.tally.errors)
            work = self._running[key] = _Work(*work[:2], cpu_s, shot_count, shots)
            self._remaining_sums += work.remaining_terms
        if not self._samples or now - self._samples[-1][0] >= _WINDOW_S / _SAMPLE_COUNT:
            sweep = state.sweeps[key.sweep_id]
            self._samples.append((now, sweep.committed_shots - sweep.reused_shots, self._cpu_s))

    def _predict_cpu_seconds(self, sweep: StoredSweep) -> float:
        """Use each measured cost, else the plan's prediction, else the circuit's size."""
        calibration = self._cpu_s / self._predicted_s
        measured_s, predicted_s, unknown_count = map(float, self._remaining_sums)
        seconds = math.nan if unknown_count else max(measured_s + calibration * predicted_s, 0.0)
        active_count = sum(sweep.state_counts.get(state, 0) for state in ("queued", "running"))
        if self._unplanned:
            mean_size = sum(size * shots for size, shots in self._unplanned.values()) / len(
                self._unplanned
            )
            size_s = calibration * self._planned_shot_s / self._planned_size
            seconds += (active_count - len(self._running)) * mean_size * size_s
        elif self._running:
            seconds *= active_count / len(self._running)
        return seconds

    def summarize_speed(self, sweep: StoredSweep, now: float) -> tuple[float | None, float | None]:
        """Return the sampled shots a second and the seconds of sampling left, where known."""
        if now - self._committed_at > _WINDOW_S or now - self._samples[0][0] < _MIN_DURATION_S:
            return None, None
        start_time, start_count, start_cpu_s = self._samples[0]
        shot_rate = (sweep.committed_shots - sweep.reused_shots - start_count) / (now - start_time)
        core_count = (self._cpu_s - start_cpu_s) / (now - start_time)
        is_known = core_count > 0 and self._predicted_s > 0
        seconds = self._predict_cpu_seconds(sweep) / core_count if is_known else math.nan
        return shot_rate or None, None if math.isnan(seconds) else seconds


class SweepForecasts:
    """Keeps a forecast of each sweep that is sampling."""

    def __init__(self, host: LedgerHost) -> None:
        self._host = host
        self._forecasts: MutableMapping[str, SweepForecast] = cachetools.TTLCache(
            _MAX_SWEEP_COUNT, _IDLE_TIMEOUT_S
        )
        host.subscribe(self._handle_ledger_change)

    def summarize_speed(self, sweep: StoredSweep) -> dict[str, float | None]:
        """Return `shots_per_second` and `remaining_seconds` of a `SweepSummary`."""
        forecast = self._forecasts.get(sweep.sweep_id) if sweep.is_sampling else None
        figures = forecast.summarize_speed(sweep, time.monotonic()) if forecast else (None, None)
        return dict(zip(("shots_per_second", "remaining_seconds"), figures, strict=True))

    def _handle_ledger_change(self, keys: set[ConfigurationKey] | None) -> None:
        state, now = self._host.state, time.monotonic()
        if keys is None:
            self._forecasts.clear()
        for key in keys or ():
            sweep, forecast = (
                state.sweeps.active.get(key.sweep_id),
                self._forecasts.get(key.sweep_id),
            )
            if not sweep or not sweep.is_sampling:
                self._forecasts.pop(key.sweep_id, None)
            elif forecast or "running" in sweep.state_counts:
                forecast = self._forecasts[key.sweep_id] = forecast or SweepForecast(state, sweep)
                forecast.record_change(state, key, now)
