"""A private network with one namespace per machine, whose links can be cut.

The calling process must be root, in a network namespace of its own: see `ISOLATION_COMMAND`. Every
namespace ends with its last process, so nothing is left to clean up.
"""

import contextlib
import functools
import shutil
import subprocess
import threading
from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path

ISOLATION_COMMAND = ("unshare", "--net")
FAKETIME_LIBRARY = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
NETWORK_REQUIREMENTS = "root, iproute2, nftables and libfaketime"
_SUBNET = "192.0.2"
CLIENT_ADDRESS = f"{_SUBNET}.254"
_TABLE = (
    "flush ruleset; add table ip faults; "
    "add chain ip faults input { type filter hook input priority 0; }; "
)


@functools.cache
def is_network_available() -> bool:
    """Return whether this process may create namespaces, links, packet filters and clocks."""
    if not FAKETIME_LIBRARY or not all(map(shutil.which, ("unshare", "nsenter", "ip", "nft"))):
        return False
    script = f"ip link add name first type veth peer name second && nft '{_TABLE}'"
    command = [*ISOLATION_COMMAND, "sh", "-c", script]
    return subprocess.run(command, capture_output=True, check=False).returncode == 0


def _run_ip(prefix: Iterable[str], *commands: str) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Network:
    """A bridge in the caller's namespace. Clients run there, so they reach every machine."""

    def __init__(self) -> None:
        self._holders: dict[str, subprocess.Popen[bytes]] = {}
        """For each address, a process that keeps its namespace until its input closes."""
        self._rules: Counter[tuple[str, str]] = Counter()
        self._lock = threading.Lock()
        _run_ip(
            (),
            "link add name hub type bridge",
            f"address add {CLIENT_ADDRESS}/24 dev hub",
            "link set dev hub up",
            "link set dev lo up",
        )

    def add_machine(self) -> str:
        """Create a namespace, and return its address."""
        number = len(self._holders) + 1
        address = f"{_SUBNET}.{number}"
        command = [*ISOLATION_COMMAND, "sh", "-c", "echo; exec cat"]
        holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert holder.stdout and holder.stdout.readline()
        self._holders[address] = holder
        _run_ip(
            (),
            f"link add name port{number} type veth peer name eth0 netns {holder.pid}",
            f"link set dev port{number} master hub up",
        )
        prefix = self.get_command_prefix(address)
        _run_ip(
            prefix, f"address add {address}/24 dev eth0", "link set dev eth0 up", "link set lo up"
        )
        return address

    def get_command_prefix(self, address: str) -> list[str]:
        """Return the prefix that runs a command on the machine with `address`."""
        return ["nsenter", f"--net=/proc/{self._holders[address].pid}/ns/net"]

    @contextlib.contextmanager
    def drop_packets(
        self, links: Iterable[tuple[str, str]], percent: int, ports: Collection[int] = ()
    ) -> Iterator[None]:
        """Silently drop `percent` of the packets of each (source, destination), in a `with` block.

        With `ports`, only TCP packets to those ports. The blocks of several threads may overlap.
        """
        selector = f"tcp dport {{ {', '.join(map(str, ports))} }}" if ports else ""
        rules = [
            (destination, f"ip saddr {source} {selector} numgen random mod 100 <= {percent - 1}")
            for source, destination in links
        ]
        with self._lock:
            self._rules.update(rules)
            self._install_rules()
        try:
            yield
        finally:
            with self._lock:
                self._rules -= Counter(rules)
                self._install_rules()

    def _install_rules(self) -> None:
        scripts = dict.fromkeys(self._holders, _TABLE)
        for destination, rule in self._rules:
            scripts[destination] += f"add rule ip faults input {rule} drop; "
        for address, script in scripts.items():
            subprocess.run([*self.get_command_prefix(address), "nft", script], check=True)
