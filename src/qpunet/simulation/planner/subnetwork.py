"""Lets the search ignore most of a network that has far more QPUs than the circuit has qubits.

Its tables have an entry for every two QPUs, which takes gigabytes for the largest networks.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.routing_actions import Routing
from qpunet.spec.configuration import Configuration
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


def select_subnetwork(configuration: Configuration, qubit_count: int) -> Subnetwork | None:
    """Return the QPUs nearest to the first, or None if the search needs the whole network.

    It does if any setting tells QPUs or links apart.
    """
    network, count = configuration.network, max(_MIN_QPU_COUNT, _QPUS_PER_QUBIT * qubit_count)
    lists = network.data_qubits, network.comm_qubits, network.topology, configuration.plan.partition
    overrides = network.switch, configuration.link.override, configuration.qpu.override
    if network.qpu_count <= count or any(overrides) or any(isinstance(x, tuple) for x in lists):
        return None
    qpus, values = np.arange(count), dict[str, object](qpu_count=count)
    if network.topology != "all_to_all":
        hardware = Hardware.from_configuration(configuration)
        # An unreachable QPU has -1 hops, which is the highest unsigned value.
        qpus = np.sort(np.argsort(hardware.hop_count[0].view(np.uint32), kind="stable")[:count])
        links = np.argwhere(np.triu(hardware.link_classes[np.ix_(qpus, qpus)] >= 0))
        values["topology"] = tuple(map(tuple, links.tolist()))
    reduced = configuration.model_copy(update={"network": network.model_copy(update=values)})
    return Subnetwork(reduced, qpus.astype(np.int32))
