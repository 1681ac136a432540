"""The configurations on which estimates are checked."""

import random

from benchmarks.estimation.exact_rates import build_repetition_codes, build_waiting_code
from benchmarks.planning.planner_circuits import generate_lattice_surgery
from qpunet.simulation.circuit.codes import (
    build_color_code,
    build_surface_code,
    generate_code_memory,
)
from qpunet.simulation.circuit.css_codes import build_toric_code
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from tests.support.simulation import IDEAL_NETWORK, compile_text, merge_sections

UNCUT = IDEAL_NETWORK | {"network": {"qpu_count": 1, "data_qubits": 2000}}


def _generate(name, distance, rounds):
    return lambda noise: generate_circuit_text(name, distance, rounds, noise)


FAMILIES = {
    "repetition 7": (_generate("repetition_code:memory", 7, 3), "auto", 8),
    "rotated X 5": (_generate("surface_code:rotated_memory_x", 5, 3), "auto", 7.5),
    "rotated Z 7": (_generate("surface_code:rotated_memory_z", 7, 5), "auto", 7),
    "rotated X 11": (_generate("surface_code:rotated_memory_x", 11, 7), "auto", 6.5),
    "unrotated X 3": (_generate("surface_code:unrotated_memory_x", 3, 2), "auto", 8),
    "toric 5": (lambda p: generate_code_memory(build_toric_code(5), 3, p, basis="X"), "auto", 7),
    "surgery 5": (lambda p: generate_lattice_surgery(5, 3, "X", p), "auto", 6.5),
    "correlated 5": (_generate("surface_code:rotated_memory_x", 5, 3), "pymatching-correlated", 7),
    "erasure 5": (
        lambda p: generate_code_memory(build_surface_code(5), 3, p, basis="X", erasure=4 * p),
        "auto",
        6.5,
    ),
    "colour 3": (lambda p: generate_code_memory(build_color_code(3), 2, p, basis="X"), "auto", 7),
}
"""By name: the circuit for a noise strength, its decoder, and the decades that sampling reaches."""

STYLES = {
    "default": {},
    "gate": {"plan": {"partition": "graph", "remote_gate": "gate", "packing": "none"}},
    "state": {"plan": {"remote_gate": "state"}},
    "fewest ebits": {"plan": {"objective": "ebits"}},
    "repeaters": {"network": {"topology": "line"}, "plan": {"partition": "graph"}},
    "purified": {"link": {"purification_rounds": 1}, "plan": {"remote_gate": "gate"}},
    "barriers": {"qpu": {"tick_barrier": "global"}, "link": {"pair_bias": [1, 0, 3]}},
}
SAMPLED_CASE_COUNT = len(FAMILIES) * len(STYLES)

# The circuit's noise, the pairs' infidelity, 1 / T2 of data qubits and of pairs, and T2 / T1.
_REGIMES = {
    "mixed": (1e-3, 1e-2, 1 / 60, 1 / 10, 0),
    "dephasing": (2e-5, 2e-4, 1 / 5, 1 / 100, 0.5),
    "ageing": (5e-5, 1e-4, 1 / 300, 1, 1.5),
}


def draw_sampled_case(seed, index):
    """Return a name, a target rate, and the compiled configuration for any noise strength."""
    family, style = list(FAMILIES)[index % len(FAMILIES)], list(STYLES)[index // len(FAMILIES)]
    regime, generator = list(_REGIMES)[index % len(_REGIMES)], random.Random(f"{seed} {index}")
    generate_text, decoder, decades = FAMILIES[family]
    qpu_count = generator.choice((3, 4))
    qubit_count = parse_circuit(generate_text(1e-3)).qubit_count

    def compile_case(strength):
        noise, infidelity, dephasing, ageing = (value * strength for value in _REGIMES[regime][:4])
        t1_factor = 1 / _REGIMES[regime][4] if _REGIMES[regime][4] else float("inf")
        sections = {
            "seed": seed,
            "decoder": decoder,
            "network": {"qpu_count": qpu_count, "data_qubits": qubit_count // qpu_count + 4},
            "link": {
                "fidelity": 1 - infidelity,
                "memory_t2": 1 / ageing,
                "memory_t1": t1_factor / ageing,
            },
            "qpu": {"t2": 1 / dephasing, "t1": t1_factor / dephasing, "protocol_error": noise},
        }
        return compile_text(generate_text(noise), sections, STYLES[style])

    target_rate = 10 ** -min(generator.uniform(4, decades + 1), decades)
    return f"{family}, {style}, {regime}", target_rate, compile_case


def compile_large_case(seed, fidelity):
    """Return the reference circuit's X memory with the baseline plan."""
    text = generate_circuit_text("surface_code:rotated_memory_x", 31, 54, 1e-3)
    sections = {"network": {"qpu_count": 52}, "qpu": {"t2": 60}, "link": {"fidelity": fidelity}}
    return compile_text(text, sections, STYLES["gate"], {"seed": seed})


def compile_patches(distances):
    """Return uncut surface codes with one observable, each at a noise that gives about 1e-11.

    At raised noise only the largest fails. The rate should be the sum of those of the patches.
    """
    noises = {11: 0.00025, 15: 0.0007, 19: 0.0013, 25: 0.0021}
    texts = (_generate("surface_code:rotated_memory_x", d, 9)(noises[d]) for d in distances)
    return compile_text("\n".join(texts), UNCUT)


def list_exact_cases():
    """Return Stim text, sweep-file sections and the exact rate or None to enumerate it, by name."""
    joined = {"has_one_observable": True}
    codes = {
        "repetition 31": build_repetition_codes((31, 0.04)),
        "repetition 30, ties": build_repetition_codes((30, 0.031)),
        "repetition 101": build_repetition_codes((101, 0.16)),
        "repetition 3": build_repetition_codes((3, 2e-8)),
        "short chain": build_repetition_codes((31, 0.04), (3, 1e-6), **joined),
        "equal chains": build_repetition_codes((31, 0.04), (5, 1e-5), **joined),
        "medium chain": build_repetition_codes((61, 0.1), (21, 0.03), **joined),
        "three chains": build_repetition_codes((41, 0.07), (13, 0.004), (3, 6e-8), **joined),
        "rings": build_repetition_codes((31, 0.04), (5, 1e-5), is_ring=True, **joined),
        "7 observables": build_repetition_codes(*[(15, 0.004)] * 6, (3, 1e-7)),
    }
    sections = merge_sections(IDEAL_NETWORK, {"network": {"qpu_count": 3}})
    noisy = merge_sections(
        sections, {"network": {"data_qubits": 6}, "link": {"fidelity": 1 - 1e-7}}
    )
    return {name: (text, sections, rate) for name, (text, rate) in codes.items()} | {
        "repetition circuit": (_generate("repetition_code:memory", 7, 2)(3e-5), noisy, None),
        "surface circuit": (_generate("surface_code:rotated_memory_x", 3, 3)(1e-8), noisy, None),
        "colour circuit": (generate_code_memory(build_color_code(3), 2, 1e-8), noisy, None),
        "one wait, 5": build_waiting_code(5, 2000),
        "one wait, 15": build_waiting_code(15, 7),
        "eight waits, 11": build_waiting_code(11, 60, pair_count=8),
        "three hops, 11": build_waiting_code(11, 25, hop_count=3),
    }
