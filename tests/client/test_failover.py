"""What a client does while hosts fail."""

import dataclasses
import http.server
import shutil
import threading

import pytest

from qpunet import Client, QpunetError
from qpunet.client.connection import ClusterUnavailableError
from qpunet.control.replication.high_water_mark import get_mark_path
from qpunet.support.network.identity import list_identities
from tests.support.cluster import RunningCluster, wait_until
from tests.support.commands import run_qpunet


class FailingHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_error(500)


@pytest.mark.xdist_group("shared_cluster")
def test_an_internal_error_is_final_only_if_it_recurs(shared_cluster):
    with http.server.HTTPServer(("127.0.0.1", 0), FailingHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        endpoints = (f"http://127.0.0.1:{server.server_port}", shared_cluster.settings.endpoints[0])
        for _ in range(20):  # Each client starts with a random host.
            with Client(
                dataclasses.replace(shared_cluster.settings, endpoints=endpoints)
            ) as client:
                assert client.list_sweeps(user="nobody") == []
        settings = dataclasses.replace(shared_cluster.settings, endpoints=endpoints[:1])
        with Client(settings) as client, pytest.raises(QpunetError, match=r"^HTTP status 500"):
            client.list_sweeps()
        server.shutdown()


def test_clients_are_told_when_only_leave_or_recover_helps(tmp_path, caplog):
    with RunningCluster(tmp_path) as cluster:
        agents = cluster.list_processes(role="agent")
        shutil.rmtree(tmp_path / "identity" / "host-2")
        agents[2].kill()

        def is_explained():
            reason = cluster.client.get_cluster_status()["hosts"][2]["reason"] or ""
            return "host.json" in reason and "`qpunet cluster leave --host host-2`" in reason

        wait_until(is_explained)
        for identity in list_identities(tmp_path):
            get_mark_path(identity).unlink()  # As a reboot does.
        for agent in agents[:2]:
            agent.kill()
        wait_until(
            lambda: "recover" in (cluster.status_client.get_cluster_status()["reason"] or "")
        )
        with (
            Client(cluster.settings, retry_timeout=8.1) as client,
            pytest.raises(ClusterUnavailableError, match="`qpunet cluster recover`"),
        ):
            client.list_sweeps()
        assert "`qpunet cluster recover`" in caplog.text
        status = run_qpunet("cluster", "status", "--data-dir", tmp_path)
        assert "`qpunet cluster recover`" in status.stderr
