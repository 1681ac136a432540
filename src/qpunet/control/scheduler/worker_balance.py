"""Divides a cluster's workers among its hosts, so that their event loops are equally busy."""

import math

_LEADER_COST = 0.35
"""Scheduling for a worker takes the leader this fraction of what serving it takes its host."""

_TOLERANCE, _MIN_LIMIT = 1.1, 50


def compute_worker_limit(session_count: int, host_count: int, is_leader: bool) -> int:
    """Return how many workers a host should have at most. The sum exceeds `session_count`."""
    share = (1 + _LEADER_COST) / host_count - _LEADER_COST * is_leader
    return max(math.ceil(_TOLERANCE * share * session_count), _MIN_LIMIT)
