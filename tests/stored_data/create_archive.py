"""Writes an archive of what this version stores, which all later versions must open.

    python -m tests.stored_data.create_archive tests/stored_data/NAME.tar.xz

    cluster/        a data directory of three hosts after SIGKILL, without keys or certificates
    backup/         a backup of that cluster
    files/          a sweep file with its plan file and results, a client file and a worker file
    expected.json   what the cluster replied, and the bodies of its unfinished sweeps

The last host has every record in its log and none in its checkpoint, so opening it decodes and
applies each kind of entry. An archive is never regenerated: a new format gets another one.
"""

import asyncio
import hashlib
import json
import shutil
import sqlite3
import sys
import tarfile
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

import stim

from faults.deployment import kill_processes, list_process_tree
from qpunet import Sweep
from qpunet.control.ledger.replica import DATABASE_NAME
from qpunet.operations.administration import change_member
from qpunet.operations.backup import back_up_cluster
from qpunet.support.network.identity import AUTHORITY_FILE_NAME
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
_HARDWARE_SWEEP = """\
circuit = { generator = "surface_code:rotated_memory_z", distance = 3, noise = 0.001 }
shots = 5000
network = { qpu_count = 3, switch = [{ analyzer_count = 2, reconfiguration_time = "1 ms" }] }

[sweep]
case = [
    { label = "switch" },
    { label = "erasures", "link.erasure_probability" = 0.05, "link.deadline" = "50 ms" },
    { label = "failures", "qpu.failure_rate" = 0.1 },
    { label = "dephasing", "qpu.attempt_dephasing" = 1e-4 },
]
"""


def hash_samples(client, sweep_id):
    """Return the digest of each kind of sample, for batch 1 of the sweep's first configuration."""
    path = f"/v1/sweeps/{sweep_id}/configurations/0/batches/1/samples"
    return {
        kind: hashlib.sha256(client.request("GET", path, params={"kind": kind}).content).hexdigest()
        for kind in SAMPLE_KINDS
    }


def list_labels(client):
    """Return the priority and tags of each sweep, by its ID."""
    return {row["sweep_id"]: [row["priority"], row["tags"]] for row in client.list_sweeps()}


def list_worker_files(client):
    """Return the worker files without `state`, which depends on the date."""
    return [row | {"state": None} for row in client.list_worker_files()]


def _change_running_hosts(cluster, action):
    for name in ("host-0", "host-1"):
        asyncio.run(change_member(cluster.directory.path, action, name))


def _run_sweep_on_worker(cluster, files_directory):
    """Return the results of a sweep whose plan and batches are a worker's."""
    client, worker_file = cluster.client, cluster.directory.client_file.with_name("worker.toml")
    client.renew_worker_file(client.create_worker_file(worker_file)["id"], expires="365d")
    unused = client.create_worker_file(worker_file.with_stem("unused"), audit="all")
    client.revoke_worker_file(unused["id"])
    shutil.copyfile(worker_file, files_directory / worker_file.name)
    _change_running_hosts(cluster, "drain")
    with RunningWorker(worker_file) as worker:
        worker.wait_until_connected(client)
        results = client.run(create_sweep(shots=100_001, seed=7))
    _change_running_hosts(cluster, "resume")
    return results


def _run_hardware_sweep(client, files_directory):
    """Return the results of `_HARDWARE_SWEEP`, and write its files to `files_directory`."""
    sweep_file = files_directory / "hardware.toml"
    sweep_file.write_text(_HARDWARE_SWEEP)
    plan_text = Sweep.from_file(sweep_file).export_plan(resolve_policy=True)
    (files_directory / "plan.json").write_text(plan_text)
    sweep_file.write_text('plan.file = "plan.json"\n' + _HARDWARE_SWEEP)
    sweep_id = client.submit(Sweep.from_file(sweep_file), priority=3, tags=["hardware", "stored"])
    results = client.wait_for_results(sweep_id)
    assert {result["state"] for result in results.configurations} == {"completed"}
    (files_directory / "results.json").write_text(results.to_json())
    return results


def _run_sweeps(cluster, files_directory):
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
    client.prioritize(cancelled_id, -2)
    deleted_id = user.run(create_sweep(seed=9)).sweep_id
    user.delete(deleted_id)
    (files_directory / "client.toml").write_text(user.settings.format_toml())
    results = [finished, reused, client.get_results(cancelled_id)]
    results.append(_run_hardware_sweep(user, files_directory))
    results.append(_run_sweep_on_worker(cluster, files_directory))
    expected = {
        "user_token": user.settings.token,
        "revoked_token": revoked_user.settings.token,
        "results": [*map(dict, results)],
        "samples": hash_samples(client, finished["sweep_id"]),
        "deleted_id": deleted_id,
        "labels": list_labels(client),
        "worker_files": list_worker_files(client),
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


@contextmanager
def _collect_log(ledger_directory):
    """Yield a dictionary of the log's records by index, which keeps those that the host trims."""
    records, stop_event = {}, threading.Event()
    uri = f"{(ledger_directory / DATABASE_NAME).as_uri()}?mode=ro"

    def poll_log():
        with closing(sqlite3.connect(uri, uri=True)) as connection:
            while True:
                is_last_read = stop_event.wait(0.1)
                records.update(connection.execute("SELECT record_index, data FROM log"))
                if is_last_read:
                    return

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(poll_log)
        try:
            yield records
        finally:
            stop_event.set()
        future.result()


def _write_log(records, source, target):
    """Give the ledger `target` the `records` and the blobs of `source`, but keep its checkpoint."""
    assert len(records) == max(records) - min(records) + 1, "a trimmed record is missing"
    with closing(sqlite3.connect(target / DATABASE_NAME)) as connection, connection:
        [(last_index,)] = connection.execute("SELECT max(record_index) FROM log")
        assert min(records) <= last_index + 1, "a trimmed record is missing"
        connection.executemany("INSERT OR REPLACE INTO log VALUES (?, ?)", records.items())
    shutil.copytree(source / "blobs", target / "blobs", dirs_exist_ok=True)


def create_archive(archive_path, directory):
    live, stored = directory / "live", directory / "stored"
    live.mkdir()
    (stored / "files").mkdir(parents=True)
    cluster = RunningCluster(live)
    cluster.directory.token_file.write_text(ADMINISTRATOR_TOKEN)
    source = live / "host-0" / "ledger"
    with cluster, _collect_log(source) as records:
        [agent] = cluster.list_processes(host="host-2", role="agent")
        agent.parent().suspend()  # The watchdog would restart the agent.
        kill_processes(list_process_tree(agent))
        expected = _run_sweeps(cluster, stored / "files")
        asyncio.run(back_up_cluster(live, stored / "backup"))
        half_run, planned = (
            cluster.client.get_progress(expected[name]["sweep_id"])
            for name in ("half_run", "planned")
        )
        assert (half_run["state"], planned["committed_shots"]) == ("running", 0)
        kill_processes(cluster.list_process_tree())
    _copy_files(live, stored / "cluster")
    _write_log(records, source, stored / "cluster" / "host-2" / "ledger")
    authority_file = json.loads((live / AUTHORITY_FILE_NAME).read_text())
    expected |= {"seeds": authority_file["seeds"], "authority_version": authority_file["version"]}
    (stored / "expected.json").write_text(json.dumps(expected))
    with tarfile.open(archive_path, "w:xz") as archive:
        for path in sorted(stored.iterdir()):
            archive.add(path, path.name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        create_archive(Path(sys.argv[1]), Path(temporary_directory))
