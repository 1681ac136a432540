"""Turns stored configurations back into a sweep file, and the files that it names."""

import itertools
import json
import re
from collections.abc import Hashable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

from qpunet.spec.aliases import Document
from qpunet.spec.configuration import Configuration, Network, StoredCircuit
from qpunet.spec.expansion import build_uncut_reference
from qpunet.spec.parameters import hash_partition
from qpunet.spec.partition_files import PARTITION_SUFFIXES, format_partition_file
from qpunet.spec.series import ANY_SERIES
from qpunet.spec.sweep_files import MAX_SWEEP_FILE_BYTES, OVERLONG_KEY
from qpunet.spec.sweep_keys import Settings

SWEEP_FILE_NAME = "sweep.toml"
SAFE_PATH = re.compile(r"(?:\w[\w=+-]{0,49}/){0,4}\w[\w.,=+-]{0,99}\.[a-z]{1,9}", re.ASCII)
"""A path that stays in its directory on every file system. No directory's name is a file's."""

_CASES_FILE_NAME = "cases.json"
_CUT_PREFIXES = ("network.", "link.", "plan.", "budget.", "qpu.override", "label", "series")
"""The keys that `build_uncut_reference` replaces."""


def _remove_nulls(value: Any) -> Any:
    """TOML has no null, which is the default of every key that takes it."""
    if isinstance(value, dict):
        return {key: _remove_nulls(item) for key, item in value.items() if item is not None}
    if isinstance(value, list) and value and isinstance(value[0], dict):
        return list(map(_remove_nulls, value))
    return value


def _format_toml(value: object) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{k} = {_format_toml(v)}" for k, v in value.items()) + " }"
    if isinstance(value, list):
        return f"[{', '.join(map(_format_toml, value))}]"
    return json.dumps(value, ensure_ascii=False)


def _select_keys(rows: Iterable[Settings], keys: Iterable[str]) -> list[Settings]:
    return [{key: row[key] for key in keys if key in row} for row in rows]


