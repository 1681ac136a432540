"""The timeline part of a link program: everything that determines the times of a shot.

It holds nothing else, because its digest keys the random streams of those times and decides which
configurations share them. The errors are in `engine.fault_format`.

Times are ticks. A register holds one time for each of `LANE_COUNT` shots, and its address is the
offset of that row in the register file. The file holds two scratch registers, the pools, the
analyzers, the start of the shot, and the other clocks. It has the program's time type, which is
int32 or int64.

The program is a list of steps. A step takes the latest of its inputs, may serve a request or
release a slot, and writes one clock. It also lists its *waits*. A wait is two `INPUT` rows, and its
length in a shot is the second time minus the first. A step has one from each measured input to its
clock. A binary join that measures both inputs has only one, between them, whose sign says which
of them waits. After each segment of `SEGMENT_STEPS` steps, errors are drawn from its waits.
"""

from typing import NamedTuple

import numpy as np
from numpy.lib.recfunctions import require_fields

from qpunet.simulation.kernels.simd import VECTOR_LANES
from qpunet.support.arrays import Array, ArrayBundle

LANE_COUNT = VECTOR_LANES
"""Shots simulated together. Draws are numbered within a lane group, so this affects the bits."""

SEGMENT_STEPS = 64
MAX_INT32_TICKS = 1 << 30

READY, HERALD, FIRST_POOL_ADDRESS = range(0, 3 * LANE_COUNT, LANE_COUNT)
"""Scratch registers: when the current request's qubits are ready, and its pair is heralded."""

BINARY_JOIN, JOIN, RELEASE, USUAL_REQUEST, PLAIN_REQUEST, DIRECT_REQUEST, REPEATED_REQUEST = range(
    7
)
"""Kinds of steps. A binary join has two inputs. A repeated request swaps or purifies. A release's
first input, which is not measured, is the start of a cat copy's or temporarily moved qubit's stay.
It takes the next `CLAIM` row as its pool. A plain request is a direct one that claims only
communication qubits, and whose analyzer, if any, cannot be recalled. A usual request is a plain
one without an analyzer, a deadline or prefetching, that may borrow from two pools of the usual
size in which no qubit is kept."""
USUAL_SIZE, USUAL_DEPTH = 4, 2
"""The default `comm_qubits` and `borrow_depth`, for which the kernel is specialized."""

STEP = np.dtype([(name, "i4") for name in ("kind", "address", "input_stop", "measured_count")])
"""Each `*_stop` ends a range that starts at the previous row's stop. The first `measured_count`
inputs are measured: a qubit's state waits from them to the step's clock."""

INPUT = np.dtype([("address", "i4"), ("offset", "i4")])
"""A time: a register plus a constant."""
WIDE_INPUT = np.dtype([("address", "i4"), ("offset", "i8")])
"""Replaces `INPUT` in a program whose time type is int64."""

REQUEST = np.dtype(
    [("trigger_offset", "i8"), ("preparation_time", "i8")]
    + [(name, "i4") for name in ("herald_address", "trigger_address", "hop_start", "hop_stop")]
    + [("claim_stops", "i4", 4)]
)
"""One end-to-end pair, which is consumed at its step's clock. It may start on its own slots from
the trigger on, which is `READY` unless it prefetches. The pair ages for `preparation_time` more,
until its first operations start, and must be usable then. The errors of that time belong to the
halves' next waits. Its claims follow those of the previous step, and are grouped by the kind of
their pool. `claim_stops` ends each group, from its first claim."""

COMM_POOL, ATTEMPT_POOL, ROUTE_POOL, PREFETCH_POOL, POOL_KIND_COUNT = range(5)
"""A request takes a slot of each kind of pool for a different interval:

- a communication qubit, from its start until `hold_time` after its consumption;
- an attempt slot, for as long as it needs one; later requests yield it and take it in between;
- an attempt slot as seen by repeated requests, which cannot yield one, until its consumption;
- one of the `prefetch_depth` permits to start early, until it is ready."""

CLAIM = np.dtype(
    [("hold_time", "i8")]
    + [(name, "i4") for name in ("address", "size", "depth", "rank", "borrow_rank", "padding")]
)
"""One of the `size` slots of the pool at `address`; see `engine.pools`. `rank` counts the slots
that are kept for now, and the request's earlier claims of this pool. `borrow_rank` is `rank` if it
may borrow, and otherwise `rank + depth`. A `hold_time` of -1 keeps a communication qubit until a
release. With it, a request needs an idle attempt slot, but does not take it. `padding` is 0, or
the end address of a pool that slides. Another field name would change every stream key."""

