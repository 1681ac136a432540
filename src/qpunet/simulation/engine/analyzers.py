"""Hands out the analyzers of a switch in program order, in every lane.

The rules are in "Switches" of docs/physical-model.md, and `analyzer_pools` has the layout.
A request's copy of an analyzer has these registers:

- `FREE`: when its latest request frees it;
- `IS_CONFIGURED`: positive if that request has the same link;
- `RECALL`: the largest time minus that of its recall, so that 0 is no recall;
- `RECALL_LINK`: the link of the latest request that recalls it;
- `CONSUMED`: when its requests are consumed and their recalls have ended.
"""

from qpunet.simulation.engine.analyzer_pools import (
    CONSUMED,
    FREE,
    HAS_RECALLS,
    IS_CONFIGURED,
    RECALL,
    RECALL_LINK,
    choose_analyzer,
    get_copy,
    read_field,
    write_field,
    write_key,
)
from qpunet.simulation.engine.pools import get_max_time
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import Pointer
from qpunet.simulation.kernels.jit import inline_int64_kernel, inline_kernel, int64_kernel
from qpunet.simulation.kernels.simd import Vector, load, load_like, pack_mask, select, store
from qpunet.support.arrays import Array, Row


@inline_int64_kernel
def take_analyzer(registers: Array, hop: Row, index: int) -> None:
    """Make the hop's copy `index`, which is 0 or 1."""
    choose_analyzer(registers, hop, index)
    if hop.can_recall:
        read_field(registers, hop, index, CONSUMED)
        if registers[hop.analyzer_address + HAS_RECALLS]:
            read_field(registers, hop, index, RECALL)
            read_field(registers, hop, index, RECALL_LINK)
        else:
            store(get_copy(registers, hop, index), RECALL, 0)


@inline_int64_kernel
def _write_back(registers: Array, hop: Row, index: int) -> None:
    """Return the hop's copy `index` to its pool."""
    write_key(registers, hop, index)
    if hop.can_recall:
        write_field(registers, hop, index, CONSUMED)
        if registers[hop.analyzer_address + HAS_RECALLS]:
            write_field(registers, hop, index, RECALL)
            write_field(registers, hop, index, RECALL_LINK)


@inline_int64_kernel
def wait_for_configuration(registers: Array, hop: Row, index: int, start: Vector) -> Vector:
    """Return when the hop's analyzer `index` is configured. It works on lanes as `pools` does."""
    copy = get_copy(registers, hop, index)
    time = max(start, load_like(start, copy, FREE))
    return select(load_like(start, copy, IS_CONFIGURED) > 0, time, time + hop.reconfiguration_time)


@inline_kernel
def _wait_for_recalls(copy: Pointer, hop: Row, time: Vector) -> Vector:
    """Return when the analyzer has the hop's link after the recalls of earlier requests."""
    is_changed = (load(copy, RECALL) > 0) & ~(load(copy, RECALL_LINK) == hop.link)
    time = max(time, load(copy, CONSUMED))
    return select(is_changed, time + hop.recall_time, time)


@inline_kernel
def find_resumption(registers: Array, hop: Row, expiry: Vector) -> Vector:
    """Return when a direct request attempts again after its first `expiry`; see `update_recall`."""
    return max(expiry, load(get_copy(registers, hop, 0), CONSUMED))


@inline_kernel
def find_attempt_windows(
    registers: Array, hop: Row, start: Vector
) -> tuple[Vector, Vector, Vector]:
    """Return when a direct request can attempt, when a recall stops it, and when it can go on."""
    copy = get_copy(registers, hop, 0)
    time, recall = wait_for_configuration(registers, hop, 0, start), get_max_time(registers, start)
    if not hop.can_recall:
        return time, recall, time
    # An attempt may end at the recall, but not start at it.
    recall -= load(copy, RECALL) + int(hop.attempt_ticks == 0)
    resumption = _wait_for_recalls(copy, hop, max(start, load(copy, FREE)))
    return select(load(copy, RECALL) > 0, min(time, resumption), time), recall, resumption


@inline_kernel
def update_recall(
    registers: Array, hop: Row, herald: Vector, ready: Vector, preparation_time: int
) -> None:
    """End a recall that precedes a direct request's first `herald`, and add that of its pair.

    Whether a later request changes the link is not known in program order. A stored pair therefore
    recalls its analyzer early enough for it to be configured at the expiry.
    """
    copy, max_time = get_copy(registers, hop, 0), get_max_time(registers, herald)
    recall = select(herald > max_time - load(copy, RECALL), 0, load(copy, RECALL))
    store(copy, RECALL, recall)
    delay = max(hop.cutoff - hop.recall_time, 0)
    # An age that exceeds the cutoff only by rounding causes no expiry.
    is_recalled = ready - herald > min(delay, hop.cutoff - preparation_time) + hop.purification_time
    if pack_mask(is_recalled):
        registers[hop.analyzer_address + HAS_RECALLS] = 1
        end = max(herald + hop.cutoff, _wait_for_recalls(copy, hop, herald))
        store(copy, CONSUMED, select(is_recalled, end, load(copy, CONSUMED)))
        store(copy, RECALL, max(recall, select(is_recalled, max_time - herald - delay, 0)))
        store(copy, RECALL_LINK, select(is_recalled, hop.link, load(copy, RECALL_LINK)))


@inline_kernel
def record_consumption(registers: Array, hop: Row, time: Vector) -> None:
    copy = get_copy(registers, hop, 0)
    store(copy, CONSUMED, max(load(copy, CONSUMED), time))


@inline_kernel
def free_analyzer(registers: Array, hop: Row, herald: Vector) -> None:
    """Free a direct request's analyzer at its first `herald`."""
    store(get_copy(registers, hop, 0), FREE, herald)
    _write_back(registers, hop, 0)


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
            copy = get_copy(registers, hop, index)
            if hop.can_recall:
                own_start = max(start, load(copy, CONSUMED))
                recall_end = _wait_for_recalls(copy, hop, max(start, load(copy, FREE)))
                configured = wait_for_configuration(registers, hop, index, own_start)
                time = max(time, select(load(copy, RECALL) > 0, recall_end, configured))
            else:
                time = max(time, wait_for_configuration(registers, hop, index, start))
            # The request's other hops cannot take it.
            store(copy, FREE, get_max_time(registers, start))
            _write_back(registers, hop, index)
    return time


@int64_kernel
def free_route_analyzers(registers: Array, hops: Array, herald: Vector, ready: Vector) -> None:
    """Free them at the herald, or at the consumption if the pair can expire."""
    keep_code_compact()
    for hop in hops:
        for index in range(_count_analyzers(hop)):
            copy = get_copy(registers, hop, index)
            store(copy, FREE, max(herald, ready) if hop.can_recall else herald)
            store(copy, RECALL, 0)
            _write_back(registers, hop, index)
