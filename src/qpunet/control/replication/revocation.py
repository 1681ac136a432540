"""Refuses the certificates of removed hosts.

Each host registers its certificate in the ledger, and the removal of a host revokes its
certificates for good. A name may join again with a new one, so a host whose ledger is behind never
refuses a member. `cluster recover` can undo a removal, so a later log overrules this host's.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress

from qpunet.control.ledger.entries import Entry, RegisterCertificate
from qpunet.control.replication.driver import Driver
from qpunet.control.replication.protocol.messages import LEADER_TIMEOUT_S, is_before_change
from qpunet.support.errors import UnavailableError
from qpunet.support.network.identity import HostIdentity

_logger = logging.getLogger(__name__)


class Revocations:
    """One host's part. It also keeps the list beside its identity, for etcd and for the nodes."""

    def __init__(self, driver: Driver, identity: HostIdentity) -> None:
        self._driver = driver
        self._credentials = identity.credentials
        self._own_serial = identity.credentials.read_serial()
        self._stored_serials = identity.credentials.read_revoked_serials()
        driver.rpc.is_revoked = self._is_revoked

    @property
    def _is_ledger_old(self) -> bool:
        """Whether the stored list may have revocations that the ledger has yet to reach."""
        replica, mark = self._driver.replica, self._driver.mark
        return not replica.is_intact or is_before_change(
            replica.state.position, mark.membership_epoch, mark.membership_index
        )

    def _is_revoked(self, serial: str) -> bool:
        """The host's own certificate passes, so that its operator's commands can still reach it."""
        state = self._driver.replica.state
        later_position, later_serials = self._driver.machine.host.later_revocations
        if serial == self._own_serial or (
            state.position < later_position and serial not in later_serials
        ):
            return False
        if (certificate := state.certificates.get(serial)) and certificate.is_revoked:
            return True
        return serial in self._stored_serials and self._is_ledger_old

    async def register_certificate(self, append: Callable[[Entry], Awaitable[object]]) -> None:
        """Register this host's certificate whenever the ledger lacks it, until cancelled."""
        driver, name = self._driver, self._driver.machine.host.member.name
        while True:
            await driver.changed.wait_until(
                lambda: (
                    driver.machine.host.admission == "admitted"
                    and name in driver.replica.state.members
                    and not driver.replica.state.certificates.get(self._own_serial)
                )
            )
            with suppress(UnavailableError):
                await append(RegisterCertificate(name, self._own_serial))
            await asyncio.sleep(LEADER_TIMEOUT_S)

    async def store_serials(self) -> None:
        """Copy the ledger's revocations to the host's files, until cancelled."""
        is_written = False  # The files of an earlier run may be damaged.
        while True:
            state, host = self._driver.replica.state, self._driver.machine.host
            serials = frozenset(s for s, c in state.certificates.rows.items() if c.is_revoked)
            if host.admission != "admitted" or state.position < host.term:
                serials |= self._stored_serials
            is_stored = is_written and self._credentials.crl_path.exists()
            if serials != self._stored_serials or not is_stored:
                try:
                    await asyncio.to_thread(self._credentials.write_revoked_serials, serials)
                    self._stored_serials, is_written = serials, True
                except OSError as error:
                    _logger.warning("cannot store the revoked certificates: %s", error)
            await asyncio.sleep(LEADER_TIMEOUT_S / 2)
