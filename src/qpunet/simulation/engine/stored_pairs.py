"""Pairs that wait in memory: early direct pairs, and swapped or purified ones.

These run outside the loop over steps. Each function first finds the pair's times, and then draws
every configuration's errors.
"""

from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.engine import timeline_format as columns
from qpunet.simulation.engine.decoherence import (
    draw_packed_errors,
    draw_packed_wait,
    sample_sparse_ageing,
)
from qpunet.simulation.engine.error_samplers import AGEING_SUMS, MAX_INFIDELITIES
from qpunet.simulation.engine.fault_format import (
    PACKED_SITE,
    PAIR,
    PAIR_CLASS,
    SPARSE_SITE,
)
from qpunet.simulation.engine.heralding import age_pairs
from qpunet.simulation.engine.link_totals import (
    clear_lanes,
    count_sum_rows,
    mask_lanes,
    sum_ticks,
    update_maximum,
)
from qpunet.simulation.engine.pair_states import complete_pair
from qpunet.simulation.engine.repeaters import (
    Route,
    deliver_pair,
    flush_counts,
    is_abandoned,
    record_delivery,
)
from qpunet.simulation.engine.streams import compute_decay, derive_key
from qpunet.simulation.engine.timeline_format import (
    DECAY_CLASS,
    HERALD,
    LANE_COUNT,
    READY,
    Timeline,
    TimelineTotals,
    get_time_type,
)
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import to_pointer
from qpunet.simulation.kernels.jit import inline_kernel, leaf_kernel
from qpunet.simulation.kernels.lanes import count_set_bits
from qpunet.simulation.kernels.simd import (
    Vector,
    allocate_aligned,
    load,
    max_lanes,
    pack_mask,
    store,
    sum_lanes,
)
from qpunet.spec.batches import INFIDELITY_SCALE
from qpunet.support.arrays import Array, Row

START, BORROW_START, BORROW_STOP = range(HERALD + LANE_COUNT, HERALD + 4 * LANE_COUNT, LANE_COUNT)


class PairScratch(NamedTuple):
    """Scratch space of the current request.

    Attributes:
        times: the rows `READY`, `HERALD` and `START`, and for the log the interval from
            `BORROW_START` to `BORROW_STOP` after which a borrower yielded.
        sums: the float32 lane sums of `link_totals`.
        log: the `row` of an `AttemptLog`.
    """

    times: Array
    sums: Array
    log: Array


def create_pair_scratch(timeline: Timeline, log: Array) -> PairScratch:
    """Allocate zeroed scratch space."""
    sums = allocate_aligned(
        count_sum_rows(timeline.parameters[0]["link_count"]) * LANE_COUNT, np.float32
    )
    sums[:] = 0
    times = allocate_aligned(BORROW_STOP + LANE_COUNT, get_time_type(timeline))
    return PairScratch(times, sums, log)


@inline_kernel
def _update_max_infidelities(sampler: Row, infidelity: Vector) -> None:
    lanes = to_pointer(sampler.lanes, np.float32)
    store(lanes, MAX_INFIDELITIES, max(load(lanes, MAX_INFIDELITIES), infidelity))


@inline_kernel
def _add_infidelities(sampler: Row, infidelity: Vector, shot_count: int) -> None:
    sampler.infidelity += int(sum_lanes(mask_lanes(infidelity, shot_count)) * INFIDELITY_SCALE)


@leaf_kernel
def flush_infidelities(sampler: Row, shot_count: int) -> None:
    """Move the sums of the first `shot_count` lanes to the sampler's statistics."""
    keep_code_compact()
    lanes = to_pointer(sampler.lanes, np.float32)
    _add_infidelities(sampler, load(lanes, AGEING_SUMS), shot_count)
    store(lanes, AGEING_SUMS, 0.0)
    highest = max_lanes(mask_lanes(load(lanes, MAX_INFIDELITIES), shot_count))
    sampler.max_infidelity = max(sampler.max_infidelity, int(highest * INFIDELITY_SCALE))


