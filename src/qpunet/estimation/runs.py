"""One run of an estimate: splitting and planted paths, each counting its own share of failures."""

import math
from pathlib import Path

import numpy as np
import xxhash

from qpunet.arrays import map_arrays
from qpunet.estimation.sampler import Sampler
from qpunet.estimation.settings import RunSettings
from qpunet.estimation.splitting import sample_failures
from qpunet.estimation.weight_bands import (
    BAND_RANGE,
    PlantedFailures,
    compute_band_fractions,
    estimate_band_rate,
)
from qpunet.spec.estimates import ESTIMATOR_VERSION, RunResult

ESTIMATION_FILE = "estimation.bin"
_KEPT_SHOT_COUNT = 256
_MIN_CHECKED_SHARE = 0.04
"""Bands are skipped if both methods find that planting has less than this share of the rate."""


class Estimator:
    """Executes the runs of one configuration. Each thread needs its own instance."""

    def __init__(self, directory: Path) -> None:
        """Map `estimation.bin` and `decoder.bin` in `directory`."""
        arrays = map_arrays(directory / ESTIMATION_FILE)
        self.sampler = Sampler(arrays, map_arrays(directory / "decoder.bin"))
        self.settings = RunSettings._make(arrays[name].item() for name in RunSettings._fields)

    def execute_run(self, stream_key: int, run_index: int) -> RunResult:
        """Return an unbiased estimate that depends only on the two files and the arguments."""
        sampler, settings = self.sampler, self.settings
        name = f"estimate {ESTIMATOR_VERSION} {run_index}"
        sampler.restart(xxhash.xxh3_64_intdigest(name.encode(), stream_key))
        noise, shots, split_terms = sample_failures(sampler, settings)
        path_terms, missed_rate = np.zeros(0), 0.0
        if settings.planted_count:
            weights, limit = sampler.planter.compute_weights(noise, shots), settings.weight_limit
            sampler.replace_timelines()
            planted = PlantedFailures(
                sampler.timelines, *sampler.sample_planted_failures(settings.planted_count)
            )
            path_terms = np.minimum(planted.weights, limit) / settings.planted_count
            fractions = compute_band_fractions(weights, 0.0, limit)
            shares = math.fsum(path_terms), math.fsum(split_terms * fractions)
            if max(shares) > _MIN_CHECKED_SHARE * math.fsum(split_terms):
                band_terms = split_terms * compute_band_fractions(
                    weights, limit, BAND_RANGE * limit
                )
                missed_rate = estimate_band_rate(sampler, settings, planted) - math.fsum(band_terms)
            split_terms = split_terms * (1 - fractions)
        factor = 1.0
        if sampler.has_postselection or sampler.has_discards:
            factor = self._estimate_shots_per_kept_shot()
        path_rate = math.fsum(path_terms)
        return RunResult(
            rate=factor * (math.fsum(split_terms) + path_rate),
            path_rate=factor * path_rate,
            variance=math.fsum(np.square(factor * np.append(split_terms, path_terms))),
            decode_count=sampler.decode_count,
            missed_rate=factor * missed_rate,
        )

    def _estimate_shots_per_kept_shot(self) -> float:
        noise = self.sampler.build_noise(1.0)
        shot_count, missing_count = 0, _KEPT_SHOT_COUNT
        while missing_count:
            shot_count += missing_count
            is_kept, _ = self.sampler.classify_shots(self.sampler.draw_shots(noise, missing_count))
            missing_count -= int(is_kept.sum())
        return shot_count / _KEPT_SHOT_COUNT
