"""A worker's outbound connections to the hosts."""

import asyncio
import contextlib
import json
import logging
import random
import ssl
import time
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from http import HTTPStatus
from typing import NoReturn, TypeVar
from urllib.parse import urlsplit

import cachetools
import msgspec

from qpunet.compute.nodes.sockets import configure_tcp_socket
from qpunet.compute.worker import protocol
from qpunet.compute.worker.worker_file import WorkerFile
from qpunet.spec.plans import ConfigurationKey
from qpunet.support.errors import InvalidInputError, RefusalError, UnavailableError
from qpunet.support.leases.channel import REPORT_INTERVAL_S, SESSION_TIMEOUT_S
from qpunet.support.leases.orders import Order
from qpunet.support.leases.reports import BatchFinished, LeaseEnded, Progress, Report
from qpunet.support.network.listener import BACKGROUND_ALPN_PROTOCOL
from qpunet.support.network.streams import MessageStream
from qpunet.support.network.transfer import receive_file, split_chunks

_Result = TypeVar("_Result")
_logger = logging.getLogger(__name__)

_CONNECT_TIMEOUT_S = 3.0
_MAX_CONNECT_TIMEOUT_S = 16.0
"""The timeout doubles with each round, so that a dead host costs little and a slow one works."""

_MAX_SILENCE_S = 1.2
"""After this long without a heartbeat, a worker asks another host whether its own has failed."""

_ALTERNATIVE_ATTEMPT_COUNT = 2
"""Of each other host, before a full host must accept. One may time out among many new workers."""

_MIN_BACKOFF_S = 0.25
_MAX_BACKOFF_S = 4.0
_FILE_CACHE_BYTES = 32 << 20
_MAX_REASON_BYTES = 4096

_ORDERS = msgspec.msgpack.Decoder(list[Order] | float)
_SESSION_REPLY = msgspec.msgpack.Decoder(protocol.SessionReply)
_FILE_REPLY = msgspec.msgpack.Decoder(str | None)


