"""Ranks candidates after their pilot runs, by integer scores. Lower is better."""

from dataclasses import dataclass
from functools import cached_property
from typing import Any

from qpunet.compiler.budget import check_budget
from qpunet.compiler.evaluation import Evaluation
from qpunet.compiler.planning.candidates import Candidate, CandidateBuilder
from qpunet.compiler.planning.cooling import compute_logarithm
from qpunet.compiler.planning.error_estimate import ErrorEstimator, find_window_start
from qpunet.compiler.planning.path_graph import FIRST_EDGE, NEW_FAULT
from qpunet.compiler.planning.path_model import EdgeNoise, PathModel
from qpunet.compiler.planning.walks import SELECTION_FACTOR, compute_weights
from qpunet.compiler.schedule import ScheduleOptions

_NEW_FAULT_WEIGHT = 8
"""How many ordinary faults a new one counts as; see `signatures`."""
_DISTANCE_LOSS = 1.3
"""The share of the distance that is lost for each new fault per remote gate."""
_TOLERANCES = {"measured": 150, "worst": 1024}
"""By how much a plan's scores may exceed a fixed strategy's: about 7% and 50% in errors."""
_MIN_SUM, _MAX_SUM = 1e-300, 1e300
_NEGLIGIBLE_ESTIMATE = 1e-11
"""Below this, errors are too rare to sample, so the measured observables get no preference."""


@dataclass(frozen=True, eq=False)
class Trial:
    """A candidate with the results of its pilot run, without the large `Evaluation`.

    Attributes:
        fault_score: `compute_logarithm` of the weighted number of faults in a shot.
        class_scores: `_score_sum` of the estimates that exist. From `path_model`: the mean over
            "all" logical classes, and the "worst" of them. From `error_estimate`: the "measured"
            observables.
        violation: why the trial exceeds the budget, or None.
    """

    candidate: Candidate
    options: ScheduleOptions
    mean_duration_s: float
    ebits_per_shot: float
    expected_faults: float
    fault_score: int
    class_scores: dict[str, int]
    violation: str | None

    @property
    def has_negligible_errors(self) -> bool:
        """Whether the measured observables practically never flip."""
        return self.class_scores.get("measured") == _score_sum(_NEGLIGIBLE_ESTIMATE)


def _count_pair_faults(evaluation: Evaluation) -> float:
    faults = evaluation.expected_faults
    return faults["pair_infidelity"] + faults["protocol"]


def _score_faults(candidate: Candidate, evaluation: Evaluation) -> int:
    """Return `Trial.fault_score`."""
    new_share = candidate.fault_counts[:, NEW_FAULT].sum() / max(candidate.pair_count, 1)
    new_faults = (_NEW_FAULT_WEIGHT - 1) * new_share * _count_pair_faults(evaluation)
    return compute_logarithm(sum(evaluation.expected_faults.values()) + new_faults + 1e-9)


def _score_sum(total: float) -> int:
    """Return `compute_logarithm` of a sum over logical errors, which may be 0 or infinite."""
    return compute_logarithm(min(max(total, _MIN_SUM), _MAX_SUM))


