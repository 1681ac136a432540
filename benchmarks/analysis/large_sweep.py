"""Times each analysis of a large sweep, in CPU seconds: python -m
benchmarks.analysis.large_sweep"""

import time

import numpy as np

from qpunet import Sweep
from qpunet.analysis.overview import build_overview
from tests.support.results import SURFACE_CODE, build_results

OPERATIONS = {
    "comparison": build_overview,
    "text": str,
    "merge": lambda results: results.merge(results),
    "fit": lambda results: results.fit(),
    "csv": lambda results: results.to_csv(),
    "report": lambda results: results.to_html(),
}


def build_threshold_results(t2_count):
    """Return made-up counts of 300 configurations for each of `t2_count` coherence times."""
    axes = {
        "circuit.generator": [f"surface_code:rotated_memory_{basis}" for basis in "xz"],
        "qpu.t2": range(1, t2_count + 1),
        "plan.remote_gate": ["gate", "state", "auto"],
        "circuit.distance": [3, 5, 7, 9, 11],
        "link.fidelity": np.arange(90, 100) / 100,
    }
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 6}, sweep=axes)
    rates = [
        0.03 * ((1 - configuration.link.fidelity) / 0.07) ** (configuration.circuit.distance / 2)
        for configuration in sweep.configurations
    ]
    error_counts = np.random.default_rng(0).binomial(10_000, rates).tolist()
    return build_results(sweep, [(count,) for count in error_counts])


def main():
    for t2_count in (1, 33):
        results = build_threshold_results(t2_count)
        for name, analyze in OPERATIONS.items():
            seconds = []
            for _ in range(3):
                start = time.process_time()
                analyze(results)
                seconds.append(f"{time.process_time() - start:.2f}")
            print(len(results.configurations), name, *seconds)


if __name__ == "__main__":
    main()
