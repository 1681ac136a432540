"""A plan's policy as data. The engine executes it and decides nothing itself."""

from typing import Any, NamedTuple

import numpy as np

from qpunet.arrays import Array, ArrayBundle

TIMER = np.dtype([("pair", "i8"), ("delay", "i8")])
"""The time `delay` picoseconds after the consumption of `pair`."""
SHOT_START, NO_TIMER = -1, -2
"""Further values of a timer's `pair`."""
_TIMER_FIELDS = ("task_timers", "prefetch_timers")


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
    """

    order: Array
    slot_counts: Array
    borrow_depth: int
    notice: int
    prefetch_depth: int
    preparation_limit: int
    task_timers: Array
    prefetch_timers: Array


def create_timers(count: int) -> Array:
    """Return `count` rows of `TIMER` that are not set."""
    timers = np.zeros(count, TIMER)
    timers["pair"] = NO_TIMER
    return timers


def encode_choices(policy: Policy) -> dict[str, Array]:
    """Return the fields that take long to choose, with only the timers that are set."""
    arrays = {"order": np.diff(policy.order, prepend=0).astype(np.int32)}
    for name in _TIMER_FIELDS:
        timers = getattr(policy, name)
        rows = np.flatnonzero(timers["pair"] != NO_TIMER)
        arrays[f"{name} rows"] = np.diff(rows, prepend=0).astype(np.int32)
        arrays[f"{name} pairs"] = np.diff(timers["pair"][rows], prepend=0).astype(np.int32)
        arrays[f"{name} delays"] = timers["delay"][rows]
    return arrays


def apply_choices(policy: Policy, arrays: ArrayBundle) -> Policy:
    """Return `policy` with the fields in a result of `encode_choices`."""
    fields: dict[str, Any] = {"order": np.cumsum(arrays["order"])}
    for name in _TIMER_FIELDS:
        fields[name] = timers = create_timers(len(getattr(policy, name)))
        rows = np.cumsum(arrays[f"{name} rows"])
        timers["pair"][rows] = np.cumsum(arrays[f"{name} pairs"])
        timers["delay"][rows] = arrays[f"{name} delays"]
    return policy._replace(**fields)
