"""What each slot holds as routing actions are applied.

The router, plan files and the protocol writer all follow a routing through `apply_action`. A slot
group is the data slots (`2 * qpu`) or the communication slots (`2 * qpu + 1`) of one QPU. A slot
gets its physical qubit on first use, so a large capacity costs nothing.
"""

from collections.abc import Sequence
from typing import Literal, NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.routing_actions import (
    ACTION,
    CLOSE_COPY,
    OPEN_COPY,
    PLACE,
    PROMOTE_COPY,
    STORE,
    TELEPORT,
)
from qpunet.kernels.jit import int64_kernel

NO_QPU = -1
NO_QUBIT = -1

# Bits of `SlotState.contents`.
PRIMARY_QUBIT, COPY, HELD = 1, 2, 4

# Indices of `SlotState.counters`.
POSITION, ACTION_COUNT, PHYSICAL_QUBIT_COUNT = range(3)

_DATA_SLOT_ROTATION = 8
"""Reusing a data slot makes its next occupant wait for the last one, so up to this many vacated
slots stay unused while new ones remain."""

_QUEUE = np.dtype([(name, "i4") for name in ("length", "head", "tail")])
_PHYSICAL_QUBIT = np.dtype([(name, "i4") for name in ("group", "next", "basis", "gate_count")])


class SlotState(NamedTuple):
    """What every slot holds at the current position, and the actions so far.

    Attributes:
        contents: uint8, shape (qpu_count, qubit_count): 0, `PRIMARY_QUBIT` or `COPY`, plus `HELD`
            if that is in a communication slot.
        locations: int32 per qubit: the QPU of its primary qubit, or `NO_QPU` while it is released.
        primary_qubits: int32 per qubit: the physical qubit that holds it, or held it last.
        first_copies: int32 per qubit: the physical qubit of its first copy, or `NO_QUBIT`.
        free_counts: int32 per QPU: its free data slots.
        held_counts: int32 per QPU: how many of its `comm_slots` are occupied.
        copy_counts: int32 per QPU.
        physical_qubits: `next` links a vacated one into its group's queue and a copy into its
            qubit's list. `basis` is a copy's Pauli, and `gate_count` the gates that it has served.
        queues: per group: its vacated physical qubits, first in and first out.
        actions: `ACTION`. Actions beyond its length are counted and not stored.
        counters: int64.
    """

    contents: Array
    locations: Array
    primary_qubits: Array
    first_copies: Array
    free_counts: Array
    comm_slots: Array
    held_counts: Array
    copy_counts: Array
    physical_qubits: Array
    queues: Array
    actions: Array
    counters: Array

    def list_copies(self, qubit: int) -> list[int]:
        """Return the QPUs that have a copy of `qubit`, in ascending order."""
        if self.first_copies[qubit] == NO_QUBIT:
            return []
        return list(map(int, np.flatnonzero(self.contents[:, qubit] & COPY)))

    def can_run_gate(self, qubits: Sequence[int]) -> bool:
        """Return whether some QPU has the primary qubit or a copy of both `qubits`."""
        first, second = qubits
        is_local = self.locations[first] == self.locations[second] != NO_QPU
        return bool(
            is_local or np.count_nonzero(self.contents[:, first] * self.contents[:, second])
        )

    def get_slot_kind(self, qubit: int, qpu: int) -> Literal["data", "comm"] | None:
        """Return the kind of slot in which `qpu`, which may not exist, holds `qubit` or a copy."""
        content = self.contents[qpu, qubit] if 0 <= qpu < len(self.contents) else 0
        return ("comm" if content & HELD else "data") if content else None


def create_slots(
    data_slots: Array, comm_slots: Array, placement: Array, action_capacity: int = 0
) -> SlotState:
    """Return the state in which qubit i is physical qubit i, in a data slot of `placement[i]`."""
    qpu_count, qubit_count = len(data_slots), len(placement)
    # A QPU holds each qubit at most once, which bounds the physical qubits of a group.
    group_sizes = np.append(data_slots, comm_slots).clip(max=qubit_count + _DATA_SLOT_ROTATION)
    slots = SlotState(
        contents=np.zeros((qpu_count, qubit_count), np.uint8),
        locations=np.empty(qubit_count, np.int32),
        primary_qubits=np.empty(qubit_count, np.int32),
        first_copies=np.full(qubit_count, NO_QUBIT, np.int32),
        free_counts=data_slots.astype(np.int32),
        comm_slots=comm_slots.astype(np.int32),
        held_counts=np.zeros(qpu_count, np.int32),
        copy_counts=np.zeros(qpu_count, np.int32),
        physical_qubits=np.zeros(group_sizes.sum(), _PHYSICAL_QUBIT),
        queues=np.zeros(2 * qpu_count, _QUEUE),
        actions=np.zeros(action_capacity, ACTION),
        counters=np.zeros(3, np.int64),
    )
    _place_qubits(slots, placement.astype(np.int32))
    return slots


@int64_kernel
def get_qpu(slots: SlotState, physical_qubit: int) -> int:
    """Return the QPU of a physical qubit."""
    return int(slots.physical_qubits[physical_qubit].group >> 1)


@int64_kernel
def find_copy(slots: SlotState, qubit: int, qpu: int) -> int:
    """Return the physical qubit of the copy of `qubit` on `qpu`, or `NO_QUBIT`."""
    copy = int(slots.first_copies[qubit])
    while copy != NO_QUBIT and get_qpu(slots, copy) != qpu:
        copy = slots.physical_qubits[copy].next
    return copy


