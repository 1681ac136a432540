"""Chooses the machines that repeat workers' results. See `qpunet.ledger.audits`."""

import math
from collections import OrderedDict
from collections.abc import Iterator, Mapping
from itertools import islice

from qpunet.ledger.model import Audit
from qpunet.scheduler.machines import ActiveLease, Machine, MachineTable, Task
from qpunet.scheduler.work import Work
from qpunet.spec.plans import ConfigurationKey

_MAX_WORK_COUNT = 16
"""Bounds the time of one round of offers."""

_SAMPLE_SIZE, _VERIFIED_SAMPLE_SIZE = 4, 16
_SLOTS_PER_AUDIT = 4
"""A full machine still takes one audit for this many compile slots, since results wait for it."""

_MAX_EXTRA_AUDIT_COUNT = 8
"""For users without a running audit on the machine, and for short audits beside long ones."""

_HOST_AUDIT_INTERVAL_S = 60.0
"""A host takes an audit this often even if workers could, since they may all have one fault."""

_MIN_BLOCKED_S, _BLOCKED_FACTOR = 120.0, 10
"""An audit is blocked after this time, and this multiple of its CPU time and the workers' time."""

_MIN_SPINNING_S, _SPINNING_FACTOR = 480.0, 100
"""So is one that decodes no shot for this time, and this multiple of the workers' time."""


def _get_hostname(worker_id: str | None) -> str | None:
    return worker_id and worker_id.partition(":")[0]


def _has_capacity(machine: Machine, work: Work) -> bool:
    leases = [x for x in machine.list_leases() if x.assignment.is_audit and x.running_count]
    slot_count = sum(executor.info.compile_slot_count for executor in machine.executors)
    max_count = slot_count / _SLOTS_PER_AUDIT if machine.is_full else slot_count
    own_leases = (lease for lease in leases if lease.sweep.user is work.sweep.user)
    if all(lease.is_long and not work.is_long for lease in own_leases):
        max_count += _MAX_EXTRA_AUDIT_COUNT
    return machine.accepts_leases(work.sweep.user) and len(leases) < max_count


def _is_lease_blocked(lease: ActiveLease, now: float) -> bool:
    """A decoder may compute in another program, which shows only in the workers' elapsed time."""
    seconds = lease.cpu_seconds + lease.works[0].max_worker_seconds
    timeout_s = max(_MIN_BLOCKED_S, _BLOCKED_FACTOR * seconds)
    is_running_audit = lease.assignment.is_audit and lease.running_count > 0
    return is_running_audit and (now > lease.started_at + timeout_s or _is_spinning(lease, now))


def _is_spinning(lease: ActiveLease, now: float) -> bool:
    """An audit may begin with a search. An estimate's run reports no decoded shots."""
    work = lease.works[0]
    timeout_s = _SPINNING_FACTOR * work.max_worker_seconds
    timeout_s += _BLOCKED_FACTOR * work.sweep.estimate_compile_seconds(has_search=True)
    return now > max(lease.started_at, lease.decoded_at) + max(_MIN_SPINNING_S, timeout_s)


def _detect_blocked_decoder(machine: Machine, work: Work, now: float) -> bool:
    """Return whether the optional decoder of `work` has blocked on a host during its sweep."""
    if machine.is_worker or (decoder := work.traits.decoder) is None:
        return False
    leases = (x for x in machine.list_leases() if x.works[0].traits.decoder == decoder)
    if any(_is_lease_blocked(lease, now) for lease in leases):
        work.sweep.blocked_decoders.add((machine.name, decoder))
    return (machine.name, decoder) in work.sweep.blocked_decoders


