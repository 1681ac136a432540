"""The link program: what link nodes execute for every shot.

Times are ticks. A register holds one time for each of `LANE_COUNT` shots, and its address is the
offset of that row in the register file. The file holds two scratch registers, the pools, the start
of the shot, and the other clocks. It is int32, or int16 as in `engine.clock_window`.

The program is a list of steps. A step takes the latest of its inputs, may serve a request or
release a slot, and writes one clock. After each segment of `SEGMENT_STEPS` steps, the errors of the
waits that ended in it are drawn.
"""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.kernels.simd import VECTOR_LANES

LANE_COUNT = VECTOR_LANES
"""Shots simulated together. Draws are numbered within a lane group, so this affects the bits."""

SEGMENT_STEPS = 64
MAX_TICKS = 1 << 30

READY, HERALD, FIRST_POOL_ADDRESS = range(0, 3 * LANE_COUNT, LANE_COUNT)
"""Scratch registers: when the current request's qubits are ready, and its pair is heralded."""

JOIN, RELEASE, PLAIN_REQUEST, DIRECT_REQUEST, REPEATED_REQUEST = range(5)
"""Kinds of steps. A repeated request swaps or purifies. A release has two inputs, the start and the
end of a cat copy's or temporarily moved qubit's stay, and takes the next `CLAIM` row as its pool.
A plain request is a direct one whose loops are unrolled: it has no trigger of its own, and two
claims of `PLAIN_SIZE` and `PLAIN_DEPTH` that it does not keep."""
PLAIN_SIZE, PLAIN_DEPTH = 4, 2
"""The default `comm_qubits` and `borrow_depth`."""

STEP = np.dtype([("kind", "i4"), ("address", "i4"), ("input_stop", "i4")])
"""Each `*_stop` ends a range that starts at the previous row's stop."""

SEGMENT = np.dtype(
    [("site_stop", "i4"), ("is_packed", "i4"), ("margin", "f4"), ("error_rate", "f4")]
)
"""No site waits longer than the segment's envelope plus `margin`. The envelope is the longest time
from a step's earliest measured input to its clock. If `is_packed`, errors are drawn for each site
and shot. Otherwise candidates arrive at `error_rate` per tick of that bound, and each is kept with
the probability that it is an error of a uniformly chosen site."""

INPUT = np.dtype([("address", "i4"), ("offset", "i4")])
"""A time: a register plus a constant. A step first lists its measured inputs, from which waits
start. The low bits of `address` are flags, so the loop over inputs has no trip count to unroll."""
ENDS_MEASURED, ENDS_STEP, IS_UNMEASURED = 1, 2, 4

REQUEST = np.dtype(
    [
        (name, "i4")
        for name in (
            "ready_address",
            "herald_address",
            "trigger_address",
            "trigger_offset",
            "claim_count",
            "hop_start",
            "hop_stop",
            "site",
        )
    ]
)
"""One end-to-end pair, which is consumed at its step's clock. It attempts on its own slots from the
trigger on. `site` is the packed site of a repeated pair's error. For a direct pair's ageing, it is
a packed site, -2 minus a sparse site, or -1."""

CLAIM = np.dtype(
    [("address", "i4"), ("size", "i4"), ("hold_time", "i4"), ("rank", "i2"), ("depth", "i2")]
)
"""One of the `size` slots of the pool at `address`; see `engine.pools`. The request waits for the
slot that is free `rank`-th (from 0), and returns it `hold_time` after consumption, or through a
release if `hold_time` is -1."""

HOP = np.dtype(
    [
        ("link", "i4"),
        ("cutoff", "i4"),
        ("attempt_scale", "f4"),
        ("attempt_ticks", "f4"),
        ("attempt_time", "i4"),
        ("eigenvalues", "f4", 3),
        ("protocol_errors", "f4", 2),
        ("purification_rounds", "i4"),
        ("parallel_attempts", "i4"),
    ]
)
"""One link of a route, with a fresh pair's `Eigenvalues` and the `protocol_error` at each end. Row
i serves the direct requests on link i, and the routes of repeated requests follow those rows.
`attempt_time` is `attempt_ticks` rounded to an integer."""

