"""Random codes on networks with one hardware effect, at rates that sampling resolves."""

import argparse
import itertools
import random
from collections.abc import Callable, Iterator

from benchmarks.planning.planner_cases import NAMED_OPTIONS
from benchmarks.planning.planner_circuits import generate_seam_memory
from benchmarks.planning.planner_rates import Case, Sections
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit

_MIN_ERROR_COUNT = 200
_CODES = (
    ("surface_code:rotated_memory", (5, 7, 9)),
    ("surface_code:unrotated_memory", (4, 5, 6)),
    ("surface_code:rotated_memory", (5, 7, 9)),
    ("toric_code:memory", (4, 5)),
    ("surface_code:lattice_surgery", (3, 5)),
)


def _draw_switch(rng: random.Random, qpus: range) -> Sections:
    time = rng.choice(["0 ms", "2 ms", "20 ms"])
    return {"qpus": list(qpus), "analyzer_count": rng.randint(1, 3), "reconfiguration_time": time}


def _draw_racks(rng: random.Random, count: int) -> Sections:
    racks = [_draw_switch(rng, qpus) for qpus in (range(count // 2), range(count // 2, count))]
    values = {"success_probability": rng.choice([0.01, 0.05]), "fidelity": rng.choice([0.93, 0.97])}
    return {"network": {"switch": [*racks, _draw_switch(rng, range(count)) | values]}}


_EFFECTS: dict[str, Callable[[random.Random, int], Sections]] = {
    "switch": lambda rng, count: {"network": {"switch": [_draw_switch(rng, range(count))]}},
    "racks": _draw_racks,
    "dephasing": lambda rng, _: {"qpu": {"attempt_dephasing": rng.choice([1e-5, 3e-5, 6e-5])}},
    "erasure": lambda rng, _: {"link": {"erasure_probability": rng.choice([0.05, 0.1, 0.2])}},
    "deadline": lambda rng, _: {"link": {"deadline": rng.choice(["30 ms", "45 ms", "60 ms"])}},
    "failure": lambda rng, _: {"qpu": {"failure_rate": rng.choice([0.01, 0.03, 0.1])}},
    "raw pairs": lambda *_: {},
}


def list_hardware_cases(options: argparse.Namespace) -> Iterator[Case]:
    """Yield `case_count` cases, in which the effects take turns."""
    for index, effect in zip(range(options.case_count), itertools.cycle(_EFFECTS)):
        rng = random.Random(f"hardware {options.seed} {index}")
        name, distances = _CODES[0] if effect == "raw pairs" else rng.choice(_CODES)
        values = rng.choice(distances), rng.randint(3, 6), rng.choice([0.001, 0.002])
        if effect == "raw pairs":
            texts = [generate_seam_memory(basis, *values) for basis in "xz"]
        else:
            texts = [generate_circuit_text(f"{name}_{basis}", *values) for basis in "xz"]
        qubit_count = parse_circuit(texts[0]).qubit_count
        count = max(qubit_count // 40 + rng.randint(2, 4), 4 * (effect == "racks"))
        slot_count = -(-qubit_count // count) + rng.choice([2, 8, 30])
        sections = {
            "network": {"qpu_count": count, "data_qubits": slot_count},
            "link": {"fidelity": rng.choice([0.96, 0.98, 0.99])},
            "qpu": {"t2": rng.choice([30, 100])},
        }
        for section, table in _EFFECTS[effect](rng, count).items():
            sections[section] |= table
        name = f"{effect}: {name.rpartition(':')[2]} of {qubit_count} on {count} x {slot_count}"
        yield Case(
            name, texts, sections, NAMED_OPTIONS, seeks_best=True, min_error_count=_MIN_ERROR_COUNT
        )
