"""Conversion between the arguments of Stim's noise instructions and rows of Pauli probabilities."""

from collections.abc import Iterable, Sequence

import numpy as np

from qpunet.simulation.circuit.model import PAULI_I, PAULI_X, PAULI_Y, PAULI_Z
from qpunet.support.arrays import Array

_STIM_ORDER = (PAULI_I, PAULI_X, PAULI_Y, PAULI_Z)
_STIM_PAIR_ORDER = tuple(a | b << 2 for a in _STIM_ORDER for b in _STIM_ORDER)

ONE_QUBIT_CHANNELS = {
    "X_ERROR": ((PAULI_X,),),
    "Y_ERROR": ((PAULI_Y,),),
    "Z_ERROR": ((PAULI_Z,),),
    "DEPOLARIZE1": (_STIM_ORDER[1:],),
    "PAULI_CHANNEL_1": tuple((pauli,) for pauli in _STIM_ORDER[1:]),
}
"""For each argument of an instruction, the row entries that share its probability equally.
In this table and the next two, the instructions that are cheapest to sample come first."""

TWO_QUBIT_CHANNELS = {
    "DEPOLARIZE2": (_STIM_PAIR_ORDER[1:],),
    "PAULI_CHANNEL_2": tuple((paulis,) for paulis in _STIM_PAIR_ORDER[1:]),
}

HERALDED_CHANNELS = {
    "HERALDED_ERASE": (_STIM_ORDER,),
    "HERALDED_PAULI_CHANNEL_1": tuple((pauli,) for pauli in _STIM_ORDER),
}

_CHANNELS = {**ONE_QUBIT_CHANNELS, **TWO_QUBIT_CHANNELS, **HERALDED_CHANNELS}


def build_channel_row(name: str, arguments: Sequence[float]) -> tuple[float, ...]:
    """Return the row of `Circuit.channels1` or `Circuit.channels2` for instruction `name`."""
    row = [0.0] * (16 if name in TWO_QUBIT_CHANNELS else 4)
    for probability, entries in zip(arguments, _CHANNELS[name], strict=True):
        for entry in entries:
            row[entry] = probability / len(entries)
    return tuple(row)


def _undo_division(share: float, divisor: int) -> float:
    """Return a probability that gives `share` when divided by `divisor`, a short one if any."""
    if divisor == 1:
        return share
    rounded = float(f"{share * divisor:.15g}")
    return rounded if rounded / divisor == share else share * divisor


def format_channels(names: Iterable[str], rows: Array) -> Array:
    """Return, for each row, the first instruction of `names` that expresses it exactly.

    The result is an object array of strings such as `"X_ERROR(0.1)"`.
    """
    headers = np.full(len(rows), "", object)
    for name in names:
        groups = _CHANNELS[name]
        expressible = np.zeros_like(rows)
        for entries in groups:
            expressible[:, entries] = rows[:, entries[:1]]
        selected = (headers == "") & (rows == expressible).all(axis=1)
        columns = [
            [repr(_undo_division(p, len(entries))) for p in rows[selected, entries[0]].tolist()]
            for entries in groups
        ]
        headers[selected] = [f"{name}({','.join(row)})" for row in zip(*columns, strict=True)]
    return headers
