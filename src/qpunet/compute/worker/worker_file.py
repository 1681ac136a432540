"""The worker file: the endpoints and the credential with which workers reach a cluster."""

import json
from pathlib import Path
from typing import Annotated
from urllib.parse import urlsplit

import msgspec

from qpunet.spec.text_files import read_text_file
from qpunet.support.errors import InvalidInputError

DEFAULT_LIFETIME = "30d"

_FORMAT_VERSION = 1
_MAX_FILE_BYTES = 1 << 20
_LOOPBACK_NAMES = ("127.0.0.1", "::1", "localhost")


class WorkerFile(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The contents of a worker file.

    Attributes:
        id: names the credential in lists and revocations.
        endpoints: base URLs of the hosts. Any host serves any worker.
        ca_certificate: PEM text of the authority that signs the hosts' HTTPS certificates.
    """

    version: int = _FORMAT_VERSION
    id: str
    endpoints: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    worker_token: Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9_-]+\Z")]
    ca_certificate: str | None = None

    def __post_init__(self) -> None:
        for url in map(urlsplit, self.endpoints):
            is_loopback = url.scheme == "http" and url.hostname in _LOOPBACK_NAMES
            if not (url.hostname and url.port and (url.scheme == "https" or is_loopback)):
                raise ValueError(f"endpoint {url.geturl()!r} is not https://ADDRESS:PORT")
            if not (is_loopback or self.ca_certificate):
                raise ValueError(f"endpoint {url.geturl()!r} needs `ca_certificate`")

    def format_toml(self) -> str:
        """Return the text of the file."""
        values = msgspec.structs.asdict(self)
        return "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items() if value)


def read_worker_file(path: Path) -> WorkerFile:
    """Read the worker file at `path`, or raise `InvalidInputError`."""
    text = read_text_file(path, _MAX_FILE_BYTES)
    try:
        values = msgspec.toml.decode(text)
        if values.get("version", _FORMAT_VERSION) != _FORMAT_VERSION:
            raise ValueError(f"version is {values['version']!r}, expected {_FORMAT_VERSION}")
        if "worker_token" not in values:
            raise ValueError("`worker_token` is missing")
        return msgspec.convert(values, WorkerFile)
    except (ValueError, RecursionError, msgspec.DecodeError) as error:
        raise InvalidInputError(
            f"{path}: {error}; `qpunet cluster worker-file` writes a worker file"
        ) from error
