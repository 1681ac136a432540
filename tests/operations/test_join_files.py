"""A join file admits one host, and only the operator has the authority's key."""

import asyncio
import json
import shutil

import pytest

from qpunet import Client, QpunetError
from qpunet.control.replication.protocol import messages
from qpunet.operations import launcher
from qpunet.operations.hosts import create_local_hosts
from qpunet.operations.join_files import issue_join_file, read_join_file, resolve_host
from qpunet.support.errors import InvalidInputError, UnavailableError
from qpunet.support.network.identity import AuthorityFile, read_document, write_document
from qpunet.support.network.rpc import RpcEndpoint
from tests.support.cluster import create_sweep
from tests.support.commands import run_qpunet
from tests.support.ledger_cluster import run_async
from tests.support.machines import (
    ADDRESS,
    PORTS,
    Machines,
    list_members,
    run_cluster_command,
    start_single_host,
    stop_clusters,  # noqa: F401
)


def find_files_with_the_authority_key(machines):
    authority = json.loads((machines.keys_directory / "authority.json").read_text())["authority"]
    key_line = authority["key"].splitlines()[2].encode()
    paths = (path for path in machines.root.rglob("*") if path.suffix in (".json", ".pem"))
    return [path for path in paths if key_line in path.read_bytes()]


def write_undeclared_file(machines, index, name):
    """Issue a certificate that the ledger lacks, as `join` of version 0.4 or earlier did."""
    authority = read_document(machines.keys_directory / "authority.json", AuthorityFile).authority
    member = resolve_host(ADDRESS, PORTS[index], name).member
    seeds = read_join_file(machines.get_join_file(1)).seeds
    write_document(machines.get_join_file(index), issue_join_file(authority, member, seeds))


def test_removal_revokes_an_unused_file(tmp_path):
    machines = Machines(tmp_path).start_cluster(3)
    for index in (3, 2):  # A new host, and a member with a second file.
        machines.write_join_file(index)
        run_cluster_command("leave", machines[index if index < 3 else 0], "--host", f"h{index}")
        assert "host of this join file was removed" in machines.join_host(index, expected_code=1)
    assert list_members(machines.client_file) == ["h0", "h1"]


def test_host_cannot_add_itself(tmp_path):
    machines = Machines(tmp_path).start_cluster(2)
    write_undeclared_file(machines, 2, "h2")
    assert "`qpunet cluster join-file` must write" in machines.join_host(2, expected_code=1)
    assert not launcher.is_local_cluster_running(machines[2])
    assert list_members(machines.client_file) == ["h0", "h1"]


def test_only_an_administrator_declares_a_host_and_it_has_no_vote(tmp_path):
    machines = Machines(tmp_path).start_cluster(2)
    run_qpunet("user", "add", "ada", "--output", tmp_path / "ada", config=machines.client_file)
    host = {"name": "h2", "address": ADDRESS, "port": PORTS[2], "certificate_serial": "01"}
    with Client(tmp_path / "ada") as client, pytest.raises(QpunetError, match="administrator"):
        client.request("POST", "/v1/hosts", json=host)
    for index in (2, 3, 4):
        machines.write_join_file(index)
    machines.stop_hosts(0, 1)
    assert [process.wait() for process in machines.start_in_background(0, 1)] == [0, 0]
    with Client(machines.client_file) as client:
        client.submit(create_sweep())
        for key, value in (("name", "logs"), ("address", "name.invalid"), ("port", 0)):
            with pytest.raises(InvalidInputError, match=key):
                client.request("POST", "/v1/hosts", json=host | {key: value})


def test_host_at_the_address_of_a_removed_one_joins(tmp_path):
    machines = Machines(tmp_path).start_cluster(3)
    run_cluster_command("leave", machines[2])
    machines.write_join_file(2, "--name", "successor")
    machines.join_host(2)
    assert list_members(machines.client_file) == ["h0", "h1", "successor"]


def test_removed_host_keeps_no_signing_key_and_needs_a_new_file(tmp_path):
    machines = Machines(tmp_path).start_cluster(2)
    machines.write_join_file(2)
    machines.join_host(2)
    assert list_members(machines.client_file) == ["h0", "h1", "h2"]
    assert find_files_with_the_authority_key(machines) == [tmp_path / "keys" / "authority.json"]
    run_cluster_command("leave", machines[2])

    assert "host of this join file was removed" in machines.join_host(2, expected_code=1)
    assert not launcher.is_local_cluster_running(machines[2])
    message = run_cluster_command("up", machines[2], "--cores=0", "--foreground", expected_code=2)
    assert "host of this join file was removed" in message
    assert list_members(machines.client_file) == ["h0", "h1"]
    machines.write_join_file(2)
    assert "another cluster or join file" in machines.join_host(2, expected_code=2)
    run_cluster_command("leave", machines[2])
    assert [*machines[2].glob("join.json"), *machines[2].glob("identity/*")] == []

    machines.join_host(2)
    assert list_members(machines.client_file) == ["h0", "h1", "h2"]
    machines.stop_hosts(2)
    run_cluster_command("leave", machines[2], expected_code=1)
    assert (machines[2] / "h2" / "ledger").exists()


