"""Real hosts, each on a small file system of its own, which another program fills."""

import asyncio
import os
import random
import shutil
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from qpunet.control.ledger.entries import CancelSweep, DeleteSweep
from qpunet.control.ledger.replica import DATABASE_NAME
from qpunet.control.replication.disk_reserve import RESERVE_BYTES, RESERVE_NAME
from qpunet.control.replication.protocol import messages
from qpunet.support.errors import StorageFullError, UnavailableError
from qpunet.support.network.compression import compute_digest
from tests.support.ledger_cluster import LedgerCluster, wait_until
from tests.support.ledger_entries import create_batch, create_large_sweep, create_sweep

MIB = 1 << 20


def fill_disk(host, free_bytes=0):
    """Add to a file until `free_bytes` remain."""
    with (host.state_directory / "filler").open("ab") as file, suppress(OSError):
        if (size := measure_free_bytes(host) - free_bytes) > 0:
            os.posix_fallocate(file.fileno(), file.tell(), size)


def measure_free_bytes(host):
    return shutil.disk_usage(host.state_directory).free


def measure_replica(host):
    return (host.ledger_directory / DATABASE_NAME).stat().st_size


async def store_ended_sweeps(cluster, count, size_bytes, prefix="large"):
    sweeps = [create_large_sweep(f"{prefix}-{index}", size_bytes) for index in range(count)]
    for sweep in sweeps:
        await cluster.append(0, sweep)
        await cluster.append(0, CancelSweep(sweep.sweep_id))
    await wait_until(lambda: min(map(measure_replica, cluster.identities)) > count * size_bytes)
    return sweeps


async def wait_until_full(cluster):
    async def is_every_disk_full():
        for host in cluster.identities:
            fill_disk(host)
        statuses = [await cluster.get_status(index) for index in cluster.processes]
        return not any(status.is_ready or status.has_space for status in statuses)

    await wait_until(is_every_disk_full)


async def delete_sweep(cluster, sweep):
    """Release the reserves before each attempt, as the HTTP route does."""

    async def attempt_deletion():
        for index in cluster.processes:
            await cluster.call(index, messages.RELEASE_RESERVE)
        return await cluster.append(0, DeleteSweep(sweep.sweep_id), timeout=5)

    await wait_until(attempt_deletion)


async def wait_for_released_reserves(cluster):
    """A host answers the request before it releases, and a deletion may fit without a release."""

    async def has_every_host_released():
        paths = [host.ledger_directory / RESERVE_NAME for host in cluster.identities]
        indices = [i for i, path in enumerate(paths) if path.stat().st_size == RESERVE_BYTES]
        for index in indices:
            fill_disk(cluster.identities[index])  # A failed etcd may have freed space.
            await cluster.call(index, messages.RELEASE_RESERVE)
        return not indices

    await wait_until(has_every_host_released)
    await cluster.read(0)  # The leader then has a later report from a majority.


async def check_refused_sweep_stores_nothing(cluster):
    key = await cluster.start_configuration()
    for host in cluster.identities:
        fill_disk(host, 270 * MIB)
    circuit = random.Random(0).randbytes(30 * MIB)
    sweep = create_sweep("refused", circuit=circuit)

    async def is_refused():
        request = messages.SpaceRequest(sweep.sweep_id, len(circuit))
        try:
            await cluster.call(await cluster.find_leader(), messages.REQUIRE_SPACE, request)
        except StorageFullError:
            return True

    await wait_until(is_refused)  # Until the hosts have reported their free space.
    with pytest.raises(StorageFullError, match="beside 30 MiB for each host"):
        await cluster.append(0, sweep, [circuit])
    assert not list(cluster.directory.glob(f"*/ledger/blobs/{compute_digest(circuit)}*"))
    assert (await cluster.append(0, create_batch(key, 0))).reason is None


async def check_deletions_work_after_a_deletion_and_a_crash(cluster):
    key = await cluster.start_configuration()
    first, second, last = await store_ended_sweeps(cluster, 3, 1000)
    for host in cluster.identities:
        fill_disk(host, 100 * MIB)
    await delete_sweep(cluster, first)  # The disks are not full, so this must release nothing.
    await wait_until_full(cluster)
    await delete_sweep(cluster, second)
    await wait_for_released_reserves(cluster)
    with pytest.raises(UnavailableError):  # It would take the space of the next deletion.
        await cluster.append(0, create_batch(key, 0), timeout=3)
    cluster.kill(0, 1)
    await wait_until_full(cluster)
    cluster.start(0, 1)
    await delete_sweep(cluster, last)
    for host in cluster.identities:
        (host.state_directory / "filler").unlink()
    await cluster.append(0, create_batch(key, 0))
    assert (await cluster.read(1)).committed_shots.keys() == {"main"}
    assert await cluster.count_batches(1) == 1


async def check_catching_up_fills_no_disk(cluster):
    await store_ended_sweeps(cluster, 6, 5 * MIB)
    index = (await cluster.find_leader() + 1) % 3
    receiver, log_file = cluster.identities[index], cluster.directory / f"host-{index}.log"
    cluster.kill(index)
    for path in receiver.ledger_directory.glob(f"{DATABASE_NAME}*"):
        path.unlink()
    cluster.reboot(index)
    for host in cluster.identities:
        fill_disk(host, 20 * MIB)
    cluster.start(index)
    await wait_until(lambda: "its receiver has space for" in log_file.read_text())
    assert measure_free_bytes(receiver) > 15 * MIB
    (receiver.state_directory / "filler").unlink()
    await cluster.wait_until_ready(index)
    assert len((await cluster.read(index)).committed_shots) == 6


