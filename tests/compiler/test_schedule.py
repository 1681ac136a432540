import numpy as np
import pytest

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.model import GATE2, PAULI_Z
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.compiler.evaluation import evaluate_routing
from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.lowering.link_sites import lower_link_program
from qpunet.simulation.compiler.routing_actions import ACTION, CLOSE_COPY, OPEN_COPY, Routing
from qpunet.simulation.compiler.schedule import ScheduleOptions
from qpunet.simulation.compiler.serialized_plans import serialize_plan
from qpunet.simulation.engine.fault_format import PACKED_SITE
from qpunet.simulation.engine.timeline_format import TRACE_CONSUME, TRACE_HERALD
from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.support.errors import RefusalError
from tests.support.distributions import assert_rate
from tests.support.engine_times import change_options
from tests.support.simulation import (
    IDEAL_NETWORK,
    build_configuration,
    compile_plan_file,
    compile_text,
    simulate_batch,
)
from tests.support.timelines import CERTAIN_LINKS, INSTANT_OPERATIONS


def evaluate_text(text, partition, *layers):
    plan = {"partition": partition, "remote_gate": "gate", "packing": "none"}
    layer = {"network": {"qpu_count": max(partition) + 1}, "plan": plan}
    return compile_text(text, layer, *layers).plan.evaluation


def evaluate_plan_file(text, plan, sections):
    network = {"network": {"qpu_count": max(plan["placement"]) + 1}}
    return compile_plan_file(text, plan, network, sections).plan.evaluation


@pytest.mark.parametrize(
    ("comm_qubits", "max_parallel_attempts", "round_count"),
    [(1, None, 8), (3, None, 3), (4, None, 2), (1000, None, 1), (4, 2, 4)],
)
def test_independent_gates_share_the_communication_qubits(
    comm_qubits, max_parallel_attempts, round_count
):
    evaluation = evaluate_text(
        "CX " + " ".join(map(str, range(16))),
        [0, 1] * 8,
        INSTANT_OPERATIONS,
        CERTAIN_LINKS,
        {"network": {"comm_qubits": comm_qubits}},
        {"link": {"max_parallel_attempts": max_parallel_attempts}},
    )
    assert evaluation.pilot.mean_duration_s == pytest.approx(0.01 * round_count)


