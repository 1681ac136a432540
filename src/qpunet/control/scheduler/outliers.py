"""Chooses the results of a window that would move a rate most if they were wrong."""

import math
from collections.abc import Mapping
from dataclasses import dataclass

from qpunet.control.scheduler.protocol import ResultCounts

_MAX_DEVIANCE = 10.83
"""A correct batch exceeds it with a probability of about 0.001, by the chi-squared distribution."""


def _compute_deviance(count: float, shot_count: float, total: float, total_shots: float) -> float:
    """Return the G statistic for `count` of `shot_count` shots having the rate of all others.

    `total` of `total_shots` includes them. It is infinite for a count that exceeds its shots.
    """
    rate, other_count, other_shots = total / total_shots, total - count, total_shots - shot_count
    if count > shot_count or other_count > other_shots:
        return math.inf
    cells = (
        (count, shot_count * rate),
        (shot_count - count, shot_count * (1 - rate)),
        (other_count, other_shots * rate),
        (other_shots - other_count, other_shots * (1 - rate)),
    )
    return 2 * sum(observed * math.log(observed / mean) for observed, mean in cells if observed)


@dataclass(frozen=True, slots=True)
class ResultHistory:
    """Sums over the released batches of one work, and the largest rate of its audited runs."""

    shot_count: int = 0
    errors: int = 0
    discards: int = 0
    max_rate: float = 0.0

    def add_counts(self, counts: Mapping[int, ResultCounts]) -> "ResultHistory":
        """Return the history with the results `counts`."""
        values = counts.values()
        return ResultHistory(
            self.shot_count + sum(x.shot_count for x in values),
            self.errors + sum(x.errors for x in values),
            self.discards + sum(x.discards for x in values),
            max([self.max_rate, *(x.rate for x in values)]),
        )

    def list_outliers(self, counts: Mapping[int, ResultCounts]) -> list[int]:
        """Return the indices of a run with a new largest rate, and of improbable batches."""
        sums = self.add_counts(counts)
        if sums.max_rate > self.max_rate:
            return [max(counts, key=lambda index: counts[index].rate)]
        outliers = {
            x
            for x in set(counts.values())
            for count, total in ((x.errors, sums.errors), (x.discards, sums.discards))
            if total
            and _compute_deviance(count, x.shot_count, total, sums.shot_count) > _MAX_DEVIANCE
        }
        return [index for index, x in counts.items() if x in outliers]
