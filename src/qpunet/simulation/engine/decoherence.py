"""Pauli errors of qubits that wait, over each shot's own elapsed time.

`sampler` is a `SAMPLER` row. One Poisson process of candidates serves the sparse sites of a whole
lane group, segment after segment. Its budget is the expected number of candidates until the next
one. A candidate has a uniform entry, lane and threshold, and is an error if the threshold is within
that lane's wait. Such thinning gives every site and shot an independent Poisson process, whichever
bound the thresholds have. Each step below handles fewer candidates than the one before:

1. `sample_segment` copies each candidate's wait while the segment's registers hold it.
2. `_test_candidates` compares a block of them with their thresholds, without reading a site.
3. `_accept_pending` reads the sites of those that remain, one block later, when they are cached.
"""

from typing import Any

import numpy as np

from qpunet.simulation.circuit.model import PAULI_X, PAULI_Z
from qpunet.simulation.engine import error_samplers as rows
from qpunet.simulation.engine.error_samplers import BLOCK_SIZE
from qpunet.simulation.engine.fault_format import IDLE_SITE, SEGMENT
from qpunet.simulation.engine.frame_format import EVENT_SITE_SHIFT, OUTCOME_BITS
from qpunet.simulation.engine.streams import (
    IDLE_STREAMS,
    TILE_SHOTS,
    compute_decay,
    derive_key,
    draw_line,
    draw_vector,
    draw_words,
    load_generator,
    seed_generator,
    store_generator,
    to_coarse_exponential,
    to_exponential,
    to_uniform,
)
from qpunet.simulation.engine.timeline_format import DECAY_CLASS, LANE_COUNT
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import Pointer, to_pointer
from qpunet.simulation.kernels.jit import (
    inline_int64_kernel,
    inline_kernel,
    int64_kernel,
    leaf_kernel,
)
from qpunet.simulation.kernels.simd import (
    SHORT_LANES,
    Vector,
    convert,
    count_trailing_zeros,
    get_lane,
    get_line_lane_indices,
    load,
    load_short,
    pack_mask,
    prefetch,
    reinterpret,
    select,
    store,
)
from qpunet.support.arrays import Array, Row

_SEGMENT_LOOKAHEAD = 4


