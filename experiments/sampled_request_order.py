"""Rejected: orders a wave's requests by simulating their start times (journal/scheduler.md).

It replaces `_color_requests` in `qpunet.compiler.schedule`. Times are in mean generation times.
"""

import numpy as np

from qpunet.arrays import Array

SAMPLE_COUNT = 32
PROTOCOL_TIME = 0.035
REMAINING_LOAD_WEIGHT = 0.25


def order_requests(qpus: Array, waves: Array, qpu_count: int, comm_qubit_count: int) -> list[int]:
    """Repeatedly pick the request that can start first, preferring QPUs with much work left.

    Args:
        qpus: shape (request_count, 2), the ends of each request.
        waves: the wave of each request.
    """
    generator = np.random.default_rng(0)
    pools = np.zeros((qpu_count, comm_qubit_count, SAMPLE_COUNT))
    triggers, begins, ends = np.zeros((3, qpu_count, SAMPLE_COUNT))
    order = []
    for wave in np.unique(waves):
        pending = np.flatnonzero(waves == wave)
        loads = np.bincount(qpus[pending].ravel(), minlength=qpu_count)
        triggers[loads > 0], begins[loads > 0] = begins[loads > 0], ends[loads > 0]
        while len(pending):
            starts = np.maximum(pools[qpus[pending], 0], triggers[qpus[pending]]).max(axis=1)
            urgency = loads[qpus[pending]].sum(axis=1) * REMAINING_LOAD_WEIGHT / comm_qubit_count
            best = np.argmin(starts.mean(axis=1) - urgency)
            pair = qpus[pending[best]]
            herald = starts[best] + generator.exponential(size=SAMPLE_COUNT)
            pools[pair, 0] = np.maximum(herald, begins[pair].max(axis=0)) + PROTOCOL_TIME
            ends[pair] = np.maximum(ends[pair], pools[pair, 0])
            pools[pair] = np.sort(pools[pair], axis=1)
            loads[pair] -= 1
            order.append(int(pending[best]))
            pending = np.delete(pending, best)
    return order
