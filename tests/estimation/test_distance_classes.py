"""Splitting alone must find a hidden code, because planted paths do not reach a large one."""

import numpy as np
import pytest

from benchmarks.estimation.exact_rates import build_repetition_codes
from qpunet.circuit.generators import generate_circuit_text
from qpunet.circuit.parser import parse_circuit
from qpunet.estimation.model_file import write_uncut_model
from qpunet.estimation.path_graph import measure_fault_distances
from qpunet.estimation.runs import Estimator
from tests.support.estimates import finish_estimate


def load_estimator(text, directory):
    write_uncut_model(parse_circuit(text), "matching", directory)
    return Estimator(directory)


@pytest.mark.parametrize(
    ("codes", "is_ring", "joining_fault"),
    [
        ([(31, 0.04), (13, 0.006)], False, ""),
        ([(31, 0.04), (13, 0.006)], True, ""),
        ([(45, 0.09), (13, 0.01)], False, "E(1e-9) X0 X45\n"),
        # Each code has about a third of the rate, which no other class may count again.
        ([(31, 0.141), (21, 0.093), (13, 0.0435)], False, ""),
    ],
)
def test_splitting_counts_each_code_once(codes, is_ring, joining_fault, tmp_path):
    text, expected_rate = build_repetition_codes(*codes, has_one_observable=True, is_ring=is_ring)
    estimator = load_estimator(joining_fault + text, tmp_path)
    estimator.settings = estimator.settings._replace(planted_count=0, chain_count=0)
    estimate, _ = finish_estimate(estimator, 1, 1.2)
    assert estimate["logical_error_rate"] == pytest.approx(expected_rate, rel=0.25, abs=0)


def test_faults_have_the_distance_of_their_own_code(tmp_path):
    generator = "surface_code:rotated_memory_x"
    text = "\n".join(generate_circuit_text(generator, distance, 2, 1e-3) for distance in (3, 7))
    distances = measure_fault_distances(load_estimator(text, tmp_path).sampler.model)
    assert set(np.unique(distances).tolist()) - {0} == {3, 7}
