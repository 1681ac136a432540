"""Merges rotations that are Clifford only together, as a transpiler leaves them.

A transpiler resynthesizes runs of gates on two qubits, and moves single-qubit rotations from one
run to the next. So each qubit carries a residual: the unitary that has been read but not written.
After a two-qubit gate, the pair's residual is factored into controlled Paulis, which are written,
and a new residual for each qubit. See journal/importers.md.
"""

import functools
import itertools
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

import numpy as np

from qpunet.simulation.circuit.gates import CONTROLLED_PAULI_NAMES, GATE_DATA, SINGLE_QUBIT_NAMES
from qpunet.simulation.circuit.importers.errors import LocatedError, Location
from qpunet.simulation.circuit.importers.matrices import MATRIX_TOLERANCE, Rotation, convert_unitary
from qpunet.simulation.circuit.waits import GATE_PART_TAG
from qpunet.support.arrays import Array

_SYNTHESIS_TOLERANCE = 1e-6
"""Two-qubit synthesis takes square roots of rounding errors, which gives errors near 1e-8."""
_IDENTITY = np.eye(2)
_SWAPPED = np.ix_([0, 2, 1, 3], [0, 2, 1, 3])


@functools.cache
def _get_matrix(name: str) -> Array:
    """Stim's matrices have single precision, which normalizing the rows makes double."""
    tableau = GATE_DATA[name.removesuffix(GATE_PART_TAG)].tableau
    matrix: Array = tableau.to_unitary_matrix(endian="big").astype(np.complex128)
    matrix /= np.linalg.norm(matrix[0])
    return matrix


@functools.cache
def _get_single_qubit_inverses() -> Array:
    return np.array([_get_matrix(name).conj().T for name in SINGLE_QUBIT_NAMES])


def _find_clifford(matrix: Array, tolerance: float, ignores_phases: bool) -> str | None:
    """Return the gate that equals `matrix`; with `ignores_phases`, up to a later Z rotation."""
    remainders = matrix @ _get_single_qubit_inverses()
    distances = np.abs(remainders[:, 0, 1])
    if not ignores_phases:
        distances += np.abs(remainders[:, 0, 0] - remainders[:, 1, 1])
    matches = np.flatnonzero(distances <= tolerance)
    return SINGLE_QUBIT_NAMES[matches[0]] if len(matches) else None


def _factor_matrix(matrix: Array, inverses: Array) -> tuple[int, Array] | None:
    """Return the i for which `matrix @ inverses[i]` is a tensor product, and both factors."""
    realigned = (matrix @ inverses).reshape(-1, 2, 2, 2, 2).swapaxes(2, 3).reshape(-1, 4, 4)
    left, singular_values, right = np.linalg.svd(realigned)
    index = int(singular_values[:, 1].argmin())
    if singular_values[index, 1] > _SYNTHESIS_TOLERANCE:
        return None
    return index, np.sqrt(2) * np.reshape([left[index, :, 0], right[index, 0]], (2, 2, 2))


@functools.cache
def _list_entanglers() -> tuple[list[tuple[str, ...]], Array]:
    """Return the 20 two-qubit Cliffords that differ by more than later single-qubit gates.

    Each is given as a shortest sequence of controlled Paulis, and as its inverse matrix.
    """
    sequences: list[tuple[str, ...]] = [()]
    inverses = [np.eye(4, dtype=np.complex128)]
    for index, sequence in enumerate(sequences):  # Breadth-first: the list grows.
        for name in CONTROLLED_PAULI_NAMES.values():
            inverse = inverses[index] @ _get_matrix(name)
            if _factor_matrix(inverse.conj().T, np.array(inverses)) is None:
                sequences.append((*sequence, name))
                inverses.append(inverse)
    return sequences, np.array(inverses)


@dataclass
class _Residual:
    """The unwritten unitary `matrix` on one or two `qubits`.

    Attributes:
        location: its first rotation.
        gate_counts: the single-qubit gates of each qubit that it has absorbed and not replaced.
        has_two_qubit_gate: whether it has absorbed or passed one.
    """

    qubits: tuple[int, ...]
    matrix: Array
    location: Location
    has_t_gate: bool = False
    has_two_qubit_gate: bool = False
    gate_counts: Counter[int] = field(default_factory=Counter)

    def build_error(self) -> LocatedError:
        return LocatedError(self.location, "is not a Clifford gate, nor Clifford with later gates")


