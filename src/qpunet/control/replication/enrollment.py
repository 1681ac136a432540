"""A host's own side of membership: it asks to join, and records the members beside its identity."""

import asyncio
import itertools
import logging
import random
from contextlib import suppress

from qpunet.control.ledger.state import LedgerState
from qpunet.control.replication.driver import Driver
from qpunet.control.replication.protocol import events, messages
from qpunet.control.replication.protocol.messages import (
    HEARTBEAT_INTERVAL_S,
    LEADER_TIMEOUT_S,
    is_before_change,
)
from qpunet.support.errors import UnavailableError
from qpunet.support.network.identity import (
    HostIdentity,
    KnownMembership,
    read_known_membership,
    write_known_membership,
)
from qpunet.support.network.members import Member
from qpunet.support.network.transfer import TRANSFER_TIMEOUT_S

_logger = logging.getLogger(__name__)


def _describe_voters(state: LedgerState) -> object:
    """Return a value that changes with the voters, also if one replaces another of its name."""
    voters = {(m.name, m.address, m.port) for m in state.members.values() if m.is_voter}
    return voters, sum(certificate.is_revoked for certificate in state.certificates.rows.values())


def _find_epoch(state: LedgerState, index: int) -> int:
    """Return the epoch of the record at `index`."""
    epochs = (int(epoch) for epoch, end in state.epoch_ends.rows.items() if end >= index)
    return min(epochs, default=state.position.epoch)


class Enrollment:
    """The background tasks of one host."""

    def __init__(self, driver: Driver, identity: HostIdentity) -> None:
        self._driver = driver
        self._replica = driver.replica
        self._identity = identity
        self._membership = read_known_membership(identity)

    async def join_cluster(self) -> None:
        """Ask the seeds in turn for the initial ledger or for membership, until it has a ledger."""
        driver, identity = self._driver, self._identity
        if identity.name in self._membership.names:
            return  # The leader calls a member.
        serial = identity.credentials.read_serial()
        change = messages.MemberChange(
            "join",
            identity.member,
            certificate_serial=serial,
            requires_declaration=identity.has_join_file,
        )
        seeds = [seed for seed in identity.seeds if seed.name != identity.name]
        for seed in itertools.cycle(random.sample(seeds, len(seeds))):
            if driver.replica.is_intact:
                return
            with suppress(UnavailableError):
                if driver.leader is None:
                    await self._ask_seed(seed, change)
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def _ask_seed(self, seed: Member, change: messages.MemberChange) -> None:
        driver = self._driver
        report = await driver.rpc.call(seed, messages.REPORT, None, LEADER_TIMEOUT_S)
        if report.has_initial_ledger:
            await driver.send_request(events.COPY_INITIAL_LEDGER, report)
        elif report.leader_name:
            outcome = await driver.rpc.call(
                seed, messages.CHANGE_MEMBER, change, TRANSFER_TIMEOUT_S
            )
            driver.join_refusal = outcome.reason

    async def record_membership(self) -> None:
        """Store each change of the members, so that a later start recognises an older disk.

        A promotion is a change too: it alters the majority.
        """
        driver, recorded_voters = self._driver, _describe_voters(self._replica.state)

        def find_change_index() -> int | None:
            state, known, host = self._replica.state, self._membership, driver.machine.host
            is_current = host.admission == "admitted" and state.position >= host.term
            if is_before_change(state.position, known.epoch, known.index):
                return state.position.index if is_current else None  # It is of another history.
            if self._replica.is_intact and (
                state.members.keys() != known.names or _describe_voters(state) != recorded_voters
            ):
                return state.position.index
            if is_current and (known.epoch is None or known.index > state.position.index):
                return min(known.index, state.position.index)
            return None

        while True:
            await driver.changed.wait_until(lambda: find_change_index() is not None)
            state, index = self._replica.state, find_change_index() or 0
            epoch, voters = _find_epoch(state, index), _describe_voters(state)
            membership = KnownMembership(index, frozenset(state.members), epoch=epoch)
            if driver.machine.host.admission == "admitted":
                driver.mark.replace_membership(index, epoch)
            else:
                driver.mark.record_membership(index, epoch)
            try:
                await asyncio.to_thread(write_known_membership, self._identity, membership)
                self._membership, recorded_voters = membership, voters
            except OSError as error:
                _logger.warning("cannot store the membership: %s", error)
                await asyncio.sleep(LEADER_TIMEOUT_S)
