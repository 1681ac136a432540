"""Builds the nets and the variables of one refinement level."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.compiler.planning.annealing import PROPOSAL
from qpunet.compiler.planning.interactions import NO_PIN, UNRELATED, Interactions
from qpunet.compiler.planning.layers import Binning, Layers, find_medians, mix_bits, sort_distinct
from qpunet.compiler.planning.nets import ENTRY, NET, NO_VARIABLE
from qpunet.compiler.planning.signatures import Signatures
from qpunet.decoding.set_table import SetTable
from qpunet.jit import inline_int64_kernel, leaf_kernel

_RARE_NET_RATIO = 16
"""Refinement ignores a net if one of the same qubit occurs this many times as often."""


@dataclass(frozen=True)
class Problem:
    """What every level of one refinement shares.

    Attributes:
        sharing: the least `Interactions.relations` value across which a copy may stay open.
        is_placement_fixed: whether the initial placement must stay as it is.
    """

    interactions: Interactions
    layers: Layers
    signatures: Signatures
    sharing: int
    is_placement_fixed: bool


class Solution(NamedTuple):
    """Int32 arrays: the initial QPU per qubit, the root's per pin, and the copied side per gate."""

    placement: Array
    roots: Array
    sides: Array


class Variables(NamedTuple):
    """The variable behind each element of a `Solution`. Roots come before the sides."""

    placement: Array
    roots: Array
    sides: Array

    def encode(self, solution: Solution) -> Array:
        """Return values that reproduce `solution` wherever its elements agree."""
        values = np.zeros(self.sides.max() + 1, np.int32)
        values[self.placement] = solution.placement
        values[self.roots] = solution.roots
        values[self.sides] = solution.sides
        return values

    def decode(self, values: Array) -> Solution:
        """Return the solution that `values` describe."""
        return Solution(values[self.placement], values[self.roots], values[self.sides])


class Nets(NamedTuple):
    """Nets with their entries, and the pin of each entry (`NO_PIN` in a net's last entry)."""

    nets: Array
    entries: Array
    pins: Array


def _number_distinct(keys: Array) -> Array:
    return np.unique(keys, return_inverse=True)[1].astype(np.int32)


def define_variables(problem: Problem, binning: Binning) -> Variables:
    """Give each qubit a root variable in each bin where it has a pin.

    A free initial placement shares the variable of the qubit's first pin. A fixed one has the
    first `qubit_count` variables.
    """
    interactions = problem.interactions
    qubit_count = len(interactions.first_pins)
    pin_keys = np.repeat(binning.gate_bins, 2).astype(np.int64) * qubit_count + interactions.qubits
    initial_keys = np.arange(qubit_count)
    if not problem.is_placement_fixed:
        has_pins = interactions.first_pins != NO_PIN
        initial_keys[has_pins] = pin_keys[interactions.first_pins[has_pins]]
    roots = _number_distinct(np.concatenate([initial_keys, pin_keys]))
    sides = roots.max() + 1 + _number_distinct(binning.gate_labels)
    return Variables(roots[:qubit_count], roots[qubit_count:], sides)


