import re
from xml.etree import ElementTree

import pytest
import stim
from playwright.sync_api import expect

from qpunet import Sweep
from tests.support.browser import (
    IN_EACH_BROWSER,
    download_file,
    measure_overflow,
    open_page,
    read_plan_changes,
    read_traces,
)
from tests.support.cluster import wait_until
from tests.support.results import BASES, SURFACE_CODE, build_results

MARKUP = "</script><img src=x onerror=window.injected=1><a href='//x'>$title</a>"
IS_INSIDE = """(elements, selector) => elements.map((element) => {
  const [inner, outer] = [element, element.closest(selector)].map((e) => e.getBoundingClientRect());
  return inner.top >= outer.top && inner.bottom <= outer.bottom && inner.right <= outer.right + 1;
})"""
LIST_SPLIT_NUMBERS = r"""() => {
  const walker = document.createTreeWalker(document.querySelector("main"), NodeFilter.SHOW_TEXT);
  const [range, numbers] = [new Range(), []];
  for (let node; (node = walker.nextNode()); ) {
    for (const match of node.data.matchAll(/\d[\d.,]*\d(e-\d+)?/g)) {
      range.setStart(node, match.index);
      range.setEnd(node, match.index + match[0].length);
      if (node.parentElement instanceof HTMLElement && range.getClientRects().length > 1) {
        numbers.push(match[0]);
      }
    }
  }
  return numbers;
}"""
COUNT_OVERLAPS = """(elements) => {
  const boxes = elements.map((element) => element.getBoundingClientRect());
  const hasOverlap = (a, b) =>
    a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
  return boxes.filter((a, index) => boxes.slice(0, index).some((b) => hasOverlap(a, b))).length;
}"""


@pytest.fixture
def page(request):
    with open_page("file:", getattr(request, "param", "chromium")) as page:
        yield page


@pytest.fixture
def open_report(page, tmp_path):
    def open_results(results):
        results.write_files(tmp_path)
        page.goto((tmp_path / "report.html").as_uri())
        expect(page.locator("#detail h2")).to_contain_text("Configuration #")

    return open_results


def build_sweep(axes, **keys):
    return Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep=axes, **keys)


def list_cuts(labels):
    return [{"label": label, "plan.max_imbalance": index} for index, label in enumerate(labels)]


def export_svg_text(page, chart_id):
    _, content = download_file(page, page.locator(f"#{chart_id}").get_by_role("button", name="SVG"))
    return " ".join(ElementTree.fromstring(content).itertext())


@IN_EACH_BROWSER
def test_report_compares_cuts(page, open_report):
    axes = {"link.fidelity": [0.95, 0.99], "case": list_cuts("abc")}
    outcomes = [(200, 10), (100, 30), "needs 40 ebits", (0, 10), (0, 30, 0.5), (50, 20)]
    sweep = build_sweep(axes, uncut_reference=True)
    open_report(build_results(sweep, outcomes + [(1, 0)] * (len(sweep) - 6)))

    expect(page.locator("#ranking")).to_contain_text("#1 has the lowest error rate")
    expect(page.locator("#ranking")).to_contain_text("needs 40 ebits")
    traces = read_traces(page, "ebits")
    assert traces["a"] == ([10], [0.02])
    assert traces["Pareto front"][0] == [10, 30, None]
    assert traces["uncut"][1] == [1e-4, 1e-4]
    page.locator("#ebits").get_by_label("y axis").select_option("faults")
    assert read_traces(page, "ebits")["predicted Pareto front"][0] == [10, None]

    # Upper bounds are no part of a line, equal ones differ in size, and a refusal has a marker.
    assert read_traces(page, "curves")["a"] == ([0.95, 0.99], [0.02, None])
    traces = page.locator("#curves .plot").evaluate("plot => plot.data")
    bounds = [trace for trace in traces if trace["y"] == [None, pytest.approx(1 - 0.025**1e-4)]]
    assert len({trace["marker"]["size"][1] for trace in bounds}) == 2
    assert [t["name"] for t in traces if t.get("yaxis") and t["y"][0]] == ["c"]

    page.get_by_label("link.fidelity", exact=True).select_option(label="0.99")
    expect(page.locator("#ranking")).to_contain_text("#3 cannot be told apart from #4")
    page.locator("#ranking tr[tabindex]").nth(2).press("Enter")
    expect(page.locator("#detail h2")).to_contain_text("#5")
    expect(page.locator("#ranking tr[tabindex]").nth(2)).to_be_focused()


