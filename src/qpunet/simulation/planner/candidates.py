"""Builds, refines and pilots the candidates of one planning circuit on one network."""

import dataclasses
import math
import operator
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple, cast

import numpy as np
import xxhash

from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.compiler.budget import check_budget
from qpunet.simulation.compiler.cache import StageCache
from qpunet.simulation.compiler.evaluation import Evaluation, evaluate_routing
from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.pilot import Pilot
from qpunet.simulation.compiler.routing_actions import Routing
from qpunet.simulation.compiler.schedule import ScheduleOptions
from qpunet.simulation.estimation.prediction import NOISY_WALKS
from qpunet.simulation.planner.budget_penalty import BudgetPenalty
from qpunet.simulation.planner.erasures import remove_heralds
from qpunet.simulation.planner.failures import estimate_failure_risks
from qpunet.simulation.planner.generators import (
    MODES,
    PHASES,
    Generator,
    Placer,
    create_solution,
    list_modes,
)
from qpunet.simulation.planner.interactions import (
    SAME_GROUP,
    SAME_SEGMENT,
    Interactions,
    extract_interactions,
)
from qpunet.simulation.planner.layers import describe_gates, mix_bits
from qpunet.simulation.planner.network import PlanningNetwork, build_network
from qpunet.simulation.planner.objective import COMPOUND_FAULT_WEIGHT, compute_objective
from qpunet.simulation.planner.placement.partitions import (
    enforce_load_limits,
    initialize_partitioner,
)
from qpunet.simulation.planner.placement.phases import Phases
from qpunet.simulation.planner.refinement.costs import CostModel, Timing, tabulate_routes
from qpunet.simulation.planner.refinement.levels import Solution
from qpunet.simulation.planner.refinement.nets import SHARED, NetUsage
from qpunet.simulation.planner.refinement.problem import Problem
from qpunet.simulation.planner.refinement.refiner import anneal_level, exchange_qpus
from qpunet.simulation.planner.routing.assignment import Assignment
from qpunet.simulation.planner.routing.balance import route_within_limits
from qpunet.simulation.planner.routing.router import RoutingPolicy
from qpunet.spec.configuration import Configuration
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError
from qpunet.support.threads import ThreadPool

_BUDGET_TOLERANCE = 0.03
"""The error of a pilot that is scaled to a longer circuit. The whole circuit is checked later."""


@dataclass(frozen=True, eq=False)
class Candidate:
    """A solution, its `Routing.purification`, its origin, and the calibration of its estimate.

    Attributes:
        is_reserve: whether it is a finalist only for a race, or if no other one is feasible.
        options: for a finalist that is piloted only once, those of its trial. None tries all.
        may_copy: as in `RoutingPolicy`. It is false in a search for `plan.remote_gate = "state"`.
    """

    generator: Generator
    solution: Solution
    purification: Array
    refinement_count: int = 0
    timing: Timing = dataclasses.field(default_factory=Timing)
    is_reserve: bool = False
    options: ScheduleOptions | None = None
    may_copy: bool = True

    def compute_digest(self) -> bytes:
        """Return a hash that ignores the origin and the choices of local gates."""
        placement, qpus, choices = self.solution
        arrays = (placement, qpus, choices * (qpus[::2] != qpus[1::2]), self.purification)
        return xxhash.xxh3_128_digest(b"".join(array.tobytes() for array in arrays), self.may_copy)


