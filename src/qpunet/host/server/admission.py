"""Decides when each request runs, so that no user's requests delay those of another.

Every user has a few slots for each kind of request, and further requests queue. A request that this
host cannot serve, because it stops or has no leader, gets 503 so that the client tries another.
"""

import asyncio
import contextlib
import math
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass
from typing import Literal

from fastapi import Request, status
from fastapi.security.utils import get_authorization_scheme_param
from starlette.datastructures import Headers
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from qpunet.control.replication.host import LedgerHost
from qpunet.host.server.bodies import JsonResponse, abort_reply, parse_content_length
from qpunet.host.server.cooperation import StepScheduler
from qpunet.host.server.http_connection import HttpConnection
from qpunet.operations.client_file import HEARTBEAT_HEADER
from qpunet.spec.submission import MAX_SUBMISSION_BYTES

DEFAULT_REQUEST_RATE = 200
_BURST_S = 5

_RequestKind = Literal["read", "status", "write", "upload", "replay"]
_SLOT_COUNTS: dict[_RequestKind, int] = {
    "read": 4,
    "status": 4,
    "write": 32,
    "upload": 4,
    "replay": 2,
}
"""Writes mostly wait for the disks, and share a sync if they are concurrent."""

_MAX_WRITE_BYTES = 1 << 20
"""A larger body, or one of unknown size, is an upload."""

_MAX_UNSENT_BYTES = 256 << 20
"""While a user's clients leave this much of their replies unread, further reads get 429."""

_STREAM_BYTES = 8 << 20
"""What a chunked reply counts as: one part, and the rows that the next ones come from."""

_MEMORY_BUDGET_BYTES = 2 * MAX_SUBMISSION_BYTES
"""For all uploads, and the inputs of analyses and archives that exceed `_MAX_UNRESERVED_BYTES`."""

_MAX_UNRESERVED_BYTES, _DEFAULT_RESERVATION_BYTES = 16 << 20, 128 << 20

_PACED_KINDS = ("read", "status")
_MAX_PAUSE_FACTOR = 15
_MAX_PAUSE_S = 0.5
_HEARTBEAT_INTERVAL_S = 0.5
_MAX_UNREADY_INTERVAL_COUNT = 4
"""Of `_HEARTBEAT_INTERVAL_S`. Most elections end sooner."""


class RateLimiter:
    """A token bucket for each user. It gains `rate` tokens a second, for `_BURST_S` seconds."""

    def __init__(self, rate: int) -> None:
        self.rate = rate
        self._refill_times: dict[str, float] = {}
        """When each user's bucket is full again."""

    def acquire(self, user_name: str, now: float) -> float:
        """Take a token and return 0, or return the seconds until there is one."""
        refill_time = max(now, self._refill_times.get(user_name, now)) + 1 / self.rate
        if (delay := refill_time - now - _BURST_S) > 0:
            return delay
        self._refill_times[user_name] = refill_time
        return 0.0


class _SlotQueue:
    """One user's slots for one kind of request.

    A few slots can still saturate the event loop. So while reads queue, a released slot stays
    unused for a multiple of the CPU time that the loop spent while the slot was held, apart from
    the wait for the ledger's confirmation.
    """

    def __init__(self, kind: _RequestKind) -> None:
        self._semaphore = asyncio.Semaphore(_SLOT_COUNTS[kind])
        self._factor_per_waiter = 1 / _SLOT_COUNTS[kind] if kind in _PACED_KINDS else 0
        self._waiter_count = 0

    @contextlib.asynccontextmanager
    async def hold_slot(self, get_start_cpu_s: Callable[[], float]) -> AsyncIterator[None]:
        self._waiter_count += 1
        try:
            await self._semaphore.acquire()
        finally:
            self._waiter_count -= 1
        try:
            yield
        finally:
            factor = min(self._factor_per_waiter * self._waiter_count, _MAX_PAUSE_FACTOR)
            pause_s = min(factor * (time.thread_time() - get_start_cpu_s()), _MAX_PAUSE_S)
            asyncio.get_running_loop().call_later(pause_s, self._semaphore.release)


class _MemoryBudget:
    """A reservation waits until it fits, so small ones pass large ones.

    A user holds half at most, so slow uploads leave room for another user's largest one.
    """

    def __init__(self) -> None:
        self._held_bytes: Counter[str | None] = Counter()
        self._released = asyncio.Event()

    @contextlib.asynccontextmanager
    async def reserve_bytes(self, user_name: str | None, size_bytes: int) -> AsyncIterator[None]:
        held_bytes = self._held_bytes
        while (
            held_bytes.total() + size_bytes > _MEMORY_BUDGET_BYTES
            or held_bytes[user_name] + size_bytes > _MEMORY_BUDGET_BYTES // 2
        ):
            await self._released.wait()
        held_bytes[user_name] += size_bytes
        try:
            yield
        finally:
            held_bytes[user_name] -= size_bytes
            self._released.set()
            self._released = asyncio.Event()


