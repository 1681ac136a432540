"""A host's own side of membership: it asks to join, and records the members beside its identity."""

import asyncio
import itertools
import logging
import random
from contextlib import suppress

from qpunet.control.replication.driver import Driver
from qpunet.control.replication.protocol import events, messages
from qpunet.control.replication.protocol.messages import (
    HEARTBEAT_INTERVAL_S,
    LEADER_TIMEOUT_S,
    get_voter_names,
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
        recorded_voters = get_voter_names(self._replica.state.members)

        def has_changed() -> bool:
            state = self._replica.state
            is_newer = state.position.index > self._membership.index
            return (
                is_newer
                and self._replica.is_intact
                and (
                    state.members.keys() != self._membership.names
                    or get_voter_names(state.members) != recorded_voters
                )
            )

        while True:
            await self._driver.changed.wait_until(has_changed)
            state = self._replica.state
            membership = KnownMembership(state.position.index, frozenset(state.members))
            voter_names = get_voter_names(state.members)
            self._driver.mark.record_membership(membership.index)
            try:
                await asyncio.to_thread(write_known_membership, self._identity, membership)
                self._membership, recorded_voters = membership, voter_names
            except OSError as error:
                _logger.warning("cannot store the membership: %s", error)
                await asyncio.sleep(LEADER_TIMEOUT_S)
