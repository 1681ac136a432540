"""Turns the records of a slice of shots into counts."""

import functools

import numpy as np

from qpunet.arrays import Array, ArrayBundle
from qpunet.decoding import packed_rows
from qpunet.decoding.bundles import check_version, create_bundle, encode_text
from qpunet.decoding.decoders import load_decoder
from qpunet.decoding.matching import build_matching_tables
from qpunet.decoding.readout import get_bit_count, get_parities
from qpunet.engine.simd import VECTOR_LANES
from qpunet.spec.batches import Tally

MAX_OUTCOME_BITS = 16
"""Circuits without observables count whole outcomes up to this many measurements."""

_CHUNK_BYTES = 1 << 20
"""A chunk of shots should fit in the L2 cache, unless that leaves less than one vector a row."""


class Tallier:
    """Assembles, postselects, decodes and counts the shots of one configuration.

    Counts do not depend on how the shots are sliced. Detection events include discarded shots, as
    in sinter, and every other count excludes them.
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
        self._chunk_shots = 64 * self._choose_chunk_words()

    def tally(self, records: Array, shot_count: int) -> Tally:
        """Count the first `shot_count` shots of `records`.

        Args:
            records: uint64, shape (row_count, word_count): flips against the reference sample.
        """
        records = np.ascontiguousarray(records)
        tallies = (
            self._tally_chunk(records, start // 64, min(self._chunk_shots, shot_count - start))
            for start in range(0, shot_count, self._chunk_shots)
        )
        return functools.reduce(Tally.merge, tallies, Tally())

    def _choose_chunk_words(self) -> int:
        # Besides the rows, each shot has a word in the scan's tile and a few while it is decoded.
        bit_count = 64 + self._postselected.set_count + self._observables.set_count
        if not self._observables.set_count:
            bit_count += get_bit_count(self._readout, "checks")
        elif self._predict is not None:
            bit_count += self._node_count + 3 * 64
        return VECTOR_LANES * max(_CHUNK_BYTES // (8 * VECTOR_LANES * bit_count), 1)

    def _tally_chunk(self, records: Array, first_word: int, shot_count: int) -> Tally:
        kept = packed_rows.create_shot_mask(shot_count)
        event_counts, syndromes = packed_rows.scan_parities(
            records, self._detectors, first_word, kept, self._node_count
        )
        qpu_count = int(self._readout["qpu_count"][0])
        qpu_events = packed_rows.sum_by_group(event_counts, self._detector_qpus, qpu_count)
        events = packed_rows.evaluate_parities(records, self._postselected, first_word, len(kept))
        kept &= ~np.bitwise_or.reduce(events)
        if self._observables.set_count:
            counts = self._count_errors(records, first_word, kept, syndromes[:shot_count])
        else:
            counts = self._count_outcomes(records, first_word, kept)
        return Tally(
            shot_count=shot_count,
            discards=shot_count - int(np.bitwise_count(kept).sum()),
            qpu_detection_events=qpu_events.tolist(),
        ).merge(counts)

    def _count_errors(
        self, records: Array, first_word: int, kept: Array, syndromes: Array
    ) -> Tally:
        """Decode the shots of `kept`, and clear in it those that the decoder discards."""
        mistakes = packed_rows.evaluate_parities(records, self._observables, first_word, len(kept))
        mistakes[self._inverted_observables] ^= ~np.uint64(0)
        if self._predict is not None:
            if self._node_flips.any():
                syndromes ^= self._node_flips
            if self._postselected.set_count:
                syndromes *= packed_rows.unpack_mask(kept, len(syndromes))[:, None]
            flips = self._predict(syndromes)
            packed_rows.apply_flips(mistakes, flips)
            if 64 * (flips.shape[1] - 1) >= len(mistakes):
                discards = np.packbits(flips[:, -1] != 0, bitorder="little")
                kept.view(np.uint8)[: len(discards)] &= ~discards
        return Tally(
            errors=packed_rows.count_any(mistakes, kept),
            observable_errors=packed_rows.count_rows(mistakes, kept).tolist(),
        )

    def _count_outcomes(self, records: Array, first_word: int, kept: Array) -> Tally:
        checks, reference = get_parities(self._readout, "checks"), self._readout["reference_sample"]
        violations = packed_rows.evaluate_parities(records, checks, first_word, len(kept))
        impossible_shots = packed_rows.count_any(violations, kept)
        measurements = get_parities(self._readout, "measurements")
        outcome_bits = len(reference) if len(reference) <= MAX_OUTCOME_BITS else 0
        flip_counts, flips = packed_rows.scan_parities(
            records, measurements, first_word, kept, outcome_bits
        )
        if len(reference) > MAX_OUTCOME_BITS:
            kept_count = int(np.bitwise_count(kept).sum())
            one_counts = np.where(reference, kept_count - flip_counts, flip_counts)
            return Tally(measurement_counts=one_counts.tolist(), impossible_shots=impossible_shots)
        patterns = flips.sum(axis=1, dtype=np.int64)[packed_rows.unpack_mask(kept, len(flips))]
        counts = np.bincount(patterns)
        seen = np.flatnonzero(counts)
        outcomes = seen ^ (reference.astype(np.int64) << np.arange(outcome_bits)).sum()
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
