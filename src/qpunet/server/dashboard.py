"""Serves the dashboard's static files. They hold no data: the page calls the API with a token."""

from fastapi import APIRouter, Response

from qpunet.analysis.report import VIEW_SCRIPTS, read_asset

router = APIRouter(include_in_schema=False)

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


@router.get("/")
@router.get("/dashboard")
def get_page() -> Response:
    """Return the dashboard's page."""
    return _build_response("text/html", "dashboard.html")


@router.get("/dashboard/style.css")
def get_style_sheet() -> Response:
    """Return the page's style sheet."""
    return _build_response("text/css", "style.css")


@router.get("/dashboard/dashboard.js")
def get_script() -> Response:
    """Return the page's scripts as one."""
    return _build_response("text/javascript", *VIEW_SCRIPTS, "dashboard.js")
