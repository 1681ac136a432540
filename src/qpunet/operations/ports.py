"""Chooses HTTP ports, and keeps other clusters on this machine from choosing the same ones."""

import errno
import random
import socket

from qpunet.support.errors import InvalidInputError, QpunetError
from qpunet.support.network.listener import get_address_family

PORT_COUNT = 1 << 16
_DEFAULT_PORTS = range(10_100, 20_000)
"""Below the ephemeral range, so that no outgoing connection takes a stopped host's port, and above
10080, the highest port to which browsers refuse to connect."""


class PortReservations:
    """The ports that one launcher has chosen.

    An agent binds its port seconds after the choice, and releases it at every restart. A
    reservation covers those gaps. It is an abstract Unix socket named after the port, which is
    exclusive among all users and ends with the last process that has its descriptor.
    """

    def __init__(self) -> None:
        self._sockets: list[socket.socket] = []

    def list_descriptors(self) -> list[int]:
        """Return the inheritable descriptors that hold the reservations."""
        return [reservation.fileno() for reservation in self._sockets]

    def require_port(self, address: str, port: int) -> int:
        """Reserve and return `port`, or raise if this machine cannot listen on it."""
        if not 0 < port < PORT_COUNT:
            raise InvalidInputError(f"port is {port}, expected 1 to 65535")
        if error := self._reserve_port(address, port):
            error_type = InvalidInputError if error.errno == errno.EADDRNOTAVAIL else QpunetError
            raise error_type(f"cannot listen on {address} port {port}: {error.strerror}")
        return port

    def reserve_host_port(self, address: str, port: int) -> None:
        """Reserve the port on which a host answers other hosts, without listening on it.

        A copy of a data directory has the same ports and certificates. If the hosts of both ran,
        they would form one cluster, and one directory's ledger would replace the other's.
        """
        if self._reserve_port(address, port, is_tested=False):
            raise QpunetError(
                f"another data directory, probably a copy of this one, runs a host at {address} "
                f"port {port}; stop that one first"
            )

    def choose_port(self, address: str, preferred: int | None) -> int:
        """Reserve and return `preferred` if it is free, and otherwise a random port."""
        for port in [preferred, *random.SystemRandom().sample(_DEFAULT_PORTS, 100)]:
            if port and not self._reserve_port(address, port):
                return port
        raise QpunetError(f"found no free port on {address}")

    def close(self) -> None:
        """Close this process's descriptors."""
        while self._sockets:
            self._sockets.pop().close()

    def _reserve_port(self, address: str, port: int, is_tested: bool = True) -> OSError | None:
        reservation = socket.socket(socket.AF_UNIX)
        try:
            reservation.bind(f"\0qpunet-port/{port}/{address[:80]}")
            if is_tested:
                socket.create_server((address, port), family=get_address_family(address)).close()
        except OSError as error:
            reservation.close()
            return error
        reservation.set_inheritable(True)
        self._sockets.append(reservation)
        return None
