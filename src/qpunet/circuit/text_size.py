"""Measures Stim text without parsing it, so that an oversized circuit is refused at once.

A bit set is a uint64 array with bit i for byte i of a chunk. One addition carries across a whole
comment or tag, so no Python runs per line. See journal/circuit-parser.md.
"""

import re

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit import limits
from qpunet.circuit.text import quote_line, split_chunks
from qpunet.errors import InvalidInputError

_REPEAT_COUNT = re.compile(rb"([0-9]{1,19})[ \t]*+\{")
_SYMBOLS = b"\n[]#()*{}"
_HEADER_WORD_COUNT = 2
"""The words `REPEAT` and its count are not executed."""


def _pack_bits(mask: Array) -> Array:
    return np.packbits(mask, bitorder="little").view(np.uint64)


def _unpack_bits(bits: Array) -> bytes:
    return np.unpackbits(bits.view(np.uint8), bitorder="little").tobytes()


def _count_bits(bits: Array) -> int:
    return int(np.bitwise_count(bits).sum())


def _extend_spans(starts: Array, ends: Array) -> Array:
    """Return the bits from each of `starts` through the next of `ends`."""
    if not starts.any():
        return starts
    passable = ~ends
    sums = starts + passable
    # A carry enters an element from the last earlier one that is not all ones.
    sources = np.maximum.accumulate(np.where(~sums, np.arange(len(sums)), 0))
    sums[1:] += (sums < starts)[sources[:-1]]
    spans: Array = (sums ^ passable) | starts
    return spans


def _classify_bytes(chunk: bytes) -> tuple[Array, Array, Array]:
    """Return the bit sets of line ends, of word starts and of braces.

    A word is an instruction's name or a target. Comments, tags and arguments have neither.
    """
    data = np.frombuffer(chunk + b" " * (64 - len(chunk) % 64), np.uint8)
    empty = np.zeros(len(data) // 64, np.uint64)
    bits = {chr(byte): _pack_bits(data == byte) if byte in chunk else empty for byte in _SYMBOLS}
    line_ends, braces = bits["\n"], bits["{"] | bits["}"]
    tags = _extend_spans(bits["["], bits["]"] | line_ends)
    comments = _extend_spans(bits["#"] & ~tags, line_ends)
    arguments = _extend_spans(bits["("] & ~tags, bits[")"] | line_ends)
    code = ~(tags | comments | arguments)
    words = _pack_bits(data > ord(" ")) & ~(bits["*"] | braces)
    follows_word = words << 1 | np.roll(words, 1) >> 63
    return line_ends, words & ~follows_word & code, braces & code


class _SizeCounter:
    """Adds up consecutive chunks. It passes over malformed text, which the scanner describes."""

    def __init__(self) -> None:
        self.line_count = 0
        self.brace_count = 0
        self.expanded_size = 0
        self.open_blocks: list[tuple[int, bytes, int, int]] = []
        """Each block's total iterations, its chunk, the lines before that and its offset in it."""

    def add_chunk(self, chunk: bytes) -> None:
        line_ends, word_starts, braces = _classify_bytes(chunk)
        if braces.any():
            self._add_blocks(chunk, _unpack_bits(word_starts), _unpack_bits(braces))
        else:
            self._add_words(_count_bits(word_starts))
        self.line_count += _count_bits(line_ends)
        limits.check_limit(self.line_count, limits.MAX_LINE_COUNT, "or more lines")
        self.line_count += 1

    def _add_blocks(self, chunk: bytes, is_word_start: bytes, is_brace: bytes) -> None:
        start = 0
        while (end := is_brace.find(1, start)) >= 0:
            self.brace_count += 1
            limits.check_limit(self.brace_count // 2, limits.MAX_BLOCK_COUNT, "or more blocks")
            word_count = is_word_start.count(1, start, end)
            if chunk[end] == ord("}"):
                self._add_words(word_count)
                del self.open_blocks[-1:]
            else:
                self._add_words(max(word_count - _HEADER_WORD_COUNT, 0))
                count = _REPEAT_COUNT.match(chunk, max(is_word_start.rfind(1, start, end), start))
                self._open_block(int(count[1]) if count else 1, chunk, end)
            start = end + 1
        self._add_words(is_word_start.count(1, start))

    def _get_iteration_count(self) -> int:
        return self.open_blocks[-1][0] if self.open_blocks else 1

    def _open_block(self, repeat_count: int, chunk: bytes, offset: int) -> None:
        iteration_count = repeat_count * self._get_iteration_count()
        self.open_blocks.append((iteration_count, chunk, self.line_count, offset))
        if len(self.open_blocks) > limits.MAX_REPEAT_DEPTH:
            raise self._build_error(limits.NESTING_PROBLEM)
        self._add_words(1)

    def _add_words(self, word_count: int) -> None:
        self.expanded_size += word_count * self._get_iteration_count()
        if self.expanded_size > limits.MAX_EXPANDED_SIZE:
            raise self._build_error(
                f"the circuit expands to {self.expanded_size:,} or more instructions and targets; "
                f"the limit is {limits.MAX_EXPANDED_SIZE:,}"
            )

    def _build_error(self, problem: str) -> InvalidInputError:
        """Quote the header of the innermost open block, if there is one."""
        if not self.open_blocks:
            return InvalidInputError(problem)
        _, chunk, earlier_line_count, offset = self.open_blocks[-1]
        line = earlier_line_count + chunk.count(b"\n", 0, offset) + 1
        return InvalidInputError(f"line {line}, {quote_line(chunk, offset)}: {problem}")


def check_text_size(text: bytes) -> None:
    """Raise `InvalidInputError` if normalized `text` exceeds a limit on lines, blocks or size."""
    counter = _SizeCounter()
    for chunk in split_chunks(text):
        counter.add_chunk(chunk)
