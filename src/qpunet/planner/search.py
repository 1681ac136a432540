"""Successive halving over the table of generators.

Each rung refines the better half of the last one's candidates with an equal share of the work. Work
is counted in evaluated entries and piloted operations, never in time.
"""

import dataclasses
import functools
import itertools
import math
import operator

import numpy as np

from qpunet.compiler.cache import StageCache
from qpunet.errors import RefusalError
from qpunet.planner.candidates import Candidate, CandidateBuilder, Trial
from qpunet.planner.generators import (
    MODES,
    PURIFICATION_ROUNDS,
    Generator,
    list_generators,
    list_modes,
)
from qpunet.planner.refinement.nets import SHARED, UNSHARED
from qpunet.planner.refinement.problem import Problem
from qpunet.planner.threads import ThreadPool
from qpunet.spec.configuration import Configuration

_RUNG_SIZES = (8, 4, 2, 1)
_TEMPERATURES = (0.3, 0.1)
"""Each survivor is refined from each of these: one rearranges the cut, and one polishes it."""
_RUNG_WORK_PER_PIN = 8_000
_MAX_RUNG_WORK = 40_000_000
_MAX_RUNG_WORK_PER_QUBIT = 15_000
_MIN_WORK_PER_PIN = 200
"""A rung is skipped if a survivor would get less, which cannot recover from the heating."""
_RUNG_OPERATION_COUNT = 200_000
"""The operations that one rung pilots. Candidates with better estimates come first."""
_FINAL_WORK_SHARE = 1.5
"""The last rung's work over all configurations, relative to another rung's."""
_LINK_GROUP_COUNT = 32


