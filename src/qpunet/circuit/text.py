"""Circuit text as UTF-8 bytes.

A `str` takes four bytes a character once it holds one emoji, so only chunks are ever decoded.
"""

import re
from collections.abc import Iterator, Sequence

from qpunet.circuit import limits
from qpunet.errors import InvalidInputError
from qpunet.spec.text_files import normalize_text

_CHUNK_SIZE = 1 << 18
_MAX_QUOTED_LENGTH = 60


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
