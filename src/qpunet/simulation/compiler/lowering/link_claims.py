"""The pools of a link program, and the slots that each request claims from them."""

import numpy as np

from qpunet.simulation.circuit.products import enumerate_members
from qpunet.simulation.compiler.routes import Routes
from qpunet.simulation.compiler.schedule.policy import Policy
from qpunet.simulation.engine.timeline_format import (
    ATTEMPT_POOL,
    CLAIM,
    COMM_POOL,
    FIRST_POOL_ADDRESS,
    LANE_COUNT,
    POOL_KIND_COUNT,
    PREFETCH_POOL,
    ROUTE_POOL,
)
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

_POOL_KINDS = np.array([*range(POOL_KIND_COUNT), ATTEMPT_POOL, ROUTE_POOL])
_EXCLUSIVE_ATTEMPTS, _EXCLUSIVE_ROUTES = POOL_KIND_COUNT, POOL_KIND_COUNT + 1
"""An exclusive QPU has two more pools of one slot, which make a readers-writer lock. Direct
requests yield the first without taking it. Repeated requests wait for the second."""
_MAX_POOL_ADDRESS = 1 << 28
"""The pools then take at least 1 GB, and leave most int32 addresses to the clocks."""
_MIN_SLIDING_SIZE, _MAX_SPARE_COUNT = 64, 1 << 18
"""Smaller pools are faster in place. The spare registers of all pools take up to 64 MiB."""


def allocate_pools(policy: Policy, routes: Routes) -> tuple[Array, int]:
    """Return a `CLAIM` row by entry of `_POOL_KINDS` and QPU, and the address after the pools.

    A pool that no request can exhaust has size 0. One that slides needs `slide_claims`.

    Raises:
        RefusalError: the pools are too large.
    """
    comm_counts, attempt_counts = policy.slot_counts
    pools = np.zeros((len(_POOL_KINDS), len(comm_counts)), CLAIM)
    sizes, depths = pools["size"], pools["depth"]
    sizes[COMM_POOL], depths[COMM_POOL] = comm_counts, policy.borrow_depth
    # Each unfinished request has at most two intervals in an attempt pool: see `serve_request`.
    interval_counts = (comm_counts + policy.borrow_depth) * (2 if policy.prefetch_depth else 1)
    sizes[ATTEMPT_POOL], depths[ATTEMPT_POOL] = attempt_counts, interval_counts - attempt_counts
    sizes[ROUTE_POOL, routes.qpus[~routes.is_direct[routes.requests]]] = 1
    is_exclusive = routes.find_exclusive_qpus(len(comm_counts)) & (comm_counts > 0)
    sizes[ROUTE_POOL] *= attempt_counts * ~is_exclusive
    sizes[_EXCLUSIVE_ROUTES] = is_exclusive
    sizes[_EXCLUSIVE_ATTEMPTS, routes.qpus[routes.is_direct[routes.requests]]] = 1
    sizes[_EXCLUSIVE_ATTEMPTS] *= is_exclusive
    depths[_EXCLUSIVE_ATTEMPTS] = comm_counts + policy.borrow_depth - 1
    # A request prefetches only on its own qubits, so their number limits the depth too.
    request_counts = np.bincount(routes.qpus, minlength=len(comm_counts))
    is_limited = policy.prefetch_depth < np.where(comm_counts, comm_counts, request_counts)
    sizes[PREFETCH_POOL] = policy.prefetch_depth * is_limited
    depths *= sizes > 0
    lengths = (sizes + 2 * depths).astype(np.int64) * LANE_COUNT
    if lengths.sum() > _MAX_POOL_ADDRESS:
        raise RefusalError(
            f"the plan's requests share {comm_counts.sum():,} communication qubits, whose times "
            f"need {lengths.sum() // LANE_COUNT:,} registers, above the limit of "
            f"{_MAX_POOL_ADDRESS // LANE_COUNT:,}; lower network.comm_qubits"
        )
    spare_counts = np.bincount(routes.qpus, routes.slot_counts, len(comm_counts)).astype(np.int64)
    spare_counts *= comm_counts >= _MIN_SLIDING_SIZE
    spare_counts *= np.cumsum(spare_counts) <= _MAX_SPARE_COUNT
    lengths[COMM_POOL] += spare_counts * LANE_COUNT
    pools["address"] = FIRST_POOL_ADDRESS + np.cumsum(lengths).reshape(lengths.shape) - lengths
    end_addresses = pools["address"] + (sizes + depths) * LANE_COUNT
    pools["padding"][COMM_POOL] = end_addresses[COMM_POOL] * (spare_counts > 0)
    sizes[COMM_POOL] += spare_counts
    return pools, FIRST_POOL_ADDRESS + int(lengths.sum())


