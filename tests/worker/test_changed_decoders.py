"""Work continues, with one version, after a plug-in's files change under running machines."""

import shutil

import pytest

from qpunet.deployment import launcher
from tests.support.cluster import RunningCluster, create_sweep, wait_until

SHOT_COUNT = 4096
PLUGIN_SOURCE = """
import os, time
import numpy as np

class Decoder:
    shot_count = 0

    def compile_decoder_for_dem(self, dem):
        return self

    def decode_shots_bit_packed(self, bit_packed_detection_event_data):
        while self.shot_count >= 1024 and not os.path.exists({resume_path!r}):
            time.sleep(0.01)
        self.shot_count += len(bit_packed_detection_event_data)
        return np.full((len(bit_packed_detection_event_data), 1), {prediction}, np.uint8)
"""


class Plugin:
    """`plugin:mine` has one prediction for all shots, and blocks in a sweep until `resume`."""

    def __init__(self, directory):
        self.package, self.metadata = directory / "mine", directory / "mine-1.dist-info"
        self._resume_path = directory / "resume"

    def install(self, prediction):
        self.package.mkdir(exist_ok=True)
        source = PLUGIN_SOURCE.format(resume_path=str(self._resume_path), prediction=prediction)
        (self.package / "__init__.py").write_text(source)
        self.metadata.mkdir(exist_ok=True)
        (self.metadata / "METADATA").write_text("Name: mine\nVersion: 1\n")
        (self.metadata / "entry_points.txt").write_text("[qpunet.decoders]\nmine = mine:Decoder\n")

    def resume(self):
        self._resume_path.touch()


@pytest.fixture
def plugin(tmp_path, monkeypatch):
    (directory := tmp_path / "site").mkdir()
    monkeypatch.setenv("PYTHONPATH", str(directory), prepend=":")
    (plugin := Plugin(directory)).install(prediction=0)
    return plugin


@pytest.fixture
def client(tmp_path, plugin):
    with RunningCluster(tmp_path / "cluster", launcher.ClusterSize(hosts=1, cores=1)) as cluster:
        yield cluster.client


@pytest.fixture
def sweep(tmp_path):
    """Every shot is an error with the prediction 1, and none with 0."""
    path = tmp_path / "circuit.stim"
    path.write_text("R 0 1\nX_ERROR(0.1) 0\nM 0 1\nDETECTOR rec[-2]\nOBSERVABLE_INCLUDE(0) rec[-1]")
    options = {"decoder": "plugin:mine", "shots": SHOT_COUNT, "batch_size": 512}
    return create_sweep(circuit={"path": str(path)}, **options)


def wait_for_counts(client, sweep_id):
    wait_until(lambda: client.get_progress(sweep_id)["state"] not in ("queued", "running"), 180)
    [result] = client.get_results(sweep_id)["configurations"]
    return result["state"], result["committed_shots"], result["errors"]


@pytest.mark.parametrize("change", ["script", "reinstallation", "edit"])
def test_a_sweep_completes_with_one_version_after_a_change(client, sweep, plugin, change):
    sweep_id = client.submit(sweep)
    wait_until(lambda: client.get_progress(sweep_id)["committed_shots"])
    if change == "script":
        (plugin.package / "plot.py").write_text("print(1)\n")
    elif change == "edit":
        plugin.install(prediction=1)
    else:
        shutil.rmtree(plugin.metadata)
        shutil.rmtree(plugin.package)
        plugin.resume()
        wait_until(lambda: "not installed" in str(client.get_progress(sweep_id)["configurations"]))
        plugin.install(prediction=0)
    plugin.resume()
    expected_errors = SHOT_COUNT if change == "edit" else 0
    assert wait_for_counts(client, sweep_id) == ("completed", SHOT_COUNT, expected_errors)


def test_new_sweeps_follow_an_edit_and_its_rollback(client, sweep, plugin):
    plugin.resume()
    versions = []
    for prediction in (0, 1, 0):
        plugin.install(prediction)
        sweep_id = client.submit(sweep)
        expected = "completed", SHOT_COUNT, prediction * SHOT_COUNT
        assert wait_for_counts(client, sweep_id) == expected
        versions.append(client.get_results(sweep_id)["configurations"][0]["decoder_version"])
    assert versions[0] == versions[2] != versions[1]
