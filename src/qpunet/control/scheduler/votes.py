"""Counts the votes on a window's current round. The worker's own result is one of them."""

from collections import defaultdict
from typing import NamedTuple

from qpunet.control.scheduler.fingerprints import REFUSAL
from qpunet.control.scheduler.protocol import Fingerprint, get_hostname, is_host_id
from qpunet.control.scheduler.windows import Window

_MAX_VOTE_COUNT = 3
"""A window on which this many auditors give no decision is discarded."""


class Agreement(NamedTuple):
    """A result that at least two have computed.

    Attributes:
        voter_ids, worker_ids: all that agree on it, and the workers among them.
        wrong_ids: those that differ in values which every correct machine reproduces.
        is_local: all votes are of one machine.
    """

    result: tuple[Fingerprint, ...]
    voter_ids: list[str]
    worker_ids: set[str]
    wrong_ids: set[str]
    is_local: bool

    @property
    def has_host(self) -> bool:
        return bool(set(self.voter_ids) - self.worker_ids)


def spans_machines(worker_ids: list[str]) -> bool:
    """Return whether the workers have more than one hostname."""
    return len(set(map(get_hostname, worker_ids))) > 1


def differ_exactly(first: tuple[Fingerprint, ...], second: tuple[Fingerprint, ...]) -> bool:
    """Return whether two results differ in more than their predictions."""
    return [x.exact_digest for x in first] != [x.exact_digest for x in second]


def find_agreement(window: Window) -> Agreement | None:
    """Return a result on which two agree, of whom one is a host if any host has voted.

    Two workers of one machine may share a fault, so they outvote no other machine. A worker that
    has audited itself has two votes, its claim and its repetition. Only two different machines
    confirm a host's result, or outvote a host.
    """
    voter_ids = defaultdict[tuple[Fingerprint, ...], list[str]](list)
    voter_ids[window.get_claim()].append(window.worker_id)
    for voter_id, vote in window.votes.items():
        voter_ids[vote.fingerprints].append(voter_id)
    host_results = {x: vote.fingerprints for x, vote in window.votes.items() if vote.is_from_host}
    is_local = not (host_results or spans_machines([window.worker_id, *window.votes]))
    accepts_one_machine = (host_results or is_local) and not window.is_from_host
    for result in voter_ids if window.is_from_host else host_results.values() or voter_ids:
        agreeing_ids = voter_ids[result]
        is_independent = spans_machines(agreeing_ids)
        if is_independent or (accepts_one_machine and len(agreeing_ids) > 1):
            others = (x for x in voter_ids if x != (REFUSAL,) and differ_exactly(x, result))
            differing_ids = (x for other in others for x in voter_ids[other])
            wrong_ids = {x for x in differing_ids if is_independent or not is_host_id(x)}
            worker_ids = {x for x in agreeing_ids if not is_host_id(x)}
            return Agreement(result, agreeing_ids, worker_ids, wrong_ids, is_local)
    return None


def is_undecidable(window: Window) -> bool:
    """Return whether a window without an agreement is worth no further vote.

    Without a host's vote, the workers of one hostname count once for each of their results. If only
    the predictions of a host's plan differ, that host's own plan is best.
    """
    claim, votes = window.get_claim(), window.votes
    host_results = [vote.fingerprints for vote in votes.values() if vote.is_from_host]
    results = {(get_hostname(x), vote.fingerprints) for x, vote in votes.items()}
    count = len(votes if host_results else results - {(get_hostname(window.worker_id), claim)})
    return (
        count >= _MAX_VOTE_COUNT
        or window.worker_id in votes
        or bool(window.plan_lease and not all(differ_exactly(claim, x) for x in host_results))
    )
