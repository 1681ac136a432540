"""The loss of every machine that has a decoder casts no doubt on the counts that they committed."""

import csv

from qpunet.operations.launcher import ClusterSize
from tests.support.cluster import ENDLESS_SHOTS, RunningCluster, create_sweep, wait_until
from tests.support.workers import RunningWorker

PLUGIN_SOURCE = """
import numpy as np

class Decoder:
    def compile_decoder_for_dem(self, dem):
        return self

    def decode_shots_bit_packed(self, bit_packed_detection_event_data):
        return np.zeros((len(bit_packed_detection_event_data), 1), np.uint8)
"""


def install_plugin(directory):
    (metadata := directory / "zeros-1.dist-info").mkdir(parents=True)
    (metadata / "METADATA").write_text("Name: zeros\nVersion: 1\n")
    (metadata / "entry_points.txt").write_text("[qpunet.decoders]\nzeros = zeros:Decoder\n")
    (directory / "zeros.py").write_text(PLUGIN_SOURCE)


def test_revoking_the_last_worker_file_keeps_its_counts_in_the_results(tmp_path):
    install_plugin(site_directory := tmp_path / "site")
    with RunningCluster(tmp_path / "cluster", ClusterSize(hosts=1, cores=1)) as cluster:
        client, path = cluster.client, tmp_path / "worker.toml"
        client.create_worker_file(path)
        with RunningWorker(path, environment={"PYTHONPATH": str(site_directory)}) as worker:
            worker.wait_until_connected(client)
            options = {"decoder": "plugin:zeros", "shots": ENDLESS_SHOTS, "batch_size": 1 << 14}
            for progress in client.watch_progress(
                sweep_id := client.submit(create_sweep(**options))
            ):
                if progress["committed_shots"]:
                    break
            assert progress["state"] == "running", progress
            client.revoke_worker_file(client.list_worker_files()[0]["id"])
            wait_until(lambda: client.get_progress(sweep_id)["state"] != "running")
        [result] = client.get_results(sweep_id).configurations
        reply = client.request("GET", f"/v1/sweeps/{sweep_id}/download", params={"format": "csv"})
    rows = csv.DictReader(reply.text.splitlines(), skipinitialspace=True)
    assert sum(int(row["shots"]) for row in rows) == result["committed_shots"] > 0
    assert (result["state"], result["disputed"]) == ("failed", False)
    assert "is not installed" in result["reason"]
