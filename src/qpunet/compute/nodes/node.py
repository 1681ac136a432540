"""The event loop of a node: it reads frames, runs steps of its tasks, and reports results."""

import math
import os
import time
from dataclasses import dataclass, field

import cachetools

from qpunet.compute.nodes import core_arbiter, messages
from qpunet.compute.nodes.admission import POLL_INTERVAL_S, AdmissionQueue
from qpunet.compute.nodes.arbitrated_queue import ArbitratedQueue
from qpunet.compute.nodes.busy_clock import BusyClock, get_queued_ns
from qpunet.compute.nodes.connection import Connection, retain_payload
from qpunet.compute.nodes.decoder_task import DecoderTask
from qpunet.compute.nodes.link_task import LinkGroup, LinkTask
from qpunet.compute.nodes.messages import Crash, Label, NodeAddress, Role
from qpunet.compute.nodes.process import MemoryLimit, measure_overload
from qpunet.compute.nodes.qpu_task import GangMembership, QpuTask
from qpunet.compute.nodes.reservations import ReservationTable
from qpunet.compute.nodes.sockets import SocketDirectory
from qpunet.compute.nodes.task import LoadedPrograms, Task
from qpunet.compute.nodes.task_marker import TaskMarker
from qpunet.compute.nodes.transport import TlsEndpoint, Transport
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.support.arrays import Array
from qpunet.support.processes.linux import release_free_memory

_FLUSH_INTERVAL_NS = 1_000_000
"""Short steps run back to back for this long, so that their frames share system calls."""

_DRAIN_TIMEOUT_S = 0.1
"""How long a link node delays its next step for output that has not left yet."""

_CLEANUP_INTERVAL_S = 20.0
_EARLY_FRAME_TIMEOUT_S = 60.0
_ENDED_ATTEMPT_CAPACITY = 4096
_MAX_PROGRAM_CACHE_BYTES = 2 << 30


@dataclass(frozen=True)
class NodeIdentity:
    id: str
    role: Role
    host: str


@dataclass(eq=False)
class _Coordinator:
    connection: Connection
    gangs: dict[int, GangMembership] = field(default_factory=dict)
    tasks: dict[int, Task] = field(default_factory=dict)
    last_task_s: float = -math.inf

    def is_active(self, timeout_s: float) -> bool:
        """Return whether it has had a task on this node within the last `timeout_s`."""
        return bool(self.tasks) or self.last_task_s > time.monotonic() - timeout_s


@dataclass
class _EarlyFrames:
    """Frames that overtook their task, which comes over another connection."""

    expiry_s: float
    frames: list[tuple[Label, Array]] = field(default_factory=list)


