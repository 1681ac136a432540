"""Lists the short chains that the path graph lacks, and tests them with the real decoder.

Every single fault is decoded. Longer candidates are pairs of faults, above all adjacent ones, which
an approximate decoder can fail, and short logical errors with a hyperedge. A candidate's *core* is
its shortest prefix that fails when nothing else occurs.
"""

import math
from typing import NamedTuple

import numpy as np

from qpunet.simulation.error_model.graphs import compute_lengths
from qpunet.simulation.error_model.information_sets import (
    NO_FAULT,
    Hypergraph,
    compress_errors,
    hash_sets,
)
from qpunet.simulation.error_model.local_search import MAX_FAULT_COUNT, LocalSearch
from qpunet.simulation.estimation.chains import ChainList
from qpunet.simulation.estimation.fault_model import FaultModel
from qpunet.simulation.estimation.random_numbers import create_generator, draw_uniforms
from qpunet.simulation.estimation.sampler import Sampler
from qpunet.simulation.estimation.shots import FaultShots
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array

_MAX_DECODED_WORD_COUNT = 1 << 20
_MAX_REPEAT_COUNT = 32
"""The most searches from one hyperedge."""
_DECODES_PER_CHAIN = 6
_MAX_CANDIDATES_PER_S = 1 << 14
_MIN_SHARE = 1e-4
"""Cores of one size are not planted if they have less than this share of the likeliest size."""


class Cores(NamedTuple):
    """Chains with a failing prefix.

    Attributes:
        chains: rows of groups, padded with `NO_FAULT`.
        sizes: the length of each failing prefix.
        sampled_shares: the probability with which the search tried each chain's kind of candidate.
    """

    chains: Array
    sizes: Array
    sampled_shares: Array


class FoundChains(NamedTuple):
    """The result of a search.

    Attributes:
        single_rate: the probability that an odd number of the failing single faults occurs.
        intensities: shape (core_count, width): those of each distinct core's groups, padded with 1.
        unlisted_counts: how many such cores are expected among the candidates that were not tried.
    """

    chains: ChainList
    single_rate: float
    intensities: Array
    unlisted_counts: Array


