"""What waits for what: the rules "Physics" 1 to 3 and 5, and preparations."""

import collections
import dataclasses

from qpunet.simulation.circuit import model
from qpunet.simulation.compiler.protocols.writer import CAT_PAIR
from tests.support.event_simulator.network import to_picoseconds

_TIMED_KINDS = (model.GATE1, model.GATE2, model.MEASURE, model.RESET, model.PAIR, model.TRANSFER)
BARRIER, TICK = "barrier", "tick"


@dataclasses.dataclass(eq=False)
class Operation:
    """A native operation, a barrier, a `TICK`, or a pair's consumption.

    Attributes:
        position: its index in circuit order.
        rows: its rows in the distributed circuit.
        predecessors: what it directly waits for, with the duration of the preparation in between.
        preparations: a list of operations for each prepared qubit.
        pairs: the pairs whose consumption fixes its time.
    """

    kind: object
    qubits: list
    position: int
    rows: list = dataclasses.field(default_factory=list)
    duration: int = 0
    pair: int | None = None
    timer: tuple | None = None
    predecessors: list = dataclasses.field(default_factory=list)
    preparations: list = dataclasses.field(default_factory=list)
    pairs: frozenset = frozenset()

    def compute_end(self, end_times, known_time, consumption_times):
        start = known_time + max(map(sum_durations, self.preparations), default=0)
        for predecessor, preparation_time in self.predecessors:
            start = max(start, end_times[predecessor] + preparation_time)
        if self.timer:
            start = max(start, consumption_times[self.timer[0]] + self.timer[1])
        return start + self.duration


def sum_durations(operations):
    return sum(operation.duration for operation in operations)


def _list_operations(protocols, network):
    """Return the operations in circuit order, with consecutive parts of a native gate merged."""
    waits, delays = collections.defaultdict(list), {}
    for position, qubit, duration_s, continues in protocols.waits.tolist():
        if continues:
            waits[position][-1].append(qubit)
        else:
            waits[position].append([qubit])
        if duration_s:
            delays[position - 1] = to_picoseconds(duration_s)
    operations, qpus, native = [], protocols.qubit_qpus.tolist(), None
    for index, row in enumerate([*protocols.circuit.operations.tolist(), None]):
        for qubits in waits[index]:
            if qubits == [-1] and network.tick_barrier != "none":
                operations.append(Operation(TICK, [], len(operations)))
            elif len(set(qubits)) > 1:
                operations.append(Operation(BARRIER, sorted(set(qubits)), len(operations)))
        if row is None or row[0] not in _TIMED_KINDS:
            continue
        kind, _, duration_code, flags, a, b, argument = row
        if kind == model.GATE1 and flags & model.PROTOCOL and duration_code == model.INSTANT:
            continue  # A cat copy's sign is a correction in the Pauli frame.
        qubits = [a, b] if model.HAS_SECOND_QUBIT[kind] else [a]
        if flags & model.CONTINUES and native and qpus[native.qubits[0]] == qpus[a]:
            operation = native
            operation.qubits += [qubit for qubit in qubits if qubit not in native.qubits]
        else:
            operation = Operation(kind, qubits, len(operations))
            operations.append(operation)
        operation.rows.append(index)
        operation.duration += delays.get(index, network.operation_times[duration_code])
        operation.pair = argument if kind == model.PAIR else None
        native = None if flags & model.PROTOCOL else operation
    return operations


