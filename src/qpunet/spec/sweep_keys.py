"""The keys of a sweep file, and conversion between nested tables and dotted keys."""

import difflib
import re
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Any

from qpunet.spec.configuration import (
    DEFAULT_PRECISION,
    Budget,
    Configuration,
    EstimateOptions,
    GeneratedCircuit,
    Link,
    LinkOverride,
    Network,
    PlanOptions,
    Qpu,
    QpuOverride,
    Switch,
)
from qpunet.spec.decoder_options import DecoderOptions
from qpunet.spec.validation import FrozenModel, format_value, suggest_nearest
from qpunet.support.errors import InvalidInputError

Settings = dict[str, Any]
"""Values by dotted key. A circuit that is no table is under `circuit.path`."""

_TABLES: dict[str, type[FrozenModel]] = {
    "circuit": GeneratedCircuit,
    "network": Network,
    "link": Link,
    "qpu": Qpu,
    "plan": PlanOptions,
    "budget": Budget,
    "estimate": EstimateOptions,
    "decoder_options": DecoderOptions,
}
_OVERRIDES: dict[str, type[FrozenModel]] = {
    "link.override": LinkOverride,
    "qpu.override": QpuOverride,
    "network.switch": Switch,
}
SWITCH_KEYS = tuple(f"network.switch.{name}" for name in Switch.model_fields)
"""Each sets a value of every switch, or makes one switch if there is none."""
CONFIGURATION_KEYS = (
    *Configuration.model_fields,
    *(f"{table}.{key}" for table, model in _TABLES.items() for key in model.model_fields),
    *SWITCH_KEYS,
    "circuit.path",
    "circuit.name",
    "circuit.basis",
    "circuit.dt",
    "circuit.included_noise",
    "circuit.included_alternation",
    "plan.file_name",
)
SWEEP_WIDE_KEYS = ("name", "sweep", "swept_keys", "uncut_reference")
_UNMODELLED_EFFECTS = {
    r"(reconfig\w*|switch(ing)?)[._](latency|delay)|switch(ing)?[._]time": (
        "A switch's only delay is network.switch.reconfiguration_time"
    ),
    r"(^|\.)rack": "A rack is a [[network.switch]] that lists its qpus",
    r"^link\.(erasure|erasure_rate|timeout)$": (
        "Pairs are erased with link.erasure_probability, and after link.deadline"
    ),
    "latency|classical|delay|signal|propagat": (
        "Classical messages take no time in the model: add a herald's round trip to "
        "link.attempt_time, and a correction's delay to qpu.measurement_time"
    ),
    r"length|^link\.distance|_km|fib(er|re)|attenuat|transmi|efficien|^(link|network)\..*loss": (
        "Fibres and photon loss are not modelled: derive link.success_probability and "
        "link.attempt_time from them"
    ),
    "dark_count|visibility": "Optics are not modelled: include their errors in link.fidelity",
    "leak|crosstalk|cross_talk|coherent_|over_?rotation": (
        "Leakage, crosstalk and coherent errors are not modelled: add Pauli noise to the circuit"
    ),
    "connectivity|coupling_map|shuttl": (
        "Routing within a QPU is not modelled: any two of its qubits can interact"
    ),
}
"""By a pattern of keys that users may expect, why there is none and what to set instead."""


def normalize_key(key: object) -> str:
    """Return `key` in lower case, with `_` for `-`."""
    return str(key).strip().lower().replace("-", "_")


def check_key(key: str, known_keys: Collection[str]) -> None:
    """Raise an error that suggests the nearest of `known_keys`, unless `key` is one of them."""
    if key in known_keys:
        return
    for pattern, explanation in _UNMODELLED_EFFECTS.items():
        if re.search(pattern, key[:100]):
            raise InvalidInputError(f"unknown key {format_value(key)}. {explanation}")
    table, _, name = key.rpartition(".")
    shared_key = f"{'qpu' if table == 'qpu.override' else 'link'}.{name}"
    if table in _OVERRIDES and shared_key in CONFIGURATION_KEYS:
        raise InvalidInputError(
            f"unknown key {format_value(key)}. {shared_key} has one value for the whole network"
        )
    # A key under the wrong table header has the right last part, but may differ much as a whole.
    last_parts = {known: known.rpartition(".")[2] for known in known_keys}
    similar = difflib.get_close_matches(name[:100], last_parts.values(), 1, 0.85)
    candidates = [known for known in known_keys if last_parts[known] in similar] or known_keys
    raise InvalidInputError(f"unknown key {format_value(key)}; {suggest_nearest(key, candidates)}")


def _normalize_override(table: str, entry: object) -> object:
    if not isinstance(entry, Mapping):
        return entry
    known_keys = [f"{table}.{key}" for key in _OVERRIDES[table].model_fields]
    items = [(normalize_key(key), value) for key, value in entry.items()]
    for key, _ in items:
        check_key(f"{table}.{key}", known_keys)
    return merge_uniquely(items)


def _iterate_settings(table: Mapping[str, Any], prefix: str) -> Iterator[tuple[str, Any]]:
    for name, value in table.items():
        key = prefix + normalize_key(name)
        if key in SWEEP_WIDE_KEYS:
            raise InvalidInputError(f"{key} applies to the whole sweep and cannot be swept")
        check_key(key, CONFIGURATION_KEYS + SWEEP_WIDE_KEYS)
        if key == "estimate" and value == {}:
            yield "estimate.precision", DEFAULT_PRECISION
        elif key in (*_TABLES, "network.switch") and isinstance(value, Mapping):
            yield from _iterate_settings(value, f"{key}.")
        elif key == "circuit":
            yield "circuit.path", value
        elif key in _TABLES:
            raise InvalidInputError(f"{key} = {format_value(value)}: expected a table")
        elif key in _OVERRIDES and isinstance(value, list):
            yield key, [_normalize_override(key, entry) for entry in value]
        else:
            yield key, value


def merge_uniquely(items: Iterable[tuple[str, Any]]) -> Settings:
    """Return `items` as a dictionary, or raise an error if a key repeats."""
    settings: Settings = {}
    for key, value in items:
        if key in settings:
            raise InvalidInputError(f"{key.removesuffix('.path')} is set twice")
        settings[key] = value
    return settings


def flatten_settings(table: Mapping[str, Any]) -> Settings:
    """Return the values of nested tables by dotted key, or raise an error for an unknown key."""
    return merge_uniquely(_iterate_settings(table, ""))


def nest_settings(settings: Settings) -> dict[str, Any]:
    """Return `settings` as nested tables. Every table but `estimate` is always present."""
    tables: dict[str, Any] = {table: {} for table in _TABLES if table != "estimate"}
    for key, value in settings.items():
        table, _, name = key.rpartition(".")
        (tables.setdefault(table, {}) if table else tables)[name] = value
    shared, switches = tables.pop("network.switch", None), tables["network"].get("switch") or [{}]
    if shared and isinstance(switches, list):
        tables["network"]["switch"] = [x | shared if isinstance(x, dict) else x for x in switches]
    return tables
