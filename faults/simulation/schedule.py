"""One schedule: a cluster, its faults and its clients, all drawn from one seed."""

from collections import Counter
from collections.abc import Callable

from faults.simulation.checker import Checker
from faults.simulation.clients import Clients
from faults.simulation.disk import Disk
from faults.simulation.etcd import EtcdService
from faults.simulation.host import Cluster, SimulatedHost
from faults.simulation.injector import MAX_HOST_COUNT, Injector, create_member
from faults.simulation.machines import Machine
from faults.simulation.world import Process, ViolationError, World, sleep
from qpunet.control.ledger.entries import RegisterCertificate, SetMembers
from qpunet.control.ledger.records import Record, RecordId

_HOST_COUNT_WEIGHTS = (12, 12, 110, 16, 34, 3, 4, 1, 1, 1, 2, 1, 1, 1, 1)
"""For 1 to 15 hosts. Small clusters are cheap and have the tightest majorities."""

_FAULT_INTERVALS_S = (0.005, 0.005, 0.03, 0.3, 1.5, 3.0)
_OPERATOR_DELAY_S = 8.0
_PROGRESS_TIMEOUT_S = 40.0


def create_cluster(world: World, host_count: int) -> Cluster:
    """Return the machines of a new cluster, on which no host runs yet."""
    members = {member.name: member for member in map(create_member, range(host_count))}
    registrations = [RegisterCertificate(name, serial=name) for name in members]
    record = Record.create_first_of_term(RecordId(), 0, "", [SetMembers(members), *registrations])
    disk = Disk()
    disk.write_records(1, [record])
    disk.write_checkpoint(disk.checkpoint.apply_record(record)[0], 0)
    disk.update_metadata(is_intact=True)
    machines = {
        name: Machine(member, disk.create_copy(), serial=name) for name, member in members.items()
    }
    checker = Checker(machines, record, disk.checkpoint)
    return Cluster(world, machines, checker, EtcdService(world), world.generator.choice((1, 120)))


class _Schedule:
    """Each schedule uses a random subset of the faults, so that rare sequences become likely."""

    def __init__(self, world: World) -> None:
        self.counts = Counter[str]()
        self.is_finished = False
        [host_count] = world.generator.choices(range(1, MAX_HOST_COUNT + 1), _HOST_COUNT_WEIGHTS)
        self.cluster = create_cluster(world, host_count)
        self._world = world
        self._generator = world.generator
        self._process = Process(world)
        self._injector = Injector(self.cluster, self._process)
        self._clients = Clients(self.cluster)
        fault_names = list(self._injector.faults)
        self._fault_names = self._generator.sample(fault_names, self._generator.randint(1, 6))
        self._writes_until_fault = 0
        self.cluster.handle_write = self._handle_write
        self._process.start_task(self._run_phases())

    async def _run_phases(self) -> None:
        for name in self.cluster.machines:
            SimulatedHost(self.cluster, name)
        await sleep(self._generator.choice((0.1, 0.4, 0.4, 1.0)))
        self._world.loss_probability = self._generator.choice((0, 0, 0.01, 0.1))
        self._world.delay_probability = self._generator.choice((0, 0.01, 0.03, 0.1))
        for _ in range(self._generator.choice((3, 4, 5, 6, 8, 10, 24))):
            await self._run_fault_interval()
        await self._run_clients(self._generator.choice((0.1, 2.0, 6.0)))
        self._writes_until_fault = 0
        await sleep(0.02)  # A fault that a write has triggered may still be queued.
        self._injector.end_faults()
        self._world.write_trace("faults end")
        await self._require_progress()
        self.counts["appends"] = self._clients.append_counts.total()
        self.counts["reads"] = self._clients.read_counts.total()
        self.is_finished = True

    def _choose_host(self) -> SimulatedHost:
        """Return any host or, half of the time, one that leads or coordinates in its own view."""
        hosts = list(self.cluster.hosts.values())
        leaders = [h for h in hosts if h.is_alive and h.state.leader == h.state.member]
        return self._generator.choice(self._generator.choice((hosts, leaders or hosts)))

    async def _run_clients(self, duration_s: float) -> None:
        period_count = 1 + int(2 * duration_s)
        for _ in range(period_count):
            self._clients.schedule_requests(self._choose_host(), duration_s / period_count)
            await sleep(duration_s / period_count)

    async def _run_fault_interval(self) -> None:
        generator = self._generator
        await self._run_clients(generator.choice(_FAULT_INTERVALS_S) * generator.uniform(0.5, 1))
        # These requests are in progress when the fault begins.
        self._clients.schedule_requests(self._choose_host(), 0.01)
        if generator.random() < 0.3:
            self._writes_until_fault = generator.randint(1, 2 * len(self.cluster.hosts))
        else:
            await sleep(generator.uniform(0, 0.03))
            self._inject_fault(self._choose_host().name)

    def _handle_write(self, name: str) -> None:
        """Save the disk, and perhaps start a fault while its acknowledgement is in flight."""
        machine = self.cluster.machines[name]
        machine.disk_images.append(machine.disk.create_copy())
        self._writes_until_fault -= 1
        if self._writes_until_fault == 0:
            delay_s = self._generator.uniform(0, 0.005)
            self._world.call_later(delay_s, self._process, self._inject_fault, name)

    def _inject_fault(self, host_name: str) -> None:
        fault_name = self._generator.choice(self._fault_names)
        self._world.write_trace("fault:", fault_name, host_name)
        self._injector.faults[fault_name](host_name)
        self.counts["drawn faults"] += 1

    async def _require_progress(self) -> None:
        """Wait until every member is an admitted voter that has appended and read again."""
        cluster, clients, start_time = self.cluster, self._clients, self._world.now
        append_counts, read_counts = clients.append_counts.copy(), clients.read_counts.copy()
        while waiting_names := [
            name
            for name, member in cluster.checker.state.members.items()
            if not (member.is_voter and cluster.hosts[name].state.is_admitted)
            or clients.append_counts[name] == append_counts[name]
            or clients.read_counts[name] == read_counts[name]
        ]:
            if self._world.now > start_time + _PROGRESS_TIMEOUT_S:
                raise ViolationError(f"progress: {waiting_names} do not serve after the faults")
            if self._world.now > start_time + _OPERATOR_DELAY_S and self._needs_recovery():
                cluster.hosts[self._generator.choice(waiting_names)].force_recovery()
                self.counts["schedules with recovery"] = 1
            for name in waiting_names:
                if cluster.hosts[name].state.leader:
                    clients.schedule_requests(cluster.hosts[name], 0.002)
            await sleep(0.25)

    def _needs_recovery(self) -> bool:
        """Return whether P1 lets the cluster wait for `cluster recover`, and that is safe."""
        machines = self.cluster.machines.values()
        has_empty_disk = any(m.has_lost_data and not m.disk.metadata.is_intact for m in machines)
        return has_empty_disk and not any(machine.is_rolled_back for machine in machines)


def run_schedule(seed: int, trace: Callable[[str], object] | None = None) -> Counter[str]:
    """Run the schedule of `seed`, and return its statistics or raise `ViolationError`."""
    world = World(seed, trace)
    schedule, step_count = _Schedule(world), 0
    while not schedule.is_finished:
        world.run_step()
        schedule.cluster.checker.check_step()
        step_count += 1
    return schedule.counts + Counter({"steps": step_count, "simulated seconds": round(world.now)})
