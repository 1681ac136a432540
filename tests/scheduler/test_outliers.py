"""Audits also repeat the batches and runs that would move a rate most."""

import numpy as np
import pytest

from qpunet.control.scheduler import windows
from qpunet.control.scheduler.estimate_publisher import build_publication
from qpunet.control.scheduler.outliers import ResultHistory
from qpunet.control.scheduler.protocol import ResultCounts
from tests.support.audited_cluster import RATE, AuditedCluster


@pytest.fixture(autouse=True)
def audit_no_random_result(monkeypatch):
    monkeypatch.setattr(windows, "sample_indices", lambda seed, indices: [])


@pytest.mark.parametrize("rate", [1e-5, 1e-3, 0.05, 0.5])
def test_few_correct_batches_are_outliers(rate):
    generator, history, outlier_count = np.random.default_rng(0), ResultHistory(), 0
    for errors in generator.binomial(512, rate, (500, 64)).tolist():
        counts = {index: ResultCounts(512, count) for index, count in enumerate(errors)}
        outlier_count += len(history.list_outliers(counts))
        history = history.add_counts(counts)
    assert outlier_count < 0.005 * 500 * 64


@pytest.mark.parametrize("field", ["errors", "discards"])
@pytest.mark.parametrize(
    ("usual", "wrong"), [(0, 512), (0, 3), (50, 0), (50, 100), (512, 500), (50, 513)]
)
def test_an_improbable_batch_is_the_only_outlier(field, usual, wrong):
    history = ResultHistory(512 * 10**6, **{field: usual * 10**6})
    counts = {i: ResultCounts(512, **{field: wrong if i == 3 else usual}) for i in range(9)}
    assert history.list_outliers(counts) == [3]


@pytest.mark.parametrize(("error_count", "fault"), [(0, 100), (0, 10), (30, -30)])
@pytest.mark.parametrize("wrong_index", [0, 1, 7, 18])
def test_a_wrong_outlier_is_never_committed(ledger, wrong_index, error_count, fault):
    cluster = AuditedCluster(ledger, [])
    cluster.error_count = error_count
    cluster.connect_machine("a", fault=fault, is_affected=lambda index: index == wrong_index)
    key = cluster.submit_sweep(shots=2000)
    cluster.run_until_idle()
    cluster.connect_machine("b")
    cluster.run_until_idle()
    assert list(cluster.exclusions) == ["a"]
    assert cluster.get_counts(key) == ("completed", 2000, 20 * error_count)


def test_a_right_outlier_is_repeated_and_counts(ledger):
    cluster = AuditedCluster(ledger, ["a"])
    cluster.get_error_count = lambda key, index: 50 * (index == 7)
    key = cluster.submit_sweep(shots=2000)
    cluster.run_until_idle()
    assert cluster.get_counts(key) == ("completed", 2000, 50) and not cluster.exclusions
    assert any(7 in lease.indices for _, lease in cluster.audits)


@pytest.mark.parametrize("wrong_index", [2, 5, 9])
def test_an_estimates_largest_run_is_audited(ledger, wrong_index):
    cluster = AuditedCluster(ledger, ["a"])
    key = cluster.submit_sweep(shots=100, estimate_precision=1.3)
    cluster.run_until_idle()
    machine = cluster.machines["a"]
    machine.fault, machine.is_affected = 1, lambda index: index == wrong_index
    while key in cluster.state.active_estimates:
        if publication := build_publication(cluster.state, key):
            ledger.apply(publication)
        cluster.schedule()
        cluster.run_until_idle()
        if "b" not in cluster.machines and cluster.exclusions:
            cluster.connect_machine("b")
    runs = cluster.state.get_estimate_runs(cluster.state.get_estimate(key).runs_key)
    assert list(cluster.exclusions) == ["a"] and {run.rate for run in runs.values()} == {RATE}
