"""Serves one request of a link program in every lane."""

from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.engine import stored_pairs
from qpunet.simulation.engine import timeline_format as columns
from qpunet.simulation.engine.analyzers import (
    count_route_analyzers,
    find_attempt_windows,
    free_analyzer,
    free_route_analyzers,
    record_consumption,
    take_analyzer,
    take_route_analyzers,
    update_recall,
    wait_for_configuration,
)
from qpunet.simulation.engine.attempt_log import record_attempts
from qpunet.simulation.engine.heralding import (
    count_attempts,
    find_herald,
    limit_attempts,
    reserve_slots,
    run_attempts,
    subtract_attempts,
    to_ticks,
)
from qpunet.simulation.engine.link_totals import ATTEMPT_SUM, add_to_row, get_link_row
from qpunet.simulation.engine.pools import (
    Claims,
    UnrolledClaim,
    get_max_time,
    record_claims,
    record_end,
    unroll_claim,
    wait_for_own_slots,
)
from qpunet.simulation.engine.repeaters import Route, create_route
from qpunet.simulation.engine.stored_pairs import BORROW_START, BORROW_STOP, START, PairScratch
from qpunet.simulation.engine.streams import derive_key, fill_exponentials
from qpunet.simulation.engine.timeline_format import (
    HERALD,
    LANE_COUNT,
    READY,
    Timeline,
    TimelineTotals,
)
from qpunet.simulation.kernels.hints import keep_code_compact, keep_loops_rolled
from qpunet.simulation.kernels.jit import inline_int64_kernel, inline_kernel, leaf_kernel
from qpunet.simulation.kernels.simd import (
    REGISTER_LANES,
    Vector,
    allocate_aligned,
    floor,
    get_rows,
    load,
    load_registers,
    pack_mask,
    select,
    store,
)
from qpunet.support.arrays import Array, Row

DRAW_BLOCK = 16
"""The requests whose first draws are made together."""


class Workspace(NamedTuple):
    """Scratch space.

    Attributes:
        waits: two `INPUT` rows for each wait of the current segment.
        draws: float32, the first exponential samples of `DRAW_BLOCK` requests.
        first_draws: float32, empty or the same number of rows for each request, which replace the
            stream's exponential samples for its first elementary pairs.
        samplers: a `SAMPLER` row for each configuration.
        route: a `Route` without hops.
        late_masks: uint64, by request: the lanes in which it gave up on the pair that is consumed.
    """

    registers: Array
    waits: Array
    draws: Array
    first_draws: Array
    samplers: Array
    pairs: PairScratch
    route: Route
    late_masks: Array


def create_workspace(
    timeline: Timeline, samplers: Array, max_draw_count: int, log: Array
) -> Workspace:
    """Allocate scratch space, with the `row` of an `AttemptLog`.

    A swapped or purified request stops after `max_draw_count` draws.
    """
    size, time_type = timeline.parameters[0]["register_file_size"], columns.get_time_type(timeline)
    return Workspace(
        allocate_aligned(size, time_type),
        np.empty(2 * columns.bound_wait_count(timeline), timeline.inputs.dtype),
        allocate_aligned(DRAW_BLOCK * LANE_COUNT, np.float32),
        np.empty(0, np.float32),
        samplers,
        stored_pairs.create_pair_scratch(timeline, log),
        create_route(timeline, max_draw_count, log),
        np.zeros(len(timeline.requests), np.uint64),
    )


@inline_kernel
def prepare_draws(timeline: Timeline, workspace: Workspace, stream: tuple[Any, int]) -> None:
    """Draw for the block of requests that starts with `stream` = (key, request)."""
    (key, index), first_draws, request_count = stream, workspace.first_draws, len(timeline.requests)
    count = min(request_count - index, DRAW_BLOCK)
    if len(first_draws) == 0:
        fill_exponentials(workspace.draws[: count * LANE_COUNT], key, index)
    else:
        stride = len(first_draws) // request_count
        for row in range(count):
            store(workspace.draws, row * LANE_COUNT, load(first_draws, (index + row) * stride))


