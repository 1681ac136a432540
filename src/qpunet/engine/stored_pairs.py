"""Pairs that wait in memory: early direct pairs, and swapped or purified ones.

These run outside the loop over steps, in int32 whatever the type of its registers.
"""

from typing import Any, NamedTuple

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.engine import timeline_format as columns
from qpunet.engine.decoherence import (
    ErrorSampler,
    draw_packed_errors,
    sample_packed_sites,
    sample_sparse_sites,
)
from qpunet.engine.heralding import age_pairs
from qpunet.engine.link_totals import count_sum_rows, mask_lanes, sum_ticks, update_maximum
from qpunet.engine.pair_states import compute_pauli_probabilities
from qpunet.engine.repeaters import Route, deliver_pair, flush_counts, is_abandoned
from qpunet.engine.timeline_format import (
    HERALD,
    LANE_COUNT,
    PAIR_CLASS,
    READY,
    Timeline,
    TimelineTotals,
)
from qpunet.kernels.hints import keep_code_compact
from qpunet.kernels.jit import leaf_kernel
from qpunet.kernels.simd import allocate_aligned, load, pack_mask, store, sum_lanes
from qpunet.spec.batches import INFIDELITY_SCALE

START = HERALD + LANE_COUNT


class PairScratch(NamedTuple):
    """Scratch space of the current request.

    Attributes:
        times: int32, the rows `READY`, `HERALD` and `START`.
        sums: the float32 lane sums of `link_totals`.
        ageing_site: one `IDLE_SITE` row over `times`.
    """

    times: Array
    sums: Array
    ageing_site: Array


def create_pair_scratch(timeline: Timeline) -> PairScratch:
    """Allocate zeroed scratch space."""
    sums = allocate_aligned(
        count_sum_rows(timeline.parameters[0]["link_count"]) * LANE_COUNT, np.float32
    )
    sums[:] = 0
    site = np.array([(HERALD, READY, 0, 0, PAIR_CLASS, 1)], columns.IDLE_SITE)
    return PairScratch(allocate_aligned(START + LANE_COUNT, np.int32), sums, site)


@leaf_kernel
def store_direct_pair(
    scratch: PairScratch,
    sampler: ErrorSampler,
    decay_classes: Array,
    rows: tuple[Row, Row],
    key: Any,
) -> None:
    """Keep the pair of `rows` = (request, hop) from `HERALD` until `READY`, and draw its ageing."""
    keep_code_compact()
    (request, hop), decay, sites = rows, decay_classes[PAIR_CLASS], scratch.ageing_site
    age = age_pairs(scratch.times, hop, decay, key, scratch.sums)
    sites[0].site = max(request.site, -2 - request.site)
    if request.site >= 0:
        sample_packed_sites(sampler, scratch.times, sites, decay_classes)
    elif request.site < -1:
        store(sampler.exposures, 0, age * decay.error_rate)
        sample_sparse_sites(sampler, scratch.times, sites, decay_classes)


@leaf_kernel
def deliver_repeated_pair(
    route: Route,
    times: Array,
    site: int,
    sampler: ErrorSampler,
    totals: TimelineTotals,
    shot_count: int,
) -> bool:
    """Find `HERALD` of a swapped or purified pair, and draw its error. False if it is abandoned."""
    keep_code_compact()
    start, ready, scalars = load(times, START), load(times, READY), totals.scalars
    herald, pair = deliver_pair(route, start, ready)
    store(times, HERALD, herald)
    if pack_mask(is_abandoned(route, max(herald, ready))):
        update_maximum(scalars, columns.MAX_DURATION, max(herald, ready), LANE_COUNT)
        return False
    flush_counts(route, shot_count, sum_ticks(max(herald, ready) - start, shot_count), totals.links)
    if pack_mask(herald < ready):
        scalars[columns.AGE] += sum_ticks(max(ready - herald, 0), shot_count)
        update_maximum(scalars, columns.MAX_AGE, ready - herald, shot_count)
    infidelity = (3 - pair[0] - pair[1] - pair[2]) * (INFIDELITY_SCALE / 4)
    scalars[columns.INFIDELITY] += int(sum_lanes(mask_lanes(infidelity, shot_count)))
    update_maximum(scalars, columns.MAX_INFIDELITY, infidelity, shot_count)
    x, z, y = compute_pauli_probabilities(pair)
    if len(sampler.masks):
        draw_packed_errors(sampler, site, (x, z, y))
    if len(totals.pair_errors):
        store(totals.pair_errors, 3 * site * LANE_COUNT, max(x, 0))
        store(totals.pair_errors, (3 * site + 1) * LANE_COUNT, max(z, 0))
        store(totals.pair_errors, (3 * site + 2) * LANE_COUNT, max(y, 0))
    return True
