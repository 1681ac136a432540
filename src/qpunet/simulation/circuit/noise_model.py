"""The noise models that can be added to any noiseless circuit."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from decimal import Decimal
from itertools import accumulate
from typing import NamedTuple

from qpunet.simulation.circuit import limits
from qpunet.simulation.circuit.gates import GATE_DATA
from qpunet.simulation.circuit.instructions import (
    Block,
    Instruction,
    Items,
    format_items,
    iterate_instructions,
    list_qubits,
    read_items,
)
from qpunet.simulation.circuit.parser import validate_circuit_text
from qpunet.simulation.circuit.scanner import GATE_NAMES, ScannedText, scan_text
from qpunet.simulation.circuit.waits import GATE_PART_TAG
from qpunet.support.errors import InvalidInputError

_Rewrite = Callable[[bytes, Items], Items]

LAYER_END = Instruction("TICK", "[layer_end]")
"""A `TICK` that a rewrite inserts to end a layer of idle noise. The noisy text omits it."""


class NoiseProbabilities(NamedTuple):
    """`resonator_idle` is added to `idle` in a layer that measures or resets a qubit."""

    one_qubit_gate: float
    two_qubit_gate: float
    measurement: float
    reset: float
    after_product_measurement: float = 0
    idle: float = 0
    resonator_idle: float = 0


def _choose_probabilities(model: str, p: float) -> NoiseProbabilities:
    maximum = 1 if model == "standard" else 0.2
    if not 0 <= p <= maximum:
        raise InvalidInputError(
            f"circuit.noise = {p!r}: expected a value from 0 to {maximum} "
            f"with circuit.noise_model = {model!r}"
        )
    if model == "standard":
        return NoiseProbabilities(p, p, p, p)
    return NoiseProbabilities(p / 10, p, 5 * p, 2 * p, p, p / 10, 2 * p)


def find_noisy_instruction(scanned: ScannedText) -> int | None:
    """Return the index of the first instruction with a nonzero probability, if there is one."""
    for index, (gate, arguments, _) in enumerate(scanned.instructions.tolist()):
        data = GATE_DATA[GATE_NAMES[gate]]
        if (data.is_noisy_gate or data.produces_measurements) and any(scanned.arguments[arguments]):
            return index
    return None


def _check_noiseless(scanned: ScannedText) -> None:
    if (index := find_noisy_instruction(scanned)) is not None:
        raise scanned.build_error(index, "circuit.noise is set, but the circuit has noise")


def _is_operation(instruction: Instruction) -> bool:
    if instruction.name == "II":
        return False
    gate = instruction.gate
    if gate.is_unitary and gate.is_single_qubit_gate and instruction.tag.lower() == GATE_PART_TAG:
        return False
    is_gate = gate.is_unitary and not (instruction.is_wait or instruction.is_noiseless)
    return bool(is_gate or gate.is_reset or instruction.is_measurement)


def _build_channel(name: str, probability: float, qubits: Iterable[int]) -> Instruction:
    return Instruction(name, arguments=f"({float(probability)!r})").replace_targets(qubits)


def _split_runs(instruction: Instruction) -> Iterator[tuple[list[str], list[int]]]:
    """Yield runs of gate applications in which no qubit repeats, each with its noisy qubits."""
    run: list[str] = []
    run_qubits: dict[int, None] = {}
    for group in instruction.list_groups():
        is_feedback = "[" in group
        qubits = dict.fromkeys([] if is_feedback else list_qubits(group))
        if is_feedback or not run_qubits.keys().isdisjoint(qubits):
            yield run, list(run_qubits)
            run, run_qubits = [], {}
        run.append(group)
        run_qubits |= qubits
    yield run, list(run_qubits)


def _depolarize_products(run: Instruction, probability: float) -> Items:
    """A product on two qubits gets one channel, and any other gets one for each qubit."""
    targets = defaultdict(list)
    for group in run.list_groups():
        qubits = list(dict.fromkeys(list_qubits(group)))
        targets["DEPOLARIZE2" if len(qubits) == 2 else "DEPOLARIZE1"].extend(qubits)
    return [_build_channel(name, probability, qubits) for name, qubits in targets.items()]


def _add_run_noise(run: Instruction, qubits: list[int], noise: NoiseProbabilities) -> Items:
    """Return one run of a gate, measurement or reset with its noise."""
    gate = run.gate
    depolarization = "DEPOLARIZE2" if gate.is_two_qubit_gate else "DEPOLARIZE1"
    flip = "Z_ERROR" if run.name.endswith("X") else "X_ERROR"
    if not qubits:
        return [run] if run.targets else []
    if gate.is_unitary:
        probability = noise.one_qubit_gate if gate.is_single_qubit_gate else noise.two_qubit_gate
        return [run, _build_channel(depolarization, probability, qubits)]
    if not gate.is_single_qubit_gate:
        items: Items = [run._replace(arguments=f"({float(noise.measurement)!r})")]
        if noise.after_product_measurement:
            items += _depolarize_products(run, noise.after_product_measurement)
        return items
    before = [_build_channel(flip, noise.measurement, qubits)] * run.is_measurement
    return [*before, run, *[_build_channel(flip, noise.reset, qubits)] * gate.is_reset]


class _IdleNoise:
    """The idle noise between two `TICK`s, where each operation takes its earliest free layer."""

    def __init__(self, instructions: list[Instruction], noise: NoiseProbabilities) -> None:
        self._busy_layers: dict[int, list[tuple[int, int]]] = defaultdict(list)
        """By qubit: the first layer and the layer count of each operation or barrier."""
        next_layers: Counter[int] = Counter()
        slow_layers = set()
        for instruction in instructions:
            if instruction.is_barrier:
                groups, layer_count = [instruction.targets], 0
            elif _is_operation(instruction):
                groups, layer_count = instruction.list_groups(), 1
            else:
                continue
            for group in groups:
                qubits = set() if "[" in group else set(list_qubits(group))
                layer = max((next_layers[qubit] for qubit in qubits), default=0)
                for qubit in qubits:
                    self._busy_layers[qubit].append((layer, layer_count))
                    next_layers[qubit] = layer + layer_count
                if not instruction.gate.is_unitary:
                    slow_layers.add(layer)
        for layers in self._busy_layers.values():
            layers.reverse()
        self._noise = noise
        self._layer_count = max(next_layers.values(), default=0)
        self._slow_counts = [0, *accumulate(i in slow_layers for i in range(self._layer_count))]
        self._next_layers: Counter[int] = Counter()

    def _compose_channels(self, start: int, stop: int) -> float:
        """Return the strength of the one depolarizing channel that equals a range of layers."""
        slow_count = self._slow_counts[stop] - self._slow_counts[start]
        # Unlike the system's `pow`, decimal arithmetic gives every machine the same text.
        idle, resonator_idle = (
            1 - Decimal(p) * 4 / 3 for p in (self._noise.idle, self._noise.resonator_idle)
        )
        return float((1 - idle ** (stop - start) * resonator_idle**slow_count) * 3 / 4)

    def advance_qubits(self, qubits: Iterable[int]) -> Items:
        """Return the noise of `qubits` until their next operation, barrier or `TICK`."""
        qubits_by_range = defaultdict(list)
        for qubit in qubits if self._layer_count else ():
            layers = self._busy_layers.get(qubit)
            stop, layer_count = layers.pop() if layers else (self._layer_count, 0)
            qubits_by_range[self._next_layers[qubit], stop].append(qubit)
            self._next_layers[qubit] = stop + layer_count
        return [
            _build_channel("DEPOLARIZE1", self._compose_channels(start, stop), idle_qubits)
            for (start, stop), idle_qubits in qubits_by_range.items()
            if start < stop
        ]


class _NoiseWriter:
    def __init__(self, items: Items, noise: NoiseProbabilities) -> None:
        operations = filter(_is_operation, iterate_instructions(items if noise.idle else []))
        qubits = {qubit for operation in operations for qubit in operation.qubits}
        self._qubits = dict.fromkeys(sorted(qubits))
        self._noise = noise
        self._idle_target_count = 0

    def _add_interval_noise(self, instructions: list[Instruction]) -> Items:
        """Return the noisy form of `instructions`, which have no `TICK` and no block."""
        idle_noise = _IdleNoise(instructions if self._noise.idle else [], self._noise)
        items: Items = []
        for instruction in instructions:
            if instruction.is_barrier:
                items += idle_noise.advance_qubits(sorted(self._qubits.keys() & instruction.qubits))
            if not _is_operation(instruction):
                items.append(instruction)
                continue
            for groups, qubits in _split_runs(instruction):
                items += idle_noise.advance_qubits(qubits)
                items += _add_run_noise(instruction.replace_targets(groups), qubits, self._noise)
        if final_noise := idle_noise.advance_qubits(self._qubits):
            self._idle_target_count += len(self._qubits)
            unit = "or more targets of idle noise"
            limits.check_limit(self._idle_target_count, limits.MAX_EXPANDED_SIZE, unit)
        return items + final_noise

    def add_noise(self, items: Items) -> Items:
        result: Items = []
        interval: list[Instruction] = []
        for item in items:
            if isinstance(item, Block):
                item = item._replace(body=self.add_noise(item.body))
            elif item.name != "TICK":
                interval.append(item)
                continue
            result += [*self._add_interval_noise(interval), *[item] * (item != LAYER_END)]
            interval = []
        return result + self._add_interval_noise(interval)


def add_noise(
    text: str | bytes,
    probability: float,
    model: str = "standard",
    rewrite_items: _Rewrite | None = None,
) -> str:
    """Return noiseless Stim `text` with noise of strength `probability`. Blocks stay folded.

    Each unitary gate is followed by depolarization, each single-qubit measurement is preceded by a
    flip, and each reset is followed by one. The result of a product measurement is flipped.
    Delays and barriers are not gates, and get no noise.

    Args:
        model: "standard" gives each of these `probability`. "si1000" has the strengths and the idle
            noise of Gidney et al., arXiv:2108.10457.
        rewrite_items: takes the normalized text and its items, and returns those that get noise.

    Raises:
        InvalidInputError: `text` is malformed or has noise, or `probability` is out of range.
    """
    return add_channels(text, _choose_probabilities(model, probability), rewrite_items)


def add_channels(
    text: str | bytes, noise: NoiseProbabilities, rewrite_items: _Rewrite | None = None
) -> str:
    """Like `add_noise`, with each probability given."""
    validate_circuit_text(text)  # Errors must quote the lines of `text`, not of the result.
    scanned = scan_text(text)
    _check_noiseless(scanned)
    items = read_items(scanned.text)
    if rewrite_items:
        items = rewrite_items(scanned.text, items)
    return format_items(_NoiseWriter(items, noise).add_noise(items))
