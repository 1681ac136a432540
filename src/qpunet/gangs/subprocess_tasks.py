"""The tasks that an agent gives to subprocesses, and their results."""

from typing import Literal

import msgspec

from qpunet.ledger.entries import SubmitSweep
from qpunet.ledger.model import Plan
from qpunet.spec.aliases import SampleKind
from qpunet.spec.estimates import RunResult

MODEL_FILE_NAME = "model.bin"
"""The decoder model, from which a subprocess builds `decoder.bin`."""
MANIFEST_FILE_NAME = "manifest.json"

URGENT_MARKER = b"!"
"""The packet of a task that gets its own session, and so its own scheduling autogroup."""

ExtraFile = Literal["decoder_model", "reference_sample", "estimation"]


class Manifest(msgspec.Struct, frozen=True):
    """What an agent needs to know about the programs of the QPUs. See `BatchProgram`."""

    qpu_record_counts: tuple[int, ...]
    qpu_peers: tuple[tuple[int, ...], ...]
    qpu_shot_bytes: float


class CompileTask(msgspec.Struct, frozen=True, tag=True):
    """Writes a configuration's programs to `output_directory`.

    Attributes:
        serialized_plan: a committed plan's decisions, or None to search for a plan.
        extra_files: what to build besides the programs.
    """

    configuration_json: str
    circuit: bytes | None
    output_directory: str
    cache_directory: str
    serialized_plan: bytes | None = None
    extra_files: tuple[ExtraFile, ...] = ("decoder_model",)
    plan_file: bytes | None = None


class SampleTask(msgspec.Struct, frozen=True, tag=True):
    """Replays a batch and returns its shots, if their digest is `shot_digest`."""

    program_directory: str
    stream_key: int
    batch_index: int
    shot_count: int
    shot_digest: str
    kind: SampleKind


class EstimateTask(msgspec.Struct, frozen=True, tag=True):
    """Executes one run of an estimate."""

    program_directory: str
    stream_key: int
    run_index: int


class EstimateRun(msgspec.Struct, frozen=True, tag=True):
    """The result of an `EstimateTask`."""

    result: RunResult


class PlanExportTask(msgspec.Struct, frozen=True, tag=True):
    """Writes a committed plan's `serialized_plan` as a plan file."""

    configuration_json: str
    circuit: bytes | None
    serialized_plan: bytes


class PlanExport(msgspec.Struct, frozen=True, tag=True):
    """The result of a `PlanExportTask`."""

    content: memoryview


class ParseTask(msgspec.Struct, frozen=True, tag=True):
    """Validates the JSON `body` that the user `owner` has submitted."""

    body: bytes
    owner: str


class ParsedSubmission(msgspec.Struct, frozen=True, tag=True):
    """The result of a `ParseTask`: the entry, and the blobs that it refers to."""

    entry: SubmitSweep
    blobs: list[bytes]


class Compilation(msgspec.Struct, frozen=True, tag=True):
    """The result of a `CompileTask`, with the digest of a new decoder model and a search's plan."""

    program_digest: str
    decoder_digest: str | None
    plan: Plan | None = None


class Samples(msgspec.Struct, frozen=True, tag=True):
    """The result of a `SampleTask`: `bit_count` bits a shot, in Stim's `b8` format.

    Attributes:
        content: a view, so that decoding a reply copies nothing on the agent's event loop.
    """

    content: memoryview
    bit_count: int


class AnalysisTask(msgspec.Struct, frozen=True, tag=True):
    """Analyzes encoded results documents. The fields are the arguments of `build_reply`."""

    documents: list[bytes]
    output: str
    is_merged: bool
    fit_options: dict[str, str | int | None]


class Analysis(msgspec.Struct, frozen=True, tag=True):
    """The result of an `AnalysisTask`: the body of an HTTP reply."""

    content: memoryview


class Failure(msgspec.Struct, frozen=True, tag=True):
    """A task's exception: a refusal of the input, a fault of this host, or any other error."""

    kind: Literal["refusal", "host", "error"]
    message: str


Task = AnalysisTask | CompileTask | SampleTask | ParseTask | EstimateTask | PlanExportTask
Result = Analysis | Compilation | Samples | ParsedSubmission | EstimateRun | PlanExport


class SubprocessReply(msgspec.Struct, frozen=True):
    """What a subprocess leaves in its task's memory file before it exits with status 0."""

    result: Result | Failure
    cpu_seconds: float
