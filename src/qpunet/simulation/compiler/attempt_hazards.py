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
        links = hardware.link_table[hardware.link_classes[*routes.links.T]]
        times = np.full(hardware.qpu_count, np.inf)
        np.minimum.at(times, routes.links, links["attempt_time"][:, None])
        rows["max_rate"] = rows["max_burst"] / np.maximum(times / tick_s, 1)
    return rows


def bound_direct_hazards(routes: Routes, hardware: Hardware, tick_s: float) -> Array:
    """Return by link (a, b) such that a pair that is stored for t ticks has at most a + b t."""
    ends = compute_qpu_dephasing(routes, hardware, tick_s)[routes.links]
    return np.stack([ends[name].sum(axis=1, dtype=float) for name in ("max_burst", "max_rate")], 1)


def bound_route_hazards(routes: Routes, hardware: Hardware, tick_s: float) -> Array:
    """Return the same by request, if the segments of its route were stored for t ticks in total."""
    qpus, starts = compute_qpu_dephasing(routes, hardware, tick_s)[routes.qpus], routes.offsets[:-1]
    # Each QPU stores a half for one interval. A stored segment has two halves.
    bursts = np.add.reduceat(qpus["max_burst"], starts)
    return np.stack([bursts, 2 * np.maximum.reduceat(qpus["max_rate"], starts)], 1)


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
    hops = hops[~routes.is_direct[requests]]
    if not any(hops[name].any() for name in ("hazard", "max_burst", "is_serial")):
        return hops[:0]
    return np.append(np.zeros(len(routes.links), HOP_DEPHASING), hops)
