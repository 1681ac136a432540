"""What subprocesses do: compile, replay batches and run estimates."""

import errno
import importlib
import json
import math
import os
import secrets
import shutil
import tempfile
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np

from qpunet.arrays import Array, map_arrays
from qpunet.compiler.program_files import list_program_files, read_program_digest
from qpunet.decoding.readout import extract_samples, get_bit_count
from qpunet.decoding.tally import Tallier
from qpunet.engine.frames import FrameProgram
from qpunet.engine.local import run_batch, run_batch_in_ranges
from qpunet.engine.streams import TILE_SHOTS, derive_batch_key
from qpunet.estimation.runs import ESTIMATION_FILE, Estimator
from qpunet.kernels.jit import load_cached_kernels
from qpunet.network.compression import compute_digest
from qpunet.nodes.kernel_lock import lock_kernel_compilation
from qpunet.pipeline.compilation import (
    CompiledConfiguration,
    compile_configuration,
    run_search,
    write_decoder_file,
)
from qpunet.pipeline.estimation_file import write_estimation_file
from qpunet.pipeline.example_plans import EXAMPLE_SETTINGS
from qpunet.spec.batches import BatchResult
from qpunet.spec.configuration import Configuration
from qpunet.spec.plans import Plan
from qpunet.worker.program_checksums import Checksums, create_damage_error
from qpunet.worker.subprocess_tasks import (
    MANIFEST_FILE_NAME,
    MODEL_FILE_NAME,
    BatchTask,
    Compilation,
    CompileTask,
    EstimateRun,
    EstimateTask,
    LocalBatch,
    Manifest,
    PlanExport,
    PlanExportTask,
    Result,
    Samples,
    SampleTask,
    Search,
    SearchTask,
    Task,
)

_REFERENCE_FILE_NAME = "reference.npy"
_EVENT_BYTES = 4
_REPLAY_RANGE_BYTES = 32 << 20
"""The frames and samples that a replay holds at once. A whole batch may need several machines."""


def run_task(task: Task) -> Result:
    """Run `task` in this process."""
    if isinstance(task, EstimateTask):
        estimator = Estimator(Path(task.program_directory))
        return EstimateRun(estimator.execute_run(task.stream_key, task.run_index))
    if isinstance(task, SearchTask):
        configuration = Configuration.model_validate_json(task.configuration_json)
        directory = Path(task.cache_directory)
        return Search(
            run_search(configuration, task.circuit, directory, thread_count=task.thread_count)
        )
    if isinstance(task, BatchTask):
        return _run_local_batch(task)
    if isinstance(task, PlanExportTask):
        configuration = Configuration.model_validate_json(task.configuration_json)
        compiled = compile_configuration(
            configuration, task.circuit, serialized_plan=task.serialized_plan
        )
        text = compiled.export_plan(resolve_policy=task.resolve_policy)
        return PlanExport(memoryview(text.encode()))
    return _compile_programs(task) if isinstance(task, CompileTask) else _replay_batch(task)


def load_kernels(cache_directory: Path) -> None:
    """Load the compiler's kernels. Planning tiny configurations first fills an empty cache."""
    cache_directory.mkdir(parents=True, exist_ok=True)
    with lock_kernel_compilation("compiler") as must_compile:
        for settings in EXAMPLE_SETTINGS if must_compile else ():
            # Mt-KaHyPar's first use would fix the thread count of every forked task.
            tiled = settings | {"plan": settings["plan"] | {"partition": "tiles"}}
            with tempfile.TemporaryDirectory(dir=cache_directory) as path:
                _compile_programs(CompileTask(json.dumps(tiled), None, path, path))
    load_cached_kernels()
    for module_name in ("numpy.ma", "numpy.random"):  # Each task would import them on first use.
        importlib.import_module(module_name)


def build_manifest(directory: Path, qpu_count: int) -> Manifest:
    """Describe the QPU programs in `directory`."""
    record_counts, peers, frame_bytes = [], [], 0.0
    link_bytes = _EVENT_BYTES * float(
        map_arrays(directory / "link.bin")["expected_event_count"].item()
    )
    for qpu in range(qpu_count):
        program = FrameProgram(map_arrays(directory / f"qpu-{qpu}.bin"))
        record_counts.append(program.record_count)
        peers.append(tuple(program.peers))
        frame_bytes += program.row_count / 8
        link_bytes += program.sizes["packed_sites"] / 4
    return Manifest(tuple(record_counts), tuple(peers), frame_bytes + link_bytes, link_bytes)


def build_ledger_plan(compiled: CompiledConfiguration, decoder_digest: str | None) -> Plan:
    """Return the plan of `compiled` as the ledger stores it."""
    return Plan(
        compiled.serialized_plan,
        msgspec.json.encode(compiled.summary).decode(),
        compiled.program_digest,
        compiled.engine_version,
        compiled.stream_key,
        compiled.batch_size,
        compiled.qpu_count,
        decoder_digest,
        timeline_digest=compiled.timeline_digest,
    )


