"""Adds the values of a lane group's first `shot_count` lanes to `Totals`."""

from typing import Any

import numpy as np

from qpunet.simulation.engine import timeline_format as columns
from qpunet.simulation.engine.timeline_format import LANE_COUNT
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.jit import inline_int64_kernel, leaf_kernel
from qpunet.simulation.kernels.simd import (
    Vector,
    broadcast,
    convert,
    get_lane_indices,
    load,
    max_lanes,
    select,
    store,
    sum_lanes,
)
from qpunet.support.arrays import Array

# Rows of the float32 sums and maxima of direct pairs. Each link has three rows from `_LINK_ROWS`.
AGE_MAXIMUM, _LINK_ROWS = range(2)
ATTEMPT_SUM, EXPIRED_SUM, AGE_SUM, _ROWS_PER_LINK = range(4)


def count_sum_rows(link_count: int) -> int:
    """Return the number of rows of the lane sums."""
    return _LINK_ROWS + _ROWS_PER_LINK * link_count


@inline_int64_kernel
def get_link_row(link: int, row: int) -> int:
    """Return the index of one of a link's rows in the lane sums."""
    return _LINK_ROWS + _ROWS_PER_LINK * link + row


@inline_int64_kernel
def add_to_row(sums: Array, row: int, values: Vector) -> None:
    """Add float32 `values` to a row of the lane sums."""
    store(sums, row * LANE_COUNT, load(sums, row * LANE_COUNT) + values)


@inline_int64_kernel
def update_row_maximum(sums: Array, row: int, values: Vector) -> None:
    """Raise a row of the lane sums to at least float32 `values`."""
    store(sums, row * LANE_COUNT, max(load(sums, row * LANE_COUNT), values))


@inline_int64_kernel
def mask_lanes(values: Vector, shot_count: int) -> Vector:
    """Return `values` with zeros in the lanes from `shot_count` on."""
    return select(get_lane_indices(np.int32) < shot_count, values, 0)


@inline_int64_kernel
def clear_lanes(values: Vector, lanes: Any) -> Vector:
    """Return `values` with zeros in the bit set `lanes`."""
    if lanes:
        is_kept = broadcast(np.int64(lanes)) >> get_lane_indices(np.int64) & 1 == 0
        return select(is_kept, values, 0)
    return values


@inline_int64_kernel
def sum_ticks(ticks: Vector, shot_count: int) -> int:
    """Return the exact sum of integer lanes."""
    return int(sum_lanes(convert(mask_lanes(ticks, shot_count), np.int64)))


@inline_int64_kernel
def update_maximum(scalars: Array, column: int, values: Vector, shot_count: int) -> None:
    """Raise an entry of `Totals.scalars` to the highest of `values`."""
    scalars[column] = max(scalars[column], int(max_lanes(mask_lanes(values, shot_count))))


@inline_int64_kernel
def _sum_row(sums: Array, row: int, shot_count: int) -> float:
    return float(sum_lanes(mask_lanes(load(sums, row * LANE_COUNT), shot_count)))


@leaf_kernel
def flush_sums(sums: Array, hops: Array, shot_count: int, scalars: Array, links: Array) -> None:
    """Move the lane sums to the `scalars` and `links` of `Totals`."""
    keep_code_compact()
    max_cutoff = 0
    for link, row in enumerate(links):
        attempts = int(_sum_row(sums, get_link_row(link, ATTEMPT_SUM), shot_count))
        expired = int(_sum_row(sums, get_link_row(link, EXPIRED_SUM), shot_count))
        age, hop = int(_sum_row(sums, get_link_row(link, AGE_SUM), shot_count)), hops[link]
        row[columns.ATTEMPTS] += attempts
        row[columns.EXPIRED] += expired
        row[columns.SLOT_TIME] += int(attempts * hop.attempt_ticks) + expired * hop.cutoff + age
        scalars[columns.AGE] += age
        max_cutoff = max(max_cutoff, hop.cutoff)
    # Conversion to float32 can round an age up.
    max_age = int(max_lanes(mask_lanes(load(sums, AGE_MAXIMUM * LANE_COUNT), shot_count)))
    scalars[columns.MAX_AGE] = max(scalars[columns.MAX_AGE], min(max_age, max_cutoff))
    for address in range(0, len(sums), LANE_COUNT):
        store(sums, address, 0.0)
