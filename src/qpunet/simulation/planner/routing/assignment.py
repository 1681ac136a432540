"""Where each gate should run, before slot limits are applied, and first choices of its operands."""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.planner.interactions import (
    SAME_LIFETIME,
    SAME_SEGMENT,
    Interactions,
    label_runs,
)
from qpunet.support.arrays import Array


class Assignment(NamedTuple):
    """The router's input. It follows the assignment wherever the slot limits allow.

    Attributes:
        placement: int32 per qubit: its initial QPU.
        primary_qubits: int32 per pin: the QPU of the qubit's primary qubit during that gate.
        sites: int32 per gate: the QPU that runs it. An operand whose primary qubit is elsewhere is
            copied.
        keeps: bool per pin: whether the pin's copy stays open for a later gate.
    """

    placement: Array
    primary_qubits: Array
    sites: Array
    keeps: Array


def _count_equal(keys: Array) -> Array:
    """Return how often each element's value occurs in `keys`."""
    _, inverse, counts = np.unique(keys, return_inverse=True, return_counts=True)
    return counts.take(inverse)


def _count_run_lengths(runs: Array) -> Array:
    """Return `_count_equal` of a result of `label_runs`."""
    return np.bincount(runs).take(runs)


def get_partner_values(pin_values: Array) -> Array:
    """Return, for each pin, the value of its gate's other pin."""
    return pin_values.reshape(-1, 2)[:, ::-1].ravel()


def select_sides(scores: Array) -> Array:
    """Return each gate's operand (int32, 0 or 1) with the higher score, or 0 if they are equal."""
    return np.greater(scores[1::2], scores[::2]).astype(np.int32)


def _count_partners(runs: Array, pin_qpus: Array) -> Array:
    """Return, for each pin, how many pins of its run have their partner on the same QPU."""
    partner_qpus = get_partner_values(pin_qpus)
    return _count_equal(runs.astype(np.int64) << 32 | partner_qpus)


def choose_copied_sides(interactions: Interactions, pin_qpus: Array, sharing: int) -> Array:
    """Return the operand of each gate whose copy serves more gates, or has the longer segment.

    Pins can share a copy if their relation is at least `sharing`.
    """
    use_counts = _count_partners(label_runs(interactions, sharing), pin_qpus)
    return select_sides(
        use_counts << 32 | _count_run_lengths(label_runs(interactions, SAME_SEGMENT))
    )


def choose_teleported_sides(interactions: Interactions, pin_qpus: Array) -> Array:
    """Return the operand of each gate that moves to the other's QPU by state teleportation.

    It is the one with the shorter lifetime, since a reset returns it without a pair; among equals,
    the one with more of its lifetime's gates on that QPU.
    """
    lifetimes = label_runs(interactions, SAME_LIFETIME)
    use_counts = _count_partners(lifetimes, pin_qpus)
    return select_sides(use_counts - (_count_run_lengths(lifetimes) << 32))
