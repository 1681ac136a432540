"""Explains why a configuration is queued."""

from collections import Counter
from collections.abc import Container, Sequence

import numpy as np

from qpunet.control.ledger.model import ConfigurationKey, ConfigurationStatus, StoredSweep
from qpunet.control.ledger.sweep_table import SweepTable


def _interleave_queues(ranks: np.ndarray, queue_lengths: Sequence[int]) -> np.ndarray:
    """Return how many entries precede each of `ranks`, if all queues advance at the same rate."""
    ahead_counts = ranks.copy()
    for length, queue_count in Counter(queue_lengths).items():
        ahead_counts += queue_count * np.minimum(ranks, length)
    return ahead_counts


def explain_queue(
    sweep: StoredSweep,
    statuses: Sequence[ConfigurationStatus],
    sweeps: SweepTable,
    compiling: Container[ConfigurationKey],
) -> dict[int, tuple[int, str]]:
    """Return the queue position, from 1, and the reason of each queued one of `statuses`.

    Users take turns. The position assumes that all configurations cost the same, that a user's
    other sweeps are equally long, and that all but the newest one wait for the older ones.
    """
    keys = [status.key for status in statuses if status.state == "queued"]
    other_lengths = dict(sweeps.queued_counts)
    own_count = other_lengths.pop(sweep.owner) - len(keys)
    older_count, newer_count = sweeps.get_active_rank(sweep)
    first_rank = own_count * older_count // (older_count + newer_count) if newer_count else 0
    ranks = first_rank + _interleave_queues(np.arange(len(keys)), [own_count - first_rank])
    ahead_counts = _interleave_queues(ranks, list(other_lengths.values())).tolist()
    return {
        key.configuration_index: (
            ahead_count + 1,
            "compiling" if key in compiling else _describe_wait(ahead_count, sweep.owner),
        )
        for key, ahead_count in zip(keys, ahead_counts, strict=True)
    }


def _describe_wait(ahead_count: int, owner: str) -> str:
    return f"waiting for {owner}'s share of the cores, at queue position {ahead_count + 1:,}"
