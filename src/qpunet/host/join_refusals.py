"""Ends a new host whose cluster refuses it for a reason that needs an operator."""

import asyncio
import time
from typing import NoReturn

from qpunet.control.replication.protocol.messages import HEARTBEAT_INTERVAL_S
from qpunet.control.replication.protocol.readiness import ReadinessCause
from qpunet.host.agent import Agent
from qpunet.operations.exit_causes import JoinRefusedError

_JOIN_REFUSAL_TIMEOUT_S = 5
_REFUSAL_CAUSES = ReadinessCause.JOIN_REFUSED, ReadinessCause.JOIN_REVOKED


async def monitor_join_refusals(agent: Agent) -> NoReturn:
    """Raise `JoinRefusedError` once the host has been refused for `_JOIN_REFUSAL_TIMEOUT_S`."""
    refusal_start_time = time.monotonic()
    while True:
        if (issue := agent.host.get_status().issue) is None or issue.cause not in _REFUSAL_CAUSES:
            refusal_start_time = time.monotonic()
        elif time.monotonic() > refusal_start_time + _JOIN_REFUSAL_TIMEOUT_S:
            raise JoinRefusedError(issue.reason)
        await asyncio.sleep(HEARTBEAT_INTERVAL_S)
