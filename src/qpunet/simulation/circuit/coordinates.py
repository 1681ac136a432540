"""Qubit positions, for cutting strips and tiles and for drawing a partition."""

import re

from qpunet.simulation.circuit.text import normalize_circuit_text, parse_arguments
from qpunet.support.arrays import Array

_DECLARATION = re.compile(
    rb"^[ \t]*+(qubit|shift)_coords(?:\[[^\]\n]*+\])?\(([^)\n]*+)\)([ \t0-9]*+)",
    re.IGNORECASE | re.MULTILINE,
)


def _parse_position(arguments: bytes) -> list[float]:
    """Small integers are stored as such, which is shorter."""
    values = parse_arguments(arguments.decode() + ",")[:2]
    return [int(value) if value.is_integer() and abs(value) < 2**31 else value for value in values]


def find_qubit_coordinates(text: str | bytes, qubit_labels: Array) -> list[list[float]] | None:
    """Return the x values and the y values of `qubit_labels`, from valid Stim `text`.

    Returns None unless every used qubit has `QUBIT_COORDS` before the first `SHIFT_COORDS`.
    """
    positions: dict[int, list[float]] = {}
    for declaration in _DECLARATION.finditer(normalize_circuit_text(text)):
        kind, arguments, targets = declaration.groups()
        if kind.lower() == b"shift":
            break
        positions.update(dict.fromkeys(map(int, targets.split()), _parse_position(arguments)))
    labels = qubit_labels.tolist()
    if not labels or not positions.keys() >= set(labels):
        return None
    return [[positions[label][axis] for label in labels] for axis in range(2)]
