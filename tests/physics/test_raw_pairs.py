"""`CX[bell_pair]` against closed forms, Stim and the event simulator."""

import dataclasses
import json
import random

import numpy as np
import pytest
import stim

from qpunet import Sweep
from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.parser import parse_circuit, validate_circuit_text
from qpunet.support.errors import InvalidInputError
from tests.physics.compare_timing import compare_generated_case
from tests.support.distributions import assert_rate, assert_same_distribution, assert_same_rates
from tests.support.simulation import (
    IDEAL_NETWORK,
    compile_plan_file,
    compile_text,
    merge_sections,
    simulate_batch,
)
from tests.support.timing_cases import generate_case

SHOT_COUNT = 100_000
PAIR_TEXT = "RX 0\nR 1\nCX[bell_pair] 0 1"
NOISY_QPUS = {
    "network": {"qpu_count": 2},
    "link": {"fidelity": 1, "memory_t2": "1 ms"},
    "qpu": {"t1": "5 ms", "t2": "5 ms", "protocol_error": 0.1, "attempt_dephasing": 0.1},
    "decoder": "none",
}
"""Everything that a raw pair must not feel."""
PROBES = "OBSERVABLE_INCLUDE(0) X0 X1\nOBSERVABLE_INCLUDE(1) Z0 Z1"


def count_raw_gates(text):
    return np.count_nonzero(parse_circuit(text).operations["flags"] & model.BELL_PAIR)


@pytest.mark.parametrize(
    ("text", "count"),
    [
        *((f"RX 0\nR 1\n{gate} 0 1", 1) for gate in ("cnot[Bell_Pair]", "ZCX[ bell-pair ]")),
        ("RX 0 2\r\nR 1 3\r\nCX[bellpair] 0 1 2 3\r\nCX 0 3", 2),
        ("REPEAT 5 {\nR 0\nX_ERROR(0.1) 0\nTICK\nH 0\nCX[bell pair] 0 1\nMR 1\n}", 5),
        ("RX[bell_pair] 0\nCX[bell_pairs] 0 1", 0),
    ],
)
def test_parser_finds_every_form_of_the_tag(text, count):
    assert count_raw_gates(text) == count


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("R 5 7\nCX[bell_pair] 5 7", r"line 2.*qubit 5 fresh and in \|\+>"),
        ("RX 5\nX 7\nCX[bell_pair] 5 7", r"line 3.*qubit 7 fresh and in \|0>"),
        ("RX 5\nCZ 6 7\nCX[bell_pair] 5 7", "qubit 7 fresh"),
        ("RX 5\nMX 5\nCX[bell_pair] 5 7", "qubit 5 fresh"),
        ("RX 5\nCX[bell_pair] 5 7 5 8", "qubit 5 fresh"),
        ("RX 5\nREPEAT 2 {\nR 7\nCX[bell_pair] 5 7\n}", "line 4.*qubit 5 fresh"),
        ("RX 5 7\nCZ[bell_pair] 5 7", "only CX on two qubits"),
        ("M 5\nCX[bell_pair] rec[-1] 7", "only CX on two qubits"),
    ],
)
def test_parser_refuses_qubits_that_are_not_fresh(text, message):
    with pytest.raises(InvalidInputError, match=message):
        validate_circuit_text(text)


@pytest.mark.parametrize("remote_gate", ["gate", "state", "auto"])
@pytest.mark.parametrize("preparation", ["RX 0\nR 1", "R 0\nI[delay=3ms] 0 1\nTICK\nH 0"])
def test_qubits_receive_the_links_errors_and_no_others(remote_gate, preparation):
    text = f"{preparation}\nCX[bell_pair] 0 1\n{PROBES}"
    plan = {"partition": [0, 1], "remote_gate": remote_gate}
    link = {"fidelity": 0.88, "pair_bias": [1, 2, 3]}
    compiled = compile_text(text, NOISY_QPUS, {"plan": plan, "link": link})
    batch = simulate_batch(compiled, SHOT_COUNT)
    has_z, has_x = batch.get_samples("observables").T
    for bits, probability in (
        (has_x & ~has_z, 0.02),
        (has_x & has_z, 0.04),
        (has_z & ~has_x, 0.06),
    ):
        assert_rate(bits, probability)
    summary = compiled.summary
    assert summary["pairs_by_style"] == {"gate": 0, "packed": 0, "state": 0, "raw": 1}
    assert (summary["correction_bits_per_shot"], summary["remote_gate_count"]) == (0, 0)
    assert sum(summary["expected_faults"].values()) == pytest.approx(0.12)
    assert batch.statistics.max_hold_time == 0


def test_pair_takes_only_its_attempts_and_a_local_gate_is_ordinary():
    sections = merge_sections(NOISY_QPUS, {"link": {"success_probability": 1}})
    remote, local, untagged = (
        compile_plan_file(
            text, {"placement": placement, "schedule": {"prefetch_depth": 0}}, sections
        )
        for text, placement in (
            (PAIR_TEXT, [0, 1]),
            (PAIR_TEXT, [0, 0]),
            (PAIR_TEXT.replace("[bell_pair]", ""), [0, 0]),
        )
    )
    assert remote.summary["predicted"]["mean_duration_s"] == pytest.approx(50e-6 + 1e-3)
    assert local.program_digest == untagged.program_digest


