"""Checks that a follower can call its leader, whose heartbeats use other connections."""

import asyncio
import time

from qpunet.control.replication.driver import Driver
from qpunet.control.replication.protocol import messages
from qpunet.support.errors import UnavailableError

_MIN_INTERVAL_S = 1.0
_INTERVAL_PER_HOST_S = 0.1
"""The leader gets at most ten of these calls a second."""

_CALL_TIMEOUT_S = 2.5
_MAX_FAILURE_S = 4.0
_PADDING = bytes(2000)
"""More than an Ethernet frame, since a path with a wrong MTU drops only large packets."""


async def monitor_leader(driver: Driver) -> None:
    """Keep `driver.unreachable_term` current, until cancelled."""
    host = driver.machine.host
    while True:
        driver.unreachable_term = None
        member_count = len(driver.replica.state.members)
        await asyncio.sleep(max(_MIN_INTERVAL_S, _INTERVAL_PER_HOST_S * member_count))
        term, deadline = host.term, time.monotonic() + _MAX_FAILURE_S
        failure_count = 0
        while (leader := driver.leader) and host.term == term:
            try:
                await driver.rpc.call(leader, messages.PING, _PADDING, _CALL_TIMEOUT_S)
                break
            except UnavailableError:
                failure_count += 1  # One failure may be due to a pause of this host.
                if failure_count > 1 and time.monotonic() > deadline:
                    driver.unreachable_term = term
            await asyncio.sleep(messages.HEARTBEAT_INTERVAL_S)