@inline_kernel
def _draw_attempts(workspace: Workspace, hop: Row, index: int) -> Vector:
    """Return the attempts for the first pair of direct request `index`, and count them."""
    attempts = count_attempts(hop, load(workspace.draws, (index & DRAW_BLOCK - 1) * LANE_COUNT))
    attempts = limit_attempts(hop, attempts, get_rows(workspace.late_masks, index, 1))
    add_to_row(workspace.pairs.sums, get_link_row(hop.link, ATTEMPT_SUM), floor(attempts))
    return attempts


@inline_kernel
def _is_usual(claim: Row) -> bool:
    return bool(claim.size == columns.USUAL_SIZE and claim.depth == columns.USUAL_DEPTH)


@inline_kernel
def _unroll_claim(claim: Row) -> UnrolledClaim:
    return unroll_claim(claim, claim.rank, claim.borrow_rank)


@inline_kernel
def _store_direct_pair(
    workspace: Workspace,
    claims: Array,
    hop: Row,
    preparation_time: int,
    stream: tuple[Any, int],
    times: tuple[Any, Any],
) -> Vector:
    """Return the herald of the pair that is consumed, given `times` = (ready, first herald)."""
    (ready, herald), scratch = times, workspace.pairs
    if not pack_mask(herald < ready):
        return herald
    store(scratch.times, READY, ready)
    store(scratch.times, HERALD, herald)
    pools, late_mask = (workspace.registers, claims), get_rows(workspace.late_masks, stream[1], 1)
    stored_pairs.store_direct_pair(
        scratch, workspace.samplers, pools, hop, preparation_time, stream, late_mask
    )
    return load(scratch.times, HERALD)


@leaf_kernel
def _log_plain_attempts(log: Row, hop: Row, times: Array, draws: Array) -> None:
    """Log the attempts before a borrower yielded, and the remaining ones."""
    keep_code_compact()
    attempts, start = load(draws, 0), load(times, BORROW_START)
    remainder = subtract_attempts(hop, attempts, load(times, BORROW_STOP) - start)
    first_end = start + to_ticks(hop, attempts - remainder, times.dtype)
    record_attempts(log, hop, first_end, attempts - remainder, times.dtype)
    cut_time = to_ticks(hop, remainder - floor(remainder), times.dtype)
    record_attempts(log, hop, load(times, HERALD) - cut_time, floor(remainder), times.dtype)


@inline_kernel
def _herald_plain_pair(
    timeline: Timeline, workspace: Workspace, claims: Claims, index: int
) -> None:
    """Work on `REGISTER_LANES` at a time, whose values fit the processor's registers.

    A request that prefetches leaves its start in the register `HERALD`, and records no claims.
    """
    keep_loops_rolled()
    registers = workspace.registers
    request, times = timeline.requests[np.uint64(index)], workspace.pairs.times
    hop, notice = timeline.hops[np.uint64(request.hop_start)], timeline.parameters[0].notice
    is_early, is_logged = request.trigger_address != READY, workspace.pairs.log[0].capacity > 0
    draws = get_rows(workspace.draws, (index & DRAW_BLOCK - 1) * LANE_COUNT, LANE_COUNT)
    store(draws, 0, _draw_attempts(workspace, hop, index))
    is_switched = hop.analyzer_count > 0
    for lane in range(0, LANE_COUNT, REGISTER_LANES):
        lanes = get_rows(registers, lane, 0)
        attempts, ready = load_registers(draws, lane), load_registers(lanes, READY)
        trigger = ready
        if is_early:
            trigger = min(
                load_registers(lanes, request.trigger_address) + request.trigger_offset, ready
            )
        start, stop, own_time = reserve_slots(lanes, claims, trigger, ready, notice)
        duration, claim_start = to_ticks(hop, attempts, lanes.dtype), start
        if is_switched:
            start = wait_for_configuration(lanes, hop, 0, start)
            own_time = max(own_time, start)
        herald = find_herald(hop, attempts, (start, stop, own_time), lanes.dtype)
        store(times, START + lane, herald - duration)
        store(times, HERALD + lane, herald)
        if is_logged:
            store(times, BORROW_START + lane, start)
            store(times, BORROW_STOP + lane, select(start + duration > stop, stop, start))
        if is_early:
            store(lanes, HERALD, claim_start)
        else:
            record_claims(lanes, claims, claim_start, herald)
    if is_logged:
        _log_plain_attempts(workspace.pairs.log[0], hop, times, draws)


