"""Faults that leave a host running, and the check of a backup that is taken meanwhile."""

import shutil

from msgspec.structs import replace

from faults.deployment import Deployment, Host
from faults.history import BACKUP_CLIENT, History
from faults.liveness import LIVENESS_TIMEOUT_S, wait_until
from faults.scenario_steps import Run
from faults.session import Session, open_http_client
from qpunet.operations.machine import DataDirectory


def enable_disk_stalls(deployment: Deployment) -> None:
    """Let `Injector.stall_disk` act on the machines of `deployment`."""
    deployment.has_disk_stalls = True


def _record_backup(run: Run, host: Host) -> None:
    """Restore a backup as another cluster, and record its replies as reads during the backup."""
    directory = run.deployment.directory / "restored"
    directory.mkdir()
    start_s = run.history.get_time()
    host.machine.run_command("backup", "--output", directory / "backup")
    restored, history = Deployment(directory, {}), History(directory / "history.jsonl")
    try:
        restored.restore_backup(directory / "backup")
        with open_http_client(restored.settings, LIVENESS_TIMEOUT_S) as http:
            session = Session(BACKUP_CLIENT, http, history, sends_position=False)
            listing = session.call(endpoint := restored.hosts[0].endpoint, "list")
            if run.require(listing.is_successful, f"the restored cluster replies {listing.reply}"):
                for key, sweep_id in listing.reply:
                    session.call(endpoint, "results", key, sweep_id)
    finally:
        restored.kill_machines()
    for call in history.events:
        run.history.add_event(replace(call, start_s=start_s, end_s=run.history.get_time()))


def _stall_disk(run: Run, host: Host) -> None:
    with run.injector.stall_disk(host):
        wait_until(
            lambda: not run.deployment.get_document(host, "/health").get("is_ready"),
            f"{host.name} is ready although its disk has stalled",
        )
        run.workload.wait_for_open_sweeps()
        run.workload.wait_for_new_sweep()


def _block_connections(run: Run, host: Host) -> None:
    links = [(other, host) for other in run.deployment.hosts if other is not host]
    with run.injector.block_connections(links):
        run.workload.wait_for_open_sweeps()
        run.workload.wait_for_new_sweep()


def inject_partial_failures(run: Run) -> None:
    """Stall the disk of the leader and of a follower, block calls to them, and empty all caches."""
    deployment = run.deployment
    for inject_fault in (_stall_disk, _block_connections):
        for is_leader in (True, False):
            deployment.wait_for_etcd_voters()
            run.wait_for_recovery()
            leader = deployment.find_leader()
            inject_fault(run, next(h for h in deployment.hosts if (h is leader) == is_leader))
    run.wait_for_recovery()
    with run.injector.record_fault("empty caches", ""):
        for machine in deployment.machines:
            shutil.rmtree(DataDirectory(machine.directory).cache_directory, ignore_errors=True)
        run.workload.wait_for_new_sweep()
    _record_backup(run, deployment.hosts[-1])
