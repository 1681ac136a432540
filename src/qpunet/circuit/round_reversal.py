"""Reverses the gate order of one round, and proves with Stim that its unitary is unchanged.

A round is a sequence of *steps*, each a layer of gates with its noise. Its *core* runs from the
first to the last step with an entangling gate, and the steps before and after it are its *edges*.
Mirroring the core inverts each gate and reverses the steps. A qubit whose single-qubit gates in the
core do not cancel then enters the core in another basis, so its edges must change too.
"""

import functools
import itertools
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator

import stim

from qpunet.circuit.gates import GATE_DATA, SINGLE_QUBIT_NAMES
from qpunet.circuit.instructions import Instruction, format_items, list_qubits

_Step = list[Instruction]
_PAULI_NAMES = ("I", "X", "Y", "Z")


class IrreversibleRoundError(Exception):
    """The arguments are the line at fault and the reason."""


def _is_gate(instruction: Instruction) -> bool:
    return instruction.gate.is_unitary and not instruction.is_wait


def _is_entangling(step: _Step) -> bool:
    return any(item.is_entangling for item in step)


def _collect_qubits(instructions: Iterable[Instruction]) -> set[int]:
    return {qubit for gate in filter(_is_gate, instructions) for qubit in gate.qubits}


def _filter_targets(step: _Step, is_kept: Callable[[Instruction, str], bool]) -> _Step:
    """Return `step` with the gate applications, given as their targets, that `is_kept` selects."""
    selections = ([g for g in item.list_groups() if is_kept(item, g)] for item in step)
    return [item.replace_targets(s) for item, s in zip(step, selections, strict=True) if s]


def _split_layers(gates: _Step) -> list[_Step]:
    """Split consecutive `gates` wherever a qubit is used again."""
    layers: list[_Step] = [[]]
    used_qubits: set[int] = set()
    for gate in gates:
        if not used_qubits.isdisjoint(gate.qubits):
            layers.append([])
            used_qubits = set()
        layers[-1].append(gate)
        used_qubits.update(gate.qubits)
    return layers


def _collect_groups(instructions: Iterable[Instruction]) -> set[frozenset[int]]:
    return {frozenset(list_qubits(g)) for item in instructions for g in item.list_groups()}


def _count_trailing_noise(gates: _Step, noise: _Step, next_gates: _Step) -> int:
    """Return how many lines of `noise` belong to `gates`, and not to the `next_gates` after it."""
    groups, next_groups = _collect_groups(gates), _collect_groups(next_gates)
    for index, channel in enumerate(noise):
        channel_groups = _collect_groups([channel])
        if channel_groups <= next_groups and not channel_groups <= groups:
            return index
    return len(noise)


def _split_interval(instructions: _Step) -> Iterator[_Step]:
    """Yield the steps of gates and noise that no `TICK` or wait separates."""
    runs = [list(run) for _, run in itertools.groupby(instructions, _is_gate)]
    leading_noise = [] if _is_gate(runs[0][0]) else runs.pop(0)
    for gates, noise, next_gates in itertools.zip_longest(
        runs[::2], runs[1::2], runs[2::2], fillvalue=_Step()
    ):
        count = _count_trailing_noise(gates, noise, next_gates)
        steps = _split_layers(gates)
        has_pair_noise = any(item.gate.is_two_qubit_gate for item in noise[:count])
        if has_pair_noise and not _is_entangling(steps[-1]):
            steps = [gates]  # One noisy gate, written as several.
        steps[0][:0] = leading_noise
        steps[-1] += noise[:count]
        leading_noise = noise[count:]
        yield from steps
    if leading_noise:
        yield leading_noise


def _split_steps(instructions: _Step) -> list[_Step]:
    """Each `TICK` and each wait is a step of its own."""
    steps: list[_Step] = []
    for is_separator, run in itertools.groupby(
        instructions, lambda item: item.name == "TICK" or item.is_wait
    ):
        items = list(run)
        steps += [[item] for item in items] if is_separator else _split_interval(items)
    return steps


