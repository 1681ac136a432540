"""Signed descriptions of leases, with which a worker proves to another host that it has them."""

import hashlib
import hmac

import msgspec
import xxhash

from qpunet.leases.orders import Programs, Source
from qpunet.scheduler.protocol import Assignment

_SIGNATURE_BYTES = 16


class Ticket(msgspec.Struct, frozen=True, array_like=True):
    """`input_hashes` has `hash_input` of each member, whose plan may since have been discarded."""

    assignment: Assignment
    input_hashes: list[int]


def hash_input(description: Programs | Source) -> int:
    """Return a hash of what a member of a lease computes from."""
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(description))


def _sign_payload(payload: bytes, key: str) -> bytes:
    return hashlib.blake2b(payload, key=key.encode(), digest_size=_SIGNATURE_BYTES).digest()


def encode_ticket(ticket: Ticket, key: str) -> bytes:
    """Return `ticket` with its signature."""
    payload = msgspec.msgpack.encode(ticket)
    return _sign_payload(payload, key) + payload


def decode_ticket(data: bytes, key: str) -> Ticket | None:
    """Undo `encode_ticket`, or return None if `data` was not signed with `key`."""
    signature, payload = data[:_SIGNATURE_BYTES], data[_SIGNATURE_BYTES:]
    if key and hmac.compare_digest(signature, _sign_payload(payload, key)):
        return msgspec.msgpack.decode(payload, type=Ticket)
    return None
