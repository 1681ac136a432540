"""Failure modes that neither planted paths nor the splitting of the whole model reach."""

import functools
import math
from types import SimpleNamespace

import numpy as np
import pytest
import stim
from scipy.stats import binom, nbinom

from benchmarks.estimation.estimator_cases import draw_sampled_case
from benchmarks.estimation.exact_rates import (
    build_late_code,
    build_repetition_codes,
    build_waiting_code,
)
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.estimation.late_timelines import _draw_first_survivors
from qpunet.simulation.estimation.model_file import write_uncut_model
from qpunet.simulation.estimation.runs import Estimator
from qpunet.simulation.estimation.timelines import Timelines
from qpunet.spec.estimates import MIN_RUN_COUNT, EstimateInputs, decide_estimate
from qpunet.support.errors import RefusalError
from tests.support.estimates import create_estimator, finish_estimate
from tests.support.simulation import compile_text


def build_uneven_codes(*codes):
    """Return Stim text and its rate. Each repetition code lists (bit count, flip probability)."""
    lines, stop, rate = [], 0, 0.0
    for groups in codes:
        start, probabilities, margins = stop, [], []
        for bit_count, p in groups:
            lines.append(f"X_ERROR({p}) " + " ".join(map(str, range(stop, stop + bit_count))))
            stop, counts = stop + bit_count, np.arange(bit_count + 1)
            probabilities.append(binom.pmf(counts, bit_count, p))
            margins.append((2 * counts - bit_count) * math.log(1 / p - 1))
        lines.append("M " + " ".join(map(str, range(start, stop))))
        lines += [f"DETECTOR rec[{-index}] rec[{-index - 1}]" for index in range(1, stop - start)]
        lines.append("OBSERVABLE_INCLUDE(0) rec[-1]")
        is_failing = functools.reduce(np.add.outer, margins) > 0
        rate += functools.reduce(np.multiply.outer, probabilities)[is_failing].sum()
    return "\n".join(lines), rate


def compile_racing_code(rival, pair_count):
    """A 9-qubit code is prepared after `pair_count` pairs, and waits for `rival` on qubit 2."""
    data = " ".join(map(str, range(4, 13)))
    lines = [f"I[barrier] 0 1 2 3 {data}", rival, *["CX 0 1", "H 0 1"] * pair_count, "H 3"]
    lines += [f"I[barrier] 1 {data}", f"RX {data}", f"I[barrier] 2 {data}"]
    lines += [f"I[delay=50us] {data}", f"MX {data}", "OBSERVABLE_INCLUDE(0) rec[-1]"]
    lines += [f"DETECTOR rec[{-index}] rec[{-index - 1}]" for index in range(1, 9)]
    layer = {"network": {"qpu_count": 4}, "plan": {"partition": [1, 0, 2, 3] + [0] * 9}}
    return compile_text("\n".join(lines), build_late_code(9, 0.02, 0, 0)[1], layer)


def compute_racing_failures(wait_attempts):
    """Return the failure probability of `compile_racing_code` after waits of 1 ms per attempt."""
    return binom.sf(4, 9, -np.expm1(-(np.maximum(wait_attempts, 0) * 1e-3 + 5e-5) / 0.02) / 2)


def check_estimate(estimator, expected_rate, precision=1.5):
    estimate, _ = finish_estimate(estimator, 1, precision)
    assert estimate["state"] == "completed"
    assert 1 / precision < estimate["logical_error_rate"] / expected_rate < precision


@pytest.mark.parametrize(
    ("visible_code", "joining_fault"),
    [((101, 0.155), ""), ((67, 0.1), ""), ((101, 0.155), "E(1e-9) X66 X167\n")],
    ids=["shorter", "equally long", "joined"],
)
def test_code_beyond_the_length_of_planted_paths_is_found(visible_code, joining_fault, tmp_path):
    text, expected_rate = build_uneven_codes([(7, 6e-4), (60, 0.4)], [visible_code])
    write_uncut_model(parse_circuit(joining_fault + text), "matching", tmp_path)
    check_estimate(Estimator(tmp_path), expected_rate, 2)


