"""Faults of workers, alone or while the hosts fail too."""

import contextlib
import json
import random
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from http import HTTPStatus
from itertools import takewhile

import httpx

from faults.deployment import has_exited
from faults.history import UNAUDITED_FAULT
from faults.liveness import wait_until
from faults.preload.worker_faults import (
    FAULT_VARIABLE,
    INTERMITTENT_FAULT,
    LOG_MARKER,
    MISCOUNT_PERIOD,
    NAME_VARIABLE,
    REPORT_FAULTS,
    WRONG_RESULT_FAULTS,
)
from faults.scenario_steps import DIRECTIONS, LOSS_PERCENT, Run, cycle_shuffled
from faults.session import open_http_client
from faults.worker_pool import Worker, WorkerPool
from qpunet import Client
from qpunet.compute.worker import protocol
from qpunet.compute.worker.worker_file import read_worker_file

WORKER_ACTIONS = (
    "kill",
    "terminate",
    "pause",
    "slow",
    "expire",
    "kill children of",
    "pause children of",
    "kill every",
    "revoke",
    *REPORT_FAULTS,
)
"""Each is followed by "worker" in the history. `expire` is a pause that outlasts the session."""

_NETWORK_ACTIONS = (*(f"cut {direction}" for direction in DIRECTIONS), "lose packets of")
_WORKER_COUNT = 2
_REFUSED_EXIT_CODE = 3
_LATER_SWEEP_COUNT = 12
"""A copy's fault may need plans or batches, which exist only once the writers' estimates end."""

_Wait = Callable[[], None]


def _is_token_accepted(run: Run, worker: Worker, path: str) -> bool:
    """Return whether any host serves `GET path` with the credential of `worker`."""
    headers = {"Authorization": f"Bearer {read_worker_file(worker.worker_file).worker_token}"}
    if path == "/v1/worker":
        headers |= {"Connection": "Upgrade", "Upgrade": protocol.UPGRADE_PROTOCOL}
        headers[protocol.VERSIONS_HEADER] = json.dumps(protocol.collect_versions())
    with open_http_client(run.deployment.settings, 3) as http:
        for host in run.deployment.hosts:
            with (
                contextlib.suppress(httpx.TransportError),
                http.stream("GET", host.endpoint + path, headers=headers) as reply,
            ):
                if reply.status_code < HTTPStatus.BAD_REQUEST:
                    return True
    return False


def _revoke_worker(run: Run, pool: WorkerPool, worker: Worker) -> None:
    wait_until(lambda: _is_token_accepted(run, worker, "/v1/worker"), "no host admits a worker")
    if _is_token_accepted(run, worker, "/v1/sweeps"):
        run.history.add_note("violation", "credential", f"{worker.worker_file} lists sweeps")
    with Client(run.deployment.settings) as client:
        client.revoke_worker_file(read_worker_file(worker.worker_file).id)
    if _is_token_accepted(run, worker, "/v1/worker"):
        run.history.add_note("violation", "credential", f"{worker.worker_file} is not revoked")
        return
    exit_code = worker.wait_for_exit()
    run.require(exit_code == _REFUSED_EXIT_CODE, f"a revoked worker has exit code {exit_code}")
    pool.workers.remove(worker)
    pool.add_worker()


def _stop_workers(run: Run, pool: WorkerPool, workers: Sequence[Worker], is_killed: bool) -> None:
    """Only the main processes get the signal. Their descendants must end by themselves."""
    processes = [process for worker in workers for process in worker.list_processes()]
    for worker in workers:
        (worker.process.kill if is_killed else worker.process.terminate)()
    for worker in workers:
        exit_code = worker.wait_for_exit()
        run.require(is_killed or not exit_code, f"a terminated worker has exit code {exit_code}")
        pool.restart_worker(worker)
    wait_until(lambda: all(map(has_exited, processes)), "a process outlives its worker")


def _has_shown_fault(copy: Worker, action: str) -> bool:
    """It needs two changed reports, unless an audit of a truncated one has excluded it before."""
    is_excluded = action.startswith("truncate") and copy.process.poll() == _REFUSED_EXIT_CODE
    return copy.log_file.read_text().count(LOG_MARKER) >= (1 if is_excluded else 2)


def _run_faulty_copy(
    run: Run, pool: WorkerPool, worker: Worker, action: str, hold_fault: _Wait
) -> None:
    """The copy stays connected during `hold_fault`. A duplicate also has the worker's name."""
    name = {NAME_VARIABLE: worker.name} if action == "duplicate" else {}
    with pool.run_copy(worker, {FAULT_VARIABLE: action} | name) as copy:
        wait_until(
            lambda: _has_shown_fault(copy, action),
            f"the worker of {copy.log_file} gets no work",
            get_step_count=run.workload.create_step_counter(_LATER_SWEEP_COUNT),
        )
        hold_fault()


