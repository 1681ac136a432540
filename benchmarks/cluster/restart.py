"""Times the restart of a local cluster that holds many finished configurations, through the client.

One reference configuration runs on the cluster. Running 100,000 would take 10,000 core-hours, so
the stopped ledger gets copies of its rows. Each restart follows a SIGKILL of all processes, with
12,000 configurations queued and the ledgers evicted from the page cache.

    python -m benchmarks.cluster.restart --finished 100000
"""

import argparse
import asyncio
import shutil
import tempfile
import time
from pathlib import Path
from timeit import timeit

import psutil
from msgspec.structs import replace

from benchmarks.cluster.ledger_history import add_reuse_rows, evict_file
from benchmarks.support.cluster_runs import add_user
from benchmarks.traffic.load_sweeps import create_reference_sweep, create_sweep
from qpunet import Client, Sweep
from qpunet.control.ledger.model import ConfigurationKey
from qpunet.control.ledger.records import Record
from qpunet.control.ledger.replica import DATABASE_NAME, Replica
from qpunet.control.ledger.state import LedgerState, format_row_key
from qpunet.operations import launcher
from qpunet.operations.machine import DataDirectory
from qpunet.support.durable_files import copy_directory_durably

SWEEP_SIZE = 300
USER_COUNT = 40
TEMPLATE = {
    "circuit": {
        "generator": "surface_code:rotated_memory_x",
        "distance": 31,
        "rounds": 54,
        "noise": 0.001,
    },
    "network": {"qpu_count": 64},
    "qpu": {"t2": "60 s"},
    "shots": 62 * 512,
    "batch_size": 512,
}
"""Its rows have the reference configuration's size: the same plan, and as many batches."""


def queue_backlog(administrator: Client) -> None:
    """Submit the reference sweep for each of `USER_COUNT` new users."""
    for name in (f"user-{number}" for number in range(USER_COUNT)):
        with Client(add_user(administrator, name)) as client:
            client.submit(create_reference_sweep(31, 10**6, SWEEP_SIZE, name))


def copy_configuration(state: LedgerState, template: ConfigurationKey, sweep_id: str) -> None:
    """Add the sweep `sweep_id`, with `SWEEP_SIZE` copies of the completed `template`."""
    original = state.sweeps[template.sweep_id]
    state.sweeps[sweep_id] = replace(
        original,
        sweep_id=sweep_id,
        submission_index=state.position.index,
        configuration_count=SWEEP_SIZE,
        requested_shots=SWEEP_SIZE * original.requested_shots,
        committed_shots=SWEEP_SIZE * original.committed_shots,
        state_counts={"completed": SWEEP_SIZE},
    )
    for digest in state.plans[format_row_key(template)].detail_digests.values():
        text = state.plan_details[f"{template.sweep_id}/{digest}"]
        state.plan_details[f"{sweep_id}/{digest}"] = text
    for key in (ConfigurationKey(sweep_id, index) for index in range(SWEEP_SIZE)):
        state.statuses[format_row_key(key)] = replace(state.get_status(template), key=key)
        state.digest_pages[format_row_key(key, 0)] = state.get_batch_digests(template)
        add_reuse_rows(state, key)
        for table in (state.specs, state.plans, state.totals):
            table[format_row_key(key)] = table[format_row_key(template)]


async def fill_ledgers(directory: Path, template: ConfigurationKey, sweep_ids: list[str]) -> None:
    first, *others = sorted(directory.glob("host-*/ledger"))
    replica = Replica(first)
    await replica.open()
    for sweep_id in sweep_ids:
        record = Record.create(replica.head, replica.term, "")
        await replica.store_records([record], replica.term.epoch)
        replica.apply_through(record.position.index)
        copy_configuration(replica.state, template, sweep_id)
        await replica.write_checkpoint(record.position.index)
    await replica.close()
    for other in others:
        shutil.rmtree(other)
        copy_directory_durably(first, other)
    print(f"each host's ledger has {(first / DATABASE_NAME).stat().st_size / 1e9:.2f} GB")


def crash_cluster(directory: Path) -> None:
    """Kill every process, and evict the ledgers from the page cache."""
    watchdog = psutil.Process(DataDirectory(directory).get_watchdog_pid())
    processes = [watchdog, *watchdog.children(recursive=True)]
    watchdog.kill()
    psutil.wait_procs(processes, timeout=10)
    for path in directory.glob(f"host-*/ledger/{DATABASE_NAME}"):
        evict_file(path)


def measure_read(client: Client, sweep_id: str, expected: dict) -> float:
    """Return the seconds of a detailed read, whose every result must equal `expected`."""
    started_at = time.monotonic()
    results = client.get_results(sweep_id).configurations
    seconds = time.monotonic() - started_at
    assert results == [expected | {"index": index} for index in range(SWEEP_SIZE)]
    return seconds


def measure_restart(directory: Path, sweep_ids: list[str], expected: dict) -> None:
    """Start the cluster, read a finished sweep twice, and run a small job."""
    started_at = time.monotonic()
    with Client(launcher.start_local_cluster(directory)) as client:
        ready_s = time.monotonic() - started_at
        cold_s, warm_s = (measure_read(client, sweep_ids[-1], expected) for _ in range(2))
        reads = {
            "progress": lambda: client.get_progress(sweep_ids[0]),
            "results without details": lambda: client.get_results(sweep_ids[1], is_detailed=False),
            "a list": lambda: client.list_sweeps(limit=100),
            "a search": lambda: client.list_sweeps(name="absent"),
            "the status": client.get_cluster_status,
        }
        print(", ".join(f"{name} {timeit(read, number=1):.3f} s" for name, read in reads.items()))
        client.run(create_sweep(5, 10_000))
        job_s = time.monotonic() - started_at
        sweeps = client.list_sweeps(limit=10**9)
        agents = [p for p in client.get_cluster_status()["processes"] if p["role"] == "agent"]
    assert {s["sweep_id"] for s in sweeps if s["state"] == "completed"} >= set(sweep_ids)
    memory_bytes = max(psutil.Process(agent["pid"]).memory_info().rss for agent in agents)
    print(
        f"ready after {ready_s:.1f} s, a new job's result after {job_s:.1f} s; a "
        f"finished sweep is read in {cold_s:.2f} s, and again in {warm_s:.2f} s; an agent "
        f"holds {memory_bytes >> 20} MiB",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--finished", type=int, default=100_000, help="configurations")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    sweep_ids = [f"{number:016x}" for number in range(-(-options.finished // SWEEP_SIZE))]
    with tempfile.TemporaryDirectory(prefix="qpunet-restart-") as path:
        directory = Path(path)
        try:
            with Client(launcher.start_local_cluster(directory)) as client:
                template = client.run(Sweep(TEMPLATE))
                queue_backlog(client)
            launcher.stop_local_cluster(directory)
            asyncio.run(
                fill_ledgers(directory, ConfigurationKey(template["sweep_id"], 0), sweep_ids)
            )
            launcher.start_local_cluster(directory)
            for _ in range(options.repeats):
                crash_cluster(directory)
                measure_restart(directory, sweep_ids, template.configurations[0])
        finally:
            launcher.stop_local_cluster(directory)


if __name__ == "__main__":
    main()
