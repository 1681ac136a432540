"""Builds, refines and pilots the candidates of one planning circuit on one network."""

import dataclasses
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import xxhash

from qpunet.arrays import Array
from qpunet.compiler.budget import check_budget
from qpunet.compiler.cache import StageCache
from qpunet.compiler.evaluation import Evaluation, change_options, evaluate_routing
from qpunet.compiler.hardware import Hardware
from qpunet.compiler.routing_actions import Routing
from qpunet.compiler.schedule import ScheduleOptions
from qpunet.planner.generators import MODES, Generator, Placer, create_solution, list_modes
from qpunet.planner.interactions import SAME_GROUP, SAME_SEGMENT, Interactions
from qpunet.planner.network import PlanningNetwork, build_network
from qpunet.planner.objective import COMPOUND_FAULT_WEIGHT, compute_objective
from qpunet.planner.placement.partitions import enforce_load_limits
from qpunet.planner.placement.phases import Phases
from qpunet.planner.refinement.costs import CostModel, Timing, tabulate_routes
from qpunet.planner.refinement.levels import Solution
from qpunet.planner.refinement.nets import SHARED, NetUsage
from qpunet.planner.refinement.problem import Problem
from qpunet.planner.refinement.refiner import anneal_level, exchange_qpus
from qpunet.planner.routing.assignment import Assignment
from qpunet.planner.routing.router import RoutingPolicy, route_assignment
from qpunet.spec.configuration import Configuration


@dataclass(frozen=True, eq=False)
class Candidate:
    """A solution, the `Routing.purification` that it runs with, and its origin."""

    generator: Generator
    solution: Solution
    purification: Array
    refinement_count: int = 0

    def compute_digest(self) -> bytes:
        """Return a hash that ignores the origin and the choices of local gates."""
        placement, qpus, choices = self.solution
        arrays = (placement, qpus, choices * (qpus[::2] != qpus[1::2]), self.purification)
        return xxhash.xxh3_128_digest(b"".join(array.tobytes() for array in arrays))


@dataclass(frozen=True, eq=False)
class Trial:
    """A candidate with the results of its pilot run, scaled to the length of the input circuit.

    Attributes:
        links: shape (n, 2): the QPUs of each link that it uses.
        violation: why the trial exceeds the budget, or None.
    """

    candidate: Candidate
    options: ScheduleOptions
    objective: float
    pair_count: int
    ebits_per_shot: float
    mean_duration_s: float
    expected_faults: float
    links: Array
    violation: str | None

    @property
    def rank(self) -> tuple[float, ...]:
        """Lower is better. Objectives that agree in four digits are equal."""
        objective = float(f"{self.objective:.4g}")
        return self.violation is not None, objective, self.ebits_per_shot, self.mean_duration_s


class _Links(NamedTuple):
    """The network under one choice of purification."""

    hardware: Hardware
    network: PlanningNetwork
    routes: Array


