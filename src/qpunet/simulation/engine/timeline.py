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
    accept_candidates,
    prefetch_sites,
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
from qpunet.simulation.engine.stored_pairs import START, flush_infidelities
from qpunet.simulation.engine.streams import PAIR_STREAMS, TILE_SHOTS, derive_key
from qpunet.simulation.engine.timeline_format import (
    LANE_COUNT,
    SEGMENT_STEPS,
    Timeline,
    TimelineTotals,
)
from qpunet.simulation.kernels.intrinsics import to_pointer
from qpunet.simulation.kernels.jit import inline_kernel, leaf_kernel
from qpunet.simulation.kernels.simd import (
    Vector,
    broadcast,
    convert,
    get_rows,
    load,
    prefetch,
    store,
)
from qpunet.support.arrays import Array

_CACHED_REGISTER_BYTES = 1 << 20
"""Beyond this size, the registers of upcoming steps are prefetched."""
_INPUT_LOOKAHEAD = 24
_MAX_SUMMED_REQUEST_COUNT = 1 << 14
"""The lane sums are float32, whose relative error grows by up to 2^-25 with each term."""


@inline_kernel
def _read_inputs(registers: Array, inputs: Array, index: int) -> tuple[Vector, Vector, int]:
    """Return a step's latest input, its earliest measured one, and the next step's first index."""
    row = inputs[np.uint64(index)]
    flags = row.address
    latest = earliest = load(registers, flags & -LANE_COUNT) + row.offset
    while not flags & (columns.ENDS_MEASURED | columns.IS_UNMEASURED):
        index += 1
        row = inputs[np.uint64(index)]
        flags = row.address
        time = load(registers, flags & -LANE_COUNT) + row.offset
        latest, earliest = max(latest, time), min(earliest, time)
    if not flags & columns.ENDS_STEP:
        is_measured = not flags & columns.IS_UNMEASURED
        while not row.address & columns.ENDS_STEP:
            index += 1
            row = inputs[np.uint64(index)]
            latest = max(latest, load(registers, row.address & -LANE_COUNT) + row.offset)
        earliest = earliest if is_measured else latest
    return latest, earliest, index + 1


