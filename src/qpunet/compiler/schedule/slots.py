"""How many communication qubits each QPU uses, and the dependencies that keep it within them.

Each communication qubit is a lock that remote tasks share if they return it themselves, and own if
they keep a cat copy or a temporarily moved qubit in it. Any order of requests that respects the
locks leaves enough slots for each of them, so deadlock is impossible.
"""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit import model
from qpunet.compiler.hardware import Hardware
from qpunet.compiler.protocols import DistributedCircuit
from qpunet.compiler.routes import Routes
from qpunet.compiler.schedule.tasks import (
    DEPENDENCY,
    ORDER_ONLY,
    add_dependency,
    get_protocol_time,
)
from qpunet.kernels.jit import kernel

_SPARE_SLOT_FACTOR = 4
"""A pool's cost grows with its size, so it has at most this many times the slots that its QPU's
qubits can use at once. The others would stay idle."""


class Pools(NamedTuple):
    """Arrays of shape (2, qpu_count), for communication qubits and for attempt capacity.

    Attributes:
        sizes: the slots in use.
        is_contended: whether requests whose qubits are ready can need more than the QPU has.
        is_reused: whether all requests together need more than the QPU has.
    """

    sizes: Array
    is_contended: Array
    is_reused: Array


def size_pools(
    distributed: DistributedCircuit, tasks: Array, routes: Routes, hardware: Hardware
) -> Pools:
    """Return the pools for `routes` in the order of pairs."""
    operations, qpu_count = distributed.circuit.operations, hardware.qpu_count
    # A qubit is the source of one ready request at a time, and of the next at least a protocol time
    # later. An end that takes longer than that holds the slots of several of them.
    remote_tasks = tasks[tasks["pair"] >= 0]
    hold_times = np.zeros(len(routes.qpus), np.int64)
    for side, entries in enumerate((routes.offsets[:-1], routes.offsets[1:] - 1)):
        hold_times[entries[remote_tasks["pair"]]] = remote_tasks["durations"][:, side]
    overlaps = -(-hold_times // max(get_protocol_time(hardware), 1))
    overlaps = overlaps.clip(1, len(routes.qpus) + 1)
    sources = operations["a"][np.flatnonzero(operations["kind"] == model.PAIR) + 1]
    keys = sources[routes.requests].astype(np.int64) * qpu_count + routes.qpus
    keys, key_indices = np.unique(keys, return_inverse=True)
    peaks, totals = np.zeros((2, 2, qpu_count), np.int64)
    for row, counts in enumerate((routes.slot_counts, routes.attempt_counts)):
        source_peaks = np.zeros(len(keys), np.int64)
        np.maximum.at(source_peaks, key_indices, counts if row else counts * overlaps)
        peaks[row] = np.bincount(keys % qpu_count, source_peaks, qpu_count)
        totals[row] = np.bincount(routes.qpus, counts, qpu_count)
    comm_counts = np.bincount(distributed.qubit_qpus[distributed.is_comm_qubit], None, qpu_count)
    slot_counts = np.minimum(hardware.comm_qubits, _SPARE_SLOT_FACTOR * (peaks[0] + comm_counts))
    peaks[0] += np.bincount(tasks["qpus"][tasks["release_task"] >= 0, 1], None, qpu_count)
    attempt_limits = np.minimum(slot_counts, hardware.link.max_parallel_attempts or slot_counts)
    limits = np.stack(
        [hardware.comm_qubits, np.where(attempt_limits < slot_counts, attempt_limits, totals[1])]
    )
    return Pools(
        np.stack([slot_counts, attempt_limits]), np.minimum(peaks, totals) > limits, totals > limits
    )


@kernel
def lock_comm_qubits(
    tasks: Array, route_offsets: Array, route_qpus: Array, slot_counts: Array, lock_offsets: Array
) -> Array:
    """Return the `ORDER_ONLY` dependencies of the locks.

    QPU q has the locks `lock_offsets[q]:lock_offsets[q + 1]`. Sharers take the highest free locks,
    and an owner takes the one that has been free longest, so that they rarely meet.
    """
    claim_count = slot_counts.sum()
    dependencies, count = np.empty(2 * claim_count, DEPENDENCY), 0
    release_tasks = np.full(lock_offsets[-1], -1, np.int32)
    last_shares = np.full(lock_offsets[-1], -1, np.int32)
    shares, share_count = np.empty((claim_count, 2), np.int32), 0  # (task, previous share)
    for index, task in enumerate(tasks):
        if task.pair < 0:
            continue
        start, stop = route_offsets[task.pair], route_offsets[task.pair + 1]
        for position in range(start, stop):
            qpu, needed_count = route_qpus[position], slot_counts[position]
            first_lock, last_lock = lock_offsets[qpu], lock_offsets[qpu + 1] - 1
            if position == stop - 1 and task.release_task >= 0:
                owned = last_lock
                for lock in range(first_lock, last_lock):
                    is_older = owned == last_lock or release_tasks[lock] < release_tasks[owned]
                    if release_tasks[lock] < index and is_older:
                        owned = lock
                count = add_dependency(dependencies, count, release_tasks[owned], index, ORDER_ONLY)
                while last_shares[owned] >= 0:
                    sharer, previous = shares[last_shares[owned], 0], shares[last_shares[owned], 1]
                    count = add_dependency(dependencies, count, sharer, index, ORDER_ONLY)
                    last_shares[owned] = previous
                release_tasks[owned] = task.release_task
                needed_count -= 1
            for lock in range(last_lock, first_lock - 1, -1):
                if needed_count == 0:
                    break
                if release_tasks[lock] < index:
                    count = add_dependency(
                        dependencies, count, release_tasks[lock], index, ORDER_ONLY
                    )
                    shares[share_count, 0], shares[share_count, 1] = index, last_shares[lock]
                    last_shares[lock] = share_count
                    share_count += 1
                    needed_count -= 1
    return dependencies[:count]
