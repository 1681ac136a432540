"""The state machine's rules, checked by feeding events to it."""

import ast
import random
from pathlib import Path

import pytest
from msgspec.structs import replace

from faults.simulation.bugs import plant_bug
from qpunet.control.ledger.model import Position
from qpunet.control.ledger.records import Record
from qpunet.control.ledger.replica import Replica
from qpunet.control.replication import protocol
from qpunet.control.replication.protocol import events, instructions, messages
from qpunet.control.replication.protocol.errors import BlobLostError
from qpunet.control.replication.protocol.host_state import HostSettings
from qpunet.control.replication.protocol.machine import StateMachine
from qpunet.control.replication.protocol.poll import Poll
from qpunet.operations.hosts import create_local_hosts
from qpunet.support.errors import UnavailableError
from tests.support.ledger_cluster import run_async
from tests.support.ledger_entries import create_sweep

IO_MODULES = {"asyncio", "datetime", "os", "pathlib", "secrets", "socket", "threading", "time"}


@pytest.fixture
def replica(tmp_path):
    replica = Replica(create_local_hosts(tmp_path, 3)[0].ledger_directory)
    run_async(replica.open)()
    yield replica
    run_async(replica.close)()


@pytest.fixture
def machine(replica):
    settings = HostSettings(replica.members["host-0"], 0, 0, 120)
    return StateMachine(settings, replica, set(), random.Random(0), now=0)


def find_instructions(output, instruction_type):
    return [instruction for instruction in output if isinstance(instruction, instruction_type)]


def send_request(machine, method, request=None):
    return machine.handle_events([events.RequestReceived(0, method, request)], now=0)


def finish_operation(machine, operation, result=None):
    return machine.handle_events([events.OperationFinished(operation, result)], now=0)


def get_response(output):
    [respond] = find_instructions(output, instructions.Respond)
    return respond.response


def create_sync_request(replica, entries=(), durable_index=0):
    record = Record.create_first_of_term(replica.head, 1, "leader", entries)
    leader = replica.members["host-1"]
    return messages.SyncRequest(record.term, leader, replica.head, [record], durable_index, 0, None)


def test_protocol_imports_no_clock_socket_or_file():
    names = set()
    for path in Path(protocol.__file__).parent.glob("*.py"):
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import):
                names.update(alias.name for alias in node.names)
            elif isinstance(node, ast.ImportFrom):
                names.add(node.module)
    assert "heapq" in names
    assert not IO_MODULES & {name.partition(".")[0] for name in names}


def test_slow_disk_answers_after_one_heartbeat_without_the_record(machine, replica):
    request = create_sync_request(replica)
    output = send_request(machine, messages.SYNC, request)
    assert find_instructions(output, instructions.StoreRecords)
    assert not find_instructions(output, instructions.Respond)
    [timer] = find_instructions(output, instructions.SetTimer)
    assert timer.deadline == messages.HEARTBEAT_INTERVAL_S
    report = get_response(machine.handle_events([events.TimerExpired()], timer.deadline))
    assert (report.head, report.term) == (request.previous, request.term)


def test_promise_is_synced_before_its_answer_and_granted_once(machine, replica):
    coordinator = replica.members["host-2"]
    output = send_request(machine, messages.PROMISE, messages.PromiseRequest(2, coordinator, "a"))
    [store] = find_instructions(output, instructions.StorePromise)
    assert not find_instructions(output, instructions.Respond)
    run_async(replica.promise_epoch)(store.epoch)
    assert get_response(finish_operation(machine, store)).report.promised_epoch == 2
    output = send_request(machine, messages.PROMISE, messages.PromiseRequest(2, coordinator, "b"))
    assert isinstance(get_response(output), UnavailableError)
    [respond] = send_request(machine, messages.SYNC, create_sync_request(replica))
    assert respond.response.leader_name == coordinator.name


def test_blob_scan_during_a_write_keeps_its_absent_blobs_missing(machine, replica):
    request = create_sync_request(replica, [create_sweep("a", circuit=b"X 0")], durable_index=2)
    output = send_request(machine, messages.SYNC, request)
    [retain] = find_instructions(output, instructions.RetainBlobs)
    [store] = finish_operation(machine, retain)
    machine.handle_events([events.BlobsScanned()], now=0)
    run_async(replica.store_records)(store.records, store.epoch)
    report = get_response(finish_operation(machine, store))
    assert (report.head, report.has_blobs) == (request.records[0].id, False)


def test_blob_of_a_lost_leader_does_not_delay_the_next_term(machine, replica):
    lost = create_sync_request(replica, [create_sweep("a", circuit=b"X 0")])
    assert find_instructions(send_request(machine, messages.SYNC, lost), instructions.FetchBlobs)
    record = Record.create_first_of_term(replica.head, 2, "successor")
    request = replace(lost, term=record.term, leader=replica.members["host-2"], records=[record])
    output = send_request(machine, messages.SYNC, request)
    [store] = find_instructions(output, instructions.StoreRecords)
    assert store.records == [record]


