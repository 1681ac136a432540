"""Forms a lease of batches from the programs that a machine holds."""

import math
from collections.abc import Callable
from itertools import takewhile

from qpunet.control.scheduler.machines import Machine, Task
from qpunet.control.scheduler.work import Work
from qpunet.spec.plans import ConfigurationKey

_MIN_LEASE_SECONDS = 1.0
"""The CPU time to which a lease of short batches is filled in a small cluster."""

_MEMBERS_PER_SECOND = 300
"""Leases grow with the cluster, so that about this many members end in a second."""

_MAX_LEASE_WALL_SECONDS = 15.0
"""A longer lease would keep its batches from idle machines, and its cores from other users."""

_MAX_LEASE_BATCH_COUNT, _MIN_MEMBER_BATCH_COUNT = 64, 16
"""Members divide the former, but each may have the latter. An audit's window has at most 64."""

_MAX_LEASE_RESULT_BYTES = 1 << 20
_MAX_MEMBER_COUNT = 16
_MAX_SKIPPED_BATCH_COUNT = 128
"""How far a member may run ahead of its own first pending batch. The ledger lists each such one."""

IsReusable = Callable[[ConfigurationKey, int], bool]


def _list_members(machine: Machine, lead: Work) -> dict[Work, int]:
    """Map `lead` and the held works that can share its timeline to their first pending batches."""
    members = {lead: lead.find_pending_batch() or 0}
    groups, is_long = {lead.group}, lead.is_long
    for family in machine.families[lead.sweep.user] if lead.timeline else ():
        for work in family.works if family.sweep is lead.sweep else ():
            if (
                work.timeline == lead.timeline
                and work.group not in groups
                and machine.can_sample(work)
                and work.is_long == is_long
                and (index := work.find_pending_batch()) is not None
            ):
                members[work] = index
                groups.add(work.group)
                if len(members) == _MAX_MEMBER_COUNT:
                    return members
    return members


def _holds_timeline(machine: Machine, lead: Work) -> bool:
    """Return whether no further member can join `lead` on `machine`.

    Members that are behind then catch up first, so that all share the audit of their last batch.
    """
    works = lead.family.works
    return all(x.batch_size and (x.timeline != lead.timeline or x in machine.held) for x in works)


def _choose_batch(members: dict[Work, int]) -> tuple[int, list[Work]]:
    """Return the lowest batch index that the most `members` can run together, and those members.

    A member whose plan came late thus joins the others at once, and runs its first batches later.
    One with many batches left catches up first.
    """
    best_index, best_works = 0, list[Work]()
    for index, owner in sorted({index: work for work, index in members.items()}.items()):
        shot_count = owner.get_shot_count(index)
        works = [
            work
            for work in members
            if work.is_pending(index) and work.get_shot_count(index) == shot_count
        ]
        if len(works) > len(best_works):
            best_index, best_works = index, works
        if owner.batch_limit - index > _MAX_SKIPPED_BATCH_COUNT:
            break
    return best_index, best_works


def _choose_batch_count(machine: Machine, works: list[Work], core_count: int) -> int:
    """A lease's batches run in sequence, so it leaves enough for the leases that run beside it.

    A worker's lease grows with the cores that it uses, so that it outlasts a round trip. Members
    that run before the rest of their family take one batch, since their timeline runs again. So
    does a machine's first lease, for an early commit.
    """
    family = works[0].family
    if not machine.has_run or any(x.works[0].family is family for x in machine.compilations):
        return 1
    seconds = sum(work.batch_seconds if work.is_measured else math.inf for work in works)
    lease_core_count = machine.core_count * min(len(works) * machine.get_batch_load(works[0]), 1)
    min_seconds = _MIN_LEASE_SECONDS * (1.5 * lease_core_count if machine.is_worker else 1)
    lease_seconds = min(
        max(len(works) * core_count / _MEMBERS_PER_SECOND, min_seconds),
        _MAX_LEASE_WALL_SECONDS * max(lease_core_count, 1),
    )
    by_duration = int(lease_seconds / max(seconds, 1e-6))
    concurrency = family.core_count / lease_core_count
    pending_count, sweep = works[0].count_pending_batches(), family.sweep
    by_remainder = int(pending_count / (2 * concurrency - 1))
    if any(x.waiting or x.unplanned_count for x in sweep.user.list_first()):  # That fills the gaps.
        by_remainder = max(math.ceil(pending_count / concurrency), by_duration // 2)
    by_size = _MAX_LEASE_RESULT_BYTES // max(sum(work.result_bytes for work in works), 1)
    by_count = max(_MAX_LEASE_BATCH_COUNT // len(works), _MIN_MEMBER_BATCH_COUNT)
    return max(1, min(by_duration, by_remainder, by_size, by_count))


def build_batch_task(
    machine: Machine, lead: Work, core_count: int, is_reusable: IsReusable
) -> Task:
    """Return the next batches of the timeline of `lead`, which is held and has a pending batch.

    A sweep's first batch runs alone if it is not tiny, so that its result comes sooner.

    Args:
        core_count: of the cluster.
    """

    def can_reuse(work: Work, index: int) -> bool:
        return work.group.reuse_key is not None and is_reusable(work.key, index)

    members = _list_members(machine, lead)
    if lead.has_lost_batch() or _holds_timeline(machine, lead):
        first_index = members[lead] if lead.has_lost_batch() else min(members.values())
        members = {work: index for work, index in members.items() if index == first_index}
    index, works = _choose_batch(members)
    for work in works:
        if can_reuse(work, index):
            indices = filter(work.is_pending, range(index, index + _MAX_LEASE_BATCH_COUNT))
            return Task("reuse", (work,), tuple(i for i in indices if can_reuse(work, i)))
    is_first = not (lead.sweep.has_result or lead.sweep.run_count)
    if is_first and lead.batch_seconds * len(works) > _MIN_LEASE_SECONDS:
        del works[1:]

    def can_follow(next_index: int) -> bool:
        return all(
            work.is_pending(next_index)
            and work.get_shot_count(next_index) == work.batch_size
            and not can_reuse(work, next_index)
            for work in works
        )

    following = range(index + 1, index + _choose_batch_count(machine, works, core_count))
    return Task("run", tuple(works), (index, *takewhile(can_follow, following)))
