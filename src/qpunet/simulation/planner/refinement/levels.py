"""Builds the nets and the variables of one refinement level."""

import math
from functools import cached_property
from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit.model import PAULI_X, PAULI_Z
from qpunet.simulation.kernels.jit import inline_int64_kernel, leaf_kernel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.simulation.planner.faults import PairFaultModel
from qpunet.simulation.planner.interactions import (
    NO_PIN,
    SAME_GROUP,
    SAME_LIFETIME,
    SAME_SEGMENT,
    UNRELATED,
    Interactions,
    label_runs,
)
from qpunet.simulation.planner.layers import (
    Binning,
    find_medians,
    mix_bits,
    number_distinct,
    sort_distinct,
)
from qpunet.simulation.planner.refinement.annealing import PROPOSAL
from qpunet.simulation.planner.refinement.nets import ENTRY, NET, NO_VARIABLE
from qpunet.support.arrays import Array, Row

_MAX_NET_LENGTH = 32
"""Annealing splits longer segments, which bounds the work of evaluating one change."""


class Solution(NamedTuple):
    """Int32 arrays: the initial QPU per qubit, the qubit's QPU per pin, and the choice per gate."""

    placement: Array
    qpus: Array
    choices: Array


class Nets(NamedTuple):
    """Nets with their entries, and the pin of each entry (`NO_PIN` in a net's last entry)."""

    nets: Array
    entries: Array
    pins: Array


@leaf_kernel
def _mark_net_ends(
    interactions: Interactions, max_length: int, counts: Array, is_end: Array
) -> None:
    """Mark each net's last pin. `counts` has two rows by qubit: its entries, and scratch values."""
    for pin, qubit in enumerate(interactions.qubits):
        length = counts[1, qubit] + 1
        is_end[pin] = interactions.relations[pin] < SAME_SEGMENT or length == max_length
        counts[0, qubit] += 1 + is_end[pin]
        counts[1, qubit] = 0 if is_end[pin] else length


@inline_int64_kernel
def _set_variables(variables: Solution, pin: int, entry: Row) -> None:
    entry.own, entry.partner = variables.qpus[pin], variables.qpus[pin ^ 1]
    entry.choice, entry.side = variables.choices[pin >> 1], pin & 1


@leaf_kernel
def _write_entries(
    interactions: Interactions,
    faults: tuple[Array, Array, Array],
    variables: Solution,
    is_end: Array,
    cursors: Array,
    listed: Nets,
) -> None:
    """Write each qubit's entries from its cursor on. Pins are read in order, which is fastest."""
    (signatures, classes, waits), bases = faults, interactions.bases
    for pin, qubit in enumerate(interactions.qubits):
        entry, following = listed.entries[cursors[qubit]], listed.entries[cursors[qubit] + 1]
        listed.pins[cursors[qubit]] = pin
        cursors[qubit] += 1 + is_end[pin]
        _set_variables(variables, pin, entry)
        entry.flip_signature, entry.wait = signatures[pin ^ 1, bases[pin ^ 1]], waits[pin]
        entry.is_raw_pair = interactions.is_raw_pair[pin >> 1]
        entry.flip_class = classes[pin ^ 1, bases[pin ^ 1]]
        entry.phase_class = classes[pin, bases[pin]]
        entry.x_class, entry.z_class = classes[pin, PAULI_X], classes[pin, PAULI_Z]
        following.is_grouped = interactions.relations[pin] == SAME_GROUP
        is_last = interactions.relations[pin] == UNRELATED
        following.own = NO_VARIABLE if is_last else variables.qpus[interactions.next_pins[pin]]


def compute_stays(interactions: Interactions) -> tuple[Array, Array]:
    """Return the share of the gates for which the router keeps a qubit on one QPU.

    The first array is by qubit, for its initial QPU, and the second by pin. A stay begins at the
    pin's gate, or at the reset before it.
    """
    next_pins, gate_count = interactions.next_pins, len(interactions.positions)
    starts = np.append(np.arange(2 * gate_count) >> 1, gate_count)
    pins = np.flatnonzero((interactions.relations == UNRELATED) & (next_pins != NO_PIN))
    resets = interactions.reset_positions[pins]
    starts[next_pins[pins]] = np.searchsorted(interactions.positions, resets)
    shares = starts / gate_count
    return shares[interactions.first_pins], shares[next_pins] - shares[:-1]


