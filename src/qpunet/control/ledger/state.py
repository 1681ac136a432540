"""The ledger's state, and the queries on it. Only `transitions` changes it."""

from collections.abc import Iterable
from functools import partial
from typing import Any

from msgspec.structs import replace

from qpunet.control.ledger.caches import BoundedCache
from qpunet.control.ledger.digest_pages import DigestPageTable
from qpunet.control.ledger.entries import CancelSweep, Entry, EntryPart, Outcome, SubmitSweep
from qpunet.control.ledger.model import DIGEST_PAGE_SIZE as DIGEST_PAGE_SIZE
from qpunet.control.ledger.model import (
    BatchFormat,
    Certificate,
    ConfigurationKey,
    ConfigurationSpec,
    ConfigurationStatus,
    EstimateStatus,
    Phase,
    Plan,
    Position,
    Purge,
    ReuseSources,
    StoredSweep,
    Totals,
    UnauditedResults,
    User,
    hash_token,
)
from qpunet.control.ledger.plan_details import insert_details
from qpunet.control.ledger.shared_values import insert_shared_values
from qpunet.control.ledger.sweep_table import SweepTable
from qpunet.control.ledger.tables import ResidentTable, RowCache, RowSource, Table, Value
from qpunet.control.ledger.worker_credentials import WorkerCredential
from qpunet.spec.batch_sums import BatchSums
from qpunet.spec.estimates import RunResult
from qpunet.support.network.members import Member

_CONFIGURATION_BYTES, _RUNNING_BYTES = 1 << 10, 8 << 10
"""Cancelling a configuration costs as much as submitting the first, plus the second if it runs."""


def format_row_key(key: ConfigurationKey, index: int | None = None) -> str:
    """Return the table key of a configuration, or of one of its pages or batches."""
    prefix = f"{key.sweep_id}/{key.configuration_index}"
    return prefix if index is None else f"{prefix}/{index}"


def includes_position(last: Position, epoch_ends: dict[str, int], position: Position) -> bool:
    """Return whether the history that has `epoch_ends` and ends at `last` includes `position`."""
    if position.epoch >= last.epoch:
        return position <= last
    if (last_index := epoch_ends.get(str(position.epoch))) is not None:
        return position.index <= last_index
    # A ledger from before `epoch_ends` existed lacks the ends of its first epochs.
    return all(position.epoch < int(epoch) for epoch in epoch_ends)


