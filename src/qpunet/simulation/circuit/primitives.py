"""Translation of scanned Stim instructions to primitive operations, one gate type at a time."""

import functools
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
import stim

from qpunet.simulation.circuit import channels, model
from qpunet.simulation.circuit.gates import (
    CONTROLLED_PAULI_NAMES,
    GATE_DATA,
    SINGLE_QUBIT_CODES,
    decompose_two_qubit_gate,
)
from qpunet.simulation.circuit.model import OPERATION, PAULI_NAMES, PAULI_Z
from qpunet.simulation.circuit.products import PHASE_GATE_CODES, build_chains
from qpunet.simulation.circuit.scanner import (
    GATE_NAMES,
    QUBIT_TARGET,
    RECORD_TARGET,
    WITHOUT_EFFECT,
    ScannedText,
)
from qpunet.support.arrays import Array

# Kinds that the parser moves from the operations to other fields of `Circuit`.
DETECTOR_START = 252
WAIT_START = 253
"""`code` is the wait's kind, `b` its number of qubits and `argument` its instruction."""
DETECTOR_RECORD = 254
OBSERVABLE_RECORD = 255
"""`b` is the observable."""

_CONTROLLED_PAULI_CODES = {name: code for code, name in CONTROLLED_PAULI_NAMES.items()}


@dataclass(frozen=True)
class FoldedCircuit:
    """The operations of each instruction, once, in text order.

    Qubits are Stim's indices. `argument` is the k of `rec[-k]` in operations that read a record, an
    index of `ScannedText.arguments` in `CORRELATED`, and unset in operations that write a record.

    Attributes:
        operations: `OPERATION`.
        instructions: the instruction of each operation.
    """

    operations: Array
    instructions: Array
    channels1: Array
    channels2: Array


def _build_operations(count: int, **fields: int | Array) -> Array:
    operations = np.zeros(count, OPERATION)
    for name, values in {"a": -1, "b": -1, "argument": -1, **fields}.items():
        operations[name] = values
    return operations


def _get_basis(name: str) -> int:
    """Return the Pauli of a measurement or reset instruction such as `MRX`, `MYY` or `R`."""
    return PAULI_NAMES.index(name[-1]) if name[-1] in PAULI_NAMES else PAULI_Z


def _find_groups_with_repeats(groups: Array, qubits: Array) -> Array:
    """Return the distinct values of `groups` in which a qubit occurs more than once."""
    keys = np.sort(groups.astype(np.int64) << 32 | qubits)
    return np.unique(keys[1:][keys[1:] == keys[:-1]] >> 32)


