"""Turns an assignment into actions that respect every slot limit.

Where the limits do not allow what the assignment specifies, the router uses more pairs: it closes a
copy early, copies a qubit instead of moving it, or moves another qubit out of the way.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.compiler.routing_actions import CLOSE_COPY, OPEN_COPY, STORE, Routing
from qpunet.simulation.kernels.jit import int64_kernel
from qpunet.simulation.planner.interactions import NO_PIN, UNRELATED, Interactions
from qpunet.simulation.planner.network import PlanningNetwork
from qpunet.simulation.planner.routing.assignment import Assignment
from qpunet.simulation.planner.routing.layer_moves import (
    LayerMoves,
    list_layer_moves,
    move_in_waves,
)
from qpunet.simulation.planner.routing.moves import (
    MAX_CHAIN_LENGTH,
    Lookahead,
    count_resident_pins,
    move_primary_qubit,
    relocate_at_reset,
    reserve_comm_slot,
    teleport_primary_qubit,
)
from qpunet.simulation.planner.routing.slots import (
    ACTION_COUNT,
    COPY,
    NO_QPU,
    POSITION,
    SlotState,
    apply_action,
    create_slots,
)
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

_NEVER = np.iinfo(np.int32).max
_NO_GATE = -1


class RoutingPolicy(NamedTuple):
    """What the router may do.

    Attributes:
        may_copy: whether gate teleportation is allowed.
        sharing: the least `Interactions.relations` value across which a copy may stay open.
        prefers_comm_slots: whether a copy that stays open takes a communication slot before a data
            slot. That leaves data slots for primary qubits, but slows pair generation.
        returns_guests: whether a qubit that the assignment does not move, but a gate does, returns
            directly after that gate even from a data slot.
    """

    may_copy: bool
    sharing: int
    prefers_comm_slots: bool = False
    returns_guests: bool = False


class _Inputs(NamedTuple):
    interactions: Interactions
    assignment: Assignment
    network: PlanningNetwork
    policy: RoutingPolicy


def route_assignment(
    interactions: Interactions,
    assignment: Assignment,
    network: PlanningNetwork,
    policy: RoutingPolicy,
) -> Routing:
    """Return actions that make every gate local.

    Raises:
        RefusalError: some gate cannot be made local under `policy`.
    """
    last_pins = np.flatnonzero(
        (interactions.relations == UNRELATED) & (interactions.next_pins != NO_PIN)
    )
    reset_pins = last_pins[np.argsort(interactions.reset_positions[last_pins])]
    assignment = _settle_raw_pairs(interactions, assignment)
    inputs = _Inputs(interactions, assignment, network, policy)
    moves = list_layer_moves(interactions, assignment, len(network.data_slots))
    action_capacity = len(interactions.qubits)
    while True:
        slots = create_slots(network.data_slots, assignment.placement, action_capacity)
        lookahead = _create_lookahead(interactions, assignment)
        gate = _route_gates(inputs, slots, lookahead, reset_pins, moves)
        if gate != _NO_GATE:
            qpus = slots.locations[interactions.qubits[2 * gate : 2 * gate + 2]]
            raise RefusalError(_describe_failure(network, *sorted(qpus.tolist())))
        action_count = slots.counters[ACTION_COUNT]
        if action_count <= action_capacity:
            return Routing(assignment.placement, slots.actions[:action_count].copy())
        action_capacity = action_count


def _settle_raw_pairs(interactions: Interactions, assignment: Assignment) -> Assignment:
    """Return an assignment in which each qubit receives a raw pair's half on its first QPU.

    A reset could take it anywhere for free, which would remove the seam that a partition gives.
    """
    pins = np.flatnonzero(interactions.is_raw_pair.repeat(2))
    qpus = assignment.primary_qubits.copy()
    qpus[pins] = assignment.placement[interactions.qubits[pins]]
    return assignment._replace(primary_qubits=qpus)


def _create_lookahead(interactions: Interactions, assignment: Assignment) -> Lookahead:
    return Lookahead(
        next_pins=interactions.first_pins.copy(),
        next_qpus=np.append(assignment.primary_qubits, NO_QPU).astype(np.int32)[
            interactions.first_pins
        ],
        release_positions=np.full(len(assignment.placement), _NEVER, np.int32),
        chain=np.zeros((MAX_CHAIN_LENGTH, 2), np.int32),
    )


def _describe_failure(network: PlanningNetwork, first: int, second: int) -> str:
    if network.spare_slots[first, second] < 0:
        return (
            f"a gate needs a pair between QPUs {first} and {second}, but no route between them has "
            "enough communication qubits (1 at each end, 2 at each intermediate QPU, and 1 more "
            "per hop end with purification); raise network.comm_qubits or connect the QPUs"
        )
    return (
        f'plan.remote_gate = "state" must exchange qubits between QPUs {first} and {second}, whose '
        "data slots are all occupied, and an exchange needs two communication qubits at one end "
        '(three with purification); raise network.comm_qubits or network.data_qubits, or use "gate"'
    )


@int64_kernel
def _set_next_pin(lookahead: Lookahead, assignment: Assignment, qubit: int, pin: int) -> None:
    lookahead.next_pins[qubit] = pin
    lookahead.next_qpus[qubit] = NO_QPU if pin == NO_PIN else assignment.primary_qubits[pin]


@int64_kernel
def _is_local(slots: SlotState, first: int, second: int) -> bool:
    return bool(
        slots.contents[slots.locations[first], second]
        or slots.contents[slots.locations[second], first]
    )


@int64_kernel
def _open_copy(
    slots: SlotState,
    network: PlanningNetwork,
    policy: RoutingPolicy,
    qubit: int,
    qpu: int,
    basis: int,
    keep: bool,
) -> bool:
    """Open a copy, and return whether it has a slot in which it can stay after the gate."""
    can_hold = slots.held_counts[qpu] < network.hold_limits[qpu]
    apply_action(slots, OPEN_COPY, qubit, qpu, basis)
    if keep and slots.free_counts[qpu] and not (can_hold and policy.prefers_comm_slots):
        apply_action(slots, STORE, qubit, qpu, 0)
        return True
    return bool(keep and can_hold)


@int64_kernel
def _gather_primary_qubits(
    inputs: _Inputs, slots: SlotState, lookahead: Lookahead, a: int, b: int
) -> bool:
    """Move either qubit to the other's QPU, evicting any primary qubit. Return whether that was
    possible."""
    for qubit, partner in ((a, b), (b, a)):
        source = slots.locations[qubit]
        lookahead.next_qpus[qubit] = lookahead.next_qpus[partner] = slots.locations[partner]
        if move_primary_qubit(slots, lookahead, inputs.network, qubit, True):
            if inputs.policy.returns_guests:
                slots.counters[POSITION] += 1
                lookahead.next_qpus[qubit] = source
                move_primary_qubit(slots, lookahead, inputs.network, qubit, False)
            return True
    return False


@int64_kernel
def _move_temporarily_for_gate(slots: SlotState, network: PlanningNetwork, a: int, b: int) -> bool:
    """Run the current gate with one operand in a communication slot, and teleport it back."""
    for qubit, partner in ((a, b), (b, a)):
        home, target_qpu = slots.locations[qubit], slots.locations[partner]
        if reserve_comm_slot(slots, network, target_qpu, home):
            teleport_primary_qubit(slots, qubit, target_qpu)
            slots.counters[POSITION] += 1
            teleport_primary_qubit(slots, qubit, home)
            apply_action(slots, STORE, qubit, home, 0)
            return True
    return False


@int64_kernel
def _request_raw_pair(inputs: _Inputs, slots: SlotState, gate: int) -> bool:
    """Append the actions of a raw pair between its qubits' QPUs, and return whether it runs."""
    interactions = inputs.interactions
    qubit = interactions.qubits[2 * gate]
    source, target = slots.locations[qubit], slots.locations[interactions.qubits[2 * gate + 1]]
    if source != target:
        if inputs.network.spare_slots[source, target] < 0:
            return False
        apply_action(slots, OPEN_COPY, qubit, target, interactions.bases[2 * gate])
        slots.counters[POSITION] += 1
        apply_action(slots, CLOSE_COPY, qubit, target, 0)
    return True


