"""The Stim tags that affect timing, such as `I[delay=5ms] 0 1` and `I[barrier] 0 1`."""

import functools
import math
import re

from qpunet.simulation.circuit.model import BARRIER, DELAY
from qpunet.spec.units import parse_time

BARRIER_TAG = "[barrier]"
GATE_PART_TAG = "[gate_part]"
"""Marks a single-qubit gate that is part of another operation, and so has no time and no noise."""

_BELL_PAIR_TAG = re.compile(r"\[\s*bell[\s_-]*pair\s*\]", re.IGNORECASE)
_WAIT_TAG = re.compile(
    r"\[\s*(?:barrier|delay(?:\b|(?=[_0-9][0-9.e+_-]* ?[nuµm]?s ?\]))\s*(=?)(.*?))\s*\]",
    re.IGNORECASE,
)
"""It also matches a duration without `=`, as in `delay5ms`, so that this is refused."""


def is_bell_pair_tag(tag: str) -> bool:
    """Return whether `tag`, given in its brackets, asks for a raw pair."""
    return _BELL_PAIR_TAG.fullmatch(tag) is not None


def remove_bell_pair_tags(text: str) -> str:
    """Return the circuit `text` without the tags that ask for raw pairs."""
    return _BELL_PAIR_TAG.sub("", text)


def format_delay_tag(duration_s: float) -> str:
    return f"[delay={float(duration_s)!r}s]"


@functools.lru_cache(maxsize=1024)
def parse_wait_tag(tag: str) -> tuple[int, float] | None:
    """Return the kind and the seconds of `tag`, given in its brackets, or None for another tag.

    Raises:
        ValueError: `tag` starts with the word "delay" but has no valid duration.
    """
    match = _WAIT_TAG.fullmatch(" ".join(tag.split()))
    if match is None:
        return None
    if match[1] is None:
        return BARRIER, 0.0
    if not match[1]:
        raise ValueError("expected a duration after '=', as in I[delay=5ms]")
    try:
        duration_s = parse_time(match[2])
    except ValueError:
        duration_s = math.nan
    if not 0 <= duration_s < math.inf:
        raise ValueError("a delay must be a finite, non-negative time in ns, us, ms or s")
    return DELAY, duration_s