class RemoteChannel:
    """The `LeaseChannel` of a session on a host. Losing either stream closes it."""

    def __init__(
        self,
        messages: MessageStream,
        files: MessageStream,
        confirm_failure: Callable[[], Awaitable[bool]],
    ) -> None:
        self._messages = messages
        self._min_timeout_s = messages.timeout_s
        self._files = files
        self._file_replies: deque[asyncio.Future[bytes | str]] = deque()
        self._cache = cachetools.LRUCache[str, bytes](_FILE_CACHE_BYTES, getsizeof=len)
        self._reports: list[Report] = []
        self._flush_timer: asyncio.TimerHandle | None = None
        self._flush_deadline = self._progress_sent_at = self._progress_interval_s = 0.0
        self._progress = defaultdict[int, dict[ConfigurationKey, Progress]](dict)
        """By lease ID, the latest unsent report of each member."""
        self._file_receiver = asyncio.create_task(self._receive_files())
        self._host_monitor = asyncio.create_task(self._monitor_host(confirm_failure))

    def send_reports(self, reports: Sequence[Report]) -> None:
        """A message costs the host more than a result, so results wait for the lease's end."""
        for report in reports:
            if isinstance(report, Progress):
                self._progress[report.lease_id][report.key] = report
                continue
            if isinstance(report, LeaseEnded):
                self._reports += self._progress.pop(report.lease_id, {}).values()
            self._reports.append(report.pack() if isinstance(report, BatchFinished) else report)
        if not all(isinstance(report, BatchFinished | Progress) for report in reports):
            self._flush_reports()
        elif self._flush_timer is None:
            loop = asyncio.get_running_loop()
            self._flush_timer = loop.call_at(self._flush_deadline, self._flush_reports)

    def _flush_reports(self) -> None:
        if self._flush_timer:
            self._flush_timer.cancel()
        now = asyncio.get_running_loop().time()
        if now >= self._progress_sent_at + self._progress_interval_s:
            self._reports[:0] = (x for members in self._progress.values() for x in members.values())
            self._progress.clear()
            self._progress_sent_at = now
        self._send_messages(self._reports)
        self._reports, self._flush_timer, self._flush_deadline = [], None, now + REPORT_INTERVAL_S

    def _send_messages(self, reports: list[Report]) -> None:
        data = msgspec.msgpack.encode(reports)
        if len(data) <= protocol.MAX_MESSAGE_BYTES or len(reports) == 1:
            self._messages.send(msgspec.Raw(data))
        else:
            self._send_messages(reports[: len(reports) // 2])
            self._send_messages(reports[len(reports) // 2 :])

    async def receive_orders(self) -> list[Order]:
        while isinstance(message := await self._messages.receive(_ORDERS), float):
            self._progress_interval_s = message
            if self._min_timeout_s:
                self._messages.timeout_s = self._min_timeout_s + 2 * message
        return message

    async def fetch_file(self, digest: str) -> bytes:
        if (content := self._cache.get(digest)) is None:
            content = await self._request_file(protocol.FetchFile(digest))
            if len(content) <= _FILE_CACHE_BYTES:
                self._cache[digest] = content
        return content

    async def store_file(self, lease_id: int, digest: str, content: bytes) -> None:
        await self._request_file(protocol.StoreFile(lease_id, digest), *split_chunks(content))

    def close(self) -> None:
        self._host_monitor.cancel()
        self._flush_reports()
        self._messages.writer.close()  # It still sends the results that are queued.
        self._files.close()

    async def _monitor_host(self, confirm_failure: Callable[[], Awaitable[bool]]) -> None:
        """Silence alone may be due to this machine or its network, so it needs a second opinion.

        A host with many workers gets longer. Their move would overload the other hosts too.
        """
        checked_at = 0.0
        while True:
            received_at = self._messages.received_at
            silence_s = max(_MAX_SILENCE_S, self._progress_interval_s)
            await asyncio.sleep(max(received_at, checked_at) + silence_s - time.monotonic())
            if self._messages.received_at == received_at:
                if await confirm_failure() and self._messages.received_at == received_at:
                    _logger.warning("no other host gets an answer from this worker's host either")
                    self._messages.close()
                    return
                checked_at = time.monotonic()

    async def _request_file(self, *messages: object) -> bytes:
        """Requests are pipelined, so any number of them costs one round trip."""
        if self._file_receiver.done():
            raise UnavailableError("the session is closed")
        for message in messages:
            self._files.send(message)
        self._file_replies.append(asyncio.get_running_loop().create_future())
        if isinstance(reply := await self._file_replies[-1], str):
            raise UnavailableError(reply)
        return reply

    async def _receive_files(self) -> None:
        with contextlib.suppress(UnavailableError):
            while True:
                reply = await self._files.receive(_FILE_REPLY) or await receive_file(self._files)
                if not (future := self._file_replies.popleft()).done():
                    future.set_result(reply)
        self.close()
        for future in self._file_replies:
            if not future.done():
                future.set_result("the session is closed")


class HostConnector:
    """Tries the hosts of `worker_file` in random order, with backoff, until one accepts.

    The methods raise `RefusalError` if most hosts refuse this worker and none accepts it.
    """

    def __init__(self, worker_file: WorkerFile) -> None:
        self._endpoints = random.sample(worker_file.endpoints, len(worker_file.endpoints))
        self._headers = (
            f"Connection: Upgrade\r\nUpgrade: {protocol.UPGRADE_PROTOCOL}\r\n"
            f"Authorization: Bearer {worker_file.worker_token}\r\n"
            f"{protocol.VERSIONS_HEADER}: {json.dumps(protocol.collect_versions())}\r\n"
        )
        self._tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._tls_context.set_alpn_protocols(["http/1.1", BACKGROUND_ALPN_PROTOCOL])
        if worker_file.ca_certificate:
            try:
                self._tls_context.load_verify_locations(cadata=worker_file.ca_certificate)
            except (ssl.SSLError, TypeError) as error:
                raise InvalidInputError(f"ca_certificate is not valid PEM: {error}") from error

    async def check_admission(self) -> None:
        """Return once a host accepts the credential and the versions."""
        (await self._try_hosts(self._open_stream)).close()

    async def open_session(self, request: protocol.OpenSession) -> RemoteChannel:
        """Return a new session. The host of the previous one is tried last."""
        attempt_counts = dict.fromkeys(self._endpoints, 0)

        async def connect(endpoint: str) -> RemoteChannel:
            attempt_counts[endpoint] += 1
            counts = (count for other, count in attempt_counts.items() if other != endpoint)
            has_alternatives = any(count < _ALTERNATIVE_ATTEMPT_COUNT for count in counts)
            header = f"{protocol.ALTERNATIVES_HEADER}: true\r\n" if has_alternatives else ""
            return await self._open_session(endpoint, request, header)

        return await self._try_hosts(connect)

    async def _try_hosts(self, connect: Callable[[str], Awaitable[_Result]]) -> _Result:
        backoff_s, timeout_s = _MIN_BACKOFF_S, _CONNECT_TIMEOUT_S
        logged_causes: dict[str, str] = {}
        while True:
            errors: list[Exception] = []
            for endpoint in self._endpoints:
                try:
                    async with asyncio.timeout(timeout_s):
                        result = await connect(endpoint)
                except (OSError, UnavailableError, RefusalError) as error:
                    errors.append(error)
                    cause = str(error) or "it did not answer in time"
                    if cause != logged_causes.get(endpoint):
                        _logger.warning("cannot connect to %s: %s", endpoint, cause)
                    logged_causes[endpoint] = cause
                else:
                    self._endpoints.sort(key=lambda other: (other == endpoint, random.random()))
                    return result
            _raise_refusal(errors)
            await asyncio.sleep(random.uniform(backoff_s / 2, backoff_s))
            backoff_s = min(2 * backoff_s, _MAX_BACKOFF_S)
            timeout_s = min(2 * timeout_s, _MAX_CONNECT_TIMEOUT_S)

    async def _open_session(
        self, endpoint: str, request: protocol.OpenSession, header: str
    ) -> RemoteChannel:
        with contextlib.ExitStack() as cleanup:
            files = await self._open_stream(endpoint, header)
            cleanup.enter_context(contextlib.closing(files))
            messages = cleanup.enter_context(contextlib.closing(await self._open_stream(endpoint)))
            messages.send(request)
            reply = await messages.receive(_SESSION_REPLY)
            if reply.refusal:
                raise RefusalError(reply.refusal)
            files.send(protocol.AttachFiles(reply.session_secret))
            messages.timeout_s = SESSION_TIMEOUT_S
            cleanup.pop_all()
        _logger.info("connected to %s", endpoint)
        return RemoteChannel(messages, files, partial(self._confirm_failure, reply.host_name))

    async def _confirm_failure(self, host_name: str) -> bool:
        """Return whether the next host can serve, but cannot reach the current one, `host_name`."""
        *others, current = self._endpoints
        if not others:
            return False
        header = f"{protocol.SILENT_HOST_HEADER}: {host_name}\r\n"
        try:
            async with asyncio.timeout(_CONNECT_TIMEOUT_S):
                (await self._open_stream(others[0], header)).close()
        except (OSError, UnavailableError, RefusalError):
            self._endpoints = [*others[1:], others[0], current]
            return False
        return True

    async def _open_stream(self, endpoint: str, extra_headers: str = "") -> MessageStream:
        url = urlsplit(endpoint)
        context = self._tls_context if url.scheme == "https" else None
        reader, writer = await asyncio.open_connection(url.hostname, url.port, ssl=context)
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(writer.transport.abort)
            configure_tcp_socket(writer.get_extra_info("socket"))
            headers = f"Host: {url.netloc}\r\n{self._headers}{extra_headers}"
            request = f"GET /v1/worker HTTP/1.1\r\n{headers}\r\n"
            writer.write(request.encode())
            try:
                status_code = int((await reader.readuntil(b"\r\n\r\n")).split()[1])
            except (EOFError, LookupError, ValueError, asyncio.LimitOverrunError) as error:
                raise UnavailableError("it sent no HTTP reply") from error
            if status_code != HTTPStatus.SWITCHING_PROTOCOLS:
                _raise_error_reply(status_code, await reader.read(_MAX_REASON_BYTES))
            cleanup.pop_all()
        return MessageStream(reader, writer)


def _raise_error_reply(status_code: int, body: bytes) -> NoReturn:
    if status_code == HTTPStatus.NOT_FOUND:
        raise RefusalError("the cluster's version of qpunet is older than 0.3, and has no workers")
    error_type = RefusalError if status_code == HTTPStatus.FORBIDDEN else UnavailableError
    raise error_type(body.decode(errors="replace") or f"HTTP status {status_code}")


def _raise_refusal(errors: list[Exception]) -> None:
    """Raise if most of the hosts' `errors` are refusals. One host may have a wrong clock."""
    refusals = [e for e in errors if isinstance(e, RefusalError | ssl.SSLCertVerificationError)]
    if 2 * len(refusals) > len(errors):
        reasons = [str(error) for error in refusals if isinstance(error, RefusalError)]
        other_cluster = f"the worker file belongs to another cluster: {refusals[0]}"
        raise RefusalError(max(reasons, key=reasons.count, default=other_cluster))
