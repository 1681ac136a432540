"""Pauli errors of qubits that wait, over each shot's own elapsed time.

`sampler` is a `SAMPLER` row. One Poisson process per shot serves the sparse sites of every segment
in turn. A lane's budget is the expected number of candidates that remain until its next one, and
its exposure is their expected number in the current segment. Each candidate takes the next of
`LANE_COUNT` prepared gaps and choices, and the gap refills its lane's budget.
"""

from typing import Any

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.circuit.model import PAULI_X, PAULI_Z
from qpunet.engine import error_samplers as rows
from qpunet.engine.fault_format import IDLE_SITE, SEGMENT
from qpunet.engine.streams import (
    IDLE_STREAMS,
    TILE_BITS,
    TILE_SHOTS,
    TILE_WORDS,
    compute_decay,
    derive_key,
    draw_words,
    to_exponential,
    to_uniform,
)
from qpunet.engine.timeline_format import DECAY_CLASS, LANE_COUNT
from qpunet.kernels.hints import keep_code_compact
from qpunet.kernels.intrinsics import Pointer, get_pointers, to_pointer
from qpunet.kernels.jit import inline_kernel, int64_kernel, leaf_kernel
from qpunet.kernels.simd import Vector, convert, count_trailing_zeros, load, pack_mask, store

_SITE_BYTES = IDLE_SITE.itemsize


@inline_kernel
def compute_error_probabilities(
    elapsed: Any, relaxation_rate: Any, dephasing_rate: Any
) -> tuple[Any, Any]:
    """Return the probabilities of X (equal to Y) and of Z after a wait: a float or a vector."""
    x_probability = elapsed * 0
    if relaxation_rate > 0:
        x_probability = compute_decay(elapsed * relaxation_rate) * 0.25
    return x_probability, max(compute_decay(elapsed * dephasing_rate) * 0.5 - x_probability, 0.0)


@inline_kernel
def measure_wait(interval: Vector, offset: float) -> Vector:
    """Return integer `interval` plus `offset` as float32, and at least 0.

    After a long delay the two nearly cancel, so the whole ticks are added before the rounding.
    """
    whole_ticks = np.floor(offset)
    return max(convert(interval + np.int64(whole_ticks), np.float32) + (offset - whole_ticks), 0)


@inline_kernel
def draw_packed_errors(
    sampler: Row, site: int, probabilities: tuple[Vector, Vector, Vector]
) -> None:
    """Draw a packed site's Pauli in every lane, from float32 `probabilities` of X, Z and Y."""
    masks, (x, z, y) = to_pointer(sampler.masks, np.uint64), probabilities
    uniform = to_uniform(draw_words(sampler.packed_key, site))
    word = site * 2 * TILE_WORDS + sampler.shot_in_tile // LANE_COUNT
    masks[word] = pack_mask(uniform < x + y)
    masks[word + TILE_WORDS] = pack_mask((uniform >= x) & (uniform < x + y + z))


@int64_kernel
def sample_packed_sites(
    sampler: Row, registers: Pointer, sites: Pointer, site_count: int, time_type: Any
) -> None:
    """Draw in every lane the error of each site. `time_type` holds any interval of `registers`."""
    keep_code_compact()
    for index in range(site_count):
        site = sites[index]
        interval = convert(load(registers, site.stop_address), time_type)
        interval -= convert(load(registers, site.start_address), time_type)
        decay = to_pointer(sampler.decay_classes, DECAY_CLASS)[site.decay_class]
        wait = measure_wait(interval, site.offset)
        x, z = compute_error_probabilities(wait, decay.relaxation, decay.dephasing)
        draw_packed_errors(sampler, site.site, (x, z, x))


