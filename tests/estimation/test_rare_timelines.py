"""Failures that need rare retries, expiry, the ageing of stored pairs or several late pairs."""

import functools
import math

import numpy as np
import pytest
from scipy.stats import binom, geom

from benchmarks.estimation.exact_rates import build_late_code
from qpunet.circuit.generators import generate_circuit_text
from qpunet.errors import RefusalError
from qpunet.estimation.strata import choose_strata, list_late_strata
from tests.estimation.test_hidden_modes import check_estimate
from tests.support.estimates import create_estimator, finish_estimate
from tests.support.simulation import compile_plan_file, compile_text

ATTEMPTS = np.arange(1, 3000)
DATA = "0 1 2 3 4 5 6 7 8"


def format_qubits(*bounds):
    return " ".join(map(str, range(*bounds)))


def compile_code(lines, distance, t2, placement, layer):
    """Add the readout of a repetition code on the first qubits. Local operations take no time."""
    lines = [*lines, f"MX {format_qubits(distance)}", "OBSERVABLE_INCLUDE(0) rec[-1]"]
    lines += [f"DETECTOR rec[{-index}] rec[{-index - 1}]" for index in range(1, distance)]
    sections = build_late_code(distance, t2, 0, 0)[1] | {"plan": {}}
    return compile_plan_file("\n".join(lines), {"placement": placement}, sections, layer)


def compute_flips(delay_s, idle_s, t2):
    """Return a qubit's flip probability for each of `ATTEMPTS` of 1 ms."""
    return -np.expm1(-(np.maximum(ATTEMPTS * 1e-3 - delay_s, 0) + idle_s) / t2) / 2


