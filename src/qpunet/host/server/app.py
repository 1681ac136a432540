"""Assembles the HTTP API of one agent."""

import asyncio
import json
from functools import partial
from importlib.metadata import version
from typing import Any

from fastapi import FastAPI, Request, Response, status
from fastapi.exceptions import RequestValidationError
from pydantic.json_schema import models_json_schema
from starlette.requests import ClientDisconnect

from qpunet.host.agent import Agent
from qpunet.host.replay import charge_replay, register_replays
from qpunet.host.server import (
    analysis_routes,
    cluster_routes,
    dashboard,
    deletion_routes,
    dry_runs,
    host_routes,
    models,
    sweep_archives,
    sweep_routes,
    user_routes,
    worker_routes,
)
from qpunet.host.server.bodies import SCHEMA_REFERENCE, JsonResponse
from qpunet.host.server.metrics import Metrics
from qpunet.host.server.replay_slots import ReplaySlots
from qpunet.host.server.request_tasks import RequestTasks
from qpunet.host.server.views import SweepViews
from qpunet.spec.submission import Submission
from qpunet.spec.validation import format_value
from qpunet.support.errors import (
    InvalidInputError,
    QpunetError,
    StorageFullError,
    SweepDeletedError,
    UnavailableError,
)

_SUBMISSION_SLOT_COUNT = 4
"""For large submissions, reruns and dry runs, whose entries have up to 32 MiB each."""

_STATUS_CODES: dict[type[Exception], int] = {
    StorageFullError: status.HTTP_507_INSUFFICIENT_STORAGE,
    UnavailableError: status.HTTP_503_SERVICE_UNAVAILABLE,
    InvalidInputError: status.HTTP_422_UNPROCESSABLE_CONTENT,
    SweepDeletedError: status.HTTP_410_GONE,
    ClientDisconnect: status.HTTP_400_BAD_REQUEST,
    QpunetError: status.HTTP_409_CONFLICT,
}
"""By exception type, subclasses first."""

_ERROR_RESPONSES: dict[int | str, dict[str, Any]] = {
    "4XX": {"model": models.ErrorReply, "description": "Do not retry, except after 429."},
    "5XX": {"model": models.ErrorReply, "description": "After 500 or 503, retry on another host."},
}


async def _reply_with_error(_: Request, error: Exception) -> Response:
    code = next(code for kind, code in _STATUS_CODES.items() if isinstance(error, kind))
    return JsonResponse({"detail": str(error)}, code)


async def _reply_with_invalid_parameter(_: Request, error: Exception) -> Response:
    assert isinstance(error, RequestValidationError)
    first = error.errors()[0]
    key = [part for part in first["loc"] if isinstance(part, str)][-1]
    detail = f"{key} = {format_value(first.get('input'))}: {first['msg']}"
    return JsonResponse({"detail": detail}, status.HTTP_422_UNPROCESSABLE_CONTENT)


class _Application(FastAPI):
    def setup(self) -> None:
        """Serve no viewer of the schema. The arguments for that differ between FastAPI versions."""
        self.docs_url = self.redoc_url = None
        super().setup()

    def openapi(self) -> dict[str, Any]:
        """Add the schemas of the bodies that routes read themselves."""
        if self.openapi_schema:
            return self.openapi_schema
        document = super().openapi()
        _, schemas = models_json_schema(
            [
                (model, "validation")
                for model in (
                    Submission,
                    sweep_routes.EstimateRequest,
                    models.RerunOptions,
                    models.PriorityRequest,
                    models.NewAccount,
                    worker_routes.WorkerFileRequest,
                    worker_routes.RenewalRequest,
                    host_routes.NewHost,
                )
            ],
            ref_template=SCHEMA_REFERENCE,
        )
        # JSON has no infinity. Submissions spell such a default "inf".
        text = json.dumps(schemas["$defs"])
        document["components"]["schemas"].update(json.loads(text, parse_constant=lambda _: "inf"))
        return document


def create_app(agent: Agent) -> FastAPI:
    """Return the HTTP API of `agent`. It runs on the agent's event loop."""
    app = _Application(
        title="qpunet",
        version=version("qpunet"),
        responses=_ERROR_RESPONSES,
    )
    app.state.agent = agent
    app.state.tasks = RequestTasks(agent.subprocesses)
    app.state.views = SweepViews(agent.host, app.state.tasks)
    app.state.metrics = Metrics(agent)
    app.state.submission_locks = {}
    app.state.submission_slots = asyncio.Semaphore(_SUBMISSION_SLOT_COUNT)
    app.state.analysis_slots = ReplaySlots()
    app.state.decoder_choice_lock = asyncio.Lock()
    app.state.replay_slots = ReplaySlots(partial(charge_replay, agent))
    register_replays(agent)
    app.add_exception_handler(RequestValidationError, _reply_with_invalid_parameter)
    for error_type in _STATUS_CODES:
        app.add_exception_handler(error_type, _reply_with_error)
    for module in (
        sweep_routes,
        sweep_archives,
        deletion_routes,
        dry_runs,
        analysis_routes,
        user_routes,
        worker_routes,
        host_routes,
        cluster_routes,
        dashboard,
    ):
        app.include_router(module.router)
    return app
