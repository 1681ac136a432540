"""The checker on small histories that break one rule each."""

import pytest
from msgspec.structs import replace

from faults.checker import check_history
from faults.expected_results import ExpectedBatch, ExpectedResults
from faults.history import (
    BACKUP_CLIENT,
    NO_REPLY,
    UNAUDITED_FAULT,
    Call,
    History,
    Note,
    SweepSummary,
    read_history,
)
from qpunet.spec.batches import combine_digests

BATCHES = [
    ExpectedBatch(digest, {"committed_shots": 10, "errors": error_count})
    for digest, error_count in (("a", 1), ("b", 2), ("c", 4))
]
ESTIMATES = [
    {
        "state": state,
        "run_count": count,
        "logical_error_rate": count / 10,
        "confidence_interval": None,
    }
    for count, state in enumerate(("running", "running", "completed"), 1)
]
DEFAULT_FIELDS = {"reused_shots": 0, "estimate": None, "disputed": False, "successor": None}
EXPECTED_RESULTS_BY_NAME = {
    "plain": ExpectedResults(BATCHES, min_pair_fidelity=0.9, cutoff_s=0.03),
    "ordered": ExpectedResults(BATCHES, is_ordered=True),
    "endless": ExpectedResults(BATCHES[:2], is_ordered=True, is_complete=False, is_endless=True),
    "refused": ExpectedResults(None),
    "wide": ExpectedResults(BATCHES, estimates=ESTIMATES),
}
LISTED_EXPECTED_RESULTS = ExpectedResults(
    [ExpectedBatch(batch.digest, {"committed_shots": 10}) for batch in BATCHES], is_recomputed=False
)


def create_call(operation, start_s, reply=None, *, argument=None, status=200, **fields):
    key = "" if operation == "list" else "key"
    end_s = fields.pop("end_s", start_s + 0.5)
    fields = {"position": (1, 1)} | fields
    return Call("client", "host", operation, key, argument, start_s, end_s, status, reply, **fields)


def create_submission(name="plain", start_s=0, sweep_id="id"):
    return create_call("submit", start_s, sweep_id, argument=[name], status=201)


def create_results(start_s, indices, state="running", row=None, **fields):
    digest = combine_digests(BATCHES[index].digest for index in indices) if indices else None
    result = {"state": state, "reason": None, "outcome_digest": digest, "min_pair_fidelity": 0.95}
    result["max_pair_age_s"] = 0.03
    result["counts"] = EXPECTED_RESULTS_BY_NAME["plain"].sum_counts(indices)
    return create_call("results", start_s, [DEFAULT_FIELDS | result | (row or {})], **fields)


def create_progress(start_s, shot_count, error_count, **fields):
    row = {"state": "running", "reason": None, "committed_shots": shot_count, "errors": error_count}
    return create_call("progress", start_s, [DEFAULT_FIELDS | row], **fields)


def create_batch_list(start_s, *rows):
    return create_call("batches", start_s, list(rows), argument=0)


def find_rules(*events):
    return {violation.rule for violation in check_history(events, EXPECTED_RESULTS_BY_NAME)}


def test_accepts_any_commit_order_overlapping_reads_and_outages():
    assert not find_rules(
        create_submission(),
        create_results(1, [], "queued", {"reason": "compiling"}),
        create_results(2, [2], end_s=9),
        create_results(3, [0, 2]),
        create_results(3.2, [2]),
        create_progress(4, 20, 5),
        create_call("results", 5, "timeout", status=NO_REPLY),
        create_call("results", 5, "no leader", status=503),
        create_batch_list(6, (0, 10, "a"), (2, 10, "c")),
        create_submission(start_s=7),
        create_call("list", 8, [("key", "id")]),
        create_results(10, [0, 1, 2], "completed"),
    )


