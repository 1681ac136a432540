"""Predicts a configuration's CPU time from its settings, and from the measured costs of others."""

import math
import re
from collections.abc import Hashable, Sequence
from functools import cached_property
from typing import NamedTuple, TypeVar

import msgspec

from qpunet.control.forecasts.regression import Features, RidgeRegression
from qpunet.control.ledger.model import ConfigurationSpec
from qpunet.control.ledger.state import LedgerState
from qpunet.control.scheduler.reuse_keys import compute_input_digest
from qpunet.spec.configuration import count_generated_rounds
from qpunet.spec.estimates import RATE_FLOOR, needs_estimate, predict_run_count
from qpunet.spec.plans import ConfigurationKey

_Item = TypeVar("_Item")

_SAMPLE_SIZE = 64
_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2
_TOKENS_PER_SIZE = 27
"""A noisy round of a surface code has this many words of Stim text for each data qubit."""

_MAX_SCANNED_BYTES = 1 << 20
_BLOCK_BOUNDARY = re.compile(rb"(?i)REPEAT[^\n{]{0,99}?(\d{1,18})\s*\{|\}")
_MAX_SIZE = 1e12
_EXPONENT_DEVIATION = 0.5
"""Of the priors' exponents. It is wide, so that the first measurements determine them."""

_DECODER_FACTORS = {
    "none": 0.6,
    "matching": 1.0,
    "matching-correlated": 1.8,
    "pymatching": 4.0,
    "pymatching-correlated": 8.0,
    "bposd": 3000.0,
}
_OTHER_DECODER_FACTOR = 40.0
"""The priors are from an AMD EPYC. See journal/forecasts.md."""

_MATCHABLE_CODES = ("surface", "toric", "repetition", "honeycomb", "file")


def select_sample(items: Sequence[_Item], size: int = _SAMPLE_SIZE) -> Sequence[_Item]:
    """Return a few of `items`, evenly spread, with no period that an axis of a sweep could have."""
    if len(items) <= size:
        return items
    return [items[int(i * _GOLDEN_RATIO % 1 * len(items))] for i in range(size)]


def measure_circuit_size(text: bytes) -> float:
    """Return about the data qubits times the rounds of a surface code of the same length."""
    head, offset, token_count, repetitions = text[:_MAX_SCANNED_BYTES], 0, 0.0, [1.0]
    for match in _BLOCK_BOUNDARY.finditer(head):
        token_count += repetitions[-1] * len(head[offset : match.start()].split())
        offset = match.end()
        if match[1]:
            repetitions.append(min(repetitions[-1] * int(match[1]), _MAX_SIZE))
        elif len(repetitions) > 1:
            repetitions.pop()
    token_count += repetitions[-1] * len(head[offset:].split())
    return token_count * len(text) / max(len(head), 1) / _TOKENS_PER_SIZE


class Cost(NamedTuple):
    """Remaining work. `latency_seconds` is the wall time that it takes on any number of cores."""

    cpu_seconds: float = 0.0
    latency_seconds: float = 0.0


def sum_costs(costs: Sequence[Cost], count: int) -> Cost:
    """Return the cost of `count` configurations, of which `costs` are a sample."""
    if not costs:
        return Cost()
    cpu_seconds, latencies = zip(*costs, strict=True)
    return Cost(count * sum(cpu_seconds) / len(costs), max(latencies))


class CostInputs(msgspec.Struct, frozen=True, dict=True):
    """What a configuration's cost depends on.

    Attributes:
        size: the data qubits times the rounds.
        error_probability: of a typical operation, with a part of the links' errors.
        reusable_shots: those of an earlier configuration with the same plan; None without one.
    """

    sweep_id: str
    code: str
    decoder: str
    plan_options: str
    size: float
    distance: int
    qpu_count: int
    effort: float
    error_probability: float
    requested_shots: int
    max_errors: int | None
    estimate_precision: float | None
    reusable_shots: int | None

    @cached_property
    def features(self) -> Features:
        """Of every CPU time."""
        log_size = math.log(self.size / 300)
        features: dict[Hashable, float] = {
            "size squared": 0.01 * log_size**2,
            "qpu_count": _EXPONENT_DEVIATION * math.log(self.qpu_count / 4),
            "effort": 0.3 * math.log(self.effort),
            (self.decoder, "errors"): _EXPONENT_DEVIATION
            * math.log(self.error_probability / 0.002),
            (self.code, self.size): 0.15,
            (self.plan_options, "plan"): 0.6,
        }
        for group, deviation, slope_deviation in (
            ((), 1.0, _EXPONENT_DEVIATION),
            ((self.code, self.decoder), 1.5, 0.1),
            (self.sweep_id, 0.25, 0.04),
        ):
            features |= {group: deviation, (group, "size"): slope_deviation * log_size}
        return features

    @cached_property
    def rate_features(self) -> Features:
        """Of the logical error rate."""
        weight, log_errors = (self.distance + 1) / 2, math.log(self.error_probability / 0.002)
        features: dict[Hashable, float] = {"errors": 0.2 * weight * log_errors}
        for group, deviation in (((), 1.0), ((self.code, self.decoder), 1.0), (self.sweep_id, 1.5)):
            features |= {group: deviation, (group, "distance"): 0.15 * deviation * weight}
        return features

    @property
    def prior_rate(self) -> float:
        exponent = min((self.distance + 1) / 2, 50)
        return min(0.1 * math.pow(self.error_probability / 0.008, exponent), 0.5)

    @property
    def prior_shot_seconds(self) -> float:
        """The links' cost grows with the area of the cuts, and the decoder's with the faults."""
        is_matched = self.decoder == "auto" and self.code.startswith(_MATCHABLE_CODES)
        factor = 1.0 if is_matched else _DECODER_FACTORS.get(self.decoder, _OTHER_DECODER_FACTOR)
        cut_area = math.pow(self.size * self.qpu_count, 2 / 3)
        return (1e-8 * cut_area + 5e-7 * self.size * self.error_probability) * factor

    def get_prior_compile_seconds(self, has_search: bool) -> float:
        """Return the CPU time of the plan and the programs."""
        return (2.5 + 0.1 * math.sqrt(self.size)) * (1 if has_search else 0.2)

    @property
    def prior_run_seconds(self) -> float:
        decades = -math.log10(min(max(self.prior_rate, RATE_FLOOR), 0.01))
        return 0.015 * math.sqrt(self.size) * decades


