"""HTTP requests to a cluster, with failover between its hosts."""

import gc
import itertools
import logging
import os
import random
import ssl
import threading
import time
import uuid
from collections.abc import Mapping
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import Any

import httpx
import msgspec

from qpunet.operations.client_file import (
    HEARTBEAT_HEADER,
    IDEMPOTENCY_HEADER,
    POSITION_HEADER,
    REVOKED_HEADER,
    ClientSettings,
)
from qpunet.support.errors import InvalidInputError, QpunetError, SweepDeletedError

_RESPONSE_TIMEOUTS_S = (2.0, 5.0, 15.0)
"""By pass over the hosts; the last repeats. A paused host accepts connections and never replies,
while a working one sends heartbeats for as long as a request takes."""

_MIN_RESPONSE_TIMEOUT_S = 1.0
"""Two heartbeats, so that the last attempt before the deadline can succeed."""

_DEFAULT_RETRY_TIMEOUT_S = 120.0
_FIRST_CONTACT_TIMEOUT_S = 5.0
_WARNING_DELAY_S = 8.0
_MAX_RETRY_DELAY_S = 1.0
_BODY_CHUNK_SIZE = 1 << 18
_MAX_INTERNAL_ERROR_COUNT = 3
"""Replies with status 500 after which the request is the likely cause, and not a host."""

_INVALID_INPUT_STATUSES = (400, 413, 422)
_RETRY_STATUSES = (408, 429, 500, 502, 503, 504)

_logger = logging.getLogger(__name__)


class RevokedTokenError(QpunetError):
    """The cluster has revoked the token, which is more than that it does not know it."""


class ClusterUnavailableError(QpunetError):
    """No host answered in time. A write may still have taken effect, and is safe to repeat."""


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
    if response.status_code == HTTPStatus.GONE:
        raise SweepDeletedError(_get_error_message(response))
    if REVOKED_HEADER in response.headers:
        raise RevokedTokenError(_get_error_message(response))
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
            headers={"Authorization": f"Bearer {settings.token}", HEARTBEAT_HEADER: "1"},
            verify=ssl.create_default_context(cadata=settings.ca_certificate),
            trust_env=False,  # A proxy from the environment would see the token of plain HTTP.
        )
    except (ssl.SSLError, TypeError, UnicodeError) as error:
        raise InvalidInputError(
            f"the client's token or ca_certificate is invalid: {error}"
        ) from None


@dataclass(frozen=True)
class _ProcessResources:
    """What a forked process must not share: it would read others' replies, or find a lock held."""

    session: httpx.Client
    position_lock: threading.Lock = field(default_factory=threading.Lock)


class _FailureLog:
    """Why each host has not answered one request."""

    def __init__(self) -> None:
        self.internal_error_count = 0
        self._causes: dict[str, str] = {}
        self._start_time = 0.0
        self._has_warned = False

    @property
    def duration_s(self) -> float:
        """The time since the first failure. A host may have worked for long before that."""
        return time.monotonic() - self._start_time

    def add_failure(self, endpoint: str, cause: str) -> None:
        if not self._causes:
            self._start_time = time.monotonic()
        self._causes[endpoint] = cause
        if self.duration_s > _WARNING_DELAY_S and not self._has_warned:
            self._has_warned = True
            _logger.warning("Waiting for the cluster (%s)", self.format_causes())

    def format_causes(self) -> str:
        endpoints: dict[str, list[str]] = {}
        for endpoint, cause in sorted(self._causes.items()):
            endpoints.setdefault(cause, []).append(endpoint)
        return "; ".join(f"{', '.join(group)}: {cause}" for cause, group in endpoints.items())


