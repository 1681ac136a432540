"""When qubits are reset, against a backward pass that shares no code with the compiler."""

import collections

import numpy as np
import pytest
import stim

from qpunet.simulation.circuit import model
from qpunet.simulation.compiler.schedule import ScheduleOptions
from tests.physics.test_longest_path import (
    DURATIONS_S,
    PROTOCOL_S,
    TWO_QUBIT_S,
    compute_mean_end_times,
    compute_measurement_ends,
    evaluate_text,
    get_end_times,
)
from tests.support.engine_times import EngineRun, change_options
from tests.support.simulation import compile_plan_file, simulate_batch
from tests.support.timelines import get_mean_duration


def compute_latest_reset_ends(text, partition, pair_time_s):
    """Return how late each `R` can end if all that is no preparation starts as early as it can.

    It is -inf for a reset whose state is discarded without a use.
    """
    free_times, is_fresh, operations = np.zeros(len(partition)), np.ones(len(partition), bool), []
    for instruction in stim.Circuit(text).flattened():
        for group in instruction.target_groups():
            name, qubits = instruction.name, [target.value for target in group]
            is_remote = len({partition[qubit] for qubit in qubits}) == 2
            local_s = DURATIONS_S.get(name, TWO_QUBIT_S)
            duration_s = pair_time_s * is_remote + local_s
            is_preparation = name == "R" or (is_fresh[qubits].all() and not is_remote)
            is_fresh[qubits] = is_preparation = is_preparation and name != "M"
            operations.append((name, qubits, free_times[qubits].max(), duration_s, is_preparation))
            free_times[qubits] = operations[-1][2] + duration_s
    next_starts, is_used, ends = np.full(len(partition), np.inf), np.zeros(len(partition), bool), []
    for name, qubits, start_s, duration_s, is_preparation in reversed(operations):
        end_s = next_starts[qubits].min() if is_preparation else start_s + duration_s
        ends += [end_s if is_used[qubits].any() else -np.inf] * (name == "R")
        next_starts[qubits] = end_s - duration_s
        is_used[qubits] = name != "R" and (is_used[qubits].any() or not is_preparation)
    return np.array(ends[::-1])


def find_only_measurements(text):
    """Return for each measurement whether it is the only one between two resets of its qubit."""
    lifetimes, reset_counts = [], collections.Counter()
    for instruction in stim.Circuit(text).flattened():
        for qubit in (target.value for target in instruction.targets_copy()):
            lifetimes += [(qubit, reset_counts[qubit])] * (instruction.name in ("M", "MR"))
            reset_counts[qubit] += instruction.name in ("R", "MR")
    counts = collections.Counter(lifetimes)
    return np.array([counts[lifetime] == 1 for lifetime in lifetimes])


def assert_only_helper_qubits_are_late(text, partition, evaluation, pair_time_s):
    """A helper qubit of a postponed preparation may be measured later, if that saves waits."""
    ends = get_end_times(evaluation, model.MEASURE)
    expected = compute_measurement_ends(text, partition, pair_time_s)
    assert (ends - expected).min() > -1e-9
    assert ends.max() == pytest.approx(expected.max(), abs=1e-9)
    if (is_late := ends - expected > 1e-9).any():
        assert find_only_measurements(text)[is_late].all()
        eager = change_options(evaluation, ScheduleOptions(0, timers=()))
        np.testing.assert_allclose(get_end_times(eager, model.MEASURE), expected, rtol=0, atol=1e-9)
        assert evaluation.expected_faults["data_waiting"] < eager.expected_faults["data_waiting"]


def assert_just_in_time(text, partition, pair_time_s):
    link = {"success_probability": 1, "attempt_time": pair_time_s}
    evaluation = evaluate_text(text, partition, link)
    ends_s = get_end_times(evaluation, model.RESET)
    leads_s = compute_latest_reset_ends(text, partition, pair_time_s) - ends_s
    assert leads_s.max() < 3 * (pair_time_s + PROTOCOL_S)
    assert_only_helper_qubits_are_late(text, partition, evaluation, pair_time_s)


