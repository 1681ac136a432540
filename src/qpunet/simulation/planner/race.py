"""Orders the finalists on the real links: by pilot runs, and by sampling where that is cheap.

The race has a fixed seed and its own decoder, and counts work by the decoder's cost formula.
"""

import functools

import numpy as np

from qpunet.simulation.planner.candidates import Candidate, CandidateBuilder, Trial
from qpunet.simulation.planner.sampling import ErrorSampler
from qpunet.simulation.planner.search import Search
from qpunet.spec.configuration import Configuration
from qpunet.spec.search_keys import describe_search_inputs
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError
from qpunet.support.threads import ThreadPool

_ROUND_SECONDS = (0.02, 0.04, 0.08, 0.16)
"""For each finalist that is still in the race, at `plan.effort = 1`."""
_MIN_OBJECTIVE_PER_OPERATION = 1e-7
"""Below this, the last round would see only a few errors of a graph's finalist."""
_GRAPH_ERROR_COUNT, _HYPERGRAPH_ERROR_COUNT = 12, 3
"""The objective ranks finalists about as well as this many sampled errors of each."""
_SIGNIFICANCE = 2
_MIN_OBJECTIVE = 1e-100
_MIN_GAIN = 1.05
"""Without a race, another finalist replaces the first only if it is better by this factor."""


def estimate_rates(objectives: Array, counts: Array, prior_count: float) -> tuple[Array, Array]:
    """Return the posterior means of the rates, and their relative standard deviations.

    Args:
        counts: shape (n, 2): the errors and the shots of each finalist.
        prior_count: the errors that a prior in proportion to `objectives` is worth.
    """
    errors, shots = counts.T
    priors = objectives * np.median((errors + 0.5) / (shots * objectives))
    return (errors + prior_count) / (shots + prior_count / priors), 1 / np.sqrt(
        errors + prior_count
    )


def _can_race(builder: CandidateBuilder, best: Trial) -> bool:
    problem, effort = builder.problem, builder.configuration.plan.effort
    min_objective = _MIN_OBJECTIVE_PER_OPERATION * len(problem.planning.circuit.operations)
    is_resolved = problem.needs_sampling or best.objective * effort >= min_objective
    return problem.can_sample and is_resolved and best.pair_count > 0


def _race_trials(builder: CandidateBuilder, trials: list[Trial], pool: ThreadPool) -> list[Trial]:
    """Return `trials` by their posterior rates. Each round drops those that are clearly worse.

    QPU failures are not sampled, so their predicted errors are added. A trial with an infinite
    objective has the prior of the first.
    """
    has_graph, effort = builder.problem.faults.has_graph, builder.configuration.plan.effort
    prior_count = _GRAPH_ERROR_COUNT if has_graph else _HYPERGRAPH_ERROR_COUNT

    def create_sampler(trial: Trial) -> ErrorSampler:
        assert trial.circuit is not None
        return ErrorSampler(trial.circuit, "matching" if has_graph else "bp-ensemble")

    samplers = pool.map_items(create_sampler, trials)
    failure_errors, remaining = np.array([trial.failure_errors for trial in trials]), samplers
    objectives = np.array([trial.objective for trial in trials]) - failure_errors
    objectives = np.where(np.isinf(objectives), objectives[0], objectives).clip(_MIN_OBJECTIVE)
    for seconds in _ROUND_SECONDS:
        pool.map_items(
            functools.partial(ErrorSampler.add_shots, seconds=seconds * effort), remaining
        )
        counts = np.array([(item.error_count, item.shot_count) for item in samplers])
        rates, deviations = estimate_rates(objectives, counts, prior_count)
        deviations, rates = deviations * rates / (rates + failure_errors), rates + failure_errors
        best = np.argmin(rates)
        margins = _SIGNIFICANCE * np.sqrt(deviations**2 + deviations[best] ** 2)
        remaining = [samplers[i] for i in np.flatnonzero(rates <= rates[best] * (1 + margins))]
        if len(remaining) == 1 or not counts[:, 0].any():
            break
    return [trials[index] for index in np.argsort(rates, kind="stable")]


def _prefer_first_finalist(
    configuration: Configuration, trials: list[Trial], first: Candidate
) -> list[Trial]:
    """Keep one plan along a sweep of fidelities, for one timeline and a smooth curve."""
    if len(list_search_fidelities(configuration)) == 1:
        return trials
    limit = trials[0].objective * _MIN_GAIN
    return sorted(
        trials,
        key=lambda x: not (x.candidate is first and x.objective <= limit and not x.violation),
    )


def list_search_fidelities(configuration: Configuration) -> tuple[float, ...]:
    """Return the values of `link.fidelity` from which the finalists of `configuration` come."""
    count = None if configuration.plan.objective in ("accuracy", "measured") else 1
    return tuple(describe_search_inputs(configuration.model_dump())["link"]["fidelity"][:count])


def race_finalists(search: Search, finalists: list[Candidate], pool: ThreadPool) -> list[Trial]:
    """Return the trials of `finalists` from the best. Reserves take part only in a race."""
    builder = search.builder
    search.run_trials([item for item in finalists if not item.is_reserve], in_input_order=True)
    if builder.configuration.link.purification_rounds == "auto":
        search.run_trials(search.vary_purification(), in_input_order=True)
    trials = search.list_trials()
    if trials and not trials[0].violation and not _can_race(builder, trials[0]):
        return _prefer_first_finalist(builder.configuration, trials, finalists[0])
    search.run_trials([item for item in finalists if item.is_reserve], in_input_order=True)
    trials = search.list_trials()
    racers = [item for item in trials if not item.violation and 0 < item.objective < np.inf]
    if racers and not builder.problem.faults.has_graph:  # Its search can miss every logical error.
        racers += [item for item in trials if not item.violation and item.objective == np.inf]
    if len(racers) < 2 or racers[0] is not trials[0] or not _can_race(builder, trials[0]):
        return trials
    try:
        return _race_trials(builder, racers, pool) + trials[len(racers) :]
    except RefusalError:
        return trials  # No decoder takes the circuit, which can still be planned and sampled.
