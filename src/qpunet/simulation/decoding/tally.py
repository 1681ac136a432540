"""Turns the records of a slice of shots into counts."""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.decoding import packed_rows
from qpunet.simulation.decoding.bundles import check_version, create_bundle, encode_text
from qpunet.simulation.decoding.decoders import load_decoder
from qpunet.simulation.decoding.matching import build_matching_tables
from qpunet.simulation.decoding.packed_rows import RecordBlocks
from qpunet.simulation.decoding.readout import get_bit_count, get_parities
from qpunet.simulation.engine.frame_format import BLOCK_SHOTS
from qpunet.spec.batches import Tally
from qpunet.support.arrays import Array, ArrayBundle

MAX_OUTCOME_BITS = 16
"""Circuits without observables count whole outcomes up to this many measurements."""

_CHUNK_BYTES = 1 << 22
"""The working set of a chunk, unless one block needs more. Each costs about 0.3 ms of Python."""


class ScannedChunk(NamedTuple):
    """What `Tallier.tally_range` needs of some blocks of records.

    Attributes:
        event_counts: detection events by QPU and word of shots. The last QPUs may be missing.
        accepted: the packed row of the shots that pass postselection.
        parities: packed rows: the observables, or if there are none the checks and measurements.
        syndromes: of the decoder's nodes, or without observables of the outcome's bits.
    """

    event_counts: Array
    accepted: Array
    parities: Array
    syndromes: Array