CHAIN = "REPEAT 30 {;CZ 0 1;H 0 1;}"
CIRCUITS = {
    "meets_reused_qubit": f"{CHAIN};M 1;R 1 2 3;REPEAT 20 {{;CZ 2 3;}};CX 1 2;CZ 2 3;M 3 2",
    "only_use_follows_reset": f"{CHAIN};R 1 2 3;REPEAT 100 {{;CZ 2 3;}};CX 1 2;M 2",
    "two_uses": "REPEAT 1000 {;M 0;};R 1 2;CX 1 2;CZ 1 0;CZ 2 0;M 1 2 3",
    "discarded_then_remote": f"CZ 2 3;M 3;{CHAIN};R 2;H 2;CX 0 2;M 2",
    "discarded_then_local": f"CZ 2 3;{CHAIN};R 2;H 2;CX 1 2;M 1 3 2",
}


@pytest.mark.parametrize("name", CIRCUITS)
def test_preparation_runs_just_in_time(name):
    assert_just_in_time(CIRCUITS[name].replace(";", "\n"), [0, 1, 1, 1], 0.02)


def generate_circuit(generator, qubit_count):
    """Return resets, measurements and series of gates of very different lengths."""
    lines = ["R " + " ".join(map(str, range(qubit_count)))]
    for _ in range(generator.integers(8, 40)):
        first, second = generator.choice(qubit_count, 2, replace=False)
        line = generator.choice(
            [f"CX {first} {second}\nH {first} {second}", f"M {first}", f"R {first}", f"H {first}"],
            p=[0.45, 0.2, 0.3, 0.05],
        )
        lines += [line] * generator.choice([1, 1, 1, 3, 20, 100]) if line[0] != "R" else [line]
    return "\n".join([*lines, "M " + " ".join(map(str, generator.permutation(qubit_count)))])


@pytest.mark.parametrize("seed", range(40))
def test_random_circuit_resets_its_qubits_just_in_time(seed):
    generator = np.random.default_rng(seed)
    partition = [0, 0, 0, 0, 0, 1, 1 + seed % 2]
    pair_time_s = generator.choice([0.001, 0.004, 0.02])
    assert_just_in_time(generate_circuit(generator, len(partition)), partition, pair_time_s)


@pytest.mark.parametrize("measurement", ["M", "MR"])
@pytest.mark.parametrize("gap", ["10us", "10ms", "30ms"])
def test_long_preparation_is_in_time_for_prefetched_pairs(measurement, gap):
    ends_s = []
    for delay_s in (0, 1):
        text = f"M 0 1;REPEAT 200 {{;CZ 0 1;I[delay={gap}] 0 1;}};{measurement} 1"
        text += f";R 2;I[delay={delay_s}s] 2;CX 1 2;M 1 2"
        link = {"success_probability": 1, "attempt_time": 0.02}
        evaluation = evaluate_text(text.replace(";", "\n"), [0, 1, 1], link)
        evaluation = change_options(evaluation, ScheduleOptions())
        ends_s.append(get_end_times(evaluation, model.MEASURE)[-1])
    assert ends_s[1] < ends_s[0] + 0.02 + PROTOCOL_S
    assert ends_s[1] - get_end_times(evaluation, model.RESET)[-1] < 1 + 3 * (0.02 + PROTOCOL_S)


def test_unused_remote_gate_does_not_hold_back_a_preparation():
    text = "REPEAT 1000 {;M 0;};RX 1;R 2 3;CZ 1 2;CZ 2 3;CX 0 1;MX 1".replace(";", "\n")
    assert compute_mean_end_times(text, [0, 0, 0, 1], {}, {}, model.RESET)[0] > 0.4


def test_preparation_after_a_remote_gate_runs_just_in_time():
    text = f"CZ 2 3;M 3;{CHAIN};RX 4;CZ 4 2;CZ 2 1;CZ 4 2;M 0 1 2;MX 4".replace(";", "\n")
    arguments = (text, [0, 1, 0, 1, 0], {}, {})
    [reset_s] = compute_mean_end_times(*arguments, model.RESET)
    assert compute_mean_end_times(*arguments)[-1] - reset_s < 3 * (0.02 + PROTOCOL_S)


@pytest.mark.parametrize(
    ("gate", "prefetch", "sections"),
    [
        ("", True, {"link": {"cutoff": 1e-3}}),
        ("CZ 2 3", True, {}),
        ("", False, {"network": {"comm_qubits": 1}}),
    ],
)
def test_long_preparation_ends_near_its_use(gate, prefetch, sections):
    text = (
        f"M 0 1;REPEAT 600 {{;CZ 0 1;H 0 1;}};MR 1;R 3 2;{gate};I[delay=4s] 2;CX 1 2;CZ 1 3;M 3 2"
    )
    plan = {"placement": [0, 1, 1, 2], "schedule": {"prefetch": prefetch}}
    layers = ({"network": {"qpu_count": 3}}, sections)
    evaluation = compile_plan_file(text.replace(";", "\n"), plan, *layers).plan.evaluation
    shots = range(evaluation.pilot.traced_clocks.shape[1])
    resets_s, measurements_s = (
        np.mean([get_end_times(evaluation, kind, shot) for shot in shots], axis=0)
        for kind in (model.RESET, model.MEASURE)
    )
    assert resets_s[-1] + 4 == pytest.approx(measurements_s[2], abs=0.3)


