"""Pauli errors of qubits that wait, over each shot's own elapsed time.

`sampler` is a `SAMPLER` row. One Poisson process per shot serves the sparse sites of every segment
in turn. A lane's budget is the expected number of candidates that remain until its next one, and
its exposure is their expected number in the current segment. Each candidate takes the next of
`LANE_COUNT` prepared gaps and choices, and the gap refills its lane's budget. The choice is a site,
whose wait is noted at once. Whether the candidate is an error is tested when all gaps are used.
"""

from typing import Any

import numpy as np

from qpunet.simulation.circuit.model import PAULI_X, PAULI_Z
from qpunet.simulation.engine import error_samplers as rows
from qpunet.simulation.engine.fault_format import IDLE_SITE, SEGMENT
from qpunet.simulation.engine.frame_format import EVENT_SITE_SHIFT, OUTCOME_BITS
from qpunet.simulation.engine.streams import (
    IDLE_STREAMS,
    TILE_SHOTS,
    compute_decay,
    derive_key,
    draw_words,
    to_exponential,
    to_uniform,
)
from qpunet.simulation.engine.timeline_format import DECAY_CLASS, LANE_COUNT
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import Pointer, get_pointers, to_pointer
from qpunet.simulation.kernels.jit import inline_kernel, int64_kernel, leaf_kernel
from qpunet.simulation.kernels.simd import (
    Vector,
    convert,
    count_trailing_zeros,
    get_lane_indices,
    load,
    pack_mask,
    prefetch,
    store,
)
from qpunet.support.arrays import Array, Row

_SITE_BYTES = IDLE_SITE.itemsize
_SITE_FIELDS = np.dtype(IDLE_SITE.descr[-3:])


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


@int64_kernel
def sample_packed_sites(
    sampler: Row, registers: Pointer, site_address: int, site_count: int
) -> None:
    """Draw in every lane the error of each site."""
    keep_code_compact()
    for index in range(site_count):
        site = to_pointer(site_address, IDLE_SITE)[index]
        interval = load(registers, site.stop_address) - load(registers, site.start_address)
        decay = to_pointer(sampler.decay_classes, DECAY_CLASS)[site.decay_class]
        wait = measure_wait(interval, site.offset)
        x, z = compute_error_probabilities(wait, decay.relaxation, decay.dephasing)
        draw_packed_errors(sampler, site.site, (x, z, x))


