"""Puts every kind of noise in one form: a draw among 16 outcomes from a numbered stream.

A Pauli channel's outcome is `pauli_a | pauli_b << 2`, and a heralded one adds `HERALD_BIT`. A
flipped record is outcome 1. The members of a correlated chain all make the chain's draw, and each
sees outcome 0 for an earlier member, 1 for itself and 2 for a later one.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.engine.frame_format import (
    DENSITY_BITS,
    HERALD_BIT,
    OUTCOME_COUNT,
    THRESHOLD_SCALE,
)
from qpunet.simulation.engine.streams import TILE_SHOTS, compute_geometric_scales
from qpunet.simulation.kernels.jit import kernel, leaf_kernel
from qpunet.support.arrays import Array

_DIGIT_COST, _DEPOLARIZATION_COST = 3, 20
"""The time to depolarize a tile bit-sliced, per digit of the density and once, in sparse events."""
_SPLIT, _UNSPLIT, _FLIPPED, _HERALDED, _TWO_QUBIT = range(_BLOCK_COUNT := 5)
"""The blocks of channels that QPUs sample. A channel's key is `_BLOCK_COUNT * row + block`."""


class OperationChannels(NamedTuple):
    """The noise of a circuit.

    Attributes:
        channels: int32, by operation: its row in the tables below, or -1.
        streams: int32, by operation: its stream.
        supports: uint16, by operation: the set of its possible outcomes.
        densities: uint16, by operation: besides its channel, it applies a uniformly random Pauli
            with probability `density / 2**DENSITY_BITS`.
        probabilities: float64, by channel: the probability that any outcome occurs.
        thresholds: int32, shape (channel_count, OUTCOME_COUNT).
    """

    channels: Array
    streams: Array
    supports: Array
    densities: Array
    probabilities: Array
    thresholds: Array


@kernel
def _expand_chains(probabilities: Array, is_continuation: Array) -> tuple[Array, Array]:
    """Return each member's cumulative probabilities of outcomes 0 to 2, and its chain's head."""
    cumulative, heads = np.zeros((len(probabilities), 3)), np.zeros(len(probabilities), np.int64)
    total, head = 0.0, 0
    for member, probability in enumerate(probabilities):
        if not is_continuation[member]:
            total, head = 0.0, member
        cumulative[member, 0], heads[member] = total, head
        total += (1 - total) * probability
        cumulative[member, 1] = total
    for member in range(len(probabilities) - 1, -1, -1):
        if member == len(probabilities) - 1 or heads[member + 1] != heads[member]:
            total = cumulative[member, 1]
        cumulative[member, 2] = total
    return cumulative, heads


def _compute_supports(outcome_probabilities: Array) -> Array:
    weights = 1 << np.arange(outcome_probabilities.shape[1])
    supports: Array = (outcome_probabilities > 0) @ weights
    return supports


def split_depolarization(channels: Array) -> tuple[Array, Array]:
    """Factor one-qubit channels into a uniformly random Pauli and a rare remainder.

    A uniform Pauli U absorbs any other, so U with probability d after the channel R is the channel
    d U + (1 - d) R. The density d has the number of binary digits that makes sampling cheapest.

    Args:
        channels: shape (channel_count, 4), as `Circuit.channels1`.

    Returns:
        Each d times `2**DENSITY_BITS`, and each R.
    """
    minima = np.minimum(np.minimum(channels[:, 1], channels[:, 2]), channels[:, 3])
    rows = np.flatnonzero(4 * minima >= 2.0**-DENSITY_BITS)  # The others can only have d = 0.
    totals = channels[rows, 1] + channels[rows, 2] + channels[rows, 3]
    limits = np.clip(4 * np.minimum(minima[rows], 1 - totals), 0, 1 - 1e-9)
    best_densities, best_costs = np.zeros(len(rows)), totals * TILE_SHOTS
    for digit_count in range(1, DENSITY_BITS + 1):
        densities = np.floor(limits * 2**digit_count) / 2**digit_count
        event_counts = (totals - 0.75 * densities) / (1 - densities) * TILE_SHOTS
        costs = event_counts + _DEPOLARIZATION_COST + _DIGIT_COST * digit_count
        best_densities = np.where(costs < best_costs, densities, best_densities)
        best_costs = np.minimum(costs, best_costs)
    remainders, column = channels.copy(), best_densities[:, None]
    remainders[rows, 1:] = (channels[rows, 1:] - column / 4) / (1 - column)
    scaled_densities = np.zeros(len(channels), np.uint16)
    scaled_densities[rows] = best_densities * 2**DENSITY_BITS
    return scaled_densities, remainders


