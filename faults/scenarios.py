"""Schedules of faults. None exceeds what the promises cover, so each must end without violation."""

import contextlib
import itertools
import os
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

import psutil

from faults import client_outages, etcd_outages
from faults.delayed_duplicates import delay_changes_on_every_host
from faults.deployment import Deployment, Host
from faults.etcd_outages import install_etcd_wrapper
from faults.expected_results import CONFIGURATION_NAMES
from faults.forced_requests import send_forced_requests
from faults.injector import DISK_DAMAGES, erase_memory, roll_back_disk, roll_back_machine, wipe_disk
from faults.liveness import wait_until
from faults.measurements import CommitProbe
from faults.partial_failures import enable_disk_stalls, inject_partial_failures
from faults.repair_scenarios import recover_with_old_machine, replace_host_under_its_name
from faults.run_outages import share_output_directory
from faults.scenario_steps import (
    ACTIONS,
    DIRECTIONS,
    NODE_ROLES,
    Run,
    create_fault,
    cycle_shuffled,
    disturb_nodes_in_background,
    save_disks,
)
from faults.session import Session, open_http_client
from faults.worker_scenarios import add_unaudited_faults, add_worker_faults, inject_worker_faults
from qpunet.control.replication.etcd.binary import find_etcd
from qpunet.control.replication.storage import StorageSettings

_REPETITION_COUNT = 8
_CLOCK_OFFSETS_S = (-3600, -60, -5, 0, 5, 60, 3600, 400 * 86_400)


def run_without_faults(run: Run) -> None:
    """Shows that the expected results, computed without a cluster, equal a cluster's."""
    time.sleep(run.duration_s)
    send_forced_requests(run)


def inject_random_faults(run: Run) -> None:
    """Faults of hosts, one after another, while nodes fail independently.

    A fault may begin before the hosts have recovered from the last one, unless either damages
    disks: those would add up to more than a minority.
    """
    kinds = [*itertools.product(ACTIONS, ("agent", "etcd", "host"))]
    kinds += [(damage, "disk") for damage in DISK_DAMAGES]
    kinds += [("kill", "majority"), ("pause", "majority"), ("kill", "every etcd")]
    if run.deployment.network:
        kinds += [(direction, "partition") for direction in DIRECTIONS] * 2
        kinds += [("cut", "link"), ("cut", "every link"), ("lose", "every link")]
    generator = run.create_generator("hosts")
    deadline = time.monotonic() + run.duration_s
    save_disks(run)
    with disturb_nodes_in_background(run):
        for action, target in cycle_shuffled(generator, kinds):
            if target == "disk":
                run.deployment.wait_until_caught_up()
            hosts = run.choose_minority(generator)
            run.injector.set_clock(hosts[0], generator.choice(_CLOCK_OFFSETS_S))
            with create_fault(run, action, target, hosts):
                time.sleep(generator.uniform(0.5, 5))
            if target == "disk":
                run.deployment.wait_until_caught_up()
            if time.monotonic() > deadline:
                return
            time.sleep(generator.uniform(0, 2))


def stall_every_role(run: Run) -> None:
    """Each role of one host stays paused, and then is killed again and again, while sweeps end."""
    deployment, generator = run.deployment, run.create_generator("stalls")

    def list_processes(role: str, host: Host) -> list[psutil.Process]:
        if role == "subprocess":
            return deployment.list_subprocesses(host)
        return deployment.list_role_processes(role, [host])

    for role in (*NODE_ROLES, "etcd", "agent", "subprocess"):
        run.wait_for_recovery()
        host = generator.choice(deployment.hosts)
        with run.injector.disturb_processes("pause", role, list_processes(role, host)):
            run.workload.wait_for_new_sweep()
            run.workload.wait_for_open_sweeps()
        for _ in range(_REPETITION_COUNT):
            with run.injector.disturb_processes("kill", role, list_processes(role, host)):
                time.sleep(generator.uniform(0.1, 0.6))
        run.workload.wait_for_open_sweeps()


