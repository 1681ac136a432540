"""The matcher's rows against SciPy's shortest paths."""

import numpy as np
import pytest
from scipy.sparse import csgraph

from benchmarks.decoding.matching_problems import create_lattice_problem, create_random_problem
from qpunet.simulation.decoding.matching.paths import LABEL_BITS
from qpunet.simulation.decoding.matching.tables import build_matching_tables, load_tables

LATTICE = create_lattice_problem((9, 9, 9), (0.05, 0.01, 0.002), 1, is_periodic=True).graph
THREE_PARTS = create_lattice_problem((22, 10, 10), (0.05, 0.01, 0.02), 1, is_periodic=False).graph
GRAPHS = [LATTICE, THREE_PARTS, *(create_random_problem(seed, 500, 1).graph for seed in range(12))]


def compute_distances(graph):
    """Return the distances between all nodes. The last is the boundary."""
    weights = np.full((graph.node_count + 1,) * 2, np.inf)
    np.minimum.at(weights, tuple(graph.edge_nodes.T), graph.edge_weights)
    return csgraph.dijkstra(csgraph.csgraph_from_dense(weights, null_value=np.inf), directed=False)


@pytest.mark.parametrize("graph", GRAPHS)
def test_rows_have_every_useful_path_within_their_reach(graph):
    _, tables = load_tables(build_matching_tables(*graph))
    distances = compute_distances(graph)
    distances, boundary = distances[:-1, :-1], distances[-1, :-1]
    is_known = (distances >= boundary + boundary[:, None]) | np.eye(len(boundary), dtype=bool)
    far_rows = [rows for level in tables.far_rows for rows in level.T]
    for rows in [tables.near_rows, *far_rows]:
        nodes, columns = np.nonzero(rows["offsets"])
        targets = nodes + rows["offsets"][nodes, columns]
        assert (rows["paths"][nodes, columns] >> LABEL_BITS == distances[nodes, targets]).all()
        is_known[nodes, targets] = True
        is_known[targets, nodes] |= rows is tables.near_rows
        assert is_known[distances < rows["reach"][:, None]].all()


def test_far_rows_of_a_lattice_reach_most_of_their_capacity():
    _, tables = load_tables(build_matching_tables(*LATTICE))
    reaches = tables.far_rows["reach"][-1, :, -1]
    assert (compute_distances(LATTICE)[:-1] < reaches[:, None]).sum(axis=1).min() > 150


def test_tables_do_not_depend_on_the_thread_count():
    expected = build_matching_tables(*THREE_PARTS)
    for thread_count in (2, 5):
        np.testing.assert_equal(
            build_matching_tables(*THREE_PARTS, thread_count=thread_count), expected
        )
