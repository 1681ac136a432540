"""The header by which clients avoid a replaced cluster or a split brain, also in later commands.

It gives the lowest valid generation (see `replication.protocol.generations`) of each authority.
Unlike a position, these values only rise, also across a restore, so a client can keep them.
"""

import re
from collections.abc import Mapping

GENERATIONS_HEADER = "Qpunet-Generations"
"""In replies and requests: `<authority ID>=<generation>` items, separated by commas."""

AUTHORITY_ID_LENGTH = 16
REPLACED_GENERATION = 999_999_999
"""No cluster reaches it. It is the value for an authority that a restore has replaced."""

_ITEM_PATTERN = re.compile(rf"([0-9a-f]{{{AUTHORITY_ID_LENGTH}}})=([0-9]{{1,9}})")


def format_generations(generations: Mapping[str, int]) -> str:
    """Return the header's value."""
    return ",".join(f"{authority}={generation}" for authority, generation in generations.items())


def parse_generations(*values: str) -> dict[str, int]:
    """Return the highest generation of each authority in `values`, without malformed items."""
    generations: dict[str, int] = {}
    for item in ",".join(values).split(","):
        if match := _ITEM_PATTERN.fullmatch(item.strip()):
            generations[match[1]] = max(int(match[2]), generations.get(match[1], 0))
    return generations
