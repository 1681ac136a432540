"""Runs a link program (`timeline_format`), one group of `LANE_COUNT` shots at a time."""

from typing import Any

import numpy as np

from qpunet.simulation.engine import timeline_format as columns
from qpunet.simulation.engine.attempt_dephasing import (
    accept_attempt_candidates,
    dephase_stored_pairs,
    dephase_waiting_qubits,
    take_attempt_candidates,
)
from qpunet.simulation.engine.attempt_log import clear_log, finish_log
from qpunet.simulation.engine.decoherence import (
    finish_candidates,
    read_wait,
    sample_segment,
    start_lane_group,
)
from qpunet.simulation.engine.erasures import sample_erased_pairs, sample_failures, start_erasures
from qpunet.simulation.engine.error_samplers import finish_tile
from qpunet.simulation.engine.link_totals import flush_sums, sum_ticks, update_maximum
from qpunet.simulation.engine.pools import record_end
from qpunet.simulation.engine.requests import (
    DRAW_BLOCK,
    Workspace,
    prepare_draws,
    serve_plain_request,
    serve_request,
)
from qpunet.simulation.engine.steps import (
    Cursor,
    StepTables,
    finish_step,
    join_inputs,
    run_usual_steps,
)
from qpunet.simulation.engine.stored_pairs import START, flush_infidelities
from qpunet.simulation.engine.streams import PAIR_STREAMS, TILE_SHOTS, derive_key
from qpunet.simulation.engine.timeline_format import (
    LANE_COUNT,
    SEGMENT_STEPS,
    Timeline,
    TimelineTotals,
)
from qpunet.simulation.kernels.intrinsics import Pointer, get_pointers, hide_value, to_pointer
from qpunet.simulation.kernels.jit import inline_kernel, leaf_kernel
from qpunet.simulation.kernels.simd import (
    Vector,
    broadcast,
    broadcast_short,
    convert,
    get_rows,
    load,
    max_lanes,
    store,
)
from qpunet.support.arrays import Array

_MAX_SUMMED_REQUEST_COUNT = 1 << 14
"""The lane sums are float32, whose relative error grows by up to 2^-25 with each term."""


@inline_kernel
def _find_envelope(registers: Array, waits: Pointer, wait_count: int) -> Vector:
    """Return in each lane the largest magnitude of the segment's waits."""
    envelope, index = broadcast(registers.dtype.type(0)), 0
    while index < wait_count:
        wait = read_wait(get_pointers(registers), waits, index)
        envelope, index = max(envelope, abs(wait)), hide_value(index + 1)
    return envelope


@inline_kernel
def _trace_request(workspace: Workspace, totals: TimelineTotals, index: int, time: Vector) -> None:
    """Keep the times of request `index`, which is consumed at `time`, for those who need them."""
    herald, traced_count = load(workspace.pairs.times, columns.HERALD), totals.trace.shape[2]
    if traced_count:  # Each row overwrites the surplus lanes of the one before.
        for column, traced in enumerate((load(workspace.pairs.times, START), herald, time)):
            store(
                totals.trace, (index * columns.TRACE_COLUMN_COUNT + column) * traced_count, traced
            )
    log = workspace.pairs.log[0]
    if log.keeps_pairs:
        pair_times = to_pointer(log.pair_times, workspace.registers.dtype)
        store(pair_times, 2 * index * LANE_COUNT, herald)
        store(pair_times, (2 * index + 1) * LANE_COUNT, time)


@inline_kernel
def _get_tables(timeline: Timeline, workspace: Workspace) -> StepTables:
    return StepTables(
        get_pointers(timeline.steps),
        get_pointers(timeline.inputs),
        get_pointers(timeline.requests),
        get_pointers(timeline.claims),
        get_pointers(timeline.hops),
        get_pointers(workspace.waits),
        get_pointers(workspace.draws),
        get_pointers(workspace.pairs.sums),
        timeline.parameters[0].notice,
        len(timeline.inputs),
    )


