"""What the audits of one sweep have in common."""

from __future__ import annotations

import math
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from qpunet.control.scheduler.protocol import Capability

if TYPE_CHECKING:
    from qpunet.control.scheduler.windows import Window


@dataclass(slots=True)
class SweepAudits:
    """The leader's memory of them.

    Attributes:
        is_resumed: the sweep had results before this leader saw it.
        has_release: this leader has released a window of its batches or runs.
        open_windows: the oldest first.
        closed_at: when one of them last closed.
        blocked_auditors: by `Executor.identity` and optional decoder, whose audit has timed out.
            Until the time given, no worker's own machine audits in its place.
        failure_spans: by the same key, when audits first and last failed transiently since a vote.
        host_capabilities: those of which a host has had an audit.
    """

    is_resumed: bool = False
    has_release: bool = False
    open_windows: dict[Window, None] = field(default_factory=dict)
    closed_at: float = -math.inf
    blocked_auditors: dict[tuple[str, str | None], float] = field(default_factory=dict)
    failure_spans: dict[tuple[str, str | None], tuple[float, float]] = field(default_factory=dict)
    host_capabilities: set[Capability] = field(default_factory=set)

    @property
    def has_result(self) -> bool:
        return self.is_resumed or self.has_release
