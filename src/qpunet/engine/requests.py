"""Serves one request of a link program in every lane."""

from typing import Any, NamedTuple

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.engine import stored_pairs
from qpunet.engine import timeline_format as columns
from qpunet.engine.clock_window import get_max_time, widen_time
from qpunet.engine.heralding import count_attempts, herald_pairs, to_ticks
from qpunet.engine.link_totals import ATTEMPT_SUM, add_to_row, get_link_row
from qpunet.engine.pools import Claims, record_claims, wait_for_own_slots
from qpunet.engine.repeaters import Route, create_route
from qpunet.engine.stored_pairs import START, PairScratch
from qpunet.engine.streams import derive_key, fill_exponentials
from qpunet.engine.timeline_format import HERALD, LANE_COUNT, READY, Timeline, TimelineTotals
from qpunet.kernels.jit import inline_kernel
from qpunet.kernels.simd import Vector, allocate_aligned, convert, get_rows, load, pack_mask, store

DRAW_BLOCK = 16
"""The requests whose first draws are made together."""


class _Claim(NamedTuple):
    address: int
    size: int
    hold_time: int
    rank: int
    depth: int


class Workspace(NamedTuple):
    """Scratch space.

    Attributes:
        bases: see `clock_window`.
        draws: float32, the first exponential samples of `DRAW_BLOCK` requests.
        first_draws: float32, empty or the same number of rows for each request, which replace the
            stream's exponential samples for its first elementary pairs.
        samplers: a `SAMPLER` row for each configuration.
        route: a `Route` without hops.
    """

    registers: Array
    bases: Array
    draws: Array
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


@inline_kernel
def _draw_duration(workspace: Workspace, hop: Row, index: int) -> Vector:
    """Return how long the attempts of direct request `index` take, and count them."""
    attempts = count_attempts(hop, load(workspace.draws, (index & DRAW_BLOCK - 1) * LANE_COUNT))
    add_to_row(workspace.pairs.sums, get_link_row(hop.link, ATTEMPT_SUM), attempts)
    return convert(to_ticks(hop, attempts, workspace.bases.dtype), workspace.registers.dtype)


@inline_kernel
def _unroll_claim(claim: Row) -> _Claim:
    return _Claim(
        claim.address, columns.PLAIN_SIZE, max(claim.hold_time, 0), 0, columns.PLAIN_DEPTH
    )


@inline_kernel
def serve_plain_request(
    timeline: Timeline, workspace: Workspace, claims: Array, index: int, ready: Vector
) -> tuple[Vector, Vector, Vector]:
    """Return the times of `TimelineTotals.trace`."""
    hop = timeline.hops[np.uint64(timeline.requests[np.uint64(index)].hop_start)]
    duration = _draw_duration(workspace, hop, index)
    unrolled = (_unroll_claim(claims[0]), _unroll_claim(claims[1]))
    ticks = (timeline.parameters[0].protocol_time, hop.attempt_time)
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
    duration = _draw_duration(workspace, hop, index)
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
    draws = get_rows(workspace.draws, (index & DRAW_BLOCK - 1) * LANE_COUNT, LANE_COUNT)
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
