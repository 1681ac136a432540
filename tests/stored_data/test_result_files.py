"""Sweep files for commit 21da57e, each with the results.json that its `qpunet run` wrote."""

import json
import tarfile
from pathlib import Path

import pytest
import sinter

from qpunet import Results, Sweep
from tests.stored_data.test_archives import assert_includes


@pytest.fixture(params=["cuts", "budget", "overrides", "distances", "decoders"])
def results_path(request, tmp_path):
    with tarfile.open(Path(__file__).with_name("results-1.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path / f"{request.param}.json"


def test_stored_results_keep_every_value_in_each_format(results_path, tmp_path):
    stored = json.loads(results_path.read_text())
    results = Results.from_file(results_path)
    results.write_files(tmp_path / "output")
    assert_includes(json.loads((tmp_path / "output" / "results.json").read_text()), stored)
    rows = stored["configurations"]
    assert results.to_dataframe()["errors"].tolist() == [row["errors"] for row in rows]
    stats = sinter.read_stats_from_csv_files(tmp_path / "output" / "results.csv")
    assert [(row.shots, row.errors) for row in stats] == [
        (row["committed_shots"], row["errors"]) for row in rows
    ]
    assert stored["sweep_id"] in str(results)


def test_stored_sweep_files_keep_their_parameters(results_path):
    stored = json.loads(results_path.read_text())["configurations"]
    sweep = Sweep.from_file(results_path.with_suffix(".toml"))
    [plan] = sweep.plan(index=len(stored) - 1, worker_count=1).configurations
    assert len(sweep) == len(stored)
    assert_includes(plan["parameters"], stored[-1]["parameters"])


def test_results_without_engine_version_are_told_apart_by_their_plans(results_path):
    old = Results.from_file(results_path)
    assert set(old.to_dataframe()["engine_version"].dropna()) == {1}
    newer = json.loads(results_path.read_text())
    planned = [result for result in newer["configurations"] if result["plan"]]
    for result in planned:
        result["plan"]["routing_digest"] = "0a"
    versions = [result["engine_version"] for result in old.merge(newer).configurations]
    assert versions.count(1) == versions.count(2) == len(planned)
