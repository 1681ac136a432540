"""One run of an estimate: splitting and planted paths, each counting its own share of failures."""

import math
from pathlib import Path

import numpy as np
import xxhash

from qpunet.arrays import Array, map_arrays
from qpunet.estimation.path_graph import PathGraph
from qpunet.estimation.planting import PathPlanter
from qpunet.estimation.sampler import Sampler
from qpunet.estimation.settings import RunSettings
from qpunet.estimation.splitting import sample_failures
from qpunet.spec.estimates import ESTIMATOR_VERSION, RunResult

ESTIMATION_FILE = "estimation.bin"
_KEPT_SHOT_COUNT = 256


class Estimator:
    """Executes the runs of one configuration. Each thread needs its own instance."""

    def __init__(self, directory: Path) -> None:
        """Map `estimation.bin` and `decoder.bin` in `directory`."""
        arrays = map_arrays(directory / ESTIMATION_FILE)
        self.sampler = Sampler(arrays, map_arrays(directory / "decoder.bin"))
        self.settings = RunSettings._make(arrays[name].item() for name in RunSettings._fields)
        graph = PathGraph._make(arrays[name] for name in PathGraph._fields)
        self._planter = PathPlanter(self.sampler.model, graph)

    def execute_run(self, stream_key: int, run_index: int) -> RunResult:
        """Return an unbiased estimate that depends only on the two files and the arguments."""
        sampler = self.sampler
        name = f"estimate {ESTIMATOR_VERSION} {run_index}"
        sampler.restart(xxhash.xxh3_64_intdigest(name.encode(), stream_key))
        population = sample_failures(sampler, self.settings)
        split_terms, path_terms = population.weights, np.zeros(0)
        if self._planter.has_paths:
            halves = [self._sample_path_weights() for _ in range(2)]
            # Each half's limit comes from the other, since its own would bias it.
            limits = np.array([[math.fsum(half) / 2] for half in reversed(halves)])
            path_terms = np.minimum(halves, limits).ravel() / (2 * self.settings.planted_count)
            weights = self._planter.compute_weights(population.noise, population.shots)
            shares = np.minimum(limits / np.maximum(weights, 1e-300), 1)
            split_terms = split_terms * (1 - (shares[0] + shares[1]) / 2)
        factor = 1.0
        if sampler.has_postselection or sampler.has_discards:
            factor = self._estimate_shots_per_kept_shot()
        terms = factor * np.append(split_terms, path_terms)
        return RunResult(
            math.fsum(terms),
            factor * math.fsum(path_terms),
            math.fsum(terms * terms),
            sampler.decode_count,
        )

    def _sample_path_weights(self) -> Array:
        """Return the weights of new planted shots, with 0 for those that do not fail."""
        sampler, count = self.sampler, self.settings.planted_count
        sampler.replace_timelines()
        noise = sampler.build_noise(1.0)
        shots = self._planter.draw_shots(
            sampler.generator, noise, sampler.draw_timeline_indices(count)
        )
        failures, weights = np.flatnonzero(sampler.find_failures(shots)), np.zeros(count)
        weights[failures] = self._planter.compute_weights(noise, shots.select(failures))
        return weights

    def _estimate_shots_per_kept_shot(self) -> float:
        noise = self.sampler.build_noise(1.0)
        shot_count, missing_count = 0, _KEPT_SHOT_COUNT
        while missing_count:
            shot_count += missing_count
            is_kept, _ = self.sampler.classify_shots(self.sampler.draw_shots(noise, missing_count))
            missing_count -= int(is_kept.sum())
        return shot_count / _KEPT_SHOT_COUNT
