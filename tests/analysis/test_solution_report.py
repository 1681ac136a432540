"""The report of `solve` draws each answer and measurement at its own position."""

import re

import pytest
from playwright.sync_api import expect

from qpunet.analysis.solutions import Solutions
from tests.analysis.test_report import COUNT_OVERLAPS, page  # noqa: F401
from tests.support.browser import IN_EACH_BROWSER

# ruff: noqa: F811
TARGET = 1e-3
LIST_BOXES = "elements => elements.map((element) => element.getBoundingClientRect().toJSON())"
MET, MISSED = {3: 0.1, 30: 1e-4, 300: 1e-5}, {3: 0.1, 30: 0.1, 300: 0.1}


def build_solution(parameters, rates, estimated=()):
    """`rates` are by the varied value. Those at the values in `estimated` are estimates."""
    points = [
        {
            "value": float(value),
            "logical_error_rate_per_round": rate,
            "confidence_interval_per_round": [rate / 1.1, rate * 1.1],
            "is_estimated": value in estimated,
        }
        for value, rate in rates.items()
    ]
    values, are_met = [*map(float, rates)], [rate < TARGET for rate in rates.values()]
    index = next((i for i in range(1, len(values)) if are_met[i] != are_met[i - 1]), None)
    met_values = [value for value, is_met in zip(values, are_met, strict=True) if is_met]
    return {
        "sufficient_side": index and ("higher" if are_met[index] else "lower"),
        "sufficient_ranges": [[met_values[0], met_values[-1]]] if met_values else [],
        "indices": [0],
        "parameters": {"circuit": "a.stim", **parameters},
        "value": index and (values[index - 1] + values[index]) / 2,
        "confidence_interval": index and values[index - 1 : index + 1],
        "sufficient_value": index and values[index if are_met[index] else index - 1],
        "reason": None,
        "plan_changes": [],
        "points": points,
    }


def build_solutions(*solutions, key="qpu.t2"):
    values = [point["value"] for point in solutions[0]["points"]]
    question = {"name": "a", "key": key, "range": [values[0], values[-1]], "target": TARGET}
    return Solutions(question, swept_keys=[*solutions[0]["parameters"]][1:], solutions=solutions)


@pytest.fixture
def open_solutions(page, tmp_path):
    def open_report(*solutions, **options):
        build_solutions(*solutions, **options).write_files(tmp_path)
        page.goto((tmp_path / "report.html").as_uri())
        expect(page.locator("#measurements .point").first).to_be_attached()

    return open_report


def list_boxes(page, selector):
    return page.locator(selector).evaluate_all(LIST_BOXES)


def list_centers(page, selector, axis):
    size = {"x": "width", "y": "height"}[axis]
    return [box[axis] + box[size] / 2 for box in list_boxes(page, selector)]


def test_only_hardware_that_was_measured_to_suffice_is_shaded(page, open_solutions):
    rates = {"strips": MET, "contiguous": MISSED, "auto": MET | {300: 0.1}}
    open_solutions(*(build_solution({"plan.partition": name}, rates[name]) for name in rates))
    bands = page.locator("#boundary .plot").evaluate("plot => plot.data[0]")
    assert (bands["x"], bands["base"], bands["y"]) == (["strips", "auto"], [30, 30], [270, 0])
    assert [box["width"] > 10 for box in list_boxes(page, "#boundary .bars path")] == [True] * 2
    labels = page.locator("#boundary .ytick").all_text_contents()
    assert len(set(labels)) == len(labels) > 2


@IN_EACH_BROWSER
@pytest.mark.parametrize("width", [1400, 390])
def test_band_covers_no_other_configuration(page, open_solutions, width):
    page.set_viewport_size({"width": width, "height": 900})
    open_solutions(
        *(
            build_solution(
                {"plan.partition": partition, "link.fidelity": fidelity},
                MET if fidelity == 0.9999 else MISSED,
            )
            for partition in ("auto", "random")
            for fidelity in (0.9, 0.99, 0.999, 0.9999)
        )
    )
    centers = sorted({round(x) for x in list_centers(page, "#boundary .scatterlayer .point", "x")})
    assert len(centers) == 8
    bands = list_boxes(page, "#boundary .bars path")
    covered = [[x for x in centers if band["left"] <= x <= band["right"]] for band in bands]
    assert covered == [centers[6:7], centers[7:]]
    (left, width), (next_left, _) = page.locator("#boundary .bars path").evaluate_all(
        "paths => paths.map((path) => [path.getBBox().x, path.getBBox().width])"
    )
    assert round(left + width) <= round(next_left)


