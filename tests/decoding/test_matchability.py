import pytest
import stim

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.decoding.matchability import is_matchable
from qpunet.simulation.decoding.models import get_decoder_name
from qpunet.simulation.error_model.detector_model import build_error_model
from qpunet.support.arrays import unpack_arrays
from tests.support.decoding import create_model, generate_memory, sample_shots, tally_shots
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
    assert auto < 1.2 * bposd < matching / 1.25


def test_auto_does_not_match_the_five_qubit_code_whose_y_errors_split():
    checks = "MPP X0*Z1*Z2*X3 X1*Z2*Z3*X4 X2*Z3*Z4*X0 X3*Z4*Z0*X1\n"
    checked = checks + "".join(f"DETECTOR rec[-{i}] rec[-{i + 4}]\n" for i in range(1, 5))
    logical = "MPP Z0*Z1*Z2*Z3*Z4\nOBSERVABLE_INCLUDE(0) rec[-1]\n"
    noisy_round = f"DEPOLARIZE1(0.005) 0 1 2 3 4\n{checked}"
    text = logical + checks + 3 * noisy_round + checked + logical
    shots = sample_shots(text, 20_000)
    auto, matching = (tally_shots(text, name, shots).errors for name in ("auto", "matching"))
    assert auto < matching / 5
    assert not is_matchable(parse_circuit(text.replace("DEPOLARIZE1(0.005)", "I")))
    long_text = logical + checks + 1000 * noisy_round + checked + logical
    assert get_decoder_name(create_model(long_text, "auto")) == "bp-ensemble"


@pytest.mark.parametrize("generator", ["rotated_memory_x", "unrotated_memory_z"])
@pytest.mark.parametrize("distance", [2, 3, 5])
def test_surface_code_with_one_noisy_layer_keeps_matching(generator, distance):
    text = generate_memory(f"surface_code:{generator}", distance, noise=0.001)
    assert is_matchable(parse_circuit(text))
    assert is_matchable(parse_circuit(text.replace("DEPOLARIZE2(0.001)", "DEPOLARIZE2(0.03)", 1)))


def test_auto_does_not_match_y_errors_that_only_both_bases_tell_apart():
    memory = stim.Circuit.generated(
        "surface_code:unrotated_memory_z",
        distance=2,
        rounds=12,
        before_round_data_depolarization=0.01,
    )
    text = str(memory).replace("DEPOLARIZE1", "Y_ERROR")
    shots = sample_shots(text, 5000)
    auto, matching = (tally_shots(text, name, shots).errors for name in ("auto", "matching"))
    assert auto < matching / 4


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
    [("surface_code:rotated_memory_x", "matching"), ("color_code:memory_xyz", "bp-ensemble")],
)
def test_every_cut_of_a_code_gets_the_same_decoder(generator, expected, style, noise):
    sections = {"network": {"qpu_count": 3}, "plan": {"partition": "contiguous", **style}}
    compiled = compile_text(generate_circuit_text(generator, 3, 3, noise), sections)
    assert get_decoder_name(unpack_arrays(bytearray(compiled.build_decoder_model()))) == expected


@pytest.mark.parametrize(
    ("generator", "channel", "expected"),
    [
        ("surface_code:rotated_memory_z", "Y_ERROR(0.03)", "bp-ensemble"),
        ("surface_code:rotated_memory_z", "PAULI_CHANNEL_1(0.003, 0.03, 0.003)", "bp-ensemble"),
        ("surface_code:rotated_memory_z", "PAULI_CHANNEL_1(0.003, 0.003, 0.03)", "matching"),
        ("surface_code:rotated_memory_z", "DEPOLARIZE1(0.03)", "matching"),
        ("repetition_code:memory", "Y_ERROR(0.03)", "matching"),
    ],
)
def test_auto_reads_both_bases_under_y_biased_noise(generator, channel, expected):
    memory = stim.Circuit.generated(
        generator, distance=5, rounds=5, before_round_data_depolarization=0.5
    )
    text = str(memory).replace("DEPOLARIZE1(0.5)", channel)
    assert get_decoder_name(create_model(text, "auto")) == expected
    if expected != "matching":
        shots = sample_shots(text, 5000)
        errors, matching_errors = (tally_shots(text, n, shots).errors for n in ("auto", "matching"))
        assert 0 < 2 * errors < matching_errors


