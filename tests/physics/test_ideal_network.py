"""On an ideal network, every plan gives the input circuit's distribution."""

import itertools
import random
import re

import numpy as np
import pytest
import stim

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.compiler.export import get_export_record_indices
from qpunet.support.errors import RefusalError
from tests.support.distributions import (
    append_pair_parities,
    assert_same_distribution,
    assert_same_rates,
    assert_same_support,
    sample_measurements,
)
from tests.support.random_circuits import (
    generate_mirror_circuit,
    generate_random_circuit,
    generate_reuse_circuit,
)
from tests.support.simulation import IDEAL_NETWORK, compile_text, simulate_batch

QUBIT_COUNT = 8
PARTITIONS = ["auto", "graph", "hypergraph", "contiguous", "random"]
STYLES = [
    {"remote_gate": remote_gate, "packing": packing}
    for remote_gate, packing in [
        *itertools.product(["gate", "auto"], ["none", "full", "auto"]),
        ("state", "auto"),
    ]
]
NETWORKS = {
    "spare_slots": {"qpu_count": 3, "data_qubits": 6},
    "full": {"qpu_count": 4, "data_qubits": 2, "comm_qubits": 2},
    "full_one_qubit_each": {"qpu_count": 8, "data_qubits": 1, "comm_qubits": 3},
    "full_unequal": {"qpu_count": 3, "data_qubits": [1, 5, 2], "comm_qubits": [2, 4, 3]},
}
each_style = pytest.mark.parametrize("style", STYLES, ids=lambda style: "-".join(style.values()))


def assert_exact_equivalence(text, compiled):
    """Check the engine and the export on a circuit without random noise."""
    measurement_count = stim.Circuit(text).num_measurements
    shot_count = measurement_count + 101
    expected = sample_measurements(text, shot_count)
    batch = simulate_batch(compiled, shot_count)
    measurements = batch.get_samples("measurements")
    assert_same_support(measurements, expected)

    columns = get_export_record_indices(compiled.plan.evaluation.distributed.circuit)
    exported = sample_measurements(compiled.export(), shot_count, seed=1)
    columns -= columns.max(initial=-1) + 1  # Count from the end: leading faults add results.
    assert_same_support(exported[:, columns[:measurement_count]], expected)


def assert_same_detection_events(text, batch):
    expected = stim.Circuit(text).compile_detector_sampler(seed=0)
    samples = np.hstack([batch.get_samples("detectors"), batch.get_samples("observables")])
    assert_same_rates(
        append_pair_parities(samples),
        append_pair_parities(expected.sample(len(samples), append_observables=True)),
    )


@pytest.mark.parametrize("network", NETWORKS)
@each_style
@pytest.mark.parametrize("partition", PARTITIONS)
def test_every_plan_is_exact_without_random_noise(partition, style, network):
    seed = f"{partition} {style} {network}"
    sections = {"network": NETWORKS[network], "plan": {"partition": partition, **style}}
    for text in (
        generate_random_circuit(seed, QUBIT_COUNT, 100, "none"),
        generate_random_circuit(seed, QUBIT_COUNT, 100, "certain"),
        generate_mirror_circuit(seed, QUBIT_COUNT, 15, "certain"),
        generate_reuse_circuit(seed, QUBIT_COUNT, 60, "certain"),
    ):
        compiled = compile_text(text, IDEAL_NETWORK, sections)
        assert compiled.summary["ebits_per_shot"] > 0
        assert_exact_equivalence(text, compiled)


@pytest.mark.parametrize("network", NETWORKS)
@each_style
def test_every_style_keeps_the_noisy_distribution(style, network):
    seed = f"{style} {network}"
    sections = {"network": NETWORKS[network], "plan": style}
    text = generate_random_circuit(seed, QUBIT_COUNT, 100)
    batch = simulate_batch(compile_text(text, IDEAL_NETWORK, sections), 20_000)
    assert_same_distribution(batch.get_samples("measurements"), text)

    text = generate_mirror_circuit(seed, QUBIT_COUNT, 15)
    batch = simulate_batch(compile_text(text, IDEAL_NETWORK, sections), 20_000)
    assert_same_detection_events(text, batch)


@pytest.mark.parametrize("network", NETWORKS)
@each_style
def test_pauli_observables_keep_their_distribution(style, network):
    """The final measurements are replaced by observables on Pauli targets."""
    text = generate_mirror_circuit(f"{style} {network}", QUBIT_COUNT, 10)
    indices = itertools.count()
    text, replaced_count = re.subn(
        r"M([XYZ]) (\d+)\nDETECTOR rec\[-1\]",
        lambda match: f"OBSERVABLE_INCLUDE({next(indices)}) {match[1]}{match[2]}",
        text.removesuffix("OBSERVABLE_INCLUDE(0) rec[-1]\n"),
    )
    assert replaced_count == QUBIT_COUNT
    compiled = compile_text(text, IDEAL_NETWORK, {"network": NETWORKS[network], "plan": style})
    assert_same_detection_events(text, simulate_batch(compiled, 20_000))