@pytest.mark.parametrize(
    ("rule", "events"),
    [
        ("stale_read", [create_results(1, [0, 1]), create_results(2, [0])]),
        ("stale_read", [create_results(1, [2]), create_results(2, [0, 1])]),
        ("stale_read", [create_results(1, [2]), create_progress(2, 10, 1)]),
        ("stale_read", [create_results(1, [0]), create_batch_list(2, (1, 10, "b"))]),
        ("stale_read", [create_results(1, []), create_results(2, [], "queued", {"reason": "x"})]),
        ("stale_read", [create_results(1, [0], sent_position=(1, 2))]),
        (
            "stale_read",
            [
                create_call("cancel", 1),
                create_results(2, [0], "cancelled"),
                create_results(3, [0, 1], "cancelled"),
            ],
        ),
        ("wrong_count", [create_results(1, [0], row={"counts": {"committed_shots": 10}})]),
        ("stale_read", [create_results(1, [0], position=(1, 2)), create_results(2, [0])]),
        ("wrong_count", [create_progress(1, 10, 3)]),
        (
            "wrong_count",
            [create_progress(1, 10, 1, summaries={"key": SweepSummary("running", 20, 0, 0, ())})],
        ),
        (
            "wrong_count",
            [create_results(1, [0], row={"logical_error_rate": 0.2, "other_sums": {}})],
        ),
        ("wrong_state", [create_results(1, [0], sweep_state="completed")]),
        ("wrong_state", [create_results(1, [0, 1, 2], "completed", sweep_state="running")]),
        ("wrong_count", [create_results(1, [0, 1], "completed")]),
        ("wrong_count", [create_batch_list(1, (0, 10, "a"), (0, 10, "a"))]),
        ("wrong_count", [create_call("results", 1, [])]),
        ("wrong_digest", [create_results(1, [0], row={"outcome_digest": "other"})]),
        ("wrong_digest", [create_batch_list(1, (0, 10, "b"))]),
        ("wrong_state", [create_results(1, [0], "failed", {"reason": "crashed"})]),
        ("wrong_state", [create_results(1, [0], "cancelled")]),
        ("wrong_state", [create_call("cancel", 1), create_results(2, [0])]),
        ("wrong_dispute", [create_results(1, [0], row={"disputed": True})]),
        ("wrong_state", [create_results(1, [0], "superseded", {"reason": "x", "successor": "y"})]),
        ("missing_reason", [create_results(1, [], "queued")]),
        ("budget", [create_results(1, [0], row={"min_pair_fidelity": 0.89})]),
        ("budget", [create_results(1, [0], row={"max_pair_age_s": 0.031})]),
        ("lost_acknowledgement", [create_call("results", 1, "no sweep", status=404)]),
        ("lost_acknowledgement", [create_call("list", 1, [])]),
        ("duplicate_sweep", [create_submission(start_s=1, sweep_id="other")]),
        ("duplicate_sweep", [create_call("list", 1, [("key", "id"), ("key", "other")])]),
        ("unexpected_status", [create_call("results", 1, "error", status=500)]),
        ("liveness", [Note(1, "violation", "liveness", "timeout", 0)]),
    ],
)
def test_finds_violation(rule, events):
    assert find_rules(create_submission(), *events) == {rule}


@pytest.mark.parametrize(
    ("estimates", "rules"),
    [
        (ESTIMATES, set()),
        (ESTIMATES[::-1], {"stale_read"}),
        ([None], {"lost_acknowledgement"}),
        ([ESTIMATES[1] | {"logical_error_rate": 0.1}], {"wrong_estimate"}),
        ([ESTIMATES[1] | {"run_count": 4}], {"wrong_estimate"}),
        ([ESTIMATES[1] | {"state": "completed"}], {"wrong_state"}),
        ([ESTIMATES[1] | {"state": "cancelled"}], {"wrong_state"}),
    ],
)
def test_checks_a_requested_estimate(estimates, rules):
    reads = [create_results(2 + i, [0], row={"estimate": e}) for i, e in enumerate(estimates)]
    assert find_rules(create_submission("wide"), create_call("estimate", 1), *reads) == rules


