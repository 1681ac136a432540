"""Commands that are killed before each of their changes to a data directory, and then repeated."""

import itertools
import os
import shutil
from contextlib import closing
from dataclasses import replace

import pytest

from qpunet import Sweep
from qpunet.control.ledger.database import Database
from qpunet.control.ledger.model import hash_token
from qpunet.operations import launcher
from qpunet.operations.bootstrap import get_bootstrap_directory, read_final_state
from qpunet.operations.client_file import read_client_file
from qpunet.operations.join_files import read_join_file, resolve_host
from qpunet.operations.machine import DataDirectory
from qpunet.support.errors import InvalidInputError
from qpunet.support.network.identity import AuthorityFile, list_identities, read_document
from tests.support.cluster import SMALL_SIZE, RunningCluster, run_command
from tests.support.killed_command import run_killed_command

ADDRESS = f"127.79.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
IDLE_SIZE = replace(SMALL_SIZE, hosts=1, cores=0)
NEVER = -1


@pytest.fixture(scope="module")
def backup(tmp_path_factory):
    directory = tmp_path_factory.mktemp("backup")
    (directory / "bell.stim").write_text("H 0\nCX 0 1\nM 0 1\n")
    sweep = Sweep({"circuit": str(directory / "bell.stim"), "network": {"qpu_count": 2}})
    with RunningCluster(directory / "former", IDLE_SIZE) as cluster:
        cluster.client.submit(sweep)
        options = ("--data-dir", directory / "former", "--output", directory / "backup")
        assert run_command("cluster", "backup", *options).returncode == 0
    return directory / "backup"


def read_ledger(directory):
    """Return the state, and the IDs of its sweeps, after checking that its blobs exist."""
    with closing(Database(directory / "replica.sqlite")) as database:
        state = read_final_state(database)
        sweep_ids = [key for key, _ in database.read_rows("sweeps")]
    assert state.blob_references.rows.keys() <= {path.stem for path in directory.glob("blobs/*")}
    return state, {*sweep_ids, *state.sweeps.changes}


def assert_restored(directory, expected_sweep_ids, host_count):
    hosts, token = list_identities(directory), read_client_file(directory / "client.toml").token
    assert [host.name for host in hosts] == list(DataDirectory(directory).read_settings().ports)
    assert len(hosts) == host_count
    assert not list(directory.glob("founding-ledger*"))
    for host in hosts:
        state, sweep_ids = read_ledger(host.ledger_directory)
        assert sweep_ids == expected_sweep_ids != set()
        assert list(state.members.values()) == [host.member for host in hosts]
        assert hash_token(token) in {u.token_hash for u in state.list_users() if not u.is_disabled}


@pytest.mark.parametrize(
    ("arguments", "host_count"),
    [(("init", "--address", ADDRESS, "--single-host"), 1), (("up", "--hosts", 2), 2)],
)
def test_killed_first_start_keeps_the_restored_ledger(tmp_path, backup, arguments, host_count):
    assert run_command("cluster", "restore", backup, "--data-dir", tmp_path / "new").returncode == 0
    _, sweep_ids = read_ledger(backup)
    for change_index in itertools.count():
        directory = shutil.copytree(tmp_path / "new", tmp_path / str(change_index))
        command = ("cluster", *arguments, "--data-dir", directory, "--cores", 0)
        is_killed = run_killed_command(change_index, directory, *command)
        run_killed_command(NEVER, directory, *command)
        assert_restored(directory, sweep_ids, host_count)
        if not is_killed:
            break
    assert change_index > 10


def test_killed_restore_starts_no_empty_cluster_and_can_be_repeated(tmp_path, backup):
    _, sweep_ids = read_ledger(backup)
    completed_indices = []
    for change_index in itertools.count(2):  # Before that, no command can tell that it has begun.
        directory = tmp_path / str(change_index)
        command = ("cluster", "restore", backup, "--data-dir", directory)
        if not run_killed_command(change_index, directory, *command):
            break
        if get_bootstrap_directory(directory).exists():
            completed_indices.append(change_index)
        else:
            with pytest.raises(InvalidInputError, match="was interrupted"):
                launcher.start_local_cluster(directory, IDLE_SIZE)
            run_killed_command(NEVER, directory, *command)
        run_killed_command(NEVER, directory, "cluster", "up", "--data-dir", directory, "--hosts=1")
        assert_restored(directory, sweep_ids, 1)
    assert change_index > 4
    assert completed_indices == [change_index - 1]  # The last change deletes the command's lock.


