"""Shots as lists of fault occurrences: drawing, changing and evaluating them at any noise scale."""

from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.error_model.information_sets import NO_FAULT
from qpunet.simulation.estimation.fault_model import INDEPENDENT, FaultModel
from qpunet.simulation.estimation.random_numbers import (
    Generator,
    build_alias_table,
    draw_poisson,
    draw_uniform,
    fill_indices,
)
from qpunet.simulation.kernels.jit import inline_int64_kernel, inline_kernel, int64_kernel, kernel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.simulation.kernels.simd import prefetch
from qpunet.support.arrays import Array


class FaultShots(NamedTuple):
    """Each shot's fault occurrences in any order, and its timeline (int64)."""

    faults: SetTable
    timelines: Array

    @classmethod
    def from_timelines(cls, timelines: Array) -> "FaultShots":
        """Return shots without faults."""
        return cls(SetTable.from_sizes(np.zeros_like(timelines), timelines[:0]), timelines)

    @classmethod
    def from_parts(cls, parts: "list[FaultShots]") -> "FaultShots":
        columns = ((part.faults.sizes, part.faults.elements, part.timelines) for part in parts)
        sizes, elements, timelines = map(np.concatenate, zip(*columns, strict=True))
        return cls(SetTable.from_sizes(sizes, elements), timelines)

    @property
    def shot_count(self) -> int:
        return len(self.timelines)

    def select(self, indices: Array) -> "FaultShots":
        return self._merge_rows(self, np.ascontiguousarray(indices, np.int64))

    def add_faults(self, added: SetTable) -> "FaultShots":
        """Return these shots, each with its row of `added` before its own faults."""
        offsets, elements = self.faults
        elements = np.insert(elements, offsets[added.list_rows()], added.elements)
        return FaultShots(SetTable(offsets + added.offsets, elements), self.timelines)

    def replace_rows(self, indices: Array, others: "FaultShots") -> "FaultShots":
        """Return these shots, with those of `others` at `indices`."""
        choices = np.arange(self.shot_count)
        choices[indices] += self.shot_count
        return self._merge_rows(others, choices)

    def _merge_rows(self, others: "FaultShots", indices: Array) -> "FaultShots":
        """Return the shots at `indices` of these and then `others`."""
        arrays = (*self.faults, self.timelines), (*others.faults, others.timelines)
        offsets, faults, timelines = _copy_rows(*arrays, indices)
        return FaultShots(SetTable(offsets, faults), timelines)


_Rows = tuple[Array, Array, Array]
"""`FaultShots` as a plain tuple, which a kernel takes and returns several times as fast."""


@kernel
def _copy_rows(first: _Rows, second: _Rows, indices: Array) -> _Rows:
    offsets, timelines = np.zeros(len(indices) + 1, np.int32), np.empty(len(indices), np.int64)
    first_count = len(first[2])
    for shot, index in enumerate(indices):
        if index < first_count:
            size, timelines[shot] = first[0][index + 1] - first[0][index], first[2][index]
        else:
            row = index - first_count
            size, timelines[shot] = second[0][row + 1] - second[0][row], second[2][row]
        offsets[shot + 1] = offsets[shot] + size
    faults = np.empty(offsets[-1], np.int32)
    for shot, index in enumerate(indices):
        start = first[0][index] if index < first_count else second[0][index - first_count]
        for position in range(offsets[shot + 1] - offsets[shot]):
            is_first, source = index < first_count, start + position
            faults[offsets[shot] + position] = first[1][source] if is_first else second[1][source]
    return offsets, faults, timelines


class HopTable(NamedTuple):
    """For each node, the faults that flip it (a `SetTable`) and their cumulative weights."""

    offsets: Array
    faults: Array
    weights: Array


class Noise(NamedTuple):
    """The faults' intensities in some timelines, and a table that draws faults up to one scale.

    Attributes:
        intensities: float32, flat, by timeline and then by fault: at scale 1.
        envelope: float64, by fault: its largest intensity in any timeline at `scale`.
        aliases, total: the alias table and the sum of `envelope`.
    """

    model: FaultModel
    hops: HopTable
    fault_count: int
    intensities: Array
    scale: float
    envelope: Array
    aliases: Array
    total: float


def build_hop_table(model: FaultModel) -> HopTable:
    nodes = model.list_bits(0, model.node_count)
    order = np.argsort(nodes.elements, kind="stable")
    faults = nodes.list_rows()[order]
    table = SetTable.from_sizes(np.bincount(nodes.elements, minlength=model.node_count), faults)
    return HopTable(
        *table, accumulate_weights(table.offsets, model.intensities[faults] / nodes.sizes[faults])
    )


