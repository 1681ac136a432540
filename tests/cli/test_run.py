import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys

import psutil
import pytest

from qpunet import Client
from tests.support.barriers import Barriers
from tests.support.cluster import is_alive, wait_until
from tests.support.commands import read_json_output, run_qpunet

SWEEP = """
circuit = { generator = "surface_code:rotated_memory_z", distance = 3, noise = 0.001 }
shots = 1_000_000
batch_size = 4096
network.qpu_count = 2
"""


def start_command(*arguments):
    """Start the command as the foreground job of its own session, as a shell would."""
    return subprocess.Popen(
        [sys.executable, "-m", "qpunet", *map(str, arguments)],
        stderr=subprocess.PIPE,
        text=True,
        start_new_session=True,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_interrupted_run_leaves_no_process_and_resumes(tmp_path, monkeypatch, signal_number):
    barriers = Barriers(tmp_path)
    barriers.install_site_module(monkeypatch)
    barriers.last_batch.close()
    (tmp_path / "sweep.toml").write_text(SWEEP)
    command = ["run", tmp_path / "sweep.toml", "--output", tmp_path / "out", "--cores", 2]
    with start_command(*command) as process:
        sweep_id = next(line for line in process.stderr if "Running sweep" in line).split()[-1]
        with Client(tmp_path / "out" / "cluster" / "client.toml") as client:
            next(entry for entry in client.watch_progress(sweep_id) if entry["committed_shots"])
        descendants = psutil.Process(process.pid).children(recursive=True)
        os.killpg(process.pid, signal_number)
        assert "the same command resumes it" in process.stderr.read()
    assert process.returncode == 130
    assert len(descendants) > 9
    assert [*filter(is_alive, descendants)] == []

    barriers.last_batch.open()
    results = read_json_output(*command)
    assert results == json.loads((tmp_path / "out" / "results.json").read_text())
    assert results["sweep_id"] == sweep_id
    assert results["configurations"][0]["committed_shots"] == 1_000_000


def test_interrupted_plan_leaves_no_process(tmp_path):
    (tmp_path / "sweep.toml").write_text(SWEEP + f"[sweep]\nseed = {[*range(5000)]}")
    with start_command("plan", tmp_path / "sweep.toml", "--workers", 2) as process:
        next(line for line in process.stderr if re.match("Planning: [1-9]", line))
        descendants = psutil.Process(process.pid).children(recursive=True)
        os.killpg(process.pid, signal.SIGINT)
        assert "Traceback" not in process.stderr.read()
    assert process.returncode == 130
    assert len(descendants) >= 2
    wait_until(lambda: not any(map(is_alive, descendants)))


def test_command_in_the_report_works_after_the_local_cluster_has_stopped(tmp_path):
    path, output = tmp_path / "sweep.toml", tmp_path / "my results"
    path.write_text(
        'circuit = { generator = "repetition_code:memory", distance = 5, noise = 1e-4 }\n'
        'shots = 100\nnetwork.qpu_count = 2\n[sweep]\n"qpu.t1" = [10, 1000]'
    )
    read_json_output("run", path, "--output", output, "--hosts", 1, "--cores", 2)
    command = re.search(r"`qpunet (estimate [^`]+)`", (output / "report.html").read_text())[1]
    results = read_json_output(*shlex.split(command))
    assert any(result["estimate"] for result in results["configurations"])


def test_commands_share_plans_and_a_finished_run_starts_no_cluster(tmp_path):
    path, output = tmp_path / "sweep.toml", tmp_path / "output"
    path.write_text(SWEEP.replace("1_000_000", "5000"))
    first_plan, second_plan = (run_qpunet("plan", path, "--format", "json") for _ in range(2))
    assert first_plan.stdout == second_plan.stdout
    assert ("Planning" in first_plan.stderr, "Planning" in second_plan.stderr) == (True, False)
    shutil.rmtree(os.environ["QPUNET_PLAN_CACHE"])

    command = ["run", path, "--output", output, "--hosts", 1, "--cores", 2, "--format", "json"]
    first_run = run_qpunet(*command)
    entries = set(os.listdir(os.environ["QPUNET_PLAN_CACHE"]))
    run_qpunet("export", path)
    assert set(os.listdir(os.environ["QPUNET_PLAN_CACHE"])) == entries

    (output / "report.html").unlink()
    second_run = run_qpunet(*command)
    assert json.loads(second_run.stdout) == json.loads(first_run.stdout)
    assert "Starting a local cluster" not in second_run.stderr
    assert (output / "report.html").exists()
    path.write_text(SWEEP.replace("1_000_000", "6000"))
    assert json.loads(run_qpunet(*command).stdout)["configurations"][0]["committed_shots"] == 6000
