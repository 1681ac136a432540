import io
import math
import subprocess
import sys
from pathlib import Path

import pytest
import sinter

from qpunet import InvalidInputError, Results, Sweep
from qpunet.analysis.output_files import open_output_file
from qpunet.spec.batches import Tally
from qpunet.spec.results import (
    CommittedTotals,
    build_configuration_result,
    build_sweep_results,
    remove_details,
)
from tests.support.results import SURFACE_CODE, build_plan, build_results


@pytest.fixture(scope="module")
def results():
    axes = {"link.fidelity": [0.9, 0.95, 0.99]}
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep=axes)
    return build_results(sweep, ['needs "more", sorry', (30,), (3,)])


def run_sinter(*arguments):
    command = [Path(sys.executable).with_name("sinter"), *arguments]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def test_sinter_combines_and_plots_the_csv(results, tmp_path):
    results.write_files(tmp_path)
    (tmp_path / "combined.csv").write_text(run_sinter("combine", tmp_path / "results.csv"))
    rows = sinter.read_stats_from_csv_files(tmp_path / "combined.csv")
    rows.sort(key=lambda row: row.json_metadata["link.fidelity"])
    assert [(row.shots, row.errors, row.seconds) for row in rows] == [
        (0, 0, 0),
        (10_000, 30, 2),
        (10_000, 3, 2),
    ]
    assert rows[0].json_metadata["reason"] == 'needs "more", sorry'
    assert rows[1].custom_counts["ebits"] == 80_000
    x_function = "metadata['link.fidelity']"
    plot_path = tmp_path / "plot.png"
    run_sinter("plot", "--in", tmp_path / "results.csv", "--x_func", x_function, "--out", plot_path)
    assert plot_path.read_bytes().startswith(b"\x89PNG")


def test_repeated_configuration_is_not_counted_twice():
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep={"seed": [1, 1, 2]})
    rows = build_results(sweep, [(1, 8, 1, 500), (3,), (4,)]).to_task_stats()
    assert [(row.shots, row.errors) for row in rows] == [(10_000, 3), (10_000, 4)]


def test_sinter_never_adds_the_same_shots_twice(tmp_path):
    def write_csv(name, sweep_id, shot_counts):
        axes = {"link.fidelity": [0.96, 0.98][: len(shot_counts)]}
        sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep=axes)
        results = build_results(sweep, [{"shots": count} for count in shot_counts], sweep_id)
        (tmp_path / name).write_text(results.to_csv())
        return tmp_path / name

    paths = [
        write_csv("small.csv", "a", [1000]),
        write_csv("repeated.csv", "b", [1000]),
        write_csv("partial.csv", "c", [1000, 500]),
        write_csv("final.csv", "c", [1000, 1000]),
    ]
    assert max(row.shots for row in sinter.read_stats_from_csv_files(*paths)) == 1000


@pytest.mark.parametrize("outcome_count", [2, 1 << 16])
def test_csv_without_observables_counts_impossible_shots(outcome_count):
    (configuration,) = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}).configurations
    outcomes = dict.fromkeys(range(outcome_count), 500)
    totals = CommittedTotals(
        Tally(
            600 * outcome_count, 100 * outcome_count, outcome_counts=outcomes, impossible_shots=96
        )
    )
    plan = build_plan(observable_count=0, measurement_count=16)
    result = build_configuration_result(0, configuration, "completed", plan=plan, totals=totals)
    text = Results(build_sweep_results("a", "ghz", [], [result])).to_csv()
    (row,) = sinter.read_stats_from_csv_files(io.StringIO(text))
    assert row.errors == row.custom_counts["impossible_shots"] == 96
    assert row.custom_counts["outcome_1" + "0" * 15] == (500 if outcome_count == 2 else 0)


def test_dataframe_keeps_sampled_and_estimated_rates_apart():
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep={"seed": [1, 2]})
    frame = build_results(sweep, [{"estimated": 1e-9}, (100,)]).to_dataframe()
    assert frame["logical_error_rate"].tolist() == [0, 0.01]
    assert frame["rate"].tolist() == [1e-9, 0.01]
    assert frame["rate_is_estimated"].tolist() == [True, False]
    assert frame.loc[0, "estimate_run_count"] == 12


def test_dataframes(results):
    frame = results.to_dataframe()
    assert frame["link.fidelity"].tolist() == [0.9, 0.95, 0.99]
    assert (
        frame.loc[1, "confidence_interval_low"] < 0.003 < frame.loc[1, "confidence_interval_high"]
    )
    assert math.isnan(frame.loc[0, "logical_error_rate"])
    assert frame.loc[2, "qpu.t1"] == math.inf
    assert results.to_dataframe("qpus").loc[1, "qpu"].tolist() == [0, 1]
    assert results.to_dataframe("links")["ebits_per_shot"].tolist() == [8, 8]


def test_json_reads_back(results, tmp_path):
    results.write_files(tmp_path)
    assert Results.from_file(tmp_path / "results.json") == results


def test_failed_write_keeps_the_old_file(tmp_path):
    path = tmp_path / "results.json"
    path.write_text("old")
    with pytest.raises(KeyboardInterrupt), open_output_file(path) as file:
        file.write(b"new")
        raise KeyboardInterrupt
    assert [(entry.name, entry.read_text()) for entry in tmp_path.iterdir()] == [(path.name, "old")]


def test_sinter_reads_the_csv_of_long_parameters_and_many_observables(tmp_path):
    lists = [[0, 1], [*range(40_000)], [*range(1, 40_001)]]
    axes = {"postselected_detectors": lists}
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep=axes)
    results = build_results(sweep, [(1,), (2,), (3,)])
    results.configurations[0]["observable_errors"] = [1] * 10_000
    results.write_files(tmp_path)
    rows = sinter.read_stats_from_csv_files(tmp_path / "results.csv")
    assert [row.errors for row in rows] == [1, 2, 3]
    short, first, second = (row.json_metadata["postselected_detectors"] for row in rows)
    assert short == [0, 1] and first != second


@pytest.mark.parametrize("level", ["qpus", "links"])
def test_frame_of_results_without_details_names_the_option(results, level):
    summary = Results({**results, "configurations": [*map(remove_details, results.configurations)]})
    with pytest.raises(InvalidInputError, match="is_detailed=True"):
        summary.to_dataframe(level)