class Node:
    """One node process.

    Args:
        crash: the end of the process that this one replaces.
        arena_bytes: the size of its shared memory for payloads, or 0.
    """

    def __init__(
        self,
        identity: NodeIdentity,
        directory: SocketDirectory,
        tls: TlsEndpoint | None,
        crash: Crash | None,
        marker: TaskMarker,
        reservations: ReservationTable,
        arena_bytes: int,
        queue: ArbitratedQueue,
    ) -> None:
        transport = Transport(directory, tls, self._handle_frame, self._handle_close, arena_bytes)
        self._transport = transport
        self._address = NodeAddress(
            identity.id,
            identity.role,
            identity.host,
            os.getpid(),
            transport.machine,
            transport.socket_name,
            ENGINE_VERSION,
            transport.tcp_address,
        )
        self._crash = crash
        self._marker = marker
        self._reservations = reservations
        self._clock = BusyClock()
        self._programs = LoadedPrograms(
            min(reservations.limit_bytes // 4, _MAX_PROGRAM_CACHE_BYTES)
        )
        self._memory_limit = MemoryLimit(reservations.limit_bytes)
        self._queue = queue
        self._admission = AdmissionQueue(measure_overload)
        self._coordinators: dict[Connection, _Coordinator] = {}
        self._probes: list[tuple[_Coordinator, messages.Probe]] = []
        self._tasks: dict[int, Task] = {}
        self._task_owners: dict[Task, _Coordinator] = {}
        self._reporting_tasks: dict[Task, None] = {}
        self._early_frames: dict[int, _EarlyFrames] = {}
        self._ended_attempts = cachetools.FIFOCache[int, None](_ENDED_ATTEMPT_CAPACITY)
        self._charged_cpu_ns = time.process_time_ns()
        self._cleanup_time_s: float | None = None

    def run(self) -> None:
        """Serve until the process is killed."""
        while True:
            self._wait_for_input()
            while self._probes:  # Not answered on arrival, when the idle time is not counted yet.
                self._answer_probe(*self._probes.pop())
            self._transport.flush()
            task = self._run_steps()
            self._transport.flush()
            if task and task.role == "link" and self._queue:
                self._drain_output(
                    [member.header.attempt_id for member in task.list_step_members()]
                )
            if self._reporting_tasks:
                self._send_reports()
            if self._admission:
                self._admit_tasks()
            if self._cleanup_time_s is not None and time.monotonic() > self._cleanup_time_s:
                self._clean_up()

    def _admit_tasks(self) -> None:
        for task in self._admission.admit_tasks(time.monotonic()):
            task.needs_admission = False
            self._update_task(task)

    def _wait_for_input(self) -> None:
        if self._probes or (self._queue and not self._queue.is_deferred):
            self._transport.poll(0)
        elif self._queue:
            self._sleep(core_arbiter.POLL_INTERVAL_S)
        elif self._admission:
            self._sleep(POLL_INTERVAL_S)
        else:
            self._sleep(None if self._cleanup_time_s is None else _CLEANUP_INTERVAL_S)

    def _sleep(self, timeout_s: float | None) -> None:
        """Handle the next socket events. The time until they occurred is idle time."""
        start_ns = time.monotonic_ns()
        self._clock.add_idle_time(self._transport.poll(timeout_s) - start_ns)

    def _drain_output(self, attempt_ids: list[int]) -> None:
        deadline_s = time.monotonic() + _DRAIN_TIMEOUT_S
        has_output = self._transport.has_output
        while any(map(has_output, attempt_ids)) and (now_s := time.monotonic()) < deadline_s:
            self._sleep(deadline_s - now_s)
            self._transport.flush()

    def _run_steps(self) -> Task | None:
        """Return the task of the last step, if any."""
        task = None
        deadline_ns = time.monotonic_ns() + _FLUSH_INTERVAL_NS
        while self._queue and time.monotonic_ns() < deadline_ns:
            if (task := self._queue.acquire_task()) is None:
                break
            members = task.list_step_members()
            self._marker.mark(task.header)
            try:
                if task.may_allocate():
                    self._run_limited_step(task, members)
                else:
                    task.run_step()
            except Exception as error:
                task.fail(error)
            self._marker.clear()
            # The I/O since the previous step is charged too, so that costs add up to all CPU time.
            cpu_ns = self._clock.get_charged_ns() - self._charged_cpu_ns
            self._charged_cpu_ns += cpu_ns
            for index, member in enumerate(members):
                share_ns = (cpu_ns + index) // len(members)
                member.costs[f"{task.role}_cpu_ns"] += share_ns
                self._queue.charge(member, share_ns)
                self._update_task(member)
        return task

    def _run_limited_step(self, task: Task, members: list[Task]) -> None:
        limit = self._memory_limit
        allowed_bytes = sum(limit.limit_bytes - member.allocated_bytes for member in members)
        kept_bytes = limit.run_step(task.run_step, allowed_bytes, len(self._tasks))
        for member in members:
            member.allocated_bytes = max(member.allocated_bytes + kept_bytes // len(members), 0)

    def _update_task(self, task: Task) -> None:
        task.has_progressed = True
        if task.is_finished:
            self._queue.discard(task)
            self._admission.discard(task)
        elif not task.is_runnable():
            self._queue.discard(task)
        elif task.needs_admission and not task.has_priority:
            self._admission.add(task)
        else:
            task.needs_admission = False
            self._queue.add(task)
        if task.results:
            self._reporting_tasks[task] = None

    def _send_reports(self) -> None:
        for task in list(self._reporting_tasks):
            attempt_id = task.header.attempt_id
            if self._transport.has_output(attempt_id):
                continue
            coordinator = self._task_owners[task]
            foreign_backlog_ns = sum(
                other.estimate_remaining_ns()
                for other, owner in self._task_owners.items()
                if owner is not coordinator
            )
            while task.results:
                report = messages.Report(
                    attempt_id,
                    task.results.pop(0),
                    task.take_costs(),
                    task.is_finished and not task.results,
                    int(foreign_backlog_ns),
                )
                self._send_reply(coordinator, report)
            del self._reporting_tasks[task]
            if task.is_finished:
                self._end_attempt(attempt_id)
        self._transport.flush()

    def _send_reply(self, coordinator: _Coordinator, reply: messages.Reply) -> None:
        payload = memoryview(messages.encode_message(reply))
        self._transport.reply(coordinator.connection, 0, messages.CONTROL_LABEL, payload)

    def _handle_frame(
        self, connection: Connection, attempt_id: int, label: Label, payload: memoryview
    ) -> None:
        if task := self._tasks.get(attempt_id):
            self._deliver_frame(task, label, payload)
        elif label[0] == messages.CONTROL_FRAME:
            self._handle_request(connection, messages.REQUEST_DECODER.decode(payload))
        elif attempt_id not in self._ended_attempts:
            expiry_s = time.monotonic() + _EARLY_FRAME_TIMEOUT_S
            early = self._early_frames.setdefault(attempt_id, _EarlyFrames(expiry_s))
            early.frames.append((label, retain_payload(payload)))
            self._schedule_cleanup()

    def _deliver_frame(self, task: Task, label: Label, payload: memoryview) -> None:
        if not task.is_finished:
            try:
                task.receive(label, payload)
            except Exception as error:
                task.fail(error)
            self._update_task(task)

    def _handle_request(self, connection: Connection, request: messages.Request) -> None:
        if request == messages.Connect(messages.PROTOCOL_VERSION):
            self._coordinators[connection] = _Coordinator(connection)
        coordinator = self._coordinators.get(connection)
        if coordinator is None:
            raise ConnectionError(f"expected protocol version {messages.PROTOCOL_VERSION}")
        match request:
            case messages.Connect():
                limit_bytes = self._reservations.limit_bytes
                hello = messages.Hello(
                    self._address, self._marker.location, limit_bytes, self._crash
                )
                self._send_reply(coordinator, hello)
            case messages.Probe():
                self._probes.append((coordinator, request))
            case messages.Reserve():
                is_granted = self._reservations.reserve(request.token, request.size_bytes)
                self._send_reply(coordinator, messages.Reservation(request, is_granted))
            case messages.OpenGang():
                coordinator.gangs[request.gang_id] = GangMembership(request)
            case messages.CloseGang():
                coordinator.gangs.pop(request.gang_id, None)
                self._schedule_cleanup()
            case messages.StartQpus():
                if isinstance(task := self._tasks.get(request.attempt_id), QpuTask):
                    task.slices = request.slices
                    self._update_task(task)
            case messages.CancelAttempt():
                self._end_attempt(request.attempt_id)
            case _:
                for task in self._create_tasks(coordinator, request):
                    self._start_task(coordinator, task)

    def _answer_probe(self, coordinator: _Coordinator, probe: messages.Probe) -> None:
        spin_end_ns = time.process_time_ns() + probe.spin_ns
        while time.process_time_ns() < spin_end_ns:
            pass
        self._charged_cpu_ns += probe.spin_ns
        active_attempts, attempt_costs = [], {}
        for attempt_id, task in coordinator.tasks.items():
            if task.has_progressed or task in self._queue or task in self._admission:
                active_attempts.append(attempt_id)
            task.has_progressed = False
            if task.costs:
                attempt_costs[attempt_id] = task.take_costs()
        clocks = (self._clock.get_busy_ns(), time.process_time_ns(), get_queued_ns())
        self._send_reply(coordinator, messages.Status(*clocks, active_attempts, attempt_costs))

    def _create_tasks(self, coordinator: _Coordinator, request: messages.TaskRequest) -> list[Task]:
        match request:
            case messages.RunLinks():
                group = LinkGroup(request, self._programs)
                return [LinkTask(attempt, self._transport, group) for attempt in request.attempts]
            case messages.RunQpus():
                return [QpuTask(request, self._transport, coordinator.gangs[request.gang_id])]
            case messages.RunDecoder():
                return [DecoderTask(request, self._transport, self._programs, self._clock)]

    def _start_task(self, coordinator: _Coordinator, task: Task) -> None:
        attempt_id = task.header.attempt_id
        self._tasks[attempt_id] = coordinator.tasks[attempt_id] = task
        self._task_owners[task] = coordinator
        self._update_task(task)
        if early := self._early_frames.pop(attempt_id, None):
            for label, data in early.frames:
                self._deliver_frame(task, label, data.data)
        self._schedule_cleanup()

    def _end_attempt(self, attempt_id: int) -> None:
        self._ended_attempts[attempt_id] = None
        if task := self._tasks.pop(attempt_id, None):
            task.close()
            coordinator = self._task_owners.pop(task)
            del coordinator.tasks[attempt_id]
            coordinator.last_task_s = time.monotonic()
            self._queue.discard(task)
            self._admission.discard(task)
            self._reporting_tasks.pop(task, None)
            self._transport.discard_output(attempt_id)

    def _handle_close(self, connection: Connection) -> None:
        if coordinator := self._coordinators.pop(connection, None):
            for attempt_id in list(coordinator.tasks):
                self._end_attempt(attempt_id)

    def _schedule_cleanup(self) -> None:
        if self._cleanup_time_s is None:
            self._cleanup_time_s = time.monotonic() + _CLEANUP_INTERVAL_S

    def _clean_up(self) -> None:
        """Drop unused programs and frames. An idle node frees the rest, and then never wakes."""
        now_s = time.monotonic()
        self._cleanup_time_s = None
        self._programs.evict(unused_since_s=now_s - _CLEANUP_INTERVAL_S)
        self._early_frames = {
            key: early for key, early in self._early_frames.items() if early.expiry_s > now_s
        }
        coordinators = self._coordinators.values()
        if self._early_frames or any(c.is_active(_CLEANUP_INTERVAL_S) for c in coordinators):
            self._schedule_cleanup()
        else:
            self._programs.evict(unused_since_s=now_s)
            self._transport.close_outgoing()
            release_free_memory()
