"""The work of a decoder node: the tally of some slices of a batch's shots."""

import time
from collections import deque
from functools import cached_property
from pathlib import Path

import numpy as np

from qpunet.arrays import Array, map_arrays
from qpunet.decoding.tally import Tallier
from qpunet.nodes.busy_clock import BusyClock
from qpunet.nodes.connection import retain_payload
from qpunet.nodes.messages import WORD_SHOTS, DecoderResult, Label, RunDecoder, ShotRange
from qpunet.nodes.task import AmortizingStepSizer, ProgramCache, StepSizer, Task
from qpunet.nodes.transport import Transport
from qpunet.spec.batches import Tally

_STEP_RECORD_BYTES = 4 << 20
_CACHE_LINE_SHOTS = 512
_REPORT_INTERVAL_S = 0.5
"""Bounds the work that is lost when an attempt is cancelled."""


class RecordSlice:
    """Every QPU's records for a range of shots, consumed from the first shot on."""

    def __init__(self, shots: ShotRange) -> None:
        self.shots = shots
        self.next_shot = shots.first_shot
        self.qpu_records: dict[int, Array] = {}

    def add_records(self, qpu: int, data: Array) -> None:
        word_count = -(-self.shots.shot_count // WORD_SHOTS)
        self.qpu_records[qpu] = data.view(np.uint64).reshape(-1, word_count)

    def count_cached_shots(self) -> int:
        """Return how many shots' records stay in the cache between their copy and their use."""
        row_count = sum(len(records) for records in self.qpu_records.values())
        block_count = _STEP_RECORD_BYTES * 8 // (max(row_count, 1) * _CACHE_LINE_SHOTS)
        return max(block_count, 1) * _CACHE_LINE_SHOTS

    def take_records(self, max_shot_count: int) -> tuple[Array, int]:
        """Return the next shots' records, stacked in QPU order, and the number of those shots.

        They are whole words if `max_shot_count` allows, and otherwise a part of one word, moved to
        its low bits. Padding bits are zero.
        """
        first_word, first_bit = divmod(self.next_shot - self.shots.first_shot, WORD_SHOTS)
        is_whole_words = first_bit == 0 and max_shot_count >= WORD_SHOTS
        if is_whole_words:
            shot_count = max_shot_count - max_shot_count % WORD_SHOTS
        else:
            shot_count = min(max_shot_count, WORD_SHOTS - first_bit)
        shot_count = min(shot_count, self.shots.end_shot - self.next_shot)
        words = slice(first_word, first_word - (-shot_count // WORD_SHOTS))
        parts = [self.qpu_records[qpu][:, words] for qpu in range(len(self.qpu_records))]
        records = np.ascontiguousarray(np.concatenate(parts))
        if not is_whole_words:
            records >>= np.uint64(first_bit)
            records &= np.uint64((1 << shot_count) - 1)
        self.next_shot += shot_count
        return records, shot_count


class DecoderTask(Task):
    """Tallies each slice once all of its records have arrived, and reports partial tallies."""

    role = "decoder"

    def __init__(
        self, request: RunDecoder, transport: Transport, programs: ProgramCache, clock: BusyClock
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
        return Tallier(*map(map_arrays, paths)), AmortizingStepSizer(_CACHE_LINE_SHOTS)

    def is_runnable(self) -> bool:
        return bool(self._complete_slices)

    def estimate_remaining_ns(self) -> float:
        shot_count = sum(part.shots.end_shot - part.next_shot for part in self._slices.values())
        return shot_count * self._request.shot_ns

    def receive(self, label: Label, payload: memoryview) -> None:
        _, qpu, first_shot, _ = label
        record_slice = self._slices[first_shot]
        record_slice.add_records(qpu, retain_payload(payload))
        if len(record_slice.qpu_records) == self._request.qpu_count:
            self._complete_slices.append(record_slice)

    def run_step(self) -> None:
        record_slice = self._complete_slices[0]
        if self._unreported_tally.shot_count == 0:
            self._report_deadline_s = time.monotonic() + _REPORT_INTERVAL_S
        with self._clock.allow_sleep():
            tallier, step_sizer = self._loaded
            start_ns = time.monotonic_ns()
            max_shot_count = min(step_sizer.unit_count, record_slice.count_cached_shots())
            records, shot_count = record_slice.take_records(max_shot_count)
            tally = tallier.tally(records, shot_count)
        step_sizer.record_step(shot_count, time.monotonic_ns() - start_ns)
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
