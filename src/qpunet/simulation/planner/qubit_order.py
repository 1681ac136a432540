"""Orders a circuit's qubits and targets by its gates, so that the input's cannot sway a search."""

import dataclasses

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.model import Circuit, Parities
from qpunet.simulation.compiler.routing_actions import Routing
from qpunet.simulation.kernels.jit import kernel, leaf_kernel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.simulation.planner.interactions import NO_PIN, Interactions, extract_interactions
from qpunet.simulation.planner.layers import find_layers, mix_bits
from qpunet.simulation.planner.routing.assignment import get_partner_values
from qpunet.support.arrays import Array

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


@kernel
def _replace_qubits(operations: Array, new_qubits: Array) -> Array:
    replaced = operations.copy()
    for operation in replaced:
        if operation.a >= 0:
            operation.a = new_qubits[operation.a]
        if model.HAS_SECOND_QUBIT[operation.kind]:
            operation.b = new_qubits[operation.b]
    return replaced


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
    operations = _replace_qubits(circuit.operations, np.argsort(order))
    return dataclasses.replace(
        circuit, operations=operations, qubit_labels=circuit.qubit_labels[order]
    )


def _list_round_starts(operations: Array, starts: Array) -> list[int]:
    """Return the indices in `starts` of the measured products that repeat one of their round."""
    kinds = operations["kind"]
    is_inner = (kinds == model.MEASURE) & (operations["flags"] & model.CONTINUES > 0)
    products = np.searchsorted(starts, np.flatnonzero(is_inner), "right") - 1
    if not len(products):
        return []
    seconds = np.where(kinds == model.GATE2, operations["b"], 0).astype(np.int64)
    hashes = mix_bits(mix_bits(seconds << 32 | operations["a"] + 1) + operations["code"])
    keys, seen_keys, round_starts = np.add.reduceat(hashes, starts)[products], set[int](), []
    for product, key in zip(products.tolist(), keys.tolist(), strict=True):
        if key in seen_keys:
            round_starts.append(product)
            seen_keys.clear()
        seen_keys.add(key)
    return round_starts


def _order_operations(circuit: Circuit) -> Array:
    """Return the indices that sort each run of like native operations by their first qubits.

    Two-qubit gates of a run share no qubit. Other operations on one qubit keep their order.
    A run stays within one round of measured products, which `find_window` could not tell apart.
    """
    operations, interactions = circuit.operations, extract_interactions(circuit)
    starts = np.flatnonzero(operations["flags"] & model.CONTINUES == 0)
    sizes = np.diff(starts, append=len(operations))
    is_boundary = np.zeros(len(operations) + 1, np.bool_)
    is_boundary[circuit.waits["start"]] = is_boundary[circuit.waits["stop"]] = True
    shapes = sizes << 8 | operations["kind"][starts]
    is_first = (np.diff(shapes, prepend=0) != 0) | is_boundary[starts]
    is_first[_list_round_starts(operations, starts)] = True
    owners = np.searchsorted(starts, interactions.positions, "right") - 1
    layers = find_layers(interactions, np.cumsum(is_first)[owners])
    is_first[owners[np.diff(layers.indices, prepend=0) > 0]] = True
    runs = np.cumsum(is_first)
    return np.argsort(np.repeat(runs << 32 | operations["a"][starts] + 1, sizes), kind="stable")


def _renumber_records(parities: Parities, records: Array) -> Parities:
    rows = SetTable(parities.offsets, parities.records).list_rows().astype(np.int64)
    return Parities(
        parities.offsets, np.sort(rows << 32 | records[parities.records]).astype(np.int32)
    )


def sort_detectors(detectors: Parities) -> Parities:
    """Return `detectors`, each with ascending records, by their last and then first record."""
    table = SetTable(detectors.offsets, detectors.records)
    bounds = np.append(table.elements, 0)[[table.offsets[:-1], table.offsets[1:] - 1]]
    offsets, elements = table.select(np.lexsort(bounds))
    return Parities(offsets.astype(np.int64), elements)


def sort_operations(circuit: Circuit) -> tuple[Circuit, Array]:
    """Return an equivalent circuit whose targets, records and detectors follow its qubits' order.

    Also return the new index of each operation.
    """
    order = _order_operations(circuit)
    operations, records = circuit.operations.take(order), np.arange(circuit.record_count)
    old_records, new_records = (
        x["argument"][model.WRITES_MEASUREMENT[x["kind"]] | (x["kind"] == model.PROBE)]
        for x in (operations, circuit.operations)
    )
    records[old_records], kinds = new_records, operations["kind"]
    has_record = model.WRITES_MEASUREMENT[kinds] | np.isin(kinds, (model.PROBE, model.FEEDBACK))
    operations["argument"][has_record] = records[operations["argument"][has_record]]
    return dataclasses.replace(
        circuit,
        operations=operations,
        detectors=sort_detectors(_renumber_records(circuit.detectors, records)),
        observables=_renumber_records(circuit.observables, records),
    ), np.argsort(order)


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