class Tallier:
    """Assembles, postselects, decodes and counts the shots of one configuration.

    Counts do not depend on how the shots are sliced. Detection events include discarded shots, as
    in sinter, and every other count excludes them.

    Attributes:
        chunk_block_count: how many blocks of records to pass to `scan_chunk` at once.
    """

    def __init__(self, readout: ArrayBundle, model: ArrayBundle) -> None:
        """Load the arrays of `readout.bin` and `decoder.bin`."""
        check_version(model)
        self._readout = readout
        detectors, node_detectors = get_parities(readout, "detectors"), model["node_detectors"]
        # The decoder's nodes come first, so that one scan counts events and builds syndromes.
        order = np.append(node_detectors, np.delete(np.arange(detectors.set_count), node_detectors))
        self._detectors = detectors.select(order)
        self._detector_qpus = readout["detector_qpus"][order]
        self._postselected = detectors.select(readout["postselected_detectors"])
        self._observables = get_parities(readout, "observables")
        self._node_count = len(node_detectors)
        node_flips = np.packbits(model["target_flips"][node_detectors], bitorder="little")
        self._node_flips = packed_rows.convert_to_words(node_flips[None], self._node_count)
        self._inverted_observables = np.flatnonzero(model["target_flips"][detectors.set_count :])
        self._predict = load_decoder(model, self._observables.set_count)
        # Besides its records and parities, each shot has a few words while it is decoded.
        shot_bits = get_bit_count(readout, "measurements") + detectors.set_count + 3 * 64
        self.chunk_block_count = max(8 * _CHUNK_BYTES // (BLOCK_SHOTS * shot_bits), 1)

    def tally(self, records: Array, shot_count: int) -> Tally:
        """Count the first `shot_count` shots of `records`.

        Args:
            records: uint64, shape (row_count, word_count): flips against the reference sample.
        """
        total, chunk_shots = Tally(), self.chunk_block_count * BLOCK_SHOTS
        for start in range(0, shot_count, chunk_shots):
            count = min(chunk_shots, shot_count - start)
            blocks = RecordBlocks.from_rows(records[:, start // 64 :], count)
            total = total.merge(self.tally_range(self.scan_chunk(blocks, count), 0, count))
        return total

    def scan_chunk(self, blocks: RecordBlocks, shot_count: int) -> ScannedChunk:
        """Do all the work on the first `shot_count` shots of `blocks` that needs no decoder."""
        event_counts, syndromes = packed_rows.scan_parities(
            blocks, self._detectors, shot_count, self._node_count, self._detector_qpus
        )
        accepted = ~np.bitwise_or.reduce(packed_rows.evaluate_parities(blocks, self._postselected))
        if self._observables.set_count:
            parities = packed_rows.evaluate_parities(blocks, self._observables)
            parities[self._inverted_observables] ^= ~np.uint64(0)
            if self._node_flips.any():
                syndromes ^= self._node_flips
            if self._postselected.set_count:
                syndromes *= packed_rows.unpack_mask(accepted, shot_count)[:, None]
            return ScannedChunk(event_counts, accepted, parities, syndromes)
        tables = [get_parities(self._readout, kind) for kind in ("checks", "measurements")]
        parities = np.vstack([packed_rows.evaluate_parities(blocks, table) for table in tables])
        if tables[1].set_count <= MAX_OUTCOME_BITS:
            syndromes = packed_rows.transpose_parities(blocks, tables[1], shot_count)
        return ScannedChunk(event_counts, accepted, parities, syndromes)

    def tally_range(self, chunk: ScannedChunk, start: int, stop: int) -> Tally:
        """Decode and count the shots `start` to `stop` of `chunk`.

        The detection events of a word of 64 shots count in the range that has its first shot.
        """
        first_word, first_bit = divmod(start, 64)
        words = slice(first_word, -(-stop // 64))
        accepted, parities = chunk.accepted[words], chunk.parities[:, words].copy()
        kept = accepted & packed_rows.create_shot_mask(
            first_bit, stop - 64 * first_word, len(accepted)
        )
        count_shots = self._count_errors if self._observables.set_count else self._count_outcomes
        counts = count_shots(parities, kept, chunk.syndromes[start:stop], first_bit)
        qpu_count = int(self._readout["qpu_count"][0])
        events = chunk.event_counts[:qpu_count, -(-start // 64) : words.stop].sum(axis=1).tolist()
        return Tally(
            shot_count=stop - start,
            discards=stop - start - int(np.bitwise_count(kept).sum()),
            qpu_detection_events=events + [0] * (qpu_count - len(events)),
        ).merge(counts)

    def _count_errors(
        self, mispredictions: Array, kept: Array, syndromes: Array, first_bit: int
    ) -> Tally:
        """Decode the shots from `first_bit` on, and clear in `kept` those that are discarded."""
        if self._predict is not None:
            flips = self._predict(syndromes)
            if first_bit:
                flips = np.pad(flips, [(first_bit, 0), (0, 0)])
            packed_rows.apply_flips(mispredictions, flips)
            if 64 * (flips.shape[1] - 1) >= len(mispredictions):
                discards = np.packbits(flips[:, -1] != 0, bitorder="little")
                kept.view(np.uint8)[: len(discards)] &= ~discards
        return Tally(
            errors=packed_rows.count_any(mispredictions, kept),
            observable_errors=packed_rows.count_rows(mispredictions, kept).tolist(),
        )

    def _count_outcomes(self, parities: Array, kept: Array, flips: Array, first_bit: int) -> Tally:
        reference = self._readout["reference_sample"]
        violations, measurements = np.split(parities, [len(parities) - len(reference)])
        impossible_shots = packed_rows.count_any(violations, kept)
        if len(reference) > MAX_OUTCOME_BITS:
            flip_counts = packed_rows.count_rows(measurements, kept)
            kept_count = int(np.bitwise_count(kept).sum())
            one_counts = np.where(reference, kept_count - flip_counts, flip_counts)
            return Tally(measurement_counts=one_counts.tolist(), impossible_shots=impossible_shots)
        is_kept = packed_rows.unpack_mask(kept, first_bit + len(flips))[first_bit:]
        counts = np.bincount(flips.sum(axis=1, dtype=np.int64)[is_kept])
        seen = np.flatnonzero(counts)
        outcomes = seen ^ (reference.astype(np.int64) << np.arange(len(reference))).sum()
        outcome_counts = dict(zip(outcomes.tolist(), counts[seen].tolist(), strict=True))
        return Tally(outcome_counts=outcome_counts, impossible_shots=impossible_shots)


def load_kernels() -> None:
    """Compile or load every kernel that `Tallier.tally` calls, before a process forks."""
    index, offsets = np.zeros(1, np.int32), np.arange(2, dtype=np.int32)
    readout = create_bundle(
        detectors_offsets=offsets,
        detectors_rows=index,
        observables_offsets=offsets,
        observables_rows=index,
        measurements_offsets=offsets,
        measurements_rows=index,
        qpu_count=np.array([1]),
        detector_qpus=index,
        postselected_detectors=index[:0],
    )
    record = np.ones((1, 1), np.uint64)
    model = create_bundle(
        decoder=encode_text("matching"),
        node_detectors=index,
        target_flips=np.zeros(2, np.uint8),
        **build_matching_tables(1, np.array([[0, -1]], np.int32), offsets[1:], record),
    )
    Tallier(readout, model).tally(record, 1)
