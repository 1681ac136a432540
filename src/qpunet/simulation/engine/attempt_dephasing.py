"""Z errors from the attempts that a qubit's QPU makes while the qubit holds a state.

After n attempts a qubit has a Z error with probability (1 - exp(-hazard * n)) / 2: that of an odd
number of flips with the mean hazard * n / 2. The `attempt_log` gives n after the last step.

If flips are rare, each segment draws candidates at an upper bound of their rate, as in
`decoherence`, and only the candidates' attempts are counted. Otherwise the timeline keeps every
clock, and the attempts of every wait are counted. Those of a stored pair are counted if an upper
bound cannot decide its error, or if the statistics need its fidelity.
"""

from typing import Any

import numpy as np

from qpunet.simulation.circuit.model import PAULI_Z
from qpunet.simulation.engine.attempt_log import (
    CANDIDATE,
    count_logged_attempts,
    has_enough_attempts,
    prefetch_block,
)
from qpunet.simulation.engine.error_samplers import AGEING_SUMS, MAX_INFIDELITIES
from qpunet.simulation.engine.fault_format import (
    ATTEMPT_SEGMENT,
    ATTEMPT_SITE,
    PAIR,
    PAIR_CLASS,
    QPU_DEPHASING,
    STORED_PAIR,
)
from qpunet.simulation.engine.frame_format import EVENT_SITE_SHIFT, OUTCOME_BITS
from qpunet.simulation.engine.link_totals import clear_lanes
from qpunet.simulation.engine.pair_states import PairErrors, complete_pair
from qpunet.simulation.engine.streams import (
    compute_decay,
    derive_key,
    draw_bits,
    draw_words,
    to_exponential,
    to_uniform,
)
from qpunet.simulation.engine.timeline_format import DECAY_CLASS, LANE_COUNT
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import to_pointer
from qpunet.simulation.kernels.jit import (
    inline_int64_kernel,
    inline_kernel,
    int64_kernel,
    leaf_kernel,
)
from qpunet.simulation.kernels.simd import (
    LINE_LANES,
    Vector,
    broadcast,
    convert,
    count_trailing_zeros,
    load,
    pack_mask,
    prefetch,
    select,
    store,
    sum_lanes,
)
from qpunet.spec.batches import INFIDELITY_SCALE
from qpunet.support.arrays import Array, Row

_PAIR_STREAM, _WAIT_STREAM, _CHOICE_STREAM = -1, -2, -3
_SITE_BYTES = ATTEMPT_SITE.itemsize
_MIN_SAMPLED_PAIRS = _MAX_PAIR_STRIDE = 64
"""Each lane group adds to the mean fidelity the dephasing of every n-th stored pair, from a random
offset and with the weight n. That is unbiased. See journal/attempt-dephasing.md."""
_BOUND_MARGIN, _PAIR_LOOKAHEAD = np.float32(1.0001), 8


