"""Keeps the revocations of users and worker files outside the ledger, for later restores."""

import asyncio
import logging
import math
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from msgspec.structs import replace

from qpunet.deployment.replaced_authorities import read_recorded_revocations, record_revocations
from qpunet.errors import QpunetError, UnavailableError
from qpunet.ledger.entries import AddUser, AddWorkerCredential, RevokeUser, RevokeWorkerCredential
from qpunet.ledger.model import Position
from qpunet.ledger.records import Record, RecordId
from qpunet.ledger.state import LedgerState
from qpunet.ledger.transitions import apply_record
from qpunet.network.identity import (
    JOIN_FILE_NAME,
    HostIdentity,
    JoinFile,
    read_document,
    update_join_file,
)
from qpunet.replication.host import LedgerHost
from qpunet.replication.join_file import list_revoked_tokens
from qpunet.replication.protocol.messages import HEARTBEAT_INTERVAL_S

_ACCOUNT_ENTRIES = (AddUser, RevokeUser, AddWorkerCredential, RevokeWorkerCredential)
_EXPORT_RETRY_DELAY_S = 10.0
_FLUSH_TIMEOUT_S = 1.0

_logger = logging.getLogger(__name__)
_flush_executor = ThreadPoolExecutor(1, "flush-revocations")
"""A stalled write outlives its timeout, and must not occupy the ledger's default executor."""


class _EmptyRowSource:
    def read_row(self, table_name: str, key: str) -> None:
        return None

    def read_rows(self, table_name: str) -> list[tuple[str, bytes]]:
        return []


def list_final_revocations(state: LedgerState, records: Sequence[Record]) -> frozenset[str]:
    """Return the tokens that are revoked once `records` follow `state`, which is not modified.

    The entries are applied to a copy of the accounts, because the ledger may reject a revocation.
    """
    entries = [e for record in records for e in record.entries if isinstance(e, _ACCOUNT_ENTRIES)]
    accounts = LedgerState(_EmptyRowSource(), Position())
    accounts.users.rows.update(state.users.rows)
    accounts.worker_credentials.rows.update(state.worker_credentials.rows)
    for request_id in filter(None, (entry.request_id for entry in entries)):
        accounts.request_outcomes[request_id] = state.request_outcomes.get(request_id)
    apply_record(accounts, Record.create_first_of_term(RecordId(), 0, "", entries))
    return list_revoked_tokens(accounts)


def read_stored_revocations(identity: HostIdentity) -> frozenset[str]:
    """Return the revoked tokens in the join file, and in the records of replaced clusters."""
    tokens: set[str] = set()
    with suppress(QpunetError):  # The operator may have removed the file.
        tokens |= read_document(identity.data_directory / JOIN_FILE_NAME, JoinFile).revoked_tokens
    for cluster in identity.predecessors:
        tokens |= read_recorded_revocations(cluster.ca_certificate)
    return frozenset(tokens)


def store_fetched_revocations(identity: HostIdentity, tokens: frozenset[str]) -> None:
    """Keep a replaced host's `tokens` for `read_stored_revocations`, as it never answers again."""

    def add_tokens(join_file: JoinFile) -> JoinFile:
        return replace(join_file, revoked_tokens=join_file.revoked_tokens | tokens)

    try:
        update_join_file(identity.data_directory, add_tokens)
    except (QpunetError, OSError):  # The operator may have removed the file.
        _record_for_lineage(identity, tokens)


def _record_for_lineage(identity: HostIdentity, tokens: frozenset[str]) -> bool:
    """Record `tokens` for the host's cluster and its predecessors. Return whether all succeeded."""
    certificates, errors = [cluster.ca_certificate for cluster in identity.predecessors], []
    try:
        certificates.append(identity.credentials.ca_path.read_text(errors="replace"))
    except OSError as error:
        errors.append(str(error))
    for certificate in certificates:
        try:
            record_revocations(certificate, tokens)
        except (OSError, RuntimeError, UnavailableError) as error:
            errors.append(str(error))
    if errors:
        _logger.warning("cannot store the revocations in the state directory: %s", errors[0])
    return not errors


async def flush_revocations(host: LedgerHost, identity: HostIdentity) -> None:
    """Record the revocations before one is acknowledged. A stalled disk only delays the reply."""
    loop, tokens = asyncio.get_running_loop(), list_revoked_tokens(host.state)
    with suppress(TimeoutError):  # The timeout cancels a queued write, which the export repeats.
        async with asyncio.timeout(_FLUSH_TIMEOUT_S):
            await loop.run_in_executor(_flush_executor, _record_for_lineage, identity, tokens)


async def export_revocations(host: LedgerHost, identity: HostIdentity) -> None:
    """Record each revocation for a restore that cannot find this data directory."""
    attempted_tokens: frozenset[str] = frozenset()
    retry_time = math.inf
    while True:
        tokens = list_revoked_tokens(host.state)
        if tokens != attempted_tokens or time.monotonic() > retry_time:
            attempted_tokens = tokens
            is_recorded = await asyncio.to_thread(_record_for_lineage, identity, tokens)
            retry_time = math.inf if is_recorded else time.monotonic() + _EXPORT_RETRY_DELAY_S
        await asyncio.sleep(HEARTBEAT_INTERVAL_S)
