"""Successive halving over the table of generators.

Each rung refines the best of the last one's candidates. Work is counted in evaluated entries and
piloted operations, never in time.
"""

import dataclasses
import functools
import itertools
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from qpunet.simulation.compiler.schedule import OPEN_VARIANT, ScheduleOptions, list_prefetch_options
from qpunet.simulation.planner.candidates import Candidate, CandidateBuilder, Refinement, Trial
from qpunet.simulation.planner.generators import (
    MODES,
    PHASES,
    PURIFICATION_ROUNDS,
    Generator,
    list_generators,
    list_modes,
)
from qpunet.simulation.planner.refinement.nets import SHARED, TELEPORTED, UNSHARED
from qpunet.support.errors import RefusalError
from qpunet.support.threads import ThreadPool


class _Rung(NamedTuple):
    """`size` candidates share `work_share` of a run. Replicas take turns at `temperatures`.

    The rung is skipped if its work does not pay for `min_size` candidates.
    """

    size: int
    min_size: int
    work_share: float
    temperatures: tuple[float, ...]
    is_final: bool = False


_RUNGS = (
    _Rung(8, 2, 0.14, (0.2, 0.3)),
    _Rung(2, 2, 0.54, (0.36, 0.26)),
    _Rung(2, 0, 0.2, (0.14, 0.3), True),
)
_LAST_RUNG = _Rung(1, 1, 0.04, (0.08, 0.2), True)
"""It runs once for each fidelity."""
_WORK_PER_PIN = 32_000
_MIN_WORK, _MAX_WORK = 20_000_000, 120_000_000
_MAX_WORK_PER_QUBIT = 50_000
_MAX_WORK_PER_PIN = 200_000
_REPLICA_WORK_PER_PIN = 2_000
"""Beyond this, independent refinements of one candidate gain more than a longer one."""
_MAX_REPLICA_COUNT = 4
_MAX_SIZE_FACTOR = 3
_MIN_WORK_PER_PIN = 200
"""A rung has fewer candidates if each would get less, which cannot recover from the heating."""
_RUNG_OPERATION_COUNT = 200_000
"""The operations that one rung pilots. Candidates with better estimates come first."""
_MIN_STATE_TRIAL_COUNT = 3
"""The further starts that are piloted if state teleportation is the only protocol."""
_RESERVE_COUNT = 6
_BUDGET_FINALIST_COUNT = 3
_LINK_GROUP_COUNT = 32


