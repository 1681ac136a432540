"""No pair reaches its first operation after `cutoff` or below `min_pair_fidelity`."""

import contextlib
import itertools
import math
import random

import numpy as np
import pytest

from qpunet.spec.batches import INFIDELITY_SCALE
from qpunet.support.errors import RefusalError
from tests.support.distributions import assert_rate
from tests.support.simulation import IDEAL_NETWORK, compile_plan_file, simulate_batch
from tests.support.timelines import INSTANT_OPERATIONS, simulate_cut

PREPARED_GATE = "RX 0\nR 1\nCX 0 1\nMX 0 1\nDETECTOR rec[-1] rec[-2]"
STORED_RAW_PAIR = (
    "RX 0\nR 1\nI[delay=200ms] 0 1\nCX[bell_pair] 0 1\nM 0 1\nDETECTOR rec[-1] rec[-2]"
)
MEMORY_T2 = 0.5


def simulate_prepared_gate(hop_count, reset_s, is_prefetched, link, **sections):
    """Run a gate after two resets. Only its pair's dephasing flips the detector."""
    schedule = {"preparation_limit": 1, "order": "circuit", "timers": []}
    schedule["prefetch_timers"] = [{"request": 0}] * is_prefetched
    compiled = compile_plan_file(
        "I[delay=40ms] 0 1\n" + PREPARED_GATE,
        {"version": 2, "placement": [0, hop_count], "schedule": schedule},
        IDEAL_NETWORK,
        INSTANT_OPERATIONS,
        {"network": {"qpu_count": hop_count + 1, "topology": "line"}},
        {"link": {"memory_t2": MEMORY_T2, "success_probability": 0.3} | link},
        {"qpu": {"reset_time": reset_s}},
        sections,
    )
    return simulate_batch(compiled, 100_000)


@pytest.mark.parametrize("is_prefetched", [False, True])
@pytest.mark.parametrize("hop_count", [1, 2])
@pytest.mark.parametrize("reset_s", [0.004, 0.01, 0.01001, 0.05])
def test_age_runs_until_the_first_operation(reset_s, hop_count, is_prefetched):
    """The reported fidelity is the sampled one, so the reported age covers all storage."""
    batch = simulate_prepared_gate(hop_count, reset_s, is_prefetched, {"cutoff": 0.01})
    flips, max_age_s = batch.get_samples("detectors"), batch.statistics.max_pair_age
    assert reset_s * (reset_s <= 0.01) <= batch.to_seconds(max_age_s, "tick_s") <= 0.01
    assert_rate(flips[:, 0], 1 - batch.mean_pair_fidelity)
    if hop_count == 1:
        mean_age_s = batch.to_seconds(batch.get_mean("pair_age"))
        expected = -math.expm1(-2 * mean_age_s / MEMORY_T2) / 2
        assert 1 - batch.mean_pair_fidelity == pytest.approx(expected, rel=0.01)


@pytest.mark.parametrize("is_prefetched", [False, True])
@pytest.mark.parametrize("hop_count", [1, 2])
@pytest.mark.parametrize("reset_s", [0.0005, 0.005, 0.006, 0.05])
def test_preparation_keeps_a_pair_within_the_budget(reset_s, hop_count, is_prefetched):
    """A direct pair may age for 5.05 ms."""
    budget = {"min_pair_fidelity": 0.99}
    batch = simulate_prepared_gate(hop_count, reset_s, is_prefetched, {}, budget=budget)
    assert batch.statistics.max_infidelity / INFIDELITY_SCALE <= 0.01
    assert_rate(batch.get_samples("detectors")[:, 0], 1 - batch.mean_pair_fidelity)


def test_planner_limits_preparations_to_the_age_of_a_pair():
    link = {"success_probability": 0.001, "memory_t2": MEMORY_T2, "cutoff": 0.01}
    batch = simulate_cut(PREPARED_GATE, [0, 1], 20_000, link=link, qpu={"reset_time": 0.05})
    assert not batch.get_samples("detectors").any()


