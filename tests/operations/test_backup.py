import asyncio
import itertools
import shutil
import signal
import subprocess
import sys

import pytest

from qpunet.control.ledger.entries import EndConfiguration
from qpunet.control.replication.replica_copy import create_directory_atomically
from qpunet.operations import backup as backup_module
from qpunet.operations.backup import back_up_cluster, restore_backup
from qpunet.support.errors import InvalidInputError, QpunetError, UnavailableError
from qpunet.support.network.compression import compute_digest
from qpunet.support.network.rpc import RpcEndpoint
from tests.support.ledger_cluster import LedgerCluster, run_async, wait_until
from tests.support.ledger_entries import create_batch, create_sweep, get_key


@run_async
async def test_backup_under_load_restores_every_earlier_commit(tmp_path):
    async def commit_batches():
        for index in itertools.count(1):
            await cluster.append(index % 3, create_batch(key, index))

    backup = tmp_path / "backup"
    async with LedgerCluster(tmp_path / "old", 3) as cluster:
        key = await cluster.start_configuration()
        await cluster.append(0, create_batch(key, 0))
        load = asyncio.create_task(commit_batches())
        await asyncio.sleep(0.3)
        count_before = await cluster.count_batches(0)
        position_before = (await cluster.read(0)).client_position
        backup_position = await back_up_cluster(cluster.directory, backup)
        load.cancel()
        await cluster.append(0, create_batch(key, 10**6))
        with pytest.raises(InvalidInputError, match="already exists"):
            await back_up_cluster(cluster.directory, backup)
        old_position = (await cluster.read(0)).client_position
        leader_directory = cluster.identities[await cluster.find_leader()].ledger_directory
    with pytest.raises(InvalidInputError, match="already holds"):
        await restore_backup(backup, tmp_path / "old")

    for source, host_count in [(backup, 3), (leader_directory, 1)]:
        await restore_backup(source, tmp_path / f"new-{host_count}")
        async with LedgerCluster(tmp_path / f"new-{host_count}", host_count) as cluster:
            view = await cluster.read(0, minimum=position_before)
            assert view.position.index > backup_position.index
            if source == backup:
                with pytest.raises(UnavailableError, match="older backup"):
                    await cluster.read(0, minimum=old_position)
            else:
                assert (await cluster.read(0, minimum=old_position)).client_position > old_position
            assert list(view.members.values()) == [host.member for host in cluster.identities]
            assert await cluster.count_batches(0) >= count_before
            assert await cluster.get_blob(0, compute_digest(cluster.circuit)) == cluster.circuit
            assert (await cluster.append(0, create_batch(key, 0))).status == "duplicate"

    for pattern in ("replica.sqlite", "blobs/*"):
        damaged = shutil.copytree(backup, tmp_path / "damaged", dirs_exist_ok=True)
        path = next(damaged.glob(pattern))
        path.write_bytes(path.read_bytes()[:-4])
        with pytest.raises(InvalidInputError, match="corrupt"):
            await restore_backup(damaged, tmp_path / "unused")
        assert not list((tmp_path / "unused").iterdir())


@run_async
async def test_backup_takes_a_damaged_blob_from_another_host(tmp_path):
    async with LedgerCluster(tmp_path / "old", 3) as cluster:
        await cluster.start_configuration()
        name = f"{compute_digest(cluster.circuit)}.zst"
        paths = [host.ledger_directory / "blobs" / name for host in cluster.identities]
        await wait_until(lambda: all(path.exists() for path in paths))
        content = paths[0].read_bytes()
        for path in paths[:2]:
            path.write_bytes(content[:-1])
        await back_up_cluster(cluster.directory, tmp_path / "backup")
        with pytest.raises(InvalidInputError, match="deletes files in"):
            await back_up_cluster(cluster.directory, cluster.directory / "cache" / "backup")
    assert (tmp_path / "backup" / "blobs" / name).read_bytes() == content


