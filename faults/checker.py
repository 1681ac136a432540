"""Checks a history against the promises. It reads nothing but the history and the expected
results.

The rules, with their promises, fail in these cases:

- `lost_acknowledgement`: (P1) A host lacks an acknowledged sweep, estimate or account, or accepts a
  revoked token.
- `duplicate_sweep`: (P1) One idempotency key has two sweeps.
- `repeated_change`: (P1) A delayed copy of a request undoes a later change.
- `wrong_deletion`: (P1, P4) A sweep is gone although no request, or only a refused one, deleted it.
  Or it is read, listed or submitted again after any client saw it gone.
- `premature_deletion`: An endless sweep is deleted before its cancellation.
- `refused_deletion`: A deletion gets 409 for another cause than an active sweep, or although a
  client saw the sweep's end before the first attempt.
- `wrong_priority`: (P1, P4) A sweep shows a priority that nobody has set, or one that a change had
  replaced before the request began.
- `wrong_count`: (P2, P4) A count or the mean pair fidelity differs from that of the result's
  batches, a completed result lacks one, or `max_errors` shows no prefix. A sweep's sums or a
  `logical_error_rate` disagree with the counts in the same reply.
- `wrong_digest`, `wrong_estimate`: (P2, P3) A digest, replayed sample or estimate differs from the
  fault-free one.
- `false_reuse`: (P2) No identical configuration can have supplied `reused_shots`.
- `stale_read`: (P4) A reply lacks what any client saw before the request began: a batch is missing,
  any sum or an estimate's `run_count` falls, a final state or result changes, or `disputed` or a
  link to a successor is gone. It covers results, progress and lists, and needs no expected results.
  Only a request for estimates may make an ended sweep run again. No position may fall either.
- `wrong_state`: (P1, P5) A configuration fails, exceeds its budget, ignores a cancellation, or is
  cancelled without one. A result is superseded without an upgrade or a successor. A sweep's state
  disagrees with its configurations and estimates in the same reply.
- `wrong_dispute`: A result or its estimate is disputed.
- `missing_reason`, `budget`: (P5) `queued` or `refused` has no reason, or a pair is below
  `min_pair_fidelity` or older than `cutoff`.
- `credential`: A host accepts a revoked worker file, or a worker's token on the HTTP API. Or it
  does not refuse a user's change of another user's sweep.
- `liveness`: For 120 s a majority commits nothing, a repaired host is not ready, or a sweep does
  not end. The committed runs of the sweep's estimates extend that `Deadline`, by at most the time
  for which the cluster has computed.
- `unexpected_status`, `malformed_reply`, `client_error`, `outage`: A valid request gets an error
  other than 429, 503 or 507, or a scenario's own condition fails.

After `UNAUDITED_FAULT`, a result may be disputed. Its counts, and the digest and the estimate that
depend on them, may be wrong if it ends as `disputed`, or is deleted.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from operator import attrgetter
from typing import Any, NamedTuple

import msgspec

from faults.change_checker import CONFLICT, GONE, check_changes, find_earliest_deletions
from faults.estimate_checker import check_estimate
from faults.expected_results import ExpectedResults, SearchLimitError, get_variant
from faults.history import FOREIGN_PREFIX, UNAUDITED_FAULT, Call, Event, Note, describe_call
from faults.order_checker import (
    FINAL_STATES,
    View,
    check_summary_order,
    check_view_order,
    pair_with_predecessors,
)
from faults.reply_checker import check_replies

_MISCOUNT_RULES = ("wrong_count", "wrong_digest", "wrong_dispute")


class Violation(NamedTuple):
    """A broken promise. The module's docstring lists the rules."""

    rule: str
    time_s: float
    message: str


def _report(rule: str, call: Call, message: str) -> Violation:
    return Violation(rule, call.end_s, f"{message} ({describe_call(call)})")


def _check_protocol(calls: Sequence[Call]) -> Iterator[Violation]:
    """The clients send only valid requests, about acknowledged sweeps."""
    for call in calls:
        if call.operation == "authenticate" and call.status == 401:
            continue
        if call.status == GONE or (call.operation, call.status) == ("delete", CONFLICT):
            continue  # `check_changes` decides.
        if call.is_deletion and call.is_successful:
            continue  # The same: only the owner's request may have deleted the sweep.
        if call.operation.startswith(FOREIGN_PREFIX) and call.status != 404:
            if call.status != 403 and not call.is_retryable:
                yield _report("credential", call, f"{call.status} for another user's sweep")
        elif call.status == 404:
            yield _report("lost_acknowledgement", call, f"404: {call.reply}")
        elif not call.is_successful and not call.is_retryable:
            yield _report("unexpected_status", call, f"{call.status}: {call.reply}")
        elif call.position and call.sent_position and call.position < call.sent_position:
            yield _report("stale_read", call, f"position {call.position} < {call.sent_position}")


