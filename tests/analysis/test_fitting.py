import json
import re

import numpy as np
import pytest
from scipy import stats

from benchmarks.analysis.fit_coverage import measure_coverage
from qpunet import InvalidInputError, Sweep
from qpunet.analysis.slopes import fit_slope
from tests.support.results import BASES, SURFACE_CODE, build_results

FIDELITIES = [0.88, 0.90, 0.92, 0.94, 0.96, 0.98]
SIZES = [{"circuit.distance": d, "network.qpu_count": n} for d, n in ((3, 2), (5, 2), (7, 3))]


def compute_power_law(configuration, threshold=0.93):
    """Return a rate per shot whose rate per round is 0.002 (p / p_threshold)^((d + 1) / 2)."""
    distance = configuration.circuit.distance
    ratio = (1 - configuration.link.fidelity) / (1 - threshold)
    return (1 - (1 - 0.004 * ratio ** ((distance + 1) / 2)) ** configuration.round_count) / 2


def sample_results(sweep, compute_rate, seed=0, shots=10**6):
    rates = [*map(compute_rate, sweep.configurations)]
    errors = np.random.default_rng(seed).binomial(shots, rates).tolist()
    return build_results(sweep, [{"errors": count, "shots": shots} for count in errors])


def build_sweep(**axes):
    return Sweep(circuit=SURFACE_CODE, sweep={"case": SIZES, "link.fidelity": FIDELITIES, **axes})


def covers_value(figure, expected, interval="confidence_interval"):
    low, high = figure[interval]
    return low <= expected <= high


def test_sampling_intervals_cover_the_true_values_and_are_tight():
    sweep = build_sweep()
    fits = [sample_results(sweep, compute_power_law, s).fit()["fits"][0] for s in range(100)]
    thresholds = [fit["threshold_per_round"] for fit in fits]
    factors = [fit["suppression_factors"][-1] for fit in fits]
    for figures, expected in ((thresholds, 0.93), (factors, 0.07 / 0.02)):
        assert np.mean([covers_value(f, expected, "sampling_interval") for f in figures]) >= 0.92
        widths = [np.ptp(figure["sampling_interval"]) for figure in figures]
        assert np.mean(widths) < 6 * np.std([figure["value"] for figure in figures])


@pytest.mark.parametrize(("distance_count", "scatter"), [(3, 0.15), (3, 0.4), (5, 0.15)])
def test_intervals_cover_the_true_values_with_scatter_between_cuts(distance_count, scatter):
    coverage = measure_coverage("power law", distance_count, scatter, 300, seed=0)
    assert coverage.threshold_count > 200
    assert 0.92 <= coverage.threshold <= 0.995 and 0.92 <= coverage.suppression <= 0.995


@pytest.mark.parametrize("distance_count", [2, 3])
def test_intervals_cover_the_true_values_at_the_largest_measured_scatter(distance_count):
    coverage = measure_coverage("power law", distance_count, 1.49, 300, seed=0)
    assert coverage.threshold >= 0.92 and 0.92 <= coverage.suppression <= 0.995


@pytest.mark.parametrize(("scatter", "min_count"), [(0.2, 200), (0.4, 100)])
def test_two_distances_with_little_scatter_have_thresholds_that_cover(scatter, min_count):
    """Two points cannot show that their scatter is small, so coverage has no upper bound here."""
    coverage = measure_coverage("power law", 2, scatter, 300, seed=0)
    assert coverage.threshold_count > min_count
    assert min(coverage.threshold, coverage.suppression) >= 0.92


@pytest.mark.parametrize("distance_count", [3, 4, 6])
def test_without_sampling_error_the_margin_is_that_of_student(distance_count):
    distances = 3 + 2.0 * np.arange(distance_count)
    log_rates = -distances + np.random.default_rng(0).normal(0, 0.01, distance_count)
    slope = fit_slope(distances, log_rates, np.full(distance_count, 1e-6))
    expected = stats.linregress(distances, log_rates)
    assert slope.value == pytest.approx(expected.slope)
    quantile = stats.t.ppf(0.975, distance_count - 2)
    assert slope.margin == pytest.approx(quantile * expected.stderr, rel=0.07)


def test_trend_that_reverses_because_a_distance_drops_out_is_no_threshold():
    sweep = build_sweep(**{"link.fidelity": [0.9, 0.99]})
    results = build_results(sweep, [(count,) for count in (2000, 100, 3000, 200, 100, 0)])
    assert results.fit()["fits"][0]["threshold"] is None


