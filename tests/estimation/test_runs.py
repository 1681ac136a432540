"""Whole estimates against closed forms and the simulator."""

import pytest

from benchmarks.estimation.exact_rates import (
    build_late_code,
    build_repetition_codes,
    build_waiting_code,
)
from qpunet.simulation.circuit.codes import build_bicycle_code, generate_code_memory
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.decoding.tally import Tallier
from qpunet.simulation.estimation.model_file import write_uncut_model
from qpunet.simulation.estimation.runs import Estimator
from qpunet.simulation.estimation.sampler import Sampler
from qpunet.support.arrays import map_arrays
from qpunet.support.errors import RefusalError
from tests.support.estimates import create_estimator, finish_estimate
from tests.support.simulation import IDEAL_NETWORK, compile_text, simulate_batch

NETWORK = IDEAL_NETWORK | {"network": {"qpu_count": 3}}


@pytest.mark.parametrize(
    ("codes", "options"),
    [
        ([(31, 0.04)], {}),
        ([(4, 1e-7)], {}),
        ([(7, 1e-3)] * 6, {}),
        # The short code dominates the rate, and the long one at raised noise.
        ([(15, 0.002), (3, 1e-6)], {"has_one_observable": True}),
        ([(25, 0.02), (11, 0.002), (3, 6e-8)], {"has_one_observable": True}),
        ([(15, 0.002), (5, 1e-4)], {"has_one_observable": True, "is_ring": True}),
    ],
)
def test_estimate_matches_closed_form(codes, options, tmp_path):
    text, expected_rate = build_repetition_codes(*codes, **options)
    estimate, _ = finish_estimate(create_estimator(compile_text(text, NETWORK), tmp_path), 1)
    assert estimate["state"] == "completed"
    assert estimate["logical_error_rate"] == pytest.approx(expected_rate, rel=0.1, abs=0)


def test_postselection_divides_by_the_kept_shots(tmp_path):
    # Beside the code of distance 3, one more detector discards 30% of the shots.
    text = build_repetition_codes((3, 1e-4))[0] + "\nX_ERROR(0.3) 3\nM 3\nDETECTOR rec[-1]"
    compiled = compile_text(text, NETWORK, {"postselected_detectors": "all"})
    estimate, _ = finish_estimate(create_estimator(compiled, tmp_path), 1)
    assert estimate["logical_error_rate"] == pytest.approx(1e-12, rel=0.1, abs=0)


def test_repeated_pilot_stops_at_its_fault_limit(tmp_path, monkeypatch):
    fault_counts, classify_shots = [], Sampler.classify_shots

    def count_faults(sampler, shots):
        fault_counts.append(len(shots.faults.elements))
        return classify_shots(sampler, shots)

    monkeypatch.setattr(Sampler, "classify_shots", count_faults)
    monkeypatch.setattr("qpunet.simulation.estimation.settings._MAX_RETRY_FAULT_COUNT", 10_000)
    text = "X_ERROR(0.01) 0\nM 0 1 2\nDETECTOR rec[-3]\nOBSERVABLE_INCLUDE(0) rec[-3]"
    with pytest.raises(RefusalError, match="either no shot can fail"):
        create_estimator(compile_text(text, NETWORK, {"postselected_detectors": "all"}), tmp_path)
    assert sum(fault_counts) < 100_000


def test_each_shot_has_its_own_waits(tmp_path):
    """The mean wait would give a rate 106 times lower."""
    text, sections, expected_rate = build_waiting_code(9, 20)
    estimate, _ = finish_estimate(create_estimator(compile_text(text, sections), tmp_path), 1, 1.15)
    assert estimate["logical_error_rate"] == pytest.approx(expected_rate, rel=0.25, abs=0)


def test_fully_dephased_qubits_leave_the_rate_of_rare_failures_unchanged(tmp_path):
    """Each of qubits 3 to 5 idles for 1e12 times T2, and its detector corrects its observable."""
    text, expected_rate = build_repetition_codes((3, 1e-4))
    for qubit in (3, 4, 5):
        text += f"\nRX {qubit}\nI[delay=1000s] {qubit}\nMX {qubit}"
        text += f"\nDETECTOR rec[-1]\nOBSERVABLE_INCLUDE({qubit - 2}) rec[-1]"
    compiled = compile_text(text, NETWORK, {"qpu": {"t2": 1e-9}, "decoder": "matching"})
    estimate, _ = finish_estimate(create_estimator(compiled, tmp_path), 1, 1.15)
    assert estimate["logical_error_rate"] == pytest.approx(expected_rate, rel=0.25, abs=0)