@inline_kernel
def _prefetch_inputs(timeline: Timeline, registers: Array, start: int, stop: int) -> None:
    for index in range(
        start + _INPUT_LOOKAHEAD, min(stop + _INPUT_LOOKAHEAD, len(timeline.inputs))
    ):
        address = timeline.inputs[np.uint64(index)].address & -LANE_COUNT
        for offset in range(0, LANE_COUNT, 512 // np.iinfo(registers.dtype).bits):
            prefetch(registers, address + offset)


@inline_kernel
def _run_binary_joins(
    timeline: Timeline, registers: Array, steps: tuple[int, int], index: int, envelope: Vector
) -> tuple[int, Vector]:
    """Run the binary joins from the first of `steps` = (first, stop), whose first input is `index`.

    Returns the next step, and `envelope` with their waits.
    """
    (step_index, stop), is_large = steps, registers.nbytes > _CACHED_REGISTER_BYTES
    while step_index < stop and timeline.steps[np.uint64(step_index)].kind == columns.BINARY_JOIN:
        first, second = timeline.inputs[np.uint64(index)], timeline.inputs[np.uint64(index + 1)]
        if is_large:
            _prefetch_inputs(timeline, registers, index, index + 2)
        first_time = load(registers, first.address & -LANE_COUNT) + first.offset
        second_time = load(registers, second.address & -LANE_COUNT) + second.offset
        time = max(first_time, second_time)
        store(registers, timeline.steps[np.uint64(step_index)].address, time)
        envelope = max(envelope, time - min(first_time, second_time))
        step_index, index = step_index + 1, index + 2
    return step_index, envelope


@inline_kernel
def _run_steps(
    timeline: Timeline, workspace: Workspace, key: Any, shot_count: int, totals: TimelineTotals
) -> bool:
    """Run every step, or return False after abandoning a request.

    A step does not store where its rows are in the other tables. Those are in step order, so each
    has a cursor at its first unused row: `input_index` in `inputs`, `claim_start` in `claims`,
    `request_index` in `requests` and `release_index` in `release_qpus`.
    """
    registers, scalars, traced_count = workspace.registers, totals.scalars, totals.trace.shape[2]
    is_large = registers.nbytes > _CACHED_REGISTER_BYTES
    log = workspace.pairs.log[0]
    input_index = claim_start = request_index = release_index = step_index = flushed_count = 0
    for segment_index in range(len(totals.envelopes)):
        envelope = broadcast(registers.dtype.type(0))
        stop = min(step_index + SEGMENT_STEPS, len(timeline.steps))
        prefetch_sites(workspace.samplers[0], segment_index)
        while step_index < stop:
            step = timeline.steps[np.uint64(step_index)]
            if step.kind == columns.BINARY_JOIN:
                next_index, envelope = _run_binary_joins(
                    timeline, registers, (step_index, stop), input_index, envelope
                )
                step_index, input_index = next_index, input_index + 2 * (next_index - step_index)
                continue
            time, earliest, input_stop = _read_inputs(registers, timeline.inputs, input_index)
            if is_large:
                _prefetch_inputs(timeline, registers, input_index, input_stop)
            step_index, input_index = step_index + 1, input_stop
            if step.kind >= columns.PLAIN_REQUEST:
                request, stream = timeline.requests[np.uint64(request_index)], (key, request_index)
                claim_count = request.claim_stops[columns.POOL_KIND_COUNT - 1]
                claims = get_rows(timeline.claims, claim_start, claim_count)
                if request_index & DRAW_BLOCK - 1 == 0:
                    prepare_draws(timeline, workspace, stream)
                store(registers, columns.READY, time)
                if step.kind == columns.PLAIN_REQUEST:
                    serve_plain_request(timeline, workspace, claims, stream)
                else:
                    is_direct = step.kind == columns.DIRECT_REQUEST
                    serve_request(
                        timeline, workspace, (is_direct, claims), stream, totals, shot_count
                    )
                    if scalars[columns.ABANDONED]:
                        return False
                herald = load(workspace.pairs.times, columns.HERALD)
                time = max(herald, load(registers, columns.READY))
                if traced_count:  # Each row overwrites the surplus lanes of the one before.
                    times = load(workspace.pairs.times, START), herald, time
                    for column, traced in enumerate(times):
                        row = request_index * columns.TRACE_COLUMN_COUNT + column
                        store(totals.trace, row * traced_count, traced)
                if log.keeps_pairs:
                    pair_times = to_pointer(log.pair_times, registers.dtype)
                    store(pair_times, 2 * request_index * LANE_COUNT, herald)
                    store(pair_times, (2 * request_index + 1) * LANE_COUNT, time)
                claim_start, request_index = claim_start + claim_count, request_index + 1
            elif step.kind == columns.RELEASE:
                if timeline.claims[claim_start].size:
                    record_end(registers, timeline.claims[claim_start], time)
                qpu = timeline.release_qpus[release_index]
                totals.hold_times[qpu] += sum_ticks(time - earliest, shot_count)
                update_maximum(scalars, columns.MAX_HOLD, time - earliest, shot_count)
                claim_start, release_index, earliest = claim_start + 1, release_index + 1, time
            store(registers, step.address, time)
            envelope = max(envelope, time - earliest)
        if traced_count:
            totals.envelopes[segment_index] += sum_ticks(envelope, LANE_COUNT)
        sample_segment(workspace.samplers, registers, segment_index, convert(envelope, np.float32))
        if log.capacity:
            ticks = convert(envelope, np.float32)
            take_attempt_candidates(workspace.samplers, log, registers, segment_index, ticks)
        for sampler in workspace.samplers:
            if sampler.erasures:
                sample_failures(sampler, registers, segment_index + 1)
        if request_index - flushed_count >= _MAX_SUMMED_REQUEST_COUNT:
            flushed_count = request_index
            flush_sums(workspace.pairs.sums, timeline.hops, shot_count, scalars, totals.links)
            for sampler in workspace.samplers:
                flush_infidelities(sampler, shot_count)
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
            accept_candidates(sampler, sampler.draw_count)
            flush_infidelities(sampler, shot_count)
            if is_tile_end and not finish_tile(sampler):
                return
