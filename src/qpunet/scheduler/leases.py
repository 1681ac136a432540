"""The messages between a host's executor and the leader's scheduler."""

from typing import Literal

import msgspec

from qpunet.ledger.model import ConfigurationKey

REPORT_INTERVAL_S = 1.0
"""The longest time between two reports of a healthy host."""

HOST_TIMEOUT_S = 3.0
"""The time without a report after which the leader gives a host's leases to other hosts."""

SHOTS_PER_RUN = 32_768
"""An estimate's run is scheduled as a batch of this size, which has about its cost."""

LeaseKind = Literal["compile", "sample", "reuse", "estimate"]


class Lease(msgspec.Struct, frozen=True, array_like=True):
    """A task for one configuration.

    A lease only avoids duplicate work: the ledger drops a second commit of any result.

    Attributes:
        indices: the batches to sample or to reuse, or the runs of an estimate.
    """

    key: ConfigurationKey
    kind: LeaseKind = "compile"
    indices: tuple[int, ...] = ()


class Usage(msgspec.Struct, frozen=True, array_like=True):
    """CPU time that was not reported before: of batches, or of a part of a compilation.

    Attributes:
        shot_count: 0 for a compilation. A run of an estimate counts as `SHOTS_PER_RUN`.
        compile_seconds: the whole compilation's CPU time, in its last part.
    """

    key: ConfigurationKey
    user: str
    kind: LeaseKind
    cpu_seconds: float
    shot_count: int = 0
    compile_seconds: float = 0.0


class HostReport(msgspec.Struct, frozen=True):
    """A host's complete scheduling state, so that a new leader needs nothing from the last one.

    Attributes:
        machine: hosts with equal values share cores, nodes and compiled programs.
        core_count: of the whole machine.
        sent_at_ns: the host's monotonic clock, which orders its reports.
        batch_load: the running batches as a fraction of the host's capacity; inf accepts none.
        free_compile_slots: negative while priority compilations run; None accepts no compilation.
        leases: every lease that is running or waits for its commit.
        prepared: for each unfinished configuration whose programs the host has, the number of its
            batches, or of the runs of its estimate, that add up to a `batch_load` of 1.
        usage: since the last report that was answered.
        uncommitted_shots: decoded in running batches. They show a slow decoder's progress.
        prepared_estimates: the keys of `prepared` whose programs are those of an estimate.
    """

    host: str
    machine: str
    core_count: int
    sent_at_ns: int
    batch_load: float
    free_compile_slots: int | None
    leases: frozenset[Lease] = frozenset()
    prepared: dict[ConfigurationKey, int] = {}
    usage: tuple[Usage, ...] = ()
    uncommitted_shots: dict[ConfigurationKey, int] = {}
    prepared_estimates: frozenset[ConfigurationKey] = frozenset()


class SchedulerStatus(msgspec.Struct, frozen=True):
    """What only the leader knows, for status pages and queue reasons."""

    cpu_seconds: dict[str, float] = {}
    leased_batch_counts: dict[str, int] = {}
    compiling: frozenset[ConfigurationKey] = frozenset()
    uncommitted_shots: dict[ConfigurationKey, int] = {}
    recent_cpu_seconds: dict[str, float] = {}
