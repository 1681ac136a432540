"""The hops that each request uses, and the errors of their pairs."""

import math
from fractions import Fraction

import numpy as np

from qpunet.simulation.compiler.attempt_hazards import bound_direct_hazards, bound_route_hazards
from qpunet.simulation.compiler.hardware import Hardware, compute_attempt_limits
from qpunet.simulation.compiler.routes import Routes
from qpunet.simulation.compiler.schedule.durations import PICOSECONDS, get_protocol_time
from qpunet.simulation.engine.fault_format import NO_SITE, PACKED_SITE, PAIR
from qpunet.simulation.engine.pair_states import age_pair, combine_errors, purify_pairs
from qpunet.simulation.engine.streams import compute_decay, compute_geometric_scales
from qpunet.simulation.engine.timeline_format import HOP
from qpunet.simulation.kernels.jit import kernel
from qpunet.support.arrays import Array, Row

_MAX_DENOMINATOR = 4096
_FLOAT32_MARGIN = 1e-6
"""Exceeds the relative rounding error of a pair's infidelity."""
_MAX_PICOSECONDS = 1 << 61
"""Exceeds every preparation, and twice this fits 63 bits."""
_ROUTE_AGE_DIVISOR = 8
"""A preparation gets this part of the age that `min_pair_fidelity` leaves a fresh swapped or
purified pair. The route's segments need the rest."""


@kernel
def find_max_age(
    rates: tuple[float, float], errors: Array, min_fidelity: float, cutoff: int
) -> int:
    """Return the most ticks that a pair keeps `min_fidelity`, with a margin for float32."""
    x, z, y = errors[0], errors[1], errors[2]
    max_loss = max((1 - min_fidelity) * (1 - _FLOAT32_MARGIN) - (x + z + y), 0.0)
    dephasing_weight, relaxation_weight = (
        max((1 - x - y) / 2 - z, 0.0),
        max(0.25 - (x + y) / 2, 0.0),
    )
    usable_age, unusable_age = 0, cutoff + 1
    while unusable_age - usable_age > 1:
        age = (usable_age + unusable_age) // 2
        loss = compute_decay(2.0 * age * rates[1]) * dephasing_weight
        if loss + compute_decay(2.0 * age * rates[0]) * relaxation_weight <= max_loss:
            usable_age = age
        else:
            unusable_age = age
    return usable_age


@kernel
def compute_fresh_infidelity(hops: Array, errors: Array) -> float:
    """Return a route's infidelity without ageing. `errors` are those of its `PAIR`."""
    zero = (0.0, 0.0, 0.0)
    total = combine_errors(zero, errors)
    for hop in hops:
        pair = combine_errors(zero, hop.errors)
        for _ in range(hop.purification_rounds):
            _, pair = purify_pairs(pair, pair, hop)
        total = combine_errors(total, pair)
    return float(sum(total))


@kernel
def choose_max_infidelity(hops: Array, requests: Array, min_fidelity: float) -> float:
    """Return `1 - min_fidelity`, with a margin if a fresh pair of `requests` has exactly that."""
    limit = 1 - min_fidelity
    for request in requests:
        route = hops[request.hop_start : request.hop_stop]
        infidelity = compute_fresh_infidelity(route, route[0].route_errors)
        if abs(infidelity - limit) < _FLOAT32_MARGIN * limit:
            return limit * (1 + 2 * _FLOAT32_MARGIN)
    return limit


@kernel
def _combine_hops(requests: Array, hop_errors: Array, swap_errors: Array, errors: Array) -> None:
    """Add to each request's `errors` those of its hops, and of the swap at the start of each."""
    for hop, request in enumerate(requests):
        # A swap has `protocol_error` on its CX and on each of its two results.
        error, row = swap_errors[hop], errors[request]
        swap = combine_errors((error * 4 / 15, error * 4 / 15, error * 4 / 15), (error, 0.0, 0.0))
        swap = combine_errors(swap, (0.0, error, 0.0))
        row[0], row[1], row[2] = combine_errors(row, combine_errors(swap, hop_errors[hop]))


def build_pairs(routes: Routes, hardware: Hardware) -> Array:
    """Return the `PAIR` rows. The repeated requests have the sites 0, 1, 2 and so on."""
    hop_errors = hardware.link_table["pair_errors"][routes.hop_classes]
    hop_errors[routes.hop_rounds > 0] = 0
    swap_errors = hardware.qpu_table["protocol_error"][routes.qpus[routes.hop_entries]]
    swap_errors[routes.hop_entries == routes.offsets[routes.hop_requests]] = 0
    pairs, errors = np.zeros(len(routes.is_direct), PAIR), np.zeros((len(routes.is_direct), 3))
    _combine_hops(routes.hop_requests, hop_errors, swap_errors, errors)
    pairs["errors"] = errors
    pairs["site_kind"] = np.where(routes.is_direct, NO_SITE, PACKED_SITE)
    pairs["site"][~routes.is_direct] = np.arange(np.count_nonzero(~routes.is_direct))
    return pairs


