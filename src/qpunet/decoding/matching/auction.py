"""Matches most of the remaining vertices by an auction, which needs no tree and few branches.

In each round, every unmatched vertex bids for the candidate that it would meet first. If that one
is matched, the bidder grows on until it would meet a second candidate. The target shrinks by as
much, and its previous mate bids in the next round. The invariants of the state module hold after
every bid, so the auction may stop at any time. It cannot resolve an odd cycle.
"""

from typing import Any

import numpy as np

from qpunet.arrays import Array
from qpunet.decoding.matching.events import load_candidates
from qpunet.decoding.matching.neighborhoods import (
    extend_reach,
    get_boundary_path,
    prefetch_extension,
)
from qpunet.decoding.matching.state import (
    BOUNDARY,
    LIST_CAPACITY,
    LOW_HALF,
    NEUTRAL,
    UNMATCHED,
    State,
    get_radius,
    set_growth,
)
from qpunet.kernels.hints import keep_code_compact, keep_loops_rolled
from qpunet.kernels.intrinsics import hide_value, select_value
from qpunet.kernels.jit import inline_int64_kernel, int64_kernel
from qpunet.kernels.lanes import get_line_indices, min_lanes
from qpunet.kernels.simd import (
    LINE_LANES,
    broadcast_line,
    prefetch,
    select,
)

_ROUND_COUNT = 5
_PREFETCH_DISTANCE = LINE_LANES
_MAX_LEVEL = 3
"""A bidder extends its reach up to this level, which all tables have. Radii thus fit in 12 bits."""

# A key is the radius at which a bidder meets a candidate, then the candidate's index in its list.
# Rows have 16-bit offsets, which bounds the index.
_INDEX_BITS = 17
_NO_INDEX = (1 << _INDEX_BITS) - 1


@inline_int64_kernel
def _find_least_keys(state: State, root: int) -> tuple[int, int]:
    """Return the two least keys of `root`. That of its maximum radius has `_NO_INDEX`."""
    span = state.lists[root]
    limit = (span.max_radius + 1 << _INDEX_BITS) - 1
    first = second = broadcast_line(np.int32(limit))
    index, stop, size = hide_value(span.start), span.stop, span.stop - span.start
    lanes = get_line_indices(np.int32)
    while True:
        radii, _, _ = load_candidates(state, index)
        keys = select(lanes < size, radii << _INDEX_BITS | lanes, limit)
        first, second = min(first, keys), min(second, max(first, keys))
        index, lanes = hide_value(index + LINE_LANES), lanes + LINE_LANES
        if index >= stop:
            least = min_lanes(first)
            return least, min_lanes(select(first == least, second, first))


@int64_kernel
def _run_round(state: State, roots: Array, root_count: int) -> int:
    """Let each of `roots` bid, and replace it with the vertex that it displaces.

    Returns:
        The number of bidders that arrive at their maximum radius. They are in `state.members`.
    """
    keep_code_compact()
    matches, stopped_count = state.matches, 0
    for position in range(root_count):
        prefetch(state.candidates, roots[position + _PREFETCH_DISTANCE] * LIST_CAPACITY)
        root = roots[position]
        if matches[root].target != UNMATCHED:
            continue
        first, second = _find_least_keys(state, root)
        radius = first >> _INDEX_BITS
        if first & _NO_INDEX == _NO_INDEX:
            set_growth(state, root, radius, NEUTRAL)
            state.members[stopped_count] = root
            stopped_count += 1
            continue
        candidate = state.candidates[state.lists[root].start + (first & _NO_INDEX)]
        target, path = candidate & LOW_HALF, candidate >> 32
        mate, target_radius = matches[target].target, get_radius(state, target)
        step = select_value(mate < 0, 0, min((second >> _INDEX_BITS) - radius, target_radius))
        displaced = roots[position] = select_value(mate < 0, root, mate)
        matches[displaced].target = UNMATCHED
        matches[root].target, matches[root].path = target, path
        matches[target].target, matches[target].path = root, path
        set_growth(state, root, radius + step, NEUTRAL)
        set_growth(state, target, target_radius - step, NEUTRAL)
    return stopped_count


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
    """Match some of `roots`, move the vertices that stay unmatched there, and return how many."""
    keep_loops_rolled()
    round_index = 0
    while root_count and round_index < _ROUND_COUNT:
        _handle_max_radii(state, syndrome, _run_round(state, roots, root_count))
        count = 0
        for position in range(root_count):
            root = roots[count] = roots[position]
            count += state.matches[root].target == UNMATCHED
        root_count, round_index = count, hide_value(round_index + 1)
    return root_count