@pytest.mark.parametrize(
    "sections",
    [
        {"qpu": {"t1": 6, "t2": 8}, "link": {"memory_t1": 2, "memory_t2": 3}},
        {
            "decoder": "pymatching-correlated",
            "network": {"topology": "line"},
            "link": {"fidelity": 0.87, "pair_bias": [1, 0, 2], "purification_rounds": 1},
        },
    ],
    ids=["relaxation", "repeaters"],
)
def test_estimate_matches_the_simulator(sections, tmp_path):
    text = generate_circuit_text("surface_code:rotated_memory_x", 3, 2, 1e-4)
    plan = {
        "plan": {"partition": "contiguous", "remote_gate": "gate"},
        "network": {"data_qubits": 6},
    }
    compiled = compile_text(text, NETWORK, plan, sections)
    estimate, _ = finish_estimate(create_estimator(compiled, tmp_path), 1, 1.1)
    batch = simulate_batch(compiled, 1 << 19)
    tallier = Tallier(batch.readout, map_arrays(tmp_path / "decoder.bin"))
    errors = tallier.tally(batch.records, batch.shot_count).errors
    assert errors > 500
    assert estimate["logical_error_rate"] == pytest.approx(errors / batch.shot_count, rel=0.2)


def test_run_depends_only_on_key_and_index(tmp_path):
    compiled = compile_text(build_repetition_codes((5, 0.001))[0], NETWORK)
    estimator = create_estimator(compiled, tmp_path)
    runs = [estimator.execute_run(*arguments) for arguments in ((1, 0), (2, 0), (1, 1))]
    assert len(set(runs)) == 3
    assert Estimator(tmp_path).execute_run(1, 1) == runs[2]


@pytest.mark.parametrize(
    ("text", "reason"),
    [
        ("X_ERROR(0.1) 0\nM 0", "no observable"),
        (build_repetition_codes((41, 0.05))[0], "nearly every shot is discarded"),
        ("M 0\nDETECTOR rec[-1]\nOBSERVABLE_INCLUDE(0) rec[-1]", "no shot fails"),
        ("Z_ERROR(0.1) 0\nM 0\nOBSERVABLE_INCLUDE(0) rec[-1]", "no shot fails"),
    ],
)
def test_refusal_names_cause(text, reason, tmp_path):
    with pytest.raises(RefusalError, match=reason):
        create_estimator(compile_text(text, NETWORK, {"postselected_detectors": "all"}), tmp_path)


def test_slow_decoder_is_refused(tmp_path):
    circuit = parse_circuit(generate_code_memory(build_bicycle_code(), 12, 3e-3))
    with pytest.raises(RefusalError, match=r'decoder "bposd" would take at least [\d,]+ s'):
        write_uncut_model(circuit, "bposd", tmp_path)


@pytest.mark.parametrize("rare_fault", ["", "E(1e-20) X0 X2 X4\n"], ids=["plain", "hyperedge"])
def test_postselection_without_a_decoder_finds_the_short_path(rare_fault, tmp_path):
    text, _ = build_repetition_codes((7, 0.01), (3, 1e-4), has_one_observable=True)
    sections = {"decoder": "none", "postselected_detectors": "all"}
    estimator = create_estimator(compile_text(rare_fault + text, NETWORK, sections), tmp_path)
    estimate, _ = finish_estimate(estimator, 1)
    expected_rate = (0.01 / 0.99) ** 7 + (1e-4 / 0.9999) ** 3
    assert estimate["state"] == "completed"
    assert estimate["logical_error_rate"] == pytest.approx(expected_rate, rel=0.1, abs=0)


@pytest.mark.parametrize("idle_s", [40e-6, 60e-6])
def test_constant_part_of_a_wait_is_not_rounded_to_ticks(idle_s, tmp_path):
    text, sections, expected_rate = build_late_code(9, 0.005, delay_s=2, idle_s=idle_s)
    estimate, _ = finish_estimate(create_estimator(compile_text(text, sections), tmp_path), 1)
    assert estimate["logical_error_rate"] == pytest.approx(expected_rate, rel=0.1, abs=0)


def test_run_beyond_the_limit_on_work_is_refused(tmp_path, monkeypatch):
    """The limit applies to each run, however many this estimator has executed."""
    write_uncut_model(parse_circuit(build_repetition_codes((9, 1e-3))[0]), "matching", tmp_path)
    estimator, module = Estimator(tmp_path), "qpunet.simulation.estimation.sampler"
    expected = estimator.execute_run(1, 0)
    work_s = estimator.sampler._get_work_ns() / 1e9
    monkeypatch.setattr(f"{module}._WORK_LIMIT_S", 1.01 * work_s)
    assert estimator.execute_run(1, 0) == expected
    monkeypatch.undo()
    monkeypatch.setattr(f"{module}.DECODE_S_PER_FAULT", 1)
    with pytest.raises(RefusalError, match="exceeded the limit of 3,600 s of predicted CPU time"):
        estimator.execute_run(1, 0)