@pytest.mark.parametrize(
    ("text", "partition"),
    [
        (
            "SWAP 2 0;I[delay=500ms] 5;CX 0 3;I[delay=5ms] 1;REPEAT 20 {;CZ 4 3;};MR 4;M 1;RX 1;"
            "CZ 1 5;CZ 1 4;MX 1",
            [0, 0, 1, 0, 0, 0],
        ),
        (
            "R 2 3;I[delay=2s] 1;I[delay=500ms] 2;REPEAT 20 {;CZ 0 1;};RX 2;CZ 0 2;MX 2",
            [1, 0, 2, 0],
        ),
    ],
)
def test_reset_beside_a_long_preparation_runs_just_in_time(text, partition):
    arguments = (text.replace(";", "\n"), partition, {}, {})
    reset_s = compute_mean_end_times(*arguments, model.RESET)[-1]
    assert compute_mean_end_times(*arguments)[-1] - reset_s < 3 * (0.02 + PROTOCOL_S)


@pytest.mark.parametrize("gate", ["", "CZ 8 9"])
def test_long_preparation_ends_near_its_use_after_parallel_pairs(gate):
    """A layer waits for the slowest of four pairs, which takes twice their mean time."""
    layer = "CZ 0 4 1 5 2 6 3 7;CX 0 1 2 3 4 5 6 7;CX 1 2 3 0 5 6 7 4"
    text = f"M 0 1 2 3 4 5 6 7;REPEAT 200 {{;{layer};}};M 0;R 9 8;{gate};I[delay=2s] 8;CX 0 8;M 8 9"
    arguments = (text.replace(";", "\n"), [0, 0, 0, 0, 1, 1, 1, 1, 0, 2], {}, {})
    reset_s = compute_mean_end_times(*arguments, model.RESET)[-1]
    assert reset_s + 2 == pytest.approx(compute_mean_end_times(*arguments)[8], abs=0.3)


@pytest.mark.parametrize("delay_s", [4.5, 5, 10])
def test_preparation_longer_than_preceding_pairs_starts_with_the_shot(delay_s):
    """The layers take 4.25 s on average, which exceeds their rough time by 1.3 s."""
    layer = "CZ 0 4 1 5 2 6 3 7;CX 0 1 2 3 4 5 6 7;CX 1 2 3 0 5 6 7 4"
    text = f"M 0 1 2 3 4 5 6 7;REPEAT 100 {{;{layer};}};M 0;R 8;I[delay={delay_s}s] 8;CX 0 8;M 8"
    arguments = (text.replace(";", "\n"), [0, 0, 0, 0, 1, 1, 1, 1, 0], {}, {})
    assert compute_mean_end_times(*arguments, model.RESET)[-1] < 0.1
    assert compute_mean_end_times(*arguments)[-1] < delay_s + 0.1


def test_long_preparation_counts_the_pairs_after_a_long_delay():
    """The use follows a delay of 2 s and 90 pairs, so the reset is due at about 1.86 s."""
    text = "M 0 1;I[delay=2s] 0;REPEAT 90 {;CZ 0 1;H 0 1;};M 0;R 2;I[delay=2s] 2;CX 0 2;M 2"
    arguments = (text.replace(";", "\n"), [0, 1, 0], {}, {})
    reset_s = compute_mean_end_times(*arguments, model.RESET)[-1]
    assert reset_s + 2 == pytest.approx(compute_mean_end_times(*arguments)[2], abs=0.3)


PARALLEL_LAYER = "CZ 0 4 1 5 2 6 3 7;CX 0 1 2 3 4 5 6 7;CX 1 2 3 0 5 6 7 4"


