"""Scenarios in which an operator replaces a host or forces a recovery, and former hosts return."""

import contextlib
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from faults.deployment import Host
from faults.injector import erase_memory, roll_back_machine
from faults.liveness import wait_until
from faults.network import CLIENT_ADDRESS
from faults.scenario_steps import Run, create_fault

_ELECTION_TIME_S = 20
"""Long enough for hosts that wrongly count as a majority to start an epoch."""


def replace_host_under_its_name(run: Run) -> None:
    """A host misses the replacement of another, and meets the former one beyond a partition."""
    deployment, injector = run.deployment, run.injector
    first, lagging, former, *_ = deployment.hosts
    run.wait_for_recovery()
    # A watchdog would restart its paused agent, which then counts only in a cold start.
    watchdogs = [*lagging.machine.list_watchdogs(), *former.machine.list_watchdogs()]
    with injector.suspend_processes(watchdogs), contextlib.ExitStack() as pause:
        pause.enter_context(create_fault(run, "pause", "host", [lagging, former]))
        run.workload.wait_for_new_sweep()
        with injector.record_fault("replace host", former.name):
            deployment.replace_member(former)
        run.workload.settings = deployment.settings
        with injector.partition_hosts("both", [first, lagging, former]):
            run.workload.wait_for_new_sweep()
            pause.close()
            time.sleep(_ELECTION_TIME_S)
            run.workload.wait_for_new_sweep()


def _start_hosts(hosts: Sequence[Host], needs_recovery: bool = False) -> None:
    def force_recovery() -> bool:
        hosts[0].machine.run_command("recover", may_fail=True)
        return all(start.done() for start in starts)

    with ThreadPoolExecutor(len(hosts)) as executor:
        starts = [executor.submit(h.machine.run_command, "up", *h.machine.options) for h in hosts]
        if needs_recovery:
            wait_until(force_recovery, "`cluster recover` does not start the cluster")
    for start in starts:
        start.result()


def _cut_power(run: Run) -> None:
    with run.injector.crash_cluster():
        for host in run.deployment.hosts:
            erase_memory(host)


def recover_with_old_machine(run: Run) -> None:
    """Twice, `cluster recover` uses an old image, and then a host returns with another history.

    That history has more epochs the first time, and a recovery of its own the second time. No
    client reaches it, so the history of the later recovery must hold all that clients have seen.
    """
    deployment = run.deployment
    assert deployment.network
    returning, rolled_back, other = deployment.hosts
    client_links = [(CLIENT_ADDRESS, host.machine.address) for host in deployment.hosts]
    for has_own_recovery in (False, True):
        run.wait_for_recovery()
        with run.injector.crash_cluster():
            run.injector.save_disk(rolled_back)
        with deployment.network.drop_packets(client_links, 100):
            if has_own_recovery:
                _cut_power(run)
            _start_hosts([returning, rolled_back], needs_recovery=has_own_recovery)
            deployment.kill_machines()
            _start_hosts([returning, rolled_back])
            _cut_power(run)
        with run.injector.record_fault("recover with old machine", rolled_back.name):
            roll_back_machine(rolled_back)
            _start_hosts([other, rolled_back], needs_recovery=True)
        run.workload.wait_for_new_sweep()
        _start_hosts([returning])
