"""Splits a circuit into phases with a placement each, so that whole groups of qubits can move.

Annealing moves one qubit at a time, and every step towards moving a code patch is worse.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import scipy

from qpunet.simulation.planner.interactions import UNRELATED, Interactions
from qpunet.simulation.planner.layers import Layers
from qpunet.support.arrays import Array

_MAX_STEP_COUNT = 1024
"""The most positions at which a phase can start."""
_MIN_GATES_PER_QUBIT = 2
"""In a shorter window, moving the qubits costs more pairs than running its gates remotely."""


class Phases(NamedTuple):
    """Int32: each gate's phase, and shape (phase_count, qubit_count): each qubit's QPU."""

    gate_phases: Array
    placements: Array


def _align_placement(placement: Array, previous: Array, load_limits: Array) -> Array:
    """Rename the QPUs of `placement` so that its blocks fit and the fewest qubits move."""
    overlaps = np.zeros((len(load_limits),) * 2, np.int64)
    np.add.at(overlaps, (placement, previous), 1)
    overlaps[overlaps.sum(axis=1)[:, None] > load_limits] = -len(placement)
    return np.asarray(
        scipy.optimize.linear_sum_assignment(overlaps, maximize=True)[1][placement], np.int32
    )


def _choose_sequence(cut_counts: Array, move_counts: Array, live_shares: Array) -> Array:
    """Return the placement for each step with the fewest remote gates and moves in total.

    Args:
        cut_counts: shape (step_count, placement_count).
        move_counts: the qubits that move between two placements.
        live_shares: per step: the share of the qubits that need a pair to move before it.
    """
    totals, parents = np.zeros(len(move_counts)), []
    for counts, share in zip(cut_counts, live_shares, strict=True):
        options = totals + move_counts * share
        parents.append(options.argmin(axis=1))
        totals = options.min(axis=1) + counts
    sequence = [totals.argmin()]
    for row in parents[:0:-1]:
        sequence.append(row[sequence[-1]])
    return np.array(sequence[::-1])


def find_phases(
    interactions: Interactions,
    layers: Layers,
    static_placement: Array,
    load_limits: Array,
    partition_gates: Callable[[Array], Array],
    window_counts: list[int],
) -> Phases:
    """Return the best sequence of `static_placement` and the cuts of equal windows of gates.

    Args:
        partition_gates: returns the cut of the gates whose pins have the given qubits.
        window_counts: the divisions of the circuit into windows.
    """
    qubit_count, gates = len(static_placement), interactions.qubits.reshape(-1, 2)
    placements = [static_placement] + [
        partition_gates(window.ravel())
        for count in window_counts
        if count * qubit_count * _MIN_GATES_PER_QUBIT <= gates.size
        for window in np.array_split(gates, count)
    ]
    starts = np.flatnonzero(np.diff(layers.indices, prepend=-1))
    starts = starts[:: 1 + len(starts) // _MAX_STEP_COUNT]
    cut_counts = [np.add.reduceat(np.not_equal(*item[gates].T) * 1, starts) for item in placements]
    move_counts = np.zeros((len(placements),) * 2)
    for first, second in zip(*np.triu_indices(len(placements), 1), strict=True):
        aligned = _align_placement(placements[first], placements[second], load_limits)
        move_counts[first, second] = np.count_nonzero(aligned != placements[second])
    changes = (interactions.relations != UNRELATED).astype(np.int64)
    changes[interactions.next_pins[changes > 0]] -= 1
    live_shares = np.append(0, np.cumsum(changes))[2 * starts].clip(1) / qubit_count
    sequence = _choose_sequence(np.transpose(cut_counts), move_counts + move_counts.T, live_shares)

    is_first = np.diff(sequence, prepend=-1) != 0
    chosen = [static_placement]
    for index in sequence[is_first]:
        chosen.append(_align_placement(placements[index], chosen[-1], load_limits))
    gate_phases = np.searchsorted(starts[is_first], np.arange(len(gates)), "right") - 1
    return Phases(gate_phases.astype(np.int32), np.stack(chosen[1:]))
