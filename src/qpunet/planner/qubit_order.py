"""Numbers a circuit's qubits by its gates alone, so that the input's indices cannot sway a plan."""

import dataclasses

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit.model import HAS_SECOND_QUBIT, Circuit
from qpunet.compiler.routing_actions import Routing
from qpunet.kernels.jit import leaf_kernel
from qpunet.planner.interactions import NO_PIN, Interactions, extract_interactions
from qpunet.planner.layers import find_layers, mix_bits
from qpunet.planner.routing.assignment import get_partner_values

_HASH_RADIUS = 4


@leaf_kernel
def _traverse_qubits(
    interactions: Interactions, roots: Array, is_seen: Array, order: Array
) -> None:
    """Fill `order` breadth first from each unseen root. Partners follow in the order of time."""
    position = count = 0
    for root in roots:
        if not is_seen[root]:
            order[count], is_seen[root] = root, True
            count += 1
        while position < count:
            pin = interactions.first_pins[order[position]]
            position += 1
            while pin != NO_PIN:
                partner = interactions.qubits[pin ^ 1]
                if not is_seen[partner]:
                    order[count], is_seen[partner] = partner, True
                    count += 1
                pin = interactions.next_pins[pin]


def renumber_qubits(circuit: Circuit) -> Circuit:
    """Return `circuit` with its qubits, and `qubit_labels`, in breadth-first order.

    The traversal starts at the qubit whose neighbourhood is rarest.
    """
    interactions = extract_interactions(circuit)
    pin_hashes = mix_bits(np.repeat(find_layers(interactions).depths, 2) << 2 | interactions.bases)
    hashes, partners = (
        np.zeros(circuit.qubit_count, np.uint64),
        get_partner_values(interactions.qubits),
    )
    for _ in range(_HASH_RADIUS):
        np.add.at(hashes, interactions.qubits, mix_bits(pin_hashes ^ hashes[partners]))
    _, _, inverse, counts = np.unique_all(hashes)
    roots = np.lexsort((hashes, counts[inverse]))
    _traverse_qubits(interactions, roots, np.zeros(len(roots), np.bool_), order := roots.copy())
    indices, operations = np.append(np.argsort(order), -1), circuit.operations.copy()
    has_second = HAS_SECOND_QUBIT[operations["kind"]]
    operations["a"] = indices[operations["a"]]
    operations["b"][has_second] = indices[operations["b"][has_second]]
    return dataclasses.replace(
        circuit, operations=operations, qubit_labels=circuit.qubit_labels[order]
    )


def get_input_indices(circuit: Circuit) -> Array:
    """Return the index that each qubit of a renumbered `circuit` had before."""
    return np.argsort(np.argsort(circuit.qubit_labels))


def restore_routing(routing: Routing, circuit: Circuit) -> Routing:
    """Return the `routing` of a renumbered `circuit` as one of the input."""
    actions = routing.actions.copy()
    actions["qubit"] = get_input_indices(circuit)[actions["qubit"]]
    return Routing(
        routing.placement[np.argsort(circuit.qubit_labels)], actions, routing.purification
    )
