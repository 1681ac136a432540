"""Every partition strategy respects capacity and balance, and uses the network's shape."""

import math
import subprocess
import sys

import numpy as np
import pytest

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.planner.network import compute_load_limits
from qpunet.simulation.planner.placement.partitions import anneal_partition, build_gate_edges
from qpunet.support.errors import InvalidInputError, RefusalError
from tests.support.simulation import compile_text

STRATEGIES = ["auto", "graph", "hypergraph", "contiguous", "random"]
MEMORY = generate_circuit_text("surface_code:rotated_memory_z", 5, 4, 0.001)


def get_loads(text, network, **plan):
    compiled = compile_text(text, {"network": network, "plan": plan})
    return np.bincount(compiled.plan.routing.placement, minlength=network["qpu_count"])


def generate_chain(qubit_count, seed):
    """Return noncommuting gates along a path whose qubit indices are shuffled."""
    order = np.random.default_rng(seed).permutation(qubit_count)
    layers = [order[: qubit_count // 2 * 2], order[1 : 1 + (qubit_count - 1) // 2 * 2]]
    qubits = " ".join(map(str, order))
    return "".join(f"CZ {' '.join(map(str, layer))}\nH {qubits}\n" for layer in layers * 3)


def test_annealing_cuts_a_shuffled_grid_into_its_quadrants():
    grid = np.arange(100).reshape(10, 10)
    pairs = np.vstack([np.column_stack([x[1:].ravel(), x[:-1].ravel()]) for x in (grid, grid.T)])
    start = np.random.default_rng(0).permutation(100).astype(np.int32) % 4
    placement = anneal_partition(build_gate_edges(pairs.ravel()), start, np.full(4, 25), 3_000_000)
    assert np.bincount(placement).tolist() == [25] * 4
    assert np.count_nonzero(np.diff(placement[pairs])) == 20


@pytest.mark.parametrize("seed", range(5))
def test_annealing_finds_the_clusters_of_a_dense_hypergraph(seed):
    """The lowest connectivity without the limits would have every qubit in one block."""
    rng = np.random.default_rng(seed)
    edges = {tuple(rng.choice(18, 3, False)): 1 for _ in range(40)}
    edges |= {tuple(rng.choice(6, 3, False) * 3 + index % 3): 1 for index in range(90)}
    start = np.arange(18, dtype=np.int32) // 6
    placement = anneal_partition(edges, start, np.full(3, 6), 500_000)
    assert sorted(map(set, placement.reshape(6, 3).T), key=min) == [{0}, {1}, {2}]


QUICK_CUT_SCRIPT = """
import sys
import numpy as np
from qpunet.simulation.planner.placement import partitions

partitions.initialize_partitioner(int(sys.argv[1]))
grid = np.arange(1600).reshape(40, 40)
pairs = np.vstack([np.column_stack([x[1:].ravel(), x[:-1].ravel()]) for x in (grid, grid.T)])
squares = {(x, x + 1, x + 40, x + 41): 1 for x in grid[:-1, :-1].ravel().tolist()}
for edges in (partitions.build_gate_edges(pairs.ravel()), squares):
    print(*partitions.partition_hypergraph(edges, np.full(4, 420), 1600, True, is_quick=True))
"""


def test_quick_cuts_are_short_and_equal_on_any_number_of_threads():
    """A process sets the partitioner's threads only once. Quadrants cut 80 edges of the grid."""
    single, threaded = (
        subprocess.check_output([sys.executable, "-c", QUICK_CUT_SCRIPT, count], text=True)
        for count in ("1", "4")
    )
    assert single == threaded
    for placement in np.array(single.split(), int).reshape(2, 40, 40):
        assert sum(np.count_nonzero(np.diff(placement, axis=axis)) for axis in (0, 1)) < 1.5 * 80


def test_graph_cut_leaves_free_slots_on_every_qpu_for_moved_qubits():
    text = generate_circuit_text("surface_code:rotated_memory_x", 15, 4, 0.001)
    network, plan = {"qpu_count": 14, "data_qubits": 34}, {"partition": "graph", "effort": 0.2}
    assert get_loads(text, network, remote_gate="gate", packing="none", **plan).max() == 34
    assert get_loads(text, network, remote_gate="state", **plan).max() == 33


def test_graph_cut_stays_uneven_where_even_loads_would_split_a_component():
    text = "".join(f"CZ {qubit} {qubit + 1}\nH {qubit}\n" for qubit in range(19) if qubit != 10)
    loads = get_loads(
        text, {"qpu_count": 2, "data_qubits": 11}, partition="graph", remote_gate="state"
    )
    assert sorted(loads) == [9, 11]


def test_load_limits_follow_each_qpu_share():
    slots = np.array([10, 30, 0, 60], np.int32)
    assert compute_load_limits(slots, 50, 0).tolist() == [5, 15, 0, 30]
    assert compute_load_limits(slots, 50, 0.1).tolist() == [5, 16, 0, 33]
    assert compute_load_limits(slots, 50, math.inf).tolist() == [10, 30, 0, 50]


@pytest.mark.parametrize("partition", STRATEGIES)
@pytest.mark.parametrize(
    ("data_qubits", "max_imbalance", "expected_limits"),
    [(50, 0.1, [14] * 4), (50, 0, [13] * 4), ([5, 20, 0, 24], 0.1, [5, 20, 0, 24])],
)
def test_loads_are_spread_within_their_limits(
    partition, data_qubits, max_imbalance, expected_limits
):
    network = {"qpu_count": 4, "data_qubits": data_qubits}
    loads = get_loads(MEMORY, network, partition=partition, max_imbalance=max_imbalance)
    assert loads.sum() == 49
    assert (loads <= expected_limits).all()
    assert np.count_nonzero(loads) == np.count_nonzero(expected_limits)


@pytest.mark.parametrize("partition", STRATEGIES)
def test_infinite_imbalance_uses_one_qpu_if_the_circuit_fits(partition):
    loads = get_loads(MEMORY, {"qpu_count": 4}, partition=partition, max_imbalance=math.inf)
    assert loads.max() == 49


@pytest.mark.parametrize("partition", STRATEGIES)
@pytest.mark.parametrize("text", ["CX 0 5 5 9\nM 0 5 9", "H 0 5 9\nM 0 5 9"])
def test_more_qpus_than_qubits(partition, text):
    assert sorted(get_loads(text, {"qpu_count": 7}, partition=partition)) == [0] * 4 + [1] * 3


def test_circuit_that_does_not_fit_is_refused_with_numbers():
    with pytest.raises(RefusalError, match=r"49 qubits.* 4 QPUs have 48 data qubits"):
        get_loads(MEMORY, {"qpu_count": 4, "data_qubits": 12})


def test_random_partition_follows_the_seed():
    sections = {"network": {"qpu_count": 4}, "plan": {"partition": "random", "remote_gate": "gate"}}
    placements = [
        compile_text(MEMORY, sections, {"seed": s}).plan.routing.placement for s in (1, 1, 2)
    ]
    assert np.array_equal(placements[0], placements[1])
    assert not np.array_equal(placements[0], placements[2])


@pytest.mark.parametrize("remote_gate", ["auto", "gate", "state"])
def test_explicit_partition_is_the_initial_placement(remote_gate):
    plan = {"partition": [2, None, 0, 2, 2], "remote_gate": remote_gate}
    compiled = compile_text("R 0 2\nCX 0 2 3 4 2 3", {"network": {"qpu_count": 3}, "plan": plan})
    assert compiled.plan.routing.placement.tolist() == [2, 0, 2, 2]


@pytest.mark.parametrize(
    ("partition", "error", "message"),
    [
        ([0, 1], InvalidInputError, "qubit 2"),
        ([0, None, 1], InvalidInputError, "qubit 1"),
        ([1, 1, 1], RefusalError, "3 qubits on QPU 1"),
    ],
)
def test_explicit_partition_is_validated(partition, error, message):
    with pytest.raises(error, match=message):
        get_loads("CX 0 1 1 2", {"qpu_count": 2, "data_qubits": 2}, partition=partition)


@pytest.mark.parametrize("partition", ["auto", "graph", "hypergraph"])
def test_shuffled_chain_lies_along_a_line_of_qpus(partition):
    network = {"qpu_count": 12, "data_qubits": 4, "topology": "line"}
    plan = {"partition": partition, "remote_gate": "gate", "objective": "ebits"}
    compiled = compile_text(generate_chain(48, 0), {"network": network, "plan": plan})
    assert compiled.summary["ebits_per_shot"] == 11 * 3


def test_traffic_avoids_a_bad_link():
    link = {"override": [{"qpus": [0, 1], "fidelity": 0.7}]}
    network = {"qpu_count": 3, "data_qubits": 4}
    compiled = compile_text(generate_chain(12, 1), {"network": network, "link": link})
    used_links = [row["qpus"] for row in compiled.summary["links"] if row["pairs_per_shot"]]
    assert sorted(used_links) == [[0, 2], [1, 2]]
