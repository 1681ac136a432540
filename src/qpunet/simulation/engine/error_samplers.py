"""The random state and the output buffers of one configuration's link errors.

Kernels take any number of configurations as an array of `SAMPLER` rows, so a row refers to its
arrays by address. Its `ErrorSampler` keeps them alive.
"""

import numpy as np

from qpunet.simulation.engine.erasures import Erasures, create_erasure_state
from qpunet.simulation.engine.fault_format import AttemptFaults, LinkFaults
from qpunet.simulation.engine.frame_format import EVENT_SITE_SHIFT, MAX_BLOCK_SITES
from qpunet.simulation.engine.streams import GENERATOR_WORDS, TILE_WORDS
from qpunet.simulation.engine.timeline_format import LANE_COUNT
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import to_pointer
from qpunet.simulation.kernels.jit import kernel, leaf_kernel
from qpunet.simulation.kernels.simd import allocate_aligned, prefetch
from qpunet.support.arrays import Array, Row

_PREFETCH_DISTANCE = 24

SAMPLER = np.dtype(
    [(name, "i8") for name in LinkFaults._fields + AttemptFaults._fields]
    + [(name, "i8") for name in ("attempt_site_count", "stored_pair_count", "attempt_sums")]
    + [(name, "i8") for name in ("attempt_segment_count", "attempt_budgets", "stored_pair_sums")]
    + [(name, "i8") for name in ("lanes", "candidates", "generator")]
    + [(name, "i8") for name in ("events", "masks", "site_offsets", "site_events")]
    + [(name, "i8") for name in ("packed_site_count", "sparse_site_count", "event_capacity")]
    + [(name, "u8") for name in ("batch_key", "sparse_key", "ageing_key", "packed_key")]
    + [(name, "i8") for name in ("shot_in_tile", "draw_count", "event_count")]
    + [(name, "i8") for name in ("ageing_draw_count", "pending_mask")]
    + [("budget", "f8")]
    + [(name, "i8") for name in ("erasures", "infidelity", "max_infidelity", "erased_pair_count")]
)
"""Addresses, sizes, stream keys, counters, and the statistics that depend on errors.

`masks`, `site_offsets` and `site_events` point at the current tile, and `shot_in_tile` starts the
current lane group. `masks` has the X and the Z bits of each packed site, lane group by lane group.
`events` is the tile's sparse errors so far, each an int64:
an event of `frame_format` with the site's full number. Those beyond `event_capacity` are counted
and dropped."""

AGEING_BUDGETS, AGEING_GAPS, AGEING_PAULIS, AGEING_SUMS, MAX_INFIDELITIES = range(
    0, 5 * LANE_COUNT, LANE_COUNT
)
"""Offsets of the float32 rows of `lanes`."""

BLOCK_SIZE = LANE_COUNT
"""The candidates that are drawn and tested together."""
CHOICES, THRESHOLDS, ENTRIES, WAITS, BOUNDS, MARGINS = range(0, 6 * BLOCK_SIZE, BLOCK_SIZE)
PENDING_ROWS, PENDING_SHOTS, PENDING_WAITS, PENDING_THRESHOLDS, GAPS = range(
    6 * BLOCK_SIZE, 11 * BLOCK_SIZE, BLOCK_SIZE
)
"""Offsets, in 32-bit words, of the rows of `candidates`; see `engine.decoherence`. `CHOICES`,
`THRESHOLDS` and `GAPS` are random. `GAPS` is float64, times are float32, and the rest is int32."""


