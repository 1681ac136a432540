"""The array form of a circuit: a flat list of primitive operations.

A Pauli is two bits, `x | z << 1`. The input circuit and the distributed circuit share this form.
"""

from dataclasses import dataclass, field, replace

import numpy as np
import xxhash

from qpunet.support.arrays import Array

PAULI_I, PAULI_X, PAULI_Z, PAULI_Y = range(4)
PAULI_NAMES = "IXZY"

OPERATION = np.dtype(
    [
        ("kind", "u1"),
        ("code", "u1"),
        ("duration", "u1"),
        ("flags", "u1"),
        ("a", "i4"),
        ("b", "i4"),
        ("argument", "i4"),
    ]
)
"""One primitive operation. `a` is a qubit or -1. An unused `b` or `argument` is -1."""

GATE1 = 0
"""The single-qubit Clifford gate with index `code` in `gates.SINGLE_QUBIT_NAMES`, on `a`."""
GATE2 = 1
"""Pauli `code >> 2` on qubit `b`, controlled on the -1 eigenspace of Pauli `code & 3` on `a`.

The definition is symmetric in its operands. CX has `code = PAULI_Z | PAULI_X << 2`.
"""
MEASURE = 2
"""Measure Pauli `code` on `a` into record `argument`.

`b` is -1, or the row of `channels1` whose X entry is the probability of a flipped record.
"""
RESET = 3
"""Reset `a` to the +1 eigenstate of Pauli `code`."""
FEEDBACK = 4
"""Apply Pauli `code` to `a` if record `argument` is 1."""
NOISE1 = 5
"""The Pauli channel in row `argument` of `channels1`, on `a`."""
NOISE2 = 6
"""The Pauli channel in row `argument` of `channels2`, on qubits `a` and `b`."""
HERALD = 7
"""With probability `channels1[b, P]`, apply Pauli P (or I) to `a` and set record `argument`."""
PAD = 8
"""Write the constant `code` to record `argument`. `b` is as in `MEASURE`; `a` is -1."""
CORRELATED = 9
"""A correlated error with probability `correlated_probabilities[argument]`; `a` is -1.

`code` is 0 for the first member of a chain (E) and 1 for a later one (ELSE_CORRELATED_ERROR), whose
probability is conditional on no earlier member having occurred. `argument` counts members in order.
"""
CORRELATED_TARGET = 10
"""Pauli `code` on `a` if member `argument` occurred. Directly follows its `CORRELATED`."""
PROBE = 11
"""Include Pauli `code` on `a` in observable `b` without measuring it, through record `argument`."""

# The remaining kinds occur only in distributed circuits.
PAIR = 12
"""Reset qubits `a` and `b`, which are on different QPUs, to the Bell state with XX = ZZ = +1."""
TRANSFER = 13
"""Swap qubit `a` into the unoccupied qubit `b` of the same QPU. `a` is unoccupied afterwards."""
NOISE_COPY = 14
"""X on cat copy `a` if the latest channel's error on its root `b` anticommutes with Pauli `code`.

Directly follows its `NOISE1`, `NOISE2` or `HERALD`, or another `NOISE_COPY` of that channel.
"""

HAS_SECOND_QUBIT = np.isin(np.arange(256), (GATE2, NOISE2, PAIR, TRANSFER, NOISE_COPY))
"""By kind: whether `b` is a qubit."""
WRITES_MEASUREMENT = np.isin(np.arange(256), (MEASURE, HERALD, PAD))
"""By kind: whether the operation takes a position in Stim's measurement record."""

# Values of `duration`: which [qpu] time the operation takes.
INSTANT, ONE_QUBIT_GATE_TIME, TWO_QUBIT_GATE_TIME, MEASUREMENT_TIME, RESET_TIME = range(5)

