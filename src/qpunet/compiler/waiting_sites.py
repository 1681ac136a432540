"""Finds where qubits wait between operations, and inserts the link and waiting noise.

A site is the interval from one timed operation on a physical qubit to the end of its next one. Its
noise acts just before that next operation. Sites with equal intervals form a group. An interval
whose ends share an anchor is the same in every shot, so QPU nodes sample it as ordinary noise.
"""

import dataclasses
from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.circuit import model
from qpunet.compiler.hardware import Hardware
from qpunet.compiler.protocols import DistributedCircuit
from qpunet.compiler.schedule import Schedule
from qpunet.compiler.schedule_tasks import TaskGraph, get_operation_times, get_second_qubit
from qpunet.engine.streams import derive_key
from qpunet.jit import inline_kernel, kernel

SITE = np.dtype([("operation", "i4"), ("qubit", "i4"), ("group", "i4")])
GROUP = np.dtype([("offset", "i8"), ("start", "i4"), ("stop", "i4"), ("is_comm", "i8")])
"""The interval from anchor `start` to anchor `stop` plus `offset` picoseconds. Both anchors are 0
if its length is constant."""


class WaitingSites(NamedTuple):
    """`SITE` rows in operation order, and `GROUP` rows."""

    sites: Array
    groups: Array


@inline_kernel
def _intern_group(
    table: Array, groups: Array, group_count: int, fields: tuple[int, int, int, int]
) -> int:
    """Return the group with `fields` from an open-addressing table; `group_count` if it is new."""
    offset, start, stop, is_comm = fields
    mask = len(table) - 1
    position = np.int64(derive_key(2 * offset + is_comm, start << 32 | stop)) & mask
    while table[position] >= 0:
        group = groups[table[position]]
        if (group.offset, group.start, group.stop, group.is_comm) == fields:
            return int(table[position])
        position = (position + 1) & mask
    table[position] = group_count
    group = groups[group_count]
    group.offset, group.start, group.stop, group.is_comm = fields
    return group_count


@kernel
def _find_sites(
    operations: Array,
    graph: TaskGraph,
    task_times: Array,
    operation_times: Array,
    is_comm_qubit: Array,
    can_decohere: Array,
) -> WaitingSites:
    capacity = 1
    for index, task in enumerate(graph.operation_tasks):
        if task >= 0:
            capacity += 1 + (get_second_qubit(operations[index]) != operations[index].a)
    table_size = 2
    while table_size < capacity * 5 // 4 + 2:
        table_size *= 2
    table = np.full(table_size, -1, np.int32)
    sites, groups = np.empty(capacity, SITE), np.empty(capacity, GROUP)
    last_anchors = np.full(len(is_comm_qubit), -1, np.int64)
    last_offsets = np.zeros(len(is_comm_qubit), np.int64)
    site_count = group_count = native_duration = 0
    for index, operation in enumerate(operations):
        task = graph.operation_tasks[index]
        if task < 0:
            continue
        anchor, offset = task_times[task, 0], task_times[task, 1] + graph.operation_offsets[index]
        if not operation.flags & model.PROTOCOL and not operation.flags & model.CONTINUES:
            native_duration = operation_times[operation.duration]
        for side, qubit in enumerate((int(operation.a), get_second_qubit(operation))):
            start, length = last_anchors[qubit], offset - last_offsets[qubit]
            if start < 0:
                # A qubit decoheres from the start of its first operation.
                start, length = anchor, operation_times[operation.duration]
                if operation.flags & model.CONTINUES and not length:
                    length = native_duration
            last_anchors[qubit], last_offsets[qubit] = anchor, offset
            is_overwritten = operation.kind in (model.RESET, model.PAIR) or (
                operation.kind == model.TRANSFER and side == 1
            )
            is_comm = int(is_comm_qubit[qubit])
            if is_overwritten or not can_decohere[is_comm] or (start == anchor and length <= 0):
                continue
            fields = (
                (length, 0, 0, is_comm) if start == anchor else (length, start, anchor, is_comm)
            )
            site = sites[site_count]
            site.operation, site.qubit = index, qubit
            site.group = _intern_group(table, groups, group_count, fields)
            group_count = max(group_count, site.group + 1)
            site_count += 1
    return WaitingSites(sites[:site_count], groups[:group_count])


def get_decay_rates(hardware: Hardware) -> tuple[Array, Array]:
    """Return 1 / T1 and 1 / T2 per second, each for data and for communication qubits."""
    qpu, link = hardware.qpu, hardware.link
    # Zero coherence times are saturated; 1e-15 s is below any tick.
    times = np.maximum([[qpu.t1, link.memory_t1], [qpu.t2, link.memory_t2]], 1e-15)
    return 1 / times[0], 1 / times[1]


def find_waiting_sites(
    distributed: DistributedCircuit, graph: TaskGraph, schedule: Schedule, hardware: Hardware
) -> WaitingSites:
    """Return the sites of a circuit from `write_protocols`, without those that cannot decohere."""
    return _find_sites(
        distributed.circuit.operations,
        graph,
        schedule.task_times,
        get_operation_times(hardware),
        distributed.is_comm_qubit,
        get_decay_rates(hardware)[1] > 0,
    )


@kernel
def _merge_operations(
    operations: Array, waiting: WaitingSites, pair_count: int, first_channel: int
) -> tuple[Array, Array, Array]:
    sites, groups = waiting
    merged = np.empty(len(operations) + len(sites) + pair_count, model.OPERATION)
    site_positions, pair_positions = np.empty(len(sites), np.int32), np.empty(pair_count, np.int32)
    count = site_index = 0
    for index, operation in enumerate(operations):
        while site_index < len(sites) and sites[site_index].operation == index:
            site = sites[site_index]
            is_variable = groups[site.group].start != groups[site.group].stop
            _write_noise(merged[count], site.qubit, first_channel + site.group, is_variable)
            site_positions[site_index] = count
            count += 1
            site_index += 1
        merged[count] = operation
        count += 1
        if operation.kind == model.PAIR:
            channel = first_channel + len(groups) + operation.argument
            _write_noise(merged[count], operation.b, channel, True)
            pair_positions[operation.argument] = count
            count += 1
    return merged, site_positions, pair_positions


@inline_kernel
def _write_noise(operation: Row, qubit: int, channel: int, is_link_sampled: bool) -> None:
    operation.kind, operation.code, operation.duration = model.NOISE1, 0, model.INSTANT
    operation.flags = model.LINK_SAMPLED if is_link_sampled else 0
    operation.a, operation.b, operation.argument = qubit, -1, channel


class NoisyCircuit(NamedTuple):
    """A distributed circuit with all of its noise, and the operation index of each added site."""

    distributed: DistributedCircuit
    site_positions: Array
    pair_positions: Array


def insert_link_noise(
    distributed: DistributedCircuit,
    waiting: WaitingSites,
    group_channels: Array,
    pair_channels: Array,
) -> NoisyCircuit:
    """Add a `NOISE1` for each waiting site and each pair, with the given rows of `channels1`."""
    circuit = distributed.circuit
    operations, site_positions, pair_positions = _merge_operations(
        circuit.operations, waiting, len(pair_channels), len(circuit.channels1)
    )
    channels = np.vstack([circuit.channels1, group_channels, pair_channels])
    noisy = dataclasses.replace(circuit, operations=operations, channels1=channels)
    return NoisyCircuit(
        dataclasses.replace(distributed, circuit=noisy), site_positions, pair_positions
    )
