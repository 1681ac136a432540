"""The subprocesses of a machine's hosts share compiler stages."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil

from qpunet.simulation.compiler.cache import StageCache

BUILDER_SCRIPT = """
import pathlib, sys
import numpy as np
from qpunet.simulation.compiler.cache import StageCache

def build():
    print("building", flush=True)
    sys.stdin.read()
    return {"builder": np.array([1])}

StageCache(pathlib.Path(sys.argv[1]), "circuit").get_arrays(("stage",), build)
"""


def start_builder(directory):
    """Return a process that is building the stage, and finishes when its input is closed."""
    command = [sys.executable, "-c", BUILDER_SCRIPT, directory]
    builder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert builder.stdout.readline() == b"building\n"
    return builder


def get_builder_number(directory):
    cache = StageCache(directory, "circuit")
    return cache.get_arrays(("stage",), lambda: {"builder": np.array([2])})["builder"][0]


def test_a_subprocess_waits_for_a_running_builder(tmp_path):
    with ThreadPoolExecutor() as pool, start_builder(tmp_path) as builder:
        number = pool.submit(get_builder_number, tmp_path)
        builder.communicate()
        assert number.result() == 1


def test_a_subprocess_does_not_wait_for_a_paused_builder(tmp_path):
    with start_builder(tmp_path) as builder:
        psutil.Process(builder.pid).suspend()
        try:
            assert get_builder_number(tmp_path) == 2
        finally:
            builder.kill()
