"""A ledger's state with the tables that only formats 5 to 8 have."""

from typing import Any, cast

from qpunet.control.ledger import model
from qpunet.control.ledger.entries import SubmitSweep
from qpunet.control.ledger.model import ConfigurationKey, Phase
from qpunet.control.ledger.released.model import (
    Audit,
    BatchResult,
    PeerAudit,
    Plan,
    Replacement,
    SharedBatch,
)
from qpunet.control.ledger.state import LedgerState, format_row_key
from qpunet.control.ledger.tables import ResidentTable, Table
from qpunet.spec.batch_sums import BatchSums

_Keys = tuple[ConfigurationKey, ...]


class ReleasedState(LedgerState):
    """A view of `state` that shares all of its attributes. The first view adds the tables.

    Attributes:
        audits: by audits key and worker ID. See `audits`.
        worker_results: the reuse keys, row keys and runs keys under which a worker has committed,
            each with the configurations that have ended since.
        batch_workers: by stream key and page index, the worker of each batch index and digest.
        unaudited_keys: by worker ID, the configurations that have ended with its audit open.
        peer_audits: by `format_worker_pair` of the two workers that agreed.
        refuted_workers: by worker ID, why its results are no longer accepted.
        replacements: by the row key of the configuration that is being computed again.
    """

    shared_batches: Table[Any]
    held_results: Table[Any]

    def __init__(self, state: LedgerState) -> None:
        self.__dict__ = vars(state)
        if "released_tables" in vars(state):
            return
        self.audits = ResidentTable("audits", dict[str, Audit], self.source)
        self.worker_results = ResidentTable("worker_results", _Keys, self.source)
        self.batch_workers = ResidentTable("batch_workers", dict[str, str], self.source)
        self.unaudited_keys = ResidentTable("unaudited_keys", _Keys, self.source)
        self.peer_audits = ResidentTable("peer_audits", tuple[PeerAudit, ...], self.source)
        self.refuted_workers = ResidentTable("refuted_workers", str, self.source)
        self.replacements = ResidentTable("replacements", Replacement, self.source)
        self.released_tables: list[ResidentTable[Any]] = [
            table
            for table in vars(self).values()
            if isinstance(table, ResidentTable) and table not in self.tables
        ]
        self.tables += self.released_tables
        self.plans.set_value_type(Plan)
        self.shared_batches.set_value_type(SharedBatch)
        self.held_results.set_value_type(BatchResult)
        for replacement in self.replacements.rows.values():
            if (status := self.statuses[format_row_key(replacement.key)]).is_active:
                self.active_statuses[status.key] = status
            self._load_estimate(status.key)

    def delete_released_rows(self) -> None:
        """Empty the added tables, and stop decoding the fields that format 9 lacks."""
        for table in self.released_tables:
            for row_key in list(table.rows):
                del table[row_key]
        self.plans.set_value_type(model.Plan)
        self.shared_batches.set_value_type(BatchSums)
        self.held_results.set_value_type(BatchSums)

    def format_request_key(self, request_id: str, sweep_id: str | None) -> str:
        return request_id

    def store_inputs(self, sweep_id: str, entry: SubmitSweep) -> None:
        for digest, text in (entry.shared_values or {}).items():
            self.shared_values[digest] = text

    def _get_held_digest(self, key: ConfigurationKey, batch_index: int) -> str | None:
        held = self.held_results.get(format_row_key(key, batch_index))
        return held.shot_digest if held else None

    def get_plan(self, key: ConfigurationKey) -> Plan | None:
        return cast(Plan | None, super().get_plan(key))

    def get_phase(self, key: ConfigurationKey) -> Phase | None:
        return None if self.is_being_replaced(key) else super().get_phase(key)

    def is_being_replaced(self, key: ConfigurationKey) -> bool:
        """Return whether a replacement runs for `key`, which takes no result meanwhile."""
        return format_row_key(key) in self.replacements.rows

    def get_original_key(self, key: ConfigurationKey) -> ConfigurationKey:
        """Return the configuration that `key` replaces, or `key` if it is no replacement."""
        count = self.sweeps[key.sweep_id].configuration_count
        return ConfigurationKey(key.sweep_id, key.configuration_index % count)

    def get_audits(self, audits_key: str) -> dict[str, Audit]:
        """Return the open audits of a configuration's row key or of a `runs_key`, by worker ID."""
        return self.audits.get(audits_key) or {}
