"""Failures that need rare retries, expiry, the ageing of stored pairs or several late pairs."""

import functools
import itertools
import math

import numpy as np
import pytest
from scipy.stats import binom, geom

from benchmarks.estimation.exact_rates import build_late_code, compute_majority_failure
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.estimation import late_timelines
from qpunet.simulation.estimation.shots import FaultShots
from qpunet.simulation.estimation.strata import choose_strata, list_late_strata
from qpunet.simulation.estimation.stretched_waits import LATE_SCORE
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import map_arrays
from qpunet.support.errors import RefusalError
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
    monkeypatch.setattr("qpunet.simulation.estimation.strata._MAX_LATE_MODE_COUNT", 2)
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

    monkeypatch.setattr("qpunet.simulation.estimation.model_file.choose_strata", record_strata)
    create_estimator(compile_code(lines, 71, 1e-3, [0] * 90 + [1], layer), tmp_path)
    late_probability = max((float(stratum["probability"]) for stratum in strata), default=0)
    assert 1 / 3 < late_probability / geom.sf(attempt_count, probability) < 3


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


@pytest.mark.parametrize("failure_probability", [1e-9, 3e-6, 1e-4])
def test_wait_for_a_late_pair_or_a_retry_counts_both_causes(failure_probability, tmp_path):
    """The code waits for a slow link, and for a reliable one whose second attempt is too late."""
    lines = [f"I[barrier] {format_qubits(13)}", "CX 9 10 11 12", f"I[delay=250ms] {DATA}"]
    lines += [f"RX {DATA}", f"I[barrier] 9 11 {DATA}", f"I[delay=1us] {DATA}"]
    link = {"qpus": [1, 2], "success_probability": 1 - failure_probability, "attempt_time": 0.13}
    layer = {"network": {"qpu_count": 3, "comm_qubits": 4}, "link": {"override": [link]}}
    compiled = compile_code(lines, 9, 1e-3, [1] * 10 + [0, 1, 2], layer)
    failures = binom.sf(4, 9, compute_flips(0.25, 1e-6, 1e-3))
    expected_rate = geom.pmf(ATTEMPTS, 0.05) @ failures + failure_probability * failures[259]
    check_estimate(create_estimator(compiled, tmp_path), expected_rate)


def test_retry_that_only_the_bulk_of_a_color_code_waits_for_is_found(tmp_path):
    """Its boundary has planted paths. The reference decodes each flip of the 7 bulk qubits."""
    sites = [(row, column) for row in range(7) for column in range(row + 1)]
    qubits = [site for site in sites if sum(site) % 3 != 2]
    offsets = (0, 1), (0, -1), (1, 0), (-1, 0), (1, 1), (-1, -1)
    checks = [
        [index for index, (a, b) in enumerate(qubits) if (a - row, b - column) in offsets]
        for row, column in sorted(set(sites) - set(qubits))
    ]
    is_bulk = np.bincount(np.hstack(checks)) == 3
    bulk, others = (" ".join(map(str, np.flatnonzero(mask))) for mask in (is_bulk, ~is_bulk))
    lines = [f"I[barrier] 19 20 {bulk}", "CX 19 20", f"I[delay=1ms] {bulk}", f"RX {bulk}"]
    lines += [f"I[barrier] 19 {bulk}", f"RX {others}"]
    lines += [f"{gate} {format_qubits(19)}" for gate in ("Z_ERROR(1e-5)", "MX")]
    parities = [("DETECTOR", check) for check in checks] + [("OBSERVABLE_INCLUDE(0)", range(19))]
    lines += [name + "".join(f" rec[{q - 19}]" for q in support) for name, support in parities]
    compiled = compile_plan_file(
        "\n".join(lines),
        {"placement": [0] * 20 + [1]},
        build_late_code(19, 1e-3, 0, 0)[1] | {"plan": {}},
        {"link": {"success_probability": 1 - 1e-7}},
    )
    estimator = create_estimator(compiled, tmp_path)
    sampler, flip = estimator.sampler, -math.expm1(-1) / 2
    sampler.restart(0)
    nodes = sampler.model.list_bits(0, sampler.model.node_count)
    faults = {tuple(nodes.get_set(fault)): fault for fault in np.flatnonzero(nodes.sizes == 3)}
    patterns = np.array([*itertools.product((False, True), repeat=7)])
    sizes = patterns.sum(axis=1)
    table = SetTable.from_sizes(sizes, np.array([*faults.values()])[np.nonzero(patterns)[1]])
    is_failing = sampler.find_failures(FaultShots(table, np.zeros(128, np.int64)))
    check_estimate(estimator, 1e-7 * is_failing @ (flip**sizes * (1 - flip) ** (7 - sizes)))


