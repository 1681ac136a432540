"""What a worker and a host say to each other, apart from orders and reports.

A worker upgrades two HTTP connections of the host's client port to `MessageStream`s. On one it
sends `OpenSession`, gets a `SessionReply`, and then lists of reports and orders flow. The worker's
heartbeat is an empty list. The host's is a number: the seconds for which the worker may withhold
`Progress`, which also lengthen its timeouts. On the other it sends `AttachFiles` and then file
requests, which the host answers in order. A large file thus delays no order and no heartbeat.
"""

from importlib.metadata import version

import msgspec

from qpunet.spec.code_digest import WORKER_SOURCES, get_library_versions, hash_source_code
from qpunet.support.leases.reports import ExecutorInfo

UPGRADE_PROTOCOL = "qpunet-worker"
VERSIONS_HEADER = "qpunet-versions"
"""Holds `collect_versions` as JSON, so that every release can refuse another with the reason."""

SILENT_HOST_HEADER = "qpunet-silent-host"
"""Names the worker's current host. Another host upgrades only if that one does not answer it."""

HEARTBEAT_INTERVAL_S = 0.5
"""Of a host's messages to a worker."""

ALTERNATIVES_HEADER = "qpunet-has-alternatives"
"""Marks the request for a session's first stream, if the worker may still get another host."""

MAX_MESSAGE_BYTES = 64 << 20


def collect_versions() -> dict[str, str]:
    """Return the versions that must be equal on a worker and its host, where both have them."""
    own = {"qpunet": version("qpunet"), "qpunet source": hash_source_code(WORKER_SOURCES)[:16]}
    return own | get_library_versions()


class OpenSession(msgspec.Struct, frozen=True, tag=True):
    """`known_batch_digest` is the worker's result of `run_known_batch`."""

    info: ExecutorInfo
    known_batch_digest: str


class SessionReply(msgspec.Struct, frozen=True):
    """Has either the secret for `AttachFiles`, or the reason why the worker may not compute."""

    session_secret: str = ""
    refusal: str | None = None
    host_name: str = ""


class AttachFiles(msgspec.Struct, frozen=True, tag=True):
    """Makes a connection carry the files of a session."""

    session_secret: str


class FetchFile(msgspec.Struct, frozen=True, tag=True):
    """The reply is None followed by the file's chunks, or an error message."""

    digest: str


class StoreFile(msgspec.Struct, frozen=True, tag=True):
    """The file's chunks follow. The reply is as for `FetchFile`, with an empty file."""

    lease_id: int
    digest: str
