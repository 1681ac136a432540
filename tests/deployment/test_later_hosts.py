"""A restore retires the hosts that neither its backup nor its join file lists."""

import asyncio
import json
import shutil
import socket
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from qpunet import Client, QpunetError
from qpunet.deployment import launcher
from qpunet.deployment.administration import back_up_cluster
from qpunet.deployment.backup import restore_backup
from qpunet.deployment.machine import DataDirectory
from qpunet.deployment.replaced_authorities import record_revocations
from qpunet.deployment.successor_monitor import _FETCH_TIMEOUT_S
from qpunet.ledger.database import Database
from qpunet.ledger.entries import RevokeUser
from qpunet.ledger.model import hash_token
from qpunet.ledger.records import Record
from qpunet.ledger.replica import DATABASE_NAME
from qpunet.network.identity import JoinFile, read_document
from tests.deployment.test_data_directory import (
    ADDRESS,
    IDLE_SIZE,
    run_cluster_command,
    stop_clusters,  # noqa: F401
)
from tests.deployment.test_revoked_access import read_join_file
from tests.support.cluster import create_sweep, run_command, wait_until


class Machines:
    """Data directories that share no records. `first` is backed up while it is the only host."""

    def __init__(self, root, later_names):
        self.root = root
        self.create_host("first", 7420)
        asyncio.run(back_up_cluster(root / "first", root / "backup"))
        (root / "backup" / "source.json").unlink()  # Another machine has no such directory.
        shutil.copy(root / "first" / "join.json", root)
        for index, name in enumerate(later_names):
            self.create_host(name, 7430 + 10 * index, root / "join.json")

    def call_on_machine(self, name, function, *arguments, **options):
        with pytest.MonkeyPatch.context() as environment:
            environment.setenv("XDG_STATE_HOME", str(self.root / f"{name}-state"))
            return function(*arguments, **options)

    def create_host(self, name, port, join_file=None):
        arguments = self.root / name, ADDRESS, port, name, join_file
        self.call_on_machine(name, launcher.create_member, *arguments)
        self.start_host(name)

    def start_host(self, name):
        arguments = self.root / name, IDLE_SIZE
        self.call_on_machine(name, launcher.start_local_cluster, *arguments, detach=True)

    def stop_host(self, name):
        launcher.stop_local_cluster(self.root / name)

    def restore_cluster(self, port, keeps_authority=True, name="restored"):
        join_file = self.root / "join.json" if keeps_authority else None
        restore = restore_backup(self.root / "backup", self.root / name, join_file)
        self.call_on_machine(name, asyncio.run, restore)
        self.create_host(name, port)

    def wait_until_retired(self, name):
        wait_until((self.root / name / "replaced-by").exists)
        wait_until(lambda: not launcher.is_local_cluster_running(self.root / name))


def test_later_majority_stops_only_for_a_restore_that_keeps_the_authority(tmp_path):
    machines = Machines(tmp_path, ["second", "third"])
    machines.stop_host("first")
    machines.restore_cluster(7420, keeps_authority=False, name="separate")
    client_file = tmp_path / "client.toml"
    client_file.write_text((tmp_path / "first/client.toml").read_text().replace(":7420", ":7430"))
    with Client(client_file) as client:
        client.submit(create_sweep())
    machines.stop_host("separate")
    assert list(tmp_path.glob("*/replaced-by")) == []

    machines.restore_cluster(7420)
    machines.wait_until_retired("second")
    machines.wait_until_retired("third")
    assert not (tmp_path / "restored" / "replaced-by").exists()


def test_later_host_finds_a_restore_at_the_address_of_a_removed_host(tmp_path):
    machines = Machines(tmp_path, ["second"])
    run_cluster_command("leave", tmp_path / "first")
    machines.restore_cluster(7420)
    machines.wait_until_retired("second")


def test_restore_at_a_new_address_remembers_the_members_that_a_former_host_named(tmp_path):
    machines = Machines(tmp_path, ["second"])
    machines.stop_host("second")
    machines.restore_cluster(7450)
    machines.wait_until_retired("first")
    machines.stop_host("restored")
    [predecessor] = read_document(tmp_path / "restored" / "join.json", JoinFile).predecessors
    assert {member.name for member in predecessor.members} == {"first", "second"}
    machines.start_host("restored")
    message = run_cluster_command("up", tmp_path / "second", "--cores=0", expected_code=1)
    assert "has replaced the one in" in message
    machines.wait_until_retired("second")


def test_later_host_finds_a_restore_at_the_former_address_of_its_own_name(tmp_path):
    def list_seed_ports(name):
        return {seed.port for seed in read_document(tmp_path / name / "join.json", JoinFile).seeds}

    machines, join_file = Machines(tmp_path, ["second"]), tmp_path / "second" / "join.json"
    run_cluster_command("leave", tmp_path / "first")
    wait_until(lambda: read_document(join_file, JoinFile).join_secret)
    launcher.create_member(tmp_path / "successor", ADDRESS, 7440, "first", join_file)
    machines.start_host("successor")
    for name in ("second", "successor"):
        wait_until(lambda name=name: list_seed_ports(name) == {7421, 7431, 7441})
    machines.stop_host("second")  # The remaining host cannot lead.
    machines.restore_cluster(7420)
    machines.wait_until_retired("successor")


def test_host_that_starts_after_the_restore_never_opens_its_client_port(tmp_path):
    def has_ended_with_closed_port():
        with socket.socket() as connection:
            assert connection.connect_ex((ADDRESS, 7430)) != 0
        return start.done()

    machines = Machines(tmp_path, ["second"])
    run_cluster_command("leave", tmp_path / "first")
    machines.stop_host("second")
    machines.restore_cluster(7420)
    with ThreadPoolExecutor() as pool:
        start = pool.submit(machines.start_host, "second")
        wait_until(has_ended_with_closed_port)
    with pytest.raises(QpunetError, match="has replaced the one in"):
        start.result()


