"""Runs a link program (`timeline_format`) for one group of `LANE_COUNT` shots."""

from typing import Any, NamedTuple

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.engine import timeline_format as columns
from qpunet.engine.decoherence import (
    PoissonProcess,
    draw_gaps,
    measure_interval,
    sample_packed_group,
    sample_sparse_group,
)
from qpunet.engine.heralding import (
    HERALD,
    NEED,
    START,
    age_pairs,
    draw_fresh_errors,
    expire_pairs,
    herald_pairs,
    sum_ageing,
    sum_attempts,
)
from qpunet.engine.hints import keep_loops_rolled
from qpunet.engine.pair_states import compute_pauli_probabilities
from qpunet.engine.repeaters import (
    Route,
    allocate_route_arrays,
    deliver_pair,
    draw_uniform,
    flush_counts,
    is_abandoned,
    start_shots,
)
from qpunet.engine.simd import (
    SHORT_LANES,
    VECTOR_LANES,
    Vector,
    allocate_aligned,
    broadcast,
    broadcast_short,
    convert,
    floor,
    get_lane_indices,
    get_short_lane_indices,
    load,
    load_short,
    max_lanes,
    pack_mask,
    prefetch,
    select,
    store,
    sum_lanes,
)
from qpunet.engine.streams import (
    IDLE_STREAMS,
    PAIR_STREAMS,
    derive_key,
)
from qpunet.engine.timeline_format import (
    LANE_COUNT,
    MASK_WORDS,
    NEVER,
    Timeline,
    Totals,
)
from qpunet.jit import inline_kernel, leaf_kernel
from qpunet.spec.batches import INFIDELITY_SCALE


class Workspace(NamedTuple):
    """Scratch space. The last two arrays are those of `Route`."""

    registers: Array
    process: PoissonProcess
    route_slots: Array
    route_streams: Array


def create_workspace(timeline: Timeline, event_capacity: int, max_draw_count: int) -> Workspace:
    """Allocate scratch space. A swapped or purified request stops after `max_draw_count` draws."""
    parameters = timeline.parameters[0]
    slot_count = len(timeline.finish_times) + parameters["purification_rounds"]
    return Workspace(
        allocate_aligned(parameters["register_file_size"], np.int32),
        PoissonProcess(
            allocate_aligned(LANE_COUNT, np.float32),
            allocate_aligned(LANE_COUNT, np.float32),
            allocate_aligned(LANE_COUNT, np.int32),
            np.empty(event_capacity, np.int64),
        ),
        *allocate_route_arrays(slot_count, max_draw_count),
    )


@inline_kernel
def _load_later_time(registers: Array, addresses: Array, offsets: Array, lane: int) -> Vector:
    source = load(registers, addresses[0] + lane) + offsets[0]
    return max(source, load(registers, addresses[1] + lane) + offsets[1])


@leaf_kernel
def _wait_for_slots(registers: Array, request: Row, claims: Array) -> None:
    """Compute when the request starts and when both ends have begun its step."""
    keep_loops_rolled()
    for lane in range(0, LANE_COUNT, VECTOR_LANES):
        need = _load_later_time(registers, request.begin_addresses, request.begin_offsets, lane)
        start = _load_later_time(
            registers, request.trigger_addresses, request.trigger_offsets, lane
        )
        for claim in claims:
            start = max(start, load(registers, claim.address + claim.rank * LANE_COUNT + lane))
        store(registers, NEED + lane, need)
        store(registers, START + lane, start)


@inline_kernel
def _insert_into_pool(registers: Array, pool: Row, lane: int, time: Vector, skip: int) -> None:
    """Insert `time` in sorted position, in place of the first entry (`skip` 1) or the last (0)."""
    address = pool.address + lane
    last = address + (pool.size - 1) * LANE_COUNT
    while address < last:
        entry = load(registers, address + skip * LANE_COUNT)
        store(registers, address, min(time, entry))
        time = max(time, entry)
        address += LANE_COUNT
    store(registers, last, time)