@leaf_kernel
def _find_channel_keys(
    operations: Array, channels1: Array, keys: Array, supports: Array, key_channels: Array
) -> None:
    """Set the `supports` of link noise, and the `keys` of other noise with 1 in `key_channels`."""
    for index, operation in enumerate(operations):
        kind, row, block = operation.kind, operation.argument, -1
        if operation.flags & model.LINK_SAMPLED:
            for outcome in range(2 * HERALD_BIT if kind == model.HERALD else channels1.shape[1]):
                supports[index] |= (kind == model.HERALD or channels1[row, outcome] > 0) << outcome
        elif kind == model.NOISE1:
            # A cat copy repeats the outcome of its primary qubit's channel, so that is one draw.
            following = operations[min(index + 1, len(operations) - 1)]
            block = _UNSPLIT if following.kind == model.NOISE_COPY else _SPLIT
        elif kind == model.NOISE2:
            block = _TWO_QUBIT
        elif kind in (model.MEASURE, model.PAD, model.HERALD) and operation.b >= 0:
            row, block = operation.b, _HERALDED if kind == model.HERALD else _FLIPPED
        if block >= 0:
            keys[index] = _BLOCK_COUNT * row + block
            key_channels[keys[index]] = 1


@leaf_kernel
def _replace_channel_keys(key_channels: Array, values: Array, keys: Array, outputs: Array) -> None:
    """Replace each key with its channel, and copy that column of `values` to `outputs`."""
    for index, key in enumerate(keys):
        if key >= 0:
            channel = keys[index] = key_channels[key]
            outputs[0, index], outputs[1, index] = values[0, channel], values[1, channel]


def collect_channels(circuit: Circuit) -> OperationChannels:
    """Return the channels of a distributed circuit. Link-sampled noise gets only a support."""
    operations, count = circuit.operations, len(circuit.operations)
    channels, streams = np.full(count, -1, np.int32), np.arange(count, dtype=np.int32)
    supports, densities = outputs = np.zeros((2, count), np.uint16)
    row_count = max(len(circuit.channels1), len(circuit.channels2))
    key_channels = np.zeros(_BLOCK_COUNT * row_count, np.int32)
    _find_channel_keys(operations, circuit.channels1, channels, supports, key_channels)
    rows, block_indices = np.divmod(keys := np.flatnonzero(key_channels > 0), _BLOCK_COUNT)
    key_channels[keys[np.argsort(block_indices, kind="stable")]] = np.arange(len(keys))
    blocks: list[Array] = []
    values = np.zeros((2, len(keys)), np.uint16)  # Each channel's support and density.
    for index in range(_BLOCK_COUNT):
        table = circuit.channels2 if index == _TWO_QUBIT else circuit.channels1
        table = table.take(rows[block_indices == index], axis=0)
        start, first_outcome = sum(map(len, blocks)), HERALD_BIT * (index == _HERALDED)
        if index == _SPLIT:
            values[1, : len(table)], table = split_depolarization(table)
        block = np.zeros((len(table), OUTCOME_COUNT))
        block[:, first_outcome : first_outcome + table.shape[1]] = table
        values[0, start : start + len(table)] = _compute_supports(block)
        blocks.append(np.cumsum(block, axis=1))
    _replace_channel_keys(key_channels, values, channels, outputs)

    members = np.flatnonzero(operations["kind"] == model.CORRELATED)
    chains, heads = _expand_chains(circuit.correlated_probabilities, operations["code"][members])
    channels[members] = sum(map(len, blocks)) + np.arange(len(members))
    streams[members] = members[heads]
    supports[members] = (chains[:, 1] > chains[:, 0]) << 1
    cumulative = np.vstack([*blocks, np.pad(chains, [(0, 0), (0, OUTCOME_COUNT - 3)], "edge")])

    totals = cumulative[:, -1]
    thresholds = np.rint(cumulative / np.where(totals > 0, totals, 1)[:, None] * THRESHOLD_SCALE)
    return OperationChannels(
        channels, streams, supports, densities, np.minimum(totals, 1), thresholds.astype(np.int32)
    )


def select_channels(channels: OperationChannels, rows: Array) -> dict[str, Array]:
    """Return the `scales` and `thresholds` of a QPU program that uses the channels `rows`."""
    return {
        "scales": compute_geometric_scales(channels.probabilities[rows]),
        "thresholds": channels.thresholds[rows],
    }