def test_killed_join_never_turns_into_a_cluster_of_one_machine(tmp_path):
    first, peer = resolve_host(ADDRESS, 7420), resolve_host(ADDRESS, 7430, "peer")
    launcher.create_first_member(tmp_path / "first", first, [peer], tmp_path / "keys")
    join_file = tmp_path / "keys" / "join-peer.json"
    for change_index in itertools.count():
        directory = tmp_path / str(change_index)
        command = ("cluster", "join", join_file, "--data-dir", directory, "--cores", 0)
        is_killed = run_killed_command(change_index, directory, *command)
        if (directory / "join.json").exists() and not list_identities(directory):
            with pytest.raises(InvalidInputError, match="repeat `qpunet cluster init` or"):
                launcher.start_local_cluster(directory, IDLE_SIZE)
        launcher.create_joining_member(directory, join_file)
        assert [host.port for host in list_identities(directory)] == [7431]
        if not is_killed:
            break
    assert change_index > 5


def test_killed_init_hands_over_the_keys_of_the_cluster_that_it_creates(tmp_path):
    for change_index in itertools.count():
        root = tmp_path / str(change_index)
        options = (
            "--address",
            ADDRESS,
            "--peer",
            f"peer={ADDRESS}:7430",
            "--keys-dir",
            root / "keys",
        )
        command = ("cluster", "init", "--data-dir", root / "data", "--cores", 0, *options)
        is_killed = run_killed_command(change_index, root, *command)
        run_killed_command(NEVER, root, *command)
        [host] = list_identities(root / "data")
        authority = read_document(root / "keys/authority.json", AuthorityFile).authority
        join_file = read_join_file(root / "keys/join-peer.json")
        assert host.credentials.ca_path.read_text() == authority.certificate
        assert join_file.ca_certificate == authority.certificate
        assert list(read_ledger(host.ledger_directory)[0].members.values()) == join_file.seeds
        key_line = authority.key.splitlines()[2].encode()
        paths = [path for path in root.glob("data/**/*") if path.is_file()]
        assert [path for path in paths if key_line in path.read_bytes()] == []
        if not is_killed:
            break
    assert change_index > 10


@pytest.mark.parametrize("change_index", [0, 1, 2, 3, 6, 11, 16])
def test_killed_leave_is_finished_by_the_next_one(tmp_path, change_index):
    with RunningCluster(tmp_path, replace(IDLE_SIZE, hosts=3)) as cluster:
        name, _ = cluster.add_user()
        assert run_killed_command(
            change_index, tmp_path, "cluster", "leave", "--data-dir", tmp_path
        )
        process = run_command("cluster", "leave", "--data-dir", tmp_path)
        assert (process.returncode, process.stderr) == (0, "host-2 has left the cluster\n")
        assert not list(tmp_path.glob("host-2")) + list(tmp_path.glob("identity/host-2*"))
    with RunningCluster(tmp_path, IDLE_SIZE) as cluster:
        hosts = cluster.client.get_cluster_status()["hosts"]
        assert [host["host"] for host in hosts] == ["host-0", "host-1"]
        assert name in cluster.client.request("GET", "/v1/users").text


@pytest.mark.parametrize(
    "arguments", [("init", "--address", ADDRESS, "--single-host"), ("up", "--hosts", 1)]
)
def test_killed_start_of_a_new_cluster_keeps_a_valid_token(tmp_path, arguments):
    for change_index in itertools.count():
        directory = tmp_path / str(change_index)
        command = ("cluster", *arguments, "--data-dir", directory, "--cores", 0)
        is_killed = run_killed_command(change_index, directory, *command)
        run_killed_command(NEVER, directory, *command)
        [host] = list_identities(directory)
        state, _ = read_ledger(host.ledger_directory)
        token = read_client_file(directory / "client.toml").token
        assert [user.token_hash for user in state.list_users()] == [hash_token(token)]
        assert list(state.members.values()) == [host.member]
        if not is_killed:
            break
    assert change_index > 10
