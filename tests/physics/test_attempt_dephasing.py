"""`qpu.attempt_dephasing` against closed forms, Stim and the event simulator."""

import collections
import dataclasses

import numpy as np
import pytest
import stim

from qpunet import Sweep
from qpunet.simulation.compiler.lowering import link_sites
from qpunet.simulation.engine.attempt_log import AttemptLog
from qpunet.simulation.engine.links import LinkMember, LinkProgram, LinkRun, can_share_timeline
from qpunet.simulation.engine.streams import derive_batch_key
from qpunet.spec.batches import INFIDELITY_SCALE
from qpunet.support.arrays import map_arrays
from qpunet.support.errors import InvalidInputError, RefusalError
from tests.support.cluster import create_sweep
from tests.support.distributions import (
    append_pair_parities,
    assert_rate,
    assert_same_mean,
    assert_same_rates,
)
from tests.support.engine_times import LANE_COUNT, EngineRun, describe_policy
from tests.support.event_simulator.dephasing import compute_dephasing
from tests.support.event_simulator.draws import Draws
from tests.support.event_simulator.simulation import Simulation
from tests.support.simulation import (
    IDEAL_NETWORK,
    compile_plan_file,
    compile_text,
    merge_sections,
    simulate_batch,
)
from tests.support.timing_cases import generate_dephasing_case

SHOT_COUNT = 200_000
WAITING_TEXT = "RX 2 3 4\nI[barrier] 0 1 2 3 4\nCX 0 1\nI[barrier] 0 1 2 3 4\nMX 2 3 4"
"""Qubits 2 and 3 wait on QPU 0 for one pair, and qubit 4 on QPU 1."""
WAITING_PLAN = {"placement": [0, 1, 0, 0, 1], "schedule": {"prefetch_depth": 0}}
TWO_QPUS = merge_sections(IDEAL_NETWORK, {"network": {"qpu_count": 2}, "decoder": "none"})


def compute_flip_probability(success_probability, coherence):
    """Return the Z probability after a geometric number of attempts that each keep `coherence`."""
    return (1 - success_probability * coherence / (1 - (1 - success_probability) * coherence)) / 2


@pytest.mark.parametrize(
    ("p", "q"), [(0.05, 0.01), (0.3, 2e-4), (1, 0.1), (0.5, 0.5), (1e-4, 1e-5)]
)
def test_waiting_qubits_follow_the_closed_form_and_are_correlated(p, q):
    override = [{"qpus": [1], "attempt_dephasing": q / 2}]
    sections = {"link": {"success_probability": p}, "qpu": {"attempt_dephasing": q}}
    compiled = compile_plan_file(
        WAITING_TEXT, WAITING_PLAN, TWO_QPUS, sections, {"qpu": {"override": override}}
    )
    bits = simulate_batch(compiled, SHOT_COUNT).get_samples("measurements")
    assert_rate(bits[:, 0], compute_flip_probability(p, 1 - 2 * q))
    assert_rate(bits[:, 2], compute_flip_probability(p, 1 - q))
    assert_rate(bits[:, 0] ^ bits[:, 1], compute_flip_probability(p, (1 - 2 * q) ** 2))
    assert_rate(bits[:, 0] ^ bits[:, 2], compute_flip_probability(p, (1 - 2 * q) * (1 - q)))
    exported = stim.Circuit(compiled.export()).compile_sampler(seed=1).sample(SHOT_COUNT)
    assert exported[:, -3].mean() == pytest.approx(bits[:, 0].mean(), rel=0.1, abs=3e-4)


def test_repeater_and_far_end_dephase_by_their_own_hops():
    text = "RX 2 3 4\nI[barrier] 0 1 2 3 4\nCX 0 1\nI[barrier] 0 1 2 3 4\nMX 2 3 4"
    plan = {"placement": [0, 2, 0, 1, 2], "schedule": {"prefetch_depth": 0}}
    sections = {
        "network": {"qpu_count": 3, "topology": "line"},
        "link": {"success_probability": 0.2, "cutoff": "inf"},
        "qpu": {"attempt_dephasing": 0.01},
    }
    compiled = compile_plan_file(text, plan, TWO_QPUS, sections)
    bits = simulate_batch(compiled, SHOT_COUNT).get_samples("measurements")
    one_hop = compute_flip_probability(0.2, 0.98)
    for column, probability in enumerate([one_hop, 2 * one_hop * (1 - one_hop), one_hop]):
        assert_rate(bits[:, column], probability)


