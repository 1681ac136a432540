"""A plain event-driven controller for the slot policy of docs/physical-model.md.

It advances through time and learns of a pair only when that is heralded. At each event it decides
who has the slots one protocol time later.
"""

import collections
import dataclasses


@dataclasses.dataclass
class Request:
    """`duration` is the time of its attempts, and `predecessors` are indices of requests."""

    qpus: tuple[int, int]
    predecessors: set[int]
    duration: int
    state: str = "waiting"
    remaining_time: int | None = None
    end: int | None = None
    attempt_start: int | None = None


def _update_request(request, now, times, availability):
    """Advance a ready request. Returns the time for which it stops using slots, if it does."""
    (protocol_time, attempt_time), (has_own_slots, may_borrow, is_idle) = times, availability
    if request.state == "running":
        if all(is_idle):
            return None
        request.state = "interrupted"
        request.remaining_time = min(request.end - now + attempt_time, request.duration)
        return request.attempt_start, now
    if request.state == "waiting" and may_borrow and is_idle[0]:
        request.state = "has_source"
    is_borrowing = request.state == "has_source" and all(is_idle)
    if has_own_slots or is_borrowing:
        request.state, request.attempt_start = "running", now + protocol_time
        request.end = request.attempt_start + (request.remaining_time or request.duration)
    elif request.state == "has_source" and is_idle[1]:
        request.state = "lost_source"
    return None


def run_controller(requests, slot_count, borrow_depth, protocol_time, attempt_time):
    """Set the `end` of `requests`, which are in reservation order.

    Returns each physical use of a communication qubit as (qpu, start, stop).
    """
    now, uses = -protocol_time, []
    while now is not None:
        reserved, taken = collections.Counter(), collections.Counter()
        for request in requests:
            if request.state == "running" and request.end == now:
                request.state = "finished"
                uses += [(qpu, request.attempt_start, now + protocol_time) for qpu in request.qpus]
            if request.state == "finished":
                continue
            if all(requests[index].state == "finished" for index in request.predecessors):
                earlier_count = max(reserved[qpu] for qpu in request.qpus)
                availability = (
                    earlier_count < slot_count,
                    earlier_count < slot_count + borrow_depth,
                    [taken[qpu] < slot_count for qpu in request.qpus],
                )
                if use := _update_request(
                    request, now, (protocol_time, attempt_time), availability
                ):
                    uses += [(qpu, *use) for qpu in request.qpus]
            reserved.update(request.qpus)
            taken.update(request.qpus if request.state in ("running", "interrupted") else ())
        now = min((request.end for request in requests if request.state == "running"), default=None)
    return uses
