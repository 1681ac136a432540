import dataclasses
import itertools
import math
import subprocess
import sys
from pathlib import Path

import numpy as np
import pymatching
import pytest
import sinter
import stim

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.compiler.export import format_circuit, get_export_record_indices
from tests.support.decoding import sample_shots, tally_shots
from tests.support.distributions import (
    assert_rate,
    assert_same_distribution,
    assert_same_support,
    sample_measurements,
)
from tests.support.random_circuits import generate_mirror_circuit, generate_random_circuit
from tests.support.simulation import compile_text

MODEL_READERS = ["api", "flatten_loops", "flattened", "command", "command --fold_loops"]


def read_error_model(text, reader):
    """Return Stim's error model of `text`, from one of the ways to get it."""
    if reader.startswith("command"):
        command = [Path(sys.executable).with_name("stim"), "analyze_errors", *reader.split()[1:]]
        command += ["--decompose_errors", "--approximate_disjoint_errors"]
        return stim.DetectorErrorModel(subprocess.check_output(command, input=text, text=True))
    circuit = stim.Circuit(text).flattened() if "flattened" in reader else stim.Circuit(text)
    return circuit.detector_error_model(
        decompose_errors="undecomposed" not in reader,
        approximate_disjoint_errors=True,
        flatten_loops=reader == "flatten_loops",
    )


def count_errors(text, reader, shots):
    predictions = pymatching.Matching(read_error_model(text, reader)).decode_batch(shots.detectors)
    return (predictions != shots.observables).any(axis=1).sum()


def round_trip(text):
    return format_circuit(parse_circuit(text), keeps_labels=True)


def get_error_probabilities(text):
    error_model = stim.Circuit(text).detector_error_model(
        approximate_disjoint_errors=True, flatten_loops=True
    )
    errors = (instruction for instruction in error_model if instruction.type == "error")
    return {str(error.targets_copy()): error.args_copy()[0] for error in errors}


@pytest.mark.parametrize("noise", ["none", "certain"])
@pytest.mark.parametrize("seed", range(40))
def test_round_trip_keeps_outcomes_and_annotations_exactly(seed, noise):
    text = generate_random_circuit(seed, instruction_count=100, noise=noise)
    exported = round_trip(text)
    samples = sample_measurements(text, 400)
    assert_same_support(sample_measurements(exported, 400, seed=1), samples)
    actual, expected = (
        stim.Circuit(source)
        .compile_m2d_converter(skip_reference_sample=True)
        .convert(measurements=samples, append_observables=True)
        for source in (exported, text)
    )
    np.testing.assert_array_equal(actual, expected)


@pytest.mark.parametrize("seed", range(5))
def test_round_trip_keeps_noisy_distribution(seed):
    text = generate_random_circuit(seed, instruction_count=100)
    assert_same_distribution(sample_measurements(round_trip(text), 20_000, seed=1), text)


@pytest.mark.parametrize(
    "text",
    [generate_mirror_circuit(seed) for seed in range(20)]
    + [
        generate_circuit_text(generator, 5, 4, 0.00123456789012)
        for generator in ("surface_code:rotated_memory_x", "color_code:memory_xyz")
    ]
    + [
        "RY 0\nOBSERVABLE_INCLUDE(1) Y0 Z3\nDEPOLARIZE2(0.1) 0 3\nOBSERVABLE_INCLUDE(1) Y0\n"
        "M(0.01) 3\nOBSERVABLE_INCLUDE(1) rec[-1]"
    ],
    ids=lambda text: f"{len(text)}_characters",
)
def test_round_trip_keeps_error_model(text):
    expected = get_error_probabilities(text)
    assert expected
    assert get_error_probabilities(round_trip(text)) == pytest.approx(expected, rel=1e-12)


def test_lines_are_merged_and_use_the_cheapest_channel():
    text = """
        PAULI_CHANNEL_1(0.1234567890123, 0, 0) 5
        X_ERROR(0.1234567890123) 7
        PAULI_CHANNEL_1(0.01, 0.01, 0.01) 5
        DEPOLARIZE2(0.001) 5 7
        E(0.25) X5
        E(0.25) X5
        M 5
        DETECTOR rec[-1]
        M 7
        H 5
        DETECTOR rec[-1] rec[-2]
        OBSERVABLE_INCLUDE(0)
    """
    assert round_trip(text).splitlines() == [
        "X_ERROR(0.1234567890123) 5 7",
        "DEPOLARIZE1(0.03) 5",
        "DEPOLARIZE2(0.001) 5 7",
        "E(0.25) X5",
        "E(0.25) X5",
        "M 5 7",
        "DETECTOR rec[-2]",
        "DETECTOR rec[-2] rec[-1]",
        "H 5",
        "OBSERVABLE_INCLUDE(0)",
    ]


def test_empty_circuit():
    assert stim.Circuit(round_trip("")) == stim.Circuit()


def replace_identity_gates(circuit, replacements):
    """Replace each I gate of `circuit` by the next (kind, code, a, b) of `replacements`."""
    operations = circuit.operations.copy()
    indices = np.flatnonzero((operations["kind"] == model.GATE1) & (operations["code"] == 0))
    for index, (kind, code, a, b) in zip(indices, replacements, strict=True):
        operations[index] = (kind, code, model.INSTANT, 0, a, b, -1)
    return dataclasses.replace(circuit, operations=operations)


def test_pair_is_a_bell_state_and_transfer_moves_it():
    circuit = parse_circuit("H 0 1\nI 0 0\nMPP X0*X2 Z0*Z2")
    circuit = replace_identity_gates(circuit, [(model.PAIR, 0, 0, 1), (model.TRANSFER, 0, 1, 2)])
    assert not sample_measurements(format_circuit(circuit), 100).any()


