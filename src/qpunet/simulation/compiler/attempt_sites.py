"""Where `qpu.attempt_dephasing` acts: in each wait of a qubit, and on each pair that is stored.

The waits are those of `waiting_sites`. One of constant length counts too, because the attempts
within it differ between shots. Each has its own Z channel, which link nodes sample.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.compiler.attempt_hazards import compute_qpu_dephasing
from qpunet.simulation.compiler.lowering.link_timeline import TimingProblem, to_ticks
from qpunet.simulation.compiler.protocols import DistributedCircuit
from qpunet.simulation.compiler.schedule.durations import PICOSECONDS
from qpunet.simulation.compiler.waiting_sites import SITE, list_waits
from qpunet.simulation.engine.fault_format import (
    ATTEMPT_SEGMENT,
    ATTEMPT_SITE,
    STORED_PAIR,
    AttemptFaults,
)
from qpunet.simulation.engine.timeline_format import LANE_COUNT, SEGMENT_STEPS, Timeline
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError


class AttemptSites(NamedTuple):
    """The sites of the waits, followed by those of the stored pairs.

    Attributes:
        sites: `SITE` rows, without groups.
        starts, stops: the `TIME` rows of each wait.
        qpus: by wait.
        segment_rows: by wait, its `ATTEMPT_SEGMENT` row. They ascend.
        requests: by stored pair.
    """

    sites: Array
    starts: Array
    stops: Array
    qpus: Array
    segment_rows: Array
    requests: Array


def find_attempt_sites(
    distributed: DistributedCircuit, problem: TimingProblem
) -> AttemptSites | None:
    """Return the sites of a circuit from `write_protocols`, or None if no attempt dephases.

    Raises:
        RefusalError: attempts that dephase take no time.
    """
    hardware, routes, operations = problem.hardware, problem.routes, distributed.circuit.operations
    is_dephased = np.zeros(hardware.qpu_count, np.bool_)
    is_dephased[routes.qpus] = hardware.qpu_table["attempt_dephasing"][routes.qpus] > 0
    if not is_dephased.any():
        return None
    attempt_times = hardware.link_table["attempt_time"][hardware.link_classes[*routes.links.T]]
    for qpus in routes.links[attempt_times * PICOSECONDS < 1]:
        raise RefusalError(
            f"link {qpus.tolist()} has attempt_time = 0, but qpu.attempt_dephasing acts at the end "
            "of each attempt; set a positive link.attempt_time"
        )
    sites, starts, stops = list_waits(
        distributed, problem.graph, problem.schedule, hardware, is_dephased[distributed.qubit_qpus]
    )
    segment_rows = 2 * ((stops["clock"] - 1).clip(0) // SEGMENT_STEPS) + (
        starts["clock"] != stops["clock"]
    )
    order = np.lexsort((stops["clock"], segment_rows))
    has_dephased_qpu = np.bincount(routes.requests, is_dephased[routes.qpus]) > 0
    requests = np.flatnonzero((problem.is_prefetched | ~routes.is_direct) & has_dephased_qpu)
    positions = np.flatnonzero(operations["kind"] == model.PAIR)[problem.request_pairs[requests]]
    pair_sites = np.zeros(len(requests), SITE)
    pair_sites["operation"], pair_sites["qubit"] = positions + 1, operations["b"][positions]
    qpus = distributed.qubit_qpus[sites["qubit"][order]]
    sites = np.append(sites[order], pair_sites)
    return AttemptSites(sites, starts[order], stops[order], qpus, segment_rows[order], requests)


def lower_attempt_sites(
    sites: AttemptSites, problem: TimingProblem, timeline: Timeline, tick: int
) -> AttemptFaults:
    """Return the engine's rows, without site numbers, for a timeline that keeps every clock."""
    routes, zero_address = problem.routes, timeline.parameters[0]["zero_address"]
    waits, requests = np.zeros(len(sites.qpus), ATTEMPT_SITE), sites.requests
    for end, times in (("start", sites.starts), ("stop", sites.stops)):
        waits[f"{end}_address"] = zero_address + times["clock"] * LANE_COUNT
        waits[f"{end}_offset"] = to_ticks(times["offset"], tick)
    waits["qpu"] = sites.qpus
    pairs, rows = np.zeros(len(requests), STORED_PAIR), timeline.requests[requests]
    pairs["request"], pairs["route_start"] = requests, routes.offsets[requests]
    pairs["hop_start"], pairs["hop_count"] = rows["hop_start"], routes.hop_counts[requests]
    pairs["is_direct"] = routes.is_direct[requests]
    rates = compute_qpu_dephasing(routes, problem.hardware, tick / PICOSECONDS)
    return AttemptFaults(
        waits, pairs, routes.qpus.astype(np.int32), rates, np.zeros(0, ATTEMPT_SEGMENT)
    )
