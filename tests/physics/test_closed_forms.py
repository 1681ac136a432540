"""The engine against formulas that follow from the physical model in docs/physical-model.md."""

import functools
import math

import numpy as np
import pytest

from qpunet.spec.batches import INFIDELITY_SCALE
from qpunet.support.errors import RefusalError
from tests.support.distributions import assert_rate, assert_same_rates, sample_measurements
from tests.support.timelines import (
    ATTEMPT_TIME,
    SHOT_COUNT,
    compute_mean_decay,
    get_mean_duration,
    reschedule,
    simulate_cut,
)

PREFETCHING = {"objective": "duration"}

CHOI_CIRCUIT = """
    H 0 3
    CX 0 1 3 2
    CX 1 2
    OBSERVABLE_INCLUDE(0) X0 X1 X2
    OBSERVABLE_INCLUDE(1) Z0 Z1
    OBSERVABLE_INCLUDE(2) X3 X2
    OBSERVABLE_INCLUDE(3) Z3 Z2 Z1
"""
"""Its observables identify the error of CX 1 2 as a Pauli before the gate."""
CONTROL_Z, CONTROL_X, TARGET_Z, TARGET_X = 1, 2, 4, 8


def simulate_choi_circuit(hop_count=1, **sections):
    return simulate_cut(CHOI_CIRCUIT, [0, 0, hop_count, hop_count], **sections)


def get_errors(batch):
    return batch.get_samples("observables") @ np.array([CONTROL_Z, CONTROL_X, TARGET_Z, TARGET_X])


def get_protocol_errors(batch):
    """Return bool[shot] for a Z and an X error on the pair, a flipped root, and any other error.

    A plan may copy either operand. Copying the target is the mirror image of copying the control.
    """
    copies_control = batch.compiled.plan.routing.actions["qubit"][0] == 1
    masks = [CONTROL_Z, TARGET_X, CONTROL_X, TARGET_Z]
    mirrored_masks = [TARGET_X, CONTROL_Z, TARGET_Z, CONTROL_X]
    return [get_errors(batch) & mask > 0 for mask in (masks if copies_control else mirrored_masks)]


def assert_werner_errors(errors, first_error, second_error, fidelity):
    paulis = [first_error, second_error, first_error | second_error]
    assert set(np.unique(errors).tolist()) == {0, *paulis}
    for pauli in paulis:
        assert_rate(errors == pauli, (1 - fidelity) / 3)


def approximate_mean(mean, standard_deviation):
    return pytest.approx(mean, abs=5.5 * standard_deviation / math.sqrt(SHOT_COUNT))


def get_mean_attempt_times(batch):
    """Return the mean duration in units of the attempt time."""
    return batch.to_seconds(batch.get_mean("duration")) / ATTEMPT_TIME


def compute_mean_maximum(success_probability, count):
    """Return the mean of the largest of `count` geometric variables."""
    return (1 - (1 - (1 - success_probability) ** np.arange(10_000)) ** count).sum()


@pytest.mark.parametrize("fidelity", [0.999, 0.9, 0.3])
def test_gate_teleportation_turns_werner_errors_into_control_z_and_target_x(fidelity):
    batch = simulate_choi_circuit(link={"fidelity": fidelity})
    assert_werner_errors(get_errors(batch), CONTROL_Z, TARGET_X, fidelity)
    assert batch.mean_pair_fidelity == pytest.approx(fidelity, abs=1e-6)
    assert batch.compiled.summary["correction_bits_per_shot"] == 2


@pytest.mark.parametrize("fidelity", [0.999, 0.9])
def test_state_teleportation_depolarizes_the_moved_qubit(fidelity):
    batch = simulate_choi_circuit(link={"fidelity": fidelity}, plan={"remote_gate": "state"})
    errors = get_errors(batch)
    moved = (TARGET_Z, TARGET_X) if (errors & TARGET_Z).any() else (CONTROL_Z, CONTROL_X)
    assert_werner_errors(errors, *moved, fidelity)
    assert batch.get_mean("link_ebit_count") == 1
    assert batch.compiled.summary["correction_bits_per_shot"] == 2


def test_protocol_error_acts_on_one_added_gate_and_two_added_measurements():
    error = 0.06
    gate_flip = 8 / 15 * error  # 8 of the 15 Paulis anticommute with any given one.
    gate_or_measurement_flip = gate_flip * (1 - error) + error * (1 - gate_flip)
    batch = simulate_choi_circuit(qpu={"protocol_error": error})
    z_errors, x_errors, root_flips, other_errors = get_protocol_errors(batch)
    assert_rate(z_errors, gate_or_measurement_flip)
    assert_rate(x_errors, gate_or_measurement_flip)
    assert_rate(root_flips, gate_flip)
    assert not other_errors.any()


