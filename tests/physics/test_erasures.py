"""Erased pairs, late pairs and QPU failures against closed forms and against Stim."""

import itertools
import math

import numpy as np
import pytest
import stim

from qpunet import Sweep
from qpunet.simulation.engine.erasures import BUCKET_COUNT
from qpunet.simulation.engine.links import LinkMember, LinkProgram, LinkRun, can_share_timeline
from qpunet.simulation.engine.local import run_batch, run_batch_in_ranges
from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.spec.batches import combine_digests
from qpunet.support.arrays import map_arrays
from qpunet.support.errors import RefusalError
from tests.support.decoding import generate_memory
from tests.support.distributions import append_pair_parities, assert_rate, assert_same_rates
from tests.support.erasures import (
    FAILING_QUBITS,
    REMOTE_GATE,
    sample_targets,
    spell_erased_gate,
    spell_failed_qubits,
)
from tests.support.simulation import build_configuration, compile_text, simulate_batch
from tests.support.timelines import SHOT_COUNT, compute_mean_decay, simulate_cut

MEMORY = generate_memory(distance=3, rounds=3, noise=0.002)
MEMORY_NETWORK = {"network": {"qpu_count": 3, "data_qubits": 8}, "plan": {"effort": 0.1}}


def get_heralds(batch):
    return batch.get_samples("detectors")[:, batch.compiled.summary["detector_count"] :]


def get_targets(batch):
    return np.hstack([batch.get_samples("detectors"), batch.get_samples("observables")])


def assert_same_bits(bits, expected_bits):
    assert bits.shape == expected_bits.shape
    assert_same_rates(append_pair_parities(bits), append_pair_parities(expected_bits))


def test_erased_pair_is_the_heralded_twirl_of_its_gate():
    batch = simulate_cut(REMOTE_GATE, [0, 0, 1, 1], link={"erasure_probability": 0.3})
    targets = get_targets(batch)
    assert_same_bits(targets, sample_targets(spell_erased_gate(0.3), SHOT_COUNT))
    assert not targets[~targets[:, 0]].any()
    assert batch.statistics.erased_pair_count == targets[:, 0].sum()


def test_erased_raw_pair_is_fully_mixed():
    text = "RX[tag] 0\nR 1\nCX[bell_pair] 0 1\n"
    text += "OBSERVABLE_INCLUDE(0) X0 X1\nOBSERVABLE_INCLUDE(1) Z0 Z1"
    batch = simulate_cut(text, [0, 1], link={"erasure_probability": 0.3})
    erased = text.replace("0 1\n", "0 1\nHERALDED_ERASE(0.3) 0\nDETECTOR rec[-1]\n")
    for expected_text in (erased, batch.compiled.export(should_order_faults=False)):
        assert_same_bits(get_targets(batch), sample_targets(expected_text, SHOT_COUNT))


def test_erased_pairs_of_unfinished_lane_groups_are_not_counted():
    batch = simulate_cut(REMOTE_GATE, [0, 0, 1, 1], 4099, link={"erasure_probability": 1})
    assert batch.statistics.erased_pair_count == get_heralds(batch).sum() == 4099


@pytest.mark.parametrize(("hop_count", "round_count"), [(2, 0), (1, 2), (2, 1)])
def test_pair_is_erased_with_any_of_its_elementary_pairs(hop_count, round_count):
    link = {"erasure_probability": 0.05, "purification_rounds": round_count}
    link["override"] = [{"qpus": [0, 1], "erasure_probability": 0.1}]
    partition, network = [0, 0, hop_count, hop_count], {"topology": "line"}
    batch = simulate_cut(REMOTE_GATE, partition, 50_000, link=link, network=network)
    probability = 1 - (0.9 * 0.95 ** (hop_count - 1)) ** 2**round_count
    expected = sample_targets(spell_erased_gate(probability), 50_000)
    assert_same_bits(get_targets(batch), expected)


@pytest.mark.parametrize(
    ("deadline", "erasure", "attempt_count"), [("20 ms", 0, 20), ("7.5 ms", 0.2, 7), ("1 us", 0, 0)]
)
def test_late_pair_is_erased(deadline, erasure, attempt_count):
    link = {"deadline": deadline, "erasure_probability": erasure}
    batch = simulate_cut(REMOTE_GATE, [0, 0, 1, 1], link=link)
    probability = 1 - (1 - 0.95**attempt_count) * (1 - erasure)
    for text in (spell_erased_gate(probability), batch.compiled.export(should_order_faults=False)):
        assert_same_bits(get_targets(batch), sample_targets(text, SHOT_COUNT))
    assert batch.statistics.erased_pair_count == get_heralds(batch).sum()


