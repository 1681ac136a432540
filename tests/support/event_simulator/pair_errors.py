"""The paragraph "Errors" of the physical model. Errors are probabilities (i, x, y, z)."""

import functools
import math

NO_ERRORS = (1.0, 0.0, 0.0, 0.0)
ROUNDING_MARGIN = 5e-7
"""The engine's single precision may decide either way between probabilities this close."""


def multiply_errors(*factors):
    def multiply(left, right):
        # The product of two of I, X, Y and Z has the XOR of their indices.
        return tuple(sum(left[a] * right[a ^ b] for a in range(4)) for b in range(4))

    return functools.reduce(multiply, factors)


def add_storage(errors, duration, network):
    x = -math.expm1(-2 * duration / network.memory_t1) / 4
    z = -math.expm1(-2 * duration / network.memory_t2) / 2 - x
    return multiply_errors(errors, (1 - 2 * x - z, x, x, z))


def add_attempts(errors, attempt_counts, hop, network):
    """Add the dephasing of `attempt_counts` attempts at the two ends of `hop`."""
    ends = zip(hop.qpus, attempt_counts, strict=True)
    z = (1 - math.prod((1 - 2 * network.attempt_dephasing[qpu]) ** n for qpu, n in ends)) / 2
    return multiply_errors(errors, (1 - z, 0, 0, z))


def compute_repeater_errors(protocol_error):
    e, d = protocol_error, 4 * protocol_error / 15
    return multiply_errors((1 - 3 * d, d, d, d), (1 - e, e, 0, 0), (1 - e, 0, 0, e))


def purify_pairs(stored_errors, new_errors, a, b):
    """Return a round's success probability and errors, for the ends' `protocol_error` a and b."""
    (i, x, y, z), (new_i, new_x, new_y, new_z) = stored_errors, new_errors
    g, f = (1 - 16 * a / 15) * (1 - 16 * b / 15), a * (1 - b) + b * (1 - a)
    n = (1 - g) / 8
    p, q = g * ((1 - f) * new_i + f * new_x), g * ((1 - f) * new_y + f * new_z)
    r, s = g * ((1 - f) * new_x + f * new_i), g * ((1 - f) * new_z + f * new_y)
    weights = i * p + y * q + n, x * r + z * s + n, x * s + z * r + n, i * q + y * p + n
    return sum(weights), tuple(weight / sum(weights) for weight in weights)


def find_max_age(errors, network, margin=0.0):
    """Return the last age, in whole ticks, at which a pair has `min_pair_fidelity` + `margin`.

    It is negative if the pair never has, and infinite if it always has.
    """

    def is_usable(tick_count):
        fidelity = add_storage(errors, tick_count * network.tick, network)[0]
        return fidelity >= network.min_pair_fidelity + margin

    low, high = -1, 2**40
    if not network.min_pair_fidelity or is_usable(high):
        return math.inf
    while high - low > 1:
        middle = (low + high) // 2
        low, high = (middle, high) if is_usable(middle) else (low, middle)
    return low * network.tick
