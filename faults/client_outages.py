"""Scenarios in which clients must not notice a host's restart or pause, or another user's load."""

import contextlib
import itertools
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import httpx

from faults.client_group import replay_batch, run_client_group, watch_sweep
from faults.deployment import Host
from faults.liveness import LIVENESS_TIMEOUT_S, wait_until
from faults.measurements import ENDLESS_SHOTS, create_sweep
from faults.scenario_steps import Run, create_fault
from faults.session import open_http_client
from qpunet import Client
from qpunet.compute.nodes.sockets import raise_descriptor_limit

FILE_LIMIT = 512
"""The limit on open files of a cluster that gets idle connections."""

_IDLE_CONNECTION_COUNT = FILE_LIMIT + 100
_BACKLOG_SWEEPS_PER_S = 40
_RESTART_ROUND_S = 20
_PROBE_INTERVAL_S = 0.1


def _add_user(run: Run, name: str) -> Client:
    with Client(run.deployment.settings) as administrator:
        token = administrator.request("POST", "/v1/users", json={"name": name}).json()["token"]
    return Client(replace(run.deployment.settings, token=token))


def _commit_large_batch(client: Client) -> str:
    """Return the ID of a sweep whose only batch has 48 MB of detection events."""
    return str(
        client.run(create_sweep(15, shots=1 << 16, batch_size=1 << 16, decoder="none")).sweep_id
    )


def _poll_until_stopped(run: Run, host: Host, sweep_id: str) -> int | None:
    """Return the status with which `host` ends a series of long polls, or None for no reply."""
    url, revision = f"{host.endpoint}/v1/sweeps/{sweep_id}/progress", ""
    with open_http_client(run.deployment.settings, LIVENESS_TIMEOUT_S) as http:
        try:
            while (reply := http.get(url, params={"revision": revision, "wait": 60})).is_success:
                revision = reply.json()["revision"]
        except httpx.TransportError:
            return None
    return reply.status_code


def restart_hosts_in_turn(run: Run) -> None:
    """Each agent in turn gets SIGTERM, while clients watch, replay, submit and read."""
    with _add_user(run, "watcher") as client, ThreadPoolExecutor(1) as executor:
        sweep_id = client.submit(create_sweep(5, shots=ENDLESS_SHOTS, batch_size=1 << 16))
        replayed_id = str(client.run(create_sweep(3, shots=1000)).sweep_id)
        with (
            run_client_group(run, client.settings, watch_sweep, sweep_id, 30) as watchers,
            run_client_group(run, client.settings, replay_batch, replayed_id, 2) as replayers,
        ):
            for host in run.deployment.hosts * max(1, round(run.duration_s / _RESTART_ROUND_S)):
                status = executor.submit(_poll_until_stopped, run, host, sweep_id)
                role = "the leader" if host is run.deployment.find_leader() else "a follower"
                with (
                    run.injector.terminate_agent(host),
                    run.measure_duration(f"submission while {role} stops"),
                ):
                    client.get_progress(client.submit(create_sweep(3, shots=1000)))
                run.require(status.result() in (None, 503), f"a poll got {status.result()}")
                run.deployment.wait_until_ready()
                watchers.wait_for_replies(30)
                replayers.wait_for_replies(2)
        client.cancel(sweep_id)


def pause_host_during_replay(run: Run) -> None:
    """The host that replays a batch stays paused until another one has returned the same shots."""
    with _add_user(run, "replayer") as client, ThreadPoolExecutor(1) as executor:
        sweep_id = _commit_large_batch(client)
        start_s = time.monotonic()
        expected = client.get_samples(sweep_id, 0, 0)
        replay_s = time.monotonic() - start_s
        url = str(client.request("GET", "/v1/sweeps").url)
        host = next(host for host in run.deployment.hosts if url.startswith(f"{host.endpoint}/"))
        samples = executor.submit(client.get_samples, sweep_id, 0, 0)
        time.sleep(replay_s / 10)
        with create_fault(run, "pause", "host", [host]), run.measure_duration("paused replay"):
            wait_until(samples.done, "get_samples waits for the paused host")
        run.require((samples.result().packed == expected.packed).all(), "the replays differ")


