"""Sorts the gates of each layer, for a search that ignores the input's order.

Here a layer is a maximal run of gates on distinct qubits, with the Pauli channels that follow them.
It has no wait, and either only single-qubit gates or none.

A search on the sorted circuit was rejected. See
journal/bugs/planning/plan-depends-on-gate-order.md.
"""

import dataclasses

import numpy as np

from qpunet.simulation.circuit.model import (
    CONTINUES,
    GATE1,
    GATE2,
    HAS_SECOND_QUBIT,
    NOISE1,
    NOISE2,
    Circuit,
)
from qpunet.simulation.kernels.jit import leaf_kernel
from qpunet.simulation.planner.interactions import extract_interactions
from qpunet.simulation.planner.layers import find_period
from qpunet.support.arrays import Array

# The categories of native operations, in their order within a sorted layer.
_SINGLE_QUBIT_GATE, _MULTI_QUBIT_GATE, _TWO_QUBIT_NOISE, _SINGLE_QUBIT_NOISE, _FIXED = range(5)
_CATEGORIES = np.full(256, _FIXED, np.int8)
_CATEGORIES[[GATE1, GATE2, NOISE2, NOISE1]] = range(_FIXED)


@leaf_kernel
def _mark_layer_starts(
    offsets: Array, qubits: Array, categories: Array, last_uses: Array, is_start: Array
) -> None:
    """Set `is_start` for each native operation that cannot join its predecessor's layer.

    Args:
        offsets: native operation i acts on `qubits[offsets[i]:offsets[i + 1]]`.
        last_uses: -1 per qubit; scratch.
    """
    start = 0
    for index, category in enumerate(categories):
        if category == _FIXED or categories[start] == _FIXED:
            is_start[index] = True
        for qubit in qubits[offsets[index] : offsets[index + 1]]:
            is_dependent = start <= last_uses[qubit] < index
            if category <= _MULTI_QUBIT_GATE and (is_dependent or category != categories[start]):
                is_start[index] = True
            last_uses[qubit] = index
        if is_start[index]:
            start = index


def sort_layers(circuit: Circuit) -> tuple[Circuit, Array]:
    """Return an equivalent circuit whose layers ascend by qubit index.

    Also return, for each `GATE2` of `circuit`, its index among those of the result.
    """
    operations, interactions = circuit.operations, extract_interactions(circuit)
    is_first = operations["flags"] & CONTINUES == 0
    firsts, natives = np.flatnonzero(is_first), np.cumsum(is_first) - 1
    categories = np.maximum.reduceat(_CATEGORIES[operations["kind"]], firsts)
    seconds = np.where(HAS_SECOND_QUBIT[operations["kind"]], operations["b"], operations["a"])
    qubits = np.stack([operations["a"], seconds], axis=1).ravel()

    is_boundary = np.zeros(len(operations) + 1, np.bool_)
    is_boundary[circuit.waits["start"]] = is_boundary[circuit.waits["stop"]] = True
    if period := find_period(interactions):
        is_boundary[interactions.positions[::period]] = True
    is_start, offsets = is_boundary[firsts], np.append(2 * firsts, len(qubits))
    _mark_layer_starts(offsets, qubits, categories, np.full(circuit.qubit_count + 1, -1), is_start)

    keys = (np.cumsum(is_start) * (_FIXED + 1) + categories << 32) + operations["a"][firsts]
    order = np.argsort(keys[natives], stable=True)
    operations = operations[order]
    gate_indices = np.argsort(order[operations["kind"] == GATE2])
    return dataclasses.replace(circuit, operations=operations), gate_indices
