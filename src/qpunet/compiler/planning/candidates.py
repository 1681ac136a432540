"""Builds the routing of each strategy, through the cache that a sweep shares."""

import dataclasses
import math
from dataclasses import dataclass
from functools import cached_property

import numpy as np
import xxhash

from qpunet.arrays import Array
from qpunet.circuit.model import NOISE1, NOISE2, Circuit
from qpunet.circuit.products import sort_products
from qpunet.compiler.cache import StageCache
from qpunet.compiler.hardware import Hardware
from qpunet.compiler.planning import partitions
from qpunet.compiler.planning.assignment import choose_copied_sides, choose_visiting_sides
from qpunet.compiler.planning.costs import Costs, RootLimits
from qpunet.compiler.planning.interactions import (
    SAME_GROUP,
    SAME_SEGMENT,
    Interactions,
    extract_interactions,
)
from qpunet.compiler.planning.layers import bin_periodically, count_periods, find_layers
from qpunet.compiler.planning.levels import Problem, Solution
from qpunet.compiler.planning.mapping import map_onto_network
from qpunet.compiler.planning.network import build_network, compute_load_limits
from qpunet.compiler.planning.path_graph import FIRST_EDGE
from qpunet.compiler.planning.path_model import EDGE, EdgeNoise
from qpunet.compiler.planning.refinement import Refiner
from qpunet.compiler.planning.router import RoutingPolicy, route_assignment
from qpunet.compiler.planning.signatures import compute_signatures, create_empty_signatures
from qpunet.compiler.planning.strategies import (
    NO_REFINEMENT,
    WEIGHTS,
    Strategy,
    refine_in_time,
    refine_statically,
)
from qpunet.compiler.routing_actions import ACTION, Routing
from qpunet.spec.configuration import Configuration

_MIN_FAULT_PROBABILITY = 1e-4
_WAITING_LEVELS = (0.0, 0.003, 0.012)
"""Errors on a qubit in one period. Refinement rounds to one of these, so sweeps share plans."""
_AMPLE_HOLD_LIMIT = 16
_VISITOR_SLOTS = 4
"""With this many spare data slots on every QPU, refinement need not count visitors."""


@dataclass(frozen=True)
class Candidate:
    """A strategy's routing, and what selection needs to know about it.

    Attributes:
        cost: the sum of its pairs' `Network.pair_costs`.
        fault_counts: as `nets.count_faults` gives them, if faults were analysed.
        edges: the path graph that `fault_counts` refers to.
    """

    strategy: Strategy
    routing: Routing
    pair_count: int
    cost: int
    fault_counts: Array
    edges: Array
    period_count: int


