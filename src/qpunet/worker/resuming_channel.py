"""Keeps a worker's leases running while it moves from one host to another."""

import asyncio
import itertools
import logging
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from qpunet.errors import UnavailableError
from qpunet.leases.channel import REPORT_INTERVAL_S
from qpunet.leases.orders import CancelLease, Order, ReleasePrograms
from qpunet.leases.reports import (
    Availability,
    LeaseEnded,
    Prepared,
    Progress,
    Released,
    Report,
    ResumeLease,
)
from qpunet.network.concurrency import Notifier
from qpunet.spec.plans import ConfigurationKey
from qpunet.worker.connection import HostConnector, RemoteChannel
from qpunet.worker.protocol import OpenSession

_Reply = TypeVar("_Reply")
_logger = logging.getLogger(__name__)

_MIN_SESSION_INTERVAL_S = 1.0
_COMMIT_DELAY_S = 2 * REPORT_INTERVAL_S
"""A host that still answers this long after a result has probably committed it."""

_RESUMPTION_TIMEOUT_S = 15.0
"""After this long without a host, other machines probably run the leases, so they are dropped."""


class ResumingChannel:
    """A `LeaseChannel` that outlasts `session`, by opening another one with its leases' tickets.

    The new host gets those leases' reports again, because the old one may not have committed them.
    `receive_orders` raises `RefusalError` if the hosts no longer accept this worker.
    """

    def __init__(
        self, session: RemoteChannel, connector: HostConnector, request: OpenSession
    ) -> None:
        self._session = session
        self._connector = connector
        self._request = request
        self._session_changed = Notifier()
        self._opened_at = time.monotonic()
        self._availability = Availability(False, False)
        self._prepared: dict[ConfigurationKey, Prepared] = {}
        self._lease_reports: dict[int, list[Report]] = {}
        """By lease ID, its `ResumeLease` and what has followed, except for progress."""
        self._end_times: deque[tuple[float, int]] = deque()

    def send_reports(self, reports: Sequence[Report]) -> None:
        for report in reports:
            if isinstance(report, Availability):
                self._availability = report
            elif isinstance(report, Prepared):
                self._prepared[report.key] = report
            elif isinstance(report, Released):
                self._prepared.pop(report.key, None)
            elif not isinstance(report, Progress) and report.lease_id in self._lease_reports:
                self._lease_reports[report.lease_id].append(report)
                if isinstance(report, LeaseEnded):
                    self._end_times.append((time.monotonic(), report.lease_id))
        self._session.send_reports(reports)

    async def receive_orders(self) -> list[Order]:
        while True:
            try:
                orders = await self._session.receive_message()
                break
            except UnavailableError as error:
                _logger.warning("lost the host: %s", error)
                await self._resume_leases()
        while self._end_times and self._end_times[0][0] < time.monotonic() - _COMMIT_DELAY_S:
            self._lease_reports.pop(self._end_times.popleft()[1], None)
        for order in orders:
            if isinstance(order, ReleasePrograms):
                self._prepared.pop(order.key, None)
            elif not isinstance(order, CancelLease):
                self._lease_reports[order.lease_id] = [ResumeLease(order.lease_id, order.ticket)]
            elif order.key is None:
                self._lease_reports.pop(order.lease_id, None)
        return orders

    async def fetch_file(self, digest: str) -> bytes:
        return await self._retry_request(lambda session: session.fetch_file(digest))

    async def store_file(self, lease_id: int, digest: str, content: bytes) -> None:
        await self._retry_request(lambda session: session.store_file(lease_id, digest, content))
        self._lease_reports.pop(lease_id, None)  # No other host has the file.

    def close(self) -> None:
        self._session.close()

    async def _retry_request(self, send: Callable[[RemoteChannel], Awaitable[_Reply]]) -> _Reply:
        session = self._session
        try:
            return await send(session)
        except UnavailableError:
            if not session.is_closed:
                raise
        await self._session_changed.wait_until(lambda: self._session is not session)
        return await self._retry_request(send)

    async def _resume_leases(self) -> None:
        self._session.close()
        await asyncio.sleep(self._opened_at + _MIN_SESSION_INTERVAL_S - time.monotonic())
        try:
            async with asyncio.timeout(_RESUMPTION_TIMEOUT_S):
                self._session = await self._connector.open_session(self._request)
        except TimeoutError:
            raise UnavailableError(f"no host answered for {_RESUMPTION_TIMEOUT_S:g} s") from None
        self._opened_at = time.monotonic()
        reports = itertools.chain.from_iterable(self._lease_reports.values())
        self._session.send_reports([*self._prepared.values(), self._availability, *reports])
        self._session_changed.notify()
