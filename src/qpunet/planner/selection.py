"""Chooses a configuration's plan: the best of the search's finalists on its real links."""

import json
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit.model import GATE2, Circuit
from qpunet.circuit.products import sort_products
from qpunet.compiler.budget import check_budget
from qpunet.compiler.cache import StageCache
from qpunet.compiler.evaluation import Evaluation, evaluate_routing
from qpunet.compiler.hardware import Hardware
from qpunet.compiler.routing_actions import ACTION, Routing
from qpunet.compiler.schedule import ScheduleOptions
from qpunet.errors import RefusalError
from qpunet.planner.candidates import Candidate, CandidateBuilder, Trial
from qpunet.planner.generators import MODES, Generator
from qpunet.planner.interactions import extract_interactions
from qpunet.planner.planning_circuit import PlanningCircuit, build_planning_circuit
from qpunet.planner.refinement.levels import Solution
from qpunet.planner.refinement.problem import Problem
from qpunet.planner.sampling import find_best_sample, sample_errors
from qpunet.planner.search import Search, search_candidates
from qpunet.spec.aliases import Document
from qpunet.spec.configuration import Configuration

_SEARCH_FIDELITIES = (0.97, 0.995, 0.9)
"""Every `link.fidelity` chooses among the finalists of these. A sweep therefore searches once, and
the objective cannot rise as its fidelity improves. See journal/planner-search.md."""
_MIN_SAMPLED_ERRORS = 8
_PLANNED_SECTIONS = {"network", "link", "qpu", "plan", "budget"}

_Ranking = tuple[list[Candidate], list[Document]]
"""Candidates from the best, and rows of `SelectedPlan.alternatives`. The last rows are refusals."""


@dataclass(frozen=True)
class SelectedPlan:
    """The selected routing, and a JSON-able row for each finalist and each refused generator."""

    routing: Routing
    options: ScheduleOptions
    evaluation: Evaluation
    alternatives: list[Document]


def _describe_outcome(generator: Generator, outcome: str, trial: Trial | None = None) -> Document:
    remote_gate, packing = MODES[generator.mode]
    return {
        "partition": generator.partition,
        "remote_gate": remote_gate,
        "packing": packing,
        "purification_rounds": generator.purification_rounds,
        "refinement_count": trial and trial.candidate.refinement_count,
        "prefetch": trial and trial.options.prefetch,
        "pair_count": trial and trial.pair_count,
        "mean_duration_s": trial and trial.mean_duration_s,
        "expected_faults": trial and trial.expected_faults,
        "objective": trial.objective if trial and np.isfinite(trial.objective) else None,
        "outcome": outcome,
    }


def _update_section(configuration: Configuration, name: str, **values: object) -> Configuration:
    section = getattr(configuration, name).model_copy(update=values)
    return configuration.model_copy(update={name: section})


def _get_ranking(
    cache: StageCache, stage: str, configuration: Configuration, rank: Callable[[], _Ranking]
) -> _Ranking:
    """Return the result of `rank`, which depends only on the `_PLANNED_SECTIONS`."""

    def build_arrays() -> dict[str, Array]:
        candidates, rows = rank()
        origins = [(item.generator, item.refinement_count) for item in candidates]
        return {"document": np.frombuffer(json.dumps([origins, rows]).encode(), np.uint8)} | {
            f"{index}.{column}": array
            for index, item in enumerate(candidates)
            for column, array in enumerate((*item.solution, item.purification))
        }

    seed = configuration.seed if configuration.plan.partition == "random" else None
    key = (stage, seed, configuration.model_dump(include=_PLANNED_SECTIONS))
    arrays, candidates = cache.get_arrays(key, build_arrays), []
    origins, rows = json.loads(arrays["document"].tobytes())
    for index, (generator, count) in enumerate(origins):
        *solution, purification = (arrays[f"{index}.{column}"] for column in range(4))
        candidates.append(
            Candidate(Generator(*generator), Solution(*solution), purification, count)
        )
    return candidates, rows


def _sample_trials(builder: CandidateBuilder, trials: list[Trial]) -> int:
    """Return the index of the trial to select. If the first has few errors, none can beat it."""
    counts: list[tuple[int, int]] = []
    for trial in trials:
        if counts and (trial.violation or counts[0][0] < _MIN_SAMPLED_ERRORS):
            break
        circuit = builder.evaluate_candidate(trial.candidate, trial.options).distributed.circuit
        try:
            counts.append(sample_errors(circuit, builder.configuration.plan.effort))
        except RefusalError:
            return 0  # No decoder takes the circuit, which can still be planned and sampled.
    return find_best_sample(counts)


