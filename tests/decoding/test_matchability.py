import pytest

from qpunet.arrays import unpack_arrays
from qpunet.circuit.generators import generate_circuit_text
from qpunet.circuit.parser import parse_circuit
from qpunet.decoding.error_model import build_error_model
from qpunet.decoding.matchability import is_matchable
from qpunet.decoding.models import get_decoder_name
from tests.support.decoding import generate_memory, sample_shots, tally_shots
from tests.support.simulation import compile_text

STYLES = [
    {"remote_gate": "gate", "packing": "none"},
    {"remote_gate": "gate", "packing": "full"},
    {"remote_gate": "state"},
]


def test_auto_does_not_match_a_color_code_whose_faults_split():
    text = generate_memory("color_code:memory_xyz", noise=0.001)
    shots = sample_shots(text, 10_000)
    auto, matching, bposd = (
        tally_shots(text, name, shots).errors for name in ("auto", "matching", "bposd")
    )
    assert auto == bposd < matching / 1.5


def test_harmless_hyperedge_keeps_matching():
    """The correlated error equals two distant flips, which a code of distance 7 corrects."""
    text = generate_memory("repetition_code:memory", 7).replace("TICK", "E(0.001) X2 X8", 1)
    circuit = parse_circuit(text)
    assert build_error_model(circuit, should_decompose=True).has_hyperedges()
    assert is_matchable(circuit)


@pytest.mark.parametrize("noise", [0, 0.001])
@pytest.mark.parametrize("style", STYLES, ids=["gate", "packed", "state"])
@pytest.mark.parametrize(
    ("generator", "expected"),
    [("surface_code:rotated_memory_x", "matching"), ("color_code:memory_xyz", "bposd")],
)
def test_every_cut_of_a_code_gets_the_same_decoder(generator, expected, style, noise):
    sections = {"network": {"qpu_count": 3}, "plan": {"partition": "contiguous", **style}}
    compiled = compile_text(generate_circuit_text(generator, 3, 3, noise), sections)
    assert get_decoder_name(unpack_arrays(bytearray(compiled.build_decoder_model()))) == expected
