"""The role of each parameter key in the analysis, and the canonical form of its value.

A key that no table here lists counts as hardware, so results that differ in it are kept apart.
"""

import json
from collections.abc import Mapping
from typing import Any

from qpunet.spec.configuration import GENERATOR_NAMES, Configuration
from qpunet.spec.parameters import get_parameters
from qpunet.spec.series import CONTINUOUS_KEYS, SIZE_SETTINGS
from qpunet.spec.sweep_keys import SWITCH_KEYS

DISTANCE_KEY = "circuit.distance"
NOISE_KEY = "circuit.noise"
BASIS_KEY = "circuit.basis"
SERIES_KEY = "series"
ENGINE_KEY = "engine_version"
USED_DECODER_KEY = "used_decoder"
VARIANT_KEY = "plan.variant"
"""Numbers the results that have equal parameters and different plans."""

SAMPLING_KEYS = ("seed", "shots", "max_errors", "batch_size", "estimate.precision")
"""They change how precisely a rate is known, and not the rate."""

DIGEST_KEYS = {
    "circuit": "circuit.digest",
    "plan.partition": "plan.partition_digest",
    "plan.file": "plan.file_digest",
}
"""For each key that can name a file, the key that identifies the file's content."""

PLANNING_PREFIXES = ("plan.", "budget.", "link.purification_rounds", "seed")
"""These keys affect a result only through its plan."""

LINK_PREFIXES = (
    *("link.", "network.switch.", "network.comm_qubits", "qpu.protocol_error"),
    *("qpu.attempt_dephasing", "budget.max_ebits", "budget.min_pair_fidelity"),
)
"""These keys affect only a plan that uses pairs."""

INDEX_LIST_KEYS = ("network.topology", "postselected_detectors")
"""Where their value lists indices, the list is the setting with the suffix `_digest`."""

SIZE_KEYS = tuple(SIZE_SETTINGS.values())
"""A larger code needs other values of these keys, so they may vary with the distance in a fit."""

_EXAMPLE_CIRCUIT = {"generator": GENERATOR_NAMES[0], "distance": 3, "rounds": 3, "noise": 0}
_EXAMPLE = Configuration.model_validate({"circuit": _EXAMPLE_CIRCUIT, "network": {"qpu_count": 1}})

DEFAULT_PARAMETERS: dict[str, Any] = get_parameters(_EXAMPLE) | dict.fromkeys(
    ["circuit", *(f"circuit.{key}" for key in _EXAMPLE_CIRCUIT), BASIS_KEY, *DIGEST_KEYS.values()]
)
"""In the canonical order of keys. A result from before a key existed has the key's default."""

_SWITCH_FLOAT_KEYS = {*SWITCH_KEYS} - {
    f"network.switch.{x}" for x in ("qpus", "analyzer_count", "pair_bias")
}
FLOAT_KEYS = {*CONTINUOUS_KEYS, "plan.effort", "plan.max_imbalance", *_SWITCH_FLOAT_KEYS} | {
    key for key in DEFAULT_PARAMETERS if key.startswith("budget.")
}
_UNORDERED_KEYS = (*INDEX_LIST_KEYS, "link.override", "qpu.override", "qpus")


def _normalize_nested_value(key: str, value: Any) -> Any:
    if isinstance(value, dict):
        members = sorted(member for member in value if value[member] is not None)
        return {member: _normalize_nested_value(member, value[member]) for member in members}
    if isinstance(value, list):
        items = [_normalize_nested_value(key, item) for item in value]
        return sorted(items, key=json.dumps) if key in _UNORDERED_KEYS else items
    return int(value) if isinstance(value, float) and value.is_integer() else value


def normalize_parameters(parameters: Mapping[str, Any]) -> dict[str, Any]:
    """Return `parameters` with defaults, and independent of how a JSON writer spelled them."""
    normalized = dict(DEFAULT_PARAMETERS)
    if switches := parameters.get("network.switch"):  # A value of all switches has its own key.
        switches = [
            {name: value for name, value in x.items() if f"network.switch.{name}" not in parameters}
            for x in switches
        ]
        parameters = {**parameters, "network.switch": switches}
    for key, value in sorted((normalized | dict(parameters)).items()):
        if type(value) is list:
            normalized[key] = _normalize_nested_value(key, value)
        elif value is not None:
            normalized[key] = float(value) if type(value) is int and key in FLOAT_KEYS else value
    file_rounds = normalized.pop("rounds")
    normalized["circuit.rounds"] = normalized["circuit.rounds"] or file_rounds
    return normalized


def list_setting_keys(key: str) -> list[str]:
    """Return the keys of a result's settings that hold the value of the parameter `key`."""
    key = "circuit" if key == BASIS_KEY else key
    return [key, DIGEST_KEYS.get(key, f"{key}_digest"), *["circuit.generator"] * (key == "circuit")]


def convert_to_strength(key: str, value: float) -> float:
    """Return the quantity of which a rate is about a power. The function is its own inverse."""
    return 1 - value if key.endswith("fidelity") else value
