"""A circuit's noise as a Poisson process of faults, without any approximation.

An *independent* fault acts once for each occurrence, so two occurrences cancel. A channel that is
no product of such faults becomes an *exclusive site*: consecutive faults, of which only the first
one that occurs acts. The decoder's error model cannot serve here, because it treats exclusive cases
as independent, and its logarithms differ between processors.

A fault flips *bits* of a shot's row. A row has three sections, each padded to whole 64-bit words:
the decoder's nodes, the postselected detectors and the observables.
"""

import dataclasses
import itertools
from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit.model import CORRELATED, LINK_SAMPLED, NOISE1, Circuit, Parities
from qpunet.simulation.error_model.detector_model import propagate_deterministic
from qpunet.simulation.error_model.fault_sites import FaultSites, list_fault_sites
from qpunet.simulation.error_model.graphs import label_components, label_nodes
from qpunet.simulation.estimation.random_numbers import compute_hazard
from qpunet.simulation.kernels.jit import inline_kernel, kernel, leaf_kernel
from qpunet.simulation.kernels.set_pool import (
    EMPTY_SET,
    SetPool,
    get_table,
    has_free_slot,
    run_with_pool,
    xor_sets,
)
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array, ArrayBundle

INDEPENDENT = -1
_ROUNDING_TOLERANCE = 1e-13
_MIN_FACTORED_SHARE = 1000 * _ROUNDING_TOLERANCE
"""A channel with a rarer case stays exclusive, because rounding could remove that case."""
_SATURATED_SHARE = 0.98
"""The share of the probability that a site has no fault which raised noise gives to its cases."""
_MAX_HERALDED_PROBABILITY = 0.6
"""No case of an erasure exceeds 1/2, so a likelier one is an announced error."""


class FaultModel(NamedTuple):
    """Faults, and the bits that they flip.

    Attributes:
        bit_offsets, bits: a `SetTable` of each fault's ascending bits.
        site_starts: int32, by fault and one more: the first fault of its site, or `INDEPENDENT`.
        intensities: float64: each fault's mean number of occurrences, with the mean link noise.
        saturations: float64: the most that raised noise adds to each fault's intensity.
        base_row: uint64: the row of a shot without faults, as the decoder sees it.
        bit_sectors: int32, by bit: its component, if the X and Z parts of a fault count apart.
        exclusive_start: the first fault of an exclusive site. All earlier saturations are 1.
        node_count: the number of the decoder's nodes.
        observable_start: the bit of the first observable.
    """

    bit_offsets: Array
    bits: Array
    site_starts: Array
    intensities: Array
    saturations: Array
    base_row: Array
    bit_sectors: Array
    exclusive_start: int
    node_count: int
    observable_start: int
    observable_count: int

    @classmethod
    def from_arrays(cls, arrays: ArrayBundle) -> "FaultModel":
        return cls._make(
            arrays[name] if arrays[name].ndim else int(arrays[name]) for name in cls._fields
        )

    @property
    def detector_stop(self) -> int:
        """The end of the bits that a logical error leaves unchanged, with each detector once.

        These are the nodes or, if the decoder has none, the postselected detectors.
        """
        return self.node_count or self.observable_start

    def find_competing_faults(self) -> Array:
        """Return a mask of the faults whose site has several cases, such as an erasure."""
        mask: Array = self.saturations != 1
        return mask

    def has_logical_error(self) -> bool:
        """Return whether some faults together flip an observable and no detector."""
        pivots: dict[int, set[int]] = {}
        for start, stop in itertools.pairwise(self.bit_offsets.tolist()):
            bits = set(self.bits[start:stop].tolist())
            while bits and (pivot := min(bits)) in pivots:
                bits ^= pivots[pivot]
            if bits:
                if pivot >= self.observable_start:
                    return True
                pivots[pivot] = bits
        return False

    def list_bits(self, start: int, stop: int) -> SetTable:
        """Return each fault's bits from `start` to before `stop`."""
        is_kept = (self.bits >= start) & (self.bits < stop)
        return SetTable(self.bit_offsets, self.bits).keep_elements(is_kept)

    def label_edge_components(self) -> Array:
        """Return the component of each bit below `detector_stop`, under the faults with two.

        A Y error between a boundary of each basis has two as well, and joins nothing.
        """
        nodes = self.list_bits(0, self.detector_stop)
        ends = nodes.select(np.flatnonzero(nodes.sizes == 2)).elements.reshape(-1, 2).T
        return label_nodes(ends[:, np.equal(*self.bit_sectors[ends])], self.detector_stop)


