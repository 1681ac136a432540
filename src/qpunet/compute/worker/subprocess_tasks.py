"""The tasks that an agent gives to subprocesses, and their results."""

from typing import Generic, Literal, TypeVar

import msgspec

from qpunet.spec.aliases import SampleKind
from qpunet.spec.batches import BatchResult
from qpunet.spec.estimates import RunResult
from qpunet.spec.plans import Plan

MODEL_FILE_NAME = "model.bin"
"""The decoder model, from which a subprocess builds `decoder.bin`."""
MANIFEST_FILE_NAME = "manifest.json"
SEARCH_FILE_NAME = "search.bin"
"""Appears in the output directory of a `CompileTask` as soon as it has run a new search."""

URGENT_MARKER = b"!"
"""The packet of a task that gets its own session, and so its own scheduling autogroup."""
ESTIMATE_MARKER = b"e"
"""The packet of an `EstimateTask`. The first one makes the fork server load its kernels."""

AnyResult = TypeVar("AnyResult", bound=msgspec.Struct)
ExtraFile = Literal["decoder_model", "reference_sample", "estimation"]


class Manifest(msgspec.Struct, frozen=True):
    """What an agent needs to know about the programs of the QPUs. See `BatchProgram`."""

    qpu_record_counts: tuple[int, ...]
    qpu_peers: tuple[tuple[int, ...], ...]
    qpu_shot_bytes: float
    link_shot_bytes: float


class CompileTask(msgspec.Struct, frozen=True, tag=True):
    """Writes a configuration's programs to `output_directory`.

    Attributes:
        serialized_plan: a plan's decisions, or None to search for a plan.
        extra_files: what to build besides the programs.
        search_result: the `SEARCH_FILE_NAME` of a configuration with the same search.
        is_committed: the ledger has the plan, so the result needs none.
        call_cache_directory: as in `compile_configuration`.
        model_digest: that of the decoder model that `output_directory` already holds, if any.
        spares_disk: the ledger shares the disk, so no write takes more than half of its free space.
    """

    configuration_json: str
    circuit: bytes | None
    output_directory: str
    cache_directory: str
    serialized_plan: bytes | None = None
    extra_files: tuple[ExtraFile, ...] = ("decoder_model",)
    plan_file: bytes | None = None
    search_result: bytes | None = None
    thread_count: int = 1
    is_committed: bool = False
    call_cache_directory: str | None = None
    model_digest: str | None = None
    spares_disk: bool = False


class SampleTask(msgspec.Struct, frozen=True, tag=True):
    """Replays a batch, and writes its shots to `output_path` in Stim's `b8` format."""

    program_directory: str
    stream_key: int
    batch_index: int
    shot_count: int
    kind: SampleKind
    output_path: str


class BatchTask(msgspec.Struct, frozen=True, tag=True):
    """Samples and decodes a batch without nodes."""

    program_directory: str
    stream_key: int
    shot_count: int
    batch_index: int = 0


class LocalBatch(msgspec.Struct, frozen=True, tag=True):
    """The result of a `BatchTask`."""

    result: BatchResult


class EstimateTask(msgspec.Struct, frozen=True, tag=True):
    """Executes one run of an estimate."""

    program_directory: str
    stream_key: int
    run_index: int


class EstimateRun(msgspec.Struct, frozen=True, tag=True):
    """The result of an `EstimateTask`."""

    result: RunResult


class PlanExportTask(msgspec.Struct, frozen=True, tag=True):
    """Writes a committed plan's `serialized_plan` as a plan file.

    Attributes:
        has_earlier_engine: the current engine may refuse the plan, so it is not compiled.
    """

    configuration_json: str
    circuit: bytes | None
    serialized_plan: bytes
    resolve_policy: bool = False
    has_earlier_engine: bool = False


class PlanExport(msgspec.Struct, frozen=True, tag=True):
    """The result of a `PlanExportTask`."""

    content: memoryview


class Compilation(msgspec.Struct, frozen=True, tag=True):
    """The result of a `CompileTask`, with the digest of a new decoder model and a search's plan."""

    program_digest: str
    decoder_digest: str | None
    stream_key: int
    plan: Plan | None = None


class Samples(msgspec.Struct, frozen=True, tag=True):
    """The result of a `SampleTask`: the bits of each shot, and the digest of the replayed batch."""

    bit_count: int
    shot_digest: str


class Failure(msgspec.Struct, frozen=True, tag=True):
    """A task's exception: a refused input, a fault of this host, too little memory or other."""

    kind: Literal["refusal", "host", "memory", "error"]
    message: str
    error_number: int | None = None


Task = CompileTask | SampleTask | BatchTask | EstimateTask | PlanExportTask
Result = Compilation | Samples | LocalBatch | EstimateRun | PlanExport


class SubprocessReply(msgspec.Struct, Generic[AnyResult], frozen=True):
    """What a subprocess leaves in its task's memory file before it exits with status 0."""

    result: AnyResult | Failure
    cpu_seconds: float
