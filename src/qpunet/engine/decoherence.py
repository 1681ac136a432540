"""Pauli errors of qubits that wait, over each shot's own elapsed time."""

from typing import Any, NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit.model import PAULI_X, PAULI_Z
from qpunet.engine.streams import (
    IDLE_STREAMS,
    TILE_BITS,
    TILE_SHOTS,
    TILE_WORDS,
    compute_decay,
    derive_key,
    draw_words,
    to_exponential,
    to_uniform,
)
from qpunet.engine.timeline_format import LANE_COUNT
from qpunet.kernels.hints import keep_code_compact
from qpunet.kernels.jit import inline_kernel, leaf_kernel
from qpunet.kernels.simd import (
    Vector,
    allocate_aligned,
    convert,
    count_trailing_zeros,
    load,
    pack_mask,
    store,
)

PROCESS_STATE = np.dtype(
    [("sparse_key", "u8"), ("packed_key", "u8")]
    + [(name, "i8") for name in ("tile", "shot_in_tile", "draw_count", "event_count")]
)
"""`tile` is the row of the sampler's output, and `shot_in_tile` starts the lane group."""


class ErrorSampler(NamedTuple):
    """The random state and the output of waiting errors.

    One Poisson process per shot serves the sparse sites of every segment in turn.

    Attributes:
        state: one `PROCESS_STATE` row.
        budgets: float32, by lane: the expected number of candidates that remain until the next.
        exposures: float32, by lane: the expected number of candidates in the current segment.
        gaps: float32, `LANE_COUNT` exponential samples, which the lanes use up in order.
        choices: int32, two rows of 31 random bits for each gap, for the site and for the Pauli.
        events: int64, the current tile's sparse errors: `site << 16 | pauli << TILE_BITS | shot`.
            Those that reach its last element are counted and dropped.
        masks: uint64, shape (tiles, packed sites, 2, TILE_WORDS): the X bits and the Z bits.
        site_offsets: int32, shape (tiles, sparse sites + 2): where each site's events start.
        site_events: uint16, shape (tiles, capacity): the low bits of `events`, by site.
    """

    state: Array
    budgets: Array
    exposures: Array
    gaps: Array
    choices: Array
    events: Array
    masks: Array
    site_offsets: Array
    site_events: Array


def create_error_sampler(
    tile_count: int = 0, site_counts: tuple[int, int] = (0, 0), event_capacity: int = 0
) -> ErrorSampler:
    """Allocate a sampler for (packed, sparse) `site_counts`, with `event_capacity` a tile."""
    budgets, exposures, gaps = allocate_aligned(3 * LANE_COUNT, np.float32).reshape(3, -1)
    return ErrorSampler(
        np.zeros(1, PROCESS_STATE),
        budgets,
        exposures,
        gaps,
        allocate_aligned(2 * LANE_COUNT, np.int32),
        np.empty(event_capacity + 1, np.int64),
        np.zeros((tile_count, site_counts[0], 2, TILE_WORDS), np.uint64),
        np.zeros((tile_count, site_counts[1] + 2), np.int32),
        np.empty((tile_count, event_capacity), np.uint16),
    )


@inline_kernel
def compute_error_probabilities(
    elapsed: Any, relaxation_rate: Any, dephasing_rate: Any
) -> tuple[Any, Any]:
    """Return the probabilities of X (equal to Y) and of Z after a wait: a float or a vector."""
    x_probability = elapsed * 0
    if relaxation_rate > 0:
        x_probability = compute_decay(elapsed * relaxation_rate) * 0.25
    return x_probability, max(compute_decay(elapsed * dephasing_rate) * 0.5 - x_probability, 0.0)


