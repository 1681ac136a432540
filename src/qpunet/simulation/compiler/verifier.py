"""Checks an evaluated plan before it runs, without using the code that built it.

The physical operations show that gates are local, that each finds the state of its input qubit,
that no state is overwritten and that every cat copy is closed. The schedule shows that there is no
wait cycle: every clock reads only earlier ones, every operation's clock waits for its predecessors,
and every request follows the release of the communication qubits that it needs. It also shows that
the policy's order and timers hold, whoever chose them.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.products import enumerate_members
from qpunet.simulation.compiler import routing_actions
from qpunet.simulation.compiler.evaluation import Evaluation
from qpunet.simulation.compiler.schedule.durations import compute_durations
from qpunet.simulation.compiler.schedule.policy import NO_TIMER
from qpunet.simulation.kernels.jit import inline_int64_kernel, kernel, leaf_kernel
from qpunet.support.arrays import Array
from qpunet.support.errors import QpunetError

_UNUSED, _EMPTY, _PRIMARY_QUBIT, _COPY = range(4)
"""What a physical qubit holds. A half of a pair counts as a cat copy."""

_VALID, _USES_EMPTY_QUBIT, _OVERWRITES_STATE, _LACKS_CORRECTION = range(4)
_OCCUPANCY_PROBLEMS = {
    _USES_EMPTY_QUBIT: "acts on a qubit that holds no state",
    _OVERWRITES_STATE: "overwrites an occupied qubit",
    _LACKS_CORRECTION: "is a protocol measurement that no correction follows",
}
_IS_WRITTEN_ONCE = ~np.isin(
    np.arange(256), (model.FEEDBACK, model.CORRELATED_TARGET, model.NOISE_COPY)
)
"""By kind. The others are repeated on cat copies."""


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
    kinds = operations["kind"].copy()
    gates = np.flatnonzero((kinds == model.GATE2) | (kinds == model.TRANSFER))
    is_remote = qpus[operations["a"][gates]] != qpus[operations["b"][gates]]
    _reject_any(is_remote, "operation {} is a two-qubit gate across QPUs", gates)

    pairs = operations.compress(kinds == model.PAIR)
    offsets, route_qpus = protocols.route_offsets, protocols.route_qpus
    ends = offsets[pairs["argument"]], offsets[pairs["argument"] + 1] - 1
    for halves, end in zip((pairs["a"], pairs["b"]), ends, strict=True):
        is_misplaced = ~protocols.is_comm_qubit[halves] | (qpus[halves] != route_qpus[end])
        _reject_any(is_misplaced, "pair {} is not in communication qubits at the ends of its route")
    hops = np.setdiff1d(np.arange(len(route_qpus)), offsets, assume_unique=True)
    has_no_link = evaluation.hardware.link_classes[route_qpus[hops - 1], route_qpus[hops]] < 0
    _reject_any(has_no_link, "a route enters QPU {} over no link", route_qpus[hops])


def _check_raw_pairs(evaluation: Evaluation) -> None:
    """Check that a raw pair's operations all happen at its consumption."""
    operations, graph = evaluation.protocols.circuit.operations, evaluation.graph
    rows = np.flatnonzero(
        (operations["flags"] & model.BELL_PAIR > 0) & (graph.operation_tasks >= 0)
    )
    times = evaluation.schedule.task_times[graph.operation_tasks[rows]]
    is_late = (times != np.roll(times, 1)) | (graph.operation_offsets[rows] != 0)
    is_late &= operations["kind"][rows] != model.PAIR
    _reject_any(is_late, "operation {} of a raw pair is not at the pair's consumption", rows)


def _check_qubit_counts(evaluation: Evaluation) -> None:
    protocols, hardware = evaluation.protocols, evaluation.hardware
    for key, capacities, is_counted in (
        ("data_qubits", hardware.data_qubits, ~protocols.is_comm_qubit),
        ("comm_qubits", hardware.comm_qubits, protocols.is_comm_qubit),
    ):
        counts = np.bincount(protocols.qubit_qpus[is_counted], minlength=len(capacities))
        _reject_any(counts > capacities, f"QPU {{}} exceeds network.{key}")


