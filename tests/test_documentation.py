"""Runs the examples of the README, the docs and examples/."""

import os
import re
import subprocess
import sys
from pathlib import Path

import nbclient
import nbformat
import pytest

from qpunet import Results, Sweep
from qpunet.spec.sweep_keys import CONFIGURATION_KEYS, SWEEP_WIDE_KEYS
from tests.support.browser import download_file, open_page
from tests.support.commands import read_json_output

ROOT = Path(__file__).parents[1]


def list_code_blocks(page, language):
    return re.findall(rf"^```{language}\n(.*?)^```", (ROOT / page).read_text(), re.M | re.S)


@pytest.mark.xdist_group("shared_cluster")
def test_tutorial(shared_cluster, tmp_path):
    for text in list_code_blocks("docs/tutorial.md", "toml"):
        (tmp_path / text.split()[1]).write_text(text)
    environment = os.environ | {
        "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
        "QPUNET_CONFIG": str(shared_cluster.directory.client_file),
    }
    script = "".join(list_code_blocks("docs/tutorial.md", "sh"))
    output = subprocess.check_output(
        ["sh", "-ec", script], cwd=tmp_path, env=environment, text=True
    )
    assert "Threshold of the rate per shot" in output
    *_, fit = Results.from_file(tmp_path / "threshold").fit()["fits"]
    assert 0.85 < fit["threshold"]["value"] < 0.99
    assert fit["suppression_factors"][-1]["distances"] == [5, 7, 9]
    with open_page("file:") as page:
        page.goto((tmp_path / "threshold" / "report.html").as_uri())
        page.get_by_label("circuit", exact=True).select_option(label=fit["parameters"]["circuit"])
        _, figure = download_file(page, page.locator("#curves").get_by_text("SVG"))
    assert all(text in figure for text in (b"x+z", b"d5.plan.json", b"estimated"))


def test_python_api_page_in_jupyter(tmp_path):
    sources = [*list_code_blocks("docs/python-api.md", "python"), "results"]
    notebook = nbformat.v4.new_notebook(cells=[*map(nbformat.v4.new_code_cell, sources)])
    nbclient.execute(notebook, cwd=tmp_path, kernel_name="python3")
    assert "error rate" in notebook.cells[-1].outputs[0].data["text/html"]


@pytest.mark.xdist_group("shared_cluster")
def test_example_of_make_run(shared_cluster, tmp_path):
    command = ["run", ROOT / "examples" / "compare_cuts.toml", "--output", tmp_path]
    results = read_json_output(*command, config=shared_cluster.directory.client_file)
    for basis in "xz":
        rows = results["configurations"]
        *cuts, uncut = (row for row in rows if row["parameters"]["circuit.basis"] == basis)
        assert uncut["ebits_per_shot"] == 0
        assert all(uncut["logical_error_rate"] < cut["logical_error_rate"] for cut in cuts)


@pytest.mark.parametrize("page", ["README.md", "docs/sweep-file.md"])
def test_sweep_files_are_valid(page, tmp_path):
    counts = []
    for text in list_code_blocks(page, "toml"):
        (tmp_path / "study.toml").write_text(text)
        counts.append(len(Sweep.from_file(tmp_path / "study.toml")))
    assert min(counts) > 1


def test_every_key_is_documented():
    page = "".join((ROOT / "docs" / name).read_text() for name in ("sweep-file.md", "decoders.md"))
    names = {key.rpartition(".")[2] for key in CONFIGURATION_KEYS + SWEEP_WIDE_KEYS}
    assert {
        name for name in names if not re.search(rf"[`\[.]{name}[`\]]|\b{name} =", page)
    } == set()


def test_python_reference_is_current(tmp_path):
    path = tmp_path / "reference.md"
    command = ["make", "--assume-old=.venv/.all-extras", "reference", f"REFERENCE={path}"]
    subprocess.run(command, cwd=ROOT, check=True)
    assert path.read_text() == (ROOT / "docs/python-reference.md").read_text(), "run make reference"


def test_matcher_example():
    (source,) = list_code_blocks("docs/architecture.md", "python")
    subprocess.run([sys.executable, "-c", source], check=True)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.M)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_links_lead_to_a_file_and_a_heading():
    for page in (ROOT / "README.md", *ROOT.glob("docs/*.md")):
        for name, anchor in re.findall(r"\]\((?!http)([^)#]*)#?([^)]*)\)", page.read_text()):
            target = page.parent / name if name else page
            assert target.exists(), f"{page.name} links to {name}"
            assert not anchor or anchor in list_anchors(target), f"{page.name}: {name}#{anchor}"
