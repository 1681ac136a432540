"""Identical work runs once on a real cluster, and gives the results of a fresh run."""

import pytest

from tests.support.cluster import compute_outcomes, create_sweep, get_outcomes

pytestmark = pytest.mark.xdist_group("shared_cluster")


def list_reused_shots(results):
    return [result["reused_shots"] for result in results.configurations]


def test_another_user_runs_only_the_added_shots_and_points(shared_cluster):
    first = shared_cluster.client.run(create_sweep(seed=1401))
    cases = [{}, {"label": "named"}, {"shots": 9000}, {"max_errors": 1}, {"decoder": "none"}]
    cases += [{"shots": 20_000}, {"seed": 1402}, {"batch_size": 2048}]
    sweep = create_sweep(seed=1401, sweep={"case": cases})
    second = shared_cluster.add_user()[1].run(sweep)
    assert list_reused_shots(second) == [10_001, 10_001, 8192, 4096, 0, 8192, 0, 0]
    assert get_outcomes(second) == compute_outcomes(sweep)
    original, copy = first.configurations[0], second.configurations[0]
    assert {key for key in original if original[key] != copy[key]} == {"reused_shots", "costs"}
    assert set(copy["costs"].values()) == {0}
    samples = shared_cluster.client.get_samples(second["sweep_id"], 0, 2)
    assert len(samples.unpack_bits()) == 10_001 - 8192


def test_configurations_with_equal_programs_run_once_within_a_sweep(shared_cluster):
    budgets = {"budget.max_ebits": [10**6, 10**7, 10**8]}
    sweep = create_sweep(seed=1403, shots=500_001, sweep=budgets)
    results = shared_cluster.client.run(sweep)
    assert get_outcomes(results) == compute_outcomes(sweep)
    assert sum(list_reused_shots(results)) == 2 * 500_001
