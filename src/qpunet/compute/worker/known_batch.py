"""One small batch that a worker's nodes must compute exactly as its host does."""

import json

import msgspec
import xxhash

from qpunet.compute.worker.prepared_programs import load_batch_program
from qpunet.compute.worker.program_cache import ProgramCache, ProgramDirectory
from qpunet.compute.worker.programs import ProgramBuilder
from qpunet.compute.worker.runtime import ComputeRuntime
from qpunet.compute.worker.subprocess_tasks import BatchTask, CompileTask, LocalBatch
from qpunet.compute.worker.subprocesses import CpuAccount
from qpunet.spec.batches import BatchResult
from qpunet.spec.plans import Plan

_SHOT_COUNT = 4096
_CONFIGURATION = {
    "circuit": {
        "generator": "surface_code:rotated_memory_x",
        "distance": 5,
        "rounds": 4,
        "noise": 0.003,
    },
    "network": {"qpu_count": 3, "topology": "line"},
    "plan": {"partition": "graph", "remote_gate": "gate", "packing": "none"},
    "link": {"cutoff": "30 ms"},
    "batch_size": _SHOT_COUNT,
}
"""It has swaps, expired pairs and waiting noise, and is too large for a lookup table."""


async def _compile_programs(runtime: ComputeRuntime) -> tuple[Plan, ProgramDirectory]:
    await runtime.wait_until_ready()
    cache = ProgramCache(runtime.start_directory)
    task = CompileTask(json.dumps(_CONFIGURATION), None, "", str(cache.stage_directory))
    return await ProgramBuilder(runtime.subprocesses, cache).compile_plan(task, CpuAccount())


def _hash_result(plan: Plan, result: BatchResult) -> str:
    values = [plan.program_digest, result.shot_digest, result.link_statistics, result.tally]
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode(values))


async def run_known_batch(runtime: ComputeRuntime) -> str:
    """Compile the batch and run it on the nodes. Return a digest of programs, shots and counts."""
    plan, directory = await _compile_programs(runtime)
    with directory:
        program = load_batch_program(plan, directory)
        batch = runtime.nodes.run_batch(program, 0, _SHOT_COUNT)
        return _hash_result(plan, await directory.run_verified(batch))


async def compute_expected_digest(runtime: ComputeRuntime) -> str:
    """Return the result of `run_known_batch` without nodes, which a host may not have."""
    plan, directory = await _compile_programs(runtime)
    with directory:
        task = BatchTask(str(directory.path), plan.stream_key, _SHOT_COUNT)
        batch = await directory.run_verified(runtime.subprocesses.run(task, LocalBatch))
        return _hash_result(plan, batch.result)
