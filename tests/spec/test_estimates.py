import numpy as np
import pytest
from scipy import stats

from qpunet.spec.estimates import (
    MAX_RUN_COUNT,
    MIN_RUN_COUNT,
    EstimateInputs,
    RunResult,
    decide_estimate,
    needs_estimate,
)

INPUTS = EstimateInputs(precision=1.3)


def draw_runs(rate, deviation, seed=0, count=MAX_RUN_COUNT):
    """Return log-normal runs with the mean `rate`."""
    values = np.random.default_rng(seed).lognormal(-(deviation**2) / 2, deviation, count)
    return [RunResult(rate * value, 0.0, 0.0, 1) for value in values.tolist()]


def test_later_runs_never_change_a_decision():
    runs = draw_runs(1e-9, 0.7)
    final = decide_estimate(runs, INPUTS)
    run_count = final.document["run_count"]
    assert MIN_RUN_COUNT < run_count == final.target_run_count
    assert decide_estimate(runs[:run_count], INPUTS) == final
    for count in range(run_count):
        partial = decide_estimate(runs[:count], INPUTS)
        assert not partial.is_finished
        assert partial.document["run_count"] == count < partial.target_run_count
        assert (partial.document["confidence_interval"] is None) == (count < MIN_RUN_COUNT)


def test_interval_is_students_for_the_logarithm():
    runs = draw_runs(1e-9, 0.1, count=MIN_RUN_COUNT)
    rates = [run.rate for run in runs]
    error = stats.sem(rates) / np.mean(rates)
    widths = stats.t.interval(0.95, len(runs) - 1, scale=error)
    interval = decide_estimate(runs, INPUTS).document["confidence_interval"]
    np.testing.assert_allclose(interval, np.mean(rates) * np.exp(widths), rtol=1e-3)


@pytest.mark.parametrize("deviation", [0.2, 0.5, 0.8])
def test_intervals_cover_despite_stopping_and_skew(deviation):
    decisions = (decide_estimate(draw_runs(1e-9, deviation, seed), INPUTS) for seed in range(500))
    low, high = np.transpose([decision.document["confidence_interval"] for decision in decisions])
    assert (high / low <= 1.3**2 + 1e-9).all()
    assert np.mean((low <= 1e-9) & (high >= 1e-9)) > 0.91


@pytest.mark.parametrize("deviation", [0.6, 0.8])
def test_intervals_of_skewed_runs_have_the_stated_coverage(deviation):
    """0.94 is two standard errors below 0.95."""
    runs = (draw_runs(1e-9, deviation, seed, count=128) for seed in range(10_000, 12_000))
    low, high = np.transpose(
        [decide_estimate(item, INPUTS)[2]["confidence_interval"] for item in runs]
    )
    assert np.mean((low <= 1e-9) & (high >= 1e-9)) > 0.94


def test_work_limit_gives_the_wider_interval():
    document = decide_estimate(draw_runs(1e-9, 1, count=999), EstimateInputs(precision=1.01))[2]
    assert (document["state"], document["run_count"]) == ("limited", MAX_RUN_COUNT)
    assert document["confidence_interval"][1] > 1.05 * document["logical_error_rate"]
    assert "precision = 1.01" in document["reason"]


def test_rate_below_the_floor_stops_with_an_upper_bound():
    document = decide_estimate(draw_runs(1e-20, 1), INPUTS).document
    assert (document["state"], document["run_count"]) == ("completed", MIN_RUN_COUNT)
    assert 1.3 * document["logical_error_rate"] < document["confidence_interval"][1] < 1e-15


@pytest.mark.parametrize(
    ("rate", "evidence", "expected_reason"),
    [
        (1e-9, {"errors": 3, "kept_shots": 10**6}, "3 errors in 1,000,000"),
        (1e-4, {"errors": 0, "kept_shots": 10**6}, "0 errors in 1,000,000"),
        (1e-13, {"predicted_error_rate": 1e-5}, "predicted_error_rate = 1.00e-05"),
        (1e-13, {"predicted_error_rate": 1e-6}, "predicted_error_rate = 1.00e-06"),
        (1e-4, {"predicted_error_rate": -0.092}, None),
        (1e-4, {"predicted_error_rate": 1.09}, None),
        (1e-7, {"errors": 1, "kept_shots": 10**6, "predicted_error_rate": 1e-6}, None),
        (1e-4, {"errors": 10, "kept_shots": 10**5, "predicted_error_rate": 0.1}, None),
        (1e-4, {"errors": 9, "kept_shots": 10**5, "predicted_error_rate": 0.1}, "far below"),
        (3e-5, {"errors": 10, "kept_shots": 10**5, "predicted_error_rate": 0.1}, "far below"),
    ],
)
def test_conflict_withholds_the_interval(rate, evidence, expected_reason):
    document = decide_estimate(draw_runs(rate, 0.2), EstimateInputs(precision=1.3, **evidence))[2]
    if expected_reason is None:
        assert (document["state"], document["reason"]) == ("completed", None)
    else:
        assert document["state"] == "conflict" and expected_reason in document["reason"]
        assert document["confidence_interval"] is document["logical_error_rate"] is None


