"""Lowers the frame dataflow graph to one program per QPU (`engine.frame_format`)."""

from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.cache import call_cached
from qpunet.compiler.lowering.frame_blocks import build_blocks, count_events
from qpunet.compiler.lowering.frame_channels import (
    OperationChannels,
    collect_channels,
    select_channels,
)
from qpunet.compiler.lowering.frame_dataflow import UNUSED, build_dataflow
from qpunet.compiler.lowering.frame_instructions import build_instructions
from qpunet.compiler.lowering.link_sites import LinkSites
from qpunet.compiler.protocols import DistributedCircuit
from qpunet.engine import frame_format as opcodes
from qpunet.engine.frame_format import INSTRUCTION, MESSAGE, SIZES
from qpunet.kernels.sorting import sort_by_key


class _Transfers(NamedTuple):
    """One entry per correction bit: its two nodes, its two QPUs and the phase of its `SEND`."""

    sends: Array
    receives: Array
    sources: Array
    destinations: Array
    phases: Array


def _list_transfers(nodes: Array) -> _Transfers:
    receives = np.flatnonzero(nodes["opcode"] == opcodes.RECEIVE)
    receives = receives[nodes["first"][receives] >= 0]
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
    nodes: Array, record_qpus: Array, packed_counts: Array
) -> tuple[list[Array], list[Array]]:
    """Put each port row in its node's `argument`. Returns incoming and outgoing messages by QPU."""
    transfers, qpu_count = _list_transfers(nodes), len(packed_counts)
    sources, destinations = transfers.sources, transfers.destinations
    inbox_stops = 2 * packed_counts + np.bincount(destinations, minlength=qpu_count)
    nodes["argument"][transfers.receives], bit_messages, incoming, receivers = _group_messages(
        transfers, destinations, sources, 2 * packed_counts
    )
    incoming["phase"] = UNUSED
    np.minimum.at(incoming["phase"], bit_messages, nodes["phase"][transfers.receives])
    nodes["argument"][transfers.sends], _, outgoing, senders = _group_messages(
        transfers, sources, destinations, inbox_stops
    )
    stacked_rows, offsets = get_record_rows(record_qpus, qpu_count)
    record_rows = stacked_rows - offsets[record_qpus]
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


def _build_templates(
    distributed: DistributedCircuit, channels: OperationChannels, link_sites: LinkSites
) -> dict[str, Array]:
    """Return the part of the programs that no probability affects, with keys "<qpu> <name>"."""
    circuit, qpu_count = distributed.circuit, len(link_sites.packed_offsets) - 1
    nodes = build_dataflow(distributed, channels, link_sites.operation_sites)
    record_qpus = distributed.record_qpus[: circuit.output_record_count]
    record_counts = np.bincount(record_qpus, minlength=qpu_count)
    packed_counts, sparse_counts = map(
        np.diff, (link_sites.packed_offsets, link_sites.sparse_offsets)
    )
    incoming, outgoing = _assign_ports(nodes, record_qpus, packed_counts)
    codes = build_instructions(nodes, qpu_count)
    del nodes
    qpu_blocks = build_blocks(channels, [code.flips for code in codes], sparse_counts)
    templates: dict[str, Array] = {}
    for qpu, (code, (blocks, channel_rows)) in enumerate(zip(codes, qpu_blocks, strict=True)):
        for messages in (incoming[qpu], outgoing[qpu]):
            messages["phase"] = np.searchsorted(code.phases, messages["phase"])
        sizes = (code.row_count, record_counts[qpu], packed_counts[qpu], sparse_counts[qpu], 0)
        template = {
            "instructions": code.instructions,
            "phase_stops": code.phase_stops,
            "incoming": incoming[qpu],
            "outgoing": outgoing[qpu],
            "sizes": np.array([sizes], SIZES),
            "flips": code.flips,
            "blocks": blocks,
            "channel_rows": channel_rows,
            "bernoulli_indices": np.flatnonzero(code.instructions["opcode"] == opcodes.BERNOULLI),
        }
        templates |= {f"{qpu} {name}": array for name, array in template.items()}
    return templates


def _insert_probabilities(
    program: dict[str, Array], channels: OperationChannels
) -> dict[str, Array]:
    """Return one QPU's template as its program."""
    rows, indices = program.pop("channel_rows"), program.pop("bernoulli_indices")
    # Writing to a cached template would copy its pages one fault at a time.
    instructions = program["instructions"].view(np.uint8).copy().view(INSTRUCTION)
    instructions["density"][indices] = channels.densities[instructions["argument"][indices]]
    program["sizes"]["local_events"] = count_events(program["blocks"], channels.probabilities[rows])
    return program | select_channels(channels, rows) | {"instructions": instructions}


def lower_frames(
    distributed: DistributedCircuit, link_sites: LinkSites, cache_directory: Path | None
) -> Iterator[dict[str, Array]]:
    """Yield the arrays of each QPU's program. `cache_directory` is that of `call_cached`."""
    circuit, channels = distributed.circuit, collect_channels(distributed.circuit)
    # Without probabilities, the arguments are equal at other fidelities and noise strengths.
    empty = np.zeros(0)
    circuit = replace(circuit, channels1=empty, channels2=empty, correlated_probabilities=empty)
    structure = channels._replace(
        densities=np.minimum(channels.densities, 1),
        probabilities=empty,
        thresholds=channels.thresholds[:0],
    )
    distributed = replace(distributed, circuit=circuit)
    arrays = call_cached(cache_directory, _build_templates, distributed, structure, link_sites)
    templates: list[dict[str, Array]] = [{} for _ in link_sites.packed_offsets[1:]]
    for key, array in arrays.items():
        qpu, name = key.split()
        templates[int(qpu)][name] = array
    return (_insert_probabilities(template, channels) for template in templates)
