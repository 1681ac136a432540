"""The one analysis of a results document, which the terminal, the pages and the API all show."""

from collections.abc import Mapping
from typing import Any

from qpunet.analysis.bases import combine_bases
from qpunet.analysis.comparison import compare_rows
from qpunet.analysis.estimate_advice import describe_estimate_command
from qpunet.analysis.fit_documents import fit_rows
from qpunet.analysis.keys import DISTANCE_KEY
from qpunet.analysis.merging import build_pooled_rows
from qpunet.spec.aliases import Document
from qpunet.spec.results import remove_details
from qpunet.support.errors import InvalidInputError


class SweepAnalysis:
    """The pooled rows of `results`, and what derives from them.

    Args:
        sweep_argument: what names the sweep in `qpunet estimate`, if not its ID.
    """

    def __init__(self, results: Mapping[str, Any], sweep_argument: str | None = None) -> None:
        self._results = results
        self.rows = build_pooled_rows(results["configurations"])
        self.combination = combine_bases(self.rows)
        self.estimate_hint = describe_estimate_command(
            results["configurations"], sweep_argument or results["sweep_id"]
        )

    def compare_cuts(self) -> Document:
        """Return the document of `Results.compare`."""
        swept_keys = self._results["swept_keys"]
        return compare_rows(self.rows, self.combination, swept_keys, self.estimate_hint)

    def fit_curves(self, **options: Any) -> Document:
        """Return the document of `Results.fit`, or raise an error that says why it has no fit."""
        document, _ = fit_rows(self.rows, self.combination, **options)
        if not document["fits"]:
            lines = [
                f"{self._results['name']!r} has no cut at two or more values of {DISTANCE_KEY}.",
                *(entry["note"] for entry in document["left_out"]),
                "`--vary KEY` lets a key differ between the points of a fit.",
            ]
            raise InvalidInputError("\n".join(lines))
        return document

    def summarize_fits(self) -> Document:
        """Return the default fit with `fit_indices`. It needs rates at two distances."""
        distances = {row.settings[DISTANCE_KEY] for row in self.rows if "rate" in row.points}
        if len(distances - {None}) < 2:
            return {"fits": [], "left_out": [], "fit_indices": []}
        document, indices = fit_rows(self.rows, self.combination)
        return document | {"fit_indices": indices}


def build_overview(results: Mapping[str, Any], sweep_argument: str | None = None) -> Document:
    """Return what a page needs to draw a sweep, besides one configuration's details at a time."""
    analysis = SweepAnalysis(results, sweep_argument)
    configurations = [remove_details(result) for result in results["configurations"]]
    return {
        "results": {**results, "configurations": configurations},
        "comparison": analysis.compare_cuts(),
        **analysis.summarize_fits(),
    }
