"""Writes a routing as a plan file that expands to exactly the same actions.

Actions that a gate's protocol implies are left out, and the others are listed.
"""

from collections import defaultdict
from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit.model import BELL_PAIR, Circuit
from qpunet.simulation.circuit.products import sort_products
from qpunet.simulation.compiler.routing_actions import (
    CLOSE_COPY,
    OPEN_COPY,
    PLACE,
    PROMOTE_COPY,
    RELEASE,
    STORE,
    TELEPORT,
    Routing,
)
from qpunet.simulation.compiler.schedule import ScheduleOptions
from qpunet.simulation.planner.interactions import NO_PIN, extract_interactions
from qpunet.simulation.planner.plan_files.expansion import iterate_events
from qpunet.simulation.planner.plan_files.schedule import ScheduleNames
from qpunet.simulation.planner.plan_files.schema import (
    ACTION_KINDS,
    PLAN_FILE_VERSION,
    Action,
    GateEntry,
    PlanFile,
    PurificationEntry,
    ResetEntry,
    format_plan_file,
)
from qpunet.simulation.planner.routing.slots import apply_action, create_slots
from qpunet.support.errors import QpunetError

_ACTION_NAMES = {kind: name for name, kind in ACTION_KINDS.items()} | {PROMOTE_COPY: "move"}


class _Row(NamedTuple):
    kind: int
    qubit: int
    qpu: int


class _PlanFileWriter:
    """`last_entries` has the latest entry that each open copy served, by its qubit and QPU."""

    def __init__(self, circuit: Circuit, routing: Routing) -> None:
        self.labels: list[int] = circuit.qubit_labels.tolist()
        qpu_count = np.append(routing.placement, routing.actions["qpu"]).max(initial=0) + 1
        self.state = create_slots(np.zeros(qpu_count), routing.placement)
        self.gates: list[GateEntry] = []
        self.resets: list[ResetEntry] = []
        self.last_entries: dict[tuple[int, int], GateEntry] = {}
        self.rows_by_position: dict[int, list[_Row]] = defaultdict(list)
        for position, kind, _, qubit, qpu in routing.actions.tolist():
            self.rows_by_position[position].append(_Row(kind, qubit, qpu))

    def _apply_rows(self, rows: list[_Row]) -> None:
        for row in rows:
            apply_action(self.state, *row, 0)
            if row.kind in (CLOSE_COPY, PROMOTE_COPY):
                self.last_entries.pop((row.qubit, row.qpu), None)

    def _convert_rows(self, rows: list[_Row]) -> list[Action]:
        return [Action(_ACTION_NAMES[kind], self.labels[qubit], qpu) for kind, qubit, qpu in rows]

    def _take_rows_after(self, position: int, qubits: list[int]) -> list[_Row]:
        """Return the rows at `position` that belong to the gate on `qubits` before it."""
        rows = self.rows_by_position.get(position, [])
        count = 0
        for index, row in enumerate(rows):
            if row.kind in (OPEN_COPY, PLACE):
                break
            ends_copy = row.kind in (CLOSE_COPY, PROMOTE_COPY)
            if row.qubit in qubits and (ends_copy or (count == index and row.kind != RELEASE)):
                count = index + 1
        taken, rows[:count] = rows[:count], []
        return taken

    def _split_protocol(self, rows: list[_Row], qubits: list[int]) -> int:
        """Apply `rows`. Return where the last ones start that bring an operand to its partner."""
        start = len(rows) - 1
        if start > 0 and rows[start] == rows[start - 1]._replace(kind=STORE):
            start -= 1
        if start < 0:
            return 0
        self._apply_rows(rows[:start])
        kind, qubit, qpu = rows[start]
        is_needed = kind in (TELEPORT, PROMOTE_COPY) or (
            kind == OPEN_COPY and not self.state.can_run_gate(qubits)
        )
        self._apply_rows(rows[start:])
        partner = qubits[qubit == qubits[0]]
        is_protocol = is_needed and qubit in qubits and self.state.locations[partner] == qpu
        return start if is_protocol else len(rows)

    def _describe_copy(self, entry: GateEntry, qubits: list[int], after: list[_Row]) -> None:
        """Name the copy that serves the gate, and remove from `after` a close that this implies."""
        locations = [self.state.locations[qubit] for qubit in qubits]
        for qubit, qpu in zip(qubits, reversed(locations), strict=True):
            if locations[0] != locations[1] and self.state.get_slot_kind(qubit, qpu):
                entry.operand = self.labels[qubit]
                if previous := self.last_entries.get((qubit, qpu)):
                    previous.pair = previous.gate if previous.pair is None else previous.pair
                    entry.pair, previous.keep = previous.pair, False
                self.last_entries[qubit, qpu] = entry
                entry.keep = after[:1] != [_Row(CLOSE_COPY, qubit, qpu)]
                if not entry.keep:
                    self._apply_rows([after.pop(0)])
                    entry.slot = None if entry.slot == "comm" else entry.slot
                return

    def _describe_move(self, entry: GateEntry, qubit: int, source: int, after: list[_Row]) -> None:
        """Name the moved `qubit`, and remove from `after` its return to the QPU `source`."""
        entry.protocol, entry.operand = "state", self.labels[qubit]
        if after[:2] == [_Row(TELEPORT, qubit, source), _Row(STORE, qubit, source)]:
            entry.returns = "after_gate"
            self._apply_rows([after.pop(0), after.pop(0)])
        if entry.slot == ("data" if entry.returns == "never" else "comm"):
            entry.slot = None

    def add_gate(
        self, gate: int, position: int, qubits: list[int], is_event_next: bool, is_raw_pair: bool
    ) -> None:
        """`is_event_next` says whether the next operation is an event, with rows of its own."""
        before = self.rows_by_position.pop(position, [])
        if is_event_next:
            after = self._take_rows_after(position + 1, qubits)
        else:
            after = self.rows_by_position.pop(position + 1, [])
        sources = {qubit: self.state.locations[qubit] for qubit in qubits}
        if not (before or after or sources[qubits[0]] != sources[qubits[1]]):
            return
        entry = GateEntry(gate, (self.labels[qubits[0]], self.labels[qubits[1]]))
        start = self._split_protocol(before, qubits)
        if is_raw_pair and start < len(before) and before[start].kind != OPEN_COPY:
            start = len(before)  # A move cannot be a raw pair's protocol.
        if start < len(before):
            kind, qubit, qpu = before[start]
            entry.slot = self.state.get_slot_kind(qubit, qpu)
            if kind != OPEN_COPY:
                moves = (row for row in before[:start] if row.kind in (TELEPORT, PROMOTE_COPY))
                sources |= {row.qubit: row.qpu for row in moves}
                self._describe_move(entry, qubit, sources[qubit], after)
        if entry.protocol == "gate":
            self._describe_copy(entry, qubits, after)
        self._apply_rows(after)
        entry.before, entry.after = self._convert_rows(before[:start]), self._convert_rows(after)
        self.gates.append(entry)

    def add_reset(self, next_gate: int, position: int, qubit: int) -> None:
        if rows := self.rows_by_position.pop(position, []):
            self._apply_rows(rows)
            qpu = int(self.state.locations[qubit])
            if rows[-1] == (PLACE, qubit, qpu):
                rows.pop()
            # An entry implies the release only if the qubit changes its QPU.
            if rows and rows[-1][:2] == (RELEASE, qubit) and rows[-1].qpu != qpu:
                rows.pop()
            before = self._convert_rows(rows)
            self.resets.append(ResetEntry(self.labels[qubit], next_gate, qpu, before))


