"""Runs cuts whose operations are instant and noiseless, so that only waits matter."""

import math

import numpy as np

from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.compiler.evaluation import evaluate_routing
from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.routing_actions import ACTION, Routing
from qpunet.simulation.compiler.schedule import ScheduleOptions
from qpunet.simulation.compiler.verifier import verify_plan
from tests.support.simulation import (
    IDEAL_NETWORK,
    build_configuration,
    compile_text,
    simulate_batch,
)

SHOT_COUNT = 200_000
ATTEMPT_TIME = 1e-3
OPERATION_TIMES = ["one_qubit_gate_time", "two_qubit_gate_time", "measurement_time", "reset_time"]
INSTANT_OPERATIONS = {"qpu": dict.fromkeys(OPERATION_TIMES, 0)}
CERTAIN_LINKS = {"link": {"success_probability": 1, "attempt_time": "10 ms"}}


def simulate_cut(text, partition, shot_count=SHOT_COUNT, **sections):
    """Run with instant operations, no noise and one pair per gate, except as `sections` say."""
    defaults = {
        "network": {"qpu_count": max(partition) + 1},
        "link": {"attempt_time": ATTEMPT_TIME, "cutoff": "inf"},
        "plan": {"partition": partition, "remote_gate": "gate", "packing": "none"},
    }
    compiled = compile_text(text, IDEAL_NETWORK, INSTANT_OPERATIONS, defaults, sections)
    return simulate_batch(compiled, shot_count)


def evaluate_actions(text, partition, action_rows, *layers, prefetch=False):
    """Return the verified evaluation of an explicit routing, with instant operations by default."""
    network = {"network": {"qpu_count": max(partition) + 1}}
    configuration = build_configuration(text, network, INSTANT_OPERATIONS, *layers)
    evaluation = evaluate_routing(
        parse_circuit(text),
        Routing(np.array(partition, np.int32), np.array(action_rows, ACTION)),
        Hardware.from_configuration(configuration),
        ScheduleOptions(None if prefetch else 0),
    )
    verify_plan(evaluation)
    return evaluation


def reschedule(evaluation, prefetch_depth):
    """Return the evaluation of the same routing with another `prefetch_depth`."""
    options = ScheduleOptions(prefetch_depth)
    return evaluate_routing(evaluation.circuit, evaluation.routing, evaluation.hardware, options)


def get_mean_duration(batch):
    return batch.to_seconds(batch.get_mean("duration"))


def compute_mean_decay(success_probability, coherence_time):
    """Return the mean of exp(-t / coherence_time) over the geometric time t of one pair."""
    decay = math.exp(-ATTEMPT_TIME / coherence_time)
    return success_probability * decay / (1 - (1 - success_probability) * decay)