def _detach_outer_noise(steps: list[_Step], direction: int) -> _Step:
    """Remove and return the noise of the adjoining measurement or reset from an outermost step.

    Noise stays with the step's gates if it acts on their qubits, once. A single-qubit channel must
    also be of a kind that adjoins the same side of another step with gates of the same width.

    Args:
        direction: 1 for the noise before the first gate, -1 for that after the last.
    """

    def list_outer_noise(step: _Step) -> _Step:
        return list(itertools.takewhile(lambda item: item.is_noise, step[::direction]))

    step, *other_steps = steps[::direction]
    noise, gate_qubits = list_outer_noise(step), _collect_qubits(step)
    kinds = {
        item.name
        for other in other_steps
        if any(map(_is_gate, other)) and _is_entangling(other) == _is_entangling(step)
        for item in list_outer_noise(other)
    }
    owners: dict[tuple[str, str], Instruction] = {}
    for item in noise:  # The line nearest to the gates comes last.
        if item.name in kinds or not item.gate.is_single_qubit_gate:
            groups = (g for g in item.list_groups() if gate_qubits.issuperset(list_qubits(g)))
            owners |= {(item.name, group): item for group in groups}
    kept = _filter_targets(noise, lambda item, group: owners.get((item.name, group)) is item)
    step[:] = (kept + step[::direction][len(noise) :])[::direction]
    return _filter_targets(
        noise[::direction], lambda item, group: owners.get((item.name, group)) is not item
    )


def _separate_round_noise(steps: list[_Step]) -> None:
    """Give noise that precedes only the first gates a step of its own, so that it stays in front.

    Stim's `before_round_data_depolarization` is such noise: it belongs to the round, not to a gate.
    """

    def list_leading_noise(step: _Step) -> _Step:
        return list(itertools.takewhile(lambda item: item.is_noise, step))

    index, *others = (i for i, step in enumerate(steps) if any(map(_is_gate, step)))
    kinds = {item.name for i in others for item in list_leading_noise(steps[i])}
    noise = list_leading_noise(steps[index])
    if noise and all(item.gate.is_single_qubit_gate and item.name not in kinds for item in noise):
        steps[index : index + 1] = noise, steps[index][len(noise) :]


def _mirror_steps(steps: Iterable[_Step]) -> _Step:
    """Return the inverse of `steps`, with all noise on the same side of its gates as before."""
    result: _Step = []
    for step in reversed(list(steps)):
        gates = list(filter(_is_gate, step))
        for item in step:
            if _is_gate(item):
                item = gates.pop()
                if len(set(item.qubits)) < len(item.qubits):
                    item = item.replace_targets(reversed(item.list_groups()))
                item = item._replace(name=item.gate.inverse.name)
            result.append(item)
    return result


@functools.cache
def _multiply_gates(first: str, second: str) -> str:
    tableau = GATE_DATA[first].tableau.then(GATE_DATA[second].tableau)
    return next(name for name in SINGLE_QUBIT_NAMES if GATE_DATA[name].tableau == tableau)


def _find_basis_changes(steps: list[_Step]) -> dict[int, str]:
    """Return the product of each qubit's single-qubit gates, unless that is a Pauli."""
    products: dict[int, str] = {}
    for item in itertools.chain(*steps):
        for qubit in item.qubits if _is_gate(item) and item.gate.is_single_qubit_gate else ():
            products[qubit] = _multiply_gates(products.get(qubit, "I"), item.name)
    return {qubit: name for qubit, name in products.items() if name not in _PAULI_NAMES}


def _build_gates(names: Iterable[tuple[int, str]]) -> _Step:
    qubits_by_name = defaultdict(list)
    for qubit, name in names:
        qubits_by_name[name].append(qubit)
    return [Instruction(name).replace_targets(qubits) for name, qubits in qubits_by_name.items()]


def _copy_gate_noise(core: list[_Step], qubits: Collection[int]) -> _Step:
    """Return the noise of the first single-qubit gate of each of `qubits`."""
    remaining, noise = set(qubits), []
    for step in core:
        current = remaining & _collect_qubits(i for i in step if i.gate.is_single_qubit_gate)
        remaining -= current
        channels = (item for item in step if item.is_noise and item.gate.is_single_qubit_gate)
        noise += [c.replace_targets(q for q in c.qubits if q in current) for c in channels]
    return [channel for channel in noise if channel.targets]


