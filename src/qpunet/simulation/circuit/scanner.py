"""Stim text to arrays of instructions and targets, with `REPEAT` blocks still folded.

Stim checks the syntax. The arrays are read from the text itself, because Stim's Python interface
costs an object per target and keeps no line numbers. See journal/circuit-parser.md.
"""

import difflib
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
import stim

from qpunet.simulation.circuit import limits
from qpunet.simulation.circuit.gates import GATE_DATA
from qpunet.simulation.circuit.model import PAULI_X, PAULI_Y, PAULI_Z
from qpunet.simulation.circuit.text import (
    BLOCK_DELIMITER,
    TAG_PATTERN,
    build_line_error,
    check_text_size,
    normalize_circuit_text,
    parse_arguments,
    split_chunks,
)
from qpunet.simulation.circuit.waits import GATE_PART_TAG, is_bell_pair_tag, parse_wait_tag
from qpunet.spec.text_files import decode_lines
from qpunet.support.arrays import Array
from qpunet.support.errors import InvalidInputError

GATE_NAMES = tuple(GATE_DATA)

INSTRUCTION = np.dtype([("gate", "i4"), ("arguments", "i4"), ("line", "i4")])
"""`gate` indexes `GATE_NAMES`, `arguments` indexes `ScannedText.arguments`, `line` starts at 1."""

TARGET = np.dtype(
    [("instruction", "i4"), ("value", "i4"), ("type", "u1"), ("inverted", "?"), ("joined", "?")],
    align=True,
)
"""`type` is a Pauli or one of the constants below. `joined` is set after a `*` combiner."""

QUBIT_TARGET, RECORD_TARGET, SWEEP_TARGET = 0, 4, 5

WITHOUT_EFFECT = ("TICK", "QUBIT_COORDS", "SHIFT_COORDS", "I_ERROR", "II_ERROR", "II")

_USES_QUBITS = ~np.isin(GATE_NAMES, [*WITHOUT_EFFECT, "MPAD"])
_IS_IDENTITY = np.isin(GATE_NAMES, ["I", "II", "I_ERROR", "II_ERROR", "TICK"])
_GATE_INDICES = {
    alias.lower(): index for index, gate in enumerate(GATE_DATA.values()) for alias in gate.aliases
}
_IGNORES_ARGUMENTS = np.isin(
    GATE_NAMES, ["DETECTOR", "QUBIT_COORDS", "SHIFT_COORDS", "I_ERROR", "II_ERROR"]
)
_TYPE_BY_PREFIX = np.zeros(256, np.uint8)
_TYPE_BY_PREFIX[list(b"xyz-[")] = PAULI_X, PAULI_Y, PAULI_Z, RECORD_TARGET, SWEEP_TARGET
_KEEP_DIGITS = bytes(byte if byte in b"0123456789" else ord(" ") for byte in range(256))

_LINE = re.compile(
    rf"^((?>(?:[ \t]*+(?:\}}|repeat{TAG_PATTERN}[ \t]++[0-9]{{1,19}}[ \t]*+\{{))*))[ \t]*+"
    rf"([a-z][a-z0-9_]*+(?={TAG_PATTERN}(?![\[a-z0-9_]))|)((?>(?<=\w){TAG_PATTERN}|))"
    r"((?>\([^)\n]*+\)|))([^#\n]*+).*+",
    re.MULTILINE | re.IGNORECASE | re.ASCII,
)
"""Block delimiters, name, tag, parenthesized arguments and targets. It matches every line."""
_NON_CLIFFORD_NAME = re.compile(
    r"(c*t|sqrt_t|c+s|csx|c+h|cc+[xyz]|ccnot|cswap|toffoli|fredkin|c*r_?[xyz]{1,2}|c*u[123]?"
    r"|c*p|c*phase|sqrt_i?swap)(_dag|dg)?"
)


class BlockDelimiter(NamedTuple):
    """The start of a `REPEAT` block, or its end if `repeat_count` is 0, before an instruction."""

    instruction: int
    repeat_count: int
    line: int


@dataclass(frozen=True)
class ScannedText:
    """A syntactically valid circuit.

    Attributes:
        text: the source, with `\\n` line ends.
        instructions: `INSTRUCTION`, in text order.
        targets: `TARGET`, in text order.
        arguments: the distinct argument lists. Entry 0 is empty.
        delimiters: balanced, in text order.
        waits: the `parse_wait_tag` of each `I` instruction that has one, by instruction.
        gate_parts: the instructions with `GATE_PART_TAG`.
        raw_pairs: the instructions with the tag `[bell_pair]`.
    """

    text: bytes
    instructions: Array
    targets: Array
    arguments: list[tuple[float, ...]]
    delimiters: list[BlockDelimiter]
    waits: dict[int, tuple[int, float]]
    gate_parts: list[int]
    raw_pairs: list[int]

    def build_error(self, instruction: int, problem: str) -> InvalidInputError:
        """Return an error that quotes the line of the instruction with index `instruction`."""
        return build_line_error(self.text, int(self.instructions["line"][instruction]), problem)


