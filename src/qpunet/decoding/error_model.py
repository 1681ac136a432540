"""The detector error model of a circuit: independent mechanisms that flip sets of targets.

A noise site has up to four generators (X and Z on each qubit, or a herald), each with a sensitivity.
Case k of the site applies the generators whose bits are set in k. Like Stim, the decomposition
splits a case into other cases of the same site whose detectors are disjoint, which keeps the X and Z
parts of a Y error apart.
"""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit import model
from qpunet.circuit.gates import anticommute
from qpunet.circuit.model import Circuit
from qpunet.decoding.channels import ChannelTable, factor_channels
from qpunet.decoding.sensitivities import get_pauli_set, propagate_sensitivities
from qpunet.decoding.set_pool import (
    EMPTY_SET,
    SetPool,
    add_set,
    create_pool,
    extend_array,
    get_table,
    grow_pool,
    has_room,
    xor_sets,
)
from qpunet.decoding.set_table import SetTable
from qpunet.errors import RefusalError
from qpunet.jit import inline_kernel, leaf_kernel

_MAX_RANK = 4
_MAX_CASE_COUNT = 1 << _MAX_RANK
_OVERLAP_PARITY = (
    np.bitwise_count(np.bitwise_and.outer(*2 * [np.arange(_MAX_CASE_COUNT)])) & 1
).astype(np.int32)
"""Entry (pattern, case) is 1 if the case flips a target that the generators in `pattern` flip."""


class ErrorModel(NamedTuple):
    """Independent mechanisms, each the sum of its components.

    Attributes:
        components: sets of targets, numbered as in `sensitivities`. Some may be unused.
        mechanisms: sets of component indices.
        probabilities: float64, one per mechanism. Some may be 0.
    """

    detector_count: int
    observable_count: int
    components: SetTable
    mechanisms: SetTable
    probabilities: Array

    def count_detectors(self) -> Array:
        """Return the number of detectors in each component."""
        return self.components.sum_rows(self.components.elements < self.detector_count)

    def sum_over_components(self, values: Array) -> Array:
        """Return, for each component, the sum of `values` over the mechanisms that contain it."""
        weights = np.repeat(values, self.mechanisms.sizes)
        return np.bincount(self.mechanisms.elements, weights, self.components.set_count)

    def list_mechanism_targets(self) -> SetTable:
        """Return the targets that each mechanism flips."""
        return self.mechanisms.compose(self.components)


class _Noise(NamedTuple):
    """The circuit's noise and its sensitivities."""

    operations: Array
    operation_sets: Array
    record_sets: Array
    raw_channels1: Array
    channels1: ChannelTable
    channels2: ChannelTable
    correlated_probabilities: Array


class _Site(NamedTuple):
    """Scratch space for one noise site. All arrays but the last two are indexed by case.

    Attributes:
        case_sets: the sensitivity's id, or -1 until it is needed. Generator i is case `1 << i`.
        detector_counts: the number of detectors flipped.
        first_parts: the case to split off first, or the case itself if it does not split.
        mechanism_ids: the mechanism that the case belongs to.
        part_sets: the component ids of one case.
        patterns: by detector, the generators that flip it. All 0 between sites.
    """

    probabilities: Array
    case_sets: Array
    detector_counts: Array
    first_parts: Array
    mechanism_ids: Array
    part_sets: Array
    patterns: Array


