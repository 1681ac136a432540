"""The incremental matching against PyMatching, after every change."""

import numpy as np
import pytest

from qpunet.simulation.decoding.matching.fallback import build_pymatching
from qpunet.simulation.decoding.matching.incremental import (
    clear_defects,
    create_matching,
    toggle_defect,
    update_matching,
)
from qpunet.simulation.kernels.intrinsics import get_pointers
from qpunet.simulation.kernels.jit import kernel


@kernel
def list_labels(arrays, changes):
    matching, labels = get_pointers(arrays), np.empty(len(changes), np.int64)
    clear_defects(matching)
    for index in range(len(changes)):
        for node in changes[index]:
            if node >= 0:
                toggle_defect(matching, node)
        labels[index] = update_matching(matching)
    return labels


def build_triangular_torus(size):
    nodes = np.arange(size * size).reshape(size, size)
    shifts = ((0, 1), (1, 0), (1, 1))
    return np.vstack([np.c_[nodes.ravel(), np.roll(nodes, s, (0, 1)).ravel()] for s in shifts])


@pytest.mark.parametrize("fault_count", [4, 25, 90])
@pytest.mark.parametrize("kind", ["no boundary", "boundary labels", "all labels"])
def test_label_equals_that_of_a_fresh_matching(kind, fault_count):
    generator, size = np.random.default_rng(fault_count), 16
    edges = build_triangular_torus(size)
    if kind != "no boundary":
        edges = np.vstack([edges, np.c_[generator.permutation(size * size)[:20], [-1] * 20]])
    edges = edges.astype(np.int32)
    # Weights of this range make ties too rare to occur.
    weights = generator.integers(1 << 17, 1 << 20, len(edges))
    labels = generator.integers(0, 16, len(edges)) * (
        (edges[:, 1] < 0) | (kind != "boundary labels")
    )
    # A quarter of the faults join distant nodes, which needs large balls and nested blossoms.
    faults = edges[generator.integers(len(edges), size=3000)]
    faults[::4] = generator.integers(size * size, size=faults[::4].shape)
    changes = np.hstack([faults, np.vstack([np.full((fault_count, 2), -1), faults[:-fault_count]])])
    toggles = np.zeros((len(changes), size * size + 1), np.uint8)
    np.bitwise_xor.at(toggles, (np.arange(len(changes))[:, None], changes), 1)
    reference = build_pymatching(size * size, edges, weights, labels[:, None].astype(np.uint64))
    expected = reference.decode_batch(
        np.bitwise_xor.accumulate(toggles[:, :-1]), bit_packed_predictions=True
    )

    matching = create_matching(size * size, edges, weights, labels)
    np.testing.assert_array_equal(list_labels(matching, changes), expected[:, 0])
    assert not matching.is_abandoned


def test_unmatchable_defect_abandons_the_matching():
    matching = create_matching(2, np.array([[0, 1]], np.int32), np.array([5]), np.array([1]))
    list_labels(matching, np.array([[0]]))
    assert matching.is_abandoned


def test_path_beyond_the_range_abandons_the_matching():
    edges = np.c_[np.arange(99), np.arange(1, 100)].astype(np.int32)
    matching = create_matching(100, edges, np.full(99, 1 << 22), np.ones(99, np.int64))
    list_labels(matching, np.array([[0, 99]]))
    assert matching.is_abandoned
