"""Lowers a schedule to a link program (`engine.timeline_format`) that keeps every clock."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.hardware import Hardware
from qpunet.compiler.lowering.link_resources import (
    allocate_pools,
    build_claims,
    build_hops,
    build_pairs,
    choose_max_infidelity,
)
from qpunet.compiler.routes import Routes
from qpunet.compiler.schedule.clocks import TIME, Schedule
from qpunet.compiler.schedule.slots import Pools
from qpunet.compiler.schedule.tasks import PICOSECONDS, get_protocol_time
from qpunet.compiler.waiting_sites import classify_decay
from qpunet.engine import timeline_format as formats
from qpunet.engine.fault_format import IDLE_SITE, PAIR_CLASS, SEGMENT, LinkFaults
from qpunet.engine.link_statistics import Constants
from qpunet.engine.timeline_format import (
    LANE_COUNT,
    MAX_INT32_TICKS,
    PLAIN_DEPTH,
    PLAIN_SIZE,
    Timeline,
)
from qpunet.errors import RefusalError
from qpunet.kernels.jit import kernel
from qpunet.spec.batches import INFIDELITY_SCALE

_MAX_EXPONENTIAL = 23
"""No exponential sample of `engine.streams` is larger."""
_MIN_TICKS_PER_DURATION = 500
"""Rounding to such ticks changes no duration by more than 0.1% of the shortest one."""
_MAX_TICKS_PER_SUM_UNIT = 10**8
"""Keeps the sum of a lane group's int64 clocks within 63 bits."""
_MAX_PAIR_TIME_RATIO, _MAX_QUEUEING_RATIO = 2, 4
"""A prefetch does not overlap a request whose pair, or whose wait for slots, is expected to take
longer than this many times its own pair."""


@dataclass(frozen=True)
class TimingProblem:
    """What a link program is lowered from.

    With `prefetch`, two more clocks for each request follow the schedule's: first the times at
    which their qubits are ready, then those at which their pairs are heralded.

    Attributes:
        tasks: `TASK` rows.
        prefetch: whether generation may start before a request's qubits are ready.
    """

    hardware: Hardware
    tasks: Array
    schedule: Schedule
    routes: Routes
    pools: Pools
    prefetch: bool

    @property
    def ready_clocks(self) -> Array:
        return len(self.schedule.clocks) + np.arange(len(self.schedule.request_tasks))

    @property
    def herald_clocks(self) -> Array:
        return self.ready_clocks + len(self.schedule.request_tasks)

    @property
    def finish_times(self) -> Array:
        """The `TIME` at which each QPU's last operation ends."""
        return self.schedule.task_times[-self.hardware.qpu_count :]

    @cached_property
    def hold_times(self) -> Array:
        """By entry of `routes`: picoseconds from consumption until its slot is free, or -1."""
        tasks, offsets = self.tasks[self.schedule.request_tasks], self.routes.offsets
        times = np.zeros(len(self.routes.qpus), np.int64)
        times[offsets[:-1]], times[offsets[1:] - 1] = tasks["durations"].T
        times = np.maximum(times, get_protocol_time(self.hardware))
        times += -times % self.schedule.resolution
        times[offsets[1:][tasks["release_task"] >= 0] - 1] = -1
        return times


@kernel
def _run_serially(
    schedule: Schedule, routes: tuple[Array, Array], pair_times: Array, shares_qpus: bool
) -> Array:
    """Return the clocks for constant `pair_times`, with one request at a time on a shared QPU."""
    offsets, qpus = routes
    times, qpu_times = np.zeros(len(schedule.clocks)), np.zeros(qpus.max() + 1 if len(qpus) else 0)
    for clock in range(1, len(times)):
        row, time = schedule.clocks[clock], 0.0
        for source in schedule.inputs[schedule.clocks[clock - 1].input_stop : row.input_stop]:
            time = max(time, times[source.clock] + source.offset)
        if row.request >= 0:
            route = qpus[offsets[row.request] : offsets[row.request + 1]]
            for qpu in route:
                time = max(time, qpu_times[qpu])
            time += pair_times[row.request]
            for qpu in route:
                qpu_times[qpu] = time * shares_qpus
        times[clock] = time
    return times


def _compute_finish_times(problem: TimingProblem, pair_times: Array, shares_qpus: bool) -> Array:
    routes, finish_times = (problem.routes.offsets, problem.routes.qpus), problem.finish_times
    times = _run_serially(problem.schedule, routes, pair_times, shares_qpus)
    return np.asarray(times[finish_times["clock"]] + finish_times["offset"])


