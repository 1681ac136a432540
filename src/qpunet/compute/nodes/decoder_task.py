"""The work of a decoder node: the tally of some slices of a batch's shots."""

import os
import signal
import time
from collections import deque
from functools import cached_property
from pathlib import Path

import numpy as np

from qpunet.compute.nodes.busy_clock import BusyClock
from qpunet.compute.nodes.connection import retain_payload
from qpunet.compute.nodes.messages import WORD_SHOTS, DecoderResult, Label, RunDecoder, ShotRange
from qpunet.compute.nodes.task import AmortizingStepSizer, LoadedPrograms, StepSizer, Task
from qpunet.compute.nodes.transport import Transport
from qpunet.simulation.decoding.packed_rows import RecordBlocks
from qpunet.simulation.decoding.plugins import StalePluginError
from qpunet.simulation.decoding.tally import ScannedChunk, Tallier
from qpunet.simulation.engine.frame_format import BLOCK_SHOTS, BLOCK_WORDS
from qpunet.spec.batches import Tally
from qpunet.support.arrays import Array, map_arrays

_REPORT_INTERVAL_S = 0.5
"""Bounds the work that is lost when an attempt is cancelled."""


class RecordSlice:
    """Every QPU's records for a range of shots, consumed from the first shot on."""

    def __init__(self, shots: ShotRange) -> None:
        self.shots = shots
        self.next_shot = shots.first_shot
        self.qpu_blocks: dict[int, Array] = {}
        self._first_block = shots.first_shot // BLOCK_SHOTS
        self._block_count = -(-shots.end_shot // BLOCK_SHOTS) - self._first_block
        self._chunk: ScannedChunk | None = None
        self._chunk_start = 0

    def add_records(self, qpu: int, data: Array) -> None:
        """Take the bytes of every block of `qpu` that has some of the slice's shots."""
        self.qpu_blocks[qpu] = data.view(np.uint64).reshape(self._block_count, -1, BLOCK_WORDS)

    def tally_shots(self, tallier: Tallier, max_shot_count: int) -> Tally:
        """Count the next shots: at least one, and at most `max_shot_count`."""
        if self._chunk is None:
            self._chunk_start = self.next_shot - self.next_shot % BLOCK_SHOTS
            self._chunk = self._scan_chunk(tallier)
        start, chunk_shot_count = self.next_shot - self._chunk_start, len(self._chunk.syndromes)
        stop = min(start + max_shot_count, chunk_shot_count)
        tally = tallier.tally_range(self._chunk, start, stop)
        self.next_shot += stop - start
        if stop == chunk_shot_count:
            self._chunk = None
        return tally

    @cached_property
    def _blocks(self) -> RecordBlocks:
        arrays = [self.qpu_blocks[qpu] for qpu in range(len(self.qpu_blocks))]
        return RecordBlocks.from_arrays(arrays)

    def _scan_chunk(self, tallier: Tallier) -> ScannedChunk:
        first = self._chunk_start // BLOCK_SHOTS - self._first_block
        blocks = self._blocks.select_blocks(first, tallier.chunk_block_count)
        shot_count = min(blocks.block_count * BLOCK_SHOTS, self.shots.end_shot - self._chunk_start)
        return tallier.scan_chunk(blocks, shot_count)


class DecoderTask(Task):
    """Tallies each slice once all of its records have arrived, and reports partial tallies."""

    role = "decoder"

    def __init__(
        self, request: RunDecoder, transport: Transport, programs: LoadedPrograms, clock: BusyClock
    ) -> None:
        super().__init__(request.header, transport)
        self._request = request
        self._programs = programs
        self._clock = clock
        self._slices = {shots.first_shot: RecordSlice(shots) for shots in request.slices}
        self._complete_slices: deque[RecordSlice] = deque()
        self._unreported_tally = Tally()
        self._report_deadline_s = 0.0

    @cached_property
    def _loaded(self) -> tuple[Tallier, StepSizer]:
        """Held by the task, because other tasks may evict it from the cache between steps."""
        return self._programs.get(self.header.program_key, self._load_tallier)

    def _load_tallier(self) -> tuple[Tallier, StepSizer]:
        paths = (Path(self.header.directory, name) for name in ("readout.bin", "decoder.bin"))
        try:
            return Tallier(*map(map_arrays, paths)), AmortizingStepSizer(BLOCK_SHOTS)
        except StalePluginError:  # The batch runs again on this node's replacement.
            os.kill(os.getpid(), signal.SIGTERM)
            raise

    def is_runnable(self) -> bool:
        return bool(self._complete_slices)

    def estimate_remaining_ns(self) -> float:
        shot_count = sum(part.shots.end_shot - part.next_shot for part in self._slices.values())
        return shot_count * self._request.shot_ns

    def receive(self, label: Label, payload: memoryview) -> None:
        _, qpu, first_shot, _ = label
        record_slice = self._slices[first_shot]
        record_slice.add_records(qpu, retain_payload(payload))
        if len(record_slice.qpu_blocks) == self._request.qpu_count:
            self._complete_slices.append(record_slice)

    def run_step(self) -> None:
        record_slice = self._complete_slices[0]
        if self._unreported_tally.shot_count == 0:
            self._report_deadline_s = time.monotonic() + _REPORT_INTERVAL_S
        with self._clock.allow_sleep():
            tallier, step_sizer = self._loaded
            start_ns = time.monotonic_ns()
            tally = record_slice.tally_shots(tallier, step_sizer.unit_count)
        step_sizer.record_step(tally.shot_count, time.monotonic_ns() - start_ns)
        self._unreported_tally = self._unreported_tally.merge(tally)
        end_shot = record_slice.next_shot
        if end_shot == record_slice.shots.end_shot:
            self._report_tally(end_shot)
            del self._slices[self._complete_slices.popleft().shots.first_shot]
            self.is_finished = not self._slices
        elif end_shot % WORD_SHOTS == 0 and time.monotonic() > self._report_deadline_s:
            self._report_tally(end_shot)

    def _report_tally(self, end_shot: int) -> None:
        tally, self._unreported_tally = self._unreported_tally, Tally()
        shots = ShotRange(end_shot - tally.shot_count, tally.shot_count)
        self.results.append(DecoderResult(shots, tally))