def slide_claims(claims: Array, steps: Array) -> Array:
    """Move the `claims` of sliding pools past the ends of earlier ones. `steps` ascend."""
    rows = np.flatnonzero(claims["padding"])
    rows = rows[np.argsort(claims["address"][rows], stable=True)]
    addresses, has_end = claims["address"][rows].astype(np.int64), claims["hold_time"][rows] >= 0
    end_counts: Array = np.cumsum(has_end) - has_end
    end_counts -= end_counts[np.searchsorted(addresses, addresses)]
    keys = addresses << 32 | steps[rows]  # A request reads its pools before it adds any end.
    shifts = end_counts[np.searchsorted(keys, keys)]
    claims["address"][rows] += shifts * LANE_COUNT
    claims["size"][rows] -= shifts
    claims["padding"][rows] += end_counts * LANE_COUNT
    return claims


def _count_kept_slots(routes: Routes, is_kept: Array, steps: tuple[Array, Array]) -> Array:
    """Return by entry of `routes` the qubits that earlier steps keep on its QPU."""
    request_steps, release_steps = steps
    bases = routes.qpus.astype(np.int64) << 32  # The keys of lower QPUs cancel.
    keys = bases + request_steps[routes.requests]
    release_keys = (bases + release_steps[routes.requests])[is_kept]
    counts = np.searchsorted(np.sort(keys[is_kept]), keys)
    return np.asarray(counts - np.searchsorted(np.sort(release_keys), keys))


def build_claims(
    routes: Routes, pools: Array, hold_times: Array, notice: int, steps: tuple[Array, Array]
) -> tuple[Array, Array, Array]:
    """Claim every slot that a request can need, all at once.

    Args:
        pools: from `allocate_pools`.
        hold_times: by entry of `routes`, the ticks from consumption until its first communication
            qubit is free, or -1 if it is kept.
        steps: by request, its step and that of its release, if it has one.

    Returns:
        The `CLAIM` rows in order, the request of each, and the requests' `claim_stops`.
    """
    counts = np.ones((len(pools), len(routes.qpus)), np.int64)
    counts[COMM_POOL], counts[[ATTEMPT_POOL, ROUTE_POOL]] = (
        routes.slot_counts,
        routes.attempt_counts,
    )
    runs, ranks = enumerate_members(
        (counts * ((pools["size"] > 0).take(routes.qpus, axis=1))).ravel()
    )
    kinds, entries = np.divmod(runs, len(routes.qpus) or 1)
    claims, is_comm = pools.take(kinds * pools.shape[1] + routes.qpus[entries]), kinds == COMM_POOL
    holds = np.where(ranks == 0, hold_times[entries], 0)
    claims["hold_time"] = np.where(holds < 0, -1, np.maximum(holds, notice)) * is_comm
    claims["rank"] = ranks + _count_kept_slots(routes, hold_times < 0, steps)[entries] * is_comm
    is_held_long = is_comm & (claims["hold_time"] != notice)
    claims["borrow_rank"] = claims["rank"] + claims["depth"] * is_held_long
    is_reader = (kinds == _EXCLUSIVE_ATTEMPTS) & ~routes.is_exclusive[entries]
    claims["hold_time"][is_reader] = -1
    keys = routes.requests[entries] * POOL_KIND_COUNT + _POOL_KINDS[kinds]
    order, shape = np.argsort(keys, kind="stable"), (len(routes.is_direct), POOL_KIND_COUNT)
    stops = np.bincount(keys, minlength=np.prod(shape)).reshape(shape).cumsum(axis=1)
    return claims.take(order), routes.requests[entries[order]], stops
