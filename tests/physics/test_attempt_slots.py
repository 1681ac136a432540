"""One attempt slot shared by several communication qubits, against closed forms."""

import pytest

from qpunet.simulation.compiler.evaluation import evaluate_routing
from qpunet.simulation.compiler.schedule import ScheduleOptions, Timer
from tests.support.timelines import get_mean_duration, simulate_cut


def format_parallel_gates(gate_count):
    return "CX " + " ".join(f"{index} {gate_count + index}" for index in range(gate_count))


@pytest.mark.parametrize(
    ("comm_qubit_count", "expected_s"), [(1, 0.32), (2, 0.164), (4, 0.164), (8, 0.164)]
)
def test_attempts_overlap_the_protocol_of_the_previous_gate(comm_qubit_count, expected_s):
    """Each of 40 gates attempts for 4 ms, and then holds its communication qubits for 4 ms."""
    qubits = " ".join(map(str, range(80)))
    batch = simulate_cut(
        f"R {qubits}\n{format_parallel_gates(40)}\nM {qubits}",
        [0] * 40 + [1] * 40,
        64,
        network={"data_qubits": 40, "comm_qubits": comm_qubit_count},
        link={"success_probability": 1, "attempt_time": 4e-3, "max_parallel_attempts": 1},
        qpu={"two_qubit_gate_time": 2e-3, "measurement_time": 2e-3},
    )
    assert get_mean_duration(batch) == pytest.approx(expected_s)


def simulate_delayed_gates(delays_s, options, link):
    """Return the pilot of remote gates that are ready after `delays_s`, with one attempt slot."""
    count = len(delays_s)
    lines = [f"I[delay={delay}s] {index} {count + index}" for index, delay in enumerate(delays_s)]
    batch = simulate_cut(
        "\n".join([*lines, format_parallel_gates(count)]),
        [0] * count + [1] * count,
        64,
        network={"data_qubits": count, "comm_qubits": 8},
        link={"success_probability": 1, "max_parallel_attempts": 1} | link,
    )
    planned = batch.compiled.plan.evaluation
    return evaluate_routing(planned.circuit, planned.routing, planned.hardware, options).pilot


@pytest.mark.parametrize("prefetch_depth", [0, 1, 3, 6])
def test_one_source_buffers_as_many_pairs_as_the_prefetch_depth(prefetch_depth):
    """Six gates are ready at 100 ms. Each pair that is not buffered by then takes 4 ms more."""
    pilot = simulate_delayed_gates(
        [0.1] * 6, ScheduleOptions(prefetch_depth), {"attempt_time": 4e-3}
    )
    assert pilot.mean_duration_s == pytest.approx(0.1 + (6 - prefetch_depth) * 4e-3)


@pytest.mark.parametrize(("cutoff", "expected_s"), [("inf", 0.02), (0.016, 0.02), (0.006, 0.024)])
def test_expiry_takes_the_attempt_slot_back_from_a_later_request(cutoff, expected_s):
    """Pair 0 is heralded at 4 ms and consumed at 20 ms. Pair 1 attempts from 8 to 12 ms.

    An expiry at 10 ms interrupts that attempt, which is repeated after the consumption.
    """
    timer = Timer(is_request=True, target=0, anchor=-1, delay=0)
    options = ScheduleOptions(order="circuit", timers=(), prefetch_timers=(timer,))
    pilot = simulate_delayed_gates([0.02, 0.008], options, {"attempt_time": 4e-3, "cutoff": cutoff})
    assert pilot.mean_duration_s == pytest.approx(expected_s)