class Search:
    """One run on one network.

    Args:
        effort: the factor on its work.
        run_index: runs with different indices are independent.

    Attributes:
        refusals: why candidates could not run.
    """

    def __init__(
        self, builder: CandidateBuilder, pool: ThreadPool, effort: float = 1, run_index: int = 0
    ) -> None:
        self.builder, self._pool, self._effort, self._run_index = builder, pool, effort, run_index
        self.trials: dict[Candidate, Trial] = {}
        self.refusals: dict[Generator, str] = {}
        planning = builder.problem.planning
        self._pin_count = pin_count = 2 * planning.period or len(
            builder.problem.interactions.qubits
        )
        self._work = min(
            max(_WORK_PER_PIN * pin_count, min(_MIN_WORK, _MAX_WORK_PER_PIN * pin_count)),
            max(_MAX_WORK, _MAX_WORK_PER_QUBIT * planning.circuit.qubit_count),
        )
        self._estimate_objective = functools.cache(builder.estimate_objective)
        operation_count = len(planning.circuit.operations)
        self.max_trial_count = math.ceil(_RUNG_OPERATION_COUNT * effort / operation_count)
        self._saves_trials = 2 * operation_count > _RUNG_OPERATION_COUNT * max(effort, 1)

    def list_trials(self) -> list[Trial]:
        """Return every trial, from the best."""
        return sorted(self.trials.values(), key=lambda trial: trial.rank)

    def run_trials(self, candidates: Sequence[Candidate], *, in_input_order: bool = False) -> None:
        """Pilot `candidates`. They prefetch if the best trial so far does; the first try all."""
        choices = list_prefetch_options(self.builder.configuration.plan.prefetch_depth)
        best_trials = self.list_trials()[:1]

        def run_trial(candidate: Candidate) -> Trial | str:
            values = [self._inherit_options(candidate, x) for x in best_trials] or choices
            values = [candidate.options] if candidate.options else values
            try:
                return self.builder.run_trial(
                    candidate, values, self._pool, in_input_order=in_input_order
                )
            except RefusalError as error:
                return str(error)

        results = self._pool.map_items(run_trial, candidates)
        for candidate, result in zip(candidates, results, strict=True):
            if isinstance(result, str):
                self.refusals.setdefault(candidate.generator, result)
            else:
                self.trials[candidate] = result

    def _inherit_options(self, candidate: Candidate, trial: Trial) -> ScheduleOptions:
        """Where trials are expensive, they also inherit the policy's variant.

        With state teleportation the best order and postponement differ between candidates.
        """
        modes = candidate.generator.mode, trial.candidate.generator.mode
        variant = trial.options.variant if self._saves_trials else OPEN_VARIANT
        if TELEPORTED in modes:
            variant = OPEN_VARIANT._replace(ancilla_timers=variant.ancilla_timers)
        return dataclasses.replace(trial.options, variant=variant)

    def rank_candidates(
        self, candidates: list[Candidate], trial_count: int, *, is_static: bool = False
    ) -> list[Candidate]:
        """Return the distinct ones that can run, by their trials or their scaled estimates.

        The `trial_count` best estimates are piloted, and then the best of the other protocol,
        because estimates of gate and of state teleportation do not compare well.

        Args:
            is_static: whether the last refinement cannot have added waits for data slots.
        """
        distinct = remove_duplicates(candidates)
        pending = [item for item in distinct if item not in self.trials]
        pending = self._remove_equivalents(sorted(pending, key=self._estimate_objective))
        leaders = {MODES[item.generator.mode][0]: item for item in reversed(pending)}
        chosen = dict.fromkeys([*pending[:trial_count], *leaders.values()])
        pending = list(chosen | dict.fromkeys(pending))
        trial_count = min(len(chosen), self.max_trial_count)
        if is_static and self._can_skip_trials(pending[:trial_count]):
            trial_count = 0
        stop_count = len(self.trials) + trial_count
        while pending and (count := stop_count - len(self.trials)):
            self.run_trials(pending[:count])
            del pending[:count]
        piloted = [item for item in distinct if item in self.trials]
        piloted.sort(key=lambda item: self.trials[item].rank)
        factors = {MODES[x.generator.mode][0]: self._get_factor(x) for x in reversed(piloted)}

        def predict_rank(candidate: Candidate) -> tuple[float, ...]:
            if trial := self.trials.get(candidate):
                return trial.rank
            factor = factors.get(MODES[candidate.generator.mode][0], math.inf)
            return self.trials[piloted[0]].rank[0], factor * self._estimate_objective(candidate)

        ranked = sorted(piloted + pending, key=predict_rank)
        return list(dict.fromkeys(piloted[:1] + ranked)) if trial_count else ranked

    def _can_skip_trials(self, candidates: list[Candidate]) -> bool:
        """Return whether trials are expensive, and only confirm estimates of gate teleportation."""
        return self._saves_trials and not any(
            item.generator.mode == TELEPORTED or item.generator.partition == PHASES
            for item in [*candidates, self.list_trials()[0].candidate]
        )

    def _get_factor(self, candidate: Candidate) -> float:
        """Return the objective of a piloted candidate, divided by its estimate."""
        return self.trials[candidate].objective / (self._estimate_objective(candidate) or 1)

    def _remove_equivalents(self, candidates: list[Candidate]) -> list[Candidate]:
        """Keep the first of those with equal estimates, such as one cut on renamed QPUs."""
        firsts: dict[str, Candidate] = {}
        for candidate in candidates:
            firsts.setdefault(f"{self._estimate_objective(candidate):.9g}", candidate)
        return list(firsts.values())

    def start_candidates(self, generators: list[Generator]) -> list[Candidate]:
        """Return the unrefined candidates, ranked, or none if none can run.

        The first that can run is piloted, which calibrates the estimates. So are those of state
        teleportation, whose estimates count returns that the router may not need.
        """
        candidates = remove_duplicates(
            self._pool.map_items(self.builder.start_candidate, generators)
        )
        candidates = self._sort_by_estimate(candidates)
        while candidates and not self.trials:
            self.run_trials([candidates.pop(0)])
        for trial in self.list_trials():
            candidates = [dataclasses.replace(item, timing=trial.timing) for item in candidates]
        candidates = self._sort_by_estimate(candidates)
        candidates = self._remove_equivalents(candidates)
        teleported = [item for item in candidates if item.generator.mode == TELEPORTED]
        min_count = _MIN_STATE_TRIAL_COUNT if teleported == candidates else 0
        self.run_trials(teleported := teleported[: max(self.max_trial_count // 3, min_count)])
        return [trial.candidate for trial in self.list_trials()] + [
            x for x in candidates if x not in teleported
        ]

    def refine_candidates(self, ranked: list[Candidate], rung: _Rung) -> list[Candidate]:
        """Return the refinements of the first of `ranked`, by their estimates."""
        work = self._work * rung.work_share
        max_size = int(work * self._effort) // (_MIN_WORK_PER_PIN * self._pin_count)
        if max_size < rung.min_size:
            return []
        # Surplus work goes to more candidates. In a final rung, each has at least two replicas.
        size = int(work) // (_REPLICA_WORK_PER_PIN * self._pin_count * (1 + rung.is_final))
        size = min(max(size, rung.size), _MAX_SIZE_FACTOR * rung.size)
        if rung is not _RUNGS[0]:  # Equal starts of different modes refine differently.
            ranked = self._remove_equivalents(ranked)
        survivors = ranked[: min(size, max(max_size, 1))]
        work /= len(survivors)
        replica_count = int(work) // (_REPLICA_WORK_PER_PIN * self._pin_count)
        replica_count = min(max(replica_count, 1), _MAX_REPLICA_COUNT)
        may_mix = not self.builder.problem.needs_sampling
        options, temperatures = self.builder.configuration.plan, rung.temperatures
        has_only_moves = options.partition != "auto" and options.remote_gate == "state"
        if has_only_moves and replica_count == 1 and rung is _RUNGS[-1]:
            # Moves within a phase start at this rung, and need the higher temperature.
            temperatures = (max(temperatures),)

        def refine_candidate(task: tuple[Candidate, int]) -> Candidate:
            candidate, replica = task
            if trial := self.trials.get(candidate):
                candidate = dataclasses.replace(candidate, timing=trial.timing)
            # Annealing does not see which shapes survive a failure, so some keep their own.
            keeps_shape = self.builder.has_failures and replica % 2 == 1
            refinement = Refinement(
                temperature=temperatures[replica % len(temperatures)],
                work=int(work * self._effort / replica_count),
                seed=self._run_index * _MAX_REPLICA_COUNT + replica,
                is_final=rung.is_final,
                keeps_placement=rung is _LAST_RUNG
                or keeps_shape
                or (rung.is_final and replica % 2 == 1),
                mixes_modes=rung.is_final or (may_mix and replica % 2 == 0),
            )
            return self.builder.refine_candidate(candidate, refinement)

        tasks = itertools.product(survivors, range(replica_count))
        return self._sort_by_estimate(self._pool.map_items(refine_candidate, tasks))

    def find_finalists(
        self, start: "Search", unrefined: list[Candidate], others: list[CandidateBuilder]
    ) -> list[Candidate]:
        """Run every rung from the candidates and trials of `start`, and the last for `others`."""
        self.trials, ranked = dict(start.trials), unrefined
        if not self.list_trials()[0].pair_count or not _has_choices(self.builder):
            return ranked[:1]
        needs_sampling, unmixed = self.builder.problem.needs_sampling, ranked
        for rung in _RUNGS:
            survivors = unmixed = _list_best_of_generators(ranked)
            # Unrefined ranks, or those of an unreliable objective, do not show the best mode.
            if ranked is unrefined or needs_sampling:
                survivors = _alternate_modes(survivors)
            if not (refined := self.refine_candidates(survivors, rung)):
                continue
            if not rung.is_final:
                refined = _list_best_of_generators(refined)
            is_static = not rung.is_final and self.builder.problem.has_repetitions
            ranked = self.rank_candidates([*self.trials, *refined], 3, is_static=is_static)

        def run_last_rung(builder: CandidateBuilder) -> Candidate:
            if builder is self.builder:
                refined = self.refine_candidates(ranked, _LAST_RUNG)
                return self.rank_candidates(ranked[:1] + refined, 1, is_static=True)[0]
            best = min(factors, key=lambda item: builder.estimate_objective(item) * factors[item])
            search = Search(builder, self._pool, self._effort, self._run_index)
            return next(iter(search.refine_candidates([best], _LAST_RUNG)), best)

        factors = {
            item: self._get_factor(item)
            for item in _list_best_of_generators(ranked)
            if item in self.trials
        }
        finalists = self._pool.map_items(
            run_last_rung, [self.builder, *others[: self.max_trial_count - 1]]
        )
        if (trials := self.list_trials())[0].candidate.generator.mode == TELEPORTED:
            # The input's order of gates changes how long moves wait, and can reverse these two.
            finalists += [trial.candidate for trial in trials[:2]]
        if self.builder.penalty:
            # The best trial may be just above a limit.
            finalists += [trial.candidate for trial in trials[:_BUDGET_FINALIST_COUNT]]
        if self._saves_trials:
            finalists = [
                dataclasses.replace(item, options=self._inherit_options(item, trials[0]))
                for item in finalists
            ]
        reserves = [trials[0].candidate]
        if self.builder.problem.can_sample:
            # The objective may be wrong about a mode, a partition or a refinement.
            reserves += _alternate_modes(unmixed)[: len(MODES)] if needs_sampling else []
            reserves += _alternate_modes(unrefined)[:2] if needs_sampling else []
            reserves += _alternate_modes(_list_best_of_generators(ranked))[
                : min(_RESERVE_COUNT, self.max_trial_count) * (not needs_sampling)
            ]
        return finalists + [dataclasses.replace(item, is_reserve=True) for item in reserves]

    def _sort_by_estimate(self, candidates: list[Candidate]) -> list[Candidate]:
        estimates = self._pool.map_items(self._estimate_objective, candidates)
        return [candidates[index] for index in np.argsort(estimates, kind="stable")]

    def vary_purification(self) -> list[Candidate]:
        """Choose each link's rounds in the best trial of each generator's `purification_rounds`.

        Return the candidates in which a link has changed.
        """
        leaders = {x.candidate.generator.purification_rounds: x for x in self.list_trials()[::-1]}
        return list(filter(None, self._pool.map_items(self._choose_purification, leaders.values())))

    def _choose_purification(self, trial: Trial) -> Candidate | None:
        """Change the rounds of one group of links at a time, wherever the estimate falls."""
        if not len(used_links := trial.links):
            return None
        candidate = dataclasses.replace(trial.candidate, timing=trial.timing)
        best, estimate = candidate, self._estimate_objective(candidate)
        group_count = min(len(used_links), math.ceil(_LINK_GROUP_COUNT * self._effort))
        groups = np.array_split(used_links, group_count)
        for links, rounds in itertools.product(groups, PURIFICATION_ROUNDS):
            rows = np.vstack(
                [np.insert(links, 2, rounds, axis=1), best.purification], dtype=np.int32
            )
            rows = rows[np.unique(rows[:, 0] << 16 | rows[:, 1], return_index=True)[1]]
            changed = dataclasses.replace(best, purification=rows[rows[:, 2] > 0])
            if (value := self.builder.estimate_objective(changed)) < estimate:
                best, estimate = changed, value
        return None if best is candidate else best


def _list_best_of_generators(ranked: list[Candidate]) -> list[Candidate]:
    best: dict[Generator, Candidate] = {}
    return [item for item in ranked if best.setdefault(item.generator, item) is item]


def _alternate_modes(ranked: list[Candidate]) -> list[Candidate]:
    """Return the best candidate of each mode, then the second best of each, and so on."""
    modes = [candidate.generator.mode for candidate in ranked]
    order = sorted(range(len(ranked)), key=lambda index: modes[:index].count(modes[index]))
    return [ranked[index] for index in order]


def remove_duplicates(candidates: list[Candidate]) -> list[Candidate]:
    """Return the first of the candidates with each digest."""
    distinct: dict[bytes, Candidate] = {}
    for candidate in candidates:
        distinct.setdefault(candidate.compute_digest(), candidate)
    return list(distinct.values())


def _has_choices(builder: CandidateBuilder) -> bool:
    """With fixed options only the copied operand is open, and unbiased pairs make both alike."""
    options, (x, z, _) = builder.configuration.plan, builder.hardware.link_table["pair_errors"].T
    is_biased = bool(builder.configuration.link.purification_rounds or (x != z).any())
    is_fixed = options.partition != "auto" and list_modes(options) in ((UNSHARED,), (SHARED,))
    return is_biased or not is_fixed


def split_effort(effort: float) -> list[float]:
    """Return the effort of each independent run. Above 1, the first is still that of effort 1."""
    count = math.ceil(math.sqrt(max(effort - 1, 0)))
    return [min(effort, 1)] + [(effort - 1) / count for _ in range(count)]


def search_candidates(
    builders: list[CandidateBuilder], pool: ThreadPool
) -> tuple[list[Candidate], dict[Generator, str]]:
    """Return the finalists for `builders` of similar configurations, and the first one's refusals.

    The first gets the whole search, and the others only the last rung.
    """
    builder, *others = builders
    generators, efforts = (
        list_generators(builder.configuration),
        split_effort(builder.configuration.plan.effort),
    )
    builder.prepare_generators(generators, pool)
    generators += builder.placer.list_balanced_generators(generators)
    starts = {item.purification_rounds: Search(builder, pool) for item in generators}

    def start_candidates(rounds: int | None) -> list[Candidate]:
        return starts[rounds].start_candidates(
            [x for x in generators if x.purification_rounds == rounds]
        )

    def find_finalists(task: tuple[int, int | None]) -> list[Candidate]:
        run_index, rounds = task
        search = Search(builder, pool, efforts[run_index], run_index)
        return search.find_finalists(starts[rounds], unrefined[rounds], others)

    unrefined = dict(zip(starts, pool.map_items(start_candidates, starts), strict=True))
    # Purification changes which cut is best. More rounds get runs only if they start better.
    values = list(filter(unrefined.get, starts))
    ranked = sorted(values, key=lambda x: starts[x].list_trials()[0].rank)
    tasks = itertools.product(range(len(efforts)), dict.fromkeys(values[:1] + ranked[:1]))
    runs = pool.map_items(find_finalists, tasks)
    refusals = {key: text for start in starts.values() for key, text in start.refusals.items()}
    finalists = sorted(itertools.chain(*runs), key=lambda item: item.is_reserve)
    return remove_duplicates(finalists), refusals
