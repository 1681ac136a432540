"""Expands a sweep's tables to its configurations."""

import contextlib
import functools
import itertools
import math
import os
import re
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, Self

from pydantic import Field, TypeAdapter, ValidationError

from qpunet.spec.configuration import (
    DEFAULT_DATA_QUBITS,
    MAX_QPU_SIZE,
    Basis,
    Budget,
    Configuration,
    Distance,
    GeneratedCircuit,
    Link,
    Network,
    NoiseModel,
    PlanOptions,
    StoredCircuit,
    StoredPlanFile,
    hash_circuit_text,
)
from qpunet.spec.indexed_lists import apply_series_index
from qpunet.spec.partition_files import (
    PARTITION_SUFFIXES,
    convert_partition_table,
    read_partition_file,
)
from qpunet.spec.series import declare_series, list_distance_keys
from qpunet.spec.submission import MAX_CONFIGURATION_COUNT, MAX_SUBMISSION_BYTES, Submission
from qpunet.spec.sweep_keys import (
    CONFIGURATION_KEYS,
    SWEEP_WIDE_KEYS,
    SWITCH_KEYS,
    Settings,
    check_key,
    flatten_settings,
    merge_uniquely,
    nest_settings,
    normalize_key,
)
from qpunet.spec.text_files import FileReader, read_file, read_text_file
from qpunet.spec.validation import (
    CONTROL_CHARACTER,
    MAX_LABEL_LENGTH,
    Duration,
    FrozenModel,
    Label,
    Probability,
    check_index,
    describe_validation_error,
    format_value,
)
from qpunet.support.errors import InvalidInputError

MAX_LIST_ENTRY_COUNT = 8_000_000
"""Entries of partitions, topologies and other lists, summed over a sweep's configurations."""
MAX_PLAN_FILE_BYTES = 128 << 20

QubitCounter = Callable[[bytes | GeneratedCircuit], int]
"""Returns the number of qubits that Stim text or a generated circuit uses."""


class CircuitOptions(FrozenModel):
    """The keys of `[circuit]` that decide which Stim text a file or a circuit object becomes."""

    noise: Probability | None = None
    noise_model: NoiseModel = "standard"
    alternate_rounds: bool = False
    dt: Duration | None = None


CircuitLoader = Callable[[object, CircuitOptions, FileReader], bytes]
"""Returns the Stim text of a `Path` or a circuit object."""

_INTEGER = TypeAdapter(int)
_CIRCUIT_KINDS = ("circuit.path", "circuit.generator")
_PLAN_LABEL_KEYS = ("partition_name", "file_name")


def _iterate_axes(table: object, prefix: str = "") -> Iterator[tuple[str, list[Any]]]:
    """Yield each swept key and its values. TOML reads an unquoted dotted key as nested tables."""
    if not isinstance(table, Mapping):
        raise InvalidInputError(f"sweep = {format_value(table)}: expected a table")
    for name, values in table.items():
        key = prefix + normalize_key(name)
        check_key(key, (*CONFIGURATION_KEYS, "case"))
        if isinstance(values, Mapping) and key != "case":
            yield from _iterate_axes(values, f"{key}.")
        elif isinstance(values, list) and values:
            yield key, values
        else:
            raise InvalidInputError(
                f"sweep.{key} = {format_value(values)}: expected a list of one or more values"
            )


def _flatten_axis_value(key: str, value: object) -> Settings:
    if key != "case":
        return flatten_settings({key: value})
    if not isinstance(value, Mapping):
        raise InvalidInputError(f"sweep.case has {format_value(value)}: expected a table")
    return flatten_settings(value)


def _check_configuration_count(count: int) -> None:
    if count > MAX_CONFIGURATION_COUNT:
        raise InvalidInputError(
            f"the sweep has {count:,} configurations; the limit is {MAX_CONFIGURATION_COUNT:,}"
        )


def _flatten_axes(axes: Settings) -> list[list[Settings]]:
    _check_configuration_count(math.prod(map(len, axes.values())))
    return [[_flatten_axis_value(key, value) for value in axes[key]] for key in axes]