class CandidateBuilder:
    """Builds candidates for one configuration. Each is a pure function of its cache key.

    Raises:
        RefusalError: the circuit does not fit the network.
    """

    def __init__(
        self, circuit: Circuit, configuration: Configuration, hardware: Hardware, cache: StageCache
    ) -> None:
        self.circuit = circuit
        self.configuration = configuration
        self.hardware = hardware
        self._cache = cache
        options = configuration.plan
        self._network = build_network(hardware, options.objective, circuit.qubit_count)
        self._network_digest = xxhash.xxh3_128_hexdigest(
            b"".join(item.tobytes() for item in self._network)
        )
        self._is_spread = not math.isinf(options.max_imbalance)
        self._load_limits = compute_load_limits(
            hardware.data_qubits, circuit.qubit_count, options.max_imbalance
        )
        has_targets = len(circuit.detectors) + len(circuit.observables) > 0
        self.analyses_faults = options.objective == "accuracy" and has_targets
        self._problems: dict[bytes, Problem] = {}

    @cached_property
    def has_products(self) -> bool:
        """Whether the circuit's gates depend on the placement; see `sort_products`."""
        placement = np.zeros(self.circuit.qubit_count, np.int32)
        return sort_products(self.circuit, placement) is not self.circuit

    @cached_property
    def interactions(self) -> Interactions:
        """Those of the circuit as it was written."""
        return extract_interactions(self.circuit)

    @cached_property
    def fault_probability(self) -> float:
        """The circuit's own noise, spread evenly over an X and a Z fault after each pin."""
        circuit = self.circuit
        operations, total = circuit.operations, 0.0
        for kind, channels in ((NOISE1, circuit.channels1), (NOISE2, circuit.channels2)):
            counts = np.bincount(operations["argument"][operations["kind"] == kind])
            total += math.fsum((counts[:, None] * channels[: len(counts)]).ravel().tolist())
        return max(total / max(2 * len(self.interactions.qubits), 1), _MIN_FAULT_PROBABILITY)

    def compute_edge_noise(self, duration: float) -> EdgeNoise:
        """Return the noise without pairs for shots that take `duration` seconds."""
        qpu = self.hardware.qpu
        return EdgeNoise(self.fault_probability, duration / (2 * qpu.t1), duration / (2 * qpu.t2))

    def get_placement(self, partition: str) -> Array:
        """Return the placement of a fixed partition strategy, or of "file"."""
        configuration, limits = self.configuration, self._load_limits
        shape = (limits, self.circuit.qubit_count, self._is_spread)
        if isinstance(configuration.plan.partition, tuple):
            labels, data_slots = self.circuit.qubit_labels, self._network.data_slots
            return partitions.read_partition(configuration.plan.partition, labels, data_slots)
        if partition == "contiguous":
            return partitions.partition_contiguously(*shape)
        if partition == "random":
            return partitions.partition_randomly(*shape, configuration.seed)

        def cut() -> dict[str, Array]:
            is_graph = partition == "graph"
            build_edges = (
                partitions.build_gate_edges if is_graph else partitions.build_segment_edges
            )
            edges = build_edges(self.interactions)
            return {"placement": partitions.partition_hypergraph(edges, *shape)}

        def map_blocks() -> dict[str, Array]:
            blocks = self._cache.get_arrays(("cut", partition, *shape), cut)["placement"]
            qubits, pair_costs = self.interactions.qubits, self._network.pair_costs
            return {"placement": map_onto_network(blocks, qubits, pair_costs, limits)}

        key = ("placement", partition, self._network_digest, *shape)
        return self._cache.get_arrays(key, map_blocks)["placement"]

    def build_candidate(self, strategy: Strategy) -> Candidate:
        """Return the candidate of `strategy`.

        Raises:
            RefusalError: the strategy cannot make every gate local.
        """
        placement = self.get_placement(strategy.partition)
        costs = self._build_costs(strategy, placement)
        key = (
            *("candidate", strategy._replace(partition=""), self.analyses_faults, placement),
            *(
                costs.weights,
                costs.pair_rates,
                costs.edge_noise,
                *costs.limits,
                self._network_digest,
            ),
        )
        arrays = self._cache.get_arrays(key, lambda: self._route(strategy, placement, costs))
        pair_count, cost, period_count = arrays["totals"].tolist()
        routing = Routing(arrays["placement"], arrays["actions"])
        return Candidate(
            strategy, routing, pair_count, cost, arrays["faults"], arrays["edges"], period_count
        )

    def _build_costs(self, strategy: Strategy, placement: Array) -> Costs:
        hardware, weights = self.hardware, WEIGHTS[strategy.refinement]
        loads = np.bincount(placement, minlength=hardware.qpu_count)
        initial_maximum = np.maximum(self._load_limits, loads)
        # Visitors may exceed `max_imbalance` a little, and no QPU is emptied to save pairs.
        visitor_counts = 1 + initial_maximum // (8 if strategy.starts_with_visits else 32)
        maximum = np.minimum(hardware.data_qubits, initial_maximum + visitor_counts)
        minimum = np.minimum(loads, (self._load_limits + 1) // 2) * self._is_spread
        limits = RootLimits(minimum, initial_maximum, maximum)
        attempt_limit = hardware.link.max_parallel_attempts or hardware.comm_qubits.max()
        rates = np.minimum(hardware.comm_qubits, attempt_limit).astype(np.int64)
        noise = EdgeNoise()
        if weights.edge and self.analyses_faults:
            noise = self._estimate_edge_noise(placement, int(rates.sum()))
        network = self._network
        return Costs(weights, network.pair_costs, network.previous_qpus, rates, limits, noise)

    @cached_property
    def period_count(self) -> int:
        """How often the typical gate recurs in an equal layer."""
        interactions = self.interactions
        return count_periods(bin_periodically(interactions, find_layers(interactions)))

    def _estimate_edge_noise(self, placement: Array, slot_count: int) -> EdgeNoise:
        """Return the noise at a rough duration, rounded to one of `_WAITING_LEVELS` per period."""
        if not len(self.interactions.positions):
            return EdgeNoise()
        first, second = placement[self.interactions.qubits.reshape(-1, 2).T]
        times = self.hardware.pair_time[first, second] * self.hardware.hop_count[first, second]
        # Each pair holds two slots, and waves and uneven loads leave slots idle half of the time.
        duration = 4 * math.fsum(times[np.isfinite(times)].tolist()) / max(slot_count, 1)
        fault, *waiting = self.compute_edge_noise(duration / self.period_count)
        levels = [max(x for x in _WAITING_LEVELS if x <= 3 * rate) for rate in waiting]
        return EdgeNoise(fault, *(level * self.period_count for level in levels))

    def _analyse(self, placement: Array) -> Problem:
        """Return the problem of the circuit with its products sorted for `placement`."""
        key = placement.tobytes() if self.has_products else b""
        if key not in self._problems:
            circuit = sort_products(self.circuit, placement)
            interactions = extract_interactions(circuit) if key else self.interactions
            layers = find_layers(interactions)
            signatures = create_empty_signatures(interactions)
            if self.analyses_faults:
                signatures = compute_signatures(circuit, interactions, layers)
            self._problems[key] = Problem(interactions, layers, signatures, SAME_SEGMENT, True)
        return self._problems[key]

    def _start_refiner(
        self, strategy: Strategy, placement: Array, costs: Costs, is_placement_fixed: bool
    ) -> Refiner:
        sharing = SAME_GROUP if strategy.packing == "none" else SAME_SEGMENT
        problem = dataclasses.replace(
            self._analyse(placement), sharing=sharing, is_placement_fixed=is_placement_fixed
        )
        interactions = problem.interactions
        if strategy.starts_with_visits:
            sides = choose_visiting_sides(interactions, placement)
        else:
            sides = choose_copied_sides(interactions, placement, sharing)
        solution = Solution(placement, placement[interactions.qubits], sides)
        return Refiner(problem, costs, solution, not strategy.starts_with_visits)

    def _refine(self, strategy: Strategy, placement: Array, costs: Costs) -> Refiner:
        refiner = self._start_refiner(strategy, placement, costs, not strategy.refines_placement)
        if strategy.refinement == NO_REFINEMENT:
            return refiner
        refine_statically(refiner, strategy)
        if strategy.refines_placement and self.has_products:
            placement = partitions.enforce_load_limits(
                refiner.solution.placement, self._load_limits
            )
            return self._refine(strategy._replace(refines_placement=False), placement, costs)
        may_copy = strategy.remote_gate == "auto"
        is_tight = (self._network.data_slots - costs.limits.initial_maximum).min() < _VISITOR_SLOTS
        if strategy.starts_with_visits and (may_copy or is_tight):
            refiner.convert_visits(may_copy)
        if strategy.remote_gate != "gate":
            refine_in_time(refiner, strategy)
        return refiner

    def _route(self, strategy: Strategy, placement: Array, costs: Costs) -> dict[str, Array]:
        if not len(self.interactions.positions):
            return {
                "placement": placement,
                "actions": np.zeros(0, ACTION),
                "totals": np.array([0, 0, 1]),
                "faults": np.zeros((2, FIRST_EDGE), np.int64),
                "edges": np.zeros(0, EDGE),
            }
        refiner = self._refine(strategy, placement, costs)
        assignment, fault_counts = refiner.build_assignment()
        problem, network = refiner.problem, self._network
        has_ample_slots = bool(network.hold_limits.min() >= _AMPLE_HOLD_LIMIT)
        prefers_comm_slots = strategy.refinement == "ebits" and (
            has_ample_slots or strategy.remote_gate == "auto"
        )
        policy = RoutingPolicy(refiner.may_copy, problem.sharing, prefers_comm_slots)
        routing, pair_counts = route_assignment(problem.interactions, assignment, network, policy)
        cost = (pair_counts.astype(np.int64) * network.pair_costs).sum()
        return {
            "placement": routing.placement,
            "actions": routing.actions,
            "totals": np.array([pair_counts.sum(), cost, self.period_count]),
            "faults": fault_counts,
            "edges": problem.signatures.edges,
        }