def test_two_curves_that_cross_against_the_trend_are_named():
    sweep = build_sweep(**{"link.fidelity": [0.9, 0.99]})
    results = build_results(sweep, [(count,) for count in (4000, 2000, 200, 100, 1000, 10)])
    (fit,) = results.fit()["fits"]
    assert fit["threshold"] is None
    assert fit["reason"].startswith("only some distances cross: 5 and 7 (")
    assert "(0.0.." not in str(results)


def test_majority_vote_has_its_threshold_at_one_half():
    def compute_rate(configuration):
        circuit = configuration.circuit
        return stats.binom.sf(circuit.distance // 2, circuit.distance, circuit.noise)

    axes = {"circuit.distance": [3, 5, 7, 9], "circuit.noise": [0, 0.1, 0.3, 0.43, 0.56, 0.7]}
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep=axes)
    (fit,) = sample_results(sweep, compute_rate).fit()["fits"]
    assert fit["x_key"] == "circuit.noise" and covers_value(fit["threshold"], 0.5)
    assert fit["threshold"]["value"] == pytest.approx(0.5, abs=0.005)


def test_each_cut_is_fitted_in_each_basis_and_in_their_sum():
    thresholds = {"gate": 0.91, "state": 0.95}
    sweep = build_sweep(**{"circuit.generator": BASES, "plan.remote_gate": list(thresholds)})
    results = sample_results(sweep, lambda c: compute_power_law(c, thresholds[c.plan.remote_gate]))
    fits = results.fit()["fits"]
    assert [fit["parameters"]["circuit"].split("_")[-1] for fit in fits[::2]] == ["x", "z", "x+z"]
    for fit in fits:
        expected = thresholds[fit["parameters"]["plan.remote_gate"]]
        assert fit["threshold_per_round"]["value"] == pytest.approx(expected, abs=0.002)
    text = str(results)
    assert text.count("d=7") == text.count("Threshold of the rate per round") == 6
    assert "lowest" not in text


def test_configuration_outside_every_curve_is_still_printed():
    other = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, qpu={"t2": 77})
    merged = sample_results(build_sweep(), compute_power_law).merge(build_results(other, [(5,)]))
    assert "77 s" in str(merged)


def test_distances_with_different_grids_are_interpolated():
    cases = [
        {**size, "link.fidelity": fidelity + index / 200}
        for index, size in enumerate(SIZES)
        for fidelity in FIDELITIES[:-1]
    ]
    sweep = Sweep(circuit=SURFACE_CODE, sweep={"case": cases})
    (fit,) = sample_results(sweep, compute_power_law).fit()["fits"]
    assert fit["threshold_per_round"]["value"] == pytest.approx(0.93, abs=0.002)


def test_curves_that_do_not_cross_give_a_reason_and_no_threshold():
    sweep = build_sweep(**{"link.fidelity": [0.97, 0.98, 1.0]})
    (fit,) = sample_results(sweep, compute_power_law).fit()["fits"]
    assert fit["threshold"] is fit["threshold_per_round"] is None
    assert fit["reason"] == (
        "no significant crossing (the fitted rate falls with the distance at fidelity=0.97, 0.98; "
        "there is no fit at fidelity=1)"
    )
    assert [(e["reason"], len(e["configurations"])) for e in fit["left_out"]] == [("no errors", 3)]
    assert [factor["x"] for factor in fit["suppression_factors"]] == [0.97, 0.98]


def test_estimates_give_the_suppression_of_circuits_from_files(tmp_path):
    circuits = []
    for basis in "XZ":
        for size, distance in ((72, 6), (144, 12)):
            path = tmp_path / f"{basis}{size}.stim"
            path.write_text(f"M{basis} {size}")
            circuits.append({"path": path, "name": f"bb{size}_{basis}", "distance": distance})
            circuits[-1]["basis"] = basis
    sweep = Sweep(network={"qpu_count": 2}, sweep={"circuit": circuits})
    outcomes = [{"estimated": rate} for rate in (1e-9, 1e-12, 7e-9, 124e-12)]
    x, _, combined = build_results(sweep, outcomes).fit()["fits"]
    assert combined["label"] == "circuit=bb*_x+z"
    factors = [fit["suppression_factors"][0]["value"] for fit in (x, combined)]
    assert factors == pytest.approx([10, 4])


def test_fit_names_what_the_results_lack():
    with pytest.raises(InvalidInputError, match=r"x_key = 't2'.*have link.fidelity$"):
        sample_results(build_sweep(), compute_power_law).fit(x_key="t2")
    with pytest.raises(InvalidInputError, match=r"two or more values of circuit\.distance"):
        sample_results(build_sweep(), compute_power_law).fit(min_distance=7)


