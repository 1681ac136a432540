"""What the copy of a plug-in holds, what its version covers, and what a process then imports."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from qpunet.spec.optional_decoders import get_decoder_versions, get_optional_decoders
from qpunet.spec.plugin_copies import freeze_decoders
from tests.support.plugin_packages import install_distribution, write_files

LOAD_SCRIPT = """
from qpunet.simulation.decoding.frozen_imports import use_frozen_imports
from qpunet.simulation.decoding.plugins import import_plugin

with use_frozen_imports("plugin:mine"):
    print(import_plugin("mine")())
"""
READING_SOURCE = """
from pathlib import Path

def create():
    return Path(__file__).with_name("settings.json").read_text()
"""
IMPORTING_SOURCE = "def create():\n    import {0}\n    return {0}.VALUE\n"


@pytest.fixture
def site_directory(tmp_path, monkeypatch):
    (directory := tmp_path / "site-packages").mkdir()
    monkeypatch.syspath_prepend(directory)
    return directory


@pytest.fixture
def source_directory(tmp_path, site_directory, monkeypatch):
    """The source of an editable installation of `plugin:mine`."""
    (directory := tmp_path / "project").mkdir()
    files = {"mine.pth": f"{directory}\n"}
    install_distribution(site_directory, "mine", files, target="mine:create", is_editable=True)
    monkeypatch.syspath_prepend(directory)
    return directory


@pytest.fixture
def read_version(tmp_path):
    """Return a function that gives the version of `plugin:mine` on a machine that starts now."""

    def read():
        with freeze_decoders(tmp_path):
            return get_decoder_versions()["plugin:mine"]

    return read


def install_plugin(site_directory, files, target="mine:create", **options):
    install_distribution(site_directory, "mine", files, target=target, **options)


def call_plugin(prologue=""):
    """Return the last line that a new process prints when it calls the entry point."""
    script = f"import sys\nsys.path[:] = {sys.path!r}\n{prologue}\n{LOAD_SCRIPT}"
    process = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    return (process.stdout + process.stderr).splitlines()[-1]


def count_versions(read_version, path):
    """Return the number of versions that two contents of `path` give the plug-in."""
    versions = set()
    for value in range(2):
        write_files(path.parent, {path.name: f"VALUE = {value}\n"})
        versions.add(read_version())
    return len(versions)


@pytest.mark.parametrize(
    ("name", "is_installed", "is_covered"),
    [
        ("mine/other.py", False, True),
        ("mine/settings.json", False, True),
        ("mine/models/weights_5.npy", True, True),
        ("mine/core.abi3.so", False, True),
        ("mine/__pycache__/other.pyc", True, False),
        ("../common/core.py", False, True),
        ("../bin/mine", True, False),
        ("sibling/core.py", True, True),
        ("sibling/core.py", False, False),
        ("settings.json", True, True),
    ],
)
def test_a_version_covers_an_installed_package(
    tmp_path, site_directory, read_version, name, is_installed, is_covered
):
    install_plugin(site_directory, {"mine/__init__.py": ""} | ({name: ""} if is_installed else {}))
    (tmp_path / "common").mkdir(exist_ok=True)
    for link in (site_directory / "mine" / "linked", tmp_path / "common" / "cycle"):
        link.symlink_to(tmp_path / "common")
    (site_directory / "mine" / "dangling").symlink_to("missing")
    assert count_versions(read_version, site_directory / name) == 1 + is_covered


@pytest.mark.parametrize(
    ("name", "is_covered"),
    [
        ("mine/data/settings.json", True),
        ("second_module.py", True),
        ("second_package/settings.json", True),
        ("namespace/core.py", True),
        ("slurm-7.out", False),
        ("results/results.csv", False),
        ("mine/.git/index", False),
        ("environment/lib/module.py", False),
        ("json.py", False),
    ],
)
def test_a_version_covers_the_packages_of_a_source_directory(
    source_directory, read_version, name, is_covered
):
    names = "mine/__init__.py", "second_package/__init__.py", "environment/pyvenv.cfg"
    write_files(source_directory, dict.fromkeys(names, ""))
    assert count_versions(read_version, source_directory / name) == 1 + is_covered


@pytest.mark.parametrize("is_installed", [False, True])
def test_a_version_covers_the_data_file_of_a_single_module(
    site_directory, read_version, is_installed
):
    files = {"mine.py": READING_SOURCE} | ({"settings.json": ""} if is_installed else {})
    install_plugin(site_directory, files)
    install_distribution(site_directory, "unrelated", {"LICENSE": ""})
    assert count_versions(read_version, site_directory / "settings.json") == 2
    assert count_versions(read_version, site_directory / "LICENSE") == 1


def test_a_version_covers_the_entry_point_and_not_the_location(
    tmp_path, site_directory, read_version, monkeypatch
):
    install_plugin(site_directory, {"mine/__init__.py": ""})
    version = read_version()
    monkeypatch.syspath_prepend(other_directory := site_directory.rename(tmp_path / "other"))
    assert read_version() == version
    install_plugin(other_directory, {"mine/__init__.py": ""}, "mine:create_other")
    assert read_version() != version


@pytest.mark.parametrize("module_file", ["library.py", "library.abi3.so"])
@pytest.mark.parametrize(
    ("requirement", "is_covered"),
    [
        ("Library>=1", True),
        ("library; extra == 'fast'", True),
        ("wrapper[fast]", True),
        ("wrapper", False),
        ("library; python_version < '3'", False),
    ],
)
def test_a_version_covers_a_required_distribution(
    site_directory, read_version, module_file, requirement, is_covered
):
    install_plugin(site_directory, {"mine.py": ""}, requirements=[requirement, "absent", "sinter"])
    requirements = ["mine", "library; extra == 'fast'"]
    install_distribution(site_directory, "wrapper", {"wrapper.py": ""}, requirements=requirements)
    versions = set()
    for version in (1, 10):
        install_distribution(site_directory, "library", {module_file: ""}, version=version)
        versions.add(read_version())
    assert len(versions) == 1 + is_covered


@pytest.mark.parametrize("is_editable", [False, True])
def test_a_process_imports_a_dependency_as_of_the_start(
    tmp_path, site_directory, read_version, monkeypatch, is_editable
):
    files = {"mine/__init__.py": IMPORTING_SOURCE.format("core")}
    install_plugin(site_directory, files, requirements=["library"])
    directory = tmp_path / "library" if is_editable else site_directory
    files = {"library.pth": str(directory)} if is_editable else {"core.py": None}
    install_distribution(site_directory, "library", files, is_editable=is_editable)
    write_files(directory, {"core.py": "VALUE = 'old'"})
    monkeypatch.syspath_prepend(directory)
    with freeze_decoders(tmp_path):
        version = get_decoder_versions()["plugin:mine"]
        write_files(directory, {"core.py": "VALUE = 'newer'"})
        assert call_plugin() == "old"
    assert read_version() != version


def test_a_changed_native_library_is_not_imported(tmp_path, site_directory):
    files = {"mine/__init__.py": IMPORTING_SOURCE.format("library")}
    install_plugin(site_directory, files, requirements=["library"])
    files = {"library/__init__.py": "VALUE = 'old'", "library/core.so": ""}
    install_distribution(site_directory, "library", files)
    with freeze_decoders(tmp_path):
        assert call_plugin() == "old"
        install_distribution(site_directory, "library", files, version=2)
        assert "needs library 1, but the installed version has changed to 2" in call_plugin()


@pytest.mark.parametrize("module", ["mine", "mine.core", "namespace.mine"])
def test_a_process_imports_the_copy_of_an_editable_installation(
    tmp_path, site_directory, source_directory, module
):
    files = {"mine.pth": str(source_directory)}
    install_plugin(site_directory, files, f"{module}:create", is_editable=True)
    path = source_directory / f"{module.replace('.', '/')}.py"
    write_files(path.parent, {path.name: READING_SOURCE, "settings.json": "old"})
    try:
        with freeze_decoders(tmp_path):
            write_files(path.parent, {path.name: "raise ImportError", "settings.json": "new"})
            assert call_plugin() == "old"
            shutil.rmtree(source_directory)
            shutil.rmtree(site_directory)
            assert call_plugin() == "old"
    finally:
        sys.modules.pop(module.partition(".")[0], None)


def test_the_copy_precedes_an_import_hook(tmp_path, source_directory):
    files = {"mine/__init__.py": "from .core import create", "mine/core.py": READING_SOURCE}
    write_files(source_directory, files | {"mine/settings.json": "old"})
    hook = f"""
