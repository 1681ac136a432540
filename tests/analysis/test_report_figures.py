"""Each figure, caption and marker of the report describes its own row."""

import pytest
import stim
from playwright.sync_api import expect

from qpunet import Sweep
from tests.analysis.test_report import (  # noqa: F401
    COUNT_OVERLAPS,
    IS_INSIDE,
    LIST_SPLIT_NUMBERS,
    build_sweep,
    export_svg_text,
    list_cuts,
    open_report,
    page,
)
from tests.support.browser import (
    IN_EACH_BROWSER,
    download_file,
    measure_overflow,
    read_plan_changes,
    read_traces,
)
from tests.support.commands import run_qpunet
from tests.support.results import BASES, build_results

# ruff: noqa: F811
LIST_CLIPPED_CONTENTS = """() => [...document.querySelectorAll("th, td")].filter((cell) => {
  const range = new Range();
  range.selectNodeContents(cell);
  const edge = cell.closest(".scroll").getBoundingClientRect().right;
  return [...range.getClientRects()].some((box) => box.right > edge + 1);
}).map((cell) => cell.outerHTML)"""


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
    assert read_plan_changes(page) == [([0.01], [0.005])]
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


@IN_EACH_BROWSER
def test_only_fitted_figures_that_rest_on_estimates_are_marked(page, open_report):
    axes = {"case": list_cuts("ab"), "qpu.t2": [1, 2], "circuit.distance": [3, 5]}
    estimated = [(300,), {"estimated": 1e-6}]
    open_report(build_results(build_sweep(axes), [(900,), (90,)] * 3 + estimated))
    factors = page.locator("#fits .factor").all_text_contents()
    assert ["est. " in text for text in factors] == [False, False, False, True]
    page.get_by_label("label", exact=True).select_option(label="a")
    assert "est" not in page.locator("#fits h3").text_content()


def test_front_of_predictions_says_so_in_its_export(page, open_report):
    open_report(build_sweep({"plan.partition": ["contiguous", "graph"]}).plan())
    assert "predicted Pareto front" in export_svg_text(page, "ebits")


def test_rate_of_exactly_zero_is_on_the_chart(page, open_report):
    results = build_results(build_sweep({"qpu.t2": [1, 2, 3]}), [(90,), (9,), {"estimated": 1e-9}])
    results.configurations[2]["estimate"].update(logical_error_rate=0, confidence_interval=[0, 0])
    open_report(results)
    points = page.locator("#curves .scatterlayer .point")
    assert points.evaluate_all(IS_INSIDE, ".plot") == [True] * 3
    assert "exactly 0" in export_svg_text(page, "curves")


@IN_EACH_BROWSER
def test_no_number_and_no_bar_is_cut_off_at_any_width(page, open_report):
    axes = {"circuit.generator": BASES, "circuit.distance": [3, 5], "qpu.t2": [1, 2, 3]}
    sweep = build_sweep(axes | {"case": list_cuts(["first cut", "second cut"])})
    open_report(build_results(sweep, [(541 - 20 * index,) for index in range(24)]))
    page.locator("#ranking tr[tabindex]").first.click()
    expect(page.locator("#ranking progress").first).to_be_visible()
    for width in (320, 390, 600, 601, 768, 1024, 1280):
        page.set_viewport_size({"width": width, "height": 800})
        page.evaluate("dispatchEvent(new Event('resize'))")
        assert page.evaluate(LIST_CLIPPED_CONTENTS) == [], width
        assert page.evaluate(LIST_SPLIT_NUMBERS) == [], width
        assert measure_overflow(page) <= 0


@IN_EACH_BROWSER
def test_hidden_series_leaves_no_mark_of_its_plan_change(page, open_report):
    sweep = build_sweep({"case": list_cuts("ab"), "qpu.t2": [1, 2]})
    open_report(build_results(sweep, [(90,), {"errors": 70, "routing_digest": "0b"}, (9,), (7,)]))
    points = page.locator("#curves .scatterlayer .point")
    expect(points).to_have_count(4 + 1)
    page.locator("#curves .legendtoggle").first.click()
    expect(page.locator("#curves .legend .traces").first).to_have_css("opacity", "0.5")
    expect(points).to_have_count(2)
    page.set_viewport_size({"width": 900, "height": 900})
    page.evaluate("dispatchEvent(new Event('resize'))")
    expect(points).to_have_count(2)
    page.locator("#curves .legendtoggle").first.click()
    expect(points).to_have_count(4 + 1)


