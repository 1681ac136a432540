"""Checks deletions and priorities. One client makes the changes of a sweep, one after another.

All attempts of a change have the same `argument`, which is also their idempotency key.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence

from faults.history import BACKUP_CLIENT, Call
from faults.order_checker import FINAL_STATES, may_resume

GONE, CONFLICT = 410, 409

Finding = tuple[str, Call, str]
"""A rule, the call that breaks it, and a message."""


def find_earliest_deletions(calls: Sequence[Call]) -> dict[str, float]:
    """Return by key the time from which a sweep may be deleted. A refused change never applies."""
    deletions = [call for call in calls if call.operation == "delete"]
    refused = {(call.key, call.argument) for call in deletions if call.status == CONFLICT}
    times_s = dict[str, float]()
    for call in deletions:
        if (call.key, call.argument) not in refused:
            times_s[call.key] = min(call.start_s, times_s.get(call.key, math.inf))
    return times_s


def _find_first_end(calls: Sequence[Call]) -> float:
    return min((call.end_s for call in calls if call.client != BACKUP_CLIENT), default=math.inf)


def _check_deletion(
    key: str, calls: Sequence[Call], lists: Sequence[tuple[Call, set[str]]], earliest_s: float
) -> Iterator[Finding]:
    """Check the `calls` about the sweep `key`, and the successful `lists`, each with its keys."""
    successes = [call for call in calls if call.is_successful]
    known_s = _find_first_end(successes)
    absent = [call for call in calls if call.status == GONE]
    absent += [call for call in successes if call.is_deletion]
    for call in absent:
        if call.end_s < earliest_s:
            yield "wrong_deletion", call, f"{key} is gone, but no accepted request has deleted it"
    if earliest_s < math.inf:
        present = [call for call in successes if not call.is_deletion]
        present += [call for call, keys in lists if key in keys]
        absent += [call for call, keys in lists if call.start_s > known_s and key not in keys]
        deleted_s = _find_first_end(absent)
        for call in present:
            if call.start_s > deleted_s:
                yield (
                    "wrong_deletion",
                    call,
                    f"{key} is back, after it was gone at {deleted_s:.3f} s",
                )


def _check_conflicts(key: str, calls: Sequence[Call], reads: Sequence[Call]) -> Iterator[Finding]:
    """A deletion may get 409 only if the sweep can have been active since its first attempt."""
    ended_reads = [call for call in reads if call.summaries[key].state in FINAL_STATES]
    ended_reads += [call for call in calls if call.sweep_state in FINAL_STATES]
    deletions = [call for call in calls if call.operation == "delete"]
    requests = [call for call in calls if call.operation == "estimate"]
    for call in (call for call in deletions if call.status == CONFLICT):
        first_s = min(other.start_s for other in deletions if other.argument == call.argument)
        if "only an ended sweep" not in call.reply or any(
            _find_first_end([read]) < first_s and not may_resume(requests, read, call)
            for read in ended_reads
        ):
            yield "refused_deletion", call, f"{key} gets an unjustified 409: {call.reply}"


def _check_endless_sweep(key: str, calls: Sequence[Call]) -> Iterator[Finding]:
    """The sweep is active until a cancellation, so no deletion can succeed before one begins."""
    cancelled_s = min((x.start_s for x in calls if x.operation == "cancel"), default=math.inf)
    for call in calls:
        is_gone = call.status == GONE or (call.is_deletion and call.is_successful)
        if is_gone and call.end_s < cancelled_s:
            yield "premature_deletion", call, f"{key} is deleted while it is active"


def _check_priority(key: str, changes: Sequence[Call], reads: Sequence[Call]) -> Iterator[Finding]:
    """Each change has a new priority, so a reply shows how many of them have been applied."""
    start_times_s = {0: -math.inf}
    for call in sorted(changes, key=lambda call: call.start_s):
        start_times_s.setdefault(call.argument, call.start_s)
    priorities, evidence = list(start_times_s), defaultdict[int, list[Call]](list)
    for call in reads:
        evidence[call.summaries[key].priority].append(call)
    for call in changes:
        evidence[call.argument] += [call] * call.is_successful
    applied_times_s = [_find_first_end(evidence[priority]) for priority in priorities]
    for call in reads:
        priority = call.summaries[key].priority
        if start_times_s.get(priority, math.inf) > call.end_s:
            yield "wrong_priority", call, f"{key} has priority {priority}, which nobody has set"
        elif any(t < call.start_s for t in applied_times_s[priorities.index(priority) + 1 :]):
            yield "wrong_priority", call, f"{key} has returned to priority {priority}"


def check_changes(calls: Sequence[Call], endless_names: Collection[str]) -> Iterator[Finding]:
    """Yield each violation of a deletion or a priority of the sweeps that `calls` submit.

    Args:
        endless_names: the configurations that only a cancellation ends.
    """
    calls_by_key, reads_by_key = defaultdict(list), defaultdict(list)
    for call in calls:
        calls_by_key[call.key].append(call)
        for key in call.summaries:
            reads_by_key[key].append(call)
    lists = [(x, set(dict(x.reply))) for x in calls if x.operation == "list" and x.is_successful]
    earliest_times_s = find_earliest_deletions(calls)
    for key, key_calls in calls_by_key.items():
        yield from _check_deletion(key, key_calls, lists, earliest_times_s.get(key, math.inf))
        if key_calls[0].operation == "submit":
            changes = [call for call in key_calls if call.operation == "prioritize"]
            yield from _check_priority(key, changes, reads_by_key[key])
            yield from _check_conflicts(key, key_calls, reads_by_key[key])
            if any(name in endless_names for name in key_calls[0].argument):
                yield from _check_endless_sweep(key, key_calls)
