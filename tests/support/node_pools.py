"""Compiled programs, and pools of real node processes that run them."""

import asyncio
import contextlib
import time

import msgspec

from qpunet.compute.gangs.batch_program import BatchProgram
from qpunet.compute.gangs.node_options import NodeCounts, NodeOptions
from qpunet.compute.gangs.node_pool import NodePool
from qpunet.compute.worker.subprocess_operations import build_manifest
from qpunet.simulation.decoding.tally import Tallier
from qpunet.simulation.engine.local import run_batch
from qpunet.simulation.engine.streams import derive_batch_key
from qpunet.simulation.pipeline.compilation import compile_configuration, write_decoder_file
from qpunet.spec.batches import BatchResult
from qpunet.spec.configuration import Configuration
from qpunet.support.arrays import map_arrays


def build_program(directory, *, distance=3, rounds=3, qpu_count=4, basis="x", **values):
    """Compile a surface-code memory into `directory`. `values` are further configuration keys."""
    configuration = Configuration.model_validate(
        {
            "circuit": {
                "generator": f"surface_code:rotated_memory_{basis}",
                "distance": distance,
                "rounds": rounds,
                "noise": 0.001,
            },
            "network": {"qpu_count": qpu_count},
            "plan": {"partition": "contiguous", "remote_gate": "gate", "packing": "none"},
            "batch_size": 16384,
            **values,
        }
    )
    compiled = compile_configuration(configuration, None)
    compiled.write_programs(directory)
    write_decoder_file(compiled.build_decoder_model(), directory)
    return BatchProgram(
        compiled.program_digest + configuration.decoder,
        directory,
        compiled.stream_key,
        compiled.batch_size,
        **msgspec.structs.asdict(build_manifest(directory, compiled.qpu_count)),
        timeline_digest=compiled.timeline_digest,
    )


def compute_expected_result(program, batch_index, shot_count):
    """Run a batch in this process, without sockets or slices."""
    batch_key = derive_batch_key(program.stream_key, batch_index)
    records, qpu_records, statistics = run_batch(program.directory, batch_key, shot_count)
    tallier = Tallier(*(map_arrays(program.directory / f"{n}.bin") for n in ("readout", "decoder")))
    return BatchResult(shot_count, qpu_records, statistics, tallier.tally(records, shot_count))


def remove_costs(result):
    return msgspec.structs.replace(result, costs={})


@contextlib.asynccontextmanager
async def start_pool(
    socket_directory,
    *,
    host="host-0",
    counts=(4, 2, 2),
    list_remote_nodes=None,
    list_host_names=tuple,
    get_leader_name=lambda: None,
    is_in_service=lambda host: True,
    **options,
):
    """Yield a ready pool. `counts` are its QPU, link and decoder nodes."""
    node_options = NodeOptions(host, str(socket_directory), NodeCounts(*counts), **options)
    pool = NodePool(
        node_options, list_remote_nodes, list_host_names, get_leader_name, is_in_service
    )
    await pool.start()
    try:
        await pool.wait_until_ready()
        yield pool
    finally:
        await pool.stop()


def list_pids(pool, role):
    return [process.pid for process in pool.list_processes() if process.role == role]


async def wait_until(condition, timeout_s=120):
    deadline_s = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline_s, f"the condition is false after {timeout_s} s"
        await asyncio.sleep(0.02)
