"""How many qubits each QPU holds, on average over a circuit's two-qubit gates."""

import numpy as np

from qpunet.simulation.compiler.routing_actions import (
    PLACE,
    PROMOTE_COPY,
    RELEASE,
    TELEPORT,
    Routing,
)
from qpunet.support.arrays import Array


def list_stays(routing: Routing, gate_positions: Array) -> tuple[Array, Array, Array]:
    """Return the qubit, the QPU and the number of gates of each stay of a primary qubit.

    A released qubit is on no QPU. A circuit without gates counts as one gate.
    """
    placement, actions = routing.placement, routing.actions
    moves = actions[np.isin(actions["kind"], (TELEPORT, PROMOTE_COPY, PLACE, RELEASE))]
    qubits = np.append(np.arange(len(placement)), moves["qubit"])
    order = np.argsort(qubits, kind="stable")
    qpus = np.append(placement, np.where(moves["kind"] == RELEASE, -1, moves["qpu"]))[order]
    starts = np.append(np.zeros_like(placement), np.searchsorted(gate_positions, moves["position"]))
    qubits, starts = qubits[order], starts[order]
    is_last = np.diff(qubits, append=-1) != 0
    stops = np.where(is_last, max(len(gate_positions), 1), np.roll(starts, -1))
    return qubits[qpus >= 0], qpus[qpus >= 0], (stops - starts)[qpus >= 0]


def compute_mean_loads(routing: Routing, gate_positions: Array, qpu_count: int) -> Array:
    """Return each QPU's mean number of primary qubits during the gates at `gate_positions`."""
    _, qpus, gate_counts = list_stays(routing, gate_positions)
    return np.bincount(qpus, gate_counts, qpu_count) / max(len(gate_positions), 1)
