"""Lowers the frame dataflow graph to one program per QPU (`engine.frame_format`)."""

import operator
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from qpunet.simulation.compiler.cache import call_cached
from qpunet.simulation.compiler.lowering.frame_blocks import count_events, group_sites
from qpunet.simulation.compiler.lowering.frame_channels import OperationChannels, select_channels
from qpunet.simulation.compiler.lowering.frame_dataflow import (
    LOCAL_PART,
    PARTS,
    SEND_PART,
    UNUSED,
    build_dataflow,
)
from qpunet.simulation.compiler.lowering.frame_instructions import (
    PortRows,
    build_code,
    index_by_qpu,
)
from qpunet.simulation.compiler.lowering.link_sites import LinkSites
from qpunet.simulation.compiler.protocols import DistributedCircuit
from qpunet.simulation.engine import frame_format as opcodes
from qpunet.simulation.engine.frame_format import INSTRUCTION, MESSAGE, SIZES
from qpunet.simulation.kernels.jit import leaf_kernel
from qpunet.simulation.kernels.sorting import sort_by_key
from qpunet.support.arrays import Array, pack_arrays
from qpunet.support.threads import ThreadPool


@leaf_kernel
def _delay_transfers(transfers: Array, order: Array) -> None:
    pair, phase = (-1, -1), 0
    for index in order:
        transfer = transfers[index]
        if (transfer.source, transfer.destination) != pair or transfer.read_phase <= phase:
            pair, phase = (transfer.source, transfer.destination), transfer.phase
        transfer.phase = phase


def _merge_messages(transfers: Array) -> None:
    """Join each message with the next one between its QPUs, if that arrives before it is read."""
    keys = (
        transfers["read_phase"],
        -transfers["phase"],
        transfers["destination"],
        transfers["source"],
    )
    _delay_transfers(transfers, np.lexsort(keys))


def _group_messages(
    owners: Array, peers: Array, phases: Array, qpu_count: int
) -> tuple[Array, Array, Array, Array]:
    """Group the transfers that are sent in `phases` into messages, as the QPUs `owners` see them.

    Returns:
        The message of each transfer; its row in the message; the `MESSAGE` rows, by owner and
        phase; and the first message of each owner.
    """
    order = np.lexsort((peers, phases, owners))
    keys = np.stack([owners, phases, peers])[:, order]
    is_first = (np.diff(keys, prepend=-1) != 0).any(axis=0)
    starts = np.flatnonzero(is_first)
    rows, indices = np.empty((2, len(order)), np.int64)
    indices[order], rows[order] = np.cumsum(is_first) - 1, np.arange(len(order))
    messages = np.zeros(len(starts), MESSAGE)
    message_owners, messages["phase"], messages["peer"] = keys[:, starts]
    messages["row_count"] = np.diff(starts, append=len(order))
    pairs = message_owners.astype(np.int64) * qpu_count + messages["peer"]
    by_pair = np.argsort(pairs, kind="stable")
    pair_starts = np.searchsorted(pairs[by_pair], pairs[by_pair])
    messages["sequence"][by_pair] = np.arange(len(starts)) - pair_starts
    offsets = np.searchsorted(message_owners, np.arange(qpu_count + 1))
    return indices, rows - starts[indices], messages, offsets


def _assign_ports(
    transfers: Array, record_qpus: Array, qpu_count: int
) -> tuple[PortRows, list[Array], list[Array]]:
    """Return where transfers and records are stored, and incoming and outgoing messages by QPU."""
    _merge_messages(transfers)
    sources, destinations, phases = (transfers[name] for name in ("source", "destination", "phase"))
    received, rows, incoming, inbox_offsets = _group_messages(
        destinations, sources, phases, qpu_count
    )
    incoming["phase"] = UNUSED
    np.minimum.at(incoming["phase"], received, transfers["read_phase"])
    sent, _, outgoing, outbox_offsets = _group_messages(sources, destinations, phases, qpu_count)
    stacked_rows, offsets = get_record_rows(record_qpus, qpu_count)
    ports = PortRows(
        1 + received - inbox_offsets[destinations],
        1 + np.diff(inbox_offsets)[sources] + sent - outbox_offsets[sources],
        rows,
        stacked_rows - offsets[record_qpus],
    )
    return ports, np.split(incoming, inbox_offsets[1:-1]), np.split(outgoing, outbox_offsets[1:-1])


