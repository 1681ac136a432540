"""An HTTP client without failover or retries, which records every request and its reply."""

import functools
import hashlib
import json
import ssl
from collections.abc import Mapping, Sequence
from typing import Any

import httpx

from faults.expected_results import ESTIMATE_PRECISION, build_submission, extract_counts
from faults.history import FOREIGN_PREFIX, NO_REPLY, Call, History, SweepSummary
from qpunet.operations.client_file import IDEMPOTENCY_HEADER, POSITION_HEADER, ClientSettings

_AVOIDANCE_TIME_S = 5
_COMMON_KEYS = ("state", "reason", "disputed", "successor", "reused_shots", "estimate")
_RESULT_KEYS = (
    *_COMMON_KEYS,
    "outcome_digest",
    "logical_error_rate",
    "min_pair_fidelity",
    "mean_pair_fidelity",
    "max_pair_age_s",
)
_PROGRESS_KEYS = (*_COMMON_KEYS, "committed_shots", "errors")
ROUTES = {
    "submit": ("POST", "/v1/sweeps"),
    "list": ("GET", "/v1/sweeps?limit=1000000"),
    "cancel": ("POST", "/v1/sweeps/{sweep_id}/cancel"),
    "prioritize": ("POST", "/v1/sweeps/{sweep_id}/prioritize"),
    "delete": ("DELETE", "/v1/sweeps/{sweep_id}"),
    "estimate": ("POST", "/v1/sweeps/{sweep_id}/estimate"),
    "results": ("GET", "/v1/sweeps/{sweep_id}?detail=false"),
    "progress": ("GET", "/v1/sweeps/{sweep_id}/progress"),
    "batches": ("GET", "/v1/sweeps/{sweep_id}/configurations/{argument}/batches"),
    "samples": (
        "GET",
        "/v1/sweeps/{sweep_id}/configurations/{argument}/batches/0/samples?kind=observables",
    ),
    "add_user": ("POST", "/v1/users"),
    "revoke_user": ("DELETE", "/v1/users/{key}"),
    "authenticate": ("GET", "/v1/sweeps?limit=1"),
}
ROUTES |= {f"{FOREIGN_PREFIX}{name}": ROUTES[name] for name in ("cancel", "prioritize", "delete")}