class CandidateBuilder:
    """Every step that the search applies to a candidate. Each is deterministic.

    Raises:
        RefusalError: the circuit does not fit the network.
    """

    def __init__(self, problem: Problem, configuration: Configuration, cache: StageCache) -> None:
        self.problem, self.configuration, self.cache = problem, configuration, cache
        self._options = configuration.plan
        self.hardware = Hardware.from_configuration(configuration)
        self._links: dict[bytes, _Links] = {}
        self._timing = Timing()
        network = self._get_links(np.zeros((0, 3), np.int32)).network
        self.placer = Placer(problem, configuration, network, cache)

    def start_candidate(self, generator: Generator) -> Candidate:
        """Return the unrefined candidate of `generator`."""
        phases = self.placer.get_phases(generator.partition)
        placement = phases.placements[0]
        if self._options.partition != "auto":
            placement = self.placer.get_placement(self.placer.first_partition)
        interactions = self.problem.sort_products(placement).interactions
        rounds = generator.purification_rounds or 0
        links = np.argwhere(np.triu(self.hardware.link_classes >= 0) & (rounds > 0))
        purification = np.insert(links, 2, rounds, axis=1).astype(np.int32)
        return Candidate(
            generator,
            create_solution(interactions, phases, placement, generator.mode),
            purification,
        )

    def refine_candidate(
        self, candidate: Candidate, temperature: float, work: int, *, is_final: bool
    ) -> Candidate:
        """Anneal at each level, with `work` for all together.

        The first refinement keeps the generator's mode, and only the final one mixes gate and state
        teleportation. Until then, a generator's candidates are those of restricted options.
        Where gates repeat, the final one is also the first to move qubits within a phase, because
        the coarser levels gain more and cannot start from such a solution.
        """
        options, solution, mode = self._options, candidate.solution, candidate.generator.mode
        phases = self.placer.get_phases(candidate.generator.partition)
        problem = self.problem.sort_products(solution.placement)
        is_fine = is_final or not problem.has_repetitions
        # Another placement gives the products other gates, so it is settled before their choices.
        has_products = problem is not self.problem
        is_fixed = options.partition != "auto" or (has_products and is_fine)
        may_move = is_fine or candidate.refinement_count > 0 or len(phases.placements) > 1
        may_move &= options.remote_gate != "gate"
        levels = problem.list_levels(phases, is_fixed=is_fixed, may_move=may_move, is_fine=is_fine)
        levels = [level for level in levels if level.encode_solution(solution) is not None]
        costs = self._build_costs(problem, candidate)
        limits = self.placer.compute_limits(solution.placement, guest_count=int(is_fine))
        modes = tuple(x for x in list_modes(options) if is_final or MODES[x][0] == MODES[mode][0])
        seed = xxhash.xxh32_intdigest(f"{mode} {temperature} {work}".encode())
        for level in levels[:1]:
            solution = exchange_qpus(level, solution, costs, limits, work // 4, seed)
        for level in levels:
            solution = anneal_level(
                level,
                solution,
                costs,
                limits,
                modes=modes if candidate.refinement_count or is_final else (mode,),
                temperature=temperature,
                work=work // len(levels),
                seed=seed,
            )
        placement = enforce_load_limits(solution.placement, limits.initial_maximum)
        if (resorted := self.problem.sort_products(placement)) is not problem:
            placements = phases.placements.copy()
            placements[np.repeat(phases.gate_phases, 2), problem.interactions.qubits] = (
                solution.qpus
            )
            phases = Phases(phases.gate_phases, placements)
            solution = create_solution(resorted.interactions, phases, placement, mode)
        solution, count = solution._replace(placement=placement), candidate.refinement_count + 1
        return dataclasses.replace(candidate, solution=solution, refinement_count=count)

    def estimate_objective(self, candidate: Candidate) -> float:
        """Return the objective as refinement sees it, without a pilot run."""
        costs, usage = self.charge_candidate(candidate)
        return costs.linearize(usage.resources)

    def build_assignment(self, candidate: Candidate) -> Assignment:
        """Return the router's input."""
        placement = candidate.solution.placement
        entries = self.charge_candidate(candidate)[1].entries
        pins = self.problem.sort_products(placement).pin_nets.pins
        indices = np.zeros(len(candidate.solution.qpus) + 1, np.int64)
        indices[pins] = np.arange(len(pins))
        qpus, sites, keeps = (
            entries[name][indices[:-1]] for name in ("state_qpu", "gate_qpu", "keeps")
        )
        return Assignment(placement, qpus, sites[::2].copy(), keeps > 0)

    def route_candidate(
        self, candidate: Candidate, interactions: Interactions, assignment: Assignment
    ) -> Routing:
        """Route the candidate's assignment for the planning circuit or for the input.

        Raises:
            RefusalError: some gate cannot be made local.
        """
        options, network = self._options, self._get_links(candidate.purification).network
        sharing = SAME_GROUP if options.packing == "none" else SAME_SEGMENT
        policy = RoutingPolicy(
            options.remote_gate != "state", sharing, options.objective == "ebits"
        )
        routing = route_assignment(interactions, assignment, network, policy)
        return dataclasses.replace(routing, purification=candidate.purification)

    def evaluate_candidate(self, candidate: Candidate, options: ScheduleOptions) -> Evaluation:
        """Route, schedule and pilot the candidate on the planning circuit."""
        problem = self.problem.sort_products(candidate.solution.placement)
        assignment = self.build_assignment(candidate)
        routing = self.route_candidate(candidate, problem.interactions, assignment)
        return evaluate_routing(problem.planning.circuit, routing, self.hardware, options)

    def run_trial(self, candidate: Candidate, prefetch_values: list[bool]) -> Trial:
        """Pilot the candidate with each of `prefetch_values`, and return the best trial.

        Raises:
            RefusalError: the network cannot run the candidate.
        """
        options = [ScheduleOptions(prefetch=value) for value in prefetch_values]
        evaluation = self.evaluate_candidate(candidate, options[0])
        if self._timing == Timing():
            self._measure_timing(candidate, evaluation)
        trials = [self._create_trial(candidate, options[0], evaluation)]
        trials += [
            self._create_trial(candidate, x, change_options(evaluation, x)) for x in options[1:]
        ]
        return min(trials, key=lambda trial: trial.rank)

    def _create_trial(
        self, candidate: Candidate, options: ScheduleOptions, evaluation: Evaluation
    ) -> Trial:
        problem, pilot = self.problem.sort_products(candidate.solution.placement), evaluation.pilot
        factor = 1 + problem.planning.skipped_gate_count / len(problem.interactions.positions)
        ebits, duration_s = pilot.ebits_per_shot * factor, pilot.mean_duration_s * factor
        return Trial(
            candidate,
            options,
            compute_objective(self._options.objective, evaluation, problem.faults),
            round(len(evaluation.request_pairs) * factor),
            ebits,
            duration_s,
            sum(evaluation.expected_faults.values()) * factor,
            evaluation.routes.links,
            check_budget(ebits, duration_s, self.configuration.budget),
        )

    def _measure_timing(self, candidate: Candidate, evaluation: Evaluation) -> None:
        (costs, usage), pilot = self.charge_candidate(candidate), evaluation.pilot
        local_s = min(float(pilot.busy_times.max()) * pilot.tick_s, pilot.mean_duration_s)
        load = costs.compute_load(usage.resources)
        factor = (pilot.mean_duration_s - local_s) / load if load else 1.0
        self._timing = Timing(pilot.mean_duration_s, local_s, factor)

    def _get_links(self, purification: Array) -> _Links:
        if (key := purification.tobytes()) not in self._links:
            hardware = self.hardware.with_purification(purification)
            qubit_count = self.problem.planning.circuit.qubit_count
            network = build_network(hardware, self._options.objective, qubit_count)
            self._links[key] = _Links(hardware, network, tabulate_routes(hardware, network))
        return self._links[key]

    def _build_costs(self, problem: Problem, candidate: Candidate) -> CostModel:
        hardware, _, routes = self._get_links(candidate.purification)
        qubit_count, faults = problem.planning.circuit.qubit_count, problem.faults
        # A graph has the harmful compound faults as edges. With hyperedges only a trial shows their
        # harm, so the generator of shared copies ignores it, and the others avoid them.
        is_ignored = faults.has_graph or candidate.generator.mode == SHARED
        weight = 0 if is_ignored else COMPOUND_FAULT_WEIGHT
        return CostModel(
            faults, hardware, routes, self._options.objective, self._timing, qubit_count, weight
        )

    def charge_candidate(self, candidate: Candidate) -> tuple[CostModel, NetUsage]:
        """Return the cost model of a candidate, and the resources that it uses."""
        problem = self.problem.sort_products(candidate.solution.placement)
        costs = self._build_costs(problem, candidate)
        nets, entries, _ = problem.pin_nets
        return costs, costs.create_usage(entries, nets, np.concatenate(candidate.solution))
