"""Lists a circuit's noise as sites, in groups of equal rank.

A site of rank r has r generators, such as X and Z on a qubit or a herald. Its case k applies the
generators whose bits are set in k.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.model import PAULI_X, PAULI_Z, Circuit
from qpunet.simulation.error_model.sensitivities import Sensitivities
from qpunet.simulation.kernels.jit import inline_int64_kernel, leaf_kernel
from qpunet.simulation.kernels.set_pool import SetPool, has_free_slot, run_with_pool, xor_sets
from qpunet.support.arrays import Array

OVERLAP_PARITY = (np.bitwise_count(np.arange(16)[:, None] & np.arange(16)) & 1).astype(np.int32)
"""Entry (pattern, case) is 1 if the case flips a target that the generators in `pattern` flip."""

_TOLERANCE = 1e-13
_MAX_DECAY = 1 - np.finfo(np.float64).epsneg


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
    factors, is_independent = channels.copy(), np.empty(len(channels), np.bool_)
    _factor_rows(factors, is_independent, np.empty((3, channels.shape[1])))
    return factors, is_independent


@leaf_kernel
def _factor_rows(channels: Array, is_independent: Array, scratch: Array) -> None:
    for row, cases in enumerate(channels):
        if len(cases) == 4:  # The call is inlined with a constant, which unrolls its loops.
            is_independent[row] = _factor_channel(cases, 4, 1, scratch)
        else:
            is_independent[row] = _factor_channel(cases, 16, 3, scratch)


@inline_int64_kernel
def _factor_channel(cases: Array, case_count: int, root_count: int, scratch: Array) -> bool:
    """Replace `cases` with their factors, if they have any. `root_count` is the rank less one."""
    roots, complements, factors, is_valid = scratch[0], scratch[1], scratch[2], True
    for pattern in range(case_count):
        decay = 0.0
        for case in range(case_count):
            decay += 2 * cases[case] if _is_odd(pattern & case) else 0.0
        is_valid &= decay <= 1 + _TOLERANCE
        complement = min(decay, _MAX_DECAY)
        root = 1 - complement
        for _ in range(root_count):
            root = np.sqrt(root)
            complement /= 1 + root
        roots[pattern], complements[pattern] = root, complement
    for case in range(1, case_count):
        # Each product has its complement `1 - product`, which is free of cancellation.
        odd, odd_complement, even, even_complement = 1.0, 0.0, 1.0, 0.0
        for pattern in range(case_count):
            if _is_odd(pattern & case):
                odd, odd_complement = (
                    odd * roots[pattern],
                    odd_complement + odd * complements[pattern],
                )
            else:
                even_complement += even * complements[pattern]
                even *= roots[pattern]
        factors[case] = (even - odd if even < 0.5 else odd_complement - even_complement) / (
            2 * even
        )
        is_valid &= factors[case] >= -_TOLERANCE
    for case in range(1, case_count):
        # Rounding must neither create a case nor remove one.
        if is_valid and factors[case] > _TOLERANCE and cases[case] > 0:
            cases[case] = factors[case]
    return is_valid


@inline_int64_kernel
def _is_odd(bits: int) -> bool:
    """Return the parity of four bits."""
    return bool(0x6996 >> bits & 1)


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
