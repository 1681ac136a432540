"""The table of candidate generators, and the placements that they start from."""

import itertools
import math
import threading
from collections.abc import Callable
from functools import cached_property
from typing import NamedTuple

import numpy as np

from qpunet.simulation.compiler.cache import StageCache
from qpunet.simulation.planner.interactions import SAME_GROUP, SAME_SEGMENT, Interactions
from qpunet.simulation.planner.network import PlanningNetwork, QubitLimits, compute_load_limits
from qpunet.simulation.planner.placement import partitions
from qpunet.simulation.planner.placement.mapping import map_onto_network
from qpunet.simulation.planner.placement.phases import Phases, find_phases
from qpunet.simulation.planner.placement.tiles import (
    AXIS_COUNT,
    DIRECTION_COUNT,
    compute_coordinates,
    partition_between_lines,
    partition_into_tiles,
)
from qpunet.simulation.planner.qubit_order import get_input_indices
from qpunet.simulation.planner.refinement.levels import Solution
from qpunet.simulation.planner.refinement.nets import SHARED, SHARED_IF_NATIVE, TELEPORTED, UNSHARED
from qpunet.simulation.planner.refinement.problem import Problem
from qpunet.simulation.planner.routing.assignment import (
    choose_copied_sides,
    choose_teleported_sides,
)
from qpunet.spec.configuration import Configuration, PlanOptions
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

PARTITIONS = ("graph", "hypergraph", "contiguous", "tiles", "strips")
PHASES = "phases"
"""The partition that changes between phases. It starts from the first of the others."""
MODES = {
    UNSHARED: ("gate", "none"),
    SHARED_IF_NATIVE: ("gate", "auto"),
    SHARED: ("gate", "full"),
    TELEPORTED: ("state", "none"),
}
"""The values of `plan.remote_gate` and `plan.packing` that each mode stands for."""
PURIFICATION_ROUNDS = (0, 1, 2)

_EVEN_PREFIX = "even "
"""Before one of `_MULTILEVEL_PARTITIONS`: that cut with evenly spread free slots."""
_BALANCED_PREFIX = "balanced "
"""Likewise: that cut for `max_imbalance = 0`. It can be even too."""
_MULTILEVEL_PARTITIONS = ("graph", "hypergraph")
_LINE_AXES = {"columns": 0, "rows": 1}
_CUT_WORK_PER_QUBIT = 6_000
_MIN_QUICK_QUBIT_COUNT = 1_000
"""From here, Mt-KaHyPar's preset takes too long for a cut that is only a start of `auto`."""
_GUEST_SLOT_COUNT = 6
"""With more free data slots than this, a QPU's guests hardly wait for one."""
_MEAN_GUEST_COUNT = 0.5
"""Routing allows a mean below 1 above a load limit, and deviates from refinement's assignment."""
_WINDOW_COUNTS = (4, 16, 64)
_CUT_OVERHEAD = 2_000
_PHASE_WORK = 150_000
"""The distinct gates, summed over windows, that are partitioned at `plan.effort = 1`."""


class Generator(NamedTuple):
    """How a candidate starts. `purification_rounds` is None unless the planner chooses them."""

    purification_rounds: int | None
    partition: str
    mode: int


def list_modes(options: PlanOptions) -> tuple[int, ...]:
    """Return the modes that `options` allow. Sharing a copy never takes more ebits."""
    is_full = options.packing == "auto" and options.objective == "ebits"
    return tuple(
        mode
        for mode, (remote_gate, packing) in MODES.items()
        if options.remote_gate in ("auto", remote_gate)
        and (mode == TELEPORTED or ("full" if is_full else options.packing) in ("auto", packing))
    )


def _needs_free_slots(options: PlanOptions, mode: int) -> bool:
    """Moved qubits and shared copies wait for a full QPU's slots, in chains across the network."""
    return mode != UNSHARED and options.objective != "ebits" and options.max_imbalance < math.inf


def list_generators(configuration: Configuration) -> list[Generator]:
    """Return every combination that `configuration` allows.

    Automatic purification takes its candidates with 0 rounds from the search without purification.
    """
    options, is_auto = configuration.plan, configuration.link.purification_rounds == "auto"
    name = options.partition if isinstance(options.partition, str) else "file"
    names = [
        *(PARTITIONS if name == "auto" else [name]),
        *[PHASES] * (options.remote_gate != "gate"),
    ]
    rows = itertools.product(
        PURIFICATION_ROUNDS[1:] if is_auto else [None], names, list_modes(options)
    )
    generators = [Generator(*row) for row in rows]
    return generators + [
        item._replace(partition=_EVEN_PREFIX + item.partition)
        for item in generators
        if item.partition in _MULTILEVEL_PARTITIONS and _needs_free_slots(options, item.mode)
    ]


