"""Planted violations of deletions and priorities."""

import pytest

from faults.history import NO_REPLY, SweepSummary
from tests.faults.test_checker import create_call, create_results, create_submission, find_rules


def create_deletion(start_s, index=0, status=200, reply="only an ended sweep can be deleted"):
    return create_call("delete", start_s, reply, argument=index, status=status)


def create_gone(start_s, operation="results"):
    return create_call(operation, start_s, "deleted", argument=["plain"], status=410)


def create_list(start_s, priority=0):
    """Return a list that lacks the sweep if `priority` is None."""
    if priority is None:
        return create_call("list", start_s, [])
    summaries = {"key": SweepSummary("running", 0, 0, 0, (), priority)}
    return create_call("list", start_s, [("key", "id")], summaries=summaries)


def create_end(start_s):
    return create_results(start_s, [0, 1, 2], "completed", sweep_state="completed")


def create_change(start_s, priority, status=200):
    return create_call("prioritize", start_s, argument=priority, status=status)


@pytest.mark.parametrize(
    "events",
    [
        [create_deletion(1), create_results(1.2, [0]), create_gone(2), create_gone(3, "submit")],
        [create_deletion(1, status=NO_REPLY), create_list(2), create_list(3, None), create_gone(4)],
        [create_deletion(1, status=409), create_list(2), create_deletion(3, 1), create_deletion(4)],
        [create_end(1), create_deletion(1.2, status=409)],
        [create_deletion(1, status=NO_REPLY), create_end(2), create_deletion(3, status=409)],
        [create_end(1), create_call("estimate", 2), create_deletion(3, status=409)],
        [create_call(f"foreign_{name}", 1, status=403) for name in ("cancel", "delete")],
        [create_deletion(1), create_call("foreign_delete", 2)],
        [create_change(1, 5), create_list(1.2), create_list(2, 5)],
        [create_change(1, 5, NO_REPLY), create_list(2), create_list(3, 5)],
        [create_change(1, 5), create_change(2, -2), create_change(3, 5), create_list(4, -2)],
    ],
)
def test_accepts_overlapping_unanswered_and_repeated_changes(events):
    assert not find_rules(create_submission(), *events)


@pytest.mark.parametrize(
    ("rule", "events"),
    [
        ("wrong_deletion", [create_gone(1)]),
        ("wrong_deletion", [create_gone(1), create_deletion(2)]),
        ("wrong_deletion", [create_deletion(1, status=409), create_deletion(2)]),
        ("wrong_deletion", [create_deletion(1), create_results(2, [0])]),
        ("wrong_deletion", [create_deletion(1), create_list(2)]),
        ("wrong_deletion", [create_deletion(1), create_submission(start_s=2)]),
        ("wrong_deletion", [create_deletion(1, 0, NO_REPLY), create_gone(2), create_list(3)]),
        ("wrong_deletion", [create_deletion(1, 0, NO_REPLY), create_list(2, None), create_list(3)]),
        ("lost_acknowledgement", [create_list(1, None), create_deletion(2)]),
        ("lost_acknowledgement", [create_deletion(1, status=409), create_list(2, None)]),
        ("lost_acknowledgement", [create_deletion(1), create_call("results", 2, status=404)]),
        ("refused_deletion", [create_deletion(1, status=409, reply="the key is reused")]),
        ("refused_deletion", [create_end(1), create_deletion(2, status=409)]),
        (
            "refused_deletion",
            [create_deletion(1, status=409), create_end(2), create_deletion(3, 1, status=409)],
        ),
        (
            "refused_deletion",
            [create_call("estimate", 1), create_end(2), create_deletion(3, status=409)],
        ),
        ("wrong_deletion", [create_call("foreign_delete", 1), create_deletion(2)]),
        ("wrong_deletion", [create_deletion(1, status=409), create_call("foreign_delete", 2)]),
        ("credential", [create_call("foreign_cancel", 1)]),
        ("credential", [create_call("foreign_delete", 1, status=409)]),
        ("wrong_priority", [create_list(1, 5), create_change(2, 5)]),
        ("wrong_priority", [create_change(1, 5), create_list(2)]),
        ("wrong_priority", [create_change(1, 5, NO_REPLY), create_list(2, 5), create_list(3)]),
        (
            "wrong_priority",
            [create_change(1, 5), create_change(2, -2), create_change(3, 5), create_list(4, 5)],
        ),
    ],
)
def test_finds_a_planted_violation(rule, events):
    assert find_rules(create_submission(), *events) == {rule}


@pytest.mark.parametrize(
    ("events", "rules"),
    [
        ([create_deletion(1, status=409), create_call("cancel", 2), create_deletion(3, 1)], set()),
        ([create_call("cancel", 1, status=NO_REPLY), create_deletion(2)], set()),
        ([create_deletion(1), create_call("cancel", 2, status=410)], {"premature_deletion"}),
        ([create_deletion(1, status=NO_REPLY), create_gone(2)], {"premature_deletion"}),
    ],
)
def test_endless_sweep_is_deleted_only_after_a_cancellation(events, rules):
    assert find_rules(create_submission("endless"), *events) == rules