def hold_idle_connections(run: Run) -> None:
    """Every port of each host in turn gets more idle connections than a process may open files."""
    raise_descriptor_limit()
    for host in run.deployment.hosts:
        agent = host.list_processes()[0]
        with run.injector.record_fault("idle connections", host.name):
            for address in host.list_listening_addresses():
                with contextlib.ExitStack() as connections:
                    for index in range(_IDLE_CONNECTION_COUNT):
                        with contextlib.suppress(OSError):
                            stream = connections.enter_context(socket.create_connection(address, 1))
                            stream.sendall(b"GET" * (index % 2))
                    with open_http_client(run.deployment.settings, LIVENESS_TIMEOUT_S) as http:
                        try:
                            http.get(f"{host.endpoint}/v1/cluster")
                        except httpx.TransportError as error:
                            run.require(False, f"idle connections to {address} cause {error!r}")
        run.require(agent.is_running(), f"idle connections ended the agent of {host.name}")
        run.require("open files" not in host.read_log(), f"{host.name} ran out of descriptors")


def _measure_other_user(run: Run, client: Client, sweep_id: str, condition: str) -> None:
    deadline = time.monotonic() + run.duration_s / 3
    for index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
        with run.measure_duration(f"read {condition}"):
            client.get_progress(sweep_id)
        if index % 10 == 0:
            with run.measure_duration(f"replay {condition}"):
                client.get_samples(sweep_id, 0, 0)
        time.sleep(_PROBE_INTERVAL_S)


def overload_one_host(run: Run) -> None:
    """One user sends 300 watchers, then 32 replays, to the host on which another one is timed."""
    endpoints = (run.deployment.find_leader().endpoint,)
    with _add_user(run, "busy") as busy, _add_user(run, "other") as other:
        seeds = {"seed": list(range(300))}
        watched_id = busy.submit(create_sweep(3, shots=ENDLESS_SHOTS, sweep=seeds))
        replayed_id = _commit_large_batch(busy)
        sweep_id = str(other.run(create_sweep(3, shots=1000)).sweep_id)
        settings = replace(busy.settings, endpoints=endpoints)
        with Client(replace(other.settings, endpoints=endpoints)) as probe:
            _measure_other_user(run, probe, sweep_id, "alone")
            for name, activity, busy_id, count in [
                ("watchers", watch_sweep, watched_id, 300),
                ("replays", replay_batch, replayed_id, 32),
            ]:
                with (
                    run.injector.record_fault(f"many {name}", str(count)),
                    run_client_group(run, settings, activity, busy_id, count),
                ):
                    _measure_other_user(run, probe, sweep_id, f"beside {count} {name}")
        busy.cancel(watched_id)


def queue_many_sweeps(run: Run) -> None:
    """One user queues thousands of one-configuration sweeps. That must cause no election."""

    def count_terms() -> int:
        return sum(host.read_log().count(" begins") for host in run.deployment.hosts)

    term_count, sweep_count = count_terms(), int(_BACKLOG_SWEEPS_PER_S * run.duration_s)
    sweeps = (create_sweep(3, shots=ENDLESS_SHOTS, seed=seed) for seed in range(sweep_count))
    with (
        _add_user(run, "backlog") as busy,
        _add_user(run, "newcomer") as other,
        ThreadPoolExecutor(16) as executor,
        run.injector.record_fault("backlog", str(sweep_count)),
    ):
        sweep_ids = list(executor.map(busy.submit, sweeps))
        for seed in range(sweep_count, sweep_count + 5):
            with run.measure_duration("first result beside the backlog"):
                other.run(create_sweep(3, shots=1000, seed=seed))
        list(executor.map(busy.cancel, sweep_ids))
    election_count = count_terms() - term_count
    run.require(not election_count, f"the backlog caused {election_count} elections")
