"""Connects the protocol's state machine to the clock, the network, the disk and etcd."""

import asyncio
import itertools
import logging
import random
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from qpunet.control.ledger.blobs import BLOB_DIRECTORY_NAME, BlobStore
from qpunet.control.ledger.model import ConfigurationKey, Position
from qpunet.control.ledger.replica import Replica
from qpunet.control.replication.disk_reserve import DiskReserve
from qpunet.control.replication.etcd.client import EtcdClient
from qpunet.control.replication.etcd.log import EtcdLog
from qpunet.control.replication.etcd.maintenance import EtcdMaintenance
from qpunet.control.replication.etcd.member import EtcdMember
from qpunet.control.replication.file_transfer import FileTransfer
from qpunet.control.replication.high_water_mark import HighWaterMark
from qpunet.control.replication.protocol import events, instructions
from qpunet.control.replication.protocol.etcd_layout import get_client_url
from qpunet.control.replication.protocol.host_state import HostSettings
from qpunet.control.replication.protocol.machine import PEER_METHODS, StateMachine
from qpunet.control.replication.protocol.messages import (
    ETCD_TIMEOUT_S,
    LEADER_TIMEOUT_S,
    PING,
    DiskSpace,
)
from qpunet.control.replication.replica_copy import save_replica
from qpunet.control.replication.storage import DiskMonitor, StorageSettings
from qpunet.control.replication.synced_position import read_synced_position, write_synced_position
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.support.errors import QpunetError, StorageFullError, UnavailableError
from qpunet.support.network.concurrency import Notifier, TaskSet
from qpunet.support.network.identity import HostIdentity, read_known_membership
from qpunet.support.network.members import Member
from qpunet.support.network.methods import Method, Request, Response
from qpunet.support.network.rpc import RpcEndpoint

Subscriber = Callable[[set[ConfigurationKey] | None], object]

_TIMER_RESOLUTION_S = 0.001
"""uvloop rounds a shorter delay to zero, which would poll until the deadline."""

_logger = logging.getLogger(__name__)


