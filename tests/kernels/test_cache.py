"""The kernel cache on a home directory that different machines share."""

import os
import subprocess
import sys

import pytest

MODULE = """
from qpunet.simulation.kernels.jit import kernel

@kernel
def halve(value):
    return value // 2
"""
# The hook makes every process look up the cache before any of them has written to it.
SCRIPT = """
import pathlib, sys, time
from shared_kernel import halve

def wait_for_other_writers(event, arguments):
    if event == "os.rename" and ".nb" in str(arguments[1]):
        pathlib.Path(f"{sys.argv[2]}.writer").touch()
        while len(list(pathlib.Path().glob("*.writer"))) < 3:
            time.sleep(0.01)

sys.addaudithook(wait_for_other_writers)
value = {"int": 7, "float": 7.0}[sys.argv[1]]
print(halve(value), sum(halve.dispatcher.stats.cache_hits.values()))
"""
MACHINES = [("int", {}), ("float", {}), ("int", {"NUMBA_CPU_NAME": "generic"})]


def run_machines(directory):
    """Return each machine's result and number of cache hits."""
    processes = [
        subprocess.Popen(
            [sys.executable, "-c", SCRIPT, argument_type, str(index)],
            cwd=directory,
            env=os.environ | variables | {"NUMBA_CACHE_DIR": str(directory / "cache")},
            stdout=subprocess.PIPE,
            text=True,
        )
        for index, (argument_type, variables) in enumerate(MACHINES)
    ]
    return [process.communicate()[0].strip() for process in processes]


def test_concurrent_writers_keep_their_own_code_and_damaged_files_are_replaced(tmp_path):
    (tmp_path / "shared_kernel.py").write_text(MODULE)
    assert run_machines(tmp_path) == ["3 0", "3.0 0", "3 0"]
    assert run_machines(tmp_path) == ["3 1", "3.0 1", "3 1"]
    for path, size in zip(tmp_path.rglob("*.nbc"), (0, 4, 1000), strict=True):
        os.truncate(path, size)
    assert run_machines(tmp_path) == ["3 0", "3.0 0", "3 0"]


# Root ignores permissions, so the script refuses writes as a read-only mount does.
READ_ONLY_SCRIPT = """
import errno, os, sys

def is_read_only(path):
    return len(sys.argv) > 1 and str(path).startswith(sys.argv[1])

def refuse_writes(event, arguments):
    is_write = event == "os.mkdir" or (event == "open" and arguments[2] & os.O_ACCMODE)
    if is_write and is_read_only(arguments[0]):
        raise OSError(errno.EROFS, os.strerror(errno.EROFS))

sys.addaudithook(refuse_writes)
os.access = lambda path, mode, access=os.access: not is_read_only(path) and access(path, mode)
from shared_kernel import halve

for value in (7, 7.0)[: len(sys.argv)]:
    print(halve(value), sum(halve.dispatcher.stats.cache_hits.values()))
"""


@pytest.mark.parametrize("variable", ["XDG_CACHE_HOME", "NUMBA_CACHE_DIR"])
def test_a_read_only_cache_is_read_and_missing_kernels_are_stored_elsewhere(tmp_path, variable):
    def run_script(*arguments):
        command = [sys.executable, "-c", READ_ONLY_SCRIPT, *arguments]
        return subprocess.check_output(command, cwd=tmp_path, env=environment, text=True)

    (tmp_path / "shared_kernel.py").write_text(MODULE)
    environment = {name: text for name, text in os.environ.items() if name != "NUMBA_CACHE_DIR"}
    environment |= {"TMPDIR": str(tmp_path), "XDG_CACHE_HOME": str(tmp_path / "home")}
    environment[variable] = str(tmp_path / "mount")
    assert run_script() == "3 0\n"
    assert run_script(tmp_path / "mount") == "3 1\n3.0 1\n"
    assert run_script(tmp_path / "mount") == "3 1\n3.0 2\n"


def test_cached_kernels_load_before_their_first_call_until_their_source_changes(tmp_path):
    script = """
from qpunet.simulation.kernels.jit import load_cached_kernels
from shared_kernel import halve

load_cached_kernels()
print(len(halve.dispatcher.signatures), halve(7), halve(7.0))
"""

    def run_script(module_text):
        (tmp_path / "shared_kernel.py").write_text(module_text)
        environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}
        command = [sys.executable, "-B", "-c", script]
        return subprocess.check_output(command, cwd=tmp_path, env=environment, text=True).strip()

    assert run_script(MODULE) == "0 3 3.0"
    assert run_script(MODULE) == "2 3 3.0"
    assert run_script(MODULE.replace("// 2", "// 3")) == "0 2 2.0"


# Root ignores permissions, so the script refuses every access below its argument.
PRIVATE_SCRIPT = """
import errno, os, sys

def stat_unless_private(path, *arguments, stat=os.stat, **keywords):
    if str(path).startswith(sys.argv[1]):
        raise PermissionError(errno.EACCES, os.strerror(errno.EACCES))
    return stat(path, *arguments, **keywords)

os.stat = stat_unless_private
os.access = lambda path, mode: not str(path).startswith(sys.argv[1])
from qpunet.simulation.kernels.jit import load_cached_kernels
from shared_kernel import halve

load_cached_kernels()
print(halve(7))
"""


def test_a_cache_of_another_account_is_passed_over(tmp_path):
    (tmp_path / "shared_kernel.py").write_text(MODULE)
    environment = {name: text for name, text in os.environ.items() if name != "NUMBA_CACHE_DIR"}
    environment |= {"TMPDIR": str(tmp_path), "XDG_CACHE_HOME": str(tmp_path / "private")}
    command = [sys.executable, "-c", PRIVATE_SCRIPT, tmp_path / "private"]
    assert subprocess.check_output(command, cwd=tmp_path, env=environment, text=True) == "3\n"
