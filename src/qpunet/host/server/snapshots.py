"""Reads all configurations of some sweeps at one ledger position, without stalling the agent."""

import itertools
from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec

from qpunet.control.ledger.caches import BoundedCache
from qpunet.control.ledger.model import (
    SKIPPED,
    ConfigurationKey,
    ConfigurationStatus,
    EstimateStatus,
)
from qpunet.control.ledger.state import LedgerState, format_row_key
from qpunet.control.replication.host import LedgerHost
from qpunet.host.server.cooperation import iterate_cooperatively
from qpunet.spec.aliases import Document
from qpunet.support.errors import UnavailableError

_PASS_COUNT = 3
"""Each pass reads the rows that changed during the last. One step reads those that remain."""


class ConfigurationRow(NamedTuple):
    """A configuration's status, the errors in its committed shots, and its estimate."""

    status: ConfigurationStatus
    error_count: int
    estimate: EstimateStatus | None


def describe_validity(status: ConfigurationStatus) -> Document:
    """Return the fields `disputed` and `successor` of a configuration's progress or result."""
    key = status.successor
    return {
        "disputed": status.dispute is not None,
        "successor": key and {"sweep_id": key.sweep_id, "index": key.configuration_index},
    }


def read_row(state: LedgerState, key: ConfigurationKey) -> ConfigurationRow:
    """Return the current row of an existing configuration."""
    status, estimate = state.get_existing_status(key), None
    if not status.is_active or key in state.active_estimates:
        estimate = state.get_estimate(key)
    error_count = state.get_packed_totals(key).tally.errors if status.committed_shots else 0
    is_shown = estimate is not None and estimate.state != SKIPPED
    return ConfigurationRow(status, error_count, estimate if is_shown else None)


def has_plan_changed(state: LedgerState, status: ConfigurationStatus) -> bool:
    """Return whether the plan of `status` has since been discarded, before its first shot."""
    current = state.get_status(status.key)
    return current is not None and current.discard_count != status.discard_count


def require_same_replica(host: LedgerHost, state: LedgerState) -> None:
    """Raise unless `state`, from before an `await`, is still that of `host`."""
    if host.state is not state:
        raise UnavailableError(f"{host.name} replaced its replica during the request")


class SnapshotReader:
    """Caches each row when it changes. A checkpoint later moves its totals to the disk."""

    def __init__(self, host: LedgerHost) -> None:
        self._host = host
        self._rows = BoundedCache[ConfigurationKey, ConfigurationRow]("progress_rows")
        self._open_reads: dict[int, dict[ConfigurationKey, ConfigurationRow]] = {}
        """The rows that each running `read_rows` has collected, by the dictionary's `id`."""
        host.subscribe(self._update_rows)

    async def read_rows(
        self, sweep_ids: Sequence[str], visit_row: Callable[[ConfigurationRow], None] | None = None
    ) -> list[list[ConfigurationRow]]:
        """Return each sweep's rows in index order. They are current until the next `await`.

        Args:
            visit_row: is called with each row while that is current, and again after a change.
        """

        def visit_key(key: ConfigurationKey) -> ConfigurationRow:
            row = self._read_row(key)
            if visit_row:
                visit_row(row)
            return row

        counts = [self._host.state.sweeps[sweep_id].configuration_count for sweep_id in sweep_ids]
        key_lists = [
            [ConfigurationKey(sweep_id, index) for index in range(count)]
            for sweep_id, count in zip(sweep_ids, counts, strict=True)
        ]
        rows: dict[ConfigurationKey, ConfigurationRow] = {}
        self._open_reads[id(rows)] = rows
        try:
            for _ in range(_PASS_COUNT):
                if len(rows) < sum(counts):
                    missing_keys = (key for key in itertools.chain(*key_lists) if key not in rows)
                    async for key in iterate_cooperatively(missing_keys):
                        rows[key] = visit_key(key)
        finally:
            del self._open_reads[id(rows)]
        return [[rows.get(key) or visit_key(key) for key in keys] for keys in key_lists]

    def _read_row(self, key: ConfigurationKey) -> ConfigurationRow:
        if (row := self._rows.get(key)) is None:
            row = read_row(self._host.state, key)
            if row.status.state != "queued":
                self._rows.put(key, row, len(msgspec.json.encode(row)))
        return row

    def _update_rows(self, keys: set[ConfigurationKey] | None) -> None:
        state = self._host.state
        if keys is None:
            self._rows.clear()
        for key in keys or ():
            self._rows.discard(key)
        for rows in self._open_reads.values():
            for key in list(rows) if keys is None else rows.keys() & keys:
                del rows[key]
        for key in keys or ():
            if format_row_key(key) in state.totals.changes and state.get_status(key):
                self._read_row(key)
