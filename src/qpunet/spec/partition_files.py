"""Partition files: a JSON list of QPU indices by qubit index, or a CSV with columns qubit,qpu."""

import csv
import io
import json
import math
import re
from collections.abc import Mapping, Sequence
from itertools import islice
from pathlib import Path
from typing import Any

from qpunet.spec.text_files import FileReader, read_file, read_text_file
from qpunet.spec.validation import format_value
from qpunet.support.errors import InvalidInputError

PARTITION_SUFFIXES = (".json", ".csv")
MAX_PARTITION_FILE_BYTES = 8 << 20
MAX_PARTITION_LENGTH = 1 << 18

_COLUMNS = ["qubit", "qpu"]
_DELIMITERS = ",;\t| "
_COMMENT_PREFIX = "# "
"""Without the space, a spreadsheet's "#REF!" would hide its row."""
_MAX_HEADER_LINE = 100
# Spreadsheets and NumPy write 3 as "3,0" or "3.00e+00". "3.000" is 3000 in some locales.
_NUMBER = re.compile(r"\+?[0-9]{1,9}(?![.,][0-9]{3}$)(?:[.,][0-9]{1,30})?(?:[eE]\+?[0-9]{1,2})?")


def _check_entry_count(count: int) -> None:
    if count > MAX_PARTITION_LENGTH:
        raise ValueError(f"{count:,} entries exceed the limit of {MAX_PARTITION_LENGTH:,}")


def _parse_json(text: str) -> list[int | None]:
    _check_entry_count(text.count(",") + 1)
    if text.count("[") + text.count("{") > 1:
        raise ValueError("expected a flat list of QPU indices")
    entries = json.loads(text)
    if not isinstance(entries, list):
        raise ValueError(f"expected a list of QPU indices, found {format_value(entries)}")
    for qubit, qpu in enumerate(entries):
        if qpu is not None and (type(qpu) not in (int, float) or qpu < 0 or qpu % 1 != 0):
            raise ValueError(f"entry {qubit} is {format_value(qpu)}: expected a QPU index or null")
    return [None if qpu is None else int(qpu) for qpu in entries]


def _find_header(lines: io.StringIO) -> tuple[int, str, list[str]]:
    """Consume `lines` through the header. Return its line number, delimiter and column names."""
    for line_number, raw_line in enumerate(islice(lines, _MAX_HEADER_LINE), start=1):
        line = raw_line.removeprefix(_COMMENT_PREFIX)  # `numpy.savetxt` comments its header out.
        for delimiter in _DELIMITERS:
            cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
            names = [cell.strip().lower() for cell in cells]
            # A title can contain both words, so a space separates only the two of them.
            if delimiter == " " and len(line.split()) != len(_COLUMNS):
                continue
            if all(names.count(column) == 1 for column in _COLUMNS):
                return line_number, delimiter, names
    raise ValueError("expected a header line with the columns qubit and qpu, once each")


def _parse_index(cell: str, column: str) -> int:
    value = float(cell.replace(",", ".")) if _NUMBER.fullmatch(cell) else math.inf
    if value >= MAX_PARTITION_LENGTH or not value.is_integer():
        raise ValueError(
            f"{column} = {format_value(cell)}: expected an integer from 0 to "
            f"{MAX_PARTITION_LENGTH - 1} without separators"
        )
    return int(value)


def _parse_row(cells: list[str], names: list[str]) -> tuple[int, int | None]:
    qubit_column, qpu_column = names.index("qubit"), names.index("qpu")
    if len(cells) <= max(qubit_column, qpu_column) or any(cells[len(names) :]):
        raise ValueError(f"expected {len(names)} cells, found {format_value(cells)}")
    qubit, qpu = cells[qubit_column], cells[qpu_column]
    is_unused = qpu.lower() in ("", "null")
    return _parse_index(qubit, "qubit"), None if is_unused else _parse_index(qpu, "qpu")


def _parse_csv(text: str) -> list[int | None]:
    _check_entry_count(text.count("\n") - 1)
    lines = io.StringIO(text)
    header_line_number, delimiter, names = _find_header(lines)
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    qpus: dict[int, int | None] = {}
    try:
        for row in reader:
            cells = list(map(str.strip, row))
            if any(cells) and not cells[0].startswith(_COMMENT_PREFIX):
                qubit, qpu = _parse_row(cells, names)
                if qpus.setdefault(qubit, qpu) != qpu:
                    raise ValueError(f"qubit {qubit} has qpu = {qpu}, and {qpus[qubit]} earlier")
    except (ValueError, csv.Error) as error:
        raise ValueError(f"line {header_line_number + reader.line_num}: {error}") from error
    return _list_by_qubit(qpus)


def _list_by_qubit(qpus: Mapping[int, Any]) -> list[Any]:
    return [qpus.get(qubit) for qubit in range(max(qpus, default=-1) + 1)]


def convert_partition_table(table: Mapping[Any, Any]) -> list[Any]:
    """Return the QPU of each qubit index from a dictionary. TOML's keys are strings."""
    try:
        qpus = {_parse_index(str(qubit), "qubit"): qpu for qubit, qpu in table.items()}
    except ValueError as error:
        raise InvalidInputError(f"plan.partition has {error}") from error
    if len(qpus) < len(table):
        raise InvalidInputError(f"plan.partition = {format_value(table)} has a qubit twice")
    return _list_by_qubit(qpus)


def get_partition_suffix(path: Path) -> str:
    """Return the suffix of `path` in lower case, which must be one of `PARTITION_SUFFIXES`."""
    suffix = path.suffix.lower()
    if suffix not in PARTITION_SUFFIXES:
        raise InvalidInputError(f"{path}: expected a partition file that ends in .json or .csv")
    return suffix


def read_partition_file(path: Path, read_bytes: FileReader = read_file) -> list[int | None]:
    """Return the QPU of each qubit index, with None for an unused index."""
    parse = _parse_json if get_partition_suffix(path) == ".json" else _parse_csv
    text = read_text_file(path, MAX_PARTITION_FILE_BYTES, read_bytes)
    try:
        partition = parse(text)
    except (ValueError, csv.Error) as error:
        raise InvalidInputError(f"{path}: {error}") from error
    if all(qpu is None for qpu in partition):
        raise InvalidInputError(f"{path}: the partition assigns no qubit")
    return partition


def format_partition_file(path: Path, partition: Sequence[int | None]) -> str:
    """Return `partition` in the format that the suffix of `path` names."""
    if get_partition_suffix(path) == ".json":
        lines = [json.dumps(partition)]
    else:
        rows = (f"{qubit},{qpu}" for qubit, qpu in enumerate(partition) if qpu is not None)
        lines = [",".join(_COLUMNS), *rows]
    return "\n".join(lines) + "\n"
