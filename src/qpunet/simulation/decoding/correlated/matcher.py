"""The Python interface of `matching-correlated`."""

import numpy as np

from qpunet.simulation.decoding.correlated.balls import allocate_balls
from qpunet.simulation.decoding.correlated.propagation import (
    SHOT_COUNT,
    SLOT_BITS,
    WEIGHT_BITS,
    allocate_propagation,
    build_schedule,
)
from qpunet.simulation.decoding.correlated.rows import MAX_WEIGHT, build_rows
from qpunet.simulation.decoding.correlated.shots import Shots, decode_shots
from qpunet.simulation.decoding.ensemble.search import load_search_model, search_shots
from qpunet.simulation.decoding.matching.fallback import build_pymatching
from qpunet.simulation.decoding.matching.shots import UNSOLVED
from qpunet.simulation.decoding.matching.state import allocate_state
from qpunet.simulation.decoding.packed_rows import convert_to_words, list_defects, unpack_mask
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.simulation.kernels.simd import LINE_LANES
from qpunet.support.arrays import Array, ArrayBundle

_FREE_LEVEL_COUNT = 9
"""Up to this level, each pass of the trees triples how often a ball may grow."""


def build_correlated_tables(model: ArrayBundle) -> dict[str, Array]:
    """Return the arrays that `CorrelatedMatcher` needs beside those of `build_weighted_model`."""
    rows = build_rows(model)
    return rows | build_schedule(model, rows.pop("edge_slots"))


class CorrelatedMatcher:
    """Finds exact matchings under each shot's own weights. Each thread needs its own instance.

    Attributes:
        fallback_count: how many shots exceeded a budget and were matched by PyMatching.
    """

    def __init__(self, tables: ArrayBundle) -> None:
        """Use a model and the result of its `build_correlated_tables`."""
        self._tables, self._matched_count = tables, int(tables["node_ranges"][1])
        self._flips = SetTable(tables["flip_offsets"], tables["flip_bits"])
        self._propagation = allocate_propagation(tables)
        self._search = load_search_model(tables) if "fault_nodes" in tables else None
        self._allocate_memory(0)
        self.fallback_count = 0

    def predict(self, syndromes: Array) -> Array:
        """Implement `bundles.Predict`. A component with few faults gets its likeliest error."""
        if self._search is None:
            return self._match_with_flips(syndromes)
        flips = np.zeros((len(syndromes), self._search.observables.shape[1]), np.uint64)
        search_shots(self._search, syndromes := syndromes.copy(), flips)
        is_pending = np.bitwise_or.reduce(syndromes, axis=1) != 0
        flips[is_pending] ^= self._match_with_flips(syndromes[is_pending])
        return flips

    def _match_with_flips(self, syndromes: Array) -> Array:
        if not len(self._flips.elements):
            return self.decode(syndromes)[0]
        offsets, defects = list_defects(syndromes)
        flips, word_count = self._flips.select(defects), self._tables["edge_observables"].shape[1]
        shots = np.repeat(np.arange(len(syndromes)), np.diff(flips.offsets[offsets]))
        rows = np.pad(syndromes, ((0, 0), (0, word_count)))
        masks = np.uint64(1) << (flips.elements & 63).astype(np.uint64)
        np.bitwise_xor.at(rows, (shots, flips.elements >> 6), masks)
        predictions: Array = rows[:, -word_count:]
        return self.decode(np.ascontiguousarray(rows[:, :-word_count]))[0] ^ predictions

    def decode(self, syndromes: Array) -> tuple[Array, Array]:
        """Return the observables that each shot's matching flips, and its weight (int64).

        A result depends on its own shot alone. Unlike `predict`, this applies no herald's flips.

        Raises:
            ValueError: a shot has an odd number of defects in a component without a boundary.
        """
        shots = self._run_kernel(syndromes)
        for shot in np.flatnonzero(shots.weights == UNSOLVED).tolist():
            shots.predictions[shot], shots.weights[shot] = self._decode_over_budget(syndromes[shot])
        return shots.predictions, shots.weights

    def compute_edge_weights(self, syndrome: Array) -> Array:
        """Return the matched edges' weights for one shot that has a matched defect."""
        self._run_kernel(syndrome[None])
        changes = self._propagation.changes[: self._propagation.change_stops[0]]
        slots = changes.view(np.uint64) >> WEIGHT_BITS + SLOT_BITS
        weights: Array = self._tables["edge_weights"].astype(np.int32)
        weights[self._tables["slot_edges"][slots]] = changes & MAX_WEIGHT
        return weights

    def _allocate_memory(self, max_vertex_count: int) -> None:
        self._state = allocate_state(max_vertex_count, self._matched_count)
        self._state.counters["level_count"] = _FREE_LEVEL_COUNT
        self._balls = allocate_balls(self._tables, max_vertex_count)

    def _run_kernel(self, syndromes: Array) -> Shots:
        tables, (offsets, defects) = self._tables, list_defects(syndromes)
        max_size = min(int(np.diff(offsets).max(initial=0)), self._matched_count)
        if max_size > len(self._state.lists):
            self._allocate_memory(max_size + max_size // 8)
        word_count = tables["edge_observables"].shape[1]
        shots = Shots(
            shot_count=len(syndromes),
            word_count=word_count,
            defect_offsets=offsets,
            defects=defects,
            predictions=np.zeros((len(syndromes), word_count), np.uint64),
            weights=np.zeros(len(syndromes), np.int64),
            slot_edges=tables["slot_edges"],
            edge_nodes=tables["edge_nodes"],
            edge_observables=tables["edge_observables"],
            roots=np.empty(max_size + LINE_LANES, np.int32),
            block=np.empty(2 * SHOT_COUNT, np.int64),
        )
        arrays = self._state, self._balls, self._propagation, shots
        decode_shots(arrays, len(tables["node_detectors"]))
        return shots

    def _decode_over_budget(self, syndrome: Array) -> tuple[Array, int]:
        self.fallback_count += 1
        weights, observables = self.compute_edge_weights(syndrome), self._tables["edge_observables"]
        edge_nodes = self._tables["edge_nodes"][: len(weights)]
        matching = build_pymatching(self._matched_count, edge_nodes, weights, observables)
        defects = unpack_mask(syndrome, self._matched_count)
        flips, weight = matching.decode(defects, return_weight=True)
        return convert_to_words(np.packbits(flips, bitorder="little")[None], len(flips))[0], round(
            weight
        )