@pytest.mark.parametrize(
    ("codes", "is_ring"),
    [
        ([(31, 0.04), (13, 0.006)], True),
        # Each code has about a third of the rate, which no other mode may count again.
        ([(31, 0.141), (21, 0.093), (13, 0.0435)], False),
    ],
)
def test_splitting_counts_each_code_once(codes, is_ring, tmp_path):
    text, expected_rate = build_repetition_codes(*codes, has_one_observable=True, is_ring=is_ring)
    write_uncut_model(parse_circuit(text), "matching", tmp_path)
    estimator = Estimator(tmp_path)
    estimator.settings = estimator.settings._replace(planted_count=0, chain_count=0)
    check_estimate(estimator, expected_rate, 1.2)


@pytest.mark.parametrize(
    "options",
    [
        {"delay_s": 0.3},
        {"delay_s": 0.12},
        {"delay_s": 0.52, "idle_s": 0},
        {"delay_s": 0.7, "pair_count": 10},
        {"delay_s": 1.6, "hop_count": 2, "has_cutoff": True},
    ],
    ids=["rare", "sampled", "no other noise", "sum of pairs", "retries"],
)
def test_rarely_late_pair_is_found(options, tmp_path):
    text, sections, expected_rate = build_late_code(9, 0.02, **{"idle_s": 5e-5} | options)
    check_estimate(create_estimator(compile_text(text, sections), tmp_path), expected_rate)


def test_listed_chains_take_no_share_of_shots_with_a_late_pair(tmp_path):
    """The large code hides the small one, whose pairs of faults are therefore listed."""
    large_text, sections, _ = build_waiting_code(15, 40)
    small_text, _, expected_rate = build_late_code(3, 40, 0.3, 5e-8)
    compiled = compile_text(f"{small_text}\n{large_text}", sections)
    check_estimate(create_estimator(compiled, tmp_path), expected_rate)


@pytest.mark.parametrize(("t2", "delay_s", "idle_s"), [(3000, 0.1, 5e-5), (1000, 0.14, 5e-6)])
def test_large_code_hides_no_failures_of_shots_with_a_late_pair(t2, delay_s, idle_s, tmp_path):
    """The code of distance 41 fails first at raised noise, but has a rate of only 4e-25."""
    text, sections, expected_rate = build_late_code(3, t2, delay_s, idle_s)
    qubits = " ".join(map(str, range(5, 46)))
    lines = [text, f"X_ERROR(0.02) {qubits}", f"M {qubits}", "OBSERVABLE_INCLUDE(0) rec[-1]"]
    lines += [f"DETECTOR rec[{-index}] rec[{-index - 1}]" for index in range(1, 41)]
    layer = {"plan": {"partition": [1] + [0] * 45}, "network": {"data_qubits": 200}}
    compiled = compile_text("\n".join(lines), sections, layer)
    check_estimate(create_estimator(compiled, tmp_path), expected_rate)


def test_pair_that_is_later_than_many_pairs_of_another_link_is_found(tmp_path):
    attempts = np.arange(1500)
    failures = compute_racing_failures(attempts[:, None] - attempts)
    expected_rate = (
        nbinom.pmf(attempts - 1, 1, 0.05) @ failures @ nbinom.pmf(attempts - 20, 20, 0.05)
    )
    check_estimate(create_estimator(compile_racing_code("CX 2 3", 20), tmp_path), expected_rate)


def test_wait_after_rarely_early_pairs_is_found(tmp_path):
    attempts = np.arange(1500)
    expected_rate = nbinom.pmf(attempts - 10, 10, 0.05) @ compute_racing_failures(30 - attempts)
    compiled = compile_racing_code("I[delay=30ms] 2", 10)
    check_estimate(create_estimator(compiled, tmp_path), expected_rate)


