"""Ranks the cuts of a sweep. The terminal, the report and the dashboard all show this comparison.

Configurations are ranked within a group, in which only the cut differs. A configuration on one
QPU is an uncut reference, and is outside every ranking.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Any

from qpunet.analysis.formatting import describe_parameters, format_parameter
from qpunet.spec.aliases import Document

Result = Mapping[str, Any]

_CUT_PREFIXES = ("plan.", "network.")
_LINK_PREFIXES = ("link.", "budget.")
_SAMPLING_KEYS = ("seed", "shots", "max_errors", "batch_size")
_ALIAS_KEYS = ("circuit.digest", "circuit.generator")
_PARETO_COSTS = ("ebits_per_shot", "mean_duration_s")


def sum_expected_faults(result: Result) -> float | None:
    """Return the plan's expected faults per shot from every source."""
    faults = (result["plan"] or {}).get("expected_faults")
    return sum(faults.values()) if faults else None


def are_distinguishable(first: Result, second: Result) -> bool:
    """Return whether the 95% interval of the difference of two error rates excludes zero.

    The interval combines both rates' own intervals in quadrature (Newcombe's method).
    """
    lower, higher = sorted((first, second), key=lambda result: result["logical_error_rate"])
    margin = math.hypot(
        lower["confidence_interval"][1] - lower["logical_error_rate"],
        higher["logical_error_rate"] - higher["confidence_interval"][0],
    )
    return bool(higher["logical_error_rate"] - lower["logical_error_rate"] > margin)


def _is_uncut(result: Result) -> bool:
    return bool(result["parameters"]["network.qpu_count"] == 1)


def _get_values(result: Result, keys: Sequence[str]) -> str:
    return repr([result["parameters"].get(key) for key in keys])


def _find_varying_keys(results: Sequence[Result], swept_keys: Sequence[str]) -> list[str]:
    keys = dict.fromkeys([*swept_keys, *(key for r in results for key in r["parameters"])])
    first = results[0]["parameters"]
    return [
        key
        for key in keys
        if any(result["parameters"].get(key) != first.get(key) for result in results)
    ]


def _split_results(results: Sequence[Result], keys: Sequence[str]) -> list[list[Result]]:
    groups = defaultdict(list)
    for result in results:
        groups[_get_values(result, keys)].append(result)
    return list(groups.values())


def _choose_group_keys(results: Sequence[Result], varying_keys: Sequence[str]) -> list[str]:
    """Hold as many keys fixed as leave something to compare. Circuits are never mixed."""
    for free_prefixes in (("plan.",), _CUT_PREFIXES):
        keys = [key for key in varying_keys if not key.startswith(free_prefixes + _SAMPLING_KEYS)]
        if len(_split_results(results, keys)) < len(results):
            return keys
    return [key for key in varying_keys if key.startswith("circuit")]


def _score_results(results: Sequence[Result]) -> list[tuple[tuple[float, float], Result]]:
    """Return the results that can be ranked, best first: by error rate, then by expected faults."""
    measured = [result for result in results if result["logical_error_rate"] is not None]
    candidates = measured or [result for result in results if result["plan"]]
    scores = ((r["logical_error_rate"] or 0, sum_expected_faults(r) or 0) for r in candidates)
    return sorted(zip(scores, candidates, strict=True), key=lambda entry: entry[0])


def _find_pareto_front(
    scored: Sequence[tuple[tuple[float, float], Result]], cost_key: str
) -> list[int]:
    """Return, by rising cost, the results that no other beats in both score and cost."""
    points = [(r[cost_key], score, r["index"]) for score, r in scored if r[cost_key] is not None]
    front: list[tuple[float, tuple[float, float], int]] = []
    for point in sorted(points):
        if not front or point[1] < front[-1][1] or point[:2] == front[-1][:2]:
            front.append(point)
    return [index for _, _, index in front]


def _describe_verdict(best: Result, tied: list[int], ranked_count: int) -> str:
    if ranked_count == 1:
        return ""
    if best["logical_error_rate"] is None:
        return "No error rate is measured, so the order is by expected faults per shot."
    if not tied:
        return f"#{best['index']} has the lowest error rate, by more than sampling error."
    others = ", ".join(f"#{index}" for index in tied)
    text = f"#{best['index']} cannot be told apart from {others} at the shots taken."
    if best["errors"] == 0:
        text += " Cuts with zero errors are ordered by expected faults per shot."
    return text


def _compare_group(
    results: Sequence[Result], group_keys: Sequence[str], references: Sequence[Result]
) -> Document:
    scored = _score_results(results)
    ranked = [result for _, result in scored]
    tied = [
        result["index"]
        for result in ranked[1:]
        if result["logical_error_rate"] is not None and not are_distinguishable(ranked[0], result)
    ]
    ranking = [result["index"] for result in ranked]
    return {
        "label": describe_parameters(results[0]["parameters"], group_keys),
        "ranking": ranking,
        "unranked": sorted({result["index"] for result in results}.difference(ranking)),
        "tied_with_best": tied,
        "pareto_fronts": {key: _find_pareto_front(scored, key) for key in _PARETO_COSTS},
        "references": _find_references(results, references),
        "verdict": _describe_verdict(ranked[0], tied, len(ranked)) if ranked else "",
    }


def _find_references(results: Sequence[Result], references: Sequence[Result]) -> list[int]:
    """Return one uncut configuration for each circuit, [qpu] table and decoder in `results`."""
    ignored = _CUT_PREFIXES + _LINK_PREFIXES + _SAMPLING_KEYS
    keys = [key for key in results[0]["parameters"] if not key.startswith(ignored)]
    indices = {_get_values(result, keys): result["index"] for result in reversed(references)}
    return sorted({indices[v] for r in results if (v := _get_values(r, keys)) in indices})


def compare_configurations(results: Mapping[str, Any]) -> Document:
    """Return the comparison of a results document, partial or final.

    Returns:
        `varying_keys`; `row_keys`, which are those that vary within a group; `configurations`,
        each with `index`, `label`, `is_uncut`, `expected_faults` and formatted `values`; and
        `groups`, each with a `label`, a `verdict`, and lists of configuration indices: `ranking`,
        `unranked`, `tied_with_best`, `references` and `pareto_fronts` by cost.
    """
    configurations = results["configurations"]
    cuts = [result for result in configurations if not _is_uncut(result)]
    references = [result for result in configurations if _is_uncut(result)] if cuts else []
    cuts = cuts or configurations
    varying_keys = _find_varying_keys(cuts, results["swept_keys"])
    varying_keys = [key for key in varying_keys if key not in _ALIAS_KEYS]
    group_keys = _choose_group_keys(cuts, varying_keys)
    row_keys = [key for key in varying_keys if key not in group_keys]
    reference_indices = {result["index"] for result in references}
    return {
        "varying_keys": varying_keys,
        "row_keys": row_keys,
        "configurations": [
            {
                "index": result["index"],
                "is_uncut": result["index"] in reference_indices,
                "label": "uncut"
                if result["index"] in reference_indices
                else describe_parameters(result["parameters"], varying_keys),
                "values": {
                    key: format_parameter(key, result["parameters"].get(key))
                    for key in varying_keys
                },
                "expected_faults": sum_expected_faults(result),
            }
            for result in configurations
        ],
        "groups": [
            _compare_group(group, group_keys, references)
            for group in _split_results(cuts, group_keys)
        ],
    }
