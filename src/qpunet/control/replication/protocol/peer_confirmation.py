"""Confirms a read without the leader, so that most reads do not wait for an election.

Every record that a host has shown is synced on a majority. If a majority of admitted hosts holds
no record beyond this host's state, that state therefore includes everything that was shown.
"""

from contextlib import suppress

from qpunet.control.ledger.model import Position
from qpunet.control.replication.protocol.host_state import HostState
from qpunet.control.replication.protocol.messages import (
    POLL_TIMEOUT_S,
    REPORT,
    ReplicaReport,
    is_majority,
)
from qpunet.control.replication.protocol.procedures import Signal
from qpunet.support.errors import UnavailableError
from qpunet.support.network.members import Member

MAX_MEMBER_COUNT = 9
"""In a larger cluster, every reader's calls to every host would delay the election."""


def _is_covered(report: ReplicaReport, position: Position) -> bool:
    return (
        report.admission == "admitted"
        and report.head.position <= position
        and report.promised_epoch <= position.epoch
    )


async def confirm_with_peers(host: HostState) -> Position:
    """Ask every member once, and return a position that includes all that was shown before."""
    reports: list[ReplicaReport] = []
    open_peers, answered = list(host.replica.members.values()), Signal()

    async def add_report(peer: Member) -> None:
        with suppress(UnavailableError):
            report = await host.runner.call(peer, REPORT, None, POLL_TIMEOUT_S)
            if report.is_from_member(peer, host.replica.list_revoked_serials()):
                reports.append(report)
        open_peers.remove(peer)
        answered.notify()

    def is_confirmed() -> bool:
        state = host.replica.state
        names = (report.member.name for report in reports if _is_covered(report, state.position))
        return host.admission == "admitted" and is_majority(state.members, names)

    for peer in open_peers:
        host.procedures.start(add_report(peer))
    await host.runner.wait_until(answered, lambda: not open_peers or is_confirmed())
    if not is_confirmed():
        raise UnavailableError(f"no majority confirms position {host.replica.state.position}")
    return host.replica.state.position