def test_curves_follow_the_chosen_keys_and_export_what_is_visible(page, open_report):
    sizes = [{"circuit.distance": d, "network.qpu_count": n} for d, n in ((3, 2), (5, 2), (7, 3))]
    sweep = build_sweep({"circuit.generator": BASES, "qpu.t2": [1, 10, 100], "case": sizes})
    open_report(build_results(sweep, [(100,), (10,), {"estimated": 1e-6}] * 6))
    assert page.locator("#curves .plot").evaluate("plot => plot.layout.xaxis.type") == "log"
    page.select_option("#x", "circuit.distance")
    page.select_option("#y", "rate")
    page.get_by_label("circuit", exact=True).select_option(label="surface_code:rotated_memory_x+z")
    page.reload()
    x, y = read_traces(page, "curves")["t2=10 s"]
    assert (x, y) == ([3, 5, 7], pytest.approx([0.0199, 0.001999, 2e-6]))

    page.locator("#curves .legendtoggle").first.click()
    expect(page.locator("#curves .legend .traces").first).to_have_css("opacity", "0.5")
    page.set_viewport_size({"width": 1000, "height": 900})
    expect(page.locator("#curves .main-svg").first).to_have_attribute("width", re.compile(r"^9"))
    text = export_svg_text(page, "curves")
    for part in ("per shot against code distance", "x+z", "fidelity=0.97", "10,000 committed"):
        assert part in text
    assert "estimated" in text and "t2=10 s" in text and "t2=1 s" not in text
    name, content = download_file(page, page.get_by_role("button", name="PNG").first)
    assert "code-distance" in name and content.startswith(b"\x89PNG")


def test_estimated_references_and_changes_of_plan_are_marked(page, open_report):
    sweep = build_sweep({"qpu.t2": [1, 2, 3]}, uncut_reference=True)
    cuts = [(90,), (50,), {"errors": 70, "routing_digest": "0b"}]
    open_report(build_results(sweep, [*cuts, (9,), {"estimated": 1e-6}, (0,)]))
    traces = page.locator("#curves .plot").evaluate("plot => plot.data")
    symbols = [
        symbol
        for trace in traces
        if trace["name"] == "uncut (partly estimated)"
        for symbol, y in zip(trace["marker"]["symbol"], trace["y"], strict=True)
        if y
    ]
    assert symbols == ["circle", "circle-open", "triangle-down-open"]
    assert read_plan_changes(page) == [([3], [0.007])]
    assert "open markers: estimated" in export_svg_text(page, "curves")


def test_report_shows_the_fit_of_pooled_seeds(page, open_report):
    sweep = build_sweep({"circuit.distance": [3, 5], "circuit.rounds": [1], "seed": [0, 1]})
    open_report(build_results(sweep, [(500,), (300,), (50,), (150,)]))
    expect(page.locator("#fits .factor")).to_have_text([re.compile(r"^4 \(")])
    expect(page.locator("#fits")).to_contain_text("Pooled seeds 0, 1 at every point")
    expect(page.locator("#ranking tr[tabindex]")).to_contain_text(["20,000", "20,000"])


