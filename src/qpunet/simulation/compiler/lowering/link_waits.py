"""Lowers waiting sites to the `SEGMENT` and `IDLE_SITE` rows of `engine.fault_format`."""

import numpy as np

from qpunet.simulation.compiler.pilot import Pilot
from qpunet.simulation.engine.fault_format import IDLE_SITE
from qpunet.simulation.engine.timeline_format import (
    BINARY_JOIN,
    LANE_COUNT,
    SEGMENT_STEPS,
    Timeline,
    bound_wait_count,
)
from qpunet.simulation.kernels.jit import kernel
from qpunet.support.arrays import Array

MIN_PACKED_CANDIDATES = 0.25
"""From this many candidates per site and shot on, a draw for each site and shot costs less."""
_MAX_REPEAT_COUNT = 32
"""The most rows for one site. A slower site of the segment then gets surplus candidates."""

_WAIT = np.dtype(
    [("input_offset", "i8"), ("offset", "f4"), ("weight", "f4")]
    + [(name, "i4") for name in ("segment", "side", "decay_class", "repeat_count")]
)
"""A site's wait. `side` is twice its index in the segment, plus 1 if the site waits while its
length is negative. Its step reads its start with `input_offset`. See also `IDLE_SITE`."""


@kernel
def locate_waits(timeline: Timeline, start_addresses: Array, steps: Array) -> Array:
    """Return `input_offset`, `segment` and `side` of the waits that end at ascending `steps`.

    Raises:
        ValueError: the start of a wait is no measured input of its step.
    """
    register_count = timeline.parameters[0].register_file_size // LANE_COUNT
    last_inputs, waits = np.full(register_count, -1, np.int32), np.zeros(len(steps), _WAIT)
    input_start = wait_index = row_count = 0
    for step_index, step in enumerate(timeline.steps):
        row_count *= step_index % SEGMENT_STEPS != 0
        side_stride = 1 if step.kind == BINARY_JOIN and step.measured_count == 2 else 2
        for index in range(input_start, input_start + step.measured_count):
            last_inputs[timeline.inputs[index].address // LANE_COUNT] = index
        while wait_index < len(steps) and steps[wait_index] == step_index:
            index, wait = last_inputs[start_addresses[wait_index] // LANE_COUNT], waits[wait_index]
            if index < input_start:
                raise ValueError("the start of a wait is no measured input of its step")
            wait.input_offset = timeline.inputs[index].offset
            wait.segment = step_index // SEGMENT_STEPS
            wait.side = 2 * row_count + (index - input_start) * side_stride
            wait_index += 1
        row_count += step.measured_count * side_stride // 2
        input_start = step.input_stop
    return waits


def build_segments(pilot: Pilot, groups: Array) -> tuple[Array, Array]:
    """Return `SEGMENT` rows without entries, and the waits of `groups`, which ascend by `stop`."""
    timeline, segments = pilot.timeline, pilot.faults.segments.copy()
    starts = timeline.parameters[0]["zero_address"] + groups["start"] * LANE_COUNT
    waits = locate_waits(timeline, starts, groups["stop"] - 1)
    # After a long delay the two terms nearly cancel, so they are added before the rounding.
    waits["offset"] = offsets = groups["offset"] / pilot.tick + waits["input_offset"]
    waits["decay_class"], indices = groups["decay_class"], waits["segment"].astype(np.int64)
    rates = pilot.faults.decay_classes["error_rate"].astype(float)[groups["decay_class"]]
    margins, highest = np.zeros((2, len(segments)))
    lowest = np.full(len(segments), rates.max(initial=0))
    np.maximum.at(margins, indices, offsets)
    np.maximum.at(highest, indices, rates)
    np.minimum.at(lowest, indices, rates)
    row_rates = np.maximum(lowest, highest / _MAX_REPEAT_COUNT).clip(1e-30)
    # The pilot may have seen no wait where one more attempt is possible.
    lengths = pilot.envelopes + margins + timeline.hops["attempt_ticks"].max(initial=0)
    is_packed, ratios = row_rates * lengths >= MIN_PACKED_CANDIDATES, rates / row_rates[indices]
    waits["repeat_count"] = counts = np.where(is_packed[indices], 1, np.ceil(ratios).clip(1))
    waits["weight"] = ratios / counts
    segments["is_packed"], segments["margin"], segments["error_rate"] = (
        is_packed,
        margins,
        row_rates,
    )
    return segments, waits


@kernel
def _fill_entries(
    segments: Array, waits: Array, numbers: Array, max_row_count: int
) -> tuple[Array, Array]:
    capacity = waits["repeat_count"].sum()
    sites, indices = (
        np.empty(2 * capacity, IDLE_SITE),
        np.empty(max_row_count + capacity, np.int32),
    )
    indices[:max_row_count] = np.arange(max_row_count)
    cursors = np.zeros(2 * max_row_count, np.int64)
    index_count, entry_count, stop = max_row_count, 0, 0
    for segment_index, segment in enumerate(segments):
        start, row_count = stop, 0
        while stop < len(waits) and waits[stop].segment == segment_index:
            cursors[waits[stop].side] += waits[stop].repeat_count
            row_count, stop = max(row_count, waits[stop].side // 2 + 1), stop + 1
        count, is_regular = 0, True
        for row in range(row_count):
            size = max(cursors[2 * row], cursors[2 * row + 1])
            cursors[2 * row] = 2 * (entry_count + count)
            cursors[2 * row + 1] = cursors[2 * row] + 1
            for _ in range(size):
                indices[index_count + count], count = row, count + 1
            is_regular &= size == 1
        segment.entry_start, segment.entry_count = entry_count, count
        segment.index_start = 0 if is_regular else index_count
        index_count += 0 if is_regular else count
        for site in sites[2 * entry_count : 2 * (entry_count + count)]:
            site.offset, site.weight, site.site, site.decay_class = 0, 0, -1, 0
        for index in range(start, stop):
            wait = waits[index]
            for _ in range(wait.repeat_count):
                site = sites[cursors[wait.side]]
                site.offset, site.weight = wait.offset, wait.weight
                site.site, site.decay_class = numbers[index], wait.decay_class
                cursors[wait.side] += 2
        cursors[: 2 * row_count], entry_count = 0, entry_count + count
    return sites[: 2 * entry_count], indices[:index_count]


def build_entries(
    timeline: Timeline, segments: Array, waits: Array, numbers: Array
) -> tuple[Array, Array]:
    """Return `idle_sites` and `wait_indices`, and complete `segments`.

    Args:
        segments, waits: from `build_segments`.
        numbers: the packed or sparse site of each wait.
    """
    return _fill_entries(segments, waits, numbers, bound_wait_count(timeline))
