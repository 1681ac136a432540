"""The QPU program: what a QPU node executes for every tile of a batch.

A row holds one bit for each of a tile's shots: the X or the Z part of one qubit's Pauli frame, or a
measurement's flip. A Clifford gate is a few XORs of rows, and a single-qubit gate often only
renames them. Instructions run in phases. A phase starts when the corrections that it reads have
arrived, and its own corrections are sent when it ends.
"""

import numpy as np

INSTRUCTION = np.dtype(
    [("opcode", "u1"), ("cold_rows", "u1"), ("density", "u2")]
    + [(name, "u4") for name in ("target", "source", "argument")]
)
"""`target` and `source` are rows of the workspace unless the opcode says otherwise. `cold_rows` is
the set of operands that are probably not in the cache."""

COLD_TARGET, COLD_SOURCE, COLD_ARGUMENT, COLD_PORT, COLD_RECORD = 1, 2, 4, 8, 16

XOR = 0
"""target = source ^ row `argument`."""
NOISE = 1
"""Apply the program's `flips[source:argument]`."""
COPY = 2
"""target = source."""
ZERO = 3
"""target = 0."""
RANDOM = 4
"""target = the bits of frame stream `argument`: a stabilizer, applied with probability 1/2."""
RANDOM_SUBSET = 5
"""target = source & the bits of frame stream `argument`."""
BERNOULLI = 6
"""target = bits of stream `argument`, each set with probability `density / 2**DENSITY_BITS`."""
RECEIVE = 7
"""target = row `argument` of the ports: a correction, or a packed site of the link program."""
SEND = 8
"""Row `argument` of the ports, in the outbox, = source."""
RECORD = 9
"""Row `argument` of the records = source."""

BLOCK_WORDS = 8
"""Records are uint64 of shape (block_count, row_count, BLOCK_WORDS): a row of a block is one cache
line, and a decoder's slice of the shots is contiguous."""
BLOCK_SHOTS = 64 * BLOCK_WORDS

DENSITY_BITS = 8

FLIP = np.dtype([("effect", "u8"), ("site", "i4")])
"""Inverts a row in each shot where `site` has an outcome in a set of 16 bits. `effect` is
`row << FLIP_ROW_SHIFT | set << FLIP_SET_SHIFT`. The link program's sparse sites, whose outcomes are
Paulis, are numbered first, and then the sites of each block."""

FLIP_SET_SHIFT, FLIP_ROW_SHIFT = 16, 41
"""They leave the low 16 bits for an event, and make the high 32 bits the row's byte address."""

NOISE_BLOCK = np.dtype([("stream", "i4"), ("channel", "i4"), ("site_count", "i4")])
"""Sites with one channel that are drawn from one stream. QPUs that share a site share its block."""

MAX_BLOCK_SITES = 64
"""Keeps the gaps between a block's events well within the integers that float32 represents."""

OUTCOME_COUNT = 16
THRESHOLD_SCALE = 1 << 30
"""A channel's thresholds are its cumulative outcome probabilities, given that it occurs, times
this."""

MESSAGE = np.dtype(
    [(name, "i4") for name in ("peer", "sequence", "phase", "first_row", "row_count")]
)
"""The correction bits of one phase for one peer. `sequence` counts the messages from one QPU to
another. `phase` is the local phase that sends it, or the first that needs it."""

SIZES = np.dtype(
    [(name, "i8") for name in ("rows", "records", "packed_sites", "sparse_sites", "local_events")]
)
"""`local_events` is the mean number of local noise events in a tile."""
