"""The tree's event queue, and the prediction of each member's next event.

Each member has one key, `time << 32 | region`, in a tournament tree: `events[slot_count + slot]`
is the key of a slot, and every lower index holds the minimum of its two children. The next event is
`events[1]`. Unlike in a heap, replacing a key takes no data-dependent branch.

An inner blossom's event is its radius arriving at 0. An outer vertex's event is the first time at
which one of its edges becomes tight or its radius arrives at the maximum. An event may be obsolete
when its time comes, but every edge that will become tight has an outer end whose event is no later.
"""

from typing import Any

import numpy as np

from qpunet.simulation.decoding.matching.paths import LABEL_BITS
from qpunet.simulation.decoding.matching.state import (
    INITIAL_SLOT_COUNT,
    INNER,
    LOW_HALF,
    NEUTRAL,
    NEVER,
    NO_SLOT,
    OUTER,
    RATE_BITS,
    RATE_MASK,
    Edge,
    State,
    get_length,
    get_radius,
    get_rate,
)
from qpunet.simulation.kernels.hints import keep_code_compact, keep_loops_rolled
from qpunet.simulation.kernels.intrinsics import cast_pointer, hide_value, select_value
from qpunet.simulation.kernels.jit import inline_int64_kernel, leaf_kernel
from qpunet.simulation.kernels.lanes import gather_line, get_line_indices, min_lanes, split_words
from qpunet.simulation.kernels.simd import (
    LINE_LANES,
    SHORT_LANES,
    Vector,
    broadcast_short,
    load_line,
    select,
    store,
)
from qpunet.support.arrays import Array

MAX_RADIUS_EVENT = -1
RESCHEDULE_EVENT = -2
_NO_EVENT = NEVER << 32
_LANE_BITS = 3
_MAX_LANE_TIME = (1 << 31 - _LANE_BITS) - 1


@inline_int64_kernel
def start_tree(state: State) -> None:
    """Start a tree without members, at time 0."""
    state.counters.member_count = 0
    state.counters.slot_count = INITIAL_SLOT_COUNT
    for start in range(0, 2 * INITIAL_SLOT_COUNT, SHORT_LANES):
        store(state.events, start, broadcast_short(np.int64(_NO_EVENT)))


@inline_int64_kernel
def get_first_event(state: State) -> tuple[int, int]:
    """Return the time and the region of the next event."""
    key = state.events[1]
    return key >> 32, key & LOW_HALF


@inline_int64_kernel
def _change_rate(state: State, index: int, rate: int, time: int) -> None:
    state.duals[index].growth += (get_rate(state, index) - rate) * ((time << RATE_BITS) - 1)


@inline_int64_kernel
def finish_tree(state: State, time: int) -> None:
    """Fix the radii of all members at `time`."""
    keep_loops_rolled()
    slot = hide_value(0)
    while slot < state.counters.member_count:
        index = state.members[slot]
        _change_rate(state, index, NEUTRAL, time)
        state.regions[index].slot = NO_SLOT
        slot = hide_value(slot + 1)


@leaf_kernel
def _double_slots(events: Any, counters: Any) -> None:
    """Make the tournament tree the left half of a new one."""
    keep_code_compact()
    level_size = counters.slot_count
    counters.slot_count *= 2
    while level_size > 0:
        for index in range(level_size):
            events[2 * level_size + index] = events[level_size + index]
            events[3 * level_size + index] = _NO_EVENT
        level_size >>= 1


@inline_int64_kernel
def set_rate(state: State, index: int, rate: int, time: int) -> None:
    """Change the rate of one radius from `time` on, and make its region a member."""
    region, counters = state.regions[index], state.counters
    _change_rate(state, index, rate, time)
    if region.slot == NO_SLOT:
        slot = counters.member_count
        if slot == counters.slot_count:
            _double_slots(state.events, counters)
        region.slot = slot
        state.members[slot] = index
        counters.member_count = slot + 1


