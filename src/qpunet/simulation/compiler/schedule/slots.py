"""Which QPUs and switches can run short of slots or analyzers, and so need an order."""

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.protocols import DistributedCircuit
from qpunet.simulation.compiler.routes import Routes
from qpunet.simulation.compiler.schedule.clocks import find_last_requests
from qpunet.simulation.compiler.schedule.durations import (
    PICOSECONDS,
    get_operation_times,
    get_protocol_time,
)
from qpunet.simulation.compiler.schedule.policy import MAX_POLICY_TIME_S, create_timers
from qpunet.simulation.compiler.schedule.tasks import TaskGraph
from qpunet.support.arrays import Array


def list_hold_times(requests: Array, routes: Routes) -> Array:
    """Return by entry of `routes` the picoseconds from consumption until its qubit is free, or -1.

    `requests` has the `REQUEST` row of each route. A kept qubit has -1.
    """
    times = np.zeros(len(routes.qpus), np.int64)
    times[routes.offsets[:-1]], times[routes.offsets[1:] - 1] = requests["hold_times"].T
    times[routes.offsets[1:][requests["release_task"] >= 0] - 1] = -1
    return times


def can_borrow(graph: TaskGraph, routes: Routes, slot_counts: Array) -> bool:
    """Return False if each request in a pool waits for the previous one, and so overtakes none.

    `routes` is in the order of pairs.
    """
    pairs, rows = np.arange(len(graph.requests)), graph.dependencies
    last_pairs = find_last_requests(graph, pairs, create_timers(len(graph.tasks)))
    rows = rows.compress(np.repeat(graph.tasks["pair"] >= 0, np.diff(graph.dependency_offsets)))
    awaited_pairs = np.full(len(pairs), -1)
    np.maximum.at(awaited_pairs, graph.tasks["pair"][rows["after"]], last_pairs[rows["before"]])
    entries = np.flatnonzero(slot_counts[:, routes.qpus].any(axis=0))
    entries = entries[np.argsort(routes.qpus[entries], stable=True)]
    requests, has_same_qpu = routes.requests[entries], np.diff(routes.qpus[entries]) == 0
    return bool((has_same_qpu & (awaited_pairs[requests[1:]] != requests[:-1])).any())


def choose_notice(graph: TaskGraph, hardware: Hardware) -> int:
    """Return the picoseconds in which a borrower runs a remote gate and a short preparation."""
    protocol_time, hold_times = get_protocol_time(hardware), graph.requests["hold_times"]
    return int(hold_times[hold_times <= 2 * protocol_time].max(initial=0))


def list_request_sources(distributed: DistributedCircuit) -> Array:
    """Return by pair the data qubit that is its source, or else a label of its own."""
    operations = distributed.circuit.operations
    sources = operations["a"][np.flatnonzero(operations["kind"] == model.PAIR) + 1].astype(np.int64)
    # A communication qubit's index stands for any of them.
    unique_sources = distributed.circuit.qubit_count + np.arange(len(sources))
    return np.where(distributed.is_comm_qubit[sources], unique_sources, sources)


def _bound_demands(
    distributed: DistributedCircuit,
    graph: TaskGraph,
    routes: Routes,
    hardware: Hardware,
    notice: int,
) -> Array:
    """Return the most slots that ready requests can need at once, in the shape of `slot_counts`.

    A data qubit is the source of one unconsumed request at a time, and the next one is ready a gate
    or `notice` after that consumption. A longer hold overlaps several of them.
    """
    qpu_count = hardware.qpu_count
    keys = list_request_sources(distributed)[routes.requests] * qpu_count + routes.qpus
    keys, key_indices = np.unique(keys, return_inverse=True)
    gap = max(get_operation_times(hardware)[model.TWO_QUBIT_GATE_TIME], notice)
    min_pair_time = min(hardware.link_table[name].min() for name in ("attempt_time", "deadline"))
    # A shorter period only raises the bound, and picoseconds must fit 63 bits.
    period = gap + int(min(min_pair_time, MAX_POLICY_TIME_S) * PICOSECONDS)
    overlaps = -((gap - list_hold_times(graph.requests, routes)) // max(period, 1))
    overlaps = 1 + overlaps.clip(0, len(routes.qpus))
    demands = np.zeros((2, qpu_count), np.int64)
    for row, counts in enumerate((routes.slot_counts, routes.attempt_counts)):
        peaks, peak_overlaps = np.zeros((2, len(keys)), np.int64)
        np.maximum.at(peaks, key_indices, counts)
        np.maximum.at(peak_overlaps, key_indices, 1 if row else overlaps)
        demands[row] = np.bincount(keys % qpu_count, peaks * peak_overlaps, qpu_count)
    return demands


def size_pools(
    distributed: DistributedCircuit,
    graph: TaskGraph,
    routes: Routes,
    hardware: Hardware,
    notice: int,
    *,
    prefetch: bool,
) -> Array:
    """Return the `slot_counts` of a `Policy`, for `routes` in the order of pairs."""
    qpu_count, requests = hardware.qpu_count, graph.requests
    demands = _bound_demands(distributed, graph, routes, hardware, notice)
    demands[0] += np.bincount(requests["qpus"][requests["release_task"] >= 0, 1], None, qpu_count)
    totals = [
        np.bincount(routes.qpus, counts, qpu_count)
        for counts in (routes.slot_counts, routes.attempt_counts)
    ]
    comm_counts = np.minimum(hardware.comm_qubits, totals[0])  # Any others would stay idle.
    demands = np.array(totals) if prefetch else np.minimum(demands, totals)
    attempt_limit = hardware.link.max_parallel_attempts or np.inf
    lacks_attempts = (demands[1] > attempt_limit) & (attempt_limit < comm_counts)
    # The engine bounds the history of an attempt pool by the communication qubits.
    lacks_qubits = (demands[0] > hardware.comm_qubits) | (demands[1] > attempt_limit)
    lacks_qubits |= routes.find_exclusive_qpus(qpu_count)
    sizes = [comm_counts * lacks_qubits, np.where(lacks_attempts, attempt_limit, 0)]
    return np.array(sizes).astype(np.int64)


def count_analyzers(routes: Routes, hardware: Hardware) -> Array:
    """Return the `analyzer_counts` of a `Policy`.

    Each analyzer in use has a communication qubit at two of its switch's QPUs.
    """
    table, link_switches = hardware.switch_table, hardware.link_switches[tuple(routes.links.T)]
    totals = np.bincount(routes.hop_switches + 1, routes.hop_attempt_counts, len(table) + 1)[1:]
    capacities = np.minimum(hardware.comm_qubits, hardware.link.max_parallel_attempts or np.inf)
    counts: Array = np.minimum(table["analyzer_count"], totals).astype(np.int64)
    for switch in np.flatnonzero((table["reconfiguration_time"] == 0) & (counts > 0)):
        qpus, is_member = (
            np.unique(routes.links[link_switches == switch]),
            routes.hop_switches == switch,
        )
        is_ample = counts[switch] >= min(capacities[qpus].sum() // 2, totals[switch])
        counts[switch] *= not is_ample or (routes.hop_leaders[is_member] >= 0).any()
    return counts
