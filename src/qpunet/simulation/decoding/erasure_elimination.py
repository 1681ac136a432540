"""Applies each shot's heralds to the check matrix that a library decodes.

The faults of erased qubits have many cycles without weight, such as X, Y and Z of one qubit. Belief
propagation does not converge on those, and a search tries their combinations. Gaussian elimination
removes them exactly: in a graph, it contracts the erased edges. See journal/library-heralds.md.
"""

import functools
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.decoding.bundles import Predict
from qpunet.simulation.decoding.ensemble.sectors import project_faults
from qpunet.simulation.decoding.packed_rows import unpack_mask
from qpunet.simulation.error_model.detector_model import ErrorModel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array, ArrayBundle

FindFaults = Callable[[Array], Any]
"""Maps one uint8 syndrome to a mask or a list of columns."""

_SILENT_PRIOR = 1e-12
"""Of a fault whose herald is silent. Two channels of one herald can cancel."""
_SHARE_TOLERANCE = 0.01


class CheckMatrix(NamedTuple):
    """Each column's rows, and its prior. Every row has an entry."""

    columns: SetTable
    priors: Array
    row_count: int

    def to_sparse(self) -> Any:
        """Return the `scipy.sparse.csc_matrix`."""
        return self.columns.to_matrix(self.row_count).T


