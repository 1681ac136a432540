import numpy as np
import pytest
from rich.console import Console

from qpunet import Sweep
from qpunet.analysis.comparison import are_distinguishable
from qpunet.analysis.tables import build_comparison
from qpunet.spec.rates import compute_confidence_interval
from tests.support.results import SURFACE_CODE, build_results

PARTITIONS = {"plan.partition": ["auto", "graph", "hypergraph", "random"]}


def build_sweep(axes, **keys):
    return Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2}, sweep=axes, **keys)


def test_ranking_ties_and_pareto_front():
    outcomes = [(105, 20), (100, 30), (400, 10), (500, 25)]
    (group,) = build_results(build_sweep(PARTITIONS), outcomes).compare()["groups"]
    assert group["ranking"] == [1, 0, 2, 3]
    assert group["tied_with_best"] == [0]
    assert group["pareto_fronts"]["ebits_per_shot"] == [2, 0, 1]
    assert group["verdict"] == "#1 cannot be told apart from #0 at the shots taken."


def test_zero_errors_are_ranked_by_expected_faults():
    outcomes = [(0, 8, 3.0), (0, 8, 2.0), "over budget", (90, 8, 1.0)]
    (group,) = build_results(build_sweep(PARTITIONS), outcomes).compare()["groups"]
    assert (group["ranking"], group["unranked"]) == ([1, 0, 3], [2])
    assert "ordered by expected faults" in group["verdict"]


def test_cuts_are_compared_on_equal_hardware_with_their_own_reference():
    axes = {"qpu.t2": [1, 2], "plan.remote_gate": ["gate", "state"]}
    outcomes = [(10,), (90,), (50,), (5,), (2,), (1,)]
    groups = build_results(build_sweep(axes, uncut_reference=True), outcomes).compare()["groups"]
    assert [(group["label"], group["ranking"], group["references"]) for group in groups] == [
        ("t2=1 s", [0, 1], [4]),
        ("t2=2 s", [3, 2], [5]),
    ]


def test_different_circuits_are_never_ranked_together():
    sweep = build_sweep({"circuit.distance": [3, 5], "link.fidelity": [0.9, 0.99]})
    groups = build_results(sweep, [(9,), (3,), (7,), (1,)]).compare()["groups"]
    assert [group["ranking"] for group in groups] == [[1, 0], [3, 2]]


@pytest.mark.parametrize("mean_errors", [2, 30, 3000])
def test_equal_rates_are_rarely_called_different(mean_errors):
    def build_estimate(errors):
        interval = compute_confidence_interval(errors, 10_000)
        return {"logical_error_rate": errors / 10_000, "confidence_interval": interval}

    pairs = np.random.default_rng(0).binomial(10_000, mean_errors / 10_000, (4000, 2)).tolist()
    assert np.mean([are_distinguishable(*map(build_estimate, pair)) for pair in pairs]) < 0.06


def test_narrow_terminal_loses_columns_instead_of_splitting_numbers():
    axes = {"plan.partition": ["contiguous"], "plan.remote_gate": ["gate", "state"]}
    results = build_results(
        build_sweep(axes | {"plan.objective": ["accuracy", "ebits"]}), [(51,)] * 4
    )
    console = Console(width=70)
    with console.capture() as capture:
        console.print(build_comparison(results))
    assert capture.get().count("5.10e-3  3.8e-3..6.7e-3") == 4
    assert "10,000 committed shots each" in capture.get()


def test_table_shows_users_text_literally():
    sweep = build_sweep({"seed": [0, 1]}, name="[bold]name")
    text = str(build_results(sweep, [(0,), "line 3: \x1b[2J [red]"]))
    assert "[bold]name" in text
    assert r"#1 refused: line 3: \x1b[2J [red]" in text
    assert "below 3.7e-4" in text
