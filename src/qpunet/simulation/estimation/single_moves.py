"""Lowers the noise of failing shots one fault at a time, with an incremental matching.

A *sweep* removes each fault once and, in between, adds faults at a scale that is lower by a factor
g < 1. Without a condition, a shot would then follow the lower scale exactly. Here a move that
repairs the shot is undone. That cuts the probability flow out of the failing shots and the flow
back, and the two differ by g. So a shot's weight gets the factor g for each undone removal and
1 / g for each undone addition, and its mean is the ratio of the failure rates at the two scales. A
fault that cannot be removed hops to its neighbours instead, which moves the failing chain.

An incremental matching breaks ties by history, which would bias the moves. So it uses weights with
a small random perturbation, and random parities of the observables. `splitting` corrects for both.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.decoding.matching.balls import LABEL_MASK, prefetch_ball
from qpunet.simulation.decoding.matching.incremental import (
    IncrementalMatching,
    clear_defects,
    create_matching,
    toggle_defect,
    update_matching,
)
from qpunet.simulation.decoding.matching.paths import LABEL_BITS
from qpunet.simulation.error_model.information_sets import NO_FAULT
from qpunet.simulation.estimation.fault_model import FaultModel
from qpunet.simulation.estimation.random_numbers import (
    Generator,
    draw_integers,
    draw_uniform,
    draw_uniforms,
)
from qpunet.simulation.estimation.shots import (
    FaultShots,
    Noise,
    change_count,
    compute_scaled_intensity,
    draw_faults,
    draw_hop,
    get_max_growth,
    prefetch_faults,
)
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import get_pointers
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel, kernel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array, ArrayBundle

_HOP_COUNT = 2
_PREFETCH_INTERVAL = 32
_WEIGHT_FACTOR = 1 << 12
"""Weights are multiplied by this and perturbed by up to as much. Of the shots with a tie between
two logical classes, about one in 10,000 still has it."""


class MatchingRangeError(Exception):
    """A shot's defects are too far apart for the incremental matching."""


class _Chain(NamedTuple):
    model: FaultModel
    matching: IncrementalMatching
    bit_labels: Array  # int64, by bit
    base_bits: Array  # int64: the set bits of the model's base row, and then -1
    counts: Array  # int32, by fault: see `change_count`
    true_label: Array  # int64, shape (1,): the label of the observables that the faults flip


class PerturbedMatcher:
    """A matching decoder with random perturbations of its own, which moves shots that it fails."""

    def __init__(self, generator: Generator, noise: Noise, decoder_model: ArrayBundle) -> None:
        model = noise.model
        edge_flips = np.unpackbits(
            decoder_model["edge_observables"].view(np.uint8),
            axis=1,
            count=model.observable_count,
            bitorder="little",
        )
        labels = 1 + draw_integers(generator, model.observable_count + LABEL_BITS, LABEL_MASK)
        labels[:LABEL_BITS] = 1 << np.arange(LABEL_BITS)
        edges, observables = np.nonzero(edge_flips)
        edge_labels = np.zeros(len(edge_flips), np.int64)
        np.bitwise_xor.at(edge_labels, edges, labels[observables])
        weights = (decoder_model["edge_weights"] - 1) * _WEIGHT_FACTOR
        weights = abs(weights + draw_integers(generator, len(weights), 2 * _WEIGHT_FACTOR)) + 1
        base_bits = np.flatnonzero(np.unpackbits(model.base_row.view(np.uint8), bitorder="little"))
        self._chain = _Chain(
            model,
            create_matching(model.node_count, decoder_model["edge_nodes"], weights, edge_labels),
            np.append(np.zeros(model.observable_start, np.int64), labels),
            np.append(base_bits, -1),
            np.zeros(len(model.intensities), np.int32),
            np.zeros(1, np.int64),
        )
        self._generator, self._noise = generator, noise

    def find_failures(self, shots: FaultShots) -> Array:
        """Return whether this decoder mispredicts each shot."""
        return self.lower_scale(self._noise, shots, np.inf)[1] > 0

    def propose_sweeps(self, noise: Noise, shots: FaultShots) -> FaultShots:
        """Sweep the shots that this decoder fails. A random order makes that reversible."""
        offsets, faults = shots.faults
        order = np.lexsort((draw_uniforms(self._generator, len(faults)), shots.faults.list_rows()))
        shuffled = shots._replace(faults=SetTable(offsets, faults[order]))
        return self.lower_scale(noise, shuffled, noise.scale)[0]

    def lower_scale(
        self, noise: Noise, shots: FaultShots, low_scale: float
    ) -> tuple[FaultShots, Array]:
        """Move failing shots from `noise.scale` to `low_scale`. Returns them and their weights."""
        *faults, weights = _move_shots(self._generator, self._chain, noise, shots, low_scale)
        if self._chain.matching.is_abandoned:
            raise MatchingRangeError
        return FaultShots(SetTable(*faults), shots.timelines), weights


@inline_int64_kernel
def _toggle_bit(chain: _Chain, bit: int) -> None:
    if bit < chain.model.node_count:
        toggle_defect(chain.matching, bit)
    else:
        chain.true_label[0] ^= chain.bit_labels[bit]