@inline_kernel
def serve_plain_request(
    timeline: Timeline, workspace: Workspace, claims: Array, stream: tuple[Any, int]
) -> None:
    """Like `serve_request`, for a direct request without attempt slots, permits or recalls."""
    registers, request = workspace.registers, timeline.requests[np.uint64(stream[1])]
    hop, times = timeline.hops[np.uint64(request.hop_start)], workspace.pairs.times
    if hop.analyzer_count:
        take_analyzer(registers, hop, 0)
    if len(claims) == 2 and _is_usual(claims[0]) and _is_usual(claims[1]):
        unrolled = (_unroll_claim(claims[0]), _unroll_claim(claims[1]))
        _herald_plain_pair(timeline, workspace, unrolled, stream[1])
    else:
        _herald_plain_pair(timeline, workspace, claims, stream[1])
    if hop.analyzer_count:
        free_analyzer(registers, hop, load(times, HERALD))
    if request.trigger_address != READY:
        start, ready = load(registers, HERALD), load(registers, READY)
        times_now = (ready, load(times, HERALD))
        herald = _store_direct_pair(
            workspace, get_rows(claims, 0, 0), hop, request.preparation_time, stream, times_now
        )
        store(registers, request.herald_address, herald)
        record_claims(registers, claims, start, max(herald, ready))


@inline_int64_kernel
def _get_claim_rows(request: Row, kind: int) -> slice:
    return slice(request.claim_stops[kind - 1] if kind else 0, request.claim_stops[kind])


@inline_kernel
def _record_attempt_claims(registers: Array, claims: Array, start: Vector, end: Vector) -> None:
    for claim in claims:
        if claim.hold_time >= 0:
            record_claims(registers, (claim,), start, end)


@inline_kernel
def _herald_direct_pair(
    timeline: Timeline,
    workspace: Workspace,
    claims: Array,
    stream: tuple[Any, int],
    trigger: Vector,
) -> tuple[Vector, Vector, Vector]:
    """Return when the request takes its qubits, its traced start, and its heralding time."""
    registers, request = workspace.registers, timeline.requests[np.uint64(stream[1])]
    hop, ready = timeline.hops[np.uint64(request.hop_start)], load(registers, READY)
    comm_claims, notice = (
        claims[_get_claim_rows(request, columns.COMM_POOL)],
        timeline.parameters[0].notice,
    )
    start, stop, own_time = reserve_slots(registers, comm_claims, trigger, ready, notice)
    claims = claims[_get_claim_rows(request, columns.ATTEMPT_POOL)]
    attempts = remainder = _draw_attempts(workspace, hop, stream[1])
    max_time, log = get_max_time(registers, start), workspace.pairs.log[0]
    begin, recall, resumption, first_herald = start, max_time, start, start
    if hop.analyzer_count:
        take_analyzer(registers, hop, 0)
        begin, recall, resumption = find_attempt_windows(registers, hop, start)
    while pack_mask(remainder > 0):
        is_active, end = remainder > 0, min(stop, recall)
        time, remainder = run_attempts(registers, claims, hop, (begin, end), remainder, log)
        begin = max(begin, select(stop == end, own_time, resumption))
        stop, recall = select(stop == end, max_time, stop), select(stop == end, recall, max_time)
        first_herald = select(is_active, time, first_herald)
    if hop.can_recall:
        update_recall(registers, hop, first_herald, ready, request.preparation_time)
    herald = _store_direct_pair(
        workspace, claims, hop, request.preparation_time, stream, (ready, first_herald)
    )
    _record_attempt_claims(registers, claims, start, first_herald)
    # An age that exceeds the cutoff only by rounding moves the herald without an expiry.
    is_expired = herald - first_herald > hop.purification_time
    if pack_mask(is_expired):
        expiry, end = select(is_expired, first_herald + hop.cutoff, 0), max(herald, ready)
        _record_attempt_claims(registers, claims, expiry, select(is_expired, end, 0))
    if hop.can_recall:
        record_consumption(registers, hop, max(herald, ready))
    if hop.analyzer_count:
        free_analyzer(registers, hop, first_herald)
    return start, first_herald - to_ticks(hop, attempts, registers.dtype), herald


