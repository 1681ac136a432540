"""Stim circuit objects to text."""

import re
from collections.abc import Iterator
from typing import Any

import stim

from qpunet.simulation.circuit import limits
from qpunet.simulation.circuit.text import format_arguments
from qpunet.support.errors import InvalidInputError

_INSTRUCTION_HEADER = re.compile(r"(\w+(?:\[[^\]]*\])?)(?:\([^)]*\))?")


def format_stim_lines(circuit: Any, depth: int = 0) -> Iterator[str]:
    """`str(circuit)` would round every argument to six digits."""
    if depth > limits.MAX_REPEAT_DEPTH:
        raise InvalidInputError(limits.NESTING_PROBLEM)
    limits.check_limit(len(circuit), limits.MAX_LINE_COUNT, "or more lines")
    for item in circuit:
        if isinstance(item, stim.CircuitRepeatBlock):
            yield f"REPEAT {item.repeat_count} {{"
            yield from format_stim_lines(item.body_copy(), depth + 1)
            yield "}"
        else:
            _, tagged_name, targets = _INSTRUCTION_HEADER.split(str(item), maxsplit=1)
            yield tagged_name + format_arguments(item.gate_args_copy()) + targets
