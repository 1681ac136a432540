"""Pauli errors of qubits that wait, over each shot's own elapsed time."""

from typing import Any, NamedTuple

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.circuit.model import PAULI_X, PAULI_Y, PAULI_Z
from qpunet.engine.hints import keep_loops_rolled
from qpunet.engine.simd import (
    VECTOR_LANES,
    Vector,
    broadcast,
    convert,
    count_trailing_zeros,
    get_lane_indices,
    load,
    pack_mask,
    prefetch,
    store,
    sum_lanes,
)
from qpunet.engine.streams import (
    TILE_BITS,
    TILE_SHOTS,
    compute_decay,
    draw_vector,
    to_exponential,
    to_uniform,
)
from qpunet.engine.timeline_format import LANE_COUNT, MASK_WORDS
from qpunet.jit import inline_kernel, leaf_kernel


class PoissonProcess(NamedTuple):
    """One process per shot that serves every sparse idle group in turn.

    Attributes:
        budgets: float32, by lane: the expected number of errors that remain until the next error.
        gaps: float32, `LANE_COUNT` exponential samples, which the lanes use up in order.
        choices: int32, 31 random bits for each gap, which select the site and the Pauli.
        events: int64, the output: `site << 16 | pauli << TILE_BITS | shot in tile`. Events beyond
            its length are counted and dropped.
    """

    budgets: Array
    gaps: Array
    choices: Array
    events: Array


@inline_kernel
def compute_error_probabilities(
    elapsed: Any, relaxation_rate: Any, dephasing_rate: Any, depolarization: Any
) -> tuple[Any, Any]:
    """Return the probabilities of X (equal to Y) and of Z after depolarization and a wait.

    `elapsed` is a float or a float32 vector.
    """
    retention = 1 - depolarization
    relaxation = elapsed * 0 + depolarization
    if relaxation_rate > 0:
        relaxation += compute_decay(elapsed * relaxation_rate) * retention
    dephasing = compute_decay(elapsed * dephasing_rate) * retention + depolarization
    x_probability = relaxation * 0.25
    return x_probability, max(dephasing * 0.5 - x_probability, 0.0)


@inline_kernel
def write_error_masks(
    site_masks: Array, lane: int, uniform: Vector, probabilities: tuple[Vector, Vector]
) -> None:
    """Draw Paulis for the lanes from `lane` on, and store their X and Z bits in a packed site."""
    x_probability, z_probability = probabilities
    flip_probability = x_probability + x_probability
    has_z = (uniform >= x_probability) & (uniform < flip_probability + z_probability)
    site_masks[np.uint64(lane // VECTOR_LANES)] = pack_mask(uniform < flip_probability)
    site_masks[np.uint64(MASK_WORDS + lane // VECTOR_LANES)] = pack_mask(has_z)


@inline_kernel
def measure_interval(registers: Array, interval: Row, lane: int) -> Vector:
    """Return the int32 length of an interval for the lanes from `lane` on."""
    start = load(registers, interval.start_address + lane)
    return max(load(registers, interval.stop_address + lane) + interval.offset - start, 0)


@inline_kernel
def _measure_lane(registers: Array, interval: Row, lane: int) -> int:
    start = registers[interval.start_address + lane]
    return int(registers[interval.stop_address + lane] + interval.offset - start)


@leaf_kernel
def sample_packed_group(
    registers: Array,
    group: Row,
    rates: tuple[float, float],
    sites: Array,
    key: Any,
    masks: Array,
) -> tuple[float, float]:
    """Draw every site's error for every lane. Returns the mean probabilities of X and of Z."""
    keep_loops_rolled()
    x_total = z_total = broadcast(np.float32(0))
    for lane in range(0, LANE_COUNT, VECTOR_LANES):
        elapsed = convert(measure_interval(registers, group, lane), np.float32)
        probabilities = compute_error_probabilities(elapsed, rates[0], rates[1], np.float32(0))
        x_total += probabilities[0]
        z_total += probabilities[1]
        for member in sites:
            site = member.site
            bits = draw_vector(key, site * LANE_COUNT + lane, get_lane_indices(np.uint64))
            write_error_masks(masks[site], lane, to_uniform(bits), probabilities)
    return sum_lanes(x_total) / LANE_COUNT, sum_lanes(z_total) / LANE_COUNT


@leaf_kernel
def draw_gaps(process: PoissonProcess, key: Any, first_index: int) -> None:
    """Refill `gaps` and `choices` from position `first_index` of the stream."""
    for lane in range(0, LANE_COUNT, VECTOR_LANES):
        bits = draw_vector(key, first_index + lane, get_lane_indices(np.uint64))
        store(process.gaps, lane, to_exponential(bits >> 32))
        store(process.choices, lane, convert(bits, np.int32) & 0x7FFFFFFF)


@inline_kernel
def sample_sparse_group(
    registers: Array,
    group: Row,
    rates: tuple[float, float],
    sites: Array,
    process: PoissonProcess,
    stream: tuple[Any, int, int, int],
) -> tuple[int, int]:
    """Spend the group's expected errors from each lane's budget, and draw an error at each zero.

    X and Y flips at rate 1 / (4 T1) each and Z flips at rate 1 / (2 T2) - 1 / (4 T1) compose to
    the exact waiting channel. An error is kept if it falls within its site's own wait. `stream` is
    (key, first shot, draws so far, events so far); the last two are returned updated.
    """
    key, first_shot, draw_count, event_count = stream
    total_rate = rates[1] * np.float32(0.5) + rates[0] * np.float32(0.25)
    weight = total_rate * np.float32(len(sites))
    for index in range(0, len(sites), 4):
        prefetch(sites, index + 64)
    for block in range(0, LANE_COUNT, VECTOR_LANES):
        elapsed = convert(measure_interval(registers, group, block), np.float32)
        budget = load(process.budgets, block) - elapsed * weight
        store(process.budgets, block, budget)
        exhausted = pack_mask(budget < 0)
        while exhausted:
            lane = block + count_trailing_zeros(exhausted)
            position = draw_count & (LANE_COUNT - 1)
            if position == 0:
                draw_gaps(process, key, draw_count)
            draw_count += 1
            scaled = process.choices[position] * len(sites)
            member = sites[scaled >> 31]
            wait = _measure_lane(registers, member, lane)
            drawn = (
                (scaled & 0x7FFFFFFF)
                * 2.0**-31
                * total_rate
                * _measure_lane(registers, group, lane)
            )
            pauli = PAULI_Z if drawn >= wait * rates[0] / 2 else PAULI_X
            if drawn < wait * rates[0] / 4:
                pauli = PAULI_Y
            event = pauli << TILE_BITS | (first_shot + lane) & (TILE_SHOTS - 1)
            if event_count < len(process.events):
                process.events[event_count] = member.site << 16 | event
            event_count += drawn < wait * total_rate
            process.budgets[lane] += process.gaps[position]
            if process.budgets[lane] >= 0:
                exhausted &= exhausted - np.uint64(1)
    return draw_count, event_count
