"""A configuration's QPUs and links as arrays, and route search over them."""

import decimal
import math
from dataclasses import dataclass, replace
from decimal import Decimal
from functools import cached_property
from typing import NamedTuple, Self

import numpy as np

from qpunet.simulation.kernels.jit import int64_kernel, kernel
from qpunet.spec.configuration import Configuration, Link, Network, Qpu
from qpunet.support.arrays import Array
from qpunet.support.errors import InvalidInputError

LINK_CLASS = np.dtype(
    [
        ("success_probability", "f8"),
        ("attempt_time", "f8"),
        ("deadline", "f8"),
        ("fidelity", "f8"),
        ("erasure_probability", "f8"),
        ("pair_errors", "f8", 3),
    ]
)
"""`pair_errors` is a fresh pair's probabilities of X, Z and Y."""
SWITCH = np.dtype([("analyzer_count", "i8"), ("reconfiguration_time", "f8")])
QPU_VALUES = np.dtype(
    [(name, "f8") for name in ("t1", "t2", "protocol_error", "attempt_dephasing", "failure_rate")]
)
_QPU_ERROR_KEYS = ("t1", "t2", "protocol_error", "attempt_dephasing", "failure_rate", "override")
_SWAP_FAULT_COUNT = 2.8
"""The probability that a swap adds an error, in units of `protocol_error`."""
_SLOWNESS_WEIGHT, _MAX_SLOWNESS_COST = 0.001, 0.06
"""What a hop pays for each multiple of the time of `[link]`, even if nothing decoheres. The
maximum outweighs a repeater's load, but no large difference in faults."""
_MIN_TIME_S = 1e-15


class LinkGraph(NamedTuple):
    """Links in compressed rows: QPU q has the entries `offsets[q]:offsets[q + 1]`.

    `costs` (float64) is roughly the faults that a hop adds, which ranks routes of equal length.
    `rounds` are its purification rounds, and it needs `rounds + 1` slots at each end.
    """

    offsets: Array
    neighbours: Array
    costs: Array
    rounds: Array


class RouteSearch(NamedTuple):
    """The result of `search_routes`.

    What a repeater needs depends on both of its hops. The search therefore runs over states: QPU q
    after a hop of r purification rounds is state `r * qpu_count + q`.

    Attributes:
        best_states: by QPU, the state at the end of its route, or -1.
        depths, parents, costs: by state. `depths` is -1 where the search did not arrive.
        queue: the states that it reached, by depth.
    """

    best_states: Array
    depths: Array
    parents: Array
    costs: Array
    queue: Array


@kernel
def create_route_search(graph: LinkGraph) -> RouteSearch:
    """Allocate the arrays of a search."""
    qpu_count = len(graph.offsets) - 1
    state_count = qpu_count * (graph.rounds.max() + 1 if len(graph.rounds) else 1)
    return RouteSearch(
        np.empty(qpu_count, np.int32),
        np.empty(state_count, np.int32),
        np.empty(state_count, np.int32),
        np.empty(state_count, np.float64),
        np.empty(state_count, np.int32),
    )


@int64_kernel
def _round_cost(cost: float) -> float:
    """Make sums exact. Otherwise the fidelity breaks ties between routes, and splits timelines."""
    return float(np.rint(cost * 2.0**40) * 2.0**-40)


@int64_kernel
def _is_detour(search: RouteSearch, state: int, next_state: int) -> bool:
    """Return whether the hop from `state` reaches a QPU again in a loop, or with no gain."""
    qpu_count = len(search.best_states)
    qpu = next_state % qpu_count
    for other in range(qpu, next_state + 1, qpu_count):
        if 0 <= search.depths[other] <= search.depths[state]:
            return True
    while state >= 0 and state % qpu_count != qpu:
        state = search.parents[state]
    return state >= 0


