"""The times of a shot, against a longest-path calculation that shares no code with the compiler."""

import numpy as np
import pytest
import stim

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.compiler.schedule import ScheduleOptions
from qpunet.simulation.compiler.timeline_summary import summarize_timeline
from qpunet.simulation.engine.timeline_format import TRACE_HERALD, TRACE_START
from tests.support.engine_times import change_options
from tests.support.simulation import compile_plan_file, compile_text

ONE_QUBIT_S, TWO_QUBIT_S, MEASUREMENT_S, RESET_S = 10e-6, 200e-6, 500e-6, 50e-6
PROTOCOL_S = TWO_QUBIT_S + MEASUREMENT_S
DURATIONS_S = {"H": ONE_QUBIT_S, "R": RESET_S, "M": MEASUREMENT_S, "MR": MEASUREMENT_S}


def evaluate_text(text, partition, link, qpu=None):
    """Return the evaluation without prefetching, on QPUs at which no request queues."""
    sections = {
        "network": {"qpu_count": max(partition) + 1, "comm_qubits": 64, "data_qubits": 100},
        "link": link,
        "qpu": qpu or {},
        "plan": {"partition": partition, "remote_gate": "gate", "packing": "none"},
    }
    return change_options(compile_text(text, sections).plan.evaluation, ScheduleOptions(0))


def compute_measurement_ends(text, partition, pair_time_s):
    """Return when each measurement ends if each operation starts as soon as its qubits are free.

    A remote gate waits for both qubits and then for its pair. It then takes a gate's time.
    """
    free_times, ends = np.zeros(len(partition)), []
    for instruction in stim.Circuit(text).flattened():
        qubits = [target.value for target in instruction.targets_copy()]
        if instruction.name in ("CX", "CZ"):
            for pair in zip(qubits[::2], qubits[1::2], strict=True):
                is_remote = partition[pair[0]] != partition[pair[1]]
                duration_s = pair_time_s * is_remote + TWO_QUBIT_S
                free_times[list(pair)] = free_times[list(pair)].max() + duration_s
        elif instruction.name in DURATIONS_S:
            for qubit in qubits:
                free_times[qubit] += DURATIONS_S[instruction.name]
                ends += [free_times[qubit]] * instruction.name.startswith("M")
                free_times[qubit] += RESET_S * (instruction.name == "MR")
    return np.array(ends)


def get_end_times(evaluation, kind, shot=0):
    """Return the end of each input operation of `kind` in a `shot` of the pilot, in seconds."""
    operations, graph = evaluation.protocols.circuit.operations, evaluation.graph
    rows = (operations["kind"] == kind) & (operations["flags"] & model.PROTOCOL == 0)
    starts, pilot = evaluation.schedule.task_times[graph.operation_tasks[rows]], evaluation.pilot
    clocks_s = pilot.traced_clocks[starts["clock"], shot] * pilot.tick_s
    return clocks_s + (starts["offset"] + graph.operation_offsets[rows]) * 1e-12


def assert_longest_path(text, partition, pair_time_s):
    link = {"success_probability": 1, "attempt_time": pair_time_s}
    ends = get_end_times(evaluate_text(text, partition, link), model.MEASURE)
    expected = compute_measurement_ends(text, partition, pair_time_s)
    np.testing.assert_allclose(ends, expected, rtol=0, atol=1e-9)


def generate_rounds(generator, partition, remote_share):
    """Return a long circuit that repeats random rounds, with a few gates across the QPUs."""
    partition, lines = np.array(partition), []
    for _ in range(6):
        body = []
        for _ in range(generator.integers(20, 60)):
            first = generator.integers(len(partition))
            name = generator.choice(["CX", "H", "M", "R", "MR"], p=[0.6, 0.15, 0.1, 0.1, 0.05])
            is_partner = (partition == partition[first]) != (generator.random() < remote_share)
            second = generator.choice(np.setdiff1d(np.flatnonzero(is_partner), first))
            body.append(f"CX {first} {second}" if name == "CX" else f"{name} {first}")
        first, second = (generator.choice(np.flatnonzero(partition == qpu)) for qpu in (0, 1))
        lines += [f"CZ {first} {second}", "REPEAT 40 {", *body, "}"]
    return "\n".join([*lines, "M " + " ".join(map(str, range(len(partition))))])


