"""What subprocesses do: compile, replay batches and run estimates."""

import errno
import importlib
import json
import math
import operator
import os
import secrets
import shutil
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import BinaryIO

import msgspec

from qpunet.compute.nodes.kernel_lock import lock_kernel_compilation
from qpunet.compute.worker.program_checksums import Checksums, create_damage_error
from qpunet.compute.worker.subprocess_tasks import (
    MANIFEST_FILE_NAME,
    MODEL_FILE_NAME,
    SEARCH_FILE_NAME,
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
    Task,
)
from qpunet.simulation.compiler.program_files import list_program_files, read_program_digest
from qpunet.simulation.compiler.verifier import verify_plan
from qpunet.simulation.decoding.plugin_tracing import add_plugin_inputs
from qpunet.simulation.decoding.readout import extract_samples, get_bit_count
from qpunet.simulation.decoding.tally import Tallier
from qpunet.simulation.engine.frames import FrameProgram
from qpunet.simulation.engine.local import run_batch, run_batch_in_ranges
from qpunet.simulation.engine.streams import TILE_SHOTS, derive_batch_key
from qpunet.simulation.estimation.runs import ESTIMATION_FILE, Estimator
from qpunet.simulation.kernels.jit import load_cached_kernels
from qpunet.simulation.pipeline.compilation import (
    CompiledConfiguration,
    compile_configuration,
    export_serialized_plan,
    write_decoder_file,
)
from qpunet.simulation.pipeline.estimation_file import write_estimation_file
from qpunet.simulation.pipeline.example_plans import EXAMPLE_SETTINGS
from qpunet.spec.batches import BatchResult
from qpunet.spec.configuration import Configuration
from qpunet.spec.decoder_options import PLUGIN_PREFIX
from qpunet.spec.plans import Plan
from qpunet.support.arrays import Array, map_arrays, write_arrays
from qpunet.support.leases.reports import require_result_size
from qpunet.support.network.compression import compute_digest
from qpunet.support.paths import create_directory
from qpunet.support.threads import ThreadPool

_REFERENCE_FILE_NAME = "reference.bin"
_LAZY_MODULES = ("numpy.ma", "numpy.random", "scipy.special")
"""Each task would import them on first use."""
_EVENT_BYTES = 4
_REPLAY_RANGE_BYTES = 32 << 20
"""The frames and samples that a replay holds at once. A whole batch may need several machines."""


def run_task(task: Task) -> Result:
    """Run `task` in this process."""
    if isinstance(task, EstimateTask):
        estimator = Estimator(Path(task.program_directory))
        return EstimateRun(estimator.execute_run(task.stream_key, task.run_index))
    if isinstance(task, BatchTask):
        return _run_local_batch(task)
    if isinstance(task, PlanExportTask):
        return PlanExport(memoryview(_export_plan(task).encode()))
    return _compile_programs(task) if isinstance(task, CompileTask) else _replay_batch(task)


def _export_plan(task: PlanExportTask) -> str:
    configuration = Configuration.model_validate_json(task.configuration_json)
    if task.has_earlier_engine:
        return export_serialized_plan(configuration, task.circuit, task.serialized_plan)
    compiled = compile_configuration(
        configuration, task.circuit, serialized_plan=task.serialized_plan
    )
    return compiled.export_plan(resolve_policy=task.resolve_policy)


def load_kernels(cache_directory: Path) -> None:
    """Load the compiler's kernels. Planning tiny configurations first fills an empty cache."""
    create_directory(cache_directory)
    with lock_kernel_compilation("compiler") as must_compile:
        for settings in EXAMPLE_SETTINGS if must_compile else ():
            # Mt-KaHyPar's first use would fix the thread count of every forked task.
            tiled = settings | {"plan": settings["plan"] | {"partition": "tiles"}}
            with tempfile.TemporaryDirectory(dir=cache_directory) as path:
                _compile_programs(CompileTask(json.dumps(tiled), None, path, path))
    load_cached_kernels()
    for module_name in _LAZY_MODULES:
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