def _rank_finalists(problem: Problem, configuration: Configuration, cache: StageCache) -> _Ranking:
    """Search, and pilot the finalists on the real links.

    The search has the real fidelity too if that of another link or a budget must be compared to it.
    """
    link, variants = configuration.link, [configuration]
    if not configuration.budget.min_pair_fidelity and not any(x.fidelity for x in link.override):
        count = None if configuration.plan.objective in ("accuracy", "measured") else 1
        variants = [_update_section(configuration, "link", fidelity=x) for x in _SEARCH_FIDELITIES]
        variants = variants[:count]

    def find_finalists() -> _Ranking:
        candidates, refusals = search_candidates(problem, variants, cache)
        return candidates, [_describe_outcome(*item) for item in refusals.items()]

    finalists, refusal_rows = _get_ranking(cache, "finalists", variants[0], find_finalists)
    search = Search(problem, configuration, cache)
    for finalist in finalists:
        search.run_trial(finalist, is_final=True)
    trials = search.list_trials()
    if len(trials) > 1 and problem.needs_sampling:
        trials.insert(0, trials.pop(_sample_trials(search.builder, trials)))
    rows = [_describe_outcome(x.candidate.generator, x.violation or "piloted", x) for x in trials]
    rows += [_describe_outcome(*item) for item in search.refusals.items()]
    return [trial.candidate for trial in trials], rows + refusal_rows


def _list_plans(
    circuit: Circuit, configuration: Configuration, hardware: Hardware, cache: StageCache
) -> Iterator[SelectedPlan]:
    """Yield the finalists as plans of the input circuit, from the best.

    Raises:
        RefusalError: no candidate can run.
    """
    if not (circuit.operations["kind"] == GATE2).any():
        placer = CandidateBuilder(
            Problem(PlanningCircuit(circuit, 0, 0)), configuration, cache
        ).placer
        routing = Routing(placer.get_placement(placer.first_partition), np.zeros(0, ACTION))
        yield SelectedPlan(
            routing, ScheduleOptions(), evaluate_routing(circuit, routing, hardware), []
        )
        return
    problem = Problem(build_planning_circuit(circuit, configuration.plan.objective, cache))
    cache = cache.select_circuit(problem.planning.compute_digest())
    builder = CandidateBuilder(problem, configuration, cache)
    candidates, rows = _get_ranking(
        cache, "trials", configuration, lambda: _rank_finalists(problem, configuration, cache)
    )
    if not candidates:
        raise RefusalError(rows[0]["outcome"])
    for candidate, row in zip(candidates, rows, strict=False):
        assignment = problem.planning.extend_assignment(builder.build_assignment(candidate))
        sorted_circuit = sort_products(circuit, assignment.placement)
        routing = builder.route_candidate(
            candidate, extract_interactions(sorted_circuit), assignment
        )
        options = ScheduleOptions(prefetch=row["prefetch"])
        evaluation = evaluate_routing(sorted_circuit, routing, hardware, options)
        selected = [item | {"outcome": "selected"} if item is row else item for item in rows]
        yield SelectedPlan(routing, options, evaluation, selected)


def choose_plan(
    circuit: Circuit, configuration: Configuration, hardware: Hardware, cache: StageCache
) -> SelectedPlan:
    """Return the best plan found for `plan.objective` within the budget.

    If that search finds none, the planner searches for the quantities that the budget limits.

    Raises:
        InvalidInputError: an explicit partition does not match the circuit.
        RefusalError: the circuit does not fit, or no plan found meets the network's limits and the
            budget.
    """
    budget, violations = configuration.budget, []
    limits = {"ebits": budget.max_ebits, "duration": budget.max_duration}
    fallbacks = [name for name, limit in limits.items() if limit is not None]
    for objective in dict.fromkeys([configuration.plan.objective, *fallbacks]):
        variant = _update_section(configuration, "plan", objective=objective)
        for plan in _list_plans(circuit, variant, hardware, cache):
            ebits = plan.evaluation.pilot.ebits_per_shot
            duration_s = plan.evaluation.pilot.mean_duration_s
            if (violation := check_budget(ebits, duration_s, budget)) is None:
                return plan
            excess = 0 if budget.max_ebits is None else max(ebits - budget.max_ebits, 0)
            violations.append((excess, duration_s, violation))
    raise RefusalError(min(violations)[-1])
