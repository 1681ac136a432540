"""Explains why a configuration is queued."""

from collections import Counter
from collections.abc import Container, Iterable, Sequence

import numpy as np

from qpunet.ledger.model import ConfigurationKey, ConfigurationStatus, Sweep


def _interleave(ranks: np.ndarray, queue_lengths: Sequence[int]) -> np.ndarray:
    """Return how many entries precede each of `ranks`, if all queues advance at the same rate."""
    ahead_counts = ranks.copy()
    for length, queue_count in Counter(queue_lengths).items():
        ahead_counts += queue_count * np.minimum(ranks, length)
    return ahead_counts


def explain_queue(
    sweep: Sweep,
    statuses: Sequence[ConfigurationStatus],
    all_sweeps: Iterable[Sweep],
    compiling: Container[ConfigurationKey],
) -> dict[int, tuple[int, str]]:
    """Return the queue position, from 1, and the reason of each queued one of `statuses`.

    Users take turns, and so do each user's sweeps. The position is exact if all configurations
    cost the same.
    """
    own_lengths, other_lengths = [], Counter[str]()
    for other in all_sweeps:
        if (length := other.state_counts.get("queued")) and other.sweep_id != sweep.sweep_id:
            if other.owner == sweep.owner:
                own_lengths.append(length)
            else:
                other_lengths[other.owner] += length
    keys = [status.key for status in statuses if status.state == "queued"]
    own_counts = _interleave(np.arange(len(keys)), own_lengths)
    ahead_counts = _interleave(own_counts, list(other_lengths.values())).tolist()
    return {
        key.configuration_index: (
            ahead_count + 1,
            "compiling" if key in compiling else _describe_wait(ahead_count, sweep.owner),
        )
        for key, ahead_count in zip(keys, ahead_counts, strict=True)
    }


def _describe_wait(ahead_count: int, owner: str) -> str:
    return f"waiting for {owner}'s share of the cores, at queue position {ahead_count + 1:,}"
