"""Heralds and redundant detectors, against Stim and PyMatching on several code families."""

import itertools
import random
import re

import pytest
import stim

from qpunet.simulation.circuit import codes
from qpunet.simulation.decoding.models import get_decoder_name
from tests.support.decoding import (
    count_correlated_errors,
    create_model,
    generate_memory,
    sample_shots,
    tally_shots,
)
from tests.support.simulation import compile_text


def build_toric_code(size):
    def find_edge(x, y, direction):
        return 2 * (x % size * size + y % size) + direction

    checks = []
    for x, y in itertools.product(range(size), repeat=2):
        face = [(x, y, 0), (x, y, 1), (x + 1, y, 1), (x, y + 1, 0)]
        vertex = [(x, y - 1, 1), (x - 1, y, 0), (x, y, 0), (x, y, 1)]
        for basis, edges in (("Z", face), ("X", vertex)):
            checks.append(codes.Check(basis, (x, y), [find_edge(*edge) for edge in edges]))
    return codes.CssCode(2 * size**2, checks)


REPETITION_CODE = codes.CssCode(5, [codes.Check("Z", (i, 0), [i, i + 1]) for i in range(4)])
ERASURE_CIRCUITS = {
    "repetition": codes.generate_code_memory(REPETITION_CODE, 4, 0.005, erasure=0.08),
    "surface": codes.generate_code_memory(codes.build_surface_code(3), 3, 0.001, erasure=0.02),
    "toric": codes.generate_code_memory(build_toric_code(3), 2, 0, basis="X", erasure=0.025),
}
CIRCUITS = {
    "repetition": generate_memory("repetition_code:memory", 5, 5, 0.03),
    "rotated": generate_memory(distance=5),
    "unrotated": generate_memory("surface_code:unrotated_memory_z"),
    "toric": codes.generate_code_memory(build_toric_code(3), 3, 0.008),
    "color": codes.generate_code_memory(codes.build_color_code(3), 2, 0.005),
    "erasure": ERASURE_CIRCUITS["surface"],
}


def spell_heralds_with_flags(text):
    """Write each erasure as a chain of correlated errors that also flip a spare qubit."""

    def expand(match):
        probability, lines = float(match[1]) / 4, []
        for qubit in match[2].split():
            lines.append(f"E({probability}) X99")
            lines += [f"ELSE_CORRELATED_ERROR({probability}) {p}{qubit} X99" for p in "XYZ"]
            lines.append("MR 99")
        return "\n".join(lines)

    return re.sub(r"HERALDED_ERASE\((.*?)\) (.*)", expand, text)


def add_detector_sums(text, term_count, sum_count=None):
    """Declare, before all other detectors, random sums of `term_count` of them."""
    circuit, detectors, rng = stim.Circuit(), [], random.Random(term_count)
    for instruction in stim.Circuit(text).flattened():
        if instruction.name == "DETECTOR":
            detectors.append(
                [circuit.num_measurements + t.value for t in instruction.targets_copy()]
            )
        else:
            circuit.append(instruction)
    sums = [itertools.chain(*rng.sample(detectors, term_count)) for _ in detectors[::2][:sum_count]]
    for records in sums + detectors:
        circuit.append("DETECTOR", [stim.target_rec(r - circuit.num_measurements) for r in records])
    return str(circuit)


@pytest.mark.parametrize("spell", [str, spell_heralds_with_flags])
@pytest.mark.parametrize("family", ERASURE_CIRCUITS)
def test_auto_uses_heralds(family, spell):
    text = ERASURE_CIRCUITS[family]
    shots = sample_shots(text, 15_000)
    auto = tally_shots(spell(text), "auto", shots).errors
    matching = tally_shots(text, "matching", shots).errors
    assert 0 < auto <= 1.2 * count_correlated_errors(text, shots) < matching / 2


