"""Puts work on the cluster that QPUNET_CONFIG names, and prints what clients see as JSON lines.

    python -m benchmarks.cluster.record_cluster sweep examples/reference_sweep.toml > sweep.jsonl
    python -m benchmarks.cluster.record_cluster backlog examples/reference_sweep.toml > users.jsonl
    python -m benchmarks.cluster.record_cluster probe --seconds 60 > probe.jsonl

`summarize_records` and `check_digests` read the output. Inject faults by any means meanwhile.
"""

import argparse
import json
import math
import random
import signal
import ssl
import sys
import threading
import time
import tomllib
import uuid
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import httpx
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.support.cluster_runs import ROLES, add_user
from benchmarks.traffic.load_sweeps import create_sweep
from qpunet import Client, Sweep
from qpunet.support.errors import QpunetError

_METRICS = {
    "qpunet_leader": "is_leader",
    "qpunet_committed_shots_total": "shots",
    "qpunet_worker_cores": "worker_cores",
    "qpunet_control_sent_bytes_total": "sent_bytes",
    "process_cpu_seconds_total": "cpu_seconds",
    "process_resident_memory_bytes": "memory_bytes",
}
_METRICS_INTERVAL_S = 0.5
_STATUS_INTERVAL_S = 1.0
_COSTS_INTERVAL_S = 15.0
_SMALL_SWEEP_INTERVAL_S, _LATE_USER_INTERVAL_S = 10.0, 240.0
_READS_PER_SECOND = 10
_BUSIEST_USER_SWEEP_COUNT = 5
_LISTED_CONFIGURATION_COUNT = 3
"""For each sweep of a backlog, the batches of this many configurations are recorded."""


class Submission(NamedTuple):
    """A sweep of a backlog, with its owner's client."""

    client: Client
    sweep_id: str
    settings: dict[str, Any]


def print_record(kind: str, **fields: object) -> None:
    sys.stdout.write(json.dumps({"kind": kind, "time": round(time.time(), 3), **fields}) + "\n")
    sys.stdout.flush()


@contextmanager
def time_request(name: str, arrival_s: float | None = None) -> Iterator[None]:
    """Record the duration of the body since `arrival_s`, and its error instead of raising it."""
    arrival_s, message = arrival_s or time.monotonic(), None
    try:
        yield
    except (QpunetError, httpx.HTTPError) as error:
        message = repr(error)
    print_record("request", name=name, seconds=time.monotonic() - arrival_s, error=message)


def start_periodic(action: Callable[[], None], interval_s: float) -> None:
    """Call `action` every `interval_s`, from a random phase until the process exits."""

    def repeat() -> None:
        time.sleep(random.uniform(0, interval_s))
        while True:
            next_time = time.monotonic() + interval_s
            action()
            time.sleep(max(next_time - time.monotonic(), 0))

    threading.Thread(target=repeat, daemon=True).start()


def record_metrics(session: httpx.Client, endpoint: str) -> None:
    with time_request("metrics"):
        values = Counter[str]()
        for family in text_string_to_metric_families(session.get(f"{endpoint}/metrics").text):
            for sample in family.samples:
                if sample.name in _METRICS:
                    values[_METRICS[sample.name]] += sample.value
                elif sample.name == "qpunet_workers":
                    values[f"{sample.labels['state']}_workers"] += sample.value
        print_record("metrics", host=endpoint, **values)


def record_status(client: Client) -> None:
    with time_request("status"):
        users = client.request("GET", "/v1/cluster", params={"detail": False}).json()["users"]
        print_record(
            "status",
            leased_batches=sum(user["running_batches"] for user in users),
            cpu_seconds={user["user"]: round(user["cpu_seconds"]) for user in users},
        )


def record_costs(client: Client, sweep_id: str) -> None:
    """Record the shots and states of a sweep, and the CPU time of its committed batches."""
    with time_request("results"):
        held_shots = client.get_progress(sweep_id)["held_shots"]
        results = client.get_results(sweep_id, is_detailed=False).configurations
        seconds = {
            role: sum(result["costs"].get(f"{role}_cpu_ns", 0) for result in results) / 1e9
            for role in ROLES
        }
        shots = {
            name: sum(result[name] for result in results)
            for name in ("committed_shots", "reused_shots")
        }
        states = Counter(result["state"] for result in results)
        print_record(
            "costs", sweep_id=sweep_id, held_shots=held_shots, **seconds, **shots, **states
        )


def record_batches(submission: Submission) -> None:
    client, sweep_id, settings = submission
    results = client.get_results(sweep_id, is_detailed=False).configurations
    print_record("states", counts=Counter(result["state"] for result in results))
    indices = [result["index"] for result in results if result["committed_shots"]]
    for index in random.sample(indices, min(len(indices), _LISTED_CONFIGURATION_COUNT)):
        batches = client.list_batches(sweep_id, index)
        print_record("batches", settings=settings, index=index, batches=batches)


