import json

import pytest
import sinter
from scipy import stats

from qpunet.spec.batches import INFIDELITY_SCALE, LinkStatistics, Tally
from qpunet.spec.configuration import Configuration
from qpunet.spec.rates import compute_confidence_interval, convert_to_round_rate
from qpunet.spec.results import CommittedTotals, build_configuration_result, build_sweep_results
from qpunet.spec.states import get_sweep_state
from tests.support.results import SURFACE_CODE, build_plan

CONFIGURATION = Configuration(circuit=SURFACE_CODE, network={"qpu_count": 2})
TOTALS = CommittedTotals(
    Tally(100, discards=20, errors=4, observable_errors=[4], qpu_detection_events=[50, 0]),
    LinkStatistics(
        duration=100 * 2000,
        delivered_pair_count=800,
        infidelity=800 * INFIDELITY_SCALE // 32,
        max_infidelity=INFIDELITY_SCALE // 8,
        max_pair_age=300,
        qpu_occupied_time=[100 * 2000, 100 * 4000],
        qpu_stall_time=[100 * 500, 0],
        link_ebit_count=[850],
        link_attempt_count=[17_000],
        link_expired_count=[3],
    ),
    outcome_digest="abc",
)


@pytest.mark.parametrize(("errors", "shots"), [(0, 10), (1, 10), (10, 10), (58, 60_000)])
def test_interval_matches_scipy(errors, shots):
    expected = stats.binomtest(errors, shots).proportion_ci(method="exact")
    assert compute_confidence_interval(errors, shots) == pytest.approx(tuple(expected))


def test_zero_errors_give_the_closed_form_upper_bound():
    expected = (0, 1 - 0.025 ** (1 / 10**9))
    assert compute_confidence_interval(0, 10**9) == pytest.approx(expected, rel=1e-6, abs=0)


@pytest.mark.parametrize("rate", [0, 1e-9, 0.01, 0.4, 0.5, 0.7, 1])
@pytest.mark.parametrize("observable_count", [1, 12])
def test_round_rate_matches_sinter(rate, observable_count):
    expected = sinter.shot_error_rate_to_piece_error_rate(rate, pieces=54, values=observable_count)
    actual = convert_to_round_rate(rate, 54, observable_count)
    assert actual == pytest.approx(expected, rel=1e-3, abs=0)


def test_figures_cover_the_committed_shots():
    result = build_configuration_result(
        0, CONFIGURATION, "running", plan=build_plan(), totals=TOTALS
    )
    expected = {
        "committed_shots": 100,
        "logical_error_rate": 4 / 80,
        "logical_error_rate_per_round": (1 - 0.9 ** (1 / 3)) / 2,
        "detection_events": 50,
        "ebits_per_shot": 8.5,
        "mean_duration_s": 0.002,
        "attempts_per_shot": 170,
        "expired_pairs_per_shot": 0.03,
        "mean_pair_fidelity": 31 / 32,
        "min_pair_fidelity": 7 / 8,
        "max_pair_age_s": 0.0003,
        "outcome_digest": "abc",
    }
    assert {key: result[key] for key in expected} == pytest.approx(expected)
    assert [qpu["comm_qubit_occupancy"] for qpu in result["qpus"]] == [0.25, 0.5]
    assert [qpu["stall_time_s"] for qpu in result["qpus"]] == pytest.approx([0.0005, 0])
    assert result["qpus"][0]["detection_fraction"] == 50 / 100 / 10
    assert result["links"][0]["attempts_per_shot"] == 170


@pytest.mark.parametrize("plan", [None, build_plan()])
def test_result_without_shots_has_the_same_keys_and_no_rate(plan):
    empty = build_configuration_result(0, CONFIGURATION, "queued", "waiting", plan=plan)
    full = build_configuration_result(0, CONFIGURATION, "running", plan=build_plan(), totals=TOTALS)
    assert json.loads(json.dumps(empty, allow_nan=False)).keys() == full.keys()
    assert empty["logical_error_rate"] is empty["mean_duration_s"] is None


@pytest.mark.parametrize(
    ("keys", "expected"),
    [({}, 0.1), ({"decoder": "none"}, None), ({"postselected_detectors": "all"}, None)],
)
def test_prediction_is_given_only_where_its_model_holds(keys, expected):
    configuration, plan = (
        CONFIGURATION.model_copy(update=keys),
        build_plan(predicted_error_rate=0.1),
    )
    result = build_configuration_result(0, configuration, "completed", plan=plan)
    assert result["predicted_error_rate"] == expected


@pytest.mark.parametrize("prediction", [-0.092, 1.09])
def test_stored_plan_whose_prediction_is_no_probability_gives_null(prediction):
    plan = build_plan(predicted_error_rate=prediction)
    result = build_configuration_result(0, CONFIGURATION, "completed", plan=plan)
    assert result["predicted_error_rate"] is result["plan"]["predicted_error_rate"] is None


def test_outcomes_list_the_first_measurement_first():
    totals = CommittedTotals(Tally(10, outcome_counts={0b001: 7, 0b110: 3}, impossible_shots=3))
    plan = build_plan(observable_count=0)
    result = build_configuration_result(0, CONFIGURATION, "completed", plan=plan, totals=totals)
    assert result["outcome_counts"] == {"100": 7, "011": 3}
    assert result["impossible_fraction"] == 0.3
    assert result["logical_error_rate"] is None


@pytest.mark.parametrize(
    ("states", "expected"),
    [
        (["queued", "queued"], "queued"),
        (["queued", "completed"], "running"),
        (["refused", "completed"], "completed"),
        (["refused"], "refused"),
        (["failed", "completed"], "failed"),
        (["cancelled", "completed"], "cancelled"),
    ],
)
def test_sweep_state(states, expected):
    assert get_sweep_state(states, has_active_estimate=False) == expected


@pytest.mark.parametrize(("state", "expected"), [("running", "running"), ("refused", "completed")])
def test_results_are_running_until_their_estimates_end(state, expected):
    configurations = [{"state": "completed", "estimate": {"state": state}}]
    assert build_sweep_results(None, "name", [], configurations)["state"] == expected
