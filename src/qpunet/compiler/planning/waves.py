"""Finds the pairs of a periodic solution that lie on its longest chains of dependent pairs.

The scheduler needs one wave for each pair of the longest chain, and every QPU pays for an extra
wave even if only one region of the circuit causes it. See journal/refinement.md.
"""

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.planning.interactions import NO_PIN, UNRELATED
from qpunet.compiler.planning.levels import Problem, Variables
from qpunet.compiler.planning.nets import Evaluator
from qpunet.jit import leaf_kernel

_MAX_PERIOD_COUNT = 8


@leaf_kernel
def _accumulate_chains(
    qubits: Array, moves: Array, copies: Array, is_forward: bool, ends: Array, lengths: Array
) -> None:
    """Add to each gate's length the pairs of the longest chain before it, or after it."""
    for step in range(len(copies)):
        gate = step if is_forward else len(copies) - 1 - step
        length = 0
        for pin in range(2 * gate, 2 * gate + 2):
            length = max(length, ends[qubits[pin]] + (0 if is_forward else moves[pin]))
        lengths[gate] += length
        for pin in range(2 * gate, 2 * gate + 2):
            ends[qubits[pin]] = length + copies[gate] + (moves[pin] if is_forward else 0)


class ChainFinder:
    """Examines the first few periods of solutions over one level's variables.

    A chain is long if it has a pair in more than every second layer.
    """

    def __init__(self, problem: Problem, variables: Variables, period_count: int) -> None:
        interactions = problem.interactions
        sampled_count = min(period_count, _MAX_PERIOD_COUNT)
        gate_count = len(variables.sides) * sampled_count // period_count
        period_depth = (int(problem.layers.depths.max()) + 1) // period_count
        self._max_length = (period_depth + 1) // 2 * sampled_count + 2
        self._qubit_count = len(variables.placement)
        self._qubits = interactions.qubits[: 2 * gate_count]
        self._roots = variables.roots[: 2 * gate_count]
        self._labels = variables.sides[:gate_count]
        next_pins = interactions.next_pins[: 2 * gate_count]
        relations = interactions.relations[: 2 * gate_count]
        is_linked = (relations != UNRELATED) & (next_pins != NO_PIN) & (next_pins < 2 * gate_count)
        self._next_pins = np.where(is_linked, next_pins, np.arange(2 * gate_count))
        self._is_linked = is_linked

    def find_critical_labels(self, evaluator: Evaluator) -> Array:
        """Return the side variables of the gates that have a pair on a long chain.

        `evaluate_nets` must have set `keeps` of the evaluator's entries.
        """
        values, entries = evaluator.values, evaluator.entries
        kept_entries = entries[entries["keeps"] > 0]
        keeps = np.zeros((len(values), 2), np.bool_)
        keeps[kept_entries["label"], kept_entries["side"]] = True
        roots = values[self._roots]
        hosts = np.repeat(roots[np.arange(1, len(roots), 2) - values[self._labels]], 2)
        if not evaluator.prices.may_copy:
            roots = hosts
        moves = (roots != roots[self._next_pins]).astype(np.int64)
        opens = roots != hosts
        is_shared = opens & self._is_linked & keeps[self._labels].ravel()
        opens[self._next_pins[is_shared & (hosts == hosts[self._next_pins])]] = False
        copies = (opens[::2] | opens[1::2]).astype(np.int64)
        lengths = copies.copy()
        for is_forward in (True, False):
            ends = np.zeros(self._qubit_count, np.int64)
            _accumulate_chains(self._qubits, moves, copies, is_forward, ends, lengths)
        has_pair = copies + moves[::2] + moves[1::2] > 0
        is_critical = (lengths > self._max_length) & (lengths == lengths.max())
        # Near either end of the sample, every gate can join the longest chain.
        middle = slice(len(lengths) // 4, 3 * len(lengths) // 4)
        return np.unique(self._labels[middle][(has_pair & is_critical)[middle]])
