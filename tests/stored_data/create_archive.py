"""Writes an archive of what this version stores, which all later versions must open.

    python -m tests.stored_data.create_archive tests/stored_data/NAME.tar.xz

    cluster/        a data directory of three hosts after SIGKILL, without keys or certificates
    backup/         a backup of that cluster
    expected.json   what the cluster replied, and the bodies of its unfinished sweeps

The last host has every record in its log and none in its checkpoint, so opening it decodes and
applies each kind of entry. An archive is never regenerated: a new format gets another one.
"""

import asyncio
import hashlib
import json
import shutil
import sys
import tarfile
import tempfile
from contextlib import closing
from pathlib import Path

import stim

from faults.deployment import kill_processes, list_process_tree
from qpunet.control.ledger.database import Database
from qpunet.control.ledger.replica import DATABASE_NAME
from qpunet.operations.backup import back_up_cluster
from tests.support.cluster import ENDLESS_SHOTS, RunningCluster, create_sweep, wait_until
from tests.support.workers import RunningWorker

ADMINISTRATOR_TOKEN = "administrator-token-of-the-stored-data-test"
SAMPLE_KINDS = ("detectors", "observables", "measurements")
_STORED_PATTERNS = (
    "machine.json",
    "identity/*/*.json",
    f"*/ledger/{DATABASE_NAME}",
    f"*/ledger/{DATABASE_NAME}-wal",
    "*/ledger/blobs/*.zst",
)


def hash_samples(client, sweep_id):
    """Return the digest of each kind of sample, for batch 1 of the sweep's first configuration."""
    path = f"/v1/sweeps/{sweep_id}/configurations/0/batches/1/samples"
    return {
        kind: hashlib.sha256(client.request("GET", path, params={"kind": kind}).content).hexdigest()
        for kind in SAMPLE_KINDS
    }


def _cancel_sweep_on_worker(cluster):
    """Return the progress of a cancelled sweep, all of whose batches are a worker's."""
    client, worker_file = cluster.client, cluster.directory.client_file.with_name("worker.toml")
    worker_file.write_text(client.request("POST", "/v1/worker-files", json={}).json()["content"])
    nodes = cluster.list_processes(role="decoder")
    with RunningWorker(worker_file) as worker:
        worker.wait_until_connected(client)
        for node in nodes:
            node.suspend()
        sweep_id = client.submit(create_sweep(shots=ENDLESS_SHOTS, batch_size=1 << 18, seed=7))
        cluster.wait_for_shots(sweep_id)
        client.cancel(sweep_id)
    for node in nodes:
        node.resume()
    return client.get_progress(sweep_id)


def _run_sweeps(cluster):
    """Return the expected replies, with one sweep half run and one planned without shots."""
    client = cluster.client
    _, user = cluster.add_user("alice")
    _, revoked_user = cluster.add_user("bob")
    client.request("DELETE", "/v1/users/bob")
    circuit = stim.Circuit.generated(
        "surface_code:rotated_memory_z", distance=3, rounds=3, after_clifford_depolarization=0.003
    )
    cases = [
        {"plan.remote_gate": "auto", "plan.partition": "auto"},
        {"plan.remote_gate": "state", "max_errors": 20, "batch_size": 1024},
        {"budget.max_ebits": 1},
        {"plan.remote_gate": "auto", "plan.partition": "auto", "shots": 20_000},
    ]
    sweep = create_sweep(circuit=circuit, sweep={"case": cases}, estimate={"precision": 2})
    finished, reused = user.run(sweep), user.run(sweep)
    cancelled_id = client.submit(create_sweep(shots=ENDLESS_SHOTS, batch_size=1 << 18))
    cluster.wait_for_shots(cancelled_id)
    client.cancel(cancelled_id)
    expected = {
        "user_token": user.settings.token,
        "revoked_token": revoked_user.settings.token,
        "results": [dict(finished), dict(reused), dict(client.get_results(cancelled_id))],
        "samples": hash_samples(client, finished["sweep_id"]),
        "on_worker": _cancel_sweep_on_worker(cluster),
    }
    half_run = _submit_sweep(user, "half-run", circuit=circuit, shots=4_000_001, batch_size=1 << 15)
    half_run["committed_shots"] = cluster.wait_for_shots(half_run["sweep_id"])["committed_shots"]
    for node in cluster.list_processes(role="decoder"):
        node.suspend()
    planned = _submit_sweep(user, "planned", sweep={"seed": [1, 2]}, estimate={"precision": 2})
    wait_until(lambda: "running" in user.get_progress(planned["sweep_id"])["state_counts"])
    return expected | {"half_run": half_run, "planned": planned}


def _submit_sweep(client, idempotency_key, **keys):
    body = json.loads(create_sweep(**keys).submission.encode_json())
    body["idempotency_key"] = idempotency_key
    return client.request("POST", "/v1/sweeps", json=body).json() | {"body": body}


def _copy_files(source, target):
    for path in (path for pattern in _STORED_PATTERNS for path in source.glob(pattern)):
        copy = target / path.relative_to(source)
        copy.parent.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(path, copy)


def _copy_log(source, target):
    """Give the ledger `target` the records and blobs of `source`, but keep its checkpoint."""
    with (
        closing(Database(source / DATABASE_NAME)) as source_database,
        closing(Database(target / DATABASE_NAME)) as database,
    ):
        first_index = database.metadata.position.index + 1
        records = list(source_database.iterate_records(first_index))
        assert records[0].position.index == first_index, "the source has trimmed its log"
        database.write_records(first_index, records)
    shutil.copytree(source / "blobs", target / "blobs", dirs_exist_ok=True)


def create_archive(archive_path, directory):
    live, stored = directory / "live", directory / "stored"
    live.mkdir()
    cluster = RunningCluster(live)
    cluster.directory.token_file.write_text(ADMINISTRATOR_TOKEN)
    with cluster:
        [agent] = cluster.list_processes(host="host-2", role="agent")
        agent.parent().suspend()  # The watchdog would restart the agent.
        kill_processes(list_process_tree(agent))
        expected = _run_sweeps(cluster)
        asyncio.run(back_up_cluster(live, stored / "backup"))
        half_run, planned = (
            cluster.client.get_progress(expected[name]["sweep_id"])
            for name in ("half_run", "planned")
        )
        assert (half_run["state"], planned["committed_shots"]) == ("running", 0)
        kill_processes(cluster.list_process_tree())
    _copy_files(live, stored / "cluster")
    _copy_log(live / "host-0" / "ledger", stored / "cluster" / "host-2" / "ledger")
    expected["seeds"] = json.loads((live / "authority.json").read_text())["seeds"]
    (stored / "expected.json").write_text(json.dumps(expected))
    with tarfile.open(archive_path, "w:xz") as archive:
        for path in sorted(stored.iterdir()):
            archive.add(path, path.name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        create_archive(Path(sys.argv[1]), Path(temporary_directory))
