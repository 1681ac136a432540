"""Data directories and backups that earlier versions wrote: see `create_archive`."""

import asyncio
import fcntl
import json
import tarfile
from dataclasses import replace
from pathlib import Path

import msgspec
import pytest

from qpunet import Client
from qpunet.deployment.backup import restore_backup
from qpunet.errors import QpunetError
from qpunet.network.identity import JOIN_FILE_NAME, list_identities
from qpunet.network.tls import create_authority, issue_host_certificate
from tests.stored_data.create_archive import ADMINISTRATOR_TOKEN, hash_samples
from tests.support.cluster import SMALL_SIZE, RunningCluster, create_sweep


@pytest.fixture(params=["format-1", "format-2"])
def expected(request, tmp_path):
    """Extract an archive into `tmp_path`, and yield its `expected.json`."""
    with Path(__file__).with_name(f"{request.param}.tar.xz").open("rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)  # The stored hosts have fixed ports.
        with tarfile.open(fileobj=file) as archive:
            archive.extractall(tmp_path, filter="data")
        yield json.loads((tmp_path / "expected.json").read_text())


def write_keys(data_directory, seeds):
    """Add the secrets, which the archive omits."""
    authority = create_authority()
    join_file = {"authority": authority, "seeds": seeds, "version": 1}
    (data_directory / JOIN_FILE_NAME).write_bytes(msgspec.json.encode(join_file))
    (data_directory / "administrator.token").write_text(ADMINISTRATOR_TOKEN)
    for host in list_identities(data_directory):
        key_pair = issue_host_certificate(authority, host.name, host.address, [])
        host.credentials.ca_path.write_text(authority.certificate)
        host.credentials.certificate_path.write_text(key_pair.certificate)
        host.credentials.key_path.write_text(key_pair.key)


def assert_includes(actual, stored, path="results"):
    """Later versions may add keys to a document, but keep every stored value."""
    if isinstance(stored, dict):
        for key, value in stored.items():
            assert_includes(actual[key], value, f"{path}.{key}")
    elif isinstance(stored, list):
        for index, (actual_item, stored_item) in enumerate(zip(actual, stored, strict=True)):
            assert_includes(actual_item, stored_item, f"{path}[{index}]")
    else:
        assert actual == (pytest.approx(stored) if isinstance(stored, float) else stored), path


def assert_complete(cluster, expected):
    """Check what each host replies. The archives' shots are from engine version 1."""
    for index, endpoint in enumerate(cluster.settings.endpoints):
        settings = replace(cluster.settings, endpoints=(endpoint,))
        with Client(settings) as client:
            for stored in expected["results"]:
                assert_includes(client.get_results(stored["sweep_id"]), stored)
            [stopped] = client.wait_for_results(expected["unfinished_id"]).configurations
        assert stopped["state"] == "failed"
        assert "planned by engine version 1" in stopped["reason"]
        assert (
            expected["committed_shots"] <= stopped["committed_shots"] < stopped["requested_shots"]
        )
        with (
            Client(replace(settings, token=expected["user_token"])) as user,
            pytest.raises(QpunetError, match="planned by engine version 1"),
        ):
            hash_samples(user, expected["results"][0]["sweep_id"])
        revoked_session = cluster.open_session(index, expected["revoked_token"])
        assert revoked_session.get("/v1/sweeps").status_code == 401


def test_stored_data_directory_resumes(tmp_path, expected):
    write_keys(tmp_path / "cluster", expected["seeds"])
    with RunningCluster(tmp_path / "cluster") as cluster:
        assert_complete(cluster, expected)
        sweep_id = expected["results"][0]["sweep_id"]
        cluster.client.estimate(sweep_id, precision=1.01)
        result = cluster.client.wait_for_results(sweep_id).configurations[0]
        assert "planned by engine version 1" in result["estimate"]["reason"]
        assert cluster.client.run(create_sweep()).state == "completed"
    assert not list(tmp_path.rglob("corrupt-*"))


@pytest.mark.parametrize("source", ["backup", "cluster/host-2/ledger"])
def test_stored_ledger_is_restored(tmp_path, expected, source):
    asyncio.run(restore_backup(tmp_path / source, tmp_path / "restored"))
    with RunningCluster(tmp_path / "restored", replace(SMALL_SIZE, hosts=1)) as cluster:
        assert_complete(cluster, expected)