@inline_kernel
def _run_steps(
    timeline: Timeline, workspace: Workspace, key: Any, shot_count: int, totals: TimelineTotals
) -> bool:
    """Run every step, or return False after abandoning a request."""
    registers, scalars, traced_count = workspace.registers, totals.scalars, totals.trace.shape[2]
    log, tables = workspace.pairs.log[0], _get_tables(timeline, workspace)
    # `run_usual_steps` keeps no times of a request, so it then serves none.
    keeps_times = traced_count or log.capacity or log.keeps_pairs
    no_waits = broadcast_short(registers.dtype.type(0))
    cursor, release_index, drawn_count, flushed_count = Cursor(0, 0, 0, 0, 0, no_waits), 0, 0, 0
    for segment_index in range(len(totals.envelopes)):
        stop = min(cursor.step_index + SEGMENT_STEPS, len(timeline.steps))
        while cursor.step_index < stop:
            step, index = tables.steps[cursor.step_index], cursor.request_index
            if step.kind >= columns.USUAL_REQUEST and index == drawn_count:
                prepare_draws(timeline, workspace, (key, index))
                drawn_count += DRAW_BLOCK
            if step.kind <= columns.JOIN or (
                step.kind == columns.USUAL_REQUEST and not keeps_times
            ):
                request_stop = 0 if keeps_times else drawn_count
                cursor = run_usual_steps(tables, registers, cursor, stop, request_stop)
                continue
            time, earliest = join_inputs(tables, registers, cursor)
            if step.kind == columns.RELEASE:
                if tables.claims[cursor.claim_index].size:
                    record_end(registers, tables.claims[cursor.claim_index], time)
                hold_time = time - earliest
                qpu, release_index = timeline.release_qpus[release_index], release_index + 1
                totals.hold_times[qpu] += sum_ticks(hold_time, shot_count)
                update_maximum(scalars, columns.MAX_HOLD, hold_time, shot_count)
                cursor = finish_step(tables, registers, cursor, (time, time), (0, 1))
                continue
            claim_count = tables.requests[index].claim_stops[columns.POOL_KIND_COUNT - 1]
            claims = get_rows(timeline.claims, cursor.claim_index, claim_count)
            store(registers, columns.READY, time)
            if step.kind <= columns.PLAIN_REQUEST:
                serve_plain_request(timeline, workspace, claims, (key, index))
            else:
                request = (step.kind == columns.DIRECT_REQUEST, claims)
                serve_request(timeline, workspace, request, (key, index), totals, shot_count)
                if scalars[columns.ABANDONED]:
                    return False
            time = max(load(workspace.pairs.times, columns.HERALD), load(registers, columns.READY))
            if keeps_times:
                _trace_request(workspace, totals, index, time)
            cursor = finish_step(tables, registers, cursor, (time, earliest), (1, claim_count))
        max_wait = np.float32(max_lanes(cursor.max_waits))
        sample_segment(
            workspace.samplers, get_pointers(registers), tables.waits, segment_index, max_wait
        )
        if traced_count or log.capacity:
            envelope = _find_envelope(registers, tables.waits, cursor.wait_count)
            if traced_count:
                totals.envelopes[segment_index] += sum_ticks(envelope, LANE_COUNT)
            if log.capacity:
                ticks = convert(envelope, np.float32)
                take_attempt_candidates(workspace.samplers, log, registers, segment_index, ticks)
        for sampler in workspace.samplers:
            if sampler.erasures:
                sample_failures(sampler, registers, segment_index + 1)
        if cursor.request_index - flushed_count >= _MAX_SUMMED_REQUEST_COUNT:
            flushed_count = cursor.request_index
            flush_sums(workspace.pairs.sums, timeline.hops, shot_count, scalars, totals.links)
            for sampler in workspace.samplers:
                flush_infidelities(sampler, shot_count)
        cursor = Cursor(
            stop, cursor.input_index, cursor.request_index, cursor.claim_index, 0, no_waits
        )
    return True


@inline_kernel
def _add_durations(
    timeline: Timeline, workspace: Workspace, shot_count: int, totals: TimelineTotals
) -> None:
    duration = broadcast(workspace.registers.dtype.type(0))
    for qpu, finish in enumerate(timeline.finish_times):
        time = load(workspace.registers, finish.address) + finish.offset
        totals.finish_times[qpu] += sum_ticks(time, shot_count)
        duration = max(duration, time)
    totals.scalars[columns.DURATION] += sum_ticks(duration, shot_count)
    update_maximum(totals.scalars, columns.MAX_DURATION, duration, shot_count)


@leaf_kernel
def simulate_shots(
    timeline: Timeline,
    workspace: Workspace,
    shots: tuple[int, int, int],
    is_last: bool,
    totals: TimelineTotals,
) -> None:
    """Simulate `shots` = (timeline key, first shot, shot count), which start a lane group.

    Errors go to the workspace's samplers. With `is_last`, their last tile ends with these shots.
    An abandoned request sets `ABANDONED` to its index plus 1. The results are also invalid if
    a sampler dropped events, or the attempt log overflowed.
    """
    timeline_key, first_shot, total_shot_count = shots
    end_shot = first_shot + total_shot_count
    for shot in range(first_shot, end_shot, LANE_COUNT):
        for address in range(0, timeline.parameters[0].zero_address + 1, LANE_COUNT):
            store(workspace.registers, address, 0)
        for sampler in workspace.samplers:
            start_lane_group(sampler, shot)
            if sampler.erasures:
                start_erasures(sampler, workspace.registers, shot)
        shot_count = min(end_shot - shot, LANE_COUNT)
        key, log = derive_key(timeline_key, PAIR_STREAMS + shot), workspace.pairs.log[0]
        clear_log(log, workspace.registers)
        if not _run_steps(timeline, workspace, key, shot_count, totals):
            return
        if log.run_count > log.capacity or log.candidate_count > log.candidate_capacity:
            return
        if log.capacity:
            finish_log(log, workspace.registers)
            accept_attempt_candidates(workspace.samplers, log, workspace.registers)
            for sampler in workspace.samplers:
                dephase_stored_pairs(sampler, log, workspace.registers, workspace.late_masks)
                if not sampler.attempt_segment_count:
                    dephase_waiting_qubits(sampler, log, workspace.registers)
        _add_durations(timeline, workspace, shot_count, totals)
        flush_sums(workspace.pairs.sums, timeline.hops, shot_count, totals.scalars, totals.links)
        next_shot = shot + shot_count
        is_tile_end = next_shot % TILE_SHOTS == 0 or (is_last and next_shot == end_shot)
        for sampler in workspace.samplers:
            if sampler.erasures:
                sample_erased_pairs(sampler, workspace.late_masks, shot_count)
            finish_candidates(sampler)
            flush_infidelities(sampler, shot_count)
            if is_tile_end and not finish_tile(sampler):
                return
