"""Policies that users set: they hold in every shot, or are invalid input that names its entry."""

import copy
import json
import random
import re
import types

import numpy as np
import pytest

from qpunet import Sweep
from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.compiler.verifier import InvalidPlanError, verify_plan
from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.support.errors import InvalidInputError, RefusalError
from tests.physics.compare_timing import compare_case
from tests.support.engine_times import EngineRun, list_durations
from tests.support.random_circuits import generate_random_circuit, generate_reuse_circuit
from tests.support.simulation import compile_plan_file, compile_text, simulate_batch

MILLISECOND = 10**9
CERTAIN = {
    "network": {"qpu_count": 2, "comm_qubits": 1},
    "link": {"success_probability": 1, "attempt_time": "10 ms", "cutoff": "inf"},
}
TWO_GATES = "M 0 1\nCX 0 1\nR 2 3\nH 2\nCX 2 3\nM 0 1 2 3"
PLANS = [
    {"effort": 0.1, "remote_gate": "gate", "packing": "none", "partition": "contiguous"},
    {"effort": 0.1, "remote_gate": "state", "partition": "graph"},
    {"effort": 0.1, "remote_gate": "gate", "packing": "full", "partition": "graph"},
]


def compile_schedule(schedule, *layers, text=TWO_GATES, **entries):
    plan = {"version": 2, "placement": [0, 1, 0, 1], "schedule": schedule} | entries
    return compile_plan_file(text, plan, CERTAIN, *layers)


def list_end_times(compiled, kind):
    """Return the milliseconds at which the pairs, or the input's operations of `kind`, end."""
    operations = compiled.plan.evaluation.protocols.circuit.operations
    is_selected = (operations["kind"] == kind) & ((operations["flags"] == 0) | (kind == model.PAIR))
    times = EngineRun(compiled.plan.evaluation, 0).end_times[is_selected, 0]
    return (times / MILLISECOND).tolist()


@pytest.mark.parametrize(
    ("order", "expected"),
    [
        ([0, 1], [10.5, 21.2]),
        ("Circuit", [10.5, 21.2]),
        ([1, {"qubit": 0, "next_gate": 0}], [20.76, 10.0]),
    ],
)
def test_pairs_share_a_communication_qubit_in_the_listed_order(order, expected):
    """A request holds its qubits for a preparation, if any, a gate and a measurement."""
    schedule = {"order": order, "prefetch_depth": 0, "borrow_depth": 0, "preparation_limit": 1e-3}
    compiled = compile_schedule(schedule | {"timers": []})
    assert list_end_times(compiled, model.PAIR) == expected


@pytest.mark.parametrize("preparation_limit", [0, "1 ms"])
def test_timer_starts_a_preparation_after_a_pair(preparation_limit):
    timers = [{"qubit": 3, "next_gate": 1, "after": 0, "delay": "3.001 ms"}]
    schedule = {"timers": timers, "prefetch_depth": 0, "preparation_limit": preparation_limit}
    compiled = compile_schedule(schedule)
    assert list_end_times(compiled, model.RESET)[1] == 13.551
    assert list_end_times(compiled, model.PAIR) == [10.5, 23.551]


def test_timers_name_operations_by_index_and_gates_by_number():
    timers = [
        {"qubit": 2, "next_gate": 0, "operation": 1, "delay": 0.002},
        {"gate": 0, "delay": "5ms"},
        {"qubit": 1, "next_gate": None, "delay": "7 ms"},
    ]
    compiled = compile_schedule({"timers": timers}, text="R 2\nH 2\nCX 0 2\nH 1 3")
    assert list_end_times(compiled, model.GATE1) == [2.01, 7.01, 0.01]
    assert list_end_times(compiled, model.GATE2) == [5.2]


def test_planner_orders_pairs_by_the_timers_of_their_requests():
    timers = [{"request": 0, "after": 1, "delay": "5 ms"}]
    compiled = compile_schedule({"timers": timers, "prefetch_depth": 0, "preparation_limit": 0})
    assert list_end_times(compiled, model.PAIR) == [25.06, 10.06]


