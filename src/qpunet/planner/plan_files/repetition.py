"""Adapts a plan file to the same periodic circuit with another number of rounds."""

import itertools
from collections.abc import Hashable, Sequence

import numpy as np
from msgspec.structs import replace

from qpunet.arrays import Array
from qpunet.errors import InvalidInputError
from qpunet.planner.plan_files.schema import PlanFile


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


def repeat_entries(plan_file: PlanFile, cycle: range, gate_count: int) -> PlanFile:
    """Return the plan of `gate_count` gates that repeats the entries of `cycle` from its end on.

    The entries that are kept stay in front, so that errors name their indices in the file.
    """
    last_gates = {entry.pair: entry.gate for entry in sorted(plan_file.gates, key=lambda e: e.gate)}
    # A pair's name would join its repetitions, and `keep` says the same without one.
    gates = [
        entry
        if entry.pair is None
        else replace(entry, pair=None, keep=entry.keep or last_gates[entry.pair] > entry.gate)
        for entry in plan_file.gates
    ]
    shifts = range(0, gate_count - cycle.start, len(cycle))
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
            if entry.next_gate in source and entry.next_gate + shift < gate_count
        ],
    )