class _ProgramWriter:
    """Fills the output directory of `task`. Its methods may run in different threads."""

    def __init__(self, task: CompileTask) -> None:
        self.checksums = Checksums(secrets.token_hex(8), {})
        self.decoder_digest: str | None = None
        self._task, self._directory = task, Path(task.output_directory)

    def write_files(self) -> CompiledConfiguration:
        """Compile, and meanwhile build the tables of a model that the directory already has."""
        task, directory = self._task, self._directory
        steps: list[Callable[[], CompiledConfiguration | None]] = [self._write_compiled_files]
        if task.model_digest:
            steps.append(self._write_received_model)
        compiled = ThreadPool(task.thread_count).map_items(operator.call, steps)[0]
        assert compiled is not None
        if "estimation" in task.extra_files:  # It reads the decoder's tables.
            write_estimation_file(compiled, directory)
            self.checksums.add_files(directory, [ESTIMATION_FILE])
        if "reference_sample" in task.extra_files:
            with (directory / _REFERENCE_FILE_NAME).open(
                "wb"
            ) as file:  # `np.save` checks no write.
                write_arrays(file, {"sample": compiled.get_reference_sample()})
            self.checksums.add_files(directory, [_REFERENCE_FILE_NAME])
        return compiled

    def _write_compiled_files(self) -> CompiledConfiguration:
        task, call_directory = self._task, self._task.call_cache_directory
        compiled = compile_configuration(
            Configuration.model_validate_json(task.configuration_json),
            task.circuit,
            Path(task.cache_directory),
            task.serialized_plan,
            plan_file_text=task.plan_file,
            search_result=task.search_result,
            thread_count=task.thread_count,
            share_search=None if task.search_result else self._write_search_file,
            should_verify=False,
            call_cache_directory=Path(call_directory) if call_directory else None,
        )
        circuit = compiled.circuit
        require_result_size(len(circuit.observables) or circuit.measurement_count)
        writers = [partial(self._write_programs, compiled)]
        has_model = "decoder_model" in task.extra_files
        is_plugin = compiled.configuration.decoder.startswith(PLUGIN_PREFIX)
        if has_model and not is_plugin:
            writers.append(partial(self._write_new_model, compiled))
        if task.is_committed:
            ThreadPool(task.thread_count).map_items(operator.call, writers)
        else:
            compiled.build_outputs(partial(verify_plan, compiled.plan.evaluation), *writers)
        if has_model and is_plugin:  # `add_plugin_inputs` forks.
            self._write_new_model(compiled)
        return compiled

    def _require_space(self, size_bytes: int) -> None:
        if self._task.spares_disk:
            _require_half_of_disk(self._directory, size_bytes, "programs")

    def _write_search_file(self, content: bytes) -> None:
        path = self._directory / f"{SEARCH_FILE_NAME}.partial"
        path.write_bytes(content)
        path.replace(self._directory / SEARCH_FILE_NAME)

    def _write_programs(self, compiled: CompiledConfiguration) -> None:
        directory = self._directory
        self._require_space(compiled.count_program_bytes())
        compiled.write_programs(directory)
        self.checksums.add_files(directory, list_program_files(compiled.qpu_count))
        if read_program_digest(directory, compiled.qpu_count) != compiled.program_digest:
            raise create_damage_error(directory)
        manifest = build_manifest(directory, compiled.qpu_count)
        (directory / MANIFEST_FILE_NAME).write_bytes(msgspec.json.encode(manifest))
        self.checksums.add_files(directory, [MANIFEST_FILE_NAME])

    def _write_new_model(self, compiled: CompiledConfiguration) -> None:
        model = compiled.build_decoder_model()
        model = add_plugin_inputs(compiled.decoder_model) or model
        self.decoder_digest = compute_digest(model)
        self._require_space(len(model))
        (self._directory / MODEL_FILE_NAME).write_bytes(model)
        self._write_decoder_tables(model)

    def _write_received_model(self) -> None:
        model = (path := self._directory / MODEL_FILE_NAME).read_bytes()
        if compute_digest(model) != self._task.model_digest:
            raise create_damage_error(path)
        self._write_decoder_tables(model)

    def _write_decoder_tables(self, model: bytes) -> None:
        self._require_space(len(model))
        write_decoder_file(model, self._directory, self._task.thread_count)
        self.checksums.add_files(self._directory, ["decoder.bin"])


def _compile_programs(task: CompileTask) -> Compilation:
    directory, writer = Path(task.output_directory), _ProgramWriter(task)
    create_directory(directory)
    try:
        compiled = writer.write_files()
    except Exception:
        writer.checksums.verify_files(directory)  # Damage is no fault of the configuration.
        raise
    writer.checksums.write(directory)
    plan = None if task.is_committed else build_ledger_plan(compiled, writer.decoder_digest)
    return Compilation(compiled.program_digest, writer.decoder_digest, compiled.stream_key, plan)


def _run_local_batch(task: BatchTask) -> LocalBatch:
    directory = Path(task.program_directory)
    batch_key = derive_batch_key(task.stream_key, task.batch_index)
    records, qpu_records, link_statistics = run_batch(directory, batch_key, task.shot_count)
    tallier = Tallier(map_arrays(directory / "readout.bin"), map_arrays(directory / "decoder.bin"))
    tally = tallier.tally(records, task.shot_count)
    return LocalBatch(BatchResult(task.shot_count, qpu_records, link_statistics, tally))


def _require_half_of_disk(path: Path, size_bytes: int, content_name: str) -> None:
    """Take at most half of the free space, since the ledger may be on the same disk."""
    if size_bytes > (free_bytes := shutil.disk_usage(path).free) // 2:
        raise OSError(
            errno.ENOSPC,
            f"{size_bytes:,} bytes of {content_name} exceed half of the {free_bytes:,} free bytes",
        )


def _reserve_space(file: BinaryIO, size_bytes: int) -> None:
    _require_half_of_disk(Path(file.name), size_bytes, "samples")
    if size_bytes:
        os.posix_fallocate(file.fileno(), 0, size_bytes)


def _replay_batch(task: SampleTask) -> Samples:
    directory = Path(task.program_directory)
    batch_key = derive_batch_key(task.stream_key, task.batch_index)
    readout = map_arrays(directory / "readout.bin")
    reference = None
    if task.kind == "measurements":
        reference = map_arrays(directory / _REFERENCE_FILE_NAME)["sample"]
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