def create_solution(
    interactions: Interactions, phases: Phases, placement: Array, mode: int
) -> Solution:
    """Return the solution in which every remote gate has `mode`."""
    qpus = phases.placements[np.repeat(phases.gate_phases, 2), interactions.qubits]
    if mode == TELEPORTED:
        sides = choose_teleported_sides(interactions, qpus)
    else:
        sides = choose_copied_sides(
            interactions, qpus, SAME_GROUP if mode == UNSHARED else SAME_SEGMENT
        )
    return Solution(placement, qpus, sides | mode << 1)


class Placer:
    """Builds the placements of one configuration, through the cache that a sweep shares.

    Raises:
        RefusalError: the circuit does not fit the network.
    """

    def __init__(
        self,
        problem: Problem,
        configuration: Configuration,
        network: PlanningNetwork,
        cache: StageCache,
    ) -> None:
        self._problem, self._configuration = problem, configuration
        self._network, self._cache = network, cache
        qubit_count = problem.planning.circuit.qubit_count
        imbalance = configuration.plan.max_imbalance
        self._load_limits = compute_load_limits(network.data_slots, qubit_count, imbalance)
        self.first_partition = list_generators(configuration)[0].partition
        self._cut_locks: dict[str, threading.Lock] = {}
        self._shape = (self._load_limits, qubit_count, not math.isinf(imbalance))
        is_large = qubit_count >= _MIN_QUICK_QUBIT_COUNT
        self._is_quick = is_large and configuration.plan.partition == "auto"

    def get_placement(self, partition: str) -> Array:
        """Return the placement of a static partition.

        Raises:
            InvalidInputError: an explicit partition does not match the circuit.
            RefusalError: `rows` or `columns` lack coordinates, or do not fit.
        """
        options, interactions = self._configuration.plan, self._problem.interactions
        if isinstance(options.partition, tuple):
            labels = self._problem.planning.circuit.qubit_labels
            return partitions.read_partition(options.partition, labels, self._network.data_slots)
        indices = get_input_indices(self._problem.planning.circuit)
        if partition == "random":
            return partitions.partition_randomly(*self._shape, self._configuration.seed).take(
                indices
            )
        slot_qpus = partitions.partition_contiguously(*self._shape)
        if partition in _LINE_AXES:
            return self._cut_between_lines(partition, slot_qpus)
        if partition == "contiguous" or not len(interactions.qubits):
            return slot_qpus.take(indices)

        def map_blocks() -> dict[str, Array]:
            return {"placement": map_onto_network(blocks, interactions.qubits, *network)}

        blocks = self._get_blocks(partition, slot_qpus)
        network = self._network.pair_costs, self._load_limits
        return self._cache.get_arrays(("placement", blocks, *network), map_blocks)["placement"]

    def list_balanced_generators(self, generators: list[Generator]) -> list[Generator]:
        """Return further starts if a named cut fills a QPU beyond its share, and moves are forced.

        Only a pilot run shows how long a cut's moves wait, and refinement cannot change the cut.
        """
        options, data_slots = self._configuration.plan, self._network.data_slots
        name, is_forced = self.first_partition, options.remote_gate == "state"
        is_named_cut = options.partition in _MULTILEVEL_PARTITIONS
        if not (is_named_cut and is_forced and _needs_free_slots(options, TELEPORTED)):
            return []
        loads = np.bincount(self.get_placement(name), minlength=len(data_slots))
        shares = compute_load_limits(data_slots, int(loads.sum()), 0)
        return [
            item._replace(partition=item.partition.replace(name, _BALANCED_PREFIX + name))
            for item in generators
            if name in item.partition and ((loads == data_slots) & (loads > shares)).any()
        ]

    def get_phases(self, partition: str) -> Phases:
        """Return the phases of a generator's partition. A static one has a single phase."""
        problem = self._problem
        placement = self.get_placement(self.first_partition if partition == PHASES else partition)
        if partition != PHASES or problem.planning.period:
            return Phases(np.zeros(len(problem.layers.indices), np.int32), placement[None])
        edge_count = len(self._gate_edges)
        sizes = np.minimum(np.multiply(_WINDOW_COUNTS, edge_count), len(problem.layers.indices))
        sizes += np.multiply(_WINDOW_COUNTS, _CUT_OVERHEAD)
        is_within_budget = np.cumsum(sizes) <= _PHASE_WORK * self._configuration.plan.effort
        counts = list(itertools.compress(_WINDOW_COUNTS, is_within_budget))
        arguments = (problem.interactions, problem.layers, placement, self._load_limits)
        return Phases(
            **self._cache.get_arrays(
                (PHASES, placement, counts, *self._shape, self._is_quick),
                lambda: find_phases(*arguments, self._cut_gates, counts)._asdict(),
            )
        )

    def anneal_cut(self, placement: Array, work: int, seed: int) -> Array:
        """Return `placement` with fewer pairs under full packing, ignoring the topology."""
        edges = self._segment_edges
        return partitions.anneal_partition(edges, placement, self._load_limits, work, seed)

    def compute_limits(self, placement: Array, guest_count: int, mode: int) -> QubitLimits:
        """Return refinement's limits: guests may exceed the load limit, and no QPU is emptied.

        Where `mode` needs free slots, each QPU keeps its share of them, as estimates assume,
        and no move takes its last one.
        """
        (load_limits, qubit_count, is_spread), data_slots = self._shape, self._network.data_slots
        if needs_free_slots := _needs_free_slots(self._configuration.plan, mode):
            shares = data_slots.astype(np.int64) * qubit_count // data_slots.sum()
            load_limits = np.minimum(
                load_limits, np.maximum(shares, data_slots - _GUEST_SLOT_COUNT)
            )
        loads = np.bincount(placement, minlength=len(data_slots))
        initial_maximum = np.maximum(load_limits, loads)
        minimum = np.minimum(loads, (load_limits + 1) // 2) * is_spread
        maximum = np.minimum(data_slots - needs_free_slots, initial_maximum + guest_count)
        mean_maximum = np.maximum(self._load_limits, loads) + _MEAN_GUEST_COUNT
        mean_maximum[mean_maximum > data_slots] = qubit_count  # The router keeps to the slots.
        maximum = np.maximum(initial_maximum, maximum)
        return QubitLimits(minimum, initial_maximum, maximum, mean_maximum)

    def _cut_between_lines(self, partition: str, slot_qpus: Array) -> Array:
        """Return straight seams. Only the data slots limit them, so that no size gets a step."""
        if (coordinates := self._problem.planning.coordinates) is None:
            raise RefusalError(
                f'plan.partition = "{partition}" needs QUBIT_COORDS for every qubit; '
                'add them, or use "strips"'
            )
        positions, network = coordinates[:, _LINE_AXES[partition]], self._network
        if (blocks := partition_between_lines(positions, slot_qpus, network.data_slots)) is None:
            sizes = np.unique_counts(positions).counts
            raise RefusalError(
                f'plan.partition = "{partition}" cannot divide {len(sizes)} {partition} of up to '
                f"{sizes.max()} qubits among {len(np.unique(slot_qpus))} QPUs; "
                'raise network.data_qubits, change network.qpu_count, or use "strips"'
            )
        qubits = self._problem.interactions.qubits
        return map_onto_network(blocks, qubits, network.pair_costs, network.data_slots)

    def _get_blocks(self, partition: str, slot_qpus: Array) -> Array:
        """Return a cut before it is mapped onto the topology. `slot_qpus` has the even loads."""
        name, shape = partition.rpartition(" ")[2], self._shape
        if _BALANCED_PREFIX in partition:
            shape = (compute_load_limits(self._network.data_slots, len(slot_qpus), 0), *shape[1:])

        def cut_circuit() -> Array:
            edges = self._gate_edges if name == "graph" else self._segment_edges
            if name in _MULTILEVEL_PARTITIONS:
                blocks = get_cut(
                    f"multilevel {name}",
                    lambda: partitions.partition_hypergraph(edges, *shape, self._is_quick),
                )
                limits = shape[0]
                if partition.startswith(_EVEN_PREFIX):
                    limits = np.bincount(slot_qpus, minlength=len(limits))
                work = _CUT_WORK_PER_QUBIT * min(len(blocks), 2 * len(edges))
                return partitions.anneal_partition(edges, blocks, limits, work)
            coordinates, count = self._problem.planning.coordinates, AXIS_COUNT
            if coordinates is None:
                coordinates, count = self._spectral_coordinates, DIRECTION_COUNT
            return partition_into_tiles(
                coordinates, edges, slot_qpus, count, as_strips=name == "strips"
            )

        def get_cut(key: str, build_cut: Callable[[], Array]) -> Array:
            with self._cut_locks.setdefault(key, threading.Lock()):
                arrays = self._cache.get_arrays(
                    (key, *shape, slot_qpus, self._is_quick), lambda: {"blocks": build_cut()}
                )
            return arrays["blocks"]

        return get_cut(partition.replace(_BALANCED_PREFIX, ""), cut_circuit)

    @cached_property
    def _gate_edges(self) -> partitions.Hyperedges:
        return partitions.build_gate_edges(self._problem.interactions.qubits)

    @cached_property
    def _segment_edges(self) -> partitions.Hyperedges:
        return partitions.build_segment_edges(self._problem.interactions)

    @cached_property
    def _spectral_coordinates(self) -> Array:
        return compute_coordinates(self._gate_edges, self._problem.planning.circuit.qubit_count)

    def _cut_gates(self, pin_qubits: Array) -> Array:
        return partitions.partition_hypergraph(
            partitions.build_gate_edges(pin_qubits), *self._shape, self._is_quick
        )
