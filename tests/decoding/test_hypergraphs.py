"""The decoders of hypergraphs, against their libraries on Stim's model and against each other."""

import re

import chromobius
import ldpc
import numpy as np
import pytest
import stim
from tesseract_decoder import tesseract

from qpunet.simulation.circuit import codes
from qpunet.simulation.decoding.decoders import load_decoder
from qpunet.simulation.decoding.models import get_decoder_name
from qpunet.simulation.decoding.packed_rows import convert_to_words
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.spec.decoder_options import DEFAULT_OPTIONS
from qpunet.support.errors import RefusalError
from tests.support.decoding import (
    create_model,
    generate_memory,
    generate_repetition_codes,
    sample_shots,
    tally_shots,
)

BICYCLE = codes.generate_code_memory(codes.build_bicycle_code(), 4, 0.005)
COLOR = codes.generate_code_memory(codes.build_color_code(5), 2, 0.008)
CNOT = codes.generate_transversal_cnot(codes.build_surface_code(3), 2, 0.005, basis="X")
ERASURE = codes.generate_code_memory(codes.build_color_code(5), 3, 0.001, erasure=0.02)


def predict_flips(model, detectors):
    nodes = model["node_detectors"]
    syndromes = np.packbits(detectors[:, nodes], axis=1, bitorder="little")
    return load_decoder(model, 1)(convert_to_words(syndromes, len(nodes)))


@pytest.mark.parametrize("text", [COLOR, CNOT], ids=["color", "cnot"])
def test_auto_is_close_to_a_most_likely_error_search_on_stims_model(text):
    shots, error_model = sample_shots(text, 1500), stim.Circuit(text).detector_error_model()
    order = list(range(error_model.num_detectors))
    search = tesseract.TesseractConfig(error_model, det_orders=[order]).compile_decoder()
    expected = (search.decode_batch(shots.detectors) != shots.observables).any(axis=1).sum()
    assert get_decoder_name(create_model(text, "auto")) == "bp-ensemble"
    assert 20 < tally_shots(text, "auto", shots).errors < 1.5 * expected


def test_other_basis_lowers_the_errors_of_a_bicycle_code():
    shots = sample_shots(BICYCLE, 4000)
    connected = tally_shots(BICYCLE, "bp-ensemble", shots, detectors="connected").errors
    assert 0 < tally_shots(BICYCLE, "auto", shots).errors < connected / 1.5 < 80


def test_observables_of_both_bases_are_decoded_by_sector():
    code = codes.build_color_code(5)
    products = " ".join("*".join(f"{c.basis}{qubit}" for qubit in c.support) for c in code.checks)
    detectors = "".join(f"DETECTOR rec[-{index}] rec[-{index + 18}]\n" for index in range(1, 19))
    observables = "".join(
        f"MPP {'*'.join(f'{basis}{qubit}' for qubit in [*range(19), 99])}\n"
        f"OBSERVABLE_INCLUDE({index}) rec[-1]\n"
        for index, basis in enumerate("XZ")
    )
    lines = re.sub(
        "(DETECTOR|OBS|QUBIT_COORDS).*\n", "", codes.generate_code_memory(code, 1, 0.006)
    ).split("\n")
    rounds = 2 * "\n".join([*lines[2:-2], detectors])
    text = f"{observables}MPP {products}\n{rounds}MPP {products}\n{detectors}{observables}"
    shots = sample_shots(text, 3000)
    assert create_model(text, "auto")["sector_count"] == 3
    whole = tally_shots(text, "bp-ensemble", shots, detectors="all").observable_errors
    assert tally_shots(text, "auto", shots).observable_errors == pytest.approx(whole, rel=0.5)


def test_heralds_lower_the_errors_of_a_color_code():
    shots = sample_shots(ERASURE, 3000)
    undeclared = re.sub(r"DETECTOR rec.*\n", "", ERASURE)
    errors, blind_errors = (tally_shots(t, "auto", shots).errors for t in (ERASURE, undeclared))
    assert 0 < errors < blind_errors / 5


