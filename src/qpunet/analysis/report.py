"""The self-contained HTML report, and the page assets that the dashboard shares with it."""

import base64
import functools
import gzip
import html
import json
from collections.abc import Mapping
from importlib import resources
from string import Template
from typing import Any

from qpunet.analysis.comparison import compare_configurations
from qpunet.analysis.curves import list_curve_families
from qpunet.analysis.fitting import fit_family
from qpunet.spec.results import remove_details

PLOTLY_ASSET = "plotly.min.js"
VIEW_SCRIPTS = (
    "formats.js",
    "elements.js",
    "page.js",
    "plots.js",
    "rate_charts.js",
    "plan_charts.js",
    "curve_view.js",
    "ranking_view.js",
    "detail_view.js",
    "sweep_view.js",
)
"""The scripts that draw a sweep with Plotly, in dependency order."""


@functools.cache
def read_asset(name: str) -> str:
    """Return a file of `assets/`, or the plotly.js that the Plotly package ships."""
    package, directory = (
        ("plotly", "package_data") if name == PLOTLY_ASSET else (__package__, "assets")
    )
    return resources.files(package).joinpath(directory).joinpath(name).read_text(encoding="utf-8")


def build_overview(results: Mapping[str, Any]) -> dict[str, Any]:
    """Return what a page needs to draw a sweep, besides one configuration's details at a time."""
    configurations = [remove_details(result) for result in results["configurations"]]
    return {
        "results": {**results, "configurations": configurations},
        "comparison": compare_configurations(results),
        "fits": [*map(fit_family, list_curve_families(results))],
    }


def _embed_json(document: object) -> str:
    """Without a `<`, no text in `document` can end its script element."""
    return json.dumps(document, separators=(",", ":")).replace("<", "\\u003c")


def _compress_result(result: Mapping[str, Any]) -> str:
    """Details are most of a report's size, and the page unpacks only those that it shows."""
    return base64.b64encode(gzip.compress(json.dumps(result).encode(), 5, mtime=0)).decode()


def build_report(results: Mapping[str, Any]) -> str:
    """Return the report of a results document."""
    details = {result["index"]: _compress_result(result) for result in results["configurations"]}
    scripts = (PLOTLY_ASSET, *VIEW_SCRIPTS, "report.js")
    return Template(read_asset("report.html")).substitute(
        title=html.escape(results["name"]),
        style=read_asset("style.css"),
        overview=_embed_json(build_overview(results)),
        details=_embed_json(details),
        scripts="\n".join(f"<script>{read_asset(name)}</script>" for name in scripts),
    )