@inline_kernel
def draw_packed_errors(
    sampler: ErrorSampler, site: int, probabilities: tuple[Vector, Vector, Vector]
) -> None:
    """Draw a packed site's Pauli in every lane, from float32 `probabilities` of X, Z and Y."""
    state, (x, z, y) = sampler.state[0], probabilities
    uniform = to_uniform(draw_words(state.packed_key, site))
    row, word = np.uint64(site), np.uint64(state.shot_in_tile // LANE_COUNT % TILE_WORDS)
    sampler.masks[state.tile, row, 0, word] = pack_mask(uniform < x + y)
    sampler.masks[state.tile, row, 1, word] = pack_mask((uniform >= x) & (uniform < x + y + z))


@leaf_kernel
def sample_packed_sites(
    sampler: ErrorSampler, registers: Array, sites: Array, decay_classes: Array
) -> None:
    """Draw in every lane the error of each site."""
    keep_code_compact()
    for site in sites:
        elapsed = convert(load(registers, site.stop_address), np.int32)
        elapsed -= convert(load(registers, site.start_address), np.int32)
        decay = decay_classes[site.decay_class]
        x, z = compute_error_probabilities(
            max(convert(elapsed, np.float32) + site.offset, 0), decay.relaxation, decay.dephasing
        )
        draw_packed_errors(sampler, site.site, (x, z, x))


@leaf_kernel
def _draw_gaps(gaps: Array, choices: Array, key: Any, draw_count: int) -> None:
    keep_code_compact()
    index = 3 * (draw_count // LANE_COUNT)
    store(gaps, 0, to_exponential(draw_words(key, index)))
    for row in range(2):
        store(choices, row * LANE_COUNT, draw_words(key, index + 1 + row) & 0x7FFFFFFF)


@inline_kernel
def start_processes(sampler: ErrorSampler, batch_key: int, first_shot: int) -> None:
    """Start the streams of a lane group, and draw the first budget of every lane."""
    state = sampler.state[0]
    state.sparse_key = derive_key(batch_key, IDLE_STREAMS + first_shot)
    state.packed_key = derive_key(batch_key, IDLE_STREAMS + first_shot + 1)
    state.shot_in_tile, state.draw_count = first_shot % TILE_SHOTS, LANE_COUNT
    _draw_gaps(sampler.budgets, sampler.choices, state.sparse_key, 0)


@leaf_kernel
def finish_tile(sampler: ErrorSampler) -> bool:
    """Sort the current tile's events by site. Returns False if some of them were dropped."""
    keep_code_compact()
    state = sampler.state[0]
    if state.event_count >= len(sampler.events):
        return False
    offsets, events = sampler.site_offsets[state.tile], sampler.events[: state.event_count]
    for event in events:
        offsets[np.uint64((event >> 16) + 2)] += 1
    for index in range(2, len(offsets)):
        offsets[index] += offsets[index - 1]
    for event in events:
        row = np.uint64((event >> 16) + 1)
        sampler.site_events[state.tile, np.uint64(offsets[row])] = event
        offsets[row] += 1
    state.tile, state.event_count = state.tile + 1, 0
    return True


@leaf_kernel
def sample_sparse_sites(
    sampler: ErrorSampler,
    registers: Array,
    sites: Array,
    decay_classes: Array,
) -> None:
    """Spend the sampler's `exposures` from its budgets, and draw a candidate at each zero.

    X and Y flips at rate 1 / (4 T1) each and Z flips at rate 1 / (2 T2) - 1 / (4 T1) compose to
    the exact waiting channel.
    """
    keep_code_compact()
    budget = load(sampler.budgets, 0) - load(sampler.exposures, 0)
    store(sampler.budgets, 0, budget)
    exhausted = pack_mask(budget < 0)
    state = sampler.state[0]
    draw_count, event_count = state.draw_count, state.event_count
    while exhausted:
        lane, position = count_trailing_zeros(exhausted), draw_count & (LANE_COUNT - 1)
        if position == 0:
            _draw_gaps(sampler.gaps, sampler.choices, state.sparse_key, draw_count)
        draw_count += 1
        site = sites[np.uint64(sampler.choices[position] * len(sites) >> 31)]
        decay = decay_classes[np.uint64(site.decay_class)]
        ticks = registers[np.uint64(site.stop_address + lane)]
        ticks -= registers[np.uint64(site.start_address + lane)]
        wait = (np.float32(ticks) + site.offset) * np.float32(len(sites) * 2.0**31)
        drawn = np.float32(sampler.choices[LANE_COUNT + position] * site.repeat_count)
        drawn *= sampler.exposures[lane]
        flip_limit = wait * decay.relaxation * np.float32(0.25)
        pauli = PAULI_X * (drawn < flip_limit + flip_limit) | PAULI_Z * (drawn >= flip_limit)
        event = site.site << 16 | pauli << TILE_BITS | state.shot_in_tile + lane
        sampler.events[np.uint64(min(event_count, len(sampler.events) - 1))] = event
        event_count += drawn < wait * decay.error_rate
        sampler.budgets[lane] += sampler.gaps[position]
        exhausted &= exhausted - np.uint64(sampler.budgets[lane] >= 0)
    state.draw_count, state.event_count = draw_count, event_count