@dataclass(eq=False)
class OpenRequest:
    """A request whose reply, or the next part of it, is not ready.

    Attributes:
        needs_ledger: whether it still waits for a confirmation or a commit by other hosts.
        start_cpu_s: the loop's CPU time when the request got its slot, or later its confirmation.
    """

    connection: HttpConnection
    user_name: str | None
    queue: _SlotQueue
    memory: _MemoryBudget
    has_heartbeat: bool
    needs_ledger: bool
    start_cpu_s: float = 0.0
    unready_interval_count: int = 0
    decline_reason: str | None = None
    is_streaming: bool = False
    held_bytes: int = 0

    def __post_init__(self) -> None:
        self._timeout = asyncio.timeout(None)
        self._slot = contextlib.AsyncExitStack()
        self.is_queued = True

    @contextlib.asynccontextmanager
    async def run_in_slot(self) -> AsyncIterator[None]:
        """Run a block in a slot. `decline` interrupts it with `TimeoutError`."""
        async with self._timeout, self._slot:
            await self.acquire_slot()
            yield

    async def acquire_slot(self) -> None:
        """Wait for the user's turn."""
        self.is_queued = True
        await self._slot.enter_async_context(self.queue.hold_slot(lambda: self.start_cpu_s))
        self.is_queued, self.start_cpu_s = False, time.thread_time()

    async def release_slot(self) -> None:
        """Let the user's next request run."""
        await self._slot.aclose()

    async def reserve_memory(self, size_bytes: int, max_bytes: int | None) -> None:
        """Add `size_bytes` to `held_bytes`. Once those are many, wait for `max_bytes` in all.

        One reservation for each request cannot deadlock. It ends with the slot.
        """
        self.held_bytes += size_bytes
        threshold = _MAX_WRITE_BYTES if max_bytes else _MAX_UNRESERVED_BYTES
        if self.held_bytes - size_bytes <= threshold < self.held_bytes:
            reserved_bytes = max_bytes or _DEFAULT_RESERVATION_BYTES
            reservation = self.memory.reserve_bytes(self.user_name, reserved_bytes)
            await self._slot.enter_async_context(reservation)

    def decline(self, reason: str) -> None:
        """Cancel the request, which then gets 503 with `reason`."""
        if self.decline_reason is None:
            self.decline_reason = reason
            self._timeout.reschedule(0)


@contextlib.asynccontextmanager
async def suspend_request(request: Request) -> AsyncIterator[None]:
    """Run a block that only waits outside the user's slot, and then queue for one again."""
    open_request: OpenRequest = request.state.open_request
    await open_request.release_slot()
    open_request.needs_ledger = True
    yield
    await open_request.acquire_slot()


def _classify_request(scope: Scope) -> _RequestKind:
    if scope["method"] != "GET":
        headers = Headers(scope=scope)
        is_large = parse_content_length(headers) > _MAX_WRITE_BYTES
        return "upload" if is_large or "transfer-encoding" in headers else "write"
    if scope["path"] == "/v1/cluster" or not scope["path"].startswith("/v1/"):
        return "status"
    return "replay" if scope["path"].endswith(("/samples", "/plan-file", "/files")) else "read"


def _create_retry_response(detail: str, delay_s: float) -> JsonResponse:
    headers = {"Retry-After": str(math.ceil(delay_s))}
    return JsonResponse({"detail": detail}, status.HTTP_429_TOO_MANY_REQUESTS, headers)


def _create_decline_response(reason: str) -> JsonResponse:
    return JsonResponse({"detail": reason}, status.HTTP_503_SERVICE_UNAVAILABLE)


