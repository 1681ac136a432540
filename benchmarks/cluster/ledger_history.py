"""Measures how soon a host with a long history starts, and catches up after an absence.

Running 500,000 configurations would take 50,000 core-hours, so the ledger gets copies of the rows
of one. The default of `--missed` is ten minutes at 80 configurations a second.
"""

import argparse
import os
import random
import shutil
import time
from pathlib import Path

import psutil

from benchmarks.cluster.ledger_workload import SWEEP_SIZE, Workload
from qpunet.control.ledger.entries import CancelSweep, CommitPlan, Entry
from qpunet.control.ledger.holders import register_holder
from qpunet.control.ledger.model import ConfigurationKey, ReuseSources
from qpunet.control.ledger.plan_details import extract_details
from qpunet.control.ledger.records import Record
from qpunet.control.ledger.replica import DATABASE_NAME, Replica
from qpunet.control.ledger.state import LedgerState, format_row_key
from qpunet.operations.hosts import create_local_hosts
from qpunet.support.durable_files import copy_directory_durably, copy_file_durably
from tests.support.ledger_cluster import LedgerCluster, wait_until

_BATCH_COUNT, _FAMILY_SIZE = 62, 10
_TIMEOUT_S = 600


def add_reuse_rows(state: LedgerState, key: ConfigurationKey) -> None:
    """Add the rows through which a completed configuration offers its results."""
    reuse_key = random.randbytes(16).hex()
    state.plan_sources[random.randbytes(16).hex()] = key
    state.reuse_sources[reuse_key] = ReuseSources({_BATCH_COUNT: key})
    register_holder(state, reuse_key, key)


def evict_file(path: Path) -> None:
    """Remove `path` from the page cache, as a reboot does."""
    with path.open("rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


async def add_finished_sweeps(directory: Path, workload: Workload, count: int) -> None:
    """Add 12,000 queued configurations if they are missing, and `count` finished ones."""

    async def commit(entries: list[Entry]) -> None:
        record = Record.create(replica.head, replica.term, "", entries)
        await replica.store_records([record], replica.term.epoch)
        replica.apply_through(replica.head.position.index)

    await (replica := Replica(directory)).open()
    sweep = workload.create_sweep("template", shots=_BATCH_COUNT * workload.plan.batch_size)
    state, template = replica.state, ConfigurationKey(sweep.sweep_id, 0)
    if not state.get_sweep(sweep.sweep_id):
        batches = [workload.create_batch(template, index) for index in range(_BATCH_COUNT)]
        await commit([sweep, CommitPlan(template, workload.plan), *batches])
        await commit([workload.create_sweep(f"queued {i}", SWEEP_SIZE) for i in range(40)])
    totals, digests = state.get_totals(template), state.get_batch_digests(template)
    for _ in range(-(-count // SWEEP_SIZE)):
        sweep = workload.create_sweep(f"finished {state.position.index}", SWEEP_SIZE)
        await commit([sweep, CancelSweep(sweep.sweep_id)])
        for key in (ConfigurationKey(sweep.sweep_id, index) for index in range(SWEEP_SIZE)):
            if key.configuration_index % _FAMILY_SIZE == 0:
                plan, details = extract_details(workload.create_family_plan())
                for digest, text in details.items():
                    state.plan_details[f"{key.sweep_id}/{digest}"] = text
            state.plans[format_row_key(key)], state.totals[format_row_key(key)] = plan, totals
            state.digest_pages[format_row_key(key, 0)] = digests
            add_reuse_rows(state, key)
        await replica.write_checkpoint(replica.head.position.index)
    await replica.close()


async def measure_return(cluster: LedgerCluster, index: int, label: str) -> None:
    """Print the time from the start of a host's process until it votes."""

    async def is_ready() -> bool:
        return bool((await cluster.get_status(index)).is_ready)

    started_at = time.perf_counter()
    cluster.start(index)
    await wait_until(is_ready, _TIMEOUT_S)
    seconds, process = (
        time.perf_counter() - started_at,
        psutil.Process(cluster.processes[index].pid),
    )
    print(
        f"{label}: {seconds:.1f} s, {sum(process.cpu_times()[:4]):.1f} s of CPU time, "
        f"{process.memory_info().rss >> 20} MiB",
        flush=True,
    )
    expected = (await cluster.read(index - 1)).committed_shots
    assert (await cluster.read(index)).committed_shots == expected


async def measure_history(directory: Path, workload: Workload, options: argparse.Namespace) -> None:
    """Restart one host: with a current disk, after a reboot, after an absence and with no disk."""
    first, *others = create_local_hosts(directory, options.hosts)
    path, old_path = first.ledger_directory / DATABASE_NAME, directory / "old.sqlite"
    await add_finished_sweeps(path.parent, workload, options.finished - options.missed)
    copy_file_durably(path, old_path)
    await add_finished_sweeps(path.parent, workload, options.missed)
    print(f"{path.stat().st_size / 1e9:.2f} GB for {options.finished:,} finished configurations")
    for host in others:
        copy_directory_durably(first.ledger_directory, host.ledger_directory)
    async with LedgerCluster(directory, options.hosts) as cluster:
        for _ in range(options.repeats):
            index = (await cluster.find_leader() + 1) % options.hosts
            path = cluster.identities[index].ledger_directory / DATABASE_NAME
            cluster.kill(index)
            await measure_return(cluster, index, "restart")
            cluster.kill(index)
            evict_file(path)
            await measure_return(cluster, index, "restart with an empty page cache")
            cluster.kill(index)
            cluster.wipe(index)
            path.parent.mkdir(parents=True)
            shutil.copy(old_path, path)
            with path.open("rb") as file:
                os.fsync(file.fileno())
            await measure_return(cluster, index, f"restart after {options.missed:,} configurations")
        cluster.kill(index)
        cluster.wipe(index)
        await measure_return(cluster, index, "restart with an empty disk")