@int64_kernel
def search_routes(
    graph: LinkGraph,
    source: int,
    target: int,
    free_slots: Array,
    repeater_costs: Array,
    search: RouteSearch,
) -> int:
    """Find the cheapest of the shortest routes from `source`, to `target` or, for -1, to every QPU.

    QPU q has `free_slots[q]` communication qubits for its hops, and a route pays
    `repeater_costs[q]` to swap there. Returns the number of states reached.
    """
    best_states, depths, parents, costs, queue = search
    qpu_count = len(best_states)
    best_states[:], depths[:] = -1, -1
    depths[source], parents[source], costs[source], queue[0] = 0, -1, 0.0, source
    best_states[source], missing_count, last_depth = source, qpu_count - 1 if target < 0 else 1, 0
    reached_count = 1
    for position in range(len(queue)):
        if position == reached_count:
            break
        state = queue[position]
        if missing_count == 0 and depths[state] >= last_depth:
            break
        qpu, depth = state % qpu_count, depths[state] + 1
        spare_count = free_slots[qpu] - (state // qpu_count + 1 if position else 0)
        base_cost = costs[state] + (_round_cost(repeater_costs[qpu]) if position else 0.0)
        for entry in range(graph.offsets[qpu], graph.offsets[qpu + 1]):
            neighbour, rounds = graph.neighbours[entry], graph.rounds[entry]
            next_state, best = rounds * qpu_count + neighbour, best_states[neighbour]
            if rounds >= min(spare_count, free_slots[neighbour]):
                continue
            if best >= 0 and depths[best] < depth and _is_detour(search, state, next_state):
                continue
            if depths[next_state] < 0:
                depths[next_state], costs[next_state] = depth, np.inf
                queue[reached_count] = next_state
                reached_count += 1
            cost = base_cost + _round_cost(graph.costs[entry])
            if cost < costs[next_state] or costs[next_state] == np.inf:
                parents[next_state], costs[next_state] = state, cost
            if best < 0 and (target < 0 or neighbour == target):
                missing_count, last_depth = missing_count - 1, depth
            if best < 0 or (depths[best] == depth and cost < costs[best]):
                best_states[neighbour] = next_state
    return reached_count


@kernel
def _tabulate_routes(
    graph: LinkGraph, comm_qubits: Array, link_classes: Array, times: Array, infidelities: Array
) -> tuple[Array, Array, Array]:
    """Return hop counts, pair times and pair infidelities, each indexed [to, from]."""
    count = len(comm_qubits)
    hop_count = np.full((count, count), -1, np.int32)
    pair_time = np.full((count, count), np.inf)
    infidelity = np.full((count, count), 0.75)
    search, repeater_costs = create_route_search(graph), np.zeros(count)
    state_times, state_infidelities = np.empty(len(search.queue)), np.empty(len(search.queue))
    for end in range(count):
        hop_count[end, end], pair_time[end, end], infidelity[end, end] = 0, 0.0, 0.0
        state_times[end] = state_infidelities[end] = 0.0
        reached_count = search_routes(graph, end, -1, comm_qubits, repeater_costs, search)
        for state in search.queue[1:reached_count]:
            qpu, parent, depth = state % count, search.parents[state], search.depths[state]
            link_class = link_classes[parent % count, qpu]
            # The mean of the slowest of n equal hops grows like the harmonic series.
            time = times[link_class]
            state_times[state] = max(time, state_times[parent] + time / depth)
            previous, added = state_infidelities[parent], infidelities[link_class]
            state_infidelities[state] = previous + added - previous * added * 4 / 3
            if state == search.best_states[qpu]:
                hop_count[end, qpu], pair_time[end, qpu] = depth, state_times[state]
                infidelity[end, qpu] = state_infidelities[state]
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


def _classify_links(network: Network, link: Link) -> tuple[Array, Array, Array]:
    """Return by QPU pair its row of link values and its switch (-1: none), and those rows."""
    classes = np.full((network.qpu_count,) * 2, -1, np.int32)
    if network.topology == "all_to_all":
        classes[~np.eye(network.qpu_count, dtype=bool)] = 0
    else:
        first, second = _list_links(network).T
        classes[first, second] = classes[second, first] = 0
    defaults = link.model_dump(exclude={"override"})
    rows, switches = [defaults], np.full_like(classes, -1)
    for index, switch in reversed([*enumerate(network.switch)]):
        switches[np.ix_(*[switch.qpus or range(network.qpu_count)] * 2)] = index
    switches[classes < 0] = -1
    rows += [defaults | switch.model_dump(exclude_none=True) for switch in network.switch]
    classes += switches + 1
    for override in link.override:
        if classes[override.qpus] < 0:
            raise InvalidInputError(
                f"link.override has qpus = {list(override.qpus)}, which network.topology "
                "does not link"
            )
        classes[override.qpus] = classes[override.qpus[::-1]] = len(rows)
        rows.append(rows[switches[override.qpus] + 1] | override.model_dump(exclude_none=True))
    table = np.zeros(len(rows), LINK_CLASS)
    for name in ("success_probability", "attempt_time", "fidelity", "erasure_probability"):
        table[name] = [row[name] for row in rows]
    table["deadline"] = [row.get("deadline", math.inf) for row in rows]
    x, y, z = np.array([row["pair_bias"] for row in rows]).T
    table["pair_errors"] = (np.stack([x, z, y]) / (x + y + z) * (1 - table["fidelity"])).T
    return classes, switches, table


def find_erasing_links(table: Array) -> Array:
    """Return by `LINK_CLASS` row whether a pair can be erased or late."""
    return np.asarray((table["erasure_probability"] > 0) | (table["deadline"] < np.inf))


def compute_any_probability(probabilities: Array, counts: Array) -> Array:
    """Return `1 - (1 - probabilities) ** counts`, alike on every processor."""
    result = np.zeros(len(counts))
    while counts.any():
        result += (1 - result) * probabilities * (counts & 1)
        probabilities, counts = probabilities * (2 - probabilities), counts >> 1
    return result


def compute_late_probabilities(table: Array) -> Array:
    """Return by `LINK_CLASS` row the probability that a direct request gives up."""
    limits = compute_attempt_limits(table)
    counts = np.where(limits < np.inf, limits, 0).clip(max=2.0**62).astype(np.int64)
    return np.where(
        limits < np.inf, 1 - compute_any_probability(table["success_probability"], counts), 0
    )


def _tabulate_qpus(qpu: Qpu, qpu_count: int) -> Array:
    table = np.zeros(qpu_count, QPU_VALUES)
    table[:] = (qpu.t1, qpu.t2, qpu.protocol_error, qpu.attempt_dephasing, qpu.failure_rate)
    for override in qpu.override:
        for name, value in override.model_dump(exclude_none=True, exclude={"qpus"}).items():
            table[name][list(override.qpus)] = value
    if problem := qpu.find_invalid_coherence():
        raise InvalidInputError(f"qpu.{problem}")
    return table


def compute_attempt_limits(table: Array) -> Array:
    """Return by `LINK_CLASS` row `deadline / attempt_time`, which is whole if it nearly is."""
    with np.errstate(divide="ignore"):
        limits = table["deadline"] / table["attempt_time"]
    return np.asarray(
        np.where(np.isclose(limits, limits.round(), 1e-12, 0), limits.round(), limits)
    )


def _truncate_attempts(probability: float, limit: float) -> tuple[float, float]:
    """Return the mean and the standard deviation of a geometric count that ends at `limit`."""
    with decimal.localcontext(prec=60):  # The terms cancel, and no processor may round otherwise.
        success, end, count = Decimal(probability), Decimal(limit), math.floor(limit)
        late = (1 - success) ** count if count else Decimal(1)
        mean = (1 - late) / success + late * (end - count)
        square = ((2 - success) * (1 - late) / success - 2 * count * late) / success
        variance = square + late * (end * end - count * count) - mean * mean
        return float(mean), math.sqrt(max(float(variance), 0))


def compute_attempt_moments(table: Array) -> tuple[Array, Array]:
    """Return by `LINK_CLASS` row the mean and standard deviation of one pair's seconds."""
    probabilities, limits = table["success_probability"], compute_attempt_limits(table)
    means = table["attempt_time"] / probabilities
    moments = np.stack([means, means * np.sqrt(1 - probabilities)])
    for row in np.flatnonzero(limits < np.inf):
        counts = _truncate_attempts(float(probabilities[row]), float(limits[row]))
        moments[:, row] = table["attempt_time"][row] * np.array(counts)
    return moments[0], moments[1]


def _estimate_hops(table: Array, max_rounds: int) -> tuple[Array, Array]:
    """Return the rough time and the X, Z and Y errors of one hop's pair.

    Row `rounds * len(table) + i` is for row i of `table` after that many purification rounds.
    """
    times, errors = [compute_attempt_moments(table)[0]], [table["pair_errors"]]
    for _ in range(max_rounds):
        x, z, y = errors[-1].T
        i = 1 - x - y - z
        success = (i + y) * (i + y) + (x + z) * (x + z)
        errors.append((np.stack([x * x + z * z, 2 * i * y, 2 * x * z]) / success).T)
        times.append(2 * times[-1] / success)
    return np.concatenate(times), np.concatenate(errors)


@dataclass(frozen=True)
class Hardware:
    """What a plan runs on. Matrices are indexed by two QPUs.

    Attributes:
        data_qubits: int32, by QPU.
        comm_qubits: int32, by QPU.
        qpu_table: `QPU_VALUES`, by QPU.
        link_classes: int32 matrix: the link's row in `link_table`, or -1.
        link_table: `LINK_CLASS` rows.
        purification_rounds: int8 matrix, 0 without a link.
        link_switches: int32 matrix: the row in `switch_table` of the link's switch, or -1.
        switch_table: `SWITCH` rows.
    """

    link: Link
    qpu: Qpu
    min_pair_fidelity: float
    data_qubits: Array
    comm_qubits: Array
    qpu_table: Array
    link_classes: Array
    link_table: Array
    purification_rounds: Array
    link_switches: Array
    switch_table: Array

    @classmethod
    def from_configuration(cls, configuration: Configuration) -> Self:
        """Build the arrays. With `purification_rounds = "auto"`, no link purifies yet."""
        network, link = configuration.network, configuration.link
        classes, switches, table = _classify_links(network, link)
        rounds = 0 if link.purification_rounds == "auto" else link.purification_rounds
        return cls(
            link,
            configuration.qpu,
            configuration.budget.min_pair_fidelity or 0.0,
            np.full(network.qpu_count, network.data_qubits, np.int32),
            np.full(network.qpu_count, network.comm_qubits, np.int32),
            _tabulate_qpus(configuration.qpu, network.qpu_count),
            classes,
            table,
            (classes >= 0) * np.int8(rounds),
            switches,
            np.array([(x.analyzer_count, x.reconfiguration_time) for x in network.switch], SWITCH),
        )

    def with_purification(self, rows: Array) -> Self:
        """Return this hardware with other rounds on some links. A row is (QPU, QPU, rounds)."""
        first, second, rounds = np.asarray(rows, np.int32).reshape(-1, 3).T
        if (self.purification_rounds[first, second] == rounds).all():
            return self
        matrix = self.purification_rounds.copy()
        matrix[first, second] = matrix[second, first] = rounds
        return replace(self, purification_rounds=matrix)

    def without_errors(self) -> Self:
        """Return hardware that gives the same times, and has no errors unless they affect those."""
        if self.min_pair_fidelity or self.purification_rounds.any():
            return self
        link_table, qpu_table = self.link_table.copy(), np.zeros_like(self.qpu_table)
        link_table["fidelity"], link_table["pair_errors"] = 1, 0
        link_table["erasure_probability"] = 0
        qpu_table["t1"] = qpu_table["t2"] = np.inf
        link = Link(cutoff=self.link.cutoff, max_parallel_attempts=self.link.max_parallel_attempts)
        qpu = Qpu.model_validate({x: y for x, y in self.qpu if x not in _QPU_ERROR_KEYS})
        return replace(self, link=link, qpu=qpu, qpu_table=qpu_table, link_table=link_table)

    @property
    def qpu_count(self) -> int:
        return len(self.data_qubits)

    @cached_property
    def hop_end_slots(self) -> Array:
        """int64, by QPU: the most communication qubits that one hop needs there."""
        return np.asarray(self.purification_rounds.max(axis=1).astype(np.int64) + 1)

    @cached_property
    def is_exclusive(self) -> Array:
        """By QPU, whether a swapped or purified request stops all other attempts there.

        Those would dephase a pair that awaits a purification round, and so change the round's
        outcome and the times, which no later request may affect.
        """
        is_dephased = self.qpu_table["attempt_dephasing"] > 0
        return np.asarray(is_dephased & self.purification_rounds.any(axis=1))

    @cached_property
    def graph(self) -> LinkGraph:
        """The links whose ends have enough communication qubits."""
        is_usable = self._is_usable
        classes = self._hop_classes[is_usable]
        times, erasures = self._estimate_delays_and_erasures()
        switch_times = np.append(self.switch_table["reconfiguration_time"], 0)
        waits = times[classes] + switch_times[self.link_switches[is_usable]]
        # Rows of `_hop_estimates` repeat `link_table` for each number of rounds.
        attempts = times / np.resize(self.link_table["attempt_time"], len(times)).clip(_MIN_TIME_S)
        # The pair's halves wait, and so does a data qubit at each end.
        rates = 1 / self.link.memory_t2 + 1 / self.qpu.t2 + 1.5 * self.qpu.failure_rate
        costs = self.fresh_costs + (0.75 * erasures)[classes] + waits * rates
        costs += self._sum_ends("attempt_dephasing") * attempts[classes]
        reference_s = max(self.link.attempt_time / self.link.success_probability, _MIN_TIME_S)
        costs += np.minimum(_SLOWNESS_WEIGHT * waits / reference_s, _MAX_SLOWNESS_COST)
        qpus = np.broadcast_to(np.arange(self.qpu_count, dtype=np.int32), is_usable.shape)
        return LinkGraph(
            np.append(0, np.cumsum(is_usable.sum(axis=1))),
            qpus[is_usable],
            costs,
            self.purification_rounds[is_usable].astype(np.int32),
        )

    @cached_property
    def fresh_costs(self) -> Array:
        """By entry of `graph`: the rough infidelity of the hop's pair and of half of two swaps."""
        infidelities = self._hop_estimates[1].sum(axis=1)[self._hop_classes[self._is_usable]]
        return np.asarray(self._sum_ends("protocol_error") * (_SWAP_FAULT_COUNT / 2) + infidelities)

    @property
    def half_swap_costs(self) -> Array:
        """By QPU: what `fresh_costs` charges each of its hops for a swap."""
        return np.asarray(self.qpu_table["protocol_error"] * (_SWAP_FAULT_COUNT / 2))

    @cached_property
    def aged_costs(self) -> Array:
        """`fresh_costs` with the loss of a pair that is stored for the hop's own time."""
        times = self._hop_estimates[0][self._hop_classes[self._is_usable]]
        return np.asarray(self.fresh_costs + times / self.link.memory_t2)

    def estimate_hop_errors(self, classes: Array, rounds: Array) -> Array:
        """Return the rough X, Z and Y errors of rows of `link_table` after purification."""
        return np.asarray(self._hop_estimates[1][classes + rounds * len(self.link_table)])

    @cached_property
    def _is_usable(self) -> Array:
        """The entries of `graph` as a bool matrix, which is far smaller than their indices."""
        has_slots = self.comm_qubits > self.purification_rounds
        return np.asarray((self.link_classes >= 0) & has_slots & has_slots.T)

    def _sum_ends(self, name: str) -> Array:
        """Return by entry of `graph` the sum of its two QPUs' values in `qpu_table`."""
        return np.asarray(np.add.outer(self.qpu_table[name], self.qpu_table[name])[self._is_usable])

    def _estimate_delays_and_erasures(self) -> tuple[Array, Array]:
        """Return by row of `_hop_estimates` the time without a deadline, and the erased share."""
        table, max_rounds = self.link_table.copy(), int(self.purification_rounds.max())
        late = compute_late_probabilities(table)
        erasures = late + (1 - late) * table["erasure_probability"]
        counts = np.repeat(1 << np.arange(max_rounds + 1), len(table))
        table["deadline"] = np.inf
        return (
            _estimate_hops(table, max_rounds)[0],
            compute_any_probability(np.tile(erasures, max_rounds + 1), counts),
        )

    @property
    def hop_count(self) -> Array:
        """int32 matrix, -1 without a route."""
        return self._route_tables[0]

    @property
    def pair_time(self) -> Array:
        """float64 matrix: rough seconds per delivered pair, inf without a route."""
        return self._route_tables[1]

    @property
    def pair_infidelity(self) -> Array:
        """float64 matrix: rough infidelity of a delivered pair before ageing."""
        return self._route_tables[2]

    @cached_property
    def pair_errors(self) -> Array:
        """float64, shape (QPUs, QPUs, 3): a delivered pair's rough X, Z and Y before ageing."""
        errors = self._hop_estimates[1]
        # Along a route, 1.5 times the probability of a parity flip composes like an infidelity.
        flips = 1.5 * (errors.sum(axis=1) - errors.T)
        composed = np.stack([self._compose_routes(row.copy())[2] for row in flips], axis=2) / 1.5
        return np.asarray(np.maximum(composed.sum(axis=2, keepdims=True) / 2 - composed, 0))

    @cached_property
    def _hop_estimates(self) -> tuple[Array, Array]:
        table = self.link_table.copy()
        if self.min_pair_fidelity:  # The budget applies to the worst pair, which is an erased one.
            table["pair_errors"][find_erasing_links(table)] = 0.25
        return _estimate_hops(table, int(self.purification_rounds.max()))

    @property
    def _hop_classes(self) -> Array:
        """int32 matrix: the link's row in `_hop_estimates`."""
        return self.link_classes + self.purification_rounds * np.int32(len(self.link_table))

    @cached_property
    def _route_tables(self) -> tuple[Array, Array, Array]:
        return self._compose_routes(self._hop_estimates[1].sum(axis=1))

    def _compose_routes(self, infidelities: Array) -> tuple[Array, Array, Array]:
        times = self._hop_estimates[0]
        return _tabulate_routes(
            self.graph, self.comm_qubits, self._hop_classes, times, infidelities
        )
