"""Keeps clocks in registers of half their width, which halves the cost of every operation on them.

The registers hold ticks since a base that each lane moves forward as its shot advances. A clock
that falls below the range saturates. If a step then reads it, the shots run again with registers
of the full width, whose base stays 0. The results are the same in either width.
"""

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.engine.timeline_format import LANE_COUNT, Timeline, get_time_type
from qpunet.kernels.hints import keep_code_compact
from qpunet.kernels.jit import inline_kernel, leaf_kernel
from qpunet.kernels.simd import Vector, broadcast, convert, load, pack_mask, select, store

_MARGIN = 3 / 8
"""The fraction of a register's positive range by which a step may advance, and the window moves."""


def get_window_type(timeline: Timeline) -> type:
    """Return the type of the half-width registers."""
    return np.int16 if get_time_type(timeline) is np.int32 else np.int32


def can_use_window(timeline: Timeline) -> bool:
    """Return whether each step advances by a small part of the window."""
    limit: int = np.iinfo(get_window_type(timeline)).max
    return bool(timeline.parameters[0]["max_advance"] <= int(_MARGIN * limit))


@inline_kernel
def _get_margin(registers: Array) -> int:
    return int(_MARGIN * np.iinfo(registers.dtype).max)


@inline_kernel
def get_max_time(registers: Array) -> Vector:
    """Return the time at which an occupied slot is free, until its release is known."""
    return broadcast(registers.dtype.type(np.iinfo(registers.dtype).max))


@inline_kernel
def get_window_end(registers: Array, parameters: Row) -> int:
    """Return the latest clock from which the next step cannot overflow."""
    return int(
        np.iinfo(registers.dtype).max - 1 - min(parameters.max_advance, _get_margin(registers))
    )


@inline_kernel
def find_shift(registers: Array, time: Vector, end: int) -> Vector:
    """Return how far the bases must move to put `time` well before the window's `end`."""
    target = end - _get_margin(registers)
    return max(time, target) - target


@inline_kernel
def subtract_shift(registers: Array, time: Vector, shift: Vector) -> Vector:
    """Return `time - shift`, or the lowest value of the registers if that is out of range."""
    return max(time, shift + np.iinfo(registers.dtype).min) - shift


@inline_kernel
def widen_time(bases: Array, time: Vector) -> Vector:
    """Return the ticks since the start of the shot, in the type of `bases`."""
    return convert(time, bases.dtype) + load(bases, 0)


@inline_kernel
def measure_biased(registers: Array, start: Vector, stop: Vector) -> Vector:
    """Return `stop - start` plus the registers' lowest value, so that any interval fits."""
    return stop - start + np.iinfo(registers.dtype).min


@inline_kernel
def remove_bias(registers: Array, bases: Array, interval: Vector) -> Vector:
    """Return the length of an interval from `measure_biased`, in the type of `bases`."""
    return convert(interval, bases.dtype) - np.iinfo(registers.dtype).min


@leaf_kernel
def move_window(registers: Array, bases: Array, address: int, end: int) -> None:
    """Raise `bases` by `find_shift` of the clock at `address`, and lower every time."""
    keep_code_compact()
    shift, max_time = find_shift(registers, load(registers, address), end), get_max_time(registers)
    store(bases, 0, load(bases, 0) + convert(shift, bases.dtype))
    for row in range(0, len(registers), LANE_COUNT):
        time = load(registers, row)
        store(
            registers,
            row,
            select(time == max_time, max_time, subtract_shift(registers, time, shift)),
        )


@inline_kernel
def is_behind_window(registers: Array, time: Vector, max_offset: int) -> bool:
    """Return whether `time`, a clock plus at most `max_offset`, may have lost its value."""
    return bool(pack_mask(time <= np.iinfo(registers.dtype).min + max_offset))
