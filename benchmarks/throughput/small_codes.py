"""Surface codes of distance 3 to 11 on a cluster, beside sinter + PyMatching.

python -m benchmarks.throughput.small_codes --sinter-seconds 10
"""

import argparse
import math

from benchmarks.support.comparison import add_comparison_options, compare_with_sinter
from qpunet import Sweep

_QUBITS_PER_QPU = 45


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shots", type=int, default=100_000_000, help="shots per distance")
    parser.add_argument("--distances", nargs="+", type=int, default=[3, 5, 7, 9, 11])
    add_comparison_options(parser)
    options = parser.parse_args()

    qpu_counts = {
        distance: max(math.ceil((2 * distance**2 - 1) / _QUBITS_PER_QPU), 2)
        for distance in options.distances
    }
    cases = [
        {
            "circuit": {
                "generator": "surface_code:rotated_memory_x",
                "distance": distance,
                "rounds": distance,
                "noise": 0.001,
            },
            "network.qpu_count": qpu_count,
        }
        for distance, qpu_count in qpu_counts.items()
    ]
    sweep = Sweep(
        name="small-codes", shots=options.shots, qpu={"t2": "60 s"}, sweep={"case": cases}
    )
    labels = [f"d={distance} {qpu_count} QPUs" for distance, qpu_count in qpu_counts.items()]
    compare_with_sinter(sweep, labels, options)


if __name__ == "__main__":
    main()