class ErrorSampler:
    """Allocates `tile_count` tiles of (packed, sparse) `site_counts` and `event_capacity` events.

    Attributes:
        initial_row: an array of one `SAMPLER` row, at the start of the first tile.
    """

    def __init__(
        self,
        faults: LinkFaults,
        batch_key: int = 0,
        tile_count: int = 0,
        site_counts: tuple[int, int] = (0, 0),
        event_capacity: int = 0,
    ) -> None:
        self._arrays = faults._asdict() | {
            "lanes": allocate_aligned(MAX_INFIDELITIES + LANE_COUNT, np.float32),
            "candidates": allocate_aligned(GAPS + 2 * BLOCK_SIZE, np.int32),
            "generator": allocate_aligned(GENERATOR_WORDS, np.uint64),
            "events": np.empty(event_capacity + 1, np.int64),
            "masks": np.zeros((tile_count, TILE_WORDS, 2 * site_counts[0]), np.uint64),
            "site_offsets": np.zeros((tile_count, site_counts[1] + 2), np.int32),
            "site_events": np.empty((tile_count, event_capacity), np.uint32),
        }
        row = self.initial_row = np.zeros(1, SAMPLER)
        for name, array in self._arrays.items():
            row[name] = array.ctypes.data
        row["packed_site_count"], row["sparse_site_count"] = site_counts
        row["event_capacity"], row["batch_key"] = event_capacity, batch_key

    def add_attempt_faults(self, faults: AttemptFaults, sums: Array | None = None) -> None:
        """Also draw `faults`, or instead add their probabilities to the float64 `sums`."""
        row = self.initial_row
        self._arrays["attempt_budgets"] = allocate_aligned(2 * LANE_COUNT, np.float64)
        self._arrays |= faults._asdict()
        if sums is not None:
            pair_sums = sums[len(faults.attempt_sites) :]
            self._arrays |= {"attempt_sums": sums, "stored_pair_sums": pair_sums}
        for name, array in self._arrays.items():
            row[name] = array.ctypes.data
        row["attempt_site_count"] = len(faults.attempt_sites)
        row["attempt_segment_count"] = len(faults.attempt_segments)
        row["stored_pair_count"] = len(faults.stored_pairs)

    def add_erasures(self, erasures: Erasures) -> None:
        """Also draw `erasures`."""
        row = self.initial_row
        self._erasure_arrays = create_erasure_state(erasures, int(row["event_capacity"][0]))
        row["erasures"] = self._erasure_arrays[0].ctypes.data

    def serialize_sites(self, packed: tuple[int, int], sparse: tuple[int, int]) -> Array:
        """Return the buffer (`engine.links`) for ranges of `packed` and `sparse` sites."""
        arrays = self._arrays
        tiles = (arrays["masks"], arrays["site_offsets"], arrays["site_events"])
        return _serialize_tiles(*tiles, packed, sparse)


@leaf_kernel
def finish_tile(sampler: Row) -> bool:
    """Sort the tile's events by site, and start the next tile. False if events were dropped."""
    keep_code_compact()
    if sampler.event_count > sampler.event_capacity:
        return False
    events, offsets = (
        to_pointer(sampler.events, np.int64),
        to_pointer(sampler.site_offsets, np.int32),
    )
    site_events, event_count = to_pointer(sampler.site_events, np.uint32), sampler.event_count
    for index in range(event_count):
        offsets[(events[index] >> EVENT_SITE_SHIFT) + 2] += 1
    total = 0
    for index in range(2, sampler.sparse_site_count + 2):
        total += offsets[index]
        offsets[index] = total
    for index in range(event_count):
        distant = events[min(index + 2 * _PREFETCH_DISTANCE, event_count - 1)] >> EVENT_SITE_SHIFT
        upcoming = events[min(index + _PREFETCH_DISTANCE, event_count - 1)] >> EVENT_SITE_SHIFT
        prefetch(offsets, distant + 1)
        prefetch(site_events, offsets[upcoming + 1])
        row = (events[index] >> EVENT_SITE_SHIFT) + 1
        position = offsets[row]
        site_events[position], offsets[row] = events[index], position + 1
    sampler.event_count = 0
    sampler.masks += 8 * sampler.packed_site_count * 2 * TILE_WORDS
    sampler.site_offsets += 4 * (sampler.sparse_site_count + 2)
    sampler.site_events += 4 * sampler.event_capacity
    return True


@kernel
def _serialize_tiles(
    masks: Array,
    site_offsets: Array,
    site_events: Array,
    packed: tuple[int, int],
    sparse: tuple[int, int],
) -> Array:
    mask_words = (packed[1] - packed[0]) * 2 * TILE_WORDS
    block_count, word_count = -((sparse[0] - sparse[1]) // MAX_BLOCK_SITES), 0
    for offsets in site_offsets:
        event_count = offsets[sparse[1]] - offsets[sparse[0]] + block_count
        word_count += mask_words + block_count + 1 + (event_count + 1) // 2
    buffer, position = np.empty(word_count, np.uint64), 0
    for tile, offsets in enumerate(site_offsets):
        for word in range(TILE_WORDS if mask_words else 0):
            for row, bits in enumerate(masks[tile, word, 2 * packed[0] : 2 * packed[1]]):
                buffer[np.uint64(position + row * TILE_WORDS + word)] = bits
        position += mask_words
        events, count = buffer[position + block_count + 1 :].view(np.uint32), 0
        for block, site in enumerate(range(sparse[0], sparse[1], MAX_BLOCK_SITES)):
            buffer[position + block] = count
            source = site_events[
                tile, offsets[site] : offsets[min(site + MAX_BLOCK_SITES, sparse[1])]
            ]
            target = events[count:]
            for index in range(len(source)):  # The site is right modulo 2**16.
                target[index] = source[index] - (site << EVENT_SITE_SHIFT)
            target[len(source)] = MAX_BLOCK_SITES << EVENT_SITE_SHIFT
            count += len(source) + 1
        buffer[position + block_count] = count
        if count % 2:
            events[count] = 0
        position += block_count + 1 + (count + 1) // 2
    return buffer.view(np.uint8)
