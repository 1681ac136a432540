"""OpenQASM text to Stim text, through Qiskit's parsers. Needs the `qiskit` extra."""

import bisect
import contextlib
import functools
import re
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from qiskit import qasm2

from qpunet.simulation.circuit.importers import qasm_dialects
from qpunet.simulation.circuit.importers.errors import LocatedError
from qpunet.simulation.circuit.importers.qasm_size import list_defined_gates, list_statement_ends
from qpunet.simulation.circuit.importers.qiskit_circuits import convert_qiskit_circuit
from qpunet.support.errors import InvalidInputError

_VERSION_2_SPELLINGS = (
    (rb"\bOPENQASM\s+3(\.[0-9]+)?", rb"OPENQASM 2.0"),
    (rb'"stdgates\.inc"', rb'"qelib1.inc"'),
    (rb"\b_", rb"u_"),
    (rb"\b(qu)?bit\s+(\w+)\s*;", rb"\1bit[1] \2;"),
    (rb"\bqubit\s*(\[\s*[0-9]+\s*\])\s*(\w+)", rb"qreg \2\1"),
    (rb"\bbit\s*(\[\s*[0-9]+\s*\])\s*(\w+)", rb"creg \2\1"),
    (rb"\b(\w++(?:\[[0-9]+\])?)\s*=\s*measure\s+([^;]*+)", rb"measure \2 -> \1"),
)
_REGISTER_NAME = re.compile(rb"\b[cq]reg\s++(\w++)")
_QUANTINUUM_INCLUDE = re.compile(rb'include[ \t]*"hqslib1(?:_dev)?\.inc"[ \t]*;')
_VERSION_DEPENDENT_OPERATOR = re.compile(rb"\^|[0-9)]\s*+/")
"""In version 3, `^` is not a power, and a division of integers rounds."""


class _Program(NamedTuple):
    """A `QuantumCircuit`, and a function from an instruction's index to its source line."""

    circuit: Any
    find_line: Callable[[int], int]


def _parse_version_2(
    text: str, code: bytes, source: str, implied_gates: Sequence[Any] = ()
) -> _Program:
    """Parse `source`, which has the statements of `text` in the spelling of version 2.

    It may use the gates that Qiskit's exporter assumes, except the names that `code` defines.
    """
    defined_names = {*list_defined_gates(code), *(gate.name for gate in implied_gates)}
    defined_names.update(name.decode() for name in _REGISTER_NAME.findall(code))
    gates = [gate for gate in qasm2.LEGACY_CUSTOM_INSTRUCTIONS if gate.name not in defined_names]
    parse = functools.partial(
        qasm2.loads, include_path=(), custom_instructions=[*gates, *implied_gates]
    )

    def find_line(index: int) -> int:
        """The parser keeps no lines, so bisect for the first prefix that has the instruction."""
        original, data = text.encode(), source.encode()
        statement = bisect.bisect(
            list_statement_ends(data)[:-1], index, key=lambda end: len(parse(data[:end].decode()))
        )
        return original.count(b"\n", 0, list_statement_ends(original)[statement]) + 1

    return _Program(parse(source), find_line)


def _parse_version_3(
    code: bytes, implied_gates: Sequence[Any], promotes_registers: bool = False
) -> _Program:
    from qpunet.simulation.circuit.importers.qasm3_visitor import parse_version_3

    circuit, lines = parse_version_3(code, implied_gates, promotes_registers)
    return _Program(circuit, lines.__getitem__)


def _parse_standard_or_braket(text: str, code: bytes) -> _Program:
    """Try the parser of version 2 first: that of version 3 takes 5 ms for each statement."""
    gates = []
    if b'"stdgates.inc"' not in code:
        code = qasm_dialects.rewrite_braket_pragmas(code)
        text = code.decode()
        gates = qasm_dialects.list_implied_gates(qasm_dialects.BRAKET_GATES, code)
    if not _VERSION_DEPENDENT_OPERATOR.search(code):
        source = code
        for pattern, replacement in _VERSION_2_SPELLINGS:
            source = re.sub(pattern, replacement, source)
        with contextlib.suppress(qasm2.QASM2ParseError):
            return _parse_version_2(text, source, source.decode(), gates)
    return _parse_version_3(code, gates)


def _parse_quantinuum(code: bytes) -> _Program:
    """This dialect is version 2 with the conditions and assignments of version 3."""
    code = qasm_dialects.rewrite_quantinuum_names(_QUANTINUUM_INCLUDE.sub(b"", code))
    text = code.decode()
    gates = qasm_dialects.list_implied_gates(qasm_dialects.QUANTINUUM_GATES, code)
    with contextlib.suppress(qasm2.QASM2ParseError):
        return _parse_version_2(text, code, text, gates)
    code = re.sub(rb"OPENQASM[^;]*;", b"", code, count=1)
    return _parse_version_3(code, gates, promotes_registers=True)


def _describe_parser_error(error: BaseException) -> str:
    """The OpenQASM 3 parser raises an empty error, whose cause holds the unexpected token."""
    causes = error.__cause__.args if error.__cause__ else ()
    if token := getattr(causes[0], "offendingToken", None) if causes else None:
        return f"line {token.line}: unexpected {token.text!r}"
    return re.sub(
        r"^(?:L|<input>:)?([0-9]+)(?:,|:C)[0-9]+:",
        r"line \1:",
        getattr(error, "message", str(error)),
    )


def _parse_program(text: str, code: bytes) -> _Program:
    is_version_2 = re.match(rb"\s*OPENQASM\s+2", code) or b'"qelib1.inc"' in code
    try:
        if _QUANTINUUM_INCLUDE.search(code):
            return _parse_quantinuum(code)
        if is_version_2:
            return _parse_version_2(text, code, text)
        return _parse_standard_or_braket(text, code)
    except (ImportError, InvalidInputError, MemoryError):
        raise
    except Exception as error:  # The two parsers and their dependencies share no exception class.
        raise InvalidInputError(
            f"invalid OpenQASM {2 if is_version_2 else 3}: {_describe_parser_error(error)}"
        ) from error


def convert_program(text: str, code: bytes, dt_s: float | None) -> str:
    """Return the Stim text of the OpenQASM program `text`, which is `code` without its comments.

    Raises:
        InvalidInputError: `text` is malformed or not Clifford.
    """
    # Qiskit's exporters define this gate, but its circuits reserve the name for their own class.
    name, alias = "pauli_product_rotation", "pauli_product_rotation_"
    program = _parse_program(text.replace(name, alias), code.replace(name.encode(), alias.encode()))
    try:
        return convert_qiskit_circuit(program.circuit, dt_s, are_names_unique=True)
    except LocatedError as error:
        raise InvalidInputError(f"line {program.find_line(error.top_index)}, {error}") from None
