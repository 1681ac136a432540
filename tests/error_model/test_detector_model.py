import collections

import numpy as np
import pymatching
import pytest
import stim

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.decoding.graph import WEIGHT_SCALE
from qpunet.simulation.decoding.models import add_lookup_tables, build_decoder_model
from qpunet.simulation.decoding.tally import Tallier
from qpunet.simulation.error_model.decomposition import HyperedgeError, split_hyperedges
from qpunet.simulation.error_model.detector_model import build_error_model, build_model_in_stages
from qpunet.simulation.error_model.distance import compute_distance
from qpunet.simulation.error_model.sensitivities import propagate_sensitivities
from qpunet.simulation.kernels import set_pool
from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.spec.configuration import Configuration, hash_circuit_text
from qpunet.support.errors import RefusalError
from tests.support.decoding import (
    create_model,
    create_readout,
    generate_memory,
    generate_repetition_codes,
    sample_shots,
    tally_shots,
)
from tests.support.distributions import find_constant_parities
from tests.support.random_circuits import generate_mirror_circuit, generate_random_circuit

GENERATORS = [
    "repetition_code:memory",
    "surface_code:rotated_memory_x",
    "surface_code:rotated_memory_z",
    "surface_code:unrotated_memory_z",
]


def list_faults(model):
    sets = map(model.faults.get_set, range(model.faults.set_count))
    return dict(zip(map(tuple, sets), model.probabilities, strict=True))


def list_stim_faults(text):
    error_model = stim.Circuit(text).detector_error_model(approximate_disjoint_errors=True)
    detector_count = error_model.num_detectors
    faults = collections.defaultdict(float)
    for error in error_model.flattened():
        if error.type == "error":
            targets = tuple(
                target.val + detector_count * target.is_logical_observable_id()
                for target in error.targets_copy()
            )
            faults[targets] += error.args_copy()[0] * (1 - 2 * faults[targets])
    return faults


@pytest.mark.parametrize("late_rows", [[], [0], [1, 2], [0, 1, 2]])
def test_model_in_stages_has_the_faults_of_the_whole_model(late_rows):
    text = stim.Circuit.generated(
        "color_code:memory_xyz",
        distance=5,
        rounds=3,
        after_clifford_depolarization=0.001,
        before_round_data_depolarization=0.002,
        after_reset_flip_probability=0.003,
    )
    circuit = parse_circuit(str(text))
    staged = build_model_in_stages(circuit, np.array(late_rows, int), lambda call, *x: call(*x))
    expected = list_faults(build_error_model(circuit, should_decompose=True))
    assert list_faults(staged) == pytest.approx(expected, rel=1e-12)


def assert_same_faults(circuit, text, tolerance):
    """Stim approximates some channels that factor exactly, which differs in second order."""
    faults = list_faults(build_error_model(circuit, should_decompose=False))
    assert faults == pytest.approx(dict(list_stim_faults(text)), rel=tolerance, abs=1e-13)


def declare_constant_parities(text):
    """Replace the detectors and observables of `text` with a basis of deterministic ones."""
    circuit = stim.Circuit(text).flattened()
    body = stim.Circuit()
    for instruction in circuit:
        if instruction.name == "ELSE_CORRELATED_ERROR":  # Stim's analysis needs an adjacent E.
            body.append("E", [stim.target_x(0)], 1e-4)
        if instruction.name not in ("DETECTOR", "OBSERVABLE_INCLUDE"):
            body.append(instruction)
    count = body.num_measurements
    samples = body.without_noise().compile_sampler(seed=0).sample(count + 64)
    for index, parity in enumerate(find_constant_parities(samples)):
        targets = [stim.target_rec(record - count) for record in np.flatnonzero(parity)]
        body.append(
            *(("DETECTOR", targets) if index % 5 else ("OBSERVABLE_INCLUDE", targets, index))
        )
    return str(body)


