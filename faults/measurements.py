"""Measures what faults cost, and what results occupy, through the public client."""

import contextlib
import itertools
import sqlite3
import time
import uuid
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import psutil

from faults.deployment import Deployment, Host
from faults.history import History
from faults.injector import Injector
from faults.liveness import wait_until
from qpunet import Client, LocalCluster, Sweep
from qpunet.control.ledger.replica import DATABASE_NAME

ENDLESS_SHOTS = 10**10
_POLL_INTERVAL_S = 0.02
_SETTLING_TIME_S = 10
_REPLAY_COUNT = 2
_REFERENCE_DISTANCE, _REFERENCE_ROUNDS, _REFERENCE_QPU_COUNT = 31, 54, 64
_REFERENCE_BATCH_COUNT = 62


def format_percentiles(values: Sequence[float]) -> str:
    """Return the p50, p99 and maximum of times in seconds."""
    median, p99, worst = np.percentile(values, [50, 99, 100])
    return f"p50 {median:.3f} s, p99 {p99:.3f} s, worst {worst:.3f} s of {len(values)}"


def create_sweep(distance: int, **keys: object) -> Sweep:
    """Return the reference configuration, with rounds and QPUs scaled to `distance`."""
    scale = distance / _REFERENCE_DISTANCE
    circuit = {
        "generator": "surface_code:rotated_memory_x",
        "distance": distance,
        "rounds": round(_REFERENCE_ROUNDS * scale),
        "noise": 0.001,
    }
    network = {"qpu_count": max(4, round(_REFERENCE_QPU_COUNT * scale**2))}
    name = uuid.uuid4().hex  # The checker identifies a sweep by its name.
    return Sweep({"name": name, "circuit": circuit, "network": network, "qpu.t2": "60 s"} | keys)


class CommitProbe:
    """An endless configuration of small batches, whose count shows when commits happen."""

    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        with Client(deployment.settings) as client:
            self._sweep_id = client.submit(create_sweep(5, shots=ENDLESS_SHOTS, batch_size=16384))

    def wait_for_commit(self, host: Host) -> None:
        """Return once `host` shows a batch that it did not show after this call began."""
        with Client(replace(self._deployment.settings, endpoints=(host.endpoint,))) as client:
            shot_count = client.get_progress(self._sweep_id)["committed_shots"]
            wait_until(
                lambda: client.get_progress(self._sweep_id)["committed_shots"] > shot_count,
                f"{host.name} shows no new commit",
                _POLL_INTERVAL_S,
            )


@dataclass
class _CommitLog:
    """When each batch of a sweep's first configuration was first seen."""

    client: Client
    sweep_id: str
    times_s: dict[int, float]

    def poll_batches(self, duration_s: float) -> list[int]:
        """Return the batches that appear within `duration_s`."""
        known_count, deadline = len(self.times_s), time.monotonic() + duration_s
        while time.monotonic() < deadline:
            for row in self.client.list_batches(self.sweep_id, 0):
                self.times_s.setdefault(row["batch"], time.monotonic())
            time.sleep(5 * _POLL_INTERVAL_S)
        return list(self.times_s)[known_count:]

    def compute_delays(self) -> dict[int, float]:
        """Return how long after the first batch with a higher index each batch appeared."""
        indices = sorted(self.times_s, reverse=True)
        earliest_times_s = itertools.accumulate((self.times_s[index] for index in indices), min)
        return {i: self.times_s[i] - t for i, t in zip(indices, earliest_times_s, strict=True)}


def measure_stragglers(directory: Path, distance: int, duration_s: float) -> Iterator[str]:
    """Yield a line for each phase of a saturated default cluster, with and without a straggler."""
    injector = Injector(Deployment(directory, {}), History(directory / "history.jsonl"))
    with LocalCluster(directory / "cluster") as cluster:
        client = cluster.client
        log = _CommitLog(client, client.submit(create_sweep(distance, shots=ENDLESS_SHOTS)), {})
        wait_until(lambda: log.poll_batches(_SETTLING_TIME_S), "no batch is committed")
        for action in ("healthy", "pause", "slow", "healthy"):
            log.poll_batches(_SETTLING_TIME_S)
            rows = client.get_cluster_status()["processes"]
            nodes = [psutil.Process(row["pid"]) for row in rows if row["role"] == "qpu"]
            start_s = time.monotonic()
            with injector.disturb_processes(
                action, "qpu", [] if action == "healthy" else nodes[:1]
            ):
                batches = log.poll_batches(duration_s)
            delays_s = log.compute_delays()
            rate = len(batches) / duration_s
            gaps_s = np.diff([start_s, *(log.times_s[batch] for batch in batches)])
            yield (
                f"{action}: {rate:.2f} batches/s on {len(nodes)} QPU nodes; "
                f"delay {format_percentiles([delays_s[batch] for batch in batches])}; "
                f"time between commits {format_percentiles(gaps_s.tolist())}"
            )
        # A host refuses to return a replay whose digest differs from the committed one.
        for batch in sorted(delays_s, key=delays_s.__getitem__)[-_REPLAY_COUNT:]:
            client.get_samples(log.sweep_id, 0, batch, kind="observables")


def _measure_ledger_bytes(directory: Path, sweep: Sweep) -> int:
    """Run `sweep`, and return the size of a stopped host's ledger without its evictable batches."""
    with LocalCluster(directory) as cluster:
        if (state := cluster.client.run(sweep).state) != "completed":
            raise ValueError(f"the sweep is {state}, expected completed")
        time.sleep(45)  # Decoder models are deleted 30 s after their configuration ends.
    ledger_directory = directory / "host-0" / "ledger"
    with (
        contextlib.closing(sqlite3.connect(ledger_directory / DATABASE_NAME)) as replica,
        contextlib.closing(sqlite3.connect(":memory:")) as copy,
    ):
        replica.backup(copy)
        copy.executescript("DELETE FROM rows WHERE table_name GLOB 'shared_*'; VACUUM")
        database_bytes = len(copy.serialize())
    return database_bytes + sum(path.stat().st_size for path in ledger_directory.rglob("*.zst"))


def measure_storage(directory: Path, batch_size: int, seed_count: int) -> float:
    """Return a host's bytes per finished reference configuration, with 62 batches each."""
    keys = {"batch_size": batch_size, "shots": _REFERENCE_BATCH_COUNT * batch_size}
    plans = [{"plan.partition": "graph", "plan.remote_gate": "gate"}, {"plan.remote_gate": "state"}]
    axes = {"case": [*plans, {"plan.remote_gate": "auto"}], "seed": list(range(seed_count))}
    sweep = create_sweep(_REFERENCE_DISTANCE, sweep=axes, **keys)
    initial_bytes = _measure_ledger_bytes(directory, create_sweep(3, **keys))
    return (_measure_ledger_bytes(directory, sweep) - initial_bytes) / len(sweep.configurations)
