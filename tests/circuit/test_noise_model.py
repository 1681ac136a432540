import math

import pytest
import stim

from qpunet.simulation.circuit.alternation import alternate_with_noise
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.noise_model import add_noise
from qpunet.spec.configuration import GENERATOR_NAMES
from qpunet.support.errors import InvalidInputError
from tests.support.distributions import assert_same_support, sample_measurements
from tests.support.random_circuits import generate_random_circuit


@pytest.mark.parametrize(
    "generator", [n for n in GENERATOR_NAMES if not n.startswith(("bicycle", "honeycomb"))]
)
def test_noiseless_generated_circuit_becomes_the_noisy_one(generator):
    noiseless, noisy = (generate_circuit_text(generator, 3, 4, p) for p in (0, 0.00123456789))
    actual, expected = (
        stim.Circuit(text).detector_error_model()
        for text in (add_noise(noiseless, 0.00123456789), noisy)
    )
    assert actual.approx_equals(expected, atol=1e-15)
    assert "REPEAT" in add_noise(noiseless, 0.1)


@pytest.mark.parametrize("seed", range(10))
def test_every_instruction_survives(seed):
    text = generate_random_circuit(seed, instruction_count=150, noise="none")
    result = add_noise(text, 0)
    assert_same_support(sample_measurements(result, 500), sample_measurements(text, 500))


def test_noise_follows_each_application_and_skips_feedback():
    text = "CX 0 1 2 3 1 2\nMPP X0 * Z1\nCX 0 1 rec[-1] 1\nSPP X0 * Z1"
    assert stim.Circuit(add_noise(text, 0.5)) == stim.Circuit("""
        CX 0 1 2 3
        DEPOLARIZE2(0.5) 0 1 2 3
        CX 1 2
        DEPOLARIZE2(0.5) 1 2
        MPP(0.5) X0*Z1
        CX 0 1
        DEPOLARIZE2(0.5) 0 1
        CX rec[-1] 1
        SPP X0*Z1
        DEPOLARIZE1(0.5) 0 1
    """)


@pytest.mark.parametrize("line", ["X_ERROR(0.1) 0", "M(0.1) 0"])
def test_noisy_circuit_is_refused(line):
    with pytest.raises(InvalidInputError, match=r"line 2.*the circuit has noise"):
        add_noise(f"H 0\n{line}", 0.01)


def test_si1000_has_the_published_strengths():
    text = "R 0 1\nTICK\nREPEAT 2 {\nH 2\nTICK\nCZ 0 2\nTICK\nM 0\nTICK\n}"
    slow_idle = 0.001 + 0.02 - 4 / 3 * 0.001 * 0.02
    expected = stim.Circuit(f"""
        R 0 1
        X_ERROR(0.02) 0 1
        DEPOLARIZE1({slow_idle}) 2
        TICK
        REPEAT 2 {{
            H 2
            DEPOLARIZE1(0.001) 2 0 1
            TICK
            CZ 0 2
            DEPOLARIZE2(0.01) 0 2
            DEPOLARIZE1(0.001) 1
            TICK
            X_ERROR(0.05) 0
            M 0
            DEPOLARIZE1({slow_idle}) 1 2
            TICK
        }}
    """)
    assert stim.Circuit(add_noise(text, 0.01, "si1000")).approx_equals(expected, atol=1e-15)


def test_si1000_finds_the_layers_of_a_circuit_without_ticks():
    layers = ["R 0 1 2", "H 0", "CX 0 1", "CX 1 2\nM 0", "M 1 2"]
    detectors = "\nDETECTOR rec[-1] rec[-2]\nDETECTOR rec[-2] rec[-3]"
    with_ticks, without_ticks = (
        stim.Circuit(add_noise(separator.join(layers) + detectors, 0.01, "si1000"))
        for separator in ("\nTICK\n", "\n")
    )
    model = with_ticks.detector_error_model()
    assert without_ticks.detector_error_model().approx_equals(model, atol=1e-12)


@pytest.mark.parametrize("model", ["standard", "si1000"])
def test_two_qubit_identity_adds_no_noise(model):
    template = "R 0 1\nTICK\n{}\nTICK\nM 0 1\nDETECTOR rec[-1]\nDETECTOR rec[-2]"
    actual, expected = (
        stim.Circuit(add_noise(template.format(line), 0.01, model)).detector_error_model()
        for line in ("II 0 1", "")
    )
    assert actual == expected