def test_reused_shots_need_an_identical_configuration_and_never_fall():
    other = replace(create_submission(), key="other:key", reply="other")
    reads = [create_results(2 + i, [0], row={"reused_shots": n}) for i, n in enumerate((10, 0))]
    assert not find_rules(create_submission(), other, reads[0])
    assert find_rules(create_submission(), reads[0]) == {"false_reuse"}
    assert find_rules(create_submission(), other, *reads) == {"stale_read"}


def test_requires_a_prefix_with_max_errors():
    assert find_rules(create_submission("ordered"), create_results(1, [1])) == {"wrong_count"}


def test_endless_configuration_is_compared_as_far_as_it_has_expected_results():
    submission, beyond = create_submission("endless"), create_results(1, [0, 1, 2])
    assert not find_rules(submission, beyond, create_progress(2, 40, 9))
    assert find_rules(submission, create_results(1, [0, 2])) == {"wrong_digest"}
    assert find_rules(submission, beyond, create_results(2, [0, 1])) == {"stale_read"}


def test_unaudited_wrong_count_must_end_as_disputed():
    fault, row = Note(0, "fault", UNAUDITED_FAULT, "", 0), {"counts": {"committed_shots": 10}}
    events = [create_submission(), create_results(1, [0], row=row)]
    dispute = create_results(2, [0], "failed", row | {"disputed": True, "reason": "x"})
    assert not find_rules(fault, *events, dispute)
    assert find_rules(fault, *events) == {"wrong_count"}
    assert find_rules(*events, dispute) == {"wrong_count", "wrong_dispute"}
    assert find_rules(replace(fault, time_s=1.8), *events, dispute) == {"wrong_count"}
    assert find_rules(fault, *events, dispute, create_results(3, [0], row=row)) == {"stale_read"}


@pytest.mark.parametrize(
    ("state", "row", "rule"),
    [
        ("cancelled", {}, "wrong_state"),
        ("failed", {}, "missing_reason"),
        ("running", {"min_pair_fidelity": 0.5}, "budget"),
    ],
)
def test_dispute_excuses_only_what_a_miscount_can_cause(state, row, rule):
    fault = Note(0, "fault", UNAUDITED_FAULT, "", 0)
    dispute = create_results(1, [0], state, row | {"disputed": True})
    assert find_rules(fault, create_submission(), dispute) == {rule}


def test_progress_with_max_errors_must_have_the_counts_of_a_prefix():
    assert not find_rules(create_submission("ordered"), create_progress(1, 20, 3))
    assert find_rules(create_submission("ordered"), create_progress(1, 20, 5)) == {"wrong_count"}


def test_requires_a_refusal_when_the_budget_cannot_be_met():
    assert find_rules(create_submission("refused"), create_results(1, [])) == {"wrong_state"}


@pytest.mark.parametrize(
    ("statuses", "rules"),
    [
        ((200, 401), set()),
        ((401, 401), {"lost_acknowledgement"}),
        ((200, 200), {"lost_acknowledgement"}),
    ],
)
def test_token_is_valid_only_between_addition_and_revocation(statuses, rules):
    assert rules == find_rules(
        create_call("add_user", 0),
        create_call("authenticate", 1, status=statuses[0]),
        create_call("revoke_user", 2),
        create_call("authenticate", 3, status=statuses[1]),
    )


def test_stored_history_equals_the_recorded_one(tmp_path):
    history = History(tmp_path / "history.jsonl")
    history.add_event(create_submission())
    history.add_note("fault", "kill qpu")
    assert read_history(tmp_path / "history.jsonl") == history.events


def test_finds_a_stale_row_among_many_equal_ones():
    reads = [create_results(start_s, [0]) for start_s in (1, 2, 3, 6)]
    assert not find_rules(create_submission(), *reads, create_results(6, [0, 1]))
    assert find_rules(create_submission(), *reads, create_results(4, [0, 1])) == {"stale_read"}