from importlib.machinery import PathFinder
class Finder:
    def find_spec(name, path=None, target=None):
        directory = {str(source_directory)!r} + "/mine" * ("." in name)
        return PathFinder.find_spec(name, [directory]) if name.startswith("mine") else None
sys.meta_path.insert(0, Finder)
"""
    with freeze_decoders(tmp_path):
        write_files(source_directory, {"mine/settings.json": "new"})
        assert call_plugin(hook) == "old"


def test_a_plugins_subprocess_imports_the_copy(tmp_path, source_directory):
    source = (
        "import subprocess, sys\n"
        "def create(): return subprocess.check_output([sys.executable, '-m', 'mine.tool'])"
    )
    write_files(source_directory, {"mine/__init__.py": source, "mine/tool.py": "print('old')"})
    with freeze_decoders(tmp_path):
        write_files(source_directory, {"mine/tool.py": "print('new')"})
        assert call_plugin() == repr(b"old\n")


def test_a_version_omits_what_the_plugin_writes(tmp_path, site_directory, read_version):
    source = READING_SOURCE.replace("read_text()", "write_text('1234')")
    install_plugin(site_directory, {"mine/__init__.py": source, "mine/settings.json": ""})
    (site_directory / "mine/settings.json").chmod(0o444)
    version = read_version()
    with freeze_decoders(tmp_path):
        assert call_plugin() == "4"
        assert get_decoder_versions()["plugin:mine"] == version
    assert read_version() == version


def test_code_outside_the_copy_never_runs_under_its_version(tmp_path, source_directory):
    with freeze_decoders(tmp_path):
        write_files(source_directory, {"mine.py": "def create(): return 'new'"})
        assert "was not copied when the machine started" in call_plugin()
    with freeze_decoders(tmp_path):
        shutil.rmtree(*get_optional_decoders()["plugin:mine"].directories)
        assert "was deleted; restart" in call_plugin()


def test_a_plugin_that_cannot_be_copied_stops_no_other(tmp_path, site_directory, caplog):
    install_plugin(site_directory, {"mine.py": ""}, requirements=["=invalid"])
    install_distribution(site_directory, "other", {"other.py": ""}, target="other:create")
    with freeze_decoders(tmp_path):
        assert get_decoder_versions().keys() & {"plugin:mine", "plugin:other"} == {"plugin:other"}
    assert 'decoder "plugin:mine" is unavailable' in caplog.text


def test_a_copy_keeps_scripts_executable_and_is_deleted(tmp_path, site_directory):
    install_plugin(site_directory, {"mine/__init__.py": "", "mine/solver": ""})
    (site_directory / "mine/solver").chmod(0o755)
    (tmp_path / "plugin-copy.of-a-killed-machine").mkdir()
    with freeze_decoders(tmp_path):
        [directory] = get_optional_decoders()["plugin:mine"].directories
        assert os.access(Path(directory, "mine/solver"), os.X_OK)
    assert list(tmp_path.iterdir()) == [site_directory]
