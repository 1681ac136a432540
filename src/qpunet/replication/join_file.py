"""Keeps the ledger's revocations in a host's join file, and refuses outdated copies of that file.

A removed host keeps its copy. So after each removal every data directory draws a new secret, which
never enters the ledger, and admits only the new hosts that present it.
"""

import asyncio
import logging
import secrets
from contextlib import suppress

from msgspec.structs import replace

from qpunet.errors import QpunetError
from qpunet.ledger.replica import Replica
from qpunet.ledger.state import LedgerState
from qpunet.network.identity import (
    JOIN_FILE_NAME,
    HostIdentity,
    JoinFile,
    read_document,
    update_join_file,
)
from qpunet.network.members import Member
from qpunet.replication.protocol.membership import DUPLICATE_NAME
from qpunet.replication.protocol.messages import HEARTBEAT_INTERVAL_S, MemberChange

OUTDATED_JOIN_FILE = (
    f"a host was removed since this {JOIN_FILE_NAME} was copied, or the host that it was copied "
    "from is down; copy it again from a running host, and repeat `qpunet cluster join`"
)

_logger = logging.getLogger(__name__)


def is_join_refusal(message: str) -> bool:
    """Return whether `message` says that a new host cannot join without an operator."""
    return OUTDATED_JOIN_FILE in message or DUPLICATE_NAME in message


def list_revoked_tokens(state: LedgerState) -> frozenset[str]:
    """Return the token hashes of the revoked users and worker files."""
    users = {key for key, user in state.users.rows.items() if user.is_revoked}
    workers = {key for key, row in state.worker_credentials.rows.items() if row.is_revoked}
    return frozenset(users | workers)


def read_join_request(identity: HostIdentity) -> tuple[list[Member], MemberChange]:
    """Return the other hosts that may admit `identity`, and the request to send to them."""
    seeds, secret = list(identity.seeds), None
    with suppress(QpunetError):  # The operator may have removed the file.
        join_file = read_document(identity.data_directory / JOIN_FILE_NAME, JoinFile)
        seeds, secret = seeds + join_file.seeds, join_file.join_secret
    others = dict.fromkeys(
        Member(seed.name, seed.address, seed.port)
        for seed in seeds
        if (seed.address, seed.port) != (identity.address, identity.port)
    )
    return list(others), MemberChange("join", identity.member, join_secret=secret)


class JoinFileUpdater:
    """One host's part. Hosts that share a data directory share its secret."""

    def __init__(self, replica: Replica, identity: HostIdentity) -> None:
        self._replica = replica
        self._identity = identity
        self._stored_revocations: tuple[int, frozenset[str]] = 0, frozenset()

    def _get_revocations(self) -> tuple[int, frozenset[str]]:
        state = self._replica.state
        certificate_count = sum(row.is_revoked for row in state.certificates.rows.values())
        return certificate_count, list_revoked_tokens(state)

    async def _store_revocations(self) -> JoinFile | None:
        """Return the updated file, or None if it is missing or cannot be written."""
        revocation_count, tokens = revocations = self._get_revocations()

        def add_revocations(join_file: JoinFile) -> JoinFile:
            if revocation_count > join_file.revocation_count:
                join_file = replace(
                    join_file.add_seeds([self._identity.member]),
                    join_secret=secrets.token_hex(16),
                    revocation_count=revocation_count,
                )
            return replace(join_file, revoked_tokens=join_file.revoked_tokens | tokens)

        try:
            directory = self._identity.data_directory
            join_file = await asyncio.to_thread(update_join_file, directory, add_revocations)
        except (QpunetError, OSError) as error:  # The operator may have removed the file.
            _logger.debug("cannot update the join file: %s", error)
            return None
        self._stored_revocations = revocations
        return join_file

    async def run_periodically(self) -> None:
        """Store each new revocation, until cancelled."""
        while True:
            if self._get_revocations() != self._stored_revocations:
                await self._store_revocations()
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def check_join(self, change: MemberChange) -> str | None:
        """Return why the host of `change` may not join. A member needs no secret to return."""
        revocation_count, _ = self._get_revocations()
        if not revocation_count or change.member.name in self._replica.state.members:
            return None
        join_file = await self._store_revocations()
        expected = join_file.join_secret if join_file else None
        if expected and secrets.compare_digest(
            expected.encode(), (change.join_secret or "").encode()
        ):
            return None
        return OUTDATED_JOIN_FILE
