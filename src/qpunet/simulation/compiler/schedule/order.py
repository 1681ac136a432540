"""Chooses the order in which requests reserve their slots, by an event simulation.

The simulation keeps `LANE_COUNT` fixed samples of every time, and its events happen at their means.
A ready request starts as soon as all QPUs on its route have a free slot. Priorities only choose
among the requests that can start.

Where requests queue, one that runs ahead first waits for those of a higher priority; see
`_announce_request`. In a shot it can still borrow their idle qubits.

An analyzer is a slot too. One order also groups the requests of a link: an analyzer that was not
recently configured for a request's link is free for it only after the reconfiguration.
In another order, a slow request leaves one slot of a pool to the fast ones.

A request that keeps a communication qubit overtakes earlier ones of the circuit only if each of
those still has enough qubits. The first request of the circuit that is left can therefore always
start, and every order is free of deadlock.
"""

import heapq
from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.compiler.hardware import SWITCH
from qpunet.simulation.compiler.routes import Routes
from qpunet.simulation.compiler.schedule.durations import PICOSECONDS
from qpunet.simulation.compiler.schedule.slots import list_hold_times
from qpunet.simulation.compiler.schedule.tasks import TaskGraph
from qpunet.simulation.engine.pools import replace_earliest
from qpunet.simulation.engine.streams import draw_words, to_coarse_exponential
from qpunet.simulation.engine.timeline_format import LANE_COUNT
from qpunet.simulation.kernels.intrinsics import get_pointers
from qpunet.simulation.kernels.jit import inline_int64_kernel, inline_kernel, int64_kernel, kernel
from qpunet.simulation.kernels.simd import (
    Vector,
    allocate_aligned,
    broadcast,
    convert,
    load,
    prefetch,
    store,
    sum_lanes,
)
from qpunet.simulation.kernels.sorting import argsort_with_ties, sort_by_key
from qpunet.support.arrays import Array, Row

_CLAIM = np.dtype(
    [("hold_time", "f4"), ("reconfiguration_time", "f4")]
    + [(name, "i4") for name in ("pair", "pool", "count", "row", "link", "spare_count")]
)
"""The slots that a request takes from a pool, and its row of `ranked_pairs`. A negative `hold_time`
keeps one of them. Only a claim of analyzers has a `link` and a `reconfiguration_time`.
The request waits until `spare_count` further slots are free, as far as none is kept."""
_FREE_TIME_TYPE = np.float32
_TASK_STATE = np.dtype(
    [(name, "i4") for name in ("first_arc", "first_release", "missing_count", "row", "pair")]
    + [("first_successor", "i4")]
)
"""All that the simulation reads of a task, in one cache line. `missing_count` of its predecessors
have not ended. It has a `row` of times from the end of the first until it has run, or else -1.
`first_successor` serves only for prefetching."""
_ARC = np.dtype([("after", "i4"), ("offset", _FREE_TIME_TYPE)])
"""A dependency of task `after`, in seconds."""
_COUNTS = np.dtype([(name, "i8") for name in ("used_rows", "free_rows", "finished")])
_NO_SWITCHES = np.zeros(0, SWITCH)
_DEFERRAL_SHARE, _MAX_DEFERRAL_FACTOR = 0.75, 4
"""A deferral is this share of a request's lag, and at most this many times the time of the queue.
A QPU without a queue thus defers nothing. See journal/request-order.md."""
_SLOW_FACTOR = 4
"""A request is slow in a pool if it takes more than this many times as long as another one."""
_SPARE_SLOT_VARIANT = 4


