"""What a link node runs: the link program over whole tiles of a batch.

The buffer for one QPU holds, for each tile in turn and with each part padded to 8 bytes:

- its packed sites: uint64, shape (site_count, 2, TILE_WORDS), the X bits and the Z bits;
- where each sparse site's events start: int32, shape (site_count + 1,), from 0;
- the events: uint16, `pauli << TILE_BITS | shot in tile`. An event that occurs twice cancels.
"""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array, ArrayBundle
from qpunet.engine import timeline_format as columns
from qpunet.engine.clock_window import can_use_window
from qpunet.engine.decoherence import ErrorSampler, create_error_sampler, finish_tile
from qpunet.engine.requests import Workspace, create_workspace
from qpunet.engine.streams import TILE_SHOTS, TILE_WORDS
from qpunet.engine.timeline import simulate_shots
from qpunet.engine.timeline_format import (
    LANE_COUNT,
    Timeline,
    TimelineTotals,
    create_totals,
)
from qpunet.errors import QpunetError
from qpunet.kernels.jit import kernel
from qpunet.kernels.simd import load, store
from qpunet.spec.batches import LinkStatistics

GROUPS_PER_TILE = TILE_SHOTS // LANE_COUNT
_NO_DRAW_LIMIT = 1 << 62
_WINDOW_FAILURE_COST = 3
"""A run that has to start again with int32 registers loses what this many others gain."""


class LinkOutput(NamedTuple):
    """One uint8 buffer for each QPU, and the statistics of the simulated shots."""

    events: list[Array]
    statistics: LinkStatistics


@kernel
def _serialize_tiles(
    sampler: ErrorSampler, packed: tuple[int, int], sparse: tuple[int, int]
) -> Array:
    """Return the buffer of the QPU that has the given ranges of `packed` and `sparse` sites."""
    mask_words, offset_count = (packed[1] - packed[0]) * 2 * TILE_WORDS, sparse[1] - sparse[0] + 1
    offset_words, word_count = (offset_count + 1) // 2, 0
    for offsets in sampler.site_offsets:
        word_count += mask_words + offset_words + (offsets[sparse[1]] - offsets[sparse[0]] + 3) // 4
    buffer, position = np.zeros(word_count, np.uint64), 0
    for tile, offsets in enumerate(sampler.site_offsets):
        first_word = (tile * sampler.masks.shape[1] + packed[0]) * 2 * TILE_WORDS
        for word in range(0, mask_words, TILE_WORDS):
            store(buffer, position + word, load(sampler.masks, first_word + word))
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
        for index, event in enumerate(sampler.site_events[tile, start:stop]):
            events[index] = event
        position += (stop - start + 3) // 4
    return buffer.view(np.uint8)


class Constants(NamedTuple):
    """The parts of the statistics that are equal in every shot. Times are ticks; all are int64.

    Attributes:
        busy_times: by QPU, when it would finish if pairs took no time.
        hold_times: by QPU, its slots' time after consumptions, except for kept slots.
        link_qpus: shape (link_count, 2).
        link_slots: by link, the communication qubits that a hop takes at each end.
        direct_counts: by link, its direct requests.
        fresh_infidelities: by link, in units of 1 / `INFIDELITY_SCALE`.
        max_hold_time: a scalar, the longest term of `hold_times`.
    """

    busy_times: Array
    hold_times: Array
    link_qpus: Array
    link_slots: Array
    direct_counts: Array
    fresh_infidelities: Array
    max_hold_time: Array


def summarize_totals(
    timeline: Timeline, totals: TimelineTotals, constants: Constants, shot_count: int
) -> LinkStatistics:
    """Reduce the totals of `shot_count` shots."""
    scalars, links = totals.scalars.tolist(), totals.links.T
    occupied_times = totals.hold_times + constants.hold_times * shot_count
    slot_times = links[columns.SLOT_TIME] * constants.link_slots
    np.add.at(occupied_times, constants.link_qpus.ravel(), np.repeat(slot_times, 2))
    fresh, direct_counts = constants.fresh_infidelities, constants.direct_counts
    max_fresh = int(fresh[direct_counts > 0].max(initial=0))
    stall_times = np.maximum(totals.finish_times - constants.busy_times * shot_count, 0)
    return LinkStatistics(
        duration=scalars[columns.DURATION],
        delivered_pair_count=len(timeline.requests) * shot_count,
        infidelity=scalars[columns.INFIDELITY] + int(fresh @ direct_counts) * shot_count,
        max_infidelity=max(scalars[columns.MAX_INFIDELITY], max_fresh),
        pair_age=scalars[columns.AGE],
        max_pair_age=scalars[columns.MAX_AGE],
        max_hold_time=max(scalars[columns.MAX_HOLD], int(constants.max_hold_time)),
        qpu_occupied_time=occupied_times.tolist(),
        qpu_stall_time=stall_times.tolist(),
        link_ebit_count=(links[columns.EBITS] + direct_counts * shot_count).tolist(),
        link_attempt_count=links[columns.ATTEMPTS].tolist(),
        link_expired_count=links[columns.EXPIRED].tolist(),
    )


