"""A configuration's QPUs and links as arrays, and route search over them."""

import math
from dataclasses import dataclass
from typing import NamedTuple, Self

import numpy as np

from qpunet.arrays import Array
from qpunet.errors import InvalidInputError
from qpunet.jit import int64_kernel, kernel
from qpunet.spec.configuration import Configuration, Link, Network, Qpu

LINK_CLASS = np.dtype([("success_probability", "f8"), ("attempt_time", "f8"), ("fidelity", "f8")])


class LinkGraph(NamedTuple):
    """Links in compressed rows: QPU q has the entries `offsets[q]:offsets[q + 1]`.

    `costs` (float64) is the fault probability that a hop adds, which ranks routes of equal length.
    """

    offsets: Array
    neighbours: Array
    costs: Array


class RouteSearch(NamedTuple):
    """The result of `search_routes`, by QPU. `depths` is -1 where the search did not arrive."""

    depths: Array
    parents: Array
    costs: Array
    queue: Array


@kernel
def create_route_search(qpu_count: int) -> RouteSearch:
    """Allocate the arrays of a search."""
    return RouteSearch(
        np.empty(qpu_count, np.int32),
        np.empty(qpu_count, np.int32),
        np.empty(qpu_count, np.float64),
        np.empty(qpu_count, np.int32),
    )


@int64_kernel
def search_routes(
    graph: LinkGraph, source: int, target: int, relay_costs: Array, search: RouteSearch
) -> int:
    """Find the cheapest of the shortest routes from `source`, to `target` or, for -1, to every QPU.

    A route pays `relay_costs[q]` to swap at QPU q, and inf forbids that. Returns the number of QPUs
    reached, which `search.queue` lists by depth.
    """
    depths, parents, costs, queue = search
    for qpu in range(len(depths)):
        depths[qpu] = -1
    depths[source], parents[source], costs[source], queue[0] = 0, -1, 0.0, source
    reached_count = 1
    for position in range(len(depths)):
        if position == reached_count:
            break
        qpu = queue[position]
        if target >= 0 and depths[qpu] == depths[target]:
            break
        if reached_count == len(depths) and depths[qpu] == depths[queue[reached_count - 1]]:
            break
        base_cost = costs[qpu] + (relay_costs[qpu] if position else 0.0)
        if base_cost == np.inf:
            continue
        for entry in range(graph.offsets[qpu], graph.offsets[qpu + 1]):
            neighbour, cost = graph.neighbours[entry], base_cost + graph.costs[entry]
            if depths[neighbour] < 0:
                depths[neighbour], costs[neighbour] = depths[qpu] + 1, np.inf
                queue[reached_count] = neighbour
                reached_count += 1
            if depths[neighbour] == depths[qpu] + 1 and cost < costs[neighbour]:
                parents[neighbour], costs[neighbour] = qpu, cost
    return reached_count


@kernel
def _tabulate_routes(
    graph: LinkGraph, relay_costs: Array, link_classes: Array, times: Array, infidelities: Array
) -> tuple[Array, Array, Array]:
    """Return hop counts, pair times and pair infidelities, each indexed [to, from]."""
    count = len(relay_costs)
    hop_count = np.full((count, count), -1, np.int32)
    pair_time = np.full((count, count), np.inf)
    infidelity = np.full((count, count), 0.75)
    search = create_route_search(count)
    for end in range(count):
        hop_count[end, end], pair_time[end, end], infidelity[end, end] = 0, 0.0, 0.0
        for qpu in search.queue[1 : search_routes(graph, end, -1, relay_costs, search)]:
            parent, depth = search.parents[qpu], search.depths[qpu]
            link_class = link_classes[parent, qpu]
            hop_count[end, qpu] = depth
            # The mean of the slowest of n equal hops grows like the harmonic series.
            time = times[link_class]
            pair_time[end, qpu] = max(time, pair_time[end, parent] + time / depth)
            previous, added = infidelity[end, parent], infidelities[link_class]
            infidelity[end, qpu] = previous + added - previous * added * 4 / 3
    return hop_count, pair_time, infidelity