_OPTIONAL_HOP_FIELDS = (
    [(name, "i8") for name in ("deadline", "reconfiguration_time", "recall_time")]
    + [(name, "f4") for name in ("attempt_limit", "cut_attempt")]
    + [(name, "i4") for name in ("analyzer_address", "analyzer_count", "analyzer_share")]
    + [(name, "i4") for name in ("copy_address", "shared_hop", "can_recall")]
    + [(name, "i4") for name in ("list_address", "list_size", "block_count")]
)
"""All are 0 without a deadline or a switch.

`deadline` is the ticks of the whole route, and at least 1. A direct request gives up after
`attempt_limit` attempts instead, of which `cut_attempt` is the fractional part.

The hop takes its analyzers from the `analyzer_count` at `analyzer_address`, and copies them to
`copy_address`; see `engine.analyzer_pools`. Its link has a list only if links affect the choice.
`recall_time` is the reconfiguration time, or 0 if no analyzer changes its link.
Hops that take turns on one analyzer have as `shared_hop` the position in the route of the one that
takes it, plus 1."""

HOP = np.dtype(
    [
        ("cutoff", "i8"),
        ("attempt_time", "i8"),
        ("purification_time", "i8"),
        ("link", "i4"),
        ("attempt_scale", "f4"),
        ("attempt_ticks", "f4"),
        ("purification_rounds", "i2"),
        ("parallel_attempts", "i2"),
        ("errors", "f4", 3),
        ("protocol_errors", "f4", 2),
        ("route_errors", "f4", 3),
        *_OPTIONAL_HOP_FIELDS,
    ]
)
"""One link of a route. Row i serves the direct requests on link i, and the routes of repeated
requests follow those rows. `attempt_time` is `attempt_ticks` rounded to an integer, and is what
a repeated request uses.
`purification_time` is the protocol time of a purified hop, rounded as its attempts are. In a row
for direct requests it is instead the ticks by which rounding can overstate a stored pair's age.

The three kinds of errors are 0 unless they affect times. A purified hop has a fresh pair's
`PairErrors` and the `protocol_error` at each end. With a `min_pair_fidelity`, the first hop of a
route has the `errors` of the request's `PAIR` as `route_errors`."""

HOP_DEPHASING = np.dtype(
    [(name, "f4") for name in ("hazard", "max_burst", "max_rate", "excess_rate")]
    + [("is_serial", "i4")]
)
"""`qpu.attempt_dephasing` of a `HOP`, as far as it affects times. `hazard` is that of one of its
attempts on both halves of a pair that waits for a purification round. With a `min_pair_fidelity`,
a route whose pairs were stored for t ticks in total has a hazard of at most its first hop's
`max_burst + max_rate * t`, plus a hop's `excess_rate` for each tick of a segment that starts with
it. With `is_serial`, the hop and the previous one take turns."""

DECAY_CLASS = np.dtype([("relaxation", "f4"), ("dephasing", "f4"), ("error_rate", "f4")])
"""1 / T1, 1 / T2 and the rate of all Pauli flips, per tick."""

PARAMETERS = np.dtype(
    [(name, "i8") for name in ("protocol_time", "notice", "zero_address", "register_file_size")]
    + [(name, "i8") for name in ("link_count", "max_ticks")]
    + [("has_serial_hops", "i4")]
    + [(name, "f4") for name in ("max_infidelity", "relaxation", "dephasing")]
)
"""`protocol_time` is a two-qubit gate and a measurement: a swap or a purification round. `notice`
is the policy's. No clock exceeds `max_ticks`. With `has_serial_hops`, a repeater attempts on one
hop at a time. The last three fields describe repeated pairs, and are 1, 0 and 0 unless they affect
times."""


class Timeline(NamedTuple):
    """The arrays of a timeline.

    Attributes:
        parameters: one `PARAMETERS` row.
        release_qpus: int32, the QPU of each release.
        finish_times: `INPUT` rows: the end of each QPU's last operation.
        hop_dephasing: a `HOP_DEPHASING` row for each hop, or none.
    """

    parameters: Array
    steps: Array
    inputs: Array
    requests: Array
    claims: Array
    hops: Array
    release_qpus: Array
    finish_times: Array
    hop_dephasing: Array = np.zeros(0, HOP_DEPHASING)