def _check_sweeps(
    calls: Sequence[Call], deletion_times_s: Mapping[str, float]
) -> Iterator[Violation]:
    """A key has one sweep, which lists have from when a client learns of it until its deletion."""
    sweep_ids: dict[str, str] = {}
    known_keys: set[str] = set()
    shown = [[(c.key, c.reply)] if c.operation == "submit" else c.reply for c in calls]
    for index, ended in pair_with_predecessors(calls):
        call = calls[index]
        known_keys.update(key for earlier in ended for key, _ in shown[earlier])
        for key, sweep_id in shown[index]:
            if sweep_ids.setdefault(key, sweep_id) != sweep_id:
                yield _report("duplicate_sweep", call, f"{key} is {sweep_ids[key]} and {sweep_id}")
        absent = known_keys - {key for key, _ in call.reply} if call.operation == "list" else ()
        if missing := [key for key in absent if deletion_times_s.get(key, math.inf) > call.end_s]:
            yield _report("lost_acknowledgement", call, f"the list lacks {sorted(missing)}")


def _check_account(calls: Sequence[Call]) -> Iterator[Violation]:
    """One client adds and revokes the user's tokens, and tries one after each change."""
    revoked_indices = set()
    for call in calls:
        if call.operation == "revoke_user":
            revoked_indices.add(call.argument)
        is_revoked = call.argument in revoked_indices
        is_wrong = call.is_successful if is_revoked else call.status == 401
        if call.operation == "authenticate" and is_wrong:
            yield _report("lost_acknowledgement", call, f"{call.status}, is_revoked = {is_revoked}")


