"""Builds the candidate plans that a configuration allows, pilots the best few, and selects one."""

import math
from dataclasses import dataclass
from typing import Any

from qpunet.circuit.model import Circuit
from qpunet.circuit.products import sort_products
from qpunet.compiler.cache import StageCache
from qpunet.compiler.evaluation import (
    Evaluation,
    change_options,
    evaluate_routing,
)
from qpunet.compiler.hardware import Hardware
from qpunet.compiler.planning.candidates import Candidate, CandidateBuilder
from qpunet.compiler.planning.scoring import Scorer, Trial, select_trial
from qpunet.compiler.planning.strategies import (
    FROM_VISITS,
    LOOKAHEAD,
    Strategy,
    list_fixed_strategies,
    list_refined_strategies,
)
from qpunet.compiler.routing_actions import Routing
from qpunet.compiler.schedule import ScheduleOptions
from qpunet.errors import RefusalError
from qpunet.spec.configuration import Budget, Configuration

_SMALL_GATE_COUNT = 1_000
"""Up to this size, every fixed strategy is a candidate."""
_LARGE_GATE_COUNT = 50_000
"""From this size, candidates that rarely win are not built, because each takes a second."""


@dataclass(frozen=True)
class Plan:
    """The selected routing, and a JSON-able row for each strategy that was tried."""

    routing: Routing
    options: ScheduleOptions
    evaluation: Evaluation
    alternatives: list[dict[str, Any]]


