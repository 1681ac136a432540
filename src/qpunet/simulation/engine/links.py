"""What a link node runs: the link program over whole tiles of a batch.

The buffer for one QPU holds, for each tile in turn and with each part padded to 8 bytes:

- its packed sites: uint64, shape (site_count, 2, TILE_WORDS), the X bits and the Z bits;
- where the events of each block of `MAX_BLOCK_SITES` sparse sites start: int64, shape
  (block_count + 1,), from 0;
- the events, as `frame_format` describes them. An event that occurs twice cancels.
"""

import itertools
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

import numpy as np
import xxhash

from qpunet.simulation.engine import timeline_format as columns
from qpunet.simulation.engine.attempt_log import AttemptLog
from qpunet.simulation.engine.erasures import Erasures
from qpunet.simulation.engine.error_samplers import SAMPLER, ErrorSampler
from qpunet.simulation.engine.fault_format import AttemptFaults, LinkFaults
from qpunet.simulation.engine.link_statistics import Constants, summarize_totals
from qpunet.simulation.engine.requests import Workspace, create_workspace
from qpunet.simulation.engine.streams import TILE_SHOTS
from qpunet.simulation.engine.timeline import simulate_shots
from qpunet.simulation.engine.timeline_format import (
    LANE_COUNT,
    Timeline,
    create_totals,
    get_time_type,
)
from qpunet.spec.batches import LinkStatistics
from qpunet.support.arrays import Array, ArrayBundle
from qpunet.support.errors import QpunetError

GROUPS_PER_TILE = TILE_SHOTS // LANE_COUNT
_NO_DRAW_LIMIT = 1 << 62


class LinkOutput(NamedTuple):
    """One uint8 buffer for each QPU, and the statistics of the simulated shots."""

    events: list[Array]
    statistics: LinkStatistics


class LinkProgram:
    """A loaded `link.bin`, which holds the fields of `Timeline`, `LinkFaults` and `Constants`.

    Attributes:
        attempt_faults: None without `qpu.attempt_dephasing`.
        attempt_candidate_count: the expected candidates of one shot in the attempt log.
        erasures: None without heralded errors of the hardware.
        packed_offsets, sparse_offsets: each QPU's range of sites.
        site_digest: equal for programs with equal `idle_sites`.
        event_capacity: the sparse events of one tile for which a run allocates memory.
    """

    def __init__(self, arrays: ArrayBundle) -> None:
        self.timeline = columns.read_timeline(arrays)
        self.faults = LinkFaults(*(arrays[name] for name in LinkFaults._fields))
        attempt_arrays = [arrays[name] for name in AttemptFaults._fields if name in arrays]
        self.attempt_faults = AttemptFaults(*attempt_arrays) if attempt_arrays else None
        self.attempt_candidate_count = float(arrays.get("attempt_candidate_count", 0))
        erasure_arrays = [arrays[name] for name in Erasures._fields if name in arrays]
        self.erasures = Erasures(*erasure_arrays) if erasure_arrays else None
        self.constants = Constants(*(arrays[name] for name in Constants._fields))
        self.packed_offsets: list[int] = arrays["packed_offsets"].tolist()
        self.sparse_offsets: list[int] = arrays["sparse_offsets"].tolist()
        self.site_digest = arrays["site_digest"].tobytes()
        self.event_capacity = int(arrays["expected_event_count"] * TILE_SHOTS * 1.25) + 1024
        self._timeline_key_mask = int(arrays["timeline_key_mask"])

    @cached_property
    def initial_checksums(self) -> tuple[bytes, bytes]:
        """Of `timeline` and of `faults.idle_sites`, when they were first asked for."""
        return _hash_arrays(*self.timeline), _hash_arrays(self.faults.idle_sites)

    def derive_timeline_key(self, batch_key: int) -> int:
        """Return the key of the streams that set the times; see `streams.derive_batch_key`."""
        return batch_key ^ self._timeline_key_mask

    def simulate(self, batch_key: int, first_shot: int, shot_count: int) -> LinkOutput:
        """Simulate `shot_count` shots from `first_shot`, a multiple of `TILE_SHOTS`."""
        member = LinkMember(self, batch_key)
        run = LinkRun([member], first_shot, shot_count)
        while not run.is_finished:
            run.advance(shot_count)
        return member.take_output()


