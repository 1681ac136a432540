"""What a link node runs: the link program over whole tiles of a batch.

The buffer for one QPU holds, for each tile in turn and with each part padded to 8 bytes:

- its packed sites: uint64, shape (lane groups in a tile, site_count, 2 * MASK_WORDS);
- where each sparse site's events start: int32, shape (site_count + 1,), from 0;
- the events: uint16, `pauli << TILE_BITS | shot in tile`. An event that occurs twice cancels.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array, ArrayBundle
from qpunet.engine import timeline_format as columns
from qpunet.engine.streams import TILE_SHOTS
from qpunet.engine.timeline import create_workspace, simulate_lane_group
from qpunet.engine.timeline_format import (
    LANE_COUNT,
    MASK_WORDS,
    Timeline,
    Totals,
    create_totals,
)
from qpunet.errors import QpunetError
from qpunet.jit import kernel
from qpunet.spec.batches import LinkStatistics

GROUPS_PER_TILE = TILE_SHOTS // LANE_COUNT
_NO_DRAW_LIMIT = 1 << 62


class LinkOutput(NamedTuple):
    """One uint8 buffer for each QPU, and the statistics of the simulated shots."""

    events: list[Array]
    statistics: LinkStatistics


class TileErrors(NamedTuple):
    """The three parts of one tile in a QPU's buffer."""

    masks: Array
    offsets: Array
    events: Array


def read_tiles(buffers: Sequence[Array], packed_count: int, sparse_count: int) -> list[TileErrors]:
    """Return views of the tiles in the buffers of a QPU with the given numbers of sites."""
    tiles = []
    for buffer in buffers:
        position = 0
        while position < len(buffer):
            masks = np.ndarray(
                (GROUPS_PER_TILE, packed_count, 2 * MASK_WORDS), np.uint64, buffer, position
            )
            position += masks.nbytes
            offsets = np.ndarray(sparse_count + 1, np.int32, buffer, position)
            position += offsets.nbytes + -offsets.nbytes % 8
            events = np.ndarray(offsets[-1], np.uint16, buffer, position)
            position += events.nbytes + -events.nbytes % 8
            tiles.append(TileErrors(masks, offsets, events))
    return tiles


def _serialize_tiles(tiles: list[TileErrors]) -> Array:
    parts = [part for tile in tiles for part in tile]
    buffer = np.empty(sum(part.nbytes + -part.nbytes % 8 for part in parts), np.uint8)
    position = 0
    for part in parts:
        np.ndarray(part.shape, part.dtype, buffer, position)[...] = part
        position += part.nbytes
        buffer[position : position + -position % 8] = 0
        position += -position % 8
    return buffer


@kernel
def _sort_events(events: Array, site_count: int) -> tuple[Array, Array]:
    """Return where each site's events start, and the low 16 bits of `events` by site."""
    offsets = np.zeros(site_count + 2, np.int32)
    for event in events:
        offsets[(event >> 16) + 2] += 1
    for index in range(2, len(offsets)):
        offsets[index] += offsets[index - 1]
    ordered = np.empty(len(events), np.uint16)
    for event in events:
        ordered[offsets[(event >> 16) + 1]] = event
        offsets[(event >> 16) + 1] += 1
    return offsets[:-1], ordered


def _sum_by_index(indices: Array, values: Array, count: int) -> Array:
    sums = np.zeros(count, np.int64)
    np.add.at(sums, indices, values)
    return sums


def summarize_totals(
    timeline: Timeline, totals: Totals, busy_times: Array, shot_count: int
) -> LinkStatistics:
    """Reduce the totals of `shot_count` shots. `busy_times` is each QPU's ticks without waits."""
    claim_counts = np.diff(timeline.requests["claim_stop"], prepend=0)
    slot_times = np.repeat(totals.requests[:, columns.SLOT_TIME], claim_counts)
    hold_times = timeline.claims["hold_time"]
    slot_times += np.maximum(hold_times, 0).astype(np.int64) * shot_count
    # Attempt capacity has QPU -1, which is the extra entry.
    occupied_times = _sum_by_index(timeline.claims["qpu"], slot_times, len(busy_times) + 1)[:-1]
    link_count = timeline.parameters[0]["link_count"]
    ebits, attempts, expired = (
        _sum_by_index(timeline.hops["link"], totals.hops[:, column], link_count).tolist()
        for column in (columns.EBITS, columns.ATTEMPTS, columns.EXPIRED)
    )
    request_sums, scalars = totals.requests.sum(axis=0).tolist(), totals.scalars.tolist()
    return LinkStatistics(
        duration=scalars[columns.DURATION],
        delivered_pair_count=len(timeline.requests) * shot_count,
        infidelity=sum(request_sums[: columns.AGE]),
        max_infidelity=scalars[columns.MAX_INFIDELITY],
        pair_age=request_sums[columns.AGE],
        max_pair_age=scalars[columns.MAX_AGE],
        max_hold_time=max(scalars[columns.MAX_HOLD], int(hold_times.max(initial=0))),
        qpu_occupied_time=(occupied_times + totals.hold_times).tolist(),
        qpu_stall_time=np.maximum(totals.finish_times - busy_times * shot_count, 0).tolist(),
        link_ebit_count=ebits,
        link_attempt_count=attempts,
        link_expired_count=expired,
    )


