"""The strength of `qpu.attempt_dephasing`, and the bounds on it that `min_pair_fidelity` needs.

A hazard h is a Z error with probability (1 - exp(-h)) / 2, so hazards add. No decision may depend
on the attempts of later requests, so the fidelity of a stored pair is checked against the most
attempts that its QPUs could have made.
"""

import numpy as np

from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.routes import Routes
from qpunet.simulation.engine.fault_format import QPU_DEPHASING
from qpunet.simulation.engine.streams import compute_geometric_scales
from qpunet.simulation.engine.timeline_format import HOP_DEPHASING
from qpunet.support.arrays import Array

_MAX_HAZARD = 32.0
"""Dephases completely, to float32 precision."""
_ROUNDING_MARGIN = 1.01
"""Covers the rounding of attempt times to ticks, and of the bounds to float32."""


def _find_min_attempt_ticks(routes: Routes, hardware: Hardware, tick_s: float) -> Array:
    """Return by QPU the shortest attempt on the links of `routes`."""
    links = hardware.link_table[hardware.link_classes[*routes.links.T]]
    times = np.full(hardware.qpu_count, np.inf)
    np.minimum.at(times, routes.links, links["attempt_time"][:, None])
    return np.asarray(np.maximum(times / tick_s, 1))


def compute_qpu_dephasing(routes: Routes, hardware: Hardware, tick_s: float) -> Array:
    """Return the `QPU_DEPHASING` row of each QPU, which attempts only on the links of `routes`."""
    probabilities = hardware.qpu_table["attempt_dephasing"]
    rows = np.zeros(hardware.qpu_count, QPU_DEPHASING)
    if probabilities.any():
        scales = compute_geometric_scales(2 * probabilities)
        rows["hazard"] = (probabilities > 0) / np.maximum(scales, 1 / _MAX_HAZARD)
        limit = hardware.link.max_parallel_attempts or hardware.comm_qubits
        parallel_counts = np.minimum(hardware.comm_qubits, limit)
        rows["max_burst"] = rows["hazard"] * parallel_counts * _ROUNDING_MARGIN
        rows["max_rate"] = rows["max_burst"] / _find_min_attempt_ticks(routes, hardware, tick_s)
    return rows


def _count_other_attempts(routes: Routes, qpu_count: int) -> Array:
    """Return by entry the most pairs that the requests of other series attempt at its QPU."""
    keys = routes.series[routes.requests] * qpu_count + routes.qpus
    keys, indices = np.unique(keys, return_inverse=True)
    peaks = np.zeros(len(keys), np.int64)
    np.maximum.at(peaks, indices, routes.attempt_counts)
    return np.asarray(np.bincount(keys % qpu_count, peaks)[routes.qpus] - peaks[indices])


def _bound_stored_halves(
    routes: Routes, hardware: Hardware, tick_s: float, entries: Array, hops: Array | None = None
) -> Array:
    """Return (a, b) such that a half that is stored for t ticks has a hazard of at most a + b t.

    The half occupies a communication qubit. The others can attempt for other requests, and for one
    hop of its own.

    Args:
        entries: the entry of `routes` at which each half is stored.
        hops: the hop that each half waits for, if any.
    """
    qpus = routes.qpus[entries]
    hazards = compute_qpu_dephasing(routes, hardware, tick_s)["hazard"][qpus] * _ROUNDING_MARGIN
    limit = hardware.link.max_parallel_attempts or np.inf
    slot_counts = np.minimum(hardware.comm_qubits[qpus] - 1, limit)
    counts = _count_other_attempts(routes, hardware.qpu_count)[entries]
    min_ticks = _find_min_attempt_ticks(routes, hardware, tick_s)[qpus]
    rates = counts / min_ticks
    if hops is not None:
        ticks = hardware.link_table["attempt_time"][routes.hop_classes[hops]] / tick_s
        counts = counts + routes.hop_attempt_counts[hops]
        rates += routes.hop_attempt_counts[hops] / np.maximum(ticks, 1)
    bounds = np.minimum(counts, slot_counts), np.minimum(rates, slot_counts / min_ticks)
    return np.asarray(np.stack(bounds, 1) * hazards[:, None])


