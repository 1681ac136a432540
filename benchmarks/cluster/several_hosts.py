"""Measures a running cluster of several machines, through the client file that QPUNET_CONFIG names.

    python -m benchmarks.cluster.several_hosts run --output run.json
    python -m benchmarks.cluster.several_hosts run --sweep examples/reference_sweep.toml --output
    sweep.json python -m benchmarks.cluster.several_hosts backlog examples/reference_sweep.toml
    --users 40 python -m benchmarks.cluster.several_hosts efficiency run.json single-*.json
    python -m benchmarks.cluster.several_hosts compare run.json single-*.json

The default sweep has three reference configurations for each host, which differ only in their seed
and in steps of 1e-9 in their noise, so that they cost about the same and share no compiler stage.
Machine I runs its own three, as a cluster of one host, with `run --first-host I`.
"""

import argparse
import functools
import json
import random
import secrets
import ssl
import threading
import time
import tomllib
import uuid
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any

import httpx
import numpy as np
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.support.cluster_runs import PLANES, ROLES
from qpunet import Client, Sweep
from qpunet.spec.states import FINAL_STATES

Document = dict[str, Any]

STEADY_FRACTIONS = (0.2, 0.8)
"""The steady period lies between these fractions of the sweep's shots."""

POLL_INTERVAL_S = 1.0
OUTCOME_FIELDS = ("state", "committed_shots", "errors", "detection_events", "outcome_digest")


def create_sweep_name() -> str:
    """Return a new name. `faults observe` may run alongside, and identifies sweeps by name."""
    return f"benchmark-{uuid.uuid4().hex[:8]}"


def create_uniform_sweep(indices: range, options: argparse.Namespace) -> Sweep:
    cases = [{"seed": index, "circuit.noise": 0.001 + index * 1e-9} for index in indices]
    generator = "surface_code:rotated_memory_x"
    return Sweep(
        name=create_sweep_name(),
        circuit={"generator": generator, "distance": 31, "rounds": options.rounds},
        shots=options.shots,
        batch_size=options.batch_size,
        network={"qpu_count": 52},
        link={"fidelity": 0.98},
        qpu={"t2": "60 s"},
        sweep={"case": cases},
    )


def read_metrics(session: httpx.Client, endpoint: str) -> dict[str, float]:
    """Return a host's samples by name and label values, or none if it does not answer."""
    try:
        text = session.get(f"{endpoint}/metrics").text
    except httpx.HTTPError:
        return {}
    samples = (s for family in text_string_to_metric_families(text) for s in family.samples)
    values = {" ".join([s.name, *s.labels.values()]): s.value for s in samples}
    return values | {"time": time.monotonic()}


def scrape_hosts(client: Client, scrapes: list[list[dict[str, float]]]) -> None:
    """Append the metrics of every host to `scrapes`."""
    context = ssl.create_default_context(cadata=client.settings.ca_certificate)
    with httpx.Client(verify=context, trust_env=False) as session, ThreadPoolExecutor(16) as pool:
        endpoints = client.settings.endpoints
        scrapes.append(list(pool.map(lambda url: read_metrics(session, url), endpoints)))


def summarize_values(values: list[float]) -> dict[str, float]:
    percentiles = np.percentile(values or [0], [0, 50, 95, 100]).round(3).tolist()
    return dict(zip(("min", "p50", "p95", "max"), percentiles, strict=True))


def time_progress_request(client: Client, sweep_id: str, durations_s: list[float]) -> Document:
    """Return a sweep's progress, and append the request's duration to `durations_s`."""
    start_s = time.perf_counter()
    progress = client.get_progress(sweep_id)
    durations_s.append(time.perf_counter() - start_s)
    return progress


def summarize_control_plane(
    before: list[dict[str, float]], after: list[dict[str, float]]
) -> Document:
    """Return the agents' CPU use and traffic between two scrapes."""
    summary: Document = {"bytes_per_s": Counter()}
    follower_cores = []
    for first, last in zip(before, after, strict=True):
        if not (first and last):
            continue
        seconds = last["time"] - first["time"]
        rates = {name: (value - first.get(name, 0)) / seconds for name, value in last.items()}
        byte_rates = {
            name.split()[1]: round(rate)
            for name, rate in rates.items()
            if rate and name.startswith("qpunet_control_sent_bytes_total")
        }
        summary["bytes_per_s"].update(byte_rates)
        if last["qpunet_leader"]:
            summary["leader_cores"] = rates["process_cpu_seconds_total"]
            summary["shots_per_s"] = rates["qpunet_committed_shots_total"]
            summary["leader_bytes_per_s"] = sum(byte_rates.values())
            summary["leader_memory_bytes"] = last["process_resident_memory_bytes"]
        else:
            follower_cores.append(rates["process_cpu_seconds_total"])
    return summary | {"follower_cores": summarize_values(follower_cores)}


