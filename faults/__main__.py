"""The harness's commands. Run `python -m faults --help` from the repository's root."""

import os
import signal
import subprocess
import sys
from collections import Counter
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from faults.expected_results import load_expected_results_by_name
from faults.history import Event, read_history
from faults.measurements import format_percentiles, measure_storage, measure_stragglers
from faults.network import ISOLATION_COMMAND, NETWORK_REQUIREMENTS, is_network_available
from faults.preload.defects import DEFECT_NAMES
from faults.runner import (
    HISTORY_FILE_NAME,
    REPORT_FILE_NAME,
    Report,
    build_report,
    observe_cluster,
    run_scenario,
)
from faults.scenarios import CAMPAIGN_SCENARIOS, SCENARIOS, Scenario
from qpunet.operations.client_file import read_client_file

_EXPECTED_RESULTS_FILE_NAME = "expected_results.json"
_SHOWN_VIOLATION_COUNT = 5
_CLUSTER_COUNT = max(1, len(os.sched_getaffinity(0)) // 2)
_ISOLATION_VARIABLE = "FAULTS_IS_ISOLATED"

app = typer.Typer(no_args_is_help=True, pretty_exceptions_enable=False, add_completion=False)
_Output = Annotated[Path, typer.Option(help="For histories, reports and the clusters' files.")]


def _print_reports(reports: Mapping[str, Report]) -> None:
    """Exit with code 1 if there is a violation."""
    fault_counts: Counter[str] = Counter()
    for name, report in reports.items():
        fault_counts.update(report.fault_counts)
        print(
            f"{name}: {sum(report.fault_counts.values())} faults in {report.duration_s:.0f} s, "
            f"{report.sweep_count} sweeps, {report.reply_count} replies to {report.request_count} "
            f"requests, {report.partial_result_count} partial results, "
            f"{len(report.violations)} violations"
        )
        for label, durations_s in sorted(report.durations_s.items()):
            print(f"  {label}: {format_percentiles(durations_s)}")
        for rule, time_s, message in report.violations[:_SHOWN_VIOLATION_COUNT]:
            print(f"  {time_s:.1f} s: {rule}: {message}")
    violation_count = sum(len(report.violations) for report in reports.values())
    print(", ".join(f"{name} {count}" for name, count in sorted(fault_counts.items())))
    print(f"{fault_counts.total()} faults, {violation_count} violations")
    raise typer.Exit(1 if violation_count else 0)


def _report_run(events: Sequence[Event], directory: Path) -> None:
    report = build_report(
        events, load_expected_results_by_name(directory.parent / _EXPECTED_RESULTS_FILE_NAME)
    )
    (directory / REPORT_FILE_NAME).write_bytes(msgspec.json.encode(report))
    _print_reports({directory.name: report})


def _get_scenario(name: str) -> Scenario:
    if name not in SCENARIOS:
        raise typer.BadParameter(f"scenario is {name!r}, expected one of {list(SCENARIOS)}")
    return SCENARIOS[name]


def _create_directory(output: Path, name: str) -> Path:
    (directory := output.absolute() / name).mkdir(parents=True)
    return directory


@app.command("run")
def run_one_scenario(
    scenario: Annotated[str, typer.Argument(help=", ".join(SCENARIOS))],
    output: _Output,
    seed: int = 1,
    seconds: Annotated[float, typer.Option(help="The length of a random schedule.")] = 60,
    defect: Annotated[str, typer.Option(help="A defect to plant in the cluster.")] = "",
) -> None:
    """Run one scenario on a new cluster."""
    if defect not in ("", *DEFECT_NAMES):
        raise typer.BadParameter(f"defect is {defect!r}, expected one of {DEFECT_NAMES}")
    if _get_scenario(scenario).has_network and _ISOLATION_VARIABLE not in os.environ:
        if not is_network_available():
            raise typer.BadParameter(f"{scenario} needs {NETWORK_REQUIREMENTS}")
        command = [*ISOLATION_COMMAND, sys.executable, "-m", "faults", *sys.argv[1:]]
        os.execvpe(command[0], command, os.environ | {_ISOLATION_VARIABLE: "1"})
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = _create_directory(output, f"{scenario}-{seed}")
    _report_run(run_scenario(SCENARIOS[scenario], seed, seconds, directory, defect), directory)


@app.command("campaign")
def run_campaign(
    output: _Output,
    seed: int = 1,
    seconds: Annotated[float, typer.Option(help="The length of each random schedule.")] = 140,
    scenario: Annotated[list[str] | None, typer.Option(help="Replaces the default set.")] = None,
    clusters: Annotated[int, typer.Option(min=1, help="How many run at once.")] = _CLUSTER_COUNT,
) -> None:
    """Run the scenarios, several at once, each on its own cluster."""
    if output.exists() and any(output.iterdir()):
        # Its reports and expected results would be mistaken for this campaign's.
        raise typer.BadParameter(f"output is {output}, expected a new or empty directory")
    output.mkdir(parents=True, exist_ok=True)
    load_expected_results_by_name(output / _EXPECTED_RESULTS_FILE_NAME)
    names = scenario or list(CAMPAIGN_SCENARIOS)
    if not is_network_available():
        skipped = [name for name in names if _get_scenario(name).has_network]
        print(f"skipped without {NETWORK_REQUIREMENTS}: {', '.join(skipped)}")
        names = [name for name in names if name not in skipped]

    def run_process(name: str) -> Report:
        options = ["--output", str(output), "--seed", str(seed), "--seconds", str(seconds)]
        command = [sys.executable, "-m", "faults", "run", name, *options]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
        report = (output / f"{name}-{seed}" / REPORT_FILE_NAME).read_bytes()
        return msgspec.json.decode(report, type=Report)

    with ThreadPoolExecutor(clusters) as executor:
        _print_reports(dict(zip(names, executor.map(run_process, names), strict=True)))


@app.command("observe")
def observe_existing_cluster(
    client_file: Path, output: _Output, seed: int = 1, seconds: float = 60
) -> None:
    """Run the clients and the checker on an existing cluster, while you inject faults."""
    directory = _create_directory(output, f"observe-{seed}")
    _report_run(observe_cluster(read_client_file(client_file), seed, seconds, directory), directory)


@app.command("check")
def check_run(directory: Path) -> None:
    """Check the history of an earlier run again."""
    _report_run(read_history(directory / HISTORY_FILE_NAME), directory.absolute())


@app.command("stragglers")
def print_straggler_figures(output: _Output, distance: int = 31, seconds: float = 60) -> None:
    """Measure throughput and batch delay while one QPU node is paused, or 10 times slower."""
    for line in measure_stragglers(_create_directory(output, "stragglers"), distance, seconds):
        print(line, flush=True)


@app.command("storage")
def print_storage_figure(output: _Output, batch_size: int = 16384, seeds: int = 2) -> None:
    """Measure a host's durable bytes for each finished reference configuration."""
    byte_count = measure_storage(_create_directory(output, "storage"), batch_size, seeds)
    print(f"{byte_count:,.0f} bytes per configuration")


if __name__ == "__main__":
    app()
