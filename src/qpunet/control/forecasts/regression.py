"""Learns by what factor measurements differ from a rough prior."""

import math
from collections.abc import Hashable, Mapping

import numpy as np
import scipy.sparse
import scipy.sparse.linalg
from cachetools import LRUCache

from qpunet.spec.plans import ConfigurationKey

Features = Mapping[Hashable, float]
"""Each is scaled by the standard deviation that its weight has before any measurement."""

_NOISE = 0.2
"""The standard deviation of the logarithm of a measurement."""

_MAX_SWEEP_COUNT, _MAX_MEASUREMENT_COUNT = 64, 16
"""Measurements are kept by sweep, so that one of many small configurations displaces no other."""


class RidgeRegression:
    """A linear model of the logarithm of a positive quantity, from its latest measurements."""

    def __init__(self) -> None:
        self._measurements = LRUCache[str, LRUCache[int, tuple[Features, float]]](_MAX_SWEEP_COUNT)
        self._weights: dict[Hashable, float] = {}
        self._is_stale = False

    def add_measurement(self, key: ConfigurationKey, features: Features, ratio: float) -> None:
        """Record that the configuration `key` has `ratio` times its prior value."""
        rows = self._measurements.setdefault(key.sweep_id, LRUCache(_MAX_MEASUREMENT_COUNT))
        rows[key.configuration_index] = features, math.log(max(ratio, 1e-9))
        self._is_stale = True

    def fit(self) -> None:
        """Make `predict_ratio` reflect the measurements."""
        if not self._is_stale:
            return
        rows = [row for sweep in self._measurements.values() for row in sweep.values()]
        columns: dict[Hashable, int] = {}
        indices = [columns.setdefault(name, len(columns)) for row, _ in rows for name in row]
        values = [value for row, _ in rows for value in row.values()]
        offsets = np.cumsum([0, *(len(row) for row, _ in rows)])
        matrix = scipy.sparse.csr_array((values, indices, offsets))
        targets = np.array([target for _, target in rows])
        weights = scipy.sparse.linalg.lsqr(matrix, targets, _NOISE, atol=1e-4, iter_lim=150)[0]
        self._weights, self._is_stale = dict(zip(columns, weights.tolist(), strict=True)), False

    def predict_ratio(self, features: Features) -> float:
        """Return the most likely factor on the prior value."""
        exponent = sum([self._weights.get(name, 0.0) * value for name, value in features.items()])
        return math.exp(min(max(exponent, -50.0), 50.0))