@pytest.mark.parametrize("decoder_name", ["auto", "matching-correlated"])
@pytest.mark.parametrize("readout", ["X_ERROR(1) 99\nMR 99", "MR(0.999) 99"])
def test_flag_that_noise_inverts_is_not_misread(readout, decoder_name):
    lines = []
    for qubit in range(3):
        lines += [f"E(0.1) X{qubit} X99\nELSE_CORRELATED_ERROR(0.1) X99", readout]
        lines.append("DETECTOR rec[-1]")
    lines += ["M 0 1 2\nDETECTOR rec[-1] rec[-2]\nDETECTOR rec[-2] rec[-3]"]
    text = "\n".join([*lines, "OBSERVABLE_INCLUDE(0) rec[-1]"])
    shots = sample_shots(text, 20_000)
    expected = tally_shots(text, "bp-ensemble", shots).errors
    assert 0 < tally_shots(text, decoder_name, shots).errors <= 1.5 * expected


def test_herald_of_no_fault_keeps_matching():
    text = generate_memory() + "\nHERALDED_ERASE(0.1) 99\nDETECTOR rec[-1]"
    assert get_decoder_name(create_model(text, "auto")) == "matching"


def test_herald_alone_predicts_an_observable():
    text = "HERALDED_PAULI_CHANNEL_1(0, 0.3, 0, 0) 0\nDETECTOR rec[-1]\n"
    text += "M 0\nOBSERVABLE_INCLUDE(0) rec[-1]"
    shots = sample_shots(text, 200)
    assert tally_shots(text, "auto", shots).errors == 0 < shots.observables.sum()


@pytest.mark.parametrize("term_count", [1, 2, 3])
@pytest.mark.parametrize("family", CIRCUITS)
def test_redundant_detectors_change_neither_decoder_nor_errors(family, term_count):
    texts = CIRCUITS[family], add_detector_sums(CIRCUITS[family], term_count)
    assert len({get_decoder_name(create_model(text, "auto")) for text in texts}) == 1
    shots = sample_shots(texts[0], 20_000)
    expected, errors = (tally_shots(text, "auto", shots).errors for text in texts)
    # A copy may take the place of its original, which resolves ties differently.
    assert 20 < errors == pytest.approx(expected, rel=0.1)


@pytest.mark.parametrize(
    "generator",
    ["surface_code:unrotated_memory_z", "surface_code:rotated_memory_x", "repetition_code:memory"],
)
@pytest.mark.parametrize("distance", [2, 3, 5])
def test_the_sum_of_all_detectors_does_not_change_the_graph(generator, distance):
    text = generate_memory(generator, distance)
    detector_count = stim.Circuit(text).num_detectors
    expected, model = (
        create_model(circuit, "matching")
        for circuit in (text, add_detector_sums(text, detector_count, sum_count=1))
    )
    for name in ("edge_nodes", "edge_weights", "edge_observables"):
        assert model[name].tolist() == expected[name].tolist()


@pytest.mark.parametrize("packing", ["none", "full"])
def test_redundant_detectors_do_not_change_the_graph_of_a_cut(packing):
    plan = {"partition": "contiguous", "remote_gate": "gate", "packing": packing}
    sections = {"network": {"qpu_count": 3}, "plan": plan | {"objective": "ebits"}}
    expected, model = (
        compile_text(text, sections).decoder_model
        for text in (CIRCUITS["rotated"], add_detector_sums(CIRCUITS["rotated"], 2))
    )
    assert model["edge_weights"].tolist() == expected["edge_weights"].tolist()


@pytest.mark.parametrize("spell", [str, spell_heralds_with_flags])
def test_auto_matches_with_heralds(spell):
    text = ERASURE_CIRCUITS["surface"]
    shots = sample_shots(text, 3000)
    assert get_decoder_name(create_model(spell(text), "auto")) == "matching-correlated"
    errors = tally_shots(spell(text), "auto", shots).errors
    assert 0 < errors <= 1.2 * count_correlated_errors(text, shots)
