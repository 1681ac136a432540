"""Times sweeps of the reference circuit on fresh local clusters, planning included.

    python -m benchmarks.throughput.sweeps fifth fidelities seeds single

It uses only the public client, so an earlier release's Python can run this file too.
"""

import argparse
import time

from qpunet import LocalCluster, Sweep

_BASES = {"circuit.generator": [f"surface_code:rotated_memory_{basis}" for basis in "xz"]}
_FIDELITIES = [0.95, 0.96, 0.97, 0.98, 0.99]
_PROBABILITIES = [0.02, 0.03, 0.04, 0.05, 0.07, 0.1, 0.15, 0.2]
_PLANS = {"plan.partition": ["graph", "auto"], "plan.remote_gate": ["gate", "state", "auto"]}
_SEEDED_CASES = [
    {"circuit.generator": generator, "link.fidelity": fidelity, "seed": 10 * i + j}
    for i, generator in enumerate(_BASES["circuit.generator"])
    for j, fidelity in enumerate(_FIDELITIES)
]
WORKLOADS = {
    "fifth": (1_000_000, _BASES | {"link.fidelity": _FIDELITIES} | _PLANS),
    "fidelities": (1_000_000, _BASES | {"link.fidelity": _FIDELITIES}),
    "probabilities": (1_000_000, _BASES | {"link.success_probability": _PROBABILITIES}),
    "seeds": (1_000_000, {"case": _SEEDED_CASES}),
    "single": (262_144, {"case": _SEEDED_CASES[2:3]}),
}
"""By name: the shots and the swept keys."""


def build_sweep(name: str, qpu_count: int, max_shots: int, distance: int = 31) -> Sweep:
    shots, axes = WORKLOADS[name]
    return Sweep(
        circuit={"distance": distance, "rounds": round(distance * 54 / 31), "noise": 0.001},
        shots=min(shots, max_shots),
        network={"qpu_count": qpu_count},
        qpu={"t2": "60 s"},
        sweep=axes,
    )


def time_sweep(name: str, sweep: Sweep) -> None:
    with LocalCluster() as cluster:
        start_s = time.monotonic()
        sweep_id = cluster.client.submit(sweep)
        progresses = cluster.client.watch_progress(sweep_id)
        times_s = [time.monotonic() - start_s for p in progresses if p["committed_shots"]]
        results = cluster.client.get_results(sweep_id).configurations
    assert all(result["committed_shots"] == result["requested_shots"] for result in results)
    shot_count = sum(result["committed_shots"] for result in results)
    costs_us = [
        sum(result["costs"].get(f"{role}_cpu_ns", 0) for result in results) / shot_count / 1e3
        for role in ("link", "qpu", "decoder")
    ]
    print(
        f"{name}: {times_s[-1]:.1f} s, first result {times_s[0]:.1f} s,",
        "links {:.0f}, QPUs {:.0f}, decoders {:.0f} us,".format(*costs_us),
        f"{sum(costs_us) * shot_count / 1e6 / times_s[-1]:.1f} cores on shots,",
        f"{sum(result['errors'] for result in results)} errors",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="+", choices=WORKLOADS)
    parser.add_argument("--distance", type=int, default=31)
    parser.add_argument("--qpu-count", type=int, default=52)
    parser.add_argument("--max-shots", type=int, default=1_000_000)
    options = parser.parse_args()
    for name in options.names:
        sweep = build_sweep(name, options.qpu_count, options.max_shots, options.distance)
        time_sweep(name, sweep)


if __name__ == "__main__":
    main()
