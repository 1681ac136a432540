"""Checks P1, P2 and P4 against the disks and the clients' replies, not against hosts' reports."""

from collections.abc import Sequence

from faults.simulation.disk import Batch, State
from faults.simulation.machines import Machine
from faults.simulation.world import ViolationError
from qpunet.control.ledger.records import Record
from qpunet.control.replication.protocol.messages import AppendResponse
from qpunet.support.network.members import Member


class Checker:
    """Holds the one history that all hosts must share.

    Attributes:
        state: the latest that any host has applied, and so may have shown.
        needs_disk_check: set when a disk, an admission or `state` changes.
    """

    def __init__(self, machines: dict[str, Machine], first_record: Record, state: State) -> None:
        self.state = state
        self.needs_disk_check = False
        self._machines = machines
        self._records = {state.position.index: first_record}
        self._commit_members = state.members
        self._applied_batches: set[int] = set()
        self._failure: str | None = None
        self._has_unordered_histories = False
        self._recovered_index = 0

    def start_history(self, names: list[str], skips_no_epochs: bool) -> None:
        """Expect a forced recovery of the machines `names`, which continues their longest log.

        Args:
            skips_no_epochs: it recovers as version 0.5 did, so other logs may end later.
        """
        disk = max((self._machines[name].disk for name in names), key=lambda d: d.head_position)
        self._records = {record.position.index: record for record in disk.list_history()}
        self.state, self._applied_batches = disk.checkpoint, set()
        self._recovered_index = len(self._records)
        self._has_unordered_histories = skips_no_epochs

    def observe_apply(self, record: Record, state: State, members: dict[str, Member]) -> None:
        """Note that a host whose latest membership is `members` has applied `record`."""
        index = record.position.index
        expected, previous = self._records.setdefault(index, record), self._records.get(index - 1)
        if expected != record or not previous or previous.digest != record.previous_digest:
            self._failure = f"P2: record {record.position} is not in the history of other hosts"
        elif index > self.state.position.index:
            self.state, self._commit_members, self.needs_disk_check = state, members, True

    def check_step(self) -> None:
        """Raise unless there is one history, held by a majority and by every later log.

        A host that has lost its data is excused until it is admitted again.
        """
        if self._failure:
            raise ViolationError(self._failure)
        if not self.needs_disk_check or self.state.position.index <= self._recovered_index:
            return
        self.needs_disk_check = False
        record = self._records[self.state.position.index]
        for name, machine in self._machines.items():
            head = next(reversed(machine.disk.records.values()), record)
            is_later = head.position > record.position and not self._has_unordered_histories
            if is_later and not machine.disk.has_record(record):
                raise ViolationError(
                    f"P1: {name} may win with {head.position}, but lacks {record.position}"
                )
        holder_names = [
            machine.member.name
            for machine in self._machines.values()
            if not machine.is_former
            if machine.has_lost_data
            or (machine.disk.has_record(record) and self.state.blob_digests <= machine.disk.blobs)
        ]
        voters = [member for member in self._commit_members.values() if member.is_voter]
        if 2 * sum(voter.name in holder_names for voter in voters) <= len(voters):
            raise ViolationError(
                f"P1: only {holder_names} of {len(voters)} voters hold record {record.position}"
            )

    def check_append(self, batch: Batch, response: AppendResponse) -> None:
        """Raise unless the acknowledged record holds `batch`, and `batch` has counted once."""
        record = self._records.get(response.position.index)
        entries: Sequence[object] = record.entries if record else ()
        if not record or record.position != response.position or batch not in entries:
            raise ViolationError(f"P1: {batch} is not in acknowledged record {response.position}")
        if response.outcome.status == "applied":
            if batch.batch_index in self._applied_batches:
                raise ViolationError(f"P2: {batch} has counted twice")
            self._applied_batches.add(batch.batch_index)

    def check_read(self, state_before: State, state: State) -> None:
        """Raise unless a read that began at `state_before` may return `state`."""
        if state.position < state_before.position:
            raise ViolationError(f"P4: a read gave {state.position} after {state_before.position}")
