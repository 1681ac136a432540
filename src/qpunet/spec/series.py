"""The keys that a sweep lets vary within a series, which is what one fit or curve joins."""

from collections.abc import Mapping, Sequence
from typing import Any

from qpunet.spec.configuration import Link, Qpu
from qpunet.spec.sweep_keys import Settings, normalize_key
from qpunet.spec.validation import format_value
from qpunet.support.errors import InvalidInputError

ANY_SERIES = "any"
"""The value of `series` that allows every key that can vary."""

SIZE_SETTINGS = {
    "circuit": "circuit.digest",
    "circuit.rounds": "circuit.rounds",
    "network.data_qubits": "network.data_qubits",
    "network.qpu_count": "network.qpu_count",
    "network.comm_qubits": "network.comm_qubits",
    "network.topology": "network.topology_digest",
    "budget.max_ebits": "budget.max_ebits",
    "budget.max_duration": "budget.max_duration",
    "plan.effort": "plan.effort",
    "plan.partition": "plan.partition_digest",
    "plan.file": "plan.file_digest",
    "postselected_detectors": "postselected_detectors_digest",
}
"""The keys that a larger code may need to change, each with the setting that analysis compares."""

CONTINUOUS_KEYS = tuple(
    dict.fromkeys(
        ["circuit.noise", "link.fidelity"]
        + [
            f"{table}.{key}"
            for table, model in (("link", Link), ("qpu", Qpu))
            for key, field in model.model_fields.items()
            if isinstance(field.default, float)
        ]
    )
)
"""The physical quantities, in the order of preference for a threshold's key."""

_ALIASES = {
    "circuit.path": "circuit",
    "circuit.included_noise": "circuit.noise",
    "rounds": "circuit.rounds",
}


def _list_keys(settings: Mapping[str, Any]) -> set[str]:
    return {_ALIASES.get(key, key) for key in settings}


def list_distance_keys(axes: Sequence[Sequence[Settings]]) -> set[str] | None:
    """Return the size keys of the axis that sets `circuit.distance`, or None without one."""
    keys_by_axis = (set[str]().union(*map(_list_keys, axis)) for axis in axes)
    coupled = [keys & SIZE_SETTINGS.keys() for keys in keys_by_axis if "circuit.distance" in keys]
    return coupled[0] if coupled else None


def _read_series(value: object) -> set[str]:
    names = value if isinstance(value, list) else [None]
    keys = _list_keys(dict.fromkeys(map(normalize_key, names)))
    if not keys <= {*SIZE_SETTINGS, *CONTINUOUS_KEYS}:
        raise InvalidInputError(
            f"series = {format_value(value)}: expected {ANY_SERIES!r} or a list of keys from "
            f"{', '.join([*SIZE_SETTINGS, *CONTINUOUS_KEYS])}"
        )
    return keys


def declare_series(
    settings: Settings, points: Sequence[Settings], distance_keys: set[str] | None
) -> list[str] | None:
    """Return the `series` of the configuration that has `settings`, from one of each axis' points.

    Args:
        distance_keys: as `list_distance_keys` returns them.
    """
    if normalize_key(settings.get("series")) == ANY_SERIES:
        return None
    if settings.get("series") is not None:
        keys = _read_series(settings["series"])
    elif distance_keys is None:
        return None
    else:
        physical = (_list_keys(point).intersection(CONTINUOUS_KEYS) for point in points)
        keys = distance_keys.union(*(keys for keys in physical if len(keys) > 1))
    if "circuit.generator" not in settings:
        keys.add("circuit")
    elif "circuit.rounds" not in settings:
        keys.add("circuit.rounds")
    if normalize_key(settings.get("network.qpu_count")) == "auto":
        keys.add("network.qpu_count")
    return sorted(keys)