def test_ring_of_requests_is_not_served_as_a_chain():
    text = "CX " + " ".join(f"{2 * qpu + 1} {(2 * qpu + 2) % 32}" for qpu in range(16))
    partition = [qubit // 2 for qubit in range(32)]
    layers = (INSTANT_OPERATIONS, CERTAIN_LINKS, {"network": {"comm_qubits": 1}})
    assert evaluate_text(text, partition, *layers).pilot.mean_duration_s == pytest.approx(0.02)


def test_prefetch_trades_pair_age_for_duration():
    evaluation = evaluate_text("CX 0 1\nH 0 1\n" * 2, [0, 1], INSTANT_OPERATIONS)
    early, late = (change_options(evaluation, ScheduleOptions(depth)).pilot for depth in (None, 0))
    # The mean of the larger of two geometric counts, and of their sum, at p = 0.05.
    assert early.mean_duration_s == pytest.approx(0.040 - 1e-3 / (1 - 0.95**2), rel=0.05)
    assert late.mean_duration_s == pytest.approx(0.040, rel=0.05)
    assert late.statistics.max_pair_age == 0 < early.statistics.max_pair_age


def test_generation_starts_just_before_the_end_of_a_long_local_step():
    text = "REPEAT 100 {\nM 0 1\n}\nCX 0 1"
    evaluation = evaluate_text(text, [0, 1], CERTAIN_LINKS)
    pilot = change_options(evaluation, ScheduleOptions()).pilot
    assert pilot.mean_duration_s == pytest.approx(100 * 500e-6 + 700e-6)
    assert pilot.statistics.max_pair_age == 0


def test_reset_waits_until_its_qubit_is_needed():
    remote_gates = "CX 0 1\nH 0 1\n" * 5
    early, late = (
        evaluate_text(text + "CZ 0 2\nMX 2", [0, 1, 0]).expected_faults["data_waiting"]
        for text in ("RX 2\n" + remote_gates, remote_gates + "RX 2\n")
    )
    without_qubit = evaluate_text(remote_gates, [0, 1]).expected_faults["data_waiting"]
    assert early == pytest.approx(late)
    assert early < 1.1 * without_qubit


def test_independent_chains_overlap_although_written_one_after_the_other():
    chains = "".join(
        f"CX {qubit} {qubit + 1}\nH {qubit} {qubit + 1}\n" * 6 for qubit in (0, 2, 4, 6)
    )
    layers = (INSTANT_OPERATIONS, CERTAIN_LINKS, {"network": {"comm_qubits": 2}})
    evaluation = change_options(evaluate_text(chains, [0, 1] * 4, *layers), ScheduleOptions(0))
    assert evaluation.pilot.mean_duration_s == pytest.approx(0.12)


def test_borrowing_brings_a_surface_code_near_the_bound_of_its_busiest_qpu():
    text = generate_circuit_text("surface_code:rotated_memory_x", 15, 15, 0)
    sections = {
        "network": {"qpu_count": 16},
        "plan": {"partition": "tiles", "remote_gate": "gate", "packing": "none"},
    }
    plan = compile_text(text, sections).plan
    ratios = []
    for link in ({"borrow_depth": 0}, {}):
        hardware = Hardware.from_configuration(build_configuration(text, sections, {"link": link}))
        evaluation = evaluate_routing(
            parse_circuit(text), plan.routing, hardware, ScheduleOptions(0)
        )
        bound = np.bincount(evaluation.routes.qpus).max() * 0.02 / 4
        ratios.append(evaluation.pilot.mean_duration_s / bound)
    assert 1 < ratios[1] < min(1.3, 0.93 * ratios[0])


def test_surface_code_has_at_most_one_step_for_each_two_qubit_gate_and_pair():
    text = generate_circuit_text("surface_code:rotated_memory_x", 15, 15, 0)
    plan = {"partition": "tiles", "remote_gate": "gate", "packing": "none"}
    evaluation = compile_text(text, {"network": {"qpu_count": 16}, "plan": plan}).plan.evaluation
    gate_count = np.count_nonzero(evaluation.circuit.operations["kind"] == GATE2)
    assert len(evaluation.schedule.clocks) < gate_count + len(evaluation.request_pairs)


def test_serialized_plan_purifies_only_the_links_that_it_names():
    text, link = "CX 0 1 2 3\nM 1 3", {"fidelity": 0.7, "pair_bias": [1, 0, 0]}
    rows = [(0, OPEN_COPY, PAULI_Z, 0, 1), (1, CLOSE_COPY, 0, 0, 1)]
    rows += [(1, OPEN_COPY, PAULI_Z, 2, 2), (2, CLOSE_COPY, 0, 2, 2)]
    routing = Routing(np.int32([0, 1, 1, 2]), np.array(rows, ACTION), np.int32([[2, 1, 1]]))
    sections = {"network": {"qpu_count": 3}, "link": link | {"purification_rounds": "auto"}}
    configuration = build_configuration(text, IDEAL_NETWORK, sections)
    compiled = compile_configuration(
        configuration, text, serialized_plan=serialize_plan(routing, ScheduleOptions())
    )
    flips = simulate_batch(compiled, 100_000).get_samples("measurements")
    assert_rate(flips[:, 0], 0.3)
    assert_rate(flips[:, 1], 0.3**2 / (0.3**2 + 0.7**2))


def test_deep_local_circuit_needs_no_step_and_takes_its_longest_path():
    text = "REPEAT 500 {\nCX 0 1 2 3\nCX 1 2 3 0\n}\nM 0 1 2 3"
    evaluation = evaluate_text(text, [0] * 4)
    assert len(evaluation.schedule.clocks) == 1
    assert evaluation.pilot.mean_duration_s == pytest.approx(1000 * 200e-6 + 500e-6)


@pytest.mark.parametrize("comm_qubits", [1, 2])
def test_slot_that_outlasts_its_source_gate_is_not_shared(comm_qubits):
    text = "".join(f"MZZ 0 {qubit}\n" for qubit in range(1, 21))
    plan = {
        "version": 1,
        "placement": [0] + [1] * 20,
        "schedule": {"prefetch": False},
        "gates": [{"gate": gate, "pair": gate // 2, "slot": "comm"} for gate in range(40)],
    }
    sections = {"network": {"comm_qubits": comm_qubits}, "link": {"success_probability": 1}}
    pilot = evaluate_plan_file(text, plan, sections).pilot
    # A pair takes 1 ms. Its source is free 0.7 ms later, but a slot only after two measurements.
    assert (pilot.mean_duration_s >= 20 * 0.002) == (comm_qubits == 1)
    assert max(pilot.statistics.qpu_occupied_time) <= comm_qubits * pilot.statistics.duration


def test_prefetch_does_not_overlap_a_much_slower_pair():
    text = "R 0 1 2\nREPEAT 10 {\nCX 0 1\nCX 1 2\nCX 1 0\n}\nM 0 1 2"
    link = {"success_probability": 1, "override": [{"qpus": [0, 1], "attempt_time": 0.05}]}
    pilot = evaluate_plan_file(text, {"version": 1, "placement": [0, 1, 2]}, {"link": link}).pilot
    is_fast = pilot.problem.routes.pair_times < 0.01
    ages = pilot.trace[is_fast, TRACE_CONSUME] - pilot.trace[is_fast, TRACE_HERALD]
    assert ages.max() * pilot.tick_s <= 0.001


def test_prefetch_does_not_overlap_a_long_queue_at_another_qpu():
    # QPU 0 serves 40 gates with QPU 3, and then the gate that precedes the one on link [1, 2].
    text = "CX " + " ".join(map(str, range(80))) + "\nCX 80 81\nCX 81 82\n"
    text += ("CZ " + " ".join(map(str, range(0, 80, 2))) + "\n") * 20
    plan = {"version": 1, "placement": [0, 3] * 40 + [0, 1, 2]}
    sections = {"network": {"comm_qubits": [1, 4, 4, 4]}, "link": {"success_probability": 1}}
    evaluation = evaluate_plan_file(text, plan, sections)
    (times,) = evaluation.pilot.trace[evaluation.request_pairs == 41] * evaluation.pilot.tick_s
    assert times[TRACE_CONSUME].min() > 0.01
    assert (times[TRACE_CONSUME] - times[TRACE_HERALD]).max() <= 0.002


def test_repeater_is_charged_only_the_purification_of_its_own_hops():
    topology = [[0, 1], [1, 2], [2, 3], [3, 4], [4, 5], [5, 0], [1, 6]]
    plan = {"version": 1, "placement": list(range(7))}
    for link, expected in (([1, 6], [0, 1, 2]), ([0, 1], [0, 1, 2]), (None, [0, 5, 4, 3, 2])):
        links = [link] if link else [[0, 1], [1, 2]]
        plan["purification"] = [{"qpus": qpus, "rounds": 2} for qpus in links]
        text = "R 0 1 2 3 4 5 6\nCX 0 2"
        evaluation = evaluate_plan_file(text, plan, {"network": {"topology": topology}})
        assert evaluation.routes.qpus.tolist() == expected


def test_timers_do_not_count_as_the_time_of_operations():
    text = "M 0 1\nREPEAT 20 {\nCX 0 1\nCX 1 0\n}\nM 0 1"
    plan = {"version": 1, "placement": [0, 1], "schedule": {"prefetch": False}}
    delayed_schedule = {"prefetch_depth": 0, "timers": [{"request": 0, "delay": "5s"}]}
    delayed_plan = {"version": 2, "placement": {"0": 0, "1": 1}, "schedule": delayed_schedule}
    operation_time_s = 2 * 500e-6 + 40 * 200e-6
    for each in (plan, delayed_plan):
        compiled = compile_plan_file(text, each, {"network": {"qpu_count": 2}})
        batch = simulate_batch(compiled, 64)
        stall_time_s = batch.to_seconds(max(batch.statistics.qpu_stall_time) / 64)
        duration_s = batch.to_seconds(batch.get_mean("duration"))
        assert duration_s - stall_time_s == pytest.approx(operation_time_s)
        assert "communication qubits" in compiled.summary["bottleneck"]


# The last gate has a fast link, and waits for the later of two slow pairs.
TWO_SLOW_PAIRS = "M 0 1 2 3 4\nCZ 0 2 1 3\nCZ 0 1\nCZ 0 4\nM 0 4"
SLOW_LINK = {"qpus": [0, 1], "attempt_time": "1ms", "success_probability": 0.001}
FAST_LINKS = {"attempt_time": "1us", "success_probability": 0.5, "override": [SLOW_LINK]}


def test_fast_pair_is_not_regenerated_throughout_the_wait_for_slow_pairs():
    sections = {"link": FAST_LINKS | {"cutoff": "200us"}, "plan": {"prefetch_depth": 4}}
    pilot = evaluate_text(TWO_SLOW_PAIRS, [0, 0, 1, 1, 2], sections).pilot
    assert sum(pilot.statistics.link_expired_count) < pilot.shot_count


def test_prefetch_timer_that_is_early_in_only_some_shots_is_refused():
    # The request is ready after 1.5 s on average.
    schedule = {"prefetch_timers": [{"request": 3, "delay": "1.6s"}]}
    plan = {"version": 2, "placement": dict(zip("01234", [0, 0, 1, 1, 2], strict=True))}
    sections = {"network": {"qpu_count": 3}, "link": FAST_LINKS | {"cutoff": "10us"}}
    with pytest.raises(RefusalError, match=r"prefetch_timers\[0\].*expire more than 10,000"):
        compile_plan_file(TWO_SLOW_PAIRS, plan | {"schedule": schedule}, sections)


def test_fast_pair_that_outlasts_its_memory_is_a_packed_site():
    """A sparse site costs one candidate for each coherence time that its pair waits."""
    link = FAST_LINKS | {"cutoff": "inf", "memory_t2": "1ms"}
    sections = {"link": link, "plan": {"prefetch_depth": 4}}
    evaluation = evaluate_text(TWO_SLOW_PAIRS, [0, 0, 1, 1, 2], sections)
    (request,) = np.flatnonzero(evaluation.routes.pair_times < 0.01)
    assert lower_link_program(evaluation)[0]["pairs"]["site_kind"][request] == PACKED_SITE
