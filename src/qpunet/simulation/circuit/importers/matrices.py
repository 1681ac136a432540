"""Recognition of Clifford gates by their matrices."""

import itertools
from collections.abc import Sequence
from typing import Any, Literal, NamedTuple

import numpy as np
import stim

from qpunet.simulation.circuit import channels
from qpunet.simulation.circuit.gates import (
    CONTROLLED_PAULI_NAMES,
    GATE_DATA,
    SINGLE_QUBIT_NAMES,
    decompose_two_qubit_tableau,
)
from qpunet.simulation.circuit.importers.errors import UnsupportedOperationError
from qpunet.simulation.circuit.model import GATE1
from qpunet.simulation.circuit.waits import GATE_PART_TAG
from qpunet.support.arrays import Array

MAX_MATRIX_QUBIT_COUNT = 5
"""A wider gate is read from its definition only."""

MATRIX_TOLERANCE = 1e-9


class Rotation(NamedTuple):
    """A non-Clifford gate on one or two qubits. The first is the high bit of `matrix`'s indices."""

    matrix: Array
    is_t_gate: bool


Gates = list[tuple[str | Rotation, tuple[int, ...]]]
"""Stim instructions and rotations, each with its qubits as indices into some list of operands."""


def _find_tableau(matrix: Array, endian: str) -> Any:
    """Stim rounds a matrix to a Clifford gate silently, so its result is checked here."""
    try:
        tableau = stim.Tableau.from_unitary_matrix(matrix, endian=endian)
    except ValueError:
        raise UnsupportedOperationError("is not a Clifford gate") from None
    for generator in stim.PauliString.iter_all(len(tableau), min_weight=1, max_weight=1):
        before, after = (
            p.to_unitary_matrix(endian=endian) for p in (generator, tableau(generator))
        )
        if not np.abs(matrix @ before - after @ matrix).max() <= MATRIX_TOLERANCE:
            raise UnsupportedOperationError("is not a Clifford gate")
    return tableau


def _convert_two_qubit_tableau(tableau: Any) -> Gates:
    """Return one two-qubit gate with single-qubit parts, or the factors of a tensor product."""
    operations = decompose_two_qubit_tableau(tableau)
    names = [CONTROLLED_PAULI_NAMES[code] for kind, code, _, _ in operations if kind != GATE1]
    gates: Gates = []
    if len(names) > 1:
        if len(names) == 2:  # CZSWAP keeps the weight of Z alone, so each such Pauli becomes Z.
            for qubit, (pauli, name) in itertools.product(range(2), [("X", "H"), ("Y", "H_YZ")]):
                if (
                    tableau(stim.PauliString(f"{pauli}_" if qubit == 0 else f"_{pauli}")).weight
                    == 1
                ):
                    gates.append((name + GATE_PART_TAG, (qubit,)))
                    tableau.prepend(GATE_DATA[name].tableau, [qubit])
        names = ["CZSWAP" if len(names) == 2 else "SWAP"]
        operations = decompose_two_qubit_tableau(GATE_DATA[names[0]].tableau.then(tableau))
    gates += [(name, (0, 1)) for name in names]
    return gates + [
        (SINGLE_QUBIT_NAMES[code] + GATE_PART_TAG * len(names), (a,))
        for kind, code, a, _ in operations
        if kind == GATE1
    ]


def convert_unitary(matrix: Array, endian: Literal["little", "big"]) -> Gates:
    """Return gates that equal `matrix` up to a phase; a single one if Stim has a name for it.

    Raises:
        UnsupportedOperationError: `matrix` is not a Clifford gate.
    """
    if len(matrix) == 1:
        return []
    tableau = _find_tableau(matrix, endian)
    for name, gate in GATE_DATA.items():
        has_tableau = gate.is_unitary and not gate.takes_pauli_targets
        if has_tableau and gate.tableau == tableau:
            return [(name, tuple(range(len(tableau))))]
    if len(tableau) == 2:
        return _convert_two_qubit_tableau(tableau)
    return [
        (instruction.name, tuple(target.value for target in group))
        for instruction in tableau.to_circuit()
        for group in instruction.target_groups()
    ]


def convert_gate(matrix: Array, endian: Literal["little", "big"], is_t_gate: bool) -> Gates:
    """Return `convert_unitary` of `matrix`, or a `Rotation` if it has at most two qubits."""
    try:
        return convert_unitary(matrix, endian)
    except UnsupportedOperationError:
        if len(matrix) > 4:
            raise
    operands = tuple(range(len(matrix) // 2))
    return [(Rotation(matrix, is_t_gate), operands if endian == "big" else operands[::-1])]


def convert_pauli_channel(probabilities: Sequence[float] | Array) -> Gates:
    """Return the noise instruction of a row of `Circuit.channels1` or `Circuit.channels2`."""
    row = np.array([probabilities])
    if not (row.min() >= 0 and row.sum() <= 1 + MATRIX_TOLERANCE):
        raise UnsupportedOperationError("has probabilities that are negative or sum to more than 1")
    if row.size == 4:
        return [(channels.format_channels(channels.ONE_QUBIT_CHANNELS, row)[0], (0,))]
    return [(channels.format_channels(channels.TWO_QUBIT_CHANNELS, row)[0], (0, 1))]


def has_rotation(gates: Gates) -> bool:
    return any(isinstance(gate, Rotation) for gate, _ in gates)
