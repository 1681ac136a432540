"""Stim text as a tree of instructions, for rewriting it without rounding its arguments."""

import re
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import stim

from qpunet.simulation.circuit.gates import GATE_DATA
from qpunet.simulation.circuit.scanner import WITHOUT_EFFECT, iterate_lines
from qpunet.simulation.circuit.text import BLOCK_DELIMITER
from qpunet.simulation.circuit.waits import BARRIER_TAG, parse_wait_tag

_COMBINER = re.compile(r"\s*\*\s*")
_QUBIT = re.compile(r"(?<![-\[0-9])[0-9]+")


def list_qubits(targets: str) -> list[int]:
    """Return the qubits that `targets` name, without records and sweep bits."""
    return list(map(int, _QUBIT.findall(targets)))


class Instruction(NamedTuple):
    """`name` is canonical. `tag` and `arguments` keep their brackets, and `line` starts at 1.

    A noise model skips a gate that `is_noiseless`.
    """

    name: str
    tag: str = ""
    arguments: str = ""
    targets: str = ""
    line: int = 0
    is_noiseless: bool = False

    def __str__(self) -> str:
        return self.name + self.tag + self.arguments + self.targets

    @property
    def gate(self) -> Any:
        return GATE_DATA[self.name]

    @property
    def qubits(self) -> list[int]:
        return list_qubits(self.targets)

    @property
    def is_annotation(self) -> bool:
        return self.name in ("DETECTOR", "OBSERVABLE_INCLUDE", "QUBIT_COORDS", "SHIFT_COORDS")

    @property
    def is_wait(self) -> bool:
        return self.name == "I" and parse_wait_tag(self.tag) is not None

    @property
    def is_barrier(self) -> bool:
        return self.name == "I" and parse_wait_tag(self.tag) == parse_wait_tag(BARRIER_TAG)

    @property
    def is_noise(self) -> bool:
        """Whether this is a channel, with or without a herald."""
        return not self.is_measurement and self.gate.is_noisy_gate

    @property
    def is_measurement(self) -> bool:
        return self.gate.produces_measurements and not self.name.startswith(("MPAD", "HERALD"))

    @property
    def is_entangling(self) -> bool:
        is_gate = self.gate.is_unitary and self.name not in WITHOUT_EFFECT
        return is_gate and not self.gate.is_single_qubit_gate and "[" not in self.targets

    def list_groups(self) -> list[str]:
        """Return the targets of each application of the gate."""
        groups = _COMBINER.sub("*", self.targets).split()
        if self.gate.is_two_qubit_gate:
            return list(map(" ".join, zip(groups[::2], groups[1::2], strict=True)))
        return [" ".join(groups)] if self.is_noise and self.gate.takes_pauli_targets else groups

    def replace_targets(self, groups: Iterable[object]) -> "Instruction":
        return self._replace(targets="".join(f" {group}" for group in groups))


class Block(NamedTuple):
    """A `REPEAT` block."""

    repeat_count: int
    body: list["Instruction | Block"]


Items = list[Instruction | Block]


def read_items(text: bytes) -> Items:
    """Return the instructions and blocks of valid, normalized `text`."""
    bodies: list[Items] = [[]]
    for line, (delimiters, name, tag, arguments, targets) in enumerate(iterate_lines(text), 1):
        for delimiter in BLOCK_DELIMITER.finditer(delimiters.lower()):
            if delimiter[1]:
                bodies[-1].append(block := Block(int(delimiter[1]), []))
                bodies.append(block.body)
            else:
                bodies.pop()
        if name:
            name = name if name in GATE_DATA else stim.gate_data(name).name
            bodies[-1].append(Instruction(name, tag, arguments.lower(), targets.lower(), line))
    return bodies[0]


def format_items(items: Iterable[Instruction | Block]) -> str:
    """Return the Stim text of `items`."""
    return "".join(
        f"REPEAT {item.repeat_count} {{\n{format_items(item.body)}}}\n"
        if isinstance(item, Block)
        else f"{item}\n"
        for item in items
    )


def remove_tags(items: Items) -> Items:
    """Return `items` without their tags, of which Stim accepts fewer than the scanner."""
    return [
        item._replace(body=remove_tags(item.body))
        if isinstance(item, Block)
        else item._replace(tag="")
        for item in items
    ]


def iterate_instructions(items: Items) -> Iterator[Instruction]:
    """Yield the instructions in text order, those of a block once."""
    for item in items:
        yield from iterate_instructions(item.body) if isinstance(item, Block) else [item]
