import pytest
import stim

from qpunet.circuit.generators import generate_circuit_text
from qpunet.circuit.noise_model import add_standard_noise
from qpunet.errors import InvalidInputError
from qpunet.spec.configuration import GENERATOR_NAMES
from tests.support.distributions import assert_same_support, sample_measurements
from tests.support.random_circuits import generate_random_circuit


@pytest.mark.parametrize("generator", GENERATOR_NAMES)
def test_noiseless_generated_circuit_becomes_the_noisy_one(generator):
    noiseless, noisy = (generate_circuit_text(generator, 3, 4, p) for p in (0, 0.00123456789))
    actual, expected = (
        stim.Circuit(text).detector_error_model()
        for text in (add_standard_noise(noiseless, 0.00123456789), noisy)
    )
    assert actual.approx_equals(expected, atol=1e-15)
    assert "REPEAT" in add_standard_noise(noiseless, 0.1)


@pytest.mark.parametrize("seed", range(10))
def test_every_instruction_survives(seed):
    text = generate_random_circuit(seed, instruction_count=150, noise="none")
    result = add_standard_noise(text, 0)
    assert_same_support(sample_measurements(result, 500), sample_measurements(text, 500))


def test_noise_follows_each_application_and_skips_feedback():
    text = "CX 0 1 2 3 1 2\nMPP X0 * Z1\nCX 0 1 rec[-1] 1\nSPP X0 * Z1"
    assert stim.Circuit(add_standard_noise(text, 0.5)) == stim.Circuit("""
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
        add_standard_noise(f"H 0\n{line}", 0.01)