class LedgerState:
    """The result of applying every record up to `position`.

    Memory holds the users, members, and active sweeps and statuses. Other rows load on demand.

    Attributes:
        active_statuses: the queued and running configurations, in order of submission.
        active_estimates: the queued and running estimates.
        estimate_groups: their keys, by `runs_key`.
        plan_sources, reuse_sources, prefix_totals, shared_*: see `qpunet.control.ledger.reuse`.
        error_pages: see `qpunet.control.ledger.batch_errors`.
        held_results: by first index, the `later_batches` of a configuration with `max_errors`.
        plan_details: by sweep ID, `/` and digest. See `qpunet.control.ledger.plan_details`.
        source: the rows of the last checkpoint.
        holder_pages: see `qpunet.control.ledger.holders`.
        entry_parts, open_entries: see `qpunet.control.ledger.entry_parts`.
        unaudited_*, suspect_workers: see `qpunet.control.ledger.unaudited`.
        epoch_ends: the last index of each earlier epoch that has a record.
        epoch_labels: by epoch, the number that clients see in its stead: see `LabelEpoch`.
        versions: under `engine`, that of the last `SetEngineVersion`. Under `ledger`, the format
            of the rows, from format 9 on.
        request_outcomes: by `format_request_key`. No row expires, as no delay is bounded.
        deleted_sweeps, purges: see `qpunet.control.ledger.deletion`.
        counters: under `deleted_shots`, the committed shots of all deleted sweeps.
        shared_values: by sweep ID, `/` and digest. See `qpunet.control.ledger.shared_values`.
        user_files: by blob digest, `/` and user, the number of sweeps that were submitted with it.
        configuration_tables: those with a row under a configuration's `format_row_key`.
        sweep_tables: those in which the key of each of a sweep's rows starts with its ID and `/`.
        batch_formats: caches `get_batch_format` for running configurations.
        changed_keys: the configurations that changed since the owner last cleared this set.
    """

    def __init__(self, source: RowSource, position: Position) -> None:
        self.source, self.position = source, position
        cache: RowCache = BoundedCache("table_rows")
        self.deleted_sweeps = Table("deleted_sweeps", int, source)
        self.purges = ResidentTable("purges", Purge, source)
        self.counters = ResidentTable("counters", int, source)
        self.user_files = ResidentTable("user_files", int, source)
        self.sweeps = SweepTable(source, cache, self.deleted_sweeps)
        self.users = ResidentTable("users", User, source)
        self.worker_credentials = ResidentTable("worker_credentials", WorkerCredential, source)
        self.hosts = ResidentTable("hosts", Member, source)
        self.epoch_ends = ResidentTable("epoch_ends", int, source)
        self.epoch_labels = ResidentTable("epoch_labels", int, source)
        self.certificates = ResidentTable("certificates", Certificate, source)
        self.blob_references = ResidentTable("blob_references", int, source)
        self.versions = ResidentTable("versions", int, source)
        self.request_outcomes = Table("request_outcomes", Outcome, source)
        self.specs = Table("specs", ConfigurationSpec, source, BoundedCache("specs"), expansion=1)
        self.shared_values = Table("shared_values", str, source, cache, expansion=1)
        self.statuses = Table("statuses", ConfigurationStatus, source, cache, expansion=2)
        self.plans = Table("plans", Plan, source, cache, expansion=1)
        self.plan_details = Table("plan_details", str, source, cache, expansion=1)
        self.totals = Table("totals", Totals, source, cache)
        self.digest_pages = DigestPageTable(source, cache)
        self.error_pages = Table("error_pages", dict[int, int], source, cache)
        self.held_results = Table("held_results", BatchSums, source, cache)
        self.estimates = Table("estimates", EstimateStatus, source, cache, expansion=2)
        self.estimate_runs = Table("estimate_runs", dict[int, RunResult], source, cache)
        self.plan_sources = Table("plan_sources", ConfigurationKey, source, cache)
        self.reuse_sources = Table("reuse_sources", ReuseSources, source, cache)
        self.prefix_totals = Table("prefix_totals", Totals, source, cache)
        self.shared_batches = Table("shared_batches", BatchSums, source, cache)
        self.shared_pages = Table("shared_pages", dict[str, int], source, cache)
        self.shared_counts = ResidentTable("shared_counts", int, source)
        self.holder_pages = Table("holder_pages", tuple[ConfigurationKey, ...], source, cache)
        self.entry_parts = Table("entry_parts", bytes, source)
        self.open_entries = ResidentTable("open_entries", tuple[int, int], source)
        self.unaudited_results = Table("unaudited_results", UnauditedResults, source, cache)
        self.unaudited_counts = Table("unaudited_counts", tuple[int, int], source, cache)
        self.unaudited_pages = Table("unaudited_pages", tuple[tuple[str, int], ...], source, cache)
        self.suspect_workers = ResidentTable("suspect_workers", int, source)
        self.tables: list[Table[Any]] = [t for t in vars(self).values() if isinstance(t, Table)]
        self.configuration_tables: list[Table[Any]] = [
            self.specs,
            self.statuses,
            self.plans,
            self.totals,
            self.prefix_totals,
            self.estimates,
        ]
        self.sweep_tables = [
            *self.configuration_tables,
            self.digest_pages,
            self.error_pages,
            self.held_results,
            self.plan_details,
            self.shared_values,
            self.request_outcomes,
            self.estimate_runs,
            self.holder_pages,
        ]
        self.batch_formats: dict[ConfigurationKey, BatchFormat] = {}
        self.changed_keys: set[ConfigurationKey] = set()
        self.active_statuses: dict[ConfigurationKey, ConfigurationStatus] = {}
        self.active_estimates: dict[ConfigurationKey, EstimateStatus] = {}
        self.estimate_groups: dict[str, set[ConfigurationKey]] = {}
        for sweep_id, sweep in self.sweeps.active.items():
            statuses = self.list_statuses(sweep_id)
            self.active_statuses.update((s.key, s) for s in statuses if s.is_active)
            for status in statuses if sweep.active_estimate_count else ():
                self._load_estimate(status.key)

    def _load_estimate(self, key: ConfigurationKey) -> None:
        if (estimate := self.get_estimate(key)) and estimate.is_active:
            self.active_estimates[key] = estimate
            self.estimate_groups.setdefault(estimate.runs_key, set()).add(key)

    @property
    def members(self) -> dict[str, Member]:
        """The cluster's hosts by name."""
        return self.hosts.rows

    def is_in_service(self, host_name: str) -> bool:
        """Return whether a host is a member that is not draining."""
        return host_name in self.members and not self.members[host_name].is_draining

    def includes(self, position: Position) -> bool:
        """Return whether `position` is in this state's history, as opposed to later or a
        rolled-back host's."""
        return includes_position(self.position, self.epoch_ends.rows, position)

    @property
    def client_position(self) -> Position:
        """`position` in the form that clients send back, which also names this history."""
        epoch = self.position.epoch
        return Position(self.epoch_labels.get(str(epoch)) or epoch, self.position.index)

    def includes_client_position(self, position: Position) -> bool:
        """Return whether `position` is this or an earlier `client_position` of this history."""
        for epoch, label in reversed(self.epoch_labels.rows.items()):
            if label == position.epoch:
                return self.includes(Position(int(epoch), position.index))
        return self.epoch_labels.get(str(position.epoch)) is None and self.includes(position)

    def has_request(self, request_id: str) -> bool:
        """Return whether an entry with `request_id` has been applied."""
        return self.request_outcomes.get(request_id) is not None

    def count_buffered_specs(self) -> int:
        """Return how many added or removed configurations no checkpoint has stored yet."""
        return len(self.specs.changes)

    def estimate_sweep_bytes(self, entry: Entry, entry_bytes: int) -> int:
        """Return the size of the sweep that `entry` would add or cancel, or 0 if there is none."""
        if isinstance(entry, CancelSweep) and (sweep := self.sweeps.active.get(entry.sweep_id)):
            running_bytes = _RUNNING_BYTES * sweep.state_counts.get("running", 0)
            return _CONFIGURATION_BYTES * sweep.configuration_count + running_bytes
        if isinstance(entry, SubmitSweep | EntryPart) and entry.sweep_id:
            size_bytes = entry_bytes if isinstance(entry, SubmitSweep) else entry.entry_bytes
            return 0 if self.sweeps.has_row(entry.sweep_id) else size_bytes
        return 0

    def format_request_key(self, request_id: str, sweep_id: str | None) -> str:
        """Return a key in `request_outcomes`. A sweep's deletion removes those of its requests."""
        is_released = self.request_outcomes.has_row(request_id)
        return request_id if is_released or sweep_id is None else f"{sweep_id}/{request_id}"

    def store_inputs(self, sweep_id: str, entry: SubmitSweep) -> None:
        """Store the shared values of the new sweep `sweep_id`, and count its files."""
        for digest, text in (entry.shared_values or {}).items():
            self.shared_values[f"{sweep_id}/{digest}"] = text
        self.count_user_files(entry.owner, entry.blob_digests, 1)

    def count_user_files(self, user: str, digests: Iterable[str], change: int) -> None:
        """Add `change` to the rows of `digests` in `user_files`."""
        for key in (f"{digest}/{user}" for digest in digests):
            self.user_files[key] = (self.user_files.get(key) or 0) + change or None

    def get_shared_value(self, sweep_id: str, digest: str) -> str:
        """Return a value that a sweep's configurations share. Format 8 keys it by digest alone."""
        return self.shared_values.get(f"{sweep_id}/{digest}") or self.shared_values[digest]

    def _get_row(self, table: Table[Value], key: ConfigurationKey) -> Value | None:
        """The rows of a deleted sweep are absent, even before they have been purged."""
        return None if key.sweep_id in self.purges.rows else table.get(format_row_key(key))

    def _get_existing_row(self, table: Table[Value], key: ConfigurationKey) -> Value:
        if (value := self._get_row(table, key)) is None:
            self.sweeps.require_not_deleted(key.sweep_id)
        return value or table[format_row_key(key)]

    def get_sweep(self, sweep_id: str) -> StoredSweep | None:
        """Return a sweep, or None if `sweep_id` is unknown or deleted."""
        return self.sweeps.get(sweep_id)

    def list_sweeps(self) -> list[StoredSweep]:
        """Return every sweep, oldest first."""
        return list(self.sweeps.iterate_newest())[::-1]

    def get_status(self, key: ConfigurationKey) -> ConfigurationStatus | None:
        """Return a configuration's progress, or None if `key` is unknown."""
        return self.active_statuses.get(key) or self._get_row(self.statuses, key)

    def get_existing_status(self, key: ConfigurationKey) -> ConfigurationStatus:
        """Return a configuration's progress. Raise `SweepDeletedError` if it no longer exists."""
        return self.active_statuses.get(key) or self._get_existing_row(self.statuses, key)

    def list_statuses(self, sweep_id: str) -> list[ConfigurationStatus]:
        """Return the progress of each configuration of an existing sweep, in index order."""
        indices = range(self.sweeps[sweep_id].configuration_count)
        return [self.get_existing_status(ConfigurationKey(sweep_id, i)) for i in indices]

    def get_spec(self, key: ConfigurationKey) -> ConfigurationSpec:
        """Return an existing configuration as it was submitted."""
        spec = self._get_existing_row(self.specs, key)
        get_value = partial(self.get_shared_value, key.sweep_id)
        text = insert_shared_values(spec.configuration_json, get_value)
        return replace(spec, configuration_json=text)

    def get_plan(self, key: ConfigurationKey) -> Plan | None:
        """Return a configuration's plan, or None if none is committed."""
        plan, prefix = self.get_stored_plan(key), f"{key.sweep_id}/"
        return plan and insert_details(plan, lambda digest: self.plan_details[prefix + digest])

    def get_stored_plan(self, key: ConfigurationKey) -> Plan | None:
        """Like `get_plan`, but it may lack the large parts: see `plan_details`."""
        return self._get_row(self.plans, key)

    def get_batch_format(self, key: ConfigurationKey) -> BatchFormat | None:
        """Return the part of `get_plan` that each commit needs. Plans outgrow their cache."""
        batch_format = self.batch_formats.get(key)
        if batch_format is None and (plan := self.get_stored_plan(key)):
            batch_format = BatchFormat(plan.program_digest, plan.reuse_key)
            if key in self.active_statuses:
                self.batch_formats[key] = batch_format
        return batch_format

    def get_reuse_key(self, key: ConfigurationKey) -> str | None:
        """Return the `Plan.reuse_key` of a configuration, or None if it has no plan."""
        return batch_format.reuse_key if (batch_format := self.get_batch_format(key)) else None

    def get_packed_totals(self, key: ConfigurationKey) -> Totals:
        """Return the stored form of `get_totals`, in which the lists may be incomplete."""
        return self.totals.get(format_row_key(key)) or Totals()

    def get_totals(self, key: ConfigurationKey) -> Totals:
        """Return the sums over a configuration's committed batches."""
        return self.get_packed_totals(key).unpack()

    def get_batch_digest(self, key: ConfigurationKey, batch_index: int) -> str | None:
        """Return the shot digest of a committed batch, or None if it is not committed."""
        page = self.digest_pages.get(format_row_key(key, batch_index // DIGEST_PAGE_SIZE))
        return page.get(batch_index) if page else None

    def get_recorded_digest(self, key: ConfigurationKey, batch_index: int) -> str | None:
        """Return the shot digest of a batch that is committed or held, or None."""
        if digest := self.get_batch_digest(key, batch_index):
            return digest
        status = self.get_status(key)
        if status is None or not status.has_batch(batch_index):
            return None
        return self._get_held_digest(key, batch_index)

    def _get_held_digest(self, key: ConfigurationKey, batch_index: int) -> str | None:
        for first_index in range(batch_index, -1, -1):
            if sums := self.held_results.get(format_row_key(key, first_index)):
                return sums.batches[batch_index - first_index].shot_digest
        return None

    def get_batch_digests(self, key: ConfigurationKey) -> dict[int, str]:
        """Return the shot digests of an existing configuration's committed batches, in order."""
        digests: dict[int, str] = {}
        for page_index in self.list_digest_pages(key):
            digests.update(self.digest_pages.list_digests(format_row_key(key), page_index))
        return digests

    def list_digest_pages(self, key: ConfigurationKey) -> list[int]:
        """Return the indices of the pages that may hold an existing configuration's digests."""
        return self.get_existing_status(key).list_digest_pages()

    def get_outcome_digest(self, key: ConfigurationKey) -> str:
        """Return the hash of an existing configuration's committed shot digests."""
        final_digest = self.get_existing_status(key).outcome_digest
        return final_digest or self.digest_pages.compute_outcome_digest(
            format_row_key(key), self.list_digest_pages(key)
        )

    def get_estimate(self, key: ConfigurationKey) -> EstimateStatus | None:
        """Return a configuration's estimate, or None if none was requested."""
        return self.active_estimates.get(key) or self._get_row(self.estimates, key)

    def get_estimate_runs(self, runs_key: str) -> dict[int, RunResult]:
        """Return the committed runs of `EstimateStatus.runs_key`, by run index."""
        return self.estimate_runs.get(runs_key) or {}

    def get_phase(self, key: ConfigurationKey) -> Phase | None:
        """Return the kind of work that a configuration needs now, or None if it needs none."""
        if key in self.active_statuses:
            return "sample"
        return "estimate" if key in self.active_estimates else None

    def authenticate(self, token: str) -> User | None:
        """Return the user who holds `token`, or None if it is unknown or revoked."""
        user = self.users.get(hash_token(token))
        return user if user and not user.is_revoked else None

    def list_users(self) -> list[User]:
        """Return the users with an unrevoked token, by name."""
        users = (user for user in self.users.rows.values() if not user.is_revoked)
        return sorted(users, key=lambda user: user.name)

    def accepts_workers(self, now: float) -> bool:
        """Return whether any worker file is valid at the Unix time `now`."""
        return any(row.get_state(now) == "valid" for row in self.worker_credentials.rows.values())
