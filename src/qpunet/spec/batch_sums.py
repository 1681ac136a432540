"""Several batches of one configuration, in a form whose size hardly grows with their number."""

from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from qpunet.spec.batches import BatchResult, LinkStatistics, Tally, combine_digests
from qpunet.spec.counters import PackedCounters, pack_counters


class Totals(msgspec.Struct, frozen=True):
    """Sums over batches. Values may exceed 64 bits.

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

    @classmethod
    def from_result(cls, result: BatchResult) -> "Totals":
        """Return the unpacked totals of one batch."""
        bit_count = sum(record.correction_bit_count for record in result.qpu_records)
        return cls(
            result.shot_count, 1, result.link_statistics, result.tally, bit_count, result.costs
        )

    def pack(self) -> "Totals":
        """Return equal totals whose lists are in `counters`, if all values fit."""
        if self.counters:
            return self
        statistics, tally, counters = pack_counters(self.link_statistics, self.tally)
        return replace(self, link_statistics=statistics, tally=tally, counters=counters)

    def unpack(self) -> "Totals":
        """Return equal totals without `counters`."""
        if self.counters is None:
            return self
        statistics, tally = self.counters.merge_into(self.link_statistics, self.tally)
        return replace(self, link_statistics=statistics, tally=tally, counters=None)

    def merge(self, other: "Totals") -> "Totals":
        """Return the totals of both sets of batches."""
        sums = self.counters.add(other.counters) if self.counters and other.counters else None
        if self.counters and other.counters and not sums:
            return self.unpack().merge(other)
        return Totals(
            self.shot_count + other.shot_count,
            self.batch_count + other.batch_count,
            self.link_statistics.merge(other.link_statistics),
            self.tally.merge(other.tally),
            self.correction_bit_count + other.correction_bit_count,
            self.costs | {name: self.costs.get(name, 0) + n for name, n in other.costs.items()},
            sums or other.counters or self.counters,
        )

    def remove_costs(self) -> "Totals":
        """Return these totals as a configuration that reuses them counts them."""
        return replace(self, costs=dict.fromkeys(self.costs, 0))


class PackedResult(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A `BatchResult` that a host can check, hash and sum without a loop over its QPUs or links.

    Attributes:
        record_digests: those of the QPUs' records, joined by commas.
        record_shot_counts: the distinct `shot_count`s of those records.
    """

    record_digests: str
    record_shot_counts: tuple[int, ...]
    totals: Totals

    @classmethod
    def from_result(cls, result: BatchResult) -> "PackedResult":
        """Return the packed form of `result`."""
        digests = ",".join([record.digest for record in result.qpu_records])
        shot_counts = tuple(sorted({record.shot_count for record in result.qpu_records}))
        return cls(digests, shot_counts, Totals.from_result(result).pack())


class BatchOutcome(NamedTuple):
    """What is kept of each batch. `shot_digest` covers the record of every QPU."""

    batch_index: int
    shot_count: int
    errors: int
    shot_digest: str


class BatchSums(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One or more batches. Sums cannot be divided, so they count together or not at all.

    Attributes:
        batches: in ascending order.
        is_reused: another configuration has computed them.
    """

    batches: tuple[BatchOutcome, ...]
    totals: Totals
    is_reused: bool = False

    @classmethod
    def from_result(cls, batch_index: int, result: BatchResult) -> "BatchSums":
        """Return the packed sums of one batch."""
        return cls.from_packed(batch_index, PackedResult.from_result(result))

    @classmethod
    def from_packed(cls, batch_index: int, result: PackedResult) -> "BatchSums":
        """Return the sums of one batch."""
        totals, digest = result.totals, combine_digests([result.record_digests])
        return cls(
            (BatchOutcome(batch_index, totals.shot_count, totals.tally.errors, digest),), totals
        )

    @property
    def indices(self) -> list[int]:
        """The indices of `batches`."""
        return [batch.batch_index for batch in self.batches]

    @property
    def first_index(self) -> int:
        """The lowest of `indices`."""
        return self.batches[0].batch_index

    def merge(self, later: "BatchSums") -> "BatchSums":
        """Return the sums of these batches and of the `later` ones."""
        return BatchSums(self.batches + later.batches, self.totals.merge(later.totals))
