"""Ctrl-C during a kernel raises `KeyboardInterrupt`."""

import subprocess
import sys

PROGRAM = """
import ctypes
import signal
from typing import NamedTuple

from qpunet.simulation.kernels.jit import kernel


class Result(NamedTuple):
    status: int


@kernel
def call_function(function, argument):
    return Result(function(argument))


signal.signal(signal.SIGINT, signal.default_int_handler)
raise_signal = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_int)(("raise", ctypes.CDLL(None)))
for number in (signal.SIGINT, 0, signal.SIGINT):
    try:
        print(call_function(raise_signal, int(number)).status)
    except KeyboardInterrupt:
        print("interrupted")
assert signal.getsignal(signal.SIGINT) is signal.default_int_handler
"""


def test_interrupt_of_a_kernel_that_returns_a_named_tuple_is_no_crash(tmp_path):
    (path := tmp_path / "program.py").write_text(PROGRAM)
    result = subprocess.run([sys.executable, path], capture_output=True, text=True, check=False)
    assert (result.returncode, result.stdout.split()) == (0, ["interrupted", "0", "interrupted"])
