"""Runs joins and usual requests, which are nearly all steps of most link programs.

This loop has few enough values to keep them in the processor's registers, so it returns to
`engine.timeline` for any other step.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.engine import timeline_format as columns
from qpunet.simulation.engine.heralding import count_attempts, find_herald, reserve_slots
from qpunet.simulation.engine.link_totals import ATTEMPT_SUM, get_link_row
from qpunet.simulation.engine.pools import record_claims, unroll_claim
from qpunet.simulation.engine.requests import DRAW_BLOCK
from qpunet.simulation.engine.timeline_format import LANE_COUNT, READY
from qpunet.simulation.kernels.hints import prevent_inlining
from qpunet.simulation.kernels.intrinsics import Pointer, copy_record, hide_value
from qpunet.simulation.kernels.jit import inline_int64_kernel, inline_kernel, leaf_kernel
from qpunet.simulation.kernels.simd import (
    REGISTER_LANES,
    Vector,
    create_constructors,
    fold_maxima,
    get_rows,
    load,
    prefetch,
    store,
)
from qpunet.support.arrays import Array

_CACHED_REGISTER_BYTES = 1 << 20
"""Beyond this size, the registers of upcoming steps are prefetched."""
_INPUT_LOOKAHEAD = 24
_STEP_LOOKAHEAD, _REQUEST_LOOKAHEAD = 32, 8
"""A large program's rows come from memory again for each lane group."""
_REQUEST_LANES = min(REGISTER_LANES, LANE_COUNT // 2)
"""Two processor registers: a request then spills no value, and two dependency chains overlap."""
_load_lanes = create_constructors(_REQUEST_LANES)[0]


class _UsualHop(NamedTuple):
    """The fields of `HOP` that a usual request reads, as values that no store can alias."""

    attempt_scale: np.float32
    attempt_ticks: np.float32
    cut_attempt: np.float32


class StepTables(NamedTuple):
    """Pointers to the arrays of `Timeline`, `Workspace` and `PairScratch` with these names."""

    steps: Pointer
    inputs: Pointer
    requests: Pointer
    claims: Pointer
    hops: Pointer
    waits: Pointer
    draws: Pointer
    sums: Pointer
    notice: int
    input_count: int


class Cursor(NamedTuple):
    """The first unused row of each table, which are all in step order.

    Attributes:
        wait_count: the waits of the current segment so far.
        max_waits: a short vector whose maximum is their largest magnitude.
    """

    step_index: int
    input_index: int
    request_index: int
    claim_index: int
    wait_count: int
    max_waits: Vector


@inline_int64_kernel
def _read_input(tables: StepTables, registers: Array, index: int) -> Vector:
    """Return the time of input `index`."""
    return load(registers, tables.inputs[index].address) + tables.inputs[index].offset


@inline_int64_kernel
def _prefetch_rows(tables: StepTables, step_index: int, input_index: int) -> None:
    prefetch(tables.steps, step_index + _STEP_LOOKAHEAD)
    prefetch(tables.inputs, input_index + 2 * _STEP_LOOKAHEAD)


@inline_int64_kernel
def _prefetch_inputs(tables: StepTables, registers: Array, start: int, stop: int) -> None:
    if registers.nbytes > _CACHED_REGISTER_BYTES:
        index = start + _INPUT_LOOKAHEAD
        while index < min(stop + _INPUT_LOOKAHEAD, tables.input_count):
            for offset in range(0, LANE_COUNT, 512 // np.iinfo(registers.dtype).bits):
                prefetch(registers, tables.inputs[index].address + offset)
            index = hide_value(index + 1)


@inline_int64_kernel
def _list_wait(tables: StepTables, index: int, input_index: int, clock_address: int) -> None:
    """Set wait `index`, from an input to its step's clock."""
    copy_record(tables.waits[2 * index], tables.inputs[input_index])
    stop = tables.waits[2 * index + 1]
    stop.address, stop.offset = clock_address, 0


@inline_kernel
def join_inputs(tables: StepTables, registers: Array, cursor: Cursor) -> tuple[Vector, Vector]:
    """Return a step's latest input, and its earliest measured one or else its first."""
    step, index = tables.steps[cursor.step_index], cursor.input_index + 1
    _prefetch_inputs(tables, registers, cursor.input_index, step.input_stop)
    latest = earliest = _read_input(tables, registers, cursor.input_index)
    while index < cursor.input_index + step.measured_count:
        time = _read_input(tables, registers, index)
        latest, earliest, index = max(latest, time), min(earliest, time), hide_value(index + 1)
    while index < step.input_stop:
        latest, index = max(latest, _read_input(tables, registers, index)), hide_value(index + 1)
    return latest, earliest


@inline_int64_kernel
def finish_step(
    tables: StepTables,
    registers: Array,
    cursor: Cursor,
    times: tuple[Vector, Vector],
    counts: tuple[int, int],
) -> Cursor:
    """Write a step's clock and list its waits, given `times` = (clock, earliest measured input).

    `counts` has the requests and the claims that it used.
    """
    step, (time, earliest), max_waits = tables.steps[cursor.step_index], times, cursor.max_waits
    address, count, index = step.address, step.measured_count, 0
    store(registers, address, time)
    if count:
        max_waits = max(max_waits, fold_maxima(time - earliest))
    while index < count:
        _list_wait(tables, cursor.wait_count + index, cursor.input_index + index, address)
        index = hide_value(index + 1)
    return Cursor(
        cursor.step_index + 1,
        np.int64(step.input_stop),  # type: ignore[arg-type]
        cursor.request_index + counts[0],
        cursor.claim_index + counts[1],
        cursor.wait_count + count,
        max_waits,
    )


@inline_kernel
def _run_binary_joins(tables: StepTables, registers: Array, cursor: Cursor, stop: int) -> Cursor:
    """Run the binary join at `cursor`, and those that follow it before step `stop`."""
    step_index, index, request_index, claim_index, wait_count, max_waits = cursor
    while True:
        _prefetch_rows(tables, step_index, index)
        _prefetch_inputs(tables, registers, index, index + 2)
        first = _read_input(tables, registers, index)
        second = _read_input(tables, registers, index + 1)
        step = tables.steps[step_index]
        store(registers, step.address, max(first, second))
        if step.measured_count == 2:
            copy_record(tables.waits[2 * wait_count], tables.inputs[index])
            copy_record(tables.waits[2 * wait_count + 1], tables.inputs[index + 1])
            max_waits, wait_count = max(max_waits, fold_maxima(abs(second - first))), wait_count + 1
        elif step.measured_count:
            _list_wait(tables, wait_count, index, step.address)
            max_waits, wait_count = max(max_waits, fold_maxima(second - first)), wait_count + 1
        step_index, index = step_index + 1, index + 2
        if step_index == stop or tables.steps[step_index].kind != columns.BINARY_JOIN:
            return Cursor(step_index, index, request_index, claim_index, wait_count, max_waits)


@inline_kernel
def _serve_usual_request(tables: StepTables, registers: Array, cursor: Cursor) -> None:
    """Replace the register `READY` with the request's consumption."""
    row = tables.hops[tables.requests[cursor.request_index].hop_start]
    prefetch(tables.requests, cursor.request_index + _REQUEST_LOOKAHEAD)
    prefetch(tables.claims, cursor.claim_index + 2 * _REQUEST_LOOKAHEAD)
    hop = _UsualHop(row.attempt_scale, row.attempt_ticks, np.float32(0))
    first, second = tables.claims[cursor.claim_index], tables.claims[cursor.claim_index + 1]
    claims = (unroll_claim(first, 0, 0), unroll_claim(second, 0, 0))
    draw_address = (cursor.request_index & DRAW_BLOCK - 1) * LANE_COUNT
    sum_address, lane = get_link_row(row.link, ATTEMPT_SUM) * LANE_COUNT, 0
    while lane < LANE_COUNT:
        lanes = get_rows(registers, lane, 0)
        attempts = count_attempts(hop, _load_lanes(tables.draws, draw_address + lane))
        sums = _load_lanes(tables.sums, sum_address + lane)
        store(tables.sums, sum_address + lane, sums + attempts)
        ready = _load_lanes(lanes, READY)
        times = reserve_slots(lanes, claims, ready, ready, tables.notice)
        herald = find_herald(hop, attempts, times, lanes.dtype)
        store(lanes, READY, herald)
        record_claims(lanes, claims, times[0], herald)
        lane += _REQUEST_LANES


@leaf_kernel
def run_usual_steps(
    tables: StepTables, registers: Array, cursor: Cursor, step_stop: int, request_stop: int
) -> Cursor:
    """Run joins before `step_stop` and usual requests before `request_stop`, until another step."""
    prevent_inlining()
    while cursor.step_index < step_stop:
        step = tables.steps[cursor.step_index]
        _prefetch_rows(tables, cursor.step_index, cursor.input_index)
        if step.kind == columns.BINARY_JOIN:
            cursor = _run_binary_joins(tables, registers, cursor, step_stop)
        elif step.kind == columns.JOIN:
            times = join_inputs(tables, registers, cursor)
            cursor = finish_step(tables, registers, cursor, times, (0, 0))
        elif step.kind == columns.USUAL_REQUEST and cursor.request_index < request_stop:
            time, earliest = join_inputs(tables, registers, cursor)
            store(registers, READY, time)
            _serve_usual_request(tables, registers, cursor)
            times = load(registers, READY), earliest
            cursor = finish_step(tables, registers, cursor, times, (1, 2))
        else:
            break
    return cursor
