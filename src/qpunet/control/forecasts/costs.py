"""Predicts a configuration's CPU time from its settings, and from the measured costs of others."""

import math
from collections.abc import Hashable, Sequence
from functools import cached_property
from typing import NamedTuple, TypeVar

import msgspec

from qpunet.control.forecasts.circuit_profiles import CircuitProfile, build_generator_profile
from qpunet.control.forecasts.priors import Priors, compute_priors, predict_decoding_seconds
from qpunet.control.forecasts.regression import Features, RidgeRegression
from qpunet.control.ledger.model import ConfigurationSpec
from qpunet.control.ledger.state import LedgerState
from qpunet.control.scheduler.reuse_keys import compute_input_digest
from qpunet.spec.decoder_options import PLUGIN_PREFIX
from qpunet.spec.estimates import RATE_FLOOR, needs_estimate, predict_run_count
from qpunet.spec.plans import ConfigurationKey
from qpunet.spec.search_keys import decode_settings

_Item = TypeVar("_Item")

_SAMPLE_SIZE = 64
_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2
_OVERRUN_FRACTION = 0.3
"""A running compilation needs at least this fraction of its CPU time so far."""

_FIRST_BATCH_SECONDS = 0.3


def select_sample(items: Sequence[_Item], size: int = _SAMPLE_SIZE) -> Sequence[_Item]:
    """Return a few of `items`, evenly spread, with no period that an axis of a sweep could have."""
    if len(items) <= size:
        return items
    return [items[int(i * _GOLDEN_RATIO % 1 * len(items))] for i in range(size)]


class Cost(NamedTuple):
    """Remaining work.

    Attributes:
        latency_seconds: the wall time that it takes on any number of cores.
        first_result_seconds: the part of `cpu_seconds` up to one configuration's first result.
    """

    cpu_seconds: float = 0.0
    latency_seconds: float = 0.0
    first_result_seconds: float = 0.0


def sum_costs(costs: Sequence[Cost], count: int) -> Cost:
    """Return the cost of `count` configurations, of which `costs` are a sample."""
    if not costs:
        return Cost()
    cpu_seconds, latencies, first_result_seconds = zip(*costs, strict=True)
    return Cost(count * sum(cpu_seconds) / len(costs), max(latencies), max(first_result_seconds))


class CostInputs(msgspec.Struct, frozen=True, dict=True):
    """What a configuration's cost depends on.

    Attributes:
        requested_decoder: the value of the key `decoder`, or that of the plan once there is one.
        error_probability: of a typical operation, with a part of the links' errors.
        reusable_shots: those of an earlier configuration with the same plan; None without one.
    """

    sweep_id: str
    circuit: CircuitProfile
    priors: Priors
    requested_decoder: str
    plan_options: str
    qpu_count: int
    effort: float
    error_probability: float
    requested_shots: int
    max_errors: int | None
    estimate_precision: float | None
    reusable_shots: int | None

    @property
    def size(self) -> float:
        return self.circuit.size

    @cached_property
    def decoder(self) -> str:
        """The one that `auto` probably selects, or the requested one."""
        if self.requested_decoder != "auto":
            return self.requested_decoder
        needs_heralds = self.priors.has_heralds and self.circuit.auto_decoder == "matching"
        return "matching-correlated" if needs_heralds else self.circuit.auto_decoder

    @cached_property
    def features(self) -> Features:
        """Of every CPU time. Most of a prior's error is particular to one kind of configuration."""
        log_size, code = math.log(self.size / 300), self.circuit.code
        is_file = code == "file"  # Only its size, or its sweep, relates a file to another.
        source = self.sweep_id if is_file else code
        features: dict[Hashable, float] = {
            "size squared": 0.01 * log_size**2,
            "qpu_count": 0.15 * math.log(self.qpu_count / 4),
            "effort": 0.1 * math.log(self.effort),
            (self.decoder, "defects"): 0.15 * math.log(self.priors.defect_density / 0.03),
            (code, self.decoder): 0.3,
            (code, self.decoder, self.size): 1.0 if is_file else 0.15,
            (self.plan_options, "plan"): 0.2,
        }
        for group, deviation, slope_deviation in (
            ((), 0.8, 0.1),
            ((self.decoder,), 3.0 if self.decoder.startswith(PLUGIN_PREFIX) else 0.3, 0.1),
            ((source, self.decoder, self.priors.has_heralds, self.plan_options), 1.2, 0.5),
            (self.sweep_id, 0.15, 0.04),
        ):
            features |= {group: deviation, (group, "size"): slope_deviation * log_size}
        return features

    @cached_property
    def rate_features(self) -> Features:
        """Of the logical error rate."""
        code, weight = self.circuit.code, (self.circuit.distance + 1) / 2
        log_errors = math.log(self.error_probability / 0.002)
        features: dict[Hashable, float] = {"errors": 0.2 * weight * log_errors}
        for group, deviation in (((), 1.0), ((code, self.decoder), 1.0), (self.sweep_id, 1.5)):
            features |= {group: deviation, (group, "distance"): 0.15 * deviation * weight}
        return features

    @property
    def prior_rate(self) -> float:
        exponent = min((self.circuit.distance + 1) / 2, 50)
        return min(0.1 * math.pow(self.error_probability / 0.008, exponent), 0.5)

    @cached_property
    def prior_shot_seconds(self) -> float:
        seconds = predict_decoding_seconds(self.decoder, self.circuit, self.priors.defect_density)
        return self.priors.sampling_seconds + seconds

    def get_prior_compile_seconds(self, has_search: bool) -> float:
        """Return the CPU time of the plan and the programs."""
        return self.priors.build_seconds + has_search * self.priors.search_seconds

    @property
    def prior_run_seconds(self) -> float:
        decades = -math.log10(min(max(self.prior_rate, RATE_FLOOR), 0.01))
        return 0.015 * math.sqrt(self.size) * decades


