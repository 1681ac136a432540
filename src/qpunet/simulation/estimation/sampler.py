"""Draws a configuration's shots at any noise scale, and tests them with its own decoder."""

import copy
from typing import NamedTuple

import numpy as np

from qpunet.simulation.decoding.cost import estimate_decoder_cost
from qpunet.simulation.decoding.decoders import load_decoder
from qpunet.simulation.estimation.chains import ChainPlanter
from qpunet.simulation.estimation.fault_model import FaultModel
from qpunet.simulation.estimation.path_graph import PathGraph
from qpunet.simulation.estimation.planting import PathPlanter
from qpunet.simulation.estimation.random_numbers import create_generator, draw_integers
from qpunet.simulation.estimation.shots import (
    FaultShots,
    Noise,
    build_hop_table,
    build_noise,
    compute_rows,
    draw_shots,
)
from qpunet.simulation.estimation.single_moves import PerturbedMatcher
from qpunet.simulation.estimation.timelines import (
    NO_RESTRICTION,
    Restriction,
    Timelines,
    TimelineSampler,
)
from qpunet.support.arrays import Array, ArrayBundle
from qpunet.support.errors import RefusalError

_TIMELINE_WORK = 1 << 23
_MIN_TIMELINE_COUNT, _MAX_TIMELINE_COUNT = 32, 4096
_WORK_LIMIT_S = 3600
"""For a run or a pilot, in CPU seconds that follow from counts, so that all machines agree."""
_FAILING_SHOT_FACTOR = 4
"""Iterative decoders stop early on ordinary shots, and not on these."""
_PLUGIN_SHOT_S = 1e-3
"""A plug-in's speed is unknown. This figure gives it the smallest runs, and rarely a refusal."""
DECODE_S_PER_FAULT, SINGLE_MOVES_S_PER_FAULT = 4e-7, 1.5e-5
"""CPU seconds for each fault of a shot, beside `estimate_decoder_cost`."""

Planter = PathPlanter | ChainPlanter


class PlantedFailures(NamedTuple):
    """Failing shots, the timelines that they refer to, and their weights."""

    timelines: Timelines
    shots: FaultShots
    weights: Array


