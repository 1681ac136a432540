"""Faults of real workers, beside a host that does no computing."""

from dataclasses import replace
from functools import partial

import pytest

from faults.runner import build_report, run_scenario
from faults.scenarios import SCENARIOS
from faults.worker_scenarios import inject_worker_faults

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
