"""Puts a group's traffic on a new local cluster, through the public client, and checks every reply.

Each user first queues a large sweep. Then, with Zipf weights, users read results, watch, and submit
and cancel further large sweeps, while guests wait for the first result of new small and large jobs.

    python benchmarks/load.py --seconds 300 --kill-leader-at 150
"""

import argparse
import contextlib
import math
import random
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import psutil

from qpunet import Client, Sweep
from qpunet.cluster import launcher

QUBITS_PER_QPU = 40
FIDELITIES = (0.95, 0.96, 0.97, 0.98, 0.99)


class Result(msgspec.Struct):
    """The fields of a configuration's result that are checked."""

    state: str
    reason: str | None
    requested_shots: int
    committed_shots: int
    errors: int
    outcome_digest: str | None = None
    costs: dict[str, int] = {}


class Reply(msgspec.Struct):
    configurations: list[Result]


class ReplyChecker:
    """Checks that no count goes backward, and that equal shot sets always have equal figures."""

    def __init__(self) -> None:
        self.result_count = 0
        self._shot_counts: dict[str, list[int]] = {}
        self._error_counts: dict[str, int] = {}
        self._lock = threading.Lock()

    def get_floor(self, sweep_id: str) -> list[int]:
        """Return the highest counts that any client has seen. Call it before a request."""
        return self._shot_counts.get(sweep_id, [])

    def check(self, sweep_id: str, floor: list[int], results: list[Result]) -> None:
        for result, minimum in zip(results, floor, strict=False):
            assert result.committed_shots >= minimum, (sweep_id, result, minimum)
        for result in results:
            assert result.state not in ("failed", "refused"), (sweep_id, result)
            assert result.state != "queued" or result.reason, (sweep_id, result)
            assert result.errors <= result.committed_shots <= result.requested_shots
            assert result.state != "completed" or result.committed_shots == result.requested_shots
            if digest := result.outcome_digest:
                assert self._error_counts.setdefault(digest, result.errors) == result.errors
        with self._lock:
            self.result_count += len(results)
            counts = [result.committed_shots for result in results]
            self._shot_counts[sweep_id] = list(map(max, counts, self.get_floor(sweep_id) or counts))


