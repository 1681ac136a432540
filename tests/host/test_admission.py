"""Limits on each user's requests, and what a host tells a client that waits."""

import contextlib
import select
import socket
import urllib.parse

import pytest

from qpunet.host.server.admission import RateLimiter
from qpunet.operations.client_file import HEARTBEAT_HEADER
from qpunet.operations.launcher import ClusterSize
from tests.support.cluster import RunningCluster, create_sweep

pytestmark = pytest.mark.xdist_group("shared_cluster")


@pytest.fixture
def start_request(shared_cluster):
    """Sends the head of a request to the first host, and returns the socket."""
    url = urllib.parse.urlsplit(shared_cluster.settings.endpoints[0])
    with contextlib.ExitStack() as streams:

        def start(client, target, *headers):
            stream = streams.enter_context(socket.create_connection((url.hostname, url.port), 20))
            authorization = f"Authorization: Bearer {client.settings.token}"
            lines = [f"{target} HTTP/1.1", "Host: qpunet", authorization, *headers, "", ""]
            stream.sendall("\r\n".join(lines).encode())
            return stream

        yield start


def read_status(stream):
    return int(stream.recv(1 << 16).split()[1])


def count_replies(streams):
    return len(select.select(streams, [], [], 0)[0])


def test_the_rate_limit_allows_a_burst_and_then_the_rate():
    limiter = RateLimiter(rate=4)
    assert [limiter.acquire("ada", now=100) for _ in range(22)] == [0] * 20 + [0.25] * 2
    assert limiter.acquire("grace", now=100) == 0
    assert [limiter.acquire("ada", now=100.5) for _ in range(3)] == [0, 0, 0.25]


def test_a_flood_is_limited_for_its_user_only(tmp_path):
    with RunningCluster(tmp_path, ClusterSize(hosts=1, cores=1, request_rate=1)) as cluster:
        _, client = cluster.add_user()
        session = cluster.open_session(token=client.settings.token)
        replies = (session.get("/v1/sweeps") for _ in range(100))
        limited = next(reply for reply in replies if reply.status_code == 429)
        assert limited.headers["Retry-After"] == "1"
        assert cluster.open_session().get("/v1/sweeps").status_code == 200
        assert client.list_sweeps() == []


def test_a_request_beyond_its_users_slots_waits_with_heartbeats(shared_cluster, start_request):
    (_, busy), (_, other) = shared_cluster.add_user(), shared_cluster.add_user()
    headers = ("Content-Length: 9", "Expect: 100-continue")
    uploads = [start_request(busy, "POST /v1/sweeps", *headers) for _ in range(32)]
    assert {read_status(upload) for upload in uploads} == {100}
    target = "POST /v1/sweeps/unknown/cancel"
    queued = start_request(busy, target)
    assert read_status(start_request(busy, target, f"{HEARTBEAT_HEADER}: 1")) == 102
    assert read_status(start_request(other, target)) == 404
    assert count_replies([queued]) == 0
    uploads[0].close()
    assert read_status(queued) == 404


def test_a_users_slow_uploads_leave_memory_for_another_user(shared_cluster, start_request):
    (_, slow), (_, other) = shared_cluster.add_user(), shared_cluster.add_user()
    for size_mib in (256, 128):
        headers = f"Content-Length: {size_mib << 20}", f"{HEARTBEAT_HEADER}: 1"
        upload = start_request(slow, "POST /v1/sweeps", *headers)
        upload.sendall(b" " * ((1 << 20) + 1))
        assert read_status(upload) == 102
    upload = start_request(other, "POST /v1/sweeps", "Transfer-Encoding: chunked")
    upload.sendall(b"%x\r\n%s\r\n0\r\n\r\n" % (2 << 20, b" " * (2 << 20)))
    assert read_status(upload) == 422


def test_long_polls_hold_no_slot(shared_cluster, start_request):
    _, client = shared_cluster.add_user()
    decoders = shared_cluster.list_processes(role="decoder")
    with contextlib.ExitStack() as cleanup:
        for decoder in decoders:  # The sweep's revision then stays the same.
            decoder.suspend()
            cleanup.callback(decoder.resume)
        sweep_id = client.submit(create_sweep(seed=810))
        cleanup.callback(client.cancel, sweep_id)
        progress = next(p for p in client.watch_progress(sweep_id) if p["state"] == "running")
        target = f"GET /v1/sweeps/{sweep_id}/progress?wait=60&revision={progress['revision']}"
        polls = [start_request(client, target) for _ in range(10)]
        assert read_status(start_request(client, "GET /v1/sweeps?limit=1")) == 200
        assert count_replies(polls) == 0
    assert {read_status(poll) for poll in polls} == {200}


def test_endless_headers_are_refused(shared_cluster, start_request):
    with pytest.raises(ConnectionError):
        start_request(shared_cluster.client, "GET /health", f"Padding: {'x' * (64 << 20)}")