def test_removal_of_a_declared_host_that_never_joined_revokes_its_file(tmp_path):
    machines = Machines(tmp_path)
    machines.declare_hosts(3)
    machines.join_host(1)
    run_cluster_command("recover", machines[0])
    run_cluster_command("leave", machines[0], "--host", "h2")
    assert "host of this join file was removed" in machines.join_host(2, expected_code=1)
    assert list_members(machines.client_file) == ["h0", "h1"]


def test_file_admits_no_second_host_but_replaces_a_lost_directory(tmp_path):
    machines = Machines(tmp_path).start_cluster(3)
    arguments = "join", tmp_path / "copy", machines.get_join_file(2), "--cores=0"
    assert "cannot listen on" in run_cluster_command(*arguments, expected_code=1)
    for needs_new_file in (False, True):
        machines.stop_hosts(2)
        shutil.rmtree(machines[2])
        if needs_new_file:
            machines.write_join_file(2)
        machines.join_host(2)
    assert list_members(machines.client_file) == ["h0", "h1", "h2"]


def test_host_with_a_members_name_is_refused(tmp_path):
    machines = Machines(tmp_path).start_cluster(3)
    machines.stop_hosts(1)
    assert "is already a member" in machines.write_join_file(3, "--name", "h1", expected_code=1)
    assert "uses the next three" in machines.write_join_file(3, "--port", 7432, expected_code=2)
    assert not machines.get_join_file(3).exists()
    write_undeclared_file(machines, 3, "h1")
    assert "is already a member" in machines.join_host(3, expected_code=1)
    assert not launcher.is_local_cluster_running(machines[3])
    run_cluster_command("leave", machines[3])
    machines.write_join_file(3)
    machines.join_host(3)
    assert list_members(machines.client_file) == ["h0", "h1", "h2", "h3"]


def test_files_of_another_cluster_are_refused(tmp_path):
    former = Machines(tmp_path / "former").start_cluster(2)
    former.stop_hosts(0, 1)
    machines = Machines(tmp_path / "new").start_cluster(2)
    options = "--authority", former.keys_directory / "authority.json"
    assert "not that of" in machines.write_join_file(2, *options, expected_code=2)
    message = run_cluster_command("join", former[1], machines.get_join_file(1), expected_code=2)
    assert "belongs to another cluster" in message


def test_single_host_keeps_no_key_that_could_admit_another(tmp_path):
    start_single_host(tmp_path)
    host_key = next(tmp_path.glob("identity/*/key.pem")).read_text()
    assert json.loads((tmp_path / "join.json").read_text())["key_pair"]["key"] == host_key
    key_counts = [path.read_text().count("BEGIN PRIVATE KEY") for path in tmp_path.glob("*.json")]
    assert sum(key_counts) == 1


def test_directories_of_version_0_4_open_and_their_join_file_is_the_authority(tmp_path):
    machines = Machines(tmp_path).start_cluster(2)
    with Client(machines.client_file) as client:
        sweep_id = client.submit(create_sweep())
    machines.stop_hosts(0, 1)
    authority_file = machines.keys_directory / "authority.json"
    released = {
        "authority": json.loads(authority_file.read_text())["authority"],
        "seeds": json.loads(machines.get_join_file(1).read_text())["seeds"],
        "predecessors": [],
        "join_secret": "secret",
        "revocation_count": 1,
        "revoked_tokens": [],
        "version": 2,
    }
    for path in (machines[0] / "join.json", machines[1] / "join.json", authority_file):
        path.write_text(json.dumps(released))
    shutil.rmtree(machines[1] / "identity")
    assert [process.wait() for process in machines.start_in_background(0, 1)] == [0, 0]
    assert "keep one copy off the hosts" in run_cluster_command("up", machines[0])
    for index in range(2):
        (machines[index] / "authority.json").unlink()
    assert find_files_with_the_authority_key(machines) == [authority_file]
    message = run_cluster_command("join", machines[2], authority_file, expected_code=2)
    assert "cluster join-file --authority" in message
    machines.write_join_file(2)
    machines.join_host(2)
    with Client(machines.client_file) as client:
        assert [sweep["sweep_id"] for sweep in client.list_sweeps()] == [sweep_id]


@run_async
async def test_caller_refuses_a_revoked_callee(tmp_path):
    async def count_call(_):
        calls.append(None)

    hosts, calls = create_local_hosts(tmp_path, 2), []
    caller, callee = map(RpcEndpoint, hosts)
    callee.register(messages.REQUIRE_SPACE, count_call)
    await callee.listen()
    await caller.call(hosts[1].member, messages.REQUIRE_SPACE, messages.SpaceRequest(), 60)
    caller.is_revoked = hosts[1].credentials.read_serial().__eq__
    with pytest.raises(UnavailableError, match="revoked certificate"):
        await caller.call(hosts[1].member, messages.REQUIRE_SPACE, messages.SpaceRequest(), 60)
    await asyncio.gather(caller.close(), callee.close())
    assert len(calls) == 1
