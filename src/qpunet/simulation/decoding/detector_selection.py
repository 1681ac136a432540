"""Finds the detectors that a decoder should skip or treat apart."""

import dataclasses
import heapq

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.model import Circuit, Parities
from qpunet.simulation.error_model.detector_model import (
    ErrorModel,
    build_error_model,
    propagate_deterministic,
)
from qpunet.simulation.error_model.fault_sites import list_fault_sites
from qpunet.simulation.error_model.graphs import label_components
from qpunet.simulation.kernels.jit import kernel
from qpunet.simulation.kernels.set_pool import MAX_ELEMENT_COUNT, get_table
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

_MAX_CANCELLED_SHARE = 0.01
"""A decoder takes a silent herald for proof that none of its channels fired. A detector for which
that is wrong more often is no herald: see journal/hardware-heralds.md."""

_MAX_LOCAL_TERM_COUNT = 8
_MAX_GLOBAL_SUM_SIZE_RATIO = 1.5


def clear_detectors(circuit: Circuit, is_cleared: Array) -> Circuit:
    """Return `circuit` without the records of some detectors. Every detector keeps its index."""
    records = _get_records(circuit.detectors)
    kept = records.keep_elements(~is_cleared[records.list_rows()])
    detectors = Parities(kept.offsets.astype(np.int64), kept.elements)
    return dataclasses.replace(circuit, detectors=detectors)


def _get_records(parities: Parities) -> SetTable:
    return SetTable.from_sizes(np.diff(parities.offsets), parities.records)


def find_cancelling_detectors(circuit: Circuit) -> Array:
    """Mark the sums of heralded channels that are often silent because two of them fired."""
    detectors, operations = _get_records(circuit.detectors), circuit.operations
    channels, rows = operations[operations["kind"] == model.HERALD], detectors.list_rows()
    probabilities = np.full(circuit.record_count, np.nan)  # Any other record fails the comparison.
    probabilities[channels["argument"]] = circuit.channels1[channels["b"]].sum(axis=1)
    none_fired, biases = np.ones((2, detectors.set_count))
    np.multiply.at(none_fired, rows, 1 - probabilities[detectors.elements])
    np.multiply.at(biases, rows, 1 - 2 * probabilities[detectors.elements])
    return (detectors.sizes > 1) & (none_fired < (1 - _MAX_CANCELLED_SHARE) * (1 + biases) / 2)


def find_heralds(circuit: Circuit) -> Array:
    """Return, by detector, whether it announces a fault that flips other targets.

    Such a detector reads only heralded channels, or one flag: the result of a qubit that has no
    two-qubit gate, which is part of no other parity and never flips with another herald. Nor is it
    flipped by a fault with p > 1/2, since its firing could then mean that no other fault occurred.
    Likewise, two of its channels must rarely fire together, since it then stays silent.
    """
    detectors = _get_records(circuit.detectors)
    kinds = np.ascontiguousarray(circuit.operations["kind"])
    gates, measurements, channels = (
        circuit.operations.take(np.flatnonzero(kinds == kind))
        for kind in (model.GATE2, model.MEASURE, model.HERALD)
    )
    is_isolated = np.ones(circuit.qubit_count, np.bool_)
    is_isolated[gates["a"]] = is_isolated[gates["b"]] = False
    is_flag = np.zeros(circuit.record_count, np.bool_)
    is_flag[measurements["argument"]] = is_isolated[measurements["a"]]
    is_flag[detectors.select(np.flatnonzero(detectors.sizes > 1)).elements] = False
    is_flag[circuit.observables.records] = False
    is_channel = np.zeros(circuit.record_count, np.bool_)
    is_channel[channels["argument"]] = True
    reads_flag = detectors.count_marked(is_flag[detectors.elements]) > 0
    reads_channels = detectors.count_marked(~is_channel[detectors.elements]) == 0
    reads_channels &= ~find_cancelling_detectors(circuit)
    is_herald: Array = reads_flag | (reads_channels & (detectors.sizes > 0))
    if is_herald.any():
        error_model = build_error_model(circuit, should_decompose=False)
        faults = error_model.list_detectors()
        is_shared = faults.count_marked(is_herald[faults.elements]) > 1
        ambiguous = faults.select(np.flatnonzero(is_shared | (error_model.probabilities > 0.5)))
        announced = faults.select(np.flatnonzero(error_model.faults.sizes > 1))
        is_herald[ambiguous.elements] &= ~reads_flag[ambiguous.elements]
        is_herald &= np.bincount(announced.elements, minlength=len(is_herald)) > 0
    return is_herald