@IN_EACH_BROWSER
def test_categories_are_ordered_and_a_range_from_zero_is_spread(page, open_solutions):
    rates = {0: 1e-4, 1e-4: 5e-4, 0.1: 0.1}
    solutions = (build_solution({"qpu.t2": t2}, rates) for t2 in (5, "inf", 0.05))
    open_solutions(*solutions, key="link.attempt_time")
    assert page.locator("#boundary .xtick").all_text_contents() == ["0.05", "5", "inf"]
    assert page.locator("#boundary .plot").evaluate("plot => plot.layout.yaxis.type") == "log"
    zero_y = list_centers(page, "#boundary .ygrid", "y")[0]
    # Firefox's client rectangle includes the stroke, so this reads the geometry.
    bottom = page.locator("#boundary .bars path").first.evaluate(
        "path => path.getScreenCTM().f + path.getBBox().y + path.getBBox().height"
    )
    assert bottom == pytest.approx(zero_y, abs=2)


@pytest.mark.parametrize("width", [1400, 390])
@pytest.mark.parametrize("rate_at_zero", [2e-4, 0])
def test_every_measurement_is_drawn_at_its_own_ticks(page, open_solutions, width, rate_at_zero):
    page.set_viewport_size({"width": width, "height": 900})
    rates = {0: rate_at_zero, 2.5e-6: 5e-4, 1e-4: 2e-3, 0.01: 0.05}
    open_solutions(build_solution({}, rates), key="circuit.noise")
    (area,) = list_boxes(page, "#measurements .nsewdrag")
    x, y = (list_centers(page, "#measurements .scatterlayer .point", axis) for axis in "xy")
    assert len(x) == len(rates)
    assert area["left"] < min(x) < max(x) < area["right"]
    assert area["top"] < min(y) < max(y) < area["bottom"]
    assert page.locator("#measurements .xtick").first.text_content() == "0"
    assert x[0] == pytest.approx(list_centers(page, "#measurements .xgrid", "x")[0], abs=1)
    rate_label = "2e-4" if rate_at_zero else "0"
    tick_index = page.locator("#measurements .ytick").all_text_contents().index(rate_label)
    assert y[0] == pytest.approx(list_centers(page, "#measurements .ygrid", "y")[tick_index], abs=1)
    # A line from zero would show rates at values between, which the axis has no room for.
    lines = list_boxes(page, "#measurements .trace:first-child .js-line")
    assert min(line["left"] for line in lines if line["width"] > 3) == pytest.approx(x[1], abs=5)
    for ticks in (".xtick", ".ytick"):
        assert page.locator(f"#measurements {ticks} text").evaluate_all(COUNT_OVERLAPS) == 0


@IN_EACH_BROWSER
def test_answers_that_rest_on_estimates_are_marked(page, open_solutions):
    estimated = {"sampled": (), "beyond": (300,), "missing end": (3,), "sufficient end": (30, 300)}
    solutions = [build_solution({"label": name}, MET, estimated[name]) for name in estimated]
    open_solutions(*solutions)
    values, sufficient_values = (
        page.locator(f'td[abbr="{title}"]').all_text_contents() for title in ("value", "suffices")
    )
    assert values == ["16.5 s"] * 2 + ["est. 16.5 s"] * 2
    assert sufficient_values == ["30 s"] * 3 + ["est. 30 s"]
    bands, answers, *_ = page.locator("#boundary .plot").evaluate("plot => plot.data")
    assert answers["marker"]["symbol"] == ["circle"] * 2 + ["diamond-open"] * 2
    assert bands["marker"]["pattern"]["shape"] == ["", "/", "", "/"]
    assert str(build_solutions(*solutions)).count("est. ") == 3


def test_fidelity_axis_spans_only_the_range(page, open_solutions):
    rates = {0.9: 0.1, 0.99: 1e-4, 0.999: 1e-5}
    open_solutions(*(build_solution({"qpu.t2": t2}, rates) for t2 in (1, 2)), key="link.fidelity")
    low, high = page.locator("#boundary .plot").evaluate("plot => plot.layout.yaxis.range")
    assert 0.89 < low < 0.9 and 0.999 < high < 1.01


def test_each_time_is_printed_with_its_unit():
    solution = build_solution({}, {0.002243: 0.1, 0.00424: 1e-4})
    assert "2.243 ms to 4.24 ms" in str(build_solutions(solution))


def test_nothing_is_shaded_between_separate_ranges(page, open_solutions):
    ranges = {"sufficient_ranges": [[30, 30], [300, 300]]}
    open_solutions(build_solution({"plan.partition": "auto"}, MET) | ranges)
    bands, *_, marks = page.locator("#boundary .plot").evaluate("plot => plot.data")
    assert (bands["base"], bands["y"], marks["y"]) == ([30, 300], [0, 0], [30, 300])


def test_report_names_the_fixed_values():
    solution = build_solution({"plan.partition": "auto"}, MET)
    solution["parameters"] |= {"circuit.distance": 7, "link.fidelity": 0.97}
    solutions = build_solutions(solution)
    assert re.search(r"distance=7.*fidelity=0.97", solutions.to_html())
