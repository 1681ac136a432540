"""Socket addresses and options that nodes and agents share."""

import os
import resource
import secrets
import socket
import ssl
from pathlib import Path

from qpunet.compute.nodes.messages import TlsFiles
from qpunet.support.paths import create_directory

_SOCKET_SUFFIX = ".sock"
_DEAD_PEER_TIMEOUT_S = 30


class SocketDirectory:
    """The directory in which every node of one machine listens. Only its owner can enter it."""

    def __init__(self, path: str) -> None:
        create_directory(Path(path), 0o700)
        self._descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        os.chmod(self._descriptor, 0o700)

    @property
    def is_deleted(self) -> bool:
        return not os.stat(self._descriptor).st_nlink

    def get_path(self, name: str) -> str:
        """Return a path for `name` that fits the 108 bytes of a Unix socket address."""
        return f"/proc/self/fd/{self._descriptor}/{name}"

    def get_machine_id(self) -> str:
        """Return an ID that is equal for exactly the processes that share this directory."""
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_text()[:8]
        status = os.stat(self._descriptor)
        return f"{boot_id}-{socket.gethostname()}-{status.st_dev:x}-{status.st_ino:x}"

    def get_modification_time(self) -> float:
        return os.stat(self._descriptor).st_mtime

    def list_sockets(self) -> set[str]:
        return {name for name in os.listdir(self.get_path("")) if name.endswith(_SOCKET_SUFFIX)}

    def create_listener(self) -> tuple[socket.socket, str]:
        """Listen under a new name. A listed socket that refuses connections is therefore dead."""
        stem = secrets.token_hex(8)
        listener = socket.socket(socket.AF_UNIX)
        listener.bind(self.get_path(stem))
        listener.listen(socket.SOMAXCONN)
        os.rename(self.get_path(stem), self.get_path(stem + _SOCKET_SUFFIX))
        return listener, stem + _SOCKET_SUFFIX

    def remove_socket(self, name: str) -> None:
        Path(self.get_path(name)).unlink(missing_ok=True)

    def close(self) -> None:
        os.close(self._descriptor)


def create_tls_context(files: TlsFiles, *, is_server: bool) -> ssl.SSLContext:
    """Return a context that accepts exactly the peers with a certificate from the cluster's CA."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(files.ca)
    context.load_cert_chain(files.certificate, files.key)
    return context


def configure_tcp_socket(tcp_socket: socket.socket) -> None:
    """Send small frames at once, and fail when the peer's machine stops answering."""
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _DEAD_PEER_TIMEOUT_S)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * _DEAD_PEER_TIMEOUT_S)


def raise_descriptor_limit() -> None:
    """Raise the soft limit on open files, often 1,024, to the hard limit."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