def follow_sweep(client: Client, sweep_id: str) -> tuple[list[tuple[float, int]], Document]:
    """Return the committed shots by Unix time, and the control plane's cost while steady."""
    timeline: list[tuple[float, int]] = []
    scrapes: list[list[dict[str, float]]] = []
    threads: list[threading.Thread] = []
    durations_s: list[float] = []
    while True:
        progress = time_progress_request(client, sweep_id, durations_s)
        timeline.append((time.time(), progress["committed_shots"]))
        fraction = progress["committed_shots"] / progress["requested_shots"]
        if len(threads) < sum(fraction >= limit for limit in STEADY_FRACTIONS):
            threads.append(threading.Thread(target=scrape_hosts, args=(client, scrapes)))
            threads[-1].start()
        if progress["state"] in FINAL_STATES:
            break
        print(f"{timeline[-1][0] - timeline[0][0]:.0f} s {fraction:.1%}", flush=True)
        time.sleep(POLL_INTERVAL_S)
    for thread in threads:
        thread.join()
    summary = summarize_control_plane(scrapes[0], scrapes[-1]) if scrapes[1:] else {}
    return timeline, summary | {"progress_request_s": summarize_values(durations_s)}


def fit_steady_rate(timeline: list[tuple[float, int]]) -> float:
    """Return the least-squares shots per second of the steady period."""
    times, shots = np.array(timeline).T
    low, high = (fraction * shots[-1] for fraction in STEADY_FRACTIONS)
    is_steady = (low <= shots) & (shots <= high)
    return float(np.polyfit(times[is_steady] - times[0], shots[is_steady], 1)[0])


def run_sweep(options: argparse.Namespace) -> None:
    with Client() as client:
        host_count = len(client.settings.endpoints)
        if options.sweep:
            sweep = Sweep.from_file(options.sweep)
        else:
            first_index = options.per_host * options.first_host
            indices = range(first_index, first_index + options.per_host * host_count)
            sweep = create_uniform_sweep(indices, options)
        started_at = time.time()
        sweep_id = client.submit(sweep)
        print(f"sweep {sweep_id} on {host_count} hosts", flush=True)
        timeline, control_plane = follow_sweep(client, sweep_id)
        results = client.get_results(sweep_id, is_detailed=False).configurations
    costs: Counter[str] = Counter()
    for result in results:
        costs.update(result["costs"])
    ended_at, shot_count = timeline[-1]
    rate = fit_steady_rate(timeline)
    summary = {
        "host_count": host_count,
        "states": Counter(result["state"] for result in results),
        "total_s": ended_at - started_at,
        "first_commit_s": next(at for at, shots in timeline if shots) - started_at,
        "steady_shots_per_s": rate,
        "overall_shots_per_s": shot_count / (ended_at - started_at),
        "shot_cpu_us": {role: costs[f"{role}_cpu_ns"] / shot_count / 1e3 for role in ROLES},
        "data_bytes_per_s": {name: costs[f"{name}_bytes"] / shot_count * rate for name in PLANES},
        "attempt_count": costs["attempt_count"],
        "batch_count": sum(result["committed_batches"] for result in results),
        "control_plane": control_plane,
    }
    outcomes = [[result[name] for name in OUTCOME_FIELDS] for result in results]
    options.output.write_text(json.dumps(summary | {"timeline": timeline, "outcomes": outcomes}))
    print(json.dumps(summary))


def submit_as_new_user(administrator: Client, path: Path, index: int) -> str:
    """Submit the sweep of a generated circuit, with noise that no other `index` has."""
    settings = tomllib.loads(path.read_text())
    settings["circuit"]["noise"] += (index + 1) * 1e-9
    token = secrets.token_urlsafe(32)  # With a given token, the request is safe to retry.
    user = {"name": f"user-{uuid.uuid4().hex[:8]}", "token": token}
    administrator.request("POST", "/v1/users", json=user)
    with Client(replace(administrator.settings, token=token)) as client:
        return client.submit(Sweep(settings | {"name": create_sweep_name()}))


