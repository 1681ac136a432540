"""Fits the walk sum's weights and its conversion to a rate, on sampled plans of surface codes.

    python -m experiments.prediction_calibration [NETWORK_COUNT]

See journal/prediction.md.
"""

import itertools
import random
import sys
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pymatching
import stim

import qpunet
from qpunet.simulation.error_model.decomposition import split_hyperedges
from qpunet.simulation.error_model.detector_model import build_error_model
from qpunet.simulation.error_model.graphs import list_edge_ends
from qpunet.simulation.estimation.prediction import DetectorGraph
from qpunet.simulation.pipeline.compilation import compile_configuration

PLANS = [
    {"partition": "graph", "remote_gate": "gate", "packing": "none"},
    {"partition": "hypergraph", "remote_gate": "gate", "packing": "full"},
    {"partition": "hypergraph", "remote_gate": "gate", "packing": "none"},
    {"partition": "graph", "remote_gate": "state", "effort": 0.1},
]


def sample_rate(text):
    circuit = stim.Circuit(text)
    model = circuit.detector_error_model(decompose_errors=True, approximate_disjoint_errors=True)
    matching, sampler = pymatching.Matching(model), circuit.compile_detector_sampler(seed=1)
    error_count = shot_count = 0
    while error_count < 150 and shot_count * circuit.num_detectors < 2e8:
        detectors, observables = sampler.sample(1024, separate_observables=True)
        error_count += (matching.decode_batch(detectors) != observables).sum()
        shot_count += 1024
    return error_count / shot_count if error_count >= 8 else 0


def measure_network(seed):
    rng, rows = random.Random(seed), []
    distance = rng.choice([3, 5, 7, 9, 11, 13, 17, 21])
    circuit = {"generator": f"surface_code:rotated_memory_{rng.choice('xz')}", "distance": distance}
    settings = {
        "circuit": circuit | {"noise": rng.choice([0.0003, 0.001, 0.002])},
        "network": {"qpu_count": max(2, -(-2 * distance**2 // rng.choice([25, 35, 45])))},
        "link": {"fidelity": rng.choice([0.9, 0.93, 0.95, 0.97, 0.99])},
        "qpu": {"t2": rng.choice([10, 20, 60])},
    }
    for plan in PLANS:
        configuration = qpunet.Sweep(settings | {"plan": plan}).configurations[0]
        compiled = compile_configuration(configuration, None)
        distributed = compiled.plan.evaluation.distributed.circuit
        model = split_hyperedges(build_error_model(distributed, should_decompose=True))
        ends = list_edge_ends(model.list_detectors())
        walks = DetectorGraph(ends, model.pack_observables(), {0: distance}).classes[0]
        if 0 < (rate := sample_rate(compiled.export())) < 0.3:
            rows.append((seed, distance, rate, walks, model.probabilities))
    return rows


def main():
    with ProcessPoolExecutor(3) as pool:
        networks = pool.map(measure_network, range(int(sys.argv[1]) if sys.argv[1:] else 40))
        seeds, distances, rates, classes, probabilities = zip(
            *itertools.chain(*networks), strict=True
        )
    rates = np.array(rates)
    better, worse = np.nonzero(np.equal.outer(seeds, seeds) & np.less.outer(1.3 * rates, rates))
    observed = np.log(rates / (1 - 2 * rates))
    for exponent, weight in itertools.product((0.5, 19 / 32, 0.75), (0.08, 0.09, 0.1, 0.11)):
        sums = [
            walks.sum_walks(weight * (100 * p * (1 - p)) ** exponent)
            for walks, p in zip(classes, probabilities, strict=True)
        ]
        features = np.column_stack([np.log(sums), distances, np.ones(len(sums))])
        coefficients = np.linalg.lstsq(features, observed)[0]
        fitted = features @ coefficients
        print(
            f"exponent {exponent:.3f}, weight {weight} at p = 0.01: fit {coefficients.round(2)}, "
            f"residual {np.std(observed - fitted):.2f}, "
            f"ordered {(fitted[better] < fitted[worse]).sum()} of {len(better)}"
        )


if __name__ == "__main__":
    main()
