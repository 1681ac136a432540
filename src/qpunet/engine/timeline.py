"""Runs a link program (`timeline_format`) for one group of `LANE_COUNT` shots."""

from typing import Any, NamedTuple

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.engine import timeline_format as columns
from qpunet.engine.decoherence import (
    PoissonProcess,
    compute_error_probabilities,
    draw_gaps,
    measure_interval,
    sample_packed_group,
    sample_sparse_group,
    write_error_masks,
)
from qpunet.engine.repeaters import (
    SHOT_STATE,
    STORED_PAIR,
    Route,
    compute_pauli_probabilities,
    deliver_pair,
    draw_sample,
    is_abandoned,
)
from qpunet.engine.simd import (
    VECTOR_LANES,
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
from qpunet.engine.streams import IDLE_STREAMS, PAIR_STREAMS, derive_key, draw_bits, to_exponential
from qpunet.engine.timeline_format import LANE_COUNT, MASK_WORDS, NEVER, Timeline, Totals
from qpunet.jit import inline_kernel, leaf_kernel
from qpunet.spec.batches import INFIDELITY_SCALE

# Scratch registers of the current request, which follow the zero register.
_START, _NEED, _HERALD = LANE_COUNT, 2 * LANE_COUNT, 3 * LANE_COUNT
RESERVED_REGISTER_COUNT = 4


class Workspace(NamedTuple):
    """Scratch space. The last three arrays are those of `Route`."""

    registers: Array
    process: PoissonProcess
    levels: Array
    hop_pairs: Array
    shot_state: Array


def create_workspace(timeline: Timeline, event_capacity: int, max_draw_count: int) -> Workspace:
    """Allocate scratch space. A swapped or purified request stops after `max_draw_count` draws."""
    parameters = timeline.parameters[0]
    shot_state = np.zeros(1, SHOT_STATE)
    shot_state["max_draw_count"] = max_draw_count
    return Workspace(
        allocate_aligned(parameters["register_file_size"], np.int32),
        PoissonProcess(
            allocate_aligned(LANE_COUNT, np.float32),
            allocate_aligned(LANE_COUNT, np.float32),
            allocate_aligned(LANE_COUNT, np.int32),
            np.empty(event_capacity, np.int64),
        ),
        np.zeros(parameters["purification_rounds"], STORED_PAIR),
        np.zeros(len(timeline.finish_times), STORED_PAIR),
        shot_state,
    )


@inline_kernel
def _load_later_time(registers: Array, addresses: Array, offsets: Array, lane: int) -> Vector:
    source = load(registers, addresses[0] + lane) + offsets[0]
    return max(source, load(registers, addresses[1] + lane) + offsets[1])


@inline_kernel
def _wait_for_slots(registers: Array, request: Row, claims: Array) -> None:
    """Compute when the request starts and when both ends have begun its step."""
    for lane in range(0, LANE_COUNT, VECTOR_LANES):
        need = _load_later_time(registers, request.begin_addresses, request.begin_offsets, lane)
        start = _load_later_time(
            registers, request.trigger_addresses, request.trigger_offsets, lane
        )
        store(registers, _NEED + lane, need)
        store(registers, _START + lane, start)
    for claim in claims:
        address = claim.address + claim.rank * LANE_COUNT
        for lane in range(0, LANE_COUNT, VECTOR_LANES):
            start = max(load(registers, _START + lane), load(registers, address + lane))
            store(registers, _START + lane, start)


@inline_kernel
def _keep_earlier(registers: Array, address: int, skip: int, value: Vector) -> Vector:
    """Store the earlier of `value` and the entry `skip` registers on, and return the later."""
    entry = load(registers, address + skip * LANE_COUNT)
    store(registers, address, min(value, entry))
    return max(value, entry)


@inline_kernel
def _insert_into_pool(registers: Array, pool: Row, time: tuple[int, int], skip: int) -> None:
    """Insert the time (address, offset) in sorted position, in place of the first entry if `skip`
    is 1 and of the last if it is 0."""
    first = pool.address
    last = first + (pool.size - 1) * LANE_COUNT
    # Four vectors at a time share the cost of the loop over the pool.
    for lane in range(0, LANE_COUNT, 4 * VECTOR_LANES):
        source = time[0] + lane
        first_value = load(registers, source) + time[1]
        second_value = load(registers, source + VECTOR_LANES) + time[1]
        third_value = load(registers, source + 2 * VECTOR_LANES) + time[1]
        fourth_value = load(registers, source + 3 * VECTOR_LANES) + time[1]
        for address in range(first + lane, last + lane, LANE_COUNT):
            first_value = _keep_earlier(registers, address, skip, first_value)
            second_value = _keep_earlier(registers, address + VECTOR_LANES, skip, second_value)
            third_value = _keep_earlier(registers, address + 2 * VECTOR_LANES, skip, third_value)
            fourth_value = _keep_earlier(registers, address + 3 * VECTOR_LANES, skip, fourth_value)
        store(registers, last + lane, first_value)
        store(registers, last + lane + VECTOR_LANES, second_value)
        store(registers, last + lane + 2 * VECTOR_LANES, third_value)
        store(registers, last + lane + 3 * VECTOR_LANES, fourth_value)


@inline_kernel
def _finish_request(registers: Array, request: Row, claims: Array) -> None:
    """Extend the step at both ends, and return the claimed slots to their pools."""
    consume_address = request.consume_address
    for side in range(2):
        previous_address = request.previous_end_addresses[side]
        previous_offset = request.previous_end_offsets[side]
        end_address, duration = request.end_addresses[side], request.durations[side]
        for lane in range(0, LANE_COUNT, VECTOR_LANES):
            previous = load(registers, previous_address + lane) + previous_offset
            end = max(previous, load(registers, consume_address + lane) + duration)
            store(registers, end_address + lane, end)
    for claim in claims:
        if claim.hold_time < 0:
            _insert_into_pool(registers, claim, (0, NEVER), 1)
        else:
            _insert_into_pool(registers, claim, (int(consume_address), int(claim.hold_time)), 1)


@inline_kernel
def _draw_attempts(bits: Vector, scale: float, ticks: float) -> tuple[Vector, Vector]:
    """Return the geometric number of attempts as float32, and their duration as int32."""
    attempts = convert(convert(to_exponential(bits) * scale, np.int32) + 1, np.float32)
    return attempts, convert(attempts * ticks + 0.5, np.int32)


@inline_kernel
def _round_sum(total: Vector, scale: float) -> int:
    return int(sum_lanes(total) * scale + 0.5)


@inline_kernel
def _serve_direct_request(
    timeline: Timeline,
    registers: Array,
    indices: tuple[int, int],
    stream: tuple[Any, int],
    masks: Array,
    totals: Totals,
) -> None:
    """Herald, expire, age and consume a one-hop pair without purification, in every lane."""
    index, hop_index = indices
    key, shot_count = stream
    request, hop, parameters = (
        timeline.requests[index],
        timeline.hops[hop_index],
        timeline.parameters[0],
    )
    scale, ticks, cutoff = hop.attempt_scale, hop.attempt_ticks, hop.cutoff
    depolarization, site, consume_address = (
        hop.depolarization,
        request.site,
        request.consume_address,
    )
    relaxation_rate = parameters.relaxation_rates[1] * np.float32(2)
    dephasing_rate = parameters.dephasing_rates[1] * np.float32(2)
    zero = broadcast(np.float32(0))
    attempt_total = expired_total = age_total = slot_total = x_total = z_total = zero
    max_infidelity, max_age = zero, broadcast(np.int32(0))
    for lane in range(0, LANE_COUNT, VECTOR_LANES):
        start, need = load(registers, _START + lane), load(registers, _NEED + lane)
        is_counted = get_lane_indices(np.int32) < shot_count - lane
        draw_indices = get_lane_indices(np.uint64) + lane
        bits = draw_bits(key, draw_indices)
        attempts, elapsed = _draw_attempts(bits, scale, ticks)
        herald = start + elapsed
        while pack_mask(cutoff < need - herald):
            is_expired = cutoff < need - herald
            draw_indices += LANE_COUNT
            more_attempts, elapsed = _draw_attempts(draw_bits(key, draw_indices), scale, ticks)
            herald += select(is_expired, max(elapsed + cutoff, 1), 0)
            attempts += select(is_expired, more_attempts, 0)
            expired_total += select(is_expired & is_counted, zero + 1, 0)
        consume = max(herald, need)
        store(registers, consume_address + lane, consume)
        store(registers, _HERALD + lane, herald)
        age = select(is_counted, consume - herald, 0)
        probabilities = compute_error_probabilities(
            convert(age, np.float32), relaxation_rate, dephasing_rate, depolarization
        )
        write_error_masks(masks, site, lane, bits, probabilities)

        x_total += select(is_counted, probabilities[0], 0)
        z_total += select(is_counted, probabilities[1], 0)
        attempt_total += select(is_counted, attempts, 0)
        slot_total += select(is_counted, convert(consume - start, np.float32), 0)
        age_total += convert(age, np.float32)
        max_age = max(max_age, age)
        max_infidelity = max(max_infidelity, probabilities[0] * 2 + probabilities[1])

    x_errors = _round_sum(x_total, INFIDELITY_SCALE)
    totals.requests[index, columns.X_ERRORS] += x_errors
    totals.requests[index, columns.Y_ERRORS] += x_errors
    totals.requests[index, columns.Z_ERRORS] += _round_sum(z_total, INFIDELITY_SCALE)
    totals.requests[index, columns.AGE] += _round_sum(age_total, 1.0)
    totals.requests[index, columns.SLOT_TIME] += _round_sum(slot_total, 1.0)
    totals.hops[hop_index, columns.EBITS] += shot_count
    totals.hops[hop_index, columns.ATTEMPTS] += _round_sum(attempt_total, 1.0)
    totals.hops[hop_index, columns.EXPIRED] += _round_sum(expired_total, 1.0)
    _update_maximum(totals, columns.MAX_AGE, max_lanes(max_age))
    _update_maximum(totals, columns.MAX_INFIDELITY, max_lanes(max_infidelity) * INFIDELITY_SCALE)


@inline_kernel
def _update_maximum(totals: Totals, column: int, value: float) -> None:
    totals.scalars[column] = max(totals.scalars[column], int(value))


@leaf_kernel
def _serve_repeated_request(
    route: Route,
    registers: Array,
    request: Row,
    stream: tuple[Any, int],
    masks: Array,
    totals: tuple[Totals, int],
) -> bool:
    """Deliver a swapped or purified pair in every lane. Returns False if a lane is abandoned."""
    (key, shot_count), (sums, index) = stream, totals
    state, site_masks, row = route.state[0], masks[request.site], sums.requests[index]
    for word in range(2 * MASK_WORDS):
        site_masks[word] = 0
    for lane in range(LANE_COUNT):
        state.key, state.draw_count, state.weight = derive_key(key, lane), 0, lane < shot_count
        start = registers[_START + lane]
        consume, age, pair = deliver_pair(route, int(start), int(registers[_NEED + lane]))
        if is_abandoned(route, consume):
            _update_maximum(sums, columns.MAX_DURATION, consume)
            return False
        registers[request.consume_address + lane] = consume
        registers[_HERALD + lane] = consume - age
        x, z, y = compute_pauli_probabilities(pair)
        uniform = draw_sample(route)[1]
        word, shift = divmod(lane, VECTOR_LANES)
        site_masks[word] |= (uniform < x + y) << shift
        site_masks[MASK_WORDS + word] |= (x <= uniform < x + y + z) << shift
        if state.weight:
            row[columns.X_ERRORS] += int(x * INFIDELITY_SCALE + 0.5)
            row[columns.Z_ERRORS] += int(z * INFIDELITY_SCALE + 0.5)
            row[columns.Y_ERRORS] += int(y * INFIDELITY_SCALE + 0.5)
            row[columns.AGE] += age
            row[columns.SLOT_TIME] += consume - start
            _update_maximum(sums, columns.MAX_AGE, age)
            _update_maximum(sums, columns.MAX_INFIDELITY, (x + y + z) * INFIDELITY_SCALE)
    return True


@inline_kernel
def _release_slot(registers: Array, release: Row, shot_count: int, totals: Totals) -> None:
    total, maximum = broadcast(np.float32(0)), broadcast(np.int32(0))
    for lane in range(0, LANE_COUNT, VECTOR_LANES):
        is_counted = get_lane_indices(np.int32) < shot_count - lane
        hold_time = select(is_counted, measure_interval(registers, release, lane), 0)
        total += convert(hold_time, np.float32)
        maximum = max(maximum, hold_time)
    totals.hold_times[release.qpu] += _round_sum(total, 1.0)
    _update_maximum(totals, columns.MAX_HOLD, max_lanes(maximum))
    time = (int(release.stop_address), int(release.offset))
    _insert_into_pool(registers, release, time, 0)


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
    for lane in range(shot_count):
        duration = 0
        for qpu in range(len(finish_times)):
            time = registers[finish_times[qpu, 0] + lane] + finish_times[qpu, 1]
            totals.finish_times[qpu] += time
            duration = max(duration, time)
        totals.scalars[columns.DURATION] += duration
        _update_maximum(totals, columns.MAX_DURATION, duration)


@leaf_kernel
def simulate_lane_group(
    timeline: Timeline,
    workspace: Workspace,
    shots: tuple[int, int, int],
    masks: Array,
    totals: Totals,
) -> None:
    """Simulate `shots` = (batch key, first shot, shots that count in `totals`).

    Packed sites go to `masks`, uint16 of shape (site_count, 2 * MASK_WORDS), and sparse events are
    appended to the workspace's. An abandoned request sets `ABANDONED` to its index plus 1.
    """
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
        stream = (derive_key(pair_key, index), shot_count)
        _wait_for_slots(registers, request, claims)
        if request.hop_stop == hop_start + 1 and parameters.purification_rounds == 0:
            _serve_direct_request(timeline, registers, (index, hop_start), stream, masks, totals)
        else:
            route = Route(
                timeline.parameters,
                timeline.hops[hop_start : request.hop_stop],
                totals.hops[hop_start : request.hop_stop],
                workspace.levels,
                workspace.hop_pairs,
                workspace.shot_state,
            )
            if not _serve_repeated_request(
                route, registers, request, stream, masks, (totals, index)
            ):
                totals.scalars[columns.ABANDONED] = index + 1
                return
        _finish_request(registers, request, claims)
        _trace_times(totals.trace[index], registers, (_START, _HERALD, request.consume_address), 0)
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
