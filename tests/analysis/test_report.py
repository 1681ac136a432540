from xml.etree import ElementTree

import pytest
from playwright.sync_api import expect

from qpunet import Sweep
from tests.support.browser import get_chart, open_page, read_traces
from tests.support.results import SURFACE_CODE, build_results

MARKUP = "</script><img src=x onerror=window.injected=1><a href='//x'>$title</a>"


@pytest.fixture
def page():
    with open_page("file:") as page:
        yield page


def open_report(page, results, directory):
    results.write_files(directory)
    page.goto((directory / "report.html").as_uri())
    expect(page.locator("#detail h2")).to_contain_text("Configuration #")


def test_report_compares_cuts_and_exports_plots(page, tmp_path):
    axes = {"link.fidelity": [0.95, 0.99], "plan.remote_gate": ["gate", "state", "auto"]}
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep=axes, uncut_reference=True)
    outcomes = [(200, 10), (100, 30), "needs 40 ebits", (0, 10), (0, 30, 0.5), (50, 20), (1, 0)]
    open_report(page, build_results(sweep, outcomes), tmp_path)

    expect(page.locator("#verdict")).to_contain_text("#1 has the lowest error rate")
    expect(page.locator("#ranking")).to_contain_text("needs 40 ebits")
    traces = read_traces(page, "Accuracy against ebits")
    assert (traces["gate"]["x"], traces["gate"]["y"]) == ([10], [0.02])
    assert traces["Pareto front"]["x"] == [10, 30, None]
    assert traces["uncut #6"]["y"] == [1e-4, 1e-4]
    along_fidelity = read_traces(page, "Accuracy against a swept key")["gate"]
    assert along_fidelity["x"] == [0.95, 0.99]
    assert along_fidelity["y"] == pytest.approx([0.02, 1 - 0.025**1e-4])
    assert along_fidelity["marker"]["symbol"] == ["circle", "triangle-down-open"]

    page.select_option("#group", label="fidelity=0.99")
    expect(page.locator("#verdict")).to_contain_text("#3 cannot be told apart from #4")
    page.locator("#ranking tbody tr").nth(2).click()
    expect(page.locator("#detail h2")).to_contain_text("#5")

    for name in ("SVG", "PNG"):
        with page.expect_download() as download:
            get_chart(page, "Accuracy against ebits").get_by_role("button", name=name).click()
        download.value.save_as(tmp_path / name)
    assert "10,000 committed shots" in "".join(
        ElementTree.parse(tmp_path / "SVG").getroot().itertext()
    )
    assert (tmp_path / "PNG").read_bytes().startswith(b"\x89PNG")


def test_report_draws_real_plans(page, tmp_path):
    plans = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 3}).plan()
    open_report(page, plans, tmp_path)
    for title in ("Partition and links", "Occupancy over time", "Pair ages", "faults by source"):
        expect(get_chart(page, title).locator(".trace").first).to_be_attached()
    qubits = get_chart(page, "Partition and links").locator(".trace").first.locator(".point")
    expect(qubits).to_have_count(17)
    sources = read_traces(page, "Expected faults by source")
    expected_faults = plans.configurations[0]["plan"]["expected_faults"]
    assert sources["pair ageing"]["y"] == [expected_faults["pair_ageing"]]
    assert sum(read_traces(page, "Pair ages")[None]["y"]) == pytest.approx(1)


def test_users_text_stays_text(page, tmp_path):
    (tmp_path / "a.stim").write_text("M 0")
    circuits = [{"path": tmp_path / "a.stim", "name": name} for name in (MARKUP, "a", "b")]
    sweep = Sweep(name=MARKUP, network={"qpu_count": 2}, sweep={"circuit": circuits})
    open_report(page, build_results(sweep, [(1,), (2,), MARKUP]), tmp_path)
    page.select_option("#group", "all")
    expect(page.locator("h1")).to_have_text(MARKUP)
    expect(get_chart(page, "Accuracy against a swept key")).to_contain_text(MARKUP)
    assert page.locator("main img, main a").count() == 0
    assert page.evaluate("window.injected") is None


def test_report_of_only_refusals_gives_the_reasons(page, tmp_path):
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2})
    open_report(page, build_results(sweep, ["too few slots"]), tmp_path)
    expect(page.locator("#detail")).to_contain_text("too few slots")
