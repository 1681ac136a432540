"""The client's retry deadline, on a simulated clock and transport."""

import types

import httpx
import pytest

from qpunet import Client, QpunetError
from qpunet.client import connection
from qpunet.operations.client_file import ClientSettings

SETTINGS = ClientSettings(tuple(f"http://host-{index}.invalid" for index in range(3)), "token")


@pytest.fixture
def clock(monkeypatch):
    def advance_time(duration_s):
        state.now += duration_s

    state = types.SimpleNamespace(now=0.0, monotonic=lambda: state.now, sleep=advance_time)
    monkeypatch.setattr(connection, "time", state)
    return state


@pytest.fixture
def create_client(monkeypatch):
    def create(handle_request, **options):
        session = httpx.Client(transport=httpx.MockTransport(handle_request), trust_env=False)
        monkeypatch.setattr(connection, "_open_session", lambda _: session)
        return Client(SETTINGS, **options)

    return create


@pytest.mark.parametrize(
    ("fault", "options", "expected_s"),
    [
        ("paused", {"retry_timeout": 20}, 20),
        ("paused", {}, 120),
        ("throttled", {"retry_timeout": 20}, 20),
        ("stopped", {"retry_timeout": 20}, 20),
        ("stopped", {}, 5),
    ],
)
def test_a_request_is_retried_for_retry_timeout(clock, create_client, fault, options, expected_s):
    def handle_request(request):
        if fault == "throttled":
            return httpx.Response(429, headers={"Retry-After": "600"})
        if fault == "stopped":
            raise httpx.ConnectError("connection refused")
        clock.sleep(request.extensions["timeout"]["read"])
        raise httpx.ReadTimeout("timed out")

    with pytest.raises(QpunetError, match="no host of the cluster answered"):
        create_client(handle_request, **options).list_sweeps()
    assert expected_s <= clock.now <= expected_s + 3


def test_every_host_is_asked_once_whatever_the_retry_timeout(create_client):
    hosts = []

    def handle_request(request):
        hosts.append(request.url.host)
        return httpx.Response(200 if len(hosts) == 3 else 503, json={"sweeps": []})

    assert create_client(handle_request, retry_timeout=0).list_sweeps() == []
    assert len(set(hosts)) == 3


def test_an_upload_waits_for_a_host_that_does_not_read_it_yet(clock, create_client):
    def handle_request(request):
        if clock.now > 60:
            return httpx.Response(200)
        clock.sleep(request.extensions["timeout"]["write"])
        raise httpx.WriteTimeout("timed out")

    assert create_client(handle_request).request("POST", "/v1/sweeps", json=b"{}").is_success