@pytest.mark.parametrize("probability", [1, 0.5, 0.05, 1e-4])
def test_attempts_and_duration_are_geometric(probability):
    batch = simulate_choi_circuit(link={"success_probability": probability})
    attempts = batch.get_mean("link_attempt_count")
    assert attempts == approximate_mean(1 / probability, math.sqrt(1 - probability) / probability)
    assert get_mean_attempt_times(batch) == pytest.approx(attempts, rel=1e-4)
    assert batch.get_mean("link_expired_count") == 0


def test_link_override_applies_to_its_link_only():
    override = {"qpus": [2, 1], "fidelity": 0.7, "success_probability": 0.25}
    link = {"fidelity": 0.94, "success_probability": 1, "override": [override]}
    batch = simulate_cut("CX 0 1 2 3\nM 1 3", [0, 1, 1, 2], link=link)
    flips = batch.get_samples("measurements")
    assert_rate(flips[:, 0], 0.06 * 2 / 3)
    assert_rate(flips[:, 1], 0.3 * 2 / 3)
    assert batch.get_mean("link_attempt_count") == approximate_mean(1 + 4, 4)


@pytest.mark.parametrize(
    ("sections", "expected"),
    [
        ({}, compute_mean_maximum(0.1, 4)),
        ({"network": {"comm_qubits": [4, 1]}}, 40),
        ({"link": {"max_parallel_attempts": 1}}, 40),
    ],
)
def test_independent_gates_overlap_as_far_as_slots_and_attempt_capacity_allow(sections, expected):
    link = {"success_probability": 0.1, **sections.get("link", {})}
    batch = simulate_cut("CX 0 1 2 3 4 5 6 7", [0, 1] * 4, **sections | {"link": link})
    assert get_mean_attempt_times(batch) == approximate_mean(expected, 20)


def test_data_qubit_decoheres_during_its_gates_and_its_measurement():
    times = {"t1": 0.5, "t2": 0.3, "one_qubit_gate_time": 0.02, "measurement_time": 0.03}
    text = "RX 0\nRY 1\nR 2\nI 0 1 2 0 1 2\nMX 0\nMY 1\nM 2"
    flips = simulate_cut(text, [0, 0, 0], qpu=times).get_samples("measurements")
    for qubit, coherence_time in enumerate([0.3, 0.3, 0.5]):
        assert_rate(flips[:, qubit], (1 - math.exp(-0.07 / coherence_time)) / 2)


@pytest.mark.parametrize("t2", [0.01, 0.1, 1.0])
def test_qubits_that_share_a_geometric_wait_dephase_together(t2):
    """With one communication qubit, the second pair's whole generation lies between the gates."""
    probability, shot_count = 0.05, 1_000_000

    batch = simulate_cut(
        "CX 0 1\nH 0 1\nCX 0 1\nMX 0 1\nDETECTOR rec[-1] rec[-2]\nDETECTOR rec[-1]",
        [0, 1],
        shot_count,
        network={"comm_qubits": 1},
        link={"success_probability": probability},
        qpu={"t2": t2},
    )
    flips = batch.get_samples("detectors")
    flip_probability = (1 - compute_mean_decay(probability, t2)) / 2
    assert_rate(flips[:, 0], flip_probability)
    assert_rate(flips[:, 1], flip_probability)
    assert_rate(
        flips.all(axis=1),
        (1 - 2 * compute_mean_decay(probability, t2) + compute_mean_decay(probability, t2 / 2)) / 4,
    )
    for distance in (1, 16, 64, 256, 4096):  # Different shots share no wait.
        groups = flips[: shot_count - shot_count % (2 * distance)].reshape(-1, 2, distance, 2)
        assert_rate((groups[:, 0, :, 0] & groups[:, 1, :, 1]).ravel(), flip_probability**2)


def simulate_early_pair(**link):
    """Generate a pair during a 50 ms gate. Returns the batch and the plan's lead in seconds."""
    batch = simulate_choi_circuit(qpu={"one_qubit_gate_time": 0.05}, link=link, plan=PREFETCHING)
    timeline = batch.compiled.plan.evaluation.pilot.timeline
    ready_ticks = timeline.inputs["offset"][: timeline.steps["input_stop"][0]].max()
    lead = batch.to_seconds(ready_ticks - timeline.requests["trigger_offset"][0], "tick_s")
    assert lead > 2 * ATTEMPT_TIME
    return batch, lead


