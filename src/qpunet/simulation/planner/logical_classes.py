"""Finds every logical class of a circuit from its gates and detectors, without its observables.

A *flow* is a set of records, among them Paulis on the output qubits, whose parity equals some Pauli
on the input qubits. Flows that lie wholly before or after a window of the circuit are stabilizers.
Every other flow carries logical information through the window.
"""

import dataclasses
import functools
import operator
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit.model import (
    GATE2,
    MEASURE,
    NOISE1,
    PAULI_X,
    PAULI_Z,
    PROBE,
    RESET,
    Circuit,
    Parities,
)
from qpunet.simulation.error_model.sensitivities import Sensitivities, propagate_sensitivities
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array

Window = tuple[int, int]
"""Two records: the operations after the measurement of the first, up to that of the second."""


def create_parities(sets: list[Array]) -> Parities:
    """Return the compressed rows of `sets` of records."""
    records = np.concatenate([np.zeros(0, np.int32), *sets]).astype(np.int32)
    return Parities(np.cumsum([0, *map(len, sets)], dtype=np.int64), records)


def find_window(circuit: Circuit) -> Window:
    """Return what lies between the first and the last round of checks.

    With fewer than three rounds, the window's first record is not below its second.
    """
    offsets, records = circuit.detectors.offsets, circuit.detectors.records
    starts = offsets[:-1][np.diff(offsets) > 0]
    extremes = np.stack(
        [np.minimum.reduceat(records, starts), np.maximum.reduceat(records, starts)]
    )
    firsts, lasts = extremes[:, extremes[0] < extremes[1]]
    measured = circuit.operations["argument"][circuit.operations["kind"] == MEASURE]
    start = measured[measured < lasts.min(initial=circuit.record_count)].max(initial=-1)
    return int(start), int(measured[measured <= firsts.max(initial=-1)].max(initial=-1))


def mark_window(circuit: Circuit, window: Window | None) -> Array:
    """Return whether each operation of an input or distributed circuit is in `window`."""
    kinds, qubits = circuit.operations["kind"], circuit.operations["a"]
    is_inside = np.full(len(kinds), window is None)
    if window is not None:
        rows = np.flatnonzero(kinds == MEASURE)
        start, stop = rows[np.isin(circuit.operations["argument"][rows], window)] + 1
        # An ancilla that is reset after its last gate in the window belongs to the last round.
        resets, gates = (np.flatnonzero(kinds[:stop] == kind) for kind in (RESET, GATE2))
        stops = np.full(circuit.qubit_count + 1, stop)
        stops[qubits[resets]] = resets
        for operands in (qubits[gates], circuit.operations["b"][gates]):
            stops[operands[gates > stops[operands]]] = stop
        is_inside[start:stop] = np.arange(start, stop) < stops[qubits[start:stop]]
    return is_inside


def propagate_window(circuit: Circuit, window: Window | None) -> Sensitivities:
    """Return sensitivities under which the faults outside `window` flip nothing."""
    sensitivities, is_outside = propagate_sensitivities(circuit), ~mark_window(circuit, window)
    sensitivities.operation_sets[is_outside] = 0
    is_outside &= circuit.operations["kind"] == MEASURE
    sensitivities.record_sets[circuit.operations["argument"][is_outside]] = 0
    return sensitivities


def propagate_to_inputs(circuit: Circuit) -> tuple[SetTable, Array, Array]:
    """Return the sets, those of X and Z on each probed qubit at the start, and `operation_sets`."""
    operations = circuit.operations
    markers = operations[operations["kind"] == PROBE][::2]
    markers["kind"] = NOISE1
    marked = dataclasses.replace(circuit, operations=np.concatenate([markers, operations]))
    sensitivities = propagate_sensitivities(marked)
    input_sets, operation_sets = np.split(sensitivities.operation_sets, [len(markers)])
    return sensitivities.sets, input_sets[:, :2].ravel(), operation_sets


def reduce_vectors(
    vectors: Iterable[int], pivots: dict[int, int], kept_bit_count: int = 0
) -> Iterator[int]:
    """Yield the nonzero remainders of Gaussian elimination on all but the low bits.

    Those with a higher bit are added to `pivots`.
    """
    for vector in vectors:
        remainder = vector
        while pivot := pivots.get(remainder.bit_length()):
            remainder ^= pivot
        if remainder.bit_length() > kept_bit_count:
            pivots[remainder.bit_length()] = remainder
        if remainder:
            yield remainder