@dataclass(eq=False)
class LinkMember:
    """One configuration's batch in a `LinkRun`, which sets `sampler` and `statistics`."""

    program: LinkProgram
    batch_key: int
    sampler: ErrorSampler = field(init=False)
    statistics: LinkStatistics = field(init=False)

    @property
    def timeline_key(self) -> int:
        """Equal only for members that have one timeline."""
        return self.program.derive_timeline_key(self.batch_key)

    def take_output(self) -> LinkOutput:
        """Return the results of the finished run, and free the sampler."""
        packed, sparse = self.program.packed_offsets, self.program.sparse_offsets
        ranges = zip(itertools.pairwise(packed), itertools.pairwise(sparse), strict=True)
        buffers = list(itertools.starmap(self.sampler.serialize_sites, ranges))
        del self.sampler
        return LinkOutput(buffers, self.statistics)


def can_share_timeline(members: Sequence[LinkMember]) -> bool:
    """Return whether a `LinkRun` would read, for each member, only copies of its own arrays.

    Equal keys promise that, but the file of one member may be damaged, at any time. Each call
    therefore hashes the shared arrays again, and compares them with the `initial_checksums`.
    """
    timeline, site_tables = _hash_arrays(*members[0].program.timeline), dict[bytes, bytes]()
    for member in members:
        program = member.program
        if program.site_digest not in site_tables:
            site_tables[program.site_digest] = _hash_arrays(program.faults.idle_sites)
        if program.initial_checksums != (timeline, site_tables[program.site_digest]):
            return False
    return len({member.timeline_key for member in members}) == 1


def _hash_arrays(*arrays: Array) -> bytes:
    state = xxhash.xxh3_128()
    for array in arrays:
        state.update(f"{array.dtype} {array.shape}".encode())
        state.update(array.ravel().view(np.uint8).data)
    return state.digest()


