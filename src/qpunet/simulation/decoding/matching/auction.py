"""Matches most of the remaining vertices by an auction, which needs no tree and few branches.

In each round, every unmatched vertex bids for the candidate that it would meet first. If that one
is matched, the bidder grows on until it would meet a second candidate. The target shrinks by as
much, and its previous mate bids in the next round. The invariants of the state module hold after
every bid, so the auction may stop at any time. It cannot resolve an odd cycle.

The bids of a block are computed before any is applied, so that their latencies overlap. Its bidders
have the rate OUTER until then, and each leaves another bidder half of the slack between them.
"""

from typing import Any

import numpy as np

from qpunet.simulation.decoding.matching.events import load_candidates
from qpunet.simulation.decoding.matching.neighborhoods import (
    extend_reach,
    get_boundary_path,
    prefetch_extension,
)
from qpunet.simulation.decoding.matching.state import (
    BIDDER_COUNT,
    BOUNDARY,
    LIST_CAPACITY,
    LOW_HALF,
    NEUTRAL,
    OUTER,
    UNMATCHED,
    State,
    get_length,
    get_radius,
    get_rate,
    set_growth,
)
from qpunet.simulation.kernels.hints import keep_code_compact, keep_loops_rolled
from qpunet.simulation.kernels.intrinsics import hide_value, select_value
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel
from qpunet.simulation.kernels.lanes import find_row_minima, get_line_indices, min_lanes
from qpunet.simulation.kernels.simd import (
    LINE_LANES,
    Vector,
    broadcast_line,
    prefetch,
    select,
    store,
)
from qpunet.support.arrays import Array

_ROUND_COUNT = 5
_MAX_LEVEL = 3
"""A bidder extends its reach up to this level, which all tables have. Radii thus fit in 12 bits."""

# A key is the radius at which a bidder meets a candidate, then the candidate's index in its list.
# Rows have 16-bit offsets, which bounds the index.
_INDEX_BITS = 17
_NO_INDEX = (1 << _INDEX_BITS) - 1


@inline_int64_kernel
def _select_bidders(state: State, roots: Array, start: int, stop: int) -> int:
    """Make the unmatched ones of `roots[start:stop]` the bidders, and return their number."""
    keep_loops_rolled()
    count = 0
    for position in range(start, stop):
        root = state.bids.bidders[count] = roots[position]
        prefetch(state.candidates, root * LIST_CAPACITY)
        is_unmatched = state.matches[root].target == UNMATCHED
        set_growth(state, root, get_radius(state, root), NEUTRAL + is_unmatched * OUTER)
        count += is_unmatched
    return count


@inline_int64_kernel
def _load_keys(state: State, root: int, offset: int, limit: int) -> Vector:
    """Return the keys of a cache line of the candidates of `root`, at most `limit`."""
    span, lanes = state.lists[root], get_line_indices(np.int32) + offset
    radii, growths, _ = load_candidates(state, span.start + offset)
    radii = select(growths & OUTER + 1 == 0, radii, radii + get_radius(state, root) >> 1)
    return select(lanes < span.stop - span.start, min(radii << _INDEX_BITS | lanes, limit), limit)


@int64_kernel
def _compute_bids(state: State, bidder_count: int) -> None:
    """Find the two least keys of each bidder. That of its maximum radius has `_NO_INDEX`."""
    keep_code_compact()
    bids = state.bids
    for index in range(bidder_count):
        root = bids.bidders[index]
        span = state.lists[root]
        size, limit = span.stop - span.start, (span.max_radius + 1 << _INDEX_BITS) - 1
        keys = _load_keys(state, root, 0, limit)
        if size > LINE_LANES:
            seconds, offset = broadcast_line(np.int32(limit)), LINE_LANES
            while offset < size:
                next_keys = _load_keys(state, root, offset, limit)
                keys, seconds = min(keys, next_keys), min(seconds, max(keys, next_keys))
                offset = hide_value(offset + LINE_LANES)
            keys = select(keys == min_lanes(keys), keys, min(keys, min_lanes(seconds)))
        store(bids.keys, index * LINE_LANES, keys)
    for index in range(0, bidder_count, LINE_LANES):
        firsts, seconds = find_row_minima(bids.keys, index * LINE_LANES)
        store(bids.first_keys, index, firsts)
        store(bids.second_keys, index, seconds)


