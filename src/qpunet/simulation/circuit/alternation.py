"""Finds the rounds of a circuit, and reverses the gate order of every second one.

A *round* is the gates between two measurements or resets. It repeats an earlier round if it
entangles the same pairs of qubits, so X and Z checks that are measured in turn each alternate.

A noise line between two gates without a `TICK` belongs to the gates whose qubits, or whose idle
qubits, it has. Otherwise it lies on the same side of its gates as the round's other lines with its
name. Without `TICK`s, `si1000` noise is added after the reversal. Two kinds of gate can be added to
keep a reversed round the same unitary: noiseless Paulis after a round with echo pulses, and basis
changes where a compiler merged them into the first or last round. The latter have the noise of the
qubit's other one-qubit gates.

A circuit is refused, with the line and the reason, if a round has another effect in reverse order,
has heralded noise or `SPP` between its gates, has noise that can belong to either of two gates, or
if no round repeats, as in the honeycomb code.
"""

import contextlib

from qpunet.simulation.circuit import limits
from qpunet.simulation.circuit.instructions import (
    Block,
    Instruction,
    Items,
    format_items,
    iterate_instructions,
    list_qubits,
    read_items,
)
from qpunet.simulation.circuit.noise_model import LAYER_END, add_noise
from qpunet.simulation.circuit.parser import validate_circuit_text
from qpunet.simulation.circuit.round_reversal import IrreversibleRoundError, reverse_round
from qpunet.simulation.circuit.text import build_line_error, normalize_circuit_text
from qpunet.support.errors import InvalidInputError


def _is_round_boundary(instruction: Instruction) -> bool:
    gate = instruction.gate
    is_feedback = gate.is_unitary and "[" in instruction.targets
    is_probe = instruction.name == "OBSERVABLE_INCLUDE" and instruction.qubits
    is_record = instruction.is_measurement or instruction.name == "MPAD"
    return bool(is_record or gate.is_reset or is_feedback or is_probe)


class _Alternator:
    def __init__(self) -> None:
        self.round_count = self.reversal_count = 0
        self._forward_rounds: set[frozenset[frozenset[int]]] = set()
        """The entangled pairs of each round whose latest repetition ran forward."""
        self._reversals: dict[tuple[str, ...], list[Instruction]] = {}
        self._instruction_count = 0

    def _finish_round(self, instructions: list[Instruction]) -> list[Instruction]:
        groups = (g for item in instructions if item.is_entangling for g in item.list_groups())
        pairs = frozenset(frozenset(list_qubits(group)) for group in groups)
        if not pairs:
            return instructions
        self.round_count += 1
        self._forward_rounds ^= {pairs}
        if pairs in self._forward_rounds:
            return instructions
        self.reversal_count += 1
        # The detectors of a flattened circuit differ in every round, but its gates do not.
        annotations = [item for item in instructions if item.is_annotation]
        operations = [item for item in instructions if not item.is_annotation]
        if (key := tuple(map(str, operations))) not in self._reversals:
            self._reversals[key] = reverse_round(operations)
        return annotations + self._reversals[key]

    def _add_items(self, items: Items, result: Items, open_round: list[Instruction]) -> None:
        for item in items:
            self._instruction_count += 1
            limits.check_limit(self._instruction_count, limits.MAX_LINE_COUNT, "or more lines")
            if isinstance(item, Block):
                self._add_block(item, result, open_round)
            elif _is_round_boundary(item):
                result += [*self._finish_round(open_round), item]
                open_round.clear()
            else:
                open_round.append(item)

    def _add_block(self, block: Block, result: Items, open_round: list[Instruction]) -> None:
        """Rotate the body to end at a boundary, so that it holds whole rounds and stays folded."""
        boundary_ends = [
            index + 1
            for index, item in enumerate(block.body)
            if isinstance(item, Instruction) and _is_round_boundary(item)
        ]
        if not boundary_ends:
            for _ in range(block.repeat_count):
                self._add_items(block.body, result, open_round)
            return
        head, tail = block.body[: boundary_ends[-1]], block.body[boundary_ends[-1] :]
        pair_count, remainder = divmod(block.repeat_count - 1, 2)
        self._add_items(head, result, open_round)
        if pair_count:
            result.append(Block(pair_count, self.alternate_items((tail + head) * 2)))
        self._add_items((tail + head) * remainder + tail, result, open_round)

    def alternate_items(self, items: Items) -> Items:
        result: Items = []
        open_round: list[Instruction] = []
        self._add_items(items, result, open_round)
        return [*result, *self._finish_round(open_round)]


def _alternate_circuit(text: bytes, items: Items) -> Items:
    alternator = _Alternator()
    try:
        items = alternator.alternate_items(items)
    except IrreversibleRoundError as error:
        line, reason = error.args
        problem = f"circuit.alternate_rounds cannot reverse this round: {reason}"
        raise build_line_error(text, line, problem) from None
    if not alternator.reversal_count and alternator.round_count != 1:
        raise InvalidInputError(
            "circuit.alternate_rounds is set, but no round of two-qubit gates between "
            "measurements or resets is repeated"
        )
    return items


def _mark_block_ends(items: Items) -> Items:
    """Return `items` with a `LAYER_END` before and after each iteration of a block."""
    result: Items = []
    for item in items:
        if isinstance(item, Block):
            result += [item._replace(body=[LAYER_END, *_mark_block_ends(item.body)]), LAYER_END]
        else:
            result.append(item)
    return result


def _align_blocks(items: Items) -> Items:
    """Rotate each block to start at a `LAYER_END`, so that its own ends split no layer."""
    result: Items = []
    for item in items:
        if isinstance(item, Block):
            body = _align_blocks(item.body)
            index = body.index(LAYER_END)
            head, tail = body[:index], body[index:]
            blocks = [Block(item.repeat_count - 1, tail + head)] * (item.repeat_count > 1)
            result += [*head, *blocks, *tail]
        else:
            result.append(item)
    return result


def _alternate_layers(text: bytes, items: Items) -> Items:
    """Alternation moves the ends of blocks, but layers must still end at those of `items`."""
    return _align_blocks(_alternate_circuit(text, _mark_block_ends(items)))


def alternate_rounds(text: str | bytes) -> str:
    """Return Stim `text` with the gates of every second round, and their noise, in reverse order.

    Without noise, the result is the same operation as `text`, with the same order of results.

    Raises:
        InvalidInputError: `text` is malformed, a round cannot be reversed, or none is repeated.
    """
    validate_circuit_text(text)
    text = normalize_circuit_text(text)
    return format_items(_alternate_circuit(text, read_items(text)))


def alternate_with_noise(text: str | bytes, probability: float, model: str) -> str:
    """Return noiseless `text` with both `alternate_rounds` and `add_noise` applied.

    Without `TICK`s, idle noise depends on the order of the gates, so they are reversed first.
    """
    validate_circuit_text(text)
    instructions = iterate_instructions(read_items(normalize_circuit_text(text)))
    if model == "standard" or any(item.name == "TICK" for item in instructions):
        # An error is raised again below, with the line of `text`, unless the noise caused it.
        with contextlib.suppress(InvalidInputError):
            return alternate_rounds(add_noise(text, probability, model))
    return add_noise(text, probability, model, _alternate_layers)
