"""A mismatch flags the results that hold the contradicted batch or run, and changes no count."""

import pytest
from msgspec.structs import replace

from qpunet.control.ledger import holders
from qpunet.control.ledger.entries import (
    CancelSweep,
    CommitEstimateRun,
    CommitResults,
    DiscardPlan,
    DisputeBatch,
    EndConfiguration,
    EndRepetition,
    PublishEstimate,
    RequestEstimates,
    ReuseBatches,
    ReuseConfiguration,
    SuspectWorker,
)
from qpunet.control.ledger.model import UnauditedResults
from qpunet.control.ledger.reuse import renew_reuse_key
from qpunet.spec.estimates import RunResult
from qpunet.spec.states import SELF_AUDIT_REASON, DisputeCause
from tests.support.known_issues import parametrize_trigger
from tests.support.ledger_entries import (
    create_batch,
    create_plan,
    create_sweep,
    get_digest,
    get_key,
)


def create_shared_batch(key, index, **options):
    """Return a batch whose shots do not depend on `key`."""
    return replace(create_batch(None, index, **options), key=key)


def get_counts(ledger, key):
    status = ledger.state.get_status(key)
    return status.state, status.committed_shots, ledger.state.get_totals(key).tally.errors


def get_disputes(ledger, *keys):
    return [ledger.state.get_status(key).dispute for key in keys]


@pytest.mark.parametrize("cause", [DisputeCause.DUPLICATE_MISMATCH, DisputeCause.REPLAY_MISMATCH])
@pytest.mark.parametrize("reporter", ["source", "reusing", "cancelled"])
def test_a_mismatch_disputes_every_holder_of_the_batch(ledger, monkeypatch, cause, reporter):
    monkeypatch.setattr(holders, "_PAGE_LENGTH", 2)
    keys = {}
    shot_counts = {"source": 200, "shorter": 100, "reusing": 200}
    for name, shots in (
        shot_counts | dict.fromkeys(["cancelled", "failed", "running"], 900)
    ).items():
        keys[name] = ledger.start_configuration(name, b"model", "shared", shots=shots)
        for index in range(2 if name == "source" else 0):
            ledger.apply(create_shared_batch(keys[name], index))
    keys["unrelated"] = ledger.start_configuration("unrelated", shots=900)
    ledger.apply(create_shared_batch(keys["unrelated"], 1))
    ledger.apply(CancelSweep(keys["cancelled"].sweep_id))
    ledger.apply(EndConfiguration(keys["failed"], "failed", "a node has crashed"))
    ledger.reload()
    expected = {name: get_counts(ledger, key) for name, key in keys.items()}
    batch = create_shared_batch(keys[reporter], 1, seed=1, errors=0)
    entry = DisputeBatch(batch.key, 1, get_digest(batch))
    for _ in range(2):
        ledger.apply(entry if cause is DisputeCause.REPLAY_MISMATCH else CommitResults([batch]))
        ledger.reload()
    expected["running"] = ("failed", 200, 2)
    assert {name: get_counts(ledger, key) for name, key in keys.items()} == expected
    for name, key in keys.items():
        is_holder = name not in ("shorter", "unrelated")
        assert get_disputes(ledger, key) == [cause if is_holder else None]
        assert ledger.state.get_sweep(key.sweep_id).disputed_count == is_holder
    reason = ledger.state.get_status(keys["failed"]).reason
    assert reason == f"a node has crashed; {cause.description}"
    assert not ledger.state.blob_references.rows


def test_an_equal_replay_disputes_nothing(ledger):
    ledger.apply(batch := create_batch(key := ledger.start_configuration(), 0))
    for index, digest in [(0, get_digest(batch)), (1, "of an uncommitted batch")]:
        assert ledger.apply(DisputeBatch(key, index, digest)).status == "duplicate"
    assert (get_counts(ledger, key), get_disputes(ledger, key)) == (("running", 100, 1), [None])


@pytest.mark.parametrize(("disputed_shots", "other_shots"), [(100, 30), (30, 100), (30, 40)])
def test_a_replay_disputes_no_batch_of_another_length(ledger, disputed_shots, other_shots):
    keys = []
    for shots in (disputed_shots, other_shots):
        keys.append(ledger.start_configuration(str(shots), shots=shots, reuse_key="shared"))
        ledger.apply(create_batch(keys[-1], 0, shot_count=shots))
    ledger.apply(DisputeBatch(keys[0], 0, "another digest"))
    assert get_disputes(ledger, *keys) == [DisputeCause.REPLAY_MISMATCH, None]


def test_a_batch_that_differs_from_a_shared_one_is_computed_again(ledger):
    source, key = (ledger.start_configuration(x, shots=100, reuse_key="shared") for x in "ab")
    ledger.apply(create_shared_batch(source, 0, seed=1, errors=0))
    assert "not reproducible" in ledger.apply(CommitResults([create_shared_batch(key, 0)])).reason
    ledger.apply(ReuseBatches(key, (0,)))
    assert get_counts(ledger, key) == ("running", 0, 0)
    ledger.apply(create_shared_batch(key, 0))
    assert get_counts(ledger, key) == ("completed", 100, 1)
    assert get_disputes(ledger, source, key) == [DisputeCause.DUPLICATE_MISMATCH, None]


