"""The fault part of a link program: the errors that one configuration draws on a timeline.

Nothing here affects a time, so several configurations can draw their errors on one timeline.

A site is a location at which a link node gives a qubit a Pauli error. A packed site gets a draw in
every shot and is sent as two bits a shot. A sparse site is sent as the list of its errors. Each
kind is numbered from 0, QPU by QPU.
"""

from typing import NamedTuple

import numpy as np

from qpunet.support.arrays import Array

SEGMENT = np.dtype(
    [(name, "i4") for name in ("site_start", "site_stop", "is_packed")]
    + [("margin", "f4"), ("error_rate", "f4")]
)
"""The `IDLE_SITE` rows of the waits that end in one segment of the timeline.

No site waits longer than the segment's envelope plus `margin`. The envelope is the longest time
from a step's earliest measured input to its clock. If `is_packed`, errors are drawn for each site
and shot. Otherwise candidates arrive at `error_rate` per tick of that bound, and each is kept with
the probability that it is an error of a uniformly chosen site."""

IDLE_SITE = np.dtype(
    [
        ("start_address", "i4"),
        ("stop_address", "i4"),
        ("offset", "f8"),
        ("site", "i4"),
        ("decay_class", "i2"),
        ("repeat_count", "i2"),
    ]
)
"""A wait from a register to another one plus `offset` ticks, and its packed or sparse site. A
sparse site that decays faster than the others of its segment has `repeat_count` equal rows."""

PAIR = np.dtype([("site_kind", "i4"), ("site", "i4"), ("errors", "f4", 3)])
"""A request's pair. `errors` has the X, Z and Y probabilities of the part that is equal in every
shot: its unpurified hops and its swaps. The site takes all of a repeated pair's error, and is
then packed. Of a direct pair it takes only the ageing, because QPU nodes draw the fresh error."""
NO_SITE, PACKED_SITE, SPARSE_SITE = range(3)

COMM_CLASS, PAIR_CLASS, FIRST_DATA_CLASS = range(3)
"""Rows of the decay classes. A pair decays like two communication qubits."""


class LinkFaults(NamedTuple):
    """`SEGMENT` rows, `IDLE_SITE` rows, `DECAY_CLASS` rows, and a `PAIR` row for each request."""

    segments: Array
    idle_sites: Array
    decay_classes: Array
    pairs: Array
