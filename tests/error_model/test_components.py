import numpy as np
import pytest
from scipy.sparse import csgraph, csr_array

from qpunet.simulation.error_model import graphs
from qpunet.simulation.error_model.graphs import find_logical_graph, label_nodes


@pytest.mark.parametrize("edge_count", [0, 50, 250, 500, 3000])
def test_labels_equal_those_of_scipy(edge_count):
    ends = np.random.default_rng(edge_count).integers(500, size=(2, edge_count))
    adjacency = csr_array((np.ones(edge_count), tuple(ends)), (500, 500))
    expected = csgraph.connected_components(adjacency, directed=False)[1]
    assert np.array_equal(label_nodes(ends, 500), expected)


def test_each_of_many_observables_reads_only_the_components_of_its_word(monkeypatch):
    count = 640
    # Observable i has a chain from the boundary through two nodes to the boundary.
    nodes = 1 + np.random.default_rng(0).permutation(2 * count).reshape(2, count)
    ends = np.hstack([nodes * [[0], [1]], nodes, nodes[::-1] * [[0], [1]]])
    is_odd = np.eye(3 * count, count, dtype=bool)
    edge_counts = []

    def count_edges(ends, is_odd):
        edge_counts.append(len(is_odd))
        return find_logical_graph(ends, is_odd)

    monkeypatch.setattr(graphs, "find_logical_graph", count_edges)
    masks = np.packbits(is_odd, axis=1, bitorder="little").view(np.uint64)
    found = graphs.find_logical_graphs(ends, masks)
    for index in range(count):
        np.testing.assert_equal(found[index], find_logical_graph(ends, is_odd[:, index]))
    assert max(edge_counts) == 3 * 64
