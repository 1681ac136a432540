"""The Poisson form of a circuit's noise against Stim's samples of the circuit."""

import itertools

import numpy as np
import pytest
import stim

from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.estimation.fault_model import INDEPENDENT, build_fault_model
from qpunet.simulation.estimation.random_numbers import (
    compute_hazard,
    compute_log,
    create_generator,
)
from qpunet.simulation.estimation.shots import (
    build_hop_table,
    build_noise,
    change_shots,
    compute_rows,
    draw_shots,
)
from tests.support.distributions import assert_same_rates, compute_parities

SHOT_COUNT = 100_000


def build_bell_test(noise):
    """Return a circuit whose detectors reveal every Pauli error on qubits 0 and 1."""
    record_count = stim.Circuit(noise).num_measurements + 4
    detectors = (f"DETECTOR rec[{-1 - index}]" for index in range(record_count))
    lines = ["H 0 1", "CX 0 2 1 3", noise, "CX 0 2 1 3", "H 0 1", "M 0 1 2 3", *detectors]
    return "\n".join([*lines, "OBSERVABLE_INCLUDE(0) rec[-1]"])


def build_model(text):
    circuit = parse_circuit(text)
    nodes = np.arange(len(circuit.detectors), dtype=np.int32)
    decoder_model = {"node_detectors": nodes, "target_flips": np.zeros(len(nodes) + 1, np.uint8)}
    return build_fault_model(circuit, decoder_model, nodes[:0], np.zeros(0, bool))[0]


@pytest.mark.parametrize(
    ("noise", "is_exclusive"),
    [
        ("DEPOLARIZE1(0.3) 0\nDEPOLARIZE2(0.4) 0 1", False),
        ("X_ERROR(0.95) 0\nZ_ERROR(1) 1\nM(0.2) 4", False),
        ("PAULI_CHANNEL_1(0.2, 0, 0.3) 0 1", True),
        ("PAULI_CHANNEL_2(0.1, 0, 0, 0.2, 0, 0, 0.6, 0, 0, 0, 0, 0, 0, 0, 0.05) 0 1", True),
        ("E(0.3) X0 Z1\nELSE_CORRELATED_ERROR(0.4) Y1\nELSE_CORRELATED_ERROR(0.2) X0", True),
        ("E(0.3) X4\nELSE_CORRELATED_ERROR(0.4) Y1\nELSE_CORRELATED_ERROR(1) X0\nE(0.1) Z0", True),
        ("E(0.9) X0 X1\nELSE_CORRELATED_ERROR(0.5) Z0", True),
        ("HERALDED_ERASE(0.3) 0\nHERALDED_PAULI_CHANNEL_1(0.1, 0.2, 0, 0.1) 1", True),
        ("X_ERROR(0.5) 0\nDEPOLARIZE1(0.75) 1", True),
    ],
)
def test_faults_have_the_distribution_of_the_circuit(noise, is_exclusive):
    text = build_bell_test(noise)
    model, generator = build_model(text), create_generator(1)
    assert (model.site_starts != INDEPENDENT).any() == is_exclusive
    intensities = model.intensities[None].astype(np.float32)
    raised = build_noise(model, build_hop_table(model), intensities, 3.0)
    shots = draw_shots(generator, raised, np.zeros(SHOT_COUNT, np.int64))
    shots = change_shots(generator, raised, shots, (3.0, 0.5, 1.0), hop_probability=0.5)
    rows = compute_rows(model, shots.faults).view(np.uint8)
    samples = np.unpackbits(rows, axis=1, count=model.node_count, bitorder="little")
    expected = stim.Circuit(text).compile_detector_sampler(seed=1).sample(SHOT_COUNT)
    parities = np.array(list(itertools.product((0, 1), repeat=model.node_count)))
    assert_same_rates(compute_parities(samples, parities), compute_parities(expected, parities))


def test_unlikely_channel_keeps_its_precision():
    model = build_model(build_bell_test("DEPOLARIZE2(1.5e-14) 0 1"))
    np.testing.assert_allclose(model.intensities, [1e-15] * 15, rtol=1e-10)


def test_logarithms_agree_with_numpy():
    values = np.geomspace(1e-200, 0.999, 2000)
    np.testing.assert_allclose([*map(compute_log, values)], np.log(values), rtol=1e-14)
    np.testing.assert_allclose([*map(compute_hazard, values)], -np.log1p(-values), rtol=1e-14)