def _run_miscomputing_copy(run: Run, pool: WorkerPool, worker: Worker, action: str) -> None:
    """The cluster must exclude the copy. The checker compares what clients saw meanwhile."""
    if action == INTERMITTENT_FAULT:
        worker = replace(worker, worker_file=pool.create_worker_file("all"))
    with pool.run_copy(worker, {FAULT_VARIABLE: action}) as copy:
        get_step_count = run.workload.create_step_counter(_LATER_SWEEP_COUNT)
        exit_code = copy.wait_for_exit(  # After the first wrong result, nothing extends the wait.
            lambda: 0 if LOG_MARKER in copy.log_file.read_text() else get_step_count()
        )
        has_sent_wrong_result = LOG_MARKER in copy.log_file.read_text()
        run.require(
            has_sent_wrong_result and exit_code == _REFUSED_EXIT_CODE,
            f"{copy.log_file}: exit code {exit_code}, {has_sent_wrong_result = }",
        )


def _cut_worker(run: Run, worker: Worker, action: str) -> contextlib.AbstractContextManager[None]:
    assert run.deployment.network
    addresses = [host.machine.address for host in run.deployment.hosts]
    links = [(worker.address, address) for address in addresses if action != "cut inbound"]
    links += [(address, worker.address) for address in addresses if action != "cut outbound"]
    percent = 100 if action.startswith("cut") else LOSS_PERCENT
    return run.deployment.network.drop_packets(links, percent)


def _inject_fault(
    run: Run, pool: WorkerPool, action: str, generator: random.Random, is_brief: bool
) -> None:
    worker, injector = pool.find_busy_worker(), run.injector
    processes, duration_s = worker.list_processes(), generator.uniform(0.5, 5)
    hold_fault = partial(time.sleep, duration_s) if is_brief else run.workload.wait_for_open_sweeps

    def wait_for_expiry() -> None:
        wait_until(lambda: worker not in pool.read_lease_counts(), "a session does not expire")
        hold_fault()

    if action in ("pause", "slow"):
        with injector.disturb_processes(action, "worker", processes):
            time.sleep(duration_s)
    elif action in ("kill children of", "pause children of"):
        with injector.disturb_processes(action.split()[0], "children of worker", processes[1:]):
            hold_fault()
    else:
        with injector.record_fault(f"{action} worker", worker.name):
            if action == "expire":
                with injector.suspend_processes(processes):
                    wait_for_expiry()
            elif action in _NETWORK_ACTIONS:
                with _cut_worker(run, worker, action):
                    wait_for_expiry() if action.startswith("cut") else time.sleep(duration_s)
            elif action == "revoke":
                _revoke_worker(run, pool, worker)
            elif action in WRONG_RESULT_FAULTS:
                _run_miscomputing_copy(run, pool, worker, action)
                hold_fault()
            elif action in REPORT_FAULTS:
                _run_faulty_copy(run, pool, worker, action, hold_fault)
            else:
                workers = list(pool.workers) if action == "kill every" else [worker]
                _stop_workers(run, pool, workers, is_killed=action != "terminate")


def inject_worker_faults(
    run: Run, actions: Iterable[str] = WORKER_ACTIONS, is_brief: bool = False
) -> None:
    """Start workers, and apply each of `actions` to one that has a lease. No other may exit.

    Args:
        is_brief: ends each lasting fault after seconds. Otherwise the open sweeps must end first.
    """
    pool, generator = WorkerPool(run.deployment), run.create_generator("worker durations")
    for _ in range(_WORKER_COUNT):
        pool.add_worker()
    for action in actions:
        _inject_fault(run, pool, action, generator, is_brief)
        for worker in list(pool.workers):
            exit_code = worker.process.poll()
            if not run.require(exit_code is None, f"{worker.log_file}: exit code {exit_code}"):
                pool.restart_worker(worker)


def add_worker_faults(
    disturb_hosts: Callable[[Run], None], run: Run, is_brief: bool = False
) -> None:
    """Inject random faults of workers for as long as `disturb_hosts` runs."""
    kinds = WORKER_ACTIONS + (_NETWORK_ACTIONS * 2 if run.deployment.network else ())
    actions = cycle_shuffled(run.create_generator("workers"), kinds)
    with ThreadPoolExecutor(1) as executor:
        host_faults = executor.submit(disturb_hosts, run)
        inject_worker_faults(run, takewhile(lambda _: not host_faults.done(), actions), is_brief)
        host_faults.result()


def _run_unaudited_copy(run: Run, pool: WorkerPool) -> None:
    """Each wrong batch may be the one that an audit repeats, so the copy is excluded in the end."""
    worker = pool.find_busy_worker()
    with (
        run.injector.record_fault(UNAUDITED_FAULT, worker.name),
        pool.run_copy(worker, {FAULT_VARIABLE: INTERMITTENT_FAULT}) as copy,
    ):
        exit_code = copy.wait_for_exit(
            lambda: copy.log_file.read_text().count(LOG_MARKER) * MISCOUNT_PERIOD
        )
        run.require(exit_code == _REFUSED_EXIT_CODE, f"{copy.log_file}: exit code {exit_code}")


def add_unaudited_faults(disturb_hosts: Callable[[Run], None], run: Run) -> None:
    """Start one miscounting worker after another, with sampled audits, while `disturb_hosts` runs.

    Repetitions precede other work, so they have ended once later sweeps have.
    """
    pool = WorkerPool(run.deployment)
    for _ in range(_WORKER_COUNT):
        pool.add_worker()
    with ThreadPoolExecutor(1) as executor:
        host_faults = executor.submit(disturb_hosts, run)
        while not host_faults.done():
            _run_unaudited_copy(run, pool)
        host_faults.result()
    run.wait_for_recovery()
    run.workload.wait_for_open_sweeps()
