"""The dashboard's routes. Its static files hold no data: the page calls the API with a token."""

import functools
from typing import Annotated

from fastapi import APIRouter, Response

from qpunet.analysis.report import PLOTLY_ASSET, VIEW_SCRIPTS, read_asset
from qpunet.control.ledger.model import User
from qpunet.host.server import models
from qpunet.host.server.context import require_user_without_position

router = APIRouter()

_DASHBOARD_SCRIPTS = (
    "session.js",
    "sweep_actions.js",
    "sweep_list.js",
    "cluster_view.js",
    "dashboard.js",
)
_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src data: blob:; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "max-age=600",
}


@functools.cache
def _join_assets(*asset_names: str) -> bytes:
    return "\n".join(map(read_asset, asset_names)).encode()


def _build_response(media_type: str, *asset_names: str) -> Response:
    return Response(_join_assets(*asset_names), media_type=media_type, headers=_HEADERS)


@router.get("/v1/account", tags=["users"])
async def get_account(user: Annotated[User, require_user_without_position]) -> models.Account:
    """Return the user whose token the request has."""
    return models.Account(name=user.name, is_administrator=user.is_administrator)


@router.get("/", include_in_schema=False)
@router.get("/dashboard", include_in_schema=False)
async def get_page() -> Response:
    """Return the dashboard's page."""
    return _build_response("text/html", "dashboard.html")


@router.get("/dashboard/style.css", include_in_schema=False)
async def get_style_sheet() -> Response:
    """Return the page's style sheet."""
    return _build_response("text/css", "style.css")


@router.get("/dashboard/dashboard.js", include_in_schema=False)
async def get_script() -> Response:
    """Return the page's scripts as one."""
    return _build_response("text/javascript", *VIEW_SCRIPTS, *_DASHBOARD_SCRIPTS)


@router.get(f"/dashboard/{PLOTLY_ASSET}", include_in_schema=False)
async def get_plotly() -> Response:
    """Return the plotting library."""
    return _build_response("text/javascript", PLOTLY_ASSET)
