"""Short chains with hyperedges, which neither splitting nor planted paths find."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.stats import binom

from benchmarks.estimation.chain_cases import draw_chain_case
from benchmarks.estimation.estimator_cases import UNCUT
from benchmarks.estimation.exact_rates import (
    build_repetition_codes,
    enumerate_error_rate,
    enumerate_pair_rate,
    sample_stratified_rate,
)
from qpunet.simulation.circuit.codes import build_bicycle_code, generate_code_memory
from qpunet.simulation.estimation.chain_search import ChainSearch
from qpunet.simulation.pipeline.compilation import write_decoder_file
from qpunet.spec.estimates import EstimateInputs, decide_estimate
from qpunet.support.arrays import map_arrays
from qpunet.support.errors import RefusalError
from tests.support.estimates import create_estimator, finish_estimate
from tests.support.simulation import compile_text

EQUAL_SYNDROMES = "E(1e-8) X1 X2 X3 X6 X7 X8\nE(1e-8) X0 X4 X5 X9 X10\n"


@pytest.mark.parametrize(
    ("faults", "codes", "decoder"),
    [
        (EQUAL_SYNDROMES, [(11, 3e-3)], "auto"),
        ("E(1e-8) X1 X3 X5 X7 X9\n", [(11, 1e-3)], "matching"),
        ("E(1e-7) X1 X2 X5 X8\n", [(11, 1e-3)], "matching"),
        ("E(1e-6) X0 X3 X6 X9\nE(2e-6) X1 X4 X7 X10\nE(3e-6) X2 X5 X8\n", [(11, 3e-5)], "bposd"),
        ("E(1e-9) X1 X3 X5 X10 X12 X14 X16\n", [(9, 1e-4), (9, 2e-4)], "matching"),
    ],
    ids=["alone", "with one fault", "with two faults", "two of three", "two observables"],
)
def test_rare_hyperedges_match_the_enumeration(faults, codes, decoder, tmp_path):
    text = faults + build_repetition_codes(*codes)[0]
    estimator = create_estimator(compile_text(text, UNCUT, {"decoder": decoder}), tmp_path)
    expected_rate = enumerate_error_rate(text, map_arrays(tmp_path / "decoder.bin"))
    runs = [estimator.execute_run(1, index) for index in range(3)]
    assert np.mean([run.rate for run in runs]) / expected_rate == pytest.approx(1, abs=0.12)
    assert all(run.path_rate > expected_rate / 2 for run in runs)


def test_enumeration_skips_the_impossible_syndromes_of_a_ring(tmp_path):
    """Like a toric code, it has no boundary, so an odd number of defects has no matching."""
    lines = [f"DETECTOR rec[-{1 + index}] rec[-{1 + (index + 1) % 5}]" for index in range(5)]
    lines = ["X_ERROR(0.1) 0 1 2 3 4", "M 0 1 2 3 4", "OBSERVABLE_INCLUDE(0) rec[-1]", *lines]
    compiled = compile_text(text := "\n".join(lines), UNCUT, {"decoder": "matching"})
    write_decoder_file(compiled.build_decoder_model(), tmp_path)
    rate = enumerate_error_rate(text, map_arrays(tmp_path / "decoder.bin"))
    assert rate == pytest.approx(binom.sf(2, 5, 0.1))


@pytest.mark.parametrize(
    ("index", "shot_count"), [(17, 2e6), (20, 5e4), (21, 1e5)], ids=["surface", "colour", "bicycle"]
)
def test_rare_hyperedges_in_circuits_match_stratified_sampling(index, shot_count, tmp_path):
    _, text, *texts = draw_chain_case(1, index)
    estimator = create_estimator(compile_text(text, UNCUT), tmp_path)
    expected_rate, _ = sample_stratified_rate(
        texts, map_arrays(tmp_path / "decoder.bin"), shot_count
    )
    rates = [estimator.execute_run(1, index).rate for index in range(2)]
    assert np.mean(rates) / expected_rate == pytest.approx(1, abs=0.3)


def test_colour_code_matches_the_enumeration_of_its_pairs(tmp_path):
    """Most failing pairs are not adjacent, and are corrected if they also flip X checks."""
    _, text, *_ = draw_chain_case(5106, 12)
    estimator = create_estimator(compile_text(text, UNCUT), tmp_path)
    estimator.settings = estimator.settings._replace(particle_count=8, start_failure_count=8)
    expected_rate = enumerate_pair_rate(text, map_arrays(tmp_path / "decoder.bin"))
    rates = [estimator.execute_run(1, index).path_rate for index in range(8)]
    assert np.mean(rates) / expected_rate == pytest.approx(1, abs=0.25)


def test_chains_leave_the_failures_of_another_code_to_the_other_methods(tmp_path):
    text, _ = build_repetition_codes((21, 0.02), (3, 1e-6), has_one_observable=True)
    estimator = create_estimator(compile_text(text, UNCUT), tmp_path)
    assert estimator.settings.chain_limit
    estimator.settings = estimator.settings._replace(chain_count=0, planted_count=0)
    rate = estimator.execute_run(1, 0).rate
    estimator.settings = estimator.settings._replace(chain_limit=0.0)
    assert rate / estimator.execute_run(1, 0).rate > 0.995


def test_moves_reach_the_unlisted_chains_of_a_hidden_transversal_cnot(tmp_path, monkeypatch):
    """The listed chains have only a fifth of the rate."""
    monkeypatch.setattr("qpunet.simulation.estimation.chain_settings._SEARCH_BUDGETS_S", (1.0,))
    _, text, *texts = draw_chain_case(1, 30)
    estimator = create_estimator(compile_text(text, UNCUT), tmp_path)
    estimator.settings = estimator.settings._replace(particle_count=8, start_failure_count=8)
    expected_rate, _ = sample_stratified_rate(texts, map_arrays(tmp_path / "decoder.bin"), 3e5)
    rates = [estimator.execute_run(1, index).rate for index in range(4)]
    assert np.mean(rates) / expected_rate == pytest.approx(1, abs=0.5)
    monkeypatch.setattr("qpunet.simulation.estimation.return_times._MAX_STEP_COUNT", 32)
    runs = [estimator.execute_run(1, index) for index in range(3)]
    estimate = decide_estimate(runs * 4, EstimateInputs(precision=2)).document
    assert (estimate["state"], estimate["confidence_interval"]) == ("conflict", None)


def test_estimate_below_the_failing_single_faults_has_no_interval(tmp_path):
    text = EQUAL_SYNDROMES + build_repetition_codes((11, 3e-3))[0]
    estimator = create_estimator(compile_text(text, UNCUT), tmp_path)
    assert finish_estimate(estimator, 1)[0]["state"] == "completed"
    estimator.settings = estimator.settings._replace(chain_count=0, chain_limit=0.0)
    # Splitting draws the rare fault in a few runs.
    runs = [min((estimator.execute_run(1, index) for index in range(3)), key=lambda run: run.rate)]
    estimate = decide_estimate(runs * 12, EstimateInputs(precision=2)).document
    assert (estimate["state"], estimate["confidence_interval"]) == ("conflict", None)
    assert "single faults with a total probability of 1.00e-08" in estimate["reason"]


def test_hidden_chains_beyond_the_search_budget_are_refused(tmp_path, monkeypatch):
    bursts = itertools.combinations([f"X{qubit}" for qubit in range(1, 25, 2)], 9)
    text = "".join(f"E(1e-8) {' '.join(targets)}\n" for targets in bursts)
    text += build_repetition_codes((25, 1e-2))[0]
    compiled = compile_text(text, UNCUT, {"decoder": "matching"})
    # The decoder fails on 13 flips. A flip of a burst's own qubit undoes one.
    flips = np.convolve(binom.pmf(range(10), 9, 0.99), binom.pmf(range(17), 16, 0.01))
    expected_rate = 220e-8 * flips[13:].sum()
    rate = create_estimator(compiled, tmp_path).execute_run(1, 0).rate
    assert rate / expected_rate == pytest.approx(1, abs=0.15)
    monkeypatch.setattr("qpunet.simulation.estimation.chain_settings._SEARCH_BUDGETS_S", (0.02,))
    with pytest.raises(RefusalError, match="too many to list"):
        create_estimator(compiled, tmp_path)


def test_search_without_planted_paths_decodes_no_negligible_prefix(tmp_path, monkeypatch):
    """A bicycle code has no path rate. Its long chains once took the pilot's whole CPU time."""
    sizes, find_failures = [], ChainSearch._find_failures

    def record_size(search, faults, keys):
        sizes.append(faults.shape[1])
        return find_failures(search, faults, keys)

    monkeypatch.setattr(ChainSearch, "_find_failures", record_size)
    text = generate_code_memory(build_bicycle_code(), 2, 1e-3)
    estimator = create_estimator(compile_text(text, UNCUT), tmp_path)
    assert estimator.settings.path_rate == 0
    assert 2 < max(sizes) < 10


