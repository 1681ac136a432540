"""Splitting alone. In whole runs on such small codes, planted paths take most of the weight."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pytest
import xxhash
from numpy._core._multiarray_umath import __cpu_dispatch__

from benchmarks.estimation.exact_rates import build_repetition_codes, build_waiting_code
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.estimation.model_file import write_uncut_model
from qpunet.simulation.estimation.runs import ESTIMATION_FILE, Estimator
from qpunet.simulation.estimation.splitting import sample_failures
from tests.support.estimates import create_estimator
from tests.support.simulation import compile_text


def compute_mean_rate(estimator, run_count):
    rates = []
    for key in range(run_count):
        estimator.sampler.restart(xxhash.xxh3_64_intdigest(b"", key))
        rates.append(sample_failures(estimator.sampler, estimator.settings).weights.sum())
    return np.mean(rates)


@pytest.mark.parametrize("decoder", ["matching", "matching-correlated", "pymatching-correlated"])
@pytest.mark.parametrize(
    "codes",
    [[(9, 1e-3)], [(4, 1e-4)] * 12, [(5, 1e-3)] * 6],
    ids=["odd", "ties", "six observables"],
)
def test_splitting_matches_closed_form(codes, decoder, tmp_path):
    text, expected_rate = build_repetition_codes(*codes)
    write_uncut_model(parse_circuit(text), decoder, tmp_path)
    estimator = Estimator(tmp_path)
    assert estimator.settings.start_scale > 1
    assert compute_mean_rate(estimator, 24) / expected_rate == pytest.approx(1, abs=0.17)


def test_start_counts_the_shots_before_its_surplus_failure(tmp_path):
    """One draw of shots has 53 failures on average, and the start needs 2."""
    text, expected_rate = build_repetition_codes((3, 0.2))
    write_uncut_model(parse_circuit(text), "matching", tmp_path)
    estimator = Estimator(tmp_path)
    estimator.settings = estimator.settings._replace(
        start_scale=1.0, start_failure_count=2, particle_count=128
    )
    assert compute_mean_rate(estimator, 1000) / expected_rate == pytest.approx(1, abs=0.1)


def test_splitting_alone_misses_the_short_chain_that_a_run_finds(tmp_path):
    text, expected_rate = build_repetition_codes((15, 0.002), (3, 1e-7), has_one_observable=True)
    write_uncut_model(parse_circuit(text), "matching", tmp_path)
    estimator = Estimator(tmp_path)
    assert compute_mean_rate(estimator, 1) < expected_rate / 100
    assert estimator.execute_run(1, 0).path_rate / expected_rate == pytest.approx(1, abs=0.15)


def test_return_times_recover_a_hidden_mode_beyond_the_weight_limit(tmp_path):
    text, expected_rate = build_repetition_codes((15, 0.002), (5, 1e-5), has_one_observable=True)
    write_uncut_model(parse_circuit(text), "matching", tmp_path)
    estimator = Estimator(tmp_path)
    limit = expected_rate / 4
    estimator.settings = estimator.settings._replace(weight_limit=limit)
    run = estimator.execute_run(1, 0)
    assert run.rate < expected_rate / 4
    assert (run.rate + run.path_missed_rates[0]) / expected_rate == pytest.approx(1, abs=0.15)


def test_return_times_agree_with_splitting_on_a_surface_code(tmp_path):
    text = generate_circuit_text("surface_code:rotated_memory_x", 5, 3, 1e-3)
    write_uncut_model(parse_circuit(text), "matching", tmp_path)
    estimator = Estimator(tmp_path)
    limit = estimator.execute_run(0, 0).rate
    estimator.settings = estimator.settings._replace(weight_limit=limit)
    runs = [estimator.execute_run(1, index) for index in range(12)]
    total = sum(run.rate for run in runs)
    assert sum(run.path_rate for run in runs) < total / 3
    assert 0 < abs(sum(run.path_missed_rates[0] for run in runs)) < 0.15 * total


def test_return_times_reach_weights_far_beyond_the_limit(tmp_path):
    """The hidden code's failures have weights that spread over several orders of magnitude."""
    text = generate_circuit_text("surface_code:rotated_memory_x", 9, 3, 1e-4)
    write_uncut_model(parse_circuit(text), "matching", tmp_path)
    expected_rate = compute_mean_rate(Estimator(tmp_path), 12)
    circuit = parse_circuit(build_repetition_codes((61, 0.07))[0] + "\n" + text)
    write_uncut_model(circuit, "matching", tmp_path)
    estimator = Estimator(tmp_path)
    estimator.settings = estimator.settings._replace(weight_limit=expected_rate)
    runs = [estimator.execute_run(1, index) for index in range(6)]
    assert np.mean([run.rate for run in runs]) < expected_rate / 4
    rate = np.mean([run.rate + run.path_missed_rates[-1] for run in runs])
    assert rate / expected_rate == pytest.approx(1, abs=0.25)
    assert np.mean([run.rate + run.path_missed_rates[0] for run in runs]) < 0.75 * rate


def test_timeline_moves_reach_waits_that_are_never_sampled(tmp_path):
    """The failures come from waits near 13 times the mean, which have probability 2e-6."""
    text, sections, expected_rate = build_waiting_code(25, 5)
    estimator = create_estimator(compile_text(text, sections), tmp_path)
    assert compute_mean_rate(estimator, 10) / expected_rate == pytest.approx(1, abs=0.35)


def test_runs_reach_waits_that_consist_of_many_expired_pairs(tmp_path):
    """The failures come from waits near 20 times the mean, with hundreds of elementary pairs."""
    text, sections, expected_rate = build_waiting_code(41, 6, hop_count=2, has_cutoff=True)
    estimator = create_estimator(compile_text(text, sections), tmp_path)
    rates = [estimator.execute_run(1, index).rate for index in range(4)]
    assert np.mean(rates) / expected_rate == pytest.approx(1, abs=0.5)


def test_timeline_moves_reach_waits_that_consist_of_many_expired_pairs(tmp_path, monkeypatch):
    """No move enters a stratum of late timelines, so the pilot skips its slow search for them."""
    monkeypatch.setattr(
        "qpunet.simulation.estimation.strata._StratumSearch.list_strata", lambda *_: []
    )
    text, sections, expected_rate = build_waiting_code(41, 6, hop_count=2, has_cutoff=True)
    estimator = create_estimator(compile_text(text, sections), tmp_path)
    assert compute_mean_rate(estimator, 96) / expected_rate == pytest.approx(1, abs=0.4)


def compute_fingerprint():
    circuit = parse_circuit(generate_circuit_text("surface_code:rotated_memory_x", 5, 3, 1e-3))
    with tempfile.TemporaryDirectory() as name:
        write_uncut_model(circuit, "matching", Path(name))
        digest = xxhash.xxh3_64_hexdigest(Path(name, ESTIMATION_FILE).read_bytes())
        return f"{digest} {Estimator(Path(name)).execute_run(1, 0)}"


def test_run_is_identical_on_a_processor_without_vector_extensions():
    environment = os.environ | {
        "NUMBA_CPU_NAME": "generic",
        "NUMBA_CPU_FEATURES": "",
        "NPY_DISABLE_CPU_FEATURES": " ".join(__cpu_dispatch__),
    }
    program = "from tests.estimation.test_splitting import *; print(compute_fingerprint())"
    output = subprocess.check_output(
        [sys.executable, "-c", program], env=environment, cwd=Path(__file__).parents[2], text=True
    )
    assert output.strip() == compute_fingerprint()
