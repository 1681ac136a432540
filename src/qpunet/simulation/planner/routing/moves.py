"""Moves primary qubits between QPUs whose data slots may all be occupied.

Between two gates, every primary qubit is in a data slot, and a QPU's copies occupy at most its hold
limit of communication slots. A pair can therefore always be delivered between two connected QPUs.
"""

from typing import NamedTuple

from qpunet.simulation.compiler.routing_actions import (
    CLOSE_COPY,
    PLACE,
    PROMOTE_COPY,
    RELEASE,
    STORE,
    TELEPORT,
)
from qpunet.simulation.kernels.jit import int64_kernel
from qpunet.simulation.planner.interactions import NO_PIN, UNRELATED, Interactions
from qpunet.simulation.planner.network import PlanningNetwork
from qpunet.simulation.planner.routing.assignment import Assignment
from qpunet.simulation.planner.routing.slots import (
    COPY,
    HELD,
    NO_QPU,
    NO_QUBIT,
    POSITION,
    PRIMARY_QUBIT,
    SlotState,
    apply_action,
)
from qpunet.support.arrays import Array

MAX_CHAIN_LENGTH = 6
"""The most primary qubits that move to make room for one of them."""


class Lookahead(NamedTuple):
    """Where the assignment needs each qubit next, at the router's position. Arrays are int32.

    Attributes:
        next_pins: per qubit: its next pin in the current lifetime, or `NO_PIN`.
        next_qpus: per qubit: the primary qubit's QPU at that pin, or `NO_QPU`.
        release_positions: per qubit: the position from which its slot may be released.
        chain: shape (MAX_CHAIN_LENGTH, 2): scratch rows of (qubit, destination).
    """

    next_pins: Array
    next_qpus: Array
    release_positions: Array
    chain: Array


@int64_kernel
def close_any_copy(slots: SlotState, qpu: int, content: int) -> bool:
    """Close one copy on `qpu` whose slot content is `content`. Return whether there was one."""
    if slots.qpu_copy_counts[qpu]:
        for qubit in range(len(slots.locations)):
            if slots.contents[qpu, qubit] == content:
                apply_action(slots, CLOSE_COPY, qubit, qpu, 0)
                return True
    return False


@int64_kernel
def ensure_data_slot(slots: SlotState, lookahead: Lookahead, qpu: int) -> bool:
    """Return whether `qpu` has a free data slot, after releasing an idle qubit if necessary."""
    if slots.free_counts[qpu]:
        return True
    position = slots.counters[POSITION]
    for qubit in range(len(slots.locations)):
        if (
            slots.contents[qpu, qubit] == PRIMARY_QUBIT
            and lookahead.release_positions[qubit] <= position
        ):
            apply_action(slots, RELEASE, qubit, qpu, 0)
            return True
    return False


@int64_kernel
def relocate_at_reset(
    slots: SlotState, lookahead: Lookahead, network: PlanningNetwork, qubit: int
) -> None:
    """Give `qubit`, which is about to be reset, the free data slot nearest to its next QPU."""
    target, best = lookahead.next_qpus[qubit], slots.locations[qubit]
    if best == target:
        return
    if ensure_data_slot(slots, lookahead, target) or close_any_copy(slots, target, COPY):
        best = target
    elif best != NO_QPU:
        return
    else:
        # A slot exists: the circuit fits, and this qubit has none.
        costs = network.pair_costs[target]
        for qpu in range(len(costs)):
            has_free_slot = slots.free_counts[qpu] > 0 or (
                slots.qpu_copy_counts[qpu] > slots.held_counts[qpu]
            )
            if has_free_slot and (best == NO_QPU or costs[qpu] < costs[best]):
                best = qpu
        if not slots.free_counts[best]:
            close_any_copy(slots, best, COPY)
    if slots.locations[qubit] != NO_QPU:
        apply_action(slots, RELEASE, qubit, slots.locations[qubit], 0)
    apply_action(slots, PLACE, qubit, best, 0)


@int64_kernel
def teleport_primary_qubit(slots: SlotState, qubit: int, qpu: int) -> None:
    """Move the primary qubit of `qubit` to `qpu`: into its copy there, or else a communication
    slot."""
    apply_action(slots, PROMOTE_COPY if slots.contents[qpu, qubit] else TELEPORT, qubit, qpu, 0)


@int64_kernel
def store_primary_qubit(slots: SlotState, qubit: int) -> None:
    """Move the primary qubit of `qubit` to a free data slot, unless it is in a data slot."""
    if slots.contents[slots.locations[qubit], qubit] & HELD:
        apply_action(slots, STORE, qubit, slots.locations[qubit], 0)


@int64_kernel
def _find_leaving_qubit(
    slots: SlotState, lookahead: Lookahead, network: PlanningNetwork, length: int, source: int
) -> int:
    """Return the primary qubit at the chain's end that must leave soonest anyway, or `NO_QUBIT`.

    A primary qubit that would end the chain counts as one layer of gates earlier.
    """
    qpu = lookahead.chain[length - 1, 1]
    can_extend = length + 1 < MAX_CHAIN_LENGTH and network.hold_limits[lookahead.chain[0, 1]] > 0
    qubit_count = len(slots.locations)
    best, best_priority = NO_QUBIT, 0
    for qubit in range(qubit_count):
        if slots.contents[qpu, qubit] != PRIMARY_QUBIT:
            continue
        target = lookahead.next_qpus[qubit]
        if target == NO_QPU or network.spare_slots[qpu, target] < 0:
            continue
        ends_chain = target == source or slots.free_counts[target] > 0
        is_allowed = ends_chain or can_extend
        for index in range(length):
            is_allowed &= lookahead.chain[index, 1] != target
        priority = qubit_count * ends_chain - lookahead.next_pins[qubit]
        if is_allowed and (best == NO_QUBIT or priority > best_priority):
            best, best_priority = qubit, priority
    return best