def _override_settings(base: Settings, points: Iterable[Settings]) -> Settings:
    """Return `base` with one point of each axis. A file replaces a generator, and vice versa.

    For a swept list of switches, the values that `base` gives every switch are only defaults.
    """
    swept = merge_uniquely(item for point in points for item in point.items())
    if isinstance(switches := swept.get("network.switch"), list):
        defaults = {key.rpartition(".")[2]: base[key] for key in SWITCH_KEYS if key in base}
        swept["network.switch"] = [defaults | x if isinstance(x, dict) else x for x in switches]
        base = {key: value for key, value in base.items() if key not in SWITCH_KEYS}
    if any(old in base and new in swept for old, new in itertools.permutations(_CIRCUIT_KINDS)):
        base = {key: value for key, value in base.items() if not key.startswith("circuit.")}
    if "circuit.basis" in swept and isinstance(generator := base.get("circuit.generator"), str):
        base = base | {"circuit.generator": re.sub(r"(?i)[-_][xz]\s*$", "", generator)}
    return base | swept


def _expand_axes(base: Settings, axes: list[list[Settings]]) -> Iterator[Settings]:
    """Yield the settings of each configuration, with its `series`."""
    distance_keys = list_distance_keys(axes)
    for points in itertools.product(*axes):
        settings = _override_settings(base, points)
        yield settings | {"series": declare_series(settings, points, distance_keys)}


def _list_swept_keys(axes: list[list[Settings]]) -> tuple[str, ...]:
    keys = (key for axis in axes for point in axis for key in point)
    names = dict.fromkeys((*_CIRCUIT_KINDS, "circuit.name"), "circuit")
    names["circuit.included_noise"] = "circuit.noise"
    return tuple(dict.fromkeys(names.get(key, key) for key in keys))


def build_uncut_reference(configuration: Configuration) -> Configuration:
    network = Network(qpu_count=1, data_qubits=MAX_QPU_SIZE)
    defaults = {"link": Link(), "plan": PlanOptions(), "budget": Budget(), "label": None}
    qpu = configuration.qpu.model_copy(update={"override": ()})
    changes = {"network": network, "qpu": qpu, "series": None}
    return configuration.model_copy(update=changes | defaults)


@dataclass(frozen=True, eq=False)
class _CircuitObject:
    """Compares by identity, and keeps `circuit` alive, so that no other object gets its ID."""

    circuit: object

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _CircuitObject) and other.circuit is self.circuit

    def __hash__(self) -> int:
        return id(self.circuit)


