"""What one batch commits. All values are integers, so totals do not depend on commit order."""

from collections.abc import Iterable
from operator import add

import msgspec
import xxhash

INFIDELITY_SCALE = 1 << 24
"""Infidelities are stored as multiples of 1 / `INFIDELITY_SCALE`."""

COST_NAMES = (
    *(f"{role}_cpu_ns" for role in ("qpu", "link", "decoder")),
    *(
        f"{plane}_{unit}"
        for plane in ("correction", "link", "record")
        for unit in ("bytes", "messages")
    ),
    "attempt_count",
)
"""The keys of `BatchResult.costs`."""


def _add_lists(left: list[int], right: list[int]) -> list[int]:
    if not (left and right):
        return left or right
    return [*map(add, left, right), *left[len(right) :], *right[len(left) :]]


class QpuRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One QPU's part of a batch: the hex digest of its records, and its counts."""

    digest: str
    shot_count: int
    correction_bit_count: int


class LinkStatistics(msgspec.Struct, frozen=True, gc=False):
    """Sums and maxima over shots. Summed times are in the plan's `sum_unit_s`, maxima in `tick_s`.

    Lists named `qpu_*` have one entry per QPU, and lists named `link_*` one per entry of the
    plan's `links`. The default value is the identity of `merge`.
    """

    duration: int = 0
    delivered_pair_count: int = 0
    infidelity: int = 0
    max_infidelity: int = 0
    pair_age: int = 0
    max_pair_age: int = 0
    max_hold_time: int = 0
    qpu_occupied_time: list[int] = []
    qpu_stall_time: list[int] = []
    link_ebit_count: list[int] = []
    link_attempt_count: list[int] = []
    link_expired_count: list[int] = []
    erased_pair_count: int = 0

    def merge(self, other: "LinkStatistics") -> "LinkStatistics":
        """Return the statistics of both sets of shots."""
        return LinkStatistics(
            self.duration + other.duration,
            self.delivered_pair_count + other.delivered_pair_count,
            self.infidelity + other.infidelity,
            max(self.max_infidelity, other.max_infidelity),
            self.pair_age + other.pair_age,
            max(self.max_pair_age, other.max_pair_age),
            max(self.max_hold_time, other.max_hold_time),
            _add_lists(self.qpu_occupied_time, other.qpu_occupied_time),
            _add_lists(self.qpu_stall_time, other.qpu_stall_time),
            _add_lists(self.link_ebit_count, other.link_ebit_count),
            _add_lists(self.link_attempt_count, other.link_attempt_count),
            _add_lists(self.link_expired_count, other.link_expired_count),
            self.erased_pair_count + other.erased_pair_count,
        )


class Tally(msgspec.Struct, frozen=True, gc=False):
    """A decoder node's counts over a set of shots. The default value is the identity of `merge`.

    Attributes:
        discards: shots rejected by postselection. They count in no error figure.
        errors: shots with any observable mispredicted.
        qpu_detection_events: detection events by the QPU of each detector's last record.
        outcome_counts: shots by measurement outcome; bit i of a key is measurement i.
        measurement_counts: shots with result 1, for each measurement.
        impossible_shots: shots whose results the noiseless circuit cannot produce.
    """

    shot_count: int = 0
    discards: int = 0
    errors: int = 0
    observable_errors: list[int] = []
    qpu_detection_events: list[int] = []
    outcome_counts: dict[int, int] = {}
    measurement_counts: list[int] = []
    impossible_shots: int = 0

    def merge(self, other: "Tally") -> "Tally":
        """Return the tally of both sets of shots."""
        outcome_counts = dict(self.outcome_counts)
        for outcome, count in other.outcome_counts.items():
            outcome_counts[outcome] = outcome_counts.get(outcome, 0) + count
        return Tally(
            self.shot_count + other.shot_count,
            self.discards + other.discards,
            self.errors + other.errors,
            _add_lists(self.observable_errors, other.observable_errors),
            _add_lists(self.qpu_detection_events, other.qpu_detection_events),
            outcome_counts,
            _add_lists(self.measurement_counts, other.measurement_counts),
            self.impossible_shots + other.impossible_shots,
        )


class BatchResult(msgspec.Struct, frozen=True, gc=False):
    """Everything that one batch commits.

    Attributes:
        qpu_records: one per QPU of the network, in index order.
        costs: measured resource use, which differs between attempts: `qpu_cpu_ns`, `link_cpu_ns`,
            `decoder_cpu_ns`, and `<plane>_bytes` and `<plane>_messages` for the planes
            `correction`, `link` and `record`.
    """

    shot_count: int
    qpu_records: list[QpuRecord]
    link_statistics: LinkStatistics
    tally: Tally
    costs: dict[str, int] = {}

    @property
    def shot_digest(self) -> str:
        """The digest of the batch's shots. The tally is not part of it."""
        return combine_digests(record.digest for record in self.qpu_records)


def combine_digests(digests: Iterable[str]) -> str:
    """Hash a sequence of hex digests to one, in order."""
    return xxhash.xxh3_128_hexdigest(",".join(digests).encode())
