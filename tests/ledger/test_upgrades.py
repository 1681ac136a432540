"""The test plans have engine version 1."""

from qpunet.ledger.entries import SetEngineVersion
from tests.support.ledger_entries import create_batch, create_plan


def test_a_configuration_without_shots_is_planned_again(ledger):
    options = {"max_errors": 99, "estimate_precision": 1.3, "reuse_key": "old"}
    key = ledger.start_configuration(shots=200, decoder=b"model", **options)
    ledger.apply(create_batch(key, 1, errors=50))  # It is held, and so in no result.
    ledger.apply(SetEngineVersion(2))
    ledger.reload()
    assert ledger.state.get_sweep(key.sweep_id).state == "queued"
    assert ledger.state.sweeps.queued_counts == {"alice": 1}
    assert ledger.state.blob_references.rows == {}
    assert ledger.state.plan_sources.get("old") is None
    assert ledger.apply(create_plan(key, qpu_count=3)).status == "applied"
    for index in range(2):
        assert ledger.apply(create_batch(key, index, qpu_count=3)).status == "applied"
    assert ledger.state.get_totals(key).tally.errors == 2
    assert ledger.state.get_phase(key) == "estimate"


def test_committed_shots_are_kept_and_never_continued(ledger):
    half_run = ledger.start_configuration("half-run")
    sampled = ledger.start_configuration("sampled", shots=100, estimate_precision=1.3)
    for key in (half_run, sampled):
        ledger.apply(create_batch(key, 0))
    ledger.apply(SetEngineVersion(1))
    assert [ledger.state.get_phase(key) for key in (half_run, sampled)] == ["sample", "estimate"]
    ledger.apply(SetEngineVersion(2))
    status, estimate = ledger.state.get_status(half_run), ledger.state.get_estimate(sampled)
    assert (status.state, status.committed_shots) == ("failed", 100)
    assert (ledger.state.get_status(sampled).state, estimate.state) == ("completed", "failed")
    assert f"qpunet rerun {half_run.sweep_id}" in status.reason
    assert f"qpunet rerun {sampled.sweep_id}" in estimate.reason
