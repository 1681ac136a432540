"""Completes the pilot's link program: adds the noise sites, and reuses registers."""

from typing import NamedTuple

import numpy as np
import xxhash

from qpunet.simulation.compiler.erasure_sites import find_herald_positions
from qpunet.simulation.compiler.evaluation import Evaluation
from qpunet.simulation.compiler.lowering.link_erasures import list_failure_sites, lower_erasures
from qpunet.simulation.compiler.lowering.link_registers import reuse_registers
from qpunet.simulation.compiler.lowering.link_waits import (
    MIN_PACKED_CANDIDATES,
    build_entries,
    build_segments,
    locate_waits,
)
from qpunet.simulation.engine.fault_format import (
    ATTEMPT_SEGMENT,
    PACKED_SITE,
    PAIR_CLASS,
    SPARSE_SITE,
    AttemptFaults,
    LinkFaults,
)
from qpunet.simulation.engine.timeline_format import (
    SEGMENT_STEPS,
    TRACE_CONSUME,
    TRACE_HERALD,
    list_timeline_arrays,
)
from qpunet.simulation.kernels.sorting import sort_by_key
from qpunet.support.arrays import Array

_MIN_PACKED_PROBABILITY = 1 / 32
"""An attempt site with more frequent errors takes less memory as two bits a shot."""
_MAX_ATTEMPT_CANDIDATES = 0.1
"""From this many candidates per attempt site and shot on, counting all attempts costs less."""


class LinkSites(NamedTuple):
    """Where link-sampled noise goes.

    Attributes:
        operation_sites: int32, by operation: its packed site on its QPU, -2 minus its sparse site,
            or -1.
        packed_offsets: QPU q has the packed sites `packed_offsets[q]:packed_offsets[q + 1]`.
        sparse_offsets: the same for sparse sites.
    """

    operation_sites: Array
    packed_offsets: Array
    sparse_offsets: Array


def _number_sites(
    evaluation: Evaluation, positions: Array, is_packed: Array
) -> tuple[Array, LinkSites]:
    """Return the link program's packed or sparse site of the operations at `positions`.

    Those of `evaluation.erasures` follow them.
    """
    distributed, qpu_count = evaluation.distributed, evaluation.hardware.qpu_count
    operations = distributed.circuit.operations
    if len(erasure_sites := evaluation.erasures.sites):
        positions = np.append(positions, find_herald_positions(operations))
        is_packed = np.append(is_packed, erasure_sites["request"] >= 0)
    global_sites, operation_sites = np.full((2, len(operations)), -1, np.int32)
    site_offsets: list[Array] = []
    for selected in (np.sort(positions[is_packed]), np.sort(positions[~is_packed])):
        qpus = distributed.qubit_qpus[operations["a"][selected]]
        order, offsets = sort_by_key(qpus, qpu_count)
        global_sites[selected[order]] = np.arange(len(order))
        local_sites = global_sites[selected] - offsets[qpus]
        operation_sites[selected] = -2 - local_sites if site_offsets else local_sites
        site_offsets.append(offsets)
    return global_sites[positions], LinkSites(operation_sites, *site_offsets)


def _build_attempt_segments(evaluation: Evaluation) -> Array:
    """Return the `ATTEMPT_SEGMENT` rows, or none if they would draw too many candidates."""
    pilot, sites, faults = (
        evaluation.pilot,
        evaluation.attempt_sites,
        evaluation.pilot.attempt_faults,
    )
    if not sites or not faults:
        return np.zeros(0, ATTEMPT_SEGMENT)
    waits, rows, timeline = faults.attempt_sites, sites.segment_rows, pilot.timeline
    lengths, is_variable = waits["stop_offset"] - waits["start_offset"], rows % 2 == 1
    stops, starts = sites.stops["clock"][is_variable], waits["start_address"][is_variable]
    lengths[is_variable] += locate_waits(timeline, starts, stops - 1)["input_offset"]
    rates, bounds = faults.qpu_dephasing[waits["qpu"]], np.zeros((2, 2 * len(pilot.envelopes)))
    np.maximum.at(bounds[0], rows, rates["max_rate"].astype(float) * is_variable)
    np.maximum.at(bounds[1], rows, rates["max_rate"] * lengths.clip(0) + rates["max_burst"])
    segments = np.zeros(bounds.shape[1], ATTEMPT_SEGMENT)
    segments["rate"], segments["margin"] = bounds
    segments["site_count"] = np.bincount(rows, minlength=len(segments))
    segments["site_start"] = np.cumsum(segments["site_count"]) - segments["site_count"]
    counts = (pilot.envelopes.repeat(2) * bounds[0] + bounds[1]) * segments["site_count"] / 2
    return (
        segments
        if _sum_exactly(counts.clip(max=len(waits))) < _MAX_ATTEMPT_CANDIDATES * len(waits)
        else segments[:0]
    )