IDLE_SITE = np.dtype(
    [
        ("start_address", "i4"),
        ("stop_address", "i4"),
        ("offset", "f4"),
        ("site", "i4"),
        ("decay_class", "i2"),
        ("repeat_count", "i2"),
    ]
)
"""A wait from a register to another one plus `offset`, and its packed or sparse site. A sparse
site that decays faster than the others of its segment has `repeat_count` equal rows."""

DECAY_CLASS = np.dtype([("relaxation", "f4"), ("dephasing", "f4"), ("error_rate", "f4")])
"""1 / T1, 1 / T2 and the rate of all Pauli flips, per tick."""
COMM_CLASS, PAIR_CLASS, FIRST_DATA_CLASS = range(3)
"""Rows of the decay classes. A pair decays like two communication qubits."""

PARAMETERS = np.dtype(
    [
        ("min_pair_fidelity", "f8"),
        ("protocol_time", "i8"),
        ("zero_address", "i8"),
        ("register_file_size", "i8"),
        ("link_count", "i8"),
        ("max_offset", "i8"),
        ("max_advance", "i8"),
    ]
)
"""`protocol_time` is a two-qubit gate and a measurement: a swap, a purification round, and the
least time for which a consumed pair keeps its slots. No offset or hold time exceeds `max_offset`.
No step computes a time over `max_advance` after the latest clock, except for a repeated request."""


class Timeline(NamedTuple):
    """The arrays of a link program.

    Attributes:
        parameters: one `PARAMETERS` row.
        release_qpus: int32, the QPU of each release.
        finish_times: `INPUT` rows: the end of each QPU's last operation.
    """

    parameters: Array
    steps: Array
    segments: Array
    inputs: Array
    requests: Array
    claims: Array
    hops: Array
    idle_sites: Array
    decay_classes: Array
    release_qpus: Array
    finish_times: Array


# Columns of `TimelineTotals.links`. `SLOT_TIME` runs from the first attempt to consumption.
EBITS, ATTEMPTS, EXPIRED, SLOT_TIME, LINK_COLUMN_COUNT = range(5)
# Entries of `TimelineTotals.scalars`. A request is abandoned when it exceeds the pilot's limit on
# draws.
DURATION, AGE, INFIDELITY, MAX_DURATION, MAX_AGE, MAX_INFIDELITY, MAX_HOLD = range(7)
ABANDONED, OUT_OF_WINDOW, SCALAR_COUNT = range(7, 10)
# Columns of `TimelineTotals.trace`.
TRACE_START, TRACE_HERALD, TRACE_CONSUME, TRACE_COLUMN_COUNT = range(4)


class TimelineTotals(NamedTuple):
    """Sums over shots, int64 unless stated, without the ebits and fresh errors of direct pairs.

    Attributes:
        hold_times: by QPU, the time from consumption to release of kept communication qubits.
        finish_times: by QPU.
        envelopes: by segment, only with traced lanes.
        trace: int32, shape (request_count, TRACE_COLUMN_COUNT, traced lanes): the times in the last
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
    trace = np.zeros(
        (len(timeline.requests) + LANE_COUNT, TRACE_COLUMN_COUNT, traced_lane_count), np.int32
    )
    return TimelineTotals(
        np.zeros(SCALAR_COUNT, np.int64),
        np.zeros((timeline.parameters[0]["link_count"], LINK_COLUMN_COUNT), np.int64),
        np.zeros(len(timeline.finish_times), np.int64),
        np.zeros(len(timeline.finish_times), np.int64),
        np.zeros(len(timeline.segments), np.int64),
        trace[: len(timeline.requests)],
        np.zeros((np.count_nonzero(is_repeated), 3, LANE_COUNT), np.float32),
    )