class _Search:
    """The candidates and trials for one objective, and why other strategies were refused."""

    def __init__(self, builder: CandidateBuilder) -> None:
        self._builder = builder
        self._options = builder.configuration.plan
        gate_count = len(self._builder.interactions.positions)
        self._is_exhaustive = gate_count <= _SMALL_GATE_COUNT
        self._is_large = gate_count >= _LARGE_GATE_COUNT
        # Full packing rarely wins where its faults reach detectors.
        self._avoids_packing = self._builder.analyses_faults and self._options.packing == "auto"
        self._scorer = Scorer(builder)
        # Only the best trial keeps its evaluation, which takes 1 GiB for 2,000,000 gates.
        self._evaluations: dict[Trial, Evaluation] = {}
        self._candidates: dict[Strategy, Candidate] = {}
        self._refusals: dict[Strategy, str] = {}
        self._reserve: list[Strategy] = []
        self.trials: list[Trial] = []

    def run(self) -> list[Trial]:
        """Return the trials within the budget. More candidates are piloted until there is one."""
        self._pilot_each_kind(self._build_candidates())
        if self.trials and (best := self._select_best().candidate.strategy).is_fixed:
            # The refinements ended in a bad local minimum, or began with an unsuitable partition.
            retries = [item._replace(partition=best.partition) for item in self._reserve]
            self._pilot_each_kind(self._build(retries))
        for candidate in sorted(self._candidates.values(), key=_get_cost):
            if not _filter_feasible(self.trials):
                self._pilot(candidate)
        return _filter_feasible(self.trials)

    def try_without_prefetch(self, trial: Trial) -> list[Trial]:
        """Return the trial that generates each pair later, if it is within the budget."""
        options = ScheduleOptions(prefetch=False)
        evaluation = change_options(self.get_evaluation(trial), options)
        self._add_trial(trial.candidate, options, evaluation)
        return _filter_feasible(self.trials[-1:])

    def get_evaluation(self, trial: Trial) -> Evaluation:
        """Return the evaluation of `trial`, which is computed again unless it is the best."""
        return self._evaluations.get(trial) or self._evaluate(trial.candidate, trial.options)

    def _select_best(self) -> Trial:
        return select_trial(_filter_feasible(self.trials) or self.trials, self._options.objective)

    def _can_observe_errors(self) -> bool:
        """Return whether a costly strategy may still be needed to protect the observables."""
        is_negligible = any(trial.has_negligible_errors for trial in self.trials)
        return self._scorer.estimates_errors and not is_negligible

    def _list_partitions(self) -> list[str]:
        options = self._options
        if options.partition != "auto":
            return ["file" if isinstance(options.partition, tuple) else options.partition]
        if not self._is_large or self._builder.has_products:
            return ["graph", "hypergraph", "contiguous"]
        if self._builder.period_count == 1:
            # Hyperedges that never repeat take Mt-KaHyPar over twice as long as the graph.
            return ["graph"]
        if options.remote_gate == "state":
            return ["graph", "hypergraph"]
        return ["graph" if self._avoids_packing or options.packing == "none" else "hypergraph"]

    def _build_candidates(self) -> list[Candidate]:
        """Build the fixed strategies, and then the refinements of the cheapest."""
        strategies = list_fixed_strategies(self._options, self._list_partitions())
        starts = [item for item in strategies if item.packing != "full" or not self._avoids_packing]
        candidates = self._build(starts if self._is_large else strategies)
        if any(candidate.cost == 0 for candidate in candidates):
            return candidates
        favours_visits = self._is_large and self._compare_styles(candidates)
        if favours_visits and self._options.partition == "auto" and self._builder.period_count > 1:
            starts.append(Strategy("hypergraph", "state", "none"))
            candidates += self._build(starts[-1:])
        by_cost = [item.strategy for item in sorted(self._build(starts), key=_get_cost)] or starts
        has_path_graph = any(len(candidate.edges) for candidate in candidates)
        refinements = self._list_refinements(by_cost, has_path_graph, favours_visits)
        return candidates + self._build(refinements)

    def _compare_styles(self, candidates: list[Candidate]) -> bool:
        """Pilot fixed `candidates`. Return whether visits protect the observables better."""
        if self._options.remote_gate != "auto" or not self._scorer.estimates_errors:
            return False
        self._pilot_each_kind(sorted(candidates, key=_get_cost)[:1])
        self._pilot_each_kind(candidates)
        self._evaluations.clear()  # A refinement nearly always wins, and needs the memory.
        scores = {False: math.inf, True: math.inf}
        for trial in self.trials:
            visits = trial.candidate.strategy.starts_with_visits
            scores[visits] = min(scores[visits], trial.class_scores.get("measured", math.inf))
        return self._can_observe_errors() and scores[True] < scores[False]

    def _list_refinements(
        self, starts: list[Strategy], has_path_graph: bool, favours_visits: bool
    ) -> list[Strategy]:
        """Return the refinements of `starts`, which are fixed strategies from the cheapest."""
        options = self._options
        if self._is_large and has_path_graph and options.remote_gate == "state":
            # At this size they take 15 s and gained at most 3%; see journal/refinement.md.
            return []
        # The cut that suits visits is not the one that suits copies.
        visit_partitions = [item.partition for item in starts if item.remote_gate == "state"]
        strategies = [
            item._replace(partition=visit_partitions[0])
            if item.starts_with_visits and visit_partitions
            else item
            for item in list_refined_strategies(options, starts[0].partition, has_path_graph)
        ]
        if favours_visits:
            strategies.sort(key=lambda item: item.refinement != FROM_VISITS)
        self._reserve = strategies[:1]
        if self._is_large:
            strategies, self._reserve = strategies[:1], strategies[1:2]
            if has_path_graph and options.partition == "auto" and not favours_visits:
                # Moves gain nothing over a free placement here, and often add a wave.
                strategies = [item._replace(remote_gate="gate") for item in strategies]
        if options.remote_gate == "state" or not self._is_large:
            names = visit_partitions if self._is_exhaustive else visit_partitions[:1]
            strategies += [Strategy(name, "state", "none", LOOKAHEAD) for name in names]
        return strategies

    def _pilot_each_kind(self, candidates: list[Candidate]) -> None:
        """Of the candidates that differ only in their partition, pilot those near the cheapest.

        The cheapest is often not the most accurate, nor on a sparse topology the fastest.
        """
        candidates = sorted(candidates, key=_get_cost)
        if candidates and (self._options.objective == "ebits" or candidates[0].cost == 0):
            candidates = candidates[:1]
        if candidates and self._is_large and not self._can_observe_errors():
            candidates = [item for item in candidates if _is_near(item.cost, candidates[0].cost)]
        lowest_costs: dict[Strategy, int] = {}
        for candidate in candidates:
            lowest_costs.setdefault(candidate.strategy._replace(partition=""), candidate.cost)
        # The first trial calibrates the estimator, so it should keep the circuit's distance.
        for candidate in sorted(candidates, key=lambda item: item.strategy.packing != "none"):
            lowest = lowest_costs[candidate.strategy._replace(partition="")]
            if _is_near(candidate.cost, lowest) or self._is_exhaustive:
                self._pilot(candidate)

    def _build(self, strategies: list[Strategy]) -> list[Candidate]:
        for strategy in strategies:
            if strategy not in self._candidates and strategy not in self._refusals:
                # A partition that does not fit refuses the configuration, not one strategy.
                self._builder.get_placement(strategy.partition)
                try:
                    self._candidates[strategy] = self._builder.build_candidate(strategy)
                except RefusalError as error:
                    self._refusals[strategy] = str(error)
        return [self._candidates[item] for item in strategies if item in self._candidates]

    def _pilot(self, candidate: Candidate) -> None:
        is_piloted = any(trial.candidate is candidate for trial in self.trials)
        if is_piloted or candidate.strategy in self._refusals:
            return
        options = ScheduleOptions()
        try:
            evaluation = self._evaluate(candidate, options)
        except RefusalError as error:
            self._refusals[candidate.strategy] = str(error)
        else:
            self._add_trial(candidate, options, evaluation)

    def _evaluate(self, candidate: Candidate, options: ScheduleOptions) -> Evaluation:
        circuit = sort_products(self._builder.circuit, candidate.routing.placement)
        return evaluate_routing(circuit, candidate.routing, self._builder.hardware, options)

    def _add_trial(
        self, candidate: Candidate, options: ScheduleOptions, evaluation: Evaluation
    ) -> None:
        self.trials.append(self._scorer.create_trial(candidate, options, evaluation))
        self._evaluations[self.trials[-1]] = evaluation
        best = self._select_best()
        self._evaluations = {key: item for key, item in self._evaluations.items() if key is best}

    def get_first_refusal(self) -> str:
        """Return why the first strategy without a trial was refused."""
        return next(iter(self._refusals.values()))

    def describe(self, best: Trial) -> list[dict[str, Any]]:
        """Return a row for each trial, and one for each strategy that has none."""
        rows = [
            _describe_strategy(
                trial.candidate.strategy,
                "selected" if trial is best else trial.violation or "piloted",
                trial.candidate,
                trial,
            )
            for trial in self.trials
        ]
        piloted = {trial.candidate.strategy for trial in self.trials}
        for strategy in [*self._candidates, *self._refusals]:
            if strategy not in piloted:
                piloted.add(strategy)
                outcome = self._refusals.get(strategy, "not piloted")
                rows.append(_describe_strategy(strategy, outcome, self._candidates.get(strategy)))
        return rows