def test_follower_that_applies_nothing_for_long_is_stuck(machine, replica):
    request = create_sync_request(replica, durable_index=2)
    output = send_request(machine, messages.SYNC, request)
    assert (machine.host.is_stuck(now=1), machine.host.is_stuck(now=60)) == (False, True)
    [store] = find_instructions(output, instructions.StoreRecords)
    run_async(replica.store_records)(store.records, store.epoch)
    finish_operation(machine, store)
    assert not machine.host.is_stuck(now=60)


def start_download(machine, replica):
    """Return a request with a pending record, the leader's page, and the snapshot's download."""
    request = create_sync_request(replica, [create_sweep("a", circuit=b"X 0")])
    head = request.records[0].id
    heartbeat = messages.SyncRequest(request.term, request.leader, head, [], 1, 1, None)
    [call] = find_instructions(send_request(machine, messages.SYNC, heartbeat), instructions.Call)
    page = messages.LogPage(None, head, 1)
    output = finish_operation(machine, call, page)
    return request, page, *find_instructions(output, instructions.DownloadSnapshot)


def download_snapshot(machine, replica):
    """Return the download of a snapshot with a pending record, and the fetch of its blob."""
    request, page, download = start_download(machine, replica)
    [call] = finish_operation(machine, download, request.records)
    [fetch] = finish_operation(machine, call, page)
    assert fetch.digests == request.records[0].blob_digests
    return download, fetch


def test_snapshot_is_not_installed_without_the_blobs_of_its_pending_records(machine, replica):
    download, fetch = download_snapshot(machine, replica)
    output = finish_operation(machine, fetch, UnavailableError("no host has the blob"))
    assert output == [instructions.DeleteSnapshot(download.name)]


def test_pending_record_of_another_history_is_replaced_by_a_snapshot(machine, replica):
    own, other = (Record.create_first_of_term(replica.head, 1, author) for author in "ab")
    run_async(replica.store_records)([own], 1)
    head = Record.create_first_of_term(other.id, 2, "b")
    heartbeat = messages.SyncRequest(head.term, replica.members["host-1"], head.id, [], 3, 1, None)
    [call] = find_instructions(send_request(machine, messages.SYNC, heartbeat), instructions.Call)
    output = finish_operation(machine, call, messages.LogPage(None, head.id, 3))
    [call] = find_instructions(output, instructions.Call)
    output = finish_operation(machine, call, messages.LogPage([other, head], head.id, 3))
    assert find_instructions(output, instructions.DownloadSnapshot)


def test_host_claims_no_blobs_while_it_installs_a_snapshot(machine, replica):
    _, fetch = download_snapshot(machine, replica)
    [install] = finish_operation(machine, fetch)
    assert not get_response(send_request(machine, messages.REPORT)).has_blobs
    finish_operation(machine, install)
    assert get_response(send_request(machine, messages.REPORT)).has_blobs


def test_blob_that_was_lost_is_fetched_after_a_snapshot(machine, replica):
    request = create_sync_request(replica, [create_sweep("a", circuit=b"X 0")])
    _, fetch = download_snapshot(machine, replica)
    [install] = finish_operation(machine, fetch)
    run_async(replica.store_records)(request.records, 1)
    [repair] = machine.handle_events([events.BlobsScanned()], now=0)
    finish_operation(machine, repair, BlobLostError("no host has the blob"))
    assert not machine.host.is_missing_blobs
    [repair] = find_instructions(finish_operation(machine, install), instructions.FetchBlobs)
    assert (repair.digests, machine.host.is_missing_blobs) == (fetch.digests, True)


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_download_from_a_paused_or_replaced_leader_is_abandoned(machine, replica, has_new_leader):
    request, page, download = start_download(machine, replica)
    leader = replica.members["host-2"]
    heartbeat = replace(request, term=Position(1, 9), leader=leader, previous=page.head, records=[])
    if has_new_leader:
        send_request(machine, messages.SYNC, heartbeat)
    output = machine.handle_events([events.TimerExpired()], now=1)
    if not has_new_leader:
        [probe] = find_instructions(output, instructions.Call)
        finish_operation(machine, probe, UnavailableError("timeout"))
    [call] = find_instructions(send_request(machine, messages.SYNC, heartbeat), instructions.Call)
    assert (call.peer, call.method) == (leader, messages.READ_LOG)
    assert finish_operation(machine, download, []) == [instructions.DeleteSnapshot(download.name)]


def create_poll(machine, replica, *host_fields):
    """Return a poll whose reports are this host's, each with some fields replaced."""
    report = machine.host.get_report()
    report = replace(report, has_initial_ledger=False)
    reports = {f"host-{i}": replace(report, **fields) for i, fields in enumerate(host_fields)}
    return Poll(reports, replica.members)