def test_one_short_leg_decodes_many_independent_blocks_as_well_as_one():
    """No lane solves all 40 blocks at once, so this needs their results to be merged."""
    block = codes.generate_code_memory(codes.build_color_code(5), 2, 0.004)
    text = "".join(block.replace("INCLUDE(0)", f"INCLUDE({index})") for index in range(40))
    options = {"detectors": "connected", "num_sets": 1, "pre_iter": 1, "stop_nconv": 16}
    together = tally_shots(text, "bp-ensemble", sample_shots(text, 250), **options)
    apart = tally_shots(block, "bp-ensemble", sample_shots(block, 10_000), **options)
    assert sum(together.observable_errors) == pytest.approx(apart.errors, rel=0.2)


@pytest.mark.parametrize("extra_noise", ["", "E(0.001) Y0 X1"])
def test_connected_detectors_are_those_of_the_observables_basis(extra_noise):
    text = COLOR.replace("MX(", f"{extra_noise}\nMX(")
    coordinates = stim.Circuit(text).get_detector_coordinates()
    expected = [detector for detector, values in coordinates.items() if values[3] >= 3]
    assert create_model(text, "bplsd", detectors="connected")["node_detectors"].tolist() == expected


def test_libraries_drop_the_other_basis_only_where_it_is_costly():
    def count_nodes(text, decoder_name):
        return len(create_model(text, decoder_name)["node_detectors"])

    assert (count_nodes(BICYCLE, "bplsd"), count_nodes(BICYCLE, "bposd")) == (5 * 36, 8 * 36)
    assert count_nodes(COLOR, "bplsd") == stim.Circuit(COLOR).num_detectors
    long_memory = codes.generate_code_memory(codes.build_bicycle_code(), 12, 0.005)
    assert count_nodes(long_memory.replace("DEPOLARIZE2", "Y_ERROR"), "bplsd") == 24 * 36


@pytest.mark.parametrize("name", ["auto", "bposd", "bplsd", "relay-bp", "tesseract", "chromobius"])
def test_prediction_does_not_depend_on_other_shots(name):
    text = codes.generate_code_memory(codes.build_color_code(5), 3, 0.02)
    options = {} if name in ("auto", "chromobius") else {"detectors": "connected"}
    model, detectors = create_model(text, name, **options), sample_shots(text, 500).detectors
    order = np.random.default_rng(0).permutation(500)[:333]
    assert (predict_flips(model, detectors)[order] == predict_flips(model, detectors[order])).all()


@pytest.mark.parametrize(
    ("name", "weak_options", "strong_options"),
    [
        ("bp-ensemble", {"pre_iter": 1, "num_sets": 0}, {"gamma_dist_interval": (-0.2, 0.7)}),
        ("bposd", {"max_iter": 1, "osd_method": "osd_0"}, {"bp_method": "product_sum"}),
        ("bplsd", {"max_iter": 1, "schedule": "parallel"}, {"lsd_order": 10}),
        ("relay-bp", {"pre_iter": 1, "num_sets": 0}, {"gamma0": 0.3}),
        ("tesseract", {"pqlimit": 5}, {"num_det_orders": 3, "beam_climbing": True}),
    ],
)
def test_options_reach_the_decoder(name, weak_options, strong_options):
    shots = sample_shots(COLOR, 2000)
    weak, strong = (
        tally_shots(COLOR, name, shots, detectors="connected", **options).errors
        for options in (weak_options, strong_options)
    )
    assert 1.2 * strong < weak


@pytest.mark.parametrize(
    "options",
    [
        {"ms_scaling_factor": 0},
        {"ms_scaling_factor": 1.5},
        {"max_iter": 0},
        {"schedule": "serial_relative"},
        {"bp_method": "ps", "osd_method": "osd0", "osd_order": 0},
    ],
)
def test_bposd_equals_a_new_ldpc_decoder_with_the_same_options(options):
    text = generate_memory("color_code:memory_xyz", noise=0.03)
    model, detectors = create_model(text, "bposd", **options), sample_shots(text, 300).detectors
    columns = SetTable(model["column_offsets"], model["column_nodes"])
    matrix, priors = columns.to_matrix(detectors.shape[1]).T, model["column_probabilities"].tolist()
    options = DEFAULT_OPTIONS["bposd"] | {"osd_method": "osd_cs", "error_channel": priors} | options
    del options["detectors"]
    faults = [ldpc.BpOsdDecoder(matrix, **options).decode(row) for row in detectors.view(np.uint8)]
    assert (predict_flips(model, detectors) == faults @ model["column_observables"] % 2).all()


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("relay-bp", {"pre_iter": 0, "gamma0": 1, "gamma_dist_interval": (-0.25, 1)}),
        ("tesseract", {"det_beam": tesseract.INF_DET_BEAM}),
        ("bp-ensemble", {"stop_nconv": "auto"}),
    ],
)
def test_special_option_values_decode(name, options):
    shots = sample_shots(CNOT, 300)
    errors = tally_shots(CNOT, name, shots, detectors="connected", **options).errors
    assert errors < shots.observables.any(axis=1).sum() / 3


