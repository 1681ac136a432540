"""Runs a link program (`timeline_format`), one group of `LANE_COUNT` shots at a time."""

from typing import Any, NamedTuple

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.engine import heralding
from qpunet.engine import timeline_format as columns
from qpunet.engine.decoherence import (
    PROCESS_STATE,
    ErrorSampler,
    draw_packed_errors,
    sample_packed_sites,
    sample_sparse_sites,
    start_processes,
)
from qpunet.engine.heralding import add_to_row, get_link_row
from qpunet.engine.hints import keep_code_compact, keep_loops_rolled
from qpunet.engine.pair_states import compute_pauli_probabilities
from qpunet.engine.pools import record_claims, release_slot, wait_for_own_slots
from qpunet.engine.repeaters import (
    Route,
    allocate_route_arrays,
    deliver_pair,
    flush_counts,
    is_abandoned,
)
from qpunet.engine.simd import (
    Vector,
    allocate_aligned,
    broadcast,
    convert,
    get_lane_indices,
    load,
    max_lanes,
    pack_mask,
    select,
    store,
    sum_lanes,
)
from qpunet.engine.streams import (
    IDLE_STREAMS,
    PAIR_STREAMS,
    TILE_SHOTS,
    TILE_WORDS,
    derive_key,
    draw_words,
    to_coarse_exponential,
)
from qpunet.engine.timeline_format import LANE_COUNT, PAIR_CLASS, START, Timeline, Totals
from qpunet.jit import inline_int64_kernel, inline_kernel, leaf_kernel
from qpunet.spec.batches import INFIDELITY_SCALE


class Workspace(NamedTuple):
    """Scratch space.

    Attributes:
        sums: the float32 rows of `heralding`.
        first_draws: float32, shape (request_count or 0, LANE_COUNT): exponential samples that
            replace the stream's for the first elementary pair of each request.
        draw: float32, the current request's row of such samples.
        ageing_site: one `IDLE_SITE` row, for the current request's pair.
        route_state, route_slots: the arrays of `Route`.
    """

    registers: Array
    sums: Array
    sampler: ErrorSampler
    first_draws: Array
    draw: Array
    ageing_site: Array
    route_state: Array
    route_slots: Array


def create_workspace(timeline: Timeline, event_capacity: int, max_draw_count: int) -> Workspace:
    """Allocate scratch space without packed sites.

    A swapped or purified request stops after `max_draw_count` draws.
    """
    parameters = timeline.parameters[0]
    sum_row_count = heralding.count_sum_rows(parameters["link_count"])
    budgets, exposures, gaps, draw = allocate_aligned(4 * LANE_COUNT, np.float32).reshape(4, -1)
    return Workspace(
        allocate_aligned(parameters["register_file_size"], np.int32),
        allocate_aligned(sum_row_count * LANE_COUNT, np.float32),
        ErrorSampler(
            np.zeros(1, PROCESS_STATE),
            budgets,
            exposures,
            gaps,
            allocate_aligned(2 * LANE_COUNT, np.int32),
            np.empty(event_capacity + 1, np.int64),
            np.empty((0, 2, TILE_WORDS), np.uint64),
        ),
        np.empty((0, LANE_COUNT), np.float32),
        draw,
        np.array([(0, 0, 0, PAIR_CLASS, 1)], columns.IDLE_SITE),
        *allocate_route_arrays(timeline, max_draw_count),
    )


@inline_kernel
def _update_maximum(totals: Totals, column: int, value: float) -> None:
    totals.scalars[column] = max(totals.scalars[column], int(value))


@inline_int64_kernel
def _mask_lanes(values: Vector, shot_count: int) -> Vector:
    """Return `values` with zeros in the lanes from `shot_count` on."""
    return select(get_lane_indices(np.int32) < shot_count, values, 0)


@inline_int64_kernel
def _sum_ticks(ticks: Vector, shot_count: int) -> int:
    return int(sum_lanes(convert(_mask_lanes(ticks, shot_count), np.int64)))


@inline_kernel
def _sample_ageing(timeline: Timeline, workspace: Workspace, request: Row) -> None:
    registers, sites, classes = workspace.registers, workspace.ageing_site, timeline.decay_classes
    sampler, address = workspace.sampler, request.ready_address
    sites[0].start_address = request.herald_address
    sites[0].site = max(request.site, -2 - request.site)
    if request.site >= 0:
        sample_packed_sites(sampler, registers, address, sites, classes)
    elif request.site < -1:
        age = max(load(registers, address) - load(registers, request.herald_address), 0)
        exposure = convert(age, np.float32) * classes[PAIR_CLASS].error_rate
        sample_sparse_sites(sampler, registers, address, sites, classes, exposure)


