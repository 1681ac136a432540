"""The leader's changes to the cluster's membership, one host at a time."""

from collections import deque
from collections.abc import Awaitable, Callable
from functools import partial

import msgspec
from msgspec.structs import replace

from qpunet.control.ledger.entries import Outcome, SetMembers
from qpunet.control.replication.protocol.leader import Leader
from qpunet.control.replication.protocol.messages import (
    MIN_VOTER_COUNT,
    RETRY_DELAY_S,
    MemberChange,
    list_voters,
)
from qpunet.control.replication.protocol.procedures import Signal
from qpunet.support.errors import UnavailableError
from qpunet.support.network.members import Member

REMOVED = "the host of this join file was removed, so `qpunet cluster join-file` must write another"
SINGLE_HOST = "a cluster of one host grows only by `qpunet cluster backup` and `restore`"
UNDECLARED_SOLE_VOTER = (
    "the ledger has one voter, and may predate other hosts; start those or, if this cluster has "
    "no other host, run `qpunet cluster up --single-host` once"
)


class Membership:
    """A host joins without a vote, and gets one once it holds every record and blob.

    A change takes effect when it is synced and is durable on a majority of the new membership.
    The next one waits for that, so any two majorities in use share a host.
    """

    def __init__(self, leader: Leader) -> None:
        self._leader = leader
        self._term = leader.term
        self._host = leader.term.host
        self._replica = self._host.replica
        self._waiting_changes = deque[Signal]()

    async def _run_exclusively(self, make_change: Callable[[], Awaitable[Outcome]]) -> Outcome:
        """Call `make_change` after all earlier changes, and a confirmation of the leadership."""
        waiting, signal = self._waiting_changes, Signal()
        waiting.append(signal)
        try:
            await self._host.runner.wait_until(signal, lambda: waiting[0] is signal)
            await self._leader.confirm_position()
            return await make_change()
        finally:
            waiting.remove(signal)
            if waiting:
                waiting[0].notify()

    async def _set_member(
        self, name: str, member: Member | None, request_id: str | None = None
    ) -> Outcome:
        members = dict(self._replica.members)
        if members.get(name) == member:
            return Outcome("duplicate")
        if member:
            members[name] = member
        else:
            if members.pop(name).is_voter and len(list_voters(members)) < MIN_VOTER_COUNT:
                reason = (
                    f"fewer than {MIN_VOTER_COUNT} voting hosts would remain; add another host "
                    "first, or restore a backup as a cluster of one host"
                )
                return Outcome("rejected", reason)
        if not await self._leader.has_running_majority(members):
            reason = f"after this change to host {name}, no majority of the hosts would be running"
            return Outcome("rejected", reason)
        entry = SetMembers(members, request_id=request_id)
        return (await self._leader.propose_entry(entry, msgspec.json.encode(entry))).outcome

    async def _apply_change(self, change: MemberChange) -> Outcome:
        name, request_id = change.member.name, change.request_id
        if request_id and self._replica.state.has_request(request_id):
            return Outcome("duplicate")
        existing = self._replica.members.get(name)
        if change.action == "join":
            if existing is None:
                if change.requires_declaration:
                    return Outcome("rejected", REMOVED)
                if len(list_voters(self._replica.members)) < MIN_VOTER_COUNT:
                    return Outcome("rejected", SINGLE_HOST)
                member = replace(change.member, is_voter=False)
                outcome = await self._set_member(name, member, request_id)
                if outcome.status == "rejected":  # A refused host stops, but a majority may return.
                    raise UnavailableError(outcome.reason)
                return outcome
            if (existing.address, existing.port) == (change.member.address, change.member.port):
                return Outcome("duplicate")
            reason = (
                f"host {name} is already a member, at {existing.address} port {existing.port}; "
                f"if that one is lost, run `qpunet cluster leave --host {name}` on a member"
            )
            return Outcome("rejected", reason)
        if change.action == "remove":
            return await self._set_member(name, None, request_id)
        if existing is None:
            return Outcome("rejected", f"host {name} is not a member")
        member = replace(existing, is_draining=change.action == "drain")
        return await self._set_member(name, member, request_id)

    async def change_member(self, change: MemberChange) -> Outcome:
        """Make `change` durable."""
        # A retry shares the procedure: the retries of many joining hosts would outgrow the queue.
        procedure = self._host.procedures.start_once(
            repr(change), lambda: self._run_exclusively(partial(self._apply_change, change))
        )
        return await self._host.runner.wait_for_result(procedure)

    async def _promote_host(self, name: str) -> Outcome:
        member = self._replica.members.get(name)
        return await self._set_member(name, member and replace(member, is_voter=True))

    async def promote_hosts(self) -> None:
        """Give a vote to each host that has caught up, until this host cannot remain the leader."""
        own_name = self._host.member.name
        while own_name in self._replica.members or own_name in self._replica.state.members:
            await self._host.runner.sleep(2 * RETRY_DELAY_S)
            for name, link in list(self._leader.replicator.links.items()):
                if not link.member.is_voter and link.acknowledged_index:
                    await self._run_exclusively(partial(self._promote_host, name))
