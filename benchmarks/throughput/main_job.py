"""The main-job benchmark: 18 reference configurations on a cluster, beside sinter + PyMatching.

A full run of sinter takes hours. To extrapolate it from a short run instead:

    python -m benchmarks.throughput.main_job --sinter-seconds 20 --sinter-file sinter.json
"""

import argparse
import itertools
from typing import Any

from benchmarks.support.comparison import add_comparison_options, compare_with_sinter
from qpunet import Sweep

REFERENCE_DISTANCE, REFERENCE_ROUNDS = 31, 54
BASES = ("x", "z")
NETWORKS = ((40, 0.99), (52, 0.97), (64, 0.95))
PLANS = {
    "baseline": {"partition": "graph", "remote_gate": "gate", "packing": "none"},
    "state": {"remote_gate": "state"},
    "auto": {},
}


def build_case(basis: str, network: tuple[int, float], plan: str, distance: int) -> dict[str, Any]:
    """Return one configuration's keys. Rounds and QPUs shrink with `distance`."""
    scale = distance / REFERENCE_DISTANCE
    return {
        "circuit": {
            "generator": f"surface_code:rotated_memory_{basis}",
            "distance": distance,
            "rounds": round(REFERENCE_ROUNDS * scale),
            "noise": 0.001,
        },
        "network.qpu_count": max(-int(-network[0] * scale**2 // 1), 2),
        "link.fidelity": network[1],
        "qpu.t2": "60 s",
        **{f"plan.{key}": value for key, value in PLANS[plan].items()},
    }


def build_sweep(cases: list[dict[str, Any]], shots: int, **settings: Any) -> Sweep:
    return Sweep(name="main-job", shots=shots, sweep={"case": cases}, **settings)


def list_cases() -> list[dict[str, Any]]:
    """Return the keys of all 18 configurations."""
    points = itertools.product(BASES, NETWORKS, PLANS)
    return [build_case(*point, REFERENCE_DISTANCE) for point in points]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--shots", type=int, default=1_000_000, help="shots per configuration")
    add("--distance", type=int, default=REFERENCE_DISTANCE)
    add("--bases", nargs="+", choices=BASES, default=BASES)
    qpu_counts = [qpu_count for qpu_count, _ in NETWORKS]
    add("--qpu-counts", nargs="+", type=int, choices=qpu_counts, default=qpu_counts)
    add("--plans", nargs="+", choices=PLANS, default=list(PLANS))
    add("--decoder", default="auto")
    add("--seed", type=int, default=0, help="of the first configuration; each has its own")
    add_comparison_options(parser)
    options = parser.parse_args()

    networks = [network for network in NETWORKS if network[0] in options.qpu_counts]
    points = list(itertools.product(options.bases, networks, options.plans))
    # With equal seeds, configurations that compile to the same programs would share their shots.
    cases = [
        build_case(*point, options.distance) | {"seed": seed}
        for seed, point in enumerate(points, options.seed)
    ]
    labels = [
        f"d={options.distance} {basis} {case['network.qpu_count']} QPUs F={network[1]} {plan}"
        for (basis, network, plan), case in zip(points, cases, strict=True)
    ]
    sweep = build_sweep(cases, options.shots, decoder=options.decoder)
    compare_with_sinter(sweep, labels, options)


if __name__ == "__main__":
    main()