def _find_denominator(ratio: float) -> int:
    """Return the denominator of `ratio`, or 0 if it is no simple fraction."""
    fraction = Fraction(ratio).limit_denominator(_MAX_DENOMINATOR)
    return fraction.denominator if math.isclose(fraction, ratio) else 0


def _align_cutoffs(hops: Array, requests: Array, ratios: Array, cutoff_ticks: float) -> None:
    """Round down the common unit of each route's durations and cutoff, so that ties are exact.

    `ratios` has each hop's attempt time and purification time, divided by the cutoff.
    """
    values, value_rows = np.unique(ratios, return_inverse=True)
    denominators = np.array([_find_denominator(value) for value in values])
    denominators = denominators[value_rows].reshape(ratios.shape)
    _, starts, routes = np.unique(requests, return_index=True, return_inverse=True)
    cutoff = hops["cutoff"][0]
    # A hop, or a route's attempts, may have a common unit even if the other durations lack it.
    hop_counts = np.lcm.accumulate(denominators, axis=1)
    for counts in (*hop_counts.T, *np.lcm.reduceat(hop_counts, starts)[routes].T):
        units = cutoff // counts.clip(1)
        is_aligned = units * counts.astype(float) >= 0.998 * cutoff_ticks
        hops["cutoff"][is_aligned] = counts[is_aligned] * units[is_aligned]
        multiples = np.round(ratios * counts[:, None], 6)
        attempt_times, purification_times = np.rint(multiples * units[:, None])[is_aligned].T
        hops["attempt_ticks"][is_aligned] = hops["attempt_time"][is_aligned] = attempt_times
        hops["purification_time"][is_aligned] = purification_times


@kernel
def _add_dephasing(errors: Array, hazard: float) -> tuple[float, float, float]:
    return combine_errors(errors, (0.0, compute_decay(hazard) / 2, 0.0))


def _find_max_ages(
    errors: Array, hazards: Array, hardware: Hardware, tick_s: float, cutoff: int
) -> Array:
    """Return the ticks, up to `cutoff`, that pairs with `errors` and bounds on `hazards` last."""
    link, min_fidelity = hardware.link, hardware.min_pair_fidelity
    if not min_fidelity:
        return np.full(len(errors), cutoff)
    rows, indices = np.unique(np.hstack([errors, hazards]), axis=0, return_inverse=True)
    ages = np.empty(len(rows), np.int64)
    for index, row in enumerate(rows):
        fresh, (burst, rate) = row[:3], row[3:].tolist()
        fresh = np.array(_add_dephasing(fresh, burst)) if burst else fresh
        rates = (tick_s / link.memory_t1, tick_s / link.memory_t2 + rate / 2)
        ages[index] = find_max_age(rates, fresh, min_fidelity, cutoff)
    return ages[indices]


def list_max_ages(routes: Routes, hardware: Hardware, tick_s: float, cutoff: int) -> Array:
    """Return by row of `routes.links` the ticks, up to `cutoff`, that a direct pair may age."""
    errors = hardware.link_table["pair_errors"][hardware.link_classes[*routes.links.T]]
    hazards = bound_direct_hazards(routes, hardware, tick_s)
    return _find_max_ages(errors, hazards, hardware, tick_s, cutoff)


def find_unstorable_pairs(routes: Routes, hardware: Hardware) -> Array:
    """Return by request whether a failure at an end could break `min_pair_fidelity` in any wait."""
    ends = routes.qpus[[routes.offsets[:-1], routes.offsets[1:] - 1]]
    can_fail = hardware.qpu_table["failure_rate"][ends].any(axis=0)
    return np.asarray(can_fail & (hardware.min_pair_fidelity > 0))


