"""Compares the cuts of a sweep. The terminal, the report and the dashboard all show this document.

Configurations are ranked within a group, in which only the cut differs. A configuration on one
QPU is an uncut reference if its circuit is also cut, and is then outside every ranking.
"""

import dataclasses
from collections.abc import Mapping, Sequence
from typing import Any

from qpunet.analysis.bases import combine_bases
from qpunet.analysis.dimensions import DEFAULT_PARAMETERS, SAMPLING_KEYS, ParameterSpace
from qpunet.analysis.formatting import describe_parameters, format_parameter
from qpunet.analysis.ranking import describe_estimate_command, rank_group
from qpunet.analysis.rows import Row, build_rows, group_rows, identify_values
from qpunet.spec.aliases import Document
from qpunet.spec.configuration import MAX_QPU_SIZE

_PLAN_PREFIXES = ("plan.", "label", *SAMPLING_KEYS)
_NETWORK_PREFIXES = (*_PLAN_PREFIXES, "network.")
_OPTION_PREFIXES = (*_NETWORK_PREFIXES, "link.purification_rounds", "decoder", "budget.")
_REFERENCE_IGNORED_PREFIXES = (*_NETWORK_PREFIXES, "link.", "budget.")
_MAIN_KEYS = ("network.qpu_count", "link.fidelity", "qpu.t2")
_CIRCUIT_KEYS = ("circuit", "circuit.digest", "circuit.distance", "circuit.rounds", "circuit.noise")


def split_references(rows: Sequence[Row]) -> tuple[list[Row], list[Row]]:
    """Return the cuts and the uncut references among `rows`."""
    reference_indices = set()
    for group in group_rows(rows, _CIRCUIT_KEYS):
        uncut = [row for row in group if row.parameters["network.qpu_count"] == 1]
        if len(uncut) == len(group):  # A small code fits one QPU, beside `uncut_reference`'s.
            uncut = [r for r in uncut if r.parameters["network.data_qubits"] == MAX_QPU_SIZE]
        if len(uncut) < len(group):
            reference_indices |= {row.index for row in uncut}
    return (
        [row for row in rows if row.index not in reference_indices],
        [row for row in rows if row.index in reference_indices],
    )


def _choose_group_keys(space: ParameterSpace, row_count: int) -> tuple[list[str], bool]:
    """Hold as many keys fixed as leave something to compare. Circuits are never mixed.

    Returns:
        The keys, and whether the configurations of a group share their hardware values.
    """
    for free_prefixes in (_PLAN_PREFIXES, _NETWORK_PREFIXES, _OPTION_PREFIXES):
        keys = [key for key in space.varying_keys if not key.startswith(free_prefixes)]
        if space.count_values(*keys) < row_count:
            return keys, True
    return [key for key in space.varying_keys if key.startswith("circuit")], False


def _describe_fixed_values(parameters: Mapping[str, Any], varying_keys: Sequence[str]) -> str:
    """Name the main values that all cuts share, and every other one that is not the default."""
    keys = [
        key
        for key, value in parameters.items()
        if (key in _MAIN_KEYS or value != DEFAULT_PARAMETERS.get(key))
        and key not in varying_keys
        and not (key.startswith(SAMPLING_KEYS) or key.endswith(("digest", "generator")))
    ]
    return describe_parameters(parameters, keys)


def _compare_rows(
    rows: Sequence[Row], space: ParameterSpace, group_keys: Sequence[str], estimate_hint: str
) -> Document:
    cuts, references = split_references(rows)
    reference_indices = {row.index for row in references}
    keys = {key for row in references for key in row.parameters}
    shared_keys = [key for key in keys if not key.startswith(_REFERENCE_IGNORED_PREFIXES)]
    by_values = {identify_values(r.parameters, shared_keys): r.index for r in references[::-1]}
    row_references = {
        r.index: by_values.get(identify_values(r.parameters, shared_keys)) for r in cuts
    }
    return {
        "configurations": [
            {
                "index": row.index,
                "is_uncut": row.index in reference_indices,
                "has_different_plans": row.has_different_plans,
                "reference": row_references.get(row.index),
                "label": "uncut"
                if row.index in reference_indices
                else describe_parameters(row.parameters, space.varying_keys),
                "values": {
                    key: format_parameter(key, row.parameters.get(key))
                    for key in space.varying_keys
                },
                "points": row.points,
            }
            for row in rows
        ],
        "groups": [
            {
                "label": describe_parameters(group[0].parameters, group_keys),
                **rank_group(group, estimate_hint),
                "references": sorted(
                    {index for row in group if (index := row_references[row.index]) is not None}
                ),
            }
            for group in group_rows(cuts, group_keys)
        ],
    }


def compare_configurations(
    results: Mapping[str, Any], sweep_argument: str | None = None
) -> Document:
    """Return the comparison of a results document, partial or final. The manual lists its fields.

    Args:
        sweep_argument: what names the sweep in `qpunet estimate`, if not its ID.
    """
    rows = build_rows(results["configurations"])
    cuts, _ = split_references(rows)
    space = ParameterSpace(cuts, results["swept_keys"])
    group_keys, has_rival_cuts = _choose_group_keys(space, len(cuts))
    estimate_hint = describe_estimate_command(
        results["configurations"], sweep_argument or results["sweep_id"]
    )
    return {
        "varying_keys": space.varying_keys,
        "row_keys": [key for key in space.varying_keys if key not in group_keys],
        "dimensions": [*map(dataclasses.asdict, space.dimensions)],
        "fixed_label": _describe_fixed_values(cuts[0].parameters, space.varying_keys),
        "has_rival_cuts": has_rival_cuts,
        **_compare_rows(rows, space, group_keys, estimate_hint),
        "combined": _compare_rows(combine_bases(rows), space, group_keys, estimate_hint),
    }
