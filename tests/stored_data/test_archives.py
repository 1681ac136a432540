"""Data directories and backups that earlier versions wrote: see `create_archive`."""

import asyncio
import fcntl
import json
import tarfile
from dataclasses import replace
from pathlib import Path

import msgspec
import pytest
from pydantic import TypeAdapter

from qpunet import Client, Results, Sweep
from qpunet.compute.worker.worker_file import read_worker_file
from qpunet.operations.backup import restore_backup
from qpunet.operations.client_file import read_client_file
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.spec.parameters import get_parameters
from qpunet.spec.results import RESULTS_VERSION
from qpunet.spec.submission import Submission
from qpunet.support.errors import QpunetError
from qpunet.support.network.identity import AUTHORITY_FILE_NAME, JOIN_FILE_NAME, list_identities
from qpunet.support.network.tls import create_authority, issue_host_certificate
from tests.stored_data.create_archive import (
    ADMINISTRATOR_TOKEN,
    hash_samples,
    list_labels,
    list_worker_files,
)
from tests.support.cluster import (
    SMALL_SIZE,
    RunningCluster,
    compute_outcomes,
    create_sweep,
    get_outcomes,
    run_command,
)

ENGINE_VERSIONS = {
    "format-1": 1,
    "format-2": 1,
    "release-0.1": 1,
    "release-0.2": 2,
    "release-0.3": 3,
    "release-0.4": 7,
    "release-0.5": 8,
}


