"""Measurements and rotations of Pauli products, as chains of two-qubit operations.

A product of w factors takes 2w - 1 operations. Fold gate j applies, on qubit j + 1, a Pauli that
anticommutes with factor j + 1, controlled on factor j. That maps the two factors to factor j + 1
alone, so the central operation acts on the last qubit only. The fold gates then run in reverse.
"""

import dataclasses

import numpy as np

from qpunet.simulation.circuit.gates import (
    ANTICOMMUTING_PAULI,
    CONJUGATED_PAULI,
    SINGLE_QUBIT_CODES,
)
from qpunet.simulation.circuit.model import (
    CONTINUES,
    GATE1,
    GATE2,
    INSTANT,
    MEASURE,
    OPERATION,
    PAULI_NAMES,
    Circuit,
)
from qpunet.support.arrays import Array

PHASE_GATE_CODES = np.array(
    [
        [SINGLE_QUBIT_CODES[name] for name in ("I", "SQRT_X", "S", "SQRT_Y")],
        [SINGLE_QUBIT_CODES[name] for name in ("I", "SQRT_X_DAG", "S_DAG", "SQRT_Y_DAG")],
    ],
    np.uint8,
)
"""uint8, shape (2, 4): the gate that `SPP` (row 0) or `SPP_DAG` (row 1) is on a single Pauli."""

_PHASE_GATE_AXES = np.argmax(CONJUGATED_PAULI[:, 1:] == np.arange(1, len(PAULI_NAMES)), axis=1) + 1


def enumerate_members(sizes: Array) -> tuple[Array, Array]:
    """Return the group and the index inside it for each member of consecutive groups."""
    groups = np.repeat(np.arange(len(sizes)), sizes)
    return groups, np.arange(len(groups)) - (np.cumsum(sizes) - sizes)[groups]


def build_chains(centers: Array, weights: Array, qubits: Array, paulis: Array) -> Array:
    """Return the operations of consecutive products.

    Args:
        centers: `OPERATION`, one per product: a `MEASURE`, or a `GATE1` from `PHASE_GATE_CODES`,
            with the product's duration. Its qubit and its Pauli are replaced by the last factor's.
        weights: the number of factors of each product, at least 1.
        qubits, paulis: the factors of all products. The qubits of one product are distinct.
    """
    products, indices = enumerate_members(weights)
    sizes = 2 * weights - 1
    starts = np.cumsum(sizes) - sizes
    operations = np.zeros(int(sizes.sum()), OPERATION)

    factors = np.flatnonzero(indices < weights[products] - 1)
    folds = np.zeros(len(factors), OPERATION)
    folds["kind"] = GATE2
    folds["code"] = paulis[factors] | ANTICOMMUTING_PAULI[paulis[factors + 1]] << 2
    folds["a"], folds["b"], folds["argument"] = qubits[factors], qubits[factors + 1], -1
    operations[starts[products[factors]] + indices[factors]] = folds
    operations[(starts + sizes - 1)[products[factors]] - indices[factors]] = folds

    last_factors = np.cumsum(weights) - 1
    centers = centers.copy()
    is_adjoint = np.isin(centers["code"], PHASE_GATE_CODES[1]).astype(np.intp)
    phase_gates = PHASE_GATE_CODES[is_adjoint, paulis[last_factors]]
    centers["code"] = np.where(centers["kind"] == GATE1, phase_gates, paulis[last_factors])
    centers["a"] = qubits[last_factors]
    operations[starts + weights - 1] = centers

    operations["duration"] = INSTANT
    operations["duration"][starts] = centers["duration"]
    operations["flags"] |= CONTINUES
    operations["flags"][starts] ^= CONTINUES
    return operations


def sort_products(circuit: Circuit, placement: Array) -> Circuit:
    """Order the factors of each product by QPU, so that its chain enters each QPU once.

    The result is equivalent to `circuit`, and every product keeps its range of operation indices.

    Args:
        placement: the QPU of each qubit.
    """
    operations = circuit.operations
    kinds = operations["kind"]
    continues = operations["flags"] & CONTINUES != 0
    # In any other group, no `GATE2` follows an operation of another kind.
    center_indices = np.flatnonzero(
        continues[1:] & (kinds[1:] == GATE2) & np.isin(kinds[:-1], (MEASURE, GATE1))
    )
    if not len(center_indices):
        return circuit
    group_starts = np.flatnonzero(~continues)
    starts = group_starts[np.searchsorted(group_starts, center_indices) - 1]
    weights = center_indices - starts + 1

    products, indices = enumerate_members(weights)
    factors = operations[starts[products] + indices]
    paulis = np.where(
        factors["kind"] == GATE1, _PHASE_GATE_AXES[factors["code"]], factors["code"] & 3
    )
    order = np.lexsort((placement[factors["a"]], products))
    centers = operations[center_indices]
    centers["duration"] = operations["duration"][starts]

    chains, offsets = enumerate_members(2 * weights - 1)
    operations = operations.copy()
    operations[starts[chains] + offsets] = build_chains(
        centers, weights, factors["a"][order], paulis[order]
    )
    return dataclasses.replace(circuit, operations=operations)
