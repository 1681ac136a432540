"""One run of an estimate: splitting, planted paths and listed chains share the failures."""

import itertools
import math
from pathlib import Path

import numpy as np
import xxhash

from qpunet.simulation.estimation.chains import ChainList, ChainPlanter
from qpunet.simulation.estimation.hidden_modes import ModeSplitter
from qpunet.simulation.estimation.late_timelines import sample_late_timelines
from qpunet.simulation.estimation.return_times import (
    CHECK_RATIO,
    ChainRates,
    compute_added_fractions,
    estimate_added_rates,
    estimate_chain_rates,
)
from qpunet.simulation.estimation.sampler import PlantedFailures, Sampler
from qpunet.simulation.estimation.settings import RunSettings
from qpunet.simulation.estimation.shots import FaultShots, Noise
from qpunet.simulation.estimation.strata import list_late_strata
from qpunet.simulation.estimation.stretched_waits import LatenessRule, LevelKind
from qpunet.spec.estimates import RunResult
from qpunet.support.arrays import Array, ArrayBundle, map_arrays

ESTIMATION_FILE = "estimation.bin"
_STREAM_VERSION = 4
"""Part of each run's seed. A new estimator keeps it, so the runs that it does not affect stay."""
_KEPT_SHOT_COUNT = 256
_CHAIN_DEVIATION = 0.15
"""Listed chains can give nearly equal runs and still lack a tenth of their mode. This least
deviation of a run keeps the interval of 12 runs that wide."""


class Estimator:
    """Executes the runs of one configuration. Each thread needs its own instance."""

    def __init__(self, directory: Path) -> None:
        """Map `estimation.bin` and `decoder.bin` in `directory`."""
        self._arrays = arrays = map_arrays(directory / ESTIMATION_FILE)
        self.sampler = Sampler(arrays, map_arrays(directory / "decoder.bin"))
        self.settings, self._late_strata = _read_settings(arrays), list_late_strata(arrays)
        self.sampler.timeline_sampler.tests[:] = [
            self.sampler.timeline_sampler.build_test(
                LatenessRule(late["thresholds"], late["scores"]),
                late["levels"].tolist(),
                LevelKind(int(late["level_kind"])),
            )
            for late in self._late_strata
        ]
        for test, late in zip(self.sampler.timeline_sampler.tests, self._late_strata, strict=True):
            test.needs_large_population = bool(late["needs_large_population"])
            if "condition_index" in late:
                test.condition = self.sampler.timeline_sampler.tests[int(late["condition_index"])]

    def execute_run(self, stream_key: int, run_index: int) -> RunResult:
        """Return an unbiased estimate that depends only on the two files and the arguments."""
        sampler, name = self.sampler, f"estimate {_STREAM_VERSION} {run_index}"
        sampler.restart(xxhash.xxh3_64_intdigest(name.encode(), stream_key))
        parts: list[tuple[float, RunResult]] = []
        for index, arrays in enumerate(self._late_strata):
            if result := sample_late_timelines(sampler, index, is_minor=bool(arrays["is_minor"])):
                late = sampler.restrict_timelines(result[0], index, arrays)
                stratum = _Stratum(late, _read_settings(arrays), arrays)
                parts.append((result[1], stratum.estimate_rates()))
                sampler.has_discards |= late.has_discards
        parts.append((1.0, _Stratum(sampler, self.settings, self._arrays).estimate_rates()))
        if sampler.has_postselection or sampler.has_discards:
            factor = self._estimate_shots_per_kept_shot()
            parts = [(factor * weight, part) for weight, part in parts]
        gains = ([weight * gain for gain in part.path_missed_rates] for weight, part in parts)
        return RunResult(
            rate=math.fsum(weight * part.rate for weight, part in parts),
            path_rate=math.fsum(weight * part.path_rate for weight, part in parts),
            variance=math.fsum(weight * weight * part.variance for weight, part in parts),
            decode_count=sum(part.decode_count for _, part in parts),
            missed_rate=math.fsum(weight * part.missed_rate for weight, part in parts),
            single_fault_rate=self.settings.single_fault_rate,
            late_rate=math.fsum(weight * part.late_rate for weight, part in parts),
            path_missed_rates=tuple(map(math.fsum, itertools.zip_longest(*gains, fillvalue=0.0))),
        )

    def _estimate_shots_per_kept_shot(self) -> float:
        noise = self.sampler.build_noise(1.0)
        shot_count, missing_count = 0, _KEPT_SHOT_COUNT
        while missing_count:
            shot_count += missing_count
            is_kept, _ = self.sampler.classify_shots(self.sampler.draw_shots(noise, missing_count))
            missing_count -= int(is_kept.sum())
        return shot_count / _KEPT_SHOT_COUNT


