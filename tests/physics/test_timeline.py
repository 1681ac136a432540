"""The timeline against the event simulator and longest paths, and its causality."""

import numpy as np
import pytest

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.model import MEASURE, PAULI_Z
from qpunet.simulation.compiler.routing_actions import CLOSE_COPY, OPEN_COPY
from qpunet.simulation.compiler.schedule import ScheduleOptions
from qpunet.simulation.engine.clock_sampler import ClockSampler
from qpunet.simulation.engine.timeline_format import LANE_COUNT
from tests.physics.compare_timing import compare_case
from tests.support.engine_times import change_options
from tests.support.simulation import compile_text
from tests.support.timelines import evaluate_actions
from tests.support.timing_cases import TimingCase

QPU_COUNT, QUBIT_COUNT = 5, 60
PARTITION = [qubit % QPU_COUNT for qubit in range(QUBIT_COUNT)]


def evaluate_gates(gates, sections, lines=None):
    """Give each remote CX its own pair. `lines` may put other operations in place of local ones."""
    rows = []
    for index, (control, target) in enumerate(gates):
        if PARTITION[control] != PARTITION[target]:
            rows.append((index, OPEN_COPY, PAULI_Z, control, PARTITION[target]))
            rows.append((index + 1, CLOSE_COPY, 0, control, PARTITION[target]))
    text = "\n".join(lines or (f"CX {control} {target}" for control, target in gates)) + "\n"
    return evaluate_actions(
        text + "I " + " ".join(map(str, range(QUBIT_COUNT))), PARTITION, rows, sections
    )


@pytest.mark.parametrize("prefetch_depth", [0, None])
@pytest.mark.parametrize(
    ("slot_count", "borrow_depth", "measurement_time"),
    [(4, 2, 7e-4), (4, 0, 7e-4), (1, 1, 0), (2, 5, 3e-3), (1000, 2, 7e-4)],
)
def test_long_queues_of_requests_agree_with_the_event_simulator(
    slot_count, borrow_depth, measurement_time, prefetch_depth
):
    """The random circuits have at most 24 qubits and 8 communication qubits."""
    generator = np.random.default_rng(slot_count)
    gates = np.concatenate([generator.permutation(QUBIT_COUNT) for _ in range(3)]).reshape(-1, 2)
    sections = {
        "network": {"qpu_count": QPU_COUNT, "comm_qubits": slot_count},
        "link": {"borrow_depth": borrow_depth},
        "qpu": {"measurement_time": measurement_time},
    }
    schedule = {"prefetch_depth": prefetch_depth, "order": "ready"}
    case = TimingCase(slot_count, [f"CX {a} {b}" for a, b in gates], sections, schedule)
    assert "compared" in compare_case(case)


@pytest.mark.parametrize("seed", range(20))
def test_each_qubit_is_measured_as_soon_as_its_gates_and_delays_allow(seed):
    """Pairs take a fixed 1 ms and slots are unlimited, so each time is a longest path."""
    generator, lines, gates, expected = np.random.default_rng(seed), [], [], []
    times = np.zeros(QUBIT_COUNT)
    for _ in range(150):
        a, b = generator.choice([0, 1, 5, 6, 10, 11, 15, 16], 2, replace=False).tolist()
        kind, delay = (
            generator.choice(["gate", "gate", "delay", "measure"]),
            generator.integers(1, 99),
        )
        gates.append((a, b if kind == "gate" else a))
        lines.append(
            {"gate": f"CX {a} {b}", "delay": f"I[delay={delay}ms] {a}"}.get(kind, f"M {a}")
        )
        if kind == "gate":
            times[[a, b]] = max(times[a], times[b]) + (PARTITION[a] != PARTITION[b])
        times[a] += delay * (kind == "delay")
        expected += [times[a]] * (kind == "measure")
    evaluation = evaluate_gates(gates, {"link": {"success_probability": 1}}, lines)
    operations, pilot = evaluation.protocols.circuit.operations, evaluation.pilot
    is_measurement = (operations["kind"] == MEASURE) & (operations["flags"] == 0)
    starts = evaluation.schedule.task_times[evaluation.graph.operation_tasks[is_measurement]]
    actual = pilot.traced_clocks[starts["clock"], 0] * pilot.tick_s + starts["offset"] / 1e12
    np.testing.assert_allclose(actual * 1e3, expected, atol=1e-3)


@pytest.mark.parametrize("prefetch", [False, True])
@pytest.mark.parametrize("plan", [{"packing": "full"}, {"remote_gate": "state"}])
def test_no_consumption_depends_on_a_later_draw(plan, prefetch):
    """A pair that takes longer changes nothing before the time at which it would have come."""
    text = generate_circuit_text("surface_code:rotated_memory_x", 7, 3, 0)
    network, link = {"qpu_count": 5, "data_qubits": 20}, {"cutoff": "inf"}
    plan = {"partition": "graph", "remote_gate": "gate"} | plan
    evaluation = compile_text(
        text, {"network": network, "link": link, "plan": plan}
    ).plan.evaluation
    evaluation = change_options(evaluation, ScheduleOptions(None if prefetch else 0))
    generator, lanes = np.random.default_rng(0), np.arange(LANE_COUNT)
    draws = generator.exponential(size=(len(evaluation.request_pairs), LANE_COUNT))
    sampler = ClockSampler(evaluation.pilot.timeline, evaluation.pilot.faults)
    sampler.run(0, draws)
    _, heralds, original = sampler.totals.trace.copy().transpose(1, 0, 2)
    for requests in generator.integers(len(draws), size=(20, LANE_COUNT)):
        longer = draws.copy()
        longer[requests, lanes] += 3
        sampler.run(0, longer)
        changed, cutoff_time = sampler.totals.trace[:, -1], heralds[requests, lanes]
        assert (changed != original).any()
        np.testing.assert_array_equal(
            np.minimum(changed, cutoff_time), np.minimum(original, cutoff_time)
        )
