"""Hands out the analyzers of a switch in program order, in every lane.

The rules are in "Switches" of docs/physical-model.md. An analyzer is five registers:

- when its latest request frees it;
- the link of that request, plus 1;
- the largest time minus that of its recall, so that 0 is no recall;
- the link of the latest request that recalls it, plus 1;
- when its requests are consumed and their recalls have ended.

A pool has the first register of all of its analyzers, then the second, and so on.
Lanes take different analyzers. A request therefore works on a copy, which is followed by one more
register with the analyzer's offset in its pool, and writes it back when it frees the analyzer.
"""

from qpunet.simulation.engine.pools import get_max_time
from qpunet.simulation.engine.timeline_format import ANALYZER_COPY_SIZE, LANE_COUNT
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import Pointer, get_pointers
from qpunet.simulation.kernels.jit import inline_int64_kernel, inline_kernel, int64_kernel
from qpunet.simulation.kernels.simd import (
    LINE_LANES,
    REGISTER_LANES,
    Vector,
    get_rows,
    load,
    load_like,
    load_registers,
    pack_mask,
    select,
    store,
)
from qpunet.support.arrays import Array, Row

_FREE, _LINK, _RECALL, _RECALL_LINK, _CONSUMED, _OFFSET = range(0, ANALYZER_COPY_SIZE, LANE_COUNT)
_MAX_SCANNED_COUNT = REGISTER_LANES // 2
"""Up to this many analyzers, vectors over all of them are faster than an access for each lane."""


@inline_int64_kernel
def _get_copy(registers: Array, hop: Row, index: int) -> Pointer:
    return get_pointers(get_rows(registers, hop.copy_address + index * ANALYZER_COPY_SIZE, 0))


@inline_int64_kernel
def _get_column(registers: Array, hop: Row, field: int) -> Pointer:
    """Return the registers that hold `field` of each analyzer of the hop's pool."""
    return get_pointers(get_rows(registers, hop.analyzer_address + field * hop.analyzer_count, 0))


@int64_kernel
def _choose_analyzer(registers: Array, hop: Row, index: int) -> None:
    """Fill `_FREE`, `_LINK` and `_OFFSET` of the hop's copy `index`.

    The analyzer is the first to become free: among those of the hop's link, if it has its share.
    """
    keep_code_compact()
    times, links = _get_column(registers, hop, _FREE), _get_column(registers, hop, _LINK)
    copy, link, stop = (
        _get_copy(registers, hop, index),
        hop.link + 1,
        hop.analyzer_count * LANE_COUNT,
    )
    share = max(hop.analyzer_share - index, min(hop.analyzer_share, 1))
    for lane in range(0, LANE_COUNT, REGISTER_LANES):
        first_time = get_max_time(registers, load_registers(times, lane))
        offsets = first_links = counts = first_time * 0
        if hop.reconfiguration_time == 0:  # Links do not matter, which halves the work.
            for offset in range(lane, stop, LANE_COUNT):
                time = load_registers(times, offset)
                offsets = select(time < first_time, offset - lane, offsets)
                first_time = min(time, first_time)
        else:
            for offset in range(lane, stop * (share > 0), LANE_COUNT):
                counts = select(load_registers(links, offset) == link, counts + 1, counts)
            is_open = counts < max(share, 1)
            for offset in range(lane, stop, LANE_COUNT):
                time, other_links = load_registers(times, offset), load_registers(links, offset)
                time = select(is_open | (other_links == link), time, first_time)
                offsets = select(time < first_time, offset - lane, offsets)
                first_links = select(time < first_time, other_links, first_links)
                first_time = min(time, first_time)
        store(copy, _FREE + lane, first_time)
        store(copy, _LINK + lane, first_links)
        store(copy, _OFFSET + lane, offsets)


@int64_kernel
def _read_field(registers: Array, hop: Row, index: int, field: int) -> None:
    keep_code_compact()
    copy, column = _get_copy(registers, hop, index), _get_column(registers, hop, field)
    if hop.analyzer_count <= _MAX_SCANNED_COUNT:
        offsets, values = load(copy, _OFFSET), load(column, 0)
        for offset in range(LANE_COUNT, hop.analyzer_count * LANE_COUNT, LANE_COUNT):
            values = select(offsets == offset, load(column, offset), values)
        store(copy, field, values)
    else:
        for lane in range(LANE_COUNT):
            copy[field + lane] = column[copy[_OFFSET + lane] + lane]


@int64_kernel
def _write_field(registers: Array, hop: Row, index: int, field: int) -> None:
    keep_code_compact()
    copy, column = _get_copy(registers, hop, index), _get_column(registers, hop, field)
    if hop.analyzer_count <= _MAX_SCANNED_COUNT:
        offsets, values = load(copy, _OFFSET), load(copy, field)
        for offset in range(0, hop.analyzer_count * LANE_COUNT, LANE_COUNT):
            store(column, offset, select(offsets == offset, values, load(column, offset)))
    else:
        for first_lane in range(0, LANE_COUNT, LINE_LANES):
            for lane in range(first_lane, first_lane + LINE_LANES):
                column[copy[_OFFSET + lane] + lane] = copy[field + lane]


@inline_int64_kernel
def take_analyzer(registers: Array, hop: Row, index: int) -> None:
    """Make the hop's copy `index`, which is 0 or 1."""
    _choose_analyzer(registers, hop, index)
    if hop.can_recall:
        _read_field(registers, hop, index, _RECALL)
        _read_field(registers, hop, index, _CONSUMED)
        if hop.recall_time:
            _read_field(registers, hop, index, _RECALL_LINK)