@leaf_kernel
def _track_occupancy(
    operations: Array, is_ignored: Array, states: Array, release_count: int
) -> tuple[int, int]:
    """Update `states` through `operations`. Return the first problem and its operation's index.

    A release leaves no operation behind, so up to `release_count` primary qubits may be
    overwritten.
    """
    for index, operation in enumerate(operations):
        kind, a = operation.kind, operation.a
        if is_ignored[index]:
            continue
        b = operation.b if model.HAS_SECOND_QUBIT[kind] else a
        for side, qubit in enumerate((a, b)):
            if kind == model.PAIR or (kind == model.TRANSFER and side == 1):
                release_count -= states[qubit] == _PRIMARY_QUBIT
                if states[qubit] == _COPY or release_count < 0:
                    return _OVERWRITES_STATE, index
            elif states[qubit] == _COPY and kind == model.RESET:
                return _OVERWRITES_STATE, index
            elif states[qubit] == _UNUSED or kind == model.RESET:
                states[qubit] = _PRIMARY_QUBIT
            elif states[qubit] == _EMPTY:
                return _USES_EMPTY_QUBIT, index
        if kind == model.PAIR:
            states[a] = states[b] = _COPY
        elif kind == model.TRANSFER:
            states[a], states[b] = _EMPTY, states[a]
        elif kind == model.MEASURE and operation.flags & model.PROTOCOL:
            correction = operations[min(index + 1, len(operations) - 1)]
            if correction.kind != model.FEEDBACK or correction.argument != operation.argument:
                return _LACKS_CORRECTION, index
            if states[a] == _PRIMARY_QUBIT and states[correction.a] == _COPY:
                states[correction.a] = _PRIMARY_QUBIT
            states[a] = _EMPTY
    return _VALID, 0


def _find_ignored_operations(circuit: model.Circuit) -> Array:
    """Return which operations need no state.

    The noise of a `TRANSFER` also covers the vacated qubit, and a released qubit's has no errors.
    """
    operations = circuit.operations
    is_ignored = (operations["kind"] == model.NOISE2) & (operations["flags"] & model.PROTOCOL > 0)
    rows = np.flatnonzero(operations["kind"] == model.NOISE1)
    is_ignored[rows] = circuit.channels1[:, 1:].sum(axis=1)[operations["argument"][rows]] == 0
    return np.asarray(is_ignored | (operations["a"] < 0))


def _check_occupancy(evaluation: Evaluation, is_ignored: Array) -> None:
    protocols = evaluation.protocols
    states = np.where(protocols.is_comm_qubit, _EMPTY, _UNUSED)
    release_count = int((evaluation.routing.actions["kind"] == routing_actions.RELEASE).sum())
    problem, index = _track_occupancy(
        protocols.circuit.operations, is_ignored, states, release_count
    )
    if problem != _VALID:
        raise _build_error(f"operation {index} {_OCCUPANCY_PROBLEMS[problem]}")
    _reject_any(states == _COPY, "the cat copy in qubit {} is never closed")


@kernel
def _find_wrong_state(
    operations: Array, is_ignored: Array, input_qubits: Array, qubit_counts: tuple[int, int]
) -> int:
    """Return the first operation that does not act on the state of its input qubit, or -1.

    Each physical qubit starts with a state of its own, and each reset makes a new one. Protocols
    copy and move them.

    Args:
        input_qubits: shape (operation_count, 2): the input qubit of each operand, or -1.
        qubit_counts: the numbers of physical and of input qubits.
    """
    states, expected_states = np.arange(qubit_counts[0]), np.full(qubit_counts[1], -1)
    is_taken = np.zeros(qubit_counts[0] + len(operations), np.bool_)
    destination = -1
    for index, operation in enumerate(operations):
        if is_ignored[index]:
            continue
        if operation.kind == model.PAIR:
            destination = operation.b
        elif operation.kind == model.TRANSFER:
            states[operation.b] = states[operation.a]
        elif operation.kind == model.GATE2 and operation.flags & model.PROTOCOL:
            states[destination] = states[operation.a]
        for side in range(2):
            qubit, physical_qubit = input_qubits[index, side], operation.b if side else operation.a
            if qubit < 0:
                continue
            if operation.kind == model.RESET:
                states[physical_qubit], expected_states[qubit] = qubit_counts[0] + index, -1
            state = states[physical_qubit]
            if expected_states[qubit] < 0 and not is_taken[state]:
                expected_states[qubit], is_taken[state] = state, True
            if state != expected_states[qubit]:
                return index
    return -1


