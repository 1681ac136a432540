"""Beyond each cap of the estimator, the rate stays exact or a refusal names the cap."""

import itertools

import pytest

from benchmarks.estimation.exact_rates import build_repetition_codes
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.estimation.model_file import write_uncut_model
from qpunet.simulation.estimation.prediction import predict_error_rate
from qpunet.simulation.estimation.runs import Estimator
from qpunet.simulation.estimation.settings import can_move_single_faults
from qpunet.simulation.estimation.single_moves import MatchingRangeError, PerturbedMatcher
from qpunet.support.errors import RefusalError
from tests.estimation.test_erasures import build_erasure_codes
from tests.estimation.test_hidden_modes import check_estimate
from tests.support.estimates import check_first_runs

PACKAGE = "qpunet.simulation.estimation"


def create_uncut_estimator(text, directory):
    write_uncut_model(parse_circuit(text), "matching", directory)
    return Estimator(directory)


@pytest.mark.parametrize(
    "code",
    [(13, 0.01), (37, 0.08), (49, 0.12), (65, 0.15)],
    ids=["own splitting", "checked paths", "listed chains", "planted paths"],
)
def test_code_just_longer_than_a_limit_keeps_its_rate_beside_a_short_one(code, tmp_path):
    text, expected_rate = build_repetition_codes(code, (3, 1e-6))
    check_estimate(create_uncut_estimator(text, tmp_path), expected_rate)


@pytest.mark.parametrize(
    "caps",
    [
        {"path_graph._MAX_SEARCHED_EDGE_COUNT": 1, "path_graph._MIN_ARC_BUDGET": 0},
        {"path_graph._MAX_MEASURED_SOURCE_COUNT": 1, "return_times._MAX_STEP_COUNT": 1},
        {"splitting._MAX_BATCH_FAULT_COUNT": 1 << 14, "chain_search._MAX_DECODED_WORD_COUNT": 8},
    ],
    ids=["paths", "searches", "batches"],
)
def test_exhausted_work_limit_keeps_the_rate(caps, tmp_path, monkeypatch):
    for name, value in caps.items():
        monkeypatch.setattr(f"{PACKAGE}.{name}", value)
    codes = (15, 0.01), (13, 0.006)
    text, expected_rate = build_repetition_codes(*codes, has_one_observable=True, is_ring=True)
    check_estimate(create_uncut_estimator(text, tmp_path), expected_rate)


def test_moves_of_whole_shots_keep_the_rate_beyond_384_likely_faults(tmp_path):
    text, expected_rate = build_repetition_codes((9, 0.02), (385, 0.3))
    estimator = create_uncut_estimator(text, tmp_path)
    assert not can_move_single_faults(estimator.sampler)
    check_first_runs(estimator, expected_rate, 2)


def test_abandoned_incremental_matching_keeps_the_rate(tmp_path, monkeypatch):
    def abandon_matching(*_):
        raise MatchingRangeError

    text, expected_rate = build_repetition_codes((21, 0.03))
    monkeypatch.setattr(PerturbedMatcher, "lower_scale", abandon_matching)
    check_estimate(create_uncut_estimator(text, tmp_path), expected_rate)


def test_more_observables_than_label_bits_keep_the_rate(tmp_path):
    text, expected_rate = build_repetition_codes(*[(5, 1e-3)] * 70)
    check_estimate(create_uncut_estimator(text, tmp_path), expected_rate)


@pytest.mark.parametrize("probability", [1e-11, 1e-14])
def test_case_below_the_rounding_error_of_its_channel_keeps_its_rate(probability, tmp_path):
    """Likely X errors are detected. The rare Z error is an undetected logical error."""
    lines = ["H 0", "CX 0 1", f"PAULI_CHANNEL_1(0.3, 0, {probability}) 0", "CX 0 1", "H 0", "M 0 1"]
    lines += ["DETECTOR rec[-1]", "OBSERVABLE_INCLUDE(0) rec[-2]", "OBSERVABLE_INCLUDE(1) rec[-1]"]
    write_uncut_model(parse_circuit("\n".join(lines)), "bp-ensemble", tmp_path)
    check_estimate(Estimator(tmp_path), probability, 1.1)


def test_too_many_single_faults_are_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(f"{PACKAGE}.settings._MAX_SINGLE_FAULTS_S", 0.0)
    with pytest.raises(RefusalError, match="to test each of 9 faults"):
        create_uncut_estimator(build_repetition_codes((9, 1e-3))[0], tmp_path)


@pytest.mark.parametrize("distance", [999, 1001, 2401])
def test_prediction_beyond_the_work_limit_of_its_bound_stays_a_bound(distance):
    """From distance 1,001 the union bound is looser, and at 2,401 the fitted factors overflow."""
    text, expected_rate = build_erasure_codes((distance, 0, 0.42))
    circuit = parse_circuit(text)
    assert expected_rate < predict_error_rate(circuit, circuit) < 30 * expected_rate


def test_slower_processor_gives_the_same_run(tmp_path, monkeypatch):
    estimator = create_uncut_estimator(build_repetition_codes((9, 1e-3))[0], tmp_path)
    expected = estimator.execute_run(1, 0)
    monkeypatch.setattr("time.thread_time", itertools.count(0, 200).__next__)
    assert estimator.execute_run(1, 0) == expected