def test_late_pair_coincides_with_the_longest_wait():
    link, qpu = {"deadline": "20 ms"}, {"t1": 0.05, "t2": 0.1}
    batch = simulate_cut("M 0 1\nCZ 0 1\nM 0", [0, 1], link=link, qpu=qpu)
    flips, is_late = batch.get_samples("measurements")[:, 2], get_heralds(batch)[:, 0]
    assert_rate(flips[is_late], -math.expm1(-0.4) / 2)


def test_swapped_pair_is_late_unless_both_hops_succeed():
    link, network = {"override": [{"qpus": [1, 2], "deadline": "30 ms"}]}, {"topology": "line"}
    batch = simulate_cut(REMOTE_GATE, [0, 0, 2, 2], 50_000, link=link, network=network)
    probability = 1 - (1 - 0.95**30) ** 2
    assert_same_bits(get_targets(batch), sample_targets(spell_erased_gate(probability), 50_000))
    expected_faults = batch.compiled.summary["expected_faults"]
    assert expected_faults["pair_erasure"] == pytest.approx(0.75 * probability, rel=0.1)


def test_failure_depolarizes_all_qubits_of_its_qpu_together():
    qpu = {"measurement_time": 0.1, "override": [{"qpus": [0], "failure_rate": 4}]}
    detectors = simulate_cut(FAILING_QUBITS, [0, 0, 1], qpu=qpu).get_samples("detectors")
    assert_same_bits(detectors, sample_targets(spell_failed_qubits(-math.expm1(-0.4)), SHOT_COUNT))
    np.testing.assert_array_equal(detectors[:, 3], detectors[:, 4])


def test_qpus_fail_independently_at_their_own_rates():
    qpu = {"measurement_time": 1, "failure_rate": 0.1}
    qpu["override"] = [{"qpus": [1], "failure_rate": 0}, {"qpus": [2], "failure_rate": 2}]
    heralds = get_heralds(simulate_cut("M 0 1 2 3", [0, 1, 2, 3], qpu=qpu))
    probabilities = -np.expm1([-0.1, -2, -0.1])
    for herald, probability in zip(heralds.T, probabilities, strict=True):
        assert_rate(herald, probability)
    assert_rate(heralds.all(axis=1), probabilities.prod())


def test_qpus_that_share_a_bucket_fail_independently():
    qpu = {"measurement_time": 1, "failure_rate": 0.1}
    heralds = get_heralds(simulate_cut("M 0 1", [0, BUCKET_COUNT], 20_000, qpu=qpu))
    assert_rate(heralds[:, 0], -math.expm1(-0.1))
    assert_rate(heralds.all(axis=1), math.expm1(-0.1) ** 2)


def test_failures_occur_over_each_shots_own_wait():
    """Both QPUs wait for one pair, so their failures are correlated through its time."""
    batch = simulate_cut("M 0 1\nCX 0 1\nM 0 1", [0, 1], qpu={"failure_rate": 30})
    heralds = get_heralds(batch)
    assert heralds.shape[1] == 2
    for herald in heralds.T:
        assert_rate(~herald, compute_mean_decay(0.05, 1 / 30))
    assert_rate(~heralds.any(axis=1), compute_mean_decay(0.05, 1 / 60))
    assert not batch.get_samples("measurements")[~heralds.any(axis=1)].any()


def test_reset_removes_an_earlier_failure():
    qpu = {"reset_time": 1, "measurement_time": 0.1, "failure_rate": 1}
    batch = simulate_cut("M 0\nR 0\nM 0", [0], qpu=qpu)
    for results in batch.get_samples("measurements").T:
        assert_rate(results, -math.expm1(-0.1) / 2)


@pytest.mark.parametrize("remote_gate", ["gate", "state"])
@pytest.mark.parametrize("prefetch_depth", [0, 4])
def test_each_site_fires_at_the_rate_of_the_export(remote_gate, prefetch_depth):
    """The export's means come from clocks that are not reused, through other code."""
    plan = {"remote_gate": remote_gate, "prefetch_depth": prefetch_depth, "objective": "duration"}
    effects = {"link": {"erasure_probability": 0.03}, "qpu": {"failure_rate": 1}}
    compiled = compile_text(MEMORY, MEMORY_NETWORK, {"plan": plan}, effects)
    assert compiled.plan.evaluation.pilot.problem.is_prefetched.any() == bool(prefetch_depth)
    batch, text = simulate_batch(compiled, 20_000), compiled.export(should_order_faults=False)
    assert get_heralds(batch).shape[1] == compiled.summary["herald_count"] > 100
    heralds = sample_targets(text, 20_000)[:, compiled.summary["detector_count"] : -1]
    assert_same_rates(get_heralds(batch), heralds)
    assert batch.get_samples("measurements").shape[1] == stim.Circuit(MEMORY).num_measurements


