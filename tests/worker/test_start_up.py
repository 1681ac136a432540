"""What a compiler's fork server loads before it is ready, and how its tasks use threads."""

import json
import subprocess
import sys

import pytest
from msgspec.structs import replace

from qpunet.worker.subprocess_operations import run_task
from qpunet.worker.subprocess_tasks import MODEL_FILE_NAME, CompileTask

SCRIPT = """
import pathlib, sys
import qpunet.server.subprocess_main
from qpunet.planner.placement.partitions import initialize_partitioner
from qpunet.worker import subprocess_operations, subprocess_tasks

assert not sys.modules.keys() & {"scipy.special", "scipy.sparse", "scipy.linalg"}
configuration_json, directory, thread_count = sys.argv[1:]
subprocess_operations.load_kernels(pathlib.Path(directory))
assert not initialize_partitioner.cache
task = subprocess_tasks.CompileTask(
    configuration_json, None, directory, directory, thread_count=int(thread_count)
)
print(subprocess_operations.run_task(task))
"""
# The planner uses threads only for a circuit of about this size or more.
SETTINGS = {
    "circuit": {
        "generator": "surface_code:rotated_memory_x",
        "distance": 17,
        "rounds": 8,
        "noise": 0.001,
    },
    "network": {"qpu_count": 14},
    "plan": {"partition": "graph", "effort": 0.1},
}


@pytest.mark.parametrize("thread_count", [1, 4])
def test_rebuild_from_a_stored_model_writes_the_estimation_file(tmp_path, thread_count):
    circuit = SETTINGS["circuit"] | {"distance": 3, "rounds": 3}
    settings = json.dumps(SETTINGS | {"circuit": circuit, "network": {"qpu_count": 2}})
    task = CompileTask(settings, None, str(tmp_path), str(tmp_path / "stages"))
    plan = run_task(replace(task, extra_files=("decoder_model", "estimation"))).plan
    (directory := tmp_path / "rebuilt").mkdir()
    (directory / MODEL_FILE_NAME).hardlink_to(tmp_path / MODEL_FILE_NAME)
    task = replace(task, output_directory=str(directory), serialized_plan=plan.serialized_plan)
    run_task(
        replace(task, extra_files=("estimation",), thread_count=thread_count, is_committed=True)
    )
    expected = {path.name for path in tmp_path.glob("*.bin")} - {"search.bin"}
    assert {path.name for path in directory.glob("*.bin")} == expected


def test_outputs_do_not_depend_on_the_thread_count(tmp_path):
    def compile_with_threads(thread_count):
        directory = tmp_path / thread_count
        command = [sys.executable, "-c", SCRIPT, json.dumps(SETTINGS), directory, thread_count]
        result = subprocess.check_output(command)
        return hash(result), {
            path.name: hash(path.read_bytes()) for path in directory.glob("*.bin")
        }

    single, threaded = map(compile_with_threads, ("1", "4"))
    assert {"search.bin", "decoder.bin", "link.bin"} <= single[1].keys()
    assert threaded == single