@dataclass(frozen=True, eq=False)
class Trial:
    """A candidate with the results of its pilot run, scaled to the length of the input circuit.

    Attributes:
        links: shape (n, 2): the QPUs of each link that it uses.
        violation: why the trial exceeds the budget, or None.
        timing: the calibration for the candidate's refinements.
        failure_errors: the part of `objective` that is due to QPU failures.
        circuit: the distributed planning circuit without heralds, if it is small enough for a race.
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
    timing: Timing
    failure_errors: float
    circuit: Circuit | None

    @property
    def rank(self) -> tuple[float, ...]:
        """Lower is better. Objectives that agree in four digits are equal."""
        objective = float(f"{self.objective:.4g}")
        return self.violation is not None, objective, self.ebits_per_shot, self.mean_duration_s


class Refinement(NamedTuple):
    """One annealing run over all levels. See `anneal_level` for the first three attributes.

    Attributes:
        is_final: whether it mixes gate and state teleportation. Where gates repeat, only a final
            one moves qubits within a phase, because the coarser levels cannot start from that.
        mixes_modes: whether choices may differ from the generator's mode.
        keeps_placement: whether the initial placement is fixed. Qubits can then move to a QPU
            that has reached its `max_imbalance`, as they can from an explicit partition.
    """

    temperature: float
    work: int
    seed: int
    is_final: bool
    mixes_modes: bool
    keeps_placement: bool = False


class _Links(NamedTuple):
    """The network under one choice of purification."""

    hardware: Hardware
    network: PlanningNetwork
    routes: Array


def _transfer_solution(
    solution: Solution, source: Interactions, target: Interactions, phases: Phases, mode: int
) -> Solution:
    """Return `solution` after sorting products again. A gate that remains keeps its choice."""
    placements = phases.placements.copy()
    placements[np.repeat(phases.gate_phases, 2), source.qubits] = solution.qpus
    result = create_solution(
        target, Phases(phases.gate_phases, placements), solution.placement, mode
    )
    old_keys, new_keys = (
        mix_bits(describe_gates(x)) + x.groups.astype(np.uint64) for x in (source, target)
    )
    order = np.argsort(old_keys, kind="stable")
    gates = order[np.searchsorted(old_keys, new_keys, sorter=order).clip(max=len(order) - 1)]
    choices = np.where(old_keys[gates] == new_keys, solution.choices[gates], result.choices)
    return result._replace(choices=choices)


def _charge_solution(problem: Problem, costs: CostModel, solution: Solution) -> NetUsage:
    nets, entries, _ = problem.pin_nets
    return costs.create_usage(entries, nets, np.concatenate(solution))


class CandidateBuilder:
    """Every step that the search applies to a candidate. Each is deterministic.

    Args:
        penalty: a factor on the objective of every estimate and trial.

    Raises:
        RefusalError: the circuit does not fit the network.
    """

    def __init__(
        self,
        problem: Problem,
        configuration: Configuration,
        cache: StageCache,
        penalty: BudgetPenalty | None = None,
    ) -> None:
        self.problem, self.configuration, self.cache = problem, configuration, cache
        self.penalty = penalty
        self._options = configuration.plan
        self.hardware = Hardware.from_configuration(configuration)
        self.has_failures = self._options.objective in ("accuracy", "measured") and bool(
            self.hardware.qpu_table["failure_rate"].any()
        )
        self._links: dict[bytes, _Links] = {}
        network = self._get_links(np.zeros((0, 3), np.int32)).network
        self.placer = Placer(problem, configuration, network, cache)

    def create_variant(
        self, configuration: Configuration, penalty: BudgetPenalty | None
    ) -> "CandidateBuilder":
        """Return the builder of another search on the same problem."""
        if (configuration, penalty) == (self.configuration, self.penalty):
            return self
        return CandidateBuilder(self.problem, configuration, self.cache, penalty)

    def prepare_generators(self, generators: list[Generator], pool: ThreadPool) -> None:
        """Build the fault model and the placements of `generators` concurrently."""
        names = dict.fromkeys(item.partition for item in generators if item.partition != PHASES)
        if names.keys() & {"graph", "hypergraph"}:
            initialize_partitioner(pool.thread_count)  # It holds the GIL, so cuts cannot overlap.
        tasks: list[Callable[[], object]] = (
            [] if self.problem.has_products else [lambda: self.problem.pin_nets]
        )
        pool.map_items(operator.call, tasks + [partial(self.placer.get_phases, x) for x in names])

    def start_candidate(self, generator: Generator) -> Candidate:
        """Return the unrefined candidate of `generator`."""
        phases = self.placer.get_phases(generator.partition)
        placement = phases.placements[0]
        if self._options.partition != "auto" and generator.partition == PHASES:
            placement = self.placer.get_placement(self.placer.first_partition)
        interactions = self.problem.sort_products(placement).interactions
        rounds = generator.purification_rounds or 0
        links = np.argwhere(np.triu(self.hardware.link_classes >= 0) & (rounds > 0))
        purification = np.insert(links, 2, rounds, axis=1).astype(np.int32)
        return Candidate(
            generator,
            create_solution(interactions, phases, placement, generator.mode),
            purification,
            may_copy=self._options.remote_gate != "state",
        )

    def refine_candidate(self, candidate: Candidate, refinement: Refinement) -> Candidate:
        """Anneal at each level.

        Another initial placement sorts Pauli products anew, which annealing cannot foresee. With
        products, it is therefore kept only if it pays after that, and then annealed as a fixed one.
        """
        problem, is_fixed = (
            self.problem,
            self._options.partition != "auto" or refinement.keeps_placement,
        )
        if not is_fixed and not refinement.is_final and self._is_connectivity(candidate.generator):
            candidate = min(
                candidate, self._anneal_cut(candidate, refinement), key=self.estimate_objective
            )
            refinement = refinement._replace(work=refinement.work // 8)
        if (
            problem.has_products
            and problem.has_repetitions
            and not (is_fixed or refinement.is_final)
        ):
            refinement = refinement._replace(work=refinement.work // 2)
            moved = self._anneal_levels(candidate, refinement, False)
            candidate = min(candidate, moved, key=self.estimate_objective)
        candidate = self._anneal_levels(candidate, refinement, is_fixed or problem.has_products)
        return dataclasses.replace(candidate, refinement_count=candidate.refinement_count + 1)

    def _is_connectivity(self, generator: Generator) -> bool:
        """Return whether the objective of a static placement is the connectivity of its cut."""
        is_static = self.problem.has_repetitions and generator.partition != PHASES
        is_pair_count = self._options.objective == "ebits" and self.hardware.hop_count.max() == 1
        return bool(is_static and is_pair_count and generator.mode == SHARED)

    def _anneal_cut(self, candidate: Candidate, refinement: Refinement) -> Candidate:
        """Refine with the faster annealer for connectivity, which visits three pins per entry."""
        placement = self.placer.anneal_cut(
            candidate.solution.placement, 3 * refinement.work, refinement.seed
        )
        phases = self.placer.get_phases(candidate.generator.partition)
        interactions = self.problem.sort_products(placement).interactions
        solution = create_solution(
            interactions, phases._replace(placements=placement[None]), placement, SHARED
        )
        return dataclasses.replace(candidate, solution=solution)

    def _anneal_levels(
        self, candidate: Candidate, refinement: Refinement, is_fixed: bool
    ) -> Candidate:
        temperature, work, seed, is_final, mixes_modes, _ = refinement
        options, solution, mode = self._options, candidate.solution, candidate.generator.mode
        phases = self.placer.get_phases(candidate.generator.partition)
        first_placement = solution.placement
        problem = self.problem.sort_products(first_placement)
        is_fine = is_final or not problem.has_repetitions
        may_move = is_fine or len(phases.placements) > 1
        may_move |= is_fixed and (candidate.refinement_count > 0 or problem.has_products)
        may_move &= options.remote_gate != "gate"
        levels = problem.list_levels(phases, is_fixed=is_fixed, may_move=may_move, is_fine=is_fine)
        levels = [level for level in levels if level.encode_solution(solution) is not None]
        costs = self._build_costs(candidate)
        limits = self.placer.compute_limits(solution.placement, int(is_fine), mode)
        modes = tuple(x for x in list_modes(options) if is_final or MODES[x][0] == MODES[mode][0])
        seed = xxhash.xxh32_intdigest(f"{mode} {temperature} {work}".encode(), seed)
        if problem.faults.select_walks(self.hardware) is NOISY_WALKS:
            temperature /= 2  # A few chains hold most of the price, so most moves cost far less.
        for level in levels[:1]:
            solution = exchange_qpus(level, solution, costs, limits, work // 4, seed)
        for level in levels:
            solution = anneal_level(
                level,
                solution,
                costs,
                limits,
                modes=modes if mixes_modes else (mode,),
                temperature=temperature,
                work=work // len(levels),
                seed=seed,
            )
        placement = enforce_load_limits(solution.placement, limits.initial_maximum)
        # Equal placements may give distinct problems, because threads share the cache of those.
        if self.problem.has_products and not np.array_equal(placement, first_placement):
            resorted = self.problem.sort_products(placement)
            solution = solution._replace(placement=placement)
            solution = _transfer_solution(
                solution, problem.interactions, resorted.interactions, phases, mode
            )
        return dataclasses.replace(candidate, solution=solution._replace(placement=placement))

    def estimate_objective(self, candidate: Candidate) -> float:
        """Return the objective as refinement sees it, without a pilot run."""
        costs, usage = self.charge_candidate(candidate)
        return costs.linearize(usage)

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
        policy = RoutingPolicy(candidate.may_copy, sharing, options.objective == "ebits")
        routing = route_within_limits(
            interactions, assignment, network, policy, options.max_imbalance
        )
        return dataclasses.replace(routing, purification=candidate.purification)

    def evaluate_candidate(
        self, candidate: Candidate, options: ScheduleOptions, *, in_input_order: bool = False
    ) -> Evaluation:
        """Route, schedule and pilot the candidate on the planning circuit.

        Args:
            in_input_order: whether each layer's gates take their slots in the order of the input,
                as in the final plan.
        """
        problem = self.problem.sort_products(candidate.solution.placement)
        circuit, interactions = problem.planning.circuit, problem.interactions
        assignment = self.build_assignment(candidate)
        if in_input_order:
            circuit, assignment = problem.planning.restore_order(assignment)
            interactions = extract_interactions(circuit)
        routing = self.route_candidate(candidate, interactions, assignment)
        return evaluate_routing(circuit, routing, self.hardware, options, self.cache.call_directory)

    def run_trial(
        self,
        candidate: Candidate,
        options: list[ScheduleOptions],
        pool: ThreadPool,
        *,
        in_input_order: bool = False,
    ) -> Trial:
        """Pilot the candidate with each of `options`, and return the best trial.

        Raises:
            RefusalError: the network cannot run the candidate with any of them.
        """

        def try_options(item: ScheduleOptions) -> Trial | RefusalError:
            try:
                evaluation = self.evaluate_candidate(candidate, item, in_input_order=in_input_order)
            except RefusalError as error:  # Pairs may expire without end only if prefetched.
                return error
            return self._create_trial(candidate, item, evaluation)

        results = pool.map_items(try_options, options)
        if not (trials := [item for item in results if isinstance(item, Trial)]):
            raise cast(RefusalError, results[0])
        return min(trials, key=lambda trial: trial.rank)

    def _create_trial(
        self, candidate: Candidate, options: ScheduleOptions, evaluation: Evaluation
    ) -> Trial:
        problem, pilot = self.problem.sort_products(candidate.solution.placement), evaluation.pilot
        factor = problem.length_factor
        ebits, duration_s = pilot.ebits_per_shot * factor, pilot.mean_duration_s * factor
        costs, usage = self.charge_candidate(candidate)
        failure_errors = costs.failure_errors_per_s * pilot.mean_duration_s
        objective = compute_objective(self._options.objective, evaluation, problem.faults)
        objective += failure_errors
        if self.penalty:
            objective *= self.penalty.compute_factor(pilot.ebits_per_shot, pilot.mean_duration_s)[0]
        share, budget = 1 - _BUDGET_TOLERANCE * (factor > 1), self.configuration.budget
        return Trial(
            candidate,
            dataclasses.replace(options, variant=evaluation.policy.variant),
            objective,
            round(len(evaluation.request_pairs) * factor),
            ebits,
            duration_s,
            sum(evaluation.expected_faults.values()) * factor,
            evaluation.routes.links,
            check_budget(share * ebits, share * duration_s, budget)
            and check_budget(ebits, duration_s, budget),
            self._measure_timing(costs, usage, pilot),
            failure_errors,
            remove_heralds(evaluation) if self.problem.can_sample else None,
        )

    def _measure_timing(self, costs: CostModel, usage: NetUsage, pilot: Pilot) -> Timing:
        load, route_cost = costs.compute_load(usage.resources), usage.resources["amount"][-1]
        local_s = min(float(pilot.busy_times.max()) * pilot.tick_s, pilot.mean_duration_s)
        factor = (pilot.mean_duration_s - local_s) / load if load else 1.0
        attempt_count = 2 * sum(pilot.statistics.link_attempt_count) / pilot.shot_count
        attempt_count /= self.hardware.qpu_count
        ebit_factor = pilot.ebits_per_shot / route_cost if route_cost else 1.0
        return Timing(pilot.mean_duration_s, local_s, factor, attempt_count, ebit_factor)

    def _get_links(self, purification: Array) -> _Links:
        if (key := purification.tobytes()) not in self._links:
            hardware = self.hardware.with_purification(purification)
            qubit_count = self.problem.planning.circuit.qubit_count
            network = build_network(hardware, self._options.objective, qubit_count)
            self._links[key] = _Links(hardware, network, tabulate_routes(hardware, network))
        return self._links[key]

    def _build_costs(self, candidate: Candidate) -> CostModel:
        hardware, _, routes = self._get_links(candidate.purification)
        placement = candidate.solution.placement
        faults = (problem := self.problem.sort_products(placement)).faults
        # A graph has the harmful compound faults as edges. With hyperedges only a trial shows their
        # harm, so the generator of shared copies ignores it, and the others avoid them.
        is_ignored = faults.has_graph or candidate.generator.mode == SHARED
        weight = 0 if is_ignored else COMPOUND_FAULT_WEIGHT
        costs = CostModel(
            faults,
            hardware,
            routes,
            self._options.objective,
            candidate.timing,
            placement,
            weight,
            self.penalty,
        )

        if self.has_failures and faults.edges:
            costs.linearize(_charge_solution(problem, costs, candidate.solution))
            risks = estimate_failure_risks(problem, candidate.solution.qpus, costs.edge_weights)
            rates = self.hardware.qpu_table["failure_rate"][: len(risks)]
            costs.failure_errors_per_s = math.fsum(rates * risks)
        return costs

    def charge_candidate(self, candidate: Candidate) -> tuple[CostModel, NetUsage]:
        """Return the cost model of a candidate, and the resources that it uses."""
        problem = self.problem.sort_products(candidate.solution.placement)
        costs = self._build_costs(candidate)
        return costs, _charge_solution(problem, costs, candidate.solution)
