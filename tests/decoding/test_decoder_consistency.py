"""What every decoder must do. A new decoder only needs its name in `decoder_name`."""

import functools
import itertools
import re

import numpy as np
import pymatching
import pytest
import stim

from benchmarks.decoding.error_floor import Problem
from benchmarks.decoding.hypergraph_decoders import build_fault_matrix, load_product_decoder
from qpunet.simulation.circuit.codes import generate_code_memory
from qpunet.simulation.circuit.css_codes import build_surface_code
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.decoding.models import get_decoder_name
from qpunet.spec.batches import Tally
from qpunet.spec.configuration import DECODER_NAMES
from qpunet.support.errors import RefusalError
from tests.support.decoding import (
    create_model,
    create_tallier,
    generate_memory,
    generate_repetition_codes,
    sample_shots,
    tally_shots,
)

GENERAL_NAMES = [name for name in DECODER_NAMES if name not in ("none", "chromobius")]
PLUGIN_NAMES = ["plugin:sinter-pymatching", "plugin:files"]
LOW_NOISE = 2e-4

create_problem = functools.cache(functools.partial(Problem, noise=LOW_NOISE))


@pytest.fixture(params=GENERAL_NAMES + PLUGIN_NAMES)
def decoder_name(request, installed_plugins):
    return request.param


def test_reports_its_name(decoder_name):
    expected = "matching" if decoder_name == "auto" else decoder_name
    assert get_decoder_name(create_model(generate_memory(), decoder_name)) == expected


def test_is_as_accurate_as_pymatching_on_a_surface_code(decoder_name):
    text = generate_memory()
    shots = sample_shots(text, 6000)
    error_model = stim.Circuit(text).detector_error_model(decompose_errors=True)
    predictions = pymatching.Matching(error_model).decode_batch(shots.detectors)
    expected_errors = (predictions != shots.observables).sum()
    assert shots.observables.sum() > 3 * expected_errors > 200
    assert 0.6 < tally_shots(text, decoder_name, shots).errors / expected_errors < 1.15


def list_mispredictions(problem, decoder_name, fault_count, shot_count=0):
    _, decode = problem.load_decoder(decoder_name)
    return problem.list_mispredictions(decode, problem.sample_chains(fault_count, shot_count))


def test_corrects_single_faults_of_a_cut_surface_code(decoder_name):
    problem = create_problem("y-noise", 5, 3)
    faults = problem.sample_chains(1, 0)[::15]
    assert faults[:, -1].any()
    assert not problem.list_mispredictions(problem.load_decoder(decoder_name)[1], faults)


@pytest.mark.parametrize("qpu_count", [1, 3])
@pytest.mark.parametrize(
    ("family", "distance"),
    [("cnot", 5), ("color", 7), ("bicycle", 6), ("surgery", 7), ("honeycomb", 6), ("y-noise", 5)],
)
def test_auto_corrects_the_faults_and_pairs_that_tesseract_corrects(family, distance, qpu_count):
    problem = create_problem(family, distance, qpu_count)
    for fault_count in (1, 2):
        shots = list_mispredictions(problem, "auto", fault_count, 20_000)
        assert not any(problem.is_avoidable(*shot) for shot in shots[:200])


