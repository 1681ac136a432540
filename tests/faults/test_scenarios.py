"""Seeded short runs on real clusters, with and without planted defects."""

import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import msgspec
import pytest

from faults.history import Call, History, read_history
from faults.network import NETWORK_REQUIREMENTS, is_network_available
from faults.runner import HISTORY_FILE_NAME, build_preload_environment, build_report, run_scenario
from faults.scenario_steps import DIRECTIONS
from faults.scenarios import SCENARIOS
from faults.session import Session, open_http_client
from tests.support.cluster import SMALL_SIZE, RunningCluster

SEED = 1
SHARING_SWEEP = ["default_fidelity", "dephasing", "low_fidelity", "high_fidelity_early_stop"]
pytestmark = pytest.mark.xdist_group("faults")


def test_promises_hold_under_random_faults(tmp_path, expected_results_by_name):
    report = build_report(
        run_scenario(SCENARIOS["random-3"], SEED, 75, tmp_path), expected_results_by_name
    )
    assert not report.violations, f"the history and the logs are in {tmp_path}"
    assert report.fault_counts
    assert report.partial_result_count


@pytest.mark.skipif(not is_network_available(), reason=f"needs {NETWORK_REQUIREMENTS}")
@pytest.mark.parametrize(
    ("name", "expected_faults"),
    [
        ("partitioned-3", {"jump clock", *(f"partition {direction}" for direction in DIRECTIONS)}),
        ("idle-connections", {"idle connections"}),
        ("partial-failures", {"stall disk", "block connections", "empty caches"}),
    ],
)
def test_promises_hold_on_a_network(tmp_path, expected_results_by_name, name, expected_faults):
    (tmp_path / "expected_results.json").write_bytes(msgspec.json.encode(expected_results_by_name))
    command = [sys.executable, "-m", "faults", "run", name, "--output", tmp_path]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)
    report = build_report(
        read_history(tmp_path / f"{name}-1" / HISTORY_FILE_NAME), expected_results_by_name
    )
    assert report.fault_counts.keys() == expected_faults
    assert report.partial_result_count


@pytest.mark.parametrize(
    ("defect", "rules"),
    [
        ("double-count", {"wrong_count"}),
        ("lost-acknowledgement", {"lost_acknowledgement"}),
        ("repeated-change", {"lost_acknowledgement", "wrong_deletion", "wrong_priority"}),
        ("forgotten-deletion", {"wrong_deletion"}),
        ("wrong-deletion-check", {"premature_deletion", "refused_deletion"}),
        ("repeated-batch", {"wrong_count"}),
        ("stale-read", {"stale_read"}),
        ("partial-commit", {"wrong_digest"}),
        ("clock-seeded-link", {"wrong_digest"}),
    ],
)
def test_checker_finds_planted_defect(tmp_path, expected_results_by_name, defect, rules):
    events = run_scenario(SCENARIOS["healthy"], SEED, 2, tmp_path, defect)
    forced_calls = [e for e in events if isinstance(e, Call) and e.client == "forced"]
    for history in (events, forced_calls):
        violations = build_report(history, expected_results_by_name).violations
        assert rules <= {violation.rule for violation in violations}


@pytest.mark.parametrize(
    ("defect", "rule", "sweeps"),
    [
        ("wrong-reuse", "wrong_digest", [["estimated"], ["state"]]),
        ("repeated-run", "wrong_estimate", [["estimated"], ["state"]]),
        ("shared-faults", "wrong_digest", [SHARING_SWEEP]),
        ("shared-statistics", "wrong_count", [SHARING_SWEEP]),
    ],
)
def test_checker_finds_defect_of_reuse_estimates_or_sharing(
    tmp_path, expected_results_by_name, monkeypatch, defect, rule, sweeps
):
    for name, value in build_preload_environment(defect).items():
        monkeypatch.setenv(name, value)
    history = History(tmp_path / HISTORY_FILE_NAME)
    with (
        RunningCluster(tmp_path / "cluster", replace(SMALL_SIZE, hosts=1)) as cluster,
        open_http_client(cluster.settings, 60) as http,
    ):
        session, [endpoint] = Session("client", http, history, False), cluster.settings.endpoints
        for names in sweeps:
            sweep_id = session.call(endpoint, "submit", names[0], argument=names).reply
            cluster.client.wait_for_results(sweep_id)
            session.call(endpoint, "results", names[0], sweep_id)
    assert rule in {
        violation.rule
        for violation in build_report(history.events, expected_results_by_name).violations
    }


def test_the_same_run_without_a_defect_has_no_violation(tmp_path, expected_results_by_name):
    report = build_report(
        run_scenario(SCENARIOS["healthy"], SEED, 2, tmp_path), expected_results_by_name
    )
    assert not report.violations
    assert report.sweep_count and report.deletion_count and report.priority_change_count