@int64_kernel
def _change_occupancy(slots: SlotState, group: int, change: int) -> None:
    qpu = group >> 1
    if group & 1:
        slots.held_counts[qpu] += change
    else:
        slots.free_counts[qpu] -= change
    if slots.free_counts[qpu] < 0 or slots.held_counts[qpu] > slots.comm_slots[qpu]:
        raise ValueError("the routing exceeds a QPU's data_qubits or comm_qubits")


@int64_kernel
def _allocate_slot(slots: SlotState, group: int) -> int:
    """Return an unoccupied physical qubit of `group`."""
    queue = slots.queues[group]
    min_queue_length = 1 if group & 1 else min(_DATA_SLOT_ROTATION, slots.free_counts[group >> 1])
    _change_occupancy(slots, group, 1)
    if queue.length >= min_queue_length:
        physical_qubit = int(queue.head)
        queue.head = slots.physical_qubits[physical_qubit].next
        queue.length -= 1
    else:
        physical_qubit = int(slots.counters[PHYSICAL_QUBIT_COUNT])
        slots.counters[PHYSICAL_QUBIT_COUNT] += 1
        slots.physical_qubits[physical_qubit].group = group
    return physical_qubit


@int64_kernel
def _free_slot(slots: SlotState, physical_qubit: int) -> None:
    group = slots.physical_qubits[physical_qubit].group
    queue = slots.queues[group]
    if queue.length:
        slots.physical_qubits[queue.tail].next = physical_qubit
    else:
        queue.head = physical_qubit
    queue.tail = physical_qubit
    queue.length += 1
    _change_occupancy(slots, group, -1)


@int64_kernel
def _bind_qubit(slots: SlotState, qubit: int, physical_qubit: int, content: int) -> None:
    """Make an allocated physical qubit the `PRIMARY_QUBIT` or a `COPY` of `qubit`."""
    row = slots.physical_qubits[physical_qubit]
    qpu = row.group >> 1
    slots.contents[qpu, qubit] = content | HELD * (row.group & 1)
    if content == COPY:
        row.next, slots.first_copies[qubit] = slots.first_copies[qubit], physical_qubit
        slots.copy_counts[qpu] += 1
    else:
        slots.locations[qubit], slots.primary_qubits[qubit] = qpu, physical_qubit


@int64_kernel
def _unbind_qubit(slots: SlotState, qubit: int, qpu: int) -> int:
    """Invert `_bind_qubit` on `qpu`. Return the physical qubit, which stays allocated."""
    content, slots.contents[qpu, qubit] = slots.contents[qpu, qubit], 0
    if content & PRIMARY_QUBIT:
        slots.locations[qubit] = NO_QPU
        return int(slots.primary_qubits[qubit])
    rows, copy = slots.physical_qubits, find_copy(slots, qubit, qpu)
    previous = slots.first_copies[qubit]
    slots.copy_counts[qpu] -= 1
    if previous == copy:
        slots.first_copies[qubit] = rows[copy].next
    else:
        while rows[previous].next != copy:
            previous = rows[previous].next
        rows[previous].next = rows[copy].next
    return copy


@int64_kernel
def _place_qubits(slots: SlotState, placement: Array) -> None:
    for qubit, qpu in enumerate(placement):
        _bind_qubit(slots, qubit, _allocate_slot(slots, 2 * qpu), PRIMARY_QUBIT)


@int64_kernel
def _append_action(slots: SlotState, kind: int, basis: int, qubit: int, qpu: int) -> None:
    index = slots.counters[ACTION_COUNT]
    slots.counters[ACTION_COUNT] += 1
    if index < len(slots.actions):
        action = slots.actions[index]
        action["position"] = slots.counters[POSITION]
        action["kind"] = kind
        action["basis"] = basis
        action["qubit"] = qubit
        action["qpu"] = qpu


@int64_kernel
def apply_action(
    slots: SlotState, kind: int, qubit: int, qpu: int, basis: int
) -> tuple[int, int, int]:
    """Append one action, whose preconditions the caller has checked, and update `slots`.

    Return three physical qubits: the source of the state, the half of a pair on the source's QPU,
    and the target of the state. The last two are `NO_QUBIT` in an action without them.
    """
    _append_action(slots, kind, basis, qubit, qpu)
    rows, location = slots.physical_qubits, slots.locations[qubit]
    source, half, target = int(slots.primary_qubits[qubit]), NO_QUBIT, NO_QUBIT
    is_copy = kind == OPEN_COPY or (kind == STORE and location != qpu)
    needs_copy = kind in (CLOSE_COPY, PROMOTE_COPY) or (kind == STORE and is_copy)
    if needs_copy and not slots.contents[qpu, qubit] & COPY:
        raise ValueError("the routing closes or stores a cat copy that is not open")
    if kind in (OPEN_COPY, TELEPORT):
        half, target = _allocate_slot(slots, 2 * location + 1), _allocate_slot(slots, 2 * qpu + 1)
        _free_slot(slots, half)
        rows[target].basis, rows[target].gate_count = basis, 0
    elif kind in (STORE, PLACE):
        target = _allocate_slot(slots, 2 * qpu)
    elif kind == PROMOTE_COPY:
        target = _unbind_qubit(slots, qubit, qpu)
    if kind not in (OPEN_COPY, PLACE):
        source = _unbind_qubit(slots, qubit, qpu if kind in (STORE, CLOSE_COPY) else location)
        _free_slot(slots, source)
    if kind == STORE:
        rows[target].basis, rows[target].gate_count = rows[source].basis, rows[source].gate_count
    if target != NO_QUBIT:
        _bind_qubit(slots, qubit, target, COPY if is_copy else PRIMARY_QUBIT)
    return source, half, target