@int64_kernel
def _make_local(inputs: _Inputs, slots: SlotState, lookahead: Lookahead, gate: int) -> bool:
    """Append the actions of one gate, and return whether it runs."""
    interactions, assignment, network, policy = inputs
    if interactions.is_raw_pair[gate]:
        return _request_raw_pair(inputs, slots, gate)
    # An eviction costs two extra pairs, a copy one, and a temporary move with its return one.
    eviction_threshold = 3 if policy.may_copy else 1
    position, site = interactions.positions[gate], assignment.sites[gate]
    for pin in range(2 * gate, 2 * gate + 2):
        qubit = interactions.qubits[pin]
        if slots.locations[qubit] != assignment.primary_qubits[pin]:
            may_evict = count_resident_pins(interactions, assignment, pin) > eviction_threshold
            move_primary_qubit(slots, lookahead, network, qubit, may_evict)
    pin = 2 * gate + (slots.locations[interactions.qubits[2 * gate]] == site)
    qubit, partner = interactions.qubits[pin], interactions.qubits[pin ^ 1]
    qpu = slots.locations[partner]
    keep = assignment.keeps[pin]
    if not _is_local(slots, qubit, partner):
        if not policy.may_copy:
            return _move_temporarily_for_gate(
                slots, network, qubit, partner
            ) or _gather_primary_qubits(inputs, slots, lookahead, qubit, partner)
        if network.spare_slots[slots.locations[qubit], qpu] < 0:
            return False
        keep = _open_copy(slots, network, policy, qubit, qpu, interactions.bases[pin], keep)
    slots.counters[POSITION] = position + 1
    if slots.contents[qpu, qubit] & COPY and not keep:
        apply_action(slots, CLOSE_COPY, qubit, qpu, 0)
    return True


