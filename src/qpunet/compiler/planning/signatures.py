"""What the faults of a pair do to a circuit's detectors.

A fault's *signature* is the XOR of a random 64-bit value for each detector and observable that it
flips, so the signature of several faults together is the XOR of theirs. A pair's error has two
parts. On a cat copy, one applies each served gate's Pauli to that gate's other operand, and the
other applies the basis Pauli to the root. On a teleported state, they are two Paulis on the root.

If a part has the signature of one single-qubit fault of the uncut circuit, the pair only makes an
existing error more likely. Otherwise the fault is *new*: it does the work of several faults at
once, and can lower the circuit distance.
"""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit.model import PAULI_X, PAULI_Z, Circuit
from qpunet.compiler.planning.interactions import Interactions
from qpunet.compiler.planning.layers import Layers
from qpunet.compiler.planning.path_graph import (
    HARMLESS_FAULT,
    NEW_FAULT,
    OTHER_FAULT,
    build_path_graph,
)
from qpunet.compiler.planning.path_model import EDGE
from qpunet.decoding.sensitivities import propagate_sensitivities
from qpunet.errors import RefusalError
from qpunet.jit import inline_kernel, leaf_kernel

_FAULT = np.dtype([("signature", "i8"), ("fault_class", "i8")])


class Signatures(NamedTuple):
    """The faults directly after each pin's gate.

    Attributes:
        phase_faults: int64 per pin: the signature of the gate's Pauli on the pin's qubit.
        phase_classes: int32 per pin: the fault class of that signature.
        flip_classes: likewise, for a Pauli that anticommutes with the gate's.
        table: a hash table from signature to fault class. Its length is a power of two.
        edges: the graph of `path_graph`; empty if the circuit has none.
    """

    phase_faults: Array
    phase_classes: Array
    flip_classes: Array
    table: Array
    edges: Array


def create_empty_signatures(interactions: Interactions) -> Signatures:
    """Return the signatures of a circuit in which no fault flips anything."""
    faults = np.zeros(len(interactions.qubits), np.int64)
    classes = np.full(len(faults), HARMLESS_FAULT, np.int32)
    return Signatures(faults, classes, classes, np.zeros(1, _FAULT), np.zeros(0, EDGE))


def compute_signatures(circuit: Circuit, interactions: Interactions, layers: Layers) -> Signatures:
    """Return the signatures of `circuit`, over all of its detectors alike."""
    target_count = len(circuit.detectors) + len(circuit.observables)
    if target_count == 0 or len(interactions.qubits) == 0:
        return create_empty_signatures(interactions)
    try:
        sensitivities = propagate_sensitivities(circuit)
    except RefusalError:
        # Faults that flip this many detectors are all alike, and the circuit may still be sampled.
        return create_empty_signatures(interactions)
    target_values = np.random.PCG64(0).random_raw(target_count).view(np.int64)
    sets = sensitivities.sets
    prefixes = np.bitwise_xor.accumulate(np.append(0, target_values[sets.elements]))
    set_faults = prefixes[sets.offsets[1:]] ^ prefixes[sets.offsets[:-1]]
    pin_sets = sensitivities.operation_sets[interactions.positions].reshape(-1, 2)
    x_faults, z_faults = set_faults[pin_sets.T]
    has_x, has_z = (interactions.bases & pauli > 0 for pauli in (PAULI_X, PAULI_Z))
    phase_faults = x_faults * has_x ^ z_faults * has_z
    edges, set_classes = build_path_graph(circuit, interactions, layers, sets, pin_sets)
    table = np.zeros(1 << ((len(set_faults) + len(x_faults)) * 5 // 4).bit_length(), _FAULT)
    _insert_faults(table, x_faults ^ z_faults, np.full(len(x_faults), OTHER_FAULT))
    _insert_faults(table, set_faults, set_classes)
    classes = np.empty((2, len(phase_faults)), np.int32)
    _classify_faults(table, phase_faults, classes[0])
    _classify_faults(table, np.where(has_z, x_faults, z_faults), classes[1])
    return Signatures(phase_faults, classes[0], classes[1], table, edges)


@inline_kernel
def _find_row(table: Array, signature: int) -> int:
    """Return the row that holds `signature`, or the empty one where it belongs."""
    mask = len(table) - 1
    row = signature & mask
    while table[row].signature != 0 and table[row].signature != signature:
        row = (row + 1) & mask
    return row


@leaf_kernel
def _insert_faults(table: Array, signatures: Array, classes: Array) -> None:
    for index, signature in enumerate(signatures):
        row = table[_find_row(table, signature)]
        row.signature, row.fault_class = signature, classes[index]


@inline_kernel
def classify_fault(table: Array, signature: int) -> int:
    """Return the fault class of `path_graph` that `signature` belongs to."""
    if signature == 0:
        return HARMLESS_FAULT
    row = table[_find_row(table, signature)]
    return int(row.fault_class) if row.signature else NEW_FAULT


@leaf_kernel
def _classify_faults(table: Array, signatures: Array, classes: Array) -> None:
    for index, signature in enumerate(signatures):
        classes[index] = classify_fault(table, signature)
