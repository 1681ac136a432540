"""Storage limits of a host."""

from dataclasses import dataclass


@dataclass(frozen=True)
class StorageSettings:
    """How much space a host keeps free, and how long it keeps data for slower hosts.

    Attributes:
        min_free_bytes: with less free space on a majority of the hosts, sweeps are refused. The
            reserve lets the accepted ones continue.
        blob_retention_s: how long an unreferenced blob stays, for a pending entry or a slow host.
        log_retention_s: how long the log is kept for a host that makes no progress. After that the
            host needs a snapshot.
    """

    min_free_bytes: int = 256 << 20
    blob_retention_s: float = 30.0
    log_retention_s: float = 120.0