def test_walk_beyond_its_cpu_time_ends_and_reports_its_second_half(tmp_path, monkeypatch):
    text = "E(1e-7) X1 X2 X5 X8\n" + build_repetition_codes((11, 1e-3))[0]
    estimator = create_estimator(compile_text(text, UNCUT, {"decoder": "matching"}), tmp_path)
    complete = estimator.execute_run(1, 0)
    monkeypatch.setattr("qpunet.simulation.estimation.return_times._MAX_CHAIN_WALK_S", 0.0)
    runs = [estimator.execute_run(1, index) for index in range(12)]
    assert runs[0].decode_count < complete.decode_count
    assert decide_estimate(runs, EstimateInputs(precision=1.3)).document["state"] == "conflict"


def test_skipping_unchanged_shots_changes_only_the_decode_count(tmp_path, monkeypatch):
    text = "E(1e-7) X1 X2 X5 X8\n" + build_repetition_codes((11, 1e-3))[0]
    estimator = create_estimator(compile_text(text, UNCUT, {"decoder": "matching"}), tmp_path)
    run = estimator.execute_run(1, 0)
    monkeypatch.setattr(
        "qpunet.simulation.estimation.return_times._list_changed_shots",
        lambda current, _: np.arange(current.shot_count),
    )
    expected = estimator.execute_run(1, 0)
    assert run.decode_count < expected.decode_count
    assert replace(run, decode_count=expected.decode_count) == expected
