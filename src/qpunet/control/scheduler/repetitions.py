"""Repeats the committed results of suspect workers, which audits had only sampled.

The ledger records a fingerprint of each committed batch and run that no other machine has repeated,
with its worker process. Once that worker is excluded, other machines repeat all of them, 16 leases
at a time, also under a new leader. A result is disputed if its repetition differs and a further
machine does not agree with the worker either. It is also disputed if for 10 minutes no host and no
worker with another hostname can run it, or if the engine or the estimator has changed.
"""

import math

from qpunet.control.ledger import unaudited
from qpunet.control.ledger.entries import EndRepetition
from qpunet.control.ledger.model import UnauditedResults
from qpunet.control.ledger.state import LedgerState
from qpunet.control.scheduler.audits import AuditTable
from qpunet.control.scheduler.failures import Restriction
from qpunet.control.scheduler.protocol import SHOTS_PER_RUN, Fingerprint
from qpunet.control.scheduler.reuse_keys import format_runs_key
from qpunet.control.scheduler.traits import derive_traits, predict_shot_seconds
from qpunet.control.scheduler.user_queue import SweepQueue, UserQueue
from qpunet.control.scheduler.windows import Window
from qpunet.control.scheduler.work import Family, Work
from qpunet.spec.engine_version import ENGINE_VERSION

_MAX_WINDOW_COUNT = 16
"""The repetitions that run at once, so that they leave most machines to new work.

Those that wait for a machine do not count, or they would delay all others until their deadlines.
"""

_RecordId = tuple[str, int]
"""A worker's ID, and the sequence number of its `UnauditedResults`."""


class Repetitions:
    """Opens a window for each `UnauditedResults` of a suspect worker, a few at a time.

    Their works are in no queue, since the configurations may have ended. No user is charged.
    """

    def __init__(self, audits: AuditTable, state: LedgerState) -> None:
        self._audits = audits
        self._state = state
        self._user = UserQueue("")
        self._next_numbers: dict[str, int] = {}
        self._windows: dict[_RecordId, Window | None] = {}
        """None stands for results that this version cannot compute."""

    def advance(self, now: float) -> list[EndRepetition]:
        """Start further repetitions, and return the decisions that the ledger still lacks."""
        state = self._state
        for record_id in [x for x in self._windows if not unaudited.get_results(state, *x)]:
            if window := self._windows.pop(record_id):  # It is open if its sweep was deleted.
                self._audits.remove_work(window.work)
        waiting_count = sum(x.deadline < math.inf for x in self._windows.values() if x)
        for worker_id in state.suspect_workers.rows:
            if worker_id not in self._next_numbers:
                self._audits.windows.audit_all_results(worker_id, None)
            for number in range(
                self._next_numbers.setdefault(worker_id, state.suspect_workers[worker_id]),
                unaudited.list_due_numbers(state, worker_id).stop,
            ):
                if len(self._windows) - waiting_count >= _MAX_WINDOW_COUNT:
                    break
                self._next_numbers[worker_id] = number + 1
                if results := unaudited.get_results(state, worker_id, number):
                    self._windows[worker_id, number] = self._open_window(results, now)
        return [
            EndRepetition(*record_id, window.wrong_indices if window else None)
            for record_id, window in self._windows.items()
            if window is None or window not in self._audits.windows.closed
        ]

    def _open_window(self, results: UnauditedResults, now: float) -> Window | None:
        key = results.key
        status, plan = self._state.get_status(key), self._state.get_plan(key)
        if (
            not (status and plan)
            or (plan.engine_version, status.discard_count)
            != (ENGINE_VERSION, results.discard_count)
            or results.runs_key not in (None, format_runs_key(key, plan))
        ):
            return None
        sweep, traits = SweepQueue(key.sweep_id, self._user, 0), derive_traits(self._state, key)
        sweep.audits.is_resumed = True
        work = Work(key, sweep, Family(sweep), status.requested_shots, results.phase, traits)
        work.batch_size = SHOTS_PER_RUN if results.runs_key else plan.batch_size
        work.batch_seconds = predict_shot_seconds(plan) * work.batch_size
        work.discard_count = results.discard_count
        work.create_group()
        work.restriction = Restriction(traits.decoder, plan.decoder_version)
        fingerprints = {index: Fingerprint(*x) for index, x in results.fingerprints.items()}
        return self._audits.windows.open_committed_window(
            results.worker_id, work, fingerprints, now
        )
