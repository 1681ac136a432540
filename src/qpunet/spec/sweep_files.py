"""Reads a sweep file's TOML."""

import re
import tomllib
from pathlib import Path
from typing import Any

from qpunet.errors import InvalidInputError
from qpunet.spec.text_files import read_text_file

MAX_SWEEP_FILE_BYTES = 1 << 20
MAX_KEY_PART_COUNT = 16

# tomllib's time and memory are quadratic in the number of parts of a dotted key.
_KEY_PART = r"""\.[ \t]*+(?:[\w-]++|"(?:[^"\\\n]|\\.)*"|'[^'\n]*+')[ \t]*+"""
_OVERLONG_KEY = re.compile(f"(?:{_KEY_PART}){{{MAX_KEY_PART_COUNT}}}")


def _quote_line(text: str, error: ValueError) -> str:
    """Return the text of the line that a tomllib error names."""
    match = re.search(r"at line (\d+)", str(error))
    line = text.split("\n")[int(match[1]) - 1] if match else text.rstrip().rpartition("\n")[2]
    return repr(line.strip()[:100])


def read_sweep_file(path: Path) -> dict[str, Any]:
    """Return the tables of the sweep file at `path`."""
    text = read_text_file(path, MAX_SWEEP_FILE_BYTES)
    if match := _OVERLONG_KEY.search(text):
        line_number = text.count("\n", 0, match.start()) + 1
        raise InvalidInputError(
            f"{path}, line {line_number}: a key exceeds the limit of {MAX_KEY_PART_COUNT} parts"
        )
    try:
        return tomllib.loads(text)
    except RecursionError as error:
        raise InvalidInputError(f"{path}: arrays or tables are nested too deeply") from error
    except ValueError as error:
        raise InvalidInputError(f"{path}: {error}: {_quote_line(text, error)}") from error