def test_nothing_of_a_disputed_configuration_is_reused_or_estimated(ledger):
    key = ledger.start_configuration(shots=100, reuse_key="shared", estimate_precision=1.3)
    ledger.apply(create_shared_batch(key, 0, errors=0))
    ledger.apply(DisputeBatch(key, 0, "another digest"))
    assert ledger.state.plan_sources.get("shared") is None
    request = RequestEstimates(key.sweep_id, [0], 1.1, ledger.state.position.index)
    assert ledger.apply(request).status == "duplicate"
    assert ledger.state.get_estimate(key).state == "failed"
    ledger.apply(sweep := create_sweep("copy", shots=100))
    assert ledger.apply(ReuseConfiguration(get_key(sweep), key)).status == "duplicate"
    reuse_key = renew_reuse_key(ledger.state, ledger.state.get_plan(key)).reuse_key
    rerun = ledger.start_configuration("rerun", shots=100, reuse_key=reuse_key)
    ledger.apply(create_shared_batch(rerun, 0, seed=1))
    later = ledger.start_configuration("later", shots=100, reuse_key=reuse_key)
    assert get_counts(ledger, rerun) == get_counts(ledger, later) == ("completed", 100, 1)


def test_a_former_plan_neither_disputes_nor_is_disputed(ledger):
    source, key = (ledger.start_configuration(name, reuse_key="shared") for name in "ab")
    ledger.apply(DiscardPlan(key))
    ledger.apply(create_plan(key, reuse_key="other"))
    ledger.apply(replace(create_batch(key, 0), discard_count=1))
    assert (
        "later plan" in ledger.apply(replace(create_batch(key, 0, seed=1), discard_count=0)).reason
    )
    ledger.apply(create_batch(source, 0))
    ledger.apply(DisputeBatch(source, 0, "another digest"))
    assert get_disputes(ledger, source, key) == [DisputeCause.REPLAY_MISMATCH, None]


def test_a_differing_run_disputes_the_estimates_that_cover_it(ledger):
    def create_run(key, index, rate=1e-9):
        return CommitEstimateRun(key, "runs", index, RunResult(rate, 0, 0, 1))

    keys = []
    for name, state, run_count in [
        ("a", "completed", 3),
        ("b", "completed", 1),
        ("c", "running", 1),
    ]:
        key = ledger.start_configuration(name, shots=100, reuse_key="shared", estimate_precision=2)
        keys.append(key)
        ledger.apply(create_shared_batch(key, 0))
        ledger.apply(PublishEstimate(key, 2, "runs", "queued", None, 0, 4, "{}"))
        ledger.apply(CommitResults([create_run(key, index) for index in range(3)]))
        ledger.apply(PublishEstimate(key, 2, "runs", state, None, run_count, 4, f'"{name}"'))
    ledger.apply(CommitResults([create_run(keys[1], 2, rate=0.5)]))
    ledger.reload()
    for key in keys:
        ledger.apply(RequestEstimates(key.sweep_id, [0], 1.1, ledger.state.position.index))
    estimates = map(ledger.state.get_estimate, keys)
    assert [(e.state, e.run_count, e.document_json, e.dispute) for e in estimates] == [
        ("completed", 3, '"a"', DisputeCause.DUPLICATE_MISMATCH),
        ("running", 1, '"b"', None),
        ("failed", 1, '"c"', DisputeCause.DUPLICATE_MISMATCH),
    ]
    assert list(ledger.state.get_estimate_runs("runs")) == [0, 1]
    assert get_disputes(ledger, *keys) == [None] * 3


@pytest.mark.parametrize("self_audited_index", [0, 1])
def test_a_self_audit_stays_in_the_reason_wherever_its_batch_counts(ledger, self_audited_index):
    key = ledger.start_configuration(shots=200, reuse_key="shared")
    for index in range(2):
        ledger.apply(replace(create_batch(key, index), is_self_audited=index == self_audited_index))
    for other in (key, ledger.start_configuration("reusing", shots=200, reuse_key="shared")):
        status = ledger.state.get_status(other)
        assert (status.state, status.reason) == ("completed", SELF_AUDIT_REASON)