class _Pools(NamedTuple):
    """Pool p has the slots `offsets[p]:offsets[p + 1]`, by which three of the arrays are indexed.

    Attributes:
        free_times: for each slot, `LANE_COUNT` seconds. They ascend in each lane of a pool.
        kept_pairs: the first `kept_counts[p]` are the pairs that keep a slot, in descending order.
        cursors: at slot k, the first of the pool's `demands` whose request has not started and
            leaves no room for k + 1 qubits that later requests keep.
        claims: `_CLAIM` rows. Those of pair r are `claim_offsets[r]:claim_offsets[r + 1]`.
        demands: shape (claim_count, 2), by pool and in circuit order: each claim's pair, and the
            slots that are in use with it in that order.
        ranked_pairs: each claim's pair, by pool and by priority.
        loads: by row of `ranked_pairs`, the sum of earlier rows' seconds per slot of their pool.
        first_rows: by pool, its first row of `ranked_pairs` whose request may not have started.
        queue_lengths: by pool, the slots for the announced requests that have not started.
        reconfiguration_counts: by pool.
        link_stamps: by link, that count of its pool after its latest reconfiguration.
        groups_links: whether a request that needs a reconfiguration lets others go first.
    """

    offsets: Array
    free_times: Array
    kept_counts: Array
    kept_pairs: Array
    cursors: Array
    claims: Array
    claim_offsets: Array
    demands: Array
    demand_offsets: Array
    ranked_pairs: Array
    loads: Array
    first_rows: Array
    queue_lengths: Array
    is_started: Array
    reconfiguration_counts: Array
    link_stamps: Array
    groups_links: bool


class _Tasks(NamedTuple):
    """The state of the tasks in a simulation.

    Attributes:
        states, arcs, released_pairs: from `_list_successors`.
        times: rows of `LANE_COUNT` seconds.
        free_rows: int32: a stack of the rows of `times` that were used and are free again.
        finished: int32: a stack of the tasks whose predecessors have ended.
        counts: one `_COUNTS` row.
    """

    states: Array
    arcs: Array
    released_pairs: Array
    times: Array
    free_rows: Array
    finished: Array
    counts: Array


@int64_kernel
def _can_keep_slot(pools: _Pools, pool: int, pair: int) -> bool:
    """Return whether every earlier request of the circuit could still start if `pair` kept one."""
    first, size = pools.offsets[pool], pools.offsets[pool + 1] - pools.offsets[pool]
    count, stop = pools.kept_counts[pool], pools.demand_offsets[pool + 1]
    for level in range(count + 1):
        # This is the pair at `level` after inserting `pair` into the descending list.
        keeper = max(pair, pools.kept_pairs[first + level]) if level < count else pair
        keeper = min(keeper, pools.kept_pairs[first + level - 1]) if level else keeper
        cursor = pools.cursors[first + level]
        while cursor < stop and (
            pools.is_started[pools.demands[2 * cursor]]
            or pools.demands[2 * cursor + 1] < size - level
        ):
            cursor += 1
        pools.cursors[first + level] = cursor
        if cursor < stop and pools.demands[2 * cursor] < keeper:
            return False
    return True


@int64_kernel
def _find_blocking_pool(pools: _Pools, pair: int) -> int:
    """Return a pool whose kept slots keep the request from starting, or -1."""
    for row in range(pools.claim_offsets[pair], pools.claim_offsets[pair + 1]):
        claim = pools.claims[row]
        size = pools.offsets[claim.pool + 1] - pools.offsets[claim.pool]
        if pools.kept_counts[claim.pool] + claim.count > size or (
            claim.hold_time < 0 and not _can_keep_slot(pools, claim.pool, pair)
        ):
            return int(claim.pool)
    return -1


@inline_int64_kernel
def _load_free_time(pools: _Pools, pool: int, count: int) -> Vector:
    slot = pools.offsets[pool] + pools.kept_counts[pool] + count - 1
    return load(pools.free_times, slot * LANE_COUNT)


@inline_int64_kernel
def _return_slot(pools: _Pools, pool: int, time: Vector) -> None:
    first = pools.offsets[pool]
    replace_earliest(pools.free_times, first * LANE_COUNT, pools.offsets[pool + 1] - first, time)


