import shutil

import pytest

from qpunet.control.replication.host import LedgerHost
from qpunet.operations.hosts import create_local_hosts
from qpunet.operations.join_files import read_join_file, resolve_host
from qpunet.operations.member_hosts import create_first_host, create_joining_host
from qpunet.support.errors import InvalidInputError, QpunetError
from qpunet.support.network.identity import list_identities, lock_identity
from tests.support.ledger_cluster import run_async


def test_creation_is_idempotent_and_never_refills_a_wiped_host(tmp_path):
    hosts = create_local_hosts(tmp_path, 11)
    shutil.rmtree(hosts[1].state_directory)
    assert create_local_hosts(tmp_path, 11) == hosts == list_identities(tmp_path)
    assert not hosts[1].state_directory.exists()


def test_ledgers_without_their_identities_are_not_overwritten(tmp_path):
    create_local_hosts(tmp_path, 3)
    shutil.rmtree(tmp_path / "identity")
    (tmp_path / "authority.json").unlink()
    with pytest.raises(InvalidInputError, match="already holds the ledger"):
        create_local_hosts(tmp_path, 3)


@pytest.mark.parametrize(
    ("address", "port", "name", "message"),
    [
        ("0.0.0.0", 7000, None, "wildcard"),
        ("127.0.0.1", 65534, None, "port = 65534"),
        ("127.0.0.1", 7000, "../escape", "host name '../escape'"),
        ("127.0.0.1", 7000, "identity", "reserved"),
    ],
)
def test_invalid_host_is_refused(tmp_path, address, port, name, message):
    with pytest.raises(InvalidInputError, match=message):
        create_first_host(tmp_path, resolve_host(address, port, name))
    assert not list(tmp_path.iterdir())


def test_directory_holds_one_member(tmp_path):
    first, peer = (resolve_host("127.0.0.1", port, f"h{port}") for port in (7000, 7010))
    arguments = tmp_path / "data", first, [peer], tmp_path / "keys"
    assert create_first_host(*arguments) == create_first_host(*arguments)
    with pytest.raises(InvalidInputError, match="already holds host"):
        create_joining_host(tmp_path / "data", read_join_file(tmp_path / "keys/join-h7010.json"))


@run_async
async def test_host_that_never_started_stops_and_releases_its_identity(tmp_path):
    (identity,) = create_local_hosts(tmp_path, 1)
    host = LedgerHost(identity, tmp_path / "etcd")
    with pytest.raises(QpunetError, match="already running"):
        LedgerHost(identity, tmp_path / "etcd")
    await host.stop()
    lock_identity(identity, is_blocking=False).close()


def test_malformed_join_file_is_named(tmp_path):
    (tmp_path / "secret.json").write_text("{}")
    with pytest.raises(InvalidInputError, match=r"secret\.json.*member"):
        read_join_file(tmp_path / "secret.json")