@pytest.mark.parametrize(("family", "distance", "qpu_count"), [("cnot", 11, 3), ("color", 13, 1)])
def test_auto_has_no_error_floor_from_four_nearby_faults(family, distance, qpu_count):
    """These are too many for an exact search, and too few for a logical error."""
    assert not list_mispredictions(create_problem(family, distance, qpu_count), "auto", 4, 10_000)


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("auto", {}),
        ("bp-ensemble", {"detectors": "all"}),
        ("bp-ensemble", {"pre_iter": 1, "num_sets": 0}),
        ("bp-ensemble", {"pre_iter": 1, "num_sets": 1, "set_max_iter": 1}),
        ("bplsd", {"detectors": "connected"}),
    ],
)
@pytest.mark.parametrize(
    ("generator", "distance", "noise"),
    [("color_code:memory_z", 7, 0.003), ("bicycle_code:memory_z", 6, 0.05)],
)
def test_correction_explains_its_syndrome(name, options, generator, distance, noise):
    """A correction that explains a detector also predicts an observable with the same records."""
    text = str(stim.Circuit(generate_circuit_text(generator, distance, 3, noise)).flattened())
    copied = create_model(text, "bplsd", detectors="connected")["node_detectors"].tolist()
    first_copy, detectors = stim.Circuit(text).num_observables, itertools.count()

    def copy_detector(match):
        if (detector := next(detectors)) not in copied:
            return match[0]
        return f"{match[0]}\nOBSERVABLE_INCLUDE({first_copy + copied.index(detector)}) {match[1]}"

    text = re.sub("DETECTOR.*? (rec.*)", copy_detector, text)
    shots = sample_shots(text, 200)
    assert shots.observables[:, first_copy:].sum() > 200
    assert not any(tally_shots(text, name, shots, **options).observable_errors[first_copy:])


@pytest.mark.parametrize("observable_count", [1, 9, 64, 65, 130])
def test_takes_the_majority_vote_for_each_observable(decoder_name, observable_count):
    text = generate_repetition_codes([0.05] * observable_count)
    shots = sample_shots(text, 700)
    failures = shots.measurements.reshape(700, -1, 3).sum(axis=2) >= 2
    tally = tally_shots(text, decoder_name, shots)
    assert tally.observable_errors == failures.sum(axis=0).tolist()
    assert tally.errors == failures.any(axis=1).sum() > 0


def test_tally_does_not_depend_on_slices_or_earlier_shots(decoder_name):
    text = generate_memory(noise=0.01)
    records = sample_shots(text, 1000).records
    tallier = create_tallier(text, decoder_name)
    total = Tally()
    for first_word, shot_count in [(15, 40), (1, 14 * 64), (0, 64)]:
        total = total.merge(tallier.tally(records[:, first_word:], shot_count))
    assert total == tallier.tally(records, 1000)
    assert total == create_tallier(text, decoder_name).tally(records, 1000)


def test_noiseless_circuit_has_no_errors(decoder_name):
    text = generate_memory(noise=0)
    tally = tally_shots(text, decoder_name, sample_shots(text, 100))
    assert (tally.shot_count, tally.errors, tally.observable_errors) == (100, 0, [0])


@pytest.mark.parametrize("prefix", ["", generate_repetition_codes([0]) + "\n"])
@pytest.mark.parametrize("probability", [0.2, 0.9])
def test_undetectable_flips_are_errors(decoder_name, prefix, probability):
    text = f"{prefix}X_ERROR({probability}) 9\nM 9\nOBSERVABLE_INCLUDE(0) rec[-1]"
    shots = sample_shots(text, 500)
    assert tally_shots(text, decoder_name, shots).errors == np.sum(shots.observables) > 0


@pytest.mark.parametrize(
    ("declaration", "name"),
    [("DETECTOR rec[-1]", "detector 2"), ("OBSERVABLE_INCLUDE(1) rec[-1]", "observable 1")],
)
def test_nondeterministic_target_is_refused(decoder_name, declaration, name):
    text = f"{generate_repetition_codes([0.1])}\nMX 7\n{declaration}"
    with pytest.raises(RefusalError, match=f'{name} is not deterministic.*decoder = "none"'):
        create_model(text, decoder_name)


@pytest.mark.parametrize("distance", [3, 5])
def test_auto_corrects_every_single_fault_of_a_surface_code_with_heralds(distance):
    text = generate_code_memory(build_surface_code(distance), 3, LOW_NOISE, erasure=0.002)
    error_model = stim.Circuit(text).detector_error_model(approximate_disjoint_errors=True)
    targets = build_fault_matrix(error_model)[0].toarray()
    decode = load_product_decoder(create_model(text, "auto"), 1)
    assert (decode(targets[:, :-1]) == targets[:, -1:]).all()
