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

from qpunet.arrays import Array
from qpunet.decoding.matching.paths import LABEL_BITS, Graph, PathSearch
from qpunet.decoding.matching.tables import Tables
from qpunet.kernels.jit import inline_int64_kernel
from qpunet.kernels.simd import allocate_aligned, prefetch

UNMATCHED = -1
BOUNDARY = -2
OUTER, NEUTRAL, INNER = 1, 0, -1
"""The rates of regions at an even depth of the tree, outside it, and at an odd depth."""
NO_SLOT = -1
NEVER = 1 << 30
LOW_HALF = (1 << 32) - 1

LIST_CAPACITY = 8
"""The initial capacity of a vertex's list of candidates, which is one cache line."""
LOOKAHEAD = 1024
"""How many vertices ahead a scan prefetches, for shots whose state exceeds the L2 cache. It is
beyond most neighbours, and the state in between fits in that cache."""
INITIAL_SLOT_COUNT = 16
"""The initial capacity of a tree's event queue."""
BASE_CANDIDATE_BUDGET = 1 << 22
CANDIDATE_BUDGET_PER_VERTEX = 256
"""A shot that needs more entries of `candidates` than these allow goes to the fallback."""

Edge = tuple[int, int, int]
"""A source vertex, a target vertex or BOUNDARY, and the path between them."""

_EDGE = np.dtype([("source", "i4"), ("target", "i4"), ("path", "i4")])
_REGION = np.dtype(
    [
        ("radius", "i4"),
        ("rate", "i4"),
        ("slot", "i4"),  # the index in `members` and in the event queue, or NO_SLOT
        ("match", _EDGE),  # top-level regions: the source is inside; the target may be UNMATCHED
        ("parent", _EDGE),  # inner regions: the edge to the outer region above
        ("mark", "i4"),
        # Only vertices have the following fields.
        ("leader", "i4"),  # the first vertex of the top-level region
        ("top", "i4"),  # leaders: the top-level region
        ("reach", "i4"),
        ("level", "i4"),  # how often the reach has been extended
        ("boundary_path", "i4"),
        ("event", "i4"),  # an index into `candidates`, or a negative code of the events module
    ]
)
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
_LIST = np.dtype([("start", "i4"), ("stop", "i4"), ("nearest", "i8")])
_COUNTERS = np.dtype(
    [
        ("node_count", "i8"),
        ("level_count", "i8"),  # of the tables
        ("vertex_count", "i8"),
        ("region_count", "i8"),
        ("free_blossom", "i8"),
        ("member_count", "i8"),
        ("slot_count", "i8"),
        ("mark", "i8"),
        ("candidate_count", "i8"),
        ("prefetched_count", "i8"),  # the vertices that the first pass has prefetched
        ("search_budget", "i8"),  # how many more nodes the shot may search; negative abandons it
    ]
)


class State(NamedTuple):
    """The matching, its dual solution and the growing tree."""

    regions: Array  # _REGION
    nesting: Array  # _NESTING, by region
    lists: Array  # _LIST, by vertex: its range of `candidates`
    candidates: Array  # int64: path << 32 | target vertex
    members: Array  # int32: the regions whose rate the tree has changed
    events: Array  # int64: see the events module
    counters: Any  # _COUNTERS


class Syndrome(NamedTuple):
    """The shot's defects and the graph that they lie in."""

    nodes: Array  # int32, by vertex
    vertices: Array  # int32, by node; valid for defects
    is_defect: Array  # uint8, by node; zero between shots
    graph: Graph
    search: PathSearch
    tables: Tables


def _map_pages(size: int) -> Array:
    """Return `size` bytes of which only the part in use becomes resident.

    `malloc` would hand out resident pages of a node's heap, and the heap would grow by all `size`.
    """
    pages = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):  # The kernel has no transparent huge pages.
        pages.madvise(mmap.MADV_HUGEPAGE)
    return np.frombuffer(pages, np.uint8)


def allocate_state(max_vertex_count: int, node_count: int) -> State:
    """Return the memory for shots of up to `max_vertex_count` defects."""
    region_count = 2 * max_vertex_count  # each blossom merges at least three regions
    candidate_count = BASE_CANDIDATE_BUDGET + CANDIDATE_BUDGET_PER_VERTEX * max_vertex_count
    counters = np.zeros((), _COUNTERS)
    counters["node_count"] = node_count
    return State(
        regions=allocate_aligned(region_count * _REGION.itemsize, np.uint8).view(_REGION),
        nesting=np.empty(region_count, _NESTING),
        lists=np.empty(max_vertex_count, _LIST),
        candidates=_map_pages(8 * candidate_count).view(np.int64),
        members=np.empty(region_count, np.int32),
        events=allocate_aligned(4 * max(region_count, INITIAL_SLOT_COUNT), np.int64),
        counters=counters,
    )


def allocate_syndrome(graph: Graph, search: PathSearch, tables: Tables) -> Syndrome:
    """Return the memory for any shot of a graph."""
    node_count = len(tables.near_rows)
    return Syndrome(
        nodes=np.empty(node_count, np.int32),
        vertices=np.empty(node_count, np.int32),
        is_defect=np.zeros(node_count, np.uint8),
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
def get_max_radius(vertex_region: Any) -> int:
    """Return the radius at which a vertex meets the boundary or its reach."""
    return min(vertex_region.reach, get_length(vertex_region.boundary_path))


@inline_int64_kernel
def get_top(state: State, vertex: int) -> int:
    """Return the top-level region that contains `vertex`."""
    top: int = state.regions[state.regions[vertex].leader].top
    return top


@inline_int64_kernel
def prefetch_vertex(state: State, syndrome: Syndrome, vertex: int) -> None:
    """Start to load what adding an edge to `vertex` touches."""
    prefetch(state.regions, vertex)
    prefetch(state.lists, vertex)
    prefetch(state.candidates, vertex * LIST_CAPACITY)
    prefetch(syndrome.vertices, syndrome.nodes[vertex])