@pytest.mark.parametrize(
    ("schedule", "layer", "expected"),
    [
        ({"prefetch_timers": [{"request": 0, "delay": "95 ms"}]}, {}, 105),
        ({"prefetch_timers": [{"request": 0, "delay": "1e5 s"}]}, {}, 110),
        ({"prefetch_timers": []}, {}, 110),
        ({"prefetch_timers": [{"request": 0}], "prefetch_depth": 0}, {}, 110),
        ({}, {}, 100),
        ({"prefetch": False, "prefetch_depth": "inf"}, {}, 110),
        ({"prefetch": True, "prefetch_depth": 0}, {}, 100),
        ({"prefetch_depth": "1"}, {}, 100),
        ({}, {"plan": {"prefetch_depth": 0}}, 110),
        ({"prefetch_depth": 0}, {"plan": {"prefetch_depth": 1}}, 100),
    ],
)
def test_prefetching_follows_the_file_and_the_sweep(schedule, layer, expected):
    slow_measurement = {"qpu": {"measurement_time": "100 ms"}}
    compiled = compile_schedule(schedule, slow_measurement, layer, text="M 0 1\nCX 0 1")
    assert list_end_times(compiled, model.PAIR) == [expected]


@pytest.mark.parametrize(("depth", "expected"), [(0, 0), (1, 1), (2, 2), ("3", 3), ("Auto", 3)])
def test_prefetch_depth_limits_the_pairs_that_wait_for_their_gates(depth, expected):
    plan = {"partition": [0, 1] * 3, "remote_gate": "gate", "prefetch_depth": depth}
    sections = {"network": {"comm_qubits": 4}, "qpu": {"measurement_time": "100 ms"}, "plan": plan}
    text = "H 0 2 4\nM 0 1 2 3 4 5\nCX 0 1 2 3 4 5\nM 0 1 2 3 4 5"
    compiled = compile_text(text, CERTAIN, sections, {"plan": {"objective": "duration"}})
    assert sum(time < 105 for time in list_end_times(compiled, model.PAIR)) == expected


KEPT_COPY = {
    "text": "CX 0 1\nCX 3 1\nCX 0 1\nCX 2 3",
    "gates": [{"gate": 0, "keep": True, "slot": "comm"}],
}


@pytest.mark.parametrize(
    ("schedule", "message"),
    [
        ({"order": [0]}, "order lacks 1 of the plan's 2 pairs, such as 3"),
        ({"order": [0, 0]}, r"order\[1\]: schedule.order\[0\] already has this pair"),
        ({"order": [0, 1]}, r"order\[1\] = 1: the plan has no such pair"),
        ({"order": [3, 0]}, r"order\[0\] waits for schedule.order\[1\]"),
        ({"order": "best"}, "order = .best., expected ready, circuit or a list"),
        ({"prefetch_depth": -1}, "prefetch_depth = -1"),
        ({"borrow_depth": 17}, "borrow_depth = 17"),
        ({"preparation_limit": "soon"}, "preparation_limit = .soon. is no time"),
        ({"timers": [{"gate": 1, "delay": "inf"}]}, r"timers\[0\] = .*.inf. is no time"),
        ({"timers": [{"gate": 1, "delay": -1}]}, r"timers\[0\] = .*is no time"),
        ({"timers": [{"gate": 1, "request": 0}]}, r"timers\[0\] = .*exactly one of"),
        ({"timers": [{"qubit": 1}]}, r"timers\[0\] = .*needs .next_gate"),
        ({"timers": [{"gate": 4}]}, r"timers\[0\]: gate 4 is not among"),
        ({"timers": [{"qubit": 9, "next_gate": 0}]}, r"timers\[0\]: .* not use qubit 9"),
        ({"timers": [{"qubit": 2, "next_gate": 0}]}, r"timers\[0\]: gate 0 acts on qubits"),
        ({"timers": [{"qubit": 1, "next_gate": 0}]}, r"timers\[0\]: qubit 1 has 0 single-qubit"),
        ({"timers": [{"gate": 1}, {"gate": 1}]}, r"timers\[1\]: schedule.timers\[0\] already"),
        ({"timers": [{"gate": 1}, {"gate": 3}]}, r"timers\[1\]: .* set the timer on that .request"),
        ({"timers": [{"gate": 2}, {"gate": 1, "after": 3}]}, r"timers\[1\]: .* for its own pair"),
        ({"timers": [{"gate": 2, "after": 3}]}, r"timers\[0\]: .* kept communication qubit"),
        (
            {"order": [0, 3], "timers": [{"gate": 1}, {"gate": 2, "after": 3}]},
            r"timers\[1\]: .*order\[1\] needs a communication qubit of QPU 1",
        ),
        ({"prefetch_timers": [{"request": 0, "after": 0}]}, r"prefetch_timers\[0\]: .* own pair"),
        (
            {"order": "circuit", "prefetch_timers": [{"request": 0, "after": 3}]},
            r"prefetch_timers\[0\]: .* request 0 waits for the circuit's request 1",
        ),
    ],
    ids=lambda value: str(value)[:40],
)
def test_infeasible_policy_names_the_entry(schedule, message):
    with pytest.raises(InvalidInputError, match=f"cut.plan.json.*{message}"):
        compile_schedule(schedule, **KEPT_COPY)


