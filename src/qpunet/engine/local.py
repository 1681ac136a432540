"""Runs a whole batch in one process, with the same programs and bits as a gang of nodes."""

from collections import deque
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from qpunet.arrays import Array, map_arrays
from qpunet.engine.frames import FrameProgram, FrameRun
from qpunet.engine.links import LinkProgram
from qpunet.spec.batches import LinkStatistics, QpuRecord


def exchange_corrections(runs: Sequence[FrameRun]) -> None:
    """Advance the runs of all QPUs, in index order, until none can continue."""
    pending = deque(range(len(runs)))
    while pending:
        qpu = pending.popleft()
        for peer, sequence, payload in runs[qpu].advance():
            runs[peer].deliver(qpu, sequence, payload)
            pending.append(peer)


def run_batch(
    program_directory: Path, batch_key: int, shot_count: int
) -> tuple[Array, list[QpuRecord], LinkStatistics]:
    """Return every QPU's records stacked in QPU order, their digests, and the link statistics."""
    links = LinkProgram(map_arrays(program_directory / "link.bin"))
    buffers, statistics = links.simulate(batch_key, 0, shot_count)
    runs = []
    for qpu, buffer in enumerate(buffers):
        program = FrameProgram(map_arrays(program_directory / f"qpu-{qpu}.bin"))
        runs.append(FrameRun(program, batch_key, shot_count, [buffer]))
    exchange_corrections(runs)
    records = np.concatenate([run.records for run in runs])
    return records, [run.get_record() for run in runs], statistics