def _list_links(network: Network) -> Array:
    """Return the linked QPU pairs of a topology other than all_to_all, with shape (n, 2)."""
    count = network.qpu_count
    if isinstance(network.topology, tuple):
        links = list(network.topology)
    elif network.topology == "grid":
        width = -(-count // math.isqrt(count))
        links = [(qpu - 1, qpu) for qpu in range(count) if qpu % width]
        links += [(qpu - width, qpu) for qpu in range(width, count)]
    else:
        links = [(qpu - 1, qpu) for qpu in range(1, count)]
        if network.topology == "ring" and count > 2:
            links.append((count - 1, 0))
    return np.array(links, np.int32).reshape(-1, 2)


def _classify_links(network: Network, link: Link) -> tuple[Array, Array]:
    """Return each QPU pair's row in the table of link values (-1: no link), and the table."""
    classes = np.full((network.qpu_count,) * 2, -1, np.int32)
    if network.topology == "all_to_all":
        classes[~np.eye(network.qpu_count, dtype=bool)] = 0
    else:
        first, second = _list_links(network).T
        classes[first, second] = classes[second, first] = 0
    names = LINK_CLASS.names or ()
    defaults = link.model_dump(include=set(names))
    rows = [defaults]
    for override in link.override:
        if classes[override.qpus] < 0:
            raise InvalidInputError(
                f"link.override has qpus = {list(override.qpus)}, which network.topology "
                "does not link"
            )
        classes[override.qpus] = classes[override.qpus[::-1]] = len(rows)
        rows.append(defaults | override.model_dump(exclude_none=True))
    return classes, np.array([tuple(row[name] for name in names) for row in rows], LINK_CLASS)


def _estimate_hops(table: Array, purification_rounds: int) -> tuple[Array, Array]:
    """Return the rough time and infidelity of one hop's pair, for each row of link values."""
    times = table["attempt_time"] / table["success_probability"]
    x = y = z = (1 - table["fidelity"]) / 3
    for _ in range(purification_rounds):
        i = 1 - x - y - z
        success = (i + y) * (i + y) + (x + z) * (x + z)
        x, y, z = (x * x + z * z) / success, 2 * x * z / success, 2 * i * y / success
        times = 2 * times / success
    return times, x + y + z


@dataclass(frozen=True)
class Hardware:
    """What a plan runs on. Matrices are indexed by two QPUs.

    Attributes:
        data_qubits: int32, by QPU.
        comm_qubits: int32, by QPU.
        link_classes: int32 matrix: the link's row in `link_table`, or -1.
        link_table: `LINK_CLASS` rows.
        hop_count: int32 matrix, -1 without a route.
        pair_time: float64 matrix: rough seconds per delivered pair, inf without a route.
        pair_infidelity: float64 matrix: rough infidelity of a delivered pair before ageing.
    """

    link: Link
    qpu: Qpu
    min_pair_fidelity: float
    data_qubits: Array
    comm_qubits: Array
    link_classes: Array
    link_table: Array
    graph: LinkGraph
    hop_count: Array
    pair_time: Array
    pair_infidelity: Array

    @classmethod
    def from_configuration(cls, configuration: Configuration) -> Self:
        """Build the arrays and the default routes."""
        network, link = configuration.network, configuration.link
        comm_qubits = np.full(network.qpu_count, network.comm_qubits, np.int32)
        classes, table = _classify_links(network, link)
        times, infidelities = _estimate_hops(table, link.purification_rounds)
        hop_costs = infidelities + times / link.memory_t2
        has_slots = comm_qubits > link.purification_rounds
        first, second = np.nonzero((classes >= 0) & has_slots & has_slots[:, None])
        graph = LinkGraph(
            np.searchsorted(first, np.arange(network.qpu_count + 1)),
            second.astype(np.int32),
            hop_costs[classes[first, second]],
        )
        relay_costs = np.where(comm_qubits >= 2 * (link.purification_rounds + 1), 0.0, np.inf)
        return cls(
            link,
            configuration.qpu,
            configuration.budget.min_pair_fidelity or 0.0,
            np.full(network.qpu_count, network.data_qubits, np.int32),
            comm_qubits,
            classes,
            table,
            graph,
            *_tabulate_routes(graph, relay_costs, classes, times, infidelities),
        )

    @property
    def qpu_count(self) -> int:
        return len(self.data_qubits)

    @property
    def slots_per_hop_end(self) -> int:
        """The communication qubits that a request needs at each end of each hop."""
        return self.link.purification_rounds + 1