class _ConfigurationChecker:
    """Checks every reply about one configuration of one sweep."""

    def __init__(self, expected_results: ExpectedResults, cancellations: Sequence[Call]) -> None:
        self.violations: list[Violation] = []
        self.views: list[View] = []
        self._expected_results = expected_results
        self._cancellations = cancellations
        self._listed_batches: dict[int, frozenset[int]] = {}

    def add_batches(self, call: Call) -> None:
        expected = dict(enumerate(self._expected_results.batches or ()))
        indices = frozenset(index for index, _, _ in call.reply)
        if len(indices) < len(call.reply):
            self._fail("wrong_count", call, f"a batch is listed twice: {call.reply}")
        for index, shot_count, digest in call.reply:
            batch = expected.get(index)
            if not batch and self._expected_results.is_endless:
                continue
            if not batch or (digest, shot_count) != (batch.digest, batch.counts["committed_shots"]):
                self._fail("wrong_digest", call, f"batch {index} has digest {digest}")
        self._add_view(view := View(call, sum(row[1] for row in call.reply), batches=indices))
        if indices <= expected.keys():
            self._listed_batches[view.shot_count] = indices

    def add_samples(self, call: Call) -> None:
        if [call.reply] != [
            batch.sample_digest for batch in (self._expected_results.batches or [])[:1]
        ]:
            self._fail("wrong_digest", call, f"the samples of batch 0 have digest {call.reply}")

    def add_result(self, call: Call, result: Mapping[str, Any]) -> None:
        counts = result["counts"]
        shot_count, error_count = counts.get("committed_shots", 0), counts.get("errors", 0)
        try:
            is_known = self._expected_results.covers_shots(shot_count)
            batches = self._check_digest(call, result, shot_count) if is_known else None
        except SearchLimitError:
            batches = None
            if not self._expected_results.has_subset(shot_count, error_count):
                self._fail("wrong_count", call, f"no set of batches has the counts of {result}")
        if (result["min_pair_fidelity"] or 1.0) < self._expected_results.min_pair_fidelity:
            self._fail("budget", call, f"min_pair_fidelity is {result['min_pair_fidelity']}")
        if (result["max_pair_age_s"] or 0.0) > (self._expected_results.cutoff_s or math.inf):
            self._fail("budget", call, f"max_pair_age_s is {result['max_pair_age_s']}")
        self._add_view(View(call, shot_count, error_count, result["state"], batches, result))
        self._check_state(self.views[-1], result)

    def add_progress(self, call: Call, progress: Mapping[str, Any]) -> None:
        view = View(
            call, progress["committed_shots"], progress["errors"], progress["state"], row=progress
        )
        is_known = self._expected_results.covers_shots(view.shot_count)
        if is_known and not self._expected_results.has_subset(view.shot_count, progress["errors"]):
            self._fail("wrong_count", call, f"no set of batches has the counts of {progress}")
        self._add_view(view)
        self._check_state(view, progress)

    def _check_digest(
        self, call: Call, result: Mapping[str, Any], shot_count: int
    ) -> frozenset[int] | None:
        """Return the batches that the digest of `result` covers, and check their counts."""
        expected_results, counts = self._expected_results, result["counts"]
        listed = self._listed_batches.get(shot_count)
        batches = expected_results.find_batches(result["outcome_digest"], shot_count, listed)
        if batches is None:
            self._fail("wrong_digest", call, f"no set of batches has the digest of {result}")
            return None
        expected = expected_results.sum_counts(batches)
        if counts != (expected if expected_results.is_recomputed else counts | expected):
            self._fail("wrong_count", call, f"counts are {counts}, expected {expected}")
        fidelity = expected_results.compute_mean_fidelity(batches)
        if fidelity and not math.isclose(result["mean_pair_fidelity"], fidelity, rel_tol=1e-12):
            self._fail("wrong_count", call, f"{result} lacks mean_pair_fidelity {fidelity}")
        return batches

    def _fail(self, rule: str, call: Call, message: str) -> None:
        self.violations.append(_report(rule, call, message))

    def _add_view(self, view: View) -> None:
        self.views.append(view)
        if (
            self._expected_results.is_ordered
            and view.batches
            and max(view.batches) >= len(view.batches)
        ):
            self._fail("wrong_count", view.call, f"{sorted(view.batches)} is not a prefix")

    def _check_state(self, view: View, row: Mapping[str, Any]) -> None:
        call, batches, reason = view.call, self._expected_results.batches, row["reason"]
        allowed = {"queued", "refused"} if batches is None else {"queued", "running", "completed"}
        if not self._expected_results.is_complete:
            allowed.discard("completed")
        if self._expected_results.may_be_superseded:
            allowed.add("superseded")
        if any(c.is_successful and c.end_s < call.start_s for c in self._cancellations):
            allowed &= FINAL_STATES
        if any(c.start_s < call.end_s for c in self._cancellations):
            allowed.add("cancelled")
        if row["disputed"] or (row["estimate"] or {}).get("disputed"):
            self._fail("wrong_dispute", call, f"a part of {row} is disputed")
            allowed.add("failed")
        if view.state not in allowed:
            self._fail("wrong_state", call, f"{view.state} ({reason}), expected {sorted(allowed)}")
        if view.state == "superseded" and not row["successor"]:
            self._fail("wrong_state", call, "superseded has no successor")
        if view.state in ("queued", "refused", "failed", "superseded") and not reason:
            self._fail("missing_reason", call, f"{view.state} has no reason")
        shot_count = sum(batch.counts["committed_shots"] for batch in batches or ())
        if view.state == "completed" and view.shot_count != shot_count:
            self._fail("wrong_count", call, f"completed at {view.shot_count} of {shot_count} shots")


def _select_rows(calls: Sequence[Call], index: int) -> Iterator[tuple[Call, Mapping[str, Any]]]:
    """Yield each distinct row `index`, with its first call to end and its last one to start.

    A row that breaks a rule in any call also breaks it in one of those two.
    """
    calls_by_row: dict[bytes, list[Call]] = defaultdict(list)
    for call in calls:
        calls_by_row[msgspec.json.encode(call.reply[index])].append(call)
    for equal_calls in calls_by_row.values():
        first = min(equal_calls, key=attrgetter("end_s"))
        last = max(equal_calls, key=attrgetter("start_s"))
        for call in [first] if first is last else [first, last]:
            yield call, call.reply[index]