class RotationMerger:
    """Takes unitary gates in order, and passes Clifford gates to `write_gate`.

    Identity gates stand for absorbed single-qubit gates, which thus keep their time and noise.
    """

    def __init__(self, write_gate: Callable[[str, Sequence[int]], None]) -> None:
        self._write_gate = write_gate
        self.residuals: dict[int, _Residual] = {}

    def add_gate(self, gate: str | Rotation, qubits: tuple[int, ...], location: Location) -> None:
        if isinstance(gate, str) and self.residuals.keys().isdisjoint(qubits):
            self._write_gate(gate, qubits)
            return
        is_single_gate = all(
            len(self.residuals[q].qubits) == 1 for q in qubits if q in self.residuals
        )
        residual = self._join_residuals(qubits, location)
        matrix = _get_matrix(gate) if isinstance(gate, str) else gate.matrix
        residual.has_t_gate |= isinstance(gate, Rotation) and gate.is_t_gate
        if len(qubits) < len(residual.qubits):
            matrix = np.kron(*(matrix if q in qubits else _IDENTITY for q in residual.qubits))
        elif qubits != residual.qubits:
            matrix = matrix[_SWAPPED]
        residual.matrix = matrix @ residual.matrix
        if len(qubits) == 2:
            self._split_residual(residual, is_single_gate)
        else:
            is_part = isinstance(gate, str) and gate.endswith(GATE_PART_TAG)
            residual.gate_counts[qubits[0]] += not is_part
            if isinstance(gate, Rotation):
                self._write_if_clifford(residual)

    def flush_qubits(self, qubits: Iterable[int], is_z_measurement: bool = False) -> None:
        """Write the residuals of `qubits`, or raise `LocatedError` if one is not Clifford.

        A transpiler deletes the last Z rotation of a run that ends in a Z measurement, where it
        has no effect. A T gate or a lone rotation is no such remnant, and is refused.
        """
        for qubit in qubits:
            if residual := self.residuals.get(qubit):
                is_remnant = residual.has_two_qubit_gate and not residual.has_t_gate
                if not self._write_if_clifford(residual, is_z_measurement and is_remnant):
                    raise residual.build_error()

    def _join_residuals(self, qubits: tuple[int, ...], location: Location) -> _Residual:
        """Return one residual that covers `qubits`."""
        location = next(
            (self.residuals[q].location for q in qubits if q in self.residuals), location
        )
        parts = [self.residuals.get(q) or _Residual((q,), _IDENTITY, location) for q in qubits]
        first, last = parts[0], parts[-1]
        if first is not last:
            for part in parts:
                if len(part.qubits) == 2:
                    raise part.build_error()
            first.qubits, first.matrix = qubits, np.kron(first.matrix, last.matrix)
            first.has_t_gate |= last.has_t_gate
            first.gate_counts += last.gate_counts
        self.residuals.update(dict.fromkeys(qubits, first))
        return first

    def _split_residual(self, residual: _Residual, is_single_gate: bool) -> None:
        """`is_single_gate` says whether `residual` has absorbed only one two-qubit gate."""
        sequences, inverses = _list_entanglers()
        if (factorization := _factor_matrix(residual.matrix, inverses)) is None:
            return
        index, factors = factorization
        for qubit in residual.qubits:
            self._write_identities(qubit, residual.gate_counts[qubit] - 1)
        gates = [(name, residual.qubits) for name in sequences[index]]
        if is_single_gate and len(gates) > 1:
            gates = [
                (str(gate), tuple(residual.qubits[i] for i in operands))
                for gate, operands in convert_unitary(inverses[index].conj().T, "big")
            ]
        for name, qubits in gates:
            self._write_gate(name, qubits)
        for qubit, factor in zip(residual.qubits, factors, strict=True):
            part = _Residual((qubit,), factor, residual.location, residual.has_t_gate, True)
            part.gate_counts[qubit] = min(residual.gate_counts[qubit], 1)
            self.residuals[qubit] = part
            self._write_if_clifford(part)

    def _write_identities(self, qubit: int, count: int) -> None:
        for operands in itertools.repeat((qubit,), count):
            self._write_gate("I", operands)

    def _write_if_clifford(self, residual: _Residual, ignores_phases: bool = False) -> bool:
        qubit, *others = residual.qubits
        tolerance = _SYNTHESIS_TOLERANCE if residual.has_two_qubit_gate else MATRIX_TOLERANCE
        if others or (name := _find_clifford(residual.matrix, tolerance, ignores_phases)) is None:
            return False
        self._write_identities(qubit, residual.gate_counts[qubit] - (name != "I"))
        if name != "I":
            tag = "" if residual.gate_counts[qubit] else GATE_PART_TAG
            self._write_gate(name + tag, residual.qubits)
        del self.residuals[qubit]
        return True