class RecordVectors(NamedTuple):
    """The records that no detector ends with, and a vector for every record.

    A vector's low bits are the first kind of records that sum to this one, up to detectors. Next
    comes the sum's Pauli on the inputs. The high bits are the resets and measurements that the sum
    anticommutes with, so a flow has none.
    """

    free_records: Array
    vectors: list[int]


def encode_records(circuit: Circuit) -> RecordVectors:
    """Return the vectors of a circuit that probes X and Z on each output qubit."""
    operations, detectors = circuit.operations, circuit.detectors
    rows = [sorted(row.tolist()) for row in np.split(detectors.records, detectors.offsets[1:-1])]
    earlier_records = {row[-1]: row[:-1] for row in rows if row}
    written = operations["argument"][np.isin(operations["kind"], (MEASURE, PROBE))]
    free_records = written[~np.isin(written, list(earlier_records))]
    singletons = Parities(np.arange(len(free_records) + 1), free_records)
    sets, input_sets, operation_sets = propagate_to_inputs(
        dataclasses.replace(circuit, detectors=singletons, observables=create_parities([]))
    )

    is_collapse = np.isin(operations["kind"], (MEASURE, RESET))
    has_pauli = operations["code"][is_collapse, None] & np.array([PAULI_X, PAULI_Z]) > 0
    collapse_sets = dict.fromkeys(
        map(tuple, (operation_sets[is_collapse, :2] * has_pauli).tolist())
    )
    columns = [1 << index for index in range(len(free_records))]
    for bit, set_ids in enumerate([*zip(input_sets), *collapse_sets], len(columns)):
        for set_id in set_ids:
            for index in sets.get_set(set_id):
                columns[index] ^= 1 << bit
    vectors = [0] * circuit.record_count
    for record, column in zip(free_records.tolist(), columns, strict=True):
        vectors[record] = column
    for record, others in sorted(earlier_records.items()):
        vectors[record] = functools.reduce(operator.xor, [vectors[i] for i in others] or [0])
    return RecordVectors(free_records, vectors)


def select_records(records: Array, bits: int) -> Array:
    """Return the elements of `records` at the set bits of `bits`."""
    octets = np.frombuffer(bits.to_bytes(bits.bit_length() // 8 + 1, "little"), np.uint8)
    return records[
        np.flatnonzero(np.unpackbits(octets, count=len(records), bitorder="little").view(bool))
    ]


class FlowFinder:
    """The flows of a circuit, from its `encode_records`."""

    def __init__(self, circuit: Circuit, encoded: RecordVectors, window: Window) -> None:
        self._free_records, self._vectors = encoded
        probe_count = int(np.count_nonzero(circuit.operations["kind"] == PROBE))
        self._flow_bit_count = len(self._free_records) + probe_count
        records = np.flatnonzero([vector != 0 for vector in self._vectors])
        # A flow after the window has no Pauli on the inputs.
        sides = (
            (records[records <= window[0]], self._flow_bit_count),
            (records[records > window[1]][::-1], len(self._free_records)),
        )
        self._stabilizers = [
            (vector, select_records(side[0], bits))
            for side in sides
            for vector, bits in self._list_flows(*side)
        ]

    def _list_flows(self, records: Array, bit_count: int) -> Iterator[tuple[int, int]]:
        """Yield the vector and the record mask of each sum of `records` with only the low bits."""
        count = len(records)
        tagged = (self._vectors[record] << count | 1 << i for i, record in enumerate(records))
        for item in reduce_vectors(tagged, {}, count + bit_count):
            if 0 < item.bit_length() - count <= bit_count:
                yield item >> count, item & (1 << count) - 1

    def list_stabilizers(self) -> list[Array]:
        """Return the detectors that compare the first and the last round with perfect ones."""
        return [records for _, records in self._stabilizers]

    def list_logical_flows(self) -> Iterator[Array]:
        """Yield the records of independent flows through the window."""
        pivots: dict[int, int] = {}
        list(reduce_vectors((vector for vector, _ in self._stabilizers), pivots))
        for vector, bits in self._list_flows(self._free_records, self._flow_bit_count):
            if list(reduce_vectors([vector], pivots)):
                yield select_records(self._free_records, bits)
