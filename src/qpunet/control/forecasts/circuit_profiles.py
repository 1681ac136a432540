"""What a circuit's cost depends on, from a generator's name or from one scan of Stim text."""

import math
import re
from typing import NamedTuple

from qpunet.spec.aliases import Document
from qpunet.spec.configuration import count_generated_rounds

_MAX_SIZE = 1e12
_MAX_SCANNED_BYTES = 1 << 20
_TOKENS_PER_SIZE, _FAULT_SITES_PER_SIZE = 27, 7
"""For each detector, a surface code has this many words of Stim text, and targets of noise."""

_BLOCK_BOUNDARY = re.compile(rb"REPEAT[^\n{]{0,99}?(\d{1,18})\s*\{|\}")
_NOISY_INSTRUCTION = re.compile(
    rb"^[ \t]*(?!DETECTOR|OBSERVABLE|SHIFT|QUBIT|I_|II_)(\w+)(?:\[[^]\n]*\])?\(([^)\n]*)\)(.*)",
    re.MULTILINE,
)
_TWO_QUBIT_GATE = re.compile(rb"^[ \t]*(?:[XYZ]?C[XYZ]|CNOT)\b(.*)", re.MULTILINE)
_MEASUREMENT = re.compile(rb"^[ \t]*MR?[XYZ]?\b\S*(.*)", re.MULTILINE)
_PROBABILITY = re.compile(rb"\d*\.?\d+(?:E[-+]?\d+)?")


class CircuitProfile(NamedTuple):
    """A circuit as the surface code of equal cost.

    Attributes:
        code: the generator's name without its basis, or "file".
        size: about the number of detectors.
        noise: the `circuit.noise` that gives as many faults.
        auto_decoder: what `auto` probably selects, unless the hardware adds heralds.
        entries_per_detector: of the error model's check matrix.
        cut_exponent: of the QPUs for each qubit, in the fraction of qubits that have remote gates.
    """

    code: str
    size: float
    distance: int
    round_count: float
    noise: float
    auto_decoder: str
    entries_per_detector: float
    cut_exponent: float = 0.5


class _Code(NamedTuple):
    """A round has `size_factor` times d^`size_exponent` detectors, and at least `min_size`."""

    size_factor: float = 1.0
    auto_decoder: str = "matching"
    size_exponent: int = 2
    cut_exponent: float = 0.5
    entries_per_detector: float = 55
    min_size: int = 1


_CODES = {
    "surface_code:rotated_memory": _Code(),
    "surface_code:unrotated_memory": _Code(1.7),
    "surface_code:lattice_surgery": _Code(2),
    "surface_code:transversal_cnot": _Code(2, "bp-ensemble"),
    "toric_code:memory": _Code(2),
    "honeycomb_code:memory": _Code(3),
    "repetition_code:memory": _Code(size_exponent=1, cut_exponent=1, entries_per_detector=6),
    "color_code:memory": _Code(0.75, "bp-ensemble", entries_per_detector=110),
    "color_code:memory_xyz": _Code(0.4, "bp-ensemble", entries_per_detector=110),
    "bicycle_code:memory": _Code(
        1, "bp-ensemble", cut_exponent=0.1, entries_per_detector=250, min_size=72
    ),
}


def build_generator_profile(circuit: Document) -> CircuitProfile:
    """Return the profile of a `GeneratedCircuit` as decoded JSON."""
    name, distance = circuit["generator"].removesuffix("_x").removesuffix("_z"), circuit["distance"]
    code = _CODES[name]
    round_count = count_generated_rounds(circuit["generator"], circuit["rounds"])
    round_size = max(code.size_factor * distance**code.size_exponent, code.min_size)
    return CircuitProfile(
        code=name,
        size=min(round_size * round_count, _MAX_SIZE),
        distance=distance,
        round_count=round_count,
        noise=circuit.get("noise", 0.0),
        auto_decoder=code.auto_decoder,
        cut_exponent=code.cut_exponent,
        entries_per_detector=code.entries_per_detector,
    )


def _count_faults(text: bytes) -> float:
    """Return the sum of the noise instructions' probabilities over their targets."""
    fault_count = 0.0
    for name, arguments, targets in _NOISY_INSTRUCTION.findall(text):
        site_count = len(targets.split()) / (2 if name.endswith(b"2") else 1)
        fault_count += site_count * min(sum(map(float, _PROBABILITY.findall(arguments))), 1.0)
    return fault_count


def _count_targets(pattern: re.Pattern[bytes], text: bytes) -> int:
    return sum(len(targets.split()) for targets in pattern.findall(text))


def _estimate_entries_per_detector(gate_count: float, measurement_count: float) -> float:
    """The law fits the generators, whose checks have 2 to 6 gates. `MPP` shows no gates."""
    check_weight = gate_count / measurement_count if gate_count and measurement_count else 4
    return math.pow(min(max(check_weight, 2), 8), 3.3)


def build_file_profile(text: bytes | memoryview) -> CircuitProfile:
    """Return the profile of Stim text, which need not be valid. A long one is extrapolated."""
    head, repetitions = bytes(text[:_MAX_SCANNED_BYTES]).upper(), [1.0]
    parts, token_count, fault_count = _BLOCK_BOUNDARY.split(head), 0.0, 0.0
    gate_count = measurement_count = 0.0
    for block, repetition_count in zip(parts[::2], [*parts[1::2], None], strict=True):
        token_count += repetitions[-1] * len(block.split())
        fault_count += repetitions[-1] * _count_faults(block)
        gate_count += repetitions[-1] * _count_targets(_TWO_QUBIT_GATE, block) / 2
        measurement_count += repetitions[-1] * _count_targets(_MEASUREMENT, block)
        if repetition_count:
            repetitions.append(min(repetitions[-1] * int(repetition_count), _MAX_SIZE))
        elif len(repetitions) > 1:
            repetitions.pop()
    head_size = max(token_count / _TOKENS_PER_SIZE, 1.0)
    size = min(head_size * max(len(text) / _MAX_SCANNED_BYTES, 1.0), _MAX_SIZE)
    decoder = "matching-correlated" if b"HERALDED_" in head else "matching"
    if len(text) <= _MAX_SCANNED_BYTES and b"OBSERVABLE_INCLUDE" not in head:
        decoder = "none"
    distance, noise = math.cbrt(size), fault_count / head_size / _FAULT_SITES_PER_SIZE
    entry_count = _estimate_entries_per_detector(gate_count, measurement_count)
    return CircuitProfile("file", size, round(distance), distance, noise, decoder, entry_count)
