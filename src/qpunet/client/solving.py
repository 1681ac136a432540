"""Finds hardware requirements with ordinary sweeps and estimates.

Each step's sweep is a function of the earlier results, and is submitted under a key derived from
its content. The same call therefore resumes after an interruption, and repeats no work.
"""

from __future__ import annotations

import itertools
import math
import sys
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import TYPE_CHECKING, NamedTuple, Protocol

import numpy as np

from qpunet.analysis.bases import combine_bases, combine_pair, find_obstacle
from qpunet.analysis.formatting import format_parameter, format_rate
from qpunet.analysis.keys import BASIS_KEY, LINK_PREFIXES
from qpunet.analysis.naming import list_varying_keys
from qpunet.analysis.plan_changes import list_plan_changes
from qpunet.analysis.ranking import has_other_basis
from qpunet.analysis.requirement_search import (
    COARSE_PRECISION,
    MAX_SCANNED_INTEGER_COUNT,
    Answer,
    Measurement,
    Requirement,
    RequirementSearch,
)
from qpunet.analysis.rows import Row, build_row, group_by
from qpunet.analysis.saturation import get_displayed_points
from qpunet.analysis.solutions import Solutions
from qpunet.simulation.circuit.generators import list_distances
from qpunet.simulation.compiler.hardware import Hardware
from qpunet.spec.aliases import Document
from qpunet.spec.configuration import Configuration, LinkOverride, QpuOverride, StoredCircuit
from qpunet.spec.parameters import get_parameters
from qpunet.spec.results import build_configuration_result
from qpunet.spec.sweep_keys import CONFIGURATION_KEYS, check_key, normalize_key
from qpunet.support.errors import InvalidInputError, QpunetError

if TYPE_CHECKING:
    from qpunet.analysis.results import Results
    from qpunet.client.sweep import Sweep

_MAX_STEP_COUNT = 16
_MAX_ERRORS = 2000
_CHECK_SHOTS = 20_000
"""Where shots cannot show the target, they only bound high rates and check the estimates."""
_SATURATION = "an observable is as wrong as a random one"
_AUTOMATIC_DECODERS = ("matching", "matching-correlated", "bp-ensemble")
"""What `auto` chooses from. Each suits the circuits of those before it."""
_SAMPLING_KEYS = ("shots", "seed", "batch_size", "max_errors", "estimate.precision")
_FILE_LABEL_KEYS = ("circuit.distance", "circuit.included_noise")
_OVERRIDABLE_KEYS = {
    *(f"{t}.{name}" for t in ("link", "network.switch") for name in LinkOverride.model_fields),
    *(f"qpu.{name}" for name in QpuOverride.model_fields),
}


class SweepRunner(Protocol):
    """The methods of `Client` that a search needs."""

    def submit_or_resume(self, sweep: Sweep, *, scope: str) -> str: ...

    def estimate(self, sweep_id: str, *, precision: float) -> Document: ...

    def wait_for_results(self, sweep_id: str, *, show_progress: bool) -> Results: ...


class _Probe(NamedTuple):
    problem: _Problem
    value: float
    precision: float