def choose_sum_unit(problem: TimingProblem) -> int:
    """Return the picoseconds in which statistics add up times: a shot has at most 2^30 of them.

    It is the schedule's resolution or a higher power of ten.
    The bound is strict without swapping and purification. With them, the pilot checks it.
    """
    slowest = np.zeros(len(problem.routes.pair_times))
    np.maximum.at(slowest, problem.routes.requests, problem.hold_times.astype(float))
    # A purification round that overflowed the clock would escape the pilot's check.
    round_times = problem.routes.hop_rounds * float(get_protocol_time(problem.hardware))
    slowest += np.bincount(problem.routes.hop_requests, round_times, len(slowest))
    slowest += problem.routes.pair_times * (_MAX_EXPONENTIAL * PICOSECONDS)
    bound = float(_compute_finish_times(problem, slowest, True).max())
    unit = problem.schedule.resolution
    while bound > unit * MAX_INT32_TICKS:
        unit *= 10
    return unit


def choose_tick(problem: TimingProblem, sum_unit: int) -> int:
    """Return the largest power of ten of picoseconds, up to `sum_unit`, that is precise enough.

    It divides every duration of the timeline, or is small against the shortest. If it is below
    `sum_unit`, the clocks are int64.

    Raises:
        RefusalError: int64 clocks with such a tick could overflow.
    """
    hardware, routes = problem.hardware, problem.routes
    if len(routes.links) == 0:  # Every wait is then a constant, which no clock measures.
        return sum_unit
    link_times = hardware.link_table["attempt_time"][np.unique(routes.hop_classes)]
    exact_times = (
        problem.schedule.inputs["offset"],
        problem.hold_times,
        [get_protocol_time(hardware)],
    )
    durations = np.append(link_times, hardware.link.cutoff) * PICOSECONDS
    durations = np.concatenate([np.rint(durations), *exact_times])
    durations = durations[(durations > 0) & (durations < np.inf)]
    tick, shortest = problem.schedule.resolution, durations.min(initial=np.inf)
    while tick < sum_unit and (
        10 * tick * _MIN_TICKS_PER_DURATION <= shortest or not (durations % (10.0 * tick)).any()
    ):
        tick *= 10
    if sum_unit > tick * _MAX_TICKS_PER_SUM_UNIT:
        limit_s = tick * _MAX_TICKS_PER_SUM_UNIT * MAX_INT32_TICKS / PICOSECONDS
        raise RefusalError(
            f"a duration of {shortest / PICOSECONDS:g} s needs a clock tick of "
            f"{tick / PICOSECONDS:g} s, which limits a shot to {limit_s:.3g} s, but a shot can "
            f"take longer, with pairs of up to {routes.pair_times.max():.3g} s on average; raise "
            "link.success_probability, or round the shortest operation and attempt times"
        )
    return tick


def to_ticks(picoseconds: Array | int, tick: int) -> Array:
    """Round to int64 ticks."""
    return np.asarray(np.floor(np.divide(picoseconds, float(tick)) + 0.5), np.int64)


@kernel
def _find_triggers(
    schedule: Schedule, pair_times: Array, leads: Array, protocol_time: int
) -> Array:
    """Return for each request a `TIME` about its lead before its qubits are ready.

    The search goes back through the inputs that are expected to be latest. If it meets a request,
    the result is the time at which that one's qubits were ready, unless that is far too early.
    """
    clocks, triggers = schedule.clocks, np.zeros(len(leads), TIME)
    origins, times = np.zeros(len(clocks), TIME), np.zeros(len(clocks))
    queueing_times = np.zeros(len(leads))
    for clock in range(1, len(clocks)):
        request, origin = clocks[clock].request, origins[clock]
        for source in schedule.inputs[clocks[clock - 1].input_stop : clocks[clock].input_stop]:
            if times[source.clock] + source.offset >= times[clock]:
                times[clock] = times[source.clock] + source.offset
                origin.clock = origins[source.clock].clock
                origin.offset = origins[source.clock].offset + source.offset
        if request < 0:
            continue
        trigger, notice = triggers[request], protocol_time * (origin.clock > 0)
        lead, previous = leads[request], clocks[origin.clock].request
        if lead == 0:
            trigger.clock = len(clocks) + request
        elif (
            origin.clock == 0
            or origin.offset >= lead
            or pair_times[previous] > _MAX_PAIR_TIME_RATIO * lead
            or queueing_times[previous] > _MAX_QUEUEING_RATIO * lead
        ):
            trigger.clock = origin.clock
            trigger.offset = max(origin.offset - lead, min(origin.offset, notice))
        else:
            trigger.clock = len(clocks) + previous
        queueing_times[request] = schedule.rough_times[request] - times[clock] - pair_times[request]
        origin.clock, origin.offset = clock, 0
        times[clock] = max(times[clock], schedule.rough_times[request])
    return triggers


