"""Decodes the sectors of a model in turn.

An exact search takes the shots with few faults. Groups of the others share a few iterations, with
one shot a lane. In a sector with observables, a shot that they leave unsolved then gets every lane,
each with its own random memory strengths. Elimination removes the violations that remain, and an
exact matching shortens chains of edges.
"""

from typing import Any

import numpy as np

from qpunet.simulation.decoding.ensemble.completion import (
    Cluster,
    allocate_cluster,
    complete_solution,
)
from qpunet.simulation.decoding.ensemble.logical_cycles import toggle_lighter_cycles
from qpunet.simulation.decoding.ensemble.merging import merge_lane, toggle_faults
from qpunet.simulation.decoding.ensemble.propagation import load_shots, run_iteration
from qpunet.simulation.decoding.ensemble.rematching import EdgeMatcher, EdgeSums, sum_edges
from qpunet.simulation.decoding.ensemble.search import load_search_model, search_shots
from qpunet.simulation.decoding.ensemble.state import (
    LANES,
    Lanes,
    Sector,
    allocate_lanes,
    load_sector,
)
from qpunet.simulation.decoding.packed_rows import list_defects
from qpunet.simulation.kernels.jit import kernel, leaf_kernel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array, ArrayBundle

_CHUNK_SHOTS = 512
_SOLUTIONS_PER_MERGED_LEG = 2
"""In a large circuit no single lane may converge. A leg after which their merged result has no
violation counts as this many solutions."""

_LANE_CLUSTER_CAPACITY = 32
"""A lane whose completion needs a cluster with more rows is far from a solution, and stops."""