@pytest.mark.parametrize("hop_count", [1, 2])
@pytest.mark.parametrize("end", [0, 1])
def test_budget_stores_no_pair_on_a_qpu_that_can_fail(hop_count, end):
    qpu = {"override": [{"qpus": [end * hop_count], "failure_rate": 5}]}
    sections = {"qpu": qpu, "network": {"topology": "line"}, "plan": {"prefetch_depth": 1}}
    unlimited, limited = (
        simulate_cut(STORED_RAW_PAIR, [0, hop_count], 20_000, budget=budget, **sections)
        for budget in ({}, {"min_pair_fidelity": 0.98})
    )
    assert unlimited.get_samples("detectors")[:, 0].mean() > 0.01
    assert not limited.get_samples("detectors")[:, 0].any()


def test_budget_lets_no_pair_wait_for_a_preparation_on_a_qpu_that_can_fail():
    qpu = {"reset_time": 0.002, "failure_rate": 5}
    batch = simulate_cut(PREPARED_GATE, [0, 1], 1000, qpu=qpu, budget={"min_pair_fidelity": 0.9})
    evaluation = batch.compiled.plan.evaluation
    assert not evaluation.protocols.is_comm_qubit[evaluation.erasures.sites["qubit"]].any()


def test_budget_refuses_a_timer_that_stores_a_pair_on_a_qpu_that_can_fail():
    plan = {"version": 2, "placement": [0, 1], "schedule": {"prefetch_timers": [{"request": 0}]}}
    sections = {"network": {"qpu_count": 2}, "budget": {"min_pair_fidelity": 0.9}}
    with pytest.raises(RefusalError, match=r"prefetch_timers\[0\].*qpu.failure_rate"):
        compile_plan_file(STORED_RAW_PAIR, plan, sections, {"qpu": {"failure_rate": 1}})


def test_age_limit_depends_only_on_the_qpus_and_links_in_use():
    def simulate(link_overrides, qpu_overrides):
        return simulate_cut(
            f"{STORED_RAW_PAIR}\n" * 2,  # A lone pair is stored without any attempt.
            [0, 1],
            5000,
            network={"qpu_count": 4},
            link={"override": link_overrides},
            qpu={"attempt_dephasing": 1e-3, "override": qpu_overrides},
            plan={"prefetch_depth": 1},
            budget={"min_pair_fidelity": 0.97},
        ).statistics

    expected = simulate([], [])
    assert np.sum(expected.link_expired_count) > 0 < expected.pair_age
    assert simulate([], [{"qpus": [2, 3], "attempt_dephasing": 0.01}]) == expected
    assert simulate([{"qpus": [1, 2], "attempt_time": 1e-5}], []) == expected


def test_expired_pairs_do_not_make_a_route_undeliverable():
    plan = {"version": 2, "placement": [0, 2], "schedule": {"prefetch_timers": [{"request": 0}]}}
    link = {"success_probability": 0.5, "cutoff": 0.01}
    sections = {"network": {"qpu_count": 3, "topology": "line"}, "link": link}
    batch = simulate_batch(compile_plan_file("I[delay=8s] 0 1\nCX 0 1", plan, sections), 64)
    assert batch.get_mean("link_expired_count") > 500
    assert batch.to_seconds(batch.get_mean("duration")) == pytest.approx(8, abs=0.01)


def test_budget_that_every_pair_meets_is_accepted_with_attempt_dephasing():
    """The second hop's pair waits for 19 ms, in which only one attempt ends."""
    link = {"success_probability": 1, "override": [{"qpus": [0, 1], "attempt_time": 0.02}]}
    sections = {"network": {"topology": "line"}, "link": link, "qpu": {"attempt_dephasing": 0.001}}
    assert simulate_cut("CX 0 1", [0, 2], 64, **sections).mean_pair_fidelity > 0.998
    simulate_cut("CX 0 1", [0, 2], 64, budget={"min_pair_fidelity": 0.99}, **sections)


