"""Times with units, such as "200 us"."""

import math
import re
from decimal import Decimal

_UNIT_EXPONENTS = {"ns": -9, "us": -6, "\N{GREEK SMALL LETTER MU}s": -6, "ms": -3, "s": 0}
_TIME = re.compile(r"([+-]?(?:\d++\.?+\d*+|\.\d++)(?:e[+-]?\d{1,3})?)\s*+([^\W\d]*)")


def parse_time(text: str) -> float:
    """Return the seconds in `text`: "inf", or a number with an optional unit.

    The scaling is decimal, so "200 us" and 0.0002 are the same float and give the same shots.
    """
    folded = text.strip().casefold()
    if folded in ("inf", "infinity"):
        return math.inf
    match = _TIME.fullmatch(folded)
    if match is None or (match[2] or "s") not in _UNIT_EXPONENTS:
        raise ValueError('expected seconds, "inf", or a number with the unit ns, us, ms or s')
    return float(Decimal(match[1]).scaleb(_UNIT_EXPONENTS[match[2] or "s"]))


def format_time(seconds: float) -> str:
    """Format `seconds` to three significant digits in the largest unit that is at most as long."""
    for unit in ("s", "ms", "us", "ns"):
        value = seconds / 10.0 ** _UNIT_EXPONENTS[unit]
        if value >= 0.9995:
            return f"{value:.0f} {unit}" if value >= 100 else f"{value:.3g} {unit}"
    return f"{seconds:.3g} s"