def test_runs_with_two_level_purification_have_no_heavy_tail(tmp_path):
    """A direct sample of the timelines is the reference."""
    text, sections, _ = build_late_code(9, 1e-3, 0.004, 1e-6)
    link = {"success_probability": 1, "purification_rounds": 2, "fidelity": 0.997}
    compiled = compile_text(text, sections, {"link": link, "network": {"comm_qubits": 8}})
    estimator = create_estimator(compiled, tmp_path)
    rates = np.array([estimator.execute_run(1, index).rate for index in range(12)])
    sampler, failures = estimator.sampler.timeline_sampler, []
    for _ in range(100):
        timelines = sampler.draw_timelines(estimator.sampler.generator, 1 << 15)
        intensities = timelines.intensities[:, sampler.tests[0].waits.faults[0]]
        failures.append(binom.sf(4, 9, -np.expm1(-2 * intensities) / 2).mean())
    assert rates.mean() == pytest.approx(np.mean(failures), rel=0.3)
    assert rates.std() < 0.3 * rates.mean()


def test_one_low_pilot_dismisses_no_stratum(tmp_path, monkeypatch):
    """The first population of each rule for several late pairs is 1e12 times too low."""
    iterate_levels, seen_tests = late_timelines._iterate_levels, []

    def lower_first_pilot(sampler, test_index, count):
        test = sampler.timeline_sampler.tests[test_index]
        is_low = test not in seen_tests and test.rule.scores.max() < LATE_SCORE
        seen_tests.append(test)
        for timelines, probability in iterate_levels(sampler, test_index, count):
            yield timelines, probability * (1e-12 if is_low else 1)

    compiled, expected_rate = compile_grouped_code((2, 3, 4), 0.2, 0)
    with monkeypatch.context() as patch:
        patch.setattr(late_timelines, "_iterate_levels", lower_first_pilot)
        estimator = create_estimator(compiled, tmp_path)
    check_estimate(estimator, expected_rate)


def test_retry_that_raises_many_faults_slightly_gets_a_stratum(tmp_path):
    """Distance 71 is too long to plant. Its qubits wait 0.2 ms, or 1.2 ms after a retry."""
    text, sections, _ = build_late_code(71, 5e-4, 1e-3, 2e-4)
    create_estimator(
        compile_text(
            text,
            sections,
            {"network": {"data_qubits": 80}, "link": {"success_probability": 1 - 1e-6}},
        ),
        tmp_path,
    )
    strata = list_late_strata(map_arrays(tmp_path / "estimation.bin"))
    assert 1 / 3 < max((float(s["probability"]) for s in strata), default=0) / 1e-6 < 3


def test_color_code_with_minor_retries_is_not_refused(tmp_path):
    link = {"fidelity": 0.999, "success_probability": 0.999, "purification_rounds": 1}
    sections = {
        "network": {"qpu_count": 3, "topology": "all_to_all", "comm_qubits": 32},
        "link": link | {"attempt_time": 1e-3},
        "qpu": {"t2": 10, "protocol_error": 1e-5},
        "plan": {"partition": "graph", "remote_gate": "gate"},
    }
    text = generate_circuit_text("color_code:memory_x", 5, 5, 1e-5)
    assert create_estimator(compile_text(text, sections), tmp_path).execute_run(1, 0).rate > 0


def test_wait_on_a_longer_branch_of_a_logical_path_is_found(tmp_path):
    """Qubit 0 flips the observable. Branches of 4 and 20 qubits lead from it to the boundary."""
    waiting, data = format_qubits(5, 25), format_qubits(25)
    lines = [f"I[barrier] 25 26 {waiting}", "CX 26 25", f"I[delay=1ms] {waiting}", f"RX {waiting}"]
    lines += [f"I[barrier] 25 {waiting}", "RX 0 1 2 3 4", f"Z_ERROR(1e-5) {data}", f"MX {data}"]
    checks = [(0, 1, 5), *((qubit, qubit + 1) for qubit in range(1, 24) if qubit != 4)]
    lines += ["DETECTOR " + " ".join(f"rec[{qubit - 25}]" for qubit in check) for check in checks]
    lines += ["OBSERVABLE_INCLUDE(0) rec[-25]"]
    sections = build_late_code(25, 1e-4, 0, 0)[1] | {"plan": {}}
    layer = {"link": {"success_probability": 1 - 1e-6}}
    compiled = compile_plan_file("\n".join(lines), {"placement": [0] * 26 + [1]}, sections, layer)
    expected_rate = 1e-6 * binom.sf(10, 20, -math.expm1(-10) / 2)
    check_estimate(create_estimator(compiled, tmp_path), expected_rate)


def test_repeated_retries_of_unequal_hops_are_estimated(tmp_path):
    """Each attempt of 10 ms ends together with one of 1 ms, and both must succeed."""
    waits = np.maximum(ATTEMPTS * 1e-2 - 0.17, 0) + 2e-5
    failures = compute_majority_failure(9, -np.expm1(-waits / 0.005) / 2)
    text, sections, _ = build_late_code(9, 0.005, 0.17, 2e-5, hop_count=2)
    link = {"success_probability": 0.99, "cutoff": 1e-4}
    link["override"] = [{"qpus": [1, 2], "attempt_time": 1e-2}]
    estimator = create_estimator(compile_text(text, sections, {"link": link}), tmp_path)
    check_estimate(estimator, failures @ geom.pmf(ATTEMPTS, 0.99**2))