@int64_kernel
def _replace_fault(chain: _Chain, removed: int, added: int) -> None:
    """Either fault may be `NO_FAULT`."""
    keep_code_compact()
    model = chain.model
    for fault, change in ((removed, -1), (added, 1)):
        if fault != NO_FAULT:
            for acting in change_count(model, chain.counts, fault, change):
                if acting != NO_FAULT:
                    for index in range(model.bit_offsets[acting], model.bit_offsets[acting + 1]):
                        _toggle_bit(chain, model.bits[index])


@inline_int64_kernel
def _is_failing(chain: _Chain) -> bool:
    return bool(update_matching(chain.matching) != chain.true_label[0])


@inline_int64_kernel
def _load_shot(chain: _Chain, faults: Array) -> None:
    prefetch_faults(chain.model, faults)
    clear_defects(chain.matching)
    chain.true_label[0] = position = 0
    while chain.base_bits[position] >= 0:
        _toggle_bit(chain, chain.base_bits[position])
        position += 1
    for fault in faults:
        _replace_fault(chain, NO_FAULT, fault)


@int64_kernel
def _try_move(chain: _Chain, removed: int, added: int) -> bool:
    """Replace a fault, unless that repairs the shot. Returns whether it was replaced."""
    _replace_fault(chain, removed, added)
    if _is_failing(chain):
        return True
    _replace_fault(chain, added, removed)
    return False


@int64_kernel
def _prefetch_moves(chain: _Chain, removed: Array, added: Array) -> None:
    model = chain.model
    prefetch_faults(model, removed)
    prefetch_faults(model, added)
    for fault in added:
        for index in range(model.bit_offsets[fault], model.bit_offsets[fault + 1]):
            if model.bits[index] < model.node_count:
                prefetch_ball(chain.matching.balls, model.bits[index])


@inline_int64_kernel
def _compute_intensity_ratio(noise: Noise, timeline: int, fault: int, low_scale: float) -> float:
    intensity = compute_scaled_intensity(noise, timeline, fault, low_scale)
    ratio: float = intensity / compute_scaled_intensity(noise, timeline, fault, noise.scale)
    return ratio


@inline_int64_kernel
def _sweep_shot(
    generator: Generator,
    chain: _Chain,
    noise: Noise,
    shot: tuple[Array, int, Array],
    low_scale: float,
) -> tuple[int, float]:
    """Move the loaded `shot`, (old faults, timeline, output array), to `low_scale`.

    Its faults are in random order. Returns the count of its new faults, and its weight.
    """
    removed, timeline, faults = shot
    # The output cannot overtake these.
    added = faults[len(removed) :]
    added = added[: draw_faults(generator, noise, timeline, (0.0, low_scale), added)]
    count, weight = 0, 1.0
    for remaining_count in range(len(added) + len(removed), 0, -1):
        if not remaining_count % _PREFETCH_INTERVAL:
            _prefetch_moves(chain, removed[:_PREFETCH_INTERVAL], added[:_PREFETCH_INTERVAL])
        if draw_uniform(generator) * remaining_count < len(added):
            fault, added = added[0], added[1:]
            if not _try_move(chain, NO_FAULT, fault):
                weight /= _compute_intensity_ratio(noise, timeline, fault, low_scale)
                continue
        else:
            fault, removed = removed[0], removed[1:]
            if _try_move(chain, fault, NO_FAULT):
                continue
            weight *= _compute_intensity_ratio(noise, timeline, fault, low_scale)
            for _ in range(_HOP_COUNT):
                other = draw_hop(generator, noise, timeline, fault, low_scale)
                if other != fault and _try_move(chain, fault, other):
                    fault = other
        faults[count] = fault
        count += 1
    return count, weight


@kernel
def _move_shots(
    generator: Generator,
    chain_arrays: _Chain,
    noise_arrays: Noise,
    shots: FaultShots,
    low_scale: float,
) -> tuple[Array, Array, Array]:
    """Sweep each failing shot. If `low_scale` exceeds `noise.scale`, only give it the weight 1."""
    chain, noise = get_pointers(chain_arrays), get_pointers(noise_arrays)
    old_offsets, old_faults = shots.faults
    offsets, weights = np.zeros(len(old_offsets), np.int32), np.empty(len(shots.timelines))
    all_faults = np.empty(len(old_faults) + len(offsets) * get_max_growth(noise), np.int32)
    for shot, timeline in enumerate(shots.timelines):
        faults = all_faults[offsets[shot] :]
        old, count = old_faults[old_offsets[shot] : old_offsets[shot + 1]], 0
        _load_shot(chain, old)
        weights[shot] = _is_failing(chain)
        if weights[shot] and low_scale <= noise.scale:
            state = old, timeline, faults
            count, weights[shot] = _sweep_shot(generator, chain, noise, state, low_scale)
        else:
            for fault in old:
                faults[count], count = fault, count + 1
        for fault in faults[:count]:
            chain.counts[fault] = 0
        offsets[shot + 1] = offsets[shot] + count
    return offsets, all_faults[: offsets[-1]], weights
