"""Seeded random routings that use every kind of action, however wastefully."""

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.gates import CONJUGATED_PAULI
from qpunet.simulation.compiler import routing_actions as actions


class _RoutingBuilder:
    """Tracks the slots. Every QPU must have a data slot for each of the circuit's qubits."""

    def __init__(self, generator, placement, hardware):
        self._random, self._hardware = generator, hardware
        self._qpus, self.rows, self.position, self.exchange_count = list(placement), [], 0, 0
        # By (qubit, QPU): the basis of each cat copy, and what occupies communication slots.
        self._copies, self._in_comm_slot = {}, set()
        self._move_rate, self._store_rate, self._close_rate = (
            generator.choice(rates) for rates in ([0, 0, 0.2, 0.7], [0, 0.3, 1], [1, 1, 0.7, 0.2])
        )

    def _add_action(self, kind, qubit, qpu, basis=0):
        self.rows.append((self.position, kind, basis, qubit, qpu))

    def _close_copy(self, qubit, qpu):
        self._add_action(actions.CLOSE_COPY, qubit, qpu)
        del self._copies[qubit, qpu]
        self._in_comm_slot.discard((qubit, qpu))

    def close_copies(self, qubit=None, kept_basis=None):
        for (root, qpu), basis in list(self._copies.items()):
            if qubit in (None, root) and basis != kept_basis:
                self._close_copy(root, qpu)

    def _store(self, qubit, qpu):
        self._add_action(actions.STORE, qubit, qpu)
        self._in_comm_slot.remove((qubit, qpu))

    def _free_comm_slots(self, source, destination):
        hardware = self._hardware
        is_linked = hardware.link_classes[source, destination] >= 0
        for qpu in (source, destination) if is_linked else range(hardware.qpu_count):
            demand = hardware.hop_end_slots[qpu] * (1 if qpu in (source, destination) else 2)
            occupants = sorted(key for key in self._in_comm_slot if key[1] == qpu)
            self._random.shuffle(occupants)
            for key in occupants[max(hardware.comm_qubits[qpu] - demand, 0) :]:
                (self._close_copy if key in self._copies else self._store)(*key)

    def _send_qubit(self, qubit, qpu, basis=None):
        """Copy the qubit in `basis`, or move it if that is None."""
        source = self._qpus[qubit]
        if (qubit, qpu) in self._copies:
            self._add_action(actions.PROMOTE_COPY, qubit, qpu)
            del self._copies[qubit, qpu]
        else:
            self._free_comm_slots(source, qpu)
            self._add_action(
                actions.OPEN_COPY if basis else actions.TELEPORT, qubit, qpu, basis or 0
            )
            self._in_comm_slot.add((qubit, qpu))
            if self._random.random() < self._store_rate:
                self._store(qubit, qpu)
        if basis:
            self._copies[qubit, qpu] = basis
        else:
            self._in_comm_slot.discard((qubit, source))
            self._qpus[qubit] = qpu

    def _route_gate(self, operands):
        (qubit, basis), (other, _) = self._random.sample(operands, 2)
        source, destination = self._qpus[qubit], self._qpus[other]
        has_copy = (qubit, destination) in self._copies or (other, source) in self._copies
        if source == destination:
            return
        if self._random.random() >= self._move_rate:
            if not has_copy:
                self._send_qubit(qubit, destination, basis)
            return
        self._send_qubit(qubit, destination)
        bystanders = [
            index
            for index, qpu in enumerate(self._qpus)
            if qpu == destination and index not in (qubit, other)
        ]
        if bystanders and self._random.random() < 0.3:
            self.exchange_count += (qubit, destination) in self._in_comm_slot
            self._send_qubit(self._random.choice(bystanders), source)

    def _release_qubit(self, qubit):
        self.close_copies(qubit)
        self._add_action(actions.RELEASE, qubit, self._qpus[qubit])
        self._in_comm_slot.discard((qubit, self._qpus[qubit]))
        self._qpus[qubit] = None

    def add_operation(self, kind, code, a, b, is_last_use):
        """Add the actions around an operation. With `is_last_use`, `a` is next reset, if used."""
        if kind == model.GATE1:
            for key, basis in self._copies.items():
                self._copies[key] = int(CONJUGATED_PAULI[code, basis]) if key[0] == a else basis
        elif kind == model.MEASURE:
            self.close_copies(a, code)
        elif kind == model.RESET:
            self.close_copies(a)
            if self._qpus[a] is None:
                self._qpus[a] = self._random.randrange(self._hardware.qpu_count)
                self._add_action(actions.PLACE, a, self._qpus[a])
        elif kind == model.GATE2:
            operands = [(a, code & 3), (b, code >> 2)]
            for qubit, basis in operands:
                self.close_copies(qubit, basis)
            self._route_gate(operands)
        self.position += 1
        if kind == model.GATE2 and self._random.random() < self._close_rate:
            self.close_copies()
        if is_last_use and self._random.random() < self._move_rate:
            self._release_qubit(a)


def generate_routing(generator, circuit, placement, hardware):
    """Return a routing drawn with the `random.Random` `generator`, and its number of exchanges."""
    builder = _RoutingBuilder(generator, placement, hardware)
    rows, next_kinds = [], {}
    for kind, code, _, _, a, b, _ in reversed(circuit.operations.tolist()):
        is_last_use = kind != model.GATE1 and next_kinds.get(a, model.RESET) == model.RESET
        rows.append((kind, code, a, b, is_last_use and a >= 0))
        next_kinds |= dict.fromkeys([a, b] if model.HAS_SECOND_QUBIT[kind] else [a], kind)
    for row in reversed(rows):
        builder.add_operation(*row)
    builder.close_copies()
    routing = actions.Routing(np.array(placement, np.int32), np.array(builder.rows, actions.ACTION))
    return routing, builder.exchange_count
