"""What the kernels read about one sector, and the memory that they work in."""

from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.kernels.set_table import SetTable
from qpunet.simulation.kernels.simd import SHORT_LANES, allocate_aligned
from qpunet.support.arrays import Array, ArrayBundle

LANES = SHORT_LANES
STRENGTH_BITS = 14
SCALE_BITS = 15
"""The fractional bits of a memory strength, and of the factor that scales messages."""

MIN_WEIGHT = 4
"""A quarter of `graph.WEIGHT_SCALE`. Min-sum passes no message through two columns of weight 0."""

MAX_MEMORY = 4095
_MAX_MESSAGE_SUM = 20_000
"""With `graph.MAX_WEIGHT`, these two bounds keep every marginal within int16."""

_SOLUTION_WORK = 1 << 13
_SOLUTION_COUNT_RANGE = (4, 32)
"""`stop_nconv = "auto"` divides the work by the entries, so small sectors get more."""

_FOREST_NODE = np.dtype([("cost", "i8"), ("parent", "i4"), ("is_violated", "i4")])


class Sector(NamedTuple):
    """One sector of `sectors.build_sectors`, with the options in fixed point.

    A shot's solution is a uint64 array with one bit for each column of each sector.

    Attributes:
        nodes: by row, its bit in a syndrome.
        edges: the columns with at most two rows, or none if none of those flips an observable.
        node_edges: the edges at each row, and then those to the boundary.
        first_column: the bit of column 0 in a solution.
        column_hashes: int16, odd: the source of each column's memory strengths.
        max_messages: int16, by column: the greatest magnitude of a message to it.
    """

    nodes: Array
    columns: SetTable
    rows: SetTable
    edges: Array
    node_edges: SetTable
    weights: Array
    observables: Array
    implications: SetTable
    implied_weights: Array
    first_column: int
    column_hashes: Array
    max_messages: Array
    message_scale: int
    first_strength: int
    mean_strength: int
    strength_range: int
    first_iteration_count: int
    leg_iteration_count: int
    leg_count: int
    solution_count: int


class Lanes(NamedTuple):
    """The state of the runs. Unless stated, an array is int16 with one vector an item.

    Attributes:
        signs: by row: -1 where the detector fired, else 0.
        messages: by entry of `Sector.rows`: what the row last sent to the column.
        weights: by column: its weight, given the solutions of earlier sectors.
        priors: by column: its weight, mixed with its previous marginal.
        marginals: by column: its prior plus its messages. Negative means that the fault occurred.
        violations: by row: -1 where the faults that occurred do not explain the detector.
        active_columns: int32: the columns with a negative marginal in some lane, then -1.
        forest: by row: its union-find parent, what adopting a root's cluster would cost,
            and whether the best solution so far violates the row.
        difference: scratch space of a solution's type.
    """

    signs: Array
    messages: Array
    weights: Array
    priors: Array
    marginals: Array
    violations: Array
    active_columns: Array
    forest: Array
    difference: Array


def load_sector(model: ArrayBundle, index: int, options: dict[str, Any]) -> Sector:
    """Return sector `index` of `model`."""
    arrays = {key.removeprefix(f"sector{index}_"): array for key, array in model.items()}
    columns = SetTable(arrays["column_offsets"], arrays["column_rows"])
    low, high = options["gamma_dist_interval"]
    if (solution_count := options["stop_nconv"]) == "auto":
        solution_count = np.clip(_SOLUTION_WORK // len(columns.elements), *_SOLUTION_COUNT_RANGE)
    rows, is_edge = columns.transpose(len(arrays["detectors"])), columns.sizes <= 2
    is_edge &= arrays["observables"][is_edge].any()
    boundary_edges = np.flatnonzero(is_edge & (columns.sizes == 1)).tolist()
    return Sector(
        nodes=np.searchsorted(model["node_detectors"], arrays["detectors"]),
        columns=columns,
        rows=rows,
        edges=np.flatnonzero(is_edge),
        node_edges=rows.keep_elements(is_edge[rows.elements]).append([boundary_edges]),
        weights=arrays["weights"],
        observables=arrays["observables"],
        implications=SetTable(arrays["implication_offsets"], arrays["implied_columns"]),
        implied_weights=arrays["implied_weights"],
        first_column=sum(len(model[f"sector{earlier}_weights"]) for earlier in range(index)),
        column_hashes=np.random.PCG64(0).random_raw(columns.set_count).astype(np.int16) | 1,
        max_messages=(_MAX_MESSAGE_SUM // columns.sizes).astype(np.int16),
        message_scale=min(round(options["ms_scaling_factor"] * 2**SCALE_BITS), 2**SCALE_BITS - 1),
        first_strength=int(options["gamma0"] * 2**STRENGTH_BITS),
        mean_strength=int((low + high) / 2 * 2**STRENGTH_BITS),
        strength_range=int((high - low) * 2**STRENGTH_BITS),
        first_iteration_count=options["pre_iter"],
        leg_iteration_count=options["set_max_iter"],
        leg_count=options["num_sets"] if arrays["observables"].any() else 0,
        solution_count=int(solution_count),
    )


def allocate_lanes(sector: Sector) -> Lanes:
    """Return uninitialized memory for `sector`."""
    row_count, column_count = len(sector.nodes), len(sector.weights)
    sizes = (row_count, len(sector.rows.elements), *[column_count] * 3, row_count)
    return Lanes._make(
        [
            *(allocate_aligned(size * LANES, np.int16) for size in sizes),
            np.empty(column_count + 1, np.int32),
            np.empty(row_count, _FOREST_NODE),
            np.empty(-(-sector.implications.set_count // 64), np.uint64),
        ]
    )