class ClusterConnection:
    """Sends idempotent requests to whichever host answers. Threads and forks may share it.

    Every request carries the highest ledger position seen, so no host answers from older state.
    All attempts of a change carry one idempotency key, so a delayed one has no effect.
    """

    def __init__(self, settings: ClientSettings, retry_timeout: float | None) -> None:
        self._endpoints = [endpoint.rstrip("/") for endpoint in settings.endpoints]
        self._settings = settings
        self._resources_by_pid = {os.getpid(): _ProcessResources(_open_session(settings))}
        self._is_closed = False
        self._retry_timeout = retry_timeout
        self._preferred_index = random.randrange(len(self._endpoints))
        self._has_reached_host = False
        self._position: tuple[int, ...] = ()

    def close(self) -> None:
        """Close this process's sockets."""
        self._is_closed = True
        if resources := self._resources_by_pid.get(os.getpid()):
            resources.session.close()

    def _get_resources(self) -> _ProcessResources:
        if self._is_closed:
            raise QpunetError("the client is closed")
        if (pid := os.getpid()) not in self._resources_by_pid:
            self._resources_by_pid.setdefault(pid, _ProcessResources(_open_session(self._settings)))
        return self._resources_by_pid[pid]

    def request(
        self,
        method: str,
        path: str,
        *,
        params: Mapping[str, Any] | None = None,
        json: object = None,
    ) -> httpx.Response:
        """Return the successful response of the first host that gives one.

        Args:
            json: the body. `bytes` are sent as already encoded JSON.
        """
        options: dict[str, Any] = {"params": params, **_build_body_options(json)}
        options["headers"] = {"Content-Type": "application/json"}
        if method != "GET":
            options["headers"][IDEMPOTENCY_HEADER] = uuid.uuid4().hex
        failures = _FailureLog()
        for pass_index in itertools.count():
            if response := self._try_endpoints(method, path, options, failures, pass_index):
                _raise_for_status(response)
                return response
            if (remaining_s := self._get_remaining_time(failures)) == 0:
                break
            time.sleep(min(0.05 * (pass_index + 1), _MAX_RETRY_DELAY_S, remaining_s))
        raise ClusterUnavailableError(
            f"no host of the cluster answered ({failures.format_causes()})"
        )

    def _get_remaining_time(self, failures: _FailureLog) -> float:
        """A cluster that has never been reached is more likely stopped than failing over."""
        default_s = _DEFAULT_RETRY_TIMEOUT_S if self._has_reached_host else _FIRST_CONTACT_TIMEOUT_S
        timeout_s = default_s if self._retry_timeout is None else self._retry_timeout
        return max(0.0, timeout_s - failures.duration_s)

    def _try_endpoints(
        self,
        method: str,
        path: str,
        options: dict[str, Any],
        failures: _FailureLog,
        pass_index: int,
    ) -> httpx.Response | None:
        """Ask each host once, until one gives a final answer. Record the others in `failures`.

        The first pass is no retry, so the retry timeout does not shorten it.
        """
        first_index = self._preferred_index
        for offset in range(len(self._endpoints)):
            index = (first_index + offset) % len(self._endpoints)
            endpoint = self._endpoints[index]
            timeout_s = _RESPONSE_TIMEOUTS_S[min(pass_index, len(_RESPONSE_TIMEOUTS_S) - 1)]
            if pass_index:
                if (remaining_s := self._get_remaining_time(failures)) == 0:
                    return None
                timeout_s = min(timeout_s, max(remaining_s, _MIN_RESPONSE_TIMEOUT_S))
            options["timeout"] = httpx.Timeout(timeout_s, pool=None)
            try:
                response = self._send_request(method, endpoint + path, options)
            except (httpx.RequestError, httpx.InvalidURL) as error:
                # A host reads no upload that waits for a slot, so its write times out.
                self._has_reached_host |= isinstance(error, httpx.ReadTimeout | httpx.WriteTimeout)
                failures.add_failure(endpoint, str(error) or type(error).__name__)
                continue
            code = response.status_code
            failures.internal_error_count += code == HTTPStatus.INTERNAL_SERVER_ERROR
            is_repeated = failures.internal_error_count >= _MAX_INTERNAL_ERROR_COUNT
            if code not in _RETRY_STATUSES or is_repeated:
                self._preferred_index = index
                return response
            failures.add_failure(endpoint, _get_error_message(response))
            if code == HTTPStatus.TOO_MANY_REQUESTS:
                delay_s = float(response.headers.get("Retry-After", _MAX_RETRY_DELAY_S))
                time.sleep(
                    min(delay_s * random.uniform(1, 1.5), self._get_remaining_time(failures))
                )
                return None
        return None

    def _send_request(self, method: str, url: str, options: dict[str, Any]) -> httpx.Response:
        headers = options["headers"]
        if "content" in options:
            headers["Content-Length"] = str(sum(map(len, options["content"])))
        if self._position:
            headers[POSITION_HEADER] = ".".join(map(str, self._position))
        resources = self._get_resources()
        response = resources.session.request(method, url, **options)
        self._has_reached_host = True
        # A host may be declining this client's position, which a retry must then send again.
        is_declined = response.status_code in _RETRY_STATUSES
        if (position := response.headers.get(POSITION_HEADER)) and not is_declined:
            with resources.position_lock:
                self._position = max(self._position, tuple(map(int, position.split("."))))
        return response
