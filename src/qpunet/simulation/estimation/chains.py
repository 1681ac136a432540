"""Importance sampling like that of `planting`, from a list of short chains of any faults."""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.estimation.fault_model import FaultModel
from qpunet.simulation.estimation.random_numbers import Generator, draw_uniforms, resample_indices
from qpunet.simulation.estimation.shots import (
    FaultShots,
    Noise,
    accumulate_weights,
    draw_entry,
    draw_shots,
    get_intensity,
)
from qpunet.simulation.kernels.jit import kernel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array


class ChainList(NamedTuple):
    """Chains of *groups*. The faults of a group have the same effect on some observables.

    Attributes:
        group_offsets, group_faults: a `SetTable` of each group's faults.
        chain_offsets, chain_groups: a `SetTable` of each chain's distinct groups.
        planted_fractions: for each of `chain_groups`, its probability of a fault, below 1.
        chain_probabilities: the probability with which each chain is drawn.
    """

    group_offsets: Array = np.zeros(1, np.int32)
    group_faults: Array = np.zeros(0, np.int32)
    chain_offsets: Array = np.zeros(1, np.int32)
    chain_groups: Array = np.zeros(0, np.int32)
    planted_fractions: Array = np.zeros(0)
    chain_probabilities: Array = np.zeros(0)


class _RatioTables(NamedTuple):
    fault_groups: SetTable
    group_entries: SetTable  # indices into `chain_groups`
    entry_chains: Array
    entry_odds: Array  # of being planted, divided by the group's intensity
    empty_ratios: Array  # by chain: the probability that it is drawn and gets no fault


class ChainPlanter:
    """Draws shots with a part of a listed chain, and computes the weight of any shot."""

    def __init__(self, model: FaultModel, chains: ChainList) -> None:
        self._chains, self._table = chains, SetTable(chains.chain_offsets, chains.chain_groups)
        self._groups = groups = SetTable(chains.group_offsets, chains.group_faults)
        self._fault_weights = accumulate_weights(groups.offsets, model.intensities[groups.elements])
        intensities = self._fault_weights[groups.offsets[1:] - 1]
        entries = SetTable.from_sizes(np.ones_like(chains.chain_groups), chains.chain_groups)
        fractions, empty_ratios = chains.planted_fractions, chains.chain_probabilities.copy()
        np.multiply.at(empty_ratios, self._table.list_rows(), 1 - fractions)
        self._ratio_tables = _RatioTables(
            groups.transpose(len(model.intensities)),
            entries.transpose(groups.set_count),
            self._table.list_rows(),
            fractions / (1 - fractions) / intensities[chains.chain_groups],
            empty_ratios,
        )

    def draw_shots(self, generator: Generator, noise: Noise, timelines: Array) -> FaultShots:
        """Return a shot with a planted chain for each of `timelines`."""
        chains, table = self._chains, self._table
        indices = resample_indices(generator, chains.chain_probabilities, len(timelines))
        entries = table._replace(elements=np.arange(len(table.elements))).select(indices)
        uniforms = draw_uniforms(generator, len(entries.elements))
        entries = entries.keep_elements(uniforms < chains.planted_fractions[entries.elements])
        groups = table.elements[entries.elements]
        planted = _draw_members(generator, self._groups, self._fault_weights, groups)
        return draw_shots(generator, noise, timelines).add_faults(
            entries._replace(elements=planted)
        )

    def compute_weights(self, noise: Noise, shots: FaultShots) -> Array:
        """Return each shot's weight, which is infinite without chains."""
        with np.errstate(divide="ignore", over="ignore"):
            return 1 / _compute_likelihood_ratios(self._ratio_tables, noise, shots)


@kernel
def _draw_members(generator: Generator, table: SetTable, weights: Array, groups: Array) -> Array:
    faults = np.empty(len(groups), np.int32)
    for index, group in enumerate(groups):
        faults[index] = table.elements[draw_entry(generator, table.offsets, weights, group)]
    return faults


@kernel
def _compute_likelihood_ratios(tables: _RatioTables, noise: Noise, shots: FaultShots) -> Array:
    """Return each shot's probability under planting, divided by its real one."""
    (group_offsets, groups), (entry_offsets, entries) = tables.fault_groups, tables.group_entries
    offsets, faults = shots.faults
    counts, ratios = np.zeros(len(entry_offsets)), np.empty(len(shots.timelines))
    terms, last_shots = tables.empty_ratios.copy(), np.full(len(tables.empty_ratios), -1)
    empty_ratio = 0.0
    for term in terms:
        empty_ratio += term
    for shot, timeline in enumerate(shots.timelines):
        ratios[shot], occurrences = empty_ratio, faults[offsets[shot] : offsets[shot + 1]]
        for fault in occurrences:
            # A planted fault may be impossible in this timeline. The weight is then about 0.
            intensity = max(get_intensity(noise, timeline, fault), 1e-100)
            for index in range(group_offsets[fault], group_offsets[fault + 1]):
                counts[groups[index]] += noise.model.intensities[fault] / intensity
        for fault in occurrences:
            for index in range(group_offsets[fault], group_offsets[fault + 1]):
                group = groups[index]
                for position in range(entry_offsets[group], entry_offsets[group + 1]):
                    chain = tables.entry_chains[entries[position]]
                    term = terms[chain] if last_shots[chain] == shot else tables.empty_ratios[chain]
                    growth = min(term * tables.entry_odds[entries[position]] * counts[group], 1e200)
                    terms[chain], last_shots[chain] = term + growth, shot
                    ratios[shot] += growth
                counts[group] = 0
    return ratios