async def check_full_host_applies_the_deletions_that_it_missed(cluster):
    sweeps = await store_ended_sweeps(cluster, 4, 5 * MIB)
    index = 2 if await cluster.find_leader() == 1 else 1
    host, other = cluster.identities[index], cluster.identities[0]
    cluster.kill(index)
    for sweep in sweeps:
        await cluster.append(0, DeleteSweep(sweep.sweep_id))
    await wait_until(lambda: measure_replica(other) < 2 * MIB)
    fill_disk(host)
    cluster.start(index)
    await wait_until(lambda: measure_replica(host) < 2 * MIB)


async def store_sweeps_beside_a_full_follower(cluster, stored_count, prefix):
    """Return the follower's index, the sweeps that it has, and 40 MiB of sweeps that it missed."""
    index = 2 if await cluster.find_leader() == 1 else 1
    stored_sweeps = await store_ended_sweeps(cluster, stored_count, 5 * MIB, prefix)
    fill_disk(cluster.identities[index])
    missed_sweeps = [create_large_sweep(f"{prefix}-{name}", 5 * MIB) for name in "abcdefgh"]
    for sweep in missed_sweeps:
        await cluster.append(0, sweep)
        await cluster.call(index, messages.RELEASE_RESERVE)
        await cluster.append(0, CancelSweep(sweep.sweep_id))
    return index, stored_sweeps, missed_sweeps


async def check_deletions_free_a_follower_that_missed_new_sweeps(cluster):
    for prefix in ("first", "second", "third"):  # A snapshot can arrive before the missed records.
        index, stored, missed = await store_sweeps_beside_a_full_follower(cluster, 4, prefix)
        for sweep in stored + missed:
            await delete_sweep(cluster, sweep)
        await wait_until(lambda: max(map(measure_replica, cluster.identities)) < 2 * MIB)
        (cluster.identities[index].state_directory / "filler").unlink()
        await cluster.wait_until_ready(index)


async def check_deletions_make_space_for_the_sweeps_that_a_follower_missed(cluster):
    index, stored, _ = await store_sweeps_beside_a_full_follower(cluster, 14, "large")
    for sweep in stored:
        await delete_sweep(cluster, sweep)
    await wait_until(lambda: measure_replica(cluster.identities[index]) < 50 * MIB, 30)


def stop_hosts(cluster):
    processes = [cluster.processes.pop(index) for index in range(3)]
    for process in processes:
        process.terminate()
    for process in processes:
        process.wait()


async def stop_fill_and_start(cluster):
    stop_hosts(cluster)
    for host in cluster.identities:
        fill_disk(host)
    cluster.start(0, 1, 2)


async def check_deletion_works_after_a_stop_on_full_disks(cluster):
    [sweep] = await store_ended_sweeps(cluster, 1, 1000)
    await wait_until_full(cluster)
    await stop_fill_and_start(cluster)
    await delete_sweep(cluster, sweep)


async def check_hosts_start_on_disks_that_filled_during_a_stop(cluster):
    [sweep] = await store_ended_sweeps(cluster, 1, 1000)
    await stop_fill_and_start(cluster)
    await delete_sweep(cluster, sweep)


async def check_reserve_provides_the_space_that_etcd_lacks(cluster):
    """Another program has taken part of the space of etcd's former files, 61 MiB each."""
    [sweep] = await store_ended_sweeps(cluster, 1, 1000)
    stop_hosts(cluster)
    for host in cluster.identities:
        shutil.rmtree(host.state_directory / "etcd")
        fill_disk(host, 55 * MIB)
    cluster.start(0, 1, 2)
    await delete_sweep(cluster, sweep)


async def run_check(check, directory):
    cluster = LedgerCluster(directory, 3, log_retention_s=0.5)
    for host in cluster.identities:
        saved = host.state_directory.rename(directory / f"saved-{host.name}")
        host.state_directory.mkdir()
        mount = ["mount", "-t", "tmpfs", "-o", "size=900m", "tmpfs", host.state_directory]
        subprocess.run(mount, check=True)
        shutil.copytree(saved, host.state_directory, dirs_exist_ok=True)
    async with cluster:
        await cluster.wait_for_etcd_pids(3)
        await check(cluster)


@pytest.mark.parametrize(
    "check",
    [
        check_refused_sweep_stores_nothing,
        check_deletions_work_after_a_deletion_and_a_crash,
        check_catching_up_fills_no_disk,
        check_full_host_applies_the_deletions_that_it_missed,
        check_deletion_works_after_a_stop_on_full_disks,
        check_deletions_free_a_follower_that_missed_new_sweeps,
        check_hosts_start_on_disks_that_filled_during_a_stop,
        check_reserve_provides_the_space_that_etcd_lacks,
        pytest.param(
            check_deletions_make_space_for_the_sweeps_that_a_follower_missed,
            marks=pytest.mark.xfail(
                raises=subprocess.CalledProcessError,
                reason="the missed rows must be stored before the deleted ones can go",
            ),
        ),
    ],
)
def test_hosts_with_own_disks(tmp_path, check):
    command = ["unshare", "--map-root-user", "--mount", sys.executable, "-m", __name__]
    subprocess.run([*command, check.__name__, tmp_path], cwd=Path(__file__).parents[2], check=True)


if __name__ == "__main__":
    asyncio.run(run_check(globals()[sys.argv[1]], Path(sys.argv[2])))
