"""Splits a hypergraph model into sectors of detectors that can be decoded one after another.

In a CSS code only Y errors join the detectors of the two bases. Those errors multiply the size of
the check matrix and fill it with short cycles. A sector has neither, and what one sector's solution
implies for the next keeps most of their information.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.decoding.ensemble.state import MIN_WEIGHT
from qpunet.simulation.decoding.graph import MAX_WEIGHT, WEIGHT_SCALE
from qpunet.simulation.decoding.heralded_faults import remove_announced_flips
from qpunet.simulation.error_model.detector_model import ErrorModel
from qpunet.simulation.error_model.graphs import label_components
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array

_MAX_SEARCH_ENTRY_COUNT = 1 << 22


class _Projection(NamedTuple):
    """The distinct restrictions of a model's faults to a sector.

    Attributes:
        is_kept: by target, whether it is in the sector.
        fault_columns: each fault's index in `model`, or -1.
        is_implied: by fault, whether its column here makes its columns in later sectors likelier.
    """

    is_kept: Array
    model: ErrorModel
    fault_columns: Array
    is_implied: Array


def project_faults(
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
    rounded: Array = np.rint(np.clip(weights, MIN_WEIGHT, MAX_WEIGHT)).astype(np.int16)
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
        # A first pass over the same detectors would only confirm itself.
        is_first_pass = source.is_kept[row_detectors].all()
        faults = np.flatnonzero(is_shared & (source_index < index and not is_first_pass))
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
        "observables": target.model.pack_observables(),
        "column_offsets": columns.offsets,
        "column_rows": rows.astype(np.int32),
        "weights": _compute_weights(target.model.probabilities),
        "implication_offsets": implications.offsets,
        "implied_columns": implications.elements,
        "implied_weights": _compute_weights(conditionals),
    }


def _add_unseen_detectors(model: ErrorModel, group: Array) -> Array:
    """Add the detectors of each fault that flips observables of `group` but no detector of it."""
    detectors = model.list_detectors()
    is_unseen = detectors.count_marked(group[detectors.elements]) == 0
    is_unseen &= model.faults.count_marked(group[model.faults.elements]) > 0
    extended = group.copy()
    extended[detectors.select(np.flatnonzero(is_unseen)).elements] = True
    return extended


def build_sectors(model: ErrorModel, groups: list[Array], is_herald: Array) -> dict[str, Array]:
    """Return the arrays of decoder `bp-ensemble`, for a model after `remove_likely_faults`.

    The sectors are the heralds, the other detectors outside the first group, and then each group.

    Args:
        groups: masks of targets: some observables, and the detectors that predict them.

    Returns:
        sector_count: shape (1,): the number of nonempty sectors.
        announced_offsets, announced_bits: a `SetTable` of the bits that each node toggles, in a
            syndrome's words followed by the prediction's, if there is any.
        sector<i>_observables: as `column_observables` of `graph.build_check_matrix`.
        sector<i>_detectors: int32: the detector of each row.
        sector<i>_column_offsets, sector<i>_column_rows: a `SetTable` of each column's rows.
        sector<i>_weights: int16, by column: its weight while no herald announces it.
        sector<i>_implication_offsets, sector<i>_implied_columns: a `SetTable` with a set for each
            column of each sector: the columns of this sector that it makes likelier.
        sector<i>_implied_weights: int16: their weights in that case.
        The arrays of `build_search_arrays`.
    """
    node_detectors = np.unique(model.list_detectors().elements)
    model, flips = remove_announced_flips(model, is_herald)
    groups = [_add_unseen_detectors(model, group) for group in groups]
    is_detector = np.arange(len(groups[0])) < model.detector_count
    is_herald = np.pad(is_herald, (0, model.observable_count)) & ~np.any(groups, axis=0)
    is_unheralded = model.faults.count_marked(is_herald[model.faults.elements]) == 0
    projections = []
    for is_kept in (is_herald, is_detector & ~is_herald & ~groups[0], *groups):
        columns, indices = project_faults(model, is_kept, model.probabilities * is_unheralded)
        if columns.faults.set_count:
            is_implied = ~is_unheralded if is_kept is is_herald else is_unheralded
            projections.append(_Projection(is_kept, columns, indices, is_implied))
    arrays = {
        "node_detectors": node_detectors,
        "sector_count": np.array([len(projections)]),
    }
    if len(flips.elements):
        offsets, targets = flips.select(node_detectors)
        observable_bits = targets - model.detector_count + 64 * -(-len(node_detectors) // 64)
        nodes = np.searchsorted(node_detectors, targets)
        bits = np.where(targets < model.detector_count, nodes, observable_bits)
        arrays |= {"announced_offsets": offsets, "announced_bits": bits.astype(np.int32)}
    for index in range(len(projections)):
        sector = _build_sector(projections, index, model.probabilities)
        arrays |= {f"sector{index}_{key}": array for key, array in sector.items()}
    return arrays | build_search_arrays(model, node_detectors)


def build_search_arrays(
    model: ErrorModel, node_detectors: Array, max_component_size: int = _MAX_SEARCH_ENTRY_COUNT
) -> dict[str, Array]:
    """Return the arrays of `search.load_search_model`, or none if every component is too large.

    Faults flip only `node_detectors`. The search has the smallest components that fit its memory,
    each with at most `max_component_size` faults.
    """
    detectors = model.list_detectors()
    labels = label_components(detectors, model.detector_count)
    fault_labels = labels[detectors.elements[detectors.offsets[:-1]]]
    entry_counts = np.bincount(fault_labels, model.faults.sizes)
    entry_counts[np.bincount(fault_labels) > max_component_size] = 0
    kept = np.argsort(entry_counts, stable=True)[np.count_nonzero(entry_counts == 0) :]
    if not len(kept := kept[np.cumsum(entry_counts[kept]) <= _MAX_SEARCH_ENTRY_COUNT]):
        return {}
    members = SetTable.from_sizes(np.ones_like(node_detectors), labels[node_detectors])
    members = members.transpose(model.detector_count).select(kept)
    word_offsets = np.append(0, np.cumsum(-(-members.sizes // 64)))
    shifts = (64 * word_offsets - members.offsets)[members.list_rows()]
    bits, nodes = np.full(64 * word_offsets[-1], -1, np.int32), np.zeros_like(labels)
    nodes[node_detectors[members.elements]] = shifts + np.arange(len(shifts))
    bits[nodes[node_detectors[members.elements]]] = members.elements
    fault_counts = np.bincount(fault_labels, model.probabilities)[kept]
    order = np.argsort(-model.probabilities, stable=True)
    model = model.select(order[np.isin(fault_labels[order], kept)])
    detectors = model.list_detectors()
    return {
        "search_bits": bits,
        "search_word_offsets": word_offsets,
        "fault_offsets": detectors.offsets,
        "fault_nodes": nodes[detectors.elements],
        "fault_weights": _compute_weights(model.probabilities),
        "fault_observables": model.pack_observables(),
        # A failed search for three faults costs as much as decoding, so it must be rare.
        "max_fault_counts": np.where(fault_counts < 1, 3, 2),
    }
