"""Compares the forecasts of a real local cluster with the times at which its sweeps end.

A few users submit most of the sweeps, which `--seed` draws: codes, sizes, decoders, circuit files,
`max_errors`, estimates and priorities. Every sweep's forecast is read once a second. A forecast's
error is the ratio of the predicted and the actual time left, or its inverse. A dry run cannot know
the submissions that follow it. Only the public client is used, so with `--plain` the file also runs
with an earlier release. The first of `--rounds` tests the priors of a new cluster, and later ones
a cluster that has measurements.
"""

import argparse
import dataclasses
import json
import math
import random
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

import numpy as np
import stim

import qpunet

_TARGET_FACTOR = 1.5
_GENERATORS = {
    "surface_code:rotated_memory_x": (5, 7, 9, 11, 13),
    "surface_code:unrotated_memory_z": (3, 5, 7, 9),
    "toric_code:memory_z": (4, 6, 8),
    "repetition_code:memory": (15, 25, 41),
    "surface_code:transversal_cnot_z": (3, 5, 7),
}


def draw_sweep(generator: random.Random, scale: float) -> qpunet.Sweep:
    name = generator.choices(list(_GENERATORS), weights=(5, 2, 2, 1, 1))[0]
    distances = sorted(generator.sample(_GENERATORS[name], generator.randint(1, 3)))
    noise = generator.choice([0.0005, 0.001, 0.002, 0.003])
    kind = generator.choices(["shots", "file", "max_errors", "estimate"], weights=(5, 2, 2, 1))[0]
    decoder = generator.choices(["auto", "pymatching", "matching-correlated"], (6, 1, 1))[0]
    keys: dict[str, Any] = {
        "circuit": {"generator": name, "noise": noise},
        "shots": int(scale * 10 ** generator.uniform(5.7, 6.7)),
        "decoder": "auto" if kind == "estimate" or "cnot" in name else decoder,
        "network": {"qpu_count": generator.choice([2, 3, 4, 6]), "data_qubits": 400},
        "qpu": {"t2": generator.uniform(20, 100)},
        "plan": generator.choice([{}, {"partition": "graph", "remote_gate": "gate"}]),
    }
    fidelities = generator.sample([0.95, 0.96, 0.97, 0.98, 0.99], generator.randint(1, 4))
    axes: dict[str, Any] = {"circuit.distance": distances, "link.fidelity": fidelities}
    if kind == "file":
        del keys["circuit"], axes["circuit.distance"]
        axes["circuit"] = [
            stim.Circuit.generated(
                "surface_code:rotated_memory_z",
                distance=distance,
                rounds=generator.randint(3, 20),
                after_clifford_depolarization=noise,
                before_measure_flip_probability=noise,
            )
            for distance in generator.sample([3, 5, 7, 9, 11], len(distances))
        ]
    elif kind == "max_errors":
        keys |= {"shots": 3 * keys["shots"], "max_errors": generator.choice([300, 1000, 3000])}
    elif kind == "estimate":
        keys |= {"shots": 100_000, "estimate": {"precision": generator.choice([1.3, 1.5])}}
    return qpunet.Sweep(name=kind, seed=generator.getrandbits(60), sweep=axes, **keys)


def summarize_errors(label: str, pairs: list[tuple[float | None, float]]) -> str:
    """A missing forecast counts as a miss."""
    if not pairs:
        return f"{label:<28} none"
    ratios = np.array([(predicted or math.inf) / actual for predicted, actual in pairs])
    errors = np.sort(np.maximum(ratios, 1 / ratios))
    median, p90 = (errors[int(fraction * len(errors))] for fraction in (0.5, 0.9))
    return (
        f"{label:<28} {len(pairs):>5} forecasts, {np.mean(errors <= _TARGET_FACTOR):6.1%} within "
        f"{_TARGET_FACTOR}; error: median {median:.2f}, p90 {p90:.2f}, worst {errors[-1]:.1f}; "
        f"median ratio {np.median(ratios):.2f}"
    )