def start_monitoring(client: Client) -> None:
    context = ssl.create_default_context(cadata=client.settings.ca_certificate)
    session = httpx.Client(verify=context, trust_env=False)
    for endpoint in client.settings.endpoints:
        record_metrics(session, endpoint)
        start_periodic(partial(record_metrics, session, endpoint), _METRICS_INTERVAL_S)
    start_periodic(partial(record_status, client), _STATUS_INTERVAL_S)


def run_sweep(client: Client, options: argparse.Namespace) -> None:
    """Time one sweep, from its submission to its last commit."""
    sweep = Sweep.from_file(options.sweep)
    start_monitoring(client)
    start_s = time.monotonic()
    sweep_id = client.submit(sweep)
    record_costs(client, sweep_id)
    commit_times_s = [
        time.monotonic() - start_s
        for progress in client.watch_progress(sweep_id)
        if progress["committed_shots"]
    ]
    record_costs(client, sweep_id)
    print_record(
        "sweep", sweep_id=sweep_id, first_commit_s=commit_times_s[0], total_s=commit_times_s[-1]
    )


def submit_as_new_user(administrator: Client, path: Path, rank: int) -> list[Submission]:
    """Submit the sweep with new seeds, more often for a user of a low `rank`."""
    client = Client(add_user(administrator, f"user-{rank}-{uuid.uuid4().hex[:4]}"))
    submissions = []
    for _ in range(math.ceil(_BUSIEST_USER_SWEEP_COUNT / rank)):
        settings = tomllib.loads(path.read_text()) | {"seed": random.getrandbits(31)}
        sweep = Sweep(settings)
        with time_request("submit"):
            submissions.append(Submission(client, client.submit(sweep), settings))
    return submissions


def read_progress(submission: Submission, arrival_s: float) -> None:
    with time_request("progress", arrival_s):
        submission.client.get_progress(submission.sweep_id)


def time_sweep(client: Client, name: str, distance: int, shots: int) -> None:
    """Record how long one new configuration takes, as a request called `name`."""
    with time_request(name):
        for _ in client.watch_progress(client.submit(create_sweep(distance, shots))):
            pass


def start_late_users(administrator: Client) -> None:
    """Add a user with frequent small sweeps, and later users with one reference configuration."""

    def add_client() -> Client:
        return Client(add_user(administrator, f"late-{uuid.uuid4().hex[:8]}"))

    small_sweep = partial(time_sweep, add_client(), "small sweep", 5, 20_000)
    start_periodic(small_sweep, _SMALL_SWEEP_INTERVAL_S)
    start_periodic(
        lambda: time_sweep(add_client(), "late configuration", 31, 1_000_000), _LATE_USER_INTERVAL_S
    )


def run_backlog(client: Client, options: argparse.Namespace) -> None:
    """Queue the sweeps of many users, who read with Zipf weights and finally cancel."""
    start_monitoring(client)
    ranks = range(1, options.users + 1)
    users = [submit_as_new_user(client, options.sweep, rank) for rank in ranks]
    submissions = [submission for user in users for submission in user]
    print_record("submitted", sweep_count=len(submissions))
    for owner, sweep_id, _ in submissions:
        start_periodic(partial(record_costs, owner, sweep_id), _COSTS_INTERVAL_S)
    start_late_users(client)
    deadline = time.monotonic() + options.seconds
    with ThreadPoolExecutor(64) as pool:
        try:
            while time.monotonic() < deadline:
                time.sleep(random.expovariate(_READS_PER_SECOND))
                [user] = random.choices(users, [1 / rank for rank in ranks])
                pool.submit(read_progress, random.choice(user), time.monotonic())
        finally:
            print_record("stopped")
            for submission in submissions:
                record_batches(submission)
                submission.client.cancel(submission.sweep_id)


def run_probe(client: Client, options: argparse.Namespace) -> None:
    """Record the gaps in one configuration's batches. A lost lease is a gap until it reruns."""
    sweep_id = client.submit(create_sweep(distance=15, shots=10**9))
    deadline = time.monotonic() + options.seconds
    while time.monotonic() < deadline:
        with time_request("batches"):
            indices = {batch["batch"] for batch in client.list_batches(sweep_id, 0)}
            gaps = sorted(set(range(max(indices, default=0))) - indices)
            print_record("probe", batch_count=len(indices), gaps=gaps)
        time.sleep(_METRICS_INTERVAL_S)
    client.cancel(sweep_id)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    sweep, backlog, probe = (commands.add_parser(name) for name in ("sweep", "backlog", "probe"))
    for command, function in ((sweep, run_sweep), (backlog, run_backlog), (probe, run_probe)):
        command.description = function.__doc__
        command.set_defaults(function=function)
    for command in (sweep, backlog):
        command.add_argument("sweep", type=Path)
    for command in (backlog, probe):
        command.add_argument("--seconds", type=float, default=math.inf, help="or until SIGTERM")
    backlog.add_argument("--users", type=int, default=40)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    options.function(Client(), options)


if __name__ == "__main__":
    main()
