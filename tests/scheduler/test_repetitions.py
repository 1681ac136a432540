"""What becomes of the committed results of a worker that is later found wrong."""

import asyncio
import random
import time

import pytest

from qpunet.control.ledger import unaudited
from qpunet.control.ledger.entries import DeleteSweep, EndRepetition, PurgeSweeps, SuspectWorker
from qpunet.control.scheduler import repetitions, windows
from qpunet.control.scheduler.estimate_publisher import build_publication
from qpunet.host.server.snapshots import read_row
from qpunet.host.server.unconfirmed_results import UnconfirmedResults
from qpunet.spec.states import DisputeCause
from tests.ledger.test_deletion import run_configuration
from tests.scheduler.test_auditors import DECODER, run_without_hosts
from tests.support.audited_cluster import AuditedCluster

WRONG_INDEX = 5


@pytest.fixture(autouse=True)
def audit_only_latest_results(monkeypatch):
    monkeypatch.setattr(windows, "sample_indices", lambda seed, indices: [])


def commit_batches(cluster, fault=0, **options):
    """Complete a configuration on the worker `a:1`, with `fault` in a batch that no audit takes."""
    machine = cluster.machines["a:1"]
    machine.fault, machine.is_affected = fault, lambda index: index == WRONG_INDEX
    key = cluster.submit_sweep(**{"shots": 2000} | options)
    cluster.run_until_idle()
    assert cluster.get_counts(key)[::2] == ("completed", fault) and not cluster.exclusions
    return key


def exclude_worker(cluster):
    machine = cluster.machines["a:1"]
    machine.fault, machine.is_affected = 1, lambda index: True
    cluster.submit_sweep(shots=100)
    cluster.run_until_idle(stop=lambda: cluster.state.suspect_workers.rows)


def get_dispute(cluster, key):
    return cluster.state.get_status(key).dispute


def count_remaining_results(cluster):
    cluster.ledger.reload()
    rows = cluster.ledger.database.read_rows("unaudited_results")
    return sum(key.startswith("a:1/") for key, _ in rows)


@pytest.mark.parametrize("election_interval", [None, 1, 3])
@pytest.mark.parametrize("host_count", [1, 3])
def test_only_the_wrong_results_are_disputed(ledger, host_count, election_interval):
    """One host excludes no worker, but it has contradicted this one."""
    cluster = AuditedCluster(ledger, ["a:1"], host_count)
    faults = [0, 1] + [0] * 20
    keys = [commit_batches(cluster, fault) for fault in faults]
    counts = list(map(cluster.get_counts, keys))
    exclude_worker(cluster)
    for step in range(20 if election_interval else 0):
        if step % election_interval == 0:
            cluster.elect_leader()
        if names := list(filter(cluster.list_leases, cluster.hosts)):
            cluster.finish_lease(names[0])
    cluster.run_until_idle()
    expected = [DisputeCause.FAULTY_WORKER if fault else None for fault in faults]
    assert [get_dispute(cluster, key) for key in keys] == expected
    assert list(map(cluster.get_counts, keys)) == counts
    assert not count_remaining_results(cluster)


def test_a_wrong_batch_disputes_the_configurations_that_reused_it(ledger):
    cluster = AuditedCluster(ledger, ["a:1"])
    cluster.get_reuse_key = lambda key: "shared"
    earlier = commit_batches(cluster, shots=100 * WRONG_INDEX - 200)
    source, copy = commit_batches(cluster, 1), commit_batches(cluster, 1)
    shorter = commit_batches(cluster, shots=100 * WRONG_INDEX)
    assert cluster.state.get_status(copy).reused_shots == 2000
    cluster.get_reuse_key = str
    exclude_worker(cluster)
    cluster.run_until_idle()
    disputes = [bool(get_dispute(cluster, key)) for key in (earlier, source, copy, shorter)]
    assert disputes == [False, True, True, False]


@pytest.mark.parametrize("seed", range(6))
def test_deletions_during_the_repetitions_change_no_dispute(ledger, seed):
    generator, cluster = random.Random(seed), AuditedCluster(ledger, ["a:1"], host_count=3)
    faults = {}
    for group_index in range(4):
        cluster.get_reuse_key = lambda key, name=f"group {group_index}": name
        for _ in range(4):
            fault = group_index % 2
            faults[commit_batches(cluster, fault, shots=generator.choice([2000, 3000]))] = fault
    cluster.get_reuse_key = str
    exclude_worker(cluster)
    for deletion_count in (1, 3, 1, 2, 1, 2):
        for key in generator.sample(list(faults), deletion_count):
            del faults[key]
            assert ledger.apply(DeleteSweep(key.sweep_id)).status == "applied"
        assert ledger.apply(PurgeSweeps()).status == "applied"
        if generator.random() < 0.2:
            cluster.elect_leader()
        cluster.schedule()
        if names := list(filter(cluster.list_leases, cluster.hosts)):
            cluster.finish_lease(generator.choice(names))
    cluster.run_until_idle()
    assert {key: bool(get_dispute(cluster, key)) for key in faults} == faults
    assert not count_remaining_results(cluster)


