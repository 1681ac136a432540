"""The work of a link node: the link timeline for whole tiles of a batch's shots."""

import time
from functools import cached_property
from pathlib import Path

from qpunet.arrays import map_arrays
from qpunet.engine.links import GROUPS_PER_TILE, LinkMember, LinkProgram, LinkRun
from qpunet.engine.streams import TILE_SHOTS, derive_batch_key
from qpunet.nodes.messages import EVENT_FRAME, LinkResult, RunLinks
from qpunet.nodes.task import LoadedPrograms, StepSizer, Task
from qpunet.nodes.transport import Transport
from qpunet.spec.batches import LinkStatistics


class LinkTask(Task):
    """Simulates runs of one or more tiles, and sends every QPU one frame of events per run."""

    role = "link"

    def __init__(self, request: RunLinks, transport: Transport, programs: LoadedPrograms) -> None:
        super().__init__(request.header, transport)
        self._request = request
        self._programs = programs
        self._next_shot = request.shots.first_shot
        self._run: LinkRun | None = None
        self._statistics = LinkStatistics()

    @cached_property
    def _loaded(self) -> tuple[LinkProgram, StepSizer]:
        return self._programs.get(self.header.program_key, self._load_program)

    def _load_program(self) -> tuple[LinkProgram, StepSizer]:
        return LinkProgram(map_arrays(Path(self.header.directory, "link.bin"))), StepSizer()

    def is_runnable(self) -> bool:
        return not self.is_finished

    def estimate_remaining_ns(self) -> float:
        next_shot = self._next_shot + (self._run.simulated_shot_count if self._run else 0)
        return (self._request.shots.end_shot - next_shot) * self._request.shot_ns

    def run_step(self) -> None:
        program, step_sizer = self._loaded
        if self._run is None:
            tile_count = max(step_sizer.unit_count // GROUPS_PER_TILE, 1)
            shot_count = min(
                tile_count * TILE_SHOTS, self._request.shots.end_shot - self._next_shot
            )
            batch_key = derive_batch_key(self.header.stream_key, self.header.batch_index)
            self._member = LinkMember(program, batch_key)
            self._run = LinkRun([self._member], self._next_shot, shot_count)
        start_ns = time.monotonic_ns()
        group_count = self._run.advance(step_sizer.unit_count)
        step_sizer.record_step(group_count, time.monotonic_ns() - start_ns)
        if self._run.is_finished:
            self._finish_run(self._run)
            self._run = None

    def _finish_run(self, run: LinkRun) -> None:
        events, statistics = self._member.take_output()
        for qpu, node in enumerate(self._request.qpu_nodes):
            label = (EVENT_FRAME, qpu, run.first_shot, run.shot_count)
            self._send(node, label, events[qpu], "link")
        self._statistics = self._statistics.merge(statistics)
        self._next_shot += run.shot_count
        if self._next_shot == self._request.shots.end_shot:
            self.results.append(LinkResult(self._statistics))
            self.is_finished = True
