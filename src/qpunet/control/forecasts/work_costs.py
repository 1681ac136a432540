"""The remaining cost of one configuration, from the ledger and the scheduler's measurements."""

import asyncio
import contextlib

import cachetools
from msgspec.structs import replace

from qpunet.control.forecasts.circuit_profiles import CircuitProfile, build_file_profile
from qpunet.control.forecasts.costs import (
    Cost,
    CostInputs,
    CostModel,
    read_cost_inputs,
)
from qpunet.control.ledger.model import ConfigurationKey, EstimateStatus
from qpunet.control.replication.host import LedgerHost
from qpunet.control.scheduler.traits import get_decoder_name
from qpunet.control.scheduler.work import Work
from qpunet.spec.estimates import MAX_RUN_COUNT, MIN_RUN_COUNT
from qpunet.support.errors import QpunetError

_AUDIT_CORE_COUNT = 2
"""The cores that the audit of one batch typically uses."""

_MIN_MEASURED_NS = 50_000_000
"""The cost of less than a batch is mostly overhead, unless it is this high."""

_INPUT_CACHE_SIZE = 8192


def _predict_final_run_count(estimate: EstimateStatus) -> float:
    """A target grows by the ratio of the intervals' widths, but the need by its square."""
    run_count, target_count = max(estimate.run_count, MIN_RUN_COUNT), estimate.target_run_count
    if not estimate.is_active or target_count <= run_count:
        return run_count
    return min(target_count**2 / run_count, MAX_RUN_COUNT)


def _count_members(work: Work) -> int:
    """Return how many configurations will probably share the timeline of `work`."""
    timelines = (other.timeline or work.timeline for other in work.family.works)
    return max(sum(work.timeline in (None, timeline) for timeline in timelines), 1)


class WorkCosts:
    """Predicts the costs of the configurations in the ledger of `host`, and trains `model`."""

    def __init__(self, host: LedgerHost) -> None:
        self._host = host
        self.model = CostModel()
        self._inputs = cachetools.LRUCache[ConfigurationKey, CostInputs](_INPUT_CACHE_SIZE)
        self._file_profiles = cachetools.LRUCache[str, CircuitProfile](_INPUT_CACHE_SIZE)
        self._file_decoders = cachetools.LRUCache[str, str](_INPUT_CACHE_SIZE)
        """By sweep ID, what `auto` has last selected for one of its stored circuits."""

    async def get_inputs(self, key: ConfigurationKey) -> CostInputs | None:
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

    def learn_totals(self, key: ConfigurationKey, inputs: CostInputs) -> tuple[int, int, float]:
        """Return the ledger's errors, shots, and CPU time of a shot without its timeline or 0."""
        status = self._host.state.get_status(key)
        if status is None or not status.committed_shots:
            return 0, 0, 0.0
        totals, shot_seconds = self._host.state.get_packed_totals(key), 0.0
        self.model.record_errors(key, inputs, totals.tally.errors, status.committed_shots)
        cpu_ns = sum(cost for name, cost in totals.costs.items() if name.endswith("_cpu_ns"))
        cpu_ns -= totals.costs.get("link_cpu_ns", 0)
        if cpu_ns and (sampled_count := status.committed_shots - status.reused_shots):
            shot_seconds = cpu_ns / 1e9 / sampled_count
            if sampled_count >= status.batch_size or cpu_ns > _MIN_MEASURED_NS:
                self.model.record_shots(key, inputs, shot_seconds)
        return totals.tally.errors, status.committed_shots, shot_seconds

    def learn_work(self, work: Work, inputs: CostInputs) -> tuple[int, int, float]:
        """Like `learn_totals`, but with results that are still held, and with the timeline."""
        errors, shots, shot_seconds = self.learn_totals(work.key, inputs)
        if work.is_measured and work.phase == "estimate":
            estimate = self._host.state.get_estimate(work.key)
            if estimate and estimate.state in ("queued", "running", "completed"):
                seconds = work.batch_seconds * _predict_final_run_count(estimate)
                self.model.record_estimate(work.key, inputs, estimate.precision, seconds)
        elif work.is_measured:
            batch_size = work.get_shot_count(0)
            if not shot_seconds:
                shot_seconds = (work.batch_seconds - work.link_seconds) / batch_size
            if batch_size == work.batch_size or work.batch_seconds > _MIN_MEASURED_NS / 1e9:
                self.model.record_shots(work.key, inputs, shot_seconds)
                self.model.record_timeline(work.key, inputs, work.link_seconds / batch_size)
            shot_seconds += work.link_seconds / batch_size / _count_members(work)
        elif shot_seconds:  # An earlier leader has measured it.
            shot_seconds += self.model.predict_timeline_seconds(inputs) / _count_members(work)
        return errors, shots, shot_seconds

    def _predict_sampling_cost(self, work: Work, inputs: CostInputs, is_audited: bool) -> Cost:
        """A held batch costs nothing more, and a running one is half done."""
        model, batch_size = self.model, work.get_shot_count(0)
        errors, shots, shot_seconds = self.learn_work(work, inputs)
        if not shot_seconds:
            shot_seconds = model.predict_shot_seconds(inputs, _count_members(work))
            if work.group.lease_counts:  # The scheduler notices a first batch that takes long.
                shot_seconds = max(shot_seconds, work.batch_seconds / batch_size)
        uncommitted_count = model.predict_shot_count(inputs, errors, shots) - shots
        started_count = (len(work.group.lease_counts) + sum(work.held_counts.values())) / 2
        batch_s = min(uncommitted_count, batch_size) * shot_seconds
        seconds = max((uncommitted_count - started_count * batch_size) * shot_seconds, batch_s / 2)
        return Cost(seconds, is_audited * batch_s / _AUDIT_CORE_COUNT, batch_s)

    def predict_cost(
        self, work: Work, inputs: CostInputs, search_fraction: float, is_audited: bool
    ) -> Cost:
        """Return the cost of `work` and its estimate. See `CostModel.predict_unplanned_cost`."""
        model, estimate = self.model, self._host.state.active_estimates.get(work.key)
        cost = Cost()
        if work.phase == "sample" and work.batch_size:
            cost = self._predict_sampling_cost(work, inputs, is_audited)
        elif work.phase == "sample":
            leases = (x for machine in work.machines for x in machine.compilations)
            used_s = max((x.cpu_seconds for x in leases if x.works[0] is work), default=0.0)
            cost = model.predict_unplanned_cost(
                inputs, search_fraction, _count_members(work), is_audited, used_s
            )
        if not estimate:
            return cost
        seconds, (errors, shots, _) = cost.cpu_seconds, self.learn_work(work, inputs)
        if work.phase == "estimate" and work.is_measured:
            run_count = _predict_final_run_count(estimate) - work.group.committed_count
            return Cost(max(run_count, 1) * work.batch_seconds, work.batch_seconds)
        if not estimate.is_conditional or model.is_estimate_needed(
            inputs, estimate.precision, errors, shots
        ):
            seconds += model.predict_estimate_seconds(inputs, estimate.precision)
        if work.phase == "estimate":  # The scheduler notices first runs that take long.
            seconds = max(seconds, MIN_RUN_COUNT * work.batch_seconds)
        return cost._replace(cpu_seconds=seconds)
