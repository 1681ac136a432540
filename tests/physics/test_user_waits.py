"""Delays, barriers and `qpu.tick_barrier`, against closed forms."""

import math

import numpy as np
import pytest

from qpunet.simulation.circuit.model import PAULI_Z
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.compiler import routing_actions as actions
from qpunet.support.errors import RefusalError
from tests.support.distributions import assert_rate
from tests.support.random_circuits import generate_random_circuit
from tests.support.simulation import compile_text
from tests.support.timelines import (
    CERTAIN_LINKS,
    compute_mean_decay,
    evaluate_actions,
    get_mean_duration,
    reschedule,
    simulate_cut,
)

SPECTATOR = "RX 2\nR 0 1\nTICK\nREPEAT 10 {\nCX 0 1\nTICK\n}\nM 0 1\nMX 2"


def get_flips(batch):
    return batch.get_samples("measurements")[:, -1]


@pytest.mark.parametrize(
    "text",
    [
        "H 0\nI[delay=5s] 0\nH 0\nM 0",
        "RX 0\nREPEAT 5 {\nI[delay=500ms] 0 0\n}\nMX 0",
        "H 0\nI[delay=5s] 1\nI[barrier] 0 1\nH 0\nM 0",
    ],
)
@pytest.mark.parametrize("partition", [[0, 0], [0, 1]])
def test_delay_dephases(text, partition):
    batch = simulate_cut("R 1\n" + text, partition, qpu={"t2": 10})
    assert_rate(get_flips(batch), (1 - math.exp(-0.5)) / 2)
    assert get_mean_duration(batch) == pytest.approx(5)


def test_delay_as_the_first_operation_relaxes_only_its_own_qubit():
    batch = simulate_cut("I[delay=1s] 0\nM 1 0", [0, 0], qpu={"t1": 2, "t2": 2})
    assert_rate(get_flips(batch), (1 - math.exp(-0.5)) / 2)
    assert not batch.get_samples("measurements")[:, 0].any()


@pytest.mark.parametrize("prefix", ["", "CX 2 3\n"])
def test_delay_overlaps_the_remote_gates_of_other_qubits(prefix):
    text = prefix + "I[delay=100ms] 2\n" + "CX 0 1\n" * 10 + "CX 3 0 0 1 0 2\nM 0 1 2 3"
    batch = simulate_cut(text, [0, 1, 0, 0], 64, network={"comm_qubits": 1}, **CERTAIN_LINKS)
    assert get_mean_duration(batch) == pytest.approx(0.11)


@pytest.mark.parametrize(
    ("tick_barrier", "spectator_qpu", "is_waiting"),
    [("none", 0, False), ("qpu", 0, True), ("qpu", 2, False), ("global", 2, True)],
)
def test_tick_barrier_makes_a_spectator_wait(tick_barrier, spectator_qpu, is_waiting):
    qpu = {"t2": 0.3, "tick_barrier": tick_barrier}
    batch = simulate_cut(SPECTATOR, [0, 1, spectator_qpu], network={"comm_qubits": 1}, qpu=qpu)
    assert_rate(get_flips(batch), is_waiting * (1 - compute_mean_decay(0.05, 0.3) ** 10) / 2)


def test_barrier_makes_a_qubit_wait_for_the_random_time_of_other_qpus():
    text = "RX 2\nCX 0 1 0 1\nI[barrier] 1 2 2\nMX 2"
    batch = simulate_cut(text, [0, 1, 2], network={"comm_qubits": 1}, qpu={"t2": 0.1})
    assert_rate(get_flips(batch), (1 - compute_mean_decay(0.05, 0.1) ** 2) / 2)


