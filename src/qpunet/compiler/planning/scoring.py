"""Ranks candidates after their pilot runs, by integer scores. Lower is better."""

import math
from dataclasses import dataclass
from typing import Any

from qpunet.compiler.evaluation import Evaluation
from qpunet.compiler.planning.candidates import Candidate
from qpunet.compiler.planning.cooling import compute_logarithm
from qpunet.compiler.planning.path_graph import FIRST_EDGE, NEW_FAULT
from qpunet.compiler.planning.path_model import EdgeNoise, sum_walks
from qpunet.compiler.schedule import ScheduleOptions

_NEW_FAULT_WEIGHT = 8
"""How many ordinary faults a new one counts as; see `signatures`."""
_DISTANCE_LOSS = 1.3
"""The share of the distance that is lost for each new fault per remote gate."""
_CLASS_WEIGHT = 2
_REGRET_WEIGHT = 8
"""The weight of being worse than a fixed strategy in what the circuit measures."""


@dataclass(frozen=True)
class Trial:
    """A candidate with its pilot run.

    Attributes:
        fault_score: `compute_logarithm` of the weighted number of faults in a shot.
        class_scores: `compute_logarithm` of the sums of `path_model`: the mean over "all" logical
            classes, and the total that flips a "measured" observable, where they exist.
        violation: why the trial exceeds the budget, or None.
    """

    candidate: Candidate
    options: ScheduleOptions
    evaluation: Evaluation
    fault_score: int
    class_scores: dict[str, int]
    violation: str | None


def _count_pair_faults(evaluation: Evaluation) -> float:
    faults = evaluation.expected_faults
    return faults["pair_infidelity"] + faults["protocol"]


def score_faults(candidate: Candidate, evaluation: Evaluation) -> int:
    """Return `Trial.fault_score`."""
    new_share = candidate.fault_counts[:, NEW_FAULT].sum() / max(candidate.pair_count, 1)
    new_faults = (_NEW_FAULT_WEIGHT - 1) * new_share * _count_pair_faults(evaluation)
    return compute_logarithm(sum(evaluation.expected_faults.values()) + new_faults + 1e-9)


def score_classes(candidate: Candidate, evaluation: Evaluation, noise: EdgeNoise) -> dict[str, int]:
    """Return `Trial.class_scores`. Pairs that the router added raise every pair's probability."""
    if not len(candidate.edges):
        return {}
    flips, phases = candidate.fault_counts[:, FIRST_EDGE:] / candidate.period_count
    pair_count = max(int(candidate.fault_counts[0].sum()), 1)
    # Each part is in two of a pair's three errors. Ageing is mostly dephasing.
    part_probability = _count_pair_faults(evaluation) * 2 / (3 * pair_count)
    probabilities = (
        noise.compute_probabilities(candidate.edges)
        + (flips + phases) * part_probability
        + phases * (evaluation.expected_faults["pair_ageing"] / pair_count)
    )
    totals, _ = sum_walks(candidate.edges, probabilities)
    # A new fault is a shortcut that the graph lacks: it lowers the distance, which is the exponent.
    remote_gate_count = max(evaluation.protocols.remote_gate_count, 1)
    new_share = candidate.fault_counts[:, NEW_FAULT].sum() / remote_gate_count
    exponent = max(1 - _DISTANCE_LOSS * new_share * min(100 * part_probability, 1), 0.5)
    logarithms = [compute_logarithm(total) for total in totals.tolist() if total]
    scores = {"all": sum(logarithms) // max(len(logarithms), 1)}
    measured_edges = candidate.edges.copy()
    measured_edges["label"] = measured_edges["observables"]
    if total := math.fsum(sum_walks(measured_edges, probabilities)[0].tolist()):
        scores["measured"] = compute_logarithm(total)
    return {name: int(score * exponent) for name, score in scores.items()}


def select_trial(trials: list[Trial], objective: str) -> Trial:
    """Return the best of `trials` for `objective`; among equals, the first.

    For accuracy, that is the lowest geometric mean over all logical classes, measured or not,
    unless it makes the measured ones worse than a fixed strategy does. Circuits without a path
    graph are ranked by their number of faults.
    """
    fixed_scores = [
        trial.class_scores["measured"]
        for trial in trials
        if trial.candidate.strategy.is_reference and "measured" in trial.class_scores
    ]

    def rank(trial: Trial) -> tuple[Any, ...]:
        pilot, scores = trial.evaluation.pilot, trial.class_scores
        accuracy = trial.fault_score + _CLASS_WEIGHT * scores.get("all", 0)
        if fixed_scores and "measured" in scores:
            accuracy += _REGRET_WEIGHT * max(scores["measured"] - min(fixed_scores), 0)
        if objective == "accuracy":
            return accuracy, pilot.ebits_per_shot, pilot.mean_duration_s
        if objective == "duration":
            return pilot.mean_duration_s, accuracy
        return trial.candidate.cost, accuracy

    return min(trials, key=rank)
