import numpy as np
import pytest

from qpunet.simulation.decoding import hypergraphs
from qpunet.simulation.decoding.libraries import MAX_SWEEP_COLUMNS
from qpunet.simulation.decoding.models import get_decoder_name
from qpunet.simulation.decoding.tally import Tallier
from qpunet.support.errors import InvalidInputError, QpunetError, RefusalError
from tests.support.decoding import (
    HYPEREDGE_CIRCUIT,
    count_correlated_errors,
    create_model,
    create_readout,
    generate_memory,
    generate_repetition_codes,
    sample_shots,
    tally_shots,
)

MATCHERS = ["matching", "matching-correlated", "pymatching", "pymatching-correlated"]
NATIVE_MODEL_DECODERS = [*MATCHERS, "bposd", "bp-ensemble"]
STEANE_CODE = """
X_ERROR(0.03) 0 1 2 3 4 5 6
M 0 1 2 3 4 5 6
DETECTOR rec[-1] rec[-3] rec[-5] rec[-7]
DETECTOR rec[-2] rec[-3] rec[-6] rec[-7]
DETECTOR rec[-4] rec[-5] rec[-6] rec[-7]
OBSERVABLE_INCLUDE(0) rec[-1] rec[-2] rec[-3] rec[-4] rec[-5] rec[-6] rec[-7]
"""


@pytest.mark.parametrize("decoder_name", MATCHERS)
def test_matching_refuses_a_hyperedge(decoder_name):
    with pytest.raises(RefusalError, match=f'"{decoder_name}" cannot represent'):
        create_model(HYPEREDGE_CIRCUIT, decoder_name)


@pytest.mark.parametrize("decoder_name", ["auto", "bposd"])
def test_oversized_check_matrix_is_refused(decoder_name, monkeypatch):
    monkeypatch.setattr(hypergraphs, "MAX_ENTRY_COUNT", 3)
    with pytest.raises(RefusalError, match="at least 15 entries"):
        create_model(HYPEREDGE_CIRCUIT, decoder_name)


@pytest.mark.parametrize("decoder_name", MATCHERS)
def test_parallel_edges_predict_the_observable_of_the_likelier_fault(decoder_name):
    text = "X_ERROR(0.01) 0\nX_ERROR[a(1)](0.2) 1\nM 0 1\nDETECTOR rec[-1] rec[-2]\n"
    text += "OBSERVABLE_INCLUDE(0) rec[-1]"
    shots = sample_shots(text, 2000)
    assert tally_shots(text, decoder_name, shots).errors == shots.measurements[:, 0].sum() > 0


def test_auto_decodes_a_hyperedge_with_the_ensemble():
    shots = sample_shots(HYPEREDGE_CIRCUIT, 300)
    assert get_decoder_name(create_model(HYPEREDGE_CIRCUIT, "auto")) == "bp-ensemble"
    assert tally_shots(HYPEREDGE_CIRCUIT, "auto", shots).errors == 0 < shots.observables.sum()


def test_bposd_fails_on_the_steane_code_exactly_when_a_lookup_table_does():
    shots = sample_shots(STEANE_CODE, 4000)
    # Each nonzero syndrome has one single-qubit correction, which flips the observable.
    failures = shots.detectors.any(axis=1) != shots.observables[:, 0]
    assert tally_shots(STEANE_CODE, "bposd", shots).errors == failures.sum() > 0


def test_auto_suppresses_errors_of_a_color_code():
    text = generate_memory("color_code:memory_xyz", distance=5, rounds=5, noise=0.0005)
    shots = sample_shots(text, 600)
    assert tally_shots(text, "auto", shots).errors < shots.observables.sum() / 5


@pytest.mark.parametrize("decoder_name", NATIVE_MODEL_DECODERS)
def test_probabilities_above_one_half_invert_the_majority_vote(decoder_name):
    text = generate_repetition_codes([0.9, 1, 0.1, 0.6])
    shots = sample_shots(text, 3000)
    flip_counts = shots.measurements.reshape(3000, 4, 3).sum(axis=2)
    failures = np.where([True, True, False, True], flip_counts < 2, flip_counts >= 2)
    assert tally_shots(text, decoder_name, shots).observable_errors == failures.sum(axis=0).tolist()


