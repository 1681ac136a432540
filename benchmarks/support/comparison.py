"""Runs one sweep on a cluster and with sinter, checks that they agree, and prints both."""

import argparse
import contextlib
import dataclasses
import json
import statistics
import sys
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from rich.console import Console
from rich.table import Table

from benchmarks.support.cluster_runs import (
    PLANES,
    ROLES,
    ClusterRun,
    get_shot_cpu_s,
    run_on_cluster,
)
from benchmarks.support.rate_checks import (
    INCONSISTENT,
    check_deterministic_waits,
    judge_error_rate,
    judge_event_rate,
)
from benchmarks.support.sinter_runs import (
    EventRate,
    SinterRun,
    export_circuits,
    get_plan_signature,
    run_sinter,
)
from qpunet import Client, LocalCluster, Sweep

_FILE_VERSION = 2


def add_comparison_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--client-file", help="a running cluster; by default a fresh one with default settings")
    add("--hosts", type=int, help="the hosts of the fresh cluster")
    add("--qpu-nodes", type=int, help="the QPU nodes of the fresh cluster")
    add("--no-sinter", action="store_true", help="time only the cluster")
    add("--no-pruned", action="store_true", help="skip sinter's run on the pruned graph")
    add(
        "--sinter-seconds",
        type=float,
        help="stop sinter after this much steady state and extrapolate; by default it runs in full",
    )
    add(
        "--sinter-file", type=Path, help="reuse sinter's figures from this file, or save them to it"
    )
    add("--output", type=Path, help="write every figure to this JSON file")


@contextlib.contextmanager
def connect_client(client_file: str | None, **cluster_options: Any) -> Iterator[Client]:
    if client_file is None:
        with LocalCluster(**cluster_options) as cluster:
            yield cluster.client
    else:
        with Client(client_file) as client:
            yield client


def print_table(title: str, columns: list[str], rows: Iterable[Iterable[str]]) -> None:
    table = Table(title=title, title_justify="left", box=None)
    for index, column in enumerate(columns):
        table.add_column(column, justify="right" if index else "left")
    for row in rows:
        table.add_row(*row)
    Console(width=200, highlight=False, markup=False).print(table, "")


def _measure_sinter(sweep: Sweep, options: argparse.Namespace) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as directory:
        print("Exporting the circuits", file=sys.stderr)
        exports = export_circuits(
            sweep.configurations, Path(directory), is_pruned=not options.no_pruned
        )
        variants = {"sinter": [export.path for export in exports]}
        if not options.no_pruned:
            variants["pruned"] = [export.pruned_path for export in exports]
        runs = {}
        for name, paths in variants.items():
            print(f"Running {name}", file=sys.stderr)
            shot_count = sweep.configurations[0].shots
            run = run_sinter(paths, shot_count, options.sinter_seconds)
            runs[name] = dataclasses.asdict(run)
    return {
        "plans": [export.plan_signature for export in exports],
        "event_rates": [export.event_rate for export in exports],
        "runs": runs,
    }


def _get_sinter_figures(
    sweep: Sweep, labels: list[str], options: argparse.Namespace
) -> dict[str, Any]:
    path: Path | None = options.sinter_file
    if path is not None and path.exists():
        figures: dict[str, Any] = json.loads(path.read_text())
        if figures["version"] != _FILE_VERSION:
            raise SystemExit(f"{path} has version {figures['version']}, expected {_FILE_VERSION}")
        if figures["labels"] != labels:
            raise SystemExit(f"{path} holds the configurations {figures['labels']}, not {labels}")
        print(f"sinter's figures are those saved in {path}")
        return figures
    figures = {"version": _FILE_VERSION, "labels": labels}
    figures |= _measure_sinter(sweep, options)
    if path is not None:
        path.write_text(json.dumps(figures))
    return figures


def print_resource_usage(run: ClusterRun) -> None:
    print_table(
        "Resources by role. Memory is the role's own peak.",
        ["role", "user s", "system s", "GiB (PSS)"],
        (
            [
                role,
                f"{usage.user_s:.1f}",
                f"{usage.system_s:.1f}",
                f"{usage.peak_memory_bytes / 2**30:.2f}",
            ]
            for role, usage in sorted(run.usage.items())
        ),
    )


def _print_cluster_run(run: ClusterRun, labels: list[str]) -> None:
    print_table(
        "qpunet, per shot: node CPU time by stage, and traffic between nodes",
        [
            "configuration",
            "ebits",
            "error rate",
            *(f"{role} us" for role in ROLES),
            *(f"{plane} B" for plane in PLANES),
            "messages",
        ],
        (
            [
                label,
                f"{result['ebits_per_shot']:,.0f}",
                f"{result['logical_error_rate']:.2e}",
                *(f"{1e6 * get_shot_cpu_s(result, (role,)):.2f}" for role in ROLES),
                *(f"{costs[f'{plane}_bytes'] / shots:,.0f}" for plane in PLANES),
                f"{sum(costs[f'{plane}_messages'] for plane in PLANES) / shots:.3g}",
            ]
            for label, result in zip(labels, run.results, strict=True)
            for costs, shots in [(result["costs"], result["committed_shots"])]
        ),
    )
    print_resource_usage(run)
    node_cpu_s = sum(get_shot_cpu_s(result) * result["committed_shots"] for result in run.results)
    print(
        f"qpunet: {len(labels)} x {run.results[0]['committed_shots']:,} shots in "
        f"{run.total_s:.1f} s = {3600 * len(labels) / run.total_s:.1f} configurations per hour\n"
        f"  first commit after {run.first_commit_s:.1f} s; CPU time {run.cpu_s:.0f} s, of which "
        f"{node_cpu_s:.0f} s in nodes and the rest in compilation, agents and etcd; "
        f"peak memory {run.peak_memory_bytes / 2**30:.2f} GiB (PSS)\n"
    )