def remove_redundant_detectors(
    circuit: Circuit, *, keeps_global_sums: bool = False, parts: ErrorModel | None = None
) -> tuple[Circuit, ErrorModel]:
    """Return `circuit` without its redundant detectors, and its decomposed error model.

    A detector that is a sum of others has no information, but turns their edges into hyperedges.
    One that sums whole components takes the place of their boundary. It stays unless it keeps a
    fault from splitting into two edges to a boundary, as a toric code's last check does.

    Args:
        keeps_global_sums: whether to keep a detector of ordinary size that sums many others, like
            the last checks of a bicycle code. Belief propagation converges faster with them.
        parts: the decomposed error model of `circuit`, if the caller has it.
    """
    parts = parts or build_error_model(circuit, should_decompose=True)
    has_hyperedges = parts.has_hyperedges()
    if has_hyperedges or _has_closed_component(parts):
        is_redundant = _find_redundant_detectors(circuit, keeps_global_sums)
        if is_redundant.any():
            reduced_circuit = clear_detectors(circuit, is_redundant)
            reduced_parts = build_error_model(reduced_circuit, should_decompose=True)
            if has_hyperedges or _splits_more_faults(reduced_parts, parts):
                return reduced_circuit, reduced_parts
    return circuit, parts


def _splits_more_faults(reduced_parts: ErrorModel, parts: ErrorModel) -> bool:
    """A fault that splits adds its probability to two parts instead of one."""
    if reduced_parts.faults.set_count != parts.faults.set_count:
        return reduced_parts.faults.set_count < parts.faults.set_count
    probabilities = np.sort([reduced_parts.probabilities, parts.probabilities])
    return not np.allclose(probabilities[0], probabilities[1], rtol=1e-9, atol=0)


def _has_closed_component(parts: ErrorModel) -> bool:
    """Return whether some component of a graph has no boundary, so that its detectors sum to 0."""
    edges = parts.list_detectors()
    labels = label_components(edges, parts.detector_count)[edges.elements]
    return not np.isin(labels, labels[edges.offsets[:-1][edges.sizes == 1]]).all()


def _list_generators(circuit: Circuit) -> SetTable:
    """Return the nonempty detector sets of the generators of every possible fault.

    Unlike the parts of a fault, the generators do not depend on which detectors are declared.
    """
    pool, groups = list_fault_sites(circuit, propagate_deterministic(circuit), should_factor=False)
    set_ids = []
    for sites in groups:
        cases = np.arange(sites.probabilities.shape[1]) * (sites.probabilities > 0)
        masks = np.bitwise_or.reduce(cases, axis=1)[sites.rows, None]
        is_used = masks >> np.arange(sites.generator_sets.shape[1]) & 1 == 1
        set_ids.append(sites.generator_sets[is_used])
    sets = get_table(pool).select(np.unique(np.concatenate(set_ids)))
    sets = sets.keep_elements(sets.elements < len(circuit.detectors))
    return sets.select(np.flatnonzero(sets.sizes))