def test_both_halves_of_an_early_pair_decohere():
    probability, t1, t2 = 0.05, 0.08, 0.03
    batch, lead = simulate_early_pair(success_probability=probability, memory_t1=t1, memory_t2=t2)
    attempts = np.arange(1, 1000)
    weights = probability * (1 - probability) ** (attempts - 1)
    ages = np.maximum(lead - attempts * ATTEMPT_TIME, 0)
    z_errors, x_errors, _, _ = get_protocol_errors(batch)
    assert_rate(z_errors, weights @ (1 - np.exp(-2 * ages / t2)) / 2)
    assert_rate(x_errors, weights @ (1 - np.exp(-2 * ages / t1)) / 2)
    assert batch.to_seconds(batch.get_mean("pair_age")) == approximate_mean(weights @ ages, lead)


def test_early_pair_expires_and_is_regenerated():
    probability, cutoff = 0.05, 6.3e-3
    batch, lead = simulate_early_pair(success_probability=probability, cutoff=cutoff)

    @functools.cache
    def count_expiries(remaining_time):
        return sum(
            probability * (1 - probability) ** (attempts - 1) * (1 + count_expiries(later_time))
            for attempts in range(1, 100)
            if (later_time := round(remaining_time - attempts * ATTEMPT_TIME - cutoff, 9)) > 0
        )

    expected = count_expiries(lead)
    assert expected > 0.1
    assert batch.get_mean("link_expired_count") == approximate_mean(expected, 1)
    assert batch.get_mean("link_attempt_count") == approximate_mean(
        (1 + expected) / probability, 2 / probability
    )
    assert batch.get_mean("link_ebit_count") == 1
    assert 0 < batch.to_seconds(batch.statistics.max_pair_age, "tick_s") <= cutoff


@pytest.mark.parametrize("hop_count", [1, 2])
def test_no_consumed_pair_is_below_the_minimum_fidelity(hop_count):
    batch = simulate_choi_circuit(
        hop_count,
        network={"topology": "line"},
        link={"fidelity": 0.99, "memory_t2": 0.2},
        qpu={"one_qubit_gate_time": 0.05},
        budget={"min_pair_fidelity": 0.94},
        plan=PREFETCHING,
    )
    assert batch.get_mean("link_expired_count") > 0
    assert batch.statistics.max_infidelity / INFIDELITY_SCALE <= 0.06
    assert_rate(get_errors(batch) > 0, 1 - batch.mean_pair_fidelity)


@pytest.mark.parametrize("hop_count", [2, 3, 5])
def test_swapping_multiplies_werner_parameters(hop_count):
    link = {"fidelity": 0.95, "success_probability": 0.1}
    batch = simulate_choi_circuit(hop_count, network={"topology": "line"}, link=link)
    fidelity = (1 + 3 * ((4 * 0.95 - 1) / 3) ** hop_count) / 4
    assert_werner_errors(get_errors(batch), CONTROL_Z, TARGET_X, fidelity)
    assert batch.mean_pair_fidelity == pytest.approx(fidelity, abs=1e-6)
    assert batch.get_mean("link_ebit_count") == hop_count
    expected_time = compute_mean_maximum(0.1, hop_count)
    assert get_mean_attempt_times(batch) == approximate_mean(expected_time, 15)


def test_pair_expires_while_it_waits_for_the_other_hop():
    probability, cutoff_attempts = 0.2, 3
    link = {"success_probability": probability, "cutoff": cutoff_attempts * ATTEMPT_TIME}
    batch = simulate_choi_circuit(2, network={"topology": "line"}, link=link)
    # One hop heralds first, the other fails until the cutoff, and both start again.
    restart = 2 * (1 - probability) / (2 - probability) * (1 - probability) ** cutoff_attempts
    assert batch.get_mean("link_expired_count") == approximate_mean(
        restart / (1 - restart), math.sqrt(restart) / (1 - restart)
    )


@pytest.mark.parametrize("fidelity", [0.95, 0.7])
def test_purification_of_werner_pairs(fidelity):
    error = (1 - fidelity) / 3
    success = (fidelity + error) ** 2 + (2 * error) ** 2
    link = {"fidelity": fidelity, "purification_rounds": 1, "success_probability": 1}
    batch = simulate_choi_circuit(link=link)
    purified_fidelity = (fidelity**2 + error**2) / success
    assert_rate(get_errors(batch) == 0, purified_fidelity)
    assert batch.mean_pair_fidelity == pytest.approx(purified_fidelity, abs=1e-6)
    deviation = math.sqrt(1 - success) / success
    assert batch.get_mean("link_ebit_count") == approximate_mean(2 / success, 2 * deviation)
    assert get_mean_attempt_times(batch) == approximate_mean(1 / success, deviation)