def compile_grouped_code(sizes, delay_s, idle_s):
    """Return a code, each group of whose qubits waits for its own pair, and its rate."""
    distance, flips = sum(sizes), compute_flips(delay_s, idle_s, 0.05)[:, None]
    lines = [f"I[barrier] {format_qubits(distance + 2 * len(sizes))}"]
    for index, stop in enumerate(np.cumsum(sizes)):
        data, control = format_qubits(stop - sizes[index], stop), distance + 2 * index
        lines += [f"CX {control} {control + 1}", f"I[delay={delay_s}s] {data}", f"RX {data}"]
        lines += [f"I[barrier] {control} {data}"]
        lines += [f"I[delay={idle_s * 1e6:f}us] {data}"] * (idle_s > 0)
    partition = [0] * distance + [0, 1] * len(sizes)
    layer = {"network": {"comm_qubits": len(sizes)}}
    counts = [geom.pmf(ATTEMPTS, 0.05) @ binom.pmf(range(size + 1), size, flips) for size in sizes]
    rate = functools.reduce(np.convolve, counts)[distance // 2 + 1 :].sum()
    return compile_code(lines, distance, 0.05, partition, layer), rate


def check_retries(link, success_probability, delay_s, directory):
    text, sections, _ = build_late_code(9, 1e-3, delay_s, 1e-6)
    failures = binom.sf(4, 9, compute_flips(delay_s, 1e-6, 1e-3))
    compiled = compile_text(text, sections, {"link": link, "network": {"comm_qubits": 4}})
    expected_rate = geom.pmf(ATTEMPTS, success_probability) @ failures
    check_estimate(create_estimator(compiled, directory), expected_rate)


@pytest.mark.parametrize(("probability", "delay_s"), [(0.999, 0.002), (1 - 1e-8, 0.001)])
def test_retries_of_a_reliable_link_are_found(probability, delay_s, tmp_path):
    check_retries({"success_probability": probability}, probability, delay_s, tmp_path)


@pytest.mark.parametrize(("fidelity", "delay_s"), [(0.999, 0.002), (0.99, 0.005)])
def test_rarely_failed_purification_is_found(fidelity, delay_s, tmp_path):
    link = {"success_probability": 1, "purification_rounds": 1, "fidelity": fidelity}
    error = (1 - fidelity) / 3
    check_retries(link, (fidelity + error) ** 2 + 4 * error**2, delay_s, tmp_path)


@pytest.mark.parametrize(
    ("sizes", "delay_s", "idle_s"),
    [
        ((3, 3, 3), 0.05, 5e-5),
        ((5, 5, 5), 0.25, 5e-5),
        ((2, 3, 4), 0.2, 0),
        ((1, 1, 1, 1, 1), 0.15, 0),
    ],
    ids=["common", "mostly two", "only two", "only three"],
)
def test_several_late_pairs_are_found(sizes, delay_s, idle_s, tmp_path):
    compiled, expected_rate = compile_grouped_code(sizes, delay_s, idle_s)
    check_estimate(create_estimator(compiled, tmp_path), expected_rate)


def test_unfinished_search_for_late_pairs_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr("qpunet.estimation.strata._MAX_LATE_MODE_COUNT", 2)
    with pytest.raises(RefusalError, match="over 2 kinds or combinations"):
        create_estimator(compile_grouped_code((1, 1, 1, 1, 1), 0.15, 0)[0], tmp_path)


def test_ageing_of_swapped_pairs_behind_a_late_pair_is_found(tmp_path):
    """Both qubits of each of nine pairs dephase while the code waits for qubit 9."""
    lines = [f"I[barrier] {format_qubits(20)}", "CX 9 10", f"I[delay=0.25s] {DATA}", f"RX {DATA}"]
    lines += [f"I[barrier] 9 {DATA}", *(f"CZ {index} {11 + index}" for index in range(9))]
    fast_link = {"success_probability": 1, "attempt_time": 1e-5}
    overrides = [{"qpus": qpus} | fast_link for qpus in ([1, 2], [2, 3])]
    layer = {
        "network": {"qpu_count": 4, "comm_qubits": 20},
        "link": {"fidelity": 0.9999, "memory_t2": 0.05, "override": overrides},
    }
    expected_rate = geom.pmf(ATTEMPTS, 0.05) @ binom.sf(4, 9, compute_flips(0.25, 0, 0.025))
    compiled = compile_code(lines, 9, math.inf, [1] * 10 + [0] + [3] * 9, layer)
    check_estimate(create_estimator(compiled, tmp_path), expected_rate)


def test_wait_for_a_rarely_expired_pair_is_found(tmp_path):
    """The code is prepared after a random pair, and needs one that is stored from 0.1 to 0.4 s."""
    lines = [f"I[barrier] {format_qubits(13)}", "CX 9 10", "I[delay=100ms] 11"]
    lines += [f"I[barrier] 9 11 {DATA}", f"RX {DATA}", "CX 11 12", f"I[barrier] 11 {DATA}"]
    override = {"qpus": [1, 2], "success_probability": 1, "attempt_time": 0.01}
    layer = {
        "network": {"qpu_count": 3, "comm_qubits": 4},
        "link": {"cutoff": 0.3, "override": [override]},
    }
    phases = (np.maximum(ATTEMPTS, 100) - 90) % 310
    waits = np.where(phases > 0, np.maximum(10 - phases, 0), 0) * 1e-3 + 1e-6
    expected_rate = geom.pmf(ATTEMPTS, 0.05) @ binom.sf(4, 9, -np.expm1(-waits / 1e-3) / 2)
    compiled = compile_code([*lines, f"I[delay=1us] {DATA}"], 9, 1e-3, [1] * 10 + [0, 1, 2], layer)
    check_estimate(create_estimator(compiled, tmp_path), expected_rate)


def build_readout(start, distance, observable):
    lines = [f"MX {format_qubits(start, start + distance)}"]
    lines += [f"OBSERVABLE_INCLUDE({observable}) rec[-1]"]
    return lines + [f"DETECTOR rec[{-index}] rec[{-index - 1}]" for index in range(1, distance)]


@pytest.mark.parametrize(
    ("probability", "attempt_count"), [(0.05, 250), (0.99999, 1)], ids=["late pair", "retry"]
)
def test_wait_of_a_code_without_planted_paths_gets_a_stratum(
    probability, attempt_count, tmp_path, monkeypatch
):
    """Distance 71 is too long to plant. Qubit 71 waits too, and is on a minor planted path."""
    data = format_qubits(72)
    lines = [f"I[barrier] 89 90 {data}", "CX 89 90", f"I[delay={attempt_count}ms] {data}"]
    lines += [f"RX {data}", f"I[barrier] 89 {data}", f"I[delay=1us] {data}"]
    for start, stop, noise in (72, 80, 1e-4), (80, 89, 0.002):
        lines += [f"{gate} {format_qubits(start, stop)}" for gate in ("RX", f"Z_ERROR({noise})")]
    lines += build_readout(71, 9, 1) + build_readout(80, 9, 2)
    layer = {"network": {"data_qubits": 200}, "link": {"success_probability": probability}}
    strata = []

    def record_strata(sampler):
        arrays = choose_strata(sampler)
        strata.extend(list_late_strata(arrays))
        return arrays

    monkeypatch.setattr("qpunet.estimation.model_file.choose_strata", record_strata)
    create_estimator(compile_code(lines, 71, 1e-3, [0] * 90 + [1], layer), tmp_path)
    late_probability = max((float(stratum["probability"]) for stratum in strata), default=0)
    assert 1 / 3 < late_probability / geom.sf(attempt_count, probability) < 3


@pytest.mark.xfail(raises=RefusalError, reason="the pilot's population for two late pairs dies out")
def test_surface_code_with_minor_late_pairs_is_not_refused(tmp_path):
    sections = {
        "network": {"qpu_count": 3, "topology": "line", "comm_qubits": 32},
        "link": {"attempt_time": 1e-4, "fidelity": 0.99, "success_probability": 0.5},
        "qpu": {"t2": 10, "protocol_error": 1e-5},
        "plan": {"partition": "graph", "remote_gate": "gate"},
    }
    text = generate_circuit_text("surface_code:rotated_memory_x", 7, 7, 1e-5)
    estimate, _ = finish_estimate(create_estimator(compile_text(text, sections), tmp_path), 1)
    assert estimate["state"] == "completed"
