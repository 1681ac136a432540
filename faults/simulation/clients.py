"""Appends and reads, made as `LedgerHost` makes them, with every reply checked."""

from collections import Counter
from typing import Any

import msgspec

from faults.simulation.disk import Batch
from faults.simulation.host import Cluster, SimulatedHost
from faults.simulation.world import Callback, sleep
from qpunet.control.ledger.model import Position
from qpunet.control.replication.protocol import events, messages
from qpunet.control.replication.protocol.instructions import Call
from qpunet.control.replication.protocol.peer_confirmation import MAX_MEMBER_COUNT
from qpunet.support.network.methods import Method, PeerStoppedError

_TIMEOUT_S = 5.0
_POLL_INTERVAL_S = 0.1


def call_leader(
    host: SimulatedHost, method: Method[Any, Any], request: object, handle_response: Callback
) -> None:
    """Call `method` on the leader of `host`, if it has one, and ignore a failure."""

    def handle_result(result: object) -> None:
        if leader and isinstance(result, PeerStoppedError):
            host.send_event(events.LeaderStopped(leader))
        elif not isinstance(result, Exception):
            handle_response(result)

    if leader := host.state.leader:
        host.call_peer(Call(leader, method, request, _TIMEOUT_S), handle_result)


class Clients:
    """The users of all hosts.

    Attributes:
        append_counts: the acknowledged appends, by host name.
        read_counts: the answered reads, by host name.
    """

    def __init__(self, cluster: Cluster) -> None:
        self.append_counts = Counter[str]()
        self.read_counts = Counter[str]()
        self._world = cluster.world
        self._checker = cluster.checker
        self._batch_index = 0

    def schedule_requests(self, host: SimulatedHost, period_s: float) -> None:
        """Append once and read once on `host`, at random times within `period_s`."""
        if host.is_listening:
            for request in (self._append_batch, self._read_state):
                delay_s = period_s * self._world.generator.random()
                self._world.call_later(delay_s, host, request, host)

    def _append_batch(self, host: SimulatedHost) -> None:
        """One append in four repeats the previous batch, and one batch in three has a blob."""
        index = self._batch_index = self._batch_index + (self._world.generator.random() < 0.75)
        batch: Any = Batch(index, set() if index % 3 else {f"blob-{index}"}, is_bulk=index % 2 == 0)
        host.disk.blobs.update(batch.blob_digests)

        def check_response(response: messages.AppendResponse) -> None:
            self._checker.check_append(batch, response)
            self.append_counts[host.name] += 1

        request = events.ProposeRequest(host.state.member, batch, msgspec.json.encode(batch))
        call_leader(host, events.PROPOSE, request, check_response)

    def _read_state(self, host: SimulatedHost) -> None:
        state_before, replica = self._checker.state, host.replica
        deadline = self._world.now + _TIMEOUT_S

        async def wait_for_position(position: Position) -> None:
            while self._world.now < deadline:
                if replica.state.position >= position and not replica.is_damaged:
                    self._checker.check_read(state_before, replica.state)
                    self.read_counts[host.name] += 1
                    return
                await sleep(_POLL_INTERVAL_S)

        def handle_result(result: object) -> None:
            if isinstance(result, Position):
                host.start_task(wait_for_position(result))

        call_leader(host, messages.CONFIRM_POSITION, None, handle_result)
        if len(replica.state.members) <= MAX_MEMBER_COUNT and self._world.generator.random() < 0.3:
            host.send_request(events.CONFIRM_WITH_PEERS, None, handle_result)
