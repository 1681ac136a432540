"""The coordinates and tags of Stim text, which only an export needs."""

import itertools
import re
from dataclasses import dataclass, field

import numpy as np

from qpunet.simulation.circuit import blocks
from qpunet.simulation.circuit.parser import locate_operations
from qpunet.simulation.circuit.scanner import GATE_NAMES, ScannedText, iterate_lines
from qpunet.simulation.circuit.text import format_arguments, parse_arguments
from qpunet.support.arrays import Array

_ANNOTATION_NAMES = ("DETECTOR", "OBSERVABLE_INCLUDE", "QUBIT_COORDS", "SHIFT_COORDS")
_IS_ANNOTATION = np.isin(GATE_NAMES, _ANNOTATION_NAMES)
_UNESCAPED_BACKSLASH = re.compile(r"\\(?![rnBC])")


@dataclass
class Annotations:
    """What the array form leaves out. A suffix is the `[tag](coordinates)` after a name.

    Attributes:
        operation_tags: for each operation, an index of `tags`. Empty if no operation has a tag.
            It is negated in the first operation of a wait, which must start a line.
        tags: in their brackets. Entry 0 is empty.
        detector_suffixes: by detector, with every earlier `SHIFT_COORDS` applied.
        observable_tags: by observable: the first tag that it has.
        qubit_suffixes: of the last `QUBIT_COORDS` of each used qubit, by its index without gaps.
    """

    operation_tags: Array = field(default_factory=lambda: np.zeros(0, np.int32))
    tags: list[str] = field(default_factory=lambda: [""])
    detector_suffixes: list[str] = field(default_factory=list)
    observable_tags: dict[int, str] = field(default_factory=dict)
    qubit_suffixes: dict[int, str] = field(default_factory=dict)


def _read_headers(scanned: ScannedText) -> tuple[list[str], Array, dict[int, tuple[str, str]]]:
    """Return the distinct tags, each instruction's tag, and the annotations' remaining text."""
    tag_indices, instruction_tags, operands = {"": 0}, [], {}
    is_annotation = _IS_ANNOTATION[scanned.instructions["gate"]].tolist()
    lines = (line for line in iterate_lines(scanned.text) if line[1])
    for instruction, (_, _, tag, arguments, targets) in enumerate(lines):
        instruction_tags.append(tag_indices.setdefault(tag, len(tag_indices)))
        if is_annotation[instruction]:
            operands[instruction] = arguments, targets
    tags = [_UNESCAPED_BACKSLASH.sub(r"\\B", tag) for tag in tag_indices]
    return tags, np.array(instruction_tags, np.int32), operands


def read_annotations(text: str | bytes) -> Annotations:
    """Return the annotations of the circuit that `parse_circuit` reads from `text`."""
    scanned, operation_instructions, qubit_labels = locate_operations(text)
    tags, instruction_tags, operands = _read_headers(scanned)
    result = Annotations(tags=tags)
    if (operation_tags := instruction_tags[operation_instructions]).any():
        result.operation_tags = operation_tags
    qubit_indices = {label: index for index, label in enumerate(qubit_labels.tolist())}
    instructions = np.array(list(operands), np.int32)
    folded = [
        (GATE_NAMES[gate], tags[tag], parse_arguments(source[1:-1]) if source else [], targets)
        for gate, tag, (source, targets) in zip(
            scanned.instructions["gate"][instructions].tolist(),
            instruction_tags[instructions].tolist(),
            operands.values(),
            strict=True,
        )
    ]
    shift: list[float] = []
    for row in blocks.expand_blocks(scanned, instructions).tolist():
        name, tag, arguments, targets = folded[row]
        shifted = [a + b for a, b in itertools.zip_longest(arguments, shift, fillvalue=0.0)]
        if name == "SHIFT_COORDS":
            shift = shifted
        elif name == "DETECTOR":
            result.detector_suffixes.append(tag + format_arguments(shifted[: len(arguments)]))
        elif name == "QUBIT_COORDS":
            suffix = tag + format_arguments(shifted[: len(arguments)])
            for label in filter(qubit_indices.__contains__, map(int, targets.split())):
                result.qubit_suffixes[qubit_indices[label]] = suffix
        elif tag:
            result.observable_tags.setdefault(int(arguments[0]), tag)
    return result
