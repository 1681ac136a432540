"""The state machine's rules, checked by feeding events to it."""

import ast
import random
from pathlib import Path

import pytest

from qpunet.deployment.hosts import create_local_hosts
from qpunet.errors import UnavailableError
from qpunet.ledger.records import Record
from qpunet.ledger.replica import Replica
from qpunet.replication import protocol
from qpunet.replication.protocol import events, instructions, messages
from qpunet.replication.protocol.host_state import HostSettings
from qpunet.replication.protocol.machine import StateMachine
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
    return messages.SyncRequest(
        record.term, leader, replica.head, [record], durable_index, 0, None, None
    )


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
    [store] = send_request(machine, messages.PROMISE, messages.PromiseRequest(2, coordinator, "a"))
    run_async(replica.promise_epoch)(store.epoch)
    assert get_response(finish_operation(machine, store)).promised_epoch == 2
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


def download_snapshot(machine, replica):
    """Return the download of a snapshot with a pending record, and the fetch of its blob."""
    request = create_sync_request(replica, [create_sweep("a", circuit=b"X 0")])
    head = request.records[0].id
    heartbeat = messages.SyncRequest(request.term, request.leader, head, [], 1, 1, None, None)
    [call] = find_instructions(send_request(machine, messages.SYNC, heartbeat), instructions.Call)
    page = messages.LogPage(None, head, 1)
    [download] = finish_operation(machine, call, page)
    [call] = finish_operation(machine, download, request.records)
    [fetch] = finish_operation(machine, call, page)
    assert fetch.digests == request.records[0].blob_digests
    return download, fetch


def test_snapshot_is_not_installed_without_the_blobs_of_its_pending_records(machine, replica):
    download, fetch = download_snapshot(machine, replica)
    output = finish_operation(machine, fetch, UnavailableError("no host has the blob"))
    assert output == [instructions.DeleteSnapshot(download.name)]


def test_host_claims_no_blobs_while_it_installs_a_snapshot(machine, replica):
    _, fetch = download_snapshot(machine, replica)
    [install] = finish_operation(machine, fetch)
    assert not get_response(send_request(machine, messages.REPORT)).has_blobs
    finish_operation(machine, install)
    assert get_response(send_request(machine, messages.REPORT)).has_blobs