@pytest.mark.parametrize("seed", range(24))
def test_random_long_circuit_keeps_to_its_longest_path(seed):
    generator = np.random.default_rng(seed)
    partition = np.repeat(np.arange(2 + seed % 2), generator.integers(4, 9)).tolist()
    text = generate_rounds(generator, partition, [0, 0.02, 0.2][seed % 3])
    assert_longest_path(text, partition, int(generator.integers(1, 21)) * 1e-3)


@pytest.mark.parametrize("pair_time_s", [0.002, 0.004, 0.007, 0.01])
def test_local_rounds_after_a_remote_gate_keep_to_their_longest_path(pair_time_s):
    circuit = stim.Circuit.generated("surface_code:rotated_memory_z", distance=5, rounds=200)
    text = str(circuit).replace("TICK", "R 64\nCZ 1 64\nTICK", 1)
    assert_longest_path(text, [0] * 64 + [1], pair_time_s)


@pytest.mark.parametrize("success_probability", [0.05, 0.1, 0.2])
@pytest.mark.parametrize("qpu", [{}, {"two_qubit_gate_time": 130e-6, "measurement_time": 570e-6}])
def test_local_rounds_after_random_waits_take_as_long_as_uncut(success_probability, qpu):
    durations_s = []
    for qpu_count in (1, 2):
        for round_count in (30, 130):
            text = generate_circuit_text("surface_code:transversal_cnot_z", 5, round_count, 0)
            sections = {
                "network": {"qpu_count": qpu_count, "data_qubits": 100 // qpu_count},
                "link": {"success_probability": success_probability},
                "qpu": qpu,
                "plan": {"partition": "graph", "remote_gate": "gate", "packing": "none"},
            }
            durations_s.append(compile_text(text, sections).plan.evaluation.pilot.mean_duration_s)
    uncut_s, cut_s = np.diff(durations_s)[::2]
    assert cut_s == pytest.approx(uncut_s, rel=0.03)


BUSY_CHAIN = "R 0 1\nREPEAT 50 {\nCX 0 1\nCX 1 0\n}\n"
PREPARATIONS = {
    "bell_pair": ("R 2 3\nH 2\nCX 2 3\nCZ 0 2\nCX 2 3\nM 2 3", 0.3e-3),
    "delay": ("R 2\nI[delay=3ms] 2\nCZ 0 2\nM 2 3", 3.1e-3),
    "long_delay": ("R 2\nI[delay=60ms] 2\nCZ 0 2\nM 2 3", 60.1e-3),
    "remote_use": ("R 2\nH 2\nCZ 1 2\nM 2 3", 0.1e-3),
    "reused_qubit": ("R 2\nM 2\nR 2\nH 2\nCZ 0 2\nM 2 3", 0.1e-3),
}


@pytest.mark.parametrize("pair_time_s", [0.001, 0.004, 0.02, 0.05])
@pytest.mark.parametrize("name", PREPARATIONS)
def test_qubit_is_reset_at_most_one_pair_before_its_preparation_must_start(name, pair_time_s):
    text, preparation_s = PREPARATIONS[name]
    link = {"success_probability": 1, "attempt_time": pair_time_s}
    evaluation = evaluate_text(BUSY_CHAIN + text, [0, 1, 0, 0], link)
    use_s = RESET_S + 100 * (pair_time_s + TWO_QUBIT_S)
    lead_s = use_s - (get_end_times(evaluation, model.RESET)[-1] - RESET_S)
    assert lead_s < preparation_s + (pair_time_s + PROTOCOL_S) * (preparation_s > PROTOCOL_S)
    remaining_s = (pair_time_s + PROTOCOL_S) * (name == "remote_use") + 2 * TWO_QUBIT_S
    assert evaluation.pilot.mean_duration_s <= use_s + remaining_s + MEASUREMENT_S + pair_time_s / 8


@pytest.mark.parametrize(("order", "min_end_s"), [("circuit", 0.4), ("ready", 0.02)])
def test_long_preparation_does_not_wait_through_a_queue_of_requests(order, min_end_s):
    others = " ".join(map(str, range(2, 78, 2)))
    gates = "CX " + " ".join(map(str, range(80))) + f"\nCZ {others} 0 2" * 3
    sections = {
        "network": {"qpu_count": 2, "comm_qubits": 1},
        "link": {"success_probability": 1, "attempt_time": 0.01},
        "plan": {"partition": [0, 1] * 40 + [0], "remote_gate": "gate", "packing": "none"},
    }
    text = f"{gates}\nR 80\nI[delay=5ms] 80\nCZ 78 80\nM 80"
    evaluation = compile_text(text, sections).plan.evaluation
    evaluation = change_options(evaluation, ScheduleOptions(0, order))
    (reset_s,), (end_s,) = (get_end_times(evaluation, k) for k in (model.RESET, model.MEASURE))
    assert end_s > min_end_s
    assert end_s - reset_s < 0.005 + 2 * 0.0107


@pytest.mark.parametrize("partition", [[0, 1, 0, 0], [0, 0, 0, 0]])
@pytest.mark.parametrize("gates", ["SWAP 2 3", "CX 3 2", "CX 3 2\nH 3\nS 3", "CX 3 2\nR 3"])
def test_preparation_with_a_discarded_qubit_runs_just_in_time(gates, partition):
    link = {"success_probability": 1, "attempt_time": 0.002}
    evaluation = evaluate_text(f"{BUSY_CHAIN}R 2 3\nH 3\n{gates}\nCZ 0 2\nM 2", partition, link)
    (end_s,) = get_end_times(evaluation, model.MEASURE)
    assert end_s > 0.02
    assert end_s - get_end_times(evaluation, model.RESET)[2:4].min() < 0.005


@pytest.mark.parametrize("partition", [[0, 1, 0, 0], [0, 0, 0, 0]])
def test_last_gate_of_a_discarded_qubit_does_not_wait_for_the_end_of_the_shot(partition):
    link = {"success_probability": 1, "attempt_time": 0.002}
    evaluation = evaluate_text(f"R 2 3\nCX 3 2\nH 3\nS 3\nM 2\n{BUSY_CHAIN}M 0 1", partition, link)
    assert get_end_times(evaluation, model.GATE1).max() < 0.001


@pytest.mark.parametrize("is_written_first", [False, True])
@pytest.mark.parametrize("partition", [[0, 1, 0, 1], [0, 1, 2, 3], [0, 0, 0, 1]])
def test_preparation_with_a_remote_gate_runs_just_in_time(partition, is_written_first):
    parts = ["M 0 1\nREPEAT 200 {\nCX 0 1\nCX 1 0\n}\n", "R 2 3\nH 2\nCX 2 3\n"]
    text = "".join(parts[::-1] if is_written_first else parts) + "CZ 0 2\nCX 2 3\nM 2 3"
    evaluation = evaluate_text(text, partition, {"success_probability": 1, "attempt_time": 0.002})
    end_s = get_end_times(evaluation, model.MEASURE).max()
    assert end_s - get_end_times(evaluation, model.RESET).min() < 5 * (0.002 + PROTOCOL_S)
    assert_longest_path(text, partition, 0.002)


@pytest.mark.parametrize("comm_qubits", [1, 4])
@pytest.mark.parametrize("partner_gate", ["R", "R {0}\nM"])
def test_qubit_is_not_reset_before_the_queue_of_its_own_request(partner_gate, comm_qubits):
    text = "".join(
        f"RX {i}\n{partner_gate.format(50 + i)} {50 + i}\nCZ {i} {50 + i}\nMX {i}\n"
        for i in range(50)
    )
    sections = {
        "network": {"qpu_count": 2, "comm_qubits": comm_qubits},
        "link": {"success_probability": 1, "attempt_time": 0.01},
        "plan": {"partition": [0] * 50 + [1] * 50, "remote_gate": "gate"},
    }
    evaluation = compile_text(text, sections).plan.evaluation
    resets_s, ends_s = (get_end_times(evaluation, kind) for kind in (model.RESET, model.MEASURE))
    assert (ends_s.reshape(50, -1)[:, -1] - resets_s[::2]).max() < 0.025
    assert ends_s.max() < -(-50 // comm_qubits) * 0.011


def evaluate_on_network(text, partition, network, link):
    sections = {
        "network": {"qpu_count": max(partition) + 1, **network},
        "link": link,
        "plan": {"partition": partition, "remote_gate": "gate", "packing": "none"},
    }
    return compile_text(text, sections).plan.evaluation


def compute_mean_end_times(text, partition, network, link, kind=model.MEASURE):
    """Return the mean end of each input operation of `kind` in the traced shots, in seconds."""
    evaluation = evaluate_on_network(text, partition, network, link)
    shots = range(evaluation.pilot.traced_clocks.shape[1])
    return np.mean([get_end_times(evaluation, kind, shot) for shot in shots], axis=0)


@pytest.mark.parametrize("gate_count", [6, 40])
def test_fresh_chain_on_the_critical_path_starts_at_once(gate_count):
    text = f"M 2\nR 0 1\nREPEAT {gate_count // 2} {{\nCX 0 1\nCX 1 0\n}}\nCZ 0 2\nM 0 1 2"
    evaluation = evaluate_on_network(text, [0, 1, 0], {"comm_qubits": 1}, {})
    trace = evaluation.pilot.trace[0] * evaluation.pilot.tick_s
    assert trace[TRACE_START].max() < 0.001
    for shot, herald_s in enumerate(trace[TRACE_HERALD]):  # The resets prepare the first gate.
        assert get_end_times(evaluation, model.RESET, shot).max() < herald_s + 0.001


@pytest.mark.parametrize("slow_qpus", [[2, 3], [1, 2]])
def test_remote_preparation_does_not_wait_for_an_unrelated_pair(slow_qpus):
    text = "R 4 5\nCX 4 5\nM 4 5\nREPEAT 2400 {\nM 0 1\n}\nRX 2\nR 3\nCX 2 3\nCZ 0 2 1 3\nM 2 3 0"
    link = {"override": [{"qpus": slow_qpus, "success_probability": 0.001}]}
    arguments = (text, [0, 1, 0, 1, *slow_qpus], {}, link)
    assert compute_mean_end_times(*arguments)[-1] < 2400 * MEASUREMENT_S + 0.02
    assert compute_mean_end_times(*arguments, model.RESET)[-1] > 2400 * MEASUREMENT_S - 0.1


@pytest.mark.parametrize("unused_gates", ["", "H 2", "CZ 2 3"])
def test_discarded_partner_does_not_hold_back_a_remote_preparation(unused_gates):
    text = f"REPEAT 1000 {{\nM 0\n}}\nRX 1\nR 2\nH 3\nCZ 1 2\n{unused_gates}\nCX 0 1\nMX 1"
    resets_s = compute_mean_end_times(text, [0, 0, 1, 2], {}, {}, model.RESET)
    assert resets_s.min() > 1000 * MEASUREMENT_S - 0.1


def test_queued_preparation_does_not_wait_for_a_slow_pair_on_another_slot():
    text = "R 200 201\nCX 200 201\nM 200 201\n"
    text += "".join(f"M {i}\nR {100 + i}\nCX {i} {100 + i}\nM {i}\n" for i in range(100))
    link = {"override": [{"qpus": [1, 2], "success_probability": 0.0013}]}
    partition = [0] * 100 + [1] * 100 + [1, 2]
    network = {"comm_qubits": [2, 3, 1], "data_qubits": 101}
    assert compute_mean_end_times(text, partition, network, link)[1:].max() < 1.1 * 50 * 0.0207


def test_postponed_requests_cost_qubits_in_use_less_than_they_save():
    text = "".join(f"R {i} {i + 1}\nCX {i} {i + 1}\n" for i in range(2, 22, 2))
    text += "REPEAT 1000 {\nM 0 1\n}\nREPEAT 20 {\nCX 0 1\nCX 1 0\n}\n"
    text += "".join(f"CZ 0 {i} 1 {i + 1}\n" for i in range(2, 22, 2)) + "M 0"
    link = {"success_probability": 1, "attempt_time": 0.01}
    arguments, pair_s = (text, [0, 1] * 11, {"comm_qubits": 1}, link), 0.01 + PROTOCOL_S
    end_s = compute_mean_end_times(*arguments)[-1]
    # One slot makes 40 pairs for the qubits in use, and at most the 10 postponed ones among them.
    assert end_s < 1001 * MEASUREMENT_S + 50 * pair_s
    # Without postponement, the 20 prepared qubits wait for over 0.8 s each.
    assert (end_s - compute_mean_end_times(*arguments, model.RESET)).mean() < 0.25
    postponed = evaluate_on_network(*arguments)
    eager = change_options(postponed, ScheduleOptions(0, timers=()))
    assert postponed.expected_faults["data_waiting"] < eager.expected_faults["data_waiting"] / 2


def test_qubits_are_not_reset_before_the_queue_for_parallel_attempts():
    """With one attempt at a time, further communication qubits change nothing."""
    text = "".join(f"RX {a}\nR {a + 1}\nCX {a} {a + 1}\nMX {a} {a + 1}\n" for a in range(0, 80, 2))
    faults = []
    for count in (1, 4, 40):
        network, link = {"qpu_count": 2, "comm_qubits": count}, {"max_parallel_attempts": 1}
        plan = {"placement": [0, 1] * 40, "schedule": {"prefetch": False}}
        compiled = compile_plan_file(text, plan, {"network": network, "link": link})
        faults.append(compiled.plan.evaluation.expected_faults["data_waiting"])
    assert max(faults) < 1.2 * faults[0]


def test_requests_are_not_postponed_if_qubits_then_wait_longer():
    """Each remote ancilla of a toric code moves to the data qubits for its first gate."""
    text = generate_circuit_text("toric_code:memory_z", 5, 5, 0)
    placement = [int(qubit >= 50 and qubit not in (52, 53, 56, 66, 75)) for qubit in range(100)]
    layers = [layer for layer in stim.Circuit(text).flattened() if layer.name == "CX"]
    gates = {}
    for index, targets in enumerate(group for layer in layers for group in layer.target_groups()):
        qubits = [target.value for target in targets]
        if placement[max(qubits)]:
            gate = {"gate": index, "qubits": qubits, "protocol": "state", "operand": max(qubits)}
            gates.setdefault(max(qubits), gate)
    plan = {"placement": placement, "gates": list(gates.values()), "schedule": {"prefetch": True}}
    faults = []
    for count in (4, 5, 6, 7, 8):
        network = {"qpu_count": 2, "data_qubits": 100, "comm_qubits": count}
        compiled = compile_plan_file(text, plan, {"network": network})
        faults.append(compiled.plan.evaluation.expected_faults["data_waiting"])
    assert faults == sorted(faults, reverse=True)


@pytest.mark.parametrize("queue_qpus", [[2, 3], [0, 2]])
def test_queue_of_other_requests_does_not_delay_a_measurement(queue_qpus):
    text = "M 0\nCZ 0 1\nREPEAT 10 {\nCZ 2 3\nH 2 3\n}\nCZ 1 2\nM 1 0\n"
    text += "CX " + " ".join(map(str, range(4, 84)))
    ends_s = compute_mean_end_times(text, [0, 0, 0, 1] + queue_qpus * 40, {}, {})
    assert ends_s[-1] < 2 * MEASUREMENT_S + TWO_QUBIT_S + 0.02 / 8


@pytest.mark.parametrize("targets", ["0 1", "1 0"])
@pytest.mark.parametrize(
    "template",
    ["I[delay=1s] 0\nI[barrier] {}\nTICK\nM 2", "I[delay=1s] 2\nTICK\nI[barrier] {}\nM 0"],
)
def test_barrier_and_tick_wait_for_each_other_on_every_qpu(template, targets):
    evaluation = evaluate_text(template.format(targets), [0, 1, 1], {}, {"tick_barrier": "qpu"})
    assert get_end_times(evaluation, model.MEASURE) == pytest.approx([1 + MEASUREMENT_S])


def test_delays_of_blocks_do_not_add_up_with_random_pair_times():
    lines = """CZ 6 5,ISWAP 9 6,CZ 4 9,XCZ 4 8,CZ 10 5,CX 13 1,CX 13 0,CZ 10 0,CX 12 8,ISWAP 10 6,
        CX 0 12,CX 12 0,CX 0 12,CX 3 1,CX 3 11,MRX 5,I[delay=50ms] 5,ISWAP 10 3,XCZ 12 11"""
    lines = lines.split(",") * 100
    placement = [None if qubit in (2, 7) else int(qubit >= 12) for qubit in range(14)]
    generator, times = np.random.default_rng(0), np.zeros((14, 4000))
    for name, *targets in map(str.split, lines):
        qubits = list(map(int, targets))
        duration_s = {"MRX": MEASUREMENT_S + RESET_S, "I[delay=50ms]": 0.05}.get(name, TWO_QUBIT_S)
        if len({placement[qubit] for qubit in qubits}) == 2:
            duration_s = generator.geometric(0.5, 4000) * 0.004 + PROTOCOL_S
        times[qubits] = times[qubits].max(axis=0) + duration_s
    plan = {"placement": placement, "schedule": {"prefetch": False}}
    link = {"success_probability": 0.5, "attempt_time": 0.004}
    sections = {"network": {"qpu_count": 2, "comm_qubits": 200}, "link": link}
    pilot = compile_plan_file("\n".join(lines), plan, sections).plan.evaluation.pilot
    assert pilot.mean_duration_s < 1.03 * times.max(axis=0).mean()


@pytest.mark.parametrize("gate_s", [3.01e-8, 3.02e-8, 3.03e-8, 3.04e-8])
def test_shot_of_more_ticks_than_float64_holds_has_a_summary(gate_s):
    link = {"success_probability": 3e-8, "attempt_time": 0.013}
    qpu = {"two_qubit_gate_time": gate_s, "measurement_time": 1e-7}
    evaluation = evaluate_text("CX 0 1", [0, 1], link, qpu)
    assert evaluation.pilot.traced_clocks.max() > 2**53
    assert 0 < max(summarize_timeline(evaluation)["occupancy"]) <= 1


@pytest.mark.parametrize("prefetch", [False, True])
@pytest.mark.parametrize("comm_qubits", [2, 4])
@pytest.mark.parametrize("gate_count", [1, 3])
def test_idle_slot_serves_a_gate_beside_a_long_chain(prefetch, comm_qubits, gate_count):
    """The chain needs one communication qubit of QPU 1 at a time, and two with prefetching."""
    text = f"M 0 1 2 3;REPEAT 600 {{;CZ 0 1;H 0 1;}};REPEAT {gate_count} {{;CZ 2 3;H 2 3;}};M 0 2"
    plan = {"placement": [0, 1, 1, 2], "schedule": {"prefetch": prefetch}}
    sections = {"network": {"qpu_count": 3, "comm_qubits": comm_qubits}}
    evaluation = compile_plan_file(text.replace(";", "\n"), plan, sections).plan.evaluation
    shots = range(evaluation.pilot.traced_clocks.shape[1])
    end_s = np.mean([get_end_times(evaluation, model.MEASURE, shot)[-1] for shot in shots])
    assert end_s < 3 * gate_count * (0.02 + PROTOCOL_S)


@pytest.mark.parametrize(("comm_qubits", "success_probability"), [(2, 0.02), (4, 0.01)])
def test_idle_slot_serves_a_slow_link_beside_a_long_chain(comm_qubits, success_probability):
    text = "M 0 1 2 3;REPEAT 600 {;CZ 0 1;H 0 1;};CZ 2 3;M 0 2".replace(";", "\n")
    plan = {"placement": [0, 1, 1, 2], "schedule": {"prefetch": True}}
    sections = {
        "network": {"qpu_count": 3, "comm_qubits": comm_qubits},
        "link": {"override": [{"qpus": [1, 2], "success_probability": success_probability}]},
    }
    evaluation = compile_plan_file(text, plan, sections).plan.evaluation
    shots = range(evaluation.pilot.traced_clocks.shape[1])
    end_s = np.mean([get_end_times(evaluation, model.MEASURE, shot)[-1] for shot in shots])
    assert end_s < 3 * 1e-3 / success_probability


def compute_code_end(side_gate_count, prefetch, success_probability):
    """Return the mean seconds until 40 rounds of a repetition code on QPUs 0 and 1 end."""
    side_qubits = " ".join(map(str, range(5, 5 + 2 * side_gate_count)))
    text = "R 0 1 2 3 4;REPEAT 40 {;CX 0 1 2 3;CX 2 1 4 3;MR 1 3;};M 0 2 4"
    if side_gate_count:
        text += f";M {side_qubits};CZ {side_qubits};M {side_qubits}"
    placement = [0, 0, 1, 1, 1] + [1, 2] * side_gate_count
    plan = {"placement": placement, "schedule": {"prefetch": prefetch}}
    sections = {
        "network": {"qpu_count": 3, "comm_qubits": 2},
        "link": {"override": [{"qpus": [1, 2], "success_probability": success_probability}]},
    }
    evaluation = compile_plan_file(text.replace(";", "\n"), plan, sections).plan.evaluation
    shots = range(evaluation.pilot.traced_clocks.shape[1])
    return np.mean([get_end_times(evaluation, model.MEASURE, shot)[80] for shot in shots])


@pytest.mark.parametrize("prefetch", [False, True])
def test_slow_requests_leave_a_slot_for_the_chain(prefetch):
    assert compute_code_end(4, prefetch, 0.001) < 1.5 * compute_code_end(0, prefetch, 0.001)
