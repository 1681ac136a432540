"""No session may see the state of a replica that was loaded after it opened."""

import asyncio
import shutil

from qpunet.control.replication.etcd.binary import find_etcd
from qpunet.control.replication.host import LedgerHost
from qpunet.control.scheduler.gateway import Gateway
from qpunet.operations.hosts import create_local_hosts
from qpunet.support.leases.reports import ExecutorInfo
from tests.support.ledger_cluster import TIMEOUT_S, run_async


@run_async
async def test_sessions_close_as_the_state_of_a_deleted_replica_is_replaced(tmp_path):
    [identity] = create_local_hosts(tmp_path, 1)
    host = LedgerHost(identity, find_etcd())
    gateway = Gateway(host)
    await host.start()
    try:
        async with asyncio.timeout(TIMEOUT_S):
            await host.wait_until_ready()
            session = gateway.open_session(ExecutorInfo("host", "host", 1, 1, 1), is_worker=False)
            state = host.state
            shutil.rmtree(identity.ledger_directory, ignore_errors=True)
            while host.state is state:
                await asyncio.sleep(0)
        assert session.is_closed
    finally:
        await host.stop()
        await gateway.tasks.cancel()