def test_bplsd_takes_an_order_above_the_size_of_its_clusters():
    text = codes.generate_code_memory(codes.build_color_code(3), 1, 0.02)
    shots = sample_shots(text, 1000)
    errors = tally_shots(text, "bplsd", shots, max_iter=1, lsd_order=15).errors
    assert 0 < errors < shots.observables.sum()


def test_chromobius_equals_the_library():
    shots = sample_shots(COLOR, 2000)
    decoder = chromobius.compile_decoder_for_dem(stim.Circuit(COLOR).detector_error_model())
    events = np.packbits(shots.detectors, axis=1, bitorder="little")
    expected = (decoder.predict_obs_flips_from_dets_bit_packed(events) != shots.observables).sum()
    assert tally_shots(COLOR, "chromobius", shots).errors == expected < shots.observables.sum() / 3


def test_chromobius_keeps_the_observables_of_the_likeliest_parallel_fault():
    text = codes.generate_code_memory(codes.build_color_code(3), 3, 0.001)
    shots, error_model = sample_shots(text, 20_000), stim.Circuit(text).detector_error_model()
    lines, faults_by_detectors = [], {}
    for instruction in error_model.flattened():
        if instruction.type == "error":
            detectors = tuple(re.findall(r"D\d+", str(instruction)))
            faults_by_detectors.setdefault(detectors, []).append(instruction)
        else:
            lines.append(instruction)
    lines += [max(faults, key=lambda f: f.args_copy()) for faults in faults_by_detectors.values()]
    likeliest = stim.DetectorErrorModel("\n".join(map(str, lines)))
    assert likeliest.num_errors < error_model.num_errors
    decoder = chromobius.compile_decoder_for_dem(likeliest)
    events = np.packbits(shots.detectors, axis=1, bitorder="little")
    expected = (decoder.predict_obs_flips_from_dets_bit_packed(events) != shots.observables).sum()
    assert tally_shots(text, "chromobius", shots).errors == pytest.approx(expected, rel=0.25)


def test_chromobius_refuses_detectors_without_colors_or_with_wrong_ones():
    with pytest.raises(RefusalError, match=r"detector 0 has coordinates \[.*expected a fourth"):
        create_model(generate_memory(), "chromobius")
    with pytest.raises(RefusalError, match='"chromobius" cannot represent'):
        create_model(re.sub(r", \d\) rec", ", 0) rec", COLOR), "chromobius")


def test_only_a_named_decoder_needs_its_extra(monkeypatch):
    monkeypatch.setattr("qpunet.spec.optional_decoders.find_spec", lambda name: None)
    assert get_decoder_name(create_model(COLOR, "auto")) == "bp-ensemble"
    with pytest.raises(RefusalError, match=r'install "qpunet\[relay-bp\]" on every host'):
        create_model(COLOR, "relay-bp")


def test_bposd_model_without_options_decodes_with_the_defaults():
    model, detectors = create_model(CNOT, "bposd"), sample_shots(CNOT, 100).detectors
    expected = predict_flips(model, detectors)
    del model["options"], model["defect_count"]
    assert (predict_flips(model, detectors) == expected).all()


def test_bp_ensemble_corrects_the_rest_of_a_syndrome_that_no_error_explains():
    """Every fault of a ring flips two of its detectors."""
    ring = "\nX_ERROR(0.1) 3 4 5\nM 3 4 5\nOBSERVABLE_INCLUDE(1) rec[-1]\n" + "".join(
        f"DETECTOR rec[-{index + 1}] rec[-{(index + 1) % 3 + 1}]\n" for index in range(3)
    )
    model = create_model(ring + generate_repetition_codes([0.1]), "bp-ensemble")
    assert len(model["node_detectors"]) == 5
    detectors = np.array([[1, 0, 0, 1, 0], [1, 0, 0, 0, 1]], np.bool_)
    assert (predict_flips(model, detectors) & 1).tolist() == [[1], [0]]