@pytest.mark.parametrize("generator", ["surface_code:rotated_memory_x", "color_code:memory_xyz"])
@each_style
def test_memory_experiment_keeps_its_detection_events(style, generator):
    text = generate_circuit_text(generator, 5, 3, 0.01)
    sections = {"network": {"qpu_count": 4, "data_qubits": 14}, "plan": style}
    batch = simulate_batch(compile_text(text, IDEAL_NETWORK, sections), 20_000)
    assert_same_detection_events(text, batch)


@pytest.mark.parametrize(
    "noise",
    [
        "X_ERROR(0.3) 0",
        "DEPOLARIZE2(0.3) 0 2",
        "PAULI_CHANNEL_1(0.1, 0.2, 0.3) 0",
        "HERALDED_ERASE(0.3) 0",
        "E(0.3) X0 X1\nELSE_CORRELATED_ERROR(0.5) Y0",
        "M(0.3) 3\nCY rec[-1] 0",
    ],
)
def test_input_noise_on_a_shared_control_reaches_later_gates(noise):
    text = f"I 3\nCX 0 1\n{noise}\nCX 0 2\nM 0 1 2"
    sections = {
        "network": {"qpu_count": 2, "data_qubits": 2},
        "plan": {"partition": [0, 1, 1, 0], "remote_gate": "gate", "packing": "full"},
    }
    batch = simulate_batch(compile_text(text, IDEAL_NETWORK, sections), 20_000)
    assert batch.get_mean("link_ebit_count") == 1
    assert_same_distribution(batch.get_samples("measurements"), text)


def draw_sections(generator):
    """Draw a connected network that holds `QUBIT_COUNT` qubits, and plan options."""
    qpu_count = generator.randint(2, 6)
    data_qubits = [1] * qpu_count
    for _ in range(QUBIT_COUNT - qpu_count + generator.choice([0, 0, 1, 6])):
        data_qubits[generator.randrange(qpu_count)] += 1
    tree = [[generator.randrange(qpu), qpu] for qpu in range(1, qpu_count)]
    min_comm_qubits = generator.randint(1, 4)
    return {
        "network": {
            "qpu_count": qpu_count,
            "data_qubits": data_qubits,
            "comm_qubits": [generator.randint(min_comm_qubits, 4) for _ in data_qubits],
            "topology": generator.choice(["all_to_all", "grid", "ring", "line", tree]),
        },
        "link": {
            "purification_rounds": int(generator.random() < 0.2),
            **generator.choice([{}, {"max_parallel_attempts": 1}]),
        },
        "plan": {
            "partition": generator.choice(PARTITIONS),
            "objective": generator.choice(["accuracy", "ebits", "duration"]),
            "max_imbalance": generator.choice([0.1, "inf"]),
            **generator.choice(STYLES),
        },
    }


def count_sufficient_comm_qubits(sections):
    """A hop's end needs one per purification level, a repeater twice that, a temporary move one
    more."""
    end_count = sections["link"]["purification_rounds"] + 1
    has_repeaters = sections["network"]["topology"] != "all_to_all"
    has_temporary_moves = sections["plan"]["remote_gate"] == "state"
    return max(end_count * (1 + has_repeaters), end_count + has_temporary_moves)


@pytest.mark.parametrize("seed", range(150))
def test_random_network_is_exact_or_lacks_communication_qubits(seed):
    sections = draw_sections(random.Random(seed))
    generate_circuit = generate_reuse_circuit if seed % 2 else generate_random_circuit
    text = generate_circuit(seed, QUBIT_COUNT, 100, "certain")
    try:
        compiled = compile_text(text, IDEAL_NETWORK, sections)
    except RefusalError as error:
        assert "comm_qubits" in str(error)
        assert min(sections["network"]["comm_qubits"]) < count_sufficient_comm_qubits(sections)
    else:
        assert_exact_equivalence(text, compiled)


@pytest.mark.parametrize(
    "text",
    ["", "TICK", "MPAD 1 0", "H 0", "E(1)\nM 7", "CX 0 1\nDETECTOR", "X_ERROR(1) 0 1\nM 0 !1"],
)
def test_degenerate_circuit(text):
    assert_exact_equivalence(text, compile_text(text, IDEAL_NETWORK, {"network": {"qpu_count": 3}}))


def test_largest_qubit_index_needs_no_more_memory_than_a_small_one():
    text = "H {0}\nCX {0} 3\nX 3\nM 3 {0}"
    compiled = compile_text(text.format(16_777_215), IDEAL_NETWORK, {"network": {"qpu_count": 2}})
    measurements = simulate_batch(compiled, 100).get_samples("measurements")
    assert_same_support(measurements, sample_measurements(text.format(0), 100))
