"""What a QPU node runs: one QPU's Pauli frames through one batch."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import xxhash

from qpunet.arrays import Array, ArrayBundle
from qpunet.engine.frame_format import (
    BLOCK_SHOTS,
    BLOCK_WORDS,
    FLIP,
    INSTRUCTION,
    MESSAGE,
    NOISE_BLOCK,
    OUTCOME_COUNT,
    SIZES,
)
from qpunet.engine.frame_kernels import execute_instructions
from qpunet.engine.frame_noise import read_link_tiles, sample_local_noise
from qpunet.engine.streams import TILE_SHOTS, TILE_WORDS
from qpunet.kernels.simd import allocate_aligned
from qpunet.spec.batches import QpuRecord

_SPARE_EVENT_COUNT = 256


class Correction(NamedTuple):
    """One message of correction bits. `payload` is a uint8 array that is never modified."""

    peer: int
    sequence: int
    payload: Array


class FrameProgram:
    """A loaded `qpu-<i>.bin`.

    Rows of the ports are the packed link sites, then the inbox, then the outbox.

    Attributes:
        peers: the QPUs that it sends corrections to or receives them from.
        record_count: its measurement results and probes. Protocol results are not records.
        row_count: the bits per shot that a run allocates, for its workspace and its ports.
    """

    def __init__(self, arrays: ArrayBundle) -> None:
        self.arrays = arrays
        self.sizes: dict[str, int] = dict(
            zip(SIZES.names or (), arrays["sizes"].item(), strict=True)
        )
        self.record_count = self.sizes["records"]
        self._local_site_count = int(arrays["blocks"]["site_count"].sum())
        self.phase_stops: list[int] = arrays["phase_stops"].tolist()
        incoming, outgoing = arrays["incoming"], arrays["outgoing"]
        self.peers: list[int] = np.union1d(incoming["peer"], outgoing["peer"]).tolist()
        self.incoming: dict[tuple[int, int], tuple[int, ...]] = {
            message[:2]: message[2:] for message in incoming.tolist()
        }
        self.outgoing: list[tuple[int, ...]] = outgoing.tolist()
        phase_count = len(self.phase_stops)
        self.awaited_counts: list[int] = np.bincount(incoming["phase"], None, phase_count).tolist()
        self.correction_bit_count = int(outgoing["row_count"].sum())
        input_count = 2 * self.sizes["packed_sites"] + int(incoming["row_count"].sum())
        self.port_count = input_count + self.correction_bit_count
        self.row_count = self.sizes["rows"] + self.port_count + self.record_count

    def list_events(
        self, batch_key: int, first_tile: int, link_events: Sequence[Array], ports: Array
    ) -> tuple[Array, Array]:
        """Return a batch's offsets and events (`frame_noise`), and put packed sites in `ports`."""
        noise = (self.arrays["blocks"], self.arrays["scales"], self.arrays["thresholds"])
        site_counts = packed_count, sparse_count = (
            self.sizes["packed_sites"],
            self.sizes["sparse_sites"],
        )
        tile_count = ports.shape[1] // TILE_WORDS
        offsets = np.empty((tile_count, sparse_count + self._local_site_count + 1), np.int32)
        link_bytes = sum(map(len, link_events)) // tile_count - packed_count * TILE_SHOTS // 4
        mean_count = self.sizes["local_events"] + max(link_bytes // 2 - 2 * sparse_count, 0)
        capacity = mean_count * 9 // 8 + _SPARE_EVENT_COUNT
        while True:
            events, tile = np.empty((tile_count, capacity), np.uint16), 0
            for buffer in link_events:
                if tile >= 0:
                    tile = read_link_tiles(buffer, site_counts, tile, ports, offsets, events)
            if 0 <= tile < tile_count:
                raise ValueError(f"link_events has {tile} tiles, expected {tile_count}")
            if tile >= 0 and sample_local_noise(
                noise, batch_key, first_tile, sparse_count, offsets, events
            ):
                return offsets, events
            capacity *= 2


class FrameRun:
    """One QPU's part of one batch.

    Args:
        link_events: this QPU's buffers from the link nodes, in shot order.
        first_shot: the index in the batch of the run's first shot, a multiple of `TILE_SHOTS`.
    """

    def __init__(
        self,
        program: FrameProgram,
        batch_key: int,
        shot_count: int,
        link_events: Sequence[Array],
        first_shot: int = 0,
    ) -> None:
        sizes, tile_count = program.sizes, -(-shot_count // TILE_SHOTS)
        self._program, self._shot_count = program, shot_count
        row_count, first_tile = program.port_count, first_shot // TILE_SHOTS
        ports = allocate_aligned(row_count * tile_count * TILE_WORDS, np.uint64)
        self._port_bytes, self._row_size = ports.view(np.uint8), tile_count * TILE_WORDS * 8
        self._port_memory = self._port_bytes.data
        ports = ports.reshape(row_count, tile_count * TILE_WORDS)
        records = allocate_aligned(tile_count * program.record_count * TILE_WORDS, np.uint64)
        self._blocks = records.reshape(tile_count * TILE_WORDS // BLOCK_WORDS, -1, BLOCK_WORDS)
        workspace = allocate_aligned(tile_count * sizes["rows"] * TILE_WORDS, np.uint64)
        self._kernel_arguments: tuple[Any, ...] = (
            program.arrays["flips"],
            batch_key,
            first_tile,
            workspace.reshape(tile_count, -1),
            ports,
            self._blocks,
            *program.list_events(batch_key, first_tile, link_events, ports),
        )
        self._awaited = dict(program.incoming)
        self._awaited_counts = list(program.awaited_counts)
        self._next_phase = self._next_instruction = self._sent_count = 0

    @property
    def is_finished(self) -> bool:
        return self._next_phase == len(self._awaited_counts)

    @property
    def can_advance(self) -> bool:
        """Whether the next phase of an unfinished run has all of its corrections."""
        return self._awaited_counts[self._next_phase] == 0

    def deliver(self, peer: int, sequence: int, payload: Any) -> None:
        """Copy in a message from QPU `peer`. `payload` is a contiguous buffer of bytes."""
        phase, first_row, row_count = self._awaited.pop((peer, sequence))
        start = first_row * self._row_size
        self._port_memory[start : start + row_count * self._row_size] = payload
        self._awaited_counts[phase] -= 1

    def advance(self) -> list[Correction]:
        """Run every phase whose corrections have arrived, and return the messages to send."""
        program, phase = self._program, self._next_phase
        while phase < len(self._awaited_counts) and self._awaited_counts[phase] == 0:
            phase += 1
        if phase == self._next_phase:
            return []
        stop = program.phase_stops[phase - 1]
        instructions = program.arrays["instructions"][self._next_instruction : stop]
        execute_instructions(instructions, *self._kernel_arguments)
        self._next_phase, self._next_instruction = phase, stop
        if self.is_finished:
            self._kernel_arguments = ()

        corrections, outgoing, row_size = [], program.outgoing, self._row_size
        while self._sent_count < len(outgoing) and outgoing[self._sent_count][2] < phase:
            peer, sequence, _, first_row, row_count = outgoing[self._sent_count]
            payload = self._port_bytes[first_row * row_size : (first_row + row_count) * row_size]
            corrections.append(Correction(peer, sequence, payload))
            self._sent_count += 1
        return corrections

    @property
    def blocks(self) -> Array:
        """Flips against the reference sample, in blocks whose padding bits are zero."""
        if not self.is_finished:
            raise ValueError(f"{len(self._awaited)} correction messages have not arrived")
        full_count, remainder = divmod(self._shot_count, BLOCK_SHOTS)
        if remainder:
            mask = ((1 << remainder) - 1).to_bytes(BLOCK_SHOTS // 8, "little")
            self._blocks[full_count] &= np.frombuffer(mask, np.uint64)
        return self._blocks[: full_count + (remainder > 0)]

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


def load_kernels() -> None:
    """Compile every kernel of `FrameRun`, or load it from the cache."""
    program = FrameProgram(
        {
            "instructions": np.zeros(0, INSTRUCTION),
            "phase_stops": np.zeros(1, np.int64),
            "incoming": np.zeros(0, MESSAGE),
            "outgoing": np.zeros(0, MESSAGE),
            "flips": np.zeros(0, FLIP),
            "blocks": np.zeros(0, NOISE_BLOCK),
            "scales": np.zeros(0, np.float32),
            "thresholds": np.zeros((0, OUTCOME_COUNT), np.int32),
            "sizes": np.zeros(1, SIZES),
        }
    )
    FrameRun(program, 0, 1, [np.zeros(8, np.uint8)]).advance()