def create_sweep(distance: int, shots: int, configuration_count: int = 1) -> Sweep:
    """Return a sweep of a new circuit, with the reference sweep's shape and proportions."""
    qpu_count = max(2 * distance**2 // QUBITS_PER_QPU, 2)
    cases = [
        {
            "network.qpu_count": qpu_count + index // len(FIDELITIES) % 5,
            "link.fidelity": FIDELITIES[index % len(FIDELITIES)],
            "seed": index,
        }
        for index in range(configuration_count)
    ]
    circuit = {
        "generator": f"surface_code:rotated_memory_{random.choice('xz')}",
        "distance": distance,
        "rounds": round(distance * 54 / 31),
        "noise": random.uniform(0.0009, 0.0011),
    }
    return Sweep(circuit=circuit, shots=shots, qpu={"t2": "60 s"}, sweep={"case": cases})


class LoadGenerator:
    """One thread per kind of request, each with Poisson arrivals."""

    def __init__(self, administrator: Client, options: argparse.Namespace) -> None:
        self.administrator = administrator
        self.options = options
        self.checker = ReplyChecker()
        self.latencies: dict[str, list[float]] = defaultdict(list)
        self.small_jobs: list[tuple[Sweep, str | None]] = []
        self.is_stopped = threading.Event()
        self.backlogs: dict[Client, str] = {}
        self.guests = [self._add_user(f"guest-{index}") for index in range(2)]

    def _add_user(self, name: str) -> Client:
        token = self.administrator.request("POST", "/v1/users", json={"name": name}).json()["token"]
        endpoints = list(self.administrator.settings.endpoints)
        random.shuffle(endpoints)
        client = Client(replace(self.administrator.settings, token=token, endpoints=(*endpoints,)))
        client.list_sweeps(limit=1)
        return client

    @contextlib.contextmanager
    def _measure(self, name: str) -> Iterator[None]:
        started_at = time.monotonic()
        yield
        self.latencies[name].append(time.monotonic() - started_at)

    def _choose_user(self) -> Client:
        weights = [1 / rank for rank in range(1, len(self.backlogs) + 1)]
        return random.choices(list(self.backlogs), weights)[0]

    def _submit_large_sweep(self, client: Client) -> str:
        sweep = create_sweep(self.options.distance, self.options.shots, self.options.sweep_size)
        with self._measure("acknowledge a large sweep"):
            return client.submit(sweep)

    def _read(self, client: Client, sweep_id: str, name: str, suffix: str = "") -> list[Result]:
        floor = self.checker.get_floor(sweep_id)
        with self._measure(name):
            content = client.request("GET", f"/v1/sweeps/{sweep_id}{suffix}").content
        results = msgspec.json.decode(content, type=Reply).configurations
        self.checker.check(sweep_id, floor, results)
        return results

    def queue_backlogs(self) -> None:
        for index in range(self.options.users):
            client = self._add_user(f"user-{index}")
            self.backlogs[client] = self._submit_large_sweep(client)

    def read_results(self) -> None:
        client = self._choose_user()
        self._read(client, self.backlogs[client], "read its detailed results")

    def watch_backlog(self) -> None:
        client = self._choose_user()
        self._read(client, self.backlogs[client], "read its progress", "/progress")

    def submit_and_cancel(self) -> None:
        client = self._choose_user()
        sweep_id = self._submit_large_sweep(client)
        self._read(client, sweep_id, "read its detailed results")
        with self._measure("cancel it"):
            assert client.cancel(sweep_id)["state"] == "cancelled"

    def _wait_for_first_result(self, client: Client, sweep: Sweep, name: str) -> str:
        with self._measure(name):
            sweep_id = client.submit(sweep)
            next(update for update in client.watch_progress(sweep_id) if update["committed_shots"])
        return sweep_id

    def run_small_job(self) -> None:
        client, sweep = self.guests[0], create_sweep(5, 10_000)
        sweep_id = self._wait_for_first_result(client, sweep, "first result of a small job")
        [result] = client.wait_for_results(sweep_id).configurations
        self.small_jobs.append((sweep, result["outcome_digest"]))

    def start_large_job(self) -> None:
        client, sweep = self.guests[1], create_sweep(self.options.distance, self.options.shots)
        client.cancel(self._wait_for_first_result(client, sweep, "first result of a large job"))

    def kill_leader(self) -> None:
        status = self.administrator.get_cluster_status()
        [leader] = [host["host"] for host in status["hosts"] if host["is_leader"]]
        [agent] = [p for p in status["processes"] if (p["host"], p["role"]) == (leader, "agent")]
        psutil.Process(agent["pid"]).kill()

    def repeat(self, action: Callable[[], None], rate: float) -> None:
        while not self.is_stopped.wait(random.expovariate(rate)):
            action()

    def sum_batch_seconds(self) -> Counter[Client]:
        """Return each user's CPU time in committed batches, which the nodes measured."""
        seconds: Counter[Client] = Counter()
        for client, sweep_id in self.backlogs.items():
            for result in self._read(client, sweep_id, "read its results", "?detail=false"):
                seconds[client] += sum(n for k, n in result.costs.items() if k.endswith("_cpu_ns"))
        return seconds

    def run_traffic(self) -> None:
        rates = {
            self.read_results: 5.0,
            self.watch_backlog: 20.0,
            self.submit_and_cancel: 0.3,
            self.run_small_job: 1.0,
            self.start_large_job: 0.2,
        }
        with ThreadPoolExecutor(len(rates)) as pool:
            futures = [pool.submit(self.repeat, *item) for item in rates.items()]
            try:
                time.sleep(min(self.options.seconds, self.options.kill_leader_at))
                if self.options.kill_leader_at < self.options.seconds:
                    self.kill_leader()
                    time.sleep(self.options.seconds - self.options.kill_leader_at)
            finally:
                self.is_stopped.set()
        for future in futures:
            future.result()

    def verify_small_jobs(self) -> None:
        """Cancel the backlog, and run some small jobs again on the idle cluster."""
        for client, sweep_id in self.backlogs.items():
            client.cancel(sweep_id)
        for sweep, digest in random.sample(self.small_jobs, min(len(self.small_jobs), 20)):
            with self._measure("a small job on the idle cluster"):
                [result] = self.administrator.run(sweep).configurations
            assert result["outcome_digest"] == digest


def get_charged_seconds(client: Client) -> Counter[str]:
    """Return the CPU time that the leader has charged each backlogged user, with compilation."""
    users = client.get_cluster_status()["users"]
    return Counter({u["user"]: u["cpu_seconds"] for u in users if u["user"].startswith("user-")})


def describe_agents(client: Client) -> str:
    """Return the agents' resident memory and open descriptors."""
    rows = client.get_cluster_status()["processes"]
    agents = [psutil.Process(row["pid"]) for row in rows if row["role"] == "agent"]
    return ", ".join(f"{a.memory_info().rss >> 20} MiB {a.num_fds()} files" for a in agents)


def print_shares(name: str, seconds: list[float]) -> None:
    low, high, mean = min(seconds), max(seconds), np.mean(seconds)
    print(f"{name}: {low:.1f} to {high:.1f} s, {low / mean - 1:+.1%} to {high / mean - 1:+.1%}")


def run_load(client: Client, options: argparse.Namespace) -> None:
    generator = LoadGenerator(client, options)
    generator.queue_backlogs()
    time.sleep(options.warm_up_seconds)
    print("agents before:", describe_agents(client))
    batch_ns, charged = generator.sum_batch_seconds(), get_charged_seconds(client)
    generator.run_traffic()
    print("agents after: ", describe_agents(client))
    if options.kill_leader_at > options.seconds:
        after = get_charged_seconds(client)
        print_shares("CPU time per user", [after[name] - charged[name] for name in after])
    after_ns = generator.sum_batch_seconds()
    print_shares(
        "in batches alone", [(after_ns[c] - batch_ns[c]) / 1e9 for c in generator.backlogs]
    )
    generator.verify_small_jobs()
    print(f"{'seconds':34}{'count':>7}{'p50':>8}{'p95':>8}{'p99':>8}{'max':>8}")
    for name, values in generator.latencies.items():
        percentiles = np.percentile(values, [50, 95, 99, 100])
        print(f"{name:34}{len(values):7}" + "".join(f"{value:8.3f}" for value in percentiles))
    print(f"checked {generator.checker.result_count:,} results")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--users", type=int, default=40)
    add("--sweep-size", type=int, default=300, help="configurations in a large sweep")
    add("--distance", type=int, default=31, help="of a large sweep's surface code")
    add("--shots", type=int, default=1_000_000, help="of a large sweep's configurations")
    add("--seconds", type=float, default=300)
    add("--warm-up-seconds", type=float, default=60)
    add("--kill-leader-at", type=float, default=math.inf, help="seconds after the warm-up")
    add("--cores", type=int)
    add("--seed", type=int, default=0)
    options = parser.parse_args()
    random.seed(options.seed)
    with tempfile.TemporaryDirectory(prefix="qpunet-load-") as directory:
        size = launcher.ClusterSize(cores=options.cores)
        try:
            with Client(launcher.start_local_cluster(Path(directory), size)) as client:
                run_load(client, options)
        finally:
            launcher.stop_local_cluster(Path(directory))


if __name__ == "__main__":
    main()