@int64_kernel
def _announce_request(pools: _Pools, pair: int) -> float:
    """Queue a request whose ready time is known, and return the seconds by which it is deferred.

    Its lag is the time that its busiest pool needs for the requests of a higher priority.
    """
    lag = queue_time = 0.0
    for row in range(pools.claim_offsets[pair], pools.claim_offsets[pair + 1]):
        claim = pools.claims[row]
        pool, load_time = claim.pool, pools.loads[claim.row + 1] - pools.loads[claim.row]
        while pools.is_started[pools.ranked_pairs[pools.first_rows[pool]]]:
            pools.first_rows[pool] += 1
        lag = max(lag, pools.loads[claim.row] - pools.loads[pools.first_rows[pool]])
        pools.queue_lengths[pool] += claim.count
        excess = pools.queue_lengths[pool] - (pools.offsets[pool + 1] - pools.offsets[pool])
        queue_time = max(queue_time, excess * load_time / claim.count)
    return min(_DEFERRAL_SHARE * lag, _MAX_DEFERRAL_FACTOR * queue_time)


@inline_kernel
def _get_reconfiguration_time(pools: _Pools, claim: Row) -> float:
    """A link keeps its analyzer until every other one of the pool has been reconfigured."""
    age = pools.reconfiguration_counts[claim.pool] - pools.link_stamps[claim.link]
    size = pools.offsets[claim.pool + 1] - pools.offsets[claim.pool]
    return float(claim.reconfiguration_time * (age >= size))


@int64_kernel
def _find_start_time(pools: _Pools, pair: int) -> float:
    time = 0.0
    for row in range(pools.claim_offsets[pair], pools.claim_offsets[pair + 1]):
        claim = pools.claims[row]
        delay = _get_reconfiguration_time(pools, claim) * pools.groups_links
        size = pools.offsets[claim.pool + 1] - pools.offsets[claim.pool]
        count = min(claim.count + claim.spare_count, size - pools.kept_counts[claim.pool])
        time = max(time, sum_lanes(_load_free_time(pools, claim.pool, count)) / LANE_COUNT + delay)
    return time


@int64_kernel
def _start_request(
    pools: _Pools, pair: int, ready: Vector, mean: float, deviation: float
) -> Vector:
    """Return the samples of the request's consumption, given those of when it is `ready`."""
    start, draws = ready, to_coarse_exponential(draw_words(np.uint64(0), pair))
    delay = 0.0
    for row in range(pools.claim_offsets[pair], pools.claim_offsets[pair + 1]):
        claim = pools.claims[row]
        start = max(start, _load_free_time(pools, claim.pool, claim.count))
        if _get_reconfiguration_time(pools, claim):
            delay = max(delay, claim.reconfiguration_time)
            pools.reconfiguration_counts[claim.pool] += 1
            pools.link_stamps[claim.link] = pools.reconfiguration_counts[claim.pool]
    end = start + (draws * (LANE_COUNT / sum_lanes(draws)) - 1) * deviation + (mean + delay)
    pools.is_started[pair] = True
    for row in range(pools.claim_offsets[pair], pools.claim_offsets[pair + 1]):
        claim = pools.claims[row]
        pools.queue_lengths[claim.pool] -= claim.count
        for index in range(claim.hold_time < 0, claim.count):
            _return_slot(pools, claim.pool, end + claim.hold_time * (index == 0))
        if claim.hold_time < 0:
            first = pools.offsets[claim.pool]
            slot = first + pools.kept_counts[claim.pool]
            while slot > first and pools.kept_pairs[slot - 1] < pair:
                pools.kept_pairs[slot], slot = pools.kept_pairs[slot - 1], slot - 1
            pools.kept_pairs[slot] = pair
            pools.kept_counts[claim.pool] += 1
    return convert(end, _FREE_TIME_TYPE)


@int64_kernel
def _release_slot(pools: _Pools, pair: int, time: Vector) -> int:
    """Free the qubit that `pair` keeps at `time`. Returns its pool, or -1."""
    for row in range(pools.claim_offsets[pair], pools.claim_offsets[pair + 1]):
        claim = pools.claims[row]
        if claim.hold_time < 0:
            _return_slot(pools, claim.pool, time)
            pools.kept_counts[claim.pool] -= 1
            first = pools.offsets[claim.pool]
            for slot in range(first, first + pools.kept_counts[claim.pool]):
                if pools.kept_pairs[slot] <= pair:
                    pools.kept_pairs[slot] = pools.kept_pairs[slot + 1]
            return int(claim.pool)
    return -1


