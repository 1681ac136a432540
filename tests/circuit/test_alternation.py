import itertools
import random
from collections import Counter

import pytest
import stim

from qpunet import Sweep
from qpunet.simulation.circuit.alternation import alternate_rounds, alternate_with_noise
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.noise_model import add_noise
from qpunet.support.errors import InvalidInputError

MEMORY = "surface_code:rotated_memory_x"
PARITY_ROUND = "R 2\n{}\nM 2\n"


def list_gate_layers(text):
    return [
        {frozenset(target.value for target in pair) for pair in instruction.target_groups()}
        for instruction in stim.Circuit(text).flattened()
        if instruction.name in ("CX", "CZ", "SQRT_ZZ", "SQRT_ZZ_DAG")
    ]


def count_applications(text):
    return Counter(
        (item.name, *item.gate_args_copy(), *map(str, group))
        for item in stim.Circuit(text).flattened()
        for group in item.target_groups()
    )


def compile_to_cz(circuit, merges_hadamards, has_ticks):
    """Return a flattened, shuffled circuit without coordinates that has CZ in place of CX."""
    labels = random.Random(1).sample(range(500), circuit.num_qubits)
    lines, pending = [], set()

    def flush_hadamards(qubits):
        if flushed := sorted(pending.intersection(qubits)):
            lines.append(f"H {' '.join(map(str, flushed))}")
            pending.difference_update(flushed)

    for item in circuit.flattened():
        if item.name in ("DETECTOR", "OBSERVABLE_INCLUDE") or (item.name == "TICK" and has_ticks):
            lines.append(str(item))
        elif item.name not in ("QUBIT_COORDS", "TICK"):
            qubits = [labels[target.value] for target in item.targets_copy()]
            rotated = {"H": qubits, "CX": qubits[1::2], "RX": qubits, "MX": qubits}.get(
                item.name, []
            )
            pending ^= set(rotated) if item.name in ("CX", "MX") else set()
            if item.name != "H":
                flush_hadamards(qubits)
                name = {"CX": "CZ", "RX": "R", "MX": "M"}.get(item.name, item.name)
                lines.append(f"{name} {' '.join(map(str, qubits))}")
            pending ^= set(rotated)
            flush_hadamards([] if merges_hadamards else qubits)
    return "\n".join(lines)


def assert_alternates(text, layer_count):
    result = alternate_rounds(text)
    layers = list_gate_layers(text)
    rounds = [layers[i : i + layer_count] for i in range(0, len(layers), layer_count)]
    expected = [layer for i, gates in enumerate(rounds) for layer in gates[:: (-1) ** i]]
    assert list_gate_layers(result) == expected
    original, alternated = stim.Circuit(text), stim.Circuit(result)
    assert alternated.has_all_flows(original.flow_generators(), unsigned=True)
    assert (alternated.reference_sample() == original.reference_sample()).all()
    return result


@pytest.mark.parametrize("rounds", [2, 3, 6, 7])
@pytest.mark.parametrize("noise_model", ["standard", "si1000"])
@pytest.mark.parametrize(
    ("generator", "distance", "layer_count"),
    [
        (MEMORY, 3, 4),
        ("color_code:memory_xyz", 5, 6),
        ("toric_code:memory_z", 3, 4),
        ("bicycle_code:memory_x", 6, 7),
    ],
)
def test_generated_rounds_alternate(generator, distance, layer_count, noise_model, rounds):
    text = generate_circuit_text(generator, distance, rounds, 0.00123456789, noise_model)
    result = assert_alternates(text, layer_count)
    assert count_applications(result) == count_applications(text)
    assert ("REPEAT" in result) == (rounds > 3)


@pytest.mark.parametrize("has_ticks", [False, True])
@pytest.mark.parametrize("merges_hadamards", [False, True])
def test_compiled_files_alternate_with_the_noise_of_each_gate(merges_hadamards, has_ticks):
    circuit = stim.Circuit.generated(MEMORY, distance=5, rounds=4)
    result = assert_alternates(
        add_noise(compile_to_cz(circuit, merges_hadamards, has_ticks), 0.001), 4
    )
    noiseless = "\n".join(line for line in result.splitlines() if "(0.001)" not in line)
    model = stim.Circuit(result).detector_error_model()
    assert model.approx_equals(
        stim.Circuit(add_noise(noiseless, 0.001)).detector_error_model(), atol=1e-12
    )
    assert len(model.shortest_graphlike_error()) == 5


def test_folded_and_flattened_text_give_one_circuit():
    text = generate_circuit_text(MEMORY, 3, 8, 0.001)
    flattened = alternate_rounds(str(stim.Circuit(text).flattened()))
    assert stim.Circuit(alternate_rounds(text)).flattened() == stim.Circuit(flattened)