def test_threshold_of_a_coherence_time_on_a_coarse_grid():
    """The slope falls along the key, and is curved, so interpolation dominates the error."""

    def compute_rate(configuration):
        return 0.01 * np.exp(configuration.circuit.distance * (3 - configuration.qpu.t2) / 10)

    sweep = Sweep(circuit=SURFACE_CODE, sweep={"case": SIZES, "qpu.t2": [1, 2, 4, 8]})
    threshold = sample_results(sweep, compute_rate, shots=10**11).fit()["fits"][0]["threshold"]
    assert threshold["value"] == pytest.approx(3, rel=0.01)
    assert covers_value(threshold, 3, "sampling_interval")


def compute_saturating_rate(configuration):
    """Return a rate per shot that is equal for all distances at noise 0.009, and tends to 1/2."""
    circuit = configuration.circuit
    return -np.expm1(-0.2 * (circuit.noise / 0.009) ** (1 + circuit.distance / 8)) / 2


def fit_grids(grids, seed=0):
    """`grids` has the noise values of each distance."""
    cases = [{"circuit.distance": d, "circuit.noise": p} for d in grids for p in grids[d]]
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep={"case": cases})
    return sample_results(sweep, compute_saturating_rate, seed).fit()["fits"][0]


@pytest.mark.parametrize(
    "grids",
    [
        dict.fromkeys((5, 7, 9, 11), (0.005, 0.05)),
        dict.fromkeys((5, 7, 9, 11), (0.002, 0.005, 0.05)),
        dict.fromkeys((5, 7, 9, 11), (0.005, 0.02)),
        {5: np.geomspace(0.005, 0.04, 11).tolist(), 7: (0.005, 0.04)},
    ],
)
def test_threshold_on_a_coarse_grid_covers_the_crossing(grids):
    threshold = fit_grids(grids)["threshold"]
    assert covers_value(threshold, 0.009, "sampling_interval")
    assert threshold["value"] < 0.02


@pytest.mark.parametrize("saturated_errors", [4950, 5000, 5050])
def test_saturated_points_enter_no_fit(saturated_errors):
    """Their rate per round is 0.24, 0.5 or 0.76 by chance."""
    sweep = build_sweep(**{"link.fidelity": [0.9, 0.95]})
    counts = [(1000,), (400,), (2500,), (200,)]
    (fit,) = build_results(sweep, [*counts, (saturated_errors,), (0,)]).fit()["fits"]
    (expected,) = build_results(sweep, [*counts, "refused", (0,)]).fit()["fits"]
    assert fit["suppression_factors"] == expected["suppression_factors"]
    for key in ("threshold", "threshold_per_round"):
        assert fit[key]["value"] == expected[key]["value"]
    assert fit["left_out"][1]["reason"].startswith("saturated")
    assert fit["left_out"][1]["configurations"] == ["distance=7, fidelity=0.9"]


@pytest.mark.parametrize("saturated_errors", [4950, 5000, 5050])
def test_saturated_points_only_bracket_a_crossing(saturated_errors):
    counts = [3000, 800, saturated_errors, 200, saturated_errors, 50]
    sweep = build_sweep(**{"link.fidelity": [0.6, 0.99]})
    (fit,) = build_results(sweep, [(count,) for count in counts]).fit()["fits"]
    assert fit["threshold"]["confidence_interval"] == [0.6, 0.99]
    assert [factor["x"] for factor in fit["suppression_factors"]] == [0.99]


def test_interpolated_points_make_no_crossing():
    fit = fit_grids({5: (0.011, 0.015, 0.02, 0.03, 0.04), 7: (0.011, 0.04)})
    assert fit["threshold"] is None and "falls" not in fit["reason"]


def test_saturated_curves_do_not_cross_by_chance():
    grids = dict.fromkeys((5, 7), (0.015, *np.linspace(0.15, 0.4, 8).tolist()))
    for seed in range(30):
        fit = fit_grids(grids, seed)
        assert fit["threshold"] is fit["threshold_per_round"] is None


@pytest.mark.parametrize(
    ("key", "values", "errors", "expected"),
    [
        ("qpu.t2", [2, "inf"], (900, 300, 1500, 50), "the distances cross between t2=2 s and inf"),
        ("link.fidelity", [0.7, 1], (900, 300, 1500, 50), "cross between fidelity=0.7 and 1;"),
        ("link.fidelity", [0.7, 1], (900, 300, 500, 50), "distance at fidelity=0.7, 1)"),
        ("link.fidelity", [0.7, 0.9], (900, 300, 1500, 0), "the distances cross, but"),
    ],
)
def test_reason_counts_ideal_values_and_upper_bounds(key, values, errors, expected):
    sweep = Sweep(circuit=SURFACE_CODE, sweep={"case": SIZES[:2], key: values})
    (fit,) = build_results(sweep, [(count,) for count in errors]).fit()["fits"]
    assert expected in fit["reason"]