@inline_int64_kernel
def _add_finished_task(tasks: _Tasks, task: int) -> None:
    tasks.finished[tasks.counts[0].finished] = task
    tasks.counts[0].finished += 1


@inline_kernel
def _delay_task(tasks: _Tasks, state: Row, time: Vector) -> None:
    """Let the task of `state` start no sooner than `time`, and give it a row if it has none."""
    counts = tasks.counts[0]
    if state.row >= 0:
        time = max(load(tasks.times, state.row * LANE_COUNT), time)
    elif counts.free_rows:
        counts.free_rows -= 1
        state.row, time = tasks.free_rows[counts.free_rows], max(time, 0)
    else:
        state.row, time = counts.used_rows, max(time, 0)
        counts.used_rows += 1
    store(tasks.times, state.row * LANE_COUNT, time)


@inline_int64_kernel
def _end_task(tasks: _Tasks, task: int, start_times: Vector) -> None:
    """Pass the task's times to its successors, and free its row."""
    state, counts = tasks.states[task], tasks.counts[0]
    tasks.free_rows[counts.free_rows] = state.row
    counts.free_rows += 1
    for index in range(state.first_arc, tasks.states[task + 1].first_arc):
        arc = tasks.arcs[index]
        after = tasks.states[arc.after]
        prefetch(tasks.arcs, after.first_arc)
        prefetch(tasks.states, after.first_successor)
        _delay_task(tasks, after, start_times + arc.offset)
        after.missing_count -= 1
        if after.missing_count == 0:
            _add_finished_task(tasks, arc.after)


@kernel
def _simulate_requests(
    graph_arrays: TaskGraph,
    task_arrays: _Tasks,
    pool_arrays: _Pools,
    requests: tuple[Array, Array, Array, Array],
    seconds_per_picosecond: float,
) -> Array:
    """Return the pairs in the order in which their requests start.

    Args:
        requests: by pair, its priority (the lowest first), an index that is equal only for equal
            routes, and the mean and standard deviation of its time in picoseconds.
    """
    # Each use of a tuple of arrays would count a reference to all of them.
    graph, tasks = get_pointers(graph_arrays), get_pointers(task_arrays)
    pools, states, counts = get_pointers(pool_arrays), tasks.states, tasks.counts[0]
    (priorities, route_indices, means, deviations), scale = requests, seconds_per_picosecond
    for task in range(len(graph_arrays.tasks)):
        if states[task].missing_count == 0:
            _delay_task(tasks, states[task], broadcast(_FREE_TIME_TYPE(0)))
            _add_finished_task(tasks, task)
    order, count = np.empty(len(priorities), np.int64), 0
    # Heaps. An event is (time, whether the request is queued, priority, pair). A route's queue has
    # (priority, pair), and a pool's `blocked` heap has pairs.
    events = [(0.0, False, 0, 0)][:0]
    queues = [[(0, 0)][:0] for _ in range(route_indices.max() + 1)]
    blocked = [[0][:0] for _ in pool_arrays.kept_counts]
    now = 0.0
    changed_pools: list[Any] = [0][:0]
    started_task: Any = -1
    pair: Any
    while counts.finished or events or changed_pools:
        if counts.finished:
            counts.finished -= 1
            task = tasks.finished[counts.finished]
            state = states[task]
            start_times, pair = load(tasks.times, state.row * LANE_COUNT), np.int64(state.pair)
            if pair >= 0 and task != started_task:
                time = sum_lanes(start_times) / LANE_COUNT + _announce_request(pools, pair)
                heapq.heappush(events, (time, False, priorities[pair], pair))
                continue
            _end_task(tasks, task, start_times)
            for index in range(state.first_release, states[task + 1].first_release):
                end_times = start_times + graph.tasks[task].duration * scale
                changed_pools.append(_release_slot(pools, tasks.released_pairs[index], end_times))
        elif changed_pools:
            pool = changed_pools.pop()
            if pool >= 0 and blocked[pool]:
                pair = heapq.heappop(blocked[pool])
                heapq.heappush(events, (now, False, priorities[pair], pair))
        else:
            now, is_queued, priority, pair = heapq.heappop(events)
            queue = queues[route_indices[pair]]
            if not is_queued:
                heapq.heappush(queue, (priority, pair))
            if not queue or queue[0][1] != pair:
                continue
            pool = _find_blocking_pool(pools, pair)
            start = max(_find_start_time(pools, pair), now) if pool < 0 else now
            if pool >= 0:
                heapq.heappush(blocked[pool], pair)
            elif start > now or not is_queued:
                heapq.heappush(events, (start, True, priority, pair))
                continue
            else:
                started_task = np.int64(graph.requests[pair].task)
                offset, mean = states[started_task].row * LANE_COUNT, means[pair] * scale
                ready = load(tasks.times, offset)
                end_times = _start_request(pools, pair, ready, mean, deviations[pair] * scale)
                store(tasks.times, offset, end_times)
                order[count], count = pair, count + 1
                _add_finished_task(tasks, started_task)
                for row in range(pools.claim_offsets[pair], pools.claim_offsets[pair + 1]):
                    changed_pools.append(np.int64(pools.claims[row].pool))
            heapq.heappop(queue)
            if queue:
                heapq.heappush(events, (now, True, queue[0][0], queue[0][1]))
    return order[:count]


