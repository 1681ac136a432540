"""Reads users' text files."""

from pathlib import Path

from qpunet.errors import InvalidInputError


def read_text_file(path: Path, max_bytes: int) -> str:
    """Return the UTF-8 text at `path`, without a byte-order mark and with `\\n` line ends."""
    try:
        with path.open("rb") as file:
            content = file.read(max_bytes + 1)
        if len(content) > max_bytes:
            raise InvalidInputError(f"{path}: the file exceeds the limit of {max_bytes:,} bytes")
        return content.decode("utf-8-sig").replace("\r\n", "\n").replace("\r", "\n")
    except OSError as error:
        raise InvalidInputError(f"{path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        line_number = error.object.count(b"\n", 0, error.start) + 1
        raise InvalidInputError(
            f"{path}, line {line_number}: the text is not UTF-8; save the file in that encoding"
        ) from error
