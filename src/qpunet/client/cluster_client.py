"""The client of a running cluster."""

from __future__ import annotations

import contextlib
import datetime
import hashlib
import itertools
import logging
import math
import numbers
import secrets
import time
import uuid
from collections.abc import Iterable, Iterator, Mapping
from operator import itemgetter
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self
from urllib.parse import quote

import httpx
import msgspec

from qpunet.analysis.output_files import write_secret_file
from qpunet.analysis.results import Results
from qpunet.client.connection import ClusterConnection, decode_document
from qpunet.client.successors import iterate_with_successors, select_latest_results
from qpunet.client.token_files import check_replaceable
from qpunet.operations.client_file import (
    CLIENT_FILE_VARIABLE,
    CREATED_HEADER,
    OUTDATED_HEADER,
    ClientSettings,
    find_client_file,
    read_client_file,
)
from qpunet.spec.aliases import AuditMode, Document, SampleKind
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.spec.states import FINAL_STATES
from qpunet.spec.units import parse_duration, parse_past_time
from qpunet.support.errors import InvalidInputError, SweepDeletedError, convert_file_errors

if TYPE_CHECKING:
    from qpunet.analysis.solutions import Solutions
    from qpunet.client.samples import SampleBatch
    from qpunet.client.sweep import Sweep
    from qpunet.spec.submission import Submission


_LONG_POLL_S = 3
_MAX_TEXT_LENGTH = 1000
"""Longer than any name, tag or ID, and short enough for a URL."""
_MIN_POLL_INTERVAL_S = 0.1

_logger = logging.getLogger(__name__)


def _check_text(name: str, value: object) -> str:
    if not isinstance(value, str) or value.encode(errors="replace").decode() != value:
        raise InvalidInputError(f"{name} = {value!r:.80}: expected a text in UTF-8")
    if len(value) > _MAX_TEXT_LENGTH:
        raise InvalidInputError(
            f"{name} = {value!r:.80}: expected at most {_MAX_TEXT_LENGTH} characters"
        )
    return str.__str__(value)  # msgspec rejects NumPy's subclass, and `str` names an enum's member.


def _format_key(key: object) -> str | None:
    if key is None:
        return None
    return str(key) if isinstance(key, uuid.UUID) else _check_text("idempotency_key", key)


def _get_sweep_path(sweep_id: str) -> str:
    if not isinstance(sweep_id, str) or not sweep_id.strip(". "):
        raise InvalidInputError(f"sweep_id = {sweep_id!r}: expected the ID that submit returned")
    return f"/v1/sweeps/{quote(_check_text('sweep_id', sweep_id).strip(), safe='')}"


def _get_configuration_path(sweep_id: str, index: int) -> str:
    return f"{_get_sweep_path(sweep_id)}/configurations/{_format_integer('index', index)}"


def _get_worker_file_path(worker_file_id: str) -> str:
    if not worker_file_id.isalnum():
        raise InvalidInputError(f"{worker_file_id!r} is not the ID of a worker file")
    return f"/v1/worker-files/{quote(worker_file_id.lower())}"


def _format_integer(name: str, value: object) -> str:
    if not isinstance(value, numbers.Integral) or isinstance(value, bool):
        raise InvalidInputError(f"{name} = {value!r}: expected an integer")
    return f"{value:d}"


def _convert_number(name: str, value: Any) -> float:
    with contextlib.suppress(TypeError, ValueError, OverflowError):
        if math.isfinite(number := float(value)):
            return number
    raise InvalidInputError(f"{name} = {value!r:.80}: expected a finite number")


def _check_sweep(sweep: object) -> None:
    from qpunet.client.sweep import Sweep

    if not isinstance(sweep, Sweep):
        raise InvalidInputError(
            f"sweep = {sweep!r:.80}: expected a Sweep; use Sweep.from_file for a sweep file"
        )


def _list_texts(name: str, value: object) -> list[str]:
    """A string is one text, and not a sequence of characters."""
    texts = list(value) if isinstance(value, Iterable) and not isinstance(value, str) else [value]
    return [_check_text(f"{name}[{index}]", text) for index, text in enumerate(texts)]


