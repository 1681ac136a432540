"""The first matching of a shot: the pairs of vertices that are nearest to each other."""

import numpy as np

from qpunet.simulation.decoding.matching.paths import LABEL_BITS
from qpunet.simulation.decoding.matching.state import (
    NEUTRAL,
    RATE_BITS,
    UNMATCHED,
    State,
    reset_regions,
)
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import cast_pointer
from qpunet.simulation.kernels.jit import leaf_kernel
from qpunet.simulation.kernels.lanes import (
    count_set_bits,
    gather_line,
    get_line_indices,
    join_words,
    list_set_bits,
    split_words,
)
from qpunet.simulation.kernels.simd import LINE_LANES, load_line, pack_mask, select, store
from qpunet.support.arrays import Array


@leaf_kernel
def match_mutual_neighbors(state: State, roots: Array) -> int:
    """Give each vertex half the length of its shortest edge as radius, and match the tight edges.

    `state.matches` must have each vertex's nearest candidate, from `collect_candidates`.

    Returns:
        The number of unmatched vertices, which are written to `roots`.
    """
    keep_code_compact()
    root_count, vertex_count = 0, state.counters.vertex_count
    matches, duals = cast_pointer(state.matches, np.int64), cast_pointer(state.duals, np.int64)
    for first in range(0, vertex_count, LINE_LANES):
        vertices = get_line_indices(np.int32) + first
        targets, paths = split_words(load_line(matches, first))
        is_mutual = split_words(gather_line(matches, 0, matches, first))[0] == vertices
        is_root = ~is_mutual | (targets == vertices)
        store(matches, first, join_words(select(is_root, UNMATCHED, targets), paths))
        store(duals, first, join_words(paths >> LABEL_BITS << RATE_BITS | NEUTRAL + 1, vertices))
        mask = np.int64(pack_mask(is_root & (vertices < vertex_count)))
        store(roots, root_count, list_set_bits(mask) + first)
        root_count += count_set_bits(mask)
    reset_regions(state, 0, vertex_count)
    return root_count