@pytest.mark.parametrize("width", [1400, 360])
def test_every_series_has_a_visible_label(page, open_report, width):
    labels = [f"cut {index} {'with a long name ' * (index == 3) * 5}" for index in range(40)]
    sweep = build_sweep({"case": list_cuts(labels), "link.fidelity": [0.9, 0.99]})
    page.set_viewport_size({"width": width, "height": 800})
    open_report(build_results(sweep, [(count, count // 2 + 1) for count in range(80)]))
    assert page.locator("#curves .legendtext").evaluate_all(IS_INSIDE, ".plot") == [True] * 40
    assert page.locator("#curves .nsewdrag").first.bounding_box()["height"] > 250
    assert measure_overflow(page) <= 0


def test_printing_shows_every_row_and_column(page, open_report):
    labels = [name * 30 for name in "abc"]
    sweep = build_sweep({"qpu.t2": range(1, 21), "case": list_cuts(labels)})
    open_report(build_results(sweep, [(count, count + 1) for count in range(60)]))
    page.set_viewport_size({"width": 700, "height": 900})
    page.emulate_media(media="print")
    page.evaluate("dispatchEvent(new Event('beforeprint'))")
    last_cells = page.locator("#ranking tr[tabindex] td:last-child")
    assert last_cells.evaluate_all(IS_INSIDE, ".card") == [True] * 60
    assert page.evaluate(LIST_SPLIT_NUMBERS) == []
    assert measure_overflow(page) <= 0


@IN_EACH_BROWSER
def test_report_draws_real_plans(page, open_report):
    plans = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 3}).plan()
    (result,) = plans.configurations
    open_report(plans)
    for chart_id in ("map", "occupancy", "ages", "faults"):
        expect(page.locator(f"#{chart_id} .trace").first).to_be_attached()
    expect(page.locator("#map .scatterlayer .point")).to_have_count(17 + 3)
    faults = result["plan"]["expected_faults"]
    assert read_traces(page, "faults")["pair ageing"][1] == [faults["pair_ageing"]]
    assert sum(read_traces(page, "ages")[""][1]) == pytest.approx(1)
    page.locator("#ranking tr[tabindex]").click()
    summary = page.locator("#ranking tr[tabindex] + tr")
    expect(summary).to_contain_text(result["plan"]["bottleneck"])
    expect(summary.locator("progress")).to_have_count(len(faults) + len(result["links"]))


@IN_EACH_BROWSER
def test_fits_name_the_unit_of_a_time(page, open_report):
    sweep = build_sweep({"circuit.distance": [3, 5], "qpu.t2": [0.01, 0.02, 0.04]})
    open_report(build_results(sweep, [(count,) for count in (400, 200, 100, 800, 200, 50)]))
    expect(page.locator("#fits")).to_contain_text("qpu.t2 (s)")


def build_threshold_results():
    axes = {"circuit.generator": BASES, "qpu.t2": [1, 2, 3], "circuit.distance": [3, 5]}
    sweep = build_sweep(axes | {"link.fidelity": [0.9, 0.99, 0.999, 0.9999, 1]})
    return build_results(sweep, [(count,) for count in (500, 50, 20, 10, 5)] * 12)


@IN_EACH_BROWSER
def test_filters_are_independent_and_apply_everywhere_by_keyboard_alone(page, open_report):
    def press_tab_until(selector):
        for _ in range(40):
            page.keyboard.press("Tab")
            if page.evaluate("selector => document.activeElement.matches(selector)", selector):
                return
        pytest.fail(f"Tab does not reach {selector}")

    open_report(build_threshold_results())
    for key in ("circuit", "qpu.t2"):
        press_tab_until(f'[id="at.{key}"]')
        page.keyboard.press("End")
    chosen = page.locator("#filters option:checked")
    expect(chosen).to_have_text([BASES[0] + "+z", "3 s", "all", "all"])
    expect(page.locator("#ranking tr[tabindex]")).to_have_count(10)
    expect(page.locator("#fits .factor")).to_have_count(5)
    expect(page.locator("#fits")).to_contain_text("x+z, t2=3 s")
    assert len(read_traces(page, "curves")) == 2

    press_tab_until("#ranking tr")
    page.keyboard.press("ArrowDown")
    expect(page.locator("tr:focus")).to_have_id("row 21+51")
    page.keyboard.press("Space")
    expect(page.locator("h2")).to_contain_text(["#21: ", "#51: "])
    expect(page.locator("tr:focus")).to_contain_text("50 + 50")
    assert read_traces(page, "faults")["circuit"][0][:2] == ["#20", "#50"]
    press_tab_until("#detail summary")


@IN_EACH_BROWSER
def test_link_shows_its_row(page, tmp_path):
    build_threshold_results().write_files(tmp_path)
    page.goto((tmp_path / "report.html").as_uri() + "#selected=57")
    expect(page.locator("#detail h2")).to_contain_text("#57")
    expect(page.locator('[id="row 57"]')).to_be_in_viewport(ratio=0.5)


@IN_EACH_BROWSER
def test_fidelity_axes_have_readable_labels(page, open_report):
    page.set_viewport_size({"width": 600, "height": 800})
    open_report(build_threshold_results())
    ticks = page.locator("#curves .xtick text")
    assert ticks.count() > 1 and ticks.evaluate_all(COUNT_OVERLAPS) == 0
    page.select_option("#x", "infidelity")
    expect(ticks).to_have_text(["0.0001", "0.001", "0.01", "0.1"])
    assert page.locator("#curves .plot").evaluate("plot => plot.layout.xaxis.type") == "log"
    expect(page.locator("#curves")).to_contain_text("F = 1 is not drawn")


def test_swipe_over_a_plot_scrolls_the_page(tmp_path):
    build_threshold_results().write_files(tmp_path)
    options = {"viewport": {"width": 360, "height": 740}, "has_touch": True, "is_mobile": True}
    with open_page("file:", **options) as page:
        page.goto((tmp_path / "report.html").as_uri())
        area = page.locator("#curves .nsewdrag").first
        area.scroll_into_view_if_needed()
        box, start = area.bounding_box(), page.evaluate("scrollY")
        session = page.context.new_cdp_session(page)
        for step, kind in enumerate(["touchStart", *["touchMove"] * 10]):
            point = {"x": box["x"] + 100, "y": box["y"] + 200 - 15 * step}
            session.send("Input.dispatchTouchEvent", {"type": kind, "touchPoints": [point]})
        wait_until(lambda: page.evaluate("scrollY") > start + 100)


def test_map_without_coordinates_labels_every_qubit(page, open_report):
    circuit = stim.Circuit("".join(f"CX {i} {i + 1}\n" for i in range(39)) + "M 0")
    open_report(Sweep(circuit=circuit, network={"qpu_count": 4}).plan())
    labels = page.locator("#map .textpoint text")
    expect(labels).to_have_text([*map(str, [*range(40), *range(4)])])
    assert labels.evaluate_all(COUNT_OVERLAPS) == 0


def test_users_text_stays_text(page, open_report, tmp_path):
    circuits = [{"path": tmp_path / f"{i}.stim", "name": n} for i, n in enumerate((MARKUP, "a"))]
    for index, circuit in enumerate(circuits):
        circuit["path"].write_text(f"M {index}")
    axes = {"circuit": circuits, "case": list_cuts([MARKUP, "b"])}
    sweep = Sweep(name=MARKUP, network={"qpu_count": 2}, sweep=axes)
    open_report(build_results(sweep, [(1,), (2,), (3,), MARKUP]))
    page.select_option("#scope", "all")
    expect(page.locator("h1")).to_have_text(MARKUP)
    expect(page.locator("#curves .legend")).to_contain_text(MARKUP)
    assert page.locator("main img, main a").count() == 0
    assert page.evaluate("window.injected") is None


def test_report_of_only_refusals_gives_the_reasons(page, open_report):
    open_report(build_results(build_sweep({"seed": [0, 1]}), ["too few slots"] * 2))
    expect(page.locator("#detail")).to_contain_text("too few slots")