def compute_reset_lead(layer, delay_s, placement, comm_qubits):
    """Return the mean seconds by which the preparation of qubit 8 ends before its use."""
    text = f"M 0 1 2 3 4 5 6 7;REPEAT 100 {{;{layer};}};M 0;R 9 8;CZ 8 9;I[delay={delay_s}s] 8"
    text = f"{text};CX 0 8;M 8".replace(";", "\n")
    plan = {"placement": [0, 0, 0, 0, 1, 1, 1, 1, *placement], "schedule": {"prefetch": False}}
    sections = {"network": {"qpu_count": max(placement) + 1, "comm_qubits": comm_qubits}}
    evaluation = compile_plan_file(text, plan, sections).plan.evaluation
    shots = range(evaluation.pilot.traced_clocks.shape[1])
    resets_s, measurements_s = (
        np.mean([get_end_times(evaluation, kind, shot) for shot in shots], axis=0)
        for kind in (model.RESET, model.MEASURE)
    )
    return measurements_s[8] - resets_s[-1] - delay_s


@pytest.mark.parametrize(
    ("layer", "delay_s", "comm_qubits"),
    [(PARALLEL_LAYER, 0.05, 1), (PARALLEL_LAYER, 0.1, 2), ("CZ 0 4;H 0 4", 0.2, 2)],
)
def test_remote_preparation_with_few_slots_is_not_early(layer, delay_s, comm_qubits):
    assert compute_reset_lead(layer, delay_s, [0, 2], comm_qubits) < 0.3


def test_remote_preparation_on_idle_qpus_ends_near_its_use_after_parallel_pairs():
    assert compute_reset_lead(PARALLEL_LAYER, 2, [2, 3], 4) < 0.3


def compute_code_duration(delay_s, attempt_time_s):
    """Return the mean seconds of 30 rounds of a repetition code, each followed by `delay_s`."""
    gates = "CX 0 1 2 3 4 5 6 7;CX 2 1 4 3 6 5 8 7;MR 1 3 5 7"
    qubits = "0 1 2 3 4 5 6 7 8"
    text = f"R {qubits};REPEAT 30 {{;{gates};I[delay={delay_s}s] {qubits};}};M 0 2 4 6 8"
    plan = {"placement": [0, 0, 0, 1, 1, 1, 2, 2, 2], "schedule": {"prefetch": False}}
    sections = {
        "network": {"qpu_count": 3},
        "link": {"override": [{"qpus": [0, 1], "attempt_time": attempt_time_s}]},
    }
    evaluation = compile_plan_file(text.replace(";", "\n"), plan, sections).plan.evaluation
    shots = range(evaluation.pilot.traced_clocks.shape[1])
    return np.mean([get_end_times(evaluation, model.MEASURE, shot).max() for shot in shots])


@pytest.mark.parametrize("attempt_time_s", [1e-3, 2e-3, 5e-3])
def test_delay_in_each_round_adds_only_its_own_duration(attempt_time_s):
    expected_s = compute_code_duration(0, attempt_time_s) + 30 * 0.1
    assert compute_code_duration(0.1, attempt_time_s) == pytest.approx(expected_s, rel=0.025)


def build_surface_code(round_count, first_qubit, first_qpu):
    """Return the lines and the placement of a distance-3 surface code on two QPUs."""
    circuit = stim.Circuit.generated(
        "surface_code:rotated_memory_z", distance=3, rounds=round_count
    )
    coordinates = circuit.get_final_qubit_coordinates()
    indices = {qubit: first_qubit + index for index, qubit in enumerate(sorted(coordinates))}
    lines = [
        " ".join([line.name, *(str(indices[target.value]) for target in line.targets_copy())])
        for line in circuit.flattened()
        if line.name in ("R", "H", "CX", "MR", "M")
    ]
    return lines, [first_qpu + int(coordinates[qubit][0] > 2.5) for qubit in indices]


@pytest.mark.parametrize(("round_count", "comm_qubits", "max_s"), [(15, 4, 0.5), (60, 3, 1.4)])
def test_short_code_beside_a_long_one_is_not_stretched(round_count, comm_qubits, max_s):
    long_lines, long_placement = build_surface_code(round_count, 0, 0)
    short_lines, short_placement = build_surface_code(3, 17, 1)
    plan = {"placement": long_placement + short_placement, "schedule": {"prefetch": False}}
    sections = {"network": {"qpu_count": 3, "comm_qubits": comm_qubits}}
    text = "\n".join(long_lines + short_lines)
    evaluation = compile_plan_file(text, plan, sections).plan.evaluation
    shots = range(evaluation.pilot.traced_clocks.shape[1])
    resets_s, measurements_s = (
        np.mean([get_end_times(evaluation, kind, shot) for shot in shots], axis=0)
        for kind in (model.RESET, model.MEASURE)
    )
    data_resets_s = resets_s[17 + 8 * round_count :][:9]
    assert (measurements_s[-9:] - data_resets_s).mean() < max_s


