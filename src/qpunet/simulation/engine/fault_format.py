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
    [(name, "i4") for name in ("entry_start", "entry_count", "index_start", "is_packed")]
    + [("margin", "f4"), ("error_rate", "f4")]
)
"""The entries of the sites that end in one segment of the timeline.

An entry is two `IDLE_SITE` rows on one of the segment's waits: a site that waits if its length is
positive, and one that waits if it is negative. `wait_indices` has the wait of each entry, from
`index_start` on. Segments with one entry for each wait share those indices.

No site's `offset` exceeds `margin`. If `is_packed`, errors are drawn for each site and shot.
Otherwise candidates arrive in each entry and shot at `error_rate` per tick."""

IDLE_SITE = np.dtype([("offset", "f4"), ("weight", "f4"), ("site", "i4"), ("decay_class", "i4")])
"""A packed or sparse site, or -1, that waits for `offset` ticks more than its side of a wait.
The row causes errors at `weight` times its segment's `error_rate`. That weight is at most 1, so a
sparse site that decays faster than the others of its segment has several equal rows."""

PAIR = np.dtype([("site_kind", "i4"), ("site", "i4"), ("errors", "f4", 3)])
"""A request's pair. `errors` has the X, Z and Y probabilities of the part that is equal in every
shot: its unpurified hops and its swaps. The site takes all of a repeated pair's error, and is
then packed. Of a direct pair it takes only the ageing, because QPU nodes draw the fresh error.
A direct pair's `errors` thus serve only the statistics, and include its `preparation_time`."""
NO_SITE, PACKED_SITE, SPARSE_SITE = range(3)

COMM_CLASS, PAIR_CLASS, FIRST_DATA_CLASS = range(3)
"""Rows of the decay classes. A pair decays like two communication qubits."""


ATTEMPT_SITE = np.dtype(
    [(name, "i8") for name in ("start_offset", "stop_offset")]
    + [(name, "i4") for name in ("start_address", "stop_address", "qpu", "site")]
)
"""A wait during which the attempts of `qpu` dephase a qubit. Each end is a register plus ticks.
`site` is a packed site, or -1 minus a sparse one."""

STORED_PAIR = np.dtype(
    [(name, "i4") for name in ("request", "site", "is_direct")]
    + [(name, "i4") for name in ("hop_start", "hop_count", "route_start")]
)
"""A pair whose halves attempts can dephase until its consumption. `site` is as above."""

ATTEMPT_SEGMENT = np.dtype(
    [("site_start", "i4"), ("site_count", "i4"), ("rate", "f4"), ("margin", "f4")]
)
"""Two rows for each segment of the timeline: its `ATTEMPT_SITE` rows of constant length, and the
others. None has a hazard above `rate` times the segment's envelope, plus `margin`."""

QPU_DEPHASING = np.dtype([(name, "f4") for name in ("hazard", "max_burst", "max_rate")])
"""-log(1 - 2 `attempt_dephasing`). The attempts that end within t ticks have a total hazard of at
most `max_burst + max_rate * t`."""


class AttemptFaults(NamedTuple):
    """`ATTEMPT_SITE` and `STORED_PAIR` rows, int32 QPUs of all routes, and `QPU_DEPHASING` rows.

    Only a program with `qpu.attempt_dephasing` has them. With `ATTEMPT_SEGMENT` rows, all waits
    have sparse sites. Without, the timeline reuses no register.
    """

    attempt_sites: Array
    stored_pairs: Array
    route_qpus: Array
    qpu_dephasing: Array
    attempt_segments: Array


class LinkFaults(NamedTuple):
    """`SEGMENT`, `IDLE_SITE`, int32 and `DECAY_CLASS` rows, and a `PAIR` row for each request."""

    segments: Array
    idle_sites: Array
    wait_indices: Array
    decay_classes: Array
    pairs: Array