def split_columns(text: str) -> list[list[str]]:
    """Return the block delimiters, names, tags, arguments and targets of all lines.

    `findall` would build a tuple per line, which keeps the garbage collector busy.
    """
    parts = _LINE.split(text)
    return [parts[column :: _LINE.groups + 1] for column in range(1, _LINE.groups + 1)]


def iterate_lines(text: bytes) -> Iterator[tuple[str, ...]]:
    """Yield the `split_columns` of each line of valid, normalized `text`."""
    for chunk in split_chunks(text):
        yield from zip(*split_columns(chunk.decode()), strict=True)


def _is_printable_ascii(source: str) -> bool:
    """Stim skips some control characters and stops at others, so they never reach it."""
    return source.isascii() and source.replace("\n", "").replace("\t", "").isprintable()


def parse_with_stim(text: str) -> Any:
    """Return the `stim.Circuit` of `text`. All text that can have a tag reaches Stim this way.

    Without a final line end, Stim 1.16 allocates memory without bound on an unclosed tag.
    """
    return stim.Circuit(text + "\n")


def _find_stim_error(source: str) -> str | None:
    try:
        parse_with_stim(source)
    except (ValueError, IndexError) as error:
        return " ".join(str(error).split())[:200]
    return None


def _describe_syntax_error(name: str, arguments: str, targets: str) -> str | None:
    is_known = name in _GATE_INDICES
    if _NON_CLIFFORD_NAME.fullmatch(name) and (arguments or not is_known):
        return f"{name.upper()}{arguments[:40]} is a non-Clifford gate or a rotation; " + (
            "only Stim's named Clifford gates can be simulated"
        )
    if name and not is_known:
        nearest = difflib.get_close_matches(name[:40], _GATE_INDICES, n=1)
        suggestion = f"; did you mean {nearest[0].upper()}?" if nearest else ""
        return f"{name[:40].upper()} is not a Stim instruction{suggestion}"
    if not name and (arguments + targets).strip(" \t"):
        return "expected the name of a Stim instruction, with at most one [tag]"
    if not _is_printable_ascii(arguments + targets):
        return "a character outside printable ASCII is valid only in a comment or a tag"
    return _find_stim_error(name + arguments + targets)


def _scan_targets(lines: Sequence[str], first_instruction: int) -> Array:
    """Return the `TARGET` array of valid, lower-case target lists, one per instruction."""
    text = (" " + "\n".join(lines)).encode()
    data, digits = np.frombuffer(text, np.uint8), text.translate(_KEEP_DIGITS)
    is_digit = data - np.uint8(ord("0")) < 10
    starts = np.flatnonzero(is_digit[1:] & ~is_digit[:-1]) + 1
    targets = np.zeros(len(starts), TARGET)
    if len(starts):
        line_ends = np.flatnonzero(data == ord("\n"))
        targets["instruction"] = first_instruction + np.searchsorted(line_ends, starts)
        targets["value"] = np.fromstring(digits, np.int32, sep=" ")
        targets["type"] = _TYPE_BY_PREFIX[data[starts - 1]]
        targets["inverted"][np.searchsorted(starts, np.flatnonzero(data == ord("!")))] = True
        targets["joined"][np.searchsorted(starts, np.flatnonzero(data == ord("*")))] = True
    return targets


