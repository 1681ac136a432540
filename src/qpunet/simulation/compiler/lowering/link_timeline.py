"""Lowers a schedule to a link program (`engine.timeline_format`) that keeps every clock."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from qpunet.simulation.compiler.attempt_hazards import build_hop_dephasing
from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.lowering.link_analyzers import assign_analyzers
from qpunet.simulation.compiler.lowering.link_claims import (
    allocate_pools,
    build_claims,
    slide_claims,
)
from qpunet.simulation.compiler.lowering.link_resources import (
    add_preparation_errors,
    build_hops,
    build_pairs,
    choose_max_infidelity,
)
from qpunet.simulation.compiler.routes import Routes, list_link_durations
from qpunet.simulation.compiler.schedule.clocks import TIME, Schedule
from qpunet.simulation.compiler.schedule.durations import PICOSECONDS, get_protocol_time
from qpunet.simulation.compiler.schedule.policy import NO_TIMER, Policy
from qpunet.simulation.compiler.schedule.slots import list_hold_times
from qpunet.simulation.compiler.schedule.tasks import TaskGraph
from qpunet.simulation.compiler.waiting_sites import classify_decay
from qpunet.simulation.engine import timeline_format as formats
from qpunet.simulation.engine.fault_format import IDLE_SITE, PAIR_CLASS, SEGMENT, LinkFaults
from qpunet.simulation.engine.link_statistics import Constants
from qpunet.simulation.engine.timeline_format import LANE_COUNT, MAX_INT32_TICKS, Timeline
from qpunet.simulation.kernels.jit import kernel
from qpunet.spec.batches import INFIDELITY_SCALE
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

_MAX_EXPONENTIAL = 23
"""No exponential sample of `engine.streams` is larger."""
_SUM_FACTOR, _SUM_MARGIN = 14, 400
"""A switch can put all pairs in series. Their times, retries included, exceed these multiples of
the sum and of the largest of their means with a probability below exp(-100), by a Chernoff bound.
A factor of 3 would do for that. An estimate multiplies draws, within twice the bound."""
_MIN_TICKS_PER_DURATION = 500
"""Rounding to such ticks changes no duration by more than 0.1% of the shortest one."""
_MAX_TICKS_PER_SUM_UNIT = 10**8
"""Keeps the sum of a lane group's int64 clocks within 63 bits."""


@dataclass(frozen=True)
class TimingProblem:
    """What a link program is lowered from.

    One more clock for each request that prefetches follows the schedule's: its pair's herald.

    Attributes:
        routes: in the order of the schedule's requests, as is every array by request.
        resolution: the picoseconds of which every duration is a multiple.
    """

    hardware: Hardware
    graph: TaskGraph
    policy: Policy
    schedule: Schedule
    routes: Routes
    resolution: int

    @cached_property
    def request_pairs(self) -> Array:
        return self.schedule.request_pairs

    @cached_property
    def is_prefetched(self) -> Array:
        """By request, whether it may start before it is ready."""
        return np.asarray(self.policy.prefetch_timers["pair"][self.request_pairs] != NO_TIMER)

    @property
    def can_be_late(self) -> Array:
        """By request, whether a hop of its route has a deadline."""
        is_finite = np.isfinite(self.hardware.link_table["deadline"][self.routes.hop_classes])
        return np.bincount(self.routes.hop_requests, is_finite, len(self.request_pairs)) > 0

    @property
    def herald_clocks(self) -> Array:
        """By request, or -1 unless it prefetches."""
        clocks = len(self.schedule.clocks) + np.cumsum(self.is_prefetched) - 1
        return np.where(self.is_prefetched, clocks, -1)

    @property
    def finish_times(self) -> Array:
        """The `TIME` at which each QPU's last operation ends."""
        return self.schedule.task_times[-self.hardware.qpu_count :]

    @property
    def preparation_times(self) -> Array:
        """By request: the picoseconds from its consumption until its first operations start."""
        return np.asarray(self.graph.requests["preparation_time"][self.request_pairs])

    @cached_property
    def hold_times(self) -> Array:
        """By entry of `routes`: picoseconds from consumption until its slot is free, or -1."""
        return list_hold_times(self.graph.requests[self.request_pairs], self.routes)


