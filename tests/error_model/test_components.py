import numpy as np
import pytest
from scipy.sparse import csgraph, csr_array

from qpunet.simulation.error_model.graphs import label_nodes


@pytest.mark.parametrize("edge_count", [0, 50, 250, 500, 3000])
def test_labels_equal_those_of_scipy(edge_count):
    ends = np.random.default_rng(edge_count).integers(500, size=(2, edge_count))
    adjacency = csr_array((np.ones(edge_count), tuple(ends)), (500, 500))
    expected = csgraph.connected_components(adjacency, directed=False)[1]
    assert np.array_equal(label_nodes(ends, 500), expected)
