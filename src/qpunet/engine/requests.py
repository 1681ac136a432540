"""Serves one request of a link program in every lane."""

from typing import Any, NamedTuple

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.engine import stored_pairs
from qpunet.engine import timeline_format as columns
from qpunet.engine.clock_window import get_max_time, widen_time
from qpunet.engine.heralding import count_attempts, herald_pairs, to_ticks
from qpunet.engine.link_totals import LANE_WEIGHTS, get_first_attempt_address
from qpunet.engine.pools import Claims, record_claims, wait_for_own_slots
from qpunet.engine.repeaters import Route, create_route
from qpunet.engine.stored_pairs import START, PairScratch
from qpunet.engine.streams import derive_key, fill_exponentials
from qpunet.engine.timeline_format import HERALD, LANE_COUNT, READY, Timeline, TimelineTotals
from qpunet.kernels.intrinsics import Pointer, get_pointers
from qpunet.kernels.jit import inline_kernel, leaf_kernel
from qpunet.kernels.simd import (
    SHORT_LANES,
    Vector,
    allocate_aligned,
    convert,
    get_rows,
    load,
    load_short,
    multiply_add,
    pack_mask,
    store,
)

DRAW_BLOCK = 16
"""The requests whose first draws are made together."""


class _Claim(NamedTuple):
    address: int
    hold_time: int
    rank: int


class _Hop(NamedTuple):
    attempt_scale: float
    attempt_ticks: float


class Workspace(NamedTuple):
    """Scratch space.

    Attributes:
        bases: see `clock_window`.
        draws: float32, the first exponential samples of `DRAW_BLOCK` requests.
        durations: how long the attempts of those requests take, if they are direct.
        first_draws: float32, empty or the same number of rows for each request, which replace the
            stream's exponential samples for its first elementary pairs.
        samplers: a `SAMPLER` row for each configuration.
        route: a `Route` without hops.
    """

    registers: Array
    bases: Array
    draws: Array
    durations: Array
    first_draws: Array
    samplers: Array
    pairs: PairScratch
    route: Route


