import asyncio

import pytest

from qpunet.control.replication.protocol import messages
from qpunet.operations.administration import change_member
from qpunet.operations.hosts import create_local_hosts
from qpunet.operations.join_files import issue_join_file
from qpunet.operations.member_hosts import create_joining_host
from qpunet.support.errors import InvalidInputError, QpunetError
from qpunet.support.network.compression import compute_digest
from qpunet.support.network.identity import AuthorityFile, read_document, read_known_membership
from qpunet.support.network.members import Member
from tests.support.ledger_cluster import LedgerCluster, run_async, wait_until
from tests.support.ledger_entries import create_batch


@run_async
async def test_cluster_grows_from_two_hosts_to_five_and_outlives_its_initial_members(tmp_path):
    async with LedgerCluster(tmp_path, 2) as cluster:
        key = await cluster.start_configuration()
        cluster.add_hosts(1)
        await cluster.wait_until_ready()
        await cluster.wait_for_etcd_pids(3)
        cluster.add_hosts(2)
        await cluster.append(1, create_batch(key, 0))
        await cluster.wait_until_ready()
        await cluster.wait_for_etcd_pids(5)
        cluster.kill(0, 1)
        await cluster.append(4, create_batch(key, 1))
        for name in ("host-0", "host-1"):
            await change_member(tmp_path, "remove", name)
        cluster.kill(2)
        assert await cluster.count_batches(3) == 2
        assert await cluster.get_blob(4, compute_digest(cluster.circuit)) == cluster.circuit


@pytest.mark.parametrize("nonvoter_count", [0, 2])
@run_async
async def test_disks_of_a_former_majority_do_not_start_a_cluster(tmp_path, nonvoter_count):
    async with LedgerCluster(tmp_path, 2) as cluster:
        key = await cluster.start_configuration()
        for identity in create_local_hosts(tmp_path, 2 + nonvoter_count)[2:]:
            change = messages.MemberChange("join", identity.member)
            await cluster.call(0, messages.CHANGE_MEMBER, change)
        await cluster.read(1)
        cluster.save_disk(0)
        cluster.save_disk(1)
        saved_index = (await cluster.read(0)).position.index
        cluster.add_hosts(3)
        await cluster.wait_until_ready()
        await cluster.append(2, create_batch(key, 0))
        await wait_until(lambda: read_known_membership(cluster.identities[0]).index > saved_index)
        cluster.kill(*range(5))
        cluster.roll_back(0)
        cluster.roll_back(1)
        cluster.start(0, 1)
        status = await cluster.wait_for_status(0, lambda s: s.is_ready or "rolled back" in s.reason)
        assert not status.is_ready
        cluster.start(2, 3, 4)
        assert await cluster.count_batches(0) == 1


@run_async
async def test_leader_drains_and_leaves_but_no_change_gives_up_the_majority(tmp_path):
    async with LedgerCluster(tmp_path, 4) as cluster:
        key = await cluster.start_configuration()
        leader = await cluster.find_leader()
        first, second, third = (index for index in range(4) if index != leader)
        for action in ("drain", "resume"):
            await change_member(tmp_path, action, f"host-{leader}")
            members = (await cluster.read(first)).members
            assert members[f"host-{leader}"].is_draining == (action == "drain")
        await change_member(tmp_path, "remove", f"host-{leader}")
        await cluster.wait_for_status(leader, lambda s: "not a voting member" in (s.reason or ""))
        cluster.kill(leader)
        await cluster.append(first, create_batch(key, 0))
        await cluster.wait_for_etcd_pids(3)

        cluster.kill(third)
        await cluster.append(first, create_batch(key, 1))
        with pytest.raises(QpunetError, match="no majority"):
            await change_member(tmp_path, "remove", f"host-{second}")
        with pytest.raises(InvalidInputError, match="'host-9' is not a member"):
            await change_member(tmp_path, "remove", "host-9")
        assert await cluster.count_batches(second) == 2


@run_async
async def test_retries_of_a_pending_change_share_its_outcome(tmp_path):
    async with LedgerCluster(tmp_path, 3) as cluster:
        leader = await cluster.find_leader()
        change = messages.MemberChange("drain", cluster.identities[leader].member)
        calls = [cluster.call(leader, messages.LEADER_CHANGE_MEMBER, change) for _ in range(5)]
        assert [outcome.status for outcome in await asyncio.gather(*calls)] == ["applied"] * 5


@run_async
async def test_host_with_a_name_that_is_taken_cannot_join(tmp_path):
    async with LedgerCluster(tmp_path / "first", 2) as cluster:
        host = cluster.identities[1]
        stored = read_document(cluster.directory / "authority.json", AuthorityFile)
        member = Member(host.name, host.address, host.port + 3)
        join_file = issue_join_file(stored.authority, member, stored.seeds)
        identity = create_joining_host(tmp_path / "second", join_file)
        cluster.identities.append(identity)
        cluster.start(2)
        await cluster.wait_for_status(2, lambda status: "already a member" in status.reason)
        assert (await cluster.read(0)).members[host.name].port == host.port