def build_error_model(circuit: Circuit, *, should_decompose: bool) -> ErrorModel:
    """Return the error model. Without `should_decompose`, every mechanism has one component.

    Components may still have more than two detectors: see `decomposition.split_hyperedges`.

    Raises:
        RefusalError: a detector or observable is not deterministic, or the model is too large.
    """
    detector_count = len(circuit.detectors)
    components, operation_sets, record_sets, gauge_target = propagate_sensitivities(circuit)
    if gauge_target >= 0:
        is_detector = gauge_target < detector_count
        name = "detector" if is_detector else "observable"
        raise RefusalError(
            f"{name} {gauge_target if is_detector else gauge_target - detector_count} is random in "
            'the noiseless circuit, so there is no error model; fix it or use decoder = "none"'
        )
    noise = _Noise(
        circuit.operations,
        operation_sets,
        record_sets,
        circuit.channels1,
        factor_channels(circuit.channels1),
        factor_channels(circuit.channels2),
        _get_unconditional_probabilities(circuit),
    )
    case_arrays = np.zeros((4, _MAX_CASE_COUNT), np.int64)
    site = _Site(
        np.zeros(_MAX_CASE_COUNT),
        *case_arrays,
        np.zeros(_MAX_RANK, np.int64),
        np.zeros(detector_count, np.uint8),
    )
    mechanisms = create_pool(len(circuit.operations), _MAX_RANK)
    probabilities = np.zeros(0)
    position = 0
    while position < len(circuit.operations):
        components, mechanisms = grow_pool(components), grow_pool(mechanisms)
        probabilities = extend_array(probabilities, len(mechanisms.offsets))
        position = _add_sites(
            components, mechanisms, probabilities, noise, site, position, should_decompose
        )
    return ErrorModel(
        detector_count,
        len(circuit.observables),
        get_table(components),
        get_table(mechanisms),
        probabilities[: mechanisms.counts[0]],
    )


def _get_unconditional_probabilities(circuit: Circuit) -> Array:
    """Return the probability with which each member of a correlated chain occurs."""
    is_continuation = circuit.operations["code"][circuit.operations["kind"] == model.CORRELATED]
    probabilities = circuit.correlated_probabilities.copy()
    remaining = 1 - probabilities
    for member in np.flatnonzero(is_continuation[1:]) + 1:
        probabilities[member] *= remaining[member - 1]
        remaining[member] *= remaining[member - 1]
    return probabilities


@inline_kernel
def _load_generators(pool: SetPool, noise: _Noise, site: _Site, index: int) -> None:
    """Load the four qubit generators of the channel at `index`, cat copies included."""
    for generator in range(_MAX_RANK):
        site.case_sets[1 << generator] = noise.operation_sets[index, generator]
    first_qubit = noise.operations[index]["a"]
    index += 1
    while index < len(noise.operations) and noise.operations[index]["kind"] == model.NOISE_COPY:
        copy = noise.operations[index]
        for pauli in (model.PAULI_X, model.PAULI_Z):
            if anticommute(pauli, np.int64(copy["code"])):
                case = pauli if copy["b"] == first_qubit else pauli << 2
                copy_set = noise.operation_sets[index, 0]
                site.case_sets[case] = xor_sets(pool, site.case_sets[case], copy_set)
        index += 1


@inline_kernel
def _load_channel(site: _Site, channels: ChannelTable, row: int) -> tuple[int, bool]:
    case_count = channels.probabilities.shape[1]
    for case in range(case_count):
        site.probabilities[case] = channels.probabilities[row, case]
    return case_count, channels.is_independent[row]


@leaf_kernel
def _load_site(pool: SetPool, noise: _Noise, site: _Site, index: int) -> tuple[int, bool]:
    """Load the operation at `index`. Return its case count and whether the cases are independent."""
    operation = noise.operations[index]
    kind, argument, row = operation["kind"], operation["argument"], operation["b"]
    if kind in (model.NOISE1, model.NOISE2, model.HERALD):
        _load_generators(pool, noise, site, index)
        if kind != model.HERALD:
            channels = noise.channels1 if kind == model.NOISE1 else noise.channels2
            return _load_channel(site, channels, argument)
        site.case_sets[4] = noise.record_sets[argument]
        for pauli in range(4):
            site.probabilities[pauli] = 0
            site.probabilities[4 | pauli] = noise.raw_channels1[row, pauli]
        return 8, False
    if kind in (model.MEASURE, model.PAD) and row >= 0:
        site.case_sets[1] = noise.record_sets[argument]
        site.probabilities[1] = noise.raw_channels1[row, model.PAULI_X]
        return 2, True
    if kind == model.CORRELATED:
        site.case_sets[1] = EMPTY_SET
    elif kind == model.CORRELATED_TARGET:
        target_set = get_pauli_set(pool, noise.operation_sets, index, np.int64(operation["code"]))
        site.case_sets[1] = xor_sets(pool, site.case_sets[1], target_set)
        following = index + 1
        if following == len(noise.operations) or noise.operations[following]["kind"] != kind:
            site.probabilities[1] = noise.correlated_probabilities[argument]
            return 2, True
    return 0, True


