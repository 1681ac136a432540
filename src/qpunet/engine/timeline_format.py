"""The link program: what link nodes execute for every shot.

Times are int32 ticks. A register holds one time for each of `LANE_COUNT` shots, and its address is
the offset of that row in the register file. The file holds the scratch registers, the pools, a
register that is always zero, and the clocks.

The program is a list of steps. A step takes the latest of its inputs, may serve a request or
release a slot, writes one clock, and draws the errors of the waits that end at that clock.
"""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.engine.simd import VECTOR_LANES

LANE_COUNT = VECTOR_LANES
"""Shots simulated together. Draws are numbered within a lane group, so this affects the bits."""

NEVER = np.iinfo(np.int32).max
"""The time at which an occupied slot is free, until its release is known."""
MAX_TICKS = 1 << 30

READY, START, HERALD, FIRST_POOL_ADDRESS = range(0, 4 * LANE_COUNT, LANE_COUNT)
"""Scratch registers: when the current request's qubits are ready, its attempts start, and its pair
is heralded."""

JOIN, DIRECT_REQUEST, REPEATED_REQUEST, RELEASE = range(4)
"""Kinds of steps. A repeated request swaps or purifies. A release has two inputs, the start and the
end of a cat copy's or visiting qubit's stay, and takes the next `CLAIM` row as its pool."""

STEP = np.dtype(
    [
        ("kind", "i2"),
        ("is_packed", "i2"),
        ("address", "i4"),
        ("input_stop", "i4"),
        ("site_stop", "i4"),
        ("margin", "i4"),
        ("error_rate", "f4"),
    ]
)
"""Each `*_stop` ends a range that starts at the previous row's stop. No site waits longer than the
step's envelope: from its earliest input to its clock, plus `margin`. If `is_packed`, errors are
drawn for each site and shot. Otherwise candidates arrive at `error_rate` per tick of the envelope,
and each is kept with the probability that it is an error of a uniformly chosen site."""

INPUT = np.dtype([("address", "i4"), ("offset", "i4")])
"""A time: a register plus a constant."""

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
        ("attempts_per_tick", "f4"),
        ("eigenvalues", "f4", 3),
        ("protocol_errors", "f4", 2),
        ("purification_rounds", "i4"),
        ("parallel_attempts", "i4"),
    ]
)
"""One link of a route, with a fresh pair's `Eigenvalues` and the `protocol_error` at each end. Row
i serves the direct requests on link i, and the routes of repeated requests follow those rows."""

IDLE_SITE = np.dtype(
    [
        ("start_address", "i4"),
        ("offset", "i4"),
        ("site", "i4"),
        ("decay_class", "i2"),
        ("repeat_count", "i2"),
    ]
)
"""A wait from a register to its step's clock plus `offset`, and its packed or sparse site. A sparse
site that decays faster than the others of its step has `repeat_count` equal rows."""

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
    ]
)
"""`protocol_time` is a two-qubit gate and a measurement: a swap, a purification round, and the
least time for which a consumed pair keeps its slots."""


class Timeline(NamedTuple):
    """The arrays of a link program.

    Attributes:
        parameters: one `PARAMETERS` row.
        release_qpus: int32, the QPU of each release.
        finish_times: `INPUT` rows: the end of each QPU's last operation.
    """

    parameters: Array
    steps: Array
    inputs: Array
    requests: Array
    claims: Array
    hops: Array
    idle_sites: Array
    decay_classes: Array
    release_qpus: Array
    finish_times: Array


# Columns of `Totals.links`. `SLOT_TIME` runs from the first attempt to consumption.
EBITS, ATTEMPTS, EXPIRED, SLOT_TIME, LINK_COLUMN_COUNT = range(5)
# Entries of `Totals.scalars`. A request is abandoned when it exceeds the pilot's limit on draws.
DURATION, AGE, INFIDELITY, MAX_DURATION, MAX_AGE, MAX_INFIDELITY, MAX_HOLD = range(7)
ABANDONED, SCALAR_COUNT = range(7, 9)
# Columns of `Totals.trace`.
TRACE_START, TRACE_HERALD, TRACE_CONSUME, TRACE_COLUMN_COUNT = range(4)


class Totals(NamedTuple):
    """Sums over shots, int64 unless stated, without the ebits and fresh errors of direct pairs.

    Attributes:
        hold_times: by QPU, the time from consumption to release of kept communication qubits.
        finish_times: by QPU.
        trace: int32, shape (request_count, TRACE_COLUMN_COUNT, traced lanes): the times in the last
            lane group's first lanes.
        pair_errors: float32, shape (packed sites or 0, 3, LANE_COUNT): the probabilities of X, Z
            and Y of the last lane group's repeated pairs.
    """

    scalars: Array
    links: Array
    hold_times: Array
    finish_times: Array
    trace: Array
    pair_errors: Array


def create_totals(timeline: Timeline, traced_lane_count: int = 0) -> Totals:
    """Return zeroed totals for `timeline`. Without traced lanes, they keep no pair errors."""
    is_repeated = timeline.steps["kind"] == REPEATED_REQUEST if traced_lane_count else False
    return Totals(
        np.zeros(SCALAR_COUNT, np.int64),
        np.zeros((timeline.parameters[0]["link_count"], LINK_COLUMN_COUNT), np.int64),
        np.zeros(len(timeline.finish_times), np.int64),
        np.zeros(len(timeline.finish_times), np.int64),
        np.zeros((len(timeline.requests), TRACE_COLUMN_COUNT, traced_lane_count), np.int32),
        np.zeros((np.count_nonzero(is_repeated), 3, LANE_COUNT), np.float32),
    )
