"""Results as pandas data frames."""

from collections.abc import Sequence
from typing import Any

import pandas as pd

from qpunet.analysis.bases import combine_bases
from qpunet.analysis.identity import Result, get_engine_version
from qpunet.analysis.keys import ENGINE_KEY
from qpunet.analysis.merging import build_pooled_rows
from qpunet.analysis.rows import Row, build_row, sum_expected_faults
from qpunet.spec.result_schema import RATE_SUFFIXES
from qpunet.support.errors import InvalidInputError

_NAME_KEYS = ("label", "circuit", "plan.file", "plan.partition")
_TIGHTEST_COLUMNS = ("rate", "rate_low", "rate_high", "rate_is_estimated")
_SAMPLED_COLUMNS = (
    "logical_error_rate{}",
    "confidence_interval{}_low",
    "confidence_interval{}_high",
)
_COMBINED_COLUMNS = {
    "rate": _TIGHTEST_COLUMNS,
    "sampled_rate": [column.format("") for column in _SAMPLED_COLUMNS],
    "sampled_round_rate": [column.format("_per_round") for column in _SAMPLED_COLUMNS],
    "sampled_second_rate": [column.format("_per_second") for column in _SAMPLED_COLUMNS],
    "erased_pairs_per_shot": ["erased_pairs_per_shot"],
    "predicted": ["predicted_error_rate"],
    "faults": ["expected_faults"],
    "ebits_per_shot": ["ebits_per_shot"],
    "mean_duration_s": ["mean_duration_s"],
}
"""By metric, the columns that take the leading fields of a point of X plus Z."""


def _flatten_figures(document: Result) -> dict[str, Any]:
    """Return the scalars of a result or an estimate, and the bounds of its intervals."""
    figures = {k: v for k, v in document.items() if not isinstance(v, dict | list)}
    for key in (f"confidence_interval{suffix}" for suffix in RATE_SUFFIXES):
        figures.pop(key, None)
        figures[f"{key}_low"], figures[f"{key}_high"] = document.get(key) or (None, None)
    return {key: value for key, value in figures.items() if key not in ("plan", "estimate")}


def _flatten_result(result: Result) -> dict[str, Any]:
    parameters = {
        key: float(value) if value == "inf" and key not in _NAME_KEYS else value
        for key, value in result["parameters"].items()
    }
    parameters["requested_decoder"] = parameters.pop("decoder")
    estimate = _flatten_figures(result["estimate"]) if result.get("estimate") else {}
    tightest = build_row(result).points.get("rate") or [None] * len(_TIGHTEST_COLUMNS)
    return {
        **parameters,
        **_flatten_figures(result),
        ENGINE_KEY: get_engine_version(result),
        "is_combined": False,
        "expected_faults": sum_expected_faults(result),
        **{f"estimate_{key}": value for key, value in estimate.items()},
        **dict(zip(_TIGHTEST_COLUMNS, tightest, strict=True)),
    }


def _flatten_combined_row(row: Row) -> dict[str, Any]:
    """Return the parameters that both bases share, and the figures of X plus Z."""
    x, z = map(_flatten_result, row.results)
    keys = (*row.results[0]["parameters"], "requested_decoder", "state", ENGINE_KEY)
    keys += ("decoder_version",) * ("decoder_version" in x)
    values = {key: x[key] for key in keys if x[key] == z.get(key)}
    for metric, columns in _COMBINED_COLUMNS.items():
        values.update(zip(columns, row.points.get(metric, ()), strict=False))
    return values | {"index": row.index, "circuit": row.parameters["circuit"], "is_combined": True}


def build_data_frame(results: Sequence[Result], level: str) -> pd.DataFrame:
    """Return the frame of `Results.to_dataframe`."""
    if level == "configurations":
        combined = combine_bases(build_pooled_rows(results)).rows
        rows = [*map(_flatten_result, results), *map(_flatten_combined_row, combined)]
    elif level in ("qpus", "links"):
        if any(level not in result for result in results):
            raise InvalidInputError(
                f"level = {level!r}: these results have no details; ask for is_detailed=True"
            )
        rows = [
            {"index": result["index"], "committed_shots": result["committed_shots"], **entry}
            for result in results
            for entry in result[level]
        ]
    else:
        raise InvalidInputError(f"level = {level!r}: expected configurations, qpus or links")
    return pd.DataFrame(rows, columns=None if rows else ["index"]).set_index("index")
