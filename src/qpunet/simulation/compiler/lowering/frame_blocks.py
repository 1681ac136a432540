"""Groups the noise sites that QPUs sample into blocks, each with one random stream."""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.compiler.lowering.frame_channels import OperationChannels
from qpunet.simulation.compiler.lowering.frame_dataflow import UNUSED
from qpunet.simulation.engine.frame_format import MAX_BLOCK_SITES, NOISE, NOISE_BLOCK
from qpunet.simulation.engine.streams import TILE_SHOTS, derive_key
from qpunet.simulation.kernels.jit import kernel
from qpunet.support.arrays import Array


class NoiseSites(NamedTuple):
    """The `NOISE_BLOCK` rows of all QPUs, and by operation its block and its index in the block."""

    blocks: Array
    operation_blocks: Array
    operation_indices: Array


@kernel
def group_sites(nodes: Array, channels: OperationChannels, qpu_count: int) -> NoiseSites:
    """Group, in their order, the operations that have one channel and are read by the same QPUs.

    Sets of QPUs are compared by a hash. A collision only makes a QPU draw sites that it ignores.
    """
    operation_count, block_count = len(channels.streams), 0
    hashes, last_operations = np.zeros(operation_count, np.int32), np.full(qpu_count, -1)
    for node in nodes:
        is_flip = node.opcode == NOISE and node.phase != UNUSED
        if is_flip and node.argument > last_operations[node.qpu]:
            last_operations[node.qpu] = node.argument
            total = hashes[node.argument] + 2 * np.int32(derive_key(1, node.qpu))
            hashes[node.argument] = total | 1
    blocks, indices = np.empty(operation_count, NOISE_BLOCK), np.empty(operation_count, np.uint16)
    open_blocks, operation_blocks = {0: 0}, hashes  # Each hash is read before it is overwritten.
    previous_key = block = 0
    for operation, qpu_hash in enumerate(hashes):
        if qpu_hash == 0:
            continue
        key = channels.channels[operation] << 32 | qpu_hash & 0xFFFFFFFF
        if key != previous_key:
            previous_key, block = key, open_blocks[key] if key in open_blocks else -1  # noqa: SIM401
        if block < 0 or blocks[block].site_count == MAX_BLOCK_SITES:
            block = open_blocks[key] = block_count
            block_count += 1
            row = blocks[block]
            row.stream, row.channel = channels.streams[operation], channels.channels[operation]
            row.site_count = 0
        operation_blocks[operation], indices[operation] = block, blocks[block].site_count
        blocks[block].site_count += 1
    return NoiseSites(blocks[:block_count], operation_blocks, indices)


@kernel
def number_flips(nodes: Array, sites: NoiseSites, sparse_count: int) -> tuple[Array, Array]:
    """Give one QPU's `NOISE` nodes their block as `argument`, and their site in it as `phase`.

    Returns:
        The QPU's rows of `sites.blocks`, and for each of its blocks, those of its `sparse_count`
        link sites first: the start of its flips, and their number for each site. A last row holds
        the total.
    """
    link_block_count = block_count = -(-sparse_count // MAX_BLOCK_SITES)
    local_blocks, selected = (
        np.zeros(len(sites.blocks), np.int32),
        np.empty(len(nodes), NOISE_BLOCK),
    )
    layout = np.empty((link_block_count + len(nodes) + 1, 2), np.int64)
    for block in range(link_block_count):
        layout[block] = min(sparse_count - block * MAX_BLOCK_SITES, MAX_BLOCK_SITES), 0
    previous_site, width = -1, 0
    for node in nodes:
        if node.opcode != NOISE:
            continue
        site = node.argument
        previous_site, width = site, width * (site == previous_site) + 1
        if site < 0:
            node.argument, node.phase = divmod(-2 - site, MAX_BLOCK_SITES)
        else:
            block = sites.operation_blocks[site]
            if local_blocks[block] == 0:
                selected[block_count - link_block_count] = sites.blocks[block]
                layout[block_count] = np.int64(sites.blocks[block].site_count), 0
                local_blocks[block] = block_count = block_count + 1
            node.argument, node.phase = local_blocks[block] - 1, sites.operation_indices[site]
        layout[node.argument, 1] = max(layout[node.argument, 1], width)
    layout[block_count], flip_count = (0, 0), 0
    for row in layout[: block_count + 1]:
        row[0], flip_count = flip_count, flip_count + row[0] * row[1]
    return selected[: block_count - link_block_count].copy(), layout[: block_count + 1]


def count_events(blocks: Array, probabilities: Array) -> int:
    """Return the mean number of events in a tile, for `blocks` of channels with `probabilities`."""
    # Integers keep the program's digest independent of the order of summation.
    site_events = np.ceil(probabilities * TILE_SHOTS * 1024).astype(np.int64)
    return int(site_events[blocks["channel"]] @ blocks["site_count"]) // 1024