@leaf_kernel
def _draw_candidates(sampler: Row, draw_count: int) -> None:
    keep_code_compact()
    key, index = sampler.sparse_key, 3 * (draw_count // LANE_COUNT)
    gaps, choices = to_exponential(draw_words(key, index)), draw_words(key, index + 1) & 0x7FFFFFFF
    store(to_pointer(sampler.candidates, np.float32), rows.GAPS, gaps)
    store(to_pointer(sampler.candidates, np.int32), rows.SITE_CHOICES, choices)


@leaf_kernel
def start_lane_group(sampler: Row, first_shot: int) -> None:
    """Start the streams and sums of a lane group, and draw the first budget of every lane."""
    keep_code_compact()
    sampler.sparse_key = derive_key(sampler.batch_key, IDLE_STREAMS + first_shot)
    sampler.packed_key = derive_key(sampler.batch_key, IDLE_STREAMS + first_shot + 1)
    sampler.shot_in_tile, sampler.draw_count = first_shot % TILE_SHOTS, 0
    lanes = to_pointer(sampler.lanes, np.float32)
    store(lanes, rows.BUDGETS, to_exponential(draw_words(sampler.sparse_key, -1)))
    store(lanes, rows.AGEING_SUMS, 0.0)
    store(lanes, rows.MAX_INFIDELITIES, 0.0)


@leaf_kernel
def accept_candidates(sampler: Row, draw_count: int) -> None:
    """Append to the events the errors among the candidates since the last `_draw_candidates`.

    X and Y flips at rate 1 / (4 T1) each and Z flips at rate 1 / (2 T2) - 1 / (4 T1) compose to
    the exact waiting channel.
    """
    keep_code_compact()
    if draw_count == 0:
        return
    block, last_position = divmod(draw_count - 1, LANE_COUNT)
    values = to_pointer(sampler.candidates, np.float32)
    shots = to_pointer(sampler.candidates + 4 * rows.SHOTS, np.int32)
    sites = to_pointer(sampler.candidates + 4 * rows.SITE_FIELDS, _SITE_FIELDS)
    repeat_counts = load(to_pointer(sampler.candidates + 4 * rows.SITE_FIELDS, np.int64), 0) >> 48
    thresholds = to_uniform(draw_words(sampler.sparse_key, 3 * block + 2))
    thresholds *= load(values, rows.ROW_EXPOSURES) * convert(
        convert(repeat_counts, np.int32), np.float32
    )
    fractions = thresholds / load(values, rows.INTENSITIES)
    is_used = get_lane_indices(np.int32) <= last_position
    accepted = np.int64(pack_mask(is_used & (thresholds < load(values, rows.INTENSITIES))))
    store(values, rows.INTENSITIES, fractions)
    decay_classes = to_pointer(sampler.decay_classes, DECAY_CLASS)
    events, event_count = to_pointer(sampler.events, np.int64), sampler.event_count
    while accepted:
        position = count_trailing_zeros(accepted)
        decay = decay_classes[sites[position].decay_class]
        drawn = values[rows.INTENSITIES + position] * decay.error_rate
        flip_limit = decay.relaxation * np.float32(0.25)
        pauli = PAULI_X * (drawn < flip_limit + flip_limit) | PAULI_Z * (drawn >= flip_limit)
        event = sites[position].site << EVENT_SITE_SHIFT | pauli
        events[min(event_count, sampler.event_capacity)] = (
            event | sampler.shot_in_tile + shots[position] << OUTCOME_BITS
        )
        accepted, event_count = accepted & accepted - 1, event_count + 1
    sampler.event_count = event_count


@int64_kernel
def _take_candidates(
    sampler: Row, registers: Pointer, site_address: int, site_count: int, exhausted: int
) -> None:
    """Take candidates in the lanes of the bit set `exhausted` until no budget is negative.

    A pass takes one candidate in each lane. No branch and no address of a store depends on a site,
    so the processor overlaps the cache misses of many candidates.
    """
    keep_code_compact()
    lanes, values = (
        to_pointer(sampler.lanes, np.float32),
        to_pointer(sampler.candidates, np.float32),
    )
    integers, fields = (
        to_pointer(sampler.candidates, np.int32),
        to_pointer(sampler.candidates, np.int64),
    )
    decay_classes, draw_count = to_pointer(sampler.decay_classes, DECAY_CLASS), sampler.draw_count
    while exhausted:
        pending, exhausted = exhausted, 0
        while pending:
            lane, position = count_trailing_zeros(pending), draw_count & (LANE_COUNT - 1)
            if position == 0:
                accept_candidates(sampler, draw_count)
                _draw_candidates(sampler, draw_count)
            pending, draw_count = pending & pending - 1, draw_count + 1
            budget = lanes[rows.BUDGETS + lane] + values[rows.GAPS + position]
            lanes[rows.BUDGETS + lane] = budget
            exhausted |= np.int64(budget < np.float32(0)) << lane
            index = integers[rows.SITE_CHOICES + position] * site_count >> 31
            site = to_pointer(site_address, IDLE_SITE)[index]
            ticks = registers[site.stop_address + lane] - registers[site.start_address + lane]
            error_rate = decay_classes[site.decay_class].error_rate
            site_fields = to_pointer(site_address + (index + 1) * _SITE_BYTES, np.int64)[-1]
            values[rows.INTENSITIES + position] = np.float32(ticks + site.offset) * error_rate
            values[rows.ROW_EXPOSURES + position] = lanes[rows.EXPOSURES + lane]
            integers[rows.SHOTS + position] = lane
            fields[rows.SITE_FIELDS // 2 + position] = site_fields
    sampler.draw_count = draw_count


@inline_kernel
def sample_sparse_sites(
    sampler: Row, registers: Pointer, site_address: int, site_count: int, exposure: Vector
) -> None:
    """Spend `exposure` from the budgets, and test a candidate at each zero."""
    lanes = to_pointer(sampler.lanes, np.float32)
    budget = load(lanes, rows.BUDGETS) - exposure
    store(lanes, rows.BUDGETS, budget)
    exhausted = pack_mask(budget < 0)
    if exhausted:
        store(lanes, rows.EXPOSURES, exposure * (1 / site_count))
        _take_candidates(sampler, registers, site_address, site_count, exhausted)


@inline_kernel
def prefetch_sites(sampler: Row, index: int) -> None:
    """Start to load the sites of segment `index`."""
    segment, sites = (
        to_pointer(sampler.segments, SEGMENT)[index],
        to_pointer(sampler.idle_sites, np.uint8),
    )
    for address in range(segment.site_start * _SITE_BYTES, segment.site_stop * _SITE_BYTES, 64):
        prefetch(sites, address)


@int64_kernel
def sample_segment(samplers: Array, registers: Array, index: int, envelope: Vector) -> None:
    """Draw every configuration's errors of segment `index`, whose `envelope` is float32 ticks."""
    keep_code_compact()
    for sampler in samplers:
        segment = to_pointer(sampler.segments, SEGMENT)[index]
        sites = sampler.idle_sites + segment.site_start * _SITE_BYTES
        site_count = segment.site_stop - segment.site_start
        if segment.is_packed:
            sample_packed_sites(sampler, get_pointers(registers), sites, site_count)
        elif site_count:
            exposure = (envelope + segment.margin) * segment.error_rate
            sample_sparse_sites(sampler, get_pointers(registers), sites, site_count, exposure)
