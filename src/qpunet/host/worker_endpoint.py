"""A host's end of workers' connections. `qpunet.compute.worker.protocol` describes them."""

import asyncio
import contextlib
import heapq
import logging
import resource
import secrets
import time
from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import partial
from http import HTTPStatus
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from qpunet.compute.worker import protocol
from qpunet.compute.worker.known_batch import compute_expected_digest
from qpunet.compute.worker.runtime import ComputeRuntime
from qpunet.control.ledger.model import hash_token
from qpunet.control.ledger.worker_credentials import WorkerCredential
from qpunet.control.replication.host import LedgerHost
from qpunet.control.scheduler.gateway import Gateway
from qpunet.control.scheduler.session import Session
from qpunet.control.scheduler.time_slices import iterate_in_slices
from qpunet.support.errors import RefusalError, UnavailableError
from qpunet.support.leases.channel import SESSION_TIMEOUT_S
from qpunet.support.leases.reports import ExecutorInfo, Report
from qpunet.support.network.concurrency import IterationLimiter, TaskSet, run_first
from qpunet.support.network.streams import MessageStream
from qpunet.support.network.transfer import receive_file, split_chunks
from qpunet.support.resource_limits import WORKER_FILE_FRACTION, get_limit

_logger = logging.getLogger(__name__)

_HANDSHAKE_TIMEOUT_S = 20.0
_MAX_UNREADY_S = 5.0
"""A host without a leader for this long sends its workers to the others. Elections end sooner."""

_FILE_REQUESTS_PER_ITERATION = 16
"""More would delay the heartbeats between hosts, each of which takes several iterations."""

_SATURATED_UTILIZATION, _MAX_MOVED_COUNT = 0.8, 5
"""In each heartbeat interval. A worker that changes hosts loses its running batches."""

_ALTERNATIVES_RETRY_S = 60.0
"""A worker that the other hosts have turned away may have to try them again after this long."""

_MAX_NAME_LENGTH = 128
_MAX_DECODER_COUNT = 64

_HANDSHAKE = msgspec.msgpack.Decoder(protocol.OpenSession | protocol.AttachFiles)
_REPORTS = msgspec.msgpack.Decoder(list[Report])
_FILE_REQUEST = msgspec.msgpack.Decoder(protocol.FetchFile | protocol.StoreFile)


@dataclass(frozen=True)
class WorkerStatus:
    """A worker that is connected to `host` with the ID `worker_file` since a Unix time."""

    name: str
    host: str
    worker_file: str
    cores: int
    memory_limit_bytes: int
    decoders: list[str]
    connected_at: float
    lease_count: int


@dataclass(eq=False)
class _Worker:
    info: ExecutorInfo
    credential: WorkerCredential
    session: Session
    messages: MessageStream
    files: MessageStream | None = None
    has_alternatives: bool = False
    connected_at: float = field(default_factory=time.time)

    def close(self) -> None:
        self.session.close()
        self.messages.close()
        if self.files:
            self.files.close()


