"""Legal but unusual requests, and the application's own set-up."""

import socket
import warnings
from unittest.mock import Mock
from urllib.parse import urlsplit

import pytest

from qpunet.host.server.app import create_app


@pytest.mark.xdist_group("shared_cluster")
@pytest.mark.parametrize(("has_token", "expected_status"), [(False, 401), (True, 422)])
@pytest.mark.parametrize("body", ["", "{}"])
def test_a_content_length_may_have_leading_zeros(shared_cluster, has_token, expected_status, body):
    url = urlsplit(shared_cluster.settings.endpoints[0])
    lines = ["POST /v1/sweeps HTTP/1.1", "Host: a", f"Content-Length: {len(body):05000} "]
    lines += [f"Authorization: Bearer {shared_cluster.settings.token}"] * has_token
    with socket.create_connection((url.hostname, url.port), timeout=120) as stream:
        stream.sendall("\r\n".join([*lines, "", body]).encode())
        assert int(stream.recv(4096).split()[1]) == expected_status


def test_the_application_serves_its_schema_without_viewers_or_warnings():
    with warnings.catch_warnings(action="error"):
        application = create_app(Mock())
    paths = {getattr(route, "path", None) for route in application.routes}
    assert paths & {"/openapi.json", "/docs", "/redoc"} == {"/openapi.json"}
