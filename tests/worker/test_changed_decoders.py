"""Work continues, with one version, after a plug-in's files change under running machines."""

import shutil
from itertools import count

import pytest

from qpunet.deployment import launcher
from qpunet.leases.reports import ExecutorInfo
from qpunet.spec.optional_decoders import get_decoder_versions
from qpunet.worker import decoder_changes
from qpunet.worker.lease_runner import LeaseResources
from tests.support.cluster import RunningCluster, create_sweep, wait_until
from tests.support.ledger_cluster import run_async
from tests.support.workers import RunningWorker

SHOT_COUNT, ENDLESS_SHOTS = 4096, 500_000_000
PLUGIN_SOURCE = """
import numpy as np

class Decoder:
    def compile_decoder_for_dem(self, dem):
        return self

    def decode_shots_bit_packed(self, bit_packed_detection_event_data):
        return np.full((len(bit_packed_detection_event_data), 1), {prediction}, np.uint8)
"""


class Plugin:
    """`plugin:mine` has one prediction for all shots."""

    def __init__(self, directory):
        self.package, self.metadata = directory / "mine", directory / "mine-1.dist-info"

    def install(self, prediction):
        self.package.mkdir(exist_ok=True)
        source = PLUGIN_SOURCE.format(prediction=prediction)
        (self.package / "__init__.py").write_text(source)
        self.metadata.mkdir(exist_ok=True)
        (self.metadata / "METADATA").write_text("Name: mine\nVersion: 1\n")
        (self.metadata / "entry_points.txt").write_text("[qpunet.decoders]\nmine = mine:Decoder\n")


@pytest.fixture
def plugin(tmp_path, monkeypatch):
    (directory := tmp_path / "site").mkdir()
    monkeypatch.setenv("PYTHONPATH", str(directory), prepend=":")
    (plugin := Plugin(directory)).install(prediction=0)
    return plugin


@pytest.fixture
def core_count():
    return 1


@pytest.fixture
def client(tmp_path, plugin, core_count):
    size = launcher.ClusterSize(hosts=1, cores=core_count)
    with RunningCluster(tmp_path / "cluster", size) as cluster:
        yield cluster.client


@pytest.fixture
def submit_sweep(tmp_path, client):
    """Every shot is an error with the prediction 1, and none with 0."""
    path = tmp_path / "circuit.stim"
    path.write_text("R 0 1\nX_ERROR(0.1) 0\nM 0 1\nDETECTOR rec[-2]\nOBSERVABLE_INCLUDE(0) rec[-1]")
    options = {"decoder": "plugin:mine", "shots": SHOT_COUNT, "batch_size": 512}
    return lambda **keys: client.submit(create_sweep(circuit={"path": str(path)}, **options | keys))


def wait_for_counts(client, sweep_id):
    wait_until(lambda: client.get_progress(sweep_id)["state"] not in ("queued", "running"), 180)
    [result] = client.get_results(sweep_id)["configurations"]
    return result["state"], result["committed_shots"], result["errors"]


@pytest.mark.parametrize("change", ["script", "reinstallation"])
def test_a_sweep_continues_with_its_version_after_a_change(client, submit_sweep, plugin, change):
    sweep_id = submit_sweep(shots=ENDLESS_SHOTS)

    def get_result():
        return client.get_results(sweep_id)["configurations"][0]

    wait_until(lambda: get_result()["committed_shots"])
    version = get_result()["decoder_version"]
    if change == "script":
        (plugin.package / "plot.py").write_text("print(1)\n")
    else:
        shutil.rmtree(plugin.metadata)
        shutil.rmtree(plugin.package)
        wait_until(lambda: "not installed" in str(get_result()["reason"]))
        plugin.install(prediction=0)
    assert wait_for_counts(client, submit_sweep()) == ("completed", SHOT_COUNT, 0)
    shot_count = get_result()["committed_shots"]
    wait_until(lambda: get_result()["committed_shots"] > shot_count)
    assert (get_result()["state"], get_result()["decoder_version"]) == ("running", version)


def test_an_edit_replaces_all_counts_of_a_running_configuration(client, submit_sweep, plugin):
    sweep_id = submit_sweep(shots=ENDLESS_SHOTS, max_errors=1)
    wait_until(lambda: client.get_progress(sweep_id)["committed_shots"])
    plugin.install(prediction=1)
    state, shot_count, error_count = wait_for_counts(client, sweep_id)
    assert (state, error_count) == ("completed", shot_count)


@pytest.mark.parametrize("core_count", [0])
def test_a_change_under_a_worker_replaces_all_counts(client, worker_file, submit_sweep, plugin):
    with RunningWorker(worker_file) as worker:
        worker.wait_until_connected(client)
        sweep_id = submit_sweep(shots=ENDLESS_SHOTS, max_errors=1)
        wait_until(lambda: client.get_progress(sweep_id)["committed_shots"] > SHOT_COUNT)
        plugin.install(prediction=1)
        state, shot_count, error_count = wait_for_counts(client, sweep_id)
        assert (state, error_count) == ("completed", shot_count)
        worker.wait_until_connected(client)


def test_new_sweeps_follow_an_edit_and_its_rollback(client, submit_sweep, plugin):
    versions = []
    for prediction in (0, 1, 0):
        plugin.install(prediction)
        sweep_id = submit_sweep()
        expected = "completed", SHOT_COUNT, prediction * SHOT_COUNT
        assert wait_for_counts(client, sweep_id) == expected
        versions.append(client.get_results(sweep_id)["configurations"][0]["decoder_version"])
    assert versions[0] == versions[2] != versions[1]


@pytest.mark.parametrize("is_repaired", [False, True])
@run_async
async def test_an_incomplete_plugin_is_adopted_only_after_a_timeout(
    plugin, monkeypatch, is_repaired
):
    monkeypatch.setattr(decoder_changes, "_POLL_INTERVAL_S", 0.001)
    monkeypatch.setattr(decoder_changes, "_IMPORT_TIMEOUT_S", 600 * is_repaired, raising=False)
    monkeypatch.syspath_prepend(plugin.package.parent)
    info = ExecutorInfo("host", "host", 1, 1, 1 << 30, decoder_versions=get_decoder_versions())
    resources = LeaseResources(info, None, None, None, None)
    (plugin.package / "__init__.py").write_text("from .core import Decoder\n")
    read_installation, read_indices = resources.installation_readers["plugin:mine"], count()
    incomplete_version = read_installation().version

    def read_during_copy():
        if next(read_indices) == 4 and is_repaired:
            (plugin.package / "core.py").write_text(PLUGIN_SOURCE.format(prediction=0))
        return read_installation()

    resources.installation_readers["plugin:mine"] = read_during_copy
    adopted = await decoder_changes.wait_for_decoder_change(resources)
    assert (adopted.info.decoder_versions["plugin:mine"] != incomplete_version) == is_repaired