def _read_settings(arrays: ArrayBundle) -> RunSettings:
    return RunSettings._make(arrays[name].item() for name in RunSettings._fields)


class _Stratum:
    """The part of one run that belongs to the timelines of `sampler`."""

    def __init__(self, sampler: Sampler, settings: RunSettings, arrays: ArrayBundle) -> None:
        self.sampler, self.settings = sampler, settings
        chains = ChainList._make(arrays[name] for name in ChainList._fields)
        self._chain_planter = ChainPlanter(sampler.model, chains)
        self._splitter = ModeSplitter(sampler, arrays)

    def estimate_rates(self) -> RunResult:
        """Return rates relative to all shots with such timelines, including discarded ones."""
        sampler, settings = self.sampler, self.settings
        populations = [*self._splitter.sample_populations(settings)]
        chains = ChainRates()
        if settings.chain_count:
            sampler.replace_timelines()
            chains = estimate_chain_rates(sampler, settings, self._chain_planter)
        # The second row of terms belongs to the noisier estimate, with a higher chain limit.
        split_terms = np.hstack(
            [part.weights * self._compute_unlisted_shares(*part[:2]) for part in populations]
        )
        path_terms, gains = np.zeros((2, 0)), np.zeros(0)
        if settings.planted_count:
            weights = np.hstack(
                [sampler.planter.compute_weights(*part[:2]) for part in populations]
            )
            limit = settings.weight_limit
            sampler.replace_timelines()
            planted = sampler.sample_planted_failures(sampler.planter, settings.planted_count)
            path_rates = np.minimum(planted.weights, limit) / settings.planted_count
            path_terms = path_rates * self._compute_planted_shares(planted)
            added_terms = split_terms[0] * compute_added_fractions(weights, limit)
            split_terms *= 1 - limit / np.maximum(weights, limit)
            if settings.start_scale > 1:
                gains = estimate_added_rates(
                    sampler,
                    settings,
                    planted,
                    math.fsum([*path_terms[0], *split_terms[0], chains.rate]),
                    lambda *arguments: self._compute_unlisted_shares(*arguments)[0],
                ) - [*map(math.fsum, added_terms)]
        sampler.matcher = None  # Its cache has up to 150 MB.
        terms, checked_terms = np.hstack((path_terms, split_terms))
        missed_rate = chains.checked_rate - chains.rate + math.fsum(checked_terms - terms)
        return RunResult(
            rate=math.fsum(terms) + chains.rate,
            path_rate=math.fsum(path_terms[0]) + chains.rate,
            variance=math.fsum(np.square(np.append(terms, _CHAIN_DEVIATION * chains.rate))),
            decode_count=sampler.decode_count,
            missed_rate=missed_rate,
            late_rate=chains.late_rate,
            path_missed_rates=tuple(gains.tolist()),
        )

    def _compute_unlisted_shares(self, noise: Noise, shots: FaultShots) -> Array:
        """Return what listed chains leave of each shot, for both limits: shape (2, shot_count)."""
        weights, limit = (
            self._chain_planter.compute_weights(noise, shots),
            self.settings.chain_limit,
        )
        shares: Array = 1 - np.minimum([[limit], [CHECK_RATIO * limit]] / weights, 1)
        return shares

    def _compute_planted_shares(self, planted: PlantedFailures) -> Array:
        if not self.settings.chain_count:
            return np.ones((2, 1))
        noise = self.sampler.build_noise(1.0, planted.timelines)
        return self._compute_unlisted_shares(noise, planted.shots)
