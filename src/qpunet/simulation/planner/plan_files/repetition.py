"""Adapts a plan file to the same periodic circuit with another number of rounds."""

import dataclasses
import itertools
from collections.abc import Hashable, Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.planner.interactions import (
    NO_PIN,
    UNRELATED,
    Interactions,
    extract_interactions,
)
from qpunet.simulation.planner.plan_files.schema import PlanFile
from qpunet.support.arrays import Array
from qpunet.support.errors import InvalidInputError


def find_period(pin_qubits: Array, planned_count: int) -> int:
    """Return the number of gates after which a circuit repeats, given the qubits of its gates.

    That is one round, or two if they alternate their gate order.

    Raises:
        InvalidInputError: the circuit does not consist of rounds that `planned_count` gates fill.
    """
    pairs = np.sort(pin_qubits.reshape(-1, 2)).astype(np.int64) @ [1 << 32, 1]
    common_count = np.gcd(len(pairs), planned_count) if len(pairs) and planned_count else 0
    lengths = np.arange(1, common_count + 1)
    for length in lengths[common_count % lengths == 0].tolist():
        rounds = pairs.reshape(-1, length)
        if (rounds == rounds[0]).all():
            return int(length)
        if (rounds[2:] == rounds[:-2]).all() and not np.ptp(np.sort(rounds[:2]), axis=0).any():
            return int(2 * length)
    raise InvalidInputError(
        f"gate_count = {planned_count}, but the circuit has {len(pairs)} two-qubit gates, "
        "and they are not another number of the same rounds"
    )


def append_period(circuit: Circuit, interactions: Interactions, period: int) -> Interactions:
    """Return `interactions` with the gates of one more period, at positions beyond the circuit.

    A reset that follows its qubit's last gate then has a next gate, by which an entry names it.
    """
    operations, gate_count = circuit.operations, len(interactions.positions)
    gates = operations[interactions.positions[(gate_count + np.arange(period)) % period]]
    extended = extract_interactions(
        dataclasses.replace(circuit, operations=np.append(operations, gates))
    )
    pins = np.flatnonzero(interactions.next_pins == NO_PIN)
    pins = pins[extended.relations[pins] != UNRELATED]
    extended.relations[pins], extended.next_pins[pins] = UNRELATED, NO_PIN
    extended.release_positions[pins] = interactions.release_positions[pins]
    return extended


def count_repeatable_gates(plan_file: PlanFile, planned_count: int, period: int) -> int:
    """Return the gates of the whole periods before the first release that no reset entry follows.

    Such a qubit has had its last operation, but a longer circuit still needs it. If that is in the
    first period, the result is `planned_count`.
    """
    last_resets = {
        entry.qubit: entry.next_gate
        for entry in sorted(plan_file.resets, key=lambda entry: entry.next_gate)
    }
    lists = [(entry.gate, entry.before + entry.after) for entry in plan_file.gates]
    lists += [(entry.next_gate, entry.before) for entry in plan_file.resets]
    gates = [
        gate
        for gate, actions in lists
        for action in actions
        if action.action == "release" and last_resets.get(action.qubit, -1) < gate
    ]
    return min([*gates, planned_count]) // period * period or planned_count


def find_cycle(states: Sequence[Hashable], period: int) -> range:
    """Return the gates between the two most distant equal `states`, which are `period` apart.

    The range is empty if no state recurs.
    """
    first_indices: dict[Hashable, int] = {}
    cycles = [
        range(first_indices.setdefault(state, index) * period, index * period)
        for index, state in enumerate(states)
    ]
    return max(cycles, key=len)


def repeat_entries(
    plan_file: PlanFile, cycle: range, gate_count: int, reset_gates: Mapping[tuple[int, int], int]
) -> PlanFile:
    """Return the plan of `gate_count` gates that repeats the entries of `cycle` from its end on.

    The entries that are kept stay in front, so that errors name their indices in the file.

    Args:
        reset_gates: by a reset entry's `qubit` and `next_gate`, the gate that follows the reset.
    """
    last_gates = {entry.pair: entry.gate for entry in sorted(plan_file.gates, key=lambda e: e.gate)}
    # A pair's name would join its repetitions, and `keep` says the same without one.
    gates = [
        entry
        if entry.pair is None
        else replace(entry, pair=None, keep=entry.keep or last_gates[entry.pair] > entry.gate)
        for entry in plan_file.gates
    ]
    shifts = range(0, gate_count - cycle.start + 1, len(cycle))
    copies = list(
        zip(shifts, itertools.chain([range(cycle.stop)], itertools.repeat(cycle)), strict=False)
    )
    return replace(
        plan_file,
        gate_count=gate_count,
        gates=[
            replace(entry, gate=entry.gate + shift)
            for shift, source in copies
            for entry in gates
            if entry.gate in source and entry.gate + shift < gate_count
        ],
        resets=[
            replace(entry, next_gate=entry.next_gate + shift)
            for shift, source in copies
            for entry in plan_file.resets
            if reset_gates.get((entry.qubit, entry.next_gate), entry.next_gate) in source
            and (
                entry.next_gate + shift < gate_count
                or (entry.qubit, entry.next_gate + shift) in reset_gates
            )
        ],
    )
