"""Z errors from the attempts that a qubit's QPU makes while the qubit holds a state.

They are drawn after a lane group's last step, from its `attempt_log` and all of its clocks. After n
attempts a qubit has a Z error with probability (1 - exp(-hazard * n)) / 2.

Counting n is slow, so a wait first spends an upper bound of its error's hazard from each lane's
exponential budget. The attempts are counted only in a lane whose budget is below that bound.
"""

from typing import Any

import numpy as np

from qpunet.simulation.circuit.model import PAULI_Z
from qpunet.simulation.engine.attempt_log import count_logged_attempts
from qpunet.simulation.engine.error_samplers import AGEING_SUMS, MAX_INFIDELITIES
from qpunet.simulation.engine.fault_format import (
    ATTEMPT_SITE,
    PAIR,
    PAIR_CLASS,
    QPU_DEPHASING,
    STORED_PAIR,
)
from qpunet.simulation.engine.frame_format import EVENT_SITE_SHIFT, OUTCOME_BITS
from qpunet.simulation.engine.pair_states import complete_pair
from qpunet.simulation.engine.streams import (
    compute_decay,
    derive_key,
    draw_words,
    to_exponential,
    to_uniform,
)
from qpunet.simulation.engine.timeline_format import DECAY_CLASS, LANE_COUNT
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import to_pointer
from qpunet.simulation.kernels.jit import inline_int64_kernel, inline_kernel, leaf_kernel
from qpunet.simulation.kernels.simd import (
    Vector,
    broadcast,
    convert,
    count_trailing_zeros,
    load,
    pack_mask,
    select,
    store,
    sum_lanes,
)
from qpunet.support.arrays import Array, Row

_MAX_ERROR_HAZARD = 0.7
"""Exceeds -log(1 - 1/2), the hazard of a fully dephased qubit's error."""
_PAIR_STREAM, _WAIT_STREAM = -1, -2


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


@inline_int64_kernel
def _sum_storage_hazards(sampler: Row, log: Row, registers: Array, pair: Row) -> Vector:
    """Return the hazard of the attempts at each QPU of a route while a half was stored there."""
    consumption, hazard = load(registers, pair.stop_address), broadcast(np.float32(0))
    arrival, arrivals = consumption, to_pointer(log.arrivals, registers.dtype)
    for hop in range(pair.hop_count + 1):
        previous, arrival = arrival, consumption
        if hop < pair.hop_count and pair.herald_address >= 0:
            arrival = load(registers, pair.herald_address)
        elif hop < pair.hop_count:
            arrival = load(arrivals, (pair.hop_start + hop) * LANE_COUNT)
        qpu = to_pointer(sampler.route_qpus, np.int32)[pair.route_start + hop]
        start, stop = min(previous, arrival), max(previous, arrival)
        rates = to_pointer(sampler.qpu_dephasing, QPU_DEPHASING)[qpu]
        if rates.hazard and pack_mask(start < stop):
            count = count_logged_attempts(log, qpu, (start, stop), start < stop, registers.dtype)
            hazard += select(start < stop, count, 0) * rates.hazard
    return hazard


@inline_kernel
def _add_infidelity(sampler: Row, log: Row, registers: Array, pair: Row, flip: Vector) -> None:
    """Add to the statistics of `pair` a Z error with the probability `flip`."""
    if pair.herald_address >= 0:
        ticks = load(registers, pair.stop_address) - load(registers, pair.herald_address)
        purified, age = (flip * 0, flip * 0, flip * 0), convert(ticks, np.float32)
    else:
        states = to_pointer(log.pair_states + 16 * pair.hop_start * LANE_COUNT, np.float32)
        purified = (load(states, 0), load(states, LANE_COUNT), load(states, 2 * LANE_COUNT))
        age = load(states, 3 * LANE_COUNT)
    decay = to_pointer(sampler.decay_classes, DECAY_CLASS)[PAIR_CLASS]
    errors = to_pointer(sampler.pairs, PAIR)[pair.request].errors
    x, z, y = complete_pair(purified, errors, age, decay)
    loss, lanes = flip * (1 - x - y - z - z), to_pointer(sampler.lanes, np.float32)
    store(lanes, AGEING_SUMS, load(lanes, AGEING_SUMS) + loss)
    store(lanes, MAX_INFIDELITIES, max(load(lanes, MAX_INFIDELITIES), x + z + y + loss))


@leaf_kernel
def dephase_stored_pairs(sampler: Row, log: Row, registers: Array) -> None:
    """Draw the error of each `STORED_PAIR`, or add up its probability in `attempt_sums`."""
    keep_code_compact()
    key = derive_key(sampler.packed_key, _PAIR_STREAM)
    for index in range(sampler.stored_pair_count):
        pair = to_pointer(sampler.stored_pairs, STORED_PAIR)[index]
        flip = compute_decay(_sum_storage_hazards(sampler, log, registers, pair)) * 0.5
        if not pack_mask(flip > 0):
            continue
        _add_infidelity(sampler, log, registers, pair, flip)
        if sampler.attempt_sums:
            sums = to_pointer(sampler.attempt_sums, np.float64)
            sums[sampler.attempt_site_count + index] += sum_lanes(flip)
        else:
            _add_errors(sampler, pair.site, pack_mask(to_uniform(draw_words(key, index)) < flip))


@leaf_kernel
def dephase_waiting_qubits(sampler: Row, log: Row, registers: Array) -> None:
    """Draw the error of each `ATTEMPT_SITE`, or add up its probability in `attempt_sums`."""
    keep_code_compact()
    key = derive_key(sampler.packed_key, _WAIT_STREAM)
    # A float32 budget would round away the hazard of a short wait.
    budget = convert(to_exponential(draw_words(key, -1)), np.float64)
    for index in range(sampler.attempt_site_count):
        site = to_pointer(sampler.attempt_sites, ATTEMPT_SITE)[index]
        start = load(registers, site.start_address) + site.start_offset
        stop = load(registers, site.stop_address) + site.stop_offset
        rates = to_pointer(sampler.qpu_dephasing, QPU_DEPHASING)[site.qpu]
        bound = convert(max(stop - start, 0), np.float32) * rates.max_rate + rates.max_burst
        remainder = budget - convert(min(bound * 0.5, _MAX_ERROR_HAZARD), np.float64)
        is_exhausted = remainder < (np.inf if sampler.attempt_sums else 0.0)
        if pack_mask(is_exhausted):
            count = count_logged_attempts(
                log, site.qpu, (start, stop), is_exhausted, registers.dtype
            )
            flip = compute_decay(select(start < stop, count, 0) * rates.hazard) * 0.5
            if sampler.attempt_sums:
                to_pointer(sampler.attempt_sums, np.float64)[index] += sum_lanes(flip)
                continue
            is_error = is_exhausted & (compute_decay(convert(budget, np.float32)) < flip)
            _add_errors(sampler, site.site, pack_mask(is_error))
            refill = convert(to_exponential(draw_words(key, index)), np.float64)
            remainder = select(is_exhausted, refill, remainder)
        budget = remainder
