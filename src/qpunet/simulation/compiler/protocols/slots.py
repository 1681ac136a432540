"""Allocation of physical qubits while protocols are written out.

A slot group is the data slots (`2 * qpu`) or the communication slots (`2 * qpu + 1`) of one QPU.
Physical qubits are created on demand, so a large capacity costs nothing.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.kernels.jit import int64_kernel
from qpunet.support.arrays import Array

_DATA_SLOT_ROTATION = 8
"""Reusing a data slot makes its next occupant wait for the last one, so up to this many vacated
slots are left to rest while unused ones remain."""

_GROUP = np.dtype(
    [(name, "i4") for name in ("available_count", "queue_length", "queue_head", "queue_tail")]
)
_PHYSICAL_QUBIT = np.dtype([(name, "i4") for name in ("group", "next", "basis", "gate_count")])


class Slots(NamedTuple):
    """Free slots by group, with a first-in first-out queue of the vacated physical qubits.

    Attributes:
        qubits: one row per physical qubit. `next` links a vacated qubit into its group's queue and
            a cat copy into its qubit's list; `basis` is a cat copy's Pauli and `gate_count` the
            gates that it has served.
        created_count: one element, the rows of `qubits` in use.
    """

    groups: Array
    qubits: Array
    created_count: Array


def create_slots(data_qubits: Array, comm_qubits: Array, max_qubit_count: int) -> Slots:
    """Return empty QPUs with room for `max_qubit_count` physical qubits in all."""
    groups = np.zeros(2 * len(data_qubits), _GROUP)
    groups["available_count"] = np.stack([data_qubits, comm_qubits], axis=1).ravel()
    return Slots(groups, np.zeros(max_qubit_count, _PHYSICAL_QUBIT), np.zeros(1, np.int64))


@int64_kernel
def allocate_slot(slots: Slots, group_index: int) -> int:
    """Return an unoccupied physical qubit of the group."""
    group = slots.groups[group_index]
    if group.available_count == 0:
        raise ValueError("the routing exceeds a QPU's data_qubits or comm_qubits")
    min_queue_length = 1 if group_index & 1 else min(_DATA_SLOT_ROTATION, group.available_count)
    group.available_count -= 1
    if group.queue_length >= min_queue_length:
        qubit = int(group.queue_head)
        group.queue_head = slots.qubits[qubit].next
        group.queue_length -= 1
    else:
        qubit = int(slots.created_count[0])
        slots.created_count[0] += 1
        slots.qubits[qubit].group = group_index
    return qubit


@int64_kernel
def free_slot(slots: Slots, qubit: int) -> None:
    """Mark a physical qubit as unoccupied."""
    group = slots.groups[slots.qubits[qubit].group]
    if group.queue_length:
        slots.qubits[group.queue_tail].next = qubit
    else:
        group.queue_head = qubit
    group.queue_tail = qubit
    group.queue_length += 1
    group.available_count += 1


@int64_kernel
def get_qpu(slots: Slots, qubit: int) -> int:
    """Return the QPU of a physical qubit."""
    return int(slots.qubits[qubit].group >> 1)