@inline_kernel
def _herald_repeated_pair(
    timeline: Timeline,
    workspace: Workspace,
    stream: tuple[Any, int],
    start: Vector,
    totals: TimelineTotals,
    shot_count: int,
) -> Vector:
    """Return the heralding time, unless `totals` says that the request was abandoned."""
    (key, index), registers, times = stream, workspace.registers, workspace.pairs.times
    request = timeline.requests[np.uint64(index)]
    store(times, START, start)
    store(times, READY, load(registers, READY))
    draws = get_rows(workspace.draws, (index & DRAW_BLOCK - 1) * LANE_COUNT, LANE_COUNT)
    if len(workspace.first_draws):
        stride = len(workspace.first_draws) // len(timeline.requests)
        draws = get_rows(workspace.first_draws, index * stride, stride)
    state, slots, integers, _, pair_counts, _ = workspace.route
    hops = timeline.hops[request.hop_start : request.hop_stop]
    route = Route(state, slots, integers, draws, pair_counts, hops)
    state[0].key, state[0].draw_count = derive_key(key, -1 - index), 0
    state[0].hop_start, state[0].preparation_time = request.hop_start, request.preparation_time
    if not stored_pairs.deliver_repeated_pair(
        route, times, index, workspace.samplers, totals, shot_count
    ):
        totals.scalars[columns.ABANDONED] = index + 1
    workspace.late_masks[index] = state[0].late_mask
    return load(times, HERALD)


@leaf_kernel
def serve_request(
    timeline: Timeline,
    workspace: Workspace,
    step: tuple[bool, Array],
    stream: tuple[Any, int],
    totals: TimelineTotals,
    shot_count: int,
) -> None:
    """Serve the request of `step` = (whether it is direct, claims) and `stream` = (key, request).

    It reads the register `READY`, and writes `START` and `HERALD` of `workspace.pairs.times`.
    """
    keep_code_compact()
    (is_direct, claims), registers = step, workspace.registers
    request, ready = timeline.requests[np.uint64(stream[1])], load(registers, READY)
    comm_claims = claims[_get_claim_rows(request, columns.COMM_POOL)]
    route_claims = claims[_get_claim_rows(request, columns.ROUTE_POOL)]
    permits = claims[_get_claim_rows(request, columns.PREFETCH_POOL)]
    trigger = load(registers, request.trigger_address) + request.trigger_offset
    trigger = min(wait_for_own_slots(registers, permits, trigger), ready)
    if is_direct:
        start, attempt_start, herald = _herald_direct_pair(
            timeline, workspace, claims, stream, trigger
        )
    else:
        start = wait_for_own_slots(registers, comm_claims, trigger)
        hops = timeline.hops[request.hop_start : request.hop_stop]
        is_switched = count_route_analyzers(hops) > 0
        attempt_start = take_route_analyzers(registers, hops, start) if is_switched else start
        attempt_start = wait_for_own_slots(registers, route_claims, attempt_start)
        herald = _herald_repeated_pair(
            timeline, workspace, stream, attempt_start, totals, shot_count
        )
        if is_switched:
            free_route_analyzers(registers, hops, herald, ready)
        attempt_claims = claims[_get_claim_rows(request, columns.ATTEMPT_POOL)]
        record_claims(registers, attempt_claims, attempt_start, max(herald, ready))
    record_claims(registers, comm_claims, start, max(herald, ready))
    for claim in route_claims:
        record_end(registers, claim, max(herald, ready))
    for claim in permits:
        record_end(registers, claim, ready)
    store(registers, request.herald_address, herald)
    store(workspace.pairs.times, START, attempt_start)
    store(workspace.pairs.times, HERALD, herald)
