"""Hosts that can know that they have lost records, and damaged files beside the identity."""

import pytest

from qpunet.control.ledger.replica import DATABASE_NAME
from qpunet.control.replication.protocol import messages
from qpunet.control.replication.protocol.readiness import ReadinessCause
from qpunet.control.replication.synced_position import get_position_path
from qpunet.operations.backup import restore_backup
from qpunet.operations.hosts import create_local_hosts
from qpunet.support.errors import UnavailableError
from qpunet.support.network.identity import (
    KnownMembership,
    read_known_membership,
    write_known_membership,
)
from tests.support.ledger_cluster import LedgerCluster, run_async, wait_until
from tests.support.ledger_entries import create_batch


def damage_write_ahead_log(cluster, index):
    path = cluster.identities[index].ledger_directory / f"{DATABASE_NAME}-wal"
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


@pytest.mark.parametrize(
    ("damage", "has_rebooted"),
    [
        (damage_write_ahead_log, True),
        (LedgerCluster.roll_back, True),
        (LedgerCluster.roll_back_machine, False),
    ],
)
@run_async
async def test_only_host_does_not_serve_less_than_it_acknowledged(tmp_path, damage, has_rebooted):
    async with LedgerCluster(tmp_path / "damaged", 1) as cluster:
        key = await cluster.start_configuration()
        cluster.save_machine(0)
        for batch_index in range(20):
            await cluster.append(0, create_batch(key, batch_index))
        cluster.kill(0)
        damage(cluster, 0)
        if has_rebooted:
            cluster.reboot(0)
        for _ in range(2):
            cluster.start(0)
            status = await cluster.wait_for_status(0, lambda s: s.is_ready or "disk" in s.reason)
            assert status.issue and status.issue.cause is ReadinessCause.COMMITS_LOST
            assert "cluster restore DIR/host-0/ledger" in status.reason
            with pytest.raises(UnavailableError, match="cannot recover: the disk is rolled back"):
                await cluster.call(0, messages.RECOVER)
            cluster.kill(0)
    await restore_backup(cluster.identities[0].ledger_directory, tmp_path / "restored")
    async with LedgerCluster(tmp_path / "restored", 1) as restored:
        assert await restored.count_batches(0) < 20


@run_async
async def test_recovery_refuses_a_disk_that_is_known_to_be_rolled_back(tmp_path):
    async with LedgerCluster(tmp_path, 3) as cluster:
        key = await cluster.start_configuration()
        cluster.save_disk(1)
        cluster.kill(2)
        await cluster.append(0, create_batch(key, 0))
        cluster.kill(0, 1)
        cluster.roll_back(1)
        cluster.reboot(0, 1, 2)
        cluster.start(1, 2)
        await cluster.wait_for_status(
            2, lambda status: "2 of 3" in status.reason or "host-1" in status.reason
        )
        with pytest.raises(UnavailableError, match=r"host-1 had synced .* start host-0"):
            await cluster.call(2, messages.RECOVER)
        cluster.start(0)
        assert await cluster.count_batches(1) == 1


@run_async
async def test_empty_host_does_not_permit_a_recovery_with_a_rolled_back_disk(tmp_path):
    async with LedgerCluster(tmp_path, 3) as cluster:
        key = await cluster.start_configuration()
        cluster.save_disk(1)
        cluster.kill(2)
        await cluster.append(0, create_batch(key, 0))
        cluster.kill(0, 1)
        cluster.roll_back(1)
        cluster.wipe(0)
        get_position_path(cluster.identities[0]).unlink()
        cluster.reboot(0, 1, 2)
        cluster.start(0, 1, 2)
        await cluster.wait_for_status(0, lambda status: "replica is empty" in status.reason)
        await cluster.wait_for_status(1, lambda status: "cluster re" in status.reason)
        with pytest.raises(UnavailableError, match="host-1 had synced"):
            await cluster.call(1, messages.RECOVER)


@run_async
async def test_damaged_files_beside_the_identity_are_rewritten(tmp_path):
    async with LedgerCluster(tmp_path, 3) as cluster:
        host = cluster.identities[2]
        await wait_until(host.credentials.crl_path.exists)
        await wait_until(lambda: read_known_membership(host).names)
        cluster.kill(2)
        names = ("membership.json", "revoked.txt", "revoked.crl", "synced-position.json")
        paths = [host.identity_directory / name for name in names]
        for path in paths:
            path.write_bytes(b"\xff\x00" * 8)
        cluster.start(2)
        await cluster.start_configuration()
        await cluster.wait_until_ready()
        await wait_until(lambda: all(path.read_bytes() != b"\xff\x00" * 8 for path in paths))


def test_membership_is_read_in_both_versions_but_not_with_a_changed_index(tmp_path):
    [host] = create_local_hosts(tmp_path, 1)
    path = host.identity_directory / "membership.json"
    path.write_text('{"index": 7, "names": ["a"], "version": 1}')
    assert read_known_membership(host) == KnownMembership(7, frozenset("a"), version=1)
    write_known_membership(host, membership := KnownMembership(7, frozenset("a"), epoch=2))
    assert read_known_membership(host) == membership
    path.write_text(path.read_text().replace('"index":7', '"index":9'))
    assert read_known_membership(host) == KnownMembership()
