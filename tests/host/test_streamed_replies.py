"""Long replies and large uploads on a real cluster."""

import contextlib
import http.client
import itertools
import json
from dataclasses import replace
from urllib.parse import urlsplit

import psutil
import pytest

from qpunet.operations.client_file import HEARTBEAT_HEADER
from tests.support.cluster import SMALL_SIZE, RunningCluster, create_sweep

pytestmark = pytest.mark.xdist_group("streamed_replies")

CONFIGURATION_COUNT = 100
LINKS = [list(pair) for pair in itertools.combinations(range(260), 2)]
"""About 300 KB, so that each result needs a subprocess, and all exceed a socket's buffers."""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    size = replace(SMALL_SIZE, hosts=1, cores=0)
    with RunningCluster(tmp_path_factory.mktemp("cluster"), size) as running_cluster:
        yield running_cluster


def store_sweep(cluster, configuration_count=CONFIGURATION_COUNT):
    body = json.loads(create_sweep().submission.model_dump_json())
    configuration = body["configurations"][0] | {"network": {"qpu_count": 260, "topology": LINKS}}
    body["configurations"] = [configuration | {"seed": x} for x in range(configuration_count)]
    return cluster.client.request("POST", "/v1/sweeps", json=body).json()["sweep_id"]


def start_request(cluster, method, path, headers):
    url = urlsplit(cluster.settings.endpoints[0])
    connection = http.client.HTTPConnection(url.hostname, url.port, timeout=120)
    connection.putrequest(method, path)
    for header in ({"Authorization": f"Bearer {cluster.settings.token}"} | headers).items():
        connection.putheader(*header)
    connection.endheaders()
    return connection


def test_a_slow_reader_sees_one_position_and_a_deletion_breaks_off_its_reply(cluster):
    path = f"/v1/sweeps/{(sweep_id := store_sweep(cluster))}"
    first, second = (start_request(cluster, "GET", path, {}).getresponse() for _ in range(2))
    assert first.getheader("Content-Length") is None
    cluster.client.cancel(sweep_id)
    document = json.loads(first.read())
    assert {x["state"] for x in (document, *document["configurations"])} == {"queued"}
    parameters = [result["parameters"] for result in document["configurations"]]
    assert [x["seed"] for x in parameters] == list(range(CONFIGURATION_COUNT))
    assert all(x["network.topology"] == LINKS for x in parameters)
    cluster.client.request("DELETE", path)
    with pytest.raises(http.client.IncompleteRead):
        second.read()
    assert cluster.open_session().get(path).status_code == 410


def test_a_reply_that_waits_for_its_next_part_has_heartbeats(cluster):
    path = f"/v1/sweeps/{store_sweep(cluster, 40)}"
    [agent] = cluster.list_processes(role="agent")
    [server] = [x for x in agent.children() if "qpunet.host.subprocess_main" in x.cmdline()]
    headers = {HEARTBEAT_HEADER: "1"}
    with cluster.open_session().stream("GET", path, headers=headers, timeout=120) as reply:
        chunks, content = reply.iter_raw(), b""
        server.suspend()
        while not content.endswith(b"} "):
            content += next(chunks)
        with contextlib.suppress(psutil.NoSuchProcess):
            server.resume()
        assert len(json.loads(content + b"".join(chunks))["configurations"]) == 40


def test_uploads_beyond_the_memory_budget_wait_and_small_ones_pass(cluster):
    size_bytes, part = 250 << 20, b" " * (64 << 20)
    headers = {"Content-Length": size_bytes}
    first, second = (start_request(cluster, "POST", "/v1/sweeps", headers) for _ in range(2))
    first.send(part)
    second.sock.settimeout(3)
    with pytest.raises(TimeoutError):
        second.send(part)
    assert cluster.open_session().post("/v1/sweeps", content=part[: 2 << 20]).status_code == 422
    first.close()
    second.sock.settimeout(120)
    second.send(part)
    second.close()