def find_max_preparation_time(routes: Routes, hardware: Hardware) -> int:
    """Return the picoseconds for which every fresh pair of `routes` can wait for a preparation."""
    if find_unstorable_pairs(routes, hardware).any():
        return 0
    tick_s, is_repeated = 1 / PICOSECONDS, ~routes.is_direct
    cutoff_s = hardware.link.cutoff if len(routes.links) else math.inf
    cutoff = int(min(cutoff_s * PICOSECONDS, _MAX_PICOSECONDS))
    direct_links = routes.hop_links[routes.is_direct[routes.hop_requests]]
    limit = list_max_ages(routes, hardware, tick_s, cutoff)[direct_links].min(initial=cutoff)
    if hardware.min_pair_fidelity and is_repeated.any():
        errors = build_pairs(routes, hardware)["errors"].astype(float)
        purified = hardware.estimate_hop_errors(routes.hop_classes, routes.hop_rounds)
        np.add.at(errors, routes.hop_requests, purified * (routes.hop_rounds[:, None] > 0))
        hazards = bound_route_hazards(routes, hardware, tick_s)[is_repeated]
        ages = _find_max_ages(errors[is_repeated], hazards, hardware, tick_s, _MAX_PICOSECONDS)
        limit = min(limit, ages.min() // _ROUTE_AGE_DIVISOR)
    return int(limit)


@kernel
def add_preparation_errors(errors: Array, ticks: Array, decay: Row) -> Array:
    """Age each pair's `errors` by its `ticks`, and return the increases of their sums."""
    losses = np.zeros(len(ticks))
    for index, row in enumerate(errors):
        if ticks[index]:
            fresh = (np.float64(row[0]), np.float64(row[1]), np.float64(row[2]))
            aged = age_pair(fresh, np.float32(ticks[index]), decay)
            row[0], row[1], row[2] = aged
            losses[index] = sum(aged) - sum(fresh)
    return losses


def _set_deadlines(
    hops: Array, links: Array, requests: Array, tick_s: float, max_ticks: int
) -> None:
    """Set the deadlines of `HOP` rows, given each one's `LINK_CLASS` row and route, or -1."""
    is_direct, links = requests < 0, links.copy()
    deadlines = np.full(requests.max(initial=0) + 1, np.inf)
    np.minimum.at(deadlines, requests[~is_direct], links["deadline"][~is_direct])
    links["deadline"][~is_direct] = deadlines[requests[~is_direct]]
    limits = compute_attempt_limits(links)
    # A route's deadline follows the rounding of its attempts, so that the last one ends in time.
    whole_counts = np.where(limits == np.floor(limits), limits, 0).clip(max=max_ticks)
    ticks = np.maximum(np.rint(links["deadline"] / tick_s), whole_counts * hops["attempt_time"])
    deadlines[:] = 1
    np.maximum.at(deadlines, requests[~is_direct], ticks[~is_direct])
    ticks[~is_direct] = deadlines[requests[~is_direct]]
    hops["deadline"] = np.where(np.isfinite(ticks), ticks.clip(1, max_ticks - 1), 0)
    hops["attempt_limit"] = np.where(is_direct & (limits < 1 << 31), limits, 0)
    hops["cut_attempt"] = hops["attempt_limit"] % 1


def build_hops(
    routes: Routes,
    hardware: Hardware,
    tick_s: float,
    max_ticks: int,
    protocol_ticks: int,
    *,
    prefetch: bool,
) -> tuple[Array, Array]:
    """Return the `HOP` rows without `route_errors`, and the first row of each request."""
    table, link, link_count = hardware.link_table, hardware.link, len(routes.links)
    cutoff = int(min(link.cutoff / tick_s * (1 + 1e-14), max_ticks))
    repeated = np.flatnonzero(~routes.is_direct[routes.hop_requests])
    classes = np.append(hardware.link_classes[tuple(routes.links.T)], routes.hop_classes[repeated])
    hops = np.zeros(len(classes), HOP)
    hops["link"] = np.append(np.arange(link_count), routes.hop_links[repeated])
    hops["cutoff"] = cutoff
    # Without `prefetch`, a direct pair is consumed when it is heralded.
    hops["cutoff"][:link_count] = list_max_ages(routes, hardware, tick_s, cutoff) * prefetch
    hops["attempt_scale"] = compute_geometric_scales(table["success_probability"])[classes]
    hops["attempt_ticks"] = table["attempt_time"][classes] / tick_s
    hops["attempt_time"] = np.rint(hops["attempt_ticks"])
    attempt_ticks = table["attempt_time"][classes[:link_count]] / tick_s
    is_exact = np.allclose(hops["attempt_time"][:link_count], attempt_ticks, 1e-14)
    if prefetch and cutoff < max_ticks and not is_exact:
        # An age is a difference of times, each rounded to float32 and then to ticks.
        hops["purification_time"][:link_count] = 2 + (hops["cutoff"][:link_count] >> 21)
    route_hops, is_purified = hops[link_count:], routes.hop_rounds[repeated, None] > 0
    route_hops["purification_time"] = protocol_ticks * is_purified[:, 0]
    if len(repeated) and 0 < cutoff < max_ticks:
        purification_times = get_protocol_time(hardware) / PICOSECONDS * is_purified
        ratios = (
            np.c_[table["attempt_time"][classes[link_count:]], purification_times] / link.cutoff
        )
        _align_cutoffs(route_hops, routes.hop_requests[repeated], ratios, link.cutoff / tick_s)
    ends = routes.qpus[np.add.outer(routes.hop_entries[repeated], [0, 1])]
    route_hops["errors"] = np.where(is_purified, table["pair_errors"][classes[link_count:]], 0)
    route_hops["protocol_errors"] = hardware.qpu_table["protocol_error"][ends] * is_purified
    route_hops["purification_rounds"] = routes.hop_rounds[repeated]
    route_hops["parallel_attempts"] = routes.hop_attempt_counts[repeated]
    requests = np.append(np.full(link_count, -1), routes.hop_requests[repeated])
    _set_deadlines(hops, table[classes], requests, tick_s, max_ticks)
    row_counts = np.where(routes.is_direct, 0, routes.hop_counts)
    first_links = routes.hop_links[routes.offsets[:-1] - np.arange(len(row_counts))]
    route_starts = link_count + np.cumsum(row_counts) - row_counts
    return hops, np.where(routes.is_direct, first_links, route_starts)
