"""What each slot holds as routing actions are applied, by the router or from a plan file."""

from collections.abc import Sequence
from typing import Literal, NamedTuple

import numpy as np

from qpunet.simulation.compiler.routing_actions import (
    ACTION,
    CLOSE_COPY,
    OPEN_COPY,
    PLACE,
    RELEASE,
    STORE,
    TELEPORT,
)
from qpunet.simulation.kernels.jit import int64_kernel
from qpunet.support.arrays import Array

NO_QPU = -1
NO_QUBIT = -1

# Bits of `SlotState.contents`.
PRIMARY_QUBIT, COPY, HELD = 1, 2, 4

# Indices of `SlotState.counters`.
POSITION, ACTION_COUNT = range(2)


class SlotState(NamedTuple):
    """What every slot holds at the current position, and the actions so far.

    Attributes:
        contents: uint8, shape (qpu_count, qubit_count): 0, `PRIMARY_QUBIT` or `COPY`, plus `HELD`
            if that is in a communication slot.
        locations: int32 per qubit: the QPU of its primary qubit, or `NO_QPU` while it is released.
        copy_counts: int32 per qubit.
        free_counts: int32 per QPU: its free data slots.
        held_counts: int32 per QPU: its occupied communication slots.
        qpu_copy_counts: int32 per QPU: its copies.
        actions: `ACTION`. Actions beyond its length are counted and not stored.
        counters: int64: the current position and the number of actions.
    """

    contents: Array
    locations: Array
    copy_counts: Array
    free_counts: Array
    held_counts: Array
    qpu_copy_counts: Array
    actions: Array
    counters: Array

    def list_copies(self, qubit: int) -> list[int]:
        """Return the QPUs that have a copy of `qubit`, in ascending order."""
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


def create_slots(data_slots: Array, placement: Array, action_capacity: int = 0) -> SlotState:
    """Return the state in which each qubit is in a data slot of its QPU in `placement`."""
    qpu_count, qubit_count = len(data_slots), len(placement)
    contents = np.zeros((qpu_count, qubit_count), np.uint8)
    contents[placement, np.arange(qubit_count)] = PRIMARY_QUBIT
    loads = np.bincount(placement, minlength=qpu_count)
    return SlotState(
        contents=contents,
        locations=placement.copy(),
        copy_counts=np.zeros(qubit_count, np.int32),
        free_counts=(data_slots - loads).astype(np.int32),
        held_counts=np.zeros(qpu_count, np.int32),
        qpu_copy_counts=np.zeros(qpu_count, np.int32),
        actions=np.zeros(action_capacity, ACTION),
        counters=np.zeros(2, np.int64),
    )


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
def _set_content(slots: SlotState, qubit: int, qpu: int, content: int) -> None:
    """Replace what `qpu` holds of `qubit`, and keep every count and location consistent."""
    for change in (-1, 1):
        value = content if change > 0 else slots.contents[qpu, qubit]
        if value & HELD:
            slots.held_counts[qpu] += change
        elif value:
            slots.free_counts[qpu] -= change
        if value & COPY:
            slots.copy_counts[qubit] += change
            slots.qpu_copy_counts[qpu] += change
        if value & PRIMARY_QUBIT:
            slots.locations[qubit] = qpu if change > 0 else NO_QPU
    slots.contents[qpu, qubit] = content


@int64_kernel
def apply_action(slots: SlotState, kind: int, qubit: int, qpu: int, basis: int) -> None:
    """Append one action, whose preconditions the caller has checked, and update `slots`."""
    _append_action(slots, kind, basis, qubit, qpu)
    content = 0
    if kind == OPEN_COPY:
        content = COPY | HELD
    elif kind == STORE:
        content = slots.contents[qpu, qubit] & ~HELD
    elif kind == PLACE:
        content = PRIMARY_QUBIT
    elif kind not in (CLOSE_COPY, RELEASE):
        content = PRIMARY_QUBIT | (HELD if kind == TELEPORT else slots.contents[qpu, qubit] & HELD)
        _set_content(slots, qubit, slots.locations[qubit], 0)
    _set_content(slots, qubit, qpu, content)
