"""The faults. Each lasts for a `with` block, and is recorded in the history."""

import contextlib
import itertools
import random
import shutil
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

import psutil

from faults.deployment import Deployment, Host, kill_processes, send_signal
from faults.history import History
from faults.liveness import wait_until
from qpunet.control.replication.high_water_mark import get_mark_path
from qpunet.support.network.identity import load_identity

_THROTTLE_PERIOD_S = 0.1
_SLOWDOWN = 10
_CORRUPT_BYTE_COUNT = 4096

Processes = Sequence[psutil.Process]


def _join_names(hosts: Iterable[Host]) -> str:
    return ",".join(host.name for host in hosts)


def _throttle_processes(processes: Processes, is_repaired: threading.Event) -> None:
    while not is_repaired.is_set():
        send_signal(processes, signal.SIGSTOP)
        is_repaired.wait(_THROTTLE_PERIOD_S * (1 - 1 / _SLOWDOWN))
        send_signal(processes, signal.SIGCONT)
        time.sleep(_THROTTLE_PERIOD_S / _SLOWDOWN)


class Injector:
    """Injects faults into `deployment`."""

    def __init__(self, deployment: Deployment, history: History) -> None:
        self._deployment = deployment
        self._history = history
        self._suspension_counts: Counter[psutil.Process] = Counter()

    @contextlib.contextmanager
    def disturb_processes(self, action: str, target: str, processes: Processes) -> Iterator[None]:
        """Kill, pause or slow `processes`. The cluster itself restarts what is killed."""
        with contextlib.ExitStack() as repairs:
            if processes:
                detail = f"pid {processes[0].pid}, of {len(processes)}"
                repairs.enter_context(self.record_fault(f"{action} {target}", detail))
            if action == "kill":
                kill_processes(processes)
            elif action == "pause":
                repairs.enter_context(self.suspend_processes(processes))
            elif action == "slow":
                is_repaired = threading.Event()
                thread = threading.Thread(target=_throttle_processes, args=(processes, is_repaired))
                thread.start()
                repairs.callback(thread.join)
                repairs.callback(is_repaired.set)
            yield

    @contextlib.contextmanager
    def crash_hosts(self, hosts: Sequence[Host], name: str = "crash host") -> Iterator[None]:
        """Kill `hosts` at once. Their watchdogs are suspended, so they stay down."""
        watchdogs = [watchdog for host in hosts for watchdog in host.machine.list_watchdogs()]
        with self.suspend_processes(watchdogs), self.record_fault(name, _join_names(hosts)):
            kill_processes([process for host in hosts for process in host.list_processes()])
            yield

    @contextlib.contextmanager
    def terminate_agent(self, host: Host) -> Iterator[None]:
        """Send SIGTERM to the agent of `host`. The block ends once that process has."""
        agent = host.list_processes()[0]
        with self.record_fault("terminate agent", host.name):
            agent.terminate()
            yield
            wait_until(lambda: not agent.is_running(), f"{host.name} ignores SIGTERM")

    @contextlib.contextmanager
    def damage_disks(self, damage: str, hosts: Sequence[Host]) -> Iterator[None]:
        """Crash `hosts`, which return with their disks wiped, rolled back or corrupt."""
        with self.crash_hosts(hosts, f"{damage} disk"):
            for host in hosts:
                DISK_DAMAGES[damage](host)
            yield

    @contextlib.contextmanager
    def crash_cluster(self) -> Iterator[None]:
        """Kill every process, watchdogs included. The caller starts the machines again."""
        with self.record_fault("crash cluster", ""):
            self._deployment.kill_machines()
            yield

    def save_disk(self, host: Host) -> None:
        """Copy the disk and the identity of `host` at one instant, for a later rollback."""
        shutil.rmtree(_get_saved_disk(host).parent, ignore_errors=True)
        processes = host.list_processes()
        with self.suspend_processes(processes):
            time.sleep(0.05)  # A system call that is in progress still completes.
            shutil.copytree(host.disk, _get_saved_disk(host))
            shutil.copytree(host.identity_directory, _get_saved_identity(host))

    @contextlib.contextmanager
    def cut_links(
        self, name: str, links: Sequence[tuple[Host, Host]], percent: int = 100
    ) -> Iterator[None]:
        """Drop `percent` of the packets of each (sender, receiver)."""
        network = self._deployment.network
        assert network
        with (
            self.record_fault(name, " ".join(f"{a.name}>{b.name}" for a, b in links)),
            network.drop_packets(
                [(a.machine.address, b.machine.address) for a, b in links], percent
            ),
        ):
            yield

    @contextlib.contextmanager
    def block_connections(self, links: Sequence[tuple[Host, Host]]) -> Iterator[None]:
        """Drop the connections of each (caller, callee), but not those that the callee opens."""
        network = self._deployment.network
        assert network
        addresses = [(a.machine.address, b.machine.address) for a, b in links]
        ports = {port for _, callee in links for _, port in callee.list_listening_addresses()}
        with (
            self.record_fault("block connections", _join_names({b for _, b in links})),
            network.drop_packets(addresses, 100, ports),
        ):
            yield

    @contextlib.contextmanager
    def stall_disk(self, host: Host) -> Iterator[None]:
        """Block the syncs of the agents on the machine of `host`. Those of etcd continue."""
        path = Path(host.machine.environment["FAULTS_DISK_STALL_FILE"])
        with self.record_fault("stall disk", host.name):
            path.touch()
            yield
            path.unlink()

    def partition_hosts(
        self, direction: str, hosts: Sequence[Host]
    ) -> contextlib.AbstractContextManager[None]:
        """Cut `hosts` off from the others: `both` ways, or only `outbound` or `inbound`."""
        others = [host for host in self._deployment.hosts if host not in hosts]
        outbound = [] if direction == "inbound" else [*itertools.product(hosts, others)]
        inbound = [] if direction == "outbound" else [*itertools.product(others, hosts)]
        return self.cut_links(f"partition {direction}", outbound + inbound)

    def set_clock(self, host: Host, offset_s: int) -> None:
        """Make the wall clock of a host's machine jump to `offset_s` from the true time."""
        if clock_file := host.machine.clock_file:
            self._history.add_note("fault", "jump clock", f"{host.name} {offset_s:+} s")
            clock_file.with_suffix(".next").write_text(f"{offset_s:+}")
            clock_file.with_suffix(".next").replace(clock_file)

    @contextlib.contextmanager
    def record_fault(self, name: str, detail: str) -> Iterator[None]:
        """Record the start and the end of a fault."""
        self._history.add_note("fault", name, detail)
        yield
        self._history.add_note("repair", name, detail)

    @contextlib.contextmanager
    def suspend_processes(self, processes: Processes) -> Iterator[None]:
        """Suspensions nest: a process resumes when its last one ends."""
        self._suspension_counts.update(processes)
        send_signal(processes, signal.SIGSTOP)
        try:
            yield
        finally:
            self._suspension_counts.subtract(processes)
            send_signal([p for p in processes if not self._suspension_counts[p]], signal.SIGCONT)