@pytest.mark.parametrize(
    "layer", [{"link": {"cutoff": "10 ms"}}, {"budget": {"min_pair_fidelity": 0.96}}]
)
def test_prefetch_timer_whose_pairs_expire_too_often_is_refused(layer):
    schedule = {"timers": [{"request": 1, "delay": "1e5 s"}]}
    with pytest.raises(RefusalError, match=r"prefetch_timers\[1\]: .* 1e\+05 s .* 10,000 times"):
        compile_schedule(schedule | {"prefetch_timers": [{"request": 0}, {"request": 1}]}, layer)
    late_timers = {"prefetch_timers": [{"request": 1, "delay": "99999 s"}]}
    assert compile_schedule(schedule | late_timers, layer).summary["policy"]["prefetch_timer_count"]


def test_written_file_follows_the_borrow_depth_of_the_link_unless_it_is_resolved():
    compiled = compile_schedule({})
    for resolve_policy, expected in ((False, 5), (True, 2)):
        plan_text = compiled.export_plan(resolve_policy=resolve_policy)
        applied = compile_plan_file(TWO_GATES, plan_text, CERTAIN, {"link": {"borrow_depth": 5}})
        assert applied.summary["policy"]["borrow_depth"] == expected


def assert_plan_is_reproduced(compiled, text, sections):
    copies = [
        compile_plan_file(text, compiled.export_plan(resolve_policy=value), sections)
        for value in (False, True)
    ]
    stored = compile_configuration(compiled.configuration, text, None, compiled.serialized_plan)
    assert stored.plan.options == copies[0].plan.options == compiled.plan.options
    for result in (*copies, stored):
        assert result.program_digest == compiled.program_digest
        assert result.stream_key == compiled.stream_key


@pytest.mark.parametrize("depth", [0, 1, "auto"])
@pytest.mark.parametrize("plan", PLANS)
def test_resolved_file_gives_the_shots_of_a_memory(plan, depth):
    text = generate_circuit_text("surface_code:rotated_memory_x", 5, 3, 0.001)
    sections = {"network": {"qpu_count": 4, "data_qubits": 16, "comm_qubits": 2}}
    compiled = compile_text(text, sections, {"plan": plan | {"prefetch_depth": depth}})
    assert_plan_is_reproduced(compiled, text, sections)
    resolved = compile_plan_file(text, compiled.export_plan(resolve_policy=True), sections)
    assert resolved.summary["policy"] == compiled.summary["policy"] | {"order": "explicit"}
    assert simulate_batch(resolved, 256).digest == simulate_batch(compiled, 256).digest