@dataclass
class _Problem:
    """One configuration of the file, or its two bases.

    Attributes:
        row: at the low end of the range, without results.
        rows: the measured row at each value.
        points: the same, as `solutions.json` lists them.
        failure: why the search cannot go on.
        basis_note: why the configuration is not paired with what may be its other basis.
        decoders: by index, those that replace an `auto` whose choice changes within the range.
    """

    row: Row
    rows: dict[float, Row] = field(default_factory=dict)
    measurements: dict[float, Measurement] = field(default_factory=dict)
    points: dict[float, Document] = field(default_factory=dict)
    failure: str | None = None
    basis_note: str | None = None
    decoders: dict[int, str] = field(default_factory=dict)
    step_count: int = 0

    @property
    def indices(self) -> list[int]:
        return [result["index"] for result in self.row.results]

    def _restrict_integers(self, requirement: Requirement) -> Requirement:
        generator = self.row.parameters["circuit.generator"]
        if generator and requirement.key == "circuit.distance":
            distances = list_distances(generator, int(requirement.low), int(requirement.high))
            return replace(requirement, valid_integers=distances)
        return requirement

    def build_search(self, requirement: Requirement) -> RequirementSearch:
        return RequirementSearch(
            self._restrict_integers(requirement), [*self.measurements.values()]
        )

    def _list_used_decoders(self) -> list[set[str]]:
        """Return, for each of `indices`, the decoders of the values that have a rate."""
        rows = [self.rows[value] for value, m in self.measurements.items() if m.rate]
        return [{row.results[i]["decoder"] for row in rows} for i in range(len(self.indices))]

    def end_step(self) -> None:
        """Start again with one decoder for each basis, if `auto` has chosen several."""
        self.step_count += 1
        if any(len(names) > 1 for names in self._list_used_decoders()):
            choices = (max(x, key=_AUTOMATIC_DECODERS.index) for x in self._list_used_decoders())
            self.decoders = dict(zip(self.indices, choices, strict=True))
            self.rows, self.measurements, self.points, self.step_count = {}, {}, {}, 0

    def add_results(self, probe: _Probe, results: Sequence[Document], sweep_id: str) -> None:
        value = probe.value
        rows = [*map(build_row, results)]
        unmeasured = [row for row in rows if "round_rate" not in row.points]
        row = (unmeasured or rows)[0]
        if len(rows) > 1 and not unmeasured:
            if obstacle := find_obstacle(*rows):
                self.failure = f"no X plus Z at {value}, because {obstacle}"
                if rows[0].routing != rows[1].routing:
                    self.failure += "; give both one plan.file"
                return
            row = combine_pair(*rows)
        self.rows[value] = row
        if row.results[0]["state"] == "completed" and not row.results[0]["observable_errors"]:
            self.failure = "the circuit has no observable"
        rate = get_displayed_points(row).get("round_rate")
        is_saturated = bool(rate and rate.is_lower_bound)
        self.measurements[value] = Measurement(value, rate, probe.precision)
        self.points[value] = {
            "value": value,
            "logical_error_rate_per_round": rate.value if rate else None,
            "confidence_interval_per_round": [rate.low, rate.high] if rate else None,
            "is_estimated": bool(rate and rate.is_estimated),
            "ebits_per_shot": row.results[0]["ebits_per_shot"],
            "reason": _SATURATION if is_saturated else _find_reason(results),
            "sweep_id": sweep_id,
            "indices": [result["index"] for result in results],
        }

    def _explain_answer(self, requirement: Requirement, answer: Answer) -> str | None:
        def describe_point(value: float) -> str:
            rate, reason = self.measurements[value].rate, self.points[value]["reason"]
            text = f"{requirement.key} = {format_parameter(requirement.key, value)}"
            if rate is None:
                return f"{text} has no rate ({reason or 'every shot is discarded'})"
            bound = "est. " * rate.is_estimated if rate.value else "less than "
            bound = "more than " if rate.is_lower_bound else bound
            suffix = f" ({reason})" if reason else ""
            return f"{text} gives {bound}{format_rate(rate.plotted_value)} per round{suffix}"

        def get_rate(value: float) -> float:
            rate = self.measurements[value].rate
            return rate.plotted_value + rate.is_lower_bound if rate else math.inf

        measurements, sufficient = self.measurements, answer.sufficient
        missed = [value for value, m in measurements.items() if requirement.is_missed(m)]
        if sufficient is None:
            best = describe_point(min(self.rows, key=get_rate))
            if len(missed) == len(measurements):
                return f"all {len(missed):,} measured values miss the target: at best, {best}"
            return f"no value is shown to meet the target: at best, {best}"
        ends, reasons = (requirement.low, requirement.high), []
        if answer.insufficient is None:
            unmet = [end for end in ends if not requirement.is_met(measurements[end])]
            reasons.append(
                f"{describe_point(sufficient)}, which meets the target; {describe_point(unmet[0])}"
                if unmet
                else f"both ends of the range meet the target: {describe_point(sufficient)}"
            )
            beyond = [value for value in missed if value not in unmet[:1]]
        else:
            if self.points[answer.insufficient]["reason"]:
                reasons.append(describe_point(answer.insufficient))
            beyond = _list_missed_values_beyond(requirement, measurements, answer)
        if beyond:
            value = max(beyond, key=lambda value: abs(value - sufficient))
            reasons.append(f"only a part of the range suffices: {describe_point(value)}")
        return "; ".join(reasons) or None

    def _find_sufficient_side(self, requirement: Requirement, answer: Answer) -> str | None:
        """Return the side of the answer on which no measured value misses the target, if any."""
        if answer.sufficient is None or answer.insufficient is None:
            return None
        if _list_missed_values_beyond(requirement, self.measurements, answer):
            return None
        return "higher" if answer.sufficient > answer.insufficient else "lower"

    def _list_sufficient_ranges(self, requirement: Requirement) -> list[list[float]]:
        """Join neighbouring values that meet the target, unless the rate can jump between them."""

        def is_met(value: float) -> bool:
            return requirement.is_met(self.measurements[value])

        def are_joined(low: float, high: float) -> bool:
            if requirement.is_integer:
                return not requirement.has_integer_between(low, high)
            # Between two values with one plan, the planner can choose another.
            rows = self.rows[low], self.rows[high]
            is_plan_fixed = all(
                row.parameters["plan.file"] or row.parameters["network.qpu_count"] == 1
                for row in rows
            )
            return is_plan_fixed and rows[0].routing == rows[1].routing

        ranges: list[list[float]] = []
        for previous, value in itertools.pairwise([math.nan, *sorted(self.rows)]):
            if (
                is_met(value)
                and ranges
                and ranges[-1][1] == previous
                and are_joined(previous, value)
            ):
                ranges[-1][1] = value
            elif is_met(value):
                ranges.append([value, value])
        return ranges

    def _build_parameters(self, key: str, value: float | None) -> Document:
        """Keys that follow `key`, as rounds follow the distance, are given at `value`."""
        parameters = {name: item for name, item in self.row.parameters.items() if name != key}
        for name in parameters.keys() & {"circuit.rounds", "circuit.digest", "network.qpu_count"}:
            if len({str(row.parameters.get(name)) for row in self.rows.values()}) > 1:
                parameters[name] = None if value is None else self.rows[value].parameters[name]
        return parameters

    def build_solution(self, requirement: Requirement) -> Document:
        answer, reason = Answer(None, None, None, None), self.failure
        if not reason:
            search = self.build_search(requirement)
            answer = search.find_answer()
            reason = self._explain_answer(requirement, answer)
            if count := search.count_skipped_integers():
                note = (
                    f"{count:,} values that may meet the target were not measured; "
                    f"give a range of at most {MAX_SCANNED_INTEGER_COUNT} values"
                )
                reason = f"{reason}; {note}" if reason else note
        low, high = answer.interval or (1, 0)
        rows = (row for value, row in self.rows.items() if low <= value <= high)
        decoder = " and ".join(sorted(set[str]().union(*self._list_used_decoders()))) or None
        decoder_note = f"every value uses the decoder {decoder}" if self.decoders else None
        ranges = self._list_sufficient_ranges(self._restrict_integers(requirement))
        side, side_note = self._find_sufficient_side(requirement, answer), None
        end = requirement.high if side == "higher" else requirement.low
        values = [end, answer.sufficient or 0]
        if side and not any(a <= min(values) and max(values) <= b for a, b in ranges):
            side_note = f"{side} values that were not measured can have another cut and miss"
        basis_note = None
        if ranges and len(self.indices) == 1 and any(map(has_other_basis, self.rows.values())):
            basis_note = "these rates are of one basis, so X plus Z can miss the target"
        notes = self.basis_note, reason, side_note, decoder_note, basis_note
        return {
            "indices": self.indices,
            "parameters": self._build_parameters(requirement.key, answer.sufficient),
            "value": answer.value,
            "confidence_interval": answer.interval and list(answer.interval),
            "sufficient_value": answer.sufficient,
            "sufficient_side": side,
            "sufficient_ranges": [] if self.failure else ranges,
            "decoder": decoder,
            "reason": "; ".join(filter(None, notes)) or None,
            "plan_changes": [*map(str, list_plan_changes(rows, requirement.key))],
            "points": [self.points[value] for value in sorted(self.points)],
        }


