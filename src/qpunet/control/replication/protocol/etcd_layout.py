"""Which hosts run etcd, and at which URLs."""

import random
from collections.abc import Iterable, Mapping

from yarl import URL

from qpunet.control.replication.protocol.messages import ReplicaReport, list_voters
from qpunet.support.network.members import Member


def get_client_url(member: Member) -> str:
    """Return the URL at which the etcd member of host `member` serves clients."""
    return str(URL.build(scheme="https", host=member.address, port=member.port + 1))


def get_peer_url(member: Member) -> str:
    """Return the URL at which the etcd member of host `member` serves other members."""
    return str(URL.build(scheme="https", host=member.address, port=member.port + 2))


def get_etcd_size(members: Mapping[str, Member]) -> int:
    """Return the number of etcd members for a cluster of `members`: 1, 3 or 5."""
    return max(size for size in (1, 3, 5) if size <= len(list_voters(members)))


def list_etcd_candidates(
    members: Mapping[str, Member], reports: Iterable[ReplicaReport], seed: int | None = None
) -> list[ReplicaReport]:
    """Return the voters that can run etcd, best first: in good order, on separate machines.

    Equally good ones are in the order of their names, or in the one that `seed` selects.
    """
    voter_names = {voter.name for voter in list_voters(members)}
    voters = sorted(
        (r for r in reports if r.member.name in voter_names), key=lambda r: r.member.name
    )
    if seed is not None:
        random.Random(seed).shuffle(voters)
    addresses = [report.member.address for report in voters]
    ranks = [
        (
            bool(r.etcd.failure) or r.disk_state == "stalled",
            not r.has_space,
            addresses[:i].count(addresses[i]),
            i,
        )
        for i, r in enumerate(voters)
    ]
    return [voters[index] for *_, index in sorted(ranks)]


def list_etcd_hosts(reports: Iterable[ReplicaReport], epoch: int) -> list[Member]:
    """Return the hosts that run a member of the etcd of `epoch`."""
    return [report.member for report in reports if report.etcd.epoch == epoch]
