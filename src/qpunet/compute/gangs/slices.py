"""Cuts a batch's shots into slices, so that the nodes that get them finish together."""

import time
from collections.abc import Sequence

from qpunet.compute.gangs.node_handle import NodeHandle
from qpunet.compute.nodes.messages import ShotRange


def assign_shots(
    nodes: Sequence[NodeHandle],
    ranges: Sequence[ShotRange],
    *,
    unit_shots: int,
    shot_ns: float,
    min_share_ns: float | None,
) -> list[tuple[NodeHandle, list[ShotRange]]]:
    """Divide `ranges` among `nodes` by their backlogs, or evenly if `min_share_ns` is None."""
    now_ns = time.monotonic_ns()
    loads = [(node.estimate_backlog_ns(now_ns), node) for node in nodes]
    loads.sort(key=lambda load: load[0])
    backlogs_ns = [0.0 if min_share_ns is None else load[0] for load in loads]
    unit_count = count_units(ranges, unit_shots)
    shares = balance_units(unit_count, shot_ns * unit_shots, backlogs_ns, min_share_ns or 0.0)
    parts = zip(loads, split_ranges(ranges, unit_shots, shares), strict=False)
    return [(node, part) for (_, node), part in parts if part]


def balance_units(
    unit_count: int, unit_ns: float, backlogs_ns: Sequence[float], min_share_ns: float
) -> list[int]:
    """Return how many of `unit_count` equal units of work each node gets.

    Nodes are filled to one level, the least loaded first. A further node takes part only if its
    share is at least `min_share_ns` and one unit, because every slice has a fixed cost.

    Args:
        backlogs_ns: the work that each node already holds, in ascending order.

    Returns:
        The shares of the first nodes. A share may be 0.
    """
    total_ns = unit_count * unit_ns + backlogs_ns[0]
    node_count = 1
    for backlog_ns in backlogs_ns[1:]:
        if (total_ns + backlog_ns) / (node_count + 1) - backlog_ns < max(min_share_ns, unit_ns / 2):
            break
        total_ns += backlog_ns
        node_count += 1
    shares, assigned_count, exact_count = [], 0, 0.0
    for backlog_ns in backlogs_ns[: node_count - 1]:
        exact_count += (total_ns / node_count - backlog_ns) / unit_ns
        shares.append(min(round(exact_count), unit_count) - assigned_count)
        assigned_count += shares[-1]
    return [*shares, unit_count - assigned_count]


def count_units(ranges: Sequence[ShotRange], unit_shots: int) -> int:
    return sum(-(-shots.shot_count // unit_shots) for shots in ranges)


def split_ranges(
    ranges: Sequence[ShotRange], unit_shots: int, shares: Sequence[int]
) -> list[list[ShotRange]]:
    """Deal out `ranges` in order, `shares[i]` units of `unit_shots` shots to part i."""
    pending = list(reversed(ranges))
    parts = []
    for unit_count in shares:
        part = []
        while unit_count:
            shots = pending.pop()
            taken = ShotRange(shots.first_shot, min(shots.shot_count, unit_count * unit_shots))
            pending += subtract_range([shots], taken)
            part.append(taken)
            unit_count -= count_units([taken], unit_shots)
        parts.append(part)
    return parts


def subtract_range(ranges: Sequence[ShotRange], removed: ShotRange) -> list[ShotRange]:
    """Return `ranges` without `removed`.

    Raises:
        ValueError: `removed` is not inside one of `ranges`, so shots would count twice.
    """
    for index, shots in enumerate(ranges):
        if shots.first_shot <= removed.first_shot and removed.end_shot <= shots.end_shot:
            before = ShotRange(shots.first_shot, removed.first_shot - shots.first_shot)
            after = ShotRange(removed.end_shot, shots.end_shot - removed.end_shot)
            rest = [part for part in (before, after) if part.shot_count]
            return [*ranges[:index], *rest, *ranges[index + 1 :]]
    raise ValueError(f"{removed} is not inside one of {ranges}")