@leaf_kernel
def _draw_candidates(sampler: Row, draw_count: int) -> None:
    keep_code_compact()
    lanes, key = to_pointer(sampler.lanes, np.float32), sampler.sparse_key
    index = 3 * (draw_count // LANE_COUNT)
    store(lanes, rows.GAPS, to_exponential(draw_words(key, index)))
    choices = draw_words(key, index + 1) & 0x7FFFFFFF
    store(to_pointer(sampler.lanes, np.int32), rows.SITE_CHOICES, choices)
    store(lanes, rows.PAULI_CHOICES, to_uniform(draw_words(key, index + 2)))


@leaf_kernel
def start_lane_group(sampler: Row, first_shot: int) -> None:
    """Start the streams and sums of a lane group, and draw the first budget of every lane."""
    keep_code_compact()
    sampler.sparse_key = derive_key(sampler.batch_key, IDLE_STREAMS + first_shot)
    sampler.packed_key = derive_key(sampler.batch_key, IDLE_STREAMS + first_shot + 1)
    sampler.shot_in_tile, sampler.draw_count = first_shot % TILE_SHOTS, LANE_COUNT
    _draw_candidates(sampler, 0)
    lanes = to_pointer(sampler.lanes, np.float32)
    store(lanes, rows.BUDGETS, load(lanes, rows.GAPS))
    store(lanes, rows.AGEING_SUMS, 0.0)
    store(lanes, rows.MAX_INFIDELITIES, 0.0)


@int64_kernel
def _test_candidates(
    sampler: Row, registers: Pointer, sites: Pointer, site_count: int, exhausted: int
) -> None:
    """Take candidates in the lanes of the bit set `exhausted` until no budget is negative.

    X and Y flips at rate 1 / (4 T1) each and Z flips at rate 1 / (2 T2) - 1 / (4 T1) compose to
    the exact waiting channel. A pass takes one candidate in each lane, so that no candidate waits
    for the result of the one before it.
    """
    keep_code_compact()
    lanes, choices = to_pointer(sampler.lanes, np.float32), to_pointer(sampler.lanes, np.int32)
    decay_classes = to_pointer(sampler.decay_classes, DECAY_CLASS)
    events, capacity = to_pointer(sampler.events, np.int64), sampler.event_capacity
    draw_count, event_count = sampler.draw_count, sampler.event_count
    while exhausted:
        pending, exhausted = exhausted, 0
        while pending:
            lane, position = count_trailing_zeros(pending), draw_count & (LANE_COUNT - 1)
            if position == 0:
                _draw_candidates(sampler, draw_count)
            pending, draw_count = pending & pending - 1, draw_count + 1
            budget = lanes[rows.BUDGETS + lane] + lanes[rows.GAPS + position]
            lanes[rows.BUDGETS + lane] = budget
            exhausted |= np.int64(budget < np.float32(0)) << lane
            site = sites[choices[rows.SITE_CHOICES + position] * site_count >> 31]
            decay = decay_classes[site.decay_class]
            ticks = registers[site.stop_address + lane] - registers[site.start_address + lane]
            wait = np.float32(ticks + site.offset)
            drawn = lanes[rows.PAULI_CHOICES + position] * lanes[rows.EXPOSURES + lane]
            drawn *= np.float32(site.repeat_count)
            flip_limit = wait * decay.relaxation * np.float32(0.25)
            pauli = PAULI_X * (drawn < flip_limit + flip_limit) | PAULI_Z * (drawn >= flip_limit)
            event = site.site << 16 | pauli << TILE_BITS | sampler.shot_in_tile + lane
            events[min(event_count, capacity)] = event
            event_count += drawn < wait * decay.error_rate
    sampler.draw_count, sampler.event_count = draw_count, event_count


@inline_kernel
def sample_sparse_sites(
    sampler: Row, registers: Pointer, sites: Pointer, site_count: int, exposure: Vector
) -> None:
    """Spend `exposure` from the budgets, and test a candidate at each zero."""
    lanes = to_pointer(sampler.lanes, np.float32)
    budget = load(lanes, rows.BUDGETS) - exposure
    store(lanes, rows.BUDGETS, budget)
    exhausted = pack_mask(budget < 0)
    if exhausted:
        store(lanes, rows.EXPOSURES, exposure * (1 / site_count))
        _test_candidates(sampler, registers, sites, site_count, exhausted)


@int64_kernel
def sample_segment(
    samplers: Array, registers: Array, index: int, envelope: Vector, time_type: Any
) -> None:
    """Draw every configuration's errors of segment `index`, whose `envelope` is float32 ticks."""
    keep_code_compact()
    for sampler in samplers:
        segment = to_pointer(sampler.segments, SEGMENT)[index]
        sites = to_pointer(sampler.idle_sites + segment.site_start * _SITE_BYTES, IDLE_SITE)
        site_count = segment.site_stop - segment.site_start
        if segment.is_packed:
            sample_packed_sites(sampler, get_pointers(registers), sites, site_count, time_type)
        elif site_count:
            exposure = (envelope + segment.margin) * segment.error_rate
            sample_sparse_sites(sampler, get_pointers(registers), sites, site_count, exposure)