def read_cpu_seconds(client: Client) -> dict[str, float]:
    """Return the CPU time that `cluster status` shows for each user with queued configurations."""
    users = (user for user in client.get_cluster_status()["users"] if user["queued_configurations"])
    return defaultdict(float, {user["user"]: user["cpu_seconds"] for user in users})


def measure_backlog(options: argparse.Namespace) -> None:
    """Queue a sweep for each user, print the cluster's rates every period, and cancel."""
    with Client() as client, ThreadPoolExecutor(8) as pool:
        submit = functools.partial(submit_as_new_user, client, options.sweep)
        sweep_ids = list(pool.map(submit, range(options.users)))
        scrapes: list[list[dict[str, float]]] = []
        scrape_hosts(client, scrapes)
        cpu_seconds = read_cpu_seconds(client)
        for _ in range(options.periods):
            durations_s: list[float] = []
            deadline = time.monotonic() + options.period_seconds
            while time.monotonic() < deadline:
                time_progress_request(client, random.choice(sweep_ids), durations_s)
                time.sleep(POLL_INTERVAL_S)
            scrape_hosts(client, scrapes)
            previous_seconds, cpu_seconds = cpu_seconds, read_cpu_seconds(client)
            used_seconds = [cpu_seconds[name] - previous_seconds[name] for name in cpu_seconds]
            summary = summarize_control_plane(*scrapes[-2:]) | {
                "progress_request_s": summarize_values(durations_s),
                "user_count": len(cpu_seconds),
                "user_cpu_seconds": summarize_values(used_seconds),
                "total_user_cpu_seconds": summarize_values(list(cpu_seconds.values())),
            }
            print(json.dumps(summary), flush=True)
        list(pool.map(client.cancel, sweep_ids))


def print_efficiency(options: argparse.Namespace) -> None:
    run = json.loads(options.run.read_text())
    singles = [json.loads(path.read_text()) for path in options.singles]
    if len(singles) != run["host_count"]:
        raise SystemExit(f"{len(singles)} single-host runs, expected {run['host_count']}")
    for name in ("steady_shots_per_s", "overall_shots_per_s"):
        total = sum(single[name] for single in singles)
        print(f"{name}: {run[name]:,.0f}, {run[name] / total:.1%} of the machines' {total:,.0f}")


def compare_outcomes(options: argparse.Namespace) -> None:
    actual = json.loads(options.run.read_text())["outcomes"]
    expected = [row for path in options.parts for row in json.loads(path.read_text())["outcomes"]]
    indices = [i for i, pair in enumerate(zip(expected, actual, strict=True)) if pair[0] != pair[1]]
    if indices:
        raise SystemExit(f"configurations {indices} differ")
    print(f"{len(actual)} configurations have equal {', '.join(OUTCOME_FIELDS)}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run", help="time a sweep on every host of the client file")
    run.add_argument("--sweep", type=Path, help="a sweep file instead of the default sweep")
    run.add_argument("--per-host", type=int, default=3, help="configurations for each host")
    run.add_argument("--first-host", type=int, default=0, help="skip this many hosts' share")
    run.add_argument("--shots", type=int, default=409_600)
    run.add_argument("--batch-size", type=int)
    run.add_argument("--rounds", type=int, default=54)
    run.add_argument("--output", type=Path, required=True)
    run.set_defaults(function=run_sweep)
    backlog = commands.add_parser("backlog", help="watch the cluster under many users' sweeps")
    backlog.add_argument("sweep", type=Path)
    backlog.add_argument("--users", type=int, default=40)
    backlog.add_argument("--periods", type=int, default=5)
    backlog.add_argument("--period-seconds", type=float, default=30)
    backlog.set_defaults(function=measure_backlog)
    efficiency = commands.add_parser("efficiency", help="compare a run with its machines' own")
    efficiency.add_argument("run", type=Path)
    efficiency.add_argument("singles", type=Path, nargs="+", help="one run for each machine")
    efficiency.set_defaults(function=print_efficiency)
    compare = commands.add_parser("compare", help="check a run's outcomes against other runs")
    compare.add_argument("run", type=Path)
    compare.add_argument("parts", type=Path, nargs="+", help="runs of the same sweep, in order")
    compare.set_defaults(function=compare_outcomes)
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
