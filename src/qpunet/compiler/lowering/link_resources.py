"""The hops that each request uses, and the slots that it claims along them."""

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit.products import enumerate_members
from qpunet.compiler.hardware import Hardware
from qpunet.compiler.routes import Routes
from qpunet.engine.streams import compute_decay, compute_geometric_scales
from qpunet.engine.timeline_format import CLAIM, FIRST_POOL_ADDRESS, HOP, LANE_COUNT, MAX_TICKS
from qpunet.kernels.jit import kernel


@kernel
def _find_max_age(rates: tuple[float, float], eigenvalues: Array, min_fidelity: float) -> int:
    """Return the most ticks that a pair keeps `min_fidelity`, with a margin for float32."""
    x, z, y = eigenvalues[0], eigenvalues[1], eigenvalues[2]
    max_loss = max((1 - min_fidelity) * (1 - 1e-6) - 1e-7 - (3 - x - z - y) / 4, 0.0)
    usable_age, unusable_age = 0, MAX_TICKS + 1
    while unusable_age - usable_age > 1:
        age = (usable_age + unusable_age) // 2
        loss = compute_decay(2.0 * age * rates[1]) * max(x + y, 0.0)
        if (loss + compute_decay(2.0 * age * rates[0]) * max(z, 0.0)) / 4 <= max_loss:
            usable_age = age
        else:
            unusable_age = age
    return usable_age


def build_hops(routes: Routes, hardware: Hardware, tick_s: float) -> tuple[Array, Array]:
    """Return the `HOP` rows, and the first row of each request."""
    table, link, link_count = hardware.link_table, hardware.link, len(routes.links)
    errors = table["pair_errors"]
    eigenvalues = 1 - 2 * (errors.sum(axis=1, keepdims=True) - errors)
    rates = (tick_s / link.memory_t1, tick_s / link.memory_t2)
    cutoff = int(min(link.cutoff / tick_s * (1 + 1e-12), MAX_TICKS))
    max_ages = np.array(
        [_find_max_age(rates, row, hardware.min_pair_fidelity) for row in eigenvalues]
    )
    repeated = np.flatnonzero(~routes.is_direct[routes.hop_requests])
    classes = np.append(hardware.link_classes[tuple(routes.links.T)], routes.hop_classes[repeated])
    hops = np.zeros(len(classes), HOP)
    hops["link"] = np.append(np.arange(link_count), routes.hop_links[repeated])
    hops["cutoff"] = cutoff
    hops["cutoff"][:link_count] = np.minimum(max_ages, cutoff)[classes[:link_count]]
    hops["attempt_scale"] = compute_geometric_scales(table["success_probability"])[classes]
    hops["attempt_ticks"] = table["attempt_time"][classes] / tick_s
    hops["eigenvalues"] = eigenvalues[classes]
    route_hops = hops[link_count:]
    if link.max_parallel_attempts == 1:  # A repeater then alternates between its two hops.
        route_hops["attempt_ticks"][routes.hop_counts[routes.hop_requests[repeated]] > 1] *= 2
    ends = routes.qpus[np.add.outer(routes.hop_entries[repeated], [0, 1])]
    route_hops["protocol_errors"] = hardware.qpu_table["protocol_error"][ends]
    route_hops["purification_rounds"] = routes.hop_rounds[repeated]
    route_hops["parallel_attempts"] = routes.hop_attempt_counts[repeated]
    hops["attempt_time"] = np.rint(hops["attempt_ticks"])
    row_counts = np.where(routes.is_direct, 0, routes.hop_counts)
    first_links = routes.hop_links[routes.offsets[:-1] - np.arange(len(row_counts))]
    route_starts = link_count + np.cumsum(row_counts) - row_counts
    return hops, np.where(routes.is_direct, first_links, route_starts)


def allocate_pools(sizes: Array, borrow_depth: int) -> tuple[Array, int]:
    """Return a `CLAIM` row for each pool of `sizes`, and the address that follows the pools."""
    pools = np.zeros(sizes.shape, CLAIM)
    pools["size"], pools["depth"] = sizes, np.where(sizes > 0, borrow_depth, 0)
    lengths = (sizes + 2 * pools["depth"]) * LANE_COUNT
    pools["address"] = FIRST_POOL_ADDRESS + np.cumsum(lengths).reshape(sizes.shape) - lengths
    return pools, FIRST_POOL_ADDRESS + int(lengths.sum())


def build_claims(
    routes: Routes, pools: Array, hold_times: Array, protocol_time: int
) -> tuple[Array, Array]:
    """Claim every slot and unit of attempt capacity that a request can need, all at once.

    Args:
        pools: the rows of `allocate_pools`, shape (2, qpu_count). One of size 0 needs no claims.
        hold_times: by entry of `routes`, the `hold_time` of its first communication qubit.

    Returns:
        The `CLAIM` rows, and the request of each.
    """
    counts = np.stack([routes.slot_counts, routes.attempt_counts])
    runs, ranks = enumerate_members((counts * (pools["size"][:, routes.qpus] > 0)).T.ravel())
    entries, is_attempt = np.divmod(runs, 2)
    claims = pools[is_attempt, routes.qpus[entries]]
    claims["rank"] = ranks
    claims["hold_time"] = np.where(ranks + is_attempt == 0, hold_times[entries], protocol_time)
    return claims, routes.requests[entries]