@inline_kernel
def _count_detectors(pool: SetPool, site: _Site, case_count: int) -> None:
    """Fill `detector_counts` without forming any case's set."""
    for case in range(_MAX_CASE_COUNT):
        site.detector_counts[case] = 0
    for is_counting in (False, True):
        generator_case = 1
        while generator_case < case_count:
            set_id = site.case_sets[generator_case]
            for index in range(pool.offsets[set_id], pool.offsets[set_id + 1]):
                target = pool.elements[index]
                if target >= len(site.patterns):
                    break
                if is_counting:
                    pattern = site.patterns[target]
                    site.patterns[target] = 0
                    for case in range(_MAX_CASE_COUNT):
                        site.detector_counts[case] += _OVERLAP_PARITY[pattern, case]
                else:
                    site.patterns[target] |= generator_case
            generator_case <<= 1


@inline_kernel
def _find_first_parts(site: _Site, case_count: int) -> None:
    """Find, for each case, the case that flips the smallest proper subset of its detectors."""
    counts = site.detector_counts
    for case in range(1, case_count):
        best = case
        if counts[case] > 1:
            for part in range(1, case_count):
                is_subset = counts[part] + counts[case ^ part] == counts[case]
                if is_subset and 0 < counts[part] < counts[best]:
                    best = part
        site.first_parts[case] = best


@inline_kernel
def _get_case_set(pool: SetPool, site: _Site, case: int) -> int:
    if site.case_sets[case] < 0:
        set_id = EMPTY_SET
        for generator in range(_MAX_RANK):
            if case >> generator & 1:
                set_id = xor_sets(pool, set_id, site.case_sets[1 << generator])
        site.case_sets[case] = set_id
    return int(site.case_sets[case])


@inline_kernel
def _add_mechanism(components: SetPool, mechanisms: SetPool, site: _Site, case: int) -> int:
    """Return the id of the mechanism that consists of the parts of `case`."""
    part_count = 0
    while case:
        part = site.first_parts[case]
        case ^= part
        set_id = _get_case_set(components, site, part)
        if set_id != EMPTY_SET:
            index = part_count
            while index and site.part_sets[index - 1] > set_id:
                site.part_sets[index] = site.part_sets[index - 1]
                index -= 1
            site.part_sets[index] = set_id
            part_count += 1
    return add_set(mechanisms, site.part_sets, 0, part_count)


@inline_kernel
def _merge_exclusive_cases(site: _Site, case_count: int) -> None:
    """Add up mutually exclusive cases that have the same mechanism."""
    for case in range(2, case_count):
        for earlier in range(1, case):
            if site.mechanism_ids[earlier] == site.mechanism_ids[case]:
                site.probabilities[earlier] += site.probabilities[case]
                site.probabilities[case] = 0
                break


@leaf_kernel
def _add_sites(
    components: SetPool,
    mechanisms: SetPool,
    probabilities: Array,
    noise: _Noise,
    site: _Site,
    position: int,
    should_decompose: bool,
) -> int:
    """Add the operations from `position` on to `probabilities`, while both pools have room."""
    while position < len(noise.operations) and has_room(components) and has_room(mechanisms):
        case_count, is_independent = _load_site(components, noise, site, position)
        position += 1
        for case in range(1, case_count):
            site.first_parts[case] = case
            if case & (case - 1):
                site.case_sets[case] = -1
        if should_decompose and case_count > 2:
            _count_detectors(components, site, case_count)
            _find_first_parts(site, case_count)
        for case in range(1, case_count):
            site.mechanism_ids[case] = EMPTY_SET
            if site.probabilities[case] > 0:
                site.mechanism_ids[case] = _add_mechanism(components, mechanisms, site, case)
        if not is_independent:
            _merge_exclusive_cases(site, case_count)
        for case in range(1, case_count):
            mechanism, probability = site.mechanism_ids[case], min(site.probabilities[case], 1.0)
            if mechanism != EMPTY_SET:
                probabilities[mechanism] += probability * (1 - 2 * probabilities[mechanism])
    return position