class LinkRun:
    """Computes one timeline, and draws on it the errors that each member would get alone.

    It can pause between lane groups: one tile of a large circuit takes seconds.

    Args:
        members: they must have one `timeline_key`.
        first_shot: a multiple of `TILE_SHOTS`.
    """

    _workspace: Workspace
    _next_shot: int
    _summarized_shot: int

    def __init__(self, members: Sequence[LinkMember], first_shot: int, shot_count: int) -> None:
        if len(keys := {member.timeline_key for member in members}) != 1:
            raise ValueError(f"members have {len(keys)} timeline keys, expected 1")
        self.first_shot, self.shot_count = first_shot, shot_count
        # Members with one table of sites run in succession, while it is in the processor's cache.
        self._members = sorted(members, key=lambda member: member.program.site_digest)
        self._program, self._timeline_key = members[0].program, keys.pop()
        self._time_type = get_time_type(self._program.timeline)
        faults = [x for member in members if (x := member.program.attempt_faults)]
        self._log = AttemptLog(
            self._program.timeline,
            self._program.constants.link_qpus if faults else None,
            any(len(tables.stored_pairs) for tables in faults),
            sum(member.program.attempt_candidate_count for member in members),
        )
        self._restart()

    @property
    def is_finished(self) -> bool:
        return self.simulated_shot_count == self.shot_count

    @property
    def simulated_shot_count(self) -> int:
        return self._next_shot - self.first_shot

    def remove_member(self, member: LinkMember) -> None:
        """Stop drawing the errors of `member`."""
        samplers = np.delete(self._workspace.samplers, self._members.index(member))
        self._workspace = self._workspace._replace(samplers=samplers)
        self._members.remove(member)

    def advance(self, max_group_count: int) -> int:
        """Simulate the next lane groups, and return their number."""
        start = self._next_shot
        stop = min(start + max_group_count * LANE_COUNT, self.first_shot + self.shot_count)
        # Sums of int64 times are rounded. Doing so for each tile makes them equal in every slicing.
        rounds_sums = self._time_type is np.int64
        tile_ends = range(start - start % TILE_SHOTS + TILE_SHOTS, stop * rounds_sums, TILE_SHOTS)
        for end in (*tile_ends, stop):
            if not self._simulate_until(end):
                self._restart()
                break
            if self.is_finished or (rounds_sums and end % TILE_SHOTS == 0):
                self._add_statistics()
        return -((start - stop) // LANE_COUNT)

    def _simulate_until(self, end_shot: int) -> bool:
        """Return False if the run has to start again."""
        shots = (self._timeline_key, self._next_shot, end_shot - self._next_shot)
        is_last = end_shot == self.first_shot + self.shot_count
        simulate_shots(self._program.timeline, self._workspace, shots, is_last, self._totals)
        self._next_shot = end_shot
        if self._totals.scalars[columns.ABANDONED]:
            raise QpunetError("a swapped or purified pair took longer than the clock's range")
        samplers = self._workspace.samplers
        overflowed = np.flatnonzero(samplers["event_count"] > samplers["event_capacity"])
        for index in overflowed:
            self._members[index].program.event_capacity = 2 * int(samplers["event_count"][index])
        return not self._log.grow_after_overflow() and len(overflowed) == 0

    def _add_statistics(self) -> None:
        timeline, samplers = self._program.timeline, self._workspace.samplers
        shot_count, self._summarized_shot = self._next_shot - self._summarized_shot, self._next_shot
        for member, sampler in zip(self._members, samplers, strict=True):
            constants = member.program.constants
            added = summarize_totals(timeline, self._totals, constants, sampler, shot_count)
            member.statistics = member.statistics.merge(added)
        for sums in (*self._totals, samplers["infidelity"], samplers["erased_pair_count"]):
            sums[:] = 0

    def _restart(self) -> None:
        tile_count, timeline = -(-self.shot_count // TILE_SHOTS), self._program.timeline
        site_tables: dict[bytes, Array] = {}
        for member in self._members:
            program = member.program
            sites = site_tables.setdefault(program.site_digest, program.faults.idle_sites)
            member.statistics = LinkStatistics()
            member.sampler = ErrorSampler(
                program.faults._replace(idle_sites=sites),
                member.batch_key,
                tile_count,
                (program.packed_offsets[-1], program.sparse_offsets[-1]),
                program.event_capacity,
            )
            if program.attempt_faults:
                member.sampler.add_attempt_faults(program.attempt_faults)
            if program.erasures:
                member.sampler.add_erasures(program.erasures)
        samplers = np.concatenate([member.sampler.initial_row for member in self._members])
        self._workspace = create_workspace(timeline, samplers, _NO_DRAW_LIMIT, self._log.row)
        self._totals = create_totals(timeline)
        self._next_shot = self._summarized_shot = self.first_shot


def load_kernels() -> None:
    """Compile the kernels of `LinkProgram`, or load them from the cache.

    Those for int64 times are rarely needed, and so are compiled on first use.
    """
    parameters = np.zeros(1, columns.PARAMETERS)
    parameters["register_file_size"] = LANE_COUNT
    dtypes = (columns.STEP, columns.INPUT, columns.REQUEST, columns.CLAIM, columns.HOP, np.int32)
    rows = [parameters, *(np.zeros(0, dtype) for dtype in dtypes)]
    timeline = Timeline(*rows, *[np.zeros(1, columns.INPUT)])
    workspace = create_workspace(
        timeline, np.zeros(0, SAMPLER), _NO_DRAW_LIMIT, AttemptLog(timeline).row
    )
    simulate_shots(timeline, workspace, (0, 0, 0), True, create_totals(timeline))
    ErrorSampler(LinkFaults._make(rows[:5])).serialize_sites((0, 0), (0, 0))
