import pytest

_PLUGINS = {
    "sinter-pymatching": "PyMatchingDecoder",
    "files": "FileDecoder",
    "unpacked": "UnpackedFileDecoder",
    "discarding": "DiscardingDecoder",
    "malformed": "MalformedDecoder",
}


@pytest.fixture
def installed_plugins(tmp_path, monkeypatch):
    """Put a distribution with the decoders of `tests.support.sinter_decoders` on `sys.path`."""
    distribution = tmp_path / "example_decoders-1.0.dist-info"
    distribution.mkdir()
    (distribution / "METADATA").write_text("Name: example-decoders\nVersion: 1.0\n")
    lines = [f"{name} = tests.support.sinter_decoders:{value}" for name, value in _PLUGINS.items()]
    (distribution / "entry_points.txt").write_text("\n".join(["[qpunet.decoders]", *lines]))
    monkeypatch.syspath_prepend(tmp_path)
