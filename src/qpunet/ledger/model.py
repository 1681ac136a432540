"""The rows of the ledger's state. All are immutable."""

import hashlib
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from qpunet.errors import InvalidInputError
from qpunet.ledger.counters import PackedCounters
from qpunet.spec.batches import BatchResult, LinkStatistics, Tally

ConfigurationState = Literal["queued", "running", "completed", "refused", "failed", "cancelled"]
ACTIVE_STATES = ("queued", "running")


class Position(msgspec.Struct, frozen=True, order=True, array_like=True):
    """A record's position in the ledger. `str` gives the token that clients send back."""

    epoch: int = 0
    index: int = 0

    def __str__(self) -> str:
        return f"{self.epoch}.{self.index}"

    @classmethod
    def parse(cls, token: str) -> "Position":
        """Return the position that `token` names."""
        try:
            epoch, index = token.split(".")
            return cls(int(epoch), int(index))
        except ValueError:
            raise InvalidInputError(f"ledger position {token!r} is not EPOCH.INDEX") from None


class ConfigurationKey(NamedTuple):
    """Identifies one configuration of one sweep."""

    sweep_id: str
    configuration_index: int


class Member(msgspec.Struct, frozen=True):
    """A host of the cluster. Only voters count towards a majority."""

    name: str
    address: str
    port: int
    is_voter: bool = True
    is_draining: bool = False


class Certificate(msgspec.Struct, frozen=True):
    """A host's certificate. It is revoked for good once the host is removed."""

    host_name: str
    is_revoked: bool = False


class User(msgspec.Struct, frozen=True):
    """An account. `token_hash` is `hash_token` of its token."""

    name: str
    token_hash: str
    is_administrator: bool = False
    is_revoked: bool = False


def hash_token(token: str) -> str:
    """Return the stored form of `token`. Tokens are random, so the hash needs no salt."""
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


class ConfigurationSpec(msgspec.Struct, frozen=True):
    """A submitted configuration: its JSON text, and the values that the state machine uses.

    Attributes:
        circuit_digest: the blob with the circuit's text, or None for a generated circuit.
    """

    configuration_json: str
    shots: int
    max_errors: int | None = None
    circuit_digest: str | None = None


class Sweep(msgspec.Struct, frozen=True):
    """A submitted sweep.

    Attributes:
        submitted_at: Unix time, for display only.
        fingerprint: digest of the submission, to recognize a retry.
        submission_index: ledger index of the submission.
        revision: ledger index of the last change to any of its configurations.
        state_counts: number of configurations in each state; zero counts are absent.
    """

    sweep_id: str
    name: str
    owner: str
    swept_keys: tuple[str, ...]
    submitted_at: float
    fingerprint: str
    configuration_count: int
    requested_shots: int
    submission_index: int
    revision: int
    state_counts: dict[ConfigurationState, int]
    committed_shots: int = 0

    @property
    def is_active(self) -> bool:
        """Whether any configuration is queued or running."""
        return any(state in self.state_counts for state in ACTIVE_STATES)


class Plan(msgspec.Struct, frozen=True):
    """A configuration's committed plan.

    Attributes:
        qpu_count: number of QPU records in every batch.
        decoder_digest: the blob with the decoder model, kept until the configuration ends.
    """

    recipe: bytes
    summary_json: str
    program_digest: str
    engine_version: int
    stream_key: int
    batch_size: int
    qpu_count: int
    decoder_digest: str | None = None


class BatchFormat(NamedTuple):
    """The values of a `Plan` that every batch must match."""

    program_digest: str
    qpu_count: int


class ConfigurationStatus(msgspec.Struct, frozen=True):
    """A configuration's progress. It is `queued` until its plan commits, then `running`.

    Attributes:
        revision: ledger index of the last change.
        batch_size: the plan's value, or 0 before there is a plan.
        prefix_length: every batch below this index is committed.
        later_batches: the other recorded batches, ascending. With `max_errors` they are held:
            they count in no figure until the prefix reaches them.
        outcome_digest: set once the configuration has ended.
    """

    key: ConfigurationKey
    requested_shots: int
    max_errors: int | None
    revision: int
    state: ConfigurationState = "queued"
    reason: str | None = None
    batch_size: int = 0
    committed_shots: int = 0
    prefix_length: int = 0
    later_batches: tuple[int, ...] = ()
    outcome_digest: str | None = None

    @property
    def is_active(self) -> bool:
        """Whether the configuration is queued or running."""
        return self.state in ACTIVE_STATES

    @property
    def batch_count(self) -> int:
        """The number of batches that cover `requested_shots`, or 0 before there is a plan."""
        return -(-self.requested_shots // self.batch_size) if self.batch_size else 0

    def get_shot_count(self, batch_index: int) -> int:
        """Return the number of shots in batch `batch_index`."""
        return min(self.batch_size, self.requested_shots - batch_index * self.batch_size)

    def has_batch(self, batch_index: int) -> bool:
        """Return whether batch `batch_index` is committed or held."""
        return batch_index < self.prefix_length or batch_index in self.later_batches


class Totals(msgspec.Struct, frozen=True):
    """Sums over a configuration's committed batches. Values may exceed 64 bits.

    Attributes:
        counters: the part of the lists of `link_statistics` and `tally` that is still packed.
    """

    shot_count: int = 0
    batch_count: int = 0
    link_statistics: LinkStatistics = LinkStatistics()
    tally: Tally = Tally()
    correction_bit_count: int = 0
    costs: dict[str, int] = {}
    counters: PackedCounters | None = None

    def unpack(self) -> "Totals":
        """Return equal totals without `counters`."""
        if self.counters is None:
            return self
        statistics, tally = self.counters.merge_into(self.link_statistics, self.tally)
        return replace(self, link_statistics=statistics, tally=tally, counters=None)

    def add(self, result: BatchResult, counters: PackedCounters | None = None) -> "Totals":
        """Return these totals with `result` and its `counters` included."""
        sums = self.counters.add(counters) if self.counters and counters else None
        if self.counters and counters and not sums:
            return self.unpack().add(result, counters)
        return Totals(
            self.shot_count + result.shot_count,
            self.batch_count + 1,
            self.link_statistics.merge(result.link_statistics),
            self.tally.merge(result.tally),
            self.correction_bit_count + sum(r.correction_bit_count for r in result.qpu_records),
            self.costs | {name: self.costs.get(name, 0) + n for name, n in result.costs.items()},
            sums or counters or self.counters,
        )
