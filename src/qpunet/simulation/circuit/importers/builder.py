"""Writes the Stim text of the operations that the Qiskit and Cirq importers read."""

import contextlib
import itertools
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any

import stim

from qpunet.simulation.circuit.gates import GATE_DATA
from qpunet.simulation.circuit.importers import conditions
from qpunet.simulation.circuit.importers.conditions import TRUE, Bit
from qpunet.simulation.circuit.importers.errors import (
    LocatedError,
    Location,
    UnsupportedOperationError,
)
from qpunet.simulation.circuit.importers.matrices import Gates, Rotation
from qpunet.simulation.circuit.importers.rotations import RotationMerger
from qpunet.simulation.circuit.importers.rounds import RecordSorter
from qpunet.simulation.circuit.model import PAULI_NAMES
from qpunet.simulation.circuit.result_order import format_result_order
from qpunet.simulation.circuit.waits import BARRIER_TAG, GATE_PART_TAG, format_delay_tag

_ONLY_PAULIS = "only Pauli gates may depend on a measurement"


class TextBuilder:
    """Writes Stim text, and merges consecutive applications of one instruction into a line.

    Attributes:
        location: of the operation being read.
        condition: under which that operation acts.
    """

    def __init__(self) -> None:
        self.location = Location(0, "", "")
        self.condition = TRUE
        self._parts: list[str] = []
        self._last_header = ""
        self._record_count = 0
        self.sorter = RecordSorter()
        self._used_qubits: set[int] = set()
        self._merger = RotationMerger(self._write_gate)
        self._waits_by_part: dict[int, tuple[str, Sequence[int]]] = {}
        self._conditional_gates: list[tuple[str, tuple[int, ...]]] = []
        self._nonlinear_terms: dict[int, dict[frozenset[int], tuple[int, Location]]] = {}
        """By qubit and product of records: a Pauli that later feedback must cancel."""

    @contextlib.contextmanager
    def locate_errors(self, location: Location) -> Iterator[None]:
        """Turn `UnsupportedOperationError` into an error that names `location`."""
        outer_location, self.location = self.location, location
        try:
            yield
        except UnsupportedOperationError as error:
            raise LocatedError(location, error) from None
        except RecursionError:
            raise LocatedError(location, "has definitions or blocks that nest too deeply") from None
        self.location = outer_location

    @contextlib.contextmanager
    def apply_condition(self, condition: Bit) -> Iterator[None]:
        """Make the operations added inside the context depend on `condition` too."""
        self._write_feedback()
        outer_condition = self.condition
        self.condition = conditions.multiply_bits(outer_condition, condition)
        yield
        self._write_feedback()
        self.condition = outer_condition

    def _write(self, header: str, targets: Sequence[object] = ()) -> None:
        is_merged = header == self._last_header and len(targets) > 0
        self._parts.append(" ".join(["" if is_merged else f"\n{header}", *map(str, targets)]))
        self._last_header = header

    def _write_gate(self, header: str, qubits: Sequence[int]) -> None:
        self._used_qubits.update(qubits)
        self._write(header, qubits)

    def _multiply_conditional_gates(self) -> list[tuple[str, int]]:
        """Return the Paulis, with their qubits, that equal the gates of the current condition."""
        gates, self._conditional_gates = self._conditional_gates, []
        other_names = [name for name, _ in gates if name not in set(PAULI_NAMES)]
        if not other_names:
            return [(name, qubit) for name, (qubit,) in gates]
        qubits = sorted({qubit for _, operands in gates for qubit in operands})
        tableau = stim.Tableau(len(qubits))
        for name, operands in gates:
            tableau.append(GATE_DATA[name].tableau, list(map(qubits.index, operands)))
        try:
            return [("IXYZ"[p], q) for p, q in zip(tableau.to_pauli_string(), qubits, strict=True)]
        except ValueError:
            problem = f"applies {other_names[0]} conditionally; {_ONLY_PAULIS}"
            raise UnsupportedOperationError(problem) from None

    def _write_feedback(self) -> None:
        for name, qubit in self._multiply_conditional_gates():
            self._merger.flush_qubits([qubit])
            for term in sorted(self.condition, key=sorted) if name != "I" else ():
                self._used_qubits.add(qubit)
                if not term:
                    self._write(name + GATE_PART_TAG, [qubit])
                elif len(term) == 1:
                    self._write(f"C{name}", [f"rec[{min(term) - self._record_count}]", qubit])
                else:
                    terms = self._nonlinear_terms.setdefault(qubit, {})
                    pauli, location = terms.pop(term, (0, self.location))
                    if pauli := pauli ^ PAULI_NAMES.index(name):
                        terms[term] = pauli, location

    def _check_feedback(self, qubits: Sequence[int]) -> None:
        for qubit in qubits:
            for _, location in self._nonlinear_terms.pop(qubit, {}).values():
                raise LocatedError(location, conditions.NONLINEAR_PROBLEM)

    def _flush_qubits(self, qubits: Sequence[int], is_z_measurement: bool = False) -> None:
        """Prepare for an operation on `qubits` that is not a unitary gate."""
        if self.condition != TRUE:
            raise UnsupportedOperationError(f"is conditional; {_ONLY_PAULIS}")
        self._check_feedback(qubits)
        self._merger.flush_qubits(qubits, is_z_measurement)

    def add_gates(self, gates: Gates, qubits: Sequence[int]) -> None:
        """Append `gates`, which may include channels and resets, with `qubits` as operands."""
        for gate, indices in gates:
            operands = tuple(qubits[index] for index in indices)
            name = gate.removesuffix(GATE_PART_TAG) if isinstance(gate, str) else ""
            if isinstance(gate, str) and not (name in GATE_DATA and GATE_DATA[name].is_unitary):
                self._flush_qubits(operands)
                self._write_gate(gate, operands)
            elif self.condition == TRUE:
                self._check_feedback(operands)
                self._merger.add_gate(gate, operands, self.location)
            elif isinstance(gate, Rotation):
                raise UnsupportedOperationError("is not a Clifford gate")
            else:
                self._conditional_gates.append((name, operands))

    def add_measurement(self, name: str, target: object, qubits: Sequence[int]) -> Bit:
        """Append one measurement of `qubits`, which `target` spells, and return its result."""
        self._flush_qubits(qubits, name == "M")
        self._used_qubits.update(qubits)
        self._write(name, [target])
        return self.allocate_record()

    def allocate_record(self) -> Bit:
        self._record_count += 1
        return conditions.build_record_bit(self._record_count - 1)

    def assign_record(self, result: Bit, address: Any, qubits: Sequence[int]) -> None:
        """Note that the classical bit with the sort key `address` receives a measured `result`."""
        ((record,),) = result
        self.sorter.add_record(record, address, qubits, self.location)

    def _sort_records(self) -> list[int]:
        """Return the records by classical bit, and then those that no bit receives."""
        order = list(self.sorter.sort_records())
        return order + sorted(set(range(self._record_count)).difference(order))

    def add_line(self, line: str, qubits: Sequence[int] = ()) -> None:
        """Append Stim text that acts on `qubits`. Call `allocate_record` for each result in it."""
        self._flush_qubits(qubits)
        self._used_qubits.update(qubits)
        self._write(line)

    def _add_wait(self, tag: str, qubits: Sequence[int]) -> None:
        self._waits_by_part[len(self._parts)] = tag, qubits
        self._write("")

    def add_delay(self, duration_s: float, qubits: Sequence[int]) -> None:
        self._flush_qubits(qubits)
        if duration_s:
            self._add_wait(format_delay_tag(duration_s), qubits)

    def add_barrier(self, qubits: Sequence[int]) -> None:
        """A barrier constrains the schedule, so it holds whatever the current condition is."""
        self._write_feedback()
        self._merger.flush_qubits(qubits)
        if len(qubits) > 1:
            self._add_wait(BARRIER_TAG, qubits)

    def _find_waiting_qubits(self) -> set[int]:
        """Return the used qubits, and unused ones whose waits can delay a used qubit.

        The other qubits of a barrier over a whole device must not take slots.
        """
        barriers = {
            part: self._used_qubits.intersection(qubits)
            for part, (tag, qubits) in self._waits_by_part.items()
            if tag == BARRIER_TAG
        }
        parts_by_qubit = defaultdict(list)
        for part, (_, qubits) in self._waits_by_part.items():
            for qubit in set(qubits) - self._used_qubits:
                parts_by_qubit[qubit].append(part)
        return self._used_qubits | {
            qubit
            for qubit, parts in parts_by_qubit.items()
            for earlier, later in itertools.pairwise(parts)
            if later in barriers and barriers[later].isdisjoint(barriers.get(earlier, ()))
        }

    def build_text(self, *, sorts_results: bool = True) -> str:
        self._flush_qubits([*self._nonlinear_terms, *self._merger.residuals])
        waiting_qubits = self._find_waiting_qubits()
        for part, (tag, qubits) in self._waits_by_part.items():
            targets = " ".join(str(qubit) for qubit in qubits if qubit in waiting_qubits)
            self._parts[part] = f"\nI{tag} {targets}" if targets else ""
        if sorts_results and (order := self._sort_records()) != sorted(order):
            self._write(format_result_order(order))
        return "".join(self._parts).lstrip() + "\n"
