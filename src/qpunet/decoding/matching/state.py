"""Mutable state of one shot."""

from typing import Any, NamedTuple

import numpy as np

from qpunet.jit import inline_kernel

UNMATCHED = -1
BOUNDARY = -2
REACH = -3
NEVER = 1 << 30

Edge = tuple[int, int, int]
EDGE = np.dtype([("source", "i4"), ("target", "i4"), ("path", "i4")])
REGION = np.dtype(
    [
        (name, "i4")
        for name in [
            "radius",
            "rate",
            "top",
            "reach",
            "first_candidate",
            "candidate_count",
            "candidate_capacity",
            "boundary_path",
        ]
    ]
    + [
        ("match", EDGE),
        ("entry", EDGE),
        ("event_time", "i4"),
        ("event_target", "i4"),
        ("event_path", "i4"),
        ("node", "i4"),
        ("cursor", "i4"),
        ("in_tree", "i4"),
        ("cycle", EDGE),
    ]
    + [
        (name, "i4")
        for name in [
            "sibling",
            "first_child",
            "first_leaf",
            "last_leaf",
            "next_leaf",
            "mark",
            "pad1",
            "pad2",
            "pad3",
        ]
    ]
)
COUNTERS = np.dtype(
    [
        (name, "i8")
        for name in [
            "vertex_count",
            "pool_size",
            "pool_capacity",
            "heap_capacity",
            "member_count",
            "blossom_end",
            "free_blossom",
            "mark",
            "overflow",
            "trees",
            "pops",
            "scans",
            "scanned",
            "grows",
            "shrinks",
            "expands",
            "extends",
            "searches",
            "searched",
            "leaves",
            "edges",
        ]
    ]
)


class State(NamedTuple):
    regions: Any
    candidates: Any
    heap: Any
    members: Any
    vertices: Any
    counters: Any
    far: Any


@inline_kernel
def load_edge(slot: Any) -> Edge:
    return np.int64(slot.source), np.int64(slot.target), np.int64(slot.path)


@inline_kernel
def store_edge(slot: Any, edge: Edge) -> None:
    slot.source, slot.target, slot.path = edge


@inline_kernel
def reverse_edge(edge: Edge) -> Edge:
    return edge[1], edge[0], edge[2]