def _list_analyzer_claims(routes: Routes, switches: Array, first_pool: int) -> Array:
    """Return a `_CLAIM` for each request and limited switch. `switches` has `SWITCH` rows."""
    hops = np.flatnonzero(np.isin(routes.hop_switches, np.flatnonzero(switches["analyzer_count"])))
    keys = routes.hop_requests[hops].astype(np.int64) * len(switches) + routes.hop_switches[hops]
    _, first_rows, groups = np.unique(keys, return_index=True, return_inverse=True)
    claims, first_hops = np.zeros(len(first_rows), _CLAIM), hops[first_rows]
    claims["pair"], claims["link"] = routes.hop_requests[first_hops], routes.hop_links[first_hops]
    claims["pool"] = first_pool + routes.hop_switches[first_hops]
    claims["count"] = np.bincount(groups, routes.hop_analyzer_counts[hops])
    claims["reconfiguration_time"] = switches["reconfiguration_time"][claims["pool"] - first_pool]
    return claims


def _create_pools(
    graph: TaskGraph,
    routes: Routes,
    slot_counts: Array,
    ranks: Array,
    scale: float,
    switches: Array = _NO_SWITCHES,
) -> _Pools:
    """Return free slots. The attempt slots of QPU q are pool `qpu_count + q`. Switches follow."""
    # An exclusive request takes all attempt slots, of which a QPU without a limit has one a qubit.
    is_unlimited = routes.find_exclusive_qpus(slot_counts.shape[1]) & (slot_counts[1] == 0)
    slot_counts = np.stack([slot_counts[0], np.where(is_unlimited, *slot_counts)])
    sizes = slot_counts[:, routes.qpus]
    attempt_counts = np.where(routes.is_exclusive, sizes[1], routes.attempt_counts)
    counts = np.stack([routes.slot_counts, attempt_counts]) * (sizes > 0)
    entries, is_attempt = np.nonzero(counts.T)
    hold_times = list_hold_times(graph.requests, routes)[entries] * (1 - is_attempt)
    claims = np.zeros(len(entries), _CLAIM)
    claims["hold_time"] = np.where(hold_times < 0, -1, hold_times * scale)
    claims["pair"], claims["count"] = routes.requests[entries], counts[is_attempt, entries]
    claims["pool"] = routes.qpus[entries] + is_attempt * slot_counts.shape[1]
    claims = np.append(claims, _list_analyzer_claims(routes, switches, slot_counts.size))
    claims = claims.take(np.argsort(claims["pair"], kind="stable"))

    sizes = np.append(slot_counts, switches["analyzer_count"])
    rows, demand_offsets = sort_by_key(claims["pool"].copy(), len(sizes))
    # Keys sort by pool and then by task, so the claims and releases of earlier pools cancel.
    pairs, bases = claims["pair"][rows], claims["pool"][rows].astype(np.int64) * len(graph.tasks)
    keys, is_kept = bases + graph.requests["task"][pairs], claims["hold_time"][rows] < 0
    release_keys = np.sort((bases + graph.requests["release_task"][pairs])[is_kept])
    kept_counts = np.cumsum(is_kept) - is_kept - np.searchsorted(release_keys, keys)
    ranked_rows = argsort_with_ties(
        claims["pool"].astype(np.int64) << 32 | ranks[claims["pair"]], claims["pair"]
    )
    claims["row"][ranked_rows] = np.arange(len(rows))
    loads = routes.pair_times[claims["pair"]] * claims["count"] / sizes[claims["pool"]]
    return _Pools(
        np.append(0, np.cumsum(sizes)),
        np.zeros(sizes.sum() * LANE_COUNT, _FREE_TIME_TYPE),
        np.zeros(len(sizes), np.int64),
        np.zeros(sizes.sum(), np.int64),
        demand_offsets[:-1].repeat(sizes),
        claims,
        np.searchsorted(claims["pair"], np.arange(len(graph.requests) + 1)),
        np.column_stack([pairs, kept_counts + claims["count"][rows]]),
        demand_offsets,
        claims["pair"][ranked_rows],
        np.append(0, np.cumsum(loads[ranked_rows])) * (scale * PICOSECONDS),
        demand_offsets[:-1].copy(),
        np.zeros(len(sizes), np.int64),
        np.zeros(len(graph.requests), np.uint8),
        sizes.copy(),
        np.zeros(len(routes.links), np.int64),
        groups_links=False,
    )


