"""What a host and the ledger do with a worker's results and plans."""

import json
import math

import pytest
from msgspec.structs import replace

from qpunet.compute.worker.subprocess_operations import build_ledger_plan
from qpunet.control.ledger.entries import CommitEstimateRun, CommitResults, DiscardPlan
from qpunet.control.ledger.errors import RejectionError
from qpunet.control.ledger.reuse import find_batch
from qpunet.control.scheduler.estimate_publisher import build_judgement
from qpunet.control.scheduler.ledger_feed import LedgerFeed
from qpunet.control.scheduler.result_checks import check_batch, check_run, check_worker_plan
from qpunet.control.scheduler.scheduler import Scheduler
from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.spec.batch_sums import PackedResult
from qpunet.spec.batches import LinkStatistics, QpuRecord, Tally
from qpunet.spec.estimates import RunResult
from tests.support.cluster import create_sweep as create_cluster_sweep
from tests.support.ledger_entries import (
    BATCH_SIZE,
    create_batch,
    create_plan,
    create_result,
    create_sweep,
    get_key,
)


def start_configuration(ledger, name="sweep"):
    ledger.apply(sweep := create_sweep(name))
    ledger.apply(create_plan(get_key(sweep), reuse_key="shared"))
    return get_key(sweep)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"tally": Tally(BATCH_SIZE, errors=-1)}, "tally.errors"),
        ({"tally": Tally(BATCH_SIZE, errors=BATCH_SIZE, discards=1)}, "tally.errors"),
        ({"tally": Tally(BATCH_SIZE, qpu_detection_events=[1])}, "lengths"),
        ({"tally": Tally(BATCH_SIZE, outcome_counts={0: BATCH_SIZE + 1})}, "outcome count"),
        ({"link_statistics": LinkStatistics(duration=-1)}, "lowest count"),
        ({"link_statistics": LinkStatistics(qpu_stall_time=[-1])}, "lowest count"),
        ({"qpu_records": []}, "QPU record count"),
        ({"qpu_records": [QpuRecord("0" * 65, BATCH_SIZE, 0)] * 2}, "digest"),
        ({"costs": {"other": 1}}, "unknown key"),
        ({"costs": {"qpu_cpu_ns": 1 << 63}}, "highest cost"),
        ({"qpu_records": [QpuRecord("0", BATCH_SIZE, -1)] * 2}, "lowest count"),
        ({"tally": Tally(BATCH_SIZE, outcome_counts={-1: 1})}, "lowest count"),
        ({"tally": Tally(BATCH_SIZE, outcome_counts={1: 1})}, "length of an outcome"),
        ({"qpu_records": [QpuRecord("0", BATCH_SIZE, 0)] * 4}, "QPU record count"),
        ({"qpu_records": [QpuRecord("0", BATCH_SIZE - 1, 0)] * 2}, "digest of 100 shots"),
        ({"qpu_records": [QpuRecord("", BATCH_SIZE, 0)] * 2}, "digest of 100 shots"),
    ],
)
def test_a_malformed_batch_is_rejected(fields, message):
    plan, result = create_plan(None).plan, create_result(None, 0)
    check_batch(plan, PackedResult.from_result(result), (0,) * 8)
    with pytest.raises(RejectionError, match=message):
        check_batch(plan, PackedResult.from_result(replace(result, **fields)), (0,) * 8)


def test_a_batch_with_counters_beside_its_packed_ones_is_rejected():
    result = PackedResult.from_result(create_result(None, 0))
    totals = replace(result.totals, link_statistics=LinkStatistics(qpu_stall_time=[1]))
    with pytest.raises(RejectionError, match="both packed and unpacked"):
        check_batch(create_plan(None).plan, replace(result, totals=totals), (0,) * 8)


@pytest.mark.parametrize("rate", [-1.0, math.nan, math.inf])
def test_a_run_with_an_impossible_rate_is_rejected(rate):
    with pytest.raises(RejectionError, match="rate"):
        check_run(RunResult(rate, 0, 0, 1))


@pytest.mark.parametrize("value", [math.nan, -math.inf, 1e308])
@pytest.mark.parametrize("name", ["path_rate", "variance", "late_rate", "path_missed_rates"])
def test_every_value_of_a_run_is_bounded(name, value):
    fields = {name: (0.0, value) if name == "path_missed_rates" else value}
    with pytest.raises(RejectionError, match=name):
        check_run(replace(RunResult(0, 0, 0, 1), **fields))


@pytest.fixture(scope="module")
def compiled_plan():
    [configuration] = create_cluster_sweep().configurations
    return build_ledger_plan(compile_configuration(configuration, None), "decoder")


@pytest.mark.parametrize(
    "change",
    [
        {"predicted_error_rate": "low"},
        {"sum_unit_s": 0},
        {"tick_s": None},
        {"qpus": []},
        {"links": [1]},
        {"observable_count": -1},
    ],
)
def test_a_workers_malformed_summary_is_rejected(compiled_plan, change):
    check_worker_plan(compiled_plan)
    summary_json = json.dumps(json.loads(compiled_plan.summary_json) | change)
    with pytest.raises(RejectionError, match=next(iter(change))):
        check_worker_plan(replace(compiled_plan, summary_json=summary_json))


def test_runs_that_cannot_be_judged_fail_only_their_estimate(ledger):
    key = ledger.start_configuration(shots=BATCH_SIZE, estimate_precision=1.3)
    ledger.apply(create_batch(key, 0, errors=0))
    ledger.apply(publication := build_judgement(ledger.state, key))
    for index in range(12):
        run = RunResult(1e-9, 1e308, 0, 1)
        ledger.apply(CommitEstimateRun(key, publication.runs_key, index, run))
    ledger.apply(build_judgement(ledger.state, key))
    assert "OverflowError" in ledger.state.get_estimate(key).reason
    assert ledger.state.get_estimate(key).state == "failed"


def test_a_plan_that_cannot_be_scheduled_stops_no_other_configuration(ledger):
    ledger.apply(sweep := create_sweep("sweep", configuration_count=2))
    entry = create_plan(get_key(sweep))
    ledger.apply(replace(entry, plan=replace(entry.plan, summary_json='{"cpu_s_per_shot": 1}')))
    feed = LedgerFeed(scheduler := Scheduler(), ledger.state)
    while feed.update_next():
        pass
    assert list(feed.failures) == [get_key(sweep)]
    assert list(scheduler.queue.works) == [get_key(sweep, 1)]


def test_unshared_batches_count_but_are_not_offered(ledger):
    key, other_key = start_configuration(ledger), start_configuration(ledger, "other")
    for index, is_shared in enumerate([True, False]):
        ledger.apply(replace(create_batch(key, index), is_shared=is_shared))
    assert ledger.state.get_status(key).committed_shots == 2 * BATCH_SIZE
    assert [bool(find_batch(ledger.state, other_key, index)) for index in (0, 1)] == [True, False]


@pytest.mark.parametrize("batch_count", [0, 1])
def test_a_discarded_plan_stays_only_with_committed_shots(ledger, batch_count):
    key = start_configuration(ledger)
    ledger.apply(CommitResults([create_batch(key, 0)][:batch_count]))
    ledger.apply(DiscardPlan(key))
    assert ledger.state.get_status(key).state == "running"
    assert bool(ledger.state.get_plan(key)) == bool(batch_count)
    assert ledger.state.plan_sources.get("shared") is None