def test_global_tick_barrier_adds_up_the_slowest_operation_of_each_layer():
    text = "H 0\nM 1\nTICK\nM 0\nH 1\nTICK\nCX 0 2\nM 1\nTICK\nH 1"
    qpu = {"tick_barrier": "global", "one_qubit_gate_time": 1e-4, "measurement_time": 1e-3}
    evaluation = simulate_cut(
        text, [0, 1, 2], 64, qpu=qpu, **CERTAIN_LINKS
    ).compiled.plan.evaluation
    # A prefetched pair takes its 10 ms from the start of the shot, during the first two layers.
    for prefetch_depth, expected_s in (0, 1e-3 + 1e-3 + 11e-3 + 1e-4), (None, 11e-3 + 1e-4):
        pilot = reschedule(evaluation, prefetch_depth).pilot
        assert pilot.mean_duration_s == pytest.approx(expected_s)


@pytest.mark.parametrize("wait", ["I[delay=1s] 0\nI 3 3", "I[delay=1s] 3\nI[barrier] 0 3"])
@pytest.mark.parametrize("stores", [False, True])
def test_gate_on_a_cat_copy_follows_a_wait_of_its_qubit(wait, stores):
    rows = [(0, actions.OPEN_COPY, PAULI_Z, 0, 1), *[(0, actions.STORE, 0, 0, 1)] * stores]
    rows.append((5, actions.CLOSE_COPY, 0, 0, 1))
    text = f"CX 0 1\n{wait}\nCX 0 2\nI[delay=2s] 2"
    evaluation = evaluate_actions(text, [0, 1, 1, 0], rows, CERTAIN_LINKS)
    assert evaluation.pilot.mean_duration_s == pytest.approx(3, abs=0.011)


@pytest.mark.parametrize(
    "move",
    [[(3, actions.RELEASE), (3, actions.PLACE)], [(2, actions.TELEPORT), (3, actions.STORE)]],
)
def test_qubit_that_changes_its_qpu_still_waits_for_a_barrier(move):
    text = "I[delay=1s] 1\nI[barrier] 0 1\nR 0\nI[delay=2s] 0"
    rows = [(position, kind, 0, 0, 1) for position, kind in move]
    evaluation = evaluate_actions(text, [0, 1], rows, CERTAIN_LINKS)
    assert evaluation.pilot.mean_duration_s == pytest.approx(3)


def test_delay_is_not_added_to_a_wait_that_it_overlaps():
    text = "I 2\nI[delay=50ms] 3\n" + "CX 0 1\n" * 9 + "CX 2 1\nCX 2 3\nM 2 3"
    batch = simulate_cut(text, [0, 1, 0, 0], 64, network={"comm_qubits": 1}, **CERTAIN_LINKS)
    assert get_mean_duration(batch) == pytest.approx(0.1)


def test_delay_beyond_the_clock_range_is_refused():
    with pytest.raises(RefusalError, match="delays add up to 5e"):
        simulate_cut("REPEAT 5000 {\nI[delay=1000s] 0\n}", [0])


@pytest.mark.parametrize("seed", range(12))
def test_delays_between_barriers_add_up_under_any_plan(seed):
    generator, tick_barrier = np.random.default_rng(seed), ["none", "qpu", "global"][seed % 3]
    parts = [generate_random_circuit(4 * seed + part, 6, 30) for part in range(4)]
    qubits = parse_circuit("\n".join(parts)).qubit_labels.tolist()
    barrier = "" if tick_barrier == "global" else "I[barrier] " + " ".join(map(str, qubits))
    parts = [
        f"{part}\nI[delay=100s] {generator.choice(qubits)}\nTICK\n{barrier}\n" for part in parts
    ]
    sections = {
        "network": {"qpu_count": 3, "data_qubits": len(qubits) // 3 + 1},
        "qpu": {"tick_barrier": tick_barrier},
        "plan": {"remote_gate": ["gate", "state"][seed % 2], "packing": "full", "effort": 0.1},
    }
    pilot = compile_text("".join(parts), sections).plan.evaluation.pilot
    assert 400 <= pilot.mean_duration_s < 401 + 0.03 * pilot.ebits_per_shot
