"""Checks an evaluated plan before it runs, without using the code that built it.

The physical operations show that gates are local, that no state is overwritten and that every cat
copy is closed. The schedule's times show that there is no wait cycle: compared as (anchor, offset),
they put every operation after its predecessors, and every request after whatever it waits for,
including the release of the communication qubits that it needs.
"""

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit import model
from qpunet.circuit.products import enumerate_members
from qpunet.compiler import routing_actions
from qpunet.compiler.evaluation import Evaluation
from qpunet.compiler.schedule import ANCHORS_PER_REQUEST, BEGIN
from qpunet.errors import QpunetError
from qpunet.jit import leaf_kernel

_UNUSED, _VACANT, _ROOT, _COPY = range(4)
"""What a physical qubit holds. A half of a pair counts as a cat copy."""

_VALID, _USES_VACANT_QUBIT, _OVERWRITES_STATE, _LACKS_CORRECTION = range(4)
_OCCUPANCY_PROBLEMS = {
    _USES_VACANT_QUBIT: "acts on a qubit that holds no state",
    _OVERWRITES_STATE: "overwrites an occupied qubit",
    _LACKS_CORRECTION: "is a protocol measurement that no correction follows",
}


class InvalidPlanError(QpunetError):
    """A plan breaks an invariant, which is a defect in the compiler."""


def _build_error(problem: str) -> InvalidPlanError:
    return InvalidPlanError(f"the plan failed verification: {problem}")


def _reject_any(is_invalid: Array, problem: str, indices: Array | None = None) -> None:
    """Raise `problem`, formatted with the first invalid position or its entry of `indices`."""
    if is_invalid.any():
        position = int(np.argmax(is_invalid))
        index = position if indices is None else indices[position]
        raise _build_error(problem.format(index))


def _check_locality(evaluation: Evaluation) -> None:
    protocols = evaluation.protocols
    operations, qpus = protocols.circuit.operations, protocols.qubit_qpus
    kinds = operations["kind"]
    gates = np.flatnonzero((kinds == model.GATE2) | (kinds == model.TRANSFER))
    is_remote = qpus[operations["a"][gates]] != qpus[operations["b"][gates]]
    _reject_any(is_remote, "operation {} is a two-qubit gate across QPUs", gates)

    pairs = operations[kinds == model.PAIR]
    offsets, route_qpus = protocols.route_offsets, protocols.route_qpus
    ends = offsets[pairs["argument"]], offsets[pairs["argument"] + 1] - 1
    for halves, end in zip((pairs["a"], pairs["b"]), ends, strict=True):
        is_misplaced = ~protocols.is_comm_qubit[halves] | (qpus[halves] != route_qpus[end])
        _reject_any(is_misplaced, "pair {} is not in communication qubits at the ends of its route")
    hops = np.setdiff1d(np.arange(len(route_qpus)), offsets, assume_unique=True)
    has_no_link = evaluation.hardware.link_classes[route_qpus[hops - 1], route_qpus[hops]] < 0
    _reject_any(has_no_link, "a route enters QPU {} over no link", route_qpus[hops])


def _check_qubit_counts(evaluation: Evaluation) -> None:
    protocols, hardware = evaluation.protocols, evaluation.hardware
    for key, capacities, is_counted in (
        ("data_qubits", hardware.data_qubits, ~protocols.is_comm_qubit),
        ("comm_qubits", hardware.comm_qubits, protocols.is_comm_qubit),
    ):
        counts = np.bincount(protocols.qubit_qpus[is_counted], minlength=len(capacities))
        _reject_any(counts > capacities, f"QPU {{}} exceeds network.{key}")


