"""Gives a code that raised noise hides beside a larger one its own splitting.

A *distance class* is the set of faults that lie on logical paths of at most some length. A failing
shot belongs to the first class whose faults fail it by themselves, or else to the whole model. The
parts are disjoint, so their rates add without bias, whichever classes the pilot chose.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from qpunet.arrays import Array, ArrayBundle
from qpunet.estimation.path_graph import measure_fault_distances
from qpunet.estimation.sampler import Sampler
from qpunet.estimation.settings import RunSettings, choose_settings
from qpunet.estimation.splitting import Population, sample_failures

_MIN_DISTANCE = 13
"""Planted paths count most of the rate of a smaller code."""
_MAX_CHECKED_DISTANCE = 36
"""Up to here, moves from planted paths check splitting. Only a gap then separates two classes."""
_MIN_GAP = 3
_DISTANCE_RATIO = 1.25
"""The rates of codes whose distances are within this ratio grow about alike with the noise."""


class DistanceClass(NamedTuple):
    """The faults with a distance up to `max_distance`, and the sizes of their splitting."""

    max_distance: int
    settings: RunSettings


def choose_distance_classes(sampler: Sampler, settings: RunSettings) -> dict[str, Array]:
    """Return the arrays for `ClassSplitter`. A class counts if it first fails at higher noise."""
    distances, classes = measure_fault_distances(sampler.model), list[DistanceClass]()
    for max_distance in reversed([*_list_class_bounds(np.unique(distances).tolist())]):
        candidate = choose_settings(sampler.restrict_faults(distances <= max_distance))
        if candidate.start_scale * candidate.level_factor > settings.start_scale:
            classes.insert(0, DistanceClass(max_distance, settings := candidate))
    return {
        "fault_distances": distances if classes else distances[:0],
        "distance_classes": np.frombuffer(msgspec.json.encode(classes), np.uint8),
    }


def _list_class_bounds(distances: Sequence[int]) -> Iterator[int]:
    """Yield each of the ascending `distances` after which a larger code begins."""
    first = previous = 0
    for distance in (distance for distance in distances if distance >= _MIN_DISTANCE):
        first = first or distance
        is_separate = distance > _MAX_CHECKED_DISTANCE or distance >= previous + _MIN_GAP
        if is_separate and distance > _DISTANCE_RATIO * first:
            yield previous
            first = distance
        previous = distance


class ClassSplitter:
    """Runs splitting for each distance class, and for the whole model."""

    def __init__(self, sampler: Sampler, settings: RunSettings, arrays: ArrayBundle) -> None:
        encoded, distances = arrays["distance_classes"].tobytes(), arrays["fault_distances"]
        self._sampler = sampler
        self._parts = [
            (sampler.restrict_faults(distances <= item.max_distance), item.settings)
            for item in msgspec.json.decode(encoded, type=list[DistanceClass])
        ] + [(sampler, settings)]

    def sample_populations(self) -> Iterator[Population]:
        """Yield failing shots at scale 1, whose weights together estimate the failure rate."""
        whole = self._sampler
        for index, (sampler, settings) in enumerate(self._parts):
            sampler.generator, sampler.timelines = whole.generator, whole.timelines
            noise, shots, weights = sample_failures(sampler, settings)
            if sampler is not whole:
                weights = weights * whole.find_failures(shots)
            for earlier, _ in self._parts[:index]:
                weights = weights * ~earlier.find_failures(shots)
            yield Population(noise, shots, weights)
