"""Hands out the analyzers of a switch in program order, in every lane.

The rules are in "Switches" of docs/physical-model.md. An analyzer is four registers:

- when its latest request frees it;
- the link for which it is configured, plus 1;
- the largest time minus that of its recall, so that 0 is no recall;
- the latest consumption of its requests, at which a recall ends.

Lanes take different analyzers. A request therefore works on a copy, which is followed by one more
register with the analyzer's offset in its pool, and writes it back when it frees the analyzer.
"""

import numpy as np

from qpunet.simulation.engine.pools import get_max_time
from qpunet.simulation.engine.timeline_format import ANALYZER_COPY_SIZE, ANALYZER_SIZE, LANE_COUNT
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import Pointer, get_pointers
from qpunet.simulation.kernels.jit import inline_int64_kernel, inline_kernel, int64_kernel
from qpunet.simulation.kernels.simd import (
    SHORT_LANES,
    Vector,
    get_rows,
    load,
    load_short,
    select,
    store,
)
from qpunet.support.arrays import Array, Row

_FREE, _LINK, _RECALL, _CONSUMED, _OFFSET = range(0, ANALYZER_COPY_SIZE, LANE_COUNT)


@inline_int64_kernel
def _get_copy(registers: Array, hop: Row, index: int) -> Pointer:
    return get_pointers(get_rows(registers, hop.copy_address + index * ANALYZER_COPY_SIZE, 0))


@inline_int64_kernel
def _choose_analyzers(pool: Array, hop: Row, share: int) -> Vector:
    """Return the offset of the analyzer that `SHORT_LANES` lanes take.

    It is the first to become free: among those of the hop's link if they are at least `share`.
    """
    first_time = get_max_time(pool, load_short(pool, _FREE))
    offsets = missing_counts = first_time * 0
    stop = hop.analyzer_count * ANALYZER_SIZE
    if share:
        missing_counts += share
        for offset in range(0, stop, ANALYZER_SIZE):
            missing_counts += select(load_short(pool, offset + _LINK) == hop.link + 1, -1, offsets)
    for offset in range(0, stop, ANALYZER_SIZE):
        time = load_short(pool, offset + _FREE)
        if share:
            is_candidate = (load_short(pool, offset + _LINK) == hop.link + 1) | (missing_counts > 0)
            time = select(is_candidate, time, first_time)
        offsets, first_time = select(time < first_time, offset, offsets), min(time, first_time)
    return offsets


@int64_kernel
def take_analyzer(registers: Array, hop: Row, index: int) -> None:
    """Copy the hop's analyzer `index`, which is 0 or 1, and hide it from other hops."""
    copy, pool = _get_copy(registers, hop, index), get_rows(registers, hop.analyzer_address, 0)
    if hop.analyzer_count == 1:
        for field in range(0, ANALYZER_SIZE, LANE_COUNT):
            store(copy, field, load(pool, field))
        return
    share = max(hop.analyzer_share - index, min(hop.analyzer_share, 1))
    for lane in range(0, LANE_COUNT, SHORT_LANES):
        store(copy, _OFFSET + lane, _choose_analyzers(get_rows(pool, lane, 0), hop, share))
    keep_code_compact()
    for lane in range(LANE_COUNT):
        source = get_pointers(get_rows(pool, copy[_OFFSET + lane] + lane, 0))
        copy[_FREE + lane], copy[_LINK + lane] = source[_FREE], source[_LINK]
        source[_FREE], source[_LINK] = np.iinfo(registers.dtype).max, 0
        if hop.can_recall:
            copy[_RECALL + lane], copy[_CONSUMED + lane] = source[_RECALL], source[_CONSUMED]


@int64_kernel
def _write_back(registers: Array, hop: Row, index: int) -> None:
    keep_code_compact()
    copy, pool = _get_copy(registers, hop, index), get_rows(registers, hop.analyzer_address, 0)
    link = 0 if hop.shared_hop else hop.link + 1
    if hop.analyzer_count == 1:
        store(copy, _LINK, link)
        for field in range(0, ANALYZER_SIZE, LANE_COUNT):
            store(pool, field, load(copy, field))
        return
    for lane in range(LANE_COUNT):
        target = get_pointers(get_rows(pool, copy[_OFFSET + lane] + lane, 0))
        target[_FREE], target[_LINK] = copy[_FREE + lane], link
        if hop.can_recall:
            target[_RECALL], target[_CONSUMED] = copy[_RECALL + lane], copy[_CONSUMED + lane]


@inline_kernel
def _wait_for_configuration(copy: Pointer, hop: Row, start: Vector) -> Vector:
    time = max(start, load(copy, _FREE))
    return select(load(copy, _LINK) == hop.link + 1, time, time + hop.reconfiguration_time)


@inline_kernel
def find_resumption(registers: Array, hop: Row, time: Vector) -> Vector:
    """Return when a direct request's attempts go on, if its analyzer is recalled at `time`."""
    return max(time, load(_get_copy(registers, hop, 0), _CONSUMED)) + hop.recall_time


@inline_kernel
def find_attempt_windows(
    registers: Array, hop: Row, start: Vector
) -> tuple[Vector, Vector, Vector]:
    """Return when a direct request can attempt, when a recall stops it, and when it can go on."""
    copy = _get_copy(registers, hop, 0)
    time, recall = _wait_for_configuration(copy, hop, start), get_max_time(registers, start)
    if not hop.can_recall:
        return time, recall, time
    # An attempt may end at the recall, but not start at it.
    recall -= load(copy, _RECALL) + int(hop.attempt_ticks == 0)
    return time, recall, find_resumption(registers, hop, max(start, load(copy, _FREE)))


@inline_kernel
def free_direct_analyzer(
    registers: Array, hop: Row, herald: Vector, is_expired: Vector, consumption: Vector
) -> None:
    """Free a direct request's analyzer at its first `herald`, and recall it where that expires."""
    copy, max_time = _get_copy(registers, hop, 0), get_max_time(registers, herald)
    store(copy, _FREE, herald)
    if hop.can_recall:
        recall = select(herald > max_time - load(copy, _RECALL), 0, load(copy, _RECALL))
        store(copy, _RECALL, max(recall, select(is_expired, max_time - herald - hop.cutoff, 0)))
        store(copy, _CONSUMED, max(load(copy, _CONSUMED), consumption))
    _write_back(registers, hop, 0)


@inline_kernel
def _count_analyzers(hop: Row) -> int:
    return int(hop.parallel_attempts if hop.analyzer_count else 0)


@int64_kernel
def take_route_analyzers(registers: Array, hops: Array, start: Vector) -> Vector:
    """Return when all analyzers of a swapped or purified request from `start` are configured."""
    keep_code_compact()
    time = start
    for hop in hops:
        for index in range(_count_analyzers(hop)):
            take_analyzer(registers, hop, index)
            copy, own_start = _get_copy(registers, hop, index), start
            if hop.can_recall:
                own_start = max(start, load(copy, _CONSUMED))
                time = max(
                    time, own_start + select(load(copy, _RECALL) > 0, hop.recall_time, start * 0)
                )
            time = max(time, _wait_for_configuration(copy, hop, own_start))
    return time


@int64_kernel
def free_route_analyzers(registers: Array, hops: Array, herald: Vector, ready: Vector) -> None:
    """Free them at the herald, or at the consumption if the pair can expire."""
    keep_code_compact()
    for hop in hops:
        for index in range(_count_analyzers(hop)):
            copy = _get_copy(registers, hop, index)
            store(copy, _FREE, max(herald, ready) if hop.can_recall else herald)
            store(copy, _RECALL, 0)
            _write_back(registers, hop, index)