def list_timeline_arrays(timeline: Timeline) -> dict[str, Array]:
    """Return the arrays by name. Unused optional data is omitted, so it changes no digest."""
    arrays, optional = timeline._asdict(), Timeline._field_defaults
    if not any(timeline.hops[name].any() for name, _ in _OPTIONAL_HOP_FIELDS):
        fields = HOP.descr[: -len(_OPTIONAL_HOP_FIELDS)]
        arrays["hops"] = require_fields(timeline.hops, np.dtype(fields))
    return {name: array for name, array in arrays.items() if len(array) or name not in optional}


def read_timeline(arrays: ArrayBundle) -> Timeline:
    """Invert `list_timeline_arrays`."""
    timeline = Timeline(**{name: arrays[name] for name in Timeline._fields if name in arrays})
    return timeline._replace(hops=require_fields(timeline.hops, HOP))


def get_time_type(timeline: Timeline) -> type:
    """Return the NumPy type that holds every time of `timeline`."""
    return np.int64 if timeline.inputs.dtype == WIDE_INPUT else np.int32


def count_segments(timeline: Timeline) -> int:
    return -(-len(timeline.steps) // SEGMENT_STEPS)


def bound_wait_count(timeline: Timeline) -> int:
    """Return a bound on the waits of one segment: the most inputs that one has."""
    stops = timeline.steps["input_stop"][SEGMENT_STEPS - 1 :: SEGMENT_STEPS]
    return int(np.diff(stops, prepend=0, append=len(timeline.inputs)).max())


# Columns of `TimelineTotals.links`. `SLOT_TIME` runs from the first attempt to consumption.
EBITS, ATTEMPTS, EXPIRED, SLOT_TIME, LINK_COLUMN_COUNT = range(5)
# Entries of `TimelineTotals.scalars`. A request is abandoned when it exceeds the pilot's limit on
# draws. `UNFINISHED` counts the late swapped or purified pairs, which have no fidelity or age.
DURATION, AGE, MAX_DURATION, MAX_AGE, MAX_HOLD, ABANDONED, UNFINISHED, SCALAR_COUNT = range(8)
# Columns of `TimelineTotals.trace`.
TRACE_START, TRACE_HERALD, TRACE_CONSUME, TRACE_COLUMN_COUNT = range(4)


class TimelineTotals(NamedTuple):
    """Sums over shots, without the ebits of direct pairs.

    They are int64, or float64 if the times are int64, whose sums could overflow.

    Attributes:
        hold_times: by QPU, the time from consumption to release of kept communication qubits.
        finish_times: by QPU.
        envelopes: by segment, each shot's longest wait. Only with traced lanes.
        trace: shape (request_count, TRACE_COLUMN_COUNT, traced lanes): the times in the last
            lane group's first lanes. The start omits the time that an interruption lost.
        pair_errors: float32, shape (packed sites or 0, 3, LANE_COUNT): the probabilities of X, Z
            and Y of the last lane group's repeated pairs.
    """

    scalars: Array
    links: Array
    hold_times: Array
    finish_times: Array
    envelopes: Array
    trace: Array
    pair_errors: Array


def create_totals(timeline: Timeline, traced_lane_count: int = 0) -> TimelineTotals:
    """Return zeroed totals for `timeline`. Without traced lanes, they keep no pair errors."""
    is_repeated = timeline.steps["kind"] == REPEATED_REQUEST if traced_lane_count else False
    # Whole vectors are stored in the trace, so it has spare rows.
    time_type = get_time_type(timeline)
    trace: Array = np.zeros(
        (len(timeline.requests) + LANE_COUNT, TRACE_COLUMN_COUNT, traced_lane_count), time_type
    )
    sum_type = np.int64 if time_type is np.int32 else np.float64
    return TimelineTotals(
        np.zeros(SCALAR_COUNT, sum_type),
        np.zeros((timeline.parameters[0]["link_count"], LINK_COLUMN_COUNT), sum_type),
        np.zeros(len(timeline.finish_times), sum_type),
        np.zeros(len(timeline.finish_times), sum_type),
        np.zeros(count_segments(timeline), sum_type),
        trace[: len(timeline.requests)],
        np.zeros((np.count_nonzero(is_repeated), 3, LANE_COUNT), np.float32),
    )