def _get_saved_disk(host: Host) -> Path:
    return host.machine.directory.with_name(f"saved-{host.name}") / "disk"


def _get_saved_identity(host: Host) -> Path:
    return _get_saved_disk(host).with_name("identity")


def wipe_disk(host: Host) -> None:
    shutil.rmtree(host.disk)


def roll_back_disk(host: Host) -> None:
    """Replace the disk of a stopped host with the copy from `Injector.save_disk`."""
    wipe_disk(host)
    shutil.copytree(_get_saved_disk(host), host.disk)


def erase_memory(host: Host) -> None:
    """Remove what a stopped host keeps in its machine's memory, as a reboot does."""
    get_mark_path(load_identity(host.machine.directory, host.name)).unlink(missing_ok=True)


def roll_back_machine(host: Host) -> None:
    """Roll back every file of a stopped host, as a snapshot of its virtual machine does."""
    erase_memory(host)
    roll_back_disk(host)
    shutil.rmtree(host.identity_directory)
    shutil.copytree(_get_saved_identity(host), host.identity_directory)


def corrupt_disk(host: Host) -> None:
    """Overwrite a range in about half of the files of a stopped host."""
    generator = random.Random(host.name)
    for path in sorted(host.disk.rglob("*")):
        if path.is_file() and (size := path.stat().st_size) and generator.random() < 0.5:
            with path.open("r+b") as file:
                offset = file.seek(generator.randrange(size))
                file.write(generator.randbytes(min(_CORRUPT_BYTE_COUNT, size - offset)))


DISK_DAMAGES: dict[str, Callable[[Host], None]] = {
    "wipe": wipe_disk,
    "roll back": roll_back_disk,
    "corrupt": corrupt_disk,
}
