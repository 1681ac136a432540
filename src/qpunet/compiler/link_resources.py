"""The hops that each request uses, and the slots that it claims along them."""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit.products import enumerate_members
from qpunet.compiler.hardware import Hardware
from qpunet.compiler.protocols import DistributedCircuit
from qpunet.compiler.schedule import Schedule
from qpunet.engine.decoherence import compute_error_probabilities
from qpunet.engine.streams import compute_geometric_scales
from qpunet.engine.timeline_format import CLAIM, HOP, LANE_COUNT, MAX_TICKS
from qpunet.errors import RefusalError
from qpunet.jit import kernel

MIN_SUCCESS_PROBABILITY = 2e-8
"""Below this, an attempt count can exceed 31 bits."""


class Routes(NamedTuple):
    """Routes in reservation order, with one entry for each QPU on each route.

    Attributes:
        offsets: request r has the entries `offsets[r]:offsets[r + 1]`, from source to destination.
        qpus: by entry.
        requests: by entry.
        links: shape (link_count, 2): the links in use, ascending, with the lower QPU first.
        hop_links: each hop's row in `links`.
        hop_requests: each hop's request.
        hop_classes: each hop's row in the hardware's `link_table`.
    """

    offsets: Array
    qpus: Array
    requests: Array
    links: Array
    hop_links: Array
    hop_requests: Array
    hop_classes: Array

    @property
    def hop_counts(self) -> Array:
        return np.diff(self.offsets) - 1


def order_routes(distributed: DistributedCircuit, pairs: Array, hardware: Hardware) -> Routes:
    """Return the routes of the pairs with the indices `pairs`."""
    lengths = np.diff(distributed.route_offsets)[pairs]
    requests, positions = enumerate_members(lengths)
    qpus = distributed.route_qpus[distributed.route_offsets[pairs][requests] + positions]
    hop_ends = np.flatnonzero(positions)
    first, second = np.sort([qpus[hop_ends - 1], qpus[hop_ends]], axis=0)
    codes, hop_links = np.unique(first * hardware.qpu_count + second, return_inverse=True)
    return Routes(
        np.concatenate([[0], np.cumsum(lengths)]),
        qpus,
        requests,
        np.stack(np.divmod(codes, hardware.qpu_count), axis=1),
        hop_links,
        requests[hop_ends],
        hardware.link_classes[first, second],
    )


def check_links(routes: Routes, hardware: Hardware) -> None:
    """Raise RefusalError if a link in use can never deliver an acceptable pair."""
    for qpus in routes.links.tolist():
        link = hardware.link_table[hardware.link_classes[qpus[0], qpus[1]]]
        if link["success_probability"] < MIN_SUCCESS_PROBABILITY:
            raise RefusalError(
                f"link {qpus} has success_probability = {link['success_probability']:g}, below the "
                f"limit of {MIN_SUCCESS_PROBABILITY:g}"
            )
        if (hardware.slots_per_hop_end - 1) == 0 and link["fidelity"] < hardware.min_pair_fidelity:
            raise RefusalError(
                f"budget.min_pair_fidelity = {hardware.min_pair_fidelity:g}, but a fresh pair on "
                f"link {qpus} has fidelity {link['fidelity']:g}; lower the budget to that, or "
                "raise link.fidelity or link.purification_rounds"
            )


@kernel
def _find_max_age(rates: tuple[float, float], depolarization: float, min_fidelity: float) -> int:
    """Return the most ticks that a pair keeps `min_fidelity`, with a margin for float32."""
    usable_age, unusable_age = 0, MAX_TICKS + 1
    while unusable_age - usable_age > 1:
        age = (usable_age + unusable_age) // 2
        x, z = compute_error_probabilities(2.0 * age, rates[0], rates[1], depolarization)
        if 2 * x + z <= max((1 - min_fidelity) * (1 - 1e-6), 0.75 * depolarization):
            usable_age = age
        else:
            unusable_age = age
    return usable_age


def _count_parallel_attempts(routes: Routes, hardware: Hardware) -> Array:
    """Return how many pairs each hop of each request generates at once."""
    limit = hardware.link.max_parallel_attempts or 4
    has_capacity = limit >= np.where(routes.hop_counts > 1, 4, 2)
    return np.where(has_capacity & ((hardware.slots_per_hop_end - 1) > 0), 2, 1)


