"""The one interface between an executor and a host, in the same process or over a connection."""

from collections.abc import Sequence
from typing import Protocol

from qpunet.support.leases.orders import Order
from qpunet.support.leases.reports import Report

REPORT_INTERVAL_S = 1.0
"""The longest time between two calls of `send_reports`. An empty call is a heartbeat."""

SESSION_TIMEOUT_S = 6.0
"""The time without a call of `send_reports` after which a host closes a session."""


class LeaseChannel(Protocol):
    """One session. Messages arrive once and in order, until it closes.

    Its leases end with it. The executor then cancels them, opens another session, and sends
    `Prepared` for its open programs and `Availability`. A change of leader closes no session.
    The coroutines raise `UnavailableError` once the session is closed.
    """

    def send_reports(self, reports: Sequence[Report]) -> None:
        """Queue `reports`. The host commits results, and grants no lease while too many wait."""

    async def receive_orders(self) -> list[Order]:
        """Wait for at least one order."""

    async def fetch_file(self, digest: str) -> bytes:
        """Return the `compress_blob` of a file that a current lease names."""

    async def store_file(self, lease_id: int, digest: str, content: bytes) -> None:
        """Answer an `UploadModel` with the compressed model, or with no bytes if it is lost."""

    def close(self) -> None:
        """End the session, which returns its leases at once."""
