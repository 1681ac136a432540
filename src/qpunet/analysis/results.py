"""A sweep's results. Each method imports what it needs, so that a client starts quickly."""

from __future__ import annotations

import json
import os
import shlex
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Self

from qpunet.analysis.output_files import write_output_files
from qpunet.analysis.refuted_results import flag_refuted_results

if TYPE_CHECKING:
    import pandas as pd
    import sinter


class Results(Mapping[str, Any]):
    """The results document of a sweep, partial or final. It reads as the JSON does."""

    def __init__(self, document: Mapping[str, Any]) -> None:
        self._document = flag_refuted_results(document)

    @classmethod
    def from_file(cls, path: str | os.PathLike[str]) -> Self:
        """Read a `results.json`, or the one in the output directory `path`."""
        from qpunet.analysis.result_files import read_results_file

        return cls(read_results_file(Path(path)))

    def __getitem__(self, key: str) -> Any:
        return self._document[key]

    def __iter__(self) -> Iterator[str]:
        return iter(self._document)

    def __len__(self) -> int:
        return len(self._document)

    def __repr__(self) -> str:
        count = len(self.configurations)
        return f"<Results of {self['name']!r}: {self.state}, {count} configurations>"

    def __str__(self) -> str:
        from qpunet.analysis.tables import render_text
        from qpunet.analysis.text_report import build_text_report

        return render_text(build_text_report(self))

    def _repr_html_(self) -> str:
        from qpunet.analysis.tables import render_html
        from qpunet.analysis.text_report import build_text_report

        return render_html(build_text_report(self))

    @property
    def sweep_id(self) -> str | None:
        """The cluster's ID of the sweep, or None for plans and merged results."""
        return self["sweep_id"] and str(self["sweep_id"])

    @property
    def state(self) -> str:
        """queued, running, completed, refused, failed, cancelled or superseded."""
        return str(self["state"])

    @property
    def configurations(self) -> list[dict[str, Any]]:
        """Each configuration's parameters and figures."""
        return list(self["configurations"])

    def compare(self) -> dict[str, Any]:
        """Return the ranking of the cuts, with seeds pooled."""
        from qpunet.analysis.overview import SweepAnalysis

        return SweepAnalysis(self).compare_cuts()

    def merge(self, *others: Mapping[str, Any], name: str | None = None) -> Results:
        """Return these results with `others`. Independent seeds pool, and no shot counts twice."""
        from qpunet.analysis.merging import merge_results

        return Results(merge_results([self, *others], name))

    def fit(
        self, *, x_key: str | None = None, min_distance: int = 2, vary: Iterable[str] = ()
    ) -> dict[str, Any]:
        """Return the thresholds and error-suppression factors of each cut and of X plus Z.

        Args:
            x_key: the key of the threshold. By default, the physical key with the longest curve.
            min_distance: smaller codes are left out.
            vary: further keys that may differ between the points of one fit.

        Raises:
            InvalidInputError: no cut has two distances. The message says what separates them.
        """
        from qpunet.analysis.overview import SweepAnalysis

        keys = [vary] if isinstance(vary, str) else vary
        return SweepAnalysis(self).fit_curves(x_key=x_key, min_distance=min_distance, vary=keys)

    def to_dataframe(
        self, level: Literal["configurations", "qpus", "links"] = "configurations"
    ) -> pd.DataFrame:
        """Return a frame with a row for each configuration, or for each of their QPUs or links.

        The frame's index is the configuration's index. Parameters are columns with dotted names.
        The rows of X plus Z follow, with an index such as "0+6" and `is_combined` set.
        """
        from qpunet.analysis.data_frames import build_data_frame

        return build_data_frame(self.configurations, level)

    def to_task_stats(self) -> list[sinter.TaskStats]:
        """Return sinter's statistics, with each configuration's parameters as `json_metadata`."""
        from qpunet.analysis.sinter_stats import build_task_stats

        return build_task_stats(self)

    def to_json(self) -> str:
        """Return the text of `results.json`."""
        return json.dumps(self._document, allow_nan=False) + "\n"

    def to_csv(self) -> str:
        """Return the text of `results.csv`, in sinter's format."""
        from qpunet.analysis.sinter_stats import format_csv

        return format_csv(self)

    def to_html(self, *, source: str | os.PathLike[str] | None = None) -> str:
        """Return the text of `report.html`, which needs no other file and no network.

        Args:
            source: the results file or output directory that the report's commands name. By
                default they name the sweep's ID, which needs a running cluster.
        """
        from qpunet.analysis.report import build_report

        argument = shlex.quote(os.path.abspath(source)) if source and self.sweep_id else None
        return build_report(self._document, argument)

    def write_files(self, output_directory: str | os.PathLike[str]) -> None:
        """Write `results.json`, `results.csv` and `report.html`."""
        texts = {
            "results.json": self.to_json(),
            "results.csv": self.to_csv(),
            "report.html": self.to_html(source=output_directory),
        }
        write_output_files(output_directory, texts)
