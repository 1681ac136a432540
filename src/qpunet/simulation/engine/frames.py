"""What a QPU node runs: one QPU's Pauli frames through one batch."""

import array
from collections.abc import Callable, Sequence
from operator import itemgetter
from typing import Any

import numpy as np
import xxhash

from qpunet.simulation.engine.frame_format import (
    BLOCK_SHOTS,
    BLOCK_WORDS,
    INSTRUCTION,
    MESSAGE,
    NOISE_BLOCK,
    OUTCOME_COUNT,
    SIZES,
)
from qpunet.simulation.engine.frame_kernels import ROW_BYTES
from qpunet.simulation.engine.frame_phases import run_correction_phases, run_local_phase
from qpunet.simulation.engine.streams import TILE_SHOTS
from qpunet.spec.batches import QpuRecord
from qpunet.support.arrays import Array, ArrayBundle
from qpunet.support.buffers import get_address

Correction = tuple[int, int, Array]
"""A message: its peer, its sequence number, and a uint8 array that is never modified."""
Allocator = Callable[[int], Array | None]

_LINE_BYTES = 8 * BLOCK_WORDS
_get_local_tables = itemgetter("streams", "blocks", "scales", "thresholds")
_get_local_sizes = itemgetter("local_rows", "packed_sites", "sparse_sites", "local_events")


class FrameProgram:
    """A loaded `qpu-<i>.bin`.

    Attributes:
        peers: the QPUs that it sends corrections to or receives them from.
        record_count: its measurement results and probes. Protocol results are not records.
        row_count: the bits per shot that a run holds, in its workspace, messages and records.
        incoming: by peer and sequence number, a message's port, phase and row count.
        outgoing: by phase, each message's peer, sequence number and range of rows of the outbox.
        run_fields: the first fields of a `RUN` row.
    """

    def __init__(self, arrays: ArrayBundle) -> None:
        self.arrays = arrays
        self.sizes: dict[str, int] = dict(
            zip(SIZES.names or (), arrays["sizes"].item(), strict=True)
        )
        self.record_count = self.sizes["records"]
        self.phase_stops: list[int] = arrays["phase_stops"].tolist()
        incoming, outgoing = arrays["incoming"].tolist(), arrays["outgoing"].tolist()
        self.peers: list[int] = sorted({message[0] for message in incoming + outgoing})
        self.incoming: dict[tuple[int, int], tuple[int, int, int]] = {}
        self.awaited_counts = [0] * len(self.phase_stops)
        for port, (peer, sequence, phase, row_count) in enumerate(incoming, 1):
            self.incoming[peer, sequence] = (port, phase, row_count)
            self.awaited_counts[phase] += 1
        self.outgoing: list[list[tuple[int, int, int, int]]] = [[] for _ in self.phase_stops]
        self.correction_bit_count = 0
        for peer, sequence, phase, row_count in outgoing:
            start = self.correction_bit_count
            self.correction_bit_count += row_count
            self.outgoing[phase].append((peer, sequence, start, start + row_count))
        row_counts = [0, *(message[-1] for message in incoming + outgoing)]
        self.row_count: int = self.sizes["correction_rows"] + sum(row_counts) + self.record_count
        self._tables = (arrays["instructions"], arrays["flips"], np.array(row_counts, np.int64))
        self.run_fields = [*(table.ctypes.data for table in self._tables), self.record_count]


