"""Measures how much a shared timeline correlates the logical errors of two configurations.

Each basis runs several times on one timeline, with T2 changed in its sixth digit so that the faults
are drawn again. That is the worst case, because the runs depend on the waits in the same way.
"""

import argparse
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import pymatching
import stim

from qpunet.simulation.decoding.readout import extract_samples
from qpunet.simulation.engine.local import run_batch
from qpunet.simulation.engine.streams import derive_batch_key
from qpunet.simulation.pipeline.compilation import CompiledConfiguration, compile_configuration
from qpunet.spec.configuration import Configuration
from qpunet.support.arrays import Array, map_arrays

_RUNS_PER_BASIS = 3
_CASES = [
    *((distance, distance, 10.0, False) for distance in (3, 5, 9)),
    *((3, 1, t2, True) for t2 in (0.1, 0.3, 1.0, 10.0)),
    *((3, 3, t2, True) for t2 in (0.3, 1.0, 10.0)),
    *((5, 5, t2, True) for t2 in (1.0, 3.0)),
    (9, 9, 2.0, True),
]
"""Distance, rounds, T2 in seconds, and whether waiting is the only noise. T1 then equals T2."""


def compile_case(
    basis: str, distance: int, rounds: int, t2: float, has_only_waits: bool
) -> CompiledConfiguration:
    circuit = {"generator": f"surface_code:rotated_memory_{basis}", "distance": distance}
    sections: dict[str, Any] = {
        "circuit": circuit | {"rounds": rounds, "noise": 0 if has_only_waits else 0.001},
        "network": {"qpu_count": 2 if distance == 3 else 4},
        "plan": {
            "partition": "graph",
            "remote_gate": "gate",
            "packing": "none",
            "objective": "duration",
        },
        "qpu": {"t2": t2},
    }
    if has_only_waits:
        sections |= {"qpu": {"t1": t2, "t2": t2, "protocol_error": 0}, "link": {"fidelity": 1}}
    return compile_configuration(Configuration.model_validate(sections), None)


def sample_errors(compiled: CompiledConfiguration, shot_count: int) -> Array:
    """Return whether PyMatching mispredicts each shot."""
    with tempfile.TemporaryDirectory() as name:
        compiled.write_programs(Path(name))
        records = run_batch(Path(name), derive_batch_key(compiled.stream_key, 0), shot_count)[0]
        readout = map_arrays(Path(name, "readout.bin"))
    reference = compiled.get_reference_sample()
    detectors = extract_samples(readout, records, shot_count, "detectors", reference)
    observables = extract_samples(readout, records, shot_count, "observables", reference)
    model = stim.Circuit(compiled.export(should_order_faults=False)).detector_error_model(
        decompose_errors=True, approximate_disjoint_errors=True
    )
    predictions = pymatching.Matching(model).decode_batch(detectors, bit_packed_shots=True)
    return np.asarray(predictions[:, 0] != observables[:, 0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shots", type=int, default=250_000)
    shot_count, count = parser.parse_args().shots, _RUNS_PER_BASIS
    print("distance, rounds, T2, only waits: X rate, Z rate; correlation X-X, Z-Z, X-Z")
    for distance, rounds, t2, has_only_waits in _CASES:
        runs = [
            compile_case(basis, distance, rounds, t2 * (1 + 1e-5 * index), has_only_waits)
            for basis in "xz"
            for index in range(count)
        ]
        assert len({run.timeline_digest for run in runs}) == 1
        assert len({run.stream_key for run in runs}) == len(runs)
        errors = np.array([sample_errors(run, shot_count) for run in runs])
        matrix, pairs = np.corrcoef(errors), np.triu_indices(count, 1)
        blocks = (matrix[pairs], matrix[count:, count:][pairs], matrix[:count, count:])
        print(
            f"{distance}, {rounds}, {t2:g} s, {has_only_waits}: {errors[:count].mean():.2g}, "
            f"{errors[count:].mean():.2g};",
            ", ".join(f"{block.mean():.4f}" for block in blocks),
            flush=True,
        )


if __name__ == "__main__":
    main()
