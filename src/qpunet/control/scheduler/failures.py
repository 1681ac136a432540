"""Decides where a configuration runs after a failure, and when failures end it.

A transient failure only delays its executor. Any other failure ends the work once it is repeated:
on two machines and by most hosts that can run it, or else by every executor that can. An executor
is identified by its session, so a restart ends every restriction on it.
"""

import math
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from qpunet.control.scheduler.machines import Executor, Machine
from qpunet.support.leases.reports import MemberFailed

WORKER_ATTEMPT_COUNT = 2
_UNDELAYED_ATTEMPT_COUNT = 8
"""After more machines have failed, each further worker's attempt waits for longer."""

_MIN_SHOWN_RETRY_COUNT = 2
_FIRST_DELAY_S, _MAX_DELAY_S = 0.5, 60.0
_LASTING_FAILURE_S = 15.0
"""Longer than a failover or a restart of nodes."""

_FIRST_EXPIRY_S = 60.0
"""Of a work's `failures`, after the last one. It doubles with each expiry."""


def get_retry_delay(failure_count: int) -> float:
    """Return the delay in seconds after `failure_count` consecutive failures."""
    return min(_FIRST_DELAY_S * 2.0 ** min(failure_count - 1, 16), _MAX_DELAY_S)


def is_lasting_span(span: tuple[float, float], now: float) -> bool:
    """Return whether the times of a first and a last failure are far apart, and the last recent."""
    first_time, last_time = span
    return last_time - first_time >= _LASTING_FAILURE_S and now < last_time + _MAX_DELAY_S


class Verdict(NamedTuple):
    """How a configuration, or its estimate, ends."""

    state: Literal["refused", "failed"]
    reason: str