class LinkProgram:
    """A loaded `link.bin`.

    Besides the fields of `Timeline` and `Constants`, it holds `packed_offsets` and
    `sparse_offsets`, which give each QPU's range of sites.

    Attributes:
        event_capacity: the sparse events of one tile for which a run allocates memory.
        window_credit: positive while int16 registers are worth a try; see `engine.clock_window`.
    """

    def __init__(self, arrays: ArrayBundle) -> None:
        self.timeline = Timeline(*(arrays[name] for name in Timeline._fields))
        self.constants = Constants(*(arrays[name] for name in Constants._fields))
        self.packed_offsets: list[int] = arrays["packed_offsets"].tolist()
        self.sparse_offsets: list[int] = arrays["sparse_offsets"].tolist()
        self.event_capacity = int(arrays["expected_event_count"] * TILE_SHOTS * 1.25) + 1024
        self.window_credit = int(can_use_window(self.timeline.parameters[0]))

    def simulate(self, batch_key: int, first_shot: int, shot_count: int) -> LinkOutput:
        """Simulate `shot_count` shots from `first_shot`, a multiple of `TILE_SHOTS`."""
        run = LinkRun(self, batch_key, first_shot, shot_count)
        while not run.is_finished:
            run.advance(shot_count)
        buffers = [run.serialize_events(qpu) for qpu in range(len(self.packed_offsets) - 1)]
        return LinkOutput(buffers, run.summarize_statistics())


class LinkRun:
    """A simulation that can pause between lane groups: one tile of a large circuit takes seconds.

    Args:
        first_shot: a multiple of `TILE_SHOTS`.
    """

    _workspace: Workspace
    _next_shot: int

    def __init__(
        self, program: LinkProgram, batch_key: int, first_shot: int, shot_count: int
    ) -> None:
        self.first_shot, self.shot_count = first_shot, shot_count
        self._program, self._batch_key = program, batch_key
        self._uses_window = program.window_credit > 0
        self._restart_sampler()

    @property
    def is_finished(self) -> bool:
        return self._next_shot >= self.first_shot + self.shot_count

    @property
    def simulated_shot_count(self) -> int:
        return min(self._next_shot - self.first_shot, self.shot_count)

    def advance(self, max_group_count: int) -> int:
        """Simulate the next lane groups, and return their number."""
        program, start, sampler = self._program, self._next_shot, self._workspace.sampler
        shot_count = min(max_group_count * LANE_COUNT, self.first_shot + self.shot_count - start)
        simulate_shots(
            program.timeline, self._workspace, (self._batch_key, start, shot_count), self._totals
        )
        self._next_shot += shot_count
        if self._totals.scalars[columns.OUT_OF_WINDOW]:
            self._uses_window = False
            program.window_credit -= _WINDOW_FAILURE_COST
            self._restart_sampler()
        elif self._totals.scalars[columns.ABANDONED]:
            raise QpunetError("a swapped or purified pair took longer than the clock's range")
        elif (event_count := int(sampler.state["event_count"][0])) >= len(sampler.events):
            program.event_capacity = 2 * event_count
            self._restart_sampler()
        elif self.is_finished:
            program.window_credit += self._uses_window
            if self._next_shot % TILE_SHOTS:
                finish_tile(sampler)
        return -(-shot_count // LANE_COUNT)

    def serialize_events(self, qpu: int) -> Array:
        """Return the buffer of `qpu`, once the run has finished."""
        packed, sparse = self._program.packed_offsets, self._program.sparse_offsets
        ranges = (packed[qpu], packed[qpu + 1]), (sparse[qpu], sparse[qpu + 1])
        return _serialize_tiles(self._workspace.sampler, *ranges)

    def summarize_statistics(self) -> LinkStatistics:
        program = self._program
        return summarize_totals(program.timeline, self._totals, program.constants, self.shot_count)

    def _restart_sampler(self) -> None:
        program = self._program
        self._totals = create_totals(program.timeline)
        site_counts = (program.packed_offsets[-1], program.sparse_offsets[-1])
        sampler = create_error_sampler(
            -(-self.shot_count // TILE_SHOTS), site_counts, program.event_capacity
        )
        register_type = np.int16 if self._uses_window else np.int32
        self._workspace = create_workspace(program.timeline, register_type, sampler, _NO_DRAW_LIMIT)
        self._next_shot = self.first_shot


def load_kernels() -> None:
    """Compile every kernel of `LinkProgram`, or load it from the cache."""
    parameters = np.zeros(1, columns.PARAMETERS)
    parameters["register_file_size"] = LANE_COUNT
    dtypes = (columns.STEP, columns.SEGMENT, columns.INPUT, columns.REQUEST, columns.CLAIM)
    rows = [
        parameters,
        *(np.zeros(0, dtype) for dtype in (*dtypes, columns.HOP, columns.IDLE_SITE)),
    ]
    rows += [np.zeros(2, columns.DECAY_CLASS), np.zeros(0, np.int32), np.zeros(1, columns.INPUT)]
    timeline, sampler = Timeline(*rows), create_error_sampler(1)
    for register_type in (np.int16, np.int32):
        workspace = create_workspace(timeline, register_type, sampler, _NO_DRAW_LIMIT)
        simulate_shots(timeline, workspace, (0, 0, 1), create_totals(timeline))
    finish_tile(sampler)
    _serialize_tiles(sampler, (0, 0), (0, 0))
