"""Finds where qubits wait between operations, and inserts the link and waiting noise.

A site is the interval from one timed operation on a physical qubit to the end of its next one. Its
noise acts just before that next operation. Sites with equal intervals form a group. An interval
whose ends share a clock is the same in every shot, so QPU nodes sample it as ordinary noise. So do
they a direct pair's fresh error. Its ageing is one more site, from heralding to consumption.
"""

import dataclasses
from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.protocols import DistributedCircuit
from qpunet.simulation.compiler.schedule.clocks import TIME, Schedule
from qpunet.simulation.compiler.schedule.durations import (
    compute_durations,
    get_second_qubit,
    is_overwritten,
)
from qpunet.simulation.compiler.schedule.tasks import TaskGraph
from qpunet.simulation.engine.fault_format import COMM_CLASS, FIRST_DATA_CLASS, PAIR_CLASS
from qpunet.simulation.engine.streams import derive_key
from qpunet.simulation.kernels.jit import inline_kernel, kernel
from qpunet.support.arrays import Array, Row

SITE = np.dtype([("operation", "i4"), ("qubit", "i4"), ("group", "i4")])
GROUP = np.dtype([("offset", "i8"), ("start", "i4"), ("stop", "i4"), ("decay_class", "i8")])
"""The interval from clock `start` to clock `stop` plus `offset` picoseconds. Both clocks are 0
if its length is constant."""
_BUCKET_BITS = 3


class WaitingSites(NamedTuple):
    """`SITE` rows in operation order, `GROUP` rows, and 1 / T1 and 1 / T2 of each decay class."""

    sites: Array
    groups: Array
    rates: Array


@inline_kernel
def _intern_group(
    table: Array, groups: Array, group_count: int, fields: tuple[int, int, int, int]
) -> int:
    """Return the group with `fields` from an open-addressing table; `group_count` if it is new.

    The first probe is in a bucket of the clock `stop`, so a walk through the circuit stays in the
    processor's cache. Later probes depend on all fields.
    """
    offset, start, stop, decay_class = fields
    mask, key = len(table) - 1, np.int64(derive_key(offset ^ decay_class << 48, start << 32 | stop))
    position = (stop << _BUCKET_BITS) + (key & (1 << _BUCKET_BITS) - 1) & mask
    while table[position] >= 0:
        group = groups[table[position]]
        if (group.offset, group.start, group.stop, group.decay_class) == fields:
            return int(table[position])
        position = position + (key >> _BUCKET_BITS | 1) & mask
    table[position] = group_count
    group = groups[group_count]
    group.offset, group.start, group.stop, group.decay_class = fields
    return group_count


@kernel
def _find_sites(
    operations: Array,
    graph: TaskGraph,
    task_times: Array,
    durations: Array,
    herald_clocks: Array,
    qubit_classes: Array,
    can_decohere: Array,
    stops: Array,
) -> tuple[Array, Array]:
    """Return the sites and their groups. `stops` is empty, or receives the `TIME` of each."""
    capacity = 1
    for index, task in enumerate(graph.operation_tasks):
        if task >= 0:
            capacity += 1 + (get_second_qubit(operations[index]) != operations[index].a)
    table_size = 2
    while table_size < capacity * 5 // 4 + 2:
        table_size *= 2
    table = np.full(table_size, -1, np.int32)
    sites, groups = np.empty(capacity, SITE), np.empty(capacity, GROUP)
    last_clocks = np.full(len(qubit_classes), -1, np.int64)
    last_offsets = np.zeros(len(qubit_classes), np.int64)
    site_count = group_count = native_duration = 0
    for index, operation in enumerate(operations):
        task = graph.operation_tasks[index]
        if task < 0:
            continue
        clock = task_times[task].clock
        offset = task_times[task].offset + graph.operation_offsets[index]
        if not operation.flags & model.PROTOCOL and not operation.flags & model.CONTINUES:
            native_duration = durations[index]
        for side, qubit in enumerate((int(operation.a), get_second_qubit(operation))):
            start, length = last_clocks[qubit], offset - last_offsets[qubit]
            if start < 0:
                # A qubit decoheres from the start of its first operation.
                start, length = clock, durations[index]
                if operation.flags & model.CONTINUES and not length:
                    length = native_duration
            last_clocks[qubit], last_offsets[qubit] = clock, offset
            position, decay_class = index, qubit_classes[qubit]
            if operation.kind == model.PAIR:
                start, length = herald_clocks[operation.argument] if side else -1, 0
                position, decay_class = index + 1, PAIR_CLASS
            elif is_overwritten(operation, side):
                continue
            if start < 0 or not can_decohere[decay_class] or (start == clock and length <= 0):
                continue
            is_variable = start != clock
            fields = (length, start * is_variable, clock * is_variable, decay_class)
            site = sites[site_count]
            site.operation, site.qubit = position, qubit
            site.group = _intern_group(table, groups, group_count, fields)
            group_count = max(group_count, site.group + 1)
            if len(stops):
                stops[site_count].clock, stops[site_count].offset = clock, offset
            site_count += 1
    return sites[:site_count], groups[:group_count]


def classify_decay(hardware: Hardware) -> tuple[Array, Array]:
    """Return 1 / T1 and 1 / T2 per second for each decay class, and each QPU's class for data."""
    link, table = hardware.link, hardware.qpu_table
    data_times, classes = np.unique(table[["t1", "t2"]], return_inverse=True)
    comm_times = np.array([link.memory_t1, link.memory_t2])
    times = np.array([comm_times, comm_times / 2, *data_times.tolist()])
    # Zero coherence times are saturated; 1e-15 s is below any tick.
    return 1 / np.maximum(times, 1e-15), classes + FIRST_DATA_CLASS


