"""Ranks candidates after their pilot runs, by integer scores. Lower is better."""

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
_REGRET_WEIGHT = 2
"""What a logical class counts in addition where it is worse than under a fixed strategy."""


@dataclass(frozen=True)
class Trial:
    """A candidate with its pilot run.

    Attributes:
        fault_score: `compute_logarithm` of the weighted number of faults in a shot.
        class_scores: `compute_logarithm` of each logical class's sum in `path_model`.
        violation: why the trial exceeds the budget, or None.
    """

    candidate: Candidate
    options: ScheduleOptions
    evaluation: Evaluation
    fault_score: int
    class_scores: list[int]
    violation: str | None


def _count_pair_faults(evaluation: Evaluation) -> float:
    faults = evaluation.expected_faults
    return faults["pair_infidelity"] + faults["protocol"]


def score_faults(candidate: Candidate, evaluation: Evaluation) -> int:
    """Return `Trial.fault_score`."""
    new_share = candidate.fault_counts[:, NEW_FAULT].sum() / max(candidate.pair_count, 1)
    new_faults = (_NEW_FAULT_WEIGHT - 1) * new_share * _count_pair_faults(evaluation)
    return compute_logarithm(sum(evaluation.expected_faults.values()) + new_faults + 1e-9)


def score_classes(candidate: Candidate, evaluation: Evaluation, noise: EdgeNoise) -> list[int]:
    """Return `Trial.class_scores`. Pairs that the router added raise every pair's probability."""
    if not len(candidate.edges):
        return []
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
    return [int(compute_logarithm(total) * exponent) for total in totals.tolist() if total > 0]


def select_trial(trials: list[Trial], objective: str) -> Trial:
    """Return the best of `trials` for `objective`; among equals, the first.

    For accuracy, that is the lowest geometric mean over the logical classes, where all trials have
    them, and it must not rest on making one class worse than a fixed strategy does.
    """
    has_classes = len({len(trial.class_scores) for trial in trials}) == 1
    fixed = [trial.class_scores for trial in trials if trial.candidate.strategy.is_fixed]
    best_scores = [min(scores) for scores in zip(*fixed, strict=False)]

    def rank(trial: Trial) -> tuple[Any, ...]:
        pilot, accuracy = trial.evaluation.pilot, trial.fault_score
        if has_classes:
            pairs = zip(trial.class_scores, best_scores, strict=False)
            regret = sum(max(score - best, 0) for score, best in pairs)
            accuracy += sum(trial.class_scores) + _REGRET_WEIGHT * regret
        if objective == "accuracy":
            return accuracy, pilot.ebits_per_shot, pilot.mean_duration_s
        if objective == "duration":
            return pilot.mean_duration_s, accuracy
        return trial.candidate.cost, accuracy

    return min(trials, key=rank)