def scale_noise(text, factor):
    circuit = stim.Circuit()
    for instruction in stim.Circuit(text).flattened():
        arguments = np.array(instruction.gate_args_copy())
        is_noisy = stim.gate_data(instruction.name).is_noisy_gate or instruction.name == "MPAD"
        scaled = arguments * (factor if is_noisy else 1)
        circuit.append(instruction.name, instruction.targets_copy(), scaled.tolist())
    return str(circuit)


def compile_distributed(text, remote_gate, packing, partition="random"):
    configuration = Configuration.model_validate(
        {
            "circuit": {"digest": hash_circuit_text(text), "name": "test"},
            "network": {"qpu_count": 3},
            "plan": {"partition": partition, "remote_gate": remote_gate, "packing": packing},
        }
    )
    compiled = compile_configuration(configuration, text)
    return compiled.plan.evaluation.distributed.circuit, compiled.export(should_order_faults=False)


@pytest.mark.parametrize("generator", [*GENERATORS, "color_code:memory_xyz"])
def test_faults_of_memories_equal_stims(generator):
    text = generate_memory(generator, distance=5)
    assert_same_faults(parse_circuit(text), text, 1e-9)


@pytest.mark.parametrize("seed", range(40))
def test_faults_of_random_circuits_equal_stims(seed):
    text = declare_constant_parities(scale_noise(generate_random_circuit(seed, 4, 120), 1e-3))
    assert_same_faults(parse_circuit(text), text, 0.01)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(
    ("remote_gate", "packing"), [("gate", "none"), ("gate", "full"), ("state", "none")]
)
def test_faults_of_distributed_circuits_equal_stims(seed, remote_gate, packing):
    text = scale_noise(generate_mirror_circuit(seed), 1e-3) if seed else generate_memory()
    assert_same_faults(*compile_distributed(text, remote_gate, packing), 0.01)


def test_pauli_targets_of_observables():
    text = """
        RX 0
        CX 0 1
        DEPOLARIZE2(0.01) 0 1
        OBSERVABLE_INCLUDE(0) Y0 Y1
        X_ERROR(0.1) 0
        OBSERVABLE_INCLUDE(1) Z0
        M(0.2) 1
        OBSERVABLE_INCLUDE(1) rec[-1]
    """
    assert_same_faults(parse_circuit(text), text, 1e-9)


@pytest.mark.parametrize(
    ("noise", "expected"),
    [
        ("X_ERROR(1) 0", 1),
        ("X_ERROR(1e-20) 0", 1e-20),
        ("X_ERROR(0.5) 0", 0.5),
        ("Y_ERROR(0.7) 0", 0.7),
        ("DEPOLARIZE1(0.75) 0", 0.5),
        ("DEPOLARIZE1(0.9) 0", 0.6),
        ("DEPOLARIZE2(1) 0 1", 8 / 15),
        ("PAULI_CHANNEL_1(0.25, 0, 0.25) 0", 0.25),
        ("PAULI_CHANNEL_1(0.4, 0.3, 0.3) 0", 0.7),
        ("HERALDED_ERASE(0.4) 0", 0.2),
        ("E(0.5) Z0\nELSE_CORRELATED_ERROR(0.5) Z0\nELSE_CORRELATED_ERROR(0.4) X1 Y0", 0.1),
    ],
)
def test_strong_channels_keep_their_flip_probability(noise, expected):
    model = build_error_model(
        parse_circuit(f"{noise}\nM 0\nDETECTOR rec[-1]"), should_decompose=True
    )
    assert list_faults(model) == pytest.approx({(0,): expected}, rel=1e-7, abs=0)


@pytest.mark.parametrize("seed", range(20))
def test_gauges_are_found_exactly_when_a_detector_is_random(seed):
    body = declare_constant_parities(generate_random_circuit(seed, 3, 25, noise="none") + "M 0 1")
    circuit = stim.Circuit(body)
    samples = circuit.compile_sampler(seed=0).sample(64)
    for record, column in enumerate(samples.T):
        text = f"{body}\nDETECTOR rec[{record - circuit.num_measurements}]"
        expected = circuit.num_detectors if column.any() and not column.all() else -1
        assert propagate_sensitivities(parse_circuit(text)).gauge_target == expected


