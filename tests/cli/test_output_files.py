"""Commands lose nothing that their output path held."""

import io
import os
import resource
import subprocess
import sys

import numpy as np
import pytest

from qpunet import Sweep
from qpunet.analysis.output_files import open_output_file, write_output_file
from qpunet.client.samples import SampleBatch, write_samples
from tests.support.commands import run_qpunet
from tests.support.file_limits import limit_file_size
from tests.support.results import SURFACE_CODE, build_results

COMMAND = [sys.executable, "-m", "qpunet"]


def write_results(directory, error_count):
    sweep = Sweep(circuit=SURFACE_CODE, network={"qpu_count": 2})
    build_results(sweep, [(error_count,)]).write_files(directory)


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


@pytest.mark.parametrize("device", ["/dev/stdout", "/dev/fd/1", "/proc/self/fd/1"])
@pytest.mark.parametrize("mode", ["wb", "ab"])
def test_a_redirected_stdout_keeps_what_it_holds(tmp_path, device, mode):
    write_results(tmp_path, 1)
    with (tmp_path / "joined").open(mode, buffering=0) as file:
        file.write(b"before")
        subprocess.run([*COMMAND, "report", tmp_path, "-o", device], stdout=file, check=True)
        file.write(b"after")
    files = read_files(tmp_path)
    assert files["joined"] == b"before" + files["report.html"] + b"after"


def test_a_full_disk_leaves_the_files_of_one_sweep(tmp_path):
    write_results(tmp_path / "old", 1)
    write_results(tmp_path / "new", 2)
    expected = read_files(tmp_path / "old")
    limit = len(expected["report.html"]) // 2
    assert len(expected["results.json"]) < limit
    process = subprocess.run(
        [*COMMAND, "merge", tmp_path / "new", "-o", tmp_path / "old"],
        capture_output=True,
        check=False,
        env=os.environ | {"PYTHONDONTWRITEBYTECODE": "1"},
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (limit, limit)),
    )
    (copy,) = (tmp_path / "old").glob("results-*.json")  # The new results lack the former count.
    assert read_files(tmp_path / "old") == expected | {copy.name: expected["results.json"]}
    assert process.returncode == 1
    assert b"report.html" in process.stderr


def test_a_replaced_file_stays_private(tmp_path):
    path = tmp_path / ("x" * 255)
    path.touch(0o600)
    write_output_file(path, "new")
    assert (path.read_text(), path.stat().st_mode & 0o777) == ("new", 0o600)


def test_two_writers_of_one_process_do_not_mix(tmp_path):
    with open_output_file(tmp_path / "file") as file:
        file.write(b"last")
        write_output_file(tmp_path / "file", "the first")
    assert read_files(tmp_path) == {"file": b"last"}


def test_plan_validates_its_outputs_before_it_writes_one(tmp_path):
    path = tmp_path / "sweep.toml"
    path.write_text(
        'circuit = { generator = "repetition_code:memory", distance = 3 }\nnetwork.qpu_count = 2'
    )
    options = ["--write-plan", tmp_path / "plan.json", "--write-partition"]
    for name in ("cut.txt", "plan.json"):
        run_qpunet("plan", path, *options, tmp_path / name, expected_code=2)
        assert list(tmp_path.iterdir()) == [path]


@pytest.mark.parametrize(("command", "name"), [("report", "loop"), ("merge", "loop/inner")])
def test_a_symbolic_link_loop_is_reported_and_kept(tmp_path, command, name):
    write_results(tmp_path, 1)
    (tmp_path / "loop").symlink_to("loop")
    message = run_qpunet(command, tmp_path, "-o", tmp_path / name, expected_code=1).stderr
    assert message.startswith("error: ") and f"symbolic links: '{tmp_path / name}" in message
    assert (tmp_path / "loop").is_symlink()


@pytest.mark.parametrize("sample_format", ["b8", "01"])
def test_samples_that_stim_cannot_write_completely_raise_an_error(sample_format):
    batch = SampleBatch(np.zeros((10_000, 2), np.uint8), 16)
    with limit_file_size(4096), pytest.raises(OSError, match="too large"):
        write_samples(io.BytesIO(), [batch], "detectors", sample_format)
