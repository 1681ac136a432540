"""Circuit text as UTF-8 bytes.

A `str` takes four bytes a character once it holds one emoji, so only chunks are ever decoded.
"""

import re
from collections.abc import Iterator, Sequence

import numpy as np

from qpunet.simulation.circuit import limits
from qpunet.spec.text_files import normalize_text
from qpunet.support.errors import InvalidInputError

_CHUNK_SIZE = 1 << 18
_MAX_QUOTED_LENGTH = 60

# Groups are atomic rather than possessive: before Python 3.11.5, a possessive group that fails
# partway leaves the position corrupt, and `split` then allocates without end.
TAG_PATTERN = r"(?>\[[^\]\n]*+\]|)"
BLOCK_DELIMITER = re.compile(rf"\}}|repeat{TAG_PATTERN}[ \t]++([0-9]{{1,19}})[ \t]*+\{{")
_ANNOTATIONS = [*map(re.compile, (rb"\[(?<!rec\[)[^\]\n]*+\]?", rb"#.*+", rb"\([^)\n]*+"))]
"""Tags, comments and arguments. A pattern that starts with a literal is searched 3 times faster."""


def normalize_circuit_text(text: str | bytes) -> bytes:
    """Return `normalize_text` of `text`, after the checks that bound its cost."""
    text = text.encode() if isinstance(text, str) else text
    limits.check_limit(len(text), limits.MAX_TEXT_SIZE, "bytes")
    if b"\r" in text:
        limits.check_limit(text.count(b"\r"), limits.MAX_LINE_COUNT, "lines")
    return normalize_text(text)


def split_chunks(text: bytes) -> Iterator[bytes]:
    """Yield whole lines of normalized `text`, about `_CHUNK_SIZE` bytes at a time.

    The line end between two chunks is in neither.
    """
    start = 0
    while start <= len(text):
        end = text.find(b"\n", start + _CHUNK_SIZE) % (len(text) + 1)
        last_line_length = end - text.rfind(b"\n", 0, end) - 1
        limits.check_limit(last_line_length, limits.MAX_LINE_LENGTH, "bytes in one line")
        yield text[start:end]
        start = end + 1


def quote_line(text: bytes, offset: int) -> str:
    """Return the start of the line that contains `text[offset]`, for an error message."""
    start = text.rfind(b"\n", 0, offset) + 1
    content = text[start : start + 16 * _MAX_QUOTED_LENGTH].partition(b"\n")[0]
    line = content.decode(errors="replace").lstrip(" \t")
    return repr(line[:_MAX_QUOTED_LENGTH] + "..." * (len(line) > _MAX_QUOTED_LENGTH))


def build_line_error(text: bytes, line: int, problem: str) -> InvalidInputError:
    """Return an error that quotes line number `line` of normalized `text`."""
    earlier_lines = re.match(rb"(?:.*+\n){%d}+" % (line - 1), text)
    assert earlier_lines is not None
    return InvalidInputError(f"line {line}, {quote_line(text, earlier_lines.end())}: {problem}")


def parse_arguments(source: str) -> list[float]:
    """Return the values between an instruction's parentheses. Stim reads an empty one as 0."""
    return [float(value.strip() or 0) for value in source.split(",")]


def format_arguments(values: Sequence[float]) -> str:
    """Return an instruction's parenthesized arguments in full precision, or "" for none."""
    return f"({', '.join(repr(value).removesuffix('.0') for value in values)})" if values else ""


def _count_words(code: bytes) -> int:
    """Return the number of instruction names and targets in text without `_ANNOTATIONS`."""
    data = np.frombuffer(b" " + code, np.uint8)
    is_word = (data > ord(" ")) & (data != ord("*"))
    return int(np.count_nonzero(is_word[1:] > is_word[:-1]))


def _split_at_delimiters(text: bytes) -> Iterator[tuple[int, re.Match[str] | None, int]]:
    """Yield word counts, each with the block delimiter that follows, if any, and its line."""
    line = 0
    for code in split_chunks(text):
        for annotation in _ANNOTATIONS:
            code = annotation.sub(b"", code)
        start, line = 0, line + 1
        if b"{" in code or b"}" in code:
            for delimiter in BLOCK_DELIMITER.finditer(code.lower().decode("latin-1")):
                line += code.count(b"\n", start, delimiter.start())
                yield _count_words(code[start : delimiter.start()]), delimiter, line
                start = delimiter.end()
        line += code.count(b"\n", start)
        yield _count_words(code[start:]), None, line
        limits.check_limit(line - 1, limits.MAX_LINE_COUNT, "or more lines")


def check_text_size(text: bytes) -> None:
    """Raise `InvalidInputError` if normalized `text` exceeds a limit on lines, blocks or size.

    This keeps no arrays, and ignores malformed text, which the scanner describes.
    """
    expanded_size = delimiter_count = 0
    open_blocks = [(1, 0)]  # Total iterations and line. The first entry is the whole text.
    for word_count, delimiter, line in _split_at_delimiters(text):
        expanded_size += word_count * open_blocks[-1][0]
        if delimiter and expanded_size <= limits.MAX_EXPANDED_SIZE:
            delimiter_count += 1
            limits.check_limit(delimiter_count // 2, limits.MAX_BLOCK_COUNT, "or more blocks")
            if delimiter[1]:
                open_blocks.append((int(delimiter[1]) * open_blocks[-1][0], line))
                expanded_size += open_blocks[-1][0]
            elif len(open_blocks) > 1:
                open_blocks.pop()
        if len(open_blocks) - 1 > limits.MAX_REPEAT_DEPTH:
            raise build_line_error(text, line, limits.NESTING_PROBLEM)
        if expanded_size > limits.MAX_EXPANDED_SIZE:
            problem = (
                f"the circuit expands to {expanded_size:,} or more instructions and targets; "
                f"the limit is {limits.MAX_EXPANDED_SIZE:,}"
            )
            if block_line := open_blocks[-1][1]:
                raise build_line_error(text, block_line, problem)
            raise InvalidInputError(problem)
