"""Converts between a plan file's `schedule` table and `ScheduleOptions`."""

from collections import Counter
from collections.abc import Sequence
from functools import cached_property
from typing import Literal

import msgspec
import numpy as np

from qpunet.simulation.circuit.model import GATE2, RESET, Circuit
from qpunet.simulation.compiler.routing_actions import OPEN_COPY, TELEPORT
from qpunet.simulation.compiler.schedule import ScheduleOptions, Timer
from qpunet.simulation.compiler.schedule.user_policy import list_timed_operations
from qpunet.simulation.planner.plan_files.schema import (
    PairEntry,
    PairName,
    PrefetchEntry,
    ScheduleTable,
    TimerEntry,
    format_picoseconds,
    parse_picoseconds,
)
from qpunet.spec.validation import format_value
from qpunet.support.arrays import Array
from qpunet.support.errors import InvalidInputError


def _format_entry(entry: object) -> str:
    return format_value(msgspec.to_builtins(entry))


class ScheduleNames:
    """The names of a plan's pairs and operations, which are computed only if a table has one.

    Args:
        circuit: with its products sorted.
        actions: `ACTION` rows.
    """

    def __init__(self, circuit: Circuit, actions: Array) -> None:
        self._circuit, self._actions = circuit, actions

    @cached_property
    def _operations(self) -> Array:
        """The operations that `Timer.target` counts."""
        return self._circuit.operations.take(list_timed_operations(self._circuit))

    @cached_property
    def _gate_targets(self) -> Array:
        return np.flatnonzero(self._operations["kind"] == GATE2)

    @cached_property
    def _pairs(self) -> dict[PairName, int]:
        """Each pair by its `PairEntry`, and then also by a gate's number if it has one."""
        positions = np.flatnonzero(self._circuit.operations["kind"] == GATE2)
        actions = self._actions[np.isin(self._actions["kind"], (OPEN_COPY, TELEPORT))]
        gates, labels = np.searchsorted(positions, actions["position"]), self._circuit.qubit_labels
        operands = self._circuit.operations[["a", "b"]][positions[gates[gates < len(positions)]]]
        pairs: dict[PairName, int] = {}
        counts: Counter[tuple[int, int]] = Counter()
        for pair, key in enumerate(
            zip(labels[actions["qubit"]].tolist(), gates.tolist(), strict=True)
        ):
            pairs[PairEntry(key[0], key[1] if key[1] < len(positions) else None, counts[key])] = (
                pair
            )
            counts[key] += 1
        qubits = actions["qubit"][: len(operands)]
        served = np.flatnonzero((qubits == operands["a"]) | (qubits == operands["b"]))
        pairs.update(zip(gates[served].tolist(), served.tolist(), strict=True))
        return pairs

    @cached_property
    def _pair_names(self) -> dict[int, PairName]:
        return {pair: name for name, pair in self._pairs.items()}

    @cached_property
    def _single_operations(self) -> tuple[Array, Array]:
        """The sorted `_compute_key` of the single-qubit operations, and the target of each."""
        operations, gates = self._operations, self._gate_targets
        targets = np.flatnonzero(operations["kind"] != GATE2)
        bases = np.append(operations["a"][gates], operations["b"][gates]).astype(np.int64)
        pin_keys = np.sort(self._compute_key(bases, np.tile(np.arange(len(gates)), 2)))
        qubits = operations["a"][targets].astype(np.int64)
        rows = np.searchsorted(pin_keys, self._compute_key(qubits, np.searchsorted(gates, targets)))
        last_keys = self._compute_key(qubits, len(gates))
        keys = np.minimum(np.append(pin_keys, last_keys.max(initial=0))[rows], last_keys)
        order = np.argsort(keys, kind="stable")
        return keys[order], targets[order]

    def _compute_key(self, qubits: Array, next_gates: Array | int) -> Array:
        """Combine qubits with their next gates. The gate count stands for none."""
        return np.asarray(qubits * (len(self._gate_targets) + 1) + next_gates)

    @cached_property
    def _qubits_by_label(self) -> dict[int, int]:
        return {label: qubit for qubit, label in enumerate(self._circuit.qubit_labels.tolist())}

    def _find_pair(self, name: PairName, path: str) -> int:
        if (pair := self._pairs.get(name)) is None:
            raise InvalidInputError(f"{path} = {_format_entry(name)}: the plan has no such pair")
        return pair

    def _find_operation(self, entry: TimerEntry, path: str) -> int:
        gate_count = len(self._gate_targets)
        gate = entry.gate if entry.qubit is None else entry.next_gate
        if isinstance(gate, int) and gate >= gate_count:
            raise InvalidInputError(
                f"{path}: gate {gate} is not among the circuit's {gate_count} gates"
            )
        if entry.qubit is None:
            return int(self._gate_targets[entry.gate])
        if (qubit := self._qubits_by_label.get(entry.qubit)) is None:
            raise InvalidInputError(f"{path}: the circuit does not use qubit {entry.qubit}")
        if isinstance(gate, int):
            operands = self._operations[["a", "b"]][self._gate_targets[gate]].item()
            if qubit not in operands:
                labels = self._circuit.qubit_labels[list(operands)].tolist()
                raise InvalidInputError(
                    f"{path}: gate {gate} acts on qubits {labels}, not on qubit {entry.qubit}"
                )
        keys, targets = self._single_operations
        key = self._compute_key(np.array(qubit), gate if isinstance(gate, int) else gate_count)
        targets = targets[np.searchsorted(keys, key) : np.searchsorted(keys, key, "right")]
        index = entry.operation
        if index is None:
            index = int(np.flatnonzero(self._operations["kind"][targets] == RESET).max(initial=0))
        if index >= len(targets):
            raise InvalidInputError(
                f"{path}: qubit {entry.qubit} has {len(targets)} single-qubit operations directly "
                f"before next_gate = {_format_entry(gate)}, so there is no operation {index}"
            )
        return int(targets[index])

    def _describe_operation(self, target: int) -> dict[str, int | None]:
        operation, gate_count = self._operations[target], len(self._gate_targets)
        if operation["kind"] == GATE2:
            return {"gate": int(np.searchsorted(self._gate_targets, target))}
        keys, row = self._single_operations[0], int(self._single_operation_rows[target])
        gate = int(keys[row]) % (gate_count + 1)
        return {
            "qubit": int(self._circuit.qubit_labels[operation["a"]]),
            "next_gate": gate if gate < gate_count else None,
            "operation": row - int(np.searchsorted(keys, keys[row])),
        }

    @cached_property
    def _single_operation_rows(self) -> Array:
        rows, targets = np.zeros(len(self._operations), np.int64), self._single_operations[1]
        rows[targets] = np.arange(len(targets))
        return rows

    def _read_order(self, names: list[PairName]) -> tuple[int, ...]:
        indices: dict[int, int] = {}
        for index, name in enumerate(names):
            path = f"schedule.order[{index}]"
            if (first := indices.setdefault(self._find_pair(name, path), index)) != index:
                raise InvalidInputError(f"{path}: schedule.order[{first}] already has this pair")
        if missing := self._pair_names.keys() - indices.keys():
            raise InvalidInputError(
                f"schedule.order lacks {len(missing):,} of the plan's {len(self._pair_names):,} "
                f"pairs, such as {_format_entry(self._pair_names[min(missing)])}"
            )
        return tuple(indices)

    def _read_timers(
        self, key: str, entries: Sequence[TimerEntry | PrefetchEntry] | Literal["auto"]
    ) -> tuple[Timer, ...] | None:
        def read_timer(entry: TimerEntry | PrefetchEntry, path: str) -> Timer:
            anchor = -1 if entry.after is None else self._find_pair(entry.after, f"{path}.after")
            if entry.request is None:
                assert isinstance(entry, TimerEntry)
                target = self._find_operation(entry, path)
            else:
                target = self._find_pair(entry.request, f"{path}.request")
            return Timer(entry.request is not None, target, anchor, parse_picoseconds(entry.delay))

        if isinstance(entries, str):
            return None
        return tuple(read_timer(x, f"schedule.{key}[{index}]") for index, x in enumerate(entries))

    def read_table(self, table: ScheduleTable) -> ScheduleOptions:
        """Raises `InvalidInputError` if an entry names nothing, or the order lacks a pair."""
        depth = table.prefetch_depth
        if table.prefetch is not None:
            depth = (depth or None) if table.prefetch else 0
        limit = table.preparation_limit
        return ScheduleOptions(
            depth,
            table.order if isinstance(table.order, str) else self._read_order(table.order),
            None if isinstance(table.borrow_depth, str) else table.borrow_depth,
            None if limit == "auto" else parse_picoseconds(limit),
            self._read_timers("timers", table.timers),
            self._read_timers("prefetch_timers", table.prefetch_timers),
            None if isinstance(table.analyzer_share, str) else table.analyzer_share,
        )

    def build_table(self, options: ScheduleOptions) -> dict[str, object]:
        """Return the table that `read_table` turns into `options`, with every default stated."""

        def describe_timer(timer: Timer) -> dict[str, object]:
            entry: dict[str, object] = {}
            if timer.is_request:
                entry["request"] = self._pair_names[timer.target]
            else:
                entry |= self._describe_operation(timer.target)
            if timer.anchor >= 0:
                entry["after"] = self._pair_names[timer.anchor]
            return entry | {"delay": format_picoseconds(timer.delay)}

        order, limit = options.order, options.preparation_limit
        lists = {"timers": options.timers, "prefetch_timers": options.prefetch_timers}
        return {
            "borrow_depth": "auto" if options.borrow_depth is None else options.borrow_depth,
            "analyzer_share": options.analyzer_share or "auto",
            "prefetch_depth": "inf" if options.prefetch_depth is None else options.prefetch_depth,
            "preparation_limit": "auto" if limit is None else format_picoseconds(limit),
            "order": order if isinstance(order, str) else [self._pair_names[x] for x in order],
            **{k: "auto" if v is None else list(map(describe_timer, v)) for k, v in lists.items()},
        }
