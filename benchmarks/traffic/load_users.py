"""The load generator's users. Each group of them runs in a process of its own.

Arrivals are Poisson and wait for no earlier reply, and a latency counts from the arrival, so an
outage shows in every request that it delays.
"""

import gc
import itertools
import random
import sys
import threading
import time
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import NamedTuple

from benchmarks.traffic.load_sweeps import create_reference_sweep, create_sweep
from faults.history import Call
from faults.recorder import RecordingClient
from qpunet import Client, Sweep
from qpunet.operations.client_file import ClientSettings

_MAX_OPEN_REQUEST_COUNT = 256
_SMALL_DISTANCE, _SMALL_SHOTS = 5, 10_000
_ENDLESS_SHOTS = 10**10
_MEAN_SECONDS_BEFORE_CANCELLATION = 1.0


@dataclass(frozen=True)
class Traffic:
    """The size of a large sweep, and the `time.monotonic` values between which requests arrive."""

    seed: int
    distance: int
    shots: int
    sweep_size: int
    start_s: float
    end_s: float
    topology: str | None = None

    def get_shots(self, name: str) -> int:
        """Return the shots of each configuration of the sweep `name`."""
        if name.endswith("endless"):
            return _ENDLESS_SHOTS
        return _SMALL_SHOTS if name.endswith("small") else self.shots

    def create_sweep(self, name: str) -> Sweep:
        """Return the sweep `name`. It ends in sweep, reference, planned, small or endless.

        All planned jobs are one reference configuration with different seeds.
        """
        overrides: dict[str, object] = {"network.topology": self.topology} if self.topology else {}
        if name.endswith("sweep"):
            return create_reference_sweep(
                self.distance, self.shots, self.sweep_size, name, overrides
            )
        if name.endswith(("small", "endless")):
            return create_sweep(_SMALL_DISTANCE, self.get_shots(name), name=name, seed=name)
        overrides["seed"] = zlib.crc32(name.encode())
        noise_seed = self.seed if name.endswith("planned") else name
        return create_sweep(self.distance, self.shots, 1, name, noise_seed, overrides)


class Account(NamedTuple):
    """A user, whose requests arrive at `weight` times the rates of `User.list_actions`."""

    name: str
    settings: ClientSettings
    weight: float
    has_backlog: bool


@dataclass
class Observations:
    """The answers, and by kind of request the arrival time and the latency of each."""

    calls: list[Call] = field(default_factory=list)
    latencies: dict[str, list[tuple[float, float]]] = field(
        default_factory=lambda: defaultdict(list)
    )