class Driver:
    """Turns I/O into events, and instructions into I/O. It makes no protocol decision.

    Attributes:
        changed: notified when the state, the leader or the admission changes.
        join_refusal: why the cluster refuses this host as a member.
        unreachable_term: see `events.HostHealth`.
    """

    _etcd_log: EtcdLog
    _etcd_tasks: TaskSet

    def __init__(self, identity: HostIdentity, etcd_path: Path, settings: StorageSettings) -> None:
        self.tasks = TaskSet()
        self.changed = Notifier()
        self.subscribers: list[Subscriber] = []
        self.join_refusal: str | None = None
        self.unreachable_term: Position | None = None
        self.rpc = RpcEndpoint(identity)
        self.replica = Replica(identity.ledger_directory)
        self.replica.save_fork = self._save_fork
        self.replica.handle_reload = partial(self._notify_subscribers, None)
        self.disk = DiskMonitor(identity.ledger_directory, settings.min_free_bytes)
        self.reserve = DiskReserve(identity.ledger_directory, self.disk)
        self.blobs = BlobStore(
            identity.ledger_directory / BLOB_DIRECTORY_NAME, self.disk.track_write
        )
        self.transfer = FileTransfer(self.rpc, self.replica, self.blobs, self.disk, self.tasks)
        self.etcd = EtcdMember(identity, etcd_path)
        self.mark = HighWaterMark(identity)
        membership = read_known_membership(identity)
        self.mark.record_membership(membership.index, membership.epoch)
        host_settings = HostSettings(
            identity.member,
            self.mark.membership_index,
            settings.min_free_bytes,
            settings.log_retention_s,
            ENGINE_VERSION,
            self.mark.progress,
            identity.may_lead_alone,
            self.mark.membership_epoch,
            identity.credentials.read_serial(),
            max(self.mark.acknowledged_position, read_synced_position(identity)),
        )
        self.machine = StateMachine(
            host_settings, self.replica, self.blobs, random.SystemRandom(), time.monotonic()
        )
        self._identity = identity
        self._etcd_context = identity.credentials.create_context(is_server=False)
        self._events: list[events.Event] = []
        self._request_ids = itertools.count()
        self._responses: dict[int, asyncio.Future[Any]] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._is_started = self._is_closed = False
        for method in PEER_METHODS:
            self.rpc.register(method, partial(self.send_request, method))
        self.rpc.register(PING, lambda _: asyncio.sleep(0))

    async def start(self) -> None:
        """Load the replica, accept connections and take part in elections."""
        try:
            await self.send_request(events.OPEN, None)
        except StorageFullError:
            await self.reserve.release_slice(has_failed=True)
            await self.send_request(events.OPEN, None)
        await self.rpc.listen()
        self._is_started = True
        self.send_event(events.Started())

    async def close(self, is_temporary: bool) -> None:
        """Stop every activity, and store a checkpoint so that the next start replays nothing."""
        frees_space = is_temporary and self.disk.has_space
        await self.rpc.close()
        self._events.append(events.Stopped())
        self._handle_events()
        self._is_closed = True
        for request_id in list(self._responses):
            self._set_response(request_id, self._create_stopped_error())
        await asyncio.sleep(0)  # A task that is cancelled before it starts skips its cleanup.
        await self.tasks.cancel()
        self.transfer.close()
        await self.etcd.transfer_leadership()
        await (self.etcd.stop() if frees_space else self.etcd.end_process())
        with suppress(UnavailableError):
            await self.replica.write_checkpoint(self.machine.host.trim_index)
        await self.replica.close()
        if frees_space:
            self.reserve.delete_file()
        self.mark.close()

    @property
    def leader(self) -> Member | None:
        """The leader, or the coordinator of a new epoch, if this host has heard from it lately."""
        return self.machine.host.get_leader(time.monotonic())

    def send_event(self, event: events.Event) -> None:
        """Queue `event`. The events of one loop iteration are handled together."""
        if not self._events:
            asyncio.get_running_loop().call_soon(self._handle_events)
        self._events.append(event)

    async def send_request(self, method: Method[Request, Response], request: Request) -> Response:
        """Return the state machine's response to `request`, or raise its error."""
        if self._is_closed:
            raise self._create_stopped_error()
        request_id = next(self._request_ids)
        future = self._responses[request_id] = asyncio.get_running_loop().create_future()
        self.send_event(events.RequestReceived(request_id, method, request))
        response: Response | Exception = await future
        if isinstance(response, Exception):
            raise response
        return response

    def _create_stopped_error(self) -> UnavailableError:
        return UnavailableError(f"host {self._identity.name} has stopped")

    def _set_response(self, request_id: int, response: object) -> None:
        if not (future := self._responses.pop(request_id)).cancelled():
            future.set_result(response)

    def _handle_events(self) -> None:
        new_events, self._events = self._events, []
        if self._is_closed:
            return
        health = events.HostHealth(
            self.etcd.get_report(),
            self.disk.has_space,
            self.disk.is_writable,
            self.rpc.is_refused,
            self.join_refusal,
            self.disk.state,
            self.unreachable_term,
            self.disk.is_write_overdue,
            space=DiskSpace(self.disk.free_bytes, self.disk.device_id, self.reserve.is_complete),
        )
        if health != self.machine.host.health:
            new_events.insert(0, events.HealthChanged(health))
        output = self.machine.handle_events(new_events, time.monotonic())
        if self._is_started and not self.replica.is_damaged:
            self.mark.record_progress(self.machine.host.progress)
        for instruction in output:
            try:
                self._start_instruction(instruction)
            except Exception:  # The following instructions include the timer.
                _logger.exception("instruction %s failed", type(instruction).__name__)

    def _start_instruction(self, instruction: instructions.Instruction) -> None:
        if isinstance(instruction, instructions.EtcdOperation):
            start = partial(self._run_etcd_operation, instruction, self._etcd_log)
            self._track_operation(instruction, start, self._etcd_tasks)
        elif isinstance(instruction, instructions.Operation):
            start = partial(self._run_operation, instruction)
            self._track_operation(instruction, start, self.tasks)
        else:
            self._apply_notification(instruction)

    def _track_operation(
        self,
        operation: instructions.Operation[Any],
        start: Callable[[], Coroutine[Any, Any, object]],
        tasks: TaskSet,
    ) -> None:
        async def capture_result() -> object:
            try:
                return await start()
            except Exception as error:
                return error

        def send_result(task: asyncio.Task[object]) -> None:
            result = UnavailableError("the term ended") if task.cancelled() else task.result()
            self.send_event(events.OperationFinished(operation, result))

        tasks.start(capture_result()).add_done_callback(send_result)

    def _apply_notification(self, notification: instructions.Notification) -> None:
        match notification:
            case instructions.Respond(request_id, response):
                self._set_response(request_id, response)
            case instructions.SetTimer(deadline):
                if self._timer:
                    self._timer.cancel()
                delay_s = max(deadline - time.monotonic(), _TIMER_RESOLUTION_S)
                loop = asyncio.get_running_loop()
                self._timer = loop.call_later(delay_s, self.send_event, events.TimerExpired())
            case instructions.PublishState(is_reset):
                self._publish_state(is_reset)
            case instructions.PublishStatus():
                self.changed.notify()
            case instructions.RecordWriteFailure():
                self.disk.record_write_failure()
            case instructions.DeleteSnapshot(name):
                self.transfer.delete_snapshot(name)
            case instructions.ReportDefect(error):
                _logger.error("a replication procedure failed", exc_info=error)
            case instructions.ConnectEtcd(epoch, hosts):
                endpoints = list(map(get_client_url, hosts))
                client = EtcdClient(lambda: endpoints, self._etcd_context, ETCD_TIMEOUT_S)
                self._etcd_log, self._etcd_tasks = EtcdLog(client, epoch), TaskSet()
            case instructions.DisconnectEtcd():
                self.tasks.start(_disconnect_etcd(self._etcd_log.client, self._etcd_tasks))

    async def _run_operation(self, operation: instructions.Operation[Any]) -> object:
        match operation:
            case instructions.Call(peer, method, request, timeout_s):
                return await self.rpc.call(peer, method, request, timeout_s)
            case instructions.StoreRecords(records, epoch):
                digests = {digest for record in records for digest in record.blob_digests}
                with self.disk.track_write(), self.blobs.pin(digests):
                    await self.replica.store_records(records, epoch)
                    await self._store_position()
            case instructions.FetchBlobs(digests, first_source):
                await self.transfer.fetch_blobs(digests, first_source)
            case instructions.RetainBlobs(digests):
                for digest in digests:
                    self.blobs.retain(digest)
            case instructions.OpenReplica():
                await self.replica.open()
                self.blobs.forget_deleted_files()
            case instructions.StorePromise(epoch):
                with self.disk.track_write():
                    await self.replica.promise_epoch(epoch)
            case instructions.MarkIntact():
                await self.replica.mark_intact()
            case instructions.DownloadSnapshot(source, name):
                return await self.transfer.fetch_snapshot(source, name, self._identity.member)
            case instructions.InstallSnapshot(name, epoch):
                await self.transfer.install_snapshot(name, epoch)
                self.blobs.forget_deleted_files()
            case instructions.ProbeDisk():
                probe = self.tasks.start_once("probe disk", self.disk.probe)
                await asyncio.wait([probe], timeout=LEADER_TIMEOUT_S)
            case instructions.StartEtcd(request):
                await self.etcd.start(request, self.reserve.provide_space)
            case _:
                raise TypeError(f"unknown operation {operation!r}")
        return None

    async def _store_position(self) -> None:
        """Only a sole voter syncs it, since no other host could replace what it loses."""
        host, position = self.machine.host, self.replica.head.position
        if host.progress is None:
            position = max(position, host.acknowledged_position)
        is_durable = len(self.replica.members) == 1
        await asyncio.to_thread(
            write_synced_position, self._identity, position, is_durable=is_durable
        )

    async def _run_etcd_operation(
        self, operation: instructions.EtcdOperation[Any], log: EtcdLog
    ) -> object:
        match operation:
            case instructions.AppendToEtcd(record, previous):
                await log.append(record, previous)
            case instructions.ReadEtcdTail(previous):
                return await log.read_tail(previous)
            case instructions.WaitForEtcd(timeout_s):
                await log.client.wait_until_available(timeout_s)
            case instructions.MaintainEtcd():
                await EtcdMaintenance(self.machine.get_own_leader(), log, self.rpc).run_tasks()
            case _:
                raise TypeError(f"unknown etcd operation {operation!r}")
        return None

    def _publish_state(self, is_reset: bool) -> None:
        keys = None
        if not is_reset:
            keys, self.replica.state.changed_keys = self.replica.state.changed_keys, set()
        self.changed.notify()
        self._notify_subscribers(keys)

    def _notify_subscribers(self, keys: set[ConfigurationKey] | None) -> None:
        for subscriber in self.subscribers:
            try:
                subscriber(keys)
            except Exception:
                _logger.exception("subscriber %r failed", subscriber)

    async def _save_fork(self) -> None:
        cause = (
            "the cluster continued without this host's last records, which it may have "
            "acknowledged before a `cluster recover`"
        )
        head = self.replica.head  # Two histories can end at one position.
        target = self._identity.get_fork_directory(f"{head.position}-{head.digest[:8]}")
        if not target.exists():
            try:
                await save_replica(self.replica, self.blobs, target)
            except QpunetError as error:
                _logger.error("%s; its ledger must be saved first: %s", cause, error)
                raise UnavailableError(f"cannot save this host's fork: {error}") from error
            _logger.error("%s; its ledger is saved in the backup %s", cause, target)


async def _disconnect_etcd(client: EtcdClient, tasks: TaskSet) -> None:
    try:
        await tasks.cancel()
    finally:
        await client.close()
