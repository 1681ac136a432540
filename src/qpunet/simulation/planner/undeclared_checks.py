"""Finds the repeated checks for which a circuit declares no `DETECTOR`, such as one basis's."""

import functools
import operator

import numpy as np

from qpunet.simulation.circuit.model import GATE2, MEASURE, Circuit, Parities
from qpunet.simulation.planner.logical_classes import RecordVectors, find_window, reduce_vectors
from qpunet.support.arrays import Array

_MIN_CHECK_SIZE, _MAX_SIZE_FACTOR = 4, 2
"""A local check has at most twice the records of the largest detector, or of `_MIN_CHECK_SIZE`."""
_MAX_NEIGHBOR_DISTANCE = 2
_Basis = dict[int, tuple[int, int, frozenset[int]]]
"""By leading bit: the first record of a sum of records, its vector and its records."""


def _sum_vectors(parities: Parities, vectors: list[int]) -> list[int]:
    rows = np.split(parities.records, parities.offsets[1:-1])
    return [functools.reduce(operator.xor, [vectors[i] for i in row.tolist()], 0) for row in rows]


def _list_check_ends(circuit: Circuit, measured: Array, encoded: RecordVectors) -> set[int]:
    """Return the last record of each constant parity that is no sum of detectors or observables."""
    free_records, vectors = encoded
    count, declared = len(free_records), dict[int, int]()
    for parities in (circuit.detectors, circuit.observables):
        sums = _sum_vectors(parities, vectors)
        list(reduce_vectors((x for x in sums if x.bit_length() <= count), declared))
    records = free_records[np.isin(free_records, measured)].tolist()
    lengths = map(int.bit_length, reduce_vectors(map(vectors.__getitem__, records), {}, count))
    return {int(free_records[x - 1]) for x in lengths if x <= count and x not in declared}


def _insert_record(basis: _Basis, record: int, vector: int) -> frozenset[int]:
    """Add `record`, and return the constant parity that ends with it and starts latest, if any.

    The basis keeps the later of two sums with one leading bit.
    """
    first, records = record, frozenset([record])
    while vector:
        row = first, vector, records
        if (pivot := basis.setdefault(vector.bit_length(), row)) is row:
            return frozenset()
        if pivot[0] < first:
            basis[vector.bit_length()] = row
        first, vector, records = min(first, pivot[0]), vector ^ pivot[1], records ^ pivot[2]
    return records


def _find_local_parity(records: list[int], vectors: list[int]) -> frozenset[int]:
    """Return a constant parity of the last of `records` and its neighbours, if there is one.

    Neighbours anticommute with a common measurement, so they exclude a global parity.
    """
    mask = vectors[records[-1]]
    for _ in range(_MAX_NEIGHBOR_DISTANCE):
        neighbors, basis = [record for record in records if vectors[record] & mask], _Basis()
        if parity := [_insert_record(basis, record, vectors[record]) for record in neighbors][-1]:
            return parity
        mask = functools.reduce(operator.or_, map(vectors.__getitem__, neighbors))
    return frozenset()


def _shorten_parity(parity: frozenset[int], checks: dict[int, frozenset[int]]) -> frozenset[int]:
    """Return `parity` without the earlier `checks` that it contains, which are by last record."""
    for record in sorted(parity, reverse=True)[1:]:
        parity = min(parity, parity ^ checks.get(record, frozenset()), key=len)
    return parity


def list_undeclared_checks(
    circuit: Circuit, encoded: RecordVectors
) -> tuple[list[Array], list[Array]]:
    """Return the records of a detector for each constant parity that `circuit` does not declare.

    A check is compared with its previous measurement, or else with the latest records that
    determine it. The first round has no detector, even where its checks are redundant. The
    first list has the local checks. The second has the large ones, which may be global parities
    that no decoder uses, like the product of a Floquet code's measurements.

    Args:
        encoded: `encode_records` of `circuit`.
    """
    measurements = circuit.operations[circuit.operations["kind"] == MEASURE]
    operations = circuit.operations[np.argmax(circuit.operations["kind"] == GATE2) :]
    measured = operations["argument"][operations["kind"] == MEASURE]
    if not (ends := _list_check_ends(circuit, measured, encoded)):
        return [], []
    max_size = _MAX_SIZE_FACTOR * np.diff(circuit.detectors.offsets).max(initial=_MIN_CHECK_SIZE)
    first_round_end = find_window(circuit)[0]
    basis: _Basis = {}
    rows = np.split(circuit.detectors.records, circuit.detectors.offsets[1:-1])
    checks = {int(row.max()): frozenset(row.tolist()) for row in rows if len(row)}
    previous_records, local, large = dict[int | tuple[int, int], int](), [], []
    records = measurements["argument"].tolist()
    vectors = [vector >> len(encoded.free_records) for vector in encoded.vectors]
    for index, (record, qubit) in enumerate(zip(records, measurements["a"].tolist(), strict=True)):
        parity = _insert_record(basis, record, vectors[record])
        previous = previous_records.get(key := vectors[record] or (qubit, 0))
        previous_records[key] = record
        if record not in ends or (previous is None and record <= first_round_end):
            continue
        if previous is not None:
            parity = frozenset([previous, record])
        elif len(parity) > max_size:
            parity = _find_local_parity(records[: index + 1], vectors) or parity
        if len(parity := _shorten_parity(parity, checks)) <= max_size:
            checks[record] = parity
            local.append(np.array(sorted(parity)))
        else:
            large.append(np.array(sorted(parity)))
    return local, large
