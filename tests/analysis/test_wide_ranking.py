"""The ranking of a threshold study with both bases and estimates, in a real browser."""

import pytest

from qpunet import Sweep
from tests.support.browser import open_page
from tests.support.results import BASES, SURFACE_CODE, build_results


@pytest.mark.parametrize("width", [1400, 1920])
def test_all_figures_of_a_row_are_under_their_headers(tmp_path, width):
    axes = {"circuit.generator": BASES, "link.fidelity": [0.85, 0.99]}
    axes |= {"circuit.distance": [5, 7], "plan.remote_gate": ["gate", "state"]}
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 4}, sweep=axes)
    outcomes = [
        {"errors": 10 * index, "predicted": 1.2e-3, "estimated": 1.2e-4 if index % 2 else None}
        for index in range(len(sweep.configurations))
    ]
    build_results(sweep, outcomes).write_files(tmp_path)
    with open_page("file:", viewport={"width": width, "height": 900}) as page:
        page.goto((tmp_path / "report.html").as_uri())
        page.wait_for_selector("#ranking tr[tabindex]")
        page.evaluate("new Promise((r) => requestAnimationFrame(() => requestAnimationFrame(r)))")
        headers = page.locator("#ranking th:not(.text)")
        tops = headers.evaluate_all("cells => cells.map((x) => x.getBoundingClientRect().top)")
    assert len(tops) >= 14 and len(set(tops)) == 1
