"""Rewrites the faults of heralds for the decoders of hypergraphs, which assume independent faults.

The cases of one heralded channel exclude each other, and a herald can make a flip likelier than
not. See journal/bugs/decoders/heralds-that-are-no-erasures.md.
"""

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.error_model.detector_model import ErrorModel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array

_MAX_HERALD_PROBABILITY = 0.01
"""The odds of independent faults are then within 1% of the ratios of their probabilities."""
_MAJORITY_SHARE = 0.5 + 1e-9
"""An erasure flips each target in half of its cases, whatever the rounding."""
_MIN_MAJORITY_RATIO = 0.5
"""Of the probability of the case that flips the majority's targets to that of the likeliest."""


def scale_exclusive_faults(circuit: Circuit, whole: ErrorModel, is_herald: Array) -> ErrorModel:
    """Return `whole` with rarer faults for each herald that reads one heralded channel.

    A herald is observed, so only the ratios of its faults matter. Rare independent faults have
    those ratios as their odds, and two of them never explain a silent herald.
    """
    operations, detectors = circuit.operations, circuit.detectors
    is_channel = np.zeros(circuit.record_count, np.bool_)
    is_channel[operations["argument"][operations["kind"] == model.HERALD]] = True
    heralds = np.flatnonzero(is_herald & (np.diff(detectors.offsets) == 1))
    is_exclusive = np.zeros(whole.detector_count + whole.observable_count, np.bool_)
    is_exclusive[heralds] = is_channel[detectors.records[detectors.offsets[heralds]]]
    faults = whole.faults.keep_elements(is_exclusive[whole.faults.elements])
    rows, factors = faults.list_rows(), np.ones(faults.set_count)
    totals = np.bincount(faults.elements, whole.probabilities[rows], len(is_exclusive))
    np.minimum.at(factors, rows, _MAX_HERALD_PROBABILITY / totals[faults.elements])
    return whole._replace(probabilities=whole.probabilities * factors)


def remove_announced_flips(whole: ErrorModel, is_herald: Array) -> tuple[ErrorModel, SetTable]:
    """Add to each herald's faults the targets that most of them flip, or else the likeliest.

    Returns:
        The new model, and those targets for each detector. A shot of `whole` becomes one of the new
        model if each of its defects toggles them.
    """
    target_count, faults = whole.detector_count + whole.observable_count, whole.faults
    is_herald_entry = np.pad(is_herald, (0, whole.observable_count))[faults.elements]
    heralds = faults.keep_elements(is_herald_entry).to_matrix(whole.detector_count)
    if not heralds.nnz:
        return whole, SetTable.from_sizes(np.zeros(whole.detector_count, np.int32), heralds.indices)
    weighted = heralds.multiply(whole.probabilities[:, None]).T.tocsr()
    joint = weighted @ faults.keep_elements(~is_herald_entry).to_matrix(target_count)
    joint.sort_indices()
    totals = np.repeat(weighted @ np.ones(faults.set_count), np.diff(joint.indptr))
    flips = SetTable(joint.indptr, joint.indices)
    flips = flips.keep_elements(joint.data > _MAJORITY_SHARE * totals)

    def add_flips(flips: SetTable) -> SetTable:
        sums = faults.to_matrix(target_count) + heralds @ flips.to_matrix(target_count)
        sums.sort_indices()
        return SetTable(sums.indptr, sums.indices).keep_elements(sums.data & 1 > 0)

    # The majority of each target can form a rare case, as Z does beside equally likely I and Y, or
    # I beside X and Z. That would leave "X or Z", whose exclusion no weights can express.
    majority_probabilities = weighted @ (add_flips(flips).sizes == 1)
    likeliest = np.asarray(weighted.argmax(axis=1)).ravel()
    is_rare = majority_probabilities < _MIN_MAJORITY_RATIO * whole.probabilities[likeliest]
    cases, count = faults.keep_elements(~is_herald_entry), flips.set_count
    flips = SetTable.from_sizes(
        np.append(flips.sizes, cases.sizes), np.append(flips.elements, cases.elements)
    ).select(
        np.where(is_rare & (np.diff(weighted.indptr) > 0), count + likeliest, np.arange(count))
    )
    return whole._replace(faults=add_flips(flips)), flips