@kernel
def _run_serially(
    schedule: Schedule, routes: tuple[Array, Array, Array], pair_times: Array
) -> Array:
    """Return the clocks for constant `pair_times`, with one request at a time on each resource."""
    offsets, qpus, destinations = routes
    times, qpu_times = np.zeros(len(schedule.clocks)), np.zeros(qpus.max() + 1 if len(qpus) else 0)
    request = 0
    for clock in range(1, len(times)):
        row, time = schedule.clocks[clock], 0.0
        for source in schedule.inputs[schedule.clocks[clock - 1].input_stop : row.input_stop]:
            time = max(time, times[source.clock] + source.offset)
        if row.released_pair >= 0:
            qpu = destinations[row.released_pair]
            qpu_times[qpu] = max(qpu_times[qpu], time)
        if row.pair >= 0:
            route = qpus[offsets[request] : offsets[request + 1]]
            for qpu in route:
                time = max(time, qpu_times[qpu])
            time, request = time + pair_times[request], request + 1
            for qpu in route:
                qpu_times[qpu] = time
        times[clock] = time
    return times


def _bound_duration(problem: TimingProblem, pair_times: Array) -> float:
    routes = (
        *problem.routes.list_resources(problem.policy.analyzer_counts, problem.hardware.qpu_count),
        problem.graph.requests["qpus"][:, 1].copy(),
    )
    finish_times, times = problem.finish_times, _run_serially(problem.schedule, routes, pair_times)
    return float((times[finish_times["clock"]] + finish_times["offset"]).max())


@kernel
def _compute_earliest_starts(graph: TaskGraph) -> Array:
    """Return the start of each task if pairs take no time and the policy delays nothing."""
    starts = graph.tasks["lead"].copy()
    for row in graph.dependencies:
        starts[row.after] = max(starts[row.after], starts[row.before] + row.offset)
    return starts


def choose_sum_unit(problem: TimingProblem) -> int:
    """Return the picoseconds in which statistics add up times: a shot has at most 2^30 of them.

    It is the problem's resolution or a higher power of ten.
    The bound is strict without switches, swapping and purification. The pilot checks the last two.
    """
    slowest = np.full(len(problem.routes.pair_times), float(problem.policy.notice))
    np.maximum.at(slowest, problem.routes.requests, problem.hold_times.astype(float))
    slowest += problem.preparation_times  # A pair can expire this long after its request is ready.
    # A purification round that overflowed the clock would escape the pilot's check.
    round_times = problem.routes.hop_rounds * float(get_protocol_time(problem.hardware))
    # A request reconfigures its analyzer at its start, and before and after a recall.
    switch_times = np.append(problem.hardware.switch_table["reconfiguration_time"], 0) * PICOSECONDS
    hop_times = round_times + 3 * switch_times[problem.routes.hop_switches]
    slowest += np.bincount(problem.routes.hop_requests, hop_times, len(slowest))
    means, unit = problem.routes.pair_times * PICOSECONDS, problem.resolution
    bound = _bound_duration(problem, slowest + means * _MAX_EXPONENTIAL)
    if problem.policy.analyzer_counts.any():
        total = _SUM_FACTOR * means.sum() + _SUM_MARGIN * means.max()
        bound = min(bound, _bound_duration(problem, slowest) + total)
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
    tasks = problem.graph.tasks
    exact_times = (tasks["duration"], tasks["lead"], [get_protocol_time(hardware)])
    durations = np.append(list_link_durations(routes, hardware), hardware.link.cutoff) * PICOSECONDS
    durations = np.concatenate([np.rint(durations), *exact_times])
    durations = durations[(durations > 0) & (durations < np.inf)]
    tick, shortest = problem.resolution, durations.min(initial=np.inf)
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


def _list_triggers(problem: TimingProblem) -> Array:
    """Return the `TIME` from which each request that prefetches may start."""
    timers = problem.policy.prefetch_timers[problem.request_pairs[problem.is_prefetched]]
    clocks = problem.schedule.task_times["clock"][problem.graph.requests["task"]]
    triggers, has_pair = np.zeros(len(timers), TIME), timers["pair"] >= 0
    triggers["clock"] = clocks[timers["pair"]] * has_pair
    triggers["offset"] = np.maximum(timers["delay"], problem.policy.notice * has_pair)
    return triggers


@kernel
def _order_inputs(inputs: Array, schedule: Schedule, steps: Array) -> Array:
    """Return the lowered `inputs` with the measured ones first, and set `measured_count`."""
    ordered, count = np.empty_like(inputs), 0
    for step, clock in zip(steps, schedule.clocks[1:]):  # noqa: B905
        start = count
        for has_state in (True, False):
            for index in range(start, clock.input_stop):
                if schedule.inputs[index].has_state == has_state:
                    ordered[count], count = inputs[index], count + 1
                    step.measured_count += has_state and clock.released_pair < 0
    return ordered


