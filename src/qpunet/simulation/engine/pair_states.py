"""Bell-diagonal pairs in vectors of shots: ageing and purification.

A pair's Pauli error is tracked as its probabilities, conditional on every purification outcome so
far, and is drawn once on delivery. That gives the same joint distribution of times and errors as
drawing it at the start. Each is a sum of products of probabilities, so float32 keeps its relative
precision however small it is.

Swapping and ageing only add independent errors, so they commute. A route therefore only adds up how
long its pairs were stored, and `complete_pair` applies both at the end.
"""

from typing import Any

from qpunet.simulation.engine.decoherence import compute_error_probabilities
from qpunet.simulation.kernels.jit import inline_kernel
from qpunet.simulation.kernels.simd import Vector
from qpunet.support.arrays import Array, Row

PairErrors = tuple[Vector, Vector, Vector]
"""The float32 probabilities of X, Z and Y errors."""


@inline_kernel
def _expand_errors(errors: Any) -> tuple[Any, Any, Any, Any]:
    """Return the probabilities of no error, X, Z and Y."""
    x, z, y = errors[0], errors[1], errors[2]
    return max(1 - x - z - y, 0.0), x, z, y


@inline_kernel
def combine_errors(first: Any, second: Any) -> tuple[Any, Any, Any]:
    """Return the product of two independent errors. Each is `PairErrors` or three floats."""
    (i, x, z, y), (other_i, other_x, other_z, other_y) = (
        _expand_errors(first),
        _expand_errors(second),
    )
    return (
        i * other_x + x * other_i + z * other_y + y * other_z,
        i * other_z + z * other_i + x * other_y + y * other_x,
        i * other_y + y * other_i + x * other_z + z * other_x,
    )


@inline_kernel
def age_pair(pair: PairErrors, ticks: Vector | float, decay: Row) -> PairErrors:
    """Return the pair after float32 `ticks`. `decay` has the rates of a pair."""
    x, z = compute_error_probabilities(ticks, decay.relaxation, decay.dephasing)
    return combine_errors(pair, (x, z, x))


@inline_kernel
def purify_pairs(first: PairErrors, second: PairErrors, hop: Row) -> tuple[Vector, PairErrors]:
    """Return the success probability and the resulting pair of one DEJMPS round.

    Local rotations exchange Y and Z errors, a CX at each end adds the first pair's X error to the
    second, and the round succeeds if measurements of the second pair agree. Each CX depolarizes
    and each measurement flips with the `protocol_error` of its QPU.
    """
    near_error, far_error = hop.protocol_errors[0], hop.protocol_errors[1]
    # After a complete depolarization, each of the four errors passes with probability 1/8.
    depolarization = 16 / 15 * (near_error + far_error * (1 - 16 / 15 * near_error))
    flip = near_error * (1 - far_error) + far_error * (1 - near_error)
    even, odd = (1 - depolarization) * (1 - flip), (1 - depolarization) * flip
    i, x, z, y = _expand_errors(first)
    other_i, other_x, other_z, other_y = _expand_errors(second)
    # The second pair's errors, weighted by the chance to pass with each kind of the first's.
    low, low_phase = other_i * even + other_x * odd, other_y * even + other_z * odd
    high, high_phase = other_x * even + other_i * odd, other_z * even + other_y * odd
    kept_i = i * low + y * low_phase + depolarization / 8
    kept_z = i * low_phase + y * low + depolarization / 8
    kept_x = x * high + z * high_phase + depolarization / 8
    kept_y = x * high_phase + z * high + depolarization / 8
    success = kept_i + kept_z + kept_x + kept_y
    scale = 1 / success
    return success, (kept_x * scale, kept_z * scale, kept_y * scale)


@inline_kernel
def complete_pair(purified: PairErrors, constant: Array, age: Vector, decay: Row) -> PairErrors:
    """Return a route's pair from its purified hops, its `constant` errors and its total `age`."""
    return age_pair(combine_errors(purified, constant), age, decay)
