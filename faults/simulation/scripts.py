"""Schedules with exactly timed faults, for the rules that random schedules do not reach.

Each is named after the planted bug that it finds. Host 0 is the first leader.
"""

from collections.abc import Callable, Iterable
from typing import Any

from msgspec.structs import replace

from faults.simulation.clients import Clients
from faults.simulation.disk import Disk
from faults.simulation.host import SimulatedHost
from faults.simulation.schedule import create_cluster
from faults.simulation.world import ViolationError, World
from qpunet.control.replication.protocol import events, messages

_TIMEOUT_S = 30.0


class _Stage:
    """A running cluster whose hosts are named by their indices. Every step is checked."""

    def __init__(
        self, host_count: int, seed: int = 0, trace: Callable[[str], object] | None = None
    ) -> None:
        self.world = World(seed, trace)
        self.cluster = create_cluster(self.world, host_count)
        self.names = list(self.cluster.machines)
        self._clients = Clients(self.cluster)
        for name in self.names:
            SimulatedHost(self.cluster, name)
        self.wait_until(lambda: all(h.state.is_admitted for h in self.cluster.hosts.values()))
        self.wait(1)

    def __getitem__(self, index: int) -> SimulatedHost:
        return self.cluster.hosts[self.names[index]]

    def wait(self, duration_s: float, predicate: Callable[[], object] = lambda: False) -> None:
        """Run for `duration_s`, or until `predicate` holds."""
        deadline = self.world.now + duration_s
        while self.world.now < deadline and not predicate():
            self.world.run_step()
            self.cluster.checker.check_step()

    def wait_until(self, predicate: Callable[[], object]) -> None:
        """Run until `predicate` holds. A script that misses its state has checked nothing."""
        self.wait(_TIMEOUT_S, predicate)
        if not predicate():
            raise TimeoutError(f"the script's condition is false after {_TIMEOUT_S} s")

    def append_batch(self, index: int) -> None:
        """Submit a batch to the leader `index`, and wait until its own disk has the record."""
        head = self[index].replica.head
        self._clients.schedule_requests(self[index], 0.001)
        self.wait_until(lambda: self[index].replica.head != head)

    def connect_groups(self, *groups: Iterable[int]) -> None:
        """Block every route except those within one of `groups`."""
        names = [[self.names[index] for index in group] for group in groups]
        routes = {(a, b) for group in names for a in group for b in group}
        self.world.blocked_routes = {(a, b) for a in self.names for b in self.names} - routes

    def fail_writes(self, *indices: int) -> None:
        """Make the writes of exactly the hosts `indices` fail, without their health showing it."""
        for index in range(len(self.names)):
            self[index].replica.is_full = index in indices

    def hold_calls(self, index: int, predicate: Callable[[Any], object]) -> list[tuple[Any, ...]]:
        """From now on, put the calls whose request meets `predicate` into the returned list."""
        host, held_calls = self[index], list[tuple[Any, ...]]()

        def send_request(*call: Any) -> None:
            if predicate(call[1]):
                held_calls.append(call)
            else:
                SimulatedHost.send_request(host, *call)

        vars(host)["send_request"] = send_request
        return held_calls

    def stop_etcd(self, index: int) -> None:
        """End the etcd member of host `index`."""
        self.cluster.etcd.stop_member(self.names[index])
        self[index].report_health()

    def restart_host(self, index: int, disk: Disk | None = None) -> None:
        """Replace the process of host `index`, and its disk with the older `disk`."""
        self[index].kill()
        if disk:
            machine = self.cluster.machines[self.names[index]]
            machine.disk, machine.has_lost_data = disk, True
        SimulatedHost(self.cluster, self.names[index])


