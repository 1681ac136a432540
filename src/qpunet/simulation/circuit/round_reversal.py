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
from typing import NamedTuple

import stim

from qpunet.simulation.circuit.gates import GATE_DATA, SINGLE_QUBIT_NAMES
from qpunet.simulation.circuit.instructions import Instruction, format_items, list_qubits
from qpunet.simulation.circuit.scanner import WITHOUT_EFFECT, parse_with_stim
from qpunet.simulation.circuit.waits import is_bell_pair_tag

_Step = list[Instruction]
_PAULI_NAMES = ("I", "X", "Y", "Z")
_FLIP_NAMES = ("X_ERROR", "Z_ERROR")
_TRAILING, _LEADING = range(2)


class _Gap(NamedTuple):
    """The noise between two runs of gates. A run is empty at either end of an interval."""

    gates: _Step
    noise: _Step
    next_gates: _Step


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


def _is_noise_of(channel: Instruction, gates: _Step) -> bool:
    """Return whether `channel` acts on exactly the qubits of some applications of `gates`."""
    groups, qubits = _collect_groups(gates), set(channel.qubits)
    if channel.gate.is_two_qubit_gate:
        return _collect_groups([channel]) <= groups
    return qubits == {qubit for group in groups if group <= qubits for qubit in group}


def _list_idle_noise(noise: _Step, gates: _Step, round_qubits: set[int]) -> _Step:
    """Return the lines that put one kind of channel, once, on every qubit that `gates` leave idle.

    Args:
        noise: the lines on one side of `gates`, the nearest first.
    """
    gate_qubits = _collect_qubits(gates)
    covered_qubits: dict[str, set[int]] = defaultdict(gate_qubits.copy)
    lines = []
    for item in noise if gate_qubits else ():
        if item.gate.is_single_qubit_gate and covered_qubits[item.name].isdisjoint(item.qubits):
            covered_qubits[item.name].update(item.qubits)
            lines.append(item)
    names = {name for name, qubits in covered_qubits.items() if qubits >= round_qubits}
    return [item for item in lines if item.name in names]


def _list_gaps(instructions: _Step) -> list[_Gap]:
    """Return the noise before, between and after the runs of gates of one interval."""
    gaps = [_Gap([], [], [])]
    for is_gate, run in itertools.groupby(instructions, _is_gate):
        (gaps[-1].next_gates if is_gate else gaps[-1].noise).extend(run)
        if is_gate:
            gaps.append(_Gap(gaps[-1].next_gates, [], []))
    return gaps