def _compile_programs(task: CompileTask) -> Compilation:
    directory = Path(task.output_directory)
    compiled = compile_configuration(
        Configuration.model_validate_json(task.configuration_json),
        task.circuit,
        Path(task.cache_directory),
        task.serialized_plan,
        plan_file_text=task.plan_file,
        search_result=task.search_result,
        thread_count=task.thread_count,
        is_verified=task.is_committed,
        call_cache_directory=Path(task.call_cache_directory) if task.call_cache_directory else None,
    )
    if not task.is_committed:
        compiled.build_outputs()
    checksums = Checksums(secrets.token_hex(8), {})
    try:
        decoder_digest = _write_files(compiled, task, checksums)
    except Exception:
        checksums.verify_files(directory)  # Damage is no fault of the configuration.
        raise
    checksums.write(directory)
    plan = None if task.is_committed else build_ledger_plan(compiled, decoder_digest)
    return Compilation(compiled.program_digest, decoder_digest, compiled.stream_key, plan)


def _write_files(
    compiled: CompiledConfiguration, task: CompileTask, checksums: Checksums
) -> str | None:
    """Fill `task.output_directory` and `checksums`. Return the digest of a new decoder model."""
    directory = Path(task.output_directory)
    compiled.write_programs(directory)
    checksums.add_files(directory, list_program_files(compiled.qpu_count))
    if read_program_digest(directory, compiled.qpu_count) != compiled.program_digest:
        raise create_damage_error(directory)
    manifest = build_manifest(directory, compiled.qpu_count)
    (directory / MANIFEST_FILE_NAME).write_bytes(msgspec.json.encode(manifest))
    checksums.add_files(directory, [MANIFEST_FILE_NAME])
    model_path = directory / MODEL_FILE_NAME
    model = decoder_digest = None
    if "decoder_model" in task.extra_files:
        model = compiled.build_decoder_model()
        decoder_digest = compute_digest(model)
        model_path.write_bytes(model)
    elif (
        task.model_digest and compute_digest(model := model_path.read_bytes()) != task.model_digest
    ):
        raise create_damage_error(model_path)
    if model is not None:  # A directory for replaying samples has no decoder.
        write_decoder_file(model, directory)
        checksums.add_files(directory, ["decoder.bin"])
    if "estimation" in task.extra_files:
        write_estimation_file(compiled, directory)
        checksums.add_files(directory, [ESTIMATION_FILE])
    if "reference_sample" in task.extra_files:
        np.save(directory / _REFERENCE_FILE_NAME, compiled.get_reference_sample())
        checksums.add_files(directory, [_REFERENCE_FILE_NAME])
    return decoder_digest


def _run_local_batch(task: BatchTask) -> LocalBatch:
    directory = Path(task.program_directory)
    batch_key = derive_batch_key(task.stream_key, task.batch_index)
    records, qpu_records, link_statistics = run_batch(directory, batch_key, task.shot_count)
    tallier = Tallier(map_arrays(directory / "readout.bin"), map_arrays(directory / "decoder.bin"))
    tally = tallier.tally(records, task.shot_count)
    return LocalBatch(BatchResult(task.shot_count, qpu_records, link_statistics, tally))


def _reserve_space(file: BinaryIO, size_bytes: int) -> None:
    """Take at most half of the free space, since the ledger may be on the same disk."""
    if size_bytes > (free_bytes := shutil.disk_usage(file.name).free) // 2:
        message = f"{size_bytes:,} bytes of samples exceed half of the {free_bytes:,} free bytes"
        raise OSError(errno.ENOSPC, message)
    if size_bytes:
        os.posix_fallocate(file.fileno(), 0, size_bytes)


def _replay_batch(task: SampleTask) -> Samples:
    directory = Path(task.program_directory)
    batch_key = derive_batch_key(task.stream_key, task.batch_index)
    readout = map_arrays(directory / "readout.bin")
    reference = np.load(directory / _REFERENCE_FILE_NAME) if task.kind == "measurements" else None
    bit_count = get_bit_count(readout, task.kind)
    manifest = msgspec.json.decode((directory / MANIFEST_FILE_NAME).read_bytes(), type=Manifest)
    sample_bytes = math.ceil(bit_count / 8)
    shot_bytes = max(manifest.qpu_shot_bytes + sample_bytes, 1)
    tile_count = math.ceil(_REPLAY_RANGE_BYTES / TILE_SHOTS / shot_bytes)
    with open(task.output_path, "wb") as file:
        _reserve_space(file, task.shot_count * sample_bytes)

        def write_samples(shots: range, records: Array) -> None:
            samples = extract_samples(readout, records, len(shots), task.kind, reference)
            file.write(samples.tobytes())

        digest = run_batch_in_ranges(
            directory, batch_key, task.shot_count, tile_count * TILE_SHOTS, write_samples
        )
    return Samples(bit_count, digest)
