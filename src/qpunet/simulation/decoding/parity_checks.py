"""Finds every parity of measurement results that is deterministic in the noiseless circuit.

Noiseless shots differ from the reference sample by a sum of gauges: Pauli frames that stabilize the
state where they enter. The walk keeps each gauge as one bit column of `frames`, whose rows 2 q and
2 q + 1 are the X and Z components on qubit q. A column is free while it flips no record so far.

A measurement that a free column flips is random. That column becomes tied to the record, and is
added to the other columns that flip it, so each tied column flips exactly one random record. Any
other result equals the parity of the records of the tied columns that flip it, which is a check.
Columns that have become the identity are dropped, unless later feedback adds to them.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.commutation import anticommute
from qpunet.simulation.circuit.gates import ANTICOMMUTING_PAULI, CONJUGATED_PAULI
from qpunet.simulation.circuit.model import PAULI_X, PAULI_Z, Circuit
from qpunet.simulation.kernels.jit import int64_kernel
from qpunet.simulation.kernels.set_pool import MAX_ELEMENT_COUNT, extend_array
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.simulation.kernels.simd import count_trailing_zeros
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

_ONE = np.uint64(1)
# The last rows of `frames`: two for scratch, and the mask of free columns.
_SCRATCH_A, _SCRATCH_B, _FREE = -3, -2, -1
_COLUMN_COUNT, _ENTRY_COUNT = range(2)


class _Gauges(NamedTuple):
    """Record r is the parity of the random records `entries[spans[r, 0]:spans[r, 1]]`.

    `last_uses` has by record the last position of feedback that depends on it, or -1.
    """

    frames: Array
    spans: Array
    entries: Array
    is_random: Array
    column_records: Array
    record_columns: Array
    last_uses: Array
    counts: Array


def find_parity_checks(circuit: Circuit) -> SetTable:
    """Return a basis of the record sets whose flips have even parity in every noiseless shot.

    Raises:
        RefusalError: the basis has more than `MAX_ELEMENT_COUNT` entries.
    """
    qubit_count, operations = circuit.qubit_count, circuit.operations
    gauges = _Gauges(
        np.zeros((2 * qubit_count + 3, qubit_count // 64 + 1), np.uint64),
        np.zeros((circuit.record_count, 2), np.int32),
        np.zeros(1, np.int32),
        np.zeros(circuit.record_count, np.bool_),
        np.full(64 * (qubit_count // 64 + 1), -1, np.int32),
        np.zeros(circuit.record_count, np.int32),
        np.full(circuit.record_count + 1, -1, np.int32),
        np.zeros(2, np.int64),
    )
    positions = np.flatnonzero(operations["kind"] == model.FEEDBACK)
    np.maximum.at(gauges.last_uses, operations["argument"][positions], positions)
    _start_gauges(gauges, qubit_count)
    position = 0
    while (position := _apply_operations(gauges, operations, position)) < len(operations):
        gauges = _grow_gauges(gauges, position)
    records = np.flatnonzero(~gauges.is_random)
    starts, ends = gauges.spans[records].T
    spans = SetTable(np.column_stack((starts, ends)).ravel(), gauges.entries)
    tied = spans.select(2 * np.arange(len(records)))
    members = np.insert(tied.elements, tied.offsets[1:], records)
    return SetTable.from_sizes(tied.sizes + 1, members)


def _add_columns(gauges: _Gauges, position: int) -> _Gauges:
    """Drop the words of `frames` that no operation from `position` needs, and add free ones."""
    words = gauges.column_records.reshape(-1, 64)
    is_kept = gauges.frames[:_SCRATCH_A].any(axis=0)
    is_kept |= (gauges.last_uses[words] >= position).any(axis=1)
    records, padding = words[is_kept].ravel(), int(is_kept.sum()) // 2 + 1
    gauges.record_columns[records[records >= 0]] = np.flatnonzero(records >= 0)
    gauges.counts[_COLUMN_COUNT] = len(records)
    return gauges._replace(
        frames=np.pad(gauges.frames.compress(is_kept, axis=1), ((0, 0), (0, padding))),
        column_records=np.pad(records, (0, 64 * padding), constant_values=-1),
    )


def _grow_gauges(gauges: _Gauges, position: int) -> _Gauges:
    column_count, entry_count = gauges.counts
    if column_count == 64 * gauges.frames.shape[1]:
        return _add_columns(gauges, position)
    if entry_count > MAX_ELEMENT_COUNT:
        raise RefusalError(
            f"the circuit has no observable, and the parity checks of its results have more than "
            f"{MAX_ELEMENT_COUNT:,} entries; add an OBSERVABLE_INCLUDE"
        )
    return gauges._replace(entries=extend_array(gauges.entries, 2 * (entry_count + column_count)))


@int64_kernel
def _toggle_pauli(frames: Array, qubit: int, pauli: int, column: int) -> None:
    for component in range(2):
        if pauli >> component & 1:
            frames[2 * qubit + component, column >> 6] ^= _ONE << np.uint64(column & 63)


@int64_kernel
def _add_free_column(gauges: _Gauges, qubit: int, pauli: int) -> None:
    column = gauges.counts[_COLUMN_COUNT]
    gauges.counts[_COLUMN_COUNT] += 1
    gauges.frames[_FREE, column >> 6] |= _ONE << np.uint64(column & 63)
    _toggle_pauli(gauges.frames, qubit, pauli, column)


@int64_kernel
def _start_gauges(gauges: _Gauges, qubit_count: int) -> None:
    for qubit in range(qubit_count):
        _add_free_column(gauges, qubit, PAULI_Z)


@int64_kernel
def _add_row(frames: Array, destination: int, source: int) -> None:
    destination_row, source_row = frames[destination], frames[source]
    for word in range(len(source_row)):
        destination_row[word] ^= source_row[word]


@int64_kernel
def _find_anticommuting(frames: Array, qubit: int, pauli: int, scratch: int) -> None:
    """Set row `scratch` to the columns that anticommute with `pauli` on `qubit`."""
    _add_row(frames, scratch, scratch)
    for component in range(2):
        if anticommute(1 << component, pauli):
            _add_row(frames, scratch, 2 * qubit + component)


@int64_kernel
def _apply_pauli(frames: Array, qubit: int, pauli: int, scratch: int) -> None:
    """Multiply the columns in row `scratch` by `pauli` on `qubit`."""
    for component in range(2):
        if pauli >> component & 1:
            _add_row(frames, 2 * qubit + component, scratch)


@int64_kernel
def _find_free_column(frames: Array, scratch: int) -> int:
    for word in range(frames.shape[1]):
        bits = frames[scratch, word] & frames[_FREE, word]
        if bits:
            return 64 * word + int(count_trailing_zeros(bits))
    return -1


@int64_kernel
def _tie_column(gauges: _Gauges, column: int, record: int, scratch: int) -> None:
    """Add `column` to the other columns in row `scratch`, and leave only it in that row."""
    frames, word, bit = gauges.frames, column >> 6, _ONE << np.uint64(column & 63)
    frames[scratch, word] ^= bit
    for row in range(len(frames) - 3):
        if frames[row, word] & bit:
            _add_row(frames, row, scratch)
    _add_row(frames, scratch, scratch)
    frames[scratch, word] = bit
    frames[_FREE, word] ^= bit
    gauges.column_records[column], gauges.record_columns[record] = record, column
    gauges.is_random[record] = True


@int64_kernel
def _store_record(gauges: _Gauges, record: int, scratch: int) -> None:
    end = gauges.spans[record, 0] = gauges.counts[_ENTRY_COUNT]
    for word in range(gauges.frames.shape[1]):
        bits = gauges.frames[scratch, word]
        while bits:
            source = gauges.column_records[64 * word + count_trailing_zeros(bits)]
            gauges.entries[end] = source
            gauges.last_uses[source] = max(gauges.last_uses[source], gauges.last_uses[record])
            bits &= bits - _ONE
            end += 1
    gauges.spans[record, 1] = gauges.counts[_ENTRY_COUNT] = end


@int64_kernel
def _apply_operations(gauges: _Gauges, operations: Array, position: int) -> int:
    """Continue from `position` while there is room for another column and another record."""
    frames, counts = gauges.frames, gauges.counts
    first, second = len(frames) + _SCRATCH_A, len(frames) + _SCRATCH_B
    while position < len(operations) and counts[_COLUMN_COUNT] < 64 * frames.shape[1]:
        if counts[_ENTRY_COUNT] + counts[_COLUMN_COUNT] > len(gauges.entries):
            break
        operation = operations[position]
        position += 1
        kind, code, record = operation["kind"], operation["code"], operation["argument"]
        a, b = operation["a"], operation["b"]
        if kind == model.GATE1:
            # The X component is what anticommutes with Z. Each component adds its own change.
            _find_anticommuting(frames, a, PAULI_Z, first)
            _find_anticommuting(frames, a, PAULI_X, second)
            _apply_pauli(frames, a, CONJUGATED_PAULI[code, PAULI_X] ^ PAULI_X, first)
            _apply_pauli(frames, a, CONJUGATED_PAULI[code, PAULI_Z] ^ PAULI_Z, second)
        elif kind == model.GATE2:
            _find_anticommuting(frames, a, code & 3, first)
            _find_anticommuting(frames, b, code >> 2, second)
            _apply_pauli(frames, b, code >> 2, first)
            _apply_pauli(frames, a, code & 3, second)
        elif kind == model.FEEDBACK:
            for entry in range(gauges.spans[record, 0], gauges.spans[record, 1]):
                _toggle_pauli(frames, a, code, gauges.record_columns[gauges.entries[entry]])
        elif kind == model.MEASURE or kind == model.RESET:
            _find_anticommuting(frames, a, code, first)
            column = _find_free_column(frames, first)
            if kind == model.RESET:
                _apply_pauli(frames, a, ANTICOMMUTING_PAULI[code], first)
            else:
                if column >= 0:
                    _tie_column(gauges, column, record, first)
                _store_record(gauges, record, first)
            # If no free column anticommutes with the Pauli, they already span it.
            if column >= 0:
                _add_free_column(gauges, a, code)
    return position