@leaf_kernel
def _consume_pairs(registers: Array, request: Row, claims: Array) -> None:
    """Extend the step at both ends, and return the claimed slots to their pools."""
    keep_loops_rolled()
    for lane in range(0, LANE_COUNT, VECTOR_LANES):
        consume = max(load(registers, HERALD + lane), load(registers, NEED + lane))
        store(registers, request.consume_address + lane, consume)
        for side in range(2):
            previous = load(registers, request.previous_end_addresses[side] + lane)
            end = max(
                previous + request.previous_end_offsets[side], consume + request.durations[side]
            )
            store(registers, request.end_addresses[side] + lane, end)
        for claim in claims:
            free_time = consume + claim.hold_time
            if claim.hold_time < 0:
                free_time = broadcast(np.int32(NEVER))
            _insert_into_pool(registers, claim, lane, free_time, 1)


@inline_kernel
def _serve_direct_request(
    timeline: Timeline,
    registers: Array,
    indices: tuple[int, int],
    stream: tuple[Any, int],
    site_masks: Array,
    totals: Totals,
) -> None:
    """Deliver a one-hop pair without purification in every lane, and add it to the totals."""
    (index, hop_index), (key, shot_count) = indices, stream
    hop, expired_count = timeline.hops[hop_index], 0
    fresh_error = hop.depolarization * 0.25
    age, x, z = 0.0, fresh_error * shot_count, fresh_error * shot_count
    max_age, max_infidelity = 0, 3 * fresh_error
    if herald_pairs(registers, hop, key):
        expired_count = expire_pairs(registers, hop, key, shot_count)
        age_pairs(registers, hop, timeline.parameters[0], site_masks)
        age, x, z, max_age, max_infidelity = sum_ageing(registers, shot_count)
    else:
        draw_fresh_errors(registers, hop, site_masks)
    attempts = sum_attempts(registers, shot_count)
    row = totals.requests[index]
    row[columns.X_ERRORS] += int(x * INFIDELITY_SCALE + 0.5)
    row[columns.Y_ERRORS] += int(x * INFIDELITY_SCALE + 0.5)
    row[columns.Z_ERRORS] += int(z * INFIDELITY_SCALE + 0.5)
    row[columns.AGE] += int(age)
    row[columns.SLOT_TIME] += int(attempts * hop.attempt_ticks + expired_count * hop.cutoff + age)
    totals.hops[hop_index, columns.EBITS] += shot_count
    totals.hops[hop_index, columns.ATTEMPTS] += int(attempts)
    totals.hops[hop_index, columns.EXPIRED] += expired_count
    _update_maximum(totals, columns.MAX_AGE, max_age)
    _update_maximum(totals, columns.MAX_INFIDELITY, max_infidelity * INFIDELITY_SCALE)


@inline_kernel
def _update_maximum(totals: Totals, column: int, value: float) -> None:
    totals.scalars[column] = max(totals.scalars[column], int(value))


