"""Records: numbered, hash-chained groups of entries."""

import hashlib
from collections.abc import Sequence
from functools import cached_property

import msgspec
import zstandard
from msgspec.structs import replace

from qpunet.control.ledger.entries import Entry
from qpunet.control.ledger.errors import CorruptReplicaError
from qpunet.control.ledger.model import Position
from qpunet.control.ledger.released.entries import ReleasedEntry
from qpunet.control.ledger.tables import encode_value
from qpunet.support.zstd_errors import translate_allocation_errors

FORMAT_VERSION = 10
"""Of the records and the rows. An earlier release would misread a later format."""


class _Payload(msgspec.Struct, frozen=True):
    format_version: int
    entries: list[Entry]


_PAYLOAD_DECODER = msgspec.json.Decoder(_Payload | list[ReleasedEntry])
"""Up to format 8, a payload is a list."""


class RecordId(msgspec.Struct, frozen=True, array_like=True):
    """Identifies a record and, through the hash chain, every record before it."""

    position: Position = Position()
    digest: str = ""


class Record(msgspec.Struct, frozen=True, array_like=True, dict=True):
    """A group of entries that commits as a whole.

    Attributes:
        term: the position of the first record that this record's leader wrote.
        author: the leader's incarnation. It makes the records of two candidates differ.
        payload: the format version and the entries, in the form of `encode_value`.
        digest: hash of all other fields.
    """

    position: Position
    term: Position
    author: str
    previous_digest: str
    payload: bytes
    digest: str = ""

    @classmethod
    def create(
        cls,
        previous: RecordId,
        term: Position,
        author: str,
        entries: Sequence[Entry] = (),
        entry_jsons: Sequence[bytes] | None = None,
    ) -> "Record":
        """Return the record that follows `previous`.

        With `entry_jsons`, from which `entries` were decoded, no entry is encoded or decoded again.
        """
        position = Position(term.epoch, previous.position.index + 1)
        values = entries if entry_jsons is None else list(map(msgspec.Raw, entry_jsons))
        payload = encode_value({"format_version": FORMAT_VERSION, "entries": values})
        record = cls(position, term, author, previous.digest, payload)
        record = replace(record, digest=record._compute_digest())
        if entry_jsons is not None:
            vars(record)["_decoded_payload"] = _Payload(FORMAT_VERSION, list(entries))
        return record

    @classmethod
    def create_first_of_term(
        cls, previous: RecordId, epoch: int, author: str, entries: Sequence[Entry] = ()
    ) -> "Record":
        """Return the record that follows `previous` and starts a term of `epoch`."""
        return cls.create(previous, Position(epoch, previous.position.index + 1), author, entries)

    @classmethod
    def decode(cls, data: bytes) -> "Record":
        """Return the record that `encode` wrote, after checking its digest."""
        try:
            record = msgspec.msgpack.decode(data, type=cls)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise CorruptReplicaError(f"a stored record is malformed: {error}") from error
        if record.digest != record._compute_digest():
            raise CorruptReplicaError(f"record {record.position} does not match its digest")
        return record

    def encode(self) -> bytes:
        """Return the stored form."""
        return msgspec.msgpack.encode(self)

    def _compute_digest(self) -> str:
        return hashlib.sha256(replace(self, digest="").encode()).hexdigest()

    @property
    def id(self) -> RecordId:
        """The position and the digest."""
        return RecordId(self.position, self.digest)

    @cached_property
    @translate_allocation_errors()
    def _decoded_payload(self) -> _Payload | list[ReleasedEntry]:
        payload: _Payload | list[ReleasedEntry]
        payload = _PAYLOAD_DECODER.decode(zstandard.decompress(self.payload))
        return payload

    @property
    def is_released(self) -> bool:
        """Whether a release up to 0.4 wrote this record. See `qpunet.control.ledger.released`."""
        return isinstance(self._decoded_payload, list)

    @property
    def entries(self) -> Sequence[Entry | ReleasedEntry]:
        """The decoded entries."""
        payload = self._decoded_payload
        return payload if isinstance(payload, list) else payload.entries

    @property
    def blob_digests(self) -> set[str]:
        """The blobs that the entries refer to."""
        return {digest for entry in self.entries for digest in entry.blob_digests}