class Search:
    """The trials on one network.

    Attributes:
        refusals: why candidates could not run.
    """

    def __init__(self, builder: CandidateBuilder, pool: ThreadPool) -> None:
        self.builder, self._pool = builder, pool
        problem, configuration = builder.problem, builder.configuration
        self.trials: dict[Candidate, Trial] = {}
        self.refusals: dict[Generator, str] = {}
        self._effort, planning = configuration.plan.effort, problem.planning
        pin_count = 2 * planning.period or len(problem.interactions.qubits)
        max_work = max(_MAX_RUNG_WORK, _MAX_RUNG_WORK_PER_QUBIT * planning.circuit.qubit_count)
        self._rung_work = int(min(_RUNG_WORK_PER_PIN * pin_count, max_work) * self._effort)
        max_size = max(self._rung_work // (_MIN_WORK_PER_PIN * pin_count), 1)
        self.rung_sizes = tuple(size for size in _RUNG_SIZES if size <= max_size)
        operation_count = len(planning.circuit.operations)
        self._estimate_objective = functools.cache(self.builder.estimate_objective)
        self.max_trial_count = math.ceil(_RUNG_OPERATION_COUNT * self._effort / operation_count)

    def list_trials(self) -> list[Trial]:
        """Return every trial, from the best."""
        return sorted(self.trials.values(), key=lambda trial: trial.rank)

    def run_trials(self, candidates: list[Candidate], *, is_final: bool = False) -> None:
        """Pilot `candidates`. They prefetch if the best one so far does; final ones try both."""
        values = [trial.options.prefetch for trial in self.list_trials()[: not is_final]]

        def run_trial(candidate: Candidate) -> Trial | str:
            try:
                return self.builder.run_trial(candidate, values or [False, True])
            except RefusalError as error:
                return str(error)

        results = self._pool.map_items(run_trial, candidates)
        for candidate, result in zip(candidates, results, strict=True):
            if isinstance(result, str):
                self.refusals.setdefault(candidate.generator, result)
            else:
                self.trials[candidate] = result

    def rank_candidates(self, candidates: list[Candidate], trial_count: int) -> list[Candidate]:
        """Return the distinct ones that can run: by their trials, and then by their estimates.

        Up to `trial_count` more are piloted.
        """
        distinct = _remove_duplicates(candidates)
        pending = [item for item in distinct if item not in self.trials]
        pending.sort(key=self._estimate_objective)
        stop_count = len(self.trials) + min(trial_count, self.max_trial_count)
        while pending and len(self.trials) < stop_count:
            count = stop_count - len(self.trials) if self.trials else 1
            self.run_trials(pending[:count])
            del pending[:count]
        piloted = [item for item in distinct if item in self.trials]
        return sorted(piloted, key=lambda item: self.trials[item].rank) + pending

    def start_candidates(self) -> list[Candidate]:
        """Return the ranked candidates of every generator."""
        builder = self.builder
        candidates = [
            builder.start_candidate(item) for item in list_generators(builder.configuration)
        ]
        self.run_trials(candidates[:1])  # The first pilot run calibrates the estimates.
        return self.rank_candidates(candidates, len(candidates))

    def run_rungs(
        self, ranked: list[Candidate], sizes: tuple[int, ...], work_share: float = 1
    ) -> list[Candidate]:
        """Refine the best generators' candidates, and return all candidates, ranked."""
        for size in sizes:
            if not ranked or any(not trial.pair_count for trial in self.list_trials()[:1]):
                break
            survivors = list_best_of_generators(ranked)[:size]
            if not any(candidate.refinement_count for candidate in ranked):
                # Unrefined ranks say little about how much refinement gains with each mode.
                survivors = _alternate_modes(ranked)[:size]
            work = int(self._rung_work * work_share) // (size * len(_TEMPERATURES))
            refine = functools.partial(self.builder.refine_candidate, work=work, is_final=size == 1)
            tasks = [functools.partial(refine, x, y) for x in survivors for y in _TEMPERATURES]
            refined: list[Candidate] = self._pool.map_items(operator.call, tasks)
            refined = (
                list_best_of_generators(sorted(refined, key=self._estimate_objective))
                if size > 2
                else refined
            )
            ranked = self.rank_candidates(list_best_of_generators(ranked) + refined, len(refined))
        return ranked

    def choose_purification(self, trial: Trial) -> Candidate:
        """Change the rounds of one group of links at a time, wherever the estimate falls."""
        best, estimate = trial.candidate, self.builder.estimate_objective(trial.candidate)
        group_count = min(len(trial.links), math.ceil(_LINK_GROUP_COUNT * self._effort))
        groups = np.array_split(trial.links, group_count) if group_count else []
        for links, rounds in itertools.product(groups, PURIFICATION_ROUNDS):
            rows = np.vstack(
                [np.insert(links, 2, rounds, axis=1), best.purification], dtype=np.int32
            )
            rows = rows[np.unique(rows[:, 0] << 16 | rows[:, 1], return_index=True)[1]]
            changed = dataclasses.replace(best, purification=rows[rows[:, 2] > 0])
            if (value := self.builder.estimate_objective(changed)) < estimate:
                best, estimate = changed, value
        return best


def list_best_of_generators(ranked: list[Candidate]) -> list[Candidate]:
    """Return the first candidate of each generator."""
    best: dict[Generator, Candidate] = {}
    return [item for item in ranked if best.setdefault(item.generator, item) is item]


def _alternate_modes(ranked: list[Candidate]) -> list[Candidate]:
    """Return the best candidate of each mode, then the second best of each, and so on."""
    modes = [candidate.generator.mode for candidate in ranked]
    order = sorted(range(len(ranked)), key=lambda index: modes[:index].count(modes[index]))
    return [ranked[index] for index in order]


def _remove_duplicates(candidates: list[Candidate]) -> list[Candidate]:
    distinct: dict[bytes, Candidate] = {}
    for candidate in candidates:
        distinct.setdefault(candidate.compute_digest(), candidate)
    return list(distinct.values())


def _has_choices(configuration: Configuration) -> bool:
    """With fixed options only the copied operand is open, and unbiased pairs make both alike."""
    options, link = configuration.plan, configuration.link
    biases = [link.pair_bias, *(item.pair_bias for item in link.override if item.pair_bias)]
    is_biased = bool(link.purification_rounds) or any(x != z for x, _, z in biases)
    is_fixed = options.partition != "auto" and list_modes(options) in ((UNSHARED,), (SHARED,))
    return is_biased or not is_fixed


def search_candidates(
    problem: Problem, configurations: list[Configuration], cache: StageCache, pool: ThreadPool
) -> tuple[list[Candidate], dict[Generator, str]]:
    """Return the finalists for similar `configurations`, and the first one's refusals.

    The first gets the whole search. The others rerank its candidates and repeat the last rung.
    """
    first = Search(CandidateBuilder(problem, configurations[0], cache), pool)
    others = configurations[1 : first.max_trial_count]
    searches = [first, *(Search(CandidateBuilder(problem, item, cache), pool) for item in others)]
    ranked = unrefined = first.start_candidates()
    finalists: list[Candidate] = []
    sizes = first.rung_sizes if _has_choices(configurations[0]) else ()
    # Purification changes which cut is best, so the two best values have rungs of their own.
    starts: list[Candidate] = []
    for rounds in list(dict.fromkeys(item.generator.purification_rounds for item in ranked))[:2]:
        group = [item for item in ranked if item.generator.purification_rounds == rounds]
        starts += list_best_of_generators(first.run_rungs(group, sizes[:-1]))
    for search in searches:
        if starts and not search.trials:
            search.run_trials(starts[:1])
        ranked = search.run_rungs(
            search.rank_candidates(starts, 2), sizes[-1:], _FINAL_WORK_SHARE / len(searches)
        )
        if ranked and ranked[0].generator.purification_rounds is not None:
            mixed = search.choose_purification(search.trials[ranked[0]])
            ranked = search.rank_candidates([ranked[0], mixed], 1)
        finalists += ranked[:1]
    if problem.needs_sampling:
        # Without a reliable objective, refinement may have made a plan worse.
        finalists += _alternate_modes(starts)[: len(MODES)] + _alternate_modes(unrefined)[:2]
    return _remove_duplicates(finalists + starts[:2])[: first.max_trial_count], first.refusals
