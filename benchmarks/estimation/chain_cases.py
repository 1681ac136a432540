"""Random codes with rare faults that flip many detectors, which raised noise hides."""

import random
import re
from typing import NamedTuple

from benchmarks.estimation.exact_rates import build_repetition_codes
from benchmarks.planning.planner_circuits import generate_lattice_surgery
from qpunet.simulation.circuit import codes, css_codes


class Family(NamedTuple):
    """A Z memory whose rate is roughly `0.1 * (noise / threshold) ** exponent`."""

    generate_text: object
    code: css_codes.CssCode
    exponent: int
    threshold: float


def _build_memory(code, rounds, exponent, threshold, generate=codes.generate_code_memory):
    return Family(lambda noise: generate(code, rounds, noise), code, exponent, threshold)


def build_repetition_code(distance):
    checks = [css_codes.Check("Z", (index, 0), [index, index + 1]) for index in range(distance - 1)]
    return css_codes.CssCode(distance, checks)


_CNOT = codes.generate_transversal_cnot
FAMILIES = {
    "repetition 11": _build_memory(build_repetition_code(11), 3, 6, 0.05),
    "surface 7": _build_memory(css_codes.build_surface_code(7), 3, 4, 0.01),
    "surface 17": _build_memory(css_codes.build_surface_code(17), 12, 9, 0.008),
    "toric 7": _build_memory(css_codes.build_toric_code(7), 3, 4, 0.01),
    "colour 7": _build_memory(css_codes.build_color_code(7), 2, 2, 0.03),
    "bicycle 72": _build_memory(css_codes.build_bicycle_code(), 2, 3, 0.006),
    "CNOT 5": _build_memory(css_codes.build_surface_code(5), 2, 3, 0.01, _CNOT),
    # The logical X of its first patch is on the first 7 qubits.
    "surgery 7": Family(
        lambda noise: generate_lattice_surgery(7, 2, "Z", noise), build_repetition_code(7), 4, 0.03
    ),
}
KINDS = ("chain", "burst", "bursts", "second code")


def draw_logical_operator(code, generator):
    """Return the support of a short logical X, from random steps by stabilizers and logicals."""
    logicals = css_codes.find_logical_operators(code, "X")
    stabilizers = [check.support for check in code.checks if check.basis == "X"] + logicals[1:]
    support = shortest = set(logicals[0])
    for _ in range(20_000 * bool(stabilizers)):
        moved = support ^ set(generator.choice(stabilizers))
        if len(moved) - len(support) <= generator.expovariate(1.5):
            support, shortest = moved, min(moved, shortest, key=len)
    return sorted(shortest)


def hide_code(generate_text, noise):
    """Return the texts of `draw_chain_case` for a code beside a long repetition code."""
    # The repetition code's own rate is negligible, so only the first text has its noise.
    parts = [build_repetition_codes((21, value))[0] + "\n" for value in (0.01, 1e-30)]
    hidden = generate_text(noise)
    return parts[0] + hidden, parts[1] + generate_text(0), parts[1] + hidden


