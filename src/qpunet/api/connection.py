"""HTTP requests to a cluster, with failover between its hosts."""

import gc
import itertools
import os
import random
import ssl
import threading
import time
from collections.abc import Mapping
from http import HTTPStatus
from pathlib import Path
from typing import Any

import httpx
import msgspec

from qpunet.cluster.client_file import CLIENT_FILE_NAME, POSITION_HEADER, ClientSettings
from qpunet.errors import InvalidInputError, QpunetError

CLIENT_FILE_VARIABLE = "QPUNET_CONFIG"

_REPLY_TIMEOUTS_S = (2.0, 5.0, 15.0)
"""By pass over the hosts; the last repeats. A paused host accepts connections and never replies,
so the first is short. A live host answers or declines within the last."""

_FIRST_CONTACT_TIMEOUT_S = 5.0
_MAX_RETRY_DELAY_S = 1.0
_BODY_CHUNK_SIZE = 1 << 18
_INVALID_INPUT_STATUSES = (400, 413, 422)
_UNAVAILABLE_STATUSES = (502, 503, 504)


class ClusterUnavailableError(QpunetError):
    """No host answered in time. A write may still have taken effect, and is safe to repeat."""


def find_client_file() -> Path | None:
    """Return the file that `QPUNET_CONFIG` names, else the user's default file if it exists."""
    if path := os.environ.get(CLIENT_FILE_VARIABLE):
        return Path(path)
    directory = Path(os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config")
    default_path = directory / "qpunet" / CLIENT_FILE_NAME
    return default_path if default_path.exists() else None


def decode_document(response: httpx.Response) -> dict[str, Any]:
    """Return the JSON object in `response`.

    The garbage collector pauses meanwhile. JSON has no cycles, and scanning the growing document
    would take twice as long as decoding it.
    """
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        return msgspec.json.decode(response.content, type=dict[str, Any])
    finally:
        if was_enabled:
            gc.enable()


def _get_error_message(response: httpx.Response) -> str:
    try:
        return str(response.json()["detail"])
    except (ValueError, KeyError, TypeError):
        return f"HTTP status {response.status_code} from {response.url}"


def _raise_for_status(response: httpx.Response) -> None:
    if response.status_code in _INVALID_INPUT_STATUSES:
        raise InvalidInputError(_get_error_message(response))
    if not response.is_success:
        raise QpunetError(_get_error_message(response))


def _build_body_options(json: object) -> dict[str, object]:
    """httpcore copies the unsent rest of a buffer after each write, so a body goes in chunks."""
    if not isinstance(json, bytes):
        return {"json": json}
    starts = range(0, len(json), _BODY_CHUNK_SIZE)
    return {"content": [memoryview(json)[start : start + _BODY_CHUNK_SIZE] for start in starts]}


def _open_session(settings: ClientSettings) -> httpx.Client:
    try:
        return httpx.Client(
            headers={"Authorization": f"Bearer {settings.token}"},
            verify=ssl.create_default_context(cadata=settings.ca_certificate),
            trust_env=False,  # A proxy from the environment would see the token of plain HTTP.
        )
    except (ssl.SSLError, TypeError, UnicodeError) as error:
        raise InvalidInputError(
            f"the client's token or ca_certificate is invalid: {error}"
        ) from None


class Connection:
    """Sends idempotent requests to whichever host answers. Threads may share one connection.

    Every request carries the highest ledger position seen, so no host answers from older state.
    """

    def __init__(self, settings: ClientSettings, retry_timeout: float) -> None:
        self._endpoints = [endpoint.rstrip("/") for endpoint in settings.endpoints]
        self._session = _open_session(settings)
        self._retry_timeout = retry_timeout
        self._preferred_index = random.randrange(len(self._endpoints))
        self._has_reached_host = False
        self._position: tuple[int, ...] = ()
        self._position_lock = threading.Lock()

    def close(self) -> None:
        """Close the sockets."""
        self._session.close()

    def request(
        self,
        method: str,
        path: str,
        *,
        params: Mapping[str, Any] | None = None,
        json: object = None,
        work_time: float = 0.0,
    ) -> httpx.Response:
        """Return the successful response of the first host that gives one.

        Args:
            json: the body. `bytes` are sent as already encoded JSON.
            work_time: seconds that the request itself may take, beyond the usual timeout.
        """
        options: dict[str, Any] = {"params": params, **_build_body_options(json)}
        failures: dict[str, str] = {}
        start_time = time.monotonic()
        for pass_index in itertools.count():
            timeout = _REPLY_TIMEOUTS_S[min(pass_index, len(_REPLY_TIMEOUTS_S) - 1)]
            options["timeout"] = httpx.Timeout(timeout + work_time, connect=timeout)
            if response := self._try_endpoints(method, path, options, failures):
                _raise_for_status(response)
                return response
            if time.monotonic() - start_time >= self._get_retry_timeout():
                break
            time.sleep(min(0.05 * (pass_index + 1), _MAX_RETRY_DELAY_S))
        causes = "; ".join(f"{endpoint}: {cause}" for endpoint, cause in failures.items())
        raise ClusterUnavailableError(f"no host of the cluster answered ({causes})")

    def _get_retry_timeout(self) -> float:
        """A cluster that has never been reached is more likely stopped than failing over."""
        if self._has_reached_host:
            return self._retry_timeout
        return min(self._retry_timeout, _FIRST_CONTACT_TIMEOUT_S)

    def _try_endpoints(
        self, method: str, path: str, options: dict[str, Any], failures: dict[str, str]
    ) -> httpx.Response | None:
        """Ask each host once, until one gives a final answer. Record the others in `failures`."""
        first_index = self._preferred_index
        for offset in range(len(self._endpoints)):
            index = (first_index + offset) % len(self._endpoints)
            endpoint = self._endpoints[index]
            try:
                response = self._send(method, endpoint + path, options)
            except (httpx.RequestError, httpx.InvalidURL) as error:
                self._has_reached_host |= isinstance(error, httpx.ReadTimeout)
                failures[endpoint] = str(error) or type(error).__name__
                continue
            if response.status_code == HTTPStatus.TOO_MANY_REQUESTS:
                failures[endpoint] = _get_error_message(response)
                time.sleep(float(response.headers.get("Retry-After", _MAX_RETRY_DELAY_S)))
                return None
            if response.status_code not in _UNAVAILABLE_STATUSES:
                self._preferred_index = index
                return response
            failures[endpoint] = _get_error_message(response)
        return None

    def _send(self, method: str, url: str, options: dict[str, Any]) -> httpx.Response:
        headers = {"Content-Type": "application/json"}
        if "content" in options:
            headers["Content-Length"] = str(sum(map(len, options["content"])))
        if self._position:
            headers[POSITION_HEADER] = ".".join(map(str, self._position))
        response = self._session.request(method, url, headers=headers, **options)
        self._has_reached_host = True
        # A host may be declining this client's position, which a retry must then send again.
        is_declined = response.status_code in _UNAVAILABLE_STATUSES
        if (position := response.headers.get(POSITION_HEADER)) and not is_declined:
            with self._position_lock:
                self._position = max(self._position, tuple(map(int, position.split("."))))
        return response