def _index_routes(routes: Routes) -> Array:
    """Return by request an index that is equal only for routes with the same links."""
    links = np.full((len(routes.is_direct), routes.hop_counts.max()), -1)
    links[routes.hop_requests, routes.hop_positions] = routes.hop_links
    if links.shape[1] == 1:
        return links[:, 0]
    return np.unique(links, axis=0, return_inverse=True)[1].ravel()


@kernel
def _list_successors(graph: TaskGraph, scale: float) -> tuple[Array, Array, Array]:
    """Return a `_TASK_STATE` for each task and one more, the `_ARC` rows and the released pairs."""
    task_count, offsets = len(graph.tasks), graph.dependency_offsets
    release_keys = (graph.requests["release_task"] + 1).astype(np.int32)
    pairs, release_offsets = sort_by_key(release_keys, task_count + 1)
    states: Array = np.zeros(task_count + 1, _TASK_STATE)
    arcs: Array = np.empty(len(graph.dependencies), _ARC)
    for row in graph.dependencies:
        states[row.before].first_arc += 1
    arc_count = 0
    for task, state in enumerate(states):
        arc_count += state.first_arc
        state.first_arc, state.first_release = arc_count, release_offsets[task + 1]
        if task < task_count:
            state.missing_count = offsets[task + 1] - offsets[task]
            state.row, state.pair = -1, graph.tasks[task].pair
    for row in graph.dependencies[::-1]:
        state = states[row.before]
        state.first_arc, state.first_successor = state.first_arc - 1, row.after
        arcs[state.first_arc].after, arcs[state.first_arc].offset = row.after, row.offset * scale
    return states, arcs, pairs


