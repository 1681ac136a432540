"""The periodic tasks of a saturated agent, on a simulated clock."""

import asyncio
import subprocess
import sys
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from qpunet.host import worker_endpoint

GARBAGE_SCRIPT = """
import asyncio, gc, sys, weakref
from types import SimpleNamespace
from qpunet.host import garbage_collection as module

class Cycle:
    def __init__(self):
        self.reference, self.content = self, b"x" * (1 << 20)

now = cpu_seconds = 0.0
cycles, counts = weakref.WeakSet(), []

def charge_collection(phase, info):
    global cpu_seconds
    cpu_seconds += float(sys.argv[1]) * (phase == "stop")

async def create_garbage(seconds):
    global now
    now += seconds
    cycles.add(Cycle())
    counts.append(len(cycles))
    if len(counts) == 300:
        print(max(counts))
        sys.exit()

gc.callbacks.append(charge_collection)
module.time = SimpleNamespace(monotonic=lambda: now, thread_time=lambda: cpu_seconds)
module.asyncio = SimpleNamespace(sleep=create_garbage)
asyncio.run(module.collect_garbage(SimpleNamespace(is_leader=False)))
"""


@pytest.mark.parametrize("is_slow", [False, True])
def test_cyclic_garbage_stays_within_the_agents_memory(is_slow):
    """Each 0.2 s leaves a cycle of 1 MiB."""
    command = [sys.executable, "-c", GARBAGE_SCRIPT, "1" if is_slow else "0.001"]
    peak_mib = int(subprocess.run(command, check=True, capture_output=True, timeout=300).stdout)
    assert peak_mib < 192


@pytest.mark.parametrize("had_no_alternative", [False, True])
def test_a_host_that_is_saturated_for_an_hour_moves_workers(monkeypatch, had_no_alternative):
    """With the trigger, the other hosts had refused these workers when they connected."""
    clock = SimpleNamespace(now=0.0)
    clock.monotonic = clock.thread_time = clock.time = lambda: clock.now

    async def advance_time(seconds):
        clock.now += 10
        if clock.now > 3600:
            raise asyncio.CancelledError

    monkeypatch.setattr(worker_endpoint, "time", clock)
    monkeypatch.setattr(worker_endpoint, "asyncio", SimpleNamespace(sleep=advance_time))
    host = Mock(**{"state.accepts_workers.return_value": False})
    endpoint = worker_endpoint.WorkerEndpoint(host, Mock(worker_limit=2, usage_interval_s=0), None)
    for index in range(5):
        worker = Mock(has_alternatives=not had_no_alternative, connected_at=0.0)
        worker.session.lease_count = 0
        worker.close = lambda index=index: endpoint._workers.pop(index)
        endpoint._workers[index] = worker
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(endpoint.serve())
    assert len(endpoint._workers) == 2