@kernel
def _flag_inputs(inputs: Array, schedule: Schedule) -> Array:
    """Return the lowered `inputs` in the order and with the flags of `INPUT`."""
    flagged, count = np.empty_like(inputs), 0
    for clock in schedule.clocks[1:]:
        start = count
        for has_state in (True, False):
            for index in range(start, clock.input_stop):
                if schedule.inputs[index].has_state == has_state:
                    flagged[count] = inputs[index]
                    flagged[count].address |= 0 if has_state else formats.IS_UNMEASURED
                    count += 1
            if count > start:
                flagged[count - 1].address |= (
                    formats.ENDS_MEASURED if has_state else formats.ENDS_STEP
                )
    return flagged


def _build_decay_classes(hardware: Hardware, tick_s: float) -> Array:
    # Beyond 100 per tick every wait is saturated, and the rates stay within float32.
    relaxation, dephasing = np.minimum(classify_decay(hardware)[0] * tick_s, 100).T
    classes = np.zeros(len(relaxation), formats.DECAY_CLASS)
    classes["relaxation"], classes["dephasing"] = relaxation, dephasing
    classes["error_rate"] = dephasing / 2 + relaxation / 4
    return classes


def _build_constants(problem: TimingProblem, hold_times: Array, tick: int) -> Constants:
    routes, hardware = problem.routes, problem.hardware
    ends, hold_times = tuple(routes.links.T), np.maximum(hold_times, 0)
    infidelities = 1 - hardware.link_table["fidelity"][hardware.link_classes[ends]]
    direct_links = routes.hop_links[routes.is_direct[routes.hop_requests]]
    arrays = (
        to_ticks(_compute_finish_times(problem, routes.pair_times * 0, False), tick),
        np.bincount(routes.qpus, hold_times, hardware.qpu_count),
        routes.links,
        hardware.purification_rounds[ends] + 1,
        np.bincount(direct_links, minlength=len(routes.links)),
        np.rint(infidelities * INFIDELITY_SCALE),
        hold_times.max(initial=0),
    )
    return Constants(*(np.asarray(array, np.int64) for array in arrays))


def _add_pair_errors(timeline: Timeline, faults: LinkFaults, problem: TimingProblem) -> None:
    """Copy to `timeline` the errors of repeated pairs, as far as they affect its times."""
    is_repeated, parameters = ~problem.routes.is_direct, timeline.parameters[0]
    if is_repeated.any() and problem.hardware.min_pair_fidelity:
        first_hops = timeline.requests["hop_start"][is_repeated]
        timeline.hops["route_errors"][first_hops] = faults.pairs["errors"][is_repeated]
        parameters["max_infidelity"] = choose_max_infidelity(
            timeline.hops, timeline.requests[is_repeated], problem.hardware.min_pair_fidelity
        )
    if parameters["max_infidelity"] < 1 or problem.routes.hop_rounds.any():
        for name in ("relaxation", "dephasing"):
            parameters[name] = faults.decay_classes[PAIR_CLASS][name]


