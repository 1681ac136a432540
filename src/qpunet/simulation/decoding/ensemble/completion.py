"""Completes a result of belief propagation to a correction that explains its syndrome.

A cluster grows from a violated row by Gauss-Jordan elimination, as in ambiguity clustering
(Wolanski and Barber, arXiv:2406.14527). An equation is a sum of the cluster's rows. One that is
violated and has no pivot proves that the cluster lacks a column, and the likeliest column that
flips it becomes its pivot. So the cluster fails only where no correction exists.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.decoding.ensemble.state import LANES, Lanes, Sector
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel, kernel
from qpunet.simulation.kernels.simd import count_trailing_zeros
from qpunet.support.arrays import Array

# The last rows of `Cluster.matrix`, each a set of equations: those that are violated, those that
# have a pivot, and those that the column of `_transform_column` flips.
_VIOLATED, _PIVOTED, _FLIPPED = -3, -2, -1
_NO_INDEX = -1

_MAX_REDUCED_ROW_COUNT = 256
"""In a larger cluster a column is the sum of so many pivots that an exchange rarely gains."""


class Cluster(NamedTuple):
    """The memory of one elimination. Equation i starts as the row with index i.

    Attributes:
        matrix: uint64: by index, the bit set of the equations that contain the row.
        rows: int32, by index: the row. The length is the cluster's capacity.
        pivots: int32, by equation: its pivot column.
        row_indices: int32, by row of the sector: its index, or `_NO_INDEX`.
        is_summed: uint8, by row of the sector: scratch space, all 0 between calls.
    """

    matrix: Array
    rows: Array
    pivots: Array
    row_indices: Array
    is_summed: Array


@kernel
def allocate_cluster(sector: Sector, capacity: int) -> Cluster:
    """Return an empty cluster for `capacity` rows."""
    return Cluster(
        np.zeros((capacity + 3, (capacity + 63) // 64), np.uint64),
        np.full(capacity, _NO_INDEX, np.int32),
        np.full(capacity, _NO_INDEX, np.int32),
        np.full(len(sector.nodes), _NO_INDEX, np.int32),
        np.zeros(len(sector.nodes), np.uint8),
    )


@int64_kernel
def complete_solution(
    sector: Sector, lanes: Lanes, lane: int, cluster: Cluster, solution: Array
) -> bool:
    """Toggle columns of `solution`, whose violations are those of `lane`, to remove them.

    Returns:
        False if a cluster exceeded the capacity. A call with a larger `cluster` then continues.
    """
    offsets, rows = sector.columns
    for first_row in range(len(sector.nodes)):
        if not lanes.violations[first_row * LANES + lane]:
            continue
        for word in range(cluster.matrix.shape[1]):
            cluster.matrix[_VIOLATED, word] = cluster.matrix[_PIVOTED, word] = 0
        row_count, is_full = _add_row(lanes, lane, cluster, 0, first_row), False
        equation = 0
        while equation != _NO_INDEX:
            column = _choose_pivot(sector, lanes.marginals[lane:], cluster, row_count, equation)
            if column == _NO_INDEX:
                break
            column_rows = rows[offsets[column] : offsets[column + 1]]
            is_full = row_count + len(column_rows) > len(cluster.rows)
            if is_full:
                break
            for row in column_rows:
                row_count = _add_row(lanes, lane, cluster, row_count, row)
            _eliminate_column(sector, cluster, row_count, equation, column)
            equation = _find_unpivoted(cluster, _VIOLATED)
        if equation == _NO_INDEX:
            _toggle_pivots(sector, cluster, _VIOLATED, solution)
            if row_count <= _MAX_REDUCED_ROW_COUNT:
                _reduce_weight(sector, lanes, lane, cluster, row_count, solution)
        for row in cluster.rows[:row_count]:
            cluster.row_indices[row] = _NO_INDEX
            lanes.violations[row * LANES + lane] *= equation != _NO_INDEX
        if is_full:
            return False
    return True


@inline_int64_kernel
def _get_bit(bits: Array, index: int) -> np.int64:
    return np.int64(bits[index >> 6]) >> (index & 63) & 1


@inline_int64_kernel
def _toggle_bit(bits: Array, index: int) -> None:
    bits[index >> 6] ^= np.uint64(1 << (index & 63))


@inline_int64_kernel
def _add_row(lanes: Lanes, lane: int, cluster: Cluster, row_count: int, row: int) -> int:
    """Return the number of rows after adding `row`, unless the cluster has it."""
    if cluster.row_indices[row] != _NO_INDEX:
        return row_count
    cluster.row_indices[row], cluster.rows[row_count] = row_count, row
    for word in range(cluster.matrix.shape[1]):
        cluster.matrix[row_count, word] = 0
    _toggle_bit(cluster.matrix[row_count], row_count)
    if lanes.violations[row * LANES + lane]:
        _toggle_bit(cluster.matrix[_VIOLATED], row_count)
    return row_count + 1


@inline_int64_kernel
def _find_unpivoted(cluster: Cluster, index: int) -> int:
    """Return an equation in `cluster.matrix[index]` without a pivot, or `_NO_INDEX`."""
    for word in range(cluster.matrix.shape[1] - 1, -1, -1):  # Later equations sum fewer rows.
        bits = cluster.matrix[index, word] & ~cluster.matrix[_PIVOTED, word]
        if bits:
            return 64 * word + int(count_trailing_zeros(bits))
    return _NO_INDEX


@inline_int64_kernel
def _choose_pivot(
    sector: Sector, marginals: Array, cluster: Cluster, row_count: int, equation: int
) -> int:
    """Return the column with the lowest marginal that flips `equation`, or `_NO_INDEX`."""
    (row_offsets, columns), (offsets, rows) = sector.rows, sector.columns
    cluster_rows, is_summed = cluster.rows[:row_count], cluster.is_summed
    for index, row in enumerate(cluster_rows):
        is_summed[row] = _get_bit(cluster.matrix[index], equation)
    pivot, lowest_marginal = np.int64(_NO_INDEX), np.int64(1 << 15)
    for row in cluster_rows:
        for entry in range(row_offsets[row], row_offsets[row + 1] * is_summed[row]):
            column = np.uint32(columns[np.uint32(entry)])
            if marginals[np.uint32(column * LANES)] < lowest_marginal:
                parity = 0
                for other in range(offsets[column], offsets[column + 1]):
                    parity ^= is_summed[np.uint32(rows[np.uint32(other)])]
                if parity:
                    pivot, lowest_marginal = np.int64(column), marginals[column * LANES]
    for row in cluster_rows:
        is_summed[row] = 0
    return int(pivot)


@inline_int64_kernel
def _transform_column(sector: Sector, cluster: Cluster, column: int) -> bool:
    """Set `_FLIPPED`, and return whether the cluster has every row of `column`."""
    (offsets, rows), matrix = sector.columns, cluster.matrix
    for word in range(matrix.shape[1]):
        matrix[_FLIPPED, word] = 0
    for row in rows[offsets[column] : offsets[column + 1]]:
        index = cluster.row_indices[row]
        if index == _NO_INDEX:
            return False
        for word in range(matrix.shape[1]):
            matrix[_FLIPPED, word] ^= matrix[index, word]
    return True


@inline_int64_kernel
def _eliminate_column(
    sector: Sector, cluster: Cluster, row_count: int, equation: int, column: int
) -> None:
    """Make `column` the pivot of the violated `equation`, and remove it from the others."""
    matrix = cluster.matrix
    _transform_column(sector, cluster, column)
    _toggle_bit(matrix[_FLIPPED], equation)
    _toggle_bit(matrix[_PIVOTED], equation)
    cluster.pivots[equation] = column
    for word in range(matrix.shape[1]):
        matrix[_VIOLATED, word] ^= matrix[_FLIPPED, word]
    for index in range(row_count):
        if _get_bit(matrix[index], equation):
            for word in range(matrix.shape[1]):
                matrix[index, word] ^= matrix[_FLIPPED, word]


@inline_int64_kernel
def _toggle_pivots(sector: Sector, cluster: Cluster, index: int, solution: Array) -> None:
    """Toggle in `solution` the pivots of the equations in `cluster.matrix[index]`."""
    for word, bits in enumerate(cluster.matrix[index]):
        while bits:
            column = cluster.pivots[64 * word + count_trailing_zeros(bits)]
            _toggle_bit(solution, sector.first_column + column)
            bits &= bits - np.uint64(1)


@inline_int64_kernel
def _get_toggle_cost(sector: Sector, lanes: Lanes, lane: int, column: int, solution: Array) -> int:
    sign = 1 - 2 * _get_bit(solution, sector.first_column + column)
    return int(sign * lanes.weights[column * LANES + lane])


@inline_int64_kernel
def _reduce_weight(
    sector: Sector, lanes: Lanes, lane: int, cluster: Cluster, row_count: int, solution: Array
) -> None:
    """Toggle each column that is a sum of pivots together with them, if that lowers the weight."""
    offsets, columns = sector.rows
    for row in cluster.rows[:row_count]:
        for column in columns[offsets[row] : offsets[row + 1]]:
            if (
                sector.columns.elements[sector.columns.offsets[column]] != row
                or not _transform_column(sector, cluster, column)
                or _find_unpivoted(cluster, _FLIPPED) != _NO_INDEX
            ):
                continue
            # A pivot is its own sum. Toggling `column` first makes its cost cancel.
            cost = _get_toggle_cost(sector, lanes, lane, column, solution)
            _toggle_bit(solution, sector.first_column + column)
            for word, bits in enumerate(cluster.matrix[_FLIPPED]):
                while bits:
                    pivot = cluster.pivots[64 * word + count_trailing_zeros(bits)]
                    cost += _get_toggle_cost(sector, lanes, lane, pivot, solution)
                    bits &= bits - np.uint64(1)
            if cost < 0:
                _toggle_pivots(sector, cluster, _FLIPPED, solution)
            else:
                _toggle_bit(solution, sector.first_column + column)