@pytest.mark.parametrize("wrong_indices", [(1,), None])
@pytest.mark.parametrize("next_reuse_key", [None, "shared", "other"])
def test_a_repetition_disputes_the_copies_of_a_discarded_plan(
    ledger, wrong_indices, next_reuse_key
):
    """The source holds batch 1 without counting it, so its plan can still be discarded."""
    source = ledger.start_configuration("source", b"model", "shared", shots=200, max_errors=9)
    results = UnauditedResults("a:1", source, 0, {1: ("", "")})
    ledger.apply(replace(create_shared_batch(source, 1), unaudited=results))
    copy = ledger.start_configuration("copy", b"model", "shared", shots=200)
    ledger.apply(ReuseBatches(copy, (1,)))
    ledger.apply(create_shared_batch(copy, 0))
    ledger.apply(DiscardPlan(source))
    if next_reuse_key:
        ledger.apply(create_plan(source, reuse_key=next_reuse_key))
    assert ledger.state.get_status(copy).reused_shots == 100
    ledger.reload()
    ledger.apply(SuspectWorker("a:1"))
    ledger.apply(EndRepetition("a:1", 0, wrong_indices))
    cause = DisputeCause.FAULTY_WORKER if wrong_indices else DisputeCause.UNREPEATABLE
    source_cause = cause if next_reuse_key == "shared" else None
    assert get_disputes(ledger, source, copy) == [source_cause, cause]
    later = ledger.start_configuration("later", b"model", "shared", shots=200)
    assert not ledger.state.get_status(later).reused_shots


@pytest.mark.parametrize("max_errors", [None, 1000])
@pytest.mark.parametrize("is_reproducible", [False, True])
@pytest.mark.parametrize("errors", [1, 2])
def test_a_duplicate_with_other_errors_disputes_its_batch(
    ledger, errors, is_reproducible, max_errors
):
    ledger.apply(sweep := create_sweep("sweep", shots=300, max_errors=max_errors))
    ledger.apply(create_plan(key := get_key(sweep)))
    for count in (1, errors):
        ledger.apply(replace(create_batch(key, 1, errors=count), is_reproducible=is_reproducible))
        ledger.reload()
    is_disputed = is_reproducible and errors != 1
    assert get_disputes(ledger, key) == [DisputeCause.DUPLICATE_MISMATCH if is_disputed else None]


def test_a_batch_with_other_errors_than_a_shared_one_disputes_its_source(ledger):
    ledger.apply(sweep := create_sweep("sweep", shots=300, configuration_count=2))
    keys = get_key(sweep), get_key(sweep, 1)
    for key in keys:
        ledger.apply(create_plan(key, reuse_key="shared"))
    for errors, key in enumerate(keys):
        ledger.apply(replace(create_shared_batch(key, 1, errors=errors), is_reproducible=True))
    assert get_disputes(ledger, *keys) == [DisputeCause.DUPLICATE_MISMATCH, None]


@pytest.mark.parametrize("is_reproducible", [False, True])
def test_a_random_decoders_second_run_disputes_no_estimate(ledger, is_reproducible):
    ledger.apply(sweep := create_sweep("sweep", shots=100, estimate_precision=1.3))
    ledger.apply(create_plan(key := get_key(sweep)))
    ledger.apply(create_batch(key, 0))
    ledger.apply(PublishEstimate(key, 1.3, "runs", "running", None, 0, 12, "{}"))
    for rate in (0.1, 0.2):
        run = RunResult(rate, 0, 0, 1)
        ledger.apply(CommitEstimateRun(key, "runs", 0, run, is_reproducible=is_reproducible))
    assert bool(ledger.state.get_estimate(key).dispute) == is_reproducible
    if not is_reproducible:
        assert ledger.state.get_estimate_runs("runs")[0].rate == 0.1


def test_a_faulty_worker_disputes_no_configuration_that_computed_that_batch_itself(ledger):
    """The second configuration reuses batch 0. Its batch 1 is right, and the first one's wrong."""
    ledger.apply(sweep := create_sweep("sweep", shots=200, configuration_count=2))
    source, copy = get_key(sweep), get_key(sweep, 1)
    ledger.apply(create_plan(source, reuse_key="shared"))
    ledger.apply(create_shared_batch(source, 0))
    ledger.apply(create_plan(copy, reuse_key="shared"))
    results = UnauditedResults("a", source, 0, {1: ("wrong", "")})
    wrong = create_shared_batch(source, 1, errors=2)
    ledger.apply(replace(wrong, is_shared=False, unaudited=results))
    ledger.apply(replace(create_shared_batch(copy, 1), is_shared=False, is_reproducible=True))
    ledger.apply(SuspectWorker("a"))
    ledger.apply(EndRepetition("a", 0, (1,)))
    assert get_disputes(ledger, source, copy) == [DisputeCause.FAULTY_WORKER, None]


@parametrize_trigger("has_many_copies", "one entry flags all copies")
def test_one_entry_flags_a_bounded_number_of_copies(ledger, has_many_copies):
    """A copy takes up to 0.2 ms, and followers wait 1.25 s for their leader."""
    source = ledger.start_configuration("source", reuse_key="shared", shots=100)
    ledger.apply(create_shared_batch(source, 0))
    sweep = create_sweep("copies", shots=100, configuration_count=2500 if has_many_copies else 10)
    ledger.apply(sweep)
    for index in range(len(sweep.configurations)):
        ledger.apply(ReuseConfiguration(get_key(sweep, index), source))
    ledger.apply(DisputeBatch(source, 0, "other digest"))
    assert 10 <= ledger.state.sweeps[sweep.sweep_id].disputed_count <= 2000
