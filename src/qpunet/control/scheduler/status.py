"""What only the leader knows, for status pages, metrics and queue reasons."""

from typing import TYPE_CHECKING

import msgspec

from qpunet.control.scheduler.protocol import Empty
from qpunet.spec.plans import ConfigurationKey
from qpunet.support.network.methods import Method

if TYPE_CHECKING:
    _Key = ConfigurationKey
else:  # An equal plain tuple decodes faster, and the garbage collector does not track it.
    _Key = tuple[str, int]


class SchedulerStatus(msgspec.Struct, frozen=True):
    """The users' CPU time under this leader, and what is leased.

    Attributes:
        uncommitted_shots: decoded in running batches. They show a slow decoder's progress.
        queued_cpu_seconds: the estimated CPU time of all work that is not leased.
        wait_reasons: of the configurations that no machine can run, or that keep failing.
        common_wait_reason: that of all work, while no machine accepts any.
        waiting_sweep_ids: the started sweeps that wait for their users' other sweeps.
        held_shots: computed by workers, and uncommitted until an audit has confirmed them.
    """

    cpu_seconds: dict[str, float] = {}
    leased_batch_counts: dict[str, int] = {}
    compiling: frozenset[_Key] = frozenset()
    uncommitted_shots: dict[_Key, int] = {}
    recent_cpu_seconds: dict[str, float] = {}
    queued_cpu_seconds: float = 0.0
    wait_reasons: dict[ConfigurationKey, str] = {}
    common_wait_reason: str | None = None
    waiting_sweep_ids: frozenset[str] = frozenset()
    held_shots: dict[_Key, int] = {}

    def get_wait_reason(self, key: ConfigurationKey, is_queued: bool) -> str | None:
        """Return why `key` or its estimate makes no progress, if that is known."""
        if self.common_wait_reason:
            return self.common_wait_reason
        if key.sweep_id in self.waiting_sweep_ids and not is_queued:
            return self.wait_reasons.get(key, "waiting for other sweeps of the same user")
        return self.wait_reasons.get(key)


GET_SCHEDULER_STATUS = Method("get_scheduler_status", Empty, SchedulerStatus)
