"""The address that `dashboard` prints."""

import httpx
import pytest

from qpunet import Client
from qpunet.cli.sweep_commands import show_dashboard_url


@pytest.mark.parametrize("endpoint", ["https://example.invalid", "https://example.invalid/a/b"])
def test_the_address_keeps_the_endpoints_path_prefix(endpoint, tmp_path, monkeypatch, capsys):
    def send_request(self, method, path, **options):
        return httpx.Response(200, request=httpx.Request(method, endpoint + path, **options))

    (tmp_path / "client.toml").write_text(f'endpoints = ["{endpoint}"]\ntoken = "abc"')
    monkeypatch.setenv("QPUNET_CONFIG", str(tmp_path / "client.toml"))
    monkeypatch.setattr(Client, "request", send_request)
    show_dashboard_url()
    assert capsys.readouterr().out == f"{endpoint}/#token=abc\n"