class _ConfigurationBuilder:
    """Validates settings, and reads each file that they name once."""

    def __init__(
        self,
        base_directory: Path,
        load_circuit: CircuitLoader,
        count_qubits: QubitCounter,
        files: Mapping[Path, bytes],
        circuit_names: Mapping[object, str],
    ) -> None:
        self.files = dict(files)
        self.circuit_names = dict(circuit_names)
        self.circuit_texts: dict[str, bytes] = {}
        self.plan_file_texts: dict[str, bytes] = {}
        self._plan_files: dict[str, StoredPlanFile] = {}
        self._count_qubits = functools.cache(count_qubits)
        self._base_directory = base_directory
        self._load_circuit = load_circuit
        self._read_partition = functools.cache(read_partition_file)
        self._digests: dict[tuple[object, CircuitOptions], str] = {}
        self._list_entry_count = 0

    def _read_file(self, path: Path, max_bytes: int) -> bytes:
        if path not in self.files:
            self.files[path] = read_file(path, max_bytes)
        return self.files[path]

    def build_configuration(self, settings: Settings) -> Configuration:
        """Return the configuration that `settings` describe."""
        settings = {key: apply_series_index(key, value) for key, value in settings.items()}
        tables = nest_settings(settings)
        if "generator" not in tables["circuit"]:
            tables["circuit"] = self._store_circuit(**tables["circuit"])
        elif "path" in tables["circuit"]:
            raise InvalidInputError("circuit has both a path and a generator")
        partition = tables["plan"].get("partition")
        partition_name, file_name = (tables["plan"].pop(key, None) for key in _PLAN_LABEL_KEYS)
        if isinstance(partition, str) and partition.lower().endswith(PARTITION_SUFFIXES):
            entries = self._read_partition(self._resolve_path(partition), self._read_file)
            tables["plan"] |= {"partition": entries, "partition_name": partition}
            if partition_name is not None:
                tables["plan"]["partition_name"] = None if partition_name == "" else partition_name
        elif partition_name is not None:
            raise InvalidInputError(
                f"plan.partition_name = {format_value(partition_name)} needs a partition file"
            )
        elif isinstance(partition, Mapping):
            tables["plan"]["partition"] = convert_partition_table(partition)
        if tables["plan"].get("file") is not None:
            file = self._store_plan_file(tables["plan"]["file"])
            tables["plan"]["file"] = file if file_name is None else dict(file, name=file_name)
        elif file_name is not None:
            raise InvalidInputError(f"plan.file_name = {format_value(file_name)} needs plan.file")
        qpu_count = tables["network"].get("qpu_count")
        if isinstance(qpu_count, str) and qpu_count.strip().lower() == "auto":
            tables["network"]["qpu_count"] = self._count_required_qpus(tables)
        self._count_list_entries([*settings.values(), tables["plan"].get("partition")])
        return Configuration.model_validate(tables)

    def _count_required_qpus(self, tables: Mapping[str, Any]) -> int:
        capacity = tables["network"].get("data_qubits", DEFAULT_DATA_QUBITS)
        with contextlib.suppress(ValidationError):  # `Network` accepts a number as text too.
            capacity = _INTEGER.validate_python(capacity)
        if not isinstance(capacity, int | float) or not capacity >= 1:
            raise InvalidInputError(
                f"network.data_qubits = {format_value(capacity)}: expected one positive number, "
                "since network.qpu_count = 'auto'"
            )
        circuit = tables["circuit"]
        if isinstance(circuit, StoredCircuit):
            qubit_count = self._count_qubits(self.circuit_texts[circuit.digest])
        else:
            qubit_count = self._count_qubits(_GeneratorTable(circuit=circuit).circuit)
        return max(1, math.ceil(qubit_count / capacity))

    def _store_plan_file(self, path: object) -> StoredPlanFile:
        if not isinstance(path, str):
            raise InvalidInputError(f"plan.file = {format_value(path)}: expected a file name")
        if path not in self._plan_files:
            text = read_text_file(
                self._resolve_path(path), MAX_PLAN_FILE_BYTES, self._read_file
            ).encode()
            digest = hash_circuit_text(text)
            self.plan_file_texts[digest] = text
            self._check_total_size()
            self._plan_files[path] = StoredPlanFile(digest=digest, name=path[-MAX_LABEL_LENGTH:])
        return self._plan_files[path]

    def _count_list_entries(self, values: list[object]) -> None:
        lists = {id(value): value for value in values if isinstance(value, list)}
        self._list_entry_count += sum(map(len, lists.values()))
        if self._list_entry_count > MAX_LIST_ENTRY_COUNT:
            raise InvalidInputError(
                f"the configurations' lists exceed the limit of {MAX_LIST_ENTRY_COUNT:,} entries"
            )

    def _check_total_size(self) -> None:
        texts = (*self.circuit_texts.values(), *self.plan_file_texts.values())
        if sum(map(len, texts)) > MAX_SUBMISSION_BYTES:
            raise InvalidInputError(
                "the sweep's plan files and circuits exceed the limit of "
                f"{MAX_SUBMISSION_BYTES:,} bytes in all"
            )

    def _resolve_path(self, path: str) -> Path:
        if CONTROL_CHARACTER.search(path):
            raise InvalidInputError(
                f"the path {format_value(path)} has a control character; write / for a backslash, "
                "and pass Stim text as a stim.Circuit"
            )
        return self._base_directory / os.path.expanduser(path)

    def _store_circuit(
        self,
        path: object = None,
        name: Any = None,
        distance: Any = None,
        basis: Any = None,
        included_noise: Any = None,
        included_alternation: Any = False,
        **values: object,
    ) -> StoredCircuit:
        if path is None:
            raise InvalidInputError("circuit is required: a path, or a table with a generator")
        if generator_keys := values.keys() - CircuitOptions.model_fields:
            raise InvalidInputError(f"circuit.{min(generator_keys)} needs circuit.generator")
        table = _FileTable.model_validate(
            {
                "circuit.name": name,
                "circuit.distance": distance,
                "circuit.basis": basis,
                "circuit.included_noise": included_noise,
                "circuit.included_alternation": included_alternation,
                "circuit": values,
            }
        )
        if table.included_noise is not None and table.options.noise is not None:
            raise InvalidInputError(
                f"circuit.included_noise = {table.included_noise} describes a file that has noise, "
                f"so remove circuit.noise = {table.options.noise}, which adds noise"
            )
        if table.included_alternation and table.options.alternate_rounds:
            raise InvalidInputError(
                "circuit.included_alternation = true describes a file whose rounds alternate, so "
                "remove circuit.alternate_rounds = true"
            )
        source = self._resolve_path(path) if isinstance(path, str) else path
        identity = source if isinstance(path, str) else _CircuitObject(source)
        if (identity, table.options) not in self._digests:
            # Strengths that differ by a rounding error give one text, and so one result.
            noise = table.options.noise and float(f"{table.options.noise:.12g}")
            options = table.options.model_copy(update={"noise": noise})
            if table.included_noise is not None:  # `noise_model` is then a label too.
                options = options.model_copy(update={"noise_model": "standard"})
            text = self._load_circuit(source, options, self._read_file)
            self._digests[identity, table.options] = digest = hash_circuit_text(text)
            self.circuit_texts[digest] = text
            self._check_total_size()
        digest = self._digests[identity, table.options]
        name = path if isinstance(path, str) else f"circuit-{len(self.circuit_names)}"
        default_name = self.circuit_names.setdefault(identity, name[-MAX_LABEL_LENGTH:])
        return StoredCircuit(
            digest=digest,
            name=table.name or default_name,
            distance=table.distance,
            basis=table.basis,
            noise=table.options.noise if table.included_noise is None else table.included_noise,
            noise_model=table.options.noise_model,
            alternate_rounds=table.options.alternate_rounds or table.included_alternation,
        )


