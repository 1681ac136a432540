"""A cluster under test, operated through the `qpunet` command, signals and its files."""

import contextlib
import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Container, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from email.utils import parsedate_to_datetime
from pathlib import Path
from typing import Any

import httpx
import psutil

from faults.liveness import LivenessError, wait_until
from faults.network import FAKETIME_LIBRARY, Network
from faults.session import open_http_client
from qpunet.control.replication.protocol.etcd_layout import get_client_url
from qpunet.control.replication.protocol.readiness import ReadinessCause
from qpunet.operations.client_file import ClientSettings, read_client_file
from qpunet.operations.machine import DataDirectory
from qpunet.support.network.identity import load_identity

_PORT = 7420
_MAX_ETCD_MEMBER_COUNT = 5
_CLOCK_TOLERANCE_S = 30


def send_signal(processes: Iterable[psutil.Process], signal_number: int) -> None:
    """Signal those of `processes` that still exist. `psutil` guards against a reused ID."""
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def list_process_tree(root: psutil.Process) -> list[psutil.Process]:
    """Return `root` and its descendants, or nothing if it has exited."""
    with contextlib.suppress(psutil.NoSuchProcess):
        return [root, *root.children(recursive=True)]
    return []


def has_exited(process: psutil.Process) -> bool:
    """Return whether `process` has ended, even if its parent has not waited for it."""
    with contextlib.suppress(psutil.NoSuchProcess):
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    return True


def kill_processes(processes: Sequence[psutil.Process]) -> None:
    """Stop all of `processes` first, so that none sees another exit, then kill them."""
    send_signal(processes, signal.SIGSTOP)
    send_signal(processes, signal.SIGKILL)
    wait_until(lambda: all(map(has_exited, processes)), "killed processes still run")


@dataclass
class Machine:
    """A data directory with its watchdog.

    Attributes:
        clock_file: holds the offset of the machine's wall clock, if it has its own.
    """

    directory: Path
    options: Sequence[str]
    environment: dict[str, str]
    address: str = ""
    command_prefix: Sequence[str] = ()
    clock_file: Path | None = None

    def run_command(self, *arguments: object, may_fail: bool = False) -> None:
        """Run `qpunet cluster` with `arguments` on this machine's data directory."""
        command = [*self.command_prefix, sys.executable, "-m", "qpunet", "cluster"]
        command += [*map(str, arguments), "--data-dir", str(self.directory)]
        environment = os.environ | self.environment
        process = subprocess.run(command, env=environment, capture_output=True, check=False)
        if process.returncode and not may_fail:
            raise LivenessError(f"{command} failed: {process.stderr.decode()}")

    def list_watchdogs(self) -> list[psutil.Process]:
        """Return the watchdog, if it runs."""
        pid = DataDirectory(self.directory).get_watchdog_pid()
        return [psutil.Process(pid)] if pid else []

    def list_processes(self) -> list[psutil.Process]:
        return [p for watchdog in self.list_watchdogs() for p in list_process_tree(watchdog)]

    def enable_clock_jumps(self) -> None:
        """Preload libfaketime. The monotonic clock cannot jump on Linux, so it stays real."""
        self.clock_file = self.directory.with_suffix(".clock")
        self.clock_file.write_text("+0")
        self.environment = self.environment | {
            "LD_PRELOAD": str(FAKETIME_LIBRARY),
            "FAKETIME_TIMESTAMP_FILE": str(self.clock_file),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            # Otherwise timed waits return at once, so threads spin while they wait for the GIL.
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "NO_FAKE_STAT": "1",
        }


@dataclass(frozen=True, eq=False)
class Host:
    """An agent with its disk."""

    name: str
    machine: Machine
    endpoint: str

    @property
    def disk(self) -> Path:
        return self.machine.directory / self.name

    @property
    def identity_directory(self) -> Path:
        return self.machine.directory / "identity" / self.name

    def list_processes(self) -> list[psutil.Process]:
        """Return the agent, then its descendants."""
        for agent in (child for w in self.machine.list_watchdogs() for child in w.children()):
            with contextlib.suppress(psutil.NoSuchProcess):
                if "qpunet.host.main" in (command := agent.cmdline()) and self.name in command:
                    return list_process_tree(agent)
        return []

    def list_listening_addresses(self) -> list[tuple[str, int]]:
        """Return the TCP addresses on which the processes of this host listen."""
        command = [*self.machine.command_prefix, "ss", "--no-header", "-ltnp"]
        labels = [f"pid={process.pid}," for process in self.list_processes()]
        lines = subprocess.check_output(command, text=True).splitlines()
        pairs = (line.split()[3].split(":") for line in lines if any(p in line for p in labels))
        return [(address, int(port)) for address, port in pairs]

    def read_log(self) -> str:
        return DataDirectory(self.machine.directory).get_log_file(self.name).read_text()

    def count_etcd_voters(self) -> int:
        """Return the number of voting members that this host's etcd lists, or 0 for no reply."""
        identity = load_identity(self.machine.directory, self.name)
        context = identity.credentials.create_context(is_server=False)
        url = f"{get_client_url(identity.member)}/v3/cluster/member/list"
        with contextlib.suppress(httpx.TransportError):
            reply = httpx.post(url, json={}, verify=context, trust_env=False).json()
            return sum(not member.get("isLearner") for member in reply.get("members", ()))
        return 0