def test_remote_preparation_on_idle_qpus_is_in_time_for_prefetched_pairs():
    text = "M 0 1;REPEAT 600 {;CZ 0 1;H 0 1;};M 1;R 3 2;CZ 2 3;I[delay=4s] 2;CX 1 2;M 2"
    plan = {"placement": [0, 1, 2, 3], "schedule": {"prefetch": True}}
    compiled = compile_plan_file(text.replace(";", "\n"), plan, {"network": {"qpu_count": 4}})
    evaluation = compiled.plan.evaluation
    shots = range(evaluation.pilot.traced_clocks.shape[1])
    resets_s, measurements_s = (
        np.mean([get_end_times(evaluation, kind, shot) for shot in shots], axis=0)
        for kind in (model.RESET, model.MEASURE)
    )
    assert resets_s[-1] + 4 == pytest.approx(measurements_s[2], abs=0.3)


def test_data_delay_beside_a_slow_link_does_not_lengthen_rounds():
    """Without the pairs' measured mean times, a shot takes 9.35 s."""
    gates = "R 1 3 5 7;CX 0 1 2 3 4 5 6 7;CX 2 1 4 3 6 5 8 7;M 1 3 5 7"
    data = "0 2 4 6 8"
    text = f"R {data} 1 3 5 7;REPEAT 15 {{;{gates};I[delay=0.3s] {data};}};M {data}"
    plan = {"placement": [0, 0, 0, 1, 1, 1, 2, 2, 2], "schedule": {"prefetch": True}}
    sections = {
        "network": {"qpu_count": 3},
        "link": {"override": [{"qpus": [0, 1], "attempt_time": 0.02}]},
    }
    compiled = compile_plan_file(text.replace(";", "\n"), plan, sections)
    assert get_mean_duration(simulate_batch(compiled, 8192)) < 1.05 * 9.35


@pytest.mark.parametrize("success_probability", [1, 0.05])
def test_ancilla_does_not_wait_for_the_pairs_of_its_second_partner(success_probability):
    text = "M 0 1 3\nREPEAT 10 {\nCX 1 3\n}\nR 2\nCX 0 2\nCX 1 2\nCX 1 0\nM 2 0 1 3"
    link = {"success_probability": success_probability, "attempt_time": 0.02 * success_probability}
    evaluation = evaluate_text(text, [0, 0, 0, 1], link)
    eager = change_options(evaluation, ScheduleOptions(0, timers=()))
    for shot in range(8):
        first, second = get_end_times(evaluation, model.GATE2, shot)[-3:-1]
        assert second - first < 2 * TWO_QUBIT_S
        assert np.diff(get_end_times(eager, model.GATE2, shot)[-3:-1]) > 0.05
    assert evaluation.pilot.mean_duration_s < eager.pilot.mean_duration_s + 2 * TWO_QUBIT_S


def test_postponed_remote_preparation_starves_no_qubit():
    """Qubit 2 is live from each of its two resets to the next measurement."""
    text = "R 0 1 2 3\nCX 0 2 3 2\nM 0\nCX 3 1\nI[delay=200ms] 0\nCX 3 0\nM 2\nR 2\n"
    text += "CX 1 3 1 2 0 3\nM 0 1 2 3"

    def compute_live_time(**schedule):
        plan = {
            "version": 2,
            "placement": [0, 1, 2, 0],
            "schedule": {"prefetch_depth": 0} | schedule,
        }
        network = {"network": {"qpu_count": 3, "comm_qubits": 1}}
        evaluation = compile_plan_file(text, plan, network).plan.evaluation
        operations, ends = (
            evaluation.protocols.circuit.operations,
            EngineRun(evaluation, 0).end_times,
        )
        is_own = (evaluation.protocols.qubit_qpus == 2) & ~evaluation.protocols.is_comm_qubit
        resets, measurements = (
            ends[(operations["kind"] == kind) & is_own[operations["a"]]]
            for kind in (model.RESET, model.MEASURE)
        )
        return (measurements - resets).sum(axis=0).mean() * 1e-12

    assert compute_live_time() < 2 * compute_live_time(timers=[]) + 0.02
