"""Serves an agent's HTTP API on its port."""

import asyncio
import contextlib
import functools
import logging
import time
from collections.abc import Iterator

import uvicorn
from starlette.datastructures import MutableHeaders
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from qpunet.host.agent import Agent
from qpunet.host.server.admission import Admission
from qpunet.host.server.app import create_app
from qpunet.host.server.http_connection import HttpConnection
from qpunet.host.server.metrics import Metrics
from qpunet.operations.client_file import POSITION_HEADER
from qpunet.support.network.listener import Listener
from qpunet.support.resource_limits import CLIENT_FILE_FRACTION

_logger = logging.getLogger(__name__)

_HANDSHAKE_RATE = 125
"""A new connection takes the event loop about 2 ms, and 1,000 workers may connect at once."""

_KEEP_ALIVE_S = 75
_DRAIN_TIMEOUT_S = 0.5
_BODY_CHUNK_SIZE = 1 << 19
_SEND_TIMEOUT_S = 60


async def _send_or_abort(scope: Scope, send: Send, message: Message) -> None:
    """Drop a connection whose client has stopped reading, which frees the rest of its reply."""
    transport = scope["state"]["connection"].transport
    timer = asyncio.get_running_loop().call_later(_SEND_TIMEOUT_S, transport.abort)
    try:
        await send(message)
    except RuntimeError:  # uvicorn tells only the last pipelined request of a lost connection.
        if not transport.is_closing():
            raise
    finally:
        timer.cancel()


class _ReplyMiddleware:
    """Adds the ledger position to a reply, records the request, and splits a large body."""

    def __init__(self, app: ASGIApp, agent: Agent, metrics: Metrics) -> None:
        self._app = app
        self._agent = agent
        self._metrics = metrics

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        started_at = time.monotonic()

        async def send_message(message: Message) -> None:
            if message["type"] == "http.response.start":
                headers = MutableHeaders(scope=message)
                # A client that adopted any other position could leave the history that it has seen.
                state, checked = self._agent.host.state, scope["state"].get("checked_position")
                if checked is not None and state.includes_client_position(checked):
                    headers[POSITION_HEADER] = str(state.client_position)
                headers["X-Content-Type-Options"] = "nosniff"
                self._record_request(scope, message["status"], time.monotonic() - started_at)
            # Encrypting a large body at once would block the event loop.
            while len(body := memoryview(message.get("body", b""))) > _BODY_CHUNK_SIZE:
                chunk = {**message, "body": body[:_BODY_CHUNK_SIZE], "more_body": True}
                await _send_or_abort(scope, send, chunk)
                await asyncio.sleep(0)
                message["body"] = body[_BODY_CHUNK_SIZE:]
            await _send_or_abort(scope, send, message)

        await self._app(scope, receive, send_message)

    def _record_request(self, scope: Scope, status_code: int, seconds: float) -> None:
        route = getattr(scope.get("endpoint"), "__name__", "other")
        self._metrics.request_seconds.labels(route, status_code).observe(seconds)
        if scope["method"] != "GET" and (user := scope["state"].get("user_name")):
            fields = {"user": user, "route": route, "path": scope["path"], "status": status_code}
            _logger.info("request", extra=fields)


class _Server(uvicorn.Server):
    @contextlib.contextmanager
    def capture_signals(self) -> Iterator[None]:
        """Leave signals to the agent."""
        yield


async def serve_http(agent: Agent) -> None:
    """Serve until cancelled, and then answer the open requests with 503."""
    settings, name = agent.settings, agent.host.name
    credentials = agent.identity.credentials if settings.uses_tls else None
    app = create_app(agent)
    admission = Admission(app, agent.host, settings.options.request_rate)
    config = uvicorn.Config(
        _ReplyMiddleware(admission, agent, app.state.metrics),
        lifespan="off",
        ws="none",
        log_config=None,
        access_log=False,
        server_header=False,
        proxy_headers=False,
        timeout_keep_alive=_KEEP_ALIVE_S,
        ssl_certfile=agent.identity.chain_path if credentials else None,
        ssl_keyfile=credentials.key_path if credentials else None,
    )
    config.load()
    if config.ssl:
        config.ssl.num_tickets = 0  # No client resumes a session, and tickets slow a handshake.
    server = _Server(config)
    address = settings.address, settings.ports[name]
    create_protocol = functools.partial(HttpConnection, server, agent.workers)
    listener = Listener(address, create_protocol, config.ssl, CLIENT_FILE_FRACTION, _HANDSHAKE_RATE)
    _logger.info("agent started", extra={"endpoint": settings.get_endpoint(name)})
    try:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(server.serve(sockets=[]))  # It keeps the `Date` header current.
            tasks.create_task(admission.supervise_requests())
    finally:
        if server.server_state.tasks:
            await asyncio.wait(server.server_state.tasks, timeout=_DRAIN_TIMEOUT_S)
        await listener.close()