def read_cost_inputs(
    state: LedgerState, key: ConfigurationKey, spec: ConfigurationSpec, file_size: float
) -> CostInputs:
    """Return the inputs of `spec`. `file_size` is `measure_circuit_size` of any stored circuit."""
    settings = msgspec.json.decode(spec.configuration_json)
    circuit, plan, link = (settings.get(name, {}) for name in ("circuit", "plan", "link"))
    size, distance = file_size, circuit.get("distance")
    if generator := circuit.get("generator"):
        size = distance ** (1 if generator.startswith("repetition") else 2)
        size *= count_generated_rounds(generator, circuit["rounds"])
    size = min(max(size, 1.0), _MAX_SIZE)
    noise = 0.001 if circuit.get("noise") is None else circuit["noise"]
    source_key = state.plan_sources.get(compute_input_digest(spec.configuration_json, None) or "")
    source = state.get_status(source_key) if source_key and source_key != key else None
    partition = plan.get("partition")
    options = partition if isinstance(partition, str) else "list", bool(plan.get("file"))
    return CostInputs(
        sweep_id=key.sweep_id,
        code=(generator or "file").removesuffix("_x").removesuffix("_z"),
        decoder=settings.get("decoder", "auto"),
        plan_options=repr([*options, *map(plan.get, ("remote_gate", "packing", "objective"))]),
        size=size,
        distance=distance or round(size ** (1 / 3)),
        qpu_count=settings.get("network", {}).get("qpu_count", 1),
        effort=plan.get("effort", 1.0),
        error_probability=2e-4 + noise + 0.04 * (1 - link.get("fidelity", 1)),
        requested_shots=spec.shots,
        max_errors=spec.max_errors,
        estimate_precision=spec.estimate_precision or None,
        reusable_shots=source.committed_shots if source else None,
    )


class CostModel:
    """One regression for each measured quantity. Until it has a measurement, the prior holds."""

    def __init__(self) -> None:
        self._shots, self._rates, self._estimates = (RidgeRegression() for _ in range(3))
        self._compilations = RidgeRegression(), RidgeRegression()
        """Without a search, and with one."""
        self.regressions = self._shots, self._rates, self._estimates, *self._compilations

    def record_shots(self, key: ConfigurationKey, inputs: CostInputs, shot_seconds: float) -> None:
        """Record the CPU time of a shot."""
        self._shots.add_measurement(key, inputs.features, shot_seconds / inputs.prior_shot_seconds)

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

    def predict_shot_seconds(self, inputs: CostInputs) -> float:
        """Return the CPU time of a shot."""
        return inputs.prior_shot_seconds * self._shots.predict_ratio(inputs.features)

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

    def predict_unplanned_cost(self, inputs: CostInputs, search_fraction: float) -> Cost:
        """Return the cost of the compilation and the shots.

        Args:
            search_fraction: of the sweep's unplanned configurations, those that need a search.
        """
        shot_count = self.predict_shot_count(inputs) - (inputs.reusable_shots or 0)
        if shot_count <= 0:
            return Cost()
        build_s, search_s = (
            inputs.get_prior_compile_seconds(bool(index))
            * regression.predict_ratio(inputs.features)
            for index, regression in enumerate(self._compilations)
        )
        seconds = build_s + search_fraction * (search_s - build_s)
        seconds += shot_count * self.predict_shot_seconds(inputs)
        return Cost(seconds, search_s if search_fraction else build_s)