def test_every_site_agrees_with_the_event_simulator():
    features = set()
    for seed in range(50):
        try:
            evaluation, _ = generate_dephasing_case(seed).evaluate()
        except (RefusalError, InvalidInputError):
            continue
        if not evaluation.attempt_sites:
            continue
        simulation = Simulation(evaluation, describe_policy(evaluation))
        run, expected, events = EngineRun(evaluation, seed), collections.Counter(), set()
        for lane in range(LANE_COUNT):
            draws = Draws(
                lambda *key, lane=lane, run=run: run.get_attempt_count(key[0], lane, *key[1:]),
                lambda *key, lane=lane, run=run: run.get_round_threshold(key[0], lane, *key[1:]),
            )
            controller = simulation.run_shot(draws)
            expected.update(compute_dephasing(simulation, controller, evaluation.protocols))
            events |= {*controller.log.event_counts, controller.log.is_marginal}
        if True in events:
            continue
        actual = collections.Counter()
        sites = evaluation.attempt_sites.sites[["operation", "qubit"]].tolist()
        for site, total in zip(sites, run.attempt_sums, strict=True):
            actual[site] += total
        for site in expected.keys() | actual.keys():
            assert actual[site] == pytest.approx(expected[site], 1e-4, 1e-6), (seed, site)
        features |= events
    assert features >= {
        *("yield", "preemption", "prefetch", "direct expiry by cutoff", "swap", "segment expiry"),
        *("purification", "failed round", "direct wait for an exclusive request"),
    }


@pytest.mark.parametrize("q", [2e-4, 0.004])
def test_sampled_errors_of_a_code_have_the_pilots_means(q):
    """With certain attempts every shot has one timeline, so the export is exact."""
    text = str(stim.Circuit.generated("surface_code:rotated_memory_x", distance=3, rounds=3))
    sections = {
        "network": {"qpu_count": 4, "data_qubits": 6, "topology": "line"},
        "link": {"success_probability": 1},
        "qpu": {"attempt_dephasing": q},
        "plan": {"partition": "graph", "effort": 0.1},
    }
    compiled = compile_text(text, IDEAL_NETWORK, sections)
    expected = stim.Circuit(compiled.export()).compile_detector_sampler(seed=1).sample(SHOT_COUNT)
    detectors = simulate_batch(compiled, SHOT_COUNT).get_samples("detectors")
    assert detectors.mean() > q
    assert_same_rates(append_pair_parities(detectors), append_pair_parities(expected))
    assert compiled.summary["expected_faults"]["attempt_dephasing"] > 0
    assert compiled.summary["predicted_error_rate"] > 0


def test_thinning_agrees_with_counting_every_wait(monkeypatch):
    """The circuit has enough requests for a streamed log, and many of them borrow."""
    text = str(stim.Circuit.generated("surface_code:rotated_memory_x", distance=7, rounds=36))
    sections = {
        "network": {"qpu_count": 8, "data_qubits": 13},
        "qpu": {"attempt_dephasing": 2e-5, "override": [{"qpus": [2], "attempt_dephasing": 1e-4}]},
        "plan": {"partition": "random", "remote_gate": "gate", "packing": "none", "effort": 0.1},
        "decoder": "none",
    }
    compiled, samples = compile_text(text, IDEAL_NETWORK, sections), []
    assert compiled.summary["ebits_per_shot"] > 4096
    for limit in (0, np.inf):
        monkeypatch.setattr(link_sites, "_MAX_ATTEMPT_CANDIDATES", limit)
        samples.append(simulate_batch(dataclasses.replace(compiled), 8192).get_samples("detectors"))
    assert not np.array_equal(*samples)
    assert_same_rates(*samples)
    assert_same_mean(*(detectors.sum(axis=1) for detectors in samples))


