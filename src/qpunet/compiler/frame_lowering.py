"""Lowers the frame dataflow graph to one program per QPU (`engine.frame_format`)."""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.frame_channels import OperationChannels, collect_channels, select_channels
from qpunet.compiler.frame_dataflow import UNUSED, build_dataflow
from qpunet.compiler.link_sites import LinkSites
from qpunet.compiler.protocols import DistributedCircuit
from qpunet.engine import frame_format as opcodes
from qpunet.engine.frame_format import INSTRUCTION, MESSAGE, NOISE_SITE, SIZES
from qpunet.engine.sorting import sort_by_key
from qpunet.engine.streams import TILE_SHOTS
from qpunet.jit import kernel


class _Transfers(NamedTuple):
    """One entry per correction bit: its two nodes, its two QPUs and the phase of its `SEND`."""

    sends: Array
    receives: Array
    sources: Array
    destinations: Array
    phases: Array


def _list_transfers(nodes: Array) -> _Transfers:
    receives = np.flatnonzero(nodes["opcode"] == opcodes.RECEIVE)
    sends = nodes["first"][receives]
    qpus = nodes["qpu"]
    return _Transfers(sends, receives, qpus[sends], qpus[receives], nodes["phase"][sends])


def _group_messages(
    transfers: _Transfers, owners: Array, peers: Array, first_rows: Array
) -> tuple[Array, Array, Array, Array]:
    """Group the bits into messages as the QPUs `owners` see them.

    Returns:
        The port row of each bit, counted from `first_rows[owner]`; the message of each bit; the
        `MESSAGE` rows, by owner and the sender's phase; and the owner of each message.
    """
    order = np.lexsort((peers, transfers.phases, owners))
    keys = np.stack([owners, transfers.phases, peers])[:, order]
    is_first = (np.diff(keys, prepend=-1) != 0).any(axis=0)
    starts = np.flatnonzero(is_first)
    rows, bit_messages = np.empty(len(order), np.int64), np.empty(len(order), np.int64)
    rows[order] = np.arange(len(order)) - np.searchsorted(keys[0], keys[0]) + first_rows[keys[0]]
    bit_messages[order] = np.cumsum(is_first) - 1
    messages = np.zeros(len(starts), MESSAGE)
    message_owners, messages["phase"], messages["peer"] = keys[:, starts]
    messages["first_row"] = rows[order[starts]]
    messages["row_count"] = np.diff(starts, append=len(order))
    pairs = message_owners * len(first_rows) + messages["peer"]
    by_pair = np.argsort(pairs, kind="stable")
    pair_starts = np.searchsorted(pairs[by_pair], pairs[by_pair])
    messages["sequence"][by_pair] = np.arange(len(starts)) - pair_starts
    return rows, bit_messages, messages, message_owners


def _split_by_qpu(rows: Array, qpus: Array, qpu_count: int) -> list[Array]:
    return np.split(rows, np.searchsorted(qpus, np.arange(1, qpu_count)))


def _assign_ports(
    nodes: Array, record_qpus: Array, qpu_count: int
) -> tuple[list[Array], list[Array]]:
    """Put each port row in its node's `argument`. Returns incoming and outgoing messages by QPU."""
    transfers = _list_transfers(nodes)
    sources, destinations = transfers.sources, transfers.destinations
    inbox_sizes = np.bincount(destinations, minlength=qpu_count)
    nodes["argument"][transfers.receives], bit_messages, incoming, receivers = _group_messages(
        transfers, destinations, sources, np.zeros(qpu_count, np.int64)
    )
    incoming["phase"] = UNUSED
    np.minimum.at(incoming["phase"], bit_messages, nodes["phase"][transfers.receives])
    nodes["argument"][transfers.sends], _, outgoing, senders = _group_messages(
        transfers, sources, destinations, inbox_sizes
    )
    first_record_rows = inbox_sizes + np.bincount(sources, minlength=qpu_count)
    stacked_rows, offsets = get_record_rows(record_qpus, qpu_count)
    record_rows = stacked_rows + (first_record_rows - offsets[:-1])[record_qpus]
    records = np.flatnonzero(nodes["opcode"] == opcodes.RECORD)
    nodes["argument"][records] = record_rows[nodes["argument"][records]]
    return _split_by_qpu(incoming, receivers, qpu_count), _split_by_qpu(
        outgoing, senders, qpu_count
    )


def get_record_rows(record_qpus: Array, qpu_count: int) -> tuple[Array, Array]:
    """Return each record's row when all QPUs' records are stacked, and each QPU's first row."""
    order, offsets = sort_by_key(record_qpus, qpu_count)
    rows = np.empty(len(order), np.int32)
    rows[order] = np.arange(len(order))
    return rows, offsets


