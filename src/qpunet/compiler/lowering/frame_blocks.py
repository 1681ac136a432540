"""Groups the noise sites that QPUs sample into blocks, each with one random stream."""

from collections.abc import Sequence

import numpy as np
import xxhash

from qpunet.arrays import Array
from qpunet.circuit.products import enumerate_members
from qpunet.compiler.lowering.frame_channels import OperationChannels
from qpunet.engine.frame_format import MAX_BLOCK_SITES, NOISE_BLOCK
from qpunet.engine.streams import TILE_SHOTS


def _list_distinct(values: Array) -> Array:
    """Return the distinct non-negative `values` in ascending order."""
    ordered = np.sort(values[values >= 0])
    distinct: Array = ordered[np.diff(ordered, prepend=-1) != 0]
    return distinct


def _group_sites(
    channels: OperationChannels, qpu_operations: Sequence[Array]
) -> tuple[Array, Array, Array]:
    """Group the operations that have the same channel and are read by the same QPUs.

    Sets of QPUs are compared by a hash. A collision only makes a QPU draw sites that it ignores.

    Returns:
        The `NOISE_BLOCK` rows, and by operation its block and its index in the block.
    """
    hashes, is_used = (
        np.zeros(len(channels.streams), np.uint32),
        np.zeros_like(channels.streams, bool),
    )
    for qpu, operations in enumerate(qpu_operations):
        hashes[operations] += xxhash.xxh32_intdigest(b"", qpu)
        is_used[operations] = True
    used = np.flatnonzero(is_used)
    keys = channels.channels[used].astype(np.int64) << 32 | hashes[used]
    order = np.argsort(keys, kind="stable")
    used, keys = used[order], keys[order]
    key_starts = np.flatnonzero(np.diff(keys, prepend=keys[:1] - 1))
    indices = enumerate_members(np.diff(key_starts, append=len(keys)))[1] % MAX_BLOCK_SITES
    starts = np.flatnonzero(indices == 0)
    blocks = np.zeros(len(starts), NOISE_BLOCK)
    blocks["stream"] = channels.streams[used[starts]]
    blocks["channel"] = channels.channels[used[starts]]
    blocks["site_count"] = np.diff(starts, append=len(used))
    operation_blocks, operation_indices = np.zeros((2, len(hashes)), np.int32)
    operation_blocks[used], operation_indices[used] = np.cumsum(indices == 0) - 1, indices
    return blocks, operation_blocks, operation_indices


def build_blocks(
    channels: OperationChannels, qpu_flips: Sequence[Array], sparse_counts: Array
) -> list[tuple[Array, Array]]:
    """Return each QPU's `NOISE_BLOCK` rows, and the rows of `channels` that they index.

    Args:
        qpu_flips: each QPU's `FLIP` rows. Their sites are the arguments of `NOISE` nodes, and are
            renumbered in place.
        sparse_counts: each QPU's number of sparse link sites.
    """
    qpu_operations = [_list_distinct(flips["site"]) for flips in qpu_flips]
    all_blocks, operation_blocks, operation_indices = _group_sites(channels, qpu_operations)
    first_sites, results = np.empty(len(all_blocks), np.int32), []
    for flips, operations, sparse_count in zip(
        qpu_flips, qpu_operations, sparse_counts, strict=True
    ):
        selected = _list_distinct(operation_blocks[operations])
        blocks, sites = all_blocks[selected], -2 - flips["site"]
        first_sites[selected] = (
            sparse_count + np.cumsum(blocks["site_count"]) - blocks["site_count"]
        )
        local = np.flatnonzero(sites < 0)
        sources = flips["site"][local]
        sites[local] = first_sites[operation_blocks[sources]] + operation_indices[sources]
        flips["site"] = sites
        rows, blocks["channel"] = np.unique(blocks["channel"], return_inverse=True)
        results.append((blocks, rows))
    return results


def count_events(blocks: Array, probabilities: Array) -> int:
    """Return the mean number of events in a tile, for `blocks` of channels with `probabilities`."""
    # Integers keep the program's digest independent of the order of summation.
    site_events = np.ceil(probabilities * TILE_SHOTS * 1024).astype(np.int64)
    return int(site_events[blocks["channel"]] @ blocks["site_count"]) // 1024