@int64_kernel
def _write_back(registers: Array, hop: Row, index: int, link: int) -> None:
    """Return the hop's copy `index` to its pool, with `link` as its `_LINK`."""
    keep_code_compact()
    _write_field(registers, hop, index, _FREE)
    if hop.reconfiguration_time:
        store(_get_copy(registers, hop, index), _LINK, link)
        _write_field(registers, hop, index, _LINK)
    if hop.can_recall:
        _write_field(registers, hop, index, _RECALL)
        _write_field(registers, hop, index, _CONSUMED)
        if hop.recall_time:
            _write_field(registers, hop, index, _RECALL_LINK)


@inline_int64_kernel
def wait_for_configuration(registers: Array, hop: Row, index: int, start: Vector) -> Vector:
    """Return when the hop's analyzer `index` is configured. It works on lanes as `pools` does."""
    copy = _get_copy(registers, hop, index)
    time, links = max(start, load_like(start, copy, _FREE)), load_like(start, copy, _LINK)
    return select(links == hop.link + 1, time, time + hop.reconfiguration_time)


@inline_kernel
def _wait_for_recalls(copy: Pointer, hop: Row, time: Vector) -> Vector:
    """Return when the analyzer has the hop's link after the recalls of earlier requests."""
    is_changed = (load(copy, _RECALL) > 0) & ~(load(copy, _RECALL_LINK) == hop.link + 1)
    time = max(time, load(copy, _CONSUMED))
    return select(is_changed, time + hop.recall_time, time)


@inline_kernel
def find_resumption(registers: Array, hop: Row, expiry: Vector) -> Vector:
    """Return when a direct request attempts again after its first `expiry`; see `update_recall`."""
    return max(expiry, load(_get_copy(registers, hop, 0), _CONSUMED))


@inline_kernel
def find_attempt_windows(
    registers: Array, hop: Row, start: Vector
) -> tuple[Vector, Vector, Vector]:
    """Return when a direct request can attempt, when a recall stops it, and when it can go on."""
    copy = _get_copy(registers, hop, 0)
    time, recall = wait_for_configuration(registers, hop, 0, start), get_max_time(registers, start)
    if not hop.can_recall:
        return time, recall, time
    # An attempt may end at the recall, but not start at it.
    recall -= load(copy, _RECALL) + int(hop.attempt_ticks == 0)
    resumption = _wait_for_recalls(copy, hop, max(start, load(copy, _FREE)))
    return select(load(copy, _RECALL) > 0, min(time, resumption), time), recall, resumption


@inline_kernel
def update_recall(registers: Array, hop: Row, herald: Vector, ready: Vector) -> None:
    """End a recall that precedes a direct request's first `herald`, and add that of its pair.

    Whether a later request changes the link is not known in program order. A stored pair therefore
    recalls its analyzer early enough for it to be configured at the expiry.
    """
    copy, max_time = _get_copy(registers, hop, 0), get_max_time(registers, herald)
    recall = select(herald > max_time - load(copy, _RECALL), 0, load(copy, _RECALL))
    store(copy, _RECALL, recall)
    delay = max(hop.cutoff - hop.recall_time, 0)
    # An age that exceeds the cutoff only by rounding causes no expiry.
    is_recalled = ready - herald > delay + hop.purification_time
    if pack_mask(is_recalled):
        end = max(herald + hop.cutoff, _wait_for_recalls(copy, hop, herald))
        store(copy, _CONSUMED, select(is_recalled, end, load(copy, _CONSUMED)))
        store(copy, _RECALL, max(recall, select(is_recalled, max_time - herald - delay, 0)))
        store(copy, _RECALL_LINK, select(is_recalled, hop.link + 1, load(copy, _RECALL_LINK)))


@inline_kernel
def record_consumption(registers: Array, hop: Row, time: Vector) -> None:
    copy = _get_copy(registers, hop, 0)
    store(copy, _CONSUMED, max(load(copy, _CONSUMED), time))


@inline_kernel
def free_analyzer(registers: Array, hop: Row, herald: Vector) -> None:
    """Free a direct request's analyzer at its first `herald`."""
    store(_get_copy(registers, hop, 0), _FREE, herald)
    _write_back(registers, hop, 0, hop.link + 1)


@inline_kernel
def _count_analyzers(hop: Row) -> int:
    return int(hop.parallel_attempts if hop.analyzer_count else 0)


@inline_kernel
def count_route_analyzers(hops: Array) -> int:
    count = 0
    for hop in hops:
        count += _count_analyzers(hop)
    return count


@int64_kernel
def take_route_analyzers(registers: Array, hops: Array, start: Vector) -> Vector:
    """Return when all analyzers of a swapped or purified request from `start` are configured."""
    keep_code_compact()
    time = start
    for hop in hops:
        for index in range(_count_analyzers(hop)):
            take_analyzer(registers, hop, index)
            copy = _get_copy(registers, hop, index)
            if hop.can_recall:
                own_start = max(start, load(copy, _CONSUMED))
                recall_end = _wait_for_recalls(copy, hop, max(start, load(copy, _FREE)))
                configured = wait_for_configuration(registers, hop, index, own_start)
                time = max(time, select(load(copy, _RECALL) > 0, recall_end, configured))
            else:
                time = max(time, wait_for_configuration(registers, hop, index, start))
            # The request's other hops cannot take it.
            store(copy, _FREE, get_max_time(registers, start))
            _write_back(registers, hop, index, 0)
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
            _write_back(registers, hop, index, 0 if hop.shared_hop else hop.link + 1)