def test_failure_erases_a_stored_pair_at_either_end():
    """The pair is heralded at once, and is stored until the qubits' reset ends after 1 s."""
    batch = simulate_cut(
        "M 0 1\nR 0 1\nCX 0 1\nM 0 1",
        [0, 1],
        link={"success_probability": 1, "attempt_time": 0.25},
        qpu={"measurement_time": 1, "failure_rate": 0.5},
        plan={"prefetch_depth": 1, "objective": "duration"},
    )
    sites = batch.compiled.plan.evaluation.erasures.sites
    stored = sites[sites["start"] >= len(batch.compiled.plan.evaluation.schedule.clocks)]
    age_s = batch.to_seconds(batch.get_mean("pair_age"))
    assert len(stored) == 2
    for herald in stored["herald"]:
        assert_rate(get_heralds(batch)[:, herald], -math.expm1(-0.5 * age_s))


@pytest.mark.parametrize("erasure_probability", [0, 0.2])
def test_pair_that_a_failure_erases_in_storage_is_counted_once(erasure_probability):
    batch = simulate_cut(
        "I[delay=200ms] 0 1\nRX 0\nR 1\nCX[bell_pair] 0 1",
        [0, 1],
        4099,
        link={"erasure_probability": erasure_probability},
        qpu={"failure_rate": 5},
        plan={"prefetch_depth": 1},
    )
    evaluation = batch.compiled.plan.evaluation
    sites = evaluation.erasures.sites
    heralds = get_heralds(batch)[
        :, sites["herald"][evaluation.protocols.is_comm_qubit[sites["qubit"]]]
    ]
    assert batch.statistics.erased_pair_count == heralds.any(axis=1).sum() > 500


def test_herald_fires_once_for_several_failures_in_its_wait():
    batch = simulate_cut(
        "M 0\nDETECTOR rec[-1]", [0], qpu={"measurement_time": 1, "failure_rate": 2}
    )
    flips, heralds = batch.get_samples("detectors").T
    assert_rate(heralds, -math.expm1(-2))
    assert_rate(flips[heralds], 0.5)
    assert not flips[~heralds].any()


def test_each_wait_of_a_long_circuit_has_its_own_herald():
    """Only an erasure in the two waits after a reset can flip its result."""
    round_count, shot_count = 22_000, 256
    text = f"REPEAT {round_count} {{\nX 0\nR 0\nX 0\nM 0\nDETECTOR rec[-1]\n}}"
    qpu = {"one_qubit_gate_time": 1e-3, "measurement_time": 1e-3, "failure_rate": 1}
    batch = simulate_cut(text, [0], shot_count, qpu=qpu)
    flips, heralds = np.hsplit(batch.get_samples("detectors"), [round_count])
    assert heralds.shape[1] == 3 * round_count > 1 << 16
    heralds = heralds.reshape(shot_count, round_count, 3)
    is_erased = heralds[:, :, 1:].any(axis=2)
    assert_rate(heralds.ravel(), -math.expm1(-1e-3))
    assert_rate(flips[is_erased], 0.5)
    assert not flips[~is_erased].any()
    assert batch.compiled.batch_size * heralds[0].size <= 1 << 32


@pytest.mark.parametrize("partition", [[0, 0, 1], [0, 1, 2]])
def test_export_is_refused_if_a_failure_erases_several_qubits(partition, tmp_path):
    (path := tmp_path / "circuit.stim").write_text("M 0 1 2")
    settings = {"circuit": path, "network": {"qpu_count": 3}, "plan": {"partition": partition}}
    sweep = Sweep(settings | {"qpu": {"measurement_time": 1, "failure_rate": 0.5}})
    if partition[1] == 0:
        with pytest.raises(RefusalError, match=r"qpu.failure_rate: .* QPU 0 erases up to 2 qubits"):
            sweep.export()
    else:
        heralds = stim.Circuit(sweep.export()).compile_detector_sampler(seed=1).sample(SHOT_COUNT)
        assert_rate(heralds.all(axis=1), -(math.expm1(-0.5) ** 3))


def test_shot_with_more_failures_than_the_capacity_runs_again(tmp_path):
    compiled = simulate_cut("M 0", [0], 1, qpu={"measurement_time": 1, "failure_rate": 99}).compiled
    compiled.write_programs(tmp_path)
    programs = [LinkProgram(map_arrays(tmp_path / "link.bin")) for _ in range(2)]
    programs[1].event_capacity = 1
    np.testing.assert_array_equal(*(program.simulate(1, 0, 64).events[0] for program in programs))