def outlast_blob_retention(run: Run) -> None:
    """A majority stays paused until the other host deletes the models of its uncommitted plans."""
    for host in run.deployment.hosts:
        run.wait_for_recovery()
        with create_fault(run, "pause", "majority", [host]):
            time.sleep(1.5 * StorageSettings().blob_retention_s)
        run.workload.wait_for_open_sweeps()


def corrupt_blobs_of_running_host(run: Run) -> None:
    """The stored circuits and decoder models of one host are damaged repeatedly while it runs."""
    host = run.deployment.hosts[0]
    for _ in range(_REPETITION_COUNT):
        run.workload.wait_for_new_sweep()
        with run.injector.record_fault("corrupt blobs", host.name):
            for path in host.disk.glob("ledger/blobs/*.zst"):
                with contextlib.suppress(FileNotFoundError):
                    os.truncate(path, path.stat().st_size // 2)
    run.workload.wait_for_open_sweeps()


def wipe_every_minority(run: Run) -> None:
    """Each minority in turn loses its disks. The others must serve before it returns."""
    hosts = run.deployment.hosts
    for size in range(1, (len(hosts) + 1) // 2):
        for minority in itertools.combinations(hosts, size):
            with run.injector.damage_disks("wipe", minority):
                run.workload.wait_for_new_sweep()
            run.deployment.wait_until_caught_up()


def partition_every_minority(run: Run) -> None:
    """Each minority in turn is cut off, and a clock jumps. The others must serve meanwhile."""
    hosts, directions = run.deployment.hosts, itertools.cycle(DIRECTIONS)
    offsets_s = itertools.cycle((_CLOCK_OFFSETS_S[0], _CLOCK_OFFSETS_S[-1]))
    for size in range(1, (len(hosts) + 1) // 2):
        for minority in itertools.combinations(hosts, size):
            with run.injector.partition_hosts(next(directions), minority):
                run.injector.set_clock(minority[0], offset_s := next(offsets_s))
                run.deployment.wait_for_clock(minority[0], offset_s)
                run.workload.wait_for_new_sweep()
            run.deployment.wait_until_caught_up()


def _choose_etcd_quorum(run: Run) -> list[Host]:
    """Return the largest minority of the hosts, with as many etcd members as possible."""
    hosts = run.deployment.hosts
    size = (len(hosts) - 1) // 2
    run.deployment.wait_for_etcd_members()
    leader = run.deployment.find_leader()
    return sorted(run.deployment.list_etcd_hosts(), key=lambda host: host is not leader)[:size]


def _recover_cluster(run: Run, survivors: Sequence[Host]) -> None:
    """Run `cluster recover` once the restarted `survivors`, a bare majority, ask for it."""
    wait_until(
        lambda: "cluster recover" in str(run.deployment.get_document(survivors[0], "/health")),
        f"{survivors[0].name} does not ask for `cluster recover`",
    )
    survivors[0].machine.run_command("recover")
    run.workload.wait_for_new_sweep()


def lose_etcd_quorum(run: Run) -> None:
    """A minority with the leader and etcd's quorum is lost three times.

    It is wiped while the others run. It is paused while the others reboot, and returns with its
    old leader and etcd after `cluster recover`. It is wiped while the whole cluster is down.
    """
    run.workload.wait_for_new_sweep()
    with run.injector.damage_disks("wipe", _choose_etcd_quorum(run)):
        run.workload.wait_for_new_sweep()
    run.wait_for_recovery()
    with create_fault(run, "pause", "host", hosts := _choose_etcd_quorum(run)):
        survivors = [host for host in run.deployment.hosts if host not in hosts]
        with run.injector.crash_hosts(survivors, "crash majority"):
            for host in survivors:
                erase_memory(host)
            time.sleep(1)
        _recover_cluster(run, survivors)
    run.wait_for_recovery()
    hosts = _choose_etcd_quorum(run)
    with run.injector.crash_cluster():
        for host in run.deployment.hosts:
            erase_memory(host)
        for host in hosts:
            wipe_disk(host)
    run.deployment.start_machines(may_fail=True)
    _recover_cluster(run, [host for host in run.deployment.hosts if host not in hosts])


def grow_under_faults(run: Run) -> None:
    """Two hosts join while nodes fail and the leader is killed and paused.

    Two of the first three then return with disks from when they were a majority, and then empty.
    """
    deployment, generator = run.deployment, run.create_generator("growth")
    save_disks(run)
    with disturb_nodes_in_background(run), ThreadPoolExecutor(1) as executor:
        growth = executor.submit(deployment.grow, 5)
        for action in itertools.cycle(("kill", "pause")):
            time.sleep(generator.uniform(0.5, 3))
            if growth.done():
                break
            with create_fault(run, action, "agent", [deployment.find_leader()]):
                time.sleep(3)
            run.workload.wait_for_new_sweep()
        growth.result()
    run.workload.settings = deployment.settings
    for damage in ("roll back", "wipe"):
        deployment.wait_until_caught_up()
        with run.injector.damage_disks(damage, deployment.hosts[:2]):
            run.workload.wait_for_new_sweep()


def shrink_under_faults(run: Run) -> None:
    """Two of five hosts are removed while nodes fail, and a disk of the other three is wiped.

    The leader leaves while another host is paused. The next leader is paused and removed, and then
    resumes. Clients keep asking both.
    """
    deployment = run.deployment
    first_host = deployment.hosts[0]  # Its machine holds the administrator's token, so it stays.

    def find_other_leader() -> Host:
        run.workload.wait_for_new_sweep()
        leader = deployment.find_leader()
        return deployment.hosts[1] if leader is first_host else leader

    with disturb_nodes_in_background(run):
        with create_fault(run, "pause", "host", [first_host]):
            leaving_host = find_other_leader()
            deployment.hosts.remove(leaving_host)
            with run.injector.record_fault("remove host", leaving_host.name):
                leaving_host.machine.run_command("leave")
        run.wait_for_recovery()
        with create_fault(run, "pause", "host", [lost_host := find_other_leader()]):
            deployment.hosts.remove(lost_host)
            with run.injector.record_fault("remove host", lost_host.name):
                first_host.machine.run_command("leave", "--host", lost_host.name)
            run.workload.wait_for_new_sweep()
        run.wait_for_recovery()
        with run.injector.damage_disks("wipe", [deployment.find_leader()]):
            run.workload.wait_for_new_sweep()
    run.workload.settings = deployment.settings


def restart_with_old_disk(run: Run) -> None:
    """Each host's disk in turn is rolled back while the whole cluster is down.

    Before that, the next host is paused, so only one intact disk has the newest commits.
    """
    deployment = run.deployment
    for host, lagging_host in itertools.pairwise([*deployment.hosts, deployment.hosts[0]]):
        run.wait_for_recovery()
        run.injector.save_disk(host)
        with create_fault(run, "pause", "host", [lagging_host]):
            run.workload.wait_for_new_sweep()
            with run.injector.crash_cluster():
                roll_back_disk(host)
        deployment.start_machines()


def _save_initial_member_and_grow(run: Run) -> list[Host]:
    save_disks(run)
    run.deployment.grow(3)
    run.workload.settings = run.deployment.settings
    run.wait_for_recovery()
    return run.deployment.hosts


def roll_back_initial_member(run: Run) -> None:
    """A host returns with a disk from before the cluster grew, while the others are paused."""
    deployment = run.deployment
    initial_member, *others = _save_initial_member_and_grow(run)
    with create_fault(run, "pause", "host", others):
        with run.injector.damage_disks("roll back", [initial_member]):
            pass
        wait_until(
            lambda: deployment.get_document(initial_member, "/health"), "the host does not start"
        )
        time.sleep(10)


def split_initial_member(run: Run) -> None:
    """As `roll_back_initial_member`, but with its identity and memory too, as in a machine image.

    A recorded client that sends no position asks that host, which must serve it nothing.
    """
    deployment, settings = run.deployment, run.workload.settings
    initial_member, *others = _save_initial_member_and_grow(run)
    run.workload.wait_for_new_sweep()
    endpoint, names = initial_member.endpoint, list(CONFIGURATION_NAMES[:1])
    with open_http_client(settings, 10) as http:
        session = Session("split_brain-client", http, run.workload.history, sends_position=False)

        def list_sweeps() -> bool:
            return session.call(endpoint, "list").is_successful

        wait_until(list_sweeps, "the initial member does not answer")
        with create_fault(run, "pause", "host", others):
            with run.injector.crash_hosts([initial_member], "roll back machine"):
                roll_back_machine(initial_member)
            wait_until(
                lambda: deployment.get_document(initial_member, "/health"),
                "the rolled-back host does not start",
            )
            submission = session.call(endpoint, "submit", "split_brain", argument=names)
            is_serving = submission.is_successful or list_sweeps()
            run.require(not is_serving, "the rolled-back host serves alone")
        run.workload.wait_for_new_sweep()
        wait_until(list_sweeps, "the initial member does not rejoin")


def measure_failover(run: Run) -> None:
    """Lose a largest minority with the leader, and record how long commits stop, repeatedly."""
    deployment, generator = run.deployment, run.create_generator("failover")
    kinds = [("kill", "host"), ("pause", "host"), ("kill", "etcd")]
    if deployment.network:
        kinds += [(direction, "partition") for direction in DIRECTIONS]
    probe = CommitProbe(deployment)
    deadline = time.monotonic() + run.duration_s
    for action, target in cycle_shuffled(generator, kinds):
        run.wait_for_recovery()
        deployment.wait_for_etcd_members()
        if time.monotonic() > deadline:
            return
        leader = deployment.find_leader()
        observer, *others = generator.sample(
            [host for host in deployment.hosts if host is not leader], len(deployment.hosts) // 2
        )
        with (
            create_fault(run, action, target, [leader, *others]),
            run.measure_duration(f"next commit after {action} {target}"),
        ):
            probe.wait_for_commit(observer)


def restrict_resources(deployment: Deployment) -> None:
    """Give the cluster few open files, 4 GiB of address space and a home that cannot be written."""
    deployment.command_prefix = (
        "prlimit",
        f"--nofile={client_outages.FILE_LIMIT}",
        f"--as={4 << 30}",
    )
    deployment.environment |= etcd_outages.get_kernel_environment() | {
        "QPUNET_ETCD": str(find_etcd()),
        "XDG_CACHE_HOME": "/proc/read-only",
        "TMPDIR": str(deployment.directory),
    }


def disable_host_computing(deployment: Deployment) -> None:
    """Start the hosts with `--cores 0`, so that every result is a worker's."""
    deployment.has_computing_hosts = False


def sum_all_batches(deployment: Deployment) -> None:
    """Let only workers compute, and treat their batches as a host does under full load."""
    disable_host_computing(deployment)
    deployment.environment["FAULTS_SUMS_ALL_BATCHES"] = "1"


_inject_all_faults = partial(add_worker_faults, inject_random_faults)
_inject_brief_faults = partial(_inject_all_faults, is_brief=True)


@dataclass(frozen=True)
class Scenario:
    """A schedule with its cluster.

    Attributes:
        has_network: gives each host its own machine.
        prepare: runs before the cluster starts.
        has_sharing, has_endless_sweeps: see `Workload`.
        has_worker_hostnames: see `Deployment`.
    """

    schedule: Callable[[Run], None]
    host_count: int
    has_network: bool = False
    prepare: Callable[[Deployment], None] = lambda _: None
    has_sharing: bool = False
    has_endless_sweeps: bool = False
    has_worker_hostnames: bool = False


_create_busy_scenario = partial(
    Scenario, has_sharing=True, has_endless_sweeps=True, has_worker_hostnames=True
)

CAMPAIGN_SCENARIOS = {
    "network-12": Scenario(inject_random_faults, 12, has_network=True, has_sharing=True),
    "random-12": Scenario(inject_random_faults, 12, has_sharing=True),
    "worker-faults": Scenario(inject_worker_faults, 1, prepare=disable_host_computing),
    "workers-network-3": Scenario(
        _inject_all_faults, 3, True, disable_host_computing, has_sharing=True
    ),
    "workers-3": Scenario(_inject_all_faults, 3, prepare=disable_host_computing, has_sharing=True),
    "workers-summed-3": Scenario(_inject_all_faults, 3, prepare=sum_all_batches, has_sharing=True),
    "workers-mixed-5": Scenario(_inject_all_faults, 5, has_sharing=True),
    "churn-network-3": _create_busy_scenario(_inject_brief_faults, 3, True, disable_host_computing),
    "churn-summed-3": _create_busy_scenario(_inject_brief_faults, 3, prepare=sum_all_batches),
    "churn-mixed-3": _create_busy_scenario(_inject_brief_faults, 3),
    "disputes-3": Scenario(
        partial(add_unaudited_faults, inject_random_faults),
        3,
        prepare=disable_host_computing,
        has_worker_hostnames=True,
    ),
    "wiped-5": Scenario(wipe_every_minority, 5),
    "partitioned-5": Scenario(partition_every_minority, 5, has_network=True),
    "network-5": Scenario(inject_random_faults, 5, has_network=True, has_sharing=True),
    "network-3": Scenario(inject_random_faults, 3, has_network=True, has_sharing=True),
    "random-5": Scenario(inject_random_faults, 5, has_sharing=True),
    "random-3": Scenario(inject_random_faults, 3, has_sharing=True),
    "partial-failures": Scenario(inject_partial_failures, 3, True, enable_disk_stalls),
    "etcd-quorum": Scenario(lose_etcd_quorum, 9),
    "stalls": Scenario(stall_every_role, 3),
    "long-outage": Scenario(outlast_blob_retention, 3),
    "corrupt-blobs": Scenario(corrupt_blobs_of_running_host, 3),
    "cold-start": Scenario(restart_with_old_disk, 3),
    "growth": Scenario(grow_under_faults, 3),
    "removal": Scenario(shrink_under_faults, 5, has_network=True),
    "replacement": Scenario(replace_host_under_its_name, 5, has_network=True),
    "recoveries": Scenario(recover_with_old_machine, 3, has_network=True),
    "initial-member": Scenario(roll_back_initial_member, 2),
    "split-brain": Scenario(split_initial_member, 2),
    "backlog": Scenario(client_outages.queue_many_sweeps, 3),
    "busy-user": Scenario(client_outages.overload_one_host, 3),
    "idle-connections": Scenario(client_outages.hold_idle_connections, 1, True, restrict_resources),
    "rolling-restart": Scenario(client_outages.restart_hosts_in_turn, 3),
    "resource-limits": Scenario(client_outages.restart_hosts_in_turn, 3, False, restrict_resources),
    "delayed-duplicates": Scenario(delay_changes_on_every_host, 3),
    "paused-replay": Scenario(client_outages.pause_host_during_replay, 3),
    "broken-etcd": Scenario(etcd_outages.break_etcd_program, 3, prepare=install_etcd_wrapper),
    "mixed-etcd": Scenario(etcd_outages.mix_etcd_versions, 3, prepare=install_etcd_wrapper),
    "deleted-cache": Scenario(etcd_outages.delete_user_cache, 3, prepare=install_etcd_wrapper),
    "shared-directory": Scenario(share_output_directory, 1),
}
"""The longest come first, so that all of a campaign's clusters end at about the same time."""

SCENARIOS = CAMPAIGN_SCENARIOS | {
    "healthy": Scenario(run_without_faults, 1),
    "partitioned-3": Scenario(partition_every_minority, 3, has_network=True),
    "failover": Scenario(measure_failover, 3),
    "network-failover": Scenario(measure_failover, 5, has_network=True),
}
