"""OpenQASM text to Qiskit circuits. Needs the `qiskit` extra."""

import contextlib
import re
from typing import Any

from qiskit import qasm2, qasm3

from qpunet.circuit.importers.qasm_size import list_defined_gates
from qpunet.errors import InvalidInputError

_VERSION_2_SPELLINGS = (
    (rb"\bOPENQASM\s+3(\.[0-9]+)?", rb"OPENQASM 2.0"),
    (rb'"stdgates\.inc"', rb'"qelib1.inc"'),
    (rb"\b_", rb"u_"),
    (rb"\b(qu)?bit\s+(\w+)\s*;", rb"\1bit[1] \2;"),
    (rb"\bqubit\s*(\[\s*[0-9]+\s*\])\s*(\w+)", rb"qreg \2\1"),
    (rb"\bbit\s*(\[\s*[0-9]+\s*\])\s*(\w+)", rb"creg \2\1"),
    (rb"\b(\w++(?:\[[0-9]+\])?)\s*=\s*measure\s+([^;]*+)", rb"measure \2 -> \1"),
)
_VERSION_DEPENDENT_OPERATOR = re.compile(rb"\^|[0-9)]\s*+/")
"""In version 3, `^` is not a power, and a division of integers rounds."""


def _parse_version_2(text: str, code: bytes) -> Any:
    """Provide the gates that Qiskit's exporter assumes, except those that `code` defines."""
    defined_names = set(list_defined_gates(code))
    gates = [gate for gate in qasm2.LEGACY_CUSTOM_INSTRUCTIONS if gate.name not in defined_names]
    return qasm2.loads(text, include_path=(), custom_instructions=gates)


def _parse_version_3(text: str, code: bytes) -> Any:
    """Try the parser of version 2 first: that of version 3 takes 5 ms for each statement."""
    if not _VERSION_DEPENDENT_OPERATOR.search(code):
        for pattern, replacement in _VERSION_2_SPELLINGS:
            code = re.sub(pattern, replacement, code)
        with contextlib.suppress(qasm2.QASM2ParseError):
            return _parse_version_2(code.decode(), code)
    return qasm3.loads(text)


def _describe_parser_error(error: BaseException) -> str:
    """The OpenQASM 3 parser raises an empty error, whose cause holds the unexpected token."""
    causes = error.__cause__.args if error.__cause__ else ()
    if token := getattr(causes[0], "offendingToken", None) if causes else None:
        return f"line {token.line}: unexpected {token.text!r}"
    return str(error).strip("'\"")


def parse_program(text: str, code: bytes) -> Any:
    """Return the `QuantumCircuit` of an OpenQASM program, which can include only standard gates.

    Args:
        code: `text` without its comments.

    Raises:
        InvalidInputError: `text` is malformed.
    """
    is_version_2 = re.match(rb"\s*OPENQASM\s+2", code) or b'"qelib1.inc"' in code
    try:
        return (_parse_version_2 if is_version_2 else _parse_version_3)(text, code)
    except (ImportError, MemoryError):
        raise
    except Exception as error:  # The two parsers and their dependencies share no exception class.
        raise InvalidInputError(
            f"invalid OpenQASM {2 if is_version_2 else 3}: {_describe_parser_error(error)}"
        ) from error