def _check_states(evaluation: Evaluation, is_ignored: Array) -> None:
    """Check that no qubit is used after its slot was released or given to another."""
    source, circuit = evaluation.circuit, evaluation.protocols.circuit
    operations = circuit.operations
    is_input = _IS_WRITTEN_ONCE[operations["kind"]] & (operations["flags"] & model.PROTOCOL == 0)
    inputs = source.operations.compress(_IS_WRITTEN_ONCE[source.operations["kind"]])
    if not np.array_equal(operations["kind"][is_input], inputs["kind"]):
        raise _build_error("the operations are not those of the input circuit")
    input_qubits = np.full((len(operations), 2), -1, np.int32)
    input_qubits[is_input, 0] = inputs["a"]
    input_qubits[is_input, 1] = np.where(model.HAS_SECOND_QUBIT[inputs["kind"]], inputs["b"], -1)
    counts = (circuit.qubit_count, source.qubit_count)
    if (index := _find_wrong_state(operations, is_ignored, input_qubits, counts)) >= 0:
        raise _build_error(f"operation {index} acts on a slot that lacks its qubit's state")


def _check_request_order(evaluation: Evaluation) -> Array:
    """Return the clock of each request."""
    schedule, graph = evaluation.schedule, evaluation.graph
    operations = evaluation.protocols.circuit.operations
    tasks = graph.operation_tasks[operations["kind"] == model.PAIR]
    clocks = np.flatnonzero(schedule.clocks["pair"] >= 0)
    pairs = schedule.clocks["pair"][clocks]
    _reject_any(np.bincount(pairs, minlength=len(tasks)) != 1, "pair {} has no single request")
    times = schedule.task_times[tasks[pairs]]
    is_displaced = (times["clock"] != clocks) | (times["offset"] != 0)
    _reject_any(is_displaced, "request {} is outside the reservation order")
    return clocks


class _Waits(NamedTuple):
    """Clock c is at least `gaps[i]` after `sources[i]`, from `stops[c - 1]` to `stops[c]`.

    Each clock's `sources` ascend.
    """

    stops: Array
    sources: Array
    gaps: Array


@inline_int64_kernel
def _is_ordered(waits: _Waits, source: int, clock: int, min_gap: int) -> bool:
    """Return whether a wait keeps `clock` at least `min_gap` after the clock `source`."""
    if source == clock:
        return min_gap <= 0
    row, stop = np.int64(waits.stops[clock - 1] if clock else 0), np.int64(waits.stops[clock])
    end = stop
    while row < end:
        middle = (row + end) // 2
        row, end = (middle + 1, end) if waits.sources[middle] < source else (row, middle)
    while row < stop and waits.sources[row] == source:
        if waits.gaps[row] >= min_gap:
            return True
        row += 1
    return False


@leaf_kernel
def _find_missing_waits(waits: _Waits, queries: Array, is_missing: Array) -> None:
    """Mark each column (source, clock, minimum gap) of `queries` that no wait guarantees."""
    for index in range(len(is_missing)):
        source, clock, min_gap = queries[0, index], queries[1, index], queries[2, index]
        is_missing[index] = not _is_ordered(waits, source, clock, min_gap)


@leaf_kernel
def _find_early_operation(
    operations: Array,
    timing: tuple[Array, Array, Array, Array],
    waits: _Waits,
    qubits: Array,
    last_uses: Array,
) -> int:
    """Return the first operation that can begin before the previous one on a qubit ends, or -1.

    Args:
        timing: by operation its task, its end in the task and its duration, and the tasks' times.
        qubits: shape (qubit_count, 4), initially -1: the latest operation, the pair whose half the
            qubit received as a destination, and the clock and offset of that operation's end.
        last_uses: output, by pair: the last operation on its half at the destination.
    """
    tasks, offsets, durations, task_times = timing
    for index, operation in enumerate(operations):
        if tasks[index] < 0:
            continue
        time = task_times[tasks[index]]
        end = time.offset + offsets[index]
        second = operation.b if model.HAS_SECOND_QUBIT[operation.kind] else operation.a
        for side, qubit in enumerate((operation.a, second)):
            if operation.kind == model.PAIR:  # A pair takes whichever slot is free in its shot.
                qubits[qubit, 0], qubits[qubit, 1] = -1, operation.argument if side else -1
            if 0 <= qubits[qubit, 0] < index:
                min_gap = qubits[qubit, 3] - (end - durations[index])
                if not _is_ordered(waits, qubits[qubit, 2], time.clock, min_gap):
                    return index
            qubits[qubit, 0], qubits[qubit, 2], qubits[qubit, 3] = index, time.clock, end
            if qubits[qubit, 1] >= 0:
                last_uses[qubits[qubit, 1]] = index
    return -1