def draw_chain_case(seed, index):
    """Return a name, and Stim text with all noise, with the common noise and with the rare noise.

    chain        2 to 5 rare faults are a logical error
    burst        one rare fault fails together with one to three common ones
    bursts       up to 400 such faults, in all rounds
    second code  the family's code at low noise, beside a long repetition code
    """
    name, kind = list(FAMILIES)[index % len(FAMILIES)], KINDS[index // len(FAMILIES) % len(KINDS)]
    family, generator = FAMILIES[name], random.Random(f"{seed} {index}")
    common_rate = 10 ** generator.uniform(-13, -9)
    rare_rate = common_rate * 10 ** generator.uniform(0, 2.5)
    if family.exponent > 6:  # Its own rate cannot be sampled, so it must be negligible.
        common_rate, kind = rare_rate / 1e3, "burst" if kind in KINDS[:2] else "bursts"

    def choose_noise(rate):
        return float(f"{family.threshold * (10 * rate) ** (1 / family.exponent):.3g}")

    if kind == "second code":
        texts = hide_code(family.generate_text, choose_noise(rare_rate))
        return f"{name}, {kind}, #{index}", *texts
    noise = choose_noise(common_rate)
    if kind == "chain":
        support, count = draw_logical_operator(family.code, generator), generator.randint(2, 5)
        qubits = range(family.code.data_count)
        faults = [set(generator.sample(qubits, 4)) for _ in range(count - 1)]
        faults.append(set(support))
        for fault in faults[:-1]:
            faults[-1] ^= fault
        probability = rare_rate ** (1 / ((count + 1) // 2))
    else:
        missing_count = min(generator.randint(1, 2 + (family.exponent > 6)), family.exponent - 1)
        supports = [draw_logical_operator(family.code, generator) for _ in range(8)]
        size = (len(supports[0]) + 1) // 2 - missing_count
        if family.exponent > 6:  # Matching needs faults that split into the code's own edges.
            supports = [
                range(17 * column + column % 2, 17 * column + 17, 2) for column in range(17)
            ]
            size = family.exponent - missing_count
        count = 1 if kind == "burst" else generator.choice((20, 400))
        faults = [generator.sample(generator.choice(supports), max(size, 2)) for _ in range(count)]
        probability = min(rare_rate / (10 * noise) ** missing_count, 1e-4) / count
    lines = [
        f"E({probability * generator.uniform(0.5, 2):.3g}) X{' X'.join(map(str, fault))}\n"
        for fault in faults
    ]

    def add_rare_faults(text):
        head, *rounds = re.split(r"(?m)^(?=RX\b|DEPOLARIZE1)", text)
        step = len(rounds) if kind == "bursts" else 1
        for position in range(step):
            rounds[-1 - position] = "".join(lines[position::step]) + rounds[-1 - position]
        return "".join([head, *rounds])

    text = family.generate_text(noise)
    rare_text = add_rare_faults(family.generate_text(0))
    return f"{name}, {kind}, #{index}", add_rare_faults(text), text, rare_text


PAIR_CODES = {
    "colour 5": (css_codes.build_color_code(5), codes.generate_code_memory),
    "colour 7": (css_codes.build_color_code(7), codes.generate_code_memory),
    "toric 4": (css_codes.build_toric_code(4), codes.generate_code_memory),
    "CNOT 3": (css_codes.build_surface_code(3), _CNOT),
}


def draw_pair_case(seed, index):
    """Return a name, and Stim text with all noise and with only that of the hidden code."""
    name, generator = list(PAIR_CODES)[index % len(PAIR_CODES)], random.Random(f"{seed} {index}")
    (code, generate), rounds = PAIR_CODES[name], generator.randint(1, 3)
    noise = float(f"{10 ** generator.uniform(-7, -5.5):.3g}")
    text, _, hidden_text = hide_code(lambda value: generate(code, rounds, value), noise)
    return f"{name}, {rounds} rounds, #{index}", text, hidden_text


SMALL_CODES = {
    "repetition 13": build_repetition_code(13),
    "surface 5": css_codes.build_surface_code(5),
    "toric 4": css_codes.build_toric_code(4),
    "colour 5": css_codes.build_color_code(5),
}


def draw_enumerable_case(seed, index):
    """Return a name and the text of a small code with ideal readout and random rare faults."""
    name, generator = list(SMALL_CODES)[index % len(SMALL_CODES)], random.Random(f"{seed} {index}")
    code, noise = SMALL_CODES[name], 10 ** generator.uniform(-6, -3)
    qubits = range(code.data_count)
    lines = [f"X_ERROR({noise:.3g}) {' '.join(map(str, qubits))}"]
    for _ in range(generator.choice((1, 3, 10, 40))):
        targets = generator.sample(qubits, generator.randint(2, 2 + index // len(SMALL_CODES) % 4))
        probability = noise * 10 ** generator.uniform(-5, -2)
        lines.append(f"E({probability:.3g}) X{' X'.join(map(str, targets))}")
    lines.append(f"M {' '.join(map(str, qubits))}")
    parities = [("DETECTOR", check.support) for check in code.checks if check.basis == "Z"]
    for observable, support in enumerate(css_codes.find_logical_operators(code, "Z")):
        parities.append((f"OBSERVABLE_INCLUDE({observable})", support))
    for instruction, support in parities:
        lines.append(" ".join([instruction, *(f"rec[{qubit - len(qubits)}]" for qubit in support)]))
    return f"{name}, #{index}", "\n".join(lines)