class User:
    """A user with a backlog of large sweeps, or a guest without one."""

    def __init__(self, account: Account, traffic: Traffic, observations: Observations) -> None:
        self.client = RecordingClient(account.name, Client(account.settings))
        self.account = account
        self._traffic = traffic
        self._latencies = observations.latencies
        self._sweep_numbers = itertools.count()
        self._generator = random.Random(f"{traffic.seed} {account.name}")
        self._backlog_key = self._submit_large_sweep() if account.has_backlog else ""
        self._backlog_lock = threading.Lock()
        self._reference_keys: list[str] = []

    def list_actions(self) -> list[tuple[Callable[[float], None], float]]:
        """Return each action, with its rate a second summed over all users of this kind."""
        if self.account.has_backlog:
            return [
                (self._read_backlog, 10),
                (self._try_sweep, 1),
                (self._run_small_job, 0.5),
                (self._add_reference_job, 0.1),
            ]
        return [
            (self._run_small_job, 1),
            (self._start_reference_job, 0.15),
            (self.start_planned_job, 0.15),
        ]

    def iterate_arrivals(self) -> Iterator[tuple[float, Callable[[float], None]]]:
        """Yield the time and the action of every arrival."""
        for action, rate in self.list_actions() if self.account.weight else []:
            time_s = self._traffic.start_s
            while True:
                time_s += self._generator.expovariate(rate * self.account.weight)
                if time_s > self._traffic.end_s:
                    break
                yield time_s, action

    def watch_backlog(self) -> None:
        """Follow the backlog, and submit the next one whenever it ends before the traffic does."""
        while True:
            for _ in self.client.watch_progress(self._backlog_key):
                pass
            with self._backlog_lock:
                if time.monotonic() > self._traffic.end_s:
                    return
                self._backlog_key = self._submit_large_sweep()

    def cancel_backlog(self) -> None:
        """Cancel the backlog, which ends `watch_backlog` once the traffic has ended."""
        with self._backlog_lock:
            self.client.cancel(self._backlog_key)

    def cancel_reference_jobs(self) -> None:
        """Cancel the reference jobs that have joined the backlog."""
        for key in self._reference_keys:
            self.client.cancel(key)

    def _create_sweep(self, kind: str) -> Sweep:
        number = next(self._sweep_numbers)
        return self._traffic.create_sweep(
            f"{self._traffic.seed} {self.account.name} {number} {kind}"
        )

    def _add_latency(self, name: str, arrival_s: float, call: Call) -> None:
        self._latencies[name].append((arrival_s, call.end_s - arrival_s))

    def _submit_large_sweep(self) -> str:
        call = self.client.submit(self._create_sweep("sweep"))
        self._add_latency("acknowledge a sweep", call.start_s, call)
        return call.key

    def _read_backlog(self, arrival_s: float) -> None:
        self._add_latency("read its results", arrival_s, self.client.get_results(self._backlog_key))

    def _try_sweep(self, _: float) -> None:
        """Submit a large sweep, read it and cancel it."""
        key = self._submit_large_sweep()
        call = self.client.get_results(key)
        self._add_latency("read its results", call.start_s, call)
        time.sleep(self._generator.expovariate(1 / _MEAN_SECONDS_BEFORE_CANCELLATION))
        call = self.client.cancel(key)
        self._add_latency("cancel it", call.start_s, call)

    def _wait_for_first_result(self, kind: str, arrival_s: float) -> str:
        key = self.client.submit(self._create_sweep(kind)).key
        for call in self.client.watch_progress(key):
            if call.reply[0]["committed_shots"]:
                owner = "backlogged user" if self.account.has_backlog else "guest"
                self._add_latency(f"first result, {owner}'s {kind} job", arrival_s, call)
                break
        return key

    def _run_small_job(self, arrival_s: float) -> None:
        self.client.get_results(self._wait_for_first_result("small", arrival_s))

    def _add_reference_job(self, arrival_s: float) -> None:
        self._reference_keys.append(self._wait_for_first_result("reference", arrival_s))

    def _start_reference_job(self, arrival_s: float) -> None:
        self.client.cancel(self._wait_for_first_result("reference", arrival_s))

    def start_planned_job(self, arrival_s: float) -> None:
        """Wait for a first result. After the first such job, the cluster has the plan."""
        self.client.cancel(self._wait_for_first_result("planned", arrival_s))


def sleep_until(time_s: float) -> None:
    """Return once `time.monotonic()` has reached `time_s`."""
    time.sleep(max(time_s - time.monotonic(), 0))


def run_users(
    accounts: list[Account], traffic: Traffic, is_finished: threading.Event
) -> Observations:
    """Run the traffic of `accounts`, and cancel their backlogs once `is_finished` is set."""
    observations = Observations()
    users = [User(account, traffic, observations) for account in accounts]
    arrivals = [arrival for user in users for arrival in user.iterate_arrivals()]
    owners = [user for user in users if user.account.has_backlog]
    # A thread that builds a sweep must not delay the requests of the process's other users.
    sys.setswitchinterval(0.0002)
    gc.freeze()
    with ThreadPoolExecutor(_MAX_OPEN_REQUEST_COUNT) as pool:
        futures = [pool.submit(user.watch_backlog) for user in owners]
        if not owners:
            futures.append(pool.submit(users[0].start_planned_job, time.monotonic()))
        for time_s, action in sorted(arrivals, key=lambda arrival: arrival[0]):
            sleep_until(time_s)
            futures.append(pool.submit(action, time_s))
        for user in owners:
            is_finished.wait()
            user.cancel_backlog()
    for future in futures:
        future.result()
    for user in owners:
        user.cancel_reference_jobs()
    observations.calls = [call for user in users for call in user.client.calls]
    return observations
