"""Lists a circuit's noise as sites, in groups of equal rank.

A site of rank r has r generators, such as X and Z on a qubit or a herald. Its case k applies the
generators whose bits are set in k.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.model import PAULI_X, PAULI_Z, Circuit
from qpunet.simulation.error_model.sensitivities import Sensitivities
from qpunet.simulation.kernels.jit import leaf_kernel
from qpunet.simulation.kernels.set_pool import SetPool, has_free_slot, run_with_pool, xor_sets
from qpunet.support.arrays import Array

OVERLAP_PARITY = (np.bitwise_count(np.arange(16)[:, None] & np.arange(16)) & 1).astype(np.int32)
"""Entry (pattern, case) is 1 if the case flips a target that the generators in `pattern` flip."""

_TOLERANCE = 1e-13
_CHUNK_SIZE = 1 << 14
"""The temporary arrays for this many probabilities stay in the processor's cache."""


class FaultSites(NamedTuple):
    """Sites of one rank.

    Attributes:
        generator_sets: int32, shape (site_count, rank): the id of each generator's sensitivity.
        rows: int32, shape (site_count,): each site's row in the next two arrays.
        probabilities: float64, shape (row_count, 1 << rank): by case.
        is_independent: bool, shape (row_count,): whether the cases are independent errors.
            Otherwise they exclude each other.
    """

    generator_sets: Array
    rows: Array
    probabilities: Array
    is_independent: Array


def list_fault_sites(
    circuit: Circuit, sensitivities: Sensitivities, *, should_factor: bool
) -> tuple[SetPool, list[FaultSites]]:
    """Return the grown pool and the sites. Overwrites `sensitivities.operation_sets`.

    Args:
        should_factor: whether to apply `factor_channels`. Otherwise the cases of every channel
            exclude each other.
    """
    convert_channels = factor_channels if should_factor else _keep_cases_exclusive
    kinds, arguments, rows = (circuit.operations[name] for name in ("kind", "argument", "b"))
    kinds = kinds.copy()
    pool = _add_remote_targets(circuit, kinds, sensitivities)
    sets, record_sets = sensitivities.operation_sets, sensitivities.record_sets
    noise1, noise2, heralds, members = (
        np.flatnonzero(kinds == kind)
        for kind in (model.NOISE1, model.NOISE2, model.HERALD, model.CORRELATED)
    )
    results = np.flatnonzero(((kinds == model.MEASURE) | (kinds == model.PAD)) & (rows >= 0))
    flip_sets = np.append(record_sets[arguments[results]], sets[members, 0])
    flip_probabilities = np.append(
        circuit.channels1[rows[results], PAULI_X],
        _get_unconditional_probabilities(circuit, circuit.operations["code"][members]),
    )
    return pool, [
        FaultSites(
            sets.reshape(-1, 2).take(2 * noise1, axis=0),
            arguments[noise1],
            *convert_channels(circuit.channels1),
        ),
        FaultSites(
            sets.take(noise2, axis=0), arguments[noise2], *convert_channels(circuit.channels2)
        ),
        _create_exclusive_sites(flip_sets[:, None], flip_probabilities[:, None]),
        _create_exclusive_sites(
            np.column_stack((sets[heralds, :2], record_sets[arguments[heralds]])),
            circuit.channels1[rows[heralds]],
        ),
    ]


