"""The generators' uncut rates around published thresholds, and alternation's timelike errors.

python -m benchmarks.analysis.generators thresholds
python -m benchmarks.analysis.generators timelike
"""

import argparse
import itertools
import re

import stim

from benchmarks.support.comparison import connect_client
from qpunet import Client, Sweep
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.noise_model import NoiseProbabilities, add_channels

_CASES = [
    ("toric_code:memory", (5, 9), "uniform", (0.005, 0.006, 0.007, 0.008), 20_000),
    ("color_code:memory", (5, 7), "uniform", (0.002, 0.003, 0.004, 0.005), 10_000),
    ("bicycle_code:memory", (12,), "uniform", (0.005, 0.006, 0.007), 200),
    ("honeycomb_code:memory", (4, 8), "standard", (0.006, 0.008, 0.01, 0.012), 20_000),
    ("surface_code:rotated_memory", (5, 9), "si1000", (0.003, 0.004, 0.005, 0.006), 20_000),
]
"""The experiment, distances, noise model, strengths and shots."""


def _generate_memory(generator: str, distance: int, model: str, p: float) -> str:
    """The papers' uniform model is the standard one with idle noise of the same strength."""
    if model != "uniform":
        return generate_circuit_text(generator, distance, distance, p, model)
    text = generate_circuit_text(generator, distance, distance, 0)
    return add_channels(text, NoiseProbabilities(p, p, p, p, idle=p))


def measure_thresholds(client: Client) -> None:
    for experiment, distances, model, strengths, shots in _CASES:
        for distance in distances:
            circuits = [
                stim.Circuit(_generate_memory(f"{experiment}_{basis}", distance, model, p))
                for p, basis in itertools.product(strengths, "xz")
            ]
            sweep = Sweep(
                shots=shots,
                rounds=distance,
                network={"qpu_count": 1, "data_qubits": 1000},
                qpu={"t2": "inf"},
                sweep={"circuit": circuits},
            )
            rates = client.run(sweep).to_dataframe()["logical_error_rate_per_round"].to_numpy()
            sums = (
                f"{p}: {r:.2e}" for p, r in zip(strengths, rates[::2] + rates[1::2], strict=True)
            )
            print(f"{experiment}, {model}, d = {distance}, X + Z per round:", *sums, flush=True)


def _find_timelike_distance(text: str) -> int:
    """Return the fewest faults that flip the result of the merge."""
    circuit = stim.Circuit(re.sub(r"OBSERVABLE_INCLUDE\([01]\).*", "", text))
    model = circuit.detector_error_model(approximate_disjoint_errors=True)
    return len(model.shortest_graphlike_error())


def measure_timelike_errors(client: Client) -> None:
    sweep = Sweep(
        circuit={"generator": "surface_code:lattice_surgery_x", "distance": 7, "noise": 0.002},
        shots=400_000,
        qpu={"t2": "60 s"},
        sweep={
            "network": [{"qpu_count": 1, "data_qubits": 300}, {"qpu_count": 5}, {"qpu_count": 6}],
            "circuit.rounds": [3, 4, 5, 7],
            "circuit.alternate_rounds": [False, True],
        },
    )
    for index, result in enumerate(client.run(sweep).configurations):
        keys = ("network.qpu_count", "circuit.rounds", "circuit.alternate_rounds")
        print(
            *(f"{key} = {result['parameters'][key]}," for key in keys),
            f"timelike distance {_find_timelike_distance(sweep.export(index))},",
            f"errors of X, X and the merge {result['observable_errors']}",
            flush=True,
        )


def main() -> None:
    measurements = {"thresholds": measure_thresholds, "timelike": measure_timelike_errors}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=measurements)
    parser.add_argument("--cores", type=int)
    options = parser.parse_args()
    with connect_client(None, cores=options.cores) as client:
        measurements[options.name](client)


if __name__ == "__main__":
    main()