@inline_kernel
def compute_error_probabilities(
    elapsed: Any, relaxation_rate: Any, dephasing_rate: Any
) -> tuple[Any, Any]:
    """Return the probabilities of X (equal to Y) and of Z after a wait: a float or a vector."""
    if relaxation_rate <= 0:
        return elapsed * 0, compute_decay(elapsed * dephasing_rate) * 0.5
    # Near T2 = 2 T1, the usual form of the Z probability is a difference of nearly equal terms.
    half_rate = relaxation_rate * 0.5
    damping = compute_decay(elapsed * half_rate)
    dephasing = compute_decay(elapsed * max(dephasing_rate - half_rate, 0.0))
    return damping * (2 - damping) * 0.25, damping * damping * 0.25 + (
        1 - damping
    ) * dephasing * 0.5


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
    word = 2 * (sampler.shot_in_tile // LANE_COUNT * sampler.packed_site_count + site)
    masks[word] = pack_mask(uniform < x + y)
    masks[word + 1] = pack_mask((uniform >= x) & (uniform < x + y + z))


@inline_kernel
def draw_packed_wait(sampler: Row, site: int, wait: Vector, decay: Row) -> None:
    """Draw a packed site's Pauli in every lane, after float32 `wait` ticks."""
    x, z = compute_error_probabilities(wait, decay.relaxation, decay.dephasing)
    draw_packed_errors(sampler, site, (x, z, x))


@inline_int64_kernel
def read_wait(registers: Pointer, waits: Pointer, index: int) -> Vector:
    """Return the signed length of wait `index` of the current segment."""
    start, stop = waits[2 * index], waits[2 * index + 1]
    return (
        load(registers, stop.address)
        - load(registers, start.address)
        + (stop.offset - start.offset)
    )


@leaf_kernel
def _sample_packed_sites(sampler: Row, registers: Pointer, waits: Pointer, segment: Row) -> None:
    keep_code_compact()
    for entry in range(segment.entry_count):
        index = to_pointer(sampler.wait_indices, np.int32)[segment.index_start + entry]
        wait = convert(read_wait(registers, waits, index), np.float32)
        for side in range(2):
            site = to_pointer(sampler.idle_sites, IDLE_SITE)[
                2 * (segment.entry_start + entry) + side
            ]
            if site.site >= 0:
                decay = to_pointer(sampler.decay_classes, DECAY_CLASS)[site.decay_class]
                draw_packed_wait(sampler, site.site, max(max(wait, 0) + site.offset, 0), decay)
            wait = 0 - wait


@leaf_kernel
def start_lane_group(sampler: Row, first_shot: int) -> None:
    """Start the streams and sums of a lane group, and draw the first budgets."""
    keep_code_compact()
    sampler.sparse_key = derive_key(sampler.batch_key, IDLE_STREAMS + first_shot)
    sampler.packed_key = derive_key(sampler.batch_key, IDLE_STREAMS + first_shot + 1)
    sampler.ageing_key = derive_key(sampler.batch_key, IDLE_STREAMS + first_shot + 2)
    sampler.shot_in_tile = first_shot % TILE_SHOTS
    sampler.draw_count = sampler.ageing_draw_count = sampler.pending_mask = 0
    bits = draw_vector(sampler.sparse_key, -1, get_line_lane_indices(np.uint64))
    sampler.budget = get_lane(to_exponential(bits), 0)
    lanes = to_pointer(sampler.lanes, np.float32)
    store(lanes, rows.AGEING_BUDGETS, to_exponential(draw_words(sampler.ageing_key, -1)))
    store(lanes, rows.AGEING_SUMS, 0.0)
    store(lanes, rows.MAX_INFIDELITIES, 0.0)


@inline_int64_kernel
def _write_event(
    sampler: Row, position: int, site: int, lane: int, decay: Row, uniform: float
) -> None:
    """Write the flip that `uniform` chooses at `position` of the events.

    X and Y flips at rate 1 / (4 T1) each and Z flips at rate 1 / (2 T2) - 1 / (4 T1) compose to
    the exact waiting channel.
    """
    drawn, flip_limit = uniform * decay.error_rate, decay.relaxation * np.float32(0.25)
    pauli = PAULI_X * (drawn < flip_limit + flip_limit) | PAULI_Z * (drawn >= flip_limit)
    to_pointer(sampler.events, np.int64)[min(position, sampler.event_capacity)] = (
        site << EVENT_SITE_SHIFT | sampler.shot_in_tile + lane << OUTCOME_BITS | pauli
    )


@leaf_kernel
def _accept_pending(sampler: Row) -> None:
    """Append the pending candidates whose threshold is within their site's wait."""
    keep_code_compact()
    values, integers = (
        to_pointer(sampler.candidates, np.float32),
        to_pointer(sampler.candidates, np.int32),
    )
    sites, decay_classes = (
        to_pointer(sampler.idle_sites, IDLE_SITE),
        to_pointer(sampler.decay_classes, DECAY_CLASS),
    )
    pending, event_count = sampler.pending_mask, sampler.event_count
    while pending:
        position, pending = count_trailing_zeros(pending), pending & pending - 1
        site = sites[integers[rows.PENDING_ROWS + position]]
        limit = (values[rows.PENDING_WAITS + position] + site.offset) * site.weight
        threshold, lane = (
            values[rows.PENDING_THRESHOLDS + position],
            integers[rows.PENDING_SHOTS + position],
        )
        decay = decay_classes[site.decay_class]
        _write_event(sampler, event_count, site.site, lane, decay, threshold / limit)
        event_count += threshold < limit
    sampler.event_count = event_count


@int64_kernel
def _test_candidates(sampler: Row, count: int) -> None:
    """Replace the pending candidates with the possible errors among the block's first `count`.

    A threshold's range has the wait's magnitude and one margin for the side that waits, and
    then one margin for the other side.
    """
    keep_code_compact()
    _accept_pending(sampler)
    values, integers = (
        to_pointer(sampler.candidates, np.float32),
        to_pointer(sampler.candidates, np.int32),
    )
    pending = np.int64(0)
    for start in range(0, count, SHORT_LANES):
        signed_wait = load_short(values, rows.WAITS + start)
        wait, margin = abs(signed_wait), load_short(values, rows.MARGINS + start)
        threshold = to_uniform(load_short(integers, rows.THRESHOLDS + start))
        threshold *= load_short(values, rows.BOUNDS + start)
        excess, row = threshold - (wait + margin), load_short(integers, rows.ENTRIES + start) * 2
        row = select((signed_wait < 0) ^ (excess >= 0), row + 1, row)
        store(integers, rows.PENDING_ROWS + start, row)
        lanes = load_short(integers, rows.CHOICES + start) & LANE_COUNT - 1
        store(integers, rows.PENDING_SHOTS + start, lanes)
        store(values, rows.PENDING_WAITS + start, select(excess < 0, wait, 0))
        store(values, rows.PENDING_THRESHOLDS + start, select(excess < 0, threshold, excess))
        pending |= np.int64(pack_mask(excess < margin)) << start
    pending = sampler.pending_mask = pending & ~(-2 << count - 1)
    while pending:
        row_index = integers[rows.PENDING_ROWS + count_trailing_zeros(pending)]
        prefetch(to_pointer(sampler.idle_sites, IDLE_SITE), row_index)
        pending &= pending - 1


@int64_kernel
def _start_block(sampler: Row, draw_count: int) -> None:
    """Test the block that ends at `draw_count`, if there is one, and draw the next."""
    keep_code_compact()
    states = to_pointer(sampler.generator, np.uint64)
    if draw_count:
        _test_candidates(sampler, BLOCK_SIZE)
    else:
        store_generator(states, 0, seed_generator(sampler.sparse_key, 0))
    integers, generator = to_pointer(sampler.candidates, np.int32), load_generator(states, 0)
    for start in range(0, BLOCK_SIZE, SHORT_LANES):
        bits, generator = draw_line(generator)
        store(integers, rows.CHOICES + start, reinterpret(bits, np.int32))
        bits, generator = draw_line(generator)
        store(integers, rows.THRESHOLDS + start, reinterpret(bits, np.int32))
        bits, generator = draw_line(generator)
        gaps = convert(to_coarse_exponential(reinterpret(bits, np.int32)), np.float64)
        store(to_pointer(sampler.candidates, np.float64), rows.GAPS // 2 + start, gaps)
    store_generator(states, 0, generator)


@leaf_kernel
def finish_candidates(sampler: Row) -> None:
    """Append the errors among the lane group's remaining candidates."""
    if sampler.draw_count:
        _test_candidates(sampler, (sampler.draw_count - 1) % BLOCK_SIZE + 1)
        _accept_pending(sampler)


@inline_kernel
def _take_candidates(
    sampler: Row, registers: Pointer, waits: Pointer, segment: Row, bound: float
) -> None:
    """Take candidates with thresholds below `bound` until the budget is not negative."""
    values, integers = (
        to_pointer(sampler.candidates, np.float32),
        to_pointer(sampler.candidates, np.int32),
    )
    indices = to_pointer(sampler.wait_indices + 4 * segment.index_start, np.int32)
    entry_start, entry_count, margin = segment.entry_start, segment.entry_count, segment.margin
    budget, draw_count, candidates = sampler.budget, sampler.draw_count, sampler.candidates
    while budget < 0:
        position = draw_count & BLOCK_SIZE - 1
        if position == 0:
            _start_block(sampler, draw_count)
        draw_count -= position
        while budget < 0 and position < BLOCK_SIZE:
            choice = np.int64(to_pointer(candidates, np.uint32)[rows.CHOICES + position])
            entry, lane = choice * entry_count >> 32, choice & LANE_COUNT - 1
            start, stop = waits[2 * indices[entry]], waits[2 * indices[entry] + 1]
            ticks = registers[stop.address + lane] - registers[start.address + lane]
            values[rows.WAITS + position] = ticks + stop.offset - start.offset
            integers[rows.ENTRIES + position] = entry_start + entry
            values[rows.BOUNDS + position], values[rows.MARGINS + position] = bound, margin
            budget += to_pointer(candidates, np.float64)[rows.GAPS // 2 + position]
            position += 1
        draw_count += position
    sampler.budget, sampler.draw_count = budget, draw_count


@int64_kernel
def sample_segment(
    samplers: Array, registers: Pointer, waits: Pointer, index: int, max_wait: Any
) -> None:
    """Draw every configuration's errors of segment `index`.

    `max_wait` is the largest magnitude of its `waits` in any lane, as float32.
    """
    keep_code_compact()
    for sampler in samplers:
        segment = to_pointer(sampler.segments, SEGMENT)[index]
        prefetch(to_pointer(sampler.segments, SEGMENT), index + _SEGMENT_LOOKAHEAD)
        if segment.is_packed:
            _sample_packed_sites(sampler, registers, waits, segment)
        else:
            bound = max_wait + segment.margin + segment.margin
            sampler.budget -= (
                np.float64(bound) * segment.error_rate * (segment.entry_count * LANE_COUNT)
            )
            _take_candidates(sampler, registers, waits, segment, bound)


@int64_kernel
def _add_ageing_errors(sampler: Row, site: int, decay: Row, exhausted: int) -> None:
    """Append errors in the lanes of the bit set `exhausted` until no budget is negative."""
    keep_code_compact()
    lanes, draw_count = to_pointer(sampler.lanes, np.float32), sampler.ageing_draw_count
    while exhausted:
        lane, position = count_trailing_zeros(exhausted), draw_count & LANE_COUNT - 1
        if position == 0:
            key, index = sampler.ageing_key, 2 * (draw_count // LANE_COUNT)
            store(lanes, rows.AGEING_GAPS, to_exponential(draw_words(key, index)))
            store(lanes, rows.AGEING_PAULIS, to_uniform(draw_words(key, index + 1)))
        uniform = lanes[rows.AGEING_PAULIS + position]
        _write_event(sampler, sampler.event_count, site, lane, decay, uniform)
        sampler.event_count, draw_count = sampler.event_count + 1, draw_count + 1
        budget = lanes[rows.AGEING_BUDGETS + lane] + lanes[rows.AGEING_GAPS + position]
        lanes[rows.AGEING_BUDGETS + lane] = budget
        exhausted ^= np.int64(budget >= 0) << lane
    sampler.ageing_draw_count = draw_count


@inline_kernel
def sample_sparse_ageing(sampler: Row, site: int, age: Vector, decay: Row) -> None:
    """Draw the errors of a pair that was stored for float32 `age` ticks.

    One site needs no thinning, so each lane has a budget of errors, and spends its own exposure.
    """
    lanes = to_pointer(sampler.lanes, np.float32)
    budgets = load(lanes, rows.AGEING_BUDGETS) - age * decay.error_rate
    store(lanes, rows.AGEING_BUDGETS, budgets)
    exhausted = pack_mask(budgets < 0)
    if exhausted:
        _add_ageing_errors(sampler, site, decay, exhausted)