def get_min_fidelity(batch):
    return 1 - batch.statistics.max_infidelity / INFIDELITY_SCALE


def test_pair_on_the_only_communication_qubit_does_not_expire_for_attempts():
    sections = {"network": {"comm_qubits": 1}, "qpu": {"attempt_dephasing": 0.01}}
    sections |= {"plan": {"prefetch_depth": 1}, "budget": {"min_pair_fidelity": 0.99}}
    batch = simulate_cut(f"{STORED_RAW_PAIR}\n" * 3, [0, 1], 1000, **sections)
    assert np.sum(batch.statistics.link_expired_count) == 0 < batch.statistics.pair_age
    assert get_min_fidelity(batch) > 0.99


def measure_infidelity_ratio_on_a_random_line(seed):
    """Return the worst pair's infidelity, divided by the highest that the budget allows."""
    generator = random.Random(seed)
    hop_count, gate_count = generator.randint(1, 4), generator.randint(1, 3)
    overrides = [
        {"qpus": [qpu, qpu + 1], "attempt_time": generator.choice([0.0005, 0.001, 0.003])}
        for qpu in range(hop_count)
    ]
    qubits = " ".join(map(str, range(2 * gate_count)))
    ends = [sorted(generator.sample(range(hop_count + 1), 2)) for _ in range(gate_count - 1)]
    sections = {
        "network": {"topology": "line", "comm_qubits": generator.randint(2, 4)},
        "link": {"success_probability": generator.choice([0.2, 0.5]), "override": overrides},
        "qpu": {"attempt_dephasing": 0.002},
        "plan": {"prefetch_depth": generator.choice([0, 2])},
    }
    text = f"I[delay=10ms] {qubits}\nCX {qubits}\nH {qubits}\nCX {qubits}"
    placement = [0, hop_count, *itertools.chain(*ends)]
    limit = 1 - 0.012 * hop_count
    batch = simulate_cut(text, placement, 4096, budget={"min_pair_fidelity": limit}, **sections)
    return (1 - get_min_fidelity(batch)) / (1 - limit)


def test_no_pair_is_below_the_budget_with_attempts_of_its_own_and_other_routes():
    """The engine reports the fidelity with the attempts that it logged, and not with the bound."""
    ratios = []
    for seed in range(24):
        with contextlib.suppress(RefusalError):
            ratios.append(measure_infidelity_ratio_on_a_random_line(seed))
    assert len(ratios) > 20
    assert max(ratios) <= 1
    assert np.median(ratios) > 0.5  # A bound that is twice too high discards usable pairs.


OTHER_SOURCES = pytest.mark.xfail(
    raises=RefusalError, reason="requests of other qubits are assumed to attempt at the same time"
)


@pytest.mark.parametrize(
    ("text", "depth"),
    [
        ("CX 0 1\nH 0 1\nCX 0 1", 0),
        ("CX 0 1\nH 0 1\nCX 0 1", "auto"),
        pytest.param("CX 0 1\nCX 0 2\nCX 2 1", 0, marks=OTHER_SOURCES),
    ],
)
def test_budget_that_every_pair_meets_is_accepted_beside_a_later_request(text, depth):
    link = {"success_probability": 1, "override": [{"qpus": [0, 1], "attempt_time": 0.02}]}
    sections = {"network": {"topology": "line"}, "link": link, "qpu": {"attempt_dephasing": 0.001}}
    placement = [0, 2, 0] if "2" in text else [0, 2]
    unlimited = simulate_cut(text, placement, 64, plan={"prefetch_depth": 0}, **sections)
    assert get_min_fidelity(unlimited) > 0.998
    sections |= {"plan": {"prefetch_depth": depth}, "budget": {"min_pair_fidelity": 0.99}}
    simulate_cut(text, placement, 64, **sections)
