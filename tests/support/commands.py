"""Runs the `qpunet` command and checks how it ended."""

import json

from tests.support.cluster import run_command


def run_qpunet(*arguments, config=None, expected_code=0):
    """Return the finished process, after checking its exit code."""
    process = run_command(*arguments, client_file=config)
    assert process.returncode == expected_code, process.stderr
    assert "Traceback" not in process.stderr, process.stderr
    return process


def read_json_output(*arguments, **options):
    """Return what the command prints with `--format json`."""
    return json.loads(run_qpunet(*arguments, "--format", "json", **options).stdout)