def test_late_pair_that_cannot_be_sampled_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr("qpunet.simulation.estimation.timelines._MAX_RETRY_DRAW_COUNT", 0)
    text, sections, _ = build_late_code(9, 0.02, 2.8, 5e-5, hop_count=2, has_cutoff=True)
    with pytest.raises(RefusalError, match="rarely late pair"):
        create_estimator(compile_text(text, sections), tmp_path)


def enumerate_postselected_rate(circuit):
    """Return the probability that observable 0 flips, given that no detector does."""
    states = np.arange(2 << circuit.num_detectors)
    probabilities = (states == 0).astype(float)
    for error in circuit.detector_error_model():
        if error.type == "error":
            [probability], targets = error.args_copy(), error.targets_copy()
            mask = sum(2 << x.val if x.is_relative_detector_id() else 1 for x in targets)
            probabilities += probability * (probabilities[states ^ mask] - probabilities)
    return probabilities[1] / probabilities[:2].sum()


def test_postselected_code_with_a_rare_hyperedge_has_a_useful_interval(tmp_path, monkeypatch):
    """Only some pilots show the fault, so one alone would pass or fail with the random bits."""
    probabilities = [6e-4, 4e-3, 6e-5, 5e-4, 2e-5, 6e-3, 9e-3, 1.5e-3]
    lines = ["R 0 1 2 3 4 5 6 7", *(f"X_ERROR({p}) {i}" for i, p in enumerate(probabilities))]
    lines += ["E(2.5e-9) X0 X1 X2", "MZZ(4e-5) 3 2", "DETECTOR rec[-1]", "M(0.01) 0 1 2 3 4 5 6 7"]
    lines += [f"DETECTOR rec[-{index}] rec[-{index + 1}]" for index in range(1, 8)]
    sections = {
        "decoder": "none",
        "postselected_detectors": "all",
        "plan": {"partition": "contiguous"},
        "network": {"qpu_count": 1},
        "qpu": {"t1": math.inf, "t2": math.inf},
    }
    compiled = compile_text("\n".join([*lines, "OBSERVABLE_INCLUDE(0) rec[-1]"]), sections)
    expected_rate = enumerate_postselected_rate(stim.Circuit(compiled.export()))
    for key in range(8):
        monkeypatch.setattr("qpunet.simulation.estimation.settings._PILOT_KEY", key)
        estimator = create_estimator(compiled, tmp_path)
        runs = [estimator.execute_run(5, index) for index in range(MIN_RUN_COUNT)]
        estimate = decide_estimate(runs, EstimateInputs(precision=1.3)).document
        low, high = estimate["confidence_interval"]
        assert high < 2 * low and low / 1.02 < expected_rate < 1.02 * high


@pytest.mark.parametrize("key", range(1, 17))
def test_toric_code_with_ageing_pairs_is_not_refused(tmp_path, monkeypatch, key):
    """Only some pilots were refused, so one alone would pass or fail with the random bits."""
    monkeypatch.setattr("qpunet.simulation.estimation.strata._PILOT_KEY", key)
    compiled = draw_sampled_case(4243, 35)[2](0.3)
    assert create_estimator(compiled, tmp_path).settings.path_rate > 0


@pytest.mark.parametrize("probability", [0.002, 0.03, 0.13])
def test_share_of_a_rare_first_level_is_unbiased(probability):
    def draw_timelines(generator, count):
        rows = (generator.random((count, 1)) < probability).astype(np.int64)
        return Timelines(rows, rows, rows)

    sampler = SimpleNamespace(generator=np.random.default_rng(0))
    sampler.timeline_sampler, shares = SimpleNamespace(draw_timelines=draw_timelines), []
    for _ in range(3000):
        first = draw_timelines(sampler.generator, 64)
        count = first.level_counts.sum()
        shares.append(count / 64 if count > 8 else _draw_first_survivors(sampler, 0, first)[1])
    assert np.mean(shares) == pytest.approx(probability, rel=0.04)
