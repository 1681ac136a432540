"""The coverage of `solve` on cases with a closed form, and its cost at distance 11.

python -m benchmarks.analysis.solve coverage --seed 1 --count 60
python -m benchmarks.analysis.solve cost
"""

import argparse
import math
import random
import time
from concurrent.futures import ThreadPoolExecutor

import stim
from scipy.stats import binom

from benchmarks.support.comparison import connect_client
from qpunet import Client, Sweep

_FLIP_PROBABILITIES = {
    "link.fidelity": (lambda fidelity: 2 * (1 - fidelity) / 3, (0.6, 0.9999), (0.9, 0.995)),
    "qpu.t2": (lambda t2: -math.expm1(-0.1 / t2) / 2, (0.2, 500.0), (1, 20)),
    "circuit.noise": (lambda p: 2 * p * (1 - p), (1e-5, 0.2), (0.002, 0.03)),
}
"""By key: a qubit's flip probability, the range to search, and the range of the answers."""


def build_known_case(key: str, size: int, expected: float, seed: int) -> tuple[Sweep, dict]:
    """Return a majority vote of `size` qubits, and the question whose answer is `expected`."""
    qubits = " ".join(map(str, range(size)))
    text = {
        "link.fidelity": "".join(f"CX {size + i} {i}\n" for i in range(size)) + "M",
        "qpu.t2": f"RX {qubits}\nI[delay=100ms] {qubits}\nMX",
        "circuit.noise": f"R {qubits}\nM",
    }[key] + f" {qubits}\nOBSERVABLE_INCLUDE(0) rec[-1]\n"
    text += "".join(f"DETECTOR rec[-{i}] rec[-{i + 1}]\n" for i in range(1, size))
    sweep = Sweep(
        circuit=stim.Circuit(text),
        rounds=1,
        seed=seed,
        network={"qpu_count": 2},
        plan={"partition": [0] * size + [1] * size, "remote_gate": "gate"},
        link={"memory_t2": math.inf},
        qpu={"t2": math.inf, "protocol_error": 0},
    )
    compute_probability, ends, _ = _FLIP_PROBABILITIES[key]
    target = binom.sf(size // 2, size, compute_probability(expected))
    return sweep, {"vary": (key, *ends), "target": float(target)}


def measure_coverage(client: Client, seed: int, count: int) -> None:
    def check_case(index: int) -> bool:
        rng = random.Random(f"{seed} {index}")
        key, size = rng.choice(list(_FLIP_PROBABILITIES)), rng.choice([3, 5, 7, 9, 11])
        expected = rng.uniform(*_FLIP_PROBABILITIES[key][2])
        sweep, question = build_known_case(key, size, expected, rng.randrange(1 << 31))
        (solution,) = client.solve(sweep, **question)["solutions"]
        low, high = solution["confidence_interval"] or (1, 0)
        print(f"{key} at {question['target']:.1e}: {expected:.5g} in {low}..{high}", flush=True)
        return low <= expected <= high

    with ThreadPoolExecutor(6) as executor:
        print(f"{sum(executor.map(check_case, range(count)))} of {count} intervals cover")


def measure_cost(client: Client, seed: int) -> None:
    sweep = Sweep(
        circuit={"distance": 11, "noise": 0.0002},
        seed=seed,
        network={"qpu_count": 6},
        qpu={"t2": "200 s", "protocol_error": 0.0002},
        sweep={"circuit.generator": [f"surface_code:rotated_memory_{basis}" for basis in "xz"]},
    )
    start = time.monotonic()
    solutions = client.solve(sweep, vary=("link.fidelity", 0.9, 0.9999), target=1e-9)
    print(solutions, *solutions["solutions"][0]["points"], sep="\n")
    cpu_seconds = sum(user["cpu_seconds"] for user in client.get_cluster_status()["users"])
    print(f"{time.monotonic() - start:.0f} s, {cpu_seconds:.0f} core-seconds charged")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=["coverage", "cost"])
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=60)
    parser.add_argument("--cores", type=int)
    options = parser.parse_args()
    with connect_client(None, cores=options.cores) as client:
        if options.name == "coverage":
            measure_coverage(client, options.seed, options.count)
        else:
            measure_cost(client, options.seed)


if __name__ == "__main__":
    main()
