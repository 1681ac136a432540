"""A removed host that returns with its files, and one that joins again under the same name."""

import pytest

from qpunet.control.replication.etcd.client import EtcdClient
from qpunet.control.replication.protocol import messages
from qpunet.control.replication.protocol.errors import EtcdUnavailableError
from qpunet.control.replication.protocol.etcd_layout import get_client_url
from qpunet.operations.administration import change_member
from qpunet.operations.hosts import create_local_hosts
from qpunet.support.errors import UnavailableError
from qpunet.support.network.identity import delete_host
from qpunet.support.network.rpc import RpcEndpoint
from tests.support.ledger_cluster import LedgerCluster, run_async, wait_until
from tests.support.ledger_entries import create_batch


async def wait_for_certificates(cluster, count):
    async def are_registered():
        return (await cluster.read(0)).certificate_count == count

    await wait_until(are_registered)


async def is_accepted_by_etcd(context, member):
    client = EtcdClient(lambda: [get_client_url(member)], context, timeout=2)
    try:
        await client.wait_until_available(2)
    except EtcdUnavailableError:
        return False
    finally:
        await client.close()
    return True


@run_async
async def test_removed_host_is_refused_for_good_but_its_name_may_join_again(tmp_path):
    async def assert_refused(*indices):
        for index in indices:
            await cluster.read(index)
            with pytest.raises(UnavailableError, match="refuses revoked certificate"):
                await removed_rpc.call(cluster.identities[index].member, messages.REPORT, None, 10)

    async with LedgerCluster(tmp_path, 4) as cluster:
        key = await cluster.start_configuration()
        await wait_for_certificates(cluster, 4)
        first, removed = cluster.identities[0], cluster.identities[3]
        removed_rpc = RpcEndpoint(removed)
        removed_context = removed.credentials.create_context(is_server=False)
        await removed_rpc.call(first.member, messages.REPORT, None, 10)
        await wait_until(lambda: is_accepted_by_etcd(removed_context, first.member))

        cluster.kill(3)
        await change_member(tmp_path, "remove", removed.name)
        await assert_refused(0, 1, 2)
        await wait_until(first.credentials.read_revoked_serials)
        assert not await is_accepted_by_etcd(removed_context, first.member)
        own_context = first.credentials.create_context(is_server=False)
        await wait_until(lambda: is_accepted_by_etcd(own_context, first.member))
        cluster.start(3)
        await cluster.wait_for_status(3, lambda status: "is revoked" in status.reason)

        cluster.kill(3)
        delete_host(removed)
        await cluster.close_endpoints()
        create_local_hosts(tmp_path, 4)
        cluster.start(3)
        await wait_for_certificates(cluster, 5)
        await cluster.append(3, create_batch(key, 0))
        cluster.kill(0, 1, 2, 3)
        cluster.start(0, 1, 2, 3)
        await cluster.wait_until_ready()
        await assert_refused(0, 1, 2, 3)
        await removed_rpc.close()
