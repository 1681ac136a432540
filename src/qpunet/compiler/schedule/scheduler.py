"""Runs the stages of scheduling."""

import numpy as np

from qpunet.circuit import model
from qpunet.compiler.hardware import Hardware
from qpunet.compiler.link_resources import order_routes
from qpunet.compiler.protocols import DistributedCircuit
from qpunet.compiler.schedule.clocks import Schedule, assign_clocks
from qpunet.compiler.schedule.order import order_requests
from qpunet.compiler.schedule.slots import Pools, lock_comm_qubits, size_pools
from qpunet.compiler.schedule.tasks import (
    PICOSECONDS,
    TaskGraph,
    add_dependencies,
    find_tasks,
    get_operation_times,
    get_protocol_time,
)

_BLOCK_TOLERANCE = 1 / 8
"""The share of the shortest mean pair time by which a block may delay a local task."""


def schedule_circuit(
    distributed: DistributedCircuit, hardware: Hardware
) -> tuple[TaskGraph, Pools, Schedule]:
    """Return a deadlock-free schedule of a circuit from `write_protocols`."""
    routes = order_routes(distributed, np.arange(len(distributed.route_offsets) - 1), hardware)
    graph = find_tasks(distributed, hardware)
    pools = size_pools(distributed, graph.tasks, routes, hardware)
    lock_offsets = np.append(0, np.cumsum(pools.sizes[0]))
    locks = lock_comm_qubits(
        graph.tasks, routes.offsets, routes.qpus, routes.slot_counts, lock_offsets
    )
    graph = add_dependencies(graph, locks)
    pair_times, times = routes.pair_times * PICOSECONDS, get_operation_times(hardware)
    # A reset and a change of basis always wait until their qubit is needed.
    tolerance = int(times[model.RESET_TIME] + times[model.ONE_QUBIT_GATE_TIME])
    tolerance = max(tolerance, int(pair_times.min(initial=2.0**62) * _BLOCK_TOLERANCE))
    has_offers = pools.is_contended[0] & (hardware.link.borrow_depth > 0)
    order = order_requests(graph, routes, pools)
    limits = (tolerance, get_protocol_time(hardware))
    return graph, pools, assign_clocks(graph, order, pair_times, has_offers, limits)