def factor_channels(channels: Array) -> tuple[Array, Array]:
    """Write Pauli channels (float64, shape (n, 4) or (n, 16)) as products of independent errors.

    Eigenvalue s of such a product is the product of `1 - 2 q[case]` over the cases that overlap s
    in an odd number of bits. That is linear in the logarithms, and the Walsh-Hadamard transform
    solves it: `1 - 2 q[case]` is a ratio of products of the eigenvalues' roots. Only arithmetic and
    square roots are used, since logarithms round differently on different processors.

    Returns:
        The probabilities q, and whether each row has a solution. Other rows are unchanged.
    """
    chunks = np.array_split(channels, 1 + channels.size // _CHUNK_SIZE)
    factors, is_independent = zip(*map(_factor_chunk, chunks), strict=True)
    return np.concatenate(factors), np.concatenate(is_independent)


def _factor_chunk(channels: Array) -> tuple[Array, Array]:
    case_count = channels.shape[1]
    is_odd = OVERLAP_PARITY[:case_count, :case_count] > 0
    cases = np.ascontiguousarray(channels.T)
    decays, factors = np.zeros_like(cases), np.zeros_like(cases)
    for case in range(1, case_count):
        decays[case] = 2 * sum(cases[is_odd[case]])
    complements = np.minimum(decays, 1 - np.finfo(np.float64).epsneg)
    roots = 1 - complements
    for _ in range(case_count.bit_length() - 2):
        roots = np.sqrt(roots)
        complements /= 1 + roots
    for case in range(1, case_count):
        odd, odd_complement = _multiply_rows(roots, complements, is_odd[case])
        even, even_complement = _multiply_rows(roots, complements, ~is_odd[case])
        difference = np.where(even < 0.5, even - odd, odd_complement - even_complement)
        factors[case] = difference / (2 * even)
    is_valid = (decays <= 1 + _TOLERANCE) & (factors >= -_TOLERANCE)
    is_independent = np.asarray(is_valid.all(axis=0))
    # Rounding must neither create a case nor remove one.
    is_replaced = is_independent & (factors > _TOLERANCE) & (cases > 0)
    return np.where(is_replaced, factors, cases).T.copy(), is_independent


def _multiply_rows(values: Array, complements: Array, is_selected: Array) -> tuple[Array, Array]:
    """Return the product of the selected rows of `values`, and `1 - product` without cancellation.

    `complements` is `1 - values`.
    """
    product, complement = np.ones_like(values[0]), np.zeros_like(values[0])
    for row in np.flatnonzero(is_selected):
        complement += product * complements[row]
        product *= values[row]
    return product, complement


def _keep_cases_exclusive(channels: Array) -> tuple[Array, Array]:
    return channels.copy(), np.zeros(len(channels), np.bool_)


def _create_exclusive_sites(generator_sets: Array, probabilities: Array) -> FaultSites:
    """Return sites whose last generator is part of every case, with one row each."""
    return FaultSites(
        generator_sets,
        np.arange(len(generator_sets), dtype=np.int32),
        np.hstack((np.zeros_like(probabilities), probabilities)),
        np.zeros(len(generator_sets), np.bool_),
    )


def _get_unconditional_probabilities(circuit: Circuit, is_continuation: Array) -> Array:
    """Return the probability with which each member of a correlated chain occurs."""
    probabilities = circuit.correlated_probabilities.copy()
    remaining = 1 - probabilities
    for member in np.flatnonzero(is_continuation[1:]) + 1:
        probabilities[member] *= remaining[member - 1]
        remaining[member] *= remaining[member - 1]
    return probabilities


def _add_remote_targets(circuit: Circuit, kinds: Array, sensitivities: Sensitivities) -> SetPool:
    """Add each `NOISE_COPY` and `CORRELATED_TARGET` to the sets of the operation that it follows.

    A correlated error collects its targets in column 0.
    """
    indices = np.flatnonzero((kinds == model.NOISE_COPY) | (kinds == model.CORRELATED_TARGET))
    is_first = np.diff(indices, prepend=-1) > 1
    parents = np.maximum.accumulate(np.where(is_first, indices - 1, 0))
    followers = circuit.operations.take(indices)
    is_copy = followers["kind"] == model.NOISE_COPY
    root_columns = 2 * (followers["b"] != circuit.operations["a"][parents])
    steps = []
    for column, pauli in enumerate((PAULI_X, PAULI_Z)):
        # A copy's X follows the root error that anticommutes with its basis: Z for X, X for Z.
        destinations = 4 * parents + is_copy * (root_columns + 1 - column)
        sources = 4 * indices + ~is_copy * column
        steps.append(np.column_stack((destinations, sources))[followers["code"] & pauli != 0])
    pairs = np.concatenate(steps)
    sets = sensitivities.operation_sets.reshape(-1)
    return run_with_pool(
        sensitivities.pool,
        len(pairs),
        lambda pool, position: _add_sets(pool, position, pairs, sets),
    )


@leaf_kernel
def _add_sets(pool: SetPool, position: int, pairs: Array, sets: Array) -> int:
    while position < len(pairs) and has_free_slot(pool):
        destination, source = pairs[position, 0], pairs[position, 1]
        sets[destination] = xor_sets(pool, sets[destination], sets[source])
        position += 1
    return position