def test_refused_first_table_does_not_hide_the_accuracy_charts(page, open_report):
    sweep = build_sweep({"link.fidelity": [0.9, 0.99], "case": list_cuts("ab")})
    open_report(build_results(sweep, ["too few slots"] * 2 + [(90,), (50,)]))
    assert page.locator("#ebits, #duration").count() == 2


@IN_EACH_BROWSER
def test_back_undoes_a_filter(page, open_report):
    open_report(build_results(build_sweep({"qpu.t2": [1, 2]}), [(2,), (3,)]))
    page.get_by_label("qpu.t2", exact=True).select_option(label="2 s")
    expect(page.locator("#ranking tr[tabindex]")).to_have_count(1)
    page.evaluate("history.back()")
    expect(page.locator("#ranking tr[tabindex]")).to_have_count(2)
    expect(page.locator("#filters option:checked")).to_have_text("all")


@pytest.mark.parametrize(("seeds", "point_counts"), [([0], [3]), ([0, 1], [2, 1, 1])])
def test_random_partitions_leave_no_two_curves_with_one_name(
    page, open_report, seeds, point_counts
):
    sweep = build_sweep({"plan.partition": ["graph", "auto", "random"], "seed": seeds})
    open_report(build_results(sweep, [(9,)] * len(sweep)))
    assert [len(x) for x, _ in read_traces(page, "curves").values()] == point_counts


@IN_EACH_BROWSER
def test_cuts_without_errors_are_on_no_front(page, open_report):
    outcomes = [{"errors": 0, "ebits": 8 + i, "predicted": 1e-7 / (1 + i)} for i in range(3)]
    open_report(build_results(build_sweep({"case": list_cuts("abc")}), outcomes))
    assert list(read_traces(page, "ebits")) == ["a", "b", "c"]
    assert "Pareto" not in export_svg_text(page, "ebits") + page.locator("#ranking").text_content()


@IN_EACH_BROWSER
def test_table_of_many_rows_is_one_tab_stop(page, open_report):
    open_report(build_results(build_sweep({"qpu.t2": range(1, 31)}), [(9,)] * 30))
    focused_row = page.locator("tr:focus")
    page.locator('#ranking tr[tabindex="0"]').focus()
    for key, index in [("ArrowUp", 0), ("PageDown", 10), ("End", 29), ("ArrowUp", 28)]:
        page.keyboard.press(key)
        expect(focused_row).to_have_id(f"row {index}")
    page.keyboard.press("Enter")
    expect(page.locator("#detail h2")).to_contain_text("#28")
    expect(page.locator('#ranking tr[tabindex="0"]')).to_have_id("row 28")
    page.keyboard.press("Tab")
    assert page.evaluate("document.activeElement.closest('#ranking tr')") is None


@IN_EACH_BROWSER
def test_saturated_rate_per_round_shows_as_a_lower_bound(page, open_report):
    """By chance, 4,990 and 5,010 errors in 10,000 shots give 0.44 and 0.56 per round."""
    results = build_results(build_sweep({"qpu.t2": [1, 2, 3]}), [(4990,), (5010,), (100,)])
    open_report(results)
    cells = page.locator('td[abbr="Per round"]').all_text_contents()
    assert cells == ["3.36e-3", ">3.27e-1", ">3.30e-1"]
    assert all(text in str(results) for text in cells)
    page.select_option("#y", "round_rate")
    values, bounds = read_plot(page, "curves", "data")
    assert values["y"][:2] == [None, None] and max(bounds["y"][:2]) < 0.34
    assert bounds["marker"]["symbol"][:2] == ["triangle-up-open"] * 2
    assert "lower bound" in export_svg_text(page, "curves")
    page.select_option("#y", "second_rate")
    assert read_plot(page, "curves", "data[0].y") == [None, None, pytest.approx(10)]


def test_zero_beside_several_decades_gets_evenly_spaced_columns(page, open_report):
    sweep = build_sweep({"qpu.protocol_error": [1e-3, 0, 1e-5, 1e-4]})
    open_report(build_results(sweep, [(90,), (5,), (6,), (9,)]))
    expect(page.locator("#curves .xtick")).to_have_text(["0", "1e-05", "0.0001", "0.001"])
    expect(page.locator("#curves")).to_contain_text("not to scale")