@kernel
def accumulate_weights(offsets: Array, weights: Array) -> Array:
    """Return the cumulative sums of `weights`, starting again at each of `offsets`."""
    sums = np.empty(len(weights))
    for row in range(len(offsets) - 1):
        total = 0.0
        for index in range(offsets[row], offsets[row + 1]):
            total += weights[index]
            sums[index] = total
    return sums


@inline_int64_kernel
def draw_entry(generator: Generator, offsets: Array, weights: Array, row: int) -> int:
    """Return an index in `row` of a result of `accumulate_weights`, in proportion to its weight."""
    index: int = offsets[row]
    threshold = draw_uniform(generator) * weights[offsets[row + 1] - 1]
    while weights[index] < threshold:
        index += 1
    return index


@inline_kernel
def scale_intensity(intensity: Any, saturation: float, scale: float) -> Any:
    """Return about `scale * intensity`, adding at most `saturation`, so likely faults stay few."""
    return scale * intensity * (saturation + intensity) / (saturation + scale * intensity)


@kernel
def scale_intensities(intensities: Array, saturations: Array, scale: float) -> Array:
    scaled = np.empty(len(intensities))
    for fault, intensity in enumerate(intensities):
        scaled[fault] = scale_intensity(intensity, saturations[fault], scale)
    return scaled


def build_noise(model: FaultModel, hops: HopTable, intensities: Array, scale: float) -> Noise:
    """Return the noise for `intensities` (float32, shape (timeline_count, fault_count))."""
    envelope = scale_intensities(intensities.max(axis=0), model.saturations, scale)
    aliases, total = build_alias_table(envelope)
    return Noise(model, hops, len(envelope), intensities.ravel(), scale, envelope, aliases, total)


@inline_int64_kernel
def get_intensity(noise: Noise, timeline: int, fault: int) -> Any:
    """Return the intensity at scale 1."""
    return np.float64(noise.intensities[timeline * noise.fault_count + fault])


@inline_int64_kernel
def compute_scaled_intensity(noise: Noise, timeline: int, fault: int, scale: float) -> Any:
    """Return the intensity at `scale`. The comparison saves most faults a cache miss."""
    saturation = 1.0 if fault < noise.model.exclusive_start else noise.model.saturations[fault]
    return scale_intensity(get_intensity(noise, timeline, fault), saturation, scale)


@inline_kernel
def get_max_growth(noise: Noise) -> int:
    """Return a number of new faults that a shot exceeds with probability below 1e-50."""
    return int(2 * noise.total) + 64


@int64_kernel
def draw_faults(
    generator: Generator, noise: Noise, timeline: int, scales: tuple[float, float], faults: Array
) -> int:
    """Write the faults that raise a shot from the first of `scales` to the second, and count them.

    They are in random order. Separate passes let the cache misses of many faults overlap.
    """
    low_scale, high_scale = scales
    # `scale_intensity` is concave, so this fraction of the envelope bounds the added intensity.
    fraction, count = 1 - low_scale / high_scale, 0
    drawn = faults[: draw_poisson(generator, fraction * noise.total)]
    fill_indices(generator, noise.aliases, noise.fault_count, drawn)
    for fault in drawn:
        prefetch(noise.intensities, timeline * noise.fault_count + fault)
        prefetch(noise.envelope, fault)
    for fault in drawn:
        added = compute_scaled_intensity(noise, timeline, fault, high_scale)
        added -= compute_scaled_intensity(noise, timeline, fault, low_scale)
        faults[count] = fault
        count += draw_uniform(generator) * fraction * noise.envelope[fault] < added
    return count


@inline_kernel
def prefetch_faults(model: FaultModel, faults: Array) -> None:
    """Start to load what `change_count` and the bits of `faults` need."""
    for fault in faults:
        prefetch(model.site_starts, fault)
        prefetch(model.bit_offsets, fault)
    for fault in faults:
        prefetch(model.bits, model.bit_offsets[fault])


