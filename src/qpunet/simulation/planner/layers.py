"""Divides a circuit's gates into time bins, within which refinement keeps each qubit on one QPU."""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.kernels.jit import leaf_kernel
from qpunet.simulation.planner.interactions import Interactions
from qpunet.support.arrays import Array

_MAX_PERIOD_CANDIDATE_COUNT = 64


class Layers(NamedTuple):
    """Per gate, int32.

    Attributes:
        indices: its layer: a maximal run of consecutive native operations that share no qubit.
        depths: the longest chain of native operations before it, which approximates its time.
    """

    indices: Array
    depths: Array


class Binning(NamedTuple):
    """One level of refinement. Bin 0 is the initial placement.

    Attributes:
        gate_bins: int32 per gate. Bins need not be contiguous in time.
        gate_labels: int64 per gate. Gates with equal labels share their choice.
        bin_weights: int64 per bin: what one qubit over a QPU's limit costs there, in pairs.
        qubit_groups: per qubit, below the qubit count. Qubits with equal values move together.
    """

    gate_bins: Array
    gate_labels: Array
    bin_weights: Array
    qubit_groups: Array


@leaf_kernel
def _scan_gates(interactions: Interactions, last_gates: Array, layers: Layers) -> None:
    """Fill in the depths, and set `layers.indices` to 1 at the first gate of each later layer."""
    layer_start = 0
    for gate, group in enumerate(interactions.groups):
        layer_start = gate if layers.indices[gate] else layer_start
        for qubit in interactions.qubits[2 * gate : 2 * gate + 2]:
            previous = last_gates[qubit]
            if layer_start <= previous < group:
                layers.indices[group], layer_start = 1, group
            if previous >= 0:
                depth = layers.depths[previous] + (previous < group)
                layers.depths[gate] = max(layers.depths[gate], depth)
            last_gates[qubit] = gate


def find_layers(interactions: Interactions, gate_runs: Array | None = None) -> Layers:
    """Return the layer and the depth of each gate. A layer also ends where `gate_runs` changes."""
    layers = Layers(*np.zeros((2, len(interactions.positions)), np.int32))
    if gate_runs is not None:
        layers.indices[1:] = np.diff(gate_runs) != 0
    _scan_gates(interactions, np.full(len(interactions.first_pins), -1, np.int32), layers)
    return layers._replace(indices=np.cumsum(layers.indices, dtype=np.int32))


def mix_bits(values: Array) -> Array:
    """Return a 64-bit hash of each element."""
    hashes = values.astype(np.uint64, order="C")
    _mix_in_place(hashes.reshape(-1))
    return hashes


@leaf_kernel
def _mix_in_place(hashes: Array) -> None:
    for index in range(len(hashes)):
        value = hashes[index] + np.uint64(1)
        for _ in range(2):
            value *= np.uint64(0x9E3779B97F4A7C15)
            value ^= value >> np.uint64(29)
        hashes[index] = value


def sort_distinct(keys: Array) -> Array:
    """Return `np.unique` of nonnegative `keys`, which itself hashes them and is far slower."""
    keys = np.sort(keys)
    return np.asarray(keys[np.diff(keys, prepend=-1) > 0])


def number_distinct(keys: Array) -> Array:
    """Return the int32 rank of each key among the distinct keys."""
    return np.unique(keys, return_inverse=True)[1].astype(np.int32)


def find_medians(keys: Array) -> tuple[Array, Array]:
    """Return the index of the median occurrence of each distinct key, and its occurrence count."""
    order = np.argsort(keys, kind="stable")
    _, starts, counts = np.unique(keys[order], return_index=True, return_counts=True)
    return order[starts + counts // 2], counts


def describe_gates(interactions: Interactions) -> Array:
    """Return an int64 per gate that is equal exactly for equal gates on equal qubits."""
    pins = interactions.qubits.astype(np.int64) << 2 | interactions.bases
    return np.asarray(pins[::2] << 32 | pins[1::2])


def find_period(interactions: Interactions) -> int:
    """Return the fewest gates that the circuit repeats from start to end, three times or more.

    Returns 0 if there are none.
    """
    keys, relations = describe_gates(interactions), interactions.relations
    candidates = np.flatnonzero(keys[1 : len(keys) // 3 + 1] == keys[0]) + 1
    for period in candidates[:_MAX_PERIOD_CANDIDATE_COUNT].tolist():
        if np.array_equal(keys[period:], keys[:-period]) and np.array_equal(
            relations[2 * period : -2 * period], relations[: -4 * period]
        ):
            return int(period)
    return 0


def bin_by_phase(interactions: Interactions, gate_bins: Array, qubit_groups: Array) -> Binning:
    """Return the level at which equal gates of one of `gate_bins` share their choice."""
    labels = number_distinct(describe_gates(interactions)).astype(np.int64) << 32 | gate_bins
    return Binning(gate_bins, labels, np.ones(gate_bins.max() + 1, int), qubit_groups)


def bin_periodically(interactions: Interactions, layers: Layers, gate_phases: Array) -> Binning:
    """Return the level at which equal layers of a phase share a bin, so that moves repeat."""
    gates = mix_bits(mix_bits(describe_gates(interactions)) + gate_phases.astype(np.uint64))
    starts = np.flatnonzero(np.diff(layers.indices, prepend=-1))
    _, first_layers, classes, counts = np.unique_all(np.add.reduceat(gates, starts))
    order = np.argsort(first_layers)
    gate_bins = (1 + np.argsort(order)[classes][layers.indices]).astype(np.int32)
    labels = gate_bins.astype(np.int64) << 32 | interactions.qubits[::2]
    weights = np.append(counts.max(), counts[order])
    return Binning(gate_bins, labels, weights, np.arange(len(interactions.first_pins)))


def bin_by_window(layers: Layers, gate_phases: Array, length: int, qubit_count: int) -> Binning:
    """Return the level whose bins are runs of `length` layers, split where the phase changes."""
    gate_bins = 1 + number_distinct(layers.indices // length + gate_phases)
    weights = np.ones(gate_bins[-1] + 1, int)
    return Binning(gate_bins, np.arange(len(gate_bins)), weights, np.arange(qubit_count))