def test_noise_copy_flips_copies_with_their_root():
    circuit = parse_circuit(
        "RY 0\nHERALDED_PAULI_CHANNEL_1(0, 0.1, 0.3, 0.1) 0\nI 0 0\nMY 0\nM 1 2"
    )
    copies = [(model.NOISE_COPY, model.PAULI_Y, copy, 0) for copy in (1, 2)]
    samples = sample_measurements(format_circuit(replace_identity_gates(circuit, copies)), 10_000)
    assert_rate(samples[:, 0], 0.5)
    assert_rate(samples[:, 1], 0.2)
    assert (samples[:, 2:] == samples[:, 1:2]).all()


def test_records_out_of_index_order_are_mapped():
    circuit = parse_circuit("X 1\nM 0 1\nDETECTOR rec[-2]")
    operations = circuit.operations.take([0, 2, 1])
    circuit = dataclasses.replace(circuit, operations=operations)
    assert get_export_record_indices(circuit).tolist() == [1, 0]
    assert format_circuit(circuit) == "X 1\nM 1 0\nDETECTOR rec[-1]\n"


def test_pymatching_on_stims_model_of_an_export_matches_the_built_in_decoder():
    text = generate_circuit_text("surface_code:rotated_memory_z", 3, 3, 0.001)
    plan = {"partition": "random", "remote_gate": "gate", "packing": "full"}
    export = compile_text(text, {"network": {"qpu_count": 3}, "plan": plan}).export()
    error_model = stim.Circuit(export).detector_error_model(
        decompose_errors=True, approximate_disjoint_errors=True
    )
    shots = sample_shots(export, 50_000)
    predictions = pymatching.Matching(error_model).decode_batch(shots.detectors)
    assert (predictions != shots.observables).sum() < 1.15 * tally_shots(
        export, "matching", shots
    ).errors


@pytest.mark.parametrize(
    ("generator", "distance"),
    [
        ("surface_code:rotated_memory_x", 2),
        ("toric_code:memory_z", 2),
        ("color_code:memory_xyz", 3),
    ],
)
def test_leading_faults_change_only_the_order_of_the_error_model(generator, distance):
    text = generate_circuit_text(generator, distance, 3, 0.001)
    plan = {"partition": "random", "remote_gate": "gate", "packing": "full"}
    compiled = compile_text(text, {"network": {"qpu_count": 3}, "plan": plan})
    export, unordered = compiled.export(), compiled.export(should_order_faults=False)
    unordered = "DETECTOR\nDETECTOR\n" + unordered
    expected = get_error_probabilities(unordered)
    for source in (export.replace("[fault_order]", ""), round_trip(export)):
        probabilities = get_error_probabilities(source)
        targets = probabilities.keys() | expected.keys()
        assert {x: probabilities.get(x, 0) for x in targets} == pytest.approx(
            {x: expected.get(x, 0) for x in targets}, rel=1e-9
        )
    shots = sample_shots(export, 10_000)
    error_count = count_errors(export, "api", shots)
    assert 2 * error_count < count_errors(unordered, "api", shots)
    for reader in MODEL_READERS:
        assert count_errors(export, reader, shots) == pytest.approx(error_count, rel=0.05), reader


def export_parity_circuit(first_probability, second_probability, detector_count):
    """Both errors flip all detectors, and only that of qubit 1 flips the observable."""
    text = (
        f"R 0 1\nCX 0 1\nX_ERROR({first_probability}) 0\nX_ERROR({second_probability}) 1\n"
        + "M 0 1\n"
        + "DETECTOR rec[-1] rec[-2]\n" * detector_count
        + "OBSERVABLE_INCLUDE(0) rec[-1]"
    )
    link, qpu = {"fidelity": 1, "memory_t2": math.inf}, {"t2": math.inf, "protocol_error": 0}
    return compile_text(text, {"network": {"qpu_count": 2}, "link": link, "qpu": qpu}).export()


@pytest.mark.parametrize(
    "reader",
    [
        *MODEL_READERS,
        "undecomposed",
        pytest.param(
            "undecomposed and flattened",
            marks=pytest.mark.xfail(
                reason="Stim lists an edge without observables first",
                strict=True,
                raises=AssertionError,
            ),
        ),
    ],
)
def test_pymatching_fails_only_on_the_unlikelier_of_parallel_faults(reader):
    for probabilities, detector_count in itertools.product([(0.01, 0.2), (0.2, 0.01)], (1, 2)):
        export = export_parity_circuit(*probabilities, detector_count)
        error_count = count_errors(export, reader, sample_shots(export, 50_000))
        assert error_count == pytest.approx(500, rel=0.2)


def test_sinter_decodes_a_flattened_export():
    task = sinter.Task(circuit=stim.Circuit(export_parity_circuit(0.01, 0.2, 1)).flattened())
    [statistics] = sinter.collect(
        num_workers=1, tasks=[task], decoders=["pymatching"], max_shots=100_000
    )
    assert statistics.errors == pytest.approx(1000, rel=0.25)  # 8 standard deviations.


def test_export_without_parallel_edges_has_no_leading_faults():
    text = generate_circuit_text("surface_code:rotated_memory_z", 3, 3, 0.001)
    plan = {"partition": "graph", "remote_gate": "gate", "packing": "none"}
    assert (
        "fault_order"
        not in compile_text(text, {"network": {"qpu_count": 3}, "plan": plan}).export()
    )