@leaf_kernel
def _track_occupancy(operations: Array, states: Array, release_count: int) -> tuple[int, int]:
    """Update `states` through `operations`. Return the first problem and its operation's index.

    A release leaves no operation behind, so up to `release_count` roots may be overwritten.
    Protocol noise is skipped, because that of a `TRANSFER` also covers the vacated qubit.
    """
    for index, operation in enumerate(operations):
        kind, a = operation.kind, operation.a
        if a < 0 or (kind == model.NOISE2 and operation.flags & model.PROTOCOL):
            continue
        b = operation.b if model.HAS_SECOND_QUBIT[kind] else a
        for side, qubit in enumerate((a, b)):
            if kind == model.PAIR or (kind == model.TRANSFER and side == 1):
                release_count -= states[qubit] == _ROOT
                if states[qubit] == _COPY or release_count < 0:
                    return _OVERWRITES_STATE, index
            elif states[qubit] == _COPY and kind == model.RESET:
                return _OVERWRITES_STATE, index
            elif states[qubit] == _UNUSED or kind == model.RESET:
                states[qubit] = _ROOT
            elif states[qubit] == _VACANT:
                return _USES_VACANT_QUBIT, index
        if kind == model.PAIR:
            states[a] = states[b] = _COPY
        elif kind == model.TRANSFER:
            states[a], states[b] = _VACANT, states[a]
        elif kind == model.MEASURE and operation.flags & model.PROTOCOL:
            correction = operations[min(index + 1, len(operations) - 1)]
            if correction.kind != model.FEEDBACK or correction.argument != operation.argument:
                return _LACKS_CORRECTION, index
            if states[a] == _ROOT and states[correction.a] == _COPY:
                states[correction.a] = _ROOT
            states[a] = _VACANT
    return _VALID, 0


def _check_occupancy(evaluation: Evaluation) -> None:
    protocols = evaluation.protocols
    states = np.where(protocols.is_comm_qubit, _VACANT, _UNUSED)
    release_count = int((evaluation.routing.actions["kind"] == routing_actions.RELEASE).sum())
    problem, index = _track_occupancy(protocols.circuit.operations, states, release_count)
    if problem != _VALID:
        raise _build_error(f"operation {index} {_OCCUPANCY_PROBLEMS[problem]}")
    _reject_any(states == _COPY, "the cat copy in qubit {} is never closed")


def _check_request_order(evaluation: Evaluation) -> Array:
    """Return each task's request, or -1."""
    schedule, tasks = evaluation.schedule, evaluation.graph.tasks
    request_counts = np.bincount(schedule.request_tasks, minlength=len(tasks))
    _reject_any(request_counts != (tasks["pair"] >= 0), "task {} has a wrong number of requests")
    requests = np.arange(len(schedule.request_tasks))
    anchors = ANCHORS_PER_REQUEST * requests + 1
    is_displaced = schedule.task_times[schedule.request_tasks, 0] != anchors
    _reject_any(is_displaced, "request {} is outside the reservation order")
    awaited_anchors = schedule.request_times[..., 0].max(axis=(1, 2), initial=0)
    _reject_any(
        awaited_anchors >= anchors, "wait cycle: request {} waits for itself or a later one"
    )
    task_requests = np.full(len(tasks), -1, np.int64)
    task_requests[schedule.request_tasks] = requests
    return task_requests


