"""Explains why a configuration is queued."""

from collections import Counter
from collections.abc import Container, Mapping, Sequence

import numpy as np

from qpunet.control.ledger.model import ConfigurationKey, ConfigurationStatus


def _interleave_queues(ranks: np.ndarray, queue_lengths: Sequence[int]) -> np.ndarray:
    """Return how many entries precede each of `ranks`, if all queues advance at the same rate."""
    ahead_counts = ranks.copy()
    for length, queue_count in Counter(queue_lengths).items():
        ahead_counts += queue_count * np.minimum(ranks, length)
    return ahead_counts


def explain_queue(
    statuses: Sequence[ConfigurationStatus],
    owner: str,
    preceding_count: int,
    queued_counts: Mapping[str, int],
    compiling: Container[ConfigurationKey],
) -> dict[int, tuple[int, str]]:
    """Return the queue position, from 1, and the reason of each queued one of a sweep's `statuses`.

    Users take turns. The position assumes that all configurations cost the same.

    Args:
        preceding_count: the queued configurations of the sweeps of `owner` that run earlier.
        queued_counts: by user.
    """
    keys = [status.key for status in statuses if status.state == "queued"]
    other_lengths = [count for user, count in queued_counts.items() if user != owner]
    ahead_counts = _interleave_queues(
        preceding_count + np.arange(len(keys)), other_lengths
    ).tolist()
    return {
        key.configuration_index: (
            ahead_count + 1,
            "compiling" if key in compiling else _describe_wait(ahead_count, owner),
        )
        for key, ahead_count in zip(keys, ahead_counts, strict=True)
    }


def _describe_wait(ahead_count: int, owner: str) -> str:
    return f"waiting for {owner}'s share of the cores, at queue position {ahead_count + 1:,}"
