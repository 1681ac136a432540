import math

import pytest

from qpunet.spec.units import format_time, parse_time


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("200 us", 0.0002),
        ("200us", 0.0002),
        ("200 \N{MICRO SIGN}s", 0.0002),
        ("200\N{NO-BREAK SPACE}\N{GREEK SMALL LETTER MU}s", 0.0002),
        (" 0.2 MS ", 0.0002),
        ("2E5 ns", 0.0002),
        ("50 us", 5e-5),
        (".5", 0.5),
        ("Inf", math.inf),
    ],
)
def test_spellings_of_a_time_give_the_same_float(text, expected):
    assert parse_time(text) == expected


@pytest.mark.parametrize("text", ["", "ms", "1,5 ms", "1 000 us", "3 m", "nan", "1 ms 2"])
def test_malformed_time_is_rejected(text):
    with pytest.raises(ValueError, match="ns, us, ms or s"):
        parse_time(text)


@pytest.mark.parametrize(
    ("seconds", "expected"),
    [(0, "0 s"), (2e-4, "200 us"), (0.99999, "1 s"), (1234.0, "1234 s"), (math.inf, "inf s")],
)
def test_format_time(seconds, expected):
    assert format_time(seconds) == expected
