"""Reads users' text files."""

import codecs
from collections.abc import Callable
from pathlib import Path

from qpunet.support.errors import InvalidInputError

FileReader = Callable[[Path, int], bytes]
"""`read_file`, or a cache of it."""


def read_file(path: Path, max_bytes: int) -> bytes:
    """Return the content of `path`, which may be a pipe, or refuse more than `max_bytes`."""
    try:
        with path.open("rb") as file:
            content = file.read(max_bytes + 1)
    except OSError as error:
        raise InvalidInputError(error.strerror) from error
    if len(content) > max_bytes:
        raise InvalidInputError(f"the file exceeds the limit of {max_bytes:,} bytes")
    return content


def normalize_text(content: bytes) -> bytes:
    """Return UTF-8 `content` without a byte-order mark and with `\\n` line ends."""
    if b"\r" in content:
        content = content.replace(b"\r\n", b"\n").replace(b"\r", b"\n")
    return content.removeprefix(codecs.BOM_UTF8)


def decode_lines(content: bytes, first_line_number: int = 1) -> str:
    """Return normalized `content` as a string, or raise an error that names the invalid line."""
    try:
        return content.decode()
    except UnicodeDecodeError as error:
        line_number = first_line_number + content.count(b"\n", 0, error.start)
        raise InvalidInputError(
            f"line {line_number}: the text is not UTF-8; save the file in that encoding"
        ) from error


def read_text_file(path: Path, max_bytes: int, read_bytes: FileReader = read_file) -> str:
    """Return the normalized text at `path`."""
    try:
        return decode_lines(normalize_text(read_bytes(path, max_bytes)))
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from None