def _score_classes(
    candidate: Candidate, evaluation: Evaluation, noise: EdgeNoise
) -> dict[str, int]:
    """Return the scores of `path_model`. Pairs that the router added raise every pair's error."""
    flips, phases = candidate.fault_counts[:, FIRST_EDGE:] / candidate.period_count
    pair_count = max(int(candidate.fault_counts[0].sum()), 1)
    # Each part is in two of a pair's three errors. Ageing is mostly dephasing.
    part_probability = _count_pair_faults(evaluation) * 2 / (3 * pair_count)
    probabilities = (
        noise.compute_probabilities(candidate.edges)
        + (flips + phases) * part_probability
        + phases * (evaluation.expected_faults["pair_ageing"] / pair_count)
    )
    weights = compute_weights(probabilities, SELECTION_FACTOR)
    totals = PathModel(candidate.edges).sum_walks(weights)
    # A new fault is a shortcut that the graph lacks: it lowers the distance, which is the exponent.
    remote_gate_count = max(evaluation.protocols.remote_gate_count, 1)
    new_share = candidate.fault_counts[:, NEW_FAULT].sum() / remote_gate_count
    exponent = max(1 - _DISTANCE_LOSS * new_share * min(100 * part_probability, 1), 0.5)
    scores = [int(_score_sum(total) * exponent) for total in totals]
    return {"all": sum(scores) // len(scores), "worst": max(scores)}


class Scorer:
    """Turns the evaluations of one builder's candidates into trials."""

    def __init__(self, builder: CandidateBuilder) -> None:
        self._builder = builder
        self.estimates_errors = builder.analyses_faults and len(builder.circuit.observables) > 0

    @cached_property
    def _estimator(self) -> ErrorEstimator:
        return ErrorEstimator(find_window_start(self._builder.interactions))

    def create_trial(
        self, candidate: Candidate, options: ScheduleOptions, evaluation: Evaluation
    ) -> Trial:
        """Return the trial of `candidate`, whose routing gave `evaluation` under `options`."""
        pilot = evaluation.pilot
        class_scores: dict[str, int] = {}
        if len(candidate.edges):
            noise = self._builder.compute_edge_noise(pilot.mean_duration_s)
            class_scores |= _score_classes(candidate, evaluation, noise)
        if self.estimates_errors:
            estimate = self._estimator.estimate_errors(evaluation.distributed.circuit)
            if estimate is not None:
                class_scores["measured"] = _score_sum(max(estimate, _NEGLIGIBLE_ESTIMATE))
        return Trial(
            candidate,
            options,
            pilot.mean_duration_s,
            pilot.ebits_per_shot,
            sum(evaluation.expected_faults.values()),
            _score_faults(candidate, evaluation),
            class_scores,
            check_budget(evaluation, self._builder.configuration.budget),
        )


def _compute_limits(trials: list[Trial], names: set[str]) -> dict[str, int]:
    """Return the scores among `names` that the selected trial should not exceed.

    The fixed strategy that best protects the measured observables sets both limits. The worst class
    may also be as with unshared copies, because `path_model` underrates the errors of plain visits.
    """
    references = [trial for trial in trials if trial.candidate.strategy.is_reference]
    if not references or "measured" not in names:
        return {}
    limits = dict(min(references, key=lambda trial: trial.class_scores["measured"]).class_scores)
    if "worst" in names:
        unshared_scores = [
            trial.class_scores["worst"]
            for trial in references
            if trial.candidate.strategy.remote_gate == "gate"
            and trial.candidate.strategy.packing == "none"
        ]
        limits["worst"] = max(limits["worst"], min(unshared_scores, default=limits["worst"]))
    return {name: limits[name] + _TOLERANCES[name] for name in names & _TOLERANCES.keys()}


def select_trial(trials: list[Trial], objective: str) -> Trial:
    """Return the best of `trials` for `objective`; among equals, the first.

    For accuracy, every logical class and every fault counts, within `_compute_limits`.
    """
    # A score that a trial lacks cannot be compared.
    names = set.intersection(*(set(trial.class_scores) for trial in trials))
    limits = _compute_limits(trials, names)

    def rank(trial: Trial) -> tuple[Any, ...]:
        scores = trial.class_scores
        total = trial.fault_score + sum(scores[name] for name in names & {"all", "measured"})
        accuracy = any(scores[name] > limit for name, limit in limits.items()), total
        if objective == "accuracy":
            return accuracy, trial.ebits_per_shot, trial.mean_duration_s
        if objective == "duration":
            return trial.mean_duration_s, accuracy
        return trial.candidate.cost, accuracy

    return min(trials, key=rank)
