"""The dashboard's routes. Its static files hold no data: the page calls the API with a token."""

import asyncio

import msgspec
from fastapi import APIRouter, Response

from qpunet.analysis.report import PLOTLY_ASSET, VIEW_SCRIPTS, build_overview, read_asset
from qpunet.server.bodies import JsonResponse
from qpunet.server.context import ViewsDependency, require_user
from qpunet.server.sweep_routes import SweepDependency

router = APIRouter()

_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src data: blob:; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "max-age=600",
}


def _build_response(media_type: str, *asset_names: str) -> Response:
    content = "\n".join(map(read_asset, asset_names))
    return Response(content, media_type=media_type, headers=_HEADERS)


def _encode_overview(results: object) -> Response:
    """The results that the views return hold each configuration as encoded JSON."""
    return JsonResponse(build_overview(msgspec.json.decode(msgspec.json.encode(results))))


@router.get(
    "/v1/sweeps/{sweep_id}/comparison",
    tags=["sweeps"],
    dependencies=[require_user],
    response_model=dict[str, object],
)
async def get_comparison(views: ViewsDependency, sweep: SweepDependency) -> Response:
    """Return `results` without details, and their `comparison`: rankings and Pareto fronts."""
    results = await views.build_results(sweep.sweep_id, is_detailed=False)
    return await asyncio.to_thread(_encode_overview, results)


@router.get("/", include_in_schema=False)
@router.get("/dashboard", include_in_schema=False)
def get_page() -> Response:
    """Return the dashboard's page."""
    return _build_response("text/html", "dashboard.html")


@router.get("/dashboard/style.css", include_in_schema=False)
def get_style_sheet() -> Response:
    """Return the page's style sheet."""
    return _build_response("text/css", "style.css")


@router.get("/dashboard/dashboard.js", include_in_schema=False)
def get_script() -> Response:
    """Return the page's scripts as one."""
    return _build_response("text/javascript", *VIEW_SCRIPTS, "dashboard.js")


@router.get(f"/dashboard/{PLOTLY_ASSET}", include_in_schema=False)
def get_plotly() -> Response:
    """Return the plotting library."""
    return _build_response("text/javascript", PLOTLY_ASSET)