def _has_identical_configuration(
    call: Call,
    index: int,
    submissions: Sequence[Call],
    expected_results_by_name: Mapping[str, ExpectedResults],
) -> bool:
    """Return whether another configuration submitted by the end of `call` has the same shots."""
    first_batches = {
        (submission.key, other_index): (expected_results_by_name[name].batches or [])[:1]
        for submission in submissions
        if submission.start_s < call.end_s
        for other_index, name in enumerate(submission.argument)
    }
    return first_batches.pop((call.key, index)) in first_batches.values()


def _check_configurations(
    calls: Sequence[Call],
    expected_results_by_name: Mapping[str, ExpectedResults],
    submissions: Sequence[Call],
    miscount_start_s: float,
) -> Iterator[Violation]:
    """Check the calls about one sweep. `submissions` has the first of each sweep of its variant.

    From `miscount_start_s` on, a result that ends disputed or deleted may break `_MISCOUNT_RULES`,
    and have any estimate.
    """
    names = next(call.argument for call in calls if call.operation == "submit")
    cancellations = [call for call in calls if call.operation == "cancel"]
    writes = [call for call in calls if call.operation in ("cancel", "estimate")]
    checkers = [
        _ConfigurationChecker(expected_results_by_name[name], cancellations) for name in names
    ]
    reads = []
    for call in (call for call in calls if call.is_successful):
        if call.operation == "batches":
            checkers[call.argument].add_batches(call)
        elif call.operation == "samples":
            checkers[call.argument].add_samples(call)
        elif call.operation in ("results", "progress"):
            if len(call.reply) == len(names):
                reads.append(call)
            else:
                yield _report("wrong_count", call, f"it has {len(call.reply)} configurations")
    for index, checker in enumerate(checkers):
        is_withdrawn = any(call.status == GONE for call in calls) or any(
            call.reply[index]["disputed"] for call in reads
        )
        exempt_from_s = miscount_start_s if is_withdrawn else math.inf
        for call, row in _select_rows(reads, index):
            add_row = checker.add_result if call.operation == "results" else checker.add_progress
            add_row(call, row)
            for rule, message in check_estimate(
                call, row["estimate"], expected_results_by_name[names[index]], writes
            ):
                if call.end_s < exempt_from_s:
                    yield _report(rule, call, message)
            if row["reused_shots"] and (
                row["reused_shots"] > checker.views[-1].shot_count
                or not _has_identical_configuration(
                    call, index, submissions, expected_results_by_name
                )
            ):
                yield _report("false_reuse", call, f"no configuration can have supplied {row}")
        for violation in checker.violations:
            if violation.time_s < exempt_from_s or violation.rule not in _MISCOUNT_RULES:
                yield violation
        yield from (_report("stale_read", *found) for found in check_view_order(checker.views))


def check_history(
    events: Iterable[Event], expected_results_by_name: Mapping[str, ExpectedResults]
) -> list[Violation]:
    """Return every violation in `events`, in the order of time."""
    calls: list[Call] = []
    miscount_start_s = math.inf
    violations: list[Violation] = []
    calls_by_key: dict[str, list[Call]] = defaultdict(list)
    for event in events:
        if isinstance(event, Call):
            calls.append(event)
            calls_by_key[event.key].append(event)
        elif isinstance(event, Note) and event.kind == "violation":
            violations.append(Violation(event.name, event.time_s, event.detail))
        elif event.name == UNAUDITED_FAULT:
            miscount_start_s = min(miscount_start_s, event.time_s)
    violations += _check_protocol(calls)
    violations += (_report("stale_read", *found) for found in check_summary_order(calls))
    successes = [call for call in calls if call.is_successful]
    listings = [call for call in successes if call.operation in ("submit", "list")]
    violations += _check_sweeps(listings, find_earliest_deletions(calls))
    endless_names = {name for name, x in expected_results_by_name.items() if x.is_endless}
    violations += (_report(*finding) for finding in check_changes(calls, endless_names))
    violations += (_report(*finding) for finding in check_replies(successes))
    submissions: dict[str, list[Call]] = defaultdict(list)
    for key, key_calls in calls_by_key.items():
        if key_calls[0].operation == "submit":
            submissions[get_variant(key)].append(key_calls[0])
    for key, key_calls in calls_by_key.items():
        if key_calls[0].operation == "add_user":
            violations += _check_account(key_calls)
        elif key_calls[0].operation == "submit":
            violations += _check_configurations(
                key_calls, expected_results_by_name, submissions[get_variant(key)], miscount_start_s
            )
    return sorted(violations, key=lambda violation: violation.time_s)
