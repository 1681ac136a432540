"""Tells whether a record belongs to a ledger's history, also after the log has been trimmed.

After `cluster recover`, two hosts can hold different records at one position.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

import msgspec

from qpunet.control.ledger.entries import LabelEpoch
from qpunet.control.ledger.model import Position
from qpunet.control.ledger.records import Record, RecordId
from qpunet.control.ledger.state import includes_position


class LabeledRecordId(msgspec.Struct, frozen=True, array_like=True):
    """A record, and the label of its epoch. Epochs from before version 0.4 have none."""

    id: RecordId = RecordId()
    label: int | None = None


class TrimmedHistory(NamedTuple):
    """What a `LedgerState` at `position` keeps of its records."""

    position: Position
    epoch_ends: dict[str, int]
    epoch_labels: dict[str, int]

    def includes(self, record: LabeledRecordId) -> bool:
        """Return whether `record` is one of those records. One epoch's records form one chain."""
        position = record.id.position
        is_same_epoch = self.epoch_labels.get(str(position.epoch)) == record.label
        return not position.index or (
            is_same_epoch and includes_position(self.position, self.epoch_ends, position)
        )


def extend_labels(epoch_labels: Mapping[str, int], records: Iterable[Record]) -> dict[str, int]:
    """Return `epoch_labels` as they will be once `records` are applied."""
    labels = dict(epoch_labels)
    for record in records:
        for entry in record.entries:
            if isinstance(entry, LabelEpoch):
                epoch = record.position.epoch
                labels.setdefault(str(epoch), entry.compute_label(epoch, labels.values()))
    return labels
