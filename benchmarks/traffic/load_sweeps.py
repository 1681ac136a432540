"""Sweeps of fresh circuits, with the reference sweep's axes and proportions."""

import itertools
import random

from qpunet import Sweep

_REFERENCE_DISTANCE, _REFERENCE_ROUNDS = 31, 54
_QUBITS_PER_QPU = 40
_REFERENCE_AXES = {
    "circuit.generator": ["surface_code:rotated_memory_x", "surface_code:rotated_memory_z"],
    "network.qpu_count": [40, 46, 52, 58, 64],
    "link.fidelity": [0.95, 0.96, 0.97, 0.98, 0.99],
    "plan.partition": ["graph", "auto"],
    "plan.remote_gate": ["gate", "state", "auto"],
}


def _scale_qpu_count(reference_count: int, distance: int) -> int:
    return max(-(-reference_count * distance**2 // _REFERENCE_DISTANCE**2), 2)


def _build_sweep(
    name: str, distance: int, shots: int, cases: list[dict], generator: random.Random
) -> Sweep:
    circuit = {
        "generator": generator.choice(_REFERENCE_AXES["circuit.generator"]),
        "distance": distance,
        "rounds": round(distance * _REFERENCE_ROUNDS / _REFERENCE_DISTANCE),
        "noise": generator.uniform(0.0009, 0.0011),
    }
    return Sweep(name=name, circuit=circuit, shots=shots, qpu={"t2": "60 s"}, sweep={"case": cases})


def create_sweep(
    distance: int,
    shots: int,
    configuration_count: int = 1,
    name: str = "",
    seed: object = None,
    overrides: dict | None = None,
) -> Sweep:
    """Return a sweep with the default plan options, which take longest to compile."""
    fidelities = _REFERENCE_AXES["link.fidelity"]
    qpu_count = max(2 * distance**2 // _QUBITS_PER_QPU, 2)
    cases = [
        {
            "network.qpu_count": qpu_count + index // len(fidelities) % 5,
            "link.fidelity": fidelities[index % len(fidelities)],
            "seed": index,
            **(overrides or {}),
        }
        for index in range(configuration_count)
    ]
    return _build_sweep(name or "sweep", distance, shots, cases, random.Random(seed))


def create_reference_sweep(
    distance: int, shots: int, configuration_count: int, name: str, overrides: dict | None = None
) -> Sweep:
    """Return some of the reference sweep's configurations. `name` seeds their order and noise."""
    generator = random.Random(name)
    products = list(itertools.product(*_REFERENCE_AXES.values()))
    cases = [
        dict(zip(_REFERENCE_AXES, values, strict=True)) | (overrides or {})
        for values in generator.sample(products, configuration_count)
    ]
    for case in cases:
        case["network.qpu_count"] = _scale_qpu_count(case["network.qpu_count"], distance)
    return _build_sweep(name, distance, shots, cases, generator)
