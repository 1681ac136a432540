"""Backward propagation: which detectors and observables a fault at each position flips.

A target is a detector index, or `detector_count + observable index`. A sensitivity is a set of
targets, named by its id in a `SetPool`. Walking the circuit backwards, `qubit_sets[qubit]` holds
the sensitivities to an X and to a Z error on that qubit at the current position.
"""

from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.commutation import anticommute
from qpunet.simulation.circuit.gates import CONJUGATED_PAULI
from qpunet.simulation.circuit.model import PAULI_X, PAULI_Z, Circuit
from qpunet.simulation.kernels.jit import inline_int64_kernel, inline_kernel, leaf_kernel
from qpunet.simulation.kernels.set_pool import (
    EMPTY_SET,
    SetPool,
    add_set,
    create_pool,
    get_table,
    has_free_slot,
    run_with_pool,
    xor_sets,
)
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array


class Sensitivities(NamedTuple):
    """The effect of every single fault of a circuit.

    Attributes:
        pool: the sets that the ids name.
        operation_sets: int32, shape (operation_count, 4): the ids for X on `a`, Z on `a`, X on `b`
            and Z on `b`, inserted directly after the operation. 0 where there is no such qubit.
        record_sets: int32, shape (record_count,): the id for a flip of each record.
        gauge_target: a target whose value is random in the noiseless circuit, or -1.
    """

    pool: SetPool
    operation_sets: Array
    record_sets: Array
    gauge_target: int

    @property
    def sets(self) -> SetTable:
        return get_table(self.pool)


class _State(NamedTuple):
    """`gauge_sets[0]` is the id of a nonempty set that a stabilizer flips, if one was found."""

    qubit_sets: Array
    record_sets: Array
    operation_sets: Array
    gauge_sets: Array


def propagate_sensitivities(circuit: Circuit) -> Sensitivities:
    """Return the sensitivities of an input or distributed circuit.

    Raises:
        RefusalError: the sets exceed `set_pool.MAX_ELEMENT_COUNT` entries.
    """
    operations = circuit.operations
    state = _State(
        np.zeros((circuit.qubit_count, 2), np.int32),
        np.zeros(circuit.record_count, np.int32),
        np.zeros((len(operations), 4), np.int32),
        np.zeros(1, np.int32),
    )
    targets = _list_record_targets(circuit)
    pool = run_with_pool(
        create_pool(len(operations) // 4, int(targets.sizes.max(initial=1))),
        circuit.record_count,
        lambda pool, position: _add_record_sets(pool, position, targets, state.record_sets),
    )
    pool = run_with_pool(
        pool,
        len(operations),
        lambda pool, position: _undo_operations(pool, position, operations, state),
    )
    # Z on any qubit stabilizes the initial state.
    gauge_set = max(state.gauge_sets[0], state.qubit_sets[:, 1].max(initial=EMPTY_SET))
    gauge_target = -1 if gauge_set == EMPTY_SET else int(pool.elements[pool.offsets[gauge_set]])
    return Sensitivities(pool, state.operation_sets, state.record_sets, gauge_target)


def _list_record_targets(circuit: Circuit) -> SetTable:
    parities = (circuit.detectors, circuit.observables)
    records = np.concatenate([parity.records for parity in parities])
    sizes = np.concatenate([np.diff(parity.offsets) for parity in parities])
    targets = np.repeat(np.arange(len(sizes), dtype=np.int32), sizes)
    target_counts = np.bincount(records, minlength=circuit.record_count)
    return SetTable.from_sizes(target_counts, targets[np.argsort(records, kind="stable")])


@leaf_kernel
def _add_record_sets(pool: SetPool, position: int, targets: SetTable, record_sets: Array) -> int:
    while position < len(record_sets) and has_free_slot(pool):
        start, end = targets.offsets[position], targets.offsets[position + 1]
        record_sets[position] = add_set(pool, targets.elements, start, end)
        position += 1
    return position


@inline_int64_kernel
def _get_pauli_set(pool: SetPool, sets: Array, qubit: int, pauli: int) -> int:
    x_set = sets[qubit, 0] if pauli & PAULI_X else EMPTY_SET
    z_set = sets[qubit, 1] if pauli & PAULI_Z else EMPTY_SET
    return xor_sets(pool, x_set, z_set)


@inline_int64_kernel
def _spread_sensitivity(pool: SetPool, sets: Array, qubit: int, pauli: int, set_id: int) -> None:
    """Make each error on `qubit` that anticommutes with `pauli` flip set `set_id` too."""
    for column in range(2):
        if anticommute(1 << column, pauli):
            sets[qubit, column] = xor_sets(pool, sets[qubit, column], set_id)


@inline_kernel
def _undo_operation(pool: SetPool, sets: Array, record_sets: Array, operation: Any) -> int:
    """Move `sets` to before `operation`.

    Returns:
        The id of a set that a stabilizer of the state after `operation` flips. Its targets are
        random, so it is empty in a valid circuit.
    """
    kind, code, a, b = operation["kind"], operation["code"], operation["a"], operation["b"]
    record, gauge_set = operation["argument"], EMPTY_SET
    if kind == model.GATE1:
        x_set = _get_pauli_set(pool, sets, a, CONJUGATED_PAULI[code, PAULI_X])
        z_set = _get_pauli_set(pool, sets, a, CONJUGATED_PAULI[code, PAULI_Z])
        sets[a, 0], sets[a, 1] = x_set, z_set
    elif kind == model.GATE2:
        a_set = _get_pauli_set(pool, sets, a, code & 3)
        _spread_sensitivity(pool, sets, a, code & 3, _get_pauli_set(pool, sets, b, code >> 2))
        _spread_sensitivity(pool, sets, b, code >> 2, a_set)
    elif kind == model.FEEDBACK:
        pauli_set = _get_pauli_set(pool, sets, a, code)
        record_sets[record] = xor_sets(pool, record_sets[record], pauli_set)
    elif kind in (model.MEASURE, model.PROBE):
        if kind == model.MEASURE:
            gauge_set = _get_pauli_set(pool, sets, a, code)
        _spread_sensitivity(pool, sets, a, code, record_sets[record])
    elif kind == model.RESET:
        gauge_set = _get_pauli_set(pool, sets, a, code)
        sets[a, 0] = sets[a, 1] = EMPTY_SET
    elif kind == model.PAIR:
        for column in range(2):
            gauge_set = max(gauge_set, xor_sets(pool, sets[a, column], sets[b, column]))
            sets[a, column] = sets[b, column] = EMPTY_SET
    elif kind == model.TRANSFER:
        for column in range(2):
            sets[a, column], sets[b, column] = sets[b, column], sets[a, column]
    return gauge_set


@leaf_kernel
def _undo_operations(pool: SetPool, position: int, operations: Array, state: _State) -> int:
    """Continue the backward walk, of which `position` operations are done."""
    while position < len(operations) and has_free_slot(pool):
        index = len(operations) - 1 - position
        position += 1
        operation = operations[index]
        if operation["a"] < 0:
            continue
        for column in range(2):
            state.operation_sets[index, column] = state.qubit_sets[operation["a"], column]
            if operation["kind"] in (model.GATE2, model.NOISE2, model.PAIR, model.TRANSFER):
                state.operation_sets[index, 2 + column] = state.qubit_sets[operation["b"], column]
        gauge_set = _undo_operation(pool, state.qubit_sets, state.record_sets, operation)
        state.gauge_sets[0] = max(state.gauge_sets[0], gauge_set)
    return position
