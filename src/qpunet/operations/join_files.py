"""Join files. Each admits one host, whose name and address the operator has declared."""

import itertools
import json
import re
import socket
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

from qpunet.operations.machine import RESERVED_NAMES
from qpunet.support.errors import InvalidInputError
from qpunet.support.network.identity import PORTS_PER_HOST, JoinFile, read_document
from qpunet.support.network.members import Member
from qpunet.support.network.tls import KeyPair, issue_host_certificate

_MAX_CLIENT_PORT = 65535 - PORTS_PER_HOST


class HostAddress(NamedTuple):
    """A declared host. `client_address` is the operator's text, which may be a DNS name."""

    member: Member
    client_address: str


def resolve_host(address: str, client_port: int, name: str | None = None) -> HostAddress:
    """Validate the operator's values. `address` may be a DNS name; it is resolved once, here."""
    if not 1 <= client_port <= _MAX_CLIENT_PORT:
        raise InvalidInputError(f"port = {client_port} is not in [1, {_MAX_CLIENT_PORT}]")
    try:
        resolved = str(socket.getaddrinfo(address, None)[0][-1][0])
    except (OSError, UnicodeError) as error:
        raise InvalidInputError(f"cannot resolve address {address!r}: {error}") from error
    if resolved in ("0.0.0.0", "::"):
        raise InvalidInputError(f"address {address!r} is a wildcard, which no host can connect to")
    name = name or re.sub("[^a-z0-9]", "-", f"host-{resolved}-{client_port + 1}")
    if name in RESERVED_NAMES or not re.fullmatch("[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?", name):
        raise InvalidInputError(
            f"host name {name!r} is reserved, or is not 1 to 63 lowercase letters, digits and "
            "inner hyphens"
        )
    return HostAddress(Member(name, resolved, client_port + 1), address)


def parse_peer(text: str, default_port: int) -> HostAddress:
    """Return the host of `[NAME=]ADDRESS[:PORT]`, where an IPv6 address is in brackets."""
    name, _, location = text.rpartition("=")
    try:
        url = urlsplit(f"//{location}")
        port = default_port if url.port is None else url.port
        if not url.hostname or url.netloc != location or url.username is not None:
            raise ValueError("it has no address, or other parts")
    except ValueError as error:
        raise InvalidInputError(
            f"--peer is {text!r}, expected [NAME=]ADDRESS[:PORT], with an IPv6 address in brackets"
        ) from error
    return resolve_host(url.hostname, port, name)


def require_distinct_hosts(members: Iterable[Member]) -> None:
    """Raise if two of `members` have the same name, or use the same port at one address."""
    for first, second in itertools.combinations(members, 2):
        if first.name == second.name:
            raise InvalidInputError(f"two hosts would have the name {first.name}")
        if first.address == second.address and abs(first.port - second.port) <= PORTS_PER_HOST:
            raise InvalidInputError(
                f"hosts {first.name} and {second.name} at {first.address} have ports "
                f"{first.port - 1} and {second.port - 1}, but each uses the next three too"
            )


def issue_join_file(
    authority: KeyPair, member: Member, seeds: Iterable[Member], client_address: str | None = None
) -> JoinFile:
    """Return a join file with a new key for `member`."""
    client_address = client_address or member.address
    dns_names = [] if client_address == member.address else [client_address]
    key_pair = issue_host_certificate(authority, member.name, member.address, dns_names)
    return JoinFile(member, client_address, authority.certificate, key_pair, list(seeds))


def get_join_file_path(keys_directory: Path, host_name: str) -> Path:
    """Return the file to which `cluster init` writes the join file of a peer."""
    return keys_directory / f"join-{host_name}.json"


def has_authority_key(path: Path) -> bool:
    """Return whether `path` is an authority file, as a `join.json` was up to version 0.4."""
    with suppress(OSError, ValueError, TypeError):
        return "authority" in json.loads(path.read_bytes())
    return False


def read_join_file(path: Path) -> JoinFile:
    """Read the join file at `path`, or raise `InvalidInputError`."""
    if has_authority_key(path):
        raise InvalidInputError(
            f"{path} holds the authority's key, and admits no host; write a join file with "
            f"`qpunet cluster join-file --authority {path}`"
        )
    return read_document(path, JoinFile)
