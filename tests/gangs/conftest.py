import pytest

from tests.support.decoder_plugins import install_plugins
from tests.support.node_pools import build_program


@pytest.fixture
def build_plugin_program(tmp_path, monkeypatch):
    install_plugins(tmp_path / "plugins", monkeypatch)
    return lambda name: build_program(tmp_path / name, decoder=f"plugin:{name}")