def list_nets(
    interactions: Interactions, faults: PairFaultModel, variables: Solution, max_length: int
) -> Nets:
    """Return a net of weight 1 for each segment, split after `max_length` pins.

    A qubit whose initial placement has a variable of its own gets a net for its first move.
    """
    counts = np.zeros((2, len(interactions.first_pins)), np.int64)
    is_end = np.empty(len(interactions.qubits), np.bool_)
    _mark_net_ends(interactions, max_length, counts, is_end)
    starts, count = np.cumsum(counts[0]) - counts[0], counts[0].sum()
    is_separate = variables.qpus[interactions.first_pins] != variables.placement
    is_separate &= interactions.first_pins != NO_PIN
    separate_count = np.count_nonzero(is_separate)
    nets, entries, pins = listed = Nets(
        np.zeros(np.count_nonzero(is_end) + separate_count, NET),
        np.zeros(count + 2 * separate_count, ENTRY),
        np.full(count + 2 * separate_count, NO_PIN, np.int32),
    )
    pin_faults = (faults.signatures, faults.classes, faults.waits)
    _write_entries(interactions, pin_faults, variables, is_end, starts.copy(), listed)
    entries["stay"] = compute_stays(interactions)[1][pins]
    entries[count:] = entries[np.repeat(starts[is_separate], 2)]
    entries["own"][count::2] = entries["partner"][count::2] = variables.placement[is_separate]

    stops = np.flatnonzero(pins[:count] == NO_PIN) + 1
    stops = np.append(stops, np.arange(count + 2, len(entries) + 1, 2))
    nets["start"][1:], nets["stop"], nets["weight"] = stops[:-1], stops, 1
    return listed


def _merge_nets(listed: Nets) -> Nets:
    """Replace the nets with equal variables and fault classes by one, weighted by their count."""
    nets, entries, pins = listed
    sizes = nets["stop"] - nets["start"]
    offsets = np.arange(len(entries)) - np.repeat(nets["start"], sizes)
    keys = mix_bits(entries["own"].astype(np.int64) << 32 | entries["choice"])
    hashes = mix_bits(keys ^ mix_bits(offsets << 32 | entries["partner"]))
    hashes = mix_bits(
        hashes ^ mix_bits(entries["x_class"].astype(np.int64) << 32 | entries["z_class"])
    )
    hashes = mix_bits(hashes + entries["flip_class"].astype(np.uint64))
    medians, weights = find_medians(np.add.reduceat(hashes, nets["start"]))
    order = np.argsort(medians)
    merged, sizes = np.zeros(len(order), NET), sizes[medians[order]]
    merged["stop"], merged["weight"] = np.cumsum(sizes), weights[order]
    merged["start"] = merged["stop"] - sizes
    shifts = np.repeat(nets["start"][medians[order]] - merged["start"], sizes)
    indices = np.arange(len(shifts)) + shifts
    return Nets(merged, entries.take(indices), pins[indices])


def _group_by_variable(keys: Array, variable_count: int) -> SetTable:
    """Return the members of each variable from sorted `variable << 32 | member`."""
    return SetTable.from_sizes(np.bincount(keys >> 32, minlength=variable_count), keys & 0xFFFFFFFF)


