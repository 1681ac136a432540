"""Times every kind of request while 1,000 simulated workers compute a backlog of reference sweeps.

    python -m benchmarks.traffic.reads --periods 4

Requests arrive at random times, from users with Zipf weights. A latency runs from the arrival to
the last byte of the reply. The hosts and the workers' connections are real, as in `many_workers`.
"""

import argparse
import multiprocessing
import random
import resource
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from benchmarks.cluster import many_workers
from benchmarks.cluster.simulated_executor import Simulation, build_samples
from benchmarks.support.cluster_runs import add_user
from qpunet import Client
from qpunet.deployment.client_file import ClientSettings

_REQUESTS = {
    "progress": (10, "/v1/sweeps/{}/progress"),
    "results": (3, "/v1/sweeps/{}?detail=false"),
    "detailed results": (0.3, "/v1/sweeps/{}"),
    "one result": (1, "/v1/sweeps/{}/configurations/0"),
    "comparison": (0.2, "/v1/sweeps/{}/comparison"),
    "list": (2, "/v1/sweeps"),
    "cluster status": (1, "/v1/cluster"),
    "metrics": (1, "/metrics"),
    "submission": (0.3, None),
}
"""By name: the requests a second, and the path."""

_WORKER_PROCESS_COUNT = 5
_FAMILY_COUNT = 30


def send_requests(
    name: str, users: list[tuple[ClientSettings, str]], seconds: float
) -> list[float]:
    """Return the latencies of one kind of request. A submitted sweep is cancelled at once."""

    def time_request(client: Client, sweep_id: str, arrival_s: float) -> float:
        if path:
            client.request("GET", path.format(sweep_id))
            return time.monotonic() - arrival_s
        sweep_id = client.submit(sweep)
        latency_s = time.monotonic() - arrival_s
        client.cancel(sweep_id)
        return latency_s

    (rate, path), sweep, futures = _REQUESTS[name], create_sweep(), []
    clients = [(Client(settings), sweep_id) for settings, sweep_id in users]
    weights, deadline = 1 / np.arange(1, len(users) + 1), time.monotonic() + seconds
    with ThreadPoolExecutor(32) as pool:
        while (delay_s := random.expovariate(rate)) < deadline - time.monotonic():
            time.sleep(delay_s)
            [user] = random.choices(clients, weights)
            futures.append(pool.submit(time_request, *user, time.monotonic()))
    return [future.result() for future in futures]


def create_sweep():
    return many_workers.create_sweep(argparse.Namespace(circuit="reference"), _FAMILY_COUNT, 10**6)


def measure_period(client: Client, pool, users: list, seconds: float) -> None:
    def read_counters() -> np.ndarray:
        shot_count = sum(sweep["committed_shots"] for sweep in client.list_sweeps())
        cpu_seconds = [sum(agent.cpu_times()[:2]) for agent in agents]
        return np.array([time.monotonic(), shot_count / 16384, *cpu_seconds])

    agents = many_workers.list_agents(client)
    start = read_counters()
    latencies = pool.starmap(send_requests, [(name, users, seconds) for name in _REQUESTS], 1)
    changes = read_counters() - start
    _, commit_rate, *cores = changes / changes[0]
    assert client.get_cluster_status()["workers"], "no worker is connected"
    running_count = sum(sweep["state_counts"].get("running", 0) for sweep in client.list_sweeps())
    print(
        f"{running_count:,} running, {commit_rate:.0f} commits/s; cores {np.round(cores, 2)}"
        f" and MiB {[agent.memory_info().rss >> 20 for agent in agents]}"
    )
    for name, values in zip(_REQUESTS, latencies, strict=True):
        p50, p99 = 1000 * np.percentile(values or [np.nan], [50, 99])
        print(f"  {name:17} {len(values):4}: p50 {p50:6.0f} ms, p99 {p99:6.0f} ms", flush=True)


def run_benchmark(directory: Path, client: Client, options: argparse.Namespace) -> None:
    samples = build_samples(create_sweep().configurations[0], directory / "programs")
    simulation = Simulation(*samples, options.batch_seconds, options.compile_seconds, 1)
    known_digest = uvloop.run(many_workers.compute_known_digest(directory))
    client.create_worker_file(directory / "worker.toml")
    users = []
    for index in range(options.users):
        with Client(add_user(client, f"user-{index}")) as user:
            users.append((user.settings, user.submit(create_sweep())))
    arguments = directory / "worker.toml", msgspec.msgpack.encode(simulation), known_digest
    context = multiprocessing.get_context("spawn")
    with context.Pool(_WORKER_PROCESS_COUNT) as workers, context.Pool(len(_REQUESTS)) as pool:
        for _ in range(_WORKER_PROCESS_COUNT):
            count = options.workers // _WORKER_PROCESS_COUNT
            workers.apply_async(many_workers.run_workers, (*arguments, count))
        for _ in range(options.periods):
            measure_period(client, pool, users, options.seconds)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--users", type=int, default=40)
    parser.add_argument("--batch-seconds", type=float, default=3.3)
    parser.add_argument("--compile-seconds", type=float, default=5, help="without a search")
    parser.add_argument("--seconds", type=float, default=45, help="of each period")
    parser.add_argument("--periods", type=int, default=4)
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    with tempfile.TemporaryDirectory() as name, many_workers.start_hosts(Path(name)) as client:
        run_benchmark(Path(name), client, options)


if __name__ == "__main__":
    main()