def write_plan_file(circuit: Circuit, routing: Routing, options: ScheduleOptions) -> str:
    """Return the plan file of `routing`, whose actions must adjoin a gate or precede a reset."""
    circuit = sort_products(circuit, routing.placement)
    interactions = extract_interactions(circuit)
    writer, pin_qubits = _PlanFileWriter(circuit, routing), interactions.qubits.tolist()
    events = list(iterate_events(interactions))
    positions = {position for position, _, _ in events}
    for position, gate, pin in events:
        if pin == NO_PIN:
            qubits = pin_qubits[2 * gate : 2 * gate + 2]
            is_raw_pair = bool(circuit.operations["flags"][position] & BELL_PAIR)
            writer.add_gate(gate, position, qubits, position + 1 in positions, is_raw_pair)
        else:
            writer.add_reset(gate, position, pin_qubits[pin])
    for position in writer.rows_by_position:
        raise QpunetError(f"a plan file cannot express the actions before operation {position}")
    return format_plan_file(
        PlanFile(
            version=PLAN_FILE_VERSION,
            gate_count=len(interactions.positions),
            placement=dict(zip(writer.labels, routing.placement.tolist(), strict=True)),
            purification=[
                PurificationEntry((a, b), n) for a, b, n in routing.purification.tolist()
            ],
            gates=writer.gates,
            resets=writer.resets,
        ),
        ScheduleNames(circuit, routing.actions).build_table(options),
    )