class _NoiseAttribution:
    """Decides whether a noise line between two runs of gates follows or precedes its gates.

    Its qubits decide if they are those of some gates, or those that the gates leave idle.
    Otherwise the round's other lines with its name do.
    """

    def __init__(self, gaps: Iterable[_Gap], round_qubits: set[int]) -> None:
        self._round_qubits = round_qubits
        self._idle_gaps: dict[tuple[str, int], list[_Gap]] = defaultdict(list)
        """By channel name and side: the gaps with idle noise that fits only that side."""
        self._matched_sides: dict[str, set[int]] = defaultdict(set)
        self._outer_sides: dict[str, set[int]] = defaultdict(set)
        for gap in gaps:
            idle_sides = self._match_idle_sides(gap)
            for channel in gap.noise:
                if len(sides := self._match_sides(channel, gap)) == 1:
                    self._matched_sides[channel.name] |= sides
                elif len(idle_sides[channel]) == 1:
                    self._idle_gaps[channel.name, min(idle_sides[channel])].append(gap)
                if bool(gap.gates) != bool(gap.next_gates):
                    self._outer_sides[channel.name].add(_TRAILING if gap.gates else _LEADING)

    @staticmethod
    def _match_sides(channel: Instruction, gap: _Gap) -> set[int]:
        candidates = (_TRAILING, gap.gates), (_LEADING, gap.next_gates)
        return {side for side, gates in candidates if _is_noise_of(channel, gates)}

    def _match_idle_sides(self, gap: _Gap) -> dict[Instruction, set[int]]:
        sides: dict[Instruction, set[int]] = {channel: set() for channel in gap.noise}
        for channel in _list_idle_noise(gap.noise, gap.gates, self._round_qubits):
            sides[channel].add(_TRAILING)
        for channel in _list_idle_noise(gap.noise[::-1], gap.next_gates, self._round_qubits):
            sides[channel].add(_LEADING)
        return sides

    def _choose_side(
        self, channel: Instruction, gap: _Gap, idle_sides: dict[Instruction, set[int]]
    ) -> int:
        sides = self._match_sides(channel, gap)
        if idle_sides[channel] and not sides:
            candidates = {  # A match in a single gap can be a coincidence.
                side
                for side in idle_sides[channel]
                if any(other is not gap for other in self._idle_gaps[channel.name, side])
            }
            if len(candidates) == 1:
                return min(candidates)
        gate_qubits = _collect_qubits(gap.gates + gap.next_gates)
        if channel.name in WITHOUT_EFFECT or gate_qubits.isdisjoint(channel.qubits):
            return _TRAILING  # It commutes with both runs.
        matched_sides, outer_sides = (
            self._matched_sides[channel.name],
            self._outer_sides[channel.name],
        )
        if len(sides) != 1:
            repeated_idle_sides = {
                side
                for side in outer_sides
                if len({id(other) for other in self._idle_gaps[channel.name, side]}) > 1
            }
            sides = matched_sides or repeated_idle_sides or outer_sides or {_TRAILING}
        elif sides == {_LEADING} and channel.gate.is_single_qubit_gate:
            idle_noise = [item for item in gap.noise if _TRAILING in idle_sides[item]]
            if channel in idle_noise or not idle_noise:  # It may be that of the earlier gates.
                sides = matched_sides | outer_sides
        if len(sides) > 1:
            raise IrreversibleRoundError(
                channel.line,
                "this noise can belong to the gates before it or after it; separate them by TICK",
            )
        return min(sides)

    def split_noise(self, gap: _Gap) -> tuple[_Step, _Step]:
        """Return the noise of `gap.gates` and that of `gap.next_gates`."""
        parts: tuple[_Step, _Step] = [], []
        idle_sides = self._match_idle_sides(gap)
        side = _TRAILING if gap.gates else _LEADING
        for channel in gap.noise:
            if gap.gates and gap.next_gates and channel.name != "ELSE_CORRELATED_ERROR":
                side = self._choose_side(channel, gap, idle_sides)
            parts[side].append(channel)
        return parts


def _count_noisy_layers(layers: list[_Step], noise: _Step) -> int:
    """Return how many of `layers`, from the one that adjoins `noise`, hold the gates of `noise`."""
    count = 1
    for channel in noise if len(layers) > 1 else ():
        if _is_noise_of(channel, list(itertools.chain(*layers))):
            while not _is_noise_of(channel, list(itertools.chain(*layers[:count]))):
                count += 1
    return count


def _split_interval(gaps: list[_Gap], attribution: _NoiseAttribution) -> Iterator[_Step]:
    """Yield the steps of gates and noise that no `TICK` or wait separates."""
    leading_noise = gaps[0].noise
    for gap in gaps[1:]:
        noise, next_noise = attribution.split_noise(gap)
        steps = _split_layers(gap.gates)
        has_pair_noise = any(item.gate.is_two_qubit_gate for item in noise)
        if has_pair_noise and not _is_entangling(steps[-1]):
            steps = [list(gap.gates)]  # One noisy gate, written as several.
        # Layers that share their noise are one step. A flip at either end can be a measurement's
        # or a reset's.
        shared_noise = [x for x in noise if gap.next_gates or x.name not in _FLIP_NAMES]
        count = _count_noisy_layers(steps[::-1], shared_noise)
        steps[-count:] = [list(itertools.chain(*steps[-count:]))]
        shared_noise = [x for x in leading_noise if gap is not gaps[1] or x.name not in _FLIP_NAMES]
        count = _count_noisy_layers(steps, shared_noise)
        steps[:count] = [[*leading_noise, *itertools.chain(*steps[:count])]]
        steps[-1] += noise
        leading_noise = next_noise
        yield from steps
    if leading_noise:
        yield leading_noise


def _split_steps(instructions: _Step) -> list[_Step]:
    """Each `TICK` and each wait is a step of its own."""
    groups = itertools.groupby(instructions, lambda item: item.name == "TICK" or item.is_wait)
    runs = [(is_separator, _list_gaps(list(run))) for is_separator, run in groups]
    all_gaps = [gap for is_separator, gaps in runs if not is_separator for gap in gaps]
    has_inner_noise = any(gap.gates and gap.next_gates for gap in all_gaps)
    attribution = _NoiseAttribution(
        all_gaps if has_inner_noise else [], _collect_qubits(instructions)
    )
    steps: list[_Step] = []
    for is_separator, gaps in runs:
        steps += (
            [[x] for x in gaps[0].noise] if is_separator else _split_interval(gaps, attribution)
        )
    return steps


