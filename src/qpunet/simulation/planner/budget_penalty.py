"""The factor on the objective by which a search keeps its candidates within `[budget]`."""

from typing import NamedTuple

_MAX_POWER = 1e12


class BudgetPenalty(NamedTuple):
    """Each limit multiplies the objective by `1 + (value / limit) ** exponent`.

    The price of a resource therefore rises until the search stays just below its limit.

    Attributes:
        max_ebits, max_duration_s: for the planning circuit; None if unlimited.
        squaring_count: the binary logarithm of the exponent. Squaring rounds alike everywhere.
    """

    max_ebits: float | None
    max_duration_s: float | None
    squaring_count: int

    def compute_factor(self, ebits: float, duration_s: float) -> tuple[float, float, float]:
        """Return the factor, and its logarithmic derivatives by `ebits` and by `duration_s`."""
        factor, exponents = 1.0, []
        for value, limit in ((ebits, self.max_ebits), (duration_s, self.max_duration_s)):
            power = ratio = 0.0 if limit is None else min(value / (limit or 1e-30), 1e30)
            for _ in range(self.squaring_count):
                power = min(power * power, _MAX_POWER)
            factor *= 1 + power * max(ratio, 1)  # Beyond `_MAX_POWER` it still rises.
            exponents.append((1 << self.squaring_count) * power / (1 + power))
        return factor, exponents[0], exponents[1]
