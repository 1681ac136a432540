"""The planner pursues the requested objective, or the result names the one that it applied."""

import pytest
import stim

from qpunet import Sweep
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.simulation.planner import planning_circuit, selection
from qpunet.support.errors import RefusalError
from tests.support.plans import sample_error_rate
from tests.support.results import build_results
from tests.support.simulation import compile_text

SMALL = {"network": {"qpu_count": 2}, "plan": {"effort": 0.1}}


def generate_memory(distance, rounds, basis="z"):
    return generate_circuit_text(f"surface_code:rotated_memory_{basis}", distance, rounds, 0.001)


def generate_product_memory():
    """Return a [[4, 2, 2]] memory in which `MPP` also prepares and measures the logical qubits."""
    checks = "DEPOLARIZE1(0.001) 0 1 2 3\nMPP X0*X1*X2*X3 Z0*Z1*Z2*Z3\n"
    detectors = "DETECTOR rec[-1] rec[-3]\nDETECTOR rec[-2] rec[-4]\n"
    logicals = "MPP Z0*Z1 Z0*Z2\nOBSERVABLE_INCLUDE(0) rec[-1]\nOBSERVABLE_INCLUDE(1) rec[-2]\n"
    return logicals + checks + 3 * (checks + detectors) + logicals


@pytest.mark.parametrize(
    ("text", "requested", "applied"),
    [
        (generate_memory(3, 3), "accuracy", "accuracy"),
        (generate_memory(3, 3), "measured", "measured"),
        (generate_memory(3, 3), "duration", "duration"),
        (generate_memory(3, 1), "accuracy", "measured"),
        (generate_product_memory(), "accuracy", "measured"),
        ("H 0\nCX 0 1 1 2 2 3\nM 0 1 2 3", "accuracy", "faults"),
    ],
    ids=["accuracy", "measured", "duration", "one round", "MPP", "no detector"],
)
def test_result_names_the_applied_objective(text, requested, applied):
    compiled = compile_text(text, SMALL, {"plan": {"objective": requested}})
    assert compiled.summary["objective"] == applied
    serialized_plan = compiled.serialized_plan
    rebuilt = compile_configuration(compiled.configuration, text, serialized_plan=serialized_plan)
    assert rebuilt.summary["objective"] == applied


def test_result_names_faults_if_the_flows_are_too_large(monkeypatch):
    def refuse_circuit(_):
        raise RefusalError("the sets exceed MAX_ELEMENT_COUNT")

    monkeypatch.setattr(planning_circuit, "encode_records", refuse_circuit)
    assert compile_text(generate_memory(3, 3), SMALL).summary["objective"] == "faults"


def test_result_names_ebits_if_no_finalist_has_an_error_model(monkeypatch):
    monkeypatch.setattr(
        "qpunet.simulation.planner.candidates.compute_objective", lambda *_: float("inf")
    )
    assert compile_text(generate_memory(3, 3), SMALL).summary["objective"] == "ebits"


def test_result_names_the_objective_that_alone_meets_the_budget(monkeypatch):
    text, sections = generate_memory(5, 3), {"network": {"qpu_count": 3}}
    fewest = compile_text(text, SMALL, sections, {"plan": {"objective": "ebits"}}).summary
    monkeypatch.setattr(selection, "_SQUARING_COUNTS", ())
    budget = {"budget": {"max_ebits": fewest["ebits_per_shot"]}}
    assert compile_text(text, SMALL, sections, budget).summary["objective"] == "ebits"


