"""Stim text to the array form."""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit import blocks, limits, model
from qpunet.simulation.circuit.model import Circuit, Parities
from qpunet.simulation.circuit.primitives import (
    DETECTOR_RECORD,
    DETECTOR_START,
    OBSERVABLE_RECORD,
    WAIT_START,
    FoldedCircuit,
    translate_instructions,
)
from qpunet.simulation.circuit.raw_pairs import check_raw_pairs
from qpunet.simulation.circuit.result_order import read_result_order
from qpunet.simulation.circuit.scanner import GATE_NAMES, ScannedText, scan_text
from qpunet.support.arrays import Array
from qpunet.support.errors import InvalidInputError

_READS_RECORD = np.isin(np.arange(256), (model.FEEDBACK, DETECTOR_RECORD, OBSERVABLE_RECORD))


class _ValidatedText(NamedTuple):
    scanned: ScannedText
    folded: FoldedCircuit
    qubit_labels: Array
    observable_count: int


def _count_observables(scanned: ScannedText) -> int:
    """An `OBSERVABLE_INCLUDE` declares its observable even if it has no targets."""
    gate = GATE_NAMES.index("OBSERVABLE_INCLUDE")
    instructions = np.flatnonzero(scanned.instructions["gate"] == gate)
    indices = [scanned.arguments[i][0] for i in scanned.instructions["arguments"][instructions]]
    if max(indices, default=0) >= limits.MAX_OBSERVABLE_COUNT:
        problem = f"an observable index must be below {limits.MAX_OBSERVABLE_COUNT:,}"
        raise scanned.build_error(instructions[np.argmax(indices)], problem)
    return int(max(indices, default=-1)) + 1


def _count_results(scanned: ScannedText, folded: FoldedCircuit) -> Array:
    """Return the number of measurement results of each instruction."""
    writers = folded.instructions[model.WRITES_MEASUREMENT[folded.operations["kind"]]]
    return np.bincount(writers, minlength=len(scanned.instructions))


def _check_lookbacks(scanned: ScannedText, folded: FoldedCircuit) -> None:
    """A lookback is valid in every iteration of its block if it is valid in the first."""
    kinds = folded.operations["kind"]
    counts = _count_results(scanned, folded)
    readers = folded.instructions[_READS_RECORD[kinds]]
    available_counts = blocks.sum_preceding_counts(scanned, counts)[readers]
    lookbacks = folded.operations["argument"][_READS_RECORD[kinds]]
    is_invalid = (lookbacks < 1) | (lookbacks > available_counts)
    if is_invalid.any():
        first = np.argmax(is_invalid)
        problem = (
            f"rec[-{lookbacks[first]}] refers to none of the {available_counts[first]} "
            "measurement results before it"
        )
        raise scanned.build_error(readers[first], problem)


def _compact_qubits(operations: Array) -> Array:
    """Renumber the qubits of `operations` from 0, in place, and return their old indices."""
    has_a = operations["a"] >= 0
    has_b = model.HAS_SECOND_QUBIT[operations["kind"]]
    first, second = operations["a"][has_a], operations["b"][has_b]
    is_used = np.zeros(max(first.max(initial=0), second.max(initial=0)) + 1, np.bool_)
    is_used[first] = is_used[second] = True
    labels = np.flatnonzero(is_used).astype(np.int32)
    indices = np.zeros(len(is_used), np.int32)
    indices[labels] = np.arange(len(labels))
    operations["a"][has_a], operations["b"][has_b] = indices[first], indices[second]
    return labels


def _validate_text(text: str | bytes) -> _ValidatedText:
    scanned = scan_text(text)
    observable_count = _count_observables(scanned)
    folded = translate_instructions(scanned)
    _check_lookbacks(scanned, folded)
    check_raw_pairs(scanned, folded)
    return _ValidatedText(scanned, folded, _compact_qubits(folded.operations), observable_count)


def validate_circuit_text(text: str | bytes) -> None:
    """Raise the `InvalidInputError` that `parse_circuit` would, expanding only raw pairs.

    Text without instructions, such as the empty file that a failed script leaves, is refused too,
    as is an invalid `result_order`.
    """
    scanned, folded, _, _ = _validate_text(text)
    if not len(scanned.instructions):
        raise InvalidInputError("the circuit has no instructions")
    measurement_count = blocks.sum_executed_counts(scanned, _count_results(scanned, folded))
    read_result_order(scanned.text, measurement_count)