def build_random_case(seed):
    rng = random.Random(seed)
    generate = rng.choice([generate_reuse_circuit, generate_random_circuit])
    network = {"qpu_count": 3, "data_qubits": rng.choice([3, 4]), "comm_qubits": rng.choice([2, 3])}
    network["topology"] = rng.choice(["line", "all_to_all", "all_to_all"])
    link = {"success_probability": rng.choice([0.05, 0.5, 1]), "cutoff": rng.choice([0.05, "inf"])}
    link["max_parallel_attempts"] = rng.choice([None, None, 1])
    qpu = {"tick_barrier": rng.choice(["none", "none", "qpu", "global"])}
    sections = {"network": network, "link": link, "qpu": qpu}
    text = generate(seed, 7, 30, "certain")
    plan = rng.choice(PLANS) | {"prefetch_depth": rng.choice([0, 1, 4])}
    return text, sections, compile_text(text, sections, {"plan": plan})


def edit_schedule(plan, rng):
    """Change the order, add a timer, or change a value of a resolved plan's policy."""
    schedule, pairs = plan["schedule"], list(plan["schedule"]["order"])
    delays = [0, "7 us", "1.5 ms", "40 ms", 3, "1e5 s"]
    for _ in range(rng.randint(1, 3)):
        timer = {"after": rng.choice([None, *pairs]), "delay": rng.choice(delays)}
        entry, order = rng.choice(plan["gates"]), schedule["order"]
        targets = [
            {"request": rng.choice(pairs)},
            {"gate": rng.randrange(plan["gate_count"])},
            {"qubit": rng.choice(entry["qubits"]), "next_gate": entry["gate"]},
        ]
        key = rng.choice(["order", "order", "timers", "timers", "prefetch_timers", "value"])
        if key == "order" and isinstance(order, list):
            index = rng.randrange(len(order))
            order.insert(max(index - rng.randint(1, 3), 0), order.pop(index))
        elif key.endswith("timers"):
            others = schedule[key] if isinstance(schedule[key], list) and rng.random() < 0.5 else []
            schedule[key] = [
                *others,
                timer | rng.choice(targets if key == "timers" else targets[:1]),
            ]
    schedule |= rng.choice(
        [
            {},
            {"order": "ready"},
            {"order": "ready", "prefetch_timers": "auto"},
            {"order": "circuit", "prefetch_timers": "auto"},
            {"timers": "auto"},
            {"timers": "auto", "prefetch_timers": "auto"},
            {"preparation_limit": rng.choice(delays)},
            {"borrow_depth": rng.choice([0, 1, 16]), "prefetch_depth": rng.choice([0, 2, 1000])},
        ]
    )


def assert_physical_times(evaluation, options):
    """Check each qubit's order, the QPUs' communication qubits and the requests' timers."""
    run, operations = EngineRun(evaluation, 1), evaluation.protocols.circuit.operations
    ends, durations, tolerance = run.end_times, list_durations(evaluation), 0
    if evaluation.pilot.tick > evaluation.pilot.problem.resolution:
        tolerance = 2 * evaluation.pilot.tick
    lane_count, last_ends, holds, open_holds = run.herald_times.shape[1], {}, [], {}
    for index in np.flatnonzero(evaluation.graph.operation_tasks >= 0):
        kind, a, b, argument = operations[["kind", "a", "b", "argument"]][index].item()
        for qubit in {a, b} if model.HAS_SECOND_QUBIT[kind] else {a}:
            if kind == model.PAIR:
                qpu = evaluation.protocols.qubit_qpus[qubit]
                open_holds[qubit] = [qpu, run.herald_times[argument], None]
                holds.append(open_holds[qubit])
                assert (run.herald_times[argument] <= ends[index, :lane_count]).all()
            elif not operations["flags"][index] & model.CONTINUES:
                assert (ends[index] - durations[index] >= last_ends.get(qubit, 0) - tolerance).all()
            last_ends[qubit] = ends[index]
            if qubit in open_holds:
                open_holds[qubit][2] = ends[index, :lane_count]
    for qpu, start, _ in holds:
        count = sum((x <= start) & (start < y - tolerance) for q, x, y in holds if q == qpu)
        assert (count <= evaluation.hardware.comm_qubits[qpu]).all()
    consumptions = ends[operations["kind"] == model.PAIR]
    is_input = (evaluation.graph.operation_tasks >= 0) & (operations["flags"] & model.PROTOCOL == 0)
    starts = (ends - np.array(durations)[:, None])[is_input]
    for is_request, target, anchor, delay in options.timers or ():
        time = (consumptions if is_request else starts)[target]
        assert (time >= (consumptions[anchor] if anchor >= 0 else 0) + delay - tolerance).all()