@run_async
async def test_slow_backup_gets_the_blobs_of_configurations_that_end(tmp_path, monkeypatch):
    async def download_slowly(*arguments):
        await download_snapshot(*arguments)
        await cluster.append(0, EndConfiguration(key, "failed", "a test ends it"))
        await wait_until(lambda: not paths[1].exists() and not paths[2].exists())
        await asyncio.sleep(3)  # The source's own collection would have run by then.

    download_snapshot = backup_module.download_snapshot
    monkeypatch.setattr(backup_module, "download_snapshot", download_slowly)
    async with LedgerCluster(tmp_path / "old", 3, blob_retention_s=8) as cluster:
        key, name = await cluster.start_configuration(), f"{compute_digest(b'model')}.zst"
        paths = [host.ledger_directory / "blobs" / name for host in cluster.identities]
        await wait_until(lambda: all(path.exists() for path in paths))
        await cluster.read(0)
        rpc = RpcEndpoint(host := cluster.identities[0])
        await backup_module.write_backup(rpc, host, tmp_path / "backup")
        await rpc.close()
    assert (tmp_path / "backup" / "blobs" / name).exists()


@run_async
async def test_backup_waits_for_a_host_that_runs_but_misses_a_poll(tmp_path):
    async with LedgerCluster(tmp_path / "old", 1) as cluster:
        cluster.processes[0].send_signal(signal.SIGSTOP)
        backup = asyncio.create_task(back_up_cluster(cluster.directory, tmp_path / "backup"))
        await asyncio.wait([backup], timeout=5)
        cluster.processes[0].send_signal(signal.SIGCONT)
        assert (await backup).index > 0


@run_async
async def test_lost_circuit_blocks_no_backup_or_restore_of_the_other_sweeps(tmp_path):
    backup, sweep = tmp_path / "backup", create_sweep("damaged", circuit=b"X 0")
    async with LedgerCluster(tmp_path / "old", 1) as cluster:
        await cluster.append(0, create_batch(key := await cluster.start_configuration(), 0))
        await cluster.append(0, sweep, [b"X 0"])
        ledger_directory = cluster.identities[0].ledger_directory
        (ledger_directory / "blobs" / f"{compute_digest(b'X 0')}.zst").write_bytes(b"damaged")
        with pytest.raises(QpunetError, match=f"wrote .* without .* of sweep {sweep.sweep_id},"):
            await back_up_cluster(cluster.directory, backup)
    with pytest.raises(InvalidInputError, match=rf"sweep {sweep.sweep_id} .*lost-blobs\.txt"):
        await restore_backup(ledger_directory, tmp_path / "new")
    await restore_backup(backup, tmp_path / "new")
    restored = LedgerCluster(tmp_path / "new", 3)
    restored.wipe(1, 2)  # As on other machines, they copy the initial ledger.
    async with restored:
        await restored.append(1, create_batch(key, 1))
        assert await restored.count_batches(2) == 2
        ending = EndConfiguration(get_key(sweep), "failed", "it has already failed")
        assert (await restored.append(0, ending)).status == "duplicate"


@run_async
async def test_backup_deletes_the_copy_of_a_killed_one_but_not_of_a_running_one(tmp_path):
    program = (
        "import os, pathlib, sys\n"
        "from qpunet.control.replication.replica_copy import create_directory_atomically\n"
        "with create_directory_atomically(pathlib.Path(sys.argv[1])):\n"
        "    os._exit(0)"
    )
    backups = tmp_path / "backups"
    async with LedgerCluster(tmp_path / "old", 1) as cluster:
        with create_directory_atomically(backups / "running") as directory:
            (directory / "file").touch()
            subprocess.run([sys.executable, "-c", program, backups / "killed"], check=True)
            assert len(list(backups.iterdir())) == 2
            await back_up_cluster(cluster.directory, backups / "next")
    assert sorted(path.name for path in backups.iterdir()) == ["next", "running"]
    assert (backups / "running" / "file").exists()
