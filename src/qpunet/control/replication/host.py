"""The ledger as an agent uses it."""

import asyncio
import secrets
import time
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Coroutine,
    Iterable,
    Mapping,
    Sequence,
)
from contextlib import asynccontextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from qpunet.control.ledger.entries import (
    CancelSweep,
    Entry,
    EntryPart,
    Outcome,
    RegisterCertificate,
    RequestEntry,
    SetMembers,
    SubmitSweep,
)
from qpunet.control.ledger.entry_parts import (
    MAX_ENTRY_BYTES,
    MAX_WHOLE_BYTES,
    MISSING_PARTS,
    split_entry,
)
from qpunet.control.ledger.model import Position
from qpunet.control.ledger.state import LedgerState
from qpunet.control.ledger.user_storage import UserStorage, measure_user_storage
from qpunet.control.replication.driver import Driver, Subscriber
from qpunet.control.replication.enrollment import Enrollment
from qpunet.control.replication.file_transfer import TIMEOUT_PER_BLOB_S
from qpunet.control.replication.leader_monitor import monitor_leader
from qpunet.control.replication.protocol import events, messages, peer_confirmation
from qpunet.control.replication.protocol.host_state import STALLED_DISK, UNWRITABLE_DISK
from qpunet.control.replication.protocol.messages import (
    LEADER_TIMEOUT_S,
    RETRY_DELAY_S,
    AppendRequest,
    AppendResponse,
    MemberChange,
    SpaceRequest,
)
from qpunet.control.replication.protocol.readiness import (
    INCOMPLETE_RESERVE,
    ReadinessCause,
    ReadinessIssue,
    is_serving,
)
from qpunet.control.replication.revocation import Revocations
from qpunet.control.replication.storage import StorageSettings
from qpunet.control.replication.storage_maintenance import StorageMaintenance
from qpunet.support.durable_files import create_private_directory
from qpunet.support.errors import StorageFullError, UnavailableError
from qpunet.support.network.concurrency import run_first
from qpunet.support.network.identity import HostIdentity, lock_identity
from qpunet.support.network.methods import Method, PeerStoppedError, Request, Response

_RECOVERY_TIMEOUT_S = 30.0
_PEER_CONFIRMATION_DELAY_S = 0.03
"""A working leader has usually confirmed a read by then."""

_SPACE_REPORT_DELAY_S = 3.0
"""The leader has learnt by then of a disk that has filled, and of a host that has stopped."""

_ENTRY_DECODER = msgspec.json.Decoder(Entry)


class HostStatus(msgspec.Struct, frozen=True):
    """A host's view of the ledger. `issue` says why it is not ready, or why it is degraded."""

    name: str
    issue: ReadinessIssue | None
    position: Position
    leader_name: str | None
    has_space: bool
    etcd_pid: int | None

    @property
    def is_ready(self) -> bool:
        return is_serving(self.issue)

    @property
    def reason(self) -> str | None:
        return self.issue.reason if self.issue else None