def test_bits_depend_on_neither_slices_nor_shared_timelines(tmp_path):
    members, plan = [], compile_text(MEMORY, MEMORY_NETWORK, {"plan": {"prefetch_depth": 0}})
    for index, (erasure, rate) in enumerate(itertools.product([0, 0.1], [0, 1])):
        effects = {"link": {"erasure_probability": erasure}, "qpu": {"failure_rate": rate}}
        configuration = build_configuration(MEMORY, MEMORY_NETWORK, effects)
        compiled = compile_configuration(configuration, MEMORY, None, plan.serialized_plan)
        assert compiled.timeline_digest == plan.timeline_digest
        compiled.write_programs(directory := tmp_path / str(index))
        members.append(
            LinkMember(LinkProgram(map_arrays(directory / "link.bin")), compiled.stream_key)
        )
    assert can_share_timeline(members)
    LinkRun(members, 0, 5000).advance(5000)
    for member in members:
        shared, alone = member.take_output(), member.program.simulate(member.batch_key, 0, 5000)
        assert shared.statistics == alone.statistics
        assert all(map(np.array_equal, shared.events, alone.events))
    digest = combine_digests(record.digest for record in run_batch(directory, 1, 9000)[1])
    assert run_batch_in_ranges(directory, 1, 9000, 4096, lambda *_: None) == digest


@pytest.mark.parametrize(
    ("sections", "message"),
    [
        ({"link": {"erasure_probability": 0.1}}, "link.erasure_probability = 0.1"),
        ({"link": {"override": [{"qpus": [0, 1], "erasure_probability": 1}]}}, "probability = 1"),
        ({"link": {"deadline": "1 s"}}, "link.deadline = 1"),
        ({"qpu": {"failure_rate": 1e9}}, "qpu.failure_rate up to 1e.09.*limit of 16,384"),
    ],
)
def test_refusal_names_the_key(sections, message):
    with pytest.raises(RefusalError, match=message):
        simulate_cut(REMOTE_GATE, [0, 0, 1, 1], budget={"min_pair_fidelity": 0.9}, **sections)


@pytest.mark.parametrize(
    ("hop_count", "link", "qpu"),
    [
        (1, {"fidelity": 0.8, "purification_rounds": 1}, {}),
        (2, {"memory_t1": 0.05, "memory_t2": 0.05}, {}),
        (2, {}, {"attempt_dephasing": 0.02}),
    ],
)
def test_late_pairs_of_a_route_do_not_raise_its_fidelity(hop_count, link, qpu):
    """Each error of a pair flips an observable, so the shots without a herald give its fidelity."""
    text = "RX 0\nR 1\nCX[bell_pair] 0 1\nOBSERVABLE_INCLUDE(0) X0 X1\nOBSERVABLE_INCLUDE(1) Z0 Z1"
    link, network = link | {"deadline": "15 ms"}, {"topology": "line"}
    batch = simulate_cut(text, [0, hop_count], 50_001, link=link, qpu=qpu, network=network)
    summary, export = batch.compiled.summary, batch.compiled.export(should_order_faults=False)
    errors, export_errors = (
        targets[~targets[:, 0]].any(axis=1)
        for targets in (get_targets(batch), sample_targets(export, 200_000))
    )
    assert batch.statistics.delivered_pair_count == len(errors) < 20_000
    assert_rate(errors, 1 - batch.mean_pair_fidelity)
    for infidelity in (export_errors.mean(), 1 - summary["predicted"]["mean_pair_fidelity"]):
        assert infidelity == pytest.approx(1 - batch.mean_pair_fidelity, rel=0.15)


def test_route_that_is_always_late_has_no_fidelity():
    link, network = {"deadline": "1 us", "fidelity": 0.9}, {"topology": "line"}
    batch = simulate_cut(REMOTE_GATE, [0, 0, 2, 2], 100, link=link, network=network)
    assert batch.statistics.delivered_pair_count == batch.statistics.infidelity == 0
    assert batch.compiled.summary["predicted"]["mean_pair_fidelity"] is None
    infidelity = batch.compiled.plan.evaluation.pilot.pair_errors.sum()
    assert infidelity == pytest.approx(1 - 0.9**2 - 0.1**2 / 3)


def test_min_pair_fidelity_ignores_values_that_no_link_has():
    override = {"qpus": [0, 1], "deadline": "inf", "erasure_probability": 0}
    link = {"deadline": "20 ms", "erasure_probability": 0.1, "override": [override]}
    batch = simulate_cut(REMOTE_GATE, [0, 0, 1, 1], 1, link=link, budget={"min_pair_fidelity": 0.9})
    assert not get_heralds(batch).size


def test_advertised_cpu_time_grows_with_the_failures():
    """The operations are the same at both rates."""
    low, high = (
        simulate_cut("M 0", [0], 1, qpu={"measurement_time": 1, "failure_rate": rate}).compiled
        for rate in (10, 1000)
    )
    low_s, high_s = (compiled.summary["cpu_s_per_shot"]["sampling"] for compiled in (low, high))
    assert high_s / low_s == pytest.approx(100, rel=0.15)