@dataclass(slots=True)
class Restriction:
    """What keeps one work off some executors.

    Attributes:
        decoder, memory_bytes: what a worker needs. A host tries anyway, and explains what it lacks.
        decoder_version: that of the plan. No executor with another one gets the work.
        version_missing_since: since when the machines with `decoder` have only other versions.
        exclusions: until when each executor does not get the work.
        transient_spans: when each one first and last failed transiently, since its last result.
        transient_counts: how often. Concurrent failures count once.
        failures: the last other failure of each executor. It gets no work before `expiry_time`.
        provisional_executors: the workers whose plan no audit confirmed. Their `failures` also end
            when a host succeeds.
        claims: the refusals and failures that no success has refuted, with their repetitions.
        repeated_indices: the first batch of each lease that was too slow; -1 for a compilation.
        retry_count: the transient failures since the last result. Concurrent ones count once.
        unchecked_count: the failures of workers since a host last succeeded.
        host_reason: that of the last failure of a host that was not transient.
        retry_time: no worker gets the work before it.
        needs_host: executors have failed, and a host is to check that.
        reason: that of the last failure.
        verdict: the confirmed claim. No machine gets the work after it.
    """

    decoder: str | None = None
    decoder_version: str | None = None
    version_missing_since: float | None = None
    memory_bytes: int = 0
    exclusions: dict[Executor, float] = field(default_factory=dict)
    transient_spans: dict[Executor, tuple[float, float]] = field(default_factory=dict)
    transient_counts: dict[Executor, int] = field(default_factory=dict)
    failures: dict[Executor, MemberFailed] = field(default_factory=dict)
    expiry_time: float = math.inf
    expiry_count: int = 0
    provisional_executors: set[Executor] = field(default_factory=set)
    claims: list[tuple[Executor, Verdict]] = field(default_factory=list)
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

    def allows(self, executor: Executor, now: float) -> bool:
        """Return whether `executor` may get the work at the time `now`."""
        is_withheld = executor.machine.is_worker and (self.needs_host or now < self.retry_time)
        return (
            not is_withheld
            and self.verdict is None
            and executor not in self.failures
            and now >= self.exclusions.get(executor, now)
            and self._meets_requirements(executor)
        )

    def _meets_requirements(self, executor: Executor) -> bool:
        lacks_memory = executor.info.memory_bytes < self.memory_bytes
        if executor.machine.is_worker and (lacks_memory or self._lacks_decoder(executor)):
            return False
        return not self.has_other_version(executor)

    def _lacks_decoder(self, executor: Executor) -> bool:
        return self.decoder is not None and self.decoder not in executor.info.decoders

    def has_other_version(self, executor: Executor) -> bool:
        """Return whether `executor` has `decoder`, but not in `decoder_version`."""
        version = self.decoder_version and executor.info.decoder_versions.get(self.decoder or "")
        return version not in (None, self.decoder_version)

    def has_other_model(self) -> bool:
        """Return whether a machine has failed because it builds another decoder model."""
        return any(failure.has_other_model for failure in self.failures.values())

    def has_lasting_failures(self, executor: Executor, now: float) -> bool:
        """Return whether `executor` has had only transient failures for long, and one recently."""
        return is_lasting_span(self.transient_spans.get(executor, (0, 0)), now)

    def record_failure(self, executor: Executor, failure: MemberFailed, now: float) -> None:
        """Keep the work off `executor` for a time."""
        self.reason = failure.reason
        if failure.cause == "transient":
            self._record_transient_failure(executor, now)
            return
        if failure.cause != "unsupported" and executor not in self.failures:
            self.claims.append((executor, Verdict(failure.cause, failure.reason)))
        self.failures[executor] = failure
        self.expiry_time = now + _FIRST_EXPIRY_S * 2.0**self.expiry_count
        if (excess_count := len(self.failures) - _UNDELAYED_ATTEMPT_COUNT) > 0:
            self.retry_time = now + get_retry_delay(excess_count)
        required_bytes = failure.required_memory_bytes
        if executor.machine.is_worker:  # Its claim may exclude only machines that are no larger.
            required_bytes = min(required_bytes, executor.info.memory_bytes + 1)
            self.unchecked_count += not required_bytes
        else:
            self.host_reason = failure.reason
        self.memory_bytes = max(self.memory_bytes, required_bytes)

    def _record_transient_failure(self, executor: Executor, now: float) -> None:
        first_time, _ = self.transient_spans.get(executor, (now, now))
        self.transient_spans[executor] = first_time, now
        is_new = now >= self.exclusions.get(executor, now)
        self.retry_count += is_new
        count = self.transient_counts.get(executor, 0) + is_new or 1
        self.transient_counts[executor] = count
        if not executor.machine.is_worker:  # It waits for 1 s, and for up to 8 s in a long outage.
            count = min(count, 2 + min(self.retry_count // 8, 3))
        self.exclusions[executor] = now + get_retry_delay(count)

    def expire_failures(self, now: float) -> None:
        """At `expiry_time`, let executors try again, except where only a restart can help."""
        if now >= self.expiry_time:
            self.expiry_time, self.expiry_count = math.inf, self.expiry_count + 1
            self.failures = {
                executor: failure
                for executor, failure in self.failures.items()
                if failure.required_memory_bytes > executor.info.memory_bytes
                or failure.has_other_model
                or self._lacks_decoder(executor)
            }

    def update_needs_host(self, machines: Collection[Machine], hosts: Collection[Machine]) -> None:
        """Decide whether one of `hosts` is to check the failures among `machines`."""
        count = self.unchecked_count + sum(not x.machine.is_worker for x, _ in self.claims)
        self.needs_host = False
        if count and self.has_machine(hosts):
            count += bool(self.repeated_indices)  # A worker that hangs reports no failure.
            available = (machine for machine in machines if machine.slot_count)
            self.needs_host = count >= WORKER_ATTEMPT_COUNT or not self.has_machine(available)

    def record_success(self, executor: Executor) -> None:
        """Forget what a result of `executor` refutes. A worker's refutes no other worker."""
        self.retry_count = 0
        self.transient_spans.pop(executor, None)
        self.transient_counts.pop(executor, None)
        if executor.machine.is_worker:
            self.claims = [claim for claim in self.claims if claim[0].machine.is_worker]
            return
        for other in (executor, *self.provisional_executors):
            self.failures.pop(other, None)
        self.provisional_executors.clear()
        self.claims.clear()
        self.unchecked_count = 0
        self.needs_host = False

    def review_claims(self, workers: Iterable[Machine], hosts: Collection[Machine]) -> None:
        """Set `verdict` if the last claim is confirmed, or else let some executor repeat it."""
        if not self.claims or self.verdict:
            return
        verdict, claimants = self.claims[-1][1], {executor for executor, _ in self.claims}
        witnesses = [executor for executor, x in self.claims if x.state == verdict.state]
        host_executors = list(self._filter_capable(hosts))
        capable = [*host_executors, *self._filter_capable(x for x in workers if x.runner_count)]
        untried = [executor for executor in capable if executor not in claimants]
        if host_executors:
            has_quorum = 2 * sum(x in witnesses for x in host_executors) > len(host_executors)
        else:
            has_quorum = len(witnesses) >= _UNDELAYED_ATTEMPT_COUNT
        machine_ids = {executor.info.machine for executor in witnesses}
        is_independent = len(machine_ids) > 1 or all(x.info.machine in machine_ids for x in untried)
        if len(witnesses) > 1 and (not untried or (has_quorum and is_independent)):
            self.verdict, self.reason = verdict, verdict.reason
        elif all(executor in self.failures for executor in untried):
            for executor in untried or capable:
                self.failures.pop(executor, None)

    def _filter_capable(self, machines: Iterable[Machine]) -> Iterator[Executor]:
        for machine in machines:
            for executor in machine.list_active_executors():
                failure = self.failures.get(executor)
                is_unsupported = failure is not None and failure.cause == "unsupported"
                if self._meets_requirements(executor) and not is_unsupported:
                    yield executor

    def has_machine(self, machines: Iterable[Machine]) -> bool:
        """Return whether any of `machines` may get the work, now or after a transient failure."""
        executors = (x for machine in machines for x in machine.list_active_executors())
        return any(self.allows(executor, math.inf) for executor in executors)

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
