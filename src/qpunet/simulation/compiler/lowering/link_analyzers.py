"""The analyzers of a link program, and the hops that take them."""

import numpy as np

from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.routes import Routes
from qpunet.simulation.compiler.schedule.policy import Policy
from qpunet.simulation.engine.analyzer_pools import COPY_SIZE, KEY_SIZE, compute_pool_sizes
from qpunet.simulation.kernels.simd import SHORT_LANES
from qpunet.support.arrays import Array

_LINK_POOL = np.dtype(
    [(name, "i8") for name in ("address", "size", "share", "is_exclusive")]
    + [(name, "i8") for name in ("list_address", "list_size", "block_count")]
)
_MAX_UNBLOCKED_COUNT = 64
"""In a larger pool, it is faster to keep the least key of each block than to scan all keys."""


def _allocate_pools(routes: Routes, hardware: Hardware, policy: Policy) -> tuple[Array, int]:
    """Return each link's `_LINK_POOL`, from address 0, and the address that follows the pools.

    If a switch has every link's share of analyzers, none ever changes its link. Each link then has
    a pool of its own, which is faster to search.
    """
    pools, owners = np.zeros(len(routes.links), _LINK_POOL), np.arange(len(routes.links))
    switches, demands = hardware.link_switches[tuple(routes.links.T)], np.zeros(len(pools), int)
    np.maximum.at(demands, routes.hop_links, routes.hop_attempt_counts)
    for switch in np.flatnonzero(policy.analyzer_counts):
        links, count = np.flatnonzero(switches == switch), policy.analyzer_counts[switch]
        share = policy.analyzer_share * (hardware.switch_table["reconfiguration_time"][switch] > 0)
        sizes = np.maximum(min(share, count), demands[links])
        pools["list_size"][links] = sizes * (share > 0)
        if share and sizes.sum() <= count:
            pools["share"][links] = share * (sizes > share)
            pools["list_size"][links] *= sizes > share
            pools["size"][links], pools["is_exclusive"][links] = sizes, True
        else:
            pools["size"][links], pools["share"][links], owners[links] = count, share, links[:1]
    pools["block_count"] = -(-pools["size"] // SHORT_LANES) * (pools["size"] > _MAX_UNBLOCKED_COUNT)
    sizes = compute_pool_sizes(pools["size"], pools["block_count"])
    sizes *= (pools["size"] > 0) & (owners == np.arange(len(pools)))
    addresses = np.cumsum(np.r_[0, sizes, pools["list_size"] * KEY_SIZE])
    pools["address"], pools["list_address"] = addresses[owners], addresses[len(pools) : -1]
    return pools, int(addresses[-1])


def assign_analyzers(
    hops: Array,
    routes: Routes,
    hardware: Hardware,
    policy: Policy,
    switch_ticks: Array,
    first_address: int,
) -> int:
    """Fill in the analyzers of the `HOP` rows, and return the address that follows them.

    Args:
        switch_ticks: by switch, its reconfiguration time.
    """
    repeated = np.flatnonzero(~routes.is_direct[routes.hop_requests])
    link_zeros = np.zeros(len(routes.links), int)
    positions = np.append(link_zeros, routes.hop_positions[repeated])
    hops["shared_hop"] = np.append(link_zeros, routes.hop_leaders[repeated] + 1)
    link_pools, size = _allocate_pools(routes, hardware, policy)
    pools, is_shared = link_pools[hops["link"]], hops["shared_hop"] > 0
    switches = hardware.link_switches[tuple(routes.links.T)][hops["link"]]
    hops["reconfiguration_time"] = np.append(switch_ticks, 0)[switches]
    takes_analyzer = (pools["size"] > 0) & (~is_shared | (hops["shared_hop"] == positions + 1))
    if not takes_analyzer.any():
        return first_address
    can_expire = np.isfinite(hardware.link.cutoff) or hardware.min_pair_fidelity > 0
    for name, values in {
        "analyzer_address": first_address + pools["address"],
        "analyzer_count": pools["size"],
        "analyzer_share": pools["share"] * ~is_shared,
        "copy_address": first_address + size + 2 * COPY_SIZE * positions,
        "list_address": first_address + pools["list_address"],
        "list_size": pools["list_size"] * (hops["reconfiguration_time"] > 0),
        "block_count": pools["block_count"],
        "can_recall": can_expire and policy.can_prefetch,
        "recall_time": hops["reconfiguration_time"] * (1 - pools["is_exclusive"]),
    }.items():
        hops[name] = values * takes_analyzer
    return int(hops["copy_address"].max()) + 2 * COPY_SIZE