@leaf_kernel
def store_direct_pair(
    scratch: PairScratch,
    samplers: Array,
    attempt_pools: tuple[Array, Array],
    hop: Row,
    preparation_time: int,
    stream: tuple[Any, int],
    late_mask: Array,
) -> None:
    """Keep the pair of `stream` = (key, request) from `HERALD` until `READY`, and draw its ageing.

    `attempt_pools` has the registers, and the request's claims of attempt slots.
    """
    keep_code_compact()
    key, request_index = derive_key(stream[0], -1 - stream[1]), stream[1]
    outputs = (scratch.sums, scratch.log[0], late_mask)
    age = age_pairs(scratch.times, attempt_pools, hop, preparation_time, key, outputs)
    dephasing_rate, dephasing = np.float32(0), age * 0
    for sampler in samplers:
        pair = to_pointer(sampler.pairs, PAIR)[request_index]
        decay = to_pointer(sampler.decay_classes, DECAY_CLASS)[PAIR_CLASS]
        x, z, y = pair.errors[0], pair.errors[1], pair.errors[2]
        if decay.dephasing != dephasing_rate:
            dephasing_rate, dephasing = decay.dephasing, compute_decay(age * decay.dephasing)
        loss = dephasing * ((1 - x - y) / 2 - z)
        if decay.relaxation > 0:
            loss += compute_decay(age * decay.relaxation) * (1 / 4 - (x + y) / 2)
        lanes = to_pointer(sampler.lanes, np.float32)
        store(lanes, AGEING_SUMS, load(lanes, AGEING_SUMS) + loss)
        _update_max_infidelities(sampler, loss + (x + z + y))
        if pair.site_kind == PACKED_SITE:
            draw_packed_wait(sampler, pair.site, age, decay)
        elif pair.site_kind == SPARSE_SITE:
            sample_sparse_ageing(sampler, pair.site, age, decay)


@leaf_kernel
def deliver_repeated_pair(
    route: Route,
    times: Array,
    request_index: int,
    samplers: Array,
    totals: TimelineTotals,
    shot_count: int,
) -> bool:
    """Find `HERALD` of a swapped or purified pair, and draw its error. False if it is abandoned."""
    keep_code_compact()
    start, ready, scalars = load(times, START), load(times, READY), totals.scalars
    herald, purified, age = deliver_pair(route, start, ready)
    store(times, HERALD, herald)
    if pack_mask(is_abandoned(route, max(herald, ready))):
        update_maximum(scalars, columns.MAX_DURATION, max(herald, ready), LANE_COUNT)
        return False
    preparation_time = route.state[0].preparation_time
    final_age = age + np.float32(preparation_time)
    record_delivery(route, purified, final_age)
    flush_counts(route, shot_count, sum_ticks(max(herald, ready) - start, shot_count), totals.links)
    late_lanes = np.int64(route.state[0].late_mask)
    scalars[columns.UNFINISHED] += count_set_bits(late_lanes << LANE_COUNT - shot_count)
    if preparation_time or pack_mask(herald < ready):
        wait = clear_lanes(max(ready - herald, 0) + preparation_time, late_lanes)
        scalars[columns.AGE] += sum_ticks(wait, shot_count)
        update_maximum(scalars, columns.MAX_AGE, wait, shot_count)
    for sampler in samplers:
        row = to_pointer(sampler.pairs, PAIR)[request_index]
        decay = to_pointer(sampler.decay_classes, DECAY_CLASS)[PAIR_CLASS]
        x, z, y = complete_pair(purified, row.errors, age, decay)
        x, z, y = clear_lanes(x, late_lanes), clear_lanes(z, late_lanes), clear_lanes(y, late_lanes)
        infidelity = min(x + z + y, 1.0)
        if preparation_time:
            final = complete_pair(purified, row.errors, final_age, decay)
            infidelity = clear_lanes(min(final[0] + final[1] + final[2], 1.0), late_lanes)
        _add_infidelities(sampler, infidelity, shot_count)
        _update_max_infidelities(sampler, infidelity)
        if sampler.packed_site_count:
            draw_packed_errors(sampler, row.site, (x, z, y))
        if len(totals.pair_errors):
            store(totals.pair_errors, 3 * row.site * LANE_COUNT, max(x, 0))
            store(totals.pair_errors, (3 * row.site + 1) * LANE_COUNT, max(z, 0))
            store(totals.pair_errors, (3 * row.site + 2) * LANE_COUNT, max(y, 0))
    return True