@int64_kernel
def _find_eviction_candidate(
    slots: SlotState, lookahead: Lookahead, costs: Array, qpu: int, pin: int
) -> int:
    """Return the primary qubit on `qpu` to evict, which is no operand of the gate of `pin`, or
    `NO_QUBIT`.

    It is the one whose next QPU has the lowest of `costs`, so that evicted qubits do not drift
    across the network; among equals, the one whose next gate is latest.
    """
    best, best_cost, best_pin = NO_QUBIT, 0, 0
    for qubit in range(len(slots.locations)):
        if slots.contents[qpu, qubit] == PRIMARY_QUBIT:
            next_pin = lookahead.next_pins[qubit]
            if next_pin == NO_PIN:
                return qubit
            cost = costs[lookahead.next_qpus[qubit]]
            is_better = cost < best_cost or (cost == best_cost and next_pin > best_pin)
            if next_pin > pin | 1 and (best == NO_QUBIT or is_better):
                best, best_cost, best_pin = qubit, cost, next_pin
    return best


@int64_kernel
def _build_chain(
    slots: SlotState, lookahead: Lookahead, network: PlanningNetwork, qubit: int, may_evict: bool
) -> int:
    """List moves that each free the slot of the one before, and return their number, or 0.

    The first takes `qubit` to its next QPU. The last ends at a free slot or at the QPU of `qubit`.
    """
    pin = lookahead.next_pins[qubit]
    source = slots.locations[qubit]
    qpu = lookahead.next_qpus[qubit]
    length = 0
    while network.spare_slots[slots.locations[qubit], qpu] >= 0:
        lookahead.chain[length, 0], lookahead.chain[length, 1] = qubit, qpu
        length += 1
        has_slot = qpu == source or slots.contents[qpu, qubit] == COPY
        if has_slot or ensure_data_slot(slots, lookahead, qpu):
            return length
        qubit = _find_leaving_qubit(slots, lookahead, network, length, source)
        if qubit != NO_QUBIT:
            qpu = lookahead.next_qpus[qubit]
            continue
        if close_any_copy(slots, qpu, COPY):
            return length
        if may_evict:
            qubit = _find_eviction_candidate(slots, lookahead, network.pair_costs[source], qpu, pin)
        if qubit == NO_QUBIT:
            break
        qpu = source
    return 0


@int64_kernel
def reserve_comm_slot(slots: SlotState, network: PlanningNetwork, qpu: int, peer: int) -> bool:
    """Make `qpu` able to hold a primary qubit while it uses another pair with `peer`, if it can
    be."""
    if network.spare_slots[qpu, peer] < 1:
        return False
    while slots.held_counts[qpu] >= network.hold_limits[qpu]:
        if not close_any_copy(slots, qpu, COPY | HELD):
            break
    return True


@int64_kernel
def _redirect_to_free_slot(
    slots: SlotState, lookahead: Lookahead, network: PlanningNetwork, index: int
) -> bool:
    """Send move `index` of the chain to the nearest QPU with a free data slot, if there is one."""
    qpu = slots.locations[lookahead.chain[index, 0]]
    costs = network.pair_costs[qpu]
    best = NO_QPU
    for target in range(len(costs)):
        is_usable = slots.free_counts[target] > 0 and network.spare_slots[qpu, target] >= 0
        if is_usable and (best == NO_QPU or costs[target] < costs[best]):
            best = target
    lookahead.chain[index, 1] = best
    return best != NO_QPU


@int64_kernel
def move_primary_qubit(
    slots: SlotState, lookahead: Lookahead, network: PlanningNetwork, qubit: int, may_evict: bool
) -> bool:
    """Move `qubit` to a data slot of its next QPU. Return whether that was possible.

    Primary qubits that must leave that QPU anyway leave early. With `may_evict`, so may any other
    primary qubit.
    """
    source, target = slots.locations[qubit], lookahead.next_qpus[qubit]
    chain = lookahead.chain
    length = _build_chain(slots, lookahead, network, qubit, may_evict)
    if length == 0:
        return False
    held = -1
    last_qubit, last_qpu = chain[length - 1, 0], chain[length - 1, 1]
    if not slots.free_counts[last_qpu] and slots.contents[last_qpu, last_qubit] != COPY:
        # The chain is a cycle, so one primary qubit waits in a communication slot while the others
        # move.
        if slots.contents[target, qubit] or reserve_comm_slot(slots, network, target, source):
            held = 0
        elif length == 2 and reserve_comm_slot(slots, network, source, target):
            held = 1
        elif not _redirect_to_free_slot(slots, lookahead, network, length - 1):
            return False
    if held >= 0:
        teleport_primary_qubit(slots, chain[held, 0], chain[held, 1])
    for index in range(length - 1, -1, -1):
        if index != held:
            teleport_primary_qubit(slots, chain[index, 0], chain[index, 1])
            store_primary_qubit(slots, chain[index, 0])
    if held >= 0:
        store_primary_qubit(slots, chain[held, 0])
    return True


@int64_kernel
def count_resident_pins(interactions: Interactions, assignment: Assignment, pin: int) -> int:
    """Return for how many pins, from `pin` and at most 8, the primary qubit should stay on one
    QPU."""
    qpu = assignment.primary_qubits[pin]
    count = 1
    while count < 8 and interactions.relations[pin] != UNRELATED:
        pin = interactions.next_pins[pin]
        if assignment.primary_qubits[pin] != qpu:
            break
        count += 1
    return count