@pytest.mark.parametrize(
    ("forward", "backward"),
    [
        (
            "DEPOLARIZE2(0.1) 0 2;CX 0 2;DEPOLARIZE2(0.2) 1 2;CX 1 2",
            "DEPOLARIZE2(0.2) 1 2;CX 1 2;DEPOLARIZE2(0.1) 0 2;CX 0 2",
        ),
        (
            "X_ERROR(0.3) 2;CX 0 2;Z_ERROR(0.1) 0 2;CX 1 2;Z_ERROR(0.2) 1 2;X_ERROR(0.4) 2",
            "X_ERROR(0.3) 2;CX 1 2;Z_ERROR(0.2) 1 2;CX 0 2;Z_ERROR(0.1) 0 2;X_ERROR(0.4) 2",
        ),
        (
            "CX 0 2;DEPOLARIZE2(0.1) 0 2;CX 1 2;DEPOLARIZE2(0.1) 1 2;DEPOLARIZE1(0.2) 0 1 2",
            "CX 1 2;DEPOLARIZE2(0.1) 1 2;CX 0 2;DEPOLARIZE2(0.1) 0 2;DEPOLARIZE1(0.2) 0 1 2",
        ),
        ("CX 0 2;CX 1 2;DEPOLARIZE2(0.1) 1 2", "CX 1 2;DEPOLARIZE2(0.1) 1 2;CX 0 2"),
        (
            "CX 0 2;E(0.1) X0 X2;CX 1 2;E(0.2) X1 X2;ELSE_CORRELATED_ERROR(0.3) Z1",
            "CX 1 2;E(0.2) X1 X2;ELSE_CORRELATED_ERROR(0.3) Z1;CX 0 2;E(0.1) X0 X2",
        ),
        ("CX 0 2;I[delay=1ms] 0 1;CX 1 2", "CX 1 2;I[delay=1ms] 0 1;CX 0 2"),
        (
            "Z_ERROR(0.1) 0 2;CX 0 2;Z_ERROR(0.2) 1 2;CX 1 2",
            "Z_ERROR(0.2) 1 2;CX 1 2;Z_ERROR(0.1) 0 2;CX 0 2",
        ),
        (
            "X_ERROR(0.1) 0;CX 0 2;X_ERROR(0.2) 1;CX 1 2",
            "X_ERROR(0.2) 1;CX 1 2;X_ERROR(0.1) 0;CX 0 2",
        ),
        (
            "DEPOLARIZE2(0.1) 0 2;CX 0 2;DEPOLARIZE2(0.2) 0 2;CX 0 2",
            "DEPOLARIZE2(0.2) 0 2;CX 0 2;DEPOLARIZE2(0.1) 0 2;CX 0 2",
        ),
        ("CX 0 2;CX 1 2;DEPOLARIZE2(0.1) 0 2 1 2", "CX 1 2;CX 0 2;DEPOLARIZE2(0.1) 0 2 1 2"),
        ("DEPOLARIZE2(0.1) 0 2 1 2;CX 0 2;CX 1 2", "DEPOLARIZE2(0.1) 0 2 1 2;CX 1 2;CX 0 2"),
        ("CX 0 2 1 2", "CX 1 2 0 2"),
        ("TICK;Z_ERROR(0.1) 0 1;CX 0 2;TICK;CX 1 2", "TICK;Z_ERROR(0.1) 0 1;CX 1 2;TICK;CX 0 2"),
        ("CX 0 2;TICK;X 0;TICK;CX 1 2", "CX 1 2;TICK;X 0;TICK;CX 0 2;X 2"),
    ],
)
def test_reversed_round(forward, backward):
    forward, backward = (PARITY_ROUND.format(x.replace(";", "\n")) for x in (forward, backward))
    assert stim.Circuit(alternate_rounds(forward * 2)) == stim.Circuit(forward + backward)


def test_checks_that_are_measured_in_turn_each_alternate():
    z_check, x_check = "CX 0 2\nTICK\nCX 1 2\nMR 2\n", "CX 3 0\nTICK\nCX 3 1\nMRX 3\n"
    pairs = [
        sorted(*layer) for layer in list_gate_layers(alternate_rounds((z_check + x_check) * 2))
    ]
    assert pairs == [[0, 2], [1, 2], [0, 3], [1, 3], [1, 2], [0, 2], [1, 3], [0, 3]]


