"""The version that a process records for a plug-in whose upgrade changes its entry points."""

import importlib
import runpy
import sys
from types import SimpleNamespace

import pytest

from qpunet.spec import optional_decoders


@pytest.fixture
def decoders(tmp_path, monkeypatch):
    """A copy of `optional_decoders` without recorded versions, as in a new process."""
    monkeypatch.syspath_prepend(tmp_path)
    yield SimpleNamespace(**runpy.run_path(optional_decoders.__file__))
    sys.modules.pop("first_plugin", None)


def install_plugin(directory, distribution, version, name, module):
    metadata = directory / f"{distribution}.dist-info"
    metadata.mkdir(exist_ok=True)
    (metadata / "METADATA").write_text(f"Name: {distribution}\nVersion: {version}\n")
    (metadata / "entry_points.txt").write_text(f"[qpunet.decoders]\n{name} = {module}:create\n")
    (directory / f"{module}.py").write_text(f"NAME = {name!r}\n")
    importlib.invalidate_caches()


@pytest.mark.parametrize("is_imported", [False, True])
@pytest.mark.parametrize(
    ("distribution", "version", "module", "is_related"),
    [
        ("first", 1, "first_plugin", True),
        ("first", 2, "first_plugin", True),
        ("first", 2, "second_plugin", True),
        ("second", 1, "first_plugin", True),
        ("second", 2, "second_plugin", False),
    ],
)
def test_a_new_entry_point_has_the_imported_version_of_its_package(
    decoders, tmp_path, is_imported, distribution, version, module, is_related
):
    install_plugin(tmp_path, "first", 1, "original", "first_plugin")
    install_plugin(tmp_path, "second", 1, "unused", "unused_plugin")
    decoders.record_importable_versions()
    if is_imported:
        importlib.import_module("first_plugin")
    install_plugin(tmp_path, distribution, version, "added", module)
    decoders.record_importable_versions()
    installed_version = decoders.get_decoder_versions()["plugin:added"]
    if is_imported and is_related:
        with pytest.raises(decoders.DecoderChangedError, match=r"a node has version 1\+"):
            decoders.require_imported_version("plugin:added", installed_version)
    else:
        decoders.require_imported_version("plugin:added", installed_version)