def _find_redundant_detectors(circuit: Circuit, keeps_global_sums: bool) -> Array:
    """Mark one detector of each linear dependency: the one that adds most to hyperedges."""
    is_redundant = np.zeros(len(circuit.detectors), np.bool_)
    faults = _list_generators(circuit)
    # In this order, most detectors lead with a fault of their own and need no elimination.
    faults = faults.select(np.argsort(faults.elements[faults.offsets[:-1]], stable=True))
    detector_faults = faults.transpose(len(is_redundant))
    rows: dict[bytes, int] = {}
    offsets, elements = detector_faults
    for detector in np.flatnonzero(detector_faults.sizes).tolist():
        row = elements[offsets[detector] : offsets[detector + 1]].tobytes()
        is_redundant[detector] = rows.setdefault(row, detector) != detector
    excesses = np.maximum(faults.count_marked(~is_redundant[faults.elements]) - 2, 0)
    weights = np.bincount(faults.elements, np.repeat(excesses, faults.sizes), len(is_redundant))
    sizes = detector_faults.sizes
    distinct = np.fromiter(rows.values(), np.int32)
    sums = _find_sums(detector_faults, distinct, np.lexsort((sizes, weights)))
    is_redundant[list(sums)] = True
    max_size = _MAX_GLOBAL_SUM_SIZE_RATIO * sizes[~is_redundant].max(initial=0)
    # Elimination can chain local sums into one that only looks global.
    if keeps_global_sums and min(sums.values(), default=0) > _MAX_LOCAL_TERM_COUNT:
        is_redundant[list(sums)] = sizes[list(sums)] > max_size
    return is_redundant


def _find_sums(detector_faults: SetTable, detectors: Array, order: Array) -> dict[int, int]:
    """Return the `detectors` that are sums of those before them in `order`, with the term counts.

    This is Gaussian elimination on sparse rows, each with its faults from the last to the first,
    and then the detectors that were added into it. A row whose faults cancel leads with its last
    detector.

    Raises:
        RefusalError: the reduced rows have more than `MAX_ELEMENT_COUNT` entries.
    """
    offsets, faults = detector_faults.select(detectors)
    fault_count = int(faults.max(initial=-1)) + 1
    keys = fault_count + np.argsort(order[::-1])[detectors]
    columns = np.insert(fault_count - 1 - faults, offsets[1:], keys)
    rows = SetTable.from_sizes(np.diff(offsets) + 1, columns)
    if len(sizes := _eliminate_rows(rows, fault_count + len(order))[fault_count:]) < len(order):
        raise RefusalError(
            f"the search for redundant detectors exceeds {MAX_ELEMENT_COUNT:,} entries; declare "
            'detectors that fewer faults flip, or use decoder = "none"'
        )
    return {int(order[~key]): int(sizes[key]) - 1 for key in np.flatnonzero(sizes)}


@kernel
def _eliminate_rows(rows: SetTable, column_count: int) -> Array:
    """Return, by column, the size of the reduced row that starts there, or nothing if too large.

    The rows must be linearly independent.
    """
    starts, sizes = np.zeros(column_count, np.int64), np.zeros(column_count, np.int64)
    is_set, is_queued = np.zeros(column_count, np.bool_), np.zeros(column_count, np.bool_)
    reduced = [np.int32(0)]
    for row in range(len(rows.offsets) - 1):
        heap = list(rows.elements[rows.offsets[row] : rows.offsets[row + 1]])
        heapq.heapify(heap)
        for column in heap:
            is_set[column] = is_queued[column] = True
        while not is_set[heap[0]] or sizes[heap[0]]:
            pivot = heapq.heappop(heap)
            is_queued[pivot] = False
            for index in range(starts[pivot], starts[pivot] + sizes[pivot] * is_set[pivot]):
                column = reduced[index]
                is_set[column] ^= True
                if is_set[column] and not is_queued[column]:
                    is_queued[column] = True
                    heapq.heappush(heap, column)
        starts[heap[0]] = len(reduced)
        for column in heap:
            if is_set[column]:
                reduced.append(column)
            is_set[column] = is_queued[column] = False
        sizes[heap[0]] = len(reduced) - starts[heap[0]]
        if len(reduced) > MAX_ELEMENT_COUNT:
            return sizes[:0]
    return sizes
