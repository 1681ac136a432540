"""The scenarios of outages. Several share one cluster, which takes long to start."""

import pytest

from faults.runner import build_report, run_scenario
from faults.scenarios import SCENARIOS, Scenario

pytestmark = pytest.mark.xdist_group("outages")


@pytest.mark.parametrize(
    ("names", "expected_fault_counts"),
    [
        ("resource-limits,paused-replay", {"terminate agent": 3, "pause host": 1}),
        (
            "broken-etcd,mixed-etcd,deleted-cache",
            {"kill etcd": 3, "crash host": 1, "delete cache": 1, "terminate agent": 3},
        ),
        ("shared-directory", {"interrupt run": 1}),
    ],
)
def test_scenarios_cause_no_outage(
    tmp_path, expected_results_by_name, names, expected_fault_counts
):
    scenarios = [SCENARIOS[name] for name in names.split(",")]

    def run_schedules(run):
        for scenario in scenarios:
            scenario.schedule(run)

    combined = Scenario(run_schedules, scenarios[0].host_count, prepare=scenarios[0].prepare)
    report = build_report(run_scenario(combined, 1, 0, tmp_path), expected_results_by_name)
    assert not report.violations, f"the history and the logs are in {tmp_path}"
    assert report.fault_counts == expected_fault_counts