class Solver:
    """A validated question about each configuration of `sweep`. See `Client.solve`."""

    def __init__(
        self,
        sweep: Sweep,
        key: str,
        ends: tuple[float | str, float | str],
        target: float,
        precision: float,
    ) -> None:
        check_key(key := normalize_key(key), CONFIGURATION_KEYS)
        if not 0 < target < 0.5:
            raise InvalidInputError(f"target = {target}: expected a rate above 0 and below 0.5")
        if not 1.01 <= precision <= 100:
            raise InvalidInputError(f"precision = {precision}: expected a factor from 1.01 to 100")
        variants = [sweep.vary_key(key, [(None, end)]) for end in ends]
        values = [get_parameters(variant.configurations[0]).get(key) for variant in variants]
        numbers = sorted({v for v in values if isinstance(v, int | float) and type(v) is not bool})
        if len(numbers) != 2:
            raise InvalidInputError(
                f"{key} = {ends[0]}:{ends[1]}: expected two different, finite numbers"
            )
        _check_key_has_effect(key, *(variant.configurations for variant in variants))
        self._sweep = sweep
        self._requirement = Requirement(key, numbers[0], numbers[1], target, precision)
        self._problems = _list_problems(variants[0].configurations)

    def _list_probes(self) -> list[_Probe]:
        """Return each value that a problem needs next, with its precision."""
        requirement, probes = self._requirement, []
        for problem in self._problems:
            if not problem.rows and not problem.failure:
                precision = max(requirement.precision, COARSE_PRECISION)
                probes += [
                    _Probe(problem, end, precision) for end in (requirement.low, requirement.high)
                ]
            elif not problem.failure and problem.step_count < _MAX_STEP_COUNT:
                search = problem.build_search(requirement)
                probes += [
                    _Probe(problem, value, search.precision) for value in search.list_probes()
                ]
        return probes

    def _build_sweep(self, probes: list[_Probe]) -> Sweep:
        """Sample only as many shots as can tell a rate from the target."""
        variants = [(index, value) for problem, value, _ in probes for index in problem.indices]
        sweep = self._sweep.vary_key(self._requirement.key, variants)
        decoders = (
            probe.problem.decoders.get(i) for probe in probes for i in probe.problem.indices
        )
        configurations = (
            _limit_shots(c, self._requirement.target).model_copy(
                update={"decoder": name or c.decoder}
            )
            for c, name in zip(sweep.configurations, decoders, strict=True)
        )
        sweep.submission = sweep.submission.model_copy(
            update={"configurations": (*configurations,)}
        )
        return sweep

    def _measure_probes(
        self, client: SweepRunner, probes: list[_Probe], show_progress: bool, scope: str = ""
    ) -> None:
        groups = {
            client.submit_or_resume(
                self._build_sweep(group), scope=f"{group[0].precision}{scope}"
            ): group
            for group in group_by(probes, lambda probe: probe.precision)
        }
        if show_progress:
            print(
                f"Measuring {len(probes)} values in sweep {' and '.join(groups)}", file=sys.stderr
            )
        for sweep_id, group in groups.items():
            if _wait_for_own_results(client, sweep_id, show_progress):
                client.estimate(sweep_id, precision=group[0].precision)
        results_by_id = {key: _wait_for_own_results(client, key, show_progress) for key in groups}
        if not all(results_by_id.values()):
            # Both bases of a point need one engine. The new sweeps reuse the successors' shots.
            self._measure_probes(client, probes, show_progress, f" after {' '.join(groups)}")
            return
        for sweep_id, group in groups.items():
            results = results_by_id[sweep_id]
            _check_results(results, sweep_id)
            remaining = iter(results)
            for probe in group:
                probe_results = [next(remaining) for _ in probe.problem.indices]
                probe.problem.add_results(probe, probe_results, sweep_id)

    def solve(self, client: SweepRunner, *, show_progress: bool) -> Solutions:
        """Run the search on the cluster of `client`."""
        while probes := self._list_probes():
            self._measure_probes(client, probes, show_progress)
            for problem in self._problems:
                problem.end_step()
        requirement = self._requirement
        return Solutions(
            {
                "version": 2,
                "name": self._sweep.name,
                "key": requirement.key,
                "range": [requirement.low, requirement.high],
                "target": requirement.target,
                "swept_keys": list_varying_keys([problem.row for problem in self._problems]),
                "solutions": [problem.build_solution(requirement) for problem in self._problems],
            }
        )