def read_cost_inputs(
    state: LedgerState,
    key: ConfigurationKey,
    spec: ConfigurationSpec,
    file_profile: CircuitProfile | None,
) -> CostInputs:
    """Return the inputs of `spec`. `file_profile` is that of its stored circuit, if it has one."""
    settings = decode_settings(spec.configuration_json)
    plan, link = settings.get("plan", {}), settings.get("link", {})
    circuit = file_profile or build_generator_profile(settings["circuit"])
    circuit = circuit._replace(distance=settings["circuit"].get("distance") or circuit.distance)
    source_key = state.plan_sources.get(compute_input_digest(spec.configuration_json, None) or "")
    source = state.get_status(source_key) if source_key and source_key != key else None
    partition = plan.get("partition")
    options = partition if isinstance(partition, str) else "list", bool(plan.get("file"))
    return CostInputs(
        sweep_id=key.sweep_id,
        circuit=circuit,
        priors=compute_priors(settings, circuit),
        requested_decoder=settings.get("decoder", "auto"),
        plan_options=repr([*options, *map(plan.get, ("remote_gate", "packing", "objective"))]),
        qpu_count=settings.get("network", {}).get("qpu_count", 1),
        effort=plan.get("effort", 1.0),
        error_probability=2e-4 + circuit.noise + 0.04 * (1 - link.get("fidelity", 1)),
        requested_shots=spec.shots,
        max_errors=spec.max_errors,
        estimate_precision=spec.estimate_precision or None,
        reusable_shots=source.committed_shots if source else None,
    )