def _exchange_edge(edge: list[_Step], opposite: list[_Step], qubits: set[int]) -> _Step:
    """Return `edge` with its operations on `qubits` replaced by their mirror image's."""

    def select_operations(step: _Step, is_moved: bool) -> _Step:
        if not any(map(_is_gate, step)):
            return [] if is_moved else step
        return _filter_targets(step, lambda _, g: qubits.issuperset(list_qubits(g)) == is_moved)

    steps = [select_operations(step, False) for step in edge]
    index = next((i for i, step in enumerate(edge) if any(map(_is_gate, step))), 0)
    steps.insert(index, _mirror_steps(select_operations(step, True) for step in opposite))
    return list(itertools.chain(*steps))


def _iterate_reversals(steps: list[_Step]) -> Iterator[_Step]:
    indices = [i for i, step in enumerate(steps) if _is_entangling(step)]
    start, stop = indices[0], indices[-1] + 1
    before, core, after = steps[:start], steps[start:stop], steps[stop:]
    core_changes, total_changes = _find_basis_changes(core), _find_basis_changes(steps)
    # Edges that undo the core's basis change are exchanged. Otherwise it is added on both sides.
    exchanged = core_changes.keys() - total_changes.keys()
    added = {qubit: name for qubit, name in core_changes.items() if qubit not in exchanged}
    added_step = _build_gates(added.items()) + _copy_gate_noise(core, added)
    yield [
        *_exchange_edge(before, after, exchanged),
        *added_step,
        *_mirror_steps(core),
        *added_step,
        *_exchange_edge(after, before, exchanged),
    ]
    # Gates such as SQRT_XX change bases themselves, but a whole round is its own inverse.
    first = next(i for i, step in enumerate(steps) if any(map(_is_gate, step)))
    last = max(i for i, step in enumerate(steps) if any(map(_is_gate, step)))
    mirrored = _mirror_steps(steps[first : last + 1])
    yield [*itertools.chain(*steps[:first], mirrored, *steps[last + 1 :])]


def _find_pauli_correction(original: _Step, reversal: _Step) -> _Step | None:
    """Return the Paulis after which `reversal` equals `original`, or None if there are none."""
    qubits = sorted(_collect_qubits(original))
    indices = {qubit: index for index, qubit in enumerate(qubits)}
    gates = filter(_is_gate, _mirror_steps([reversal]) + original)
    text = format_items(gate.replace_targets(map(indices.get, gate.qubits)) for gate in gates)
    simulator = stim.TableauSimulator()
    # In Stim 1.16, `to_pauli_string` can fail on the tableau of a simulator that has grown.
    simulator.set_inverse_tableau(stim.Tableau(len(qubits)))
    simulator.do(stim.Circuit(text))
    try:
        paulis = simulator.current_inverse_tableau().to_pauli_string()
    except ValueError:
        return None
    return _build_gates((qubits[i], _PAULI_NAMES[paulis[i]]) for i in paulis.pauli_indices())


def _check_correlated_errors(steps: list[_Step]) -> None:
    for step in steps:
        for previous, item in zip([None, *step], step, strict=False):
            if item.name == "ELSE_CORRELATED_ERROR" and not (
                previous and previous.name in ("E", item.name)
            ):
                raise IrreversibleRoundError(item.line, "it continues an error of another gate")


def reverse_round(operations: list[Instruction]) -> list[Instruction]:
    """Return gates and noise with the same unitary and the opposite gate order.

    Raises:
        IrreversibleRoundError: there is no such round.
    """
    for item in operations:
        if item.gate.produces_measurements:
            raise IrreversibleRoundError(item.line, "its heralds would change their order")
        if item.is_entangling and not item.gate.is_two_qubit_gate:
            raise IrreversibleRoundError(item.line, "it has a gate on a Pauli product")
    steps = _split_steps(operations)
    first_noise, last_noise = _detach_outer_noise(steps, 1), _detach_outer_noise(steps, -1)
    _separate_round_noise(steps)
    _check_correlated_errors([*steps, last_noise])
    for reversal in _iterate_reversals(steps):
        if (correction := _find_pauli_correction(operations, reversal)) is not None:
            return first_noise + reversal + correction + last_noise
    line = next(item.line for item in operations if item.is_entangling)
    raise IrreversibleRoundError(line, "its gates have another effect in reverse order")
