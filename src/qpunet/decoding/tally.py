"""Turns the records of a slice of shots into counts."""

import functools

import numpy as np

from qpunet.arrays import Array, ArrayBundle
from qpunet.decoding import packed_rows
from qpunet.decoding.bundles import check_version, create_bundle, encode_text
from qpunet.decoding.decoders import load_decoder
from qpunet.decoding.matching import build_matching_tables
from qpunet.decoding.readout import get_parities
from qpunet.engine.simd import VECTOR_LANES
from qpunet.spec.batches import Tally

MAX_OUTCOME_BITS = 16
"""Circuits without observables count whole outcomes up to this many measurements."""

_CHUNK_BYTES = 1 << 19
_MAX_CHUNK_WORDS = 512


class Tallier:
    """Assembles, postselects, decodes and counts the shots of one configuration.

    Counts do not depend on how the shots are sliced. Detection events include discarded shots, as
    in sinter, and every other count excludes them.
    """

    def __init__(self, readout: ArrayBundle, model: ArrayBundle) -> None:
        """Load the arrays of `readout.bin` and `decoder.bin`."""
        check_version(model)
        self._readout = readout
        self._detectors = get_parities(readout, "detectors")
        self._observables = get_parities(readout, "observables")
        self._node_detectors = model["node_detectors"]
        detector_flips, observable_flips = np.split(
            model["target_flips"], [self._detectors.set_count]
        )
        self._inverted_detectors = np.flatnonzero(detector_flips)
        self._inverted_observables = np.flatnonzero(observable_flips)
        self._predict = load_decoder(model, self._observables.set_count)
        chunk_words = _CHUNK_BYTES // (8 * max(self._detectors.set_count, 1))
        self._chunk_shots = 64 * min(
            max(chunk_words - chunk_words % VECTOR_LANES, VECTOR_LANES), _MAX_CHUNK_WORDS
        )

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

    def _tally_chunk(self, records: Array, first_word: int, shot_count: int) -> Tally:
        kept = packed_rows.create_shot_mask(shot_count)
        evaluate = functools.partial(
            packed_rows.evaluate_parities, records, first_word=first_word, word_count=len(kept)
        )
        events = evaluate(self._detectors)
        event_counts = packed_rows.count_rows(events, kept)
        qpu_events = np.bincount(
            self._readout["detector_qpus"], event_counts, int(self._readout["qpu_count"][0])
        )
        kept &= ~np.bitwise_or.reduce(events[self._readout["postselected_detectors"]])
        if self._observables.set_count:
            mistakes = evaluate(self._observables)
            mistakes[self._inverted_observables] ^= ~np.uint64(0)
            self._apply_predictions(events, shot_count, kept, mistakes)
            counts = Tally(
                errors=packed_rows.count_any(mistakes, kept),
                observable_errors=packed_rows.count_rows(mistakes, kept).tolist(),
            )
        else:
            counts = self._count_outcomes(
                evaluate(get_parities(self._readout, "measurements")),
                evaluate(get_parities(self._readout, "checks")),
                kept,
            )
        return Tally(
            shot_count=shot_count,
            discards=shot_count - int(np.bitwise_count(kept).sum()),
            qpu_detection_events=qpu_events.astype(np.int64).tolist(),
        ).merge(counts)

    def _apply_predictions(
        self, events: Array, shot_count: int, kept: Array, observables: Array
    ) -> None:
        """Add the decoder's flips to `observables`, and clear the shots it discards in `kept`."""
        if self._predict is None:
            return
        events[self._inverted_detectors] ^= ~np.uint64(0)
        syndromes = packed_rows.transpose_rows(events, self._node_detectors, kept)
        flips = self._predict(syndromes[:shot_count])
        packed_rows.apply_flips(observables, flips)
        if 64 * (flips.shape[1] - 1) >= len(observables):
            discards = np.packbits(flips[:, -1] != 0, bitorder="little")
            kept.view(np.uint8)[: len(discards)] &= ~discards

    def _count_outcomes(self, results: Array, violations: Array, kept: Array) -> Tally:
        results[self._readout["reference_sample"] != 0] ^= ~np.uint64(0)
        impossible_shots = packed_rows.count_any(violations, kept)
        if len(results) > MAX_OUTCOME_BITS:
            measurement_counts = packed_rows.count_rows(results, kept).tolist()
            return Tally(measurement_counts=measurement_counts, impossible_shots=impossible_shots)
        shots = packed_rows.transpose_rows(results, np.arange(len(results), dtype=np.int32), kept)
        counts = np.bincount(shots.sum(axis=1, dtype=np.int64))
        counts[0] -= len(shots) - int(np.bitwise_count(kept).sum())  # Masked shots read as zero.
        values = np.flatnonzero(counts)
        outcome_counts = dict(zip(values.tolist(), counts[values].tolist(), strict=True))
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