def bound_direct_hazards(routes: Routes, hardware: Hardware, tick_s: float) -> Array:
    """Return by link (a, b) such that a pair that is stored for t ticks has at most a + b t."""
    bounds = np.zeros((len(routes.links), 2))
    if hardware.qpu_table["attempt_dephasing"].any():
        sources, destinations = (
            _bound_stored_halves(routes, hardware, tick_s, routes.hop_entries + end)
            for end in range(2)
        )
        np.maximum.at(bounds, routes.hop_links, sources + destinations)
    return bounds


def _bound_hop_halves(routes: Routes, hardware: Hardware, tick_s: float) -> tuple[Array, Array]:
    """Return by hop the bounds of the halves at its start and its end, until they are swapped."""
    halves = []
    for end, step in enumerate((-1, 1)):
        entries = routes.hop_entries + end
        bounds = _bound_stored_halves(routes, hardware, tick_s, entries)
        hops = np.flatnonzero(np.isin(routes.hop_entries + step, routes.hop_entries))
        bounds[hops] = _bound_stored_halves(routes, hardware, tick_s, entries[hops], hops + step)
        halves.append(bounds)
    return halves[0], halves[1]


def bound_route_hazards(routes: Routes, hardware: Hardware, tick_s: float) -> Array:
    """Return by request (a, b), where a covers all of its QPUs and b its two ends."""
    starts, ends = _bound_hop_halves(routes, hardware, tick_s)
    bursts = np.zeros(len(routes.qpus))  # Each QPU stores a half for one interval.
    bursts[routes.hop_entries] = starts[:, 0]
    np.maximum.at(bursts, routes.hop_entries + 1, ends[:, 0])
    last_hops = np.cumsum(routes.hop_counts) - 1
    rates = starts[routes.hop_positions == 0, 1] + ends[last_hops, 1]
    return np.stack([np.bincount(routes.requests, bursts), rates], 1)


def _bound_segment_rates(routes: Routes, hardware: Hardware, tick_s: float) -> Array:
    """Return by hop the highest hazard per tick of a stored segment that starts with it."""
    starts, ends = (bounds[:, 1] for bounds in _bound_hop_halves(routes, hardware, tick_s))
    positions = routes.hop_positions
    for position in range(positions.max(), 0, -1):
        hops = np.flatnonzero(positions == position)
        ends[hops - 1] = np.maximum(ends[hops - 1], ends[hops])
    return np.asarray(starts + ends)


def build_hop_dephasing(routes: Routes, hardware: Hardware, tick_s: float) -> Array:
    """Return the `HOP_DEPHASING` rows for those of `build_hops`, or none if no time needs them."""
    qpus = compute_qpu_dephasing(routes, hardware, tick_s)[routes.qpus]
    hops, requests = np.zeros(len(routes.hop_requests), HOP_DEPHASING), routes.hop_requests
    end_hazards = qpus["hazard"][routes.hop_entries] + qpus["hazard"][routes.hop_entries + 1]
    hops["hazard"] = end_hazards * (routes.hop_rounds > 0)
    hops["is_serial"] = routes.is_exclusive[routes.hop_entries] & (routes.hop_positions > 0)
    if hardware.min_pair_fidelity and len(hops):
        hazards = bound_route_hazards(routes, hardware, tick_s)
        hops["max_burst"], hops["max_rate"] = hazards[requests].T
        rates = _bound_segment_rates(routes, hardware, tick_s)
        hops["excess_rate"] = np.maximum(rates - hazards[requests, 1], 0)
    hops = hops[~routes.is_direct[requests]]
    if not any(hops[name].any() for name in ("hazard", "max_burst", "is_serial")):
        return hops[:0]
    return np.append(np.zeros(len(routes.links), HOP_DEPHASING), hops)
