"""`client.toml`: the endpoints and the token with which a client reaches a cluster."""

import json
import os
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

from qpunet.support.errors import InvalidInputError
from qpunet.support.paths import find_user_directory

CLIENT_FILE_NAME = "client.toml"
CLIENT_FILE_VARIABLE = "QPUNET_CONFIG"
POSITION_HEADER = "Qpunet-Position"
"""The header in which replies state a ledger position, `<epoch>.<index>`, and clients return it."""

HEARTBEAT_HEADER = "Qpunet-Heartbeat"
"""A request with this header gets `102 Processing` twice a second until its reply starts."""

IDEMPOTENCY_HEADER = "Idempotency-Key"
"""Equal in all attempts of one change, which then takes effect at most once."""

CREATED_HEADER = "Qpunet-Created"
"""In the reply to a submission, if the sweep was not stored when the request arrived."""

REVOKED_HEADER = "Qpunet-Revoked"
"""With status 401, if this cluster issued the token and has revoked it."""

OUTDATED_HEADER = "Qpunet-Outdated"
"""In the reply to a repeated submission, if a new sweep may give other results."""

_FORMAT_VERSION = 1


@dataclass(frozen=True)
class ClientSettings:
    """The contents of a client file.

    Attributes:
        endpoints: base URLs of the hosts. Any host answers any request.
        token: the user's bearer token.
        ca_certificate: PEM text of the authority that signs the hosts' HTTPS certificates.
    """

    endpoints: tuple[str, ...]
    token: str = field(repr=False)
    ca_certificate: str | None = field(default=None, repr=False)

    def format_toml(self) -> str:
        """Return the text of the client file."""
        values = {"version": _FORMAT_VERSION, **vars(self)}
        return "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items() if value)


def read_client_file(path: Path) -> ClientSettings:
    """Read the client file at `path`, or raise `InvalidInputError`."""
    try:
        values = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"cannot read the client file {path}: {error}") from error
    match values:
        case {"version": version} if version != _FORMAT_VERSION:
            raise InvalidInputError(f"{path}: version is {version!r}, expected {_FORMAT_VERSION}")
        case {"endpoints": [str(), *_] as endpoints, "token": str(token)}:
            return ClientSettings(tuple(map(str, endpoints)), token, values.get("ca_certificate"))
    raise InvalidInputError(f"{path}: expected `endpoints`, a list of URLs, and `token`, a string")


def find_client_file() -> Path | None:
    """Return the file that `QPUNET_CONFIG` names, else the user's default file if it exists."""
    if path := os.environ.get(CLIENT_FILE_VARIABLE):
        return Path(path)
    directory = find_user_directory("XDG_CONFIG_HOME", ".config")
    if directory and os.path.exists(directory / CLIENT_FILE_NAME):
        return directory / CLIENT_FILE_NAME
    return None
