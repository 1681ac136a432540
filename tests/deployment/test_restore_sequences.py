"""In any order of commands, a new cluster replaces all that this machine started, or is refused.

The commands run in this process, on real directories. TLS handshakes show which clusters a new
one can retire, and the remedy of each refusal must succeed.
"""

import asyncio
import itertools
import random
import re
import shutil
import ssl
from contextlib import closing, suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from qpunet.deployment import launcher
from qpunet.deployment.backup import restore_backup
from qpunet.deployment.bootstrap import append_bootstrap_record, read_final_state
from qpunet.deployment.machine import DataDirectory
from qpunet.deployment.replaced_authorities import register_cluster, retire_if_replaced
from qpunet.errors import InvalidInputError
from qpunet.ledger.database import Database
from qpunet.ledger.entries import AddUser, RevokeUser
from qpunet.ledger.model import hash_token
from qpunet.ledger.replica import DATABASE_NAME
from qpunet.network.identity import list_identities, update_join_file, write_document
from tests.deployment.test_data_directory import ADDRESS


def assert_mutual_trust(host, former):
    """Perform the handshake with which `host` retires `former`, in memory."""
    context = ssl.create_default_context(
        cadata="".join(cluster.ca_certificate for cluster in host.predecessors)
    )
    context.load_cert_chain(host.chain_path, host.credentials.key_path)
    requests, replies = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = context.wrap_bio(replies, requests, server_hostname="localhost")
    server = former.credentials.create_context(is_server=True).wrap_bio(requests, replies, True)
    for endpoint in (client, server):
        with suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()
    client.do_handshake()
    server.do_handshake()
    assert former.member in {member for cluster in host.predecessors for member in cluster.members}