class TimelineFaults(NamedTuple):
    """What is needed to replace the mean link noise with that of one shot.

    Attributes:
        constant_intensities: float64, by fault: without the `LINK_SAMPLED` operations.
        site_faults: int32, shape (site_count, 3): the faults for X, Z and Y of each such operation
            in order, or -1 for a Pauli without effect.
    """

    constant_intensities: Array
    site_faults: Array


class _Cases(NamedTuple):
    """The cases with an effect, in the order of their sites."""

    set_ids: Array
    intensities: Array
    is_exclusive: Array
    is_first: Array  # whether it starts a site
    timeline_slots: Array  # its flat index in `site_faults`, or -1


def build_fault_model(
    circuit: Circuit, decoder_model: ArrayBundle, postselected: Array, is_general: Array
) -> tuple[FaultModel, TimelineFaults]:
    """Return the faults of a distributed circuit.

    Args:
        postselected: the indices of the postselected detectors.
        is_general: bool, by `LINK_SAMPLED` operation: whether a shot's channel can be any Pauli
            channel. Otherwise it is a product of independent X, Z and Y faults.

    Raises:
        RefusalError: a detector or observable is not deterministic, or the model is too large.
    """
    nodes, flips = decoder_model["node_detectors"], decoder_model["target_flips"]
    section_sizes = np.array([len(nodes), len(postselected), len(circuit.observables)])
    starts = np.cumsum([0, *(section_sizes + -section_sizes % 64)])
    target_bits = np.concatenate([*map(np.arange, starts, starts[:-1] + section_sizes)])
    base_bits = np.zeros(starts[-1], np.uint8)
    base_bits[: len(nodes)] = flips[nodes]
    base_bits[starts[2] :][: len(circuit.observables)] = flips[len(circuit.detectors) :]

    circuit = _select_detectors(circuit, np.append(nodes, postselected))
    sets, cases, certain_sets, part_sets = _list_all_cases(circuit, is_general)
    np.bitwise_xor.at(base_bits, target_bits[sets.select(certain_sets).elements], 1)

    faults, fault_sets, site_starts = _number_faults(sets, cases)
    is_constant = cases.timeline_slots < 0
    site_faults = np.full((len(is_general), 3), -1, np.int32)
    site_faults.ravel()[cases.timeline_slots[~is_constant]] = faults[~is_constant]
    intensities, constant_intensities = (
        np.bincount(faults, values, fault_sets.set_count).astype(np.float64)
        for values in (cases.intensities, cases.intensities * is_constant)
    )
    parts = sets.select(np.flatnonzero(np.bincount(part_sets)))
    model = FaultModel(
        fault_sets.offsets,
        target_bits[fault_sets.elements].astype(np.int32),
        site_starts,
        intensities,
        _compute_saturations(site_starts, intensities),
        np.packbits(base_bits, bitorder="little").view(np.uint64),
        label_components(parts._replace(elements=target_bits[parts.elements]), len(base_bits)),
        int(np.count_nonzero(site_starts[:-1] == INDEPENDENT)),
        len(nodes),
        int(starts[2]),
        len(circuit.observables),
    )
    return model, TimelineFaults(constant_intensities, site_faults)


