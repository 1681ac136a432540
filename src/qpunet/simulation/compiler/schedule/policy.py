"""A plan's policy as data. The engine executes it and decides nothing itself."""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.compiler.schedule import OPEN_VARIANT, PolicyVariant
from qpunet.support.arrays import Array

TIMER = np.dtype([("pair", "i8"), ("delay", "i8")])
"""The time `delay` picoseconds after the consumption of `pair`."""
SHOT_START, NO_TIMER = -1, -2
"""Further values of a timer's `pair`."""
MAX_POLICY_TIME_S = 500_000
"""The longest timer or preparation. With the longest chain of operations, it is below 2^62 ps."""


class Policy(NamedTuple):
    """What docs/physical-model.md calls the policy. Times are picoseconds.

    Attributes:
        order: int64, the pairs in reservation order.
        slot_counts: shape (2, qpu_count): the communication qubits and the attempt slots that a
            QPU's requests share in that order, or 0 if they can never run short of them.
        borrow_depth: how many unfinished requests a request may overtake at a QPU.
        notice: how long before it happens the start of every request is known.
        prefetch_depth: how many requests of a QPU may have started without being ready.
        preparation_limit: the longest preparation.
        task_timers: `TIMER` by task: it does not start, or a request is not ready, before then.
        prefetch_timers: `TIMER` by pair: its request may start from then on, even if not ready.
        analyzer_counts: by switch, the analyzers that its requests share in that order, or 0 if
            they never wait for one or for its reconfiguration.
        analyzer_share: a link for which this many analyzers are configured takes no other.
        variant: the alternatives that gave the order and the timers.
    """

    order: Array
    slot_counts: Array
    borrow_depth: int
    notice: int
    prefetch_depth: int
    preparation_limit: int
    task_timers: Array
    prefetch_timers: Array
    analyzer_counts: Array
    analyzer_share: int
    variant: PolicyVariant = OPEN_VARIANT

    @property
    def can_prefetch(self) -> bool:
        return bool((self.prefetch_timers["pair"] != NO_TIMER).any())


def create_timers(count: int) -> Array:
    """Return `count` rows of `TIMER` that are not set."""
    timers = np.zeros(count, TIMER)
    timers["pair"] = NO_TIMER
    return timers
