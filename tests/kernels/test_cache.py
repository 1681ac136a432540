"""The kernel cache on a home directory that different machines share."""

import os
import subprocess
import sys

MODULE = """
from qpunet.kernels.jit import kernel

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