@kernel
def _compute_saturations(site_starts: Array, intensities: Array) -> Array:
    """Return saturations at which all cases of a site have gained the same probability.

    With equal saturations the first case would mask the others, and an erased qubit would rarely
    flip. Any positive values keep the estimate unbiased, so a series replaces the exponential.
    """
    saturations = np.ones(len(intensities))
    for stop in range(1, len(site_starts)):
        start = site_starts[stop - 1]
        if start == INDEPENDENT or stop - start == 1 or site_starts[stop] == start:
            continue
        # `survival` is the probability that no fault from `fault` on occurs.
        survival, hazard = 1.0, compute_hazard(_SATURATED_SHARE)
        for fault in range(stop - 1, start - 1, -1):
            value = intensities[fault]
            survival /= 1 + value * (1 + value / 2 * (1 + value / 3 * (1 + value / 4)))
            share = _SATURATED_SHARE * (fault - start) / (stop - start)
            earlier_hazard = compute_hazard(share * survival)
            saturations[fault], hazard = hazard - earlier_hazard, earlier_hazard
    return saturations


def _select_detectors(circuit: Circuit, indices: Array) -> Circuit:
    detectors = SetTable.from_sizes(np.diff(circuit.detectors.offsets), circuit.detectors.records)
    offsets, records = detectors.select(indices)
    return dataclasses.replace(circuit, detectors=Parities(offsets.astype(np.int64), records))


def _list_all_cases(circuit: Circuit, is_general: Array) -> tuple[SetTable, _Cases, Array, Array]:
    """Return all sets, the cases, and the set ids of a shot without faults and of cases' parts.

    Cases are relative to the likeliest one of their site. Raised noise must make rare events
    likelier, and the absence of a likely error is one. The absence of an erasure causes no failure.
    """
    sensitivities = propagate_deterministic(circuit)
    pool, (singles, pairs, flips, heralds) = list_fault_sites(
        circuit, sensitivities, should_factor=False
    )
    kinds, flags, codes = (circuit.operations[name] for name in ("kind", "flags", "code"))
    is_sampled = flags[kinds == NOISE1] & LINK_SAMPLED != 0
    is_first_member = codes[kinds == CORRELATED] == 0
    is_member = np.arange(len(flips.rows)) >= len(flips.rows) - len(is_first_member)

    sampled = _select_sites(singles, is_sampled)
    pool, set_ids = _list_case_sets(pool, sampled.generator_sets)
    # Each shot replaces these intensities, so they only need to be near the mean.
    parts = [_list_cases(set_ids, sampled.probabilities[sampled.rows], is_general)]
    pool, chains, chain_sets = _convert_chains(
        pool, _select_sites(flips, is_member), is_first_member
    )
    certain_sets, part_sets = [chain_sets], [sampled.generator_sets.ravel(), chains.set_ids]
    for sites in (
        _select_sites(singles, ~is_sampled),
        pairs,
        _select_sites(flips, ~is_member),
        heralds,
    ):
        pool, set_ids = _list_case_sets(pool, sites.generator_sets)
        values = sites.probabilities[sites.rows]
        generators = 1 << np.arange(sites.generator_sets.shape[1])
        is_split = (values[:, generators] > 0).all(axis=1) | (sites is heralds)
        part_sets += [sites.generator_sets.ravel(), set_ids[~is_split][values[~is_split] > 0]]
        likeliest, is_exclusive = _convert_channels(set_ids, values, sites is heralds)
        parts.append(_list_cases(set_ids, values, is_exclusive))
        parts[-1].timeline_slots[:] = -1
        certain_sets.append(set_ids[likeliest > 0, likeliest[likeliest > 0]])
    cases = _Cases(*map(np.concatenate, zip(*parts, chains, strict=True)))
    return get_table(pool), cases, np.concatenate(certain_sets), np.concatenate(part_sets)


def _select_sites(sites: FaultSites, mask: Array) -> FaultSites:
    return sites._replace(generator_sets=sites.generator_sets[mask], rows=sites.rows[mask])


