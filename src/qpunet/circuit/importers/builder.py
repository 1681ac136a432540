"""What the Qiskit and Cirq importers share: Clifford recognition, and writing Stim text."""

import contextlib
from collections.abc import Iterator, Sequence
from typing import Any, Literal

import numpy as np
import stim

from qpunet.arrays import Array
from qpunet.circuit import limits
from qpunet.circuit.gates import (
    CONTROLLED_PAULI_NAMES,
    GATE_DATA,
    SINGLE_QUBIT_NAMES,
    decompose_two_qubit_tableau,
)
from qpunet.circuit.model import GATE1, PAULI_NAMES
from qpunet.errors import InvalidInputError

Gates = list[tuple[str, tuple[int, ...]]]
"""Stim instructions in order, each with its qubits as indices into some list of operands."""

MAX_MATRIX_QUBIT_COUNT = 5
"""A wider gate is read from its definition only."""

_MATRIX_TOLERANCE = 1e-9


class UnsupportedOperationError(Exception):
    """The message says why an operation cannot be simulated, such as "is not Clifford"."""


@contextlib.contextmanager
def locate_errors(position: str, operation: object) -> Iterator[None]:
    """Turn `UnsupportedOperationError` into an error that names the operation and `position`."""
    try:
        yield
    except UnsupportedOperationError as error:
        raise InvalidInputError(f"{position}: {operation!s:.80} {error}") from None
    except RecursionError:
        raise InvalidInputError(f"{position}: definitions or blocks nest too deeply") from None


def check_operation_count(count: int) -> None:
    """Raise `InvalidInputError` if an imported circuit may not have `count` operations."""
    limits.check_limit(count, limits.MAX_IMPORTED_OPERATION_COUNT, "or more imported operations")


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
        if not np.abs(matrix @ before - after @ matrix).max() <= _MATRIX_TOLERANCE:
            raise UnsupportedOperationError("is not a Clifford gate")
    return tableau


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
        return [
            (SINGLE_QUBIT_NAMES[code], (a,))
            if kind == GATE1
            else (CONTROLLED_PAULI_NAMES[code], (a, b))
            for kind, code, a, b in decompose_two_qubit_tableau(tableau)
        ]
    return [
        (instruction.name, tuple(target.value for target in group))
        for instruction in tableau.to_circuit()
        for group in instruction.target_groups()
    ]


class TextBuilder:
    """Writes Stim text, and merges consecutive applications of one instruction into a line."""

    def __init__(self) -> None:
        self._parts: list[str] = []
        self._last_header = ""
        self._record_count = 0

    def add_instruction(self, header: str, targets: Sequence[object]) -> None:
        """Append `header`, a name with any arguments, on `targets`."""
        is_merged = header == self._last_header and len(targets) > 0
        self._parts.append(" ".join(["" if is_merged else f"\n{header}", *map(str, targets)]))
        self._last_header = header

    def add_measurement(self, name: str, target: object) -> int:
        """Append one measurement and return its record index."""
        self.add_instruction(name, [target])
        self._record_count += 1
        return self._record_count - 1

    def add_gates(self, gates: Gates, qubits: Sequence[int]) -> None:
        """Append `gates` with `qubits` as their operands."""
        for name, operands in gates:
            self.add_instruction(name, [qubits[operand] for operand in operands])

    def add_conditional_gates(
        self, gates: Gates, qubits: Sequence[int], record: int | None, value: bool
    ) -> None:
        """Append Pauli `gates` that act if `record` equals `value`. A record of None is 0."""
        for name, operands in gates:
            if name not in set(PAULI_NAMES):
                raise UnsupportedOperationError(
                    f"applies {name} conditionally; only Pauli gates may depend on a measurement"
                )
            qubit = qubits[operands[0]]
            if not value:
                self.add_instruction(name, [qubit])
            if record is not None and name != "I":
                self.add_instruction(f"C{name}", [f"rec[{record - self._record_count}]", qubit])

    def build_text(self) -> str:
        return "".join(self._parts).lstrip() + "\n"
