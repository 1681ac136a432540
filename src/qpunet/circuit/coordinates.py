"""Qubit positions, for drawing a partition. Planning and simulation never read them."""

import re

from qpunet.arrays import Array

_DECLARATION = re.compile(
    r"^[ \t]*+(qubit|shift)_coords(?:\[[^\]\n]*+\])?\(([^)\n]*+)\)([ \t0-9]*+)",
    re.IGNORECASE | re.MULTILINE,
)


def _parse_position(arguments: str) -> list[float]:
    """Stim reads an empty argument as 0. Small integers are stored as such, which is shorter."""
    values = [float(value.strip() or 0) for value in f"{arguments},".split(",")[:2]]
    return [int(value) if value.is_integer() and abs(value) < 2**31 else value for value in values]


def find_qubit_coordinates(text: str, qubit_labels: Array) -> list[list[float]] | None:
    """Return the x values and the y values of `qubit_labels`, from valid Stim `text`.

    Returns None unless every used qubit has `QUBIT_COORDS` before the first `SHIFT_COORDS`.
    """
    positions: dict[int, list[float]] = {}
    for declaration in _DECLARATION.finditer(text):
        kind, arguments, targets = declaration.groups()
        if kind.lower() == "shift":
            break
        positions.update(dict.fromkeys(map(int, targets.split()), _parse_position(arguments)))
    labels = qubit_labels.tolist()
    if not labels or not positions.keys() >= set(labels):
        return None
    return [[positions[label][axis] for label in labels] for axis in range(2)]