class Level:
    """The variables and nets of a binning, which solutions of one circuit share.

    Each group of qubits has a variable in each bin where it has a pin. A free initial placement
    shares the variable of the qubit's first pin. A fixed one has the first variables.

    Attributes:
        variables: the variable behind each element of a solution. QPUs come before choices.
    """

    def __init__(
        self, interactions: Interactions, faults: PairFaultModel, binning: Binning, is_fixed: bool
    ) -> None:
        self._interactions, self._faults, self.binning = interactions, faults, binning
        qubit_count = len(interactions.first_pins)
        pin_keys = np.repeat(binning.gate_bins, 2).astype(np.int64) * qubit_count
        pin_keys += binning.qubit_groups[interactions.qubits]
        is_shared = (interactions.first_pins != NO_PIN) & (not is_fixed)
        keys = np.where(is_shared, pin_keys[interactions.first_pins], np.arange(qubit_count))
        qpus = number_distinct(np.concatenate([keys, pin_keys]))
        choices = qpus.max() + 1 + number_distinct(binning.gate_labels)
        self.variables = Solution(qpus[:qubit_count], qpus[qubit_count:], choices)
        self.variable_count, self.frozen_count = int(choices.max()) + 1, qubit_count * is_fixed

    def encode_solution(self, solution: Solution) -> Array | None:
        """Return the values of the variables, or None if qubits move where this level cannot."""
        values = np.zeros(self.variable_count, np.int32)
        for variables, elements in reversed(list(zip(self.variables, solution, strict=True))):
            values[variables] = elements
        return values if np.array_equal(values[self.variables.qpus], solution.qpus) else None

    def decode_solution(self, values: Array) -> Solution:
        """Return the solution that `values` describe."""
        return Solution(*(values[variables] for variables in self.variables))

    @cached_property
    def nets(self) -> Nets:
        return _merge_nets(
            list_nets(self._interactions, self._faults, self.variables, _MAX_NET_LENGTH)
        )

    @cached_property
    def _entry_nets(self) -> Array:
        nets = self.nets.nets
        return np.repeat(np.arange(len(nets)), nets["stop"] - nets["start"])

    @cached_property
    def variable_nets(self) -> SetTable:
        entries = self.nets.entries
        variables = np.stack([entries[name] for name in ("own", "partner", "choice")])
        variables[1:, self.nets.pins == NO_PIN] = NO_VARIABLE
        keys = (variables.astype(np.int64) << 32 | self._entry_nets)[variables != NO_VARIABLE]
        return _group_by_variable(sort_distinct(keys), self.variable_count)

    @cached_property
    def variable_stays(self) -> Array:
        variables, stays = np.concatenate(self.variables[:2]), compute_stays(self._interactions)
        return np.bincount(variables, np.concatenate(stays), self.variable_count)

    @cached_property
    def bin_variables(self) -> Array:
        """Each qubit's variable in each bin: that of its latest pin.

        A bin that recurs is sampled at the end of its median occurrence.
        """
        bins, variables = self.binning.gate_bins, self.variables
        run_ends = np.flatnonzero(np.diff(bins, append=-1)) + 1
        table = np.tile(variables.placement, (len(self.binning.bin_weights), 1))
        current, start = variables.placement.copy(), 0
        for stop in 2 * np.sort(run_ends[find_medians(bins[run_ends - 1])[0]]):
            current[self._interactions.qubits[start:stop]] = variables.qpus[start:stop]
            table[bins[stop // 2 - 1]], start = current, stop
        return table

    @cached_property
    def variable_bins(self) -> SetTable:
        table = self.bin_variables.astype(np.int64)
        keys = np.sort(table << 32 | np.arange(len(table))[:, None], axis=None)
        return _group_by_variable(keys, self.variable_count)

    @cached_property
    def proposals(self) -> Array:
        """A `PROPOSAL` for each distinct pin, in its most frequent net."""
        nets, entries, pins = self.nets
        indices = np.flatnonzero(pins != NO_PIN)
        indices = indices[np.argsort(-nets["weight"][self._entry_nets[indices]], kind="stable")]
        keys = entries["choice"][indices].astype(np.int64) << 32 | entries["own"][indices]
        indices = np.sort(indices[np.unique(keys, return_index=True)[1]])
        proposals, groups = np.zeros(len(indices), PROPOSAL), self.binning.qubit_groups
        proposals["entry"], proposals["net"] = indices, self._entry_nets[indices]
        for name in ("own", "partner", "choice"):
            proposals[name] = entries[name][indices]
        proposals["qubit"] = self._interactions.qubits[pins[indices]]
        proposals["size"] = np.bincount(groups)[groups[proposals["qubit"]]]
        first_pins = label_runs(self._interactions, SAME_LIFETIME)
        last_pins, pins = np.zeros_like(first_pins), pins[indices]
        last_pins[first_pins] = np.arange(len(first_pins))
        proposals["bin"], proposals["first_bin"], proposals["last_bin"] = self.binning.gate_bins[
            np.stack([pins, first_pins[pins], last_pins[first_pins[pins]]]) >> 1
        ]
        return proposals

    @cached_property
    def cost_scale(self) -> float:
        """The typical change in pairs from moving a qubit: a random walk over its distinct pins."""
        qpus, choices = self.variables.qpus.astype(np.int64), np.repeat(self.variables.choices, 2)
        counts = np.unique(qpus << 32 | choices, return_counts=True)[1]
        return math.sqrt(int((counts**2).sum()) / (4 * len(sort_distinct(qpus))))
