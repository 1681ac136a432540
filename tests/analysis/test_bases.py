"""X plus Z stands for a cut only if both bases ran the same plan."""

import pytest

from qpunet import Sweep
from qpunet.circuit.generators import generate_circuit_text
from tests.support.results import SURFACE_CODE, build_results
from tests.support.simulation import compile_text

BASES = ["surface_code:rotated_memory_x", "surface_code:rotated_memory_z"]


@pytest.mark.parametrize("change", [{"routing_digest": "other"}, {"partition": [1, None, 0]}])
def test_bases_with_different_plans_are_listed_but_cannot_win(change):
    axes = {"plan.objective": ["measured", "accuracy", "ebits"], "circuit.generator": BASES}
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep=axes)
    results = build_results(sweep, [(errors,) for errors in (10, 10, 100, 100, 500, 500)])
    assert results.compare()["combined"]["groups"][0]["winner"] == "0+1"

    results.configurations[1]["plan"].update(change)
    (group,) = results.compare()["combined"]["groups"]
    assert (group["winner"], group["unranked"]) == ("2+3", ["0+1"])
    assert group["pareto_fronts"]["ebits_per_shot"] == ["2+3"]
    assert "different plans: #0+1." in str(results)


def test_bases_with_different_plans_have_no_combined_fit():
    axes = {"circuit.distance": [3, 5], "circuit.generator": BASES}
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep=axes)
    results = build_results(sweep, [(500,), (500,), (100,), (100,)])
    assert len(results.fit()["fits"]) == 3
    results.configurations[3]["plan"]["routing_digest"] = "other"
    assert len(results.fit()["fits"]) == 2


def test_routing_digest_depends_on_the_protocols_and_not_on_the_basis():
    def compute_digest(generator, remote_gate):
        plan = {"partition": "contiguous", "remote_gate": remote_gate}
        text = generate_circuit_text(generator, 3, 3, 0.001)
        compiled = compile_text(text, {"network": {"qpu_count": 2}, "plan": plan})
        return compiled.summary["routing_digest"]

    x, z = ([compute_digest(basis, style) for style in ("gate", "state")] for basis in BASES)
    assert x == z
    assert x[0] != x[1]