def _format_expiry(expires: str | float | None) -> Document:
    return {} if expires is None else {"expires": parse_duration("expires", expires)}


def _build_submission(sweep: Sweep, priority: int, tags: Iterable[str]) -> Submission:
    from qpunet.spec.submission import QueueOptions
    from qpunet.spec.validation import parse_json

    _check_sweep(sweep)
    values = {
        "priority": int(_format_integer("priority", priority)),
        "tags": _list_texts("tags", tags),
    }
    options = parse_json(QueueOptions, msgspec.json.encode(values))
    return sweep.submission.model_copy(update=dict(options))


class Client:
    """Submits sweeps to a cluster and reads their results.

    Threads and forked processes may share one client. Requests move to another host when one
    fails, and the counts that one client sees never go backward.

    Args:
        settings: a client file's path or contents. By default, the file that `QPUNET_CONFIG`
            names, else `~/.config/qpunet/client.toml`.
        retry_timeout: seconds for which a request is retried while no host can answer. By
            default 120, or 5 if no host has ever accepted a connection of this client.
    """

    def __init__(
        self,
        settings: ClientSettings | str | PathLike[str] | None = None,
        *,
        retry_timeout: float | None = None,
    ) -> None:
        settings = settings or find_client_file()
        if settings is None:
            raise InvalidInputError(
                f"no cluster is configured: set {CLIENT_FILE_VARIABLE} to a client file, such as "
                "the client.toml that `qpunet cluster up` writes"
            )
        if not isinstance(settings, ClientSettings):
            settings = read_client_file(Path(settings))
        self.settings = settings
        self._connection = ClusterConnection(settings, retry_timeout)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the sockets. Submitted sweeps go on."""
        self._connection.close()

    def request(
        self,
        method: str,
        path: str,
        *,
        params: Mapping[str, Any] | None = None,
        json: object = None,
    ) -> httpx.Response:
        """Send a request of the HTTP API with failover. Raise `QpunetError` unless it succeeds."""
        return self._connection.request(method, path, params=params, json=json)

    def submit(
        self,
        sweep: Sweep,
        *,
        idempotency_key: str | None = None,
        priority: int = 0,
        tags: Iterable[str] = (),
    ) -> str:
        """Return the sweep's ID once it is durable.

        Args:
            idempotency_key: calls with one key give one sweep. By default each gives a new one.
            priority: as for `prioritize`.
            tags: texts by which `list_sweeps` finds the sweep.
        """
        key = uuid.uuid4().hex if idempotency_key is None else idempotency_key
        return str(
            self._post_sweep(_build_submission(sweep, priority, tags), key).json()["sweep_id"]
        )

    def dry_run(self, sweep: Sweep, *, priority: int = 0, tags: Iterable[str] = ()) -> Document:
        """Return the `cpu_seconds` and the expected times of `submit`, and submit nothing."""
        body = _build_submission(sweep, priority, tags).encode_json()
        return dict(self.request("POST", "/v1/sweeps/dry-run", json=body).json())

    def _post_sweep(self, submission: Submission, key: str) -> httpx.Response:
        body = submission.model_copy(update={"idempotency_key": _format_key(key)}).encode_json()
        return self.request("POST", "/v1/sweeps", json=body)

    def _post_rerun(self, sweep_id: str, key: str | None) -> httpx.Response:
        path = f"{_get_sweep_path(sweep_id)}/rerun"
        return self.request("POST", path, json={"idempotency_key": _format_key(key)})

    def submit_or_resume(
        self,
        sweep: Sweep,
        *,
        scope: str = "",
        priority: int | None = None,
        tags: Iterable[str] = (),
    ) -> str:
        """Like `submit`, but return the user's earlier sweep with this content, `scope` and `tags`.

        An earlier sweep is submitted again if a part of it or of a successor is cancelled, failed
        or disputed, or has results of another version of the engine or of an optional decoder. So
        is a deleted one, and a finished one that used a decoder plug-in or whose decoder was not
        installed. It keeps its priority unless `priority` is given. A call adds at most one sweep.
        """
        submission = _build_submission(sweep, 0 if priority is None else priority, tags)
        content = hashlib.sha256(repr((scope, ENGINE_VERSION)).encode())
        content.update(submission.model_copy(update={"priority": 0}).encode_json())
        keys = (f"{content.hexdigest()}-{attempt}" for attempt in itertools.count())
        outdated_id = None
        while True:
            source_id, outdated_id = outdated_id, None
            with contextlib.suppress(SweepDeletedError):
                if source_id:
                    reply = self._post_rerun(source_id, next(keys))  # It keeps requested estimates.
                else:
                    reply = self._post_sweep(submission, next(keys))
                sweep_id = str(reply.json()["sweep_id"])
                sweeps = list(iterate_with_successors(sweep_id, self.get_progress))
                rows = (row for progress in sweeps for row in progress["configurations"])
                states = {part["state"] for row in rows for part in (row, row["estimate"]) if part}
                if states & {"cancelled", "failed"} and CREATED_HEADER not in reply.headers:
                    continue
                if OUTDATED_HEADER in reply.headers:
                    outdated_id = sweep_id
                    continue
                if priority is not None and priority != sweeps[0]["priority"]:
                    self.prioritize(sweep_id, priority)
                return sweep_id

    def prioritize(self, sweep_id: str, priority: int) -> Document:
        """Set the priority of a sweep and its successors, and return its summary.

        Of one user's sweeps, the highest runs first, and the oldest among equals. Other users'
        shares do not change. Only the owner or an administrator may.
        """
        body = {"priority": int(_format_integer("priority", priority))}
        return dict(
            self.request("POST", f"{_get_sweep_path(sweep_id)}/prioritize", json=body).json()
        )

    @convert_file_errors()
    def download(self, sweep_id: str, output_directory: str | PathLike[str]) -> Path:
        """Write the files that submit the same sweep again, and return the sweep file's path.

        If one of them already exists, it raises `InvalidInputError` and writes nothing.
        """
        from qpunet.client.sweep_archives import extract_sweep_archive

        response = self.request("GET", f"{_get_sweep_path(sweep_id)}/files")
        return extract_sweep_archive(response.content, Path(output_directory))

    def rerun(self, sweep_id: str, *, idempotency_key: str | None = None) -> str:
        """Submit a stored sweep again on the current engine, and return the new sweep's ID.

        The stored sweep stays as it is. `idempotency_key` is as for `submit`.
        """
        return str(self._post_rerun(sweep_id, idempotency_key).json()["sweep_id"])

    def run(self, sweep: Sweep, *, show_progress: bool = False) -> Results:
        """Submit `sweep` and return its final results."""
        return self.wait_for_results(self.submit(sweep), show_progress=show_progress)

    def list_sweeps(
        self,
        *,
        user: str | None = None,
        limit: int = 1000,
        is_active: bool = False,
        tags: Iterable[str] = (),
        name: str | None = None,
        state: str | Iterable[str] = (),
        since: datetime.date | str | float | None = None,
    ) -> list[Document]:
        """Return the sweeps that match every filter, newest first. Letter case is ignored.

        Args:
            is_active: omit ended sweeps.
            tags: all must match.
            name: a part of the name.
            state: one or several, of which any must match.
            since: the earliest submission: a date or time, local unless it states a zone, a Unix
                time, or a duration such as "7d".
        """
        params: Document = {"limit": limit, "active": is_active}
        params |= {"user": _check_text("user", user or ""), "name": _check_text("name", name or "")}
        params |= {"tag": _list_texts("tags", tags), "state": _list_texts("state", state)}
        if since is not None:
            params["since"] = f"{max(parse_past_time('since', since), 0):019.9f}"
        return list(self._get_document("/v1/sweeps", params)["sweeps"])

    def get_progress(self, sweep_id: str) -> Document:
        """Return the sweep's summary, with each configuration's state and committed shots."""
        return self._get_document(f"{_get_sweep_path(sweep_id)}/progress")

    def watch_progress(self, sweep_id: str) -> Iterator[Document]:
        """Yield the value of `get_progress` now and whenever it changes, until the sweep ends.

        Every value is of this one sweep. The last one names any successors in `successor_ids`.
        """
        previous = None
        for progress in self._poll_progress(sweep_id):
            # A wait changes `reason` and `queue_position` without a new revision.
            current = [progress.get(x) for x in ("revision", "uncommitted_shots", "configurations")]
            if current != previous or progress["state"] in FINAL_STATES:
                yield progress
            previous = current

    def _poll_progress(self, sweep_id: str) -> Iterator[Document]:
        """Yield every reply. A `reason` can change while `revision` stays."""
        yield (progress := self.get_progress(sweep_id))
        while progress["state"] not in FINAL_STATES:
            progress = self._get_document(
                f"{_get_sweep_path(sweep_id)}/progress",
                {"revision": progress["revision"], "wait": _LONG_POLL_S},
            )
            yield progress
            if progress["state"] not in FINAL_STATES:
                time.sleep(_MIN_POLL_INTERVAL_S)

    def get_results(self, sweep_id: str, *, is_detailed: bool = True) -> Results:
        """Return the results so far. `is_detailed` includes the figures per QPU and per link."""
        return Results(self._get_document(_get_sweep_path(sweep_id), {"detail": is_detailed}))

    def stream_results(self, sweep_id: str, *, is_detailed: bool = False) -> Iterator[Results]:
        """Yield this one sweep's partial results as batches commit. The last value is final."""
        for _ in itertools.groupby(self.watch_progress(sweep_id), itemgetter("revision")):
            yield (results := self.get_results(sweep_id, is_detailed=is_detailed))
            if results.state in FINAL_STATES:
                return

    def wait_for_results(self, sweep_id: str, *, show_progress: bool = False) -> Results:
        """Return the results once the sweep has ended. `show_progress` draws bars on stderr.

        It also waits for the successors of a superseded sweep. If one of them ran every
        configuration again, the results are that sweep's. Otherwise each configuration is from the
        last sweep that ran it, which its `source` names.
        """
        from qpunet.analysis.progress import display_progress

        def wait_for_sweep(current_id: str) -> Results:
            if current_id != sweep_id:
                message = "Sweep %s has superseded work, which runs again as the separate sweep %s"
                _logger.warning(message, sweep_id, current_id)
            try:
                with display_progress(is_enabled=show_progress) as update_display:
                    for progress in self._poll_progress(current_id):
                        update_display(progress)
                return self.get_results(current_id)
            except SweepDeletedError:
                if current_id != sweep_id:
                    _logger.warning(
                        "Sweep %s is deleted, so that work stays unfinished", current_id
                    )
                raise

        return select_latest_results([*iterate_with_successors(sweep_id, wait_for_sweep)])

    def cancel(self, sweep_id: str) -> Document:
        """Stop the sweep and its successors, and return its summary. Results stay readable."""
        return dict(self.request("POST", f"{_get_sweep_path(sweep_id)}/cancel").json())

    def delete(self, sweep_id: str) -> Document:
        """Delete an ended sweep permanently, and return `sweep_id` and `freed_bytes`.

        Only its owner or an administrator may. Later reads raise `SweepDeletedError`.
        """
        return dict(self.request("DELETE", _get_sweep_path(sweep_id)).json())

    def estimate(self, sweep_id: str, *, precision: float = 1.3) -> Document:
        """Add estimates where the sampled interval reaches beyond the factor `precision`.

        Returns the sweep's summary, with those configurations in `estimate_indices`. The sweep runs
        until its estimates have ended, so `wait_for_results` returns them.
        """
        path = f"{_get_sweep_path(sweep_id)}/estimate"
        return dict(
            self.request(
                "POST", path, json={"precision": _convert_number("precision", precision)}
            ).json()
        )

    def solve(
        self,
        sweep: Sweep,
        *,
        vary: tuple[str, float | str, float | str],
        target: float,
        precision: float = 1.3,
        show_progress: bool = False,
    ) -> Solutions:
        """Find, for each configuration, the value of one key at which the rate meets `target`.

        Where `sweep` has both bases, the rate is X plus Z. A repeated call resumes.

        Args:
            vary: the dotted key and the ends of its range, such as `("qpu.t2", "1 s", "100 s")`.
            target: the logical error rate per round.
            precision: of the estimates near the target, as for `estimate`.
        """
        from qpunet.client.solving import Solver

        _check_sweep(sweep)
        if not (isinstance(vary, tuple | list) and len(vary) == 3 and isinstance(vary[0], str)):
            raise InvalidInputError(f"vary = {vary!r:.80}: expected (key, low, high)")
        target = _convert_number("target", target)
        solver = Solver(sweep, vary[0], vary[1:], target, _convert_number("precision", precision))
        return solver.solve(self, show_progress=show_progress)

    def list_batches(self, sweep_id: str, index: int) -> list[Document]:
        """Return `batch`, `shot_count` and `digest` of a configuration's committed batches."""
        path = f"{_get_configuration_path(sweep_id, index)}/batches"
        return list(self._get_document(path)["batches"])

    def get_samples(
        self, sweep_id: str, index: int, batch: int, *, kind: SampleKind = "detectors"
    ) -> SampleBatch:
        """Return one committed batch's raw shots, replayed and checked against its digest."""
        from qpunet.client.samples import SampleBatch

        path = _get_configuration_path(sweep_id, index)
        path += f"/batches/{_format_integer('batch', batch)}/samples"
        return SampleBatch.from_response(self.request("GET", path, params={"kind": kind}))

    def export_plan(self, sweep_id: str, index: int = 0, *, resolve_policy: bool = False) -> str:
        """Return the plan file of a configuration that the cluster has planned.

        `resolve_policy` lists the order and every timer, as in `Sweep.export_plan`.
        """
        path = f"{_get_configuration_path(sweep_id, index)}/plan-file"
        parameters = {"resolve_policy": "true"} if resolve_policy else {}
        return self.request("GET", path, params=parameters).text

    def get_cluster_status(self) -> Document:
        """Return the cluster's processes, hosts, workers and users' shares."""
        return self._get_document("/v1/cluster")

    @convert_file_errors()
    def create_worker_file(
        self,
        path: str | PathLike[str],
        *,
        expires: str | float | None = None,
        audit: AuditMode = "sample",
    ) -> Document:
        """Write a worker file to `path`, and return its summary. Only administrators may.

        A file with a token that may be valid is not replaced.

        Args:
            expires: seconds from now, or a duration such as "12h". The default is 30 days.
            audit: "all" repeats every result of these workers, at half the throughput.
        """
        check_replaceable(self, Path(path))
        Path(path).parent.mkdir(parents=True, exist_ok=True)
        options = _format_expiry(expires) | {"token": secrets.token_urlsafe(32), "audit": audit}
        summary = dict(self.request("POST", "/v1/worker-files", json=options).json())
        write_secret_file(Path(path), summary.pop("content"))
        return summary

    def list_worker_files(self) -> list[Document]:
        """Return each file's `id`, `state`, `audit`, `created_by`, `created_at`, `expires_at`."""
        return list(self._get_document("/v1/worker-files")["worker_files"])

    def renew_worker_file(
        self, worker_file_id: str, *, expires: str | float | None = None
    ) -> Document:
        """Let a worker file expire `expires` from now, and return its summary.

        Its workers keep running. `expires` is as for `create_worker_file`. Only administrators may.
        """
        options = _format_expiry(expires)
        path = f"{_get_worker_file_path(worker_file_id)}/renew"
        return dict(self.request("POST", path, json=options).json())

    def revoke_worker_file(self, worker_file_id: str) -> None:
        """Revoke a worker file. Its workers lose their leases and exit."""
        self.request("DELETE", _get_worker_file_path(worker_file_id))

    def enable_worker_file(self, worker_file_id: str) -> None:
        """Enable a worker file, which a restore has disabled. Only administrators may."""
        self.request("POST", f"{_get_worker_file_path(worker_file_id)}/enable")

    def enable_user(self, name: str) -> None:
        """Enable a user's token, which a restore has disabled. Only administrators may."""
        self.request("POST", f"/v1/users/{quote(name, safe='')}/enable")

    def _get_document(self, path: str, params: Mapping[str, Any] | None = None) -> Document:
        return decode_document(self.request("GET", path, params=params))
