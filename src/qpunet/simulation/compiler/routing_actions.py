"""The planner's output: where each qubit starts, and the actions that make every gate local.

A circuit qubit has one primary qubit, which holds its state, and at most one cat copy on each other
QPU. Each occupies a data slot or a communication slot. Slot limits hold at every position of the
action list, so a copy or primary qubit that stays in a communication slot reduces the slots left
for new pairs.

A cat copy holds the eigenvalue of one Pauli of its qubit, its basis. A single-qubit gate on the
primary qubit conjugates the basis. Noise and feedback reach the copy too. Every other operation on
the qubit (`GATE2`, `MEASURE`, `PROBE`) must act with the basis Pauli while the copy is open, and
`RESET` needs every copy closed.

A `GATE2` runs on the first QPU that has both operands, in this order: both primary qubits; a copy
of `a` with the primary qubit of `b`; the primary qubit of `a` with a copy of `b`; two copies.

A raw pair between QPUs is an `OPEN_COPY` of `a` directly before its gate, and its `CLOSE_COPY`
directly after it.
"""

from dataclasses import dataclass, field

import numpy as np
import xxhash

from qpunet.simulation.circuit.model import GATE2, Circuit
from qpunet.support.arrays import Array

ACTION = np.dtype(
    [("position", "i4"), ("kind", "i2"), ("basis", "i2"), ("qubit", "i4"), ("qpu", "i4")]
)
"""One action, taken before the operation with index `position`. Actions are sorted by `position`,
which may equal the operation count, and actions with equal positions run in list order."""

OPEN_COPY = 0
"""Cat-entangle: use one pair to put a copy of Pauli `basis` in a communication slot of `qpu`.
Needs a free communication slot at both ends."""
CLOSE_COPY = 1
"""Cat-disentangle the copy on `qpu`, which frees its slot."""
TELEPORT = 2
"""Use one pair to move the primary qubit to a communication slot of `qpu`, which has no copy of the
qubit. Needs a free communication slot at both ends, and frees the primary qubit's old slot. Copies
stay open."""
STORE = 3
"""Move the primary qubit or copy on `qpu` from its communication slot to a free data slot."""
RELEASE = 4
"""Free the primary qubit's slot. The qubit has no copy, and its next operation other than
`NOISE1`, if any, is a `RESET`."""
PLACE = 5
"""Give a released qubit a free data slot on `qpu`, before its `RESET`. Uses no pair."""
PROMOTE_COPY = 6
"""The copy on `qpu` becomes the primary qubit and keeps its slot. The old primary qubit is
cat-disentangled, which frees its slot. Uses no pair; other copies stay open."""


@dataclass(frozen=True)
class Routing:
    """A complete assignment of a circuit's operations to QPUs.

    Attributes:
        placement: int32, shape (qubit_count,): the QPU whose data slot each qubit starts in.
        actions: `ACTION`, shape (action_count,). Every copy is closed by the end.
        purification: int32, shape (n, 3): the two QPUs and the purification rounds of each link
            whose rounds the plan chooses.
    """

    placement: Array
    actions: Array
    purification: Array = field(default_factory=lambda: np.zeros((0, 3), np.int32))

    def compute_digest(self, circuit: Circuit) -> str:
        """Return a hash that ignores the single-qubit operations of the routed `circuit`.

        One plan therefore has the same digest in the X and the Z memory of a code.
        """
        gate_positions = np.flatnonzero(circuit.operations["kind"] == GATE2)
        gate_indices = np.searchsorted(gate_positions, self.actions["position"])
        columns = [self.actions[name] for name in ("kind", "qubit", "qpu")]
        digest = xxhash.xxh3_64()
        for array in (self.placement, self.purification, gate_indices, *columns):
            digest.update(b"%d %b" % (array.size, array.astype(np.int32).tobytes()))
        return digest.hexdigest()
