"""Gate semantics, derived from Stim's tableaus. A Pauli is `x | z << 1`, as in `model`."""

import functools
import itertools
from typing import Any

import numpy as np
import stim

from qpunet.simulation.circuit.model import GATE1, GATE2, PAULI_NAMES, PAULI_X, PAULI_Y, PAULI_Z

GATE_DATA: dict[str, Any] = stim.gate_data()
"""Stim's description of each instruction, by canonical name."""

SINGLE_QUBIT_NAMES = (
    *PAULI_NAMES,
    *sorted(
        name
        for name, gate in GATE_DATA.items()
        if gate.is_unitary and gate.is_single_qubit_gate and name not in set(PAULI_NAMES)
    ),
)
"""The 24 single-qubit Clifford gates. The code of a Pauli gate equals that Pauli."""

SINGLE_QUBIT_CODES = {name: code for code, name in enumerate(SINGLE_QUBIT_NAMES)}

_CONJUGATES = [
    [GATE_DATA[name].tableau(stim.PauliString(pauli)) for pauli in PAULI_NAMES]
    for name in SINGLE_QUBIT_NAMES
]

CONJUGATED_PAULI = np.array(
    [[PAULI_NAMES.index("IXYZ"[image[0]]) for image in row] for row in _CONJUGATES], np.uint8
)
"""uint8, shape (24, 4): U P U^dagger without its sign, by the code of U and by P."""

CONJUGATED_SIGN = np.array([[image.sign == -1 for image in row] for row in _CONJUGATES], np.uint8)
"""uint8, shape (24, 4): 1 where U P U^dagger is the negative of `CONJUGATED_PAULI`."""

CONTROLLED_PAULI_NAMES: dict[int, str] = {
    control | target << 2: stim.gate_data(f"{PAULI_NAMES[control]}C{PAULI_NAMES[target]}").name
    for control, target in itertools.product((PAULI_Z, PAULI_X, PAULI_Y), repeat=2)
}
"""The Stim name of each `GATE2` code."""

ANTICOMMUTING_PAULI = np.array([0, PAULI_Z, PAULI_X, PAULI_X], np.uint8)
"""uint8, shape (4,): for each Pauli other than I, one that anticommutes with it."""


def _find_single_qubit_code(tableau: Any) -> int:
    """Return the code of the single-qubit gate whose `stim.Tableau` is `tableau`."""
    return [GATE_DATA[name].tableau for name in SINGLE_QUBIT_NAMES].index(tableau)


def _factor_tableau(tableau: Any) -> list[tuple[int, int, int, int]] | None:
    """Return a two-qubit `tableau` as `GATE1` operations, or None if it is no tensor product."""
    factors = []
    for qubit in range(2):
        images = tableau.x_output(qubit), tableau.z_output(qubit)
        if any(image[1 - qubit] for image in images):
            return None
        x_image, z_image = (image.sign * stim.PauliString([image[qubit]]) for image in images)
        factor = stim.Tableau.from_conjugated_generators(xs=[x_image], zs=[z_image])
        if code := _find_single_qubit_code(factor):
            factors.append((GATE1, code, qubit, -1))
    return factors


def decompose_two_qubit_tableau(tableau: Any) -> list[tuple[int, int, int, int]]:
    """Return (kind, code, a, b) of the operations on qubits 0 and 1 that equal a `stim.Tableau`.

    The result is exact up to a global phase. It has the fewest `GATE2` operations, and then the
    fewest `GATE1` operations, which come last.
    """
    for gate_count in itertools.count():
        candidates = []
        for codes in itertools.product(CONTROLLED_PAULI_NAMES, repeat=gate_count):
            remainder = tableau
            for code in codes:  # A controlled Pauli is its own inverse.
                remainder = GATE_DATA[CONTROLLED_PAULI_NAMES[code]].tableau.then(remainder)
            if (factors := _factor_tableau(remainder)) is not None:
                candidates.append([(GATE2, code, 0, 1) for code in codes] + factors)
        if candidates:
            break
    return min(candidates, key=len)


@functools.cache
def decompose_two_qubit_gate(name: str) -> list[tuple[int, int, int, int]]:
    """Return `decompose_two_qubit_tableau` of Stim's gate `name`."""
    return decompose_two_qubit_tableau(GATE_DATA[name].tableau)
