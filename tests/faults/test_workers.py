"""Faults of real workers, beside a host that does no computing."""

from dataclasses import replace
from functools import partial
from unittest.mock import Mock

import pytest

from faults.preload.worker_faults import LOG_MARKER
from faults.runner import build_report, run_scenario
from faults.scenarios import SCENARIOS
from faults.worker_scenarios import _has_shown_fault, inject_worker_faults

pytestmark = pytest.mark.xdist_group("outages")


def test_estimates_of_the_workload_have_fixed_sizes(expected_results_by_name):
    """One core must end them within the liveness timeout, with any version's random bits."""
    assert len(expected_results_by_name["estimated"].estimates) in (38, 39, 40)
    assert len(expected_results_by_name["few_shots"].estimates) in (12, 13, 14)


@pytest.mark.parametrize(
    ("actions", "defect", "expected_rules"),
    [
        (("kill", "expire", "truncate batches of", "revoke"), "", set()),
        (("miscount results of", "miscount some batches of"), "", set()),
        (("revoke",), "ignored-revocation", {"credential"}),
    ],
)
def test_only_a_defect_lets_a_worker_break_a_promise(
    tmp_path, expected_results_by_name, actions, defect, expected_rules
):
    schedule = partial(inject_worker_faults, actions=actions)
    scenario = replace(SCENARIOS["worker-faults"], schedule=schedule)
    report = build_report(run_scenario(scenario, 1, 0, tmp_path, defect), expected_results_by_name)
    assert {violation.rule for violation in report.violations} == expected_rules, tmp_path
    assert report.fault_counts == {f"{action} worker": 1 for action in actions}


@pytest.mark.parametrize(
    ("action", "report_count", "exit_code", "expected"),
    [
        ("truncate batches of", 1, 3, True),
        ("truncate batches of", 1, None, False),
        ("truncate batches of", 0, 3, False),
        ("duplicate", 1, 3, False),
        ("duplicate", 2, None, True),
    ],
)
def test_no_second_report_is_awaited_from_a_rightly_excluded_worker(
    action, report_count, exit_code, expected
):
    copy = Mock()
    copy.log_file.read_text.return_value = LOG_MARKER * report_count
    copy.process.poll.return_value = exit_code
    assert _has_shown_fault(copy, action) == expected