@pytest.mark.parametrize(
    ("gates", "message"),
    [
        ("CX 0 1\nCX 1 2", "line 6, 'CX 0 1'.* another effect in reverse order"),
        ("CX 0 2\nHERALDED_ERASE(0.1) 0\nCX 1 2", "line 8.* heralds"),
        ("CX 0 1\nZ_ERROR(0.1) 2 3\nCX 3 2\nZ_ERROR(0.1) 0 1", "line 9.* before it or after it"),
        (
            "X_ERROR(0.1) 2\nCX 0 2\nX_ERROR(0.2) 2\nCX 1 2\nX_ERROR(0.3) 2",
            "line 11.* before it or after it",
        ),
        ("MPP Z0*Z1", "no round of two-qubit gates"),
    ],
)
def test_refusal_names_the_reason(gates, message):
    with pytest.raises(InvalidInputError, match=message):
        alternate_rounds(PARITY_ROUND.format(gates) * 2)


@pytest.mark.parametrize("model", ["standard", "si1000"])
def test_file_without_ticks_gets_the_noise_of_its_alternated_gates(model):
    forward = PARITY_ROUND.format("CX 0 2\nZ 0\nZ 0\nZ 0\nCX 1 2")
    backward = PARITY_ROUND.format("CX 1 2\nZ 0\nZ 0\nZ 0\nCX 0 2")
    options = {"noise": 0.01, "noise_model": model, "alternate_rounds": True}
    readout = "M 0 1\n" + "".join(f"DETECTOR rec[-{lookback}]\n" for lookback in range(1, 5))
    circuit = {"path": stim.Circuit(forward * 2 + readout)} | options
    (text,) = Sweep(circuit=circuit, network={"qpu_count": 2}).submission.circuits.values()
    expected = stim.Circuit(add_noise(forward + backward + readout, 0.01, model))
    actual = stim.Circuit(text.decode()).detector_error_model()
    assert actual.approx_equals(expected.detector_error_model(), atol=1e-12)


def test_added_pauli_has_no_noise():
    text = alternate_with_noise(PARITY_ROUND.format("CX 0 2\nX 0\nCX 1 2") * 2, 0.01, "si1000")
    lines = text.splitlines()
    assert lines[lines.index("X 2") + 1 :][:2] == ["X_ERROR(0.05) 2", "M 2"]


def test_key_can_be_swept_for_a_file():
    circuit = stim.Circuit.generated(MEMORY, distance=3, rounds=4)
    submission = Sweep(
        circuit={"path": circuit, "noise": 0.001, "noise_model": "SI1000"},
        network={"qpu_count": 2},
        sweep={"circuit.alternate_rounds": [False, True]},
    ).submission
    for configuration, alternates in zip(submission.configurations, (False, True), strict=True):
        expected = generate_circuit_text(MEMORY, 3, 4, 0.001, "si1000", alternates)
        assert configuration.circuit.alternate_rounds == alternates
        assert stim.Circuit(submission.get_circuit_text(configuration).decode()) == stim.Circuit(
            expected
        )


@pytest.mark.parametrize("separator", ["\n", "\nTICK\n"])
@pytest.mark.parametrize("idle_channel", ["DEPOLARIZE1", "X_ERROR"])
@pytest.mark.parametrize("line_order", list(itertools.permutations(range(3))))
def test_idle_noise_moves_with_its_layer(line_order, idle_channel, separator):
    def format_layer(pairs, idle_qubit):
        lines = f"CX {pairs}", f"DEPOLARIZE2(0.01) {pairs}", f"{idle_channel}(0.02) {idle_qubit}"
        return "\n".join(lines[index] for index in line_order)

    def format_round(first, second):
        start, end = "R 1 3\nX_ERROR(0.03) 1 3", "X_ERROR(0.04) 1 3\nM 1 3\n"
        return separator.join([start, f"DEPOLARIZE1(0.05) 0 2 4\n{first}", second, end])

    layers = format_layer("0 1 2 3", 4), format_layer("2 1 4 3", 0)
    forward, backward = format_round(*layers), format_round(*layers[::-1])
    assert alternate_rounds(forward * 2) == forward + backward


@pytest.mark.parametrize("generator", [MEMORY, "surface_code:unrotated_memory_z"])
def test_uniform_depolarization_needs_no_ticks(generator):
    source = stim.Circuit.generated(
        generator, distance=3, rounds=4, after_clifford_depolarization=0.001
    ).flattened()
    qubits = set(source.get_final_qubit_coordinates())

    def build_error_model(has_ticks):
        circuit, used_qubits = stim.Circuit(), set()
        for instruction in source:
            if instruction.name == "TICK" and used_qubits:
                circuit.append("DEPOLARIZE1", sorted(qubits - used_qubits), 0.001)
                used_qubits = set()
            elif stim.gate_data(instruction.name).is_unitary or instruction.name == "MR":
                used_qubits |= {target.value for target in instruction.targets_copy()}
            if has_ticks or instruction.name != "TICK":
                circuit.append(instruction)
        return stim.Circuit(alternate_rounds(str(circuit))).flattened().detector_error_model()

    assert build_error_model(False).approx_equals(build_error_model(True), atol=1e-12)