@inline_int64_kernel
def _update_parent(events: Array, position: int, key: int) -> int:
    key = min(key, events[position ^ 1])
    events[position >> 1] = key
    return key


@inline_int64_kernel
def set_event(state: State, index: int, time: int) -> None:
    """Replace the event of a member."""
    position = state.counters.slot_count + state.regions[index].slot
    key = state.events[position] = time << 32 | index
    while position >= 2 * INITIAL_SLOT_COUNT:
        key, position = _update_parent(state.events, position, key), position >> 1
    # The four levels that every queue has.
    key = _update_parent(state.events, position, key)
    key = _update_parent(state.events, position >> 1, key)
    key = _update_parent(state.events, position >> 2, key)
    _update_parent(state.events, position >> 3, key)


@inline_int64_kernel
def load_candidates(state: State, index: int) -> tuple[Vector, Vector, Vector]:
    """Return the radii of a cache line of candidates, and the growths and leaders of its targets.

    A radius is the one at which the list's vertex meets the target at time 0. Lanes beyond the end
    of a list have stale candidates, whose targets are valid indices.
    """
    # As integers, LLVM would split each dual in scalar registers.
    duals = gather_line(cast_pointer(state.duals, np.float64), 0, state.candidates, index)
    _, paths = split_words(load_line(state.candidates, index))
    growths, leaders = split_words(duals)
    return (paths >> LABEL_BITS << 1) - (growths >> RATE_BITS), growths, leaders


@inline_int64_kernel
def schedule_vertex(state: State, vertex: int) -> None:
    """Predict the next event of an outer vertex.

    Edge lengths are even and tree edges tight, so all outer radii have the same parity, and two of
    them meet at an integer time.
    """
    keep_loops_rolled()
    span, lanes = state.lists[vertex], get_line_indices(np.int32)
    radius, leader = get_radius(state, vertex), state.duals[vertex].leader
    time, event, index = span.max_radius - radius, MAX_RADIUS_EVENT, hide_value(span.start)
    while True:
        radii, growths, leaders = load_candidates(state, index)
        times = select(growths & OUTER + 1 == 0, radii - radius, radii - radius >> 1)
        is_valid = (lanes < span.stop - index) & ~(leaders == leader)
        is_valid &= growths & RATE_MASK > INNER + 1
        times = select(is_valid, min(times, _MAX_LANE_TIME), _MAX_LANE_TIME)
        key = min_lanes(times << _LANE_BITS | lanes)
        event = select_value(key >> _LANE_BITS <= time, index + (key & LINE_LANES - 1), event)
        time, index = min(time, key >> _LANE_BITS), hide_value(index + LINE_LANES)
        if index >= span.stop:
            break
    state.regions[vertex].event = event
    set_event(state, vertex, time)


@inline_int64_kernel
def is_event_due(state: State, edge: Edge, time: int) -> bool:
    """Return whether `edge` stops the growth of its outer source at `time`."""
    rate, radii = get_rate(state, edge[1]), get_radius(state, edge[0]) + get_radius(state, edge[1])
    is_external: bool = state.duals[edge[0]].leader != state.duals[edge[1]].leader
    return (get_length(edge[2]) == radii + (OUTER + rate) * time) & (rate != INNER) & is_external


@inline_int64_kernel
def notify_outer_neighbors(state: State, vertex: int) -> None:
    """Advance the events of outer vertices that will now meet `vertex`, which was inner."""
    keep_loops_rolled()
    span = state.lists[vertex]
    for index in range(span.start, span.stop):
        target = state.candidates[index] & LOW_HALF
        other = state.regions[target]
        if get_rate(state, target) == OUTER:
            radii = get_radius(state, vertex) + get_radius(state, target)
            time = get_length(state.candidates[index] >> 32) - radii
            if time < state.events[state.counters.slot_count + other.slot] >> 32:
                other.event = RESCHEDULE_EVENT
                set_event(state, target, time)