def _get_cost(candidate: Candidate) -> int:
    return candidate.cost


def _is_near(cost: int, lowest_cost: int) -> bool:
    return cost <= lowest_cost + lowest_cost // 3


def _filter_feasible(trials: list[Trial]) -> list[Trial]:
    return [trial for trial in trials if trial.violation is None]


def _find_closest(trials: list[Trial], budget: Budget) -> str:
    """Return the violation of the trial with the least excess of ebits, and then the shortest."""

    def rank(trial: Trial) -> tuple[float, float]:
        ebits = 0 if budget.max_ebits is None else max(trial.ebits_per_shot, budget.max_ebits)
        return ebits, trial.mean_duration_s

    return str(min(trials, key=rank).violation)


def _describe_strategy(
    strategy: Strategy, outcome: str, candidate: Candidate | None, trial: Trial | None = None
) -> dict[str, Any]:
    return {
        "partition": "auto" if strategy.refines_placement else strategy.partition,
        "remote_gate": strategy.remote_gate,
        "packing": strategy.packing,
        "refinement": strategy.refinement,
        "prefetch": trial and trial.options.prefetch,
        "pair_count": candidate and candidate.pair_count,
        "mean_duration_s": trial and trial.mean_duration_s,
        "expected_faults": trial and trial.expected_faults,
        "log_path_sums": trial
        and {name: round(score / 1024, 2) for name, score in trial.class_scores.items()},
        "outcome": outcome,
    }


def choose_plan(
    circuit: Circuit, configuration: Configuration, hardware: Hardware, cache: StageCache
) -> Plan:
    """Return the best plan found for `plan.objective` within the budget.

    If that search finds none, the planner searches for the quantities that the budget limits.

    Raises:
        InvalidInputError: an explicit partition does not match the circuit.
        RefusalError: the circuit does not fit, or no plan found meets the network's limits and the
            budget.
    """
    objective, budget = configuration.plan.objective, configuration.budget
    fallbacks = {"ebits": budget.max_ebits, "duration": budget.max_duration}
    searches = []
    for goal in dict.fromkeys(
        [objective, *(k for k, limit in fallbacks.items() if limit is not None)]
    ):
        options = configuration.plan.model_copy(update={"objective": goal})
        variant = configuration.model_copy(update={"plan": options})
        search = _Search(CandidateBuilder(circuit, variant, hardware, cache))
        searches.append(search)
        if trials := search.run():
            best = select_trial(trials, objective)
            if best.candidate.pair_count and objective != "duration":
                best = select_trial(trials + search.try_without_prefetch(best), objective)
            rows = [row for item in searches for row in item.describe(best)]
            return Plan(best.candidate.routing, best.options, search.get_evaluation(best), rows)
    trials = [trial for search in searches for trial in search.trials]
    raise RefusalError(_find_closest(trials, budget) if trials else searches[0].get_first_refusal())