def _sum_exactly(values: Array) -> float:
    """Integers keep the program's digest independent of the order of summation."""
    return float(np.rint(values * 1e6).astype(np.int64).sum() / 1e6)


def lower_link_program(evaluation: Evaluation) -> tuple[dict[str, Array], LinkSites]:
    """Return the arrays of `link.bin`, and the sites for the QPU programs.

    `timeline_key_mask` is 0, because its value depends on the QPU programs.
    """
    pilot, waiting, noisy = evaluation.pilot, evaluation.waiting, evaluation.noisy
    timeline, pairs = pilot.timeline, pilot.faults.pairs.copy()
    stops = waiting.groups["stop"][waiting.sites["group"]]
    order, offsets = sort_by_key(stops, len(timeline.steps) + 1)
    rows = order[offsets[1] :]
    groups = waiting.groups.take(waiting.sites["group"][rows])
    is_ageing = groups["decay_class"] == PAIR_CLASS
    aged_requests = np.searchsorted(evaluation.schedule.request_clocks, groups["stop"][is_ageing])
    rows, groups = np.append(rows[~is_ageing], rows[is_ageing]), groups.compress(~is_ageing)

    segments, waits = build_segments(pilot, groups)
    # A pair's age is about its own time, unless its gate waits for a slower link.
    trace = pilot.trace[aged_requests]
    age_ticks = np.maximum(
        (trace[:, TRACE_CONSUME] - trace[:, TRACE_HERALD]).mean(axis=1),
        evaluation.routes.pair_times[aged_requests] / pilot.tick_s,
    )
    has_packed_age = (
        age_ticks * pilot.faults.decay_classes[PAIR_CLASS]["error_rate"] >= MIN_PACKED_CANDIDATES
    )
    is_packed = np.append(
        segments["is_packed"][(groups["stop"] - 1) // SEGMENT_STEPS] > 0, has_packed_age
    )

    is_repeated = ~evaluation.routes.is_direct
    pair_positions = noisy.pair_positions[evaluation.request_pairs[is_repeated]]
    attempts, attempt_segments = pilot.attempt_faults, _build_attempt_segments(evaluation)
    is_attempt_packed = pilot.attempt_means >= _MIN_PACKED_PROBABILITY
    is_attempt_packed[: attempt_segments["site_count"].sum()] = False
    numbers, link_sites = _number_sites(
        evaluation,
        np.r_[
            noisy.site_positions[rows], pair_positions, noisy.site_positions[len(waiting.sites) :]
        ],
        np.r_[is_packed, np.ones(len(pair_positions), bool), is_attempt_packed],
    )
    numbers, erasure_numbers = np.split(numbers, [len(numbers) - len(evaluation.erasures.sites)])
    wait_numbers, aged, pairs["site"][is_repeated], attempt_numbers = np.split(
        numbers, [len(waits), len(rows), len(rows) + len(pair_positions)]
    )
    pairs["site"][aged_requests] = aged
    pairs["site_kind"][aged_requests] = np.where(has_packed_age, PACKED_SITE, SPARSE_SITE)
    sites, wait_indices = build_entries(timeline, segments, waits, wait_numbers)
    failure_sites = list_failure_sites(evaluation, erasure_numbers)
    tables = []
    if attempts:
        attempt_waits, stored_pairs = attempts.attempt_sites.copy(), attempts.stored_pairs.copy()
        attempt_numbers = np.where(is_attempt_packed, attempt_numbers, -1 - attempt_numbers)
        attempt_waits["site"], stored_pairs["site"] = np.split(
            attempt_numbers, [len(attempt_waits)]
        )
        attempts = AttemptFaults(attempt_waits, stored_pairs, *attempts[2:4], attempt_segments)
        tables.append(attempt_waits)
    if not attempts or len(attempt_segments):
        timeline = reuse_registers(timeline, tables, failure_sites)
    faults = LinkFaults(segments, sites, wait_indices, pilot.faults.decay_classes, pairs)

    # Integers keep the program's digest independent of the order of summation.
    event_count = (
        np.rint(pilot.idle_means[waiting.sites["group"][rows[~is_packed]]] * [2e9, 1e9])
        .astype(np.int64)
        .sum()
        / 1e9
    )
    arrays = list_timeline_arrays(timeline) | faults._asdict() | pilot.constants._asdict()
    if attempts:
        arrays |= attempts._asdict()
        count = _sum_exactly(pilot.attempt_means[~is_attempt_packed])
        arrays["attempt_candidate_count"] = np.array(count * any(attempt_segments.shape))
        event_count += count
    arrays["packed_offsets"], arrays["sparse_offsets"] = link_sites[1:]
    arrays["site_digest"] = np.frombuffer(xxhash.xxh3_128_digest(sites.tobytes()), np.uint8)
    arrays["timeline_key_mask"] = np.zeros((), np.int64)
    arrays |= lower_erasures(evaluation, erasure_numbers, failure_sites)
    event_count += evaluation.erasures.event_count
    return arrays | {"expected_event_count": np.array(event_count)}, link_sites