class _GeneratorTable(FrozenModel):
    circuit: GeneratedCircuit


class _FileTable(FrozenModel):
    name: Label | None = Field(alias="circuit.name")
    options: CircuitOptions = Field(alias="circuit")
    distance: Distance | None = Field(alias="circuit.distance")
    basis: Basis | None = Field(alias="circuit.basis")
    included_noise: Probability | None = Field(alias="circuit.included_noise")
    included_alternation: bool = Field(alias="circuit.included_alternation")


def _has_circuit_source(values: Settings) -> bool:
    return not flatten_settings(values).keys().isdisjoint(_CIRCUIT_KINDS)


def _remove_replaced_tables(layers: Iterable[Mapping[str, Any]]) -> list[Settings]:
    """Return `layers` without the tables that a later empty table or another circuit replaces."""
    result = [merge_uniquely((normalize_key(k), v) for k, v in layer.items()) for layer in layers]
    for earlier, later in itertools.combinations(result, 2):
        for key, value in later.items():
            table = {
                name: item for name, item in earlier.items() if f"{name}.".startswith(f"{key}.")
            }
            is_empty = isinstance(value, Mapping) and not value
            tables = table, {key: value}
            if is_empty or (key == "circuit" and all(map(_has_circuit_source, tables))):
                for name in table:
                    del earlier[name]
    return result