def build_hops(routes: Routes, hardware: Hardware, tick_s: float) -> Array:
    """Return the `HOP` rows."""
    table, link = hardware.link_table, hardware.link
    depolarizations = (1 - table["fidelity"]) * 4 / 3
    rates = (tick_s / link.memory_t1, tick_s / link.memory_t2)
    cutoff = int(min(link.cutoff / tick_s * (1 + 1e-12), MAX_TICKS))
    max_ages = np.array(
        [_find_max_age(rates, value, hardware.min_pair_fidelity) for value in depolarizations]
    )
    classes = routes.hop_classes
    is_relayed = (routes.hop_counts > 1)[routes.hop_requests]
    is_delivered = ~is_relayed & (hardware.slots_per_hop_end == 1)
    hops = np.zeros(len(classes), HOP)
    hops["link"] = routes.hop_links
    hops["cutoff"] = np.where(is_delivered, np.minimum(max_ages, cutoff)[classes], cutoff)
    hops["attempt_scale"] = compute_geometric_scales(table["success_probability"])[classes]
    # A relay that can make one attempt at a time alternates between its two hops.
    slowdown = np.where(is_relayed & (link.max_parallel_attempts == 1), 2, 1)
    hops["attempt_ticks"] = table["attempt_time"][classes] / tick_s * slowdown
    hops["depolarization"] = depolarizations[classes]
    hops["parallel_attempts"] = _count_parallel_attempts(routes, hardware)[routes.hop_requests]
    return hops


def _size_pools(
    routes: Routes, slot_counts: Array, waves: Array, is_kept: Array, hardware: Hardware
) -> Array:
    """Return each QPU's communication qubits, less those that can never be busy at once.

    A request starts no earlier than its QPU's previous wave, unless the QPU only relays it.
    """
    qpu_count = hardware.qpu_count
    sizes = np.bincount(routes.qpus, slot_counts, qpu_count).astype(np.int64)
    if len(routes.hop_links) == len(waves):
        steps, step_indices = np.unique(
            waves[routes.requests] * qpu_count + routes.qpus, return_inverse=True
        )
        peaks = np.zeros(qpu_count, np.int64)
        np.maximum.at(peaks, steps % qpu_count, np.bincount(step_indices, slot_counts).astype(int))
        kept_counts = np.bincount(routes.qpus[routes.offsets[1:] - 1][is_kept], minlength=qpu_count)
        sizes = np.minimum(sizes, 2 * peaks + kept_counts)
    return np.minimum(sizes, hardware.comm_qubits)


class Claims(NamedTuple):
    """`CLAIM` rows with each request's stop, and the address and size of each pool.

    Pool q is QPU q's communication qubits, and pool `qpu_count + q` is its attempt capacity.
    """

    claims: Array
    stops: Array
    pool_addresses: Array
    pool_sizes: Array


def build_claims(
    routes: Routes, hold_times: Array, schedule: Schedule, hardware: Hardware, first_address: int
) -> Claims:
    """Claim every slot and unit of attempt capacity that a request can need, all at once.

    Args:
        hold_times: shape (request_count, 2): ticks from consumption until the pair's slot at the
            source and at the destination is free, or -1 if a release frees it.
    """
    qpu_count, requests = hardware.qpu_count, routes.requests
    sources, destinations = routes.offsets[:-1], routes.offsets[1:] - 1
    adjacent_hop_counts = np.full(len(requests), 2)
    adjacent_hop_counts[sources] = adjacent_hop_counts[destinations] = 1
    slot_counts = adjacent_hop_counts * hardware.slots_per_hop_end
    waves = schedule.task_stages[schedule.request_tasks].astype(np.int64)
    slot_pool_sizes = _size_pools(routes, slot_counts, waves, hold_times[:, 1] < 0, hardware)
    limit = hardware.link.max_parallel_attempts or MAX_TICKS
    attempt_pool_sizes = np.where(limit < slot_pool_sizes, limit, 0)
    attempt_counts = adjacent_hop_counts * _count_parallel_attempts(routes, hardware)[requests]
    attempt_counts = np.minimum(attempt_counts, attempt_pool_sizes[routes.qpus])
    sizes = np.concatenate([slot_pool_sizes, attempt_pool_sizes])
    addresses = first_address + (np.cumsum(sizes) - sizes) * LANE_COUNT

    runs, ranks = enumerate_members(np.stack([slot_counts, attempt_counts], axis=1).ravel())
    entries, is_attempt = np.divmod(runs, 2)
    pools = routes.qpus[entries] + is_attempt * qpu_count
    entry_hold_times = np.zeros(len(requests), np.int64)
    entry_hold_times[sources], entry_hold_times[destinations] = hold_times.T
    claims = np.zeros(len(runs), CLAIM)
    claims["qpu"] = np.where(is_attempt, -1, pools)
    claims["address"], claims["size"], claims["rank"] = addresses[pools], sizes[pools], ranks
    claims["hold_time"] = np.where((ranks == 0) & (is_attempt == 0), entry_hold_times[entries], 0)
    return Claims(claims, np.searchsorted(entries, routes.offsets[1:]), addresses, sizes)
