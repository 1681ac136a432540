"""The detector error model of a circuit: sets of targets, each flipped with some probability.

Like Stim, the decomposition splits a case of a fault site into other cases of the same site whose
detectors are disjoint. That keeps the X and Z parts of a Y error apart.
"""

from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.error_model.fault_sites import (
    OVERLAP_PARITY,
    FaultSites,
    factor_channels,
    list_fault_sites,
)
from qpunet.simulation.error_model.sensitivities import Sensitivities, propagate_sensitivities
from qpunet.simulation.kernels.hints import keep_loops_rolled
from qpunet.simulation.kernels.jit import inline_int64_kernel, leaf_kernel
from qpunet.simulation.kernels.set_pool import (
    EMPTY_SET,
    SetPool,
    extend_array,
    get_table,
    grow_pool,
    has_free_slot,
    load_pool,
    run_with_pool,
    xor_sets,
)
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array, Row
from qpunet.support.errors import RefusalError

_MAX_RANK = 4
_MAX_CASE_COUNT = 1 << _MAX_RANK
_HERALD_CASE = 4
"""Only heralded channels have rank 3, and their last generator is the record."""

_CASE = np.dtype(
    [("probability", "f8"), ("set_id", "i4"), ("first_part", "i4"), ("pattern_count", "i8")]
)
"""One case of the current site: the probability with which it occurs as a part, the id of its
sensitivity, the case to split off it first, which is itself if it does not split, and the number of
detectors that each of its generators flips, and no other generator."""

_DECOMPOSITION = np.dtype(
    [
        ("site_shape", "i8"),
        ("row", "i4"),
        ("part_count", "i4"),
        ("cases", "u1", _MAX_CASE_COUNT),
        ("probabilities", "f8", _MAX_CASE_COUNT),
    ]
)
"""The cases that occur as parts at every site with one result of `_count_patterns` and one row."""
_DECOMPOSITION_CACHE_SIZE = 1021
_LARGE_SHAPE = 0
_MAX_SHAPE_DETECTOR_COUNT = 15
_NO_SUMS = np.zeros(0)