def test_sampling_stored_pairs_changes_no_error_and_not_the_lowest_fidelity():
    text = "RX 0 1 2 3\nI[delay=30ms] 0 1 2 3\nCZ 0 1 2 3\nCZ 0 1 2 3\nMX 0 1 2 3\n" * 70
    plan = {"version": 2, "placement": [0, 1, 0, 1], "schedule": {"prefetch_depth": 4}}
    sections = {"link": {"success_probability": 0.2}, "qpu": {"attempt_dephasing": 1e-4}}
    compiled = compile_plan_file(text, plan, TWO_QPUS, sections)
    arrays, _ = link_sites.lower_link_program(compiled.plan.evaluation)
    assert len(arrays["stored_pairs"]) >= 128
    # Of 127 pairs, each is counted. One more, which has no effect, makes it every second one.
    outputs = []
    for count in (127, 128):
        program = LinkProgram(arrays | {"stored_pairs": arrays["stored_pairs"][:count].copy()})
        program.attempt_faults.stored_pairs["hop_count"][127:] = -1  # It has no QPU.
        outputs.append(program.simulate(1, 0, 8192))
    exact, sampled = outputs
    assert list(map(bytes, exact.events)) == list(map(bytes, sampled.events))
    assert exact.statistics.max_infidelity == sampled.statistics.max_infidelity
    assert exact.statistics.infidelity != sampled.statistics.infidelity
    assert sampled.statistics.infidelity == pytest.approx(exact.statistics.infidelity, rel=0.02)


def test_strengths_share_one_run_of_the_timeline(tmp_path):
    members = []
    for q in (0, 1e-4, 2e-4):
        sections = {"qpu": {"attempt_dephasing": q}}
        compiled = compile_plan_file(WAITING_TEXT, WAITING_PLAN, TWO_QPUS, sections)
        compiled.write_programs(tmp_path / str(q))
        program = LinkProgram(map_arrays(tmp_path / str(q) / "link.bin"))
        members.append(LinkMember(program, derive_batch_key(compiled.stream_key, 0)))
    assert can_share_timeline(members)
    run = LinkRun(members, 0, 8192)
    while not run.is_finished:
        run.advance(8192)
    for member in members:
        alone = member.program.simulate(member.batch_key, 0, 8192)
        assert list(map(bytes, member.take_output().events)) == list(map(bytes, alone.events))


@pytest.mark.parametrize(("topology", "round_count"), [("all_to_all", 0), ("line", 0), ("line", 1)])
def test_no_pair_is_used_below_min_pair_fidelity(topology, round_count):
    text = "H 0 2 4\nI[delay=30ms] 0 1\nCX 0 1 2 3 4 5\nCZ 2 3\nH 2\nCX 2 3\nM 0 1 2 3 4 5"
    timers = [{"request": 0, "delay": "0ms"}]
    plan = {"version": 2, "placement": [0, 2] * 3}
    plan["schedule"] = {"prefetch_depth": 2, "prefetch_timers": timers}
    sections = {
        "network": {"qpu_count": 3, "topology": topology, "comm_qubits": 6},
        "link": {"success_probability": 0.3, "purification_rounds": round_count},
        "qpu": {"attempt_dephasing": 1e-3},
    }

    def measure_min_fidelity(budget):
        compiled = compile_plan_file(text, plan, TWO_QPUS, sections, {"budget": budget})
        batch = simulate_batch(compiled, 20_000)
        assert batch.mean_pair_fidelity < 1
        return 1 - batch.statistics.max_infidelity / INFIDELITY_SCALE

    assert measure_min_fidelity({}) < 0.96 <= measure_min_fidelity({"min_pair_fidelity": 0.96})


@pytest.mark.parametrize("attempt_time", ["1.5 ms", "1 s"])
@pytest.mark.parametrize("order", [[0, 1], [1, 0]])
def test_pair_that_awaits_purification_feels_no_attempt_of_another_link(order, attempt_time):
    # One analyzer makes the pairs of link [0, 1] in turn. A Z error on the first fails the round.
    # An attempt of link [0, 2] between the two would raise its probability from 0.2 to 0.32.
    plan = {"placement": [0, 1, 0, 2], "purification": [{"qpus": [0, 1], "rounds": 1}]}
    plan |= {"version": 2, "schedule": {"prefetch_depth": 0, "timers": [], "order": order}}
    override = [{"qpus": [0, 2], "attempt_time": attempt_time}]
    sections = {
        "network": {"qpu_count": 3, "switch": [{"qpus": [0, 1]}]},
        "link": {"success_probability": 1, "override": override},
        "qpu": {"override": [{"qpus": [0], "attempt_dephasing": 0.2}]},
    }
    compiled = compile_plan_file("CX 0 1 2 3\nM 0 1 2 3", plan, TWO_QPUS, sections)
    batch = simulate_batch(compiled, SHOT_COUNT)
    # The links take turns. A round takes two attempts and a protocol time, as does a remote gate.
    rounds, deviation = 1 / 0.8, (0.2 / SHOT_COUNT) ** 0.5 / 0.8
    expected_ms = rounds * 2.7 + {"1.5 ms": 1.5, "1 s": 1000}[attempt_time] + 0.7
    duration_ms = batch.to_seconds(batch.get_mean("duration")) * 1000
    assert duration_ms == pytest.approx(expected_ms, abs=5 * 2.7 * deviation)


