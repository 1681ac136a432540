"""The work of a QPU node: the Pauli frames of its QPUs for one batch."""

from pathlib import Path

import numpy as np

from qpunet.compute.nodes.connection import retain_payload
from qpunet.compute.nodes.messages import (
    CORRECTION_FRAME,
    EVENT_FRAME,
    RECORD_FRAME,
    Label,
    OpenGang,
    QpuResult,
    RunQpus,
)
from qpunet.compute.nodes.task import Task
from qpunet.compute.nodes.transport import Transport
from qpunet.simulation.engine.frame_format import BLOCK_SHOTS
from qpunet.simulation.engine.frames import FrameProgram, FrameRun
from qpunet.simulation.engine.streams import derive_batch_key
from qpunet.spec.batches import QpuRecord
from qpunet.support.arrays import Array, map_arrays, unpack_arrays

_MIN_ADMISSION_BYTES_PER_PHASE = 1 << 18
"""With less work between two exchanges a run mostly waits, and only many runs fill the cores."""


class GangMembership:
    """The QPUs of a gang that run on this node, with their programs."""

    def __init__(self, request: OpenGang) -> None:
        self.local_qpus = request.qpus
        self.peer_nodes = request.peer_nodes
        self._request = request
        self._programs: dict[int, FrameProgram] = {}

    def get_program(self, qpu: int) -> FrameProgram:
        if qpu not in self._programs:
            if qpu in self._request.programs:
                arrays = unpack_arrays(self._request.programs[qpu])
            else:
                arrays = map_arrays(Path(self._request.directory, f"qpu-{qpu}.bin"))
            self._programs[qpu] = FrameProgram(arrays)
        return self._programs[qpu]


class _QpuState:
    """One QPU's inputs. `run` starts once the link events of every shot have arrived."""

    def __init__(self, shot_count: int) -> None:
        self.missing_shot_count = shot_count
        self.events: dict[int, Array] = {}
        self.early_corrections: list[tuple[int, int, Array]] = []
        self.run: FrameRun | None = None


class QpuTask(Task):
    """Advances one QPU per step, as far as the corrections that it has received allow."""

    role = "qpu"

    def __init__(self, request: RunQpus, transport: Transport, gang: GangMembership) -> None:
        super().__init__(request.header, transport)
        self.slices = request.slices
        self._gang = gang
        self._states = {qpu: _QpuState(self.header.shot_count) for qpu in gang.local_qpus}
        self._runnable_qpus: dict[int, None] = {}
        self._has_ready_qpu = False
        self._records: dict[int, QpuRecord] = {}

    def is_runnable(self) -> bool:
        return bool(self._runnable_qpus) and self.slices is not None

    def may_allocate(self) -> bool:
        """Only the start of a run does."""
        return self._states[next(iter(self._runnable_qpus))].run is None

    def receive(self, label: Label, payload: memoryview) -> None:
        if label[0] == EVENT_FRAME:
            _, qpu, first_shot, shot_count = label
            state = self._states[qpu]
            state.events[first_shot] = retain_payload(payload)
            state.missing_shot_count -= shot_count
            if state.missing_shot_count == 0:
                if not self._has_ready_qpu:
                    self._has_ready_qpu = True
                    self._estimate_size(qpu)
                self._runnable_qpus[qpu] = None
        else:
            self._deliver_correction(*label[1:], retain_payload(payload))

    def run_step(self) -> None:
        qpu = next(iter(self._runnable_qpus))
        del self._runnable_qpus[qpu]
        run = self._states[qpu].run or self._start_run(qpu)
        for peer, sequence, payload in run.advance():
            if peer in self._states:
                self._deliver_correction(peer, qpu, sequence, payload)
            else:
                label = (CORRECTION_FRAME, peer, qpu, sequence)
                self._send(self._gang.peer_nodes[peer], label, payload, "correction")
        if run.is_finished:
            self._finish_run(qpu, run)

    def _estimate_size(self, qpu: int) -> None:
        """Set `run_bytes` and `needs_admission`, as if all of the node's QPUs were like `qpu`."""
        program = self._gang.get_program(qpu)
        size = program.row_count * self.header.shot_count // 8
        self.run_bytes = size * len(self._states)
        self.needs_admission = size >= _MIN_ADMISSION_BYTES_PER_PHASE * len(program.phase_stops)

    def _deliver_correction(self, qpu: int, peer: int, sequence: int, payload: Array) -> None:
        state = self._states[qpu]
        if state.run is None:
            state.early_corrections.append((peer, sequence, payload))
        else:
            state.run.deliver(peer, sequence, payload)
            if state.run.can_advance:
                self._runnable_qpus[qpu] = None

    def _start_run(self, qpu: int) -> FrameRun:
        state, header = self._states[qpu], self.header
        batch_key = derive_batch_key(header.stream_key, header.batch_index)
        events = [state.events.pop(first_shot) for first_shot in sorted(state.events)]
        program, allocate = self._gang.get_program(qpu), self._transport.allocate_payload
        state.run = FrameRun(
            program, batch_key, header.shot_count, events, allocate_output=allocate
        )
        for peer, sequence, payload in state.early_corrections:
            state.run.deliver(peer, sequence, payload)
        state.early_corrections.clear()
        return state.run

    def _finish_run(self, qpu: int, run: FrameRun) -> None:
        blocks = run.blocks
        for node, shots in self.slices or ():
            payload = blocks[shots.first_shot // BLOCK_SHOTS : -(-shots.end_shot // BLOCK_SHOTS)]
            label = (RECORD_FRAME, qpu, shots.first_shot, shots.shot_count)
            self._send(node, label, payload.reshape(-1).view(np.uint8), "record")
        self._records[qpu] = run.get_record()
        self._states[qpu].run = None
        if len(self._records) == len(self._states):
            self.results.append(QpuResult(self._records))
            self.is_finished = True
