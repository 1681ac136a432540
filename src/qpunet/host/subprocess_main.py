"""A host's fork server for subprocesses: the executor's tasks, and those of the HTTP API."""

import functools
import gc
import operator
from collections.abc import Callable
from typing import Any

import msgspec

from qpunet.analysis.replies import build_reply
from qpunet.compute.worker.subprocess_main import run_task_server
from qpunet.compute.worker.subprocess_operations import run_task
from qpunet.compute.worker.subprocess_tasks import Task
from qpunet.host import subprocess_tasks as tasks
from qpunet.host.server import result_sources, submissions
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.decoding.models import build_decoder_model, get_decoder_name


def _choose_decoder(task: tasks.DecoderChoiceTask) -> tasks.DecoderChoice:
    circuit = parse_circuit(task.circuit_text)
    model = build_decoder_model("auto", circuit, None, circuit)
    return tasks.DecoderChoice(get_decoder_name(model))


def _analyze_results(task: tasks.AnalysisTask) -> tasks.ReplyBody:
    return tasks.ReplyBody(memoryview(build_reply(**msgspec.structs.asdict(task))))


_HANDLERS: dict[type, Callable[[Any], msgspec.Struct]] = {
    tasks.AnalysisTask: _analyze_results,
    tasks.ArchiveTask: submissions.build_archive,
    tasks.ComparisonTask: submissions.compare_submissions,
    tasks.DecoderChoiceTask: _choose_decoder,
    tasks.ParseTask: submissions.parse_submission,
    tasks.RebuildTask: submissions.rebuild_submission,
    tasks.ResultsTask: result_sources.encode_results,
}
_ACYCLIC_TASKS = tasks.ArchiveTask, tasks.ComparisonTask, tasks.ParseTask, tasks.RebuildTask
"""They build millions of objects without cycles, and collections would double their time."""

_TASK_DECODER = msgspec.msgpack.Decoder(functools.reduce(operator.or_, _HANDLERS, Task))


def _handle_task(encoded_task: bytes) -> msgspec.Struct:
    task = _TASK_DECODER.decode(encoded_task)
    if isinstance(task, _ACYCLIC_TASKS):
        gc.disable()
    return _HANDLERS.get(type(task), run_task)(task)


def main() -> None:
    run_task_server(_handle_task)