@int64_kernel
def _end_segment(
    slots: SlotState, lookahead: Lookahead, network: PlanningNetwork, qubit: int
) -> None:
    """Close the copies of `qubit`, except one that can become its primary qubit for the next
    gate."""
    target = lookahead.next_qpus[qubit]
    if target != NO_QPU and slots.contents[target, qubit] & COPY:
        move_primary_qubit(slots, lookahead, network, qubit, False)
    for qpu in range(len(slots.free_counts)):
        if slots.contents[qpu, qubit] & COPY:
            apply_action(slots, CLOSE_COPY, qubit, qpu, 0)


@int64_kernel
def _route_gates(
    inputs: _Inputs, slots: SlotState, lookahead: Lookahead, reset_pins: Array, moves: LayerMoves
) -> int:
    """Append every action. Return the first gate that cannot run, or `_NO_GATE`.

    `reset_pins` are the pins that a reset and then another pin follow, in the order of the resets.
    """
    interactions, assignment, network, policy = inputs
    reset_index = 0
    for gate in range(len(interactions.positions)):
        position = interactions.positions[gate]
        while reset_index < len(reset_pins):
            pin = reset_pins[reset_index]
            if interactions.reset_positions[pin] > position:
                break
            reset_index += 1
            qubit = interactions.qubits[pin]
            slots.counters[POSITION] = interactions.reset_positions[pin]
            lookahead.release_positions[qubit] = _NEVER
            _set_next_pin(lookahead, assignment, qubit, interactions.next_pins[pin])
            relocate_at_reset(slots, lookahead, network, qubit)
        slots.counters[POSITION] = position
        move_in_waves(slots, lookahead, network, moves, gate)
        if not _make_local(inputs, slots, lookahead, gate):
            return gate
        slots.counters[POSITION] = position + 1
        for pin in range(2 * gate, 2 * gate + 2):
            qubit, relation = interactions.qubits[pin], interactions.relations[pin]
            next_pin = NO_PIN if relation == UNRELATED else interactions.next_pins[pin]
            _set_next_pin(lookahead, assignment, qubit, next_pin)
            if relation < policy.sharing and slots.copy_counts[qubit]:
                _end_segment(slots, lookahead, network, qubit)
            lookahead.release_positions[qubit] = interactions.release_positions[pin]
    return _NO_GATE