class BpEnsemble:
    """Decodes the arrays of `sectors.build_sectors`. Each thread needs its own instance."""

    def __init__(self, model: ArrayBundle, options: dict[str, Any]) -> None:
        indices = range(int(model["sector_count"][0]))
        sectors = [load_sector(model, index, options) for index in indices]
        self._passes = [(sector, allocate_lanes(sector), EdgeMatcher(sector)) for sector in sectors]
        self._observables = np.vstack([sector.observables for sector in sectors])
        self._search = load_search_model(model) if "fault_nodes" in model else None
        self._announced = None
        if "announced_bits" in model:
            self._announced = SetTable(model["announced_offsets"], model["announced_bits"])

    def predict(self, syndromes: Array) -> Array:
        """Implement `bundles.Predict`."""
        if self._announced is None:
            return self._decode_syndromes(syndromes)
        offsets, nodes = list_defects(syndromes)
        toggles, word_count = self._announced.select(nodes), syndromes.shape[1]
        shots = np.repeat(np.arange(len(syndromes)), np.diff(toggles.offsets[offsets]))
        words = np.pad(syndromes, ((0, 0), (0, self._observables.shape[1])))
        masks = np.uint64(1) << (toggles.elements & 63).astype(np.uint64)
        np.bitwise_xor.at(words, (shots, toggles.elements >> 6), masks)
        flips: Array = words[:, word_count:] ^ self._decode_syndromes(words[:, :word_count].copy())
        return flips

    def _decode_syndromes(self, syndromes: Array) -> Array:
        column_count, word_count = self._observables.shape
        flips = np.zeros((len(syndromes), word_count), np.uint64)
        if self._search:
            search_shots(self._search, syndromes := syndromes.copy(), flips)
        pending_shots = np.flatnonzero(np.bitwise_or.reduce(syndromes, axis=1))
        for start in range(0, len(pending_shots), _CHUNK_SHOTS):
            shots = pending_shots[start : start + _CHUNK_SHOTS]
            solutions = np.zeros((len(shots), -(-column_count // 64)), np.uint64)
            for sector, lanes, matcher in self._passes:
                sums = matcher.allocate_sums(len(shots))
                _decode_shots(sector, lanes, syndromes[shots], solutions, sums)
                flips[shots] ^= matcher.compute_flip_changes(sums)
            offsets, columns = list_defects(solutions)
            np.bitwise_xor.at(flips, np.repeat(shots, np.diff(offsets)), self._observables[columns])
        return flips


@kernel
def _decode_shots(
    sector: Sector, lanes: Lanes, syndromes: Array, solutions: Array, sums: EdgeSums
) -> None:
    """Add the faults of `sector` to `solutions`, which has one solution a shot, and to `sums`."""
    cluster = allocate_cluster(sector, _LANE_CLUSTER_CAPACITY)
    for start in range(0, len(syndromes), LANES):
        end = min(start + LANES, len(syndromes))
        load_shots(sector, lanes, syndromes, solutions, start, end)
        unsolved_lanes = np.int64((1 << end - start) - 1)
        for iteration in range(sector.first_iteration_count):
            ready_lanes = solved_lanes = run_iteration(sector, lanes, 0, iteration) & unsolved_lanes
            if iteration == sector.first_iteration_count - 1 and not sector.leg_count:
                ready_lanes = unsolved_lanes
            for lane in range(LANES):
                if ready_lanes >> lane & 1:
                    solution = solutions[start + lane]
                    toggle_faults(sector, lanes, lane, solution)
                    if not solved_lanes >> lane & 1:
                        _remove_violations(sector, lanes, lane, cluster, solution)
                    toggle_lighter_cycles(sector, lanes, lane, solution)
                    sum_edges(sector, lanes, lane, solution, sums, start + lane)
            unsolved_lanes ^= ready_lanes
            if not unsolved_lanes:
                break
        for shot in range(start, end):
            if unsolved_lanes >> shot - start & 1:
                load_shots(sector, lanes, syndromes, solutions, shot, shot + 1)
                _run_ensemble(sector, lanes, cluster, solutions[shot])
                for row, record in enumerate(lanes.forest):
                    lanes.violations[row * LANES] = -record["is_violated"]
                _remove_violations(sector, lanes, 0, cluster, solutions[shot])
                toggle_lighter_cycles(sector, lanes, 0, solutions[shot])
                sum_edges(sector, lanes, 0, solutions[shot], sums, shot)


@kernel
def _remove_violations(
    sector: Sector, lanes: Lanes, lane: int, cluster: Cluster, solution: Array
) -> None:
    """Complete `solution`, in a larger cluster where `cluster` does not suffice."""
    while not complete_solution(sector, lanes, lane, cluster, solution):
        cluster = allocate_cluster(sector, min(8 * len(cluster.rows), 2 * len(sector.nodes)))


@leaf_kernel
def _run_ensemble(sector: Sector, lanes: Lanes, cluster: Cluster, solution: Array) -> None:
    """Decode the shot that every lane holds. A lane is merged when it converges or its leg ends."""
    for row, record in enumerate(lanes.forest):
        record["is_violated"] = -lanes.signs[row * LANES]
    solution_count, violation_count = np.int64(0), len(lanes.forest)
    for leg in range(1, sector.leg_count + 1):
        merged_lanes = np.int64(0)
        for iteration in range(sector.leg_iteration_count):
            if solution_count >= sector.solution_count:
                return
            solved_lanes = run_iteration(sector, lanes, leg, iteration)
            ready_lanes = -1 if iteration == sector.leg_iteration_count - 1 else solved_lanes
            for lane in range(LANES):
                if (ready_lanes & ~merged_lanes) >> lane & 1:
                    merge_lane(sector, lanes, lane, cluster, solution)
                    solution_count += solved_lanes >> lane & 1
            merged_lanes |= ready_lanes
        previous_count, violation_count = violation_count, 0
        for record in lanes.forest:
            violation_count += record["is_violated"]
        solution_count += _SOLUTIONS_PER_MERGED_LEG * (violation_count == 0)
        # Give up if the remaining legs cannot remove the violations at this leg's rate.
        if violation_count > (sector.leg_count - leg) * max(previous_count - violation_count, 1):
            return