def get_record_rows(record_qpus: Array, qpu_count: int) -> tuple[Array, Array]:
    """Return each record's row when all QPUs' records are stacked, and each QPU's first row."""
    order, offsets = sort_by_key(record_qpus, qpu_count)
    rows = np.empty(len(order), np.int32)
    rows[order] = np.arange(len(order))
    return rows, offsets


def _build_templates(
    distributed: DistributedCircuit,
    channels: OperationChannels,
    link_sites: LinkSites,
    pool: ThreadPool,
) -> dict[str, Array]:
    """Return the part of the programs that no probability affects, with keys "<qpu> <name>"."""
    circuit, qpu_count = distributed.circuit, len(link_sites.packed_offsets) - 1
    build_part = partial(build_dataflow, distributed, channels, link_sites.operation_sites)
    graphs, transfers = zip(*pool.map_items(build_part, PARTS), strict=True)
    record_qpus = distributed.record_qpus[: circuit.output_record_count]
    record_counts = np.bincount(record_qpus, minlength=qpu_count)
    site_counts = np.diff([link_sites.packed_offsets, link_sites.sparse_offsets]).T.tolist()
    stages: list[Callable[[], Any]] = [
        partial(group_sites, graphs[LOCAL_PART], channels, qpu_count),
        partial(_assign_ports, transfers[SEND_PART], record_qpus, qpu_count),
        *(partial(index_by_qpu, nodes, qpu_count) for nodes in graphs),
    ]
    sites, (ports, incoming, outgoing), *parts = pool.map_items(operator.call, stages)

    def build_template(qpu: int) -> dict[str, Array]:
        code = build_code(parts, qpu, sites, site_counts[qpu][1], ports)
        for messages in (incoming[qpu], outgoing[qpu]):
            messages["phase"] = np.searchsorted(code.phases, messages["phase"])
        sizes = (*code.row_counts, record_counts[qpu], *site_counts[qpu], 0)
        template = {
            "instructions": code.instructions,
            "phase_stops": code.phase_stops,
            "incoming": incoming[qpu],
            "outgoing": outgoing[qpu],
            "sizes": np.array([sizes], SIZES),
            "flips": code.flips,
            "streams": code.streams,
            "blocks": code.blocks,
            "bernoulli_indices": np.flatnonzero(code.instructions["opcode"] == opcodes.BERNOULLI),
        }
        template["channel_rows"], code.blocks["channel"] = np.unique(
            code.blocks["channel"], return_inverse=True
        )
        return {f"{qpu} {name}": array for name, array in template.items()}

    templates = pool.map_items(build_template, range(qpu_count))
    return {key: array for template in templates for key, array in template.items()}


def _pack_program(program: dict[str, Array], channels: OperationChannels) -> bytes:
    """Return the file of one QPU's template, with the probabilities of `channels`."""
    rows, indices = program.pop("channel_rows"), program.pop("bernoulli_indices")
    # Writing to a cached template would copy its pages one fault at a time.
    instructions = program["instructions"].view(np.uint8).copy().view(INSTRUCTION)
    instructions["count"][indices] = channels.densities[instructions["argument"][indices]]
    program["sizes"]["local_events"] = count_events(program["blocks"], channels.probabilities[rows])
    return pack_arrays(program | select_channels(channels, rows) | {"instructions": instructions})


def lower_frames(
    distributed: DistributedCircuit,
    channels: OperationChannels,
    link_sites: LinkSites,
    cache_directory: Path | None,
    pool: ThreadPool,
) -> list[bytes]:
    """Return the file of each QPU's program. `cache_directory` is that of `call_cached`."""
    # Without probabilities, the arguments are equal at other fidelities and noise strengths.
    structure = channels._replace(
        densities=np.minimum(channels.densities, 1),
        probabilities=channels.probabilities[:0],
        thresholds=channels.thresholds[:0],
    )
    distributed = replace(distributed, circuit=distributed.circuit.remove_probabilities())
    build = partial(_build_templates, pool=pool)
    arrays = call_cached(cache_directory, build, distributed, structure, link_sites)
    templates: list[dict[str, Array]] = [{} for _ in link_sites.packed_offsets[1:]]
    for key, array in arrays.items():
        qpu, name = key.split()
        templates[int(qpu)][name] = array
    return pool.map_items(partial(_pack_program, channels=channels), templates)
