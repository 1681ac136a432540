"""The engine against a simulator that follows docs/physical-model.md alone.

`python -m tests.physics.compare_timing` runs the same comparison on 10,000 circuits.
"""

import dataclasses

import pytest

from qpunet.simulation.circuit import model
from tests.physics.compare_timing import CASE_KINDS, compare_generated_case
from tests.support.engine_times import describe_policy
from tests.support.event_simulator.draws import Draws
from tests.support.event_simulator.simulation import Simulation
from tests.support.simulation import compile_plan_file

MICROSECOND = 10**6


@pytest.mark.parametrize(("kind", "count"), [("links", 800), ("switches", 400), ("dephasing", 120)])
def test_engine_and_simulator_agree_on_every_feature(kind, count):
    (generate, expected), features = CASE_KINDS[kind], set()
    for seed in range(count):
        try:
            features |= compare_generated_case(generate(seed))
        except Exception as error:
            error.add_note(f"python -m tests.physics.compare_timing --reduce {seed} --cases {kind}")
            raise
    assert not expected - features


def test_example_of_the_physical_model():
    evaluation = compile_plan_file(
        "M 0 1\nCX 0 1\nR 2 3\nCX 2 3\nM 0 3",
        {"placement": [0, 1, 0, 1], "schedule": {"prefetch_depth": 0, "order": "circuit"}},
        {"network": {"qpu_count": 2, "comm_qubits": 1}, "link": {"borrow_depth": 0}},
    ).plan.evaluation
    draws = Draws(lambda pair, hop, index: [3, 2][pair], None)
    controller = Simulation(evaluation, describe_policy(evaluation)).run_shot(draws)

    rows, end_times = evaluation.protocols.circuit.operations, controller.list_row_end_times()
    times = {
        kind: [end_times[row] / MICROSECOND for row in sorted(end_times) if rows[row][0] == kind]
        for kind in (model.PAIR, model.RESET, model.GATE2, model.MEASURE)
    }
    assert times == {
        model.PAIR: [3500, 6200],
        model.RESET: [6250, 6250],
        model.GATE2: [3700, 3700, 6450, 6450],
        model.MEASURE: [500, 500, 4200, 4200, 6950, 6950, 4200, 6950],
    }


@pytest.mark.parametrize(
    ("field", "limit"),
    [("comm_counts", "comm_qubits"), ("attempt_counts", "max_parallel_attempts")],
)
def test_simulator_detects_a_policy_that_exceeds_the_hardware(field, limit):
    sections = {"network": {"qpu_count": 2, "comm_qubits": 1 if limit == "comm_qubits" else 2}}
    sections["link"] = {"max_parallel_attempts": 2 if limit == "comm_qubits" else 1}
    evaluation = compile_plan_file(
        "CX 0 1 2 3", {"placement": [0, 1, 0, 1]}, sections
    ).plan.evaluation
    policy = dataclasses.replace(describe_policy(evaluation), **{field: [None, None]})
    with pytest.raises(AssertionError, match=f"uses 2 at 0 ps, but {limit} = 1"):
        Simulation(evaluation, policy).run_shot(Draws(lambda pair, hop, index: 3, None))
