"""The planner's estimate, its trials and its choices under each hardware effect."""

import numpy as np
import pytest

from benchmarks.planning.planner_rates import Limits, measure_rate
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.compiler.schedule import ScheduleOptions
from qpunet.simulation.planner.generators import list_generators
from qpunet.simulation.planner.refinement.annealing import LINEAR
from qpunet.simulation.planner.refinement.nets import TELEPORTED, UNSHARED
from qpunet.support.threads import ThreadPool
from tests.planner.test_estimates import MEMORY, create_builder, run_modes
from tests.support.simulation import compile_text

NETWORK = {"network": {"qpu_count": 4}, "link": {"fidelity": 0.99}, "qpu": {"t2": 100}}
UNSHARED_GATES = {"plan": {"remote_gate": "gate", "packing": "none"}}


@pytest.mark.parametrize(
    "sections",
    [
        {"qpu": {"attempt_dephasing": 1e-4}},
        {"qpu": {"override": [{"qpus": [1], "attempt_dephasing": 3e-4}]}},
        {"link": {"erasure_probability": 0.3}},
        {"link": {"deadline": "25 ms"}},
    ],
    ids=["dephasing", "dephasing on one QPU", "erasure", "deadline"],
)
def test_estimate_rises_with_an_effect_as_the_trial_does(sections):
    (trials, estimates), (new_trials, new_estimates) = (
        run_modes(MEMORY, "graph", NETWORK, UNSHARED_GATES, layer) for layer in ({}, sections)
    )
    expected = new_trials[UNSHARED].objective / trials[UNSHARED].objective
    assert 1.5 < expected / 1.6 < new_estimates[UNSHARED] / estimates[UNSHARED] < expected * 1.6


def test_prices_of_attempts_are_the_derivatives_of_the_estimate():
    builder = create_builder(MEMORY, "graph", NETWORK, {"qpu": {"attempt_dephasing": 1e-5}})
    candidate = builder.start_candidate(list_generators(builder.configuration)[0])
    costs, usage = builder.charge_candidate(candidate)
    estimate, resources, ratios = costs.linearize(usage), usage.resources, []
    for index in range(-9, -5):
        assert resources["curve"][index] == LINEAR
        changed = resources.copy()
        changed["amount"][index] += 1
        change = costs.linearize(usage._replace(resources=changed)) - estimate
        ratios.append(resources["price"][index] / change)
    assert 0 < max(ratios) < 1.01 * min(ratios)


@pytest.mark.parametrize(("partition", "qpu_count"), [("strips", 3), ("tiles", 4)])
def test_objective_with_failures_agrees_with_sampling(partition, qpu_count):
    sections = {
        "network": {"qpu_count": qpu_count},
        "link": {"fidelity": 0.999},
        "qpu": {"t2": "inf", "failure_rate": 0.03},
    }
    texts = [generate_circuit_text(f"surface_code:rotated_memory_{x}", 5, 8, 0.0003) for x in "xz"]
    predicted = run_modes(texts[0], partition, sections, UNSHARED_GATES)[0][UNSHARED].objective
    plan = {"plan": {"partition": partition}}
    plans = [compile_text(text, sections, UNSHARED_GATES, plan) for text in texts]
    sampled = sum(measure_rate(plan, Limits(200, np.inf)).value for plan in plans)
    assert sampled / 2.5 < predicted < sampled * 2.5, (sampled, predicted)


@pytest.mark.parametrize("values", [{"erasure_probability": 0.5}, {"deadline": "10 ms"}])
def test_plan_avoids_a_link_that_erases_pairs(values):
    sections = {"network": {"qpu_count": 3}, "link": {"override": [{"qpus": [0, 1], **values}]}}
    links = compile_text(MEMORY, NETWORK, sections, {"plan": {"effort": 0.1}}).summary["links"]
    counts = {tuple(link["qpus"]): link["pairs_per_shot"] for link in links}
    assert 4 * counts.pop((0, 1), 0) < sum(counts.values())


def test_estimate_has_the_duration_of_a_saturated_switch():
    switch = {"qpus": [0, 1, 2, 3], "analyzer_count": 1}
    sections = {"network": {"switch": [switch]}, "plan": {"objective": "duration"}}
    builder = create_builder(MEMORY, "graph", NETWORK, UNSHARED_GATES, sections)
    candidate = builder.start_candidate(list_generators(builder.configuration)[0])
    trial = builder.run_trial(candidate, [ScheduleOptions(0)], ThreadPool())
    assert builder.estimate_objective(candidate) == pytest.approx(trial.pair_count * 0.02, rel=0.01)
    assert trial.mean_duration_s == pytest.approx(trial.pair_count * 0.02, rel=0.1)


def test_plan_keeps_its_pairs_within_racks():
    racks = [{"qpus": qpus, "analyzer_count": 4} for qpus in ([0, 2], [1, 3], [4, 7], [5, 6])]
    spine = {"qpus": list(range(8)), "analyzer_count": 1, "reconfiguration_time": "50 ms"}
    text = "REPEAT 20 {\nCZ 0 1 2 3 4 5 6 7\nH 0 1 2 3 4 5 6 7\n}"
    sections = {"network": {"qpu_count": 8, "data_qubits": 1, "switch": [*racks, spine]}}
    links = compile_text(text, sections, UNSHARED_GATES).summary["links"]
    assert sorted(link["qpus"] for link in links) == [rack["qpus"] for rack in racks]


def test_raw_pair_costs_one_pair_in_every_mode():
    text = "RX 0\nR 1\nCX[bell_pair] 0 1\nM 0 1"
    sections = {"network": {"qpu_count": 2, "data_qubits": 1}, "plan": {"objective": "ebits"}}
    trials, estimates = run_modes(text, [0, 1], sections)
    assert TELEPORTED in estimates
    assert all(estimates[mode] == pytest.approx(trials[mode].pair_count) == 1 for mode in trials)


@pytest.mark.parametrize(
    ("sections", "expected_text", "expected_s"),
    [
        ({}, "QPU 1: its communication qubits need 0.1 s to herald 20 pairs", 0.1),
        (
            {"link": {"override": [{"qpus": [1, 2], "success_probability": 0.005}]}},
            "Link [1, 2]: its 10 pairs take 0.2 s each, which is 91% of the 0.55 s",
            0.55,
        ),
        (
            {"network": {"switch": [{"analyzer_count": 2, "reconfiguration_time": "1 ms"}]}},
            "Switch 0: with analyzer_count = 2, it needs at least 0.201 s to herald 20 pairs",
            0.201,
        ),
    ],
    ids=["QPU", "link", "switch"],
)
def test_bottleneck_names_its_resource(sections, expected_text, expected_s):
    text = "REPEAT 10 {\nCZ 0 1 2 3\n}"
    plan = {"network": {"qpu_count": 3}, "plan": {"partition": [0, 1, 1, 2]}}
    summary = compile_text(text, plan, UNSHARED_GATES, sections).summary
    assert summary["bottleneck"].startswith(expected_text)
    assert summary["predicted"]["duration_lower_bound_s"] == pytest.approx(expected_s)
    assert summary["predicted"]["mean_duration_s"] > expected_s
