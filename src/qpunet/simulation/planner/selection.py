"""Chooses a configuration's plan: the best of the search's finalists on its real links."""

import itertools
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from typing import TypeVar

import numpy as np

from qpunet.simulation.circuit.coordinates import find_qubit_coordinates
from qpunet.simulation.circuit.model import GATE2, Circuit
from qpunet.simulation.circuit.products import sort_products
from qpunet.simulation.compiler.budget import bound_means, check_budget
from qpunet.simulation.compiler.cache import StageCache
from qpunet.simulation.compiler.evaluation import Evaluation, evaluate_routing
from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.routing_actions import ACTION, Routing
from qpunet.simulation.compiler.schedule import ScheduleOptions, list_prefetch_options
from qpunet.simulation.planner.budget_penalty import BudgetPenalty
from qpunet.simulation.planner.candidates import CandidateBuilder, Trial
from qpunet.simulation.planner.faults import has_noisy_links
from qpunet.simulation.planner.generators import MODES, Generator
from qpunet.simulation.planner.interactions import extract_interactions
from qpunet.simulation.planner.network import find_connected_qpus
from qpunet.simulation.planner.planning_circuit import PlanningCircuit, build_planning_circuit
from qpunet.simulation.planner.qubit_order import renumber_qubits, restore_routing
from qpunet.simulation.planner.race import list_search_fidelities, race_finalists
from qpunet.simulation.planner.refinement.problem import Problem
from qpunet.simulation.planner.search import Search, remove_duplicates, search_candidates
from qpunet.simulation.planner.search_results import (
    Ranking,
    SearchResults,
    decode_ranking,
    encode_ranking,
)
from qpunet.simulation.planner.subnetwork import Subnetwork, is_uniform, select_subnetwork
from qpunet.spec.aliases import Document
from qpunet.spec.configuration import Configuration
from qpunet.spec.plan_summary import AppliedObjective
from qpunet.spec.search_keys import (
    NOISY_FIDELITY,
    SEARCH_FIDELITIES,
    describe_plan_inputs,
    describe_search_inputs,
)
from qpunet.support.arrays import Array, pack_arrays
from qpunet.support.errors import InvalidInputError, RefusalError
from qpunet.support.threads import ThreadPool

_Result = TypeVar("_Result")

_MIN_THREADED_OPERATION_COUNT = 20_000
"""In a smaller planning circuit, kernel calls are so short that threads mostly wait for the GIL."""
_SQUARING_COUNTS = (5, 7)
"""Of each search for a budget. A steeper penalty comes nearer to the limit, and anneals worse."""
_MAX_SAVING = 1.5
"""No further search is tried for a limit that is this many times below the cheapest plan's cost."""


@dataclass(frozen=True)
class SelectedPlan:
    """The selected routing, and a JSON-able row for each finalist and each refused generator."""

    routing: Routing
    options: ScheduleOptions
    evaluation: Evaluation
    alternatives: list[Document]
    objective: AppliedObjective | None = None

    def __post_init__(self) -> None:
        options = replace(self.options, variant=self.evaluation.policy.variant)
        object.__setattr__(self, "options", options)


def _describe_outcome(generator: Generator, outcome: str, trial: Trial | None = None) -> Document:
    remote_gate, packing = MODES[generator.mode]
    return {
        "partition": generator.partition,
        "remote_gate": remote_gate,
        "packing": packing,
        "purification_rounds": generator.purification_rounds,
        "refinement_count": trial and trial.candidate.refinement_count,
        "prefetch": trial and trial.options.prefetch_depth != 0,
        "pair_count": trial and trial.pair_count,
        "mean_duration_s": trial and trial.mean_duration_s,
        "expected_faults": trial and trial.expected_faults,
        "objective": trial.objective if trial and np.isfinite(trial.objective) else None,
        "outcome": outcome,
    }


def update_section(configuration: Configuration, name: str, **values: object) -> Configuration:
    """Return `configuration` with other `values` in its section `name`."""
    section = getattr(configuration, name).model_copy(update=values)
    return configuration.model_copy(update={name: section})


def _remove_limits(configuration: Configuration) -> Configuration:
    return update_section(configuration, "budget", max_ebits=None, max_duration=None)


def _list_limited_resources(configuration: Configuration) -> list[str]:
    """Return the objectives that minimise what the budget limits."""
    limits = {
        "ebits": configuration.budget.max_ebits,
        "duration": configuration.budget.max_duration,
    }
    return [name for name, limit in limits.items() if limit is not None]