@inline_int64_kernel
def _add_errors(sampler: Row, site: int, lanes: Any) -> None:
    """Give the bit set `lanes` a Z error at packed `site`, or at the sparse site `-1 - site`."""
    if site >= 0:
        word = 2 * (sampler.shot_in_tile // LANE_COUNT * sampler.packed_site_count + site)
        to_pointer(sampler.masks, np.uint64)[word + 1] = lanes
        return
    events, pending = to_pointer(sampler.events, np.int64), np.int64(lanes)
    while pending:
        shot = sampler.shot_in_tile + count_trailing_zeros(pending)
        event = -1 - site << EVENT_SITE_SHIFT | shot << OUTCOME_BITS | PAULI_Z
        events[min(sampler.event_count, sampler.event_capacity)] = event
        pending, sampler.event_count = pending & pending - 1, sampler.event_count + 1


@inline_kernel
def _load_pair_times(log: Row, registers: Array, pair: Row) -> tuple[Vector, Vector]:
    times, address = to_pointer(log.pair_times, registers.dtype), 2 * pair.request * LANE_COUNT
    return load(times, address), load(times, address + LANE_COUNT)


@inline_int64_kernel
def _sum_storage_hazards(sampler: Row, log: Row, registers: Array, pair: Row, lanes: Any) -> Vector:
    """Return the hazard of the attempts at each QPU of a route while a half was stored there.

    It is exact in the bit set `lanes`, and may be too low in others. For 0 it is an upper bound.
    """
    (herald, consumption), hazard = _load_pair_times(log, registers, pair), broadcast(np.float32(0))
    arrival, arrivals = consumption, to_pointer(log.arrivals, registers.dtype)
    for hop in range(pair.hop_count + 1):
        previous, arrival = arrival, consumption
        if hop < pair.hop_count and pair.is_direct:
            arrival = herald
        elif hop < pair.hop_count:
            arrival = load(arrivals, (pair.hop_start + hop) * LANE_COUNT)
        qpu = to_pointer(sampler.route_qpus, np.int32)[pair.route_start + hop]
        start, stop = min(previous, arrival), max(previous, arrival)
        rates = to_pointer(sampler.qpu_dephasing, QPU_DEPHASING)[qpu]
        needed = np.int64(pack_mask(start < stop)) & lanes
        if lanes == 0:
            bound = convert(stop - start, np.float32) * rates.max_rate + rates.max_burst
            hazard += select(start < stop, bound, 0)
        elif rates.hazard and needed:
            count = count_logged_attempts(log, qpu, (start, stop), needed, registers.dtype)
            hazard += select(start < stop, count, 0) * rates.hazard
    return hazard


@inline_kernel
def _load_pair_state(log: Row, registers: Array, pair: Row) -> tuple[PairErrors, Vector]:
    """Return the errors of a pair's purified hops, and its age."""
    if pair.is_direct:
        herald, consumption = _load_pair_times(log, registers, pair)
        zero = broadcast(np.float32(0))
        return (zero, zero, zero), convert(consumption - herald, np.float32)
    states = to_pointer(log.pair_states + 16 * pair.hop_start * LANE_COUNT, np.float32)
    purified = (load(states, 0), load(states, LANE_COUNT), load(states, 2 * LANE_COUNT))
    return purified, load(states, 3 * LANE_COUNT)


@inline_kernel
def _find_undecided_lanes(
    sampler: Row, log: Row, registers: Array, pair: Row, uniform: Vector
) -> int:
    """Return the lanes in which `pair` could get an error, or have the highest infidelity yet."""
    max_flip = _sum_storage_hazards(sampler, log, registers, pair, 0) * 0.5
    (x, z, y), age = _load_pair_state(log, registers, pair)
    errors = to_pointer(sampler.pairs, PAIR)[pair.request].errors
    rate = to_pointer(sampler.decay_classes, DECAY_CLASS)[PAIR_CLASS].error_rate
    bound = age * rate + max_flip + (x + z + y) + (errors[0] + errors[1] + errors[2])
    highest = load(to_pointer(sampler.lanes, np.float32), MAX_INFIDELITIES)
    is_highest = bound * _BOUND_MARGIN > max(highest, sampler.max_infidelity / INFIDELITY_SCALE)
    return int(np.int64(pack_mask((uniform < max_flip) | (is_highest & (max_flip > 0)))))


@inline_kernel
def _add_infidelity(
    sampler: Row, state: tuple[PairErrors, Vector], pair: Row, flip: Vector, weight: int
) -> None:
    """Add to the statistics of `pair` a Z error with the probability `flip`."""
    decay = to_pointer(sampler.decay_classes, DECAY_CLASS)[PAIR_CLASS]
    errors = to_pointer(sampler.pairs, PAIR)[pair.request].errors
    x, z, y = complete_pair(state[0], errors, state[1], decay)
    loss, lanes = flip * (1 - x - y - z - z), to_pointer(sampler.lanes, np.float32)
    store(lanes, AGEING_SUMS, load(lanes, AGEING_SUMS) + loss * weight)
    infidelity = select(flip > 0, x + z + y + loss, 0)
    store(lanes, MAX_INFIDELITIES, max(load(lanes, MAX_INFIDELITIES), infidelity))


@leaf_kernel
def dephase_stored_pairs(sampler: Row, log: Row, registers: Array, late_masks: Array) -> None:
    """Draw the error of each `STORED_PAIR`, or add up its probability in `attempt_sums`.

    A swapped or purified pair gets none in the lanes of its request's entry of `late_masks`.
    """
    keep_code_compact()
    key, stride = derive_key(sampler.packed_key, _PAIR_STREAM), 1
    if not sampler.attempt_sums:
        stride = min(max(sampler.stored_pair_count // _MIN_SAMPLED_PAIRS, 1), _MAX_PAIR_STRIDE)
    sampled_index = np.int64(derive_key(key, -1) >> np.uint64(1)) % stride
    for index in range(sampler.stored_pair_count):
        pair = to_pointer(sampler.stored_pairs, STORED_PAIR)[index]
        for offset in range(0, 2 * LANE_COUNT, LINE_LANES):
            address = 2 * (pair.request + _PAIR_LOOKAHEAD) * LANE_COUNT + offset
            prefetch(to_pointer(log.pair_times, registers.dtype), address)
        uniform, weight = to_uniform(draw_words(key, index)), stride * (index == sampled_index)
        sampled_index += weight
        lanes = -1 if weight else _find_undecided_lanes(sampler, log, registers, pair, uniform)
        if not lanes:
            continue
        flip = compute_decay(_sum_storage_hazards(sampler, log, registers, pair, lanes)) * 0.5
        flip = clear_lanes(flip, 0 if pair.is_direct else np.int64(late_masks[pair.request]))
        if not pack_mask(flip > 0):
            continue
        _add_infidelity(sampler, _load_pair_state(log, registers, pair), pair, flip, weight)
        if sampler.attempt_sums:
            to_pointer(sampler.stored_pair_sums, np.float64)[index] += sum_lanes(flip)
        else:
            _add_errors(sampler, pair.site, pack_mask(uniform < flip))


@leaf_kernel
def dephase_waiting_qubits(sampler: Row, log: Row, registers: Array) -> None:
    """Draw the error of each `ATTEMPT_SITE`, or add up its probability in `attempt_sums`."""
    keep_code_compact()
    key = derive_key(sampler.packed_key, _WAIT_STREAM)
    for index in range(sampler.attempt_site_count):
        site = to_pointer(sampler.attempt_sites, ATTEMPT_SITE)[index]
        start = load(registers, site.start_address) + site.start_offset
        stop = load(registers, site.stop_address) + site.stop_offset
        lanes = pack_mask(start < stop)
        count = count_logged_attempts(log, site.qpu, (start, stop), lanes, registers.dtype)
        hazard = to_pointer(sampler.qpu_dephasing, QPU_DEPHASING)[site.qpu].hazard
        flip = compute_decay(select(start < stop, count, 0) * hazard) * 0.5
        if sampler.attempt_sums:
            to_pointer(sampler.attempt_sums, np.float64)[index] += sum_lanes(flip)
        else:
            _add_errors(sampler, site.site, pack_mask(to_uniform(draw_words(key, index)) < flip))


@inline_int64_kernel
def _choose_site(segment: Row, key: Any, index: int) -> tuple[int, float]:
    """Return a uniformly chosen site of `segment`, and a uniform sample."""
    bits = np.int64(draw_bits(key, np.uint64(index)))
    site = segment.site_start + ((bits >> 32 & 0x7FFFFFFF) * segment.site_count >> 31)
    return site, ((bits & 0x7FFFFFFF) + 0.5) * 2.0**-31


@inline_int64_kernel
def _add_candidates(
    samplers: Array, log: Row, registers: Array, segment: Row, draw: tuple[int, int, Any]
) -> None:
    """Take one candidate in each lane of `draw` = (sampler, draw index, bit set of lanes).

    It is dropped at once if its wait is too short for the attempts that it needs.
    """
    sampler, first_index = samplers[draw[0]], draw[1] * LANE_COUNT
    key, pending = derive_key(sampler.packed_key, _CHOICE_STREAM), draw[2]
    while pending:
        index, _ = _choose_site(segment, key, first_index + count_trailing_zeros(pending))
        prefetch(to_pointer(sampler.attempt_sites, np.uint8), index * _SITE_BYTES)
        pending &= pending - 1
    pending = draw[2]
    while pending:
        lane, pending = count_trailing_zeros(pending), pending & pending - 1
        index, uniform = _choose_site(segment, key, first_index + lane)
        site = to_pointer(sampler.attempt_sites, ATTEMPT_SITE)[index]
        rates = to_pointer(sampler.qpu_dephasing, QPU_DEPHASING)[site.qpu]
        threshold = uniform * to_pointer(sampler.attempt_budgets, np.float64)[LANE_COUNT + lane]
        row = to_pointer(log.candidates, CANDIDATE)[
            min(log.candidate_count, log.candidate_capacity)
        ]
        row.start = registers[np.uint64(site.start_address + lane)] + site.start_offset
        row.stop = registers[np.uint64(site.stop_address + lane)] + site.stop_offset
        row.sampler, row.site, row.lane, row.qpu = draw[0], site.site, lane, site.qpu
        row.block = to_pointer(log.cursors, np.int32)[site.qpu]
        row.min_count = threshold / rates.hazard
        max_hazard = (row.stop - row.start) * rates.max_rate + rates.max_burst
        log.candidate_count += (threshold < max_hazard) & (row.start < row.stop)


@int64_kernel
def take_attempt_candidates(
    samplers: Array, log: Row, registers: Array, segment_index: int, envelope: Vector
) -> None:
    """Log every sampler's candidates of one segment, whose `envelope` is float32 ticks.

    `attempt_budgets` has each lane's expected candidates until its next one, and a scratch row with
    the bound on one site's hazard. In float32, a budget would round away a small exposure.
    """
    keep_code_compact()
    for sampler_index, sampler in enumerate(samplers):
        if not sampler.attempt_segment_count:
            continue
        key = derive_key(sampler.packed_key, _WAIT_STREAM)
        budgets = to_pointer(sampler.attempt_budgets, np.float64)
        if segment_index == 0:
            store(budgets, 0, convert(to_exponential(draw_words(key, -1)), np.float64))
        for row in range(2 * segment_index, 2 * segment_index + 2):
            segment = to_pointer(sampler.attempt_segments, ATTEMPT_SEGMENT)[row]
            max_hazard = convert(envelope * segment.rate + segment.margin, np.float64)
            budget, draw_index = load(budgets, 0) - max_hazard * (segment.site_count / 2), row << 32
            store(budgets, LANE_COUNT, max_hazard)
            while pack_mask(budget < 0):
                draw = (sampler_index, draw_index, np.int64(pack_mask(budget < 0)))
                _add_candidates(samplers, log, registers, segment, draw)
                gaps = convert(to_exponential(draw_words(key, draw_index)), np.float64)
                budget, draw_index = select(budget < 0, budget + gaps, budget), draw_index + 1
            store(budgets, 0, budget)


@leaf_kernel
def accept_attempt_candidates(samplers: Array, log: Row, registers: Array) -> None:
    """Add the flip of each logged candidate whose wait had enough attempts."""
    keep_code_compact()
    candidates = to_pointer(log.candidates, CANDIDATE)
    is_sparse = log.candidate_count < log.row_count  # Otherwise their neighbours load the runs.
    for index in range(log.candidate_count):
        # The search is a chain of cache misses, so later candidates load one more block each.
        for distance in range(1, 4 * is_sparse):
            row = candidates[min(index + distance, log.candidate_count - 1)]
            block = int(row.block)
            if distance == 1:
                block = prefetch_block(log, block, row.lane, True, registers.dtype)
            if distance < 3:
                block = prefetch_block(log, block, row.lane, True, registers.dtype)
            prefetch_block(log, block, row.lane, False, registers.dtype)
        row = candidates[index]
        if has_enough_attempts(log, row, registers.dtype):
            _add_errors(samplers[row.sampler], row.site, np.uint64(1) << np.uint64(row.lane))