@pytest.mark.parametrize(
    ("host_fields", "cause", "advice"),
    [
        ([{"admission": "admitted"}], "no_leader", "2 are required; start or reconnect the others"),
        ([{}, {"is_intact": False}], "no_leader", "2 are required; start or reconnect the others"),
        ([{}, {"is_intact": False}, {"is_intact": False}], "no_leader", "`qpunet cluster restore`"),
        ([{}, {}], "recovery_required", "`qpunet cluster recover`"),
        (
            [{"has_initial_ledger": True}, {"is_intact": False}],
            "missing_hosts",
            "waits for host-1, host-2",
        ),
        (
            [{"has_initial_ledger": True}] * 2,
            "missing_hosts",
            "never ran, run `qpunet cluster recover`",
        ),
    ],
)
def test_advice_fits_what_is_known(machine, replica, host_fields, cause, advice):
    issue = create_poll(machine, replica, *host_fields).find_issue(False)
    assert (issue.cause, issue.reason.endswith(advice)) == (cause, True)


def run_elections(machine, replica, get_report, duration_s, get_timer_delay=lambda now: 0):
    """Yield the instructions of `duration_s`. Each host answers with `get_report(member)`."""
    now, new_events = 0, [events.Started()]
    while now < duration_s:
        output, new_events = machine.handle_events(new_events, now), []
        yield from output
        for instruction in output:
            result = []
            if isinstance(instruction, instructions.SetTimer):
                deadline = instruction.deadline
            elif isinstance(instruction, instructions.StoreRecords):
                run_async(replica.store_records)(instruction.records, instruction.epoch)
            elif isinstance(instruction, instructions.Call):
                result = {
                    messages.SUMMARIZE_LOG.name: messages.LogSummary(
                        replica.members, frozenset(), [True] * 3
                    ),
                    messages.READ_LOG.name: messages.LogPage([], replica.head, 1),
                }.get(instruction.method.name) or get_report(instruction.peer)
                if instruction.method == messages.PROMISE:
                    result = messages.PromiseResponse(result)
            is_endless = isinstance(instruction, instructions.MaintainEtcd)
            if isinstance(instruction, instructions.Operation) and not is_endless:
                new_events.append(events.OperationFinished(instruction, result))
        if not new_events:
            now, new_events = deadline + get_timer_delay(now), [events.TimerExpired()]


@pytest.mark.parametrize("has_answers", [False, True])
def test_leader_whose_timers_are_late_resigns_only_without_answers(machine, replica, has_answers):
    """From second 3 on, its event loop stalls for 1.5 s at a time."""

    def get_report(member):
        if machine.host.runner.now > 3 and not has_answers:
            return UnavailableError("timeout")
        report = replace(machine.host.get_report(), member=member, admission="admitted")
        return replace(report, incarnation=member.name, etcd=messages.EtcdReport(0, ""))

    machine.host.is_admitted = True
    output = list(run_elections(machine, replica, get_report, 20, lambda now: 1.5 * (now > 3)))
    assert len(find_instructions(output, instructions.MaintainEtcd)) == 1
    assert bool(find_instructions(output, instructions.DisconnectEtcd)) != has_answers


def check_old_disk_completes_no_quorum(machine, replica):
    """The third host knows of a membership change beyond every reachable log."""
    assert create_poll(machine, replica, {}, {}, {"membership_index": 9}).find_issue(False)


def check_leader_resigns_beside_pending_hosts(machine, replica):
    """After the election, both followers wait for an admission that an earlier leader began."""

    def get_report(member):
        admission = "pending" if machine.election.leader else "admitted"
        report = replace(machine.host.get_report(), member=member, admission=admission)
        return replace(report, incarnation=member.name + admission, etcd=messages.EtcdReport(0, ""))

    machine.host.is_admitted = True
    output = list(run_elections(machine, replica, get_report, 4 * messages.LEADER_TIMEOUT_S))
    assert find_instructions(output, instructions.MaintainEtcd)
    assert find_instructions(output, instructions.DisconnectEtcd)


def check_host_may_become_intact_during_its_poll(machine, replica):
    def get_report(member):
        run_async(replica.mark_intact)()
        return replace(machine.host.get_report(), member=member, admission="admitted")

    replica._database.update_metadata(is_intact=False)
    output = list(run_elections(machine, replica, get_report, 2 * messages.RETRY_DELAY_S))
    assert replica.is_intact
    assert not find_instructions(output, instructions.ReportDefect)


@pytest.mark.parametrize("has_bug", [False, True])
@pytest.mark.parametrize(
    ("bug_name", "check_rule"),
    [
        ("old-disk-completes-quorum", check_old_disk_completes_no_quorum),
        ("pending-from-earlier-term", check_leader_resigns_beside_pending_hosts),
        ("intact-during-poll", check_host_may_become_intact_during_its_poll),
    ],
)
def test_rule_that_a_rare_schedule_once_broke(machine, replica, bug_name, check_rule, has_bug):
    if has_bug:
        with plant_bug(bug_name), pytest.raises(AssertionError):
            check_rule(machine, replica)
    else:
        check_rule(machine, replica)
