"""The gates and pragmas that Amazon Braket's and pytket's OpenQASM use without defining them."""

import re
from collections.abc import Callable
from math import pi, sqrt
from typing import Any

import numpy as np
from qiskit import qasm2
from qiskit.circuit import library

from qpunet.simulation.circuit.importers.qasm_size import list_defined_gates
from qpunet.simulation.circuit.importers.qiskit_circuits import PauliChannel
from qpunet.simulation.circuit.text import build_line_error

_Constructors = dict[str, tuple[int, int, Callable[..., Any]]]
"""By name: the number of parameters, the number of qubits, and what builds the operation."""


def _build_gpi_matrix(phase: float) -> Any:
    return 1j * library.RGate(pi, phase).to_matrix()


def _build_ms_gate(first_phase: float, second_phase: float, angle: float) -> Any:
    first, second = map(_build_gpi_matrix, (first_phase, second_phase))
    matrix = np.cos(angle / 2) * np.eye(4) - 1j * np.sin(angle / 2) * np.kron(second, first)
    return library.UnitaryGate(matrix)


def _build_phase_gate(angle: float, states: list[int], is_swapped: bool = False) -> Any:
    """Shift the phase of the two-qubit basis `states`, whose low bit is the first qubit."""
    matrix = np.diag(np.exp(1j * angle * np.isin(range(4), states)))
    return library.UnitaryGate(matrix[[0, 2, 1, 3]] if is_swapped else matrix)


def _build_interaction_gate(xx: float, yy: float, zz: float) -> Any:
    factors = library.RXXGate(xx), library.RYYGate(yy), library.RZZGate(zz)
    return library.UnitaryGate(np.linalg.multi_dot([gate.to_matrix() for gate in factors]))


_STANDARD_GATES: _Constructors = {
    gate.name: (gate.num_params, gate.num_qubits, gate.constructor)
    for gate in qasm2.LEGACY_CUSTOM_INSTRUCTIONS
    if gate.name != "delay"
}
BRAKET_GATES: _Constructors = _STANDARD_GATES | {
    "i": (0, 1, library.IGate),
    "si": (0, 1, library.SdgGate),
    "ti": (0, 1, library.TdgGate),
    "v": (0, 1, library.SXGate),
    "vi": (0, 1, library.SXdgGate),
    "phaseshift": (1, 1, library.PhaseGate),
    "prx": (2, 1, library.RGate),
    "gpi": (1, 1, lambda phase: library.UnitaryGate(_build_gpi_matrix(phase), f"gpi({phase})")),
    "gpi2": (1, 1, lambda phase: library.RGate(pi / 2, phase)),
    "cnot": (0, 2, library.CXGate),
    "cv": (0, 2, library.CSXGate),
    "ecr": (0, 2, library.ECRGate),
    "iswap": (0, 2, library.iSwapGate),
    "pswap": (1, 2, lambda angle: _build_phase_gate(angle, [1, 2], is_swapped=True)),
    "cphaseshift": (1, 2, library.CPhaseGate),
    "cphaseshift00": (1, 2, lambda angle: _build_phase_gate(angle, [0])),
    "cphaseshift01": (1, 2, lambda angle: _build_phase_gate(angle, [2])),
    "cphaseshift10": (1, 2, lambda angle: _build_phase_gate(angle, [1])),
    "xx": (1, 2, library.RXXGate),
    "yy": (1, 2, library.RYYGate),
    "zz": (1, 2, library.RZZGate),
    "xy": (1, 2, lambda angle: library.XXPlusYYGate(-angle)),
    "ms": (3, 2, _build_ms_gate),
    "ccnot": (0, 3, library.CCXGate),
}
_BRAKET_CHANNELS: _Constructors = {
    "bit_flip": (1, 1, lambda p: PauliChannel([0, p, 0, 0])),
    "phase_flip": (1, 1, lambda p: PauliChannel([0, 0, p, 0])),
    "phase_damping": (1, 1, lambda gamma: PauliChannel([0, 0, (1 - sqrt(1 - gamma)) / 2, 0])),
    "pauli_channel": (3, 1, lambda x, y, z: PauliChannel([0, x, z, y])),
    "depolarizing": (1, 1, lambda p: PauliChannel([0, *[p / 3] * 3])),
    "two_qubit_depolarizing": (1, 2, lambda p: PauliChannel([0, *[p / 15] * 15])),
    "two_qubit_dephasing": (1, 2, lambda p: PauliChannel(p / 3 * np.isin(range(16), [2, 8, 10]))),
}
BRAKET_GATES |= _BRAKET_CHANNELS

# Qiskit's parser of version 2 refuses names with a capital initial, so these get a prefix.
_QUANTINUUM_NAME = re.compile(rb"\b(?=(?:Rz|U1q|ZZ|RZZ|Rxxyyzz)\b)")
QUANTINUUM_GATES: _Constructors = _STANDARD_GATES | {
    "hqs_Rz": (1, 1, library.RZGate),
    "hqs_U1q": (2, 1, library.RGate),
    "hqs_ZZ": (0, 2, lambda: library.RZZGate(pi / 2)),
    "hqs_RZZ": (1, 2, library.RZZGate),
    "hqs_Rxxyyzz": (3, 2, _build_interaction_gate),
    "cs": (0, 2, library.CSGate),
    "csdg": (0, 2, library.CSdgGate),
}

_BRAKET_PRAGMA = re.compile(rb"#pragma[ \t]+braket[ \t]+(\w+)[ \t]*((\w*).*)")
_APPLIED_NAME = re.compile(
    rb"(?:^|@[\w.]+\n|[;{}@)\]]|\belse\b)\s*+(?=(\w++)(?:\s*+\(|\s++[^=\[]))"
)


def list_implied_gates(constructors: _Constructors, code: bytes) -> list[Any]:
    """Return a `CustomInstruction` for each gate that `code` applies but does not define.

    The other names of `constructors` stay free for registers and variables.
    """
    names = {name.decode() for name in set(_APPLIED_NAME.findall(code))}
    return [
        qasm2.CustomInstruction(name, *constructors[name], builtin=True)
        for name in sorted(names.intersection(constructors).difference(list_defined_gates(code)))
    ]


def rewrite_braket_pragmas(code: bytes) -> bytes:
    """Return `code` with its noise pragmas as statements. Every line keeps its number."""

    def rewrite_pragma(match: re.Match[bytes]) -> bytes:
        if match[1] == b"verbatim":
            return b""
        if match[1] == b"noise" and match[3].decode() in _BRAKET_CHANNELS:
            return match[2].replace(b"/", b"*1.0/") + b";"  # A probability of 1/10 is not 0.
        problem = (
            "result types are not supported; measure the qubits instead"
            if match[1] == b"result"
            else f"expected the pragma verbatim, or noise with one of {', '.join(_BRAKET_CHANNELS)}"
        )
        raise build_line_error(code, code.count(b"\n", 0, match.start()) + 1, problem)

    return _BRAKET_PRAGMA.sub(rewrite_pragma, code)


def rewrite_quantinuum_names(code: bytes) -> bytes:
    """Return `code` with the names of `QUANTINUUM_GATES`, and one meaning in versions 2 and 3."""
    return _QUANTINUUM_NAME.sub(b"hqs_", code).replace(b"/", b"*1.0/")
