"""The simulated driver: one run of a host's process around the real state machine."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from msgspec.structs import replace
from yarl import URL

from faults.simulation.checker import Checker
from faults.simulation.disk import Disk, SimulatedReplica, State
from faults.simulation.etcd import EtcdConnection, EtcdService
from faults.simulation.machines import Machine
from faults.simulation.world import Callback, Process, ViolationError, World, sleep
from qpunet.control.ledger.records import Record
from qpunet.control.replication.file_transfer import SNAPSHOT_TIMEOUT_S
from qpunet.control.replication.protocol import events, instructions
from qpunet.control.replication.protocol.errors import BlobLostError
from qpunet.control.replication.protocol.etcd_layout import get_etcd_size
from qpunet.control.replication.protocol.host_state import HostSettings
from qpunet.control.replication.protocol.machine import StateMachine
from qpunet.control.replication.protocol.messages import EtcdReport, list_voters
from qpunet.control.replication.protocol.readiness import ReadinessIssue
from qpunet.support.errors import UnavailableError
from qpunet.support.network.members import Member
from qpunet.support.network.methods import Method, PeerStoppedError

_MAINTENANCE_INTERVAL_S = 1.0
_START_UNIX_TIME = 1.8e9


@dataclass
class Cluster:
    """What the hosts of one simulation share.

    Attributes:
        log_retention_s: a small value makes lagging hosts need snapshots.
        machines: by the name of the member, with a suffix for a machine that replaces another.
        hosts: each machine's latest process.
        address_owners: the machine that last started with each address.
        handle_write: called with a host's name after each access to its disk.
    """

    world: World
    machines: dict[str, Machine]
    checker: Checker
    etcd: EtcdService
    log_retention_s: float
    hosts: dict[str, "SimulatedHost"] = field(default_factory=dict)
    handle_write: Callable[[str], None] = lambda _: None
    address_owners: dict[str, str] = field(default_factory=dict)

    def find_machine(self, member: Member) -> str:
        """Return the machine that gets the calls to `member`."""
        return self.address_owners.get(member.address, member.name)


class SimulatedHost(Process):
    """Starts on construction. Its clock has a random origin, and is up to 20% slow or fast."""

    _etcd_connection: EtcdConnection

    def __init__(self, cluster: Cluster, name: str) -> None:
        super().__init__(cluster.world)
        generator, machine = self.world.generator, cluster.machines[name]
        cluster.hosts[name] = self
        cluster.address_owners[machine.member.address] = name
        self.name = name
        self.is_listening = False
        self.disk = machine.disk
        self.replica = SimulatedReplica(self.world, self.disk, self._note_write, self._note_apply)
        self._cluster = cluster
        self._machine = machine
        self._clock_origin = generator.uniform(100, 10000)
        self._clock_rate = generator.uniform(0.8, 1.2)
        settings = HostSettings(
            machine.member,
            machine.membership_position.index,
            min_free_bytes=0,
            log_retention_s=cluster.log_retention_s,
            previous_progress=machine.progress,
            membership_epoch=machine.membership_position.epoch,
            certificate_serial=machine.serial,
            acknowledged_position=machine.acknowledged_position,
        )
        self._state_machine = StateMachine(
            settings, self.replica, self.disk.blobs, generator, self._read_clock()
        )
        self.state = self._state_machine.host
        self._request_ids = itertools.count()
        self._response_handlers: dict[int, Callback] = {}
        self._snapshots: dict[str, Disk] = {}
        self._timer_deadline = 0.0
        self._etcd_token = self.state.create_token()
        self.send_request(events.OPEN, None, self._start_listening)

    @property
    def issue(self) -> ReadinessIssue:
        """Why the host's last election made no leader."""
        return self._state_machine.election.issue

    def force_recovery(self) -> None:
        """Do what `cluster recover` does."""
        if self.is_listening:
            unix_time = _START_UNIX_TIME + self.world.now
            self.send_request(events.FORCE_RECOVERY, unix_time, lambda _: None)

    def _read_clock(self) -> float:
        return self._clock_origin + self._clock_rate * self.world.now

    def _start_listening(self, _: None) -> None:
        self.is_listening = True
        self.report_health()
        self.world.call_later(0, self, self.send_event, events.Started())
        self.start_task(self._maintain_storage())

    def _note_write(self) -> None:
        self._cluster.checker.needs_disk_check = True
        self._cluster.handle_write(self.name)

    def _note_apply(self, record: Record, state: State) -> None:
        self._cluster.checker.observe_apply(record, state, self.replica.members)
        machine, members = self._machine, state.members
        if state.position > machine.membership_position and members != machine.known_members:
            machine.membership_position, machine.known_members = state.position, members

    def report_health(self) -> None:
        """Tell the state machine of the disk and the etcd process, once the process runs."""
        self.world.call_later(0, self, self._send_health)

    def _send_health(self, _: None) -> None:
        etcd, is_writable = self._cluster.etcd.get_cluster(self.name), not self.replica.is_full
        report = EtcdReport(etcd.epoch if etcd else None, self._etcd_token)
        self.send_event(events.HealthChanged(events.HostHealth(report, is_writable, is_writable)))

    def send_request(
        self, method: Method[Any, Any], request: object, handle_response: Callback
    ) -> None:
        """Give the state machine a request."""
        request_id = next(self._request_ids)
        self._response_handlers[request_id] = handle_response
        self.send_event(events.RequestReceived(request_id, method, request))

    def send_event(self, event: events.Event) -> None:
        """Give the state machine `event`, and start its instructions."""
        output = self._state_machine.handle_events((event,), self._read_clock())
        if self.is_listening and not self.replica.is_damaged:
            self._machine.progress = self.state.progress
            self._machine.acknowledged_position = self.state.acknowledged_position
        if self.world.trace:
            self.world.write_trace(self.name, event, "->", output)
        if self._machine.has_lost_data and self.state.is_admitted:
            self._machine.has_lost_data = self._machine.is_rolled_back = False
            self._cluster.checker.needs_disk_check = True
        for instruction in output:
            self._start_instruction(instruction)

    def _start_instruction(self, instruction: instructions.Instruction) -> None:
        match instruction:
            case instructions.SetTimer():
                deadline = self._timer_deadline = instruction.deadline
                delay_s = (deadline - self._read_clock()) / self._clock_rate + 1e-6
                self.world.call_later(delay_s, self, self._expire_timer, deadline)
            case instructions.Call():
                self.call_peer(instruction, partial(self._finish_operation, instruction))
            case instructions.Respond():
                response = instruction.response
                if isinstance(response, Exception) and not isinstance(response, UnavailableError):
                    raise ViolationError(f"defect: {response!r}") from response
                self._response_handlers.pop(instruction.request_id)(response)
            case instructions.Operation():
                finish = partial(self._finish_operation, instruction)
                self.start_task(self._run_operation(instruction), finish)
            case instructions.ConnectEtcd(epoch, hosts):
                names = list(map(self._cluster.find_machine, hosts))
                self._etcd_connection = EtcdConnection(self._cluster.etcd, self.name, epoch, names)
            case instructions.DisconnectEtcd():
                self._etcd_connection.is_open = False
            case instructions.ReportDefect(error):
                raise ViolationError(f"defect: {error!r}") from error

    def _expire_timer(self, deadline: float) -> None:
        if deadline == self._timer_deadline:
            self.send_event(events.TimerExpired())

    def _finish_operation(self, operation: instructions.Operation[Any], result: object) -> None:
        self.send_event(events.OperationFinished(operation, result))

    def call_peer(self, call: instructions.Call[Any], handle_result: Callback) -> None:
        """Pass the response or an error to `handle_result`. A late request is still served."""
        world, name, handlers = self.world, self._cluster.find_machine(call.peer), [handle_result]
        is_remote = name != self.name

        def finish_call(result: object) -> None:
            if handlers:
                handlers.pop()(result)

        def send_response(response: object) -> None:
            if world.can_deliver(name, self.name):
                world.call_later(is_remote and world.draw_latency(), self, finish_call, response)

        def receive_request(_: None) -> None:
            peer.send_request(call.method, call.request, send_response)

        timeout_s = call.timeout_s / self._clock_rate
        world.call_later(timeout_s, self, finish_call, UnavailableError("the call timed out"))
        if world.can_deliver(self.name, name):
            peer = self._cluster.hosts[name]
            if peer.is_alive and peer.is_listening:
                world.call_later(is_remote and world.draw_latency(), peer, receive_request)
            elif self._cluster.machines[name].has_power:
                send_response(PeerStoppedError(f"host {name} refused the connection"))

    async def _run_operation(self, operation: instructions.Operation[Any]) -> object:
        match operation:
            case instructions.StoreRecords(records, epoch):
                await self.replica.store_records(records, epoch)
            case instructions.FetchBlobs(digests, first_source):
                for digest in sorted(digests - self.disk.blobs):
                    await self._fetch_blob(digest, first_source)
            case instructions.AppendToEtcd(record, previous):
                await self._etcd_connection.append_record(record, previous)
            case instructions.ReadEtcdTail(previous):
                return await self._etcd_connection.read_tail(previous)
            case instructions.WaitForEtcd(timeout_s):
                await self._etcd_connection.reach_cluster(timeout_s)
            case instructions.MaintainEtcd():
                await self._maintain_etcd(self._etcd_connection)
            case instructions.OpenReplica():
                await self.replica.open()
            case instructions.StorePromise(epoch):
                await self.replica.promise_epoch(epoch)
            case instructions.MarkIntact():
                await self.replica.mark_intact()
            case instructions.DownloadSnapshot(source, name):
                return await self._download_snapshot(source, name)
            case instructions.InstallSnapshot(name, epoch):
                await self.replica.install_disk(self._snapshots.pop(name), epoch)
            case instructions.StartEtcd(request):
                if request.start_token != self._etcd_token:
                    raise UnavailableError("the request to start etcd is out of date")
                self._etcd_token = self.state.create_token()
                owners, urls = self._cluster.address_owners, request.peer_urls.values()
                peer_urls = {owners[URL(url).host or ""]: url for url in urls}
                request = replace(request, peer_urls=peer_urls)
                self._cluster.etcd.start_member(self.name, self, request)
                self.report_health()
        return None

    def _find_reachable_peer(self, member: Member) -> "SimulatedHost | None":
        name = self._cluster.find_machine(member)
        peer, can_deliver = self._cluster.hosts[name], self.world.can_deliver
        is_running = peer.is_alive and peer.is_listening and not peer.is_paused
        is_reachable = is_running and can_deliver(self.name, name) and can_deliver(name, self.name)
        return peer if is_reachable else None

    async def _fetch_blob(self, digest: str, first_source: Member | None) -> None:
        error_type: type[UnavailableError] = BlobLostError
        for source in filter(None, [first_source, *self.replica.members.values()]):
            await sleep(self.world.draw_latency())
            if (peer := self._find_reachable_peer(source)) is None:
                error_type = UnavailableError
            elif digest in peer.disk.blobs:
                self.disk.blobs.add(digest)
                return
        raise error_type(f"no reachable host has blob {digest}")

    async def _download_snapshot(self, source: Member, name: str) -> list[Record]:
        await sleep(self.world.draw_latency())
        server = self._cluster.hosts[self._cluster.find_machine(source)]
        deadline = self.world.now + SNAPSHOT_TIMEOUT_S
        while server.is_paused and self.world.now < deadline:  # Its connections stay open.
            await sleep(_MAINTENANCE_INTERVAL_S)
        peer = self._find_reachable_peer(source)
        if peer is None or peer.replica.is_damaged:
            raise UnavailableError(f"host {source.name} sends no snapshot")
        peer.disk.write_checkpoint(peer.replica.state, 0)
        snapshot = self._snapshots[name] = peer.disk.create_copy()
        await sleep(self.world.draw_latency())
        return [r for i, r in snapshot.records.items() if i > snapshot.checkpoint.position.index]

    async def _maintain_storage(self) -> None:
        while True:
            await sleep(_MAINTENANCE_INTERVAL_S)
            self.send_event(events.BlobsScanned())
            etcd = self._cluster.etcd.get_cluster(self.name)
            if etcd and etcd.epoch < self.state.term.epoch:
                self._cluster.etcd.stop_member(self.name)
                self.report_health()
            if not self.replica.is_damaged and not self.replica.is_full:
                self.disk.write_checkpoint(self.replica.state, self.state.trim_index)

    async def _maintain_etcd(self, connection: EtcdConnection) -> None:
        """Replace stopped members with reachable voters, until etcd has no quorum."""
        service = self._cluster.etcd
        while True:
            await sleep(_MAINTENANCE_INTERVAL_S / 2)
            etcd = await connection.reach_cluster()
            etcd.members = {n: p for n, p in etcd.members.items() if service.get_cluster(n) is etcd}
            size = get_etcd_size(self.replica.members)
            for voter in list_voters(self.replica.members):
                name = self._cluster.find_machine(voter)
                if len(etcd.members) < size and name not in etcd.members:
                    peer = self._find_reachable_peer(voter)
                    if peer and peer.state.promised_epoch == etcd.epoch:
                        service.add_member(etcd, name, peer)
                        peer.report_health()
            connection.endpoints = list(etcd.members)