@pytest.mark.parametrize("topology", ["all_to_all", "line"])
@pytest.mark.parametrize("rounds", [1, "auto"])
def test_planner_combines_purification_with_dephasing(topology, rounds):
    text = str(stim.Circuit.generated("surface_code:rotated_memory_x", distance=3, rounds=2))
    sections = {
        "network": {"qpu_count": 3, "data_qubits": 6, "topology": topology, "comm_qubits": 6},
        "link": {"purification_rounds": rounds, "fidelity": 0.9, "success_probability": 0.5},
        "qpu": {"attempt_dephasing": 1e-5},
        "plan": {"effort": 0.1},
    }
    assert simulate_batch(compile_text(text, sections), 4096).mean_pair_fidelity > 0.9


def test_advertised_cpu_time_grows_with_the_errors():
    first, second, third = (
        compile_plan_file(
            WAITING_TEXT, WAITING_PLAN, TWO_QPUS, {"qpu": {"attempt_dephasing": q}}
        ).summary["cpu_s_per_shot"]["sampling"]
        for q in (0, 1e-4, 0.1)
    )
    assert first < second < third


def test_a_full_log_grows_without_changing_the_bits(monkeypatch):
    plan, sections = WAITING_PLAN, {"link": {"purification_rounds": 2, "fidelity": 0.9}}
    layers = (TWO_QPUS, sections, {"qpu": {"attempt_dephasing": 0.01}})
    expected = simulate_batch(compile_plan_file(WAITING_TEXT, plan, *layers), 5000).digest
    monkeypatch.setattr(AttemptLog, "SPARE_COUNT", 0)
    assert simulate_batch(compile_plan_file(WAITING_TEXT, plan, *layers), 5000).digest == expected


def test_instant_attempts_are_refused():
    dephasing = {"qpu": {"override": [{"qpus": [1], "attempt_dephasing": 0.01}]}}
    with pytest.raises(RefusalError, match=r"link \[0, 1\] has attempt_time = 0"):
        compile_plan_file(
            WAITING_TEXT, WAITING_PLAN, TWO_QPUS, dephasing, {"link": {"attempt_time": 0}}
        )


@pytest.mark.xdist_group("shared_cluster")
def test_cluster_agrees_with_the_closed_form_and_with_stim(shared_cluster):
    """At one certain attempt, Stim gets the Z errors as written. Stim ignores the barriers."""
    text = f"{WAITING_TEXT}\nOBSERVABLE_INCLUDE(0) rec[-1] rec[-2]"
    values = {"link.success_probability": [0.1, 1], "qpu.attempt_dephasing": [0.01, 0.03]}
    plan = {"partition": WAITING_PLAN["placement"], "remote_gate": "gate", "prefetch_depth": 0}
    keys = {"circuit": stim.Circuit(text), "shots": SHOT_COUNT, "plan": plan, "sweep": values}
    for result in shared_cluster.client.run(Sweep(TWO_QPUS | keys)).configurations:
        p, q = (result["parameters"][key] for key in values)
        errors = np.arange(SHOT_COUNT) < result["errors"]
        assert_rate(errors, compute_flip_probability(p, (1 - 2 * q) ** 2))
        if p == 1:
            noisy = stim.Circuit(text.replace("CX 0 1", f"Z_ERROR({q}) 2 3 4\nCX 0 1"))
            flips = noisy.compile_detector_sampler(seed=1).sample(
                SHOT_COUNT, append_observables=True
            )
            assert_same_rates(errors[:, None], flips)


@pytest.mark.xdist_group("shared_cluster")
def test_cluster_refuses_an_estimate_with_the_reason(shared_cluster):
    sweep = create_sweep(qpu={"attempt_dephasing": 1e-5}, shots=100, estimate={})
    (result,) = shared_cluster.client.run(sweep).configurations
    assert result["committed_shots"] == 100
    assert "does not cover qpu.attempt_dephasing = 1e-05" in result["estimate"]["reason"]
