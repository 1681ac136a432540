"""A host's own side of membership: it asks to join, and records the members beside its identity."""

import asyncio
import itertools
import logging
import random
from contextlib import suppress

from qpunet.errors import QpunetError, UnavailableError
from qpunet.network.identity import (
    HostIdentity,
    KnownMembership,
    read_known_membership,
    update_seeds,
    write_known_membership,
)
from qpunet.network.transfer import TRANSFER_TIMEOUT_S
from qpunet.replication.driver import Driver
from qpunet.replication.join_file import read_join_request
from qpunet.replication.membership_record import write_membership_record
from qpunet.replication.protocol import messages
from qpunet.replication.protocol.messages import (
    HEARTBEAT_INTERVAL_S,
    LEADER_TIMEOUT_S,
    get_voter_names,
)

_EXPORT_RETRY_DELAY_S = 60.0

_logger = logging.getLogger(__name__)


class Enrollment:
    """The background tasks of one host."""

    def __init__(self, driver: Driver, identity: HostIdentity) -> None:
        self._driver = driver
        self._replica = driver.replica
        self._identity = identity
        self._membership = read_known_membership(identity)
        self._membership_changed = asyncio.Event()

    async def join_cluster(self) -> None:
        """Ask the seeds for membership, until a leader has filled this host's empty replica."""
        if self._identity.name in self._membership.names:
            return  # The leader calls a member, and a seed might be a split brain that admits it.
        driver = self._driver
        first_index = random.getrandbits(32)
        for seed_index in itertools.count(first_index):
            seeds, change = await asyncio.to_thread(read_join_request, self._identity)
            if driver.replica.is_intact:
                return
            if seeds and driver.leader is None:
                with suppress(UnavailableError):
                    seed = seeds[seed_index % len(seeds)]
                    outcome = await driver.rpc.call(
                        seed, messages.CHANGE_MEMBER, change, TRANSFER_TIMEOUT_S, is_remote=True
                    )
                    driver.join_refusal = outcome.reason
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def record_membership(self) -> None:
        """Store each change of the members, so that a later start recognises an older disk.

        A promotion is a change too: before it, this host may have been the only voter.
        """
        recorded_voters = get_voter_names(self._replica.state.members)

        def has_changed() -> bool:
            state = self._replica.state
            return state.position.index > self._membership.index and (
                state.members.keys() != self._membership.names
                or get_voter_names(state.members) != recorded_voters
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
                self._membership_changed.set()
            except OSError as error:
                _logger.warning("cannot store the membership: %s", error)
                await asyncio.sleep(LEADER_TIMEOUT_S)

    async def export_membership(self) -> None:
        """Copy each membership of several hosts to the user's state directory."""
        while True:
            self._membership_changed.clear()
            try:
                if len(self._membership.names) > 1:
                    index = self._membership.index
                    await asyncio.to_thread(write_membership_record, self._identity, index)
                await self._membership_changed.wait()
            except (OSError, RuntimeError) as error:  # The user may have no home directory.
                _logger.warning("cannot store the membership in the state directory: %s", error)
                await asyncio.sleep(_EXPORT_RETRY_DELAY_S)

    async def record_seeds(self) -> None:
        """Keep the join file's list of hosts current."""
        known_hosts = {(seed.name, seed.address, seed.port) for seed in self._identity.seeds}
        while True:
            await asyncio.sleep(LEADER_TIMEOUT_S)
            current = {(m.name, m.address, m.port): m for m in self._replica.state.members.values()}
            if members := [member for key, member in current.items() if key not in known_hosts]:
                known_hosts.update(current)
                with suppress(QpunetError, OSError):  # The operator may have removed the file.
                    await asyncio.to_thread(update_seeds, self._identity, members)