def _check_operation_order(evaluation: Evaluation, request_clocks: Array) -> Array:
    """Return, by request, the request after which its destination's slot is free again."""
    protocols, graph, schedule = evaluation.protocols, evaluation.graph, evaluation.schedule
    operations, clock_count = protocols.circuit.operations, len(schedule.clocks)
    needs_task = (operations["duration"] != model.INSTANT) | (operations["kind"] == model.PAIR)
    _reject_any(needs_task & (graph.operation_tasks < 0), "operation {} is not scheduled")
    stops, sources = schedule.clocks["input_stop"].copy(), schedule.inputs["clock"].copy()
    readers = np.arange(clock_count).repeat(np.diff(stops, prepend=0))
    _reject_any(sources >= readers, "wait cycle: clock {} waits for itself or a later one", readers)
    order = np.argsort(readers * clock_count + sources, kind="stable")
    waits = _Waits(stops, sources[order], schedule.inputs["offset"][order])

    def find_unordered(earlier_clocks: Array, clocks: Array, min_gaps: Array) -> Array:
        """Return whether each of `clocks` can be less than its gap after the earlier one."""
        is_unordered = np.empty(len(clocks), np.bool_)
        _find_missing_waits(waits, np.stack((earlier_clocks, clocks, min_gaps)), is_unordered)
        return is_unordered

    tasks = np.flatnonzero(evaluation.policy.task_timers["pair"] != NO_TIMER)
    timers, starts = evaluation.policy.task_timers[tasks], schedule.task_times[tasks]
    anchors = np.append(request_clocks[np.argsort(evaluation.request_pairs)], 0)[timers["pair"]]
    is_early = find_unordered(anchors, starts["clock"], timers["delay"] - starts["offset"])
    _reject_any(is_early, "task {} can start before its timer", tasks)

    last_uses = np.empty(len(request_clocks), np.int64)
    qubits = np.full((protocols.circuit.qubit_count, 4), -1)
    durations = compute_durations(protocols, evaluation.hardware)
    timing = (graph.operation_tasks, graph.operation_offsets, durations, schedule.task_times)
    if (index := _find_early_operation(operations, timing, waits, qubits, last_uses)) >= 0:
        raise _build_error(f"operation {index} can begin before its predecessor ends")

    pairs, release_clocks = evaluation.request_pairs, np.zeros(len(request_clocks) + 1, int)
    release_clocks[schedule.clocks["released_pair"]] = np.arange(clock_count)
    is_kept, hold_times = release_clocks[pairs] > 0, graph.requests["hold_times"][pairs, 1]
    release_clocks = np.where(is_kept, release_clocks[pairs], request_clocks)
    ends = schedule.task_times.take(graph.operation_tasks[last_uses[pairs]])
    min_gaps = ends["offset"] + graph.operation_offsets[last_uses[pairs]] - hold_times
    is_early = find_unordered(ends["clock"], release_clocks, min_gaps)
    _reject_any(is_early, "request {} frees its slot before its last use")
    return np.searchsorted(request_clocks, release_clocks, "right") - 1


def _check_request_ranks(evaluation: Evaluation) -> None:
    """Check that each QPU serves its requests in the policy's order, and prefetches causally."""
    protocols, policy, pairs = evaluation.protocols, evaluation.policy, evaluation.request_pairs
    if not np.array_equal(np.sort(policy.order), np.arange(len(pairs))):
        raise _build_error("the policy's order does not have each pair once")
    owners = np.arange(len(pairs)).repeat(np.diff(protocols.route_offsets))
    ranks, requests = np.argsort(policy.order), np.argsort(pairs)
    rows = np.lexsort((ranks[owners], protocols.route_qpus))
    is_early = (np.diff(requests[owners[rows]]) < 0) & (np.diff(protocols.route_qpus[rows]) == 0)
    _reject_any(is_early, "pair {} is served ahead of the policy's order", owners[rows[1:]])
    anchors = policy.prefetch_timers["pair"]
    is_late = (anchors >= 0) & (requests[anchors.clip(0)] >= requests)
    _reject_any(is_late, "wait cycle: pair {} is prefetched after itself or a later pair")
    if policy.prefetch_depth == 0:
        _reject_any(anchors != NO_TIMER, "pair {} is prefetched at prefetch_depth = 0")


