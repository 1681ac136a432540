"""Builds the candidate plans that a configuration allows, pilots the best few, and selects one."""

from dataclasses import dataclass
from typing import Any

from qpunet.circuit.model import Circuit
from qpunet.circuit.products import sort_products
from qpunet.compiler.budget import check_budget
from qpunet.compiler.cache import StageCache
from qpunet.compiler.evaluation import (
    Evaluation,
    change_options,
    evaluate_routing,
)
from qpunet.compiler.hardware import Hardware
from qpunet.compiler.planning.candidates import Candidate, CandidateBuilder
from qpunet.compiler.planning.scoring import Trial, score_classes, score_faults, select_trial
from qpunet.compiler.planning.strategies import (
    Strategy,
    list_fixed_strategies,
    list_refined_strategies,
)
from qpunet.compiler.routing_actions import Routing
from qpunet.compiler.schedule import ScheduleOptions
from qpunet.errors import RefusalError
from qpunet.spec.configuration import Configuration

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
    """The candidates and trials of one configuration, and why other strategies were refused."""

    def __init__(
        self, circuit: Circuit, configuration: Configuration, hardware: Hardware, cache: StageCache
    ) -> None:
        self._circuit = circuit
        self._configuration = configuration
        self._hardware = hardware
        self._builder = CandidateBuilder(circuit, configuration, hardware, cache)
        self._is_large = len(self._builder.interactions.positions) >= _LARGE_GATE_COUNT
        self._candidates: dict[Strategy, Candidate] = {}
        self._refusals: dict[Strategy, str] = {}
        self._trials: list[Trial] = []

    def find_plan(self) -> Plan:
        """Search for the objective first, and then for whichever budget that exceeds."""
        objective, budget = self._configuration.plan.objective, self._configuration.budget
        self._search(objective)
        for fallback, limit in (("ebits", budget.max_ebits), ("duration", budget.max_duration)):
            if limit is not None and not self._list_feasible_trials():
                self._search(fallback)
        for candidate in sorted(self._candidates.values(), key=lambda item: item.cost):
            if not self._list_feasible_trials():
                self._pilot(candidate)
        if not self._list_feasible_trials():
            raise RefusalError(self._explain_refusal())
        best = select_trial(self._list_feasible_trials(), objective)
        if best.candidate.pair_count and objective != "duration":
            options = ScheduleOptions(prefetch=False)
            self._add_trial(best.candidate, options, change_options(best.evaluation, options))
            best = select_trial(self._list_feasible_trials(), objective)
        return Plan(best.candidate.routing, best.options, best.evaluation, self._describe(best))

    def _list_partitions(self, objective: str) -> list[str]:
        partition = self._configuration.plan.partition
        if partition != "auto":
            return ["file" if isinstance(partition, tuple) else partition]
        if self._is_large and self._avoids_packing(objective) and not self._builder.has_products:
            return ["graph"]
        return ["graph", "hypergraph", "contiguous"]

    def _avoids_packing(self, objective: str) -> bool:
        """Return whether full packing is unlikely to win, because its faults reach detectors."""
        is_optional = self._configuration.plan.packing == "auto"
        return objective == "accuracy" and self._builder.analyses_faults and is_optional

    def _search(self, objective: str) -> None:
        """Build the fixed strategies, refine the best of them, and pilot the best of each kind."""
        options = self._configuration.plan
        partitions = self._list_partitions(objective)
        avoids_packing = self._avoids_packing(objective)
        strategies = list_fixed_strategies(options, partitions)
        if self._is_large and avoids_packing:
            strategies = [strategy for strategy in strategies if strategy.packing != "full"]
        candidates = self._build(strategies)
        starts = [c for c in candidates if not (avoids_packing and c.strategy.packing == "full")]
        start = min(starts, key=lambda candidate: candidate.cost, default=None)
        if start is None or start.cost:
            partition = start.strategy.partition if start else partitions[0]
            has_graph = start is not None and len(start.edges) > 0
            strategies = list_refined_strategies(options, partition, objective, has_graph)
            if self._is_large and options.remote_gate == "auto":
                strategies = [strategy for strategy in strategies if not strategy.is_fixed]
            candidates += self._build(strategies)
        candidates.sort(key=lambda candidate: candidate.cost)
        kinds = {c.strategy._replace(partition=""): c for c in reversed(candidates)}
        is_decided = objective == "ebits" or not candidates or not candidates[0].cost
        for candidate in candidates[:1] if is_decided else kinds.values():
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
        is_piloted = any(trial.candidate is candidate for trial in self._trials)
        if is_piloted or candidate.strategy in self._refusals:
            return
        circuit = sort_products(self._circuit, candidate.routing.placement)
        options = ScheduleOptions()
        try:
            evaluation = evaluate_routing(circuit, candidate.routing, self._hardware, options)
        except RefusalError as error:
            self._refusals[candidate.strategy] = str(error)
        else:
            self._add_trial(candidate, options, evaluation)

    def _add_trial(
        self, candidate: Candidate, options: ScheduleOptions, evaluation: Evaluation
    ) -> None:
        noise = self._builder.compute_edge_noise(evaluation.pilot.mean_duration_s)
        fault_score = score_faults(candidate, evaluation)
        class_scores = score_classes(candidate, evaluation, noise)
        violation = check_budget(evaluation, self._configuration.budget)
        self._trials.append(
            Trial(candidate, options, evaluation, fault_score, class_scores, violation)
        )

    def _list_feasible_trials(self) -> list[Trial]:
        return [trial for trial in self._trials if trial.violation is None]

    def _explain_refusal(self) -> str:
        """Return the violation of the trial that is closest to the budget, or the first refusal."""
        if not self._trials:
            return next(iter(self._refusals.values()))
        max_ebits = self._configuration.budget.max_ebits
        within_ebits = [
            trial
            for trial in self._trials
            if max_ebits is None or trial.evaluation.pilot.ebits_per_shot <= max_ebits
        ]
        if within_ebits:
            return str(select_trial(within_ebits, "duration").violation)
        return str(min(self._trials, key=lambda t: t.evaluation.pilot.ebits_per_shot).violation)

    def _describe(self, best: Trial) -> list[dict[str, Any]]:
        """Return a row for each trial, and one for each strategy that has none."""
        rows = [
            _describe_strategy(
                trial.candidate.strategy,
                "selected" if trial is best else trial.violation or "piloted",
                trial.candidate,
                trial,
            )
            for trial in self._trials
        ]
        piloted = {trial.candidate.strategy for trial in self._trials}
        for strategy in [*self._candidates, *self._refusals]:
            if strategy not in piloted:
                piloted.add(strategy)
                outcome = self._refusals.get(strategy, "not piloted")
                rows.append(_describe_strategy(strategy, outcome, self._candidates.get(strategy)))
        return rows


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
        "mean_duration_s": trial and trial.evaluation.pilot.mean_duration_s,
        "expected_faults": trial and sum(trial.evaluation.expected_faults.values()),
        "log_path_sums": trial and [round(score / 1024, 2) for score in trial.class_scores],
        "outcome": outcome,
    }


def choose_plan(
    circuit: Circuit, configuration: Configuration, hardware: Hardware, cache: StageCache
) -> Plan:
    """Return the best plan found for `plan.objective` within the budget.

    Raises:
        InvalidInputError: an explicit partition does not match the circuit.
        RefusalError: the circuit does not fit, or no plan found meets the network's limits and the
            budget.
    """
    return _Search(circuit, configuration, hardware, cache).find_plan()
