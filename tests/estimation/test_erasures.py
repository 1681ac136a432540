"""Heralded erasure, whose cases exclude each other, against the rates of the optimal decoder."""

import numpy as np
import pytest
from scipy.stats import binom

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.estimation.model_file import write_uncut_model
from qpunet.simulation.estimation.random_numbers import create_generator
from qpunet.simulation.estimation.runs import Estimator
from qpunet.simulation.estimation.shots import (
    build_hop_table,
    build_noise,
    compute_rows,
    draw_shots,
)
from qpunet.support.errors import RefusalError
from tests.estimation.test_fault_model import build_bell_test, build_model
from tests.support.estimates import check_first_runs, create_estimator
from tests.support.simulation import compile_text


def build_erasure_codes(*codes):
    """Return Stim text and its rate. Each repetition code is (distance, erasure, flip)."""
    lines, stop, rate = [], 0, 0.0
    for distance, erasure, flip in codes:
        qubits, stop = " ".join(map(str, range(stop, stop + distance))), stop + distance
        lines += [f"X_ERROR({flip}) {qubits}"] * (flip > 0)
        if erasure:
            lines.append(f"HERALDED_ERASE({erasure}) {qubits}")
            lines += [f"DETECTOR rec[{index}]" for index in range(-distance, 0)]
        lines += [f"M {qubits}", "OBSERVABLE_INCLUDE(0) rec[-1]"]
        lines += [f"DETECTOR rec[{index}] rec[{index + 1}]" for index in range(-distance, -1)]
        kept = np.arange(distance + 1)
        failures = (binom.sf(kept // 2, kept, flip) + binom.sf((kept - 1) // 2, kept, flip)) / 2
        rate += binom.pmf(kept, distance, 1 - erasure) @ failures
    return "\n".join(lines), rate


@pytest.mark.parametrize(
    ("noise", "flip_rate"),
    [
        ("HERALDED_ERASE(0.01) 0", 0.49),
        ("HERALDED_ERASE(0.9) 0", 0.5),
        ("HERALDED_ERASE(1) 0", 0.5),
        ("HERALDED_PAULI_CHANNEL_1(0.1, 1e-6, 1e-6, 1e-6) 0", 0.49 * 0.9),
        ("E(0.4) X1\nELSE_CORRELATED_ERROR(0.6666) X1 Y0", 0.5),
    ],
)
def test_saturated_noise_erases_a_qubit_and_raises_all_cases_equally(noise, flip_rate):
    """Detectors 1 and 3 show the flips of qubit 0. Detector 4 is the herald, or else 0 the flag."""
    model = build_model(build_bell_test(noise))
    intensities = model.intensities[None].astype(np.float32)
    raised = build_noise(model, build_hop_table(model), intensities, 1e12)
    shots = draw_shots(create_generator(1), raised, np.zeros(10_000, np.int64))
    rows = compute_rows(model, shots.faults).view(np.uint8)
    rates = np.unpackbits(rows, axis=1, count=model.node_count, bitorder="little").mean(axis=0)
    assert rates[4 if "HERALDED" in noise else 0] > 0.97
    assert rates[[1, 3]] == pytest.approx([flip_rate] * 2, abs=0.02)


@pytest.mark.parametrize(
    "codes",
    [
        [(45, 0.6, 0), (9, 0, 1e-3)],
        [(21, 0.3, 1e-3)],
        [(61, 0.7, 0)],
        [(3, 1e-4, 0), (31, 0, 0.015)],
    ],
    ids=["beside a small code", "with flips", "likelier than no erasure", "beside a large code"],
)
def test_erasure_code_has_the_rate_of_the_optimal_decoder(codes, tmp_path):
    text, expected_rate = build_erasure_codes(*codes)
    write_uncut_model(parse_circuit(text), "matching-correlated", tmp_path)
    check_first_runs(Estimator(tmp_path), expected_rate, 3)


def test_seam_of_often_erased_pairs_is_not_refused(tmp_path):
    """An enumeration of the erased pairs that hold a logical error gives the expected rate."""
    sections = {
        "network": {"qpu_count": 2, "data_qubits": 800, "comm_qubits": 30},
        "link": {"fidelity": 1, "memory_t2": "inf", "erasure_probability": 0.5},
        "qpu": {"t2": "inf", "protocol_error": 0},
        "plan": {"partition": "columns", "remote_gate": "gate", "packing": "none"},
    }
    text = generate_circuit_text("surface_code:rotated_memory_z", 25, 1, 0)
    check_first_runs(create_estimator(compile_text(text, sections), tmp_path), 4.72e-10, 3)


@pytest.mark.parametrize("has_logical_error", [False, True])
def test_rate_of_zero_is_claimed_only_without_a_logical_error(has_logical_error, tmp_path):
    """Even saturated noise flips too few of 3,001 qubits. One of them may have no noise."""
    text = build_erasure_codes((3001, 0, 1e-3))[0]
    if not has_logical_error:
        text = text.replace("X_ERROR(0.001) 0 ", "X_ERROR(0.001) ")
    reason = "a logical error exists" if has_logical_error else "no logical error exists"
    with pytest.raises(RefusalError, match=reason):
        write_uncut_model(parse_circuit(text), "matching", tmp_path)


def test_refused_pilot_of_a_small_erasure_code_refuses_the_estimate(tmp_path, monkeypatch):
    def refuse_pilot(_):
        raise RefusalError("the decoder is too slow")

    monkeypatch.setattr("qpunet.simulation.estimation.hidden_modes.choose_splitting", refuse_pilot)
    text, _ = build_erasure_codes((3, 1e-4, 1e-12), (21, 0, 0.003))
    with pytest.raises(RefusalError, match="too slow"):
        write_uncut_model(parse_circuit(text), "matching-correlated", tmp_path)
