"""Measures an OpenQASM program before Qiskit is loaded, which expands it while it parses.

Each pattern starts with fixed characters, which `re` finds many times faster than a word boundary.
"""

import re

from qpunet.simulation.circuit import limits
from qpunet.simulation.circuit.importers.errors import check_operation_count
from qpunet.simulation.circuit.text import build_line_error
from qpunet.support.errors import InvalidInputError

_NAME = rb"[\w\x80-\xff]++"
_INTEGER = rb"\s*+(-?[0-9]{1,30})\s*+"
_COMMENT = re.compile(rb"/(?:/.*|\*(?s:.*?)(?:\*/|(?P<end_of_file>\Z)))")
_COMMENT_OR_DIRECTIVE = re.compile(
    _COMMENT.pattern
    + rb"|@(?P<annotation>[A-Za-z_\x80-\xff][\w.\x80-\xff]*).*"
    + rb"|pragma(?<![\w\x80-\xff]pragma)(?![\w\x80-\xff])(?P<pragma>.*)"
)
"""An annotation or a pragma ends with its line, also if it contains `/*`."""
_GATE_DEFINITION = re.compile(rb"gate(?<!\wgate)\s+(%b)[^{};]*+\{([^{}]*+)" % _NAME)
_REGISTERS = (
    re.compile(rb"reg(?<=\b[qc]reg)\s+(?P<name>%b)\s*\[\s*(?P<size>[0-9]{1,30})" % _NAME),
    re.compile(
        rb"bit(?:(?<=\bbit)|(?<=\bqubit))\s*\[\s*(?P<size>[0-9]{1,30})\s*\]?\s*(?P<name>(?:%b)?)"
        % _NAME
    ),
)
_LOOP_RANGE = re.compile(rb"in(?<=\sin)\s*+\[%b:(?:%b:)?%b\]" % (_INTEGER, _INTEGER, _INTEGER))
_UNINDEXED_OPERAND_END = re.compile(rb"[,;](?<!\][,;])")
_WHOLE_OPERAND = re.compile(rb"(?<![\w\x80-\xff])(%b)\s*+(?:,|->|$)" % _NAME)


def list_defined_gates(code: bytes) -> list[str]:
    """Return the names of the gates that `code`, which has no comments, defines."""
    return [name.decode() for name, _ in _GATE_DEFINITION.findall(code)]


def check_bit_count(count: int) -> None:
    """Raise `InvalidInputError` if a program may not declare `count` qubits and bits."""
    limits.check_limit(count, limits.MAX_IMPORTED_BIT_COUNT, "or more declared qubits and bits")


def list_statement_ends(text: bytes) -> list[int]:
    """Return the offset after each semicolon outside comments and gate definitions."""
    for pattern in (_COMMENT, _GATE_DEFINITION):
        text = pattern.sub(lambda match: b" " * len(match[0]), text)
    return [match.end() for match in re.finditer(b";", text)]


def _measure_registers(code: bytes) -> dict[bytes, int]:
    sizes, bit_count = {}, 0
    for pattern in _REGISTERS:
        for declaration in pattern.finditer(code):
            sizes[declaration["name"]] = size = int(declaration["size"])
            bit_count += size
            check_bit_count(bit_count)
    return sizes


def _check_definitions(code: bytes) -> None:
    sizes: dict[bytes, int] = {}
    for name, body in map(re.Match.groups, _GATE_DEFINITION.finditer(code)):
        sizes[name] = body.count(b";") + sum(sizes.get(word, 0) for word in re.findall(_NAME, body))
        check_operation_count(sizes[name])


def _check_loops(code: bytes) -> None:
    for loop in _LOOP_RANGE.finditer(code):
        first, step, last = map(int, loop.groups(b"1"))
        check_operation_count((last - first) // (step or 1) + 1)


def _check_broadcasts(code: bytes, register_sizes: dict[bytes, int]) -> None:
    """A gate on a whole register is one operation for each of its qubits."""
    statement_count = code.count(b";")
    largest_size = max(register_sizes.values(), default=1)
    if statement_count * largest_size <= limits.MAX_IMPORTED_OPERATION_COUNT:
        return
    code, operation_count, end = _GATE_DEFINITION.sub(b"", code) + b";", statement_count, 0
    while match := _UNINDEXED_OPERAND_END.search(code, end):
        start, end = code.rfind(b";", 0, match.start()) + 1, code.find(b";", match.start()) + 1
        operands = _WHOLE_OPERAND.findall(code, start, end - 1)
        operation_count += max((register_sizes.get(name, 1) for name in operands), default=1) - 1
        check_operation_count(operation_count)


def _remove_comment(comment: re.Match[bytes]) -> bytes:
    """Return whitespace with the line breaks of `comment`, which must be terminated.

    An annotation loses its payload, which has no effect, and a pragma loses its comments.
    """
    if comment["annotation"]:
        return b"@" + comment["annotation"]
    if comment["pragma"] is not None:
        return b"pragma" + _COMMENT.sub(b" ", comment["pragma"])
    if comment["end_of_file"] is not None:
        line = comment.string.count(b"\n", 0, comment.start()) + 1
        raise build_line_error(comment.string, line, "the comment '/*' has no closing '*/'")
    return b" " + b"\n" * comment[0].count(b"\n")


def check_program_size(text: bytes) -> bytes:
    """Return `text` without comments, or raise `InvalidInputError` if it is empty or too large."""
    limits.check_limit(text.count(b";"), limits.MAX_IMPORTED_OPERATION_COUNT, "statements")
    code = _COMMENT_OR_DIRECTIVE.sub(_remove_comment, text)
    if not code or code.isspace():
        raise InvalidInputError("the OpenQASM program has no statements")
    _check_broadcasts(code, _measure_registers(code))
    _check_definitions(code)
    _check_loops(code)
    return code