@leaf_kernel
def _serve_repeated_request(
    route: Route,
    registers: Array,
    stream: tuple[Any, int],
    site_masks: Array,
    totals: tuple[Totals, int],
) -> bool:
    """Deliver a swapped or purified pair in every lane. Returns False if a lane is abandoned."""
    (key, shot_count), (sums, index) = stream, totals
    for word in range(2 * MASK_WORDS):
        site_masks[word] = 0
    x_sum = z_sum = y_sum = age_sum = slot_time = max_age = max_infidelity = broadcast_short(0.0)
    for lane in range(0, LANE_COUNT, SHORT_LANES):
        is_counted = get_short_lane_indices(np.int32) < shot_count - lane
        start_shots(route, key, lane, is_counted)
        start = convert(load_short(registers, START + lane), np.float64)
        need = convert(load_short(registers, NEED + lane), np.float64)
        herald, age, pair = deliver_pair(route, start, need)
        if pack_mask(is_abandoned(route, herald + age)):
            _update_maximum(sums, columns.MAX_DURATION, max_lanes(herald + age))
            return False
        store(registers, HERALD + lane, convert(herald, np.int32))
        x, z, y = compute_pauli_probabilities(pair)
        uniform = draw_uniform(route, is_counted)
        word, shift = lane // VECTOR_LANES, np.uint64(lane % VECTOR_LANES)
        site_masks[word] |= pack_mask(uniform < x + y) << shift
        site_masks[MASK_WORDS + word] |= pack_mask((x <= uniform) & (uniform < x + y + z)) << shift
        weight = select(is_counted, broadcast_short(1.0), 0)
        x_sum += weight * floor(x * INFIDELITY_SCALE + 0.5)
        z_sum += weight * floor(z * INFIDELITY_SCALE + 0.5)
        y_sum += weight * floor(y * INFIDELITY_SCALE + 0.5)
        age_sum += weight * age
        slot_time += weight * (herald + age - start)
        max_age = max(max_age, weight * age)
        max_infidelity = max(max_infidelity, weight * (x + y + z))
    for column, lane_sums in enumerate((x_sum, z_sum, y_sum, age_sum, slot_time)):
        sums.requests[index, column] += int(sum_lanes(lane_sums))
    _update_maximum(sums, columns.MAX_AGE, max_lanes(max_age))
    _update_maximum(sums, columns.MAX_INFIDELITY, max_lanes(max_infidelity) * INFIDELITY_SCALE)
    return True


@inline_kernel
def _release_slot(registers: Array, release: Row, shot_count: int, totals: Totals) -> None:
    total, maximum = broadcast(np.float32(0)), broadcast(np.int32(0))
    for lane in range(0, LANE_COUNT, VECTOR_LANES):
        is_counted = get_lane_indices(np.int32) < shot_count - lane
        hold_time = select(is_counted, measure_interval(registers, release, lane), 0)
        total += convert(hold_time, np.float32)
        maximum = max(maximum, hold_time)
        free_time = load(registers, release.stop_address + lane) + release.offset
        _insert_into_pool(registers, release, lane, free_time, 0)
    totals.hold_times[release.qpu] += int(sum_lanes(total))
    _update_maximum(totals, columns.MAX_HOLD, max_lanes(maximum))


@inline_kernel
def _trace_times(
    row: Array, registers: Array, addresses: tuple[int, int, int], offset: int
) -> None:
    for lane in range(row.shape[1]):
        row[columns.TRACE_START, lane] = registers[addresses[0] + lane]
        row[columns.TRACE_HERALD, lane] = registers[addresses[1] + lane]
        row[columns.TRACE_CONSUME, lane] = registers[addresses[2] + lane] + offset


@leaf_kernel
def _add_durations(finish_times: Array, registers: Array, shot_count: int, totals: Totals) -> None:
    for lane in range(0, LANE_COUNT, VECTOR_LANES):
        is_counted = get_lane_indices(np.int32) < shot_count - lane
        duration = broadcast(np.int32(0))
        for qpu in range(len(finish_times)):
            time = load(registers, finish_times[qpu, 0] + lane) + finish_times[qpu, 1]
            time = select(is_counted, time, 0)
            totals.finish_times[qpu] += sum_lanes(convert(time, np.int64))
            duration = max(duration, time)
        totals.scalars[columns.DURATION] += sum_lanes(convert(duration, np.int64))
        _update_maximum(totals, columns.MAX_DURATION, max_lanes(duration))


