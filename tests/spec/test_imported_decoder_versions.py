"""Which changes of a plug-in's files change its version, and which need a new process."""

import importlib

import pytest

from qpunet.nodes.imported_decoders import ImportedDecoders
from qpunet.spec.optional_decoders import MISSING_VERSION, get_decoder_versions


@pytest.fixture(autouse=True)
def extend_import_path(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)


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
def test_a_new_entry_point_of_an_imported_package_needs_a_new_process(
    tmp_path, is_imported, distribution, version, module, is_related
):
    install_plugin(tmp_path, "first", 1, "original", "first_plugin")
    install_plugin(tmp_path, "second", 1, "unused", "unused_plugin")
    decoders = ImportedDecoders()
    if is_imported:
        assert decoders.register_use("plugin:original", get_decoder_versions()["plugin:original"])
    install_plugin(tmp_path, distribution, version, "added", module)
    is_usable = decoders.register_use("plugin:added", get_decoder_versions()["plugin:added"])
    assert is_usable != (is_imported and is_related)


def test_a_reverted_edit_needs_a_new_process(tmp_path):
    install_plugin(tmp_path, "first", 1, "mine", "first_plugin")
    decoders, version = ImportedDecoders(), get_decoder_versions()["plugin:mine"]
    assert decoders.register_use("plugin:mine", version)
    assert decoders.register_use("plugin:mine", version)
    change_time_ns = (path := tmp_path / "first_plugin.py").stat().st_mtime_ns
    while path.stat().st_mtime_ns == change_time_ns:
        path.write_bytes(path.read_bytes())
    assert not decoders.register_use("plugin:mine", version)
    assert ImportedDecoders().register_use("plugin:mine", version)


def test_a_change_of_permissions_needs_no_new_process(tmp_path):
    install_plugin(tmp_path, "first", 1, "mine", "first_plugin")
    decoders, version = ImportedDecoders(), get_decoder_versions()["plugin:mine"]
    assert decoders.register_use("plugin:mine", version)
    change_time_ns = (path := tmp_path / "first_plugin.py").stat().st_ctime_ns
    while path.stat().st_ctime_ns == change_time_ns:
        path.chmod(0o755)
    assert decoders.register_use("plugin:mine", version)


def test_another_target_of_an_entry_point_is_another_version(tmp_path):
    install_plugin(tmp_path, "first", 1, "mine", "first_plugin")
    version = get_decoder_versions()["plugin:mine"]
    path = tmp_path / "first.dist-info" / "entry_points.txt"
    path.write_text(path.read_text().replace(":create", ":create_other"))
    assert get_decoder_versions()["plugin:mine"] != version


@pytest.mark.parametrize(
    ("files", "is_reachable"),
    [
        ({"__init__.py": "import os, sinter  # See other.py."}, False),
        ({"__init__.py": "from . import core", "core.py": "import edited_plugin"}, False),
        ({"plot.py": "import matplotlib, edited_plugin.other", "results.csv": ""}, False),
        ({"__init__.py": "from .core import *", "core.py": "def f(): from . import other"}, True),
        ({"__init__.py": "__all__ = ['other']"}, True),
        ({"__init__.py": "from importlib import import_module"}, True),
        ({"__init__.py": "import subprocess"}, True),
        ({"__init__.py": "import numpy; numpy.load('model', allow_pickle=True)"}, True),
        ({"__init__.py": "import os, torch"}, True),
        ({"__init__.py": "print(__file__)"}, True),
        ({"__init__.py": "def"}, True),
        ({"extension.so": ""}, True),
    ],
)
def test_a_version_covers_the_files_that_a_plugin_may_execute(tmp_path, files, is_reachable):
    (package := tmp_path / "edited_plugin").mkdir()
    for name, text in ({"__init__.py": ""} | files).items():
        (package / name).write_text(text)
    install_plugin(tmp_path, "first", 1, "mine", package.name)
    versions = {get_decoder_versions()["plugin:mine"]}
    for value in range(2):
        (package / "other.py").write_text(f"VALUE = {value}\n")
        versions.add(get_decoder_versions()["plugin:mine"])
    assert len(versions) == (3 if is_reachable else 1)


def test_a_new_editable_installation_does_not_name_the_former_code(tmp_path):
    install_plugin(tmp_path, "first", 2, "mine", "first_plugin")
    (tmp_path / "first.pth").write_text(str(tmp_path / "checkout"))
    (tmp_path / "first.dist-info" / "RECORD").write_text("first.pth,,\n")
    assert get_decoder_versions()["plugin:mine"] == MISSING_VERSION


def test_a_version_covers_a_second_top_level_module(tmp_path):
    install_plugin(tmp_path, "first", 1, "mine", "first_plugin")
    (tmp_path / "first_plugin.py").write_text("import first_core\n")
    versions = set()
    for value in range(2):
        (tmp_path / "first_core.py").write_text(f"VALUE = {value}\n")
        versions.add(get_decoder_versions()["plugin:mine"])
    assert len(versions) == 2


@pytest.mark.parametrize(
    ("source", "name", "is_installed", "is_covered"),
    [
        ("open('settings.json')", "edited_plugin/settings.json", False, True),
        ("open('decoder.log', 'a')", "edited_plugin/decoder.log", False, False),
        ("import numpy; numpy.save('table.npy', 0)", "edited_plugin/table.npy", False, False),
        ("print(__file__)", "edited_plugin/results.csv", False, False),
        ("print(__file__)", "edited_plugin/weights_5.npy", True, True),
        ("from . import core", "edited_plugin/core.abi3.so", False, True),
        ("from .linked import core", "../common/core.py", False, True),
        ("import sibling.core", "sibling/core.py", True, True),
        ("import sibling.core", "sibling/core.py", False, False),
    ],
)
@pytest.mark.parametrize("size", [1, 1 << 20])
def test_a_version_covers_a_plugins_inputs_but_not_its_outputs(
    tmp_path, monkeypatch, source, name, is_installed, is_covered, size
):
    site = tmp_path / "site-packages"
    for directory in (site / "edited_plugin", site / "sibling", tmp_path / "common"):
        directory.mkdir(parents=True)
    for link in (site / "edited_plugin" / "linked", tmp_path / "common" / "cycle"):
        link.symlink_to(tmp_path / "common")
    (site / "edited_plugin" / "__init__.py").write_text(source)
    install_plugin(site, "first", 1, "mine", "edited_plugin")
    (site / "first.dist-info" / "RECORD").write_text(f"{name},,\n" * is_installed)
    monkeypatch.syspath_prepend(site)
    versions = set()
    for value in range(2):
        (site / name).write_text("#" * (size + value))
        versions.add(get_decoder_versions()["plugin:mine"])
    assert len(versions) == 1 + is_covered


@pytest.mark.xfail(reason="a version covers one distribution", strict=True, raises=AssertionError)
def test_a_version_covers_an_imported_distribution(tmp_path, monkeypatch):
    (site := tmp_path / "site-packages").mkdir()
    install_plugin(site, "first", 1, "mine", "first_plugin")
    (site / "first_plugin.py").write_text("import second_core\n")
    monkeypatch.syspath_prepend(site)
    versions = set()
    for version in (1, 10):
        install_plugin(site, "second", version, f"unused{version}", "second_core")
        versions.add(get_decoder_versions()["plugin:mine"])
    assert len(versions) == 2
