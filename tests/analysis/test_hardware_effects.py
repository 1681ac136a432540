"""Rates per second, erased pairs and switches, in results, pools, X plus Z, tables and frames."""

import pytest

from qpunet import Results, Sweep
from qpunet.analysis.formatting import format_parameter
from qpunet.spec.rates import compute_confidence_interval
from qpunet.spec.results import add_second_figures
from tests.support.results import BASES, SURFACE_CODE, build_results


def build_timed_results(axes, outcomes, durations_s, erased_counts, **keys):
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep=axes, **keys)
    results = build_results(sweep, outcomes)
    for result, seconds, count in zip(
        results.configurations, durations_s, erased_counts, strict=True
    ):
        result |= {"mean_duration_s": seconds, "erased_pairs_per_shot": count}
        result |= add_second_figures(result, seconds)
    return results


def test_result_and_estimate_divide_by_the_mean_duration(tmp_path):
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2})
    build_results(sweep, [{"errors": 50, "estimated": 0.0052}]).write_files(tmp_path)
    (result,) = Results.from_file(tmp_path).configurations
    assert result["mean_duration_s"] == pytest.approx(0.001)
    assert result["logical_error_rate_per_second"] == pytest.approx(5)
    expected = [1000 * bound for bound in compute_confidence_interval(50, 10_000)]
    assert result["confidence_interval_per_second"] == pytest.approx(expected)
    assert result["estimate"]["confidence_interval_per_second"] == pytest.approx([4, 6.76])
    (refused,) = build_results(sweep, ["too few slots"]).configurations
    assert refused["logical_error_rate_per_second"] is None


def test_pool_divides_all_errors_by_all_simulated_time():
    first = build_timed_results({}, [{"errors": 100, "shots": 10_000}], [0.5], [1], seed=0)
    second = build_timed_results({}, [{"errors": 250, "shots": 30_000}], [0.1], [3], seed=1)
    (pooled,) = (merged := first.merge(second)).configurations
    assert pooled["logical_error_rate_per_second"] == pytest.approx(350 / (5000 + 3000))
    assert pooled["erased_pairs_per_shot"] == pytest.approx(2.5)
    assert merged.to_task_stats()[0].custom_counts["erased_pairs"] == 100_000


def test_x_plus_z_per_second_may_exceed_one():
    results = build_timed_results(
        {"circuit.generator": BASES}, [(200,), (100,)], [0.01] * 2, [2, 4]
    )
    combined = results.to_dataframe().loc["0+1"]
    assert combined["logical_error_rate_per_second"] == pytest.approx(2.98)
    assert combined["confidence_interval_per_second_low"] < 2.98
    assert combined["erased_pairs_per_shot"] == 3


@pytest.mark.parametrize("erased_count", [0, 1.25])
def test_tables_show_rates_per_second_where_pairs_are_erased(erased_count):
    axes = {"qpu.t2": [1, 2]}
    text = str(build_timed_results(axes, [(100,), (200,)], [0.1, 1.0], [erased_count, 0]))
    parts = ("per second", "erased", "1.00e-1", "1.25", "Per second, the rate is lower for #1.")
    assert [part in text for part in parts] == [erased_count > 0] * len(parts)
    assert "#0 has the lowest error rate" in text


def test_switch_layouts_have_readable_and_distinct_labels():
    def describe_layout(*switches):
        return format_parameter("network.switch", [*switches])

    def build_racks(count):
        return [
            {"qpus": [*range(4 * i, 4 * i + 4)], "analyzer_count": 2, "reconfiguration_time": 1e-3}
            for i in range(count)
        ]

    spine = {"qpus": [10, 0, 4, 5], "analyzer_count": 1, "fidelity": 0.9, "attempt_time": None}
    assert describe_layout() == "none"
    assert describe_layout(*build_racks(2), spine) == (
        "2 analyzers, 1 ms on 0..3 4..7; 1 analyzer, fidelity=0.9 on 0,4,5,10"
    )
    assert describe_layout({}) == "1 switch on all QPUs"
    racks = build_racks(16)
    labels = {describe_layout(*racks), describe_layout(*racks[::-1])}
    assert len(labels) == 2
    assert all(label.startswith("2 analyzers, 1 ms on 16 switches (") for label in labels)


def test_fidelities_of_a_switch_and_of_links_have_different_names():
    network = {"qpu_count": 3, "switch": [{"qpus": [0, 1]}]}
    axes = {"network.switch.fidelity": [0.8, 0.9], "link.fidelity": [0.95, 0.99]}
    results = build_results(Sweep(circuit=SURFACE_CODE, network=network, sweep=axes), [(9,)] * 4)
    comparison = results.compare()
    assert comparison["configurations"][0]["label"] == "switch.fidelity=0.8, fidelity=0.95"
    assert "switch=1 switch on 0,1" in comparison["fixed_label"]


@pytest.mark.parametrize("decoder", ["matching", "matching-correlated"])
def test_note_says_where_auto_chose_another_decoder(decoder):
    results = build_timed_results(
        {"link.erasure_probability": [0, 0.01]}, [(9,)] * 2, [1, 1], [0, 1]
    )
    results.configurations[1]["decoder"] = decoder
    expected = "chose matching for #0; matching-correlated for #1"
    assert (expected in str(results)) == (decoder != "matching")


def test_note_names_only_the_decoder_that_ignores_heralds():
    axes = {"decoder": ["matching", "auto", "none"], "link.erasure_probability": [0, 0.01]}
    options = {"network": {"qpu_count": 2}, "plan": {"partition": "contiguous"}}
    notes = Sweep(circuit=SURFACE_CODE, sweep=axes, **options).plan().compare()["notes"]
    assert [note for note in notes if "ignores" in note] == [
        'The decoder matching ignores the heralds of #1. decoder = "auto" uses them.'
    ]
