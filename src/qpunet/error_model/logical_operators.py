"""The Pauli operator that each observable measures. Those of a code's two bases anticommute.

An operator is taken before each qubit's first two-qubit gate. Its Paulis are named by the qubit's
gates, so one-qubit gates that only change the code's local bases do not change it: Z is the Pauli
of the gate with the qubit's lowest partner, and X that of the lowest partner with another Pauli.
A qubit that has only Pauli gates is taken before its first measurement, with its own X and Z.
A reused ancilla has two Paulis. If rotations separate its gates, the supports of its checks take
the role of the partners. Where the gates cannot name a qubit's Paulis, it keeps those that it has
after its preparation, and the factor is marked uncertain.
"""

import dataclasses
import functools
import itertools
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
import xxhash

from qpunet.arrays import Array
from qpunet.circuit import model
from qpunet.circuit.gates import CONJUGATED_PAULI
from qpunet.circuit.model import Circuit, Parities
from qpunet.error_model.sensitivities import propagate_sensitivities
from qpunet.spec.aliases import Document

_MAX_OPERATOR_COUNT = 32
_MAX_FACTOR_COUNT = 1024
"""Every result holds the operators, so later observables are omitted beyond these sizes."""
_MAX_SCANNED_OPERATION_COUNT = 256


def _find_first_uses(operations: Array) -> tuple[Array, Array]:
    """Return the qubits that operators may act on, and the ascending rows where they are taken."""
    kinds, a, b = operations["kind"], operations["a"], operations["b"]
    is_pair = kinds == model.GATE2
    is_rotation = (kinds == model.GATE1) & (operations["code"] > model.PAULI_Y)
    has_gates = np.isin(a, np.append(a[is_pair | is_rotation], b[is_pair]))
    rows = np.flatnonzero(is_pair | ((kinds == model.MEASURE) & ~has_gates))
    operands = np.column_stack((a[rows], np.where(is_pair, b, a)[rows]))
    positions = np.sort(np.unique(operands, return_index=True)[1])
    return operands.ravel()[positions], rows[positions // 2]


def _find_observable_start(circuit: Circuit) -> int:
    """Return the row after the native operation by which every observable has its first record."""
    operations, observables = circuit.operations, circuit.observables
    starts = observables.offsets[:-1][np.diff(observables.offsets) > 0]
    is_first = np.isin(operations["argument"], np.minimum.reduceat(observables.records, starts))
    is_first &= np.isin(operations["kind"], (model.MEASURE, model.PROBE))
    row = int(np.flatnonzero(is_first).max(initial=-1)) + 1
    while row < len(operations) and operations["flags"][row] & model.CONTINUES:
        row += 1
    return row


def _list_operators(circuit: Circuit, qubits: Array, rows: Array) -> list[dict[int, int]]:
    """Return the first observables' operators, with the Pauli of each qubit before its row."""
    operations = circuit.operations
    identities = np.zeros(len(qubits), model.OPERATION)
    identities["kind"], identities["a"] = model.GATE1, qubits
    sensitivities = propagate_sensitivities(
        dataclasses.replace(
            circuit,
            operations=np.insert(operations, rows, identities),
            detectors=Parities(np.zeros(1, np.int64), np.zeros(0, np.int32)),
        )
    )
    set_ids = sensitivities.operation_sets[rows + np.arange(len(rows)), :2].ravel()
    errors = sensitivities.sets.select(set_ids).transpose(len(circuit.observables))
    operators = []
    observables = np.flatnonzero(errors.sizes * (errors.offsets[1:] <= _MAX_FACTOR_COUNT))
    for observable in observables[:_MAX_OPERATOR_COUNT].tolist():
        paulis: dict[int, int] = {}
        for error in errors.get_set(observable):
            qubit = int(qubits[error // 2])
            paulis[qubit] = paulis.get(qubit, 0) | (model.PAULI_Z, model.PAULI_X)[error % 2]
        operators.append(paulis)
    return operators


class _Gate(NamedTuple):
    """A qubit's two-qubit gate.

    Attributes:
        segment: identifies the partner's operations between two of its resets or measurements.
        pauli: the gate's Pauli on the qubit, as it is before the qubit's first two-qubit gate.
        is_rotated: whether one-qubit gates have changed the local basis since then.
    """

    row: int
    partner: int
    segment: int
    pauli: int
    is_rotated: bool


def _find_conflict(uses: Iterable[tuple[int, int]]) -> int | None:
    """Return the index of the first (partner, Pauli) whose partner had another Pauli before."""
    paulis: dict[int, int] = {}
    conflicts = (i for i, (key, pauli) in enumerate(uses) if paulis.setdefault(key, pauli) != pauli)
    return next(conflicts, None)


def _format_named_factor(label: int, pauli: int, uses: Iterable[tuple[int, int]]) -> str:
    """Name `pauli` by the (partner, Pauli) of the qubit's gates in the first round."""
    paulis: dict[int, int] = {}
    for partner, axis in uses:
        if partner in paulis and len(set(paulis.values())) > 1:
            break
        paulis[partner] = axis
    partners: dict[int, int] = {}
    for partner, axis in sorted(paulis.items()):
        partners.setdefault(axis, partner)
    partners = dict(list(partners.items())[:2])
    name = "ZXY"[[*partners, pauli].index(pauli)]
    return f"{name}{label}:{','.join(map(str, partners.values()))}"


class _FactorFormatter:
    """A factor `X5:2,9` is X on qubit 5, whose partners 2 and 9 define its Z and its X.

    `X5:?` is an uncertain factor.
    """

    def __init__(self, circuit: Circuit, qubits: Sequence[int]) -> None:
        self._operations, self._labels = circuit.operations, circuit.qubit_labels
        kinds, a, b = (self._operations[name] for name in ("kind", "a", "b"))
        continues = self._operations["flags"] & model.CONTINUES != 0
        is_observed = np.isin(self._operations["argument"], circuit.observables.records)
        is_observed &= kinds == model.MEASURE
        self._is_boundary = (kinds == model.RESET) | ((kinds == model.MEASURE) & ~continues)
        self._stride, rows = len(kinds) + 1, np.flatnonzero(self._is_boundary)
        keys = a[rows].astype(np.int64) * self._stride + rows
        self._segment_ends = np.union1d(keys, np.arange(len(self._labels) + 1) * self._stride - 1)
        self._is_observed_segment = np.isin(self._segment_ends, keys[is_observed[rows]])
        self._groups = np.cumsum(~continues)
        self._observed_groups = set(self._groups[is_observed].tolist())
        is_rotation = (kinds == model.GATE1) & (self._operations["code"] > model.PAULI_Y)
        is_own = np.isin(a, qubits) & (is_rotation | self._is_boundary)
        is_own |= (kinds == model.GATE2) & (np.isin(a, qubits) | np.isin(b, qubits))
        self._rows = np.flatnonzero(is_own)
        self._operands = a[is_own], np.where(kinds == model.GATE2, b, a)[is_own]
        self._support_hashes: dict[int, int] = {}

    def format_factor(self, qubit: int, pauli: int) -> str:
        """`pauli` is the factor before the first two-qubit gate of `qubit`."""
        rows = self._rows[(self._operands[0] == qubit) | (self._operands[1] == qubit)]
        label, gate_rows = self._labels[qubit], self._list_gate_rows(qubit, rows)
        if not len(gate_rows):
            return f"{model.PAULI_NAMES[pauli]}{label}"
        gates = self._scan_gates(qubit, rows[rows >= gate_rows[0]])
        uses = [(int(self._labels[gate.partner]), gate.pauli) for gate in gates]
        gates = [gate for gate in gates if gate.row <= gate_rows[-1]]
        # A readout may depend on the basis, so it only supplies a Pauli that the checks lack.
        if len({gate.pauli for gate in gates}) > 1 or _find_conflict(uses):
            uses = uses[: len(gates)]
        if (conflict := _find_conflict(uses)) is None:
            return _format_named_factor(label, pauli, uses)
        if index := next((i for i in range(conflict + 1) if gates[i].is_rotated), None):
            uses = [(self._hash_support(gate.segment), gate.pauli) for gate in gates]
            if _find_conflict(uses) is None:
                return _format_named_factor(label, pauli, uses)
            leading = self._list_rotations(rows[rows < gate_rows[0]][::-1])
            trailing = self._list_rotations(rows[rows > gate_rows[-1]])
            change_size = len(self._list_rotations(rows[rows > gates[index - 1].row]))
            reset = self._operations[rows[rows < gate_rows[0]][::-1][len(leading) :][:1]]
            # Either order of the checks puts one change of the local basis at the two ends.
            # Further rotations prepare and measure the basis, unless the reset does.
            if len(leading + trailing) > change_size and (reset["code"] == model.PAULI_Z).all():
                del leading[-change_size:]
            for code in leading:
                pauli = CONJUGATED_PAULI[code].tolist().index(pauli)
        return f"{model.PAULI_NAMES[pauli]}{label}:?"

    def _find_segment(self, qubit: int, row: int) -> int:
        return int(self._segment_ends.searchsorted(qubit * self._stride + row))

    def _list_gate_rows(self, qubit: int, rows: Array) -> Array:
        """Return the two-qubit gates among `rows`, without those of a final logical readout."""
        rows = rows.compress(self._operations["kind"][rows] == model.GATE2)
        while len(rows) and self._groups[row := int(rows[-1])] != self._groups[rows[0]]:
            partner = int(self._operations["a"][row] + self._operations["b"][row]) - qubit
            segment = self._find_segment(partner, row)
            is_ancilla = self._segment_ends[segment - 1] > partner * self._stride + rows[0]
            is_product = self._groups[row] in self._observed_groups
            if not (is_product or (is_ancilla and self._is_observed_segment[segment])):
                break
            rows = rows[:-1]
        return np.asarray(rows)

    def _scan_gates(self, qubit: int, rows: Array) -> list[_Gate]:
        gates, images = [], list(range(4))
        rows = rows[:_MAX_SCANNED_OPERATION_COUNT]
        for row, operation in zip(rows.tolist(), self._operations[rows].tolist(), strict=True):
            kind, code, _, _, a, b, _ = operation
            if kind == model.RESET:
                break
            if kind == model.GATE1:
                images = CONJUGATED_PAULI[code, images].tolist()
            elif kind == model.GATE2:
                partner, pauli = (b, code & 3) if a == qubit else (a, code >> 2)
                segment, is_rotated = self._find_segment(partner, row), images != sorted(images)
                gates.append(_Gate(row, partner, segment, images.index(pauli), is_rotated))
        return gates

    def _list_rotations(self, rows: Array) -> list[int]:
        """Return the codes of the one-qubit gates with which `rows` begin."""
        operations = self._operations[rows]
        return [*operations["code"][np.logical_and.accumulate(operations["kind"] == model.GATE1)]]

    @functools.cached_property
    def _segment_partners(self) -> Array:
        """`segment * qubit_count + partner` for each segment and each of its partners, sorted."""
        rows = np.flatnonzero(self._operations["kind"] == model.GATE2)
        operands = np.array([self._operations[name][rows] for name in "ab"], np.int64)
        segments = self._segment_ends.searchsorted(operands * self._stride + rows)
        keys: Array = np.unique(segments * len(self._labels) + operands[::-1])
        return keys

    def _hash_support(self, segment: int) -> int:
        if segment not in self._support_hashes:
            count = len(self._labels)
            start, stop = self._segment_partners.searchsorted(
                np.array([0, count]) + segment * count
            )
            labels = self._labels[self._segment_partners[start:stop] % count]
            self._support_hashes[segment] = xxhash.xxh32_intdigest(labels.tobytes())
        return self._support_hashes[segment]


def _format_operators(circuit: Circuit) -> list[str]:
    def format_uncertain_factor(qubit: int, pauli: int) -> str:
        return f"{model.PAULI_NAMES[pauli]}{circuit.qubit_labels[qubit]}:?"

    format_factor = format_uncertain_factor
    if operators := _list_operators(circuit, *_find_first_uses(circuit.operations)):
        format_factor = _FactorFormatter(circuit, [*set(itertools.chain(*operators))]).format_factor
    else:  # The observables start by a measurement, whose gates depend on the basis.
        rows = np.full(circuit.qubit_count, _find_observable_start(circuit))
        operators = _list_operators(circuit, np.arange(circuit.qubit_count), rows)
    return [" ".join(itertools.starmap(format_factor, sorted(o.items()))) for o in operators]


def describe_basis(circuit: Circuit) -> Document:
    """Return the fields of a plan's summary that show whether two circuits are a code's bases."""
    return {
        "noiseless_digest": circuit.compute_noiseless_digest(),
        "logical_operators": _format_operators(circuit) if len(circuit.observables) else [],
    }