def _split_wall_time(total_s: float, weights: list[float]) -> list[float]:
    return [total_s * weight / sum(weights) for weight in weights]


def _print_peer_run(name: str, peer: SinterRun, run: ClusterRun, labels: list[str]) -> bool:
    """Print the ratios to `peer`, and return whether all error rates are consistent."""
    shot_count = run.results[0]["committed_shots"]
    peer_total_s = peer.estimate_total_s(shot_count)
    basis = "measured" if peer_total_s == peer.total_s else "EXTRAPOLATED from its steady state"
    shot_s = [get_shot_cpu_s(result) for result in run.results]
    wall_times_s = _split_wall_time(run.total_s, shot_s)
    peer_times_s = _split_wall_time(peer_total_s, peer.shot_s)
    wall_ratios = [peer_s / own_s for peer_s, own_s in zip(peer_times_s, wall_times_s, strict=True)]
    cpu_ratios = [peer_s / own_s for peer_s, own_s in zip(peer.shot_s, shot_s, strict=True)]
    peer_counts = list(zip(peer.error_counts, peer.shot_counts, strict=True))
    verdicts = [
        judge_error_rate(result, counts)
        for result, counts in zip(run.results, peer_counts, strict=True)
    ]
    print_table(
        f"Against {name}. A sweep's wall time is divided among its configurations by CPU time.",
        ["configuration", "us/shot", "errors", "rates", "wall s", "qpunet s", "ratio", "CPU ratio"],
        (
            [
                label,
                f"{1e6 * peer.shot_s[index]:,.2f}",
                "{:,} / {:,}".format(*peer_counts[index]),
                verdicts[index],
                f"{peer_times_s[index]:.1f}",
                f"{wall_times_s[index]:.1f}",
                f"{wall_ratios[index]:.2f}",
                f"{cpu_ratios[index]:.2f}",
            ]
            for index, label in enumerate(labels)
        ),
    )
    print(
        f"{name}: {peer_total_s:.1f} s on {peer.worker_count} cores ({basis}) = "
        f"{3600 * len(labels) / peer_total_s:.1f} configurations per hour; "
        f"start-up {peer.startup_s:.1f} s\n"
        f"  wall-time ratio: {peer_total_s / run.total_s:.2f} in total, geometric mean "
        f"{statistics.geometric_mean(wall_ratios):.2f}, minimum {min(wall_ratios):.2f}\n"
        f"  CPU time per shot, without start-up on either side: geometric mean "
        f"{statistics.geometric_mean(cpu_ratios):.2f}, minimum {min(cpu_ratios):.2f}\n"
    )
    return INCONSISTENT not in verdicts


def _print_event_rates(peer_rates: list[EventRate], run: ClusterRun, labels: list[str]) -> bool:
    """Print the detection events per shot, and return whether all are consistent."""
    rows = [
        [label, f"{rate:,.2f}", f"{peer.mean:,.2f}", f"{rate / peer.mean - 1:+.2%}", verdict]
        for label, result, peer in zip(labels, run.results, peer_rates, strict=True)
        for rate in [result["detection_events"] / result["committed_shots"]]
        for verdict in [judge_event_rate(result, peer)]
    ]
    columns = ["configuration", "qpunet", "Stim", "difference", "rates"]
    print_table("Detection events per shot", columns, rows)
    return all(row[-1] != INCONSISTENT for row in rows)


def compare_with_sinter(sweep: Sweep, labels: list[str], options: argparse.Namespace) -> None:
    """Run the comparison, and exit with code 1 if any rates disagree."""
    size = {"hosts": options.hosts, "qpu_nodes": options.qpu_nodes}
    with connect_client(options.client_file, **size) as client:
        is_consistent = options.no_sinter or check_deterministic_waits(client)
        run = run_on_cluster(client, sweep)
    _print_cluster_run(run, labels)
    figures: dict[str, Any] = {"plans": [], "runs": {}}
    if not options.no_sinter:
        figures = _get_sinter_figures(sweep, labels, options)
        event_rates = [EventRate(*values) for values in figures["event_rates"]]
        is_consistent &= _print_event_rates(event_rates, run, labels)
    for label, plan, result in zip(labels, figures["plans"], run.results, strict=False):
        if plan != get_plan_signature(result["plan"]):
            print(f"{label}: sinter ran the export of another plan, so it is not comparable")
            is_consistent = False
    for name, peer in figures["runs"].items():
        title = {"sinter": "sinter", "pruned": "sinter with the pruned graph"}[name]
        is_consistent &= _print_peer_run(title, SinterRun(**peer), run, labels)
    if options.output is not None:
        options.output.write_text(json.dumps({**figures, "qpunet": dataclasses.asdict(run)}))
    sys.exit(0 if is_consistent else 1)