def test_auto_uses_correlated_matching_where_a_y_biased_model_exceeds_the_limit(monkeypatch):
    monkeypatch.setattr("qpunet.simulation.decoding.models.MAX_ENTRY_COUNT", 100)
    memory = stim.Circuit.generated(
        "surface_code:rotated_memory_z", distance=5, rounds=5, before_round_data_depolarization=0.03
    )
    text = str(memory).replace("DEPOLARIZE1", "Y_ERROR")
    assert get_decoder_name(create_model(text, "auto")) == "matching-correlated"
    shots = sample_shots(text, 5000)
    errors, matching_errors = (tally_shots(text, n, shots).errors for n in ("auto", "matching"))
    assert 0 < 2 * errors < matching_errors


@pytest.mark.parametrize(("size", "expected"), [(2, "matching"), (3, "bp-ensemble")])
def test_auto_corrects_two_correlated_errors_that_split_into_edges(size, expected):
    """Two errors on three qubits each flip the majority of 11 qubits."""
    qubits = " ".join(map(str, range(11)))
    errors = [" ".join(f"X{first + 2 * index}" for index in range(size)) for first in (1, 4)]
    lines = [f"X_ERROR(0.001) {qubits}", *(f"E(0.03) {error}" for error in errors), f"M {qubits}"]
    lines += [f"DETECTOR rec[-{index}] rec[-{index + 1}]" for index in range(1, 11)]
    others = [f"E(0.02) X{qubit}" for qubit in (0, 2, 7, 9, 10)]
    text = "\n".join([*others, *lines, "OBSERVABLE_INCLUDE(0) rec[-1]"])
    assert get_decoder_name(create_model(text, "auto")) == expected
    shots = sample_shots(text, 20_000)
    assert tally_shots(text, "auto", shots).errors == 0
    assert (tally_shots(text, "matching", shots).errors > 0) == (expected != "matching")


def test_y_bias_of_two_qubit_channels_counts():
    memory = stim.Circuit.generated(
        "surface_code:rotated_memory_z", distance=5, rounds=3, after_clifford_depolarization=1e-4
    )
    only_yy = f"PAULI_CHANNEL_2({'0, ' * 9}0.01{', 0' * 5})"
    text = str(memory).replace("DEPOLARIZE2(0.0001)", only_yy)
    assert get_decoder_name(create_model(text, "auto")) == "bp-ensemble"


@pytest.mark.xfail(
    reason="auto picks matching, which ignores the correlations of Y errors", raises=AssertionError
)
@pytest.mark.parametrize("generator", ["surface_code:lattice_surgery_x", "honeycomb_code:memory_x"])
def test_auto_has_about_the_errors_of_the_ensemble(generator):
    text = generate_circuit_text(generator, 3, 3, 0.002)
    shots = sample_shots(text, 30_000)
    errors, expected = (tally_shots(text, name, shots).errors for name in ("auto", "bp-ensemble"))
    assert errors < 1.15 * expected


@pytest.mark.xfail(
    reason="each matcher breaks ties between logical classes in its own way", raises=AssertionError
)
def test_ties_do_not_change_the_error_count():
    text = str(
        stim.Circuit.generated(
            "surface_code:unrotated_memory_z",
            distance=5,
            rounds=1,
            before_round_data_depolarization=0.06,
        )
    )
    shots = sample_shots(text, 300_000)
    errors, expected = (
        tally_shots(text, name, shots).errors for name in ("matching", "pymatching")
    )
    assert errors == pytest.approx(expected, rel=0.02)
