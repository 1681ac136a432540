"""A plug-in declares in its metadata that it is nondeterministic."""

from qpunet.simulation.decoding.plugins import find_plugin
from qpunet.spec.optional_decoders import get_decoder_versions, list_nondeterministic_decoders


def test_the_group_of_an_entry_point_declares_nondeterminism(tmp_path, monkeypatch):
    (metadata := tmp_path / "mine-1.dist-info").mkdir()
    (metadata / "METADATA").write_text("Name: mine\nVersion: 1\n")
    (metadata / "entry_points.txt").write_text(
        "[qpunet.decoders]\nexact = unimportable:create\nboth = unimportable:create\n"
        "[qpunet.nondeterministic_decoders]\n"
        "random = unimportable:create\nboth = unimportable:create\n"
    )
    (tmp_path / "unimportable.py").write_text("raise ImportError")
    monkeypatch.syspath_prepend(tmp_path)
    assert list_nondeterministic_decoders() == {"plugin:random", "plugin:both"}
    assert get_decoder_versions().keys() >= {"plugin:exact", "plugin:random", "plugin:both"}
    assert find_plugin("random").target == "unimportable:create"
