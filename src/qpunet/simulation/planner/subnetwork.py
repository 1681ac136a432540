"""Lets the search ignore most of a network that has far more QPUs than the circuit has qubits.

Its tables have an entry for every two QPUs, which takes gigabytes for the largest networks.
"""

from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.routing_actions import Routing
from qpunet.simulation.planner.network import compute_load_limits, find_connected_qpus
from qpunet.spec.configuration import Configuration, LinkOverride, QpuOverride, Switch
from qpunet.support.arrays import Array

_MIN_QPU_COUNT, _QPUS_PER_QUBIT = 256, 2


class Subnetwork(NamedTuple):
    """A configuration on some of the QPUs, and the ascending indices of those in the network."""

    configuration: Configuration
    qpus: Array

    def restore_routing(self, routing: Routing) -> Routing:
        """Return a `routing` on these QPUs as one on the whole network."""
        actions, purification = routing.actions.copy(), routing.purification.copy()
        actions["qpu"] = self.qpus[actions["qpu"]]
        purification[:, :2] = self.qpus[purification[:, :2]]
        return Routing(self.qpus[routing.placement], actions, purification)


def is_uniform(configuration: Configuration) -> bool:
    """Return whether no setting tells QPUs or links apart."""
    network = configuration.network
    lists = network.data_qubits, network.comm_qubits, network.topology, configuration.plan.partition
    overrides = network.switch, configuration.link.override, configuration.qpu.override
    return not (any(overrides) or any(isinstance(x, tuple) for x in lists))


def _count_needed_qpus(hop_counts: Array, load_limits: Array, qubit_count: int) -> Array:
    """Return by QPU how many further QPUs the qubits need: the nearest, and then the largest."""
    order = np.argsort(-load_limits, stable=True)
    limits = load_limits[order]
    loads = (limits[np.argsort(x[order].astype(np.uint16), stable=True)] for x in hop_counts)
    return np.array([np.searchsorted(np.cumsum(x), qubit_count) for x in loads])


def _rank_qpus(hardware: Hardware, load_limits: Array, qubit_count: int) -> Array:
    """Return all QPUs by their hops from the best one, and then from the best.

    The best QPU needs the fewest others, may hold the most qubits, and then has the fewest faults
    for each pair.
    """
    graph, table = hardware.graph, hardware.qpu_table
    rates = 1 / table["t1"] + 1 / table["t2"] + table["failure_rate"]
    faults = np.full((2, hardware.qpu_count), np.inf)
    linked = np.flatnonzero(np.diff(graph.offsets))
    for row, function in zip(faults, (np.minimum, np.maximum), strict=True):
        row[linked] = function.reduceat(graph.costs, graph.offsets[linked])
    faults += rates * (hardware.link.attempt_time / hardware.link.success_probability)
    keys = -hardware.data_qubits, -hardware.comm_qubits, faults[1], faults[0], -load_limits
    # An unreachable QPU has -1 hops, which is the highest unsigned value.
    hop_counts = hardware.hop_count.view(np.uint32)
    is_remote = ~find_connected_qpus(hardware)
    needed_counts = _count_needed_qpus(hop_counts, load_limits, qubit_count)
    return np.lexsort((*keys, hop_counts[np.lexsort((*keys, needed_counts, is_remote))[0]]))


def _list_route_qpus(hop_counts: Array, ends: Array) -> Array:
    """Return `ends` and every QPU on a shortest route between two of them."""
    is_used, rows = np.isin(np.arange(len(hop_counts)), ends), hop_counts[ends]
    for row in rows:
        is_far = row[ends] > 1
        is_used |= (row + rows[is_far] == row[ends[is_far], None]).any(axis=0)
    return np.flatnonzero(is_used)


def _restrict_entries(
    entries: Iterable[Switch | LinkOverride | QpuOverride], indices: dict[int, int], min_count: int
) -> tuple[object, ...]:
    """Renumber the entries' `qpus` by `indices`, and drop those that keep under `min_count`."""
    restricted = []
    for entry in entries:
        qpus = entry.qpus and tuple(indices[qpu] for qpu in entry.qpus if qpu in indices)
        if qpus is None or len(qpus) >= min_count:
            restricted.append(entry.model_copy(update={"qpus": qpus}))
    return tuple(restricted)


def _restrict_configuration(
    configuration: Configuration, qpus: Array, link_classes: Array | None
) -> Configuration:
    network, partition = configuration.network, configuration.plan.partition
    indices = {qpu: index for index, qpu in enumerate(qpus.tolist())}
    sections: dict[str, dict[str, Any]] = {
        "network": {
            "qpu_count": len(qpus),
            "switch": _restrict_entries(network.switch, indices, 2),
        },
        "link": {"override": _restrict_entries(configuration.link.override, indices, 2)},
        "qpu": {"override": _restrict_entries(configuration.qpu.override, indices, 1)},
    }
    for name in ("data_qubits", "comm_qubits"):
        if isinstance(counts := getattr(network, name), tuple):
            sections["network"][name] = tuple(counts[qpu] for qpu in indices)
    if link_classes is not None and network.topology != "all_to_all":
        links = np.argwhere(np.triu(link_classes[np.ix_(qpus, qpus)] >= 0))
        sections["network"]["topology"] = tuple(map(tuple, links.tolist()))
    if isinstance(partition, tuple):
        sections["plan"] = {"partition": tuple(x if x is None else indices[x] for x in partition)}
    return configuration.model_copy(
        update={x: getattr(configuration, x).model_copy(update=sections[x]) for x in sections}
    )


def select_subnetwork(configuration: Configuration, qubit_count: int) -> Subnetwork | None:
    """Return the QPUs around the best one or a given partition's, or None for the whole network.

    They are enough for each to have the same share of the qubits as in the whole network.
    """
    network, count = configuration.network, max(_MIN_QPU_COUNT, _QPUS_PER_QUBIT * qubit_count)
    if network.qpu_count <= count:
        return None
    if network.topology == "all_to_all" and is_uniform(configuration):
        qpus = np.arange(count, dtype=np.int32)
        return Subnetwork(_restrict_configuration(configuration, qpus, None), qpus)
    hardware = Hardware.from_configuration(configuration)
    slots, plan = hardware.data_qubits, configuration.plan
    shares = compute_load_limits(slots, qubit_count, 0)
    if isinstance(plan.partition, tuple):
        ends = np.array(sorted({qpu for qpu in plan.partition if qpu is not None}), np.int64)
        used = _list_route_qpus(hardware.hop_count, ends)
        hop_counts = hardware.hop_count.view(np.uint32)[used].min(axis=0, initial=len(slots))
        order, count = np.argsort(hop_counts, stable=True), max(count, len(used))
    else:
        load_limits = compute_load_limits(slots, qubit_count, plan.max_imbalance)
        order = _rank_qpus(hardware, load_limits, qubit_count)
    while count < network.qpu_count:
        qpus = np.sort(order[:count]).astype(np.int32)
        if slots[qpus].sum(dtype=np.int64) >= qubit_count and np.array_equal(
            compute_load_limits(slots[qpus], qubit_count, 0), shares[qpus]
        ):
            reduced = _restrict_configuration(configuration, qpus, hardware.link_classes)
            return Subnetwork(reduced, qpus)
        count *= 2
    return None
