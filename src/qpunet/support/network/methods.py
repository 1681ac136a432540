"""Typed remote methods and their replies. This module does no I/O."""

from dataclasses import dataclass
from typing import Generic, TypeVar

import msgspec

from qpunet.support.errors import StorageFullError, UnavailableError

Request = TypeVar("Request")
Response = TypeVar("Response")


class PeerStoppedError(UnavailableError):
    """The peer's machine refused the connection, so no host listens on its port."""


@dataclass(frozen=True)
class Method(Generic[Request, Response]):
    """A remote method: its unique name, and the msgspec types of its request and response."""

    name: str
    request_type: type[Request]
    response_type: type[Response]


class RpcReply(msgspec.Struct, array_like=True):
    """An encoded response, or the encoded message of the error whose class is `error_name`."""

    error_name: str
    body: msgspec.Raw

    def decode(self, response_type: type[Response]) -> Response:
        """Return the response, or raise the error."""
        if self.error_name:
            is_full = self.error_name == StorageFullError.__name__
            message = msgspec.msgpack.decode(self.body)
            raise (StorageFullError if is_full else UnavailableError)(message)
        return msgspec.msgpack.decode(self.body, type=response_type)
