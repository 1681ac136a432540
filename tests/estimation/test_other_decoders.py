"""Estimates with a decoder that sees both bases, or that is too slow."""

import numpy as np
import pytest
from scipy.stats import binom

from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.decoding import cost
from qpunet.simulation.estimation.late_timelines import _find_unbounded_faults, _has_small_path_gain
from qpunet.simulation.estimation.model_file import write_uncut_model
from qpunet.simulation.estimation.runs import Estimator
from qpunet.simulation.estimation.sampler import Sampler
from qpunet.support.errors import RefusalError
from tests.support.decoding import generate_memory

NAME = "matching-correlated"


def test_planted_paths_have_the_y_errors_too(tmp_path):
    """Otherwise they bound no wait, and the search for late pairs follows every one."""
    write_uncut_model(parse_circuit(generate_memory(distance=5, noise=1e-4)), NAME, tmp_path)
    sampler = Estimator(tmp_path).sampler
    model, nodes = sampler.model, sampler.model.list_bits(0, sampler.model.node_count)
    is_matched = nodes.elements < sampler.decoder_model["node_ranges"][1]
    expected = (nodes.count_marked(is_matched) > 0) & (model.intensities > 0)
    assert set(sampler.planter.list_path_faults()) == set(expected.nonzero()[0])


@pytest.mark.parametrize(
    ("shot_s", "rounds", "message"), [(0.2, 20, "for each run"), (0.012, 200, "to test each of")]
)
def test_refusal_comes_early(shot_s, rounds, message, tmp_path, monkeypatch):
    text, shot_counts = generate_memory(distance=5, rounds=rounds, noise=2e-4), []
    node_s = shot_s / (24 * rounds)
    monkeypatch.setitem(cost._LAWS, NAME, cost._Law(0, 0, 1, node_s=node_s))
    classify_shots = Sampler.classify_shots

    def count_shots(sampler, shots):
        shot_counts.append(shots.shot_count)
        return classify_shots(sampler, shots)

    monkeypatch.setattr(Sampler, "classify_shots", count_shots)
    with pytest.raises(RefusalError, match=f'"{NAME}" would take .* {message}'):
        write_uncut_model(parse_circuit(text), NAME, tmp_path)
    assert 0 < sum(shot_counts) * shot_s < 60


@pytest.mark.parametrize("decoder_name", ["matching", NAME])
def test_saturated_faults_do_not_make_a_small_code_too_slow(decoder_name, tmp_path):
    """A failure needs one of the two reliable qubits, and five of the nine others."""
    lines = ["X_ERROR(0.01) 1 2 3 4 5 6 7 8 9\nX_ERROR(1e-12) 0 10\nM 0 1 2 3 4 5 6 7 8 9 10"]
    lines += [f"DETECTOR rec[-{index}] rec[-{index + 1}]" for index in range(1, 11)]
    circuit = parse_circuit("\n".join([*lines, "OBSERVABLE_INCLUDE(0) rec[-5]"]))
    write_uncut_model(circuit, decoder_name, tmp_path)
    estimator = Estimator(tmp_path)
    rate = sum(estimator.execute_run(1, index).rate for index in range(4)) / 4
    assert rate / (2e-12 * binom.sf(4, 9, 0.01)) == pytest.approx(1, abs=0.2)


def test_faults_of_the_other_basis_need_a_stratum_only_if_they_can_mislead_many_paths(tmp_path):
    write_uncut_model(parse_circuit(generate_memory(distance=5, noise=1e-3)), NAME, tmp_path)
    sampler = Estimator(tmp_path).sampler
    is_other = (sampler.model.intensities > 0) & ~_find_unbounded_faults(sampler)
    is_other[sampler.planter.list_path_faults()] = False
    is_central = np.arange(len(is_other)) == np.flatnonzero(is_other)[is_other.sum() // 2]
    assert _has_small_path_gain(sampler, sampler.model.intensities + 1e-3 * is_central)
    assert not _has_small_path_gain(sampler, sampler.model.intensities + 1e-2 * is_other)