class Sampler:
    """The state that the parts of a run share.

    Attributes:
        generator: the only source of random numbers.
        timelines: independent timelines, of which each new shot gets a random one.
        restriction: applies to all noise that `build_noise` returns.
        single_fault_outcomes: by fault, 1 if it fails alone, 0 if not and -1 until a pilot tests
            it. Restricted samplers share the array.
        decode_count: the shots decoded since `restart`.
        matcher: that of the latest splitting, if any. Later moves reuse the searches in its cache.
    """

    def __init__(self, arrays: ArrayBundle, decoder_model: ArrayBundle) -> None:
        """Load the arrays of `estimation.bin` and `decoder.bin`. Call `restart` next."""
        self._load_model(arrays)
        self.decoder_model, self.timeline_sampler = decoder_model, TimelineSampler(arrays)
        self._predict = load_decoder(decoder_model, self.model.observable_count)
        self.restriction = NO_RESTRICTION
        self.matcher: PerturbedMatcher | None = None
        self.single_fault_outcomes = np.full(len(self.model.intensities), -1, np.int8)
        self._work_ns = np.zeros(1, np.int64)  # Restricted samplers share it.

    def _load_model(self, arrays: ArrayBundle) -> None:
        self.model = FaultModel.from_arrays(arrays)
        graph = PathGraph._make(arrays[name] for name in PathGraph._fields)
        self._hops = build_hop_table(self.model)
        self._node_words = -(-self.model.node_count // 64)
        self.has_postselection = 64 * self._node_words < self.model.observable_start
        self.planter = PathPlanter(self.model, graph, has_postselection=self.has_postselection)

    def restrict_faults(self, fault_mask: Array) -> "Sampler":
        """Return a sampler with the same generator, whose shots have only these faults."""
        restricted = copy.copy(self)
        restricted.restriction = self.restriction._replace(fault_mask=fault_mask)
        restricted.has_discards = False
        return restricted

    def restrict_timelines(
        self, timelines: Timelines, test_index: int, arrays: ArrayBundle
    ) -> "Sampler":
        """Return a sampler with the same generator, whose `timelines` stay late in one test.

        Args:
            arrays: the `FaultModel` and `PathGraph` for the mean intensities of such timelines.
        """
        restricted = copy.copy(self)
        restricted.restriction, restricted.timelines = Restriction(None, test_index), timelines
        restricted.decode_count = 0
        restricted._load_model(arrays)
        return restricted

    def restart(self, key: int) -> None:
        """Make everything that follows a function of `key`, and start its limit on work."""
        self.generator, self.decode_count, self.has_discards = create_generator(key), 0, False
        self._start_ns = self._get_work_ns()
        self.replace_timelines()

    def _get_work_ns(self) -> int:
        return int(self._work_ns[0]) + self.timeline_sampler.operation_count

    def add_work(self, seconds: float) -> None:
        """Count the predicted CPU `seconds` of the next step, and refuse it beyond the limit."""
        self._work_ns += int(1e9 * seconds)
        if self._get_work_ns() - self._start_ns > 1e9 * _WORK_LIMIT_S:
            raise RefusalError(
                f"a run or its preparation exceeded the limit of {_WORK_LIMIT_S:,} s of predicted "
                "CPU time; use a smaller circuit or a faster decoder"
            )

    def predict_decoder_seconds(self, defect_count: Array) -> float:
        """Return the time for a shot that fails, or nearly does. `defect_count` has shape (1,)."""
        cost = estimate_decoder_cost({**self.decoder_model, "defect_count": defect_count})
        if cost.is_upper_bound:
            return _PLUGIN_SHOT_S
        return cost.shot_s * (1 if cost.is_matcher else _FAILING_SHOT_FACTOR)

    def replace_timelines(self) -> None:
        """Make later shots independent of the timelines of earlier ones, unless they are late."""
        if self.restriction.test_index is not None:
            return
        size = self.timeline_sampler.size
        count = (
            min(max(_TIMELINE_WORK // size, _MIN_TIMELINE_COUNT), _MAX_TIMELINE_COUNT)
            if size
            else 1
        )
        self.timelines = self.timeline_sampler.draw_timelines(self.generator, count)

    def build_noise(self, scale: float, timelines: Timelines | None = None) -> Noise:
        intensities = self.restriction.get_intensities(timelines or self.timelines)
        self.add_work(1e-9 * intensities.size)
        return build_noise(self.model, self._hops, intensities, scale)

    def draw_timeline_indices(self, count: int) -> Array:
        return draw_integers(self.generator, count, len(self.timelines.intensities))

    def draw_shots(self, noise: Noise, count: int) -> FaultShots:
        return draw_shots(self.generator, noise, self.draw_timeline_indices(count))

    def sample_planted_failures(self, planter: Planter, count: int) -> PlantedFailures:
        """Return the failing ones of `count` shots from `planter`, except for late ones."""
        noise = self.build_noise(1.0)
        shots = planter.draw_shots(self.generator, noise, self.draw_timeline_indices(count))
        is_late = self.find_late_shots(self.timelines, shots)
        failures = shots.select(np.flatnonzero(self.find_failures(shots) & ~is_late))
        return PlantedFailures(self.timelines, failures, planter.compute_weights(noise, failures))

    def find_late_shots(self, timelines: Timelines, shots: FaultShots) -> Array:
        """Return whether each shot belongs to a late stratum that precedes this sampler's."""
        is_late = self.timeline_sampler.find_late(timelines)[:, : self.restriction.test_index]
        return np.asarray(is_late[shots.timelines].any(axis=1))

    def classify_shots(self, shots: FaultShots) -> tuple[Array, Array]:
        """Return whether each shot is kept, and whether it is kept and mispredicted."""
        self.add_work(DECODE_S_PER_FAULT * (len(shots.faults.elements) + shots.shot_count))
        rows = compute_rows(self.model, shots.faults)
        node_words, observable_word = self._node_words, self.model.observable_start // 64
        mispredictions = rows[:, observable_word:]
        is_kept: Array = np.count_nonzero(rows[:, node_words:observable_word], axis=1) == 0
        if self._predict is not None and len(kept := np.flatnonzero(is_kept)):
            syndromes = rows[kept, :node_words]
            defect_count = np.bitwise_count(syndromes).sum(keepdims=True)[0] / len(kept)
            self.add_work(len(kept) * self.predict_decoder_seconds(defect_count))
            predictions = self._predict(syndromes)
            flip_words = mispredictions.shape[1]
            mispredictions[kept] ^= predictions[:, :flip_words]
            is_kept[kept] = ~predictions[:, flip_words:].any(axis=1)
            self.decode_count += len(kept)
        self.has_discards |= not is_kept.all()
        return is_kept, is_kept & mispredictions.any(axis=1)

    def find_failures(self, shots: FaultShots) -> Array:
        """Return whether each shot is kept and mispredicted."""
        return self.classify_shots(shots)[1]
