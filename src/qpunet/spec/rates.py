"""Binomial intervals and per-round rates."""

import functools
import math

_TAIL_PROBABILITY = 0.025


@functools.lru_cache(maxsize=1 << 14)
def compute_confidence_interval(error_count: int, shot_count: int) -> tuple[float, float]:
    """Return the two-sided 95% Clopper-Pearson interval, whose coverage is never below 95%."""
    from scipy.special import betaincinv  # Its import would delay the start of every process.

    correct_count = shot_count - error_count
    low = betaincinv(error_count, correct_count + 1, _TAIL_PROBABILITY) if error_count else 0
    high = betaincinv(error_count + 1, correct_count, 1 - _TAIL_PROBABILITY) if correct_count else 1
    return float(low), float(high)


def _raise_complement(probability: float, exponent: float) -> float:
    """Return 1 - (1 - probability) ** exponent without cancellation."""
    return 1.0 if probability == 1 else -math.expm1(math.log1p(-probability) * exponent)


def convert_to_round_rate(shot_rate: float, round_count: int, observable_count: int) -> float:
    """Return the error rate of one round, if rounds and observables flip independently.

    This is sinter's `shot_error_rate_to_piece_error_rate`: two flips of an observable cancel.
    """
    flip_rate = _raise_complement(shot_rate, 1 / observable_count)
    round_flip_rate = _raise_complement(2 * min(flip_rate, 1 - flip_rate), 1 / round_count) / 2
    if flip_rate > 0.5:
        round_flip_rate = 1 - round_flip_rate
    return _raise_complement(round_flip_rate, observable_count)
