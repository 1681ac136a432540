"""The entries of the ledger. Applying any entry a second time changes nothing."""

import hashlib
from typing import Literal, Self

import msgspec
from msgspec.structs import replace

from qpunet.ledger.counters import PackedCounters, pack_counters
from qpunet.ledger.model import ConfigurationKey, ConfigurationSpec, Member, Plan
from qpunet.spec.batches import BatchResult


class _Entry(msgspec.Struct, frozen=True, tag=True):
    @property
    def blob_digests(self) -> set[str]:
        """The blobs that a host must hold before it acknowledges this entry."""
        return set()

    def pack(self) -> Self:
        """Return an equivalent entry in the form that is cheapest to apply."""
        return self


class SubmitSweep(_Entry, frozen=True):
    """Adds a sweep. Reusing `idempotency_key` for different contents is rejected."""

    owner: str
    idempotency_key: str
    name: str
    configurations: list[ConfigurationSpec]
    swept_keys: tuple[str, ...] = ()
    submitted_at: float = 0.0

    @property
    def sweep_id(self) -> str:
        """The sweep's ID, a function of `owner` and `idempotency_key`."""
        identity = msgspec.json.encode([self.owner, self.idempotency_key])
        return hashlib.sha256(identity).hexdigest()[:16]

    @property
    def blob_digests(self) -> set[str]:
        return {spec.circuit_digest for spec in self.configurations if spec.circuit_digest}


class CancelSweep(_Entry, frozen=True):
    """Cancels a sweep's queued and running configurations. Committed batches stay."""

    sweep_id: str
    reason: str | None = None


class CommitPlan(_Entry, frozen=True):
    """Fixes a configuration's plan. The first one wins: read it back before running a batch."""

    key: ConfigurationKey
    plan: Plan

    @property
    def blob_digests(self) -> set[str]:
        return {self.plan.decoder_digest} if self.plan.decoder_digest else set()


class CommitBatch(_Entry, frozen=True):
    """Commits one whole batch.

    Attributes:
        program_digest: names the programs that ran it.
        counters: after `pack`, the lists of the link statistics and the tally of `result`.
    """

    key: ConfigurationKey
    batch_index: int
    program_digest: str
    result: BatchResult
    counters: PackedCounters | None = None

    def pack(self) -> Self:
        if self.counters:
            return self
        statistics, tally, counters = pack_counters(self.result.link_statistics, self.result.tally)
        result = replace(self.result, link_statistics=statistics, tally=tally)
        return replace(self, result=result, counters=counters)

    def unpack_result(self) -> BatchResult:
        """Return the result with all of its lists."""
        if self.counters is None:
            return self.result
        statistics, tally = self.counters.merge_into(self.result.link_statistics, self.result.tally)
        return replace(self.result, link_statistics=statistics, tally=tally)


class EndConfiguration(_Entry, frozen=True):
    """Refuses or fails a configuration that has not ended yet."""

    key: ConfigurationKey
    state: Literal["refused", "failed"]
    reason: str


class AddUser(_Entry, frozen=True):
    """Adds an account. It is rejected if `name` already has another unrevoked token."""

    name: str
    token_hash: str
    is_administrator: bool = False


class RevokeUser(_Entry, frozen=True):
    """Revokes the token of `name`.

    With `token_hash` it revokes only that token, so that a delayed retry cannot hit a newer one.
    """

    name: str
    token_hash: str | None = None


class SetMembers(_Entry, frozen=True):
    """Replaces the membership. Only the leader writes it, and changes one host at a time."""

    members: dict[str, Member]


class RegisterCertificate(_Entry, frozen=True):
    """Names a host's certificate by its hexadecimal `serial`, so that its removal revokes it."""

    host_name: str
    serial: str


Entry = (
    SubmitSweep
    | CancelSweep
    | CommitPlan
    | CommitBatch
    | EndConfiguration
    | AddUser
    | RevokeUser
    | SetMembers
    | RegisterCertificate
)


class Outcome(msgspec.Struct, frozen=True):
    """What applying an entry did. An entry that was retried may be its own `duplicate`."""

    status: Literal["applied", "duplicate", "rejected"]
    reason: str | None = None