class WorkerEndpoint:
    """Admits workers, and connects each one to a session of `gateway`.

    Attributes:
        event_counts: how many workers were `connected`, `disconnected` and `refused`.
    """

    def __init__(self, host: LedgerHost, gateway: Gateway, runtime: ComputeRuntime) -> None:
        self.event_counts = Counter(dict.fromkeys(("connected", "disconnected", "refused"), 0))
        self._host = host
        self._gateway = gateway
        self._runtime = runtime
        self._versions = protocol.collect_versions()
        self._known_batch: asyncio.Task[str] | None = None
        self._workers: dict[str, _Worker] = {}
        """By session secret."""
        self._streams: set[MessageStream] = set()
        self._tasks = TaskSet()
        self._limiter = IterationLimiter(_FILE_REQUESTS_PER_ITERATION)

    def list_workers(self) -> list[WorkerStatus]:
        """Return the workers that are connected to this host."""
        return [
            WorkerStatus(
                worker.info.name,
                self._host.name,
                worker.credential.id,
                worker.info.core_count,
                worker.info.memory_bytes,
                sorted(worker.info.decoders),
                worker.connected_at,
                worker.session.lease_count,
            )
            for worker in self._workers.values()
        ]

    async def serve(self) -> NoReturn:
        """Send heartbeats while this host can serve. Cancellation closes every connection."""
        ready_at = started_at = time.monotonic()
        cpu_s = time.thread_time()
        try:
            while True:
                await asyncio.sleep(started_at + protocol.HEARTBEAT_INTERVAL_S - time.monotonic())
                busy_s, elapsed_s = time.thread_time() - cpu_s, time.monotonic() - started_at
                started_at, cpu_s = started_at + elapsed_s, cpu_s + busy_s
                if busy_s > _SATURATED_UTILIZATION * elapsed_s:
                    self._move_excess_workers()
                if self._host.get_status().is_ready:
                    ready_at = time.monotonic()
                if self._known_batch is None and self._host.state.accepts_workers(time.time()):
                    self._start_known_batch()
                is_unready = time.monotonic() > ready_at + _MAX_UNREADY_S
                progress_interval_s = self._gateway.usage_interval_s / 2
                async for worker in iterate_in_slices(list(self._workers.values())):
                    if is_unready:
                        worker.close()
                    worker.messages.send(progress_interval_s)
        finally:
            await self._tasks.cancel()

    def _move_excess_workers(self) -> None:
        """Disconnect a few workers beyond the limit, as after an election or a host's return."""
        count = min(len(self._workers) - self._gateway.worker_limit, _MAX_MOVED_COUNT)
        max_time = time.time() - _ALTERNATIVES_RETRY_S
        movable = (
            x for x in self._workers.values() if x.has_alternatives or x.connected_at < max_time
        )
        for worker in heapq.nsmallest(count, movable, lambda x: x.session.lease_count):
            worker.close()

    def accept_upgrade(
        self, headers: Mapping[str, str], release_connection: Callable[[], None]
    ) -> asyncio.Protocol:
        """Return the protocol that answers an upgrade request with the lowercase `headers`.

        Args:
            release_connection: called once the worker is admitted or the connection has ended.
        """

        def start_serving(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            stream = MessageStream(reader, writer, protocol.MAX_MESSAGE_BYTES, _HANDSHAKE_TIMEOUT_S)
            self._tasks.start(self._serve_connection(stream, headers, release_connection))

        return asyncio.StreamReaderProtocol(asyncio.StreamReader(), start_serving)

    async def _serve_connection(
        self, stream: MessageStream, headers: Mapping[str, str], release: Callable[[], None]
    ) -> None:
        with contextlib.ExitStack() as cleanup, contextlib.suppress(OSError, UnavailableError):
            cleanup.callback(release)
            cleanup.callback(stream.writer.close)
            try:
                credential = await self._admit_worker(headers)
            except (RefusalError, UnavailableError) as error:
                self._send_error_reply(stream.writer, error)
                stream.writer.close()
                await stream.writer.wait_closed()
                return
            release()
            self._streams.add(stream)
            cleanup.callback(self._streams.remove, stream)
            upgrade = f"Connection: Upgrade\r\nUpgrade: {protocol.UPGRADE_PROTOCOL}"
            _send_http_reply(stream.writer, HTTPStatus.SWITCHING_PROTOCOLS, upgrade)
            if isinstance(request := await stream.receive(_HANDSHAKE), protocol.OpenSession):
                await self._serve_session(stream, request, credential)
            elif (worker := self._workers.get(request.session_secret)) and not worker.files:
                worker.has_alternatives = protocol.ALTERNATIVES_HEADER in headers
                await self._serve_files(stream, worker)

    async def _admit_worker(self, headers: Mapping[str, str]) -> WorkerCredential:
        token = headers.get("authorization", "").removeprefix("Bearer ")
        if silent_name := headers.get(protocol.SILENT_HOST_HEADER):
            self._require_credential(hash_token(token))
            await self._host.confirm_failure(silent_name)
        if not (status := self._host.get_status()).is_ready:
            raise UnavailableError(f"host {status.name} is not ready: {status.reason}")
        await self._host.synchronize()
        credential = self._require_credential(hash_token(token))
        try:
            text = headers.get(protocol.VERSIONS_HEADER, "")
            versions = {"qpunet": "none"} | msgspec.json.decode(text, type=dict[str, str])
        except msgspec.DecodeError as error:
            raise RefusalError(f"header {protocol.VERSIONS_HEADER} is invalid: {error}") from error
        if differences := [
            f"{name} {versions[name][:_MAX_NAME_LENGTH]} instead of {expected}"
            for name, expected in self._versions.items()
            if versions.get(name, expected) != expected
        ]:
            raise RefusalError(
                f"the worker lacks the cluster's version: it has {', '.join(differences)}"
            )
        is_full = len(self._streams) // 2 >= self._gateway.worker_limit
        if is_full and protocol.ALTERNATIVES_HEADER in headers:
            raise UnavailableError(f"host {status.name} leaves this worker to a less busy host")
        if len(self._streams) >= WORKER_FILE_FRACTION * get_limit(resource.RLIMIT_NOFILE):
            raise UnavailableError(
                f"host {status.name} has {len(self._workers)} workers, which is as many as its "
                "limit on open files (`ulimit -Hn`) allows"
            )
        return credential

    def _require_credential(self, token_hash: str) -> WorkerCredential:
        credential = self._host.state.worker_credentials.get(token_hash)
        state = credential.get_state(time.time()) if credential else "unknown to this cluster"
        if credential is None or state != "valid":
            remedy = (
                "`qpunet cluster enable-worker-file` enables it"
                if state == "disabled"
                else "`qpunet cluster worker-file` writes a new one"
            )
            raise RefusalError(f"the worker file is {state}; {remedy}")
        return credential

    def _send_error_reply(self, writer: asyncio.StreamWriter, error: Exception) -> None:
        status = HTTPStatus.SERVICE_UNAVAILABLE
        if isinstance(error, RefusalError):
            status = HTTPStatus.FORBIDDEN
            self._record_refusal(writer, str(error))
        body = str(error).encode()
        headers = f"Connection: close\r\nContent-Type: text/plain\r\nContent-Length: {len(body)}"
        _send_http_reply(writer, status, headers, body)

    def _record_refusal(self, writer: asyncio.StreamWriter, reason: str) -> None:
        self.event_counts["refused"] += 1
        fields = {"address": writer.get_extra_info("peername"), "reason": reason}
        _logger.warning("refused a worker", extra=fields)

    def _start_known_batch(self) -> asyncio.Task[str]:
        task = self._known_batch
        if task is None or (task.done() and task.exception()):
            task = self._known_batch = self._tasks.start(compute_expected_digest(self._runtime))
        return task

    def _describe_exclusion(self, worker_id: str) -> str | None:
        if reason := self._gateway.exclusions.get(worker_id):
            return f"the worker computes wrongly: {reason}; check its hardware and installation"
        return None

    async def _serve_session(
        self, stream: MessageStream, request: protocol.OpenSession, credential: WorkerCredential
    ) -> None:
        expected = await asyncio.shield(self._start_known_batch())
        worker_id = request.info.machine[:_MAX_NAME_LENGTH]
        reason = self._describe_exclusion(worker_id)
        if (digest := request.known_batch_digest[:_MAX_NAME_LENGTH]) != expected:
            reason = (
                f"the worker does not reproduce the known batch: its digest is {digest}, and that "
                f"of host {self._host.name} is {expected}; check its hardware and installation"
            )
        if reason:
            self._record_refusal(stream.writer, reason)
            stream.send(protocol.SessionReply(refusal=reason))
            return
        decoders = sorted(name for name in request.info.decoders if len(name) <= _MAX_NAME_LENGTH)
        del decoders[_MAX_DECODER_COUNT:]
        nondeterministic_decoders = request.info.nondeterministic_decoders.intersection(decoders)
        versions = request.info.decoder_versions
        info = replace(
            request.info,
            name=request.info.name[:_MAX_NAME_LENGTH],
            is_computing=True,
            machine=worker_id,
            decoders=frozenset(decoders) - nondeterministic_decoders,  # No audit could check them.
            nondeterministic_decoders=nondeterministic_decoders,
            decoder_versions={x: versions.get(x, "unknown")[:_MAX_NAME_LENGTH] for x in decoders},
        )
        secret = secrets.token_hex(16)
        session = self._gateway.open_session(info, is_worker=True, credential=credential)
        worker = self._workers[secret] = _Worker(info, credential, session, stream)
        fields = {"worker": info.name, "worker_file": credential.id}
        self.event_counts["connected"] += 1
        _logger.info("a worker connected", extra=fields)
        try:
            stream.timeout_s = None  # The gateway closes a silent session.
            stream.send(protocol.SessionReply(secret, host_name=self._host.name))
            await run_first(self._forward_reports(worker), self._forward_orders(worker))
        except (RefusalError, UnavailableError) as error:
            _logger.info("a worker disconnected", extra=fields | {"reason": str(error)})
        finally:
            self.event_counts["disconnected"] += 1
            self._workers.pop(secret).close()

    async def _forward_reports(self, worker: _Worker) -> NoReturn:
        while True:
            reports = await worker.messages.receive(_REPORTS)
            self._require_credential(worker.credential.token_hash)
            await self._gateway.slices.run(partial(worker.session.send_reports, reports))

    async def _forward_orders(self, worker: _Worker) -> NoReturn:
        while True:
            orders = await worker.session.receive_orders()
            self._require_credential(worker.credential.token_hash)
            worker.messages.send(orders)
            if worker.messages.writer.transport.get_write_buffer_size():
                async with asyncio.timeout(SESSION_TIMEOUT_S):
                    await worker.messages.writer.drain()

    async def _serve_files(self, stream: MessageStream, worker: _Worker) -> None:
        worker.files, stream.timeout_s = stream, None
        with contextlib.closing(worker), contextlib.suppress(RefusalError):
            while True:
                request = await stream.receive(_FILE_REQUEST)
                await self._limiter.wait_for_turn()
                is_upload = isinstance(request, protocol.StoreFile)
                content = await receive_file(stream) if is_upload else b""
                self._require_credential(worker.credential.token_hash)
                try:
                    if isinstance(request, protocol.StoreFile):
                        await worker.session.store_file(request.lease_id, request.digest, content)
                    content = b"" if is_upload else await worker.session.fetch_file(request.digest)
                except UnavailableError as error:
                    stream.send(f"host {self._host.name}: {error}")
                    continue
                stream.send(None)
                for chunk in split_chunks(content):
                    stream.send(chunk)
                    await stream.writer.drain()
                del content, chunk


def _send_http_reply(
    writer: asyncio.StreamWriter, status: HTTPStatus, headers: str, body: bytes = b""
) -> None:
    if not writer.is_closing():
        writer.write(f"HTTP/1.1 {status} {status.phrase}\r\n{headers}\r\n\r\n".encode() + body)
