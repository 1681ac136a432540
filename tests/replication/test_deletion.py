"""Deletion and catch-up on real hosts: with crashes, an absent host, a backup and full disks."""

import contextlib
import random
import sqlite3
import subprocess
import sys
from pathlib import Path

import pytest

from qpunet import QpunetError, Sweep, SweepDeletedError
from qpunet.control.ledger.entries import DELETED_SWEEP, CancelSweep, DeleteSweep
from qpunet.control.ledger.replica import DATABASE_NAME
from tests.support import cluster as clusters
from tests.support.ledger_cluster import LedgerCluster, run_async, wait_until
from tests.support.ledger_entries import create_large_sweep, create_sweep

MOUNT_COMMAND = ["unshare", "--map-root-user", "--mount", "sh", "-ec"]


def query_replica(ledger_directory, statement):
    uri = f"{(ledger_directory / DATABASE_NAME).as_uri()}?mode=ro"
    with contextlib.closing(sqlite3.connect(uri, uri=True, timeout=60)) as connection:
        return connection.execute(statement).fetchone()[0]


def measure_bytes(ledger_directory):
    """Return the size of the blobs and the database, whose new pages may not be in its file yet."""
    size = 4096 * query_replica(ledger_directory, "PRAGMA page_count")
    size = max(size, (ledger_directory / DATABASE_NAME).stat().st_size)
    for path in ledger_directory.glob("blobs/*.zst"):
        with contextlib.suppress(FileNotFoundError):
            size += path.stat().st_size
    return size


async def sum_file_bytes(cluster, indices):
    """Return the bytes of the blobs and snapshots that the hosts `indices` have sent."""
    return sum([(await cluster.get_sent_bytes(i)).get("ledger.read_chunk", 0) for i in indices])


@run_async
async def test_every_host_frees_the_space_despite_a_crash_and_an_absence(tmp_path):
    circuit = random.Random(1).randbytes(500_000)
    kept = [create_large_sweep("kept", 1_200_000), create_sweep("many", configuration_count=300)]
    deleted = create_sweep("deleted", configuration_count=5000, circuit=circuit)
    async with LedgerCluster(tmp_path, 3, log_retention_s=0.5, blob_retention_s=2) as cluster:
        directories = [host.ledger_directory for host in cluster.identities]
        for entry in (*kept, deleted, CancelSweep(deleted.sweep_id)):
            await cluster.append(0, entry, [circuit])
        await wait_until(lambda: min(map(measure_bytes, directories)) > 3_800_000)
        absent = ((leader := await cluster.find_leader()) + 1) % 3
        cluster.kill(absent)
        assert (await cluster.append(leader, DeleteSweep(deleted.sweep_id))).reason is None
        cluster.kill(leader)  # The purge takes ten steps.
        cluster.start(leader)
        cluster.start(absent)
        await cluster.wait_until_ready()
        await wait_until(lambda: max(map(measure_bytes, directories)) < 1_700_000)

        absent = ((leader := await cluster.find_leader()) + 1) % 3
        cluster.kill(absent)
        for name in (missed_names := list(map(str, range(40)))):  # More than a host caches.
            index = (await cluster.read(leader)).position.index
            await cluster.append(leader, create_sweep(name))
        statement = "SELECT min(record_index) FROM log"
        for other in cluster.processes:
            await wait_until(lambda x=other: query_replica(directories[x], statement) > index)
        others = list(cluster.processes)
        previous_bytes = await sum_file_bytes(cluster, others)
        cluster.start(absent)
        await cluster.wait_until_ready()
        assert 0 < await sum_file_bytes(cluster, others) - previous_bytes < 1_200_000
        assert (await cluster.append(absent, deleted, [circuit])).reason == DELETED_SWEEP
        names = (await cluster.read(absent)).committed_shots.keys()
        assert names == {"kept", "many", *missed_names}


def fill_disk(path):
    with contextlib.suppress(OSError), path.open("ab", buffering=0) as file:
        while True:
            file.write(bytes(1 << 20))


def delete_on_a_full_disk(directory):
    """Run in a process for which `directory` is a small file system of its own."""
    labels = [random.Random(index).randbytes(90).hex() for index in range(4000)]
    settings = {
        "circuit": {"generator": "repetition_code:memory", "distance": 3},
        "network": {"qpu_count": 2},
    }
    with clusters.RunningCluster(directory / "cluster") as cluster:
        client, ledgers = cluster.client, list(directory.glob("cluster/host-*/ledger"))
        kept = client.run(clusters.create_sweep())
        client.cancel(sweep_id := client.submit(Sweep(settings | {"sweep": {"label": labels}})))
        clusters.wait_until(lambda: min(map(measure_bytes, ledgers)) > 3_000_000)

        def is_every_disk_full():
            fill_disk(directory / "filler")
            hosts = cluster.status_client.get_cluster_status()["hosts"]
            return all("disk is full" in (host["reason"] or "") for host in hosts)

        clusters.wait_until(is_every_disk_full)
        with pytest.raises(QpunetError, match="new sweeps are refused"):
            client.submit(clusters.create_sweep())
        client.delete(sweep_id)
        clusters.wait_until(lambda: max(map(measure_bytes, ledgers)) < 1_000_000)
        with pytest.raises(SweepDeletedError):
            client.get_progress(sweep_id)
        assert client.get_results(kept.sweep_id) == kept


def test_a_deletion_frees_space_on_a_full_disk(tmp_path):
    mount = f'mount -t tmpfs -o size=1g tmpfs "{tmp_path}"'
    if subprocess.run([*MOUNT_COMMAND, mount], capture_output=True, check=False).returncode:
        pytest.skip("needs a mount namespace")
    command = [
        *MOUNT_COMMAND,
        f'{mount}; exec "$0" -m tests.replication.test_deletion "{tmp_path}"',
        sys.executable,
    ]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)


if __name__ == "__main__":
    delete_on_a_full_disk(Path(sys.argv[1]))
