"""Compares the dry runs of a new local cluster with the CPU time and duration of short sweeps.

`--seed` draws the sweeps from every generator and decoder, as files too, with failures and erasure.
All dry runs are made before the first sweep runs, and again just before each sweep's own turn.

    python -m benchmarks.traffic.dry_runs --seed 1
"""

import argparse
import random
import time
from collections import defaultdict
from typing import Any

import stim

import qpunet
from benchmarks.traffic.forecasts import summarize_errors
from qpunet.simulation.circuit.generators import generate_circuit_text

_GRAPHLIKE_DISTANCES = {
    "surface_code:rotated_memory_z": (3, 5, 7, 9, 13),
    "surface_code:unrotated_memory_x": (3, 5, 7),
    "surface_code:lattice_surgery_x": (3, 5),
    "toric_code:memory_x": (4, 6),
    "honeycomb_code:memory_z": (4, 6),
    "repetition_code:memory": (9, 25),
}
_HYPERGRAPH_DISTANCES = {
    "surface_code:transversal_cnot_z": (3, 5),
    "color_code:memory_x": (3, 5, 7),
    "color_code:memory_xyz": (5,),
    "bicycle_code:memory_x": (6,),
}
_LIBRARIES = ("bposd", "bplsd", "relay-bp", "tesseract")
_TIMEOUT_S = 90


def draw_sweep(generator: random.Random) -> qpunet.Sweep:
    is_graphlike = generator.random() < 0.5
    distances = _GRAPHLIKE_DISTANCES if is_graphlike else _HYPERGRAPH_DISTANCES
    name = generator.choice(list(distances))
    distance, noise = generator.choice(distances[name]), generator.uniform(0.0003, 0.003)
    matchers = ["pymatching", "pymatching-correlated", "none"] if is_graphlike else []
    decoder = generator.choice(["auto"] * 8 + [*matchers, *_LIBRARIES])
    shot_count = 300 if decoder in _LIBRARIES else 500_000 if is_graphlike else 30_000
    circuit: Any = {"generator": name, "distance": distance, "noise": noise}
    if is_file := generator.random() < 0.3:
        circuit = stim.Circuit(generate_circuit_text(name, distance, distance, noise))
    erasure = generator.choices(["none", "pairs", "QPUs"], (4, 1, 2))[0]
    return qpunet.Sweep(
        name=f"{name} {distance}{' as a file' * is_file}, {decoder}, erasure: {erasure}",
        circuit=circuit,
        decoder=decoder,
        shots=int(shot_count * 10 ** generator.uniform(-1, 0.5)),
        network={"qpu_count": generator.choice([2, 3, 4, 6]), "data_qubits": 400},
        link={"erasure_probability": 0.01 * (erasure == "pairs")},
        qpu={"failure_rate": generator.uniform(0.001, 0.05) * (erasure == "QPUs")},
        plan=generator.choice([{}, {}, {"partition": "graph"}, {"objective": "ebits"}]),
        sweep={"link.fidelity": generator.sample([0.96, 0.98, 0.995], generator.randint(1, 2))},
    )


def run_sweep(client: qpunet.Client, sweep: qpunet.Sweep) -> dict[str, float] | None:
    """Return the measured values of a dry run's keys, or None if the sweep is refused or fails."""

    def get_cpu_seconds() -> float:
        return sum(user["cpu_seconds"] for user in client.get_cluster_status()["users"])

    cpu_seconds, started_at = get_cpu_seconds(), time.monotonic()
    sweep_id = client.submit(sweep)
    while (progress := client.get_progress(sweep_id))["state"] in ("queued", "running"):
        if time.monotonic() > started_at + _TIMEOUT_S and progress["committed_shots"]:
            print(f"{sweep.name}: extrapolated from {progress['committed_shots']} shots")
            client.cancel(sweep_id)
            break
        time.sleep(0.2)
    if progress["state"] not in ("completed", "running"):
        return None
    duration_s = time.monotonic() - started_at
    time.sleep(1.5)  # The status is cached.
    factor = progress["requested_shots"] / progress["committed_shots"]
    cpu_seconds = get_cpu_seconds() - cpu_seconds
    return {"cpu_seconds": factor * cpu_seconds, "remaining_seconds": factor * duration_s}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--sweeps", type=int, default=24)
    parser.add_argument("--cores", type=int, default=3)
    options = parser.parse_args()
    generator = random.Random(options.seed)
    sweeps = [draw_sweep(generator) for _ in range(options.sweeps)]
    groups = defaultdict[str, list[tuple[float | None, float]]](list)
    with qpunet.LocalCluster(cores=options.cores) as cluster:
        client = cluster.client
        while client.dry_run(sweeps[0])["remaining_seconds"] is None:
            time.sleep(1)
        for sweep, first in [(sweep, client.dry_run(sweep)) for sweep in sweeps]:
            latest = client.dry_run(sweep)
            for key, actual in (run_sweep(client, sweep) or {}).items():
                print(f"{sweep.name}: {key} {actual:.1f} ({first[key]:.1f}, {latest[key]:.1f})")
                groups[f"{key}, new cluster"].append((first[key], actual))
                groups[f"{key}, in turn"].append((latest[key], actual))
    for label in sorted(groups):
        print(summarize_errors(label, groups[label]))


if __name__ == "__main__":
    main()