@pytest.mark.parametrize("decoder_name", NATIVE_MODEL_DECODERS)
def test_certain_fault_next_to_random_ones_is_known(decoder_name):
    text = "X_ERROR(1) 0\n" + generate_repetition_codes([0.1])
    shots = sample_shots(text, 2000)
    failures = (shots.measurements ^ [True, False, False]).sum(axis=1) >= 2
    assert tally_shots(text, decoder_name, shots).errors == failures.sum() > 0


@pytest.mark.parametrize("decoder_name", NATIVE_MODEL_DECODERS)
def test_certain_fault_with_postselection_and_no_boundary(decoder_name):
    text = "X_ERROR(1) 0\nE(0.3) X0 X1\nX_ERROR(0.2) 2\nM 0 1 2\nOBSERVABLE_INCLUDE(0) rec[-2]\n"
    text += "DETECTOR rec[-3]\nDETECTOR rec[-2]\nDETECTOR rec[-1]"
    shots = sample_shots(text, 500)
    tally = tally_shots(text, decoder_name, shots, (2,))
    assert (tally.errors, tally.discards) == (0, shots.detectors[:, 2].sum())


def test_bposd_decodes_a_model_that_is_too_wide_for_the_combination_sweep():
    text = generate_memory(distance=7, rounds=12, noise=0.002)
    assert len(create_model(text, "bposd")["column_probabilities"]) > MAX_SWEEP_COLUMNS
    shots = sample_shots(text, 50)
    assert tally_shots(text, "bposd", shots).errors <= 1 < shots.observables.sum()


def test_correlated_matching_equals_pymatching():
    text = generate_memory(distance=5)
    shots = sample_shots(text, 4000)
    errors = tally_shots(text, "pymatching-correlated", shots).errors
    assert errors == pytest.approx(count_correlated_errors(text, shots), abs=2)
    assert errors < tally_shots(text, "pymatching", shots).errors


def test_none_counts_raw_flips_even_with_random_detectors():
    text = generate_repetition_codes([0.1, 0.3]) + "\nMX 7\nDETECTOR rec[-1]"
    shots = sample_shots(text, 999)
    tally = tally_shots(text, "none", shots)
    assert tally.observable_errors == shots.observables.sum(axis=0).tolist()
    assert tally.errors == shots.observables.any(axis=1).sum()


def test_circuit_without_observables_needs_no_error_model():
    assert get_decoder_name(create_model("MX 0\nDETECTOR rec[-1]", "auto")) == "none"


def test_unknown_decoder_is_invalid():
    with pytest.raises(InvalidInputError, match="'fastest'"):
        create_model("M 0", "fastest")


def test_missing_plugin_is_refused(installed_plugins):
    with pytest.raises(RefusalError, match=r"'absent' is not installed.*discarding"):
        create_model(generate_memory(), "plugin:absent")


def test_plugin_sees_empty_syndromes_and_hyperedges_and_can_discard(installed_plugins):
    shots = sample_shots(HYPEREDGE_CIRCUIT, 333)
    tally = tally_shots(HYPEREDGE_CIRCUIT, "plugin:discarding", shots)
    assert tally.discards == shots.detectors[:, 0].sum() > 0
    assert tally.errors == 333 - tally.discards


def test_malformed_plugin_output_is_reported(installed_plugins):
    with pytest.raises(QpunetError, match=r"'malformed' returned uint8 of shape \(5,\)"):
        tally_shots(HYPEREDGE_CIRCUIT, "plugin:malformed", sample_shots(HYPEREDGE_CIRCUIT, 5))


def test_unpacked_prediction_file_is_not_read_as_discards(installed_plugins):
    text = generate_repetition_codes([0.1, 0.1])
    with pytest.raises(QpunetError, match=r"wrote 10 bytes, expected .* shape \(5, 1\)"):
        tally_shots(text, "plugin:unpacked", sample_shots(text, 5))


def test_other_format_version_is_rejected():
    model = create_model(HYPEREDGE_CIRCUIT, "none")
    model["version"][0] = 99
    with pytest.raises(QpunetError, match="version 99"):
        Tallier(create_readout(HYPEREDGE_CIRCUIT), model)