def wrap_library(model: ArrayBundle, create: Callable[[CheckMatrix], FindFaults]) -> Predict:
    """Return the decoder of a check matrix. It calls `create` for each new set of fired heralds."""
    node_count, observables = len(model["node_detectors"]), model["column_observables"]
    faults = _load_faults(model)
    is_herald = np.zeros(node_count + faults.observable_count, np.bool_)
    is_herald[:node_count] = model.get("node_is_herald", False)
    is_herald, fault_heralds = _assign_heralds(faults, is_herald)
    herald_words = np.packbits(np.pad(is_herald, (0, 64)), bitorder="little")
    herald_words = herald_words[: 8 * -(-node_count // 64)].view(np.uint64)

    @functools.lru_cache(1)
    def build_decoder(fired: bytes) -> Callable[[Array], Array]:
        erased = np.flatnonzero(np.isin(fault_heralds, np.frombuffer(fired, np.int64)))
        images = _eliminate_columns(faults.select(erased), is_herald)
        shot_priors = np.where(fault_heralds < 0, faults.probabilities, _SILENT_PRIOR)
        return _bind_decoder(faults._replace(probabilities=shot_priors), images, create)

    def predict(syndromes: Array) -> Array:
        flips = np.zeros((len(syndromes), observables.shape[1]), np.uint64)
        shots = np.flatnonzero((syndromes & ~herald_words).any(axis=1))
        has_herald = (syndromes[shots] & herald_words).any(axis=1)
        for shot in shots[np.argsort(has_herald, stable=True)]:  # The others share one decoder.
            defects = np.flatnonzero(unpack_mask(syndromes[shot], node_count))
            flips[shot] = build_decoder(defects[is_herald[defects]].tobytes())(defects)
        return flips

    build_decoder(b"")  # The library may reject an option.
    return predict


def _load_faults(model: ArrayBundle) -> ErrorModel:
    """Return the columns of `graph.build_check_matrix` as faults, whose detectors are its nodes."""
    node_count, offsets = len(model["node_detectors"]), model["column_offsets"]
    words = model["column_observables"]
    columns, bits = np.nonzero(np.unpackbits(words.view(np.uint8), axis=1, bitorder="little"))
    table = SetTable.from_sizes(
        np.diff(offsets) + np.bincount(columns, minlength=len(words)),
        np.insert(model["column_nodes"], offsets[columns + 1], node_count + bits),
    )
    return ErrorModel(node_count, 64 * words.shape[1], table, model["column_probabilities"])


def _assign_heralds(model: ErrorModel, is_herald: Array) -> tuple[Array, Array]:
    """Return the heralds of erased qubits, and each fault's such herald or -1.

    Elimination is exact only if a herald's faults are a group, and equally likely. Those of a qubit
    are 1, 2 or 4 faults, one of which flips only the herald, and half of which flip each other
    target of theirs. Any other herald stays a detector, like one that shares a fault with another.
    """
    faults, rows, count = model.faults, model.faults.list_rows(), len(is_herald)
    elements, probabilities = faults.elements, model.probabilities[rows]
    shares = probabilities / np.bincount(elements, probabilities)[elements]
    is_shared = (faults.count_marked(is_herald[elements]) > 1)[rows]
    is_herald[elements[is_shared | (shares < 0.25 - _SHARE_TOLERANCE)]] = False
    is_herald &= np.bincount(elements[(faults.sizes == 1)[rows]], minlength=count) > 0
    entries = np.flatnonzero(is_herald[elements])
    fault_heralds, fault_shares = np.full(faults.set_count, -1), np.zeros(faults.set_count)
    fault_heralds[rows[entries]], fault_shares[rows[entries]] = elements[entries], shares[entries]
    entries = np.flatnonzero((fault_heralds[rows] >= 0) & ~is_herald[elements])
    keys = fault_heralds[rows[entries]] * count + elements[entries]
    keys, groups = np.unique(keys, return_inverse=True)
    is_biased = abs(np.bincount(groups, fault_shares[rows[entries]]) - 0.5) > _SHARE_TOLERANCE
    is_herald[keys[is_biased] // count] = False
    return is_herald, np.where(is_herald[fault_heralds], fault_heralds, -1)


def _eliminate_columns(erased: ErrorModel, is_herald: Array) -> SetTable:
    """Return the image of each target under a linear map that takes heralds and `erased` to 0.

    An erased cycle can still flip observables. The other detectors cannot tell whether it did.
    """
    faults = erased.faults.keep_elements(~is_herald[erased.faults.elements])
    images: dict[int, set[int]] = {}

    def find_pivot(targets: set[int]) -> int:
        return max((target for target in targets if target < erased.detector_count), default=-1)

    for column in np.argsort(faults.sizes, stable=True).tolist():
        targets = set(faults.get_set(column))
        while (pivot := find_pivot(targets)) in images:
            targets ^= images[pivot] | {pivot}
        if pivot >= 0:
            images[pivot] = targets - {pivot}
    for pivot in sorted(images):
        for other in images[pivot] & images.keys():
            images[pivot] ^= images[other] | {other}
    indices = np.arange(len(is_herald))
    identity = SetTable.from_sizes(~is_herald, indices[~is_herald])
    indices[list(images)] = len(indices) + np.arange(len(images))
    return identity.append([*map(list, images.values())]).select(indices)


def _bind_decoder(
    model: ErrorModel, images: SetTable, create: Callable[[CheckMatrix], FindFaults]
) -> Callable[[Array], Array]:
    """Return the function from a shot's defects to its flips, which decodes their `images`."""
    node_count, target_count = model.detector_count, images.set_count
    product = model.faults.to_matrix(target_count) @ images.to_matrix(target_count)
    product.sort_indices()
    faults = SetTable(product.indptr, product.indices).keep_elements(product.data & 1 > 0)
    is_kept = np.ones(target_count, np.bool_)
    model, _ = project_faults(model._replace(faults=faults), is_kept, model.probabilities)
    (offsets, nodes), observables = model.list_detectors(), model.pack_observables()
    row_nodes, rows = np.unique(nodes, return_inverse=True)
    columns, priors = SetTable(offsets, rows.astype(np.int32)), np.minimum(model.probabilities, 0.5)
    find_faults = create(CheckMatrix(columns, priors, len(row_nodes))) if len(rows) else None

    def decode(defects: Array) -> Array:
        bits = np.bincount(images.select(defects).elements, minlength=target_count) & 1
        flips = np.packbits(bits[node_count:], bitorder="little").view(np.uint64)
        if find_faults and (syndrome := bits[row_nodes].astype(np.uint8)).any():
            flips ^= np.bitwise_xor.reduce(observables[find_faults(syndrome)])
        return flips

    return decode