class LinkProgram:
    """A loaded `link.bin`.

    Besides the fields of `Timeline`, it holds `busy_times`, and `packed_offsets` and
    `sparse_offsets`, which give each QPU's range of sites.

    Attributes:
        event_capacity: the sparse events of one tile for which a run allocates memory.
    """

    def __init__(self, arrays: ArrayBundle) -> None:
        self.timeline = Timeline(*(arrays[name] for name in Timeline._fields))
        self.busy_times = arrays["busy_times"]
        self.packed_offsets: list[int] = arrays["packed_offsets"].tolist()
        self.sparse_offsets: list[int] = arrays["sparse_offsets"].tolist()
        self.event_capacity = int(arrays["expected_event_count"] * TILE_SHOTS * 1.25) + 1024

    def simulate(self, batch_key: int, first_shot: int, shot_count: int) -> LinkOutput:
        """Simulate `shot_count` shots from `first_shot`, a multiple of `TILE_SHOTS`."""
        run = LinkRun(self, batch_key, first_shot, shot_count)
        while not run.is_finished:
            run.advance(GROUPS_PER_TILE)
        buffers = [run.serialize_events(qpu) for qpu in range(len(self.busy_times))]
        return LinkOutput(buffers, run.summarize_statistics())


class LinkRun:
    """A simulation that can pause between lane groups: one tile of a large circuit takes seconds.

    Args:
        first_shot: a multiple of `TILE_SHOTS`.
    """

    def __init__(
        self, program: LinkProgram, batch_key: int, first_shot: int, shot_count: int
    ) -> None:
        self.first_shot, self.shot_count = first_shot, shot_count
        self._program, self._batch_key = program, batch_key
        self._restart()

    @property
    def is_finished(self) -> bool:
        return self._next_shot >= self.first_shot + self.shot_count

    @property
    def simulated_shot_count(self) -> int:
        return min(self._next_shot - self.first_shot, self.shot_count)

    def advance(self, max_group_count: int) -> int:
        """Simulate the next lane groups, and return their number."""
        timeline, stop = self._program.timeline, self.first_shot + self.shot_count
        for group_count in range(1, max_group_count + 1):
            start, group = self._next_shot, self._next_shot % TILE_SHOTS // LANE_COUNT
            if group == 0:
                shape = (GROUPS_PER_TILE, self._program.packed_offsets[-1], 2 * MASK_WORDS)
                self._masks = np.empty(shape, np.uint64)
            shots = (self._batch_key, start, min(LANE_COUNT, stop - start))
            simulate_lane_group(timeline, self._workspace, shots, self._masks[group], self._totals)
            self._next_shot += LANE_COUNT
            if group == GROUPS_PER_TILE - 1 or self._next_shot >= stop:
                self._masks[group + 1 :] = 0
                self._finish_tile()
                if self.is_finished:
                    return group_count
        return max_group_count

    def serialize_events(self, qpu: int) -> Array:
        """Return the buffer of `qpu`, once the run has finished."""
        return _serialize_tiles([self._select_qpu(tile, qpu) for tile in self._tiles])

    def summarize_statistics(self) -> LinkStatistics:
        program = self._program
        return summarize_totals(program.timeline, self._totals, program.busy_times, self.shot_count)

    def _restart(self) -> None:
        program = self._program
        self._totals = create_totals(program.timeline)
        self._workspace = create_workspace(program.timeline, program.event_capacity, _NO_DRAW_LIMIT)
        self._tiles: list[TileErrors] = []
        self._next_shot = self.first_shot

    def _finish_tile(self) -> None:
        """Store the tile, or start again with more capacity if its events did not fit."""
        scalars, events = self._totals.scalars, self._workspace.process.events
        if scalars[columns.ABANDONED]:
            raise QpunetError("a swapped or purified pair took longer than the clock's range")
        event_count, scalars[columns.EVENT_COUNT] = int(scalars[columns.EVENT_COUNT]), 0
        if event_count > len(events):
            self._program.event_capacity = 2 * event_count
            self._restart()
            return
        site_count = self._program.sparse_offsets[-1]
        self._tiles.append(TileErrors(self._masks, *_sort_events(events[:event_count], site_count)))

    def _select_qpu(self, tile: TileErrors, qpu: int) -> TileErrors:
        packed_offsets, sparse_offsets = self._program.packed_offsets, self._program.sparse_offsets
        offsets = tile.offsets[sparse_offsets[qpu] : sparse_offsets[qpu + 1] + 1]
        return TileErrors(
            tile.masks[:, packed_offsets[qpu] : packed_offsets[qpu + 1]],
            offsets - offsets[0],
            tile.events[offsets[0] : offsets[-1]],
        )


def load_kernels() -> None:
    """Compile every kernel of `LinkProgram`, or load it from the cache."""
    parameters = np.zeros(1, columns.PARAMETERS)
    parameters["register_file_size"] = LANE_COUNT
    dtypes = (columns.REQUEST, columns.CLAIM, columns.HOP, columns.RELEASE, columns.IDLE_GROUP)
    rows = (np.zeros(0, dtype) for dtype in (*dtypes, columns.IDLE_SITE))
    arrays: dict[str, Array] = dict(
        zip(Timeline._fields, [parameters, *rows, np.zeros((1, 2), np.int32)], strict=True)
    )
    arrays["packed_offsets"] = arrays["sparse_offsets"] = np.zeros(2, np.int64)
    arrays["busy_times"], arrays["expected_event_count"] = np.zeros(1, np.int64), np.zeros(())
    LinkProgram(arrays).simulate(0, 0, 1)
