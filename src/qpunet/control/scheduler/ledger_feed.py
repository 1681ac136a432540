"""Keeps the scheduler's queue equal to the ledger, in steps of bounded cost."""

import logging
import math
from collections import deque
from collections.abc import Iterator

from qpunet.control.ledger.model import ConfigurationKey, ConfigurationStatus, Phase
from qpunet.control.ledger.state import LedgerState
from qpunet.control.ledger.statuses import require_status
from qpunet.control.scheduler.protocol import SHOTS_PER_RUN
from qpunet.control.scheduler.scheduler import Scheduler
from qpunet.control.scheduler.traits import derive_traits, predict_shot_seconds
from qpunet.control.scheduler.work import Work
from qpunet.spec.estimates import MIN_RUN_COUNT
from qpunet.support.errors import UnavailableError
from qpunet.support.processes.failure_causes import AGENT_ERRORS

_logger = logging.getLogger(__name__)

_MIN_RUN_SECONDS = 0.3
_MAX_PREFIX_GROWTH = 8
_MAX_IMMEDIATE_KEY_COUNT = 1000
_MAX_IMMEDIATE_BYTES = 2 << 20
"""Adding a configuration parses and hashes its JSON, while the leader sends no heartbeat."""


def get_batch_limit(status: ConfigurationStatus, error_count: int) -> int:
    """Return how many batches are worth running, given the errors in the committed prefix."""
    if status.max_errors is None:
        return status.batch_count
    limit = max(_MAX_PREFIX_GROWTH // 2, _MAX_PREFIX_GROWTH * status.prefix_length)
    if error_count:
        limit = min(limit, math.ceil(status.prefix_length * status.max_errors / error_count) + 1)
    return min(limit, status.batch_count)


class LedgerFeed:
    """Fills a new `scheduler` from `state`, through calls of `update_next` that alternate users.

    Attributes:
        failures: why the rows of some configurations cannot be scheduled. The caller ends them.
        postponed_keys: those that this host lacked a resource for. See `retry_postponed`.
    """

    def __init__(self, scheduler: Scheduler, state: LedgerState) -> None:
        self.failures: dict[ConfigurationKey, str] = {}
        self.postponed_keys: set[ConfigurationKey] = set()
        self._scheduler = scheduler
        self._queue = scheduler.queue
        self._state = state
        self._added_bytes = 0
        self._backlogs = deque(map(self._iterate_keys, state.sweeps.queued_counts))

    def handle_change(self, keys: set[ConfigurationKey]) -> None:
        """Update the configurations `keys`. Of many or large ones, unplanned ones are deferred."""
        remaining_keys, self._added_bytes = deque(sorted(keys)), 0
        if len(keys) <= _MAX_IMMEDIATE_KEY_COUNT:
            while remaining_keys and self._added_bytes < _MAX_IMMEDIATE_BYTES:
                self.update_key(remaining_keys.popleft())
        if remaining_keys:
            self._backlogs.append(iter(remaining_keys))
            works = filter(None, map(self._queue.works.get, remaining_keys))
            for key in [work.key for work in works if work.batch_size]:
                self.update_key(key)

    def retry_postponed(self) -> None:
        """Let `update_next` try `postponed_keys` again."""
        if self.postponed_keys:
            self._backlogs.append(iter(sorted(self.postponed_keys)))
            self.postponed_keys.clear()

    def update_next(self) -> bool:
        """Update one deferred configuration, and return False if none is left."""
        while self._backlogs:
            if key := next(self._backlogs[0], None):
                self._backlogs.rotate(-1)
                self.update_key(key)
                return True
            self._backlogs.popleft()
        return False

    def update_key(self, key: ConfigurationKey) -> None:
        """Make the configuration `key` in the queue equal to that in the ledger."""
        self.failures.pop(key, None)
        try:
            self._update_work(key)
        except UnavailableError:
            raise
        except Exception as error:  # It would stop every leader, since all have the same rows.
            _logger.exception("cannot schedule a configuration", extra={"configuration": key})
            if isinstance(error, AGENT_ERRORS):
                self.postponed_keys.add(key)
            else:
                self.failures[key] = f"cannot schedule: {type(error).__name__}: {error}"
            if work := self._queue.works.get(key):
                self._scheduler.remove_work(work)

    def _update_work(self, key: ConfigurationKey) -> None:
        if sweep := self._state.sweeps.active.get(key.sweep_id):
            self._queue.set_priority(key.sweep_id, sweep.priority)
        work, phase = self._queue.works.get(key), self._state.get_phase(key)
        if phase == "estimate" and not self._state.active_estimates[key].target_run_count:
            phase = None  # The leader may still skip it.
        if phase is None:
            if work:
                self._scheduler.remove_work(work)
            return
        discard_count = require_status(self._state, key).discard_count
        if work is None or work.phase != phase or work.discard_count != discard_count:
            work = self._add_work(key, phase)
            work.discard_count = discard_count
        previous_limit = work.batch_limit
        if phase == "estimate":
            self._update_estimate(work)
        elif (status := self._state.active_statuses[key]).batch_size:
            self._update_sampling(work, status)
        if work.batch_limit > previous_limit:
            self._scheduler.wake_holders(work)

    def _iterate_keys(self, owner: str) -> Iterator[ConfigurationKey]:
        for sweep in self._state.sweeps.iterate_newest_active(owner):
            for index in range(sweep.configuration_count):
                yield ConfigurationKey(sweep.sweep_id, index)

    def _add_work(self, key: ConfigurationKey, phase: Phase) -> Work:
        traits = derive_traits(self._state, key)
        self._added_bytes += len(self._state.get_spec(key).configuration_json)
        sweep = self._state.sweeps[key.sweep_id]
        request_index = max(sweep.submission_index, sweep.estimate_request_index)
        if key.sweep_id not in self._queue.sweeps:
            has_priority = sweep.committed_shots == sweep.reused_shots
            if phase == "estimate":
                runs_key = self._state.active_estimates[key].runs_key
                has_priority = not self._state.get_estimate_runs(runs_key)
            self._queue.add_sweep(key.sweep_id, sweep.owner, request_index, has_priority)
            self._queue.set_priority(key.sweep_id, sweep.priority)
        status = self._state.active_statuses.get(key)
        shot_count = status.requested_shots if status else MIN_RUN_COUNT * SHOTS_PER_RUN
        key = status.key if status else key  # The ledger keeps that object anyway.
        work = self._scheduler.add_work(key, shot_count, phase, traits)
        work.request_index = sweep.submission_index if phase == "sample" else request_index
        if work.sweep.shot_count == shot_count:  # Sorting many new sweeps at once would take long.
            work.sweep.user.update_indices()
        return work

    def _set_plan(self, work: Work) -> None:
        plan = self._state.get_stored_plan(work.key)
        assert plan is not None
        seconds = predict_shot_seconds(plan)
        if work.phase == "sample":
            timeline = plan.timeline_digest and f"{plan.timeline_digest}/{plan.batch_size}"
            self._scheduler.set_plan(
                work, plan.batch_size, seconds, timeline, plan.reuse_key, plan.decoder_version
            )
        else:
            seconds += _MIN_RUN_SECONDS / SHOTS_PER_RUN
            runs_key = self._state.active_estimates[work.key].runs_key
            self._scheduler.set_plan(
                work, SHOTS_PER_RUN, seconds, None, runs_key, plan.decoder_version
            )

    def _update_sampling(self, work: Work, status: ConfigurationStatus) -> None:
        if not work.batch_size:
            self._set_plan(work)
        totals = self._state.get_packed_totals(work.key) if status.max_errors else None
        error_count = totals.tally.errors if totals else 0
        work.batch_limit = get_batch_limit(status, error_count)
        work.set_committed(status.prefix_length, status.later_batches)

    def _update_estimate(self, work: Work) -> None:
        estimate = self._state.active_estimates[work.key]
        if not work.batch_size:
            self._set_plan(work)
        work.batch_limit, run_count = estimate.target_run_count, estimate.run_count
        runs = self._state.get_estimate_runs(estimate.runs_key)
        work.set_committed(run_count, (index for index in runs if index >= run_count))
