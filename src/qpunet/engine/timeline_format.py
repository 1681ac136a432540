"""The link program: what link nodes execute for every shot.

Times are int32 ticks. A register holds one time for each of `LANE_COUNT` shots, and its address is
the offset of that row in the register file. Address 0 is always zero. A pool is a run of registers,
sorted for each shot, that says when each communication qubit (or unit of attempt capacity) of a QPU
is next free.

The program is a list of requests in reservation order. Each owns a range of claims and hops, and is
followed by the releases and idle groups whose times it completes.
"""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array

LANE_COUNT = 256
"""Shots simulated together. Waiting errors are drawn per lane group, so this affects the bits."""

NEVER = np.iinfo(np.int32).max
"""The time at which an occupied slot is free, until its release is known."""
MAX_TICKS = 1 << 30

MASK_WORDS = LANE_COUNT // 64
"""A packed site is `MASK_WORDS` uint64 of X bits and as many of Z bits, for each lane group."""

REQUEST = np.dtype(
    [
        ("begin_addresses", "i4", 2),
        ("begin_offsets", "i4", 2),
        ("trigger_addresses", "i4", 2),
        ("trigger_offsets", "i4", 2),
        ("previous_end_addresses", "i4", 2),
        ("previous_end_offsets", "i4", 2),
        ("end_addresses", "i4", 2),
        ("durations", "i4", 2),
        ("consume_address", "i4"),
        ("site", "i4"),
        ("claim_stop", "i4"),
        ("hop_stop", "i4"),
        ("release_stop", "i4"),
        ("idle_stop", "i4"),
    ]
)
"""One end-to-end pair. Fields with two entries are for the source and the destination. The request
starts after both triggers and its claims, is consumed after both begins, and writes each step's end
so far. `site` is the packed site of the pair's error. Each `*_stop` ends a range that starts at the
previous request's stop."""

CLAIM = np.dtype([(name, "i4") for name in ("qpu", "address", "size", "rank", "hold_time")])
"""One slot of the pool at `address`: the request waits for the slot that is free `rank`-th (from 0)
and returns it `hold_time` after consumption, or through a release if `hold_time` is -1. `qpu` is -1
for attempt capacity."""

HOP = np.dtype(
    [
        ("link", "i4"),
        ("cutoff", "i4"),
        ("attempt_scale", "f4"),
        ("attempt_ticks", "f4"),
        ("depolarization", "f4"),
        ("parallel_attempts", "i4"),
    ]
)
"""One link of a route. `depolarization` is 4 (1 - fidelity) / 3."""

INTERVAL_FIELDS = [("start_address", "i4"), ("stop_address", "i4"), ("offset", "i4")]
"""An interval lasts from register `start_address` to register `stop_address` plus `offset`."""

RELEASE = np.dtype([*INTERVAL_FIELDS, ("qpu", "i4"), ("address", "i4"), ("size", "i4")])
"""The end of a cat copy's or visiting qubit's stay in the pool at `address`."""

IDLE_GROUP = np.dtype(
    [*INTERVAL_FIELDS, ("site_stop", "i4"), ("is_comm", "i2"), ("is_packed", "i2")]
)
"""Noise sites of data or communication qubits. If `is_packed`, all wait through the interval,
and errors are drawn for each site and shot. Otherwise none waits longer than the interval, and
their errors are one Poisson process."""

IDLE_SITE = np.dtype([*INTERVAL_FIELDS, ("site", "i4")])
"""A member of an idle group: its own interval, and its packed or sparse site."""

PARAMETERS = np.dtype(
    [
        ("relaxation_rates", "f4", 2),
        ("dephasing_rates", "f4", 2),
        ("protocol_error", "f8"),
        ("min_pair_fidelity", "f8"),
        ("purification_rounds", "i4"),
        ("swap_time", "i4"),
        ("register_file_size", "i8"),
        ("link_count", "i8"),
    ]
)
"""Rates are 1 / T1 and 1 / T2 per tick, for data and for communication qubits. `swap_time` is a
two-qubit gate and a measurement, which a purification round also takes."""


class Timeline(NamedTuple):
    """The arrays of a link program.

    Attributes:
        parameters: one `PARAMETERS` row.
        finish_times: int32, shape (qpu_count, 2): the address and offset of each QPU's last time.
    """

    parameters: Array
    requests: Array
    claims: Array
    hops: Array
    releases: Array
    idle_groups: Array
    idle_sites: Array
    finish_times: Array


# Columns of `Totals.requests`. The first three are in units of 1 / INFIDELITY_SCALE.
X_ERRORS, Z_ERRORS, Y_ERRORS, AGE, SLOT_TIME, REQUEST_COLUMN_COUNT = range(6)
# Columns of `Totals.hops`.
EBITS, ATTEMPTS, EXPIRED, HOP_COLUMN_COUNT = range(4)
# Entries of `Totals.scalars`. A request is abandoned when it exceeds the pilot's limit on draws.
DURATION, MAX_DURATION, MAX_AGE, MAX_INFIDELITY, MAX_HOLD, EVENT_COUNT, ABANDONED = range(7)
SCALAR_COUNT = 7
# Columns of `Totals.trace`.
TRACE_START, TRACE_HERALD, TRACE_CONSUME, TRACE_COLUMN_COUNT = range(4)


class Totals(NamedTuple):
    """Sums over shots, int64 unless stated.

    Attributes:
        hold_times: by QPU, the time from consumption to release of kept communication qubits.
        finish_times: by QPU.
        idle_means: float64, shape (idle_group_count, 2): the last lane group's mean probabilities
            of X (equal to Y) and of Z, for packed groups.
        trace: int32, shape (request_count + release_count, TRACE_COLUMN_COUNT, traced lanes): the
            times in the last lane group's first lanes. A release's row spans its interval.
    """

    scalars: Array
    requests: Array
    hops: Array
    hold_times: Array
    finish_times: Array
    idle_means: Array
    trace: Array


def create_totals(timeline: Timeline, traced_lane_count: int = 0) -> Totals:
    """Return zeroed totals for `timeline`."""
    row_count = len(timeline.requests) + len(timeline.releases)
    return Totals(
        np.zeros(SCALAR_COUNT, np.int64),
        np.zeros((len(timeline.requests), REQUEST_COLUMN_COUNT), np.int64),
        np.zeros((len(timeline.hops), HOP_COLUMN_COUNT), np.int64),
        np.zeros(len(timeline.finish_times), np.int64),
        np.zeros(len(timeline.finish_times), np.int64),
        np.zeros((len(timeline.idle_groups), 2)),
        np.zeros((row_count, TRACE_COLUMN_COUNT, traced_lane_count), np.int32),
    )
