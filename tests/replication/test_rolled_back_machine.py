"""A host whose whole machine is rolled back to an earlier membership serves nothing by itself."""

import asyncio
import shutil
import signal

import pytest

from qpunet.control.ledger.entries import SetMembers
from qpunet.control.ledger.replica import DATABASE_NAME
from qpunet.control.replication.protocol import messages
from qpunet.control.replication.synced_position import get_position_path
from qpunet.operations.administration import change_member
from qpunet.operations.backup import restore_backup
from qpunet.operations.bootstrap import _append_bootstrap_record
from qpunet.operations.hosts import create_local_hosts
from qpunet.support.errors import QpunetError, UnavailableError
from qpunet.support.network.identity import JOIN_FILE_NAME, KnownMembership, write_known_membership
from tests.support.ledger_cluster import LedgerCluster, run_async
from tests.support.ledger_entries import create_batch


@pytest.mark.parametrize("has_rebooted", [False, True])
@run_async
async def test_image_of_the_smallest_cluster_does_not_serve_alone(tmp_path, has_rebooted):
    async with LedgerCluster(tmp_path, 2) as cluster:
        key = await cluster.start_configuration()
        cluster.save_machine(0)
        cluster.add_hosts(1)
        await cluster.wait_until_ready()
        await cluster.append(2, create_batch(key, 0))
        cluster.kill(0, 1, 2)
        cluster.roll_back_machine(0)
        if has_rebooted:
            cluster.reboot(0)
        cluster.start(0)
        await cluster.wait_for_status(0, lambda status: "elected yet" not in status.reason)
        with pytest.raises(UnavailableError, match="the ledger is unavailable"):
            await cluster.append(0, create_batch(key, 1), timeout=3)
        cluster.start(1, 2)
        await cluster.wait_until_ready()
        assert [await cluster.count_batches(index) for index in range(3)] == [1, 1, 1]


@run_async
async def test_no_change_of_members_starts_or_ends_with_one_voter(tmp_path):
    async with LedgerCluster(tmp_path / "two", 2) as cluster:
        with pytest.raises(QpunetError, match="fewer than 2 voting hosts"):
            await change_member(cluster.directory, "remove", "host-1")
    async with LedgerCluster(tmp_path / "one", 1) as cluster:
        change = messages.MemberChange("join", create_local_hosts(cluster.directory, 2)[1].member)
        assert "grows only by" in (await cluster.call(0, messages.CHANGE_MEMBER, change)).reason
        assert list((await cluster.read(0)).members) == ["host-0"]


@run_async
async def test_sole_voter_of_an_earlier_release_stops_once_a_member_calls(tmp_path):
    """Version 0.4 grew clusters from one voter. Another cluster's ledger stands in for that one."""
    [sole_voter] = create_local_hosts(tmp_path / "image", 1)
    async with LedgerCluster(tmp_path / "cluster", 3) as cluster:
        key = await cluster.start_configuration()
        await cluster.append(1, create_batch(key, 0))
        for _ in range(3):  # Its epochs were far above those of a sole voter.
            cluster.kill(0, 1, 2)
            cluster.start(0, 1, 2)
            await cluster.wait_until_ready()
        cluster.kill(0, 1, 2)
        cluster.wipe(0)
        cluster.reboot(0)
        write_known_membership(cluster.identities[0], KnownMembership())
        get_position_path(cluster.identities[0]).unlink()
        shutil.copytree(sole_voter.ledger_directory, cluster.identities[0].ledger_directory)
        cluster.start(0)
        await cluster.wait_until_ready(0)
        cluster.start(1, 2)
        await cluster.wait_for_status(0, lambda status: "rolled back" in (status.reason or ""))
        assert await cluster.count_batches(1) == 1
        cluster.kill(0)
        cluster.wipe(0)
        cluster.start(0)
        await cluster.wait_until_ready(0)
        assert await cluster.count_batches(0) == 1


async def save_sole_voter_and_grow(cluster):
    """Grow to three hosts as version 0.4 could. Return a key with a batch that the image lacks."""
    key = await cluster.start_configuration()
    cluster.save_machine(0)
    cluster.kill(0)
    cluster.identities = create_local_hosts(cluster.directory, 3)
    entry = SetMembers({host.name: host.member for host in cluster.identities})
    _append_bootstrap_record(cluster.identities[0].ledger_directory / DATABASE_NAME, [entry])
    (cluster.directory / JOIN_FILE_NAME).touch()  # The directory of one of several machines.
    cluster.start(0, 1, 2)
    await cluster.wait_until_ready()
    await cluster.append(1, create_batch(key, 0))
    return key


def start_image(cluster):
    cluster.roll_back_machine(0)
    cluster.reboot(0)
    cluster.start(0)


@run_async
async def test_image_of_a_sole_voter_serves_neither_alone_nor_with_a_lagging_member(tmp_path):
    async with LedgerCluster(tmp_path, 1) as cluster:
        key = await save_sole_voter_and_grow(cluster)
        await cluster.read(2)
        cluster.send_signal(signal.SIGSTOP, 2)
        await cluster.append(1, create_batch(key, 1))
        cluster.kill(0, 1)
        start_image(cluster)
        status = await cluster.wait_for_status(0, lambda s: s.is_ready or "one voter" in s.reason)
        assert not status.is_ready
        cluster.send_signal(signal.SIGCONT, 2)  # It is still admitted, but may lack batch 1.
        reads = [cluster.read(index, timeout=3) for index in (0, 2)]
        for result in await asyncio.gather(*reads, return_exceptions=True):
            assert "the ledger is unavailable" in str(result)
        cluster.start(1)
        assert [await cluster.count_batches(index) for index in range(3)] == [2, 2, 2]


@run_async
async def test_wrongly_declared_image_shares_no_position_and_keeps_its_ledger(tmp_path):
    async with LedgerCluster(tmp_path / "real", 1) as cluster:
        key = await save_sole_voter_and_grow(cluster)
        real_position = (await cluster.read(1)).client_position
        cluster.kill(0, 1, 2)
        (cluster.directory / "single-host.declared").touch()
        start_image(cluster)
        await cluster.wait_until_ready(0)
        for index in range(40):  # Enough for a higher index than the cluster's.
            await cluster.append(0, create_batch(key, 100 + index))
        image_position = (await cluster.read(0)).client_position
        with pytest.raises(UnavailableError, match="which this ledger lacks"):
            await cluster.read(0, minimum=real_position)
        cluster.kill(0)
        moved_directory = cluster.identities[0].state_directory.rename(tmp_path / "moved")
        cluster.start(0, 1, 2)
        await cluster.wait_until_ready()
        assert [await cluster.count_batches(index) for index in range(3)] == [1, 1, 1]
        with pytest.raises(UnavailableError, match="which this ledger lacks"):
            await cluster.read(1, minimum=image_position)
    await restore_backup(moved_directory / "ledger", tmp_path / "restored")
    async with LedgerCluster(tmp_path / "restored", 1) as restored:
        assert await restored.count_batches(0) == 40