@pytest.mark.parametrize(
    ("missed_rates", "factors", "expected_rate"),
    [
        ((-1e-10, -1e-10, 3e-10), (1, 1, 1), 1e-9),
        ((4e-10, 5e-10, 6e-10), (), 1.5e-9),
        ((4e-10, 5e-10, 6e-10), (1.6, 1.8, 1.8), 1.9e-9),
        ((4e-10, 5e-10, 6e-10), (0, -1, -1), 1.5e-9),
        ((4e-10, 5e-10, 6e-10), (2, 3, 4), None),
    ],
    ids=["noise", "hidden", "long hidden", "missed by moves", "still growing"],
)
def test_missed_rates_count_only_if_significant(missed_rates, factors, expected_rate):
    runs = [
        RunResult(1e-9, 5e-10, 0.0, 1, path_missed_rates=tuple(rate * np.r_[1, factors]))
        for rate in missed_rates * 4
    ]
    document = decide_estimate(runs, INPUTS).document
    assert document["state"] == ("completed" if expected_rate else "conflict")
    assert document["logical_error_rate"] == pytest.approx(expected_rate, abs=1e-15)


@pytest.mark.parametrize(
    ("chain_gain", "expected_interval"),
    [(-9e-10, [1.5e-9, 1.5e-9]), (3e-10, [1.25e-9, 1.8e-9]), (9e-9, None)],
    ids=["no cancellation", "one mode or two", "partly covered"],
)
def test_gains_of_chains_and_paths_are_judged_separately(chain_gain, expected_interval):
    runs = [RunResult(1e-9, 5e-10, 0.0, 1, chain_gain, path_missed_rates=(5e-10,))] * 12
    interval = decide_estimate(runs, INPUTS).document["confidence_interval"]
    assert interval == pytest.approx(expected_interval, abs=1e-15)


@pytest.mark.parametrize("hidden_rate", [0, 1e-10, 3e-10, 1e-9])
def test_intervals_cover_a_hidden_mode_that_is_barely_significant(hidden_rate):
    generator, expected_rate, covered_count = np.random.default_rng(0), 1e-9 + hidden_rate, 0
    for _ in range(300):
        values = generator.lognormal((-0.02, -0.125), (0.2, 0.5), (100, 2)) * (1e-9, expected_rate)
        runs = [RunResult(rate, rate, 0.0, 1, checked - rate) for rate, checked in values.tolist()]
        low, high = decide_estimate(runs, INPUTS).document["confidence_interval"]
        covered_count += low <= expected_rate <= high
    assert covered_count > 0.91 * 300


@pytest.mark.parametrize(("errors", "expected"), [(0, True), (55, True), (70, False)])
def test_only_wide_sampled_intervals_need_an_estimate(errors, expected):
    assert needs_estimate(errors, 10**6, 1.3) == expected


def test_small_missed_rate_counts_if_nearly_every_run_has_it():
    runs = [RunResult(1e-9, 1e-9, 0.0, 1, missed_rate=3e-11)] * 12
    estimate = decide_estimate(runs, EstimateInputs(precision=1.3)).document
    assert estimate["logical_error_rate"] == pytest.approx(1.03e-9, rel=1e-6, abs=0)


def test_runs_that_agree_by_chance_keep_their_own_variance():
    runs = [RunResult(1e-9, 0.0, 1e-10**2, 1)] * MIN_RUN_COUNT
    _, high = decide_estimate(runs, INPUTS).document["confidence_interval"]
    half_width = stats.t.ppf(0.975, MIN_RUN_COUNT - 1) * 0.1 / MIN_RUN_COUNT**0.5
    assert np.log(high / 1e-9) == pytest.approx(half_width, rel=0.02)


def test_running_estimate_withholds_figures_that_the_sample_refutes():
    """A cancelled estimate keeps the document that it had while it ran."""
    inputs = EstimateInputs(precision=1.01, errors=30, kept_shots=10**9)
    is_finished, _, document = decide_estimate(draw_runs(4e-13, 0.2, count=20), inputs)
    assert (is_finished, document["state"]) == (False, "running")
    assert document["confidence_interval"] is document["logical_error_rate"] is None
    assert "30 errors in 1,000,000,000" in document["reason"]
    assert decide_estimate(draw_runs(3e-8, 0.2, count=20), inputs).document["confidence_interval"]