@inline_kernel
def _serve_direct_request(
    timeline: Timeline, workspace: Workspace, request: Row, claims: Array, key: Any, address: int
) -> Vector:
    """Deliver a one-hop pair without purification, and return its first number of attempts."""
    registers, hop = workspace.registers, timeline.hops[np.uint64(request.hop_start)]
    attempts = heralding.count_attempts(hop, load(workspace.draw, 0))
    add_to_row(workspace.sums, get_link_row(hop.link, heralding.ATTEMPT_SUM), attempts)
    protocol_time = timeline.parameters[0].protocol_time
    start, herald = heralding.herald_pairs(registers, request, claims, hop, attempts, protocol_time)
    consume = max(herald, load(registers, request.ready_address))
    is_early = pack_mask(herald < consume) != 0
    store(registers, request.herald_address, herald)
    store(registers, address, consume)
    if is_early:
        decay = timeline.decay_classes[PAIR_CLASS]
        heralding.age_pairs(registers, request, hop, decay, key, workspace.sums)
        _sample_ageing(timeline, workspace, request)
        consume = max(load(registers, address), load(registers, request.herald_address))
        store(registers, address, consume)
    record_claims(registers, claims, start, consume)
    return herald - heralding.to_ticks(hop, attempts)


@leaf_kernel
def _serve_repeated_request(
    route: Route,
    registers: Array,
    rows: tuple[Row, Array, int],
    sampler: ErrorSampler,
    totals: Totals,
    shot_count: int,
) -> bool:
    """Deliver a swapped or purified pair. Returns False if a lane is abandoned.

    `rows` is the request, its claims and the address of its clock.
    """
    keep_code_compact()
    request, claims, address = rows
    ready = load(registers, request.ready_address)
    trigger = load(registers, request.trigger_address) + request.trigger_offset
    start = wait_for_own_slots(registers, claims, trigger)
    herald, pair = deliver_pair(route, start, ready)
    consume = max(herald, ready)
    if pack_mask(is_abandoned(route, consume)):
        _update_maximum(totals, columns.MAX_DURATION, max_lanes(consume))
        return False
    store(registers, START, start)
    store(registers, request.herald_address, herald)
    store(registers, address, consume)
    record_claims(registers, claims, start, consume)
    is_counted = get_lane_indices(np.int32) < shot_count
    flush_counts(route, is_counted, _sum_ticks(consume - start, shot_count), totals.links)
    if pack_mask(herald < consume):
        totals.scalars[columns.AGE] += _sum_ticks(consume - herald, shot_count)
        _update_maximum(totals, columns.MAX_AGE, max_lanes(select(is_counted, consume - herald, 0)))
    infidelity = 1 - (1 + pair[0] + pair[1] + pair[2]) / 4
    infidelity = select(is_counted, infidelity * INFIDELITY_SCALE, 0)
    totals.scalars[columns.INFIDELITY] += int(sum_lanes(infidelity))
    _update_maximum(totals, columns.MAX_INFIDELITY, max_lanes(infidelity))
    x, z, y = compute_pauli_probabilities(pair)
    if len(sampler.masks):
        draw_packed_errors(sampler, request.site, (x, z, y))
    if len(totals.pair_errors):
        store(totals.pair_errors, 3 * request.site * LANE_COUNT, max(x, 0))
        store(totals.pair_errors, (3 * request.site + 1) * LANE_COUNT, max(z, 0))
        store(totals.pair_errors, (3 * request.site + 2) * LANE_COUNT, max(y, 0))
    return True


@inline_kernel
def _trace_request(row: Array, registers: Array, request: Row, address: int) -> None:
    for lane in range(row.shape[1]):
        row[columns.TRACE_START, lane] = registers[START + lane]
        row[columns.TRACE_HERALD, lane] = registers[request.herald_address + lane]
        row[columns.TRACE_CONSUME, lane] = registers[address + lane]


@inline_int64_kernel
def _load_sums(sums: Array, row: int, shot_count: int) -> Vector:
    return _mask_lanes(load(sums, row * LANE_COUNT), shot_count)


@leaf_kernel
def _add_totals(
    timeline: Timeline, registers: Array, sums: Array, shot_count: int, totals: Totals
) -> None:
    """Add the durations and the lane sums of the first `shot_count` lanes to `totals`."""
    keep_code_compact()
    duration = broadcast(np.int32(0))
    for qpu, finish in enumerate(timeline.finish_times):
        time = _mask_lanes(load(registers, finish.address) + finish.offset, shot_count)
        totals.finish_times[qpu] += _sum_ticks(time, shot_count)
        duration = max(duration, time)
    totals.scalars[columns.DURATION] += _sum_ticks(duration, shot_count)
    _update_maximum(totals, columns.MAX_DURATION, max_lanes(duration))
    max_cutoff = 0
    for link, row in enumerate(totals.links):
        hop, first_row = timeline.hops[link], get_link_row(link, 0)
        attempts = int(sum_lanes(_load_sums(sums, first_row + heralding.ATTEMPT_SUM, shot_count)))
        expired = int(sum_lanes(_load_sums(sums, first_row + heralding.EXPIRED_SUM, shot_count)))
        age = int(sum_lanes(_load_sums(sums, first_row + heralding.AGE_SUM, shot_count)))
        row[columns.ATTEMPTS] += attempts
        row[columns.EXPIRED] += expired
        row[columns.SLOT_TIME] += int(attempts * hop.attempt_ticks) + expired * hop.cutoff + age
        totals.scalars[columns.AGE] += age
        max_cutoff = max(max_cutoff, hop.cutoff)
    ageing = sum_lanes(_load_sums(sums, heralding.AGEING_SUM, shot_count))
    totals.scalars[columns.INFIDELITY] += int(ageing * INFIDELITY_SCALE + 0.5)
    # Conversion to float32 can round an age up.
    max_age = min(max_lanes(_load_sums(sums, heralding.AGE_MAXIMUM, shot_count)), max_cutoff)
    _update_maximum(totals, columns.MAX_AGE, max_age)
    infidelity = max_lanes(_load_sums(sums, heralding.INFIDELITY_MAXIMUM, shot_count))
    _update_maximum(totals, columns.MAX_INFIDELITY, infidelity * INFIDELITY_SCALE)