def _detach_outer_noise(steps: list[_Step], direction: int) -> _Step:
    """Remove and return the noise of the adjoining measurement or reset from an outermost step.

    Noise stays with the step's gates if it acts on their qubits, once. A single-qubit channel must
    also be of a kind that adjoins the same side of another step with gates of the same width.
    The noise of the idle qubits stays too, if another step has that kind on the same side.

    Args:
        direction: 1 for the noise before the first gate, -1 for that after the last.
    """

    def list_outer_noise(step: _Step) -> _Step:
        return list(itertools.takewhile(lambda item: item.is_noise, step[::direction]))

    def list_idle_noise(step: _Step) -> _Step:
        return _list_idle_noise(list_outer_noise(step)[::-1], step, round_qubits)

    round_qubits = _collect_qubits(itertools.chain(*steps))
    step, *other_steps = steps[::direction]
    noise, gate_qubits = list_outer_noise(step), _collect_qubits(step)
    kinds = {
        item.name
        for other in other_steps
        if any(map(_is_gate, other)) and _is_entangling(other) == _is_entangling(step)
        for item in set(list_outer_noise(other)).difference(list_idle_noise(other))
    }
    owners: dict[tuple[str, str], Instruction] = {}
    for item in noise:  # The line nearest to the gates comes last.
        if item.name in kinds or not item.gate.is_single_qubit_gate:
            groups = (g for g in item.list_groups() if gate_qubits.issuperset(list_qubits(g)))
            owners |= {(item.name, group): item for group in groups}
    idle_kinds = {item.name for other in other_steps for item in list_idle_noise(other)}
    for item in list_idle_noise(step):
        if item.name in idle_kinds:
            owners |= {(item.name, group): item for group in item.list_groups()}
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

    def list_wide_noise(step: _Step) -> _Step:
        """Return the leading lines that act on both idle qubits and those of the gates."""
        qubits = _collect_qubits(step)
        lines = (item for item in list_leading_noise(step) if item.gate.is_single_qubit_gate)
        return [item for item in lines if len({qubit in qubits for qubit in item.qubits}) == 2]

    index, *others = (i for i, step in enumerate(steps) if any(map(_is_gate, step)))
    kinds = {item.name for i in others for item in list_leading_noise(steps[i])}
    noise = list_leading_noise(steps[index])
    if not all(item.gate.is_single_qubit_gate and item.name not in kinds for item in noise):
        kinds = {item.name for i in others for item in list_wide_noise(steps[i])}
        repeated = {
            (item.name, item.targets) for i in others for item in list_leading_noise(steps[i])
        }
        noise = [
            item
            for item in list_wide_noise(steps[index])
            if item.name not in kinds and (item.name, item.targets) not in repeated
        ]
    if noise:
        steps[index : index + 1] = noise, [item for item in steps[index] if item not in noise]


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
    gates = (x._replace(tag="") for x in _mirror_steps([reversal]) + original if _is_gate(x))
    text = format_items(gate.replace_targets(map(indices.get, gate.qubits)) for gate in gates)
    simulator = stim.TableauSimulator()
    # In Stim 1.16, `to_pauli_string` can fail on the tableau of a simulator that has grown.
    simulator.set_inverse_tableau(stim.Tableau(len(qubits)))
    simulator.do(parse_with_stim(text))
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
        if item.is_entangling and is_bell_pair_tag(item.tag):
            raise IrreversibleRoundError(item.line, "a raw pair must come first on its qubits")
        if item.is_entangling and not item.gate.is_two_qubit_gate:
            raise IrreversibleRoundError(item.line, "it has a gate on a Pauli product")
    steps = _split_steps(operations)
    first_noise, last_noise = _detach_outer_noise(steps, 1), _detach_outer_noise(steps, -1)
    _separate_round_noise(steps)
    _check_correlated_errors([*steps, last_noise])
    for reversal in _iterate_reversals(steps):
        if (correction := _find_pauli_correction(operations, reversal)) is not None:
            correction = [gate._replace(is_noiseless=True) for gate in correction]
            return first_noise + reversal + correction + last_noise
    line = next(item.line for item in operations if item.is_entangling)
    raise IrreversibleRoundError(line, "its gates have another effect in reverse order")
