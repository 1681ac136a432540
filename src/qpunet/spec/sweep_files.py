"""Reads a sweep file's TOML."""

import json
import re
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from qpunet.spec.sweep_keys import merge_uniquely, normalize_key
from qpunet.spec.text_files import read_text_file
from qpunet.support.errors import InvalidInputError

MAX_SWEEP_FILE_BYTES = 1 << 20
MAX_CASES_FILE_BYTES = 64 << 20
MAX_KEY_PART_COUNT = 16

# tomllib's time and memory are quadratic in the number of parts of a dotted key.
_KEY_PART = r"""\.[ \t]*+(?:[\w-]++|"(?:[^"\\\n]|\\.)*"|'[^'\n]*+')[ \t]*+"""
OVERLONG_KEY = re.compile(f"(?:{_KEY_PART}){{{MAX_KEY_PART_COUNT}}}")
_ARRAY_HEADER = r"""^[ \t]*+\[\[[ \t]*+(?:sweep|"sweep"|'sweep')[ \t]*+\..*+"""
_CASES_FILE = (
    r"""(?<![\w-])(?:case|"case"|'case')[ \t]*+=[ \t]*+(?:"{3}\n?|'{3}\n?|["'])"""
    r"""(?=[^"\n]{0,4096}?\.json["'])"""
)
_AXIS_START = re.compile(rf"({_ARRAY_HEADER})|=[ \t]*+\[|{_CASES_FILE}", re.I | re.M)
_OFFSET_KEY = "__offset__"


def _append_offset(match: re.Match[str]) -> str:
    """Give an array its offset as the first item, a file name as a prefix, and a table as a key."""
    if match[1]:
        return f"{match[0]}\n{_OFFSET_KEY} = {match.start()}"
    return f"{match[0]}{match.start()},"


def _read_offset(marked: object) -> int:
    first_item = marked[0] if isinstance(marked, list) else marked
    if isinstance(first_item, dict):
        return int(first_item.get(_OFFSET_KEY, 0))
    return int(match[0]) if (match := re.match("[0-9]{1,9}", str(first_item))) else 0


def _iterate_axes(
    table: dict[str, Any], marked_table: dict[str, Any], prefix: str = ""
) -> Iterator[tuple[int, str, Any]]:
    """Yield the offset, the dotted key and the value of each entry of nested tables."""
    for (key, value), marked in zip(table.items(), marked_table.values(), strict=True):
        if isinstance(value, dict) and value and normalize_key(prefix + key) != "case":
            yield from _iterate_axes(value, marked, f"{prefix}{key}.")
        else:
            yield _read_offset(marked), prefix + key, value


def _order_axes(text: str, name: str, table: dict[str, Any]) -> dict[str, Any]:
    """Return the sweep table `name` by dotted key, in the order of `text`.

    TOML groups `link.a` and `link.b` even if another key lies between them, and tomllib gives no
    positions. So a copy of the text is parsed in which each axis starts with its own offset.
    """
    axes = _iterate_axes(table, tomllib.loads(_AXIS_START.sub(_append_offset, text))[name])
    return merge_uniquely(axis[1:] for axis in sorted(axes, key=lambda axis: axis[0]))


def _quote_line(text: str, error: ValueError) -> str:
    """Return the text of the line that a tomllib error names."""
    match = re.search(r"at line (\d+)", str(error))
    line = text.split("\n")[int(match[1]) - 1] if match else text.rstrip().rpartition("\n")[2]
    return repr(line.strip()[:100])


def _read_cases_file(path: Path) -> object:
    text = read_text_file(path, MAX_CASES_FILE_BYTES)
    try:
        return json.loads(text, object_pairs_hook=merge_uniquely)
    except (json.JSONDecodeError, InvalidInputError) as error:
        raise InvalidInputError(f"{path}: {error}") from None


def read_sweep_file(path: Path) -> dict[str, Any]:
    """Return the tables of the sweep file at `path`."""
    text = read_text_file(path, MAX_SWEEP_FILE_BYTES)
    if match := OVERLONG_KEY.search(text):
        line_number = text.count("\n", 0, match.start()) + 1
        raise InvalidInputError(
            f"{path}, line {line_number}: a key exceeds the limit of {MAX_KEY_PART_COUNT} parts"
        )
    try:
        tables = tomllib.loads(text)
        name = next((key for key in tables if normalize_key(key) == "sweep"), None)
        if name and isinstance(tables[name], dict):
            tables[name] = axes = _order_axes(text, name, tables[name])
            for key, value in axes.items():
                if normalize_key(key) == "case" and str(value).lower().endswith(".json"):
                    axes[key] = _read_cases_file(path.parent / value)
        return tables
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from None
    except RecursionError as error:
        raise InvalidInputError(f"{path}: arrays or tables are nested too deeply") from error
    except ValueError as error:
        raise InvalidInputError(f"{path}: {error}: {_quote_line(text, error)}") from error
