"""The public client, with a record of every answer in the form that the checker reads."""

import time
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import msgspec

from faults.history import Call
from faults.session import extract_summaries, summarize_reply
from qpunet import Client, Sweep

_ALL_SWEEPS = 10**9


def format_configuration_name(key: str, index: int) -> str:
    """Return the checker's key for the expected results of a sweep's configuration."""
    return f"{key}/{index}"


class RecordingClient:
    """Identifies sweeps by their names, which must be unique. Threads may share one client.

    Attributes:
        calls: with the times of `time.monotonic`, which all processes of a machine share.
        sweep_ids: by name, the sweeps that this client has submitted or listed.
    """

    def __init__(self, name: str, client: Client) -> None:
        self.name = name
        self.calls: list[Call] = []
        self.sweep_ids: dict[str, str] = {}
        self._client = client
        self._rows: dict[bytes, dict[str, Any]] = {}

    def submit(self, sweep: Sweep) -> Call:
        """Submit `sweep`."""
        names = [format_configuration_name(sweep.name, index) for index in range(len(sweep))]
        call = self._record(
            "submit", sweep.name, lambda: {"sweep_id": self._client.submit(sweep)}, names
        )
        self.sweep_ids[sweep.name] = call.reply
        return call

    def list_sweeps(self) -> Call:
        """List the sweeps of all users."""
        call = self._record(
            "list", "", lambda: {"sweeps": self._client.list_sweeps(limit=_ALL_SWEEPS)}
        )
        self.sweep_ids.update(call.reply)
        return call

    def get_results(self, key: str, is_detailed: bool = True) -> Call:
        """Read the results of the sweep `key`."""
        sweep_id = self.sweep_ids[key]
        return self._record(
            "results", key, lambda: self._client.get_results(sweep_id, is_detailed=is_detailed)
        )

    def watch_progress(self, key: str) -> Iterator[Call]:
        """Yield each change of the sweep `key`, until it ends."""
        start_s = time.monotonic()
        for progress in self._client.watch_progress(self.sweep_ids[key]):
            yield self._add_call("progress", key, None, start_s, progress)
            start_s = time.monotonic()

    def list_batches(self, key: str, index: int) -> Call:
        """List the committed batches of configuration `index` of the sweep `key`."""
        sweep_id = self.sweep_ids[key]
        return self._record(
            "batches", key, lambda: {"batches": self._client.list_batches(sweep_id, index)}, index
        )

    def cancel(self, key: str) -> Call:
        """Cancel the sweep `key`."""
        return self._record("cancel", key, lambda: self._client.cancel(self.sweep_ids[key]))

    def _record(
        self, operation: str, key: str, send: Callable[[], Mapping[str, Any]], argument: Any = None
    ) -> Call:
        start_s = time.monotonic()
        return self._add_call(operation, key, argument, start_s, send())

    def _add_call(
        self, operation: str, key: str, argument: Any, start_s: float, body: Mapping[str, Any]
    ) -> Call:
        end_s, reply = time.monotonic(), summarize_reply(operation, body)
        if operation in ("results", "progress"):
            reply = list(map(self._intern_row, reply))
        call = Call(self.name, "any host", operation, key, argument, start_s, end_s, 200, reply)
        call.summaries = extract_summaries(body)
        self.calls.append(call)
        return call

    def _intern_row(self, row: dict[str, Any]) -> dict[str, Any]:
        """Store equal rows once. A queued row keeps only the first word of its changing reason."""
        if row["state"] == "queued" and row["reason"]:
            row["reason"] = row["reason"].split()[0]
        return self._rows.setdefault(msgspec.json.encode(row), row)