TWO_WERNER_PAIRS = "RX 0 2\nCX 0 1 2 3\nDEPOLARIZE1(0.1) 1 3\n"
SWAPPING = """
    CX 1 2
    DEPOLARIZE2(0.05) 1 2
    MX(0.05) 1
    M(0.05) 2
    CZ rec[-2] 3
    CX rec[-1] 3
    MPAD 0 0
    MPP X0*X3 Z0*Z3
"""
PURIFICATION = """
    SQRT_X 0 2
    SQRT_X_DAG 1 3
    CX 0 2 1 3
    DEPOLARIZE2(0.05) 0 2 1 3
    M(0.05) 2 3
    MPP X0*X1 Z0*Z1
"""


@pytest.mark.parametrize(
    ("protocol", "hop_count", "rounds"),
    [(SWAPPING, 2, 0), (PURIFICATION, 1, 1)],
    ids=["swapping", "purification"],
)
def test_noisy_link_protocol_matches_its_explicit_circuit(protocol, hop_count, rounds):
    """Each explicit circuit ends with two bits that must agree, then the pair's XX and ZZ."""
    samples = sample_measurements(TWO_WERNER_PAIRS + protocol, 2_000_000)
    errors = samples[samples[:, -4] == samples[:, -3], -2:]
    batch = simulate_choi_circuit(
        hop_count,
        network={"topology": "line"},
        link={"fidelity": 0.9, "purification_rounds": rounds},
        qpu={"protocol_error": 0.05},
    )
    assert_rate(~errors.any(axis=1), batch.mean_pair_fidelity)
    # The gate protocol adds the same independent flip to both components.
    flips = np.random.default_rng(0).random((2, *errors.shape))
    expected = errors ^ (flips[0] < 0.05) ^ (flips[1] < 0.05 * 8 / 15)
    assert_same_rates(np.column_stack(get_protocol_errors(batch)[:2]), expected)


@pytest.mark.parametrize("hop_count", [1, 2])
def test_pair_bias_sets_the_share_of_each_pauli(hop_count):
    """Only the override's link is noisy, so a swap passes its error on unchanged."""
    override = {"qpus": [0, 1], "fidelity": 0.7, "pair_bias": [1, 2, 7]}
    batch = simulate_choi_circuit(
        hop_count, network={"topology": "line"}, link={"override": [override]}
    )
    z_errors, x_errors, _, _ = get_protocol_errors(batch)
    assert_rate(x_errors & ~z_errors, 0.03)
    assert_rate(x_errors & z_errors, 0.06)
    assert_rate(z_errors & ~x_errors, 0.21)
    assert batch.mean_pair_fidelity == pytest.approx(0.7, abs=1e-6)
    estimate = batch.compiled.plan.evaluation.hardware.pair_errors[0, hop_count]
    assert estimate == pytest.approx([0.03, 0.21, 0.06])


def test_purification_detects_flips_of_a_biased_pair():
    link = {"fidelity": 0.8, "pair_bias": [1, 0, 0], "purification_rounds": 1}
    z_errors, x_errors, _, _ = get_protocol_errors(simulate_choi_circuit(link=link))
    assert_rate(x_errors, 0.2**2 / (0.2**2 + 0.8**2))
    assert not z_errors.any()


def test_qpu_override_sets_the_coherence_of_its_qpus_only():
    qpu = {"t2": 2, "override": [{"qpus": [1], "t2": 0.1}, {"qpus": [2], "t2": "inf"}]}
    text = "RX 2 3 4\nCX 0 1\nI[barrier] 0 2 3 4\nMX 2 3 4"
    flips = simulate_cut(text, [0, 1, 0, 1, 2], qpu=qpu).get_samples("measurements")
    for qubit, t2 in enumerate([2, 0.1, math.inf]):
        assert_rate(flips[:, qubit], max(1 - compute_mean_decay(0.05, t2), 0) / 2)