@leaf_kernel
def simulate_lane_group(
    timeline: Timeline,
    workspace: Workspace,
    shots: tuple[int, int, int],
    masks: Array,
    totals: Totals,
) -> None:
    """Simulate `shots` = (batch key, first shot, shots that count in `totals`).

    Packed sites go to `masks`, uint64 of shape (site_count, 2 * MASK_WORDS), and sparse events are
    appended to the workspace's. An abandoned request sets `ABANDONED` to its index plus 1.
    """
    keep_loops_rolled()
    batch_key, first_shot, shot_count = shots
    registers, process, parameters = workspace.registers, workspace.process, timeline.parameters[0]
    pair_key = derive_key(batch_key, PAIR_STREAMS + first_shot)
    sparse_key = derive_key(batch_key, IDLE_STREAMS + first_shot)
    packed_key = derive_key(batch_key, IDLE_STREAMS + first_shot + 1)
    for address in range(0, len(registers), VECTOR_LANES):
        store(registers, address, 0)
    draw_gaps(process, sparse_key, 0)
    for lane in range(0, LANE_COUNT, VECTOR_LANES):
        store(process.budgets, lane, load(process.gaps, lane))
    draw_count, event_count = LANE_COUNT, totals.scalars[columns.EVENT_COUNT]
    claim_start = hop_start = release_start = idle_start = site_start = 0
    for index, request in enumerate(timeline.requests):
        claims = timeline.claims[claim_start : request.claim_stop]
        stream, site_masks = (derive_key(pair_key, index), shot_count), masks[request.site]
        # The tables are far larger than the cache, and too many for the hardware prefetcher.
        prefetch(timeline.requests, index + 4)
        prefetch(timeline.claims, claim_start + 8)
        prefetch(timeline.hops, hop_start + 4)
        prefetch(timeline.idle_groups, idle_start + 8)
        prefetch(totals.requests, (index + 4) * columns.REQUEST_COLUMN_COUNT)
        prefetch(totals.hops, (hop_start + 4) * columns.HOP_COLUMN_COUNT)
        prefetch(masks, request.site * 2 * MASK_WORDS)
        _wait_for_slots(registers, request, claims)
        if request.hop_stop == hop_start + 1 and parameters.purification_rounds == 0:
            _serve_direct_request(
                timeline, registers, (index, hop_start), stream, site_masks, totals
            )
        else:
            hops = timeline.hops[hop_start : request.hop_stop]
            route = Route(timeline.parameters, hops, workspace.route_slots, workspace.route_streams)
            if not _serve_repeated_request(route, registers, stream, site_masks, (totals, index)):
                totals.scalars[columns.ABANDONED] = index + 1
                return
            flush_counts(route, totals.hops[hop_start : request.hop_stop])
        _consume_pairs(registers, request, claims)
        _trace_times(totals.trace[index], registers, (START, HERALD, request.consume_address), 0)
        for release_index in range(release_start, request.release_stop):
            release, row = timeline.releases[release_index], len(timeline.requests) + release_index
            addresses = (release.start_address, release.start_address, release.stop_address)
            _trace_times(totals.trace[row], registers, addresses, release.offset)
            _release_slot(registers, release, shot_count, totals)
        for group_index in range(idle_start, request.idle_stop):
            group = timeline.idle_groups[group_index]
            sites = timeline.idle_sites[site_start : group.site_stop]
            rates = (
                parameters.relaxation_rates[group.is_comm],
                parameters.dephasing_rates[group.is_comm],
            )
            if group.is_packed:
                means = sample_packed_group(registers, group, rates, sites, packed_key, masks)
                totals.idle_means[group_index, 0], totals.idle_means[group_index, 1] = means
            else:
                position = (sparse_key, first_shot, draw_count, event_count)
                draw_count, event_count = sample_sparse_group(
                    registers, group, rates, sites, process, position
                )
            site_start = group.site_stop
        claim_start, hop_start = request.claim_stop, request.hop_stop
        release_start, idle_start = request.release_stop, request.idle_stop
    totals.scalars[columns.EVENT_COUNT] = event_count
    _add_durations(timeline.finish_times, registers, shot_count, totals)
