"""Orders the moves of one layer of gates, where they wait for each other's data slots.

In the order of the gates, a move often takes the slot that the move before it has just vacated.
Such chains cross the whole network, and their length depends on how the input lists its targets.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.kernels.jit import int64_kernel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.simulation.planner.interactions import UNRELATED, Interactions
from qpunet.simulation.planner.layers import find_layers
from qpunet.simulation.planner.network import PlanningNetwork
from qpunet.simulation.planner.routing.assignment import Assignment
from qpunet.simulation.planner.routing.moves import Lookahead, move_primary_qubit
from qpunet.simulation.planner.routing.slots import SlotState
from qpunet.support.arrays import Array


class LayerMoves(NamedTuple):
    """The qubits that move in each run of adjacent gates of one layer, by the run's first gate.

    `balances` and `allowances` are scratch space for each QPU.
    """

    qubits: SetTable
    balances: Array
    allowances: Array


def list_layer_moves(
    interactions: Interactions, assignment: Assignment, qpu_count: int
) -> LayerMoves:
    """Return the moves between the gates of a lifetime, in the order of their qubits."""
    qpus, next_pins = assignment.primary_qubits, interactions.next_pins
    pins = next_pins[(interactions.relations != UNRELATED) & (qpus[next_pins] != qpus)]
    gates = np.arange(len(interactions.positions))
    # The gates of one native operation share their qubits, so each ends its run.
    runs = interactions.positions - gates + np.cumsum(interactions.groups != gates)
    runs = find_layers(interactions, runs).indices
    first_gates, qubits = np.searchsorted(runs, runs[pins >> 1]), interactions.qubits[pins]
    sizes = np.bincount(first_gates, minlength=len(gates))
    table = SetTable.from_sizes(sizes, qubits[np.lexsort((qubits, first_gates))])
    return LayerMoves(table, *np.zeros((2, qpu_count), np.int32))


@int64_kernel
def move_in_waves(
    slots: SlotState, lookahead: Lookahead, network: PlanningNetwork, moves: LayerMoves, gate: int
) -> None:
    """Make the moves of the run from `gate` to or from a QPU with more arrivals than free slots.

    A wave uses only slots that were free before it. Moves that find none stay with their gates.
    """
    qubits = moves.qubits.elements[moves.qubits.offsets[gate] : moves.qubits.offsets[gate + 1]]
    sources, targets, balances = slots.locations, lookahead.next_qpus, moves.balances
    for qubit in qubits:
        for qpu in (sources[qubit], targets[qubit]):
            balances[qpu] = slots.free_counts[qpu]
    for qubit in qubits:
        balances[targets[qubit]] -= sources[qubit] != targets[qubit]
    has_moved = True
    while has_moved:
        has_moved = False
        for qubit in qubits:
            moves.allowances[targets[qubit]] = slots.free_counts[targets[qubit]]
        # The fullest QPUs send first, so that the free slots stay spread over the network.
        for max_free_count in (0, 1, len(sources)):
            for qubit in qubits:
                source, target = sources[qubit], targets[qubit]
                is_contended = source != target and min(balances[source], balances[target]) < 0
                is_due = min(slots.free_counts[source], len(sources)) <= max_free_count
                if is_contended and is_due and moves.allowances[target] > 0:
                    is_moved = move_primary_qubit(slots, lookahead, network, qubit, False)
                    moves.allowances[target] -= is_moved
                    has_moved |= is_moved