@pytest.mark.parametrize("noisy_qpu", [0, 1, 2])
def test_qpu_override_sets_the_protocol_error_of_its_qpus_only(noisy_qpu):
    error = 0.06
    both = (1 - (1 - 16 / 15 * error) * (1 - 2 * error)) / 2  # A gate and a measurement.
    qpu = {"override": [{"qpus": [noisy_qpu], "protocol_error": error}]}
    batch = simulate_choi_circuit(2, network={"topology": "line"}, qpu=qpu)
    source, repeater, destination = batch.compiled.plan.evaluation.routes.qpus.tolist()
    expected = {source: (8 / 15 * error, both), repeater: (both, both), destination: (error, 0)}
    for errors, rate in zip(get_protocol_errors(batch), expected[noisy_qpu], strict=False):
        assert_rate(errors, rate)


@pytest.mark.parametrize("hop_count", [2, 3])
def test_repeater_with_one_attempt_serves_its_hops_in_sequence(hop_count):
    """The outer two of three hops share no QPU, and so attempt together."""
    link = {"success_probability": 0.05, "max_parallel_attempts": 1, "cutoff": "inf"}
    batch = simulate_choi_circuit(hop_count, network={"topology": "line"}, link=link)
    expected = compute_mean_maximum(0.05, hop_count - 1) + 20
    assert get_mean_attempt_times(batch) == approximate_mean(expected, 30)
    assert batch.get_mean("link_attempt_count") == approximate_mean(20 * hop_count, 35)


def test_repeater_with_one_attempt_stores_and_replaces_its_first_pair():
    """The repeater always attempts, until a pair arrives within the cutoff of the previous one."""
    probability, cutoff_attempts, t2 = 0.05, 15, 0.05
    link = {"success_probability": probability, "max_parallel_attempts": 1, "memory_t2": t2}
    link["cutoff"] = cutoff_attempts * ATTEMPT_TIME
    batch = simulate_choi_circuit(2, network={"topology": "line"}, link=link)
    attempts = np.arange(1, cutoff_attempts + 1)
    weights = probability * (1 - probability) ** (attempts - 1)
    expected_time = (1 + 1 / weights.sum()) / probability
    assert get_mean_attempt_times(batch) == approximate_mean(expected_time, 60)
    assert batch.get_mean("link_attempt_count") == pytest.approx(get_mean_attempt_times(batch))
    flips = (1 - np.exp(-2 * attempts * ATTEMPT_TIME / t2)) / 2
    assert_rate(get_protocol_errors(batch)[0], weights @ flips / weights.sum())


@pytest.mark.parametrize(("attempt_limit", "expected"), [(1, 4), (2, 2), (3, 2), (4, 1)])
def test_repeater_makes_the_four_pairs_of_two_purified_hops_within_its_attempt_limit(
    attempt_limit, expected
):
    link = {
        "success_probability": 1,
        "purification_rounds": 1,
        "max_parallel_attempts": attempt_limit,
    }
    batch = simulate_choi_circuit(2, network={"topology": "line"}, link=link)
    assert get_mean_attempt_times(batch) == pytest.approx(expected)


def compute_purified_errors(fidelity, round_count):
    """Return the probabilities of X, Z and Y after the DEJMPS recurrence on Werner pairs."""
    i, x, y, z = fidelity, *[(1 - fidelity) / 3] * 3
    for _ in range(round_count):
        weights = np.array([i * i + y * y, x * x + z * z, 2 * x * z, 2 * i * y])
        i, x, y, z = weights / weights.sum()
    return np.array([x, z, y])


@pytest.mark.parametrize(
    ("fidelity", "round_count", "hop_count"),
    [
        (0.99, 3, 1),
        (0.999, 3, 1),
        (0.9995, 3, 1),
        (0.9999, 2, 2),
        (1 - 1e-8, 0, 3),
        (1 - 1e-13, 0, 2),
    ],
)
def test_tiny_errors_of_repeated_pairs_keep_their_relative_precision(
    fidelity, round_count, hop_count
):
    link = {"fidelity": fidelity, "purification_rounds": round_count}
    network = {"topology": "line", "comm_qubits": 8}
    batch = simulate_choi_circuit(hop_count, network=network, link=link)
    evaluation = batch.compiled.plan.evaluation
    noisy = evaluation.noisy
    (row,) = noisy.distributed.circuit.operations["argument"][noisy.pair_positions]
    expected = hop_count * compute_purified_errors(fidelity, round_count)
    if hop_count > 1:  # An X on one hop and a Z on the other make a Y.
        expected[2] += hop_count * (hop_count - 1) * expected[0] * expected[1] / hop_count**2
    np.testing.assert_allclose(noisy.distributed.circuit.channels1[row, 1:], expected, rtol=1e-4)
    assert batch.statistics.infidelity >= 0


