"""Times with units, such as "200 us"."""

import contextlib
import re
import time
from datetime import datetime, tzinfo
from decimal import Decimal

from qpunet.support.errors import InvalidInputError

_UNIT_EXPONENTS = {"ns": -9, "us": -6, "\N{GREEK SMALL LETTER MU}s": -6, "ms": -3, "s": 0}
_TIME = re.compile(r"([+-]?(?:\d++\.?+\d*+|\.\d++)(?:e[+-]?\d{1,3})?)\s*+([^\W\d]*)")

MAX_DURATION_S = 3650 * 86_400
_UNIX_TIME = re.compile(r"(?:0|[0-9]{9,12})(?:\.[0-9]+)?")
_DURATION_TERM = re.compile(r"([0-9]++(?:\.[0-9]+)?) *([a-z]+) *|(.)", re.DOTALL)
_DURATION_UNITS = {
    name: seconds
    for names, seconds in (
        ("ms", 0.001),
        ("s sec second seconds", 1),
        ("m min minute minutes", 60),
        ("h hr hour hours", 3600),
        ("d day days", 86_400),
        ("w week weeks", 604_800),
    )
    for name in names.split()
}


def parse_exact_time(text: str) -> Decimal:
    """Return the seconds in `text`: "inf", or a number with an optional unit."""
    folded = text.strip().casefold()
    if folded in ("inf", "infinity"):
        return Decimal("inf")
    match = _TIME.fullmatch(folded)
    if match is None or (match[2] or "s") not in _UNIT_EXPONENTS:
        raise ValueError('expected seconds, "inf", or a number with the unit ns, us, ms or s')
    return Decimal(match[1]).scaleb(_UNIT_EXPONENTS[match[2] or "s"])


def parse_time(text: str) -> float:
    """Round `parse_exact_time`, so "200 us" and 0.0002 are one float and give the same shots."""
    return float(parse_exact_time(text))


def format_time(seconds: float) -> str:
    """Format `seconds` to three significant digits in the largest unit that is at most as long."""
    for unit in ("s", "ms", "us", "ns"):
        value = seconds / 10.0 ** _UNIT_EXPONENTS[unit]
        if value >= 0.9995:
            return f"{value:.0f} {unit}" if value >= 100 else f"{value:.3g} {unit}"
    return f"{seconds:.3g} s"


def parse_duration(name: str, value: str | float) -> float:
    """Return the seconds in the option `name`, such as 90, "5 min" or "1d12h"."""
    text = str(value).strip().casefold()
    terms = _DURATION_TERM.findall(text if text[-1:].isalpha() else f"{text}s")
    is_valid = all(number and unit in _DURATION_UNITS for number, unit, _ in terms)
    if is_valid and (text[-1].isalpha() or len(terms) == 1):
        seconds = sum(float(number) * _DURATION_UNITS[unit] for number, unit, _ in terms)
        if 0 < seconds <= MAX_DURATION_S:
            return seconds
    raise InvalidInputError(
        f"{name} is {value!r}, expected a positive duration of at most 3650d, "
        "such as 90s, 5m, 12h or 30d"
    )


def parse_past_time(name: str, value: object, zone: tzinfo | None = None) -> float:
    """Return the Unix time of the option `name`: ISO 8601, a Unix time, or a duration ago.

    Args:
        zone: of a date or time that states none. None is the local time zone.
    """
    text = str(value).strip()
    if _UNIX_TIME.fullmatch(text):
        return float(text)
    with contextlib.suppress(ValueError, OverflowError):
        moment = datetime.fromisoformat(text)
        return moment.replace(tzinfo=moment.tzinfo or zone).timestamp()
    with contextlib.suppress(InvalidInputError):
        if text[-1:].isalpha():  # A bare number could be a year.
            return time.time() - parse_duration(name, text)
    raise InvalidInputError(
        f"{name} = {value!r:.80}: expected a date such as 2027-01-31, a time such as "
        "2027-01-31T14:00, a Unix time, or a duration such as 12h or 7d"
    )
