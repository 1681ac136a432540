"""Splits a hypergraph model into sectors of detectors that can be decoded one after another.

In a CSS code only Y errors join the detectors of the two bases. Those errors multiply the size of
the check matrix and fill it with short cycles. A sector has neither, and what one sector's solution
implies for the next keeps most of their information.
"""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.decoding.error_model import ErrorModel
from qpunet.decoding.graph import MAX_WEIGHT, WEIGHT_SCALE
from qpunet.decoding.set_table import SetTable

_MIN_WEIGHT = WEIGHT_SCALE // 4
"""Min-sum passes no message through two columns of weight 0."""


class _Projection(NamedTuple):
    """The distinct restrictions of a model's faults to a sector.

    Attributes:
        fault_columns: each fault's index in `model`, or -1.
        is_implied: by fault, whether its column here makes its columns in later sectors likelier.
    """

    model: ErrorModel
    fault_columns: Array
    is_implied: Array


def _project_faults(
    model: ErrorModel, is_kept: Array, probabilities: Array
) -> tuple[ErrorModel, Array]:
    """Restrict `model` to the targets of `is_kept`. A column sums its faults' `probabilities`."""
    model = model._replace(faults=model.faults.keep_elements(is_kept[model.faults.elements]))
    faults = np.flatnonzero(model.list_detectors().sizes)
    hashes = np.zeros(model.faults.set_count, np.uint64)
    target_hashes = np.random.PCG64(0).random_raw(len(is_kept))
    np.bitwise_xor.at(hashes, model.faults.list_rows(), target_hashes[model.faults.elements])
    _, firsts, groups = np.unique(hashes[faults], return_index=True, return_inverse=True)
    firsts, columns = np.unique(firsts[groups], return_inverse=True)  # Keep the circuit's order.
    fault_columns = np.full(len(hashes), -1)
    fault_columns[faults] = columns
    sums = np.bincount(columns, probabilities[faults])
    return model.select(faults[firsts])._replace(probabilities=sums), fault_columns


def _compute_weights(probabilities: Array) -> Array:
    with np.errstate(divide="ignore"):
        weights = WEIGHT_SCALE * np.log(1 / np.minimum(probabilities, 0.5) - 1)
    rounded: Array = np.rint(np.clip(weights, _MIN_WEIGHT, MAX_WEIGHT)).astype(np.int16)
    return rounded


def _build_sector(
    projections: list[_Projection], index: int, probabilities: Array
) -> dict[str, Array]:
    """Return one sector's arrays. A source column implies those that share a fault with it."""
    target = projections[index]
    columns = target.model.list_detectors()
    row_detectors, rows = np.unique(columns.elements, return_inverse=True)
    tables = []
    for source_index, source in enumerate(projections):
        is_shared = (source.fault_columns >= 0) & (target.fault_columns >= 0) & source.is_implied
        faults = np.flatnonzero(is_shared & (source_index < index))
        keys = source.fault_columns[faults] * columns.set_count + target.fault_columns[faults]
        keys, groups = np.unique(keys, return_inverse=True)
        sources, targets = np.divmod(keys, columns.set_count)
        totals = np.bincount(source.fault_columns + 1, probabilities)[1:]
        conditionals = np.bincount(groups, probabilities[faults]) / totals[sources]
        tables.append((np.bincount(sources, minlength=len(totals)), targets, conditionals))
    sizes, targets, conditionals = map(np.concatenate, zip(*tables, strict=True))
    implications = SetTable.from_sizes(sizes, targets)
    return {
        "detectors": row_detectors,
        "column_offsets": columns.offsets,
        "column_rows": rows.astype(np.int32),
        "weights": _compute_weights(target.model.probabilities),
        "implication_offsets": implications.offsets,
        "implied_columns": implications.elements,
        "implied_weights": _compute_weights(conditionals),
    }


def build_sectors(model: ErrorModel, is_last: Array, is_herald: Array) -> dict[str, Array]:
    """Return the arrays of decoder `bp-ensemble`, for a model after `remove_likely_faults`.

    The sectors are the heralds, the other detectors outside `is_last`, and those inside.

    Returns:
        sector_count: shape (1,): the number of nonempty sectors.
        column_observables: as in `graph.build_check_matrix`, for the last sector.
        sector<i>_detectors: int32: the detector of each row.
        sector<i>_column_offsets, sector<i>_column_rows: a `SetTable` of each column's rows.
        sector<i>_weights: int16, by column: its weight while no herald announces it.
        sector<i>_implication_offsets, sector<i>_implied_columns: a `SetTable` with a set for each
            column of each sector: the columns of this sector that it makes likelier.
        sector<i>_implied_weights: int16: their weights in that case.
    """
    detectors = model.list_detectors()
    # Only the last sector predicts observables, so it must see every fault that flips one.
    is_missed = detectors.count_marked(is_last[detectors.elements]) == 0
    is_unseen = is_missed & (model.faults.sizes > detectors.sizes)
    unseen_detectors = detectors.select(np.flatnonzero(is_unseen)).elements
    is_last = is_last | np.isin(np.arange(model.detector_count), unseen_detectors)
    is_herald = is_herald & ~is_last
    is_unheralded = detectors.count_marked(is_herald[detectors.elements]) == 0
    projections = []
    for is_kept, has_observables, is_implied in (
        (is_herald, False, ~is_unheralded),
        (~(is_herald | is_last), False, is_unheralded),
        (is_last, True, is_unheralded),
    ):
        is_kept = np.append(is_kept, np.full(model.observable_count, has_observables))
        columns, fault_columns = _project_faults(
            model, is_kept, model.probabilities * is_unheralded
        )
        if columns.faults.set_count:
            projections.append(_Projection(columns, fault_columns, is_implied))
    arrays = {
        "node_detectors": np.unique(detectors.elements),
        "sector_count": np.array([len(projections)]),
        "column_observables": columns.pack_observables(),
    }
    for index in range(len(projections)):
        sector = _build_sector(projections, index, model.probabilities)
        arrays |= {f"sector{index}_{key}": array for key, array in sector.items()}
    return arrays