class AuditQueue:
    """The audits that are due, which are those of works that have all of their results."""

    def __init__(self, machines: MachineTable) -> None:
        self._machines = machines
        self._audits: OrderedDict[Work, list[Audit]] = OrderedDict()
        self._blocked_works: set[Work] = set()
        self._verified_workers: Mapping[str, dict[str, None]] = {}

    def set_verified_workers(self, verified_workers: Mapping[str, dict[str, None]]) -> None:
        """Use `LedgerState.verified_workers`, which the ledger keeps current."""
        self._verified_workers = verified_workers

    def set_audits(self, work: Work, audits: list[Audit]) -> None:
        """Replace the audits of `work`."""
        if audits:
            self._audits[work] = audits
        elif self._audits.pop(work, None):
            self._blocked_works.discard(work)

    def describe_waits(self) -> dict[ConfigurationKey, str]:
        """Return the reason of each work with an audit that no connected machine can run."""
        reason = "waiting for a machine that can repeat a worker's result"
        remedy = ": its decoder blocks on a host, so start a worker with another hostname"
        return {
            work.key: reason + remedy * bool(work.traits.decoder and work.sweep.blocked_decoders)
            for work in self._blocked_works
        }

    def iterate_tasks(self, now: float) -> Iterator[tuple[Machine, Task]]:
        """Yield the next audits with their machines. The caller leases each before the next."""
        for work in list(islice(self._audits, _MAX_WORK_COUNT)):
            self._audits.move_to_end(work)
            self._blocked_works.discard(work)
            for audit in self._audits[work]:
                blocked_hosts = self._list_blocked_holders(work, audit, now)
                if work.group.lease_counts.get(audit.index, 0) > len(blocked_hosts):
                    continue
                if not (machines := self._list_auditors(work, audit, now)):
                    self._blocked_works.add(work)
                machines = [x for x in machines if x not in blocked_hosts]
                usable = (x for x in machines if x.can_run(work, now) and _has_capacity(x, work))
                if (machine := next(usable, None)) is None:
                    break
                machine.next_audit_time = now + _HOST_AUDIT_INTERVAL_S
                yield machine, Task("run", (work,), (audit.index,), is_audit=True)

    def _list_blocked_holders(self, work: Work, audit: Audit, now: float) -> list[Machine]:
        """Return the hosts that hold `audit` but block. A decoder that polls never stalls."""
        return [
            host
            for host in (*self._machines.hosts, *self._machines.standby_hosts)
            if _detect_blocked_decoder(host, work, now)
            for lease in host.list_leases()
            if lease.is_claiming and work in lease.works and audit.index in lease.assignment.indices
        ]

    def _list_auditors(self, work: Work, audit: Audit, now: float) -> list[Machine]:
        """Return the most independent kind of machine that can run `work`.

        Those are computing hosts and verified workers of another hostname, then hosts that do not
        compute, then unverified workers of another hostname, then those of the same one, and last
        the audited worker itself. A host goes first if workers differ, or if its `next_audit_time`
        has come. Machines that keep failing go last. A host on which the decoder blocks may only be
        slow, so only a worker of another hostname replaces it.
        """
        table = self._machines
        party_ids = {x.worker_id for x in (audit.recorded, *audit.challenges)}
        first_id = (work.first_audit or self._audits[work][0]).recorded.worker_id
        if work.planner_id and audit.recorded.worker_id == first_id and not audit.challenges:
            party_ids.add(work.planner_id)  # The oldest audit also verifies the plan.
        hostnames = set(map(_get_hostname, party_ids))
        machines = [*islice(work.machines, _SAMPLE_SIZE), *table.sample_machines(_SAMPLE_SIZE)]
        verified_ids = self._verified_workers.get(work.key.sweep_id, {})
        latest_ids = islice(reversed(verified_ids), _VERIFIED_SAMPLE_SIZE)
        machines += filter(None, map(table.by_worker_id.get, latest_ids))
        machines = [x for x in (*machines, *table.hosts) if x.runner_count]
        machines = [x for x in machines if x.can_run(work, math.inf)]
        separate = [x for x in machines if _get_hostname(x.worker_id) not in hostnames]
        independent = [x for x in separate if not x.is_worker or x.worker_id in verified_ids]
        hosts = [x for x in table.list_inactive_hosts() if x.can_run(work, math.inf)]
        all_hosts = [x for x in (*independent, *hosts) if not x.is_worker]
        due_hosts = [x for x in all_hosts if audit.challenges or now >= x.next_audit_time]
        if independent and work.restriction is None:  # Otherwise one may keep failing.
            return due_hosts + independent
        preferred, restriction = due_hosts + independent + hosts, work.restriction
        failing = [x for x in preferred if restriction and restriction.has_lasting_failures(x)]
        blocked = [x for x in preferred if _detect_blocked_decoder(x, work, now)]
        if blocked:
            preferred = [x for x in preferred if x not in blocked and x not in failing]
            others = preferred or [x for x in separate if x not in blocked and x not in failing]
            if not others:
                self._blocked_works.add(work)
            return others or failing + blocked
        if failing != preferred or not (table.hosts or table.standby_hosts):
            return sorted(preferred, key=failing.__contains__)
        machines = [x for x in machines if x not in failing]
        others = [x for x in separate if x not in failing]
        others = others or [x for x in machines if x.worker_id not in party_ids]
        return (others or ([] if audit.challenges else machines)) + failing
