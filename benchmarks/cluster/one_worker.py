"""Measures one pinned worker: its start, its use of its cores behind a slow network, and its stop.

python -m benchmarks.cluster.one_worker --cores 1 --round-trips-ms 0 80 --seconds 30
"""

import argparse
import asyncio
import contextlib
import itertools
import os
import secrets
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

import psutil
from msgspec.structs import replace

import qpunet
from qpunet.compute.worker.worker_file import read_worker_file


def create_sweep(distance, qpu_count, **keys):
    circuit = {"generator": "surface_code:rotated_memory_x", "distance": distance, "noise": 0.001}
    return qpunet.Sweep(
        circuit=circuit | {"rounds": 54 if distance == 31 else distance},
        network={"qpu_count": qpu_count},
        qpu={"t2": "60 s"},
        **{"shots": 10**9} | keys,
    )


def draw_seeds(count):
    return {"seed": [secrets.randbits(31) for _ in range(count)]}


WORKLOADS = {
    "small-batches": lambda: create_sweep(5, 4, batch_size=4096, sweep=draw_seeds(1)),
    "medium": lambda: create_sweep(11, 6, sweep=draw_seeds(1)),
    "small-configurations": lambda: create_sweep(3, 2, shots=10_000, sweep=draw_seeds(3000)),
    "estimates": lambda: create_sweep(
        9, 4, shots=1000, estimate={"precision": 1.02}, sweep=draw_seeds(4)
    ),
    "reference": lambda: create_sweep(31, 52, sweep=draw_seeds(1)),
}


async def forward_stream(reader, writer, delay_s):
    loop, previous_time = asyncio.get_running_loop(), 0
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            previous_time = max(loop.time() + delay_s, previous_time + 1e-6)
            loop.call_at(previous_time, writer.write, data)
    loop.call_later(delay_s + 1e-3, writer.close)


def start_proxy(endpoint, round_trip_s):
    """Return an endpoint that forwards to `endpoint` with a delay."""

    async def serve_connection(reader, writer):
        host_reader, host_writer = await asyncio.open_connection(url.hostname, url.port)
        await asyncio.gather(
            forward_stream(reader, host_writer, round_trip_s / 2),
            forward_stream(host_reader, writer, round_trip_s / 2),
        )

    url, loop = urlsplit(endpoint), asyncio.new_event_loop()
    server = loop.run_until_complete(asyncio.start_server(serve_connection, "127.0.0.1", 0))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"


def sample_processes(worker):
    """Return the CPU seconds of the worker's main process and of all, and the memory of all."""
    cpu_seconds = memory_bytes = 0
    for process in [worker, *worker.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess):
            cpu_seconds += sum(process.cpu_times()[:4])
            memory_bytes += process.memory_full_info().pss
    return sum(worker.cpu_times()[:2]), cpu_seconds, memory_bytes


def measure_worker(client, worker_path, workload, options):
    def count_shots():
        return client.list_sweeps(limit=1)[0]["committed_shots"]

    sweep_id = client.submit(WORKLOADS[workload]())
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-options.cores :]))
    command = ["taskset", "-c", cores, sys.executable, "-m", "qpunet", "worker", worker_path]
    started_at = time.monotonic()
    worker = psutil.Popen(command, stderr=subprocess.DEVNULL)
    try:
        while not (first_shots := count_shots()):
            assert worker.poll() is None, "the worker exited"
            time.sleep(0.05)
        first_commit_at, samples = time.monotonic(), [sample_processes(worker)]
        while time.monotonic() < first_commit_at + options.seconds:
            time.sleep(1)
            samples.append(sample_processes(worker))
        shot_count, stopped_at = count_shots() - first_shots, time.monotonic()
    finally:
        worker.terminate()
        worker.wait()
    own, total, memory = zip(*samples, strict=True)
    core_seconds = (stopped_at - first_commit_at) * options.cores
    print(
        f"first commit {first_commit_at - started_at:.1f} s, "
        f"{shot_count / core_seconds:,.0f} shots a core-second, "
        f"cores {(total[-1] - total[0]) / core_seconds:.0%} busy, "
        f"main process {(own[-1] - own[0]) / core_seconds:.1%}, {max(memory) >> 20} MiB, "
        f"stop {time.monotonic() - stopped_at:.2f} s",
        flush=True,
    )
    client.cancel(sweep_id)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--round-trips-ms", type=float, nargs="+", default=[0, 80])
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, qpunet.LocalCluster(cores=0) as cluster:
        path = Path(directory, "worker.toml")
        cluster.client.create_worker_file(path)
        direct = read_worker_file(path)
        for workload, round_trip_ms in itertools.product(options.workloads, options.round_trips_ms):
            endpoints = tuple(start_proxy(url, round_trip_ms / 1000) for url in direct.endpoints)
            path.write_text(replace(direct, endpoints=endpoints).format_toml())
            print(f"{workload}, {round_trip_ms:g} ms: ", end="")
            measure_worker(cluster.client, path, workload, options)


if __name__ == "__main__":
    main()
