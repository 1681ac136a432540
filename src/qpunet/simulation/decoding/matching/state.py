"""The matcher's state for one shot, and its invariants.

A *vertex* is a defect, numbered from 0 in node order. A *blossom* is an odd cycle of regions,
numbered from `vertex_count`. A *region* is either; it is *top-level* if no blossom contains it.

Radii and times count half weight units, so an edge of distance d has length 2 d. A blossom's radius
is its dual variable. A vertex's radius is its own dual variable plus those of its blossoms. At time
t of the growing tree, a radius is `radius + rate * t`.

These invariants prove that the matching is minimal once every region is matched:

1. For two vertices in different top-level regions, the radii sum to at most the length of the
   shortest path between them. No radius exceeds the length of the path to the boundary.
2. Matched edges, tree edges and blossom edges are *tight*: (1) is an equality for them.
3. No blossom has a negative radius.

Only *candidate* edges are inspected. Two more invariants make (1) hold for all other pairs:

4. Two vertices are candidates of each other if their distance is less than the reach of either,
   unless matching both to the boundary costs no more.
5. No vertex's radius exceeds its reach. Two radii thus sum to at most the length of any path
   that is beyond both reaches.
"""

import contextlib
import mmap
from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.decoding.matching.paths import LABEL_BITS, Graph, PathSearch
from qpunet.simulation.decoding.matching.tables import Tables
from qpunet.simulation.kernels.intrinsics import cast_pointer
from qpunet.simulation.kernels.jit import inline_int64_kernel
from qpunet.simulation.kernels.simd import (
    LINE_LANES,
    SHORT_LANES,
    allocate_aligned,
    get_short_lane_indices,
    select,
    store,
)
from qpunet.support.arrays import Array

UNMATCHED = -1
BOUNDARY = -2
OUTER, NEUTRAL, INNER = 1, 0, -1
"""The rates of regions at an even depth of the tree, outside it, and at an odd depth."""
RATE_BITS = 2
RATE_MASK = (1 << RATE_BITS) - 1
NO_SLOT = -1
NEVER = 1 << 30
LOW_HALF = (1 << 32) - 1

LIST_CAPACITY = 16
"""The initial capacity of a vertex's list of candidates. Most lists use only its first half."""
LOOKAHEAD = 24
"""How many vertices ahead the near rows are prefetched."""
BIDDER_COUNT = 64
"""How many vertices bid at once."""
INITIAL_SLOT_COUNT = 16
"""The initial capacity of a tree's event queue."""
BASE_CANDIDATE_BUDGET = 1 << 22
CANDIDATE_BUDGET_PER_VERTEX = 256
"""A shot that needs more entries of `candidates` than these allow goes to the fallback."""

Edge = tuple[int, int, int]
"""A source vertex, a target vertex or BOUNDARY, and the path between them."""

_EDGE = np.dtype([("source", "i4"), ("target", "i4"), ("path", "i4")])
_DUAL = np.dtype(
    [
        ("growth", "i4"),  # radius << RATE_BITS | rate + 1
        ("leader", "i4"),  # vertices: the first vertex of the top-level region
    ]
)
_REGION_FIELDS: Any = {
    "top": ("i4", 0),  # leaders: the top-level region
    "base": ("i4", 4),  # top-level regions: the vertex at which the match starts
    "slot": ("i4", 8),  # the index in `members` and in the event queue, or NO_SLOT
    "mark": ("i4", 12),
    "level": ("i4", 16),  # vertices: how often the reach has been extended
    # No region needs both of the following fields at once, so they overlap.
    "parent": (_EDGE, 20),  # inner regions: the edge to the outer region above
    "event": ("i4", 20),  # outer vertices: an index into `candidates`, or a negative code
}
_REGION = np.dtype(_REGION_FIELDS)
_MATCH = np.dtype([("target", "i4"), ("path", "i4")])
_NESTING = np.dtype(
    [
        ("sibling", "i4"),  # the next region in the parent's cycle, or the next free blossom
        ("sibling_edge", _EDGE),
        ("next_vertex", "i4"),  # vertices: a linked list in which each blossom is consecutive
        # Only blossoms have the following fields.
        ("first_child", "i4"),  # the largest, so that most vertices keep their leader
        ("size", "i4"),
        ("first_vertex", "i4"),
        ("last_vertex", "i4"),
    ]
)
_LIST = np.dtype([("start", "i4"), ("stop", "i4"), ("reach", "i4"), ("max_radius", "i4")])
"""A range of `candidates`. At `max_radius`, the vertex meets the boundary or its reach."""
_COUNTERS = np.dtype(
    [
        ("node_count", "i8"),
        ("level_count", "i8"),  # of the tables
        ("vertex_count", "i8"),
        ("vertex_base", "i8"),  # see `Syndrome.vertices`
        ("region_count", "i8"),
        ("free_blossom", "i8"),
        ("member_count", "i8"),
        ("slot_count", "i8"),
        ("mark", "i8"),
        ("candidate_count", "i8"),
        ("search_budget", "i8"),  # how many more nodes the shot may search; negative abandons it
    ]
)


class Bids(NamedTuple):
    """The working memory of the auction, for the vertices that bid at once. All are int32."""

    bidders: Array
    keys: Array  # by bidder and lane: keys that include its least two
    first_keys: Array
    second_keys: Array


