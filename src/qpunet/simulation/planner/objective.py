"""The one number by which the search compares piloted plans. Lower is better."""

import math

import numpy as np

from qpunet.simulation.compiler.evaluation import Evaluation
from qpunet.simulation.error_model.sensitivities import propagate_sensitivities
from qpunet.simulation.estimation.prediction import build_prediction_model, count_logical_errors
from qpunet.simulation.estimation.prediction_walks import compute_weight
from qpunet.simulation.planner.erasures import remove_heralds
from qpunet.simulation.planner.faults import PairFaultModel, describe_faults, find_rows
from qpunet.simulation.planner.logical_errors import LogicalErrors
from qpunet.support.errors import RefusalError

COMPOUND_FAULT_WEIGHT = 4
"""How many faults a compound one counts as without a prediction, for the distance it costs."""
_MAX_SOURCE_WORK = 200_000


def compute_objective(objective: str, evaluation: Evaluation, faults: PairFaultModel) -> float:
    """Return the value of `plan.objective` for the evaluation of a planning circuit.

    For `accuracy` and `measured` it is the predicted number of logical errors. Without
    a prediction, it is the expected number of faults.
    """
    if objective == "ebits":
        return evaluation.pilot.ebits_per_shot
    if objective == "duration":
        return evaluation.pilot.mean_duration_s
    if len(faults.table) == 1:
        return sum(evaluation.expected_faults.values())
    circuit = evaluation.distributed.circuit if faults.edges else remove_heralds(evaluation)
    try:
        model = build_prediction_model(circuit, propagate_sensitivities(circuit))
        if faults.edges and faults.has_graph:
            # The predictor's observables beyond 64 share the classes of the first.
            distances = {
                index: distance
                for first, distance in faults.edges.predictor.distances.items()
                for index in range(first, model.observable_count, 64)
            }
            walks = faults.select_walks(evaluation.hardware)
            return count_logical_errors(model, distances, _MAX_SOURCE_WORK, walks)
    except RefusalError:
        return math.inf  # The plan alone makes the error model too large, or no graph.
    if faults.edges:
        errors = LogicalErrors(model, weights := compute_weight(model.probabilities))
        # A search that finds no logical error must not make a plan look perfect.
        return (errors.count_errors(weights) or math.inf) + float(
            model.probabilities[errors.is_undetectable].sum()
        )
    rows = find_rows(faults.table, describe_faults(model)["signature"])
    weights = np.where(faults.table["is_native"][rows], 1, COMPOUND_FAULT_WEIGHT)
    failure_count = evaluation.expected_faults.get("qpu_failure", 0)
    return float((model.probabilities * weights).sum()) + failure_count
