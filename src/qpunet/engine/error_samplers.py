"""The random state and the output buffers of one configuration's link errors.

Kernels take any number of configurations as an array of `SAMPLER` rows, so a row refers to its
arrays by address. Its `ErrorSampler` keeps them alive.
"""

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.engine.fault_format import LinkFaults
from qpunet.engine.streams import TILE_WORDS
from qpunet.engine.timeline_format import LANE_COUNT
from qpunet.kernels.hints import keep_code_compact
from qpunet.kernels.intrinsics import to_pointer
from qpunet.kernels.jit import kernel, leaf_kernel
from qpunet.kernels.simd import allocate_aligned

SAMPLER = np.dtype(
    [(name, "i8") for name in LinkFaults._fields]
    + [(name, "i8") for name in ("lanes", "candidates")]
    + [(name, "i8") for name in ("events", "masks", "site_offsets", "site_events")]
    + [(name, "i8") for name in ("packed_site_count", "sparse_site_count", "event_capacity")]
    + [(name, "u8") for name in ("batch_key", "sparse_key", "packed_key")]
    + [(name, "i8") for name in ("shot_in_tile", "draw_count", "event_count")]
    + [(name, "i8") for name in ("infidelity", "max_infidelity")]
)
"""Addresses, sizes, stream keys, counters, and the two statistics that depend on errors.

`masks`, `site_offsets` and `site_events` point at the current tile, and `shot_in_tile` starts the
current lane group. `masks` has the X and the Z bits of each packed site, lane group by lane group.
`events` is the tile's sparse errors so far, each an int64:
`site << 16 | pauli << TILE_BITS | shot`. Those beyond `event_capacity` are counted and dropped."""

BUDGETS, EXPOSURES, AGEING_SUMS, MAX_INFIDELITIES = range(0, 4 * LANE_COUNT, LANE_COUNT)
"""Offsets of the float32 rows of `lanes`, which have an element for each shot of a lane group."""

GAPS, SITE_CHOICES, SHOTS, ROW_EXPOSURES, INTENSITIES, SITE_FIELDS = range(
    0, 6 * LANE_COUNT, LANE_COUNT
)
"""Offsets, in 32-bit words, of the rows of `candidates`; see `engine.decoherence`. `SITE_CHOICES`
and `SHOTS` are int32, `SITE_FIELDS` is the last 8 bytes of an `IDLE_SITE`, and the rest float32."""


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
            "candidates": allocate_aligned(SITE_FIELDS + 2 * LANE_COUNT, np.int32),
            "events": np.empty(event_capacity + 1, np.int64),
            "masks": np.zeros((tile_count, TILE_WORDS, 2 * site_counts[0]), np.uint64),
            "site_offsets": np.zeros((tile_count, site_counts[1] + 2), np.int32),
            "site_events": np.empty((tile_count, event_capacity), np.uint16),
        }
        row = self.initial_row = np.zeros(1, SAMPLER)
        for name, array in self._arrays.items():
            row[name] = array.ctypes.data
        row["packed_site_count"], row["sparse_site_count"] = site_counts
        row["event_capacity"], row["batch_key"] = event_capacity, batch_key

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
    site_events, event_count = to_pointer(sampler.site_events, np.uint16), sampler.event_count
    for index in range(event_count):
        offsets[(events[index] >> 16) + 2] += 1
    total = 0
    for index in range(2, sampler.sparse_site_count + 2):
        total += offsets[index]
        offsets[index] = total
    for index in range(event_count):
        row = (events[index] >> 16) + 1
        position = offsets[row]
        site_events[position], offsets[row] = events[index], position + 1
    sampler.event_count = 0
    sampler.masks += 8 * sampler.packed_site_count * 2 * TILE_WORDS
    sampler.site_offsets += 4 * (sampler.sparse_site_count + 2)
    sampler.site_events += 2 * sampler.event_capacity
    return True


@kernel
def _serialize_tiles(
    masks: Array,
    site_offsets: Array,
    site_events: Array,
    packed: tuple[int, int],
    sparse: tuple[int, int],
) -> Array:
    mask_words, offset_count = (packed[1] - packed[0]) * 2 * TILE_WORDS, sparse[1] - sparse[0] + 1
    offset_words, word_count = (offset_count + 1) // 2, 0
    for offsets in site_offsets:
        word_count += mask_words + offset_words + (offsets[sparse[1]] - offsets[sparse[0]] + 3) // 4
    buffer, position = np.zeros(word_count, np.uint64), 0
    for tile, offsets in enumerate(site_offsets):
        for word in range(TILE_WORDS):
            for row, bits in enumerate(masks[tile, word, 2 * packed[0] : 2 * packed[1]]):
                buffer[np.uint64(position + row * TILE_WORDS + word)] = bits
        position += mask_words
        start, stop, target = (
            offsets[sparse[0]],
            offsets[sparse[1]],
            buffer[position:].view(np.int32),
        )
        for index, offset in enumerate(offsets[sparse[0] : sparse[1] + 1]):
            target[index] = offset - start
        position += offset_words
        events = buffer[position:].view(np.uint16)
        for index, event in enumerate(site_events[tile, start:stop]):
            events[index] = event
        position += (stop - start + 3) // 4
    return buffer.view(np.uint8)
