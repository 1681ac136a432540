"""The record of every request, reply and fault of a run, stored as JSON lines."""

import threading
import time
from pathlib import Path
from typing import Any

import msgspec

NO_REPLY = 0
FOREIGN_PREFIX = "foreign_"
"""Starts the operation of a user who neither owns the sweep nor is an administrator."""

UNAUDITED_FAULT = "miscount unaudited batches of worker"
"""The only fault that may commit wrong counts. Its worker's exclusion must dispute them."""

BACKUP_CLIENT = "backup"
"""It reads a restored backup, which must follow earlier replies but then has its own history."""


class SweepSummary(msgspec.Struct, frozen=True, array_like=True):
    """The fields of a sweep's summary that must never go backward, and its priority."""

    state: str
    committed_shots: int
    reused_shots: int
    disputed_count: int
    successor_ids: tuple[str, ...]
    priority: int = 0


class Call(msgspec.Struct, tag=True, omit_defaults=True):
    """One HTTP request and its reply. Times are seconds on the recorder's monotonic clock.

    Attributes:
        operation: a key of `ROUTES` in session.py.
        key: the idempotency key, and the name, of the sweep that the request is about. For an
            account, the user's name.
        argument: the configuration names of a submission, a configuration's index, a priority,
            or the number of an account's earlier tokens or of a sweep's earlier deletions.
        status: the HTTP status, or `NO_REPLY`.
        reply: the fields of the body that the checker reads, or the text of an error.
        summaries: by key, each sweep whose summary the reply has.
        sweep_state: the sweep's `state` in a reply with its configurations.
    """

    client: str
    endpoint: str
    operation: str
    key: str
    argument: Any
    start_s: float
    end_s: float
    status: int
    reply: Any
    sent_position: tuple[int, int] | None = None
    position: tuple[int, int] | None = None
    summaries: dict[str, SweepSummary] = {}
    sweep_state: str = ""

    @property
    def is_successful(self) -> bool:
        return 200 <= self.status < 300

    @property
    def is_deletion(self) -> bool:
        """Whether a success shows that the sweep is gone. Anyone may repeat a deletion."""
        return self.operation.removeprefix(FOREIGN_PREFIX) == "delete"

    @property
    def is_retryable(self) -> bool:
        """Whether the host declined or did not reply. A write may still have taken effect."""
        return self.status in (NO_REPLY, 429, 503, 507)


def describe_call(call: Call) -> str:
    """Return what identifies `call` in a violation's message."""
    return f"{call.operation} {call.key} on {call.endpoint}, {call.start_s:.3f}-{call.end_s:.3f} s"


class Note(msgspec.Struct, tag=True):
    """An action of the harness: `fault`, `repair`, `measurement`, or a liveness `violation`."""

    time_s: float
    kind: str
    name: str
    detail: str
    unix_time: float


Event = Call | Note


class History:
    """Appends events to a file and to `events`, from any thread."""

    def __init__(self, path: Path) -> None:
        self.events: list[Event] = []
        self._path = path
        self._lock = threading.Lock()
        self._origin_s = time.monotonic()
        path.write_bytes(b"")

    def get_time(self) -> float:
        """Return the seconds since the history began."""
        return time.monotonic() - self._origin_s

    def add_event(self, event: Event) -> None:
        with self._lock, self._path.open("ab") as file:
            self.events.append(event)
            file.write(msgspec.json.encode(event) + b"\n")

    def add_note(self, kind: str, name: str, detail: str = "") -> None:
        self.add_event(Note(self.get_time(), kind, name, detail, time.time()))


def read_history(path: Path) -> list[Event]:
    """Return the events that a `History` wrote to `path`."""
    return msgspec.json.Decoder(Event).decode_lines(path.read_bytes())
