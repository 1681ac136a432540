"""The tail of one epoch's ledger in etcd, extended by compare-and-swap on its head.

Keys, under `/qpunet/1/<epoch>/`:
    head                              the last record's `RecordId`
    record/<index>/<digest>/<chunk>   the record, cut to fit etcd's request limit
"""

from base64 import b64decode
from typing import Any

import msgspec

from qpunet.control.ledger.records import Record, RecordId
from qpunet.control.replication.etcd.client import EtcdClient, Reply
from qpunet.control.replication.protocol.errors import EtcdUnavailableError
from qpunet.support.errors import UnavailableError

_CHUNK_BYTES = 512 << 10


class SupersededError(UnavailableError):
    """Another leader has taken over."""


def _get_value(range_reply: Reply) -> bytes | None:
    return b64decode(range_reply["kvs"][0].get("value", "")) if "kvs" in range_reply else None


class EtcdLog:
    """Orders the records of `epoch`. Every operation is idempotent."""

    def __init__(self, client: EtcdClient, epoch: int) -> None:
        self.client = client
        self.epoch = epoch
        self._prefix = f"/qpunet/1/{epoch}/".encode()
        self._head_key = self._prefix + b"head"

    def _format_record_key(self, index: int, suffix: str = "") -> bytes:
        return self._prefix + f"record/{index:020}/{suffix}".encode()

    def _decode_head(self, range_reply: Reply) -> RecordId:
        value = _get_value(range_reply)
        if value is None:
            raise EtcdUnavailableError(f"etcd holds no ledger of epoch {self.epoch}")
        return msgspec.json.decode(value, type=RecordId)

    async def read_head(self) -> RecordId:
        """Return the last record's ID."""
        return self._decode_head(await self.client.call("kv/range", {"key": self._head_key}))

    async def append(self, record: Record, previous: RecordId) -> None:
        """Make `record` the head if `previous` is the head, or raise `SupersededError`.

        A `previous` of an earlier epoch starts this epoch's log.
        """
        data = record.encode()
        puts = [
            {
                "key": self._format_record_key(record.position.index, f"{record.digest}/{chunk}"),
                "value": data[offset : offset + _CHUNK_BYTES],
            }
            for chunk, offset in enumerate(range(0, len(data) + 1, _CHUNK_BYTES))
        ]
        for put in puts[1:]:
            await self.client.call("kv/put", put)
        condition: dict[str, Any] = {"target": "VERSION", "version": 0}
        if previous.position.epoch == self.epoch:
            condition = {"target": "VALUE", "value": msgspec.json.encode(previous)}
        head_put = {"key": self._head_key, "value": msgspec.json.encode(record.id)}
        transaction = {
            "compare": [{"key": self._head_key, "result": "EQUAL", **condition}],
            "success": [{"request_put": puts[0]}, {"request_put": head_put}],
            "failure": [{"request_range": {"key": self._head_key}}],
        }
        reply = await self.client.call("kv/txn", transaction)
        if not reply.get("succeeded"):
            head = self._decode_head(reply["responses"][0]["response_range"])
            if head != record.id:
                raise SupersededError(f"another leader wrote record {head.position}")

    async def _read_record(self, index: int, digest: str) -> Record:
        chunks: list[bytes] = []
        while not chunks or len(chunks[-1]) == _CHUNK_BYTES:
            key = self._format_record_key(index, f"{digest}/{len(chunks)}")
            chunk = _get_value(await self.client.call("kv/range", {"key": key}))
            if chunk is None:
                raise UnavailableError(f"record {index} is no longer in etcd")
            chunks.append(chunk)
        return Record.decode(b"".join(chunks))

    async def read_tail(self, previous: RecordId) -> list[Record]:
        """Return every record after `previous`."""
        head = await self.read_head()
        records = []
        digest = head.digest
        for index in range(head.position.index, previous.position.index, -1):
            records.append(await self._read_record(index, digest))
            digest = records[-1].previous_digest
        if digest != previous.digest:
            raise EtcdUnavailableError(f"etcd's log does not extend record {previous.position}")
        return records[::-1]

    async def trim(self, index: int) -> None:
        """Delete the records below `index`."""
        keys = {"key": self._format_record_key(0), "range_end": self._format_record_key(index)}
        await self.client.call("kv/deleterange", keys)
