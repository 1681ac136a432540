"""Lowers the sites of `compiler.erasure_sites` to the arrays of `engine.erasures`."""

import numpy as np

from qpunet.simulation.compiler.evaluation import Evaluation
from qpunet.simulation.engine.erasures import (
    BUCKET_COUNT,
    ERASED_PAIR,
    FAILURE_BLOCK,
    FAILURE_SITE,
    Erasures,
)
from qpunet.simulation.engine.timeline_format import LANE_COUNT, SEGMENT_STEPS, count_segments
from qpunet.simulation.kernels.sorting import sort_by_key
from qpunet.support.arrays import Array


def list_failure_sites(evaluation: Evaluation, numbers: Array) -> Array:
    """Return the `FAILURE_SITE` rows in operation order, on the registers of the pilot.

    Args:
        numbers: the link program's site for each of `evaluation.erasures.sites`.
    """
    is_wait = evaluation.erasures.sites["request"] < 0
    waits = evaluation.erasures.sites[is_wait]
    sites = np.zeros(len(waits), FAILURE_SITE)
    zero_address = evaluation.pilot.timeline.parameters[0]["zero_address"]
    for end in ("start", "stop"):
        sites[f"{end}_address"] = zero_address + waits[end] * LANE_COUNT
        sites[f"{end}_offset"] = waits[f"{end}_offset"]
    sites["site"], sites["herald"] = numbers[is_wait], waits["herald"] - np.count_nonzero(~is_wait)
    return sites


def _build_blocks(sites: Array, site_blocks: Array, block_count: int) -> tuple[Array, Array]:
    """Return `failure_blocks` and `block_addresses` for the sites."""
    blocks, indices = np.zeros(block_count + 1, FAILURE_BLOCK), np.arange(block_count + 1)
    keys = np.append(
        2 * site_blocks << 32 | sites["start_address"],
        2 * site_blocks + 1 << 32 | sites["stop_address"],
    )
    keys = np.unique(keys)
    blocks["first_start"] = np.searchsorted(keys, 2 * indices << 32)
    blocks["first_stop"] = np.searchsorted(keys, 2 * indices + 1 << 32)
    np.minimum.at(blocks["min_offset"], site_blocks, sites["start_offset"])
    np.maximum.at(blocks["max_offset"], site_blocks, sites["stop_offset"])
    return blocks, keys.astype(np.int32)


def _list_erased_pairs(evaluation: Evaluation, numbers: Array, failure_sites: Array) -> Array:
    """Return the `ERASED_PAIR` rows, for the arguments of `lower_erasures`."""
    erasures, problem = evaluation.erasures, evaluation.pilot.problem
    pairs, is_pair = (
        np.full(len(problem.request_pairs), -1, ERASED_PAIR),
        erasures.sites["request"] >= 0,
    )
    pairs["request"], pairs["probability"] = np.arange(len(pairs)), erasures.pair_probabilities
    pairs["site"][erasures.sites["request"][is_pair]] = numbers[is_pair]
    # A stored half waits from its herald's clock, which follows those of the schedule.
    ranks = erasures.sites["start"][~is_pair] - len(problem.schedule.clocks)
    requests = np.flatnonzero(problem.is_prefetched)[ranks[ranks >= 0]]
    sides = (np.diff(requests, prepend=-1) == 0).astype(np.int64)
    pairs["failure_heralds"][requests, sides] = failure_sites["herald"][ranks >= 0]
    return np.asarray(pairs[(pairs["site"] >= 0) | (pairs["failure_heralds"][:, 0] >= 0)])


def lower_erasures(
    evaluation: Evaluation, numbers: Array, failure_sites: Array
) -> dict[str, Array]:
    """Return the fields of `Erasures`, or nothing if the plan has no heralded error.

    Args:
        numbers: as for `list_failure_sites`.
        failure_sites: its result, on the final registers.
    """
    erasures = evaluation.erasures
    if not len(erasures.sites):
        return {}
    waits = erasures.sites[erasures.sites["request"] < 0]
    qpus = evaluation.protocols.qubit_qpus[waits["qubit"]].astype(np.int32)
    site_blocks = -(-waits["stop"].astype(np.int64) // SEGMENT_STEPS)
    block_count = (count_segments(evaluation.pilot.timeline) + 1) * bool(len(waits))
    buckets = site_blocks * BUCKET_COUNT + qpus % BUCKET_COUNT
    order, offsets = sort_by_key(buckets.astype(np.int32), block_count * BUCKET_COUNT)
    return Erasures(
        _list_erased_pairs(evaluation, numbers, failure_sites),
        failure_sites.take(order),
        qpus[order],
        offsets.astype(np.int32),
        *_build_blocks(failure_sites, site_blocks, block_count),
        np.cumsum(erasures.failure_rates),
    )._asdict()