def print_report(rows: list[dict[str, Any]], dry_runs: dict[str, tuple[float, float]]) -> None:
    ends = {row["sweep_id"]: row["time"] for row in rows}
    starts = {r["sweep_id"]: r["time"] for r in rows if r.get("seconds_until_start")}
    groups = defaultdict[str, list[tuple[float | None, float]]](list)
    for row in rows:
        if (actual := ends[row["sweep_id"]] - row["time"]) > 0:
            phase = "over 10 s left" if actual > 10 else "the last 10 s"
            age = "after" if row["time"] > rows[0]["time"] + 60 else "in"
            for label in ("", f", {phase}", f", {age} minute 1", f", {row['name']}"):
                groups[f"finish{label}"].append((row["remaining_seconds"], actual))
        if start_seconds := row.get("seconds_until_start"):
            groups["start"].append((start_seconds, starts[row["sweep_id"]] + 0.5 - row["time"]))
    groups["dry run"] = [(seconds, ends[i] - now) for i, (now, seconds) in dry_runs.items()]
    for label in sorted(groups):
        print(summarize_errors(label, groups[label]))


def run_round(
    admin_client: qpunet.Client,
    clients: list[qpunet.Client],
    generator: random.Random,
    options: argparse.Namespace,
) -> dict[str, Any]:
    """Run new sweeps, print the forecasts' errors, and return the forecasts and the CPU usage."""
    sweeps = [draw_sweep(generator, options.scale) for _ in range(options.sweeps)]
    rows, usage, dry_runs, active_ids, ended_ids = [], [], {}, set(), set()
    started_at = next_submission_at = time.monotonic()
    while (sweeps or active_ids) and time.monotonic() < started_at + options.timeout:
        while sweeps and time.monotonic() >= next_submission_at:
            if options.sequential and active_ids:
                break
            [client] = generator.choices(clients, [1 / (i + 1) for i in range(len(clients))])
            sweep, priority = sweeps.pop(), generator.choice([0, 0, 0, 1, -1])
            next_submission_at += options.interval
            if options.plain:
                active_ids.add(client.submit(sweep))
                continue
            seconds = client.dry_run(sweep, priority=priority)["remaining_seconds"]
            active_ids.add(sweep_id := client.submit(sweep, priority=priority))
            dry_runs[sweep_id] = time.monotonic(), seconds
        used_s = sum(x["cpu_seconds"] for x in admin_client.get_cluster_status()["users"])
        usage.append((time.monotonic(), used_s))
        for summary in admin_client.list_sweeps():
            if (sweep_id := summary["sweep_id"]) in active_ids:
                rows.append(summary | {"time": time.monotonic()})
                if summary["state"] not in ("queued", "running"):
                    active_ids.remove(sweep_id)
                    ended_ids.add(sweep_id)
        time.sleep(1)
    print(f"{time.monotonic() - started_at:.0f} s, {len(ended_ids)} sweeps ended")
    for sweep_id in active_ids:
        admin_client.cancel(sweep_id)
    rows = [row for row in rows if row["sweep_id"] in ended_ids]
    dry_runs = {sweep_id: dry_runs[sweep_id] for sweep_id in ended_ids & dry_runs.keys()}
    periods = np.diff(usage[::20], axis=0)
    print("cores in use, by period:", *(f"{cpu_s / wall_s:.1f}" for wall_s, cpu_s in periods))
    print_report(rows, dry_runs)
    return {"rows": rows, "usage": usage}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--cores", type=int, default=6)
    parser.add_argument("--users", type=int, default=5)
    parser.add_argument("--sweeps", type=int, default=16)
    parser.add_argument("--rounds", type=int, default=1, help="of new sweeps, on one cluster")
    parser.add_argument("--scale", type=float, default=1.0, help="a factor on the shots")
    parser.add_argument("--interval", type=float, default=0.0, help="seconds between submissions")
    parser.add_argument("--timeout", type=float, default=math.inf, help="omits unfinished sweeps")
    parser.add_argument("--sequential", action="store_true", help="one sweep at a time")
    parser.add_argument("--plain", action="store_true", help="no priorities or dry runs")
    parser.add_argument("--output", type=Path, help="a JSON file for all forecasts")
    options = parser.parse_args()
    generator, rounds = random.Random(options.seed), []
    with qpunet.LocalCluster(cores=options.cores) as cluster:
        clients = []
        for index in range(options.users):
            account = cluster.client.request("POST", "/v1/users", json={"name": f"user-{index}"})
            settings = dataclasses.replace(cluster.client.settings, token=account.json()["token"])
            clients.append(qpunet.Client(settings))
        for index in range(options.rounds):
            print(f"seed {options.seed}, round {index + 1}:", end=" ", flush=True)
            rounds.append(run_round(cluster.client, clients, generator, options))
    if options.output:
        options.output.write_text(json.dumps(rounds))


if __name__ == "__main__":
    main()
