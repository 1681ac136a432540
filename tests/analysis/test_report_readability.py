"""A reader keeps their row, and can read each figure."""

from tests.analysis.test_report import build_sweep, open_report, page  # noqa: F401
from tests.support.browser import read_plan_changes
from tests.support.cluster import wait_until
from tests.support.results import build_results

# ruff: noqa: F811
CHANGE_COLUMNS = """row => {
  const box = row.closest(".scroll");
  const getOffset = () => row.getBoundingClientRect().top - box.getBoundingClientRect().top;
  const [before, createOriginal] = [getOffset(), createPage];
  createPage = () => [createElement("style", {}, "td { height: 60px }"), createOriginal()];
  renderPage();
  return getOffset() - before;
}"""


def test_focused_row_stays_in_view_when_the_rows_above_it_grow(page, open_report):
    sweep = build_sweep({"qpu.t2": range(1, 81)})
    open_report(build_results(sweep, [(10 + index,) for index in range(80)]))
    row = page.locator("#ranking tr[tabindex]").nth(50)
    row.focus()
    assert abs(row.evaluate(CHANGE_COLUMNS)) <= 1


def test_narrow_logarithmic_axis_has_several_labels(page, open_report):
    sweep = build_sweep({"qpu.t2": [1, 2]})
    open_report(build_results(sweep, [{"errors": n, "shots": 10**7} for n in (23_000, 80_000)]))
    assert len(set(page.locator("#curves .ytick").all_text_contents())) >= 3


def test_rates_without_errors_show_their_bounds(page, open_report):
    open_report(build_results(build_sweep({"qpu.t2": [1, 2]}, uncut_reference=True), [(0,)] * 4))
    assert "0 (below 3.69e-4)" in page.locator("#detail").text_content()
    traces = page.locator("#curves .plot").evaluate("plot => plot.data")
    sizes = {t["name"].startswith("uncut"): t["marker"]["size"] for t in traces if any(t["y"])}
    assert sizes[True] >= max(sizes[False]) + 6


def test_plan_without_pairs_has_no_occupancy_chart(page, open_report):
    timeline = {"bin_s": 1.0, "occupancy": [0.0] * 3, "peak_occupancy": [0.0] * 3}
    open_report(build_results(build_sweep({"seed": [0]}), [{"timeline": timeline}]))
    assert page.locator("#occupancy").count() == 0


def test_terminal_marks_fitted_values_that_rest_on_estimates():
    sweep = build_sweep({"circuit.distance": [3, 5, 7]})
    text = str(build_results(sweep, [{"estimated": 10.0**-n} for n in (6, 7, 8)]))
    assert max(line.count("est. ") for line in text.splitlines()) == 4


def test_hiding_one_series_keeps_the_plan_changes_of_the_others(page, open_report):
    sweep = build_sweep({"plan.remote_gate": ["gate", "state"], "qpu.t2": [1, 2]})
    open_report(
        build_results(sweep, [{"errors": 9 + i, "routing_digest": f"0{i}"} for i in range(4)])
    )
    traces = page.locator("#curves .plot").evaluate(
        "async plot => (await Plotly.restyle(plot, { visible: 'legendonly' }, [0])).data"
    )
    frames = [trace for trace in traces if trace["marker"]["symbol"] == "square-open"]
    assert any(trace.get("visible", True) is True for trace in frames)


def test_legend_hides_the_plan_changes_of_its_own_series(page, open_report):
    sweep = build_sweep({"plan.remote_gate": ["gate", "state"], "qpu.t2": [1, 2]})
    open_report(
        build_results(sweep, [{"errors": 9 + i, "routing_digest": f"0{i}"} for i in range(4)])
    )
    assert read_plan_changes(page) == [([2], [0.001]), ([2], [0.0012])]
    page.locator("#curves .legendtoggle").first.click()
    wait_until(lambda: page.locator("#curves .plot").evaluate("plot => plot.data[0].visible"))
    assert read_plan_changes(page) == [([2], [0.0012])]


def test_switch_of_the_bottleneck_is_shown_with_its_links(page, open_report):
    sweep = build_sweep({"network.switch.analyzer_count": [1]})
    open_report(build_results(sweep, [{"bottleneck": "Switch 0"}]))
    page.locator("#ranking tr[tabindex]").click()
    shown = page.locator(".summary table").all_text_contents()
    assert "switch" in " ".join(shown).lower()


def test_each_link_names_the_first_switch_with_both_of_its_qpus(page, open_report):
    switches = [[{"qpus": [0, 2]}, {"qpus": [0, 1]}, {}]]
    sweep = build_sweep({"network.switch": switches, "network.qpu_count": [3]})
    open_report(build_results(sweep, [(9,)]))
    page.locator("#ranking tr[tabindex]").click()
    assert page.locator('td[abbr="Link between QPUs"]').text_content().endswith("switch 1")
