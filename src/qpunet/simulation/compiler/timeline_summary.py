"""Bins the pilot's traced shots for the plan summary."""

import numpy as np

from qpunet.simulation.compiler.evaluation import Evaluation
from qpunet.simulation.compiler.lowering.link_timeline import to_ticks
from qpunet.simulation.engine.timeline_format import TRACE_CONSUME, TRACE_HERALD, TRACE_START
from qpunet.spec.plan_summary import TimelineSummary
from qpunet.support.arrays import Array

_TIME_BIN_COUNT = 64
_AGE_BIN_COUNT = 20


def _round_values(values: Array) -> list[float]:
    """Keep the stored summary small."""
    return [float(f"{value:.4g}") for value in values.tolist()]


def _list_occupations(evaluation: Evaluation) -> tuple[Array, Array, Array]:
    """Return the QPU of each use of a communication qubit, and its traced starts and stops."""
    pilot, routes, schedule = evaluation.pilot, evaluation.routes, evaluation.schedule
    entries = np.arange(len(routes.qpus)).repeat(routes.slot_counts)
    trace = pilot.trace[routes.requests[entries]]
    hold_times = to_ticks(np.maximum(pilot.problem.hold_times[entries], 0), pilot.tick)
    releases = np.flatnonzero(schedule.clocks["released_pair"] >= 0)
    tasks = evaluation.graph.requests["task"][schedule.clocks["released_pair"][releases]]
    consumptions = schedule.task_times["clock"][tasks]
    return (
        np.append(routes.qpus[entries], pilot.timeline.release_qpus),
        np.vstack([trace[:, TRACE_START], pilot.traced_clocks[consumptions]]),
        np.vstack([trace[:, TRACE_CONSUME] + hold_times[:, None], pilot.traced_clocks[releases]]),
    )


def summarize_timeline(evaluation: Evaluation) -> TimelineSummary:
    """Bin the pilot's traced shots: busy communication qubits over time, and the ages of pairs."""
    pilot, comm_qubits = evaluation.pilot, evaluation.hardware.comm_qubits
    qpus, starts, stops = _list_occupations(evaluation)

    # The busy time up to t is the sum of (t - start) over earlier starts, less that over stops.
    bin_ticks = (int(stops.max()) + 1) / _TIME_BIN_COUNT
    edges = np.arange(1, _TIME_BIN_COUNT + 1) * bin_ticks
    busy_ticks = np.zeros((len(comm_qubits), _TIME_BIN_COUNT))
    for times, sign in ((starts, 1), (stops, -1)):
        indices = np.minimum(times / bin_ticks, _TIME_BIN_COUNT - 1).astype(np.int64)
        bins = (qpus[:, None] * _TIME_BIN_COUNT + indices).ravel()
        counts, sums = (
            np.bincount(bins, weights, busy_ticks.size).reshape(busy_ticks.shape).cumsum(axis=1)
            for weights in (None, times.ravel())
        )
        busy_ticks += sign * (counts * edges - sums)
    busy_slots = np.maximum(np.diff(busy_ticks, prepend=0), 0) / (bin_ticks * starts.shape[1])
    occupancies = busy_slots / np.maximum(comm_qubits, 1)[:, None]
    ages = pilot.trace[:, TRACE_CONSUME] - pilot.trace[:, TRACE_HERALD]
    age_counts, age_edges = np.histogram(ages, _AGE_BIN_COUNT, (0, max(int(ages.max()), 1)))
    return {
        "bin_s": bin_ticks * pilot.tick_s,
        "occupancy": _round_values(busy_slots.sum(axis=0) / comm_qubits.sum()),
        "peak_occupancy": _round_values(occupancies[occupancies.sum(axis=1).argmax()]),
        "pair_age_edges_s": _round_values(age_edges * pilot.tick_s),
        "pair_age_counts": age_counts.tolist(),
    }