@kernel
def _allocate_rows(
    nodes: Array, order: Array, last_uses: Array, rows: Array, site_indices: Array
) -> tuple[Array, int, Array]:
    """Turn one QPU's nodes into instructions, reusing each row after its value's last use.

    `last_uses` and `rows` (by node) and `site_indices` (by operation, all -1) are scratch space.
    Returns the instructions, the number of rows, and the operation of each local noise site.
    """
    for index in order:
        node = nodes[index]
        if node.opcode == opcodes.RECEIVE:
            node.first = -1
        for operand in (node.first, node.second):
            if operand >= 0:
                last_uses[operand] = index
    instructions = np.zeros(len(order), INSTRUCTION)
    free_rows, sites = np.empty(len(order), np.int32), np.empty(len(order), np.int32)
    free_count = row_count = site_count = 0
    for position, index in enumerate(order):
        node, instruction = nodes[index], instructions[position]
        instruction.opcode, instruction.table = node.opcode, node.table
        instruction.source = rows[node.first] if node.first >= 0 else 0
        instruction.argument = rows[node.second] if node.second >= 0 else node.argument
        if node.opcode == opcodes.LOCAL_NOISE:
            if site_indices[node.argument] < 0:
                site_indices[node.argument], sites[site_count] = site_count, node.argument
                site_count += 1
            instruction.argument = site_indices[node.argument]
        for operand in (node.second, node.first):
            if operand >= 0 and last_uses[operand] == index:
                free_rows[free_count], last_uses[operand] = rows[operand], -1
                free_count += 1
        if node.opcode < opcodes.SEND:
            if free_count == 0:
                free_rows[0], free_count = row_count, 1
                row_count += 1
            free_count -= 1
            instruction.target = rows[index] = free_rows[free_count]
    for operation in sites[:site_count]:
        site_indices[operation] = -1
    return instructions, row_count, sites[:site_count]


def _order_nodes(nodes: Array, qpu_count: int) -> list[Array]:
    """Return each QPU's used nodes by phase, and in the circuit's order within a phase."""
    used = np.flatnonzero(nodes["phase"] != UNUSED).astype(np.int32)
    phases = nodes["phase"][used]
    used = used[sort_by_key(phases, int(phases.max(initial=0)) + 1)[0]]
    order, offsets = sort_by_key(nodes["qpu"][used], qpu_count)
    return np.split(used[order], offsets[1:-1])


def _build_noise(channels: OperationChannels, operations: Array) -> tuple[dict[str, Array], int]:
    """Return the noise arrays of a QPU program, and its mean number of events in a tile."""
    sites = np.zeros(len(operations), NOISE_SITE)
    sites["stream"] = channels.streams[operations]
    rows, sites["channel"] = np.unique(channels.channels[operations], return_inverse=True)
    site_events = np.ceil(channels.probabilities[rows] * TILE_SHOTS * 1024).astype(np.int64)
    event_count = int(site_events[sites["channel"]].sum()) // 1024
    return {"sites": sites, **select_channels(channels, rows)}, event_count


def lower_frames(distributed: DistributedCircuit, link_sites: LinkSites) -> list[dict[str, Array]]:
    """Return the arrays of each QPU's program."""
    circuit, qpu_count = distributed.circuit, len(link_sites.packed_offsets) - 1
    channels = collect_channels(circuit)
    nodes = build_dataflow(distributed, channels, link_sites.operation_sites)
    record_qpus = distributed.record_qpus[: circuit.output_record_count]
    record_counts = np.bincount(record_qpus, minlength=qpu_count)
    incoming, outgoing = _assign_ports(nodes, record_qpus, qpu_count)
    last_uses, rows = np.empty((2, len(nodes)), np.int32)
    site_indices = np.full(len(circuit.operations), -1, np.int32)
    packed_counts, sparse_counts = map(
        np.diff, (link_sites.packed_offsets, link_sites.sparse_offsets)
    )
    programs = []
    for qpu, order in enumerate(_order_nodes(nodes, qpu_count)):
        instructions, row_count, sites = _allocate_rows(nodes, order, last_uses, rows, site_indices)
        noise, event_count = _build_noise(channels, sites)
        # The last phase is empty. It awaits the messages whose bits nothing reads.
        node_phases = np.append(nodes["phase"][order], UNUSED)
        phases = node_phases[np.diff(node_phases, prepend=-1) != 0]
        for messages in (incoming[qpu], outgoing[qpu]):
            messages["phase"] = np.searchsorted(phases, messages["phase"])
        sizes = (row_count, record_counts[qpu], packed_counts[qpu], sparse_counts[qpu], event_count)
        programs.append(
            {
                "instructions": instructions,
                "phase_stops": np.searchsorted(node_phases[:-1], phases, "right"),
                "incoming": incoming[qpu],
                "outgoing": outgoing[qpu],
                "sizes": np.array([sizes], SIZES),
                **noise,
            }
        )
    return programs
