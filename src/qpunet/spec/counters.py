"""A batch's counts for each QPU, link and observable, packed so that adding them is one operation.

As lists, its several hundred integers cost more than all other work.
"""

import struct
from itertools import chain, islice
from operator import attrgetter

import msgspec
import numpy as np
from msgspec.structs import replace

from qpunet.spec.batches import LinkStatistics, Tally

# The stored order. Ledgers depend on it.
_STATISTICS_FIELDS = (
    "qpu_occupied_time",
    "qpu_stall_time",
    "link_ebit_count",
    "link_attempt_count",
    "link_expired_count",
)
_TALLY_FIELDS = ("observable_errors", "qpu_detection_events", "measurement_counts")
_get_statistics_lists, _get_tally_lists = (
    attrgetter(*_STATISTICS_FIELDS),
    attrgetter(*_TALLY_FIELDS),
)
_DTYPE = np.dtype("<u8")


class PackedCounters(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The lists of a `LinkStatistics` and a `Tally`.

    Attributes:
        lengths: of each list, in the order of `_STATISTICS_FIELDS` and `_TALLY_FIELDS`.
        data: the concatenated lists, as little-endian unsigned 64-bit integers.
    """

    lengths: tuple[int, ...]
    data: bytes

    def __post_init__(self) -> None:
        if (
            len(self.lengths) != len(_STATISTICS_FIELDS) + len(_TALLY_FIELDS)
            or min(self.lengths) < 0
            or sum(self.lengths) * _DTYPE.itemsize != len(self.data)
        ):
            raise ValueError(f"lengths = {self.lengths} does not describe {len(self.data)} bytes")

    def add(self, other: "PackedCounters") -> "PackedCounters | None":
        """Return the sums, or None if the lengths differ or a sum exceeds 64 bits."""
        if self.lengths != other.lengths:
            return None
        values = np.frombuffer(self.data, _DTYPE)
        sums = values + np.frombuffer(other.data, _DTYPE)
        if np.count_nonzero(sums < values):
            return None
        return PackedCounters(self.lengths, sums.astype(_DTYPE, copy=False).tobytes())

    def merge_into(self, statistics: LinkStatistics, tally: Tally) -> tuple[LinkStatistics, Tally]:
        """Return `statistics` and `tally` with these counters added to their lists."""
        values = iter(np.frombuffer(self.data, _DTYPE).tolist())
        lists = (list(islice(values, length)) for length in self.lengths)
        statistics_lists = {name: next(lists) for name in _STATISTICS_FIELDS}
        tally_lists = {name: next(lists) for name in _TALLY_FIELDS}
        return (
            statistics.merge(replace(LinkStatistics(), **statistics_lists)),
            tally.merge(replace(Tally(), **tally_lists)),
        )


def list_counters(statistics: LinkStatistics, tally: Tally) -> list[list[int]]:
    """Return the lists of `statistics` and `tally` in their stored order."""
    return [*_get_statistics_lists(statistics), *_get_tally_lists(tally)]


def pack_counters(
    statistics: LinkStatistics, tally: Tally
) -> tuple[LinkStatistics, Tally, PackedCounters | None]:
    """Move the lists of `statistics` and `tally` to `PackedCounters`, if all values fit."""
    lists = list_counters(statistics, tally)
    lengths = tuple(map(len, lists))
    try:
        data = struct.pack(f"<{sum(lengths)}Q", *chain(*lists))
    except struct.error:
        return statistics, tally, None
    return (
        replace(statistics, **{name: [] for name in _STATISTICS_FIELDS}),
        replace(tally, **{name: [] for name in _TALLY_FIELDS}),
        PackedCounters(lengths, data),
    )
