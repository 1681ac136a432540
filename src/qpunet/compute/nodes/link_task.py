"""The work of a link node: the link timeline and its errors for whole tiles of a batch's shots.

Each attempt has its own task, which reports, fails and is cancelled by itself. The tasks of one
`RunLinks` request form a group, and a step of any of them advances all.
"""

import errno
import time
from collections import defaultdict
from functools import partial
from pathlib import Path
from typing import NamedTuple

from qpunet.compute.nodes.messages import (
    EVENT_FRAME,
    LinkAttempt,
    LinkResult,
    NodeAddress,
    RunLinks,
    ShotRange,
)
from qpunet.compute.nodes.task import LoadedPrograms, StepSizer, Task
from qpunet.compute.nodes.transport import Transport
from qpunet.simulation.engine.links import (
    GROUPS_PER_TILE,
    LinkMember,
    LinkProgram,
    LinkRun,
    can_share_timeline,
)
from qpunet.simulation.engine.streams import TILE_SHOTS, derive_batch_key
from qpunet.spec.batches import LinkStatistics
from qpunet.support.arrays import Array, map_arrays


class _EventFrame(NamedTuple):
    task: "LinkTask"
    node: NodeAddress
    qpu: int
    events: Array


class LinkTask(Task):
    """Sends every QPU of one attempt one frame of events for each run of its group."""

    role = "link"

    def __init__(self, attempt: LinkAttempt, transport: Transport, group: "LinkGroup") -> None:
        super().__init__(attempt.header, transport)
        self._qpu_nodes = attempt.qpu_nodes
        self._statistics = LinkStatistics()
        self.join_group(group)

    def join_group(self, group: "LinkGroup") -> None:
        self._group = group
        group.tasks.append(self)

    def is_runnable(self) -> bool:
        return not self.is_finished

    def list_step_members(self) -> list[Task]:
        return list(self._group.tasks)

    def estimate_remaining_ns(self) -> float:
        return (
            0 if self.is_finished else self._group.estimate_remaining_ns() / len(self._group.tasks)
        )

    def run_step(self) -> None:
        self._group.run_step()

    def close(self) -> None:
        self._group.remove_task(self)

    def take_output(self, member: LinkMember, is_last: bool) -> list[_EventFrame]:
        """Return the frames of a finished run, and keep its statistics."""
        events, statistics = member.take_output()
        self._statistics = self._statistics.merge(statistics)
        if is_last:
            self.results.append(LinkResult(self._statistics))
            self.is_finished = True
        frames = enumerate(zip(self._qpu_nodes, events, strict=True))
        return [_EventFrame(self, node, qpu, buffer) for qpu, (node, buffer) in frames]

    def send_events(self, frame: _EventFrame, shots: ShotRange) -> None:
        label = (EVENT_FRAME, frame.qpu, shots.first_shot, shots.shot_count)
        self._send(frame.node, label, frame.events, "link")


class LinkGroup:
    """Simulates runs of one or more tiles for `tasks`, which have one timeline."""

    def __init__(self, request: RunLinks, programs: LoadedPrograms) -> None:
        self.tasks: list[LinkTask] = []
        self._request = request
        self._programs = programs
        self._members: dict[LinkTask, LinkMember] = {}
        self._initial_members: list[LinkMember] = []
        self._step_sizer = StepSizer()
        self._next_shot = request.shots.first_shot
        self._run: LinkRun | None = None

    def estimate_remaining_ns(self) -> float:
        next_shot = self._next_shot + (self._run.simulated_shot_count if self._run else 0)
        return (self._request.shots.end_shot - next_shot) * self._request.shot_ns

    def remove_task(self, task: LinkTask) -> None:
        if task in self.tasks:
            self.tasks.remove(task)
        if (member := self._members.pop(task, None)) and self._run:
            self._run.remove_member(member)

    def run_step(self) -> None:
        """Advance all tasks. An error that is not one task's own fails them all."""
        try:
            if not self._members:
                self._load_members()
            if self._members:
                self._advance_run()
        except Exception as error:
            for task in list(self.tasks):
                task.fail(error)

    def _load_members(self) -> None:
        for task in list(self.tasks):
            header = task.header
            try:
                path = Path(header.directory, "link.bin")
                program, step_sizers = self._programs.get(
                    header.program_key, partial(_load_program, path)
                )
            except Exception as error:
                task.fail(error)
                continue
            if not self._members:
                self._step_sizer = step_sizers[len(self.tasks)]
            batch_key = derive_batch_key(header.stream_key, header.batch_index)
            self._members[task] = LinkMember(program, batch_key)
        self._initial_members = list(self._members.values())
        if not self._can_share_timeline():
            self._split_members()

    def _split_members(self) -> None:
        """Move the members that cannot share the first one's timeline to one new group.

        Intact programs with equal times can differ in their registers, as with and without attempt
        dephasing. The new group splits again if it has to.
        """
        members = self._initial_members
        checksum = members[0].program.initial_checksums[0]
        self._initial_members = [x for x in members if x.program.initial_checksums[0] == checksum]
        if not self._can_share_timeline():
            del self._initial_members[1:]
        group = LinkGroup(self._request, self._programs)
        for task, member in list(self._members.items()):
            if member not in self._initial_members:
                self.remove_task(task)
                task.join_group(group)

    def _can_share_timeline(self) -> bool:
        return len(self._initial_members) < 2 or can_share_timeline(self._initial_members)

    def _advance_run(self) -> None:
        step_sizer, end_shot = self._step_sizer, self._request.shots.end_shot
        if self._run is None:
            tile_count = max(step_sizer.unit_count // GROUPS_PER_TILE, 1)
            shot_count = min(tile_count * TILE_SHOTS, end_shot - self._next_shot)
            self._run = LinkRun(list(self._members.values()), self._next_shot, shot_count)
        start_ns = time.monotonic_ns()
        group_count = self._run.advance(step_sizer.unit_count)
        step_sizer.record_step(group_count, time.monotonic_ns() - start_ns)
        if self._run.is_finished:
            shots = ShotRange(self._next_shot, self._run.shot_count)
            self._run, self._next_shot = None, shots.end_shot
            if shots.end_shot == end_shot and not self._can_share_timeline():
                raise OSError(errno.EBADMSG, "A link.bin changed during a shared batch")
            self._send_output(shots, shots.end_shot == end_shot)

    def _send_output(self, shots: ShotRange, is_last: bool) -> None:
        """Send node by node, so that each wakes once for all members."""
        members = self._members.items()
        frames = [frame for task, member in members for frame in task.take_output(member, is_last)]
        for frame in sorted(frames, key=lambda frame: frame.node.socket_name):
            frame.task.send_events(frame, shots)


def _load_program(path: Path) -> tuple[LinkProgram, defaultdict[int, StepSizer]]:
    """Return a link program, and its step size for each size of a group."""
    return LinkProgram(map_arrays(path)), defaultdict(StepSizer)
