"""Keeps leases that never end from doing so silently, and from taking other users' machines."""

from qpunet.control.scheduler.machines import FULL_LOAD, ActiveLease
from qpunet.control.scheduler.stragglers import get_undecoded_s, has_stalled, is_spinning
from qpunet.spec.plans import ConfigurationKey


def _is_blocked(lease: ActiveLease, now: float) -> bool:
    """Only an optional decoder can wait for something else than its machine."""
    return bool(lease.works[0].traits.decoder) and has_stalled(lease, now)


def _list_peers(lease: ActiveLease) -> list[ActiveLease]:
    """Return the running batches and runs of its machine that have its user and decoder."""
    return [
        other
        for other in lease.executor.machine.list_leases()
        if other.running_count and not other.is_compilation
        if other.works[0].user_decoder == lease.works[0].user_decoder
    ]


def _change_member_load(lease: ActiveLease, change: float) -> None:
    """Move `change` from `lease.blocked_load` to `lease.member_load`."""
    machine = lease.executor.machine
    lease.member_load += change
    lease.blocked_load -= change
    machine.load = round(max(machine.load + change * lease.running_count, 0.0), 9)


class BlockedLeases:
    """A blocked lease uses no CPU time, so no share would ever displace it.

    Once all of a user's leases of one decoder are blocked on a machine, their load counts only for
    that user and decoder. They keep running, since the decoder may only be slow.
    """

    def __init__(self) -> None:
        self._reasons: dict[ActiveLease, str] = {}

    def review_compilation(self, lease: ActiveLease, now: float) -> None:
        """While a compilation waits, it keeps its slot but leaves the cores to open programs.

        A machine without any may be hung, so it must not count as idle.
        """
        is_yielding = lease.is_waiting(now) and lease.executor.machine.held
        _change_member_load(lease, -lease.member_load if is_yielding else lease.blocked_load)

    def review_lease(self, lease: ActiveLease, now: float) -> None:
        """Apply the latest usage of a lease of batches or runs."""
        is_blocked = bool(lease.running_count) and _is_blocked(lease, now)
        if is_blocked and lease.member_load:
            if all(_is_blocked(peer, now) for peer in _list_peers(lease)):
                _change_member_load(lease, -lease.member_load)
                self._update_machine(lease)
        elif not is_blocked:
            self.remove_lease(lease)
        if is_blocked or (lease.running_count and is_spinning(lease, now)):
            subject = "a run" if lease.assignment.phase == "estimate" else "a batch"
            self._reasons[lease] = (
                f"{subject} on {lease.executor.info.name} has decoded no shot for "
                f"{get_undecoded_s(lease, now):,.0f} s; its decoder may be blocked or too slow"
            )

    def remove_lease(self, lease: ActiveLease) -> None:
        """Record that `lease` has progressed or ended."""
        self._reasons.pop(lease, None)
        if lease.blocked_load:
            _change_member_load(lease, lease.blocked_load)
            self._update_machine(lease)

    def describe_waits(self) -> dict[ConfigurationKey, str]:
        """Return the reason of each work that waits for a blocked or spinning lease."""
        return {
            work.key: reason
            for lease, reason in self._reasons.items()
            for work in lease.works
            if lease.is_claiming or any(map(work.is_pending, lease.assignment.indices))
        }

    def _update_machine(self, lease: ActiveLease) -> None:
        machine, key = lease.executor.machine, lease.works[0].user_decoder
        if sum(x.blocked_load * x.running_count for x in _list_peers(lease)) <= FULL_LOAD:
            machine.blocked_decoders.discard(key)
            return
        machine.blocked_decoders.add(key)
        for work in [work for work in machine.held if work.user_decoder == key]:
            machine.forget_programs(work)
