"""Seeded schedules of an operator's repairs: replaced hosts, and forced recoveries."""

from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import nullcontext
from typing import Any

import msgspec
from msgspec.structs import replace

from faults.simulation.bugs import plant_bug
from faults.simulation.clients import call_leader
from faults.simulation.disk import Disk
from faults.simulation.host import SimulatedHost
from faults.simulation.machines import Machine
from faults.simulation.scripts import _Stage
from faults.simulation.world import ViolationError
from qpunet.control.ledger.entries import RegisterCertificate, SetMembers
from qpunet.control.replication.protocol import events, messages
from qpunet.support.network.members import Member
from qpunet.support.network.methods import Method

_PROGRESS_TIMEOUT_S = 60.0


class _Operator(_Stage):
    """A cluster of 3 to 5 hosts, whose machines are named as in `Cluster.machines`."""

    def __init__(self, seed: int, trace: Callable[[str], object] | None) -> None:
        super().__init__((3, 4, 5, 5)[seed // 2 % 4], seed, trace)
        self.generator = self.world.generator
        self.machines, self.hosts = self.cluster.machines, self.cluster.hosts
        self.counts = Counter[str]()

    def list_members(self) -> list[str]:
        """Return the machines of the present members."""
        members = self.cluster.checker.state.members
        return [n for n, m in self.machines.items() if m.member.name in members and not m.is_former]

    def count_appends(self) -> int:
        return self._clients.append_counts.total()

    def draw_names(self, names: list[str], min_count: int, max_count: int) -> list[str]:
        return self.generator.sample(names, self.generator.randint(min_count, max_count))

    def run_only(self, names: Iterable[str]) -> None:
        """Kill all other hosts, and start those of `names` that do not run."""
        self.world.write_trace("running:", names := sorted(names))
        for name, host in self.hosts.items():
            if name not in names:
                host.kill()
        for name in names:
            if not (name in self.hosts and self.hosts[name].is_alive):
                SimulatedHost(self.cluster, name)

    def run_clients(self, duration_s: float) -> None:
        for _ in range(int(2 * duration_s)):
            for host in self.hosts.values():
                if host.is_alive and self.generator.random() < 0.5:
                    self._clients.schedule_requests(host, 0.5)
            self.wait(0.5)

    def require(self, predicate: Callable[[], object], act: Callable[[], object]) -> None:
        """Repeat `act` until `predicate` holds."""
        deadline = self.world.now + _PROGRESS_TIMEOUT_S
        while not predicate():
            if self.world.now > deadline:
                issues = {n: h.issue.reason for n, h in self.hosts.items() if h.is_alive}
                raise ViolationError(f"progress: the cluster waits: {issues}")
            act()
            self.wait(0.5)

    def require_service(self, names: list[str], act: Callable[[], object] = lambda: None) -> None:
        """Wait until each of `names` is an admitted voter, and has appended again."""
        counts = self._clients.append_counts.copy()

        def is_serving(name: str) -> bool:
            host, members = self.hosts[name], self.cluster.checker.state.members
            is_voter = members[host.state.member.name].is_voter
            has_appended = self._clients.append_counts[name] > counts[name]
            return is_voter and host.state.is_admitted and has_appended

        def send_requests() -> None:
            act()
            for name in names:
                self._clients.schedule_requests(self.hosts[name], 0.01)

        self.require(lambda: all(map(is_serving, names)), send_requests)

    def commit(
        self, name: str, method: Method[Any, Any], request: object, is_done: Callable[[Any], object]
    ) -> None:
        """Send `request` through host `name`, until `is_done` holds for the applied state."""
        self.require(
            lambda: is_done(self.cluster.checker.state),
            lambda: call_leader(self.hosts[name], method, request, lambda _: None),
        )

    def remove_host(self, name: str, running_names: list[str]) -> None:
        member = self.machines[name].member
        change = messages.MemberChange("remove", member)
        method = messages.LEADER_CHANGE_MEMBER
        self.commit(running_names[0], method, change, lambda s: member.name not in s.members)

    def replace_host(self, name: str, running_names: list[str]) -> str:
        """Remove the stopped host `name`, and declare a machine with its name. Return that."""
        self.remove_host(name, running_names)
        self.machines[name].is_former = True
        new_name, member = f"{name}+", self.machines[name].member
        if self.generator.random() < 0.5:
            member = replace(member, address=f"new-{member.address}")
        caller, change = running_names[0], messages.MemberChange("join", member)
        self.machines[new_name] = Machine(member, serial=new_name)
        self.commit(
            caller, messages.LEADER_CHANGE_MEMBER, change, lambda s: member.name in s.members
        )
        entry = RegisterCertificate(member.name, new_name)
        request = events.ProposeRequest(member, entry, msgspec.json.encode(entry))
        self.commit(caller, events.PROPOSE, request, lambda s: new_name in s.certificates.rows)
        self.counts["replacements"] += 1
        return new_name

    def force_recovery(self) -> None:
        self.generator.choice([h for h in self.hosts.values() if h.is_alive]).force_recovery()

    def cut_all_power(self) -> None:
        self.run_only([])
        for machine in self.machines.values():
            machine.erase_mark()


def _draw_running_machines(operator: _Operator) -> list[str]:
    """Return at most one machine for each address, former members included."""
    names = operator.generator.sample(list(operator.machines), len(operator.machines))
    names = list({operator.machines[name].member.address: name for name in names}.values())
    majority_size = len(operator.list_members()) // 2 + 1
    return operator.draw_names(
        names, majority_size, operator.generator.choice((majority_size, len(names)))
    )


def _replace_hosts(operator: _Operator) -> None:
    """Hosts miss a replacement under one name, and later meet the former member."""
    for _ in range(operator.generator.randint(1, 2)):
        names = operator.list_members()
        stopped = operator.draw_names(names, 1, (len(names) - 1) // 2)
        operator.run_only(running := [name for name in names if name not in stopped])
        running.append(operator.replace_host(stopped[0], running))
        operator.run_only(running)
        operator.require_service(running)
        for _ in range(operator.generator.randint(2, 4)):
            # One majority commits, and then the machines that it left out run.
            group = operator.draw_names(running, len(names) // 2 + 1, len(names) // 2 + 1)
            operator.run_only(group)
            operator.run_clients(operator.generator.choice((1, 8)))
            others = [name for name in operator.machines if name not in group]
            addresses = {operator.machines[name].member.address: name for name in others}
            operator.run_only(
                operator.generator.choice((addresses.values(), _draw_running_machines(operator)))
            )
            operator.run_clients(operator.generator.choice((1, 8)))
        operator.run_only(names := operator.list_members())
        operator.require_service(names)


def _list_members(disk: Disk) -> dict[str, Member]:
    entries = (entry for record in disk.list_history() for entry in record.entries)
    return [entry.members for entry in entries if isinstance(entry, SetMembers)][-1]


def _draw_recovery(operator: _Operator, images: list[dict[str, Machine]]) -> dict[str, Machine]:
    """Return a majority's machines, some of them old, which only `cluster recover` can start."""
    generator, all_names = operator.generator, list(operator.machines)
    for _ in range(20):
        names = operator.draw_names(all_names, len(all_names) // 2 + 1, len(all_names) // 2 + 1)
        machines = {name: generator.choice([operator.machines, *images])[name] for name in names}
        if all(_list_members(machine.disk).keys() == {*all_names} for machine in machines.values()):
            return machines
    return {}


def _force_recoveries(operator: _Operator) -> None:
    """Recoveries use rolled-back machines. The history of the last one must win."""
    generator, images = operator.generator, list[dict[str, Machine]]()
    all_names = list(operator.machines)
    running, skips_no_epochs = all_names, generator.random() < 0.25
    for _ in range(1 if skips_no_epochs else generator.randint(1, 3)):
        images.append({name: machine.create_image() for name, machine in operator.machines.items()})
        running = operator.draw_names(running, len(all_names) // 2 + 1, len(running))
        for _ in range(generator.randint(0, 3)):
            operator.run_only([])
            operator.run_only(running)
            operator.require_service(running)
        operator.run_only(running)
        # After a recovery of version 0.5, the old history wins if it has removed enough hosts.
        stopped = [] if skips_no_epochs else sorted({*all_names} - {*running})
        if stopped and generator.random() < 0.3:
            operator.remove_host(stopped[0], running)
        operator.run_clients(generator.choice((0.5, 4)))
        if not (machines := _draw_recovery(operator, images)):
            break
        operator.cut_all_power()
        operator.machines.update((name, m.create_image()) for name, m in machines.items())
        operator.cluster.checker.start_history(running := list(machines), skips_no_epochs)
        operator.run_only(running)
        with plant_bug("recovery-skips-no-epochs") if skips_no_epochs else nullcontext():
            operator.require_service(running, operator.force_recovery)
        operator.run_clients(generator.choice((0, 4, 12)))
        operator.counts["recoveries"] += 1
    if generator.random() < 0.5:
        operator.cut_all_power()
    operator.run_only(names := operator.list_members())
    operator.require_service(names)


def run_operator_schedule(seed: int, trace: Callable[[str], object] | None = None) -> Counter[str]:
    """Run the schedule of `seed`, and return its statistics or raise `ViolationError`."""
    operator = _Operator(seed, trace)
    (_force_recoveries if seed % 2 else _replace_hosts)(operator)
    return operator.counts + Counter({"appends": operator.count_appends()})