def test_pure_amplitude_damping_has_second_order_phase_errors():
    qpu = {"t1": 1e9, "t2": 2e9}
    evaluation = simulate_cut("I[delay=1ms] 0", [0], 64, qpu=qpu).compiled.plan.evaluation
    expected = [0, 1e-12 / 4, math.expm1(-0.5e-12) ** 2 / 4, 1e-12 / 4]
    np.testing.assert_allclose(evaluation.group_channels, [expected], rtol=1e-6)


@pytest.mark.parametrize(
    ("probability", "cutoff_s"), [(0.05, 0.002), (0.2, 0.0027), (0.99, 0.0003), (0.9999, 0.0005)]
)
def test_pair_that_expires_before_its_purification_is_generated_again(probability, cutoff_s):
    """Once one of two pairs arrives, the other has until the cutoff. Then both restart."""
    failure = 1 - probability
    expiry, single = failure ** int(cutoff_s / ATTEMPT_TIME), 2 * probability * failure
    success = 1 - failure**2 - single * expiry
    expected = (1 + single * (1 - expiry) / probability) / success
    link = {"success_probability": probability, "cutoff": cutoff_s, "purification_rounds": 1}
    batch = simulate_choi_circuit(link=link)
    assert get_mean_attempt_times(batch) == approximate_mean(expected, expected)


@pytest.mark.parametrize(
    ("hop_count", "link"),
    [
        (3, {"success_probability": 0.005, "cutoff": 0.1}),
        (2, {"cutoff": 0.002}),
        (1, {"purification_rounds": 2, "cutoff": 0.01}),
    ],
)
def test_postponed_swapped_or_purified_pair_rarely_delays_its_use(hop_count, link):
    """It ends 1.5 standard deviations early, so even an exponential time adds exp(-2.5) means."""
    rounds = "RX 0\nR 3\nREPEAT 300 {\nI[delay=10ms] 0 3\nMX 0\nM 3\n}\n"
    text = "RX 1\nR 2\nCX 1 2\nCZ 0 1 3 2\nMX 0 1 2"
    sections = {"network": {"topology": "line"}, "link": link, "qpu": {"measurement_time": 1e-5}}
    pair_s, total_s = (
        get_mean_duration(simulate_cut(each, [0, 0, hop_count, hop_count], 20_000, **sections))
        for each in (text, rounds + text)
    )
    assert total_s - 3.003 < 1.5 * math.exp(-2.5) * pair_s


@pytest.mark.parametrize("attempt_s", [0, 1e-9, 1e-5, 0.1, 1])
@pytest.mark.parametrize(("hop_count", "round_count"), [(1, 1), (2, 0), (2, 2), (1, 3)])
def test_schedule_has_the_pair_time_that_shots_have(hop_count, round_count, attempt_s):
    link = {"attempt_time": attempt_s, "success_probability": 0.5, "fidelity": 0.9}
    batch = simulate_cut(
        "REPEAT 20 {\nCX 0 1\nH 0 1\n}",
        [0, hop_count],
        2000,
        network={"topology": "line", "comm_qubits": 6},
        link=link | {"purification_rounds": round_count},
        qpu={"measurement_time": 0.001},
    )
    evaluation = reschedule(batch.compiled.plan.evaluation, prefetch_depth=0)
    expected_s = (evaluation.pilot.mean_duration_s - 0.001) / 20
    assert evaluation.routes.pair_times == pytest.approx(expected_s, rel=0.05)


@pytest.mark.parametrize(("rate_hz", "attempt_count"), [(1500, 1), (3000, 2), (182, 5)])
@pytest.mark.parametrize("hop_count", [1, 2])
def test_pair_that_is_exactly_as_old_as_the_cutoff_is_used(hop_count, rate_hz, attempt_count):
    """Both a purification and a swap wait for the later of two pairs."""
    link = {"success_probability": 0.2, "purification_rounds": 2 - hop_count}
    link |= {"attempt_time": 1 / rate_hz, "cutoff": attempt_count / rate_hz}
    batch = simulate_choi_circuit(hop_count, network={"topology": "line"}, link=link)
    expiry = 2 * 0.2 * 0.8 ** (attempt_count + 1)
    expected = expiry / (1 - 0.8**2 - expiry)
    deviation = math.sqrt(expected * (1 + expected))
    assert batch.get_mean("link_expired_count") == approximate_mean(expected, deviation)


