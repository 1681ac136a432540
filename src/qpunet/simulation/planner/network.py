"""The planner's integer view of the hardware."""

import math
from fractions import Fraction
from typing import NamedTuple

import numpy as np

from qpunet.simulation.compiler.hardware import (
    Hardware,
    compute_attempt_limits,
    create_route_search,
    search_routes,
)
from qpunet.simulation.planner.erasures import estimate_erasures
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

PAIR_COST = 64
"""The cost of a pair on the median link."""
UNREACHABLE_COST = 1 << 20
"""The cost of a pair that has no route, or none within `budget.min_pair_fidelity`."""


class PlanningNetwork(NamedTuple):
    """Slot limits and pair costs. Every array is int32.

    Attributes:
        data_slots: per QPU.
        spare_slots: shape (qpu_count, qpu_count): the communication slots of the first QPU that a
            pair between the two leaves free. Negative if no pair can be delivered.
        hold_limits: per QPU: how many communication slots can stay occupied without blocking any
            route.
        pair_costs: shape (qpu_count, qpu_count), symmetric, with a zero diagonal.
        previous_qpus: shape (qpu_count, qpu_count): the last QPU before the second on a shortest
            route from the first. Negative without a route.
    """

    data_slots: Array
    spare_slots: Array
    hold_limits: Array
    pair_costs: Array
    previous_qpus: Array


class QubitLimits(NamedTuple):
    """Per QPU: the fewest qubits, and the most at the start, at any later time and on average."""

    minimum: Array
    initial_maximum: Array
    maximum: Array
    mean_maximum: Array


def estimate_attempts(hardware: Hardware) -> Array:
    """Return the matrix of the attempts for one hop. Without a link, those of a default one."""
    table = hardware.link_table
    counts = np.fmin(1 / table["success_probability"], compute_attempt_limits(table))
    return np.asarray(counts[hardware.link_classes.clip(0)] * 2.0**hardware.purification_rounds)


def estimate_reconfiguration_times(hardware: Hardware) -> Array:
    """Return the matrix of the mean seconds for which a link's request waits for its switch.

    Requests of one link often follow each other, so about every second one waits, unless each link
    of the switch can keep an analyzer.
    """
    switches, table = hardware.link_switches, hardware.switch_table
    link_counts = np.bincount(switches[switches >= 0], minlength=len(table)) // 2
    times = table["reconfiguration_time"] * (link_counts > table["analyzer_count"]) / 2
    return np.asarray(np.append(times, 0)[switches])


def _estimate_slowdowns(hardware: Hardware) -> Array:
    """Return the matrix of the requests that can be ready for each analyzer of a link's switch."""
    switches, table = hardware.link_switches, hardware.switch_table
    # A QPU's communication qubits serve its links alike, and a request takes two of them.
    shares = hardware.comm_qubits / (hardware.link_classes >= 0).sum(axis=1).clip(1) / 2
    first, second = np.nonzero(switches >= 0)
    counts = np.bincount(switches[first, second], shares[first], len(table))
    return np.asarray(np.append(counts / table["analyzer_count"], 1).clip(1)[switches])


def _compare_links(hardware: Hardware, objective: str, qubit_count: int) -> Array:
    """Return what a pair between two QPUs costs, in arbitrary units.

    With equal links this is the hop count, so a sweep over their values shares its plans.
    """
    hop_counts = hardware.hop_count.astype(np.float64)
    if objective == "ebits" or not (hardware.link.override or len(hardware.switch_table)):
        return hop_counts
    times = np.where(hardware.hop_count > 0, hardware.pair_time, 0)
    times += estimate_reconfiguration_times(hardware)
    times *= _estimate_slowdowns(hardware) * hop_counts
    if objective == "duration":
        return np.asarray(times + hop_counts * (hardware.qpu.two_qubit_gate_time + 1e-9))
    # The qubits of both ends dephase while the pair holds one of their communication qubits.
    dephasing_rate = qubit_count / max(hardware.comm_qubits.sum(), 1) / hardware.qpu.t2
    protocol_faults = hop_counts * (3 * hardware.qpu.protocol_error + 1e-6)
    attempt_error = 2 * hardware.qpu.attempt_dephasing * qubit_count / hardware.qpu_count
    attempt_faults = attempt_error * estimate_attempts(hardware) * hop_counts
    pair_faults = hardware.pair_infidelity + estimate_erasures(hardware) / 4
    return np.asarray(pair_faults + times * dephasing_rate + protocol_faults + attempt_faults)


