"""The faults and membership changes of a simulation, within the limits of P1."""

from collections.abc import Callable

from faults.simulation.clients import call_leader
from faults.simulation.disk import Disk
from faults.simulation.host import Cluster, SimulatedHost
from faults.simulation.machines import Machine
from faults.simulation.world import Process
from qpunet.control.replication.protocol.messages import (
    LEADER_CHANGE_MEMBER,
    MemberAction,
    MemberChange,
)
from qpunet.support.network.members import Member

MAX_HOST_COUNT = 15
_DURATIONS_S = (0.002, 0.002, 0.3, 2.0, 4.0, 8.0)


def create_member(index: int) -> Member:
    """Return the voter with `index`. Nothing connects to its address."""
    return Member(f"host-{index:02}", f"machine-{index}.invalid", 1)


class Injector:
    """Each fault takes a host's name, and ends by itself after a random time.

    Attributes:
        faults: the faults by name.
    """

    def __init__(self, cluster: Cluster, process: Process) -> None:
        self.faults: dict[str, Callable[[str], None]] = {
            "kill": self._kill_host,
            "power loss": self._cut_power,
            "cluster power loss": self._cut_all_power,
            "pause": self._pause_host,
            "wipe": self._wipe_disk,
            "rollback": self._roll_back_disk,
            "full disk": self._fill_disk,
            "etcd loss": self._kill_etcd,
            "partition": self._partition_network,
            "one-way partition": self._block_one_direction,
            "join": self._join_host,
            "removal": self._remove_host,
        }
        self._cluster = cluster
        self._machines = cluster.machines
        self._world = cluster.world
        self._generator = cluster.world.generator
        self._process = process
        self._max_host_count = min(len(cluster.machines) + 3, MAX_HOST_COUNT)
        self._repairs: dict[Callable[[], object], None] = {}
        self._leaving_names: set[str] = set()

    def end_faults(self) -> None:
        """Repair everything now."""
        self._world.loss_probability = self._world.delay_probability = 0.0
        for repair in list(self._repairs):
            self._run_repair(repair)

    def _schedule_repair(self, repair: Callable[[], object]) -> None:
        self._repairs[repair] = None
        delay_s = self._generator.choice(_DURATIONS_S) * self._generator.uniform(0.5, 1)
        self._world.call_later(delay_s, self._process, self._run_repair, repair)

    def _run_repair(self, repair: Callable[[], object]) -> None:
        if repair in self._repairs:
            del self._repairs[repair]
            repair()

    def _kill_host(self, name: str, has_power: bool = True) -> None:
        if (host := self._cluster.hosts[name]).is_alive:
            host.kill()
            self._machines[name].has_power = has_power
            self._schedule_repair(lambda: SimulatedHost(self._cluster, name))

    def _cut_power(self, name: str) -> None:
        self._kill_host(name, has_power=False)
        self._machines[name].erase_mark()

    def _cut_all_power(self, _: str) -> None:
        for name in self._machines:
            self._cut_power(name)

    def _pause_host(self, name: str) -> None:
        if (host := self._cluster.hosts[name]).is_alive:
            host.is_paused = True
            self._schedule_repair(host.resume)

    def _keeps_majority(self, failing_name: str | None, leaving_name: str | None) -> bool:
        """Return whether lost disks stay a minority, whichever membership changes take effect."""
        members = self._cluster.checker.state.members
        voter_names = {name for name, member in members.items() if member.is_voter}
        lost_count = sum(m.has_lost_data or n == failing_name for n, m in self._machines.items())
        return 2 * lost_count < len(voter_names - self._leaving_names - {leaving_name})

    def _replace_disk(self, name: str, disk: Disk) -> None:
        if self._keeps_majority(name, None):
            self._kill_host(name)
            machine = self._machines[name]
            machine.disk, machine.has_lost_data = disk, True
            machine.is_rolled_back = disk.metadata.is_intact
            self._world.write_trace("disk of", name, "has", disk.metadata, list(disk.records))

    def _wipe_disk(self, name: str) -> None:
        self._replace_disk(name, Disk())

    def _roll_back_disk(self, name: str) -> None:
        if images := self._machines[name].disk_images:
            self._replace_disk(name, self._generator.choice(images).create_copy())

    def _fill_disk(self, name: str) -> None:
        host = self._cluster.hosts[name]

        def set_full(is_full: bool) -> None:
            host.replica.is_full = is_full
            host.report_health()

        set_full(True)
        self._schedule_repair(lambda: set_full(False))

    def _draw_group(self, name: str) -> list[str]:
        """Return `name` alone, or with each other host at a probability of one half."""
        probability = self._generator.choice((0, 0.5))
        return [n for n in self._machines if n == name or self._generator.random() < probability]

    def _kill_etcd(self, name: str) -> None:
        for member_name in self._draw_group(name):
            self._cluster.etcd.stop_member(member_name)
            self._cluster.hosts[member_name].report_health()

    def _draw_routes(self, name: str) -> set[tuple[str, str]]:
        """Return the routes from a group around `name` to all other hosts, or to some of them."""
        group, probability = self._draw_group(name), self._generator.choice((1, 1, 0.5))
        others = [n for n in self._machines if n not in group]
        return {(a, b) for a in group for b in others if self._generator.random() < probability}

    def _block_routes(self, routes: set[tuple[str, str]]) -> None:
        routes -= self._world.blocked_routes
        self._world.blocked_routes |= routes
        self._schedule_repair(lambda: self._world.blocked_routes.difference_update(routes))

    def _partition_network(self, name: str) -> None:
        routes = self._draw_routes(name)
        self._block_routes(routes | {(b, a) for a, b in routes})

    def _block_one_direction(self, name: str) -> None:
        routes = self._draw_routes(name)
        self._block_routes(self._generator.choice((routes, {(b, a) for a, b in routes})))

    def _request_change(self, action: MemberAction, name: str) -> None:
        hosts = list(self._cluster.hosts.values())
        host = self._generator.choice([h for h in hosts if h.is_alive and h.state.leader] or hosts)
        change = MemberChange(action, self._machines[name].member)
        self._world.call_later(
            0, host, lambda _: call_leader(host, LEADER_CHANGE_MEMBER, change, lambda _: None)
        )

    def _join_host(self, _: str) -> None:
        indices = range(len(self._machines), self._max_host_count)
        for member in map(create_member, indices[: self._generator.randint(1, 2)]):
            self._machines[member.name] = Machine(member)
            SimulatedHost(self._cluster, member.name)
            self._request_change("join", member.name)

    def _remove_host(self, name: str) -> None:
        """The removed host keeps running, as it does until its certificate is refused."""
        if self._keeps_majority(None, name):
            self._leaving_names.add(name)
            self._request_change("remove", name)