class Admission:
    """An ASGI application that limits, queues and supervises the requests to `app`."""

    def __init__(self, app: ASGIApp, host: LedgerHost, request_rate: int | None) -> None:
        self._app = app
        self._host = host
        self._limiter = RateLimiter(request_rate or DEFAULT_REQUEST_RATE)
        self._queues: dict[tuple[str | None, _RequestKind], _SlotQueue] = {}
        self._requests: set[OpenRequest] = set()
        self._unsent_bytes: Counter[tuple[str | None, bool]] = Counter()
        """By user, and whether the replies are the dashboard's files, which need no token."""
        self._memory = _MemoryBudget()
        self._scheduler = StepScheduler()
        self._stop_reason: str | None = None

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        """The replica may be stale here, so routes authenticate the token again."""
        _, token = get_authorization_scheme_param(Headers(scope=scope).get("authorization"))
        user = self._host.state.authenticate(token)
        user_name = user.name if user else None
        scope["state"]["connection"].record_use(user_name)
        if scope["path"] == "/health":
            await self._app(scope, receive, send)
        elif self._stop_reason:
            await _create_decline_response(self._stop_reason)(scope, receive, send)
        elif user_name and (delay_s := self._limiter.acquire(user_name, time.monotonic())):
            detail = f"{user_name} exceeds the limit of {self._limiter.rate} requests a second"
            await _create_retry_response(detail, delay_s)(scope, receive, send)
        else:
            await self._scheduler.run_coroutine(self._run_request(user_name, scope, receive, send))

    def _create_request(self, scope: Scope, user_name: str | None) -> OpenRequest:
        kind = _classify_request(scope)
        if (user_name, kind) not in self._queues:
            self._queues[user_name, kind] = _SlotQueue(kind)
        return OpenRequest(
            scope["state"]["connection"],
            user_name,
            self._queues[user_name, kind],
            self._memory,
            has_heartbeat=HEARTBEAT_HEADER in Headers(scope=scope)
            and scope["http_version"] == "1.1",
            needs_ledger=kind != "status",
        )

    async def _run_request(
        self, user_name: str | None, scope: Scope, receive: Receive, send: Send
    ) -> None:
        request, unsent_bytes = self._create_request(scope, user_name), 0
        reader = user_name, scope["path"].startswith("/dashboard")

        async def send_outside_slot(message: Message) -> None:
            """A client that reads slowly holds no slot, but its whole reply counts as unsent."""
            nonlocal unsent_bytes
            self._requests.discard(request)
            await request.release_slot()
            if message["type"] == "http.response.start":
                length = Headers(raw=message["headers"]).get("content-length")
                request.is_streaming = length is None
                unsent_bytes = _STREAM_BYTES if length is None else int(length)
                self._unsent_bytes[reader] += unsent_bytes
            await send(message)
            if request.is_streaming and message.get("more_body"):
                self._requests.add(request)
                await request.acquire_slot()

        scope["state"]["open_request"] = request
        scope["state"]["confirmation_count"] = self._host.confirmation_count
        self._requests.add(request)
        try:
            async with request.run_in_slot():
                app = self._app
                if scope["method"] == "GET" and self._unsent_bytes[reader] > _MAX_UNSENT_BYTES:
                    detail = f"the clients of {user_name} have not read their earlier replies"
                    app = _create_retry_response(detail, 1)
                await app(scope, receive, send_outside_slot)
        except TimeoutError:
            if request.decline_reason is None:
                raise
            if request.is_streaming:
                await abort_reply(request.connection.transport)
            elif request in self._requests:
                response = _create_decline_response(request.decline_reason)
                await response(scope, receive, send_outside_slot)
        finally:
            self._requests.discard(request)
            self._unsent_bytes[reader] -= unsent_bytes

    async def supervise_requests(self) -> None:
        """Send heartbeats and decline stalled requests until cancelled, and then decline all."""
        try:
            while True:
                earlier_requests = set(self._requests)
                await asyncio.sleep(_HEARTBEAT_INTERVAL_S)
                host_status = self._host.get_status()
                for request in earlier_requests & self._requests:
                    self._check_request(
                        request, None if host_status.is_ready else host_status.reason
                    )
        finally:
            self._stop_reason = f"host {self._host.name} is stopping"
            for request in self._requests:
                request.decline(self._stop_reason)

    def _check_request(self, request: OpenRequest, unready_reason: str | None) -> None:
        """A running request without a heartbeat is left to the ledger's own, longer timeouts."""
        is_stalled = (
            unready_reason and request.needs_ledger and (request.has_heartbeat or request.is_queued)
        )
        request.unready_interval_count = request.unready_interval_count + 1 if is_stalled else 0
        if request.connection.transport.is_closing():
            request.decline("the client closed the connection")
        elif request.unready_interval_count >= _MAX_UNREADY_INTERVAL_COUNT:
            request.decline(f"the ledger is unavailable: {unready_reason}")
        elif request.has_heartbeat:
            request.connection.send_heartbeat(is_streaming=request.is_streaming)
