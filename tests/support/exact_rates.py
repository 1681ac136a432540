"""Circuits whose logical error rates under minimum-weight decoding have closed forms."""

import itertools
import math


def compute_majority_failure(distance, probability):
    """A tie fails half of the time, whichever way the decoder breaks it."""
    return sum(
        math.comb(distance, count)
        * probability**count
        * (1 - probability) ** (distance - count)
        / (1 + (2 * count == distance))
        for count in range((distance + 1) // 2, distance + 1)
    )


def build_repetition_codes(*codes, has_one_observable=False, is_ring=False):
    """Return Stim text and its rate, for codes (distance, flip probability) with ideal readout.

    A ring has no boundary. With `has_one_observable`, that is the product of all the codes' own.
    """
    lines, start, rate = [], 0, 0.0
    for index, (distance, probability) in enumerate(codes):
        qubits = " ".join(map(str, range(start, start + distance)))
        records = [f"rec[{offset}]" for offset in (*range(-distance, 0), *[-distance] * is_ring)]
        lines += [
            f"X_ERROR({probability!r}) {qubits}",
            f"M {qubits}",
            *(f"DETECTOR {first} {second}" for first, second in itertools.pairwise(records)),
            f"OBSERVABLE_INCLUDE({0 if has_one_observable else index}) {records[distance // 2]}",
        ]
        start += distance
        failure = compute_majority_failure(distance, probability)
        rate += failure * (1 - (1 + has_one_observable) * rate)
    return "\n".join(lines), rate