@pytest.mark.parametrize("add_model", [add_noise, alternate_with_noise])
@pytest.mark.parametrize("suffix", ["", "\nTICK"])
def test_si1000_barrier_on_all_qubits_ends_a_layer_like_a_tick(add_model, suffix):
    circuit = stim.Circuit.generated("surface_code:rotated_memory_z", distance=3, rounds=4)
    text = str(circuit.flattened())
    barrier = "I[barrier] " + " ".join(map(str, range(circuit.num_qubits)))
    actual, expected = (
        stim.Circuit(add_model(source, 0.002, "si1000")).detector_error_model()
        for source in (text.replace("TICK", barrier) + suffix, text)
    )
    assert actual.approx_equals(expected, atol=1e-12)


@pytest.mark.parametrize(("qubits", "idle_count"), [("0 1", 100), ("1 0 1", 100), ("1 2", 0)])
def test_si1000_qubit_idles_until_the_others_reach_its_barrier(qubits, idle_count):
    text = "H 0\n" * 100 + f"I[barrier] {qubits}\nM 1\nDETECTOR rec[-1]"
    (error,) = stim.Circuit(add_noise(text, 0.002, "si1000")).detector_error_model()
    expected = (1 - (1 - 2 * 0.01) * (1 - 4 / 3 * 0.0002) ** idle_count) / 2
    assert error.args_copy() == pytest.approx([expected])


def test_si1000_depolarizes_a_two_qubit_product_like_a_pair_measurement():
    text = "MXX 0 1\nMPP !X2 * Z3 Z4*Z5*Z6"
    assert stim.Circuit(add_noise(text, 0.01, "si1000")) == stim.Circuit("""
        MXX(0.05) 0 1
        DEPOLARIZE2(0.01) 0 1
        MPP(0.05) !X2*Z3 Z4*Z5*Z6
        DEPOLARIZE2(0.01) 2 3
        DEPOLARIZE1(0.01) 4 5 6
    """)


@pytest.mark.parametrize("rounds", range(2, 9))
@pytest.mark.parametrize("code", ["repetition_code:memory", "surface_code:rotated_memory_x"])
def test_si1000_block_ends_a_layer_with_barriers_and_alternation(code, rounds):
    circuit = stim.Circuit.generated(code, distance=3, rounds=rounds)
    text, barrier = str(circuit), f"I[barrier] {' '.join(map(str, range(circuit.num_qubits)))}"
    actual, expected = (
        stim.Circuit(alternate_with_noise(source, 0.002, "si1000")).flattened()
        for source in (text.replace("TICK", barrier), text)
    )
    assert "TICK" not in str(actual)
    assert actual.detector_error_model().approx_equals(expected.detector_error_model(), atol=1e-12)


@pytest.mark.parametrize("count", range(2, 8))
@pytest.mark.parametrize(
    "body",
    [
        "CX 0 2\nCX 1 2\nMR 2\nX 0 1",
        "CX 0 2\nCX 1 2\nI[barrier] 0 1 2\nMR 2\nX 0 1\nI[barrier] 0 1 2",
        "REPEAT 3 {\nCX 0 2\nCX 1 2\nI[barrier] 0 1 2\nMR 2\nX 0 1\n}\nM 0\nX 1",
    ],
)
def test_si1000_alternation_keeps_the_layers_of_a_block(body, count):
    def sum_idle_noise(text):
        """Return the exponent of all one-qubit depolarization, which is additive over layers."""
        channels = (item for item in stim.Circuit(text).flattened() if item.name == "DEPOLARIZE1")
        return sum(
            math.log(1 - item.gate_args_copy()[0] * 4 / 3) * len(item.targets_copy())
            for item in channels
        )

    text = f"R 0 1 2\nREPEAT {count} {{\n{body}\n}}\nM 0 1"
    expected = sum_idle_noise(add_noise(text, 0.002, "si1000"))
    assert sum_idle_noise(alternate_with_noise(text, 0.002, "si1000")) == pytest.approx(expected)