def assert_simulated_times(evaluation, seed):
    """Compare every time with the event simulator's, unless the clock's tick rounds a delay."""
    if evaluation.pilot.tick <= evaluation.pilot.problem.resolution:
        case = types.SimpleNamespace(seed=seed, sections={}, evaluate=lambda: (evaluation, 0))
        assert "compared" in compare_case(case)


@pytest.mark.parametrize("seed", range(12))
def test_edited_policy_keeps_the_physics_or_names_an_entry(seed):
    text, sections, saved = build_random_case(seed)
    assert_plan_is_reproduced(saved, text, sections)
    resolved, rng = json.loads(saved.export_plan(resolve_policy=True)), random.Random(seed)
    accepted_count = 0
    for _ in range(20):
        edit_schedule(plan := copy.deepcopy(resolved), rng)
        try:
            compiled = compile_plan_file(text, plan, sections)
        except (InvalidInputError, RefusalError) as error:
            assert re.match(r"plan.file = 'cut.plan.json': schedule\.\w+\[\d+\]", str(error))
        else:
            assert_physical_times(compiled.plan.evaluation, compiled.plan.options)
            if "1e5 s" not in json.dumps(plan):  # Such a shot has a coarser tick.
                assert_simulated_times(compiled.plan.evaluation, seed)
            if accepted_count < 2:
                assert_plan_is_reproduced(compiled, text, sections)
            accepted_count += 1
    assert accepted_count


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("order", "pair 0 is served ahead of the policy's order"),
        ("task_timers", "can start before its timer"),
        ("prefetch_timers", "pair 0 is prefetched after itself or a later pair"),
        ("slot_counts", "pool of QPU 0 exceeds network.comm_qubits"),
    ],
)
def test_verifier_rejects_a_schedule_that_breaks_its_policy(name, message):
    timers = [{"request": 1, "after": 0, "delay": "1 ms"}]
    evaluation = compile_schedule({"timers": timers}).plan.evaluation
    policy = evaluation.policy
    if name == "order":
        policy.order[:] = [1, 0]
    elif name == "task_timers":
        policy.task_timers["delay"] *= 2
    elif name == "prefetch_timers":
        policy.prefetch_timers["pair"][0] = 1
    else:
        policy.slot_counts[0] += 1
    with pytest.raises(InvalidPlanError, match=message):
        verify_plan(evaluation)


def test_prefetch_depth_is_swept_with_and_without_a_plan_file(tmp_path):
    settings = {
        "circuit": {"generator": "repetition_code:memory", "distance": 3},
        "network": {"qpu_count": 2, "data_qubits": 3},
    }
    (path := tmp_path / "cut.json").write_text(Sweep(settings).export_plan())
    for plan in ({}, {"file": path}):
        sweep = Sweep(settings, plan=plan, sweep={"plan.prefetch_depth": [0, 2]})
        schedules = [json.loads(sweep.export_plan(index))["schedule"] for index in range(2)]
        assert [schedule["prefetch_depth"] for schedule in schedules] == [0, 2]


@pytest.mark.parametrize("depth", [-1, 1001, 1.5, True, "on"])
def test_invalid_prefetch_depth_names_the_key(depth):
    circuit = {"generator": "repetition_code:memory", "distance": 3}
    with pytest.raises(InvalidInputError, match=r"plan\.prefetch_depth"):
        Sweep(circuit=circuit, network={"qpu_count": 2}, plan={"prefetch_depth": depth})