@pytest.mark.parametrize("generator", GENERATORS)
def test_graph_equals_pymatchings_component_with_the_observable(generator):
    text = generate_memory(generator, distance=5)
    error_model = stim.Circuit(text).detector_error_model(decompose_errors=True)
    model = create_model(text, "pymatching")
    detectors = [*model["node_detectors"].tolist(), None]
    weights, observables = {}, {}
    for first, second, data in pymatching.Matching(error_model).edges():
        if first in detectors:
            key = frozenset((first, second))
            weights[key], observables[key] = WEIGHT_SCALE * data["weight"], len(data["fault_ids"])
        else:
            assert not data["fault_ids"]
    keys = [frozenset(detectors[node] for node in nodes) for nodes in model["edge_nodes"]]
    assert dict(zip(keys, model["edge_weights"], strict=True)) == pytest.approx(weights, abs=0.501)
    assert dict(zip(keys, model["edge_observables"][:, 0], strict=True)) == observables
    assert (len(detectors) <= error_model.num_detectors) == generator.startswith("surface")


def test_parallel_edges_merge_and_keep_the_likelier_observable():
    text = "X_ERROR(0.1) 0\nX_ERROR(0.2) 1\nM 0 1\nDETECTOR rec[-1] rec[-2]\n"
    model = create_model(text + "OBSERVABLE_INCLUDE(0) rec[-1]", "pymatching")
    assert model["edge_weights"].tolist() == [round(WEIGHT_SCALE * np.log(0.74 / 0.26))]
    assert model["edge_observables"].tolist() == [[1]]


@pytest.mark.parametrize("partition", ["graph", "random"])
@pytest.mark.parametrize(
    ("remote_gate", "packing"), [("gate", "none"), ("gate", "full"), ("state", "none")]
)
def test_distributed_error_rate_is_no_worse_than_with_stims_model(partition, remote_gate, packing):
    memory = generate_memory(distance=5, noise=0.001)
    circuit, text = compile_distributed(memory, remote_gate, packing, partition)
    shots = sample_shots(text, 20_000)
    error_model = stim.Circuit(text).detector_error_model(
        decompose_errors=True, approximate_disjoint_errors=True
    )
    predictions = pymatching.Matching(error_model).decode_batch(shots.detectors)
    expected_errors = (predictions != shots.observables).sum()
    tallier = Tallier(create_readout(text), add_lookup_tables(build_decoder_model("auto", circuit)))
    errors = tallier.tally(shots.records, 20_000).errors
    assert 0.85 * expected_errors - 10 < errors < 1.02 * expected_errors + 10


def test_correlated_matching_improves_on_a_distributed_circuit():
    _, text = compile_distributed(generate_memory(distance=5, noise=0.002), "gate", "full", "graph")
    shots = sample_shots(text, 20_000)
    correlated, plain = (
        tally_shots(text, name, shots).errors for name in ("pymatching-correlated", "matching")
    )
    assert 0 < correlated < plain


def build_correlated_model(*qubit_sets):
    """Qubits 0 to 5 have a detector each, and qubit 6 is the observable."""
    lines = [f"E(0.1) {' '.join(f'X{qubit}' for qubit in qubits)}" for qubits in qubit_sets]
    lines += [f"M {qubit}\nDETECTOR rec[-1]" for qubit in range(6)]
    text = "\n".join([*lines, "M 6\nOBSERVABLE_INCLUDE(0) rec[-1]"])
    return build_error_model(parse_circuit(text), should_decompose=True)


def test_hyperedge_takes_the_cover_with_its_observables():
    model = build_correlated_model((0, 1), (2, 3), (0, 2, 6), (1, 3), (0, 1, 2, 3, 6))
    expected = {(0, 1): 0.1, (2, 3): 0.1, (0, 2, 6): 0.18, (1, 3): 0.18}
    assert list_faults(split_hyperedges(model)) == pytest.approx(expected)