def lower_timeline(
    problem: TimingProblem, tick: int, sum_unit: int
) -> tuple[Timeline, LinkFaults, Constants]:
    """Return a link program without waiting sites, in which every clock has its own register."""
    max_ticks = sum_unit // tick * MAX_INT32_TICKS
    schedule, routes, hardware = problem.schedule, problem.routes, problem.hardware
    has_pool = problem.pools.is_reused if problem.prefetch else problem.pools.is_contended
    pools, zero_address = allocate_pools(problem.pools.sizes * has_pool, hardware.link.borrow_depth)

    def lower_times(times: Array) -> Array:
        inputs = np.zeros(len(times), formats.INPUT if tick == sum_unit else formats.WIDE_INPUT)
        inputs["address"] = zero_address + times["clock"] * LANE_COUNT
        inputs["offset"] = to_ticks(times["offset"], tick)
        return inputs

    clocks = schedule.clocks[1:]
    request_steps = np.flatnonzero(clocks["request"] >= 0)
    release_steps = np.flatnonzero(clocks["released_task"] >= 0)
    release_qpus = problem.tasks["qpus"][clocks["released_task"][release_steps], 1]
    steps = np.zeros(len(clocks), formats.STEP)
    steps["kind"][request_steps] = np.where(
        routes.is_direct, formats.DIRECT_REQUEST, formats.REPEATED_REQUEST
    )
    steps["kind"][release_steps] = formats.RELEASE
    steps["address"] = zero_address + np.arange(1, len(steps) + 1) * LANE_COUNT
    steps["input_stop"] = clocks["input_stop"]

    protocol_time = min(int(to_ticks(get_protocol_time(hardware), tick)), max_ticks)
    hold_times = np.where(problem.hold_times < 0, -1, to_ticks(problem.hold_times, tick))
    claims, claim_requests = build_claims(routes, pools, hold_times, protocol_time)
    claim_order = np.argsort(np.append(request_steps[claim_requests], release_steps), kind="stable")

    requests = np.zeros(len(request_steps), formats.REQUEST)
    hops, requests["hop_start"] = build_hops(
        routes, hardware, tick / PICOSECONDS, max_ticks, protocol_time, prefetch=problem.prefetch
    )
    requests["hop_stop"] = requests["hop_start"] + routes.hop_counts
    requests["claim_count"] = np.bincount(claim_requests, minlength=len(requests))
    requests["ready_address"] = requests["trigger_address"] = formats.READY
    requests["herald_address"] = formats.HERALD
    if problem.prefetch:
        requests["ready_address"] = zero_address + problem.ready_clocks * LANE_COUNT
        requests["herald_address"] = zero_address + problem.herald_clocks * LANE_COUNT
        pair_times = routes.pair_times * PICOSECONDS
        # An early pair that is far more likely to expire than to be used only wastes attempts.
        leads = pair_times * (4.0 * tick * hops["cutoff"][requests["hop_start"]] >= pair_times)
        triggers = lower_times(
            _find_triggers(schedule, pair_times, leads, get_protocol_time(hardware))
        )
        requests["trigger_address"], requests["trigger_offset"] = (
            triggers["address"],
            triggers["offset"],
        )

    clock_count = len(schedule.clocks) + 2 * len(requests) * problem.prefetch
    inputs = _flag_inputs(lower_times(schedule.inputs), schedule)
    is_plain = (
        (claims["size"] == PLAIN_SIZE)
        & (claims["depth"] == PLAIN_DEPTH)
        & (claims["hold_time"] >= 0)
    )
    is_plain = routes.is_direct & (np.bincount(claim_requests, is_plain, len(requests)) == 2)
    is_plain &= requests["claim_count"] == 2
    plain_kind = formats.EARLY_PLAIN_REQUEST if problem.prefetch else formats.PLAIN_REQUEST
    steps["kind"][request_steps[is_plain]] = plain_kind
    offsets = (inputs["offset"], requests["trigger_offset"], hold_times)
    max_offset = max(int(array.max(initial=0)) for array in offsets)
    longest_s = (routes.pair_times * np.where(routes.is_direct, 1, 0.5)).max(initial=0)
    max_advance = (
        2 * max_offset + int(to_ticks(longest_s * _MAX_EXPONENTIAL * PICOSECONDS, tick)) + 1
    )
    register_file_size = zero_address + clock_count * LANE_COUNT
    sizes = (
        zero_address,
        register_file_size,
        len(routes.links),
        max_offset,
        max_advance,
        max_ticks,
    )
    has_serial_hops = hardware.link.max_parallel_attempts == 1 and (routes.hop_counts > 1).any()
    timeline = Timeline(
        np.array([(protocol_time, *sizes, has_serial_hops, 1, 0, 0)], formats.PARAMETERS),
        steps,
        inputs,
        requests,
        np.append(claims, pools[0, release_qpus])[claim_order],
        hops,
        release_qpus,
        lower_times(problem.finish_times),
    )
    faults = LinkFaults(
        np.zeros(formats.count_segments(timeline), SEGMENT),
        np.zeros(0, IDLE_SITE),
        _build_decay_classes(hardware, tick / PICOSECONDS),
        build_pairs(routes, hardware),
    )
    _add_pair_errors(timeline, faults, problem)
    return timeline, faults, _build_constants(problem, hold_times, tick)
