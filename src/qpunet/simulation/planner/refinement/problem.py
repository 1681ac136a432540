"""What every solution of one planning circuit shares: its gates, their faults and the levels."""

from collections.abc import Callable
from dataclasses import replace
from functools import cached_property, lru_cache, partial

import numpy as np

from qpunet.simulation.circuit.products import sort_products
from qpunet.simulation.planner.faults import PairFaultModel, build_fault_model
from qpunet.simulation.planner.interactions import extract_interactions
from qpunet.simulation.planner.layers import (
    Binning,
    bin_by_phase,
    bin_by_window,
    bin_periodically,
    describe_gates,
    find_layers,
    sort_distinct,
)
from qpunet.simulation.planner.placement.phases import Phases
from qpunet.simulation.planner.planning_circuit import PlanningCircuit
from qpunet.simulation.planner.refinement.levels import Level, Nets, Solution, list_nets
from qpunet.support.arrays import Array

_MAX_TABLE_SIZE = 4_000_000
"""The most bins times qubits of a level."""
_WINDOW_GATES_PER_QUBIT = (16, 4, 1)
_MAX_CACHED_OPERATION_COUNT = 2_000_000
_MAX_SAMPLED_OPERATION_COUNT, _MAX_MATCHED_OPERATION_COUNT = 20_000, 60_000
"""In a larger planning circuit, building the decoders would take longer than sampling may."""


class Problem:
    """A planning circuit, with what is derived from it on first use."""

    def __init__(self, planning: PlanningCircuit) -> None:
        self.planning = planning
        self.interactions = extract_interactions(planning.circuit)
        self.layers = find_layers(self.interactions)
        self._levels: dict[tuple[object, ...], Level] = {}
        cached_count = 2 + _MAX_CACHED_OPERATION_COUNT // (len(planning.circuit.operations) + 1)
        self._sort_products = lru_cache(cached_count)(self._build_sorted)
        placement = np.zeros(planning.circuit.qubit_count, np.int32)
        self.has_products = sort_products(planning.circuit, placement) is not planning.circuit

    def sort_products(self, placement: Array) -> "Problem":
        """Return the problem whose Pauli products are sorted for `placement`, or itself."""
        return self._sort_products(placement.tobytes()) if self.has_products else self

    def _build_sorted(self, placement: bytes) -> "Problem":
        circuit = sort_products(self.planning.circuit, np.frombuffer(placement, np.int32))
        return Problem(replace(self.planning, circuit=circuit))

    @cached_property
    def faults(self) -> PairFaultModel:
        return build_fault_model(self.planning, self.interactions, self.layers)

    @property
    def length_factor(self) -> float:
        """The gates of the input, divided by those of the planning circuit."""
        return 1 + self.planning.skipped_gate_count / len(self.interactions.positions)

    @property
    def can_sample(self) -> bool:
        """Whether the circuit has logical errors, and is small enough to sample finalists."""
        circuit = self.planning.circuit
        is_decodable = min(len(circuit.detectors), len(circuit.observables)) > 0
        return is_decodable and len(circuit.operations) <= (
            _MAX_MATCHED_OPERATION_COUNT if self.faults.has_graph else _MAX_SAMPLED_OPERATION_COUNT
        )

    @property
    def needs_sampling(self) -> bool:
        """Whether the finalists are sampled at any rate, because the errors are no graph."""
        return self.can_sample and not self.faults.has_graph

    @cached_property
    def has_repetitions(self) -> bool:
        """Whether the mean gate occurs at least twice."""
        gates = describe_gates(self.interactions)
        return 2 * len(sort_distinct(gates)) <= len(gates)

    @cached_property
    def pin_nets(self) -> Nets:
        """The nets whose variables are the concatenated arrays of a `Solution`."""
        qubit_count, pin_count = len(self.interactions.first_pins), len(self.interactions.qubits)
        indices = np.arange(qubit_count + pin_count * 3 // 2, dtype=np.int32)
        variables = Solution(*np.split(indices, [qubit_count, qubit_count + pin_count]))
        return list_nets(self.interactions, self.faults, variables, pin_count)

    def list_levels(
        self, phases: Phases, *, is_fixed: bool, may_move: bool, is_fine: bool
    ) -> list[Level]:
        """Return the levels from the coarsest. Qubits may move in groups between phases, then
        singly between phases, and then alike in equal layers or in ever shorter windows.

        Args:
            is_fixed: whether the initial placement must stay as it is.
            is_fine: whether to include the levels within a phase.
        """
        interactions, layers, gate_phases = self.interactions, self.layers, phases.gate_phases
        qubits = np.arange(len(interactions.first_pins))
        gate_bins = gate_phases + is_fixed * may_move
        binnings: dict[object, Callable[[], Binning]] = {}
        if gate_phases.any():
            groups = np.unique(phases.placements, axis=1, return_inverse=True)[1]
            binnings[groups.tobytes()] = partial(bin_by_phase, interactions, gate_bins, groups)
        binnings["phase"] = partial(bin_by_phase, interactions, gate_bins, qubits)
        if may_move and is_fine:
            binnings["layer"] = partial(bin_periodically, interactions, layers, gate_phases)
        if may_move and is_fine and not self.planning.skipped_gate_count:
            cell_count = (int(layers.indices[-1]) + 1) * len(qubits)
            unit = max(
                cell_count // len(interactions.qubits), 1 + 2 * cell_count // _MAX_TABLE_SIZE
            )
            for count in _WINDOW_GATES_PER_QUBIT:
                length = max(min(count * unit, layers.indices[-1] // 4), 1)
                binnings[length] = partial(bin_by_window, layers, gate_phases, length, len(qubits))
        levels = []
        for name, build_binning in binnings.items():
            key = (name, is_fixed, gate_bins.tobytes())
            if key not in self._levels:
                self._levels[key] = Level(interactions, self.faults, build_binning(), is_fixed)
            binning = self._levels[key].binning
            repeats = name != "layer" or np.median(binning.bin_weights[binning.gate_bins]) > 1
            if repeats and len(binning.bin_weights) * len(qubits) <= _MAX_TABLE_SIZE:
                levels.append(self._levels[key])
        return levels
