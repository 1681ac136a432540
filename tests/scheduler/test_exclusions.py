"""A worker learns of its exclusion only once the repetition of its results is in the ledger."""

import asyncio

from tests.support.gateways import open_gateway
from tests.support.ledger_cluster import run_async


@run_async
async def test_a_host_without_a_quorum_excludes_no_worker(ledger):
    """If that host were lost now, nothing would ever dispute the worker's committed results."""
    has_quorum = asyncio.Event()

    async def append_entry(entry):
        await has_quorum.wait()
        ledger.apply(entry)

    async with open_gateway(ledger) as host:
        host.gateway.committer.append_entry = append_entry
        worker_id = host.session.identity
        host.send_grant(exclusions={worker_id: "two hosts agree against it"})
        await asyncio.sleep(0)
        assert not host.session.is_closed and not host.gateway.exclusions
        has_quorum.set()
        while not host.session.is_closed:
            await asyncio.sleep(0)
    assert worker_id in ledger.state.suspect_workers.rows
    assert worker_id in host.gateway.exclusions
