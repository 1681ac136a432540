"""Results as pandas data frames."""

from collections.abc import Sequence
from typing import Any

import pandas as pd

from qpunet.analysis.rows import Result, build_row, sum_expected_faults
from qpunet.errors import InvalidInputError

_TIGHTEST_COLUMNS = ("rate", "rate_low", "rate_high", "rate_is_estimated")


def _flatten_figures(document: Result) -> dict[str, Any]:
    """Return the scalars of a result or an estimate, and the bounds of its intervals."""
    figures = {k: v for k, v in document.items() if not isinstance(v, dict | list)}
    for key in ("confidence_interval", "confidence_interval_per_round"):
        figures.pop(key, None)
        figures[f"{key}_low"], figures[f"{key}_high"] = document[key] or (None, None)
    return {key: value for key, value in figures.items() if key not in ("plan", "estimate")}


def _flatten_result(result: Result) -> dict[str, Any]:
    parameters = {k: float(v) if v == "inf" else v for k, v in result["parameters"].items()}
    parameters["requested_decoder"] = parameters.pop("decoder")
    estimate = _flatten_figures(result["estimate"]) if result.get("estimate") else {}
    tightest = build_row(result).points.get("rate") or [None] * len(_TIGHTEST_COLUMNS)
    return {
        **parameters,
        **_flatten_figures(result),
        "expected_faults": sum_expected_faults(result),
        **{f"estimate_{key}": value for key, value in estimate.items()},
        **dict(zip(_TIGHTEST_COLUMNS, tightest, strict=True)),
    }


def build_data_frame(results: Sequence[Result], level: str) -> pd.DataFrame:
    """Return the frame of `Results.to_dataframe`."""
    if level == "configurations":
        rows = [*map(_flatten_result, results)]
    elif level in ("qpus", "links"):
        rows = [
            {"index": result["index"], "committed_shots": result["committed_shots"], **entry}
            for result in results
            for entry in result[level]
        ]
    else:
        raise InvalidInputError(f"level = {level!r}: expected configurations, qpus or links")
    return pd.DataFrame(rows, columns=None if rows else ["index"]).set_index("index")