def test_start_lets_a_retired_host_stop_by_itself(tmp_path, monkeypatch):
    """Until the host stops, restored hosts fetch its revocations."""

    def record_and_stop_watchdog(path):
        watchdog_pids.append(DataDirectory(path).get_watchdog_pid())
        DataDirectory(path).stop_watchdog()

    machines, watchdog_pids = Machines(tmp_path, ["second"]), []
    machines.stop_host("first")
    machines.stop_host("second")
    machines.restore_cluster(7420)
    monkeypatch.setattr(launcher, "stop_local_cluster", record_and_stop_watchdog)
    with pytest.raises(QpunetError, match="has replaced the one in"):
        machines.start_host("second")
    assert watchdog_pids == [None]


def create_backup_with_user(root):
    """Return running machines, and the token hash of a user whom their backup holds."""
    machines = Machines(root, ["second"])
    process = run_command("--config", root / "first" / "client.toml", "user", "add", "alice")
    shutil.rmtree(root / "backup")
    run_cluster_command("backup", root / "first", "--output", root / "backup")
    (root / "backup" / "source.json").unlink()
    return machines, hash_token(tomllib.loads(process.stdout)["token"])


def wait_until_revoked(root):
    def is_revoked():
        process = run_command("--config", root / "restored" / "client.toml", "user", "list")
        assert process.returncode == 0, process.stderr
        return "alice" not in process.stdout

    wait_until(is_revoked)


def test_revocation_fetched_without_a_quorum_survives_a_restart(tmp_path):
    machines, _ = create_backup_with_user(tmp_path)
    run_command("--config", tmp_path / "first" / "client.toml", "user", "revoke", "alice")
    wait_until(lambda: read_join_file(tmp_path / "second")["revoked_tokens"])
    machines.stop_host("second")
    machines.stop_host("first")
    machines.restore_cluster(7420)
    for name, port in ("third", 7440), ("fourth", 7450):
        machines.create_host(name, port, tmp_path / "restored" / "join.json")
    machines.stop_host("third")
    machines.stop_host("fourth")
    with pytest.raises(QpunetError, match="has replaced the one in"):
        machines.start_host("second")
    machines.stop_host("restored")
    with ThreadPoolExecutor() as pool:
        for name in ("restored", "third", "fourth"):
            pool.submit(run_cluster_command, "up", tmp_path / name, "--cores=0")
    wait_until_revoked(tmp_path)


def test_former_host_reports_a_revocation_after_its_checkpoint(tmp_path):
    machines, token_hash = create_backup_with_user(tmp_path)
    machines.stop_host("second")
    machines.stop_host("first")
    join_file = read_join_file(tmp_path / "second") | {"revoked_tokens": [token_hash]}
    (tmp_path / "second" / "join.json").write_text(json.dumps(join_file))
    machines.restore_cluster(7420)
    with pytest.raises(QpunetError, match="has replaced the one in"):
        machines.start_host("second")
    wait_until_revoked(tmp_path)


def test_former_host_reports_the_revocations_that_its_log_would_apply(tmp_path):
    """A follower that crashes before it learns of a commit has the record only in its log."""
    machines, token_hash = create_backup_with_user(tmp_path)
    machines.stop_host("second")
    machines.stop_host("first")
    rejected_entry = RevokeUser("admin", keeps_administrator=True)
    with closing(Database(tmp_path / "second/second/ledger" / DATABASE_NAME)) as database:
        *_, last = database.iterate_records(0)
        entries = [rejected_entry, RevokeUser("alice", token_hash)]
        record = Record.create(last.id, last.term, "first", entries)
        database.write_records(record.position.index, [record])
    machines.restore_cluster(7420)
    with pytest.raises(QpunetError, match="has replaced the one in"):
        machines.start_host("second")
    wait_until_revoked(tmp_path)
    with Client(tmp_path / "first" / "client.toml") as client:
        assert client.request("GET", "/v1/account").json()["name"] == "admin"


def test_joining_host_repeats_the_revocations_that_its_machine_recorded(tmp_path):
    machines, token_hash = create_backup_with_user(tmp_path)
    machines.stop_host("second")
    machines.stop_host("first")
    certificate = read_join_file(tmp_path / "second")["authority"]["certificate"]
    machines.call_on_machine("second", record_revocations, certificate, frozenset({token_hash}))
    shutil.rmtree(tmp_path / "second")
    machines.restore_cluster(7420)
    machines.create_host("second", 7430, tmp_path / "restored" / "join.json")
    wait_until_revoked(tmp_path)


def retire_unknown_host(root):
    """Return machines once `second`, which no restored host knows or calls, has retired itself."""
    machines = Machines(root, ["second"])
    machines.stop_host("first")
    machines.restore_cluster(7420)
    wait_until((root / "second" / "replaced-by").exists)
    return machines


def test_retired_host_waits_for_a_restored_host_to_fetch_its_revocations(tmp_path):
    """The marker's modification time is the start of the wait. Load only lengthens the wait."""
    retire_unknown_host(tmp_path).wait_until_retired("second")
    retirement_time = (tmp_path / "second" / "replaced-by").stat().st_mtime
    assert time.time() - retirement_time > _FETCH_TIMEOUT_S


def test_join_waits_for_the_ports_of_a_retired_host(tmp_path):
    machines = retire_unknown_host(tmp_path)
    machines.create_host("successor", 7430, tmp_path / "restored" / "join.json")
    assert not launcher.is_local_cluster_running(tmp_path / "second")
    assert launcher.is_local_cluster_running(tmp_path / "successor")