def _factor_axes(rows: Sequence[Settings], keys: list[str]) -> list[list[Settings]]:
    """Return the most axes whose product is `rows`, slowest first. Only `keys` vary."""
    if len(rows) == 1:
        return []
    columns = {key: [row.get(key) for row in rows] for key in keys}
    for length in (n for n in range(2, len(rows) + 1) if len(rows) % n == 0):
        inner = [k for k in keys if columns[k] == columns[k][:length] * (len(rows) // length)]
        outer = [key for key in keys if key not in inner]
        if all(columns[k][i::length] == columns[k][::length] for k in outer for i in range(length)):
            break
    return [*_factor_axes(rows[::length], outer), _select_keys(rows[:length], inner)]


def _format_axes(axes: list[list[Settings]]) -> list[str]:
    """A sweep has one `case` axis, so it spans all that set several keys."""
    spans = [
        i
        for i, axis in enumerate(axes)
        if any(len(p) != 1 or p.keys() != axis[0].keys() for p in axis)
    ]
    lines, cases = [], [Settings()]
    for index, axis in enumerate(axes):
        if not spans or not spans[0] <= index <= spans[-1]:
            [key] = axis[0]
            lines.append(f'"{key}" = {_format_toml([point[key] for point in axis])}')
            continue
        cases = [case | point for case in cases for point in axis]
        if index == spans[-1]:
            lines += ["case = [", *(f"    {_format_toml(case)}," for case in cases), "]"]
    return ["", "[sweep]", *lines] if lines else []


def _flatten_tables(tables: Document) -> Settings:
    row: Settings = {}
    for table, values in _remove_nulls(tables).items():
        is_table = isinstance(values, dict)
        row |= {f"{table}.{k}": v for k, v in values.items()} if is_table else {table: values}
    return row


def _select_cut_settings(row: Settings) -> Settings:
    return {key: value for key, value in row.items() if key.startswith(_CUT_PREFIXES)}


def _identify_experiment(row: Settings) -> Hashable:
    """Return what an uncut reference shares with its cuts. Equal lists are one object."""
    defaults = {"circuit.rounds": row.get("circuit.distance")}
    items = ((k, v) for k, v in (defaults | row).items() if not k.startswith(_CUT_PREFIXES))
    return frozenset((key, id(value) if isinstance(value, list) else value) for key, value in items)


def _count_uncut_references(rows: Sequence[Settings]) -> int:
    """Return how many of the last `rows` are what `uncut_reference` appends to the others."""
    example = Configuration.model_construct(
        circuit=StoredCircuit(digest="0" * 64, name="any"), network=Network(qpu_count=1)
    )
    tables = json.loads(build_uncut_reference(example).model_dump_json())
    expected = _select_cut_settings(_flatten_tables(tables | {"series": ANY_SERIES}))
    tail = [*itertools.takewhile(lambda row: _select_cut_settings(row) == expected, rows[::-1])]
    experiments = dict.fromkeys(map(_identify_experiment, rows[: len(rows) - len(tail)]))
    return len(tail) if [*experiments] == [*map(_identify_experiment, tail[::-1])] else 0


class SweepExport:
    """Collects the configurations of a sweep, in the order of their indices.

    Attributes:
        blob_digests: by path, the stored circuits and plan files that the sweep file names.
    """

    def __init__(self, name: str, swept_keys: Sequence[str]) -> None:
        self.blob_digests: dict[str, str] = {}
        self._header = {"name": name, "swept_keys": list(swept_keys)}
        self._rows: list[Settings] = []
        self._texts: dict[str, str] = {}
        self._digests = dict.fromkeys([SWEEP_FILE_NAME, _CASES_FILE_NAME], "")
        """By lower-case path, since a file system may ignore the letter case."""
        self._lists: dict[str, list[Any]] = {}

    def _choose_path(self, name: str | None, digest: str, suffixes: Sequence[str]) -> str:
        """Keep the user's file name if that is safe."""
        identity, path = f"{digest}/{name}", digest + suffixes[0]
        is_safe = name and name.endswith(tuple(suffixes)) and SAFE_PATH.fullmatch(name)
        if name and is_safe and self._digests.setdefault(name.lower(), identity) == identity:
            return name
        while self._digests.setdefault(path, f"{digest}/{path}") != f"{digest}/{path}":
            path = f"_{path}"  # An edited download has kept the name.
        return path

    def _export_circuit(self, circuit: Document) -> None:
        digest = circuit.pop("digest")
        path = circuit["path"] = self._choose_path(circuit["name"], digest, [".stim"])
        self.blob_digests[path] = digest
        circuit["name"] = None if circuit["name"] == path else circuit["name"]
        circuit["included_noise"] = circuit.pop("noise", None)
        circuit["included_alternation"] = circuit.pop("alternate_rounds", None) or None
        if circuit["included_noise"] is None:
            circuit["noise_model"] = None

    def _export_plan(self, plan: Document) -> None:
        name = plan.pop("partition_name", None)
        if isinstance(qpus := plan.get("partition"), list):
            # A CSV file cannot end with unused qubit indices.
            suffixes = PARTITION_SUFFIXES[: 1 if qpus[-1:] == [None] else 2]
            path = plan["partition"] = self._choose_path(name, hash_partition(qpus), suffixes)
            if path not in self._texts:
                self._texts[path] = format_partition_file(Path(path), qpus)
            plan["partition_name"] = None if name == path else name or ""
        if file := plan.get("file"):
            path = plan["file"] = self._choose_path(file["name"], file["digest"], [".json"])
            self.blob_digests[path] = file["digest"]
            plan["file_name"] = None if file["name"] == path else file["name"]

    def add_configuration(self, tables: Document) -> None:
        """Add the next configuration. This changes `tables`, which is its decoded JSON."""
        circuit, series = tables["circuit"], tables.get("series")
        if "digest" in circuit:
            self._export_circuit(circuit)
        elif circuit["rounds"] == circuit["distance"] and (
            series is None or "circuit.rounds" in series
        ):
            del circuit["rounds"]
        self._export_plan(tables["plan"])
        tables["series"] = ANY_SERIES if series is None else series
        row = _flatten_tables(tables)
        for key, value in row.items():
            if isinstance(value, list):  # Many configurations may have the same long list.
                row[key] = self._lists.setdefault(json.dumps(value), value)
        self._rows.append(row)

    def format_files(self) -> Mapping[str, str]:
        """Return the text of the sweep file and of the other files but the blobs, by path."""
        reference_count = _count_uncut_references(self._rows)
        rows = self._rows[: len(self._rows) - reference_count]
        keys = list(dict.fromkeys(key for row in rows for key in row))
        varying_keys = [k for k in keys if any(row.get(k) != rows[0].get(k) for row in rows)]
        common = {key: value for key, value in rows[0].items() if key not in varying_keys}
        header = [f"{key} = {_format_toml(value)}" for key, value in self._header.items()]
        header = [OVERLONG_KEY.sub(lambda m: m[0].replace(".", r"\u002E"), x) for x in header]
        header += ["uncut_reference = true"] * bool(reference_count)
        lines = [*header, *(f"{key} = {_format_toml(value)}" for key, value in common.items())]
        text = "\n".join([*lines, *_format_axes(_factor_axes(rows, varying_keys)), ""])
        if len(text.encode()) <= MAX_SWEEP_FILE_BYTES and not OVERLONG_KEY.search(text):
            return {SWEEP_FILE_NAME: text} | self._texts
        text = "\n".join([*header, "", "[sweep]", f'case = "{_CASES_FILE_NAME}"', ""])
        cases = ",\n".join(json.dumps(row, separators=(",", ":")) for row in rows)
        return {SWEEP_FILE_NAME: text, _CASES_FILE_NAME: f"[\n{cases}\n]\n"} | self._texts