def _list_missed_values_beyond(
    requirement: Requirement, measurements: dict[float, Measurement], answer: Answer
) -> list[float]:
    """Return the values that miss the target on the other side of `answer.sufficient`."""
    assert answer.sufficient is not None and answer.insufficient is not None
    is_higher = answer.sufficient > answer.insufficient
    missed = (value for value, m in measurements.items() if requirement.is_missed(m))
    return [value for value in missed if (value > answer.sufficient) == is_higher]


def _have_equal_hardware(first: Configuration, last: Configuration) -> bool:
    """Return whether the values that an override can set are equal for each link and each QPU."""

    def encode_values(hardware: Hardware) -> tuple[bytes, bytes]:
        used_classes = np.unique(hardware.link_classes[hardware.link_classes >= 0])
        return hardware.link_table[used_classes].tobytes(), hardware.qpu_table.tobytes()

    try:
        return len({encode_values(Hardware.from_configuration(c)) for c in (first, last)}) == 1
    except InvalidInputError:  # The cluster refuses that configuration, with the reason.
        return False


def _check_key_has_effect(
    key: str, first: Sequence[Configuration], last: Sequence[Configuration]
) -> None:
    """Refuse a `key` that cannot change the experiment. Its ends give `first` and `last`."""
    is_file = [isinstance(c.circuit, StoredCircuit) for c in first]
    if key in _SAMPLING_KEYS:
        raise InvalidInputError(
            f"{key} only changes how a rate is measured, so it cannot be varied"
        )
    if key == "rounds" or (key in _FILE_LABEL_KEYS and any(is_file)):
        raise InvalidInputError(
            f"{key} is only a label of a circuit file, so vary a circuit.generator instead"
        )
    needs_cut = key.startswith((*LINK_PREFIXES, "plan."))
    if needs_cut and all(c.network.qpu_count == 1 for c in (*first, *last)):
        raise InvalidInputError(
            f"{key} has no effect with network.qpu_count = 1, so it cannot be varied"
        )
    if key in _OVERRIDABLE_KEYS and all(map(_have_equal_hardware, first, last)):
        raise InvalidInputError(
            f"{key} has no effect, since an override or a switch replaces it everywhere"
        )