class CostModel:
    """One regression for each measured quantity. Until it has a measurement, the prior holds."""

    def __init__(self) -> None:
        self.regressions = [RidgeRegression() for _ in range(6)]
        self._shots, self._timelines, self._rates, self._estimates = self.regressions[:4]
        self._compilations = self.regressions[4:]
        """Without a search, and with one."""

    def record_shots(self, key: ConfigurationKey, inputs: CostInputs, shot_seconds: float) -> None:
        """Record the CPU time of a shot without its timeline."""
        self._shots.add_measurement(key, inputs.features, shot_seconds / inputs.prior_shot_seconds)

    def record_timeline(self, key: ConfigurationKey, inputs: CostInputs, seconds: float) -> None:
        """Record the CPU time of a shot's timeline, if no other configuration shared it."""
        if inputs.qpu_count > 1:
            ratio = seconds / inputs.priors.timeline_seconds
            self._timelines.add_measurement(key, inputs.features, ratio)

    def record_errors(
        self, key: ConfigurationKey, inputs: CostInputs, errors: int, shots: int
    ) -> None:
        """Record a count of logical errors. Zero says something only if errors were expected."""
        if errors or self._predict_rate(inputs, 0, 0) * shots > 1:
            ratio = (errors or 0.5) / shots / inputs.prior_rate
            self._rates.add_measurement(key, inputs.rate_features, ratio)

    def record_compilation(
        self, key: ConfigurationKey, inputs: CostInputs, has_search: bool, seconds: float
    ) -> None:
        """Record the CPU time of a compilation."""
        ratio = seconds / inputs.get_prior_compile_seconds(has_search)
        self._compilations[has_search].add_measurement(key, inputs.features, ratio)

    def record_estimate(
        self, key: ConfigurationKey, inputs: CostInputs, precision: float, seconds: float
    ) -> None:
        """Record the CPU time of all runs of an estimate."""
        ratio = seconds / inputs.prior_run_seconds / predict_run_count(precision)
        self._estimates.add_measurement(key, inputs.features, ratio)

    def _predict_rate(self, inputs: CostInputs, errors: int, shots: int) -> float:
        """The prediction counts as one error."""
        rate = min(inputs.prior_rate * self._rates.predict_ratio(inputs.rate_features), 1.0)
        return (errors + 1) / (shots + 1 / rate)

    def predict_shot_count(self, inputs: CostInputs, errors: int = 0, shots: int = 0) -> float:
        """Return the final number of shots, given `errors` in the `shots` so far."""
        if inputs.max_errors is None:
            return inputs.requested_shots
        remaining_shots = max(inputs.max_errors - errors, 0) / self._predict_rate(
            inputs, errors, shots
        )
        return min(shots + remaining_shots, inputs.requested_shots)

    def predict_shot_seconds(self, inputs: CostInputs, member_count: float = 1) -> float:
        """Return the CPU time of a shot, if `member_count` configurations share its timeline."""
        seconds = inputs.prior_shot_seconds * self._shots.predict_ratio(inputs.features)
        return seconds + self.predict_timeline_seconds(inputs) / member_count

    def predict_timeline_seconds(self, inputs: CostInputs) -> float:
        """Return the CPU time of a shot's timeline."""
        return inputs.priors.timeline_seconds * self._timelines.predict_ratio(inputs.features)

    def predict_estimate_seconds(self, inputs: CostInputs, precision: float) -> float:
        """Return the CPU time of all runs of an estimate."""
        ratio = self._estimates.predict_ratio(inputs.features)
        return inputs.prior_run_seconds * predict_run_count(precision) * ratio

    def is_estimate_needed(
        self, inputs: CostInputs, precision: float, errors: int, shots: int
    ) -> bool:
        """Return whether the sampling will probably leave an interval wider than `precision`."""
        final_shots = max(round(self.predict_shot_count(inputs, errors, shots)), 1)
        final_errors = round(final_shots * min(self._predict_rate(inputs, errors, shots), 0.5))
        return needs_estimate(final_errors, final_shots, precision)

    def predict_unplanned_cost(
        self,
        inputs: CostInputs,
        search_fraction: float,
        member_count: float,
        is_audited: bool,
        used_seconds: float = 0,
    ) -> Cost:
        """Return the cost of the compilation and the shots.

        Args:
            search_fraction: of the sweep's unplanned configurations, those that need a search.
            member_count: the configurations that share its timeline.
            is_audited: whether another machine repeats each compilation, at the same time.
            used_seconds: by its running compilation.
        """
        shot_count = self.predict_shot_count(inputs) - (inputs.reusable_shots or 0)
        if shot_count <= 0:
            return Cost()
        build_s, search_s = (
            inputs.get_prior_compile_seconds(bool(index))
            * regression.predict_ratio(inputs.features)
            for index, regression in enumerate(self._compilations)
        )
        mean_s, longest_s = (
            (1 + is_audited) * max(seconds - used_seconds, _OVERRUN_FRACTION * used_seconds)
            for seconds in (
                build_s + search_fraction * (search_s - build_s),
                search_s if search_fraction else build_s,
            )
        )
        shots_s = shot_count * self.predict_shot_seconds(inputs, member_count)
        batch_s = min(shots_s, _FIRST_BATCH_SECONDS)
        latency_s = longest_s / (1 + is_audited) + is_audited * batch_s
        return Cost(mean_s + shots_s, latency_s, longest_s + batch_s)
