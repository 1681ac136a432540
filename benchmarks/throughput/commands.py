"""Times the commands of the README's study, from process start to exit, with empty plan caches.

    python -m benchmarks.throughput.commands

It uses only the command line, so an earlier release's Python can run this file too.
"""

import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

_COMMANDS = {
    "run": ("run study.toml --output first", "first-plans"),
    "plan": ("plan study.toml", "plans"),
    "plan again": ("plan study.toml", "plans"),
    "run after plan": ("run study.toml --output second", "plans"),
    "run again": ("run study.toml --output second", "plans"),
    "export": ("export study.toml --index 2", "plans"),
    "results": ("results second", "plans"),
}
"""By name: the arguments, and the plan cache."""


def main() -> None:
    readme = (Path(__file__).parents[2] / "README.md").read_text()
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "study.toml").write_text(re.findall(r"```toml\n(.*?)```", readme, re.S)[0])
        for name, (arguments, cache_name) in _COMMANDS.items():
            environment = os.environ | {"QPUNET_PLAN_CACHE": f"{directory}/{cache_name}"}
            command = [sys.executable, "-m", "qpunet", *arguments.split()]
            start_s = time.monotonic()
            subprocess.run(command, cwd=directory, env=environment, capture_output=True, check=True)
            print(f"{name}: {time.monotonic() - start_s:.2f} s", flush=True)


if __name__ == "__main__":
    main()