def test_hyperedge_may_add_one_new_edge_but_not_two():
    model = build_correlated_model((0, 1), (0, 1, 2, 3, 6))
    expected = {(0, 1): 0.18, (2, 3, 6): 0.1}
    assert list_faults(split_hyperedges(model)) == pytest.approx(expected)
    with pytest.raises(HyperedgeError, match="D0 D1 D2 D3 D4"):
        split_hyperedges(build_correlated_model((0, 1), range(5)))


def test_hyperedge_that_would_lose_its_observable_is_refused():
    with pytest.raises(HyperedgeError, match="D0 D1 D2 D3"):
        split_hyperedges(build_correlated_model((0, 1), (2, 3), (0, 1, 2, 3, 6)))


def test_oversized_model_is_refused(monkeypatch):
    monkeypatch.setattr(set_pool, "MAX_ELEMENT_COUNT", 1 << 10)
    with pytest.raises(RefusalError, match="more than 1,024 entries"):
        create_model(generate_memory(distance=5), "auto")


@pytest.mark.parametrize("generator", [*GENERATORS, "color_code:memory_xyz"])
@pytest.mark.parametrize("distance", [3, 5])
def test_distance_of_memories_equals_stims(generator, distance):
    text = generate_memory(generator, distance)
    expected = len(stim.Circuit(text).shortest_graphlike_error())
    assert compute_distance(parse_circuit(text)) == expected


@pytest.mark.parametrize("seed", range(30))
def test_distance_of_random_graphs_equals_stims(seed):
    random = np.random.default_rng(seed)
    node_count, observable_count = 20, 2
    lines = []
    for _ in range(24):
        qubits = random.choice(node_count, 2 - (seed % 2 and random.random() < 0.15), replace=False)
        flips = node_count + np.flatnonzero(random.random(observable_count) < 0.3)
        lines.append("E(0.1) " + " ".join(f"X{qubit}" for qubit in [*qubits, *flips]))
    lines += [f"M {qubit}\nDETECTOR rec[-1]" for qubit in range(node_count)]
    lines += [f"M {node_count + i}\nOBSERVABLE_INCLUDE({i}) rec[-1]" for i in range(2)]
    text = "\n".join(lines)
    expected = len(stim.Circuit(text).shortest_graphlike_error())
    assert compute_distance(parse_circuit(text)) == expected


def test_distance_without_detectors_or_noise():
    text = "X_ERROR(0.1) 0\nM 0\nOBSERVABLE_INCLUDE(0) rec[-1]"
    assert compute_distance(parse_circuit(text)) == 1
    with pytest.raises(RefusalError, match="no fault flips an observable"):
        compute_distance(parse_circuit(generate_repetition_codes([0])))
    with pytest.raises(RefusalError, match="found no logical error"):
        compute_distance(parse_circuit(text + "\nDETECTOR rec[-1]"))


@pytest.mark.parametrize(
    ("generator", "distance"), [("color_code:memory_xyz", 5), ("color_code:memory_z", 7)]
)
def test_distance_with_hyperedges_equals_stims(generator, distance):
    text = generate_circuit_text(generator, distance, 2, 1e-3)
    errors = stim.Circuit(text).search_for_undetectable_logical_errors(
        dont_explore_detection_event_sets_with_size_above=4,
        dont_explore_edges_with_degree_above=4,
        dont_explore_edges_increasing_symptom_degree=False,
    )
    assert compute_distance(parse_circuit(text)) == len(errors)


def test_two_rare_hyperedges_shorten_the_distance_of_a_large_code():
    text = generate_circuit_text("repetition_code:memory", 41, 60, 1e-3)
    halves = (" X".join(map(str, range(start, 81, 4))) for start in (0, 2))
    faults = "\n".join(f"E(1e-9) X{qubits}" for qubits in halves)
    assert compute_distance(parse_circuit(text.replace("TICK", faults, 1))) == 2