def locate_operations(text: str | bytes) -> tuple[ScannedText, Array, Array]:
    """Return the scan of `text`, the instruction of each parsed operation, and `qubit_labels`."""
    scanned, folded, qubit_labels, _ = _validate_text(text)
    instructions = folded.instructions[folded.operations["kind"] < DETECTOR_START]
    return scanned, instructions[blocks.expand_blocks(scanned, instructions)], qubit_labels


def _number_records(operations: Array) -> tuple[int, int]:
    """Write absolute record indices in place. Return the measurement and output record counts."""
    kinds, arguments = np.ascontiguousarray(operations["kind"]), operations["argument"]
    writers = np.flatnonzero(model.WRITES_MEASUREMENT[kinds])
    readers = np.flatnonzero(_READS_RECORD[kinds])
    arguments[readers] = np.searchsorted(writers, readers) - arguments[readers]
    outputs = np.concatenate([writers, np.flatnonzero(kinds == model.PROBE)])
    arguments[outputs] = np.arange(len(outputs))
    return len(writers), len(outputs)


def _number_correlated_errors(operations: Array, scanned: ScannedText) -> Array:
    """Write member indices in place, and return each member's probability."""
    arguments = operations["argument"]
    members = np.flatnonzero(operations["kind"] == model.CORRELATED)
    targets = np.flatnonzero(operations["kind"] == model.CORRELATED_TARGET)
    first_arguments = np.array([values[0] if values else 0.0 for values in scanned.arguments])
    probabilities: Array = first_arguments[arguments[members]]
    arguments[members] = np.arange(len(members))
    arguments[targets] = np.searchsorted(members, targets) - 1
    operations["code"][members[:1]] = 0  # Without an earlier E, ELSE_CORRELATED_ERROR acts as one.
    return probabilities


def _build_parities(set_count: int, sets: Array, records: Array) -> Parities:
    """Group `records` by `sets`. A record that occurs an even number of times cancels."""
    keys, counts = np.unique(sets.astype(np.int64) << 32 | records, return_counts=True)
    keys = keys[counts % 2 == 1]
    offsets = np.searchsorted(keys >> 32, np.arange(set_count + 1))
    return Parities(offsets.astype(np.int64), keys.astype(np.int32))


def _build_waits(operations: Array, kinds: Array, scanned: ScannedText) -> Array:
    """Return the `WAIT` of each `WAIT_START`, with positions that omit the parser's own kinds."""
    positions = np.flatnonzero(kinds == WAIT_START)
    markers = operations[positions]
    durations = np.zeros(len(scanned.instructions))
    durations[list(scanned.waits)] = [duration_s for _, duration_s in scanned.waits.values()]
    waits = np.zeros(len(markers), model.WAIT)
    waits["kind"], waits["duration_s"] = markers["code"], durations[markers["argument"]]
    waits["start"] = positions - np.searchsorted(np.flatnonzero(kinds >= DETECTOR_START), positions)
    waits["stop"] = waits["start"] + markers["b"]
    return waits


def parse_circuit(text: str | bytes) -> Circuit:
    """Parse Stim `text`, with its blocks expanded and its qubits numbered without gaps.

    Raises:
        InvalidInputError: `text` is malformed, is not Clifford or exceeds a value of `limits`.
    """
    scanned, folded, qubit_labels, observable_count = _validate_text(text)
    operations = folded.operations.take(blocks.expand_blocks(scanned, folded.instructions))
    measurement_count, record_count = _number_records(operations)
    correlated_probabilities = _number_correlated_errors(operations, scanned)

    kinds = np.ascontiguousarray(operations["kind"])
    detector_starts = np.flatnonzero(kinds == DETECTOR_START)
    detector_terms = np.flatnonzero(kinds == DETECTOR_RECORD)
    observable_terms = operations.compress((kinds == OBSERVABLE_RECORD) | (kinds == model.PROBE))
    return Circuit(
        operations=operations.compress(kinds < DETECTOR_START),
        qubit_labels=qubit_labels,
        channels1=folded.channels1,
        channels2=folded.channels2,
        correlated_probabilities=correlated_probabilities,
        measurement_count=measurement_count,
        output_record_count=record_count,
        record_count=record_count,
        detectors=_build_parities(
            len(detector_starts),
            np.searchsorted(detector_starts, detector_terms) - 1,
            operations["argument"][detector_terms],
        ),
        observables=_build_parities(
            observable_count, observable_terms["b"], observable_terms["argument"]
        ),
        waits=_build_waits(operations, kinds, scanned),
    )