class _Scanner:
    """Accumulates the arrays of consecutive, lower-case chunks of `text`."""

    def __init__(self, text: bytes) -> None:
        self.text = text
        self.instructions: list[Array] = []
        self.targets: list[Array] = []
        self.argument_indices = {"": 0}
        self.delimiters: list[BlockDelimiter] = []
        self.waits: dict[int, tuple[int, float]] = {}
        self.gate_parts: list[int] = []
        self.raw_pairs: list[int] = []
        self.open_block_lines: list[int] = []
        self.next_line = 1
        self.instruction_count = 0
        self.qubit_flags = np.zeros((2, 0), np.bool_)

    def scan_chunk(self, chunk: str) -> None:
        delimiters, names, tags, arguments, targets = split_columns(chunk)
        self._check_syntax(names, arguments, targets)
        gates = np.array([_GATE_INDICES.get(name, -1) for name in names])
        rows = np.flatnonzero(gates >= 0)
        for row in np.flatnonzero(list(map(bool, delimiters))).tolist():
            instruction = self.instruction_count + int(rows.searchsorted(row))
            self._scan_delimiters(delimiters[row], instruction, self.next_line + row)

        instructions = np.zeros(len(rows), INSTRUCTION)
        instructions["gate"] = gates[rows]
        instructions["line"] = self.next_line + rows
        uses_arguments = ~_IGNORES_ARGUMENTS[gates[rows]]
        indices = self.argument_indices
        instructions["arguments"][uses_arguments] = [
            indices.setdefault(arguments[row], len(indices))
            for row in rows[uses_arguments].tolist()
        ]
        self.instructions.append(instructions)
        for index in np.flatnonzero(_IS_IDENTITY[gates[rows]]).tolist():
            if tag := tags[row := int(rows[index])]:
                self._scan_wait(names[row], tag, self.instruction_count + index, row)
        for index, row in enumerate(rows.tolist(), self.instruction_count):
            if tags[row] == GATE_PART_TAG:
                self.gate_parts.append(index)
            elif tags[row] and is_bell_pair_tag(tags[row]):
                self.raw_pairs.append(index)
        target_lists = [targets[row] for row in rows.tolist()]
        scanned = _scan_targets(target_lists, self.instruction_count)
        self.targets.append(scanned)
        self._count_qubits(scanned, gates[rows][scanned["instruction"] - self.instruction_count])
        self.next_line += len(names)
        self.instruction_count += len(rows)

    def _scan_wait(self, name: str, tag: str, instruction: int, row: int) -> None:
        try:
            wait = parse_wait_tag(tag)
            if wait and name != "i":
                raise ValueError(f"only I takes a delay or barrier tag, as in I{tag} 0 1")
        except ValueError as error:
            raise build_line_error(self.text, self.next_line + row, str(error)) from error
        if wait:
            self.waits[instruction] = wait

    def _count_qubits(self, targets: Array, gates: Array) -> None:
        """Check the limits on qubits after each chunk. `gates` has the gate of each target."""
        is_qubit = targets["type"] < RECORD_TARGET
        qubits = targets["value"][is_qubit]
        if (missing_count := int(qubits.max(initial=0)) + 1 - self.qubit_flags.shape[1]) > 0:
            self.qubit_flags = np.pad(self.qubit_flags, ((0, 0), (0, missing_count)))
        is_used, is_named = self.qubit_flags
        is_used[qubits[_USES_QUBITS[gates[is_qubit]]]] = is_named[qubits] = True
        used_count, named_count = (int(np.count_nonzero(flags)) for flags in self.qubit_flags)
        limits.check_limit(used_count, limits.MAX_QUBIT_COUNT, "or more qubits")
        limits.check_limit(named_count, limits.MAX_NAMED_QUBIT_COUNT, "or more qubit indices")

    def _check_syntax(
        self, names: Sequence[str], arguments: Sequence[str], targets: Sequence[str]
    ) -> None:
        """Let Stim parse the whole chunk, and single lines only to locate an error."""
        source = "\n".join(map("".join, zip(names, arguments, targets, strict=True)))
        if _is_printable_ascii(source) and _find_stim_error(source) is None:
            return
        for row, line in enumerate(zip(names, arguments, targets, strict=True)):
            if problem := _describe_syntax_error(*line):
                raise build_line_error(self.text, self.next_line + row, problem)

    def _scan_delimiters(self, source: str, instruction: int, line: int) -> None:
        for match in BLOCK_DELIMITER.finditer(source):
            if match[1] is None:
                if not self.open_block_lines:
                    raise build_line_error(self.text, line, "'}' closes no REPEAT block")
                self.open_block_lines.pop()
            elif int(match[1]) == 0:
                raise build_line_error(self.text, line, "the REPEAT count must be at least 1")
            else:
                self.open_block_lines.append(line)
            self.delimiters.append(BlockDelimiter(instruction, int(match[1] or 0), line))

    def build_result(self) -> ScannedText:
        if self.open_block_lines:
            problem = "the REPEAT block has no closing '}'"
            raise build_line_error(self.text, self.open_block_lines[-1], problem)
        arguments = [
            tuple(parse_arguments(source[1:-1])) if source else ()
            for source in self.argument_indices
        ]
        instructions, targets = np.concatenate(self.instructions), np.concatenate(self.targets)
        return ScannedText(
            self.text,
            instructions,
            targets,
            arguments,
            self.delimiters,
            self.waits,
            self.gate_parts,
            self.raw_pairs,
        )


def scan_text(text: str | bytes) -> ScannedText:
    """Scan Stim `text` in any letter case, with any line ends and an optional byte-order mark.

    Raises:
        InvalidInputError: the syntax is invalid, or the text exceeds a limit.
    """
    text = normalize_circuit_text(text)
    check_text_size(text)
    scanner = _Scanner(text)
    for chunk in split_chunks(text):
        scanner.scan_chunk(decode_lines(chunk.lower(), scanner.next_line))
    return scanner.build_result()
