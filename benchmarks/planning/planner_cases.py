"""The cases of each of the planner's benchmarks."""

import argparse
import functools
import itertools
import math
import random
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import get_args

from benchmarks.planning import planner_circuits as circuits
from benchmarks.planning.planner_rates import DEFAULT, HIGH_EFFORT, OWN_PARTITION, Case, Sections
from qpunet.simulation.circuit.alternation import alternate_rounds
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.planner.generators import PARTITIONS
from qpunet.spec.configuration import TopologyName

BASELINE, STATIC = "graph/gate/none", "static"
FAMILIES = (
    "surface",
    "toric",
    "colour",
    "floquet",
    "bicycle",
    "surgery",
    "MPP surgery",
    "transversal",
)
FIDELITIES = (0.95, 0.96, 0.97, 0.98, 0.99)

_RESTRICTIONS = [
    *itertools.product(("graph", "hypergraph"), ["gate"], ("none", "full")),
    *itertools.product(("graph", "hypergraph", "auto"), ("gate", "state", "auto"), ["auto"]),
    *itertools.product(["auto"], ["auto"], ("none", "full")),
    ("contiguous", "auto", "auto"),
]
_OPTIONS = {
    "/".join(values): {
        "plan": dict(zip(("partition", "remote_gate", "packing"), values, strict=True))
    }
    for values in _RESTRICTIONS
    if set(values) != {"auto"}
}
NAMED_OPTIONS = {DEFAULT: {}} | {
    f"{partition}/{remote_gate}": {"plan": {"partition": partition, "remote_gate": remote_gate}}
    for partition, remote_gate in itertools.product(
        ("auto", *PARTITIONS), ("auto", "gate", "state")
    )
    if {partition, remote_gate} != {"auto"}
}
_WITH_BASELINE = {DEFAULT: {}, BASELINE: _OPTIONS[BASELINE]}


def _build_sections(qpu_count: int, fidelity: float, t2: float, **network: object) -> Sections:
    network["qpu_count"] = qpu_count
    return {"network": network, "link": {"fidelity": fidelity}, "qpu": {"t2": t2}}


def _list_memories(distance: int = 31, rounds: int = 54) -> list[str]:
    return [circuits.generate_memory(distance, rounds, basis) for basis in "xz"]


