"""Runs a `qpunet` command that is killed just before one of its changes to a directory.

Usage: `python -m tests.support.killed_command CHANGE_INDEX DIRECTORY ARGUMENT...`. The command ends
with exit code 0 instead of starting a watchdog.
"""

import itertools
import os
import runpy
import signal
import subprocess
import sys
from pathlib import Path

_CHANGE_EVENTS = ("os.rename", "os.remove", "os.rmdir", "os.mkdir")


def run_killed_command(change_index, directory, *arguments):
    """Return whether the command was killed. If it has too few changes, it must succeed."""
    command = [sys.executable, "-m", __name__, *map(str, (change_index, directory, *arguments))]
    process = subprocess.run(
        command, capture_output=True, text=True, check=False, cwd=Path(__file__).parents[2]
    )
    assert process.returncode in (0, -signal.SIGKILL), process.stderr
    return process.returncode != 0


def main():
    change_index, directory, counter = int(sys.argv.pop(1)), sys.argv.pop(1), itertools.count()

    def handle_event(event, arguments):
        if event == "subprocess.Popen" and "qpunet.operations.watchdog" in arguments[1]:
            os._exit(0)
        if event in _CHANGE_EVENTS:
            path = os.fspath(arguments[0])  # `shutil.rmtree` passes relative paths.
            is_relevant = path.startswith(directory) or not os.path.isabs(path)
            is_void = os.path.isabs(path) and os.path.exists(path) == (event == "os.mkdir")
            if is_relevant and not is_void and next(counter) == change_index:
                os.kill(os.getpid(), signal.SIGKILL)

    sys.addaudithook(handle_event)
    runpy.run_module("qpunet", run_name="__main__")


if __name__ == "__main__":
    main()
