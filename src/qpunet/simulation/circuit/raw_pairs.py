"""Raw pairs: `CX[bell_pair] a b` on a qubit in |+> and a qubit in |0>."""

import numpy as np

from qpunet.simulation.circuit import blocks, model
from qpunet.simulation.circuit.gates import CONJUGATED_PAULI, CONJUGATED_SIGN
from qpunet.simulation.circuit.primitives import FoldedCircuit
from qpunet.simulation.circuit.scanner import ScannedText

_CHANGES_STATE = np.isin(np.arange(256), (model.GATE1, model.GATE2, model.MEASURE, model.RESET))
"""By kind. Noise and feedback only change the Pauli frame, which the pair takes over."""
_USED = (model.PAULI_I, False)
_STATE_NAMES = {(model.PAULI_X, False): "|+>", (model.PAULI_Z, False): "|0>"}


def check_raw_pairs(scanned: ScannedText, folded: FoldedCircuit) -> None:
    """Check that only single-qubit gates have prepared each operand since its reset or the start.

    Raises:
        InvalidInputError: an operand of a raw pair is in another state.
    """
    if not scanned.raw_pairs:
        return
    operations = folded.operations
    gates = operations[operations["flags"] & model.BELL_PAIR > 0]
    qubits = np.union1d(gates["a"], gates["b"])
    has_operand = np.isin(operations["a"], qubits)
    has_operand |= (operations["kind"] == model.GATE2) & np.isin(operations["b"], qubits)
    rows = np.flatnonzero(has_operand & _CHANGES_STATE[operations["kind"]])
    folded_rows, paulis, signs = operations[rows].tolist(), CONJUGATED_PAULI, CONJUGATED_SIGN
    # A qubit's stabilizer: a Pauli, and whether its sign is negative.
    states: dict[int, tuple[int, bool]] = {}
    for row in blocks.expand_blocks(scanned, folded.instructions[rows]):
        kind, code, _, flags, a, b, _ = folded_rows[row]
        if flags & model.BELL_PAIR:
            for qubit, (state, name) in zip((a, b), _STATE_NAMES.items(), strict=True):
                if states.get(qubit, (model.PAULI_Z, False)) != state:
                    raise scanned.build_error(
                        folded.instructions[rows[row]],
                        f"a raw pair needs qubit {qubit} fresh and in {name}, as after RX {a} and "
                        f"R {b}, with only noise or single-qubit gates since its reset",
                    )
        if kind == model.GATE1:
            pauli, is_negative = states.get(a, (model.PAULI_Z, False))
            states[a] = int(paulis[code, pauli]), is_negative != bool(signs[code, pauli])
        else:
            states[a] = (code, False) if kind == model.RESET else _USED
            states[b if kind == model.GATE2 else a] = states[a]