def _hold_record_of_superseded_epoch() -> None:
    """A majority gets a record of epoch 1, while an absent host has another one of epoch 2."""
    stage = _Stage(3)
    epoch = stage[0].replica.term.epoch
    stage.fail_writes(1, 2)
    stage.append_batch(0)
    stage.connect_groups([1, 2])
    stage.wait(0.1)
    stage.fail_writes()
    for index in range(3):
        stage.stop_etcd(index)
    stage.wait_until(lambda: stage[1].replica.term.epoch > epoch)
    stage[1].kill()
    stage.wait(5)
    health = replace(stage[0].state.health, has_space=False)  # Host 2 becomes the candidate.
    stage[0].send_event(events.HealthChanged(health))
    stage.connect_groups([0, 2])
    stage.wait_until(lambda: stage[2].replica.term.epoch > epoch)
    stage.fail_writes(0)
    stage.wait(1)


def _forget_promise_during_its_round() -> None:
    """Host 2 promises, loses its disk and serves the old epoch again, before host 3 promises."""
    stage = _Stage(5)
    held_calls = stage.hold_calls(3, lambda request: isinstance(request, messages.PromiseRequest))
    stage.stop_etcd(1)
    stage.connect_groups([1, 2, 3], [0, 4])
    stage.wait_until(lambda: held_calls and stage[2].state.promise == held_calls[0][1])
    stage.wait(0.02)
    stage.connect_groups([0, 2, 3, 4], [1, 3])
    stage.restart_host(2, Disk())
    stage.wait_until(lambda: stage[2].state.is_admitted)
    stage.connect_groups([0, 2, 4], [1, 3])
    stage.hold_calls(3, lambda _: False)
    stage[3].send_request(*held_calls[0])
    stage.append_batch(0)
    stage.wait(10)


def _lose_acknowledged_pending_record() -> None:
    """Host 1 acknowledges a record that has no majority yet, and returns without it."""
    stage = _Stage(5)
    old_disk = stage[1].disk.create_copy()
    stage.fail_writes(2, 3, 4)
    stage.append_batch(0)
    stage.wait_until(lambda: stage[1].replica.head == stage[0].replica.head)
    stage.wait(0.1)
    stage.restart_host(1, old_disk)
    stage.wait_until(lambda: stage[1].is_listening)
    stage.fail_writes(1, 2, 3, 4)
    calls = stage.hold_calls(1, lambda r: isinstance(r, messages.SyncRequest) and r.admission)
    stage.wait_until(lambda: calls)
    if (position := calls[0][1].admission[1]) < stage[0].replica.head.position:
        raise ViolationError(f"P1: host 1 counts from {position}, below what it acknowledged")


def _start_without_the_only_holder() -> None:
    """After a power loss, hosts 0 and 1 are rolled back, and host 2 with the record is late."""
    stage = _Stage(5)
    old_disks = [stage[index].disk.create_copy() for index in (0, 1)]
    stage.fail_writes(3, 4)
    stage.append_batch(0)
    stage.wait_until(lambda: stage.cluster.checker.state.position == stage[0].replica.head.position)
    for name, machine in stage.cluster.machines.items():
        stage.cluster.hosts[name].kill()
        machine.erase_mark()
    for index, disk in zip((0, 1, 3, 4), (*old_disks, None, None), strict=True):
        stage.restart_host(index, disk)
    stage.wait(20)
    stage.restart_host(2)
    stage.wait_until(lambda: all(stage[index].state.is_admitted for index in range(5)))


def _restart_with_old_disk_beside_lagging_host() -> None:
    """The machine of host 1 keeps running while its disk is rolled back, and host 0 is lost."""
    stage = _Stage(3)
    old_disk = stage[1].disk.create_copy()
    stage.fail_writes(2)
    stage.append_batch(0)
    stage.wait_until(lambda: stage.cluster.checker.state.position == stage[0].replica.head.position)
    stage[0].kill()
    stage.restart_host(1, old_disk)
    stage.fail_writes()
    stage.wait(20)
    stage.restart_host(0)
    stage.wait_until(lambda: all(stage[index].state.is_admitted for index in range(3)))


SCRIPTS: dict[str, Callable[[], None]] = {
    "admission-below-head": _lose_acknowledged_pending_record,
    "cold-start-without-late-host": _start_without_the_only_holder,
    "commit-of-earlier-epoch": _hold_record_of_superseded_epoch,
    "old-disk-passes-as-current": _restart_with_old_disk_beside_lagging_host,
    "one-round-of-promises": _forget_promise_during_its_round,
}