class ChainSearch:
    """Searches one model.

    Args:
        decode_s: the predicted CPU time to decode a few faults.
        min_probability: less likely sets of faults are not decoded.
    """

    def __init__(self, sampler: Sampler, decode_s: float, min_probability: float) -> None:
        self._sampler, self._decode_s, self._min_probability = sampler, decode_s, min_probability
        self._generator, model = create_generator(0), sampler.model
        self._groups, self._graph = _group_faults(model)
        faults, rows = self._groups.elements, self._groups.list_rows()
        self._intensities = np.bincount(rows, model.intensities[faults]).astype(np.float64)
        # A group's fault with the fewest bits gives a correlated decoder the least information.
        by_size = faults[np.lexsort((np.diff(model.bit_offsets)[faults], rows))]
        self._members = np.vstack((faults, by_size))[:, self._groups.offsets[:-1]]
        self._lengths = compute_lengths(self._intensities)
        self._search = LocalSearch(self._graph, self._lengths)
        outcomes, is_possible = sampler.single_fault_outcomes, model.intensities > 0
        untested = np.flatnonzero(is_possible & (outcomes < 0))
        keys = hash_sets(SetTable(model.bit_offsets, model.bits))[untested]
        outcomes[untested] = self._find_failures(untested[:, None], keys)
        self._singles = np.flatnonzero(is_possible & (outcomes > 0))

    def find_chains(self, budget_s: float) -> FoundChains:
        """Spend a predicted `budget_s` on each of the pairs, the search and its results."""
        count = int(budget_s * min(1 / self._decode_s, _MAX_CANDIDATES_PER_S * _DECODES_PER_CHAIN))
        parts = [self._find_cores(*self._draw_adjacent_pairs(count))]
        if len(hyperedges := np.flatnonzero(self._graph.detectors.sizes > 2)):
            chain_count = count // _DECODES_PER_CHAIN + 64
            search_count = min(int(budget_s / self._search.search_s) + 8, chain_count)
            parts += self._search_hyperedges(hyperedges, search_count, chain_count)
            parts.append(self._find_cores(*self._draw_any_pairs(count)))
        return self._build_list(Cores._make(map(np.concatenate, zip(*parts, strict=True))))

    def _find_failures(self, faults: Array, keys: Array) -> Array:
        """Return whether each row of `faults` fails. Rows with equal `keys` are decoded once."""
        _, firsts, inverse = np.unique(keys, return_index=True, return_inverse=True)
        is_failing = np.zeros(len(firsts), np.bool_)
        step = _MAX_DECODED_WORD_COUNT // len(self._sampler.model.base_row) + 1
        for start in range(0, len(firsts), step):
            table = compress_errors(faults[firsts[start : start + step]])
            shots = FaultShots(table, np.zeros(table.set_count, np.int64))
            is_failing[start : start + step] = self._sampler.find_failures(shots)
        return is_failing[inverse]

    def _find_cores(self, chains: Array, sampled_shares: Array) -> Cores:
        """Test each chain with its groups' likeliest faults, and with their smallest."""
        faults = self._members[:, chains]
        differing = np.flatnonzero(((faults[0] != faults[1]) & (chains != NO_FAULT)).any(axis=1))
        indices = np.append(np.arange(len(chains)), differing)
        sizes = self._find_core_sizes(chains[indices], np.vstack((faults[0], faults[1, differing])))
        sizes[len(chains) :] *= sizes[len(chains) :] != sizes[differing]
        indices = indices[sizes > 0]
        return Cores(chains[indices], sizes[sizes > 0], sampled_shares[indices])

    def _find_core_sizes(self, chains: Array, faults: Array) -> Array:
        """Return 0 for a chain without a core, and for one that ends in a failing single fault."""
        sizes, pending = np.zeros(len(chains), np.int64), np.arange(len(chains))
        probabilities = np.ones(len(chains))
        for size in range(1, chains.shape[1]):
            groups = chains[pending, size - 1]
            probabilities[pending] *= np.minimum(self._intensities[groups], 1) * (groups >= 0)
            if not len(pending := pending[probabilities[pending] > self._min_probability]):
                break
            prefixes = faults[pending, :size]
            keys = hash_sets(compress_errors(prefixes))
            is_failing = self._find_failures(prefixes, keys)
            sizes[pending[is_failing]], pending = size, pending[~is_failing]
        last_faults = faults[np.arange(len(chains)), sizes - 1]
        return np.where((sizes > 1) & ~np.isin(last_faults, self._singles), sizes, 0)

    def _draw_adjacent_pairs(self, count: int) -> tuple[Array, Array]:
        """Return about `count` adjacent pairs, and the probability that each was drawn."""
        detectors = self._graph.detectors
        incident, rows = detectors.transpose(self._graph.detector_count), detectors.list_rows()
        # An entry of `detectors` stands for the pairs of its group with those of its detector.
        classes = self._classify_groups(np.arange(detectors.set_count))[rows]
        pair_counts = np.bincount(classes, incident.sizes[detectors.elements])
        shares = _divide_budget(pair_counts, np.ones(len(pair_counts)), count)[classes]
        is_drawn = draw_uniforms(self._generator, len(rows)) < shares
        neighbours = incident.select(detectors.elements[is_drawn])
        pairs = _build_pairs(np.repeat(rows[is_drawn], neighbours.sizes), neighbours.elements)
        return pairs, np.repeat(shares[is_drawn], neighbours.sizes)

    def _draw_any_pairs(self, count: int) -> tuple[Array, Array]:
        """Like `_draw_adjacent_pairs`. These also measure what the other candidates lack."""
        groups = np.arange(group_count := len(self._lengths))
        sizes = np.bincount(classes := self._classify_groups(groups)) * group_count
        shares = _divide_budget(sizes, np.ones(len(sizes)), count)[classes]
        starts = draw_uniforms(self._generator, group_count)
        firsts = np.repeat(groups, np.ceil(shares * group_count - starts).astype(np.int64))
        positions = np.arange(len(firsts)) - np.searchsorted(firsts, firsts) + starts[firsts]
        seconds = (positions / shares[firsts]).astype(np.int64) % group_count
        return _build_pairs(firsts, seconds), shares[firsts]

    def _classify_groups(self, groups: Array) -> Array:
        """Number the kinds of group. Each gets an equal budget, so unusual faults are all tried."""
        keys = self._graph.detectors.sizes[groups] * 4096.0 + self._lengths[groups] // 64
        return np.unique(keys, return_inverse=True)[1]

    def _search_hyperedges(
        self, hyperedges: Array, search_count: int, chain_count: int
    ) -> list[Cores]:
        """Search each class of hyperedge equally, and then those with the likeliest cores."""
        uniforms = draw_uniforms(self._generator, len(hyperedges))
        hyperedges = hyperedges[np.lexsort((uniforms, self._classify_groups(hyperedges)))]
        classes = self._classify_groups(hyperedges)
        sizes = np.bincount(classes)
        positions = (np.arange(len(classes)) - np.searchsorted(classes, classes)) / sizes[classes]
        repeat_count = min(max(search_count // len(hyperedges), 1), _MAX_REPEAT_COUNT)
        error_count = chain_count // (6 * min(search_count, repeat_count * len(hyperedges))) + 1
        is_searched, priorities = np.zeros(len(hyperedges), np.bool_), np.ones(len(sizes))
        parts, group_classes = [], np.zeros(len(self._lengths), np.int64)
        group_classes[hyperedges] = classes
        for _ in range(2):
            done = np.bincount(classes, is_searched) / sizes
            shares = _divide_budget(sizes * (1 - done), priorities, search_count // 2 + 1)
            is_new = ~is_searched & (positions < (done + shares * (1 - done))[classes])
            if not is_new.any():
                break
            is_searched |= is_new
            sources = np.tile(hyperedges[is_new], repeat_count)
            found = [self._search.find_errors(source, error_count) for source in sources]
            own, others = map(self._select_distinct, zip(*found, strict=True))
            others = others[: chain_count // 8]
            chains = np.vstack((own, others))
            # Until the end, the shares hold the classes.
            labels = np.append(group_classes[own[:, 0]], np.full(len(others), len(sizes)))
            parts.append(cores := self._find_cores(self._order_groups(chains), np.tile(labels, 3)))
            masses = self._list_intensities(cores).prod(axis=1)
            sums = np.bincount(cores.sampled_shares, masses, len(sizes) + 1)[:-1]
            priorities = sums * sizes / np.bincount(classes, is_searched) + 1e-200
        shares = np.append(np.bincount(classes, is_searched) / sizes, 1)
        return [part._replace(sampled_shares=shares[part.sampled_shares]) for part in parts]

    def _select_distinct(self, parts: tuple[Array, ...]) -> Array:
        """Return the distinct chains with a hyperedge, the likeliest first."""
        chains = np.vstack(parts)
        chains = chains[np.unique(hash_sets(compress_errors(chains)), return_index=True)[1]]
        chains = chains[np.append(self._graph.detectors.sizes > 2, False)[chains].any(axis=1)]
        lengths = np.append(self._lengths, 0)[chains].sum(axis=1)
        ordered: Array = chains[np.argsort(lengths, kind="stable")]
        return ordered

    def _order_groups(self, chains: Array) -> Array:
        """Return each chain in three orders, of which the last two are each other's reverse.

        Two complementary parts of a chain have one syndrome, so the decoder fails one of them. That
        is usually the less likely one, which no order with the likeliest groups first has.
        """
        lengths, orders = self._lengths[chains], []
        for first_key in (0, 1e9):
            lengths[:, 0] = first_key
            orders.append(np.lexsort((lengths, chains == NO_FAULT)))
        positions = (chains != NO_FAULT).sum(axis=1, keepdims=True) - 1 - np.arange(chains.shape[1])
        orders.append(np.take_along_axis(orders[1], positions, axis=1))
        return np.vstack([np.take_along_axis(chains, order, axis=1) for order in orders])

    def _list_intensities(self, cores: Cores) -> Array:
        is_member = np.arange(cores.chains.shape[1]) < cores.sizes[:, None]
        return np.where(is_member, np.minimum(self._intensities[cores.chains], 1), 1)

    def _build_list(self, cores: Cores) -> FoundChains:
        chains, sizes, model = cores.chains, cores.sizes, self._sampler.model
        is_member = np.arange(chains.shape[1]) < sizes[:, None]
        keys = hash_sets(compress_errors(np.where(is_member, chains, NO_FAULT)))
        _, firsts, inverse, counts = np.unique(keys, True, True, True)
        intensities, table = self._list_intensities(cores), compress_errors(chains)
        masses = intensities.prod(axis=1) / counts[inverse]
        # Each chain's first group is planted at least half of the time, and the core's size in all.
        first_fractions = np.maximum(sizes / (table.sizes + 0.5), 0.5)
        fractions = np.repeat((sizes - first_fractions) / (table.sizes - 0.5), table.sizes)
        fractions[table.offsets[:-1]] = first_fractions
        groups, single_sum = self._groups, math.fsum(model.intensities[self._singles])
        if single_sum:
            table, groups = table.append([[groups.set_count]]), groups.append([[*self._singles]])
            sizes, masses = np.append(sizes, 1), np.append(masses, single_sum)
            fractions = np.append(fractions, 0.999)
        # A chain has more cores than the one that was decoded, so each size gets an equal share.
        size_masses = np.bincount(sizes, masses, 1)
        bounds = np.ldexp(size_masses, np.arange(len(size_masses)))
        shares = masses / size_masses[sizes] * (bounds > _MIN_SHARE * size_masses.max())[sizes]
        kept = table.select(np.flatnonzero(shares))
        used, entries = np.unique(kept.elements, return_inverse=True)
        chain_list = ChainList(
            *groups.select(used),
            *SetTable.from_sizes(kept.sizes, entries),
            fractions[np.repeat(shares > 0, table.sizes)],
            shares[shares > 0] / math.fsum(shares),
        )
        tried_shares = np.minimum(np.bincount(inverse, cores.sampled_shares), 1)
        return FoundChains(
            chain_list, single_sum / (1 + 2 * single_sum), intensities[firsts], 1 / tried_shares - 1
        )


def _build_pairs(firsts: Array, seconds: Array) -> Array:
    pairs = np.full((len(firsts), MAX_FAULT_COUNT + 1), NO_FAULT, np.int32)
    pairs[:, 0], pairs[:, 1] = firsts, np.where(seconds == firsts, NO_FAULT, seconds)
    return pairs


def _divide_budget(sizes: Array, priorities: Array, budget: int) -> Array:
    """Return the share of each class to try. Its budget is proportional to its priority."""
    shares, remainder = np.ones(len(sizes)), float(budget)
    order = np.argsort(sizes / priorities, kind="stable")
    for index, total in zip(order, np.cumsum(priorities[order][::-1])[::-1], strict=True):
        shares[index] = min(max(remainder * priorities[index] / total, 1) / max(sizes[index], 1), 1)
        remainder -= shares[index] * sizes[index]
    return shares


def _group_faults(model: FaultModel) -> tuple[SetTable, Hypergraph]:
    """Group the faults by their bits in each sector with an observable, so that Y acts as X.

    Returns:
        Each group's faults, the likeliest first, and the groups' hypergraph.
    """
    bits, sectors = SetTable(model.bit_offsets, model.bits), model.bit_sectors
    is_kept = np.isin(sectors, sectors[model.observable_start :])[model.bits]
    bits = bits.keep_elements(is_kept & np.repeat(model.intensities > 0, bits.sizes))
    keys = bits.list_rows() * np.int64(len(sectors)) + sectors[bits.elements]
    order = np.argsort(keys, kind="stable")
    starts = np.flatnonzero(np.diff(keys[order], prepend=-1))
    parts = SetTable.from_sizes(np.diff(starts, append=len(keys)), bits.elements[order])
    faults = keys[order[starts]] // len(sectors)
    _, firsts, groups, sizes = np.unique(hash_sets(parts), True, True, True)
    members = SetTable.from_sizes(sizes, faults[np.lexsort((-model.intensities[faults], groups))])
    return members, Hypergraph.from_targets(parts.select(firsts), model.observable_start)