def _order_requests(
    graph: TaskGraph, routes: Routes, pools: _Pools, ranks: Array, scale: float
) -> Array:
    task_count = len(graph.tasks)
    tasks = _Tasks(
        *_list_successors(graph, scale),
        allocate_aligned(task_count * LANE_COUNT, _FREE_TIME_TYPE),  # Few rows are ever touched.
        np.empty(task_count, np.int32),
        np.empty(task_count, np.int32),
        np.zeros(1, _COUNTS),
    )
    times = (routes.pair_times * PICOSECONDS, routes.pair_deviations * PICOSECONDS)
    requests = (ranks, _index_routes(routes), *times)
    return _simulate_requests(graph, tasks, pools, requests, scale)


def _rank_values(values: Array) -> Array:
    return np.argsort(np.argsort(values, kind="stable"))


def sort_requests(graph: TaskGraph, routes: Routes, slot_counts: Array, keys: Array) -> Array:
    """Return the pairs by ascending `keys`, as far as dependencies and kept qubits allow.

    Args:
        routes: in the order of pairs.
        slot_counts: as in `Policy`.
    """
    if len(keys) == 0:
        return np.zeros(0, np.int64)
    ranks = _rank_values(keys)
    return _order_requests(
        graph, routes, _create_pools(graph, routes, slot_counts, ranks, 0), ranks, 0.0
    )


@kernel
def _rank_by_chains(graph: TaskGraph, weights: Array) -> Array:
    """Return by pair the negative of the highest total of `weights` on a chain after it."""
    totals = np.zeros(len(graph.tasks))
    for row in graph.dependencies[::-1]:
        totals[row.before] = min(totals[row.before], totals[row.after] - weights[row.after])
    pair_totals: Array = totals[graph.requests["task"]]
    return pair_totals


def _find_slow_entries(pools: Array, pair_times: Array) -> Array:
    """Return whether each entry of the two arrays is slow in its pool."""
    min_times = np.full(pools.max(initial=0) + 1, np.inf)
    np.minimum.at(min_times, pools, pair_times)
    return np.asarray(pair_times > _SLOW_FACTOR * min_times[pools])


def list_order_variants(routes: Routes, slot_counts: Array, switches: Array) -> list[int]:
    """Return the values of `variant` with which `simulate_order` can give different orders."""
    has_choice = slot_counts.any() or switches["analyzer_count"].any()
    can_group = (switches["reconfiguration_time"] * switches["analyzer_count"]).any()
    is_slow = _find_slow_entries(routes.qpus, routes.pair_times[routes.requests])
    can_spare = bool((slot_counts[:, routes.qpus[is_slow]] > 1).any())
    return [*range(4 if can_group else 2 if has_choice else 1), *[_SPARE_SLOT_VARIANT] * can_spare]


def simulate_order(
    graph: TaskGraph, routes: Routes, slot_counts: Array, switches: Array, variant: int
) -> Array:
    """Return an order. The first arguments are as for `sort_requests`, with at least one pair.

    Args:
        switches: `SWITCH` rows with the policy's `analyzer_counts`.
        variant: 0 defers nothing, and prefers the longest remaining time. 1 keeps the layers of the
            circuit together, which suits codes. 2 and 3 are the same, and group links.
            4 is 0, except that slow requests leave a slot.
    """
    weights, scale = graph.tasks["duration"].astype(float), 1 / PICOSECONDS
    weights[graph.requests["task"]] = routes.pair_times * PICOSECONDS
    groups_links, keeps_layers = map(bool, divmod(variant % _SPARE_SLOT_VARIANT, 2))
    if keeps_layers:
        weights = graph.tasks["is_two_qubit"].astype(float)
    ranks = _rank_values(_rank_by_chains(graph, weights))
    pools = _create_pools(graph, routes, slot_counts, ranks, scale, switches)
    pools.loads[:] *= keeps_layers
    if variant == _SPARE_SLOT_VARIANT:
        claims = pools.claims
        claims["spare_count"] = _find_slow_entries(
            claims["pool"], routes.pair_times[claims["pair"]]
        )
    return _order_requests(graph, routes, pools._replace(groups_links=groups_links), ranks, scale)