def create_workspace(
    timeline: Timeline, register_type: type, samplers: Array, max_draw_count: int
) -> Workspace:
    """Allocate scratch space.

    A swapped or purified request stops after `max_draw_count` draws.
    """
    return Workspace(
        allocate_aligned(timeline.parameters[0]["register_file_size"], register_type),
        allocate_aligned(LANE_COUNT, columns.get_time_type(timeline)),
        allocate_aligned(DRAW_BLOCK * LANE_COUNT, np.float32),
        allocate_aligned(DRAW_BLOCK * LANE_COUNT, register_type),
        np.empty(0, np.float32),
        samplers,
        stored_pairs.create_pair_scratch(timeline),
        create_route(timeline, max_draw_count),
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
    _convert_draws(
        get_pointers(timeline.requests[index:]),
        get_pointers(timeline.hops),
        (count, timeline.parameters[0].link_count),
        get_pointers(workspace.draws),
        (get_pointers(workspace.durations), get_pointers(workspace.pairs.sums)),
        (workspace.bases.dtype, workspace.registers.dtype),
    )


@leaf_kernel
def _convert_draws(
    requests: Pointer,
    hops: Pointer,
    counts: tuple[int, int],
    draws: Pointer,
    outputs: tuple[Pointer, Pointer],
    types: tuple[Any, Any],
) -> None:
    """Write the duration of each direct request of a block, and add up its attempts.

    Args:
        counts: of the block's requests, and of the links.
        outputs: the durations and the lane sums.
        types: of times and of registers.
    """
    (durations, sums), (request_count, link_count) = outputs, counts
    for index in range(request_count):
        if requests[index].hop_start >= link_count:
            continue
        row = hops[requests[index].hop_start]
        hop = _Hop(row.attempt_scale, row.attempt_ticks)
        address = get_first_attempt_address(row.link, link_count)
        total = load_short(sums, address)
        for lane in range(0, LANE_COUNT, SHORT_LANES):
            attempts = count_attempts(hop, load_short(draws, index * LANE_COUNT + lane))
            total = multiply_add(
                attempts, load_short(sums, LANE_WEIGHTS * LANE_COUNT + lane), total
            )
            duration = convert(to_ticks(hop, attempts, types[0]), types[1])
            store(durations, index * LANE_COUNT + lane, duration)
        store(sums, address, total)


@inline_kernel
def _get_draw_address(index: int) -> int:
    return (index & DRAW_BLOCK - 1) * LANE_COUNT


@inline_kernel
def _unroll_claim(claim: Row) -> _Claim:
    return _Claim(claim.address, max(claim.hold_time, 0), 0)


@inline_kernel
def serve_plain_request(
    timeline: Timeline, workspace: Workspace, claims: Array, index: int, ready: Vector
) -> tuple[Vector, Vector, Vector]:
    """Return the times of `TimelineTotals.trace`."""
    hop = timeline.hops[np.uint64(timeline.requests[np.uint64(index)].hop_start)]
    unrolled = (_unroll_claim(claims[0]), _unroll_claim(claims[1]))
    ticks = (timeline.parameters[0].protocol_time, hop.attempt_time)
    duration = load(workspace.durations, _get_draw_address(index))
    start, herald = herald_pairs(workspace.registers, unrolled, (ready, ready, duration), ticks)
    record_claims(workspace.registers, unrolled, start, herald)
    return herald - duration, herald, herald


@inline_kernel
def _herald_direct_pair(
    timeline: Timeline,
    workspace: Workspace,
    claims: Claims,
    stream: tuple[Any, int],
    trigger: Vector,
) -> tuple[Vector, Vector, Vector]:
    """Return when the request takes its slots, its traced start, and its heralding time."""
    (key, index), registers, times = stream, workspace.registers, workspace.pairs.times
    request = timeline.requests[np.uint64(index)]
    hop, ready = timeline.hops[np.uint64(request.hop_start)], load(registers, request.ready_address)
    duration = load(workspace.durations, _get_draw_address(index))
    ticks = (timeline.parameters[0].protocol_time, hop.attempt_time)
    start, herald = herald_pairs(registers, claims, (trigger, ready, duration), ticks)
    if not pack_mask(herald < ready):
        return start, herald - duration, herald
    store(times, READY, widen_time(workspace.bases, ready))
    store(times, HERALD, widen_time(workspace.bases, herald))
    stored_pairs.store_direct_pair(
        workspace.pairs, workspace.samplers, hop, index, derive_key(key, -1 - index)
    )
    return (
        start,
        herald - duration,
        convert(load(times, HERALD) - load(workspace.bases, 0), registers.dtype),
    )


@inline_kernel
def _herald_repeated_pair(
    timeline: Timeline,
    workspace: Workspace,
    stream: tuple[Any, int],
    start: Vector,
    totals: TimelineTotals,
    shot_count: int,
) -> Vector:
    """Return the heralding time, or `get_max_time` after a failure that `totals` names."""
    (key, index), registers, times = stream, workspace.registers, workspace.pairs.times
    request = timeline.requests[np.uint64(index)]
    store(times, START, widen_time(workspace.bases, start))
    store(times, READY, widen_time(workspace.bases, load(registers, request.ready_address)))
    draws = get_rows(workspace.draws, _get_draw_address(index), LANE_COUNT)
    if len(workspace.first_draws):
        stride = len(workspace.first_draws) // len(timeline.requests)
        draws = get_rows(workspace.first_draws, index * stride, stride)
    state, slots, integers, _, pair_counts, _ = workspace.route
    hops = timeline.hops[request.hop_start : request.hop_stop]
    route = Route(state, slots, integers, draws, pair_counts, hops)
    state[0].key, state[0].draw_count = derive_key(key, -1 - index), 0
    if not stored_pairs.deliver_repeated_pair(
        route, times, index, workspace.samplers, totals, shot_count
    ):
        totals.scalars[columns.ABANDONED] = index + 1
    elif pack_mask(
        load(times, HERALD) - load(workspace.bases, 0)
        >= np.iinfo(registers.dtype).max - timeline.parameters[0].max_offset
    ):
        totals.scalars[columns.OUT_OF_WINDOW] = 1
    else:
        return convert(load(times, HERALD) - load(workspace.bases, 0), registers.dtype)
    return get_max_time(registers)


@inline_kernel
def _consume_pair(
    registers: Array, request: Row, claims: Claims, start: Vector, herald: Vector
) -> Vector:
    """Return when the request's pair is consumed, and record its times."""
    consume = max(herald, load(registers, request.ready_address))
    store(registers, request.herald_address, herald)
    record_claims(registers, claims, start, consume)
    return consume


@inline_kernel
def serve_request(
    timeline: Timeline,
    workspace: Workspace,
    step: tuple[int, Array],
    stream: tuple[Any, int],
    totals: TimelineTotals,
    shot_count: int,
) -> tuple[Vector, Vector, Vector]:
    """Serve the request of `step` = (kind, claims) and `stream` = (key, request).

    Returns the times of `TimelineTotals.trace`.
    """
    (kind, claims), registers = step, workspace.registers
    request = timeline.requests[np.uint64(stream[1])]
    trigger = load(registers, request.trigger_address) + request.trigger_offset
    if kind == columns.EARLY_PLAIN_REQUEST:
        unrolled = (_unroll_claim(claims[0]), _unroll_claim(claims[1]))
        start, traced_start, herald = _herald_direct_pair(
            timeline, workspace, unrolled, stream, trigger
        )
        return traced_start, herald, _consume_pair(registers, request, unrolled, start, herald)
    if kind == columns.DIRECT_REQUEST:
        start, traced_start, herald = _herald_direct_pair(
            timeline, workspace, claims, stream, trigger
        )
    else:
        start = traced_start = wait_for_own_slots(registers, claims, trigger)
        herald = _herald_repeated_pair(timeline, workspace, stream, start, totals, shot_count)
    return traced_start, herald, _consume_pair(registers, request, claims, start, herald)