def _merge_layers(layers: Iterable[Mapping[str, Any]]) -> tuple[Settings, Settings]:
    """Return the base values and the swept ones by dotted key. Later layers take precedence."""
    base: Settings = {}
    axes: Settings = {}
    for values in _remove_replaced_tables(layers):
        axes |= merge_uniquely(_iterate_axes(values.pop("sweep", {})))
        base |= {key: values.pop(key) for key in SWEEP_WIDE_KEYS if key in values}
        base = _override_settings(base, [flatten_settings(values)])
    return base, axes


@dataclass(frozen=True)
class SweepExpansion:
    """What a sweep's configurations were made from, so that its variants have the same inputs.

    Attributes:
        path: the sweep file. It gives the default name, starts error messages and anchors
            relative paths. With None, paths are relative to the working directory.
        check_circuits: makes the checks that need a parsed circuit.
        settings: of each configuration but the uncut references.
        files: the content of each file that they name.
        circuit_names: the default name of each of their circuit files and objects.
    """

    path: Path | None
    load_circuit: CircuitLoader
    count_qubits: QubitCounter
    check_circuits: Callable[[Submission], None]
    settings: Sequence[Settings] = ()
    files: Mapping[Path, bytes] = field(default_factory=dict)
    circuit_names: Mapping[object, str] = field(default_factory=dict)

    def expand_tables(self, layers: Iterable[Mapping[str, Any]]) -> tuple[Self, Submission]:
        """Return the sweep that `layers` describe. Each has the tables of a sweep file."""
        with self._locate_errors():
            base, swept_values = _merge_layers(layers)
            name = base.pop("name", self.path.stem if self.path else "sweep")
            has_reference = base.pop("uncut_reference", False)
            if not isinstance(has_reference, bool):
                raise InvalidInputError(
                    f"uncut_reference = {format_value(has_reference)}: expected true or false"
                )
            axes = _flatten_axes(swept_values)
            swept_keys = base.pop("swept_keys", _list_swept_keys(axes))
            settings = [*_expand_axes(base, axes)]
            return self._build_submission(name, settings, swept_keys, has_reference)

    def vary_key(
        self, submission: Submission, key: str, values: Iterable[tuple[int | None, object]]
    ) -> tuple[Self, Submission]:
        """Return a variant of this expansion's `submission`. See `Sweep.vary_key`."""
        settings: list[Settings] = []
        axis = []
        count = len(self.settings)
        with self._locate_errors():
            for index, value in values:
                axis.append(changes := flatten_settings({key: value}))
                if isinstance(index, int) and -count <= index < 0:
                    index += count
                indices = range(count) if index is None else [check_index("index", index, count)]
                settings += [_override_settings(self.settings[i], [changes]) for i in indices]
                _check_configuration_count(len(settings))
            swept_keys = tuple(dict.fromkeys(submission.swept_keys + _list_swept_keys([axis])))
            return self._build_submission(submission.name, settings, swept_keys, False)

    def _build_submission(
        self, name: str, settings: list[Settings], swept_keys: tuple[str, ...], has_reference: bool
    ) -> tuple[Self, Submission]:
        directory = self.path.parent if self.path else Path()
        builder = _ConfigurationBuilder(
            directory, self.load_circuit, self.count_qubits, self.files, self.circuit_names
        )
        configurations = [*map(builder.build_configuration, settings)]
        if has_reference:
            configurations += list(dict.fromkeys(map(build_uncut_reference, configurations)))
            _check_configuration_count(len(configurations))
        submission = Submission(
            name=name,
            configurations=tuple(configurations),
            circuits=builder.circuit_texts,
            plan_files=builder.plan_file_texts,
            swept_keys=swept_keys,
        )
        self.check_circuits(submission)
        files, names = builder.files, builder.circuit_names
        return replace(self, settings=settings, files=files, circuit_names=names), submission

    @contextlib.contextmanager
    def _locate_errors(self) -> Iterator[None]:
        prefix = f"{self.path}: " if self.path else ""
        try:
            yield
        except ValidationError as error:
            raise InvalidInputError(prefix + describe_validation_error(error)) from None
        except InvalidInputError as error:
            raise InvalidInputError(f"{prefix}{error}") from None
