"""Reduces the sums that the link kernel keeps to the statistics that a batch commits."""

from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.engine import timeline_format as columns
from qpunet.simulation.engine.timeline_format import Timeline, TimelineTotals
from qpunet.spec.batches import LinkStatistics
from qpunet.support.arrays import Array, Row


class Constants(NamedTuple):
    """The parts of the statistics that are equal in every shot. Times are ticks; all are int64.

    Attributes:
        busy_times: by QPU, when it would finish without timers if pairs took no time.
        hold_times: by QPU, its slots' time after consumptions, except for kept slots.
        link_qpus: shape (link_count, 2).
        link_slots: by link, the communication qubits that a hop takes at each end.
        direct_counts: by link, its direct requests.
        direct_infidelities: the sum and the maximum over the direct requests, for pairs that are
            not stored, in units of 1 / `INFIDELITY_SCALE`.
        direct_ages: likewise, the sum and the maximum of their `preparation_time`.
        max_hold_time: a scalar, the longest term of `hold_times`.
    """

    busy_times: Array
    hold_times: Array
    link_qpus: Array
    link_slots: Array
    direct_counts: Array
    direct_infidelities: Array
    direct_ages: Array
    max_hold_time: Array


def summarize_totals(
    timeline: Timeline, totals: TimelineTotals, constants: Constants, sampler: Row, shot_count: int
) -> LinkStatistics:
    """Return the statistics of `shot_count` shots of the configuration with the row `sampler`."""
    scalars, links = totals.scalars, totals.links.T
    unit_ticks = timeline.parameters[0]["max_ticks"] // columns.MAX_INT32_TICKS

    def to_sum_units(ticks: Array) -> Any:
        return ((ticks + unit_ticks // 2) // unit_ticks).astype(np.int64).tolist()

    occupied_times = totals.hold_times + constants.hold_times.astype(links.dtype) * shot_count
    slot_times = links[columns.SLOT_TIME] * constants.link_slots
    np.add.at(occupied_times, constants.link_qpus.ravel(), np.repeat(slot_times, 2))
    infidelity, max_infidelity = constants.direct_infidelities.tolist()
    age, max_age = constants.direct_ages.astype(links.dtype)
    busy_times = constants.busy_times.astype(links.dtype) * shot_count
    counts = links[: columns.SLOT_TIME].astype(np.int64)
    return LinkStatistics(
        duration=to_sum_units(scalars[columns.DURATION]),
        delivered_pair_count=len(timeline.requests) * shot_count - int(scalars[columns.UNFINISHED]),
        infidelity=int(sampler["infidelity"]) + infidelity * shot_count,
        max_infidelity=max(int(sampler["max_infidelity"]), max_infidelity),
        pair_age=to_sum_units(scalars[columns.AGE] + age * shot_count),
        max_pair_age=int(max(scalars[columns.MAX_AGE], max_age)),
        max_hold_time=max(int(scalars[columns.MAX_HOLD]), int(constants.max_hold_time)),
        qpu_occupied_time=to_sum_units(occupied_times),
        qpu_stall_time=to_sum_units(np.maximum(totals.finish_times - busy_times, 0)),
        link_ebit_count=(counts[columns.EBITS] + constants.direct_counts * shot_count).tolist(),
        link_attempt_count=counts[columns.ATTEMPTS].tolist(),
        link_expired_count=counts[columns.EXPIRED].tolist(),
        erased_pair_count=int(sampler["erased_pair_count"]),
    )