class ErrorModel(NamedTuple):
    """Independent faults.

    Attributes:
        faults: sets of targets, numbered as in `sensitivities`.
        probabilities: float64, one per fault.
    """

    detector_count: int
    observable_count: int
    faults: SetTable
    probabilities: Array

    def select(self, indices: Array) -> "ErrorModel":
        """Return the model of the faults with the given `indices`."""
        return self._replace(
            faults=self.faults.select(indices), probabilities=self.probabilities[indices]
        )

    def list_detectors(self) -> SetTable:
        """Return the detectors of each fault."""
        is_detector = self.faults.elements < self.detector_count
        return SetTable.from_sizes(self.count_detectors(), self.faults.elements[is_detector])

    def count_detectors(self) -> Array:
        """Return the number of detectors of each fault."""
        counts = self.faults.sizes
        np.subtract.at(counts, self._list_observables()[0], np.int32(1))
        return counts

    def _list_observables(self) -> tuple[Array, Array]:
        """Return the fault and the observable of each flip of an observable."""
        offsets, elements = self.faults
        positions = np.flatnonzero(elements >= self.detector_count).astype(offsets.dtype)
        rows = np.searchsorted(offsets, positions, "right") - 1
        return rows, elements[positions] - self.detector_count

    def has_hyperedges(self) -> bool:
        """Return whether any fault flips more than two detectors."""
        return bool((self.count_detectors() > 2).any())

    def pack_observables(self) -> Array:
        """Return each fault's observables as bit masks: uint64, shape (fault_count, words)."""
        rows, observables = self._list_observables()
        words, bits = np.divmod(observables, 64)
        masks = np.zeros((self.faults.set_count, -(-self.observable_count // 64)), np.uint64)
        np.bitwise_or.at(masks, (rows, words), np.uint64(1) << bits.astype(np.uint64))
        return masks


def build_error_model(circuit: Circuit, *, should_decompose: bool) -> ErrorModel:
    """Return the error model, without faults that have probability 0 or no effect.

    With `should_decompose`, each part of a case becomes a fault of its own. A part may still have
    more than two detectors: see `decomposition.split_hyperedges`.

    Raises:
        RefusalError: a detector or observable is not deterministic, or the model is too large.
    """
    sites = list_fault_sites(circuit, propagate_deterministic(circuit), should_factor=True)
    return merge_fault_sites(circuit, *sites, should_decompose=should_decompose)


def build_model_in_stages(
    circuit: Circuit, late_rows: Array, call: Callable[..., dict[str, Array]]
) -> ErrorModel:
    """Return the decomposed error model, to which some channels are added last.

    Args:
        late_rows: ascending rows of `channels1` that only `NOISE1` operations use.
        call: returns `function(*arguments)` for the first stage, possibly from a cache. Circuits
            that differ only in `late_rows` have equal arguments.

    Raises:
        RefusalError: as `build_error_model`.
    """
    channels = circuit.channels1.copy()
    channels[late_rows] = 0
    arrays = call(_sum_early_sites, replace(circuit, channels1=channels), late_rows)
    factors = factor_channels(circuit.channels1[late_rows])
    sums = sum_fault_sites(
        circuit,
        load_pool(SetTable(arrays["offsets"], arrays["elements"])),
        [FaultSites(arrays["late_sets"], arrays["late_indices"], *factors)],
        should_decompose=True,
        initial_sums=arrays["probabilities"],
    )
    return select_possible_faults(circuit, *sums)


def _sum_early_sites(circuit: Circuit, late_rows: Array) -> dict[str, Array]:
    """Also list the sites of `late_rows`, each with its index in them."""
    pool, groups = list_fault_sites(circuit, propagate_deterministic(circuit), should_factor=True)
    row_indices = np.full(len(circuit.channels1), -1, np.int32)
    row_indices[late_rows] = np.arange(len(late_rows))
    indices = row_indices.take(groups[0].rows)
    pool, probabilities = sum_fault_sites(circuit, pool, groups, should_decompose=True)
    return get_table(pool)._asdict() | {
        "probabilities": probabilities[: pool.counts[0]],
        "late_sets": groups[0].generator_sets.compress(indices >= 0, axis=0),
        "late_indices": indices[indices >= 0],
    }


def merge_fault_sites(
    circuit: Circuit, pool: SetPool, site_groups: list[FaultSites], *, should_decompose: bool
) -> ErrorModel:
    """Return the model of `build_error_model` for a result of `list_fault_sites`."""
    sums = sum_fault_sites(circuit, pool, site_groups, should_decompose=should_decompose)
    return select_possible_faults(circuit, *sums)


def select_possible_faults(circuit: Circuit, pool: SetPool, probabilities: Array) -> ErrorModel:
    """Return the model of the sets of `pool` whose probability is not 0."""
    counts = len(circuit.detectors), len(circuit.observables)
    return ErrorModel(*counts, get_table(pool), probabilities).select(
        np.flatnonzero(probabilities > 0)
    )


def sum_fault_sites(
    circuit: Circuit,
    pool: SetPool,
    site_groups: list[FaultSites],
    *,
    should_decompose: bool,
    initial_sums: Array = _NO_SUMS,
) -> tuple[SetPool, Array]:
    """Return the grown pool, and by set id the probability that the sites flip that set.

    Args:
        initial_sums: that probability for earlier sites, without the pool's unused ids.
    """
    detector_count = len(circuit.detectors)
    # The detector count that `_add_sites` sees is the length of `patterns`. With 0, nothing splits.
    patterns = np.zeros(detector_count * should_decompose, np.uint8)
    cases, counts = np.zeros(_MAX_CASE_COUNT, _CASE), np.zeros(_MAX_CASE_COUNT, np.int32)
    probabilities = extend_array(initial_sums, len(pool.offsets))
    for sites in site_groups:
        position, cache = 0, np.zeros(_DECOMPOSITION_CACHE_SIZE, _DECOMPOSITION)
        while position < len(sites.rows):
            pool = grow_pool(pool)
            probabilities = extend_array(probabilities, len(pool.offsets))
            position = _add_sites(
                pool, position, sites, cases, counts, patterns, cache, probabilities
            )
    probabilities[EMPTY_SET] = 0
    return pool, probabilities


def list_case_parts(pool: SetPool, sites: FaultSites, detector_count: int) -> tuple[SetPool, Array]:
    """Return the grown pool, and the set ids of the parts of each possible case.

    The ids are int32 of shape (site_count, case_count, 4), padded with `EMPTY_SET`.
    """
    patterns = np.zeros(detector_count, np.uint8)
    cases, counts = np.zeros(_MAX_CASE_COUNT, _CASE), np.zeros(_MAX_CASE_COUNT, np.int32)
    parts = np.zeros((len(sites.rows), sites.probabilities.shape[1], _MAX_RANK), np.int32)
    pool = run_with_pool(
        pool,
        len(sites.rows),
        lambda pool, position: _list_parts(pool, position, sites, cases, counts, patterns, parts),
    )
    return pool, parts


def propagate_deterministic(circuit: Circuit) -> Sensitivities:
    """Return the sensitivities of `circuit`, or raise `RefusalError` if a target is random."""
    sensitivities = propagate_sensitivities(circuit)
    if (target := sensitivities.gauge_target) >= 0:
        observable = target - len(circuit.detectors)
        name = f"detector {target}" if observable < 0 else f"observable {observable}"
        raise RefusalError(
            f"{name} is not deterministic in the noiseless circuit, so there is no error model; "
            'correct it or use decoder = "none"'
        )
    return sensitivities


@inline_int64_kernel
def _count_patterns(
    sets: SetTable, generator_sets: Array, site: int, patterns: Array, cases: Array
) -> int:
    """Set each case's `pattern_count`, and return the site's shape.

    The shape is those counts in 4 bits each, with 15 for pattern 0, or else `_LARGE_SHAPE`.
    `patterns[detector]` collects the generators that flip the detector. It is 0 between calls.
    """
    shape = detector_count = 0
    for case in range(1 << generator_sets.shape[1]):
        cases[case]["pattern_count"] = 0
    for pass_index in range(2):
        for generator in range(generator_sets.shape[1]):
            set_id = generator_sets[site, generator]
            for index in range(sets.offsets[set_id], sets.offsets[set_id + 1]):
                target = sets.elements[index]
                if target >= len(patterns):
                    break
                pattern = patterns[target]
                patterns[target] = 0 if pass_index else pattern | 1 << generator
                if pass_index and pattern:
                    cases[pattern]["pattern_count"] += 1
                    shape, detector_count = shape + (1 << 4 * pattern), detector_count + 1
    return shape | 15 if detector_count <= _MAX_SHAPE_DETECTOR_COUNT else _LARGE_SHAPE


@inline_int64_kernel
def _count_detectors(counts: Array, cases: Array, case_count: int) -> None:
    """Set `counts` to the number of detectors of each case, without forming the cases' sets."""
    for case in range(case_count):
        counts[case] = 0
    for pattern in range(1, case_count):
        pattern_count = cases[pattern]["pattern_count"]
        if pattern_count > 0:
            for case in range(case_count):
                counts[case] += pattern_count * OVERLAP_PARITY[pattern, case]


@inline_int64_kernel
def _find_first_parts(counts: Array, cases: Array, case_count: int) -> None:
    """Find, for each case, the case that flips the smallest proper subset of its detectors."""
    _count_detectors(counts, cases, case_count)
    for case in range(1, case_count):
        cases[case]["first_part"] = case
    for first in range(1, case_count):
        for second in range(first + 1, case_count):
            if counts[first] + counts[second] == counts[first ^ second]:
                part = first if counts[first] <= counts[second] else second
                if 0 < counts[part] < counts[cases[first ^ second]["first_part"]]:
                    cases[first ^ second]["first_part"] = part
    # A herald comes off alone. With a Pauli that flips only observables, it would take those from
    # the edge of the other Pauli.
    for pauli in range(1, _HERALD_CASE if case_count == 2 * _HERALD_CASE else 0):
        if counts[_HERALD_CASE | pauli] - counts[pauli] == counts[_HERALD_CASE] > 0 < counts[pauli]:
            cases[_HERALD_CASE | pauli]["first_part"] = _HERALD_CASE


@inline_int64_kernel
def _distribute_cases(cases: Array, probabilities: Array, row: int, is_independent: bool) -> None:
    """Add the probability of each case to each of its parts."""
    for case in range(1, probabilities.shape[1]):
        cases[case]["probability"] = 0
    for case in range(1, probabilities.shape[1]):
        remainder = case
        while remainder:
            part = cases[cases[remainder]["first_part"]]
            overlap = 2 * part["probability"] if is_independent else 0.0
            part["probability"] += probabilities[row, case] * (1 - overlap)
            remainder ^= cases[remainder]["first_part"]


@inline_int64_kernel
def _store_parts(cases: Array, case_count: int, decomposition: Row) -> None:
    decomposition.part_count = 0
    for case in range(1, case_count):
        if cases[case]["probability"] > 0:
            decomposition.cases[decomposition.part_count] = case
            decomposition.probabilities[decomposition.part_count] = cases[case]["probability"]
            decomposition.part_count += 1


@inline_int64_kernel
def _merge_exclusive_parts(parts: Array, part_count: int) -> None:
    """Add up mutually exclusive parts that flip the same set."""
    for index in range(1, part_count):
        for earlier in range(index):
            if parts[earlier]["set_id"] == parts[index]["set_id"]:
                parts[earlier]["probability"] += parts[index]["probability"]
                parts[index]["probability"] = 0


@inline_int64_kernel
def _sum_generators(pool: SetPool, generator_sets: Array, site: int, case: int) -> int:
    """Return the id of the set that a case flips."""
    set_id = EMPTY_SET
    for generator in range(generator_sets.shape[1]):
        if case >> generator & 1:
            set_id = xor_sets(pool, set_id, generator_sets[site, generator])
    return set_id


@leaf_kernel
def _add_sites(
    pool: SetPool,
    position: int,
    sites: FaultSites,
    cases: Array,
    counts: Array,
    patterns: Array,
    cache: Array,
    probabilities: Array,
) -> int:
    """Add the sites from `position` on to `probabilities`, by set id, while `pool` has room."""
    keep_loops_rolled()
    generator_sets, case_count = sites.generator_sets, sites.probabilities.shape[1]
    sets = SetTable(pool.offsets, pool.elements)
    while position < len(sites.rows) and has_free_slot(pool):
        row, shape = (
            sites.rows[position],
            _count_patterns(sets, generator_sets, position, patterns, cases),
        )
        entry = cache[np.uint64(shape + row) % np.uint64(_DECOMPOSITION_CACHE_SIZE)]
        if shape == _LARGE_SHAPE or entry.site_shape != shape or entry.row != row:
            entry.site_shape, entry.row = shape, row
            _find_first_parts(counts, cases, case_count)
            _distribute_cases(cases, sites.probabilities, row, sites.is_independent[row])
            _store_parts(cases, case_count, entry)
        for index in range(entry.part_count):
            case = entry.cases[index]
            cases[index]["set_id"] = _sum_generators(pool, generator_sets, position, case)
            cases[index]["probability"] = entry.probabilities[index]
        if not sites.is_independent[row]:
            _merge_exclusive_parts(cases, entry.part_count)
        for index in range(entry.part_count):
            set_id, probability = cases[index]["set_id"], min(cases[index]["probability"], 1.0)
            probabilities[set_id] += probability * (1 - 2 * probabilities[set_id])
        position += 1
    return position


@leaf_kernel
def _list_parts(
    pool: SetPool,
    position: int,
    sites: FaultSites,
    cases: Array,
    counts: Array,
    patterns: Array,
    parts: Array,
) -> int:
    """Fill `parts` for the sites from `position` on, while `pool` has room."""
    keep_loops_rolled()
    generator_sets, case_count = sites.generator_sets, sites.probabilities.shape[1]
    sets = SetTable(pool.offsets, pool.elements)
    while position < len(sites.rows) and has_free_slot(pool):
        _count_patterns(sets, generator_sets, position, patterns, cases)
        _find_first_parts(counts, cases, case_count)
        for case in range(1, case_count):
            remainder, index = case, 0
            while remainder and sites.probabilities[sites.rows[position], case] > 0:
                part = cases[remainder]["first_part"]
                parts[position, case, index] = _sum_generators(pool, generator_sets, position, part)
                remainder, index = remainder ^ part, index + 1
        position += 1
    return position
