"""Runs a whole batch in one process, with the same programs and bits as a gang of nodes."""

from collections import deque
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np
import xxhash

from qpunet.simulation.engine.frames import FrameProgram, FrameRun
from qpunet.simulation.engine.links import LinkProgram
from qpunet.spec.batches import LinkStatistics, QpuRecord, combine_digests
from qpunet.support.arrays import Array, map_arrays


def exchange_corrections(runs: Sequence[FrameRun]) -> None:
    """Advance the runs of all QPUs, in index order, until none can continue."""
    pending = deque(range(len(runs)))
    while pending:
        qpu = pending.popleft()
        for peer, sequence, payload in runs[qpu].advance():
            runs[peer].deliver(qpu, sequence, payload)
            pending.append(peer)


def _run_shots(
    program_directory: Path, batch_key: int, first_shot: int, shot_count: int
) -> tuple[list[FrameRun], LinkStatistics]:
    links = LinkProgram(map_arrays(program_directory / "link.bin"))
    buffers, statistics = links.simulate(batch_key, first_shot, shot_count)
    runs = []
    for qpu, buffer in enumerate(buffers):
        program = FrameProgram(map_arrays(program_directory / f"qpu-{qpu}.bin"))
        runs.append(FrameRun(program, batch_key, shot_count, [buffer], first_shot))
    exchange_corrections(runs)
    return runs, statistics


def run_batch(
    program_directory: Path, batch_key: int, shot_count: int
) -> tuple[Array, list[QpuRecord], LinkStatistics]:
    """Return every QPU's records stacked in QPU order, their digests, and the link statistics."""
    runs, statistics = _run_shots(program_directory, batch_key, 0, shot_count)
    records = np.concatenate([run.records for run in runs])
    return records, [run.get_record() for run in runs], statistics


def run_batch_in_ranges(
    program_directory: Path,
    batch_key: int,
    shot_count: int,
    range_size: int,
    handle_records: Callable[[range, Array], None],
) -> str:
    """Return a batch's shot digest, with the memory of only `range_size` shots.

    Args:
        range_size: a multiple of `TILE_SHOTS`.
        handle_records: gets each range of shots, and its records as from `run_batch`.
    """
    hashes: list[xxhash.xxh3_128] = []
    for first_shot in range(0, shot_count, range_size):
        shots = range(first_shot, min(first_shot + range_size, shot_count))
        runs, _ = _run_shots(program_directory, batch_key, first_shot, len(shots))
        hashes = hashes or [xxhash.xxh3_128(seed=shot_count) for _ in runs]
        for qpu, record_hash in enumerate(hashes):
            record_hash.update(runs[qpu].blocks.reshape(-1).data)
        handle_records(shots, np.concatenate([run.records for run in runs]))
        del runs  # Frees the frames before those of the next range are allocated.
    return combine_digests(record_hash.hexdigest() for record_hash in hashes)
