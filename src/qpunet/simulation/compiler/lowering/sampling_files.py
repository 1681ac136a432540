"""Lowers a plan to the files that determine its shots, and hashes them for the random streams."""

import operator
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import xxhash

from qpunet.simulation.compiler.evaluation import Evaluation
from qpunet.simulation.compiler.lowering.frame_channels import collect_channels
from qpunet.simulation.compiler.lowering.frame_heralds import move_herald_records
from qpunet.simulation.compiler.lowering.frame_lowering import lower_frames
from qpunet.simulation.compiler.lowering.link_sites import lower_link_program
from qpunet.simulation.compiler.pilot import Pilot
from qpunet.simulation.compiler.program_files import hash_sampling_files
from qpunet.simulation.engine.timeline_format import list_timeline_arrays
from qpunet.support.arrays import pack_arrays
from qpunet.support.threads import ThreadPool


class SamplingFiles(NamedTuple):
    """The contents of `link.bin` and each `qpu-<index>.bin`, and their part of the stream key."""

    contents: list[bytes]
    key: int


def hash_to_key(data: bytes) -> int:
    """Return a 63-bit part of a stream key; see `engine.streams.derive_batch_key`."""
    return xxhash.xxh3_64_intdigest(data) >> 1


def hash_timeline(pilot: Pilot) -> bytes:
    """Return the digest of everything in a plan that determines the times of its shots."""
    return xxhash.xxh3_128_digest(
        b"%d " % pilot.tick + pack_arrays(list_timeline_arrays(pilot.timeline))
    )


def lower_sampling_files(
    evaluation: Evaluation, cache_directory: Path | None = None, thread_count: int = 1
) -> SamplingFiles:
    """Return the link and QPU programs. `cache_directory` is that of `call_cached`."""
    pool = ThreadPool(thread_count)
    distributed = move_herald_records(evaluation.distributed, evaluation.erasures)
    stages: list[Callable[[], Any]] = [
        partial(lower_link_program, evaluation),
        partial(collect_channels, distributed.circuit),
        partial(hash_timeline, evaluation.pilot),
    ]
    (link_arrays, link_sites), channels, timeline_digest = pool.map_items(operator.call, stages)
    qpu_files = lower_frames(distributed, channels, link_sites, cache_directory, pool)
    key = hash_to_key(hash_sampling_files([pack_arrays(link_arrays), *qpu_files]))
    link_arrays["timeline_key_mask"][...] = key ^ hash_to_key(timeline_digest)
    return SamplingFiles([pack_arrays(link_arrays), *qpu_files], key)