SEAM_TEXT = """
RX 0
R 3
REPEAT 4 {
    R 1 2
    X_ERROR(0.02) 1 2
    H 1
    DEPOLARIZE2(0.03) 1 0
    CX[bell_pair] 1 2
    DEPOLARIZE2(0.01) 1 2
    CX 0 1 2 3
    M 1
    MX 2
    CX rec[-2] 3
    CZ rec[-1] 0
}
MX 0
M 3
DETECTOR rec[-1]
OBSERVABLE_INCLUDE(0) rec[-2]
"""
"""Four teleported CX gates from qubit 0 to qubit 3."""


@pytest.mark.parametrize("remote_gate", ["gate", "state", "auto"])
def test_input_noise_is_kept_in_the_engine_the_export_and_the_plan_file(remote_gate):
    network = {"network": {"qpu_count": 2, "data_qubits": 2}}
    plan = {"plan": {"partition": [0, 0, 1, 1], "remote_gate": remote_gate}}
    compiled = compile_text(SEAM_TEXT, IDEAL_NETWORK, network, plan)
    assert compiled.summary["ebits_per_shot"] == compiled.summary["pairs_by_style"]["raw"] == 4
    batch = simulate_batch(compiled, SHOT_COUNT)
    assert_same_distribution(batch.get_samples("measurements"), SEAM_TEXT)
    assert count_raw_gates(compiled.export()) == 0
    assert_same_rates(
        *(
            stim.Circuit(text).compile_detector_sampler(seed=seed).sample(SHOT_COUNT)[:, -1:]
            for seed, text in enumerate((SEAM_TEXT, compiled.export()))
        )
    )
    plan_text = compiled.export_plan(resolve_policy=True)
    repeated = compile_plan_file(SEAM_TEXT, plan_text, IDEAL_NETWORK, network)
    assert repeated.program_digest == compiled.program_digest


def test_planner_keeps_the_raw_pairs_that_the_partition_cuts():
    # If a reset put qubits 3 and 4 on one QPU, 3 pairs would suffice.
    body = "RX 3\nR 4\nCX[bell_pair] 3 4\nCX 0 3 1 4\nM 3 4\nDETECTOR rec[-1] rec[-2]"
    text = f"R 0 1 2 5\nREPEAT 4 {{\n{body}\n}}\nM 0\nOBSERVABLE_INCLUDE(0) rec[-1]"
    plan = {"partition": [0, 1, 0, 0, 1, 1]}
    summary = compile_text(text, {"network": {"qpu_count": 2}, "plan": plan}).summary
    assert summary["ebits_per_shot"] == summary["pairs_by_style"]["raw"] == 4


@pytest.mark.parametrize(
    "entry", [{"protocol": "state"}, {"keep": True}, {"operand": 1}, {"slot": "data"}]
)
def test_plan_file_cannot_move_or_pack_for_a_raw_pair(entry):
    plan = json.dumps({"version": 2, "placement": [0, 1], "gates": [{"gate": 0} | entry]})
    with pytest.raises(InvalidInputError, match=r"gates\[0\]: gate 0 is a raw pair"):
        compile_plan_file(PAIR_TEXT, plan, NOISY_QPUS)


@pytest.mark.parametrize("qubit", [0, 1])
def test_saved_plan_keeps_a_move_before_a_raw_pair(qubit):
    before = [{"action": "move", "qubit": qubit, "qpu": 1 - qubit}]
    plan = {"version": 2, "placement": [0, 1], "gates": [{"gate": 0, "before": before}]}
    first = compile_plan_file(PAIR_TEXT, plan, NOISY_QPUS)
    saved = compile_plan_file(PAIR_TEXT, first.export_plan(), NOISY_QPUS)
    assert saved.program_digest == first.program_digest


def test_random_circuits_with_raw_pairs_agree_with_the_event_simulator():
    compared_count = 0
    for seed in range(40):
        case, generator = generate_case(seed), random.Random(seed)
        qubit_count, lines = case.sections["network"]["data_qubits"] - 2, list(case.lines)
        for _ in range(4):
            a, b = generator.sample(range(max(qubit_count, 2)), 2)
            reset = generator.choice([f"RX {a}\nR {b}", f"MR {a} {b}\nTICK\nH {a}"])
            lines.insert(generator.randint(0, len(lines)), f"{reset}\nCX[bell_pair] {a} {b}")
        plan = {"partition": "contiguous", "effort": 0.1}
        plan["remote_gate"] = generator.choice(["auto", "gate", "state"])
        sections = case.sections | {"plan": plan, "decoder": "none"}
        sections["network"]["data_qubits"] = (qubit_count + 2) // sections["network"][
            "qpu_count"
        ] + 1
        case = dataclasses.replace(case, lines=lines, sections=sections)
        compared_count += "compared" in compare_generated_case(case)
    assert compared_count >= 25


@pytest.mark.xdist_group("shared_cluster")
def test_cluster_agrees_with_the_closed_form_and_with_stim(shared_cluster):
    text = f"{PAIR_TEXT}\nMX 0 1\nOBSERVABLE_INCLUDE(0) rec[-1] rec[-2]"
    keys = {"circuit": stim.Circuit(text), "shots": SHOT_COUNT, "plan": {"partition": [0, 1]}}
    keys |= {"qpu": {"measurement_time": 0}, "link": {"fidelity": 0.91}}
    (result,) = shared_cluster.client.run(Sweep(merge_sections(NOISY_QPUS, keys))).configurations
    errors = np.arange(SHOT_COUNT) < result["errors"]
    assert_rate(errors, 0.06)
    noisy = stim.Circuit(text.replace("MX", "DEPOLARIZE1(0.09) 1\nMX"))
    flips = noisy.compile_detector_sampler(seed=1).sample(SHOT_COUNT, append_observables=True)
    assert_same_rates(errors[:, None], flips)
    assert result["ebits_per_shot"] == 1