# Bits of `flags`.
INVERTED = 1
"""The record of a `MEASURE` is inverted."""
CONTINUES = 2
"""The operation and its predecessor implement one native operation, such as an ISWAP or one MPP
product. The first operation of such a group carries the duration and the others are `INSTANT`."""
PROTOCOL = 4
"""A remote-gate protocol added the operation."""
LINK_SAMPLED = 8
"""Link nodes sample this `NOISE1` from each shot's timeline. Its channel holds the mean."""
BELL_PAIR = 16
"""A CX that asks for a raw pair. In a distributed circuit it marks every operation of a raw pair
between QPUs: gate teleportation without time or errors, which leaves exactly the link's pair."""
FRESH_A, FRESH_B = 32, 64
"""In a distributed circuit, operand `a` or `b` is yet to receive a raw pair, and holds no state."""

WAIT = np.dtype([("kind", "i4"), ("start", "i4"), ("stop", "i4"), ("duration_s", "f8")], align=True)
"""A wait that the input requests after `operations[:start]`.

Its qubits are the `a` of `operations[start:stop]`, which are `INSTANT` identity gates.
"""

DELAY = 0
"""Each identity gate takes `duration_s`, during which its qubit decoheres as an idle qubit."""
BARRIER = 1
"""The qubits wait until all of them have finished their earlier operations. One may repeat."""
TICK = 2
"""`start` equals `stop`. The setting `qpu.tick_barrier` says which qubits wait for each other."""


@dataclass(frozen=True)
class Parities:
    """Sets of records in compressed rows: set i is `records[offsets[i]:offsets[i + 1]]`.

    Attributes:
        offsets: int64, shape (set_count + 1,).
        records: int32, without repeats inside a set.
    """

    offsets: Array
    records: Array

    def __len__(self) -> int:
        return len(self.offsets) - 1


@dataclass(frozen=True)
class Circuit:
    """A Clifford circuit with Pauli noise. Every qubit starts in the +1 eigenstate of Z.

    Records are numbered: the input's measurement results in Stim's order, then `PROBE` records,
    then the records that protocols add.

    Attributes:
        operations: `OPERATION`, shape (operation_count,), in the input's order.
        qubit_labels: int32, shape (qubit_count,), ascending: each qubit's index in Stim text.
        channels1: float64, shape (n, 4): the probability of each Pauli. Entry 0 is 0 except in
            rows that `HERALD` uses.
        channels2: float64, shape (n, 16), indexed by `pauli_a | pauli_b << 2`. Entry 0 is 0.
        correlated_probabilities: float64, one per `CORRELATED` operation.
        measurement_count: the number of measurement results of the input circuit.
        output_record_count: `measurement_count` plus the number of `PROBE` records.
        record_count: `output_record_count` plus the number of protocol records.
        detectors: the records of each detector.
        observables: the records of each observable, `PROBE` records included.
        waits: `WAIT`, in the input's order. They index the operations of the input circuit, also
            in a circuit derived from it.
    """

    operations: Array
    qubit_labels: Array
    channels1: Array
    channels2: Array
    correlated_probabilities: Array
    measurement_count: int
    output_record_count: int
    record_count: int
    detectors: Parities
    observables: Parities
    waits: Array = field(default_factory=lambda: np.zeros(0, WAIT))

    @property
    def qubit_count(self) -> int:
        return len(self.qubit_labels)

    def remove_probabilities(self) -> "Circuit":
        """Return a copy with empty tables of channels, as the key of a stage that reads none."""
        empty = np.zeros(0)
        return replace(self, channels1=empty, channels2=empty, correlated_probabilities=empty)

    def compute_noiseless_digest(self) -> str:
        """Return a hash of the gates and observables, which two bases of a code never share."""
        kinds = self.operations["kind"]
        gates = self.operations[np.isin(kinds, (GATE1, GATE2, MEASURE, RESET, FEEDBACK, PROBE))]
        targets = gates["b"][gates["kind"] == GATE2]
        herald_records = self.operations["argument"][kinds == HERALD]
        offsets, records = self.observables.offsets, self.observables.records
        records = records - np.searchsorted(herald_records, records)
        digest = xxhash.xxh3_64()
        for array in (gates["kind"], gates["code"], gates["a"], targets, offsets, records):
            digest.update(b"%d %b" % (array.size, array.astype(np.int32).tobytes()))
        return digest.hexdigest()
