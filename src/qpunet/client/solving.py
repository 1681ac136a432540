"""Finds hardware requirements with ordinary sweeps and estimates.

Each step's sweep is a function of the earlier results, and is submitted under a key derived from
its content. The same call therefore resumes after an interruption, and repeats no work.
"""

from __future__ import annotations

import itertools
import sys
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import TYPE_CHECKING, NamedTuple, Protocol

from qpunet.analysis.bases import combine_bases, combine_pair, find_obstacle
from qpunet.analysis.formatting import format_parameter, format_rate
from qpunet.analysis.naming import list_varying_keys
from qpunet.analysis.plan_changes import list_plan_changes
from qpunet.analysis.requirement_search import (
    COARSE_PRECISION,
    MAX_SCANNED_INTEGER_COUNT,
    Answer,
    Measurement,
    Requirement,
    RequirementSearch,
)
from qpunet.analysis.rows import Row, build_row, group_by
from qpunet.analysis.solutions import Solutions
from qpunet.simulation.circuit.generators import list_distances
from qpunet.spec.aliases import Document
from qpunet.spec.configuration import Configuration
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
    """

    row: Row
    rows: dict[float, Row] = field(default_factory=dict)
    measurements: dict[float, Measurement] = field(default_factory=dict)
    points: dict[float, Document] = field(default_factory=dict)
    failure: str | None = None
    basis_note: str | None = None

    @property
    def indices(self) -> list[int]:
        return [result["index"] for result in self.row.results]

    def build_search(self, requirement: Requirement) -> RequirementSearch:
        generator = self.row.parameters["circuit.generator"]
        if generator and requirement.key == "circuit.distance":
            distances = list_distances(generator, int(requirement.low), int(requirement.high))
            requirement = replace(requirement, valid_integers=distances)
        return RequirementSearch(requirement, list(self.measurements.values()))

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
        rate = row.points.get("round_rate")
        self.measurements[value] = Measurement(value, rate, probe.precision)
        self.points[value] = {
            "value": value,
            "logical_error_rate_per_round": rate.value if rate else None,
            "confidence_interval_per_round": [rate.low, rate.high] if rate else None,
            "is_estimated": bool(rate and rate.is_estimated),
            "ebits_per_shot": row.results[0]["ebits_per_shot"],
            "reason": _find_reason(results),
            "sweep_id": sweep_id,
            "indices": [result["index"] for result in results],
        }

    def _explain_answer(self, requirement: Requirement, answer: Answer) -> str | None:
        def describe_point(value: float) -> str:
            rate, reason = self.rows[value].points.get("round_rate"), self.points[value]["reason"]
            text = f"{requirement.key} = {format_parameter(requirement.key, value)}"
            if rate is None:
                return f"{text} has no rate ({reason or 'every shot is discarded'})"
            bound = "est. " * rate.is_estimated if rate.value else "less than "
            suffix = f" ({reason})" if reason else ""
            return f"{text} gives {bound}{format_rate(rate.plotted_value)} per round{suffix}"

        def get_rate(value: float) -> float:
            rate = self.rows[value].points.get("round_rate")
            return rate.plotted_value if rate else 1

        best = min(self.rows, key=get_rate)
        missed = [value for value, m in self.measurements.items() if requirement.is_missed(m)]
        if answer.value is None:
            if answer.sufficient is not None:
                sufficient = describe_point(answer.sufficient)
                for end in (requirement.low, requirement.high):
                    if not requirement.is_met(self.measurements[end]):
                        return f"{sufficient}, which meets the target; {describe_point(end)}"
                return f"both ends of the range meet the target: {sufficient}"
            if len(missed) == len(self.measurements):
                return f"the range cannot reach the target: at best, {describe_point(best)}"
            return f"the rate is unknown near the target: {describe_point(best)}"
        if answer.sufficient is None:
            return f"no value is shown to meet the target: at best, {describe_point(best)}"
        if answer.insufficient is None:
            return "an end of the range is too near the target to tell, so the value may lie beyond"
        if self.points[answer.insufficient]["reason"]:
            return describe_point(answer.insufficient)
        far_end = requirement.high if answer.sufficient > answer.insufficient else requirement.low
        low, high = sorted((answer.sufficient, far_end))
        if beyond := [value for value in missed if low <= value <= high]:
            value = min(beyond, key=lambda value: abs(value - far_end))
            return f"only a part of the range suffices: {describe_point(value)}"
        return None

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
                reason = f"of the measured values, {reason}; {note}" if reason else note
        low, high = answer.interval or (1, 0)
        rows = (row for value, row in self.rows.items() if low <= value <= high)
        return {
            "indices": self.indices,
            "parameters": self._build_parameters(requirement.key, answer.sufficient),
            "value": answer.value,
            "confidence_interval": answer.interval and list(answer.interval),
            "sufficient_value": answer.sufficient,
            "reason": "; ".join(filter(None, [self.basis_note, reason])) or None,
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
            elif not problem.failure:
                search = problem.build_search(requirement)
                probes += [
                    _Probe(problem, value, search.precision) for value in search.list_probes()
                ]
        return probes

    def _build_sweep(self, probes: list[_Probe]) -> Sweep:
        """Sample only as many shots as can tell a rate from the target."""
        variants = [(index, value) for problem, value, _ in probes for index in problem.indices]
        sweep = self._sweep.vary_key(self._requirement.key, variants)
        configurations = (_limit_shots(c, self._requirement.target) for c in sweep.configurations)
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
        for probes in itertools.islice(iter(self._list_probes, []), _MAX_STEP_COUNT):
            self._measure_probes(client, probes, show_progress)
        requirement = self._requirement
        return Solutions(
            {
                "version": 1,
                "name": self._sweep.name,
                "key": requirement.key,
                "range": [requirement.low, requirement.high],
                "target": requirement.target,
                "swept_keys": list_varying_keys([problem.row for problem in self._problems]),
                "solutions": [problem.build_solution(requirement) for problem in self._problems],
            }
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
    """Configurations that differed only in the varied key are one problem, as are two bases."""
    indices: dict[Configuration, int] = {}
    for index, configuration in enumerate(configurations):
        if configuration.round_count is None:
            raise InvalidInputError(
                "the target is a rate per round, so a circuit file needs rounds"
            )
        indices.setdefault(configuration.model_copy(update={"series": None}), index)
    rows = [build_row(build_configuration_result(i, c, "queued")) for c, i in indices.items()]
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
