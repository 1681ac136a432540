"""The limits of `ulimit`, and how an agent divides its open files."""

import math
import resource

from qpunet.support.errors import QpunetError

CLIENT_FILE_FRACTION = 1 / 4
HANDSHAKE_FILE_FRACTION = 1 / 8
"""The parts of the file limit for HTTP connections, and for unverified connections of hosts."""

WORKER_FILE_FRACTION = 1 / 4
"""The part for the connections of workers, which have two each."""

_BASE_FILE_COUNT = 96
"""An agent's files apart from its sockets to nodes, hosts and clients."""

_LIMIT_OPTIONS = (
    (resource.RLIMIT_AS, "-v", "KiB of address space"),
    (resource.RLIMIT_DATA, "-d", "KiB of data"),
    (resource.RLIMIT_FSIZE, "-f", "KiB in a file"),
)


def get_limit(kind: int) -> float:
    """Return the soft limit `kind`, one of `resource.RLIMIT_*`. No limit is infinity."""
    limit, _ = resource.getrlimit(kind)
    return math.inf if limit == resource.RLIM_INFINITY else limit


def require_file_limit(node_count: int, host_count: int) -> None:
    """Raise unless an agent can connect to the machine's nodes and hosts, and also to clients."""
    own_fraction = 1 - CLIENT_FILE_FRACTION - HANDSHAKE_FILE_FRACTION
    required = math.ceil((_BASE_FILE_COUNT + node_count + 2 * host_count) / own_fraction)
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit < required:
        raise QpunetError(
            f"the limit on open files (`ulimit -Hn`) is {hard_limit}, but a cluster of "
            f"{node_count} nodes needs {required}; raise it, or lower --cores and --qpu-nodes"
        )


def append_limits(cause: str) -> str:
    """Return the `cause` of a process's failure with the size limits that are set, if any."""
    limits = [
        f"{limit / 1024:,.0f} {unit} (`ulimit {option}`)"
        for kind, option, unit in _LIMIT_OPTIONS
        if (limit := get_limit(kind)) < math.inf
    ]
    return f"{cause}; each process is limited to {' and '.join(limits)}" if limits else cause
