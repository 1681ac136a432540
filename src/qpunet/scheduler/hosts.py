"""What the leader knows about each host and machine: capacity, leases and prepared programs."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from qpunet.ledger.model import ConfigurationKey
from qpunet.scheduler.leases import HostReport, Lease
from qpunet.scheduler.work import Work


@dataclass(eq=False)
class Host:
    """A host's last report, with the leases that were granted since.

    Attributes:
        leases: each lease's work, and the estimate of its unreported CPU time, which is charged.
    """

    report: HostReport
    reported_at: float = 0.0
    leases: dict[Lease, tuple[Work, float]] = field(default_factory=dict)
    prepared: dict[ConfigurationKey, Work] = field(default_factory=dict)
    batch_load: float = 0.0
    free_compile_slots: int | None = None
    next_priority_time: float = -math.inf

    @property
    def machine(self) -> str:
        return self.report.machine

    @property
    def has_free_compile_slot(self) -> bool:
        return (self.free_compile_slots or 0) > 0

    def update_prepared(self, works: dict[ConfigurationKey, Work]) -> None:
        """Make `prepared` equal to the part of `works` that the report lists."""
        prepared = {
            key: work
            for key in self.report.prepared
            if (work := works.get(key))
            and (work.kind == "estimate") == (key in self.report.prepared_estimates)
        }
        if prepared != self.prepared:
            for change, new, old in ((1, prepared, self.prepared), (-1, self.prepared, prepared)):
                for key, work in new.items():
                    if old.get(key) is not work:
                        work.update_machines(work.holders, self.machine, change)
            self.prepared = prepared


class HostTable:
    """The hosts that report, by name and by machine."""

    def __init__(self) -> None:
        self.by_name: dict[str, Host] = {}
        self.by_machine: dict[str, list[Host]] = {}
        self.core_count = 0

    def index_machines(self) -> None:
        """Rebuild `by_machine` and `core_count` from `by_name`."""
        self.by_machine = {}
        for host in self.by_name.values():
            self.by_machine.setdefault(host.machine, []).append(host)
        self.core_count = self.count_cores(self.by_machine)

    def count_cores(self, machines: Iterable[str]) -> int:
        """Return the number of cores of `machines`."""
        return sum(self.by_machine[machine][0].report.core_count for machine in machines)

    def list_runnable(self, machine: str) -> dict[Work, int]:
        """Map the machine's configurations with pending batches to their target batch counts."""
        return {
            work: host.report.prepared[key]
            for host in self.by_machine[machine]
            for key, work in host.prepared.items()
            if work.count_pending_batches()
        }