@pytest.mark.parametrize(
    ("steps", "cutoff", "unit_s"), [((1, 3), 3, 1e-3), ((1, 3), 3, 1 / 3000), ((2, 3), 1, 1 / 3000)]
)
def test_ties_with_the_cutoff_are_exact_on_unequal_links(steps, cutoff, unit_s):
    """The reference simulates a swap in integers."""
    generator, steps = np.random.default_rng(0), np.array(steps)
    times = steps * generator.geometric(0.3, (SHOT_COUNT, 2))
    while (is_expired := times[:, ::-1] - times > cutoff).any():
        times += is_expired * (cutoff + steps * generator.geometric(0.3, times.shape))
    link = {"success_probability": 0.3, "attempt_time": steps[0] * unit_s}
    link["override"] = [{"qpus": [1, 2], "attempt_time": steps[1] * unit_s}]
    batch = simulate_choi_circuit(
        2,
        network={"topology": "line"},
        link=link | {"cutoff": cutoff * unit_s},
        qpu={"two_qubit_gate_time": 68e-9},
    )
    expected = times.max(axis=1) * unit_s
    assert get_mean_duration(batch) == approximate_mean(expected.mean(), 2**0.5 * expected.std())


@pytest.mark.parametrize("rate_hz", [182, 1500, 3000])
@pytest.mark.parametrize(
    ("hop_count", "cutoff", "protocol_time", "link"),
    [
        (2, 1, 0, {"success_probability": 1, "max_parallel_attempts": 1}),
        (1, 1, 0, {"success_probability": 1, "max_parallel_attempts": 1, "purification_rounds": 1}),
        (1, 3, 1, {"success_probability": 0.5, "purification_rounds": 2}),
    ],
)
def test_ties_with_the_cutoff_do_not_depend_on_the_unit_of_time(
    hop_count, cutoff, protocol_time, link, rate_hz
):
    """With 1 ms, every duration is a whole number of ticks."""
    counts = []
    for unit_s in (1e-3, 1 / rate_hz):
        batch = simulate_choi_circuit(
            hop_count,
            network={"topology": "line"},
            link=link | {"attempt_time": unit_s, "cutoff": cutoff * unit_s},
            qpu={"two_qubit_gate_time": 0, "measurement_time": protocol_time * unit_s},
        )
        counts.append(batch.get_mean("link_expired_count"))
    assert counts[1] == pytest.approx(counts[0], rel=0.05)


@pytest.mark.parametrize("probability", [0.5, 0.9, 0.99])
def test_swap_with_a_cutoff_below_one_attempt_needs_simultaneous_pairs(probability):
    link = {"success_probability": probability, "cutoff": ATTEMPT_TIME / 10}
    batch = simulate_choi_circuit(2, network={"topology": "line"}, link=link)
    expected, deviation = 2 / probability**2, 2 * math.sqrt(1 - probability**2) / probability**2
    assert batch.get_mean("link_attempt_count") == approximate_mean(expected, deviation)


@pytest.mark.parametrize("rate_hz", [182, 300, 1500, 3000, 30_000])
def test_fixed_pair_times_that_differ_by_the_cutoff_never_expire(rate_hz):
    link = {"success_probability": 1, "attempt_time": 1 / rate_hz, "cutoff": 1 / rate_hz}
    link["override"] = [{"qpus": [1, 2], "attempt_time": 2 / rate_hz}]
    qpu = {"two_qubit_gate_time": 0, "measurement_time": 0}
    batch = simulate_cut("CX 0 1", [0, 2], network={"topology": "line"}, link=link, qpu=qpu)
    assert batch.get_mean("link_expired_count") == 0


@pytest.mark.parametrize(
    "link",
    [
        {"purification_rounds": 1, "cutoff": 1e-4},
        {"override": [{"qpus": [1, 2], "attempt_time": 2e-3}]},
    ],
)
def test_purified_or_unequal_hops_run_with_a_cutoff_below_one_attempt(link):
    link = {"success_probability": 0.999, "attempt_time": 1e-3, "cutoff": 1e-6} | link
    qpu = {"two_qubit_gate_time": 200e-6, "measurement_time": 500e-6}
    batch = simulate_choi_circuit(2, network={"topology": "line"}, link=link, qpu=qpu)
    assert batch.get_mean("link_attempt_count") < 8


def test_fixed_pair_time_of_many_ticks_that_equals_the_cutoff_never_expires():
    link = {"success_probability": 1, "attempt_time": 1 / 57683, "cutoff": 5 / 57683}
    link |= {"override": [{"qpus": [1, 2], "attempt_time": 5 / 57683}], "max_parallel_attempts": 1}
    qpu = {"two_qubit_gate_time": 0, "measurement_time": 0}
    batch = simulate_cut("CX 0 1", [0, 2], network={"topology": "line"}, link=link, qpu=qpu)
    assert batch.get_mean("link_expired_count") == 0