@pytest.mark.parametrize(("key", "qpu_count"), [("max_ebits", 4), ("max_duration", 3)])
def test_budget_that_a_restricted_option_meets_keeps_its_accuracy(key, qpu_count):
    """With `qpu_count`, the default plan exceeds the budget."""
    sections = {"network": {"qpu_count": qpu_count}, "qpu": {"t2": 60}, "plan": {"effort": 0.2}}
    texts = [generate_memory(7, 7, basis) for basis in "xz"]
    restricted = [compile_text(text, sections, {"plan": {"remote_gate": "gate"}}) for text in texts]
    summary = restricted[0].summary
    costs = {
        "max_ebits": summary["ebits_per_shot"],
        "max_duration": summary["predicted"]["mean_duration_s"],
    }
    budget = {"budget": {key: 1.02 * costs[key]}}
    limited = [compile_text(text, sections, budget) for text in texts]
    assert [item.summary["objective"] for item in limited] == ["accuracy"] * 2
    # With 250 to 450 errors on each side, the bound is 3 to 4 standard errors above equal rates.
    rates = [sum(sample_error_rate(x, 300_000) for x in plans) for plans in (limited, restricted)]
    assert rates[0] < 1.3 * rates[1]


def test_budget_between_the_cheapest_and_the_best_plan_gives_a_plan_between_them():
    text, sections = generate_memory(7, 7), {"network": {"qpu_count": 4}, "plan": {"effort": 0.2}}
    sections["plan"] |= {"remote_gate": "gate"}
    best, cheapest = (
        compile_text(text, sections, {"plan": {"objective": name}}).summary["ebits_per_shot"]
        for name in ("accuracy", "ebits")
    )
    limit = (best + cheapest) / 2
    summary = compile_text(text, sections, {"budget": {"max_ebits": limit}}).summary
    assert summary["objective"] == "accuracy"
    assert cheapest < summary["ebits_per_shot"] <= limit


def test_budget_that_the_best_plan_meets_does_not_change_it():
    best = compile_text(generate_memory(5, 5), SMALL).summary
    budget = {"budget": {"max_ebits": best["ebits_per_shot"]}}
    limited = compile_text(generate_memory(5, 5), SMALL, budget).summary
    assert limited["routing_digest"] == best["routing_digest"]


@pytest.mark.parametrize(
    ("generator", "has_other_basis"),
    [("surface_code:rotated_memory_z", True), ("repetition_code:memory", False)],
)
def test_memory_without_a_declared_basis_has_no_winner(generator, has_other_basis):
    text = generate_circuit_text(generator, 3, 3, 0.001)
    objective = compile_text(text, SMALL).summary["objective"]
    axes = {"plan.remote_gate": ["gate", "state"]}
    sweep = Sweep(SMALL, circuit=stim.Circuit(text), sweep=axes)
    results = build_results(sweep, [{"errors": n, "objective": objective} for n in (100, 10)])
    (group,) = results.compare()["groups"]
    assert group["winner"] == (None if has_other_basis else 1)
    assert ("set circuit.basis" in group["verdict"]) == has_other_basis


@pytest.mark.parametrize("uses_plan_files", [False, True])
@pytest.mark.parametrize(
    ("generator", "has_other_basis"),
    [("surface_code:rotated_memory_z", True), ("repetition_code:memory", False)],
)
def test_other_basis_is_found_whatever_the_objective(
    tmp_path, generator, has_other_basis, uses_plan_files
):
    circuit = stim.Circuit(generate_circuit_text(generator, 3, 3, 0.001))
    options = {"objective": "ebits"}
    if uses_plan_files:
        options = {"file": tmp_path / "plan.json"}
        Sweep(SMALL, circuit=circuit).plan(write_plan=options["file"])
    axes = {"link.fidelity": [0.9, 0.99]}
    sweep = Sweep(circuit=circuit, network=SMALL["network"], plan=options, sweep=axes)
    plans = [result["plan"] for result in sweep.plan().configurations]
    outcomes = [
        {"errors": count, "has_other_basis": plan["has_other_basis"]}
        for count, plan in zip((100, 10), plans, strict=True)
    ]
    (group,) = build_results(sweep, outcomes).compare()["groups"]
    assert group["winner"] == (None if has_other_basis else 1)
