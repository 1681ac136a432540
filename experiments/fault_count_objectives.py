"""Compares counts of faults with sampled rates, on codes whose logical errors cannot be listed.

    python -m experiments.fault_count_objectives

No count orders the plans of every code. See journal/planner-objective.md.
"""

import numpy as np

from qpunet.circuit import codes
from qpunet.circuit.model import Circuit
from qpunet.circuit.parser import parse_circuit
from qpunet.compiler.cache import StageCache
from qpunet.error_model.sensitivities import propagate_sensitivities
from qpunet.estimation.prediction import build_prediction_model
from qpunet.planner.faults import describe_faults, find_rows
from qpunet.planner.planning_circuit import build_planning_circuit
from qpunet.planner.refinement.problem import Problem
from qpunet.planner.sampling import sample_errors
from qpunet.planner.search import Search
from qpunet.spec.configuration import Configuration, hash_circuit_text


def compute_counts(circuit: Circuit, problem: Problem) -> dict[str, float]:
    """Return each count for a distributed planning circuit."""
    model = build_prediction_model(circuit, propagate_sensitivities(circuit))
    table, detectors = problem.faults.table, model.list_detectors()
    is_native = table["is_native"][find_rows(table, describe_faults(model)["signature"])]
    weights = model.probabilities**0.6
    detector_weights = np.bincount(detectors.elements, np.repeat(weights, detectors.sizes))
    return {
        f"compound x{factor}": (model.probabilities * np.where(is_native, 1, factor)).sum()
        for factor in (1, 4, 8)
    } | {"weights": weights.sum(), "chains of two": (detector_weights**2).sum()}


def print_correlations(name: str, text: str, fidelity: float) -> None:
    """Print how each count's logarithm correlates with that of the rate, after one rung."""
    settings = {"network": {"qpu_count": 5}, "link": {"fidelity": fidelity}, "qpu": {"t2": 300}}
    source = {"circuit": {"digest": hash_circuit_text(text), "name": name}}
    cache = StageCache(None, hash_circuit_text(text))
    problem = Problem(build_planning_circuit(parse_circuit(text), "accuracy", cache))
    search, rows = Search(problem, Configuration.model_validate(settings | source), cache), []
    search.run_rungs(search.start_candidates(), [8], is_final=False)
    for trial in search.list_trials()[::2]:
        evaluation = search.builder.evaluate_candidate(trial.candidate, trial.options)
        error_count, shot_count = sample_errors(evaluation.distributed.circuit, 3)
        counts = compute_counts(evaluation.distributed.circuit, problem)
        rows.append([max(error_count, 0.5) / shot_count, *counts.values()])
    correlations = np.corrcoef(np.log(rows).T)[0, 1:].round(2).tolist()
    print(name, dict(zip(counts, correlations, strict=True)))


if __name__ == "__main__":
    for code_name, code, link_fidelity in (
        ("bicycle", codes.build_bicycle_code(), 0.985),
        ("colour", codes.build_color_code(7), 0.98),
    ):
        memory = codes.generate_code_memory(code, 3, 0.0005, basis="X")
        print_correlations(code_name, memory, link_fidelity)