def find_waiting_sites(
    distributed: DistributedCircuit,
    graph: TaskGraph,
    schedule: Schedule,
    herald_clocks: Array,
    hardware: Hardware,
) -> WaitingSites:
    """Return the sites of a circuit from `write_protocols`, without those that cannot decohere.

    `herald_clocks` is, by pair, the clock from which it ages as a site, or -1.
    """
    rates, qpu_classes = classify_decay(hardware)
    sites, groups = _find_sites(
        distributed.circuit.operations,
        graph,
        schedule.task_times,
        compute_durations(distributed, hardware),
        herald_clocks,
        np.where(distributed.is_comm_qubit, COMM_CLASS, qpu_classes[distributed.qubit_qpus]),
        rates[:, 1] > 0,
        np.zeros(0, TIME),
    )
    return WaitingSites(sites, groups, rates)


def list_waits(
    distributed: DistributedCircuit,
    graph: TaskGraph,
    schedule: Schedule,
    hardware: Hardware,
    is_selected: Array,
) -> tuple[Array, Array, Array]:
    """Return each wait of the physical qubits in `is_selected`: its `SITE`, start and stop `TIME`.

    A pair's storage before its consumption is no such wait.
    """
    operations = distributed.circuit.operations
    stops = np.empty(2 * len(operations) + 1, TIME)
    sites, groups = _find_sites(
        operations,
        graph,
        schedule.task_times,
        compute_durations(distributed, hardware),
        np.full(len(graph.requests), -1, np.int64),
        is_selected.astype(np.int64),
        np.array([False, True]),
        stops,
    )
    stops, groups = stops[: len(sites)], groups[sites["group"]]
    starts = np.empty_like(stops)
    starts["clock"] = np.where(groups["start"] == groups["stop"], stops["clock"], groups["start"])
    starts["offset"] = stops["offset"] - groups["offset"]
    return sites, starts, stops


@kernel
def _merge_operations(
    operations: Array,
    sites: Array,
    is_variable: Array,
    pairs: tuple[Array, Array],
    first_channel: int,
) -> tuple[Array, Array, Array]:
    """`is_variable` is by group, and `pairs` has the `rows` and `is_direct` of a `PairNoise`."""
    (pair_rows, is_direct), pair_count = pairs, len(pairs[0])
    merged = np.empty(len(operations) + len(sites) + pair_count, model.OPERATION)
    site_positions, pair_positions = np.empty(len(sites), np.int32), np.empty(pair_count, np.int32)
    count = site_index = 0
    for index, operation in enumerate(operations):
        while site_index < len(sites) and sites[site_index].operation == index:
            site = sites[site_index]
            channel = first_channel + site.group
            _write_noise(merged[count], site.qubit, channel, is_variable[site.group])
            site_positions[site_index] = count
            count += 1
            site_index += 1
        merged[count] = operation
        count += 1
        if operation.kind == model.PAIR:
            pair = operation.argument
            channel = first_channel + len(is_variable) + pair_rows[pair]
            _write_noise(merged[count], operation.b, channel, not is_direct[pair])
            pair_positions[pair] = count
            count += 1
    return merged, site_positions, pair_positions


@inline_kernel
def _write_noise(operation: Row, qubit: int, channel: int, is_link_sampled: bool) -> None:
    operation.kind, operation.code, operation.duration = model.NOISE1, 0, model.INSTANT
    operation.flags = model.LINK_SAMPLED if is_link_sampled else 0
    operation.a, operation.b, operation.argument = qubit, -1, channel


class PairNoise(NamedTuple):
    """Rows of `channels1`, each pair's row, and whether the pair is direct."""

    channels: Array
    rows: Array
    is_direct: Array


class NoisyCircuit(NamedTuple):
    """A distributed circuit with all of its noise, and the operation index of each added site.

    `site_positions` has the waiting sites, and then those of `qpu.attempt_dephasing`.
    """

    distributed: DistributedCircuit
    site_positions: Array
    pair_positions: Array


def insert_link_noise(
    distributed: DistributedCircuit,
    waiting: WaitingSites,
    group_channels: Array,
    pairs: PairNoise,
    attempts: tuple[Array, Array] | None = None,
) -> NoisyCircuit:
    """Add a `NOISE1` for each waiting site and each pair, with the given rows of `channels1`.

    `attempts` has further `SITE` rows, which link nodes sample, and the Z probability of each.
    """
    circuit, sites = distributed.circuit, waiting.sites
    is_variable = waiting.groups["start"] != waiting.groups["stop"]
    if attempts:
        sites = np.append(sites, attempts[0])
        sites["group"][len(waiting.sites) :] = len(is_variable) + np.arange(len(attempts[0]))
        order = np.argsort(sites["operation"], kind="stable")
        sites, is_variable = (
            sites[order],
            np.pad(is_variable, (0, len(attempts[0])), constant_values=True),
        )
        group_channels = np.vstack(
            [group_channels, np.outer(attempts[1], np.arange(4) == model.PAULI_Z)]
        )
    operations, site_positions, pair_positions = _merge_operations(
        circuit.operations,
        sites,
        is_variable,
        (pairs.rows, pairs.is_direct),
        len(circuit.channels1),
    )
    if attempts:
        site_positions[order] = site_positions.copy()
    channels = np.vstack([circuit.channels1, group_channels, pairs.channels])
    noisy = dataclasses.replace(circuit, operations=operations, channels1=channels)
    return NoisyCircuit(
        dataclasses.replace(distributed, circuit=noisy), site_positions, pair_positions
    )