def _check_analyzers(evaluation: Evaluation) -> None:
    """Check that each switch serves its requests in the policy's order, and can serve each."""
    hardware, policy, routes = evaluation.hardware, evaluation.policy, evaluation.routes
    table, counts = hardware.switch_table, policy.analyzer_counts
    _reject_any(counts > table["analyzer_count"], "the pool of switch {} exceeds analyzer_count")
    ends = routes.qpus[routes.hop_entries], routes.qpus[routes.hop_entries + 1]
    switches, ranks = hardware.link_switches[ends], np.argsort(policy.order)
    for switch in np.unique(switches[switches >= 0]):
        is_member, name = switches == switch, f"switch {switch}"
        requests, demands = routes.hop_requests[is_member], routes.hop_analyzer_counts[is_member]
        if counts[switch]:
            pairs = evaluation.request_pairs[requests]
            problem = f"wait cycle: {name} serves pair {{}} ahead of the policy's order"
            _reject_any(np.diff(ranks[pairs]) < 0, problem, pairs)
            problem = f"wait cycle: request {{}} needs more analyzers than {name} has"
            _reject_any(np.bincount(requests, demands) > counts[switch], problem)
            continue
        slot_counts = hardware.comm_qubits[np.unique([end[is_member] for end in ends])]
        slot_count = slot_counts.clip(max=hardware.link.max_parallel_attempts).sum()
        analyzer_count, reconfiguration_time = table[switch].item()
        if reconfiguration_time or analyzer_count < min(demands.sum(), slot_count // 2):
            raise _build_error(f"{name} can delay a request, but the policy has no pool for it")


def _check_reservations(evaluation: Evaluation, release_requests: Array) -> None:
    """Check that the slots which earlier requests still hold leave enough for each request."""
    protocols, hardware, pairs = evaluation.protocols, evaluation.hardware, evaluation.request_pairs
    starts, stops = protocols.route_offsets[pairs], protocols.route_offsets[pairs + 1]
    requests, positions = enumerate_members(stops - starts)
    qpus = protocols.route_qpus[starts[requests] + positions].astype(np.int64)
    hop_slots = (hardware.purification_rounds[np.roll(qpus, 1), qpus] + 1) * (positions > 0)
    demands = hop_slots + np.roll(hop_slots, -1)

    # Keys sort by QPU and then by request, so earlier QPUs' holds and releases cancel.
    destination_keys = protocols.route_qpus[stops - 1].astype(np.int64) * len(pairs)
    hold_keys = np.sort(destination_keys + np.arange(len(pairs)))
    release_keys = np.sort(destination_keys + release_requests)
    keys = qpus * len(pairs) + requests
    held_counts = np.searchsorted(hold_keys, keys) - np.searchsorted(release_keys, keys)
    pool_sizes = evaluation.policy.slot_counts[0]
    capacities = np.where(pool_sizes, pool_sizes, hardware.comm_qubits).clip(
        0, hardware.comm_qubits
    )
    _reject_any(
        held_counts + demands > capacities[qpus],
        "wait cycle: request {} needs a communication qubit that only a later request frees",
        requests,
    )
    _reject_any(pool_sizes > hardware.comm_qubits, "the pool of QPU {} exceeds network.comm_qubits")
    is_unordered = hardware.is_exclusive[qpus] & ~evaluation.routes.is_direct[requests]
    is_unordered &= pool_sizes[qpus] == 0
    _reject_any(is_unordered, "exclusive QPU {} has no pool to order its requests", qpus)


def verify_plan(evaluation: Evaluation) -> None:
    """Raise `InvalidPlanError` unless the plan is local, within capacity and free of deadlock."""
    _check_locality(evaluation)
    _check_qubit_counts(evaluation)
    _check_raw_pairs(evaluation)
    is_ignored = _find_ignored_operations(evaluation.protocols.circuit)
    _check_occupancy(evaluation, is_ignored)
    _check_states(evaluation, is_ignored)
    request_clocks = _check_request_order(evaluation)
    _check_request_ranks(evaluation)
    _check_analyzers(evaluation)
    _check_reservations(evaluation, _check_operation_order(evaluation, request_clocks))