def _wait_for_own_results(
    client: SweepRunner, sweep_id: str, show_progress: bool
) -> list[Document]:
    """Return the sweep's final configurations, or none if a successor has completed some."""
    results = client.wait_for_results(sweep_id, show_progress=show_progress)
    if results.sweep_id == sweep_id and not results.get("successor_ids"):
        return results.configurations
    _check_results(results.configurations, sweep_id)
    return []


def _list_problems(configurations: Sequence[Configuration]) -> list[_Problem]:
    """Configurations with equal settings, but for the varied key or the basis, are one problem."""
    if any(configuration.round_count is None for configuration in configurations):
        raise InvalidInputError("the target is a rate per round, so a circuit file needs rounds")
    rows = [build_row(build_configuration_result(*x, "queued")) for x in enumerate(configurations)]
    rows = [
        replace(first, parameters={**first.parameters, "label": None})
        if any(other.labels != first.labels for other in others)
        else first
        for first, *others in group_by(
            rows, lambda row: (row.identify_settings(()), row.parameters[BASIS_KEY])
        )
    ]
    combination = combine_bases(rows)
    pairs = {result["index"]: row for row in combination.rows for result in row.results}
    notes = {
        row: f"no X plus Z, because {reason}"
        for reason, omitted in combination.omissions.items()
        for row in omitted
    }
    problem_rows = dict.fromkeys(pairs.get(row.index, row) for row in rows)
    return [_Problem(row, basis_note=notes.get(row)) for row in problem_rows]


def _limit_shots(configuration: Configuration, target: float) -> Configuration:
    expected_error_count = configuration.shots * target * (configuration.round_count or 1)
    shots = (
        configuration.shots if expected_error_count >= 1 else min(configuration.shots, _CHECK_SHOTS)
    )
    max_errors = configuration.max_errors or _MAX_ERRORS
    return configuration.model_copy(
        update={"shots": shots, "max_errors": max_errors, "estimate": None}
    )


def _find_reason(results: Sequence[Document]) -> str | None:
    """Return why a part of a point is not completed. Two `results` are the X and the Z basis."""
    prefixes = ("X basis: ", "Z basis: ") if len(results) > 1 else ("",)
    for prefix, result in zip(prefixes, results, strict=True):
        for part in filter(None, (result, result["estimate"])):
            if part["state"] != "completed" and part["reason"]:
                return f"{prefix}{part['reason']}"
    return None


def _check_results(results: Sequence[Document], sweep_id: str) -> None:
    for result in results:
        for part in filter(None, (result, result["estimate"])):
            if part["state"] in ("failed", "cancelled") or part.get("disputed"):
                raise QpunetError(
                    f"configuration {result['index']} of sweep {sweep_id} is {part['state']}"
                    + (f": {part['reason']}" if part["reason"] else "")
                )
