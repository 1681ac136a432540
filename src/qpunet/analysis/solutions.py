"""The answers of `solve`, as a document, a table and a report."""

import json
import math
import os
from typing import Any

from rich.console import Group
from rich.text import Text

from qpunet.analysis.comparison import describe_fixed_values
from qpunet.analysis.formatting import (
    describe_parameters,
    format_parameter,
    is_time_key,
    make_printable,
)
from qpunet.analysis.output_files import write_output_files
from qpunet.analysis.report import build_page
from qpunet.analysis.tables import build_table, render_html, render_text
from qpunet.spec.aliases import Document


def _rests_on_estimates(solution: Document) -> bool:
    """Return whether a rate in the answer's interval is estimated, or any if it has no interval."""
    low, high = solution["confidence_interval"] or (-math.inf, math.inf)
    return any(p["is_estimated"] for p in solution["points"] if low <= p["value"] <= high)


class Solutions(dict[str, Any]):
    """The document of `solutions.json`. `["solutions"]` has an entry for each configuration."""

    def __str__(self) -> str:
        return render_text(self.__rich__())

    def _repr_html_(self) -> str:
        return render_html(self.__rich__())

    def _format_title(self) -> str:
        return f"{self['key']} at which the error rate per round is {self['target']:g}"

    def _format_rows(self) -> list[dict[str, str]]:
        def format_values(*values: float | None) -> str:
            return " to ".join(format_parameter(self["key"], value) for value in values)

        keys = list(dict.fromkeys(["circuit", *self["swept_keys"]]))
        rows = []
        for solution in self["solutions"]:
            changes = (f"the plan changes {change}" for change in solution["plan_changes"])
            estimated_values = {p["value"] for p in solution["points"] if p["is_estimated"]}
            value, sufficient = solution["value"], solution["sufficient_value"]
            value_prefix = "est. " * (value is not None and _rests_on_estimates(solution))
            rows.append(
                {
                    "index": "+".join(map(str, solution["indices"])),
                    "configuration": describe_parameters(solution["parameters"], keys),
                    "value": value_prefix + format_values(value),
                    "95% interval": format_values(*solution["confidence_interval"] or [None]),
                    "suffices": "est. " * (sufficient in estimated_values)
                    + format_values(sufficient),
                    "side": solution["sufficient_side"] or format_values(None),
                    "measured to suffice": ", ".join(
                        format_values(*dict.fromkeys(ends))
                        for ends in solution["sufficient_ranges"]
                    )
                    or format_values(None),
                    "note": make_printable("; ".join(filter(None, [solution["reason"], *changes]))),
                }
            )
        return rows

    def __rich__(self) -> Group:
        rows = self._format_rows()
        notes = [Text(f"{row['index']}: {note}") for row in rows if (note := row.pop("note"))]
        table = build_table(list(rows[0]), (list(row.values()) for row in rows))
        return Group(Text(self._format_title()), table, *notes)

    def _describe_fixed_values(self) -> str:
        first, *others = (solution["parameters"] for solution in self["solutions"])
        varying_keys = [key for key in first if any(x.get(key) != first[key] for x in others)]
        return describe_fixed_values(
            {k: v for k, v in first.items() if v is not None}, varying_keys
        )

    def to_html(self) -> str:
        """Return the text of `report.html`, which needs no other file and no network."""
        labels = [
            {key: describe_parameters(solution["parameters"], [key]) for key in self["swept_keys"]}
            for solution in self["solutions"]
        ]
        overview = self | {
            "title": self._format_title(),
            "rows": self._format_rows(),
            "labels": labels,
            "fixed_label": self._describe_fixed_values(),
            "time_keys": [*filter(is_time_key, [self["key"], *self["swept_keys"]])],
            "are_estimated": [*map(_rests_on_estimates, self["solutions"])],
        }
        return build_page(self["name"], overview, {}, "solution_report.js")

    def write_files(self, output_directory: str | os.PathLike[str]) -> None:
        """Write `solutions.json` and `report.html`."""
        texts = {"solutions.json": json.dumps(self) + "\n", "report.html": self.to_html()}
        write_output_files(output_directory, texts)