def _number_faults(sets: SetTable, cases: _Cases) -> tuple[Array, SetTable, Array]:
    """Return each case's fault, each fault's targets, and `site_starts`.

    Independent cases with equal sets share a fault. These come first, ordered by first target.
    """
    merged = np.flatnonzero(np.bincount(cases.set_ids[~cases.is_exclusive]))
    merged = merged[np.argsort(sets.elements[sets.offsets[merged]], kind="stable")]
    set_faults = np.zeros(sets.set_count, np.int32)
    set_faults[merged] = np.arange(len(merged))
    faults, exclusive = set_faults[cases.set_ids], np.flatnonzero(cases.is_exclusive)
    faults[exclusive] = len(merged) + np.arange(len(exclusive))
    site_starts = np.full(len(merged) + len(exclusive) + 1, INDEPENDENT, np.int32)
    site_starts[len(merged) : -1] = np.maximum.accumulate((faults * cases.is_first)[exclusive])
    return faults, sets.select(np.append(merged, cases.set_ids[exclusive])), site_starts


def _list_case_sets(pool: SetPool, generator_sets: Array) -> tuple[SetPool, Array]:
    """Return the grown pool, and the set id of each case of each site."""
    site_count, rank = generator_sets.shape
    set_ids = np.zeros((site_count, 1 << rank), np.int32)
    set_ids[:, 1 << np.arange(rank)] = generator_sets
    pool = run_with_pool(pool, len(set_ids), lambda pool, site: _combine_sets(pool, site, set_ids))
    return pool, set_ids


@leaf_kernel
def _combine_sets(pool: SetPool, site: int, set_ids: Array) -> int:
    while site < len(set_ids) and has_free_slot(pool):
        for case in range(3, set_ids.shape[1]):
            parts = set_ids[site, case & -case], set_ids[site, case & case - 1]
            set_ids[site, case] = xor_sets(pool, *parts)
        site += 1
    return site


def _list_cases(set_ids: Array, intensities: Array, is_exclusive: Array) -> _Cases:
    sites, cases = np.nonzero((intensities > 0) & (set_ids != EMPTY_SET))
    return _Cases(
        set_ids[sites, cases],
        intensities[sites, cases],
        is_exclusive[sites],
        np.diff(sites, prepend=-1) > 0,
        3 * sites + cases - 1,
    )


def _convert_chains(
    pool: SetPool, members: FaultSites, is_first: Array
) -> tuple[SetPool, _Cases, Array]:
    """Make a site of each chain of correlated errors. Also returns their likeliest sets."""
    sets, values = members.generator_sets[:, 0], members.probabilities[members.rows, 1]
    likeliest_sets = _convert_members(np.flatnonzero(np.append(is_first, True)), sets, values)
    pool, set_ids = _list_case_sets(pool, np.column_stack((sets, likeliest_sets)))
    kept = np.flatnonzero(values > 0)
    starts_site = np.diff(np.cumsum(is_first)[kept], prepend=0) > 0
    cases = _Cases(
        set_ids[kept, 3],
        values[kept],
        np.ones(len(kept), np.bool_),
        starts_site,
        np.full(len(kept), -1),
    )
    return pool, cases, likeliest_sets[is_first]


@kernel
def _convert_members(offsets: Array, sets: Array, values: Array) -> Array:
    """Replace probabilities by intensities, and return the likeliest set of each member's chain.

    A member that is likelier than no error is replaced by that, unless the chain can be an erasure.
    """
    likeliest_sets = np.zeros(len(sets), np.int32)
    for chain in range(len(offsets) - 1):
        start, stop = offsets[chain], offsets[chain + 1]
        likeliest_set, likeliest_value = np.int32(EMPTY_SET), 1.0
        for member in range(start, stop):
            likeliest_value = max(likeliest_value - values[member], 0.0)
        min_value = 0.5 if likeliest_value > 1 - _SATURATED_SHARE else 0.0
        for member in range(start, stop):
            if values[member] > max(likeliest_value, min_value):
                sets[member], likeliest_set = likeliest_set, sets[member]
                values[member], likeliest_value = likeliest_value, values[member]
        for member in range(start, stop):
            likeliest_sets[member] = likeliest_set
            values[member] *= sets[member] != likeliest_set
        convert_exclusive_cases(values[start:stop], values[start:stop])
    return likeliest_sets


