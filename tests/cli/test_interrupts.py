"""Ctrl-C ends `plan` and `export`, whatever a library does with the `KeyboardInterrupt`."""

import signal
import subprocess
import sys

import pytest

from tests.support.results import SURFACE_CODE

PROGRAM = """
import signal
import threading

import qpunet
from qpunet.cli.application import main


class Finalizer:
    def __del__(self):
        signal.raise_signal(signal.SIGINT)


def discard_interrupt(path):
    Finalizer()
    threading.Event().wait()


def replace_interrupt(path):
    try:
        signal.raise_signal(signal.SIGINT)
    except KeyboardInterrupt as error:
        raise SystemError("returned a result with an exception set") from error


signal.signal(signal.SIGINT, signal.default_int_handler)
qpunet.Sweep.from_file = {function_name}
main()
"""


@pytest.mark.parametrize("command", ["plan", "export"])
@pytest.mark.parametrize("function_name", ["discard_interrupt", "replace_interrupt"])
def test_interrupt_ends_the_command(command, function_name):
    program = PROGRAM.format(function_name=function_name)
    arguments = [sys.executable, "-c", program, command, "sweep.toml"]
    process = subprocess.run(arguments, capture_output=True, text=True, check=False, timeout=60)
    assert process.returncode == 130, process.stderr


def test_interrupt_ends_planning_in_a_program():
    definitions = PROGRAM.partition("qpunet.Sweep.from_file")[0]
    program = f"""{definitions}
from qpunet.client import planning

planning.plan_sweep = lambda *arguments, **options: bool(Finalizer())
qpunet.Sweep(circuit={SURFACE_CODE!r}, network=dict(qpu_count=2)).plan()
"""
    process = subprocess.run([sys.executable, "-c", program], check=False, timeout=60)
    assert process.returncode == -signal.SIGINT


@pytest.mark.parametrize(("method", "event"), [("__enter__", "return"), ("__exit__", "call")])
def test_interrupt_at_the_edge_of_the_guard_is_not_repeated_after_it(method, event):
    """A notebook keeps the traceback, and with it the guard's suspended generator."""
    program = f"""
import signal
import sys

from qpunet.support.interrupts import enforce_interrupts


def call_handler(frame, event, _):
    if (frame.f_code.co_name, event) == {(method, event)}:
        sys.setprofile(None)
        signal.getsignal(signal.SIGINT)(signal.SIGINT, frame)


signal.signal(signal.SIGINT, signal.default_int_handler)
guard = enforce_interrupts()
try:
    sys.setprofile(call_handler)
    with guard:
        pass
except KeyboardInterrupt:
    sys.exit(signal.getsignal(signal.SIGINT) is not signal.default_int_handler)
sys.exit("the interrupt is lost")
"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=60)
