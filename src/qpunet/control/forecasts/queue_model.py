"""The fair-share queue as a fluid: users with work get equal parts of the cluster's CPU time."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from qpunet.control.scheduler.user_queue import MAX_SIZE_RATIO

COMMIT_LATENCY_S = 0.3

_Array = NDArray[np.float64]
_LOG_SIZE_RANGE = 200.0


class UserBacklog(NamedTuple):
    """One user's sweeps, in their order. See `qpunet.control.scheduler.user_queue`.

    Attributes:
        virtual_time: the user's, in CPU seconds.
        sizes: of `SweepQueue.estimate_size_seconds`. A far smaller sweep runs beside an earlier.
        is_urgent: whether a sweep ends while it has the priority of a new one.
        cpu_seconds, latency_seconds: the remaining `Cost`.
    """

    virtual_time: float
    priorities: _Array
    sizes: _Array
    is_urgent: NDArray[np.bool_]
    cpu_seconds: _Array
    latency_seconds: _Array


def _compute_service(backlog: UserBacklog) -> tuple[_Array, _Array]:
    """Return the CPU time that the user will have had at each sweep's start and at its finish."""
    indices = np.arange(len(backlog.sizes))
    levels = np.unique(-backlog.priorities, return_inverse=True)[1]
    keys = np.log(np.maximum(backlog.sizes, 1e-9)) + _LOG_SIZE_RANGE * levels
    first_larger = np.searchsorted(np.maximum.accumulate(keys), keys - math.log(MAX_SIZE_RATIO))
    turns = np.minimum(first_larger, indices)
    order = np.lexsort(
        (keys, turns)
    )  # The sweep whose turn it is comes last, as it is the largest.
    finishes = np.empty(len(order))
    finishes[order] = np.cumsum(backlog.cpu_seconds[order])
    starts = finishes - backlog.cpu_seconds
    turn_starts = starts[order][np.searchsorted(turns[order], turns)]
    shared_starts, shared_finishes = (
        np.minimum(2 * times - turn_starts, times + backlog.cpu_seconds[turns])
        for times in (starts, finishes)
    )
    is_own_turn = turns == indices
    return (
        np.where(is_own_turn, turn_starts, shared_starts),
        np.where(is_own_turn, finishes, shared_finishes),
    )


def predict_times(backlogs: Sequence[UserBacklog], core_count: float) -> tuple[_Array, _Array]:
    """Return the seconds until each sweep of each of `backlogs` starts, and until it finishes.

    The user with the lowest virtual time is served, so all virtual times rise together.
    """
    firsts = np.array([backlog.virtual_time for backlog in backlogs])
    lasts = firsts + [backlog.cpu_seconds.sum() for backlog in backlogs]
    virtual_times = np.sort(np.concatenate([firsts, lasts]))
    begun_counts, ended_counts = (
        np.searchsorted(np.sort(times), virtual_times[:-1], "right") for times in (firsts, lasts)
    )
    wall_times = np.cumsum(
        [0, *np.diff(virtual_times) * (begun_counts - ended_counts) / core_count]
    )
    times = []
    for backlog in backlogs:
        service = _compute_service(backlog)
        starts, finishes = (
            np.interp(backlog.virtual_time + x, virtual_times, wall_times) for x in service
        )
        parallel_seconds = np.maximum(backlog.cpu_seconds - backlog.latency_seconds, 0)
        starts[backlog.is_urgent | (service[0] < 1e-6)] = finishes[backlog.is_urgent] = 0
        min_durations = backlog.latency_seconds + parallel_seconds / core_count
        times.append((starts, np.maximum(finishes, starts + min_durations) + COMMIT_LATENCY_S))
    starts, finishes = np.concatenate(times, axis=1)
    return starts, finishes