@int64_kernel
def draw_hop(generator: Generator, noise: Noise, timeline: int, fault: int, scale: float) -> int:
    """Redraw `fault` among those of one of its nodes, reversibly for the intensities at `scale`."""
    model, hops = noise.model, noise.hops
    start = stop = model.bit_offsets[fault]
    while stop < model.bit_offsets[fault + 1] and model.bits[stop] < model.node_count:
        stop += 1
    if start == stop:
        return fault
    node = model.bits[start + int(draw_uniform(generator) * (stop - start))]
    other: int = hops.faults[draw_entry(generator, hops.offsets, hops.weights, node)]
    current = compute_scaled_intensity(noise, timeline, fault, scale) * model.intensities[other]
    proposed = compute_scaled_intensity(noise, timeline, other, scale) * model.intensities[fault]
    return other if draw_uniform(generator) * current < proposed else fault


@inline_int64_kernel
def _find_acting_fault(model: FaultModel, counts: Array, site: int) -> int:
    fault = site
    while model.site_starts[fault] == site:
        if counts[fault]:
            return fault
        fault += 1
    return NO_FAULT


@inline_int64_kernel
def change_count(model: FaultModel, counts: Array, fault: int, change: int) -> tuple[int, int]:
    """Add `change` (1 or -1) occurrences. Returns up to two faults whose bits that flips.

    `counts` (int32, by fault) tracks only the faults of exclusive sites.
    """
    site = model.site_starts[fault]
    if site == INDEPENDENT:
        return fault, NO_FAULT
    previous = _find_acting_fault(model, counts, site)
    counts[fault] += change
    return previous, _find_acting_fault(model, counts, site)


@kernel
def compute_rows(model: FaultModel, faults: SetTable) -> Array:
    """Return the row of each shot: uint64, shape (shot_count, word_count)."""
    rows = np.empty((len(faults.offsets) - 1, len(model.base_row)), np.uint64)
    counts = np.zeros(len(model.intensities), np.int32)
    for shot in range(len(rows)):
        for word, value in enumerate(model.base_row):
            rows[shot, word] = value
        occurrences = faults.elements[faults.offsets[shot] : faults.offsets[shot + 1]]
        prefetch_faults(model, occurrences)
        for fault in occurrences:
            for acting in change_count(model, counts, fault, 1):
                if acting != NO_FAULT:
                    for index in range(model.bit_offsets[acting], model.bit_offsets[acting + 1]):
                        bit = model.bits[index]
                        rows[shot, bit >> 6] ^= np.uint64(1) << np.uint64(bit & 63)
        for fault in occurrences:
            if model.site_starts[fault] != INDEPENDENT:
                counts[fault] = 0
    return rows


@kernel
def _change_faults(
    generator: Generator,
    noise: Noise,
    shots: FaultShots,
    scales: tuple[float, float, float],
    hop_probability: float,
) -> tuple[Array, Array]:
    old_scale, kept_scale, new_scale = scales
    old_offsets, old_faults = shots.faults
    offsets, size = np.zeros(len(old_offsets), np.int32), 0
    faults = np.empty(len(old_faults) + len(offsets) * get_max_growth(noise), np.int32)
    for shot, timeline in enumerate(shots.timelines):
        for index in range(old_offsets[shot], old_offsets[shot + 1]):
            faults[size], uniform = old_faults[index], draw_uniform(generator)
            if uniform * old_scale >= kept_scale:
                old = compute_scaled_intensity(noise, timeline, faults[size], old_scale)
                kept = compute_scaled_intensity(noise, timeline, faults[size], kept_scale)
                if uniform * old >= kept:
                    continue
            if hop_probability and draw_uniform(generator) < hop_probability:
                faults[size] = draw_hop(generator, noise, timeline, faults[size], kept_scale)
            size += 1
        size += draw_faults(generator, noise, timeline, (kept_scale, new_scale), faults[size:])
        offsets[shot + 1] = size
    return offsets, faults[:size]


def change_shots(
    generator: Generator,
    noise: Noise,
    shots: FaultShots,
    scales: tuple[float, float, float],
    hop_probability: float = 0.0,
) -> FaultShots:
    """Thin the faults, move some of the rest, and add new ones.

    Args:
        scales: that of `shots`, the lower one to thin to, and that of the result, which is at most
            `noise.scale`. Shots that follow the noise at the first follow it at the last.
    """
    faults = SetTable(*_change_faults(generator, noise, shots, scales, hop_probability))
    return FaultShots(faults, shots.timelines)


def draw_shots(generator: Generator, noise: Noise, timelines: Array) -> FaultShots:
    """Return an independent shot at `noise.scale` for each of `timelines`."""
    return change_shots(
        generator, noise, FaultShots.from_timelines(timelines), (0.0, 0.0, noise.scale)
    )
