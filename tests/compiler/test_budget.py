"""Budgets, against the closed-form means of one remote gate."""

import re

import pytest

from qpunet.support.errors import RefusalError
from tests.support.simulation import compile_plan_file, compile_text
from tests.support.timelines import INSTANT_OPERATIONS

TEXT = "CX 0 1\nM 0 1"
LAYERS = (INSTANT_OPERATIONS, {"network": {"qpu_count": 2}})


def compile_with_planner(link, budget):
    plan = {"partition": [0, 1], "remote_gate": "gate"}
    return compile_text(TEXT, *LAYERS, {"link": link, "budget": budget, "plan": plan})


def compile_with_plan_file(link, budget):
    return compile_plan_file(TEXT, {"placement": [0, 1]}, *LAYERS, {"link": link, "budget": budget})


def list_cases():
    """Yield the link, the budget's key, and the exact mean that it limits."""
    for probability in (0.01, 0.05, 0.3):
        yield {"success_probability": probability}, "max_duration", 1e-3 / probability
    for fidelity in (0.7, 0.8, 0.9):
        error = (1 - fidelity) / 3
        link = {"fidelity": fidelity, "purification_rounds": 1, "success_probability": 1}
        yield link, "max_ebits", 2 / ((fidelity + error) ** 2 + (2 * error) ** 2)


@pytest.mark.parametrize("compile_plan", [compile_with_planner, compile_with_plan_file])
@pytest.mark.parametrize(("link", "key", "mean"), list(list_cases()))
def test_budget_below_the_true_mean_is_refused_with_one_that_suffices(
    compile_plan, link, key, mean
):
    with pytest.raises(RefusalError, match=key) as refusal:
        compile_plan(link, {key: mean * 0.9999})
    required = float(re.search(r"(?:uses|takes) ([\d.]+)", str(refusal.value))[1])
    assert mean < required < 1.1 * mean
    compile_plan(link, {key: required * 1.00001})
    compile_plan(link, {key: mean * 1.05})


def test_budget_equal_to_a_constant_cost_is_met():
    compile_with_planner({"success_probability": 1}, {"max_duration": 1e-3, "max_ebits": 1})


@pytest.mark.parametrize("compile_plan", [compile_with_planner, compile_with_plan_file])
@pytest.mark.parametrize("probability", [1e-5, 1e-7])
def test_budget_that_only_a_rare_retry_exceeds_is_refused(compile_plan, probability):
    with pytest.raises(RefusalError, match="max_ebits"):
        compile_plan({"fidelity": 1 - probability, "purification_rounds": 1}, {"max_ebits": 2})
    with pytest.raises(RefusalError, match="max_duration"):
        compile_plan({"success_probability": 1 - probability}, {"max_duration": 1e-3})


def test_budget_equal_to_the_hop_count_is_met_if_no_pair_can_expire():
    sections = {"network": {"qpu_count": 3, "topology": "line"}, "budget": {"max_ebits": 2}}
    assert compile_plan_file(TEXT, {"placement": [0, 2]}, sections).summary["ebits_per_shot"] == 2


def test_budget_that_only_an_expired_swapped_pair_exceeds_is_refused():
    sections = {"network": {"qpu_count": 4, "topology": "line"}, "link": {"cutoff": 0.2}}
    with pytest.raises(RefusalError, match="max_ebits"):
        compile_plan_file(TEXT, {"placement": [0, 3]}, sections, {"budget": {"max_ebits": 3}})


def test_budget_of_a_purification_that_cannot_fail_is_met():
    link = {"cutoff": "inf", "fidelity": 1, "memory_t2": "inf", "purification_rounds": 1}
    sections = {"link": link, "qpu": {"protocol_error": 0}, "budget": {"max_ebits": 2}}
    compiled = compile_plan_file(TEXT, {"placement": [0, 1]}, *LAYERS, sections)
    assert compiled.summary["ebits_per_shot"] == 2


def test_budget_that_only_a_discarded_two_hop_pair_exceeds_is_refused():
    network = {"qpu_count": 3, "topology": "line"}
    budget = {"max_ebits": 2, "min_pair_fidelity": 0.845}
    with pytest.raises(RefusalError, match="max_ebits"):
        compile_plan_file(
            TEXT,
            {"placement": [0, 2]},
            {"network": network, "budget": budget, "link": {"cutoff": "inf"}},
        )


@pytest.mark.parametrize(
    ("link", "fidelity"),
    [
        ({}, 0.8),
        ({"memory_t2": "inf", "cutoff": "inf"}, 0.8),
        ({"cutoff": 0.5}, 0.5),
        ({"cutoff": "inf"}, 0.25),
    ],
)
def test_min_pair_fidelity_that_no_pair_can_miss_adds_no_ebit(link, fidelity):
    network = {"qpu_count": 3, "topology": "line"}
    budget = {"max_ebits": 2, "min_pair_fidelity": fidelity}
    sections = {"network": network, "budget": budget, "link": link}
    assert compile_plan_file(TEXT, {"placement": [0, 2]}, sections).summary["ebits_per_shot"] == 2
