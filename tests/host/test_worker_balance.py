"""How many workers each host keeps."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from qpunet.control.scheduler.worker_balance import compute_worker_limit
from qpunet.host import worker_endpoint
from tests.support.ledger_cluster import run_async


@pytest.mark.parametrize("host_count", [1, 2, 3, 5, 20])
@pytest.mark.parametrize("worker_count", [0, 49, 50, 200, 1000, 100_000])
def test_some_host_always_has_room_for_a_further_worker(host_count, worker_count):
    limits = [compute_worker_limit(worker_count, host_count, not x) for x in range(host_count)]
    assert sum(limits) > worker_count and limits[0] == min(limits)


@pytest.mark.parametrize(
    ("utilization", "expected"), [(0.5, range(20)), (0.95, [0, *range(13, 20)])]
)
@run_async
async def test_only_a_saturated_host_moves_its_excess_workers(monkeypatch, utilization, expected):
    """Worker i has i leases, and worker 0 has just failed to reach another host."""
    clock, rounds = SimpleNamespace(now=0.0), itertools.count()
    clock.monotonic, clock.thread_time = lambda: clock.now, lambda: utilization * clock.now

    async def advance_time(seconds):
        clock.now += seconds
        if next(rounds) == 10:
            raise asyncio.CancelledError

    monkeypatch.setattr(worker_endpoint, "time", Mock(wraps=clock, time=clock.monotonic))
    monkeypatch.setattr(worker_endpoint, "asyncio", SimpleNamespace(sleep=advance_time))
    host = Mock(**{"state.accepts_workers.return_value": False})
    endpoint = worker_endpoint.WorkerEndpoint(host, Mock(worker_limit=8, usage_interval_s=0), None)
    for index in range(20):
        worker = Mock(has_alternatives=index > 0, session=Mock(lease_count=index), connected_at=0)
        worker.close = lambda index=index: endpoint._workers.pop(index)
        endpoint._workers[index] = worker
    with pytest.raises(asyncio.CancelledError):
        await endpoint.serve()
    assert list(endpoint._workers) == list(expected)