def _compute_pair_costs(hardware: Hardware, objective: str, qubit_count: int) -> Array:
    is_usable = (hardware.hop_count > 0) & (
        1 - hardware.pair_infidelity >= hardware.min_pair_fidelity - 1e-12
    )
    costs = _compare_links(hardware, objective, qubit_count)
    costs = np.maximum(costs, costs.T)
    is_link = is_usable & (hardware.hop_count == 1)
    unit = np.median(costs[is_link]) if is_link.any() else 1.0
    pair_costs = np.rint(costs * (PAIR_COST / unit)).clip(1, UNREACHABLE_COST // 2)
    pair_costs[~(is_usable & is_usable.T)] = UNREACHABLE_COST
    np.fill_diagonal(pair_costs, 0)
    return np.asarray(pair_costs, np.int32)


def _find_previous_qpus(hardware: Hardware) -> Array:
    graph, count = hardware.graph, hardware.qpu_count
    search, previous_qpus = create_route_search(graph), np.empty_like(hardware.hop_count)
    for source in range(count):
        search_routes(graph, source, -1, hardware.comm_qubits, np.zeros(count), search)
        parents = search.parents[search.best_states] % count
        previous_qpus[source] = np.where(hardware.hop_count[source] > 0, parents, -1)
    return previous_qpus


def build_network(hardware: Hardware, objective: str, qubit_count: int) -> PlanningNetwork:
    """Return the limits of `hardware`, and its pair costs under `objective`."""
    is_reachable = np.isfinite(hardware.pair_time)
    demand = hardware.hop_end_slots
    spare_slots = (hardware.comm_qubits - demand)[:, None]
    is_link = hardware.link_classes >= 0
    min_demand = np.where(is_link, hardware.purification_rounds + 1, demand[:, None]).min(axis=1)
    is_repeater = (hardware.comm_qubits >= 2 * min_demand) & (hardware.hop_count.max() > 1)
    return PlanningNetwork(
        data_slots=hardware.data_qubits.astype(np.int32),
        spare_slots=np.where(is_reachable, spare_slots, -1).astype(np.int32),
        hold_limits=(hardware.comm_qubits - demand * (1 + is_repeater)).clip(0).astype(np.int32),
        pair_costs=_compute_pair_costs(hardware, objective, qubit_count),
        previous_qpus=_find_previous_qpus(hardware),
    )


def find_connected_qpus(hardware: Hardware) -> Array:
    """Return a mask of QPUs between any two of which there is a route.

    QPUs without any route are left out first, then the one that lacks routes to most data qubits.
    """
    lacks_route = hardware.hop_count < 0
    is_kept: Array = hardware.hop_count.max(axis=1) > 0
    data_qubits = hardware.data_qubits.astype(np.int64) * is_kept
    missing_counts = lacks_route @ data_qubits
    while (missing_counts * is_kept).any():
        qpu = np.argmax(missing_counts * is_kept)
        is_kept[qpu] = False
        missing_counts -= lacks_route[:, qpu] * data_qubits[qpu]
    return is_kept


def compute_load_limits(data_slots: Array, qubit_count: int, max_imbalance: float) -> Array:
    """Return the most qubits that each QPU may start with.

    A QPU's share is in proportion to its data slots, rounded up. It may exceed that share by the
    fraction `max_imbalance`.

    Raises:
        RefusalError: the circuit has more qubits than the network has data slots.
    """
    slot_count = int(data_slots.sum(dtype=np.int64))
    if qubit_count > slot_count:
        raise RefusalError(
            f"the circuit has {qubit_count} qubits, but the {len(data_slots)} QPUs have "
            f"{slot_count} data qubits in total; raise network.qpu_count or network.data_qubits"
        )
    if math.isinf(max_imbalance) or qubit_count == 0:
        return data_slots.clip(max=qubit_count).astype(np.int32)
    factor = 1 + Fraction(str(max_imbalance))
    shares = -(-data_slots.astype(np.int64) * qubit_count // slot_count)
    limits = [min(int(int(share) * factor), qubit_count) for share in shares]
    return np.minimum(data_slots, limits).astype(np.int32)