def open_http_client(settings: ClientSettings, timeout_s: float) -> httpx.Client:
    """Return a client that has the token and the certificate authority of `settings`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    if settings.ca_certificate:
        context.load_verify_locations(cadata=settings.ca_certificate)
    headers = {"Authorization": f"Bearer {settings.token}"}
    return httpx.Client(headers=headers, verify=context, timeout=timeout_s, trust_env=False)


def _get_key(sweep: Mapping[str, Any]) -> str:
    """A successor has the name of its predecessor."""
    return f"successor {sweep['sweep_id']}" if sweep["predecessor_id"] else str(sweep["name"])


def _extract_other_sums(result: Mapping[str, Any]) -> dict[str, int]:
    """Return the nonzero sums over batches that have no expected values."""
    sums = {"discards": result["discards"]}
    for name in ("observable_errors", "measurement_counts", "outcome_counts", "costs"):
        values = result.get(name) or {}
        items = enumerate(values) if isinstance(values, list) else values.items()
        sums |= {f"{name}[{key}]": value for key, value in items}
    return {name: value for name, value in sums.items() if value}


_intern_summary = functools.cache(SweepSummary)
"""Every list repeats the summaries of all ended sweeps."""


def extract_summaries(body: Mapping[str, Any]) -> dict[str, SweepSummary]:
    """Return the `summaries` of the `Call` whose reply is `body`."""
    names = ("state", "committed_shots", "reused_shots", "disputed_count")
    return {
        _get_key(sweep): _intern_summary(
            *(sweep[x] for x in names), tuple(sweep["successor_ids"]), sweep.get("priority", 0)
        )
        for sweep in body.get("sweeps", [body])
        if "state_counts" in sweep
    }


def summarize_reply(operation: str, body: Mapping[str, Any]) -> Any:
    """Return the fields of a JSON reply that the checker reads."""
    match operation:
        case "submit":
            return body["sweep_id"]
        case "list":
            return [(_get_key(sweep), sweep["sweep_id"]) for sweep in body["sweeps"]]
        case "results":
            return [
                {key: result[key] for key in _RESULT_KEYS}
                | {"counts": extract_counts(result), "other_sums": _extract_other_sums(result)}
                for result in body["configurations"]
            ]
        case "progress":
            return [{key: row[key] for key in _PROGRESS_KEYS} for row in body["configurations"]]
        case "batches":
            return [(row["batch"], row["shot_count"], row["digest"]) for row in body["batches"]]
    return None


class Session:
    """One client. Unless it `sends_position`, nothing but the hosts prevents a stale read."""

    def __init__(
        self, name: str, http: httpx.Client, history: History, sends_position: bool
    ) -> None:
        self.name = name
        self.sends_position = sends_position
        self._http = http
        self._failure_times_s: dict[str, float] = {}
        self._history = history
        self._position = (0, 0) if sends_position else None
        self.user_name: str | None = None
        """A user that this session has added, and acts as. None is the administrator."""

    def select_responsive(self, endpoints: Sequence[str]) -> Sequence[str]:
        """Return the endpoints that have not failed recently, or all of them if there is none."""
        since_s = self._history.get_time() - _AVOIDANCE_TIME_S
        avoided = {endpoint for endpoint, t in self._failure_times_s.items() if t > since_s}
        return [endpoint for endpoint in endpoints if endpoint not in avoided] or endpoints

    def call(
        self, endpoint: str, operation: str, key: str = "", sweep_id: str = "", argument: Any = None
    ) -> Call:
        """Send one request. The arguments are described in `Call`."""
        method, path = ROUTES[operation]
        url = endpoint + path.format(key=key, sweep_id=sweep_id, argument=argument)
        body = build_submission(key, argument) if operation == "submit" else None
        headers = {POSITION_HEADER: "{}.{}".format(*self._position)} if self._position else {}
        token_name = f"{key}{argument or ''}"
        if operation in ("add_user", "revoke_user", "prioritize", "delete"):
            headers[IDEMPOTENCY_HEADER] = token_name
        if operation == "add_user":
            body = {"name": key, "token": self._derive_token(token_name)}
        elif operation.endswith("prioritize"):
            body = {"priority": argument}
        elif operation == "estimate":
            body = {"precision": ESTIMATE_PRECISION}
        if user_name := token_name if operation == "authenticate" else self.user_name:
            headers["Authorization"] = f"Bearer {self._derive_token(user_name)}"
        start_s = self._history.get_time()
        call = Call(self.name, endpoint, operation, key, argument, start_s, 0.0, NO_REPLY, None)
        call.sent_position = self._position
        try:
            response = self._http.request(method, url, json=body, headers=headers)
            call.end_s = self._history.get_time()
            self._read_response(call, response)
        except httpx.TransportError as error:
            call.end_s, call.reply = self._history.get_time(), repr(error)
        if call.is_retryable:
            self._failure_times_s[endpoint] = call.end_s
        self._history.add_event(call)
        return call

    def _derive_token(self, user_name: str) -> str:
        administrator_header = self._http.headers["Authorization"]
        return hashlib.sha256((user_name + administrator_header).encode()).hexdigest()

    def _read_response(self, call: Call, response: httpx.Response) -> None:
        call.status = response.status_code
        if not call.is_successful:
            call.reply = response.text
            return
        if call.operation == "samples":
            call.reply = hashlib.sha256(response.content).hexdigest()
        else:
            body = json.loads(response.content or b"{}")
            call.reply = summarize_reply(call.operation, body)
            call.summaries = extract_summaries(body)
            call.sweep_state = body["state"] if "configurations" in body else ""
        epoch, index = response.headers[POSITION_HEADER].split(".")
        call.position = (int(epoch), int(index))
        if self._position:
            self._position = max(self._position, call.position)
