"""Ends a new host whose cluster refuses it for a reason that needs an operator."""

import asyncio
import time
from typing import NoReturn

from qpunet.control.replication.protocol.messages import HEARTBEAT_INTERVAL_S
from qpunet.host.agent import Agent
from qpunet.operations.exit_causes import JoinRefusedError
from qpunet.operations.join_files import is_join_refusal

_JOIN_REFUSAL_TIMEOUT_S = 5


async def monitor_join_refusals(agent: Agent) -> NoReturn:
    """Raise `JoinRefusedError` once the host has been refused for `_JOIN_REFUSAL_TIMEOUT_S`."""
    refusal_start_time = time.monotonic()
    while True:
        if not is_join_refusal(reason := agent.host.get_status().reason or ""):
            refusal_start_time = time.monotonic()
        elif time.monotonic() > refusal_start_time + _JOIN_REFUSAL_TIMEOUT_S:
            raise JoinRefusedError(reason)
        await asyncio.sleep(HEARTBEAT_INTERVAL_S)