@kernel
def _convert_channels(set_ids: Array, values: Array, is_heralded: bool) -> tuple[Array, Array]:
    """Replace probabilities by intensities. Returns the likeliest cases and `is_exclusive`."""
    site_count, case_count = values.shape
    likeliest, is_exclusive = np.zeros(site_count, np.int64), np.zeros(site_count, np.bool_)
    probabilities = np.empty(case_count)
    for site in range(site_count):
        row = values[site]
        row[0] = 1.0
        for case in range(1, case_count):
            row[0] -= row[case]
        for case in range(case_count):
            probabilities[case] = row[case]
        if is_heralded:
            _merge_equal_cases(set_ids[site], probabilities)
            probabilities[0] = _MAX_HERALDED_PROBABILITY
        for case in range(1, case_count):
            if probabilities[case] > probabilities[likeliest[site]]:
                likeliest[site] = case
        for case in range(case_count):
            probabilities[case] = row[case ^ likeliest[site]]
        _merge_equal_cases(set_ids[site], probabilities)
        is_exclusive[site] = not _factor_channel(set_ids[site], probabilities, row)
        if is_exclusive[site]:
            convert_exclusive_cases(probabilities, row)
    return likeliest, is_exclusive


@inline_kernel
def convert_exclusive_cases(probabilities: Array, intensities: Array) -> None:
    """Write the intensities at which each case is the first to occur with its probability."""
    remainder = 1.0
    for case, probability in enumerate(probabilities):
        intensities[case] = compute_hazard(probability / max(remainder, 1e-300))
        remainder -= probability


@leaf_kernel
def _merge_equal_cases(set_ids: Array, values: Array) -> None:
    """Move each value to the first case with the same set, and drop those without effect."""
    for case in range(1, len(values)):
        earlier = 0
        while set_ids[earlier] != set_ids[case]:
            earlier += 1
        if earlier < case:
            values[earlier] += values[case]
            values[case] = 0
    values[0] = 0


@inline_kernel
def _transform_values(values: Array) -> None:
    """Replace `values[s]` by the sum of the values whose index shares an odd bit count with s."""
    step = 1
    while step < len(values):
        for low in range(len(values)):
            if not low & step:
                first, second = values[low], values[low + step]
                values[low], values[low + step] = first + second, first - second
        step *= 2
    for index in range(len(values) - 1, -1, -1):
        values[index] = (values[0] - values[index]) / 2


@inline_kernel
def _factor_channel(set_ids: Array, probabilities: Array, intensities: Array) -> bool:
    """Write the intensities of independent faults that give the channel, if there are such."""
    for case, probability in enumerate(probabilities):
        intensities[case] = probability
    _transform_values(intensities)
    total = 0.0
    for index, flip_probability in enumerate(intensities):
        if flip_probability >= 0.5:
            return False
        intensities[index] = compute_hazard(2 * flip_probability) / len(intensities)
        total += intensities[index]
    _transform_values(intensities)
    for case in range(len(intensities)):
        intensities[case] = 2 * intensities[case] - total
    _merge_equal_cases(set_ids, intensities)
    for case, intensity in enumerate(intensities):
        if 0 < probabilities[case] < _MIN_FACTORED_SHARE * total:
            return False
        if abs(intensity) <= _ROUNDING_TOLERANCE * total:
            intensities[case] = 0
        elif intensity < 0:
            return False
    return True
