"""Planted violations of the rule that no sum falls and no final state changes.

The replies pass through the recorder, so a field that it omits fails these tests too.
"""

import pytest

from faults.checker import check_history
from faults.expected_results import ExpectedResults
from faults.history import NO_REPLY, Call
from faults.session import extract_summaries, summarize_reply

SUCCESSOR = {"sweep_id": "next", "index": 0}
ESTIMATE = {"state": "running", "run_count": 4, "logical_error_rate": 0.1, "disputed": False}
RESULT = {
    "state": "running",
    "reason": "text",
    "disputed": False,
    "successor": None,
    "estimate": ESTIMATE,
    "committed_shots": 100,
    "committed_batches": 2,
    "reused_shots": 50,
    "errors": 9,
    "discards": 9,
    "detection_events": 9,
    "observable_errors": [5, 5],
    "measurement_counts": [5, 5],
    "outcome_counts": {"0": 5, "1": 5},
    "costs": {"decoder_ns": 9},
    **dict.fromkeys(["ebits_per_shot", "attempts_per_shot", "expired_pairs_per_shot"], 1.0),
    **dict.fromkeys(["outcome_digest", "min_pair_fidelity", "mean_pair_fidelity"]),
    "max_pair_age_s": None,
    "logical_error_rate": None,
}
SUMMARY = {
    "sweep_id": "id",
    "name": "key",
    "state": "completed",
    "state_counts": {},
    "committed_shots": 100,
    "reused_shots": 50,
    "disputed_count": 1,
    "predecessor_id": None,
    "successor_ids": ["next"],
}
MORE_SHOTS = {"committed_shots": 200}


def create_call(operation, start_s, body, status=200):
    reply = summarize_reply(operation, body)
    call = Call("client", "host", operation, "key", ["plain"], start_s, start_s + 1, status, reply)
    call.summaries = extract_summaries(body)
    return call


def create_result(start_s, changes, operation="results"):
    return create_call(operation, start_s, {"configurations": [RESULT | changes]})


def create_list(start_s, changes):
    return create_call("list", start_s, {"sweeps": [SUMMARY | changes]})


def find_causes(*calls):
    events = [create_call("submit", -9, {"sweep_id": "id"}), *calls]
    violations = check_history(events, {"plain": ExpectedResults([])})
    return [x.message.partition(":")[0] for x in violations if x.rule == "stale_read"]


@pytest.mark.parametrize(
    ("earlier", "later", "cause"),
    [
        (
            {},
            {"committed_shots": 99, "ebits_per_shot": 9, "attempts_per_shot": 9},
            "committed_shots falls",
        ),
        ({}, MORE_SHOTS | {"committed_batches": 1}, "committed_batches falls"),
        ({}, MORE_SHOTS | {"reused_shots": 0}, "reused_shots falls"),
        ({}, MORE_SHOTS | {"errors": 0}, "errors falls"),
        ({}, MORE_SHOTS | {"discards": 0}, "discards falls"),
        ({}, MORE_SHOTS | {"detection_events": 8}, "detection_events falls"),
        ({}, MORE_SHOTS | {"observable_errors": [9, 4]}, "observable_errors[1] falls"),
        ({}, MORE_SHOTS | {"measurement_counts": [4, 9]}, "measurement_counts[0] falls"),
        ({}, MORE_SHOTS | {"outcome_counts": {"0": 20}}, "outcome_counts[1] falls"),
        ({}, MORE_SHOTS | {"costs": {"decoder_ns": 8}}, "costs[decoder_ns] falls"),
        ({}, MORE_SHOTS | {"ebits_per_shot": 0.4}, "ebits falls"),
        ({}, MORE_SHOTS | {"attempts_per_shot": 0.4}, "attempts falls"),
        ({}, MORE_SHOTS | {"expired_pairs_per_shot": 0.4}, "expired_pairs falls"),
        ({}, {"discards": 10}, "discards changes without a new shot"),
        ({}, {"state": "queued"}, "the state returns to queued"),
        ({"state": "completed"}, {}, "the final state changes"),
        ({"state": "completed"}, {"state": "failed"}, "the final state changes"),
        ({"state": "superseded"}, {"state": "completed"}, "the final state changes"),
        (
            {"state": "cancelled"},
            MORE_SHOTS | {"state": "cancelled"},
            "the final result gains shots",
        ),
        ({"disputed": True}, {}, "disputed changes"),
        ({"successor": SUCCESSOR}, {"successor": SUCCESSOR | {"index": 1}}, "successor changes"),
        ({}, {"estimate": None}, "the estimate disappears"),
        ({}, {"estimate": ESTIMATE | {"run_count": 0}}, "the estimate's run_count falls"),
        ({"estimate": ESTIMATE | {"disputed": True}}, {}, "the estimate is no longer disputed"),
        ({"estimate": ESTIMATE | {"state": "superseded"}}, {}, "the final estimate changes"),
        (
            {"estimate": ESTIMATE | {"state": "completed"}},
            {"estimate": ESTIMATE | {"state": "completed", "logical_error_rate": 0.2}},
            "the final estimate changes",
        ),
    ],
)
def test_finds_a_result_that_goes_backward(earlier, later, cause):
    assert find_causes(create_result(0, earlier), create_result(2, later)) == [cause]
    assert not find_causes(create_result(0, earlier), create_result(0.5, later))


def test_compares_progress_with_results():
    later = create_result(2, MORE_SHOTS | {"errors": 8}, "progress")
    assert find_causes(create_result(0, {}), later) == ["errors falls"]
    assert not find_causes(create_result(0, {}), create_result(2, {}, "progress"))


def test_a_final_result_may_become_disputed():
    final = MORE_SHOTS | {"state": "completed"}
    results = enumerate([{}, final, final | {"disputed": True}])
    assert not find_causes(*(create_result(2 * index, result) for index, result in results))


@pytest.mark.parametrize(
    ("later", "cause"),
    [
        ({"committed_shots": 99}, "the sweep's committed_shots falls"),
        ({"reused_shots": 49}, "the sweep's reused_shots falls"),
        ({"disputed_count": 0}, "the sweep's disputed_count falls"),
        ({"successor_ids": ["other"]}, "the sweep loses a successor"),
        ({"state": "running"}, "the sweep's final state changes"),
    ],
)
def test_finds_a_summary_that_goes_backward(later, cause):
    assert find_causes(create_list(0, {}), create_list(2, later)) == [cause]


@pytest.mark.parametrize(
    ("start_s", "status", "is_allowed"),
    [(2, 200, True), (-3, NO_REPLY, True), (-3, 200, False), (9, 200, False)],
)
def test_only_a_request_for_estimates_resumes_a_sweep(start_s, status, is_allowed):
    request = create_call("estimate", start_s, {}, status)
    causes = find_causes(request, create_list(0, {}), create_list(4, {"state": "running"}))
    assert causes == ([] if is_allowed else ["the sweep's final state changes"])