def _list_rival_configurations(builder: CandidateBuilder) -> list[Configuration]:
    """Return those whose searches often win a race, because the objective is unreliable.

    With noisy links, it misjudges the protocols against each other. In the next range of
    fidelities, the shapes for noisy links can still be best. See journal/planner-ranges.md.
    """
    configuration = builder.configuration
    if list_search_fidelities(configuration) == SEARCH_FIDELITIES[NOISY_FIDELITY]:
        return [update_section(configuration, "link", fidelity=SEARCH_FIDELITIES[0][0])]
    if has_noisy_links(builder.hardware) and configuration.plan.remote_gate == "auto":
        return [update_section(configuration, "plan", remote_gate=x) for x in ("gate", "state")]
    return []


def _get_applied_objective(builder: CandidateBuilder, rows: list[Document]) -> AppliedObjective:
    """Return what the search minimises, which is `plan.objective` wherever the circuit allows."""
    objective, problem = builder.configuration.plan.objective, builder.problem
    if objective in ("ebits", "duration"):
        return objective
    if all(row["objective"] is None for row in rows):
        return "ebits"  # It breaks ties, and no finalist has an error model.
    if problem.faults.edges is None and not problem.can_sample:
        return "faults"
    return "accuracy" if problem.planning.has_all_classes else "measured"