class LedgerHost:
    """One host's access to the replicated ledger, and to the other hosts."""

    def __init__(
        self, identity: HostIdentity, etcd_path: Path, settings: StorageSettings | None = None
    ) -> None:
        self.name = identity.name
        self._lock_file = lock_identity(identity, is_blocking=False)
        create_private_directory(identity.ledger_directory)
        self._settings = settings or StorageSettings()
        driver = self._driver = Driver(identity, etcd_path, self._settings)
        self._enrollment = Enrollment(driver, identity)
        self._revocations = Revocations(driver, identity)
        self._host_state = driver.machine.host
        self._election = driver.machine.election
        self._changed = driver.changed
        self._submitted_bytes = 0
        """Of the sweeps that this host is appending. The hosts' reports may not show them yet."""
        self._part_lock = asyncio.Lock()
        self.confirmation_count = 0
        """The confirmations that `synchronize` has started."""
        self._last_confirmation = 0, Position()
        """The number and the position of the latest one that has succeeded."""
        self.register(messages.APPEND, self._serve_append)
        self.register(messages.REQUIRE_SPACE, self._serve_require_space)
        self.register(messages.CHANGE_MEMBER, self.change_member)
        self.register(messages.SYNCHRONIZE, lambda _: self._confirm_with_leader())
        self.register(messages.RELEASE_RESERVE, self._serve_release_reserve)
        self.register(messages.RECOVER, lambda _: self.recover())

    async def start(self) -> None:
        """Load the replica and start replicating. It does not wait for other hosts."""
        driver = self._driver
        await driver.start()
        driver.rpc.handle_disconnection = lambda: driver.tasks.start_once(
            "probe leader", self._probe_leader
        )
        maintenance = StorageMaintenance(driver, self._settings)
        for loop in (
            self._revocations.store_serials,
            lambda: self._revocations.register_certificate(self.append),
            maintenance.run_periodically,
            lambda: maintenance.purge_deleted_sweeps(self.append),
            driver.reserve.maintain_space,
            driver.blobs.scrub,
            driver.disk.probe_periodically,
            lambda: monitor_leader(driver),
            self._enrollment.join_cluster,
            self._enrollment.record_membership,
        ):
            driver.tasks.start(loop())

    async def stop(self, *, is_temporary: bool = False) -> None:
        """Stop replicating, and end the etcd process.

        The reserve and etcd's files stay, so that the host can start even if the disk then fills.
        Only a host that `is_temporary` deletes them, since output directories accumulate.
        """
        with self._lock_file:
            await self._driver.close(is_temporary)

    @property
    def state(self) -> LedgerState:
        """The majority-durable state. It may be old: call `synchronize` before a client's read."""
        return self._driver.replica.state

    @property
    def leader_name(self) -> str | None:
        """The host that this one follows."""
        return leader.name if (leader := self._driver.leader) else None

    @property
    def is_leader(self) -> bool:
        """Whether this host leads, and its state holds every earlier commit."""
        return self._election.leader is not None and self._election.leader.term.is_established

    @property
    def term(self) -> Position:
        """Identifies the current leadership."""
        return self._host_state.term

    @property
    def membership_index(self) -> int:
        """The ledger index at which this host last saw the members change."""
        return self._driver.mark.membership_index

    @property
    def etcd_pid(self) -> int | None:
        """The process ID of this host's etcd member, if it runs one."""
        return self._driver.etcd.pid

    @property
    def is_disk_hung(self) -> bool:
        """Whether this host's disk has stopped completing writes, so that it can commit nothing."""
        return self._driver.disk.is_hung

    @property
    def is_disk_writable(self) -> bool:
        """Whether no write has failed lately. Otherwise the replica may not advance."""
        return self._driver.disk.is_writable

    @property
    def sent_bytes(self) -> Mapping[str, int]:
        """The bytes that this host has sent to other hosts, by method name."""
        return self._driver.rpc.sent_bytes

    def measure_user_storage(self) -> dict[str, UserStorage]:
        """Return, by user, how much of this host's disk the stored sweeps take."""
        return measure_user_storage(self.state, self._driver.blobs)

    def release_reserves(self) -> None:
        """Ask every member whose disk is full for part of its reserve. It needs no quorum."""

        async def ask_member(name: str) -> None:
            with suppress(UnavailableError):
                await self.call(name, messages.RELEASE_RESERVE, None)

        for name in self.state.members:
            self._driver.tasks.start_once(f"reserve {name}", partial(ask_member, name))

    async def _serve_release_reserve(self, _: None) -> None:
        self._driver.tasks.start_once("release reserve", self._release_needed_reserve)

    async def _release_needed_reserve(self) -> None:
        """Release a slice, unless the hosts with space are a majority, and so need no other.

        Otherwise a full follower would spend its reserve on the records before the deletions.
        """
        try:
            for delay_s in (0, _SPACE_REPORT_DELAY_S):
                await asyncio.sleep(delay_s)
                request = SpaceRequest()
                await self.call_leader(messages.REQUIRE_SPACE, request, messages.POLL_TIMEOUT_S)
        except UnavailableError:
            await self._driver.reserve.release_slice()

    def get_status(self) -> HostStatus:
        """Return this host's view, without asking any other host."""
        issue = self._find_issue()
        if issue is None and (failure := self._driver.etcd.get_report().failure):
            issue = ReadinessIssue(ReadinessCause.DEGRADED, f"degraded: {failure}")
        return HostStatus(
            name=self.name,
            issue=issue,
            position=self.state.position,
            leader_name=self.leader_name,
            has_space=self._driver.disk.has_space,
            etcd_pid=self.etcd_pid,
        )

    def _find_issue(self) -> ReadinessIssue | None:
        driver, host, cause = self._driver, self._host_state, ReadinessCause.STARTING
        issue = self._election.issue
        if self.is_disk_hung:
            cause, reason = ReadinessCause.DISK_FAILURE, STALLED_DISK
        elif host.epoch_failure:
            cause, reason = ReadinessCause.NO_LEADER, f"no epoch can start: {host.epoch_failure}"
            if driver.leader is None and issue.reason != host.epoch_failure:
                cause, reason = issue.cause, f"{reason}; {issue.reason}"
            if cause is ReadinessCause.NO_LEADER and driver.etcd.get_report().failure:
                cause = ReadinessCause.ETCD_FAILURE
        elif driver.leader is None:
            return issue
        elif host.promised_epoch > self.term.epoch:
            reason = f"epoch {host.promised_epoch} is starting"
        elif not driver.disk.is_writable:
            cause, reason = ReadinessCause.DISK_FAILURE, UNWRITABLE_DISK
        elif not driver.reserve.is_complete:
            return INCOMPLETE_RESERVE
        elif driver.unreachable_term == self.term:
            cause = ReadinessCause.NO_LEADER
            reason = f"the host hears from leader {self.leader_name}, but cannot call it"
        elif (
            host.admission != "admitted"
            or self.state.position < self.term
            or host.is_missing_blobs
            or host.is_stuck(time.monotonic())
        ):
            reason = f"the host is catching up with leader {self.leader_name}"
        elif not (self.name in self.state.members and self.state.members[self.name].is_voter):
            reason = "the host is joining the cluster"
        else:
            return None
        return ReadinessIssue(cause, reason)

    async def wait_until_ready(self) -> None:
        """Wait until this host is a caught-up voter with a leader."""
        while not await self._changed.wait_until(lambda: self.get_status().is_ready, RETRY_DELAY_S):
            pass

    async def confirm_failure(self, host_name: str) -> None:
        """Raise if a member answers. Otherwise wait for the election that its loss may cause."""
        if host_name not in self.state.members:
            raise UnavailableError(f"host {host_name:.64} is not a member")
        check = partial(self._check_failure, host_name)
        if not await asyncio.shield(self._driver.tasks.start_once(f"probe {host_name}", check)):
            raise UnavailableError(f"host {host_name} answers")

    async def _check_failure(self, host_name: str) -> bool:
        with suppress(UnavailableError):
            await self.call(host_name, messages.REPORT, None, messages.POLL_TIMEOUT_S)
            return False
        await self._changed.wait_until(
            lambda: self.leader_name != host_name and self.get_status().is_ready, LEADER_TIMEOUT_S
        )
        return True

    def list_silent_hosts(self) -> list[str]:
        """Return the members that have lately answered no heartbeat, if this host leads."""
        leader = self._election.leader
        return leader.replicator.list_silent_hosts() if leader else []

    def subscribe(self, callback: Subscriber) -> None:
        """Call `callback` with the changed configurations' keys, or with None for "any"."""
        self._driver.subscribers.append(callback)

    async def wait_for_change(self, position: Position, timeout: float) -> bool:
        """Wait until the state is past `position`, and return False after `timeout` seconds."""
        return await self._changed.wait_until(lambda: self.state.position > position, timeout)

    def register(
        self, method: Method[Request, Response], handler: Callable[[Request], Awaitable[Response]]
    ) -> None:
        """Serve `method` to the other hosts."""
        self._driver.rpc.register(method, handler)

    async def call(
        self,
        host_name: str,
        method: Method[Request, Response],
        request: Request,
        timeout: float = 2,
    ) -> Response:
        """Call `method` on a member once. Every failure raises `UnavailableError`."""
        driver = self._driver
        peer = (
            self._host_state.member
            if host_name == self.name
            else driver.replica.members.get(host_name)
        )
        if peer is None:
            raise UnavailableError(f"host {host_name} is not a member")
        return await driver.rpc.call(peer, method, request, timeout)

    async def call_leader(
        self, method: Method[Request, Response], request: Request, timeout: float = 2
    ) -> Response:
        """Call `method` on the leader once, and give up as soon as the leader is lost."""
        driver = self._driver
        leader = driver.leader
        if leader is None:
            raise UnavailableError(f"host {self.name} has no leader: {self._election.issue.reason}")
        call = asyncio.ensure_future(driver.rpc.call(leader, method, request, timeout))
        try:
            while not call.done() and driver.leader == leader:
                await asyncio.wait([call], timeout=2 * RETRY_DELAY_S)
            if not call.done():
                raise UnavailableError(f"host {self.name} lost leader {leader.name}")
            return call.result()
        except PeerStoppedError:
            driver.send_event(events.LeaderStopped(leader))
            raise
        finally:
            if not call.cancel() and not call.cancelled():
                call.exception()  # Marks it as retrieved if this task was cancelled.

    async def _wait_for_disk(self, operation: Coroutine[Any, Any, Response]) -> Response:
        """Return the result of `operation`, or raise once the disk hangs. It then still runs."""
        if self.is_disk_hung:
            operation.close()
        else:
            task = self._driver.tasks.start(operation)
            while not (task.done() or self.is_disk_hung):
                await asyncio.wait([task], timeout=messages.HEARTBEAT_INTERVAL_S)
            if task.done():
                return task.result()
        raise UnavailableError(f"host {self.name} cannot store a blob: {STALLED_DISK}")

    async def _probe_leader(self) -> None:
        """Notice at once if the leader has ended. Its port may close just after its connections."""
        await asyncio.sleep(RETRY_DELAY_S / 2)
        with suppress(UnavailableError):
            await self.call_leader(messages.REPORT, None)

    async def _retry(self, attempt: Callable[[], Awaitable[Response]], timeout: float) -> Response:
        """Repeat an idempotent `attempt` until it succeeds or `timeout` seconds pass."""
        reason = None
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                while True:
                    try:
                        return await attempt()
                    except StorageFullError:
                        raise
                    except UnavailableError as error:
                        reason = str(error)
                    await asyncio.sleep(RETRY_DELAY_S)
        reason = self.get_status().reason or reason or "no majority of the hosts answered"
        raise UnavailableError(f"the ledger is unavailable after {timeout:g} s: {reason}")

    async def _wait_for_position(self, position: Position) -> None:
        replica = self._driver.replica
        await self._changed.wait_until(
            lambda: self.state.position >= position and not replica.is_damaged
        )

    async def _confirm_with_leader(self, timeout: float = 5) -> Position:
        async def attempt() -> Position:
            position = await self.call_leader(messages.CONFIRM_POSITION, None, timeout)
            await self._wait_for_position(position)
            return self.state.position

        return await self._retry(attempt, timeout)

    async def _confirm_with_peers(self) -> Position:
        delay_s = _PEER_CONFIRMATION_DELAY_S
        while True:
            await asyncio.sleep(delay_s)
            with suppress(UnavailableError):
                position = await self._driver.send_request(events.CONFIRM_WITH_PEERS, None)
                await self._wait_for_position(position)
                return self.state.position
            delay_s = min(2 * delay_s, messages.POLL_TIMEOUT_S)

    async def synchronize(
        self, minimum: Position | None = None, timeout: float = 5, since: int | None = None
    ) -> Position:
        """Wait until `state` holds everything that any host showed or acknowledged before now.

        Args:
            minimum: a `client_position`, which the history must include.
            since: the `confirmation_count` when a request arrived, which then stands for now.
        """
        number, position = self._last_confirmation
        is_current = self.state.position >= position and not self._driver.replica.is_damaged
        if since is None or number <= since or not is_current:
            number = self.confirmation_count = self.confirmation_count + 1
            confirmations = [self._confirm_with_leader(timeout)]
            if len(self.state.members) <= peer_confirmation.MAX_MEMBER_COUNT:
                confirmations.append(self._confirm_with_peers())
            position = await run_first(*confirmations)
            self._last_confirmation = max(self._last_confirmation, (number, position))
        if minimum and not self.state.includes_client_position(minimum):
            raise UnavailableError(
                f"the client has seen position {minimum}, which this ledger lacks: the cluster was "
                "replaced, rolled back or restored from an older backup, so its counts may be lower"
            )
        return position

    async def append(
        self, entry: Entry | RequestEntry, blobs: Iterable[bytes] = (), timeout: float = 10
    ) -> Outcome:
        """Return the outcome of `entry` once it and `blobs` are majority-durable and in `state`.

        After an `UnavailableError` the entry may still commit. Repeating it is safe.
        Each blob of the entry extends `timeout`, and each part of a large entry restarts it.
        """
        with self._driver.blobs.pin(digests := entry.blob_digests):
            timeout += TIMEOUT_PER_BLOB_S * len(digests)
            return await self._append_entry(entry, list(blobs), timeout)

    @asynccontextmanager
    async def _claim_space(
        self, entry: Entry | RequestEntry, entry_bytes: int, blobs: Sequence[bytes], timeout: float
    ) -> AsyncIterator[None]:
        """Have the leader refuse a sweep that does not fit, before any host stores a part of it."""
        if not (isinstance(entry, SubmitSweep) and (blobs or entry_bytes > MAX_WHOLE_BYTES)):
            yield
            return
        byte_count = entry_bytes + await self._driver.blobs.measure_new_bytes(blobs)
        self._submitted_bytes += byte_count
        try:
            request = SpaceRequest(entry.sweep_id, self._submitted_bytes)
            await self._retry(lambda: self.call_leader(messages.REQUIRE_SPACE, request), timeout)
            yield
        finally:
            self._submitted_bytes -= byte_count

    async def _append_entry(
        self, entry: Entry | RequestEntry, blobs: Sequence[bytes], timeout: float
    ) -> Outcome:
        if isinstance(entry, CancelSweep):  # A running sweep can be deleted only after that.
            self.release_reserves()
        if isinstance(entry, RequestEntry) and entry.request_id is None:
            entry = msgspec.structs.replace(entry, request_id=secrets.token_hex(16))
        entry_json = msgspec.json.encode(entry)
        if (size := len(entry_json)) > MAX_ENTRY_BYTES:
            return Outcome(
                "rejected", f"the entry has {size} bytes; the limit is {MAX_ENTRY_BYTES}"
            )
        async with self._claim_space(entry, size, blobs, timeout):
            await self._store_blobs(blobs)
            if size <= MAX_WHOLE_BYTES:
                return await self._propose_entry(entry, entry_json, timeout)
            parts = await asyncio.to_thread(split_entry, entry, entry_json)
            del entry_json
            return await self._propose_parts(parts[:-1], parts[-1], timeout)

    async def _store_blobs(self, blobs: Sequence[bytes]) -> None:
        try:
            for data in blobs:
                await self._wait_for_disk(self._driver.blobs.put(data))
        except OSError as error:
            # Only the leader knows whether another host could accept the entry.
            await self.call_leader(messages.REQUIRE_SPACE, SpaceRequest())
            raise UnavailableError(f"host {self.name} cannot store a blob: {error}") from error

    async def _propose_parts(
        self, parts: list[EntryPart], last_part: EntryPart, timeout: float
    ) -> Outcome:
        while True:
            for part in parts:
                async with self._part_lock:  # Concurrent parts would form one large record.
                    await self._propose_entry(part, msgspec.json.encode(part), timeout)
            outcome = await self._propose_entry(last_part, msgspec.json.encode(last_part), timeout)
            if outcome.reason != MISSING_PARTS:
                return outcome

    async def _propose_entry(
        self, entry: Entry | RequestEntry, entry_json: bytes, timeout: float
    ) -> Outcome:
        driver, request = self._driver, AppendRequest(self._host_state.member, entry_json)
        is_distributed = not entry.blob_digests

        async def attempt() -> Outcome:
            # Without a leader, offers on every retry would load the hosts too much to elect one.
            nonlocal is_distributed
            if not is_distributed and driver.leader:
                is_distributed = await driver.transfer.distribute_blobs(
                    entry.blob_digests, self._host_state.member
                )
            response = await self.call_leader(messages.APPEND, request, timeout)
            await self._wait_for_position(response.position)
            return response.outcome

        return await self._retry(attempt, timeout)

    async def get_blob(self, digest: str, *, is_compressed: bool = False) -> bytes:
        """Return a blob, from another host if this one lacks it or its copy is corrupt."""
        driver = self._driver
        read_blob = driver.blobs.get_compressed if is_compressed else driver.blobs.get
        if (data := await read_blob(digest)) is None:
            await driver.transfer.fetch_blobs([digest], driver.leader)
            data = await read_blob(digest)
        if data is None:
            raise UnavailableError(f"host {self.name} cannot read blob {digest}")
        return data

    async def put_compressed_blob(self, digest: str, compressed: bytes) -> None:
        """Verify and store a blob on this host, for a later `append` of an entry that names it."""
        blobs = self._driver.blobs
        if not self._driver.reserve.is_complete:
            raise StorageFullError(f"host {self.name} cannot store a blob: {UNWRITABLE_DISK}")
        try:
            is_stored = blobs.retain(digest) or await self._wait_for_disk(
                blobs.put_compressed(digest, compressed)
            )
        except OSError as error:
            raise UnavailableError(f"host {self.name} cannot store a blob: {error}") from error
        if not is_stored:
            raise UnavailableError(f"the blob does not have the digest {digest:.64}")

    async def change_member(self, change: MemberChange, timeout: float = 10) -> Outcome:
        """Join, drain, resume or remove a host."""
        method = messages.LEADER_CHANGE_MEMBER
        outcome = await self._retry(lambda: self.call_leader(method, change, timeout), timeout)
        if change.certificate_serial and outcome.status != "rejected":
            await self.append(RegisterCertificate(change.member.name, change.certificate_serial))
        return outcome

    async def recover(self) -> Position:
        """Resume service from a bare majority of intact hosts, if the cluster is waiting."""
        with suppress(UnavailableError):
            return await self._confirm_with_leader(LEADER_TIMEOUT_S)
        await self._driver.send_request(events.FORCE_RECOVERY, time.time())
        return await self._confirm_with_leader(_RECOVERY_TIMEOUT_S)

    async def _serve_require_space(self, request: SpaceRequest) -> None:
        leader = self._driver.machine.get_own_leader()
        if not (request.sweep_id and self.state.get_sweep(request.sweep_id)):
            leader.require_space(request.byte_count)

    async def _serve_append(self, request: AppendRequest) -> AppendResponse:
        """Validate a host's entry, and propose it."""
        leader = self._driver.machine.get_own_leader()
        try:
            entry = _ENTRY_DECODER.decode(request.entry_json)
            if isinstance(entry, SetMembers):
                raise ValueError("only the leader changes the membership")
            for digest in entry.blob_digests:
                self._driver.blobs.get_path(digest)
        except (ValueError, msgspec.DecodeError) as error:
            return AppendResponse(Outcome("rejected", f"invalid entry: {error}"), Position())
        sweep_id = entry.sweep_id if isinstance(entry, SubmitSweep | EntryPart) else None
        if sweep_id and not self.state.get_sweep(sweep_id):
            leader.require_space()
        if entry.is_bulk or (isinstance(entry, EntryPart) and not sweep_id):
            leader.require_reserves()
        proposal = events.ProposeRequest(request.origin, entry, request.entry_json)
        return await self._driver.send_request(events.PROPOSE, proposal)
