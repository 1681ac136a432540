"""A subprocess with priority that sleeps keeps no core from other users."""

import asyncio
import subprocess
from unittest.mock import Mock

import psutil
import pytest

from qpunet.compute.nodes.core_arbiter import CoreArbiter
from qpunet.compute.worker.preemption import SubprocessPreemptor
from qpunet.compute.worker.subprocesses import CpuAccount
from tests.support.ledger_cluster import run_async


@pytest.mark.parametrize("has_priority", [False, True])
@run_async
async def test_a_blocked_subprocess_preempts_nothing(has_priority):
    arbiter = Mock(CoreArbiter)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        while psutil.Process(process.pid).status() != psutil.STATUS_SLEEPING:
            await asyncio.sleep(0.01)
        account = CpuAccount(pid=process.pid)
        account.priority_seconds = 40 * has_priority
        with SubprocessPreemptor(arbiter, range(1)).arbitrate(account):
            while len(arbiter.method_calls) < 25:
                await asyncio.sleep(0.01)
            name, arguments, _ = arbiter.method_calls[-1]
    claimed_core_count = arguments[1] if name in ("claim_priority", "request_priority") else 0
    assert claimed_core_count == 0
