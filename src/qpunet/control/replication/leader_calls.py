"""Calls to the leader. Frequent ones go through a host's relay, which combines them.

A message costs the leader more than the work that it asks for, so in a large cluster it gets a few
messages a second from each relay rather than two for each batch.
"""

import asyncio
import math
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import partial

import msgspec

from qpunet.control.ledger.replica import Replica
from qpunet.control.replication.protocol import messages
from qpunet.control.replication.protocol.messages import CombinedCalls, ForwardRequest
from qpunet.support.errors import UnavailableError
from qpunet.support.network.concurrency import Notifier, TaskSet
from qpunet.support.network.members import Member
from qpunet.support.network.methods import Method, Request, Response, RpcReply
from qpunet.support.network.rpc import RpcEndpoint

_MAX_OPEN_CALL_COUNT = 1024
"""Of one frequent method, over all hosts. After a stall, more would overload the leader at once."""

_MAX_FORWARDED_BYTES = 256 << 10
_FULL_INTERVAL_HOST_COUNT = 128
"""A smaller cluster uses a proportional part of each method's `relay_interval_s`."""

_DIRECT_PERIOD_S = 5.0
"""How long a host calls the leader directly after a call through its relay has failed."""


@dataclass
class _Bundle:
    """The requests that a relay sends together, and the task that returns their replies."""

    replies: "asyncio.Task[list[RpcReply]]"
    bodies: list[msgspec.Raw] = field(default_factory=list)


class LeaderCalls:
    """Serves all three roles: the caller, its relay and the leader."""

    def __init__(self, rpc: RpcEndpoint, replica: Replica, tasks: TaskSet) -> None:
        self._rpc = rpc
        self._replica = replica
        self._tasks = tasks
        self._open_counts: Counter[str] = Counter()
        self._call_ended = Notifier()
        self._relay: Member | None = None
        self._direct_deadline = 0.0
        self._open_timeouts: set[asyncio.Timeout] = set()
        self._bundles: dict[tuple[Member, str], _Bundle] = {}
        self._send_times: dict[str, float] = defaultdict(float)
        rpc.register(messages.FORWARD_CALL, self._serve_forward_call)
        rpc.register(messages.COMBINED_CALLS, self._serve_combined_calls)

    def set_relay(self, relay: Member | None) -> None:
        """Use `relay` from now on. Open calls through the previous one, perhaps lost, fail."""
        if relay != self._relay:
            self._relay = relay
            while self._open_timeouts:
                self._open_timeouts.pop().reschedule(0)

    async def call(
        self, leader: Member, method: Method[Request, Response], request: Request, timeout: float
    ) -> Response:
        """Call `method` on `leader` once. Every failure raises `UnavailableError`."""
        if not method.relay_interval_s:
            return await self._rpc.call(leader, method, request, timeout)
        max_count = math.ceil(_MAX_OPEN_CALL_COUNT / max(len(self._replica.state.members), 1))
        await self._call_ended.wait_until(lambda: self._open_counts[method.name] < max_count)
        self._open_counts[method.name] += 1
        try:
            return await self._route_call(leader, method, request, timeout)
        finally:
            self._open_counts[method.name] -= 1
            self._call_ended.notify()

    async def _route_call(
        self, leader: Member, method: Method[Request, Response], request: Request, timeout: float
    ) -> Response:
        relay = self._relay
        if relay and time.monotonic() > self._direct_deadline:
            body = msgspec.Raw(msgspec.msgpack.encode(request))
            if len(body) <= _MAX_FORWARDED_BYTES:
                scale = min(len(self._replica.state.members) / _FULL_INTERVAL_HOST_COUNT, 1)
                interval_s = scale * method.relay_interval_s
                forward = ForwardRequest(leader, method.name, body, interval_s, timeout)
                return (await self._call_relay(relay, forward)).decode(method.response_type)
        return await self._rpc.call(leader, method, request, timeout)

    async def _call_relay(self, relay: Member, request: ForwardRequest) -> RpcReply:
        try:
            async with asyncio.timeout(None) as timeout:
                self._open_timeouts.add(timeout)
                return await self._rpc.call(
                    relay, messages.FORWARD_CALL, request, request.timeout_s
                )
        except TimeoutError:
            raise UnavailableError(f"host {relay.name} is no longer this host's relay") from None
        except UnavailableError as error:
            self._direct_deadline = time.monotonic() + _DIRECT_PERIOD_S
            # A new exception, because the class of `error` may describe the relay.
            raise UnavailableError(f"the call through host {relay.name} failed: {error}") from error
        finally:
            self._open_timeouts.discard(timeout)

    async def _send_bundle(self, first: ForwardRequest) -> list[RpcReply]:
        name = first.method_name
        await asyncio.sleep(self._send_times[name] + first.interval_s - time.monotonic())
        self._send_times[name] = time.monotonic()
        calls = CombinedCalls(name, self._bundles.pop((first.leader, name)).bodies)
        return await self._rpc.call(first.leader, messages.COMBINED_CALLS, calls, first.timeout_s)

    async def _serve_forward_call(self, request: ForwardRequest) -> RpcReply:
        key = request.leader, request.method_name
        if key not in self._bundles:
            self._bundles[key] = _Bundle(self._tasks.start(self._send_bundle(request)))
        bundle = self._bundles[key]
        index = len(bundle.bodies)
        bundle.bodies.append(request.body)
        return (await asyncio.shield(bundle.replies))[index]

    async def _serve_combined_calls(self, calls: CombinedCalls) -> list[RpcReply]:
        serve_call = partial(self._rpc.serve_call, calls.method_name)
        return await asyncio.gather(*map(serve_call, calls.bodies))
