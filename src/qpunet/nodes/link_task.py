"""The work of a link node: the link timeline for whole tiles of a batch's shots."""

import time
from pathlib import Path

from qpunet.arrays import map_arrays
from qpunet.engine.links import LinkProgram
from qpunet.engine.streams import TILE_SHOTS, derive_batch_key
from qpunet.nodes.messages import EVENT_FRAME, LinkResult, RunLinks
from qpunet.nodes.task import ProgramCache, StepSizer, Task
from qpunet.nodes.transport import Transport
from qpunet.spec.batches import LinkStatistics


class LinkTask(Task):
    """Simulates a few tiles per step, and sends every QPU one frame of events per step."""

    role = "link"

    def __init__(self, request: RunLinks, transport: Transport, programs: ProgramCache) -> None:
        super().__init__(request.header, transport)
        self._request = request
        self._programs = programs
        self._next_shot = request.shots.first_shot
        self._statistics = LinkStatistics()

    def _load_program(self) -> tuple[LinkProgram, StepSizer]:
        return LinkProgram(map_arrays(Path(self.header.directory, "link.bin"))), StepSizer()

    def is_runnable(self) -> bool:
        return not self.is_finished

    def estimate_remaining_ns(self) -> float:
        return (self._request.shots.end_shot - self._next_shot) * self._request.shot_ns

    def run_step(self) -> None:
        program, step_sizer = self._programs.get(self.header.program_key, self._load_program)
        first_shot, end_shot = self._next_shot, self._request.shots.end_shot
        shot_count = min(step_sizer.unit_count * TILE_SHOTS, end_shot - first_shot)
        batch_key = derive_batch_key(self.header.stream_key, self.header.batch_index)
        start_ns = time.monotonic_ns()
        output = program.simulate(batch_key, first_shot, shot_count)
        step_sizer.record_step(shot_count // TILE_SHOTS, time.monotonic_ns() - start_ns)
        for qpu, node in enumerate(self._request.qpu_nodes):
            self._send(node, (EVENT_FRAME, qpu, first_shot, shot_count), output.events[qpu], "link")
        self._statistics = self._statistics.merge(output.statistics)
        self._next_shot += shot_count
        if self._next_shot == end_shot:
            self.results.append(LinkResult(self._statistics))
            self.is_finished = True
