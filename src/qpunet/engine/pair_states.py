"""Bell-diagonal pairs in vectors of shots: ageing and purification.

A pair's Pauli error is tracked as the eigenvalues of its channel, conditional on every purification
outcome so far, and is drawn once on delivery. That gives the same joint distribution of times and
errors as drawing it at the start.

Swapping and ageing only multiply eigenvalues, so they commute. A route therefore only adds up how
long its pairs were stored, and `complete_pair` applies both at the end.
"""

from qpunet.arrays import Array, Row
from qpunet.engine.streams import compute_decay
from qpunet.kernels.jit import inline_kernel
from qpunet.kernels.simd import Vector

Eigenvalues = tuple[Vector, Vector, Vector]
"""The float32 factors by which a pair's error shrinks its correlations XX, ZZ and YY."""


@inline_kernel
def compute_pauli_probabilities(pair: Eigenvalues) -> Eigenvalues:
    """Return the probabilities of X, Z and Y errors."""
    x, z, y = pair
    return (1 + x - z - y) / 4, (1 - x + z - y) / 4, (1 - x - z + y) / 4


@inline_kernel
def age_pair(pair: Eigenvalues, ticks: Vector | float, decay: Row) -> Eigenvalues:
    """Return the pair after float32 `ticks`. `decay` has the rates of a pair."""
    x, z, y = pair
    dephasing = 1 - compute_decay(ticks * decay.dephasing)
    if decay.relaxation > 0:
        z = z * (1 - compute_decay(ticks * decay.relaxation))
    return x * dephasing, z, y * dephasing


@inline_kernel
def purify_pairs(first: Eigenvalues, second: Eigenvalues, hop: Row) -> tuple[Vector, Eigenvalues]:
    """Return the success probability and the resulting pair of one DEJMPS round.

    Local rotations exchange Y and Z errors, a CX at each end adds the first pair's X error to the
    second, and the round succeeds if measurements of the second pair agree. Each CX depolarizes
    and each measurement flips with the `protocol_error` of its QPU.
    """
    near_error, far_error = hop.protocol_errors[0], hop.protocol_errors[1]
    gates = (1 - 16 / 15 * near_error) * (1 - 16 / 15 * far_error)
    readout = (1 - 2 * near_error) * (1 - 2 * far_error)
    success = (1 + gates * readout * first[2] * second[2]) / 2
    scale = gates / (2 * success)
    return success, (
        scale * (first[0] * second[0] + readout * first[1] * second[1]),
        scale * (first[2] + readout * second[2]),
        scale * (first[1] * second[0] + readout * first[0] * second[1]),
    )


@inline_kernel
def scale_pair(pair: Eigenvalues, factors: Eigenvalues | Array) -> Eigenvalues:
    """Return `pair` after an independent error with the eigenvalues `factors`."""
    return pair[0] * factors[0], pair[1] * factors[1], pair[2] * factors[2]


@inline_kernel
def complete_pair(purified: Eigenvalues, constant: Array, age: Vector, decay: Row) -> Eigenvalues:
    """Return a route's pair from its purified hops, its `constant` eigenvalues and total `age`."""
    return age_pair(scale_pair(purified, constant), age, decay)