def test_identifies_a_subset_of_many_batches():
    batches = [ExpectedBatch(str(i), {"committed_shots": 10, "errors": 2 * i}) for i in range(62)]
    indices = [index for index in range(55) if index not in (7, 50, 53)]
    digest, expected_results = combine_digests(map(str, indices)), ExpectedResults(batches)
    assert expected_results.find_batches(digest, 10 * len(indices)) == set(indices)
    assert expected_results.has_subset(10 * len(indices), 2 * sum(indices))
    assert not expected_results.has_subset(10 * len(indices), 2 * sum(indices) + 1)


@pytest.mark.parametrize(
    ("expected_results", "event", "rules"),
    [
        (
            ExpectedResults(BATCHES, is_complete=False),
            create_results(1, [0, 1, 2], "completed"),
            {"wrong_state"},
        ),
        (LISTED_EXPECTED_RESULTS, create_results(1, [0, 2]), set()),
        (LISTED_EXPECTED_RESULTS, create_progress(1, 20, 5), set()),
        (LISTED_EXPECTED_RESULTS, create_progress(1, 40, 5), {"wrong_count"}),
        (
            LISTED_EXPECTED_RESULTS,
            create_results(1, [0], row={"outcome_digest": "other"}),
            {"wrong_digest"},
        ),
    ],
)
def test_checks_against_a_partial_expected_results(expected_results, event, rules):
    violations = check_history([create_submission(), event], {"plain": expected_results})
    assert {violation.rule for violation in violations} == rules


def test_checks_the_mean_pair_fidelity():
    batches = [replace(batch, pair_count=10, infidelity=i + 1) for i, batch in enumerate(BATCHES)]
    for fidelity, expected_rules in ((0.8, []), (0.9, ["wrong_count"])):
        events = [
            create_submission(),
            create_results(1, [0, 2], row={"mean_pair_fidelity": fidelity}),
        ]
        violations = check_history(events, {"plain": ExpectedResults(batches)})
        assert [violation.rule for violation in violations] == expected_rules


@pytest.mark.parametrize(
    ("is_listed", "digest_offset", "error_offset", "rules"),
    [
        (False, 0, 0, set()),
        (False, 0, 1, {"wrong_count"}),
        (True, 0, 0, set()),
        (True, 0, 2, {"wrong_count"}),
        (True, 1, 0, {"wrong_digest"}),
    ],
)
def test_batches_far_from_a_prefix_are_no_violation(
    monkeypatch, is_listed, digest_offset, error_offset, rules
):
    monkeypatch.setattr("faults.expected_results._MAX_CANDIDATE_COUNT", 1000)
    batches = [ExpectedBatch(str(i), {"committed_shots": 10, "errors": 2 * i}) for i in range(62)]
    indices = range(0, 55, 2)
    row = {
        "outcome_digest": combine_digests(str(index + digest_offset) for index in indices),
        "counts": {"committed_shots": 10 * len(indices), "errors": 2 * sum(indices) + error_offset},
    }
    events = [create_submission(), create_results(1, [], row=row)]
    if is_listed:
        events.append(create_batch_list(2, *((index, 10, str(index)) for index in indices)))
    violations = check_history(events, {"plain": ExpectedResults(batches)})
    assert {violation.rule for violation in violations} == rules


def test_a_backup_holds_what_was_shown_before_it_and_may_then_advance_alone():
    def read_backup(call):
        return replace(call, client=BACKUP_CLIENT)

    calls = [create_submission(), create_results(1, [0]), create_results(3, [0])]
    assert find_rules(*calls, read_backup(create_results(2, [0, 1]))) == set()
    assert find_rules(*calls, read_backup(create_results(2, []))) == {"stale_read"}
    assert find_rules(*calls, read_backup(create_call("list", 2, []))) == {"lost_acknowledgement"}
