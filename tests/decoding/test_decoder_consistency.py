"""What every decoder must do. A new decoder only needs its name in `decoder_name`."""

import numpy as np
import pymatching
import pytest
import stim

from qpunet.decoding.models import get_decoder_name
from qpunet.errors import RefusalError
from qpunet.spec.batches import Tally
from qpunet.spec.configuration import DECODER_NAMES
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
