"""Sends each route its largest legal request, alone and from 40 users at once, to a new leader.

Another process meanwhile measures the longest reply of `/health`, which is the longest stall of any
host's event loop, another user's slowest read, and the peak memory of the leader's agent.

    python -m benchmarks.traffic.large_requests inputs --users 1 40
    python -m benchmarks.traffic.large_requests results --match outcomes
"""

import argparse
import contextlib
import itertools
import json
import multiprocessing
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import httpx
import psutil

from qpunet import Client
from qpunet.operations import launcher
from qpunet.spec.configuration import hash_circuit_text

_CONFIGURATION: dict[str, Any] = {
    "circuit": {"generator": "repetition_code:memory", "distance": 3, "noise": 0.01},
    "network": {"qpu_count": 2},
    "shots": 1000,
}
_READ_PATHS = ("?detail=false", "", "/progress", "/configurations/0", "/files", "/comparison")
_PROBE_INTERVAL_S = 0.02


class Case(NamedTuple):
    label: str
    path: str
    body: bytes | None = None


def encode_sweep(count: int, circuit_text: str = "", **keys: Any) -> bytes:
    circuits = {hash_circuit_text(circuit_text): circuit_text} if circuit_text else {}
    for digest in circuits:
        keys["circuit"] = {"digest": digest, "name": "file"}
    configurations = [_CONFIGURATION | {"label": str(index)} | keys for index in range(count)]
    document = {"name": "large", "configurations": configurations, "circuits": circuits}
    return json.dumps(document, separators=(",", ":")).encode()


def probe_hosts(endpoints: list[str], token: str, pid: int, stop: Any, results: Any) -> None:
    """Until `stop`, read from `endpoints[0]`, which is that of the agent `pid`, and probe all."""

    def measure_latency(url: str) -> float:
        latency_s = 0.0
        with httpx.Client(headers={"Authorization": f"Bearer {token}"}, timeout=60) as session:
            while not stop.wait(_PROBE_INTERVAL_S):
                latency_s = max(latency_s, session.get(url).elapsed.total_seconds())
        return latency_s

    urls = [f"{endpoints[0]}/v1/sweeps?limit=1", *(f"{x}/health" for x in endpoints)]
    with ThreadPoolExecutor(len(urls)) as pool:
        futures, peak_bytes = [pool.submit(measure_latency, url) for url in urls], 0
        results.put(None)
        while not stop.wait(_PROBE_INTERVAL_S):
            peak_bytes = max(peak_bytes, psutil.Process(pid).memory_info().rss)
        read_s, *stalls_s = (future.result() for future in futures)
    results.put((read_s, max(stalls_s), peak_bytes))


class Cluster:
    def __init__(self, directory: Path, core_count: int, user_count: int) -> None:
        self._directory = directory
        size = launcher.ClusterSize(hosts=3, cores=core_count)
        self.client = Client(launcher.start_local_cluster(directory, size))
        self._session = httpx.Client(timeout=900)
        self._leader_endpoint = self.client.settings.endpoints[0]
        self._tokens = [self.client.settings.token]
        for index in range(user_count):
            reply = self._post_json("/v1/users", json.dumps({"name": f"user-{index}"}).encode())
            self._tokens.append(reply["token"])

    def _post_json(self, path: str, body: bytes) -> Any:
        headers = {"Authorization": f"Bearer {self._tokens[0]}"}
        reply = self._session.post(self._leader_endpoint + path, content=body, headers=headers)
        return reply.raise_for_status().json()

    def store_sweep(self, body: bytes, *, is_run: bool) -> str:
        sweep_id: str = self._post_json("/v1/sweeps", body)["sweep_id"]
        if is_run:
            for _ in self.client.watch_progress(sweep_id):
                pass
        else:
            self.client.cancel(sweep_id)
        return sweep_id

    def _send_request(self, case: Case, token: str) -> tuple[int, int]:
        """Return the status and the size of the reply. The status of an incomplete one is 0."""
        if not case.path:
            path = self._directory / f"{time.monotonic_ns()}.backup"
            command = ["cluster", "backup", "--data-dir", self._directory, "--output", path]
            return subprocess.run([sys.executable, "-m", "qpunet", *command]).returncode, 0
        options: dict[str, Any] = {"headers": {"Authorization": f"Bearer {token}"}}
        if case.body is not None:  # httpcore copies the rest of one buffer after each write.
            starts = range(0, len(case.body), 1 << 18)
            options["content"] = (case.body[start : start + (1 << 18)] for start in starts)
            options["headers"]["Content-Length"] = str(len(case.body))
        method, url = "GET" if case.body is None else "POST", self._leader_endpoint + case.path
        with (
            contextlib.suppress(httpx.TransportError),
            self._session.stream(method, url, **options) as reply,
        ):
            return reply.status_code, sum(map(len, reply.iter_raw()))
        return 0, 0

    def _count_terms(self) -> int:
        logs = (self._directory / "logs").glob("*.log")
        return sum(path.read_text().count(' begins"') for path in logs)

    def measure_case(self, case: Case, user_count: int) -> None:
        status = self.client.get_cluster_status()
        leader, *_ = hosts = sorted(status["hosts"], key=lambda host: not host["is_leader"])
        self._leader_endpoint, term_count = leader["endpoint"], self._count_terms()
        processes = (x for x in status["processes"] if x["role"] == "agent")
        pid = next(x["pid"] for x in processes if x["host"] == leader["host"])
        context = multiprocessing.get_context("fork")
        stop, results = context.Event(), context.SimpleQueue()
        arguments = [host["endpoint"] for host in hosts], self._tokens[0], pid, stop, results
        (probe := context.Process(target=probe_hosts, args=arguments)).start()
        results.get()
        started_at, tokens = time.monotonic(), self._tokens[1 : user_count + 1]
        with ThreadPoolExecutor(user_count) as pool:
            replies = list(pool.map(self._send_request, itertools.repeat(case), tokens))
        elapsed_s = time.monotonic() - started_at
        time.sleep(0.5)
        stop.set()
        read_s, stall_s, peak_bytes = results.get()
        probe.join()
        print(
            f"| {case.label} | {user_count} | {dict(Counter(code for code, _ in replies))} "
            f"| {max(len(case.body or b''), replies[0][1]) / 1e6:.1f} | {elapsed_s:.2f} "
            f"| {stall_s:.2f} | {read_s:.2f} | {peak_bytes >> 20} "
            f"| {self._count_terms() - term_count} |",
            flush=True,
        )
        for sweep in self.client.list_sweeps(is_active=True):
            self.client.cancel(sweep["sweep_id"])