@dataclass
class Deployment:
    """All hosts on one machine or, with a `network`, one machine per host.

    Attributes:
        command_prefix: a command such as `prlimit` through which new machines are started.
        has_computing_hosts: if false, new machines get `--cores 0`.
        has_disk_stalls: whether new machines run preload/disk_stalls.py.
        has_worker_hostnames: gives each worker its own hostname, so that they audit each other.
        worker_processes: those that `kill_workers` ends.
    """

    directory: Path
    environment: dict[str, str]
    network: Network | None = None
    command_prefix: Sequence[str] = ()
    hosts: list[Host] = field(default_factory=list)
    machines: list[Machine] = field(default_factory=list)
    has_computing_hosts: bool = True
    has_disk_stalls: bool = False
    has_worker_hostnames: bool = False
    worker_processes: list[psutil.Process] = field(default_factory=list)

    @property
    def settings(self) -> ClientSettings:
        """The administrator's settings, with every host."""
        settings = read_client_file(self.machines[0].directory / "client.toml")
        return replace(settings, endpoints=tuple(host.endpoint for host in self.hosts))

    def grow(self, host_count: int) -> None:
        """Add hosts until there are `host_count`, and return once they are ready."""
        if self.network:
            self._create_members(self.network, host_count)
            return
        machine = self.machines[0] if self.machines else self._add_machine("--qpu-nodes", "6")
        machine.run_command("up", "--hosts", host_count, *machine.options)
        endpoints = read_client_file(machine.directory / "client.toml").endpoints
        for index in range(len(self.hosts), host_count):
            self.hosts.append(Host(f"host-{index}", machine, endpoints[index]))

    def replace_member(self, former: Host) -> None:
        """Remove `former`, and let a new machine join under its name. Its own stays as it is."""
        assert self.network
        first_machine, keys_directory = self.machines[0], self.directory / "keys"
        first_machine.run_command("leave", "--host", former.name)
        host = replace(self._add_member(self.network), name=former.name)
        join_file = keys_directory / f"join-{host.machine.directory.name}.json"
        command = [sys.executable, "-m", "qpunet", "cluster", "join-file", f"--name={host.name}"]
        command += [f"--authority={keys_directory / 'authority.json'}", f"--output={join_file}"]
        environment = os.environ | {"QPUNET_CONFIG": str(first_machine.directory / "client.toml")}
        subprocess.run([*command, f"--address={host.machine.address}"], env=environment, check=True)
        host.machine.run_command("join", join_file, *host.machine.options)
        self.hosts[self.hosts.index(former)] = host

    def restore_backup(self, backup_directory: Path) -> None:
        """Start a cluster of one host from a backup."""
        self._add_machine().run_command("restore", backup_directory)
        self.grow(1)

    def start_machines(self, may_fail: bool = False) -> None:
        """Run `cluster up` on every machine at once, because each waits for the others."""
        with ThreadPoolExecutor(len(self.machines)) as executor:
            starts = [
                executor.submit(machine.run_command, "up", *machine.options, may_fail=may_fail)
                for machine in self.machines
            ]
        for start in starts:
            start.result()

    def kill_machines(self) -> None:
        kill_processes([p for machine in self.machines for p in machine.list_processes()])

    def kill_workers(self) -> None:
        kill_processes([p for worker in self.worker_processes for p in list_process_tree(worker)])

    def has_runnable_subprocess(self) -> bool:
        """Return whether a compilation or an estimate of this cluster runs or waits for a core."""
        for process in psutil.process_iter():
            with contextlib.suppress(psutil.Error):
                if (
                    process.status() == psutil.STATUS_RUNNING
                    and "subprocess_main" in (command := " ".join(process.cmdline()))
                    and f"{self.directory.resolve()}/" in command
                ):
                    return True
        return False

    def get_document(self, host: Host, path: str) -> dict[str, Any]:
        """Return a host's reply to `GET path`, whatever its status, or {} if there is none."""
        settings = self.settings
        if path == "/v1/cluster":  # Earlier releases have no status token.
            token = DataDirectory(host.machine.directory).read_status_token()
            settings = replace(settings, token=token or settings.token)
        with open_http_client(settings, 3) as http, contextlib.suppress(httpx.TransportError):
            return dict(http.get(host.endpoint + path).json())
        return {}

    def wait_for_clock(self, host: Host, offset_s: float) -> None:
        """Return once the `Date` of the host's replies is `offset_s` from the true time."""

        def is_shifted() -> bool:
            with (
                open_http_client(self.settings, 3) as http,
                contextlib.suppress(httpx.TransportError),
            ):
                date = parsedate_to_datetime(http.get(f"{host.endpoint}/health").headers["Date"])
                return abs(date.timestamp() - time.time() - offset_s) < _CLOCK_TOLERANCE_S
            return False

        wait_until(is_shifted, f"the clock of {host.name} does not jump")

    def get_status(self) -> dict[str, Any]:
        """Return the status from a host that is ready."""
        statuses: list[dict[str, Any]] = []

        def poll_status() -> object:
            statuses.append(self.get_document(random.choice(self.hosts), "/v1/cluster"))
            return statuses[-1].get("is_ready")

        wait_until(poll_status, "no host is ready")
        return statuses[-1]

    def find_leader(self) -> Host:
        names = [row["host"] for row in self.get_status()["hosts"] if row["is_leader"]]
        return next((host for host in self.hosts if host.name in names), self.hosts[0])

    def list_etcd_hosts(self) -> list[Host]:
        names = {row["host"] for row in self.get_status()["processes"] if row["role"] == "etcd"}
        return [host for host in self.hosts if host.name in names]

    def wait_for_etcd_members(self) -> None:
        """Return once etcd runs on as many hosts as it should, in a cluster of 3, 5 or more."""
        count = min(len(self.hosts), _MAX_ETCD_MEMBER_COUNT)
        wait_until(lambda: len(self.list_etcd_hosts()) >= count, f"etcd has under {count} members")

    def wait_for_etcd_voters(self) -> None:
        """Return once etcd itself says that every host runs a voting member."""
        wait_until(
            lambda: all(host.count_etcd_voters() == len(self.hosts) for host in self.hosts),
            "not every host runs a voting etcd member",
        )

    def list_role_processes(self, role: str, hosts: Sequence[Host]) -> list[psutil.Process]:
        """Return the processes of `hosts` that the status lists with `role`."""
        names = {host.name for host in hosts}
        rows = [row for row in self.get_status()["processes"] if row["role"] == role]
        pids = [row["pid"] for row in rows if row["host"] in names and row["pid"]]
        watchdogs = {watchdog for host in hosts for watchdog in host.machine.list_watchdogs()}
        processes = []
        for pid in pids:
            with contextlib.suppress(psutil.NoSuchProcess):
                if watchdogs.intersection((process := psutil.Process(pid)).parents()):
                    processes.append(process)
        return processes

    def list_subprocesses(self, host: Host) -> list[psutil.Process]:
        """Return the processes of `host` that the status omits: fork servers and compilers."""
        pids = {row["pid"] for row in self.get_status()["processes"]}
        return [process for process in host.list_processes() if process.pid not in pids]

    def wait_until_ready(self, allowed_causes: Container[ReadinessCause] = ()) -> None:
        """Return once every host is ready, or is unready for one of `allowed_causes`."""
        health: dict[str, Any] = {}

        def poll_health() -> bool:
            health.update((host.name, self.get_document(host, "/health")) for host in self.hosts)
            return all(
                x.get("is_ready") or x.get("cause") in allowed_causes for x in health.values()
            )

        try:
            wait_until(poll_health, "not every host is ready")
        except LivenessError as error:
            raise LivenessError(f"{error}: {health}") from None

    def wait_until_caught_up(self) -> None:
        """Return once no host counts as failed, although some may not run batches yet."""
        self.wait_until_ready([ReadinessCause.LOADING_KERNELS])

    def _add_machine(self, *options: str) -> Machine:
        directory = self.directory / f"machine-{len(self.machines)}"
        options = ("--cores", "1", *options) if self.has_computing_hosts else ("--cores", "0")
        machine = Machine(directory, options, {**self.environment})
        machine.command_prefix = self.command_prefix
        if self.has_disk_stalls:
            machine.environment["FAULTS_DISK_STALL_FILE"] = str(directory.with_suffix(".stall"))
        self.machines.append(machine)
        return machine

    def _add_member(self, network: Network) -> Host:
        """With 2 QPU nodes a machine and one QPU a node, every gang spans machines."""
        machine = self._add_machine("--qpu-nodes", "2", "--qpus-per-node", "1")
        machine.address = network.add_machine()
        machine.command_prefix = [
            *network.get_command_prefix(machine.address),
            *self.command_prefix,
        ]
        machine.enable_clock_jumps()
        return Host(f"host-{len(self.machines) - 1}", machine, f"https://{machine.address}:{_PORT}")

    def _create_members(self, network: Network, host_count: int) -> None:
        """Start a new cluster with one machine for each host."""
        assert not self.hosts, "a cluster with a network does not grow"
        first, *peers = hosts = [self._add_member(network) for _ in range(host_count)]
        keys_directory = self.directory / "keys"
        options = [f"--peer={peer.name}={peer.machine.address}" for peer in peers]
        options += [f"--keys-dir={keys_directory}" if peers else "--single-host"]
        options += ["--address", first.machine.address, "--name", first.name]
        first.machine.run_command("init", *options, *first.machine.options)
        for peer in peers:
            join_file = keys_directory / f"join-{peer.name}.json"
            peer.machine.run_command("join", join_file, *peer.machine.options)
        self.hosts += hosts
        self.wait_until_ready()