def define_pin_variables(problem: Problem) -> Variables:
    """Give each element of a `Solution` a variable of its own."""
    qubit_count, pin_count = len(problem.interactions.first_pins), len(problem.interactions.qubits)
    variables = np.arange(qubit_count + pin_count * 3 // 2, dtype=np.int32)
    return Variables(*np.split(variables, [qubit_count, qubit_count + pin_count]))


@leaf_kernel
def _mark_net_ends(
    interactions: Interactions, sharing: int, max_length: int, counts: Array, is_end: Array
) -> None:
    """Mark each net's last pin. `counts` has two rows by qubit: its entries, and scratch values."""
    for pin, qubit in enumerate(interactions.qubits):
        length = counts[1, qubit] + 1
        is_end[pin] = interactions.relations[pin] < sharing or length == max_length
        counts[0, qubit] += 1 + is_end[pin]
        counts[1, qubit] = 0 if is_end[pin] else length


@inline_int64_kernel
def _describe_pin(
    signatures: Signatures, depths: Array, variables: Variables, pin: int, entry: Row
) -> None:
    entry.copy_fault = signatures.phase_faults[pin ^ 1]
    entry.copy_class = signatures.phase_classes[pin ^ 1]
    entry.phase_class = signatures.phase_classes[pin]
    entry.flip_class = signatures.flip_classes[pin]
    entry.root, entry.partner = variables.roots[pin], variables.roots[pin ^ 1]
    entry.label, entry.side, entry.depth = variables.sides[pin >> 1], pin & 1, depths[pin >> 1]


@leaf_kernel
def _write_entries(
    interactions: Interactions,
    signatures: Signatures,
    depths: Array,
    variables: Variables,
    is_end: Array,
    cursors: Array,
    listed: Nets,
) -> None:
    """Write each qubit's entries from its cursor on. Pins are read in order, which is fastest."""
    for pin, qubit in enumerate(interactions.qubits):
        index = cursors[qubit]
        cursors[qubit] += 1 + is_end[pin]
        listed.pins[index] = pin
        _describe_pin(signatures, depths, variables, pin, listed.entries[index])
        if interactions.relations[pin] == UNRELATED:
            listed.entries[index + 1].root = NO_VARIABLE
        elif is_end[pin]:
            next_pin = interactions.next_pins[pin]
            _describe_pin(signatures, depths, variables, next_pin, listed.entries[index + 1])


def list_nets(problem: Problem, variables: Variables, max_length: int) -> Nets:
    """Return a net of weight 1 for each segment, split after `max_length` pins.

    A qubit whose initial placement has a variable of its own gets a net for its first move.
    """
    interactions = problem.interactions
    counts = np.zeros((2, len(interactions.first_pins)), np.int64)
    is_end = np.empty(len(interactions.qubits), np.bool_)
    _mark_net_ends(interactions, problem.sharing, max_length, counts, is_end)
    starts, count = np.cumsum(counts[0]) - counts[0], counts[0].sum()
    is_separate = (interactions.first_pins != NO_PIN) & problem.is_placement_fixed
    separate_count = np.count_nonzero(is_separate)
    listed = Nets(
        np.zeros(np.count_nonzero(is_end) + separate_count, NET),
        np.zeros(count + 2 * separate_count, ENTRY),
        np.full(count + 2 * separate_count, NO_PIN, np.int32),
    )
    nets, entries, pins = listed
    depths = problem.layers.depths
    _write_entries(
        interactions, problem.signatures, depths, variables, is_end, starts.copy(), listed
    )
    entries[count:] = entries[np.repeat(starts[is_separate], 2)]
    entries["root"][count::2] = entries["partner"][count::2] = variables.placement[is_separate]

    stops = np.flatnonzero(pins[:count] == NO_PIN) + 1
    stops = np.append(stops, np.arange(count + 2, len(entries) + 1, 2))
    nets["start"][1:], nets["stop"], nets["weight"] = stops[:-1], stops, 1
    return listed


def merge_nets(listed: Nets, pin_qubits: Array) -> Nets:
    """Replace the nets over the same variables by their median one, with their count as weight."""
    nets, entries, pins = listed
    sizes = nets["stop"] - nets["start"]
    offsets = np.arange(len(entries)) - np.repeat(nets["start"], sizes)
    keys = mix_bits(entries["root"].astype(np.int64) << 32 | entries["label"])
    hashes = mix_bits(keys ^ mix_bits(offsets << 32 | entries["partner"]))
    medians, weights = find_medians(np.add.reduceat(hashes, nets["start"]))

    first_pins = pins[nets["start"][medians]]
    qubits = pin_qubits[first_pins]
    top_weights = np.zeros(pin_qubits.max() + 1, np.int64)
    np.maximum.at(top_weights, qubits, weights)
    kept = np.flatnonzero(
        (weights * _RARE_NET_RATIO > top_weights[qubits]) | (first_pins == NO_PIN)
    )
    kept = kept[np.argsort(medians[kept])]

    merged = np.zeros(len(kept), NET)
    sizes = sizes[medians[kept]]
    merged["stop"], merged["weight"] = np.cumsum(sizes), weights[kept]
    merged["start"] = merged["stop"] - sizes
    shifts = np.repeat(nets["start"][medians[kept]] - merged["start"], sizes)
    indices = np.arange(len(shifts)) + shifts
    return Nets(merged, entries.take(indices), pins[indices])


def _group_by_variable(variables: Array, members: Array, variable_count: int) -> SetTable:
    keys = sort_distinct(variables.astype(np.int64) << 32 | members)
    return SetTable.from_sizes(np.bincount(keys >> 32, minlength=variable_count), keys & 0xFFFFFFFF)


def index_nets(merged: Nets, variable_count: int, may_copy: bool) -> SetTable:
    """Return the nets whose cost depends on each variable."""
    nets, entries, pins = merged
    owners = np.repeat(np.arange(len(nets)), nets["stop"] - nets["start"])
    has_root = entries["root"] != NO_VARIABLE
    has_gate = pins != NO_PIN if may_copy else has_root
    fields = (("root", has_root), ("partner", has_gate), ("label", has_gate))
    return _group_by_variable(
        np.concatenate([entries[name][mask] for name, mask in fields]),
        np.concatenate([owners[mask] for _, mask in fields]),
        variable_count,
    )


def index_bins(root_variables: Array, variable_count: int) -> SetTable:
    """Return the bins in which each variable is a qubit's root."""
    bins = np.repeat(np.arange(len(root_variables)), root_variables.shape[1])
    return _group_by_variable(root_variables.ravel(), bins, variable_count)


def tabulate_roots(problem: Problem, binning: Binning, variables: Variables) -> Array:
    """Return each qubit's root variable in each bin: that of its latest pin.

    A bin that recurs is sampled at the end of its median occurrence.
    """
    bins = binning.gate_bins
    run_ends = np.flatnonzero(np.diff(bins, append=-1)) + 1
    table = np.tile(variables.placement, (len(binning.bin_weights), 1))
    current, start = variables.placement.copy(), 0
    for stop in 2 * np.sort(run_ends[find_medians(bins[run_ends - 1])[0]]):
        current[problem.interactions.qubits[start:stop]] = variables.roots[start:stop]
        table[bins[stop // 2 - 1]], start = current, stop
    return table


def list_proposals(problem: Problem, binning: Binning, merged: Nets, sides: Array) -> Array:
    """Return a `PROPOSAL` for each distinct pin. A gate that is local returns to its `sides`."""
    indices = np.flatnonzero(merged.pins != NO_PIN)
    keys = merged.entries["label"][indices].astype(np.int64) << 32 | merged.entries["root"][indices]
    indices = indices[np.sort(np.unique(keys, return_index=True)[1])]
    pins = merged.pins[indices]
    proposals = np.zeros(len(pins), PROPOSAL)
    for name in ("root", "partner", "label"):
        proposals[name] = merged.entries[name][indices]
    proposals["qubit"] = problem.interactions.qubits[pins]
    proposals["bin"] = binning.gate_bins[pins >> 1]
    proposals["default_side"] = sides[pins >> 1]
    return proposals