@leaf_kernel
def _find_early_operation(
    operations: Array,
    qubit_qpus: Array,
    timing: tuple[Array, Array, Array, Array],
    requests: tuple[Array, Array],
    last_operations: Array,
    filling_requests: Array,
    release_anchors: Array,
) -> int:
    """Return the first operation whose task can begin before a predecessor ends, or -1.

    Args:
        timing: each operation's task and end offset, and each task's start and first QPU.
        requests: each task's request, and the `BEGIN` times of each request's two ends.
        last_operations, filling_requests: by qubit, initially -1: the latest timed operation, and
            the request whose pair the qubit received as a destination.
        release_anchors: output, by request: the anchor of the last use of that pair half.
    """
    operation_tasks, end_offsets, task_times, first_qpus = timing
    task_requests, begin_times = requests
    for index, operation in enumerate(operations):
        task = operation_tasks[index]
        if task < 0:
            continue
        request = task_requests[task]
        second = operation.b if model.HAS_SECOND_QUBIT[operation.kind] else operation.a
        for qubit in (operation.a, second):
            if operation.kind == model.PAIR:  # A pair takes whichever slot is free in its shot.
                last_operations[qubit] = -1
                filling_requests[qubit] = request if qubit == second else -1
            previous = last_operations[qubit]
            if previous >= 0 and operation_tasks[previous] != task:
                end = task_times[operation_tasks[previous]]
                side = 0 if qubit_qpus[qubit] == first_qpus[task] else 1
                start = task_times[task] if request < 0 else begin_times[request, side]
                if (start[0], start[1]) < (end[0], end[1] + end_offsets[previous]):
                    return index
            last_operations[qubit] = index
            if filling_requests[qubit] >= 0:
                release_anchors[filling_requests[qubit]] = task_times[task, 0]
    return -1


def _check_operation_order(evaluation: Evaluation, task_requests: Array) -> Array:
    """Return, by request, the request after which its destination's slot is free again."""
    protocols, graph, schedule = evaluation.protocols, evaluation.graph, evaluation.schedule
    operations = protocols.circuit.operations
    needs_task = (operations["duration"] != model.INSTANT) | (operations["kind"] == model.PAIR)
    _reject_any(needs_task & (graph.operation_tasks < 0), "operation {} is not scheduled")
    release_anchors = np.zeros(len(schedule.request_tasks), np.int64)
    first_qpus = graph.tasks["qpus"][:, 0].copy()
    index = _find_early_operation(
        operations,
        protocols.qubit_qpus,
        (graph.operation_tasks, graph.operation_offsets, schedule.task_times, first_qpus),
        (task_requests, schedule.request_times[:, :, BEGIN].copy()),
        np.full(protocols.circuit.qubit_count, -1, np.int64),
        np.full(protocols.circuit.qubit_count, -1, np.int64),
        release_anchors,
    )
    if index >= 0:
        raise _build_error(f"operation {index} can begin before its predecessor ends")
    return (release_anchors - 1) // ANCHORS_PER_REQUEST


def _check_reservations(evaluation: Evaluation, release_requests: Array) -> None:
    """Check that the slots which earlier requests still hold leave enough for each request."""
    protocols, hardware, pairs = evaluation.protocols, evaluation.hardware, evaluation.request_pairs
    starts, stops = protocols.route_offsets[pairs], protocols.route_offsets[pairs + 1]
    requests, positions = enumerate_members(stops - starts)
    qpus = protocols.route_qpus[starts[requests] + positions].astype(np.int64)
    is_relay = (positions > 0) & (positions < (stops - starts - 1)[requests])
    demands = ((hardware.slots_per_hop_end - 1) + 1) * (1 + is_relay)

    # Keys sort by QPU and then by request, so earlier QPUs' holds and releases cancel.
    destination_keys = protocols.route_qpus[stops - 1].astype(np.int64) * len(pairs)
    hold_keys = np.sort(destination_keys + np.arange(len(pairs)))
    release_keys = np.sort(destination_keys + release_requests)
    keys = qpus * len(pairs) + requests
    held_counts = np.searchsorted(hold_keys, keys) - np.searchsorted(release_keys, keys)
    _reject_any(
        held_counts + demands > hardware.comm_qubits[qpus],
        "wait cycle: request {} needs a communication qubit that only a later request frees",
        requests,
    )


def verify_plan(evaluation: Evaluation) -> None:
    """Raise `InvalidPlanError` unless the plan is local, within capacity and free of deadlock."""
    _check_locality(evaluation)
    _check_qubit_counts(evaluation)
    _check_occupancy(evaluation)
    task_requests = _check_request_order(evaluation)
    _check_reservations(evaluation, _check_operation_order(evaluation, task_requests))