class Planner:
    """Plans one circuit.

    Args:
        search_result: from `SearchResults.serialize`. It replaces the searches that it matches.
    """

    def __init__(
        self,
        circuit: Circuit,
        circuit_text: str | bytes,
        cache: StageCache,
        pool: ThreadPool,
        search_result: bytes | None,
    ) -> None:
        self._circuit, self._cache, self._pool = renumber_qubits(circuit), cache, pool
        self._input_circuit = circuit
        coordinates = find_qubit_coordinates(circuit_text, self._circuit.qubit_labels)
        self._coordinates = None if coordinates is None else np.array(coordinates, np.float64).T
        self._has_gates = bool((circuit.operations["kind"] == GATE2).any())
        self._problems: dict[str, tuple[Problem, StageCache]] = {}
        self.search_results = SearchResults(search_result)
        self._needs_whole_network = self._has_unequal_subnetwork = False

    def _select_subnetwork(self, configuration: Configuration) -> Subnetwork | None:
        if self._needs_whole_network:
            return None
        subnetwork = select_subnetwork(configuration, self._circuit.qubit_count)
        self._has_unequal_subnetwork |= bool(subnetwork) and not is_uniform(configuration)
        return subnetwork

    def _widen_on_refusal(self, search: Callable[[], _Result]) -> _Result:
        """Repeat a refused `search` on all QPUs, if those that it left out may differ."""
        try:
            return search()
        except (RefusalError, InvalidInputError):
            if self._needs_whole_network or not self._has_unequal_subnetwork:
                raise
        self._needs_whole_network = True
        return search()

    def run_search(self, configuration: Configuration) -> None:
        """Add the search of `configuration` to `search_results`. Raises as `choose_plan` does."""

        def search() -> None:
            subnetwork = self._select_subnetwork(configuration)
            searched = subnetwork.configuration if subnetwork else configuration
            self._find_finalists(self._create_builder(_remove_limits(searched)))

        if self._has_gates:
            self._widen_on_refusal(search)

    def choose_plan(self, configuration: Configuration) -> SelectedPlan:
        """Return the best plan found for `plan.objective` within the budget.

        If the best plan exceeds the budget, further searches put a price on what it limits. If they
        find none, the planner searches for the fewest ebits and the shortest shot. If some QPUs
        have no route between them, it then tries without those.

        Raises:
            InvalidInputError: an explicit partition does not match the circuit.
            RefusalError: the circuit does not fit, or no plan found meets the network's limits and
                the budget.
        """
        try:
            return self._widen_on_refusal(lambda: self._choose_within_budget(configuration))
        except RefusalError:
            hardware = Hardware.from_configuration(configuration)
            is_kept = find_connected_qpus(hardware)
            slot_counts = hardware.data_qubits * is_kept
            # A single QPU would answer a question about a network with an uncut circuit.
            can_retry = 1 < is_kept.sum() < len(is_kept)
            can_retry &= slot_counts.sum(dtype=np.int64) >= self._circuit.qubit_count
            if not can_retry or isinstance(configuration.plan.partition, tuple):
                raise
        variant = update_section(configuration, "network", data_qubits=tuple(slot_counts.tolist()))
        plan = self._widen_on_refusal(lambda: self._choose_within_budget(variant))
        hardware = replace(plan.evaluation.hardware, data_qubits=hardware.data_qubits)
        return replace(plan, evaluation=replace(plan.evaluation, hardware=hardware))

    def choose_purification(self, configuration: Configuration, placement: Array) -> Array:
        """Return the `Routing.purification` of the best plan that starts from `placement`."""
        qpus = dict(zip(self._input_circuit.qubit_labels.tolist(), placement.tolist(), strict=True))
        partition = tuple(map(qpus.get, range(max(qpus, default=-1) + 1)))
        variant = update_section(configuration, "plan", file=None, partition=partition)
        return self.choose_plan(variant).routing.purification

    def _choose_within_budget(self, configuration: Configuration) -> SelectedPlan:
        budget, violations = configuration.budget, []
        for plan in self._list_budget_plans(configuration):
            ebits, duration_s = bound_means(plan.evaluation.pilot, budget)
            if (violation := check_budget(ebits, duration_s, budget)) is None:
                return plan
            for row in plan.alternatives:
                row["outcome"] = violation if row["outcome"] == "selected" else row["outcome"]
            # A refusal quotes a plan that the search finds again under a higher limit.
            if plan.objective in (None, *_list_limited_resources(configuration)):
                excess = 0 if budget.max_ebits is None else max(ebits - budget.max_ebits, 0)
                violations.append((excess, duration_s, violation))
        raise RefusalError(min(violations)[-1])

    def _list_budget_plans(self, configuration: Configuration) -> Iterator[SelectedPlan]:
        """Yield the plan without a budget, and then those of each objective under the budget.

        If even the cheapest plan is far above a limit, only that follows, for the refusal.
        """
        unlimited, budget = _remove_limits(configuration), configuration.budget
        yield next(self._list_plans(unlimited))
        for name in (names := _list_limited_resources(configuration)):
            cheapest = next(self._list_plans(update_section(unlimited, "plan", objective=name)))
            pilot = cheapest.evaluation.pilot
            ebits = pilot.ebits_per_shot * (name == "ebits")
            duration_s = pilot.mean_duration_s * (name == "duration")
            if check_budget(ebits / _MAX_SAVING, duration_s / _MAX_SAVING, budget):
                yield cheapest
                return
        names += ["ebits", "duration"]
        for objective in dict.fromkeys([configuration.plan.objective, *names]):
            yield from self._list_plans(update_section(configuration, "plan", objective=objective))

    def _select_pool(self, builder: CandidateBuilder) -> ThreadPool:
        operation_count = len(builder.problem.planning.circuit.operations)
        return self._pool if operation_count >= _MIN_THREADED_OPERATION_COUNT else ThreadPool()

    def _create_problem(self, objective: str) -> tuple[Problem, StageCache]:
        planning = PlanningCircuit(self._circuit, 0, 0, np.arange(len(self._circuit.operations)))
        if self._has_gates:
            planning = build_planning_circuit(self._circuit, objective, self._cache)
        planning = replace(planning, coordinates=self._coordinates)
        return Problem(planning), self._cache.select_circuit(planning.compute_digest())

    def _create_builder(self, configuration: Configuration) -> CandidateBuilder:
        if (objective := configuration.plan.objective) not in self._problems:
            self._problems = {objective: self._create_problem(objective)}
        problem, cache = self._problems[objective]
        return CandidateBuilder(problem, configuration, cache)

    def _find_budget_finalists(self, builder: CandidateBuilder) -> Ranking:
        """Return the finalists without a budget, and those of searches that price its limits.

        Gate teleportation alone is among them, because it never waits for a data slot.
        """
        problem, budget = builder.problem, builder.configuration.budget
        unlimited = _remove_limits(builder.configuration)
        options = unlimited.plan
        tasks: list[tuple[Configuration, BudgetPenalty | None]] = [(unlimited, None)]
        if set(_list_limited_resources(builder.configuration)) - {options.objective}:
            limits = [
                x and x / problem.length_factor for x in (budget.max_ebits, budget.max_duration)
            ]
            variants = [unlimited]
            if options.remote_gate == "auto":
                variants.append(update_section(unlimited, "plan", remote_gate="gate"))
            penalties = [None, *(BudgetPenalty(limits[0], limits[1], x) for x in _SQUARING_COUNTS)]
            tasks = list(itertools.product(variants, penalties))
        (finalists, rows), *others = self._select_pool(builder).map_items(
            lambda task: self._find_finalists(builder.create_variant(*task)), tasks
        )
        finalists += [item for ranking in others for item in ranking[0] if not item.is_reserve]
        return remove_duplicates(finalists) if others else finalists, rows

    def _find_finalists(self, builder: CandidateBuilder) -> Ranking:
        """Automatic purification includes the finalists of 0 rounds, so it cannot lose to them."""
        if builder.configuration.link.purification_rounds != "auto":
            return self._search_with_rivals(builder)
        unpurified = update_section(builder.configuration, "link", purification_rounds=0)
        builders = [builder.create_variant(unpurified, builder.penalty), builder]
        (finalists, rows), purified = self._select_pool(builder).map_items(
            self._search_with_rivals, builders
        )
        finalists = [
            replace(x, generator=x.generator._replace(purification_rounds=0)) for x in finalists
        ]
        rows = [row | {"purification_rounds": 0} for row in rows]
        return finalists + purified[0], rows + purified[1]

    def _search_with_rivals(self, builder: CandidateBuilder) -> Ranking:
        """A circuit that can be raced also gets the finalists of `_list_rival_configurations`."""
        builders, problem = [builder], builder.problem
        if (rivals := _list_rival_configurations(builder)) and problem.can_sample:
            builders += [builder.create_variant(item, builder.penalty) for item in rivals]
        (finalists, rows), *others = self._select_pool(builder).map_items(
            self._search_finalists, builders
        )
        finalists += [item for ranking in others for item in ranking[0] if not item.is_reserve]
        return remove_duplicates(finalists), rows

    def _search_finalists(self, builder: CandidateBuilder) -> Ranking:
        configuration = builder.configuration
        inputs = describe_search_inputs(configuration.model_dump()) | {"penalty": builder.penalty}
        fidelities = list_search_fidelities(configuration)
        variants = [update_section(configuration, "link", fidelity=x) for x in fidelities]

        def search_finalists() -> Ranking:
            builders = [builder.create_variant(x, builder.penalty) for x in variants]
            candidates, refusals = search_candidates(builders, self._select_pool(builder))
            return candidates, [_describe_outcome(*item) for item in refusals.items()]

        return self.search_results.get_ranking(builder.cache, inputs, search_finalists)

    def _rank_finalists(self, builder: CandidateBuilder) -> Ranking:
        """Pilot the finalists on the real links."""
        finalists, refusal_rows = self._find_budget_finalists(builder)

        def build_arrays() -> dict[str, Array]:
            search = Search(builder, self._select_pool(builder), builder.configuration.plan.effort)
            trials = race_finalists(search, finalists, self._pool)
            rows = [
                _describe_outcome(x.candidate.generator, x.violation or "piloted", x)
                for x in trials
            ]
            rows += [_describe_outcome(*item) for item in search.refusals.items()]
            return encode_ranking(([trial.candidate for trial in trials], rows + refusal_rows))

        inputs = describe_plan_inputs(builder.configuration.model_dump())
        # `inputs` do not determine the finalists, which may be those of a faulty machine.
        key_parts = ("trials", inputs, pack_arrays(encode_ranking((finalists, refusal_rows))))
        return decode_ranking(builder.cache.get_arrays(key_parts, build_arrays))

    def _list_plans(self, configuration: Configuration) -> Iterator[SelectedPlan]:
        """Yield the finalists as plans of the input circuit, from the best.

        Raises:
            RefusalError: no candidate can run.
        """
        subnetwork = self._select_subnetwork(configuration)
        circuit = self._circuit
        builder = self._create_builder(subnetwork.configuration if subnetwork else configuration)
        hardware = Hardware.from_configuration(configuration) if subnetwork else builder.hardware
        choices = list_prefetch_options(configuration.plan.prefetch_depth)
        if not self._has_gates:
            placement = builder.placer.get_placement(builder.placer.first_partition)
            routing = Routing(placement, np.zeros(0, ACTION))
            yield self._create_plan(routing, subnetwork, hardware, choices[-1])
            return
        candidates, rows = self._rank_finalists(builder)
        if not candidates:
            reasons = {row["purification_rounds"]: row["outcome"] for row in reversed(rows)}
            raise RefusalError(". ".join(dict.fromkeys(map(reasons.__getitem__, sorted(reasons)))))
        is_quoted = configuration.plan.objective in _list_limited_resources(configuration)
        for candidate, row in zip(candidates, rows, strict=False):
            if row["outcome"] != "piloted" and not is_quoted:
                return  # The remaining finalists exceed the budget, and no refusal needs them.
            assignment = builder.problem.planning.extend_assignment(
                builder.build_assignment(candidate)
            )
            sorted_circuit = sort_products(circuit, assignment.placement)
            routing = builder.route_candidate(
                candidate, extract_interactions(sorted_circuit), assignment
            )
            options = choices[-1 if row["prefetch"] else 0]
            row["outcome"] = "selected"
            plan = self._create_plan(routing, subnetwork, hardware, options)
            yield replace(plan, alternatives=rows, objective=_get_applied_objective(builder, rows))

    def _create_plan(
        self,
        routing: Routing,
        subnetwork: Subnetwork | None,
        hardware: Hardware,
        options: ScheduleOptions,
    ) -> SelectedPlan:
        routing = subnetwork.restore_routing(routing) if subnetwork else routing
        routing = restore_routing(routing, self._circuit)
        circuit = sort_products(self._input_circuit, routing.placement)
        directory = self._cache.call_directory
        evaluation = evaluate_routing(circuit, routing, hardware, options, directory, self._pool)
        return SelectedPlan(routing, options, evaluation, [])
