"""Carries a large entry in several small ones, so that no record delays a heartbeat for long.

entry_parts    by the entry's digest, `/` and an index, the parts before the last one
open_entries   by the entry's digest, the record index of its latest part and its part count
"""

import hashlib
from typing import Any

import msgspec
import zstandard

from qpunet.control.ledger.entries import Entry, EntryPart, SetMembers, SubmitSweep
from qpunet.control.ledger.errors import RejectionError
from qpunet.control.ledger.state import LedgerState
from qpunet.support.zstd_errors import translate_allocation_errors

MAX_WHOLE_BYTES = 256 << 10
"""An entry with more JSON is compressed and split."""

MAX_ENTRY_BYTES = 64 << 20
"""Of an entry's JSON. Applying a larger one would delay a host's heartbeats too long."""

MISSING_PARTS = "earlier parts of the entry have expired"
"""The reason for which a part is rejected. All parts must then be appended again."""

PART_BYTES = 128 << 10
_RETENTION_RECORD_COUNT = 100_000
"""After this many records without a further part, an entry is taken for abandoned."""

_ENTRY_DECODER = msgspec.json.Decoder[Any](Entry)


@translate_allocation_errors()
def split_entry(entry: Any, entry_json: bytes) -> list[EntryPart]:
    """Return the parts of `entry`, to be appended in order. This blocks."""
    data = zstandard.compress(entry_json)
    digest, offsets = hashlib.sha256(data).hexdigest(), range(0, len(data), PART_BYTES)
    sweep_id = entry.sweep_id if isinstance(entry, SubmitSweep) else None
    parts = [
        EntryPart(digest, index, data[offset : offset + PART_BYTES], sweep_id)
        for index, offset in enumerate(offsets)
    ]
    values = {"entry_bytes": len(entry_json), "entry_blobs": sorted(entry.blob_digests)}
    return [*parts[:-1], msgspec.structs.replace(parts[-1], **values)]


def _delete_parts(state: LedgerState, digest: str) -> None:
    _, part_count = state.open_entries.get(digest) or (0, 0)
    for index in range(part_count):
        del state.entry_parts[f"{digest}/{index}"]
    if part_count:
        del state.open_entries[digest]


def add_part(state: LedgerState, part: EntryPart) -> Entry | None:
    """Store `part`. If it is the last one, delete all parts and return their entry."""
    for digest, (record_index, _) in list(state.open_entries.rows.items()):
        if record_index + _RETENTION_RECORD_COUNT < state.position.index:
            _delete_parts(state, digest)
    _, part_count = state.open_entries.get(part.digest) or (0, 0)
    if part.part_index > part_count:
        raise RejectionError(MISSING_PARTS)
    if not part.entry_bytes:
        state.entry_parts[f"{part.digest}/{part.part_index}"] = part.data
        state.open_entries[part.digest] = state.position.index, max(part_count, part.part_index + 1)
        return None
    earlier_parts = [state.entry_parts[f"{part.digest}/{i}"] for i in range(part.part_index)]
    _delete_parts(state, part.digest)
    try:
        with translate_allocation_errors():  # A rejection must not depend on the host.
            entry_json = zstandard.decompress(b"".join([*earlier_parts, part.data]))
        entry: Entry = _ENTRY_DECODER.decode(entry_json)
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise RejectionError("invalid entry: its parts do not decode") from error
    if isinstance(entry, SetMembers):
        raise RejectionError("invalid entry: only the leader changes the membership")
    return entry