def test_threshold_on_interleaved_grids_covers_the_crossing():
    fit = fit_grids({5: (0.003, 0.006, 0.012, 0.024), 7: (0.004, 0.008, 0.016, 0.032)})
    assert covers_value(fit["threshold"], 0.009, "sampling_interval")
    assert fit["threshold"]["value"] == pytest.approx(0.009, rel=0.15)


def test_random_unequal_grids_give_thresholds_only_where_the_curves_cross():
    generator = np.random.default_rng(0)

    def list_thresholds(low, high):
        values = np.exp(generator.uniform(np.log(low), np.log(high), (60, 2, 5))).tolist()
        fits = (fit_grids({5: a, 7: b}, seed) for seed, (a, b) in enumerate(values))
        return [fit["threshold"] for fit in fits if fit["threshold"]]

    covered = [covers_value(t, 0.009, "sampling_interval") for t in list_thresholds(0.003, 0.03)]
    assert len(covered) >= 30 and np.mean(covered) >= 0.95
    assert not list_thresholds(0.0095, 0.06) + list_thresholds(0.001, 0.0085)


def test_threshold_of_a_time_has_its_unit():
    def compute_rate(configuration):
        return 0.01 * (0.05 / configuration.qpu.t2) ** ((configuration.circuit.distance + 1) / 2)

    sweep = Sweep(circuit=SURFACE_CODE, sweep={"case": SIZES, "qpu.t2": [0.04, 0.045, 0.06, 0.07]})
    text = " ".join(str(sample_results(sweep, compute_rate)).split())
    figure = r"0\.0(49|50)\d* \([\d.]+\) s"
    assert re.search(f"per shot: qpu.t2 = {figure}; with sampling error alone, {figure}", text)


@pytest.mark.parametrize("other_axes", [{"case": SIZES[2:]}, {"seed": [1]}, {}])
@pytest.mark.parametrize(
    ("key", "values", "threshold"),
    [
        ("circuit.noise", np.linspace(0.005, 0.012, 8), 0.0082),
        ("link.fidelity", np.arange(0.6, 0.97, 0.05), 0.77),
    ],
)
def test_values_that_differ_by_a_rounding_error_are_one_point(key, values, threshold, other_axes):
    def compute_rate(configuration):
        circuit, link = configuration.circuit, configuration.link
        ratio = circuit.noise / threshold
        if key == "link.fidelity":
            ratio = (1 - link.fidelity) / (1 - threshold)
        return 0.01 * ratio ** ((circuit.distance + 1) / 2)

    def fit_results(first_values):
        first, second = (
            Sweep(circuit=SURFACE_CODE, sweep={"case": SIZES[:2], key: grid} | axes)
            for grid, axes in ((first_values, {}), (typed_values, other_axes))
        )
        merged = sample_results(first, compute_rate).merge(sample_results(second, compute_rate))
        assert str(merged) and merged.to_html()
        return json.loads(json.dumps(merged.fit()), parse_float=lambda text: round(float(text), 9))

    typed_values = values.round(6).tolist()
    assert typed_values != values.tolist()
    actual = fit_results(values.tolist())
    assert actual == fit_results(typed_values)
    assert actual["fits"][0]["threshold"]["value"] == pytest.approx(threshold, rel=0.02)


@pytest.mark.parametrize(
    ("key", "values", "expected_count"),
    [
        ("link.fidelity", [1, 1 - 1e-13, 1 - 2e-13], 3),
        ("circuit.noise", [0, 1e-20, 1.000001e-20], 3),
        ("qpu.override", [[{"qpus": [0], "t2": value}] for value in (0.3, 0.1 * 3, 0.4)], 2),
    ],
)
def test_only_rounding_errors_are_merged(key, values, expected_count):
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep={key: values})
    assert len(build_results(sweep, [(5,)] * 3).merge().configurations) == expected_count


def test_file_at_two_nearly_equal_noise_values_is_one_result(tmp_path):
    (path := tmp_path / "circuit.stim").write_text("R 0\nM 0\nOBSERVABLE_INCLUDE(0) rec[-1]")
    axes = {"circuit.noise": [0.009, 0.009000000000000001]}
    sweep = Sweep(circuit=str(path), network={"qpu_count": 1}, sweep=axes)
    assert len(build_results(sweep, [(5,)] * 2).merge().configurations) == 1