@inline_kernel
def _run_steps(
    timeline: Timeline, workspace: Workspace, pair_key: Any, shot_count: int, totals: Totals
) -> None:
    registers, sampler = workspace.registers, workspace.sampler
    input_start = site_start = claim_start = request_index = release_index = 0
    for step in timeline.steps:
        first = timeline.inputs[np.uint64(input_start)]
        time = earliest = load(registers, first.address) + first.offset
        for index in range(input_start + 1, step.input_stop):
            row = timeline.inputs[np.uint64(index)]
            input_time = load(registers, row.address) + row.offset
            time, earliest = max(time, input_time), min(earliest, input_time)
        if step.kind == columns.JOIN:
            store(registers, step.address, time)
        elif step.kind == columns.RELEASE:
            store(registers, step.address, time)
            release_slot(registers, timeline.claims[claim_start], time)
            hold_time = _mask_lanes(time - earliest, shot_count)
            totals.hold_times[timeline.release_qpus[release_index]] += _sum_ticks(
                hold_time, LANE_COUNT
            )
            _update_maximum(totals, columns.MAX_HOLD, max_lanes(hold_time))
            claim_start, release_index = claim_start + 1, release_index + 1
        else:
            request = timeline.requests[np.uint64(request_index)]
            claims = timeline.claims[claim_start : claim_start + request.claim_count]
            store(registers, request.ready_address, time)
            if len(workspace.first_draws):
                store(workspace.draw, 0, load(workspace.first_draws, request_index * LANE_COUNT))
            else:
                store(workspace.draw, 0, to_coarse_exponential(draw_words(pair_key, request_index)))
            key = derive_key(pair_key, -1 - request_index)
            if step.kind == columns.DIRECT_REQUEST:
                start = _serve_direct_request(
                    timeline, workspace, request, claims, key, step.address
                )
                store(registers, START, start)
            else:
                hops = timeline.hops[request.hop_start : request.hop_stop]
                route = Route(workspace.route_state, workspace.route_slots, workspace.draw, hops)
                route.state[0].key, route.state[0].draw_count = key, 0
                rows = (request, claims, step.address)
                if not _serve_repeated_request(route, registers, rows, sampler, totals, shot_count):
                    totals.scalars[columns.ABANDONED] = request_index + 1
                    return
            if totals.trace.shape[2]:
                _trace_request(totals.trace[request_index], registers, request, step.address)
            time = load(registers, step.address)
            claim_start, request_index = claim_start + request.claim_count, request_index + 1
        sites, classes = timeline.idle_sites[site_start : step.site_stop], timeline.decay_classes
        if step.is_packed:
            sample_packed_sites(sampler, registers, step.address, sites, classes)
        else:
            exposure = convert(time - earliest + step.margin, np.float32) * step.error_rate
            sample_sparse_sites(sampler, registers, step.address, sites, classes, exposure)
        input_start, site_start = step.input_stop, step.site_stop


@leaf_kernel
def simulate_shots(
    timeline: Timeline, workspace: Workspace, shots: tuple[int, int, int], totals: Totals
) -> None:
    """Simulate `shots` = (batch key, first shot, shot count), which start a lane group.

    Errors go to the workspace's sampler, so the shots lie in one tile. An abandoned request sets
    `ABANDONED` to its index plus 1.
    """
    keep_loops_rolled()
    batch_key, first_shot, total_shot_count = shots
    registers, sums, state = workspace.registers, workspace.sums, workspace.sampler.state[0]
    for shot in range(first_shot, first_shot + total_shot_count, LANE_COUNT):
        for address in range(0, timeline.parameters[0].zero_address + 1, LANE_COUNT):
            store(registers, address, 0)
        for address in range(0, len(sums), LANE_COUNT):
            store(sums, address, 0.0)
        state.sparse_key = derive_key(batch_key, IDLE_STREAMS + shot)
        state.packed_key = derive_key(batch_key, IDLE_STREAMS + shot + 1)
        state.shot_in_tile = shot % TILE_SHOTS
        start_processes(workspace.sampler)
        shot_count = min(first_shot + total_shot_count - shot, LANE_COUNT)
        pair_key = derive_key(batch_key, PAIR_STREAMS + shot)
        _run_steps(timeline, workspace, pair_key, shot_count, totals)
        if totals.scalars[columns.ABANDONED]:
            return
        _add_totals(timeline, registers, sums, shot_count, totals)
