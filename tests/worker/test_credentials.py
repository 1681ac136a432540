"""What a worker file allows, and for how long."""

import asyncio
import random
import re
import socket
import stat
import time

import pytest
from msgspec.structs import replace

from faults.deployment import Machine
from qpunet import Client, InvalidInputError, QpunetError, RefusalError, Sweep
from qpunet.compute.worker.connection import HostConnector
from qpunet.compute.worker.protocol import OpenSession
from qpunet.compute.worker.worker_file import WorkerFile, read_worker_file
from qpunet.operations.launcher import stop_local_cluster
from qpunet.spec.units import parse_duration
from qpunet.support.errors import UnavailableError
from qpunet.support.leases.reports import Availability, ExecutorInfo
from qpunet.support.network.compression import decompress_blob
from qpunet.support.network.tls import create_authority
from tests.support.cluster import ENDLESS_SHOTS, create_sweep
from tests.support.commands import read_json_output, run_qpunet
from tests.support.workers import RunningWorker

pytestmark = pytest.mark.xdist_group("workers")

EXAMPLE_FILE = WorkerFile(id="1", endpoints=("http://127.0.0.1:1",), worker_token="secret")


def check_admission(worker_file):
    asyncio.run(HostConnector(worker_file).check_admission())


async def open_scripted_session(worker_file, known_batch_digest):
    info = ExecutorInfo("scripted", "", 1, 1, 1 << 30)
    return await HostConnector(worker_file).open_session(OpenSession(info, known_batch_digest))


@pytest.fixture(scope="module")
def known_batch_digest(cluster, tmp_path_factory):
    """The digest that the host names when it refuses another one."""
    path = tmp_path_factory.mktemp("digest") / "worker.toml"
    cluster.client.create_worker_file(path)
    with pytest.raises(RefusalError, match="known batch") as refusal:
        asyncio.run(open_scripted_session(read_worker_file(path), "wrong"))
    return re.search("[0-9a-f]{16}", str(refusal.value))[0]


def test_revocation_stops_a_busy_worker(cluster, client, tmp_path):
    path, config = tmp_path / "new" / "worker.toml", cluster.directory.client_file
    arguments = ("cluster", "worker-file", "--output", path, "--expires", "2h")
    created = read_json_output(*arguments, config=config)
    assert created["expires_at"] - created["created_at"] == pytest.approx(7200)
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    client.submit(create_sweep(shots=ENDLESS_SHOTS, batch_size=1 << 16))
    with RunningWorker(path) as worker:
        worker.wait_until_busy(client)
        run_qpunet("cluster", "revoke-worker-file", path, config=config)
        assert worker.process.wait(60) == 3
    assert "refused: the worker file is revoked" in worker.read_log()
    # A delayed copy of the first request does not restore the file.
    body = {"token": read_worker_file(path).worker_token}
    with pytest.raises(QpunetError, match="is revoked"):
        client.request("POST", "/v1/worker-files", json=body)
    assert client.list_worker_files()[0] == created | {"state": "revoked"}
    assert created["id"] in run_qpunet("cluster", "list-worker-files", config=config).stdout


def test_expiry_ends_an_open_session(client, tmp_path, known_batch_digest):
    async def hold_session(worker_file, digest):
        channel = await open_scripted_session(worker_file, digest)
        orders = asyncio.create_task(channel.receive_orders())
        while not orders.done():
            channel.send_reports([])
            await asyncio.sleep(0.1)
        await orders

    client.create_worker_file(tmp_path / "worker.toml", expires=5)
    worker_file = read_worker_file(tmp_path / "worker.toml")
    with pytest.raises(UnavailableError, match="the connection ended"):
        asyncio.run(hold_session(worker_file, known_batch_digest))
    with pytest.raises(RefusalError, match="expired"):
        check_admission(worker_file)
    assert client.list_worker_files()[0]["state"] == "expired"


def test_a_renewal_moves_the_expiry_of_an_open_session(cluster, client, tmp_path):
    path, config = tmp_path / "worker.toml", cluster.directory.client_file
    file_id = client.create_worker_file(path, expires="1h")["id"]
    with RunningWorker(path) as worker:
        connected_at = worker.wait_until_connected(client)["connected_at"]
        advice = f"renew-worker-file {file_id}"
        assert advice in run_qpunet("cluster", "status", config=config).stderr
        arguments = "cluster", "renew-worker-file", path, "--expires", "40d"
        expires_at = read_json_output(*arguments, config=config)["expires_at"]
        assert expires_at == pytest.approx(time.time() + 40 * 86_400, abs=3600)
        files = client.get_cluster_status()["worker_files"]
        assert {"id": file_id, "expires_at": expires_at, "worker_count": 1} in files
        assert worker.find_row(client)["connected_at"] == connected_at
        metrics = client.request("GET", "/metrics").text
        seconds = re.search(rf'_expiry_seconds{{id="{file_id}"}} (.*)', metrics)[1]
        assert float(seconds) == pytest.approx(40 * 86_400, abs=3600)
        client.renew_worker_file(file_id, expires="1ms")
        assert worker.process.wait(60) == 3
    assert client.renew_worker_file(file_id)["state"] == "valid"
    check_admission(read_worker_file(path))
    client.revoke_worker_file(file_id)
    with pytest.raises(QpunetError, match="is revoked"):
        client.renew_worker_file(file_id)