def test_a_faulty_auditor_disputes_no_right_result(ledger):
    cluster = AuditedCluster(ledger, ["a:1"], host_count=3)
    key = commit_batches(cluster)
    exclude_worker(cluster)
    cluster.machines[next(filter(cluster.list_leases, cluster.hosts))].fault = 2
    cluster.run_until_idle()
    assert not get_dispute(cluster, key) and not count_remaining_results(cluster)


def test_audited_results_are_not_stored(ledger):
    cluster = AuditedCluster(ledger, [])
    cluster.connect_machine("a:1", audits_all=True)
    commit_batches(cluster)
    assert not count_remaining_results(cluster)


@pytest.mark.parametrize("other_worker", [None, "a:2", "b:1"])
def test_results_that_no_other_machine_can_repeat_are_disputed(ledger, other_worker):
    cluster = AuditedCluster(ledger, ["a:1"], decoder=DECODER)
    key = commit_batches(cluster)
    exclude_worker(cluster)
    cluster.remove_decoder_from_hosts()
    cluster.advance_time(300)
    assert not get_dispute(cluster, key)
    if other_worker:
        cluster.connect_machine(other_worker)
    for _ in range(20):
        run_without_hosts(cluster)
        cluster.advance_time(300)
    expected = None if other_worker == "b:1" else DisputeCause.UNREPEATABLE
    assert get_dispute(cluster, key) == expected and not count_remaining_results(cluster)


def test_results_of_another_engine_are_disputed(ledger, monkeypatch):
    cluster = AuditedCluster(ledger, ["a:1"])
    key = commit_batches(cluster)
    monkeypatch.setattr(repetitions, "ENGINE_VERSION", repetitions.ENGINE_VERSION + 1)
    exclude_worker(cluster)
    assert get_dispute(cluster, key) == DisputeCause.UNREPEATABLE


@pytest.mark.parametrize("fault", [0, -1])
def test_a_wrong_run_disputes_its_estimate(ledger, fault):
    """The wrong run is too small, since an audit would repeat the largest one."""
    cluster = AuditedCluster(ledger, ["a:1"])
    key = commit_batches(cluster, shots=100, estimate_precision=1.3)
    machine = cluster.machines["a:1"]
    machine.fault, machine.is_affected = fault, lambda index: index == 2
    while key in cluster.state.active_estimates:
        ledger.apply(build_publication(cluster.state, key))
        cluster.schedule()
        cluster.run_until_idle()
    assert not cluster.exclusions
    figures = cluster.state.get_estimate(key).document_json
    exclude_worker(cluster)
    cluster.run_until_idle()
    estimate = cluster.state.get_estimate(key)
    assert (bool(estimate.dispute), estimate.document_json) == (bool(fault), figures)
    assert not get_dispute(cluster, key)


def test_results_are_unconfirmed_from_the_exclusion_until_their_repetition(ledger):
    cluster, index = AuditedCluster(ledger, ["a:1"]), UnconfirmedResults()

    def list_flags():
        index.update_index(state := cluster.state)
        return [index.has_results(state, read_row(state, key)) for key in keys]

    keys = [commit_batches(cluster, shots=100)]  # An audit has repeated its only batch.
    cluster.get_reuse_key = lambda key: "shared"
    keys += [commit_batches(cluster), commit_batches(cluster)]
    cluster.get_reuse_key = str
    assert list_flags() == [False] * 3
    exclude_worker(cluster)
    assert list_flags() == [False, True, True]
    cluster.run_until_idle()
    assert list_flags() == [False] * 3 and not any(get_dispute(cluster, key) for key in keys)


def test_unrepeatable_results_delay_no_other_repetition(ledger):
    cluster = AuditedCluster(ledger, ["a:1"])
    unrepeatable_keys = [commit_batches(cluster) for _ in range(20)]
    key = commit_batches(cluster, 1)
    exclude_worker(cluster)
    for _ in range(12):
        while names := list(filter(cluster.list_leases, cluster.hosts)):
            if cluster.list_leases(names[0])[0].keys[0] in unrepeatable_keys:
                cluster.fail_lease(names[0], "unsupported")
            else:
                cluster.finish_lease(names[0])
        cluster.advance_time(5)
    assert get_dispute(cluster, key) == DisputeCause.FAULTY_WORKER


def test_the_index_of_unconfirmed_results_reads_each_record_once_and_in_slices(ledger, monkeypatch):
    key, index = run_configuration(ledger, "many", shots=30_000), UnconfirmedResults()
    ledger.apply(SuspectWorker("worker"))
    numbers, get_results = [], unaudited.get_results

    async def count_turns():
        task, turn_count = asyncio.create_task(index.load_index(ledger.state)), 0
        while not task.done():
            turn_count += 1
            await asyncio.sleep(0)
        return turn_count

    def record_read(state, worker_id, number):
        numbers.append(number)
        time.sleep(0.001)
        return get_results(state, worker_id, number)

    monkeypatch.setattr(unaudited, "get_results", record_read)
    assert asyncio.run(count_turns()) > 5 and numbers == list(range(300))
    monkeypatch.undo()
    for number in range(300):
        assert index.has_results(ledger.state, read_row(ledger.state, key))
        ledger.apply(EndRepetition("worker", number, ()))
        with monkeypatch.context() as patch:
            patch.setattr(unaudited, "get_results", record_read)
            index.update_index(ledger.state)
    assert len(numbers) == 300 and not index.has_results(ledger.state, read_row(ledger.state, key))
