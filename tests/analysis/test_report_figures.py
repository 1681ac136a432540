"""Each figure, caption and marker of the report describes its own row."""

import pytest
import stim
from playwright.sync_api import expect

from qpunet import Sweep
from tests.analysis.test_report import (  # noqa: F401
    COUNT_OVERLAPS,
    build_sweep,
    list_cuts,
    open_report,
    page,
)
from tests.support.browser import download_file, read_traces
from tests.support.commands import run_qpunet
from tests.support.results import build_results

# ruff: noqa: F811


def read_plot(page, chart_id, expression):
    return page.locator(f"#{chart_id} .plot").evaluate(f"plot => plot.{expression}")


def test_uncut_rows_show_their_own_hardware(page, open_report):
    sweep = build_sweep({"qpu.t2": [1, 2]}, uncut_reference=True)
    open_report(build_results(sweep, [(90,), (50,), (9,), (5,)]))
    rows = page.locator("#ranking tr[tabindex]")
    assert rows.locator("td:nth-child(3)").all_text_contents() == ["2 s", "1 s"] * 2
    rows.last.click()
    expect(page.locator("#detail h2")).to_contain_text("#2")
    caption = read_plot(page, "qpus", "figure.fixed")
    assert "t2=1 s" in caption and "distance=3" in caption
    assert "qpu_count" not in caption and "fidelity" not in caption


def test_infidelity_axis_marks_the_higher_infidelity_and_uncut_intervals(page, open_report):
    sweep = build_sweep({"link.fidelity": [0.9, 0.99, 0.999]}, uncut_reference=True)
    results = build_results(sweep, [(90,), (50,), {"errors": 70, "routing_digest": "0b"}, (9,)])
    open_report(results)
    page.select_option("#x", "infidelity")
    assert read_traces(page, "curves")["other plan than at the lower value"] == ([0.01], [0.005])
    (uncut,) = (trace for trace in read_plot(page, "curves", "data") if trace["name"] == "uncut")
    high = results.configurations[3]["confidence_interval"][1]
    assert uncut["y"][0] + uncut["error_y"]["array"][0] == pytest.approx(high)


def test_hover_counts_errors_among_the_kept_shots(page, open_report):
    results = build_results(build_sweep({"qpu.t2": [1, 2]}), [(2,), (3,)])
    results.configurations[0]["discards"] = 9993
    open_report(results)
    assert "2 errors in 7 kept shots" in read_plot(page, "curves", "data[0].hovertext[0]")


def test_rates_without_errors_show_as_bounds_on_readable_axes(page, open_report):
    open_report(build_results(build_sweep({"case": list_cuts("ab")}), [(0,), (0,)]))
    assert page.locator('td[abbr="Per round"]').all_text_contents() == ["<1.23e-4"] * 2
    labels = page.locator("#ebits .ytick text")
    expect(labels.first).to_be_visible()
    assert labels.evaluate_all(COUNT_OVERLAPS) == 0
    low, high = read_plot(page, "duration", "layout.xaxis.range")
    assert 0 <= low < 0.001 < high < 0.01


def test_curve_through_several_labels_names_them(page, open_report):
    cases = [
        {"label": "strips", "plan.partition": "strips"},
        {"label": "default"},
        {"label": "tight", "budget.max_ebits": 3},
    ]
    open_report(build_results(build_sweep({"case": cases}), [(1,), (2,), "needs 8 ebits"]))
    page.select_option("#x", "budget.max_ebits")
    assert list(read_traces(page, "curves")) == ["strips", "default/tight"]


def test_fit_of_estimates_says_so(page, open_report):
    sweep = build_sweep({"circuit.distance": [3, 5]})
    open_report(build_results(sweep, [{"estimated": 1e-6}, {"estimated": 1e-8}]))
    heading = page.locator("#fits h3").text_content()
    assert "estimated" in heading and "sampling" not in heading


def test_fidelity_is_not_rounded_to_one(page, open_report):
    results = build_results(build_sweep({"seed": [0]}), [(1,)])
    results.configurations[0]["mean_pair_fidelity"] = 0.99996
    open_report(results)
    assert "Mean pair fidelity0.99996" in page.locator("#detail").text_content()


def test_filter_hides_the_details_of_the_selected_row(page, open_report):
    open_report(build_results(build_sweep({"qpu.t2": [1, 2]}), [(2,), (3,)]))
    page.locator('[id="row 0"]').click()
    page.get_by_label("qpu.t2", exact=True).select_option(label="2 s")
    expect(page.locator("#detail h2")).to_contain_text("#1")


@pytest.mark.parametrize("spacing", [0, 1e-6])
def test_map_shows_qubits_whose_coordinates_are_equal_or_tiny(page, open_report, spacing):
    lines = [f"QUBIT_COORDS({qubit * spacing}, 0) {qubit}" for qubit in range(4)]
    circuit = stim.Circuit("\n".join([*lines, "CX 0 1 2 3 1 2", "M 0"]))
    open_report(Sweep(circuit=circuit, network={"qpu_count": 2}).plan())
    points = page.locator("#map .scatterlayer .point")
    expect(points).to_have_count(4 + 2)
    assert points.evaluate_all(f"points => ({COUNT_OVERLAPS})(points.slice(0, 4))") == 0


def test_advice_names_the_directory_that_estimate_updates(tmp_path):
    build_results(build_sweep({"case": list_cuts("ab")}), [(0,), (0,)]).write_files(tmp_path)
    path, expected = tmp_path / "results.json", f"qpunet estimate {tmp_path}`"
    run_qpunet("report", path, "--output", tmp_path / "other.html")
    assert expected in (tmp_path / "other.html").read_text()
    assert expected in run_qpunet("results", path).stdout


def test_chart_without_values_replaces_the_former_filters_charts(page, open_report):
    sweep = build_sweep({"decoder": ["matching", "none"], "link.fidelity": [0.9, 0.95]})
    unsampled = {"shots": 0, "state": "cancelled"}
    open_report(build_results(sweep, [(90,), (50,), unsampled, unsampled]))
    page.select_option('[id="at.decoder"]', "=matching")
    expected = read_traces(page, "curves")
    page.select_option('[id="at.decoder"]', "=none")
    expect(page.locator("#curves .gtitle")).to_contain_text("No values to draw")
    expect(page.locator("#qpus .gtitle")).to_contain_text("decoder=none")
    assert b"No values" in download_file(page, page.locator("#curves").get_by_text("SVG"))[1]
    page.select_option('[id="at.decoder"]', "=matching")
    assert read_traces(page, "curves") == expected != {}


def test_details_show_the_estimate_of_the_results_own_plan(page, open_report):
    results = build_results(build_sweep({"qpu.t2": [1, 2]}), [{"estimated": 1e-8}] * 2)
    estimate = results.configurations[0]["estimate"]
    own_estimate = estimate | {"run_count": 731}
    estimate |= {"has_other_plan": True, "own_plan_estimate": own_estimate, "run_count": 942}
    open_report(results)
    page.locator('[id="row 0"]').click()
    expect(page.locator("#detail")).to_contain_text("731")
    expect(page.locator("#detail")).not_to_contain_text("942")