@pytest.mark.parametrize("rate_hz", [182, 3000, 7919])
@pytest.mark.parametrize(("hop_count", "round_count"), [(2, 1), (3, 0)])
def test_ties_with_the_cutoff_are_exact_beside_an_unrelated_attempt_time(
    hop_count, round_count, rate_hz
):
    counts = []
    for unit_s in (1e-3, 1 / rate_hz):
        link = {"success_probability": 0.5, "attempt_time": unit_s, "cutoff": 2 * unit_s}
        link["override"] = [{"qpus": [hop_count - 1, hop_count], "attempt_time": unit_s / math.pi}]
        link["purification_rounds"] = round_count
        batch = simulate_choi_circuit(hop_count, network={"topology": "line"}, link=link)
        counts.append(batch.get_mean("link_expired_count"))
    assert counts[1] == pytest.approx(counts[0], rel=0.03)


@pytest.mark.parametrize("rate_hz", [182, 1500, 3000, 7919, 57683])
def test_prefetched_pair_that_is_exactly_as_old_as_the_cutoff_is_used(rate_hz):
    """With 1 ms, every duration is a whole number of ticks."""
    text, counts = "CX 0 1\nH 0\nCX 0 2", []
    for unit_s in (1e-3, 1 / rate_hz):
        link = {"success_probability": 0.5, "attempt_time": unit_s, "cutoff": 2 * unit_s}
        batch = simulate_cut(text, [0, 1, 2], 10**6, link=link, plan=PREFETCHING)
        assert batch.to_seconds(batch.statistics.max_pair_age, "tick_s") <= 2 * unit_s
        counts.append(batch.get_mean("link_expired_count"))
    assert counts[1] == pytest.approx(counts[0], rel=0.04)
    assert counts[0] > 0.05


@pytest.mark.parametrize("fidelity", [0.9, 0.95, 0.97, 0.99])
def test_swapped_or_purified_pair_with_exactly_min_pair_fidelity_is_used(fidelity):
    error = (1 - fidelity) / 3
    purified_fidelity = (fidelity**2 + error**2) / ((fidelity + error) ** 2 + 4 * error**2)
    for hop_count, link, min_fidelity in (
        (2, {"fidelity": 1, "override": [{"qpus": [1, 2], "fidelity": fidelity}]}, fidelity),
        (2, {"fidelity": fidelity}, fidelity**2 + 3 * error**2),
        (1, {"fidelity": fidelity, "purification_rounds": 1}, purified_fidelity),
    ):
        sections = {"shot_count": 1000, "network": {"topology": "line"}, "link": link}
        budget = {"min_pair_fidelity": min_fidelity}
        batch = simulate_choi_circuit(hop_count, budget=budget, **sections)
        assert batch.get_mean("link_expired_count") == 0
        with pytest.raises(RefusalError, match="min_pair_fidelity"):
            budget = {"min_pair_fidelity": min_fidelity + 1e-6}
            simulate_choi_circuit(hop_count, budget=budget, **sections)


def test_fast_hop_is_ready_for_every_attempt_of_a_slow_hop():
    """The slow hop's pair takes 10 ms on average, and the whole shot about 10.8 ms."""
    link = {"success_probability": 0.99, "attempt_time": 1e-3, "cutoff": 0.9e-3}
    link["override"] = [{"qpus": [1, 2], "attempt_time": 5e-3, "success_probability": 0.5}]
    batch = simulate_cut("CX 0 1", [0, 2], network={"topology": "line"}, link=link)
    assert get_mean_duration(batch) < 1.5 * 10.8e-3


@pytest.mark.parametrize("probability", [0.99, 1])
def test_purified_hops_run_with_a_cutoff_below_the_protocol_time(probability):
    link = {"success_probability": probability, "attempt_time": 1e-4, "cutoff": 1e-4}
    link |= {"purification_rounds": 1, "fidelity": 0.99}
    sections = {"network": {"topology": "line"}, "qpu": {"measurement_time": 7e-4}}
    batch = simulate_cut("CX 0 1", [0, 2], 10**6, link=link, **sections)
    assert batch.get_mean("link_attempt_count") < 8


def test_route_with_very_lossy_unequal_hops_is_refused():
    link = {"success_probability": 3e-8, "attempt_time": 1e-6, "cutoff": 1e-7}
    link["override"] = [{"qpus": [1, 2], "attempt_time": 2e-6}]
    with pytest.raises(RefusalError, match="practically never"):
        simulate_cut("CX 0 1", [0, 2], network={"topology": "line"}, link=link)
