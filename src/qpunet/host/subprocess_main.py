"""A host's fork server for subprocesses: the executor's tasks, and those of the HTTP API."""

import msgspec

from qpunet.analysis.replies import build_reply
from qpunet.compute.worker.subprocess_main import run_task_server
from qpunet.compute.worker.subprocess_operations import run_task
from qpunet.compute.worker.subprocess_tasks import Task
from qpunet.host.server.submissions import parse_submission
from qpunet.host.subprocess_tasks import (
    Analysis,
    AnalysisTask,
    DecoderChoice,
    DecoderChoiceTask,
    ParseTask,
)
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.decoding.models import build_decoder_model, get_decoder_name


def _handle_task(encoded_task: bytes) -> msgspec.Struct:
    task = msgspec.msgpack.decode(
        encoded_task, type=Task | AnalysisTask | ParseTask | DecoderChoiceTask
    )
    if isinstance(task, DecoderChoiceTask):
        circuit = parse_circuit(task.circuit_text)
        return DecoderChoice(get_decoder_name(build_decoder_model("auto", circuit, None, circuit)))
    if isinstance(task, AnalysisTask):
        return Analysis(memoryview(build_reply(**msgspec.structs.asdict(task))))
    return parse_submission(task) if isinstance(task, ParseTask) else run_task(task)


def main() -> None:
    run_task_server(_handle_task)