class OperationGraph:
    """The dependencies of a distributed circuit under a policy's preparations and timers.

    Attributes:
        operations: all but the preparations, each after its predecessors.
        half_operations: by pair, the operations on its source's and its destination's qubit.
    """

    def __init__(self, protocols, network, preparation_limit, timers):
        self._rows, self._qpus = protocols.circuit.operations, protocols.qubit_qpus.tolist()
        self.operations, self.half_operations = [], {}
        # By qubit. One is in `_preparations` only while its preparation may continue.
        self._histories = collections.defaultdict(list)
        self._preparations = {qubit: [] for qubit in range(len(self._qpus))}
        # By QPU: its last `TICK` if it has had one, and its operations from that one on.
        self._last_ticks = collections.defaultdict(list)
        self._since_tick = collections.defaultdict(list)
        for operation in _list_operations(protocols, network):
            operation.timer = next((timers[row] for row in operation.rows if row in timers), None)
            if operation.kind == TICK:
                qpus = range(len(network.comm_qubits))
                for group in [qpus] if network.tick_barrier == "global" else zip(qpus):
                    self._add_tick(Operation(TICK, [], operation.position), group)
            elif operation.kind == model.PAIR:
                self._add_pair(operation)
            else:
                self._add_local_operation(operation, preparation_limit)
        self._cancel_preparations(range(len(self._qpus)))
        self.half_operations = {
            pair: [[item for item in history if item.kind != BARRIER] for history in histories]
            for pair, histories in self.half_operations.items()
        }

    def _append(self, operation):
        for qubit in operation.qubits:
            preparation = self._preparations.pop(qubit, [])
            if preparation:
                operation.preparations.append(preparation)
            for predecessor in self._histories[qubit][-1:] + self._last_ticks[self._qpus[qubit]]:
                operation.predecessors.append((predecessor, sum_durations(preparation)))
            self._histories[qubit].append(operation)
            self._since_tick[self._qpus[qubit]].append(operation)
        if operation.kind == model.PAIR:
            operation.pairs = frozenset([operation.pair])
        else:
            timer_pairs = {operation.timer[0]} - {-1} if operation.timer else ()
            pair_sets = [predecessor.pairs for predecessor, _ in operation.predecessors]
            operation.pairs = frozenset(timer_pairs).union(*pair_sets)
        self.operations.append(operation)

    def _cancel_preparations(self, qubits):
        for qubit in qubits:
            for operation in self._preparations.pop(qubit, []):
                self._append(operation)

    def _add_tick(self, tick, qpus):
        qubits = [qubit for qubit, qpu in enumerate(self._qpus) if qpu in qpus]
        self._cancel_preparations(q for q in qubits if self._histories[q] or self._preparations[q])
        for qpu in qpus:
            tick.predecessors += [(operation, 0) for operation in self._since_tick[qpu]]
            self._last_ticks[qpu], self._since_tick[qpu] = [tick], [tick]
        self._append(tick)

    def _add_pair(self, operation):
        """A pair takes any free communication qubits, so it does not wait for their last users."""
        self._cancel_preparations(operation.qubits)
        for qubit in operation.qubits:
            self._histories[qubit] = []
        self._append(operation)
        self.half_operations[operation.pair] = [self._histories[q] for q in operation.qubits]

    def _add_local_operation(self, operation, preparation_limit):
        qubits = operation.qubits
        if operation.kind in (model.RESET, BARRIER):
            self._cancel_preparations(qubits)
        if operation.kind == model.TRANSFER:
            self._cancel_preparations(qubits[1:])  # The slot's previous occupant has met its end.
        flags = self._rows["flags"][operation.rows[0]] if operation.rows else 0
        # A qubit holds no state until it receives a raw pair, so nothing prepares it.
        self._cancel_preparations(q for i, q in enumerate(qubits[:2]) if flags & model.FRESH_A << i)
        if operation.kind == model.RESET:
            self._preparations[qubits[0]] = []
        preparation = self._preparations.get(qubits[0])
        if (
            operation.kind in (model.RESET, model.GATE1)
            and len(qubits) == 1
            and preparation is not None
            and sum_durations([*preparation, operation]) <= preparation_limit
        ):
            preparation.append(operation)
            if operation.timer:
                self._cancel_preparations(qubits)
        else:
            self._append(operation)

    def find_copy_store(self, pair):
        """Return the first operation on a pair's destination if it stores a cat copy, or None."""
        consumption, *operations = self.half_operations[pair][1]
        is_cat_copy = self._rows["code"][consumption.rows[0]] == CAT_PAIR
        return operations[0] if is_cat_copy and operations[0].kind == model.TRANSFER else None

    def list_prerequisites(self, pair):
        """Return the operations that must end before the request of `pair` is ready."""
        (consumption, *source_operations), (_, *destination_operations) = self.half_operations[pair]
        consumers = [consumption, *source_operations[:1], *destination_operations[:1]]
        if store := self.find_copy_store(pair):
            history = self._histories[store.qubits[1]]
            consumers += history[history.index(store) + 1 :][:1]
        return {
            predecessor
            for consumer in consumers
            for predecessor, _ in consumer.predecessors
            if predecessor.position < consumption.position
        }