def iterate_input_cases(cluster: Cluster, match: str) -> Iterator[Case]:
    """Sweeps that no machine computes."""
    links = list(itertools.combinations(range(900), 2))
    line = "X " + " ".join(str(qubit) for qubit in range(100)) + " # " + "comment " * 60 + "\n"
    bodies = {
        "300 configurations": lambda: encode_sweep(300),
        "10,000 configurations": lambda: encode_sweep(10_000),
        "long lists": lambda: encode_sweep(12, network={"qpu_count": 900, "topology": links}),
        "long circuit": lambda: encode_sweep(1, line * 300_000),
    }
    for label, encode_body in bodies.items():
        if match in label:
            yield Case(f"submit, {label}", "/v1/sweeps", body := encode_body())
            yield Case(f"dry run, {label}", "/v1/sweeps/dry-run", body)
            path = f"/v1/sweeps/{cluster.store_sweep(body, is_run=False)}"
            yield Case(f"rerun, {label}", f"{path}/rerun", b"")
            yield from (Case(f"GET {x or '/'}, {label}", path + x) for x in _READ_PATHS)
            yield Case(f"backup, {label}", "")
    if match in "other routes":
        keys = b",".join(b'"%x":0' % index for index in range(2_000_000))
        yield Case("unknown keys", "/v1/sweeps", b"{%s}" % keys)
        paths = ("/v1/sweeps?limit=1000000", "/v1/cluster", "/metrics", "/openapi.json")
        yield from (Case(path, path) for path in (*paths, "/dashboard/plotly.min.js"))


def iterate_result_cases(cluster: Cluster, match: str) -> Iterator[Case]:
    """Sweeps that have completed."""
    targets = " ".join(map(str, range(16)))
    bodies = {
        "65,536 outcomes": encode_sweep(60, f"H {targets}\nCX 0 7\nM {targets}", shots=10**6),
        "1,000,000 measurements": encode_sweep(4, "REPEAT 500000 {\nM 0 1\n}", shots=64),
        "10,000 results": encode_sweep(10_000),
        "50,000 batches": encode_sweep(1, shots=50_000, batch_size=1),
    }
    for label, body in bodies.items():
        if match in label:
            path = f"/v1/sweeps/{(sweep_id := cluster.store_sweep(body, is_run=True))}"
            replays = ("batches", "plan-file", "batches/0/samples?kind=measurements")
            suffixes = [*_READ_PATHS, *(f"/download?format={x}" for x in ("json", "csv", "html"))]
            for suffix in (*suffixes, *(f"/configurations/0/{x}" for x in replays)):
                yield Case(f"GET {suffix or '/'}, {label}", path + suffix)
            yield from (
                Case(f"{x}, {label}", f"/v1/{x}?sweep={sweep_id}") for x in ("merge", "fit")
            )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("kind", choices=["inputs", "results"])
    parser.add_argument("--users", type=int, nargs="+", default=[1, 40])
    parser.add_argument("--match", default="", help="a part of the sweeps' labels")
    parser.add_argument("--routes", nargs="+", default=[""], help="parts of the requests' labels")
    options = parser.parse_args()
    has_results = options.kind == "results"
    iterate_cases = iterate_result_cases if has_results else iterate_input_cases
    with tempfile.TemporaryDirectory(prefix="qpunet-requests-") as path:
        try:
            cluster = Cluster(Path(path), 2 * has_results, max(options.users))
            print("| Request | Users | Statuses | MB | s | Stall, s | Read, s | MiB | Elections |")
            for case in iterate_cases(cluster, options.match):
                for user_count in (
                    options.users if any(x in case.label for x in options.routes) else ()
                ):
                    cluster.measure_case(case, user_count)
        finally:
            launcher.stop_local_cluster(Path(path))


if __name__ == "__main__":
    main()