def _draw_generator(family: str, rng: random.Random) -> Callable[..., str]:
    """Return a function from the keyword `basis` to a circuit of `family`."""
    noise, rounds = rng.choice([0.0003, 0.001, 0.002]), rng.randint(2, 10)
    if family == "MPP surgery":
        distance = rng.choice([3, 5, 7])
        return functools.partial(
            circuits.generate_lattice_surgery, distance, rounds // 3 + 2, noise=noise
        )
    name, *values = {
        "surface": rng.choice(
            [
                ("surface_code:rotated_memory", rng.randint(4, 11), rounds, noise),
                ("surface_code:unrotated_memory", rng.randint(3, 8), rounds, noise),
            ]
        ),
        "toric": ("toric_code:memory", rng.randint(3, 7), rounds, noise),
        "colour": ("color_code:memory", rng.choice([3, 5]), rounds // 5 + 2, noise / 2),
        "floquet": ("honeycomb_code:memory", rng.randint(3, 5), rounds // 4 + 1, noise),
        "bicycle": ("bicycle_code:memory", 6, rounds // 5 + 2, noise / 2),
        "surgery": ("surface_code:lattice_surgery", rng.choice([3, 5]), rounds // 3 + 2, noise),
        "transversal": ("surface_code:transversal_cnot", rng.randint(3, 5), rounds // 4 + 1, noise),
    }[family]
    return lambda basis: generate_circuit_text(f"{name}_{basis.lower()}", *values)


def _draw_cases(options: argparse.Namespace, variants: dict[str, Sections]) -> Iterator[Case]:
    """Yield random circuits on random networks. Families and topologies take turns."""
    topologies = get_args(TopologyName)
    for index in range(options.case_count):
        rng = random.Random(f"{options.seed} {index}")
        cycle, family_index = divmod(index, len(FAMILIES))
        family, topology = FAMILIES[family_index], topologies[(index + cycle) % len(topologies)]
        generate = _draw_generator(family, rng)
        texts = [generate(basis=basis) for basis in "XZ"]
        qubit_count = parse_circuit(texts[0]).qubit_count
        qpu_count, comm_qubits = qubit_count // 45 + rng.randint(2, 4), rng.randint(2, 6)
        infidelity, t2 = rng.choice([0.01, 0.02, 0.03, 0.05]), rng.choice([10, 30, 100])
        if family == "bicycle":  # A third of its gates are remote: every shot would fail.
            infidelity, t2 = infidelity / 5, t2 * 10
        name = f"{family} of {qubit_count}, {topology} of {qpu_count}, {comm_qubits} comm"
        sections = _build_sections(
            qpu_count, 1 - infidelity, t2, topology=topology, comm_qubits=comm_qubits
        )
        yield Case(f"{name}, F={1 - infidelity:g}, T2={t2}", texts, sections, variants)


def list_random_cases(options: argparse.Namespace) -> Iterator[Case]:
    variants = {DEFAULT: {}, HIGH_EFFORT: {"plan": {"effort": 10}}, OWN_PARTITION: {}, **_OPTIONS}
    return (case._replace(seeks_best=True) for case in _draw_cases(options, variants))


def list_regime_cases(options: argparse.Namespace) -> Iterator[Case]:
    """Yield fidelities from 0.75 to 0.999, fast and slow links, tight and roomy QPUs, 2 to 64."""
    for index in range(options.case_count):
        rng = random.Random(f"regime {options.seed} {index}")
        family = FAMILIES[index // 2 % len(FAMILIES)] if index % 2 else "surface"
        generate = _draw_generator(family, rng)
        texts = [generate(basis=basis) for basis in "XZ"]
        qubit_count = parse_circuit(texts[0]).qubit_count
        qpu_count = round(2 * max(min(qubit_count / 8, 32), 1) ** (rng.random() ** 2))
        # Above this infidelity, nearly every shot fails under every plan.
        max_infidelity = min(0.04 * math.sqrt(qubit_count / qpu_count), 0.25)
        max_infidelity /= 10 if family == "bicycle" else 1
        infidelity = round(max_infidelity * (0.001 / max_infidelity) ** (rng.random() ** 2), 4)
        is_fast, is_roomy = rng.random() < 0.5, rng.random() < 0.5
        share = -(-qubit_count // qpu_count)
        sections = _build_sections(
            qpu_count,
            1 - infidelity,
            rng.choice([10, math.inf] if is_fast else [30, 100, 300]),
            topology=rng.choice(get_args(TopologyName)[:1] * 4 + get_args(TopologyName)),
            data_qubits=2 * share if is_roomy else share + rng.randint(0, 2),
            comm_qubits=rng.choice([4, 8, 32] if is_roomy else [2, 4]),
        )
        if is_fast:
            sections["link"] |= {"success_probability": 0.5, "attempt_time": "10 us"}
        name = f"{family} of {qubit_count}, {sections['network']['topology']} of {qpu_count}"
        name += f", {'roomy' if is_roomy else 'tight'}, {'fast' if is_fast else 'slow'}"
        yield Case(f"{name}, F={1 - infidelity:g}", texts, sections, NAMED_OPTIONS, seeks_best=True)


def list_alternation_cases(_: argparse.Namespace) -> Iterator[Case]:
    shuffled = [circuits.shuffle_qubits(text, 0, with_cz=True) for text in _list_memories()]
    for name, texts, count, gain in (
        ("reference", _list_memories(), 48, 10),
        ("reference", _list_memories(), 64, 10),
        ("CZ, shuffled", shuffled, 52, 100),
    ):
        alternated, sections = list(map(alternate_rounds, texts)), {"network": {"qpu_count": count}}
        yield Case(f"{name}, {count} QPUs", alternated, sections, {DEFAULT: {}}, gain, texts)


def list_state_shuffle_cases(options: argparse.Namespace) -> Iterator[Case]:
    sections = _build_sections(40, 0.95, 60) | {
        "plan": {"partition": "graph", "remote_gate": "state"}
    }
    return (case._replace(sections=sections) for case in list_shuffle_cases(options))


def list_shuffle_cases(options: argparse.Namespace) -> Iterator[Case]:
    sections = {"network": {"qpu_count": 48}}
    for seed in range(options.seed, options.seed + 10):
        texts = [circuits.shuffle_qubits(text, seed) for text in _list_memories()]
        yield Case(f"shuffle {seed}", texts, sections, {DEFAULT: {}})


def list_purification_cases(options: argparse.Namespace) -> Iterator[Case]:
    variants = {
        name: {"link": {"purification_rounds": rounds}}
        for name, rounds in ((DEFAULT, "auto"), ("0 rounds", 0), ("1 round", 1))
    }
    yield Case(
        "reference, 64 QPUs, F=0.95", _list_memories(), _build_sections(64, 0.95, 60), variants
    )
    yield from _draw_cases(options, variants)


def list_reference_cases(_: argparse.Namespace) -> Iterator[Case]:
    for count, max_duration_s in ((48, 9), (64, 8)):
        yield Case(
            f"{count} QPUs",
            _list_memories(),
            {"network": {"qpu_count": count}},
            _WITH_BASELINE,
            max_duration_s,
        )


def list_sweep_cases(_: argparse.Namespace) -> Iterator[Case]:
    for count, fidelity in itertools.product((40, 46, 52, 58, 64), FIDELITIES):
        sections = _build_sections(count, fidelity, 60)
        yield Case(f"{count} QPUs, F={fidelity}", _list_memories(), sections, _WITH_BASELINE)


def list_fidelity_cases(options: argparse.Namespace) -> Iterator[Case]:
    variants = {f"{f / 1000}": {"link": {"fidelity": f / 1000}} for f in range(900, 1000, 10)}
    for distance, qpu_count in ((7, 3), (11, 6), (15, 10)):
        sections = _build_sections(qpu_count, 1, 60)
        yield Case(
            f"d={distance}, {qpu_count} QPUs",
            _list_memories(distance, distance),
            sections,
            variants,
        )
    for case in _draw_cases(options, {}):
        fidelities = (1 - (1 - case.sections["link"]["fidelity"]) * 0.85**k for k in range(8))
        yield case._replace(variants={f"{f:.4f}": {"link": {"fidelity": f}} for f in fidelities})


def list_threshold_cases(_: argparse.Namespace) -> Iterator[Case]:
    """Yield the distances of a threshold study of the seam between two roomy QPUs."""
    variants = {f"{f / 100}": {"link": {"fidelity": f / 100}} for f in range(76, 100, 4)}
    sections = _build_sections(2, 1, math.inf, data_qubits=200, comm_qubits=32)
    sections["link"] |= {"success_probability": 1, "attempt_time": "10 us", "memory_t2": math.inf}
    for distance in (5, 7, 9, 11):
        yield Case(f"d={distance}", _list_memories(distance, distance), sections, variants)


def list_phased_cases(options: argparse.Namespace) -> Iterator[Case]:
    variants = {
        DEFAULT: {},
        "ebits": {"plan": {"objective": "ebits"}},
        STATIC: {"plan": {"objective": "ebits", "remote_gate": "gate"}},
    }
    for index in range(options.case_count):
        rng = random.Random(f"{options.seed} {index}")
        distance, qpu_count = rng.choice([3, 3, 5]), rng.randint(2, 6)
        lengths = [rng.randint(4, 20) for _ in range(rng.randint(2, 5))]
        text, pair_count = circuits.generate_phased_patches(
            distance, qpu_count, lengths, rng.getrandbits(32)
        )
        slot_count = 4 * distance**2 - 2 + rng.choice([2, 4, distance**2])
        sections = _build_sections(qpu_count, 0.99, 60, data_qubits=slot_count) | {
            "decoder": "none"
        }
        name = f"d={distance}, {qpu_count} x {slot_count} slots, phases {lengths}"
        yield Case(name, [text], sections, variants, pair_count)


def list_ebits_cases(options: argparse.Namespace) -> Iterator[Case]:
    problems = [
        ("d=7", circuits.generate_memory(7, 7), 4, 26, 97),
        ("d=11", circuits.generate_memory(11, 11), 6, 50, 330),
        ("reference", circuits.generate_memory(31, 54), 40, 50, 19_000),
    ]
    for path, *numbers in (argument.rsplit(":", 3) for argument in options.circuit):
        problems.append((Path(path).name, Path(path).read_text("utf-8"), *map(int, numbers)))
    variants = {DEFAULT: {"plan": {"objective": "ebits", "max_imbalance": math.inf}}}
    for name, text, qpu_count, data_qubits, target in problems:
        network = {"qpu_count": qpu_count, "data_qubits": data_qubits, "comm_qubits": 1000}
        yield Case(name, [text], {"network": network}, variants, target)


def list_speed_cases(_: argparse.Namespace) -> Iterator[Case]:
    for name, text, sections, max_seconds in (
        ("reference", _list_memories()[0], {"network": {"qpu_count": 48}}, 15),
        ("reference, Z, F=0.95", _list_memories()[1], _build_sections(64, 0.95, 60), 15),
        (
            "200,000 random gates",
            circuits.generate_random_layers(2000, 200),
            {"network": {"qpu_count": 48}},
            20,
        ),
        (
            "d=99, 1,000 QPUs",
            circuits.generate_memory(99, 51),
            {"network": {"qpu_count": 1000, "data_qubits": 25}},
            300,
        ),
    ):
        yield Case(name, [text], sections, {DEFAULT: {}}, max_seconds)