class Operator:
    """Runs commands on one machine, and keeps the expected state apart from the product's."""

    def __init__(self, root, seed):
        self.root, self.generator, self.indices = root, random.Random(seed), itertools.count()
        self.prepared, self.directories, self.free_paths = [], [], []
        self.backups, self.saved_files = [], []
        self.remote_hosts = []  # One for each started cluster, which no command here can find.
        self.revoked_names = set()
        self.latest_directory = None  # It is None again after its rename or deletion.
        self.initialize_cluster(self.allocate_path())

    def allocate_path(self):
        return self.root / f"path-{next(self.indices)}"

    def pop_random(self, items):
        return items.pop(self.generator.randrange(len(items)))

    def create_member(self, directory, join_file=None):
        launcher.create_member(directory, ADDRESS, 7420, f"h{next(self.indices)}", join_file)
        [host] = list_identities(directory)
        register_cluster(host.predecessors, DataDirectory(directory))  # As its start does.
        return host

    def initialize_cluster(self, directory):
        """Start a cluster and check it. Then back it up, and revoke a user in it."""
        host = self.create_member(directory)
        database_path = host.ledger_directory / DATABASE_NAME
        for former in self.remote_hosts:
            assert_mutual_trust(host, former)
        for former in map(DataDirectory, self.directories):
            retire_if_replaced(former)
            assert former.retirement_marker.exists()
        with closing(Database(database_path)) as database:
            valid_names = {user.name for user in read_final_state(database).list_users()}
        assert "admin" in valid_names
        assert not valid_names & self.revoked_names

        name = f"user-{next(self.indices)}"
        append_bootstrap_record(database_path, [AddUser(name, hash_token(name), False)])
        self.backups.append(self.write_backup(host))
        append_bootstrap_record(database_path, [RevokeUser(name, hash_token(name))])
        update_join_file(
            directory, lambda f: replace(f, revoked_tokens=f.revoked_tokens | {hash_token(name)})
        )
        self.revoked_names.add(name)
        self.directories.append(directory)
        self.latest_directory = directory
        self.saved_files.append(shutil.copy(directory / "join.json", self.allocate_path()))
        self.remote_hosts += list_identities(shutil.copytree(directory, self.allocate_path()))

    def write_backup(self, host):
        backup = shutil.copytree(host.ledger_directory, self.allocate_path())
        if self.generator.random() < 0.5:  # Version 0.3 wrote no such file.
            source = {
                "data_directory": str(host.data_directory),
                "ca_certificate": host.credentials.ca_path.read_text(),
            }
            write_document(backup / "source.json", source)
        return backup

    def restore_backup(self, backup, join_file):
        directory = self.free_paths.pop() if self.free_paths else self.allocate_path()
        asyncio.run(restore_backup(backup, directory, join_file))
        return directory

    def prepare_restore(self):
        backup = self.generator.choice(self.backups)
        try:
            directory = self.restore_backup(backup, self.generator.choice(self.saved_files))
        except InvalidInputError as error:
            if self.latest_directory or "pass that file to --keep-authority" not in str(error):
                raise
            latest_file = self.remote_hosts[-1].data_directory / "join.json"
            directory = self.restore_backup(backup, shutil.copy(latest_file, self.allocate_path()))
        self.prepared.append(directory)

    def initialize_prepared(self):
        if not self.prepared:
            self.prepare_restore()
        try:
            self.initialize_cluster(self.pop_random(self.prepared))
        except InvalidInputError as error:
            if "repeat `qpunet cluster restore" not in str(error):
                raise
            self.prepare_restore()
            self.initialize_cluster(self.prepared.pop())

    def join_remote_restore(self):
        """Join a restore of the original on a machine that knows no other one."""
        if self.latest_directory is None or len(self.remote_hosts) == 1:
            return
        backup = shutil.copytree(self.remote_hosts[0].ledger_directory, self.allocate_path())
        remote_directory = self.allocate_path()
        with pytest.MonkeyPatch.context() as environment:
            environment.setenv("XDG_STATE_HOME", str(self.allocate_path()))
            asyncio.run(restore_backup(backup, remote_directory, self.saved_files[0]))
            host = self.create_member(remote_directory)
        join_file = shutil.copy(remote_directory / "join.json", self.allocate_path())
        with pytest.raises(InvalidInputError, match="repeat `qpunet cluster restore"):
            self.create_member(self.allocate_path(), join_file)
        self.remote_hosts.append(host)
        self.initialize_cluster(self.restore_backup(self.write_backup(host), join_file))

    def rename_directory(self):
        if self.directories:
            directory = self.directories.pop(self.generator.choice([0, -1, -1]))
            self.directories.append(directory.rename(self.allocate_path()))
            self.free_paths.append(directory)
            if directory == self.latest_directory:
                self.latest_directory = None

    def delete_directory(self):
        if self.directories:
            self.rename_directory()
            shutil.rmtree(self.directories.pop())


@pytest.mark.parametrize("seed", range(40))
def test_new_cluster_replaces_every_started_one(tmp_path, seed):
    operator = Operator(tmp_path, seed)
    steps = [
        *[operator.prepare_restore, operator.initialize_prepared] * 3,
        *[operator.rename_directory, operator.delete_directory, operator.join_remote_restore],
    ]
    for step in [*operator.generator.choices(steps, k=14), operator.initialize_prepared]:
        step()


def test_restore_ignores_an_unrelated_cluster_at_a_recorded_path(tmp_path):
    operator = Operator(tmp_path, 0)
    operator.prepare_restore()
    directory = operator.prepared.pop()
    shutil.rmtree(directory)
    asyncio.run(restore_backup(operator.backups[0], directory))
    operator.create_member(directory)  # This revokes `admin`, who must stay valid in the other one.
    operator.initialize_prepared()
    assert not (directory / "replaced-by").exists()


def test_restore_succeeds_after_deleting_the_record_of_a_lost_cluster(tmp_path):
    operator = Operator(tmp_path, 0)
    operator.initialize_prepared()
    shutil.rmtree(operator.directories.pop())
    arguments = operator.backups[0], operator.saved_files[0]
    with pytest.raises(InvalidInputError, match="lost or stopped for good") as refusal:
        operator.restore_backup(*arguments)
    Path(re.search("delete (.*) instead", str(refusal.value))[1]).unlink()
    operator.remote_hosts.pop()
    operator.initialize_cluster(operator.restore_backup(*arguments))
