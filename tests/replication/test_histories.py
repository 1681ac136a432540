"""Hosts that return after `cluster recover` has continued the ledger without their records."""

import pytest

from qpunet.control.replication.protocol import messages
from qpunet.operations.administration import change_member
from qpunet.operations.backup import back_up_cluster, restore_backup
from qpunet.support.network.identity import read_known_membership
from tests.support.ledger_cluster import LedgerCluster, run_async, wait_until
from tests.support.ledger_entries import create_sweep


async def submit_sweeps(cluster, index, *names):
    for name in names:
        await cluster.append(index, create_sweep(name, circuit=b"X 0"), [b"X 0"])


async def list_sweep_names(cluster, index):
    await cluster.wait_until_ready(index)
    return set((await cluster.read(index)).committed_shots)


async def restart_hosts(cluster, *indices):
    cluster.kill(*indices)
    cluster.start(*indices)
    await cluster.wait_until_ready(*indices)


async def recover_with_image(cluster, image_index, other_index):
    """Cut the power, and recover from an old image of one machine and the disk of another."""
    cluster.kill(*cluster.processes)
    cluster.roll_back_machine(image_index)
    cluster.reboot(0, 1, 2)
    cluster.start(image_index, other_index)
    await wait_until(lambda: cluster.call(other_index, messages.RECOVER))


async def assert_fork_has_sweep(cluster, index, name):
    [fork] = cluster.directory.glob(f"host-{index}.fork-*")
    await restore_backup(fork, directory := cluster.directory.with_name("restored"))
    async with LedgerCluster(directory, 1) as restored:
        assert name in await list_sweep_names(restored, 0)


@pytest.mark.parametrize(
    ("main_module", "restart_count", "lost_count", "kept_count"),
    [
        (LedgerCluster.main_module, 2, 1, 1),
        ("tests.support.earlier_recovery_host_main", 3, 1, 1),
        ("tests.support.earlier_recovery_host_main", 2, 20, 1),
        ("tests.support.earlier_recovery_host_main", 2, 1, 20),
    ],
    ids=["later epoch", "0.5, later epoch", "0.5, longer log", "0.5, shorter log"],
)
@run_async
async def test_returning_host_saves_a_fork_and_follows_the_recovered_cluster(
    tmp_path, main_module, restart_count, lost_count, kept_count
):
    async with LedgerCluster(tmp_path / "real", 3, log_retention_s=0) as cluster:
        cluster.save_machine(1)
        cluster.kill(2)
        for _ in range(restart_count):
            await restart_hosts(cluster, 0, 1)
        await submit_sweeps(cluster, 0, *(f"lost-{index}" for index in range(lost_count)))
        cluster.main_module = main_module
        await recover_with_image(cluster, 1, 2)
        del cluster.main_module
        await restart_hosts(cluster, 1, 2)  # The upgrade.
        kept_names = {f"kept-{index}" for index in range(kept_count)}
        await submit_sweeps(cluster, 1, *kept_names)
        cluster.start(0)
        assert await list_sweep_names(cluster, 0) == kept_names
        await restart_hosts(cluster, 0, 1, 2)
        assert await list_sweep_names(cluster, 1) == kept_names
    await assert_fork_has_sweep(cluster, 0, "lost-0")


@run_async
async def test_second_recovery_from_the_same_ledger_wins(tmp_path):
    async with LedgerCluster(tmp_path / "real", 3) as cluster:
        cluster.save_machine(1)
        await recover_with_image(cluster, 1, 2)
        await restart_hosts(cluster, 1, 2)
        await submit_sweeps(cluster, 2, "first")
        await recover_with_image(cluster, 1, 0)
        await submit_sweeps(cluster, 0, "second")
        cluster.kill(0, 1)
        cluster.reboot(0, 1, 2)
        cluster.start(0, 1, 2)
        assert [await list_sweep_names(cluster, index) for index in range(3)] == [{"second"}] * 3
    await assert_fork_has_sweep(cluster, 2, "first")


@run_async
async def test_second_recovery_wins_after_the_restore_of_a_recovered_cluster(tmp_path):
    async with LedgerCluster(tmp_path / "former", 3) as cluster:
        cluster.save_machine(1)
        await recover_with_image(cluster, 1, 2)
        await back_up_cluster(cluster.directory, tmp_path / "backup")
    await restore_backup(tmp_path / "backup", tmp_path / "real")
    async with LedgerCluster(tmp_path / "real", 3) as cluster:
        cluster.save_machine(1)
        await recover_with_image(cluster, 1, 2)
        await restart_hosts(cluster, 1, 2)
        cluster.kill(1, 2)
        cluster.roll_back_machine(1)
        cluster.reboot(1)  # Host 2 keeps its mark, so it needs only one other host later.
        cluster.start(0, 1)
        await wait_until(lambda: cluster.call(0, messages.RECOVER))
        await submit_sweeps(cluster, 0, "second")
        cluster.kill(0)
        cluster.start(2)
        assert await list_sweep_names(cluster, 2) == {"second"}


@run_async
async def test_removal_that_a_recovery_undid_binds_no_returning_host(tmp_path):
    """Host 0 has revoked host 2, and knows of a change of members beyond the cluster's index."""
    async with LedgerCluster(tmp_path, 3) as cluster:

        async def has_all_certificates():
            return (await cluster.read(0)).certificate_count == 3

        await wait_until(has_all_certificates)
        cluster.save_machine(1)
        cluster.kill(2)
        await submit_sweeps(cluster, 0, *map(str, range(20)))
        await change_member(tmp_path, "remove", "host-2")
        returning = cluster.identities[0]
        await wait_until(returning.credentials.read_revoked_serials)
        await wait_until(lambda: len(read_known_membership(returning).names) == 2)
        await recover_with_image(cluster, 1, 2)
        await submit_sweeps(cluster, 2, "kept")
        cluster.start(0)
        await cluster.wait_until_ready()
        await wait_until(lambda: not returning.credentials.read_revoked_serials())
        await wait_until(lambda: len(read_known_membership(returning).names) == 3)
        cluster.kill(1)
        assert await list_sweep_names(cluster, 0) == {"kept"}
        cluster.kill(0, 2)
        cluster.reboot(0, 1, 2)
        cluster.start(0, 1, 2)
        await cluster.wait_until_ready()
