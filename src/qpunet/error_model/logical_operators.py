"""The Pauli operator that each observable measures. Those of a code's two bases anticommute.

An operator is taken before each qubit's first two-qubit gate. Its Paulis are named by the qubit's
gates, so one-qubit gates that only change the code's local bases do not change it: Z is the Pauli
of the gate with the qubit's lowest partner, and X that of the lowest partner with another Pauli.
A qubit that has only Pauli gates is taken before its first measurement, with its own X and Z.
Where the gates cannot name a qubit's Paulis, it keeps its own, and the factor is marked uncertain.
"""

import dataclasses
import itertools

import numpy as np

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


def _find_axes(gates: Array, qubit: int) -> dict[int, int] | None:
    """Return the Pauli and the partner that define the Z of `qubit`, and its X if it has one.

    Return None if one partner has two Paulis: the order of the checks would then define the axes.
    """
    own_gates = gates[(gates["a"] == qubit) | (gates["b"] == qubit)]
    own_gates = own_gates[np.logical_or.accumulate(own_gates["kind"] == model.GATE2)]
    images = list(range(4))
    paulis: dict[int, int] = {}
    first_round_paulis: dict[int, int] = {}
    for kind, code, _, _, a, b, _ in own_gates[:_MAX_SCANNED_OPERATION_COUNT].tolist():
        partner, pauli = (b, code & 3) if a == qubit else (a, code >> 2)
        if kind == model.GATE1:
            images = CONJUGATED_PAULI[code, images].tolist()
            continue
        if kind == model.RESET:
            break
        if not first_round_paulis and partner in paulis and len(set(paulis.values())) > 1:
            first_round_paulis = dict(paulis)  # A readout's gates may depend on the basis.
        if paulis.setdefault(partner, images.index(pauli)) != images.index(pauli):
            return None
    partners: dict[int, int] = {}
    for partner, pauli in sorted((first_round_paulis or paulis).items()):
        partners.setdefault(pauli, partner)
    return dict(list(partners.items())[:2])


def _format_operators(circuit: Circuit) -> list[str]:
    """A factor `X5:2,9` is X on qubit 5, whose partners 2 and 9 define its Z and its X.

    `X5:?` is an uncertain factor.
    """
    operations, labels = circuit.operations, circuit.qubit_labels
    operators = _list_operators(circuit, *_find_first_uses(operations))
    if starts_by_measurement := not operators:  # The gates of that MPP depend on the basis.
        rows = np.full(circuit.qubit_count, _find_observable_start(circuit))
        operators = _list_operators(circuit, np.arange(circuit.qubit_count), rows)
    qubits = list(set(itertools.chain(*operators)))
    gates = operations[np.isin(operations["kind"], (model.GATE1, model.GATE2, model.RESET))]
    gates = gates[np.isin(gates["a"], qubits) | np.isin(gates["b"], qubits)]
    axes = {qubit: None if starts_by_measurement else _find_axes(gates, qubit) for qubit in qubits}

    def format_factor(qubit: int, pauli: int) -> str:
        if (partners := axes[qubit]) is None:
            return f"{model.PAULI_NAMES[pauli]}{labels[qubit]}:?"
        if not partners:
            return f"{model.PAULI_NAMES[pauli]}{labels[qubit]}"
        name = "ZXY"[[*partners, pauli].index(pauli)]
        return f"{name}{labels[qubit]}:{','.join(str(labels[p]) for p in partners.values())}"

    return [" ".join(itertools.starmap(format_factor, sorted(o.items()))) for o in operators]


def describe_basis(circuit: Circuit) -> Document:
    """Return the fields of a plan's summary that show whether two circuits are a code's bases."""
    return {
        "noiseless_digest": circuit.compute_noiseless_digest(),
        "logical_operators": _format_operators(circuit) if len(circuit.observables) else [],
    }