@pytest.fixture(params=list(ENGINE_VERSIONS))
def expected(request, tmp_path):
    """Extract an archive into `tmp_path`, and yield its `expected.json`."""
    with Path(__file__).with_name(f"{request.param}.tar.xz").open("rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)  # The stored hosts have fixed ports.
        with tarfile.open(fileobj=file) as archive:
            archive.extractall(tmp_path, filter="data")
        stored = json.loads((tmp_path / "expected.json").read_text())
        if "unfinished_id" in stored:
            stored["half_run"] = stored | {"sweep_id": stored["unfinished_id"]}
        yield stored | {"engine_version": ENGINE_VERSIONS[request.param]}


def write_keys(data_directory, expected):
    """Add the secrets, which the archive omits."""
    authority, version = create_authority(), expected.get("authority_version", 1)
    document = {"authority": authority, "seeds": expected["seeds"], "version": version}
    name = JOIN_FILE_NAME if version == 1 else AUTHORITY_FILE_NAME
    (data_directory / name).write_bytes(msgspec.json.encode(document))
    (data_directory / "administrator.token").write_text(ADMINISTRATOR_TOKEN)
    for host in list_identities(data_directory):
        key_pair = issue_host_certificate(authority, host.name, host.address, [])
        host.credentials.ca_path.write_text(authority.certificate)
        host.credentials.certificate_path.write_text(key_pair.certificate)
        host.credentials.key_path.write_text(key_pair.key)


def assert_includes(actual, stored, path="results"):
    """Later versions may add keys to a document, but keep every stored value."""
    if path == "results.version":  # A file keeps its format, and a host serves the current one.
        assert actual in (stored, RESULTS_VERSION)
    elif isinstance(stored, dict):
        for key, value in stored.items():
            assert_includes(actual[key], value, f"{path}.{key}")
    elif isinstance(stored, list):
        for index, (actual_item, stored_item) in enumerate(zip(actual, stored, strict=True)):
            assert_includes(actual_item, stored_item, f"{path}[{index}]")
    else:
        assert actual == (pytest.approx(stored) if isinstance(stored, float) else stored), path


def wait_for_half_run_sweep(client, expected):
    """Return its final results, which another engine version gives in one successor."""
    sweep_id = expected["half_run"]["sweep_id"]
    successor_ids = client.get_results(sweep_id)["successor_ids"]
    assert len(successor_ids) == (expected["engine_version"] != ENGINE_VERSION)
    return client.wait_for_results([sweep_id, *successor_ids][-1])


def assert_replay(client, expected):
    """Only the engine that planned a configuration replays it."""
    sweep_id, version = expected["results"][0]["sweep_id"], expected["engine_version"]
    if version == ENGINE_VERSION:
        assert hash_samples(client, sweep_id) == expected["samples"]
    else:
        with pytest.raises(QpunetError, match=f"planned by engine version {version}"):
            hash_samples(client, sweep_id)


def assert_complete(cluster, expected):
    """Check what each host replies."""
    half_run, version = expected["half_run"], expected["engine_version"]
    for index, endpoint in enumerate(cluster.settings.endpoints):
        settings = replace(cluster.settings, endpoints=(endpoint,))
        with Client(settings) as client:
            for stored in expected["results"]:
                assert_includes(client.get_results(stored["sweep_id"]), stored)
            [final] = wait_for_half_run_sweep(client, expected).configurations
            [kept] = client.get_results(half_run["sweep_id"]).configurations
            state = "completed" if version == ENGINE_VERSION else "superseded"
            assert (kept["state"], kept["engine_version"]) == (state, version)
            assert kept["committed_shots"] >= half_run["committed_shots"]
            assert not kept["disputed"]
            assert_includes(list_labels(client), expected.get("labels", {}))
            if "worker_files" in expected:
                assert_includes(list_worker_files(client), expected["worker_files"])
        if deleted_id := expected.get("deleted_id"):
            assert cluster.open_session(index).get(f"/v1/sweeps/{deleted_id}").status_code == 410
        assert (final["state"], final["engine_version"]) == ("completed", ENGINE_VERSION)
        assert (final["committed_shots"], final["reason"]) == (kept["requested_shots"], None)
        assert final["parameters"] == kept["parameters"]
        with Client(replace(settings, token=expected["user_token"])) as user:
            assert_replay(user, expected)
        revoked_session = cluster.open_session(index, expected["revoked_token"])
        assert revoked_session.get("/v1/sweeps").status_code == 401


def assert_queue_survives(cluster, expected):
    half_run, planned = expected["half_run"], expected["planned"]
    for result in cluster.client.wait_for_results(planned["sweep_id"]).configurations:
        assert (result["state"], result["engine_version"]) == ("completed", ENGINE_VERSION)
        assert (result["estimate"] or result)["state"] == "completed"
    session = cluster.open_session(token=expected["user_token"])
    for sweep in (half_run, planned):
        reply = session.post("/v1/sweeps", json=sweep["body"])
        assert reply.json() == {"sweep_id": sweep["sweep_id"]}
    process = run_command("rerun", half_run["sweep_id"], client_file=cluster.directory.client_file)
    rerun = cluster.client.wait_for_results(json.loads(process.stdout)["sweep_id"])
    reply = session.post("/v1/sweeps", json=half_run["body"] | {"idempotency_key": None})
    fresh = cluster.client.wait_for_results(reply.json()["sweep_id"])
    assert (rerun.state, get_outcomes(rerun)) == ("completed", get_outcomes(fresh))
    assert rerun.configurations[0]["parameters"] == fresh.configurations[0]["parameters"]
    submission = TypeAdapter(Submission).validate_json(json.dumps(half_run["body"]))
    [circuit_text] = half_run["body"]["circuits"].values()
    resumed = wait_for_half_run_sweep(cluster.client, expected)
    assert get_outcomes(resumed) == get_outcomes(fresh)
    assert get_outcomes(resumed) == compute_outcomes(submission, circuit_text)


def assert_downloads(client, expected, directory):
    for stored in expected["results"]:
        sweep = Sweep.from_file(client.download(stored["sweep_id"], directory / stored["sweep_id"]))
        assert (sweep.name, [*sweep.submission.swept_keys]) == (
            stored["name"],
            stored["swept_keys"],
        )
        for configuration, result in zip(
            sweep.configurations, stored["configurations"], strict=True
        ):
            assert_includes(get_parameters(configuration), result["parameters"])


def test_stored_data_directory_resumes(tmp_path, expected):
    write_keys(tmp_path / "cluster", expected)
    with RunningCluster(tmp_path / "cluster") as cluster:
        assert_complete(cluster, expected)
        assert_downloads(cluster.client, expected, tmp_path / "downloads")
        if "planned" in expected:
            assert_queue_survives(cluster, expected)
        if on_worker := expected.get("on_worker"):
            [unaudited] = cluster.client.get_results(on_worker["sweep_id"]).configurations
            assert (unaudited["state"], unaudited["disputed"]) == ("cancelled", True)
            assert unaudited["committed_shots"] == on_worker["committed_shots"]
        sweep_id = expected["results"][0]["sweep_id"]
        if expected["engine_version"] != ENGINE_VERSION:
            with pytest.raises(QpunetError, match=f"qpunet rerun {sweep_id}"):
                cluster.client.estimate(sweep_id, precision=1.01)
        assert_includes(cluster.client.get_results(sweep_id), expected["results"][0])
        assert cluster.client.run(create_sweep()).state == "completed"
    assert not list(tmp_path.rglob("corrupt-*"))


@pytest.mark.parametrize(
    "expected", [name for name in ENGINE_VERSIONS if name != "release-0.1"], indirect=True
)
@pytest.mark.parametrize("source", ["backup", "cluster/host-2/ledger"])
def test_stored_ledger_is_restored(tmp_path, expected, source):
    asyncio.run(restore_backup(tmp_path / source, tmp_path / "restored"))
    with RunningCluster(tmp_path / "restored", replace(SMALL_SIZE, hosts=1)) as cluster:
        assert (
            cluster.open_session(token=expected["user_token"]).get("/v1/sweeps").status_code == 401
        )
        for user in cluster.client.request("GET", "/v1/users").json()["users"]:
            cluster.client.enable_user(user["name"])
        assert_complete(cluster, expected)


@pytest.mark.parametrize("expected", ["release-0.5"], indirect=True)
def test_stored_files_open(tmp_path, expected):
    directory = tmp_path / "files"
    stored = json.loads((directory / "results.json").read_text())
    assert_includes(dict(Results.from_file(directory / "results.json")), stored)
    sweep = Sweep.from_file(directory / "hardware.toml")
    for configuration, result in zip(sweep.configurations, stored["configurations"], strict=True):
        assert_includes(get_parameters(configuration), result["parameters"])
    plan_file = json.loads((directory / "plan.json").read_text())
    del plan_file["version"]
    assert_includes(json.loads(sweep.export_plan(resolve_policy=True)), plan_file, "plan")
    assert read_client_file(directory / "client.toml").token == expected["user_token"]
    worker_file_ids = [row["id"] for row in expected["worker_files"]]
    assert read_worker_file(directory / "worker.toml").id in worker_file_ids
