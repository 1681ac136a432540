"""A result's identity by content. Merges, rankings, X plus Z and fits all derive from it.

Labels, file names, sample sizes and the spelling of the JSON are no part of it.
"""

import json
from collections.abc import Hashable, Mapping
from typing import Any, NamedTuple, get_args

from qpunet.analysis.keys import (
    BASIS_KEY,
    ENGINE_KEY,
    INDEX_LIST_KEYS,
    PLANNING_PREFIXES,
    SAMPLING_KEYS,
    SERIES_KEY,
    USED_DECODER_KEY,
    VARIANT_KEY,
    normalize_parameters,
)
from qpunet.spec.bases import read_format_1_basis
from qpunet.spec.configuration import PartitionName
from qpunet.spec.parameters import hash_partition

Result = Mapping[str, Any]
"""One entry of a results document's `configurations`."""

_ENGINE_2_PLAN_KEYS = ("routing_digest", "cpu_s_per_shot")
_STRATEGIES = get_args(PartitionName)
_NON_SETTING_KEYS = frozenset(
    ("label", "circuit", "plan.file", VARIANT_KEY, USED_DECODER_KEY, *SAMPLING_KEYS)
) | {BASIS_KEY, SERIES_KEY}
_PLAN_SOURCE_KEYS = ("plan.partition_digest", "plan.file_digest")


class Identity(NamedTuple):
    """Runs with equal identities are one result, and their independent shots pool.

    Attributes:
        experiment: what determines the rate: engine, circuit, hardware, plan and decoder.
        options: how the plan and the decoder were requested. Results that differ only here have
            the same plan, and stay apart so that each option keeps all points of its curve.
    """

    experiment: Hashable
    options: Hashable


def count_kept_shots(result: Result) -> int:
    """Return the committed shots that postselection kept."""
    return int(result["committed_shots"] - result["discards"])


def get_engine_version(result: Result) -> int | None:
    """Return the engine that planned `result`, or None if it has no plan.

    Releases 0.1 and 0.2 wrote no `engine_version`. The plan tells them apart, also where 0.2
    served a result that 0.1 had sampled.
    """
    version: int | None = result.get(ENGINE_KEY)
    if version is None and (plan := result["plan"]):
        return 2 if any(key in plan for key in _ENGINE_2_PLAN_KEYS) else 1
    return version


def read_parameters(result: Result) -> dict[str, Any]:
    """Return the canonical parameters of `result`, with its engine and the decoder that it used."""
    parameters, plan = normalize_parameters(result["parameters"]), result["plan"] or {}
    partition = parameters["plan.partition"]
    if partition not in _STRATEGIES and not parameters["plan.partition_digest"]:
        # Before release 0.3, only the plan held the content of a partition file.
        content = plan.get("partition") if isinstance(partition, str) else partition
        parameters["plan.partition_digest"] = hash_partition(content) if content else partition
    if BASIS_KEY not in result["parameters"]:
        parameters[BASIS_KEY] = read_format_1_basis(parameters["circuit"])
    parameters[ENGINE_KEY] = get_engine_version(result)
    parameters[USED_DECODER_KEY] = result["decoder"] if plan else None
    return parameters


def extract_settings(parameters: Mapping[str, Any]) -> dict[str, Any]:
    """Return the hashable values of those of `read_parameters` that can change a rate."""
    settings = {
        key: json.dumps(value) if type(value) is list else value
        for key, value in parameters.items()
        if key not in _NON_SETTING_KEYS
    }
    for key in INDEX_LIST_KEYS:
        is_list = isinstance(parameters[key], list) and parameters[key]
        settings[f"{key}_digest"] = settings[key] if is_list else None
        settings[key] = "list" if is_list else settings[key]
    if settings["plan.partition_digest"]:
        settings["plan.partition"] = "auto"
    seed = parameters["seed"]
    if isinstance(seed, list) and len(set(seed)) == 1:  # A pool of several batch sizes.
        seed = seed[0]
    settings["seed"] = str(seed) if settings["plan.partition"] == "random" else None
    return settings


def identify_routing(result: Result) -> str | None:
    """Return what identifies the plan of `result` in either basis and on any hardware."""
    if not (plan := result["plan"]):
        return None
    if digest := plan.get("routing_digest"):
        return str(digest)
    # Engine 1 has no digest, and results without details have no `plan["partition"]`.
    styles = sorted(plan["pairs_by_style"].items())
    partition_digest = read_parameters(result)["plan.partition_digest"]
    return f"{partition_digest} {styles} {result['remote_gate_count']}"


def identify_plan(result: Result) -> str | None:
    """Return the routing with its noise and its times, in which two schedules differ."""
    if not (plan := result["plan"]):
        return None
    figures = [("ebits", plan["ebits_per_shot"]), *sorted(plan["expected_faults"].items())]
    figures += sorted((k, v) for k, v in plan.get("predicted", {}).items() if v is not None)
    return f"{identify_routing(result)} {[f'{name} {value:.9g}' for name, value in figures]}"


def identify_result(result: Result, settings: Mapping[str, Any]) -> Identity:
    """Return the identity of `result`, whose `extract_settings` are `settings`."""
    plan = identify_plan(result)
    experiment: list[Hashable] = [plan, result["decoder"], result.get("decoder_version")]
    options: list[Hashable] = []
    for key, value in settings.items():
        if key.startswith(PLANNING_PREFIXES) or key in ("decoder", "network.data_qubits"):
            options.append((key, bool(value) if plan and key in _PLAN_SOURCE_KEYS else value))
        else:
            experiment.append((key, value))
    return Identity(tuple(experiment), tuple(options))
