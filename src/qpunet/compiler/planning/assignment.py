"""Where each gate should run, before slot limits are applied; and the fixed strategies."""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.planning.interactions import (
    SAME_LIFETIME,
    SAME_SEGMENT,
    Interactions,
    label_runs,
)


class Assignment(NamedTuple):
    """The router's input. It follows the assignment wherever the slot limits allow.

    Attributes:
        placement: int32 per qubit: its initial QPU.
        roots: int32 per pin: the QPU of the qubit's root during that gate.
        sites: int32 per gate: the QPU that runs it. An operand whose root is elsewhere is copied.
        keeps: bool per pin: whether the pin's copy stays open for a later gate.
    """

    placement: Array
    roots: Array
    sites: Array
    keeps: Array


def _count_equal(keys: Array) -> Array:
    """Return how often each element's value occurs in `keys`."""
    _, inverse, counts = np.unique(keys, return_inverse=True, return_counts=True)
    return counts.take(inverse)


def get_partner_values(pin_values: Array) -> Array:
    """Return, for each pin, the value of its gate's other pin."""
    return pin_values.reshape(-1, 2)[:, ::-1].ravel()


def select_pins(scores: Array) -> Array:
    """Return each gate's pin with the higher score, or its first pin if the scores are equal."""
    return np.arange(0, len(scores), 2) + scores.reshape(-1, 2).argmax(axis=1)


def _combine_keys(runs: Array, qpus: Array) -> Array:
    return runs.astype(np.int64) << 32 | qpus


def find_reused_copies(runs: Array, roots: Array, sites: Array) -> Array:
    """Return, for each pin, whether it uses a copy that a later pin of its run uses too."""
    pin_sites = np.repeat(sites, 2)
    copied_pins = np.flatnonzero(roots != pin_sites)[::-1]
    _, last_uses = np.unique(_combine_keys(runs, pin_sites)[copied_pins], return_index=True)
    keeps = roots != pin_sites
    keeps[copied_pins[last_uses]] = False
    return keeps


def assign_copies(interactions: Interactions, placement: Array, relation: int) -> Assignment:
    """Teleport gates only. Pins share a copy if they are related by `relation`.

    Each remote gate copies the operand whose copy could serve more gates; among equals, the one
    with the longer segment.
    """
    roots = placement[interactions.qubits]
    runs = label_runs(interactions, relation)
    use_counts = _count_equal(_combine_keys(runs, get_partner_values(roots)))
    segment_sizes = _count_equal(label_runs(interactions, SAME_SEGMENT))
    sites = roots[select_pins(use_counts << 32 | segment_sizes) ^ 1]
    return Assignment(placement, roots, sites, find_reused_copies(runs, roots, sites))


def assign_visits(interactions: Interactions, placement: Array) -> Assignment:
    """Teleport states only: one operand of each gate visits the other's initial QPU.

    The visitor is the operand with the shorter lifetime, since a reset returns it without a pair;
    among equals, the one with more of its lifetime's gates on that QPU.
    """
    homes = placement[interactions.qubits]
    lifetimes = label_runs(interactions, SAME_LIFETIME)
    use_counts = _count_equal(_combine_keys(lifetimes, get_partner_values(homes)))
    sites = homes[select_pins(use_counts - (_count_equal(lifetimes) << 32)) ^ 1]
    return Assignment(placement, np.repeat(sites, 2), sites, np.zeros(len(homes), np.bool_))