class FrameRun:
    """One QPU's part of one batch. The constructor runs phase 0.

    Args:
        link_events: this QPU's buffers from the link nodes, in shot order.
        first_shot: the index in the batch of the run's first shot, a multiple of `TILE_SHOTS`.
        allocate_output: returns aligned memory of a size for the messages or the records, or None.
    """

    def __init__(
        self,
        program: FrameProgram,
        batch_key: int,
        shot_count: int,
        link_events: Sequence[Array],
        first_shot: int = 0,
        allocate_output: Allocator | None = None,
    ) -> None:
        self._program, self._shot_count = program, shot_count
        self._tile_count = -(-shot_count // TILE_SHOTS)
        self._row_size = row_size = self._tile_count * ROW_BYTES
        self._outbox, outbox = _allocate_lines(
            program.correction_bit_count * row_size, allocate_output
        )
        self._records, records = _allocate_lines(program.record_count * row_size, allocate_output)
        self._workspace = _allocate_lines(program.sizes["correction_rows"] * row_size)
        ports = [0] * (1 + len(program.incoming))
        ports += [outbox + row[2] * row_size for messages in program.outgoing for row in messages]
        self._ports = array.array("q", ports)
        fields = [*program.run_fields, self._ports.buffer_info()[0], records, 0, 0]
        self._run_row = array.array("q", fields)
        self._address = self._run_row.buffer_info()[0]
        self._inbox: list[Array] = []
        self._awaited = dict(program.incoming)
        self._awaited_counts = list(program.awaited_counts)
        self._next_phase = 0
        self._run_local_phase(batch_key, first_shot // TILE_SHOTS, link_events)

    def _run_local_phase(
        self, batch_key: int, first_tile: int, link_events: Sequence[Array]
    ) -> None:
        program, tile = self._program, 0
        tables = _get_local_tables(program.arrays)
        sizes: Any = (program.phase_stops[0], *_get_local_sizes(program.sizes))
        for buffer in link_events:
            batch = (batch_key, first_tile, tile, self._tile_count)
            tile = run_local_phase(self._address, tables, sizes, batch, buffer)
        if tile < self._tile_count:
            raise ValueError(f"link_events has {tile} tiles, expected {self._tile_count}")

    @property
    def is_finished(self) -> bool:
        return self._next_phase == len(self._awaited_counts)

    @property
    def can_advance(self) -> bool:
        """Whether the next phase of an unfinished run has all of its corrections."""
        return self._awaited_counts[self._next_phase] == 0

    def deliver(self, peer: int, sequence: int, payload: Array) -> None:
        """Take a message from QPU `peer`. The run keeps the contiguous uint8 array `payload`."""
        port, phase, row_count = self._awaited.pop((peer, sequence))
        if len(payload) != (size := row_count * self._row_size):
            raise ValueError(f"a message of QPU {peer} has {len(payload)} bytes, expected {size}")
        self._inbox.append(payload)
        self._ports[port] = get_address(payload)
        self._awaited_counts[phase] -= 1

    def advance(self) -> list[Correction]:
        """Run every phase whose corrections have arrived, and return the messages to send."""
        program, first_phase, row_size = self._program, self._next_phase, self._row_size
        phase, stops = first_phase, program.phase_stops
        while phase < len(stops) and self._awaited_counts[phase] == 0:
            phase += 1
        start, stop = stops[max(first_phase - 1, 0)], stops[phase - 1]
        if start < stop:
            rows, row_count = self._workspace[1], program.sizes["correction_rows"]
            run_correction_phases(self._address, start, stop, self._tile_count, rows, row_count)
        self._next_phase = phase
        return [
            (peer, sequence, self._outbox[first_row * row_size : stop_row * row_size])
            for messages in program.outgoing[first_phase:phase]
            for peer, sequence, first_row, stop_row in messages
        ]

    @property
    def blocks(self) -> Array:
        """Flips against the reference sample, in blocks whose padding bits are zero."""
        if not self.is_finished:
            raise ValueError(f"{len(self._awaited)} correction messages have not arrived")
        block_count = self._tile_count * TILE_SHOTS // BLOCK_SHOTS
        blocks = self._records.view(np.uint64).reshape(block_count, -1, BLOCK_WORDS)
        full_count, remainder = divmod(self._shot_count, BLOCK_SHOTS)
        if remainder:
            mask = ((1 << remainder) - 1).to_bytes(BLOCK_SHOTS // 8, "little")
            blocks[full_count] &= np.frombuffer(mask, np.uint64)
        return blocks[: full_count + (remainder > 0)]

    @property
    def records(self) -> Array:
        """`blocks` as packed rows: uint64, shape (record_count, ceil(shot_count / 64))."""
        blocks = self.blocks
        rows = blocks.swapaxes(0, 1).reshape(-1, len(blocks) * BLOCK_WORDS)
        return np.ascontiguousarray(rows[:, : -(-self._shot_count // 64)])

    def get_record(self) -> QpuRecord:
        """Return the digest and counts that the batch commits for this QPU."""
        digest = xxhash.xxh3_128_hexdigest(self.blocks.reshape(-1).data, self._shot_count)
        bit_count = self._program.correction_bit_count * self._shot_count
        return QpuRecord(digest, self._shot_count, bit_count)


def _allocate_lines(size: int, allocate: Allocator | None = None) -> tuple[Array, int]:
    """Return `size` uninitialized bytes that start at a cache line, and their address."""
    if allocate is not None and (memory := allocate(size)) is not None:
        return memory, get_address(memory)
    padded = np.empty(size + _LINE_BYTES, np.uint8)
    address = get_address(padded)
    start = -address % _LINE_BYTES
    return padded[start : start + size], address + start


def load_kernels() -> None:
    """Compile every kernel of `FrameRun`, or load it from the cache."""
    program = FrameProgram(
        {
            "instructions": np.zeros(0, INSTRUCTION),
            "phase_stops": np.zeros(1, np.int64),
            "incoming": np.zeros(0, MESSAGE),
            "outgoing": np.zeros(0, MESSAGE),
            "flips": np.zeros(0, np.uint32),
            "streams": np.zeros(0, np.int64),
            "blocks": np.zeros(0, NOISE_BLOCK),
            "scales": np.zeros(0, np.float32),
            "thresholds": np.zeros((0, OUTCOME_COUNT), np.int32),
            "sizes": np.zeros(1, SIZES),
        }
    )
    FrameRun(program, 0, 1, [np.zeros(8, np.uint8)])
    run_correction_phases(0, 0, 0, 0, 0, 0)
