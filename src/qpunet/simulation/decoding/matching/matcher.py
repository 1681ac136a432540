"""The matcher's Python interface."""

import functools

import numpy as np

from qpunet.simulation.decoding.matching.candidates import allocate_near_edges
from qpunet.simulation.decoding.matching.contraction import ContractedGraph
from qpunet.simulation.decoding.matching.fallback import FallbackMatcher
from qpunet.simulation.decoding.matching.paths import allocate_search
from qpunet.simulation.decoding.matching.shots import UNSOLVED, Shots, decode_shots
from qpunet.simulation.decoding.matching.state import allocate_state, allocate_syndrome
from qpunet.simulation.decoding.matching.tables import build_matching_tables, load_tables
from qpunet.simulation.decoding.packed_rows import count_defects, list_defects
from qpunet.simulation.kernels.simd import LINE_LANES
from qpunet.support.arrays import Array, ArrayBundle

_NO_DEFECTS, _NO_SYNDROMES = np.zeros(0, np.int32), np.zeros((0, 0), np.uint64)


class Matcher:
    """Finds exact minimum-weight perfect matchings. Each thread needs its own instance.

    Attributes:
        fallback_count: how many shots exceeded a budget and were decoded by PyMatching.
    """

    def __init__(self, tables: ArrayBundle) -> None:
        """Use the result of `build_matching_tables`, without copying it."""
        graph, self._tables = load_tables(tables)
        self._syndrome = allocate_syndrome(graph, allocate_search(graph), self._tables)
        self._state = allocate_state(0, len(self._tables.near_rows))
        self._near_edges = allocate_near_edges()
        self.fallback_count = 0

    def decode(self, defect_offsets: Array, defects: Array) -> tuple[Array, Array]:
        """Match the defects of each shot. A result depends on its own shot alone.

        Args:
            defect_offsets: int64, shape (shot_count + 1,): each shot's range of `defects`.
            defects: int32 nodes, ascending within a shot.

        Returns:
            The observables that each matching flips (uint64, shape (shot_count, word_count)), and
            its weight (int64, shape (shot_count,)).

        Raises:
            ValueError: the arguments are malformed, or a shot has an odd number of defects in a
                component without a boundary.
        """
        sizes = np.diff(defect_offsets, prepend=0, append=len(defects))
        if not len(defect_offsets) or sizes.min() < 0:
            raise ValueError(f"defect_offsets must ascend from 0 to at most {len(defects)}")
        offsets = np.require(defect_offsets, np.int64, ["C", "W"])
        return self._decode_shots(offsets, np.require(defects, np.int32, ["C", "W"]), _NO_SYNDROMES)

    def decode_syndromes(self, syndromes: Array) -> tuple[Array, Array]:
        """Like `decode` for `list_defects(syndromes)`, without writing those lists to memory."""
        syndromes = np.require(syndromes, np.uint64, ["C", "W"])
        return self._decode_shots(count_defects(syndromes), _NO_DEFECTS, syndromes)

    def _decode_shots(
        self, defect_offsets: Array, defects: Array, syndromes: Array
    ) -> tuple[Array, Array]:
        max_size = int((defect_offsets[1:] - defect_offsets[:-1]).max(initial=0))
        if max_size > len(self._state.lists):
            self._state = allocate_state(max_size + max_size // 8, len(self._tables.near_rows))
            self._syndrome.vertices[:] = 0
        shot_count, word_count = len(defect_offsets) - 1, self._tables.edge_observables.shape[1]
        shots = Shots(
            shot_count=shot_count,
            word_count=word_count,
            defect_offsets=defect_offsets,
            defects=defects,
            syndrome_word_count=syndromes.shape[1],
            syndromes=syndromes,
            predictions=np.zeros((shot_count, word_count), np.uint64),
            weights=np.empty(shot_count, np.int64),
            roots=np.empty(max_size + LINE_LANES, np.int32),
            near_edges=self._near_edges,
        )
        self._state.counters["level_count"] = len(self._tables.far_rows)
        decode_shots(self._state, self._syndrome, shots)
        for shot in np.flatnonzero(shots.weights == UNSOLVED).tolist():
            if shots.syndrome_word_count:
                nodes = list_defects(syndromes[shot : shot + 1])[1]
            else:
                nodes = defects[defect_offsets[shot] : defect_offsets[shot + 1]]
            self._fallback.check_shot(shot, nodes)
            shots.predictions[shot], shots.weights[shot] = self._decode_over_budget(nodes)
        return shots.predictions, shots.weights

    def _decode_over_budget(self, defects: Array) -> tuple[Array, int]:
        """Return one shot's prediction and weight, on the contracted graph or from PyMatching."""
        if self._tables.edge_weights.all():
            self.fallback_count += 1
            return self._fallback.decode_shot(defects)
        defects, flips = self._contracted_graph.contract_defects(defects)
        if not len(defects):
            return flips, 0
        predictions, weights = self._contracted_matcher.decode(np.array([0, len(defects)]), defects)
        self.fallback_count = self._contracted_matcher.fallback_count
        return predictions[0] ^ flips, int(weights[0])

    @functools.cached_property
    def _contracted_graph(self) -> ContractedGraph:
        tables = self._tables
        return ContractedGraph(
            len(tables.near_rows), tables.edge_nodes, tables.edge_weights, tables.edge_observables
        )

    @functools.cached_property
    def _contracted_matcher(self) -> "Matcher":
        return Matcher(build_matching_tables(*self._contracted_graph.graph))

    @functools.cached_property
    def _fallback(self) -> FallbackMatcher:
        return FallbackMatcher(self._tables)