class _Translator:
    """Each `add_*` method takes a gate name and the indices of all targets of that gate."""

    def __init__(self, scanned: ScannedText) -> None:
        self.scanned = scanned
        self.owners, self.values, self.types, self.inverted, self.joined = (
            np.ascontiguousarray(scanned.targets[field])
            for field in ("instruction", "value", "type", "inverted", "joined")
        )
        self.operations = [_build_operations(0)]
        self.sort_keys = [np.zeros(0, np.int64)]
        self.rows_by_width: dict[int, dict[tuple[float, ...], int]] = {4: {}, 16: {}}

    def _append_operations(
        self, operations: Array, instructions: Array, ranks: int | Array
    ) -> None:
        """Operations end up ordered by instruction, then by rank, then by the order of calls."""
        self.operations.append(operations)
        self.sort_keys.append(instructions.astype(np.int64) << 32 | ranks)

    def _emit_operations(self, targets: Array, **fields: int | Array) -> None:
        """Add one operation at the position of each of `targets`."""
        self._append_operations(
            _build_operations(len(targets), **fields), self.owners[targets], targets
        )

    def _map_arguments(self, targets: Array, convert: Callable[[tuple[float, ...]], int]) -> Array:
        """Return `convert` of each target's instruction arguments, calling it once per value."""
        indices = self.scanned.instructions["arguments"][self.owners[targets]]
        used = np.flatnonzero(np.bincount(indices))
        results = np.zeros(len(self.scanned.arguments), np.int32)
        results[used] = [convert(self.scanned.arguments[index]) for index in used.tolist()]
        mapped: Array = results[indices]
        return mapped

    def _intern_channel(self, name: str, arguments: tuple[float, ...]) -> int:
        row = channels.build_channel_row(name, arguments)
        rows = self.rows_by_width[len(row)]
        return rows.setdefault(row, len(rows))

    def _get_channel_rows(self, name: str, targets: Array) -> Array:
        return self._map_arguments(targets, functools.partial(self._intern_channel, name))

    def _get_flip_rows(self, targets: Array) -> Array:
        return self._map_arguments(
            targets, lambda flip: self._intern_channel("X_ERROR", flip) if any(flip) else -1
        )

    def _find_instructions(self, name: str) -> Array:
        return np.flatnonzero(self.scanned.instructions["gate"] == GATE_NAMES.index(name))

    def mark_waits(self) -> None:
        """Add a `WAIT_START` for each wait. Call this first, so that it precedes its gates."""
        ticks, waits = self._find_instructions("TICK"), self.scanned.waits
        instructions = np.concatenate([ticks, np.fromiter(waits, np.int64)])
        starts, stops = np.searchsorted(self.owners, [instructions, instructions + 1])
        markers = _build_operations(
            len(instructions),
            kind=WAIT_START,
            code=np.array([model.TICK] * len(ticks) + [kind for kind, _ in waits.values()]),
            b=stops - starts,
            argument=instructions,
        )
        is_kept = (stops > starts) | (markers["code"] == model.TICK)
        self._append_operations(markers[is_kept], instructions[is_kept], 0)

    def add_single_qubit_gates(self, name: str, targets: Array) -> None:
        is_instant = np.isin(self.owners[targets], [*self.scanned.waits, *self.scanned.gate_parts])
        self._emit_operations(
            targets,
            kind=model.GATE1,
            code=SINGLE_QUBIT_CODES[name],
            duration=np.where(is_instant, model.INSTANT, model.ONE_QUBIT_GATE_TIME),
            a=self.values[targets],
        )

    def add_two_qubit_gates(self, name: str, targets: Array) -> None:
        pairs = targets.reshape(-1, 2)
        is_quantum = (self.types[pairs[:, 0]] | self.types[pairs[:, 1]]) == QUBIT_TARGET
        is_raw = np.isin(self.owners[pairs[:, 0]], self.scanned.raw_pairs)
        for target in pairs[is_raw & ~(is_quantum & (name == "CX")), 0]:
            problem = "only CX on two qubits makes a raw pair, as in CX[bell_pair] 0 1"
            raise self.scanned.build_error(self.owners[target], problem)
        if not is_quantum.all():
            self._add_feedback(name, pairs[~is_quantum])
            pairs, is_raw = pairs[is_quantum], is_raw[is_quantum]
        for index, (kind, code, a, b) in enumerate(decompose_two_qubit_gate(name)):
            self._emit_operations(
                pairs[:, 0],
                kind=kind,
                code=code,
                duration=model.INSTANT if index else model.TWO_QUBIT_GATE_TIME,
                flags=model.CONTINUES if index else is_raw * model.BELL_PAIR,
                a=self.values[pairs[:, a]],
                b=self.values[pairs[:, b]] if b >= 0 else -1,
            )

    def _add_feedback(self, name: str, pairs: Array) -> None:
        """Sweep bits are 0, so only pairs of a record and a qubit have an effect."""
        code = _CONTROLLED_PAULI_CODES[name]
        paulis = code & 3, code >> 2
        for side in range(2):
            bits, others = pairs[:, side], pairs[:, 1 - side]
            is_classical = self.types[bits] != QUBIT_TARGET
            if paulis[side] != PAULI_Z and is_classical.any():
                problem = f"a record or sweep bit can only be the Z-type operand of {name}"
                raise self.scanned.build_error(self.owners[bits[is_classical][0]], problem)
            selected = (self.types[bits] == RECORD_TARGET) & (self.types[others] == QUBIT_TARGET)
            self._emit_operations(
                bits[selected],
                kind=model.FEEDBACK,
                code=paulis[1 - side],
                a=self.values[others[selected]],
                argument=self.values[bits[selected]],
            )

    def add_measurements(self, name: str, targets: Array) -> None:
        self._emit_operations(
            targets,
            kind=model.MEASURE,
            code=_get_basis(name),
            duration=model.MEASUREMENT_TIME,
            flags=self.inverted[targets] * model.INVERTED,
            a=self.values[targets],
            b=self._get_flip_rows(targets),
        )

    def add_resets(self, name: str, targets: Array) -> None:
        """The resets of `MR` follow all of its measurements, unless it repeats a qubit."""
        owners, qubits = self.owners[targets], self.values[targets]
        if GATE_DATA[name].produces_measurements:
            self.add_measurements(name, targets)
        resets = _build_operations(
            len(targets),
            kind=model.RESET,
            code=_get_basis(name),
            duration=model.RESET_TIME,
            a=qubits,
        )
        is_interleaved = np.isin(owners, _find_groups_with_repeats(owners, qubits))
        self._append_operations(resets, owners, np.where(is_interleaved, targets, len(self.owners)))

    def add_pads(self, name: str, targets: Array) -> None:
        self._emit_operations(
            targets, kind=model.PAD, code=self.values[targets], b=self._get_flip_rows(targets)
        )

    def add_one_qubit_noise(self, name: str, targets: Array) -> None:
        rows = self._get_channel_rows(name, targets)
        self._emit_operations(targets, kind=model.NOISE1, a=self.values[targets], argument=rows)

    def add_two_qubit_noise(self, name: str, targets: Array) -> None:
        first, second = targets[::2], targets[1::2]
        rows = self._get_channel_rows(name, first)
        self._emit_operations(
            first, kind=model.NOISE2, a=self.values[first], b=self.values[second], argument=rows
        )

    def add_heralded_noise(self, name: str, targets: Array) -> None:
        rows = self._get_channel_rows(name, targets)
        self._emit_operations(targets, kind=model.HERALD, a=self.values[targets], b=rows)

    def add_correlated_noise(self, name: str, targets: Array) -> None:
        instructions = self._find_instructions(name)
        members = _build_operations(
            len(instructions),
            kind=model.CORRELATED,
            code=name != "E",
            argument=self.scanned.instructions["arguments"][instructions],
        )
        self._append_operations(members, instructions, 0)
        self._emit_operations(
            targets, kind=model.CORRELATED_TARGET, code=self.types[targets], a=self.values[targets]
        )

    def add_detectors(self, name: str, targets: Array) -> None:
        instructions = self._find_instructions(name)
        self._append_operations(
            _build_operations(len(instructions), kind=DETECTOR_START), instructions, 0
        )
        self._emit_operations(targets, kind=DETECTOR_RECORD, argument=self.values[targets])

    def add_observables(self, name: str, targets: Array) -> None:
        is_record = self.types[targets] == RECORD_TARGET
        self._emit_operations(
            targets,
            kind=np.where(is_record, OBSERVABLE_RECORD, model.PROBE),
            code=self.types[targets] & 3,
            a=np.where(is_record, -1, self.values[targets]),
            b=self._map_arguments(targets, lambda arguments: int(arguments[0])),
            argument=self.values[targets],
        )

    def add_products(self, name: str, targets: Array) -> None:
        if GATE_DATA[name].is_two_qubit_gate:
            is_first = np.arange(len(targets)) % 2 == 0
            paulis = np.full(len(targets), _get_basis(name), np.uint8)
        else:
            is_first, paulis = ~self.joined[targets], self.types[targets]
        products, first_targets = np.cumsum(is_first) - 1, targets[is_first]
        is_negative = np.bincount(products, self.inverted[targets]) % 2 == 1
        for product in _find_groups_with_repeats(products, self.values[targets]).tolist():
            factors = slice(*np.searchsorted(products, [product, product + 1]))
            is_negative[product] ^= self._merge_factors(targets[factors], paulis[factors])
        weights = np.bincount(products[paulis != 0], minlength=len(first_targets))

        if GATE_DATA[name].produces_measurements:
            flip_rows = self._get_flip_rows(first_targets)
            centers = _build_operations(
                len(weights),
                kind=model.MEASURE,
                duration=model.MEASUREMENT_TIME,
                flags=is_negative * model.INVERTED,
                b=flip_rows,
            )
            empty = weights == 0
            self._emit_operations(
                first_targets[empty], kind=model.PAD, code=is_negative[empty], b=flip_rows[empty]
            )
        else:
            centers = _build_operations(
                len(weights),
                kind=model.GATE1,
                code=PHASE_GATE_CODES[(is_negative ^ (name == "SPP_DAG")).astype(int), PAULI_Z],
                duration=np.where(
                    weights > 1, model.TWO_QUBIT_GATE_TIME, model.ONE_QUBIT_GATE_TIME
                ),
            )
        kept, qubits = weights > 0, self.values[targets[paulis != 0]]
        chains = build_chains(centers[kept], weights[kept], qubits, paulis[paulis != 0])
        ranks = np.repeat(first_targets[kept], 2 * weights[kept] - 1)
        self._append_operations(chains, self.owners[ranks], ranks)

    def _merge_factors(self, targets: Array, paulis: Array) -> bool:
        """Multiply each qubit's `paulis` into its first one, in place. Return if the sign is -1."""
        first_indices: dict[int, int] = {}
        sign = 1
        for index, qubit in enumerate(self.values[targets].tolist()):
            if (first := first_indices.setdefault(qubit, index)) != index:
                left, right = (stim.PauliString(PAULI_NAMES[paulis[i]]) for i in (first, index))
                sign *= (left * right).sign
                paulis[first] ^= paulis[index]
                paulis[index] = model.PAULI_I
        if sign.imag:
            problem = "a Pauli product is anti-Hermitian, such as X0*Z0 in place of Y0"
            raise self.scanned.build_error(self.owners[targets[0]], problem)
        return sign == -1

    def select_method(self, name: str) -> Callable[[str, Array], None]:
        """Return the `add_*` method for the instruction `name`."""
        gate = GATE_DATA[name]
        for applies, method in (
            (name == "DETECTOR", self.add_detectors),
            (name == "OBSERVABLE_INCLUDE", self.add_observables),
            (name == "MPAD", self.add_pads),
            (name in ("E", "ELSE_CORRELATED_ERROR"), self.add_correlated_noise),
            (name in channels.ONE_QUBIT_CHANNELS, self.add_one_qubit_noise),
            (name in channels.TWO_QUBIT_CHANNELS, self.add_two_qubit_noise),
            (name in channels.HERALDED_CHANNELS, self.add_heralded_noise),
            (name in SINGLE_QUBIT_CODES, self.add_single_qubit_gates),
            (gate.is_two_qubit_gate and gate.is_unitary, self.add_two_qubit_gates),
            (gate.is_two_qubit_gate or gate.takes_pauli_targets, self.add_products),
            (gate.is_reset, self.add_resets),
            (gate.produces_measurements, self.add_measurements),
        ):
            if applies:
                return method
        raise NotImplementedError(f"no translation for the Stim instruction {name}")

    def build_result(self) -> FoldedCircuit:
        sort_keys = np.concatenate(self.sort_keys)
        order = np.argsort(sort_keys, kind="stable")
        channels1, channels2 = (
            np.array(list(rows), np.float64).reshape(-1, width)
            for width, rows in self.rows_by_width.items()
        )
        operations = np.concatenate(self.operations).take(order)
        instructions = (sort_keys[order] >> 32).astype(np.int32)
        return FoldedCircuit(operations, instructions, channels1, channels2)


def translate_instructions(scanned: ScannedText) -> FoldedCircuit:
    """Return the primitive operations of `scanned`, without expanding its blocks."""
    translator = _Translator(scanned)
    translator.mark_waits()
    gates = scanned.instructions["gate"].astype(np.uint8)
    target_gates = gates[translator.owners]
    for gate in np.flatnonzero(np.bincount(gates)).tolist():
        if (name := GATE_NAMES[gate]) not in WITHOUT_EFFECT:
            translator.select_method(name)(name, np.flatnonzero(target_gates == gate))
    return translator.build_result()
