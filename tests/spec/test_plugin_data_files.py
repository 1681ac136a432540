"""How a plug-in's data files and editable installation affect its version."""

import importlib.util

import pytest

from qpunet.spec import optional_decoders
from tests.spec.test_imported_decoder_versions import install_plugin

READING_SOURCE = "open('settings.json')\n"


def mark_known_bug(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@pytest.fixture
def site_directory(tmp_path, monkeypatch):
    (directory := tmp_path / "site-packages").mkdir()
    install_plugin(directory, "first", 1, "mine", "data_plugin")
    monkeypatch.syspath_prepend(directory)
    return directory


@pytest.fixture
def package_directory(site_directory):
    (directory := site_directory / "data_plugin").mkdir()
    (site_directory / "data_plugin.py").rename(directory / "__init__.py")
    importlib.invalidate_caches()
    return directory


def count_versions(path):
    """Return the number of versions that two contents of `path` give the plug-in."""
    versions = set()
    for value in range(2):
        path.write_text(str(value))
        versions.add(optional_decoders.get_decoder_versions()["plugin:mine"])
    return len(versions)


@pytest.mark.parametrize(
    "source",
    [
        "import functools\n@functools.lru_cache\ndef create(): pass",
        "from functools import cache, cached_property",
        "import numba\n@numba.njit(cache=True)\ndef create(): pass",
        "import json; json.dumps(0)",
        "def create():\n    'Save time, and write no file.'",
    ],
)
def test_a_version_covers_the_data_file_of_a_read_only_package(package_directory, source):
    (package_directory / "__init__.py").write_text(READING_SOURCE + source)
    assert count_versions(package_directory / "settings.json") == 2


@mark_known_bug("only a package's data files are listed")
@pytest.mark.parametrize("is_installed", [False, True])
def test_a_version_covers_the_data_file_of_a_single_module(site_directory, is_installed):
    (site_directory / "data_plugin.py").write_text(READING_SOURCE)
    (site_directory / "first.dist-info/RECORD").write_text("settings.json,,\n" * is_installed)
    assert count_versions(site_directory / "settings.json") == 2


@mark_known_bug("an installed file counts as an input")
def test_a_version_omits_an_installed_file_that_the_plugin_writes(
    site_directory, package_directory
):
    (package_directory / "__init__.py").write_text("open('statistics.json', 'w')")
    (site_directory / "first.dist-info/RECORD").write_text("data_plugin/statistics.json,,\n")
    assert count_versions(package_directory / "statistics.json") == 1


@mark_known_bug("an unknown library makes every module reachable")
def test_a_version_omits_the_data_file_of_an_unused_script(package_directory):
    (package_directory / "__init__.py").write_text("import msgspec")
    (package_directory / "plot.py").write_text("open('results.csv')")
    assert count_versions(package_directory / "results.csv") == 1


@pytest.mark.parametrize("location", ["same", "other"])
@pytest.mark.parametrize("has_finder", [False, True])
def test_a_new_editable_version_needs_a_restart_only_in_another_location(
    site_directory, has_finder, location
):
    def install_editable(version, source_directory):
        finder = f"__editable___first_{version.replace('.', '_')}_finder"
        line = f"import {finder}; {finder}.install()" if has_finder else f"{source_directory}\n"
        hooks = {f"__editable__.first-{version}.pth": line}
        if has_finder:
            hooks[f"{finder}.py"] = (
                f"MAPPING = {{'data_plugin': '{source_directory}'}}\n"
                f"PATH_PLACEHOLDER = '__editable__.first-{version}.finder' + \".__path_hook__\"\n"
            )
        for path in list(site_directory.glob("__editable__*")):
            path.unlink()
        for name, text in hooks.items():
            (site_directory / name).write_text(text)
        install_plugin(site_directory, "first", version, "mine", "data_plugin")
        (site_directory / "first.dist-info/RECORD").write_text("".join(f"{x},,\n" for x in hooks))

    install_editable("1.0", site_directory / "same")
    # A second instance of the module reads the import hooks as a new process does.
    module = importlib.util.module_from_spec(optional_decoders.__spec__)
    module.__spec__.loader.exec_module(module)
    install_editable("1.1", site_directory / location)
    expected = "1.1" if location == "same" else optional_decoders.MISSING_VERSION
    assert module.get_decoder_versions()["plugin:mine"].partition("+")[0] == expected