def test_the_tokens_of_users_and_workers_are_not_interchangeable(cluster, worker_file):
    contents = read_worker_file(worker_file)
    session = cluster.open_session(token=contents.worker_token)
    for path in ("sweeps", "cluster", "users", "worker-files"):
        assert session.get(f"/v1/{path}").status_code == 401
    with pytest.raises(RefusalError, match="unknown"):
        check_admission(replace(contents, worker_token=cluster.settings.token))
    _, user = cluster.add_user()
    for request in (
        lambda: user.create_worker_file(worker_file),
        user.list_worker_files,
        lambda: user.revoke_worker_file(contents.id),
    ):
        with pytest.raises(QpunetError, match="not an administrator"):
            request()


def test_a_minority_of_refusals_does_not_end_a_worker(worker_file, caplog):
    contents = replace(read_worker_file(worker_file), worker_token="unknown")
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        stopped_hosts = (f"http://127.0.0.1:{closed_port.getsockname()[1]}",) * 2
        connector = HostConnector(
            replace(contents, endpoints=contents.endpoints[:1] + stopped_hosts)
        )
        with pytest.raises(TimeoutError):
            asyncio.run(asyncio.wait_for(connector.check_admission(), 3))
        assert "unknown to this cluster" in caplog.text
        with pytest.raises(RefusalError, match="unknown to this cluster"):
            check_admission(replace(contents, endpoints=contents.endpoints + stopped_hosts))


def test_a_worker_fetches_only_the_files_of_its_leases(client, worker_file, known_batch_digest):
    circuit_path = worker_file.with_name("bell.stim")
    circuit_path.write_text("H 0\nCX 0 1\nM 0 1\n")
    client.submit(Sweep({"circuit": {"path": str(circuit_path)}, "network": {"qpu_count": 2}}))

    async def fetch_files():
        contents = read_worker_file(worker_file)
        holder, other = [await open_scripted_session(contents, known_batch_digest) for _ in "12"]
        holder.send_reports([Availability(True, True)])
        [lease] = await holder.receive_orders()
        digest = lease.source.circuit_digest
        with pytest.raises(UnavailableError, match="lease"):
            await other.fetch_file(digest)
        with pytest.raises(UnavailableError, match="lease"):
            await other.store_file(lease.lease_id, digest, b"")
        assert decompress_blob(digest, await holder.fetch_file(digest)) == circuit_path.read_bytes()
        holder.close()
        other.close()

    asyncio.run(fetch_files())


def test_a_worker_verifies_the_certificate_of_its_host(tmp_path):
    address = "127.{}.{}.1".format(*random.SystemRandom().sample(range(1, 255), 2))
    machine = Machine(tmp_path / "host", (), {}, address)
    try:
        machine.run_command("init", "--address", address, "--single-host", "--cores", "0")
        with Client(machine.directory / "client.toml") as client:
            client.create_worker_file(tmp_path / "worker.toml")
            with RunningWorker(tmp_path / "worker.toml") as worker:
                assert client.run(create_sweep()).state == "completed"
        assert f"connected to https://{address}:7420" in worker.read_log()
        contents = read_worker_file(tmp_path / "worker.toml")
        with pytest.raises(RefusalError, match="another cluster"):
            check_admission(replace(contents, ca_certificate=create_authority().certificate))
    finally:
        stop_local_cluster(machine.directory)


def test_a_file_saved_on_windows_is_read(tmp_path):
    path = tmp_path / "worker.toml"
    path.write_text(EXAMPLE_FILE.format_toml(), encoding="utf-8-sig", newline="\r\n")
    assert read_worker_file(path) == EXAMPLE_FILE


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("version = 1", "version = 2", "version is 2, expected 1"),
        ("worker_token", "token", "`worker_token` is missing"),
        ("127.0.0.1", "host.invalid", "is not https://"),
        ("http:", "https:", "needs `ca_certificate`"),
        ("secret", "secret\\r\\nHeader: 1", "worker_token"),
        ("]", "", "line"),
    ],
)
def test_an_invalid_file_names_the_cause(tmp_path, old, new, message):
    (tmp_path / "worker.toml").write_text(EXAMPLE_FILE.format_toml().replace(old, new))
    with pytest.raises(InvalidInputError, match=f"worker.toml: .*{message}"):
        read_worker_file(tmp_path / "worker.toml")


def test_durations():
    expected = {"90": 90, 0.5: 0.5, "5m": 300, " 5 Min ": 300, "1d12h": 129_600, "2 days": 172_800}
    assert {value: parse_duration("expires", value) for value in expected} == expected
    for value in ("", "0", "-1h", "1h30", "1,5h", "1:30", "h", "5 months", "1e3", "inf", "9999d"):
        with pytest.raises(InvalidInputError, match="expires is"):
            parse_duration("expires", value)
