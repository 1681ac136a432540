"""The steps that several scenarios share."""

import contextlib
import itertools
import random
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import TypeVar

from faults.deployment import Deployment, Host
from faults.history import History
from faults.injector import Injector
from faults.workload import Workload

ACTIONS = ("kill", "pause", "slow")
NODE_ROLES = ("qpu", "link", "decoder")
DIRECTIONS = ("both", "outbound", "inbound")
LOSS_PERCENT = 5

Item = TypeVar("Item")
Fault = contextlib.AbstractContextManager[None]


@dataclass(frozen=True)
class Run:
    """What a scenario acts on. Its random schedules end after `duration_s`."""

    deployment: Deployment
    injector: Injector
    workload: Workload
    seed: int
    duration_s: float

    @property
    def history(self) -> History:
        return self.workload.history

    def require(self, condition: object, description: str) -> bool:
        """Record the violation `outage` unless `condition` holds, and return whether it does."""
        if not condition:
            self.history.add_note("violation", "outage", description)
        return bool(condition)

    @contextlib.contextmanager
    def measure_duration(self, label: str) -> Iterator[None]:
        """Record the duration of a `with` block for the report."""
        start_s = self.history.get_time()
        yield
        self.history.add_note("measurement", label, f"{self.history.get_time() - start_s:.4f}")

    def create_generator(self, purpose: str) -> random.Random:
        return random.Random(f"{self.seed} {purpose}")

    def choose_minority(self, generator: random.Random) -> list[Host]:
        """Return a random minority of the hosts, which has the leader half of the time."""
        hosts = generator.sample(self.deployment.hosts, len(self.deployment.hosts))
        if generator.random() < 0.5:
            leader = self.deployment.find_leader()
            hosts.sort(key=lambda host: host is not leader)
        return hosts[: generator.randint(1, (len(hosts) - 1) // 2)]

    def wait_for_recovery(self) -> None:
        """Return once every host is ready, and a new sweep has committed a batch."""
        self.deployment.wait_until_ready()
        self.workload.wait_for_new_sweep()


def cycle_shuffled(generator: random.Random, items: Sequence[Item]) -> Iterator[Item]:
    """Yield every item once, in a random order, before any repeats."""
    while True:
        yield from generator.sample(items, len(items))


def _disturb_nodes(run: Run, role: str, is_stopping: threading.Event) -> None:
    generator = run.create_generator(role)
    for action in cycle_shuffled(generator, ACTIONS):
        nodes = run.deployment.list_role_processes(role, run.deployment.hosts)
        index, duration_s = generator.randrange(1 << 16), generator.uniform(0.3, 3)
        with run.injector.disturb_processes(action, role, nodes and [nodes[index % len(nodes)]]):
            is_stopping.wait(0 if action == "kill" else duration_s)
        if is_stopping.wait(generator.uniform(0.5, 3)):
            return


@contextlib.contextmanager
def disturb_nodes_in_background(run: Run) -> Iterator[None]:
    """Kill, pause and slow random nodes of every role, inside a `with` block."""
    is_stopping = threading.Event()
    with ThreadPoolExecutor(len(NODE_ROLES)) as executor:
        futures = [executor.submit(_disturb_nodes, run, role, is_stopping) for role in NODE_ROLES]
        try:
            yield
        finally:
            is_stopping.set()
    for future in futures:
        future.result()


def create_fault(run: Run, action: str, target: str, minority: Sequence[Host]) -> Fault:
    """Return `action` on `target`, which is part of `minority` unless it names other hosts."""
    deployment, injector = run.deployment, run.injector
    majority = [host for host in deployment.hosts if host not in minority]
    hosts = {"majority": majority, "every etcd": deployment.hosts}.get(target, minority)
    every_link = [*itertools.permutations(deployment.hosts, 2)]
    match action, target:
        case _, "agent" | "etcd" | "every etcd":
            processes = deployment.list_role_processes(target.removeprefix("every "), hosts)
            return injector.disturb_processes(action, target, processes)
        case "kill", "host" | "majority":
            return injector.crash_hosts(hosts, f"crash {target}")
        case _, "host" | "majority":
            processes = [process for host in hosts for process in host.list_processes()]
            return injector.disturb_processes(action, target, processes)
        case _, "disk":
            return injector.damage_disks(action, hosts)
        case _, "partition":
            return injector.partition_hosts(action, hosts)
        case "cut", "link":
            return injector.cut_links(
                "cut link", [(hosts[0], majority[0]), (majority[0], hosts[0])]
            )
        case "cut", "every link":
            return injector.cut_links("cut every link", every_link)
        case "lose", "every link":
            return injector.cut_links("lose packets", every_link, LOSS_PERCENT)
    raise ValueError(f"action {action!r} does not apply to target {target!r}")


def save_disks(run: Run) -> None:
    """Copy every disk for a later rollback, once it holds a batch."""
    run.workload.wait_for_new_sweep()
    for host in run.deployment.hosts:
        run.injector.save_disk(host)
