"""Conversion of Pauli channels, whose cases exclude each other, to independent errors."""

from typing import NamedTuple

import numpy as np
import scipy.linalg

from qpunet.arrays import Array

_TOLERANCE = 1e-13


class ChannelTable(NamedTuple):
    """The probabilities of each channel's cases.

    Attributes:
        probabilities: float64, shape (channel_count, case_count).
        is_independent: bool, shape (channel_count,): whether the row holds probabilities of
            independent errors that compose to the channel exactly. Other rows hold the channel's own
            probabilities, which an error model can only approximate as independent.
    """

    probabilities: Array
    is_independent: Array


def factor_channels(channels: Array) -> ChannelTable:
    """Factor each row of `channels` (float64, shape (n, 4) or (n, 16)) where that is possible.

    The Walsh-Hadamard transform turns composition into a product: eigenvalue s of a channel is the
    product of `1 - 2 q[case]` over the cases that overlap s in an odd number of bits. That is linear
    in the logarithms, and the inverse transform solves it.
    """
    case_count = channels.shape[1]
    signs = scipy.linalg.hadamard(case_count, dtype=np.float64)
    # einsum, unlike matmul, starts no BLAS threads.
    decays = np.einsum("ij,jk->ik", channels, 1 - signs)
    logarithms = np.log1p(-np.minimum(decays, 1 - np.finfo(np.float64).epsneg))
    factors = -0.5 * np.expm1(np.einsum("ij,jk->ik", logarithms, signs * (-2 / case_count)))
    factors[:, 0] = 0
    is_independent = ((decays <= 1 + _TOLERANCE) & (factors >= -_TOLERANCE)).all(axis=1)
    # Rounding must neither create a case nor remove one.
    factors = np.where((factors > _TOLERANCE) & (channels > 0), factors, channels)
    return ChannelTable(np.where(is_independent[:, None], factors, channels), is_independent)
