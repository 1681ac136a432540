"""The part of a circuit that routing depends on: each qubit's sequence of two-qubit gates.

A *pin* is one operand of one gate: gate g has pins 2g and 2g + 1, so `pin ^ 1` is its partner.
A *segment* is a maximal run of a qubit's pins that one cat copy can serve. A *lifetime* is a
maximal run of a qubit's pins without a reset between them.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit.gates import CONJUGATED_PAULI
from qpunet.simulation.circuit.model import (
    BELL_PAIR,
    CONTINUES,
    GATE1,
    GATE2,
    MEASURE,
    NOISE1,
    NOISE2,
    PROBE,
    RESET,
    Circuit,
)
from qpunet.simulation.kernels.jit import inline_kernel, leaf_kernel
from qpunet.support.arrays import Array

NO_PIN = -1

# Values of `Interactions.relations`. Each implies those between itself and `UNRELATED`.
UNRELATED, SAME_LIFETIME, SAME_SEGMENT, SAME_GROUP = range(4)


class Interactions(NamedTuple):
    """A circuit's `GATE2` operations as linked lists of pins.

    Attributes:
        positions: int32 per gate: its index in the circuit's operations.
        groups: int32 per gate: the first gate of its native operation.
        qubits: int32 per pin.
        bases: int8 per pin: the Pauli that the gate applies to the qubit.
        first_pins: int32 per qubit, or `NO_PIN`.
        next_pins: int32 per pin: the qubit's next pin, or `NO_PIN`.
        relations: int8 per pin: what it shares with the next pin. `SAME_GROUP` is one native gate.
        reset_positions: int32 per pin: the last `RESET` before the next pin, or the
            operation count.
        release_positions: int32 per pin that ends a lifetime: the position from which the qubit has
            no operation but `NOISE1` until `reset_positions`. The operation count for other pins.
        is_raw_pair: bool per gate. No other gate can share the copy of a raw pair.
    """

    positions: Array
    groups: Array
    qubits: Array
    bases: Array
    first_pins: Array
    next_pins: Array
    relations: Array
    reset_positions: Array
    release_positions: Array
    is_raw_pair: Array


class _Cursors(NamedTuple):
    """Per qubit, during the scan: its latest pin, and what has happened to it since."""

    pins: Array
    bases: Array
    idle_positions: Array


def extract_interactions(circuit: Circuit) -> Interactions:
    """Link the pins of `circuit` and find its segments and lifetimes."""
    operations = circuit.operations
    positions = np.flatnonzero(operations["kind"] == GATE2).astype(np.int32)
    gates = operations.take(positions)
    pin_count = 2 * len(gates)
    interactions = Interactions(
        positions=positions,
        groups=np.empty(len(gates), np.int32),
        qubits=np.stack([gates["a"], gates["b"]], axis=1).ravel(),
        bases=np.stack([gates["code"] & 3, gates["code"] >> 2], axis=1).ravel().astype(np.int8),
        first_pins=np.full(circuit.qubit_count, NO_PIN, np.int32),
        next_pins=np.full(pin_count, NO_PIN, np.int32),
        relations=np.full(pin_count, UNRELATED, np.int8),
        reset_positions=np.full(pin_count, len(operations), np.int32),
        release_positions=np.full(pin_count, len(operations), np.int32),
        is_raw_pair=gates["flags"] & BELL_PAIR > 0,
    )
    cursors = _Cursors(*np.full((3, circuit.qubit_count), NO_PIN, np.int32))
    _scan_operations(operations, interactions, cursors)
    return interactions


@inline_kernel
def _append_pin(interactions: Interactions, cursors: _Cursors, pin: int, end: int) -> None:
    qubit = interactions.qubits[pin]
    previous = cursors.pins[qubit]
    if previous == NO_PIN:
        interactions.first_pins[qubit] = pin
    else:
        interactions.next_pins[previous] = pin
        if interactions.reset_positions[previous] != end:
            interactions.relations[previous] = UNRELATED
        elif cursors.bases[qubit] != interactions.bases[pin]:
            interactions.relations[previous] = SAME_LIFETIME
        elif interactions.groups[previous >> 1] != interactions.groups[pin >> 1]:
            interactions.relations[previous] = SAME_SEGMENT
        else:
            interactions.relations[previous] = SAME_GROUP
    cursors.pins[qubit] = pin
    cursors.bases[qubit] = 0 if interactions.is_raw_pair[pin >> 1] else interactions.bases[pin]


@leaf_kernel
def _scan_operations(operations: Array, interactions: Interactions, cursors: _Cursors) -> None:
    """Fill `interactions`. A cursor's basis is 0 once no copy can survive to the next pin."""
    end = len(operations)
    pin = group = 0
    for position in range(end):
        operation = operations[position]
        kind, qubit = operation["kind"], operation["a"]
        group = group if operation["flags"] & CONTINUES else pin >> 1
        if qubit < 0 or kind == NOISE1:
            continue
        if kind == GATE2:
            interactions.groups[pin >> 1] = group
            for _ in range(2):
                _append_pin(interactions, cursors, pin, end)
                pin += 1
        elif cursors.pins[qubit] != NO_PIN:
            if kind == GATE1:
                cursors.bases[qubit] = CONJUGATED_PAULI[operation["code"], cursors.bases[qubit]]
            elif kind == RESET:
                interactions.reset_positions[cursors.pins[qubit]] = position
                interactions.release_positions[cursors.pins[qubit]] = cursors.idle_positions[qubit]
            elif kind in (MEASURE, PROBE) and operation["code"] != cursors.bases[qubit]:
                cursors.bases[qubit] = 0
        cursors.idle_positions[qubit] = position + 1
        if kind in (GATE2, NOISE2):
            cursors.idle_positions[operation["b"]] = position + 1
    for qubit in range(len(cursors.pins)):
        if cursors.pins[qubit] != NO_PIN:
            interactions.reset_positions[cursors.pins[qubit]] = end
            interactions.release_positions[cursors.pins[qubit]] = cursors.idle_positions[qubit]


def label_runs(interactions: Interactions, relation: int) -> Array:
    """Return, for each pin, the first pin of its maximal run of pins related by `relation`."""
    labels = np.arange(len(interactions.qubits), dtype=np.int32)
    _propagate_labels(interactions.next_pins, interactions.relations, relation, labels)
    return labels


@leaf_kernel
def _propagate_labels(next_pins: Array, relations: Array, relation: int, labels: Array) -> None:
    for pin in range(len(labels)):
        if relations[pin] >= relation:
            labels[next_pins[pin]] = labels[pin]
