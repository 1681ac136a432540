"""Expands a plan file's gate and reset entries to routing actions, and checks each action."""

import itertools
import sys
from collections import deque
from collections.abc import Hashable, Iterator

import numpy as np
import xxhash

from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.routing_actions import (
    ACTION,
    CLOSE_COPY,
    OPEN_COPY,
    PLACE,
    PROMOTE_COPY,
    RELEASE,
    STORE,
    TELEPORT,
)
from qpunet.simulation.planner.interactions import (
    NO_PIN,
    SAME_SEGMENT,
    UNRELATED,
    Interactions,
    extract_interactions,
)
from qpunet.simulation.planner.plan_files.repetition import (
    append_period,
    count_repeatable_gates,
    find_cycle,
    find_period,
    repeat_entries,
)
from qpunet.simulation.planner.plan_files.schema import ACTION_KINDS, Action, GateEntry, PlanFile
from qpunet.simulation.planner.routing.slots import NO_QPU, apply_action, create_slots
from qpunet.spec.validation import format_value
from qpunet.support.arrays import Array
from qpunet.support.errors import InvalidInputError, RefusalError


def iterate_events(interactions: Interactions) -> Iterator[tuple[int, int, int]]:
    """Yield (position, gate, pin) for each gate and each last reset before a qubit's gate.

    `pin` is `NO_PIN` for a gate. For a reset, it is the qubit's operand of the next `gate`.
    """
    pins = np.flatnonzero(
        (interactions.relations == UNRELATED) & (interactions.next_pins != NO_PIN)
    )
    gates, next_pins = np.arange(len(interactions.positions)), interactions.next_pins[pins]
    events = np.hstack(
        [
            [interactions.positions, gates, np.full_like(gates, NO_PIN)],
            [interactions.reset_positions[pins], next_pins // 2, next_pins],
        ]
    )
    return zip(*events[:, np.argsort(events[0])].tolist(), strict=True)


class _Expander:
    """`entry_name` names the entry being expanded, and `sources` that of each of `actions`.

    Args:
        restart_period: the number of gates after which the qubits return to `placement`.
        is_adapted: whether `plan_file` was made for another number of rounds.
    """

    def __init__(
        self,
        circuit: Circuit,
        interactions: Interactions,
        placement: Array,
        hardware: Hardware,
        plan_file: PlanFile,
        restart_period: int = sys.maxsize,
        is_adapted: bool = False,
    ) -> None:
        self.is_adapted = is_adapted
        self.placement: list[int] = placement.tolist()
        self.restart_period, self.is_restarting = restart_period, False
        self.plan_file, self.hardware = plan_file, hardware
        self.interactions = interactions
        self.pin_qubits: list[int] = self.interactions.qubits.tolist()
        self.labels: list[int] = circuit.qubit_labels.tolist()
        self.qubits_by_label = {label: qubit for qubit, label in enumerate(self.labels)}
        self.capacities = {"data": hardware.data_qubits, "comm": hardware.comm_qubits}
        self.state = create_slots(hardware.data_qubits, placement)
        self.actions: list[tuple[int, int, int, int, int]] = []
        self.sources: list[str] = []
        self.entry_name = ""
        self.position, self.operation_count = 0, len(circuit.operations)
        self.last_pins = [NO_PIN] * circuit.qubit_count
        self.return_qpus: dict[int, int] = {}
        self.opened_pairs: set[int | str] = set()
        entries = sorted(plan_file.gates, key=lambda entry: entry.gate)
        self.last_gates = {entry.pair: entry.gate for entry in entries if entry.pair is not None}

    def _build_error(self, problem: str) -> InvalidInputError:
        return InvalidInputError(f"{self.entry_name}: {problem}")

    def _find_pin(self, gate: int, label: int | None) -> int:
        """Return the operand of `gate` whose Stim index is `label`, or its first for None."""
        if gate >= (gate_count := len(self.interactions.positions)):
            raise self._build_error(f"gate {gate} is not among the circuit's {gate_count} gates")
        labels = [self.labels[qubit] for qubit in self.pin_qubits[2 * gate : 2 * gate + 2]]
        if label is not None and label not in labels:
            raise self._build_error(f"gate {gate} acts on qubits {labels}, not on qubit {label}")
        return 2 * gate + (label == labels[1])

    def _index_entries(self) -> dict[tuple[int, int], int]:
        """Return each entry's index in its list, by the gate and the pin of its event."""
        indices: dict[tuple[int, int], int] = {}
        for index, entry in enumerate(self.plan_file.gates):
            self.entry_name = f"gates[{index}]"
            for label in (entry.operand, *(entry.qubits or ())):
                self._find_pin(entry.gate, label)
            if (first := indices.setdefault((entry.gate, NO_PIN), index)) != index:
                raise self._build_error(f"gates[{first}] already has gate {entry.gate}")
            if entry.protocol == "state" and (entry.keep or entry.pair is not None):
                raise self._build_error('"pair" and "keep" need "protocol": "gate"')
            if entry.protocol == "gate" and entry.returns != "never":
                raise self._build_error('"returns" needs "protocol": "state"')
        for index, reset in enumerate(self.plan_file.resets):
            self.entry_name = f"resets[{index}]"
            key = reset.next_gate, self._find_pin(reset.next_gate, reset.qubit)
            if (first := indices.setdefault(key, index)) != index:
                raise self._build_error(f"resets[{first}] already has this reset")
        return indices

    def _count_free_slots(self, qpu: int, slot: str) -> int:
        if qpu >= self.hardware.qpu_count:
            raise RefusalError(
                f"{self.entry_name}: QPU {qpu} is outside network.qpu_count = "
                f"{self.hardware.qpu_count}"
            )
        if slot == "data":
            return int(self.state.free_counts[qpu])
        return int(self.hardware.comm_qubits[qpu] - self.state.held_counts[qpu])

    def _add_action(self, kind: int, qubit: int, qpu: int, basis: int = 0) -> None:
        if kind == TELEPORT and self.state.get_slot_kind(qubit, qpu):
            kind = PROMOTE_COPY
        demands = [(qpu, "data")] if kind in (STORE, PLACE) else []
        if kind in (OPEN_COPY, TELEPORT):
            demands = [(qpu, "comm"), (self.state.locations[qubit], "comm")]
        for end, slot in demands:
            if self._count_free_slots(end, slot) < 1:
                raise RefusalError(
                    f"{self.entry_name}: qubit {self.labels[qubit]} needs a slot of QPU {end}, but "
                    f"all of its network.{slot}_qubits = {self.capacities[slot][end]} are occupied"
                )
        apply_action(self.state, kind, qubit, int(qpu), 0)
        self.actions.append((self.position, kind, basis, qubit, qpu))
        self.sources.append(self.entry_name)

    def _find_problem(self, kind: int, qubit: int, qpu: int, bases: dict[int, int]) -> str | None:
        """Return why an explicit action is impossible. It may copy the qubits of `bases`."""
        location, slot = self.state.locations[qubit], self.state.get_slot_kind(qubit, qpu)
        pin = self.last_pins[qubit]
        is_idle = pin != NO_PIN and self.interactions.release_positions[pin] <= self.position
        problems = (
            (location == NO_QPU, "is released"),
            (kind == OPEN_COPY and qubit not in bases, "can be copied only before its own gate"),
            (kind == OPEN_COPY and slot, f"or its copy is already on QPU {qpu}"),
            (kind == TELEPORT and qpu == location, f"is already on QPU {qpu}"),
            (
                kind == CLOSE_COPY and qpu not in self.state.list_copies(qubit),
                f"has no copy on QPU {qpu}",
            ),
            (kind == STORE and slot != "comm", f"is in no comm slot of QPU {qpu}"),
            (kind == RELEASE and qpu != location, f"is on QPU {location}, not on QPU {qpu}"),
            (kind == RELEASE and self.state.copy_counts[qubit], "has an open copy"),
            (kind == RELEASE and not is_idle, "has another operation before its next reset"),
        )
        return next((problem for applies, problem in problems if applies), None)

    def _add_explicit_actions(self, key: str, actions: list[Action], pins: range) -> None:
        """Add the list `key` of the current entry. It may copy the qubits of `pins`."""
        entry_name = self.entry_name
        for index, action in enumerate(actions):
            self.entry_name = f"{entry_name}.{key}[{index}]"
            kind, qubit = ACTION_KINDS[action.action], self.qubits_by_label.get(action.qubit)
            if qubit is None:
                raise self._build_error(f"the circuit does not use qubit {action.qubit}")
            pin = self.last_pins[qubit]
            is_finished = pin != NO_PIN and self.interactions.next_pins[pin] == NO_PIN
            is_absent = kind in (CLOSE_COPY, STORE) and not self.state.get_slot_kind(
                qubit, action.qpu
            )
            if self.is_adapted and is_finished and is_absent:
                continue  # The copy closed after its last gate, and no further round needs it.
            bases = {self.pin_qubits[pin]: self.interactions.bases[pin] for pin in pins}
            if problem := self._find_problem(kind, qubit, action.qpu, bases):
                raise self._build_error(f"qubit {action.qubit} {problem}")
            self._add_action(kind, qubit, action.qpu, bases[qubit] if kind == OPEN_COPY else 0)
        self.entry_name = entry_name

    def _choose_slot(self, entry: GateEntry, qubit: int, qpu: int, stays: bool) -> None:
        is_default = entry.slot is None and stays and self._count_free_slots(qpu, "data") > 0
        if (is_default or entry.slot == "data") and self.state.get_slot_kind(qubit, qpu) == "comm":
            self._add_action(STORE, qubit, qpu)

    def _copy_operand(self, entry: GateEntry, pin: int, qpu: int) -> None:
        qubit, partner = self.pin_qubits[pin], self.pin_qubits[pin ^ 1]
        stays = entry.keep or (entry.pair is not None and self.last_gates[entry.pair] > entry.gate)
        if not self.state.can_run_gate((qubit, partner)):
            if entry.pair in self.opened_pairs:
                raise self._build_error(
                    f"pair {format_value(entry.pair)} is not an open copy of qubit "
                    f"{self.labels[qubit]} on QPU {qpu}: it copies another qubit or to another "
                    "QPU, or an operation in another basis has closed it"
                )
            self._add_action(OPEN_COPY, qubit, qpu, self.interactions.bases[pin])
            self._choose_slot(entry, qubit, qpu, stays)
        if entry.pair is not None:
            self.opened_pairs.add(entry.pair)
        self.position += 1
        if not stays and self.state.get_slot_kind(qubit, qpu):
            self._add_action(CLOSE_COPY, qubit, qpu)

    def _move_operand(self, entry: GateEntry, pin: int, qpu: int) -> None:
        qubit = self.pin_qubits[pin]
        source = self.state.locations[qubit]
        self._add_action(TELEPORT, qubit, qpu)
        self._choose_slot(entry, qubit, qpu, entry.returns != "after_gate")
        self.position += 1
        if entry.returns == "after_gate":
            self._add_action(TELEPORT, qubit, source)
            self._add_action(STORE, qubit, source)
        elif entry.returns == "at_reset":
            self.return_qpus.setdefault(qubit, source)

    def _check_raw_pair(self, entry: GateEntry) -> None:
        pin = self._find_pin(entry.gate, entry.operand)
        is_shared = entry.keep or entry.pair is not None or entry.slot == "data"
        has_copy = any(action.action == "copy" for action in entry.before)
        if entry.protocol != "gate" or pin % 2 or is_shared or has_copy:
            raise self._build_error(
                f"gate {entry.gate} is a raw pair, so it cannot move, keep, store or share a qubit "
                'or copy, and its "operand" is its first qubit'
            )

    def _expand_gate(self, gate: int, index: int | None) -> None:
        pins, qubits = range(2 * gate, 2 * gate + 2), self.pin_qubits[2 * gate : 2 * gate + 2]
        position = self.position
        if index is not None or not self.state.can_run_gate(qubits):
            entry = GateEntry(gate) if index is None else self.plan_file.gates[index]
            self.entry_name = f"the default for gate {gate}" if index is None else f"gates[{index}]"
            if self.interactions.is_raw_pair[gate]:
                self._check_raw_pair(entry)
            self._add_explicit_actions("before", entry.before, pins)
            pin = self._find_pin(gate, entry.operand)
            source, qpu = (self.state.locations[self.pin_qubits[p]] for p in (pin, pin ^ 1))
            if source != qpu:
                add_protocol = (
                    self._copy_operand if entry.protocol == "gate" else self._move_operand
                )
                add_protocol(entry, pin, qpu)
        self.position = position + 1
        self.last_pins[qubits[0]], self.last_pins[qubits[1]] = pins
        if index is not None:
            self._add_explicit_actions("after", self.plan_file.gates[index].after, range(0))
        for pin, qubit in zip(pins, qubits, strict=True):
            if self.state.copy_counts[qubit] and self.interactions.relations[pin] < SAME_SEGMENT:
                self._close_copies(qubit)

    def _close_copies(self, qubit: int) -> None:
        for qpu in self.state.list_copies(qubit):
            self._add_action(CLOSE_COPY, qubit, qpu)

    def _begin_restart(self) -> None:
        """Close every copy. The resets before the next gate then move qubits without pairs."""
        self.is_restarting = True
        self.return_qpus.clear()
        for qubit in np.flatnonzero(self.state.copy_counts).tolist():
            self._close_copies(qubit)

    def _finish_restart(self, gate: int) -> None:
        """Teleport each qubit that is not yet in a data slot of its QPU in `placement`."""
        self.is_restarting, self.entry_name = False, f"the return to placement before gate {gate}"
        state = self.state
        targets = {
            qubit: qpu
            for qubit, qpu in enumerate(self.placement)
            if state.get_slot_kind(qubit, qpu) != "data"
        }
        for qubit in np.flatnonzero(state.locations == NO_QPU).tolist():
            self.return_qpus[qubit] = targets.pop(qubit)
        while targets:
            # If all targets are full, a qubit leaves one of them and waits in a comm slot.
            ready = [qubit for qubit, qpu in targets.items() if state.free_counts[qpu]]
            blocking = (q for q in targets if targets[q] != state.locations[q] in targets.values())
            qpu = targets[qubit := next(itertools.chain(ready, blocking))]
            if state.locations[qubit] != qpu:
                self._add_action(TELEPORT, qubit, qpu)
            if ready:
                self._add_action(STORE, qubit, targets.pop(qubit))

    def _expand_reset(self, pin: int, index: int | None) -> None:
        qubit = self.pin_qubits[pin]
        qpu = self.return_qpus.pop(qubit, self.state.locations[qubit])
        self.entry_name = f"the reset of qubit {self.labels[qubit]} before gate {pin // 2}"
        if index is not None:
            self.entry_name, qpu = f"resets[{index}]", self.plan_file.resets[index].qpu
            self._add_explicit_actions("before", self.plan_file.resets[index].before, range(0))
        elif self.is_restarting and self.state.free_counts[self.placement[qubit]]:
            qpu = self.placement[qubit]
        elif self.is_restarting and qpu == NO_QPU:
            qpu = int(np.argmax(self.state.free_counts))
        elif qpu == NO_QPU:
            raise self._build_error('the qubit is released, so it needs an entry in "resets"')
        if (location := self.state.locations[qubit]) != qpu:
            if location != NO_QPU:
                self._add_action(RELEASE, qubit, location)
            self._add_action(PLACE, qubit, qpu)
        self.last_pins[qubit] = NO_PIN

    def expand_all(self) -> tuple[Array, list[str]]:
        """Return the results of `expand_entries`."""
        deque(self.expand_gates(), maxlen=0)
        return np.array(self.actions, ACTION), self.sources

    def describe_state(self) -> Hashable:
        """Return everything on which the expansion of later entries depends."""
        return xxhash.xxh3_128_digest(self.state.contents.data), frozenset(self.return_qpus.items())

    def expand_gates(self) -> Iterator[int]:
        """Expand the entries in order, and yield the number of finished gates after each gate."""
        indices = self._index_entries()
        for position, gate, pin in iterate_events(self.interactions):
            if position >= self.operation_count:
                break
            self.position, index = position, indices.pop((gate, pin), None)
            if pin == NO_PIN:
                if self.is_restarting:
                    self._finish_restart(gate)
                self._expand_gate(gate, index)
                if (gate + 1) % self.restart_period == 0:
                    self._begin_restart()
                yield gate + 1
            else:
                self._expand_reset(pin, index)
        for (gate, pin), index in indices.items():
            raise InvalidInputError(
                f"resets[{index}]: qubit {self.labels[self.pin_qubits[pin]]} has no reset between "
                f"an earlier gate and gate {gate}"
            )


def _find_reset_gates(interactions: Interactions, labels: Array) -> dict[tuple[int, int], int]:
    """Return the gate that follows each reset, by its qubit's Stim index and next gate."""
    reset_gates, finished_count = {}, 0
    for _, gate, pin in iterate_events(interactions):
        if pin == NO_PIN:
            finished_count = gate + 1
        else:
            reset_gates[int(labels[interactions.qubits[pin]]), gate] = finished_count
    return reset_gates


def expand_entries(
    plan_file: PlanFile, circuit: Circuit, placement: Array, hardware: Hardware
) -> tuple[Array, list[str]]:
    """Return the `ACTION` array of `plan_file`, and the name of each action's entry.

    Raises:
        InvalidInputError: an entry does not match `circuit`, or an earlier entry.
        RefusalError: an entry needs a QPU or a slot that `hardware` lacks.
    """
    interactions = extract_interactions(circuit)
    planned_count, gate_count = plan_file.gate_count, len(interactions.positions)
    if planned_count is None or planned_count == gate_count:
        return _Expander(circuit, interactions, placement, hardware, plan_file).expand_all()
    period, cycle = find_period(interactions.qubits, planned_count), range(planned_count)
    if planned_count < min(period, gate_count):
        raise InvalidInputError(
            f"gate_count = {planned_count} is one round, but the circuit's rounds alternate"
        )
    restart_period = sys.maxsize
    if planned_count < gate_count:
        planned_count = count_repeatable_gates(plan_file, planned_count, period)
        expander = _Expander(circuit, interactions, placement, hardware, plan_file)
        counts = itertools.chain([0], itertools.islice(expander.expand_gates(), planned_count))
        states = [expander.describe_state() for count in counts if count % period == 0]
        if not (cycle := find_cycle(states, period)):
            cycle = range(restart_period := planned_count // period * period)

    def expand_repeated(interactions: Interactions) -> tuple[Array, list[str]]:
        reset_gates = _find_reset_gates(interactions, circuit.qubit_labels)
        entries = repeat_entries(plan_file, cycle, gate_count, reset_gates)
        arguments = (placement, hardware, entries, restart_period)
        return _Expander(circuit, interactions, *arguments, is_adapted=True).expand_all()

    try:
        return expand_repeated(interactions)
    except (InvalidInputError, RefusalError):
        # The last round may rely on qubits that change QPU at a reset after their last gate.
        return expand_repeated(append_period(circuit, interactions, period))