@int64_kernel
def _apply_bids(
    state: State, bidder_count: int, roots: Array, root_count: int, stopped_count: int
) -> tuple[int, int]:
    """Apply the bids in order, and return the new `root_count` and `stopped_count`.

    Vertices that stay or become unmatched are appended to `roots`. Bidders that arrive at their
    maximum radius are also appended to `state.members`.
    """
    keep_code_compact()
    matches, bids = state.matches, state.bids
    for index in range(bidder_count):
        root, key = bids.bidders[index], bids.first_keys[index]
        if get_rate(state, root) != OUTER:  # An earlier bid has matched it.
            continue
        roots[root_count] = root
        if key & _NO_INDEX == _NO_INDEX:
            set_growth(state, root, key >> _INDEX_BITS, NEUTRAL)
            state.members[stopped_count] = root
            root_count, stopped_count = root_count + 1, stopped_count + 1
            continue
        candidate = state.candidates[state.lists[root].start + (key & _NO_INDEX)]
        target, path = candidate & LOW_HALF, candidate >> 32
        mate, target_radius = matches[target].target, get_radius(state, target)
        radius = get_length(path) - target_radius
        slack = (bids.second_keys[index] >> _INDEX_BITS) - radius
        if slack < 0:  # The target has shrunk, or has not grown by its half.
            set_growth(state, root, key >> _INDEX_BITS, NEUTRAL)
            root_count += 1
            continue
        step = select_value(mate < 0, 0, min(slack, target_radius))
        displaced = roots[root_count] = select_value(mate < 0, root, mate)
        root_count += mate >= 0
        matches[displaced].target = UNMATCHED
        matches[root].target, matches[root].path = target, path
        matches[target].target, matches[target].path = root, path
        set_growth(state, root, radius + step, NEUTRAL)
        set_growth(state, target, target_radius - step, NEUTRAL)
    return root_count, stopped_count


@int64_kernel
def _run_round(state: State, roots: Array, root_count: int) -> tuple[int, int]:
    """Let each of `roots` bid. Return the number of the next roots, and that of stopped bidders."""
    keep_code_compact()
    next_count = stopped_count = 0
    for start in range(0, root_count, BIDDER_COUNT):
        count = _select_bidders(state, roots, start, min(start + BIDDER_COUNT, root_count))
        _compute_bids(state, count)
        next_count, stopped_count = _apply_bids(state, count, roots, next_count, stopped_count)
    return next_count, stopped_count


@inline_int64_kernel
def _handle_max_radii(state: State, syndrome: Any, count: int) -> None:
    """Match each unmatched one of `state.members[:count]` to the boundary, or extend its reach."""
    for position in range(count):
        prefetch_extension(state, syndrome, state.members[position])
    for position in range(count):
        root = state.members[position]
        match, span = state.matches[root], state.lists[root]
        if match.target != UNMATCHED or get_radius(state, root) != span.max_radius:
            continue
        if span.max_radius < span.reach:
            match.target, match.path = BOUNDARY, get_boundary_path(state, syndrome, root)
        elif state.regions[root].level < _MAX_LEVEL:
            extend_reach(state, syndrome, root)


@inline_int64_kernel
def run_auction(state: State, syndrome: Any, roots: Array, root_count: int) -> int:
    """Match some of `roots`. Return a count of them that includes every unmatched vertex."""
    keep_loops_rolled()
    round_index = 0
    while root_count and round_index < _ROUND_COUNT:
        root_count, stopped_count = _run_round(state, roots, root_count)
        _handle_max_radii(state, syndrome, stopped_count)
        round_index = hide_value(round_index + 1)
    return root_count