def _build_decay_classes(hardware: Hardware, tick_s: float) -> Array:
    # Beyond 100 per tick every wait is saturated, and the rates stay within float32.
    relaxation, dephasing = np.minimum(classify_decay(hardware)[0] * tick_s, 100).T
    classes = np.zeros(len(relaxation), formats.DECAY_CLASS)
    classes["relaxation"], classes["dephasing"] = relaxation, dephasing
    classes["error_rate"] = dephasing / 2 + relaxation / 4
    return classes


def _build_constants(
    problem: TimingProblem, hold_times: Array, ages: Array, losses: Array, tick: int
) -> Constants:
    """`ages` and `losses` are the ticks and the fidelity that preparations take of direct pairs."""
    routes, hardware = problem.routes, problem.hardware
    ends, hold_times = tuple(routes.links.T), np.maximum(hold_times, 0)
    infidelities = 1 - hardware.link_table["fidelity"][hardware.link_classes[ends]]
    direct_links = routes.hop_links[routes.is_direct[routes.hop_requests]]
    infidelities = np.rint((infidelities[direct_links] + losses) * INFIDELITY_SCALE).astype(
        np.int64
    )
    arrays = (
        to_ticks(_compute_earliest_starts(problem.graph)[-hardware.qpu_count :], tick),
        np.bincount(routes.qpus, hold_times, hardware.qpu_count),
        routes.links,
        hardware.purification_rounds[ends] + 1,
        np.bincount(direct_links, minlength=len(routes.links)),
        *([values.sum(), values.max(initial=0)] for values in (infidelities, ages)),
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


def _classify_steps(
    problem: TimingProblem, steps: Array, requests: Array, claims: Array, hops: Array
) -> Array:
    """Return the kind of each step. `claims` are those of the requests."""
    clocks, stops = problem.schedule.clocks[1:], requests["claim_stops"]
    is_binary = np.diff(steps["input_stop"], prepend=0) == 2
    kinds = np.where(is_binary, formats.BINARY_JOIN, formats.JOIN)
    kinds[clocks["released_pair"] >= 0] = formats.RELEASE
    is_plain = (stops[:, formats.COMM_POOL] == stops[:, -1]) & problem.routes.is_direct
    is_plain &= hops["can_recall"][requests["hop_start"]] == 0
    is_usual_claim = (claims["size"] == formats.USUAL_SIZE) & (
        claims["depth"] == formats.USUAL_DEPTH
    )
    is_usual_claim &= claims["borrow_rank"] == 0
    usual_counts = np.bincount(
        np.arange(len(stops)).repeat(stops[:, -1]), is_usual_claim, len(stops)
    )
    is_usual = is_plain & (stops[:, -1] == 2) & (usual_counts == 2) & ~problem.is_prefetched
    is_usual &= ((hops["analyzer_count"] == 0) & (hops["deadline"] == 0))[requests["hop_start"]]
    kinds[clocks["pair"] >= 0] = np.select(
        [is_usual, is_plain, problem.routes.is_direct],
        [formats.USUAL_REQUEST, formats.PLAIN_REQUEST, formats.DIRECT_REQUEST],
        formats.REPEATED_REQUEST,
    )
    return kinds


def lower_timeline(
    problem: TimingProblem, tick: int, sum_unit: int
) -> tuple[Timeline, LinkFaults, Constants]:
    """Return a link program without waiting sites, in which every clock has its own register."""
    max_ticks = sum_unit // tick * MAX_INT32_TICKS
    schedule, routes, hardware = problem.schedule, problem.routes, problem.hardware
    protocol_time, notice = (
        min(int(to_ticks(time, tick)), max_ticks)
        for time in (get_protocol_time(hardware), problem.policy.notice)
    )
    hops, first_hops = build_hops(
        routes,
        hardware,
        tick / PICOSECONDS,
        max_ticks,
        protocol_time,
        prefetch=problem.policy.can_prefetch,
    )
    pools, address = allocate_pools(problem.policy, routes)
    switch_times = hardware.switch_table["reconfiguration_time"] * PICOSECONDS
    switch_ticks = to_ticks(switch_times.clip(max=float(max_ticks * tick)), tick)
    zero_address = assign_analyzers(hops, routes, hardware, problem.policy, switch_ticks, address)

    def lower_times(times: Array) -> Array:
        inputs = np.zeros(len(times), formats.INPUT if tick == sum_unit else formats.WIDE_INPUT)
        inputs["address"] = zero_address + times["clock"].astype(np.int64) * LANE_COUNT
        inputs["offset"] = to_ticks(times["offset"], tick)
        return inputs

    clocks, request_steps = schedule.clocks[1:], schedule.request_clocks - 1
    release_steps = np.flatnonzero(clocks["released_pair"] >= 0)
    released_pairs = clocks["released_pair"][release_steps]
    release_qpus = problem.graph.requests["qpus"][released_pairs, 1]
    pair_release_steps = np.zeros(len(request_steps), np.int64)
    pair_release_steps[released_pairs] = release_steps

    hold_times = np.where(problem.hold_times < 0, -1, to_ticks(problem.hold_times, tick))
    requests, is_prefetched = np.zeros(len(request_steps), formats.REQUEST), problem.is_prefetched
    claims, owners, requests["claim_stops"] = build_claims(
        routes,
        pools,
        hold_times,
        notice,
        (request_steps, pair_release_steps[problem.request_pairs]),
    )
    claim_steps = np.append(request_steps[owners], release_steps)
    claim_order = np.argsort(claim_steps, kind="stable")
    all_claims = np.append(claims, pools[formats.COMM_POOL, release_qpus])[claim_order]
    requests["hop_start"], requests["hop_stop"] = first_hops, first_hops + routes.hop_counts
    # Only the rounding to ticks can make a preparation longer than a pair may be stored.
    max_ages = np.where(is_prefetched | ~routes.is_direct, hops["cutoff"][first_hops], max_ticks)
    requests["preparation_time"] = np.minimum(to_ticks(problem.preparation_times, tick), max_ages)
    herald_addresses = zero_address + problem.herald_clocks * LANE_COUNT
    requests["herald_address"] = np.where(is_prefetched, herald_addresses, formats.HERALD)
    triggers = _list_triggers(problem)
    # A trigger after the end of the shot has no effect, but must not overflow the clock.
    triggers["offset"] = triggers["offset"].clip(max=min((max_ticks - 1) * tick, 1 << 62))
    requests["trigger_address"], triggers = formats.READY, lower_times(triggers)
    requests["trigger_address"][is_prefetched] = triggers["address"]
    requests["trigger_offset"][is_prefetched] = triggers["offset"]

    steps = np.zeros(len(clocks), formats.STEP)
    steps["address"] = zero_address + np.arange(1, len(steps) + 1) * LANE_COUNT
    steps["input_stop"] = clocks["input_stop"]
    inputs = _order_inputs(lower_times(schedule.inputs), schedule, steps)
    steps["kind"] = _classify_steps(problem, steps, requests, claims, hops)
    register_file_size = zero_address + (len(schedule.clocks) + len(triggers)) * LANE_COUNT
    if register_file_size >= 1 << 31:
        raise RefusalError(
            f"a shot has {register_file_size // LANE_COUNT:,} times that depend on its pairs, "
            f"above the limit of {(1 << 31) // LANE_COUNT:,}; shorten the circuit or use fewer QPUs"
        )
    sizes = (zero_address, register_file_size, len(routes.links), max_ticks)
    has_serial_hops = hardware.link.max_parallel_attempts == 1 and (routes.hop_counts > 1).any()
    timeline = Timeline(
        np.array([(protocol_time, notice, *sizes, has_serial_hops, 1, 0, 0)], formats.PARAMETERS),
        steps,
        inputs,
        requests,
        slide_claims(all_claims, claim_steps[claim_order]),
        hops,
        release_qpus,
        lower_times(problem.finish_times),
        build_hop_dephasing(routes, hardware, tick / PICOSECONDS),
    )
    faults = LinkFaults(
        np.zeros(formats.count_segments(timeline), SEGMENT),
        np.zeros(0, IDLE_SITE),
        np.zeros(0, np.int32),
        _build_decay_classes(hardware, tick / PICOSECONDS),
        build_pairs(routes, hardware),
    )
    _add_pair_errors(timeline, faults, problem)
    ages = requests["preparation_time"][routes.is_direct]
    errors = faults.pairs["errors"][routes.is_direct]
    losses = add_preparation_errors(errors, ages, faults.decay_classes[PAIR_CLASS])
    faults.pairs["errors"][routes.is_direct] = errors
    return timeline, faults, _build_constants(problem, hold_times, ages, losses, tick)
