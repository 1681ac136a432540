"""Confirms a read without the leader, so that most reads do not wait for an election.

Every record that a host has shown is synced on a majority. If a majority of admitted hosts holds
no record beyond this host's state, that state therefore includes everything that was shown.
"""

import asyncio
from contextlib import suppress

from qpunet.ledger.errors import UnavailableError
from qpunet.ledger.model import Member, Position
from qpunet.replication import messages
from qpunet.replication.messages import POLL_TIMEOUT_S, Report, is_majority
from qpunet.replication.participant import Participant

MAX_MEMBER_COUNT = 9
"""In a larger cluster, every reader's calls to every host would delay the election."""

_FIRST_DELAY_S = 0.03
"""A working leader has usually answered by then."""


def _is_covered(report: Report, position: Position) -> bool:
    return (
        report.admission == "admitted"
        and report.head.position <= position
        and report.promised_epoch <= position.epoch
    )


async def _has_covered_majority(participant: Participant) -> bool:
    """Ask every member once, and return as soon as the answers suffice."""
    reports: list[Report] = []

    async def add_report(peer: Member) -> None:
        with suppress(UnavailableError):
            reports.append(await participant.rpc.call(peer, messages.REPORT, None, POLL_TIMEOUT_S))

    peers = participant.replica.members.values()
    for call in asyncio.as_completed([participant.tasks.start(add_report(p)) for p in peers]):
        await call
        state = participant.replica.state
        names = (report.member.name for report in reports if _is_covered(report, state.position))
        if participant.admission == "admitted" and is_majority(state.members, names):
            return True
    return False


async def confirm_with_peers(participant: Participant) -> Position:
    """Retry until the state holds everything shown before the call, and return its position."""
    delay_s = _FIRST_DELAY_S
    while True:
        await asyncio.sleep(delay_s)
        if await _has_covered_majority(participant):
            return participant.replica.state.position
        delay_s = min(2 * delay_s, POLL_TIMEOUT_S)
