"""A coordinator's connection to one node."""

import asyncio
import random
import time
from typing import Protocol, cast

from qpunet.compute.gangs.batch_costs import BatchCostModel
from qpunet.compute.gangs.stragglers import NodeHealth, NodeUsage
from qpunet.compute.nodes import messages
from qpunet.compute.nodes.messages import FRAME_HEADER, NodeAddress, Report
from qpunet.compute.nodes.task_marker import RunningTask
from qpunet.support.network.framing import FrameReader


class AttemptListener(Protocol):
    """An attempt that has a task on a node."""

    program_key: str
    cost_model: BatchCostModel

    def handle_blocked_node(self, node: "NodeHandle") -> None: ...

    def handle_report(self, node: "NodeHandle", report: Report) -> None: ...

    def is_waiting_for(self, node: "NodeHandle") -> bool: ...

    def handle_activity(self) -> None: ...

    def add_costs(self, costs: dict[str, int]) -> None: ...

    def handle_node_failure(self, node: "NodeHandle", cause: str) -> None: ...


class ConnectionListener(Protocol):
    def handle_hello(self, node: "NodeHandle", hello: messages.Hello) -> None: ...

    def handle_task(self, node: "NodeHandle") -> None: ...

    def handle_disconnection(self, node: "NodeHandle") -> None: ...


class NodeHandle(asyncio.Protocol):
    """Sends requests to a node, routes its replies, and tracks its load.

    Attributes:
        address: set by the node's `Hello`, before which the handle is not used.
        rank: a random sort key.
        attempts: this coordinator's attempts with an unfinished task on the node.
        assigned_ns: their estimated remaining CPU time on the node.
        long_step: the task of a step that has kept the node unresponsive for seconds.
        has_cancelled_task: whether a task was cancelled since the last probe.
    """

    address: NodeAddress
    marker_location: tuple[int, int]
    _transport: asyncio.Transport

    def __init__(self, socket_name: str, listener: ConnectionListener, *, is_local: bool) -> None:
        self.socket_name = socket_name
        self.is_local = is_local
        self.rank = random.random()
        self.health = NodeHealth()
        self.attempts: dict[int, AttemptListener] = {}
        self.assigned_ns = 0.0
        self.long_step: RunningTask | None = None
        self.has_cancelled_task = False
        self.is_connected = False
        self._listener = listener
        self._reader = FrameReader(
            FRAME_HEADER, messages.FRAME_SIZE_FIELD, messages.MAX_PAYLOAD_SIZE
        )
        self._foreign_work_end_ns = 0
        self._reservations: dict[messages.Reserve, asyncio.Future[bool]] = {}

    def estimate_backlog_ns(self, now_ns: int) -> float:
        """Return the CPU time of the work that the node holds, for all coordinators."""
        foreign_ns = max(self._foreign_work_end_ns - now_ns, 0)
        return self.assigned_ns + foreign_ns + self.health.get_unanswered_ns()

    def add_attempt(self, attempt_id: int, attempt: AttemptListener) -> None:
        self.attempts[attempt_id] = attempt
        self._listener.handle_task(self)

    def send(self, request: messages.Request) -> None:
        self.send_encoded(messages.encode_message(request))

    def send_encoded(self, payload: bytes) -> None:
        if self.is_connected and not self._transport.is_closing():
            send_ns = time.monotonic_ns() if self.is_local else 0
            header = FRAME_HEADER.pack(send_ns, len(payload), 0, *messages.CONTROL_LABEL)
            self._transport.write(header + payload)

    async def request_reservation(self, request: messages.Reserve) -> bool:
        """Return whether the node grants `request`. The caller must set a timeout."""
        self._reservations[request] = asyncio.get_running_loop().create_future()
        try:
            self.send(request)
            return await self._reservations[request]
        except asyncio.CancelledError:
            self.has_cancelled_task = True  # The next tick probes the node, which may be paused.
            self._listener.handle_task(self)
            raise
        finally:
            del self._reservations[request]

    def fail_attempts(self, cause: str) -> None:
        for attempt in list(self.attempts.values()):
            attempt.handle_node_failure(self, cause)

    def close(self) -> None:
        if self.is_connected:
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.is_connected = True
        self.send(messages.Connect(messages.PROTOCOL_VERSION))

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_connected = False
        self._listener.handle_disconnection(self)
        self.fail_attempts("has disconnected")

    def data_received(self, data: bytes) -> None:
        for _, payload in self._reader.split_frames(memoryview(data)):
            self._handle_reply(messages.REPLY_DECODER.decode(payload))

    def _handle_reply(self, reply: messages.Reply) -> None:
        match reply:
            case Report():
                self._foreign_work_end_ns = time.monotonic_ns() + reply.foreign_backlog_ns
                if attempt := self.attempts.get(reply.attempt_id):
                    attempt.handle_report(self, reply)
            case messages.Status():
                clocks = (reply.busy_ns, reply.cpu_ns, reply.queued_ns)
                self.health.record_status(NodeUsage(time.monotonic_ns(), *clocks))
                for attempt_id in reply.active_attempts:
                    if attempt := self.attempts.get(attempt_id):
                        attempt.handle_activity()
                for attempt_id, costs in reply.attempt_costs.items():
                    if attempt := self.attempts.get(attempt_id):
                        attempt.add_costs(costs)
            case messages.Reservation():
                if (future := self._reservations.get(reply.request)) and not future.done():
                    future.set_result(reply.is_granted)
            case messages.Hello():
                self.address, self.marker_location = reply.address, reply.marker_location
                self._listener.handle_hello(self, reply)
