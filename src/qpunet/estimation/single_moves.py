"""Lowers the noise of failing shots one fault at a time, with an incremental matching.

Time is counted in *sweeps*. Each fault disappears at rate 1 and hops at `_HOP_RATE`, and new faults
appear a little more slowly than would keep the scale, by a factor g < 1. Without a condition, a
shot would then follow the falling scale exactly. Here a move that repairs the shot is undone. That
cuts the probability flow out of the failing shots and the flow back, and the two differ by g. So a
shot's weight gets the factor g for each undone removal and 1 / g for each undone addition, and its
mean is the ratio of the failure rates at the two scales.

An incremental matching breaks ties by history, which would bias the moves. So it uses weights with
a small random perturbation, and random parities of the observables. `splitting` corrects for both.
"""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array, ArrayBundle
from qpunet.decoding.matching.balls import LABEL_MASK
from qpunet.decoding.matching.incremental import (
    IncrementalMatching,
    clear_defects,
    create_matching,
    toggle_defect,
    update_matching,
)
from qpunet.decoding.matching.paths import LABEL_BITS
from qpunet.error_model.information_sets import NO_FAULT
from qpunet.estimation.fault_model import FaultModel
from qpunet.estimation.random_numbers import (
    Generator,
    draw_exponential,
    draw_index,
    draw_integers,
    draw_uniform,
)
from qpunet.estimation.shots import (
    FaultShots,
    Noise,
    change_count,
    draw_hop,
    get_intensity,
    get_max_growth,
    scale_intensity,
)
from qpunet.kernels.hints import keep_code_compact
from qpunet.kernels.intrinsics import get_pointers
from qpunet.kernels.jit import inline_int64_kernel, int64_kernel, kernel
from qpunet.kernels.set_table import SetTable

_HOP_RATE = 1.5
_SWEEP_COUNT = 2.0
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
        return self._run_chains(self._noise, shots, (1.0, 0.0, 0.0))[1] > 0

    def lower_scale(
        self, noise: Noise, shots: FaultShots, low_scale: float
    ) -> tuple[FaultShots, Array]:
        """Move failing shots from `noise.scale` to `low_scale`. Returns them and their weights."""
        return self._run_chains(noise, shots, (low_scale, _SWEEP_COUNT, _HOP_RATE))

    def _run_chains(
        self, noise: Noise, shots: FaultShots, schedule: tuple[float, float, float]
    ) -> tuple[FaultShots, Array]:
        faults, weights = _move_shots(self._generator, self._chain, noise, shots, schedule)
        if self._chain.matching.is_abandoned:
            raise MatchingRangeError
        return FaultShots(faults, shots.timelines), weights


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
def _load_shot(chain: _Chain, faults: Array, count: int) -> None:
    clear_defects(chain.matching)
    chain.true_label[0] = position = 0
    while chain.base_bits[position] >= 0:
        _toggle_bit(chain, chain.base_bits[position])
        position += 1
    for index in range(count):
        _replace_fault(chain, NO_FAULT, faults[index])


@inline_int64_kernel
def _move_shot(
    generator: Generator,
    chain: _Chain,
    noise: Noise,
    shot: tuple[Array, int, int],
    schedule: tuple[float, float, float],
) -> tuple[int, float]:
    """Move the loaded `shot`: (faults, count, timeline). Returns its new count and its weight."""
    (faults, count, timeline), (low_scale, sweep_count, hop_rate) = shot, schedule
    scale, slope, weight = noise.scale, (noise.scale - low_scale) / sweep_count, 1.0
    while True:
        rate = noise.total + count * (1 + hop_rate)
        scale -= slope * draw_exponential(generator) / rate
        if scale <= low_scale:
            return count, weight
        choice = draw_uniform(generator) * rate - noise.total
        index, removed, added, factor = count, NO_FAULT, NO_FAULT, 1.0
        if choice < 0:
            added = draw_index(generator, noise.aliases, noise.fault_count)
            intensity = get_intensity(noise, timeline, added)
            factor = 1 / (1 - slope / (scale * (1 + scale * intensity)))
            threshold = draw_uniform(generator) * noise.envelope[added] * factor
            if threshold >= scale_intensity(intensity, scale):
                continue
        else:
            index = int(draw_uniform(generator) * count)
            removed = faults[index]
            if choice < count:
                factor = 1 - slope / (scale * (1 + scale * get_intensity(noise, timeline, removed)))
            else:
                added = draw_hop(generator, noise, timeline, removed, scale)
        if added == removed:
            continue
        _replace_fault(chain, removed, added)
        if _is_failing(chain):
            count += (added != NO_FAULT) - (removed != NO_FAULT)
            faults[index] = faults[count] if added == NO_FAULT else added
        else:
            _replace_fault(chain, added, removed)
            weight *= factor


@kernel
def _move_shots(
    generator: Generator,
    chain_arrays: _Chain,
    noise_arrays: Noise,
    shots: FaultShots,
    schedule: tuple[float, float, float],
) -> tuple[SetTable, Array]:
    """`schedule` is (low scale, sweeps, hop rate). With 0 sweeps, failing shots get weight 1."""
    chain, noise = get_pointers(chain_arrays), get_pointers(noise_arrays)
    old_offsets, old_faults = shots.faults
    offsets, weights = np.zeros(len(old_offsets), np.int32), np.empty(len(shots.timelines))
    all_faults = np.empty(len(old_faults) + len(offsets) * get_max_growth(noise), np.int32)
    for shot, timeline in enumerate(shots.timelines):
        faults, count = all_faults[offsets[shot] :], old_offsets[shot + 1] - old_offsets[shot]
        for index in range(count):
            faults[index] = old_faults[old_offsets[shot] + index]
        _load_shot(chain, faults, count)
        weights[shot] = _is_failing(chain)
        if schedule[1]:
            state = faults, count, timeline
            count, weights[shot] = _move_shot(generator, chain, noise, state, schedule)
        for index in range(count):
            chain.counts[faults[index]] = 0
        offsets[shot + 1] = offsets[shot] + count
    return SetTable(offsets, all_faults[: offsets[-1]]), weights