class State(NamedTuple):
    """The matching, its dual solution and the growing tree."""

    duals: Array  # _DUAL, by region: all that a scan reads of a candidate
    matches: Array  # _MATCH, by top-level region: the target may be UNMATCHED or BOUNDARY
    regions: Array  # _REGION
    nesting: Array  # _NESTING, by region
    lists: Array  # _LIST, by vertex
    candidates: Array  # int64: path << 32 | target vertex
    members: Array  # int32: the regions whose rate the tree has changed
    events: Array  # int64: see the events module
    bids: Bids
    counters: Any  # _COUNTERS


class Syndrome(NamedTuple):
    """The shot's defects and the graph that they lie in."""

    nodes: Array  # int32, by vertex
    vertices: Array  # int32, by node: `vertex_base` + its vertex, or less if it is no defect
    graph: Graph
    search: PathSearch
    tables: Tables


def map_pages(size: int) -> Array:
    """Return `size` bytes of which only the part in use becomes resident.

    `malloc` would hand out resident pages of a node's heap, and the heap would grow by all `size`.
    """
    pages = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):  # The kernel has no transparent huge pages.
        pages.madvise(mmap.MADV_HUGEPAGE)
    return np.frombuffer(pages, np.uint8)


def allocate_state(max_vertex_count: int, node_count: int) -> State:
    """Return the memory for shots of up to `max_vertex_count` defects."""
    # Each blossom merges at least three regions, and vectors extend beyond the last vertex.
    region_count = 2 * max_vertex_count + SHORT_LANES
    candidate_count = BASE_CANDIDATE_BUDGET + CANDIDATE_BUDGET_PER_VERTEX * max_vertex_count
    counters = np.zeros((), _COUNTERS)
    counters["node_count"], counters["vertex_base"] = node_count, 1
    return State(
        duals=allocate_aligned(region_count, np.int64).view(_DUAL),
        matches=allocate_aligned(region_count, np.int64).view(_MATCH),
        regions=allocate_aligned(region_count * _REGION.itemsize, np.uint8).view(_REGION),
        nesting=np.empty(region_count, _NESTING),
        lists=np.empty(max_vertex_count, _LIST),
        candidates=map_pages(8 * candidate_count).view(np.int64),
        members=np.empty(region_count, np.int32),
        events=allocate_aligned(4 * max(region_count, INITIAL_SLOT_COUNT), np.int64),
        bids=Bids(*(allocate_aligned(BIDDER_COUNT * n, np.int32) for n in (1, LINE_LANES, 1, 1))),
        counters=counters,
    )


def allocate_syndrome(graph: Graph, search: PathSearch, tables: Tables) -> Syndrome:
    """Return the memory for any shot of a graph."""
    node_count = len(tables.near_rows)
    return Syndrome(
        nodes=np.zeros(node_count + LOOKAHEAD, np.int32),
        vertices=np.zeros(node_count, np.int32),
        graph=graph,
        search=search,
        tables=tables,
    )


@inline_int64_kernel
def load_edge(field: Any) -> Edge:
    return field.source, field.target, field.path


@inline_int64_kernel
def store_edge(field: Any, edge: Edge) -> None:
    field.source, field.target, field.path = edge


@inline_int64_kernel
def reverse_edge(edge: Edge) -> Edge:
    return edge[1], edge[0], edge[2]


@inline_int64_kernel
def get_length(path: int) -> int:
    """Return the length of `path` in the unit of radii."""
    return 2 * (path >> LABEL_BITS)


@inline_int64_kernel
def set_reach(state: State, vertex: int, reach: int, boundary_path: int) -> None:
    span = state.lists[vertex]
    span.reach, span.max_radius = reach, min(reach, get_length(boundary_path))


@inline_int64_kernel
def get_radius(state: State, index: int) -> int:
    radius: int = state.duals[index].growth >> RATE_BITS
    return radius


@inline_int64_kernel
def get_rate(state: State, index: int) -> int:
    rate: int = (state.duals[index].growth & RATE_MASK) - 1
    return rate


@inline_int64_kernel
def set_growth(state: State, index: int, radius: int, rate: int) -> None:
    state.duals[index].growth = (radius << RATE_BITS) + rate + 1


@inline_int64_kernel
def reset_regions(state: State, start: int, stop: int) -> None:
    """Make the vertices from `start` to `stop`, and possibly one more, new top-level regions."""
    lanes = get_short_lane_indices(np.int32)  # two regions
    is_own_index, is_slot = lanes & 7 < 2, lanes & 7 == 2  # `top` and `base`, then `slot`
    fields = select(is_own_index, (lanes >> 3) + start, select(is_slot, NO_SLOT, lanes & 0))
    for vertex in range(start, stop, 2):
        store(cast_pointer(state.regions[vertex], np.int32), 0, fields)
        fields = select(is_own_index, fields + 2, fields)


@inline_int64_kernel
def load_match(state: State, index: int) -> Edge:
    return state.regions[index].base, state.matches[index].target, state.matches[index].path


@inline_int64_kernel
def store_match(state: State, index: int, edge: Edge) -> None:
    state.regions[index].base, state.matches[index].target, state.matches[index].path = edge


@inline_int64_kernel
def get_top(state: State, vertex: int) -> int:
    """Return the top-level region that contains `vertex`."""
    top: int = state.regions[state.duals[vertex].leader].top
    return top
