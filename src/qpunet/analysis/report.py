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

from qpunet.analysis.overview import build_overview

PLOTLY_ASSET = "plotly.min.js"
VIEW_SCRIPTS = (
    "formats.js",
    "elements.js",
    "page.js",
    "plots.js",
    "filters.js",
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


def _embed_json(document: object) -> str:
    """Without a `<`, no text in `document` can end its script element."""
    return json.dumps(document, separators=(",", ":")).replace("<", "\\u003c")


def _compress_result(result: Mapping[str, Any]) -> str:
    """Details are most of a report's size, and the page unpacks only those that it shows."""
    return base64.b64encode(gzip.compress(json.dumps(result).encode(), 5, mtime=0)).decode()


def build_page(title: str, overview: object, details: object, script_name: str) -> str:
    """Return a page on which the asset `script_name` draws the embedded documents."""
    scripts = (PLOTLY_ASSET, *VIEW_SCRIPTS, script_name)
    return Template(read_asset("report.html")).substitute(
        title=html.escape(title),
        style=read_asset("style.css"),
        overview=_embed_json(overview),
        details=_embed_json(details),
        scripts="\n".join(f"<script>{read_asset(name)}</script>" for name in scripts),
    )


def build_report(results: Mapping[str, Any], sweep_argument: str | None = None) -> str:
    """Return the report of a results document. The arguments are those of `SweepAnalysis`."""
    details = {result["index"]: _compress_result(result) for result in results["configurations"]}
    overview = build_overview(results, sweep_argument)
    return build_page(results["name"], overview, details, "report.js")
