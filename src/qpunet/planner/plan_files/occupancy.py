"""Where each qubit and cat copy is after a sequence of routing actions."""

from collections import Counter
from collections.abc import Sequence

from qpunet.compiler.routing_actions import (
    CLOSE_COPY,
    OPEN_COPY,
    PLACE,
    PROMOTE_COPY,
    RELEASE,
    STORE,
    TELEPORT,
)

RELEASED = -1


class Occupancy:
    """Applies actions without checking them.

    Attributes:
        locations: by qubit: the QPU that holds its state, or `RELEASED`.
        slots: by qubit and then by QPU: "data" or "comm", for its state and for each copy.
        counts: the occupied slots, by QPU and "data" or "comm".
    """

    def __init__(self, placement: list[int]) -> None:
        self.locations = list(placement)
        self.slots = [{qpu: "data"} for qpu in placement]
        self.counts = Counter((qpu, "data") for qpu in placement)

    def apply_action(self, kind: int, qubit: int, qpu: int) -> None:
        slots = self.slots[qubit]
        if kind not in (OPEN_COPY, PLACE):
            vacated = qpu if kind in (CLOSE_COPY, STORE) else self.locations[qubit]
            self.counts[vacated, slots.pop(vacated)] -= 1
        if kind in (OPEN_COPY, TELEPORT, STORE, PLACE):
            slots[qpu] = "data" if kind in (STORE, PLACE) else "comm"
            self.counts[qpu, slots[qpu]] += 1
        if kind in (TELEPORT, PROMOTE_COPY, PLACE, RELEASE):
            self.locations[qubit] = RELEASED if kind == RELEASE else qpu

    def list_copies(self, qubit: int) -> list[int]:
        """Return the QPUs that have a copy of `qubit`, in ascending order."""
        return sorted(self.slots[qubit].keys() - {self.locations[qubit]})

    def can_run_gate(self, qubits: Sequence[int]) -> bool:
        """Return whether some QPU has the state or a copy of both `qubits`."""
        return not self.slots[qubits[0]].keys().isdisjoint(self.slots[qubits[1]])
