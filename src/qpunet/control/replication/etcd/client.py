"""A client of etcd's JSON gateway, with a timeout on every call and endpoint rotation."""

import asyncio
import ssl
import time
from collections.abc import Callable
from typing import Any

import msgspec

from qpunet.control.replication.protocol.errors import EtcdUnavailableError

_ATTEMPT_TIMEOUT_S = 0.6
_DEFRAGMENT_TIMEOUT_S = 5.0
_RETRY_DELAY_S = 0.05
_MIN_ATTEMPT_COUNT = 3
_REQUIRE_LEADER_HEADERS = {"Grpc-Metadata-hasleader": "true"}
"""Makes a member that has no leader refuse a request at once, instead of holding it."""

Reply = dict[str, Any]


class EtcdClient:
    """Calls whichever etcd member answers. `bytes` in a request are sent as Base64.

    Args:
        list_endpoints: returns the members' current client URLs.
        timeout: seconds after which `call` gives up.
    """

    def __init__(
        self, list_endpoints: Callable[[], list[str]], context: ssl.SSLContext, timeout: float
    ) -> None:
        import aiohttp  # An agent starts its child processes first, and imports this meanwhile.

        self._client_error = aiohttp.ClientError
        self.list_endpoints = list_endpoints
        self._timeout = timeout
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=context), headers=_REQUIRE_LEADER_HEADERS
        )
        self._failure_times: dict[str, float] = {}

    async def close(self) -> None:
        """Close the connections."""
        await self._session.close()

    async def _call_endpoint(
        self, endpoint: str, path: str, request: dict[str, Any], timeout: float
    ) -> Reply:
        """Send `request` to one member, once."""
        try:
            async with (
                asyncio.timeout(timeout),
                self._session.post(
                    f"{endpoint}/v3/{path}", data=msgspec.json.encode(request)
                ) as response,
            ):
                body = await response.read()
        except (self._client_error, OSError) as error:
            raise EtcdUnavailableError(f"etcd at {endpoint} failed on {path}: {error!r}") from error
        if response.status != 200:
            raise EtcdUnavailableError(f"etcd at {endpoint} refused {path}: {body[:200]!r}")
        return msgspec.json.decode(body, type=Reply)

    async def call_once(self, path: str, request: dict[str, Any]) -> Reply:
        """Send `request` once, to the member whose last failure is the oldest."""
        endpoints = self.list_endpoints()
        if not endpoints:
            raise EtcdUnavailableError("no etcd member is running")
        endpoint = min(endpoints, key=lambda url: self._failure_times.get(url, 0.0))
        try:
            return await self._call_endpoint(endpoint, path, request, _ATTEMPT_TIMEOUT_S)
        except EtcdUnavailableError:
            self._failure_times[endpoint] = time.monotonic()
            raise

    async def defragment(self, endpoint: str, max_unused_bytes: int) -> bool:
        """Shrink one member's file if over `max_unused_bytes` are free, and return whether so."""
        status = await self._call_endpoint(endpoint, "maintenance/status", {}, _ATTEMPT_TIMEOUT_S)
        if int(status["dbSize"]) - int(status["dbSizeInUse"]) <= max_unused_bytes:
            return False
        await self._call_endpoint(endpoint, "maintenance/defragment", {}, _DEFRAGMENT_TIMEOUT_S)
        return True

    async def wait_until_available(self, timeout: float) -> None:
        """Wait until a new etcd has elected its own leader."""
        await self.call("kv/range", {"key": b"/"}, timeout)

    async def call(self, path: str, request: dict[str, Any], timeout: float | None = None) -> Reply:
        """Repeat `request` until a member answers. A failed attempt may still take effect."""
        deadline = time.monotonic() + (timeout or self._timeout)
        attempt_count = 0
        while True:
            attempt_count += 1
            try:
                return await self.call_once(path, request)
            except EtcdUnavailableError:
                # The count keeps a pause of this process from being blamed on etcd.
                if time.monotonic() > deadline and attempt_count >= _MIN_ATTEMPT_COUNT:
                    raise
            await asyncio.sleep(_RETRY_DELAY_S)
