"""Measures in one process what a plan, a batch, a lease and a read cost the leader.

An entry is encoded, decoded, recorded, applied, shown to the views and checkpointed, as on a leader
that has received it from its own worker. Reads are the first ones after a restart, or repeated.
"""

import argparse
import asyncio
import contextlib
import functools
import gc
import random
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock

import msgspec
from msgspec.structs import replace

from benchmarks.cluster.ledger_workload import SWEEP_SIZE, Workload
from benchmarks.cluster.simulated_executor import perturb_result
from qpunet.control.ledger.database import Database
from qpunet.control.ledger.entries import CommitBatches, CommitPlan, CommitResults, Entry
from qpunet.control.ledger.model import ConfigurationKey, Position
from qpunet.control.ledger.records import Record, RecordId
from qpunet.control.ledger.state import LedgerState
from qpunet.control.ledger.tables import Checkpoint
from qpunet.control.ledger.transitions import apply_record
from qpunet.control.scheduler.fingerprints import compute_result_fingerprint
from qpunet.control.scheduler.result_checks import check_batch, list_expected_lengths
from qpunet.control.scheduler.status import SchedulerStatus
from qpunet.host.server.views import SweepViews
from qpunet.spec.batch_sums import BatchSums
from qpunet.support.leases.reports import BatchFinished, BatchPacked

_BATCH_COUNT, _FAMILY_SIZE = 64, 10
_ENTRY_DECODER = msgspec.json.Decoder[Any](Entry)


class MeasuredHost:
    """The part of a `LedgerHost` that the views use, and the CPU time of each kind of step."""

    def __init__(self, database: Database) -> None:
        self.database, self.head = database, RecordId()
        self.call_leader = AsyncMock(return_value=SchedulerStatus())
        self.seconds = defaultdict[str, float](float)
        self.counts, self.record_bytes = Counter[str](), 0
        self.restart()

    def restart(self) -> None:
        self.state = LedgerState(self.database, self.head.position)
        self._subscribers: list[Any] = []
        self.subscribe = self._subscribers.append
        self.views = SweepViews(self, None)  # type: ignore[arg-type]

    @contextlib.contextmanager
    def measure_step(self, name: str, count: int = 1) -> Iterator[None]:
        started_at = time.process_time()
        yield
        self.seconds[name] += time.process_time() - started_at
        self.counts[name] += count

    def commit_entry(self, entry: Entry) -> None:
        entry_json = msgspec.json.encode(entry)
        decoded = _ENTRY_DECODER.decode(entry_json)
        record = Record.create(self.head, Position(), "", [decoded], [entry_json])
        self.database.write_records(record.position.index, [record])
        self.head, self.record_bytes = record.id, self.record_bytes + len(record.payload)
        assert apply_record(self.state, record)[0].reason is None
        keys, self.state.changed_keys = self.state.changed_keys, set()
        for subscriber in self._subscribers:
            subscriber(keys)

    def write_checkpoint(self) -> None:
        checkpoint, position = Checkpoint(self.state.tables), self.state.position
        self.database.write_checkpoint(checkpoint.encode_groups(), position, position.index)
        checkpoint.release_buffers()

    async def read_sweep(self, sweep_id: str, label: str) -> None:
        for name, arguments in [
            ("progress", ()),
            ("results", (False,)),
            ("detailed results", (True,)),
        ]:
            self.restart()
            for attempt in ("first", "repeated"):
                with self.measure_step(f"{attempt} read of {name}, {label}"):
                    if arguments:
                        [pieces] = await self.views.read_results([sweep_id], *arguments)
                        b"".join([piece async for piece in pieces])
                    else:
                        msgspec.json.encode(await self.views.build_progress(sweep_id))


def sum_reports(host: MeasuredHost, workload: Workload, indices: range) -> BatchSums:
    """Take in the reports of one member of a worker's lease."""
    key, lengths = ConfigurationKey("", 0), list_expected_lengths(workload.plan)
    reports = [BatchFinished(0, key, i, perturb_result(workload.result)).pack() for i in indices]
    messages, parts = list(map(msgspec.msgpack.encode, reports)), []
    with host.measure_step("batch from a worker", len(indices)):
        for report in map(msgspec.msgpack.Decoder(BatchPacked).decode, messages):
            check_batch(workload.plan, report.result, lengths)
            parts.append(BatchSums.from_packed(report.index, report.result))
            compute_result_fingerprint(report.result)
        return functools.reduce(BatchSums.merge, parts)


async def run_sweep(host: MeasuredHost, workload: Workload, name: str, lease_size: int) -> None:
    sweep = workload.create_sweep(name, SWEEP_SIZE, _BATCH_COUNT * workload.plan.batch_size)
    keys = [ConfigurationKey(sweep.sweep_id, index) for index in range(SWEEP_SIZE)]
    families = [keys[i : i + _FAMILY_SIZE] for i in range(0, SWEEP_SIZE, _FAMILY_SIZE)]
    with host.measure_step("submission"):
        host.commit_entry(sweep)
    for family in families:
        plan = workload.create_family_plan()
        for key in family:
            entry = CommitPlan(key, replace(plan, reuse_key=random.randbytes(16).hex()))
            with host.measure_step("plan"):
                host.commit_entry(entry)
    for first_index in range(0, _BATCH_COUNT, lease_size):
        for family in families:
            sums = sum_reports(host, workload, range(first_index, first_index + lease_size))
            results = [CommitBatches(x, plan.program_digest, sums, is_shared=False) for x in family]
            with host.measure_step(f"sums of {lease_size} batches", len(family)):
                host.commit_entry(CommitResults([*results]))
        if (count := first_index + lease_size) in (_BATCH_COUNT // 2, _BATCH_COUNT):
            with host.measure_step("checkpoints of a configuration", SWEEP_SIZE // 2):
                host.write_checkpoint()
            await host.read_sweep(sweep.sweep_id, "ended" if count == _BATCH_COUNT else "running")


async def measure_costs(directory: Path, workload: Workload, options: argparse.Namespace) -> None:
    """Print the CPU time of each step, and the bytes of each configuration."""
    directory.mkdir()
    gc.freeze()  # As an agent does.
    with contextlib.closing(Database(path := directory / "replica.sqlite")) as database:
        host = MeasuredHost(database)
        for number in range(options.repeats):
            await run_sweep(host, workload, str(number), options.lease_size)
            await asyncio.sleep(0)
    for name, seconds in host.seconds.items():
        print(f"{name}: {1000 * seconds / host.counts[name]:.3f} ms")
    count = options.repeats * SWEEP_SIZE
    print(
        f"a configuration: {host.record_bytes / count / 1000:.1f} KB of records, and "
        f"{path.stat().st_size / count / 1000:.1f} KB stored"
    )
