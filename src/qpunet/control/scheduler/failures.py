"""Decides where a configuration runs after a failure, and when failures end it.

A host's verdict is final. A worker's only moves the work, to a host after a second one. If no host
can run the work, a failure that workers have reproduced is final.
"""

import math
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from qpunet.control.scheduler.machines import Machine
from qpunet.support.leases.reports import MemberFailed

WORKER_ATTEMPT_COUNT = 2
_UNDELAYED_ATTEMPT_COUNT = 8
"""After more machines have failed, each further worker's attempt waits for longer."""

_MIN_SHOWN_RETRY_COUNT = 2
_FIRST_DELAY_S, _MAX_DELAY_S = 0.5, 60.0
_LASTING_FAILURE_S = 15.0
"""Longer than a failover or a restart of nodes."""


def get_retry_delay(failure_count: int) -> float:
    """Return the delay in seconds after `failure_count` consecutive failures."""
    return min(_FIRST_DELAY_S * 2.0 ** min(failure_count - 1, 16), _MAX_DELAY_S)


class Verdict(NamedTuple):
    """How a configuration, or its estimate, ends."""

    state: Literal["refused", "failed"]
    reason: str


@dataclass(slots=True)
class Restriction:
    """What keeps one work off some machines, which are identified by name.

    Attributes:
        decoder, memory_bytes: what a worker needs. A host tries anyway, and explains what it lacks.
        decoder_version: that of the plan. No machine with another one gets the work.
        version_missing_since: since when the machines with `decoder` have only other versions.
        exclusions: until when each machine does not get the work.
        transient_spans: when each machine first and last failed transiently, since its last result.
        failures: the last one of each machine that is excluded for good.
        transient_counts: how often. Concurrent failures count once.
        provisional_names: the `failures` of workers whose plan no audit confirmed. They last until
            a host succeeds.
        worker_verdicts: the refusals and failures of workers, with their repetitions.
        repeated_indices: the first batch of each lease that was too slow; -1 for a compilation.
        retry_count: the transient failures since the last result. Concurrent ones count once.
        unchecked_count: the failures of workers since a host last succeeded.
        host_reason: that of the last failure of a host that was not transient.
        retry_time: no worker gets the work before it.
        needs_host: workers have failed, and a host is to check that.
        reason: that of the last failure.
        verdict: a host's. No machine gets the work after it.
    """

    decoder: str | None = None
    decoder_version: str | None = None
    version_missing_since: float | None = None
    memory_bytes: int = 0
    exclusions: dict[str, float] = field(default_factory=dict)
    transient_spans: dict[str, tuple[float, float]] = field(default_factory=dict)
    failures: dict[str, MemberFailed] = field(default_factory=dict)
    transient_counts: dict[str, int] = field(default_factory=dict)
    worker_verdicts: list[Verdict] = field(default_factory=list)
    provisional_names: set[str] = field(default_factory=set)
    repeated_indices: set[int] = field(default_factory=set)
    retry_count: int = 0
    unchecked_count: int = 0
    host_reason: str | None = None
    retry_time: float = -math.inf
    needs_host: bool = False
    reason: str | None = None
    verdict: Verdict | None = None

    @property
    def is_retrying(self) -> bool:
        """Whether the transient failures are worth showing."""
        return self.retry_count >= _MIN_SHOWN_RETRY_COUNT

    def allows(self, machine: Machine, now: float) -> bool:
        """Return whether `machine` may get the work at the time `now`."""
        lacks_decoder = self.decoder is not None and self.decoder not in machine.decoders
        lacks_memory = machine.memory_bytes < self.memory_bytes
        is_withheld = self.needs_host or now < self.retry_time
        return (
            not (machine.is_worker and (is_withheld or lacks_decoder or lacks_memory))
            and not self.has_other_version(machine)
            and self.verdict is None
            and machine.name not in self.failures
            and now >= self.exclusions.get(machine.name, now)
        )

    def has_other_version(self, machine: Machine) -> bool:
        """Return whether `machine` has `decoder`, but not in `decoder_version`."""
        version = self.decoder_version and machine.decoder_versions.get(self.decoder or "")
        return version not in (None, self.decoder_version)

    def has_other_model(self) -> bool:
        """Return whether a machine has failed because it builds another decoder model."""
        return any(failure.has_other_model for failure in self.failures.values())

    def has_lasting_failures(self, machine: Machine, now: float) -> bool:
        """Return whether `machine` has had only transient failures for long, and one recently."""
        first_time, last_time = self.transient_spans.get(machine.name, (0, 0))
        return last_time - first_time >= _LASTING_FAILURE_S and now < last_time + _MAX_DELAY_S

    def record_failure(self, machine: Machine, failure: MemberFailed, now: float) -> None:
        """Exclude `machine`, for good unless `failure` is transient."""
        self.reason = failure.reason
        if failure.cause == "transient":
            first_time, _ = self.transient_spans.get(machine.name, (now, now))
            self.transient_spans[machine.name] = first_time, now
            is_new = now >= self.exclusions.get(machine.name, now)
            self.retry_count += is_new
            count = self.transient_counts.get(machine.name, 0) + is_new or 1
            self.transient_counts[machine.name] = count
            if not machine.is_worker:  # It waits for 1 s, and for up to 8 s in a long outage.
                count = min(count, 2 + min(self.retry_count // 8, 3))
            self.exclusions[machine.name] = now + get_retry_delay(count)
            return
        if (
            machine.is_worker
            and failure.cause != "unsupported"
            and machine.name not in self.failures
        ):
            self.worker_verdicts.append(Verdict(failure.cause, failure.reason))
        self.failures[machine.name] = failure
        if (excess_count := len(self.failures) - _UNDELAYED_ATTEMPT_COUNT) > 0:
            self.retry_time = now + get_retry_delay(excess_count)
        required_bytes = failure.required_memory_bytes
        if machine.is_worker:  # Its claim may exclude only machines that are no larger.
            required_bytes = min(required_bytes, machine.memory_bytes + 1)
        self.memory_bytes = max(self.memory_bytes, required_bytes)
        if machine.is_worker:
            self.unchecked_count += not failure.required_memory_bytes
            return
        self.host_reason = failure.reason
        if failure.cause != "unsupported":
            self.verdict = self.verdict or Verdict(failure.cause, failure.reason)

    def update_needs_host(self, machines: Collection[Machine], hosts: Collection[Machine]) -> None:
        """Decide whether one of `hosts` is to check the failures of workers among `machines`."""
        count = self.unchecked_count
        self.needs_host = False
        if count and self.has_machine(hosts):
            count += bool(self.repeated_indices)  # A worker that hangs reports no failure.
            available = (machine for machine in machines if machine.slot_count)
            self.needs_host = count >= WORKER_ATTEMPT_COUNT or not self.has_machine(available)

    def record_success(self, machine: Machine) -> None:
        """Forget the transient failures of `machine`, which has given a result."""
        self.retry_count = 0
        self.transient_spans.pop(machine.name, None)
        self.transient_counts.pop(machine.name, None)

    def review_worker_verdicts(self, workers: Collection[Machine]) -> None:
        """Decide on a work that no host can run, once enough of `workers` have failed alike.

        The only worker that can run it repeats its attempt instead.
        """
        verdicts = self.worker_verdicts
        if not verdicts or (len(verdicts) < _UNDELAYED_ATTEMPT_COUNT and self.has_machine(workers)):
            return
        self.reason = verdicts[-1].reason
        if sum(verdict.state == verdicts[-1].state for verdict in verdicts) > 1:
            self.verdict = verdicts[-1]
            return
        for worker in workers:
            if (failure := self.failures.get(worker.name)) and failure.cause != "unsupported":
                del self.failures[worker.name]

    def record_host_success(self) -> None:
        """Let workers run the work again, except those whose failures are not provisional."""
        while self.provisional_names:
            self.failures.pop(self.provisional_names.pop(), None)
        self.worker_verdicts.clear()
        self.unchecked_count = 0
        self.needs_host = False

    def has_machine(self, machines: Iterable[Machine]) -> bool:
        """Return whether any of `machines` may get the work, now or after a delay."""
        return any(self.allows(machine, math.inf) for machine in machines)

    def describe_wait(self, machines: Iterable[Machine]) -> str:
        """Return the reason to show while none of `machines` can run the work."""
        version = f" {self.decoder_version}" if self.decoder_version else ""
        reason = self.reason or f'decoder "{self.decoder}"{version} is not installed'
        infos = (executor.info for machine in machines for executor in machine.executors)
        if not self.memory_bytes and any(
            self.decoder in x.nondeterministic_decoders for x in infos
        ):
            reason = f'decoder "{self.decoder}" is nondeterministic, so a computing host needs it'
        return f"waiting for a machine that can run it: {reason}"
