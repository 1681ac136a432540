"""The tree's event queue, and the prediction of each member's next event.

Each member has one key, `time << 32 | region`, in a tournament tree: `events[slot_count + slot]`
is the key of a slot, and every lower index holds the minimum of its two children. The next event is
`events[1]`. Unlike in a heap, replacing a key takes no data-dependent branch.

An inner blossom's event is its radius arriving at 0. An outer vertex's event is the first time at
which one of its edges becomes tight or its radius arrives at the maximum. An event may be obsolete
when its time comes, but every edge that will become tight has an outer end whose event is no later.
"""

from typing import Any

from qpunet.decoding.matching.state import (
    INITIAL_SLOT_COUNT,
    INNER,
    LOW_HALF,
    NEVER,
    NO_SLOT,
    OUTER,
    State,
    get_length,
    get_max_radius,
)
from qpunet.kernels.hints import keep_code_compact, keep_loops_rolled
from qpunet.kernels.intrinsics import hide_value, select_value
from qpunet.kernels.jit import inline_int64_kernel, leaf_kernel

MAX_RADIUS_EVENT = -1
RESCHEDULE_EVENT = -2
_NO_EVENT = NEVER << 32


@inline_int64_kernel
def start_tree(state: State) -> None:
    """Start a tree without members, at time 0."""
    state.counters.member_count = 0
    state.counters.slot_count = INITIAL_SLOT_COUNT
    for index in range(2 * INITIAL_SLOT_COUNT):
        state.events[index] = _NO_EVENT


@inline_int64_kernel
def finish_tree(state: State, time: int) -> None:
    """Fix the radii of all members at `time`."""
    keep_loops_rolled()
    slot = hide_value(0)
    while slot < state.counters.member_count:
        region = state.regions[state.members[slot]]
        region.radius += region.rate * time
        region.rate = 0
        region.slot = NO_SLOT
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
    region.radius += (region.rate - rate) * time
    region.rate = rate
    if region.slot == NO_SLOT:
        slot = counters.member_count
        if slot == counters.slot_count:
            _double_slots(state.events, counters)
        region.slot = slot
        state.members[slot] = index
        counters.member_count = slot + 1


@inline_int64_kernel
def set_event(state: State, index: int, time: int) -> None:
    """Replace the event of a member."""
    key = time << 32 | index
    position = state.counters.slot_count + state.regions[index].slot
    state.events[position] = key
    while position > 1:
        key = min(key, state.events[position ^ 1])
        position >>= 1
        state.events[position] = key


@inline_int64_kernel
def schedule_vertex(state: State, vertex: int) -> None:
    """Predict the next event of an outer vertex.

    Edge lengths are even and tree edges tight, so all outer radii have the same parity, and two of
    them meet at an integer time.
    """
    keep_loops_rolled()
    region, span = state.regions[vertex], state.lists[vertex]
    radius, leader = region.radius, region.leader
    first = (get_max_radius(region) - radius) << 32 | MAX_RADIUS_EVENT & LOW_HALF
    index = hide_value(span.start)
    while index < span.stop:
        candidate = state.candidates[index]
        other = state.regions[candidate & LOW_HALF]
        slack = get_length(candidate >> 32) - radius - other.radius
        key = select_value(other.rate == INNER, _NO_EVENT, slack << 32 >> (other.rate & 1) | index)
        first = min(first, select_value(other.leader == leader, _NO_EVENT, key))
        index = hide_value(index + 1)
    region.event = first & LOW_HALF
    set_event(state, vertex, first >> 32)


@inline_int64_kernel
def notify_outer_neighbors(state: State, vertex: int) -> None:
    """Advance the events of outer vertices that will now meet `vertex`, which was inner."""
    keep_loops_rolled()
    span = state.lists[vertex]
    for index in range(span.start, span.stop):
        target = state.candidates[index] & LOW_HALF
        other = state.regions[target]
        if other.rate == OUTER:
            time = (
                get_length(state.candidates[index] >> 32)
                - state.regions[vertex].radius
                - other.radius
            )
            if time < state.events[state.counters.slot_count + other.slot] >> 32:
                other.event = RESCHEDULE_EVENT
                set_event(state, target, time)
